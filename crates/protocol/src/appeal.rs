//! Getting a range of [versions](crate::versions) from operators that do not answer the bidder: rules A1
//! to A4 of `docs/protocol/inputs.md`.
//!
//! A range takes five grants, and only the bidder sees who withholds one. Its word cannot move a close,
//! or any bidder could move any close. So it *appeals* to the workers that it reaches. Each of them asks
//! everybody for a signed [`Grant`]. It then either has a [`Ruling`] with which the bidder can go on, or
//! has seen for itself that no quorum grants.
//!
//! An honest worker that is up can answer every appeal, and no answer is an excuse that a cheater could
//! give without helping the bidder.

use crate::{
    incarnation::{Incarnation, Scope},
    ledger::Ledger,
    versions::Reservation,
};
use bulkhead_primitives::{
    Digest, OperatorId, Party, PublicKey, Roster, SecretKey, Shard, Signature, Signed, Statement,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// "Ask the others to grant me this."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appeal {
    pub shard: Shard,
    pub party: Party,
    pub wanted: Reservation,
    /// Without it, a cheater could have honest workers grant whatever a dead process had once asked for,
    /// and so contest the bids of a live one.
    signature: Signature,
}

impl Appeal {
    pub fn new(
        shard: Shard,
        party: Party,
        wanted: Reservation,
        roster: &Roster,
        key: &SecretKey,
    ) -> Self {
        let signature = key.sign(&appeal_digest(roster.genesis(), shard, &wanted));
        Self {
            shard,
            party,
            wanted,
            signature,
        }
    }

    /// The key of its party, if that has signed it, and for its own intake shard.
    pub fn signer<'a>(&self, ledger: &'a Ledger) -> Option<&'a PublicKey> {
        let deployment = ledger.deployment(self.shard.window.deployment)?;
        if deployment.intake_shard(self.party, self.shard.window) != self.shard {
            return None;
        }
        // No honest worker would answer, so the appeal would move the close.
        if !self.wanted.fits(self.party, Scope::of(self.shard), ledger) {
            return None;
        }
        // Lower numbers are a former key's, and a thief may have taken the highest.
        let replacement = deployment.replacement_key(self.party);
        if replacement.is_some_and(|(_, first_height)| self.wanted.height() < first_height) {
            return None;
        }
        let key = &deployment.admission(self.party)?.key;
        let digest = appeal_digest(ledger.roster().genesis(), self.shard, &self.wanted);
        key.verify(&digest, &self.signature).then_some(key)
    }

    /// Whether another process of the party with this key has asked for as high a number, or for the
    /// same rows.
    pub fn is_outbid_by(&self, rival: &Reservation, ledger: &Ledger, key: &PublicKey) -> bool {
        let deployment = ledger.deployment(self.shard.window.deployment);
        let admission = deployment.and_then(|it| it.admission(self.party));
        let former_keys = admission.map_or(&[][..], |it| &it.former_keys);
        let is_as_high =
            rival.mark() != self.wanted.mark() && rival.number() >= self.wanted.number();
        (is_as_high || self.wanted.clashes_with(rival))
            && rival.is_of_party(ledger.roster(), Scope::of(self.shard), key, former_keys)
    }

    /// Whether this is its signer's grant of this very appeal.
    pub fn is_granted_by(&self, grant: &Signed<Grant>, roster: &Roster) -> bool {
        grant.statement.appeal == *self
            && grant.statement.incarnations.len() == roster.committee().size()
            && grant.verify(roster)
    }

    /// Whether these grants give the bidder its range.
    pub fn is_won_by(&self, grants: &[Signed<Grant>], roster: &Roster) -> bool {
        grants.len() == roster.committee().quorum()
            && grants.is_sorted_by(|earlier, later| earlier.signer < later.signer)
            && grants.iter().all(|grant| self.is_granted_by(grant, roster))
            && stand_together(grants.iter())
    }
}

/// What the party signs.
pub(crate) fn appeal_digest(genesis: &Digest, shard: Shard, wanted: &Reservation) -> Digest {
    Digest::of("appeal for versions", &(genesis, shard, wanted))
}

/// "I have synced this number or a higher one of the same process, and know of none as high that another
/// process has signed, nor of one that draws the same rows."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub appeal: Appeal,
    /// Each operator's in the signer's ledger. Its own is the one that grants.
    pub incarnations: Vec<Incarnation>,
}

impl Statement for Grant {
    const DOMAIN: &'static str = "grant of versions";

    /// Cheaters could pass it on to a bidder from whom they hide a change of the roster.
    fn digest_in(&self, roster: &Roster) -> Digest {
        self.digest(&roster.genesis_and_serial())
    }
}

/// Whether none is from an incarnation that another shows to have ended, as under V3. A cheater that lies
/// about that spoils only the sets which it is in.
fn stand_together<'a>(grants: impl Iterator<Item = &'a Signed<Grant>> + Clone) -> bool {
    grants.clone().all(|grant| {
        let seen_by =
            |witness: &Signed<Grant>| witness.statement.incarnations[grant.signer.index()];
        grants.clone().all(|other| seen_by(other) <= seen_by(grant))
    })
}

/// A quorum of these grants that stand together, if there is one. Each must have passed
/// [`Appeal::is_granted_by`].
pub fn standing_quorum(
    grants: &BTreeMap<OperatorId, Signed<Grant>>,
    roster: &Roster,
) -> Option<Vec<Signed<Grant>>> {
    for subset in 0..1_u32 << grants.len() {
        if subset.count_ones() as usize != roster.committee().quorum() {
            continue;
        }
        let numbered = grants.values().enumerate();
        let chosen = numbered.filter(|(place, _)| subset >> place & 1 == 1);
        let chosen = chosen.map(|(_, grant)| grant);
        if stand_together(chosen.clone()) {
            return Some(chosen.cloned().collect());
        }
    }
    None
}

/// One worker's answer to an appeal.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Granted(Signed<Grant>),
    /// See [`Appeal::is_outbid_by`].
    Outbid(Reservation),
}

/// How an appeal has ended. The bidder checks it, and needs it from one worker only.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ruling {
    /// See [`Appeal::is_won_by`].
    Granted(Vec<Signed<Grant>>),
    /// The bidder must ask for a number above this one, and for rows beyond it.
    Outbid(Reservation),
}
