//! The bids in one shard's auctions, as shares and by auction, built up while they arrive.
//!
//! Turning a ciphertext into shares sends nothing and so releases nothing, and need not wait for
//! the log. What is left for the agreed set is to skip the few fragments that are not in it, and to
//! copy out the bids that stand.
//!
//! Shares take several times the room of the ciphertext. So whenever the table is full, it goes to
//! a scratch file, and each batch reads its own auctions back when its turn comes (`lines`).
//!
//! How auctions fall into streams and batches picks the mask of every gate. It follows from the
//! agreed set alone (`dealing`), and never from the order in which this operator happened to get its
//! pages.

mod dealing;
mod lines;
#[cfg(test)]
mod tests;

use crate::{
    shard::clearing::shuffle::Page,
    wire::{Manifest, StreamId},
};
use bulkhead_engine::{Auction, Batch, Bids};
use bulkhead_host::{DiskError, Host, Spool};
use bulkhead_mpc_core::{PadCache, PadStart, Rows};
use bulkhead_primitives::{AuctionId, Party, Window};
use bulkhead_protocol::{
    bars::Bars,
    input_schema::{InputSchema, InputSpec},
    motion::Program,
    resting::{RESTING_VERSION, RestingRow},
    shards::Sharding,
    sheet::Bid,
    shuffle::{Fragment, Participation, ParticipationBuilder},
    standing::{BidEntry, Stands, resolve_in},
};
use dealing::{BYTES_A_WEIGHT, batch_weight, crowded, weight};
use lines::{BidRows, Source};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    ops::RangeInclusive,
    sync::Arc,
};
use tokio::sync::oneshot;

/// A list that an earlier stage handed on is taken to have a row for so many bytes of the carry.
const CARRY_BYTES_A_LINE: usize = 4;

pub struct Table {
    sharer: Sharer,
    /// By the auction's index in the shard.
    auctions: Vec<BidRows>,
    pages: Vec<TakenPage>,
    /// How many fragments those pages have.
    fragments: usize,
    /// How many rows rest from earlier rounds. They count as a fragment each, and in no party's quota.
    resting: usize,
    /// How many lines each party has. Every intake shard's sheets may have a fragment here, far more
    /// than this shard's capacity in sheets, so nothing but one flag is ever kept for each.
    parties: BTreeMap<Party, u64>,
    /// How many lines are in memory, and how many of those are known to be in order.
    lines: usize,
    sorted_lines: usize,
    /// Of the lines that are in memory.
    used_bytes: u64,
    room_bytes: u64,
    overflow: Spool,
    /// For each input, withdrawals aside.
    bids: Vec<usize>,
    shares: Rows,
    /// Each with the stream that says so.
    overdrawn: Vec<(StreamId, Party)>,
}

struct TakenPage {
    page: Page,
    /// The index of its first fragment among all that the table has.
    first: usize,
    /// The numbers, in its stream, of the first sheet and the last.
    sheets: RangeInclusive<u32>,
}

/// A table that has every bid of the agreed sets, and knows which of its fragments those are.
pub struct AgreedTable {
    sharer: Sharer,
    auctions: Vec<BidRows>,
    /// For each auction, how many of its lines count.
    lines: Vec<usize>,
    resting: usize,
    /// How many lines that count each party has.
    parties: BTreeMap<Party, u64>,
    overdrawn: BTreeSet<Party>,
    counted: Counted,
}

/// The fragments that count.
#[derive(Clone)]
pub struct Counted {
    pages: Arc<[TakenPage]>,
    /// For each fragment that the table has.
    counts: Arc<[bool]>,
    bars: Arc<Bars>,
}

/// Turns fragments into lines.
#[derive(Clone)]
struct Sharer {
    schema: Arc<InputSchema>,
    shards: u32,
    pads: Arc<PadCache>,
}

