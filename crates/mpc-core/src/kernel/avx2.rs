//! The kernels for x86-64 processors since about 2013.

use super::portable;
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
