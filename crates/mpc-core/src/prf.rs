//! Pseudorandom lines under many keys, and the weighted sums of them that are shares.

use crate::{
    GROUP_WORDS,
    bit_sliced::{Bits512, ShareGroup, transpose},
    gf8::Gf8,
    kernel::{Ciphers, vectorised},
    mask_ledger::KeysId,
};
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

/// What one draw gives of each plane.
pub(crate) const GROUP_BYTES: usize = 8 * GROUP_WORDS;
/// A bidder has a key for every seed.
const KEYS_MAX: usize = 21;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct Key(#[serde(with = "bulkhead_primitives::codec::array")] pub(crate) [u8; 16]);

/// One group of pseudorandom bits from each key.
#[repr(align(64))]
pub(crate) struct Draw(pub [[Bits512; 3]; KEYS_MAX]);

impl Draw {
    pub const EMPTY: Self = Self([[Bits512::ZERO; 3]; KEYS_MAX]);
}

/// A constant of GF(8) for each key, kept as the keys that add to each plane.
#[derive(Clone)]
pub(crate) struct Weights([Vec<usize>; 3]);

impl Weights {
    pub fn new(weights: impl Iterator<Item = Gf8> + Clone) -> Self {
        let mut planes: [Vec<usize>; 3] = Default::default();
        for (key, weight) in weights.enumerate() {
            for (plane, keys) in planes.iter_mut().enumerate() {
                if weight.bit(plane) {
                    keys.push(key);
                }
            }
        }
        Self(planes)
    }

    #[inline(always)]
    fn plane(&self, plane: usize, draw: &Draw) -> [Bits512; 3] {
        let mut sum = [Bits512::ZERO; 3];
        for &key in &self.0[plane] {
            let lines = &draw.0[key];
            sum = [sum[0] ^ lines[0], sum[1] ^ lines[1], sum[2] ^ lines[2]];
        }
        sum
    }

    /// The sum of each key's bits times its weight.
    #[inline(always)]
    pub fn apply(&self, draw: &Draw) -> ShareGroup {
        bytemuck::cast(transpose([
            self.plane(0, draw),
            self.plane(1, draw),
            self.plane(2, draw),
        ]))
    }
}

/// Streams of pseudorandom bits, one under each key, with the weights that make them one stream of
/// shares.
pub(crate) struct Streams {
    ciphers: Ciphers,
    pub weights: Weights,
    pub id: KeysId,
}

impl Streams {
    pub fn new(keys: &[Key], weights: impl Iterator<Item = Gf8> + Clone) -> Self {
        Self {
            ciphers: Ciphers::new(keys),
            weights: Weights::new(weights),
            id: KeysId::of(keys),
        }
    }

    /// The given group of the streams that begin at the counter `start`.
    #[inline(always)]
    pub fn draw(&self, start: u128, group: usize, into: &mut Draw) {
        self.ciphers
            .encrypt(start + Ciphers::STEP * group as u128, &mut into.0);
    }

    /// The three planes of one group of the shares that begin at `start`.
    pub fn group_of_shares(&self, start: u128, group: usize) -> [[u8; GROUP_BYTES]; 3] {
        let mut planes = [[0; GROUP_BYTES]; 3];
        let [first, second, third] = &mut planes;
        let group_start = start + Ciphers::STEP * group as u128;
        self.add_to(group_start, [first, second, third]);
        planes
    }

    /// Adds the shares that begin at `start` to planes of equal length.
    pub fn add_to<const PLANES: usize>(&self, start: u128, mut planes: [&mut [u8]; PLANES]) {
        vectorised(
            #[inline(always)]
            || {
                let mut draw = Draw::EMPTY;
                for (group, offset) in (0..planes[0].len()).step_by(GROUP_BYTES).enumerate() {
                    self.draw(start, group, &mut draw);
                    for (index, plane) in planes.iter_mut().enumerate() {
                        let pad = self.weights.plane(index, &draw);
                        let pad = bytemuck::bytes_of(&pad);
                        for (byte, pad) in plane[offset..].iter_mut().zip(pad) {
                            *byte ^= pad;
                        }
                    }
                }
            },
        );
    }
}
