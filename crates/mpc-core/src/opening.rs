//! Robust reconstruction: revealing shared bits although t senders are Byzantine, and may lie.
//!
//! Every operator sends its shares to all, as a *vector*, with three bits to an element. A receiver
//! takes the value once the whole vectors of 2t + 1 operators lie on one polynomial of degree t. At
//! least t + 1 of those are honest and fix the polynomial, and the honest vectors alone always
//! suffice. So a cheater can neither change a value nor hold it back.
//!
//! This is rule OP2 of `docs/protocol/computing.md`.

use crate::{
    CircuitsSerial, GROUP_WORDS, Shares,
    bit_sliced::Gf8x512,
    folding,
    gf8::{Gf8, subsets},
    kernel::{slab_dot, vectorised},
    triple_layout::GROUP_BYTES,
};
use bulkhead_primitives::{Committee, Digest, OperatorId, SeedEpoch, Shard, Statement};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Which opening a vector belongs to. Honest operators' vectors of one name lie on one polynomial.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VectorName {
    pub shard: Shard,
    pub epoch: SeedEpoch,
    pub serial: CircuitsSerial,
    /// The hash of all that decides what is computed: the program, the agreed set, and where the
    /// window starts in its stock of triples.
    pub inputs: Digest,
    pub stream: u8,
    pub index: u32,
}

/// What the sender of a vector signs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vector {
    pub name: VectorName,
    pub bytes: u32,
    /// Plain BLAKE3, whose own tree lets evidence show a part of the vector.
    pub hash: Digest,
    /// The hash of the second half, if the vector was folded. `bytes` and `hash` are then those of
    /// the fold.
    pub second_half: Option<Digest>,
}

impl Statement for Vector {
    const DOMAIN: &'static str = "vector of shares";
}

impl Vector {
    /// The statement about a whole vector, or about a folded one's message.
    pub fn of(name: VectorName, message: &[u8]) -> Self {
        let (second_half, shares) = match folding::split(message) {
            Some((second_half, fold)) => (Some(second_half), fold),
            None => (None, message),
        };
        Self {
            name,
            bytes: shares.len() as u32,
            hash: Digest::of_bytes(shares),
            second_half,
        }
    }
}

/// Revealed bits.
pub struct Opened {
    slabs: Vec<Gf8x512>,
    agreeing: Vec<OperatorId>,
}

impl Opened {
    pub(crate) fn new(slabs: Vec<Gf8x512>, agreeing: Vec<OperatorId>) -> Self {
        Self { slabs, agreeing }
    }

    pub(crate) fn slabs(&self) -> &[Gf8x512] {
        &self.slabs
    }

    /// The senders whose vectors were used. They are all right.
    pub fn agreeing(&self) -> &[OperatorId] {
        &self.agreeing
    }

    /// The bits, in whole groups.
    pub fn words(&self) -> impl Iterator<Item = u64> {
        self.words_of(0..self.slabs.len())
    }

    /// The bits of some groups.
    pub fn words_of(&self, groups: Range<usize>) -> impl Iterator<Item = u64> {
        self.slabs[groups]
            .iter()
            .flat_map(|&slab| bytemuck::cast::<_, [u64; GROUP_WORDS]>(slab))
    }
}

/// Appends the vector that opens these groups.
pub fn pack(shares: &Shares, groups: Range<usize>, to: &mut Vec<u8>) {
    to.reserve(GROUP_BYTES * groups.len());
    vectorised(
        #[inline(always)]
        || {
            for group in groups {
                to.extend_from_slice(bytemuck::bytes_of(&Gf8x512::pack(shares.load(group))));
            }
        },
    );
}

/// The value, if any quorum of these vectors agrees. The first sets the length, so it should be our
/// own. Earlier vectors are tried first.
pub fn open(committee: Committee, vectors: &[(OperatorId, &[u8])]) -> Option<Opened> {
    interpolate(committee, committee.faults(), committee.quorum(), vectors)
}

/// The first group in which `vector` is off the polynomial that the first t + 1 of `right` fix.
/// A vector of the wrong length is off from the start.
pub fn first_lie(
    committee: Committee,
    right: &[(OperatorId, &[u8])],
    vector: (OperatorId, &[u8]),
) -> Option<usize> {
    first_off(committee, committee.faults(), right, vector)
}

