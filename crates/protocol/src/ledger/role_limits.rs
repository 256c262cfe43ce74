//! The numbers that the administrators have chosen for a whole role.
//!
//! A motion names the role, and not its members. So it reaches whoever is a member when it is enacted, the
//! registrar's budget, and every default quota that is given out later.

#[cfg(test)]
mod tests;

use super::Deployment;
use crate::limits::{Quota, QuotaChoice};
use bulkhead_primitives::Party;
use std::collections::BTreeMap;

impl Deployment {
    pub fn role_limits(&self) -> &BTreeMap<u8, QuotaChoice> {
        &self.role_limits
    }

    /// What a default quota is in this role. One that was chosen for its party stays as it is.
    pub fn in_role(&self, role: u8, quota: Quota) -> Quota {
        match self.role_limits.get(&role) {
            Some(choice) if quota.is_default => choice.over(quota),
            _ => quota,
        }
    }

    /// The quotas that a [limit](crate::motion::Change::Limit) gives. A party that it names has what it says there.
    pub fn limited_quotas(
        &self,
        roles: &[(u8, QuotaChoice)],
        named: &[(Party, Quota)],
    ) -> Vec<(Party, Quota)> {
        if roles.is_empty() {
            return named.to_vec();
        }
        let roles = BTreeMap::from_iter(roles.iter().copied());
        let mut quotas = BTreeMap::new();
        for (party, before) in self.quotas(self.first_future_round()) {
            let after = roles.get(&party.role).map(|it| it.over(before));
            quotas.extend(after.filter(|it| *it != before).map(|it| (party, it)));
        }
        quotas.extend(named.iter().copied());
        quotas.into_iter().collect()
    }

    /// For those who are not members yet.
    pub(super) fn note_role_limits(&mut self, roles: &[(u8, QuotaChoice)]) {
        for (role, choice) in BTreeMap::from_iter(roles.iter().copied()) {
            let noted = self.role_limits.entry(role).or_default();
            *noted = choice.or(*noted);
            let budgets = self.registrar.budget_mut().iter_mut();
            for budget in budgets.filter(|it| it.role == role) {
                budget.quota = choice.over(budget.quota);
            }
        }
    }
}
