//! A file of the parties that a network is to gain or lose.
//!
//! It says who may see a load. So every row counts, and the only columns that are passed over are those
//! that say who a party is.

use super::{
    Parsed, Table,
    headings::{OWN_COLUMN_ADVICE, words},
    key, rows_of, text_column,
};

const COLUMNS: [&str; 2] = ["party", "carrier_number"];
/// A heading of these words alone cannot say whether a row is to count.
const DESCRIBING_WORDS: [&str; 32] = [
    "company",
    "carrier",
    "name",
    "legal",
    "dba",
    "contact",
    "phone",
    "telephone",
    "mobile",
    "fax",
    "email",
    "e",
    "mail",
    "website",
    "address",
    "street",
    "city",
    "state",
    "province",
    "zip",
    "postal",
    "code",
    "country",
    "mc",
    "dot",
    "usdot",
    "us",
    "scac",
    "number",
    "no",
    "id",
    "equipment",
];

/// A row's cells as they are written. It has one of them at least.
pub struct PartyRow {
    pub party: Option<String>,
    pub carrier_number: Option<String>,
}

/// The columns are `party`, `carrier_number` or both. `names_party` tells a cell that could be in either.
pub fn parties(
    text: &[u8],
    names_party: impl Fn(&str) -> bool,
) -> Result<Parsed<PartyRow>, String> {
    let wanted = COLUMNS.map(text_column);
    let table = Table::open(text, &wanted)?;
    if !table.has(0) && !table.has(1) {
        return Err("the first line must name a column `party` or `carrier_number`".into());
    }
    let read = |row: &Table| {
        let mut own = row.own_cells();
        if let Some((heading, cell)) = own.find(|(heading, _)| !only_describes(heading)) {
            return Err(format!(
                "the unknown column `{heading}` says `{cell:.64}`, which may mean that the row is not to count; remove the column, or {OWN_COLUMN_ADVICE}"
            ));
        }
        Ok(PartyRow {
            party: key(row, 0, COLUMNS[0], "text")?,
            carrier_number: key(row, 1, COLUMNS[1], "text")?,
        })
    };
    let parsed = rows_of(table, read, |remark| {
        if !remark.is_title {
            return Err("it has nothing in a column `party` or `carrier_number`; fill that in, or remove the row".into());
        }
        match remark.cells.iter().find(|it| names_party(it)) {
            Some(cell) => Err(format!(
                "it has `{cell:.64}`, but the names of the columns come after it; move them to the top"
            )),
            None => Ok(()),
        }
    });
    // With `set`, such a file would empty the network.
    if parsed.rows.is_empty() {
        return Err("there are no parties in it".into());
    }
    Ok(parsed)
}

fn only_describes(heading: &str) -> bool {
    let words = words(heading);
    words.iter().all(|it| DESCRIBING_WORDS.contains(&&**it))
}
