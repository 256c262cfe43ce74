//! `admin registrar`: who admits accounts, and how many.

use super::{
    AdminSession,
    limits::{Plan, QuotaOptions, RoomToMake, describe, plan},
};
use anyhow::{Context, Result, ensure};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{DeploymentId, Party, PublicKey};
use bulkhead_protocol::{
    account::{Appointment, Mandate, RoleBudget},
    ledger::Deployment,
    limits::Quota,
    motion::Change,
    timing,
};

/// Lower numbers are left for the parties that administrators admit by a bare key.
const FIRST_NUMBER: u32 = 100_000;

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
    /// Leave the deployment without a registrar. Its accounts stay
    #[arg(long, conflicts_with = "key")]
    dismiss: bool,
    /// Also revoke every party from this number up to the last that a registrar has given out
    #[arg(long, value_name = "N", requires = "dismiss")]
    revoke_from: Option<u32>,
    #[command(flatten)]
    quota: QuotaOptions,
}

impl AdminSession {
    pub(super) async fn registrar(&self, options: Options) -> Result<String> {
        let (mut deployment, interface) = self.find(&options.deployment).await?;
        let id = deployment.id;
        let mut lines = Vec::new();
        let mut mandate = deployment
            .registrar()
            .mandate
            .clone()
            .filter(|_| !options.dismiss);
        if let Some(key) = &options.key {
            let (budget, room) = budget(&deployment, &interface, &options)?;
            mandate = Some(Mandate {
                key: key.clone(),
                first_number: options.first_number,
                budget,
            });
            lines = room.describe(&interface);
            if let Some(change) = room.change(&deployment) {
                deployment = self.enact(&deployment, change).await?;
            }
        }
        let registrar = deployment.registrar();
        let numbers = options.revoke_from.unwrap_or(u32::MAX)..registrar.next_number;
        let mut members = deployment.admissions().iter();
        let revokes =
            members.any(|(party, it)| numbers.contains(&party.number) && it.until_round.is_none());
        drop(members);
        // An administrator who comes after the others have done it must not start another motion.
        if revokes || mandate != registrar.mandate {
            let appointment = Appointment {
                serial: registrar.appointments,
                mandate,
                revoke_from: options.revoke_from,
            };
            let change = Change::Registrar {
                deployment: id,
                appointment,
            };
            deployment = self.enact(&deployment, change).await?;
        }
        if let Some(first) = options.revoke_from {
            self.until_all_revoked_are_sealed(id).await?;
            lines.push(format!(
                "revoked the registrar's parties from number {first} on"
            ));
        }
        lines.extend(show(&deployment, &interface));
        Ok(lines.join("\n"))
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

/// The quotas are those that `admit` would give if all these parties came at once.
fn budget(
    deployment: &Deployment,
    interface: &Interface,
    options: &Options,
) -> Result<(Vec<RoleBudget>, RoomToMake)> {
    let last_number = deployment
        .admissions()
        .iter()
        .last()
        .map_or(0, |(party, _)| party.number);
    let first = options.first_number.max(last_number + 1);
    let mut parties = Vec::new();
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
        parties.extend((first..first + count).map(|number| Party { number, role }));
        budget.push(RoleBudget {
            name,
            role,
            parties: count,
            quota: Quota::UNLIMITED,
        });
    }
    let Plan { room, newcomers } = plan(deployment, &parties, options.quota)?;
    for entry in &mut budget {
        let example = newcomers.iter().find(|(party, _)| party.role == entry.role);
        (_, entry.quota) = *example.context("a role has got no quota")?;
    }
    budget.sort_by_key(|it| it.role);
    Ok((budget, room))
}

fn show(deployment: &Deployment, interface: &Interface) -> Vec<String> {
    let registrar = deployment.registrar();
    let Some(mandate) = &registrar.mandate else {
        return vec![format!("`{}` has no registrar", deployment.program.name)];
    };
    let number = registrar.next_number;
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
