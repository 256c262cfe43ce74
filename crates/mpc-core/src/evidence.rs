//! Signed lies that anyone can check offline.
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
        let Shown {
            sender,
            hash,
            signature,
            ref excerpt,
        } = self.fold;
        let statement = Vector {
            name,
            bytes,
            hash,
            second_half: Some(self.second_half),
        };
        if !(Signed {
            statement,
            signer: sender,
            signature,
        })
        .verify(roster)
        {
            return None;
        }
        excerpt.read(bytes as usize, &hash, part)
    }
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
        holds.then_some(self.accused)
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
        let mut points = Vec::new();
        for &Shown {
            sender,
            hash,
            signature,
            ref excerpt,
        } in vectors
        {
            let statement = Vector {
                name: *name,
                bytes,
                hash,
                second_half: None,
            };
            let signed = Signed {
                statement,
                signer: sender,
                signature,
            };
            let fresh = points.iter().all(|&(other, _)| other != sender);
            (fresh && signed.verify(roster)).then_some(())?;
            points.push((
                sender,
                excerpt.read(bytes as usize, &hash, bytes_of_group(group)?)?,
            ));
        }
        let accused = points.pop()?;
        opening::open(committee, &points)?;
        Some(accused.0 == self.accused && opening::first_lie(committee, &points, accused).is_some())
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
            let second = bytemuck::cast_slice(second_half.read(
                bytes as usize,
                &shown.second_half,
                part.clone(),
            )?);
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
        answers.len() == committee.quorum()
            && claim.statement.steps.len() <= TripleProof::max_steps()
            && claim.signer == claim.statement.prover
            && liars(roster, &claim.statement, answers).any(|(liar, _)| liar == self.accused)
            && claim.verify(roster)
            && answers.iter().all(|answer| answer.verify(roster))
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
        let length = accused.2.len();
        let verified = |(signer, signature, shares): (OperatorId, Signature, &'a [u8])| {
            let signed = Signed {
                statement: Vector::of(name, shares),
                signer,
                signature,
            };
            signed.verify(roster).then_some((signed, shares))
        };
        let lie = verified(accused)?;
        let mut signed: Vec<_> = others
            .into_iter()
            .filter(|other| other.2.len() == length)
            .filter_map(verified)
            .collect();
        let vectors = |signed: &[(Signed<Vector>, &'a [u8])]| -> Vec<_> {
            signed
                .iter()
                .map(|(signed, shares)| (signed.signer, *shares))
                .collect()
        };
        let opened = opening::open(committee, &vectors(&signed))?;
        signed.retain(|(signed, _)| opened.agreeing().contains(&signed.signer));
        let group =
            opening::first_lie(committee, &vectors(&signed), (accused.0, accused.2))? as u32;
        let part = bytes_of_group(group).filter(|part| part.end <= length)?;
        let show = |(signed, shares): (Signed<Vector>, &[u8])| Shown {
            sender: signed.signer,
            hash: signed.statement.hash,
            signature: signed.signature,
            excerpt: RangeProof::new(shares, part.clone()),
        };
        let vectors = signed.into_iter().chain([lie]).map(show).collect();
        let evidence = Self {
            accused: accused.0,
            lie: Lie::Opening {
                name,
                bytes: length as u32,
                group,
                vectors,
            },
        };
        evidence.check(roster).map(|_| evidence)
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
        let verified = |(signer, signature, message): (OperatorId, Signature, &'a [u8])| {
            let signed = Signed {
                statement: Vector::of(name, message),
                signer,
                signature,
            };
            signed.verify(roster).then_some((signed, message))
        };
        let lie = verified(accused)?;
        let signed: Vec<_> = others.into_iter().filter_map(verified).collect();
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
        let group = folding::first_lie(roster.committee(), &right, (accused.0, accused.2))?;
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

    /// Evidence against one of the `wanted` operators, if this claim and its answers hold any. The
    /// answers' signatures need not have been verified, and are looked at only if there is a lie.
    pub fn of_proof(
        roster: &Roster,
        claim: &Signed<TripleProof>,
        answers: &[Signed<VerifierShares>],
        wanted: impl Fn(OperatorId) -> bool,
    ) -> Option<Self> {
        liars(roster, &claim.statement, answers).find(|(liar, _)| wanted(*liar))?;
        let signed: Vec<_> = answers
            .iter()
            .filter(|answer| answer.verify(roster))
            .cloned()
            .collect();
        let mut candidates =
            liars(roster, &claim.statement, &signed).filter(|(liar, _)| wanted(*liar));
        candidates.find_map(|(accused, witnesses)| {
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
            evidence.check(roster).map(|_| evidence)
        })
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
    let quorum = Point::quorums(committee, &points).next();
    points.into_iter().filter_map(move |point| {
        let quorum = quorum
            .as_ref()
            .filter(|quorum| !point.fits(&quorum[..committee.one_honest()]))?;
        Some((
            point.author,
            quorum.iter().map(|witness| witness.author).collect(),
        ))
    })
}
