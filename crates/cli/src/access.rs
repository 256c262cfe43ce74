//! How a command reaches a running cluster.

use crate::files;
use anyhow::{Context, Result};
use bulkhead_primitives::{OperatorId, SecretKey};
use bulkhead_protocol::genesis::Cluster;
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

pub const ADMIN_KEY: &str = "admin.key";

#[derive(Debug, Clone, clap::Args)]
pub struct AdminKeys {
    /// An administrator's key: FILE for every operator, or N=FILE for operator N alone. May be repeated
    /// [default: admin.key beside the cluster's file]
    #[arg(long = "admin-key", value_name = "[N=]FILE")]
    keys: Vec<String>,
}

impl AdminKeys {
    pub fn read(&self, cluster_file: &Path, cluster: &Cluster) -> Result<BTreeMap<OperatorId, SecretKey>> {
        let parse = |text: &String| match text.split_once('=').map(|(number, file)| (number.parse(), file)) {
            Some((Ok(number), file)) => (Some(OperatorId(number)), PathBuf::from(file)),
            _ => (None, PathBuf::from(text)),
        };
        let mut files: Vec<_> = self.keys.iter().map(parse).collect();
        if files.is_empty() {
            files.push((None, cluster_file.with_file_name(ADMIN_KEY)));
        }
        let mut keys = BTreeMap::new();
        for (only, file) in files {
            let key = files::read_key(&file).context("this takes an administrator's key; see --admin-key")?;
            let all = (0..=u8::MAX).map(OperatorId).take(cluster.operators.len());
            let operators: Vec<_> = only.map_or_else(|| all.collect(), |operator| vec![operator]);
            keys.extend(operators.into_iter().map(|operator| (operator, key.clone())));
        }
        Ok(keys)
    }
}

pub fn most_workers(cluster: &Cluster) -> usize {
    cluster.operators.iter().map(|operator| operator.gateways.len()).max().unwrap_or(1)
}
