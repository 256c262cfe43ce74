//! The kernels for x86-64 processors since about 2013.

use crate::Large;
use bytemuck::cast;
use std::arch::x86_64::*;

pub fn detected() -> bool {
    is_x86_feature_detected!("avx2") && is_x86_feature_detected!("pclmulqdq")
}

#[target_feature(enable = "avx2,pclmulqdq")]
pub fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[inline]
#[target_feature(enable = "avx2,pclmulqdq")]
pub fn multiply(a: Large, b: Large) -> Large {
    dot(&[a], &[b])
}

#[inline]
#[target_feature(enable = "avx2,pclmulqdq")]
pub fn dot(a: &[Large], b: &[Large]) -> Large {
    let [mut low, mut middle, mut high] = [_mm_setzero_si128(); 3];
    for (&a, &b) in a.iter().zip(b) {
        let (a, b) = (cast(a), cast(b));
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
    cast(_mm_xor_si128(low, _mm_clmulepi64_si128::<0x00>(high, modulus)))
}

#[target_feature(enable = "avx2,pclmulqdq")]
pub fn add_scaled(sums: &mut [Large], terms: &[Large], scale: Large) {
    for (sum, &term) in sums.iter_mut().zip(terms) {
        *sum = *sum + multiply(term, scale);
    }
}

#[target_feature(enable = "avx2,pclmulqdq")]
pub fn multiply_each(values: &mut [Large], factors: &[Large]) {
    for (value, &factor) in values.iter_mut().zip(factors) {
        *value = multiply(*value, factor);
    }
}
