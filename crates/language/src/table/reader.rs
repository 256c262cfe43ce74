//! The one reader of CSV files. It passes over nothing in silence: what it does not read is empty, or
//! a comment, or refused, or told of in a note.

use super::{
    headings::{self, Found, OWN_COLUMN_ADVICE, OwnColumn, Presence, Wanted},
    units, value,
};
use crate::{
    json_text,
    spreadsheet::{DateOrder, Dialect},
};
use csv::StringRecord;
use serde_json::Value as Json;
use std::{cell::LazyCell, collections::BTreeMap};

/// The first of equals wins.
const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many lines are looked at for the names of the columns, besides comments and empty ones.
const TITLE_LINES_MAX: usize = 20;
/// Each heading is compared with each name. No spreadsheet has more.
const COLUMNS_MAX: usize = 16_384;
/// A heading is compared with each name too, and each row's complaint may quote it.
const HEADING_BYTES_MAX: usize = 256;
/// How many lines or columns a note names.
const NAMED_MAX: usize = 10;

/// A file's records, each with its line.
struct Records<'a> {
    text: &'a str,
    delimiter: u8,
    reader: csv::Reader<&'a [u8]>,
    record: StringRecord,
    /// An offset in the text, and the line that it is in.
    counted: (usize, usize),
}

/// A CSV file that is read row by row. Its columns are asked for by their index among those wanted.
pub struct Table<'a> {
    records: Records<'a>,
    wanted: &'a [Wanted],
    found: Vec<Option<Found>>,
    headings: Vec<String>,
    header_line: usize,
    others: Vec<OwnColumn>,
    remarks: Vec<Remark>,
}

/// A line that is no row.
pub struct Remark {
    pub line: usize,
    /// Whether it is above the names of the columns.
    pub is_title: bool,
    /// Those that are neither empty, nor a comment, nor in a column that is marked as the file's own.
    pub cells: Vec<String>,
}

/// A line ends with LF, CRLF or CR.
fn line_breaks(bytes: &[u8]) -> usize {
    let ends_line = |index: usize| match bytes[index] {
        b'\n' => true,
        b'\r' => bytes.get(index + 1) != Some(&b'\n'),
        _ => false,
    };
    (0..bytes.len()).filter(|index| ends_line(*index)).count()
}

fn decode(bytes: &[u8]) -> Result<&str, String> {
    let flaw_at = match str::from_utf8(bytes) {
        Ok(text) => match text.find('\0') {
            None => return Ok(text.trim_start_matches('\u{feff}')),
            Some(offset) => offset,
        },
        Err(error) => error.valid_up_to(),
    };
    let line = 1 + line_breaks(&bytes[..flaw_at]);
    Err(format!(
        "line {line} is not UTF-8 text; save the file as \"CSV UTF-8\""
    ))
}

impl<'a> Records<'a> {
    fn new(text: &'a str, delimiter: u8) -> Self {
        let mut builder = csv::ReaderBuilder::new();
        builder
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true);
        Self {
            text,
            delimiter,
            reader: builder.from_reader(text.as_bytes()),
            record: StringRecord::new(),
            counted: (0, 1),
        }
    }

    /// Reads the next record that has anything in it, and gives its line.
    fn advance(&mut self) -> Option<usize> {
        loop {
            // The reader stands before any blank lines, and in the middle of a CRLF.
            let bytes = self.text.as_bytes();
            let mut start = self.reader.position().byte() as usize;
            start += bytes[start..]
                .iter()
                .take_while(|it| b"\r\n".contains(it))
                .count();
            let (offset, line) = self.counted;
            self.counted = (start, line + line_breaks(&bytes[offset..start]));
            let is_read = self.reader.read_record(&mut self.record);
            if !is_read.expect("text in memory can be read, and rows may have any length") {
                return None;
            }
            if self.record.iter().any(|cell| !cell.trim().is_empty()) {
                return Some(self.counted.1);
            }
        }
    }

    fn cell(&self, index: usize) -> &str {
        self.record.get(index).unwrap_or_default().trim()
    }

    fn cells(&self) -> Vec<String> {
        let cells = self.record.iter().take(COLUMNS_MAX + 1);
        cells.map(|cell| cell.trim().into()).collect()
    }

    fn is_comment(&self) -> bool {
        let first = self
            .record
            .iter()
            .map(str::trim)
            .find(|cell| !cell.is_empty());
        first.is_some_and(|cell| cell.starts_with('#') || cell.starts_with("sep="))
    }

    /// A stray quote makes one cell of the rows that follow it. So a cell may have several lines only if
    /// it is quoted as a spreadsheet would quote it, and could not be rows between two ditto marks.
    /// A cell in one of the `typed` columns may also be JSON, which its type then checks.
    fn check_quotes(&self, row_cells_min: usize, typed: &[Option<Found>]) -> Result<(), String> {
        let (start, _) = self.counted;
        let mut written = &self.text[start..self.reader.position().byte() as usize];
        for (index, cell) in self.record.iter().enumerate() {
            if !cell.contains(['\r', '\n']) {
                continue;
            }
            let is_typed = typed.iter().flatten().any(|it| it.index == index);
            let json = serde_json::from_str(cell);
            let is_value = is_typed && matches!(json, Ok(Json::Array(_) | Json::Object(_)));
            let cells = cell.split(char::from(self.delimiter)).count();
            let could_be_rows = cells >= row_cells_min.max(2) && !is_value;
            let quoted = format!("\"{}\"", cell.replace('"', "\"\""));
            match written.split_once(&quoted) {
                Some((_, rest)) if !could_be_rows => written = rest,
                _ => return Err("a quote (\") opens a cell that takes in the next lines, which look like rows; close or remove the quote".into()),
            }
        }
        Ok(())
    }
}

