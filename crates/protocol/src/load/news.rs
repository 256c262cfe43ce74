//! How loads end, and how a party finds all the ends that concern it: rule D6.

use super::{Load, LoadId, Run};
use bulkhead_primitives::Party;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A load that runs no more. Every saved row that posts leaves one, sooner or later, unless a higher
/// version in its own round replaces it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub load: Arc<Load>,
    /// Its last auction, in which any award was made.
    pub last_run: Option<Run>,
    pub ending: Ending,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// To this party, if the rule tells the operators whom.
    Awarded(Option<Party>),
    /// The rule does not tell whether it has awarded an auction, so the load gets no second one.
    Ran,
    Cancelled,
    /// Its reference has been posted again.
    Replaced,
    /// Its span is over. The obstacle kept it out of its last round.
    Expired(Option<Obstacle>),
    /// It has run with changed terms as often as a load may.
    TermsSpent,
    Retired,
    /// It was signed for an earlier version of the rule.
    NewVersion,
    /// Its poster's admission has been revoked.
    Revoked,
    /// It never became live, and any load that had its reference goes on.
    Refused(RowRefusal),
    /// A disaster has cost the record of its last run, in which it may have been awarded.
    RunLost,
    /// A disaster has cost the record that had its terms. It has not been awarded.
    TermsLost,
}

impl Ending {
    /// Whether the poster may now have given the freight away. Only a row that has seen such an end
    /// may post its reference again.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Replaced | Self::Refused(_))
    }
}

/// Why a load that is due does not run in a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Obstacle {
    /// Other loads of its poster's fill its share of the round.
    NoRoom,
    /// Another auction has the same key of persistent state.
    KeyTaken,
    /// Its key of persistent state is new, and its poster may add no more.
    TooManyKeys,
}

/// Why a saved row makes no load.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowRefusal {
    /// Its reference has ended, or may have, since its poster last read its news.
    Stale,
    TooManyLoads,
    /// Two sheets of one window gave one version under its reference.
    Equivocated,
}

/// An auction of another's load that a party has been awarded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Win {
    pub load: LoadId,
    pub run: Run,
}

/// All that the listing of one round has ended for one party.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    pub round: u64,
    /// The rounds of some of the party's earlier news, falling, as its [`Chain`] links them. The
    /// first is that of the one before.
    pub earlier: Vec<u64>,
    /// Of the party's own loads, by rising id.
    pub ends: Vec<End>,
    /// By rising id.
    pub wins: Vec<Win>,
}

impl News {
    /// No listing makes such news.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty() && self.wins.is_empty()
    }
}

/// The head of a party's news, which form a skip list.
///
/// The n-th links to those 1, 2, 4 and so on before it, up to the lowest set bit of n. So they have two
/// links each on average, and a reader reaches all of them in log n steps.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    length: u64,
    /// Rising. For each set bit of the length, the round of the news whose number ends with that bit.
    rounds: Vec<u64>,
}

impl Chain {
    /// Rising. The links lead from these to all the others.
    pub fn rounds(&self) -> &[u64] {
        &self.rounds
    }

    /// Adds the news of a later round, and gives its [links](News::earlier).
    pub fn extend(&mut self, round: u64) -> Vec<u64> {
        self.length += 1;
        let covered = self.length.trailing_zeros() as usize;
        let kept = self.rounds.len().saturating_sub(covered);
        let linked = &self.rounds[kept.saturating_sub(1)..];
        let earlier = linked.iter().rev().copied().collect();
        self.rounds.truncate(kept);
        self.rounds.push(round);
        earlier
    }

    pub(crate) fn is_possible(&self) -> bool {
        self.length < u64::MAX && self.rounds.len() == self.length.count_ones() as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::{BTreeMap, BTreeSet};

    #[test]
    fn news_in_every_round_of_a_year_is_all_reached_in_sixteen_steps() {
        let mut chain = Chain::default();
        let year = 1..=52_560;
        let links = BTreeMap::from_iter(year.clone().map(|round| (round, chain.extend(round))));
        assert!(year.clone().skip(1).all(|it| links[&it][0] == it - 1));
        assert!(links.values().map(Vec::len).sum::<usize>() <= 2 * links.len());

        let mut reached = BTreeSet::new();
        let mut wanted = BTreeSet::from_iter(chain.rounds().iter().copied());
        for _ in 0..16 {
            reached.extend(wanted.iter().copied());
            let linked = wanted.iter().flat_map(|round| &links[round]);
            wanted = linked.filter(|it| !reached.contains(it)).copied().collect();
        }
        assert_eq!(reached, year.collect());
    }
}
