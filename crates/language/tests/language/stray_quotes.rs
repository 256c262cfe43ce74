//! No quote makes a row of a CSV file vanish.

use bulkhead_language::table::{Presence, Table, Wanted};
use proptest::{collection::vec, prelude::*, sample::select};

/// Notes as people type them, with no escaping.
const TYPED: [&str; 14] = [
    "",
    "ok",
    "\"",
    "\"",
    "\"\"",
    "\"\"\"",
    " \"",
    "\" ",
    "6\"",
    "6\" pipe",
    "\"hot",
    "\"hot\" load",
    "\"[",
    "]\"",
];

/// The keys of the rows, or `None` if anything is refused.
fn keys_of(file: &str, columns: &[String]) -> Option<Vec<String>> {
    let required = |name: &String| Wanted::number(name, Presence::Required);
    let wanted = Vec::from_iter(columns.iter().map(required));
    let mut table = Table::open(file.as_bytes(), &wanted).ok()?;
    let mut keys = Vec::new();
    while let Some((_, form)) = table.next_row() {
        form.ok()?;
        keys.push(table.text(0).to_owned());
    }
    Some(keys)
}

/// A file whose rows have the keys 0, 1 and so on, with notes before and after their own columns.
fn file_of(columns: &[String], notes: &[Vec<String>], before: usize, form: [&str; 3]) -> String {
    let [delimiter, line_end, file_end] = form;
    let line = |own: Vec<String>, notes: &[String]| {
        let (first, last) = notes.split_at(before.min(notes.len()));
        [first, &own, last].concat().join(delimiter)
    };
    let names = ["notes", "remarks"].map(String::from);
    let mut lines = vec![line(columns.to_vec(), &names[..notes[0].len()])];
    for (key, notes) in notes.iter().enumerate() {
        lines.push(line(vec![key.to_string(); columns.len()], notes));
    }
    lines.join(line_end) + file_end
}

fn columns() -> impl Strategy<Value = Vec<String>> {
    (1..=3usize).prop_map(|count| ["auction", "price", "days"].map(String::from)[..count].to_vec())
}

fn notes(texts: &'static [&'static str]) -> impl Strategy<Value = Vec<Vec<String>>> {
    let note = move || select(texts).prop_map(String::from);
    (1..=2usize).prop_flat_map(move |count| vec(vec(note(), count), 1..5))
}

fn form() -> impl Strategy<Value = [&'static str; 3]> {
    [
        select(&[",", ";", "\t", "|"][..]),
        select(&["\n", "\r\n", "\r"][..]),
        select(&["", "\n"][..]),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn each_line_is_a_row_or_the_file_is_refused(
        columns in columns(), notes in notes(&TYPED), before in 0..3usize, form in form(),
    ) {
        let file = file_of(&columns, &notes, before, form);
        if let Some(keys) = keys_of(&file, &columns) {
            let all = Vec::from_iter((0..notes.len()).map(|key| key.to_string()));
            prop_assert_eq!(keys, all, "{:?}", file);
        }
    }

    #[test]
    fn notes_that_a_spreadsheet_has_quoted_are_taken(
        columns in columns(),
        notes in notes(&["ok", "\"\"\"\"", "\"6\"\" pipe\"", "\"tarps\ncall first\"", "\"\n\"\"hot\"\"\n\""]),
        before in 0..3usize,
        form in form(),
    ) {
        let file = file_of(&columns, &notes, before, form);
        let keys = keys_of(&file, &columns);
        prop_assert_eq!(keys.map(|keys| keys.len()), Some(notes.len()), "{:?}", file);
    }
}

#[test]
fn a_quote_in_a_comment_hides_no_row_above_the_names() {
    let columns = ["auction", "price"].map(String::from);
    let file = "# offers,\"\nauction,price\n0,5\n# more,\"\nauction,price\n1,6\n";
    assert_eq!(keys_of(file, &columns), None);
}

#[test]
fn a_quote_that_is_never_closed_hides_no_short_row() {
    let columns = ["auction", "price", "days"].map(String::from);
    let file = "auction,price,days,notes\n0,5,1,\"hot\n1,6\n";
    assert_eq!(keys_of(file, &columns), None);
}
