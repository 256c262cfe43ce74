//! A party's bids, and what has become of them.

use super::confirming::{CONFIRM, Confirming};
use bulkhead_client::{Fate, Progress, SheetWithValues};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::AuctionId;
use bulkhead_protocol::{
    series::Outline,
    sheet::{Header, Refusal, SheetId},
};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;
use utoipa::ToSchema;

const CONTESTED: &str = "another process of this party has taken higher versions, so any bid of its own in the same slot stands instead; send this again";

/// The last thing that this party has said in one slot.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Bid {
    pub auction: u32,
    pub input: String,
    pub slot: u8,
    /// If this party has posted the auction: under what reference.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    #[serde(flatten)]
    content: Content,
    status: BidStatus,
    /// From how many operators there is a receipt, up to the number that saves it.
    receipts: usize,
    /// What the operators hold against it.
    reason: Option<String>,
    /// Set if it is pending, and waiting will not save it: the quota is full, or the key gets no more receipts.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_objected_to: bool,
    /// While it is neither saved nor contested: the last bid in this slot that is. That one stands,
    /// as its own status says, unless this one or an undecided one counts.
    earlier: Option<EarlierBid>,
    /// The bids between `earlier` and this one that are pending or unknown, the latest first. Any of
    /// them may count, unless a later one does.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    undecided: Vec<EarlierBid>,
    /// The archive keeps none of the fields from here on.
    #[serde(skip)]
    pub sheet: Option<SheetId>,
    #[serde(skip)]
    pub author: Author,
}

/// Who has signed a bid.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Author {
    /// A caller on this folder.
    #[default]
    Hand,
    /// The standing bids of this folder.
    StandingBid,
    /// A caller on another folder.
    OtherHand,
    /// The standing bids of another folder.
    OtherStandingBid,
}

impl Author {
    /// Whether the bid was taken back from the operators.
    pub fn is_other_folder(self) -> bool {
        matches!(self, Self::OtherHand | Self::OtherStandingBid)
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
struct EarlierBid {
    #[serde(flatten)]
    content: Content,
    status: BidStatus,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct Content {
    version: u64,
    withdrawn: bool,
    /// Null for a withdrawal, and for a bid that was taken back from the operators after a lost disk.
    value: Value,
}

impl Content {
    fn withdrawal_by(floor: &Progress) -> Self {
        Self {
            version: floor_of(floor),
            withdrawn: true,
            value: Value::Null,
        }
    }
}

fn floor_of(sheet: &Progress) -> u64 {
    sheet.sheet.sheet.header.series().floor
}

/// Those of these floors that withdraw the sheet if they count.
fn floors_above<'a>(header: &Header, floors: &[&'a Progress]) -> Vec<&'a Progress> {
    let withdraws = |it: &&Progress| {
        it.sheet.sheet.header.shard == header.shard && Outline::of(header).is_below(floor_of(it))
    };
    floors.iter().copied().filter(withdraws).collect()
}

/// A bid in the form that its input's schema gives. The folder keeps it as it was typed, which may
/// be `$2,400`.
pub fn canonical(interface: &Interface, input: u8, text: &str) -> Option<Value> {
    canonical_value(interface, input, &text.parse().ok()?)
}

pub fn canonical_value(interface: &Interface, input: u8, value: &Value) -> Option<Value> {
    let shape = &interface.inputs.get(usize::from(input))?.shape;
    let words = interface.from_json(shape, value).ok()?;
    Some(interface.words_to_json(shape, &words))
}

/// From the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum BidStatus {
    /// It will count.
    Saved,
    /// It is on this disk, and the agent goes on sending it, after a restart too. It may yet count.
    Pending,
    /// It counts unless another process of this party has bid in the same slot. Send it again to be sure.
    Contested,
    /// Its window is over and the operators have not said, so only an auditor can tell.
    Unknown,
    /// It will never count.
    Refused,
}

impl BidStatus {
    /// For one whose window is over.
    pub fn give_up(&mut self) {
        if *self == Self::Pending {
            *self = Self::Unknown;
        }
    }

