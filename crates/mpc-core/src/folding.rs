//! Folded openings: half the bytes of [`opening`], under the same rule.
//!
//! Cut a vector into halves u and v, and pad v with zeros to the length of u. The operator at the
//! point x sends the hash of its v, followed by its *fold* w = u + xᵗ v. Honest folds lie on one
//! polynomial of degree 2t, whose top t coefficients are those of v. So 2t + 1 folds and the
//! receiver's own v, which gives the one coefficient that is left, fix both halves of every
//! operator.
//!
//! Any 2t + 1 folds fit some such polynomial, so they check nothing. The hashes do. If all 2t
//! peers' hashes are those of the halves predicted for them, then the whole vectors of 2t + 1
//! operators, the receiver among them, lie on one polynomial of degree t.
//!
//! A message is a function of the whole vector, so it tells a peer nothing that the whole vector
//! would not.

use crate::{
    bit_sliced::Gf8x512,
    gf8::{Gf8, subsets},
    kernel::{slab_dot, vectorised},
    opening::{self, Opened},
    triple_layout::GROUP_BYTES,
};
use bulkhead_primitives::{Committee, Digest, OperatorId};
use std::collections::BTreeSet;

/// What a folded message has in front of its fold.
pub const HASH_BYTES: usize = 32;

/// The hash of the second half and the fold, if the message is a folded one. A whole vector never
/// is, since it consists of whole groups.
pub fn split(message: &[u8]) -> Option<(Digest, &[u8])> {
    let (hash, fold) = message.split_first_chunk::<HASH_BYTES>()?;
    if !fold.len().is_multiple_of(GROUP_BYTES) {
        return None;
    }
    Some((Digest(*hash), fold))
}

/// What the second half of this operator's vector is multiplied by in its fold.
fn weight(committee: Committee, operator: OperatorId) -> Gf8 {
    Gf8::point(operator).power(committee.faults())
}

/// first + xᵗ second, at the operator's point x. The characteristic is 2, so doing it again undoes
/// it.
pub(crate) fn add_second_half(
    committee: Committee,
    operator: OperatorId,
    first: &[Gf8x512],
    second: &[Gf8x512],
) -> Vec<Gf8x512> {
    combine(first, &[(second, weight(committee, operator))])
}

/// What the sender of a folded vector keeps, to unfold the others' with.
pub struct Unfolder {
    committee: Committee,
    me: OperatorId,
    /// Of the whole vector.
    groups: usize,
    fold: Vec<Gf8x512>,
    second_half: Vec<Gf8x512>,
    /// The sets of peers whose messages did not agree, with a bit for each operator.
    failed: BTreeSet<u32>,
}

/// A peer's well-formed message.
#[derive(Clone, Copy)]
struct Fold<'a> {
    sender: OperatorId,
    second_half: Digest,
    slabs: &'a [Gf8x512],
}

/// The polynomial of second halves that some folds imply: our own half, and the coefficients of x
/// to xᵗ.
struct SecondHalves<'a> {
    unfolder: &'a Unfolder,
    coefficients: Vec<Vec<Gf8x512>>,
}

impl Unfolder {
    /// Folds our vector, which must consist of whole groups.
    pub fn new(committee: Committee, me: OperatorId, vector: &[u8]) -> Self {
        let slabs: &[Gf8x512] = bytemuck::cast_slice(vector);
        let (first_half, rest) = slabs.split_at(slabs.len().div_ceil(2));
        let mut second_half = rest.to_vec();
        second_half.resize(first_half.len(), Gf8x512::ZERO);
        let fold = add_second_half(committee, me, first_half, &second_half);
        Self {
            committee,
            me,
            groups: slabs.len(),
            fold,
            second_half,
            failed: BTreeSet::new(),
        }
    }

    /// What we send to everyone.
    pub fn message(&self) -> Vec<u8> {
        let second_half = hash(&self.second_half);
        [&second_half.0, bytes(&self.fold)].concat()
    }

