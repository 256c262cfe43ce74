//! Ciphertexts that turn into shares.
//!
//! A party has one pad key for each seed, and its pad is the XOR of all their streams. An operator
//! has the keys of its own seeds, which give it a *share* of that pad. So a ciphertext plus that
//! share is a share of the plaintext, and a bidder has no way to deal inconsistent shares, or
//! anything but bits.
//!
//! Private outputs are masked in the same way, but under [keys of their own](crate::output_keys).

use crate::{
    CircuitsSerial, Holders, Rows, Seeds,
    gf8::Gf8,
    mask_ledger::{self, Pad},
    output_keys::HeldOutputKeys,
    prf::{GROUP_BYTES, Key, Streams},
    prf_domain::{PadDomain, PrfDomain},
};
use bulkhead_primitives::{AuctionId, Committee, DeploymentId, Digest, OperatorId, Party, Window};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, PoisonError},
};

/// The pad keys of one party that one operator holds, in rising order of holders. For that party
/// alone.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldPadKeys(pub(crate) Vec<Key>);

/// The hash of each of one operator's [`HeldPadKeys`]. They open nothing, so any operator may see them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PadKeyHashes(Vec<Digest>);

/// All of a party's pad keys, for one deployment and epoch.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Key>")]
pub struct PadKeys(pub(crate) Vec<Key>);

impl TryFrom<Vec<Key>> for PadKeys {
    type Error = &'static str;

    fn try_from(keys: Vec<Key>) -> Result<Self, Self::Error> {
        for committee in [Committee::Four, Committee::Seven] {
            if keys.len() == Holders::all(committee).count() {
                return Ok(Self(keys));
            }
        }
        Err("there must be one pad key for each seed")
    }
}

/// An operator's shares of one party's pads. Making one takes microseconds, so keep it for the
/// epoch.
pub struct PadShares(Streams);

/// An operator's shares of the pads under which one window leaves its secrets. Nobody holds these
/// pads.
pub struct CarryPads(Streams);

/// Selects the pad of one row that rests, among those of its party. It must stand for one value for ever.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestingName([u8; 16]);

impl RestingName {
    pub fn of(digest: &Digest) -> Self {
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

/// Selects the pad of one sheet among those of its party. It is all that the pad takes of the header's hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PadStart([u8; 12]);

impl PadStart {
    pub fn of(header: &Digest) -> Self {
        let start = PadDomain::Sheet { header }.start().to_le_bytes();
        Self(std::array::from_fn(|index| start[4 + index]))
    }

    fn start(self) -> u128 {
        let mut start = [0; 16];
        start[4..].copy_from_slice(&self.0);
        u128::from_le_bytes(start)
    }
}

/// Whose bids some pads are for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PadOwner {
    /// A party, under the key that it was admitted with.
    First(Party),
    /// A party under a key that has replaced that one, whose holder may be a thief.
    Later(Party, [u8; 32]),
}

impl From<Party> for PadOwner {
    fn from(party: Party) -> Self {
        Self::First(party)
    }
}

impl PadOwner {
    fn domain(self, deployment: DeploymentId) -> PrfDomain {
        match self {
            Self::First(party) => PrfDomain::PadKey { deployment, party },
            Self::Later(party, key) => PrfDomain::LaterPadKey {
                deployment,
                party,
                key,
            },
        }
    }
}

impl Seeds {
    /// What to send to a party that has shown who it is, on an encrypted link. A party's number is
    /// never given to a second identity.
    pub fn pad_keys(&self, deployment: DeploymentId, owner: impl Into<PadOwner>) -> HeldPadKeys {
        HeldPadKeys(self.derive(&owner.into().domain(deployment)))
    }

    pub fn pad_shares(&self, deployment: DeploymentId, owner: impl Into<PadOwner>) -> PadShares {
        PadShares(self.streams(&owner.into().domain(deployment)))
    }

    /// These must be the seeds of the epoch of `written_in`, also when a later window reads.
    pub fn carry_pads(&self, written_in: Window) -> CarryPads {
        CarryPads(self.streams(&PrfDomain::Carry { written_in }))
    }
}

impl HeldPadKeys {
    /// The key of one seed, if `operator` gave this answer. A cheater's answer may be too short.
    fn key(&self, committee: Committee, operator: OperatorId, holders: Holders) -> Option<&Key> {
        let index = Holders::including(committee, operator).position(|other| other == holders)?;
        self.0.get(index)
    }

    /// `context` must name the party, so that a guess at a key can be tried on that party's alone.
    pub fn hashes(&self, context: &Digest) -> PadKeyHashes {
        PadKeyHashes(self.0.iter().map(|key| hash_of(key, context)).collect())
    }
}

fn hash_of(key: &Key, context: &Digest) -> Digest {
    Digest::of("pad key", &(context, key))
}

impl PadKeyHashes {
    /// Whether there is one for each seed that an operator holds.
    pub fn is_whole(&self, committee: Committee) -> bool {
        self.0.len() == Holders::including(committee, OperatorId(0)).count()
    }