/// The same for a polynomial of any degree.
pub(crate) fn first_off(
    committee: Committee,
    degree: usize,
    right: &[(OperatorId, &[u8])],
    vector: (OperatorId, &[u8]),
) -> Option<usize> {
    let base = &right[..=degree];
    let points = well_formed(committee, &[base, &[vector]].concat());
    // The vector was left out as malformed.
    if points.len() <= base.len() {
        return Some(0);
    }
    let polynomial = Polynomial::through(&points, degree);
    vectorised(
        #[inline(always)]
        || {
            #[expect(clippy::manual_find, reason = "a closure would not be vectorised")]
            for group in 0..points[0].1.len() {
                if !polynomial.fits(group) {
                    return Some(group);
                }
            }
            None
        },
    )
}

/// The constant of a polynomial of `degree` on which `needed` of these vectors lie.
pub(crate) fn interpolate(
    committee: Committee,
    degree: usize,
    needed: usize,
    vectors: &[(OperatorId, &[u8])],
) -> Option<Opened> {
    let points = well_formed(committee, vectors);
    // A liar may spoil only the last group. Looking first where others failed keeps that cheap.
    let mut spoilt = Vec::new();
    for chosen in subsets(&points, needed) {
        let polynomial = Polynomial::through(&chosen, degree);
        if !spoilt.iter().all(|&group| polynomial.fits(group)) {
            continue;
        }
        // Every group must fit, and for the same senders. A set that fits only in part has a liar.
        match polynomial.constants() {
            Ok(slabs) => {
                let agreeing = chosen.iter().map(|(sender, _)| *sender).collect();
                return Some(Opened { slabs, agreeing });
            }
            Err(group) => spoilt.push(group),
        }
    }
    None
}

type Point<'a> = (OperatorId, &'a [Gf8x512]);

/// One vector for each operator, all of exactly the first one's length.
fn well_formed<'a>(committee: Committee, vectors: &[(OperatorId, &'a [u8])]) -> Vec<Point<'a>> {
    let mut points: Vec<Point> = Vec::with_capacity(vectors.len());
    for &(sender, bytes) in vectors {
        // A sender that counted twice would let t liars fill more than t places of a quorum.
        let is_repeated = points.iter().any(|(other, _)| *other == sender);
        if is_repeated || !committee.contains(sender) {
            continue;
        }
        if bytes.len() == vectors[0].1.len()
            && let Ok(slabs) = bytemuck::try_cast_slice(bytes)
        {
            points.push((sender, slabs));
        }
    }
    points
}

/// The polynomial through some vectors, and the further vectors that ought to lie on it.
struct Polynomial<'a> {
    base: &'a [Point<'a>],
    further: &'a [Point<'a>],
    /// The weights of the base: first for the constant, then for each further vector.
    weights: Vec<Gf8x512>,
}

impl<'a> Polynomial<'a> {
    fn through(points: &'a [Point<'a>], degree: usize) -> Self {
        let (base, further) = points.split_at(degree + 1);
        let point_of = |(sender, _): &Point| Gf8::point(*sender);
        let mut weights = Vec::new();
        for target in [Gf8::ZERO].into_iter().chain(further.iter().map(point_of)) {
            let lagrange = target.weights(base.iter().map(point_of));
            weights.extend(lagrange.map(Gf8x512::splat));
        }
        Self {
            base,
            further,
            weights,
        }
    }

    /// At 0 if `target` is 0, and otherwise at the point of that further vector, counted from 1.
    #[inline(always)]
    fn value(&self, target: usize, group: usize) -> Gf8x512 {
        let values = self.base.iter().map(|(_, vector)| &vector[group]);
        let weights = &self.weights[target * self.base.len()..];
        slab_dot(values.zip(weights))
    }

    #[inline(always)]
    fn fits(&self, group: usize) -> bool {
        let mut fits = true;
        for (index, (_, vector)) in self.further.iter().enumerate() {
            fits &= (self.value(1 + index, group) + vector[group]).is_zero();
        }
        fits
    }

    /// Fails with the first group that does not fit.
    fn constants(&self) -> Result<Vec<Gf8x512>, usize> {
        let groups = self.base[0].1.len();
        let mut constants = Vec::with_capacity(groups);
        vectorised(
            #[inline(always)]
            || {
                for group in 0..groups {
                    if !self.fits(group) {
                        return Err(group);
                    }
                    constants.push(self.value(0, group));
                }
                Ok(constants)
            },
        )
    }
}
