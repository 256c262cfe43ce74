//! The limits that a deployment and its parties get when the administrators state none.
//!
//! Motions carry these as plain numbers, so changing a default here changes nothing that is
//! deployed.

use bulkhead_engine::{Engine, RECIPIENT_BYTES};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    input_schema::{InputSchema, InputSpec, SenderRole},
    limits::{Capacity, Quota},
    motion::Program,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// What a worker takes whatever its limits: the program, its threads' heaps, and what is in flight
/// between operators.
pub const FIXED_BYTES: u64 = 192 << 20;
/// Even a batch of few bids can take this much, in gates that save exchanges, or that a loop leaves
/// waiting.
pub const BATCH_BYTES_MIN: u64 = 80 << 20;

/// A sheet's entries in the index and the books stay in memory, in both open rounds. A party and
/// two operators can make a worker hold six quotas. At about 300 bytes for each sheet, they then
/// take three tenths of this.
const MEMORY_A_SHEET_BYTES: u64 = 12 << 10;
/// A bid itself goes to disk when memory is short. What stays is its part of the results: an
/// opening or a receipt, which is like its fields, or what the rule can make of it if that is more.
const MEMORY_A_BID_BYTES: u64 = 16;
const MEMORY_A_CIPHERTEXT_BYTE: u64 = 8;
const MEMORY_A_PLAINTEXT_BYTE: u64 = 2;
/// Results are also kept for the windows before, and are copied to be stored and sent.
const MEMORY_A_RESULT_BYTE: u64 = 4;
/// An auction's entries in the listings that a ledger remembers, in the table and among the results
/// take about 1 KiB.
const MEMORY_AN_AUCTION_BYTES: u64 = 8 << 10;
const MEMORY_A_PARAMETER_BYTES: u64 = 512;

/// No default is larger, however few parties share the capacity: a quota that nobody needs only
/// helps a cheater.
const BIDS_MAX: u64 = 400_000;
/// The same for a role that has one slot in an auction.
const SINGLE_SLOT_BIDS_MAX: u64 = 10_000;
const SHEETS_MAX: u64 = 20_000;

/// A role's share is cut for at least so many members, so that the first to come leave room for the
/// next.
const MEMBERS_MIN: u64 = 64;
/// The same for a role whose members bid only in auctions that name them, as many as there may be
/// auctions.
const NAMED_MEMBERS_MIN: u64 = 1024;

/// What an auction may take by default, however short the windows are.
const AUCTION_TIME_MIN: Duration = Duration::from_secs(60);

/// What each shard has at an operator with so many workers, of so much memory or disk each.
pub fn part_for_a_shard(worker_bytes: u64, workers: usize, shards: u16) -> u64 {
    let shards_a_worker = usize::from(shards).div_ceil(workers.max(1));
    worker_bytes / shards_a_worker.max(1) as u64
}

pub fn default_auction_budget(memory_bytes: u64) -> u64 {
    (memory_bytes / 8).min(crate::AUCTION_BUDGET_BYTES)
}

/// One window. Short windows are mostly for trials, where an auction that overruns does less harm
/// than a lack of slots.
pub fn default_auction_time(period: Option<Duration>) -> Duration {
    match period {
        Some(period) => period.max(AUCTION_TIME_MIN),
        None => crate::AUCTION_TIME,
    }
}

