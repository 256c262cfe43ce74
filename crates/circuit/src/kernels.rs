//! Loops over vectors of bits. Bit `i` of a vector is bit `i % 64` of word `i / 64`.
//!
//! Each kernel is written once and compiled twice: for any processor, and for AVX2 with BMI2.

#![allow(unsafe_code)]

use std::hint::select_unpredictable;

/// Defines `$name`, which picks a twin at run time, and `$name::twin::<WIDE>`, which is the body.
macro_rules! kernel {
    ($(#[$doc:meta])* fn $name:ident($($argument:ident: $type:ty),*) $body:block) => {
        $(#[$doc])*
        pub fn $name($($argument: $type),*) {
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2")
                && is_x86_feature_detected!("bmi2")
                && !bulkhead_mpc_core::Cpu::portable_is_chosen()
            {
                #[target_feature(enable = "avx2,bmi2,popcnt")]
                fn wide($($argument: $type),*) {
                    $name::twin::<true>($($argument),*)
                }
                // SAFETY: the features were just detected, and every processor with BMI2 has
                // POPCNT.
                return unsafe { wide($($argument),*) };
            }
            $name::twin::<false>($($argument),*)
        }

        mod $name {
            #[allow(unused_imports)]
            use super::*;

            #[inline(always)]
            pub(super) fn twin<const WIDE: bool>($($argument: $type),*) $body
        }
    };
}

pub fn words(lanes: usize) -> usize {
    lanes.div_ceil(64)
}

/// All ones for `true`.
pub fn fill(bit: bool) -> u64 {
    u64::from(bit).wrapping_neg()
}

/// Clears whatever lies beyond the last lane.
pub fn trim(bits: &mut [u64], lanes: usize) {
    if let Some(last) = bits.last_mut() {
        *last &= u64::MAX >> (lanes.wrapping_neg() % 64);
    }
}

/// The bits of `word` that lie under `mask`, side by side.
#[inline(always)]
fn extract<const WIDE: bool>(word: u64, mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if WIDE {
        // SAFETY: a wide twin runs only once BMI2 has been detected.
        return unsafe { std::arch::x86_64::_pext_u64(word, mask) };
    }
    places(mask).enumerate().fold(0, |packed, (rank, place)| {
        packed | (word >> place & 1) << rank
    })
}

/// The low bits of `word`, spaced out to lie under `mask`.
#[inline(always)]
fn deposit<const WIDE: bool>(word: u64, mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if WIDE {
        // SAFETY: a wide twin runs only once BMI2 has been detected.
        return unsafe { std::arch::x86_64::_pdep_u64(word, mask) };
    }
    places(mask).enumerate().fold(0, |spaced, (rank, place)| {
        spaced | (word >> rank & 1) << place
    })
}

fn places(mut mask: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        if mask == 0 {
            return None;
        }
        let place = mask.trailing_zeros();
        // This clears the lowest set bit.
        mask &= mask - 1;
        Some(place)
    })
}

/// The 64 bits that start `shift` bits into `low`. `shift` is below 64.
#[inline(always)]
fn window(low: u64, high: u64, shift: usize) -> u64 {
    low >> shift | high << 1 << (63 - shift)
}

kernel! {
    fn xor_into(to: &mut [u64], from: &[u64]) {
        for (to, from) in to.iter_mut().zip(from) {
            *to ^= from;
        }
    }
}

kernel! {
    /// Appends `(bits ^ flip) & (mask ^ flip_mask)`.
    fn mask(to: &mut Vec<u64>, bits: &[u64], flip: u64, mask: &[u64], flip_mask: u64) {
        to.extend(bits.iter().zip(mask).map(|(bits, mask)| (bits ^ flip) & (mask ^ flip_mask)));
    }
}

kernel! {
    /// Appends `lanes` bits, each XORed with `flip`, to a vector of `length` bits.
    fn append(to: &mut Vec<u64>, length: usize, from: &[u64], lanes: usize, flip: u64) {
        let used = length % 64;
        if used > 0
            && let Some(last) = to.last_mut()
            && let Some(first) = from.first()
        {
            *last |= (first ^ flip) << used;
        }
        let shift = (64 - used) % 64;
        let more = words(length + lanes) - to.len();
        read::twin::<WIDE>(to, from, shift, more, flip);
        trim(to, length + lanes);
    }
}

