//! Several levels of a tournament at once, where layers are dear and rows are few.
//!
//! A reduction that [merges](Merge) need not go pair by pair. In a *heat*, every entrant is compared with every
//! other in the same layers. How many come before a row says which place it takes, and one more layer of ANDs
//! puts it there. Eight entrants take 10 layers in place of 21, for 28 comparisons in place of 7.

mod merge;
mod stages;

pub use merge::Merge;

use super::{Body, Machine, frame::Frame, plan::Plan, trees::pair_frame};
use crate::{
    Error,
    column::Column,
    segments::{Pairing, Segments},
};
use bulkhead_circuit::{Circuit, Number, Route, Wire};
use bulkhead_sharing::Joint;
use std::{collections::BTreeMap, sync::Arc};

/// Levels of the binary tree that are played at once.
#[derive(Clone, Copy)]
pub struct Stage {
    pub levels: u32,
    /// How many places of an array can hold a row before this stage.
    filled: usize,
}

/// Every two entrants of each heat.
struct Meetings {
    /// From the entrants to the meetings.
    sides: [Route; 2],
    /// For each entrant, the others of its heat.
    rivals: Segments,
    /// To the rivals, from the meetings as the earlier side sees them and then as the later does.
    views: Route,
}

impl<J: Joint> Machine<'_, J> {
    /// Leaves one row for each heat, and returns the shape that they have.
    pub(super) async fn play_heats(
        &mut self,
        merge: &Merge,
        Stage { levels, filled }: Stage,
        segments: &Arc<Segments>,
        rows: &mut Vec<Column>,
        frame: &Arc<Frame>,
    ) -> Result<Arc<Segments>, Error> {
        let (next, groups) = segments.cut(1 << levels);
        let contested = Route::keeping(groups.lengths().map(|length| length > 1));
        let (heats, entered) = groups.take(&contested);
        let (entrants, meetings) = (self.take_columns(rows, &entered), Meetings::of(&heats));

        let frame = pair_frame(frame, segments, &entered.then(&meetings.sides[0]));
        // Meetings are not the program's rows, and `stages` bounds them by itself.
        let most_rows = self.effects.most_rows;
        let overtakes = self.compare(merge, filled, &entrants, &meetings, &frame).await?;
        self.effects.most_rows = most_rows;
        let takes: Vec<_> = (0..filled)
            .map(|place| meetings.places_taken(self.circuit, &overtakes, place, merge.places))
            .collect();

        let mut merged = entrants.clone();
        for field in &merge.fields {
            for (place, &column) in field.iter().enumerate() {
                let scalar = entrants[column].scalar;
                let mut given = bulkhead_circuit::constant(0, scalar.bits() as usize);
                for (from, takes) in takes.iter().enumerate().take(place + 1) {
                    let wires = entrants[field[from]].wires(self.circuit);
                    let kept = self.circuit.keep(&takes[place - from], &wires);
                    given = xor(self.circuit, &given, &kept);
                }
                merged[column] =
                    Column::from_wires(scalar, heats.lanes(), fold(self.circuit, &heats, given, xor));
            }
        }

        let heads = Route::new(groups.rows(), groups.runs().map(|run| run.start).collect());
        *rows = self.take_columns(rows, &heads);
        let replaced = self.take_columns(rows, &contested);
        self.replace_columns(rows, &contested, &replaced, &merged);
        Ok(Arc::new(next))
    }

    /// Places that add up to too much are not compared: whichever row lost would be out already.
    async fn compare(
        &mut self,
        merge: &Merge,
        filled: usize,
        entrants: &[Column],
        meetings: &Meetings,
        frame: &Arc<Frame>,
    ) -> Result<Overtakes, Error> {
        let order = &merge.order;
        let (plan, _) = Plan::new(&order.parameters, &order.statements, &order.yields);
        let [earlier, later] = meetings.sides.each_ref().map(|side| {
            let at_head = |place| self.take_columns(&merge.with_head(entrants, place), side);
            (0..filled).map(at_head).collect::<Vec<_>>()
        });
        let mut overtakes = Overtakes::new();
        for (first, earlier) in earlier.iter().enumerate() {
            for (second, later) in later.iter().enumerate().take(merge.places - first) {
                let verdict = self.combine(Body(order, &plan), frame, earlier, later).await?;
                overtakes.insert((first, second), verdict[0].wires(self.circuit).remove(0));
            }
        }
        Ok(overtakes)
    }
}

