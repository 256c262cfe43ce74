//! Beginning an incarnation in a shard, and knowing whether this disk has seen all the earlier
//! ones.
//!
//! A disk is *whole* if it was in use for every incarnation since it last caught up. Each
//! announcement's nonce is synced before the announcement is sent, so an incarnation in the log
//! with a nonce that the disk does not know ran elsewhere: on a sibling, or on the disk of
//! which this is an old copy. That is the most that a disk can tell. A copy taken during the latest
//! incarnation looks whole, which is why even a whole disk recovers from its peers.
//!
//! A disk that is not whole still knows which incarnations it saw, and which it missed just before
//! them. So the disks of a shard that has moved several times form a chain, back to one that was
//! whole (`seat::handover`).
//!
//! That a disk is no old copy, only the host's witness can show ([`DiskEvidence`]).

use crate::{error::Error, process::Process};
use bulkhead_folder::WatchedShards;
use bulkhead_host::{Host, Journal};
use bulkhead_primitives::{DeploymentId, codec};
use bulkhead_protocol::{
    feed::{Report, Served},
    incarnation::{Incarnation, NewIncarnation, Scope},
    ledger::Entry,
    timing,
};
use rand::RngExt;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub enum Note {
    Whole,
    Announced([u8; 16]),
    Missed([u8; 16]),
}

/// An incarnation, by the nonce of its announcement. The first incarnation has none.
pub type IncarnationId = Option<[u8; 16]>;

/// What a disk lacks of all that was promised up to the end of some incarnation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gap {
    Nothing,
    /// It may lack anything up to the end of this earlier incarnation, which ran on another disk.
    UpTo(IncarnationId),
}

/// The incarnations that a disk has seen, in runs with no other disk's incarnation between them.
/// There is always one run at least.
#[derive(Clone)]
pub struct DiskHistory(Vec<Run>);

#[derive(Clone)]
struct Run {
    nonces: Vec<[u8; 16]>,
    gap: Gap,
}

impl DiskHistory {
    fn new() -> Self {
        Self(vec![Run {
            nonces: Vec::new(),
            gap: Gap::UpTo(None),
        }])
    }

    fn latest(&self) -> &Run {
        &self.0[self.0.len() - 1]
    }

    /// What the disk lacks now.
    pub fn gap(&self) -> Gap {
        self.latest().gap
    }

    /// What it lacks up to the end of that incarnation. `None` if the incarnation did not run
    /// on this disk.
    pub fn gap_after(&self, incarnation: IncarnationId) -> Option<Gap> {
        let first = self.run_of(incarnation)?;
        // To become whole is to get back what every earlier incarnation promised.
        if self.0[first..].iter().any(|run| run.gap == Gap::Nothing) {
            return Some(Gap::Nothing);
        }
        incarnation.map(|_| self.0[first].gap)
    }

    pub fn run_of(&self, incarnation: IncarnationId) -> Option<usize> {
        match incarnation {
            Some(nonce) => self.0.iter().position(|run| run.nonces.contains(&nonce)),
            None => Some(0),
        }
    }

    fn has_announced(&self, nonce: [u8; 16]) -> bool {
        self.0.iter().any(|run| run.nonces.contains(&nonce))
    }

    fn read(&mut self, note: Note) {
        let latest = self.0.len() - 1;
        match note {
            Note::Whole => self.0[latest].gap = Gap::Nothing,
            Note::Missed(nonce) => self.0.push(Run {
                nonces: Vec::new(),
                gap: Gap::UpTo(Some(nonce)),
            }),
            Note::Announced(nonce) => self.0[latest].nonces.push(nonce),
        }
    }
}

/// What the host's witness says of one shard on this disk. It speaks only for journals that this
/// process has opened.
///
/// The attestation is [`Self::COMPLETE`], or else the first run of which nothing is missing,
/// counted from 1.
pub struct DiskEvidence<'a> {
    host: &'a Host,
    subject: String,
}

