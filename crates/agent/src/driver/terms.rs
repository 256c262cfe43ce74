//! The inputs that a poster has sealed with its loads. No operator can tell them, so they come from this folder's sheets.
//!
//! Another folder may have amended them in any round. So they are given only once this one has all the party's sheets
//! of each round that is over.

use super::{AgentContext, Bidder, TIMEOUT, reading::ROUNDS_AT_ONCE};
use crate::{
    model::{
        bids::{BidStatus, canonical, judge},
        load_orders::Terms,
        loads::{Load, LoadState, Signed},
        page::Page,
        problem::Problem,
    },
    store::Shelf,
};
use anyhow::Result;
use bulkhead_protocol::{load::Reference, timing};
use futures::{StreamExt, stream};
use rangemap::RangeSet;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet, btree_map::Entry};

/// So many loads' terms stay in memory.
const REMEMBERED_MAX: usize = 10_000;

/// What is known for good, so that a load that lasts has each of its rounds read once.
#[derive(Default)]
pub struct KnownTerms {
    by_load: BTreeMap<(Reference, Signed), Reading>,
    /// The rounds of which the folder is known to have every bid of the party.
    whole_rounds: RangeSet<u64>,
}

/// A load's terms as they stood before a round.
#[derive(Clone)]
struct Reading {
    terms: Terms,
    next_round: u64,
}

/// A bid of the poster's that takes the place of one of a load's terms.
struct Amendment {
    auction: u32,
    /// `None` if the auction's listing cannot be had just now.
    reference: Option<String>,
    input: String,
    /// `None` withdraws.
    value: Option<Value>,
}

/// Reads no round twice for one request.
struct Reader<'a> {
    bidder: &'a Bidder,
    rows: BTreeMap<u64, BTreeMap<(Reference, u64), Terms>>,
    amendments: BTreeMap<u64, Vec<Amendment>>,
    /// As they were before any amendment was read.
    whole_rounds: RangeSet<u64>,
    /// The rounds that are not whole, and have left some terms unknown.
    doubted: BTreeSet<u64>,
}

impl AgentContext {
    /// Those of each load, as they now stand.
    pub async fn terms_of(&self, loads: &[Load]) -> Result<Vec<Terms>, Problem> {
        Ok(self.poster().await?.terms_of(loads).await?)
    }
}

impl Bidder {
    pub(super) async fn terms_of(&self, loads: &[Load]) -> Result<Vec<Terms>> {
        if loads.is_empty() {
            return Ok(Vec::new());
        }
        let (terms, doubted) = self.terms_in_folder(loads).await?;
        if doubted.is_empty() {
            return Ok(terms);
        }
        let rounds = stream::iter(doubted);
        let taking = rounds.for_each_concurrent(ROUNDS_AT_ONCE, async |round| {
            if self.take_back_round(round).await.unwrap_or(false) {
                let whole = &mut self.known_terms.lock().whole_rounds;
                whole.insert(round..round + 1);
            }
        });
        self.host.timeout(TIMEOUT, taking).await;
        Ok(self.terms_in_folder(loads).await?.0)
    }

    /// Says whether the folder now has every bid of the party in a round that is over. One without any gets no page.
    async fn take_back_round(&self, round: u64) -> Result<bool> {
        let is_archived = async || {
            let bids = self.kept::<Value>(Shelf::Bids, Page::listing(round));
            bids.await.is_some()
        };
        if is_archived().await {
            return Ok(true);
        }
        if !self.client.is_in_touch() {
            return Ok(false);
        }
        self.client.catch_up(round).await?;
        if self.client.sheets(round).await?.is_empty() {
            return Ok(true);
        }
        self.archive_bids(round).await?;
        Ok(is_archived().await)
    }

