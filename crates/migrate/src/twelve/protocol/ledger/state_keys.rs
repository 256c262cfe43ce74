//! The register of the keys of persistent state.

use super::{Deployment, Ledger, OPEN_ROUNDS, Rejection, members::Census, require, require_now};
use crate::twelve::protocol::{
    limits::{QUOTAS_MAX, Quota},
    motion::Change,
    posting::STATE_KEYS_A_POSTING,
    release::ProtocolVersion,
};
use bulkhead_primitives::{
    Party,
    work::{self, Work},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Under an earlier protocol, a posting is left out if its party's room has gone to others.
const SURPLUS_USED_SINCE: ProtocolVersion = 13;
// The open rounds and the last agreed one may await their listing.
const _: () = assert!((OPEN_ROUNDS + 1) * QUOTAS_MAX <= (QUOTAS_MAX - 1) * STATE_KEYS_A_POSTING);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateKeys {
    pub listed: BTreeSet<Vec<u64>>,
    /// How many of them each party was the first to post.
    pub posted: BTreeMap<Party, u64>,
}

impl StateKeys {
    pub fn is_possible(&self) -> bool {
        let posted: u128 = self.posted.values().copied().map(u128::from).sum();
        posted <= self.listed.len() as u128
    }
}

impl Ledger {
    pub fn leaves_room_for_saved_postings(&self, change: &Change) -> Result<(), Rejection> {
        let (Change::Limit {
            deployment,
            capacity: Some(capacity),
            ..
        }
        | Change::Reshard {
            deployment,
            capacity,
            ..
        }) = change
        else {
            return Ok(());
        };
        let surplus = capacity.auctions.saturating_mul(QUOTAS_MAX - 1);
        require_now(
            self.protocol() < SURPLUS_USED_SINCE
                || self.known(*deployment)?.state_keys_under_way() <= surplus,
            "the open rounds' postings could bring more keys of persistent state than that capacity pays for; try again when they are listed",
        )
    }
}

impl Deployment {
    pub fn new_state_keys<'a>(
        &self,
        auctions: impl IntoIterator<Item = &'a Vec<u64>>,
    ) -> BTreeSet<Vec<u64>> {
        let keys = auctions.into_iter();
        keys.filter_map(|parameters| self.program.form.key_of(parameters))
            .filter(|key| !self.state_keys.listed.contains(key))
            .collect()
    }

    pub fn state_keys_of_motions(&self) -> u64 {
        self.state_keys.listed.len() as u64 - self.state_keys.posted.values().sum::<u64>()
    }

    pub fn state_keys_promised(&self, round: u64, changes: &BTreeMap<Party, Quota>) -> u64 {
        let census = self
            .admissions
            .census(self.sharding(round).count(), round, changes);
        self.state_keys_promised_to(&census, round, changes)
    }

    pub fn state_keys_promised_to(
        &self,
        census: &Census,
        round: u64,
        changes: &BTreeMap<Party, Quota>,
    ) -> u64 {
        let listed = self.state_keys.listed.len() as u64;
        if self.program.form.state_key.is_none() {
            return listed;
        }
        let allowance = |quota: Quota| quota.postings.saturating_mul(STATE_KEYS_A_POSTING);
        let mut keys = u128::from(listed);
        for (&(kind, quota), &count) in census {
            if kind.may_post {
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

    fn state_keys_left(&self, party: Party, quota: Option<Quota>) -> u64 {
        let quota = quota.filter(|_| self.program.form.may_post(party));
        let postings = quota.map_or(0, |quota| quota.postings);
        let posted = self.state_keys.posted.get(&party).copied().unwrap_or(0);
        postings
            .saturating_mul(STATE_KEYS_A_POSTING)
            .saturating_sub(posted)
    }

    pub fn state_keys_spare(&self) -> u64 {
        if self.program.form.state_key.is_none() || self.capacity.auctions == u64::MAX {
            return u64::MAX;
        }
        let promised = self.state_keys_promised(self.first_future_round(), &BTreeMap::new());
        self.capacity.auctions.saturating_sub(promised)
    }

    pub fn state_keys_for_former_quotas(&self, protocol: ProtocolVersion) -> u64 {
        if protocol < SURPLUS_USED_SINCE {
            return self.state_keys_spare();
        }
        u64::MAX
    }

    fn state_keys_under_way(&self) -> u64 {
        if self.program.form.state_key.is_none() {
            return 0;
        }
        let opened = self.first_in_backlog().round..self.first_future_round();
        let unlisted = opened.filter(|round| !self.has_postings_for(round + 1));
        let posters = unlisted.flat_map(|round| self.posters(round));
        let postings = posters.map(|((_, quota), count)| quota.postings.saturating_mul(count));
        postings
            .fold(0, u64::saturating_add)
            .saturating_mul(QUOTAS_MAX)
    }

    pub fn allows_state_keys(&self, round: u64, added: &[Vec<u64>]) -> Result<(), Rejection> {
        let Some(key_words) = &self.program.form.state_key else {
            return Ok(());
        };
        work::charge(Work::Lookup, self.auctions(round).len() + added.len());
        let mut keys = BTreeSet::new();
        for parameters in self.auctions(round).iter().chain(added) {
            let mut key = Vec::new();
            for key_word in key_words {
                // Bits that the program never sees must not make one key pass for two.
                match parameters.get(key_word.index) {
                    Some(&word) if word <= key_word.max => key.push(word),
                    _ => return Err(Rejection::Invalid("an auction's key does not fit its type")),
                }
            }
            require(
                keys.insert(key) || self.program.form.groups_own_state(),
                "two auctions of one round have the same key of persistent state",
            )?;
        }
        require_now(
            self.new_state_keys(added).len() as u64 <= self.state_keys_spare(),
            "there would be more keys of persistent state than the capacity",
        )
    }

    pub fn register_state_keys(&mut self, auctions: &[Vec<u64>]) {
        let new_keys = self.new_state_keys(auctions);
        if !new_keys.is_empty() {
            Arc::make_mut(&mut self.state_keys).listed.extend(new_keys);
        }
    }

    pub fn register_posted_key(
        &mut self,
        key: &[u64],
        party: Party,
        round: u64,
        spare: &mut u64,
    ) -> bool {
        if self.state_keys.listed.contains(key) {
            return true;
        }
        let left_in = |round| {
            let quota = self.admission(party).and_then(|it| it.quota(round));
            self.state_keys_left(party, quota)
        };
        if left_in(round) == 0 {
            return false;
        }
        // It has since been revoked or given less, so its room may have gone to others.
        if left_in(self.first_future_round()) == 0 {
            if *spare == 0 {
                return false;
            }
            *spare -= 1;
        }
        let register = Arc::make_mut(&mut self.state_keys);
        *register.posted.entry(party).or_default() += 1;
        register.listed.insert(key.to_vec());
        true
    }
}
