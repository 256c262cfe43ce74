//! From orders to signed sheets: rule R1 of `docs/protocol.md`.
//!
//! [`Client::submit`] runs the sender's program on each order, gives it a version, encrypts the
//! secret part under the party's pad, and signs. The sheet is synced, and only then goes to the
//! `submitter`, which sends it and counts its receipts.

use crate::{
    Client, Error, Listing, Verdict,
    journal::{JournalRecord, SheetWithValues},
    posting::SignedPostings,
    spending::Spending,
    submitter::Command,
    terms::SignedTerms,
};
use bulkhead_engine::{Participant, PreparedBid};
use bulkhead_host::Rng;
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{AuctionId, SeedEpoch, Shard, Window};
use bulkhead_protocol::sheet::{Bid, Header, SHEET_BYTES_MAX, Sheet, SheetId};
use rand::RngExt;
use serde_json::Value as Json;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::sync::oneshot;

/// More orders than this are signed among the heavy tasks.
const LIGHT_ORDERS: usize = 256;
/// So many orders go through the sender's program in one heavy task.
const ORDERS_A_TASK: usize = 2048;
/// Enough until the year 2112.
const VERSIONS_A_MICROSECOND: u64 = 1 << 12;
/// About a second's worth.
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
    /// under the same version is equivocation. An input that came with a posting has version 0.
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
    /// For each shard that the operators have been asked about, a version above all from before
    /// this start.
    floors: BTreeMap<Shard, u64>,
    pub postings: SignedPostings,
    pub terms: SignedTerms,
    pub spending: Spending,
}

/// An order that is ready for a sheet.
struct Row {
    bid: Bid,
    value: Option<String>,
    prepared: Option<PreparedBid>,
    orders: Vec<usize>,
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

/// The sheets that carry some orders.
#[derive(Default)]
pub(crate) struct Signing {
    /// Those that the register does not have yet.
    pub fresh: Vec<Arc<SheetWithValues>>,
    pub orders_by_sheet: BTreeMap<SheetId, Vec<usize>>,
}

impl Client {
    /// Fetches what it takes to bid in these auctions, so that a later [`Self::submit`] need not.
    /// False if some are not listed yet.
    pub async fn get_ready(&self, round: u64, auctions: &[AuctionId]) -> bool {
        if !auctions.is_empty() {
            self.0.journal.open(round);
        }
        let (epoch, listing) = self.listing(round, auctions).await;
        self.pad_keys(epoch).await;
        auctions.iter().all(|auction| listing.contains_key(auction))
    }

    /// Fetches all that it takes to sign in this window and to choose versions there. After it, a
    /// [`Self::submit`] for auctions that have been seen listed waits for no operator.
    pub async fn take_stock(&self, window: Window) {
        self.get_ready(window.round, &[]).await;
        self.recover(self.intake_shard(window)).await;
    }

    /// The shard that takes this party's sheets, and whose close is the one that matters to it.
    pub fn intake_shard(&self, window: Window) -> Shard {
        window.shard(self.program().intake_shard(self.party()))
    }

    /// Runs this party's own program on the orders, and encrypts and signs them in as few sheets as
    /// it can. If any order is bad, none is sent.
    pub async fn submit(&self, window: Window, orders: Vec<Order>) -> Result<Vec<Ticket>, Error> {
        let mut auctions: Vec<_> = orders.iter().map(|order| order.auction).collect();
        auctions.sort_unstable();
        auctions.dedup();
        let (epoch, listing) = self.listing(window.round, &auctions).await;
        let pad_keys = self.pad_keys(epoch).await.ok_or(Error::Expired(window))?;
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

        // What an earlier process signed counts against a strict quota too.
        let strict_quota = self.strict_quota(window.round);
        if strict_quota.is_some() || drafts.iter().any(|draft| draft.needs_version) {
            self.recover(self.intake_shard(window)).await;
        }

        let mut register = self.0.register.clone().lock_owned().await;
        let sign = move || {
            let signing = setting.sign(drafts, &mut register)?;
            register
                .spending
                .check_room(window, &signing, strict_quota)?;
            Ok(setting
                .client
                .dispatch(window.round, signing, &mut register))
        };
        if is_light {
            sign()
        } else {
            self.0.host.compute(sign).await
        }
    }

