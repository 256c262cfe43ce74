//! What a shard's unfinished rounds can take of a worker's disk, in journals and scratch files.
//!
//! Nothing on the disk can be dropped to make room: a sheet has its receipts, and a laggard may be
//! needed to finish the window. So the capacity admits only what the disk has room for.

use crate::{loads, sizing::CountedQuotas};
use bulkhead_engine::{Engine, LinearPrice, TrafficPrice};
use bulkhead_protocol::{
    input_schema::InputSchema,
    ledger::{BACKLOG_ROUNDS, OPEN_ROUNDS},
    limits::Capacity,
    motion::Program,
};
use std::collections::BTreeSet;

/// The rounds that have sheets at once. Only those of the backlog are being computed.
const LIVE_ROUNDS: u64 = BACKLOG_ROUNDS + OPEN_ROUNDS;
/// A party and two operators can make a worker hold six quotas.
const QUOTAS_HELD: u64 = 6;
/// A sheet is in its journal and in the record, and each may have a copy in a scratch file.
const COPIES: u64 = 4;
/// A sheet's header, signature and sightings.
const SHEET_BYTES: u64 = 1 << 10;
/// A bid's auction, slot and version.
const BID_HEADER_BYTES: u64 = 16;
/// In the shuffle a sheet has one fragment at most for each clearing shard, which names the party and the sheet.
const FRAGMENT_BYTES: u64 = 64;
/// A bid and a withdrawal may each add an entry to the record's participation, and the bid a recipient's
/// leaf to the voucher.
const PARTICIPATION_AND_LEAF_BYTES: u64 = 2 * 16 + 32;
/// What an auction weighs in a batch beyond its bids, in bids, and the least that a bid weighs.
const AUCTION_WEIGHT_BIDS: u64 = 2;
const WEIGHT_BYTES_MIN: u64 = 1 << 10;

/// How the disk is divided.
pub(crate) struct Parts {
    pub bids: u64,
    pub sheets: u64,
    pub auctions: u64,
}

impl Parts {
    pub const ALL: u64 = 16;

    pub fn of(form: &InputSchema) -> Self {
        // A posted auction also pays for the loads that its poster may hold, which makes it three times as dear.
        let auctions = if form.poster.is_some() { 3 } else { 1 };
        let sheets = 1;
        Self {
            bids: Self::ALL - sheets - auctions,
            sheets,
            auctions,
        }
    }
}

/// What a shard takes with no bids to speak of: each stream's last batch, and the products that
/// each window makes ahead.
fn fixed_bytes(program: &Program, traffic: TrafficPrice, capacity: Capacity) -> u64 {
    let batches = BACKLOG_ROUNDS * u64::from(program.shape.streams());
    let windows = LIVE_ROUNDS * u64::from(program.form.stages);
    let prepared_bytes = windows.saturating_mul(capacity.memory_bytes / 8);
    prepared_bytes.saturating_add(traffic.bytes_a_batch.saturating_mul(batches))
}

/// As much of a capacity as so much disk for one shard pays for.
pub fn within(disk_bytes: u64, capacity: Capacity, program: &Program, engine: &Engine) -> Capacity {
    let traffic = engine.traffic_price(bids_max(program));
    let price = price(program, engine, traffic);
    let fixed_disk_bytes = fixed_bytes(program, traffic, capacity);
    let part_bytes = disk_bytes.saturating_sub(fixed_disk_bytes) / Parts::ALL;
    let parts = Parts::of(&program.form);
    let inputs = &program.form.inputs;
    let stages_with_bids: BTreeSet<_> = inputs.iter().map(|input| input.stage).collect();
    let window_bytes = part_bytes / stages_with_bids.len().max(1) as u64;
    // A shard sends a fragment to each clearing shard, and has three copies of those that every shard sends it.
    let fragments =
        u64::from(program.first_sharding().even_parts()) + 3 * u64::from(program.shards);
    let sheet_bytes =
        LIVE_ROUNDS * QUOTAS_HELD * (COPIES * SHEET_BYTES + fragments * FRAGMENT_BYTES);
    Capacity {
        bids: (capacity.bids).min(parts.bids * window_bytes / price.bytes_a_bid),
        sheets: (capacity.sheets).min(parts.sheets * window_bytes / sheet_bytes),
        auctions: (capacity.auctions).min(parts.auctions * part_bytes / price.bytes_an_auction),
        disk_bytes,
        fixed_disk_bytes,
        ..capacity
    }
}

