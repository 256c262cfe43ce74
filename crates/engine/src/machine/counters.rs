//! Adding up the rows of every list of a batch, in carry-save form (Wallace, 1964).
//!
//! A full adder turns three bits of a column into their parity, and a carry for the next column.
//! The parity is an XOR, so it needs no exchange, and can go straight into the next adder of the
//! same layer. So each list has a running sum, which passes through all its pairs of rows, and
//! every layer halves the list. When one row is left, a single carry chain adds it to the running
//! sum.
//!
//! With wide gates, a 7:3 counter takes the running sum's bit and three pairs, and leaves two rows
//! where full adders would leave three. A list's first counter takes two pairs and the running
//! sum's next bit, and leaves one row. Counters cost ten times the adders' products. So a batch fixes
//! a number of layers, and a list uses counters only if it would not finish otherwise, and as late as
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
    /// From the pairs to each of those that a 7:3 counter takes. A list's first has no third.
    counted: [Route; 3],
    /// From the lists to those that have counters.
    counting: Route,
    /// From the counters to the first of each list, and to the others.
    first_counters: Route,
    other_counters: Route,
    /// From the next layer's rows to the two higher bits of each count. The twos of a list's first
    /// counter go to its running sum instead.
    twos: Route,
    fours: Route,
}

/// The longest list that so many layers of 7:3 counters turn into one row.
fn most_counted(layers: u32) -> u32 {
    // The last layer can divide by four, and each before it by three.
    match layers {
        0 => 1,
        _ => 3u32.saturating_pow(layers - 1).saturating_mul(4),
    }
}

/// How many 7:3 counters so many pairs need in this layer, to be one row after so many more.
fn counters_needed(pairs: u32, layers_left: u32) -> u32 {
    pairs.saturating_sub(most_counted(layers_left))
}

fn pairs_taken_by(counters: u32) -> u32 {
    (3 * counters).saturating_sub(1)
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
            adders += lists * pairs.checked_sub(pairs_taken_by(needed))? as usize;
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
    Some(shape.price(Template::AND, adders) + shape.price(Template::COUNTER, counters))
}

impl Counters {
    /// The longest list that can be compressed in so many layers.
    pub fn most_rows(shape: CostModel, layers: u32) -> u32 {
        if shape.is_wide() {
            most_counted(layers)
        } else {
            2u32.saturating_pow(layers)
        }
    }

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
            // From the top, since a column's counters may change the next one's running sum.
            for (column, bits) in rows.iter().enumerate().rev() {
                if bits.as_constant() == Some(false) {
                    continue;
                }
                let last_bits = circuit.take(bits, &layer.last_rows);
                let last_bits = circuit.place(&last_bits, &layer.finished);
                last[column] = circuit.xor(&last[column], &last_bits);
                let pairs = layer.pair_up(circuit, &mut running[column], bits);
                let added = layer.add(circuit, &pairs);
                // The next column's own counters changed only the one above it.
                let mut beyond = Wire::ZERO;
                let next = running.get_mut(column + 1).unwrap_or(&mut beyond);
                let [twos, fours] = layer.count(circuit, &pairs, next);
                // All these lie in different rows, so their XOR is just all of them.
                for (above, bits) in [(1, added), (1, twos), (2, fours)] {
                    carries[column + above] = circuit.xor(&carries[column + above], &bits);
                }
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
        let mut counted: [Vec<u32>; 3] = Default::default();
        let mut is_first = Vec::new();
        let mut twos = Vec::new();
        let mut fours = Vec::new();
        for (mut from, mut to) in pairs.runs().zip(next.runs()) {
            for counter in 0..needed(from.end - from.start) {
                is_first.push(counter == 0);
                counted[0].extend(from.next());
                counted[1].extend(from.next());
                if counter > 0 {
                    counted[2].extend(from.next());
                    twos.extend(to.next());
                }
                fours.extend(to.next());
            }
            added.extend(from);
            carries.extend(to);
        }
        let layer = Self {
            finished: Route::keeping(runs.iter().map(|run| run.len() == 1)),
            last_rows: Route::new(rows, last_rows),
            active: pairs.occupied(),
            pairs: Chains::new(&pairs),
            added: Route::new(pairs.rows(), added),
            carries: Route::new(next.rows(), carries),
            counted: counted.map(|lanes| Route::new(pairs.rows(), lanes)),
            counting: Route::keeping(pairs.lengths().map(|pairs| needed(pairs) > 0)),
            first_counters: Route::keeping(is_first.iter().copied()),
            other_counters: Route::keeping(is_first.iter().map(|is_first| !is_first)),
            fours: Route::new(next.rows(), fours),
            twos: Route::new(next.rows(), twos),
            whole: Route::new(earlier.len(), whole),
            earlier: Route::new(rows, earlier),
            later: Route::new(rows, later),
        };
        (layer, next)
    }