/// What so much memory for one shard pays for. An auction may take a quarter of it, so a larger
/// budget needs more. [`crate::disk::within`] cuts it down to what a disk pays for.
///
/// `engine` must run the program, whose own capacity is not looked at.
pub fn capacity(
    program: &Program,
    engine: &Engine,
    memory_bytes: u64,
    auction_budget_bytes: u64,
) -> Capacity {
    let schema = &program.form;
    let bids_max = program.max_auction_bids.unwrap_or(u64::MAX);
    let results = engine.result_price(bids_max);
    let field_bytes = |input: &InputSpec| {
        MEMORY_A_CIPHERTEXT_BYTE * input.ciphertext_bytes as u64
            + MEMORY_A_PLAINTEXT_BYTE * input.plaintext_bytes as u64
    };
    let fields_bytes = schema.inputs.iter().map(field_bytes).max().unwrap_or(0);
    let result_bytes = results.bytes_a_bid.saturating_mul(MEMORY_A_RESULT_BYTE);
    let bid_bytes = result_bytes.max(MEMORY_A_BID_BYTES + fields_bytes);
    let listing_bytes =
        MEMORY_AN_AUCTION_BYTES + MEMORY_A_PARAMETER_BYTES * schema.parameters as u64;
    // Bids and auctions can both be at their limits, so what an auction gives without bids is
    // priced twice as high.
    let auction_bytes = results
        .bytes_an_auction
        .saturating_mul(2 * MEMORY_A_RESULT_BYTE)
        .saturating_add(listing_bytes);
    // All stages of a round are open together.
    let stages_with_bids: BTreeSet<_> = schema.inputs.iter().map(|input| input.stage).collect();
    let divisible_bytes = memory_bytes
        .saturating_sub(FIXED_BYTES)
        .max(memory_bytes / 4);
    let window_bytes = divisible_bytes / stages_with_bids.len().max(1) as u64;
    let sender_entries = if engine.footprint(bids_max).has_sender_entries {
        // These too can be at their limit beside the bids.
        window_bytes / (2 * MEMORY_A_RESULT_BYTE * RECIPIENT_BYTES)
    } else {
        u64::MAX
    };
    Capacity {
        bids: window_bytes / bid_bytes,
        sheets: window_bytes / MEMORY_A_SHEET_BYTES,
        auctions: divisible_bytes / auction_bytes,
        sender_entries,
        memory_bytes: memory_bytes.max(auction_budget_bytes.saturating_mul(4)),
        ..Capacity::UNLIMITED
    }
}

/// By role, the quota of each member if these are all the parties.
///
/// The roles that give inputs have equal shares of the capacity, and a role's members equal parts
/// of its share.
pub fn default_quotas(
    program: &Program,
    capacity: Capacity,
    parties: impl IntoIterator<Item = Party>,
) -> BTreeMap<u8, Quota> {
    let mut members = BTreeMap::<u8, u64>::new();
    for party in parties {
        *members.entry(party.role).or_default() += 1;
    }
    members
        .into_iter()
        .map(|(role, count)| (role, default_quota(program, capacity, role, count)))
        .collect()
}

fn default_quota(program: &Program, capacity: Capacity, role: u8, members: u64) -> Quota {
    let mut bids_max = 0;
    let mut members_min = 1;
    let mut is_open_to_all = false;
    for (input, sender) in sources(&program.form, role) {
        let input_bids_max = if input.slots > 1 {
            BIDS_MAX
        } else {
            SINGLE_SLOT_BIDS_MAX
        };
        bids_max = bids_max.max(input_bids_max);
        match sender {
            SenderRole::Role(_) => is_open_to_all = true,
            SenderRole::Parameter(_) => members_min = NAMED_MEMBERS_MIN,
            SenderRole::Only(_) => {}
        }
    }
    if is_open_to_all {
        members_min = MEMBERS_MIN;
    }
    let planned = round_up(members).max(members_min);

    let mut slots = u64::from(Quota::UNLIMITED.slots);
    for (input, sender) in sources(&program.form, role) {
        let senders_in_an_auction = if matches!(sender, SenderRole::Role(_)) {
            planned
        } else {
            1
        };
        let share = program.max_auction_bids.unwrap_or(u64::MAX) / input.senders.len() as u64;
        let slots_each = share / senders_in_an_auction;
        if slots_each < u64::from(input.slots) {
            slots = slots.min(slots_each);
        }
    }
    let parts = planned * giving_roles(&program.form);
    Quota {
        bids: (capacity.bids / parts).max(1).min(bids_max),
        sheets: (capacity.sheets / parts).clamp(1, SHEETS_MAX).min(bids_max),
        slots: slots.max(1) as u16,
    }
}

