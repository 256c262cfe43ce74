//! What a software release can run, and how an operator tells the log: rules I1 to I5.

use bulkhead_primitives::{Digest, Statement};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A cluster starts on the number of its format. It never falls.
pub type ProtocolVersion = u32;

const NAME_BYTES_MAX: usize = 64;

/// A range of protocol versions, with both its ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protocols {
    pub oldest: ProtocolVersion,
    pub newest: ProtocolVersion,
}

impl Protocols {
    pub fn has(self, version: ProtocolVersion) -> bool {
        (self.oldest..=self.newest).contains(&version)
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

    pub fn is_well_formed(&self) -> bool {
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
