//! Adding up the rows of every list of a batch, in carry-save form (Wallace, 1964).
//!
//! A full adder turns three bits of a column into their parity, and a carry for the next column.
//! The parity is an XOR, so it needs no exchange, and can go straight into the next adder of the
//! same layer. So each list has a running sum, which passes through all its pairs of rows, and
//! every layer halves the list. When one row is left, a single carry chain adds it to the running
//! sum.
//!
//! With wide gates, a 7:3 counter takes the running sum's bit and three pairs, and leaves two rows
//! where full adders would leave three. It costs forty times their products. So a batch fixes a
//! number of layers, and a list uses counters only if it would not finish otherwise, and as late as
//! it can, when it has the fewest rows.

use crate::segments::Segments;
use bulkhead_circuit::{Circuit, Cost, CostModel, Number, Route, Wire, resize};
use bulkhead_mpc_core::Template;
use std::{collections::BTreeMap, ops::Range};

/// Which rows meet in which layer. It follows from the lists' lengths alone, and serves any number
/// of sums.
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
    /// From the pairs to those that go through full adders, and from the next layer's rows to their
    /// carries.
    added: Route,
    carries: Route,
    /// From the pairs to each of the three that a 7:3 counter takes.
    counted: [Route; 3],
    /// From the next layer's rows to the two higher bits of each count.
    twos: Route,
    fours: Route,
}

/// How many 7:3 counters so many pairs need in this layer, to be one row after so many more.
fn counters_needed(pairs: u32, layers_left: u32) -> u32 {
    // The last layer halves, and each before it can divide by three.
    let most_rows = match layers_left {
        0 => 1,
        _ => 3u32.saturating_pow(layers_left - 1).saturating_mul(2),
    };
    pairs.saturating_sub(most_rows)
}

/// What so many layers cost for one column. `None` if they are too few for the longest list.
fn cost_of_layers(
    shape: CostModel,
    lists_by_length: &BTreeMap<u32, usize>,
    layers: u32,
) -> Option<u64> {
    let mut adders = 0;
    let mut counters = 0;
    for (&length, &lists) in lists_by_length {
        let mut rows = length;
        for layers_left in (0..layers).rev() {
            if rows <= 1 {
                break;
            }
            let pairs = rows.div_ceil(2);
            let needed = counters_needed(pairs, layers_left);
            adders += lists * pairs.checked_sub(3 * needed)? as usize;
            counters += lists * needed as usize;
            rows = pairs - needed;
        }
        if rows > 1 {
            return None;
        }
    }
    if counters > 0 && !shape.is_wide() {
        return None;
    }
    Some(shape.price(Template::AND, adders) + shape.price(Template::symmetric(7), counters))
}

impl Counters {
    /// The cheapest way to compress lists of these lengths, with so many columns in all.
    pub fn cheapest(shape: CostModel, lengths: impl Iterator<Item = u32>, columns: usize) -> Cost {
        let mut lists_by_length = BTreeMap::new();
        let mut longest = 0;
        for length in lengths {
            *lists_by_length.entry(length).or_insert(0) += 1;
            longest = longest.max(length);
        }
        let cost = |layers: u32| {
            let work = cost_of_layers(shape, &lists_by_length, layers)?;
            Some(Cost {
                layers,
                work: work.saturating_mul(columns as u64),
            })
        };
        let halvings = longest.next_power_of_two().ilog2();
        let costs = (0..=halvings).filter_map(cost);
        costs
            .min_by_key(|&cost| shape.total(cost))
            .expect("halving alone finishes every list")
    }

    /// For lists that are these runs of so many rows, in as many layers as [`Self::cheapest`] gave.
    pub fn new(mut runs: Vec<Range<u32>>, mut rows: usize, depth: u32) -> Self {
        let mut layers = Vec::new();
        // One more layer only takes out the lists that finish last.
        for layers_left in (0..=depth).rev() {
            let (layer, next) = Layer::new(&runs, rows, layers_left.saturating_sub(1));
            layers.push(layer);
            runs = next.runs().collect();
            rows = next.rows();
        }
        assert_eq!(rows, 0, "every list has finished");
        Self { layers }
    }

