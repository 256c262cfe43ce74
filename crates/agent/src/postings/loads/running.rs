//! Giving each load's [`Life`](super::life::Life) the operators' word, and signing what it decides.

use super::{
    Entry, Span,
    life::{Finding, Signed, Timing},
};
use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    postings::{check, list::by_auction},
    problem::Problem,
};
use anyhow::{Context, Result, anyhow};
use bulkhead_client::{Error, Ticket, account::is_something};
use bulkhead_language::table;
use bulkhead_primitives::{Time, Window};
use bulkhead_protocol::sheet::Refusal;
use futures::future::try_join_all;
use serde_json::Map;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

const TRY_AGAIN: Duration = Duration::from_secs(5);

/// What the operators say while a round is open, by reference.
#[derive(Default)]
struct Board {
    /// The party's auctions in that round.
    listed: BTreeMap<u64, u32>,
    /// For the round after.
    signed: BTreeMap<u64, Signed>,
    /// Against a sheet of those postings, or of their inputs. Any more would fare no better.
    objection: Option<Refusal>,
}

impl Entry {
    fn to_posting(&self, step: Signed) -> table::Posting {
        let (parameters, inputs) = match step {
            Signed::Posting => (Some(self.load.parameters.clone()), self.inputs.clone()),
            Signed::Withdrawal => (None, Map::new()),
        };
        table::Posting {
            reference: self.load.reference,
            parameters,
            inputs,
        }
    }
}

impl Bidder {
    pub(super) fn market(&self) -> String {
        let cluster = self.client.roster().origin().to_string();
        let deployment = self.client.welcome().deployment;
        format!("{cluster:.16}-d{deployment}-{}", self.description.party)
    }

    pub(super) fn refoundings(&self) -> usize {
        self.client.roster().lineage().0.len()
    }

    /// Tells for any span whether it has this round.
    pub(super) fn timing_of(&self, round: u64) -> impl Fn(&Span) -> Timing + use<> {
        let calendar = self.calendar();
        let last_window = self.window(round, self.stages() - 1);
        let close = match calendar.close_of(last_window, self.client.program()) {
            Time::NEVER => self.host.wall_clock(),
            close => close,
        };
        let is_retired = calendar.retired_before(round).is_some();
        move |span| {
            let expiry = span
                .expires
                .as_ref()
                .and_then(|it| it.parse::<jiff::Timestamp>().ok());
            let is_expired =
                expiry.is_some_and(|it| it.as_microsecond() < close.unix_micros as i64);
            if is_retired || is_expired || span.last_round.is_some_and(|last| last < round) {
                Timing::Late
            } else if span.first_round > Some(round) {
                Timing::Early
            } else {
                Timing::Due
            }
        }
    }

