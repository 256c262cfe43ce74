//! The kernels in plain Rust. They define what the others must compute.

use super::{LANES, PLANE_PAIRS};
use crate::{
    Gf2p126,
    bit_sliced::{Bits512, Gf8x512},
    prf::Key,
};
use aes::{
    Aes128Enc,
    cipher::{Array, BlockCipherEncrypt, KeyInit},
};
use std::array::from_fn;

#[inline(always)]
pub fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[inline(always)]
pub fn slab_dot<'a>(pairs: impl Iterator<Item = (&'a Gf8x512, &'a Gf8x512)>) -> Gf8x512 {
    // The coefficients of α⁰ to α⁴.
    let mut sums = [Bits512::ZERO; 5];
    for (a, b) in pairs {
        for (i, j) in PLANE_PAIRS {
            sums[i + j] = sums[i + j] ^ (a.0[i] & b.0[j]);
        }
    }
    Gf8x512([
        sums[0] ^ sums[3],
        sums[1] ^ sums[3] ^ sums[4],
        sums[2] ^ sums[4],
    ])
}

pub fn expand(key: &Key) -> Aes128Enc {
    Aes128Enc::new((&key.0).into())
}

pub fn encrypt(ciphers: &[Aes128Enc], counter: u128, out: &mut [[Bits512; 3]]) {
    let counters: [[u8; 16]; 12] = from_fn(|index| (counter + index as u128).to_le_bytes());
    for (cipher, lines) in ciphers.iter().zip(out) {
        let blocks: &mut [[u8; 16]; 12] = bytemuck::cast_mut(lines);
        *blocks = counters;
        cipher.encrypt_blocks(Array::cast_slice_from_core_mut(blocks));
    }
}

/// A carry-less product from ordinary ones: with every fifth bit taken, carries die in the gaps.
fn carryless(a: u64, b: u64) -> u128 {
    const FIFTHS: u128 = ((u128::MAX >> 3) / 31) << 5 | 1;
    let part = |word: u64, phase: usize| u128::from(word & (FIFTHS as u64) << phase);
    let mut product = 0;
    for phase in 0..5 {
        let mut sum = 0;
        for left in 0..5 {
            sum ^= part(a, left) * part(b, (5 + phase - left) % 5);
        }
        product |= sum & (FIFTHS << phase);
    }
    product
}

pub fn multiply(a: Gf2p126, b: Gf2p126) -> Gf2p126 {
    // Karatsuba: three products of halves in place of four.
    let [a_low, a_high]: [u64; 2] = bytemuck::cast(a);
    let [b_low, b_high]: [u64; 2] = bytemuck::cast(b);
    let low = carryless(a_low, b_low);
    let high = carryless(a_high, b_high);
    let middle = carryless(a_low ^ a_high, b_low ^ b_high) ^ low ^ high;
    let low = low ^ middle << 64;
    let high = high ^ middle >> 64;
    // x¹²⁸ = x²³ + x²
    let high = high ^ high >> 105 ^ high >> 126;
    Gf2p126(low ^ high << 23 ^ high << 2)
}

pub fn dot(a: &[Gf2p126], b: &[Gf2p126]) -> Gf2p126 {
    a.iter().zip(b).map(|(&a, &b)| multiply(a, b)).sum()
}

pub fn add_scaled(sums: &mut [Gf2p126], terms: &[Gf2p126], scale: Gf2p126) {
    for (sum, &term) in sums.iter_mut().zip(terms) {
        *sum = *sum + multiply(term, scale);
    }
}

pub fn multiply_each(values: &mut [Gf2p126], factors: &[Gf2p126]) {
    for (value, &factor) in values.iter_mut().zip(factors) {
        *value = multiply(*value, factor);
    }
}

/// The images of a byte's eight bits.
pub type Images = [Gf2p126; 8];

/// The lines are secret and the images are public. So this works on planes, each of which has one
/// bit of all 64 lanes, and only the images choose among them: the method of the four Russians.
/// No address and no branch depends on a line.
pub fn apply(maps: &[Images], lines: &[Bits512], out: &mut [Gf2p126; LANES]) {
    assert_eq!(maps.len(), lines.len());
    // For each half of the result, the plane of each of its bits.
    let mut halves = [[0_u64; 64]; 2];
    for (images, line) in maps.iter().zip(lines) {
        let planes = planes_of(line);
        for (planes, images) in planes.chunks(4).zip(images.chunks(4)) {
            let mut sums = [0; 16];
            for subset in 1..16_usize {
                sums[subset] =
                    sums[subset & (subset - 1)] ^ planes[subset.trailing_zeros() as usize];
            }
            // Nibble n of word k says which of the four images have bit 4 n + k.
            for phase in 0..4 {
                let mut subsets = 0;
                for (place, image) in images.iter().enumerate() {
                    subsets |= (image.0 >> phase & (u128::MAX / 15)) << place;
                }
                for (half, bits) in halves
                    .iter_mut()
                    .zip([subsets as u64, (subsets >> 64) as u64])
                {
                    for nibble in 0..16 {
                        half[4 * nibble + phase] ^= sums[(bits >> (4 * nibble) & 15) as usize];
                    }
                }
            }
        }
    }
    let [low, high] = halves.map(transposed);
    for (place, (low, high)) in low.into_iter().zip(high).enumerate() {
        let byte = place % 8 * 8 + place / 8;
        out[byte % 16 * 4 + byte / 16] = Gf2p126(u128::from(high) << 64 | u128::from(low));
    }
}

/// Bit 8 j + w of plane b is bit b of byte 8 w + j.
fn planes_of(line: &Bits512) -> [u64; 8] {
    let words: &[[u8; 8]; 8] = bytemuck::cast_ref(line);
    from_fn(|bit| {
        let mut plane = 0;
        for (index, word) in words.iter().enumerate() {
            plane |= (u64::from_le_bytes(*word) >> bit & (u64::MAX / 255)) << index;
        }
        plane
    })
}

/// Bit j of word i becomes bit i of word j, by swapping ever smaller blocks.
fn transposed(mut words: [u64; 64]) -> [u64; 64] {
    for width in [32, 16, 8, 4, 2, 1] {
        let low_halves = u64::MAX / ((1 << width) + 1);
        for block in words.chunks_mut(2 * width) {
            let (upper, lower) = block.split_at_mut(width);
            for (upper, lower) in upper.iter_mut().zip(lower) {
                let change = (*upper >> width ^ *lower) & low_halves;
                *upper ^= change << width;
                *lower ^= change;
            }
        }
    }
    words
}
