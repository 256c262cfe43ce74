//! Comparisons, and the OR of many wires.

use super::complement;
use crate::{Circuit, Wire};
use std::cmp::Reverse;

impl Circuit {
    /// Whether `x < y`, or where they are equal, `tie`. Both are unsigned.
    pub fn less(&mut self, x: &[Wire], y: &[Wire], tie: &Wire) -> Wire {
        // The sum !x + y + tie carries out exactly where y + tie > x.
        let columns = self.columns(&complement(x), y);
        self.last_carry(columns, tie.clone())
    }

    pub fn equal(&mut self, x: &[Wire], y: &[Wire]) -> Wire {
        let differences = self.bitwise(x, y, Self::xor);
        !self.any(&differences)
    }

    /// Whether any wire is set. Those that are ready first are joined first.
    pub fn any(&mut self, wires: &[Wire]) -> Wire {
        if self.shape.is_wide() {
            return !self.all_wide(&complement(wires));
        }
        let mut wires = wires.to_vec();
        wires.sort_by_key(|wire| self.lateness(wire));
        while let Some(first) = wires.pop() {
            let Some(second) = wires.pop() else {
                return first;
            };
            let either = self.or(&first, &second);
            self.enqueue(&mut wires, either);
        }
        Wire::ZERO
    }

    /// Sorts the wires that are ready first to the end, and public ones after those.
    pub(super) fn lateness(&self, wire: &Wire) -> Reverse<(u32, bool)> {
        Reverse((self.ready(wire), wire.is_shared()))
    }

    /// Inserts into wires that are sorted by lateness.
    pub(super) fn enqueue(&self, wires: &mut Vec<Wire>, wire: Wire) {
        let place = wires.partition_point(|other| self.lateness(other) < self.lateness(&wire));
        wires.insert(place, wire);
    }
}
