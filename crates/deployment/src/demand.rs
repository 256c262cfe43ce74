//! What one shard of a deployment can take of a worker, with the quotas and listings that it has.
//!
//! A capacity is cut for a worker that has nothing else to do, and few deployments fill theirs. So
//! shards share a worker for as long as their demands add up to no more than it has.

use crate::{disk::Parts, sizing::BATCH_BYTES_MIN};
use bulkhead_protocol::{ledger::Deployment, limits::Capacity};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Demand {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

impl Demand {
    /// Of the dearest round that is open or to come. A deployment that states no capacity has none.
    pub fn of(deployment: &Deployment) -> Self {
        Self::from_round(deployment, deployment.first_open().round)
    }

    /// The same with the agreed rounds from this one on, which take their room until they are published.
    pub fn from_round(deployment: &Deployment, unpublished: u64) -> Self {
        if deployment.capacity() == Capacity::UNLIMITED {
            return Self::default();
        }
        let mut most = Self::default();
        let first = unpublished.clamp(
            deployment.first_in_backlog().round,
            deployment.first_open().round,
        );
        for round in first..=deployment.first_future_round() {
            most = most.max(Self::in_round(
                deployment,
                round,
                deployment.capacity_of_version(round),
            ));
            if let Some(former) = deployment.former_capacity(round) {
                most = most.max(Self::in_round(deployment, round, former));
            }
        }
        most
    }

    fn in_round(deployment: &Deployment, round: u64, capacity: Capacity) -> Self {
        let program = deployment.program_of(round);
        let listed = deployment.most_auctions(round);
        let bounds = deployment.promised_bounds(listed, deployment.pool(round), round, &[]);
        let auctions = bounds.auctions.max(bounds.state_keys);

        // A capacity pays for all its limits at once. Bids and sheets take about the same.
        let memory = |used, room| part(capacity.memory_bytes, used, room);
        let bids_and_sheets_bytes =
            memory(bounds.bids, capacity.bids) / 2 + memory(bounds.sheets, capacity.sheets) / 2;
        // However many shards share a worker, each runs one batch at least, in a quarter of its part.
        let batch_bytes = if bounds.largest_auction <= program.batch_bids_max {
            program.batch_bytes
        } else {
            program.auction_bytes
        };
        let memory_bytes = bids_and_sheets_bytes
            .max(memory(auctions, capacity.auctions))
            .max(memory(bounds.sender_entries, capacity.sender_entries))
            .max(batch_bytes.max(BATCH_BYTES_MIN).saturating_mul(4));

        let divided_bytes = capacity
            .disk_bytes
            .saturating_sub(capacity.fixed_disk_bytes);
        let parts = Parts::of(&program.form);
        let disk = |parts, used, room| part(divided_bytes / Parts::ALL * parts, used, room);
        // The disk also has the sheets that the shard takes for others to clear.
        let skew = deployment.sharding(round).intake_skew_max();
        let bids = bounds.bids.max(bounds.intake_bids.div_ceil(skew));
        let auctions = auctions.max(bounds.intake_postings.div_ceil(skew));
        let disk_bytes = capacity.fixed_disk_bytes
            + disk(parts.bids, bids, capacity.bids)
            + disk(parts.sheets, bounds.sheets, capacity.sheets)
            + disk(parts.auctions, auctions, capacity.auctions);
        Self {
            memory_bytes,
            disk_bytes,
        }
    }

    /// The more of each.
    pub fn max(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.max(other.memory_bytes),
            disk_bytes: self.disk_bytes.max(other.disk_bytes),
        }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            memory_bytes: self.memory_bytes.saturating_add(other.memory_bytes),
            disk_bytes: self.disk_bytes.saturating_add(other.disk_bytes),
        }
    }

    /// Its part of that memory or of that disk, whichever is larger.
    pub fn millionths_of(self, room: Self) -> u64 {
        let memory = part(1_000_000, self.memory_bytes, room.memory_bytes);
        memory.max(part(1_000_000, self.disk_bytes, room.disk_bytes))
    }

    pub fn is_within(self, other: Self) -> bool {
        self.max(other) == other
    }
}

/// Of so many bytes, which pay for `room`.
fn part(bytes: u64, used: u64, room: u64) -> u64 {
    let part = u128::from(bytes) * u128::from(used.min(room)) / u128::from(room.max(1));
    part as u64
}
