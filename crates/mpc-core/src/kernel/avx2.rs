//! The kernels for x86-64 processors since about 2013.

use super::{LANES, portable};
use crate::{
    Gf2p126,
    bit_sliced::{Bits512, Gf8x512},
    prf::Key,
};
use bytemuck::cast;
use std::arch::x86_64::*;
use zeroize::ZeroizeOnDrop;

pub fn detected() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("aes")
        && is_x86_feature_detected!("pclmulqdq")
}

#[target_feature(enable = "avx2,pclmulqdq")]
pub fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[target_feature(enable = "avx2,pclmulqdq")]
pub fn slab_dot<'a>(pairs: impl Iterator<Item = (&'a Gf8x512, &'a Gf8x512)>) -> Gf8x512 {
    portable::slab_dot(pairs)
}

#[derive(ZeroizeOnDrop)]
pub struct RoundKeys(pub [u128; 11]);

#[target_feature(enable = "aes")]
pub fn expand(key: &Key) -> RoundKeys {
    let mut keys = RoundKeys([u128::from_le_bytes(key.0); 11]);
    for (round, constant) in [1, 2, 4, 8, 16, 32, 64, 128, 27, 54]
        .into_iter()
        .enumerate()
    {
        // With four equal columns, a last round is only the S-box.
        let last_word = _mm_set1_epi32(((keys.0[round] >> 96) as u32).rotate_right(8) as i32);
        let substituted =
            _mm_cvtsi128_si32(_mm_aesenclast_si128(last_word, _mm_setzero_si128())) as u32;
        let words = keys.0[round] ^ u128::from(substituted ^ constant);
        keys.0[round + 1] = words ^ words << 32 ^ words << 64 ^ words << 96;
    }
    keys
}

#[target_feature(enable = "avx2,aes")]
pub fn encrypt(keys: &[RoundKeys], counter: u128, out: &mut [[Bits512; 3]]) {
    let counters: [__m128i; 12] = std::array::from_fn(|index| cast(counter + index as u128));
    for (RoundKeys([first, middle @ .., last]), out) in keys.iter().zip(out) {
        let mut states = counters;
        for state in &mut states {
            *state = _mm_xor_si128(*state, cast(*first));
        }
        for key in middle {
            for state in &mut states {
                *state = _mm_aesenc_si128(*state, cast(*key));
            }
        }
        for state in &mut states {
            *state = _mm_aesenclast_si128(*state, cast(*last));
        }
        *out = cast(states);
    }
}

#[inline]
#[target_feature(enable = "avx2,pclmulqdq")]
pub fn multiply(a: Gf2p126, b: Gf2p126) -> Gf2p126 {
    dot(&[a], &[b])
}

#[inline]
#[target_feature(enable = "avx2,pclmulqdq")]
pub fn dot(a: &[Gf2p126], b: &[Gf2p126]) -> Gf2p126 {
    let [mut low, mut middle, mut high] = [_mm_setzero_si128(); 3];
    for (&a, &b) in a.iter().zip(b) {
        let a = cast(a);
        let b = cast(b);
        low = _mm_xor_si128(low, _mm_clmulepi64_si128::<0x00>(a, b));
        middle = _mm_xor_si128(middle, _mm_clmulepi64_si128::<0x01>(a, b));
        middle = _mm_xor_si128(middle, _mm_clmulepi64_si128::<0x10>(a, b));
        high = _mm_xor_si128(high, _mm_clmulepi64_si128::<0x11>(a, b));
    }
    // x¹²⁸ = x²³ + x², applied to the top word and then to the one below.
    let modulus = _mm_set1_epi64x(1 << 23 | 1 << 2);
    let middle = _mm_xor_si128(middle, _mm_clmulepi64_si128::<0x01>(high, modulus));
    let high = _mm_xor_si128(high, _mm_bsrli_si128::<8>(middle));
    let low = _mm_xor_si128(low, _mm_bslli_si128::<8>(middle));
    cast(_mm_xor_si128(
        low,
        _mm_clmulepi64_si128::<0x00>(high, modulus),
    ))
}

#[target_feature(enable = "avx2,pclmulqdq")]
pub fn add_scaled(sums: &mut [Gf2p126], terms: &[Gf2p126], scale: Gf2p126) {
    for (sum, &term) in sums.iter_mut().zip(terms) {
        *sum = *sum + multiply(term, scale);
    }
}

