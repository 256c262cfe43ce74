//! Making loads of the rows of a request. A load never changes, so any request can be repeated.

use super::{
    Entry, Load,
    life::{Life, Timing},
    span::Span,
};
use crate::{
    bidder::Bidder,
    postings::{
        doubts::{self, Confirmed},
        first_round_from,
        history::{Fate, UNSOLD_ROUNDS_MAX},
        sending::ReadPosting,
    },
    problem::{Complaint, Doubt, Problem},
    standing::winning_output,
};
use serde::Deserialize;
use std::{borrow::Cow, collections::BTreeSet, fmt::Display};
use utoipa::IntoParams;

/// With those that have ended and are still remembered. All are in memory.
const LOADS_MAX: usize = 100_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    /// They are posted for no round that is due to close after this time. Give this, or `last_round`, or both.
    #[param(format = DateTime)]
    expires: Option<String>,
    /// The default is the first that takes postings.
    first_round: Option<u64>,
    last_round: Option<u64>,
    /// The public party or bool that says whether an auction is awarded. The default is `winner`, or the rule's only public party.
    won_by: Option<String>,
    /// Take references whose auctions have run without an award.
    #[serde(default)]
    repost: bool,
    /// You vouch that none was awarded or cancelled in a round that the operators have lost.
    #[serde(default)]
    unrecorded: bool,
    /// Take dates that are past and amounts of zero.
    #[serde(default)]
    unusual: bool,
    /// Keep nothing. Answer with the refusal that the request would get, or else with the rows as the agent has understood them.
    #[serde(default)]
    pub dry_run: bool,
}

impl Options {
    fn span(&self) -> Result<Span, Problem> {
        let expires = self.expires.as_deref().map(str::parse::<jiff::Timestamp>);
        let Ok(expires) = expires.transpose() else {
            return Err(Problem::invalid(
                "`expires` must be a time with its zone, such as 2027-01-12T18:00:00Z",
            ));
        };
        if expires.is_none() && self.last_round.is_none() {
            return Err(Problem::invalid("give `expires` or `last_round`"));
        }
        if self.last_round.is_some() && self.first_round > self.last_round {
            return Err(Problem::invalid("`first_round` is after `last_round`"));
        }
        Ok(Span {
            first_round: self.first_round,
            last_round: self.last_round,
            expires: expires.map(|it| it.to_string()),
        })
    }
}

impl Bidder {
    pub(super) fn check_as_loads(&self, rows: &[ReadPosting]) -> Result<(), Problem> {
        let inputs = &self.description.inputs;
        let may_go = |name: &String| inputs.iter().any(|it| it.with_posting && it.name == *name);
        refuse_rows(rows, |row| {
            if row.parameters.is_none() {
                Some("is a withdrawal; cancel the load instead")
            } else if !row.inputs.keys().all(may_go) {
                Some("has an input that cannot go with a posting")
            } else {
                None
            }
        })
    }

