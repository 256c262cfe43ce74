//! Which circuits compute a deployment's results, and how workers get on with them.

pub use bulkhead_mpc_core::CircuitsSerial;
use bulkhead_primitives::Digest;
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

    pub fn is_usable(self) -> bool {
        self.megabits_per_second > 0 && self.round_trip() <= Self::ROUND_TRIP_MAX
    }
}
