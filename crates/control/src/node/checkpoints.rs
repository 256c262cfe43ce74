//! Calling for checkpoints, certifying their snapshots, and skipping to one: rules E1 to E4.
//!
//! An image follows from the log alone, so signing its summary needs no memory: a node that has
//! lost everything signs the same again.

use super::ControlNode;
use crate::{
    Error, message::ControlMessage, snapshot_fetch::ImageFetch, snapshot_store::Certified,
};
use bulkhead_consensus::BlockRef;
use bulkhead_host::Task;
use bulkhead_primitives::{Certificate, Digest, OperatorId, Signed};
use bulkhead_protocol::{
    incarnation::Scope,
    ledger::{Entry, Ledger},
    snapshot::{Checkpoint, Image, Piece, Summary},
};
use std::collections::BTreeMap;

/// So many entries count as a round, for a log that grows while no round ends.
const ENTRIES_A_ROUND: u64 = 1024;

#[derive(Default)]
pub(super) struct Checkpoints {
    /// Each operator's latest, checked. So are the votes.
    calls: BTreeMap<OperatorId, Signed<Checkpoint>>,
    votes: BTreeMap<OperatorId, Signed<Summary>>,
    making: Option<Task<Option<(Summary, Image)>>>,
    /// The snapshot of our ledger's last checkpoint, until it is certified.
    uncertified: Option<(Summary, Image)>,
    /// It is on the disk.
    latest: Option<Certified>,
    /// For whoever began to fetch it before the latest came.
    previous: Option<Image>,
    /// The one that the genesis names.
    starting: Option<Image>,
    fetching: Option<(Certificate<Summary>, ImageFetch)>,
}

impl Checkpoints {
    pub fn new(starting: Option<Image>, latest: Option<Certified>) -> Self {
        Self {
            latest,
            starting,
            ..Self::default()
        }
    }

    pub fn latest(&self) -> Option<&Certificate<Summary>> {
        self.latest.as_ref().map(|latest| &latest.summary)
    }

    pub fn piece(&self, image: Digest, number: u32) -> Option<Piece> {
        let images = [
            self.latest.as_ref().map(|latest| &latest.image),
            self.uncertified.as_ref().map(|(_, image)| image),
            self.previous.as_ref(),
            self.starting.as_ref(),
        ];
        let mut images = images.into_iter().flatten();
        images.find(|it| it.id().digest == image)?.piece(number)
    }

    /// Waits for the snapshot that is being made. Cancelling this loses nothing.
    pub async fn made(&mut self) {
        let Some(making) = &mut self.making else {
            return std::future::pending().await;
        };
        self.uncertified = making.await;
        self.making = None;
    }

    pub fn forget_word_of(&mut self, operator: OperatorId) {
        self.calls.remove(&operator);
        self.votes.remove(&operator);
    }

    pub fn is_fetching(&self) -> bool {
        self.fetching.is_some()
    }
}

impl ControlNode {
    pub(super) async fn keep_up_checkpoints(&mut self) -> Result<(), Error> {
        if self.is_checkpoint_due() {
            let serial = self.ledger.checkpoints() + 1;
            let call = self.sign(Checkpoint { serial });
            self.endpoint
                .broadcast(&ControlMessage::Checkpoint(call.clone()));
            self.count_call(call);
        }
        self.vote_for_snapshot().await?;
        if let Some(latest) = self.checkpoints.latest() {
            for peer in self.log.status().peers {
                if peer.tip.is_some_and(|tip| tip < latest.statement.view) {
                    self.offer_snapshot(peer.operator);
                }
            }
        }
        let passed = self.ledger.checkpoints();
        let fetching = &mut self.checkpoints.fetching;
        fetching.take_if(|(summary, _)| summary.statement.serial <= passed);
        Ok(())
    }

