//! The register of the keys of persistent state.
//!
//! State is never deleted, and every window carries all of it on. So the capacity bounds the keys of
//! a deployment's whole life, whether administrators list them or parties post them. Room is kept for
//! [`STATE_KEYS_A_POSTING`] keys for each posting of a party's quota, or for all that it could name if those are fewer.
//!
//! A revocation or a lower quota frees that room at once, although the party may have saved postings.
//! Those are listed all the same. The capacity pays for [`QUOTAS_MAX`] times its auctions wherever parties
//! post, and the rounds that await their listing can bring only a part of that surplus.

use super::{Deployment, Ledger, OPEN_ROUNDS, Rejection, members::Census, require, require_now};
use crate::{
    limits::{QUOTAS_MAX, Quota},
    load::STATE_KEYS_A_POSTING,
    motion::Change,
};
use bulkhead_primitives::{
    Party, Window,
    work::{self, Work},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

// The open rounds and the last agreed one may await their listing.
const _: () = assert!((OPEN_ROUNDS + 1) * QUOTAS_MAX <= (QUOTAS_MAX - 1) * STATE_KEYS_A_POSTING);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StateKeys {
    listed: BTreeSet<Vec<u64>>,
    /// How many of them each party was the first to post.
    posted: BTreeMap<Party, u64>,
}

impl StateKeys {
    pub fn is_possible(&self) -> bool {
        let posted: u128 = self.posted.values().copied().map(u128::from).sum();
        posted <= self.listed.len() as u128
    }
}

impl Ledger {
    /// A smaller capacity has a smaller surplus.
    pub(super) fn leaves_room_for_saved_postings(&self, change: &Change) -> Result<(), Rejection> {
        let (deployment, capacity) = match change {
            Change::Limit {
                deployment,
                capacity: Some(capacity),
                ..
            }
            | Change::Reshard {
                deployment,
                capacity,
                ..
            } => (deployment, capacity),
            Change::Succeed(it) if !it.kept_state.is_empty() => {
                (&it.deployment, &it.program.capacity)
            }
            _ => return Ok(()),
        };
        let surplus = capacity.auctions.saturating_mul(QUOTAS_MAX - 1);
        require_now(
            self.known(*deployment)?.state_keys_under_way() <= surplus,
            "the open rounds' postings could bring more keys of persistent state than that capacity pays for; try again when they are listed",
        )
    }
}

impl Deployment {
    /// The keys of persistent state that these auctions would be the first to list.
    pub fn new_state_keys(
        &self,
        round: u64,
        auctions: impl IntoIterator<Item = impl AsRef<[u64]>>,
    ) -> BTreeSet<Vec<u64>> {
        let keys = auctions.into_iter();
        let form = &self.program_of(round).form;
        keys.filter_map(|parameters| form.key_of(parameters.as_ref()))
            .filter(|key| !self.state_keys.listed.contains(key))
            .collect()
    }

    /// How many keys the administrators were the first to list.
    pub(super) fn state_keys_of_motions(&self) -> u64 {
        self.state_keys.listed.len() as u64 - self.state_keys.posted.values().sum::<u64>()
    }

    /// The keys that are listed, and those that parties may yet post under a round's quotas with
    /// these changes.
    pub(super) fn state_keys_promised(&self, round: u64, changes: &BTreeMap<Party, Quota>) -> u64 {
        let census = self
            .admissions
            .census(self.sharding(round).count(), round, changes);
        self.state_keys_promised_to(&census, round, changes)
    }

    /// The same for a census that has those changes, and maybe more newcomers.
    pub(super) fn state_keys_promised_to(
        &self,
        census: &Census,
        round: u64,
        changes: &BTreeMap<Party, Quota>,
    ) -> u64 {
        let form = &self.program_of(round).form;
        if form.state_key.is_none() {
            return 0;
        }
        let listed = self.state_keys.listed.len() as u64;
        let allowance = |quota: Quota| form.state_keys_for(quota.postings);
        let mut keys = u128::from(listed);
        for (&(kind, quota), &count) in census {
            if kind.may_post(form) {
                keys += u128::from(allowance(quota)) * u128::from(count);
            }
        }
        for (party, &posted) in &self.state_keys.posted {
            let quota = changes.get(party).copied();
            let quota = quota.or_else(|| self.admission(*party)?.quota(round));
            keys = keys.saturating_sub(posted.min(quota.map_or(0, allowance)).into());
        }
        keys.try_into().unwrap_or(u64::MAX)
    }

    fn state_keys_left(&self, party: Party, round: u64) -> u64 {
        let quota = self.admission(party).and_then(|it| it.quota(round));
        let form = &self.program_of(round).form;
        let quota = quota.filter(|_| form.may_post(party));
        let postings = quota.map_or(0, |quota| quota.postings);
        let posted = self.state_keys.posted.get(&party).copied().unwrap_or(0);
        form.state_keys_for(postings).saturating_sub(posted)
    }

    /// The room that is neither taken nor kept for a poster.
    pub fn state_keys_spare(&self, round: u64) -> u64 {
        let room = self.capacity_of_version(round).auctions;
        if self.program_of(round).form.state_key.is_none() || room == u64::MAX {
            return u64::MAX;
        }
        let promised = self.state_keys_promised(self.first_future_round(), &BTreeMap::new());
        room.saturating_sub(promised.max(self.state_keys.listed.len() as u64))
    }

    /// The most that the rounds can bring which have opened, and whose postings are not listed.
    fn state_keys_under_way(&self) -> u64 {
        if self.program.form.state_key.is_none() {
            return 0;
        }
        let opened = self.first_in_backlog().round..self.first_future_round();
        let unlisted = opened.filter(|round| !self.has_loads_for(round + 1));
        let posters = unlisted.flat_map(|round| self.posters(round));
        let possible = self.program.form.state_keys_for(u64::MAX);
        let of_each = |quota: Quota| quota.postings.saturating_mul(QUOTAS_MAX).min(possible);
        let keys = posters.map(|((_, quota), count)| of_each(quota).saturating_mul(count));
        keys.fold(0, u64::saturating_add)
    }

    /// Two auctions of a round with one key would both start from its state, and each leave
    /// another, unless the state is their group's.
    pub(super) fn allows_state_keys(
        &self,
        round: u64,
        added: &[Vec<u64>],
    ) -> Result<(), Rejection> {
        let form = &self.program_of(round).form;
        let Some(key_words) = &form.state_key else {
            return Ok(());
        };
        work::charge(Work::Lookup, self.auctions(round).len() + added.len());
        let mut keys = BTreeSet::new();
        let listed = self.auctions(round).iter().map(|it| &**it);
        for parameters in listed.chain(added.iter().map(Vec::as_slice)) {
            let mut key = Vec::new();
            for key_word in key_words {
                // Bits that the program never sees must not make one key pass for two.
                match parameters.get(key_word.index) {
                    Some(&word) if word <= key_word.max => key.push(word),
                    _ => return Err(Rejection::Invalid("an auction's key does not fit its type")),
                }
            }
            require(
                keys.insert(key) || form.groups_own_state(),
                "two auctions of one round have the same key of persistent state",
            )?;
        }
        require_now(
            self.new_state_keys(round, added).len() as u64 <= self.state_keys_spare(round),
            "there would be more keys of persistent state than the capacity",
        )
    }

    pub(super) fn register_state_keys(&mut self, round: u64, auctions: &[impl AsRef<[u64]>]) {
        let new_keys = self.new_state_keys(round, auctions);
        if !new_keys.is_empty() {
            Arc::make_mut(&mut self.state_keys).listed.extend(new_keys);
        }
    }

    /// For when a window has just been agreed. The keys of state that a new version does not take keep
    /// their room until the last round that has that state.
    pub(super) fn forget_keys_of_dropped_state(&mut self) {
        let Window { round, stage, .. } = self.first_open();
        if stage > 0 || !self.rules().begins_at(round) || self.inherits_state(round) {
            return;
        }
        self.state_keys = Arc::default();
        for (of, listing) in self.listings.clone().split_off(&round) {
            self.register_state_keys(of, &listing);
        }
    }

    /// Registers the key of a load that runs in the round after this one. Returns false if it is new,
    /// and the party may add no more.
    pub(super) fn register_posted_key(&mut self, key: &[u64], party: Party, round: u64) -> bool {
        if self.state_keys.listed.contains(key) {
            return true;
        }
        if self.state_keys_left(party, round) == 0 {
            return false;
        }
        let register = Arc::make_mut(&mut self.state_keys);
        *register.posted.entry(party).or_default() += 1;
        register.listed.insert(key.to_vec());
        true
    }
}
