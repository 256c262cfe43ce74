//! Making one epoch's seeds, with no dealer. No I/O.
//!
//! 1. Each holder of a seed sends the other holders a contribution. The seed is the hash of them
//!    all, so one honest holder makes it unpredictable to those outside. Its lasting part is that
//!    of the epoch before, if that had the same roster.
//! 2. Each operator sends all a commitment to each of its seeds, and each seed as it is sealed for its
//!    absent holders.
//! 3. If every seed's holders agree, each operator saves its seeds and signs the commitments and the parcels.
//!
//! It takes every *participant*, so a cheater among them can hold it up. It cannot make honest
//! holders keep different seeds. The participants are a quorum at least, and so have t + 1 of each
//! seed's holders. Those who take no part find their seeds in the ledger.

use crate::message::{Part, ShownSeed};
use bulkhead_mpc_core::{Holders, Seed, Seeds};
use bulkhead_primitives::{Committee, Digest, OperatorId, Roster, SecretKey, SeedEpoch, Signature};
use bulkhead_protocol::inbox::{Parcel, Recipient};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(crate) type HeldSeeds = BTreeMap<Holders, Seed>;

/// An operator's own randomness for one ceremony.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Draw {
    pub nonce: Digest,
    contributions: HeldSeeds,
}

impl Draw {
    pub fn new(committee: Committee, me: OperatorId, random: &mut impl CryptoRng) -> Self {
        let mut nonce = Digest::ZERO;
        random.fill_bytes(&mut nonce.0);
        let contributions =
            Holders::including(committee, me).map(|holders| (holders, Seed::generate(random)));
        Self {
            nonce,
            contributions: contributions.collect(),
        }
    }
}

/// What the operators are to sign, and our own seeds under it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub nonces: Vec<Digest>,
    /// In rising order of holders.
    pub commitments: Vec<Digest>,
    pub seeds: HeldSeeds,
}

pub(crate) struct Ceremony {
    committee: Committee,
    me: OperatorId,
    /// In rising order, and we are one.
    participants: Vec<OperatorId>,
    epoch: SeedEpoch,
    draw: Draw,
    /// Our seeds of the epoch before. Empty in the first ceremony.
    previous: HeldSeeds,
    /// Whether a key that had those has been retired.
    is_new_roster: bool,
    parts: BTreeMap<OperatorId, Part>,
    seeds: Option<HeldSeeds>,
    /// The absent operators that have an inbox.
    recipients: Vec<Recipient>,
    /// Of those seeds. Each takes multiplications on a curve, so they are not made for each message.
    commitments: BTreeMap<Holders, ShownSeed>,
    signed: Option<Signing>,
}

struct Signing {
    roster: Roster,
    digests: Vec<Digest>,
    /// One on each digest.
    signatures: BTreeMap<OperatorId, Vec<Signature>>,
}

impl Ceremony {
    pub fn new(
        committee: Committee,
        me: OperatorId,
        participants: Vec<OperatorId>,
        epoch: SeedEpoch,
        draw: Draw,
    ) -> Self {
        Self {
            committee,
            me,
            participants,
            epoch,
            draw,
            previous: HeldSeeds::new(),
            is_new_roster: false,
            parts: BTreeMap::new(),
            seeds: None,
            recipients: Vec::new(),
            commitments: BTreeMap::new(),
            signed: None,
        }
    }

    /// The new seeds take over the lasting parts of these, which are of an earlier epoch.
    pub fn following(mut self, previous: Option<&Seeds>) -> Self {
        let seeds = previous.into_iter().flat_map(Seeds::iter);
        self.previous = seeds.map(|(holders, it)| (holders, it.clone())).collect();
        self
    }

    pub fn of_new_roster(self, is_new_roster: bool) -> Self {
        Self {
            is_new_roster,
            ..self
        }
    }

    pub fn sealing_for(self, recipients: Vec<Recipient>) -> Self {
        Self { recipients, ..self }
    }