impl<'a> DiskEvidence<'a> {
    const COMPLETE: u64 = 0;

    pub fn of(process: &'a Process, deployment: DeploymentId, index: u16) -> Self {
        Self {
            host: &process.host,
            subject: journal_name(deployment, index),
        }
    }

    /// The disk has all that this operator has promised in the shard.
    pub fn attest_complete(&self) {
        self.host.attest(&self.subject, Self::COMPLETE);
    }

    /// Whether a disk whose history is whole is also current.
    pub fn is_complete(&self) -> bool {
        self.host.attested(&self.subject) == Some(Self::COMPLETE)
    }

    /// Nothing has been promised yet in the latest run of this history.
    fn attest_new_run(&self, history: &DiskHistory) {
        self.host.attest(&self.subject, history.0.len() as u64);
    }

    /// Whether the disk has all that was written to it from this run of its history on.
    pub fn covers(&self, run: usize) -> bool {
        let from = self.host.attested(&self.subject);
        from.is_some_and(|from| from <= run as u64 + 1)
    }
}

pub struct DiskHistoryJournal {
    journal: Journal,
    pub history: DiskHistory,
}

fn journal_name(deployment: DeploymentId, index: u16) -> String {
    format!("mark-d{deployment}-{index}")
}

/// Makes this disk vouch for no incarnation of a shard so far.
pub async fn forget_history(
    host: &Host,
    deployment: DeploymentId,
    index: u16,
) -> Result<(), Error> {
    let name = journal_name(deployment, index);
    host.set_journal_aside(&name).await?;
    // A disk with no note at all may pass for one that has never served, and so has lost nothing.
    let (mut journal, _) = host.open_journal(&name).await?;
    journal.append(codec::encode(&Note::Announced(host.rng().random())));
    Ok(journal.sync().await?)
}

/// Makes a new disk vouch for all that has been promised in a shard, up to the end of an incarnation.
pub async fn begin_whole(
    host: &Host,
    deployment: DeploymentId,
    index: u16,
    latest: IncarnationId,
) -> Result<(), Error> {
    let (mut journal, _) = host.open_journal(&journal_name(deployment, index)).await?;
    if let Some(nonce) = latest {
        journal.append(codec::encode(&Note::Announced(nonce)));
    }
    journal.append(codec::encode(&Note::Whole));
    Ok(journal.sync().await?)
}

/// The inverse of [`journal_name`].
pub fn history_named(journal: &str) -> Option<(DeploymentId, u16)> {
    let (deployment, index) = journal.strip_prefix("mark-d")?.split_once('-')?;
    Some((deployment.parse().ok()?, index.parse().ok()?))
}

impl DiskHistoryJournal {
    async fn open(process: &Process, deployment: DeploymentId, index: u16) -> Result<Self, Error> {
        let (journal, records) = process
            .host
            .open_journal(&journal_name(deployment, index))
            .await?;
        let mut history = DiskHistory::new();
        for note in records
            .iter()
            .filter_map(|record| codec::decode(record).ok())
        {
            history.read(note);
        }
        Ok(Self { journal, history })
    }

    /// The history of a shard that this worker does not serve now, if it ever did.
    pub async fn left_behind(
        process: &Process,
        deployment: DeploymentId,
        index: u16,
    ) -> Result<Option<Self>, Error> {
        let _turn = process.rummaging.lock().await;
        match process
            .host
            .journals()
            .await?
            .contains(&journal_name(deployment, index))
        {
            true => Self::open(process, deployment, index).await.map(Some),
            false => Ok(None),
        }
    }

    pub fn is_whole(&self) -> bool {
        self.history.gap() == Gap::Nothing
    }

    pub async fn set_whole(mut self) -> Result<(), Error> {
        if !self.is_whole() {
            self.write(Note::Whole);
            self.journal.sync().await?;
        }
        Ok(())
    }

