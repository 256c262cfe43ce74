//! Counting the flags of long lists, two bits in an exchange.
//!
//! The low bits of every row's count so far ripple, one in a layer. But bit k of that count changes
//! at most once in 2ᵏ rows. So a *block* of so many rows is one item, set if that bit changes in it, and
//! the higher bits are a count of those. Among few items, the twos and the fours can be had in one
//! layer: they are the symmetric polynomials e₂ and e₄, and e₄ is the sum of the products of every
//! two of the carries into the twos. Each such *leap* leaves a quarter of the blocks. One last layer
//! takes the bits from the ends of the blocks to the rows between.
//!
//! So 2,000 flags are counted in 7 layers, and every row has its count in 8, where rippling takes 10.

use super::counters::Chains;
use crate::segments::Segments;
use bulkhead_circuit::{Circuit, Cost, CostModel, Number, Route, Wire};
use bulkhead_mpc_core::Template;

/// Bounds a leap's memory, which grows as the square of a list's blocks.
const PAIRS_A_ROW_MAX: usize = 8;

/// How the flags of some lists are counted.
#[derive(Clone, Copy)]
pub struct Counting {
    /// So many bits above the lowest ripple, and the first blocks have two to this power of rows.
    rippled: u32,
    leaps: u32,
    /// Of the totals. Running counts take one more layer.
    pub cost: Cost,
}

/// Two bits of the counts at the ends of some blocks.
struct Leap {
    /// Each list's blocks, and each block's rows.
    lists: Segments,
    blocks: Segments,
    /// The top bit so far, and the two new ones.
    bits: [Bit; 3],
}

/// One bit of a running count, in each block.
struct Bit {
    after: Wire,
    /// Whether it differs from the bit before the block.
    change: Wire,
}

/// How many bits the count of the longest list can have.
pub fn count_bits(lists: &Segments) -> u32 {
    u32::BITS - lists.longest().leading_zeros()
}

impl Counting {
    /// `None` without wide gates, or if the lists are too short for a leap.
    pub fn cheapest(shape: CostModel, lists: &Segments) -> Option<Self> {
        let higher_bits = count_bits(lists).saturating_sub(1);
        let with_leaps = |leaps: u32| {
            let rippled = higher_bits - 2 * leaps;
            let blocks = lists
                .lengths()
                .map(|rows| rows.div_ceil(1 << rippled) as usize);
            let pairs: usize = blocks.map(|blocks| blocks * blocks / 2).sum();
            // Each further leap has a sixteenth of the pairs, and is left out.
            let work = shape.price(Template::AND, rippled as usize * lists.rows())
                + shape.price(Template::symmetric(4), pairs);
            let layers = rippled + leaps;
            let cost = Cost { layers, work };
            (pairs <= PAIRS_A_ROW_MAX * lists.rows()).then_some(Self {
                rippled,
                leaps,
                cost,
            })
        };
        let plans = (1..=higher_bits / 2)
            .filter(|_| shape.is_wide())
            .map_while(with_leaps);
        plans.min_by_key(|plan| shape.total(plan.cost))
    }

    /// For each list, how many of its flags are set.
    pub fn totals(self, circuit: &mut Circuit, lists: &Segments, flags: &Wire) -> Number {
        let (low_bits, leaps) = self.count(circuit, lists, flags);
        let mut total = at_last_rows(circuit, lists, low_bits.iter());
        for leap in &leaps {
            let bits = leap.bits[1..].iter().map(|bit| &bit.after);
            total.extend(at_last_rows(circuit, &leap.lists, bits));
        }
        total
    }

    /// For each row, how many flags of its list are set up to and including its own.
    pub fn running(self, circuit: &mut Circuit, lists: &Segments, flags: &Wire) -> Number {
        let (mut count, leaps) = self.count(circuit, lists, flags);
        for Leap { blocks, bits, .. } in leaps {
            // The top bit so far changes once in a block at most, and the higher ones only with it.
            let at_end = circuit.take(&bits[0].after, blocks.owners());
            let will_change = circuit.xor(&count[count.len() - 1], &at_end);
            for bit in &bits[1..] {
                let after = circuit.take(&bit.after, blocks.owners());
                let change = circuit.take(&bit.change, blocks.owners());
                let still_to_come = circuit.and(&will_change, &change);
                count.push(circuit.xor(&after, &still_to_come));
            }
        }
        count
    }

    /// The bits of the running counts that ripple, and the leaps above them.
    fn count(self, circuit: &mut Circuit, lists: &Segments, flags: &Wire) -> (Number, Vec<Leap>) {
        let chains = Chains::new(lists);
        let mut low_bits = Number::new();
        // Where the latest bit changes.
        let mut changes = flags.clone();
        for bit in 0..=self.rippled {
            let before = chains.parities_before(circuit, &Wire::ZERO, &changes);
            low_bits.push(circuit.xor(&before, &changes));
            if bit < self.rippled {
                changes = circuit.and(&before, &changes);
            }
        }
        let mut leaps: Vec<Leap> = Vec::new();
        for leap in 0..self.leaps {
            let (of_lists, blocks) = lists.cut_from_the_front(1 << (self.rippled + 2 * leap));
            let items = match leaps.last() {
                None => Chains::new(&blocks).parities(circuit, &changes),
                Some(last) => {
                    let (_, fours) = last.lists.cut_from_the_front(4);
                    Chains::new(&fours).parities(circuit, &last.bits[2].change)
                }
            };
            let bits = three_bits(circuit, &of_lists, &items);
            leaps.push(Leap {
                lists: of_lists,
                blocks,
                bits,
            });
        }
        (low_bits, leaps)
    }
}

/// The lowest bits of the running counts of some items, in one layer.
fn three_bits(circuit: &mut Circuit, lists: &Segments, items: &Wire) -> [Bit; 3] {
    let chains = Chains::new(lists);
    let odd_before = chains.parities_before(circuit, &Wire::ZERO, items);
    let twos_change = circuit.and(items, &odd_before);

    // For each item, a pair with each earlier one of its list.
    let pairs = Segments::new(lists.lengths().flat_map(|length| 0..length));
    let mut earlier = Vec::with_capacity(pairs.rows());
    for run in lists.runs() {
        for later in run.clone() {
            earlier.extend(run.start..later);
        }
    }
    let mut factors = Vec::new();
    for side in [&Route::new(lists.rows(), earlier), pairs.owners()] {
        factors.extend([items, &odd_before].map(|factor| circuit.take(factor, side)));
    }
    let both_carry = circuit.symmetric(&factors).remove(4);
    let fours_change = Chains::new(&pairs).parities(circuit, &both_carry);
    let fours_change = circuit.place(&fours_change, &pairs.occupied());

    let with_bit = |change: Wire| {
        let before = chains.parities_before(circuit, &Wire::ZERO, &change);
        let after = circuit.xor(&before, &change);
        Bit { after, change }
    };
    [items.clone(), twos_change, fours_change].map(with_bit)
}

/// Each bit in the last row of each list, or zero if it has none.
fn at_last_rows<'a>(
    circuit: &mut Circuit,
    lists: &Segments,
    bits: impl Iterator<Item = &'a Wire>,
) -> Number {
    let lasts = lists.runs().filter_map(|mut run| run.next_back());
    let lasts = Route::new(lists.rows(), lasts.collect());
    let occupied = lists.occupied();
    bits.map(|bit| {
        let last = circuit.take(bit, &lasts);
        circuit.place(&last, &occupied)
    })
    .collect()
}
