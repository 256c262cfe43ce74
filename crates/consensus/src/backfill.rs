//! Fetching the blocks that a log has [skipped](crate::Log::skip_to): rule E5.
//!
//! Nothing that the node does needs them. But auditors do, and if no new disk ever fetched them,
//! the log's past would be lost with the last old one. This has a task of its own, so that no vote
//! waits for it.

use crate::{
    Block, BlockRef, Message, Offered, Position, Verifier, View, archive::Job, message::Past,
};
use bulkhead_host::{Host, Mesh};
use bulkhead_primitives::{OperatorId, Roster, codec};
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::{mpsc, watch};

/// How long an answer is waited for. It doubles whenever no peer has given anything.
const PATIENCE_MIN: Duration = Duration::from_millis(250);
const PATIENCE_MAX: Duration = Duration::from_secs(32);

/// The blocks after `from` and up to `to` are not on this disk.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Gap {
    pub from: Position,
    pub to: View,
}

/// Each peer has one place for its answers, so none can crowd out another's.
pub(crate) type Answers = BTreeMap<OperatorId, mpsc::Sender<Past>>;

pub(crate) struct Backfill {
    host: Host,
    roster: Roster,
    mesh: Mesh,
    archive: mpsc::Sender<Job>,
    answers: BTreeMap<OperatorId, mpsc::Receiver<Past>>,
    patience: Duration,
}

impl Backfill {
    pub fn new(
        host: &Host,
        roster: &Roster,
        me: OperatorId,
        mesh: &Mesh,
        archive: mpsc::Sender<Job>,
    ) -> (Self, Answers) {
        let mut senders = Answers::new();
        let mut answers = BTreeMap::new();
        for peer in roster.committee().peers(me) {
            let (sender, receiver) = mpsc::channel(1);
            senders.insert(peer, sender);
            answers.insert(peer, receiver);
        }
        let backfill = Self {
            host: host.clone(),
            roster: roster.clone(),
            mesh: mesh.clone(),
            archive,
            answers,
            patience: PATIENCE_MIN,
        };
        (backfill, senders)
    }

    /// Fills the archive's first gap, whenever it has one.
    pub async fn run(mut self, mut first_gap: watch::Receiver<Option<Gap>>) {
        let mut filled_to = 0;
        loop {
            let gap = first_gap.borrow_and_update().clone();
            if let Some(gap) = gap.filter(|gap| gap.to > filled_to) {
                filled_to = gap.to;
                self.fill(gap).await;
            } else if first_gap.changed().await.is_err() {
                return;
            }
        }
    }

    /// The peers take turns, so a cheater gains nothing by giving little.
    async fn fill(&mut self, gap: Gap) {
        let mut verifier = Verifier::at(&self.roster, gap.from);
        let peers: Vec<_> = self.answers.keys().copied().collect();
        self.patience = PATIENCE_MIN;
        loop {
            let before = verifier.tip();
            for &peer in &peers {
                self.take_from(peer, &mut verifier, gap.to).await;
                if verifier.tip().view >= gap.to {
                    return;
                }
            }
            if verifier.tip() == before {
                self.host.sleep(PATIENCE_MIN).await;
                self.patience = PATIENCE_MAX.min(2 * self.patience);
            }
        }
    }

    /// Takes one answer's lots, up to the first that is false. The gap ends with a consensus epoch,
    /// so no lot reaches across `to`.
    async fn take_from(
        &mut self,
        peer: OperatorId,
        verifier: &mut Verifier,
        to: View,
    ) -> Option<()> {
        let Past::Lots(lots) = self.ask(peer, verifier.tip().view, None).await? else {
            return None;
        };
        for lot in lots {
            if verifier.tip().view >= to {
                break;
            }
            let mut offered = verifier.offer(lot);
            while let Offered::Lacks(mut partial, top) = offered {
                if !partial.take(self.ancestors(peer, verifier.tip().view, top).await?) {
                    return None;
                }
                offered = verifier.complete(partial);
            }
            match offered {
                Offered::Next(lot) => {
                    let job = Job::Append(lot, verifier.position());
                    self.archive.send(job).await.ok()?;
                    self.host.yield_now().await;
                }
                Offered::Known => {}
                Offered::Lacks(..) | Offered::False => return None,
            }
        }
        Some(())
    }

    async fn ancestors(
        &mut self,
        peer: OperatorId,
        after: View,
        top: BlockRef,
    ) -> Option<Vec<Block>> {
        match self.ask(peer, after, Some(top)).await? {
            Past::Ancestors(blocks) => Some(blocks),
            Past::Lots(_) => None,
        }
    }

    async fn ask(&mut self, peer: OperatorId, after: View, top: Option<BlockRef>) -> Option<Past> {
        let answers = self.answers.get_mut(&peer)?;
        // One that came too late for an earlier question.
        answers.try_recv().ok();
        let question = Message::WantPast { after, top };
        self.mesh.send(peer, codec::encode(&question));
        self.host.timeout(self.patience, answers.recv()).await?
    }
}