    /// The other participants.
    pub fn peers(&self) -> impl Iterator<Item = OperatorId> {
        self.participants
            .iter()
            .copied()
            .filter(|it| *it != self.me)
    }

    /// Those of a seed's holders who take part.
    fn makers(&self, holders: Holders) -> impl Iterator<Item = OperatorId> {
        holders
            .members()
            .filter(|it| self.participants.contains(it))
    }

    fn recipients_of(&self, holders: Holders) -> impl Iterator<Item = &Recipient> {
        // Secrecy rests on this: an operator is sent only the seeds that it holds.
        let recipients = self.recipients.iter();
        recipients.filter(move |it| holders.contains(it.operator))
    }

    fn shared_with(&self, peer: OperatorId) -> impl Iterator<Item = Holders> + use<> {
        Holders::including(self.committee, self.me).filter(move |holders| holders.contains(peer))
    }

    pub fn part_for(&self, peer: OperatorId) -> Part {
        Part {
            nonce: self.draw.nonce,
            // Secrecy rests on this: a peer gets contributions only to the seeds that it holds.
            contributions: self
                .shared_with(peer)
                .map(|holders| self.draw.contributions[&holders].clone())
                .collect(),
            commitments: self
                .seeds
                .as_ref()
                .map(|_| self.commitments.values().cloned().collect()),
            signatures: self
                .signed
                .as_ref()
                .map(|signing| signing.signatures[&self.me].clone()),
        }
    }

    /// Takes a peer's part in place of its last. Returns whether our own has changed.
    pub fn hear(&mut self, from: OperatorId, part: Part) -> bool {
        let held = Holders::including(self.committee, from).count();
        let well_formed = part.contributions.len() == self.shared_with(from).count()
            && part
                .commitments
                .as_ref()
                .is_none_or(|commitments| commitments.len() == held);
        if !well_formed || !self.participants.contains(&from) {
            return false;
        }
        self.parts.insert(from, part);
        if self.signed.is_some() {
            self.take_signature(from);
            return false;
        }
        let seeds = self.combine();
        let has_changed = seeds != self.seeds;
        if has_changed {
            self.commitments.clear();
            for (&holders, seed) in seeds.iter().flatten() {
                let seal = |to: &Recipient| to.seal(seed, self.epoch, holders);
                let shown = ShownSeed {
                    commitment: seed.commitment(self.epoch, holders),
                    sealed: self.recipients_of(holders).map(seal).collect(),
                };
                self.commitments.insert(holders, shown);
            }
        }
        self.seeds = seeds;
        has_changed
    }

    fn combine(&self) -> Option<HeldSeeds> {
        let mut seeds = HeldSeeds::new();
        for holders in Holders::including(self.committee, self.me) {
            // Every one must contribute, or the one honest holder might be left out.
            let mut contributions = Vec::new();
            for member in self.makers(holders) {
                contributions.push(self.contribution(holders, member)?);
            }
            let mut seed = Seed::combine(contributions);
            match self.previous.get(&holders) {
                Some(previous) if self.is_new_roster => seed.supersede(previous, self.epoch),
                Some(previous) => seed.inherit(previous),
                None => {}
            }
            seeds.insert(holders, seed);
        }
        Some(seeds)
    }

    fn contribution(&self, holders: Holders, member: OperatorId) -> Option<&Seed> {
        if member == self.me {
            return self.draw.contributions.get(&holders);
        }
        let part = self.parts.get(&member)?;
        let index = self
            .shared_with(member)
            .position(|other| other == holders)?;
        part.contributions.get(index)
    }

    fn commitment(&self, holders: Holders, member: OperatorId) -> Option<&ShownSeed> {
        if member == self.me {
            return self.commitments.get(&holders);
        }
        let index =
            Holders::including(self.committee, member).position(|other| other == holders)?;
        let commitments = self.parts.get(&member)?.commitments.as_ref()?;
        commitments.get(index)
    }

