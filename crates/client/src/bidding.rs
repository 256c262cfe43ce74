//! From orders to signed sheets: rule R1 of `docs/protocol.md`.
//!
//! [`Client::submit`] runs the sender's program on each order, gives it a version, encrypts the
//! secret part under the party's pad, and signs. The sheet is synced, and only then goes to the
//! `submitter`, which sends it and counts its receipts.

use crate::{
    Client, Error, Listing, Verdict,
    journal::{JournalRecord, Origin, SheetWithValues},
    own_sheets::has_opened,
    submitter::Command,
};
use bulkhead_engine::{Participant, PreparedBid};
use bulkhead_host::{Rng, Task};
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{AuctionId, Instant, SeedEpoch, Shard, Window};
use bulkhead_protocol::{
    sheet::{Bid, Header, SHEET_BYTES_MAX, Sheet, SheetId},
    timing,
    versions::{self, VersionRange},
};
use futures::{
    FutureExt,
    future::{Shared, join, join_all},
};
use rand::RngExt;
use serde_json::Value as Json;
use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::sync::oneshot;

/// More orders than this are signed among the heavy tasks.
const LIGHT_ORDERS: usize = 256;
/// So many orders go through the sender's program in one heavy task.
const ORDERS_A_TASK: usize = 2048;
/// How far a version may jump above one that a caller gave.
const JUMP_MAX: u64 = 1 << 32;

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
    /// below all that any process chooses.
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
    verdict: oneshot::Receiver<Verdict>,
}

impl Ticket {
    /// Waits until the sheet's fate is known.
    pub async fn verdict(self) -> Result<Verdict, Error> {
        self.verdict.await.map_err(|_| Error::Stopped)
    }
}

/// A window, an auction, an input, and one of the party's slots for that input.
type SlotId = (Window, AuctionId, u8, u8);

/// All that this party is known to have signed in the rounds that matter.
pub(crate) struct Register {
    random: Rng,
    /// Each version in each slot, with its sheet and its row there.
    signed: BTreeMap<SlotId, Vec<(Arc<SheetWithValues>, usize)>>,
    /// The shards whose sheets have been taken back from the operators, each with the floor that
    /// our range had by then.
    recovered: BTreeMap<Shard, u64>,
    /// The floor of our first range, by the index of the shard.
    first_floors: BTreeMap<u16, u64>,
    /// The last reading that [`Client::recover`] has begun in each shard.
    readings: BTreeMap<Shard, Reading>,
}

/// A taking back of the party's sheets, which goes on whether or not anybody waits for it.
#[derive(Clone)]
struct Reading {
    /// That of our latest range, when it began.
    floor: u64,
    /// No bid waits for it beyond this.
    due: Instant,
    task: Shared<Task>,
}

/// An order that is ready for a sheet.
struct Row {
    bid: Bid,
    value: Option<String>,
    prepared: Option<PreparedBid>,
    orders: Vec<usize>,
    /// That of our range, if we have chosen the version.
    floor: Option<u64>,
}

/// A row whose version may be still to choose.
struct Draft {
    row: Row,
    needs_version: bool,
}

/// What one call of [`Client::submit`] works with.
struct Setting {
    client: Client,
    window: Window,
    epoch: SeedEpoch,
    listing: Listing,
    pad_keys: Arc<PadKeys>,
}

/// How long to wait for a quorum to show the party's sheets.
#[derive(PartialEq)]
enum Patience {
    /// Cheaters may withhold them while an operator is away, and that moves no close.
    Short,
    Endless,
}

/// The sheets that carry some orders.
#[derive(Default)]
struct Signing {
    /// Those that the register does not have yet.
    fresh: Vec<Arc<SheetWithValues>>,
    orders_by_sheet: BTreeMap<SheetId, Vec<usize>>,
}