    /// The hash of each seed's key, if these are a quorum's and no two of them differ on a seed. A quorum
    /// has t + 1 holders of every seed, so the hashes are then the true ones.
    pub fn agreed(
        committee: Committee,
        stated: &BTreeMap<OperatorId, &Self>,
    ) -> Option<BTreeMap<Holders, Digest>> {
        if stated.len() < committee.quorum() {
            return None;
        }
        let mut agreed = BTreeMap::new();
        for (operator, hashes) in stated {
            if !committee.contains(*operator) || !hashes.is_whole(committee) {
                return None;
            }
            for (holders, hash) in Holders::including(committee, *operator).zip(&hashes.0) {
                if agreed.entry(holders).or_insert(*hash) != hash {
                    return None;
                }
            }
        }
        Some(agreed)
    }
}

impl PadKeys {
    /// Takes each key once t + 1 of its holders agree on it; `None` until that is so for every key.
    /// The honest operators' answers always suffice. An operator counts once, however often it is
    /// listed.
    pub fn agreed<'a>(
        committee: Committee,
        answers: impl IntoIterator<Item = (OperatorId, &'a HeldPadKeys)>,
    ) -> Option<Self> {
        let answers: BTreeMap<_, _> = answers.into_iter().collect();
        let mut keys = Vec::new();
        for holders in Holders::all(committee) {
            let mut offered: Vec<&Key> = Vec::new();
            for operator in holders.members() {
                if let Some(held) = answers.get(&operator)
                    && let Some(key) = held.key(committee, operator, holders)
                {
                    offered.push(key);
                }
            }
            // One of t + 1 holders is honest. If t sufficed, cheaters could hand a bidder a false
            // key, and its bids would be decrypted to other values.
            let support = |key: &Key| offered.iter().filter(|&&other| other == key).count();
            let agreed = offered
                .iter()
                .copied()
                .find(|key| support(key) >= committee.one_honest())?;
            keys.push(agreed.clone());
        }
        Some(Self(keys))
    }

    /// Takes each key from any one holder, by the hashes that [a quorum agree on](PadKeyHashes::agreed).
    /// Any t + 1 honest operators' answers suffice.
    pub fn matching(
        committee: Committee,
        answers: &[(OperatorId, HeldPadKeys)],
        hashes: &BTreeMap<Holders, Digest>,
        context: &Digest,
    ) -> Option<Self> {
        let mut keys = Vec::new();
        for holders in Holders::all(committee) {
            let true_hash = *hashes.get(&holders)?;
            let mut offered = answers
                .iter()
                .filter_map(|(operator, held)| held.key(committee, *operator, holders));
            // Under a false key, the party's bids would be decrypted to other values.
            let key = offered.find(|key| hash_of(key, context) == true_hash)?;
            keys.push(key.clone());
        }
        Some(Self(keys))
    }

    /// Encrypts a sheet's secret bytes in place, or decrypts them. `header` is the hash of the
    /// *whole* header, fresh salt included, and must never be used for other bytes.
    pub fn encrypt(&self, header: &Digest, bytes: &mut [u8]) {
        self.apply(&PadDomain::Sheet { header }, bytes);
    }

    pub(crate) fn apply(&self, domain: &PadDomain, bytes: &mut [u8]) {
        // Every seed's polynomial is 1 at 0, so the pad itself is the plain XOR of all streams.
        // Any t operators lack one of them.
        let weights = self.0.iter().map(|_| Gf8::ONE);
        Streams::new(&self.0, weights).add_to(domain.start(), [bytes]);
    }
}

impl PadShares {
    /// Appends shares of the bytes that [`PadKeys::encrypt`] turned into `ciphertext`.
    pub fn share_sheet(&self, header: &Digest, ciphertext: &[u8], to: &mut Rows) {
        self.share_parts(PadStart::of(header), [(0, ciphertext)], to);
    }

    /// The same for some parts of a sheet's ciphertext, each with its offset there. It is quickest
    /// if the offsets rise.
    pub fn share_parts<'a>(
        &self,
        pad: PadStart,
        parts: impl IntoIterator<Item = (usize, &'a [u8])>,
        to: &mut Rows,
    ) {
        let start = pad.start();
        // The group of the pad that was drawn last, which neighbouring parts share.
        let mut drawn = None;
        let mut pad = [[0; GROUP_BYTES]; 3];
        for (mut offset, mut ciphertext) in parts {
            while !ciphertext.is_empty() {
                let group = offset / GROUP_BYTES;
                if drawn != Some(group) {
                    pad = self.0.group_of_shares(start, group);
                    drawn = Some(group);
                }
                let within = offset % GROUP_BYTES;
                let (now, later) = ciphertext.split_at(ciphertext.len().min(GROUP_BYTES - within));
                let planes = to.grow(now.len());
                // The ciphertext is public, and a public bit is shared as itself in plane 0.
                planes[0].copy_from_slice(now);
                for (plane, pad) in planes.into_iter().zip(&pad) {
                    for (byte, pad) in plane.iter_mut().zip(&pad[within..]) {
                        *byte ^= pad;
                    }
                }
                offset += now.len();
                ciphertext = later;
            }
        }
    }

