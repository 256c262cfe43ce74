//! The number of shards changes while a rule runs, and a rule with groups spreads over them.
//!
//! A staged simulation compares every result with the central program's, sees every mask, and ends with
//! an audit of all records and vouchers.

use bulkhead_client::{Client, Config};
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::Cheat,
    simulate::{Cluster, Exchange, LANE, Member, Scenario, Staged, stage, with_awards},
};
use bulkhead_primitives::{OperatorId, Party, Window};
use bulkhead_workload::Arbitrary;
use std::{collections::BTreeSet, time::Duration};

const BUDGET: &str = include_str!("../../../examples/budget.bh");
const BEST_AND_FINAL: &str = include_str!("../../../examples/best_and_final.bh");
const FLEET: &str = include_str!("../../../examples/fleet.bh");
const SHIPPER_BUDGET: &str = include_str!("../../../examples/shipper_budget.bh");
const FREIGHT: &str = include_str!("../../../examples/freight.bh");
const POSTED_TOTAL: &str = include_str!("../src/simulate/posted_total.bh");

/// For each round. Shards begin, end and come back.
const UP_AND_DOWN: [u16; 8] = [2, 2, 4, 1, 3, 3, 2, 2];

fn scenario(source: &str, counts: &[u16]) -> Scenario {
    let workload = Arbitrary {
        rounds: counts.len() as u64,
        auctions: 6,
        members: 4,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(source, |interface| workload.generate(interface))
        .unwrap();
    exchange(&mut scenario).program.shards = counts[0];
    exchange(&mut scenario).period = Duration::from_secs(8);
    scenario.workers = 2;
    scenario.all_reserve = true;
    scenario
}

/// A rule with networks can have an input of the group only under `group per round`.
fn grouped(source: &str, parameter: &str) -> String {
    source
        .replace("barred by shipper | registrar", "barred by registrar")
        .replace("group per round", &format!("group per {parameter}"))
}

fn exchange(scenario: &mut Scenario) -> &mut Exchange {
    scenario.exchange_mut()
}

fn worker(operator: u8, worker: u16) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: Some(worker),
    })
}

async fn open_round(cluster: &Cluster) -> u64 {
    cluster
        .admin
        .agreed(|it| Some(it.deployments.first()?.open.round))
        .await
}

async fn until_open(cluster: &Cluster, round: u64) {
    while open_round(cluster).await < round {
        cluster.world.sleep(Duration::from_millis(100)).await;
    }
}

async fn until_read(cluster: &Cluster, round: u64) {
    while !cluster
        .history
        .facts()
        .results
        .keys()
        .any(|(it, _)| it.round == round)
    {
        cluster.world.sleep(Duration::from_millis(2)).await;
    }
}

/// Gives each round its count, while the script runs.
fn run(scenario: Scenario, counts: &[u16], script: impl AsyncFnOnce(&Cluster)) -> Staged {
    let staged = stage(0, scenario, async |cluster| {
        let resharding = async {
            for round in (2..counts.len()).filter(|it| counts[*it] != counts[it - 1]) {
                until_open(cluster, round as u64 - 2).await;
                cluster
                    .reshard(&cluster.scenario.exchanges[0], counts[round])
                    .await
                    .unwrap();
            }
        };
        futures::join!(resharding, script(cluster));
        tracing::info!(path = "script-ended");
    })
    .unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    for (round, count) in (0..).zip(counts) {
        let window = Window {
            round,
            ..Window::first(0)
        };
        let records = staged.audits[0]
            .0
            .shards
            .iter()
            .filter(|it| it.shard().window == window);
        assert_eq!(records.count(), usize::from(*count), "round {round}");
    }
    staged
}

fn run_calmly(scenario: Scenario) -> Staged {
    let staged = run(scenario, &UP_AND_DOWN, async |_| {});
    for path in [
        "results-differ",
        "accuse",
        "record-adopted",
        "sheet-refused",
        "fragments-rescued",
    ] {
        assert_eq!(staged.took(path), 0, "{path}");
    }
    staged
}

