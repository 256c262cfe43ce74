//! Changes that take the approval of five operators.

use crate::{
    circuits::Circuits,
    input_schema::InputSchema,
    limits::{Capacity, Quota},
};
use bulkhead_mpc_core::TripleLayout;
use bulkhead_primitives::{
    AuctionId, DeploymentId, Digest, Party, PublicKey, Statement, Time, Window,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The log enacts a motion once. To make the same change twice, give it another serial number.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Motion {
    pub serial: u64,
    pub change: Change,
}

impl Statement for Motion {
    const DOMAIN: &'static str = "motion";
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Takes the next deployment number. The program's name must be new.
    Deploy {
        program: Box<Program>,
        schedule: Schedule,
    },
    /// A party keeps its first key for good. A bidder with a new key takes a new number.
    Admit {
        deployment: DeploymentId,
        bidders: Vec<Bidder>,
    },
    /// Gives admitted parties other quotas, from the first round that is not yet open.
    Limit {
        deployment: DeploymentId,
        /// `None` leaves it as it is.
        capacity: Option<Capacity>,
        quotas: Vec<(Party, Quota)>,
    },
    /// Its sheets get no more receipts, and count for nothing from the first round that is not yet
    /// open. Its key is revoked in every later version of the rule too.
    Revoke {
        deployment: DeploymentId,
        party: Party,
    },
    /// Adds auctions, from number `first` on, to a round that no operator has sealed in the log.
    List {
        deployment: DeploymentId,
        round: u64,
        first: AuctionId,
        parameters: Vec<Vec<u64>>,
    },
    Reschedule {
        deployment: DeploymentId,
        schedule: Schedule,
    },
    /// The rounds that are open are the last.
    Retire { deployment: DeploymentId },
    /// Every window that is not stored is computed under these circuits, which must have the next
    /// serial.
    MoveCircuits {
        deployment: DeploymentId,
        circuits: Circuits,
    },
    /// Names a later deployment as the rule's next version, for good, and admits some of the
    /// parties to it under the keys that they have. Nothing else carries over.
    Succeed {
        deployment: DeploymentId,
        successor: DeploymentId,
        bidders: Vec<Bidder>,
    },
}

/// The deployment that has a rule's next version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    pub id: DeploymentId,
    pub name: String,
}

/// A program, and every constant that decides which mask goes on which value.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub name: String,
    pub source: String,
    /// The compiler's options, encoded.
    pub options: Bytes,
    /// The hash of the compiled program. A node whose compiler makes another refuses to run it.
    pub hash: Digest,
    pub form: InputSchema,
    /// Those that it is deployed with. The ledger has the latest.
    pub first_circuits: Circuits,
    /// All take sheets. Auction `k` is cleared in shard `k % clearing_shards()`.
    pub shards: u16,
    pub shape: TripleLayout,
    /// The capacity that the deployment starts with. A [`Change::Limit`] may state another.
    pub capacity: Capacity,
    /// The most bids that one input may have in one auction: as many as the operators' budget for
    /// an auction pays for. The ledger admits no party whose slots could add up to more. `None` is
    /// no budget.
    ///
    /// In a program with groups it bounds the bids of a whole round, and its auctions too.
    pub max_auction_bids: Option<u64>,
    /// The memory that one batch of auctions is meant to take. How a round is cut picks the masks,
    /// so this is never one operator's own setting.
    pub batch_bytes: u64,
    /// With wide gates, a round takes only as many streams as get so many bids each. Zero spreads
    /// any round over all.
    pub stream_bids_min: u32,
}

/// The shard that clears an auction, in a deployment with so many.
pub fn clearing_shard(auction: AuctionId, shards: u16) -> u16 {
    (auction % u32::from(shards)) as u16
}

impl Program {
    /// How many of the first shards clear auctions. A group must be in one, and any auctions may
    /// turn out to be a group. So a program with groups has all in shard 0.
    pub fn clearing_shards(&self) -> u16 {
        if self.form.group_key.is_some() {
            1
        } else {
            self.shards
        }
    }

    pub fn shard_of(&self, auction: AuctionId) -> u16 {
        clearing_shard(auction, self.clearing_shards())
    }

    /// Those of so many listed auctions that a shard clears, rising.
    pub fn auctions_of(
        &self,
        index: u16,
        listed: u32,
    ) -> impl ExactSizeIterator<Item = AuctionId> + use<> {
        let first = if index < self.clearing_shards() {
            index.into()
        } else {
            listed
        };
        (first..listed).step_by(self.clearing_shards().into())
    }

    /// The shard that takes a party's sheets. It never changes, so a saved sheet never turns invalid,
    /// and no bid is ever encrypted a second time for another shard.
    pub fn intake_shard(&self, party: Party) -> u16 {
        let sum = u64::from(party.role) + u64::from(party.number);
        (sum % u64::from(self.shards)) as u16
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bidder {
    pub party: Party,
    pub key: PublicKey,
    pub quota: Quota,
}

/// Windows close one after another, a period apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// The round whose first stage closes at `close`.
    pub round: u64,
    pub close: Time,
    pub period: Duration,
}

impl Schedule {
    /// Each operator closes a window when its administrator says so.
    pub const BY_HAND: Self = Self {
        round: 0,
        close: Time::NEVER,
        period: Duration::ZERO,
    };

    pub fn close_of(&self, window: Window, stages: u8) -> Time {
        let position =
            |round: u64, stage: u8| u128::from(round) * u128::from(stages) + u128::from(stage);
        let this = position(window.round, window.stage);
        let anchor = position(self.round, 0);
        let periods = this.abs_diff(anchor).try_into().unwrap_or(u32::MAX);
        let distance = self.period.saturating_mul(periods);
        if this >= anchor {
            self.close + distance
        } else {
            self.close - distance
        }
    }
}
