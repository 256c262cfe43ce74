//! The steps from format 11.

use super::{Chosen, Place, Procedure, warn_of_report};
use crate::files;
use anyhow::{Context, Result, ensure};
use bulkhead_migrate::{
    eleven::{ORIGINALS, Plan, Site},
    nodes::Consent,
};
use bulkhead_primitives::{Digest, SecretKey};
use std::fs;

fn plan_of(site: &Site, place: &Place) -> Result<Plan> {
    let compiled = |hash: Digest| {
        let file = place.exchange.join(format!("{hash}.compiled"));
        fs::read(&file).with_context(|| {
            format!(
                "run `verify/formats/11/compile-rules.sh OLD_CHECKOUT {}`, which makes {}",
                place.exchange.display(),
                file.display()
            )
        })
    };
    Plan::of(site, place.read_all("report")?, compiled, warn_of_report)
}

fn chosen_plan(site: &Site, chosen: &Chosen) -> Result<Plan> {
    let plan = plan_of(site, &chosen.place)?;
    chosen.check(plan.id())?;
    Ok(plan)
}

impl Procedure for Site<'_> {
    fn report(&self, place: &Place, give_up: Option<&str>) -> Result<String> {
        ensure!(
            give_up.is_none(),
            "these folders, or the files in {}, are of format 11. After lost disks, name an empty folder with `--exchange`",
            place.exchange.display()
        );
        let (report, rules) = Site::report(self)?;
        let written = place.write_own(self.operator(), "report", &report)?;
        for rule in rules {
            let file = place.exchange.join(format!("{}.rule", rule.hash));
            files::write(&file, rule.input)?;
        }
        Ok(written)
    }

    fn plan(&self, place: &Place) -> Result<String> {
        let plan = plan_of(self, place)?;
        self.check_nothing_is_closing(&plan)?;
        self.check(&plan)?;
        Ok(plan.to_string())
    }

    fn sign(&self, chosen: &Chosen, _: Option<&SecretKey>, _: &[String]) -> Result<String> {
        let consent = Site::sign(self, &chosen_plan(self, chosen)?)?;
        chosen
            .place
            .write_own(self.operator(), "signature", &consent)
    }

    fn finish(&self, chosen: &Chosen) -> Result<String> {
        let consents: &[Consent] = &chosen.place.read_all("signature")?;
        Site::finish(self, &chosen_plan(self, chosen)?, consents)?;
        Ok(format!(
            "operator {}'s nodes can start. Each folder keeps its old journals in {ORIGINALS}",
            self.operator().0
        ))
    }
}
