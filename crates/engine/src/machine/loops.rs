//! Loops whose length differs from lane to lane.

use super::{Body, Machine, frame::Frame};
use crate::{Error, data::Data};
use bulkhead_circuit::{Circuit, Route};
use bulkhead_language::ir::Var;
use bulkhead_mpc_core::MpcBackend;
use std::sync::Arc;

/// The lanes that retire together have wires of their own, however few they are. So many such parts
/// are joined into one.
pub const RETIRED_PARTS_MAX: usize = 4;

impl<J: MpcBackend> Machine<'_, J> {
    /// All lanes take each turn together. One whose list has run out retires, and costs nothing
    /// more.
    pub(super) async fn repeat(
        &mut self,
        lists: &[Var],
        initial: &[Var],
        body: Body<'_>,
        frame: &Arc<Frame>,
    ) -> Result<Vec<Data>, Error> {
        let (segments, rows) = self.table(lists, frame)?;
        let mut carried = self.read_all(initial, frame)?;
        let mut active = Route::new(frame.lanes, (0..frame.lanes as u32).collect());
        let mut turn = 0;
        let mut retired = vec![Vec::new(); carried.len()];
        let mut retirement_order = Vec::new();
        let length = |lane: &u32| segments.run(*lane as usize).len() as u32;

        let shape = self.circuit.shape();
        while let Some(shortest) = active.indices().iter().map(length).min() {
            let owners = active.clone();
            let inner = frame.inner(active.lanes(), move || owners);
            for turn in turn..shortest {
                self.narrow_if_loops_have_spent_enough();
                let places = active
                    .indices()
                    .iter()
                    .map(|&lane| segments.run(lane as usize).start + turn);
                let this_turn = Route::new(segments.rows(), places.collect());
                carried.extend(take_all(self.circuit, &rows, &this_turn)?);
                self.turns.push(turn);
                carried = self.run_body(body, &inner, carried).await?;
                self.turns.pop();
            }
            turn = shortest;

            let lanes = active.indices();
            let leaving = Route::keeping(lanes.iter().map(|lane| length(lane) == turn));
            let staying = Route::keeping(lanes.iter().map(|lane| length(lane) != turn));
            let results = take_all(self.circuit, &carried, &leaving)?;
            for ((parts, part), &var) in retired.iter_mut().zip(results).zip(initial) {
                parts.push(part);
                if parts.len() == RETIRED_PARTS_MAX {
                    let ty = self.compiled.program[var].ty;
                    *parts = vec![Data::concatenate(self.circuit, ty, parts)?];
                }
            }
            retirement_order.extend(leaving.apply(active.indices()));
            carried = take_all(self.circuit, &carried, &staying)?;
            active = active.then(&staying);
        }

        self.circuit.set_shape(shape);

        let mut places = vec![0; frame.lanes];
        for (place, lane) in (0..).zip(retirement_order) {
            places[lane as usize] = place;
        }
        let back_in_order = Route::new(frame.lanes, places);
        let program = &self.compiled.program;
        let mut results = Vec::new();
        for (parts, &var) in retired.iter().zip(initial) {
            let joined = Data::concatenate(self.circuit, program[var].ty, parts)?;
            results.push(joined.take(self.circuit, &back_in_order)?);
        }
        Ok(results)
    }

    /// Wide gates halve a turn's exchanges, but their whole groups can take tens of times its
    /// products. That pays for a short loop. A long one would drain any pool and fill the links, so
    /// it goes on with narrow gates, even in the middle of a turn.
    pub(super) fn narrow_if_loops_have_spent_enough(&mut self) {
        let so_far = self.circuit.wide_products();
        let before_loops = *self.products_before_loops.get_or_insert(so_far);
        if so_far - before_loops >= self.given.loop_products_max {
            self.circuit.set_shape(self.circuit.shape().narrowed());
        }
    }
}

fn take_all(circuit: &mut Circuit, values: &[Data], route: &Route) -> Result<Vec<Data>, Error> {
    values
        .iter()
        .map(|data| data.take(circuit, route))
        .collect()
}
