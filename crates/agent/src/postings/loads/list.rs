//! Searching the loads, and writing them for a spreadsheet.

use super::{Load, life::LoadState, store::Contents};
use crate::spreadsheet::{self, Cells};
use serde::Deserialize;
use std::ops::Bound;
use utoipa::IntoParams;

pub(super) const FIRST_COLUMNS: [&str; 9] = [
    "reference",
    "state",
    "cancel_requested",
    "round",
    "auction",
    "first_round",
    "last_round",
    "expires",
    "deployment",
];

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct LoadSearch {
    /// Only those in this state.
    #[param(inline)]
    state: Option<LoadState>,
    /// Only those that have each of these words in their reference or a parameter.
    #[serde(default)]
    search: String,
    /// Only those with a lower reference. For the next page, give the last of this one.
    before: Option<u64>,
    /// The default is 1,000 in a list, and all in a file.
    limit: Option<usize>,
}

impl LoadSearch {
    /// The highest reference first.
    pub fn run(&self, contents: &Contents, default_limit: usize) -> Vec<Load> {
        let search = self.search.to_lowercase();
        let words: Vec<_> = search.split_whitespace().collect();
        let end = self.before.map_or(Bound::Unbounded, Bound::Excluded);
        let entries = contents.entries.range((Bound::Unbounded, end)).rev();
        entries
            .map(|(_, entry)| &entry.load)
            .filter(|load| self.state.is_none_or(|state| state == load.life.state))
            .filter(|load| words.is_empty() || load.has_words(&words))
            .take(self.limit.unwrap_or(default_limit))
            .cloned()
            .collect()
    }
}

impl Load {
    fn has_words(&self, words: &[&str]) -> bool {
        let mut cells = vec![(String::new(), self.reference.to_string())];
        spreadsheet::flatten(String::new(), &self.parameters, &mut cells);
        let texts: Vec<_> = cells.iter().map(|(_, text)| text.to_lowercase()).collect();
        words
            .iter()
            .all(|word| texts.iter().any(|text| text.contains(word)))
    }

    pub(super) fn cells(&self) -> Cells {
        let Self { life, span, .. } = self;
        let number = |it: Option<u64>| it.map(|it| it.to_string()).unwrap_or_default();
        let first = [
            self.reference.to_string(),
            life.state.to_string(),
            life.cancel_requested.to_string(),
            number(life.run.map(|run| run.round)),
            number(life.run.map(|run| run.auction.into())),
            number(span.first_round),
            number(span.last_round),
            span.expires.clone().unwrap_or_default(),
            self.deployment.clone(),
        ];
        let mut cells = Vec::from_iter(FIRST_COLUMNS.map(String::from).into_iter().zip(first));
        spreadsheet::flatten("parameters".into(), &self.parameters, &mut cells);
        cells
    }
}
