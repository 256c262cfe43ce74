//! A bidder's folder: its key, the cluster that it trusts, and the journals of what it has signed.

use crate::files;
use anyhow::{Context, Result};
use bulkhead_client::Config;
use bulkhead_primitives::PublicKey;
use bulkhead_protocol::genesis::Cluster;
use serde::{Deserialize, Serialize};
use std::{fs, os::unix::fs::DirBuilderExt, path::Path};

const KEY: &str = "identity.key";
const SETTINGS: &str = "bidder.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    deployment: String,
    cluster: Cluster,
}

/// Makes the folder, for its owner's eyes only. A key that is there already is kept.
pub fn create(folder: &Path, cluster: &Cluster, deployment: &str) -> Result<PublicKey> {
    let settings = toml::to_string(&Settings { deployment: deployment.into(), cluster: cluster.clone() })?;
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(folder);
    let written = made.and_then(|()| fs::write(folder.join(SETTINGS), settings));
    written.with_context(|| format!("cannot write to {}", folder.display()))?;
    Ok(files::read_or_create_key(&folder.join(KEY))?.public().clone())
}

/// The lock lasts as long as the file is held. Two processes would garble one journal.
pub fn open(folder: &Path) -> Result<(Config, fs::File)> {
    let settings = files::read_toml(&folder.join(SETTINGS));
    let Settings { deployment, cluster } = settings.context("not a bidder's folder; `init` makes one")?;
    let lock = fs::File::open(folder)?;
    lock.try_lock().with_context(|| format!("another process is using {}", folder.display()))?;
    Ok((Config::new(cluster, deployment, files::read_key(&folder.join(KEY))?), lock))
}
