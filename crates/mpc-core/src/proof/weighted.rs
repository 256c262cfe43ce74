//! Sums of bit-sliced elements of GF(8) under weights from the large field.

use super::transcript::LANE_DIGITS;
use crate::{
    Gf2p126, TripleLayout,
    bit_sliced::Gf8x512,
    gf8::Gf8,
    kernel::{ByteMaps, LANES, add_scaled, dot},
};

/// Groups summed in one pass. More need more maps; fewer need more multiplications.
pub fn chunk_groups(shape: TripleLayout) -> usize {
    shape.block_groups().min(8)
}

/// For each index, the product over its binary digits of that digit's factor for 0 or for 1.
pub fn tensor(digits: &[[Gf2p126; 2]]) -> Vec<Gf2p126> {
    let mut products = vec![Gf2p126::ONE];
    for factors in digits {
        products = scaled_copies(&products, factors);
    }
    products
}

fn scaled_copies(values: &[Gf2p126], scales: &[Gf2p126]) -> Vec<Gf2p126> {
    let mut copies = vec![Gf2p126::ZERO; values.len() * scales.len()];
    for (copy, &scale) in copies.chunks_mut(values.len()).zip(scales) {
        add_scaled(copy, values, scale);
    }
    copies
}

/// The maps that fold one slab for each of `scales`: a lane becomes Σ scale · bitsₛ · elementₛ over
/// its byte.
pub fn slab_maps(bits: &[Gf2p126; 8], scales: &[Gf2p126]) -> ByteMaps {
    let planes = [0, 1, 2].map(|plane| Gf8::power_of_alpha(plane).into());
    let of_one_slab = scaled_copies(bits, &planes);
    let of_all_slabs = scaled_copies(&of_one_slab, scales);
    let (bytes, _) = of_all_slabs.as_chunks();
    ByteMaps::new(bytes)
}

/// A weight for each element of a block: a product of factors for its bit, its line and its other
/// digits.
pub struct Weighting {
    maps: ByteMaps,
    lanes: Vec<Gf2p126>,
    chunks: Vec<Gf2p126>,
}

impl Weighting {
    /// Each group will bring one slab for each of `lines`. `digits` are the lane's and then the
    /// group's.
    pub fn new(
        shape: TripleLayout,
        bits: &[Gf2p126; 8],
        lines: &[Gf2p126],
        digits: &[[Gf2p126; 2]],
    ) -> Self {
        let (lanes, groups) = digits.split_at(LANE_DIGITS);
        let (within, chunks) = groups.split_at(chunk_groups(shape).ilog2() as usize);
        let maps = slab_maps(bits, &scaled_copies(lines, &tensor(within)));
        Self {
            maps,
            lanes: tensor(lanes),
            chunks: tensor(chunks),
        }
    }

    /// The weighted sum of one chunk of the block.
    pub fn sum(&self, chunk: usize, slabs: &[Gf8x512]) -> Gf2p126 {
        let mut lanes = [Gf2p126::ZERO; LANES];
        self.maps.apply(bytemuck::cast_slice(slabs), &mut lanes);
        dot(&lanes, &self.lanes) * self.chunks[chunk]
    }
}
