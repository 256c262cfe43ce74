//! Voting again on a disk that may have forgotten votes. No I/O.
//!
//! After a power cut nobody is named, and nobody knows that its disk is current. Simplex's safety
//! asks only that no operator contradicts itself *within one view*. So a *wary* voter lets the
//! others show it which views it cannot have voted in, and helps to pass the rest in a way that no
//! forgotten vote can contradict.
//!
//! It asks everybody, under a fresh nonce, for the highest view in which they have voted, if they
//! have voted to nullify that view. A view *v* is *abandoned* once all seven operators have answered
//! *v*. Any certificate has five signers. With up to four operators that cheat or have old disks, one
//! of the five is honest and remembers its votes. Therefore:
//!
//! 1. No block of *v* is or ever will be final by a certificate of *v*, since that operator has
//!    voted to nullify it. So we may vote to nullify *v*, whatever we have forgotten.
//! 2. No view above *v* had a certificate when we asked. A voter enters a view only on a
//!    certificate of the one before, so our earlier processes cannot have voted above *v* + 1. From
//!    *v* + 2 on, we may vote as we like.
//!
//! No other vote may leave the node, and no other may reach its engine, which would put ours into a
//! certificate beside it.
//!
//! An operator that knows its disk to be lost cannot answer so, and says that instead. Up to t of
//! those count among the seven, and among the four that may be faulty.

use crate::View;
use bulkhead_primitives::{Committee, OperatorId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What an operator signed, without the particulars.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Vote {
    Notarize(View),
    Nullify(View),
    Finalize(View),
}

impl Vote {
    pub fn view(self) -> View {
        let (Self::Notarize(view) | Self::Nullify(view) | Self::Finalize(view)) = self;
        view
    }
}

/// What an operator tells a wary voter of its own votes in one consensus epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LastVote {
    /// A vote to nullify this view is on my disk, and no vote in a later view.
    Nullify(View),
    /// My disk is empty or old, so I do not vote.
    Lost,
}

/// What a wary voter has learnt in one consensus epoch.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Wariness {
    committee: Committee,
    /// Each operator's latest answer, our own included.
    answers: BTreeMap<OperatorId, LastVote>,
    /// The latest view that we know to be abandoned.
    abandoned: Option<View>,
    /// No earlier process of ours has cast a vote that we have forgotten in this view or above.
    free_from: View,
}

impl Wariness {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            answers: BTreeMap::new(),
            abandoned: None,
            free_from: View::MAX,
        }
    }

    /// Takes an answer that was given after this process began. Returns whether another view is now
    /// known to be abandoned.
    pub fn hear(&mut self, from: OperatorId, answer: LastVote) -> bool {
        self.answers.insert(from, answer);
        let mut views = self.answers.values().filter_map(|answer| match answer {
            LastVote::Nullify(view) => Some(*view),
            LastVote::Lost => None,
        });
        let Some(view) = views.find(|view| self.is_abandoned(*view)) else {
            return false;
        };
        self.free_from = self.free_from.min(view.saturating_add(2));
        self.abandoned.replace(view) != Some(view)
    }

    fn is_abandoned(&self, view: View) -> bool {
        let count = |wanted| self.answers.values().filter(|it| **it == wanted).count();
        let nullifiers = count(LastVote::Nullify(view));
        let is_everyone_here = nullifiers + count(LastVote::Lost) == self.committee.size();
        // One that is away may be the only signer that remembers, however many agree without it.
        is_everyone_here && nullifiers >= self.committee.quorum()
    }

    /// The disk has turned out to be current.
    pub fn trust_disk(&mut self) {
        self.free_from = 0;
    }

    /// Whether we may send this vote, or let our engine see it.
    #[must_use]
    pub fn allows(&self, vote: Vote) -> bool {
        vote.view() >= self.free_from || Some(vote) == self.abandoned.map(Vote::Nullify)
    }

    /// Whether there is nothing left to ask, for a voter that is in this view.
    #[must_use]
    pub fn is_over_in(&self, view: View) -> bool {
        view >= self.free_from
    }
}
