//! A party's bids, and what has become of them.

pub use crate::sending::Sent;

use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    postings::OwnAuctions,
    problem::Problem,
};
use anyhow::Result;
use bulkhead_client::{Counted, Fate, Origin, Progress, SheetWithValues};
use bulkhead_language::interface::Interface;
use bulkhead_protocol::{
    series::Outline,
    sheet::{self, Header, Refusal, SheetId},
    terms::{TERMS_VERSION, Terms},
    timing,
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
    reference: Option<u64>,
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
    /// Its window is over and the operators have not said, so only the public record can tell.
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

    /// Whether it may count, and is for its auction. What is given for a whole group only travels there.
    pub fn competes(&self, interface: &Interface) -> bool {
        let mut inputs = interface.inputs.iter();
        self.may_count() && inputs.any(|it| it.name == self.input && !it.of_group)
    }

    /// The value must be in the form that its schema gives.
    pub fn is_saved_as(&self, value: &Value) -> bool {
        self.status == BidStatus::Saved && self.content.value == *value
    }

    /// For a bid whose window is over.
    fn give_up(&mut self) {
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

impl Bidder {
    /// The folder may be old, and another process may have bid, so only the operators can say which
    /// bids stand. The archive has what they said once that could no longer change.
    pub async fn bids(&self, round: u64, source: ListSource) -> Result<Vec<Bid>, Problem> {
        if let Some(archived) = self.archive.bids(round).await {
            return Ok(archived);
        }
        if let ListSource::Unchecked = source {
            return Ok(self.bids_in_folder(round).await?);
        }
        if round < self.awaited.borrow().round {
            let bids = self.archive_bids(round).await?;
            return bids.ok_or_else(Problem::unreachable);
        }
        self.open_bids(round).await
    }

    /// The bids of a round that is not published yet.
    pub async fn open_bids(&self, round: u64) -> Result<Vec<Bid>, Problem> {
        let caught_up = self.host.timeout(TIMEOUT, self.catch_up(round)).await;
        caught_up.ok_or_else(Problem::unreachable)??;
        let own = self.own_auctions(round, ListSource::Operators).await?;
        Ok(self.bids_with(round, &own).await?)
    }

    pub async fn bids_in_folder(&self, round: u64) -> Result<Vec<Bid>> {
        self.bids_with(round, &self.known_own_auctions(round).await)
            .await
    }

    /// The bids that standing bids count against their caps.
    pub async fn counted_bids(&self, counted: &Counted, round: u64) -> Vec<Bid> {
        self.latest_bids(&counted.sheets, &self.known_own_auctions(round).await)
    }

    async fn bids_with(&self, round: u64, own: &OwnAuctions) -> Result<Vec<Bid>> {
        let sheets = self.client.sheets(round).await?;
        // The next process on this folder must not judge anew what this one has told.
        self.client.flush().await?;
        Ok(self.latest_bids(&sheets, own))
    }

    /// Takes back the sheets of other folders. Most were saved long ago, so it waits a little for
    /// their receipts.
    pub async fn catch_up(&self, round: u64) -> Result<()> {
        self.client.catch_up(round).await?;
        let give_up = self.host.now() + timing::HEARTBEAT;
        let is_due = |it: &Progress| {
            it.sheet.origin == Origin::TakenBack && it.fate.is_none() && it.objection.is_none()
        };
        while self.client.sheets(round).await?.iter().any(is_due) && self.host.now() < give_up {
            self.host.sleep(timing::BACKOFF_MIN).await;
        }
        Ok(())
    }

    /// The bids of a round that is published, or `None` if too few operators answer. They are
    /// archived only if they can no longer change.
    pub async fn archive_bids(&self, round: u64) -> Result<Option<Vec<Bid>>> {
        let give_up = self.host.now() + TIMEOUT;
        let catching_up = self.client.catch_up(round);
        let Some(outcome) = self.host.timeout(TIMEOUT, catching_up).await else {
            return Ok(None);
        };
        outcome?;
        let Ok(own) = self.own_auctions(round, ListSource::Operators).await else {
            return Ok(None);
        };

        // A sheet that was on its way at the close learns its fate a moment after the results.
        let is_unsettled = |sheets: &[Progress]| sheets.iter().any(|sheet| sheet.fate.is_none());
        let mut sheets = self.client.sheets(round).await?;
        while is_unsettled(&sheets) && self.host.now() < give_up {
            self.host.sleep(timing::BACKOFF_MIN).await;
            sheets = self.client.sheets(round).await?;
        }
        let mut bids = self.latest_bids(&sheets, &own);
        if is_unsettled(&sheets) {
            for bid in &mut bids {
                bid.give_up();
            }
        } else {
            self.archive.keep_bids(round, &bids).await?;
        }
        Ok(Some(bids))
    }

    fn author_of(&self, sheet: &SheetWithValues) -> Author {
        match (sheet.origin, sheet.sheet.header.series().plan.is_some()) {
            (Origin::TakenBack, true) => Author::OtherStandingBid,
            (Origin::TakenBack, false) => Author::OtherHand,
            (_, true) => Author::StandingBid,
            (_, false) => Author::Hand,
        }
    }

    /// Inputs that were saved with a posting are among them, once that very version is listed.
    pub fn latest_bids(&self, sheets: &[Progress], own: &OwnAuctions) -> Vec<Bid> {
        let by_posting = own
            .iter()
            .map(|(auction, it)| ((it.reference, it.version), *auction));
        let by_posting: BTreeMap<_, _> = by_posting.collect();
        let bid_of = |terms: &Terms| {
            let auction = by_posting.get(&(terms.posting.reference, terms.posting.version))?;
            Some(sheet::Bid {
                auction: *auction,
                input: terms.input,
                slot: 0,
                version: TERMS_VERSION,
                withdrawn: false,
            })
        };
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
            let rows = header
                .bids
                .iter()
                .copied()
                .map(Some)
                .chain(header.terms.iter().map(bid_of));
            for (bid, value) in rows.zip(&filled.values) {
                let Some(bid) = bid else { continue };
                let value = value
                    .as_deref()
                    .and_then(|text| canonical(self.interface(), bid.input, text));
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
            let Some(input) = self.interface().inputs.get(usize::from(input)) else {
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
                reference: own.get(&auction).map(|posted| posted.reference),
                content,
                status,
                receipts: progress.receipts,
                reason: refusal.or(objection),
                earlier,
                undecided,
                sheet: Some(progress.sheet.id),
                author: self.author_of(&progress.sheet),
                is_objected_to: progress.objection.is_some_and(Refusal::is_objection),
            });
        }
        latest
    }
}
