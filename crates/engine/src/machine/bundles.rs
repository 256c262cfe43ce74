//! Products that are written out one by one, as those of an array are, computed side by side.
//!
//! A gate costs about as much to build and to run for one lane as for hundreds, and a product has
//! thousands of gates. So when a product has few lanes, the like ones that follow it, and whose
//! operands are there already, become further lanes of the same gates.

use super::{Machine, frame::Frame, plan::Step, scalars};
use crate::{Error, column::Column};
use bulkhead_circuit::{Circuit, Route};
use bulkhead_language::{
    ir::{Op, Var},
    scalar::Binary,
};
use bulkhead_mpc_core::MpcBackend;
use std::{collections::BTreeMap, sync::Arc};

/// Of all the results that wait for their statements, which bounds the memory that they take.
const LANES_MAX: usize = 256;
/// How many statements are searched for like products.
const STEPS_AHEAD_MAX: usize = 1024;

/// What the gates of a product depend on, in one bit of an operand.
#[derive(PartialEq)]
enum Bit {
    Constant(bool),
    Public,
    Shared { layer: u32 },
}

fn form(circuit: &mut Circuit, operand: &Column) -> Vec<Bit> {
    let wires = operand.wires(circuit);
    let bit = |wire| match bulkhead_circuit::Wire::as_constant(wire) {
        Some(bit) => Bit::Constant(bit),
        None if wire.is_shared() => Bit::Shared {
            layer: circuit.all_ready(std::slice::from_ref(wire)),
        },
        None => Bit::Public,
    };
    wires.iter().map(bit).collect()
}

impl<J: MpcBackend> Machine<'_, J> {
    /// If the first of these steps is such a product, computes it with the like ones, and adds each
    /// result to `ahead`. `frame` is that of their block.
    pub(super) fn bundle(
        &mut self,
        steps: &[Step],
        frame: &Arc<Frame>,
        ahead: &mut BTreeMap<Var, Column>,
    ) -> Result<(), Error> {
        let first = &steps[0];
        let op @ &Op::Binary(binary, left, right) = &first.statement.op else {
            return Ok(());
        };
        let is_dear = matches!(
            binary,
            Binary::Multiply | Binary::SaturatingMultiply | Binary::Divide | Binary::Remainder
        );
        let home = self.home(first, frame).clone();
        let lanes = home.lanes;
        let is_done = ahead.contains_key(&first.statement.results[0]);
        let room = (LANES_MAX / lanes.max(1)).saturating_sub(ahead.len());
        if !is_dear || is_done || lanes == 0 || room < 2 {
            return Ok(());
        }
        let Some(model) = self.shared_operands(first, &home)? else {
            return Ok(());
        };
        let forms = model.each_ref().map(|it| form(self.circuit, it));
        let scalar = self.compiled.program[first.statement.results[0]].ty.scalar;

        let mut members = vec![(first.statement.results[0], model.clone())];
        for step in steps.iter().take(STEPS_AHEAD_MAX).skip(1) {
            if members.len() == room {
                break;
            }
            // A square has fewer gates than another product.
            let is_alike = matches!(step.statement.op, Op::Binary(other, x, y)
                if other == binary && (x == y) == (left == right));
            if is_alike
                && !ahead.contains_key(&step.statement.results[0])
                && Arc::ptr_eq(self.home(step, frame), &home)
                && let Some(operands) = self.shared_operands(step, &home)?
                && operands
                    .iter()
                    .zip(&model)
                    .all(|(it, model)| it.scalar == model.scalar)
                && operands.each_ref().map(|it| form(self.circuit, it)) == forms
            {
                members.push((step.statement.results[0], operands));
            }
        }
        if members.len() == 1 {
            return Ok(());
        }

        let joined = [0, 1].map(|side| {
            let parts = Vec::from_iter(members.iter().map(|(_, operands)| &operands[side]));
            Column::concatenate(self.circuit, model[side].scalar, &parts)
        });
        let products = scalars::apply(self.circuit, op, scalar, &joined)?;
        for (place, (result, _)) in members.into_iter().enumerate() {
            let own = (place * lanes..(place + 1) * lanes).map(|lane| lane as u32);
            let route = Route::new(products.lanes, own.collect());
            ahead.insert(result, products.take(self.circuit, &route));
        }
        Ok(())
    }

    /// A step's two operands, if both have been computed, and are in shares that stay so.
    fn shared_operands(
        &mut self,
        step: &Step,
        frame: &Arc<Frame>,
    ) -> Result<Option<[Column; 2]>, Error> {
        let operands = step.statement.op.operands();
        let is_shared = |var: &Var| {
            let binding = self.bindings[var.index()].as_ref();
            binding.is_some_and(|it| it.data.column.is_shared()) && !self.unopened.contains(var)
        };
        if !operands.iter().all(is_shared) {
            return Ok(None);
        }
        Ok(self.columns(&operands, frame)?.try_into().ok())
    }
}
