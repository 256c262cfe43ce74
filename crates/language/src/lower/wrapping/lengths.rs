//! The most rows that a list can have, which bounds its totals.

use super::knowledge::Knowledge;
use crate::{
    interface::SenderRole,
    ir::{Op, Program, Var},
};
use std::collections::BTreeMap;

/// A list that nothing else bounds is taken to have up to so many rows.
pub const ROWS_MAX: i128 = 1 << 16;

#[derive(Default)]
pub struct Lengths {
    /// For the columns of an input that no family may give.
    of_inputs: BTreeMap<Var, i128>,
    /// For each input's list of senders, how often one party can stand in it.
    slots: BTreeMap<Var, i128>,
    /// The list whose rows each parameter of a map takes.
    mapped: BTreeMap<Var, Var>,
}

impl Lengths {
    pub fn of(program: &Program) -> Self {
        let interface = &program.interface;
        let is_family = |sender: &SenderRole| matches!(*sender, SenderRole::Role(role) if interface.roles[usize::from(role)].family);
        let mut lengths = Self::default();
        program.visit(|statement| match &statement.op {
            &Op::Input { input, .. } => {
                let input = &interface.inputs[input];
                let slots = i128::from(input.slots);
                lengths.slots.insert(statement.results[0], slots);
                if !input.senders.iter().any(is_family) {
                    let rows = slots * input.senders.len() as i128;
                    lengths
                        .of_inputs
                        .extend(statement.results.iter().map(|&column| (column, rows)));
                }
            }
            Op::Map { lists, body } => lengths.mapped.extend(body.parameters.iter().zip(lists)),
            _ => {}
        });
        lengths
    }

    pub fn rows(&self, mut list: Var, known: &Knowledge) -> i128 {
        loop {
            list = match known.definition(list) {
                Some(
                    Op::Map { lists, .. }
                    | Op::Scan { lists, .. }
                    | Op::Sort { lists, .. }
                    | Op::Group { lists, .. },
                ) => lists[0],
                Some(Op::List(rows)) => return rows.len() as i128,
                Some(&Op::Range(length)) => return known.interval(length).highest.max(0),
                Some(_) => return self.of_inputs.get(&list).copied().unwrap_or(ROWS_MAX),
                None => return self.of_one_sender(list, known).unwrap_or(ROWS_MAX),
            }
        }
    }

    fn of_one_sender(&self, parameter: Var, known: &Knowledge) -> Option<i128> {
        let Op::Group { keys, .. } = known.definition(*self.mapped.get(&parameter)?)? else {
            return None;
        };
        keys.iter().find_map(|key| self.slots.get(key).copied())
    }
}