/// The auctions of one batch, before their bids are resolved.
pub struct UnresolvedBatch {
    sharer: Sharer,
    /// For each fragment that we hold, whether it is in the agreed set; `None` if all are.
    counts: Option<Arc<[bool]>>,
    /// None of their bids stands.
    overdrawn: BTreeSet<Party>,
    bars: Arc<Bars>,
    auctions: Vec<Auction>,
    lines: Vec<BidRows>,
    /// Of any one auction, or with groups of all.
    pub most_lines: u64,
    /// What its batch is estimated to take.
    pub estimated_bytes: u64,
}

/// A copy of some auctions as they stand, about as many as one stream will get.
pub struct Sample {
    pub lot: UnresolvedBatch,
    pub bids: u64,
    /// Of the whole shard.
    pub all_bids: u64,
    /// The crowded auctions, if those are to have a stream of their own. The `lot` has none of them.
    pub crowd: Option<UnresolvedBatch>,
}

/// Asks for a [`Sample`]. Different offsets give different auctions.
pub struct SampleRequest {
    pub offset: usize,
    pub answer: oneshot::Sender<Option<Sample>>,
}

impl Sharer {
    /// With groups, the places of other shards' auctions stay empty.
    fn place_of(&self, auction: AuctionId) -> usize {
        (auction / self.shards) as usize
    }

    bulkhead_circuit::added! {
        fn pads_on(&self, fragment: &Fragment) -> Arc<bulkhead_mpc_core::PadShares> {
            match fragment.later_key(&self.schema) {
                Some(key) => self.pads.of_later_key(fragment.party, *key),
                None => self.pads.of(fragment.party),
            }
        }
    }

    /// `shares` is scratch space.
    fn add(&self, index: u32, fragment: &Fragment, auctions: &mut [BidRows], shares: &mut Rows) {
        let party = fragment.party;
        let mut rest = &fragment.ciphertext[..];
        let parts = fragment.rows.iter().map(|row| {
            let (_, ciphertext_bytes) = self.schema.sizes_of(&row.bid);
            let (part, later) = rest.split_at(ciphertext_bytes);
            rest = later;
            (row.offset as usize, part)
        });
        shares.clear();
        bulkhead_circuit::changed!(
            bulkhead_protocol::later_key::circuits_for(fragment.later_key(&self.schema)),
            self.pads_on(fragment)
                .share_parts(PadStart::of(&fragment.header), parts, shares),
            self.pads
                .of(party)
                .share_parts(PadStart::of(&fragment.header), parts, shares)
        );

        let mut plaintext_start = 0;
        let mut shares_start = 0;
        for row in &fragment.rows {
            let (plaintext_bytes, ciphertext_bytes) = self.schema.sizes_of(&row.bid);
            let BidRows { lines, rows, .. } = &mut auctions[self.place_of(row.bid.auction)];
            let Bid {
                input,
                slot,
                version,
                withdrawn,
                ..
            } = row.bid;
            let content = Source {
                fragment: index,
                row: rows.len(),
            };
            lines.push(BidEntry {
                party,
                input,
                slot,
                version,
                withdrawn,
                content,
            });
            rows.extend_from_slice(&fragment.plaintext[plaintext_start..][..plaintext_bytes]);
            for plane in &shares.planes {
                rows.extend_from_slice(&plane[shares_start..][..ciphertext_bytes]);
            }
            plaintext_start += plaintext_bytes;
            shares_start += ciphertext_bytes;
        }
    }
}

impl Table {
    /// Lines go to `overflow` whenever they take more than `room_bytes`.
    pub fn new(
        program: &Program,
        sharding: Sharding,
        pads: Arc<PadCache>,
        room_bytes: u64,
        overflow: Spool,
    ) -> Self {
        Self {
            sharer: Sharer {
                schema: Arc::new(program.form.clone()),
                shards: sharding.even_parts().into(),
                pads,
            },
            auctions: Vec::new(),
            pages: Vec::new(),
            fragments: 0,
            resting: 0,
            parties: BTreeMap::new(),
            lines: 0,
            sorted_lines: 0,
            used_bytes: 0,
            room_bytes,
            overflow,
            bids: vec![0; program.form.inputs.len()],
            shares: Rows::default(),
            overdrawn: Vec::new(),
        }
    }

