//! A plan in words, for the administrators who are to sign it.

use crate::{Plan, stocktaking::Stocktaking};
use anyhow::{Result, ensure};
use bulkhead_protocol::ledger::Deployment;
use std::fmt;

fn listed(numbers: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(numbers.into_iter().map(|it| it.to_string())).join(", ")
}

fn describe(to: &mut fmt::Formatter, deployment: &Deployment, stock: &Stocktaking) -> fmt::Result {
    let name = &deployment.program.name;
    let parties = deployment.admissions();
    let revoked = parties.revoked().len();
    writeln!(to, "{name}: {} parties ({revoked} revoked)", parties.len())?;
    let open = deployment.first_open();
    match open.round {
        0 => {}
        1 => writeln!(to, "  kept: round 0")?,
        count => writeln!(to, "  kept: rounds 0 to {}", count - 1)?,
    }
    if !stock.unstored.is_empty() {
        let rounds = listed(&stock.unstored);
        writeln!(to, "  to be finished on the agreed bids: round {rounds}")?;
    }
    let lost = Vec::from_iter(stock.lost.range(..stock.stuck.unwrap_or(u64::MAX)));
    if !lost.is_empty() {
        writeln!(to, "  LOST: records of rounds {}", listed(lost))?;
    }
    if let Some(round) = stock.stuck {
        return writeln!(
            to,
            "  STOPPED: no report has the bids, state or terms that round {round} needs. This plan ends the rule for good, \
             and no round from that one on gets results"
        );
    }
    if deployment.has_ended() {
        return Ok(());
    }
    let (round, stage) = (open.round, open.stage);
    writeln!(
        to,
        "  open, with all that was saved: round {round} from stage {stage} on"
    )?;
    if !deployment.schedule().is_by_hand() {
        writeln!(
            to,
            "  PAUSED: it closed a window every {} s. Nothing closes until `bulkhead admin schedule {name}`",
            deployment.schedule().period.as_secs_f64()
        )?;
    }
    Ok(())
}

impl Plan {
    /// Fails unless the administrator has named every rule that the plan stops.
    pub fn check_stops(&self, named: &[String]) -> Result<()> {
        for (deployment, stock) in self.before.deployments().iter().zip(&self.stock) {
            let name = &deployment.program.name;
            ensure!(
                stock.stuck.is_none() || named.iter().any(|it| deployment.has_name(it)),
                "this plan ends {name} for good. Get every survivor's report, of all its workers. If the plan \
                 still stops that rule, sign it with `--stop {name}`"
            );
        }
        Ok(())
    }

    /// Nobody can see a cheater in the reports, so the administrators must know how many this plan bears.
    fn warn(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let committee = self.before.roster().committee();
        let reports = self.reports.len();
        let borne = reports - committee.one_honest();
        if borne >= committee.faults() {
            return Ok(());
        }
        let condition = match borne {
            0 => format!("none of these {reports} operators"),
            _ => format!("at most {borne} of these {reports} operators"),
        };
        writeln!(
            to,
            "WARNING: this plan is right only if {condition} cheats or has reported from an old copy of a disk. \
             Otherwise no plan can be right: a saved bid or withdrawal may be lost, a withdrawn bid may win, and a \
             round may get a second result. Get the report of every operator that has kept its disk before you sign"
        )
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let reporters = listed(self.reports.keys().map(|it| it.0));
        writeln!(to, "reports of operators {reporters}")?;
        writeln!(
            to,
            "cluster {:.16} goes on, with its {} motions",
            self.before.roster().genesis().to_string(),
            self.before.motions_enacted(),
        )?;
        for (deployment, stock) in self.before.deployments().iter().zip(&self.stock) {
            describe(to, deployment, stock)?;
        }
        self.warn(to)?;
        write!(to, "plan {}", self.id())
    }
}
