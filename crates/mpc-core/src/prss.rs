//! Pseudorandom secret sharing (PRSS), from which every mask comes.
//!
//! There is one seed for each set of t operators, held by all the others, so any t operators lack
//! one. Let f be the polynomial of degree t that is 1 at 0, and 0 at the operators who lack a seed.
//! An operator's share of a pseudorandom bit is the sum, over its seeds, of one PRF bit times f at
//! its own point (Cramer, Damgård and Ishai, 2005). It takes no message.

use crate::{
    HeldPadKeys, Shares,
    gf8::Gf8,
    output_keys::HeldOutputKeys,
    prf::{Key, Streams},
    prf_domain::{PrfDomain, start_of},
};
use bulkhead_primitives::{
    Committee, DeploymentId, Digest, OperatorId, Party, SeedEpoch, Window, codec, key_agreement,
};
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// The operators who hold one seed: 5 of 7, or 3 of 4. It is that seed's name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holders(u8);

impl Holders {
    /// All 21 (or 4), in rising order.
    pub fn all(committee: Committee) -> impl Iterator<Item = Self> + Clone {
        (0..1u8 << committee.size())
            .filter(move |set| set.count_ones() as usize == committee.quorum())
            .map(Self)
    }

    /// The 15 (or 3) that include this operator, in rising order.
    pub fn including(
        committee: Committee,
        operator: OperatorId,
    ) -> impl Iterator<Item = Self> + Clone {
        Self::all(committee).filter(move |holders| holders.contains(operator))
    }

    pub fn contains(self, operator: OperatorId) -> bool {
        operator.0 < 8 && self.0 >> operator.0 & 1 == 1
    }

    pub fn members(self) -> impl Iterator<Item = OperatorId> + Clone {
        (0..8)
            .map(OperatorId)
            .filter(move |&operator| self.contains(operator))
    }

    /// This seed's polynomial at an operator's point.
    pub(crate) fn weight(self, committee: Committee, at: OperatorId) -> Gf8 {
        let outside = committee
            .operators()
            .filter(|&operator| !self.contains(operator));
        Gf8::point(at).lagrange(Gf8::ZERO, outside.map(Gf8::point))
    }
}

/// A seed, or one holder's contribution to it. Serialise it only for a holder, or for its own disk.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct Seed {
    /// New in each epoch. Every mask comes from this, but for the one below.
    #[serde(with = "codec::array")]
    fresh: [u8; 32],
    /// Handed on from each epoch to the next, and so never erased. It gives only the
    /// [early output keys](Seeds::early_output_keys).
    #[serde(with = "codec::array")]
    lasting: [u8; 32],
    /// The lasting parts from before each change of the roster, each with the first epoch that had
    /// another. They mask nothing new.
    superseded: Vec<(SeedEpoch, [u8; 32])>,
}

impl Seed {
    const ZERO: Self = Self {
        fresh: [0; 32],
        lasting: [0; 32],
        superseded: Vec::new(),
    };

    pub fn generate(random: &mut impl CryptoRng) -> Self {
        let mut seed = Self::ZERO;
        random.fill_bytes(&mut seed.fresh);
        random.fill_bytes(&mut seed.lasting);
        seed
    }