    /// How many bids have come for each input, counting those that were later replaced.
    pub fn bids(&self) -> &Vec<usize> {
        &self.bids
    }

    pub fn bids_by_party(&self) -> &BTreeMap<Party, u64> {
        &self.parties
    }

    /// Each page must be added only once.
    pub fn add(&mut self, page: Page) -> Result<(), DiskError> {
        let fragments = page.fragments()?;
        let (Some(first), Some(last)) = (fragments.first(), fragments.last()) else {
            return Ok(());
        };
        let overdrawn = fragments.iter().filter(|it| it.is_overdrawn);
        self.overdrawn
            .extend(overdrawn.map(|it| (page.stream, it.party)));
        self.pages.push(TakenPage {
            page,
            first: self.fragments,
            sheets: first.sheet..=last.sheet,
        });
        for fragment in &fragments {
            self.add_fragment(fragment);
        }
        Ok(())
    }

    fn add_fragment(&mut self, fragment: &Fragment) {
        for row in &fragment.rows {
            if !row.bid.withdrawn {
                self.bids[usize::from(row.bid.input)] += 1;
            }
            let index = self.sharer.place_of(row.bid.auction);
            if index >= self.auctions.len() {
                self.auctions.resize_with(index + 1, BidRows::default);
            }
        }
        let index = self.fragments as u32;
        self.fragments += 1;
        *self.parties.entry(fragment.party).or_default() += bids_in(fragment);
        self.sharer
            .add(index, fragment, &mut self.auctions, &mut self.shares);

        let bytes = fragment.plaintext.len() + 3 * fragment.ciphertext.len();
        self.note_lines(fragment.rows.len(), bytes);
    }

    /// Adds a row that counts whatever is agreed, with our shares of its secret part.
    pub fn add_resting(&mut self, auction: AuctionId, row: &RestingRow, shares: &Rows) {
        let place = self.sharer.place_of(auction);
        if place >= self.auctions.len() {
            self.auctions.resize_with(place + 1, BidRows::default);
        }
        let BidRows { lines, rows, .. } = &mut self.auctions[place];
        lines.push(BidEntry {
            party: row.party,
            input: row.input,
            slot: row.slot,
            version: RESTING_VERSION,
            withdrawn: false,
            content: Source {
                fragment: self.fragments as u32,
                row: rows.len(),
            },
        });
        rows.extend_from_slice(&row.plaintext);
        for plane in &shares.planes {
            rows.extend_from_slice(plane);
        }
        self.fragments += 1;
        self.resting += 1;
        self.bids[usize::from(row.input)] += 1;
        self.note_lines(1, row.plaintext.len() + 3 * shares.bytes());
    }

    /// Spills the table if these new lines, whose rows take so many bytes, have filled it.
    fn note_lines(&mut self, lines: usize, row_bytes: usize) {
        self.lines += lines;
        self.used_bytes += (lines * size_of::<BidEntry<Source>>() + row_bytes) as u64;
        if self.used_bytes > self.room_bytes {
            for lines in &mut self.auctions {
                lines.spill(&self.sharer.schema.inputs, &self.overflow);
            }
            self.lines = 0;
            self.sorted_lines = 0;
            self.used_bytes = 0;
        }
    }

    /// Whether the table has grown by a third since it was in order. Tidying only then costs a few
    /// passes in all.
    pub fn is_messy(&self) -> bool {
        3 * self.lines > 4 * self.sorted_lines
    }

    /// Puts one more auction in order ahead of time. Returns where to go on, or `None` if all are
    /// in order.
    pub fn tidy(&mut self, from: usize) -> Option<usize> {
        let index = (from..self.auctions.len()).find(|&index| !self.auctions[index].is_sorted())?;
        let auction = &mut self.auctions[index];
        self.sorted_lines += auction.lines.len() - auction.sorted;
        auction.sort();
        Some(index + 1)
    }

