//! Who is admitted to a deployment, and with which quota in which round.
//!
//! A round's quotas never change once it is open. Otherwise a book that an honest operator had
//! filled under the old ones could be too long for its peers to hold. So a new quota starts with
//! the first round that is not open.

#[cfg(test)]
mod tests;

use super::{
    Deployment, FormerKey, LISTED_TOO_FAR_AHEAD, Rejection,
    members::{Census, quota_in},
    require, require_now,
};
use crate::{
    account::RoleBudget,
    limits::{Capacity, Pool, QUOTAS_MAX, Quota, QuotaChoice},
    motion::Bidder,
};
use bulkhead_primitives::{Party, PublicKey, Window};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The present one.
    pub key: PublicKey,
    /// Oldest first.
    pub former_keys: Vec<FormerKey>,
    /// The quota of the rounds from each of these on, in order. There is at least one.
    pub(super) quotas: Vec<(u64, Quota)>,
    /// The earliest window that was not yet agreed when the party was admitted.
    pub since: Window,
    /// Set once the party is revoked: the first round in which its sheets are invalid.
    pub until_round: Option<u64>,
    /// `None` if the administrators chose its number. Otherwise the last number that the registrar had
    /// given out when it admitted the party, or the party's own if that is higher.
    pub(super) registered_at: Option<u32>,
}

impl Admission {
    /// `None` in a round in which the party may not bid. Final for any round that is not in the
    /// future.
    pub fn quota(&self, round: u64) -> Option<Quota> {
        quota_in(&self.quotas, self.until_round, round)
    }

    pub(super) fn has_a_quota(&self) -> bool {
        !self.quotas.is_empty()
    }

    /// The first round that had room for the party, and the quota that it was admitted with.
    pub fn first_quota(&self) -> (u64, Quota) {
        self.quotas[0]
    }
}

/// What the quotas and the pool of one round add up to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RoundBounds {
    /// That any one shard may have to clear.
    pub bids: u64,
    /// That the fullest intake shard may have to take, with those that only withdraw.
    pub sheets: u64,
    /// The bids that it may have to take, for all clearing shards.
    pub intake_bids: u64,
    /// The same for postings.
    pub intake_postings: u64,
    /// Of the parties that may post.
    pub postings: u64,
    /// The most bids that one input could have in one auction. With groups, the most bids or auctions
    /// that the round could have.
    pub largest_auction: u64,
    /// Those of one clearing shard: listed, or yet to be posted within the quotas.
    pub auctions: u64,
    /// The keys of persistent state that are listed, or that posters may yet bring.
    pub state_keys: u64,
    /// See [`Capacity::sender_entries`].
    pub sender_entries: u64,
}

/// What the parties of one intake shard may send.
#[derive(Clone, Copy)]
struct Intake {
    sheets: u64,
    bids: u64,
    postings: u64,
}

impl Deployment {
    pub fn capacity(&self) -> Capacity {
        self.capacity
    }

    /// The capacity that pays for an open or agreed round, if the present one may be too small for it. Lower
    /// quotas hold only after the open rounds.
    pub fn former_capacity(&self, round: u64) -> Option<Capacity> {
        self.former_capacities.get(&round).copied()
    }

    /// The quota of every party that may bid in a round.
    pub fn quotas(&self, round: u64) -> BTreeMap<Party, Quota> {
        let mut quotas = BTreeMap::new();
        for (party, admission) in self.admissions.iter() {
            if let Some(quota) = admission.quota(round) {
                quotas.insert(*party, quota);
            }
        }
        quotas
    }

    /// Those parts of the party's quota that it must not even sign beyond. The others are unlimited.
    ///
    /// Each operator takes a quota, so the agreed set can have several. Further postings would be
    /// auctions beyond the capacity. Further bids only cost time, unless the program has groups: then
    /// the whole round is one computation, which must fit its budget.
    pub fn strict_quota(&self, party: Party, round: u64) -> Option<Quota> {
        let form = &self.program_of(round).form;
        let quota = self.ceiling(party, round)?;
        if form.group_key.is_some() {
            return Some(quota);
        }
        form.may_post(party).then_some(Quota {
            postings: quota.postings,
            ..Quota::UNLIMITED
        })
    }

    /// Those who have more bids in a round than an honest party can have signed. `bids` counts each
    /// party's, with amendments. Withdrawals are left out, since nothing is computed for them.
    pub fn overdrawn(&self, round: u64, bids: &BTreeMap<Party, u64>) -> BTreeSet<Party> {
        let mut overdrawn = BTreeSet::new();
        // No other rule has a strict quota of bids, and the clearing would wait for a look at every party.
        if self.program_of(round).form.group_key.is_none() {
            return overdrawn;
        }
        for (&party, &count) in bids {
            if let Some(quota) = self.strict_quota(party, round)
                && count > quota.bids.saturating_mul(QUOTAS_MAX)
            {
                overdrawn.insert(party);
            }
        }
        overdrawn
    }

