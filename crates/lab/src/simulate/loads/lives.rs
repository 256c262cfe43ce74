//! What must become of every load, worked out from the agreed sheets as their senders made them, and from
//! the results that bidders have verified.
//!
//! No simulation retires a rule, revokes a poster before its loads end, or has more loads than room.

use crate::simulate::exchange::Exchange;
use anyhow::{Context, Result, ensure};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::{AuctionId, Party};
use bulkhead_protocol::{
    load::{
        End, Ending, LiveLoad, Load, LoadId, LoadRow, News, Obstacle, Offer, Reference, RowRefusal,
        Run, Turn, Win,
    },
    network::NetworkName,
    rules::RulePlan,
};
use bulkhead_workload::{Listing, ResultRow, Row};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

const CHANGES_MAX: u8 = 3;
/// The ledger remembers the ends of so many rounds before the one that it lists.
const REMEMBERED_ROUNDS: u64 = 4;

/// The loads, round after round.
pub struct Lives<'a> {
    exchange: &'a Exchange,
    last_id: LoadId,
    live: BTreeMap<LoadId, Life>,
    /// The auctions of all rounds.
    pub auctions: Vec<Listing>,
    /// The load of each run.
    pub runs: BTreeMap<Run, LoadId>,
    /// The poster and the network of each run that is by invitation.
    pub networks: BTreeMap<Run, (Party, NetworkName)>,
    /// The terms of each run, as bids of version 0.
    pub terms: Vec<Row>,
    /// By party and round, without their links.
    pub news: BTreeMap<(Party, u64), News>,
    /// As each round's listing has left them.
    pub listed: Vec<Vec<LiveLoad>>,
    /// Up to which round each load's poster had read its news.
    pub seen: BTreeMap<LoadId, u64>,
}

struct Life {
    now: LiveLoad,
    /// By input, the words of what its poster gave last.
    terms: BTreeMap<usize, Box<[u64]>>,
    changes: u8,
}

/// One row of an agreed sheet.
struct Asked<'a> {
    sheet: &'a SheetWithValues,
    row: &'a LoadRow,
    values: &'a [Option<String>],
}

impl Asked<'_> {
    fn rank(&self) -> (u8, u64) {
        (self.sheet.sheet.header.shard.window.stage, self.row.version)
    }
}

fn last_posting<'a, 'b>(rows: &'a [Asked<'b>]) -> Option<(&'a Asked<'b>, &'b Offer)> {
    let mut latest_first = rows.iter().rev();
    latest_first.find_map(|it| Some((it, it.row.offer.as_deref()?)))
}

impl<'a> Lives<'a> {
    /// `bids` are those of the `sheets`, and `overdrawn` says whose do not stand in which round.
    pub fn of(
        exchange: &'a Exchange,
        rules: &RulePlan,
        sheets: &[&SheetWithValues],
        bids: &[Row],
        overdrawn: &BTreeSet<(u64, Party)>,
        results: &[ResultRow],
    ) -> Result<Self> {
        let mut lives = Self {
            exchange,
            last_id: 0,
            live: BTreeMap::new(),
            auctions: Vec::new(),
            runs: BTreeMap::new(),
            networks: BTreeMap::new(),
            terms: Vec::new(),
            news: BTreeMap::new(),
            listed: Vec::new(),
            seen: BTreeMap::new(),
        };
        for round in 0..=exchange.workload.rounds {
            lives.end_runs(round, results)?;
            let sent = sheets
                .iter()
                .filter(|it| it.sheet.header.shard.window.round + 1 == round);
            let mut all = Vec::from_iter(lives.rows_that_count(sent.copied()));
            // Each load gets the next id. Where a cancellation comes in this order makes no difference.
            all.sort_by_cached_key(|((party, reference), rows)| {
                let (asked, offer) = last_posting(rows)?;
                Some(Turn::of(*party, reference, asked.row.version, offer))
            });
            for ((party, _), rows) in all {
                lives.apply(round, party, &rows)?;
            }
            lives.list(round, rules);
            lives.give_terms(round, bids, overdrawn);
        }
        Ok(lives)
    }

