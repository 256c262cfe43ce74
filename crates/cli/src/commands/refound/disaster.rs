//! The steps after lost disks.

use super::{Chosen, Place, Procedure, warn_of_report};
use crate::{cold_store, files};
use anyhow::{Result, ensure};
use bulkhead_host::Runtime;
use bulkhead_primitives::SecretKey;
use bulkhead_protocol::{genesis::Cluster, operator::Operator};
use bulkhead_resume::{Folders, Plan, Site};

pub struct Disaster<'a> {
    runtime: &'a Runtime,
    cluster: Cluster,
    site: Site,
}

impl<'a> Disaster<'a> {
    pub fn open(runtime: &'a Runtime, operator: &Operator, key: SecretKey) -> Result<Self> {
        let cluster: Cluster = files::read_toml(&operator.cluster)?;
        let workers = operator.workers.iter();
        let folders = Folders {
            control: runtime.host(&operator.control.folder),
            workers: workers
                .map(|it| (it.address.clone(), runtime.host(&it.folder)))
                .collect(),
            cold: cold_store::retention(operator, &operator.control.folder)?,
        };
        Ok(Self {
            runtime,
            site: Site::new(cluster.clone(), key, folders)?,
            cluster,
        })
    }

    fn plan_of(&self, place: &Place) -> Result<Plan> {
        Plan::of(&self.cluster, place.read_all("report")?, warn_of_report)
    }

    fn chosen_plan(&self, chosen: &Chosen) -> Result<Plan> {
        let plan = self.plan_of(&chosen.place)?;
        chosen.check(plan.id())?;
        Ok(plan)
    }

    /// By now our file may have keys that were brought in after the plan. Its hash covers the keys of its
    /// own time, so it is safe to follow those from the founders'.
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
        let branch = self.runtime.block_on(self.site.branch())?;
        let id = format!("{:.16}", branch.to_string());
        // It changes with each resumption, so that a repeat after `finish` does not stop the cluster again.
        ensure!(
            give_up == Some(&id),
            "nothing was done. After a report this operator's control node does not start until five \
             administrators have signed a plan. If three or more operators have lost their disks, \
             repeat this with `--give-up {id}`"
        );
        let report = self.runtime.block_on(self.site.report())?;
        place.write_own(self.site.operator(), "report", &report)
    }

    fn plan(&self, place: &Place) -> Result<String> {
        let plan = self.plan_of(place)?;
        self.runtime.block_on(self.site.check(&plan))?;
        Ok(plan.to_string())
    }

    fn sign(&self, chosen: &Chosen, root: Option<&SecretKey>, stop: &[String]) -> Result<String> {
        let plan = self.chosen_plan(chosen)?;
        plan.check_stops(stop)?;
        let consent = self.runtime.block_on(self.site.sign(&plan, root))?;
        let operator = self.site.operator();
        chosen.place.write_own(operator, "signature", &consent)
    }

    fn finish(&self, chosen: &Chosen) -> Result<String> {
        let plan = self
            .past_plan(chosen)
            .or_else(|_| self.chosen_plan(chosen))?;
        let consents = chosen.place.read_all("signature")?;
        self.runtime.block_on(self.site.finish(&plan, &consents))?;
        Ok(format!(
            "operator {}'s nodes can start",
            self.site.operator().0
        ))
    }
}
