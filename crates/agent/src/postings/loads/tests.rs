//! Every order of closes, late results, lost sheets, cancellations, expiries, copied folders and forgotten listings.
//!
//! Two folders have the load, and either may be copied over the other at any time. One that rests is a
//! backup, and one that runs is a second device. A kill loses less than a restore. Clocks say anything.

use super::{
    Entry,
    life::{Finding, Life, Listed, LoadState, Step, Timing},
};
use serde_json::json;
use std::collections::{HashSet, VecDeque};

/// The load is made in round 0, and this is the last of its span.
const LAST_ROUND: usize = 4;

/// A rule that the agent might break.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Slip {
    SkipsLateResults,
    IgnoresItsAuction,
    IgnoresUnclearAwards,
    CancelsInItsFolder,
    CancelsOnceSaved,
    ExpiresByItsClock,
    IgnoresOthersWithdrawals,
    TakesForgottenForEmpty,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct World {
    open: usize,
    /// The rounds before this have results.
    published: usize,
    listed: [Listed; LAST_ROUND + 2],
    has_expiry_mark: [bool; LAST_ROUND + 2],
    awarded: [bool; LAST_ROUND + 1],
    folders: [Life; 2],
    /// Some folder has said `cancelled` or `expired`.
    was_called_off: bool,
    /// The owner has resumed the load after a listing had ended it.
    is_revived: bool,
}

impl World {
    fn is_last(&self, round: usize, is_forgotten: bool) -> bool {
        round >= LAST_ROUND || (self.has_expiry_mark[round] && !is_forgotten)
    }

    fn see(&mut self, is_forgotten: bool, slip: Option<Slip>) {
        let round = self.folders[0].unread_round as usize;
        let is_last = self.is_last(round, is_forgotten);
        let life = &mut self.folders[0];
        let listed = match (self.listed[round], slip) {
            (_, Some(Slip::TakesForgottenForEmpty)) if is_forgotten && !is_last => Listed::Nothing,
            _ if is_forgotten => Listed::Forgotten,
            (Listed::Auction(_), Some(Slip::IgnoresItsAuction)) if !is_last => Listed::Nothing,
            (Listed::Withdrawal, Some(Slip::IgnoresOthersWithdrawals))
                if !life.cancel_requested =>
            {
                Listed::Nothing
            }
            (listed, _) => listed,
        };
        life.see(listed, is_last);
    }

    fn read(&mut self, is_forgotten: bool, slip: Option<Slip>) {
        self.see(is_forgotten, slip);
        let round = self.folders[0].unread_round as usize;
        let finding = match (self.awarded[round], self.folders[0].auction()) {
            (true, Some(_)) => Finding::Awarded,
            (true, None) if slip != Some(Slip::IgnoresUnclearAwards) => Finding::Unclear,
            _ => Finding::Unawarded,
        };
        let is_last = self.is_last(round, is_forgotten);
        self.folders[0].read(finding, is_last);
    }

    /// The last sheet to be saved stands. One that is lost is as if it had not been signed.
    fn sign(&mut self, timing: Timing, slip: Option<Slip>) {
        if slip == Some(Slip::SkipsLateResults) && self.folders[0].unread_round < self.open as u64 {
            self.see(false, slip);
            let is_last = self.is_last(self.folders[0].unread_round as usize, false);
            self.folders[0].read(Finding::Unawarded, is_last);
            return;
        }
        self.see(false, slip);
        let next = self.open + 1;
        let life = &mut self.folders[0];
        match (life.step(self.open as u64, timing), slip) {
            (None, _) => {}
            (Some(Step::Posting), _) => self.listed[next] = Listed::Auction(0),
            (Some(Step::Withdrawal), Some(Slip::CancelsInItsFolder | Slip::CancelsOnceSaved))
                if life.auction().is_none() && self.listed[next] == Listed::Nothing =>
            {
                life.state = LoadState::Cancelled;
                if slip == Some(Slip::CancelsOnceSaved) {
                    self.listed[next] = Listed::Withdrawal;
                }
            }
            (Some(Step::Withdrawal), _) => self.listed[next] = Listed::Withdrawal,
            (Some(Step::Expiry), Some(Slip::ExpiresByItsClock)) if life.auction().is_none() => {
                life.state = LoadState::Expired;
            }
            (Some(Step::Expiry), _) => self.has_expiry_mark[next] = true,
        }
    }

    fn resume(&mut self) {
        let ends = |round| self.listed[round] == Listed::Withdrawal || self.has_expiry_mark[round];
        self.is_revived |= (0..self.folders[0].unread_round as usize).any(ends);
        self.folders[0].resume();
    }

    /// The first folder is the one that acts.
    fn successors(self, slip: Option<Slip>) -> Vec<Self> {
        let mut all = Vec::new();
        let mut may = |step: &dyn Fn(&mut Self)| {
            let mut next = self;
            step(&mut next);
            let state = next.folders[0].state;
            next.was_called_off |= matches!(state, LoadState::Cancelled | LoadState::Expired);
            all.push(next);
        };
        let life = self.folders[0];
        may(&|it| it.folders.reverse());
        may(&|it| it.folders[0] = it.folders[1]);
        may(&|it| it.folders[0].cancel());
        if life.state == LoadState::Held {
            may(&Self::resume);
        }
        if self.open <= LAST_ROUND {
            may(&|it| it.open += 1);
        }
        for choice in [false, true] {
            if self.published < self.open {
                may(&|it| {
                    it.awarded[it.published] = choice && it.is_listed(it.published);
                    it.published += 1;
                });
            }
            if life.state.is_live() {
                may(&|it| it.see(choice, slip));
            }
            if life.state.is_live() && life.unread_round < self.published as u64 {
                may(&|it| it.read(choice, slip));
            }
        }
        if life.state.is_live() && self.open < LAST_ROUND {
            may(&|it| it.sign(Timing::Due, slip));
            may(&|it| it.sign(Timing::Late, slip));
        }
        all
    }

