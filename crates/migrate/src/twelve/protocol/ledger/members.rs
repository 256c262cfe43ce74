//! The parties that a deployment has admitted.

use super::{Admission, BACKLOG_ROUNDS, OPEN_ROUNDS};
use crate::twelve::protocol::{
    input_schema::SenderRole, limits::Quota, motion::Program, shards::IntakeShard,
};
use bulkhead_primitives::{Party, PublicKey};
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Members {
    pub posters: Option<SenderRole>,
    pub admissions: RedBlackTreeMapSync<Party, Admission>,
    pub by_key: RedBlackTreeMapSync<[u8; 32], Party>,
    pub revoked: RedBlackTreeSetSync<Party>,
    /// Those that have replaced a key, each with the first round of its present one.
    pub rekeyed: RedBlackTreeMapSync<Party, u64>,
    /// For each number of shards that a recent round has.
    pub class_sizes: BTreeMap<u16, ClassSizes>,
}

type ClassSizes = Arc<BTreeMap<Class, u64>>;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Class {
    pub kind: Kind,
    pub quotas: Vec<(u64, Quota)>,
    pub until_round: Option<u64>,
}

/// The part of a party's class that never changes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    pub role: u8,
    pub intake_shard: u16,
    pub may_post: bool,
}

/// How many parties of each kind have each quota in one round. No count is zero.
pub type Census = BTreeMap<(Kind, Quota), u64>;

impl Members {
    pub fn new(program: &Program) -> Self {
        let posters = program.form.poster.as_ref().map(|poster| poster.role);
        Self::empty(posters, [program.shards].into())
    }

    fn empty(posters: Option<SenderRole>, shard_counts: BTreeSet<u16>) -> Self {
        Self {
            posters,
            admissions: RedBlackTreeMapSync::new_sync(),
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
        self.admissions.size()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Party, &Admission)> {
        self.admissions.iter()
    }

    pub fn revoked(&self) -> impl ExactSizeIterator<Item = Party> {
        self.revoked.iter().copied()
    }

    pub fn get(&self, party: Party) -> Option<&Admission> {
        self.admissions.get(&party)
    }

    pub fn with_key(&self, key: &PublicKey) -> Option<Party> {
        self.with_key_bytes(&key.to_bytes())
    }

    pub fn with_key_bytes(&self, key: &[u8; 32]) -> Option<Party> {
        self.by_key.get(key).copied()
    }

    pub fn with_number(&self, number: u32) -> impl Iterator<Item = Party> {
        let [first, last] = [u8::MIN, u8::MAX].map(|role| Party { number, role });
        self.admissions.range(first..=last).map(|(party, _)| *party)
    }

    pub fn first_unused_number(&self, mut number: u32) -> u32 {
        for (party, _) in self.admissions.range(Party { number, role: 0 }..) {
            if party.number > number {
                break;
            }
            number = party.number.saturating_add(1);
        }
        number
    }

    pub fn insert(&mut self, party: Party, admission: Admission) {
        self.by_key.insert_mut(admission.key.to_bytes(), party);
        self.put(party, admission);
    }

    pub fn amend(&mut self, party: Party, change: impl FnOnce(&mut Admission)) {
        let Some(mut admission) = self.get(party).cloned() else {
            return;
        };
        for (&shards, sizes) in &mut self.class_sizes {
            let kind = Kind::of(party, shards, self.posters);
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
            let class = Class::of(Kind::of(party, shards, self.posters), &admission);
            *Arc::make_mut(sizes).entry(class).or_default() += 1;
        }
        if admission.until_round.is_some() {
            self.revoked.insert_mut(party);
        }
        if let Some(former) = admission.former_keys.last() {
            self.rekeyed.insert_mut(party, former.until_round);
        }
        self.admissions.insert_mut(party, admission);
    }

    pub fn sort_for(&mut self, shard_counts: BTreeSet<u16>) {
        self.class_sizes = shard_counts
            .into_iter()
            .map(|it| (it, self.class_sizes(it)))
            .collect();
    }

    fn class_sizes(&self, shards: u16) -> ClassSizes {
        if let Some(sizes) = self.class_sizes.get(&shards) {
            return sizes.clone();
        }
        let mut sizes = BTreeMap::new();
        for (party, admission) in self.iter() {
            let class = Class::of(Kind::of(*party, shards, self.posters), admission);
            *sizes.entry(class).or_default() += 1;
        }
        Arc::new(sizes)
    }

    pub fn census(&self, shards: u16, round: u64, changes: &BTreeMap<Party, Quota>) -> Census {
        let mut census = Census::new();
        for (class, size) in self.class_sizes(shards).iter() {
            if let Some(quota) = quota_in(&class.quotas, class.until_round, round) {
                *census.entry((class.kind, quota)).or_default() += size;
            }
        }
        for (&party, &quota) in changes {
            let kind = Kind::of(party, shards, self.posters);
            if let Some(before) = self.get(party).and_then(|it| it.quota(round)) {
                take_one(&mut census, &(kind, before));
            }
            *census.entry((kind, quota)).or_default() += 1;
        }
        census
    }

    pub fn add_run(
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
            let kind = Kind::of(Party { number, ..first }, shards, self.posters);
            *census.entry((kind, quota)).or_default() +=
                u64::from((count - offset).div_ceil(shards.into()));
        }
    }
}

impl Kind {
    fn of(party: Party, shards: u16, posters: Option<SenderRole>) -> Self {
        Self {
            role: party.role,
            intake_shard: IntakeShard::of(party, shards).index(),
            may_post: posters.is_some_and(|posters| posters.includes(party, &[])),
        }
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

pub fn quota_in(quotas: &[(u64, Quota)], until_round: Option<u64>, round: u64) -> Option<Quota> {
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
        (shard_counts, self.posters, Vec::from_iter(self.iter())).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Members {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (shard_counts, posters, admissions) =
            <(BTreeSet<u16>, Option<SenderRole>, Vec<(Party, Admission)>)>::deserialize(
                deserializer,
            )?;
        let are_counts_possible = !shard_counts.contains(&0)
            && shard_counts.len() as u64 <= BACKLOG_ROUNDS + OPEN_ROUNDS + 1;
        if !are_counts_possible || !admissions.is_sorted_by(|one, next| one.0 < next.0) {
            return Err(serde::de::Error::custom("no log admits parties so"));
        }
        let mut members = Self::empty(posters, shard_counts);
        for (party, admission) in admissions {
            members.insert(party, admission);
        }
        Ok(members)
    }
}
