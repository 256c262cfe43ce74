//! An award as a row of named cells, for searching and for spreadsheets.

use super::{
    awards::Award,
    program::Description,
    results::Profile,
    spreadsheet::{self, flatten},
};
use anyhow::Result;
use serde_json::Value;
use std::collections::BTreeMap;

const FIRST_COLUMNS: [&str; 6] = ["id", "time", "deployment", "round", "stage", "auction"];

impl Award {
    /// Each cell with the name of its column. A record has a column for each field.
    fn cells(&self) -> Vec<(String, String)> {
        let first = [
            self.id.to_string(),
            self.time.clone(),
            self.deployment.clone(),
            self.round.to_string(),
            self.stage.to_string(),
            self.auction.to_string(),
        ];
        let mut cells: Vec<_> = FIRST_COLUMNS
            .map(String::from)
            .into_iter()
            .zip(first)
            .collect();
        cells.extend(self.reference.clone().map(|it| ("reference".into(), it)));
        flatten("parameters".into(), &self.parameters, &mut cells);
        for (name, value) in &self.outputs {
            flatten(format!("outputs.{name}"), value, &mut cells);
        }
        cells
    }

    /// As `cells`, with units in the columns' names, and each party's name and profile in cells after it.
    fn spreadsheet_cells(&self, names: &BTreeMap<String, String>) -> Vec<(String, String)> {
        let mut cells = Vec::new();
        for (column, text) in self.cells() {
            let named = names
                .get(&text)
                .map(|name| (format!("{column} (name)"), name.clone()));
            let profile = self
                .profiles
                .get(&text)
                .into_iter()
                .flat_map(Profile::cells);
            let profile = Vec::from_iter(
                profile.map(|(field, text)| (format!("{column} ({field})"), text.into())),
            );
            match self.units.get(&column) {
                Some(unit) => cells.push((format!("{column} ({unit})"), text)),
                None => cells.push((column, text)),
            }
            cells.extend(named);
            cells.extend(profile);
        }
        cells
    }

    /// Whether each of these lower-case words is in some cell, or in the name or profile of a party there.
    pub fn has_words(&self, words: &[String], names: &BTreeMap<String, String>) -> bool {
        let mut texts = Vec::new();
        for (_, text) in self.cells() {
            texts.extend(names.get(&text).map(|name| name.to_lowercase()));
            texts.push(text.to_lowercase());
        }
        let profiles = self.profiles.values().flat_map(Profile::cells);
        texts.extend(profiles.map(|(_, text)| text.to_lowercase()));
        let has = |word: &str| texts.iter().any(|text| text.contains(word));
        words.iter().all(|word| {
            // An amount may be typed as the page shows it: `$2,400`.
            let amount = word
                .trim_start_matches(|it: char| !it.is_alphanumeric())
                .replace(',', "");
            has(word) || (amount.starts_with(|it: char| it.is_ascii_digit()) && has(&amount))
        })
    }
}

/// By column. An award keeps them, since a later version of the rule may have other units.
pub fn units_of(program: &Description) -> BTreeMap<String, String> {
    let mut units = BTreeMap::new();
    find_units("parameters".into(), &program.parameters, &mut units);
    for output in &program.outputs {
        find_units(
            format!("outputs.{}", output.name),
            &output.schema,
            &mut units,
        );
    }
    units
}

fn find_units(column: String, schema: &Value, units: &mut BTreeMap<String, String>) {
    // An optional value has the schema of what it holds as its first choice.
    let schema = schema.pointer("/anyOf/0").unwrap_or(schema);
    if let Some(unit) = schema["x-unit"].as_str() {
        units.insert(column, unit.into());
    } else if let Some(fields) = schema["properties"].as_object() {
        for (name, field) in fields {
            find_units(format!("{column}.{name}"), field, units);
        }
    }
}

/// It has every column that any of the awards has.
pub fn to_csv(awards: &[Award], names: &BTreeMap<String, String>) -> Result<Vec<u8>> {
    let mut columns = Vec::from(FIRST_COLUMNS);
    if awards.iter().any(|award| award.reference.is_some()) {
        columns.push("reference");
    }
    let rows = awards.iter().map(|it| it.spreadsheet_cells(names));
    spreadsheet::to_csv(&columns, rows)
}
