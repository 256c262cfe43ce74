//! Networks, which are a poster's lists of approved parties: rules NW1 to NW4 of `docs/protocol/inputs.md`.
//!
//! A poster changes one by a signed entry of the log, and a load names one. Each round takes the network as it
//! stood at that round's listing. So all operators show the load to the same parties, and count the same
//! [bids](crate::bars).

use crate::account::{KeyBytes, has_signed, is_plain};
use bulkhead_primitives::{DeploymentId, Digest, Party, SecretKey, Signature};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, sync::Arc};

/// Of one poster.
pub const NETWORKS_MAX: usize = 8;
/// Of one network.
pub const MEMBERS_MAX: usize = 4096;
pub const NAME_BYTES_MAX: usize = 40;

/// A poster's own name for a network. No other party is shown it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct NetworkName(Box<str>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a network's name is text of 1 to {NAME_BYTES_MAX} bytes, on one line")]
pub struct BadName;

impl NetworkName {
    pub fn new(text: &str) -> Result<Self, BadName> {
        let name = Self(text.into());
        if !name.is_well_formed() {
            return Err(BadName);
        }
        Ok(name)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// One that has been decoded need not be.
    pub(crate) fn is_well_formed(&self) -> bool {
        (1..=NAME_BYTES_MAX).contains(&self.0.len()) && is_plain(&self.0)
    }
}

impl fmt::Display for NetworkName {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(to)
    }
}

/// The parties of one network, rising. Cheap to clone.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invited(Arc<Vec<Party>>);

impl Invited {
    pub fn has(&self, party: Party) -> bool {
        self.0.binary_search(&party).is_ok()
    }

    pub fn parties(&self) -> &[Party] {
        &self.0
    }
}

/// All of one poster's.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Networks {
    /// How many changes it has made.
    pub changes: u64,
    pub by_name: BTreeMap<NetworkName, Invited>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// Makes the network if there is none. Both lists are strictly rising.
    Amend {
        added: Vec<Party>,
        removed: Vec<Party>,
    },
    /// A load that still names the network is then offered to nobody.
    Delete,
}

impl Edit {
    pub fn added(&self) -> &[Party] {
        match self {
            Self::Amend { added, .. } => added,
            Self::Delete => &[],
        }
    }
}

impl Networks {
    /// How many parties they have together. One that is in two counts twice.
    pub fn size(&self) -> u64 {
        self.by_name.values().map(|it| it.0.len() as u64).sum()
    }

    /// As this edit would leave them. The ledger has limits besides.
    #[must_use]
    pub fn after(&self, name: &NetworkName, edit: &Edit) -> Self {
        let mut by_name = self.by_name.clone();
        let old = by_name.remove(name).unwrap_or_default();
        if let Edit::Amend { added, removed } = edit {
            let kept = old.0.iter().filter(|it| removed.binary_search(it).is_err());
            let mut parties = Vec::from_iter(kept.chain(added).copied());
            parties.sort();
            parties.dedup();
            by_name.insert(name.clone(), Invited(parties.into()));
        }
        Self {
            changes: self.changes + 1,
            by_name,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkChange {
    pub deployment: DeploymentId,
    pub poster: Party,
    /// How many changes the poster has made before. So nobody can send this again to undo a later one.
    pub serial: u64,
    pub name: NetworkName,
    pub edit: Edit,
}

/// An entry of the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedChange {
    pub change: NetworkChange,
    pub key: KeyBytes,
    pub signature: Signature,
}

impl NetworkChange {
    pub fn digest(&self, genesis: &Digest) -> Digest {
        Digest::of("change of a network", &(genesis, self))
    }

    pub fn sign(self, genesis: &Digest, key: &SecretKey) -> SignedChange {
        SignedChange {
            key: key.public().to_bytes(),
            signature: key.sign(&self.digest(genesis)),
            change: self,
        }
    }
}

impl SignedChange {
    /// Whether the key that it names has signed it. The ledger says if that is the poster's.
    #[must_use]
    pub fn verify(&self, genesis: &Digest) -> bool {
        has_signed(&self.key, &self.change.digest(genesis), &self.signature)
    }
}

/// What one gateway says of a change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It is on its way to the log, or the gateway is behind.
    Pending,
    /// The log has a change with its serial, which may be another device's.
    PlaceTaken,
    Refused(String),
}