    /// Ends only if the disk fails, or the results cannot be read.
    pub(crate) async fn run_loads(&self) -> Result<Infallible> {
        let mut awaited = self.awaited.subscribe();
        let mut changes = self.loads.changed.subscribe();
        self.forget_void_results().await?;
        loop {
            changes.mark_unchanged();
            let round = awaited.borrow_and_update().round;
            let is_done = match self.first_unread_round().await? {
                Some(unread) if unread < round => {
                    self.read_for_loads(unread).await?;
                    continue;
                }
                Some(_) => self.move_loads_on(round).await?,
                None => true,
            };
            let pause = async { self.host.sleep(TRY_AGAIN).await };
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                _ = awaited.changed() => {}
                () = pause, if !is_done => {}
            }
        }
    }

    /// A refounding opens rounds again, and they may end otherwise. So all are read anew.
    async fn forget_void_results(&self) -> Result<()> {
        let market = self.market();
        let refoundings = self.refoundings();
        let round = self.awaited.borrow().round;
        let rewinding = self.loads.change(|entries| {
            for entry in entries.values_mut() {
                if entry.market == market && entry.refoundings != refoundings {
                    entry.refoundings = refoundings;
                    entry.made_in_round = entry.made_in_round.min(round);
                    entry.load.life.unread_round = entry.made_in_round;
                }
            }
            Ok(())
        });
        rewinding.await
    }

    /// `None` if no load is live.
    async fn first_unread_round(&self) -> Result<Option<u64>> {
        let market = self.market();
        let file = self.loads.file.lock().await;
        self.loads.announce(&file).await?;
        let own = file.entries.values().filter(|it| it.market == market);
        let live = own.map(|it| it.load.life).filter(|it| it.is_live());
        Ok(live.map(|it| it.unread_round).min())
    }

    async fn read_for_loads(&self, round: u64) -> Result<()> {
        let mut results = Vec::new();
        for stage in 0..self.stages() {
            results.extend(self.results(self.window(round, stage)).await?.auctions);
        }
        let own = self.await_own_auctions(round).await;
        let mut by_reference: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for result in &results {
            let reference = own.get(&result.auction).map(|it| it.reference);
            by_reference.entry(reference).or_default().push(result);
        }
        let interface = self.interface();
        let shape = interface.parameter_shape();
        let mut unclaimed_awards = BTreeSet::new();
        for result in by_reference.remove(&None).unwrap_or_default() {
            let words = interface.from_json(&shape, &result.parameters).ok();
            let outputs = result
                .public
                .iter()
                .filter_map(|it| it.as_object())
                .flatten();
            let given = outputs.filter(|(_, value)| is_something(value));
            unclaimed_awards.extend(given.map(|(name, _)| (name.clone(), words.clone())));
        }
        let finding_of = |Entry { load, won_by, .. }: &Entry| {
            if let Some(stages) = by_reference.get(&Some(load.reference)) {
                let mut outputs = stages
                    .iter()
                    .filter_map(|it| it.public.as_ref()?.get(won_by));
                if outputs.any(is_something) {
                    return Finding::Awarded(stages[0].auction);
                }
                return Finding::Unawarded(stages[0].auction);
            }
            let words = interface.posted_from_json(self.client.party(), &load.parameters);
            if unclaimed_awards.contains(&(won_by.clone(), words.ok())) {
                return Finding::Lookalike;
            }
            Finding::Nothing
        };
        let market = self.market();
        let reading = self.loads.change(|entries| {
            for entry in entries.values_mut() {
                if entry.market == market && entry.load.life.is_at(round) {
                    let finding = finding_of(entry);
                    entry.load.life.read(finding);
                }
            }
            Ok(())
        });
        reading.await
    }

    /// `None` if the round is over, or the operators do not say.
    async fn board(&self, round: u64) -> Option<Board> {
        let calendar = self.client.calendar().await;
        if calendar.retired_before(round).is_some() {
            return Some(Board::default());
        }
        if calendar.open.round != round {
            return None;
        }
        let listed = by_auction(self.client.postings(round).await?.into_iter());
        // A sheet is reported only once it is durable.
        self.client.flush().await.ok()?;
        let mut signed = BTreeMap::new();
        for posting in self.postings(round + 1, ListSource::Operators).await.ok()? {
            let step = if posting.content.withdrawn {
                Signed::Withdrawal
            } else {
                Signed::Posting
            };
            signed.insert(posting.reference, step);
        }
        let sheets = self.client.sheets(round).await.ok()?;
        let pending = sheets.iter().filter(|it| it.fate.is_none());
        let of_postings = pending.filter(|it| !it.sheet.sheet.header.postings.is_empty());
        let mut objections: Vec<_> = of_postings.filter_map(|it| it.objection).collect();
        objections.extend(self.client.objection_to_terms(round + 1).await);
        Some(Board {
            objection: objections.into_iter().find(|it| it.is_objection()),
            listed: listed
                .iter()
                .map(|(auction, it)| (it.reference, *auction))
                .collect(),
            signed,
        })
    }

    /// Gives whether nothing is left to try in this round.
    async fn move_loads_on(&self, round: u64) -> Result<bool> {
        let Some(board) = self
            .host
            .timeout(TIMEOUT, self.board(round))
            .await
            .flatten()
        else {
            return Ok(false);
        };
        let market = self.market();
        let timing_of = self.timing_of(round + 1);
        let has_left = self.accepted_successor()?.is_some();
        let deciding = self.loads.change(|entries| {
            let mut due = Vec::new();
            for (reference, entry) in entries.iter_mut().filter(|it| it.1.market == market) {
                let listed = board.listed.get(reference).copied();
                let signed = board.signed.get(reference).copied();
                let timing = if has_left {
                    Timing::Late
                } else {
                    timing_of(&entry.load.span)
                };
                if let Some(step) = entry.load.life.decide(round, listed, signed, timing) {
                    let last_round = entry.load.life.run.map(|run| run.round);
                    due.push((
                        (step == Signed::Posting, last_round),
                        entry.to_posting(step),
                    ));
                }
            }
            anyhow::Ok(due)
        });
        let mut due = deciding.await?;
        // The quota may not do for all. Withdrawals go first, and then those that have waited longest.
        due.sort_by_key(|(rank, _)| *rank);
        due.retain(|((is_posting, _), _)| !is_posting || board.objection.is_none());
        let due = due.into_iter().map(|(_, posting)| posting).collect();
        let failure = self.sign_for_loads(self.window(round, 0), due).await.err();
        let hindrance = failure.as_ref().map(|it| format!("{it:#}"));
        *self.loads.hindrance.lock() = hindrance.or(board.objection.map(|it| it.to_string()));
        // To repeat what the client has refused would only spend more of the quota on inputs.
        Ok(failure.is_none_or(|it| matches!(it.downcast_ref(), Some(Error::Orders(_)))))
    }

    async fn sign_for_loads(&self, window: Window, due: Vec<table::Posting>) -> Result<()> {
        if due.is_empty() || window < self.calendar().open {
            return Ok(());
        }
        let rows = due.into_iter().map(Ok).enumerate().collect();
        let posts = check(rows, self.interface(), self.client.party());
        let posts = posts.map_err(|wrong| anyhow!("{}", wrong[0].1))?;
        self.open_posting_window(window.round + 1)
            .await
            .map_err(Problem::into_error)?;
        self.prepare_to_sign(window)
            .await
            .map_err(Problem::into_error)?;
        // The client signs all of a request or none, and does not tell the quota. So requests double
        // until one is not saved. If it was not even signed, they then halve.
        let mut rest = &posts[..];
        let mut size = 1;
        let mut is_growing = true;
        while !rest.is_empty() {
            let (some, later) = rest.split_at(size.min(rest.len()));
            let posting = self
                .host
                .timeout(TIMEOUT, self.client.post(window, some.to_vec()));
            match posting
                .await
                .context("the operators have not saved their inputs")?
            {
                Ok(tickets) => {
                    let verdicts = try_join_all(tickets.into_iter().map(Ticket::verdict));
                    let verdicts = self.host.timeout(TRY_AGAIN, verdicts).await;
                    verdicts.context("the operators have not saved them yet")??;
                    rest = later;
                }
                Err(Error::Orders(_)) if some.len() > 1 => is_growing = false,
                Err(error) => return Err(error).context(format!("at load {}", some[0].reference)),
            }
            size = if is_growing {
                size * 2
            } else {
                some.len().div_ceil(2)
            };
        }
        Ok(())
    }
}
