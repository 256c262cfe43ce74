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