impl Client {
    /// Fetches what it takes to bid in these auctions, so that a later [`Self::submit`] need not.
    /// False if some are not listed yet.
    pub async fn get_ready(&self, round: u64, auctions: &[AuctionId]) -> bool {
        if !auctions.is_empty() {
            self.0.journal.open(round);
        }
        let (epoch, listing) = self.listing(round, auctions).await;
        let window = Window {
            round,
            ..Window::first(self.0.welcome.deployment)
        };
        let shards = || self.shards_of_round(window).into_iter().collect();
        self.pad_keys(epoch, shards).await;
        auctions.iter().all(|auction| listing.contains_key(auction))
    }

    /// Fetches all that it takes to sign in this window and to choose versions there. After it, a
    /// [`Self::submit`] for auctions that have been seen listed needs no operator, unless
    /// another process of the party has reserved versions since.
    pub async fn take_stock(&self, window: Window) {
        let shards = (0..self.program().shards).map(|index| window.shard(index));
        let shards = shards.collect();
        // This waits for the round to open.
        self.listing(window.round, &[]).await;
        let (_, secured) = join(
            self.get_ready(window.round, &[]),
            self.secure_ranges(&shards),
        )
        .await;
        // The disk has failed, which the next bid will tell.
        if secured.is_err() {
            return;
        }
        let of_every_stage = self.shards_of_round(window).into_iter();
        join_all(of_every_stage.map(|shard| self.recover(shard, Patience::Short))).await;
        // A sheet that was taken back may have cost us a range.
        for shard in shards {
            if !self.0.ranges.is_reserved(shard) {
                self.secure_range(shard).await.ok();
            }
        }
    }

    /// Whether this process has reserved versions for every shard of the window, and has not had to
    /// give any up since.
    pub fn has_reserved(&self, window: Window) -> bool {
        (0..self.program().shards).all(|index| self.0.ranges.is_reserved(window.shard(index)))
    }

    /// Runs this party's own program on the orders, and encrypts and signs them in as few sheets as
    /// it can. If any order is bad, none is sent.
    pub async fn submit(&self, window: Window, orders: Vec<Order>) -> Result<Vec<Ticket>, Error> {
        let mut complaints = Vec::new();
        for (index, order) in orders.iter().enumerate() {
            // While its sheet was on the way or hidden, a later process could not know to go above it.
            if order.version > Some(versions::RANGE) {
                let reason = format!("a given version may be {} at most", versions::RANGE);
                complaints.push((index, reason));
            }
        }
        if !complaints.is_empty() {
            return Err(Error::Orders(complaints));
        }
        self.replay(window, orders).await
    }

    /// As [`Self::submit`], but with any version that a workload may have. It is only for a made-up
    /// party, for which no process ever chooses one: a sheet with a version above [`versions::RANGE`]
    /// can outrank a later one that is saved.
    pub async fn replay(&self, window: Window, orders: Vec<Order>) -> Result<Vec<Ticket>, Error> {
        let mut auctions: Vec<_> = orders.iter().map(|order| order.auction).collect();
        auctions.sort_unstable();
        auctions.dedup();
        let needs_range = |order: &&Order| order.version.is_none_or(|it| it > versions::RANGE);
        let shards: BTreeSet<Shard> = orders
            .iter()
            .filter(needs_range)
            .map(|order| window.shard(self.program().shard_of(order.auction)))
            .collect();
        let (epoch, listing) = self.listing(window.round, &auctions).await;
        let shard_of = |auction: &AuctionId| window.shard(self.program().shard_of(*auction));
        let pad_keys = self.pad_keys(epoch, || auctions.iter().map(shard_of).collect());
        let (pad_keys, secured) = join(pad_keys, self.secure_ranges(&shards)).await;
        secured?;
        let pad_keys = pad_keys.ok_or(Error::Expired(window))?;
        let setting = Arc::new(Setting {
            client: self.clone(),
            window,
            epoch,
            listing,
            pad_keys,
        });
        let is_light = orders.len() <= LIGHT_ORDERS;
        // Most of the work needs no register, so calls may overlap in it.
        let drafts = setting.draft_all(orders).await?;

        let recover = |shard: &Shard| self.recover(*shard, Patience::Short);
        let has_read = join_all(shards.iter().map(recover)).await;
        let origin = if has_read.contains(&false) {
            Origin::ChosenUnread
        } else {
            Origin::Chosen
        };

        let mut register = self.0.register.clone().lock_owned().await;
        // A sheet that was taken back may have cost us a range.
        while !shards.iter().all(|shard| self.0.ranges.is_reserved(*shard)) {
            drop(register);
            self.secure_ranges(&shards).await?;
            register = self.0.register.clone().lock_owned().await;
        }
        let sign = move || {
            let signing = setting.sign(drafts, origin, &mut register)?;
            Ok(setting.client.post(window.round, signing, &mut register))
        };
        if is_light {
            sign()
        } else {
            self.0.host.compute(sign).await
        }
    }

