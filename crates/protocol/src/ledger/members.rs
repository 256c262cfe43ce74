//! The parties that a deployment has admitted.
//!
//! There may be half a million. So copies share all that a change leaves alone, and sums over the
//! parties go by *classes*: parties that are alike in role, intake shard and quotas.

use super::{Admission, BACKLOG_ROUNDS, OPEN_ROUNDS, party_map::PartyMap};
use crate::{input_schema::InputSchema, limits::Quota, shards::IntakeShard};
use bulkhead_primitives::{Party, PublicKey};
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Members {
    admissions: PartyMap<Admission>,
    by_key: RedBlackTreeMapSync<[u8; 32], Party>,
    revoked: RedBlackTreeSetSync<Party>,
    /// Those that have replaced a key, each with the first round of its present one.
    rekeyed: RedBlackTreeMapSync<Party, u64>,
    /// For each number of shards that a recent round has.
    class_sizes: BTreeMap<u16, ClassSizes>,
}

type ClassSizes = Arc<BTreeMap<Class, u64>>;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Class {
    kind: Kind,
    quotas: Vec<(u64, Quota)>,
    until_round: Option<u64>,
}

/// The part of a party's class that never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Kind {
    pub role: u8,
    pub intake_shard: u16,
    /// Whether its number is 0, which makes it the only sender of a role that is no family.
    is_first: bool,
}

/// How many parties of each kind have each quota in one round. No count is zero.
pub(super) type Census = BTreeMap<(Kind, Quota), u64>;

impl Members {
    pub(super) fn new(shards: u16) -> Self {
        Self::empty([shards].into())
    }

    fn empty(shard_counts: BTreeSet<u16>) -> Self {
        Self {
            admissions: PartyMap::new(),
            by_key: RedBlackTreeMapSync::new_sync(),
            revoked: RedBlackTreeSetSync::new_sync(),
            rekeyed: RedBlackTreeMapSync::new_sync(),
            class_sizes: shard_counts
                .into_iter()
                .map(|it| (it, Arc::default()))
                .collect(),
        }
    }

    pub fn len(&self) -> usize {
        self.admissions.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// In bidder order.
    pub fn iter(&self) -> impl Iterator<Item = (&Party, &Admission)> {
        self.admissions.starting_at(0)
    }

    /// In bidder order. A revocation is for good.
    pub fn revoked(&self) -> impl ExactSizeIterator<Item = Party> {
        self.revoked.iter().copied()
    }

    pub(super) fn get(&self, party: Party) -> Option<&Admission> {
        self.admissions.get(party)
    }

    pub(super) fn with_key(&self, key: &PublicKey) -> Option<Party> {
        self.with_key_bytes(&key.to_bytes())
    }

    pub(super) fn with_key_bytes(&self, key: &[u8; 32]) -> Option<Party> {
        self.by_key.get(key).copied()
    }

    /// Those that [get no receipts](Admission::is_barred) in a round. One may come twice.
    pub fn barred(&self, round: u64) -> impl Iterator<Item = Party> {
        let rekeyed = self.rekeyed.iter().filter(move |(_, from)| round < **from);
        self.revoked().chain(rekeyed.map(|(party, _)| *party))
    }

    /// Few parties have replaced a key, so for all others this is quicker than [`Self::get`].
    pub(super) fn get_if_rekeyed(&self, party: Party) -> Option<&Admission> {
        self.rekeyed.get(&party).and_then(|_| self.get(party))
    }

    /// In any role.
    pub(super) fn with_number(&self, number: u32) -> impl Iterator<Item = Party> {
        let parties = self.admissions.starting_at(number).map(|(party, _)| *party);
        parties.take_while(move |party| party.number == number)
    }

    /// The lowest from this one on that no party has, in any role.
    pub fn first_unused_number(&self, mut number: u32) -> u32 {
        for (party, _) in self.admissions.starting_at(number) {
            if party.number > number {
                break;
            }
            number = party.number.saturating_add(1);
        }
        number
    }

    /// The party and its key must be new.
    pub(super) fn insert(&mut self, party: Party, admission: Admission) {
        self.by_key.insert_mut(admission.key.to_bytes(), party);
        self.put(party, admission);
    }

    /// Changes an admission's key, its quotas or its end, if the party has one.
    pub(super) fn amend(&mut self, party: Party, change: impl FnOnce(&mut Admission)) {
        let Some(mut admission) = self.get(party).cloned() else {
            return;
        };
        for (&shards, sizes) in &mut self.class_sizes {
            let kind = Kind::of(party, shards);
            take_one(Arc::make_mut(sizes), &Class::of(kind, &admission));
        }
        let key = admission.key.to_bytes();
        change(&mut admission);
        if admission.key.to_bytes() != key {
            self.by_key.remove_mut(&key);
            self.by_key.insert_mut(admission.key.to_bytes(), party);
        }
        self.put(party, admission);
    }

    fn put(&mut self, party: Party, admission: Admission) {
        for (&shards, sizes) in &mut self.class_sizes {
            let class = Class::of(Kind::of(party, shards), &admission);
            *Arc::make_mut(sizes).entry(class).or_default() += 1;
        }
        if admission.until_round.is_some() {
            self.revoked.insert_mut(party);
        }
        if let Some(former) = admission.former_keys.last() {
            self.rekeyed.insert_mut(party, former.until_round);
        }
        self.admissions.insert(party, admission);
    }

    /// Keeps the classes for these numbers of shards from now on.
    pub(super) fn sort_for(&mut self, shard_counts: BTreeSet<u16>) {
        self.class_sizes = shard_counts
            .into_iter()
            .map(|it| (it, self.class_sizes(it)))
            .collect();
    }

    /// For a number of shards that no recent round has, this looks at every party.
    fn class_sizes(&self, shards: u16) -> ClassSizes {
        if let Some(sizes) = self.class_sizes.get(&shards) {
            return sizes.clone();
        }
        let mut sizes = BTreeMap::new();
        for (party, admission) in self.iter() {
            let class = Class::of(Kind::of(*party, shards), admission);
            *sizes.entry(class).or_default() += 1;
        }
        Arc::new(sizes)
    }

    /// Of those who may bid in a round, with `changes` added to their quotas or in their place.
    pub(super) fn census(
        &self,
        shards: u16,
        round: u64,
        changes: &BTreeMap<Party, Quota>,
    ) -> Census {
        let mut census = Census::new();
        for (class, size) in self.class_sizes(shards).iter() {
            if let Some(quota) = quota_in(&class.quotas, class.until_round, round) {
                *census.entry((class.kind, quota)).or_default() += size;
            }
        }
        for (&party, &quota) in changes {
            let kind = Kind::of(party, shards);
            if let Some(before) = self.get(party).and_then(|it| it.quota(round)) {
                take_one(&mut census, &(kind, before));
            }
            *census.entry((kind, quota)).or_default() += 1;
        }
        census
    }

    /// Adds so many parties to a census, whose numbers follow that of the first.
    pub(super) fn add_run(
        &self,
        census: &mut Census,
        shards: u16,
        first: Party,
        count: u32,
        quota: Quota,
    ) {
        // Such parties fall into the shards in turn.
        for offset in 0..count.min(shards.into()) {
            let number = first.number.saturating_add(offset);
            let kind = Kind::of(Party { number, ..first }, shards);
            *census.entry((kind, quota)).or_default() +=
                u64::from((count - offset).div_ceil(shards.into()));
        }
    }
}

impl Kind {
    fn of(party: Party, shards: u16) -> Self {
        Self {
            role: party.role,
            intake_shard: IntakeShard::of(party, shards).index(),
            is_first: party.number == 0,
        }
    }

