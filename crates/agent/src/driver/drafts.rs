//! What an earlier release has left of a poster's freight: drafts in its folder, and postings that ran without a load.
//!
//! The ledger keeps a reference from two awards only among one market's loads. So before the agent posts one, it
//! reads every round from before the migration, here and in the rule's [other versions](super::other_versions).

use super::{Bidder, TIMEOUT};
use crate::model::{
    bids::{BidStatus, judge},
    earlier_postings::Postings,
    events::Event,
    history::Feed,
    load_orders::LoadOrder,
    loads::{Load, LoadState, Span, UnlistedRows},
    problem::{Kind, Problem},
    results::Results,
    state::{Change, State},
};
use anyhow::Result;
use bulkhead_protocol::{ledger::OPEN_ROUNDS, load::Reference, timing};
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::Range,
};

impl Bidder {
    pub(super) fn first_round_of_loads(&self) -> u64 {
        let welcome = self.client.welcome();
        let migration = welcome.genesis.migration.as_ref();
        let market = migration.and_then(|it| it.markets.get(welcome.deployment as usize));
        market.map_or(0, |it| it.first_round_of_loads)
    }

    /// Those that this folder has of the party's for a round. They were sent in the round before.
    pub(super) async fn postings_for(&self, round: u64) -> Result<Postings> {
        let mut postings = Postings::default();
        let shape = self.interface().parameter_shape();
        for progress in self.client.sheets(round - 1).await? {
            let (status, _) = judge(progress.fate);
            let carried = progress.sheet.sheet.header.carried_rows.iter();
            let carried = carried.filter(|_| status != BidStatus::Refused);
            for posting in carried.flat_map(|it| &it.postings) {
                let words = posting.parameters.as_ref();
                let parameters = words.map(|it| self.interface().words_to_json(&shape, it));
                let key = (posting.reference, posting.version);
                postings.rows.insert(key, parameters);
            }
        }
        Ok(postings)
    }

    /// The first round for which an earlier release cannot have sent anything. Two were open at the migration.
    pub(super) fn first_round_of_this_release(&self) -> u64 {
        self.first_round_of_loads() + OPEN_ROUNDS + 1
    }

    /// The rounds for which the party may have sent postings.
    fn rounds_of_postings(&self) -> Range<u64> {
        let is_migrated = self.client.welcome().genesis.migration.is_some();
        let end = self.first_round_of_this_release();
        1..if is_migrated && self.may_post() {
            end
        } else {
            1
        }
    }

    /// Takes in what the party has posted and cancelled for a round, but for what is still running. Gives what it has posted.
    pub(super) async fn note_postings(
        &self,
        round: u64,
        running: &BTreeSet<Reference>,
        is_unasked: bool,
    ) -> Result<BTreeSet<Reference>> {
        if !self.rounds_of_postings().contains(&round) {
            return Ok(BTreeSet::new());
        }
        if !is_unasked {
            self.client.catch_up(round - 1).await?;
        }
        let postings = self.postings_for(round).await?;
        let cancelled = |reference: &Reference| Load {
            state: LoadState::Cancelled,
            ended_in: Some(round),
            ..Load::new(
                reference.clone(),
                self.description.deployment.clone(),
                Value::Null,
                Span::default(),
            )
        };
        let posted = postings.references();
        self.take_ends(
            postings
                .cancelled()
                .difference(running)
                .map(cancelled)
                .collect(),
        )
        .await?;
        self.take_posted(posted.iter()).await?;
        Ok(posted)
    }

    async fn take_posted(&self, references: impl Iterator<Item = &Reference>) -> Result<()> {
        let draft = |state: &State| {
            let known = &state.market.loads.posted_earlier;
            let new = Vec::from_iter(references.filter(|it| !known.contains(it)).cloned());
            Ok(Vec::from_iter(
                (!new.is_empty()).then_some(Change::PostedEarlier(new)),
            ))
        };
        self.store.change(draft).await
    }

