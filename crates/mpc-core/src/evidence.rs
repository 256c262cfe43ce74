//! Signed lies that anyone can check offline: rule B1 of `docs/protocol/computing.md`.
//!
//! All evidence has one form: 2t + 1 operators signed points on one polynomial, and the accused
//! signed a point that is off it. At least t + 1 of those witnesses are honest, so the polynomial
//! is the true one, and an honest operator is never off it. What an operator signs is a pure
//! function of its seeds and the log, so a restart or a lost disk explains nothing.
//!
//! Evidence holds only what was sent to every operator, and so to the cheater that it names. Of a
//! folded vector it also shows a part of the second halves, which every operator works out when it
//! unfolds.

use crate::{
    bit_sliced::Gf8x512,
    folding::{self, Unfolder},
    opening::{self, Vector, VectorName},
    proof::{Point, TripleProof, VerifierShares},
    range_proof::RangeProof,
    triple_layout::GROUP_BYTES,
};
use bulkhead_primitives::{Digest, OperatorId, Roster, Shard, Signature, Signed};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// At most about 28 KB, if it holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    accused: OperatorId,
    lie: Lie,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Lie {
    /// The witnesses' vectors and then the accused's, which is wrong in this group.
    Opening {
        name: VectorName,
        bytes: u32,
        group: u32,
        vectors: Vec<Shown>,
    },
    /// The accused is the prover, or one who answered.
    Proof {
        claim: Box<Signed<TripleProof>>,
        answers: Vec<Signed<VerifierShares>>,
    },
    /// The accused's fold is not the one that the witnesses' pairs of halves call for, in this
    /// group.
    Fold {
        name: VectorName,
        bytes: u32,
        group: u32,
        witnesses: Vec<(ShownFold, RangeProof)>,
        fold: Box<ShownFold>,
    },
}

/// A part of a fold, and the hash of the second half that was signed with it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct ShownFold {
    fold: Shown,
    second_half: Digest,
}

/// A folded message with its sender's signature, and the second half whose hash it holds.
pub(crate) type FoldWitness<'a> = (Signed<Vector>, &'a [u8], Vec<Gf8x512>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Shown {
    sender: OperatorId,
    hash: Digest,
    signature: Signature,
    excerpt: RangeProof,
}

impl ShownFold {
    fn new(signed: &Signed<Vector>, message: &[u8], part: Range<usize>) -> Option<Self> {
        let (second_half, fold) = folding::split(message)?;
        fold.get(part.clone())?;
        let excerpt = RangeProof::new(fold, part);
        let fold = Shown {
            sender: signed.signer,
            hash: signed.statement.hash,
            signature: signed.signature,
            excerpt,
        };
        Some(Self { fold, second_half })
    }

    /// That part of the fold, if its sender truly signed it under this name.
    fn read(
        &self,
        roster: &Roster,
        name: VectorName,
        bytes: u32,
        part: Range<usize>,
    ) -> Option<&[u8]> {
        self.fold
            .read(roster, name, bytes, Some(self.second_half), part)
    }
}

impl Shown {
    /// That part of a whole vector or of a fold, if its sender truly signed it under this name.
    fn read(
        &self,
        roster: &Roster,
        name: VectorName,
        bytes: u32,
        second_half: Option<Digest>,
        part: Range<usize>,
    ) -> Option<&[u8]> {
        // The statement is built from the one name and length that the evidence has. So an honest
        // vector of another opening cannot be passed off as a lie in this one.
        let statement = Vector {
            name,
            bytes,
            hash: self.hash,
            second_half,
        };
        let signed = Signed {
            statement,
            signer: self.sender,
            signature: self.signature,
        };
        if !signed.verify(roster) {
            return None;
        }
        self.excerpt.read(bytes as usize, &self.hash, part)
    }
}

/// A message with its statement, if its sender truly signed it under this name.
fn verified<'a>(
    roster: &Roster,
    name: VectorName,
    (signer, signature, message): (OperatorId, Signature, &'a [u8]),
) -> Option<(Signed<Vector>, &'a [u8])> {
    let signed = Signed {
        statement: Vector::of(name, message),
        signer,
        signature,
    };
    if !signed.verify(roster) {
        return None;
    }
    Some((signed, message))
}

fn bytes_of_group(group: u32) -> Option<Range<usize>> {
    let start = (group as usize).checked_mul(GROUP_BYTES)?;
    Some(start..start.checked_add(GROUP_BYTES)?)
}

impl Evidence {
    /// Who is accused, rightly or not.
    pub fn accused(&self) -> OperatorId {
        self.accused
    }

    /// Where the lie was told.
    pub fn shard(&self) -> Shard {
        match &self.lie {
            Lie::Opening { name, .. } | Lie::Fold { name, .. } => name.shard,
            Lie::Proof { claim, .. } => claim.statement.block.shard,
        }
    }

