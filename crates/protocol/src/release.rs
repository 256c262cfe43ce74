//! What a software release can run, and how an operator tells the log: rules I1 to I5.
//!
//! The *protocol version* covers formats, the ledger's rules and results. The
//! [circuits](crate::circuits) cover which mask goes on which value. A release that changes either
//! still has the previous one, and runs whichever the ledger names.

use bulkhead_primitives::{Digest, Statement};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A cluster's never falls.
pub type ProtocolVersion = u32;

/// The one on which a cluster of this [format](crate::genesis::FORMAT) starts. Format 12 has had 12 and 13.
pub const FIRST_PROTOCOL: ProtocolVersion = 14;

/// The second of this format. `docs/protocol/governance.md` lists the rules that begin with it.
pub const SECOND_PROTOCOL: ProtocolVersion = 15;

/// Those of this release.
pub const PROTOCOLS: Protocols = Protocols {
    oldest: FIRST_PROTOCOL,
    newest: SECOND_PROTOCOL,
};

const NAME_BYTES_MAX: usize = 64;

/// A range of protocol versions, with both its ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protocols {
    pub oldest: ProtocolVersion,
    pub newest: ProtocolVersion,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster is on protocol {wanted}, and this release has only {ours}; keep all data as it \
     is, and run a release that has protocol {wanted}"
)]
pub struct LacksProtocol {
    pub wanted: ProtocolVersion,
    pub ours: Protocols,
}

impl Protocols {
    pub fn has(self, version: ProtocolVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Whoever reads the log asks this after every entry. Beyond a raise that it lacks, it would
    /// take new kinds of entries for a cheater's junk, and skip them.
    pub fn require(self, wanted: ProtocolVersion) -> Result<(), LacksProtocol> {
        if self.has(wanted) {
            Ok(())
        } else {
            Err(LacksProtocol { wanted, ours: self })
        }
    }
}

impl fmt::Display for Protocols {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.oldest == self.newest {
            write!(f, "protocol {}", self.newest)
        } else {
            write!(f, "protocols {} to {}", self.oldest, self.newest)
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// For people. Nothing is decided by it.
    pub name: String,
    pub protocols: Protocols,
    /// The hash of its newest circuits.
    pub circuits: Digest,
    pub previous_circuits: Option<Digest>,
}

impl Release {
    /// Its name and its circuits.
    pub fn title(&self) -> String {
        let mut title = format!("{} (circuits {:.16})", self.name, self.circuits.to_string());
        if let Some(previous) = self.previous_circuits {
            title += &format!(", also runs {:.16}", previous.to_string());
        }
        title
    }

    pub fn has_circuits(&self, hash: Digest) -> bool {
        self.circuits == hash || self.previous_circuits == Some(hash)
    }

    /// Whether it can run whatever the other would have the ledger move to.
    pub fn covers(&self, other: &Self) -> bool {
        self.has_circuits(other.circuits) && self.protocols.has(other.protocols.newest)
    }

    /// A peer's name ends up on terminals and in metrics.
    pub(crate) fn is_well_formed(&self) -> bool {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".+-".contains(&byte);
        self.name.len() <= NAME_BYTES_MAX && self.name.bytes().all(is_plain)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}, {}", self.title(), self.protocols)
    }
}

/// "All my processes can run this." Every later release must keep its bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewRelease {
    /// An operator's first is 1, and the log takes only the next. So nobody can play an old one again.
    pub serial: u32,
    pub release: Release,
}

impl Statement for NewRelease {
    const DOMAIN: &'static str = "software release";
}
