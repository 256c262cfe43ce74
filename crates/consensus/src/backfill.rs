//! Fetching the blocks that a log has [skipped](crate::Log::skip_to): rule E5.
//!
//! Nothing that the node does needs them. But auditors do, and if no new disk ever fetched them,
//! the log's past would be lost with the last old one. The archive's keeper asks for them, so no
//! vote waits for it.

use crate::{
    Block, BlockRef, Final, LogMessage, Offered, Position, Verifier, View, block::FRAMEFUL_BYTES,
    message::Past,
};
use bulkhead_host::{Answers, Fetcher, Host, InOrder, Mesh, Overlap};
use bulkhead_primitives::{OperatorId, Roster, codec};
use std::{sync::Arc, time::Duration};

/// How long an answer is waited for. It doubles whenever no peer has given anything.
const PATIENCE_MIN: Duration = Duration::from_millis(250);
const PATIENCE_MAX: Duration = Duration::from_secs(32);

/// The blocks after `from` and up to `to` are not on this disk.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Gap {
    pub from: Position,
    pub to: View,
}

pub(crate) struct Backfill {
    host: Host,
    roster: Roster,
    mesh: Mesh,
    /// The first is asked next.
    turns: Vec<OperatorId>,
    pub answers: Arc<Answers<Past>>,
    patience: Duration,
}

impl Backfill {
    pub fn new(host: &Host, roster: &Roster, me: OperatorId, mesh: &Mesh) -> Self {
        Self {
            host: host.clone(),
            roster: roster.clone(),
            mesh: mesh.clone(),
            turns: roster.committee().peers(me).collect(),
            answers: Arc::default(),
            patience: PATIENCE_MIN,
        }
    }

    /// Some of the next lots, checked, each with where the log stands after it. Empty, after a pause,
    /// if no peer gives any. The peers take turns, so a cheater gains nothing by giving little.
    pub async fn lots_after(&mut self, start: &Position) -> Vec<(Final, Position)> {
        let this = &*self;
        let fetch = InOrder {
            sources: self.turns.clone(),
            overlap: Overlap::OneAtATime,
            pause: PATIENCE_MIN,
            attempt: |_, peer| async move {
                let asked = this.host.now();
                let mut lots = Vec::new();
                this.take_from(peer, start, &mut lots).await;
                (!lots.is_empty()).then(|| (peer, lots, this.host.now().since(asked)))
            },
        };
        let fetched = Fetcher::new(&self.host, &fetch).run_lap(1).await;
        let Some((peer, lots, took)) = fetched else {
            self.host.sleep(PATIENCE_MIN).await;
            self.patience = PATIENCE_MAX.min(2 * self.patience);
            return Vec::new();
        };
        while self.turns.last() != Some(&peer) {
            self.turns.rotate_left(1);
        }
        // After an outage, a dead peer must not cost the longest wait at each of its turns.
        if 4 * took < self.patience {
            self.patience = PATIENCE_MIN.max(self.patience / 2);
        }
        lots
    }

    /// Takes one answer's lots, up to the first that is false, or until they fill a frame.
    async fn take_from(
        &self,
        peer: OperatorId,
        start: &Position,
        taken: &mut Vec<(Final, Position)>,
    ) -> Option<()> {
        let mut verifier = Verifier::at(&self.roster, start.clone());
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

    async fn ancestors(&self, peer: OperatorId, after: View, top: BlockRef) -> Option<Vec<Block>> {
        match self.ask(peer, after, Some(top)).await? {
            Past::Ancestors(blocks) => Some(blocks),
            Past::Lots(_) => None,
        }
    }

    async fn ask(&self, peer: OperatorId, after: View, top: Option<BlockRef>) -> Option<Past> {
        let answers = self.answers.expect(peer);
        let question = LogMessage::WantPast { after, top };
        self.mesh.send(peer, codec::encode(&question));
        self.host.timeout(self.patience, answers.next()).await
    }
}
