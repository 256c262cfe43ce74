//! Coming back after a restart, when nothing says whether the disk is current.
//!
//! The node follows the log without voting, and announces a new life under a fresh nonce. Once the log has
//! that, it votes. Once it also has every result that a quorum has, it feeds its workers.
//!
//! The log may be unable to move without it: after a power cut, or with t operators dead. So when it has
//! caught up with a quorum and waited out the grace period, it votes on the strength of its own disk, unless
//! that disk is known to be empty or old. It is known to be old if a peer shows a vote, or the log a life,
//! that the disk has forgotten. If it was old and nobody could tell, this operator counts as faulty until
//! its announcement is in the log.

use super::{Node, workers::posts};
use crate::Error;
use bulkhead_host::Host;
use bulkhead_log::View;
use bulkhead_primitives::{Signed, Time};
use bulkhead_protocol::{
    admin::Phase,
    incarnation::{Incarnation, Life, Scope},
    ledger::Entry,
};
use rand::RngExt;

pub(super) struct Rejoin {
    nonce: [u8; 16],
    /// The last block that the ledger has taken.
    applied: View,
    announced: Option<Life>,
    /// Since when we have been level with a quorum.
    level_since: Option<Time>,
    /// How many deployments there were when the log recorded this life; `None` until it has.
    fence: Option<usize>,
    voting: bool,
    /// We vote, and have been level with a quorum's results.
    caught_up: bool,
}

impl Rejoin {
    pub fn new(host: &Host, first_life: bool, applied: View) -> Self {
        Self {
            nonce: host.rng().random(),
            applied,
            announced: None,
            level_since: None,
            fence: first_life.then_some(0),
            voting: first_life,
            caught_up: first_life,
        }
    }

    pub fn applied(&mut self, view: View) {
        self.applied = view;
    }

    pub fn is_recorded(&self) -> bool {
        self.fence.is_some()
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up
    }

    /// Whether a deployment came after this life began, so that no earlier one can have served it.
    pub fn predates(&self, deployment: usize) -> bool {
        self.fence.is_some_and(|earlier| deployment >= earlier)
    }
}

impl Node {
    pub(super) fn phase(&self) -> Phase {
        match self.rejoin {
            Rejoin { voting: false, .. } if self.vault.contents.rebuilding => Phase::Rebuilding,
            Rejoin { voting: false, .. } => Phase::Rejoining,
            Rejoin { caught_up: true, .. } if self.missing_epochs().next().is_none() => Phase::Ready,
            _ => Phase::CatchingUp,
        }
    }

    pub(super) async fn incarnated(&mut self, incarnation: &Signed<Incarnation>) -> Result<(), Error> {
        let Incarnation { scope, life, nonce } = incarnation.statement;
        if scope != Scope::Control || incarnation.signer != self.seat.me {
            return Ok(());
        }
        if self.rejoin.is_recorded() {
            return Err(Error::Replaced);
        }
        if nonce != self.rejoin.nonce {
            return if life > self.vault.contents.life { self.distrust_disk().await } else { Ok(()) };
        }
        tracing::info!(path = "control-rejoined", life, "the log has recorded this life");
        self.rejoin.fence = Some(self.ledger.deployments().len());
        self.rejoin.voting = true;
        self.log.vote();
        Ok(())
    }

    async fn distrust_disk(&mut self) -> Result<(), Error> {
        if !std::mem::replace(&mut self.vault.contents.rebuilding, true) {
            tracing::warn!(path = "control-disk-old", "this disk has forgotten things that it signed");
            self.vault.save().await?;
        }
        Ok(())
    }

    pub(super) async fn keep_rejoining(&mut self) -> Result<(), Error> {
        if !self.rejoin.is_recorded() {
            self.seek_fence().await?;
        } else if self.vault.contents.rebuilding && self.log.status().voting {
            // The log starts to vote only once the fence is on the disk.
            self.vault.contents.rebuilding = false;
            self.vault.contents.served.extend(self.ledger.deployments().iter().flat_map(posts));
            self.vault.save().await?;
        }
        if self.rejoin.voting && !self.rejoin.caught_up && self.has_results_of_a_quorum() {
            tracing::info!("caught up");
            self.rejoin.caught_up = true;
            self.start_feeding();
        }
        Ok(())
    }

    async fn seek_fence(&mut self) -> Result<(), Error> {
        let (status, now) = (self.log.status(), self.seat.host.now());
        if status.forgot_votes {
            self.distrust_disk().await?;
        }
        let tip = self.rejoin.applied;
        let level = status.peers.iter().filter(|peer| peer.tip.is_some_and(|theirs| theirs <= tip));
        if level.count() + 1 < self.seat.committee.quorum() {
            return Ok(());
        }
        let life = self.ledger.life(Scope::Control, self.seat.me) + 1;
        if self.rejoin.announced.replace(life) != Some(life) {
            self.vault.contents.life = self.vault.contents.life.max(life);
            self.vault.save().await?;
            let incarnation = Incarnation { scope: Scope::Control, life, nonce: self.rejoin.nonce };
            self.submit(&Entry::Incarnation(self.sign(incarnation)));
        }
        let waited = now.since(*self.rejoin.level_since.get_or_insert(now));
        let grace_is_over = self.seat.config.policy.grace().is_some_and(|grace| waited >= grace);
        if grace_is_over && !self.rejoin.voting && !self.vault.contents.rebuilding {
            tracing::warn!(
                path = "control-grace",
                "the log cannot move without us, so we trust our own disk"
            );
            self.rejoin.voting = true;
            self.log.vote();
        }
        Ok(())
    }

    fn has_results_of_a_quorum(&self) -> bool {
        let ours: Vec<_> =
            self.ledger.deployments().iter().map(|deployment| self.unpublished(deployment)).collect();
        let level = self
            .standings
            .values()
            .filter(|(_, theirs)| theirs.iter().zip(&ours).all(|(theirs, ours)| theirs.unpublished <= *ours));
        level.count() + 1 >= self.seat.committee.quorum()
    }
}
