//! The bids of one shard, as shares and by auction, built up while the sheets arrive.
//!
//! Turning a ciphertext into shares sends nothing and so releases nothing, and need not wait for the log. What is
//! left for the agreed set is to skip the few sheets that are not in it, and to copy out the bids that stand.
//!
//! How auctions fall into streams and batches picks the mask of every gate. It follows from the agreed set and the
//! constants here alone, and never from the order in which this operator happened to get its sheets.

use bulkhead_engine::{Auction, Batch, Bids};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    form::InputForm,
    sheet::CheckedSheet,
    standing::{Line, resolve},
};
use bulkhead_sharing::{PadBook, Rows};
use std::sync::Arc;

/// What an auction weighs before it has any bid, in lines.
const AUCTION_WEIGHT: usize = 2;
/// A batch takes no more auctions once it weighs this much, which bounds the memory of its circuit.
const BATCH_WEIGHT: usize = 1 << 18;

pub struct Table {
    inputs: Arc<[InputForm]>,
    shards: u32,
    pads: Arc<PadBook>,
    /// By the auction's place in the shard.
    auctions: Vec<Lines>,
    sheets: Vec<CheckedSheet>,
    /// For each input, withdrawals aside.
    bids: Vec<usize>,
    shares: Rows,
}

#[derive(Default)]
struct Lines {
    lines: Vec<Line<Source>>,
    /// For each bid, its clear bytes and then its three planes.
    rows: Vec<u8>,
    sorted: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    /// The sheet's place among all that we hold.
    sheet: u32,
    row: usize,
}

/// The auctions of one batch, before their bids are resolved.
pub struct Lot {
    inputs: Arc<[InputForm]>,
    /// For each sheet that we hold, whether it is in the agreed set; `None` if all are.
    counts: Option<Arc<[bool]>>,
    auctions: Vec<(Auction, Lines)>,
}

impl Table {
    pub fn new(inputs: &[InputForm], shards: u16, pads: Arc<PadBook>) -> Self {
        let (bids, inputs, shards) = (vec![0; inputs.len()], inputs.into(), shards.into());
        Self { inputs, shards, pads, auctions: Vec::new(), sheets: Vec::new(), bids, shares: Rows::default() }
    }

    /// How many bids have come for each input, counting those that were later replaced.
    pub fn bids(&self) -> &[usize] {
        &self.bids
    }

    pub fn add(&mut self, sheet: CheckedSheet) {
        let (party, place) = (sheet.header.party, self.sheets.len() as u32);
        self.shares.clear();
        self.pads.of(party).share_sheet(sheet.header_digest(), &sheet.sealed, &mut self.shares);
        let (mut clear, mut sealed) = (0, 0);
        for bid in &sheet.header.bids {
            let auction = (bid.auction / self.shards) as usize;
            if auction >= self.auctions.len() {
                self.auctions.resize_with(auction + 1, Lines::default);
            }
            let Lines { lines, rows, .. } = &mut self.auctions[auction];
            let content = Source { sheet: place, row: rows.len() };
            lines.push(Line {
                party,
                input: bid.input,
                slot: bid.slot,
                version: bid.version,
                withdrawn: bid.withdrawn,
                content,
            });
            if !bid.withdrawn {
                let InputForm { clear_bytes, sealed_bytes, .. } = self.inputs[usize::from(bid.input)];
                rows.extend_from_slice(&sheet.header.clear[clear..][..clear_bytes]);
                self.shares
                    .planes
                    .iter()
                    .for_each(|plane| rows.extend_from_slice(&plane[sealed..][..sealed_bytes]));
                (clear, sealed) = (clear + clear_bytes, sealed + sealed_bytes);
                self.bids[usize::from(bid.input)] += 1;
            }
        }
        self.sheets.push(sheet);
    }

    /// Whether the table has grown by a third since it was in order. Tidying only then costs a few passes in all.
    pub fn is_messy(&self) -> bool {
        let (lines, sorted) = self
            .auctions
            .iter()
            .fold((0, 0), |(lines, sorted), it| (lines + it.lines.len(), sorted + it.sorted));
        3 * lines > 4 * sorted
    }

    /// Puts one more auction in order ahead of time. Returns where to go on, or `None` if all are in order.
    pub fn tidy(&mut self, from: usize) -> Option<usize> {
        let place = (from..self.auctions.len()).find(|&place| !self.auctions[place].is_sorted())?;
        self.auctions[place].sort();
        Some(place + 1)
    }

    /// Deals the shard's auctions out to the streams in runs of about equal weight, and each run into batches.
    /// `agreed` are the places of the sheets that count.
    pub fn deal(
        mut self,
        auctions: Vec<Auction>,
        agreed: impl Iterator<Item = u32>,
        streams: usize,
    ) -> Vec<Vec<Lot>> {
        self.auctions.resize_with(auctions.len(), Lines::default);
        let mut counts = vec![false; self.sheets.len()];
        agreed.for_each(|place| counts[place as usize] = true);
        let mut weights: Vec<_> = self.auctions.iter().map(|it| AUCTION_WEIGHT + it.lines.len()).collect();
        for (sheet, _) in self.sheets.iter().zip(&counts).filter(|(_, counts)| !**counts) {
            sheet.header.bids.iter().for_each(|bid| weights[(bid.auction / self.shards) as usize] -= 1);
        }

        let counts = counts.contains(&false).then(|| Arc::<[bool]>::from(counts));
        let mut auctions = auctions.into_iter().zip(self.auctions);
        let mut lot = |size| Lot {
            inputs: self.inputs.clone(),
            counts: counts.clone(),
            auctions: auctions.by_ref().take(size).collect(),
        };
        plan(&weights, streams).into_iter().map(|sizes| sizes.into_iter().map(&mut lot).collect()).collect()
    }
}

