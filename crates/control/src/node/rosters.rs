//! Certifying a change of an operator's key, and following it: rules Y3 and Y4.
//!
//! What is to be signed follows from the ledger alone, so none of this needs a disk.

use super::ControlNode;
use crate::{Error, message::ControlMessage};
use bulkhead_host::Task;
use bulkhead_primitives::{Certificate, Instant, OperatorId, Roster, Signed, codec};
use bulkhead_protocol::{
    genesis::Cluster,
    ledger::Entry,
    roster::{Directory, HISTORY_BYTES_MAX, KeyChange, RosterHistory, RosterReply, RosterRequest},
    timing,
};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeMap, time::Duration};

/// How often a node that is cut off asks whether the keys have changed.
const ASK_EVERY: Duration = Duration::from_secs(20);

pub(super) struct Rosters {
    /// Our links go by this. It may be ahead of the ledger, and is never behind.
    directory: Directory,
    /// How far the ledger's history had come when we last looked.
    followed: (usize, usize),
    /// Each operator's latest, checked.
    votes: BTreeMap<OperatorId, Signed<KeyChange>>,
    asked_at: Instant,
    asking: FuturesUnordered<Task<Option<RosterReply>>>,
}

impl Rosters {
    pub fn new(cluster: &Cluster, now: Instant) -> Self {
        Self {
            directory: Directory::new(cluster.clone()),
            followed: (0, 0),
            votes: BTreeMap::new(),
            asked_at: now,
            asking: FuturesUnordered::new(),
        }
    }
}

impl ControlNode {
    /// It must come before anything is sent on account of a new ledger.
    pub(super) async fn follow_roster(&mut self) -> Result<(), Error> {
        self.endpoint.roster_desk.follow(&self.ledger);
        let history = self.ledger.roster_history().clone();
        if history.progress() == self.rosters.followed {
            return Ok(());
        }
        if self.ledger.roster().has_retired(self.context.key.public()) {
            // Our log runs on meanwhile. Its last vote may be one that the others need to see the change
            // final, and they hear no new key until they have.
            self.context.host.sleep(timing::SUSPECT_AFTER).await;
            return Err(bulkhead_folder::Error::KeyRetired.into());
        }
        self.hear_roster(&history);
        let directory = &self.rosters.directory;
        // Seeds go to a place only under the key that the log has given it.
        if directory.serial() <= history.changes.len()
            && directory.cluster().keys() != self.ledger.roster().keys()
        {
            return Err(Error::Config(
                "the cluster file has other keys than the log; get it anew from another operator",
            ));
        }
        let (_, confirmed) = std::mem::replace(&mut self.rosters.followed, history.progress());
        // This is done again at the confirmation, for what was waiting in our inbox at the change.
        for logged in &history.changes[confirmed..] {
            self.forget_word_of(logged.certificate.statement.operator);
        }
        let (serial, confirmed) = history.progress();
        tracing::info!(
            path = "roster-changed",
            serial,
            confirmed,
            "follows a change of an operator's key"
        );
        Ok(())
    }

    /// What a retired key has said must not count beside the word of t cheaters, nor spoil a certificate.
    fn forget_word_of(&mut self, operator: OperatorId) {
        if operator == self.context.me {
            return;
        }
        self.standings.remove(&operator);
        self.rosters.votes.remove(&operator);
        self.epochs.forget_word_of(operator);
        self.motions.forget_word_of(operator);
        self.checkpoints.forget_word_of(operator);
        for series in self.series.values_mut() {
            series.pardon_forgers();
        }
    }

    pub(super) fn hear_roster(&mut self, history: &RosterHistory) {
        if self.rosters.directory.learn(history) {
            self.context.config.cluster = self.rosters.directory.cluster().clone();
            self.endpoint
                .follow(&self.context.config.cluster, self.context.peers());
        }
    }

    /// If our peers' keys have all changed while we were away, none has a link on which to tell us. So
    /// while we hear no more of them than may cheat, we ask whoever is at their addresses: rule Y9.
    pub(super) fn ask_for_roster(&mut self) {
        while let Some(Some(reply)) = self.rosters.asking.next().now_or_never() {
            if let Some(reply) = reply {
                self.hear_roster(&reply.history);
            }
        }
        let now = self.context.host.now();
        let heard = self.standings.values();
        let heard = heard.filter(|(at, _)| now.since(*at) < ASK_EVERY).count();
        if heard > self.context.committee.faults() || now.since(self.rosters.asked_at) < ASK_EVERY {
            return;
        }
        self.rosters.asked_at = now;
        let ask = |peer: OperatorId| {
            let host = self.context.host.clone();
            let contact = self.context.config.cluster.operators[peer.index()].clone();
            self.context.host.spawn(async move {
                let question = codec::encode(&RosterRequest::History);
                let asking = host.ask_about_roster(&contact.control, question, HISTORY_BYTES_MAX);
                codec::decode_within::<RosterReply>(&asking.await?, 4 * HISTORY_BYTES_MAX).ok()
            })
        };
        self.rosters.asking = self.context.peers().map(ask).collect();
    }

    pub(super) fn tell_roster(&self, peer: OperatorId) {
        if let Some(history) = self.endpoint.roster_desk.history() {
            self.endpoint.send(peer, &ControlMessage::Roster(history));
        }
    }

    /// The latest keys that we know of, which sign the snapshots that we may skip to.
    pub(super) fn latest_keys(&self) -> Roster {
        let roster = self.ledger.roster();
        roster
            .with_only(self.context.config.cluster.keys())
            .unwrap_or_else(|| roster.clone())
    }

    /// Whether our ledger has come as far as the key under which we know this operator.
    pub(super) fn ledger_has_key_of(&self, operator: OperatorId) -> bool {
        let contact = &self.context.config.cluster.operators[operator.index()];
        self.ledger.roster().key(operator) == Some(&contact.key)
    }

    pub(super) fn press_key_changes(&mut self) {
        for rotation in self.endpoint.roster_desk.rotations(&self.ledger) {
            self.submit(&rotation);
        }
        if let Some(change) = self.ledger.wanted_key_change()
            && self.ledger_has_key_of(self.context.me)
        {
            let vote = self.sign(change.clone());
            self.endpoint
                .broadcast(&ControlMessage::KeyChange(vote.clone().into()));
            self.count_key_change(vote);
        }
    }

    pub(super) fn hear_key_change(&mut self, from: OperatorId, vote: Signed<KeyChange>) {
        let is_new = self.rosters.votes.get(&from) != Some(&vote);
        let is_wanted = self.ledger.wanted_key_change() == Some(&vote.statement);
        if vote.signer == from && is_new && is_wanted && vote.verify(self.ledger.roster()) {
            self.count_key_change(vote);
        }
    }

    fn count_key_change(&mut self, vote: Signed<KeyChange>) {
        let change = vote.statement.clone();
        self.rosters.votes.insert(vote.signer, vote);
        let votes = self.rosters.votes.values();
        if let Some(certificate) = Certificate::gather(&change, votes, self.context.committee) {
            self.submit(&Entry::KeyChange(certificate.into()));
        }
    }
}
