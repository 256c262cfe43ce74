//! `admin registrar`: who admits accounts, and how many.

use super::{
    AdminSession,
    limits::{Plan, QuotaOptions, RoomToMake, describe, plan},
};
use anyhow::{Context, Result, ensure};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{DeploymentId, Party, PublicKey};
use bulkhead_protocol::{
    account::{Appointment, FIRST_NUMBER, Mandate, RoleBudget, SUSPENSIONS},
    ledger::{Deployment, Ledger},
    limits::Quota,
    motion::Change,
    timing,
};

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The name under which the program is deployed
    deployment: String,
    /// The registrar's public key, as `bulkhead bidder HOME init` prints it
    #[arg(requires = "budget")]
    key: Option<PublicKey>,
    /// How many parties of each role it may admit from now on, as in carrier=5000
    #[arg(value_name = "ROLE=COUNT")]
    budget: Vec<String>,
    /// The registrar gives out the numbers from this one on. No listing should have named any of them
    #[arg(long, value_name = "N", default_value_t = FIRST_NUMBER)]
    first_number: u32,
    /// Fill the budget again, although this operator had no part in the same appointment before
    #[arg(long, requires = "key")]
    refill: bool,
    /// How many parties it may have suspended at once, under a rule that says `barred by registrar`
    #[arg(long, value_name = "N", default_value_t = SUSPENSIONS, requires = "key")]
    suspensions: u32,
    /// Lift every suspension. This goes with a new appointment or a dismissal, or by itself
    #[arg(long)]
    lift_suspensions: bool,
    /// Leave the deployment without a registrar. Its accounts stay
    #[arg(long, conflicts_with = "key")]
    dismiss: bool,
    /// Also revoke the parties that a registrar has admitted since it gave out this number
    #[arg(long, value_name = "N", requires = "dismiss")]
    revoke_from: Option<u32>,
    #[command(flatten)]
    quota: QuotaOptions,
}

impl AdminSession {
    pub(super) async fn registrar(&self, options: Options) -> Result<String> {
        let (deployment, interface) = self.find(&options.deployment).await?;
        let id = deployment.id;
        let mut lines = match &options.key {
            Some(key) => self.appoint(deployment, &interface, key, &options).await?,
            None if options.dismiss => self.dismiss(&deployment, options.revoke_from).await?,
            None => Vec::new(),
        };
        if options.lift_suspensions {
            lines.push(self.lift_suspensions(&options.deployment).await?);
        }
        lines.extend(show(&self.ledger().await?, id, &interface));
        Ok(lines.join("\n"))
    }

    async fn appoint(
        &self,
        mut deployment: Deployment,
        interface: &Interface,
        key: &PublicKey,
        options: &Options,
    ) -> Result<Vec<String>> {
        let mut mandate = Mandate {
            suspensions_max: options.suspensions,
            key: key.clone(),
            first_number: options.first_number,
            budget: read_budget(&deployment, interface, options)?,
        };
        if !options.refill && self.is_late(&deployment, &mandate, options.quota).await? {
            let note = "the other administrators have made this appointment; to fill its budget again, add --refill";
            return Ok(vec![note.into()]);
        }
        let room = set_quotas(&deployment, &mut mandate.budget, options)?;
        let lines = room.describe(interface);
        // Taken before the wait for room, in which the others may make this very appointment.
        let serial = deployment.registrar().appointments;
        if let Some(change) = room.change(&deployment) {
            deployment = self.enact(&deployment, change).await?;
        }
        let mandate = Some(mandate);
        if mandate != deployment.registrar().mandate {
            let appointment = Appointment {
                serial,
                mandate,
                revoke_from: None,
                lifts_suspensions: false,
            };
            self.enact(&deployment, change(&deployment, appointment))
                .await?;
        }
        Ok(lines)
    }

    /// Whether the last appointment is the one that is asked for, and was made without us. Another
    /// motion would give the registrar back what it has spent since.
    async fn is_late(
        &self,
        deployment: &Deployment,
        asked: &Mandate,
        quota: QuotaOptions,
    ) -> Result<bool> {
        let registrar = deployment.registrar();
        let Some(present) = registrar.mandate.as_ref().filter(|_| !self.is_alone) else {
            return Ok(false);
        };
        let mut mandate = asked.clone();
        for (asked, present) in mandate.budget.iter_mut().zip(&present.budget) {
            asked.quota = quota.or(present.quota);
        }
        let appointment = Appointment {
            serial: registrar.appointments.saturating_sub(1),
            mandate: Some(mandate),
            revoke_from: None,
            lifts_suspensions: false,
        };
        let ledger = self.ledger().await?;
        let motion = ledger.next_motion(change(deployment, appointment)).id();
        Ok(ledger.was_appointed_without(self.admin.operators(), motion))
    }

    /// The mandate stays as it is.
    async fn lift_suspensions(&self, name: &str) -> Result<String> {
        let (deployment, _) = self.find(name).await?;
        let in_force = deployment.suspensions().in_force;
        // An administrator who comes after the others have done it must not start another motion.
        if in_force.iter().any(|(_, it)| it.until_round.is_none()) {
            let appointment = Appointment {
                serial: deployment.registrar().appointments,
                mandate: deployment.registrar().mandate.clone(),
                revoke_from: None,
                lifts_suspensions: true,
            };
            self.enact(&deployment, change(&deployment, appointment))
                .await?;
        }
        Ok("every suspension is lifted".into())
    }

