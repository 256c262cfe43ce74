//! A bidder's folder: its key, the cluster that it trusts, and the journals of what it has signed.

use crate::{
    agent_calls,
    device::{self, Device},
    files,
};
use anyhow::{Context, Result, ensure};
use bulkhead_client::{Config, Error};
use bulkhead_host::{Runtime, Threads};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Party, PublicKey, SecretKey};
use bulkhead_protocol::genesis::Cluster;
use serde::{Deserialize, Serialize};
use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

/// How often a process looks whether another has let go of its folder, and how long it does so without saying it.
const LOCK_POLL: Duration = Duration::from_millis(20);
const SILENT_WAIT: Duration = Duration::from_secs(1);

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

/// Makes the folder, for its owner's eyes only. A key that it has already is kept, an account's too.
pub fn create(folder: &Path, cluster: &Cluster, deployment: &str) -> Result<PublicKey> {
    let (top, role) = role_within(folder);
    if role.is_some() {
        let (_, first_deployment) = settings(&top)?;
        configure(&top, cluster, &first_deployment)?;
        configure_role(folder, deployment)?;
    } else {
        configure(folder, cluster, deployment)?;
    }
    if !Device::is_in(&top) {
        let key = files::read_or_create_key(&folder.join(KEY))?;
        return Ok(key.public().clone());
    }
    Ok(read_of_any_format(folder)?.key.public().clone())
}

/// Has the folder of an account's further role trade in this deployment. It has settings of its own
/// only while that is not the first role's.
pub fn configure_role(folder: &Path, deployment: &str) -> Result<()> {
    let (top, _) = role_within(folder);
    let (cluster, first_deployment) = settings(&top)?;
    if deployment == first_deployment {
        return files::remove_durably(&folder.join(SETTINGS));
    }
    configure(folder, &cluster, deployment)
}

/// Whether a party has run on the folder, in any role, and so may have bids or results to come.
pub fn is_in_use(folder: &Path) -> bool {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let has_journal = |folder: &Path| {
        entries(folder).any(|it| it.file_name().as_encoded_bytes().starts_with(b"journal-"))
    };
    folder.join(SETTINGS).exists()
        && (has_journal(folder) || entries(folder).any(|it| has_journal(&it.path())))
}

/// The same without a key.
pub fn configure(folder: &Path, cluster: &Cluster, deployment: &str) -> Result<()> {
    let settings = toml::to_string(&Settings {
        deployment: deployment.into(),
        cluster: cluster.clone(),
    })?;
    files::create_private_folder(folder)?;
    files::make_private(folder)?;
    files::write_durably(&folder.join(SETTINGS), settings)
}

/// Gives the folder's lock too, and converts whatever it has of format 12.
pub fn open(folder: &Path) -> Result<(Config, fs::File)> {
    let config = read(folder)?;
    let lock = files::lock(folder)?;
    convert(folder, &config)?;
    Ok((config, lock))
}

/// Opens the folder once no other process has it, and gives its lock. `None` if an agent serves it.
pub fn hold_unless_served(folder: &Path, patience: Duration) -> Result<Option<fs::File>> {
    let began = Instant::now();
    let mut is_announced = false;
    while !agent_calls::is_served(folder) {
        let config = read(folder)?;
        if let Some(lock) = files::try_lock(folder)? {
            convert(folder, &config)?;
            return Ok(Some(lock));
        }
        if began.elapsed() > patience {
            return Err(files::in_use(folder));
        }
        if began.elapsed() > SILENT_WAIT && !std::mem::replace(&mut is_announced, true) {
            eprintln!(
                "Waiting for another process that is using {}",
                folder.display()
            );
        }
        std::thread::sleep(LOCK_POLL);
    }
    Ok(None)
}

fn convert(folder: &Path, config: &Config) -> Result<()> {
    bulkhead_migrate::bidder::convert_folder(folder)
        .and_then(|_| {
            bulkhead_migrate::agent::import_folder(folder, config.first_key(), &config.deployment)
        })
        .with_context(|| format!("cannot convert {} from format 12", folder.display()))
}

