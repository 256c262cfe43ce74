//! `admin succeed`: offering a new version of a deployment's rule, and beginning it.

use super::{
    AdminSession, check_budgets,
    limits::{check_fit, describe},
    pool,
};
use crate::{
    deployment::{Compilation, Rule},
    rule::Selection,
    values::{seconds, size},
};
use anyhow::{Context, Result, ensure};
use bulkhead_compiler::Options as CompilerOptions;
use bulkhead_deployment::{crowd, succession::Comparison, time::Windows};
use bulkhead_primitives::{Party, codec};
use bulkhead_protocol::{
    ledger::Deployment,
    limits::{Capacity, Pool, Quota},
    motion::{Change, Program, Succession},
};
use std::{collections::BTreeMap, path::PathBuf, time::Duration};

#[derive(Debug, Default, clap::Args)]
pub struct Options {
    /// The name under which the rule is deployed
    deployment: String,
    /// The new version's program
    #[arg(required_unless_present = "withdraw")]
    file: Option<PathBuf>,
    /// What to call the new version. Any version's name stands for the deployment [default: its first name,
    /// with the version's number, as in lane-2]
    #[arg(long)]
    name: Option<String>,
    /// Run it from the first round that is not open. Nothing can be posted for that round, and earlier loads end
    #[arg(long)]
    begin: bool,
    /// Begin it although some persistent state cannot go on. That state is lost for good
    #[arg(long, requires = "begin")]
    drop_state: bool,
    /// Take the offer back
    #[arg(long, conflicts_with_all = ["file", "name", "begin"])]
    withdraw: bool,
    /// The memory that one shard may take at each worker, as in 8GiB [default: as it is]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    memory: Option<u64>,
    /// The same for its disk [default: as it is]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    disk: Option<u64>,
    /// The memory that one auction may take [default: as it is]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    auction_budget: Option<u64>,
    /// The time that one auction may take on the declared network [default: as it is]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    auction_time: Option<Duration>,
}

impl AdminSession {
    pub(super) async fn succeed(&self, options: Options) -> Result<String> {
        let (deployment, _) = self.find(&options.deployment).await?;
        let Some(file) = &options.file else {
            self.offer(&deployment, None).await?;
            return Ok(format!(
                "`{}` has no new version on offer",
                options.deployment
            ));
        };
        ensure!(
            file.exists()
                || self
                    .ledger()
                    .await?
                    .deployment_named(&file.to_string_lossy())
                    .is_none(),
            "a new version is no deployment of its own: give the file of its program, and do not retire `{}`",
            options.deployment
        );
        let compilation = options.compilation(&deployment)?;
        let rule = compilation.compile_file(file)?;
        let name = options.name_for(&deployment, &rule);
        // An administrator who comes after the others have begun it must not start another motion.
        if deployment.program.name == name && is_made_of(&deployment.program, &rule) {
            return Ok(has_begun(&deployment));
        }
        let comparison = Comparison::new(&deployment.program, &rule.engine)?;
        let succession = plan(&deployment, &compilation, &name, &rule, &comparison)?;
        let dropped = listed(&comparison.dropped_state());
        if !options.begin {
            let hash = succession.program.hash;
            self.offer(&deployment, Some(succession.program)).await?;
            let mut lines = vec![format!(
                "offered `{name}`, program {hash}; it runs once you add --begin"
            )];
            lines.extend(dropped.map(|it| format!("it cannot take over the state {it}")));
            return Ok(lines.join("\n"));
        }
        if let Some(dropped) = dropped.filter(|_| !options.drop_state) {
            anyhow::bail!(
                "the state {dropped} would be lost, since it is secret and the program has changed, or the new version lacks it, or has it with another type or key; \
                 let the parties draw it down first, and then add --drop-state"
            );
        }
        check(&deployment, &succession)?;
        let after = self
            .enact(&deployment, Change::Succeed(succession.into()))
            .await?;
        self.warn_of_overrun(&name).await?;
        let quotas = Vec::from_iter(after.quotas(after.first_future_round()));
        let mut lines = vec![has_begun(&after)];
        lines.extend(describe(rule.interface(), &quotas));
        Ok(lines.join("\n"))
    }

    async fn offer(&self, deployment: &Deployment, program: Option<Program>) -> Result<()> {
        // Likewise one who comes after the others have offered it.
        if deployment.offer() != program.as_ref() {
            let offer = Change::Offer {
                deployment: deployment.id,
                program: program.map(Box::new),
            };
            self.enact(deployment, offer).await?;
        }
        Ok(())
    }
}

