//! From orders to signed sheets: rule R1 of `docs/protocol.md`.
//!
//! [`Client::submit`] runs the sender's program on each order, gives it a version, encrypts the
//! secret part under the party's pad, and signs. The sheet is synced, and only then goes to the
//! `submitter`, which sends it and counts its receipts.

use crate::{
    Client, Error, Listing, RequestName, Verdict,
    journal::{Origin, SheetWithValues, Subject},
    names::Naming,
    recovery::Patience,
    register::Register,
    signing::{Chooser, ChosenOrigin, Manner, Signing, check_given_versions},
};
use bulkhead_engine::{Participant, PreparedBid};
use bulkhead_host::Rng;
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{AuctionId, SeedEpoch, Shard, Window};
use bulkhead_protocol::{
    bidder::Interest,
    sheet::{Bid, Header, SHEET_BYTES_MAX, Sheet, SheetId},
    versions,
};
use futures::future::{join, join_all};
use rand::RngExt;
use serde_json::Value as Json;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::oneshot;

/// More orders than this are signed among the heavy tasks.
const LIGHT_ORDERS: usize = 256;
/// So many orders go through the sender's program in one heavy task.
const ORDERS_A_TASK: usize = 2048;

/// A bid, an amendment or a withdrawal.
#[derive(Clone, PartialEq, Eq)]
pub struct Order {
    /// The auction's number in its round.
    pub auction: AuctionId,
    /// The input's index among the program's.
    pub input: u8,
    /// Which of the party's bids for this input it is. An amendment names the same slot again.
    pub slot: u8,
    /// `None` takes a version above any that this party can have used, which is always safe. A
    /// caller that gives versions answers for them: the same order again is a resend, and another
    /// under the same version is equivocation. It may be [`versions::RANGE`] at most, which is
    /// below all that any process chooses. An input that came with a posting has version 0.
    pub version: Option<u64>,
    /// `None` withdraws.
    pub value: Option<Json>,
}

/// One sheet on its way. The client goes on with it whether or not the ticket is kept.
pub struct Ticket {
    /// The sheet that this ticket follows.
    pub sheet: SheetId,
    /// The indexes, among the orders submitted, of those that this sheet carries.
    pub orders: Vec<usize>,
    /// Whether an earlier request had the same [name](RequestName). The sheet is then that one's, with
    /// that one's values.
    pub is_repeat: bool,
    pub(crate) verdict: oneshot::Receiver<Verdict>,
}

impl Ticket {
    /// Waits until the sheet's fate is known.
    pub async fn verdict(self) -> Result<Verdict, Error> {
        self.verdict.await.map_err(|_| Error::Stopped)
    }
}

/// An order as the sender's program has left it. Its version may be still to choose.
struct Draft {
    order: usize,
    bid: Bid,
    needs_version: bool,
    value: Option<String>,
    prepared: Option<PreparedBid>,
}

/// A draft that is ready for a sheet.
struct Row<'a> {
    draft: &'a Draft,
    bid: Bid,
    /// The indexes of those that it carries.
    orders: Vec<usize>,
}

/// What one call of [`Client::submit`] works with.
struct Setting {
    client: Client,
    window: Window,
    epoch: SeedEpoch,
    listing: Listing,
    pad_keys: Arc<PadKeys>,
}

impl Client {
    /// Fetches what it takes to bid in these auctions, so that a later [`Self::submit`] need not.
    /// False if some are not listed yet.
    pub async fn get_ready(&self, round: u64, auctions: &[AuctionId]) -> bool {
        if !auctions.is_empty() {
            self.0.journal.open(round);
        }
        let (epoch, listing) = self.listing(round, auctions).await;
        self.pad_keys(epoch, || self.shards_of_round(round).collect())
            .await;
        auctions.iter().all(|auction| listing.contains_key(auction))
    }

    /// Fetches all that it takes to sign in this window and to choose versions there. After it, a
    /// [`Self::submit`] for auctions that have been seen listed needs no operator, unless
    /// another process of the party has reserved versions since. Under a strict quota that holds for
    /// half of the quota, or for less if other processes have taken stock in this window before.
    pub async fn take_stock(&self, window: Window) {
        let shard = self.intake_shard(window);
        // This waits for the round to open.
        self.listing(window.round, &[]).await;
        let (_, secured) = join(self.get_ready(window.round, &[]), self.stock_up(shard)).await;
        // The disk has failed, which the next bid will tell.
        if secured.is_err() {
            return;
        }
        let of_every_stage = self.shards_of_round(window.round);
        join_all(of_every_stage.map(|shard| self.recover(shard, Patience::Short))).await;
        // A sheet that was taken back may have cost us the range.
        if !self.has_reserved(window) {
            self.secure_range(shard).await.ok();
        }
    }

