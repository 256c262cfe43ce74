//! CSV files of auctions or bids, in the style of a workload's.

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde_json::{Map, Value as Json};
use std::path::Path;

/// One row's cells, by their columns' names. Empty cells are left out.
pub struct Cells(pub Map<String, Json>);

impl Cells {
    /// Takes out a cell that is not one of the program's own fields.
    pub fn take<T: DeserializeOwned>(&mut self, column: &str) -> Result<Option<T>> {
        let cell = self.0.shift_remove(column).map(serde_json::from_value);
        cell.transpose().with_context(|| format!("in column `{column}`"))
    }
}

/// JSON, except that a party's name needs no quotes.
pub fn value(text: &str) -> Json {
    serde_json::from_str(text).unwrap_or_else(|_| text.into())
}

/// Where the row of this index is.
pub fn place(path: &Path, index: usize) -> String {
    format!("{}, line {}", path.display(), index + 2)
}

pub fn read<T>(path: &Path, mut parse: impl FnMut(usize, Cells) -> Result<T>) -> Result<Vec<T>> {
    let reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path);
    let mut reader = reader.with_context(|| format!("cannot read {}", path.display()))?;
    let header = reader.headers()?.clone();
    let row = |(index, record): (usize, csv::Result<csv::StringRecord>)| {
        let parsed = record.map_err(anyhow::Error::from).and_then(|record| {
            let filled = header.iter().zip(&record).filter(|(_, cell)| !cell.is_empty());
            parse(index, Cells(filled.map(|(name, cell)| (name.into(), value(cell))).collect()))
        });
        parsed.with_context(|| place(path, index))
    };
    reader.records().enumerate().map(row).collect()
}