    /// Appends shares of a row that was opened under [`PadCache::mask_resting`].
    pub fn share_resting(&self, name: &RestingName, ciphertext: &[u8], to: &mut Rows) {
        let planes = to.grow(ciphertext.len());
        planes[0].copy_from_slice(ciphertext);
        self.0.add_to(PadDomain::Resting { name }.start(), planes);
    }

    /// Puts on these shares the pad that [`open_output`](crate::output_keys::OwnOutputKeys::open_output) takes off.
    pub fn mask_output(&self, window: Window, auction: AuctionId, secret: [&mut [u8]; 3]) {
        self.0
            .add_to(PadDomain::Output { window, auction }.start(), secret);
    }
}

impl CarryPads {
    /// Puts the window's pad with this number on these shares, or takes it off again.
    pub fn mask(&self, number: u64, secret: [&mut [u8]; 3]) {
        // Pads begin 2⁶⁴ counters apart, so no secret is long enough to run into the next one.
        self.0.add_to(u128::from(number) << 64, secret);
    }
}

/// An operator's shares of every party's pads for one deployment and epoch, each made on first use.
pub struct PadCache {
    seeds: Arc<Seeds>,
    deployment: DeploymentId,
    source: Source,
    known: Mutex<BTreeMap<Party, Arc<PadShares>>>,
}

enum Source {
    Bids(Box<dyn Fn(Party) -> PadOwner + Send + Sync>),
    Outputs(Box<dyn Fn(Party) -> HeldOutputKeys + Send + Sync>),
    Resting,
}

impl PadCache {
    /// A few kilobytes each. A window has a few caches.
    const PARTIES_MAX: usize = 1 << 12;

    /// The pads on the bids of parties that have never replaced their keys.
    pub fn new(seeds: Arc<Seeds>, deployment: DeploymentId) -> Self {
        Self::for_bids(seeds, deployment, PadOwner::First)
    }

    /// The pads on one round's bids. All operators must agree on each party's key in that round.
    pub fn for_bids(
        seeds: Arc<Seeds>,
        deployment: DeploymentId,
        owners: impl Fn(Party) -> PadOwner + Send + Sync + 'static,
    ) -> Self {
        Self {
            seeds,
            deployment,
            source: Source::Bids(Box::new(owners)),
            known: Mutex::default(),
        }
    }

    /// The pads under each party's [output keys](crate::output_keys). All operators must agree on
    /// which parties get their [early ones](Seeds::early_output_keys).
    pub fn for_outputs(
        seeds: Arc<Seeds>,
        deployment: DeploymentId,
        output_keys: impl Fn(Party) -> HeldOutputKeys + Send + Sync + 'static,
    ) -> Self {
        Self {
            source: Source::Outputs(Box::new(output_keys)),
            ..Self::new(seeds, deployment)
        }
    }

    /// The pads on rows that rest, which nobody holds.
    pub fn for_resting(seeds: Arc<Seeds>, deployment: DeploymentId) -> Self {
        Self {
            source: Source::Resting,
            ..Self::new(seeds, deployment)
        }
    }

    /// Puts a row's resting pad of this epoch on its shares.
    pub fn mask_resting(
        &self,
        party: Party,
        name: &RestingName,
        serial: CircuitsSerial,
        secret: [&mut [u8]; 3],
    ) {
        let pad = Pad::Resting {
            epoch: self.seeds.epoch(),
            deployment: self.deployment,
            party,
            name: *name,
        };
        mask_ledger::note_pad(pad, &self.seeds, serial, &secret);
        let start = PadDomain::Resting { name }.start();
        self.of(party).0.add_to(start, secret);
    }

    pub fn of(&self, party: Party) -> Arc<PadShares> {
        let known = || self.known.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(shares) = known().get(&party) {
            return shares.clone();
        }
        let shares = Arc::new(self.make(party));
        let mut known = known();
        if known.len() == Self::PARTIES_MAX {
            known.pop_last();
        }
        known.insert(party, shares.clone());
        shares
    }

    bulkhead_primitives::added! {
        /// The pads on a sheet that names its key. Few do, so these are not kept.
        pub fn of_later_key(&self, party: Party, key: [u8; 32]) -> Arc<PadShares> {
            Arc::new(self.seeds.pad_shares(self.deployment, PadOwner::Later(party, key)))
        }
    }

    fn make(&self, party: Party) -> PadShares {
        let seeds = &self.seeds;
        let HeldOutputKeys(keys) = match &self.source {
            Source::Bids(owner_of) => return seeds.pad_shares(self.deployment, owner_of(party)),
            Source::Outputs(keys_of) => keys_of(party),
            Source::Resting => {
                let deployment = self.deployment;
                return PadShares(seeds.streams(&PrfDomain::Resting { deployment, party }));
            }
        };
        PadShares(Streams::new(&keys.0, seeds.weights(seeds.operator())))
    }
}
