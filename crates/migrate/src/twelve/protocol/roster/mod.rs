//! Changing an operator's key, or the operator itself: rules Y1 to Y9.

pub mod history;

pub use history::{Confirmation, LoggedChange, RosterHistory};

use bulkhead_primitives::{Digest, OperatorId, PublicKey, Signature, Statement};
use serde::{Deserialize, Serialize};

/// How often one root key may rotate. Each time costs a ceremony, and stays in the history for good.
pub const ROTATIONS_MAX: usize = 32;
pub const GATEWAYS_MAX: usize = 256;
pub const ADDRESS_BYTES_MAX: usize = 261;

/// What a motion can change about an operator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterChange {
    /// Gives an operator its first root key, or one in the place of a lost one.
    Root {
        operator: OperatorId,
        /// So a motion that lies in wait cannot undo a later one.
        replaces: Option<PublicKey>,
        root: PublicKey,
    },
    /// Gives a place to a newcomer. It names no key of the leaver's, who could void it by rotating.
    Replace {
        operator: OperatorId,
        key: PublicKey,
        root: PublicKey,
        addresses: Addresses,
    },
}

/// As in a `Contact`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    pub control: String,
    pub gateways: Vec<String>,
}

impl Addresses {
    pub fn are_well_formed(&self) -> bool {
        let is_address = |address: &String| {
            let (host, port) = address.rsplit_once(':').unwrap_or_default();
            address.len() <= ADDRESS_BYTES_MAX
                && !host.is_empty()
                && host.bytes().all(|byte| byte.is_ascii_graphic())
                && port.parse::<std::num::NonZeroU16>().is_ok()
        };
        (1..=GATEWAYS_MAX).contains(&self.gateways.len())
            && self.gateways.iter().chain([&self.control]).all(is_address)
    }
}

/// An operator's wish for a new key. It cannot change an address, or a cheater could aim all bidders
/// at a victim.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    pub operator: OperatorId,
    /// No key serves twice, so this orders the operator's rotations.
    pub from: PublicKey,
    pub to: PublicKey,
}

impl Rotation {
    pub fn digest(&self, first_keys: &[PublicKey]) -> Digest {
        Digest::of("rotation", &(first_keys, self))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedRotation {
    pub rotation: Rotation,
    pub by_root: Signature,
    /// Without it, a cheater could take another's new key first, and so void that change.
    pub by_new_key: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    /// The serial of the roster that it makes.
    pub serial: u32,
    pub operator: OperatorId,
    pub key: PublicKey,
    /// `None` if the operator stays.
    pub newcomer: Option<Addresses>,
}

impl Statement for KeyChange {
    const DOMAIN: &'static str = "key change";
}
