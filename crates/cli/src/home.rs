//! A bidder's folder: its key, the cluster that it trusts, and the journals of what it has signed.

use crate::files;
use anyhow::{Result, ensure};
use bulkhead_client::Config;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Party, PublicKey};
use bulkhead_protocol::genesis::Cluster;
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
};

const KEY: &str = "identity.key";
const SETTINGS: &str = "bidder.toml";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    deployment: String,
    cluster: Cluster,
}

/// Where a cluster on one machine keeps a bidder's folder.
pub fn within(cluster: &Path, interface: &Interface, party: Party) -> PathBuf {
    cluster.join("bidders").join(interface.party_name(party))
}

/// Makes the folder, for its owner's eyes only. A key that is there already is kept.
pub fn create(folder: &Path, cluster: &Cluster, deployment: &str) -> Result<PublicKey> {
    let settings = toml::to_string(&Settings { deployment: deployment.into(), cluster: cluster.clone() })?;
    files::create_private_folder(folder)?;
    files::write(&folder.join(SETTINGS), settings)?;
    Ok(files::read_or_create_key(&folder.join(KEY))?.public().clone())
}

/// Gives the folder's lock too.
pub fn open(folder: &Path) -> Result<(Config, fs::File)> {
    let (file, shown) = (folder.join(SETTINGS), folder.display());
    ensure!(file.exists(), "{shown} is not a bidder's folder; `bulkhead bidder {shown} init` makes one");
    let Settings { deployment, cluster } = files::read_toml(&file)?;
    let lock = files::lock(folder)?;
    Ok((Config::new(cluster, deployment, files::read_key(&folder.join(KEY))?), lock))
}
