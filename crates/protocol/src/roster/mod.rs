//! Changing an operator's key, or the operator itself: rules Y1 to Y9.
//!
//! An operator's *place* is its number. It gets a new key in three steps, each an entry of the log.
//!
//! 1. The operator's root key asks for it by a [`Rotation`], or five administrators do by a
//!    [motion](RosterChange::Replace).
//! 2. Five control nodes certify it as the next [`KeyChange`], which ends the consensus epoch. The old
//!    key is now *retired*. These certificates make the [`RosterHistory`], by which anybody can follow.
//! 3. A ceremony makes seeds that no retired key has had. Its signatures *confirm* the history.

mod history;

pub use history::{Confirmation, Directory, LoggedChange, RosterHistory};

use bulkhead_primitives::{Digest, OperatorId, PublicKey, SecretKey, Signature, Statement};
use serde::{Deserialize, Serialize};

/// How often one root key may rotate. Each time costs a ceremony, and stays in the history for good.
pub const ROTATIONS_MAX: usize = 32;
pub const GATEWAYS_MAX: usize = 256;
pub const ADDRESS_BYTES_MAX: usize = 261;
/// Some thousands of changes.
pub const HISTORY_BYTES_MAX: usize = 2 << 20;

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

/// As in a [`Contact`](crate::genesis::Contact).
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
    /// The founders' keys name the cluster, so that the cluster file is all that an offline signer needs.
    pub fn digest(&self, first_keys: &[PublicKey]) -> Digest {
        Digest::of("rotation", &(first_keys, self))
    }

    pub fn sign(
        self,
        first_keys: &[PublicKey],
        root: &SecretKey,
        new: &SecretKey,
    ) -> SignedRotation {
        let digest = self.digest(first_keys);
        SignedRotation {
            rotation: self,
            by_root: root.sign(&digest),
            by_new_key: new.sign(&digest),
        }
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
    /// The [serial](bulkhead_primitives::Roster::serial) of the roster that it makes.
    pub serial: u32,
    pub operator: OperatorId,
    pub key: PublicKey,
    /// `None` if the operator stays.
    pub newcomer: Option<Addresses>,
}

impl Statement for KeyChange {
    const DOMAIN: &'static str = "key change";
}

/// The one frame that anybody may send to any node, on a link on which no key is checked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterRequest {
    History,
    /// For a control node, which need not be the operator's own: a thief may have unseated that.
    Rotate(Box<SignedRotation>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterReply {
    pub history: RosterHistory,
    /// Why the node has not submitted the rotation. Nobody vouches for it.
    pub refusal: Option<String>,
}