    fn is_checkpoint_due(&self) -> bool {
        let since = self.ledger.since_checkpoint();
        let rounds = since.rounds.max(since.entries / ENTRIES_A_ROUND);
        let interval = self.context.config.policy.checkpoint_rounds.get();
        // Those who start from a snapshot check it against the present keys.
        let is_outdated = self.ledger.has_new_roster_since_checkpoint();
        // Bidders wait while a window clears. But one may be stuck for days, or the next always due.
        self.rejoin.is_caught_up()
            && (is_outdated || rounds > interval || (rounds == interval && !self.is_clearing()))
    }

    pub(super) fn hear_call(&mut self, from: OperatorId, call: Signed<Checkpoint>) {
        let is_new = self.checkpoints.calls.get(&from) != Some(&call);
        if call.signer == from && is_new && call.verify(self.ledger.roster()) {
            self.count_call(call);
        }
    }

    fn count_call(&mut self, call: Signed<Checkpoint>) {
        let calls = &mut self.checkpoints.calls;
        calls.insert(call.signer, call);
        let next = Checkpoint {
            serial: self.ledger.checkpoints() + 1,
        };
        if let Some(checkpoint) = Certificate::gather(&next, calls.values(), self.context.committee)
        {
            self.submit(&Entry::Checkpoint(checkpoint));
        }
    }

    /// `ledger` is as it was after `block`, which holds a checkpoint.
    pub(super) fn make_snapshot(&mut self, block: BlockRef, ledger: Ledger) {
        let host = self.context.host.clone();
        self.checkpoints.making = Some(self.context.host.spawn(async move {
            let serial = ledger.checkpoints();
            let image = host.compute(move || ledger.image()).await?;
            let summary = Summary {
                serial,
                view: block.view,
                block: block.digest,
                image: image.id(),
            };
            Some((summary, image))
        }));
    }

    pub(super) async fn vote_for_snapshot(&mut self) -> Result<(), Error> {
        let Some((summary, _)) = &self.checkpoints.uncertified else {
            return Ok(());
        };
        // Nobody who starts from the image can sign the head of a window that it leaves out.
        let mut deployments = self.ledger.deployments().iter();
        if deployments.any(|it| self.unpublished(it) < it.first_to_remember()) {
            return Ok(());
        }
        if !self.ledger_has_key_of(self.context.me) {
            return Ok(());
        }
        let vote = self.sign(*summary);
        self.endpoint
            .broadcast(&ControlMessage::SnapshotVote(vote.clone()));
        self.count_vote(vote).await
    }

    pub(super) async fn hear_snapshot_vote(
        &mut self,
        from: OperatorId,
        vote: Signed<Summary>,
    ) -> Result<(), Error> {
        let certified = self.checkpoints.latest().map(|it| it.statement.serial);
        if Some(vote.statement.serial) <= certified {
            self.offer_snapshot(from);
            return Ok(());
        }
        let is_new = self.checkpoints.votes.get(&from) != Some(&vote);
        if vote.signer == from && is_new && vote.verify(self.ledger.roster()) {
            self.count_vote(vote).await?;
        }
        Ok(())
    }

    async fn count_vote(&mut self, vote: Signed<Summary>) -> Result<(), Error> {
        let summary = vote.statement;
        let votes = &mut self.checkpoints.votes;
        votes.insert(vote.signer, vote);
        match Certificate::gather(&summary, votes.values(), self.context.committee) {
            Some(summary) => self.adopt_own_snapshot(summary).await,
            None => Ok(()),
        }
    }

    /// Does nothing unless this is the summary that we have made.
    async fn adopt_own_snapshot(&mut self, summary: Certificate<Summary>) -> Result<(), Error> {
        let uncertified = &mut self.checkpoints.uncertified;
        if let Some((_, image)) = uncertified.take_if(|(ours, _)| *ours == summary.statement) {
            let Summary {
                serial, image: id, ..
            } = summary.statement;
            self.keep_snapshot(Certified { summary, image }).await?;
            tracing::info!(
                path = "snapshot-certified",
                serial,
                bytes = id.bytes,
                "has a new snapshot"
            );
        }
        Ok(())
    }

