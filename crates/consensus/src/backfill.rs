//! Fetching the blocks that a log has [skipped](crate::Log::skip_to): rule E5.
//!
//! Nothing that the node does needs them. But auditors do, and if no new disk ever fetched them,
//! the log's past would be lost with the last old one. The archive's keeper asks for them, so no
//! vote waits for it.

use crate::{
    Block, BlockRef, Final, LogMessage, Offered, Position, Verifier, View, block::FRAMEFUL_BYTES,
    message::Past,
};
use bulkhead_host::{Host, Mesh};
use bulkhead_primitives::{OperatorId, Roster, codec};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};
use tokio::sync::mpsc;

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
    /// The first is asked next.
    turns: VecDeque<OperatorId>,
    answers: BTreeMap<OperatorId, mpsc::Receiver<Past>>,
    patience: Duration,
}

impl Backfill {
    pub fn new(host: &Host, roster: &Roster, me: OperatorId, mesh: &Mesh) -> (Self, Answers) {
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
            turns: answers.keys().copied().collect(),
            answers,
            patience: PATIENCE_MIN,
        };
        (backfill, senders)
    }

    /// Some of the next lots, checked, each with where the log stands after it. Empty, after a pause,
    /// if no peer gives any. The peers take turns, so a cheater gains nothing by giving little.
    pub async fn lots_after(&mut self, start: &Position) -> Vec<(Final, Position)> {
        let mut verifier = Verifier::at(&self.roster, start.clone());
        let mut taken = Vec::new();
        for _ in 0..self.turns.len() {
            let peer = self.turns[0];
            self.turns.rotate_left(1);
            let asked = self.host.now();
            self.take_from(peer, &mut verifier, &mut taken).await;
            if !taken.is_empty() {
                // After an outage, a dead peer must not cost the longest wait at each of its turns.
                let ample = 4 * self.host.now().since(asked);
                if ample < self.patience {
                    self.patience = PATIENCE_MIN.max(self.patience / 2);
                }
                return taken;
            }
        }
        self.host.sleep(PATIENCE_MIN).await;
        self.patience = PATIENCE_MAX.min(2 * self.patience);
        taken
    }

    /// Takes one answer's lots, up to the first that is false, or until they fill a frame.
    async fn take_from(
        &mut self,
        peer: OperatorId,
        verifier: &mut Verifier,
        taken: &mut Vec<(Final, Position)>,
    ) -> Option<()> {
        let Past::Lots(lots) = self.ask(peer, verifier.tip().view, None).await? else {
            return None;
        };
        let mut bytes = 0;
        for lot in lots {
            if bytes >= FRAMEFUL_BYTES {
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
                    bytes += lot.bytes();
                    taken.push((lot, verifier.position()));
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
        let question = LogMessage::WantPast { after, top };
        self.mesh.send(peer, codec::encode(&question));
        self.host.timeout(self.patience, answers.recv()).await?
    }
}
