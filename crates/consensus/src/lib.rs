//! The operators' ordered log.
//!
//! With at most t operators faulty:
//!
//! - Every operator delivers the same blocks in the same order, whatever its disk held. It leaves
//!   out only those before a snapshot that its caller [starts from](Config::start) or
//!   [skips to](Log::skip_to), and its archive gets those too (`backfill`).
//! - An entry that is submitted is delivered **at least once**, provided that its submitter stays
//!   up, a quorum can talk for long enough, and the [`Judge`] does not find it void meanwhile. A
//!   cheater can add any entry, so whoever applies the log must ignore entries that are invalid or
//!   repeated. Entries do not keep the order of their submission.
//! - Beside [joint](Effect::Joint) entries and their blocks, cheaters can add only
//!   [`CHEATERS_BYTES_PER_DAY_MAX`] (`allowance`).
//! - What is delivered carries a quorum's signatures, which a [`Verifier`] checks offline.
//! - What is delivered is on the operator's own disk, with those signatures. So whatever a quorum does
//!   because of a block, any t + 1 disks can prove that block final after a disaster.
//!
//! Agreement is Commonware's Simplex, which orders digests. Around it, this crate holds the entries
//! that wait (`mempool`), the blocks (`chain`, `archive`, `pending_blocks`), and the engine's clock
//! (`pacemaker`).
//!
//! # Consensus epochs
//!
//! Simplex is safe only if an honest operator never contradicts its own votes. A restarted process
//! may have an old disk that has forgotten some, and the process before it may even be running
//! still. So no two processes of an operator vote in the same *consensus epoch*, and every vote
//! signs its epoch.
//!
//! 1. A new process announces itself in the log. The first block that holds a valid announcement is
//!    the last of its epoch, and the genesis of the next. The ledger's [`EpochBoundary`] says which
//!    are valid. A checkpoint ends an epoch in the same way, and so does a block that administrators have
//!    finalized [by hand](by_hand).
//! 2. That block may become final only through later blocks of its epoch. They are kept as its
//!    proof ([`Final::descendants`]). Their entries do not count, and wait for another block.
//! 3. Each epoch has an engine and a journal of its own. Views count on from one epoch to the next.
//!
//! # Following and voting
//!
//! A log begins every epoch as a follower. It submits and delivers, but runs no engine and signs
//! nothing. [`Log::vote`] starts the engine for one epoch, above the last block delivered, once
//! that block is on the disk. That is safe in two cases, and telling them apart is the caller's
//! job:
//!
//! 1. The ledger names this very process in that epoch.
//! 2. The disk is current, and no other process of this operator runs. The disk itself cannot show
//!    that, though [`Status::forgot_votes`] can refute it.
//!
//! A caller that knows neither can still [vote warily](Log::vote_warily), which takes the help of
//! five peers.
//!
//! [`EpochBoundary`]: bulkhead_protocol::ledger::EpochBoundary

mod allowance;
mod archive;
mod backfill;
mod block;
pub mod by_hand;
mod chain;
mod engine;
mod epoch;
mod judge;
mod mempool;
mod message;
mod node;
mod pacemaker;
mod peers;
mod pending_blocks;
pub mod refounding;
mod wary;

pub use allowance::{CHEATERS_BURST_BYTES_MAX, CHEATERS_BYTES_PER_DAY_MAX};
pub use archive::ColdLog;
pub use block::{
    BLOCK_BYTES_MAX, Block, BlockRef, ENTRY_BYTES_MAX, Final, Offered, PartialLot, Unproven,
    Verifier, View, leader,
};
pub use epoch::{ConsensusEpoch, Position};
#[cfg(feature = "credulous")]
pub use judge::Credulous;
pub use judge::{Bulk, Effect, Judge, Trial};
pub use message::{Channel, Heartbeat, LIMITS, LogMessage, Past};
pub use wary::{LastVote, Vote, Wariness};