/// The delimiter and the line that name the most columns. Of equals, a comment loses, and then the later.
fn find_header(text: &str, wanted: &[Wanted]) -> Option<(u8, usize)> {
    let mut best = None;
    for delimiter in DELIMITERS {
        let mut records = Records::new(text, delimiter);
        let mut titles = 0;
        while titles < TITLE_LINES_MAX
            && let Some(line) = records.advance()
        {
            let is_comment = records.is_comment();
            titles += usize::from(!is_comment);
            let named = headings::find(&records.cells(), wanted)
                .iter()
                .zip(wanted)
                .filter(|(found, it)| found.is_some() && !it.is_compared())
                .count();
            let merit = (named, !is_comment);
            if best.is_none_or(|(best, _)| merit > best) {
                best = Some((merit, (delimiter, line)));
            }
        }
    }
    best.map(|(_, header)| header)
}

/// As in `lines 1, 2 and 40 more`.
fn listed(noun: &str, items: impl ExactSizeIterator<Item = String>) -> String {
    let count = items.len();
    let named = Vec::from_iter(items.take(NAMED_MAX)).join(", ");
    match count {
        1 => format!("{noun} {named}"),
        ..=NAMED_MAX => format!("{noun}s {named}"),
        _ => format!("{noun}s {named} and {} more", count - NAMED_MAX),
    }
}

/// Whether a cell is a number, perhaps with a currency's sign or a unit.
fn is_amount(cell: &str) -> bool {
    let number = cell.trim_start_matches(|it: char| !it.is_alphanumeric());
    let unit = number.trim_start_matches(|it: char| it.is_ascii_digit() || ",. ".contains(it));
    number.starts_with(|it: char| it.is_ascii_digit())
        && !unit.contains(|it: char| it.is_ascii_digit())
}

impl<'a> Table<'a> {
    pub fn open(bytes: &'a [u8], wanted: &'a [Wanted]) -> Result<Self, String> {
        let text = decode(bytes)?;
        let (delimiter, header_line) = find_header(text, wanted).unwrap_or((DELIMITERS[0], 1));
        let mut records = Records::new(text, delimiter);
        while records.advance().is_some_and(|line| line < header_line) {}
        let headings = records.cells();
        let found = headings::find(&headings, wanted);
        let mut table = Self {
            records,
            wanted,
            found,
            headings,
            header_line,
            others: Vec::new(),
            remarks: Vec::new(),
        };
        table.check_header_form()?;
        table.find_own_columns()?;
        table.check_own_headings()?;
        table.pass_titles()?;
        table.settle_date_orders();
        Ok(table)
    }

    /// What messages call the line of the headings.
    fn header_name(&self) -> String {
        match self.header_line {
            1 => "the first line".into(),
            line => format!("line {line}"),
        }
    }

    fn row_cells_min(&self) -> usize {
        self.wanted
            .iter()
            .filter(|it| it.presence == Presence::Required)
            .count()
    }

