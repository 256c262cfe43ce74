//! The bids of one shard, as shares and by auction, built up while the sheets arrive.
//!
//! Turning a ciphertext into shares sends nothing and so releases nothing, and need not wait for
//! the log. What is left for the agreed set is to skip the few sheets that are not in it, and to
//! copy out the bids that stand.
//!
//! Shares take several times the room of the ciphertext. So whenever the table is full, it goes to
//! a scratch file, and each batch reads its own auctions back when its turn comes (`lines`).
//!
//! How auctions fall into streams and batches picks the mask of every gate. It follows from the
//! agreed set and the constants here alone, and never from the order in which this operator
//! happened to get its sheets.

mod lines;

use bulkhead_engine::{Auction, Batch, Bids};
use bulkhead_host::{DiskError, Spool};
use bulkhead_intake::KeptSheet;
use bulkhead_mpc_core::{PadCache, Rows};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    input_schema::InputSpec,
    sheet::{Bid, CheckedSheet},
    standing::{BidEntry, resolve},
};
use lines::{BidRows, Source};
use std::sync::Arc;
use tokio::sync::oneshot;

/// What an auction weighs before it has any bid, in lines.
const AUCTION_WEIGHT: usize = 2;
/// A line weighs one for each of these that the program may need for it.
const BYTES_A_WEIGHT: u64 = 1 << 10;
/// A list that an earlier stage handed on is taken to have a row for so many bytes of the carry.
const CARRY_BYTES_A_LINE: usize = 4;

pub struct Table {
    sharer: Sharer,
    /// By the auction's index in the shard.
    auctions: Vec<BidRows>,
    sheets: Vec<KeptSheet>,
    /// Of the lines that are in memory.
    used_bytes: u64,
    room_bytes: u64,
    overflow: Spool,
    /// For each input, withdrawals aside.
    bids: Vec<usize>,
    shares: Rows,
}

/// Turns sheets into lines.
#[derive(Clone)]
struct Sharer {
    inputs: Arc<[InputSpec]>,
    shards: u32,
    pads: Arc<PadCache>,
}

/// The auctions of one batch, before their bids are resolved.
pub struct UnresolvedBatch {
    sharer: Sharer,
    /// For each sheet that we hold, whether it is in the agreed set; `None` if all are.
    counts: Option<Arc<[bool]>>,
    auctions: Vec<Auction>,
    lines: Vec<BidRows>,
    /// Of any one auction.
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
}

/// Asks for a [`Sample`]. Different offsets give different auctions.
pub struct SampleRequest {
    pub offset: usize,
    pub answer: oneshot::Sender<Option<Sample>>,
}

impl Sharer {
    fn place_of(&self, bid: &Bid) -> usize {
        (bid.auction / self.shards) as usize
    }

    /// `shares` is scratch space.
    fn add(&self, index: u32, sheet: &CheckedSheet, auctions: &mut [BidRows], shares: &mut Rows) {
        let party = sheet.header.party;
        shares.clear();
        self.pads
            .of(party)
            .share_sheet(sheet.header_digest(), &sheet.sealed, shares);
        let mut clear = 0;
        let mut sealed = 0;
        for bid in &sheet.header.bids {
            let form = &self.inputs[usize::from(bid.input)];
            let (plaintext_bytes, ciphertext_bytes) = if bid.withdrawn {
                (0, 0)
            } else {
                (form.plaintext_bytes, form.ciphertext_bytes)
            };
            let BidRows { lines, rows, .. } = &mut auctions[self.place_of(bid)];
            let Bid {
                input,
                slot,
                version,
                withdrawn,
                ..
            } = *bid;
            let content = Source {
                sheet: index,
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
            rows.extend_from_slice(&sheet.header.clear[clear..][..plaintext_bytes]);
            for plane in &shares.planes {
                rows.extend_from_slice(&plane[sealed..][..ciphertext_bytes]);
            }
            clear += plaintext_bytes;
            sealed += ciphertext_bytes;
        }
    }
}

impl Table {
    /// Lines go to `overflow` whenever they take more than `room_bytes`.
    pub fn new(
        inputs: &[InputSpec],
        shards: u16,
        pads: Arc<PadCache>,
        room_bytes: u64,
        overflow: Spool,
    ) -> Self {
        Self {
            sharer: Sharer {
                inputs: inputs.into(),
                shards: shards.into(),
                pads,
            },
            auctions: Vec::new(),
            sheets: Vec::new(),
            used_bytes: 0,
            room_bytes,
            overflow,
            bids: vec![0; inputs.len()],
            shares: Rows::default(),
        }
    }

