//! Which circuits compute a deployment's results, and how workers get on with them.
//!
//! A program fixes its results. The *circuits* fix how they are reached, and so which gate takes
//! which mask. If two honest operators put one mask on different values, t listeners could read the
//! difference. So the ledger names one set of circuits for each round, a worker computes only
//! if it has those very ones, and the masks of one [serial](CircuitsSerial) are never those of
//! another.
//!
//! A new [release](crate::release) changes them for the rounds that are not open yet. A motion may
//! also move all rounds, since the ledger cannot see which are published. Every window that a worker
//! has not stored is then computed under the latest serial, perhaps for the second time. Nothing
//! under a head may therefore depend on the circuits.

pub use bulkhead_mpc_core::CircuitsSerial;
use bulkhead_primitives::{DeploymentId, Digest, Shard};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Circuits {
    /// Each change raises it by one, even one that goes back to an earlier hash.
    pub serial: CircuitsSerial,
    /// Of the code that assigns masks: see `bulkhead_deployment::this_release`.
    pub hash: Digest,
    /// What the circuits are tuned for. Unlike the compiler's network, it is not in the program's
    /// hash.
    pub network: Network,
}

impl Circuits {
    /// The circuits that may follow these.
    pub fn next(&self, hash: Digest, network: Network) -> Self {
        Self {
            serial: CircuitsSerial(self.serial.0.saturating_add(1)),
            hash,
            network,
        }
    }
}

/// The links between operators.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    pub round_trip_micros: u32,
    /// What one operator can send to all its peers together.
    pub megabits_per_second: u32,
}

impl Network {
    const ROUND_TRIP_MAX: Duration = Duration::from_secs(60);

    pub fn round_trip(self) -> Duration {
        Duration::from_micros(self.round_trip_micros.into())
    }

    pub fn bytes_a_second(self) -> u64 {
        u64::from(self.megabits_per_second) * 125_000
    }

    pub(crate) fn is_usable(self) -> bool {
        self.megabits_per_second > 0 && self.round_trip() <= Self::ROUND_TRIP_MAX
    }
}

/// One worker's own account of its computing. Nobody signs it, and no result depends on it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Computing {
    /// For each shard that has one, the earliest window that this worker cannot compute.
    pub stalls: Vec<Stall>,
    /// For each shard that this process has computed.
    pub costs: Vec<(DeploymentId, u16, Cost)>,
    /// For each shard that has had bids here, the bytes that a window like its latest ones sends to
    /// each peer.
    pub demands: Vec<(DeploymentId, u16, u64)>,
    /// For each shard, the latest windows that this process has computed.
    pub paces: Vec<Pace>,
}

/// How fast one worker has computed one shard of a window.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    pub shard: Shard,
    /// The time of all its streams together, less what they have waited for peers and triples.
    pub busy: Duration,
    pub and_gates: u64,
}

impl Pace {
    pub const WINDOWS_KEPT: usize = 2;
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub shard: Shard,
    pub reason: String,
}

/// What some computations took.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    /// In all of them together.
    pub and_gates: u64,
    /// The most that followed one another in any one stream.
    pub exchanges: u64,
}

impl Cost {
    pub fn add(&mut self, other: Self) {
        self.and_gates = self.and_gates.saturating_add(other.and_gates);
        self.exchanges = self.exchanges.max(other.exchanges);
    }
}
