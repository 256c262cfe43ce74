//! Sending bids, and saying what has become of them.

use crate::{
    arrivals::{Arrival, SlotId},
    bidder::{Bidder, ListSource, TIMEOUT},
    orders::{self, Rows},
    postings::OwnAuctions,
    problem::{Complaint, Problem},
};
use anyhow::{Result, anyhow};
use axum::http::StatusCode;
use bulkhead_client::{Error, Fate, Order, Origin, Progress, RequestName, SheetWithValues, Ticket};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    sheet::{self, Refusal, SheetId},
    terms::{TERMS_VERSION, Terms},
    timing,
};
use futures::{FutureExt, future::join_all};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::oneshot;
use utoipa::ToSchema;

const CONTESTED: &str = "another process of this party has taken higher versions, so any bid of its own in the same slot stands instead; send this again";

type Sheets = BTreeMap<SheetId, Arc<SheetWithValues>>;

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

/// One row of a request, as the agent has understood it.
#[derive(Serialize, ToSchema)]
pub struct ReadBid {
    row: usize,
    auction: u32,
    slot: u8,
    /// Null for a withdrawal.
    value: Option<Value>,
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

/// What became of the bids or postings of one request. They may travel apart, and then the round's list tells of each.
#[derive(Serialize, ToSchema)]
pub struct Sent {
    /// The worst among them.
    pub status: BidStatus,
    /// How many bids the request had, if it had bids.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bids: Option<usize>,
    /// How many postings it had, if it had postings.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub postings: Option<usize>,
    saved: usize,
    /// Set if an earlier request had the same `Idempotency-Key`. This answer is about that one's values, and nothing was sent.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    repeat: bool,
    /// What was passed over in a CSV file.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    #[serde(skip)]
    reason: Option<String>,
}

impl Sent {
    pub fn failure(&self) -> String {
        let reason = self
            .reason
            .as_deref()
            .unwrap_or("only the public record can tell whether the rest counted");
        let sent = match self.postings {
            Some(postings) => format!("{postings} postings"),
            None => format!("{} bids", self.bids.unwrap_or(0)),
        };
        let advice = if self.repeat {
            " (to send it anew, give it another Idempotency-Key)"
        } else {
            ""
        };
        format!("{} of {sent} were saved: {reason}{advice}", self.saved)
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

/// `what` is `bid` or `posting`, and `numbers` has each order's row.
fn not_sent(error: Error, what: &str, numbers: &[usize]) -> Problem {
    match error {
        Error::Orders(wrong) => {
            let complaint = |(index, error): (usize, String)| Complaint {
                row: numbers[index],
                error,
            };
            Problem::in_rows(what, wrong.into_iter().map(complaint).collect())
        }
        Error::NameTaken => Problem::invalid(
            "nothing was sent, because another request of this round had that Idempotency-Key",
        ),
        Error::Unanswered => Problem::unreachable(),
        error => anyhow!(error).into(),
    }
}

impl Bidder {
    pub fn input(&self, name: &str) -> Result<u8, Problem> {
        self.interface()
            .input_named(name)
            .map_err(|advice| Problem::new(StatusCode::NOT_FOUND, advice))
    }

    fn window_of(&self, round: u64, input: u8) -> Window {
        self.window(round, self.interface().inputs[usize::from(input)].stage)
    }

    /// The rows as orders, or all that is wrong with them.
    async fn check_bids(&self, round: u64, input: u8, rows: Rows) -> Result<Vec<Order>, Problem> {
        self.check_admitted()?;
        self.check_signable(self.window_of(round, input)).await?;
        let auctions = orders::auctions_of(&rows);
        let is_of_group = self.interface().inputs[usize::from(input)].of_group;
        if is_of_group {
            self.listing_with_postings(round).await?;
        }
        let mut listing = self.listed_among(round, &auctions).await?;
        // A group's first auction may be any earlier one, which this agent need not follow.
        if is_of_group && let Some((&last, _)) = listing.last_key_value() {
            listing = self.listed_among(round, &Vec::from_iter(0..=last)).await?;
        }
        orders::check(rows, self.interface(), input, self.client.party(), &listing)
    }

    /// What [`Self::send`] would send.
    pub async fn read_back(
        &self,
        name: Option<RequestName>,
        round: u64,
        input: u8,
        rows: Rows,
    ) -> Result<Vec<ReadBid>, Problem> {
        let numbers: Vec<_> = rows.iter().map(|row| row.0).collect();
        let window = self.window_of(round, input);
        let orders = if self.is_repeat(window, name).await? {
            let orders = orders::unchecked(rows, input)?;
            // A repeat signs nothing, and is refused if its slots differ.
            let repeated = self.sign(window, name, orders.clone()).await;
            repeated.map(|_| orders)
        } else {
            let orders = self.check_bids(round, input, rows).await?;
            let checked = self.client.check_quota(window, &orders).await;
            checked.map(|()| orders)
        };
        let orders = orders.map_err(|error| not_sent(error, "bid", &numbers))?;
        let read = |(row, order): (usize, Order)| ReadBid {
            row,
            auction: order.auction,
            slot: order.slot,
            value: order
                .value
                .and_then(|value| canonical_value(self.interface(), input, &value)),
        };
        Ok(numbers.into_iter().zip(orders).map(read).collect())
    }

    /// Sends all the rows or none, and then waits so long for them to be saved.
    pub async fn send(
        &self,
        arrival: Arrival,
        name: Option<RequestName>,
        round: u64,
        input: u8,
        rows: Rows,
        wait: Duration,
    ) -> Result<Sent, Problem> {
        let bids = rows.iter().filter_map(|(_, bid)| bid.as_ref().ok());
        let slots = bids.map(|bid| SlotId::Bid {
            round,
            input,
            auction: bid.auction,
            slot: bid.slot,
        });
        arrival.set_slots(slots.collect());
        let window = self.window_of(round, input);
        let numbers: Vec<_> = rows.iter().map(|row| row.0).collect();
        let orders = if self.is_repeat(window, name).await? {
            orders::unchecked(rows, input)?
        } else {
            let mut seen = None;
            if arrival.is_click() {
                seen = Some(self.sheets_of_other_folders(round).await?);
            }
            let orders = self.check_bids(round, input, rows).await?;
            self.prepare_to_sign(window).await?;
            if let Some(seen) = seen {
                self.check_not_overtaken(round, &orders, &seen).await?;
            }
            arrival.turn(Some(window)).await?;
            orders
        };
        let signing = self.signing.read().await;
        let submitted = self.sign(window, name, orders).await;
        drop((signing, arrival));
        Ok(Sent {
            bids: Some(numbers.len()),
            ..self
                .await_saved(window, submitted, "bid", &numbers, wait)
                .await?
        })
    }

    async fn sheets_of_other_folders(&self, round: u64) -> Result<Sheets> {
        let sheets = self.client.sheets(round).await?.into_iter();
        let others = sheets.filter(|it| it.sheet.origin == Origin::TakenBack);
        Ok(others.map(|it| (it.sheet.id, it.sheet)).collect())
    }

    /// A click may wait for the network, and would then outrank what another device has saved meanwhile.
    async fn check_not_overtaken(
        &self,
        round: u64,
        orders: &[Order],
        seen: &Sheets,
    ) -> Result<(), Problem> {
        let slots = BTreeSet::from_iter(orders.iter().map(|it| (it.auction, it.input, it.slot)));
        let mut unseen = self.sheets_of_other_folders(round).await?;
        unseen.retain(|id, _| !seen.contains_key(id));
        let mut bids = unseen.values().flat_map(|it| &it.sheet.header.bids);
        if bids.any(|it| slots.contains(&(it.auction, it.input, it.slot))) {
            return Err(Problem::overtaken());
        }
        Ok(())
    }

    /// Every bid by hand is signed here. It fails with [`Error::Unanswered`] if it needs the operators and too few answer.
    /// Nothing has then been signed.
    pub async fn sign(
        &self,
        window: Window,
        name: Option<RequestName>,
        orders: Vec<Order>,
    ) -> Result<Vec<Ticket>, Error> {
        let signing = self.client.submit_named(window, name, orders);
        self.client.unless_unanswered(TIMEOUT, signing).await
    }

    /// A repeat signs nothing, so it is answered after the close and in an outage too.
    pub async fn is_repeat(&self, window: Window, name: Option<RequestName>) -> Result<bool> {
        let Some(name) = name else {
            return Ok(false);
        };
        Ok(self.client.tickets_named(window, name).await?.is_some())
    }

    /// All waiting for operators comes before any signing, so that giving up means that nothing was sent.
    pub async fn prepare_to_sign(&self, window: Window) -> Result<(), Problem> {
        let prepared = self
            .host
            .timeout(TIMEOUT, self.client.take_stock(window))
            .await;
        prepared.ok_or_else(Problem::unreachable)
    }

    /// Waits so long for what was submitted to be saved. `numbers` has each order's row.
    pub async fn await_saved(
        &self,
        window: Window,
        submitted: Result<Vec<Ticket>, Error>,
        what: &str,
        numbers: &[usize],
        wait: Duration,
    ) -> Result<Sent, Problem> {
        let tickets = submitted.map_err(|error| not_sent(error, what, numbers))?;
        self.client.flush().await.map_err(anyhow::Error::from)?;

        let repeat = tickets.iter().any(|ticket| ticket.is_repeat);
        let began = self.host.now();
        let follow = |ticket: Ticket| {
            let bids = ticket.orders.len();
            let fate = async { ticket.verdict().await.ok().map(|verdict| verdict.fate) };
            (fate.boxed().shared(), bids)
        };
        let fates: Vec<_> = tickets.into_iter().map(follow).collect();
        let readying = self.keep_prepared(window, fates.iter().map(|it| it.0.clone()).collect());
        let await_fate = async |(fate, bids)| {
            let fate: Option<Option<Fate>> = self.host.timeout(wait, fate).await;
            (fate.flatten(), bids)
        };
        let mut saved = 0;
        let mut worst = None;
        for (fate, bids) in join_all(fates.into_iter().map(await_fate)).await {
            if fate == Some(Fate::Saved) {
                saved += bids;
            }
            worst = worst.max(Some(judge(fate)));
        }
        let (status, reason) = worst.unwrap_or(judge(None));
        // The next process on this folder must not judge anew what this one has told.
        self.client.flush().await.map_err(anyhow::Error::from)?;
        if status == BidStatus::Saved {
            let left = wait.saturating_sub(self.host.now().since(began));
            self.host.timeout(left.min(TIMEOUT), readying).await;
        }
        Ok(Sent {
            status,
            bids: None,
            postings: None,
            saved,
            repeat,
            notes: Vec::new(),
            reason,
        })
    }

    /// Workers that have restarted cannot confirm a range, and then a bid's check gives it up. Without a
    /// new one, that bid could not be amended in an outage. This goes on when the request has been
    /// answered, and tells when it is done.
    fn keep_prepared(
        &self,
        window: Window,
        fates: Vec<impl Future<Output = Option<Fate>> + Send + 'static>,
    ) -> oneshot::Receiver<()> {
        let host = self.host.clone();
        let client = self.client.clone();
        let (done, prepared) = oneshot::channel();
        let preparing = async move {
            let fates = join_all(fates).await;
            // If it is contested, another process has taken over, and only a new bid takes that back.
            let is_saved = fates.iter().all(|fate| *fate == Some(Fate::Saved));
            // A repeat may be for a round that the client has forgotten, and would take all its sheets back.
            let is_agreed = client.known_calendar().is_some_and(|it| window < it.open);
            if is_saved && !is_agreed && !client.has_reserved(window) {
                host.timeout(TIMEOUT, client.take_stock(window)).await;
            }
            done.send(()).ok();
        };
        self.host.spawn(preparing).detach();
        prepared
    }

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
        match (sheet.origin, self.client.is_standing(&sheet.sheet)) {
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
        let mut slots: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for progress in sheets {
            let filled = &progress.sheet;
            let header = &filled.sheet.header;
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
                slots
                    .entry((bid.auction, bid.input, bid.slot))
                    .or_default()
                    .push((content, progress));
            }
        }

        let mut latest = Vec::new();
        for ((auction, input, slot), mut versions) in slots {
            let Some(input) = self.interface().inputs.get(usize::from(input)) else {
                continue;
            };
            versions.sort_by_key(|(content, _)| content.version);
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
