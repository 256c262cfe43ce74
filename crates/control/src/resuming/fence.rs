//! The journal that keeps a control node from starting, from its operator's report until it has joined a plan.

use crate::Error;
use bulkhead_host::Host;
use bulkhead_primitives::{Digest, codec};
use rand::RngExt;

/// Its first record is the nonce, and its second the plan.
const JOURNAL: &str = "fence";

pub struct Fence {
    host: Host,
    /// A backup of the folder would draw another.
    pub nonce: Digest,
    /// The one that the folder has begun to join.
    pub plan: Option<Digest>,
}

impl Fence {
    /// `None` unless one is up.
    pub async fn find(host: &Host) -> Result<Option<Self>, Error> {
        if !host.journals().await?.iter().any(|it| it == JOURNAL) {
            return Ok(None);
        }
        // A step that is killed while it puts the fence up, or takes it down, leaves an empty journal.
        let (_, records) = host.open_journal(JOURNAL).await?;
        if records.is_empty() {
            return Ok(None);
        }
        Self::put_up(host).await.map(Some)
    }

    /// Gives the one that is there, if there is one.
    pub async fn put_up(host: &Host) -> Result<Self, Error> {
        let (mut journal, mut records) = host.open_journal(JOURNAL).await?;
        if records.is_empty() {
            // What follows changes journals behind the back of the node's witness.
            host.note_rewriting().await?;
            let nonce = codec::encode(&Digest(host.rng().random()));
            journal.append(nonce.clone());
            journal.sync().await?;
            records.push(nonce);
        }
        let read = |record| codec::decode(record).map_err(|_| Error::Damaged("fence"));
        Ok(Self {
            host: host.clone(),
            nonce: read(&records[0][..])?,
            plan: records.get(1).map(|it| read(it)).transpose()?,
        })
    }

    /// Two plans may both get a quorum's signatures. Each operator joins one, so only one can run.
    pub(super) async fn commit_to(self, plan: Digest) -> Result<Self, Error> {
        match self.plan {
            Some(begun) if begun == plan => {}
            Some(_) => return Err(Error::Config("this folder has begun to join another plan")),
            None => {
                let (mut journal, _) = self.host.open_journal(JOURNAL).await?;
                journal.append(codec::encode(&plan));
                journal.sync().await?;
            }
        }
        Ok(self)
    }

    pub(super) async fn take_down(self) -> Result<(), Error> {
        Ok(self.host.destroy_journal(JOURNAL).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_simulator::Simulation;

    #[test]
    fn what_a_killed_removal_leaves_is_no_fence() {
        Simulation::new(0).run(async |world| {
            let host = world.machine("a").boot();
            drop(host.open_journal(JOURNAL).await.unwrap());
            assert_eq!(host.journals().await.unwrap(), [JOURNAL]);
            assert!(Fence::find(&host).await.unwrap().is_none());

            let nonce = Fence::put_up(&host).await.unwrap().nonce;
            assert_eq!(Fence::find(&host).await.unwrap().unwrap().nonce, nonce);
        });
    }
}