    /// Gives a stage's events their postings' references, and ends the postings that they award. No news tells of that.
    pub(super) async fn end_postings(&self, results: &Results, events: &mut [Event]) -> Result<()> {
        let round = results.round;
        if events.is_empty()
            || !self.may_post()
            || !(1..self.first_round_of_loads()).contains(&round)
        {
            return Ok(());
        }
        if results.is_lost() {
            let unknown = |reference| Load {
                state: LoadState::Unknown,
                reason: Some("the operators have lost the record of its end".into()),
                ..Load::new(
                    reference,
                    self.description.deployment.clone(),
                    Value::Null,
                    Span::default(),
                )
            };
            let references = self.postings_for(round).await?.references();
            return self
                .take_ends(Vec::from_iter(references.into_iter().map(unknown)))
                .await;
        }
        let pairing = self.postings_for(round).await?.pair_with(&results.auctions);
        for award in events.iter_mut().filter_map(Event::subject_mut) {
            award.reference = pairing.reference_of(award);
        }
        let awards = events.iter().filter_map(Event::award);
        self.take_ends(awards.flat_map(|it| pairing.ended_by(it)).collect())
            .await
    }

    /// Takes in ends that are in none of this market's news.
    pub(super) async fn take_ends(&self, ended: Vec<Load>) -> Result<()> {
        let draft = |state: &State| Ok(state.market.end_elsewhere(&ended));
        self.store.change(draft).await
    }

    /// Shows the cancellations of these, once every round that could have awarded them is read.
    async fn settle(&self, references: &BTreeSet<Reference>) -> Result<()> {
        let draft = |state: &State| {
            let unsettled = state.market.loads.unsettled.keys();
            let due = Vec::from_iter(unsettled.filter(|it| references.contains(it)).cloned());
            Ok(Vec::from_iter(
                (!due.is_empty()).then_some(Change::Settled(due)),
            ))
        };
        self.store.change(draft).await
    }

    /// Ends only if the disk fails.
    pub(super) async fn settle_cancellations(&self) -> Result<Infallible> {
        let unsettled = |state: &State| {
            let references = BTreeSet::from_iter(state.market.loads.unsettled.keys().cloned());
            (!references.is_empty()).then_some(references)
        };
        loop {
            let references = self.store.until(unsettled).await;
            while !self.has_all_awards() {
                self.host.sleep(timing::BACKOFF_MIN).await;
            }
            self.settle(&references).await?;
        }
    }

    /// Waits until the rounds from before loads are read, but for one that is still under way. Gives its postings.
    async fn running_postings(&self) -> Result<BTreeSet<Reference>> {
        let end = self.first_round_of_loads();
        let posted_for = self.rounds_of_postings();
        let unread = loop {
            let awaited = *self.awaited.borrow();
            let read = 0..awaited.round.min(posted_for.end);
            let is_read = self
                .store
                .state()
                .market
                .history
                .missing(Feed::Awards, read)
                .is_empty();
            if is_read && awaited >= self.joined.min(self.window(end, 0)) {
                break awaited.round.max(1)..posted_for.end;
            }
            self.host.sleep(timing::BACKOFF_MIN).await;
        };
        let mut running = BTreeSet::new();
        for round in unread {
            let is_unasked = !self.client.is_in_touch() && round >= end;
            let posted = self.note_postings(round, &running, is_unasked).await?;
            running.extend(posted.into_iter().filter(|_| round < end));
        }
        Ok(running)
    }

    /// Takes in how these references have ended where the ledger would not know. Gives those that may be running
    /// there, each with the name of its version.
    async fn running_elsewhere(
        &self,
        references: &BTreeSet<Reference>,
    ) -> Result<BTreeMap<Reference, String>, Problem> {
        let mut running = BTreeMap::new();
        let mut note = |version: &Self, found: BTreeSet<Reference>| {
            let name = &version.description.deployment;
            running.extend(
                found
                    .intersection(references)
                    .map(|it| (it.clone(), name.clone())),
            );
        };
        note(self, self.running_postings().await?);
        for other in self.other_posters().await {
            note(&other, other.running_postings().await?);
            if other.client.is_in_touch() {
                other.catch_up_on_loads().await?;
            }
            if other.store.state().market.loads.listed + OPEN_ROUNDS < other.calendar().open.round {
                return Err(Problem::unreachable());
            }
            other.settle(references).await?;
            let unlisted = other.unlisted_rows().await?;
            let find = |it| other.store.state().market.loads.get(it, &unlisted);
            let loads = Vec::from_iter(references.iter().filter_map(find));
            let live = loads.iter().filter(|it| it.state.is_live());
            note(&other, live.map(|it| it.reference.clone()).collect());
            let is_used = |it: &&Reference| {
                let loads = &other.store.state().market.loads;
                loads.posted_earlier.contains(it)
                    || loads
                        .get(it, &unlisted)
                        .is_some_and(|it| it.state == LoadState::Expired)
            };
            let used = Vec::from_iter(references.iter().filter(is_used));
            self.take_posted(used.into_iter()).await?;
            self.take_ends(loads).await?;
        }
        self.settle(references).await?;
        Ok(running)
    }