    /// Writes the sheets down, and has them sent once they are durable.
    pub(crate) fn dispatch(
        &self,
        round: u64,
        signing: Signing,
        register: &mut Register,
    ) -> Vec<Ticket> {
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
    /// sheet is with one of any quorum. A cheater may be hiding an unsaved one, to bring it out at
    /// the close. So versions also follow the clock, which puts them above that one; and jump at
    /// random, which keeps them off it if the clock was set back.
    ///
    /// A round that opened after this process started has no sheet of an earlier one, so there it
    /// need not ask.
    pub(crate) async fn recover(&self, shard: Shard) {
        if self.0.register.lock().await.floors.contains_key(&shard) {
            return;
        }
        // The register is not held meanwhile, or a slow operator would hold up bids that need none
        // of this.
        let mut fresh = Vec::new();
        if !self.0.subscription.opened_after_start(shard.window.round) {
            let held = self.0.register.lock().await.sheet_ids(shard.window);
            fresh = self.sheets_at_operators(shard, held).await;
        }

        let mut register = self.0.register.lock().await;
        if register.floors.contains_key(&shard) {
            return;
        }
        if !fresh.is_empty() {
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
            self.dispatch(shard.window.round, recovered, &mut register);
        }
        let highest = register
            .in_window(shard.window)
            .map(|(it, row)| it.sheet.header.bids[*row].version)
            .max();
        let now = self.0.host.wall_clock();
        let by_clock = now.unix_micros.saturating_mul(VERSIONS_A_MICROSECOND);
        let jump = register.random.random_range(1..=JUMP_MAX);
        let floor = highest.unwrap_or(0).max(by_clock).saturating_add(jump);
        register.floors.insert(shard, floor);
    }
}

impl Setting {
    fn shard(&self) -> Shard {
        self.client.intake_shard(self.window)
    }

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
            },
            needs_version: version.is_none(),
        })
    }

    fn sign(&self, mut drafts: Vec<Draft>, register: &mut Register) -> Result<Signing, Error> {
        let mut signing = Signing::default();
        let slot_of = |draft: &Draft| {
            let bid = &draft.row.bid;
            (bid.auction, bid.input, bid.slot)
        };
        // The sort is stable, so of two orders for one slot the later gets the higher version.
        drafts.sort_by_cached_key(slot_of);
        let mut drafts = drafts.into_iter().peekable();

        let mut piles: BTreeMap<usize, Vec<Row>> = BTreeMap::new();
        // The rows for one slot.
        let mut neighbours = Vec::new();
        while let Some(slot_id) = drafts.peek().map(slot_of) {
            while let Some(draft) = drafts.next_if(|draft| slot_of(draft) == slot_id) {
                self.take(draft, &mut neighbours, register, &mut signing)?;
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
        for mut pile in piles.into_values() {
            for rows in pile.chunks_mut(rows_max) {
                let sheet = Arc::new(self.fill(self.shard(), rows, &mut register.random));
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
            let mut highest = register.floors.get(&self.shard()).copied().unwrap_or(0);
            for (signed, index) in earlier {
                highest = highest.max(signed.sheet.header.bids[*index].version);
            }
            for other in neighbours.iter() {
                highest = highest.max(other.bid.version);
            }
            let Some(version) = highest.checked_add(1) else {
                let complaint = (row.orders[0], "this slot has run out of versions".into());
                return Err(Error::Orders(vec![complaint]));
            };
            row.bid.version = version;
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
            // We may know only part of the listing. Operators know all of it, and check this again.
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
    fn fill(&self, shard: Shard, rows: &mut [Row], random: &mut Rng) -> SheetWithValues {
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
            postings: Vec::new(),
            terms: Vec::new(),
        };
        let genesis = self.client.roster().genesis();
        // The pad follows from the header, whose salt is fresh, so no two sheets share a pad.
        self.pad_keys.encrypt(&header.digest(genesis), &mut secret);
        let sheet = Sheet::sign(header, secret.into(), genesis, &self.client.0.key);
        SheetWithValues {
            id: sheet.id(genesis),
            sheet,
            values: rows.iter_mut().map(|row| row.value.take()).collect(),
        }
    }
}

impl Register {
    pub fn new(random: Rng) -> Self {
        Self {
            random,
            signed: BTreeMap::new(),
            floors: BTreeMap::new(),
            postings: SignedPostings::default(),
            terms: SignedTerms::default(),
            spending: Spending::default(),
        }
    }

    /// A version above all that earlier processes can have used in the shard, once it is recovered.
    pub fn floor(&self, shard: Shard) -> u64 {
        self.floors.get(&shard).copied().unwrap_or(0)
    }

    pub fn remember(&mut self, signed: &Arc<SheetWithValues>) {
        self.postings.remember(signed);
        self.terms.remember(signed);
        self.spending.remember(&signed.sheet.header);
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
        let last_slot = self.signed.keys().next_back();
        let with_bids = last_slot.map(|(window, ..)| window.round);
        with_bids.max(self.terms.last_round())
    }

    pub fn forget_before(&mut self, window: Window) {
        self.signed = self.signed.split_off(&(window, 0, 0, 0));
        self.floors = self.floors.split_off(&window.shard(0));
        self.postings.forget_before(window);
        self.terms.forget_before(window);
        self.spending.forget_before(window);
    }

    /// What has been signed in one slot: each sheet, and the row in it.
    fn versions(&self, slot_id: SlotId) -> &[(Arc<SheetWithValues>, usize)] {
        match self.signed.get(&slot_id) {
            Some(versions) => versions,
            None => &[],
        }
    }

    fn sheet_ids(&self, window: Window) -> BTreeSet<SheetId> {
        let with_bids = self.in_window(window).map(|(sheet, _)| sheet.id);
        let with_terms = self.terms.sheets(window).map(|sheet| sheet.id);
        let with_postings = self.postings.sheet_ids(window);
        with_bids.chain(with_terms).chain(with_postings).collect()
    }

    fn in_window(&self, window: Window) -> impl Iterator<Item = &(Arc<SheetWithValues>, usize)> {
        let slot_ids = (window, 0, 0, 0)..=(window, AuctionId::MAX, u8::MAX, u8::MAX);
        self.signed
            .range(slot_ids)
            .flat_map(|(_, versions)| versions)
    }
}