    fn end(&mut self, round: u64, LiveLoad { load, last_run }: LiveLoad, ending: Ending) {
        let path = format!("load-{ending:?}").to_lowercase();
        tracing::info!(path = path.split("(some(party").next());
        self.live.remove(&load.id);
        if let (Ending::Awarded(Some(winner)), Some(run)) = (ending, last_run) {
            self.news_of(winner, round)
                .wins
                .push(Win { load: load.id, run });
        }
        let ends = &mut self.news_of(load.poster, round).ends;
        ends.push(End {
            load,
            last_run,
            ending,
        });
        ends.sort_by_key(|end| end.load.id);
    }

    fn news_of(&mut self, party: Party, round: u64) -> &mut News {
        let news = self.news.entry((party, round)).or_default();
        news.round = round;
        news
    }

    fn now(&self) -> Vec<LiveLoad> {
        self.live.values().map(|life| life.now.clone()).collect()
    }

    /// Those of the round before.
    fn end_runs(&mut self, round: u64, results: &[ResultRow]) -> Result<()> {
        for live in self.now() {
            let Some(run) = live.last_run.filter(|run| run.round + 1 == round) else {
                continue;
            };
            let result = results
                .iter()
                .find(|it| (it.round, it.auction) == (run.round, run.auction));
            let result =
                result.with_context(|| format!("{run:?} has no result, and should list a load"))?;
            if let Some(ending) = self.exchange.ending_of(result) {
                self.end(round, live, ending);
            } else if self.live[&live.load.id].changes >= CHANGES_MAX {
                self.end(round, live, Ending::TermsSpent);
            }
        }
        Ok(())
    }

