//! The committee as Simplex sees it: who signs, who leads, and what its signatures prove.

use crate::{Block, BlockRef, ConsensusEpoch, View, Vote, leader};
use bulkhead_primitives::{
    Committee, Digest, OperatorId, Roster, SecretKey,
    work::{self, Work},
};
use bytes::Bytes;
use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_consensus::{
    Epochable, Viewable,
    simplex::{
        elector::{self, Scheduled, Terms},
        scheme::ed25519::Scheme,
        types::{self, Attributable},
    },
    types::{Epoch, Round, View as EngineView},
};
use commonware_cryptography::{blake3, certificate::Verifier as _, ed25519};
use commonware_parallel::Sequential;
use commonware_utils::{Participant, non_empty, ordered::Set};
use rand::{SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, sync::Arc};

pub(super) type Payload = blake3::Digest;
pub(super) type Finalization = types::Finalization<Scheme, Payload>;
pub(super) type Certificate = types::Certificate<Scheme, Payload>;

/// The rules of one consensus epoch.
#[derive(Clone)]
pub(crate) struct Rules {
    members: Arc<Members>,
    epoch: ConsensusEpoch,
}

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
    pub block_ref: BlockRef,
    pub certificate: Bytes,
    signers: Vec<Participant>,
}

impl Proof {
    pub(super) fn of(finalization: &Finalization, rules: &Rules) -> Self {
        Self {
            block_ref: rules.block_ref(finalization.view(), finalization.proposal.payload),
            certificate: finalization.encode(),
            signers: finalization.certificate.signers.iter().collect(),
        }
    }
}

/// Batch verification needs coefficients that a forger cannot foresee before it has chosen its
/// forgery.
fn coefficients(signed: &Bytes) -> StdRng {
    StdRng::from_seed(Digest::of("log batch coefficients", signed).0)
}

impl Rules {
    pub fn new(roster: &Roster) -> Self {
        let convert = |bytes: [u8; 32]| {
            ed25519::PublicKey::decode(Copying(&bytes)).expect("a roster's keys are keys")
        };
        let keys: Vec<_> = roster
            .keys()
            .iter()
            .map(|key| convert(key.to_bytes()))
            .collect();
        let participants = Set::from_iter_dedup(keys.iter().cloned());
        let namespace = Digest::of("log votes", roster.log_id());
        let verifier = Scheme::verifier(&namespace.0, participants.clone());
        let members = Members {
            committee: roster.committee(),
            namespace,
            keys,
            participants,
            verifier,
        };
        Self {
            members: Arc::new(members),
            epoch: ConsensusEpoch::FIRST,
        }
    }

    pub fn in_epoch(&self, epoch: ConsensusEpoch) -> Self {
        Self {
            members: self.members.clone(),
            epoch,
        }
    }

    pub fn epoch(&self) -> ConsensusEpoch {
        self.epoch
    }

    /// Every vote signs this number, so that no vote counts in two epochs.
    pub(super) fn engine_epoch(&self) -> Epoch {
        Epoch::new(self.epoch.follows)
    }

    /// Simplex counts each epoch's views from 1. Ours count on.
    pub(super) fn view(&self, view: EngineView) -> View {
        self.epoch.follows.saturating_add(view.get())
    }

    pub(super) fn block_ref(&self, view: EngineView, payload: Payload) -> BlockRef {
        BlockRef {
            view: self.view(view),
            digest: Digest(payload.0),
        }
    }

    pub(super) fn signer(&self, key: &SecretKey) -> Scheme {
        self.signer_if_member(key)
            .expect("our key is on the roster")
    }

    fn signer_if_member(&self, key: &SecretKey) -> Option<Scheme> {
        let key = ed25519::PrivateKey::decode(Copying(key.expose_seed()))
            .expect("any 32 bytes are a key");
        Scheme::signer(
            &self.members.namespace.0,
            self.members.participants.clone(),
            key,
        )
    }

    pub(super) fn verifier(&self) -> &Scheme {
        &self.members.verifier
    }

    pub(super) fn keys(&self) -> &[ed25519::PublicKey] {
        &self.members.keys
    }

    pub(super) fn operator(&self, key: &ed25519::PublicKey) -> Option<OperatorId> {
        self.members
            .committee
            .operators()
            .find(|operator| self.members.keys[operator.index()] == *key)
    }

    pub(super) fn voter(&self, participant: Participant) -> Option<OperatorId> {
        self.members
            .committee
            .operators()
            .find(|&operator| self.participant(operator) == participant)
    }

    fn participant(&self, operator: OperatorId) -> Participant {
        let key = &self.members.keys[operator.index()];
        Participant::from_usize(
            self.members
                .keys
                .iter()
                .filter(|other| *other < key)
                .count(),
        )
    }

    pub(super) fn decode(&self, certificate: &Bytes) -> Option<Finalization> {
        Finalization::decode_cfg(
            certificate.clone(),
            &self.members.verifier.certificate_codec_config(),
        )
        .ok()
    }

    /// An honest peer may send such a one, if it is in another epoch than we are.
    pub fn is_of_another_epoch(&self, certificate: &Bytes) -> bool {
        self.decode(certificate)
            .is_some_and(|finalization| finalization.epoch() != self.engine_epoch())
    }