    /// Keeps all the rows or none, and none in a dry run. Gives how many are new, and notes those that have ended.
    pub(super) async fn add_loads(
        &self,
        mut rows: Vec<ReadPosting>,
        options: Options,
        notes: &mut Vec<String>,
    ) -> Result<usize, Problem> {
        let span = options.span()?;
        let won_by = winning_output(self.interface(), options.won_by).map_err(Problem::invalid)?;
        let won_by = won_by.ok_or_else(|| {
            Problem::invalid("no public output names a winner, so say in `won_by` which public bool tells of an award")
        })?;
        self.check_admitted()?;
        let market = self.market();

        // Nothing is added or posted by hand between these looks and our write.
        let _alone = self.loads.claiming.write().await;
        let store = self.loads.lock().await;
        refuse_rows(&rows, |row| {
            let old = store.contents.entries.get(&row.reference)?;
            let is_same = row.parameters.as_ref() == Some(&old.load.parameters)
                && row.inputs == old.inputs
                && (&span, &won_by, &market) == (&old.load.span, &old.won_by, &old.market);
            let state = old.load.life.state;
            if is_same {
                None
            } else if state.is_live() {
                Some("is a load with other values; cancel that, and use another reference".into())
            } else {
                Some(format!(
                    "is a load that has ended as `{state}`; use another reference"
                ))
            }
        })?;
        let old = rows
            .iter()
            .filter_map(|row| store.contents.entries.get(&row.reference));
        let ended = old.filter(|it| !it.load.life.state.is_live());
        notes.extend(note_on_ended(&Vec::from_iter(ended.map(|it| &it.load))));
        rows.retain(|row| !store.contents.entries.contains_key(&row.reference));
        drop(store);
        if rows.is_empty() {
            return Ok(0);
        }

        let open = self.calendar().open;
        let next_round = first_round_from(open);
        if let (_, Some(end)) = self.rounds()
            && end <= next_round
        {
            let reason = format!(
                "nothing was kept, because a new version of the rule begins with round {end}; add the loads once that is open"
            );
            return Err(Problem::new(axum::http::StatusCode::CONFLICT, reason));
        }
        let timing_of = self.timing_of(next_round);
        if timing_of(&span) == Timing::Late {
            return Err(Problem::invalid(format!(
                "nothing was kept, because the loads would expire before round {next_round} closes, which is the first that takes postings"
            )));
        }
        let mut confirmed = Confirmed::default();
        confirmed
            .doubts
            .extend(options.repost.then_some(Doubt::Repost));
        confirmed
            .doubts
            .extend(options.unusual.then_some(Doubt::Unusual));
        confirmed
            .doubts
            .extend(options.unrecorded.then_some(Doubt::Unrecorded));
        self.check_unused(next_round, &rows, &confirmed).await?;

        let expiry_mark = span.expiry_mark(&self.loads.mark_key);
        let entry_of = |row: ReadPosting| Entry {
            load: Load {
                reference: row.reference,
                deployment: self.description.deployment.clone(),
                parameters: row.parameters.unwrap_or_default(),
                span: span.clone(),
                life: Life::new(open.round),
            },
            inputs: row.inputs,
            won_by: won_by.clone(),
            expiry_mark,
            market: market.clone(),
            added_for_round: next_round,
            transfer: None,
            added_in: None,
            unrecorded_round: None,
        };
        let adding = self.loads.change(|contents, change| {
            // Once its span is over, a repeat of its request cannot bring it back.
            for Entry { load, .. } in contents.entries.values() {
                let is_old = load.life.unread_round + UNSOLD_ROUNDS_MAX <= open.round;
                if is_old && !load.life.state.is_live() && timing_of(&load.span) == Timing::Late {
                    change.dropped.push(load.reference);
                }
            }
            if contents.entries.len() - change.dropped.len() + rows.len() > LOADS_MAX {
                let reason =
                    format!("nothing was kept, because the agent holds {LOADS_MAX} loads at most");
                return Err(Problem::invalid(reason));
            }
            if options.dry_run {
                change.dropped.clear();
                return Ok(rows.len());
            }
            change.added = rows.into_iter().map(entry_of).map(Cow::Owned).collect();
            Ok(change.added.len())
        });
        adding.await
    }

    /// A new load reads no earlier round, in which another folder may have had it awarded or cancelled.
    async fn check_unused(
        &self,
        next_round: u64,
        rows: &[ReadPosting],
        confirmed: &Confirmed,
    ) -> Result<(), Problem> {
        self.client.flush().await.map_err(anyhow::Error::from)?;
        let references = rows.iter().map(|row| row.reference).collect();
        let source = self.source_for_open_rounds();
        let uses = self.uses_of(next_round, &references, source).await?;
        let signed = self.current_postings(next_round).await?;
        let signed: BTreeSet<_> = signed.iter().map(|it| it.reference).collect();
        refuse_rows(rows, |row| {
            let uses = uses.of(row.reference);
            let flaw = match doubts::doubts_of(uses, true).first() {
                Some((_, it)) if it.fate == Fate::Running => format!("{it}; wait for that result"),
                Some((_, it)) if it.fate != Fate::Unsold => it.to_string(),
                _ if signed.contains(&row.reference) => {
                    format!("has been posted or cancelled for round {next_round}")
                }
                _ => return None,
            };
            Some(format!(
                "{flaw}; if this is other freight, use another reference"
            ))
        })?;
        let now = self.client.exchange_time();
        doubts::refuse(doubts::find(
            next_round,
            rows,
            &[],
            &uses,
            confirmed,
            self.interface(),
            now,
        ))
    }
}

/// A request may be repeated at any time, so such rows are not wrong. But nobody must think that they will run.
fn note_on_ended(ended: &[&Load]) -> Option<String> {
    let Load {
        reference, life, ..
    } = ended.first()?;
    let note = format!(
        "load {reference} has ended as `{}`, and does not run again",
        life.state
    );
    Some(match ended.len() - 1 {
        0 => note,
        others => format!("{note}; the same goes for {others} more that have ended"),
    })
}

pub(super) fn refuse_rows<Flaw: Display>(
    rows: &[ReadPosting],
    flaw_of: impl Fn(&ReadPosting) -> Option<Flaw>,
) -> Result<(), Problem> {
    let complaint = |read: &ReadPosting| {
        let flaw = flaw_of(read)?;
        Some(Complaint {
            row: read.row,
            error: format!("reference {} {flaw}", read.reference),
        })
    };
    let complaints: Vec<_> = rows.iter().filter_map(complaint).collect();
    if complaints.is_empty() {
        return Ok(());
    }
    Err(Problem::in_rows("posting", complaints))
}
