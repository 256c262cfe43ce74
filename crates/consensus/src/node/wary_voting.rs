//! Both sides of [wary voting](crate::Wariness): asking and holding votes back, and answering.

use super::LogNode;
use crate::{Channel, ConsensusEpoch, LastVote, LogMessage, View, Vote, Wariness};
use bulkhead_primitives::{OperatorId, codec};
use bytes::Bytes;
use rand::RngExt;

/// What a node knows of its own votes in the current epoch, beside what its engine does.
#[derive(Default)]
pub(super) struct OwnVotes {
    /// Set before the engine starts, if it is to vote warily. It then stays for the epoch.
    wary: Option<Wary>,
    /// The highest view in which we have voted, by our disk.
    highest: View,
    /// The last view that the running engine has voted to nullify.
    nullified: Option<View>,
    /// The caller knows our disk to be empty or old.
    pub are_lost: bool,
}

struct Wary {
    nonce: [u8; 16],
    wariness: Wariness,
}

impl OwnVotes {
    /// Whether the engine must leave the sending of its votes to us.
    pub fn are_held(&self) -> bool {
        self.wary.is_some()
    }

    fn last(&self) -> Option<LastVote> {
        match self.nullified {
            Some(view) if view == self.highest => Some(LastVote::Nullify(view)),
            None if self.are_lost => Some(LastVote::Lost),
            _ => None,
        }
    }
}

impl LogNode {
    pub(super) fn allow_wary_voting(&mut self, epoch: ConsensusEpoch) {
        let has_begun = self.engine.is_some() || self.vote_from.is_some();
        if epoch != self.epoch.rules.epoch() || has_begun {
            return;
        }
        self.allow_voting(epoch);
        self.own_votes.wary = Some(Wary {
            nonce: self.host.rng().random(),
            wariness: Wariness::new(self.config.roster.committee()),
        });
    }

    pub(super) fn stop_being_wary(&mut self) {
        if let Some(wary) = &mut self.own_votes.wary {
            wary.wariness.trust_disk();
            self.release_votes();
        }
    }

    /// Whether this frame of a peer's may reach our engine, or this one of ours may leave.
    pub(super) fn may_pass(&self, channel: Channel, frame: &Bytes) -> bool {
        let Some(wary) = &self.own_votes.wary else {
            return true;
        };
        if channel != Channel::Votes {
            return true;
        }
        let vote = self.epoch.rules.read_vote(frame);
        vote.is_some_and(|vote| wary.wariness.allows(vote))
    }

    /// `message` holds a vote that the engine has cast, and that is on our disk.
    pub(super) fn note_own_vote(&mut self, message: &Bytes) {
        let Some(vote) = vote_in(message).and_then(|frame| self.epoch.rules.read_vote(&frame))
        else {
            return;
        };
        let own = &mut self.own_votes;
        own.highest = own.highest.max(self.memory.highest()).max(vote.view());
        own.are_lost = false;
        if let Vote::Nullify(view) = vote {
            own.nullified = Some(view);
        }
        if !own.are_held() {
            return;
        }
        self.send_own_vote(message);
        if let Some(last) = self.own_votes.last() {
            self.count_last_vote(self.config.me, last);
        }
    }

    pub(super) fn send_own_vote(&self, message: &Bytes) {
        if vote_in(message).is_some_and(|frame| self.may_pass(Channel::Votes, &frame)) {
            self.mesh.broadcast(message.clone());
        }
    }

    /// At each heartbeat.
    pub(super) fn ask_for_last_votes(&mut self) {
        let Some(wary) = &self.own_votes.wary else {
            return;
        };
        if !wary.wariness.is_over_in(self.pacemaker.view()) {
            self.broadcast(&LogMessage::WantLastVote {
                epoch: self.epoch.rules.epoch(),
                nonce: wary.nonce,
            });
            self.release_votes();
        }
    }

    pub(super) fn tell_last_vote(&self, to: OperatorId, epoch: ConsensusEpoch, nonce: [u8; 16]) {
        if epoch == self.epoch.rules.epoch()
            && let Some(vote) = self.own_votes.last()
        {
            self.send(to, &LogMessage::LastVote { nonce, vote });
        }
    }

    pub(super) fn hear_last_vote(&mut self, from: OperatorId, nonce: [u8; 16], vote: LastVote) {
        // An answer to an earlier process says nothing of the votes that it cast afterwards.
        let wary = self.own_votes.wary.as_ref();
        if wary.is_some_and(|wary| wary.nonce == nonce) {
            self.count_last_vote(from, vote);
        }
    }

    fn count_last_vote(&mut self, from: OperatorId, vote: LastVote) {
        if let Some(wary) = &mut self.own_votes.wary
            && wary.wariness.hear(from, vote)
        {
            tracing::info!(
                path = "log-view-abandoned",
                "enough operators have given up a view"
            );
            self.release_votes();
        }
    }

    /// Passes on the latest votes, ours and our peers', as far as they are allowed now.
    fn release_votes(&mut self) {
        for message in self.votes.iter().flatten() {
            self.send_own_vote(message);
        }
        for operator in self.config.roster.committee().peers(self.config.me) {
            let last_vote = self.peers.get(operator).and_then(|it| it.last_vote.clone());
            if let (Some(engine), Some(frame)) = (&self.engine, last_vote)
                && self.may_pass(Channel::Votes, &frame)
            {
                engine.hear(operator, Channel::Votes, frame);
            }
        }
    }
}

fn vote_in(message: &Bytes) -> Option<Bytes> {
    match codec::decode(message) {
        Ok(LogMessage::Engine(_, Channel::Votes, frame)) => Some(frame),
        _ => None,
    }
}