    /// With the rounds whose sheets could make more of them known.
    async fn terms_in_folder(&self, loads: &[Load]) -> Result<(Vec<Terms>, BTreeSet<u64>)> {
        let unlisted = self.last_unlisted_offers().await?;
        let mut reader = Reader {
            bidder: self,
            rows: BTreeMap::new(),
            amendments: BTreeMap::new(),
            whole_rounds: self.known_terms.lock().whole_rounds.clone(),
            doubted: BTreeSet::new(),
        };
        let mut all = Vec::new();
        for load in loads {
            let unlisted = unlisted.get(&load.reference).copied();
            let terms = match (load.signed, unlisted) {
                _ if load.state == LoadState::Draft => self.terms_of_draft(load),
                (Some(signed), _) => self.terms_of_listed(load, signed, &mut reader).await?,
                (None, Some(signed)) if load.state.is_live() => {
                    reader.as_posted(&load.reference, signed).await?
                }
                (None, _) => self.unknown_terms(),
            };
            all.push(terms);
        }
        Ok((all, reader.doubted))
    }

    fn terms_of_draft(&self, load: &Load) -> Terms {
        let state = self.store.state();
        let draft = state.market.loads.drafts.get(&load.reference);
        draft.map(|it| it.inputs.clone()).unwrap_or_default()
    }

    async fn terms_of_listed(
        &self,
        load: &Load,
        signed: Signed,
        reader: &mut Reader<'_>,
    ) -> Result<Terms> {
        let key = (load.reference.clone(), signed);
        let known = self.known_terms.lock().by_load.get(&key).cloned();
        let mut settled = match known {
            Some(known) => known,
            None => Reading {
                terms: reader.as_posted(&load.reference, signed).await?,
                next_round: load.span.first_round.unwrap_or(0).max(signed.round + 1),
            },
        };
        let mut terms = settled.terms.clone();
        if let Some(run) = load.run {
            let listed = self.store.state().market.loads.listed;
            let first_open_round = listed.max(self.awaited.borrow().round);
            let mut has_had_value = false;
            for round in settled.next_round..=run.round {
                let mut is_settled = round == settled.next_round && round < first_open_round;
                let is_whole = reader.whole_rounds.contains(&round);
                for amendment in reader.amendments_in(round).await? {
                    let is_ours = match &amendment.reference {
                        Some(reference) => Some(reference == load.reference.as_str()),
                        None => (round == run.round).then_some(amendment.auction == run.auction),
                    };
                    let input = amendment.input.clone();
                    match (is_ours, &amendment.value) {
                        (Some(true), Some(value)) => drop(terms.insert(input, value.clone())),
                        (Some(true), None) => drop(terms.remove(&input)),
                        (Some(false), _) => {}
                        // Terms that may be out of date are worse than none.
                        (None, _) => {
                            terms.insert(input, Value::Null);
                            is_settled = false;
                        }
                    }
                }
                has_had_value |= !terms.values().all(Value::is_null);
                if has_had_value && round < first_open_round && !is_whole {
                    reader.doubted.insert(round);
                    terms = reader.bidder.under(round).await?.unknown_terms();
                    is_settled = false;
                }
                if is_settled {
                    settled.terms = terms.clone();
                    settled.next_round = round + 1;
                }
            }
        }
        let known = &mut self.known_terms.lock().by_load;
        if known.len() >= REMEMBERED_MAX {
            known.pop_first();
        }
        known.insert(key, settled);
        Ok(terms)
    }
}

impl Reader<'_> {
    async fn as_posted(&mut self, reference: &Reference, signed: Signed) -> Result<Terms> {
        let version = self.bidder.under(signed.round).await?;
        let rows = match self.rows.entry(signed.round) {
            Entry::Occupied(rows) => rows.into_mut(),
            Entry::Vacant(place) => place.insert(version.terms_of_rows(signed.round).await?),
        };
        let terms = rows.get(&(reference.clone(), signed.version)).cloned();
        Ok(terms.unwrap_or_else(|| version.unknown_terms()))
    }

    async fn amendments_in(&mut self, round: u64) -> Result<&[Amendment]> {
        Ok(match self.amendments.entry(round) {
            Entry::Occupied(amendments) => amendments.into_mut(),
            Entry::Vacant(place) => {
                let version = self.bidder.under(round).await?;
                place.insert(version.amendments(round).await?)
            }
        })
    }
}

