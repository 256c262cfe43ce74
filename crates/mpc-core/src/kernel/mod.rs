//! The few operations that have a version for each kind of processor. All versions give the same
//! bytes.
//!
//! | level | AES | GF(2¹²⁶) | bytes to field elements | lines |
//! | --- | --- | --- | --- | --- |
//! | `avx512` | VAES | VPCLMULQDQ | GFNI | 512 bits |
//! | `avx2` | AES-NI | PCLMULQDQ | PSHUFB | 256 bits |
//! | `portable` | the `aes` crate | integer products | bit planes | the target's default |
//!
//! At no level does a share choose an address or a branch.

#![allow(unsafe_code)]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

use crate::{
    Gf2p126,
    bit_sliced::{Bits512, Gf8x512},
    prf::Key,
};
use std::{cell::Cell, fmt, sync::OnceLock};

/// A set of kernels that this machine can run. There is no other way to get one, and every `unsafe`
/// below rests on that.
#[derive(Debug, Clone, Copy)]
pub struct Cpu(Level);

#[derive(Debug, Clone, Copy)]
enum Level {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

static CHOSEN: OnceLock<Cpu> = OnceLock::new();

thread_local!(static LEVEL: Cell<Level> = Cell::new(CHOSEN.get().copied().unwrap_or_else(Cpu::best).0));

impl Cpu {
    /// From the slowest to the fastest.
    pub fn available() -> Vec<Self> {
        let levels = [
            (Level::Portable, true),
            #[cfg(target_arch = "x86_64")]
            (Level::Avx2, avx2::detected()),
            #[cfg(target_arch = "x86_64")]
            (Level::Avx512, avx2::detected() && avx512::detected()),
        ];
        let mut available = Vec::new();
        for (level, is_detected) in levels {
            if is_detected {
                available.push(Self(level));
            }
        }
        available
    }

    /// The one in use, unless [`Self::choose`] or [`Self::run`] says otherwise.
    pub fn best() -> Self {
        Self::available().pop().unwrap_or(Self(Level::Portable))
    }

    /// Has the whole process use these kernels, to time them. Call it once, before any thread has
    /// computed.
    pub fn choose(self) {
        CHOSEN.get_or_init(|| self);
    }

    /// Whether the process is to do without the kernels that are written for particular processors.
    #[inline]
    pub fn portable_is_chosen() -> bool {
        matches!(CHOSEN.get(), Some(Self(Level::Portable)))
    }

    /// Runs `work` on this thread with these kernels, to test or to time them.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let before = LEVEL.replace(self.0);
        let value = work();
        LEVEL.set(before);
        value
    }
}

impl fmt::Display for Cpu {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self.0 {
            Level::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => "avx2",
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => "avx512",
        })
    }
}

/// Calls the current level's version of a function.
macro_rules! dispatch {
    ($function:ident($($argument:expr),*)) => {
        match LEVEL.get() {
            Level::Portable => portable::$function($($argument),*),
            // SAFETY: a level is current only if its features were detected.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { avx2::$function($($argument),*) },
            // SAFETY: likewise.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { avx512::$function($($argument),*) },
        }
    };
}

/// Compiles `work` for each level. Mark it, and all that it calls, `#[inline(always)]`: whatever is
/// not inlined still works, but on the target's narrowest vectors.
#[inline(always)]
pub(crate) fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    dispatch!(vectorised(work))
}

const PLANE_PAIRS: [(usize, usize); 9] = [
    (0, 0),
    (0, 1),
    (0, 2),
    (1, 0),
    (1, 1),
    (1, 2),
    (2, 0),
    (2, 1),
    (2, 2),
];

/// Σ aᵢ bᵢ, lane by lane. The compiler makes poor work of this one by itself.
#[inline(always)]
pub(crate) fn slab_dot<'a>(pairs: impl Iterator<Item = (&'a Gf8x512, &'a Gf8x512)>) -> Gf8x512 {
    dispatch!(slab_dot(pairs))
}

pub(crate) fn multiply(a: Gf2p126, b: Gf2p126) -> Gf2p126 {
    dispatch!(multiply(a, b))
}

/// Σ aᵢ bᵢ
pub(crate) fn dot(a: &[Gf2p126], b: &[Gf2p126]) -> Gf2p126 {
    assert_eq!(a.len(), b.len());
    dispatch!(dot(a, b))
}

/// sumᵢ += scale · termᵢ
pub(crate) fn add_scaled(sums: &mut [Gf2p126], terms: &[Gf2p126], scale: Gf2p126) {
    assert_eq!(sums.len(), terms.len());
    dispatch!(add_scaled(sums, terms, scale));
}

/// valueᵢ *= factorᵢ
pub(crate) fn multiply_each(values: &mut [Gf2p126], factors: &[Gf2p126]) {
    assert_eq!(values.len(), factors.len());
    dispatch!(multiply_each(values, factors));
}

/// AES-128 under several keys.
pub(crate) struct Ciphers(CiphersAt);

enum CiphersAt {
    Library(Vec<aes::Aes128Enc>),
    #[cfg(target_arch = "x86_64")]
    Avx2(Vec<avx2::RoundKeys>),
    #[cfg(target_arch = "x86_64")]
    Avx512(Vec<avx2::RoundKeys>),
}

impl Ciphers {
    /// How many blocks [`Self::encrypt`] makes under each key.
    pub const STEP: u128 = 12;

