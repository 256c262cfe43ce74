//! What a file of loads may say, outside its column `network`, of who is to see a load.
//!
//! To pass over that would show a private load to all. So it is refused.

use super::{
    NETWORK_KEY, Table,
    headings::{OWN_COLUMN_ADVICE, may_mean, words},
    reader::Remark,
};

/// In a heading.
const HEADING_WORDS: [&str; 27] = [
    "private",
    "privacy",
    "public",
    "confidential",
    "secret",
    "hidden",
    "visible",
    "visibility",
    "audience",
    "access",
    "restricted",
    "restrict",
    "exclusive",
    "only",
    "invite",
    "invited",
    "invitees",
    "invitation",
    "approved",
    "preferred",
    "allowed",
    "whitelist",
    "allowlist",
    "recipients",
    "carrier",
    "carriers",
    "bidders",
];
/// In a heading, before `to` or `with`.
const OFFERING_WORDS: [&str; 13] = [
    "offer", "offered", "tender", "tendered", "show", "shown", "share", "shared", "send", "post",
    "open", "limit", "limited",
];
/// A cell or a title may have `private` for a driveway. So it must have one of these, and no word but those that follow.
const PRIVATE_WORDS: [&str; 7] = [
    "private",
    "confidential",
    "restricted",
    "invite",
    "invited",
    "invitation",
    "network",
];
const WORDS_BESIDE: [&str; 9] = [
    "load", "loads", "tender", "auction", "bid", "only", "by", "keep", "carriers",
];
/// Of a cell, no more is looked at.
const LETTERS_MAX: usize = 200;

fn is_about_audience(heading: &str) -> bool {
    let words = words(heading);
    let is_offering = |pair: &[String]| {
        OFFERING_WORDS.contains(&&*pair[0]) && ["to", "with"].contains(&&*pair[1])
    };
    words.iter().any(|it| HEADING_WORDS.contains(&&**it))
        || words.windows(2).any(is_offering)
        || may_mean(heading, NETWORK_KEY)
}

fn says_private(text: &str) -> bool {
    let words = words(&String::from_iter(text.chars().take(LETTERS_MAX)));
    let has = |list: &[&str]| words.iter().any(|it| list.contains(&&**it));
    let is_known = |it: &String| PRIVATE_WORDS.contains(&&**it) || WORDS_BESIDE.contains(&&**it);
    (has(&PRIVATE_WORDS) && (has(&["loads"]) || words.iter().all(is_known)))
        || (has(&["only"]) && has(&["carrier", "carriers", "network"]))
}

/// Judges one file.
pub struct AudienceCheck {
    /// The headings that are about who may see a load.
    headings: Vec<String>,
    advice: &'static str,
}

impl AudienceCheck {
    pub fn new(table: &Table, has_networks: bool) -> Self {
        let headings = table.own_headings().filter(|it| is_about_audience(it));
        Self {
            headings: headings.map(String::from).collect(),
            advice: if has_networks {
                "only a network's name in the column `network` keeps a load private"
            } else {
                "this rule shows every load to all"
            },
        }
    }

    pub fn row(&self, row: &Table) -> Result<(), String> {
        for (heading, cell) in row.own_cells() {
            if self.headings.iter().any(|it| it == heading) || says_private(cell) {
                return Err(format!(
                    "the unknown column `{heading}` says `{cell:.64}`, which may be about who is to see the load, but {}; remove the column, or {OWN_COLUMN_ADVICE}",
                    self.advice
                ));
            }
        }
        Ok(())
    }

    pub fn remark(&self, remark: &Remark) -> Result<(), String> {
        match remark.cells.iter().find(|it| says_private(it)) {
            Some(cell) => Err(format!(
                "it says `{cell:.64}`, but {}; if it is only a remark, begin it with #",
                self.advice
            )),
            None => Ok(()),
        }
    }
}
