//! Several levels of a tournament at once, where layers are dear.
//!
//! A reduction that [merges](Merge) need not go pair by pair. In a *heat*, every entrant is
//! compared with every other in the same layers. How many come before a row says which place it
//! takes, and one more layer puts it there. With wide gates, 22 entrants take 4 exchanges in place
//! of 15, for 231 comparisons in place of 21.

mod merge;
mod stages;

pub use merge::Merge;

use super::{Body, Machine, frame::Frame, plan::Plan, trees::pair_frame};
use crate::{Error, column::Column, segments::Segments};
use bulkhead_circuit::{Circuit, Number, Route, Wire};
use bulkhead_mpc_core::MpcBackend;
use stages::{Heats, Stage};
use std::{collections::BTreeMap, sync::Arc};

/// Every two entrants of each heat.
struct Meetings {
    /// From the entrants to the meetings.
    sides: [Route; 2],
    /// For the first rival of each entrant, the second, and so on.
    rivals: Vec<Rival>,
}

struct Rival {
    /// From the entrants to those that have such a rival.
    entrants: Route,
    /// To those, from the meetings as the earlier side sees them and then as the later does.
    views: Route,
}

/// For a place of the earlier side and one of the later: in each meeting, whether the later's row
/// comes first.
type Overtakes = BTreeMap<(usize, usize), Wire>;

impl<J: MpcBackend> Machine<'_, J> {
    /// Leaves one row of each list, and returns the shape that those have.
    pub(super) async fn play_tournament(
        &mut self,
        merge: &Merge,
        body: Body<'_>,
        mut segments: Arc<Segments>,
        rows: &mut Vec<Column>,
        frame: &Arc<Frame>,
    ) -> Result<Arc<Segments>, Error> {
        // How many places of an array can hold a row so far.
        let mut filled = 1;
        while segments.longest() > 1 {
            match merge.next_stage(&segments, rows, filled, self.circuit, self.bids) {
                Stage::Pairs => {
                    segments = self.play_pairs(body, &segments, rows, frame).await?;
                    filled = merge.places.min(2 * filled);
                }
                Stage::Heats(heats) => {
                    segments = self
                        .play_heats(merge, heats, filled, &segments, rows, frame)
                        .await?;
                    filled = merge.places;
                }
            }
        }
        Ok(segments)
    }

    /// Leaves one row for each heat, and returns the shape that they have.
    async fn play_heats(
        &mut self,
        merge: &Merge,
        plan: Heats,
        filled: usize,
        segments: &Arc<Segments>,
        rows: &mut Vec<Column>,
        frame: &Arc<Frame>,
    ) -> Result<Arc<Segments>, Error> {
        let (next, groups) = segments.cut(|length| plan.size(length));
        let contested = Route::keeping(groups.lengths().map(|length| length > 1));
        let (heats, entered) = groups.take(&contested);
        let entrants = self.take_columns(rows, &entered);
        let meetings = Meetings::of(&heats);

        let frame = pair_frame(frame, segments, &entered.then(&meetings.sides[0]));
        // Meetings are not the program's rows, and `stages` bounds them by itself.
        let most_rows = self.effects.most_rows;
        let overtakes = self
            .compare(merge, filled, &entrants, &meetings, &frame)
            .await?;
        self.effects.most_rows = most_rows;
        let mut falls = Vec::new();
        for place in 0..filled {
            falls.push(meetings.falls(self.circuit, &overtakes, place, merge.places - place));
        }

        // One row at most lands in each place of a heat, so the XOR of all that are kept for it is
        // that row.
        let sums = RunSums::of(&heats);
        let mut merged = entrants.clone();
        for field in &merge.fields {
            for (place, &column) in field.iter().enumerate() {
                let scalar = entrants[column].scalar;
                let mut landed = bulkhead_circuit::constant(0, scalar.bits() as usize);
                for (from, falls) in falls.iter().enumerate().take(place + 1) {
                    let wires = entrants[field[from]].wires(self.circuit);
                    for way in &falls[place - from] {
                        let kept = self.circuit.keep(way, &wires);
                        landed = self.circuit.bitwise(&landed, &kept, Circuit::xor);
                    }
                }
                let wires: Number = landed
                    .iter()
                    .map(|wire| sums.xor(self.circuit, wire))
                    .collect();
                merged[column] = Column::from_wires(scalar, heats.lanes(), wires);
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
                let verdict = self
                    .combine(Body(order, &plan), frame, earlier, later)
                    .await?;
                overtakes.insert((first, second), verdict[0].wires(self.circuit).remove(0));
            }
        }
        Ok(overtakes)
    }
}