/// For each stream, how many auctions each of its batches has.
fn plan(weights: &[usize], streams: usize) -> Vec<Vec<usize>> {
    let total: usize = weights.iter().sum();
    let batches_a_stream = total.div_ceil(streams * BATCH_WEIGHT).max(1);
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

impl Lines {
    fn is_sorted(&self) -> bool {
        self.sorted == self.lines.len()
    }

    fn sort(&mut self) {
        if self.sorted == 0 {
            self.lines.sort_unstable();
        } else if !self.is_sorted() {
            // This sort is the one that makes use of a sorted start.
            self.lines.sort();
        }
        self.sorted = self.lines.len();
    }
}

impl Lot {
    pub fn into_batch(self, window: Window) -> Batch {
        let mut batch =
            Batch { window, auctions: Vec::new(), inputs: vec![Bids::default(); self.inputs.len()] };
        for (mut auction, mut lines) in self.auctions {
            lines.sort();
            if let Some(counts) = &self.counts {
                lines.lines.retain(|line| counts[line.content.sheet as usize]);
            }
            batch.inputs.iter_mut().for_each(|bids| bids.counts.push(0));
            auction.equivocators = resolve(&lines.lines, |line| {
                let (form, bids) =
                    (&self.inputs[usize::from(line.input)], &mut batch.inputs[usize::from(line.input)]);
                bids.counts[batch.auctions.len()] += 1;
                bids.senders.push(line.party);
                bids.slots.push(line.slot);
                let (clear, planes) = lines.rows[line.content.row..].split_at(form.clear_bytes);
                bids.clear.extend_from_slice(clear);
                for (number, plane) in bids.sealed.iter_mut().enumerate() {
                    plane.extend_from_slice(&planes[number * form.sealed_bytes..][..form.sealed_bytes]);
                }
            });
            batch.auctions.push(auction);
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{Committee, Digest};
    use bulkhead_protocol::fixtures::*;
    use bulkhead_sharing::Seeds;

    #[test]
    fn streams_are_balanced_and_batches_bounded() {
        assert_eq!(plan(&[], 2), [[0; 0]; 2]);
        assert_eq!(plan(&[6, 2, 2, 2], 2), [[1], [3]]);
        assert_eq!(plan(&[BATCH_WEIGHT / 4; 16], 2), [[4, 4], [4, 4]]);
    }

    /// The program's hash covers the engine's order of gates, and not this. An operator that restarted on a release
    /// with another plan would put the masks that it had used on other gates.
    #[test]
    fn the_plan_changes_only_with_the_version_of_compiled_programs() {
        let weights: Vec<_> = (0..3000).map(|auction| AUCTION_WEIGHT + auction * auction % 1001).collect();
        assert_eq!(
            plan(&weights, 3),
            [[501, 498], [503, 498], [503, 497]],
            "raise `Compiled::VERSION` before changing this"
        );
    }

    #[test]
    fn batches_depend_on_the_agreed_set_alone() {
        let (ledger, window) = (ledger(1), Window::first(0));
        let offer = |auction, number, version| {
            let mut header = header(window.shard(0), party(number), version);
            header.bids[0].auction = auction;
            CheckedSheet::from_own_disk(sheet(&ledger, header), ledger.roster().genesis())
        };
        let agreed = [offer(0, 1, 1), offer(0, 0, 1), offer(0, 1, 2), offer(1, 2, 1), offer(3, 0, 1)];
        let batches = |held: Vec<CheckedSheet>| {
            let seeds = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 1).remove(0);
            let mut table = Table::new(
                &ledger.deployments()[0].program.form.inputs,
                1,
                Arc::new(PadBook::new(seeds.into(), 0)),
            );
            held.iter().for_each(|sheet| table.add(sheet.clone()));
            let counted = (0..).zip(&held).filter(|(_, sheet)| agreed.iter().any(|it| it.id() == sheet.id()));
            let auctions = (0..AUCTIONS).map(|number| Auction { number, ..Auction::default() }).collect();
            let lots = table.deal(auctions, counted.map(|(place, _)| place), 2).into_iter().flatten();
            let offers = lots.map(|lot| lot.into_batch(window).inputs.remove(0));
            offers.map(|bids| (bids.counts, bids.senders, bids.sealed)).collect::<Vec<_>>()
        };
        let plain = batches(agreed.to_vec());
        assert_eq!((&plain[0].0, &plain[0].1), (&vec![2], &vec![party(0), party(1)]));
        let strays = (3..20).map(|version| offer(3, 0, version));
        assert_eq!(batches(strays.chain(agreed.iter().rev().cloned()).collect()), plain);
    }
}