    /// One in every so many of the shard's auctions, but no more than a batch. `None` if none of
    /// those has a bid.
    pub fn sample(
        &self,
        auctions: Vec<Auction>,
        overdrawn: BTreeSet<Party>,
        streams: usize,
        offset: usize,
        batch_bytes: u64,
        bytes_a_bid: impl Fn(u64) -> u64,
    ) -> Option<Sample> {
        let has_groups = self.sharer.schema.group_key.is_some();
        let stride = streams.min(auctions.len()).max(1);
        let empty_lot = || UnresolvedBatch {
            sharer: self.sharer.clone(),
            counts: None,
            bars: Arc::default(),
            overdrawn: overdrawn.clone(),
            auctions: Vec::new(),
            lines: Vec::new(),
            most_lines: 0,
            estimated_bytes: 0,
        };
        let with_lines = |auction: Auction| {
            let lines = self.auctions.get(self.sharer.place_of(auction.number))?;
            Some((auction, lines))
        };
        let auctions: Vec<_> = auctions.into_iter().filter_map(with_lines).collect();
        let batch_weight = batch_weight(batch_bytes);
        let weights: Vec<_> = auctions
            .iter()
            .map(|(_, lines)| weight(lines.lines.len(), batch_weight, &bytes_a_bid))
            .collect();
        let crowded = crowded(&weights, streams, batch_weight);

        let mut lot = empty_lot();
        let mut crowd = None;
        let mut room = batch_weight;
        for (place, ((auction, lines), weight)) in auctions.into_iter().zip(weights).enumerate() {
            let taker = if crowded.contains(&place) {
                crowd.get_or_insert_with(empty_lot)
            // A round with groups is one batch, however large.
            } else if place % stride == offset % stride && (weight < room || has_groups) {
                room = room.saturating_sub(weight);
                &mut lot
            } else {
                continue;
            };
            taker.auctions.push(auction);
            taker.lines.push(lines.in_memory());
        }
        let bids = lot.lines.iter().map(|lines| lines.lines.len() as u64).sum();
        let all_bids = self.bids.iter().sum::<usize>() as u64;
        (bids > 0).then_some(Sample {
            lot,
            bids,
            all_bids,
            crowd,
        })
    }

    /// Strikes out the sheets that these manifests leave out, and all of any other stream.
    pub fn settle(self, manifests: &[Manifest]) -> Result<AgreedTable, DiskError> {
        let left_out: BTreeMap<StreamId, &[u32]> = manifests
            .iter()
            .map(|manifest| (manifest.stream, &manifest.left_out[..]))
            .collect();
        let mut counts = vec![true; self.fragments];
        let mut parties = self.parties;
        // Only the lines that count may weigh: the rest differs from one operator to the next.
        let mut lines: Vec<_> = self.auctions.iter().map(BidRows::count).collect();
        for taken in &self.pages {
            let left_out = left_out.get(&taken.page.stream);
            if left_out.is_some_and(|left_out| !has_any(left_out, &taken.sheets)) {
                continue;
            }
            for (index, fragment) in (taken.first..).zip(taken.page.fragments()?) {
                if left_out.is_some_and(|it| it.binary_search(&fragment.sheet).is_err()) {
                    continue;
                }
                counts[index] = false;
                *parties.entry(fragment.party).or_default() -= bids_in(&fragment);
                for row in &fragment.rows {
                    lines[self.sharer.place_of(row.bid.auction)] -= 1;
                }
            }
        }
        let overdrawn = self
            .overdrawn
            .into_iter()
            .filter(|(stream, _)| left_out.contains_key(stream));
        Ok(AgreedTable {
            overdrawn: overdrawn.map(|(_, party)| party).collect(),
            sharer: self.sharer,
            auctions: self.auctions,
            lines,
            resting: self.resting,
            parties,
            counted: Counted {
                pages: self.pages.into(),
                counts: counts.into(),
                bars: Arc::default(),
            },
        })
    }
}