    fn check_header_form(&self) -> Result<(), String> {
        let name = self.header_name();
        if self.headings.len() > COLUMNS_MAX {
            return Err(format!("{name} has over {COLUMNS_MAX} columns"));
        }
        let quotes = self.records.check_quotes(self.row_cells_min(), &[]);
        quotes.map_err(|flaw| format!("in {name}, {flaw}"))?;
        if self.headings.iter().any(|it| it.len() > HEADING_BYTES_MAX) {
            return Err(format!(
                "{name} should name the columns, but has a name of over {HEADING_BYTES_MAX} bytes"
            ));
        }
        Ok(())
    }

    fn find_own_columns(&mut self) -> Result<(), String> {
        let mut names = Vec::new();
        for (index, heading) in self.headings.iter().enumerate() {
            if self.found.iter().flatten().all(|it| it.index != index) {
                names.push(heading.as_str());
                self.others
                    .push(OwnColumn::new(index, heading, self.wanted));
            }
        }
        headings::check(&self.header_name(), &names, self.wanted, &self.found)
    }

    /// Sorting a sheet can bring rows above the names of the columns, and those are no titles.
    fn pass_titles(&mut self) -> Result<(), String> {
        let mut above = Records::new(self.records.text, self.records.delimiter);
        while let Some(line) = above.advance().filter(|line| *line < self.header_line) {
            // An address has commas too, but none of its lines is as wide as the table.
            let delimiter = char::from(above.delimiter);
            let mut lines = above.record.iter().flat_map(|it| it.split(['\r', '\n']));
            let has_row = lines.any(|it| it.split(delimiter).count() >= self.headings.len());
            let cells_min = if has_row {
                self.row_cells_min()
            } else {
                COLUMNS_MAX
            };
            let quotes = above.check_quotes(cells_min, &[]);
            quotes.map_err(|flaw| format!("in line {line}, {flaw}"))?;
            let cells: Vec<_> = self
                .found
                .iter()
                .flatten()
                .map(|it| above.cell(it.index))
                .collect();
            let is_keyed = cells.first().is_some_and(|key| key.parse::<u64>().is_ok());
            // It may belong to another table, whose columns are in other places.
            let filled = above.record.iter().filter(|it| !it.trim().is_empty());
            let is_full = filled.count() >= self.row_cells_min().max(2);
            // A row's own first cell may be a number such as `#1001`.
            if above.is_comment() && !(is_keyed && is_full) {
                continue;
            }
            if is_keyed || is_full {
                return Err(format!(
                    "line {line} looks like a row, but the names of the columns come after it, in line {}; move them to the top, or remove line {line}",
                    self.header_line
                ));
            }
            self.check_remark(above.record.iter())
                .map_err(|flaw| format!("line {line} {flaw}"))?;
            let cells = above.cells().into_iter().filter(|it| !it.is_empty());
            self.remarks.push(Remark {
                line,
                is_title: true,
                cells: cells.collect(),
            });
        }
        Ok(())
    }