#[test]
fn every_bid_is_saved_and_stocks_go_on() {
    assert!(run_calmly(scenario(LANE, &UP_AND_DOWN)).took("stock-continued") > 0);
}

/// Most keys are not listed in the rounds in which their shards have just ended, and are listed again later.
fn with_dormant_keys(source: &str) -> Scenario {
    let mut scenario = scenario(source, &UP_AND_DOWN);
    let workload = &mut exchange(&mut scenario).workload;
    workload
        .auctions
        .retain(|it| it.round % 3 != 0 || it.round == 0 || it.auction < 2);
    workload
        .rows
        .retain(|it| it.round % 3 != 0 || it.round == 0 || it.auction < 2);
    scenario
}

#[test]
fn persistent_state_outlives_its_shard() {
    run_calmly(with_dormant_keys(BUDGET));
}

#[test]
fn all_stages_of_a_round_have_the_same_shards() {
    run_calmly(scenario(BEST_AND_FINAL, &UP_AND_DOWN));
}

#[test]
fn postings_and_their_terms_cross_the_boundary() {
    for source in [
        LANE,
        POSTED_TOTAL,
        &grouped(FREIGHT, "equipment across posters"),
    ] {
        let mut scenario = scenario(source, &UP_AND_DOWN);
        exchange(&mut scenario).is_posted_to = true;
        exchange(&mut scenario).has_terms = true;
        let staged = run(scenario, &UP_AND_DOWN, async |_| {});
        let sheets = staged.audits[0].0.shards.iter().flat_map(|it| &it.sheets);
        let mut with_terms =
            sheets.filter(|it| it.header.loads.iter().any(|row| !row.inputs().is_empty()));
        assert!(with_terms.any(|it| (2..5).contains(&it.header.shard.window.round)));
    }
}

#[test]
fn terms_that_rest_outlast_the_shards_that_kept_them() {
    for source in [LANE, &with_awards(POSTED_TOTAL)] {
        let mut scenario = scenario(source, &UP_AND_DOWN);
        let exchange = exchange(&mut scenario);
        exchange.is_posted_to = true;
        exchange.has_terms = true;
        exchange.has_lasting_loads = true;
        exchange.list_only_the_first_round();
        let staged = run(scenario, &UP_AND_DOWN, async |_| {});
        assert!(staged.took("terms-rested") > 0 && staged.took("terms-moved") > 0);
    }
}

#[test]
fn groups_spread_over_the_shards() {
    for source in [
        SHIPPER_BUDGET,
        &grouped(FLEET, "shipper"),
        &grouped(FREIGHT, "origin across posters"),
    ] {
        let staged = run_calmly(with_dormant_keys(source));
        let clearing = staged.audits[0]
            .0
            .shards
            .iter()
            .filter(|it| !it.results.is_empty());
        assert!(BTreeSet::from_iter(clearing.map(|it| it.shard().index)).len() > 1);
    }
}

/// Each round lists only even keys or only odd ones. So of two shards, one clears every auction and the other has dormant state.
#[test]
fn dormant_state_of_groups_takes_no_pad_of_an_auction() {
    let source = BUDGET
        .replace("(order: u32)", "(order: u32, line: u32)")
        .replace(
            "state per order;",
            "group per order; state per order, line;",
        );
    let mut scenario = scenario(&source, &UP_AND_DOWN);
    for listing in &mut exchange(&mut scenario).workload.auctions {
        listing.parameters = vec![2 * u64::from(listing.auction) + listing.round % 2, 0];
    }
    run_calmly(scenario);
}

#[test]
fn two_cheaters_change_nothing() {
    let cheats = |names: [&str; 3]| {
        Vec::from_iter(
            Cheat::ALL
                .iter()
                .copied()
                .filter(|it| names.contains(&it.name())),
        )
    };
    let mut scenario = with_dormant_keys(BUDGET);
    for (operator, names) in [
        (1, ["lie", "omit", "replay"]),
        (4, ["lie", "forge", "stingy"]),
    ] {
        assert_eq!(cheats(names).len(), names.len());
        scenario.cheats.insert(OperatorId(operator), cheats(names));
    }
    run(scenario, &UP_AND_DOWN, async |_| {});
}

