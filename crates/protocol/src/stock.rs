//! Where in a stock of triples each window starts.
//!
//! A worker that has computed a window submits a [`Continuation`], which says where it stopped. If
//! t + 1 equal ones are in the log before the next window is agreed, that window goes on from
//! there. One of them is honest, so the positions are true. In every other case the window founds a
//! new stock, which costs time and is always safe.
//!
//! So a window's start follows from the log alone, and is final before any share is sent. Nothing
//! waits for it, and no disk but the log's keeps it.

use crate::circuits::CircuitsSerial;
use bulkhead_mpc_core::StockCursor;
use bulkhead_primitives::{Digest, OperatorId, Shard, Signed, Statement};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// "I have computed all of the window before this one, under this serial, and it took nothing from
/// here on."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuation {
    pub shard: Shard,
    /// Other circuits take other amounts, so the positions hold for this serial only.
    pub serial: CircuitsSerial,
    pub cursor: StockCursor,
}

impl Statement for Continuation {
    const DOMAIN: &'static str = "continuation";
}

/// The continuations in the log for one shard of one window.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Continuations {
    /// Only digests, so that a cheater's long statement takes no room.
    votes: BTreeMap<OperatorId, Digest>,
    pub confirmed: Option<Arc<Continuation>>,
}

impl Continuations {
    pub fn takes_vote_of(&self, signer: OperatorId) -> bool {
        self.confirmed.is_none() && !self.votes.contains_key(&signer)
    }

    pub fn add(&mut self, vote: &Signed<Continuation>, votes_needed: usize) {
        let digest = Digest::of("continuation vote", &vote.statement);
        self.votes.insert(vote.signer, digest);
        let equal_votes = self.votes.values().filter(|&&other| other == digest);
        // A false position could use a triple twice, which leaks. So one vote must be honest.
        if equal_votes.count() >= votes_needed {
            self.confirmed = Some(Arc::new(vote.statement.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{held_seal, ledger, sign},
        genesis::{NewEpoch, SignedEpoch},
        ledger::{Entry, Ledger, Rejection},
    };
    use bulkhead_mpc_core::Template;
    use bulkhead_primitives::Window;

    const SERIAL: CircuitsSerial = CircuitsSerial(0);

    fn window(round: u64) -> Window {
        Window {
            deployment: 0,
            round,
            stage: 0,
        }
    }

    fn agree(ledger: &mut Ledger, round: u64) {
        for signer in 0..5 {
            ledger
                .apply(&Entry::Seal(held_seal(
                    ledger,
                    window(round).shard(0),
                    OperatorId(signer),
                )))
                .unwrap();
        }
    }

    /// In the stock of the first window.
    fn at(groups: u64) -> StockCursor {
        let mut cursor = StockCursor::founding(window(0));
        cursor.positions.advance(0, Template::AND, groups);
        cursor
    }

    fn vote(
        ledger: &mut Ledger,
        signer: u8,
        round: u64,
        cursor: StockCursor,
    ) -> Result<(), Rejection> {
        let continuation = Continuation {
            shard: window(round).shard(0),
            serial: SERIAL,
            cursor,
        };
        ledger.apply(&Entry::Continuation(sign(
            ledger,
            OperatorId(signer),
            continuation,
        )))
    }

    fn cursor(ledger: &Ledger, round: u64, serial: CircuitsSerial) -> Option<StockCursor> {
        ledger.deployments()[0].stock_cursor(window(round).shard(0), serial)
    }

    fn continued() -> Ledger {
        let mut ledger = ledger(1);
        agree(&mut ledger, 0);
        for signer in 0..3 {
            vote(&mut ledger, signer, 1, at(9)).unwrap();
        }
        ledger
    }

    #[test]
    fn two_cheaters_can_neither_lower_a_position_nor_keep_the_true_one_out() {
        let mut ledger = ledger(1);
        agree(&mut ledger, 0);
        for (signer, groups) in [(0, 0), (1, 0), (2, 9), (3, 9)] {
            vote(&mut ledger, signer, 1, at(groups)).unwrap();
        }
        assert_eq!(vote(&mut ledger, 0, 1, at(0)), Err(Rejection::Repeated));
        assert_eq!(
            cursor(&ledger, 1, SERIAL),
            Some(StockCursor::founding(window(1)))
        );

        let forged = Continuation {
            shard: window(1).shard(0),
            serial: SERIAL,
            cursor: at(0),
        };
        let forged = Signed {
            signer: OperatorId(5),
            ..sign(&ledger, OperatorId(0), forged)
        };
        assert_eq!(
            ledger.apply(&Entry::Continuation(forged)),
            Err(Rejection::Unsigned)
        );

        vote(&mut ledger, 4, 1, at(9)).unwrap();
        assert_eq!(cursor(&ledger, 1, SERIAL), Some(at(9)));
    }

    #[test]
    fn the_cursor_of_an_agreed_window_never_changes() {
        let mut ledger = ledger(1);
        assert_eq!(vote(&mut ledger, 0, 1, at(9)), Err(Rejection::OutOfTurn));
        agree(&mut ledger, 0);
        for signer in 0..2 {
            vote(&mut ledger, signer, 1, at(9)).unwrap();
        }
        agree(&mut ledger, 1);
        assert_eq!(vote(&mut ledger, 2, 1, at(9)), Err(Rejection::OutOfTurn));
        assert_eq!(
            cursor(&ledger, 1, SERIAL),
            Some(StockCursor::founding(window(1)))
        );
    }

    #[test]
    fn positions_hold_under_their_own_serial_only() {
        assert_eq!(
            cursor(&continued(), 1, CircuitsSerial(1)),
            Some(StockCursor::founding(window(1)))
        );
    }

    #[test]
    fn a_forgotten_window_has_no_cursor() {
        let mut ledger = continued();
        agree(&mut ledger, 1);
        assert_eq!(cursor(&ledger, 1, SERIAL), Some(at(9)));
        ledger.forget_before(window(2));
        assert_eq!(cursor(&ledger, 1, SERIAL), None);
    }

    #[test]
    fn a_stock_ends_with_its_epoch() {
        let mut ledger = ledger(1);
        let statement = NewEpoch {
            epoch: 1,
            participants: ledger.participants(ledger.roster().committee().operators()),
            seeds: Vec::new(),
        };
        let signatures =
            (0..7).map(|signer| sign(&ledger, OperatorId(signer), statement.clone()).signature);
        let signatures = signatures.collect();
        ledger
            .apply(&Entry::Epoch(
                SignedEpoch {
                    statement,
                    signatures,
                },
                Default::default(),
            ))
            .unwrap();
        agree(&mut ledger, 0);
        agree(&mut ledger, 1);
        assert!(matches!(
            vote(&mut ledger, 0, 2, at(9)),
            Err(Rejection::Invalid(_))
        ));
    }
}