use archive::{Query, Wanted};
use bulkhead_host::{DiskError, Host, Inbox, Mesh, Task};
use bulkhead_primitives::{OperatorId, Roster, SecretKey, Time};
use bulkhead_protocol::{ledger::Ledger, snapshot::Summary};
use bytes::Bytes;
use node::{Command, LogNode};
use serde::{Deserialize, Serialize};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot, watch};

pub struct Config {
    pub roster: Roster,
    pub me: OperatorId,
    pub key: SecretKey,
    pub timing: Timing,
    /// The genesis, or a snapshot. Unless a quorum has certified that, its block must have been
    /// delivered here.
    pub start: Position,
    /// As things stand there.
    pub judge: Box<dyn Judge>,
    /// `None` keeps every block on the disk.
    pub cold: Option<Arc<ColdLog>>,
}

/// These decide how soon things happen, never what is agreed. Operators may differ in them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timing {
    /// How long a leader may take, on top of the round trips that are measured.
    pub slack: Duration,
    /// How often peers compare notes, and how often what was lost is sent again.
    pub heartbeat: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            slack: Duration::from_millis(12),
            heartbeat: Duration::from_millis(200),
        }
    }
}

#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("the log's files are damaged ({0}); start this operator again on an empty disk")]
    Damaged(String),
    #[error(
        "the snapshot is damaged, and the old blocks cannot be read ({0}); mend the cold store, or start this operator again on an empty disk"
    )]
    Cold(#[from] bulkhead_cold_store::Failure),
    #[error(
        "two final blocks conflict at view {0}: more operators are faulty than the cluster can bear"
    )]
    Fork(View),
    #[error("the consensus engine stopped")]
    Stopped,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The view of the last final block.
    pub tip: View,
    /// The view in which the next block is expected. See [`leader`].
    pub view: View,
    pub epoch: ConsensusEpoch,
    /// Whether we vote in that epoch.
    pub voting: bool,
    /// Whether the archive still lacks blocks that were skipped, or that the cold store has lost.
    pub has_gaps: bool,
    pub pending_entries: usize,
    /// A peer has shown a vote of ours that our disk does not have.
    pub forgot_votes: bool,
    pub peers: Vec<PeerStatus>,
    /// To the slowest of the nearest quorum, with passing delays left out. `None` until so many
    /// have answered.
    pub round_trip: Option<Duration>,
    /// Whether a quorum answers our heartbeats, however slowly. A link can stall without ending.
    pub is_answered: bool,
}

/// What a peer says of itself, and how quickly.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub operator: OperatorId,
    /// `None` if it has not been heard since we started.
    pub tip: Option<View>,
    pub voting: bool,
    /// `None` while it does not answer.
    pub round_trip: Option<Duration>,
}

/// One operator's end of the log. Dropping it stops it.
pub struct Log {
    commands: mpsc::UnboundedSender<Command>,
    finals: mpsc::Receiver<Final>,
    /// The next of them, while it waits for the archive.
    unsynced: Option<Final>,
    archived: watch::Receiver<View>,
    status: watch::Receiver<Status>,
    task: Task<Result<Infallible, Error>>,
}

impl Log {
    /// Hands all that the disk holds after the start to `replay`, then follows. The mesh is for the
    /// log alone, and has its [`LIMITS`].
    pub async fn open(
        host: &Host,
        config: Config,
        links: (Mesh, Inbox),
        replay: impl FnMut(&Final) + Send,
    ) -> Result<Self, Error> {
        let (commands, orders) = mpsc::unbounded_channel();
        let (deliveries, finals) = mpsc::channel(64);
        let node = LogNode::open(host, config, links.0, deliveries, replay).await?;
        let status = node.watch();
        Ok(Self {
            commands,
            finals,
            unsynced: None,
            archived: node.watch_archive(),
            status,
            task: host.spawn(node.run(links.1, orders)),
        })
    }

    /// Says that no urgent entry is expected before this time. Until then an idle node heartbeats
    /// less often, and may be up to a second slower to notice a leader that has fallen silent.
    pub fn expect_quiet_until(&self, time: Time) {
        self.commands.send(Command::QuietUntil(time)).ok();
    }

