//! What a standing bid would bid, shown before it is kept. It will bid when nobody is looking, so its
//! price is spelled out even if no auction matches yet.

use super::{
    suiting::Suiting,
    terms::{StandingTerms, bare, words},
};
use crate::model::program::Auction;
use bulkhead_language::{
    interface::{Interface, Shape},
    table,
};
use serde::Serialize;
use serde_json::Value;
use std::collections::BTreeSet;
use utoipa::ToSchema;

const EXAMPLES_MAX: usize = 5;

#[derive(Serialize, ToSchema)]
pub struct Preview {
    /// With every value in the form that its schema gives.
    terms: StandingTerms,
    /// What it bids and where, in words.
    pub summary: String,
    /// The round that takes bids now.
    round: u64,
    /// How many of that round's auctions are within its limits.
    pub matches: usize,
    /// How many of those the rule says that its value does not suit.
    pub unsuited: usize,
    /// A few of those, or a few others if there are none.
    examples: Vec<Example>,
}

#[derive(Serialize, ToSchema)]
pub struct Example {
    auction: u32,
    parameters: Value,
    /// The bid that the terms come to there.
    value: Value,
    /// Whether it is within the limits.
    matches: bool,
}

impl Preview {
    pub fn of(
        terms: StandingTerms,
        interface: &Interface,
        suiting: &Suiting,
        round: u64,
        auctions: Vec<Auction>,
    ) -> Self {
        // A group's input is given in its first auction, for them all.
        let taking = auctions
            .iter()
            .filter(|it| it.inputs.contains(&terms.input));
        let taking = BTreeSet::from_iter(taking.map(|it| it.auction));
        let mut inputs = interface.inputs.iter();
        let is_of_group = inputs.any(|it| it.of_group && it.name == terms.input);
        let open = auctions.into_iter().filter(|it| {
            let place = if is_of_group {
                it.first_of_group
            } else {
                it.auction
            };
            it.is_followed && taking.contains(&place)
        });
        let (within, outside): (Vec<_>, _) =
            open.partition(|it| terms.covers(interface, &it.parameters));
        let matches = within.len();
        let (unsuited, suited): (Vec<_>, _) = within.into_iter().partition(|it| {
            let value = terms.value_for(interface, &it.parameters);
            value.is_some_and(|value| {
                suiting.denies(&terms.input, &value, it.auction, &it.parameters)
            })
        });
        let unsuited_count = unsuited.len();
        let mut within = suited;
        if !terms.passes_over_unsuited() {
            within.extend(unsuited);
        }
        let example = |auction: Auction| {
            Some(Example {
                auction: auction.auction,
                value: terms.value_for(interface, &auction.parameters)?,
                parameters: auction.parameters,
                matches: matches > 0,
            })
        };
        let shown = if matches > 0 { within } else { outside };
        let examples = shown
            .into_iter()
            .filter_map(example)
            .take(EXAMPLES_MAX)
            .collect();
        Self {
            summary: summary(&terms, interface),
            terms,
            round,
            matches,
            unsuited: unsuited_count,
            examples,
        }
    }
}

fn summary(terms: &StandingTerms, interface: &Interface) -> String {
    let mut conditions = Vec::new();
    for (name, limit) in &terms.limits {
        conditions.extend(
            limit
                .clauses()
                .iter()
                .map(|clause| format!("{name} {clause}")),
        );
    }
    for word in words(&terms.search) {
        conditions.push(format!("a word begins with \"{word}\""));
    }
    if terms.passes_over_unsuited() {
        conditions.push("its bid suits the auction".into());
    }
    let place = if conditions.is_empty() {
        "In every auction".into()
    } else {
        format!("Where {}", conditions.join(" and "))
    };

    let mut parts = Vec::new();
    for input in interface.inputs.iter().filter(|it| it.name == terms.input) {
        for field in table::fields(&input.shape) {
            let value = match input.shape {
                Shape::Record(_) => &terms.value[&field.name],
                _ => &terms.value,
            };
            let mut part = format!("{} {}", field.name, bare(value));
            if let Some(unit) = table::unit_of(&field.shape) {
                part += &format!(" {unit}");
            }
            if let Some(factor) = terms.times.get(&field.name) {
                part += &format!(" times {factor}");
            }
            parts.push(part);
        }
    }
    let StandingTerms {
        expires, wins_max, ..
    } = terms;
    let wins = match (terms.counts_losses(interface), *wins_max) {
        (false, 1) => "win",
        (false, _) => "wins",
        (true, 1) => "auction, won or lost",
        (true, _) => "auctions, won or lost",
    };
    format!(
        "{place}, it bids {}. It stops after {wins_max} {wins}, or at {expires}.",
        parts.join(", ")
    )
}