/// For a command that leaves the folder's journals alone, and so may run beside its agent.
pub fn read(folder: &Path) -> Result<Config> {
    let config = read_of_any_format(folder)?;
    let shown = folder.display();
    ensure!(
        !bulkhead_migrate::eleven::bidder::needs_conversion(folder)?,
        "{shown} is in format 11. Once the operators have refounded their cluster, run `bulkhead refound bidder {shown}`"
    );
    Ok(config)
}

pub fn read_of_any_format(folder: &Path) -> Result<Config> {
    let (top, role) = role_within(folder);
    let (cluster, mut deployment) = settings(&top)?;
    files::make_private(folder)?;
    if !Device::is_in(&top) {
        let key = files::read_key(&folder.join(KEY))?;
        return Ok(Config::new(cluster, deployment, key));
    }
    if role.is_some() && folder.join(SETTINGS).exists() {
        (_, deployment) = settings(folder)?;
    }
    let config = Device::read(&top)?.config(cluster, deployment, role.as_deref())?;
    // The bare key serves until the registrar has let the account take its party over. Any other
    // key in the folder is nobody's.
    let is_adopted = |key: &SecretKey| {
        config
            .former_keys
            .iter()
            .any(|it| it.public() == key.public())
    };
    match bare_key(folder)?.filter(is_adopted) {
        Some(key) => Ok(Config::new(config.cluster, config.deployment, key)),
        None => Ok(config),
    }
}

/// The device's folder and the role, if `folder` is a further one of an account's. Otherwise `folder` itself.
fn role_within(folder: &Path) -> (PathBuf, Option<String>) {
    if !Device::is_in(folder)
        && let Ok(whole) = folder.canonicalize()
        && let Some((top, role)) = whole.parent().zip(whole.file_name())
        && Device::is_in(top)
    {
        let role = role.to_string_lossy();
        let has_role = |device: Device| device.record.keys.iter().any(|it| it.role == role);
        // Another party's folder may lie within a device's.
        if !folder.join(KEY).exists() || Device::read(top).is_ok_and(has_role) {
            return (top.into(), Some(role.into()));
        }
    }
    (folder.into(), None)
}

/// That of a party without an account, if the folder has one.
pub fn bare_key(folder: &Path) -> Result<Option<SecretKey>> {
    let file = folder.join(KEY);
    file.exists().then(|| files::read_key(&file)).transpose()
}

/// Whenever `party` ends with [`Error::KeyReplaced`], this fetches the account's new key, and begins again.
pub fn with_present_key(
    folder: &Path,
    timeout: Duration,
    mut party: impl FnMut(Config) -> Result<()>,
) -> Result<()> {
    let mut config = read(folder)?;
    loop {
        let outcome = party(config.clone());
        let is_unknown = match outcome.as_ref().err().and_then(|it| it.downcast_ref()) {
            Some(Error::KeyReplaced) => false,
            // A refounding may have lost the change that gave us this key.
            Some(Error::Unknown) if !config.former_keys.is_empty() => true,
            _ => return outcome,
        };
        let (top, _) = role_within(folder);
        ensure!(
            Device::is_in(&top),
            "an account has taken this party over, and has other keys; use one of its devices"
        );
        let mut device = Device::read(&top)?;
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
        let host = runtime.host_without_disk();
        let view = runtime.block_on(host.timeout(timeout, device.refresh(&host, &config.cluster)));
        view.ok_or(Error::Unanswered)??.context(device::REMOVED)?;
        let bare_key = folder.join(KEY);
        match fs::rename(&bare_key, bare_key.with_added_extension("replaced")) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            outcome => outcome?,
        }
        let tried = std::mem::replace(&mut config, read(folder)?);
        if is_unknown && tried.key.public() == config.key.public() {
            return outcome;
        }
    }
}

/// The cluster that the folder trusts, and its deployment.
pub fn settings(folder: &Path) -> Result<(Cluster, String)> {
    let file = folder.join(SETTINGS);
    let shown = folder.display();
    ensure!(
        file.exists(),
        "{shown} is not a bidder's folder; `bulkhead bidder {shown} init` makes one"
    );
    // Whoever could write here could put in other operators' keys, or a socket of their own.
    files::make_private(folder)?;
    let Settings {
        deployment,
        cluster,
    } = files::read_toml(&file)?;
    Ok((cluster, deployment))
}