    /// For tests.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self::from_parts(bytes, [0; 32])
    }

    /// One from before any change of the roster.
    pub fn from_parts(fresh: [u8; 32], lasting: [u8; 32]) -> Self {
        let superseded = Vec::new();
        Self {
            fresh,
            lasting,
            superseded,
        }
    }

    /// The seed that these contributions make. Give one from each holder, in rising order of
    /// operator.
    pub fn combine<'a>(contributions: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut hasher =
            blake3::Hasher::new_derive_key("bulkhead: a seed from its holders' contributions");
        // One honest contribution makes the hash unpredictable to all who are not holders.
        for contribution in contributions {
            hasher.update(&contribution.fresh);
            hasher.update(&contribution.lasting);
        }
        let mut output = hasher.finalize_xof();
        let mut seed = Self::ZERO;
        output.fill(&mut seed.fresh);
        output.fill(&mut seed.lasting);
        seed
    }

    /// Takes over the lasting part of the same holders' seed of an earlier epoch.
    pub fn inherit(&mut self, earlier: &Self) {
        self.lasting = earlier.lasting;
        self.superseded.clone_from(&earlier.superseded);
    }

    /// For the first epoch of a new roster, whose leaver knows the earlier lasting part for good. It
    /// keeps that part only for the outputs that are under it already.
    pub fn supersede(&mut self, earlier: &Self, epoch: SeedEpoch) {
        self.superseded = [&earlier.superseded[..], &[(epoch, earlier.lasting)]].concat();
    }

    fn lasting_in(&self, epoch: SeedEpoch) -> &[u8; 32] {
        let of_then = self.superseded.iter().find(|(end, _)| epoch < *end);
        of_then.map_or(&self.lasting, |(_, lasting)| lasting)
    }

    /// Binds a seed to its place without revealing it. It is an X25519 public key, whose secret key
    /// is a hash of the seed and its place. From it each party derives one of its
    /// [output keys](crate::output_keys).
    pub fn commitment(&self, epoch: SeedEpoch, holders: Holders) -> Digest {
        Digest(key_agreement::encapsulated_key(&self.coins(epoch, holders)))
    }

    /// For sealing this seed to a holder that has missed its ceremony. They are as secret as the seed.
    pub fn sealing_coins(&self, epoch: SeedEpoch, holders: Holders) -> Zeroizing<[u8; 32]> {
        let coins = self.coins(epoch, holders);
        Zeroizing::new(blake3::derive_key(
            "bulkhead: the coins of a sealed seed",
            &*coins,
        ))
    }

    /// Whoever knows them has one of every party's output keys, so they are as secret as the seed.
    pub(crate) fn coins(&self, epoch: SeedEpoch, holders: Holders) -> Zeroizing<[u8; 32]> {
        let mut hasher = blake3::Hasher::new_derive_key("bulkhead: the coins of a seed");
        hasher.update(&self.fresh);
        // So the commitment binds this part too, and no cheater can lend out a false one.
        hasher.update(&self.lasting);
        hasher.update(&codec::encode(&(epoch, holders)));
        for (end, lasting) in &self.superseded {
            hasher.update(&end.to_le_bytes()).update(lasting);
        }
        Zeroizing::new(hasher.finalize().into())
    }
}

/// The key for one domain, from a part of a seed. Keys of different domains are unrelated, so a
/// bidder who is given its pad keys learns nothing of the seed, or of any other mask.
fn derive_key(secret: &[u8; 32], label: &Digest, holders: Holders) -> Key {
    let mut input = [holders.0; 33];
    input[..32].copy_from_slice(&label.0);
    let hash = Zeroizing::new(<[u8; 32]>::from(blake3::keyed_hash(secret, &input)));
    Key(std::array::from_fn(|index| hash[index]))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("these are not exactly the seeds that the operator holds")]
pub struct WrongSeeds;

/// All of one operator's seeds for one epoch. Serialise it only for that operator's own disk and
/// workers.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedSeeds")]
pub struct Seeds {
    genesis: Digest,
    committee: Committee,
    operator: OperatorId,
    epoch: SeedEpoch,
    seeds: Vec<(Holders, Seed)>,
}

#[derive(Deserialize)]
struct UncheckedSeeds {
    genesis: Digest,
    committee: Committee,
    operator: OperatorId,
    epoch: SeedEpoch,
    seeds: Vec<(Holders, Seed)>,
}

impl TryFrom<UncheckedSeeds> for Seeds {
    type Error = WrongSeeds;

    fn try_from(from: UncheckedSeeds) -> Result<Self, WrongSeeds> {
        Self::new(
            from.genesis,
            from.committee,
            from.operator,
            from.epoch,
            from.seeds,
        )
    }
}

impl Seeds {
    pub fn new(
        genesis: Digest,
        committee: Committee,
        operator: OperatorId,
        epoch: SeedEpoch,
        seeds: impl IntoIterator<Item = (Holders, Seed)>,
    ) -> Result<Self, WrongSeeds> {
        let mut seeds: Vec<_> = seeds.into_iter().collect();
        seeds.sort_unstable_by_key(|(holders, _)| *holders);
        // Shares are sums over exactly these seeds, in this order. With any other set, an honest
        // operator's shares would be off the polynomial, and it would sign a lie.
        let given = seeds.iter().map(|(holders, _)| *holders);
        let is_exact = given.eq(Holders::including(committee, operator));
        if !is_exact || !committee.contains(operator) {
            return Err(WrongSeeds);
        }
        Ok(Self {
            genesis,
            committee,
            operator,
            epoch,
            seeds,
        })
    }