impl Options {
    /// The deployment's own settings, but for those that are given.
    pub(super) fn compilation(&self, deployment: &Deployment) -> Result<Compilation> {
        let old = &deployment.program;
        let compiled_with: CompilerOptions = codec::decode(&old.options)?;
        let network = deployment.circuits().network;
        let stated = Some(deployment.capacity()).filter(|it| *it != Capacity::UNLIMITED);
        Ok(Compilation {
            selection: Selection {
                naive: compiled_with.naive,
                for_rtt_ms: Some(network.round_trip_micros / 1_000),
                for_mbit: Some(network.megabits_per_second),
            },
            shards: Some(deployment.next_sharding().count()),
            streams: Some(old.shape.streams()),
            memory: self.memory.or(stated.map(|it| it.memory_bytes)),
            disk: self.disk.or(stated.map(|it| it.disk_bytes)),
            auction_budget: self.auction_budget.or(Some(old.auction_bytes)),
            auction_time: self.auction_time.or(Some(old.auction_time)),
        })
    }

    /// It follows from the ledger and the rule alone, and is the same before and after the version has begun.
    fn name_for(&self, deployment: &Deployment, rule: &Rule) -> String {
        if let Some(name) = &self.name {
            return name.clone();
        }
        if let Some(offer) = deployment.offer().filter(|it| is_made_of(it, rule)) {
            return offer.name.clone();
        }
        if is_made_of(&deployment.program, rule) {
            return deployment.program.name.clone();
        }
        let mut number = deployment.programs().count();
        loop {
            number += 1;
            let name = format!("{}-{number}", deployment.name());
            if !deployment.has_name(&name) && deployment.offered_as(&name).is_none() {
                return name;
            }
        }
    }
}

fn is_made_of(program: &Program, rule: &Rule) -> bool {
    program.source == rule.source && program.hash == rule.engine.program().hash()
}

fn has_begun(deployment: &Deployment) -> String {
    let Program { name, hash, .. } = &deployment.program;
    let round = deployment.rules().latest().first_round;
    format!("`{name}`, program {hash}, runs from round {round} on")
}

fn listed(variables: &[String]) -> Option<String> {
    (!variables.is_empty()).then(|| format!("`{}`", variables.join("`, `")))
}

/// The motion that begins a version: its capacity, and what the default quotas become.
pub(super) fn plan(
    deployment: &Deployment,
    compilation: &Compilation,
    name: &str,
    rule: &Rule,
    comparison: &Comparison,
) -> Result<Succession> {
    let old = &deployment.program;
    let mut priced = compilation.describe(name, rule, 1);
    check_budgets(&priced, &rule.engine, priced.capacity.memory_bytes)?;
    // A rehearsal states no capacity.
    if compilation.memory.is_none() {
        priced.capacity = Capacity::UNLIMITED;
    }
    let mut succession = Succession {
        deployment: deployment.id,
        follows: deployment.rules().latest().program,
        kept_state: comparison.kept_state(),
        keeps_parameters: comparison.keeps_parameters(),
        program: Program {
            shards: old.shards,
            shape: old.shape,
            first_circuits: old.first_circuits,
            ..priced
        },
        defaults: BTreeMap::new(),
    };
    succession.defaults = defaults(
        &deployment.succeeded(&succession),
        deployment.capacity().pool,
    )?;
    let changed = deployment.succeeded(&succession);
    let quotas = Vec::from_iter(changed.quotas(changed.first_future_round()));
    let budget = changed.registrar().budget().iter().map(|it| it.quota);
    if quotas
        .iter()
        .map(|(_, it)| *it)
        .chain(budget)
        .any(|it| it.borrows)
    {
        succession.program.capacity =
            pool::resized(&changed, changed.capacity(), &[], crowd::POOL_PERCENT)?;
    }
    Ok(succession)
}

/// By role, what `admit` would give if all members came now, with those whom the registrar may still admit.
fn defaults(changed: &Deployment, former_pool: Pool) -> Result<BTreeMap<u8, Quota>> {
    let mut parties = super::defaults::members_of(changed);
    parties.extend(super::defaults::awaited(changed));
    let changed = &changed.without_registrar();
    let was_crowd = former_pool != Pool::NONE && crowd::suits(changed);
    if was_crowd || pool::is_crowd(changed, &parties) {
        let basic = |party: &Party| (party.role, crowd::basic_quota(changed, *party));
        return Ok(parties.iter().map(basic).collect());
    }
    Ok(Windows::of(changed)?.default_quotas(&parties))
}

/// The ledger's own check of the quotas, with the numbers and the remedies, and then that of the time.
pub(super) fn check(deployment: &Deployment, succession: &Succession) -> Result<()> {
    let changed = deployment.succeeded(succession);
    let fitting = check_fit(&changed, changed.capacity(), &[])
        .and_then(|()| Windows::of(&changed)?.check(&Windows::of(deployment)?, &[]));
    fitting.context("the quotas do not fit the new version; lower those that you chose with `admin limit`, or give it more --memory")
}
