//! The log, as a small value that stands for a real [`Ledger`].

use super::{COMMITTEE, OPERATORS, SHARD, memo::Memo, process::SHEET_ID};
use bulkhead_primitives::{OperatorId, Time};
use bulkhead_protocol::{
    close::{Cause, MoveClose, OutageReport},
    fixtures,
    incarnation::Incarnation,
    ledger::{Entry, Ledger, WindowState},
    motion::{Change, Schedule},
    party_seal::PartySeal,
    seal::{AvailabilityAck, BookPrefix, Seal},
};
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

/// No clock in the model ever gets near this close.
const SCHEDULE: Schedule = Schedule {
    round: 0,
    close: Time {
        unix_micros: 1 << 40,
    },
    period: Duration::from_secs(600),
};

/// What the log has ordered, or as much of that as one operator has seen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Log {
    /// The window has no clock.
    pub is_by_hand: bool,
    pub incarnations: [Incarnation; OPERATORS],
    pub has_close_moved: bool,
    /// The incarnation in which each operator sealed a book without the sheet.
    pub empty_seals: [Option<Incarnation>; OPERATORS],
    /// The sheet's party is revoked.
    pub is_revoked: bool,
    /// Like `empty_seals`, for the party seals.
    pub empty_lists: [Option<Incarnation>; OPERATORS],
}

impl Log {
    pub fn ledger(self) -> Arc<Ledger> {
        static LEDGERS: LazyLock<Memo<Log, Arc<Ledger>>> = LazyLock::new(Memo::default);
        LEDGERS.get(self, || {
            let mut ledger = fixtures::ledger_of(COMMITTEE, 1);
            let by_the_clock = Change::Reschedule {
                deployment: 0,
                schedule: SCHEDULE,
            };
            if !self.is_by_hand {
                ledger
                    .apply(&fixtures::motion(&ledger, by_the_clock))
                    .unwrap();
            }
            if self.is_revoked {
                let revocation = Change::Revoke {
                    deployment: 0,
                    party: fixtures::party(0),
                };
                ledger
                    .apply(&fixtures::motion(&ledger, revocation))
                    .unwrap();
            }
            if self.has_close_moved {
                ledger.apply(&move_close(&ledger)).unwrap();
            }
            for operator in COMMITTEE.operators() {
                for incarnation in 0..=self.incarnations[operator.index()] {
                    if incarnation > 0 {
                        ledger
                            .apply(&fixtures::restart(&ledger, SHARD, operator))
                            .unwrap();
                    }
                    if self.empty_lists[operator.index()] == Some(incarnation) {
                        ledger
                            .apply(&empty_list(&ledger, operator, incarnation))
                            .unwrap();
                    }
                    if self.empty_seals[operator.index()] == Some(incarnation) {
                        ledger
                            .apply(&empty_seal(
                                &ledger,
                                operator,
                                incarnation,
                                count_moves(&ledger),
                            ))
                            .unwrap();
                    }
                }
            }
            Arc::new(ledger)
        })
    }

    /// The count of moves that a seal must name.
    pub fn moves(self) -> u64 {
        count_moves(&self.ledger())
    }

    /// `None` if the real ledger refuses the move.
    pub fn with_moved_close(self) -> Option<Self> {
        static VERDICTS: LazyLock<Memo<Log, bool>> = LazyLock::new(Memo::default);
        let is_taken = VERDICTS.get(self, || {
            let ledger = self.ledger();
            ledger.allows(&move_close(&ledger)).is_ok()
        });
        is_taken.then_some(Self {
            has_close_moved: true,
            ..self
        })
    }

    /// `None` if the real ledger refuses the seal.
    pub fn with_empty_seal(
        mut self,
        signer: OperatorId,
        incarnation: Incarnation,
        moves: u64,
    ) -> Option<Self> {
        static VERDICTS: LazyLock<Memo<(Log, OperatorId, Incarnation, u64), bool>> =
            LazyLock::new(Memo::default);
        let is_taken = VERDICTS.get((self, signer, incarnation, moves), || {
            let ledger = self.ledger();
            ledger
                .allows(&empty_seal(&ledger, signer, incarnation, moves))
                .is_ok()
        });
        if !is_taken {
            return None;
        }
        self.empty_seals[signer.index()] = Some(incarnation);
        Some(self)
    }

    /// `None` if the real ledger refuses the party seal.
    pub fn with_empty_list(mut self, signer: OperatorId, incarnation: Incarnation) -> Option<Self> {
        static VERDICTS: LazyLock<Memo<(Log, OperatorId, Incarnation), bool>> =
            LazyLock::new(Memo::default);
        let is_taken = VERDICTS.get((self, signer, incarnation), || {
            let ledger = self.ledger();
            let entry = empty_list(&ledger, signer, incarnation);
            ledger.allows(&entry).is_ok()
        });
        self.empty_lists[signer.index()] = Some(incarnation);
        is_taken.then_some(self)
    }

    /// Whether the real ledger keeps the sheet out of the agreed set, whoever seals it.
    pub fn strikes_sheet(self) -> bool {
        self.is_revoked && self.ledger().strikes(SHARD, fixtures::party(0), &SHEET_ID)
    }

    /// Whether the real ledger has fixed the window, which is then without the sheet.
    pub fn is_agreed(self) -> bool {
        self.ledger().deployment(0).unwrap().stand(SHARD.window) != WindowState::Open
    }
}

fn count_moves(ledger: &Ledger) -> u64 {
    ledger.deployment(0).unwrap().moves().count(SHARD.window)
}

/// With all the reports that it needs.
fn move_close(ledger: &Ledger) -> Entry {
    let close = SCHEDULE.close;
    let report = OutageReport {
        shard: SHARD,
        close,
        moves: count_moves(ledger),
        proposed: close + SCHEDULE.period,
        cause: Cause::Outage,
    };
    let signers = COMMITTEE.operators().take(COMMITTEE.one_honest());
    let reports = signers
        .map(|signer| fixtures::sign(ledger, signer, report))
        .collect();
    Entry::MoveClose(MoveClose {
        shard: SHARD,
        reports,
    })
}

fn empty_list(ledger: &Ledger, signer: OperatorId, incarnation: Incarnation) -> Entry {
    let seal = PartySeal {
        shard: SHARD,
        party: fixtures::party(0),
        incarnation,
        sheets: Vec::new(),
    };
    Entry::PartySeal(fixtures::sign(ledger, signer, seal))
}

/// With all the acks that it needs.
fn empty_seal(ledger: &Ledger, signer: OperatorId, incarnation: Incarnation, moves: u64) -> Entry {
    let seal = Seal {
        clock: None,
        shard: SHARD,
        incarnation,
        moves,
        book: BookPrefix::of(&[]),
    };
    let mut certified = fixtures::held_seal(ledger, SHARD, signer);
    certified.seal = fixtures::sign(ledger, signer, seal);
    for ack in &mut certified.acks {
        *ack = fixtures::sign(
            ledger,
            ack.signer,
            AvailabilityAck {
                seal,
                ..ack.statement
            },
        );
    }
    Entry::Seal(certified)
}
