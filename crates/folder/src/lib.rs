//! What a node's data folder remembers of its own seat. [`bulkhead_protocol::folder`] has the
//! rules.
//!
//! - A node never makes its own folder. An empty one may be a disk that has failed to mount, and a
//!   node that took it for new would retire the good one.
//! - A folder names its format, and from its first use its cluster and whose it is. No other node
//!   starts on it, and no other cluster's ledger has a say over it.
//! - A worker's folder names the seat that it was made for, or last held. In another worker's place it
//!   neither claims that one's seat nor retires.
//! - A folder syncs its generation before its node acts as the holder. So it never takes a seat
//!   twice.
//! - A folder that has been replaced syncs that before its node stops. So no node starts on it
//!   again, even cut off.
//!
//! Only the operator makes a folder, or lets one take a seat again, with [`admit`].
//!
//! A worker's folder also has a copy of where its operator's shards are: [`HomesCopy`].

#[cfg(test)]
mod golden;
mod homes;
#[cfg(test)]
mod tests;
mod watched_shards;

pub use homes::HomesCopy;
pub use watched_shards::WatchedShards;

use bulkhead_host::{Condition, DiskError, Host};
use bulkhead_primitives::{Digest, PublicKey, codec};
use bulkhead_protocol::{
    folder::{Folder, FolderId, Generation, Identity, Role},
    genesis::FORMAT,
};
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
    #[error(
        "this node's folder is empty. Mount its disk, or make a new folder with `bulkhead folder`"
    )]
    Empty,
    #[error(
        "this folder's record of itself cannot be read. Keep it, and make a new folder with \
         `bulkhead folder`"
    )]
    Damaged,
    #[error(
        "this folder is in another format ({0}) than this release reads. Keep it, and {advice}",
        advice = if *.0 < FORMAT {
            "carry the cluster over with `bulkhead refound`, as docs/runbook.md says"
        } else {
            "run the release that wrote it"
        }
    )]
    OtherFormat(u32),
    #[error(
        "this folder belongs to another cluster ({:.16}) than its control node does ({:.16}). See \
         that both have the right disk. A new cluster needs new folders, from `bulkhead folder`",
        .folder.to_string(),
        .found.to_string()
    )]
    OtherCluster { folder: Digest, found: Digest },
    #[error(
        "this folder belongs to another operator's key, or to another kind of node. Mount the \
         right disk, or make a new folder with `bulkhead folder`. After a rotation, this host needs the \
         new cluster file"
    )]
    OtherOwner,
    #[error(
        "this folder belongs to a worker at another address. Mount the right disk, or have it take \
         this worker's seat with `bulkhead folder --replaces {holder}`"
    )]
    OtherSeat { holder: Generation },
    #[error(
        "this node's key has been retired. If its operator stays, give the node the new key and the \
         cluster file from `bulkhead roster update`, and start it again"
    )]
    KeyRetired,
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// Whose a folder is, by a digest of the first identity key that its operator's place has had.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    Control(Digest),
    Worker(Digest),
}

impl Owner {
    pub fn control(key: &PublicKey) -> Self {
        Self::Control(Digest::of("folder owner", key))
    }