    /// `Some` once every seed's holders agree, until we have signed.
    pub fn outcome(&self) -> Option<Outcome> {
        if self.signed.is_some() {
            return None;
        }
        let seeds = self.seeds.clone()?;
        let mut commitments = Vec::new();
        for holders in Holders::all(self.committee) {
            let mut members = self.makers(holders);
            let first = self.commitment(holders, members.next()?)?;
            for member in members {
                // A cheater may have given two honest holders different contributions, or sealed noise.
                if self.commitment(holders, member)? != first {
                    return None;
                }
            }
            commitments.push(first.commitment);
        }
        let nonce = |operator| {
            self.parts
                .get(&operator)
                .map_or(self.draw.nonce, |part| part.nonce)
        };

        Some(Outcome {
            nonces: self.committee.operators().map(nonce).collect(),
            commitments,
            seeds,
        })
    }

    /// One for each recipient. They are true once there is an [outcome](Self::outcome).
    pub fn parcels(&self) -> Vec<Parcel> {
        let sealed = |holders: Holders, to: &Recipient| {
            let place = self.recipients_of(holders).position(|it| it == to)?;
            let shown = self.commitment(holders, self.makers(holders).next()?)?;
            Some((holders, shown.sealed.get(place)?.clone()))
        };
        let parcel = |to: &Recipient| Parcel {
            to: to.clone(),
            seeds: Holders::all(self.committee)
                .filter_map(|holders| sealed(holders, to))
                .collect(),
        };
        self.recipients.iter().map(parcel).collect()
    }

    /// Signs the digests of the outcome. The seeds must be on disk.
    pub fn sign(&mut self, roster: Roster, digests: Vec<Digest>, key: &SecretKey) {
        let ours = digests.iter().map(|it| key.sign(it)).collect();
        self.signed = Some(Signing {
            roster,
            digests,
            signatures: BTreeMap::from([(self.me, ours)]),
        });
        for peer in self.committee.peers(self.me) {
            self.take_signature(peer);
        }
    }

    /// Stops gathering signatures, so that a changed part can lead to another outcome.
    pub fn reopen(&mut self) {
        self.signed = None;
    }

    fn take_signature(&mut self, peer: OperatorId) {
        if let Some(signing) = &mut self.signed
            && let Some(theirs) = self.parts.get(&peer).and_then(|it| it.signatures.as_ref())
            && theirs.len() == signing.digests.len()
            && (signing.digests.iter().zip(theirs))
                .all(|(digest, signature)| signing.roster.verify(peer, digest, signature))
        {
            signing.signatures.insert(peer, theirs.clone());
        }
    }

    /// Every participant's on the digest in this place, in their order.
    pub fn signatures(&self, place: usize) -> Option<Vec<Signature>> {
        let signatures = &self.signed.as_ref()?.signatures;
        if signatures.len() != self.participants.len() {
            return None;
        }
        signatures
            .values()
            .map(|it| it.get(place).copied())
            .collect()
    }

    /// The peers whose part in the current step is missing, or at odds with ours. That is no proof
    /// of guilt: a cheater can set two honest holders at odds.
    pub fn awaited(&self) -> Vec<OperatorId> {
        let is_awaited = |&peer: &OperatorId| match (&self.signed, &self.seeds) {
            (Some(signing), _) => !signing.signatures.contains_key(&peer),
            (None, Some(_)) => self
                .shared_with(peer)
                .any(|holders| self.commitment(holders, peer) != self.commitment(holders, self.me)),
            (None, None) => !self.parts.contains_key(&peer),
        };
        self.peers().filter(is_awaited).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::StdRng};