    /// Sends an entry to all, again and again, until it is final or void. One that is over
    /// [`ENTRY_BYTES_MAX`], or that finds many megabytes of ours already waiting, is dropped with a
    /// warning.
    pub fn submit(&self, entry: Bytes) {
        self.commands.send(Command::Submit(entry)).ok();
    }

    /// Proposes these entries at once if we lead, or come to lead within a hop. Otherwise they are
    /// dropped. It is for entries that others are submitting at this moment, and saves their way to
    /// us.
    pub fn offer(&self, entries: Vec<Bytes>) {
        self.commands.send(Command::Offer(entries)).ok();
    }

    /// Votes in this epoch, unless it has ended, and in no other. See the crate's documentation for
    /// when that is safe.
    pub fn vote(&self, epoch: ConsensusEpoch) {
        self.commands.send(Command::Vote(epoch)).ok();
    }

    /// Votes in this epoch only as far as a disk that has forgotten votes safely can: see
    /// [`Wariness`]. [`Self::vote`] lifts the restraint.
    pub fn vote_warily(&self, epoch: ConsensusEpoch) {
        self.commands.send(Command::VoteWarily(epoch)).ok();
    }

    /// Tells wary voters not to wait for us in this epoch, since our disk is empty or old.
    pub fn abstain(&self, epoch: ConsensusEpoch) {
        self.commands.send(Command::Abstain(epoch)).ok();
    }

    /// Goes on from a certified snapshot, unless the log is there already. Earlier blocks that are on
    /// their way are still delivered. The snapshot must be on the disk, for the next start.
    pub fn skip_to(&self, summary: &Summary, ledger: Ledger) {
        let position = Position::of_snapshot(summary, &ledger);
        self.commands
            .send(Command::SkipTo(position, Box::new(ledger)))
            .ok();
    }

    /// The next final blocks, once they are on our own disk. Cancelling this loses nothing. After an
    /// error the log is dead.
    pub async fn next(&mut self) -> Result<Final, Error> {
        if self.unsynced.is_none() {
            self.unsynced = self.finals.recv().await;
        }
        // Otherwise we could sign a result whose agreement a power cut takes from us.
        if let Some(view) = self.unsynced.as_ref().map(Final::view)
            && self.archived.wait_for(|it| *it >= view).await.is_ok()
            && let Some(delivered) = self.unsynced.take()
        {
            return Ok(delivered);
        }
        // The node may be waiting for room here, and has yet to see that its disk has failed.
        self.finals.close();
        let Err(error) = (&mut self.task).await;
        Err(error)
    }

    pub fn status(&self) -> Status {
        self.status.borrow().clone()
    }

    /// Reads the log's past, for whoever wants the public record.
    pub fn history(&self) -> History {
        History(self.commands.clone())
    }
}

#[derive(Clone)]
pub struct History(mpsc::UnboundedSender<Command>);

impl History {
    /// The next megabyte or so of what became final after `view`. Empty if there is none. Of a lot
    /// that is longer than a frame it gives only the head: see [`Verifier::offer`].
    pub async fn after(&self, view: View) -> Vec<Final> {
        let (answer, finals) = oneshot::channel();
        self.read(view, Wanted::Lots(Box::new(|lots| _ = answer.send(lots))));
        finals.await.unwrap_or_default()
    }

    /// A block of one of the lots that [`Self::after`] gives, and up to a frameful of its ancestors,
    /// newest first.
    pub async fn ancestors(&self, after: View, top: BlockRef) -> Vec<Block> {
        let (answer, blocks) = oneshot::channel();
        let answer = Box::new(|blocks| _ = answer.send(blocks));
        self.read(after, Wanted::Ancestors(top, answer));
        blocks.await.unwrap_or_default()
    }

    fn read(&self, after: View, wanted: Wanted) {
        let query = Query {
            after,
            wanted,
            took: oneshot::channel().0,
        };
        self.0.send(Command::Read(query)).ok();
    }
}
