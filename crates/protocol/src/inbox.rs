//! Seeds for an operator that has missed their ceremony: rules K7 to K9.
//!
//! A seed has five holders, and two of them may be away when it is made. If the other three then lost their disks,
//! it would be gone. So the ceremony seals each absent holder's seeds into a *parcel*, which the ledger keeps.
//!
//! It takes two secret keys to open one. The *inbox key* is replaced and erased once it has been used, so a later
//! theft opens nothing. The identity key is replaced by a rotation, so an earlier theft opens nothing either.

use crate::genesis::NewEpoch;
use bulkhead_mpc_core::{Holders, Seed};
use bulkhead_primitives::{
    Digest, OperatorId, PublicKey, Roster, SecretKey, SeedEpoch, Signature, Statement, codec,
    key_agreement::{self, Secret, Sender},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// How many inbox keys an operator may log in one epoch. Each voids the ceremonies that leave it out, so a
/// cheater could otherwise keep them from ever ending.
pub const INBOXES_AN_EPOCH_MAX: u32 = 8;

/// "Seal my seeds to this key. I have opened my parcels, or never can."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewInbox {
    /// It counts from 1, and the ledger takes only the next.
    pub serial: u32,
    /// The signer knows of no parcel of this epoch or a later one.
    pub next_epoch: SeedEpoch,
    pub key: PublicKey,
}

impl Statement for NewInbox {
    const DOMAIN: &'static str = "inbox";
}

/// The two keys to which one operator's seeds are sealed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipient {
    pub operator: OperatorId,
    pub inbox: PublicKey,
    pub identity: PublicKey,
}

impl Recipient {
    /// The seed gives the coins, so all its holders get the same bytes, and can check each other's.
    pub fn seal(&self, seed: &Seed, epoch: SeedEpoch, holders: Holders) -> SealedSeed {
        let coins = seed.sealing_coins(epoch, holders);
        let sender = [Sender::new(&coins)];
        let context = self.context(epoch, holders);
        let secrets = [&self.inbox, &self.identity].map(|key| {
            let secrets = key_agreement::as_senders(&sender, key, &context);
            secrets.and_then(|mut it| it.pop())
        });
        let secrets = secrets.map(|it| it.expect("no public key is of small order"));
        let mut ciphertext = codec::encode(seed).to_vec();
        apply_stream(&secrets, &mut ciphertext);
        SealedSeed {
            encapsulated_key: Digest(key_agreement::encapsulated_key(&coins)),
            ciphertext: ciphertext.into(),
        }
    }

    fn context(&self, epoch: SeedEpoch, holders: Holders) -> Digest {
        Digest::of("sealed seed", &(self, epoch, holders))
    }
}

/// A seed has a public commitment, so the ciphertext needs no tag.
fn apply_stream(secrets: &[Secret; 2], bytes: &mut [u8]) {
    let mut hasher = blake3::Hasher::new_derive_key("bulkhead: the stream on a sealed seed");
    let mut stream = vec![0; bytes.len()];
    hasher.update(&*secrets[0]).update(&*secrets[1]);
    hasher.finalize_xof().fill(&mut stream);
    for (byte, mask) in bytes.iter_mut().zip(stream) {
        *byte ^= mask;
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSeed {
    pub encapsulated_key: Digest,
    pub ciphertext: Bytes,
}

/// One operator's seeds of one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub to: Recipient,
    pub seeds: Vec<(Holders, SealedSeed)>,
}

impl Parcel {
    /// Wrong keys give wrong seeds or none, so check each against its commitment.
    pub fn open(
        &self,
        epoch: SeedEpoch,
        inbox: &SecretKey,
        identity: &SecretKey,
    ) -> Vec<(Holders, Seed)> {
        let open = |(holders, sealed): &(Holders, SealedSeed)| {
            let context = self.to.context(epoch, *holders);
            let secret =
                |key| key_agreement::as_recipient(key, &sealed.encapsulated_key.0, &context);
            let mut bytes = sealed.ciphertext.to_vec();
            apply_stream(&[secret(inbox)?, secret(identity)?], &mut bytes);
            Some((*holders, codec::decode(&bytes).ok()?))
        };
        self.seeds.iter().filter_map(open).collect()
    }
}

/// What a ceremony leaves for those who took no part. It is signed apart from the commitments, since
/// those stay in the roster's history for good.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedParcels {
    /// In rising order of operator.
    pub parcels: Vec<Parcel>,
    /// Each participant's, in their order, if there is any parcel.
    pub signatures: Vec<Signature>,
}

impl SignedParcels {
    pub fn digest(parcels: &[Parcel], of: &NewEpoch, roster: &Roster) -> Digest {
        Digest::of("parcels", &(roster.id(), of, parcels))
    }

    #[must_use]
    pub fn verify(&self, of: &NewEpoch, roster: &Roster) -> bool {
        if self.parcels.is_empty() {
            return self.signatures.is_empty();
        }
        let digest = Self::digest(&self.parcels, of, roster);
        let mut signed = of.participants.iter().zip(&self.signatures);
        self.signatures.len() == of.participants.len()
            && signed.all(|((signer, _), signature)| roster.verify(*signer, &digest, signature))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::Committee;

    #[test]
    fn a_parcel_opens_only_with_both_of_its_keys() {
        let [inbox, identity, other] = [1, 2, 3].map(|it| SecretKey::from_seed(&[it; 32]));
        let holders = Holders::all(Committee::Seven).next().unwrap();
        let seed = Seed::from_parts([4; 32], [5; 32]);
        let to = Recipient {
            operator: OperatorId(0),
            inbox: inbox.public().clone(),
            identity: identity.public().clone(),
        };
        let seeds = vec![(holders, to.seal(&seed, 7, holders))];
        let parcel = Parcel { to, seeds };
        let opens = |inbox, identity| parcel.open(7, inbox, identity) == [(holders, seed.clone())];
        assert!(opens(&inbox, &identity));
        assert!(!opens(&other, &identity), "a later thief opens it");
        assert!(!opens(&inbox, &other), "a retired key opens it");
    }
}
