//! A load runs under one version of the rule at a time, and only ever moves to a later one: rule D9 of
//! `docs/protocol/inputs.md`, which `verify/models/tests/load_transfer.rs` searches.
//!
//! Each version has its own rounds, so one's listings order nothing in another. Any folder of the party may have
//! the same load under an earlier version, and to look there shows only the past. So before a load is posted or
//! ends, its reference is [transferred](bulkhead_client::Post::transfer) out of every earlier version. Once that
//! is saved, the next listing there is sure to have it. A folder that reads it follows the load to the next version.

use super::{
    Entry, TRY_AGAIN, Task,
    life::{Life, LoadState, Run, Timing},
    signing::Row,
};
use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    postings::{
        first_round_from,
        history::{self, Fate, Source, Use, Uses},
    },
    problem::Problem,
    standing::winning_output,
};
use anyhow::{Context, Result};
use bulkhead_protocol::posting::PostingFate;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

/// How far a load's own version has come in being the only one that can run it.
#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Transfer {
    /// Nothing has yet been listed or due under its version.
    NotYetNeeded,
    /// Its life stands still until that is done.
    #[default]
    Needed,
    Done,
    /// Its version has listed a transfer. Its life stands still until it is moved to the next.
    Outgoing,
}

/// What one earlier version means for a load. The greatest over all of them holds.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
enum Past {
    /// It can neither run nor end there any more.
    #[default]
    Clear,
    /// The same, but a folder there may have called it expired, or run it with other values, since it was added.
    Doubtful,
    Cancelled,
    /// With the reason.
    Unsettled(String),
    /// By the index of the version. Without an auction, the award may be another's.
    Awarded {
        version: usize,
        round: u64,
        auction: Option<u32>,
    },
}

fn uses_of(uses: &Uses, reference: Option<u64>) -> &[Use] {
    reference.map_or(&[], |it| uses.of(it))
}

/// The use after which no load runs under its version. `round` is the first whose listing is not final.
fn ending(uses: &[Use], round: u64) -> Option<&Use> {
    let is_transfer = |it: &&Use| it.fate == Fate::Transferred && it.round <= round;
    // A withdrawal can be replaced until it is listed.
    let last_listed = uses.iter().rfind(|it| it.round < round);
    let transfer = uses.iter().find(is_transfer);
    transfer.or(last_listed.filter(|it| it.fate == Fate::Cancelled))
}

/// Whether a withdrawal has yet to be listed. A transfer would replace it, and the load would run after all.
fn is_being_cancelled(uses: &[Use], round: u64) -> bool {
    uses.iter()
        .any(|it| it.fate == Fate::Cancelled && it.round == round)
}

impl Entry {
    /// From then on it is only followed, since its values are not for that version.
    fn move_to(&mut self, version: &Bidder, life: Life) {
        self.added_in.get_or_insert_with(|| self.market.clone());
        self.market = version.market();
        self.load.deployment = version.description.deployment.clone();
        self.load.life = Life {
            cancel_requested: self.load.life.cancel_requested,
            ..life
        };
    }

    /// The first round of an earlier version that nobody looked at when it was added.
    pub(super) fn added_for_round_of(&self, version: &Bidder) -> Option<u64> {
        let rounds = self.earlier_rounds.as_ref()?;
        rounds.get(&version.client.welcome().deployment).copied()
    }

    /// Another folder may have had it awarded in that round, whose postings are lost.
    fn hold_for_unrecorded(&mut self, round: Option<u64>) {
        if round.is_some() && self.load.life.state.is_live() {
            self.load.life.state = LoadState::Held;
            self.unrecorded_round = round;
        }
    }

    fn take_in(&mut self, past: &Past, earlier: &[Arc<Bidder>]) {
        // An earlier release took a reference again under each version, perhaps for other freight.
        let is_same_load = self.earlier_rounds.is_some() && self.load.life.run.is_none();
        match *past {
            Past::Unsettled(_) => return,
            Past::Clear => {}
            Past::Cancelled if is_same_load => self.load.life.cancel(),
            Past::Awarded {
                version,
                round,
                auction,
            } if is_same_load => {
                let life = Life {
                    state: auction.map_or(LoadState::Unknown, |_| LoadState::Awarded),
                    run: auction.map(|auction| Run { round, auction }),
                    ..Life::new(round + 1)
                };
                self.move_to(&earlier[version], life);
            }
            Past::Doubtful | Past::Cancelled | Past::Awarded { .. } => {
                self.load.life.state = LoadState::Held;
            }
        }
        self.transfer = Transfer::Done;
    }
}