    /// How many bids have come for each input, counting those that were later replaced.
    pub fn bids(&self) -> &[usize] {
        &self.bids
    }

    pub fn add(&mut self, kept: KeptSheet) -> Result<(), DiskError> {
        let sheet = kept.read()?;
        let header = &sheet.header;
        for bid in header.bids.iter().filter(|bid| !bid.withdrawn) {
            self.bids[usize::from(bid.input)] += 1;
        }
        let bytes = header.bids.len() * size_of::<BidEntry<Source>>()
            + header.clear.len()
            + 3 * sheet.sealed.len();
        let auctions = header
            .bids
            .last()
            .map_or(0, |bid| self.sharer.place_of(bid) + 1);
        self.auctions
            .resize_with(auctions.max(self.auctions.len()), BidRows::default);
        self.sharer.add(
            self.sheets.len() as u32,
            &sheet,
            &mut self.auctions,
            &mut self.shares,
        );
        self.sheets.push(kept);
        self.used_bytes += bytes as u64;
        if self.used_bytes > self.room_bytes {
            for lines in &mut self.auctions {
                lines.spill(&self.sharer.inputs, &self.overflow);
            }
            self.used_bytes = 0;
        }
        Ok(())
    }

    /// Whether the table has grown by a third since it was in order. Tidying only then costs a few
    /// passes in all.
    pub fn is_messy(&self) -> bool {
        let (lines, sorted) = self.auctions.iter().fold((0, 0), |(lines, sorted), it| {
            (lines + it.lines.len(), sorted + it.sorted)
        });
        3 * lines > 4 * sorted
    }

    /// Puts one more auction in order ahead of time. Returns where to go on, or `None` if all are
    /// in order.
    pub fn tidy(&mut self, from: usize) -> Option<usize> {
        let index = (from..self.auctions.len()).find(|&index| !self.auctions[index].is_sorted())?;
        self.auctions[index].sort();
        Some(index + 1)
    }

    /// One in every so many of the shard's auctions, but no more than a batch. `None` if none of
    /// those has a bid.
    pub fn sample(
        &self,
        auctions: Vec<Auction>,
        streams: usize,
        offset: usize,
        batch_bytes: u64,
        bytes_a_bid: impl Fn(u64) -> u64,
    ) -> Option<Sample> {
        let stride = streams.min(auctions.len()).max(1);
        let mut lot = UnresolvedBatch {
            sharer: self.sharer.clone(),
            counts: None,
            auctions: Vec::new(),
            lines: Vec::new(),
            most_lines: 0,
            estimated_bytes: 0,
        };
        let batch_weight = batch_weight(batch_bytes);
        let mut room = batch_weight;
        for (auction, lines) in auctions
            .into_iter()
            .zip(&self.auctions)
            .skip(offset % stride)
            .step_by(stride)
        {
            let weight = weight(lines.lines.len(), batch_weight, &bytes_a_bid);
            if weight < room {
                room -= weight;
                lot.auctions.push(auction);
                lot.lines.push(lines.in_memory());
            }
        }
        let bids = lot.lines.iter().map(|lines| lines.lines.len() as u64).sum();
        let all_bids = self.bids.iter().sum::<usize>() as u64;
        (bids > 0).then_some(Sample {
            lot,
            bids,
            all_bids,
        })
    }

