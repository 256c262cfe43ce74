//! One reference is one load, however its spaces and accents are written.

use super::loads::{Loads, UnlistedRows};
use bulkhead_language::restore_text;
use bulkhead_protocol::load::Reference;
use std::{cmp::Reverse, collections::BTreeMap};

/// A spreadsheet, a form or a mail may add spaces, change their kind, or part an accent from its letter. None of that
/// must make another load of the same freight.
pub fn read(text: &str) -> Result<Reference, String> {
    Reference::new(&plain(text)).map_err(|flaw| flaw.to_string())
}

/// As text in a cell or in JSON is read, and with one kind of space.
fn plain(text: &str) -> String {
    let text = text.trim();
    if text.is_ascii() {
        return text.into();
    }
    let restored = restore_text(text);
    let is_space = |it: char| it.is_whitespace() && !it.is_control();
    restored.as_deref().unwrap_or(text).replace(is_space, " ")
}

/// What [`read`] makes of a stored one.
pub fn plain_form(stored: &Reference) -> Reference {
    read(stored.as_str()).unwrap_or_else(|_| stored.clone())
}

/// The forms under which earlier releases have stored some references. Those that have only their plain form are left out.
#[derive(Default)]
pub struct Spellings(BTreeMap<Reference, Vec<Reference>>);

impl Spellings {
    pub fn of<'a>(
        references: impl IntoIterator<Item = &'a Reference>,
        loads: &Loads,
        unlisted: &UnlistedRows,
    ) -> Self {
        let may_vary = |it: &&Reference| !it.as_str().is_ascii() || it.as_str().contains(' ');
        let wanted = references.into_iter().filter(may_vary);
        let mut forms = BTreeMap::from_iter(wanted.map(|it| (it.clone(), Vec::new())));
        if forms.is_empty() {
            return Self::default();
        }
        for stored in loads.stored(unlisted).filter(|it| !it.as_str().is_ascii()) {
            let plain = plain_form(stored);
            if let Some(others) = forms.get_mut(&plain).filter(|_| plain != *stored) {
                others.push(stored.clone());
            }
        }
        forms.retain(|_, others| !others.is_empty());
        for (plain, all) in &mut forms {
            all.push(plain.clone());
            all.sort();
            all.dedup();
            all.retain(|it| loads.get(it, unlisted).is_some());
            let weight = |it: &Reference| {
                let load = loads.get(it, unlisted)?;
                let state = load.state;
                Some((state.is_live(), !load.cancel_requested, state.gravity()))
            };
            all.sort_by_cached_key(|it| Reverse(weight(it)));
        }
        Self(forms)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The one that a request means: that of a live load, or else of the end that speaks most against posting it again.
    pub fn stored<'a>(&'a self, reference: &'a Reference) -> &'a Reference {
        let forms = self.0.get(reference);
        forms.and_then(|it| it.first()).unwrap_or(reference)
    }

    /// The rest, if the reference has become several loads.
    pub fn others(&self, reference: &Reference) -> impl Iterator<Item = &Reference> {
        self.0.get(reference).into_iter().flatten().skip(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spaces_and_accents_have_one_form() {
        for text in ["Zoë 1", " Zoe\u{308}\u{a0}1", "Zoë\u{2009}1\u{a0}"] {
            assert_eq!(read(text).unwrap().as_str(), "Zoë 1", "{text:?}");
        }
        assert!(read("Zoë\n1").is_err());
    }
}