    /// Which of the versions below one of this status may still count: the highest that has its receipts,
    /// and the undecided ones above that. `lower` goes from the highest down.
    pub fn leaves_in_play<C, T>(
        self,
        lower: impl Iterator<Item = (C, Self)>,
        describe: impl Fn(C, Self) -> T,
    ) -> (Option<T>, Vec<T>) {
        let mut undecided = Vec::new();
        if matches!(self, Self::Saved | Self::Contested) {
            return (None, undecided);
        }
        for (content, status) in lower {
            match status {
                // It has its receipts, so no version before it can count.
                Self::Saved | Self::Contested => {
                    return (Some(describe(content, status)), undecided);
                }
                Self::Pending | Self::Unknown => undecided.push(describe(content, status)),
                Self::Refused => {}
            }
        }
        (None, undecided)
    }
}

impl Bid {
    /// False only if it is sure that nothing in this slot takes part in the auction.
    pub fn may_count(&self) -> bool {
        match self.status {
            BidStatus::Saved => !self.content.withdrawn,
            BidStatus::Refused => self.leaves_another(),
            BidStatus::Pending | BidStatus::Contested | BidStatus::Unknown => true,
        }
    }

    /// What has its receipts in this slot, if anything has: a value, or `None` for a withdrawal.
    pub fn counting(&self) -> Option<Option<&Value>> {
        let content = match self.status {
            BidStatus::Saved | BidStatus::Contested => &self.content,
            _ => &self.earlier.as_ref()?.content,
        };
        Some((!content.withdrawn).then_some(&content.value))
    }

    /// Whether an earlier bid in its slot may count in its place.
    pub fn leaves_another(&self) -> bool {
        let mut lower = self.earlier.iter().chain(&self.undecided);
        lower.any(|it| !it.content.withdrawn || it.status == BidStatus::Contested)
    }

    /// Whether it is a bid with a value, which the operators have taken or may yet take.
    pub fn is_on_its_way(&self) -> bool {
        !self.content.withdrawn && !self.is_objected_to
    }

    /// Whether it has this value, or is a withdrawal if there is none. It need not be saved.
    pub fn was_sent_as(&self, value: Option<&Value>) -> bool {
        value.map_or(self.content.withdrawn, |it| self.content.value == *it)
    }

    /// For a window that is agreed, and whose sheets have been read since. A contested bid has then stood, or
    /// its rival would be the last in its slot.
    pub fn has_counted_as(&self, value: &Value) -> bool {
        matches!(self.status, BidStatus::Saved | BidStatus::Contested)
            && self.content.value == *value
    }

    /// Whether it may count, and can win its auction. What is given for a whole group only travels there, and an answer
    /// to an offer wins nothing by itself.
    pub fn competes(&self, interface: &Interface) -> bool {
        let is_answer = self.input == CONFIRM && Confirming::of(interface).is_some();
        let mut inputs = interface.inputs.iter();
        self.may_count() && !is_answer && inputs.any(|it| it.name == self.input && !it.of_group)
    }

    /// The value must be in the form that its schema gives.
    pub fn is_saved_as(&self, value: &Value) -> bool {
        self.status == BidStatus::Saved && self.content.value == *value
    }

    /// For a bid whose window is over.
    pub fn give_up(&mut self) {
        let undecided = self.undecided.iter_mut().map(|bid| &mut bid.status);
        for status in undecided.chain([&mut self.status]) {
            status.give_up();
        }
    }
}

pub fn judge(fate: Option<Fate>) -> (BidStatus, Option<String>) {
    match fate {
        Some(Fate::Saved) => (BidStatus::Saved, None),
        None => (BidStatus::Pending, None),
        Some(Fate::Contested) => (BidStatus::Contested, Some(CONTESTED.into())),
        Some(Fate::Forgotten) => (BidStatus::Unknown, None),
        Some(Fate::Refused(reason)) => (BidStatus::Refused, Some(reason.to_string())),
    }
}

