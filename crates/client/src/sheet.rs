//! A sheet as its bidder knows it, and what can become of it.

use bulkhead_primitives::{AuctionId, Digest, Time, Window};
use bulkhead_protocol::{
    load::Reference,
    sheet::{Refusal, Sheet, SheetId},
    versions::VersionRange,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A sheet, and what it says.
#[derive(Serialize, Deserialize)]
pub struct SheetWithValues {
    /// The identity by which receipts and refusals name the sheet.
    pub id: SheetId,
    /// The signed sheet, as the operators get it.
    pub sheet: Sheet,
    /// For each of the sheet's bids and then its terms, the value as JSON. `None` for a withdrawal,
    /// and throughout a sheet that was recovered from the operators after a lost disk.
    pub values: Vec<Option<String>>,
    /// Who chose its versions.
    pub origin: Origin,
}

impl SheetWithValues {
    pub(crate) fn window(&self) -> Window {
        self.sheet.header.shard.window
    }

    /// Each version that it has, and what that is a version of.
    pub(crate) fn versions(&self) -> impl Iterator<Item = (Subject, u64)> {
        let series = self.sheet.header.series();
        let floor = (series.floor > 0).then_some((Subject::Floor, series.floor));
        let plan = series.plan.as_ref().map(|it| (Subject::Plan, it.serial));
        self.row_versions().chain(floor).chain(plan)
    }

    /// The same, but only of its rows.
    pub(crate) fn row_versions(&self) -> impl Iterator<Item = (Subject, u64)> {
        let header = &self.sheet.header;
        let bids = header.bids.iter().map(|bid| {
            let slot = Subject::Slot(bid.auction, bid.input, bid.slot);
            (slot, bid.version)
        });
        let rows = header.load_rows();
        let loads = rows
            .iter()
            .map(|it| (Subject::load(&it.reference), it.version));
        bids.chain(Vec::from_iter(loads))
    }
}

/// Something of which a party may sign several versions in one window.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) enum Subject {
    /// An auction, an input, and one of the party's slots for that input.
    Slot(AuctionId, u8, u8),
    /// By the hash of its reference.
    Load(Digest),
    /// Below which the party withdraws all its bids.
    Floor,
    /// That of its standing bids.
    Plan,
}

impl Subject {
    pub fn load(reference: &Reference) -> Self {
        Self::Load(Digest::of("reference", reference))
    }
}

/// Who chose the versions in a sheet.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A process on this folder chose some or all of them, under this range.
    Chosen(VersionRange),
    /// A caller on this folder gave them all, and answers for them.
    Given,
    /// The sheet was taken back from the operators, since this folder lacked it.
    TakenBack,
    /// As `Chosen`, but before a quorum had shown the party's sheets. Its fate waits for those.
    ChosenUnread(VersionRange),
}

impl Origin {
    /// The range under which a process on this folder chose its versions.
    pub(crate) fn range(self) -> Option<VersionRange> {
        match self {
            Self::Chosen(range) | Self::ChosenUnread(range) => Some(range),
            Self::Given | Self::TakenBack => None,
        }
    }
}

/// What became of a sheet in the end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It will count.
    Saved,
    /// It will never count.
    Refused(Refusal),
    /// The operators had forgotten its window before they were asked. The record has the
    /// answer.
    Forgotten,
    /// A quorum has signed for it, but another process of the party has taken higher versions. Where
    /// that one has bid in the same slot or posted under the same reference, its word stands, even if
    /// it is the older. Submit the orders again, under a new name if they had one, for them to stand.
    Contested,
}

/// A sheet's fate, and when it became known.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Verdict {
    /// Whether the sheet counts.
    pub fate: Fate,
    /// When this process learned it, from the operators or, after a restart, from its disk.
    pub at: Time,
}

/// How far one sheet has come.
#[derive(Clone)]
pub struct Progress {
    /// The sheet, with the values that it carries.
    pub sheet: Arc<SheetWithValues>,
    /// How many operators' receipts stand together. A settled sheet shows a quorum if it is saved
    /// or contested, and otherwise 0.
    pub receipts: usize,
    /// What t + 1 operators hold against it. It may be saved all the same. This is `None` once
    /// the sheet is settled.
    pub objection: Option<Refusal>,
    /// `None` while the sheet is unsettled.
    pub fate: Option<Fate>,
    /// Whether a saved sheet of the party has [replaced](bulkhead_protocol::series) it. None of its rows counts then,
    /// nor does its floor.
    pub is_replaced: bool,
}