    async fn secure_ranges(&self, shards: &BTreeSet<Shard>) -> Result<(), Error> {
        let outcomes = join_all(shards.iter().map(|shard| self.secure_range(*shard))).await;
        outcomes.into_iter().collect()
    }

    /// Writes the sheets down, and has them sent once they are durable.
    fn post(&self, round: u64, signing: Signing, register: &mut Register) -> Vec<Ticket> {
        let Signing {
            fresh,
            orders_by_sheet,
        } = signing;
        for sheet in &fresh {
            self.0.subscription.note_sheet(round);
            self.0
                .journal
                .append(round, JournalRecord::Sheet(sheet.clone()));
        }
        let mut commands = vec![Command::Post(fresh.clone())];
        let mut tickets = Vec::new();
        for (sheet, orders) in orders_by_sheet {
            let (waiter, verdict) = oneshot::channel();
            commands.push(Command::Await(sheet, waiter));
            tickets.push(Ticket {
                sheet,
                orders,
                verdict,
            });
        }
        let submitter = self.0.submitter.clone();
        let send = move || {
            for command in commands {
                submitter.send(command).ok();
            }
        };
        // If a sheet left before it was durable, a crash could make us sign another under the same
        // version, which is equivocation.
        self.0.journal.after_sync(send);
        // The disk can work meanwhile. No other sheet is signed before this is done, since we hold
        // the register.
        for sheet in &fresh {
            register.remember(sheet);
        }
        tickets
    }

    /// No process can know that its disk is current, so before it first chooses a version in a
    /// shard it takes back the sheets that the operators hold under its own signature. Every saved
    /// sheet is with one of any quorum. So it can show them, and knows of versions that a caller
    /// gave. It does so again after another process has reserved. False if it lacks them still.
    async fn recover(&self, shard: Shard, patience: Patience) -> bool {
        let floor = self.0.ranges.floor(shard);
        let mut register = self.0.register.lock().await;
        if floor > 0 {
            register.first_floors.entry(shard.index).or_insert(floor);
        }
        if self.has_all_sheets(shard, &register) {
            return true;
        }
        // On a slow line, a reading for each call would leave no room for the bids.
        let under_way = register.readings.get(&shard).filter(|reading| {
            reading.floor == self.latest_floor(shard)
                && reading.task.clone().now_or_never().is_none()
        });
        let is_joined = under_way.is_some();
        let reading = under_way
            .cloned()
            .unwrap_or_else(|| self.begin_reading(shard, register.sheet_ids(shard.window)));
        register.readings.insert(shard, reading.clone());
        // The register is not held meanwhile, or a slow operator would hold up bids that need none
        // of this.
        drop(register);
        let due = match patience {
            Patience::Short => reading.due,
            Patience::Endless => Instant::NEVER,
        };
        tokio::select! {
            biased;
            () = reading.task => {}
            () = self.0.host.sleep_until(due) => return false,
        }
        // One that began before this call may be older than another process's range.
        !is_joined || self.has_all_sheets(shard, &*self.0.register.lock().await)
    }

    fn begin_reading(&self, shard: Shard, known: BTreeSet<SheetId>) -> Reading {
        let floor = self.latest_floor(shard);
        let own_sheets = self.0.own_sheets.clone();
        // Operators that withhold the sheets must not keep a dropped client running.
        let client = Arc::downgrade(&self.0);
        let read = async move {
            let fresh = own_sheets.at_operators(shard, known).await;
            if let Some(client) = client.upgrade() {
                Self(client).take_in(shard, floor, fresh).await;
            }
        };
        Reading {
            floor,
            due: self.0.host.now() + self.0.rpc.timeout(timing::HEDGE),
            task: self.0.host.spawn(read).shared(),
        }
    }