/// Whether any of these rising numbers is in the range.
fn has_any(numbers: &[u32], range: &RangeInclusive<u32>) -> bool {
    let first = numbers.partition_point(|number| number < range.start());
    numbers.get(first).is_some_and(|it| range.contains(it))
}

impl Counted {
    /// This is heavy work, which nothing waits for until the streams have ended. So it lets them go first
    /// after each page.
    pub async fn visit(
        &self,
        host: &Host,
        mut visit: impl FnMut(&Fragment),
    ) -> Result<(), DiskError> {
        for taken in self.pages.iter() {
            host.yield_now().await;
            for (index, fragment) in (taken.first..).zip(taken.page.fragments()?) {
                if self.counts[index] && !fragment.is_overdrawn {
                    visit(&fragment);
                }
            }
        }
        Ok(())
    }

    /// This is heavy work.
    pub async fn participation(&self, host: &Host) -> Result<Participation, DiskError> {
        let mut builder = ParticipationBuilder::default();
        self.visit(host, |fragment| {
            let auctions = fragment.rows.iter().map(|row| row.bid.auction);
            let is_shown = |auction: &AuctionId| self.bars.of(*auction).shows_to(fragment.party);
            builder.add(fragment.party, auctions.filter(is_shown));
        })
        .await?;
        Ok(builder.finish())
    }
}

impl AgreedTable {
    pub fn overdrawn(&self) -> &BTreeSet<Party> {
        &self.overdrawn
    }

    /// Leaves these of the shard's auctions without any line.
    pub fn void(&mut self, auctions: impl Iterator<Item = AuctionId>) {
        for place in auctions.map(|it| self.sharer.place_of(it)) {
            if let Some(lines) = self.lines.get_mut(place) {
                *lines = 0;
                self.auctions[place] = BidRows::default();
            }
        }
    }

    pub fn bar(&mut self, bars: Bars) {
        self.counted.bars = Arc::new(bars);
    }

    pub fn counted(&self) -> Counted {
        self.counted.clone()
    }

    /// With those that rest, and those that were later replaced.
    pub fn bids(&self) -> usize {
        self.resting + self.parties.values().sum::<u64>() as usize
    }

    /// Deals the shard's auctions out to the streams' batches.
    ///
    /// `busy_streams` says how many of the streams so many bids are worth, and
    /// `bytes_a_bid` is the memory that the program needs for each bid of an auction with so many.
    /// A batch needs about `batch_bytes`, unless one auction needs more.
    pub fn deal(
        mut self,
        mut auctions: Vec<Auction>,
        overdrawn: &BTreeSet<Party>,
        streams: usize,
        busy_streams: impl Fn(usize) -> usize,
        batch_bytes: u64,
        bytes_a_bid: impl Fn(u64) -> u64,
    ) -> Vec<Vec<UnresolvedBatch>> {
        let places = auctions.iter().map(|it| self.sharer.place_of(it.number));
        let mut lines = Vec::from_iter(
            places
                .clone()
                .map(|it| self.lines.get(it).map_or(0, |it| *it)),
        );
        let take_rows = |place| self.auctions.get_mut(place).map(take).unwrap_or_default();
        self.auctions = places.map(take_rows).collect();
        for (lines, auction) in lines.iter_mut().zip(&auctions) {
            *lines += auction.carry.len() / CARRY_BYTES_A_LINE;
        }
        let batch_weight = batch_weight(batch_bytes);
        let weights: Vec<_> = lines
            .iter()
            .map(|&lines| weight(lines, batch_weight, &bytes_a_bid))
            .collect();

        let has_groups = self.sharer.schema.group_key.is_some();
        let mut plan = if has_groups && !auctions.is_empty() {
            // A cut anywhere could part the auctions of a group.
            vec![vec![Vec::from_iter(0..auctions.len())]]
        } else {
            // A batch that had to wait for another would add all of its exchanges to the wait.
            let batches = weights.iter().sum::<usize>().div_ceil(batch_weight);
            let busy_streams = busy_streams(lines.iter().sum()).max(batches).min(streams);
            dealing::plan(&weights, busy_streams, batch_weight)
        };
        plan.resize(streams, Vec::new());

        // If every fragment counts, no row needs to be looked up.
        let counts = if self.counted.counts.contains(&false) {
            Some(self.counted.counts)
        } else {
            None
        };
        let mut lot = |places: Vec<usize>| {
            let own_lines = places.iter().map(|&place| lines[place]);
            let most_lines = if has_groups {
                own_lines.sum::<usize>().max(places.len())
            } else {
                own_lines.max().unwrap_or(0)
            };
            let weight: usize = places.iter().map(|&place| weights[place]).sum();
            let take_both =
                |&place: &usize| (take(&mut auctions[place]), take(&mut self.auctions[place]));
            let (auctions, lines) = places.iter().map(take_both).unzip();
            UnresolvedBatch {
                sharer: self.sharer.clone(),
                counts: counts.clone(),
                bars: self.counted.bars.clone(),
                overdrawn: overdrawn.clone(),
                auctions,
                lines,
                most_lines: most_lines as u64,
                estimated_bytes: weight as u64 * BYTES_A_WEIGHT,
            }
        };
        plan.into_iter()
            .map(|batches| batches.into_iter().map(&mut lot).collect())
            .collect()
    }
}

