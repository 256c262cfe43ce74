//! Postings that are well formed, and yet are often a slip. They are sent only if the caller says so.
//!
//! The commonest is a file that is uploaded twice. In one round it would undo later changes. Across a
//! close it would post each load again, and one load could then go to two carriers.

use super::{
    Posting, first_round_from,
    history::{self, Fate, Source, Use, Uses},
    sending::ReadPosting,
};
use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    problem::{Complaint, Doubt, Problem},
};
use axum::http::StatusCode;
use bulkhead_language::{
    interface::{Interface, Shape},
    table,
};
use bulkhead_primitives::Time;
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
};

const DAY_SECONDS: u64 = 24 * 60 * 60;

/// What the caller has said that it means.
#[derive(Default)]
pub struct Confirmed {
    pub doubts: BTreeSet<Doubt>,
    /// The request is about one posting alone. To post that undoes its withdrawal from the same round.
    pub is_single: bool,
}

/// Why one row may not be meant.
pub struct Slip {
    pub row: usize,
    pub doubt: Doubt,
    pub reason: String,
}

fn by_reference(postings: &[Posting]) -> BTreeMap<u64, &Posting> {
    postings.iter().map(|it| (it.reference, it)).collect()
}

/// The references whose other rounds [`find`] must be told of. `known` are the postings of their own round.
pub(super) fn to_look_up(
    rows: &[ReadPosting],
    known: &[Posting],
    confirmed: &Confirmed,
) -> BTreeSet<u64> {
    let known = by_reference(known);
    let of_the_past = [Doubt::Repost, Doubt::Reaward, Doubt::Revive].into();
    let needs_past = |row: &&ReadPosting| {
        let posted = known.get(&row.reference);
        if row.parameters.is_none() {
            return posted.is_none() && !confirmed.doubts.contains(&Doubt::Unusual);
        }
        !posted.is_some_and(|it| it.may_run()) && !confirmed.doubts.is_superset(&of_the_past)
    };
    rows.iter()
        .filter(needs_past)
        .map(|it| it.reference)
        .collect()
}

/// The doubts that are not answered.
pub(super) fn find(
    round: u64,
    rows: &[ReadPosting],
    known: &[Posting],
    uses: &Uses,
    confirmed: &Confirmed,
    interface: &Interface,
    now: Time,
) -> Vec<Slip> {
    let known = by_reference(known);
    let shape = interface.posted_shape();
    let yesterday = yesterday(now);
    let has_awards = !history::awarding_outputs(interface).is_empty();
    // Whoever would post it after an award or a cancellation need not know whether there was one.
    let is_indifferent = confirmed
        .doubts
        .is_superset(&[Doubt::Reaward, Doubt::Revive].into());
    let unrecorded = uses.unrecorded.as_ref().filter(|_| !is_indifferent);
    let mut slips = Vec::new();
    for read in rows {
        let reference = read.reference;
        let mut raise = |doubt, reason| {
            if !confirmed.doubts.contains(&doubt) {
                let row = read.row;
                slips.push(Slip { row, doubt, reason });
            }
        };
        let posted = known.get(&reference);
        let uses = uses.of(reference);
        let Some(parameters) = &read.parameters else {
            // It would be saved, while the auction that it was meant for runs.
            if posted.is_none()
                && let Some(other) = uses.iter().rfind(|it| it.fate.was_posted())
            {
                let place = other.place();
                let reason = format!(
                    "reference {reference} was posted for {place}, not {round}, so this does not cancel it"
                );
                raise(Doubt::Unusual, reason);
            }
            continue;
        };
        if let Some(Posting { content, .. }) = posted.filter(|it| it.may_run()) {
            if content.parameters == *parameters && content.inputs == read.inputs {
                continue;
            }
            let reason = format!("is posted for round {round} already, with other values");
            raise(Doubt::Replace, format!("reference {reference} {reason}"));
        } else {
            for (doubt, other) in doubts_of(uses, has_awards) {
                raise(doubt, format!("reference {reference} {other}"));
            }
            if let Some(lost) = unrecorded {
                let place = lost.place();
                let reason = format!(
                    "the operators have lost the postings for {place}, so nobody can tell whether reference {reference} was awarded or cancelled there"
                );
                raise(Doubt::Unrecorded, reason);
            }
        }
        if posted.is_some_and(|it| it.is_trace() || (it.content.withdrawn && !confirmed.is_single))
        {
            let reason = format!("reference {reference} was cancelled for round {round}");
            raise(Doubt::Revive, reason);
        }
        let inputs = interface
            .posted_inputs()
            .filter_map(|input| Some((&*input.name, &input.shape, read.inputs.get(&input.name)?)));
        for (name, shape, value) in [("", &shape, parameters)].into_iter().chain(inputs) {
            for oddity in oddities(name, shape, value, &yesterday) {
                raise(
                    Doubt::Unusual,
                    format!("in reference {reference}, {oddity}"),
                );
            }
        }
    }
    slips
}

/// What speaks against posting a reference with this past, the gravest first. Each doubt has its own answer, so
/// that whoever posts unsold loads again does not also post one that has a carrier.
pub(super) fn doubts_of(uses: &[Use], has_awards: bool) -> Vec<(Doubt, &Use)> {
    let mut doubts = Vec::new();
    if let Some(award) = uses.iter().find(|it| it.fate.may_be_award()) {
        doubts.push((Doubt::Reaward, award));
    }
    if let Some(running) = uses.iter().rfind(|it| it.fate == Fate::Running) {
        doubts.push((Doubt::Repost, running));
        // Whoever sends a file of unsold loads twice has said `repost` of the auction that has failed, and not of this one.
        if doubts.len() == 1 && uses.iter().any(|it| it.fate == Fate::Unsold) && has_awards {
            doubts.push((Doubt::Reaward, running));
        }
    }
    if let Some(cancellation) = uses.last().filter(|it| it.fate == Fate::Cancelled) {
        doubts.push((Doubt::Revive, cancellation));
    }
    if doubts.is_empty() {
        let unsold = uses.iter().rfind(|it| it.fate == Fate::Unsold);
        doubts.extend(unsold.map(|it| (Doubt::Repost, it)));
    }
    doubts
}

