//! What is known to be wrong with the volumes in one folder of a store.

use std::collections::{BTreeMap, BTreeSet};

/// Readers cannot make us check more than so many volumes at one look.
const SUSPECTS_MAX: usize = 64;

/// The least certain is the first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// A reader has had an error, or an earlier process has noted a fault. The next look checks it.
    Suspect,
    /// A check has ended in an error.
    Unreadable,
    /// The store has said that an object is absent, or given other bytes.
    Lost,
}

#[derive(Debug, Default)]
pub struct Faults {
    by_number: BTreeMap<u64, Fault>,
    /// Where the next turn begins.
    turn: u64,
    has_news: bool,
}

impl Faults {
    pub fn of(&self, number: u64) -> Option<Fault> {
        self.by_number.get(&number).copied()
    }

    /// Whatever is beyond the horizon will be written anyway.
    pub fn with(&self, fault: Fault, horizon: u64) -> impl Iterator<Item = u64> {
        let claimed = self.by_number.range(..horizon);
        claimed.filter_map(move |(number, it)| (*it == fault).then_some(*number))
    }

    /// Says whether that is more than was known. An error takes no loss back.
    pub fn add(&mut self, number: u64, fault: Fault) -> bool {
        let is_more = self.of(number) < Some(fault);
        if is_more {
            self.has_news |= self.by_number.insert(number, fault).is_none();
        }
        is_more
    }

    pub fn suspect(&mut self, number: u64) {
        if self.with(Fault::Suspect, u64::MAX).count() < SUSPECTS_MAX {
            self.add(number, Fault::Suspect);
        }
    }

    pub fn adopt(&mut self, noted: impl Iterator<Item = u64>) {
        for number in noted {
            self.add(number, Fault::Suspect);
        }
    }

    /// The store has the volume.
    pub fn clear(&mut self, number: u64) {
        self.has_news |= self.by_number.remove(&number).is_some();
    }

    /// Goes round those before the horizon.
    pub fn next_in_turn(&mut self, horizon: u64) -> Option<u64> {
        let later = self.by_number.range(self.turn.min(horizon)..horizon);
        let (&number, _) = later.chain(self.by_number.range(..horizon)).next()?;
        self.turn = number + 1;
        Some(number)
    }

    /// Whether the numbers have changed since they were last given.
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn numbers_to_note(&mut self) -> BTreeSet<u64> {
        self.has_news = false;
        self.by_number.keys().copied().collect()
    }
}
