//! The ledger's rules for a [`PartySeal`].

use super::{Deployment, FormerKey, Ledger, Rejection, WindowState, require};
use crate::{
    account::KeyBytes,
    incarnation::Scope,
    party_seal::{LaterKeySeal, PARTY_SEAL_SHEETS_MAX, PartySeal, PartySeals},
    sheet::SheetId,
};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, Party, Shard, Signed, Window};
use std::sync::Arc;

/// A party seal of either kind.
pub(super) struct AnySeal<'a> {
    seal: &'a PartySeal,
    later_key: Option<KeyBytes>,
    signer: OperatorId,
}

impl<'a> From<&'a Signed<PartySeal>> for AnySeal<'a> {
    fn from(signed: &'a Signed<PartySeal>) -> Self {
        Self {
            seal: &signed.statement,
            later_key: None,
            signer: signed.signer,
        }
    }
}

impl<'a> From<&'a Signed<LaterKeySeal>> for AnySeal<'a> {
    fn from(signed: &'a Signed<LaterKeySeal>) -> Self {
        Self {
            seal: &signed.statement.seal,
            later_key: Some(signed.statement.key),
            signer: signed.signer,
        }
    }
}

impl Ledger {
    /// Whether the sheet is left out of the agreed set, although a sealed book may have it. That is
    /// final once the window is agreed.
    pub fn is_struck(
        &self,
        shard: Shard,
        party: Party,
        later_key: Option<&KeyBytes>,
        sheet: &SheetId,
    ) -> bool {
        if later_key.is_none() {
            return self.strikes(shard, party, sheet);
        }
        let logged = self.seals_of_key(shard, party, later_key);
        logged.is_some_and(|logged| self.is_quorum(logged) && !logged.sheets.contains(sheet))
    }

    /// The same for a sheet of the round's own key.
    pub fn strikes(&self, shard: Shard, party: Party, sheet: &SheetId) -> bool {
        let Some(logged) = self.party_seals(shard, party) else {
            return false;
        };
        // Fewer lists than a quorum's may all lack a sheet that is saved.
        self.is_quorum(logged) && !logged.sheets.contains(sheet)
    }

    /// Whether a party seal in the log has the sheet, which can then never be struck.
    pub fn is_in_party_seal(
        &self,
        shard: Shard,
        party: Party,
        later_key: Option<&KeyBytes>,
        sheet: &SheetId,
    ) -> bool {
        self.seals_of_key(shard, party, later_key)
            .is_some_and(|logged| logged.sheets.contains(sheet))
    }

    /// Covers all that decides which sheets of a window count: every shard's seals and party seals, and who is suspended.
    /// `None` unless the window is agreed and remembered.
    pub fn agreement_digest(&self, window: Window) -> Option<Digest> {
        let deployment = self.deployment(window.deployment)?;
        if deployment.stand(window) != WindowState::Agreed {
            return None;
        }
        let of_shard = |index| {
            let shard = window.shard(index);
            (self.seals(shard), deployment.party_seals.get(&shard))
        };
        let shards: Vec<_> = (0..deployment.sharding(window.round).count())
            .map(of_shard)
            .collect();
        let mut digest = Digest::of("agreement on a window", &shards);
        let suspended = Vec::from_iter(deployment.suspended_in(window));
        if !suspended.is_empty() {
            digest = Digest::of("agreement with suspensions", &(digest, suspended));
        }
        Some(match self.state.later_key_seals.of_window(window) {
            Some(seals) => Digest::of("agreement with later keys", &(digest, seals)),
            None => digest,
        })
    }

    /// Whether the party is revoked, and no sheet that its key signs from now on can count.
    pub fn is_party_sealed(&self, deployment: DeploymentId, party: Party) -> bool {
        self.deployment(deployment)
            .is_some_and(|it| it.is_revoked(party) && self.has_party_seals(it, party))
    }

    /// Whether no window [wants](Self::wants_party_seals) any more of them.
    pub(super) fn has_party_seals(&self, deployment: &Deployment, party: Party) -> bool {
        let mut shards = deployment
            .windows()
            .map(|it| deployment.intake_shard(party, it));
        shards.all(|shard| !self.wants_party_seals(shard, party))
    }