    async fn keep_snapshot(&mut self, snapshot: Certified) -> Result<(), Error> {
        snapshot.save(&self.context.host).await?;
        let previous = self.checkpoints.latest.replace(snapshot);
        self.checkpoints.previous = previous.map(|it| it.image);
        self.release_old_blocks();
        Ok(())
    }

    pub(super) fn offer_snapshot(&self, to: OperatorId) {
        if let Some(latest) = self.checkpoints.latest() {
            self.tell_roster(to);
            self.endpoint
                .send(to, &ControlMessage::Snapshot(latest.clone()));
        }
    }

    pub(super) async fn hear_snapshot(
        &mut self,
        summary: Certificate<Summary>,
    ) -> Result<(), Error> {
        let signers = self.latest_keys();
        let Checkpoints {
            uncertified,
            fetching,
            ..
        } = &mut self.checkpoints;
        let Summary { serial, image, .. } = summary.statement;
        let is_ours = uncertified
            .as_ref()
            .is_some_and(|(ours, _)| *ours == summary.statement);
        // The next checkpoint is as soon reached by the log.
        let is_far_ahead = serial > self.ledger.checkpoints() + 1
            && fetching
                .as_ref()
                .is_none_or(|(known, _)| serial > known.statement.serial);
        // With fewer signatures, cheaters could give us a ledger of their own making.
        if !(is_ours || is_far_ahead) || !summary.verify(&signers) {
            return Ok(());
        }
        if is_ours {
            return self.adopt_own_snapshot(summary).await;
        }
        match fetching {
            Some((known, fetch)) => {
                *known = summary;
                fetch.switch_to(image);
            }
            None => {
                let fetch = ImageFetch::begin(image, &self.context, &self.endpoint);
                *fetching = Some((summary, fetch));
            }
        }
        Ok(())
    }

    pub(super) fn supply_piece(&self, to: OperatorId, image: Digest, number: u32) {
        if let Some(piece) = self.checkpoints.piece(image, number) {
            self.endpoint.send(to, &ControlMessage::Piece(piece));
        }
    }

    pub(super) async fn hear_piece(&mut self, piece: Piece) -> Result<(), Error> {
        if let Some((_, fetch)) = &self.checkpoints.fetching
            && let Some(image) = fetch.take(piece)
            && let Some((summary, _)) = self.checkpoints.fetching.take()
            // The log may have been quicker, and a ledger never goes back.
            && summary.statement.serial > self.ledger.checkpoints()
        {
            self.skip_to(Certified { summary, image }).await?;
        }
        Ok(())
    }

    /// Takes the snapshot's ledger, and does what the entries before it would have had us do.
    async fn skip_to(&mut self, snapshot: Certified) -> Result<(), Error> {
        let summary = snapshot.summary.statement;
        let protocols = self.context.config.release.protocols;
        protocols.require(snapshot.image.protocol())?;
        let ledger = Ledger::from_image(self.ledger.genesis().clone(), &snapshot.image)
            .ok_or(Error::Damaged("snapshot"))?;
        // First, since a log with a gap cannot start without it.
        self.keep_snapshot(snapshot).await?;
        self.checkpoints.making = None;
        self.checkpoints.uncertified = None;
        tracing::info!(
            path = "snapshot-fetched",
            serial = summary.serial,
            "skips to a snapshot"
        );
        self.log.skip_to(&summary, ledger.clone());
        let before = std::mem::replace(&mut self.ledger, ledger);

        if self.ledger.resumptions() > before.resumptions() {
            self.check_disk().await?;
        }
        for operator in self.context.committee.operators() {
            let latest = self.ledger.announcement(Scope::Control, operator);
            if latest != before.announcement(Scope::Control, operator)
                && let Some(latest) = latest.cloned()
            {
                self.incarnated(&latest).await?;
            }
        }
        if self.ledger.next_epoch() > before.next_epoch() {
            self.epoch_began(self.ledger.epoch());
        }
        self.open_series();
        // A feed cannot skip, so each begins again.
        self.workers.unseat(|_| false);
        self.seat_workers();
        self.follow_ledger(summary.view).await
    }
}
