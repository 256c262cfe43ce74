//! Comparisons of a search's keys with the key that it found. It has made them for all digits but
//! the last.
//!
//! They are recognised by their operands' wires, so it does not matter how a program came by those.

use crate::{
    column::Column,
    machine::{Machine, frame::Frame},
};
use bulkhead_circuit::{Circuit, Number, Route, Wire};
use bulkhead_language::{
    ir::{Op, Var},
    scalar::Scalar,
};
use bulkhead_mpc_core::MpcBackend;
use std::cmp::Ordering;

pub struct Sides {
    pub keys: Column,
    pub found: Column,
    /// From the lists to their rows.
    pub owners: Route,
    /// For each row: the last digit of its clamped key, and whether all before it were as found.
    pub last_digit: Number,
    pub is_candidate: Wire,
}

impl Sides {
    /// For each row, whether its key stands so to the one that was found.
    fn has_order(&self, circuit: &mut Circuit, order: Ordering) -> Wire {
        let own = &self.last_digit;
        let mut found = self.found.take(circuit, &self.owners).wires(circuit);
        found.truncate(own.len());
        // A clamped digit may equal the one that was found. Any of its bits then gives its side.
        let was_above = circuit.and(&!&self.is_candidate, &own[0]);
        let was_below = !circuit.xor(&self.is_candidate, &was_above);
        match order {
            Ordering::Less => circuit.less(own, &found, &was_below),
            Ordering::Greater => circuit.less(&found, own, &was_above),
            Ordering::Equal => {
                let mut misses = circuit.bitwise(own, &found, Circuit::xor);
                misses.push(!&self.is_candidate);
                !circuit.any(&misses)
            }
        }
    }
}

impl<J: MpcBackend> Machine<'_, J> {
    /// `None` unless this compares each key of the latest search with what that found in its list.
    pub(in crate::machine) fn compare_as_searched(
        &mut self,
        op: &Op,
        frame: &Frame,
    ) -> Option<Column> {
        let sides = self.sides.as_ref()?;
        let (left, right, order) = match op {
            Op::Less(pairs) if pairs.len() == 1 => (pairs[0].0, pairs[0].1, Ordering::Less),
            Op::Equal(left, right) => (*left, *right, Ordering::Equal),
            _ => return None,
        };
        let order = if self.are_as_searched(sides, [left, right], frame) {
            order
        } else if self.are_as_searched(sides, [right, left], frame) {
            order.reverse()
        } else {
            return None;
        };
        let holds = sides.has_order(self.circuit, order);
        Some(Column::from_wires(Scalar::Bool, frame.lanes, vec![holds]))
    }

    fn are_as_searched(&self, sides: &Sides, operands: [Var; 2], frame: &Frame) -> bool {
        let [Ok((key, key_depth)), Ok((found, depth))] = operands.map(|var| self.at_home(var))
        else {
            return false;
        };
        // A search reads its keys as unsigned. And the same wires can meet in other lanes, as when
        // each row is held against every list's result.
        !sides.keys.scalar.is_signed()
            && key.column.has_wires_of(&sides.keys)
            && found.column.has_wires_of(&sides.found)
            && key_depth == frame.depth
            && frame.route_from(depth).map(Route::indices) == Some(sides.owners.indices())
    }
}
