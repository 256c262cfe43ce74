//! The kernels for Ice Lake, Zen 4 and later. A vector holds four AES blocks or four field
//! elements.

pub use super::avx2::multiply;
use super::{
    LANES, PLANE_PAIRS,
    avx2::{self, RoundKeys},
};
use crate::{
    Gf2p126,
    bit_sliced::{Bits512, Gf8x512},
};
use bytemuck::cast;
use std::arch::x86_64::*;

pub fn detected() -> bool {
    is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("vaes")
        && is_x86_feature_detected!("vpclmulqdq")
        && is_x86_feature_detected!("gfni")
}

#[target_feature(enable = "avx512vbmi,avx512vl")]
pub fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[inline]
#[target_feature(enable = "avx512vbmi")]
pub fn slab_dot<'a>(pairs: impl Iterator<Item = (&'a Gf8x512, &'a Gf8x512)>) -> Gf8x512 {
    let mut sums = [_mm512_setzero_si512(); 5];
    for (a, b) in pairs {
        for (i, j) in PLANE_PAIRS {
            sums[i + j] =
                _mm512_xor_si512(sums[i + j], _mm512_and_si512(cast(a.0[i]), cast(b.0[j])));
        }
    }
    let [low, middle, high, third, fourth] = sums;
    let middle = _mm512_xor_si512(middle, _mm512_xor_si512(third, fourth));
    cast([
        _mm512_xor_si512(low, third),
        middle,
        _mm512_xor_si512(high, fourth),
    ])
}

#[target_feature(enable = "avx512vbmi,vaes")]
pub fn encrypt(keys: &[RoundKeys], counter: u128, out: &mut [[Bits512; 3]]) {
    let start = _mm512_broadcast_i32x4(cast(counter));
    let counters = [
        _mm512_add_epi64(start, cast([0u128, 1, 2, 3])),
        _mm512_add_epi64(start, cast([4u128, 5, 6, 7])),
        _mm512_add_epi64(start, cast([8u128, 9, 10, 11])),
    ];
    // Nine vectors in flight hide a round's latency.
    let (threes, ones) = keys.as_chunks::<3>();
    let (out_threes, out_ones) = out[..keys.len()].as_chunks_mut();
    for (keys, out) in threes.iter().zip(out_threes) {
        encrypt_together(keys, counters, out);
    }
    for (key, out) in ones.iter().zip(out_ones) {
        encrypt_together(
            std::array::from_ref(key),
            counters,
            std::array::from_mut(out),
        );
    }
}

#[inline]
#[target_feature(enable = "avx512vbmi,vaes")]
fn encrypt_together<const N: usize>(
    keys: &[RoundKeys; N],
    counters: [__m512i; 3],
    out: &mut [[Bits512; 3]; N],
) {
    let mut states = [counters; N];
    macro_rules! rounds {
        ($step:ident: $($round:literal)*) => {$(
            for (states, key) in states.iter_mut().zip(keys) {
                let key = _mm512_broadcast_i32x4(cast(key.0[$round]));
                *states = [$step(states[0], key), $step(states[1], key), $step(states[2], key)];
            }
        )*};
    }
    rounds!(_mm512_xor_si512: 0);
    rounds!(_mm512_aesenc_epi128: 1 2 3 4 5 6 7 8 9);
    rounds!(_mm512_aesenclast_epi128: 10);
    for (out, states) in out.iter_mut().zip(states) {
        *out = cast(states);
    }
}

/// Four sums of products, each reduced once. See [`avx2::dot`].
#[inline]
#[target_feature(enable = "avx512vbmi,vpclmulqdq")]
fn four_dots(a: &[[Gf2p126; 4]], b: &[[Gf2p126; 4]]) -> __m512i {
    let [mut low, mut middle, mut high] = [_mm512_setzero_si512(); 3];
    for (&a, &b) in a.iter().zip(b) {
        let a = cast(a);
        let b = cast(b);
        low = _mm512_xor_si512(low, _mm512_clmulepi64_epi128::<0x00>(a, b));
        middle = _mm512_xor_si512(middle, _mm512_clmulepi64_epi128::<0x01>(a, b));
        middle = _mm512_xor_si512(middle, _mm512_clmulepi64_epi128::<0x10>(a, b));
        high = _mm512_xor_si512(high, _mm512_clmulepi64_epi128::<0x11>(a, b));
    }
    let modulus = _mm512_set1_epi64(1 << 23 | 1 << 2);
    let middle = _mm512_xor_si512(middle, _mm512_clmulepi64_epi128::<0x01>(high, modulus));
    let high = _mm512_xor_si512(high, _mm512_bsrli_epi128::<8>(middle));
    let low = _mm512_xor_si512(low, _mm512_bslli_epi128::<8>(middle));
    _mm512_xor_si512(low, _mm512_clmulepi64_epi128::<0x00>(high, modulus))
}

