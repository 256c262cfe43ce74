//! The records in the journal of one round.

use super::names::NamedRequest;
use crate::sheet::{Fate, SheetWithValues};
use bulkhead_protocol::{
    receipt::Receipt,
    results::Head,
    sheet::{Refusal, SheetId},
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// One record.
#[derive(Clone, Serialize, Deserialize)]
pub enum JournalRecord {
    /// It is synced before it is sent.
    Sheet(Arc<SheetWithValues>),
    /// One operator's, for some of the sheets.
    Receipt(Arc<Receipt>),
    /// What became of a sheet.
    Fate(SheetId, Fate),
    /// Why t + 1 operators would not receipt the sheet. It may count all the same.
    Objection(SheetId, Refusal),
    /// The bidder has dealt with this window's results.
    Read(Head),
    /// The bidder has begun to wait for this round's results, though it may have no sheet there.
    Awaited,
    /// What the workers showed a later process than the sheet's signer, before that one reserved.
    Rivalry(SheetId, Rivalry),
    /// Comes before the request's fresh sheets, and is synced with them.
    Named(Arc<NamedRequest>),
    /// The second sheet stands in for the first. It comes after both.
    Successor(SheetId, SheetId),
    /// In this round, a request's withdrawals were sent, and this sheet of its bids was over a strict quota.
    Withheld(u64, SheetId, Refusal),
}

/// Whether the workers show that another process has reserved above a sheet's range.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rivalry {
    RuledOut,
    Shown,
    /// They show none, but have started since the range was granted.
    Unknown,
}

/// Leaves out each named request of which a crash has let only some sheets reach the disk. None of
/// those has been sent, since that waits for all to be synced. So a repeat finds all or nothing.
pub(crate) fn drop_torn_requests(records: &mut Vec<JournalRecord>) {
    let mut kept = BTreeSet::new();
    for record in records.iter() {
        if let JournalRecord::Sheet(sheet) = record {
            kept.insert(sheet.id);
        }
    }
    let mut unsent = BTreeSet::new();
    records.retain(|record| match record {
        JournalRecord::Named(request) => {
            let is_whole = request.fresh.iter().all(|id| kept.contains(id));
            if !is_whole {
                unsent.extend(request.fresh.iter().copied());
            }
            is_whole
        }
        JournalRecord::Sheet(sheet) => !unsent.contains(&sheet.id),
        _ => true,
    });
}