    /// The largest round that the quotas allow, with `changes` added to them or in their place.
    /// The rounds that are not open yet share their quotas, so each stands for all of them.
    pub fn bounds(&self, round: u64, changes: &[(Party, Quota)]) -> RoundBounds {
        self.bounds_of(self.most_auctions(round), round, changes)
    }

    /// The same, if the round listed so many auctions.
    pub fn bounds_of(&self, listed: u64, round: u64, changes: &[(Party, Quota)]) -> RoundBounds {
        self.bounds_in_full(listed, self.pool(round), round, changes, &[])
    }

    /// [`Self::bounds`], if the round had this pool.
    pub fn bounds_with(&self, pool: Pool, round: u64, changes: &[(Party, Quota)]) -> RoundBounds {
        self.bounds_in_full(self.most_auctions(round), pool, round, changes, &[])
    }

    /// [`Self::bounds_of`] with this pool, and with all whom the registrar may still admit. They come with no
    /// further motion, so whatever only operators check must allow for them.
    pub fn promised_bounds(
        &self,
        listed: u64,
        pool: Pool,
        round: u64,
        changes: &[(Party, Quota)],
    ) -> RoundBounds {
        self.bounds_in_full(listed, pool, round, changes, self.registrar.budget())
    }

    fn bounds_in_full(
        &self,
        listed: u64,
        pool: Pool,
        round: u64,
        changes: &[(Party, Quota)],
        awaited: &[RoleBudget],
    ) -> RoundBounds {
        let form = &self.program_of(round).form;
        let sharding = self.sharding(round);
        let clearing_shards = u64::from(sharding.even_parts());
        let changes = BTreeMap::from_iter(changes.iter().copied());
        let mut census = self.admissions.census(sharding.count(), round, &changes);
        for budget in awaited {
            let first = Party {
                role: budget.role,
                number: self.registrar.next_number,
            };
            self.admissions.add_run(
                &mut census,
                sharding.count(),
                first,
                budget.parties,
                budget.quota,
            );
        }

        let lent = Intake {
            sheets: pool.sheets,
            bids: pool.bids / u64::from(sharding.count()),
            postings: pool.postings,
        };
        let mut intakes = vec![lent; sharding.count().into()];
        for (&(kind, quota), &count) in &census {
            let intake = &mut intakes[usize::from(kind.intake_shard)];
            add(&mut intake.sheets, quota.all_sheets(), count);
            add(&mut intake.bids, quota.bids, count);
            if kind.may_post(form) {
                add(
                    &mut intake.postings,
                    self.counted_postings(quota, round),
                    count,
                );
            }
        }
        let fullest = |part: fn(&Intake) -> u64| intakes.iter().map(part).fold(0, u64::max);
        let total =
            |part: fn(&Intake) -> u64| intakes.iter().map(part).fold(0, u64::saturating_add);
        let bids = total(|it| it.bids);
        let postings = total(|it| it.postings);

        let mut auctions = listed;
        if round >= self.first_future_round() || !self.has_loads_for(round) {
            // The round gets those of the round before, and stands for later ones, which get its own.
            auctions = listed.saturating_add(postings.max(self.postings_promised_for(round)));
        }
        let auctions = auctions.div_ceil(clearing_shards);

        let mut sender_entries = pool.bids.saturating_mul(form.stages.into());
        let mut slots = Vec::new();
        for (&(kind, quota), &count) in &census {
            // An auction pays for the few parties that it names. An output can go to those who bid
            // in any earlier stage.
            if form.is_open_to(kind.role) {
                let in_all_stages = quota.bids.saturating_mul(form.stages.into());
                add(&mut sender_entries, auctions.min(in_all_stages), count);
            }
            slots.push((kind.role, quota.slots, count));
        }
        // Terms take no quota of bids. Where only the poster gives an input, once, it has no more than the auctions.
        let shares_input = form.terms().any(|input| !input.is_once_an_auction());
        let with_terms = bids.saturating_add(if shares_input { auctions } else { 0 });
        let largest_auction = match form.group_key {
            Some(_) => with_terms.max(auctions).saturating_mul(QUOTAS_MAX),
            None => form
                .largest_auction_among(&slots)
                .saturating_add(pool.slots),
        };
        RoundBounds {
            bids,
            sheets: fullest(|it| it.sheets),
            intake_bids: fullest(|it| it.bids).saturating_mul(clearing_shards),
            intake_postings: fullest(|it| it.postings),
            postings,
            largest_auction,
            auctions,
            state_keys: self.state_keys_promised_to(&census, round, &changes),
            sender_entries,
        }
    }

