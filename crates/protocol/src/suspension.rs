//! Suspensions, by which a registrar stops a party at once: rules SU1 to SU3 of `docs/protocol/governance.md`.
//!
//! A suspension can change a winner. So it [bars](crate::bars) only the inputs that say `barred by registrar`.

use crate::account::{KeyBytes, TEXT_BYTES_MAX, has_signed, is_plain};
use bulkhead_primitives::{DeploymentId, Digest, Party, SecretKey, Signature, Window};
use serde::{Deserialize, Serialize};

/// A party's latest, which the party and the registrar can read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspension {
    /// The serial of the decision that has last changed it.
    pub decision: u64,
    /// The earliest window that was not agreed when it began.
    pub from: Window,
    /// Set once it is lifted: the first round in which the party's bids count again.
    pub until_round: Option<u64>,
    /// The registrar wrote it, so it is only ever to be shown as text.
    pub reason: String,
}

impl Suspension {
    pub fn covers(&self, window: Window) -> bool {
        self.from <= window && self.until_round.is_none_or(|until| window.round < until)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Measure {
    Suspend { reason: String },
    Lift,
}

impl Measure {
    pub fn check(&self) -> Result<(), &'static str> {
        match self {
            Self::Suspend { reason }
                if reason.trim().is_empty()
                    || reason.len() > TEXT_BYTES_MAX
                    || !is_plain(reason) =>
            {
                Err("the reason must be one line of 1 to 200 bytes")
            }
            _ => Ok(()),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    pub deployment: DeploymentId,
    /// How many the deployment has had before. So nobody can send this again to undo a later one.
    pub serial: u64,
    pub party: Party,
    pub measure: Measure,
}

/// An entry of the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedDecision {
    pub decision: Decision,
    pub registrar: KeyBytes,
    pub signature: Signature,
}

impl Decision {
    pub fn digest(&self, genesis: &Digest) -> Digest {
        Digest::of("decision of a registrar", &(genesis, self))
    }

    pub fn sign(self, genesis: &Digest, key: &SecretKey) -> SignedDecision {
        SignedDecision {
            registrar: key.public().to_bytes(),
            signature: key.sign(&self.digest(genesis)),
            decision: self,
        }
    }
}

impl SignedDecision {
    /// Whether the key that it names has signed it. The ledger says if that is the registrar's.
    #[must_use]
    pub fn verify(&self, genesis: &Digest) -> bool {
        has_signed(
            &self.registrar,
            &self.decision.digest(genesis),
            &self.signature,
        )
    }
}

/// What a registrar is shown of its deployment.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuspensionsView {
    /// The serial of the next decision.
    pub decisions: u64,
    /// Those that cover the earliest open window, by rising party.
    pub in_force: Vec<(Party, Suspension)>,
}
