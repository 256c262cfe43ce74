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
const LISTED: &str = "listed.toml";

/// The round whose auctions were last shown to the folder's owner.
#[derive(Serialize, Deserialize)]
struct Listed {
    deployment: String,
    round: u64,
}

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
    let settings = toml::to_string(&Settings {
        deployment: deployment.into(),
        cluster: cluster.clone(),
    })?;
    files::create_private_folder(folder)?;
    files::write(&folder.join(SETTINGS), settings)?;
    let key = files::read_or_create_key(&folder.join(KEY))?;
    Ok(key.public().clone())
}

/// Gives the folder's lock too.
pub fn open(folder: &Path) -> Result<(Config, fs::File)> {
    Ok((read(folder)?, files::lock(folder)?))
}

/// For a command that leaves the folder's journals alone, and so may run beside its agent.
pub fn read(folder: &Path) -> Result<Config> {
    let file = folder.join(SETTINGS);
    let shown = folder.display();
    ensure!(
        file.exists(),
        "{shown} is not a bidder's folder; `bulkhead bidder {shown} init` makes one"
    );
    let Settings {
        deployment,
        cluster,
    } = files::read_toml(&file)?;
    let key = files::read_key(&folder.join(KEY))?;
    Ok(Config::new(cluster, deployment, key))
}

/// Notes that the owner is about to see a round's auctions.
pub fn note_listed(folder: &Path, deployment: &str, round: u64) -> Result<()> {
    let listed = Listed {
        deployment: deployment.into(),
        round,
    };
    files::write(&folder.join(LISTED), toml::to_string(&listed)?)
}

/// `None` if the owner has never listed this deployment's auctions.
pub fn last_listed(folder: &Path, deployment: &str) -> Result<Option<u64>> {
    let file = folder.join(LISTED);
    if !file.exists() {
        return Ok(None);
    }
    let listed: Listed = files::read_toml(&file)?;
    if listed.deployment != deployment {
        return Ok(None);
    }
    Ok(Some(listed.round))
}