    /// For the cells of a line that is no row.
    fn check_remark<'cell>(
        &self,
        mut cells: impl Iterator<Item = &'cell str>,
    ) -> Result<(), String> {
        match cells.find_map(|it| units::in_title(it, self.wanted)) {
            Some(unit) => Err(format!(
                "names the unit `{unit}`, which no column may be in; if it is only a remark, begin it with #"
            )),
            None => Ok(()),
        }
    }

    /// A unit in the heading of a column of amounts is that of those amounts. In any other, it is a remark.
    fn check_own_headings(&self) -> Result<(), String> {
        let mut doubtful = BTreeMap::new();
        for own in &self.others {
            let heading = &self.headings[own.index];
            if !headings::is_marked_as_own(heading)
                && let Some(unit) = units::in_note(heading, self.wanted, |_| true)
            {
                doubtful.insert(own.index, unit);
            }
        }
        let mut records = Records::new(self.records.text, self.records.delimiter);
        while !doubtful.is_empty()
            && let Some(line) = records.advance()
        {
            let cells = records.record.iter().enumerate();
            for (index, _) in
                cells.filter(|(_, it)| line > self.header_line && is_amount(it.trim()))
            {
                doubtful.remove(&index);
            }
        }
        match doubtful.pop_first() {
            Some((index, unit)) => Err(format!(
                "the unknown column `{}` names the unit `{unit}`, which no column may be in; remove it, or {OWN_COLUMN_ADVICE}",
                self.headings[index]
            )),
            None => Ok(()),
        }
    }

    fn settle_date_orders(&mut self) {
        for (found, wanted) in self.found.iter_mut().zip(self.wanted) {
            if let Some(found) = found
                && found.date_order.is_none()
                && headings::is_date(&wanted.field.shape)
            {
                let mut records = Records::new(self.records.text, self.records.delimiter);
                let mut cells = Vec::new();
                while let Some(line) = records.advance() {
                    if line > self.header_line {
                        cells.push(records.cell(found.index).to_owned());
                    }
                }
                found.date_order = DateOrder::of_column(cells.iter().map(String::as_str));
            }
        }
    }

    /// Moves to the next row, and gives its line and any flaw in its form.
    pub fn next_row(&mut self) -> Option<(usize, Result<(), String>)> {
        loop {
            let line = self.records.advance()?;
            if let Err(flaw) = self.records.check_quotes(self.row_cells_min(), &self.found) {
                return Some((line, Err(flaw)));
            }
            let is_whole = self.records.record.len() == self.headings.len();
            let mut columns = self.wanted.iter().enumerate();
            if is_whole
                && columns.all(|(column, it)| it.is_compared() || self.text(column).is_empty())
            {
                let cells = self.records.record.iter().zip(&self.headings);
                let seen = cells.filter(|(_, it)| !headings::is_marked_as_own(it));
                if !self.records.is_comment()
                    && let Err(flaw) = self.check_remark(seen.map(|(cell, _)| cell))
                {
                    return Some((line, Err(format!("it {flaw}"))));
                }
                let mut cells = Vec::from_iter(self.own_cells().map(|(_, cell)| cell.into()));
                // A company may be called `#1 Trucking`, but then its row has more.
                if self.records.is_comment() && cells.len() == 1 {
                    cells.clear();
                }
                self.remarks.push(Remark {
                    line,
                    is_title: false,
                    cells,
                });
                continue;
            }
            return Some((
                line,
                self.check_width().and_then(|()| self.pass_own_cells()),
            ));
        }
    }

    /// A cell too few or too many shifts the others, as the comma of an unquoted `1,500` does.
    fn check_width(&self) -> Result<(), String> {
        let (cells, columns) = (self.records.record.len(), self.headings.len());
        // If a row may end with an empty cell, one more of those may be the sign of a shift.
        let ends_filled = || {
            let mut ours = self.found.iter().zip(self.wanted);
            ours.any(|(found, wanted)| {
                found.is_some_and(|it| it.index + 1 == columns) && wanted.must_be_filled()
            })
        };
        let is_padded = || (columns..cells).all(|index| self.records.cell(index).is_empty());
        if cells == columns || (cells > columns && is_padded() && ends_filled()) {
            return Ok(());
        }
        Err(format!(
            "it has {cells} cells, and {} has {columns}",
            self.header_name()
        ))
    }

    /// In a column that gives a value, its type decides whether a cell may begin with `#`.
    fn check_not_commented_out(&self) -> Result<(), String> {
        let rest = self.records.cell(0).strip_prefix('#');
        let is_marked = rest.is_some_and(|rest| !rest.starts_with(|it: char| it.is_ascii_digit()));
        let gives_value = || {
            let mut ours = self.found.iter().zip(self.wanted);
            ours.any(|(found, it)| found.is_some_and(|it| it.index == 0) && !it.is_compared())
        };
        if is_marked && !gives_value() && !headings::is_marked_as_own(&self.headings[0]) {
            return Err("it begins with #, but only a line above the names of the columns can be a comment; remove the row, or the #".into());
        }
        Ok(())
    }

    fn check_own_units(&self) -> Result<(), String> {
        let amounts = LazyCell::new(|| {
            let columns =
                (0..self.wanted.len()).filter(|&it| headings::is_amount(&self.wanted[it].field));
            Vec::from_iter(columns.filter_map(|column| units::last_number(self.text(column))))
        });
        let is_own_amount = |amount| amounts.contains(&amount);
        for own in &self.others {
            let heading = &self.headings[own.index];
            let cell = self.records.cell(own.index);
            if cell.is_empty() || headings::is_marked_as_own(heading) {
                continue;
            }
            if units::is_unknown_unit(heading, cell, self.wanted)
                || units::in_note(cell, self.wanted, is_own_amount).is_some()
            {
                return Err(format!(
                    "the unknown column `{heading}` says `{cell:.64}`, which may give the row's amounts another unit; convert them and remove that, or {OWN_COLUMN_ADVICE}"
                ));
            }
        }
        Ok(())
    }

    fn pass_own_cells(&mut self) -> Result<(), String> {
        self.check_not_commented_out()?;
        self.check_own_units()?;
        for own in &mut self.others {
            let index = own.index;
            let (heading, cell) = (&self.headings[index], self.records.cell(index));
            if cell.is_empty() || headings::is_marked_as_own(heading) {
                continue;
            }
            own.is_used = true;
            if heading.is_empty() {
                // Some programs number their rows in a first column that has no name.
                if index == 0 && !own.says_to_withdraw(cell) {
                    continue;
                }
                return Err(format!(
                    "`{cell}` is in a column that has no name; remove it, or name the column"
                ));
            }
            if own.says_to_withdraw(cell) {
                return Err(format!(
                    "the unknown column `{heading}` says `{cell}`; remove the row, withdraw it by the column `withdraw`, or {OWN_COLUMN_ADVICE}"
                ));
            }
            if let Some(name) = &own.rival_of
                // A currency may come first, as in `USD 900`.
                && is_amount(cell.trim_start_matches(|it: char| it.is_ascii_uppercase()))
            {
                return Err(format!(
                    "the unknown column `{heading}` has {cell}, which may be meant for `{name}`; remove the column, or {OWN_COLUMN_ADVICE}"
                ));
            }
            let mut missing = self.wanted.iter().zip(&self.found);
            let missing = missing
                .find(|(it, found)| it.presence == Presence::OptionalValue && found.is_none());
            if let Some((missing, _)) = missing
                && is_amount(cell)
            {
                return Err(format!(
                    "the unknown column `{heading}` has {cell}, and the file has no `{}`; rename the column, or {OWN_COLUMN_ADVICE}",
                    missing.field.name
                ));
            }
        }
        Ok(())
    }

    /// Whether the file has a wanted column.
    pub fn has(&self, column: usize) -> bool {
        self.found[column].is_some()
    }

    /// A cell of this row as it is written. It is empty if the file lacks the column.
    pub fn text(&self, column: usize) -> &str {
        self.found[column].map_or("", |found| self.records.cell(found.index))
    }

    /// What a cell of this row holds, which is not yet checked against its type. `None` if it is empty.
    pub fn value(&self, column: usize) -> Result<Option<Json>, String> {
        let cell = self.text(column);
        let Some(found) = self.found[column].filter(|_| !cell.is_empty()) else {
            return Ok(None);
        };
        let field = &self.wanted[column].field;
        let dialect = Dialect {
            date_order: found.date_order,
            delimiter: self.records.delimiter,
        };
        json_text::check_keys(cell).map_err(|flaw| format!("in `{}`: {flaw}", field.name))?;
        match dialect.restore(cell, &field.shape) {
            Ok(cell) => Ok(Some(value(&cell, &field.shape))),
            Err(flaw) => Err(format!("in `{}`: {flaw}", field.name)),
        }
    }

    /// Those of the unknown columns that are not marked as the file's own.
    pub(super) fn own_headings(&self) -> impl Iterator<Item = &str> {
        let all = self.others.iter().map(|it| &*self.headings[it.index]);
        all.filter(|it| !headings::is_marked_as_own(it))
    }

    /// What this row has in those, each cell after its heading.
    pub(super) fn own_cells(&self) -> impl Iterator<Item = (&str, &str)> {
        let all = self.others.iter();
        let all = all.map(|it| (&*self.headings[it.index], self.records.cell(it.index)));
        all.filter(|(heading, cell)| !cell.is_empty() && !headings::is_marked_as_own(heading))
    }

    /// The lines that have been passed over so far.
    pub(super) fn remarks(&self) -> &[Remark] {
        &self.remarks
    }

    /// What has been passed over so far.
    pub fn notes(&self) -> Vec<String> {
        let mut notes = Vec::new();
        let used = self.others.iter().filter(|own| own.is_used);
        let used: Vec<_> = used
            .map(|own| format!("`{}`", self.headings[own.index]))
            .collect();
        if !used.is_empty() {
            notes.push(format!(
                "passed over {}",
                listed("the column", used.into_iter())
            ));
        }
        if !self.remarks.is_empty() {
            let lines = listed("line", self.remarks.iter().map(|it| it.line.to_string()));
            notes.push(format!("passed over {lines}, as a title or a remark"));
        }
        notes
    }
}
