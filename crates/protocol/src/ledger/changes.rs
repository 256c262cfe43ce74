//! What the [`Change`] of a motion needs, and what it does to the deployments.

use super::{Deployment, Ledger, Rejection, UNUSABLE_NETWORK, require, require_now};
use crate::{
    load::PARAMETER_WORDS_MAX,
    motion::{Change, Program},
};
use bulkhead_primitives::{DeploymentId, SeedEpoch};

impl Ledger {
    /// The deployments as they would be if these changes were enacted, whether or not they may be
    /// now. Those that never could be beside the earlier ones are left out.
    pub fn deployments_after<'a>(
        &self,
        changes: impl IntoIterator<Item = &'a Change>,
    ) -> Vec<Deployment> {
        let mut deployments = self.deployments().to_vec();
        for change in changes {
            let is_possible = match change {
                Change::Deploy { program, .. } => {
                    let is_taken = deployments.iter().any(|it| it.has_name(&program.name));
                    self.allows_change(change).is_ok() && !is_taken
                }
                _ => matches!(
                    self.allows_change(change),
                    Ok(()) | Err(Rejection::OutOfTurn | Rejection::NotNow(_))
                ),
            };
            if is_possible {
                enact_change(&mut deployments, change, self.epoch());
            }
        }
        deployments
    }

    pub fn allows_change(&self, change: &Change) -> Result<(), Rejection> {
        self.allows_keys_of(change)?;
        self.allows_by_itself(change)?;
        self.leaves_room_for_saved_postings(change)
    }

    fn allows_program(&self, program: &Program) -> Result<(), Rejection> {
        require(
            self.deployment_named(&program.name).is_none(),
            "a deployment has that name already",
        )?;
        // An owner may accept an offer by its name, after reading what that stood for.
        let mut offers = self
            .deployments()
            .iter()
            .filter_map(|it| it.offered_as(&program.name));
        require(
            offers.all(|hash| hash == program.hash),
            "another program has been offered under that name",
        )?;
        require(program.first_circuits.network.is_usable(), UNUSABLE_NETWORK)?;
        require(
            program.form.poster.is_none() || program.form.parameters <= PARAMETER_WORDS_MAX,
            "the auctions have too many parameters to be posted",
        )?;
        require(
            program.shards > 0 && program.form.stages > 0,
            "one of the program's sizes is zero",
        )
    }

    fn allows_by_itself(&self, change: &Change) -> Result<(), Rejection> {
        if let Some(program) = change.program() {
            self.allows_program(program)?;
        }
        match change {
            Change::Deploy { .. } => Ok(()),
            Change::Admit {
                deployment,
                bidders,
            } => self.known(*deployment)?.allows_admitting(bidders),
            Change::Limit {
                deployment,
                capacity,
                roles,
                quotas,
            } => self
                .known(*deployment)?
                .allows_limits(*capacity, roles, quotas),
            Change::Revoke { deployment, party } => require_now(
                self.known(*deployment)?.admission(*party).is_some(),
                "the party is not admitted",
            ),
            Change::List {
                deployment,
                round,
                first,
                parameters,
            } => self
                .known(*deployment)?
                .allows_listing(*round, *first, parameters),
            Change::MoveCircuits {
                deployment,
                circuits,
                auction_bids_max,
            } => self
                .known(*deployment)?
                .allows_circuits(circuits, *auction_bids_max),
            Change::Reschedule {
                deployment,
                schedule,
            } => self.known(*deployment)?.allows_schedule(schedule),
            Change::Roster(change) => self.allows_roster_change(change),
            Change::SwitchCircuits {
                deployment,
                circuits,
            } => self.allows_switch(*deployment, circuits),
            Change::RaiseProtocol { version } => self.allows_protocol(*version),
            Change::Auditor { key, is_named } => self.allows_auditor(key, *is_named),
            Change::Registrar {
                deployment,
                appointment,
            } => self.known(*deployment)?.allows_appointment(appointment),
            Change::Reshard {
                deployment,
                shards,
                capacity,
            } => self
                .known(*deployment)?
                .allows_resharding(*shards, *capacity),
            Change::Retire { deployment } | Change::Expect { deployment, .. } => {
                self.known(*deployment).map(drop)
            }
            Change::Offer { deployment, .. } => self.known(*deployment)?.allows_offer(),
            Change::Succeed(succession) => self
                .known(succession.deployment)?
                .allows_succession(succession),
        }
    }
}

pub(super) fn enact_change(deployments: &mut Vec<Deployment>, change: &Change, epoch: SeedEpoch) {
    match change {
        Change::Deploy { program, schedule } => {
            let id = deployments.len() as DeploymentId;
            deployments.push(Deployment::new(id, (**program).clone(), *schedule, epoch));
        }
        Change::Admit {
            deployment,
            bidders,
        } => deployments[*deployment as usize].admit(bidders, None),
        Change::Limit {
            deployment,
            capacity,
            roles,
            quotas,
        } => {
            deployments[*deployment as usize].set_limits(*capacity, roles, quotas);
        }
        Change::Revoke { deployment, party } => deployments[*deployment as usize].revoke(*party),
        Change::Offer {
            deployment,
            program,
        } => deployments[*deployment as usize].set_offer(program.as_deref()),
        Change::Succeed(succession) => {
            deployments[succession.deployment as usize].succeed(succession)
        }
        Change::List {
            deployment,
            round,
            parameters,
            ..
        } => {
            let deployment = &mut deployments[*deployment as usize];
            deployment.list(*round, parameters);
            deployment.loads.note_unchained(*round);
        }
        Change::Reschedule {
            deployment,
            schedule,
        } => deployments[*deployment as usize].reschedule(*schedule),
        Change::Roster(_) => {}
        Change::SwitchCircuits {
            deployment,
            circuits,
        } => deployments[*deployment as usize].switch_circuits(*circuits),
        Change::RaiseProtocol { .. } | Change::Auditor { .. } => {}
        Change::Registrar {
            deployment,
            appointment,
        } => deployments[*deployment as usize].appoint(appointment),
        Change::Reshard {
            deployment,
            shards,
            capacity,
        } => deployments[*deployment as usize].reshard(*shards, *capacity),
        Change::Expect { deployment, bids } => deployments[*deployment as usize].expect(*bids),
        Change::Retire { deployment } => deployments[*deployment as usize].retire(),
        Change::MoveCircuits {
            deployment,
            circuits,
            auction_bids_max,
        } => deployments[*deployment as usize].move_circuits(*circuits, *auction_bids_max),
    }
}