    /// The value, if any 2t of these peers agree with us. Earlier peers are tried first.
    ///
    /// A set that has failed is not tried again, so a peer's message must be the same in every
    /// call.
    pub fn open(&mut self, peers: &[(OperatorId, &[u8])]) -> Option<Opened> {
        let folds = self.well_formed(peers);
        for chosen in subsets(&folds, self.committee.quorum() - 1) {
            let members = chosen.iter().map(|fold| 1 << fold.sender.index()).sum();
            if self.failed.contains(&members) {
                continue;
            }
            if let Some(halves) = self.agreed_halves(&chosen) {
                return Some(self.value(&chosen, &halves));
            }
            self.failed.insert(members);
        }
        None
    }

    /// How many sets of peers have been tried in vain.
    pub fn failures(&self) -> usize {
        self.failed.len()
    }

    /// Those of `others` whose fold or hash is wrong, given the 2t peers with whom the value was
    /// opened.
    pub fn liars(
        &self,
        right: &[(OperatorId, &[u8])],
        others: &[(OperatorId, &[u8])],
    ) -> Vec<OperatorId> {
        if others.is_empty() {
            return Vec::new();
        }
        let right = self.well_formed(right);
        let halves = self.second_halves(&right);
        let mut liars = Vec::new();
        for &(sender, message) in others {
            let Some(fold) = self.well_formed(&[(sender, message)]).pop() else {
                liars.push(sender);
                continue;
            };
            let true_fold = self.fold_at(&right, Gf8::point(sender));
            if bytes(&true_fold) != bytes(fold.slabs) || !halves.match_hash(&fold) {
                liars.push(sender);
            }
        }
        liars
    }

    /// The second halves of a quorum that agrees, if we and any 2t of these peers are one. Ours is
    /// first.
    pub(crate) fn witnesses(
        &self,
        peers: &[(OperatorId, &[u8])],
    ) -> Option<Vec<(OperatorId, Vec<Gf8x512>)>> {
        let folds = self.well_formed(peers);
        for chosen in subsets(&folds, self.committee.quorum() - 1) {
            let Some(halves) = self.agreed_halves(&chosen) else {
                continue;
            };
            let mut witnesses = vec![(self.me, halves.at(Gf8::point(self.me)))];
            for fold in &chosen {
                witnesses.push((fold.sender, halves.at(Gf8::point(fold.sender))));
            }
            return Some(witnesses);
        }
        None
    }

    /// One message for each peer, each of exactly our own length.
    fn well_formed<'a>(&self, peers: &[(OperatorId, &'a [u8])]) -> Vec<Fold<'a>> {
        let mut folds: Vec<Fold> = Vec::with_capacity(peers.len());
        for &(sender, message) in peers {
            // Each operator fills one place of a quorum, and we have filled our own.
            let is_peer = self.committee.contains(sender) && sender != self.me;
            let is_fresh = folds.iter().all(|other| other.sender != sender);
            if is_peer
                && is_fresh
                && let Some((second_half, fold)) = split(message)
                && fold.len() == self.fold.len() * GROUP_BYTES
            {
                folds.push(Fold {
                    sender,
                    second_half,
                    slabs: bytemuck::cast_slice(fold),
                });
            }
        }
        folds
    }

    fn agreed_halves(&self, chosen: &[Fold]) -> Option<SecondHalves<'_>> {
        let halves = self.second_halves(chosen);
        // Every hash must be checked: two liars can make one honest peer's match, besides their
        // own. The least trusted peer comes last, so starting there refuses a bad set soonest.
        for fold in chosen.iter().rev() {
            if !halves.match_hash(fold) {
                return None;
            }
        }
        Some(halves)
    }

    fn second_halves(&self, chosen: &[Fold]) -> SecondHalves<'_> {
        let faults = self.committee.faults();
        let (points, folds) = self.with_own(chosen);
        let coefficient = |power: usize| {
            let weights = Gf8::coefficient_weights(faults + power, &points);
            weighted_sum(&folds, &weights)
        };
        SecondHalves {
            unfolder: self,
            coefficients: (1..=faults).map(coefficient).collect(),
        }
    }

    fn fold_at(&self, chosen: &[Fold], target: Gf8) -> Vec<Gf8x512> {
        let (points, folds) = self.with_own(chosen);
        let weights: Vec<_> = target.weights(points.iter().copied()).collect();
        weighted_sum(&folds, &weights)
    }

    fn with_own<'a>(&'a self, chosen: &[Fold<'a>]) -> (Vec<Gf8>, Vec<&'a [Gf8x512]>) {
        let own = (Gf8::point(self.me), &self.fold[..]);
        let peers = chosen
            .iter()
            .map(|fold| (Gf8::point(fold.sender), fold.slabs));
        [own].into_iter().chain(peers).unzip()
    }

    fn value(&self, chosen: &[Fold], halves: &SecondHalves) -> Opened {
        // At 0 the second half has no part in the fold.
        let mut slabs = self.fold_at(chosen, Gf8::ZERO);
        slabs.extend(halves.at(Gf8::ZERO));
        slabs.truncate(self.groups);
        let agreeing = [self.me]
            .into_iter()
            .chain(chosen.iter().map(|fold| fold.sender));
        Opened::new(slabs, agreeing.collect())
    }
}