/// New shards then have just five workers, and those must not take each other for restarted ones.
#[test]
fn shards_begin_and_end_while_two_operators_are_down() {
    run(with_dormant_keys(BUDGET), &UP_AND_DOWN, async |cluster| {
        let down = Vec::from_iter(
            cluster
                .nodes()
                .filter(|it| it.operator.0 >= 5)
                .map(Member::Node),
        );
        cluster
            .admin
            .until(7, |it| it.deployments.first().map(drop))
            .await;
        down.iter().for_each(|it| cluster.machine(it).crash());
        until_read(cluster, 7).await;
        down.iter().for_each(|it| cluster.boot(it));
    });
}

#[test]
fn the_power_fails_at_each_boundary() {
    let counts = [2, 2, 3, 3, 3, 1, 1, 1];
    run(with_dormant_keys(BUDGET), &counts, async |cluster| {
        for last_round in [1, 4] {
            until_read(cluster, last_round).await;
            let nodes = Vec::from_iter(cluster.nodes().map(Member::Node));
            nodes.iter().for_each(|it| cluster.machine(it).crash());
            nodes.iter().for_each(|it| cluster.boot(it));
        }
    });
}

/// Its last results are published, and on no disk. Later rounds must not leave them behind.
#[test]
fn a_shard_that_ends_without_its_last_record_computes_it_again() {
    let counts = [2, 2, 1, 1, 1, 1, 1, 1];
    run(scenario(LANE, &counts), &counts, async |cluster| {
        let workers = Vec::from_iter((0..7).map(|operator| worker(operator, 1)));
        until_read(cluster, 1).await;
        cluster.world.sleep(Duration::from_millis(100)).await;
        workers.iter().for_each(|it| _ = cluster.machine(it).kill());
        cluster.world.sleep(Duration::from_secs(70)).await;
        assert_eq!(open_round(cluster).await, 4);
        workers.iter().for_each(|it| cluster.boot(it));
    });
}

#[test]
fn cold_stores_and_new_disks_pass_over_the_rounds_that_lack_a_shard() {
    let counts = [1, 1, 2, 1, 1, 1, 1, 1, 1, 2, 2, 2];
    let mut scenario = scenario(LANE, &counts);
    scenario.has_cold_stores = true;
    let staged = run(scenario, &counts, async |cluster| {
        until_read(cluster, 10).await;
        // The first has no cold store.
        for member in [worker(0, 1), worker(1, 1)] {
            cluster.machine(&member).wipe();
            cluster.boot(&member);
        }
    });
    assert!(staged.took("window-frozen") > 0);
    assert_eq!(staged.took("cold-window-lost"), 0);
}

/// A process of the party, on a machine of its own.
async fn client(cluster: &Cluster, party: Party, machine: &str) -> Client {
    let exchange = &cluster.scenario.exchanges[0];
    let config = Config::new(
        cluster.contacts.clone(),
        exchange.program.name.clone(),
        exchange.keys[&party].clone(),
    );
    Client::start(cluster.world.machine(machine).boot(), config)
        .await
        .unwrap()
}

#[test]
fn awards_of_any_round_can_be_proved_by_a_new_process() {
    for source in [LANE, &grouped(FLEET, "shipper")] {
        run(
            scenario(source, &UP_AND_DOWN),
            &UP_AND_DOWN,
            async |cluster| {
                until_read(cluster, 3).await;
                let party = *cluster.scenario.exchanges[0].keys.keys().next().unwrap();
                let client = client(cluster, party, "prover").await;
                for (round, auction) in [(1, 3), (2, 3), (2, 4), (3, 3)] {
                    let window = Window {
                        round,
                        ..Window::first(0)
                    };
                    let proof = client.prove_award(window, auction).await.unwrap();
                    proof.verify(client.roster().keys()).unwrap();
                }
            },
        );
    }
}