    /// Two numbers for each list, whose sum is that of its `start` and its rows. They are as wide
    /// as `start`, and wrap.
    pub fn compress(&self, circuit: &mut Circuit, start: &[Wire], rows: &[Wire]) -> [Number; 2] {
        let mut running = start.to_vec();
        let mut last = vec![Wire::ZERO; start.len()];
        let mut rows = resize(rows, start.len(), false);
        for layer in &self.layers {
            let mut carries = vec![Wire::ZERO; start.len() + 2];
            for (column, bits) in rows.iter().enumerate() {
                if bits.as_constant() == Some(false) {
                    continue;
                }
                let last_bits = circuit.take(bits, &layer.last_rows);
                let last_bits = circuit.place(&last_bits, &layer.finished);
                last[column] = circuit.xor(&last[column], &last_bits);
                let [twos, fours] = layer.count(circuit, &mut running[column], bits);
                // These two lie in different rows, so their XOR is just both of them.
                carries[column + 1] = circuit.xor(&carries[column + 1], &twos);
                carries[column + 2] = fours;
            }
            rows = resize(&carries, start.len(), false);
        }
        [running, last]
    }
}

impl Layer {
    /// Also returns the shape of the carries, which are the next layer's rows.
    fn new(runs: &[Range<u32>], rows: usize, layers_left: u32) -> (Self, Segments) {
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
        let pairs = Segments::new(pair_counts);

        // A list's counters take its first pairs, and give its first rows.
        let needed = |pairs: u32| counters_needed(pairs, layers_left);
        let next = Segments::new(pairs.lengths().map(|pairs| pairs - needed(pairs)));
        let mut added = Vec::with_capacity(pairs.rows());
        let mut carries = Vec::with_capacity(pairs.rows());
        let mut counted = Vec::new();
        let mut twos = Vec::new();
        for (from, to) in pairs.runs().zip(next.runs()) {
            let counters = needed(from.end - from.start);
            counted.extend((0..counters).map(|counter| from.start + 3 * counter));
            twos.extend((0..counters).map(|counter| to.start + 2 * counter));
            added.extend(from.start + 3 * counters..from.end);
            carries.extend(to.start + 2 * counters..to.end);
        }
        let shifted = |lanes: &[u32], by: u32| lanes.iter().map(|lane| lane + by).collect();
        let layer = Self {
            finished: Route::keeping(runs.iter().map(|run| run.len() == 1)),
            last_rows: Route::new(rows, last_rows),
            active: pairs.occupied(),
            pairs: Chains::new(&pairs),
            added: Route::new(pairs.rows(), added),
            carries: Route::new(next.rows(), carries),
            counted: [0, 1, 2].map(|place| Route::new(pairs.rows(), shifted(&counted, place))),
            fours: Route::new(next.rows(), shifted(&twos, 1)),
            twos: Route::new(next.rows(), twos),
            whole: Route::new(earlier.len(), whole),
            earlier: Route::new(rows, earlier),
            later: Route::new(rows, later),
        };
        (layer, next)
    }

    /// Adds one column of the rows to that of the running sums, and returns what it gives to the
    /// next two columns.
    fn count(&self, circuit: &mut Circuit, running: &mut Wire, bits: &Wire) -> [Wire; 2] {
        if self.active.lanes() == 0 {
            return [Wire::ZERO, Wire::ZERO];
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

        let mut seven = vec![circuit.take(&before, &self.counted[0])];
        for pair in &self.counted {
            seven.extend([circuit.take(&earlier, pair), circuit.take(&later, pair)]);
        }
        // Bit i of a count is the symmetric polynomial of degree 2ⁱ (Lucas).
        let polynomials = circuit.symmetric(&seven);
        let twos = circuit.place(&polynomials[2], &self.twos);
        let fours = circuit.place(&polynomials[4], &self.fours);

        let [differ, before, earlier] =
            [differ, before, earlier].map(|bits| circuit.take(&bits, &self.added));
        let majority = circuit.pick(&differ, &before, &earlier);
        let carries = circuit.place(&majority, &self.carries);
        [circuit.xor(&carries, &twos), fours]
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
        let firsts = chains.runs().map(|run| run.start).collect();
        let lasts = chains.runs().map(|run| run.end - 1).collect();
        Self {
            firsts: Route::new(chains.rows(), firsts),
            lasts: Route::new(chains.rows(), lasts),
            owners: chains.owners().clone(),
        }
    }

    /// For each chain, the XOR of its bits.
    pub fn parities(&self, circuit: &mut Circuit, bits: &Wire) -> Wire {
        let before = self.parities_before(circuit, &Wire::ZERO, bits);
        let after = circuit.xor(&before, bits);
        circuit.take(&after, &self.lasts)
    }

    /// For each row, the XOR of its chain's `start` and the bits of the rows before it. It takes no
    /// exchange.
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