    fn write(&mut self, note: Note) {
        self.journal.append(codec::encode(&note));
        self.history.read(note);
    }
}

/// Returns once the log has ordered an incarnation that is this process's own. The first
/// incarnation needs no announcement.
pub async fn begin(
    process: &Process,
    deployment: DeploymentId,
    index: u16,
    served: Served,
) -> Result<(DiskHistoryJournal, Incarnation, IncarnationId), Error> {
    let mut mark = DiskHistoryJournal::open(process, deployment, index).await?;
    let is_new = !mark.is_whole() && mark.history.0.iter().all(|run| run.nonces.is_empty());
    let scope = Scope::Shard { deployment, index };
    let latest = || {
        process
            .view()
            .ledger
            .announcement(scope, process.me)
            .map(|signed| signed.statement.clone())
    };
    let evidence = DiskEvidence::of(process, deployment, index);
    if served != Served::Perhaps && is_new && latest().is_none() {
        // A disk with nothing of the shard may be a copy from before its first incarnation.
        let was_watched = WatchedShards::OF_WORKER.has(&process.host, deployment, index);
        if served == Served::Never || (served == Served::NotElsewhere && was_watched) {
            evidence.attest_complete();
        }
        mark.write(Note::Whole);
        if served == Served::Never {
            mark.journal.sync().await?;
            return Ok((mark, 0, None));
        }
    }
    loop {
        let before = latest();
        if let Some(missed) = before
            .as_ref()
            .filter(|before| !mark.history.has_announced(before.nonce))
        {
            mark.write(Note::Missed(missed.nonce));
        }
        if !mark.is_whole() && mark.history.latest().nonces.is_empty() {
            evidence.attest_new_run(&mark.history);
        }
        let incarnation = before.map_or(1, |before| before.incarnation + 1);
        let mine = NewIncarnation {
            scope,
            incarnation,
            nonce: process.host.rng().random(),
            folder: None,
        };
        mark.write(Note::Announced(mine.nonce));
        mark.journal.sync().await?;

        let announcement = Report::Submit(Entry::Incarnation(process.sign(mine.clone())));
        let ordered = || {
            process
                .view
                .until(|view| view.ledger.incarnation(scope, process.me) >= incarnation)
        };
        process.report(&announcement);
        while process
            .host
            .timeout(timing::RETRY, ordered())
            .await
            .is_none()
        {
            process.report(&announcement);
        }
        if latest().as_ref() == Some(&mine) {
            let path = if mark.is_whole() {
                "shard-restarted"
            } else {
                "shard-rebuilding"
            };
            tracing::info!(
                path,
                deployment,
                index,
                incarnation,
                "began a new incarnation in a shard"
            );
            return Ok((mark, incarnation, Some(mine.nonce)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_vouches_for_its_own_incarnations_and_names_the_one_before_them() {
        let mut history = DiskHistory::new();
        for note in [
            Note::Missed([1; 16]),
            Note::Announced([2; 16]),
            Note::Missed([3; 16]),
            Note::Announced([4; 16]),
        ] {
            history.read(note);
        }
        assert_eq!(history.gap_after(None), None);
        assert_eq!(
            history.gap_after(Some([2; 16])),
            Some(Gap::UpTo(Some([1; 16])))
        );
        assert_eq!(history.gap_after(Some([3; 16])), None);
        assert_eq!(
            history.gap_after(Some([4; 16])),
            Some(Gap::UpTo(Some([3; 16])))
        );

        history.read(Note::Whole);
        history.read(Note::Missed([5; 16]));
        history.read(Note::Announced([6; 16]));
        assert_eq!(history.gap_after(None), Some(Gap::Nothing));
        assert_eq!(history.gap_after(Some([2; 16])), Some(Gap::Nothing));
        assert_eq!(
            history.gap_after(Some([6; 16])),
            Some(Gap::UpTo(Some([5; 16])))
        );
    }
}
