//! A deployment's registrar: what it may still admit, and the numbers that its parties get.

use super::{
    Deployment, Ledger, Line, Rejection,
    accounts::{Accounts, ChosenNumbers},
    line::LINES_SINCE,
    require, successors,
};
use crate::twelve::protocol::{
    account::{Appointment, Mandate, WorkingKey},
    motion::{ApprovedMotion, Bidder, Change},
    release::ProtocolVersion,
};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, Party, PublicKey};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::Range};

pub const NO_REGISTRAR: &str = "that key is not the deployment's registrar";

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
    pub fn number_in_range(&self, deployment: &Deployment, keys: &[WorkingKey]) -> Option<u32> {
        // A lower number may be meant for somebody else in another role, and have outputs or state.
        let own_numbers = self.mandate.as_ref()?.first_number..self.next_number;
        let members = &deployment.admissions;
        let admitted = keys.iter().filter_map(|it| members.with_key_bytes(&it.key));
        let mut numbers = admitted.map(|party| party.number);
        numbers.find(|number| own_numbers.contains(number))
    }

    pub fn spend(
        &mut self,
        deployment: &Deployment,
        line: &Line,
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
            if line.revoked_in(key).is_some() {
                continue;
            }
            let left = budget.parties.checked_sub(1);
            budget.parties = left.ok_or(Rejection::NotNow(
                "the registrar's budget has no room for another party of that role",
            ))?;
            let role = budget.role;
            number.take_if(|&mut number| members.get(Party { number, role }).is_some());
            let number = *number.get_or_insert_with(|| {
                let unused = line.first_unused_number(self.next_number);
                self.next_number = unused.saturating_add(1);
                unused
            });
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

    pub fn parties_numbered(&self, numbers: Range<u32>) -> Vec<Party> {
        let parties = self.admissions.iter().map(|(party, _)| *party);
        parties.filter(|it| numbers.contains(&it.number)).collect()
    }

    pub fn allows_appointment(&self, appointment: &Appointment) -> Result<(), Rejection> {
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
    pub fn note_appointers(&mut self, approved: &ApprovedMotion) {
        if self.has_lines() && matches!(approved.motion.change, Change::Registrar { .. }) {
            let motion = approved.motion.id();
            for approval in &approved.approvals {
                self.state
                    .enacted
                    .note(appointer_digest(approval.signer, motion));
            }
        }
    }
}

pub fn appointer_digest(operator: OperatorId, motion: Digest) -> Digest {
    Digest::of("approver of an appointment", &(operator, motion))
}

fn revoked_from(
    deployments: &[Deployment],
    accounts: &Accounts,
    chosen: &ChosenNumbers,
    deployment: &Deployment,
    first: u32,
    protocol: ProtocolVersion,
) -> Vec<Party> {
    if protocol < LINES_SINCE {
        return deployment.parties_numbered(first..deployment.registrar.next_number);
    }
    accounts.given_from(chosen, deployments, deployment, first)
}

pub fn appoint(
    deployments: &mut [Deployment],
    accounts: &Accounts,
    chosen: &ChosenNumbers,
    id: DeploymentId,
    appointment: &Appointment,
    protocol: ProtocolVersion,
) {
    let mut revoked = Vec::new();
    if let Some(first) = appointment.revoke_from {
        revoked = revoked_from(
            deployments,
            accounts,
            chosen,
            &deployments[id as usize],
            first,
            protocol,
        );
    }
    let deployment = &mut deployments[id as usize];
    let registrar = &mut deployment.registrar;
    registrar.appointments += 1;
    registrar.mandate = appointment.mandate.clone();
    if let Some(mandate) = &registrar.mandate {
        let lowest = registrar.next_number.max(mandate.first_number);
        registrar.next_number = deployment.admissions.first_unused_number(lowest);
    }
    for party in revoked {
        successors::revoke(deployments, id, party);
    }
}
