//! The real control nodes, workers and clients in the seeded simulator, with every promise checked.
//!
//! A seed draws a `scenario`. Its `cluster` is founded, deploys each `exchange`, and clears at
//! least three rounds for its `bidder`s while `faults` strike. Then the faults stop, though
//! cheaters go on and the dead stay dead, and all must finish. What can be seen to go wrong at once
//! is caught by the `wiretap`, the `history` and `closes`, and the [`mask_ledger`] sees every mask.
//! The rest of the `promises` are checked after an `inspection` of the record.

mod bars;
mod bidder;
mod closes;
mod cluster;
pub mod command;
mod disaster;
mod exchange;
mod faults;
mod history;
mod inspection;
mod loads;
mod promises;
mod readers;
mod replaced;
mod resharding;
mod retuning;
mod rogue;
mod scenario;
mod series;
mod staged;
mod wiretap;

pub use bars::INVITED;
pub use cluster::{Cluster, Member};
pub use disaster::Disaster;
pub use exchange::Exchange;
pub use faults::Fault;
pub use loads::with_awards;
pub use replaced::Replaced;
pub use scenario::{Scenario, Size};
pub use staged::{LANE, Staged, stage};

use anyhow::{Context, Result, anyhow, ensure};
use bidder::Bidder;
use bulkhead_client::Fate;
use bulkhead_mpc_core::mask_ledger;
use bulkhead_primitives::{OperatorId, Time};
use bulkhead_protocol::timing::{LEAST_TIME_MAX, MOVE_TIME};
use bulkhead_simulator::{Simulation, World};
use faults::FaultInjector;
use futures::future::join;
use promises::Aftermath;
use rand::seq::IndexedRandom;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// How long faults go on if they keep the programs from ever being deployed.
const FOUNDING_TROUBLE_MAX: Duration = Duration::from_secs(30);
/// How long all may take after the last window was to close. Most faults have ended within a
/// quarter of this.
const OVERTIME_MAX: Duration = Duration::from_secs(180);
/// Past the overtime, a backlog of windows must give some bidder a result this often.
const BACKLOG_PAUSE_MAX: Duration = Duration::from_secs(10);
/// How long an operator has to rejoin if its disk is wiped so late that this runs past the
/// overtime.
const LATE_REJOIN_TIME_MAX: Duration = Duration::from_secs(45);
const INSPECTION_TIME_MAX: Duration = Duration::from_secs(120);

/// What came of a seed that kept every promise.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Passed {
    /// The same for the same seed and code.
    pub fingerprint: u64,
    pub elapsed: Duration,
    /// How often each fault struck and each path was taken.
    pub paths: BTreeMap<String, u64>,
}

/// # Panics
/// If the code under test does, other than for a full disk.
pub fn simulate(seed: u64, size: Size) -> Result<Passed> {
    supervise(seed, Scenario::draw(seed, size)?, play)
}

/// The same [under the default policy](Scenario::under_default_policy).
pub fn simulate_default_policy(seed: u64, size: Size) -> Result<Passed> {
    supervise(
        seed,
        Scenario::draw(seed, size)?.under_default_policy(),
        play,
    )
}

fn supervise(
    seed: u64,
    scenario: Scenario,
    play: impl AsyncFnOnce(&Cluster) -> Result<()>,
) -> Result<Passed> {
    let description = scenario.to_string();
    let simulate = || {
        Simulation::new(seed).run(|world| async move {
        tracing::info!("{scenario}");
        let cluster = Cluster::found(world.clone(), scenario)?;
        tokio::select! {
            biased;
            broken = cluster.history.broken() => return Err(anyhow!("at {:.3?}: {broken}", world.elapsed())),
            outcome = play(&cluster) => outcome?,
        }
        no_window_panicked(&world)?;
        Ok(Passed { fingerprint: world.fingerprint(), elapsed: world.elapsed(), paths: paths(&cluster) })
    })
    };
    let (outcome, masks) = mask_ledger::record(simulate);
    with_masks(outcome, &masks).map_err(|error| anyhow!("{error:#}\n{description}"))
}

