//! The motion that `admin limit` makes.

use super::{QuotaOptions, Quotas, RoomOptions, check_fit};
use crate::commands::admin::{defaults::awaited, party};
use anyhow::{Context, Result};
use bulkhead_language::interface::Interface;
use bulkhead_protocol::{
    ledger::Deployment,
    limits::{Capacity, QuotaChoice},
    motion::Change,
};
use std::collections::BTreeMap;

pub struct Limits {
    capacity: Option<Capacity>,
    roles: Vec<(u8, QuotaChoice)>,
    /// Of the parties that are named one by one.
    quotas: Quotas,
}

impl Limits {
    /// Fails unless they fit.
    pub fn of(
        deployment: &Deployment,
        interface: &Interface,
        names: &[String],
        options: QuotaOptions,
        room: RoomOptions,
    ) -> Result<Self> {
        let mut roles = BTreeMap::new();
        let mut quotas = BTreeMap::new();
        for name in names {
            if let Some(role) = interface.role_named(name) {
                roles.insert(role, options.choice());
                continue;
            }
            let party = party(interface, name)?;
            let admission = deployment.admission(party);
            let quota = admission.and_then(|it| it.quota(deployment.first_future_round()));
            let quota = quota.with_context(|| format!("{name} is not admitted, or is revoked"))?;
            quotas.insert(party, options.or(quota));
        }
        let mut limits = Self {
            capacity: None,
            roles: roles.into_iter().collect(),
            quotas: quotas.into_iter().collect(),
        };
        let members = deployment.limited_quotas(&limits.roles, &limits.quotas);
        let (budget_before, budget_after) = limits.budgets(deployment);
        if budget_before == budget_after {
            limits.capacity = room.capacity(deployment, &members)?;
            check_fit(deployment, limits.capacity_in(deployment), &members)?;
            return Ok(limits);
        }
        // The registrar would otherwise be refused in the middle of its budget.
        let alone = deployment.without_registrar();
        let everyone = [&members[..], &budget_after].concat();
        limits.capacity = room.capacity(&alone, &everyone)?;
        let capacity = limits.capacity_in(deployment);
        if check_fit(&alone, deployment.capacity(), &budget_before).is_err() {
            // Quotas that are too high already may be lowered in steps.
            check_fit(deployment, capacity, &members)?;
            return Ok(limits);
        }
        check_fit(&alone, capacity, &everyone).with_context(|| {
            format!(
                "that includes {} parties that the registrar may still admit, and `admin registrar` can give it fewer",
                budget_after.len()
            )
        })?;
        Ok(limits)
    }

    fn capacity_in(&self, deployment: &Deployment) -> Capacity {
        self.capacity.unwrap_or(deployment.capacity())
    }

    /// The quotas of those whom the registrar may still admit, without these limits and with them.
    fn budgets(&self, deployment: &Deployment) -> (Quotas, Quotas) {
        let choices = BTreeMap::from_iter(self.roles.iter().copied());
        let budget = deployment.registrar().budget().iter();
        let quotas = BTreeMap::from_iter(budget.map(|it| (it.role, it.quota)));
        let both = awaited(deployment).into_iter().map(|party| {
            let quota = quotas[&party.role];
            let choice = choices.get(&party.role).copied().unwrap_or_default();
            ((party, quota), (party, choice.over(quota)))
        });
        both.unzip()
    }

    pub fn change(&self, deployment: &Deployment) -> Change {
        Change::Limit {
            deployment: deployment.id,
            capacity: self.capacity,
            roles: self.roles.clone(),
            quotas: self.quotas.clone(),
        }
    }

    pub fn are_in_force(&self, deployment: &Deployment) -> bool {
        let now = deployment.quotas(deployment.first_future_round());
        let wanted = deployment.limited_quotas(&self.roles, &self.quotas);
        let is_noted = |(role, choice): &(u8, QuotaChoice)| {
            let noted = deployment.role_limits().get(role);
            noted.is_some_and(|it| choice.or(*it) == *it)
        };
        let (budget_now, budget_wanted) = self.budgets(deployment);
        wanted.iter().all(|(party, it)| now.get(party) == Some(it))
            && self.roles.iter().all(is_noted)
            && budget_now == budget_wanted
            && self.capacity_in(deployment) == deployment.capacity()
    }
}