    /// Adds the parity of one column of the rows to that of the running sums.
    fn pair_up(&self, circuit: &mut Circuit, running: &mut Wire, bits: &Wire) -> Pairs {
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
        Pairs {
            before,
            earlier,
            later,
            differ,
        }
    }

    /// The carries of the full adders, in the next layer's rows.
    fn add(&self, circuit: &mut Circuit, pairs: &Pairs) -> Wire {
        let [differ, before, earlier] = [&pairs.differ, &pairs.before, &pairs.earlier]
            .map(|bits| circuit.take(bits, &self.added));
        let majority = circuit.pick(&differ, &before, &earlier);
        circuit.place(&majority, &self.carries)
    }

    /// What the 7:3 counters give to the next two columns. `next` is the running sums' next bit.
    fn count(&self, circuit: &mut Circuit, pairs: &Pairs, next: &mut Wire) -> [Wire; 2] {
        if self.counting.lanes() == 0 {
            return [Wire::ZERO, Wire::ZERO];
        }
        let before = circuit.take(&pairs.before, &self.counted[0]);
        let mut counted = self
            .counted
            .each_ref()
            .map(|pair| [&pairs.earlier, &pairs.later].map(|bits| circuit.take(bits, pair)));
        // A bit of the next column counts as a pair of equal bits in this one.
        let taken = circuit.take(next, &self.counting);
        let doubled = circuit.place(&taken, &self.first_counters);
        for bits in &mut counted[2] {
            let others = circuit.place(bits, &self.other_counters);
            *bits = circuit.xor(&others, &doubled);
        }
        let [twos, fours] = circuit.count_seven(&before, &counted);

        let returned = circuit.take(&twos, &self.first_counters);
        let change = circuit.xor(&taken, &returned);
        let change = circuit.place(&change, &self.counting);
        *next = circuit.xor(next, &change);
        let twos = circuit.take(&twos, &self.other_counters);
        [
            circuit.place(&twos, &self.twos),
            circuit.place(&fours, &self.fours),
        ]
    }
}

/// One column of a layer's pairs of rows.
struct Pairs {
    /// The running sum's bit as it enters the pair.
    before: Wire,
    earlier: Wire,
    later: Wire,
    differ: Wire,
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

/// The XOR of the lanes of each run, as the difference of two XORs from the very first lane. No run
/// may be empty.
pub struct RunSums {
    /// From the rows to the last of each run.
    ends: Route,
    /// From the runs to all but the last, and to all but the first.
    before: Route,
    after: Route,
}

impl RunSums {
    pub fn of(runs: &Segments) -> Self {
        let count = runs.lanes() as u32;
        Self {
            ends: Route::new(runs.rows(), runs.runs().map(|run| run.end - 1).collect()),
            before: Route::new(runs.lanes(), (0..count.saturating_sub(1)).collect()),
            after: Route::new(runs.lanes(), (1..count).collect()),
        }
    }

    pub fn xor(&self, circuit: &mut Circuit, wire: &Wire) -> Wire {
        let running = circuit.running_parity(wire, self.ends.sources());
        let at_ends = circuit.take(&running, &self.ends);
        let at_earlier_ends = circuit.take(&at_ends, &self.before);
        let at_starts = circuit.place(&at_earlier_ends, &self.after);
        circuit.xor(&at_ends, &at_starts)
    }
}
