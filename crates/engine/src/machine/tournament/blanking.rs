//! Zeroing a merge's empty slots after the tournament, where the program does it before.
//!
//! `smallest` makes all empty slots alike, so that no result depends on which of them comes first.
//! They rank last whatever they hold. So it is the same, and far cheaper, to let them play as they
//! are, and to zero the few that end up in a place.

use super::{Machine, Merge};
use crate::{
    Error,
    column::{Column, Origin},
    machine::ranking::Key,
};
use bulkhead_circuit::Circuit;
use bulkhead_language::ir::{Op, Var};
use bulkhead_mpc_core::MpcBackend;

/// The rows as they were before they were zeroed under their `first` key. `None` unless that is a
/// flag, and all of an empty slot is zeros.
pub fn unblanked(circuit: &mut Circuit, rows: &[Column], first: Key) -> Option<Vec<Column>> {
    if !first.is_flag(rows) {
        return None;
    }
    let present = rows[first.column].wires(circuit).remove(0);
    let before_blanking = |(place, column): (usize, &Column)| match column.origin() {
        _ if place == first.column || column.as_uniform() == Some(0) => Some(column.clone()),
        Some(Origin::Blanked { flag, value }) if flag.wires(circuit)[0].is_same_as(&present) => {
            Some(value.clone())
        }
        _ => None,
    };
    rows.iter().enumerate().map(before_blanking).collect()
}

impl<J: MpcBackend> Machine<'_, J> {
    /// Zeros each place of the winners unless it has the flag, which is their `first` key.
    pub(in crate::machine) fn blank(
        &mut self,
        merge: &Merge,
        first: Key,
        winners: &mut [Column],
    ) -> Result<(), Error> {
        let (flags, others): (Vec<_>, Vec<_>) =
            merge.fields.iter().partition(|it| it[0] == first.column);
        let select = Op::Select {
            condition: Var(0),
            then: Var(1),
            otherwise: Var(2),
        };
        for field in others {
            for (&column, &flag) in field.iter().zip(flags[0]) {
                let value = winners[column].clone();
                let scalar = value.scalar;
                let zero = Column::uniform(scalar, value.lanes, 0);
                let operands = [winners[flag].clone(), value, zero];
                winners[column] = self.compute(&select, scalar, &operands)?;
            }
        }
        Ok(())
    }
}