/// For a place of the earlier side and one of the later: in each meeting, whether the later's row comes first.
type Overtakes = BTreeMap<(usize, usize), Wire>;

impl Meetings {
    fn of(heats: &Segments) -> Self {
        let count: u32 = heats.lengths().map(|entrants| entrants * (entrants - 1) / 2).sum();
        let (mut earlier, mut later, mut views) = (Vec::new(), Vec::new(), Vec::new());
        for heat in heats.runs() {
            let (start, entrants) = (earlier.len() as u32, heat.end - heat.start);
            let meeting = |first: u32, second: u32| start + second * (second - 1) / 2 + first;
            for own in 0..entrants {
                earlier.extend(heat.start..heat.start + own);
                later.resize(earlier.len(), heat.start + own);
                views.extend((0..own).map(|rival| count + meeting(rival, own)));
                views.extend((own + 1..entrants).map(|rival| meeting(own, rival)));
            }
        }
        let rivals = heats.lengths().flat_map(|entrants| (0..entrants).map(move |_| entrants - 1));
        Self {
            sides: [earlier, later].map(|side| Route::new(heats.rows(), side)),
            rivals: Segments::new(rivals),
            views: Route::new(2 * count as usize, views),
        }
    }

    /// For each entrant's row at `place`: whether it stays there, whether it falls one place, and so on.
    ///
    /// A count is a polynomial with one term, so multiplying adds up the rivals' counts, in one layer a level.
    fn places_taken(
        &self,
        circuit: &mut Circuit,
        overtakes: &Overtakes,
        place: usize,
        places: usize,
    ) -> Number {
        let count = self.sides[0].lanes();
        let mut at_least = vec![Wire::ONE];
        at_least.extend((0..places - place).map(|other| {
            let Some(overtaken) = overtakes.get(&(place, other)) else { return Wire::ZERO };
            let behind =
                circuit.concatenate(&[(overtaken.clone(), count), (!&overtakes[&(other, place)], count)]);
            circuit.take(&behind, &self.views)
        }));
        let exactly = at_least.array_windows().map(|[so_many, more]| circuit.xor(so_many, more)).collect();
        fold(circuit, &self.rivals, exactly, multiply)
    }
}

/// Combines the lanes of each segment into one. No segment is empty.
fn fold(
    circuit: &mut Circuit,
    segments: &Segments,
    wires: Number,
    combine: fn(&mut Circuit, &[Wire], &[Wire]) -> Number,
) -> Number {
    if segments.rows() == segments.lanes() {
        return wires;
    }
    let Pairing { next, heads, paired, tails } = segments.pair_up();
    let mut take =
        |wires: &[Wire], route| wires.iter().map(|wire| circuit.take(wire, route)).collect::<Number>();
    let (kept, later) = (take(&wires, &heads), take(&wires, &tails));
    let earlier = take(&kept, &paired);
    let combined = combine(circuit, &earlier, &later);
    let changes = xor(circuit, &earlier, &combined);
    let changes: Number = changes.iter().map(|change| circuit.place(change, &paired)).collect();
    let wires = xor(circuit, &kept, &changes);
    fold(circuit, &next, wires, combine)
}

fn xor(circuit: &mut Circuit, x: &[Wire], y: &[Wire]) -> Number {
    circuit.bitwise(x, y, Circuit::xor)
}

/// The low terms of a product of polynomials over bits.
fn multiply(circuit: &mut Circuit, x: &[Wire], y: &[Wire]) -> Number {
    let term = |power: usize| {
        (0..=power).fold(Wire::ZERO, |sum, part| {
            let product = circuit.and(&x[part], &y[power - part]);
            circuit.xor(&sum, &product)
        })
    };
    (0..x.len()).map(term).collect()
}