    fn latest_floor(&self, shard: Shard) -> u64 {
        // The first round is served by every range.
        let first = Window::first(shard.window.deployment);
        self.0.ranges.floor(first.shard(shard.index))
    }

    /// Takes back what [`Self::take_stock`] has not waited for.
    pub(crate) async fn recover_round(&self, window: Window) {
        let shards = self.shards_of_round(window).into_iter();
        join_all(shards.map(|shard| self.recover(shard, Patience::Endless))).await;
    }

    /// Takes back what this folder lacks of a round, so that [`Self::sheets`] has the sheets of the
    /// party's earlier and other processes too. It always asks, since this process may have missed
    /// every sign of another. Once a round is published, that gives every sheet that has counted.
    pub async fn catch_up(&self, round: u64) -> Result<(), Error> {
        let calendar = self.0.subscription.until(|_| true).await;
        // A retirement is final, and comes before the round would have opened.
        if calendar.retired_before(round).is_some() {
            return Ok(());
        }
        // The register has nothing of a round that is marked as read.
        let sheets = self.sheets(round).await?;
        let known: BTreeSet<_> = sheets.iter().map(|it| it.sheet.id).collect();
        let shards = self.shards_of_round(Window {
            round,
            ..calendar.open
        });
        let take_back = |shard| self.take_back(shard, known.clone());
        let taking_back = join_all(shards.into_iter().map(take_back));
        if has_opened(&calendar, round) {
            taking_back.await;
        } else {
            // Our calendar may be old. Operators show no sheets of a round that has not opened, so
            // they are asked both things.
            let open = calendar.open.shard(0);
            tokio::select! {
                biased;
                _ = taking_back => {}
                () = self.0.own_sheets.until_shown_unopened(round, open) => {}
            }
        }
        // They are followed only once they are durable.
        self.flush().await
    }

    /// Every shard of every stage of this window's round.
    fn shards_of_round(&self, window: Window) -> Vec<Shard> {
        let mut shards = Vec::new();
        for stage in 0..self.program().form.stages {
            let window = Window { stage, ..window };
            shards.extend((0..self.program().shards).map(|index| window.shard(index)));
        }
        shards
    }

    /// Whether no other process is known to have been able to sign since we last asked.
    fn has_all_sheets(&self, shard: Shard, register: &Register) -> bool {
        let mut floor = register.recovered.get(&shard);
        // A round that opened after this process started has no sheet of an earlier one.
        if floor.is_none() && self.0.subscription.opened_after_start(shard.window.round) {
            floor = register.first_floors.get(&shard.index);
        }
        floor.is_some_and(|floor| !self.is_outbid(shard, *floor))
    }

    /// Journals and follows the sheets that the operators hold, other than those that are `known`.
    async fn take_back(&self, shard: Shard, known: BTreeSet<SheetId>) {
        let floor_before = self.latest_floor(shard);
        let fresh = self.0.own_sheets.at_operators(shard, known).await;
        self.take_in(shard, floor_before, fresh).await;
    }

