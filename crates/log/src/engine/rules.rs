//! The committee as Simplex sees it: who signs, who leads, and what its signatures prove.

use crate::{Place, View, leader};
use bulkhead_primitives::{Committee, Digest, OperatorId, Roster, SecretKey};
use bytes::Bytes;
use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::{
        elector::{self, Scheduled, Terms},
        scheme::ed25519::Scheme,
        types::{self, Attributable},
    },
    types::Round,
};
use commonware_cryptography::{blake3, certificate::Verifier as _, ed25519};
use commonware_parallel::Sequential;
use commonware_utils::{Participant, ordered::Set};
use rand::{SeedableRng, rngs::StdRng};
use std::sync::Arc;

pub(super) type Payload = blake3::Digest;
pub(super) type Finalization = types::Finalization<Scheme, Payload>;
pub(super) type Certificate = types::Certificate<Scheme, Payload>;

#[derive(Clone)]
pub(crate) struct Rules(Arc<Members>);

struct Members {
    committee: Committee,
    namespace: Digest,
    /// In the order of operators. Simplex numbers its participants in the order of keys.
    keys: Vec<ed25519::PublicKey>,
    participants: Set<ed25519::PublicKey>,
    verifier: Scheme,
}

/// A finalization that has been checked.
pub(crate) struct Proof {
    pub place: Place,
    pub certificate: Bytes,
    signers: Vec<Participant>,
}

impl Proof {
    pub(super) fn of(finalization: &Finalization) -> Self {
        let place =
            Place { view: finalization.view().get(), digest: Digest(finalization.proposal.payload.0) };
        Self {
            place,
            certificate: finalization.encode(),
            signers: finalization.certificate.signers.iter().collect(),
        }
    }
}

/// What an operator signed, without the particulars.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Vote {
    Notarize(View),
    Nullify(View),
    Finalize(View),
}

impl Vote {
    pub fn view(self) -> View {
        let (Self::Notarize(view) | Self::Nullify(view) | Self::Finalize(view)) = self;
        view
    }
}

/// Batch verification needs coefficients that a forger cannot foresee before it has chosen its forgery.
fn coefficients(signed: &Bytes) -> StdRng {
    StdRng::from_seed(Digest::of("log batch coefficients", signed).0)
}

impl Rules {
    pub fn new(roster: &Roster) -> Self {
        let convert =
            |bytes: [u8; 32]| ed25519::PublicKey::decode(Copying(&bytes)).expect("a roster's keys are keys");
        let keys: Vec<_> = roster.keys().iter().map(|key| convert(key.to_bytes())).collect();
        let participants = Set::from_iter_dedup(keys.iter().cloned());
        let namespace = Digest::of("log votes", roster.genesis());
        let verifier = Scheme::verifier(&namespace.0, participants.clone());
        Self(Arc::new(Members { committee: roster.committee(), namespace, keys, participants, verifier }))
    }

    pub(super) fn signer(&self, key: &SecretKey) -> Scheme {
        let key = ed25519::PrivateKey::decode(Copying(key.expose_seed())).expect("any 32 bytes are a key");
        Scheme::signer(&self.0.namespace.0, self.0.participants.clone(), key)
            .expect("our key is on the roster")
    }

    pub(super) fn verifier(&self) -> &Scheme {
        &self.0.verifier
    }

    pub(super) fn keys(&self) -> &[ed25519::PublicKey] {
        &self.0.keys
    }

    pub(super) fn operator(&self, key: &ed25519::PublicKey) -> Option<OperatorId> {
        self.0.committee.operators().find(|operator| self.0.keys[operator.index()] == *key)
    }

    fn participant(&self, operator: OperatorId) -> Participant {
        let key = &self.0.keys[operator.index()];
        Participant::from_usize(self.0.keys.iter().filter(|other| *other < key).count())
    }

    pub(super) fn decode(&self, certificate: &Bytes) -> Option<Finalization> {
        Finalization::decode_cfg(certificate.clone(), &self.0.verifier.certificate_codec_config()).ok()
    }

    pub fn check(&self, certificate: &Bytes) -> Option<Proof> {
        let finalization = self.decode(certificate)?;
        let holds = finalization.verify(&mut coefficients(certificate), &self.0.verifier, &Sequential);
        holds.then(|| Proof::of(&finalization))
    }

    /// The vote that `voter` cast, if it is one of those that make up this proof.
    pub fn vote_in(&self, proof: &Proof, voter: OperatorId) -> Option<Vote> {
        proof.signers.contains(&self.participant(voter)).then_some(Vote::Finalize(proof.place.view))
    }

    /// The vote that `voter` cast, if these bytes are one.
    pub fn check_vote(&self, bytes: &Bytes, voter: OperatorId) -> Option<Vote> {
        let (random, scheme) = (&mut coefficients(bytes), &self.0.verifier);
        let vote = types::Vote::<Scheme, Payload>::decode(bytes.clone()).ok()?;
        let view = vote.view().get();
        let (signer, holds, vote) = match vote {
            types::Vote::Notarize(vote) => {
                (vote.signer(), vote.verify(random, scheme, &Sequential), Vote::Notarize(view))
            }
            types::Vote::Nullify(vote) => {
                (vote.signer(), vote.verify::<_, Payload>(random, scheme, &Sequential), Vote::Nullify(view))
            }
            types::Vote::Finalize(vote) => {
                (vote.signer(), vote.verify(random, scheme, &Sequential), Vote::Finalize(view))
            }
        };
        (holds && signer == self.participant(voter)).then_some(vote)
    }
}

impl elector::Config<Scheme> for Rules {
    type Elector = Self;

    fn build(self, _: &Set<ed25519::PublicKey>) -> Self {
        self
    }
}

impl elector::Elector<Scheme> for Rules {
    type Mode = Scheduled;

    /// A new leader for each view, and no voting ahead: the fence counts on both.
    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        self.participant(leader(self.0.committee, round.view().get()))
    }
}
