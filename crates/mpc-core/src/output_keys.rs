//! The keys to a party's private outputs, which outlive the seeds.
//!
//! There is one for each seed, as with the pad keys under which the party bids. But these are
//! agreed between the seed and the party's identity key, by [`key_agreement`]. A seed's holders are
//! the sender, with coins from the seed, and the seed's [commitment](crate::Seed::commitment) is the
//! encapsulated key. The log keeps every commitment for good.
//!
//! So a party needs only its identity key to read its outputs, at any time. Nothing is sent or
//! stored for that, and so there is nothing that a cheater could withhold or spoil. Any t operators
//! still lack one of the keys. The pad keys of its bids come from the seeds alone, and go with them.

use crate::{HeldPadKeys, Holders, PadKeys, Seeds, prf::Key, prf_domain::PadDomain};
use bulkhead_primitives::{
    AuctionId, Committee, DeploymentId, Digest, OperatorId, Party, PublicKey, Roster, SecretKey,
    SeedEpoch, Window, key_agreement,
};
use serde::{Deserialize, Serialize};

/// The output keys of one party that one operator holds, or its [early](Seeds::early_output_keys) ones.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct HeldOutputKeys(pub(crate) HeldPadKeys);

/// All of a party's output keys, or all of its early ones.
///
/// Any keys turn a ciphertext into some plaintext. So these have a type of their own, and the pad
/// keys of bids can neither open an output nor be vouched for:
///
/// ```compile_fail,E0599
/// fn vouch(keys: &bulkhead_mpc_core::PadKeys) {
///     keys.output_pads();
/// }
/// ```
#[derive(Clone, PartialEq, Eq)]
pub struct OwnOutputKeys(pub(crate) PadKeys);

/// A window of the same name may have run under these keys in another history. So each gives way to one that
/// is derived from it and from the name of ours.
fn reopen(keys: &mut [Key], history: Option<&Digest>) {
    let Some(history) = history else {
        return;
    };
    for key in keys {
        let derived = Digest::of("reopened output key", &(history, key.0));
        key.0 = std::array::from_fn(|index| derived.0[index]);
    }
}

impl HeldOutputKeys {
    /// What these early keys are in one window.
    #[must_use]
    pub fn in_window(mut self, window: Window, roster: &Roster) -> Self {
        reopen(&mut self.0.0, roster.reopened_under(window));
        self
    }

    /// As [`Seeds::in_branch`].
    #[must_use]
    pub fn in_branch(mut self, branch: Option<Digest>) -> Self {
        reopen(&mut self.0.0, branch.as_ref());
        self
    }
}

impl OwnOutputKeys {
    /// What these early keys are in one window.
    #[must_use]
    pub fn in_window(mut self, window: Window, roster: &Roster) -> Self {
        reopen(&mut self.0.0, roster.reopened_under(window));
        self
    }

    /// As [`Seeds::in_branch`].
    #[must_use]
    pub fn in_branch(mut self, branch: Option<Digest>) -> Self {
        reopen(&mut self.0.0, branch.as_ref());
        self
    }

    /// As [`PadKeys::agreed`], for the early keys, which come from the operators.
    pub fn agreed<'a>(
        committee: Committee,
        answers: impl IntoIterator<Item = (OperatorId, &'a HeldOutputKeys)>,
    ) -> Option<Self> {
        let answers = answers
            .into_iter()
            .map(|(operator, held)| (operator, &held.0));
        PadKeys::agreed(committee, answers).map(Self)
    }

    /// Decrypts a private output in place.
    pub fn open_output(&self, window: Window, auction: AuctionId, bytes: &mut [u8]) {
        self.0.apply(&PadDomain::Output { window, auction }, bytes);
    }
}

/// Two parties whose keys are the same point must not have the same pads, so it names the party.
fn context(genesis: &Digest, epoch: SeedEpoch, deployment: DeploymentId, party: Party) -> Digest {
    Digest::of("output keys", &(genesis, epoch, deployment, party))
}

/// One operator's side of the agreement, for one epoch. It is as secret as the seeds.
pub struct KeyPairs {
    genesis: Digest,
    epoch: SeedEpoch,
    senders: Vec<key_agreement::Sender>,
}

impl KeyPairs {
    pub fn of(seeds: &Seeds) -> Self {
        let epoch = seeds.epoch();
        let senders = seeds
            .iter()
            .map(|(holders, seed)| key_agreement::Sender::new(&seed.coins(epoch, holders)));
        Self {
            genesis: *seeds.genesis(),
            epoch,
            senders: senders.collect(),
        }
    }

