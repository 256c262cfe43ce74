//! How a command reaches a running cluster.

use crate::{files, operator_files, values::seconds};
use anyhow::{Context, Result, ensure};
use bulkhead_client::Admin;
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::{DeploymentId, OperatorId, SecretKey};
use bulkhead_protocol::{
    admin::{Phase, Request, Status},
    genesis::Cluster,
    motion::{Change, Schedule},
    timing,
};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

pub const ADMIN_KEY: &str = "admin.key";

#[derive(Debug, Clone, clap::Args)]
pub struct AdminKeys {
    /// An administrator's key: FILE for every operator, or N=FILE for operator N alone. May be
    /// repeated [default: admin.key beside the cluster's file, for the operator whose folder that is]
    #[arg(
        long = "admin-key",
        value_name = "[N=]FILE",
        env = "BULKHEAD_ADMIN_KEY",
        global = true
    )]
    keys: Vec<String>,
}

impl AdminKeys {
    pub fn read(
        &self,
        cluster_file: &Path,
        cluster: &Cluster,
    ) -> Result<BTreeMap<OperatorId, SecretKey>> {
        let mut files = Vec::new();
        for text in &self.keys {
            files.push(parse_admin_key(text));
        }
        if files.is_empty() {
            let only = operator_files::owner(cluster_file, cluster)?;
            files.push((only, cluster_file.with_file_name(ADMIN_KEY)));
        }
        let mut keys = BTreeMap::new();
        for (only, file) in files {
            let key = files::read_key(&file)
                .context("this takes an administrator's key; see --admin-key")?;
            let size = cluster.operators.len();
            if let Some(operator) = only {
                ensure!(
                    operator.index() < size,
                    "in --admin-key: this cluster's {size} operators are numbered from 0"
                );
                keys.insert(operator, key);
            } else {
                for operator in (0..=u8::MAX).map(OperatorId).take(size) {
                    keys.insert(operator, key.clone());
                }
            }
        }
        Ok(keys)
    }
}

/// Reads `N=FILE` or `FILE`. The latter names no operator, and stands for all of them.
fn parse_admin_key(text: &str) -> (Option<OperatorId>, PathBuf) {
    if let Some((number, file)) = text.split_once('=')
        && let Ok(number) = number.parse()
    {
        return (Some(OperatorId(number)), file.into());
    }
    (None, text.into())
}

/// A cluster, and the operators in it that a command speaks for.
#[derive(Debug, clap::Args)]
pub struct Access {
    /// The cluster's public file
    #[arg(
        long,
        value_name = "FILE",
        env = "BULKHEAD_CLUSTER",
        default_value = "cluster.toml",
        global = true
    )]
    cluster: PathBuf,
    #[command(flatten)]
    admins: AdminKeys,
}

impl Access {
    pub fn cluster_file(&self) -> &Path {
        &self.cluster
    }

    pub fn cluster(&self) -> Result<Cluster> {
        let file = &self.cluster;
        ensure!(
            file.exists(),
            "there is no {}; name the cluster's file with --cluster. An operator gets it from `bulkhead operator join`",
            file.display()
        );
        files::read_toml(file)
    }

    /// An administrator, and the runtime that it lives on.
    pub fn connect(&self) -> Result<(Runtime, Admin)> {
        let cluster = self.cluster()?;
        let keys = self.admins.read(&self.cluster, &cluster)?;
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
        let admin = Admin::new(&runtime.host_without_disk(), &cluster, keys)?;
        Ok((runtime, admin))
    }
}

/// For a command that each operator answers by itself, with its status.
#[derive(Debug, clap::Args)]
pub struct Operators {
    #[command(flatten)]
    access: Access,
    /// How long to wait for an answer. One takes three round trips
    #[arg(long = "patience", value_name = "SECONDS", default_value = "2", value_parser = seconds)]
    timeout: Duration,
}

impl Operators {
    pub fn patience(&self) -> Duration {
        self.timeout
    }

    /// All that silence shows. It follows the words "no answer".
    pub fn why_silent(&self) -> String {
        format!(
            "within {} s; its control node is down, has another administrator, or is too far away \
             for this --patience",
            self.timeout.as_secs_f64()
        )
    }

    /// As [`Self::survey`], but it fails if no operator answers.
    pub fn ask(&self, request: &Request) -> Result<BTreeMap<OperatorId, Option<Status>>> {
        let answers = self.survey(request)?;
        ensure!(
            answers.values().any(Option::is_some),
            "no operator answers {}",
            self.why_silent()
        );
        Ok(answers)
    }

    /// Gives `None` for each operator that does not answer.
    pub fn survey(&self, request: &Request) -> Result<BTreeMap<OperatorId, Option<Status>>> {
        let (runtime, admin) = self.access.connect()?;
        let asked = admin.operators();
        let mut answers = runtime.block_on(admin.survey(request, asked.len(), self.timeout));
        Ok(asked
            .iter()
            .map(|operator| (*operator, answers.remove(operator)))
            .collect())
    }
}

/// Waits until a quorum of operators is ready.
pub async fn until_ready(admin: &Admin) {
    let quorum = admin.committee().quorum();
    let if_ready = |status: &Status| match status.phase {
        Phase::Ready => Some(()),
        _ => None,
    };
    admin.until(quorum, if_ready).await;
}

/// Has the earliest open round close a period from now.
///
/// The cluster may have been stopped while a window was being sealed. No schedule can put that close
/// off, and the window is agreed only if the nodes stay up, so a refusal must not end this command.
pub async fn start_clock(host: &Host, admin: &Admin, deployment: DeploymentId, period: Duration) {
    let mut has_explained = false;
    loop {
        let schedule = Schedule {
            round: open_round(admin, deployment).await,
            close: host.wall_clock() + period,
            period,
        };
        let change = Change::Reschedule {
            deployment,
            schedule,
        };
        let Err(refusal) = admin.change(change).await else {
            return;
        };
        if !has_explained {
            eprintln!("Waiting to set the schedule, since {refusal}.");
            has_explained = true;
        }
        host.sleep(timing::RETRY).await;
    }
}

pub async fn open_round(admin: &Admin, deployment: DeploymentId) -> u64 {
    admin
        .agreed(|status: &Status| Some(status.deployments.get(deployment as usize)?.open.round))
        .await
}

pub fn most_workers(cluster: &Cluster) -> usize {
    cluster
        .operators
        .iter()
        .map(|operator| operator.gateways.len())
        .max()
        .unwrap_or(1)
}
