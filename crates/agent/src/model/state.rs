//! All that a folder keeps but its pages, and each way in which that changes.

use super::{
    events::LostRound,
    history::{History, Reading, Summary},
    loads::{Listings, Load, Loads},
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
use std::collections::BTreeMap;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    pub tokens: Tokens,
    #[serde(default)]
    pub tombstones: Tombstones,
    pub webhook: Option<Endpoint>,
    /// The page's.
    pub preferences: Map<String, Value>,
    /// The one that the folder was last used in.
    pub market: Market,
    /// By name. One folder may serve in several markets and clusters in turn.
    pub other_markets: BTreeMap<String, Market>,
    /// An earlier release listed all markets' events together. So each market shows those of the others from that
    /// time, on these pages.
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
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Copied {
    /// Its events up to this id of its own.
    Until(u64),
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
    /// A lost stage has turned up.
    Found(LostRound),
    Listed(Listings),
    /// The owner has posted these drafts.
    DraftsPosted(Vec<Reference>),
    /// These drafts and postings have come to ends that are in none of this market's news.
    EndedElsewhere(Vec<Load>),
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
            Change::Read(reading) => market.history.take_in(reading),
            Change::Found(stage) => market.history.find(stage),
            Change::Listed(listings) => market.loads.take_in(listings),
            Change::DraftsPosted(references) => {
                for reference in references {
                    market.loads.drafts.remove(&reference);
                }
            }
            Change::EndedElsewhere(loads) => loads.into_iter().for_each(|it| market.loads.put(it)),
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
            Change::Webhook(endpoint) => self.webhook = endpoint,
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
        let others = self
            .imported
            .iter()
            .filter(|(it, _)| **it != self.market.name);
        self.market.history.take_in(Reading {
            pages: others.map(|(_, page)| *page).collect(),
            ..Reading::default()
        });
    }
}