impl Meetings {
    fn of(heats: &Segments) -> Self {
        let count: u32 = heats
            .lengths()
            .map(|entrants| entrants * (entrants - 1) / 2)
            .sum();
        let mut earlier = Vec::with_capacity(count as usize);
        let mut later = Vec::with_capacity(count as usize);
        let mut rivals = vec![(Vec::new(), Vec::new()); heats.longest().saturating_sub(1) as usize];
        for heat in heats.runs() {
            let first_meeting = earlier.len() as u32;
            let meeting =
                |first: u32, second: u32| first_meeting + second * (second - 1) / 2 + first;
            let size = heat.end - heat.start;
            for own in 0..size {
                earlier.extend(heat.start..heat.start + own);
                later.resize(earlier.len(), heat.start + own);
                let others = (0..size).filter(|&other| other != own);
                for (other, (entrants, views)) in others.zip(&mut rivals) {
                    entrants.push(heat.start + own);
                    let view = if other < own {
                        count + meeting(other, own)
                    } else {
                        meeting(own, other)
                    };
                    views.push(view);
                }
            }
        }
        let rival = |(entrants, views)| Rival {
            entrants: Route::new(heats.rows(), entrants),
            views: Route::sparse(2 * count as usize, views),
        };
        Self {
            sides: [earlier, later].map(|side| Route::new(heats.rows(), side)),
            rivals: rivals.into_iter().map(rival).collect(),
        }
    }

    /// For each entrant's row at `place`: the ways in which it stays there, those in which it falls
    /// one place, and so on, for so many `distances`. Each way is a flag, and no two hold at once.
    fn falls(
        &self,
        circuit: &mut Circuit,
        overtakes: &Overtakes,
        place: usize,
        distances: usize,
    ) -> Vec<Vec<Wire>> {
        // For each place of the rivals: whether exactly none of their rows there come first,
        // exactly one, and so on.
        let mut counts = Vec::new();
        for rival_place in 0..distances {
            let Some(overtaken) = overtakes.get(&(place, rival_place)) else {
                break;
            };
            let meetings = self.sides[0].lanes();
            let overtaking = !&overtakes[&(rival_place, place)];
            let behind =
                circuit.concatenate(&[(overtaken.clone(), meetings), (overtaking, meetings)]);
            let mut flags = Vec::new();
            for rival in &self.rivals {
                let flag = circuit.take(&behind, &rival.views);
                flags.push(circuit.place(&flag, &rival.entrants));
            }
            // A rival's row comes first only if those before it in its array do, which bounds how
            // many can.
            let most = (distances - 1) / (rival_place + 1);
            counts.push(circuit.exactly(&flags, most + 1));
        }
        let mut falls = Vec::new();
        for distance in 0..distances {
            let ways = ways_to_fall(&counts, distance, distance);
            falls.push(ways.iter().map(|flags| circuit.all(flags)).collect());
        }
        falls
    }
}

/// The ways in which exactly `distance` rows come first, each as the flags that must all hold. No
/// more than `most` are at the first place of `counts`, and no more at any place than at the one
/// before.
fn ways_to_fall(counts: &[Vec<Wire>], distance: usize, most: usize) -> Vec<Vec<Wire>> {
    let Some((exactly, later_places)) = counts.split_first() else {
        return if distance == 0 {
            vec![Vec::new()]
        } else {
            Vec::new()
        };
    };
    if distance == 0 {
        return vec![vec![exactly[0].clone()]];
    }
    let mut ways = Vec::new();
    let most_here = distance.min(most);
    for (here, flag) in exactly.iter().enumerate().take(most_here + 1).skip(1) {
        for mut way in ways_to_fall(later_places, distance - here, here) {
            way.push(flag.clone());
            ways.push(way);
        }
    }
    ways
}

/// The XOR of the lanes of each heat, as the difference of two XORs from the very first lane.
struct RunSums {
    /// From the entrants to the last of each heat.
    ends: Route,
    /// From the heats to all but the last, and to all but the first.
    before: Route,
    after: Route,
}

impl RunSums {
    fn of(heats: &Segments) -> Self {
        let count = heats.lanes() as u32;
        Self {
            ends: Route::new(heats.rows(), heats.runs().map(|run| run.end - 1).collect()),
            before: Route::new(heats.lanes(), (0..count.saturating_sub(1)).collect()),
            after: Route::new(heats.lanes(), (1..count).collect()),
        }
    }

    fn xor(&self, circuit: &mut Circuit, wire: &Wire) -> Wire {
        let running = circuit.running_parity(wire, self.ends.sources());
        let at_ends = circuit.take(&running, &self.ends);
        let at_earlier_ends = circuit.take(&at_ends, &self.before);
        let at_starts = circuit.place(&at_earlier_ends, &self.after);
        circuit.xor(&at_ends, &at_starts)
    }
}
