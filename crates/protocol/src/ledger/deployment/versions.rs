//! Which version of the rule each of a deployment's rounds runs: rules RV1 to RV5 of
//! `docs/protocol/governance.md`.

#[cfg(test)]
mod tests;

use super::Deployment;
use crate::{
    ledger::{Rejection, require, require_now},
    limits::{Capacity, Quota},
    motion::{Program, Succession},
    rules::{RulePlan, RuleVersion},
    voucher::program_digest,
};
use bulkhead_primitives::{Digest, Party, Window};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Versions {
    pub plan: RulePlan,
    /// All but the latest. They stay for good, since results and proofs are read under them.
    former: Vec<FormerVersion>,
    offer: Option<(Digest, Arc<Program>)>,
    /// Each name that has ever been offered, with its program's hash.
    offered: BTreeMap<String, Digest>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct FormerVersion {
    program: Arc<Program>,
    /// The last that it had. A capacity is priced for one program.
    capacity: Capacity,
    auction_bids_max: u64,
    /// The variables of its persistent state that the next version has taken.
    kept_state: Vec<String>,
}

impl Versions {
    pub fn new(first: &Program) -> Self {
        Self {
            plan: RulePlan::new(first),
            former: Vec::new(),
            offer: None,
            offered: BTreeMap::new(),
        }
    }
}

impl Deployment {
    pub fn rules(&self) -> &RulePlan {
        &self.versions.plan
    }

    /// Final for any round that is not in the future.
    pub fn program_of(&self, round: u64) -> &Program {
        self.former_version(round)
            .map_or(&self.program, |it| &it.program)
    }

    /// Those of all versions, oldest first.
    pub fn programs(&self) -> impl Iterator<Item = &Program> {
        let former = self.versions.former.iter().map(|it| &*it.program);
        former.chain([&self.program])
    }

    /// That of a version, or the offer.
    pub fn program_with(&self, digest: &Digest) -> Option<&Program> {
        let digests = self.rules().versions().iter().map(|it| &it.program);
        let offer = self
            .versions
            .offer
            .iter()
            .map(|(digest, it)| (digest, &**it));
        let mut all = digests.zip(self.programs()).chain(offer);
        all.find_map(|(own, program)| (own == digest).then_some(program))
    }

    /// The name that it was deployed under.
    pub fn name(&self) -> &str {
        &self.program_of(0).name
    }

    pub fn has_name(&self, name: &str) -> bool {
        self.programs().any(|it| it.name == name)
    }

    /// The hash of the program that was offered under this name, now or earlier.
    pub fn offered_as(&self, name: &str) -> Option<Digest> {
        self.versions.offered.get(name).copied()
    }

    pub fn has_stage(&self, window: Window) -> bool {
        window.stage < self.rules().of(window.round).stages
    }

    pub fn offer(&self) -> Option<&Program> {
        self.versions.offer.as_ref().map(|(_, it)| &**it)
    }

    pub fn offer_digest(&self) -> Option<Digest> {
        self.versions.offer.as_ref().map(|(digest, _)| *digest)
    }

    /// Whether a round starts from persistent state that the round before has left.
    pub fn inherits_state(&self, round: u64) -> bool {
        if self.rules().begins_at(round) {
            return !self.state_kept_after(round - 1).is_empty();
        }
        round > 0 && self.program_of(round).form.state_key.is_some()
    }

    /// The variables of persistent state that the version after this round's takes over.
    pub fn state_kept_after(&self, round: u64) -> &[String] {
        self.former_version(round).map_or(&[], |it| &it.kept_state)
    }

    /// Whether the round runs another version than the latest.
    pub fn runs_former_version(&self, round: u64) -> bool {
        self.former_version(round).is_some()
    }

    fn former_version(&self, round: u64) -> Option<&FormerVersion> {
        self.versions.former.get(self.rules().index_of(round))
    }

    /// The last capacity that was stated for a round's version.
    pub fn capacity_of_version(&self, round: u64) -> Capacity {
        self.former_version(round)
            .map_or(self.capacity, |it| it.capacity)
    }

    /// [`Self::auction_bids_max`], for a round's version.
    pub fn auction_bids_max_of(&self, round: u64) -> u64 {
        self.former_version(round)
            .map_or(self.auction_bids_max, |it| it.auction_bids_max)
    }

    pub(super) fn are_versions_possible(&self) -> bool {
        let Versions { plan, former, .. } = &self.versions;
        let mut versions = plan.versions().iter().zip(self.programs());
        plan.is_possible()
            && plan.versions().len() == former.len() + 1
            && versions.all(|(version, program)| version.stages == program.form.stages)
    }

    pub(in crate::ledger) fn allows_offer(&self) -> Result<(), Rejection> {
        require(self.last_round().is_none(), "the deployment is retired")?;
        require(
            self.rules().versions().len() < RulePlan::VERSIONS_MAX,
            "the rule has had too many versions; deploy the next under another name",
        )
    }

    pub(in crate::ledger) fn set_offer(&mut self, program: Option<&Program>) {
        self.serials.limits += 1;
        self.versions
            .offered
            .extend(program.map(|it| (it.name.clone(), it.hash)));
        self.versions.offer = program.map(|it| (program_digest(it), Arc::new(it.clone())));
    }

    pub(in crate::ledger) fn allows_succession(
        &self,
        succession: &Succession,
    ) -> Result<(), Rejection> {
        self.allows_offer()?;
        let latest = self.rules().latest();
        // The operators have held its roles and its state against that one.
        require(
            succession.follows == latest.program,
            "the rule has got another version since",
        )?;
        let new = &succession.program;
        let old = &self.program;
        // Stocks of triples and bidders' journals outlast a version, and rest on these.
        require(
            (new.shards, new.shape, new.first_circuits)
                == (old.shards, old.shape, old.first_circuits),
            "a new version keeps the deployment's first shards, streams and circuits",
        )?;
        // So the rounds that are open, with the one whose postings are yet to be listed, have two versions at most.
        require_now(
            latest.first_round == 0 || latest.first_round < self.first_open.round,
            "the latest version's first round has not closed; try again when it has",
        )?;
        require_now(
            self.listed_ahead() == 0 || succession.keeps_parameters,
            "auctions are listed for rounds that are not open, and the new version has other parameters; try again when those rounds have opened",
        )?;
        let changed = self.succeeded(succession);
        require_now(
            changed
                .schedules
                .are_in_order_after(self.first_open, changed.rules()),
            "with the new version's stages, earlier rounds would close after the schedule that is set for a later one; give that a later first close",
        )?;
        changed.allows_limits(None, &[], &[])?;
        let first_round = self.first_future_round;
        require_now(
            changed.bounds(first_round, &[]).auctions <= changed.capacity.auctions,
            "more auctions are listed or may be posted than the new version has room for",
        )?;
        let mut ahead = changed.listings.range(first_round..);
        ahead.try_for_each(|(round, _)| changed.allows_state_keys(*round, &[]))
    }

    /// As it would be after the change, whether or not that is allowed.
    pub fn succeeded(&self, succession: &Succession) -> Self {
        let mut changed = self.clone();
        changed.succeed(succession);
        changed
    }

    pub(in crate::ledger) fn succeed(&mut self, succession: &Succession) {
        // The open rounds may have saved sheets, which their parties signed for the old program.
        let first_round = self.first_future_round;
        let first_window = Window {
            round: first_round,
            ..Window::first(self.id)
        };
        self.schedules.anchor_by(first_window, &self.versions.plan);
        let quotas = self.quotas_under(succession);
        self.await_loads_from(first_round);

        let new = &succession.program;
        self.versions.former.push(FormerVersion {
            program: Arc::new(std::mem::replace(&mut self.program, new.clone())),
            capacity: self.capacity,
            auction_bids_max: self.auction_bids_max,
            kept_state: succession.kept_state.clone(),
        });
        self.versions.plan.add(RuleVersion::new(first_round, new));
        self.versions.offer = None;
        self.auction_bids_max = new.max_auction_bids.unwrap_or(u64::MAX);
        self.set_limits(Some(new.capacity), &[], &quotas);

        // The new version may have other groups, and other keys of state.
        self.groups.split_off(&first_round);
        for (round, listing) in self.listings.split_off(&first_round) {
            self.list(round, &listing);
        }
    }

    /// The quotas that change with a version. Those in the registrar's budget change here.
    fn quotas_under(&mut self, succession: &Succession) -> Vec<(Party, Quota)> {
        let old_form = &self.program.form;
        let defaults = succession.defaults.iter();
        let defaults =
            BTreeMap::from_iter(defaults.map(|(&role, &it)| (role, self.in_role(role, it))));
        let renewed = |party: Party, quota: Quota| match defaults.get(&party.role) {
            Some(default) => quota.under(*default, old_form.may_post(party)),
            None => quota,
        };
        let number = self.registrar.next_number;
        for budget in self.registrar.budget_mut() {
            let newcomer = Party {
                role: budget.role,
                number,
            };
            budget.quota = renewed(newcomer, budget.quota);
        }
        let mut changed = Vec::new();
        for (party, quota) in self.quotas(self.first_future_round) {
            if renewed(party, quota) != quota {
                changed.push((party, renewed(party, quota)));
            }
        }
        changed
    }
}