    /// The operator who is guilty, if the evidence holds.
    pub fn check(&self, roster: &Roster) -> Option<OperatorId> {
        let holds = match &self.lie {
            Lie::Opening {
                name,
                bytes,
                group,
                vectors,
            } => self.check_opening(roster, name, *bytes, *group, vectors)?,
            Lie::Proof { claim, answers } => self.check_proof(roster, claim, answers),
            Lie::Fold {
                name,
                bytes,
                group,
                witnesses,
                fold,
            } => self.check_fold(roster, *name, *bytes, *group, witnesses, fold)?,
        };
        if holds { Some(self.accused) } else { None }
    }

    fn check_opening(
        &self,
        roster: &Roster,
        name: &VectorName,
        bytes: u32,
        group: u32,
        vectors: &[Shown],
    ) -> Option<bool> {
        let committee = roster.committee();
        if vectors.len() != committee.quorum() + 1 {
            return None;
        }
        let part = bytes_of_group(group)?;
        let mut points = Vec::new();
        for shown in vectors {
            // Only among distinct witnesses are t + 1 sure to be honest.
            if points.iter().any(|&(other, _)| other == shown.sender) {
                return None;
            }
            let shares = shown.read(roster, *name, bytes, None, part.clone())?;
            points.push((shown.sender, shares));
        }
        let (accused, shares) = points.pop()?;
        // The witnesses must agree. Otherwise cheaters among them could fix a false polynomial, and
        // an honest operator would be off it.
        opening::open(committee, &points)?;
        let lie = opening::first_lie(committee, &points, (accused, shares));
        Some(accused == self.accused && lie.is_some())
    }

    fn check_fold(
        &self,
        roster: &Roster,
        name: VectorName,
        bytes: u32,
        group: u32,
        witnesses: &[(ShownFold, RangeProof)],
        accused: &ShownFold,
    ) -> Option<bool> {
        let committee = roster.committee();
        if witnesses.len() != committee.quorum() || accused.fold.sender != self.accused {
            return None;
        }
        let part = bytes_of_group(group)?;
        let mut folds = Vec::new();
        let mut pairs = Vec::new();
        for (shown, second_half) in witnesses {
            let sender = shown.fold.sender;
            if sender == self.accused {
                return None;
            }
            let fold = shown.read(roster, name, bytes, part.clone())?;
            let second = second_half.read(bytes as usize, &shown.second_half, part.clone())?;
            let second = bytemuck::cast_slice(second);
            let first =
                folding::add_second_half(committee, sender, bytemuck::cast_slice(fold), second);
            folds.push((sender, fold));
            pairs.push((sender, [&first, second].concat()));
        }
        // Any five folds fit some polynomial. Only distinct witnesses whose two halves both agree
        // make it the true one.
        let pairs: Vec<_> = pairs
            .iter()
            .map(|(sender, pair)| (*sender, bytemuck::cast_slice(pair)))
            .collect();
        opening::open(committee, &pairs)?;
        let lie = (self.accused, accused.read(roster, name, bytes, part)?);
        Some(opening::first_off(committee, 2 * committee.faults(), &folds, lie).is_some())
    }

    fn check_proof(
        &self,
        roster: &Roster,
        claim: &Signed<TripleProof>,
        answers: &[Signed<VerifierShares>],
    ) -> bool {
        let committee = roster.committee();
        // The sizes are checked first and the signatures last, so that false evidence costs little.
        if answers.len() != committee.quorum()
            || claim.statement.steps.len() > TripleProof::max_steps()
        {
            return false;
        }
        // The point at zero counts as the prover's, so nobody else may have signed it.
        if claim.signer != claim.statement.prover {
            return false;
        }
        if !liars(roster, &claim.statement, answers).any(|(liar, _)| liar == self.accused) {
            return false;
        }
        claim.verify(roster) && answers.iter().all(|answer| answer.verify(roster))
    }