/// The inputs that a member of this role could give, and as what.
fn sources(schema: &InputSchema, role: u8) -> Vec<(&InputSpec, SenderRole)> {
    let mut sources = Vec::new();
    for input in &schema.inputs {
        for sender in &input.senders {
            let is_of_role = match *sender {
                SenderRole::Role(giving) => giving == role,
                SenderRole::Only(party) => party.role == role,
                // The schema does not say which role a parameter has.
                SenderRole::Parameter(_) => true,
            };
            if is_of_role {
                sources.push((input, *sender));
            }
        }
    }
    sources
}

/// At most. Each parameter that gives an input is taken to have a role of its own.
fn giving_roles(schema: &InputSchema) -> u64 {
    let mut senders = Vec::new();
    for sender in schema.inputs.iter().flat_map(|input| &input.senders) {
        if !senders.contains(sender) {
            senders.push(*sender);
        }
    }
    senders.len().max(1) as u64
}

/// To three significant bits. So a role that grows is cut anew four times as it doubles, and wastes
/// a fifth at most.
pub fn round_up(members: u64) -> u64 {
    let step = 1 << members.max(1).ilog2().saturating_sub(2);
    members.max(1).next_multiple_of(step)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Arc;

    const MEMORY_BYTES: u64 = 1 << 30;
    /// Its entry in a result, a node of a Merkle tree, and its entry in the index.
    const RECIPIENT_BYTES: u64 = 32 + 32 + 12;

    fn capacity_for(output: &str) -> Capacity {
        capacity_of(&format!(
            "committee 7 tolerating 2; family Carrier; program wordy() {{
                input bids: [u8] from Carrier {{read: all, trust: sender}};
                let bids = endorse bids to {{trust: all}};
                output table to all = {output};
            }}"
        ))
    }

    fn capacity_of(source: &str) -> Capacity {
        let engine = Engine::new(Arc::new(
            bulkhead_compiler::compile(source, Default::default()).unwrap(),
        ));
        let program = crate::describe(
            "wordy",
            source,
            &engine,
            1,
            bulkhead_mpc_core::TripleLayout::SMALL,
        );
        capacity(&program, &engine, MEMORY_BYTES, 0)
    }

    #[test]
    fn the_capacity_pays_for_results_that_are_far_larger_than_their_bids() {
        let capacity = capacity_for(
            "bids.map(|bid| indices(1024).map(|step| bid.value as u64 + step as u64))",
        );
        assert!(capacity.bids * 8192 <= MEMORY_BYTES / 4, "{capacity:?}");
        assert!(capacity.bids * 8192 >= MEMORY_BYTES / 16, "{capacity:?}");
    }

    #[test]
    fn the_capacity_pays_for_each_recipient_that_a_bid_can_name() {
        let capacity = capacity_of(
            "committee 7 tolerating 2; family Carrier; program referrals() {
                input named: [{ partner: party }] from Carrier {read: all, trust: sender};
                let named = endorse named to {read: all, trust: all};
                let partners = named.map(|it| { sender: it.partner });
                output count to each = partners.by_sender(|_, own| own.count());
            }",
        );
        assert!(
            capacity.bids * RECIPIENT_BYTES <= MEMORY_BYTES / 4,
            "{capacity:?}"
        );
    }

    /// The number of such recipients is that of the parties times that of the auctions.
    #[test]
    fn the_capacity_pays_for_an_output_to_every_sender_in_every_auction() {
        const PARTIES: u64 = 640;
        let capacity = capacity_of(include_str!("../../../examples/market.bh"));
        let entries = capacity.bids.min(PARTIES * capacity.auctions);
        let entries = entries.min(capacity.sender_entries);
        assert!(
            entries * RECIPIENT_BYTES <= MEMORY_BYTES / 4,
            "the capacity does not pay for every sender's entry: {capacity:?}"
        );
    }

    #[test]
    fn the_capacity_pays_for_results_that_take_no_bids() {
        let capacity = capacity_for("indices(1024).map(|step| bids.count() as u64 + step as u64)");
        assert!(capacity.auctions * 8192 <= MEMORY_BYTES / 8, "{capacity:?}");
        assert!(
            capacity.auctions * 8192 >= MEMORY_BYTES / 32,
            "{capacity:?}"
        );
    }
}
