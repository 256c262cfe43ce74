//! How a cluster is founded, and how its seeds are renewed.

use crate::{
    incarnation::Incarnation, ledger::EpochEnds, roster::RosterHistory, snapshot::SnapshotId,
};
use bulkhead_primitives::{
    DeploymentId, Digest, Lineage, LogStart, OperatorId, PublicKey, Roster, SeedEpoch, Signature,
    Statement, codec,
};
use serde::{Deserialize, Serialize};

/// Names the encodings of all that is stored, signed or sent. It is raised by any release that
/// changes one.
///
/// A node that replayed a log of another format would skip the entries that it cannot decode, and
/// so could open a closed window again. So a node takes part only in a cluster of its own format.
pub const FORMAT: u32 = 13;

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
    /// The offline key with which it replaces `key`. Only a founding reads this: see [`Genesis::roots`].
    pub root: Option<PublicKey>,
    /// The keys that this place has had before, oldest first. `bulkhead roster update` writes them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former: Vec<PublicKey>,
    /// Where its control node listens, as `host:port`.
    pub control: String,
    /// Some of its workers. A bidder needs only one of them.
    pub gateways: Vec<String>,
}

impl Contact {
    pub fn first_key(&self) -> &PublicKey {
        self.former.first().unwrap_or(&self.key)
    }
}

impl Cluster {
    /// The founders' keys, which the genesis has.
    pub fn first_keys(&self) -> Vec<PublicKey> {
        let keys = self.operators.iter().map(Contact::first_key);
        keys.cloned().collect()
    }

    pub fn roots(&self) -> Vec<Option<PublicKey>> {
        let roots = self.operators.iter().map(|contact| contact.root.clone());
        roots.collect()
    }

    pub fn keys(&self) -> Vec<PublicKey> {
        self.operators
            .iter()
            .map(|contact| contact.key.clone())
            .collect()
    }
}

/// What the first ceremony agreed on, or a refounding. Its hash names the cluster in everything that
/// is signed later.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// The founders' [`FORMAT`]. It comes first, so that every release can read it.
    pub format: u32,
    pub keys: Vec<PublicKey>,
    /// The operators' first root keys, as far as they had any. [`Ledger::root`](crate::ledger::Ledger::root)
    /// gives the present ones.
    pub roots: Vec<Option<PublicKey>>,
    /// One from each operator. An operator that still remembers its own has never been restarted.
    pub nonces: Vec<Digest>,
    /// The commitments to the seeds of epoch 0. It has none if those are left to the log.
    pub seeds: Vec<Digest>,
    /// `None` unless the cluster was refounded.
    pub predecessor: Option<Box<Predecessor>>,
    /// `None` while the cluster is in its founders' format. It is no part of the [id](Self::id).
    #[serde(default)]
    pub migration: Option<Box<Migration>>,
}

/// How a cluster came into a later format. It keeps its id, so all that was signed for it still counts.
/// Only its log begins anew.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The [`FORMAT`] that it came into.
    pub format: u32,
    /// The digest of the old log's last block.
    pub last_block: Digest,
    /// The ledger from which the new log starts.
    pub start: SnapshotId,
    /// Those of that ledger.
    pub epoch_ends: EpochEnds,
    /// By deployment.
    pub markets: Vec<MigratedMarket>,
}

/// What a party must know of a market's past, to have all its awards and to tender nothing twice.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigratedMarket {
    /// That of its rule.
    pub name: String,
    /// Postings for earlier rounds have run without a load, so no news tells how they have ended.
    pub first_round_of_loads: u64,
    /// Each version of a rule was a deployment. All of one rule's name the same here.
    pub last_version: DeploymentId,
}

/// What a refounded cluster goes on from. It has a new log, but the same seeds, and its epochs,
/// deployments, rounds and heights count on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    /// The id of its genesis.
    pub genesis: Digest,
    /// See [`Roster::origin`].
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
        let Self {
            format,
            keys,
            roots,
            nonces,
            seeds,
            predecessor,
            migration: _,
        } = self;
        Digest::of(
            "genesis",
            &(format, keys, roots, nonces, seeds, predecessor),
        )
    }

    /// The [`FORMAT`] that the cluster is in.
    pub fn present_format(&self) -> u32 {
        self.migration.as_ref().map_or(self.format, |it| it.format)
    }

    /// The image that the cluster starts from. One that is founded afresh has none.
    pub fn start(&self) -> Option<SnapshotId> {
        match &self.migration {
            Some(migration) => Some(migration.start),
            None => Some(self.predecessor.as_ref()?.start),
        }
    }

    /// Whether its founders have agreed on their nonces alone.
    pub fn leaves_seeds_to_the_log(&self) -> bool {
        self.seeds.is_empty() && !self.nonces.is_empty()
    }

    /// `None` if the keys are no committee's, or if the cluster is in another format than this release's.
    pub fn roster(&self) -> Option<Roster> {
        if self.present_format() != FORMAT {
            return None;
        }
        self.roster_in_any_format()
    }

    /// The same for whoever only checks signatures.
    pub fn roster_in_any_format(&self) -> Option<Roster> {
        let mut roster = Roster::new(self.id(), self.keys.clone())?;
        if let Some(migration) = &self.migration {
            roster = roster.migrated(LogStart {
                id: Digest::of("migrated log", self),
                format: migration.format,
                epoch_ends: codec::encode(&migration.epoch_ends),
            });
        }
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

impl SignedGenesis {
    /// The outcome of the first ceremony takes every operator's signature. A genesis that
    /// administrators have agreed on takes a quorum's.
    #[must_use]
    pub fn verify(&self, roster: &Roster) -> bool {
        let signers = match self.statement.start() {
            None if !self.statement.leaves_seeds_to_the_log() => roster.committee().size(),
            _ => roster.committee().quorum(),
        };
        // The order is strict, so that no operator can be counted twice.
        let are_distinct = self
            .signatures
            .is_sorted_by(|(earlier, _), (later, _)| earlier < later);
        if self.signatures.len() != signers || !are_distinct {
            return false;
        }
        let predecessor = roster.lineage().0.last();
        let named = match &self.statement.migration {
            Some(migration) => migration.epoch_ends.new_keys(),
            None => predecessor.map_or(&[][..], |it| &it.new_keys),
        };
        // Otherwise anybody could found a successor under keys of its own.
        let Some(roster) = self
            .history
            .verify(roster)
            .filter(|_| self.history.new_keys() == named)
        else {
            return false;
        };
        let digest = self.statement.digest(roster.genesis());
        let mut signatures = self.signatures.iter();
        signatures.all(|(signer, signature)| roster.verify(*signer, &digest, signature))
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
            roots: Vec::new(),
            keys,
            nonces: Vec::new(),
            seeds: Vec::new(),
            predecessor: None,
            migration: None,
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
