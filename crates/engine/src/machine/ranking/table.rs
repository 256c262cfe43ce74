//! The verdicts of every two entrants of each heat.
//!
//! They are held by *diagonals*: all the pairs that lie one row apart, those that lie two apart, and
//! so on. Routes along a diagonal keep the rows' order, so they move 64 lanes at a time.

use crate::segments::Segments;
use bulkhead_circuit::{Circuit, Number, Route, Wire};

pub struct Table {
    diagonals: Vec<Diagonal>,
}

struct Diagonal {
    /// From the entrants to each side of the pairs.
    earlier: Route,
    later: Route,
    /// Whether the later comes strictly first.
    overtakes: Wire,
}

impl Table {
    /// All entrants tie, so the earlier comes first.
    pub fn of_ties(heats: &Segments) -> Self {
        let diagonal = |distance: u32| {
            let mut earlier = Vec::new();
            let mut later = Vec::new();
            for heat in heats.runs() {
                earlier.extend(heat.start..heat.end.saturating_sub(distance));
                later.extend(heat.start + distance..heat.end);
            }
            Diagonal {
                earlier: Route::new(heats.rows(), earlier),
                later: Route::new(heats.rows(), later),
                overtakes: Wire::ZERO,
            }
        };
        Self {
            diagonals: (1..heats.longest()).map(diagonal).collect(),
        }
    }

    /// The order by rising `key`, in which this one breaks ties.
    pub fn under(&self, circuit: &mut Circuit, key: &[Wire]) -> Self {
        let pairs: usize = self.diagonals.iter().map(|it| it.later.lanes()).sum();
        let mut diagonals = Vec::with_capacity(self.diagonals.len());
        for Diagonal {
            earlier,
            later,
            overtakes,
        } in &self.diagonals
        {
            let [earlier_key, later_key] = [earlier, later].map(|side| {
                key.iter()
                    .map(|bit| circuit.take(bit, side))
                    .collect::<Number>()
            });
            // All diagonals share their exchanges, so each bears only its part of the price.
            let mut shape = circuit.shape();
            let part = u128::from(shape.exchange) * later.lanes() as u128 / pairs as u128;
            shape.exchange = part as u64;
            let compare = |circuit: &mut Circuit| circuit.less(&later_key, &earlier_key, overtakes);
            diagonals.push(Diagonal {
                earlier: earlier.clone(),
                later: later.clone(),
                overtakes: circuit.in_shape(shape, compare),
            });
        }
        Self { diagonals }
    }

    /// For each entrant, flags of which as many are set as rivals come before it.
    pub fn defeats(&self, circuit: &mut Circuit) -> Vec<Wire> {
        let mut defeats = Vec::with_capacity(self.diagonals.len());
        // The two distances add up to the largest heat, so no entrant has a rival at both.
        for (ahead, back) in self.diagonals.iter().zip(self.diagonals.iter().rev()) {
            let by_later = circuit.place(&ahead.overtakes, &ahead.earlier);
            let by_earlier = circuit.place(&!&back.overtakes, &back.later);
            defeats.push(circuit.xor(&by_later, &by_earlier));
        }
        defeats
    }
}
