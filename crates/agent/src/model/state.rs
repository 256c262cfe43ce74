//! All that a folder keeps but its pages, and each way in which that changes.

use super::{
    events::Event,
    history::{History, Reading, Summary},
    loads::{Listings, Load, LoadState, Loads},
    page::Page,
    standing::{StandingBid, backup::BackedUp},
    tokens::Tokens,
    tombstones::{Position, Tombstones},
    webhook::Endpoint,
};
use bulkhead_client::Followed;
use bulkhead_protocol::load::Reference;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    pub tokens: Tokens,
    #[serde(default)]
    pub tombstones: Tombstones,
    pub webhook: Option<Endpoint>,
    /// Events that the webhook is to get although it may be past them, or although they are in no feed.
    pub owed: Vec<Event>,
    /// The page's.
    pub preferences: Map<String, Value>,
    /// The one that the folder was last used in.
    pub market: Market,
    /// By name. One folder may serve in several markets and clusters in turn.
    pub other_markets: BTreeMap<String, Market>,
    /// An earlier release listed all markets' events together. So each market shows those of the others from that
    /// time, on these pages. By [`deployment_of`] the market.
    pub imported: BTreeMap<String, (Page, Summary)>,
    /// An earlier release deployed each version of a rule by itself. By market, the one that the owner had moved on to.
    pub moves: BTreeMap<String, String>,
}

/// What belongs to one party in one market of one cluster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Market {
    /// Empty until the operators have first answered.
    pub name: String,
    pub history: History,
    pub loads: Loads,
    /// By the first round of the version of the rule that they are for.
    pub orders: BTreeMap<u64, Orders>,
    /// The webhook's position. `None` stands for the moment at which the folder enters the market.
    pub delivered: Option<u64>,
    /// By name, the markets that were other versions of this one's rule in format 12.
    pub other_versions: BTreeMap<String, Copied>,
}

/// How much of another market this one shows.
#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Copied {
    /// The events of all that the party had sent there.
    Due,
    /// Those of every round that an earlier release could have sent for.
    Events,
    /// It has ended.
    All,
}

/// What the owner has left running under one version of the rule.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Orders {
    /// The oldest first.
    pub standing: Vec<StandingBid>,
    /// `None` until the folder has read the party's backup.
    #[serde(default)]
    pub backed_up: Option<BackedUp>,
    pub following: Followed,
    /// How often that has changed.
    pub following_revision: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    /// The operators have welcomed the party, in a round.
    Enter {
        market: String,
        first_round: u64,
        /// The first round after each of the cluster's ancestors.
        lineage: Vec<u64>,
        position: u64,
    },
    Read(Reading),
    /// A deployment's page before round 0 is new, or has more.
    Imported(String, Page, Summary),
    /// Readers wait at these pages, and no others.
    Growing(BTreeSet<Page>),
    Listed(Listings),
    /// The owner has posted these drafts.
    DraftsPosted(Vec<Reference>),
    /// These drafts and postings have come to ends that are in none of this market's news.
    EndedElsewhere(Vec<Load>),
    /// These were cancelled, unless a round that is not read yet has awarded them.
    CancelledElsewhere(Vec<Load>),
    /// All rounds that could have awarded these are read.
    Settled(Vec<Reference>),
    /// An earlier release has posted these.
    PostedEarlier(Vec<Reference>),
    /// With the other market's name.
    Copied(String, Copied),
    /// With the first round of their version.
    Standing(u64, Vec<StandingBid>),
    BackedUp(u64, BackedUp),
    Following(u64, Followed),
    Tokens(Tokens),
    /// What has these names is to get tombstones.
    Ended(Vec<String>),
    TombstonesSaved(Vec<String>),
    TombstonesRead(Option<Position>),
    Preferences(Map<String, Value>),
    Webhook(Option<Endpoint>),
    Delivered(Option<u64>),
    /// The webhook has dealt with the first so many of the events that it is owed.
    OwedTaken(usize),
}

/// The part of a market's name that says its cluster and its deployment, and not the party.
pub fn deployment_of(market: &str) -> &str {
    market.rsplit_once("-p").map_or(market, |it| it.0)
}

impl Change {
    /// Whether what it replaces must leave the disk.
    pub fn erases_a_secret(&self) -> bool {
        matches!(self, Self::Webhook(_))
    }
}

impl Market {
    pub fn orders(&self, version: u64) -> &Orders {
        static NONE: Orders = Orders {
            standing: Vec::new(),
            backed_up: None,
            following: Followed::new(),
            following_revision: 0,
        };
        self.orders.get(&version).unwrap_or(&NONE)
    }

    /// For ends that are in none of this market's news.
    pub fn end_elsewhere(&self, ended: &[Load]) -> Vec<Change> {
        let mut cancelled = Vec::new();
        let mut certain = Vec::new();
        for load in ended {
            let Some(new) = self.loads.ended_elsewhere(load) else {
                continue;
            };
            if load.state != LoadState::Cancelled {
                certain.push(new);
            } else if !self.loads.unsettled.contains_key(&load.reference) {
                cancelled.push(load.clone());
            }
        }
        let certain = (!certain.is_empty()).then_some(Change::EndedElsewhere(certain));
        let cancelled = (!cancelled.is_empty()).then_some(Change::CancelledElsewhere(cancelled));
        certain.into_iter().chain(cancelled).collect()
    }

