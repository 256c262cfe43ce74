//! What a bidder's folder has if it is a device of an account: a key of its own, and a copy of the account's record.
//!
//! The folder itself acts in the account's first role. Each further role has a subfolder of that name.

use crate::files;
use anyhow::{Context, Result, ensure};
use bulkhead_client::{
    Config,
    account::{AccountKeys, REMOVAL_LOST, Registry},
};
use bulkhead_host::Host;
use bulkhead_primitives::{SecretKey, codec};
use bulkhead_protocol::{account::AccountRecord, genesis::Cluster, registry::AccountView};
use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

const KEY: &str = "device.key";
const RECORD: &str = "account.bin";
pub const REMOVED: &str = "this device has been removed from its account; `bulkhead account HOME add-device` adds a new folder";

pub struct Device {
    pub folder: PathBuf,
    pub key: SecretKey,
    pub record: AccountRecord,
}

impl Device {
    pub fn is_in(folder: &Path) -> bool {
        folder.join(RECORD).exists()
    }

    /// For a folder that is to become a device.
    pub fn key_in(folder: &Path) -> Result<SecretKey> {
        files::read_or_create_key(&folder.join(KEY))
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let shown = folder.display();
        ensure!(
            Self::is_in(folder),
            "{shown} has no account; `bulkhead account {shown} apply` opens one"
        );
        let file = folder.join(RECORD);
        let bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
        Ok(Self {
            folder: folder.into(),
            key: files::read_key(&folder.join(KEY))?,
            record: codec::decode(&bytes)
                .ok()
                .with_context(|| damaged(folder))?,
        })
    }

    /// The agents of two roles may do this at once.
    pub fn save(&self) -> Result<()> {
        let write = || {
            let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
            draft.write_all(&codec::encode(&self.record))?;
            draft.as_file().sync_all()?;
            draft.persist(self.folder.join(RECORD))?;
            fs::File::open(&self.folder)?.sync_all()
        };
        write().with_context(|| format!("cannot write in {}", self.folder.display()))?;
        self.make_folders_for(&self.record)
    }

    pub fn make_folders_for(&self, record: &AccountRecord) -> Result<()> {
        let mut further = record.keys.iter().skip(1);
        further.try_for_each(|it| files::create_private_folder(&self.folder.join(&it.role)))
    }

    /// For the first role, unless another is given.
    pub fn config(
        &self,
        cluster: Cluster,
        deployment: String,
        role: Option<&str>,
    ) -> Result<Config> {
        Config::for_device(cluster, deployment, &self.record, &self.key, role)
            .with_context(|| damaged(&self.folder))
    }

    /// Fetches the account, and keeps its record. `None` if the operators do not have this device in it.
    pub async fn refresh(&mut self, host: &Host, cluster: &Cluster) -> Result<Option<AccountView>> {
        let registry = Registry::connect(host, cluster, self.key.clone())?;
        let view = registry.own_account(&self.record).await;
        if let Some(view) = &view {
            self.keep(&view.record)?;
        }
        Ok(view)
    }

    fn has_replaced(&self, record: &AccountRecord) -> bool {
        AccountKeys::open(&self.record, &self.key).is_some_and(|keys| keys.has_replaced(record))
    }

    /// Saves the operators' record in the place of ours.
    pub fn keep(&mut self, record: &AccountRecord) -> Result<()> {
        // A removed device could read whatever we bid under those keys.
        if self.has_replaced(record) {
            eprintln!("warning: {REMOVAL_LOST}");
            return Ok(());
        }
        self.record = record.clone();
        self.save()
    }
}

fn damaged(folder: &Path) -> String {
    let shown = folder.display();
    format!(
        "{shown}/{RECORD} is damaged; remove it, and run `bulkhead account {shown} add-device` again"
    )
}