impl Bidder {
    /// Those before this one and those after it in which the party may post, the oldest first.
    pub(super) async fn versions_around(&self) -> (Vec<Arc<Self>>, Vec<Arc<Self>>) {
        let id_of = |version: &Self| version.client.welcome().deployment;
        let mut others = self.awards.versions.all().await;
        others.retain(|it| it.may_post() && id_of(it) != id_of(self));
        others.sort_by_key(|it| id_of(it));
        others.into_iter().partition(|it| id_of(it) < id_of(self))
    }

    /// Brings loads into this version, and follows them out of it. Ends only if the disk fails.
    pub(in crate::postings) async fn transfer_loads(&self) -> Result<Infallible> {
        let mut changes = self.loads.subscribe();
        loop {
            let (earlier, later) = self.versions_around().await;
            changes.mark_unchanged();
            let mut calendars = FuturesUnordered::new();
            for version in &earlier {
                let calendar = version.calendar();
                calendars.push(async move { version.client.calendar_after(&calendar).await });
            }
            let outgoing = self.follow_outgoing(later.first()).await?;
            let incoming = self.bring_in(&earlier).await?;
            let hindrance = incoming.or(outgoing);
            let is_done = hindrance.is_none();
            self.note_hindrance(Task::Transferring, hindrance);
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                Some(_) = calendars.next() => {}
                () = self.host.sleep(TRY_AGAIN), if !is_done => {}
            }
        }
    }

    async fn live_entries(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Entry> {
        let market = self.market();
        let store = self.loads.lock().await;
        let entries = store.contents.of_market(&market);
        let wanted = entries.filter(|it| it.load.life.state.is_live() && is_wanted(it));
        wanted.cloned().collect()
    }

    /// Edits these loads as they are by now, unless their transfer has moved on.
    async fn revise(&self, entries: &[Entry], edit: impl Fn(&mut Entry)) -> Result<()> {
        let revising = self.loads.change(|contents, change| {
            for old in entries {
                let entry = contents.entries.get(&old.load.reference);
                if let Some(entry) = entry.filter(|it| it.transfer == old.transfer) {
                    change.revise(entry, &edit);
                }
            }
            Ok(())
        });
        revising.await
    }

    /// Of these loads' references and expiry marks, under this version alone.
    async fn uses_of_loads(&self, entries: &[Entry]) -> Result<Uses> {
        let marks = entries.iter().filter_map(|it| it.expiry_mark);
        let references = entries.iter().map(|it| it.load.reference);
        let references = references.chain(marks).collect();
        let mut uses = Uses::default();
        let looking = history::look_up(self, &references, None, ListSource::Operators, &mut uses);
        let outcome = self.host.timeout(TIMEOUT, Box::pin(looking)).await;
        let name = &self.description.deployment;
        outcome
            .with_context(|| format!("the operators have not yet told what ran under {name}"))??;
        Ok(uses)
    }

    /// Gives what holds some load up.
    async fn bring_in(&self, earlier: &[Arc<Self>]) -> Result<Option<String>> {
        let after_next = |it: &Arc<Self>| it.timing_of(first_round_from(it.calendar().open) + 1);
        let timings = Vec::from_iter(earlier.iter().map(after_next));
        let is_wanted = |entry: &Entry| match entry.transfer {
            Transfer::Needed => true,
            // Any later, a folder there could have called it expired, and it would have to be held.
            Transfer::NotYetNeeded => timings
                .iter()
                .any(|it| it(&entry.load.span) == Timing::Late),
            Transfer::Done | Transfer::Outgoing => false,
        };
        let mut entries = self.live_entries(is_wanted).await;
        if entries.is_empty() {
            return Ok(None);
        }
        entries.sort_by_key(Entry::due_round);

        let mut pasts = BTreeMap::<u64, Past>::new();
        let mut unrecorded_rounds = BTreeMap::new();
        for (index, version) in earlier.iter().enumerate() {
            let (found, unrecorded) = match version.transfer_out(index, &entries).await {
                Ok(found) => found,
                Err(error) => return Ok(Some(format!("{error:#}"))),
            };
            for (entry, past) in entries.iter().zip(found) {
                // Those before were read, or vouched for, when it was added.
                let added_for = entry.added_for_round_of(version).unwrap_or(0);
                if let Some(round) = unrecorded.filter(|it| *it >= added_for) {
                    unrecorded_rounds.insert(entry.load.reference, round);
                }
                let gravest = pasts.entry(entry.load.reference).or_default();
                if past > *gravest {
                    *gravest = past;
                }
            }
        }
        let past_of = |entry: &Entry| pasts.get(&entry.load.reference).unwrap_or(&Past::Clear);
        let mut hindrance = None;
        entries.retain(|entry| {
            let Past::Unsettled(reason) = past_of(entry) else {
                return true;
            };
            hindrance = Some(format!("load {} {reason}", entry.load.reference));
            false
        });
        let take_in = |entry: &mut Entry| {
            entry.take_in(past_of(entry), earlier);
            entry.hold_for_unrecorded(unrecorded_rounds.get(&entry.load.reference).copied());
        };
        self.revise(&entries, take_in).await?;
        Ok(hindrance)
    }

    /// Sees to it that this version, which has that index among the earlier ones, runs none of these loads again.
    /// Also gives its last round whose postings are lost, of which the pasts say nothing.
    async fn transfer_out(
        &self,
        version: usize,
        entries: &[Entry],
    ) -> Result<(Vec<Past>, Option<u64>)> {
        let calendar = self.host.timeout(TIMEOUT, self.client.calendar()).await;
        let round = first_round_from(calendar.context("too few operators answer")?.open);
        let ended_with = self.last_listed_round().await.filter(|last| *last < round);
        let mut uses = self.uses_of_loads(entries).await?;
        let mut unended = Vec::from_iter(entries.iter().map(|it| it.load.reference));
        unended.retain(|it| {
            let own = uses_of(&uses, Some(*it));
            ending(own, round).is_none() && !is_being_cancelled(own, round)
        });
        let mut obstacle = "the operators have not saved that yet".to_owned();
        if ended_with.is_none() && !unended.is_empty() {
            if let Err(error) = self.sign_transfers(round, unended).await {
                obstacle = format!("{error:#}");
            }
            uses = self.uses_of_loads(entries).await?;
        }

        let name = &self.description.deployment;
        let mut pasts = Vec::new();
        for entry in entries {
            let own = uses_of(&uses, Some(entry.load.reference));
            let marks = uses_of(&uses, entry.expiry_mark);
            pasts.push(if let Some(award) = own.iter().find(|it| it.fate.may_be_award()) {
                Past::Awarded {
                    version,
                    round: award.round,
                    auction: self.auction_of(entry, award).await,
                }
            } else if let Some(running) = own.iter().find(|it| it.fate == Fate::Running) {
                Past::Unsettled(running.to_string())
            } else {
                match (ending(own, round), ended_with) {
                    (Some(end), _) if end.fate == Fate::Cancelled => Past::Cancelled,
                    (Some(end), _) => self.past_before(end.round, entry, marks, ended_with),
                    (None, Some(last)) => self.past_before(last + 1, entry, marks, ended_with),
                    (None, None) if is_being_cancelled(own, round) => {
                        Past::Unsettled(format!("waits until {name} has listed its cancellation"))
                    }
                    (None, None) => Past::Unsettled(format!(
                        "must first be withdrawn from {name}, where another folder may have it, but {obstacle}"
                    )),
                }
            });
        }

        let mut suspects = Vec::new();
        for (entry, past) in entries.iter().zip(&pasts) {
            // The history keeps one use of a reference, which may hide earlier auctions.
            let mut own = uses.of(entry.load.reference).iter();
            if *past == Past::Clear
                && !entry.load.life.cancel_requested
                && let Some(first) = entry.added_for_round_of(self)
                && let Some(last) =
                    own.rfind(|it| it.fate == Fate::Unsold || it.round < self.calendar().open.round)
            {
                suspects.push((entry, first..=last.round));
            }
        }
        let amended = self.amended_among(&suspects).await?;
        for (entry, past) in entries.iter().zip(&mut pasts) {
            if amended.contains(&entry.load.reference) {
                *past = Past::Doubtful;
            }
        }
        Ok((pasts, uses.unrecorded.map(|it| it.round)))
    }

    async fn sign_transfers(&self, round: u64, references: Vec<u64>) -> Result<()> {
        let window = self.open_posting_window(round).await;
        let window = window.map_err(Problem::into_error)?;
        self.sign_rows(window, Row::Transfer, references).await
    }

    /// For a load that has neither an award nor a cancellation here, and that nothing ends from round `end` on.
    fn past_before(&self, end: u64, entry: &Entry, marks: &[Use], last: Option<u64>) -> Past {
        let Some(added_for) = entry.added_for_round_of(self) else {
            return Past::Clear;
        };
        let marked = marks.iter().map(|it| it.round);
        let mut expiries = marked.chain(entry.load.span.last_round).chain(last);
        if expiries.any(|round| (added_for..end).contains(&round)) {
            Past::Doubtful
        } else {
            Past::Clear
        }
    }

    /// `None` unless that is an award of the load's own freight, by its own measure.
    async fn auction_of(&self, entry: &Entry, award: &Use) -> Option<u32> {
        let is_own_measure = history::awarding_outputs(self.interface()) == [&*entry.won_by];
        if award.fate != Fate::Awarded || !is_own_measure {
            return None;
        }
        let listed = self.listed(award.round).await?;
        let posted = listed
            .iter()
            .find(|it| it.reference == entry.load.reference)?;
        let PostingFate::Listed(auction) = posted.fate else {
            return None;
        };
        let results = self.results(self.window(award.round, 0)).await.ok()?;
        let result = results.auctions.iter().find(|it| it.auction == auction)?;
        (!self.may_have_other_parameters(entry, result)).then_some(auction)
    }

    /// Gives what holds some load up.
    async fn follow_outgoing(&self, next: Option<&Arc<Self>>) -> Result<Option<String>> {
        let entries = self
            .live_entries(|it| it.transfer == Transfer::Outgoing)
            .await;
        let Some(first) = entries.first() else {
            return Ok(None);
        };
        let Some(next) = next else {
            return Ok(Some(format!(
                "load {} has gone to a version of the rule that this agent cannot read yet",
                first.load.reference
            )));
        };
        let open = next.calendar().open.round;
        let uses = match next.uses_of_loads(&entries).await {
            Ok(uses) => uses,
            Err(error) => return Ok(Some(format!("{error:#}"))),
        };
        let winner = winning_output(next.interface(), None).ok().flatten();
        let follow = |entry: &mut Entry| {
            let own = uses_of(&uses, Some(entry.load.reference));
            let award = own.iter().find(|it| it.fate.may_be_award());
            let others = own.iter().chain(uses_of(&uses, entry.expiry_mark));
            let telling = others.filter(|it| it.fate != Fate::Unsold);
            let earliest = telling.map(|it| it.round).fold(open, u64::min);
            let mut life = Life::new(award.map_or(earliest, |it| it.round));
            if entry.load.life.state == LoadState::Held {
                life.state = LoadState::Held;
            }
            if winning_output(next.interface(), Some(entry.won_by.clone())).is_err() {
                match &winner {
                    Some(winner) => entry.won_by.clone_from(winner),
                    None => life.state = LoadState::Unknown,
                }
            }
            entry.move_to(next, life);
            entry.hold_for_unrecorded(uses.unrecorded.as_ref().map(|it| it.round));
            entry.earlier_rounds = Some(BTreeMap::new());
            entry.transfer = Transfer::Needed;
        };
        self.revise(&entries, follow).await?;
        Ok(None)
    }
}