    /// For the standing bids of an earlier release, which may have bid in the open round without a plan.
    pub fn give_editions(&self, open_round: u64) -> Vec<Change> {
        let mut changes = Vec::new();
        for (version, orders) in &self.orders {
            let mut all = orders.standing.clone();
            for standing in all.iter_mut().filter(|it| it.edition.is_none()) {
                // It is the same in every copy of the folder, so that one tombstone stops them all.
                standing.edition = Some(0);
                standing.last_unmarked_round = Some(open_round);
            }
            changes.extend((all != orders.standing).then_some(Change::Standing(*version, all)));
        }
        changes
    }
}

impl State {
    pub fn apply(&mut self, change: Change) {
        let market = &mut self.market;
        match change {
            Change::Enter {
                market,
                first_round,
                lineage,
                position,
            } => {
                self.enter(market);
                self.market.history.begin_at(first_round);
                let void_from = self.market.history.follow_lineage(&lineage);
                let delivered = self.market.delivered.unwrap_or(position);
                self.market.delivered = Some(delivered.min(void_from.unwrap_or(u64::MAX)));
            }
            Change::Read(mut reading) => {
                if self.webhook.is_some() {
                    self.owed.append(&mut reading.late);
                }
                market.history.take_in(reading);
            }
            Change::Imported(deployment, page, summary) => {
                self.imported.insert(deployment, (page, summary));
                self.show_imported();
            }
            Change::Growing(pages) => market.history.growing = pages,
            Change::Listed(listings) => market.loads.take_in(listings),
            Change::DraftsPosted(references) => {
                for reference in references {
                    market.loads.drafts.remove(&reference);
                }
            }
            Change::EndedElsewhere(loads) => loads.into_iter().for_each(|it| market.loads.put(it)),
            Change::CancelledElsewhere(loads) => {
                let by_reference = loads.into_iter().map(|it| (it.reference.clone(), it));
                market.loads.unsettled.extend(by_reference);
            }
            Change::Settled(references) => references.iter().for_each(|it| market.loads.settle(it)),
            Change::PostedEarlier(references) => market.loads.posted_earlier.extend(references),
            Change::Copied(name, copied) => drop(market.other_versions.insert(name, copied)),
            Change::Standing(version, all) => {
                market.orders.entry(version).or_default().standing = all
            }
            Change::BackedUp(version, hashes) => {
                market.orders.entry(version).or_default().backed_up = Some(hashes)
            }
            Change::Following(version, followed) => {
                let orders = market.orders.entry(version).or_default();
                orders.following = followed;
                orders.following_revision += 1;
            }
            Change::Tokens(tokens) => self.tokens = tokens,
            Change::Ended(names) => self.tombstones.unsent.extend(names),
            Change::TombstonesSaved(names) => {
                for name in &names {
                    self.tombstones.unsent.remove(name);
                }
            }
            Change::TombstonesRead(position) => self.tombstones.position = position,
            Change::Preferences(preferences) => self.preferences = preferences,
            Change::Webhook(endpoint) => {
                if endpoint.is_none() {
                    self.owed.clear();
                }
                self.webhook = endpoint;
            }
            Change::OwedTaken(count) => drop(self.owed.drain(..count)),
            Change::Delivered(position) => market.delivered = position,
        }
    }

    pub fn enter(&mut self, name: String) {
        if self.market.name.is_empty() && !self.other_markets.contains_key(&name) {
            self.market.name = name;
        } else if self.market.name != name {
            let next = self.other_markets.remove(&name).unwrap_or_default();
            let last = std::mem::replace(&mut self.market, Market { name, ..next });
            if !last.name.is_empty() {
                self.other_markets.insert(last.name.clone(), last);
            }
        }
        self.show_imported();
    }

    /// The page before round 0 that has a deployment's events, or is to get them. `None` if all are taken.
    pub fn import_page(&self, deployment: &str) -> Option<Page> {
        if let Some((page, _)) = self.imported.get(deployment) {
            return Some(*page);
        }
        let number = deployment
            .rsplit_once("-d")
            .and_then(|it| it.1.parse().ok());
        let mut pages = Page::imported(number.unwrap_or(0));
        pages.find(|page| self.imported.values().all(|it| it.0 != *page))
    }

    fn show_imported(&mut self) {
        let own = deployment_of(&self.market.name);
        let others = self.imported.iter().filter(|(it, _)| *it != own);
        self.market.history.take_in(Reading {
            pages: others.map(|(_, page)| *page).collect(),
            ..Reading::default()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::loads::{Span, UnlistedRows};

    /// Bug 2261. A new folder reads the latest rounds first, and a withdrawal may have come too late for its load.
    #[test]
    fn a_cancellation_from_before_the_migration_is_shown_only_once_no_award_can_precede_it() {
        let end = |state: &mut State, reference: u64, end| {
            let load = Load {
                state: end,
                ..Load::new(
                    reference.into(),
                    "lane".into(),
                    Value::Null,
                    Span::default(),
                )
            };
            for change in state.market.end_elsewhere(&[load]) {
                state.apply(change);
            }
        };
        let listed = |state: &State| {
            Vec::from_iter(
                state
                    .market
                    .loads
                    .all(&UnlistedRows::new())
                    .map(|it| it.state),
            )
        };
        let mut state = State::default();
        end(&mut state, 1, LoadState::Cancelled);
        end(&mut state, 2, LoadState::Cancelled);
        assert_eq!(listed(&state), []);
        end(&mut state, 1, LoadState::Awarded);
        state.apply(Change::Settled(vec![1.into(), 2.into()]));
        assert_eq!(listed(&state), [LoadState::Awarded, LoadState::Cancelled]);
    }
}