fn bids_max(program: &Program) -> u64 {
    program.max_auction_bids.unwrap_or(u64::MAX)
}

/// For each bid and each auction of a round, in all the rounds that can be unfinished at once.
fn price(program: &Program, engine: &Engine, traffic: TrafficPrice) -> LinearPrice {
    let bids_max = bids_max(program);
    let results = engine.result_price(bids_max);

    // A bid pays for the part of a batch that it fills, and no batch is less than half full.
    let sizes = (0..=bids_max.max(1).ilog2().min(30) + 1).map(|doublings| 1 << doublings);
    let weights = sizes.map(|bids| engine.bytes_a_bid(bids));
    let weight_bytes = weights.fold(WEIGHT_BYTES_MIN, u64::max);
    let bids_a_batch = (program.batch_bytes / 2 / weight_bytes).max(1);
    let batch_part_bytes = traffic.bytes_a_batch.div_ceil(bids_a_batch);
    let computed = |sent_bytes: u64, weight: u64, result_bytes: u64| {
        let bytes = sent_bytes
            .saturating_add(batch_part_bytes.saturating_mul(weight))
            .saturating_add(result_bytes.saturating_mul(COPIES));
        bytes.saturating_mul(BACKLOG_ROUNDS)
    };

    let form = &program.form;
    let skew = program.first_sharding().intake_skew_max();
    let row_bytes = |field_bytes: u64, ciphertext_bytes: u64| {
        let in_stream_bytes = BID_HEADER_BYTES + field_bytes;
        // Its intake shard has it in its sheet, and in the stream that goes out.
        let taken_bytes = COPIES * (BID_HEADER_BYTES + field_bytes) + in_stream_bytes;
        // Its clearing shard has it in the stream that comes in, in one that is fetched in that one's
        // place, and in the table, where its secret fields are three shares.
        let cleared_bytes = 3 * in_stream_bytes + 2 * ciphertext_bytes;
        skew * taken_bytes + cleared_bytes
    };
    let held_bytes = form.inputs.iter().map(|input| {
        let field_bytes = (input.ciphertext_bytes + input.plaintext_bytes) as u64;
        row_bytes(field_bytes, input.ciphertext_bytes as u64)
    });
    // Each bid may be withdrawn beside the quota.
    let withdrawal_bytes = row_bytes(0, 0);
    let held_bytes = LIVE_ROUNDS * QUOTAS_HELD * (held_bytes.max().unwrap_or(0) + withdrawal_bytes);
    let posted_bytes = LIVE_ROUNDS * QUOTAS_HELD * skew * loads::sent_bytes(form);
    let posting_bytes = COPIES * (posted_bytes + loads::recorded_bytes(form));

    let sent = traffic.auctions;
    let listing_bytes = SHEET_BYTES + 8 * form.parameters as u64;
    let bid_result_bytes = results
        .bytes_a_bid
        .saturating_add(PARTICIPATION_AND_LEAF_BYTES);
    let bid_bytes = computed(sent.bytes_a_bid, 1, bid_result_bytes);
    let mut auction_bytes = computed(
        sent.bytes_an_auction,
        AUCTION_WEIGHT_BIDS,
        results.bytes_an_auction.saturating_add(listing_bytes),
    );
    auction_bytes = auction_bytes.saturating_add(bid_bytes.saturating_mul(loads::terms_rows(form)));
    // With groups the engine prices a round by its bids or its auctions, whichever are more. What it
    // gives for an auction is then what the whole round takes at least.
    if form.group_key.is_some() {
        auction_bytes = auction_bytes.saturating_add(bid_bytes);
    }
    let counted = CountedQuotas::of(form);
    LinearPrice {
        bytes_a_bid: bid_bytes
            .saturating_mul(counted.bids)
            .saturating_add(held_bytes),
        bytes_an_auction: auction_bytes
            .saturating_mul(counted.auctions)
            .saturating_add(posting_bytes),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_mpc_core::TripleLayout;
    use bulkhead_primitives::{Digest, Party, codec::encoded_bytes};
    use bulkhead_protocol::{
        load::{LOADS_A_POSTING, LoadRow, Offer, Reference, Span},
        sheet::Bid,
        shuffle::{Fragment, Participation, Row},
    };
    use std::sync::Arc;

    const DISK_BYTES: u64 = 1 << 40;

    /// Adds up a full round's longest encodings, where the price adds up constants.
    fn held_and_sent_bytes(program: &Program, engine: &Engine, capacity: Capacity) -> u64 {
        let party = Party {
            role: u8::MAX,
            number: Party::NUMBER_MAX,
        };
        let bid = Bid {
            auction: u32::MAX,
            input: u8::MAX,
            slot: u8::MAX,
            version: u64::MAX,
            withdrawn: false,
        };
        let parameters = vec![u64::MAX; program.form.parameters];
        let cancellation = LoadRow {
            reference: Reference::new(&"x".repeat(64)).unwrap(),
            version: u64::MAX,
            offer: None,
        };
        let offer = Offer {
            network: None,
            parameters,
            span: Span::once(u64::MAX),
            seen: u64::MAX,
            inputs: Vec::new(),
        };
        let posting = LoadRow {
            offer: Some(Box::new(offer)),
            ..cancellation.clone()
        };
        let inputs = program.form.inputs.iter();
        let field_bytes = inputs
            .map(|it| it.ciphertext_bytes + it.plaintext_bytes)
            .max()
            .unwrap();
        let fragment = Fragment {
            is_overdrawn: false,
            sheet: u32::MAX,
            party,
            header: Digest::ZERO,
            rows: vec![Row {
                bid,
                offset: u32::MAX,
            }],
            plaintext: Vec::new(),
            ciphertext: vec![0; field_bytes],
        };
        let in_sheet = (encoded_bytes(&bid) + field_bytes) as u64;
        let in_stream = encoded_bytes(&fragment) as u64;
        let participation = encoded_bytes(&Participation(vec![(party, vec![u32::MAX])])) as u64;
        assert!(participation + size_of::<Digest>() as u64 <= PARTICIPATION_AND_LEAF_BYTES);

        let skew = program.first_sharding().intake_skew_max();
        let taken = skew * capacity.bids * (COPIES * in_sheet + in_stream);
        let rows_bytes = (encoded_bytes(&posting) + program.form.terms_bytes_max()) as u64
            + (1 + LOADS_A_POSTING) * encoded_bytes(&cancellation) as u64;
        let posted = skew * capacity.auctions * COPIES * rows_bytes;
        let held = taken + posted + 2 * capacity.bids * in_stream;
        let traffic = engine.traffic_price(bids_max(program)).auctions;
        let sent = match program.form.group_key {
            Some(_) => 2 * capacity.bids.max(capacity.auctions) * traffic.bytes_a_bid,
            None => {
                capacity.bids * traffic.bytes_a_bid
                    + 2 * capacity.auctions * traffic.bytes_an_auction
            }
        };
        LIVE_ROUNDS * QUOTAS_HELD * held + BACKLOG_ROUNDS * sent
    }

    /// The figures are those from before postings became loads.
    #[test]
    fn a_small_worker_has_room_for_as_many_posted_auctions_as_it_ever_had() {
        let source = include_str!("../../../examples/lane.bh");
        let compiled = bulkhead_compiler::compile(source, Default::default()).unwrap();
        let engine = Engine::new(Arc::new(compiled));
        let program = crate::describe("lane", source, &engine, 1, TripleLayout::SMALL);
        let in_memory = crate::sizing::capacity(&program, &engine, 1 << 30, 1 << 27);
        let capacity = within(8 << 30, in_memory, &program, &engine);
        assert!(capacity.auctions >= 10_900, "{capacity:?}");
        assert!(capacity.bids >= 369_119, "{capacity:?}");
    }

    #[test]
    fn full_rounds_that_are_posted_and_shuffled_fit_the_disk() {
        let cheap = "committee 7 tolerating 2; family Carrier; family Shipper;
            program haul(shipper: Shipper, miles: u64, pounds: u64) posted by shipper {
                input offers: [u8] from Carrier {read: sender, trust: sender};
            }";
        let lane = include_str!("../../../examples/lane.bh");
        for source in [cheap, lane, include_str!("../../../examples/freight.bh")] {
            let compiled = bulkhead_compiler::compile(source, Default::default()).unwrap();
            let engine = Engine::new(Arc::new(compiled));
            for shards in [1, 4, 128] {
                let program = crate::describe("rule", source, &engine, shards, TripleLayout::SMALL);
                let capacity = within(DISK_BYTES, Capacity::UNLIMITED, &program, &engine);
                assert!(capacity.bids > 0 && capacity.auctions > 0);
                let bytes = held_and_sent_bytes(&program, &engine, capacity);
                assert!(
                    bytes <= DISK_BYTES,
                    "{bytes} with {shards} shards: {source}"
                );
            }
        }
    }
}
