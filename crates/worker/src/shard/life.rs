//! Beginning a life in a shard, and knowing whether this disk has seen all the earlier ones.
//!
//! A disk is *whole* if it was in use for every life since it last caught up. Each announcement's nonce is
//! synced before the announcement is sent, so a life in the log with a nonce that the disk does not know was
//! lived elsewhere: on a sibling, or on the disk of which this is an old copy. That is the most that a disk can
//! tell. A copy taken during the latest life looks whole, which is why even a whole disk recovers from its peers.

use crate::{Error, worker::Worker};
use bulkhead_host::Journal;
use bulkhead_primitives::{DeploymentId, codec};
use bulkhead_protocol::{
    feed::{Report, Served},
    incarnation::{Incarnation, Life, Scope},
    ledger::Entry,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const RETRY: Duration = Duration::from_millis(300);

#[derive(Serialize, Deserialize)]
enum Note {
    Whole,
    Announced([u8; 16]),
    Missed([u8; 16]),
}

/// The nonce of the latest life that was lived on another disk. The first life has none.
pub type Gap = Option<[u8; 16]>;

pub struct Mark {
    journal: Journal,
    whole: bool,
    nonces: Vec<[u8; 16]>,
    gap: Gap,
}

fn journal_name(deployment: DeploymentId, index: u16) -> String {
    format!("mark-d{deployment}-{index}")
}

impl Mark {
    async fn open(worker: &Worker, deployment: DeploymentId, index: u16) -> Result<Self, Error> {
        let (journal, records) = worker.host.open_journal(&journal_name(deployment, index)).await?;
        let mut mark = Self { journal, whole: false, nonces: Vec::new(), gap: None };
        records.iter().filter_map(|record| codec::decode(record).ok()).for_each(|note| mark.read(note));
        Ok(mark)
    }

    /// The mark of a shard that this worker does not serve now, if it ever did.
    pub async fn left_behind(
        worker: &Worker,
        deployment: DeploymentId,
        index: u16,
    ) -> Result<Option<Self>, Error> {
        let _turn = worker.rummaging.lock().await;
        match worker.host.journals().await?.contains(&journal_name(deployment, index)) {
            true => Self::open(worker, deployment, index).await.map(Some),
            false => Ok(None),
        }
    }

    pub fn gap(&self) -> Gap {
        self.gap
    }

    /// Whether this disk has all that was promised up to the end of that life.
    pub fn has_seen(&self, gap: Gap) -> bool {
        self.whole && gap.is_none_or(|nonce| self.nonces.contains(&nonce))
    }

    pub fn is_whole(&self) -> bool {
        self.whole
    }

    pub async fn set_whole(mut self) -> Result<(), Error> {
        if !self.whole {
            self.write(Note::Whole);
            self.journal.sync().await?;
        }
        Ok(())
    }

    fn write(&mut self, note: Note) {
        self.journal.append(codec::encode(&note));
        self.read(note);
    }

    fn read(&mut self, note: Note) {
        match note {
            Note::Whole => self.whole = true,
            Note::Missed(nonce) => (self.whole, self.gap) = (false, Some(nonce)),
            Note::Announced(nonce) => self.nonces.push(nonce),
        }
    }
}

/// Returns once the log has ordered a life that is this process's own. The first life needs no announcement.
pub async fn begin(
    worker: &Worker,
    deployment: DeploymentId,
    index: u16,
    served: Served,
) -> Result<(Mark, Life), Error> {
    let mut mark = Mark::open(worker, deployment, index).await?;
    let is_new = !mark.whole && mark.nonces.is_empty();
    let scope = Scope::Shard { deployment, index };
    let latest = || worker.view().ledger.incarnation(scope, worker.me).map(|signed| signed.statement.clone());
    if served != Served::Perhaps && is_new && latest().is_none() {
        mark.write(Note::Whole);
        if served == Served::Never {
            mark.journal.sync().await?;
            return Ok((mark, 0));
        }
    }
    loop {
        let before = latest();
        if let Some(missed) = before.as_ref().filter(|before| !mark.nonces.contains(&before.nonce)) {
            mark.write(Note::Missed(missed.nonce));
        }
        let life = before.map_or(1, |before| before.life + 1);
        let mine = Incarnation { scope, life, nonce: worker.host.rng().random(), folder: None };
        mark.write(Note::Announced(mine.nonce));
        mark.journal.sync().await?;

        let announcement = Report::Submit(Entry::Incarnation(worker.sign(mine.clone())));
        let ordered = || worker.view.until(|view| view.ledger.life(scope, worker.me) >= life);
        worker.report(&announcement);
        while worker.host.timeout(RETRY, ordered()).await.is_none() {
            worker.report(&announcement);
        }
        if latest() == Some(mine) {
            let path = if mark.whole { "shard-restarted" } else { "shard-rebuilding" };
            tracing::info!(path, deployment, index, life, "began a new life in a shard");
            return Ok((mark, life));
        }
    }
}
