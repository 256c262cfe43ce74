//! Comparators that work from the highest bit down, so that the steps of a sorting network overlap.
//!
//! A bit of the smaller of two keys follows from that bit and the higher ones alone. So the next step
//! can compare the high bits while this one is still at the low ones. S steps on keys of W bits then
//! take W + 2S layers, or W + S, where whole comparisons take four to eight for each step.

use super::BITS_AT_ONCE_MAX;
use crate::segments::Segments;
use bulkhead_circuit::{Circuit, Cost, CostModel, Number, PENDING_ANDS, PENDING_GATES, Wire};
use bulkhead_mpc_core::Template;

/// Of every kind, in one step of a sort.
const GATES_A_WIRE: usize = 12;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pipeline {
    /// Three ANDs for a bit.
    TwoLayersAStep,
    /// One of them has three inputs.
    OneLayerAStep,
}

impl Pipeline {
    /// For rows of these wires, of which the first are the key. `None` if whole comparisons cost less.
    pub fn cheapest(
        shape: CostModel,
        lists: &Segments,
        wires: &[Wire],
        key_width: usize,
    ) -> Option<Self> {
        // On narrow gates, a sort must keep to the ANDs that its `Price` allows.
        if !shape.is_wide() || key_width > BITS_AT_ONCE_MAX {
            return None;
        }
        let varies = |wire: &&Wire| wire.as_constant().is_none();
        let bits = wires[..key_width].iter().filter(varies).count();
        let mut whole = 0;
        let mut steps = 0;
        let mut compared_bits = 0;
        // The n-th merge has n steps, in the lists that are not in order yet.
        for merge in 1..=lists.levels() {
            let merging = lists.lengths().filter(|&rows| rows > 1 << (merge - 1));
            let pairs = merging.sum::<u32>() as usize / 2;
            let step = shape.comparison(bits, pairs, 0) + shape.keeping(1, bits, pairs);
            whole += u128::from(merge) * shape.total(step);
            steps += merge;
            compared_bits += merge as usize * pairs * bits;
        }
        // Whenever too many gates have piled up, all of them run, and the pipeline must fill again.
        let piles = steps as usize * wires.len() * GATES_A_WIRE / PENDING_GATES
            + 3 * compared_bits / PENDING_ANDS as usize;
        let filling = (bits * (1 + piles)) as u32;
        let total = |layers_a_step: u32, widest: Template| {
            shape.total(Cost {
                layers: filling + layers_a_step * steps,
                work: shape.price(Template::AND, 2 * compared_bits)
                    + shape.price(widest, compared_bits),
            })
        };
        let forms = [
            (whole, None),
            (total(2, Template::AND), Some(Self::TwoLayersAStep)),
            (total(1, Template::symmetric(3)), Some(Self::OneLayerAStep)),
        ];
        forms.into_iter().min_by_key(|&(total, _)| total)?.1
    }

    /// Whether `low` is above `high`, and the bits in which the two change if they are put in order.
    /// Where they are equal, the flag may be either: no program can tell such rows apart.
    pub fn compare(self, circuit: &mut Circuit, low: &[Wire], high: &[Wire]) -> (Wire, Number) {
        let mut is_tied = Wire::ONE;
        let mut swap = Wire::ZERO;
        let mut changes = vec![Wire::ZERO; low.len()];
        for ((low, high), change) in low.iter().zip(high).zip(&mut changes).rev() {
            let differs = circuit.xor(low, high);
            if differs.as_constant() == Some(false) {
                continue;
            }
            // The flag becomes the bit of `low` at the first difference.
            let correction = circuit.xor(low, &swap);
            let factors = [&is_tied, &differs, &correction].map(Wire::clone);
            // A loop around the sort may have gone over to narrow gates.
            let hurries = self == Self::OneLayerAStep && circuit.shape().is_wide();
            if hurries && factors.iter().all(Wire::is_shared) {
                let decided_here = circuit.symmetric(&factors).remove(3);
                let decided_above = circuit.and(&differs, &swap);
                *change = circuit.xor(&decided_above, &decided_here);
                swap = circuit.xor(&swap, &decided_here);
            } else {
                let while_tied = circuit.and(&is_tied, &correction);
                swap = circuit.xor(&swap, &while_tied);
                *change = circuit.and(&differs, &swap);
            }
            is_tied = circuit.and(&is_tied, &!&differs);
        }
        (swap, changes)
    }
}

/// Where a wire of a row is found among those that are sorted.
pub struct Source {
    place: usize,
    is_inverted: bool,
}

impl Source {
    pub fn read(&self, wires: &[Wire]) -> Wire {
        let wire = &wires[self.place];
        if self.is_inverted {
            !wire
        } else {
            wire.clone()
        }
    }
}

/// Drops the wires after the key that repeat one of the key's, which would be swapped twice. Returns
/// a source for every wire that came after the key.
pub fn without_copies(wires: &mut Number, key_width: usize) -> Vec<Source> {
    let mut sources = Vec::new();
    for wire in wires.split_off(key_width) {
        let inverse = !&wire;
        let mut key = wires[..key_width.min(BITS_AT_ONCE_MAX)].iter();
        let copied = key.position(|bit| bit.is_same_as(&wire) || bit.is_same_as(&inverse));
        let place = copied.unwrap_or_else(|| {
            wires.push(wire);
            wires.len() - 1
        });
        let is_inverted = wires[place].is_same_as(&inverse);
        sources.push(Source { place, is_inverted });
    }
    sources
}