    /// Whether some key of the party is [unsealed](Self::unsealed_keys) in the shard.
    pub fn wants_party_seals(&self, shard: Shard, party: Party) -> bool {
        !self.unsealed_keys(shard, party).is_empty()
    }

    /// The party's keys that are revoked or replaced, and of which a sheet that is signed now could still
    /// count in the shard. `None` is the round's own key.
    pub fn unsealed_keys(&self, shard: Shard, party: Party) -> Vec<Option<KeyBytes>> {
        let Some(deployment) = self.deployment(shard.window.deployment) else {
            return Vec::new();
        };
        let Some(admission) = deployment.admission(party) else {
            return Vec::new();
        };
        let round = shard.window.round;
        let has_ended = admission.until_round.is_some_and(|until| round >= until);
        if has_ended || deployment.intake_shard(party, shard.window) != shard {
            return Vec::new();
        }
        // Bidders are then being told which sheets count. A shard that is only full may open again.
        if deployment.stand(shard.window) != WindowState::Open {
            return Vec::new();
        }
        let mut keys = vec![None];
        let later = FormerKey::later(&admission.former_keys, &admission.key, round);
        keys.extend(later.map(|key| Some(key.to_bytes())));
        keys.retain(|key| {
            let logged = self.seals_of_key(shard, party, key.as_ref());
            admission.bars(round, key.as_ref())
                && logged.is_none_or(|logged| !self.is_quorum(logged))
        });
        keys
    }

    pub(super) fn allows_party_seal(&self, signed: AnySeal) -> Result<(), Rejection> {
        let seal = signed.seal;
        let deployment = self.known(seal.shard.window.deployment)?;

        require(deployment.has_shard(seal.shard), "there is no such shard")?;
        // The first quorum of different signers decides, and no later list may add to theirs.
        if !self
            .unsealed_keys(seal.shard, seal.party)
            .contains(&signed.later_key)
        {
            return Err(Rejection::OutOfTurn);
        }
        let logged = self.seals_of_key(seal.shard, seal.party, signed.later_key.as_ref());
        if logged.is_some_and(|logged| logged.signers.contains(&signed.signer)) {
            return Err(Rejection::Repeated);
        }
        // As for a seal: only the process that holds the shard speaks for the operator's book.
        if seal.incarnation != self.incarnation(Scope::of(seal.shard), signed.signer) {
            return Err(Rejection::Superseded);
        }
        // A book may have all that every operator could have given receipts for.
        let quota = deployment.ceiling(seal.party, seal.shard.window.round);
        let operators = self.roster.committee().size() as u64;
        let mut sheets_max = quota.map_or(0, |quota| quota.all_sheets().saturating_mul(operators));
        // How many were spare is not known, since the capacity may have shrunk.
        if self.spare_sheets(deployment, seal.shard.window.round) > 0 {
            sheets_max = u64::MAX;
        }
        require(
            seal.sheets.len() as u64 <= sheets_max.min(PARTY_SEAL_SHEETS_MAX),
            "the list is too long",
        )
    }

    pub(super) fn add_party_seal(&mut self, signed: &Signed<PartySeal>) {
        let seal = &signed.statement;
        let deployment = &mut self.state.deployments[seal.shard.window.deployment as usize];
        let of_shard = deployment.party_seals.entry(seal.shard).or_default();
        let logged = Arc::make_mut(Arc::make_mut(of_shard).entry(seal.party).or_default());
        logged.signers.insert(signed.signer);
        logged.sheets.extend(&seal.sheets);
    }

    fn seals_of_key(
        &self,
        shard: Shard,
        party: Party,
        later_key: Option<&KeyBytes>,
    ) -> Option<&PartySeals> {
        match later_key {
            None => self.party_seals(shard, party),
            Some(key) => self.state.later_key_seals.get(shard, party, key),
        }
    }

    fn party_seals(&self, shard: Shard, party: Party) -> Option<&PartySeals> {
        let deployment = self.deployment(shard.window.deployment)?;
        Some(deployment.party_seals.get(&shard)?.get(&party)?)
    }

    fn is_quorum(&self, logged: &PartySeals) -> bool {
        logged.signers.len() == self.roster.committee().quorum()
    }
}
