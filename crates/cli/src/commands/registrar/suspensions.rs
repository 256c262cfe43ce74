//! `registrar suspend`, `lift` and `suspensions`.

use super::{Registrar, report::Report};
use anyhow::{Context, Result, anyhow};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    account::RoleBudget,
    registry::{Lookup, RegistrarView},
    suspension::{Measure, Suspension},
};
use serde_json::json;

/// A registrar knows the roles by its mandate alone.
fn roles(view: &RegistrarView) -> impl Iterator<Item = &RoleBudget> {
    view.mandate.iter().flat_map(|it| &it.budget)
}

pub(super) fn name_of(view: &RegistrarView, party: Party) -> String {
    let role = roles(view).find(|it| it.role == party.role);
    format!("{}-{}", role.map_or("party", |it| &it.name), party.number)
}

pub(super) fn party_named(view: &RegistrarView, name: &str) -> Option<Party> {
    let (role, number) = name.trim().rsplit_once('-')?;
    Some(Party {
        role: roles(view)
            .find(|it| it.name.eq_ignore_ascii_case(role))?
            .role,
        number: number.parse().ok().filter(|it| *it <= Party::NUMBER_MAX)?,
    })
}

impl Registrar {
    pub(super) async fn decide(
        &self,
        name: &str,
        measure: Measure,
        report: &mut impl Report,
    ) -> Result<()> {
        measure.check().map_err(|flaw| anyhow!(flaw))?;
        let view = self.view().await?;
        let party = party_named(&view, name).with_context(|| {
            format!(
                "`{name}` is no party of a role that this registrar admits, such as carrier-100003"
            )
        })?;
        let deciding = self.registry.decide(&view, party, measure);
        let doubt = "it may still take effect, so look at `suspensions`";
        let in_force = self.patiently(deciding).await.context(doubt)??.in_force;
        match in_force.into_iter().find(|(of, _)| *of == party) {
            Some(suspension) => self.show(&view, vec![suspension], report).await,
            None => report.line(json!({"party": name, "status": "lifted"})),
        }
    }

    pub(super) async fn show_suspensions(&self, report: &mut impl Report) -> Result<()> {
        let view = self.view().await?;
        let suspensions = self
            .patiently(self.registry.suspensions(view.deployment))
            .await?;
        let suspensions = suspensions.context("this key is not the deployment's registrar")?;
        self.show(&view, suspensions.in_force, report).await
    }

    async fn show(
        &self,
        view: &RegistrarView,
        suspensions: Vec<(Party, Suspension)>,
        report: &mut impl Report,
    ) -> Result<()> {
        let parties = Lookup::Parties(suspensions.iter().map(|(party, _)| *party).collect());
        let page = self
            .patiently(self.registry.directory(view.deployment, parties))
            .await?;
        for (party, suspension) in suspensions {
            let profile = page.profiles.iter().find(|(of, _)| *of == party);
            report.line(json!({
                "party": name_of(view, party),
                "company": profile.map(|(_, it)| &it.company),
                "status": if suspension.until_round.is_some() { "lifted" } else { "suspended" },
                "from_round": suspension.from.round,
                "from_stage": suspension.from.stage,
                "until_round": suspension.until_round,
                "reason": suspension.reason,
            }))?;
        }
        Ok(())
    }
}
