//! Lots: the random values that a rule publishes just as it drew them.
//!
//! Nobody can foretell the results of a rule that draws. If it publishes all that it draws, they
//! can still be checked afterwards, by running the central program under the same lots.

use crate::ResultRow;
use bulkhead_language::ir::{Op, Program, Var};
use bulkhead_primitives::AuctionId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Some auctions' lots, each with its round, its auction and the index of its output.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lots(BTreeSet<(u64, AuctionId, usize, u64)>);

impl Lots {
    /// Those that these results show.
    pub fn published_in(program: &Program, results: &[ResultRow]) -> Self {
        let interface = &program.interface;
        let mut lots = Self::default();
        for output in published_draws(program).into_keys() {
            let declared = &interface.outputs[output];
            for result in results {
                let value = result.public().and_then(|it| it.get(&declared.name));
                let words = value.and_then(|it| interface.from_json(&declared.shape, it).ok());
                if let Some(&[word]) = words.as_deref() {
                    lots.insert(result.round, result.auction, output, word);
                }
            }
        }
        lots
    }

    pub fn insert(&mut self, round: u64, auction: AuctionId, output: usize, word: u64) {
        self.0.insert((round, auction, output, word));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// One auction's, by the index of their outputs.
    pub(crate) fn of(&self, round: u64, auction: AuctionId) -> impl Iterator<Item = (usize, u64)> {
        let all = (round, auction, 0, 0)..=(round, auction, usize::MAX, u64::MAX);
        self.0.range(all).map(|&(.., output, word)| (output, word))
    }
}

/// By the index of each output that gives everyone a draw as it is, the variable that was drawn.
pub fn published_draws(program: &Program) -> BTreeMap<usize, Var> {
    let mut copy_of = BTreeMap::new();
    let mut published = BTreeMap::new();
    for statement in program.stages.iter().flatten() {
        match &statement.op {
            Op::Random => {
                copy_of.insert(statement.results[0], statement.results[0]);
            }
            Op::Annotate { value, .. }
            | Op::Endorse { value, .. }
            | Op::Declassify {
                value, when: None, ..
            } => {
                if let Some(&drawn) = copy_of.get(value) {
                    copy_of.insert(statement.results[0], drawn);
                }
            }
            Op::Output {
                output,
                to: None,
                when: None,
                values,
                ..
            } => {
                if let [value] = values[..]
                    && let Some(&drawn) = copy_of.get(&value)
                {
                    published.insert(*output, drawn);
                }
            }
            _ => {}
        }
    }
    published
}

/// Whether a rule's results follow from its bids and from the lots that those results show.
pub fn can_be_checked(program: &Program) -> bool {
    // An abort in a later stage hides a lot that may have swayed the rest of its group.
    let may_lose_lots = program.stages.len() > 1 && program.interface.group_key.is_some();
    let published: BTreeSet<Var> = published_draws(program).into_values().collect();
    let mut is_hidden = false;
    program.visit(|statement| {
        if statement.op == Op::Random {
            is_hidden |= may_lose_lots || !published.contains(&statement.results[0]);
        }
    });
    !is_hidden
}
