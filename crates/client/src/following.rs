//! Following some of a large market's auctions, such as those of a few regions or lanes.
//!
//! The operators see what a party follows. It may still bid in any auction.

use crate::{Client, Listing};
use bulkhead_protocol::{
    bidder::Interest,
    filter::{Condition, Filter, VALUES_MAX},
    input_schema::InputSchema,
};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};

/// For some of the rule's parameters, the values that an auction may have there.
pub type Followed = BTreeMap<String, Vec<Json>>;

impl Client {
    /// The filter that admits those auctions, or what is wrong with them, in words for a person.
    pub fn filter(&self, followed: &Followed) -> Result<Filter, String> {
        let interface = self.engine().interface();
        let names = Vec::from_iter(interface.parameters.iter().map(|it| it.name.as_str()));
        if let Some(name) = followed.keys().find(|it| !names.contains(&it.as_str())) {
            let names = names.join(", ");
            return Err(format!(
                "the rule has no parameter `{name}`; it has {names}"
            ));
        }
        let count: usize = followed.values().map(Vec::len).sum();
        if count > VALUES_MAX {
            return Err(format!(
                "at most {VALUES_MAX} values can be followed, and these are {count}"
            ));
        }
        let mut filter = Filter::default();
        for (field, words) in interface.parameter_words() {
            let name = &field.name;
            let Some(written) = followed.get(name) else {
                continue;
            };
            if written.is_empty() || words.is_empty() {
                return Err(format!("`{name}` has no value; leave it out to follow any"));
            }
            let mut values = BTreeSet::new();
            for value in written {
                let read = interface.from_json(&field.shape, value);
                values.insert(read.map_err(|error| error.within(name).to_string())?);
            }
            filter.conditions.push(Condition { words, values });
        }
        Ok(filter)
    }

    /// From now on, [`Self::stay_ready`] and [`Self::followed_auctions`] fetch only what this
    /// [filter](Self::filter) admits, in the rounds of this handle's version.
    pub fn follow(&self, filter: Filter) {
        *self.2.rule.followed.lock() = filter;
    }

    /// As it does until [`Self::follow`] says otherwise.
    pub fn follows_all(&self) -> bool {
        self.2.rule.followed.lock().admits_all()
    }

    /// Whether the filter admits an auction with these parameters.
    pub fn follows(&self, parameters: &[u64]) -> bool {
        self.2.rule.followed.lock().admits(parameters)
    }

    /// The followed auctions that are listed so far, once the round takes bids. With them come those
    /// that name this party, and the first of each followed one's group.
    pub async fn followed_auctions(&self, round: u64) -> Listing {
        let filter = self.rule_of(round).await.followed.lock().clone();
        self.auctions_admitted_by(round, &filter).await
    }

    /// The same for another filter than the one that is followed.
    pub async fn auctions_admitted_by(&self, round: u64, filter: &Filter) -> Listing {
        let listed = self.count_auctions(round).await;
        let rule = self.rule_of(round).await;
        self.search_by(round, &Interest::All, filter, listed).await;
        if !filter.admits_all() {
            self.search(round, &Interest::NamingMe, listed).await;
        }
        self.known_by(round, &rule.program.form, filter)
    }

    /// Those of the followed that have been fetched.
    pub fn known_followed_auctions(&self, round: u64) -> Listing {
        let Some(rule) = self.known_rule_of(round) else {
            return Listing::new();
        };
        let filter = rule.followed.lock().clone();
        self.known_by(round, &rule.program.form, &filter)
    }

    fn known_by(&self, round: u64, form: &InputSchema, filter: &Filter) -> Listing {
        let mut listing = self.known_auctions(round);
        if filter.admits_all() {
            return listing;
        }

        let admitted = listing.values().filter(|it| filter.admits(it));
        let mut groups = BTreeSet::from_iter(admitted.filter_map(|it| form.group_of(it)));
        listing.retain(|_, parameters| {
            let group = form.group_of(parameters);
            let is_first = group.is_some_and(|group| groups.remove(&group));
            let names_us = form.parties(parameters).any(|it| it == self.party());
            is_first || names_us || filter.admits(parameters)
        });
        listing
    }
}