impl Bidder {
    fn unknown_terms(&self) -> Terms {
        let inputs = self.interface().posted_inputs();
        inputs.map(|it| (it.name.clone(), Value::Null)).collect()
    }

    /// Under each reference, the row that the next listing will make a load of.
    async fn last_unlisted_offers(&self) -> Result<BTreeMap<Reference, Signed>> {
        let listed = self.store.state().market.loads.listed;
        let mut offers = BTreeMap::new();
        for pending in self.client.pending_rows(listed).await? {
            let (status, _) = judge(pending.progress.fate);
            if pending.row.offer.is_some() && status != BidStatus::Refused {
                let signed = Signed {
                    round: pending.window.round,
                    version: pending.row.version,
                };
                offers.insert(pending.row.reference, signed);
            }
        }
        Ok(offers)
    }

    /// By each row's reference and version.
    async fn terms_of_rows(&self, round: u64) -> Result<BTreeMap<(Reference, u64), Terms>> {
        let interface = self.interface();
        let named = |(input, text): (u8, &Option<String>)| {
            let value = text
                .as_deref()
                .and_then(|it| canonical(interface, input, it));
            let name = interface.inputs.get(usize::from(input))?.name.clone();
            Some((name, value.unwrap_or_default()))
        };
        let mut rows: BTreeMap<_, Terms> = BTreeMap::new();
        let sheets = self.client.sheets(round).await?;
        for progress in &sheets {
            let header = &progress.sheet.sheet.header;
            let mut values = progress.sheet.values.iter().skip(header.bids.len());
            for row in header.load_rows().iter() {
                let terms = rows.entry((row.reference.clone(), row.version));
                let given = row.inputs().iter().copied().zip(values.by_ref());
                terms.or_default().extend(given.filter_map(named));
            }
        }
        if sheets
            .iter()
            .all(|it| it.sheet.sheet.header.carried_rows.is_none())
        {
            return Ok(rows);
        }
        // Format 12 signed a posting's terms apart, for the round of its auction.
        for progress in self.client.sheets(round + 1).await? {
            let header = &progress.sheet.sheet.header;
            let values = progress.sheet.values.iter().skip(header.bids.len());
            for (carried, value) in header.carried_terms().iter().zip(values) {
                let terms = rows.entry((carried.posting.reference.into(), carried.posting.version));
                terms.or_default().extend(named((carried.input, value)));
            }
        }
        Ok(rows)
    }

    async fn amendments(&self, round: u64) -> Result<Vec<Amendment>> {
        let mut bids = self.known_bids(round).await?;
        let is_term = |name: &str| self.interface().posted_inputs().any(|it| it.name == name);
        bids.retain(|it| it.slot == 0 && is_term(&it.input));
        // A later process has not seen the listing that one command has bid in.
        let unnamed = bids.iter().filter(|it| it.reference.is_none());
        let unnamed = Vec::from_iter(unnamed.map(|it| it.auction));
        let mut has_listing = unnamed.is_empty();
        if !has_listing && self.client.is_in_touch() {
            let listing = self.client.listed_among(round, &unnamed);
            has_listing = self
                .host
                .timeout(timing::HEARTBEAT, listing)
                .await
                .is_some();
        }
        let mut amendments = Vec::new();
        for bid in bids {
            let listed = || self.load_in(round, bid.auction).1;
            let reference = bid.reference.clone().or_else(listed);
            let is_of_no_load = reference.is_none() && has_listing;
            if let Some(value) = bid.counting().filter(|_| !is_of_no_load) {
                amendments.push(Amendment {
                    auction: bid.auction,
                    reference,
                    input: bid.input.clone(),
                    value: value.cloned(),
                });
            }
        }
        Ok(amendments)
    }
}
