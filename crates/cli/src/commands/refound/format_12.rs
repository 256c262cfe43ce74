//! The steps from format 12.

use super::{Chosen, Place, Procedure, warn_of_report};
use crate::{cold_store, files};
use anyhow::{Context, Result, ensure};
use bulkhead_host::Runtime;
use bulkhead_migrate::twelve::{ORIGINALS, Plan, Site};
use bulkhead_primitives::SecretKey;
use bulkhead_protocol::operator::Operator;
use std::fs;

/// In the exchange folder. It shows what a repeated step is about, once the folders are converted.
const MARK: &str = "from-format-12";

pub fn is_under_way(place: &Place) -> bool {
    place.exchange.join(MARK).exists()
}

pub fn open<'a>(
    runtime: &'a Runtime,
    place: &Place,
    operator: &Operator,
    key: SecretKey,
) -> Result<Site<'a>> {
    fs::create_dir_all(&place.exchange)
        .with_context(|| format!("cannot create {}", place.exchange.display()))?;
    // Not by a rename, since operators may share this folder and come at the same moment.
    let mark = place.exchange.join(MARK);
    let marking = fs::File::create(&mark).and_then(|_| fs::File::open(&place.exchange)?.sync_all());
    marking.with_context(|| format!("cannot write {}", mark.display()))?;
    let cluster = files::read_toml(&operator.cluster)?;
    let cold = cold_store::retention(operator, &operator.control.folder)?;
    Site::open(runtime, operator, &cluster, key, cold)
}

fn plan_of(site: &Site, place: &Place) -> Result<Plan> {
    site.plan(place.read_all("report")?, warn_of_report)
}

fn chosen_plan(site: &Site, chosen: &Chosen) -> Result<Plan> {
    let plan = plan_of(site, &chosen.place)?;
    chosen.check(plan.id())?;
    Ok(plan)
}

impl Procedure for Site<'_> {
    fn report(&self, place: &Place, give_up: Option<&str>) -> Result<String> {
        ensure!(
            give_up.is_none() && !self.is_converted()?,
            "these folders, or the files in {}, are of format 12. After lost disks, name an empty folder with `--exchange`",
            place.exchange.display()
        );
        place.write_own(self.operator(), "report", &Site::report(self)?)
    }

    fn plan(&self, place: &Place) -> Result<String> {
        let plan = plan_of(self, place)?;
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
        let consents = chosen.place.read_all("signature")?;
        Site::finish(self, &chosen_plan(self, chosen)?, &consents)?;
        Ok(format!(
            "operator {}'s nodes can start. Each folder keeps its old journals in {ORIGINALS}",
            self.operator().0
        ))
    }
}