impl UnresolvedBatch {
    pub fn into_batch(self, window: Window) -> Result<Batch, DiskError> {
        let schema = &self.sharer.schema;
        let inputs = &schema.inputs;
        let counts = |fragment: u32| {
            self.counts
                .as_ref()
                .is_none_or(|counts| counts[fragment as usize])
        };
        let mut batch = Batch {
            window,
            auctions: Vec::new(),
            inputs: vec![Bids::default(); inputs.len()],
        };
        for (mut auction, lines) in self.auctions.into_iter().zip(self.lines) {
            for bids in &mut batch.inputs {
                bids.counts.push(0);
            }
            let bars = self.bars.of(auction.number);
            lines.in_parts(inputs, counts, |part| {
                let equivocators =
                    resolve_in(schema, &part.lines, &self.overdrawn, bars, |stands| {
                        let line = match stands {
                            Stands::Sent(line) => line,
                            Stands::Zeros { party, input } => {
                                let input = usize::from(input);
                                auction.group_equivocators.push(party);
                                return push_zeros(&mut batch.inputs[input], party, &inputs[input]);
                            }
                        };
                        let form = &inputs[usize::from(line.input)];
                        let bids = &mut batch.inputs[usize::from(line.input)];
                        bids.counts[batch.auctions.len()] += 1;
                        bids.senders.push(line.party);
                        bids.slots.push(line.slot);
                        let (clear, planes) =
                            part.rows[line.content.row..].split_at(form.plaintext_bytes);
                        bids.clear.extend_from_slice(clear);
                        for (number, plane) in bids.sealed.iter_mut().enumerate() {
                            plane.extend_from_slice(
                                &planes[number * form.ciphertext_bytes..][..form.ciphertext_bytes],
                            );
                        }
                    });
                auction.equivocators.extend(equivocators);
            })?;
            batch.auctions.push(auction);
        }
        Ok(batch)
    }
}

/// Adds a bid to the last auction. Zero is a share of zero at every operator.
fn push_zeros(bids: &mut Bids, party: Party, form: &InputSpec) {
    if let Some(count) = bids.counts.last_mut() {
        *count += 1;
    }
    bids.senders.push(party);
    bids.slots.push(0);
    bids.clear
        .resize(bids.clear.len() + form.plaintext_bytes, 0);
    for plane in &mut bids.sealed {
        plane.resize(plane.len() + form.ciphertext_bytes, 0);
    }
}

/// How many of its rows count towards overdrawing.
fn bids_in(fragment: &Fragment) -> u64 {
    let bids = fragment.rows.iter().filter(|row| !row.bid.withdrawn);
    bids.count() as u64
}
