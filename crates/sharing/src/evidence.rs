//! Signed lies that anyone can check offline.
//!
//! All evidence has one form: 2t + 1 operators signed points on one polynomial, and the accused signed a
//! point that is off it. At least t + 1 of those witnesses are honest, so the polynomial is the true one, and
//! an honest operator is never off it. What an operator signs is a pure function of its seeds and the log,
//! so a restart or a lost disk explains nothing.
//!
//! Evidence holds only what was sent to every operator, and so to the cheater that it names.

use crate::{
    excerpt::Excerpt,
    opening::{self, Vector, VectorName},
    proof::{Answer, Claim, Point},
    shape::GROUP_BYTES,
};
use bulkhead_primitives::{Digest, OperatorId, Roster, Shard, Signature, Signed};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// At most about 16 KB, if it holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    accused: OperatorId,
    lie: Lie,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Lie {
    /// The witnesses' vectors and then the accused's, which is wrong in this group.
    Opening { name: VectorName, bytes: u32, group: u32, vectors: Vec<Shown> },
    /// The accused is the prover, or one who answered.
    Proof { claim: Box<Signed<Claim>>, answers: Vec<Signed<Answer>> },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Shown {
    sender: OperatorId,
    hash: Digest,
    signature: Signature,
    excerpt: Excerpt,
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
            Lie::Opening { name, .. } => name.shard,
            Lie::Proof { claim, .. } => claim.statement.block.shard,
        }
    }

    /// The operator who is guilty, if the evidence holds.
    pub fn check(&self, roster: &Roster) -> Option<OperatorId> {
        let holds = match &self.lie {
            Lie::Opening { name, bytes, group, vectors } => {
                self.check_opening(roster, name, *bytes, *group, vectors)?
            }
            Lie::Proof { claim, answers } => self.check_proof(roster, claim, answers),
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
        for &Shown { sender, hash, signature, ref excerpt } in vectors {
            let signed = Signed { statement: Vector { name: *name, bytes, hash }, signer: sender, signature };
            let fresh = points.iter().all(|&(other, _)| other != sender);
            (fresh && signed.verify(roster)).then_some(())?;
            points.push((sender, excerpt.read(bytes as usize, &hash, bytes_of_group(group)?)?));
        }
        let accused = points.pop()?;
        opening::open(committee, &points)?;
        Some(accused.0 == self.accused && opening::first_lie(committee, &points, accused).is_some())
    }

    fn check_proof(&self, roster: &Roster, claim: &Signed<Claim>, answers: &[Signed<Answer>]) -> bool {
        let committee = roster.committee();
        answers.len() == committee.quorum()
            && claim.statement.steps.len() <= Claim::max_steps()
            && claim.signer == claim.statement.prover
            && liars(roster, &claim.statement, answers).any(|(liar, _)| liar == self.accused)
            && claim.verify(roster)
            && answers.iter().all(|answer| answer.verify(roster))
    }

    /// Evidence against `accused`, if its vector is wrong and enough of the `others` of that name are right
    /// and truly signed. The signatures need not have been verified.
    pub fn of_opening<'a>(
        roster: &Roster,
        name: VectorName,
        accused: (OperatorId, Signature, &'a [u8]),
        others: impl IntoIterator<Item = (OperatorId, Signature, &'a [u8])>,
    ) -> Option<Self> {
        let (committee, length) = (roster.committee(), accused.2.len());
        let verified = |(signer, signature, shares): (OperatorId, Signature, &'a [u8])| {
            let signed = Signed { statement: Vector::of(name, shares), signer, signature };
            signed.verify(roster).then_some((signed, shares))
        };
        let lie = verified(accused)?;
        let mut signed: Vec<_> =
            others.into_iter().filter(|other| other.2.len() == length).filter_map(verified).collect();
        let vectors = |signed: &[(Signed<Vector>, &'a [u8])]| -> Vec<_> {
            signed.iter().map(|(signed, shares)| (signed.signer, *shares)).collect()
        };
        let opened = opening::open(committee, &vectors(&signed))?;
        signed.retain(|(signed, _)| opened.agreeing().contains(&signed.signer));
        let group = opening::first_lie(committee, &vectors(&signed), (accused.0, accused.2))? as u32;
        let part = bytes_of_group(group).filter(|part| part.end <= length)?;
        let show = |(signed, shares): (Signed<Vector>, &[u8])| Shown {
            sender: signed.signer,
            hash: signed.statement.hash,
            signature: signed.signature,
            excerpt: Excerpt::new(shares, part.clone()),
        };
        let vectors = signed.into_iter().chain([lie]).map(show).collect();
        let evidence =
            Self { accused: accused.0, lie: Lie::Opening { name, bytes: length as u32, group, vectors } };
        evidence.check(roster).map(|_| evidence)
    }

    /// Evidence against one of the `wanted` operators, if this claim and its answers hold any. The answers'
    /// signatures need not have been verified, and are looked at only if there is a lie.
    pub fn of_proof(
        roster: &Roster,
        claim: &Signed<Claim>,
        answers: &[Signed<Answer>],
        wanted: impl Fn(OperatorId) -> bool,
    ) -> Option<Self> {
        liars(roster, &claim.statement, answers).find(|(liar, _)| wanted(*liar))?;
        let signed: Vec<_> = answers.iter().filter(|answer| answer.verify(roster)).cloned().collect();
        let mut candidates = liars(roster, &claim.statement, &signed).filter(|(liar, _)| wanted(*liar));
        candidates.find_map(|(accused, witnesses)| {
            let needed = |answer: &&Signed<Answer>| {
                answer.signer != claim.signer
                    && (answer.signer == accused || witnesses.contains(&answer.signer))
            };
            let answers = signed.iter().filter(needed).cloned().collect();
            let evidence = Self { accused, lie: Lie::Proof { claim: Box::new(claim.clone()), answers } };
            evidence.check(roster).map(|_| evidence)
        })
    }
}

/// Each operator whose point is off a polynomial that a quorum is on, with that quorum.
fn liars(
    roster: &Roster,
    claim: &Claim,
    answers: &[Signed<Answer>],
) -> impl Iterator<Item = (OperatorId, Vec<OperatorId>)> {
    let committee = roster.committee();
    let points = claim.points(committee, answers.iter().map(|answer| (answer.signer, &answer.statement)));
    let quorum = Point::quorums(committee, &points).next();
    points.into_iter().filter_map(move |point| {
        let quorum = quorum.as_ref().filter(|quorum| !point.fits(&quorum[..committee.witnesses()]))?;
        Some((point.author, quorum.iter().map(|witness| witness.author).collect()))
    })
}