    pub fn new(keys: &[Key]) -> Self {
        // SAFETY: this is called only at levels for which AES-NI was detected.
        #[cfg(target_arch = "x86_64")]
        let round_keys = || {
            keys.iter()
                .map(|key| unsafe { avx2::expand(key) })
                .collect()
        };
        Self(match LEVEL.get() {
            Level::Portable => CiphersAt::Library(keys.iter().map(portable::expand).collect()),
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => CiphersAt::Avx2(round_keys()),
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => CiphersAt::Avx512(round_keys()),
        })
    }

    /// Three lines of counter mode under each key. The counter's low 64 bits must not wrap.
    #[inline]
    pub fn encrypt(&self, counter: u128, out: &mut [[Bits512; 3]]) {
        match &self.0 {
            CiphersAt::Library(ciphers) => portable::encrypt(ciphers, counter, out),
            // SAFETY: this variant is made only at a level that was detected.
            #[cfg(target_arch = "x86_64")]
            CiphersAt::Avx2(keys) => unsafe { avx2::encrypt(keys, counter, out) },
            // SAFETY: likewise.
            #[cfg(target_arch = "x86_64")]
            CiphersAt::Avx512(keys) => unsafe { avx512::encrypt(keys, counter, out) },
        }
    }
}

/// The bytes of a line, each of which becomes one field element.
pub(crate) const LANES: usize = 64;

/// Linear maps from a byte to the large field.
pub(crate) struct ByteMaps(ByteMapsAt);

enum ByteMapsAt {
    Images(Vec<portable::Images>),
    #[cfg(target_arch = "x86_64")]
    Shuffles(Vec<avx2::Shuffles>),
    #[cfg(target_arch = "x86_64")]
    Matrices(Vec<avx512::Matrices>),
}

impl ByteMaps {
    /// Each map is given by the images of a byte's eight bits, which must be public.
    pub fn new(images: &[[Gf2p126; 8]]) -> Self {
        Self(match LEVEL.get() {
            Level::Portable => ByteMapsAt::Images(images.to_vec()),
            // SAFETY: a level is current only if its features were detected.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => ByteMapsAt::Shuffles(unsafe { avx2::shuffles(images) }),
            // SAFETY: likewise.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => ByteMapsAt::Matrices(unsafe { avx512::matrices(images) }),
        })
    }

    /// Puts the bytes of each line through its own map, and adds the lines up, lane by lane.
    /// Byte 16 i + j lands in lane 4 j + i, as the fastest kernel leaves it.
    pub fn apply(&self, lines: &[Bits512], out: &mut [Gf2p126; LANES]) {
        match &self.0 {
            ByteMapsAt::Images(images) => portable::apply(images, lines, out),
            // SAFETY: this variant is made only at a level that was detected.
            #[cfg(target_arch = "x86_64")]
            ByteMapsAt::Shuffles(shuffles) => unsafe { avx2::apply(shuffles, lines, out) },
            // SAFETY: likewise.
            #[cfg(target_arch = "x86_64")]
            ByteMapsAt::Matrices(matrices) => unsafe { avx512::apply(matrices, lines, out) },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, cast_slice_mut};

    fn noise<T: Pod>(name: &str, count: usize) -> Vec<T> {
        let mut values = vec![T::zeroed(); count];
        blake3::Hasher::new()
            .update(name.as_bytes())
            .finalize_xof()
            .fill(cast_slice_mut(&mut values));
        values
    }

    fn all_levels_agree(work: impl Fn() -> Vec<u8>) {
        let expected = Cpu(Level::Portable).run(&work);
        for cpu in Cpu::available() {
            assert_eq!(cpu.run(&work), expected, "{cpu}");
        }
    }

    #[test]
    fn ciphers_agree() {
        for count in [3, 4, 15, 21] {
            all_levels_agree(|| {
                let keys: Vec<_> = noise("keys", count).into_iter().map(Key).collect();
                let mut out = vec![[Bits512::ZERO; 3]; count];
                Ciphers::new(&keys).encrypt(0xfeed << 100 | 0xffff_fffa, &mut out);
                cast_slice(&out).to_vec()
            });
        }
    }

    #[test]
    fn products_agree() {
        for length in 0..14 {
            all_levels_agree(|| {
                let mut a = noise("a", length);
                let b = noise("b", length);
                let scale = multiply(Gf2p126(u128::MAX), Gf2p126(u128::MAX));
                add_scaled(&mut a, &b, scale);
                multiply_each(&mut a, &b);
                a.push(dot(&a, &b));
                cast_slice(&a).to_vec()
            });
        }
    }

    #[test]
    fn slab_products_agree() {
        all_levels_agree(|| bytes_of(&slab_dot(noise("a", 5).iter().zip(&noise("b", 5)))).to_vec());
    }

    #[test]
    fn the_portable_byte_maps_add_up_the_images_of_the_bits_that_are_set() {
        let images: Vec<[Gf2p126; 8]> = noise("images", 3);
        let lines: Vec<Bits512> = noise("lines", 3);
        let mut expected = [0; LANES];
        for (images, line) in images.iter().zip(&lines) {
            for (index, byte) in bytes_of(line).iter().enumerate() {
                for bit in (0..8).filter(|bit| byte >> bit & 1 == 1) {
                    expected[index % 16 * 4 + index / 16] ^= images[bit].0;
                }
            }
        }
        let mut out = [Gf2p126::ZERO; LANES];
        portable::apply(&images, &lines, &mut out);
        assert_eq!(out.map(|it| it.0), expected);
    }

    #[test]
    fn byte_maps_agree() {
        all_levels_agree(|| {
            let mut out = [Gf2p126::zeroed(); LANES];
            ByteMaps::new(&noise("images", 5)).apply(&noise("lines", 5), &mut out);
            bytes_of(&out).to_vec()
        });
    }
}