    pub fn worker(key: &PublicKey) -> Self {
        Self::Worker(Digest::of("folder owner", key))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub genesis: Digest,
    pub owner: Owner,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub identity: Identity,
    pub retired_by: Option<Generation>,
    /// `None` until a node on this folder has learnt of its cluster. It never changes afterwards.
    pub membership: Option<Membership>,
    /// The worker's seat that it was admitted for, or has last held since.
    pub worker_seat: Option<Digest>,
}

/// Names the witness of the node at this address. A refounding writes every journal anew, which the
/// witness of the earlier format would take for a lost disk.
pub fn witness_name(address: &str) -> String {
    format!("{address} in format {FORMAT}")
}

/// `None` if the folder is empty. It is then left so.
pub async fn read(host: &Host) -> Result<Option<Record>, Error> {
    if host.check_journal(JOURNAL).await? != Condition::Absent
        && let Some(record) = host.open_journal(JOURNAL).await?.1.pop()
    {
        return decode(&record).map(Some);
    }
    // Nothing is written before the record, so other data may be any cluster's, or retired.
    if host.journals().await?.iter().any(|name| name != JOURNAL) {
        return Err(Error::Damaged);
    }
    Ok(None)
}

/// The format comes first, so that every release can read it.
fn decode(record: &[u8]) -> Result<Record, Error> {
    let (format, rest) = record.split_first_chunk().ok_or(Error::Damaged)?;
    let format = u32::from_le_bytes(*format);
    if format != FORMAT {
        return Err(Error::OtherFormat(format));
    }
    codec::decode(rest).map_err(|_| Error::Damaged)
}

/// Only a migration calls this from outside.
pub async fn write(host: &Host, record: Record) -> Result<(), Error> {
    let (mut journal, _) = host.open_journal(JOURNAL).await?;
    journal.append(codec::encode(&(FORMAT.to_le_bytes(), record)));
    Ok(journal.sync().await?)
}

/// Makes this a new folder, which will take its seat as that generation. Any data that it has stays,
/// and counts as an old disk's.
///
/// Without a generation it takes the seat from whichever folder holds it, however much later a node
/// starts on it. That is only for those who run a whole cluster, and start the node at once. No
/// command makes such a folder and leaves it lying.
pub async fn admit(host: &Host, generation: Option<Generation>) -> Result<Identity, Error> {
    admit_for(host, generation, None).await
}

/// The same, and ties a worker's folder to its seat from the start.
pub async fn admit_for(
    host: &Host,
    generation: Option<Generation>,
    worker_seat: Option<Digest>,
) -> Result<Identity, Error> {
    let identity = Identity {
        id: host.rng().random(),
        generation,
    };
    let record = Record {
        identity,
        retired_by: None,
        membership: read(host).await?.and_then(|record| record.membership),
        worker_seat,
    };
    write(host, record).await?;
    Ok(identity)
}

/// Makes this the folder that a resumption has named for a control node. Any data that it has stays.
pub async fn seat(host: &Host, folder: Folder, membership: Membership) -> Result<(), Error> {
    let record = Record {
        identity: Identity {
            id: folder.id,
            generation: Some(folder.generation),
        },
        retired_by: None,
        membership: Some(membership),
        worker_seat: None,
    };
    write(host, record).await
}

/// What an operator does who knows that an empty disk is a new one. It is for those who run a whole
/// cluster, such as a simulation, and never for a node.
pub async fn admit_if_empty(host: &Host) -> Result<(), Error> {
    if read(host).await?.is_none() {
        admit(host, None).await?;
    }
    Ok(())
}

/// The folder of a running node.
pub struct OwnFolder {
    host: Host,
    owner: Owner,
    record: Record,
}

impl OwnFolder {
    pub async fn open(host: &Host, owner: Owner) -> Result<Self, Error> {
        let record = read(host).await?.ok_or(Error::Empty)?;
        if record.membership.is_some_and(|it| it.owner != owner) {
            return Err(Error::OtherOwner);
        }
        // A folder that was made for a worker has no membership until its first use.
        if record.worker_seat.is_some() && matches!(owner, Owner::Control(_)) {
            return Err(Error::OtherOwner);
        }
        if let Some(by) = record.retired_by {
            return Err(Error::Retired { by });
        }
        Ok(Self {
            host: host.clone(),
            owner,
            record,
        })
    }

    pub fn id(&self) -> FolderId {
        self.record.identity.id
    }

    /// Ties the folder to a cluster for good, or fails if it is another's. This comes before the
    /// node stores or believes anything of that cluster.
    pub async fn join(&mut self, genesis: Digest) -> Result<(), Error> {
        match self.record.membership {
            Some(membership) if membership.genesis == genesis => Ok(()),
            Some(membership) => Err(Error::OtherCluster {
                folder: membership.genesis,
                found: genesis,
            }),
            None => {
                let owner = self.owner;
                self.record.membership = Some(Membership { genesis, owner });
                write(&self.host, self.record).await
            }
        }
    }

    /// For a control node that has signed the genesis since this folder was last admitted.
    pub async fn become_founder(&mut self) -> Result<(), Error> {
        self.record.identity = Identity {
            id: Folder::FOUNDER.id,
            generation: Some(Folder::FOUNDER.generation),
        };
        write(&self.host, self.record).await
    }

    /// Compares this folder with the one that a ledger names, and syncs what follows from that.
    /// [`Role::Retired`] comes as an error.
    pub async fn learn_holder(&mut self, holder: Option<Folder>) -> Result<Role, Error> {
        let role = self.record.identity.role(holder);
        match role {
            Role::Retired { by } => return Err(self.retire(by).await),
            Role::Holder(folder) if self.record.identity.generation.is_none() => {
                self.record.identity.generation = Some(folder.generation);
                write(&self.host, self.record).await?;
            }
            Role::Holder(_) | Role::Claimant(_) | Role::Early => {}
        }
        Ok(role)
    }

    /// The same for a worker, whose seat goes by its address. A folder may move to an address that no
    /// other has held.
    pub async fn learn_worker_holder(
        &mut self,
        seat: Digest,
        holder: Option<Folder>,
    ) -> Result<Role, Error> {
        // Generations are counted for each seat, so another seat's says nothing about this folder.
        if let Some(holder) = holder
            && holder.id != self.id()
            && self.record.worker_seat.is_some_and(|held| held != seat)
        {
            let holder = holder.generation;
            return Err(Error::OtherSeat { holder });
        }
        let role = self.learn_holder(holder).await?;
        if matches!(role, Role::Holder(_)) && self.record.worker_seat != Some(seat) {
            self.record.worker_seat = Some(seat);
            write(&self.host, self.record).await?;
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
        let retired = Record {
            retired_by: Some(by),
            ..self.record
        };
        match write(&self.host, retired).await {
            Ok(()) => Error::Retired { by },
            Err(error) => error,
        }
    }
}