    /// Records a reading that began when our latest range had this floor.
    ///
    /// If a sheet has a version above our range, we give that range up. The next is above all that had
    /// been reserved by now, so a version that is above that one too belongs to no range.
    async fn take_in(&self, shard: Shard, floor_before: u64, mut fresh: Vec<Arc<SheetWithValues>>) {
        let ranges = &self.0.ranges;
        let bids = fresh.iter().flat_map(|it| &it.sheet.header.bids);
        let highest = bids.map(|bid| bid.version).max().unwrap_or(0);
        let is_above = |floor| highest.saturating_sub(floor) > versions::RANGE;
        if is_above(ranges.floor(shard)) {
            // One that is under way may be older than these sheets.
            ranges.finish_reserving(shard.index).await;
        }

        let mut register = self.0.register.lock().await;
        // A reading that began later may have ended before this one.
        let recovered = register.recovered.entry(shard).or_default();
        *recovered = floor_before.max(*recovered);
        if fresh.is_empty() {
            return;
        }
        let floor = ranges.floor(shard);
        if is_above(floor) {
            ranges.give_up(shard.index, floor);
        }
        let held = register.sheet_ids(shard.window);
        // Some may have been signed by this very process, while it was asking.
        fresh.retain(|sheet| !held.contains(&sheet.id));
        for _ in &fresh {
            tracing::info!(path = "sheet-recovered", %shard, "took back a sheet that the disk lacked");
        }
        let recovered = Signing {
            fresh,
            orders_by_sheet: BTreeMap::new(),
        };
        self.post(shard.window.round, recovered, &mut register);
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
            row: Row {
                bid,
                value,
                prepared,
                orders: vec![index],
                floor: None,
            },
            needs_version: version.is_none(),
        })
    }

    /// `origin` is that of a sheet whose versions we choose.
    fn sign(
        &self,
        mut drafts: Vec<Draft>,
        origin: fn(VersionRange) -> Origin,
        register: &mut Register,
    ) -> Result<Signing, Error> {
        let mut signing = Signing::default();
        // Read while we hold the register, so that nothing in it comes from a later range of ours.
        let floors = self.client.0.ranges.floors(self.window.round);
        let slot_of = |draft: &Draft| {
            let bid = &draft.row.bid;
            (bid.auction, bid.input, bid.slot)
        };
        // The sort is stable, so of two orders for one slot the later gets the higher version.
        drafts.sort_by_cached_key(slot_of);
        let mut drafts = drafts.into_iter().peekable();

        // By shard, and by the number of the pile there.
        let mut piles: BTreeMap<(u16, usize), Vec<Row>> = BTreeMap::new();
        // The rows for one slot.
        let mut neighbours = Vec::new();
        while let Some(slot_id) = drafts.peek().map(slot_of) {
            while let Some(draft) = drafts.next_if(|draft| slot_of(draft) == slot_id) {
                self.take(draft, &floors, &mut neighbours, register, &mut signing)?;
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
                let shard = self.client.program().shard_of(row.bid.auction);
                piles.entry((shard, pile)).or_default().push(row);
            }
        }

        let rows_max = self.rows_max();
        for ((shard, _), mut pile) in piles {
            for rows in pile.chunks_mut(rows_max) {
                let sheet = Arc::new(self.fill(
                    self.window.shard(shard),
                    rows,
                    origin,
                    &mut register.random,
                ));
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
    fn take(
        &self,
        draft: Draft,
        floors: &BTreeMap<u16, u64>,
        neighbours: &mut Vec<Row>,
        register: &Register,
        signing: &mut Signing,
    ) -> Result<(), Error> {
        let Draft {
            mut row,
            needs_version,
        } = draft;
        let Bid {
            auction,
            input,
            slot,
            ..
        } = row.bid;
        let earlier = register.versions((self.window, auction, input, slot));
        if needs_version {
            // The highest version counts, and a second bid under a used one would be equivocation.
            // A value that has not changed gets a new version too, or everybody would see that.
            let floor = floors[&self.client.program().shard_of(auction)];
            let mut highest = floor;
            for (signed, index) in earlier {
                highest = highest.max(signed.sheet.header.bids[*index].version);
            }
            for other in neighbours.iter() {
                highest = highest.max(other.bid.version);
            }
            let Some(version) = self.version_after(highest, floor) else {
                let complaint = (row.orders[0], "this slot has run out of versions".into());
                return Err(Error::Orders(vec![complaint]));
            };
            row.bid.version = version;
            row.floor = Some(floor);
        }

        // The same order again must share the first one's sheet. A new sheet would have a new pad,
        // and so look like another bid under the same version.
        for (signed, index) in earlier {
            if signed.sheet.header.bids[*index] == row.bid && signed.values[*index] == row.value {
                let orders = signing.orders_by_sheet.entry(signed.id).or_default();
                orders.extend(row.orders);
                return Ok(());
            }
        }
        for other in neighbours.iter_mut() {
            if other.bid == row.bid && other.value == row.value {
                other.orders.extend(row.orders);
                return Ok(());
            }
        }
        neighbours.push(row);
        Ok(())
    }

    /// The next version in a slot whose highest is at least the floor of our range.
    fn version_after(&self, highest: u64, floor: u64) -> Option<u64> {
        match (highest - floor).cmp(&versions::RANGE) {
            Ordering::Less => highest.checked_add(1),
            // What follows is the range of the next process.
            Ordering::Equal => None,
            // A caller gave this version, and no range covers it: see `take_in`. An earlier
            // process may have gone on from it too, in a sheet that a cheater hides, and the jump
            // keeps us off that one.
            Ordering::Greater => {
                highest.checked_add(self.client.0.host.rng().random_range(1..=JUMP_MAX))
            }
        }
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
    fn fill(
        &self,
        shard: Shard,
        rows: &mut [Row],
        origin: fn(VersionRange) -> Origin,
        random: &mut Rng,
    ) -> SheetWithValues {
        let mut plaintext = Vec::new();
        let mut secret = Vec::new();
        for prepared in rows.iter().filter_map(|row| row.prepared.as_ref()) {
            plaintext.extend_from_slice(&prepared.clear);
            secret.extend_from_slice(&prepared.sealed);
        }
        let header = Header {
            program: self.client.program().hash,
            epoch: self.epoch,
            shard,
            party: self.client.party(),
            salt: random.random(),
            bids: rows.iter().map(|row| row.bid).collect(),
            clear: plaintext.into(),
        };
        let genesis = self.client.roster().genesis();
        // The pad follows from the header, whose salt is fresh, so no two sheets share a pad.
        self.pad_keys.encrypt(&header.digest(genesis), &mut secret);
        let sheet = Sheet::sign(header, secret.into(), genesis, &self.client.0.key);
        let floor = rows.iter().find_map(|row| row.floor);
        let range = floor.map(|floor| self.client.0.ranges.ours(floor));
        SheetWithValues {
            id: sheet.id(genesis),
            sheet,
            origin: range.map_or(Origin::Given, origin),
            values: rows.iter_mut().map(|row| row.value.take()).collect(),
        }
    }
}

impl Register {
    pub fn new(random: Rng) -> Self {
        Self {
            random,
            signed: BTreeMap::new(),
            recovered: BTreeMap::new(),
            first_floors: BTreeMap::new(),
            readings: BTreeMap::new(),
        }
    }

    pub fn remember(&mut self, signed: &Arc<SheetWithValues>) {
        let Header { shard, bids, .. } = &signed.sheet.header;
        for (row, bid) in bids.iter().enumerate() {
            let slot_id = (shard.window, bid.auction, bid.input, bid.slot);
            self.signed
                .entry(slot_id)
                .or_insert_with(|| Vec::with_capacity(1))
                .push((signed.clone(), row));
        }
    }

    pub fn last_round(&self) -> Option<u64> {
        let ((window, ..), _) = self.signed.last_key_value()?;
        Some(window.round)
    }

    pub fn forget_before(&mut self, window: Window) {
        self.signed = self.signed.split_off(&(window, 0, 0, 0));
        self.recovered = self.recovered.split_off(&window.shard(0));
        self.readings = self.readings.split_off(&window.shard(0));
    }

    /// What has been signed in one slot: each sheet, and the row in it.
    fn versions(&self, slot_id: SlotId) -> &[(Arc<SheetWithValues>, usize)] {
        match self.signed.get(&slot_id) {
            Some(versions) => versions,
            None => &[],
        }
    }

    fn sheet_ids(&self, window: Window) -> BTreeSet<SheetId> {
        self.in_window(window).map(|(sheet, _)| sheet.id).collect()
    }

    fn in_window(&self, window: Window) -> impl Iterator<Item = &(Arc<SheetWithValues>, usize)> {
        let slot_ids = (window, 0, 0, 0)..=(window, AuctionId::MAX, u8::MAX, u8::MAX);
        self.signed
            .range(slot_ids)
            .flat_map(|(_, versions)| versions)
    }
}