    async fn dismiss(
        &self,
        deployment: &Deployment,
        revoke_from: Option<u32>,
    ) -> Result<Vec<String>> {
        let reached = revoke_from.map_or_else(Vec::new, |first| deployment.registered_from(first));
        let registrar = deployment.registrar();
        // An administrator who comes after the others have done it must not start another motion.
        if reached.iter().any(|it| !deployment.is_revoked(*it)) || registrar.mandate.is_some() {
            let appointment = Appointment {
                serial: registrar.appointments,
                mandate: None,
                revoke_from,
                lifts_suspensions: false,
            };
            self.enact(deployment, change(deployment, appointment))
                .await?;
        }
        let Some(first) = revoke_from else {
            return Ok(Vec::new());
        };
        let (deployment, _) = self.find(deployment.name()).await?;
        if deployment.registered_from(first).is_empty() {
            return Ok(vec![format!(
                "nobody is revoked, since no party has a registrar's number from {first} on"
            )]);
        }
        self.until_all_revoked_are_sealed(deployment.id).await?;
        Ok(vec![format!(
            "revoked the registrar's parties from number {first} on"
        )])
    }

    pub(super) async fn until_all_revoked_are_sealed(&self, id: DeploymentId) -> Result<()> {
        loop {
            let ledger = self.ledger().await?;
            let deployment = ledger
                .deployment(id)
                .context("there is no such deployment")?;
            if deployment
                .admissions()
                .revoked()
                .all(|party| ledger.is_party_sealed(id, party))
            {
                return Ok(());
            }
            self.host.sleep(timing::RETRY).await;
        }
    }
}

fn change(deployment: &Deployment, appointment: Appointment) -> Change {
    Change::Registrar {
        deployment: deployment.id,
        appointment,
    }
}

/// A number from which on all are unused.
fn first_spare_number(deployment: &Deployment, options: &Options) -> u32 {
    let last = deployment.admissions().iter().last();
    let last_number = last.map_or(0, |(party, _)| party.number);
    options.first_number.max(last_number + 1)
}

/// In order of role, and without its quotas.
fn read_budget(
    deployment: &Deployment,
    interface: &Interface,
    options: &Options,
) -> Result<Vec<RoleBudget>> {
    let first = first_spare_number(deployment, options);
    let mut budget: Vec<RoleBudget> = Vec::new();
    for text in &options.budget {
        let parsed = text
            .split_once('=')
            .and_then(|(name, count)| Some((name.to_lowercase(), count.parse().ok()?)));
        let (name, count): (_, u32) =
            parsed.with_context(|| format!("`{text}` is not ROLE=COUNT, as in carrier=5000"))?;
        let member = interface.party_named(&format!("{name}-0"));
        let Party { role, .. } =
            member.with_context(|| format!("this program has no family `{name}`"))?;
        ensure!(
            budget.iter().all(|it| it.role != role),
            "`{name}` is given twice"
        );
        let most = Party::NUMBER_MAX.saturating_sub(first);
        ensure!(
            (1..=most).contains(&count),
            "the count of `{name}` must be from 1 to {most}"
        );
        budget.push(RoleBudget {
            name,
            role,
            parties: count,
            quota: Quota::UNLIMITED,
        });
    }
    budget.sort_by_key(|it| it.role);
    Ok(budget)
}

/// The quotas are those that `admit` would give if all these parties came at once.
fn set_quotas(
    deployment: &Deployment,
    budget: &mut [RoleBudget],
    options: &Options,
) -> Result<RoomToMake> {
    let first = first_spare_number(deployment, options);
    let mut parties = Vec::new();
    for entry in &*budget {
        let role = entry.role;
        parties.extend((first..first + entry.parties).map(|number| Party { number, role }));
    }
    // The new budget takes the old one's place.
    let Plan { room, newcomers } = plan(&deployment.without_registrar(), &parties, options.quota)?;
    for entry in budget {
        let example = newcomers.iter().find(|(party, _)| party.role == entry.role);
        (_, entry.quota) = *example.context("a role has got no quota")?;
    }
    Ok(room)
}

fn show(ledger: &Ledger, id: DeploymentId, interface: &Interface) -> Vec<String> {
    let deployment = &ledger.deployments()[id as usize];
    let registrar = deployment.registrar();
    let suspended = deployment
        .suspensions()
        .in_force
        .into_iter()
        .map(|(party, it)| {
            let until = it.until_round.map(|round| format!(" until round {round}"));
            let party = interface.party_name(party);
            format!(
                "{party} is suspended{}: {}",
                until.unwrap_or_default(),
                it.reason
            )
        });
    let Some(mandate) = &registrar.mandate else {
        let none = format!("`{}` has no registrar", deployment.name());
        return [none].into_iter().chain(suspended).collect();
    };
    let number = ledger.first_unused_number(registrar.next_number);
    let quotas = mandate.budget.iter().map(|it| {
        (
            Party {
                number,
                role: it.role,
            },
            it.quota,
        )
    });
    let mut lines = vec![format!(
        "the registrar {} may still admit {}, beginning with",
        mandate.key,
        counts(mandate)
    )];
    lines.extend(describe(interface, &Vec::from_iter(quotas)));
    lines.extend(suspended);
    lines
}

fn counts(mandate: &Mandate) -> String {
    let counts = mandate
        .budget
        .iter()
        .map(|it| format!("{}={}", it.name.escape_debug(), it.parties));
    Vec::from_iter(counts).join(" ")
}

pub(super) fn summary(appointment: &Appointment) -> String {
    let mut words = String::new();
    if let Some(first) = appointment.revoke_from {
        words = format!("revoke the parties from number {first} on, and ");
    }
    match &appointment.mandate {
        Some(it) => format!(
            "{words}let the registrar {} admit {} from number {} on",
            it.key,
            counts(it),
            it.first_number
        ),
        None => words + "dismiss the registrar",
    }
}