#[target_feature(enable = "avx2,pclmulqdq")]
pub fn multiply_each(values: &mut [Gf2p126], factors: &[Gf2p126]) {
    for (value, &factor) in values.iter_mut().zip(factors) {
        *value = multiply(*value, factor);
    }
}

/// A [`table`] by columns: for each byte of the image, what the low and the high half of a
/// byte add to it. One PSHUFB then looks up 32 (Plank, Greenan and Miller, FAST 2013).
pub type Shuffles = [[__m128i; 2]; 16];

/// The sums for so many bytes of the images fit in the registers.
const IMAGE_BYTES_AT_ONCE: usize = 4;

#[target_feature(enable = "avx2")]
pub fn shuffles(images: &[[Gf2p126; 8]]) -> Vec<Shuffles> {
    let mut shuffles = Vec::with_capacity(images.len());
    for images in images {
        let [low, high] = table(images);
        let rows = std::array::from_fn(|nibble| cast([low[nibble], high[nibble]]));
        shuffles.push(cast(transpose(rows)));
    }
    shuffles
}

#[target_feature(enable = "avx2")]
pub fn apply(maps: &[Shuffles], lines: &[Bits512], out: &mut [Gf2p126; LANES]) {
    assert_eq!(maps.len(), lines.len());
    let mut halves = [[_mm256_setzero_si256(); 16]; 2];
    for first in (0..16).step_by(IMAGE_BYTES_AT_ONCE) {
        for (half, sums) in halves.iter_mut().zip(sum_image_bytes(maps, lines, first)) {
            half[first..][..IMAGE_BYTES_AT_ONCE].copy_from_slice(&sums);
        }
    }
    for (half, image_bytes) in halves.into_iter().enumerate() {
        for (index, pair) in transpose(image_bytes).into_iter().enumerate() {
            let pair: [Gf2p126; 2] = cast(pair);
            out[4 * index + 2 * half..][..2].copy_from_slice(&pair);
        }
    }
}

/// For each half of a line, the bytes of the summed images from `first` on.
#[inline]
#[target_feature(enable = "avx2")]
fn sum_image_bytes(
    maps: &[Shuffles],
    lines: &[Bits512],
    first: usize,
) -> [[__m256i; IMAGE_BYTES_AT_ONCE]; 2] {
    let nibble = _mm256_set1_epi8(15);
    let mut halves = [[_mm256_setzero_si256(); IMAGE_BYTES_AT_ONCE]; 2];
    for (map, &line) in maps.iter().zip(lines) {
        let tables = &map[first..][..IMAGE_BYTES_AT_ONCE];
        let line: [__m256i; 2] = cast(line);
        for (sums, bytes) in halves.iter_mut().zip(line) {
            let low = _mm256_and_si256(bytes, nibble);
            let high = _mm256_and_si256(_mm256_srli_epi16::<4>(bytes), nibble);
            for (sum, &[of_low, of_high]) in sums.iter_mut().zip(tables) {
                let low = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(of_low), low);
                let high = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(of_high), high);
                *sum = _mm256_xor_si256(*sum, _mm256_xor_si256(low, high));
            }
        }
    }
    halves
}

/// Of two matrices of 16 by 16 bytes, which lie side by side.
#[inline]
#[target_feature(enable = "avx2")]
fn transpose(mut rows: [__m256i; 16]) -> [__m256i; 16] {
    for _ in 0..4 {
        let before = rows;
        for index in 0..8 {
            rows[2 * index] = _mm256_unpacklo_epi8(before[index], before[index + 8]);
            rows[2 * index + 1] = _mm256_unpackhi_epi8(before[index], before[index + 8]);
        }
    }
    rows
}

/// The images of a byte's low half, and of its high half.
fn table(images: &[Gf2p126; 8]) -> [[Gf2p126; 16]; 2] {
    std::array::from_fn(|half| {
        let mut table = [Gf2p126::ZERO; 16];
        for nibble in 1..16usize {
            table[nibble] =
                table[nibble & (nibble - 1)] + images[4 * half + nibble.trailing_zeros() as usize];
        }
        table
    })
}
