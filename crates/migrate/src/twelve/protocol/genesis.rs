//! How a cluster is founded, and how its seeds are renewed.

use crate::twelve::protocol::{
    incarnation::Incarnation, roster::RosterHistory, snapshot::SnapshotId,
};
use bulkhead_primitives::{
    Digest, Lineage, OperatorId, PublicKey, Roster, SeedEpoch, Signature, Statement,
};
use serde::{Deserialize, Serialize};

/// Names the encodings of all that is stored, signed or sent. It is raised by any release that
/// changes one.
///
/// A node that replayed a log of another format would skip the entries that it cannot decode, and
/// so could open a closed window again. So a node takes part only in a cluster of its own format.
pub const FORMAT: u32 = 12;

/// What the first ceremony agreed on, or a refounding. Its hash names the cluster in everything that
/// is signed later.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The founders' `FORMAT`. It comes first, so that every release can read it.
    pub format: u32,
    pub keys: Vec<PublicKey>,
    /// The operators' first root keys, as far as they had any. `Ledger::root`
    /// gives the present ones.
    pub roots: Vec<Option<PublicKey>>,
    /// One from each operator. An operator that still remembers its own has never been restarted.
    pub nonces: Vec<Digest>,
    /// The commitments to the seeds of epoch 0. It has none if those are left to the log.
    pub seeds: Vec<Digest>,
    /// `None` unless the cluster was refounded.
    pub predecessor: Option<Box<Predecessor>>,
}

/// What a refounded cluster goes on from. It has a new log, but the same seeds, and its epochs,
/// deployments, rounds and heights count on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    /// The id of its genesis.
    pub genesis: Digest,
    /// See `Roster::origin`.
    pub origin: Digest,
    /// The ledger from which the new log starts.
    pub start: SnapshotId,
    /// Of the rest of the plan: what it carries over from format 11, or what it declares lost.
    pub carried: Digest,
    /// The clusters that were given up after a disaster. One of format 11 is not among them.
    pub ancestors: Lineage,
}

impl Genesis {
    pub fn id(&self) -> Digest {
        Digest::of("genesis", self)
    }

    pub fn start(&self) -> Option<SnapshotId> {
        Some(self.predecessor.as_ref()?.start)
    }

    pub fn leaves_seeds_to_the_log(&self) -> bool {
        self.seeds.is_empty() && !self.nonces.is_empty()
    }

    pub fn roster(&self) -> Option<Roster> {
        if self.format != FORMAT {
            return None;
        }
        self.roster_in_any_format()
    }

    pub fn roster_in_any_format(&self) -> Option<Roster> {
        let roster = Roster::new(self.id(), self.keys.clone())?;
        Some(match &self.predecessor {
            Some(it) => roster.descended_from(it.origin, it.ancestors.clone()),
            None => roster,
        })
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
        // Seeds that were made before a change of the roster must not pass for later ones.
        let digest = self.statement.digest(&roster.id());
        let mut signed = participants.iter().zip(&self.signatures);
        self.signatures.len() == participants.len()
            && signed.all(|((signer, _), signature)| roster.verify(*signer, &digest, signature))
    }
}

/// A genesis under the signatures of its founders.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedGenesis {
    pub statement: Genesis,
    /// In rising order of operator.
    pub signatures: Vec<(OperatorId, Signature)>,
    /// How the signers came by their keys, if those are not the founders'.
    #[serde(default)]
    pub history: RosterHistory,
}