impl SecondHalves<'_> {
    fn at(&self, target: Gf8) -> Vec<Gf8x512> {
        let own_point = Gf8::point(self.unfolder.me);
        let mut terms = Vec::new();
        for (power, coefficient) in (1..).zip(&self.coefficients) {
            // The constant is not known. Our own half stands in for it, as v(target) - v(own).
            let weight = target.power(power) + own_point.power(power);
            terms.push((&coefficient[..], weight));
        }
        combine(&self.unfolder.second_half, &terms)
    }

    fn match_hash(&self, fold: &Fold) -> bool {
        hash(&self.at(Gf8::point(fold.sender))) == fold.second_half
    }
}

/// The first group in which a message's fold is off the polynomial that the 2t + 1 `right` ones
/// fix. One of the wrong length is off from the start. Its hash is not looked at.
pub fn first_lie(
    committee: Committee,
    right: &[(OperatorId, &[u8])],
    (sender, message): (OperatorId, &[u8]),
) -> Option<usize> {
    let Some((_, fold)) = split(message) else {
        return Some(0);
    };
    let degree = 2 * committee.faults();
    opening::first_off(committee, degree, &folds_of(right), (sender, fold))
}

/// The first half of the value, unchecked: all that somebody who has no shares can read from 2t + 1
/// messages.
pub fn first_half(committee: Committee, messages: &[(OperatorId, &[u8])]) -> Option<Opened> {
    let degree = 2 * committee.faults();
    opening::interpolate(committee, degree, committee.quorum(), &folds_of(messages))
}

fn folds_of<'a>(messages: &[(OperatorId, &'a [u8])]) -> Vec<(OperatorId, &'a [u8])> {
    messages
        .iter()
        .filter_map(|&(sender, message)| Some((sender, split(message)?.1)))
        .collect()
}

fn bytes(slabs: &[Gf8x512]) -> &[u8] {
    bytemuck::cast_slice(slabs)
}

fn hash(slabs: &[Gf8x512]) -> Digest {
    Digest::of_bytes(bytes(slabs))
}

/// Σ weightᵢ vectorᵢ, for vectors of one length.
fn weighted_sum(vectors: &[&[Gf8x512]], weights: &[Gf8]) -> Vec<Gf8x512> {
    let weights: Vec<_> = weights.iter().copied().map(Gf8x512::splat).collect();
    let mut sum = Vec::with_capacity(vectors[0].len());
    vectorised(
        #[inline(always)]
        || {
            for group in 0..vectors[0].len() {
                let values = vectors.iter().map(|vector| &vector[group]);
                sum.push(slab_dot(values.zip(&weights)));
            }
        },
    );
    sum
}

/// start + Σ weightᵢ vectorᵢ, for vectors of one length.
fn combine(start: &[Gf8x512], terms: &[(&[Gf8x512], Gf8)]) -> Vec<Gf8x512> {
    let weights: Vec<_> = terms
        .iter()
        .map(|&(_, weight)| Gf8x512::splat(weight))
        .collect();
    let mut sum = Vec::with_capacity(start.len());
    vectorised(
        #[inline(always)]
        || {
            for (group, &first) in start.iter().enumerate() {
                let values = terms.iter().map(|(vector, _)| &vector[group]);
                sum.push(first + slab_dot(values.zip(&weights)));
            }
        },
    );
    sum
}

#[cfg(test)]
mod tests;
