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

/// The images of a byte's low half, and of its high half.
#[cfg(target_arch = "x86_64")]
pub type Table = [[Gf2p126; 16]; 2];

#[cfg(target_arch = "x86_64")]
pub fn table(images: &[Gf2p126; 8]) -> Table {
    from_fn(|half| {
        let mut table = [Gf2p126::ZERO; 16];
        for nibble in 1..16usize {
            table[nibble] =
                table[nibble & (nibble - 1)] + images[4 * half + nibble.trailing_zeros() as usize];
        }
        table
    })
}

/// No address and no branch depends on a line, since that holds shares.
pub fn apply(maps: &[[Gf2p126; 8]], lines: &[Bits512], out: &mut [Gf2p126; LANES]) {
    assert_eq!(maps.len(), lines.len());
    *out = [Gf2p126::ZERO; LANES];
    for (images, line) in maps.iter().zip(lines) {
        let bytes: &[u8; LANES] = bytemuck::cast_ref(line);
        for (index, byte) in bytes.iter().enumerate() {
            let lane = &mut out[index % 16 * 4 + index / 16];
            for (bit, image) in images.iter().enumerate() {
                let mask = std::hint::black_box(u128::from(byte >> bit & 1).wrapping_neg());
                lane.0 ^= image.0 & mask;
            }
        }
    }
}