    /// What the quotas of postings of a round add up to, with those of its pool.
    pub fn postings_quota(&self, round: u64) -> u64 {
        let mut postings = 0;
        add(
            &mut postings,
            self.pool(round).postings,
            self.sharding(round).count().into(),
        );
        for ((_, quota), count) in self.posters(round) {
            add(&mut postings, self.counted_postings(quota, round), count);
        }
        postings
    }

    /// How many auctions the postings of the round before can add to this one, if they are not listed yet.
    pub(super) fn postings_promised_for(&self, round: u64) -> u64 {
        if self.has_loads_for(round) || self.rules().begins_at(round) {
            return 0;
        }
        self.postings_quota(round - 1)
    }

    /// Of the parties that may post in a round.
    pub(super) fn posters(&self, round: u64) -> Census {
        let mut census =
            self.admissions
                .census(self.sharding(round).count(), round, &BTreeMap::new());
        let form = &self.program_of(round).form;
        census.retain(|(kind, _), _| kind.may_post(form));
        census
    }

    /// Whether a round's quotas would fit a capacity, with `changes` added to them or in their
    /// place.
    pub fn fits(
        &self,
        capacity: Capacity,
        round: u64,
        changes: &[(Party, Quota)],
    ) -> Result<(), Rejection> {
        let mut pool = capacity.pool;
        if round < self.first_future_round() {
            pool = pool.max(self.pool(round));
        }
        let bounds = self.bounds_with(pool, round, changes);
        require_now(
            bounds.bids <= capacity.bids,
            "the quotas of bids would add up to more than the capacity",
        )?;
        require_now(
            bounds.sheets <= capacity.sheets,
            "the quotas of sheets in one shard would add up to more than the capacity",
        )?;
        // These quotas may stay in force for any round that the administrators have listed ahead.
        let later_listings = self.listings.range(round.saturating_add(1)..);
        let listed = later_listings.map(|(_, listing)| listing.len()).max();
        let auctions = bounds.postings.saturating_add(listed.unwrap_or(0) as u64);
        let auctions_max = capacity
            .auctions
            .saturating_mul(self.sharding(round).even_parts().into());
        require_now(
            bounds.postings == 0 || auctions <= auctions_max,
            "the quotas of postings and the listed auctions would add up to more than the capacity",
        )?;
        let skew = self.sharding(round).intake_skew_max();
        require_now(
            bounds.intake_bids <= capacity.bids.saturating_mul(skew)
                && bounds.intake_postings <= capacity.auctions.saturating_mul(skew),
            "the parties of one intake shard would have too large a part of the quotas",
        )?;
        // Saved postings may have taken the keys into the surplus. That must not hold up a change that adds none.
        let adds_no_keys = || {
            round >= self.first_future_round()
                && capacity.auctions >= self.capacity.auctions
                && bounds.state_keys <= self.state_keys_promised(round, &BTreeMap::new())
        };
        require_now(
            bounds.state_keys <= capacity.auctions || adds_no_keys(),
            "the keys of persistent state, with those that parties may post, would be more than the capacity",
        )?;
        self.has_room_to_clear(capacity, round, &bounds)?;
        require_now(
            bounds.largest_auction <= self.auction_bids_max_of(round),
            "with these parties' slots, one auction could exceed the deployment's budget",
        )
    }

    /// The limits that both quotas and listings bear on.
    pub(super) fn has_room_to_clear(
        &self,
        capacity: Capacity,
        round: u64,
        bounds: &RoundBounds,
    ) -> Result<(), Rejection> {
        require_now(
            bounds.sender_entries <= capacity.sender_entries,
            "the outputs to every sender in every auction would be more than the capacity",
        )?;
        require_now(
            self.program_of(round).form.group_key.is_none()
                || bounds.largest_auction <= self.auction_bids_max_of(round),
            "a round is cleared as one, and with so many bids or auctions it could exceed the deployment's budget",
        )
    }

    /// Whether these could be admitted if there were room.
    pub fn are_newcomers(&self, bidders: &[Bidder]) -> Result<(), Rejection> {
        let mut parties = BTreeSet::new();
        let mut keys = BTreeSet::new();
        for Bidder { party, key, .. } in bidders {
            require(
                party.number <= Party::NUMBER_MAX,
                "a party's number is too large",
            )?;
            let is_new_party = self.admission(*party).is_none() && parties.insert(party);
            require(is_new_party, "a party is admitted already")?;
            // A link is known only by its key, so a key must name one party.
            let is_new_key = self.party_with_key(key).is_none() && keys.insert(key);
            require(is_new_key, "a key belongs to another party")?;
        }
        Ok(())
    }