    /// Deals the shard's auctions out to the streams in runs of about equal weight, and each run
    /// into batches. `busy_streams` says how many of the streams so many bids are worth. `agreed`
    /// are the places of the sheets that count, and `bytes_a_bid` is the memory that the program
    /// needs for each bid of an auction with so many. A batch needs about `batch_bytes`, unless one
    /// auction needs more.
    pub fn deal(
        mut self,
        auctions: Vec<Auction>,
        agreed: impl Iterator<Item = u32>,
        streams: usize,
        busy_streams: impl Fn(usize) -> usize,
        batch_bytes: u64,
        bytes_a_bid: impl Fn(u64) -> u64,
    ) -> Result<Vec<Vec<UnresolvedBatch>>, DiskError> {
        self.auctions.resize_with(auctions.len(), BidRows::default);
        let mut counts = vec![false; self.sheets.len()];
        for index in agreed {
            counts[index as usize] = true;
        }

        // Only the lines that count may weigh: the rest differs from one operator to the next.
        let mut lines: Vec<_> = self.auctions.iter().map(BidRows::count).collect();
        for (index, sheet) in self.sheets.iter().enumerate() {
            if !counts[index] {
                for bid in &sheet.read()?.header.bids {
                    lines[self.sharer.place_of(bid)] -= 1;
                }
            }
        }
        for (lines, auction) in lines.iter_mut().zip(&auctions) {
            *lines += auction.carry.len() / CARRY_BYTES_A_LINE;
        }
        let batch_weight = batch_weight(batch_bytes);
        let weights: Vec<_> = lines
            .iter()
            .map(|&lines| weight(lines, batch_weight, &bytes_a_bid))
            .collect();

        // A batch that had to wait for another would add all of its exchanges to the wait.
        let batches = weights.iter().sum::<usize>().div_ceil(batch_weight);
        let busy_streams = busy_streams(lines.iter().sum()).max(batches).min(streams);
        let mut sizes = plan(&weights, busy_streams, batch_weight);
        sizes.resize(streams, Vec::new());

        // If every sheet counts, no row needs to be looked up.
        let counts = if counts.contains(&false) {
            Some(Arc::<[bool]>::from(counts))
        } else {
            None
        };
        let mut auctions = auctions.into_iter();
        let mut tables = self.auctions.into_iter();
        let mut next = 0;
        let mut lot = |size| {
            let first = next;
            next += size;
            UnresolvedBatch {
                sharer: self.sharer.clone(),
                counts: counts.clone(),
                auctions: auctions.by_ref().take(size).collect(),
                lines: tables.by_ref().take(size).collect(),
                most_lines: lines[first..next]
                    .iter()
                    .max()
                    .map_or(0, |&most| most as u64),
                estimated_bytes: weights[first..next].iter().sum::<usize>() as u64 * BYTES_A_WEIGHT,
            }
        };
        Ok(sizes
            .into_iter()
            .map(|sizes| sizes.into_iter().map(&mut lot).collect())
            .collect())
    }
}

fn batch_weight(batch_bytes: u64) -> usize {
    (batch_bytes / BYTES_A_WEIGHT).clamp(1, u32::MAX.into()) as usize
}

/// Of an auction with so many lines. One that fills a batch weighs no more than that, since it
/// cannot be split.
fn weight(lines: usize, batch_weight: usize, bytes_a_bid: impl Fn(u64) -> u64) -> usize {
    let lines = (AUCTION_WEIGHT + lines) as u64;
    let weight_a_line = (bytes_a_bid(lines) / BYTES_A_WEIGHT).max(1);
    lines.saturating_mul(weight_a_line).min(batch_weight as u64) as usize
}

/// For each stream, how many auctions each of its batches has.
fn plan(weights: &[usize], streams: usize, batch_weight: usize) -> Vec<Vec<usize>> {
    // The pool prepares only for the first streams then, one for each auction.
    if weights.len() <= streams {
        let mut sizes = vec![vec![1]; weights.len()];
        sizes.resize(streams, Vec::new());
        return sizes;
    }
    let total: usize = weights.iter().sum();
    let batches_a_stream = total.div_ceil(streams * batch_weight).max(1);
    let mut sizes = vec![0; streams * batches_a_stream];
    let mut before = 0;
    for weight in weights {
        // An auction goes to the batch in which its middle falls.
        let batch = (2 * before + weight) * sizes.len() / (2 * total);
        sizes[batch] += 1;
        before += weight;
    }
    sizes
        .chunks(batches_a_stream)
        .map(|sizes| sizes.iter().copied().filter(|&size| size > 0).collect())
        .collect()
}

impl UnresolvedBatch {
    pub fn into_batch(self, window: Window) -> Result<Batch, DiskError> {
        let inputs = &self.sharer.inputs;
        let counts = |sheet: u32| {
            self.counts
                .as_ref()
                .is_none_or(|counts| counts[sheet as usize])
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
            lines.in_parts(inputs, counts, |part| {
                let equivocators = resolve(&part.lines, |line| {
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

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_mpc_core::Seeds;
    use bulkhead_primitives::{Committee, Digest};
    use bulkhead_protocol::fixtures::*;

    const BATCH_WEIGHT: usize = 1 << 18;

    #[test]
    fn streams_are_balanced_and_batches_bounded() {
        assert_eq!(plan(&[], 2, BATCH_WEIGHT), [[0; 0]; 2]);
        assert_eq!(plan(&[6, 2, 2, 2], 2, BATCH_WEIGHT), [[1], [3]]);
        assert_eq!(
            plan(&[BATCH_WEIGHT / 4; 16], 2, BATCH_WEIGHT),
            [[4, 4], [4, 4]]
        );
    }

    #[test]
    fn a_few_auctions_take_the_first_streams() {
        assert_eq!(plan(&[9], 3, BATCH_WEIGHT), [vec![1], vec![], vec![]]);
        assert_eq!(
            plan(&[1000, 1, 1], 4, BATCH_WEIGHT),
            [vec![1], vec![1], vec![1], vec![]]
        );
    }

    #[test]
    fn a_rule_whose_cost_grows_with_the_square_of_its_bids_gets_smaller_batches() {
        let linear = [weight(1000, BATCH_WEIGHT, |_| 500); 64];
        let quadratic = [weight(1000, BATCH_WEIGHT, |bids| 64 * bids); 64];
        assert_eq!(plan(&linear, 1, BATCH_WEIGHT), [[64]]);
        assert_eq!(plan(&quadratic, 1, BATCH_WEIGHT), [[4; 16]]);
    }

    #[test]
    fn batches_depend_on_the_agreed_set_alone() {
        let ledger = ledger(1);
        let window = Window::first(0);
        let offer = |auction, number, version| {
            let mut header = header(window.shard(0), party(number), version);
            header.bids[0].auction = auction;
            CheckedSheet::from_own_disk(sheet(&ledger, header), ledger.roster().genesis())
        };
        let mut agreed = vec![
            offer(0, 1, 1),
            offer(0, 0, 1),
            offer(0, 1, 2),
            offer(1, 2, 1),
            offer(3, 0, 1),
        ];
        // Amendments enough for several parts, and an equivocation that lies among the oldest of
        // them.
        agreed.extend((3..40).map(|version| offer(0, version as u32 % 3, version)));
        let mut twin = header(window.shard(0), party(2), 5);
        twin.salt = [1; 16];
        agreed.push(CheckedSheet::from_own_disk(
            sheet(&ledger, twin),
            ledger.roster().genesis(),
        ));
        let batches = |held: Vec<CheckedSheet>, room_bytes| {
            let seeds = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 1).remove(0);
            let mut table = Table::new(
                &ledger.deployments()[0].program.form.inputs,
                1,
                Arc::new(PadCache::new(seeds.into(), 0)),
                room_bytes,
                Spool::in_memory(),
            );
            for sheet in &held {
                table
                    .add(KeptSheet::new(sheet.clone(), &Spool::in_memory()))
                    .unwrap();
            }
            let counted = (0..)
                .zip(&held)
                .filter(|(_, sheet)| agreed.iter().any(|it| it.id() == sheet.id()));
            let auctions = (0..AUCTIONS)
                .map(|number| Auction {
                    number,
                    ..Auction::default()
                })
                .collect();
            let lots = table
                .deal(
                    auctions,
                    counted.map(|(index, _)| index),
                    2,
                    |_| 2,
                    1 << 28,
                    |_| 0,
                )
                .unwrap()
                .into_iter()
                .flatten();
            let mut batches = Vec::new();
            for lot in lots {
                let mut batch = lot.into_batch(window).unwrap();
                let bids = batch.inputs.remove(0);
                let equivocators: Vec<_> = batch
                    .auctions
                    .into_iter()
                    .map(|it| it.equivocators)
                    .collect();
                batches.push((bids.counts, bids.senders, bids.sealed, equivocators));
            }
            batches
        };
        let plain = batches(agreed.to_vec(), u64::MAX);
        assert_eq!(
            (&plain[0].0, &plain[0].1),
            (&vec![2], &vec![party(0), party(1)])
        );
        assert_eq!(plain[0].3, [[party(2)]]);
        let strays = (3..20).map(|version| offer(3, 0, version));
        let held: Vec<_> = strays.chain(agreed.iter().rev().cloned()).collect();
        // With room for every sheet, for many, for a few, and for none.
        for room_bytes in [u64::MAX, 1000, 200, 0] {
            assert_eq!(batches(held.clone(), room_bytes), plain);
        }
    }
}
