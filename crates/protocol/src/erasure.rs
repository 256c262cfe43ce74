//! Which epochs' seeds an operator has erased, or a disaster has destroyed.

use bulkhead_mpc_core::{Holders, Seed, Seeds};
use bulkhead_primitives::{OperatorId, Roster, SeedEpoch};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What a refounding of format 12 has handed on in the place of lost lasting parts. It is public, and masks nothing.
pub fn stand_in_seeds(roster: &Roster, me: OperatorId) -> Seeds {
    let committee = roster.committee();
    let public = Seed::from_parts([0; 32], [0xff; 32]);
    let seeds = Holders::including(committee, me).map(|it| (it, public.clone()));
    Seeds::new(*roster.origin(), committee, me, 0, seeds).expect("they are this operator's")
}

/// A set of epochs. It has gaps where a slow rule still needs seeds that are older than others'.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasedEpochs {
    before: SeedEpoch,
    except: BTreeSet<SeedEpoch>,
}

impl ErasedEpochs {
    pub fn all_before(before: SeedEpoch) -> Self {
        Self {
            before,
            except: BTreeSet::new(),
        }
    }

    #[must_use]
    pub fn contains(&self, epoch: SeedEpoch) -> bool {
        epoch < self.before && !self.except.contains(&epoch)
    }

    /// The epochs up to `last` that are not in the set, in order.
    pub fn kept(&self, last: SeedEpoch) -> impl DoubleEndedIterator<Item = SeedEpoch> {
        let gaps = self.except.range(..=last).copied();
        gaps.chain(self.before..=last)
    }

    pub fn insert(&mut self, epoch: SeedEpoch) {
        self.except.extend(self.before..epoch);
        self.except.remove(&epoch);
        self.before = self.before.max(epoch.saturating_add(1));
    }

    /// The epochs that are in either set.
    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        let gaps = self.except.union(&other.except).copied();
        Self {
            before: self.before.max(other.before),
            except: gaps
                .filter(|epoch| !self.contains(*epoch) && !other.contains(*epoch))
                .collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(bits: u32, order: [SeedEpoch; 5]) -> ErasedEpochs {
        let mut erased = ErasedEpochs::default();
        for epoch in order.into_iter().filter(|epoch| bits >> epoch & 1 == 1) {
            erased.insert(epoch);
        }
        erased
    }

    #[test]
    fn it_has_exactly_the_epochs_that_were_put_in() {
        for ours in 0..32 {
            for theirs in 0..32 {
                let both = of(ours, [3, 0, 4, 2, 1]).union(&of(theirs, [0, 1, 2, 3, 4]));
                let is_erased = |epoch: SeedEpoch| (ours | theirs) >> epoch & 1 == 1;
                assert!((0..7).all(|epoch| both.contains(epoch) == is_erased(epoch)));
                assert!(both.kept(6).eq((0..7).filter(|epoch| !is_erased(*epoch))));
            }
        }
    }
}
