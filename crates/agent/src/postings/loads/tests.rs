//! Every order of closes, late results, lost sheets, cancellations, restored folders and forgotten listings.
//!
//! A kill loses what is not on disk, which is at most a decision. Restoring the folder loses that and more.

use super::life::{Finding, Life, LoadState, Signed, Timing};
use std::collections::HashSet;

const ROUNDS: usize = 7;

/// A rule that the agent might break.
#[derive(Clone, Copy, PartialEq)]
enum Slip {
    SkipsLateResults,
    IgnoresTheListing,
    IgnoresLookalikes,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct World {
    open: usize,
    /// The rounds before this have results.
    published: usize,
    listed: [bool; ROUNDS + 1],
    awarded: [bool; ROUNDS],
    signed: Option<Signed>,
    life: Life,
    backup: Life,
    /// Some folder has said that the load is cancelled.
    was_cancelled: bool,
}

impl World {
    fn read(&mut self, is_forgotten: bool, slip: Option<Slip>) {
        let round = self.life.unread_round as usize;
        let sees_lookalikes = slip != Some(Slip::IgnoresLookalikes);
        self.life.read(match (is_forgotten, self.awarded[round]) {
            (true, true) if sees_lookalikes => Finding::Lookalike,
            (false, true) => Finding::Awarded(0),
            (false, false) if self.listed[round] => Finding::Unawarded(0),
            _ => Finding::Nothing,
        });
    }

    fn decide(&mut self, timing: Timing, is_saved: bool, slip: Option<Slip>) {
        if slip == Some(Slip::SkipsLateResults) {
            self.life.unread_round = self.open as u64;
        }
        let is_listed = self.listed[self.open] && slip != Some(Slip::IgnoresTheListing);
        let step = self.life.decide(
            self.open as u64,
            is_listed.then_some(0),
            self.signed,
            timing,
        );
        self.signed = step.or(self.signed);
        if step.is_some() && is_saved {
            self.listed[self.open + 1] = step == Some(Signed::Posting);
        }
    }

    fn successors(self, slip: Option<Slip>) -> Vec<Self> {
        let mut all = Vec::new();
        let mut may = |step: &dyn Fn(&mut Self)| {
            let mut next = self;
            step(&mut next);
            next.was_cancelled |= next.life.state == LoadState::Cancelled;
            all.push(next);
        };
        may(&|it| it.life.cancel_requested = true);
        may(&|it| it.backup = it.life);
        may(&|it| it.life = it.backup);
        if self.open < ROUNDS {
            may(&|it| (it.open, it.signed) = (it.open + 1, None));
        }
        for choice in [false, true] {
            if self.published < self.open {
                may(&|it| {
                    it.awarded[it.published] = choice && it.listed[it.published];
                    it.published += 1;
                });
            }
            if self.life.is_live() && self.life.unread_round < self.published as u64 {
                may(&|it| it.read(choice, slip));
            }
            if self.open < ROUNDS {
                for timing in [Timing::Early, Timing::Due, Timing::Late] {
                    may(&|it| it.decide(timing, choice, slip));
                }
            }
        }
        all
    }

    fn is_sound(&self) -> bool {
        let awards = self.awarded.iter().filter(|it| **it).count();
        let may_yet_be_awarded = self.listed[self.published..].contains(&true);
        match self.life.state {
            LoadState::Awarded => awards == 1,
            LoadState::Cancelled | LoadState::Expired => awards == 0 && !may_yet_be_awarded,
            _ => awards <= 1,
        }
    }
}

fn reachable(slip: Option<Slip>) -> HashSet<World> {
    let mut seen = HashSet::new();
    let mut due = vec![World {
        open: 0,
        published: 0,
        listed: Default::default(),
        awarded: Default::default(),
        signed: None,
        life: Life::new(0),
        backup: Life::new(0),
        was_cancelled: false,
    }];
    while let Some(world) = due.pop() {
        if seen.insert(world) && world.is_sound() {
            due.extend(world.successors(slip));
        }
    }
    seen
}

#[test]
fn a_load_is_awarded_once_at_most_and_never_after_its_end() {
    let worlds = reachable(None);
    assert!(worlds.iter().all(World::is_sound));
    let states: HashSet<_> = worlds.iter().map(|it| it.life.state).collect();
    assert_eq!(states.len(), 6);
    assert!(
        worlds
            .iter()
            .any(|it| it.listed[1] && it.listed[3] && it.awarded[5])
    );
}

#[test]
fn each_rule_is_needed() {
    for slip in [
        Slip::SkipsLateResults,
        Slip::IgnoresTheListing,
        Slip::IgnoresLookalikes,
    ] {
        assert!(!reachable(Some(slip)).iter().all(World::is_sound));
    }
}

#[test]
#[should_panic(expected = "awarded after it was cancelled")]
fn a_cancellation_outlasts_a_restored_folder() {
    for world in reachable(None) {
        let is_wrong = world.was_cancelled && world.awarded.contains(&true);
        assert!(!is_wrong, "awarded after it was cancelled");
    }
}