    /// The keys that the operator holds. Each takes a multiplication on a curve, so keep them for
    /// the epoch. `None` for an identity of small order, under which nothing could be kept secret.
    pub fn held(
        &self,
        deployment: DeploymentId,
        party: Party,
        identity: &PublicKey,
    ) -> Option<HeldOutputKeys> {
        let context = context(&self.genesis, self.epoch, deployment, party);
        let secrets = key_agreement::as_senders(&self.senders, identity, &context)?;
        let keys = secrets.iter().map(|secret| Key(**secret));
        Some(HeldOutputKeys(HeldPadKeys(keys.collect())))
    }
}

/// All of the keys, from the log's commitments to the epoch's seeds. `None` if these cannot be
/// such commitments.
pub fn own(
    roster: &Roster,
    epoch: SeedEpoch,
    commitments: &[Digest],
    deployment: DeploymentId,
    party: Party,
    identity: &SecretKey,
) -> Option<OwnOutputKeys> {
    if commitments.len() != Holders::all(roster.committee()).count() {
        return None;
    }
    let context = context(roster.origin(), epoch, deployment, party);
    let mut keys = Vec::new();
    for commitment in commitments {
        let secret = key_agreement::as_recipient(identity, &commitment.0, &context)?;
        keys.push(Key(*secret));
    }
    PadKeys::try_from(keys).ok().map(OwnOutputKeys)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Seed;
    use std::collections::BTreeSet;

    /// A key and its negative are one key to X25519, and the ledger takes them for two.
    #[test]
    fn one_identity_has_other_keys_as_another_party_and_in_another_place() {
        let identity = SecretKey::from_seed(&[1; 32]).public().clone();
        let mut negated = identity.to_bytes();
        negated[31] ^= 0x80;
        let negated = PublicKey::from_bytes(&negated).unwrap();
        let party = Party { role: 0, number: 0 };
        let other_genesis = Digest::of("another", &());

        let mut seen = BTreeSet::new();
        for (genesis, epoch, deployment, party, identity) in [
            (Digest::ZERO, 0, 0, party, &identity),
            (Digest::ZERO, 0, 0, Party { number: 1, ..party }, &negated),
            (Digest::ZERO, 0, 0, Party { role: 1, ..party }, &negated),
            (Digest::ZERO, 0, 1, party, &identity),
            (Digest::ZERO, 1, 0, party, &identity),
            (other_genesis, 0, 0, party, &identity),
        ] {
            let seeds = &Seeds::dealt(genesis, Committee::Seven, epoch, 1)[0];
            let of_outputs = KeyPairs::of(seeds)
                .held(deployment, party, identity)
                .unwrap()
                .0;
            let of_bids = seeds.pad_keys(deployment, party);
            for key in of_outputs.0.iter().chain(&of_bids.0) {
                assert!(seen.insert(key.0), "a key serves twice");
            }
        }
    }

    #[test]
    fn early_output_keys_outlast_the_epoch_and_serve_for_nothing_else() {
        let of_epoch = |epoch| Seeds::dealt(Digest::ZERO, Committee::Seven, epoch, 1).remove(0);
        let party = Party { role: 0, number: 0 };
        assert!(of_epoch(0).early_output_keys(0, party) == of_epoch(1).early_output_keys(0, party));

        let seeds = of_epoch(0);
        let mut seen = BTreeSet::new();
        for keys in [
            seeds.early_output_keys(0, party).0,
            seeds.early_output_keys(1, party).0,
            seeds.early_output_keys(0, Party { number: 1, ..party }).0,
            seeds.pad_keys(0, party),
        ] {
            for key in &keys.0 {
                assert!(seen.insert(key.0), "a key serves twice");
            }
        }
    }

    /// What outlasts the erasure must open no bid, and a peer that lends a seed must not alter it.
    #[test]
    fn the_lasting_part_of_a_seed_changes_its_commitment_and_no_pad_key() {
        let seeds = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 1).remove(0);
        let mut altered = Vec::new();
        for (holders, seed) in seeds.iter() {
            let mut other = seed.clone();
            other.inherit(&Seed::from_bytes([1; 32]));
            assert_ne!(other.commitment(0, holders), seed.commitment(0, holders));
            altered.push((holders, other));
        }
        let altered =
            Seeds::new(Digest::ZERO, Committee::Seven, seeds.operator(), 0, altered).unwrap();
        let party = Party { role: 0, number: 0 };
        assert!(altered.pad_keys(0, party) == seeds.pad_keys(0, party));
        assert!(altered.early_output_keys(0, party) != seeds.early_output_keys(0, party));
    }
}
