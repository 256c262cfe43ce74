//! How a cluster is founded, and how its seeds are renewed.

use crate::incarnation::Incarnation;
use bulkhead_primitives::{Digest, OperatorId, PublicKey, Roster, SeedEpoch, Signature, Statement};
use serde::{Deserialize, Serialize};

/// Names the encodings of all that is stored, signed or sent. It is raised by any release that
/// changes one.
///
/// A node that replayed a log of another format would skip the entries that it cannot decode, and
/// so could open a closed window again. So a node takes part only in a cluster of its own format.
pub const FORMAT: u32 = 12;

/// The file that every operator and bidder starts from. Its keys are the root of all trust.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    pub operators: Vec<Contact>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contact {
    pub key: PublicKey,
    /// Where its control node listens, as `host:port`.
    pub control: String,
    /// Some of its workers. A bidder needs only one of them.
    pub gateways: Vec<String>,
}

impl Cluster {
    pub fn keys(&self) -> Vec<PublicKey> {
        self.operators
            .iter()
            .map(|contact| contact.key.clone())
            .collect()
    }
}

/// What the first ceremony agreed on. Its hash names the cluster in everything that is signed
/// later.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The founders' [`FORMAT`]. It comes first, so that every release can read it.
    pub format: u32,
    pub keys: Vec<PublicKey>,
    /// One from each operator. An operator that still remembers its own has never been restarted.
    pub nonces: Vec<Digest>,
    /// The commitments to the seeds of epoch 0.
    pub seeds: Vec<Digest>,
}

impl Genesis {
    pub fn id(&self) -> Digest {
        Digest::of("genesis", self)
    }

    /// `None` if the keys are no committee's, or if the cluster was founded in another format than
    /// this release's.
    pub fn roster(&self) -> Option<Roster> {
        if self.format != FORMAT {
            return None;
        }
        Roster::new(self.id(), self.keys.clone())
    }
}

impl Statement for Genesis {
    const DOMAIN: &'static str = "founding";
}

/// The commitments to one epoch's seeds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewEpoch {
    pub epoch: SeedEpoch,
    /// Who took part in the ceremony, in rising order, each with its control node's incarnation. The
    /// restart of one voids the ceremony, so an operator need keep the seeds of only one attempt.
    pub participants: Vec<(OperatorId, Incarnation)>,
    pub seeds: Vec<Digest>,
}

impl Statement for NewEpoch {
    const DOMAIN: &'static str = "new epoch";
}

/// New seeds under the signature of each participant, in their order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedEpoch {
    pub statement: NewEpoch,
    pub signatures: Vec<Signature>,
}

impl SignedEpoch {
    #[must_use]
    pub fn verify(&self, roster: &Roster) -> bool {
        let participants = &self.statement.participants;
        let are_distinct = participants.is_sorted_by(|(earlier, _), (later, _)| earlier < later);
        // A quorum has t + 1 of each seed's holders. With fewer, cheaters could be the only ones to
        // have a seed, or to contribute to it.
        if !are_distinct || participants.len() < roster.committee().quorum() {
            return false;
        }
        let digest = self.statement.digest(roster.genesis());
        let mut signed = participants.iter().zip(&self.signatures);
        self.signatures.len() == participants.len()
            && signed.all(|((signer, _), signature)| roster.verify(*signer, &digest, signature))
    }
}

/// A statement under the signature of every operator, in their order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unanimous<T> {
    pub statement: T,
    pub signatures: Vec<Signature>,
}

impl<T: Statement> Unanimous<T> {
    #[must_use]
    pub fn verify(&self, roster: &Roster) -> bool {
        let digest = self.statement.digest(roster.genesis());
        let holds =
            |(signer, signature): (OperatorId, _)| roster.verify(signer, &digest, signature);
        self.signatures.len() == roster.committee().size()
            && roster
                .committee()
                .operators()
                .zip(&self.signatures)
                .all(holds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{fixtures::operator_key, ledger::Ledger};

    #[test]
    fn a_cluster_of_another_format_has_no_ledger() {
        let keys = (0..4)
            .map(|operator| operator_key(OperatorId(operator)).public().clone())
            .collect();
        let ours = Genesis {
            format: FORMAT,
            keys,
            nonces: Vec::new(),
            seeds: Vec::new(),
        };
        assert!(Ledger::new(ours.clone()).is_some());
        assert!(
            Ledger::new(Genesis {
                format: FORMAT + 1,
                ..ours
            })
            .is_none()
        );
    }
}
