//! An honest control node proposes no entry that is void. The node of a cheater that wants such
//! entries in the log has a judge that takes them for joint ones.

use super::Cheat;
use crate::intercept::Meddler;
use bulkhead_consensus::{Block, Credulous, Effect, Final, Judge, Trial};
use bulkhead_control::WrapJudge;
use bulkhead_primitives::{Digest, codec};
use bulkhead_protocol::ledger::{Entry, Ledger, price_bytes};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

/// What a thrifty leader spends on void entries in one block. A motion costs more.
const THRIFTY_BYTES: usize = 62 << 10;

/// Proposes whatever it is handed. It is for a test's own meddler.
#[derive(Default)]
pub struct AnyEntries;

impl Meddler for AnyEntries {}

/// Proposes every true entry that it is handed. It is for a test's own meddler.
#[derive(Default)]
pub struct TrueEntries;

impl Meddler for TrueEntries {}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Degree {
    #[default]
    Honest,
    /// It proposes true entries, whatever its allowance. A few stale ones in its pool would make all its
    /// blocks too dear for a vote.
    Greedy,
    /// It proposes entries that were void when they came, but so few that its blocks get votes.
    Thrifty,
    /// The same, and it spares no expense for a motion that its meddler has padded. Its node's own
    /// stale motions would empty the purse first.
    ThriftyButForMotions,
    /// It proposes anything, whatever its allowance.
    Reckless,
}

impl Degree {
    fn is_thrifty(self) -> bool {
        matches!(self, Self::Thrifty | Self::ThriftyButForMotions)
    }

    /// What a void entry takes of [`THRIFTY_BYTES`].
    fn cost_bytes(self, entry: &[u8]) -> usize {
        let is_padded = entry.first().is_some_and(|first| first & 0x80 != 0);
        if self == Self::ThriftyButForMotions && is_padded && is_motion(entry) {
            return 0;
        }
        entry.len() + price_bytes(entry)
    }
}

fn is_motion(entry: &[u8]) -> bool {
    matches!(codec::decode(entry), Ok(Entry::Motion(_)))
}

/// How credulous one control node is. Clones share that.
#[derive(Clone, Default)]
pub struct Credulity(Arc<Mutex<Degree>>);

impl Credulity {
    /// These are the node's cheats from now on.
    pub fn follow(&self, cheats: &[Cheat]) {
        use Cheat::*;
        let degree = |cheat: &Cheat| match cheat {
            AnyEntries | Outrun | Overload | Stuff => Degree::Reckless,
            TrueEntries => Degree::Greedy,
            BadLeader => Degree::ThriftyButForMotions,
            EarlySeal | Flood | Forge | LateSeal | Replay | Slander => Degree::Thrifty,
            _ => Degree::Honest,
        };
        *self.0.lock() = cheats.iter().map(degree).max().unwrap_or_default();
    }

    pub fn wrap_judge(&self) -> WrapJudge {
        let credulity = self.clone();
        Box::new(|honest| {
            Box::new(Wrapped {
                credulity,
                honest,
                came_void: Mutex::default(),
            })
        })
    }
}

struct Wrapped {
    credulity: Credulity,
    honest: Box<dyn Judge>,
    came_void: Mutex<BTreeSet<Digest>>,
}

impl Wrapped {
    fn degree(&self) -> Degree {
        *self.credulity.0.lock()
    }
}

fn digest(entry: &[u8]) -> Digest {
    Digest::of("void entry", &entry.to_vec())
}

fn free_if_true(effect: Effect) -> Effect {
    match effect {
        Effect::Void => Effect::Void,
        _ => Effect::Joint,
    }
}

impl Judge for Wrapped {
    fn follow(&mut self, next: &Final) {
        self.honest.follow(next);
    }

    fn skip_to(&mut self, ledger: Ledger) {
        self.honest.skip_to(ledger);
    }

    fn effect(&self, entry: &[u8]) -> Effect {
        let degree = self.degree();
        if degree == Degree::Reckless {
            return Credulous.effect(entry);
        }
        let effect = self.honest.effect(entry);
        if degree == Degree::Greedy {
            return free_if_true(effect);
        }
        let is_wanted = degree.is_thrifty() && degree.cost_bytes(entry) <= THRIFTY_BYTES;
        if effect == Effect::Void && is_wanted {
            self.came_void.lock().insert(digest(entry));
            return Effect::Joint;
        }
        effect
    }

    fn still_counts(&self, entry: &[u8]) -> bool {
        match self.degree() {
            Degree::Reckless => Credulous.still_counts(entry),
            degree if degree.is_thrifty() && self.came_void.lock().contains(&digest(entry)) => true,
            _ => self.honest.still_counts(entry),
        }
    }

    fn try_after(&self, ancestors: &[&Block]) -> Trial {
        let degree = self.degree();
        let mut left_bytes = match degree {
            Degree::Honest => return self.honest.try_after(ancestors),
            Degree::Greedy => {
                let mut honest = self.honest.try_after(ancestors);
                return Box::new(move |entry| free_if_true(honest(entry)));
            }
            Degree::Thrifty | Degree::ThriftyButForMotions => THRIFTY_BYTES,
            Degree::Reckless => return Credulous.try_after(ancestors),
        };
        let mut honest = self.honest.try_after(ancestors);
        Box::new(move |entry| match honest(entry) {
            Effect::Void if degree.cost_bytes(entry) <= left_bytes => {
                left_bytes -= degree.cost_bytes(entry);
                Effect::Joint
            }
            effect => effect,
        })
    }
}