kernel! {
    /// Appends the `count` words that start at bit `start`, each XORed with `flip`.
    fn read(to: &mut Vec<u64>, from: &[u64], start: usize, count: usize, flip: u64) {
        let from = &from[start / 64..];
        let shift = start % 64;
        let whole = count.min(from.len().saturating_sub(1));
        let pairs = from[..whole].iter().zip(from.get(1..).unwrap_or_default());
        to.extend(pairs.map(|(&low, &high)| window(low, high, shift) ^ flip));
        to.extend(from[whole..count].iter().map(|low| low >> shift ^ flip));
    }
}

kernel! {
    /// Packs the bits under `mask` side by side, in each of one or three planes. `to` is zero.
    fn compress(to: &mut [u64], from: &[u64], mask: &[u64]) {
        if from.len() == mask.len() {
            compress_planes::<WIDE, 1>(to, from, mask)
        } else {
            compress_planes::<WIDE, 3>(to, from, mask)
        }
    }
}

/// The planes go abreast, since most of the work is keeping count of where the next bits go.
#[inline(always)]
fn compress_planes<const WIDE: bool, const PLANES: usize>(
    to: &mut [u64],
    from: &[u64],
    mask: &[u64],
) {
    let stride = to.len() / PLANES;
    let mut length = 0;
    let mut partial = [0; PLANES];
    let mut planes = to.chunks_exact_mut(stride);
    let to: [_; PLANES] = std::array::from_fn(|_| &mut planes.next().unwrap_or_default()[..stride]);
    let from: [_; PLANES] = std::array::from_fn(|plane| &from[plane * mask.len()..][..mask.len()]);
    for (index, &mask) in mask.iter().enumerate() {
        let place = length / 64;
        let used = length % 64;
        let count = mask.count_ones() as usize;
        if place >= stride {
            return;
        }
        for plane in 0..PLANES {
            // Rotated, the bits that do not fit in this word lie where they belong in the next.
            let packed = extract::<WIDE>(from[plane][index], mask);
            let fitting = packed << used;
            let rotated = packed.rotate_left(used as u32);
            to[plane][place] = partial[plane] | fitting;
            partial[plane] = select_unpredictable(
                used + count >= 64,
                rotated ^ fitting,
                partial[plane] | fitting,
            );
        }
        length += count;
    }
    if length % 64 > 0 {
        for plane in 0..PLANES {
            to[plane][length / 64] = partial[plane];
        }
    }
}

kernel! {
    /// Undoes [`compress()`], with zeros outside the mask.
    fn expand(to: &mut [u64], from: &[u64], mask: &[u64]) {
        if to.len() == mask.len() {
            expand_planes::<WIDE, 1>(to, from, mask)
        } else {
            expand_planes::<WIDE, 3>(to, from, mask)
        }
    }
}

#[inline(always)]
fn expand_planes<const WIDE: bool, const PLANES: usize>(
    to: &mut [u64],
    from: &[u64],
    mask: &[u64],
) {
    let stride = from.len() / PLANES;
    let mut start = 0;
    let mut planes = to.chunks_exact_mut(mask.len());
    let to: [_; PLANES] =
        std::array::from_fn(|_| &mut planes.next().unwrap_or_default()[..mask.len()]);
    let from: [_; PLANES] = std::array::from_fn(|plane| &from[plane * stride..][..stride]);
    for (index, &mask) in mask.iter().enumerate() {
        let low = start / 64;
        if low >= stride {
            return;
        }
        let high = (low + 1).min(stride - 1);
        for plane in 0..PLANES {
            let packed = window(from[plane][low], from[plane][high], start % 64);
            to[plane][index] = deposit::<WIDE>(packed, mask);
        }
        start += mask.count_ones() as usize;
    }
}

kernel! {
    /// Replaces each bit by the XOR of all bits up to it.
    fn accumulate(bits: &mut [u64]) {
        for word in bits.iter_mut() {
            for shift in [1, 2, 4, 8, 16, 32] {
                *word ^= *word << shift;
            }
        }
        let mut before = 0;
        for word in bits {
            *word ^= before;
            before = fill(*word >> 63 == 1);
        }
    }
}

/// Undoes [`accumulate()`].
pub fn differences(bits: &[u64]) -> Vec<u64> {
    let earlier = std::iter::once(&0).chain(bits);
    bits.iter()
        .zip(earlier)
        .map(|(word, earlier)| word ^ (word << 1 | earlier >> 63))
        .collect()
}

/// How many 64 by 64 matrices are transposed side by side: enough to fill a cache line with each
/// row.
pub const ABREAST: usize = 8;

/// Row `r` of matrix `m` is `tile[r][m]`.
pub type Tile = [[u64; ABREAST]; 64];

