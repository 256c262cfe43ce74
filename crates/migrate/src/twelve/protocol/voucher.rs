//! Vouchers, with which a party proves a private output to anyone: rules T1 to T4.

use crate::twelve::protocol::results::ShardResult;
use bulkhead_mpc_core::PadPart;
use bulkhead_primitives::{Digest, Statement, Window, merkle};
use serde::{Deserialize, Serialize};

/// "These results are of this program, and these are the pads of their private outputs."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub cleared: ShardResult,
    /// See `program_digest`.
    pub program: Digest,
    /// The Merkle root of the pages' roots. The pages have each recipient's `leaf`, in bidder order.
    pub pads: Digest,
}

impl Statement for Voucher {
    const DOMAIN: &'static str = "voucher";

    fn window(&self) -> Option<Window> {
        Some(self.cleared.shard.window)
    }
}

/// Where a recipient's leaf is in a voucher.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Its index in its page, and its path there.
    pub leaf: (u32, merkle::Proof),
    /// The page's number, and its path.
    pub page: (u32, merkle::Proof),
}

/// The pad of one private output, with its paths up to a voucher.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disclosure {
    /// The output's index among those of its recipient in the shard.
    pub output: u32,
    /// For each seed, the part and its path in that seed's tree.
    pub parts: Vec<(PadPart, merkle::Proof)>,
    /// Of the recipient's leaf.
    pub place: Place,
}
