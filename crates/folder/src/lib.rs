//! What a node's data folder remembers of its own seat. [`bulkhead_protocol::folder`] has the
//! rules.
//!
//! - A folder syncs its generation before its node acts as the holder. So it never takes a seat
//!   twice.
//! - A folder that has been replaced syncs that before its node stops. So no node starts on it
//!   again, even cut off.
//!
//! Only the operator undoes either, with [`admit`].

#[cfg(test)]
mod golden;

use bulkhead_host::{DiskError, Host};
use bulkhead_primitives::codec;
use bulkhead_protocol::folder::{Folder, FolderId, Generation, Identity, Role};
use rand::RngExt;
use serde::{Deserialize, Serialize};

/// Its last record counts.
const JOURNAL: &str = "folder";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "this folder has been replaced: number {by} holds its seat. Leave this node stopped, \
         or have it take the seat back with `bulkhead folder --replaces {by}`"
    )]
    Retired { by: Generation },
    #[error("this folder's record of itself cannot be read; start the node again on an empty disk")]
    Damaged,
    #[error(transparent)]
    Disk(#[from] DiskError),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub identity: Identity,
    pub retired_by: Option<Generation>,
}

/// `None` if the folder is empty.
pub async fn read(host: &Host) -> Result<Option<Record>, Error> {
    let (_, records) = host.open_journal(JOURNAL).await?;
    let Some(record) = records.last() else {
        return Ok(None);
    };
    codec::decode(record).map(Some).map_err(|_| Error::Damaged)
}

async fn write(
    host: &Host,
    identity: Identity,
    retired_by: Option<Generation>,
) -> Result<(), Error> {
    let record = Record {
        identity,
        retired_by,
    };
    let (mut journal, _) = host.open_journal(JOURNAL).await?;
    journal.append(codec::encode(&record));
    Ok(journal.sync().await?)
}

/// Makes this a new folder, which will take its seat as that generation, or without one from
/// whichever folder holds it. Any data that it has stays, and counts as an old disk's.
pub async fn admit(host: &Host, generation: Option<Generation>) -> Result<Identity, Error> {
    let identity = Identity {
        id: host.rng().random(),
        generation,
    };
    write(host, identity, None).await?;
    Ok(identity)
}

/// The folder of a running node.
pub struct OwnFolder {
    host: Host,
    identity: Identity,
}

impl OwnFolder {
    /// To start a node on an empty folder is to say that it replaces whichever holds the seat.
    pub async fn open(host: &Host) -> Result<Self, Error> {
        let identity = match read(host).await? {
            Some(Record {
                retired_by: Some(by),
                ..
            }) => return Err(Error::Retired { by }),
            Some(record) => record.identity,
            None => admit(host, None).await?,
        };
        Ok(Self {
            host: host.clone(),
            identity,
        })
    }

    pub fn id(&self) -> FolderId {
        self.identity.id
    }

    /// For a control node that has taken part in the first ceremony.
    pub async fn become_founder(&mut self) -> Result<(), Error> {
        self.identity = Identity {
            id: Folder::FOUNDER.id,
            generation: Some(Folder::FOUNDER.generation),
        };
        write(&self.host, self.identity, None).await
    }

    /// Compares this folder with the one that a ledger names, and syncs what follows from that.
    /// [`Role::Retired`] comes as an error.
    pub async fn learn_holder(&mut self, holder: Option<Folder>) -> Result<Role, Error> {
        let role = self.identity.role(holder);
        match role {
            Role::Retired { by } => return Err(self.retire(by).await),
            Role::Holder(folder) if self.identity.generation.is_none() => {
                self.identity.generation = Some(folder.generation);
                write(&self.host, self.identity, None).await?;
            }
            Role::Holder(_) | Role::Claimant(_) | Role::Early => {}
        }
        Ok(role)
    }

    /// Gives the error with which the node is to stop.
    pub async fn retire(&self, by: Generation) -> Error {
        tracing::warn!(
            path = "folder-retired",
            by,
            "another folder holds this node's seat"
        );
        match write(&self.host, self.identity, Some(by)).await {
            Ok(()) => Error::Retired { by },
            Err(error) => error,
        }
    }
}
