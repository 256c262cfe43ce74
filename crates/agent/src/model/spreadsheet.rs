//! Writing CSV files in which text stays text.

use anyhow::Result;
use serde_json::Value;

/// Without it, Excel does not read a file as UTF-8.
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// One row: each cell with the name of its column.
pub type Cells = Vec<(String, String)>;

/// Adds a value's cells. A record has a column for each field.
pub fn flatten(column: String, value: &Value, cells: &mut Cells) {
    match value {
        Value::Null => {}
        Value::Object(fields) => {
            for (name, field) in fields {
                flatten(format!("{column}.{name}"), field, cells);
            }
        }
        Value::String(text) => cells.push((column, text.clone())),
        other => cells.push((column, other.to_string())),
    }
}

/// After the first columns, it has every other that any of the rows has.
pub fn to_csv(
    first_columns: &[&str],
    rows: impl Iterator<Item = Cells> + Clone,
) -> Result<Vec<u8>> {
    let mut columns: Vec<_> = first_columns.iter().copied().map(String::from).collect();
    for (column, _) in rows.clone().flatten() {
        if !columns.contains(&column) {
            columns.push(column);
        }
    }
    let mut file = csv::Writer::from_writer(Vec::from(BYTE_ORDER_MARK));
    file.write_record(columns.iter().map(|column| defuse(column)))?;
    for cells in rows {
        let mut row = Vec::new();
        for column in &columns {
            let cell = cells.iter().find(|(name, _)| name == column);
            row.push(cell.map_or(String::new(), |(_, text)| defuse(text)));
        }
        file.write_record(row)?;
    }
    Ok(file.into_inner()?)
}

/// Other parties choose these strings, and a spreadsheet would run one that looks like a formula.
/// Many spreadsheets part cells at a semicolon or a tab, and then quotes protect nothing. So a formula
/// must not begin after one of those either, nor on a new line.
fn defuse(text: &str) -> String {
    let is_negative_number = text
        .strip_prefix('-')
        .is_some_and(|rest| rest.chars().all(|it| it.is_ascii_digit() || it == '.'));
    if is_negative_number {
        return text.into();
    }
    let mut defused = String::new();
    for piece in text.split_inclusive([';', '\t', '\r', '\n']) {
        let start =
            piece.trim_start_matches(|it: char| it.is_whitespace() || it.is_control() || it == '"');
        if start.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) {
            defused.push('\'');
        }
        defused += piece;
    }
    defused
}
