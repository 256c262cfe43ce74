//! A simulation in which a test chooses what happens. Every promise is checked just the same.

use super::{Cluster, Passed, Scenario, exchange::Exchange, play, supervise};
use anyhow::{Context, Result};
use bulkhead_audit::{Findings, PublicRecord};
use bulkhead_client::{Client, Config};
use bulkhead_compiler::{Network, Options};
use bulkhead_engine::Engine;
use bulkhead_host::Rng;
use bulkhead_language::interface::Interface;
use bulkhead_mpc_core::TripleLayout;
use bulkhead_primitives::{Committee, DeploymentId, SecretKey};
use bulkhead_protocol::{admin::Word, operator::Policy};
use bulkhead_simulator::LinkConditions;
use bulkhead_workload::{Arbitrary, Workload};
use rand::SeedableRng;
use std::{convert::Infallible, sync::Arc, time::Duration};

/// The rule that most scenes play.
pub const LANE: &str = include_str!("../../../../examples/lane.bh");
const AUDIT_TIME_MAX: Duration = Duration::from_secs(120);

impl Scenario {
    /// Seven honest operators, punctual bidders, a calm network, and no program yet.
    pub fn calm() -> Self {
        Self {
            committee: Committee::Seven,
            workers: 1,
            policy: Policy::default(),
            exchanges: Vec::new(),
            cheats: Default::default(),
            rogues: Default::default(),
            punctual: true,
            all_reserve: false,
            has_series: false,
            sets_clocks: false,
            meddlers: Vec::new(),
            may_stop: None,
            retires_keys: false,
            has_administrators: false,
            has_kills: false,
            has_cold_stores: false,
            weather: LinkConditions::CALM,
            flush_time_max: Duration::from_millis(1),
            charges_for_work: false,
            faults: Vec::new(),
            fault_gap: Duration::from_secs(1),
            troubled_founding: false,
        }
    }

    /// A [calm](Self::calm) cluster on which `lane` plays this workload.
    pub fn of_lane(workload: &Arbitrary) -> Self {
        let scenario = Self::calm().deploying(LANE, |interface| workload.generate(interface));
        scenario.expect("the example compiles")
    }

    /// The first deployment, to be changed before the scenario is cloned or played.
    pub fn exchange_mut(&mut self) -> &mut Exchange {
        Arc::get_mut(&mut self.exchanges[0]).expect("the scenario is not shared yet")
    }

    /// Adds a deployment of one shard and one stream.
    pub fn deploying(
        self,
        source: &str,
        workload: impl FnOnce(&Interface) -> Workload,
    ) -> Result<Self> {
        self.deploying_on(Network::default(), source, workload)
    }

    /// The same, compiled for this network. The simulated links stay as they are.
    pub fn deploying_on(
        mut self,
        network: Network,
        source: &str,
        workload: impl FnOnce(&Interface) -> Workload,
    ) -> Result<Self> {
        let id = DeploymentId::try_from(self.exchanges.len())?;
        let compiled = bulkhead_compiler::compile(
            source,
            Options {
                network,
                ..Options::default()
            },
        )
        .ok()
        .context("it does not compile")?;
        let engine = Engine::new(Arc::new(compiled));
        let shape = TripleLayout::new(1, 3).context("no such shape")?;
        let program =
            bulkhead_deployment::describe(&format!("staged-{id}"), source, &engine, 1, shape);
        let central = bulkhead_language::lower(source)
            .ok()
            .context("it does not compile")?;
        let workload = workload(&central.interface);
        let random = &mut Rng::seed_from_u64(id.into());
        let keys = workload
            .parties()
            .map(|party| (party, SecretKey::generate(random)))
            .collect();
        let period = Duration::from_secs(3);
        self.exchanges.push(Arc::new(Exchange {
            id,
            program,
            engine,
            central,
            workload,
            keys,
            period,
            quota: Exchange::AMPLE_QUOTA,
            is_posted_to: false,
            has_terms: false,
            is_sure_to_cancel: false,
            has_lasting_loads: false,
            has_bars: false,
        }));
        Ok(self)
    }
}

/// What came of a staged simulation that kept every promise.
pub struct Staged {
    pub passed: Passed,
    /// For each deployment, its record and what `bulkhead audit` finds in it.
    pub audits: Vec<(PublicRecord, Findings)>,
}

impl Staged {
    /// How often a path was taken.
    pub fn took(&self, path: &str) -> u64 {
        self.passed.paths.get(path).copied().unwrap_or(0)
    }
}

/// `script` starts with the cluster, and is dropped if it has not ended when all else has.
pub fn stage(seed: u64, scenario: Scenario, script: impl AsyncFnOnce(&Cluster)) -> Result<Staged> {
    let mut audits = Vec::new();
    let passed = supervise(seed, scenario, async |cluster| {
        let script = async {
            script(cluster).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            never = script => never,
            never = vouch_whenever_asked(cluster), if cluster.scenario.has_administrators => match never {},
            outcome = play(cluster) => outcome?,
        }
        for exchange in &cluster.scenario.exchanges {
            let audited = cluster
                .world
                .host()
                .timeout(AUDIT_TIME_MAX, audit(cluster, exchange))
                .await;
            audits.push(audited.context("the record cannot be had")??);
        }
        Ok(())
    })?;
    Ok(Staged { passed, audits })
}

/// Plays administrators who know of no restored disk.
async fn vouch_whenever_asked(cluster: &Cluster) -> Infallible {
    let pause = Duration::from_millis(50);
    loop {
        for (operator, status) in cluster.admin.statuses(pause).await {
            for waiting in status.waiting.iter().filter(|it| it.word == Word::Current) {
                cluster.vouch(operator, waiting).await;
            }
        }
        cluster.world.sleep(pause).await;
    }
}

async fn audit(cluster: &Cluster, exchange: &Exchange) -> Result<(PublicRecord, Findings)> {
    let host = cluster.world.host();
    let key = exchange
        .keys
        .values()
        .next()
        .context("there are no bidders")?;
    let config = Config::new(
        cluster.contacts.clone(),
        exchange.program.name.clone(),
        key.clone(),
    );
    let client = Client::start(
        host.clone(),
        Config {
            engine: Some(exchange.engine.clone()),
            ..config
        },
    )
    .await?;
    let record = bulkhead_audit::fetch(&host, &cluster.admin, &client).await?;
    let findings = record.audit(&exchange.engine)?;
    Ok((record, findings))
}