/// A worker contains such a panic and adopts its peers' record, so no promise need be broken by it.
fn no_window_panicked(world: &World) -> Result<()> {
    for path in ["clearing-panicked", "forecast-panicked"] {
        ensure!(
            !world.paths().contains_key(path),
            "a worker took the path {path}"
        );
    }
    Ok(())
}

/// Fails if any mask has covered two values, even if all else went well.
fn with_masks(outcome: Result<Passed>, masks: &mask_ledger::Findings) -> Result<Passed> {
    for (purpose, uses) in masks {
        if uses.conflicting > 0 {
            let leak = format!(
                "{} masks ({purpose:?}) covered two values",
                uses.conflicting
            );
            return Err(match outcome {
                Ok(_) => anyhow!(leak),
                Err(error) => error.context(leak),
            });
        }
    }
    let mut passed = outcome?;
    for (purpose, uses) in masks {
        passed
            .paths
            .insert(format!("mask: {purpose:?}"), uses.first);
        if uses.repeated > 0 {
            passed
                .paths
                .insert(format!("mask: {purpose:?} again"), uses.repeated);
        }
    }
    Ok(passed)
}

async fn play(cluster: &Cluster) -> Result<()> {
    let host = cluster.world.host();
    let injector = FaultInjector::new(cluster);
    let trade = async {
        let founding = async {
            open(cluster)
                .await
                .map(|closes| injector.learn_closes(closes))
        };
        if cluster.scenario.troubled_founding {
            let (founded, ()) = join(founding, injector.run(FOUNDING_TROUBLE_MAX)).await;
            founded?;
        } else {
            founding.await?;
        }
        injector.run(Duration::ZERO).await;
        tracing::info!("the faults have ended");
        while !cluster.unfinished_bidders().is_empty() {
            host.sleep(Duration::from_millis(100)).await;
        }
        for operator in injector.sound_operators() {
            while !cluster.has_rejoined(operator).await {
                host.sleep(Duration::from_millis(100)).await;
            }
        }
        anyhow::Ok(())
    };
    let overdue = async {
        let start = host.wall_clock();
        let mut results = 0;
        let mut latest_result = start;
        let mut owed = Duration::ZERO;
        loop {
            let now = host.wall_clock();
            let results_now = cluster.history.facts().results.len();
            if results_now > results {
                results = results_now;
                latest_result = now;
            }
            let end = injector.end().unwrap_or(start);
            if now <= end {
                owed = promised_to_bidders(cluster);
            }
            let deadline = end + OVERTIME_MAX;
            let is_rejoining = cluster.unfinished_bidders().is_empty()
                && now < injector.latest_fault() + LATE_REJOIN_TIME_MAX;
            let is_working_off_a_backlog =
                now < end + OVERTIME_MAX / 4 + owed && now < latest_result + BACKLOG_PAUSE_MAX;
            if now >= deadline && !is_rejoining && !is_working_off_a_backlog {
                break;
            }
            host.sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        outcome = trade => outcome?,
        never = injector.administer() => match never {},
        () = overdue => return Err(stuck(cluster).await),
    }
    let witness = *injector
        .sound_operators()
        .choose(&mut host.rng())
        .context("no operator is sound")?;
    let inspected = host
        .timeout(INSPECTION_TIME_MAX, inspect(cluster, witness))
        .await;
    inspected.with_context(|| format!("{witness} does not serve the whole record"))?
}

/// How long the windows that have no result yet must stay open, one after the other, if faults have
/// held them all up. The moved closes of the ledger play no part, so a close that runs away fails.
fn promised_to_bidders(cluster: &Cluster) -> Duration {
    let facts = cluster.history.facts();
    let owed = |exchange: &Arc<Exchange>| {
        let read = facts.results.keys().map(|(window, _)| *window);
        let latest = read.filter(|it| it.deployment == exchange.id).max();
        let held_up = exchange.windows().filter(|it| Some(*it) > latest).count();
        (LEAST_TIME_MAX.min(exchange.period / 2) + MOVE_TIME) * held_up as u32
    };
    let longest = cluster.scenario.exchanges.iter().map(owed).max();
    longest.unwrap_or_default()
}

/// Deploys every program and starts its bidders. Gives the times at which their windows close.
async fn open(cluster: &Cluster) -> Result<Vec<Time>> {
    let host = cluster.world.host();
    let mut closes = Vec::new();
    let genesis = cluster.admin.genesis().await.statement.id();
    for exchange in &cluster.scenario.exchanges {
        *cluster.proposed.lock() += 1;
        exchange.deploy(&cluster.admin).await?;
        let schedule = exchange.open(&cluster.admin, &host).await?;
        closes.extend(
            exchange
                .windows()
                .map(|window| schedule.close_of(window, exchange.program.form.stages)),
        );
        for mut bidder in Bidder::draw_all(exchange, schedule, &cluster.scenario, &mut host.rng()) {
            if let Some(&trick) = cluster.scenario.rogues.get(&(exchange.id, bidder.party)) {
                bidder.send_nothing();
                host.spawn(
                    rogue::Player::new(cluster, exchange, bidder.party, genesis)
                        .run(trick, schedule),
                )
                .detach();
            }
            cluster.join(bidder);
        }
        if exchange.has_bars {
            bars::start_registrar(cluster, exchange, schedule).await?;
        }
    }
    Ok(closes)
}

async fn inspect(cluster: &Cluster, witness: OperatorId) -> Result<()> {
    let host = cluster.world.host();
    let contact = &cluster.files_of(witness).1.operators[witness.index()];
    let from_snapshot = bulkhead_audit::fetch_ledger(&cluster.admin).await?;
    let whole_log = bulkhead_audit::PublicRecord::fetch_log(&cluster.admin, 0).await?;
    let ledger = whole_log.ledger()?;
    anyhow::ensure!(
        from_snapshot.height() != ledger.height() || from_snapshot.image() == ledger.image(),
        "a snapshot leads to another ledger than the whole log"
    );
    for exchange in &cluster.scenario.exchanges {
        let records = inspection::records(&host, contact, exchange, &ledger).await?;
        for (record, _) in records.values() {
            cluster.readers.check(record, &ledger)?;
        }
        let barring = bars::Barring::of(exchange, &whole_log)?;
        let facts = &cluster.history.facts();
        let rogues = &cluster.scenario.rogues;
        Aftermath {
            exchange,
            facts,
            rogues,
            ledger: &ledger,
            records: &records,
            barring: &barring,
        }
        .check()?;
    }
    promises::no_honest_operator_is_named(&ledger, |operator| {
        cluster.scenario.cheats.contains_key(&operator)
    })
}

async fn stuck(cluster: &Cluster) -> anyhow::Error {
    let mut waiting = cluster.unfinished_bidders();
    waiting.truncate(8);
    let mut report =
        format!("stuck long after the last fault, with these bidders waiting: {waiting:?}");
    for (operator, status) in cluster.admin.statuses(Duration::from_secs(5)).await {
        let show = |window: Option<bulkhead_primitives::Window>| {
            window.map_or("nothing".into(), |it| it.to_string())
        };
        report += &format!(
            "\n{operator}: {:?}, log at {} of {}",
            status.phase, status.log_tip, status.log_view
        );
        for waiting in &status.waiting {
            report += &format!(", {} awaits the word {:?}", waiting.address, waiting.word);
        }
        for deployment in &status.deployments {
            report += &format!(
                ", {} open, {} published",
                deployment.open,
                show(deployment.published)
            );
        }
        for worker in &status.workers {
            report += &format!(", serving {} of {}", worker.serving, worker.shards.len());
            for stall in &worker.computing.stalls {
                report += &format!(", cannot compute {}: {}", stall.shard, stall.reason);
            }
        }
    }
    anyhow!(report)
}

fn paths(cluster: &Cluster) -> BTreeMap<String, u64> {
    let mut paths = cluster.world.paths();
    let cheats = cluster
        .scenario
        .cheats
        .values()
        .flatten()
        .map(|cheat| format!("cheat: {}", cheat.name()));
    let facts = cluster.history.facts();
    let fates = facts.fates.values().map(|fate| {
        if *fate == Fate::Saved {
            "sheet-saved"
        } else {
            "sheet-refused"
        }
    });
    for path in cheats.chain(fates.map(String::from)) {
        *paths.entry(path).or_default() += 1;
    }
    paths
}