    /// Every operator's seeds from one value, for tests. Whoever knows `master` knows every secret.
    pub fn dealt(
        genesis: Digest,
        committee: Committee,
        epoch: SeedEpoch,
        master: u64,
    ) -> Vec<Self> {
        let seed = |holders| {
            let fresh = Digest::of("dealt seed", &(master, epoch, holders)).0;
            let lasting = Digest::of("dealt lasting seed", &(master, holders)).0;
            (holders, Seed::from_parts(fresh, lasting))
        };
        let held = |operator| Holders::including(committee, operator).map(seed).collect();
        committee
            .operators()
            .map(|operator| Self {
                genesis,
                committee,
                operator,
                epoch,
                seeds: held(operator),
            })
            .collect()
    }

    /// Seeds whose masks are unrelated to those of any other branch of the cluster's history. A branch begins
    /// when the cluster resumes after a disaster, and the first has no name. No party's keys come from these.
    #[must_use]
    pub fn in_branch(&self, branch: Option<Digest>) -> Self {
        let mut seeds = self.clone();
        if let Some(branch) = branch {
            seeds.genesis = Digest::of("branch", &(self.genesis, branch));
        }
        seeds
    }

    pub(crate) fn genesis(&self) -> &Digest {
        &self.genesis
    }

    pub fn committee(&self) -> Committee {
        self.committee
    }

    pub fn operator(&self) -> OperatorId {
        self.operator
    }

    pub fn epoch(&self) -> SeedEpoch {
        self.epoch
    }

    /// In rising order of holders.
    pub fn iter(&self) -> impl Iterator<Item = (Holders, &Seed)> {
        self.seeds.iter().map(|(holders, seed)| (*holders, seed))
    }

    /// One key for each seed, in the order of [`Self::iter`].
    pub(crate) fn derive(&self, domain: &PrfDomain) -> Vec<Key> {
        // The genesis and the epoch keep masks apart even if a seed should ever serve twice.
        let label = Digest::of("mask label", &(self.genesis, self.epoch, domain));
        self.iter()
            .map(|(holders, seed)| derive_key(&seed.fresh, &label, holders))
            .collect()
    }

    /// The keys to a party's outputs in the windows that were agreed before its admission, when no
    /// identity key was known for it. Every later epoch gives them too, so it can fetch them
    /// however late it comes. They mask nothing else. For that party alone.
    pub fn early_output_keys(&self, deployment: DeploymentId, party: Party) -> HeldOutputKeys {
        self.early_output_keys_of(self.epoch, deployment, party)
    }

    /// The same for the windows of this epoch or an earlier one.
    pub fn early_output_keys_of(
        &self,
        epoch: SeedEpoch,
        deployment: DeploymentId,
        party: Party,
    ) -> HeldOutputKeys {
        let label = Digest::of("early output keys", &(self.genesis, deployment, party));
        let keys = self
            .iter()
            .map(|(holders, seed)| derive_key(seed.lasting_in(epoch), &label, holders));
        HeldOutputKeys(HeldPadKeys(keys.collect()))
    }

    /// Each of our seeds' polynomials at an operator's point.
    pub(crate) fn weights(&self, at: OperatorId) -> impl Iterator<Item = Gf8> + Clone + use<> {
        let weights: Vec<_> = self
            .iter()
            .map(|(holders, _)| holders.weight(self.committee, at))
            .collect();
        weights.into_iter()
    }

    /// This operator's shares of the pseudorandom bits of a domain.
    pub(crate) fn streams(&self, domain: &PrfDomain) -> Streams {
        Streams::new(&self.derive(domain), self.weights(self.operator))
    }

    /// The values of `random` in all of a window's auctions.
    pub fn random_bits(&self, window: Window) -> RandomBits {
        RandomBits(self.streams(&PrfDomain::Random { window }))
    }
}

/// Shares of bits that no t operators can know or bias.
pub struct RandomBits(Streams);

impl RandomBits {
    /// The first `words` of the random string with this name.
    pub fn draw(&self, name: &Digest, words: usize) -> Shares {
        let mut shares = Shares::zero(words);
        let planes = shares
            .planes
            .each_mut()
            .map(|plane| bytemuck::cast_slice_mut(plane));
        self.0.add_to(start_of(name), planes);
        shares
    }
}
