//! What loads take of a shard beyond their auctions, for each posting that its capacity has.
//!
//! A party may hold [`LOADS_A_POSTING`] loads for each posting of its quota. Every copy of the ledger has
//! them all, and a shard keeps the resting terms of its part.

use bulkhead_protocol::{
    input_schema::InputSchema,
    ledger::BACKLOG_ROUNDS,
    limits::QUOTAS_MAX,
    load::{LOADS_A_POSTING, row_bytes_max},
    motion::Program,
    resting::{RestingLoad, RestingRow, RowPad},
};

/// A live load in the ledger, with a reference of the greatest length and without its parameters.
const LIVE_LOAD_BYTES: u64 = 256;
/// The windows whose results stay in memory, and the one that is being computed.
const WINDOWS_IN_MEMORY: u64 = 4;
/// The handle of an entry in memory.
const ENTRY_BYTES: u64 = 32;
/// A load's place among the terms that a window works on.
const KEPT_LOAD_BYTES: u64 = 64;

/// How many inputs a load's terms can have. Each is a bid in every run, outside any quota of bids.
pub(crate) fn terms_rows(form: &InputSchema) -> u64 {
    form.terms().count() as u64
}

/// The most that one load's resting terms take in a record.
fn resting_bytes(form: &InputSchema) -> u64 {
    let values = form
        .terms()
        .map(|it| it.plaintext_bytes + it.ciphertext_bytes);
    RestingLoad::BYTES_MAX + RestingRow::BYTES_MAX * terms_rows(form) + values.sum::<usize>() as u64
}

pub(crate) fn memory_bytes(program: &Program) -> u64 {
    let form = &program.form;
    if form.poster.is_none() {
        return 0;
    }
    let live_bytes = LIVE_LOAD_BYTES + size_of::<u64>() as u64 * form.parameters as u64;
    let in_ledger_bytes = live_bytes * u64::from(program.first_sharding().even_parts());
    let recorded_bytes = WINDOWS_IN_MEMORY * (ENTRY_BYTES + resting_bytes(form));
    let rows_bytes = terms_rows(form) * size_of::<(RestingRow, RowPad)>() as u64;
    LOADS_A_POSTING
        * (in_ledger_bytes + recorded_bytes + KEPT_LOAD_BYTES + rows_bytes + resting_bytes(form))
}

/// In one copy of the records of the backlog. Each has all resting terms, and every load ends once.
pub(crate) fn recorded_bytes(form: &InputSchema) -> u64 {
    if form.poster.is_none() {
        return 0;
    }
    let windows = BACKLOG_ROUNDS * u64::from(form.stages);
    let ends = LOADS_A_POSTING + QUOTAS_MAX * windows;
    windows * LOADS_A_POSTING * resting_bytes(form) + ends * row_bytes_max(form, 0)
}

/// In one window's sheets: the row that posts, and a cancellation for it and for each load that is held.
pub(crate) fn sent_bytes(form: &InputSchema) -> u64 {
    // A cancellation has only its reference and its version.
    const CANCELLATION_BYTES: u64 = 80;
    if form.poster.is_none() {
        return 0;
    }
    row_bytes_max(form, form.terms_bytes_max()) + (1 + LOADS_A_POSTING) * CANCELLATION_BYTES
}
