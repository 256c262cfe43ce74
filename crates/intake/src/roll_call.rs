//! How an operator knows that a sheet is in time, in a window that has no clock.
//!
//! Such a window is closed by hand, and an operator that is cut off does not hear of that. Its
//! sighting and two cheaters' would let in a sheet of any age. So it signs for a sheet only once a
//! quorum, itself included, has said that it takes bids, in answer to a question that was put after
//! the sheet had come. Any t + 1 honest operators that had closed by then would be missing from
//! that quorum. This is Raft's *read index* (Ongaro, 2014).
//!
//! It keeps no sheet from being saved, which needs a quorum that takes bids anyway. But t cheaters
//! and one operator that is away can keep an unsaved sheet from counting. So a window with a clock
//! goes by that alone.

use crate::{Intake, IntakeMessage, RETRY_TICKS};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{incarnation::Incarnation, ledger::Ledger};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One question of one process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    pub incarnation: Incarnation,
    /// From 1 on.
    pub number: u64,
}

#[derive(Default)]
pub(crate) struct RollCalls {
    called: u64,
    /// The latest that each peer has answered.
    answers: BTreeMap<OperatorId, u64>,
    /// Whatever came before this one was in time.
    passed: u64,
}

impl RollCalls {
    /// The number of the one that a sheet which comes now must wait for.
    pub fn next(&self) -> u64 {
        self.called + 1
    }

    pub fn has_passed(&self, number: u64) -> bool {
        number <= self.passed
    }
}

impl Intake {
    /// Only while we take bids, since we count ourselves.
    pub(crate) fn call_roll(&mut self, ledger: &Ledger) {
        self.roll_calls.called += 1;
        // Our clock has not reached the close, which is all that there is to know.
        if self.outages.has_clock() {
            self.roll_calls.passed = self.roll_calls.called;
            return;
        }
        let call = RollCall {
            incarnation: self.seat.incarnation,
            number: self.roll_calls.called,
        };
        for peer in self.peers(ledger) {
            self.send(peer, IntakeMessage::WantOpen(call));
        }
    }

    /// Questions and answers get lost, and the window may have been given a clock meanwhile.
    pub(crate) fn repeat_roll_call(&mut self, ledger: &Ledger) {
        let is_unanswered = !self.roll_calls.has_passed(self.roll_calls.called);
        if is_unanswered && self.is_receipting() && self.ticks.is_multiple_of(RETRY_TICKS) {
            self.call_roll(ledger);
            self.sign_sightings(ledger);
        }
    }

    pub(crate) fn answer_roll_call(&mut self, to: OperatorId, call: RollCall) {
        // Until we have recovered, we may not know of a close.
        if self.is_receipting() {
            self.send(to, IntakeMessage::Open(call));
        }
    }

    pub(crate) fn take_roll_answer(&mut self, from: OperatorId, call: RollCall, ledger: &Ledger) {
        // An answer to an earlier process may be older than any sheet of ours.
        let is_ours =
            call.incarnation == self.seat.incarnation && call.number <= self.roll_calls.called;
        if !is_ours || !self.is_receipting() {
            return;
        }
        let calls = &mut self.roll_calls;
        let latest = calls.answers.entry(from).or_default();
        *latest = call.number.max(*latest);
        let mut numbers: Vec<u64> = calls.answers.values().copied().collect();
        numbers.sort_unstable();
        let peers_needed = ledger.roster().committee().quorum() - 1;
        if let Some(&number) = numbers.iter().nth_back(peers_needed - 1) {
            calls.passed = number.max(calls.passed);
            self.sign_sightings(ledger);
        }
    }
}