#[target_feature(enable = "avx512vbmi,vpclmulqdq")]
pub fn dot(a: &[Gf2p126], b: &[Gf2p126]) -> Gf2p126 {
    let (a, a_rest) = a.as_chunks();
    let (b, b_rest) = b.as_chunks();
    let sums: [Gf2p126; 4] = cast(four_dots(a, b));
    sums.into_iter().sum::<Gf2p126>() + avx2::dot(a_rest, b_rest)
}

#[target_feature(enable = "avx512vbmi,vpclmulqdq")]
pub fn add_scaled(sums: &mut [Gf2p126], terms: &[Gf2p126], scale: Gf2p126) {
    let (sums, sums_rest) = sums.as_chunks_mut::<4>();
    let (terms, terms_rest) = terms.as_chunks();
    for (sums, &terms) in sums.iter_mut().zip(terms) {
        let scaled = four_dots(&[terms], &[[scale; 4]]);
        *sums = cast(_mm512_xor_si512(cast(*sums), scaled));
    }
    avx2::add_scaled(sums_rest, terms_rest, scale);
}

#[target_feature(enable = "avx512vbmi,vpclmulqdq")]
pub fn multiply_each(values: &mut [Gf2p126], factors: &[Gf2p126]) {
    let (values, values_rest) = values.as_chunks_mut();
    let (factors, factors_rest) = factors.as_chunks();
    for (values, &factors) in values.iter_mut().zip(factors) {
        *values = cast(four_dots(&[*values], &[factors]));
    }
    avx2::multiply_each(values_rest, factors_rest);
}

/// A map from a byte to the field, as one 8-by-8 bit matrix for each byte of the image.
pub type Matrices = [i64; 16];

#[target_feature(enable = "avx512vbmi,gfni")]
pub fn matrices(images: &[[Gf2p126; 8]]) -> Vec<Matrices> {
    // Word k gathers byte k of all eight images, and the affine instruction then transposes it.
    let gather: [u8; 128] = std::array::from_fn(|index| (16 * (7 - index % 8) + index / 8) as u8);
    let [first, second]: [__m512i; 2] = cast(gather);
    let unit = _mm512_set1_epi64(0x0102_0408_1020_4080);
    let convert = |&images: &[Gf2p126; 8]| {
        let [low, high]: [__m512i; 2] = cast(images);
        cast([
            _mm512_gf2p8affine_epi64_epi8::<0>(unit, _mm512_permutex2var_epi8(low, first, high)),
            _mm512_gf2p8affine_epi64_epi8::<0>(unit, _mm512_permutex2var_epi8(low, second, high)),
        ])
    };
    let mut maps = Vec::with_capacity(images.len());
    for images in images {
        maps.push(convert(images));
    }
    maps
}

#[target_feature(enable = "avx512vbmi,gfni")]
pub fn apply(maps: &[Matrices], lines: &[Bits512], out: &mut [Gf2p126; LANES]) {
    assert_eq!(maps.len(), lines.len());
    // Vector k collects byte k of all 64 images.
    let mut bytes = [_mm512_setzero_si512(); 16];
    for (map, &line) in maps.iter().zip(lines) {
        for (sum, &matrix) in bytes.iter_mut().zip(map) {
            *sum = _mm512_xor_si512(
                *sum,
                _mm512_gf2p8affine_epi64_epi8::<0>(cast(line), _mm512_set1_epi64(matrix)),
            );
        }
    }
    // Four perfect shuffles transpose 16 by 16 bytes.
    for _ in 0..4 {
        let before = bytes;
        for pair in 0..8 {
            bytes[2 * pair] = _mm512_unpacklo_epi8(before[pair], before[pair + 8]);
            bytes[2 * pair + 1] = _mm512_unpackhi_epi8(before[pair], before[pair + 8]);
        }
    }
    *out = cast(bytes);
}
