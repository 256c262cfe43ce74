//! Postings that are well formed, and yet are often a slip. They are sent only if the caller says so.
//!
//! The commonest is a file that is uploaded twice. In one round it would undo later changes. Across a
//! close it would post each load again, and one load could then go to two carriers.

use super::{Posting, sending::ReadPosting};
use crate::{
    bidder::Bidder,
    problem::{Complaint, Doubt, Problem},
};
use bulkhead_language::{interface::Shape, table};
use bulkhead_primitives::Time;
use bulkhead_protocol::ledger::OPEN_ROUNDS;
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};

/// For how many rounds a reference is remembered. At ten minutes a round, that is about a week.
pub(super) const REMEMBERED_ROUNDS: u64 = 1_000;
const DAY_SECONDS: u64 = 24 * 60 * 60;

/// The doubts that the caller has answered.
pub type Confirmed = BTreeSet<Doubt>;

impl Bidder {
    pub(super) async fn check_meant(
        &self,
        round: u64,
        rows: &[ReadPosting],
        confirmed: Confirmed,
    ) -> Result<(), Problem> {
        // To take back what this folder has posted needs no word from the operators.
        let known = self.known_postings(round).await?;
        let known: BTreeSet<_> = known.iter().map(|it| it.reference).collect();
        let is_plain =
            |row: &ReadPosting| row.parameters.is_none() && known.contains(&row.reference);
        if rows.iter().all(is_plain) {
            return Ok(());
        }
        // Another folder may have posted. In an outage this one must do, or nothing could be posted.
        if self.client.is_in_touch() {
            let rounds = [round.saturating_sub(1), round].map(|it| self.catch_up_on_postings(it));
            futures::future::try_join_all(rounds).await?;
        }
        let known = self.known_postings(round).await?;
        let known: BTreeMap<u64, Posting> =
            known.into_iter().map(|it| (it.reference, it)).collect();
        let references = rows.iter().map(|row| row.reference).collect();
        let elsewhere = self.other_rounds_with(round, &references).await?;
        let interface = self.interface();
        let shape = interface.posted_shape();
        let yesterday = yesterday(self.host.wall_clock());

        let mut doubts = BTreeSet::new();
        let mut complaints = Vec::new();
        for read in rows {
            let reference = read.reference;
            let standing = known.get(&reference).filter(|it| it.may_run());
            let mut found = Vec::new();
            match (&read.parameters, standing, elsewhere.get(&reference)) {
                // It would be saved, while the auction that it was meant for runs.
                (None, _, Some(other)) if !known.contains_key(&reference) => found.push((
                    Doubt::Unusual,
                    format!(
                        "reference {reference} was posted for round {other}, not {round}, so this does not cancel it"
                    ),
                )),
                (None, ..) => continue,
                (Some(parameters), Some(it), _)
                    if it.content.parameters == *parameters && it.content.inputs == read.inputs =>
                {
                    continue;
                }
                (_, Some(_), _) => found.push((
                    Doubt::Replace,
                    format!(
                        "reference {reference} is posted for this round already, with other values"
                    ),
                )),
                (_, None, Some(other)) => found.push((
                    Doubt::Repost,
                    format!("reference {reference} was posted for round {other} too"),
                )),
                (_, None, None) => {}
            }
            let parameters = read.parameters.iter().map(|value| ("", &shape, value));
            let inputs = interface.posted_inputs().filter_map(|input| {
                Some((&*input.name, &input.shape, read.inputs.get(&input.name)?))
            });
            let values = parameters.chain(inputs);
            for oddity in values.flat_map(|(name, shape, it)| oddities(name, shape, it, &yesterday))
            {
                found.push((
                    Doubt::Unusual,
                    format!("in reference {reference}, {oddity}"),
                ));
            }
            for (doubt, error) in found {
                if !confirmed.contains(&doubt) {
                    doubts.insert(doubt);
                    complaints.push(Complaint {
                        row: read.row,
                        error,
                    });
                }
            }
        }
        if doubts.is_empty() {
            return Ok(());
        }
        let reason = "nothing was sent, because a posting may be a slip";
        Err(Problem::in_doubt(reason, doubts, complaints))
    }

    /// Reads the archive at the start, so that the first posting does not wait for that.
    pub(crate) async fn recall_references(&self) -> Infallible {
        if self.may_post() {
            let round = self.calendar().open.round;
            self.other_rounds_with(round, &BTreeSet::new()).await.ok();
        }
        std::future::pending().await
    }

    /// For each of these references, the latest other round in which its auction may run or have run.
    pub(super) async fn other_rounds_with(
        &self,
        round: u64,
        references: &BTreeSet<u64>,
    ) -> Result<BTreeMap<u64, u64>, Problem> {
        let first = round.saturating_sub(REMEMBERED_ROUNDS);
        self.posting_cache
            .references
            .lock()
            .retain(|it, _| *it >= first);
        let mut found = BTreeMap::new();
        for other in (first..round + OPEN_ROUNDS).filter(|it| *it != round) {
            let posted = self.references_in(other).await?;
            let common = posted.iter().filter(|it| references.contains(it));
            found.extend(common.map(|reference| (*reference, other)));
        }
        Ok(found)
    }

    async fn references_in(&self, round: u64) -> Result<Arc<[u64]>, Problem> {
        if let Some(known) = self.posting_cache.references.lock().get(&round) {
            return Ok(known.clone());
        }
        // A round's postings are archived before its own results are.
        let is_final = round < self.awaited.borrow().round;
        let postings = self.known_postings(round).await?;
        let running = postings.iter().filter(|it| it.may_run());
        let references: Arc<[u64]> = running.map(|it| it.reference).collect();
        if is_final {
            self.posting_cache
                .references
                .lock()
                .insert(round, references.clone());
        }
        Ok(references)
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