    pub fn may_post(self, form: &InputSchema) -> bool {
        form.may_post(Party {
            role: self.role,
            number: (!self.is_first).into(),
        })
    }
}

impl Class {
    fn of(kind: Kind, admission: &Admission) -> Self {
        Self {
            kind,
            quotas: admission.quotas.clone(),
            until_round: admission.until_round,
        }
    }
}

pub(super) fn quota_in(
    quotas: &[(u64, Quota)],
    until_round: Option<u64>,
    round: u64,
) -> Option<Quota> {
    if until_round.is_some_and(|until| round >= until) {
        return None;
    }
    let (_, quota) = quotas.iter().rfind(|(from, _)| *from <= round)?;
    Some(*quota)
}

fn take_one<K: Ord>(counts: &mut BTreeMap<K, u64>, key: &K) {
    match counts.get_mut(key) {
        Some(count @ 2..) => *count -= 1,
        _ => drop(counts.remove(key)),
    }
}

// The rest follows from the admissions.
impl Serialize for Members {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let shard_counts = Vec::from_iter(self.class_sizes.keys());
        (shard_counts, Vec::from_iter(self.iter())).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Members {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (shard_counts, admissions) =
            <(BTreeSet<u16>, Vec<(Party, Admission)>)>::deserialize(deserializer)?;
        let are_counts_possible = !shard_counts.contains(&0)
            && shard_counts.len() as u64 <= BACKLOG_ROUNDS + OPEN_ROUNDS + 1;
        if !are_counts_possible || !admissions.is_sorted_by(|one, next| one.0 < next.0) {
            return Err(serde::de::Error::custom("no log admits parties so"));
        }
        let mut members = Self::empty(shard_counts);
        for (party, admission) in admissions {
            members.insert(party, admission);
        }
        Ok(members)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{QUOTA, bidder_key};
    use bulkhead_primitives::{Window, codec};
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn the_classes_add_up_to_the_parties_also_in_a_copy_that_was_sent(
            steps in prop::collection::vec((0..6_u32, 0..2_u8, 0..4_u64), 0..40),
        ) {

            let mut members = Members::new(3);
            let mut changes = BTreeMap::new();
            for (round, (number, role, bids)) in (0..).zip(steps) {
                let party = Party { number, role };
                let quota = Quota { bids, ..QUOTA };
                if round % 9 == 8 {
                    changes.insert(party, quota);
                } else if members.get(party).is_none() {
                    let key = bidder_key(party).public().clone();
                    let quotas = vec![(round, quota)];
                    let since = Window::first(0);
                    let former_keys = Vec::new();
                    members.insert(party, Admission { key, former_keys, quotas, since, until_round: None, registered_at: None });
                } else if bids == 0 {
                    members.amend(party, |it| _ = it.until_round.get_or_insert(round));
                } else {
                    members.amend(party, |it| it.quotas.push((round, quota)));
                }
            }
            for round in 0..42 {
                let held = members.iter().filter_map(|(party, it)| Some((*party, it.quota(round)?)));
                let mut one_by_one = Census::new();
                for (party, quota) in BTreeMap::from_iter(held.chain(changes.clone())) {
                    *one_by_one.entry((Kind::of(party, 3), quota)).or_default() += 1;
                }
                prop_assert_eq!(members.census(3, round, &changes), one_by_one);
            }
            prop_assert_eq!(codec::decode::<Members>(&codec::encode(&members)).unwrap(), members);
        }
    }
}
