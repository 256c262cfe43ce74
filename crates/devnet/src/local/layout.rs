//! The files that describe a cluster: the same on one machine as on a thousand.
//!
//! ```text
//! cluster.toml                 every operator's key and addresses
//! operator-0/operator.toml     one operator's own configuration
//! operator-0/identity.key      made by that operator alone
//! operator-0/control/          each process's data
//! operator-0/worker-0/
//! ```

use super::{Node, part};
use anyhow::{Context, Result};
use bulkhead_primitives::{OperatorId, PublicKey};
use bulkhead_protocol::{
    genesis::{Cluster, Contact},
    operator::{Operator, Policy, Process},
};
use serde::Serialize;
use std::path::{Path, PathBuf};

const CLUSTER: &str = "cluster.toml";
pub const IDENTITY_KEY: &str = "identity.key";

#[derive(Debug, Clone)]
pub struct Layout(pub PathBuf);

/// One operator. Addresses are `host:port`.
pub struct Site {
    pub key: PublicKey,
    pub root: Option<PublicKey>,
    pub admin: PublicKey,
    pub control: String,
    pub workers: Vec<String>,
}

impl Site {
    /// Its own file, with its key and its nodes' folders beside that. `listen` says what a process
    /// binds, if that is not its address.
    pub fn configuration(
        &self,
        cluster: PathBuf,
        policy: Policy,
        listen: impl Fn(&str) -> Option<String>,
    ) -> Operator {
        let process = |worker, address: &String| Process {
            address: address.clone(),
            listen: listen(address),
            folder: part(worker).into(),
            ..Process::default()
        };
        Operator {
            cold_store: None,
            key: IDENTITY_KEY.into(),
            cluster,
            admin: self.admin.clone(),
            policy,
            control: process(None, &self.control),
            workers: (0..)
                .zip(&self.workers)
                .map(|(index, address)| process(Some(index), address))
                .collect(),
        }
    }
}

impl Layout {
    pub fn cluster_file(&self) -> PathBuf {
        self.0.join(CLUSTER)
    }

    pub fn operator_file(&self, operator: OperatorId) -> PathBuf {
        self.home(operator).join("operator.toml")
    }

    pub fn key_file(&self, operator: OperatorId) -> PathBuf {
        self.home(operator).join(IDENTITY_KEY)
    }

    /// All that a node keeps on disk.
    pub fn folder(&self, node: Node) -> PathBuf {
        self.home(node.operator).join(part(node.worker))
    }

    pub fn log_file(&self, node: Node) -> PathBuf {
        self.folder(node).with_extension("log")
    }

    fn home(&self, operator: OperatorId) -> PathBuf {
        self.0.join(operator.to_string())
    }

    /// Writes all but the keys.
    pub fn write(
        &self,
        sites: &[Site],
        policy: Policy,
        listen: impl Fn(&str) -> Option<String>,
    ) -> Result<Cluster> {
        for (operator, site) in (0..).map(OperatorId).zip(sites) {
            let configuration = site.configuration(Path::new("..").join(CLUSTER), policy, &listen);
            write_toml(&self.operator_file(operator), &configuration)?;
        }
        let contact = |site: &Site| Contact {
            former: Vec::new(),
            key: site.key.clone(),
            root: site.root.clone(),
            control: site.control.clone(),
            gateways: site.workers.clone(),
        };
        let cluster = Cluster {
            operators: sites.iter().map(contact).collect(),
        };
        write_toml(&self.cluster_file(), &cluster)?;
        Ok(cluster)
    }
}

fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = toml::to_string(value)?;
    let failure = || format!("cannot write {}", path.display());
    // No node starts without these files, so they must be as durable as its folder.
    let write = || {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().skip(1).filter(|it| !it.exists()).count();
        if let Some(folder) = path.parent() {
            std::fs::create_dir_all(folder)?;
        }
        std::fs::write(&path, text)?;
        // The file, the folders that are new, and the one that holds the first of those.
        for changed in path.ancestors().take(missing + 2) {
            std::fs::File::open(changed)?.sync_all()?;
        }
        std::io::Result::Ok(())
    };
    write().with_context(failure)
}
