//! What a store is known to have lost. That is noted in the store, or a restart would hide it until the
//! scrub next comes by.

use crate::{ColdStore, Failure};
use parking_lot::Mutex;
use std::collections::BTreeSet;

const NOTE: &str = "lost";

/// The numbers of the lost volumes or windows in one folder of a store.
#[derive(Debug)]
pub struct Losses {
    store: ColdStore,
    known: Mutex<Known>,
}

#[derive(Debug, Default)]
struct Known {
    numbers: BTreeSet<u64>,
    /// Until then the note may have more, and must not be replaced.
    has_read_note: bool,
}

impl Losses {
    pub fn new(store: ColdStore) -> Self {
        let known = Mutex::default();
        Self { store, known }
    }

    pub fn numbers(&self) -> BTreeSet<u64> {
        self.known.lock().numbers.clone()
    }

    /// Takes up an earlier process's losses at the first call, and brings the note up to date.
    /// Whatever is beyond the horizon will be written anyway.
    pub async fn reconcile(&self, horizon: u64) -> Result<(), Failure> {
        let noted: BTreeSet<u64> = self.store.note_or_default(NOTE).await?;
        let numbers = {
            let mut known = self.known.lock();
            if !known.has_read_note {
                known.numbers.extend(&noted);
                known.has_read_note = true;
            }
            known.numbers.retain(|number| *number < horizon);
            known.numbers.clone()
        };
        if numbers != noted {
            self.store.put_note(NOTE, &numbers).await?;
        }
        Ok(())
    }

    /// Says whether the loss is news.
    pub async fn add(&self, number: u64) -> bool {
        let to_note = {
            let mut known = self.known.lock();
            if !known.numbers.insert(number) {
                return false;
            }
            known.has_read_note.then(|| known.numbers.clone())
        };
        // If this fails, the next reconciling does it.
        if let Some(numbers) = to_note {
            self.store.put_note(NOTE, &numbers).await.ok();
        }
        true
    }

    /// The store has it again.
    pub fn remove(&self, number: u64) {
        self.known.lock().numbers.remove(&number);
    }
}
