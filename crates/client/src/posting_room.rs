//! How much more a party may post in a window.
//!
//! The driver keeps a party within its quota in any case. But a posting's inputs are sent before it is signed, so
//! whoever asks first wastes none.

use crate::{Client, Error, Fate, Post};
use bulkhead_primitives::Window;
use bulkhead_protocol::limits::Quota;
use std::collections::BTreeSet;

/// What is left of a party's quota, by the sheets that this folder has.
pub struct PostingRoom {
    /// A change counts as one, and so does a withdrawal that is the first to name its reference.
    pub postings: u64,
    /// Each request takes one, unless it only withdraws.
    pub sheets: u64,
    quota: Quota,
    references: BTreeSet<u64>,
}

/// Why some posts do not fit.
#[derive(Debug, Clone, Copy, thiserror::Error)]
pub enum Shortage {
    /// There are too many.
    #[error("this party's quota of {quota} postings for the round has room for {left} more")]
    Postings {
        /// For the whole round.
        quota: u64,
        /// What is not used yet.
        left: u64,
    },
    /// Every sheet of this quota is used.
    #[error("this party has used its quota of {0} sheets for the round")]
    Sheets(u64),
}

impl PostingRoom {
    /// `None` if so many more auctions can be posted.
    pub fn shortage_of(&self, postings: u64) -> Option<Shortage> {
        if postings > self.postings {
            return Some(Shortage::Postings {
                quota: self.quota.postings,
                left: self.postings,
            });
        }
        (self.sheets == 0).then_some(Shortage::Sheets(self.quota.sheets))
    }

    /// With the index of the first of these that does not fit.
    pub fn shortage_for(&self, posts: &[Post]) -> Option<(usize, Shortage)> {
        let mut needed = 0;
        for (index, post) in posts.iter().enumerate() {
            let is_posted = post.parameters.is_some();
            needed += u64::from(is_posted || !self.references.contains(&post.reference));
            if (is_posted || needed > self.postings)
                && let Some(shortage) = self.shortage_of(needed)
            {
                return Some((index, shortage));
            }
        }
        None
    }
}

impl Client {
    /// `window` is the first stage of a round. This waits for that to open.
    pub async fn posting_room(&self, window: Window) -> Result<PostingRoom, Error> {
        self.listing(window.round, &[]).await;
        let quota = self.strict_quota(window.round).unwrap_or(Quota::UNLIMITED);
        let mut sheets = 0;
        let mut versions = Vec::new();
        for progress in self.sheets(window.round).await? {
            let header = &progress.sheet.sheet.header;
            let is_refused = match progress.fate {
                Some(fate) => matches!(fate, Fate::Refused(_)),
                None => progress.objection.is_some(),
            };
            if header.shard.window == window && !header.only_withdraws() && !is_refused {
                sheets += 1;
            }
            let postings = header.postings.iter();
            versions.extend(postings.map(|it| (it.reference, it.version, it.parameters.is_some())));
        }
        versions.sort_unstable();
        let mut references = BTreeSet::new();
        let mut postings = 0;
        for (reference, _, is_posted) in versions {
            postings += u64::from(references.insert(reference) || is_posted);
        }
        Ok(PostingRoom {
            postings: quota.postings.saturating_sub(postings),
            sheets: quota.sheets.saturating_sub(sheets),
            quota,
            references,
        })
    }
}
