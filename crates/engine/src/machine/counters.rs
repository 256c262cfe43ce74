//! Adding up the rows of every list of a batch, in carry-save form (Wallace, 1964).
//!
//! A full adder turns three bits of a column into their parity, and a carry for the next column. The parity is an
//! XOR, so it needs no exchange, and can go straight into the next adder of the same layer. So each list has a
//! running sum, which passes through all its pairs of rows, and every layer halves the list. When one row is left,
//! a single carry chain adds it to the running sum.

use crate::segments::Segments;
use bulkhead_circuit::{Circuit, Number, Route, Wire, resize};
use std::ops::Range;

/// Which rows meet in which layer. It follows from the lists' lengths alone, and serves any number of sums.
pub struct Counters {
    layers: Vec<Layer>,
}

struct Layer {
    /// From the lists to those that have one row left, and from the rows to that one.
    finished: Route,
    last_rows: Route,
    /// From the lists to those that have more.
    active: Route,
    /// The pairs of each active list.
    pairs: Chains,
    /// From the rows to the earlier of each pair.
    earlier: Route,
    /// From the rows to the later of each pair that has one, and from the pairs to those.
    later: Route,
    whole: Route,
}

impl Counters {
    /// For lists that are these runs of so many rows.
    pub fn new(mut runs: Vec<Range<u32>>, mut rows: usize) -> Self {
        let mut layers = Vec::new();
        while runs.iter().any(|run| !run.is_empty()) {
            let (layer, next) = Layer::new(&runs, rows);
            layers.push(layer);
            runs = next.runs().collect();
            rows = next.rows();
        }
        Self { layers }
    }

    /// How many exchanges it takes. The last layer only takes out the finished lists.
    pub fn depth(&self) -> u32 {
        self.layers.len().saturating_sub(1) as u32
    }

    /// For each bit of a row.
    pub fn ands(&self) -> u64 {
        self.layers.iter().map(|layer| layer.earlier.lanes() as u64).sum()
    }

    /// Two numbers for each list, whose sum is that of its `start` and its rows. They are as wide as `start`, and wrap.
    pub fn compress(&self, circuit: &mut Circuit, start: &[Wire], rows: &[Wire]) -> [Number; 2] {
        let mut running = start.to_vec();
        let mut last = vec![Wire::ZERO; start.len()];
        let mut rows = resize(rows, start.len(), false);
        for layer in &self.layers {
            let mut carries = vec![Wire::ZERO; start.len() + 1];
            for (column, bits) in rows.iter().enumerate() {
                if bits.as_constant() == Some(false) {
                    continue;
                }
                let last_bits = circuit.take(bits, &layer.last_rows);
                let last_bits = circuit.place(&last_bits, &layer.finished);
                last[column] = circuit.xor(&last[column], &last_bits);
                carries[column + 1] = layer.count(circuit, &mut running[column], bits);
            }
            rows = resize(&carries, start.len(), false);
        }
        [running, last]
    }
}

impl Layer {
    /// Also returns the shape of the carries, which are the next layer's rows.
    fn new(runs: &[Range<u32>], rows: usize) -> (Self, Segments) {
        let mut last_rows = Vec::new();
        let mut pair_counts = Vec::with_capacity(runs.len());
        let mut earlier = Vec::with_capacity(rows / 2);
        let mut later = Vec::with_capacity(rows / 2);
        let mut whole = Vec::with_capacity(rows / 2);
        for run in runs {
            if run.len() == 1 {
                last_rows.push(run.start);
                pair_counts.push(0);
                continue;
            }
            for row in run.clone().step_by(2) {
                if row + 1 < run.end {
                    whole.push(earlier.len() as u32);
                    later.push(row + 1);
                }
                earlier.push(row);
            }
            pair_counts.push(run.len().div_ceil(2) as u32);
        }
        let next = Segments::new(pair_counts);
        let layer = Self {
            finished: Route::keeping(runs.iter().map(|run| run.len() == 1)),
            last_rows: Route::new(rows, last_rows),
            active: next.occupied(),
            pairs: Chains::new(&next),
            whole: Route::new(earlier.len(), whole),
            earlier: Route::new(rows, earlier),
            later: Route::new(rows, later),
        };
        (layer, next)
    }

    /// Adds one column of the rows to that of the running sums, and returns the carries.
    fn count(&self, circuit: &mut Circuit, running: &mut Wire, bits: &Wire) -> Wire {
        if self.active.lanes() == 0 {
            return Wire::ZERO;
        }
        let earlier = circuit.take(bits, &self.earlier);
        let later = circuit.take(bits, &self.later);
        let later = circuit.place(&later, &self.whole);
        let differ = circuit.xor(&earlier, &later);

        let start = circuit.take(running, &self.active);
        let before = self.pairs.parities_before(circuit, &start, &differ);
        let after = circuit.xor(&before, &differ);
        let end = circuit.take(&after, &self.pairs.lasts);
        let change = circuit.xor(&start, &end);
        let change = circuit.place(&change, &self.active);
        *running = circuit.xor(running, &change);

        // The majority of three bits.
        circuit.pick(&differ, &before, &earlier)
    }
}

/// The lists that are not empty, as chains along which a parity runs.
pub struct Chains {
    /// From the rows to the first and the last of each chain.
    firsts: Route,
    lasts: Route,
    /// From the chains to the rows.
    owners: Route,
}

impl Chains {
    pub fn new(lists: &Segments) -> Self {
        let chains = Segments::new(lists.lengths().filter(|&length| length > 0));
        Self {
            firsts: Route::new(chains.rows(), chains.runs().map(|run| run.start).collect()),
            lasts: Route::new(chains.rows(), chains.runs().map(|run| run.end - 1).collect()),
            owners: chains.owners().clone(),
        }
    }

    /// For each row, the XOR of its chain's `start` and the bits of the rows before it. It takes no exchange.
    pub fn parities_before(&self, circuit: &mut Circuit, start: &Wire, bits: &Wire) -> Wire {
        let inclusive = circuit.running_parity(bits, self.owners.lanes());
        let exclusive = circuit.xor(&inclusive, bits);
        // That ran through all the chains, so take out what the earlier ones gave.
        let inherited = circuit.take(&exclusive, &self.firsts);
        let correction = circuit.xor(&inherited, start);
        let correction = circuit.take(&correction, &self.owners);
        circuit.xor(&exclusive, &correction)
    }
}
