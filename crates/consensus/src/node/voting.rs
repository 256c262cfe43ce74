//! Starting and stopping the engine, once for each consensus epoch.

use super::LogNode;
use crate::{
    ConsensusEpoch, Error,
    engine::{Engine, Memory, Store},
};

impl LogNode {
    pub(super) fn allow_voting(&mut self, epoch: ConsensusEpoch) {
        // We may be epochs ahead of the caller, and this one may belong to our successor.
        if epoch != self.epoch.rules.epoch() {
            return;
        }
        self.stop_being_wary();
        if self.engine.is_none() {
            self.vote_from.get_or_insert(self.chain.tip().view);
        }
    }

    /// The last block delivered has ended its epoch. We follow until the caller lets us vote in the
    /// next.
    pub(super) fn begin_epoch(&mut self) {
        self.chain.begin_epoch();
        let tip = self.chain.tip().view;
        tracing::debug!(follows = tip, "a consensus epoch begins");
        if let Some(engine) = self.engine.take() {
            self.stopping = Some(engine.stop());
        }
        self.vote_from = None;
        self.store = None;
        // An epoch's store is made only once the archive has its genesis, so this disk has none
        // yet.
        self.memory = Memory::empty(tip);
        self.pacemaker.restart(tip + 1);
        self.ticket = None;
        self.lead = None;
        self.allowances.begin_epoch();
        self.deferred.clear();
        self.wanted_ancestors.clear();
        self.votes = [None, None];
        self.own_votes = Default::default();
        self.trail.clear();
        self.questions.clear();
    }

    pub(super) async fn start_voting_if_due(&mut self) -> Result<(), Error> {
        let Some(floor) = self.vote_from else {
            return Ok(());
        };
        // What we build on must be on our disk first, or after a crash we might vote below it.
        if *self.disk.archived.borrow() < floor {
            return Ok(());
        }
        self.vote_from = None;
        let store = self.open_store().await?;
        let rules = &self.epoch.rules;
        let tip = self.chain.tip();
        tracing::info!(above = tip.view, "voting in the log");
        let certificate = self.chain.certificate();
        let engine = Engine::start(
            &self.host,
            store,
            rules,
            &self.config.key,
            &self.mesh,
            tip,
            certificate,
            self.own_votes.are_held(),
        );
        // Operators start an epoch a few flushes apart. Without these, its first view would often
        // fail.
        for operator in self.config.roster.committee().operators() {
            let Some(peer) = self.peers.get(operator) else {
                continue;
            };
            for (epoch, channel, frame) in std::mem::take(&mut peer.early_frames) {
                if epoch == rules.epoch() && self.may_pass(channel, &frame) {
                    engine.hear(operator, channel, frame);
                }
            }
        }
        self.engine = Some(engine);
        self.pacemaker.restart(tip.view + 1);
        self.heartbeat();
        Ok(())
    }

    async fn open_store(&mut self) -> Result<Store, Error> {
        if let Some(store) = self.store.take() {
            return Ok(store);
        }
        if let Some(stopping) = self.stopping.take() {
            stopping.await?;
        }
        Store::open(&self.host, self.epoch.rules.epoch()).await
    }
}