    /// Whether this process has reserved versions for the window, and has not had to give them up since.
    pub fn has_reserved(&self, window: Window) -> bool {
        self.0.ranges.is_reserved(window)
    }

    /// The shard that takes this party's sheets, reservations and appeals.
    pub fn intake_shard(&self, window: Window) -> Shard {
        self.program().intake_shard(self.party()).in_window(window)
    }

    /// This party's intake shard in each stage of a round.
    pub(crate) fn shards_of_round(&self, round: u64) -> impl Iterator<Item = Shard> {
        let deployment = self.0.welcome.deployment;
        (0..self.program().form.stages).map(move |stage| {
            self.intake_shard(Window {
                deployment,
                round,
                stage,
            })
        })
    }

    /// Runs this party's own program on the orders, and encrypts and signs them in as few sheets as
    /// it can. If any order is bad, none is sent.
    pub async fn submit(&self, window: Window, orders: Vec<Order>) -> Result<Vec<Ticket>, Error> {
        self.submit_named(window, None, orders).await
    }

    /// As [`Self::submit`], but if this folder has had a request of this name in the round, nothing is
    /// signed and the tickets are that one's.
    pub async fn submit_named(
        &self,
        window: Window,
        name: Option<RequestName>,
        orders: Vec<Order>,
    ) -> Result<Vec<Ticket>, Error> {
        check_given_versions(orders.iter().map(|order| order.version))?;
        let subjects = orders.iter().map(|order| {
            let slot = Subject::Slot(order.auction, order.input, order.slot);
            (slot, order.value.is_none())
        });
        let naming = name.map(|name| Naming::new(name, window, subjects));
        if let Some(tickets) = self.repeat(window.round, naming).await? {
            return Ok(tickets);
        }
        self.sign_orders(window, naming, orders).await
    }

    /// As [`Self::submit`], but with any version that a workload may have. It is only for a made-up
    /// party, for which no process ever chooses one: a sheet with a version above [`versions::RANGE`]
    /// can outrank a later one that is saved.
    pub async fn replay(&self, window: Window, orders: Vec<Order>) -> Result<Vec<Ticket>, Error> {
        self.sign_orders(window, None, orders).await
    }

    async fn sign_orders(
        &self,
        window: Window,
        naming: Option<Naming>,
        orders: Vec<Order>,
    ) -> Result<Vec<Ticket>, Error> {
        let shard = self.intake_shard(window);
        let needs_range = |order: &Order| order.version.is_none_or(|it| it > versions::RANGE);
        let chooser = if orders.iter().any(needs_range) {
            Chooser::ThisProcess
        } else {
            Chooser::Caller
        };
        let (epoch, listing) = self.listing_for(window.round, &orders).await;
        let setting = Arc::new(Setting {
            client: self.clone(),
            window,
            epoch,
            listing,
            pad_keys: self.keys_and_range(shard, epoch, chooser).await?,
        });
        let manner = Manner {
            window,
            range_in: chooser.range_in(window),
            naming,
            is_heavy: orders.len() > LIGHT_ORDERS,
        };
        // Most of the work needs no register, so calls may overlap in it.
        let drafts = setting.draft_all(orders).await?;
        let origin = self.recover_to_sign(shard, chooser, |it| it.bids).await;
        let sign = move |register: &mut Register| setting.sign(&drafts, origin, register);
        self.sign_and_send(manner, sign).await
    }

    /// The round's epoch, and those of its auctions that it takes to check these orders.
    async fn listing_for(&self, round: u64, orders: &[Order]) -> (SeedEpoch, Listing) {
        let mut auctions: Vec<_> = orders.iter().map(|order| order.auction).collect();
        auctions.sort_unstable();
        auctions.dedup();
        let (epoch, mut listing) = self.listing(round, &auctions).await;

        let inputs = &self.program().form.inputs;
        let is_of_group = |order: &&Order| {
            let input = inputs.get(usize::from(order.input));
            input.is_some_and(|input| input.of_group) && listing.contains_key(&order.auction)
        };
        // Any earlier auction may be the first of the group. No later one can be, since a listing only grows.
        if let Some(last) = orders.iter().filter(is_of_group).map(|it| it.auction).max() {
            self.search(round, &Interest::All, last).await;
            listing.append(&mut self.known_auctions(round));
        }
        (epoch, listing)
    }
}

