//! Bit-sliced GF(8), 512 lanes at a time.
//!
//! This is plain Rust, and branches on no secret. It is all inlined, so that inside
//! `kernel::vectorised` the compiler turns each operation on a line into one or two instructions.

use crate::{GROUP_WORDS, Shares, gf8::Gf8, kernel::slab_dot};
use bytemuck::{Pod, Zeroable};
use std::{
    array::from_fn,
    ops::{Add, BitAnd, BitOr, BitXor},
};

/// A *line*: 512 bits. It needs no alignment, so a frame can be read where it lies.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Bits512([u64; 8]);

impl Bits512 {
    pub const ZERO: Self = Self::splat(0);

    #[inline(always)]
    pub const fn splat(word: u64) -> Self {
        Self([word; 8])
    }

    #[inline(always)]
    fn zip(self, other: Self, operation: impl Fn(u64, u64) -> u64) -> Self {
        let mut left = self.0;
        let right = other.0;
        for index in 0..8 {
            left[index] = operation(left[index], right[index]);
        }
        Self(left)
    }

    /// Moves the bits of each byte `up` and `down` by so many places. Those that leave their byte
    /// are lost.
    #[inline(always)]
    pub fn shift_in_bytes(self, up: u32, down: u32) -> Self {
        let kept = Self::splat(u64::from_le_bytes([0xff >> down << up; 8]));
        self.zip(kept, |word, kept| word >> down << up & kept)
    }
}

macro_rules! lane_by_lane {
    ($($operator:ident $method:ident),*) => {$(
        impl $operator for Bits512 {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                self.zip(other, u64::$method)
            }
        }
    )*};
}
lane_by_lane!(BitXor bitxor, BitAnd bitand, BitOr bitor);

/// A *slab*: 512 elements of GF(8), as three planes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Gf8x512(pub [Bits512; 3]);

/// Shares of a group of bits: one slab for each of its three lines.
pub(crate) type ShareGroup = [Gf8x512; 3];

impl Gf8x512 {
    pub const ZERO: Self = Self([Bits512::ZERO; 3]);

    #[inline(always)]
    pub fn splat(constant: Gf8) -> Self {
        Self(from_fn(|plane| {
            Bits512::splat(if constant.bit(plane) { u64::MAX } else { 0 })
        }))
    }

    /// first + α second + α² third. If those are shares of bits, this opens to all three, one in
    /// each plane.
    #[inline(always)]
    pub fn pack([first, second, third]: ShareGroup) -> Self {
        first + (second + third.times_alpha()).times_alpha()
    }

    #[inline(always)]
    fn times_alpha(self) -> Self {
        let [low, middle, high] = self.0;
        Self([high, low ^ high, middle])
    }

    #[inline(always)]
    pub fn times_bits(self, bits: Bits512) -> Self {
        Self([self.0[0] & bits, self.0[1] & bits, self.0[2] & bits])
    }

    #[inline(always)]
    pub fn plus_bits(self, bits: Bits512) -> Self {
        Self([self.0[0] ^ bits, self.0[1], self.0[2]])
    }

    #[inline(always)]
    pub fn shift_in_bytes(self, up: u32, down: u32) -> Self {
        let [low, middle, high] = self.0;
        Self([
            low.shift_in_bytes(up, down),
            middle.shift_in_bytes(up, down),
            high.shift_in_bytes(up, down),
        ])
    }

    #[inline(always)]
    pub fn is_zero(self) -> bool {
        let words = (self.0[0] | self.0[1] | self.0[2]).0;
        words.iter().fold(0, |any, word| any | word) == 0
    }

    /// Σ αᵗ aₜ bₜ: the three products of each lane, packed.
    #[inline(always)]
    pub fn packed_products([first, second, third]: &ShareGroup, b: &ShareGroup) -> Self {
        slab_dot(
            [
                *first,
                second.times_alpha(),
                third.times_alpha().times_alpha(),
            ]
            .iter()
            .zip(b),
        )
    }
}

impl Add for Gf8x512 {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self([
            self.0[0] ^ other.0[0],
            self.0[1] ^ other.0[1],
            self.0[2] ^ other.0[2],
        ])
    }
}

#[inline(always)]
pub(crate) fn transpose([a, b, c]: [[Bits512; 3]; 3]) -> [[Bits512; 3]; 3] {
    [[a[0], b[0], c[0]], [a[1], b[1], c[1]], [a[2], b[2], c[2]]]
}

impl Shares {
    /// Whole groups, the last of which may be padded.
    pub fn groups(&self) -> usize {
        self.words().div_ceil(GROUP_WORDS)
    }

    #[inline(always)]
    pub(crate) fn load(&self, group: usize) -> ShareGroup {
        let [low, middle, high] = &self.planes;
        bytemuck::cast(transpose([
            load(low, group),
            load(middle, group),
            load(high, group),
        ]))
    }

    #[inline(always)]
    pub(crate) fn store(&mut self, group: usize, shares: ShareGroup) {
        let ([low, middle, high], lines) = (&mut self.planes, transpose(bytemuck::cast(shares)));
        store(low, group, lines[0]);
        store(middle, group, lines[1]);
        store(high, group, lines[2]);
    }
}

#[inline(always)]
fn load(plane: &[u64], group: usize) -> [Bits512; 3] {
    #[cold]
    fn pad(rest: &[u64]) -> [u64; GROUP_WORDS] {
        from_fn(|index| rest.get(index).copied().unwrap_or(0))
    }
    let (rest, padded);
    rest = &plane[group * GROUP_WORDS..];
    let words = match rest.first_chunk::<GROUP_WORDS>() {
        Some(words) => words,
        None => {
            padded = pad(rest);
            &padded
        }
    };
    *bytemuck::cast_ref(words)
}

#[inline(always)]
fn store(plane: &mut [u64], group: usize, lines: [Bits512; 3]) {
    let (rest, words): (_, [u64; GROUP_WORDS]) =
        (&mut plane[group * GROUP_WORDS..], bytemuck::cast(lines));
    match rest.first_chunk_mut() {
        Some(whole) => *whole = words,
        None => rest.copy_from_slice(&words[..rest.len()]),
    }
}
