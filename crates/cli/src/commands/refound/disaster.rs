//! The steps after lost disks.

use super::{Chosen, Place, Procedure, warn_of_report};
use crate::{cold_store, commands::evidence, files};
use anyhow::{Result, ensure};
use bulkhead_host::Runtime;
use bulkhead_migrate::nodes::Consent;
use bulkhead_primitives::{SecretKey, Signed};
use bulkhead_protocol::{genesis::Cluster, operator::Operator};
use bulkhead_refound::disaster::{DisasterReport, Plan, Site};
use std::{fs, path::PathBuf};

pub struct Disaster<'a> {
    cluster: Cluster,
    cluster_file: PathBuf,
    site: Site<'a>,
}

impl<'a> Disaster<'a> {
    pub fn open(runtime: &'a Runtime, operator: &Operator, key: SecretKey) -> Result<Self> {
        let cluster = files::read_toml(&operator.cluster)?;
        let cold = cold_store::retention(operator, &operator.control.folder)?;
        let site = Site::open(runtime, operator, &cluster, key, cold)?;
        Ok(Self {
            cluster,
            cluster_file: operator.cluster.clone(),
            site,
        })
    }

    /// No node serves the old log again.
    fn save_evidence(&self, place: &Place, report: Signed<DisasterReport>) -> Result<()> {
        if let Some(found) = self.site.accusations(report, &self.cluster)? {
            let file = place
                .exchange
                .join(format!("{}.evidence", self.site.operator().0));
            evidence::write(&file, found.genesis, &found.ledger, found.entries)?;
            eprintln!(
                "note: keep {}, which is for `bulkhead evidence`",
                file.display()
            );
        }
        Ok(())
    }

    /// The exchange folder serves only one refounding, and the successor goes on naming the cheaters.
    fn keep_evidence(&self, place: &Place, plan: &Plan) -> Result<()> {
        for operator in 0..self.cluster.operators.len() {
            let file = place.exchange.join(format!("{operator}.evidence"));
            if file.exists() {
                let name = format!("before-{:.16}-{operator}.evidence", plan.id().to_string());
                files::write(&self.cluster_file.with_file_name(name), fs::read(file)?)?;
            }
        }
        Ok(())
    }

    fn plan_of(&self, place: &Place) -> Result<Plan> {
        Plan::of(&self.cluster, place.read_all("report")?, warn_of_report)
    }

    fn chosen_plan(&self, chosen: &Chosen) -> Result<Plan> {
        let plan = self.plan_of(&chosen.place)?;
        chosen.check(plan.id())?;
        Ok(plan)
    }

    /// By now our file may have keys that the successor has brought in. The plan's hash covers the keys
    /// of its own time, so it is safe to follow those from the founders'.
    fn past_plan(&self, chosen: &Chosen) -> Result<Plan> {
        let mut founders = self.cluster.clone();
        for contact in &mut founders.operators {
            contact.key = contact.first_key().clone();
            contact.former.clear();
        }
        let plan = Plan::of(&founders, chosen.place.read_all("report")?, |_, _| {})?;
        chosen.check(plan.id())?;
        Ok(plan)
    }
}

impl Procedure for Disaster<'_> {
    fn report(&self, place: &Place, give_up: Option<&str>) -> Result<String> {
        let id = format!("{:.16}", self.site.cluster()?.to_string());
        // It names the cluster, so that a repeat after `finish` does not give up the successor.
        ensure!(
            give_up == Some(&id),
            "nothing was done. A report takes this operator out of its cluster for good, and only five \
             administrators can then found a successor. If three or more operators have lost their disks, \
             repeat this with `--give-up {id}`"
        );
        let report = self.site.report()?;
        let written = place.write_own(self.site.operator(), "report", &report)?;
        // Old blocks may be out of reach, and no plan needs them.
        if let Err(error) = self.save_evidence(place, report) {
            eprintln!("warning: cannot search the log for evidence against operators: {error:#}");
        }
        Ok(written)
    }

    fn plan(&self, place: &Place) -> Result<String> {
        let plan = self.plan_of(place)?;
        self.site.check(&plan)?;
        Ok(plan.to_string())
    }

    fn sign(&self, chosen: &Chosen, root: Option<&SecretKey>, stop: &[String]) -> Result<String> {
        let plan = self.chosen_plan(chosen)?;
        plan.check_stops(stop)?;
        let consent = self.site.sign(&plan, root)?;
        chosen
            .place
            .write_own(self.site.operator(), "signature", &consent)
    }

    fn finish(&self, chosen: &Chosen, consents: &[Consent]) -> Result<String> {
        let plan = self
            .past_plan(chosen)
            .or_else(|_| self.chosen_plan(chosen))?;
        self.site.finish(&plan, consents)?;
        if let Err(error) = self.keep_evidence(&chosen.place, &plan) {
            eprintln!(
                "warning: cannot copy the `.evidence` files to beside the cluster's file: {error:#}"
            );
        }
        Ok(format!(
            "operator {}'s nodes can start",
            self.site.operator().0
        ))
    }
}