    fn exchange(tamper: impl Fn(OperatorId, OperatorId, &mut Part)) -> Vec<Ceremony> {
        let (committee, mut random) = (Committee::Seven, StdRng::from_seed([0; 32]));
        let start = |me| {
            let draw = Draw::new(committee, me, &mut random);
            Ceremony::new(committee, me, committee.operators().collect(), 0, draw)
        };
        let mut all: Vec<_> = committee.operators().map(start).collect();
        for from in committee.operators().chain(committee.operators()) {
            for to in committee.peers(from) {
                let mut part = all[from.index()].part_for(to);
                tamper(from, to, &mut part);
                all[to.index()].hear(from, part);
            }
        }
        all
    }

    #[test]
    fn all_reach_the_same_commitments_to_21_different_seeds() {
        let outcomes: Vec<_> = exchange(|_, _, _| ())
            .iter()
            .map(|ceremony| ceremony.outcome().unwrap())
            .collect();
        assert!(
            outcomes
                .iter()
                .all(|outcome| outcome.commitments == outcomes[0].commitments)
        );
        let seeds = outcomes.iter().flat_map(|outcome| outcome.seeds.values());
        let any_name = Holders::all(Committee::Seven).next().unwrap();
        let distinct: std::collections::BTreeSet<_> =
            seeds.map(|seed| seed.commitment(0, any_name)).collect();
        assert_eq!(distinct.len(), 21);
    }

    fn key(number: u8) -> SecretKey {
        SecretKey::from_seed(&[number; 32])
    }

    /// Operators 5 and 6 are away.
    fn exchange_among_five(tamper: impl Fn(OperatorId, &mut Part)) -> Vec<Ceremony> {
        let (committee, mut random) = (Committee::Seven, StdRng::from_seed([0; 32]));
        let five = Vec::from_iter((0..5).map(OperatorId));
        let recipient = |number| Recipient {
            operator: OperatorId(number),
            inbox: key(10 + number).public().clone(),
            identity: key(number).public().clone(),
        };
        let start = |me: &OperatorId| {
            let draw = Draw::new(committee, *me, &mut random);
            Ceremony::new(committee, *me, five.clone(), 3, draw)
                .sealing_for([5, 6].map(recipient).into())
        };
        let mut all: Vec<_> = five.iter().map(start).collect();
        for &from in five.iter().chain(&five) {
            for &to in five.iter().filter(|it| **it != from) {
                let mut part = all[from.index()].part_for(to);
                tamper(from, &mut part);
                all[to.index()].hear(from, part);
            }
        }
        all
    }

    #[test]
    fn an_absent_operators_parcel_has_exactly_its_own_seeds() {
        let all = exchange_among_five(|_, _| ());
        assert!(all.iter().all(|it| it.parcels() == all[0].parcels()));
        let logged = all[0].outcome().unwrap().commitments;
        let opened = all[0].parcels()[1].open(3, &key(16), &key(6));
        let opened = opened
            .iter()
            .map(|(holders, it)| it.commitment(3, *holders));
        let all_seeds = Holders::all(Committee::Seven).zip(logged);
        let its_own = all_seeds.filter(|(holders, _)| holders.contains(OperatorId(6)));
        assert!(opened.eq(its_own.map(|(_, commitment)| commitment)));
    }

    #[test]
    fn nobody_signs_a_seed_that_one_maker_has_sealed_falsely() {
        let all = exchange_among_five(|from, part| {
            let shown = part.commitments.iter_mut().flatten();
            for sealed in shown.flat_map(|it| &mut it.sealed).filter(|_| from.0 == 0) {
                sealed.ciphertext = vec![7; 65].into();
            }
        });
        assert!(all[1..].iter().all(|it| it.outcome().is_none()));
    }

    #[test]
    fn a_two_faced_contribution_leaves_nobody_anything_to_sign() {
        let all = exchange(|from, to, part| {
            if (from.0, to.0) == (0, 3) {
                part.contributions[0] = Seed::from_bytes([7; 32]);
            }
        });
        assert!(all.iter().all(|ceremony| ceremony.outcome().is_none()));
        assert_eq!(all[1].awaited(), [OperatorId(3)]);
    }
}