impl Setting {
    /// Runs the sender's program on each order, on many threads if there are many.
    async fn draft_all(self: &Arc<Self>, orders: Vec<Order>) -> Result<Vec<Draft>, Error> {
        let count = orders.len();
        let mut numbered = orders.into_iter().enumerate();
        let mut parts = Vec::new();
        if count <= LIGHT_ORDERS {
            parts.push(self.draft_some(numbered.collect()));
        } else {
            let mut tasks = Vec::new();
            while numbered.len() > 0 {
                let setting = self.clone();
                let some = numbered.by_ref().take(ORDERS_A_TASK).collect();
                tasks.push(self.client.0.host.compute(move || setting.draft_some(some)));
            }
            for task in tasks {
                parts.push(task.await);
            }
        }

        let mut drafts = Vec::with_capacity(count);
        let mut complaints = Vec::new();
        for (index, outcome) in parts.into_iter().flatten().enumerate() {
            match outcome {
                Ok(draft) => drafts.push(draft),
                Err(reason) => complaints.push((index, reason)),
            }
        }
        if complaints.is_empty() {
            Ok(drafts)
        } else {
            Err(Error::Orders(complaints))
        }
    }

    fn draft_some(&self, orders: Vec<(usize, Order)>) -> Vec<Result<Draft, String>> {
        let mut random = self.client.0.host.rng();
        orders
            .into_iter()
            .map(|(index, order)| self.draft(index, order, &mut random))
            .collect()
    }

    fn draft(&self, index: usize, order: Order, random: &mut Rng) -> Result<Draft, String> {
        let participant = self.participant(&order)?;
        let Order {
            auction,
            input,
            slot,
            version,
            value,
        } = order;
        let mut prepared = None;
        if let Some(value) = &value {
            let engine = self.client.engine();
            let outcome = engine.prepare(&participant, input.into(), slot, value, &random.random());
            prepared = Some(outcome.map_err(|error| error.to_string())?);
        }
        let bid = Bid {
            auction,
            input,
            slot,
            version: version.unwrap_or(0),
            withdrawn: value.is_none(),
        };
        let value = value.and_then(|value| serde_json::to_string(&value).ok());
        Ok(Draft {
            order: index,
            bid,
            needs_version: version.is_none(),
            value,
            prepared,
        })
    }

    /// `chosen` gives the origin of a sheet whose versions we choose.
    fn sign(
        &self,
        drafts: &[Draft],
        chosen: ChosenOrigin,
        register: &mut Register,
    ) -> Result<Signing, Error> {
        let mut signing = Signing::default();
        // Read while we hold the register, so that nothing in it comes from a later range of ours.
        let floor = self.client.0.ranges.floor(self.window.round);
        let chosen = chosen(self.client.0.ranges.ours(floor));
        let slot_of = |draft: &&Draft| (draft.bid.auction, draft.bid.input, draft.bid.slot);
        let mut drafts = Vec::from_iter(drafts);
        // The sort is stable, so of two orders for one slot the later gets the higher version.
        drafts.sort_by_cached_key(slot_of);

        let mut piles: BTreeMap<usize, Vec<Row>> = BTreeMap::new();
        // The rows for one slot.
        let mut neighbours = Vec::new();
        for of_slot in drafts.chunk_by(|one, other| slot_of(one) == slot_of(other)) {
            for draft in of_slot {
                self.take(draft, floor, &mut neighbours, register, &mut signing)?;
            }
            // Two bids with one slot and version cannot share a sheet, so the second goes on
            // another pile.
            neighbours.sort_by_key(|row| row.bid.version);
            let mut previous = None;
            let mut pile = 0;
            for row in neighbours.drain(..) {
                if previous == Some(row.bid.version) {
                    pile += 1;
                } else {
                    pile = 0;
                }
                previous = Some(row.bid.version);
                piles.entry(pile).or_default().push(row);
            }
        }

        let rows_max = self.rows_max();
        for pile in piles.into_values() {
            for rows in pile.chunks(rows_max) {
                let sheet = Arc::new(self.fill(rows, chosen, &mut register.random));
                let orders = rows.iter().flat_map(|row| &row.orders);
                signing
                    .orders_by_sheet
                    .insert(sheet.id, orders.copied().collect());
                signing.fresh.push(sheet);
            }
        }
        Ok(signing)
    }

    /// How many rows of the heaviest input fill half of the largest sheet that operators take.
    fn rows_max(&self) -> usize {
        let mut heaviest = 0;
        for input in &self.client.program().form.inputs {
            heaviest = heaviest.max(input.plaintext_bytes + input.ciphertext_bytes);
        }
        let row_bytes = heaviest + size_of::<Bid>();
        (SHEET_BYTES_MAX as usize / 2 / row_bytes).max(1)
    }

