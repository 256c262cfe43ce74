//! One deployment's part in a [resumption](crate::resumption).

use super::Deployment;
use crate::{circuits::CircuitsSerial, motion::Schedule};
use bulkhead_primitives::Window;

/// More changes of circuits than lost machines can have made beyond the log that the survivors show.
const SERIALS_SKIPPED: u32 = 1 << 16;

impl Deployment {
    /// The first window that was not agreed at the latest resumption.
    pub fn first_since_disaster(&self) -> Window {
        self.first_since_disaster
    }

    /// The round after the last, if a resumption stops the deployment now. Bidders may have been told of a last
    /// round already, and take that for final.
    pub fn end_if_stopped(&self) -> u64 {
        self.last_round
            .map_or(self.first_future_round, |last| last + 1)
    }

    /// Passes over every window that is left, so that none takes a sheet any more.
    pub(in crate::ledger) fn stop(&mut self) {
        let end = self.end_if_stopped();
        self.last_round = Some(end - 1);
        self.first_future_round = end;
        self.first_open = Window {
            round: end,
            ..Window::first(self.id)
        };
    }

    pub(in crate::ledger) fn resume(&mut self) {
        let first_open = self.first_open;
        self.first_since_disaster = first_open;
        // A vector's name has the serial, and one name must not stand for shares under two branches' masks.
        let mut circuits = self.circuits();
        circuits.serial = CircuitsSerial(circuits.serial.0.saturating_add(SERIALS_SKIPPED));
        self.circuits.move_all_rounds(circuits);
        // The close has probably passed while nobody could bid. As after a move, every window that is not agreed
        // takes bids again, and it does so until the administrators name a new close.
        self.seals.retain(|shard, _| shard.window < first_open);
        self.reschedule(Schedule::BY_HAND);
    }
}
