//! What a party has posted for a round, by its own sheets.

use crate::{Client, Error, Fate, Progress};
use bulkhead_primitives::Window;
use bulkhead_protocol::{posting::Posting, terms::PostingId};
use std::collections::BTreeMap;

/// The last thing that a party has said under one reference.
#[derive(Clone)]
pub struct OwnPosting {
    /// Its highest version.
    pub latest: Posting,
    /// The inputs that were saved with that version, as JSON by their index. A value is `None` if
    /// the disk that had it was lost.
    pub inputs: BTreeMap<u8, Option<String>>,
    /// How far the sheet that carries that version has come.
    pub progress: Progress,
    /// Its lower versions, from the highest down.
    pub earlier: Vec<EarlierPosting>,
}

/// A version that a later one replaces, if that counts.
#[derive(Clone)]
pub struct EarlierPosting {
    /// What was signed.
    pub posting: Posting,
    /// As [`OwnPosting::inputs`].
    pub inputs: BTreeMap<u8, Option<String>>,
    /// Of its sheet, once that is known.
    pub fate: Option<Fate>,
}

impl Client {
    /// The window in which auctions are posted for `round`. Round 0 has none.
    pub fn posting_window(&self, round: u64) -> Option<Window> {
        Some(Window {
            deployment: self.welcome().deployment,
            round: round.checked_sub(1)?,
            stage: 0,
        })
    }

    /// This party's postings for `round`, by reference. This waits for no operator. They are
    /// forgotten once the results of the round before are marked as read.
    pub async fn own_postings(&self, round: u64) -> Result<Vec<OwnPosting>, Error> {
        let Some(window) = self.posting_window(round) else {
            return Ok(Vec::new());
        };
        let sheets = self.sheets(window.round).await?;
        let mut references = BTreeMap::<u64, Vec<(&Posting, &Progress)>>::new();
        for progress in sheets.iter().filter(|it| !it.is_replaced) {
            for posting in &progress.sheet.sheet.header.postings {
                let versions = references.entry(posting.reference).or_default();
                versions.push((posting, progress));
            }
        }

        let mut inputs = BTreeMap::<PostingId, BTreeMap<u8, Option<String>>>::new();
        for progress in self.sheets(round).await? {
            let header = &progress.sheet.sheet.header;
            let values = &progress.sheet.values[header.bids.len()..];
            for (terms, value) in header.terms.iter().zip(values) {
                let of_posting = inputs.entry(terms.posting).or_default();
                of_posting.insert(terms.input, value.clone());
            }
        }

        let mut own = Vec::new();
        for mut versions in references.into_values() {
            versions.sort_by_key(|(posting, _)| posting.version);
            let Some((latest, progress)) = versions.pop() else {
                continue;
            };
            let inputs_of = |posting: &Posting| {
                let parameters = posting.parameters.as_deref().unwrap_or_default();
                let id = PostingId::new(posting.reference, posting.version, parameters);
                inputs.get(&id).cloned().unwrap_or_default()
            };
            let earlier = versions.into_iter().rev();
            let earlier = earlier.map(|(posting, progress)| EarlierPosting {
                posting: posting.clone(),
                inputs: inputs_of(posting),
                fate: progress.fate,
            });
            own.push(OwnPosting {
                latest: latest.clone(),
                inputs: inputs_of(latest),
                progress: progress.clone(),
                earlier: earlier.collect(),
            });
        }
        Ok(own)
    }
}