    /// Fails unless the state has all that an earlier release has made of the order's references.
    pub(super) async fn check_earlier_runs(
        &self,
        order: &LoadOrder,
        unlisted: &UnlistedRows,
    ) -> Result<(), Problem> {
        let is_migrated = self.client.welcome().genesis.migration.is_some();
        // The others are about loads that have passed this check.
        if !is_migrated || !matches!(order, LoadOrder::Rows(_) | LoadOrder::Resume(_)) {
            return Ok(());
        }
        let cancelled = order.cancelled();
        let posts = |it: &Reference| matches!(order, LoadOrder::Rows(_)) && !cancelled.contains(it);
        let mut references = BTreeSet::new();
        for reference in order.references() {
            let load = self.store.state().market.loads.get(reference, unlisted);
            let state = load.map(|it| it.state);
            // The ledger sees to a live load.
            let is_live = state.is_some_and(LoadState::is_live);
            if state == Some(LoadState::Draft) || (posts(reference) && !is_live) {
                references.insert(reference.clone());
            }
        }
        if references.is_empty() {
            return Ok(());
        }
        let looking = self
            .host
            .timeout(TIMEOUT, self.running_elsewhere(&references));
        let running = looking.await.ok_or_else(|| {
            let reason = "nothing was sent, because the agent has yet to read the rounds from before the upgrade";
            Problem::new(Kind::Unavailable, reason)
        })??;
        let Some((reference, version)) = running.first_key_value() else {
            return Ok(());
        };
        let reason = format!(
            "nothing was sent, because load {reference} may be running under `{version}`; wait for its end there"
        );
        Err(Problem::new(Kind::Conflict, reason))
    }

    /// Ends the drafts that the earlier release was cancelling, once no auction can award them. Ends only if the disk fails.
    pub(super) async fn end_cancelled_drafts(&self) -> Result<Infallible> {
        let cancelled = |state: &State| {
            let drafts = state.market.loads.drafts.values().map(|it| &it.load);
            let drafts = drafts.filter(|it| it.cancel_requested);
            BTreeSet::from_iter(drafts.map(|it| it.reference.clone()))
        };
        loop {
            let references = cancelled(&self.store.state());
            if references.is_empty() {
                return std::future::pending().await;
            }
            let looking = async {
                let running = self.running_elsewhere(&references).await?;
                self.catch_up_on_loads().await?;
                Ok::<_, Problem>((running, self.unlisted_rows().await?))
            };
            if let Ok((running, unlisted)) = looking.await {
                let free = references.iter().filter(|it| !running.contains_key(*it));
                let free = free.filter_map(|it| self.store.state().market.loads.get(it, &unlisted));
                let state = LoadState::Cancelled;
                let free = free.filter(|it| it.state == LoadState::Draft);
                self.take_ends(
                    free.map(|it| Load {
                        state,
                        ended_in: Some(u64::MAX),
                        ..it
                    })
                    .collect(),
                )
                .await?;
                self.settle(&references).await?;
            }
            self.host.sleep(timing::RESEND_MAX).await;
        }
    }

    /// The exchange has the last word on them from here on, unless it never had them. `rows` says of each reference that is
    /// saved whether it is cancelled.
    pub(super) async fn let_go_of_drafts(&self, rows: &BTreeMap<Reference, bool>) -> Result<()> {
        let draft = |it| Some(self.store.state().market.loads.drafts.get(it)?.load.clone());
        let drafts = Vec::from_iter(rows.keys().filter_map(draft));
        if drafts.is_empty() {
            return Ok(());
        }
        let unlisted = self.unlisted_rows().await?;
        let letting_go = self.store.change(|state| {
            let mut posted = Vec::new();
            let mut cancelled = Vec::new();
            for draft in drafts {
                let now = state.market.loads.get(&draft.reference, &unlisted);
                if now.is_some_and(|it| it.state != LoadState::Draft) {
                    posted.push(draft.reference);
                } else if rows[&draft.reference] {
                    let state = LoadState::Cancelled;
                    cancelled.push(Load { state, ..draft });
                }
            }
            Ok(vec![
                Change::DraftsPosted(posted),
                Change::EndedElsewhere(cancelled),
            ])
        });
        letting_go.await
    }
}