    fn is_listed(&self, round: usize) -> bool {
        matches!(self.listed[round], Listed::Auction(_))
    }

    fn flaw(&self) -> Option<&'static str> {
        let awards = self.awarded.iter().filter(|it| **it).count();
        if awards > 1 {
            Some("awarded twice")
        } else if awards == 1 && self.was_called_off && !self.is_revived {
            Some("awarded, though it was called off")
        } else if awards == 0 && self.folders[0].state == LoadState::Awarded {
            Some("called awarded without an award")
        } else {
            None
        }
    }
}

/// All that can come about, or the first flaw.
fn search(slip: Option<Slip>) -> Result<HashSet<World>, &'static str> {
    let start = World {
        open: 0,
        published: 0,
        listed: [Listed::Nothing; LAST_ROUND + 2],
        has_expiry_mark: Default::default(),
        awarded: Default::default(),
        folders: [Life::new(0); 2],
        was_called_off: false,
        is_revived: false,
    };
    let mut seen = HashSet::from([start]);
    let mut due = VecDeque::from([start]);
    while let Some(world) = due.pop_front() {
        if let Some(flaw) = world.flaw() {
            return Err(flaw);
        }
        let successors = world.successors(slip).into_iter();
        due.extend(successors.filter(|it| seen.insert(*it)));
    }
    Ok(seen)
}

#[test]
fn a_load_is_awarded_once_at_most_and_never_after_any_folder_has_called_it_off() {
    let worlds = search(None).unwrap();
    println!("{} worlds", worlds.len());
    let states: HashSet<_> = worlds.iter().map(|it| it.folders[0].state).collect();
    assert_eq!(states.len(), 7);
    let runs_again = |it: &World| it.is_listed(1) && it.awarded[3];
    assert!(worlds.iter().any(runs_again));
}

#[test]
fn each_rule_is_needed() {
    for slip in [
        Slip::SkipsLateResults,
        Slip::IgnoresItsAuction,
        Slip::IgnoresUnclearAwards,
        Slip::CancelsInItsFolder,
        Slip::CancelsOnceSaved,
        Slip::ExpiresByItsClock,
        Slip::IgnoresOthersWithdrawals,
        Slip::TakesForgottenForEmpty,
    ] {
        assert!(search(Some(slip)).is_err(), "{slip:?}");
    }
}

#[test]
fn a_refounding_holds_what_is_live_or_has_lost_its_award() {
    let after = |listed, finding, first_void_round| {
        let mut life = Life::new(3);
        life.see(listed, false);
        life.read(finding, false);
        life.void_from(first_void_round);
        (life.state, life.unread_round, life.run.is_some())
    };
    let auction = Listed::Auction(0);
    let withdrawn = after(Listed::Withdrawal, Finding::Unawarded, 2);
    assert_eq!(withdrawn.0, LoadState::Cancelled);
    for (finding, first_void_round, expected) in [
        (Finding::Awarded, 4, (LoadState::Awarded, 4, true)),
        (Finding::Awarded, 3, (LoadState::Held, 3, false)),
        (Finding::Unawarded, 2, (LoadState::Held, 2, false)),
        (Finding::Unawarded, 9, (LoadState::Held, 4, true)),
    ] {
        assert_eq!(after(auction, finding, first_void_round), expected);
    }
}

#[test]
fn an_auction_from_before_the_refounding_does_not_lift_its_hold() {
    let mut life = Life::new(1);
    life.void_from(2);
    for listed in [Listed::Auction(0), Listed::Nothing] {
        life.see(listed, false);
        life.read(Finding::Unawarded, false);
    }
    assert_eq!(life.state, LoadState::Held);
    assert!(life.step(3, Timing::Due).is_none());
}

/// Of the event with which a load ends in its last round.
fn last_key(last_round: u64, listed: Listed, finding: Finding, refoundings: &[u64]) -> String {
    let load = json!({"reference": 7, "deployment": "lane", "parameters": {}, "span": {"last_round": last_round},
        "state": "waiting", "cancel_requested": false, "unread_round": last_round});
    let entry = json!({"load": load, "inputs": {}, "won_by": "winner", "market": "m"});
    let mut entry: Entry = serde_json::from_value(entry).unwrap();
    entry.load.life.see(listed, true);
    entry.load.life.read(finding, true);
    let event = json!(entry.event(refoundings));
    event["key"].as_str().unwrap().into()
}

#[test]
fn an_expiry_has_one_key_whenever_a_folder_learns_of_it() {
    let key = |round, listed, void| last_key(round, listed, Finding::Unawarded, void);
    let first = key(5, Listed::Nothing, &[]);
    assert_eq!(first, key(5, Listed::Forgotten, &[]));
    assert_eq!(first, key(5, Listed::Forgotten, &[5]));
    assert_ne!(first, key(2_000, Listed::Nothing, &[]));
}

#[test]
fn an_award_gets_another_key_only_if_its_round_is_reopened() {
    let key = |void| last_key(5, Listed::Auction(0), Finding::Awarded, void);
    assert_eq!(key(&[]), key(&[6]));
    assert_ne!(key(&[]), key(&[5]));
    assert_eq!(key(&[5]), key(&[5, 6]));
}