    fn first_quotas(&self, bidders: &[Bidder]) -> Vec<(Party, Quota)> {
        let quota_of = |it: &Bidder| (it.party, self.in_role(it.party.role, it.quota));
        bidders.iter().map(quota_of).collect()
    }

    pub(super) fn allows_admitting(&self, bidders: &[Bidder]) -> Result<(), Rejection> {
        self.are_newcomers(bidders)?;
        self.fits(
            self.capacity,
            self.first_future_round(),
            &self.first_quotas(bidders),
        )
    }

    /// `registered_to` is the last number that the registrar had given out, if it is the one who admits.
    pub(super) fn admit(&mut self, bidders: &[Bidder], registered_to: Option<u32>) {
        // The open rounds may have been promised to others in full, whose quotas are lowered only
        // after them.
        let newcomers = self.first_quotas(bidders);
        let mut open_rounds = self.first_open().round..self.first_future_round();
        // Their quotas were cut, and their time was forecast, for the latest version alone.
        let last_full = open_rounds.rfind(|round| {
            self.runs_former_version(*round)
                || self.fits(self.capacity, *round, &newcomers).is_err()
        });
        let first_round = last_full.map_or(0, |round| round + 1);
        let since = self.first_open();
        for Bidder { party, key, quota } in bidders.iter().cloned() {
            let admission = Admission {
                key,
                former_keys: Vec::new(),
                quotas: vec![(first_round, self.in_role(party.role, quota))],
                since,
                until_round: None,
                registered_at: registered_to.map(|last| last.max(party.number)),
            };
            self.admissions.insert(party, admission);
        }
    }

    pub(super) fn allows_limits(
        &self,
        capacity: Option<Capacity>,
        roles: &[(u8, QuotaChoice)],
        quotas: &[(Party, Quota)],
    ) -> Result<(), Rejection> {
        require(
            self.has_rounds_to_open(),
            "the deployment is retired, and its last rounds are open",
        )?;
        for (party, _) in quotas {
            let admission = self
                .admission(*party)
                .ok_or(Rejection::NotNow("a party is not admitted"))?;
            require(
                admission.until_round.is_none(),
                "a party's admission has been revoked",
            )?;
        }
        let capacity = capacity.unwrap_or(self.capacity);
        require_now(
            self.listed_ahead() <= self.listed_ahead_max(capacity),
            LISTED_TOO_FAR_AHEAD,
        )?;
        let auctions = self.bounds(self.first_future_round(), &[]).auctions;
        require_now(
            auctions <= capacity.auctions || capacity.auctions >= self.capacity.auctions,
            "more auctions are listed or may be posted than that capacity has room for",
        )?;
        let quotas = self.limited_quotas(roles, quotas);
        self.fits(capacity, self.first_future_round(), &quotas)
    }

    fn set_capacity(&mut self, capacity: Capacity) {
        let is_too_large = |round: &u64| {
            // Copies of the ledger forget the listings of agreed rounds at different times.
            *round < self.first_open().round
                || self.runs_former_version(*round)
                || capacity.pool.max(self.pool(*round)) != capacity.pool
                || self.fits(capacity, *round, &[]).is_err()
                || self.bounds(*round, &[]).auctions > capacity.auctions
        };
        let unfinished = self.first_in_backlog().round..self.first_future_round();
        self.former_capacities = unfinished
            .filter(is_too_large)
            .map(|round| (round, self.former_capacity(round).unwrap_or(self.capacity)))
            .collect();
        self.capacity = capacity;
    }

    pub(super) fn set_limits(
        &mut self,
        capacity: Option<Capacity>,
        roles: &[(u8, QuotaChoice)],
        quotas: &[(Party, Quota)],
    ) {
        self.serials.limits += 1;
        if let Some(capacity) = capacity {
            self.set_capacity(capacity);
        }
        let round = self.first_future_round();
        for (party, quota) in self.limited_quotas(roles, quotas) {
            self.admissions.amend(party, |admission| {
                admission.quotas.retain(|(from, _)| *from < round);
                admission.quotas.push((round, quota));
            });
        }
        self.note_role_limits(roles);
    }
}

/// A sum that wrapped round could pass for one that fits the capacity.
fn add(sum: &mut u64, each: u64, count: u64) {
    *sum = sum.saturating_add(each.saturating_mul(count));
}
