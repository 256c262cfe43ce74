//! How a worker divides what [`FIXED_BYTES`] leave of its memory.
//!
//! Each use has a part of its own, and when that is full it costs time: bytes go to a scratch file,
//! a party that does not read loses its links, or fewer batches run at once. None of it changes
//! what is sent to another operator, and none of it refuses a sheet.
//!
//! | use | part | shared by |
//! | --- | --- | --- |
//! | sheets, records, and what is kept for laggards | 1/8 | all shards and windows |
//! | bidders' links | 1/16 | all bidders |
//! | the QUIC connections of busy bidders | 3/64. Any more stay on TCP | all bidders |
//! | the QUIC connections with another operator | up to 1/16, which is a shard's links for each 2 GiB. Any more stay on TCP | each operator |
//! | sheets that wait for their check | 1/32, and one request for each party | all bidders |
//! | bids as shares | 1/16 | each open window |
//! | triples, and pages touched ahead of the close | 1/16 each | the window that closes next, which inherits the products |
//! | batches | 1/4, or less if the index of sheets is large | the window that is cleared |
//!
//! The last three are parts of what one shard has, and all the worker's shards have the same. The rest is for the sheets' index and the
//! results, which the deployment's capacity bounds (`bulkhead_deployment::sizing`).
//!
//! An operator's part is what it can take by cheating, so two of those parts may be full. The other
//! fractions pay for that by shrinking alike ([`less_quic`]), except those for the bidders'
//! connections and for batches, which one auction may need in full. An honest operator's connections
//! hold little, and count among the fixed bytes. A worker of under 2 GiB keeps all its links with
//! other operators on TCP, and pays nothing.

use bulkhead_deployment::sizing::FIXED_BYTES;
use bulkhead_host::{LinkBudget, SpoolBudget};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// Less would not hold one request and one page of results, and then nobody could be served.
const LINK_BYTES_MIN: usize = 16 << 20;
/// Enough for one operator's connections for one shard.
const SHARD_QUIC_BYTES: u64 = 128 << 20;
const CHEATERS_MAX: u64 = 2;

/// What to give
/// [`Runtime::allow_quic_from_bidders`](bulkhead_host::Runtime::allow_quic_from_bidders).
pub fn bidders_quic_bytes(memory_bytes: u64) -> usize {
    usize::try_from(memory_bytes / 64 * 3).unwrap_or(usize::MAX)
}

/// What to give
/// [`Runtime::allow_quic_with_each_operator`](bulkhead_host::Runtime::allow_quic_with_each_operator).
pub fn operators_quic_bytes(memory_bytes: u64) -> usize {
    let shards = memory_bytes / 16 / SHARD_QUIC_BYTES;
    usize::try_from(shards * SHARD_QUIC_BYTES).unwrap_or(usize::MAX)
}

/// What is left of `bytes` for the parts that pay for cheaters' QUIC connections, at a worker that
/// has `memory_bytes` in all.
pub fn less_quic(bytes: u64, memory_bytes: u64) -> u64 {
    let quic_bytes = CHEATERS_MAX * operators_quic_bytes(memory_bytes) as u64;
    if quic_bytes == 0 {
        return bytes;
    }
    // Those parts of the table add up to 15/32, with two open windows.
    let paying_bytes = (memory_bytes - FIXED_BYTES) / 32 * 15;
    let left = u128::from(bytes) * u128::from(paying_bytes - quic_bytes) / u128::from(paying_bytes);
    left as u64
}

pub struct Budgets {
    pub spools: SpoolBudget,
    pub bidder_links: LinkBudget,
    pub unchecked_sheets: Arc<Semaphore>,
}

impl Budgets {
    pub fn new(memory_bytes: u64) -> Self {
        let memory_bytes = less_quic(memory_bytes.saturating_sub(FIXED_BYTES), memory_bytes);
        let addressable_bytes = usize::try_from(memory_bytes).unwrap_or(usize::MAX);
        Self {
            spools: SpoolBudget::new(memory_bytes / 8),
            bidder_links: LinkBudget::new(LINK_BYTES_MIN.max(addressable_bytes / 16)),
            unchecked_sheets: Arc::new(Semaphore::new(addressable_bytes / 32)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// They take nothing from the rest, which the capacity has promised to the index and the results.
    #[test]
    fn the_parts_leave_room_for_the_quic_connections_of_two_cheaters() {
        for memory_mib in [256, 1024, 2047, 2048, 3000, 8 << 10, 1 << 20] {
            let memory_bytes: u64 = memory_mib << 20;
            let spare_bytes = memory_bytes - FIXED_BYTES;
            // The table above, with two open windows.
            let parts_of = |bytes: u64| [8, 16, 32, 16, 16, 16, 16].map(|divisor| bytes / divisor);
            let paying_bytes = less_quic(spare_bytes, memory_bytes);
            let quic_bytes = 2 * operators_quic_bytes(memory_bytes) as u64;
            let taken_bytes = parts_of(paying_bytes).iter().sum::<u64>() + quic_bytes;
            assert!(
                taken_bytes <= parts_of(spare_bytes).iter().sum::<u64>(),
                "two cheaters' QUIC connections have no room beside the other parts of {memory_mib} MiB"
            );
            let all_bytes = taken_bytes + spare_bytes / 4 + bidders_quic_bytes(memory_bytes) as u64;
            assert!(all_bytes <= spare_bytes);
            let unchecked_bytes = Budgets::new(memory_bytes)
                .unchecked_sheets
                .available_permits();
            assert_eq!(unchecked_bytes as u64, paying_bytes / 32);
        }
    }
}