/// The last word in each slot, by auction, input and slot.
pub fn latest_bids(
    interface: &Interface,
    sheets: &[Progress],
    author_of: impl Fn(&SheetWithValues) -> Author,
    reference_of: impl Fn(AuctionId) -> Option<String>,
) -> Vec<Bid> {
    let is_floor = |it: &&Progress| floor_of(it) > 0 && !it.is_replaced;
    let floors = Vec::from_iter(sheets.iter().filter(is_floor));
    let mut slots: BTreeMap<_, Vec<(Content, &Progress)>> = BTreeMap::new();
    for progress in sheets {
        let filled = &progress.sheet;
        let header = &filled.sheet.header;
        let above = floors_above(header, &floors);
        // What a floor has withdrawn is listed as withdrawn, and what else is replaced is not listed.
        if progress.is_replaced && above.is_empty() {
            continue;
        }
        for (bid, value) in header.bids.iter().zip(&filled.values) {
            let value = value
                .as_deref()
                .and_then(|text| canonical(interface, bid.input, text));
            let content = Content {
                version: bid.version,
                withdrawn: bid.withdrawn,
                value: value.unwrap_or_default(),
            };
            let versions = slots.entry((bid.auction, bid.input, bid.slot)).or_default();
            if !progress.is_replaced {
                versions.push((content, progress));
            }
            for floor in &above {
                if !versions.iter().any(|(_, it)| it.sheet.id == floor.sheet.id) {
                    versions.push((Content::withdrawal_by(floor), floor));
                }
            }
        }
    }

    let mut latest = Vec::new();
    for ((auction, input, slot), mut versions) in slots {
        let Some(input) = interface.inputs.get(usize::from(input)) else {
            continue;
        };
        // A sheet that was struck with its key has a copy with the same versions.
        let may_count = |it: &Progress| !matches!(it.fate, Some(Fate::Refused(_)));
        versions.sort_by_key(|(content, it)| (content.version, may_count(it)));
        let Some((content, progress)) = versions.pop() else {
            continue;
        };
        let (status, refusal) = judge(progress.fate);
        let objection = progress.objection.map(|objection| objection.to_string());
        let lower = versions
            .into_iter()
            .rev()
            .map(|(content, it)| (content, judge(it.fate).0));
        let (earlier, undecided) =
            status.leaves_in_play(lower, |content, status| EarlierBid { content, status });
        latest.push(Bid {
            auction,
            input: input.name.clone(),
            slot,
            reference: reference_of(auction),
            content,
            status,
            receipts: progress.receipts,
            reason: refusal.or(objection),
            earlier,
            undecided,
            sheet: Some(progress.sheet.id),
            author: author_of(&progress.sheet),
            is_objected_to: progress.objection.is_some_and(Refusal::is_objection),
        });
    }
    latest
}

/// What became of the bids or loads of one request. They may travel apart, and then the round's list tells of each.
#[derive(Serialize, ToSchema)]
pub struct Sent {
    /// The worst among them.
    pub status: BidStatus,
    /// How many bids the request had, if it had bids.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bids: Option<usize>,
    /// How many loads it had, if it had loads.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub postings: Option<usize>,
    pub saved: usize,
    /// Set if an earlier request had the same `Idempotency-Key`. This answer is about that one's values, and nothing was sent.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
    /// What was passed over in a CSV file.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    #[serde(skip)]
    pub reason: Option<String>,
    /// Whether all of it came after its window had closed.
    #[serde(skip)]
    pub is_all_late: bool,
}

impl Sent {
    pub fn of_nothing() -> Self {
        Self {
            status: BidStatus::Saved,
            bids: None,
            postings: None,
            saved: 0,
            repeat: false,
            notes: Vec::new(),
            reason: None,
            is_all_late: false,
        }
    }

    pub fn failure(&self) -> String {
        let reason = self
            .reason
            .as_deref()
            .unwrap_or("only an auditor can tell whether the rest counted");
        let sent = match (self.postings, self.bids) {
            (Some(postings), _) => format!("{postings} loads"),
            (None, Some(bids)) => format!("{bids} bids"),
            (None, None) => return format!("it was not saved: {reason}"),
        };
        let advice = if self.repeat {
            " (to send it anew, give it another Idempotency-Key)"
        } else {
            ""
        };
        format!("{} of {sent} were saved: {reason}{advice}", self.saved)
    }
}