    /// Evidence against `accused`, if its vector is wrong and enough of the `others` of that name
    /// are right and truly signed. The signatures need not have been verified.
    pub fn of_opening<'a>(
        roster: &Roster,
        name: VectorName,
        accused: (OperatorId, Signature, &'a [u8]),
        others: impl IntoIterator<Item = (OperatorId, Signature, &'a [u8])>,
    ) -> Option<Self> {
        let committee = roster.committee();
        let (liar, _, false_shares) = accused;
        let length = false_shares.len();
        let lie = verified(roster, name, accused)?;
        let mut signed: Vec<_> = others
            .into_iter()
            .filter(|(_, _, shares)| shares.len() == length)
            .filter_map(|other| verified(roster, name, other))
            .collect();
        let vectors = |signed: &[(Signed<Vector>, &'a [u8])]| -> Vec<_> {
            signed
                .iter()
                .map(|(signed, shares)| (signed.signer, *shares))
                .collect()
        };
        let opened = opening::open(committee, &vectors(&signed))?;
        signed.retain(|(signed, _)| opened.agreeing().contains(&signed.signer));
        let group = opening::first_lie(committee, &vectors(&signed), (liar, false_shares))? as u32;
        let part = bytes_of_group(group).filter(|part| part.end <= length)?;
        let show = |(signed, shares): (Signed<Vector>, &[u8])| Shown {
            sender: signed.signer,
            hash: signed.statement.hash,
            signature: signed.signature,
            excerpt: RangeProof::new(shares, part.clone()),
        };
        let vectors = signed.into_iter().chain([lie]).map(show).collect();
        let evidence = Self {
            accused: liar,
            lie: Lie::Opening {
                name,
                bytes: length as u32,
                group,
                vectors,
            },
        };
        evidence.check(roster)?;
        Some(evidence)
    }

    /// The same for a folded vector. `others` must include the message that we sent, and `own` is
    /// what we kept of it.
    ///
    /// A wrong hash alone gives none: to show that it is wrong would take whole vectors.
    pub fn of_fold<'a>(
        roster: &Roster,
        name: VectorName,
        own: &Unfolder,
        accused: (OperatorId, Signature, &'a [u8]),
        others: impl IntoIterator<Item = (OperatorId, Signature, &'a [u8])>,
    ) -> Option<Self> {
        let (liar, _, false_message) = accused;
        let lie = verified(roster, name, accused)?;
        let signed: Vec<_> = others
            .into_iter()
            .filter_map(|other| verified(roster, name, other))
            .collect();
        let messages: Vec<_> = signed
            .iter()
            .map(|(signed, message)| (signed.signer, *message))
            .collect();

        let mut witnesses = Vec::new();
        for (witness, second_half) in own.witnesses(&messages)? {
            let (signed, message) = signed.iter().find(|(signed, _)| signed.signer == witness)?;
            witnesses.push((signed.clone(), *message, second_half));
        }
        let right: Vec<_> = witnesses
            .iter()
            .map(|(signed, message, _)| (signed.signer, *message))
            .collect();
        let group = folding::first_lie(roster.committee(), &right, (liar, false_message))?;
        let evidence = Self::assemble_fold(lie, witnesses, group as u32)?;
        evidence.check(roster)?;
        Some(evidence)
    }

    /// It checks nothing.
    pub(crate) fn assemble_fold(
        (signed, message): (Signed<Vector>, &[u8]),
        witnesses: Vec<FoldWitness>,
        group: u32,
    ) -> Option<Self> {
        let part = bytes_of_group(group)?;
        let fold = Box::new(ShownFold::new(&signed, message, part.clone())?);
        let mut shown = Vec::new();
        for (signed, message, second_half) in witnesses {
            let fold = ShownFold::new(&signed, message, part.clone())?;
            shown.push((
                fold,
                RangeProof::new(bytemuck::cast_slice(&second_half), part.clone()),
            ));
        }
        let Vector { name, bytes, .. } = signed.statement;
        Some(Self {
            accused: signed.signer,
            lie: Lie::Fold {
                name,
                bytes,
                group,
                witnesses: shown,
                fold,
            },
        })
    }

    /// Evidence against one of the `wanted` operators, if this proof and its answers hold any. The
    /// answers' signatures need not have been verified, and are looked at only if there is a lie.
    pub fn of_proof(
        roster: &Roster,
        claim: &Signed<TripleProof>,
        answers: &[Signed<VerifierShares>],
        wanted: impl Fn(OperatorId) -> bool,
    ) -> Option<Self> {
        if !liars(roster, &claim.statement, answers).any(|(liar, _)| wanted(liar)) {
            return None;
        }
        let signed: Vec<_> = answers
            .iter()
            .filter(|answer| answer.verify(roster))
            .cloned()
            .collect();
        for (accused, witnesses) in liars(roster, &claim.statement, &signed) {
            if !wanted(accused) {
                continue;
            }
            let needed = |answer: &&Signed<VerifierShares>| {
                answer.signer != claim.signer
                    && (answer.signer == accused || witnesses.contains(&answer.signer))
            };
            let answers = signed.iter().filter(needed).cloned().collect();
            let evidence = Self {
                accused,
                lie: Lie::Proof {
                    claim: Box::new(claim.clone()),
                    answers,
                },
            };
            if evidence.check(roster).is_some() {
                return Some(evidence);
            }
        }
        None
    }
}

/// Each operator whose point is off a polynomial that a quorum is on, with that quorum.
fn liars(
    roster: &Roster,
    claim: &TripleProof,
    answers: &[Signed<VerifierShares>],
) -> impl Iterator<Item = (OperatorId, Vec<OperatorId>)> {
    let committee = roster.committee();
    let points = claim.points(
        committee,
        answers
            .iter()
            .map(|answer| (answer.signer, &answer.statement)),
    );
    let Some(quorum) = Point::quorums(committee, &points).next() else {
        return Vec::new().into_iter();
    };
    let base = &quorum[..committee.one_honest()];
    let witnesses: Vec<_> = quorum.iter().map(|witness| witness.author).collect();
    let mut liars = Vec::new();
    for point in points {
        if !point.fits(base) {
            liars.push((point.author, witnesses.clone()));
        }
    }
    liars.into_iter()
}