    /// By party and reference, and then by rising rank.
    fn rows_that_count<'b>(
        &self,
        sheets: impl Iterator<Item = &'b SheetWithValues>,
    ) -> BTreeMap<(Party, &'b Reference), Vec<Asked<'b>>> {
        let mut all = BTreeMap::<_, Vec<Asked>>::new();
        let mut references = BTreeMap::<_, BTreeSet<_>>::new();
        for sheet in sheets {
            let header = &sheet.sheet.header;
            let mut values = &sheet.values[header.bids.len()..];
            for row in &header.loads {
                let values = values.split_off(..row.inputs().len()).unwrap_or_default();
                let asked = Asked { sheet, row, values };
                if row.offer.is_some() {
                    references
                        .entry((header.party, asked.rank().0))
                        .or_default()
                        .insert(&row.reference);
                }
                all.entry((header.party, &row.reference))
                    .or_default()
                    .push(asked);
            }
        }
        let quota = self.exchange.quota;
        for ((party, _), rows) in &mut all {
            rows.retain(|asked| {
                let posted = references
                    .get(&(*party, asked.rank().0))
                    .map_or(0, BTreeSet::len);
                // No rogue comes near a borrower's ceiling.
                let is_overdrawn = !quota.borrows && posted as u64 > 2 * quota.postings;
                if is_overdrawn {
                    tracing::info!(path = "poster-overdrawn");
                }
                !is_overdrawn || asked.row.offer.is_none()
            });
            rows.sort_by_key(|asked| (asked.rank(), asked.row.offer.is_none()));
        }
        all
    }

    /// `rows` are all those of one reference.
    fn apply(&mut self, round: u64, party: Party, rows: &[Asked]) -> Result<()> {
        let Some(last) = rows.last() else {
            return Ok(());
        };
        let has_reference =
            |it: &LiveLoad| it.load.poster == party && it.load.reference == last.row.reference;
        let mut old = self.now().into_iter().find(has_reference);
        let cancels = last.row.offer.is_none();
        let posted = last_posting(rows);
        let is_stale = posted
            .is_some_and(|(_, offer)| self.is_stale(round, party, &last.row.reference, offer));
        if cancels && let Some(old) = old.take() {
            self.end(round, old, Ending::Cancelled);
        }
        let Some((asked, offer)) = posted else {
            return Ok(());
        };
        let new = self.new_life(asked, offer)?;
        let stage = asked.rank().0;
        let is_tie = |pair: &[Asked]| pair[0].rank() == pair[1].rank() && pair[0].rank().0 == stage;
        if rows.windows(2).any(is_tie) {
            self.end(round, new.now, Ending::Refused(RowRefusal::Equivocated));
        } else if is_stale {
            self.end(round, new.now, Ending::Refused(RowRefusal::Stale));
        } else if cancels {
            self.end(round, new.now, Ending::Cancelled);
        } else {
            if let Some(old) = old {
                self.end(round, old, Ending::Replaced);
            }
            self.live.insert(new.now.load.id, new);
        }
        Ok(())
    }

    /// Whether the poster has missed an end of this reference, or news that the ledger has forgotten.
    fn is_stale(&self, round: u64, party: Party, reference: &Reference, offer: &Offer) -> bool {
        let is_final = |end: &End| {
            end.load.reference == *reference
                && !matches!(end.ending, Ending::Replaced | Ending::Refused(_))
        };
        let mut unseen = self.news.range((party, offer.seen + 1)..=(party, round));
        unseen.any(|(_, news)| {
            news.round + REMEMBERED_ROUNDS < round || news.ends.iter().any(is_final)
        })
    }

    fn new_life(&mut self, asked: &Asked, offer: &Offer) -> Result<Life> {
        let header = &asked.sheet.sheet.header;
        let party = header.party;
        ensure!(
            self.exchange
                .program
                .form
                .parties(&offer.parameters)
                .all(|named| named == party),
            "{party:?} has posted in another's name"
        );
        let mut terms = BTreeMap::new();
        for (&input, value) in offer.inputs.iter().zip(asked.values) {
            let value = value
                .as_ref()
                .context("nobody knows what some terms were")?;
            terms.insert(input.into(), self.exchange.words_of(input, value)?);
        }
        self.last_id += 1;
        self.seen.insert(self.last_id, offer.seen);
        let load = Arc::new(Load {
            id: self.last_id,
            poster: party,
            reference: asked.row.reference.clone(),
            parameters: offer.parameters.clone(),
            span: offer.span,
            network: offer.network.clone(),
            posted_in: header.shard.window,
            version: asked.row.version,
        });
        Ok(Life {
            now: LiveLoad {
                load,
                last_run: None,
            },
            terms,
            changes: 0,
        })
    }

    fn list(&mut self, round: u64, rules: &RulePlan) {
        let mut due = Vec::new();
        for live in self.now() {
            let span = live.load.span;
            let since = live
                .last_run
                .map_or(span.first_round, |run| run.round + u64::from(span.every));
            if since.max(round) > span.last_round {
                self.end(round, live, Ending::Expired(None));
            } else if rules.begins_at(round) {
                self.end(round, live, Ending::NewVersion);
            } else if since <= round {
                due.push(((span.last_round > round, since, live.load.id), live));
            }
        }
        due.sort_by_key(|(priority, _)| *priority);

        let workload = &self.exchange.workload;
        let listed = workload.listings(round).iter();
        let mut listing = Vec::from_iter(listed.map(|it| it.parameters.clone()));
        let key_of = |parameters: &Vec<u64>| workload.interface.state_key_of(parameters);
        let mut keys = BTreeSet::from_iter(listing.iter().map(key_of));
        let mut running = BTreeSet::new();
        for ((can_wait, ..), live) in due {
            if keys.insert(key_of(&live.load.parameters)) || workload.interface.state_key.is_none()
            {
                running.insert(live.load.id);
            } else if !can_wait {
                self.end(round, live, Ending::Expired(Some(Obstacle::KeyTaken)));
            }
        }
        for (id, life) in self.live.iter_mut().filter(|(id, _)| running.contains(id)) {
            tracing::info!(
                path = if life.now.last_run.is_some() {
                    "load-ran-again"
                } else {
                    "load-listed"
                }
            );
            let auction = listing.len() as AuctionId;
            life.now.last_run = Some(Run { round, auction });
            self.runs.insert(Run { round, auction }, *id);
            let load = &life.now.load;
            if let Some(name) = load.network.clone() {
                self.networks
                    .insert(Run { round, auction }, (load.poster, name));
            }
            listing.push(life.now.load.parameters.clone());
        }
        for (auction, parameters) in (0..).zip(listing) {
            self.auctions.push(Listing {
                round,
                auction,
                parameters,
            });
        }
        self.listed.push(self.now());
    }

    /// Gives each run its load's terms, and then lets its poster's own bids there take their place.
    fn give_terms(&mut self, round: u64, bids: &[Row], overdrawn: &BTreeSet<(u64, Party)>) {
        let inputs = &self.exchange.workload.interface.inputs;
        for life in self.live.values_mut() {
            let Some(Run { auction, .. }) = life.now.last_run.filter(|run| run.round == round)
            else {
                continue;
            };
            let load = &life.now.load;
            let party = load.poster;
            let resting = life.terms.iter().map(|(&input, words)| Row {
                round,
                auction,
                input,
                party,
                slot: 0,
                version: 0,
                at_ms: 0,
                words: Some(words.clone()),
            });
            let mut lines = Vec::from_iter(resting);
            if !lines.is_empty() {
                let has_rested = load.posted_in.round + 1 < round;
                tracing::info!(
                    path = if has_rested {
                        "terms-rested"
                    } else {
                        "terms-became-a-bid"
                    }
                );
            }
            self.terms.extend(lines.iter().cloned());

            let is_change = |bid: &&Row| {
                let input = &inputs[bid.input];
                (bid.round, bid.auction, bid.party) == (round, auction, party)
                    && input.stage == 0
                    && !input.of_group
            };
            let is_last_run = round + u64::from(load.span.every) > load.span.last_round;
            if is_last_run || !bids.iter().any(|bid| is_change(&bid)) {
                continue;
            }
            tracing::info!(path = "terms-changed");
            lines.extend(bids.iter().filter(is_change).cloned());
            lines.sort_by_key(|line| line.version);
            let places =
                BTreeSet::from_iter(lines.iter().map(|it| (it.input, it.slot, it.version)));
            let is_void = places.len() < lines.len() || overdrawn.contains(&(round, party));
            life.changes = if is_void {
                CHANGES_MAX
            } else {
                life.changes + 1
            };
            for line in lines.into_iter().filter(|line| line.slot == 0) {
                match line.words {
                    Some(words) => life.terms.insert(line.input, words),
                    None => life.terms.remove(&line.input),
                };
            }
        }
    }
}

impl Exchange {
    /// What a run's result does to its load. A simulated rule that tells only the operators also publishes `sold`.
    fn ending_of(&self, result: &ResultRow) -> Option<Ending> {
        let interface = &self.workload.interface;
        let declares = |name| interface.outputs.iter().any(|it| it.name == name);
        let public = |name| result.public()?.get(name);
        if declares("sold") {
            return (public("sold")? == true).then_some(Ending::Awarded(None));
        }
        if declares("winner") {
            let mut private = result.private().into_iter().flat_map(|it| it.values());
            let winner = public("winner").or_else(|| private.find_map(|it| it.get("winner")));
            return Some(Ending::Awarded(Some(
                interface.party_named(winner?.as_str()?)?,
            )));
        }
        Some(Ending::Ran)
    }

    pub(in crate::simulate) fn words_of(&self, input: u8, json: &str) -> Result<Box<[u64]>> {
        let interface = &self.workload.interface;
        let shape = &interface.inputs[usize::from(input)].shape;
        Ok(interface.from_json(shape, &json.parse()?)?.into())
    }
}
