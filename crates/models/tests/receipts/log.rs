//! The log, as a small value that stands for a real [`Ledger`].

use crate::{COMMITTEE, OPERATORS, SHARD, memo::Memo};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{
    fixtures,
    incarnation::Life,
    ledger::{Entry, Ledger, Stand},
    seal::{Extent, Hold, Seal},
};
use std::sync::{Arc, LazyLock};

/// What the log has ordered, or as much of that as one operator has seen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Log {
    pub lives: [Life; OPERATORS],
    /// The life in which each operator sealed a book without the sheet.
    pub empty_seals: [Option<Life>; OPERATORS],
}

impl Log {
    pub fn ledger(self) -> Arc<Ledger> {
        static LEDGERS: LazyLock<Memo<Log, Arc<Ledger>>> = LazyLock::new(Memo::default);
        LEDGERS.get(self, || {
            let mut ledger = fixtures::ledger_of(COMMITTEE, 1);
            for operator in COMMITTEE.operators() {
                for life in 0..=self.lives[operator.index()] {
                    if life > 0 {
                        ledger.apply(&fixtures::restart(&ledger, SHARD, operator)).unwrap();
                    }
                    if self.empty_seals[operator.index()] == Some(life) {
                        ledger.apply(&empty_seal(&ledger, operator, life)).unwrap();
                    }
                }
            }
            Arc::new(ledger)
        })
    }

    /// `None` if the real ledger refuses the seal.
    pub fn with_empty_seal(mut self, signer: OperatorId, life: Life) -> Option<Self> {
        static VERDICTS: LazyLock<Memo<(Log, OperatorId, Life), bool>> = LazyLock::new(Memo::default);
        let is_taken = VERDICTS.get((self, signer, life), || {
            let ledger = self.ledger();
            ledger.allows(&empty_seal(&ledger, signer, life)).is_ok()
        });
        if !is_taken {
            return None;
        }
        self.empty_seals[signer.index()] = Some(life);
        Some(self)
    }

    /// Whether the real ledger has fixed the window, which is then without the sheet.
    pub fn is_agreed(self) -> bool {
        self.ledger().deployment(0).unwrap().stand(SHARD.window) != Stand::Open
    }
}

/// With all the holds that it needs.
fn empty_seal(ledger: &Ledger, signer: OperatorId, life: Life) -> Entry {
    let seal = Seal { shard: SHARD, life, moves: 0, book: Extent::of(&[]) };
    let mut held = fixtures::held_seal(ledger, SHARD, signer);
    held.seal = fixtures::sign(ledger, signer, seal);
    for hold in &mut held.holds {
        *hold = fixtures::sign(ledger, hold.signer, Hold { seal, ..hold.statement });
    }
    Entry::Seal(held)
}
