//! The limits that a deployment and its parties get when the administrators state none.
//!
//! Motions carry these as plain numbers, so changing a default here changes nothing that is
//! deployed.

use crate::loads;
use bulkhead_engine::{Engine, RECIPIENT_BYTES};
use bulkhead_primitives::{AuctionId, Party};
use bulkhead_protocol::{
    input_schema::{InputSchema, InputSpec, SenderRole},
    limits::{Capacity, QUOTAS_MAX, Quota, WITHDRAWAL_SHEETS_MAX},
    load::STATE_KEYS_A_POSTING,
    motion::Program,
    party_seal::PARTY_SEAL_SHEETS_MAX,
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
/// An entry grows by 4 bytes for each further shard that the sheet has bids for. This prices those
/// in the same proportion.
const MEMORY_A_SHEET_AND_SHARD_BYTES: u64 = 192;
/// A bid itself goes to disk when memory is short. What stays is its part of the results: an
/// opening or a receipt, which is like its fields, or what the rule can make of it if that is more.
const MEMORY_A_BID_BYTES: u64 = 16;
/// Each bid may be withdrawn beside the quota. That adds no output. What stays is its auction's number
/// in the participation, and half of an entry among those who are blamed.
const MEMORY_A_WITHDRAWAL_BYTES: u64 = (size_of::<AuctionId>() + size_of::<Party>() / 2) as u64;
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
/// For all shards together. With more, a party could put off its revocation until the close.
const SHEETS_MAX: u64 = PARTY_SEAL_SHEETS_MAX - WITHDRAWAL_SHEETS_MAX;
const POSTINGS_MAX: u64 = 2_000;

/// A role's share is cut for at least so many members, so that the first to come leave room for the
/// next.
const MEMBERS_MIN: u64 = 64;
/// The same for a role whose members bid only in auctions that name them, as many as there may be
/// auctions.
const NAMED_MEMBERS_MIN: u64 = 1024;

/// A shorter period is a trial's.
const PERIOD_MIN: Duration = Duration::from_secs(10);
const TRIALS_AUCTION_TIME: Duration = Duration::from_secs(60);

/// How many times its capacity a round can have, without any party having overdrawn.
#[derive(Clone, Copy)]
pub struct CountedQuotas {
    pub bids: u64,
    pub auctions: u64,
}

impl CountedQuotas {
    pub fn of(form: &InputSchema) -> Self {
        let quotas = |is_strict| if is_strict { QUOTAS_MAX } else { 1 };
        Self {
            bids: quotas(form.group_key.is_some()),
            auctions: quotas(form.group_key.is_some() || form.poster.is_some()),
        }
    }
}

/// What each shard has at an operator with so many workers, of so much memory or disk each.
pub fn part_for_a_shard(worker_bytes: u64, workers: usize, shards: u16) -> u64 {
    let shards_a_worker = usize::from(shards).div_ceil(workers.max(1));
    worker_bytes / shards_a_worker.max(1) as u64
}

pub fn default_auction_budget(memory_bytes: u64) -> u64 {
    (memory_bytes / 8).min(crate::AUCTION_BUDGET_BYTES)
}

/// One window. In a trial, an auction that overruns does less harm than a lack of slots.
pub fn default_auction_time(period: Option<Duration>) -> Duration {
    match period {
        Some(period) if period < PERIOD_MIN => TRIALS_AUCTION_TIME,
        Some(period) => period,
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
    let bid_bytes = result_bytes
        .max(MEMORY_A_BID_BYTES + fields_bytes)
        .saturating_add(MEMORY_A_WITHDRAWAL_BYTES);
    let listing_bytes =
        MEMORY_AN_AUCTION_BYTES + MEMORY_A_PARAMETER_BYTES * schema.parameters as u64;
    // Loads are held within one quota, however many a round may run. They may take half of a listing's margin.
    let loads_bytes = loads::memory_bytes(program) / CountedQuotas::of(schema).auctions;
    let listing_bytes = listing_bytes.max(listing_bytes / 2 + loads_bytes);
    // Bids and auctions can both be at their limits, so what an auction gives without bids is
    // priced twice as high.
    let auction_bytes = results
        .bytes_an_auction
        .saturating_mul(2 * MEMORY_A_RESULT_BYTE)
        .saturating_add(listing_bytes)
        .saturating_add(bid_bytes.saturating_mul(loads::terms_rows(schema)));
    // All stages of a round are open together.
    let stages_with_bids: BTreeSet<_> = schema.inputs.iter().map(|input| input.stage).collect();
    let divisible_bytes = memory_bytes
        .saturating_sub(FIXED_BYTES)
        .max(memory_bytes / 4);
    let window_bytes = divisible_bytes / stages_with_bids.len().max(1) as u64;
    let counted = CountedQuotas::of(schema);
    let sender_entries = if engine.footprint(bids_max).has_sender_entries {
        // These too can be at their limit beside the bids.
        window_bytes / (2 * MEMORY_A_RESULT_BYTE * RECIPIENT_BYTES) / counted.auctions
    } else {
        u64::MAX
    };
    let further_shards = u64::from(program.shards).saturating_sub(1);
    let sheet_bytes = MEMORY_A_SHEET_BYTES + further_shards * MEMORY_A_SHEET_AND_SHARD_BYTES;
    // A round with groups is cleared as one, so the budget for an auction must pay for all of it.
    let round_max = match program.max_auction_bids {
        Some(most) if schema.group_key.is_some() => most,
        _ => u64::MAX,
    };
    let mut auctions = (divisible_bytes / auction_bytes).min(round_max);
    if schema.group_key.is_some() {
        auctions = auctions_with_room_for_results(engine, auctions, divisible_bytes);
    }
    Capacity {
        bids: (window_bytes / bid_bytes).min(round_max) / counted.bids,
        sheets: window_bytes / sheet_bytes,
        auctions: auctions / counted.auctions,
        sender_entries,
        memory_bytes: memory_bytes.max(auction_budget_bytes.saturating_mul(4)),
        ..Capacity::UNLIMITED
    }
}

/// Up to `most`. Each auction of a group may output a list of them all, so a round's results can
/// grow with the square of its auctions, without a single bid.
fn auctions_with_room_for_results(engine: &Engine, most: u64, memory_bytes: u64) -> u64 {
    let mut fitting = 0;
    let mut too_many = most + 1;
    while too_many - fitting > 1 {
        let auctions = fitting.midpoint(too_many);
        let result_bytes = engine.footprint(auctions).result_bytes;
        if result_bytes.saturating_mul(2 * MEMORY_A_RESULT_BYTE) <= memory_bytes {
            fitting = auctions;
        } else {
            too_many = auctions;
        }
    }
    fitting
}

/// By role, the quota of each member if these are all the parties.
///
/// The roles that give inputs have equal shares of the capacity, and a role's members equal parts
/// of its share: of the bids with all members, and of the sheets with those of one intake shard.
/// Posters share three quarters of the auctions, which leaves the rest to the administrators' listings and to
/// quotas that they raise.
pub fn default_quotas(
    program: &Program,
    capacity: Capacity,
    parties: impl IntoIterator<Item = Party>,
) -> BTreeMap<u8, Quota> {
    let mut members = BTreeMap::<u8, Vec<u64>>::new();
    for party in parties {
        let by_shard = members
            .entry(party.role)
            .or_insert_with(|| vec![0; program.shards.into()]);
        by_shard[usize::from(program.first_sharding().intake_shard(party).index())] += 1;
    }
    // Whoever may bid in any auction may have an output in each one that is posted.
    let open_roles = members
        .iter()
        .filter(|(role, _)| program.form.is_open_to(**role));
    let senders = round_up(open_roles.flat_map(|(_, by_shard)| by_shard).sum()).max(MEMBERS_MIN);
    let capacity = Capacity {
        auctions: capacity.auctions.min(capacity.sender_entries / senders),
        ..capacity
    };
    members
        .into_iter()
        .map(|(role, by_shard)| (role, default_quota(program, capacity, role, &by_shard)))
        .collect()
}

/// `members` has the number of the role's members in each intake shard.
fn default_quota(program: &Program, capacity: Capacity, role: u8, members: &[u64]) -> Quota {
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
    let poster = program.form.poster.as_ref();
    let posts = program.form.may_post(Party { role, number: 0 });
    if posts {
        // Postings travel in sheets, even if the poster gives no input.
        bids_max = bids_max.max(POSTINGS_MAX);
        if poster.is_some_and(|poster| matches!(poster.role, SenderRole::Role(_))) {
            members_min = NAMED_MEMBERS_MIN;
        }
    }
    if is_open_to_all {
        members_min = MEMBERS_MIN;
    }
    let planned = round_up(members.iter().sum()).max(members_min);
    let shards = u64::from(program.shards);
    let in_fullest_shard = members.iter().copied().max().unwrap_or(0);
    let planned_in_a_shard = round_up(in_fullest_shard).max(members_min.div_ceil(shards));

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
    let clearing_shards = u64::from(program.first_sharding().even_parts());
    // Each member's part of what a clearing shard has room for. The members of one intake shard send
    // that for every clearing shard.
    let in_intake =
        (planned_in_a_shard * clearing_shards).div_ceil(program.first_sharding().intake_skew_max());
    let parts = planned.max(in_intake);
    let mut postings = 0;
    if posts {
        let mut auctions = capacity.auctions.saturating_mul(clearing_shards) / parts;
        let could_run_out = program.form.state_keys_for(u64::MAX) > capacity.auctions / 2 / planned;
        if program.form.state_key.is_some() && could_run_out {
            auctions = auctions.min(capacity.auctions / STATE_KEYS_A_POSTING / planned);
        }
        postings = (auctions - auctions.div_ceil(4)).clamp(1, POSTINGS_MAX);
    }
    let roles = giving_roles(&program.form);
    let bids = capacity.bids / (parts * roles);
    let sheets = Quota::sheets_within(capacity.sheets / (planned_in_a_shard * roles));
    let sheets_max = SHEETS_MAX.min(bids_max * shards);
    Quota {
        bids: bids.max(1).min(bids_max),
        sheets: sheets.max(1).min(sheets_max),
        slots: slots.max(1) as u16,
        postings,
        borrows: false,
        is_default: true,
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

/// At most. Each parameter that gives an input or posts is taken to have a role of its own.
fn giving_roles(schema: &InputSchema) -> u64 {
    let mut senders = Vec::new();
    for sender in schema.inputs.iter().flat_map(|input| &input.senders) {
        if !senders.contains(sender) {
            senders.push(*sender);
        }
    }
    if let Some(poster) = &schema.poster
        && !senders.contains(&poster.role)
        && !senders.contains(&SenderRole::Parameter(poster.word))
    {
        senders.push(poster.role);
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

    fn with_groups(output: &str, shards: u16) -> (Program, Engine) {
        let source = format!(
            "committee 7 tolerating 2; family Shipper;
            program wordy(shipper: Shipper) posted by shipper {{
                group per round;
                output table to all = {output};
            }}"
        );
        let compiled = bulkhead_compiler::compile(&source, Default::default()).unwrap();
        let engine = Engine::new(Arc::new(compiled));
        let layout = bulkhead_mpc_core::TripleLayout::SMALL;
        let program = crate::describe("wordy", &source, &engine, shards, layout);
        (program, engine)
    }

    #[test]
    fn the_capacity_pays_for_results_that_grow_with_the_auctions_of_a_group() {
        let output = "across_group(indices(256).map(|step| auction as u64 + step as u64))";
        let (program, engine) = with_groups(output, 1);
        let auctions = capacity(&program, &engine, MEMORY_BYTES, 0).auctions;
        // Each auction's result has 256 words for every auction.
        let result_bytes = auctions * auctions * 256 * 8;
        assert!(result_bytes <= MEMORY_BYTES / 4, "{auctions}");
        assert!(result_bytes >= MEMORY_BYTES / 1024, "{auctions}");
    }

    #[test]
    fn the_postings_of_a_program_with_groups_fit_the_one_shard_that_clears_them() {
        let (program, engine) = with_groups("across_group(auction).sum()", 8);
        let capacity = capacity(&program, &engine, MEMORY_BYTES, 0);
        let posters = (0..1024).map(|number| Party { role: 0, number });
        let postings = default_quotas(&program, capacity, posters)[&0].postings;
        assert!(postings > 0);
        assert!(1024 * postings <= capacity.auctions, "{postings}");
    }
}