    pub fn check(&self, certificate: &Bytes) -> Option<Proof> {
        let finalization = self.decode(certificate)?;
        // Replaced processes may go on signing in an epoch that has ended.
        if finalization.epoch() != self.engine_epoch() {
            return None;
        }
        work::charge(Work::Verify, self.members.committee.quorum());
        let holds = finalization.verify(
            &mut coefficients(certificate),
            &self.members.verifier,
            &Sequential,
        );
        if !holds {
            return None;
        }
        Some(Proof::of(&finalization, self))
    }

    /// The vote that `voter` cast, if it is one of those that make up this proof.
    pub fn vote_in(&self, proof: &Proof, voter: OperatorId) -> Option<Vote> {
        if !proof.signers.contains(&self.participant(voter)) {
            return None;
        }
        Some(Vote::Finalize(proof.block_ref.view))
    }

    /// The vote of this epoch that these bytes claim to be. Its signature is not checked.
    pub fn read_vote(&self, bytes: &Bytes) -> Option<Vote> {
        let vote = types::Vote::<Scheme, Payload>::decode(bytes.clone()).ok()?;
        if vote.epoch() != self.engine_epoch() {
            return None;
        }
        let view = self.view(vote.view());
        Some(match vote {
            types::Vote::Notarize(_) => Vote::Notarize(view),
            types::Vote::Nullify(_) => Vote::Nullify(view),
            types::Vote::Finalize(_) => Vote::Finalize(view),
        })
    }

    /// The vote that `voter` cast, if these bytes are one of this epoch.
    pub fn check_vote(&self, bytes: &Bytes, voter: OperatorId) -> Option<Vote> {
        let random = &mut coefficients(bytes);
        let scheme = &self.members.verifier;
        let vote = types::Vote::<Scheme, Payload>::decode(bytes.clone()).ok()?;
        if vote.epoch() != self.engine_epoch() {
            return None;
        }
        work::charge(Work::Verify, 1);
        let view = self.view(vote.view());
        let (signer, holds, vote) = match vote {
            types::Vote::Notarize(vote) => (
                vote.signer(),
                vote.verify(random, scheme, &Sequential),
                Vote::Notarize(view),
            ),
            types::Vote::Nullify(vote) => (
                vote.signer(),
                vote.verify::<_, Payload>(random, scheme, &Sequential),
                Vote::Nullify(view),
            ),
            types::Vote::Finalize(vote) => (
                vote.signer(),
                vote.verify(random, scheme, &Sequential),
                Vote::Finalize(view),
            ),
        };
        // On any less, a cheater could persuade a node that its disk is old, and keep it out.
        if !holds || signer != self.participant(voter) {
            return None;
        }
        Some(vote)
    }
}

/// For blocks that are finalized [by hand](crate::by_hand).
impl Rules {
    /// The block that these bytes show to be notarized or final in this epoch.
    pub fn notarized(&self, certificate: &Bytes) -> Option<BlockRef> {
        let scheme = &self.members.verifier;
        let random = &mut coefficients(certificate);
        let config = scheme.certificate_codec_config();
        let (holds, proposal) = match Certificate::decode_cfg(certificate.clone(), &config).ok()? {
            Certificate::Notarization(it) => (it.verify(random, scheme, &Sequential), it.proposal),
            Certificate::Finalization(it) => (it.verify(random, scheme, &Sequential), it.proposal),
            Certificate::Nullification(_) => return None,
        };
        let counts = holds && proposal.epoch() == self.engine_epoch();
        counts.then(|| self.block_ref(proposal.view(), proposal.payload))
    }

    /// `None` if the key is not on this epoch's roster.
    pub fn vote_to_finalize(&self, block: &Block, key: &SecretKey) -> Option<Bytes> {
        let vote = types::Finalize::sign(&self.signer_if_member(key)?, self.proposal(block))?;
        Some(vote.encode())
    }

    /// `None` unless a quorum's are among these votes.
    pub fn finalization<'a>(
        &self,
        block: &Block,
        votes: impl Iterator<Item = (OperatorId, &'a Bytes)>,
    ) -> Option<Bytes> {
        let scheme = &self.members.verifier;
        let mut by_signer = BTreeMap::new();
        for (voter, bytes) in votes {
            if let Ok(vote) = types::Finalize::<Scheme, Payload>::decode(bytes.clone())
                && self.voter(vote.signer()) == Some(voter)
                && vote.proposal == self.proposal(block)
                && vote.verify(&mut coefficients(bytes), scheme, &Sequential)
            {
                by_signer.insert(vote.signer(), vote);
            }
        }
        let quorum = self.members.committee.quorum();
        if by_signer.len() < quorum {
            return None;
        }
        let votes = non_empty![@by_signer.values().take(quorum)];
        let finalization = Finalization::from_finalizes(scheme, votes, &Sequential).ok()?;
        Some(finalization.encode())
    }

    fn proposal(&self, block: &Block) -> types::Proposal<Payload> {
        let view = |ours: View| EngineView::new(ours.saturating_sub(self.epoch.follows));
        types::Proposal::new(
            Round::new(self.engine_epoch(), view(block.view)),
            view(block.parent.view),
            blake3::Digest(block.block_ref().digest.0),
        )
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

    /// A new leader for each view, and no voting ahead.
    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        self.participant(leader(self.members.committee, self.view(round.view())))
    }
}