pub(super) fn refuse(slips: Vec<Slip>) -> Result<(), Problem> {
    if slips.is_empty() {
        return Ok(());
    }
    let doubts = slips.iter().map(|it| it.doubt).collect();
    let complaint = |Slip { row, reason, .. }| Complaint { row, error: reason };
    let complaints = slips.into_iter().map(complaint).collect();
    let reason = "nothing was sent, because a posting may be a slip";
    Err(Problem::in_doubt(reason, doubts, complaints))
}

impl Bidder {
    pub(super) async fn check_meant(
        &self,
        round: u64,
        rows: &[ReadPosting],
        confirmed: &Confirmed,
    ) -> Result<(), Problem> {
        // To take back what this folder has posted needs no word from the operators.
        let known = self.known_postings(round).await?;
        let known = by_reference(&known);
        let is_plain =
            |row: &ReadPosting| row.parameters.is_none() && known.contains_key(&row.reference);
        if rows.iter().all(is_plain) {
            return Ok(());
        }
        let known = self.current_postings(round).await?;
        // Another folder may have posted it for the round before, and this one can wait for an outage to end.
        let source = if round > first_round_from(self.calendar().open) {
            ListSource::Operators
        } else {
            self.source_for_open_rounds()
        };
        let references = to_look_up(rows, &known, confirmed);
        let uses = self.uses_of(round, &references, source).await?;
        let now = self.client.exchange_time();
        refuse(find(
            round,
            rows,
            &known,
            &uses,
            confirmed,
            self.interface(),
            now,
        ))
    }

    /// Another folder may have posted. In an outage this one must do, or nothing could be posted.
    pub(super) fn source_for_open_rounds(&self) -> ListSource {
        if self.client.is_in_touch() {
            ListSource::Operators
        } else {
            ListSource::Unchecked
        }
    }

    pub(super) async fn current_postings(&self, round: u64) -> Result<Vec<Posting>, Problem> {
        if let ListSource::Operators = self.source_for_open_rounds() {
            self.catch_up_on_postings(round).await?;
        }
        Ok(self.known_postings(round).await?)
    }

    /// Of these references, in all rounds but this one.
    pub(super) async fn uses_of(
        &self,
        round: u64,
        references: &BTreeSet<u64>,
        source: ListSource,
    ) -> Result<Uses, Problem> {
        let mut uses = Uses::default();
        if references.is_empty() {
            return Ok(uses);
        }
        let looking = history::look_up(self, references, round, source, &mut uses);
        let outcome = self.host.timeout(TIMEOUT, Box::pin(looking)).await;
        outcome.ok_or_else(|| {
            let reason = "nothing was done, because the operators have not yet told what became of this party's earlier postings; try again";
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, reason)
        })??;
        Ok(uses)
    }

    /// Reads each listing as it becomes final, so that an outage does not hide it.
    pub(super) async fn recall_listings(&self) -> Infallible {
        let mut calendar = self.calendar();
        while self.may_post() {
            for round in calendar.open.round..first_round_from(calendar.open) {
                let listed = self.listed(round).await;
                history::is_unrecorded(self, round, listed.as_deref()).await;
            }
            calendar = self.client.calendar_after(&calendar).await;
        }
        std::future::pending().await
    }

    /// Reads each round as it ends, so that no posting has to wait for that.
    pub(super) async fn recall_references(&self) -> Infallible {
        if let Err(error) = Box::pin(history::reread_unrecorded(self)).await {
            tracing::warn!(%error, "cannot ask again for the party's lost postings");
        }
        let mut awaited = self.awaited.subscribe();
        while self.may_post() {
            let end = awaited.borrow_and_update().round;
            if let Err(error) = Box::pin(history::read_until(self, end)).await {
                tracing::warn!(%error, "cannot note what became of the party's postings");
            }
            awaited.changed().await.ok();
        }
        std::future::pending().await
    }
}

/// In UTC, as a date is written. Somewhere it is still that day.
fn yesterday(now: Time) -> String {
    let seconds = (now.unix_micros / 1_000_000).saturating_sub(DAY_SECONDS);
    let time = jiff::Timestamp::from_second(seconds as i64).unwrap_or(jiff::Timestamp::MAX);
    time.strftime("%Y-%m-%d").to_string()
}

/// The dates that are past, and the amounts with a unit that are zero. The agent knows no rule, so it
/// cannot say that they are wrong.
fn oddities(name: &str, shape: &Shape, value: &Value, yesterday: &str) -> Vec<String> {
    let text = value.as_str();
    let is_zero = *value == 0 || text.is_some_and(|it| it.chars().all(|it| "0.".contains(it)));
    match (shape, table::unit_of(shape)) {
        (Shape::Optional(inner), _) => oddities(name, inner, value, yesterday),
        (Shape::Record(fields), _) => fields
            .iter()
            .flat_map(|it| oddities(&it.name, &it.shape, &value[&it.name], yesterday))
            .collect(),
        (Shape::Date, _) => {
            let past = text.filter(|date| *date < yesterday);
            Vec::from_iter(past.map(|date| format!("`{name}` is {date}, which is past")))
        }
        (_, Some(unit)) if is_zero => vec![format!("`{name}` is 0 {unit}")],
        _ => Vec::new(),
    }
}
