//! A deployment's registrar: what it may still admit, and the numbers that its parties get.

use super::{Deployment, Ledger, Rejection, require};
use crate::{
    account::{Appointment, Mandate, RoleBudget, WorkingKey},
    motion::{ApprovedMotion, Bidder, Change},
};
use bulkhead_primitives::{Digest, OperatorId, Party, PublicKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

pub(super) const NO_REGISTRAR: &str = "that key is not the deployment's registrar";

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registrar {
    /// How many motions have changed it.
    pub appointments: u64,
    /// With what is left of its budget.
    pub mandate: Option<Mandate>,
    /// Above every number that a registrar has given out.
    pub next_number: u32,
}

impl Registrar {
    /// What is left of it.
    pub fn budget(&self) -> &[RoleBudget] {
        self.mandate.as_ref().map_or(&[], |it| &it.budget)
    }

    pub(super) fn budget_mut(&mut self) -> &mut [RoleBudget] {
        self.mandate.as_mut().map_or(&mut [], |it| &mut it.budget)
    }

    /// Pays for a party for each of one account's keys that has a role in the mandate, and no party in the
    /// deployment. `number` is the account's, if it has one.
    pub(super) fn spend(
        &mut self,
        ledger: &Ledger,
        deployment: &Deployment,
        keys: &[WorkingKey],
        mut number: Option<u32>,
    ) -> Result<Vec<Bidder>, Rejection> {
        let members = &deployment.admissions;
        let mandate = self.mandate.as_mut();
        let mandate = mandate.ok_or(Rejection::NotNow(NO_REGISTRAR))?;
        let mut bidders = Vec::new();
        for WorkingKey { role, key } in keys {
            let budget = mandate.budget.iter_mut().find(|it| it.name == *role);
            let Some(budget) = budget.filter(|_| members.with_key_bytes(key).is_none()) else {
                continue;
            };

            let left = budget.parties.checked_sub(1);
            budget.parties = left.ok_or(Rejection::NotNow(
                "the registrar's budget has no room for another party of that role",
            ))?;
            let role = budget.role;

            let number = *number.get_or_insert_with(|| {
                let unused = ledger.first_unused_number(self.next_number);
                self.next_number = unused.saturating_add(1);
                unused
            });
            require(
                members.get(Party { number, role }).is_none(),
                "another party has the account's number in that role",
            )?;
            bidders.push(Bidder {
                party: Party { number, role },
                key: PublicKey::from_bytes(key).map_err(|_| Rejection::Unsigned)?,
                quota: budget.quota,
            });
        }
        Ok(bidders)
    }
}

impl Deployment {
    pub fn registrar(&self) -> &Registrar {
        &self.registrar
    }

    /// As it would be with no registrar.
    pub fn without_registrar(&self) -> Self {
        let mut changed = self.clone();
        changed.registrar.mandate = None;
        changed
    }

    /// The parties that an appointment with this [`Appointment::revoke_from`] would revoke now: those that
    /// a registrar has admitted under such a number, or since it gave that one out.
    pub fn registered_from(&self, first: u32) -> Vec<Party> {
        let admissions = self.admissions.iter();
        let reached = admissions.filter(|(_, it)| it.registered_at >= Some(first));
        reached.map(|(party, _)| *party).collect()
    }

    pub(super) fn appoint(&mut self, appointment: &Appointment) {
        self.registrar.appointments += 1;
        let mut mandate = appointment.mandate.clone();
        for budget in mandate.iter_mut().flat_map(|it| &mut it.budget) {
            budget.quota = self.in_role(budget.role, budget.quota);
        }
        self.registrar.mandate = mandate;
        if let Some(mandate) = &appointment.mandate {
            let lowest = self.registrar.next_number.max(mandate.first_number);
            self.registrar.next_number = self.admissions.first_unused_number(lowest);
        }
        if appointment.lifts_suspensions {
            self.lift_all_suspensions();
        }
        if let Some(first) = appointment.revoke_from {
            for party in self.registered_from(first) {
                self.revoke(party);
            }
        }
    }

    pub(super) fn allows_appointment(&self, appointment: &Appointment) -> Result<(), Rejection> {
        if let Some(mandate) = &appointment.mandate {
            require(
                mandate.first_number <= Party::NUMBER_MAX,
                "a party's number is too large",
            )?;
            let mut roles = BTreeSet::new();
            let mut names = BTreeSet::new();
            for budget in &mandate.budget {
                let is_new = roles.insert(budget.role) && names.insert(&budget.name);
                require(is_new, "the budget names a role twice")?;
            }
        }
        // It would bring back a registrar, or a budget, that its approvers did not know had gone.
        require(
            appointment.serial >= self.registrar.appointments,
            "another change of its kind was made first",
        )?;
        if appointment.serial > self.registrar.appointments {
            return Err(Rejection::OutOfTurn);
        }
        Ok(())
    }
}

impl Ledger {
    /// Whether an appointment was enacted without the approval of any of these operators. The same
    /// command names a registrar and fills its budget again, so this is what tells an administrator
    /// who is late from one who asks anew. It is false for a motion whose approvers
    /// an earlier release did not note.
    pub fn was_appointed_without(&self, operators: &[OperatorId], motion: Digest) -> bool {
        let has_approved = |it| self.state.enacted.contains(&appointer_digest(it, motion));
        let are_noted = self.roster().committee().operators().any(has_approved);
        are_noted && !operators.iter().copied().any(has_approved)
    }

    pub(super) fn note_appointers(&mut self, approved: &ApprovedMotion) {
        if matches!(approved.motion.change, Change::Registrar { .. }) {
            let motion = approved.motion.id();
            for approval in &approved.approvals {
                self.state
                    .enacted
                    .note(appointer_digest(approval.signer, motion));
            }
        }
    }
}

pub(crate) fn appointer_digest(operator: OperatorId, motion: Digest) -> Digest {
    Digest::of("approver of an appointment", &(operator, motion))
}