    /// Adds a row to those for its slot, unless one of them or an earlier sheet says the very
    /// same.
    fn take<'a>(
        &self,
        draft: &'a Draft,
        floor: u64,
        neighbours: &mut Vec<Row<'a>>,
        register: &Register,
        signing: &mut Signing,
    ) -> Result<(), Error> {
        let mut row = Row {
            draft,
            bid: draft.bid,
            orders: vec![draft.order],
        };
        let Bid {
            auction,
            input,
            slot,
            ..
        } = row.bid;
        let earlier = register.versions((self.window, auction, input, slot));
        if draft.needs_version {
            // The highest version counts, and a second bid under a used one would be equivocation.
            // A value that has not changed gets a new version too, or everybody would see that.
            let mut highest = floor;
            for (signed, index) in earlier {
                highest = highest.max(signed.sheet.header.bids[*index].version);
            }
            for other in neighbours.iter() {
                highest = highest.max(other.bid.version);
            }
            let Some(version) = self.client.version_after(highest, floor) else {
                let complaint = (draft.order, "this slot has run out of versions".into());
                return Err(Error::Orders(vec![complaint]));
            };
            row.bid.version = version;
        }

        // The same order again must share the first one's sheet. A new sheet would have a new pad,
        // and so look like another bid under the same version.
        for (signed, index) in earlier {
            if signed.sheet.header.bids[*index] == row.bid && signed.values[*index] == draft.value {
                let orders = signing.orders_by_sheet.entry(signed.id).or_default();
                orders.extend(row.orders);
                return Ok(());
            }
        }
        for other in neighbours.iter_mut() {
            if other.bid == row.bid && other.draft.value == draft.value {
                other.orders.extend(row.orders);
                return Ok(());
            }
        }
        neighbours.push(row);
        Ok(())
    }

    /// This party in the order's auction, or why it may not give that order.
    fn participant(&self, order: &Order) -> Result<Participant<'_>, String> {
        let auction = order.auction;
        let window = self.window;
        let party = self.client.party();
        let Some(parameters) = self.listing.get(&auction) else {
            // Operators forget the listing of a round that is over, so the auction may well have
            // been in it.
            if let Some(calendar) = self.client.known_calendar()
                && calendar.open > window
            {
                return Err(format!("round {} has closed for this input", window.round));
            }
            return Err(format!("round {} has no auction {auction}", window.round));
        };
        let inputs = &self.client.program().form.inputs;
        let Some(input) = inputs.get(usize::from(order.input)) else {
            return Err("the program has no such input".into());
        };
        if input.stage != window.stage {
            return Err("this input belongs to another stage".into());
        }
        if !input.may_come_from(party, parameters) {
            return Err(format!(
                "this party may not give this input in auction {auction}"
            ));
        }
        if input.of_group {
            let known = self
                .listing
                .iter()
                .map(|(number, words)| (*number, &words[..]));
            let first = self
                .client
                .engine()
                .interface()
                .first_of_group(auction, parameters, known);
            if first != auction {
                return Err(format!(
                    "this input belongs to the group, and is sent to its first auction, {first}"
                ));
            }
        }
        if input.slots == 1 && order.slot != 0 {
            return Err("this input has only slot 0".into());
        }
        if u16::from(order.slot) >= input.slots {
            return Err(format!(
                "this input has only slots 0 to {}",
                input.slots - 1
            ));
        }
        Ok(Participant {
            window,
            auction,
            parameters,
            party,
        })
    }

    /// Encrypts and signs the rows as one sheet.
    fn fill(&self, rows: &[Row], chosen: Origin, random: &mut Rng) -> SheetWithValues {
        let mut plaintext = Vec::new();
        let mut secret = Vec::new();
        for prepared in rows.iter().filter_map(|row| row.draft.prepared.as_ref()) {
            plaintext.extend_from_slice(&prepared.clear);
            secret.extend_from_slice(&prepared.sealed);
        }
        let header = Header {
            program: self.client.program().hash,
            epoch: self.epoch,
            shard: self.client.intake_shard(self.window),
            party: self.client.party(),
            salt: random.random(),
            bids: rows.iter().map(|row| row.bid).collect(),
            clear: plaintext.into(),
            postings: Vec::new(),
            terms: Vec::new(),
        };
        let genesis = self.client.roster().genesis();
        // The pad follows from the header, whose salt is fresh, so no two sheets share a pad.
        self.pad_keys.encrypt(&header.digest(genesis), &mut secret);
        let sheet = Sheet::sign(header, secret.into(), genesis, &self.client.0.key);
        let has_chosen = rows.iter().any(|row| row.draft.needs_version);
        SheetWithValues {
            id: sheet.id(genesis),
            sheet,
            origin: if has_chosen { chosen } else { Origin::Given },
            values: rows.iter().map(|row| row.draft.value.clone()).collect(),
        }
    }
}