kernel! {
    /// Transposes each matrix of a tile, by swapping ever smaller blocks across the diagonal.
    fn transpose(tile: &mut Tile) {
        swap_blocks::<32>(tile);
        swap_blocks::<16>(tile);
        swap_blocks::<8>(tile);
        swap_blocks::<4>(tile);
        swap_blocks::<2>(tile);
        swap_blocks::<1>(tile);
    }
}

#[inline(always)]
fn swap_blocks<const SIZE: usize>(tile: &mut Tile) {
    let low_columns = u64::MAX / ((1 << SIZE) + 1);
    for rows in tile.chunks_exact_mut(2 * SIZE) {
        let (upper, lower) = rows.split_at_mut(SIZE);
        for (upper, lower) in upper
            .as_flattened_mut()
            .iter_mut()
            .zip(lower.as_flattened_mut())
        {
            let difference = (*upper >> SIZE ^ *lower) & low_columns;
            *upper ^= difference << SIZE;
            *lower ^= difference;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};

    fn bit(bits: &[u64], place: usize) -> bool {
        bits[place / 64] >> (place % 64) & 1 == 1
    }

    fn mask_word() -> impl Strategy<Value = u64> {
        prop_oneof![Just(0), Just(u64::MAX), any::<u64>()]
    }

    proptest! {
        #[test]
        fn both_twins_compress_and_expand(words_of_planes in vec((any::<[u64; 3]>(), mask_word()), 1..12)) {
            let mask: Vec<u64> = words_of_planes.iter().map(|(_, mask)| *mask).collect();
            let chosen: Vec<_> = (0..64 * mask.len()).filter(|&place| bit(&mask, place)).collect();
            prop_assume!(!chosen.is_empty());
            for planes in [1, 3] {
                let plane = |plane: usize| words_of_planes.iter().map(move |(words, _)| words[plane]);
                let bits: Vec<u64> = (0..planes).flat_map(plane).collect();
                let [mut packed, mut portable] = [(); 2].map(|()| vec![0; planes * words(chosen.len())]);
                compress(&mut packed, &bits, &mask);
                compress::twin::<false>(&mut portable, &bits, &mask);
                prop_assert_eq!(&packed, &portable);
                for (packed, bits) in packed.chunks(words(chosen.len())).zip(bits.chunks(mask.len())) {
                    prop_assert!(chosen.iter().enumerate().all(|(rank, &place)| bit(packed, rank) == bit(bits, place)));
                }

                let [mut spaced, mut portable] = [(); 2].map(|()| vec![0; bits.len()]);
                expand(&mut spaced, &packed, &mask);
                expand::twin::<false>(&mut portable, &packed, &mask);
                prop_assert_eq!(&spaced, &portable);
                let masked = bits.iter().zip(mask.iter().cycle()).map(|(bits, mask)| bits & mask);
                prop_assert_eq!(spaced, masked.collect::<Vec<_>>());
            }
        }

        #[test]
        fn both_twins_append_without_gaps(pieces in vec((vec(any::<bool>(), 1..200), any::<bool>()), 1..6)) {
            let mut packed = Vec::new();
            let mut portable = Vec::new();
            let mut expected = Vec::new();
            for (piece, flip) in pieces {
                let word = |bits: &[bool]| bits.iter().rev().fold(0, |word, &bit| word << 1 | u64::from(bit));
                let from: Vec<_> = piece.chunks(64).map(word).collect();
                append(&mut packed, expected.len(), &from, piece.len(), fill(flip));
                append::twin::<false>(&mut portable, expected.len(), &from, piece.len(), fill(flip));
                expected.extend(piece.iter().map(|bit| bit ^ flip));
            }
            prop_assert_eq!(&packed, &portable);
            expected.resize(64 * words(expected.len()), false);
            prop_assert_eq!((0..64 * packed.len()).map(|place| bit(&packed, place)).collect::<Vec<_>>(), expected);
        }

        #[test]
        fn both_twins_transpose(rows in vec(any::<[u64; ABREAST]>(), 64)) {
            let before: Tile = rows.try_into().unwrap();
            let mut after = before;
            let mut portable = before;
            transpose(&mut after);
            transpose::twin::<false>(&mut portable);
            prop_assert_eq!(after, portable);
            for (row, column) in (0..64 * 64).map(|cell| (cell / 64, cell % 64)) {
                let matrix = (row + column) % ABREAST;
                prop_assert_eq!(after[row][matrix] >> column & 1, before[column][matrix] >> row & 1);
            }
        }
    }
}
