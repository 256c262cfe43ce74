//! Questions about several old rounds at once must not each have a record read anew.

use super::{LANE, until_read};
use bulkhead_client::{Client, Config, Focus};
use bulkhead_lab::simulate::{Cluster, Scenario, stage};
use bulkhead_primitives::Window;
use bulkhead_workload::Arbitrary;
use futures::future::join_all;
use std::time::Duration;

const OLD_ROUNDS: u64 = 4;
const WORKERS: u64 = 7;

#[test]
fn one_reading_of_a_record_answers_all_who_wait_for_it() {
    let plan = Arbitrary {
        rounds: 12,
        members: 8,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(LANE, |interface| plan.generate(interface))
        .unwrap();
    // It stands for the time that a record takes to read and decode, which is free here.
    scenario.flush_time_max = Duration::from_millis(50);

    let mut readings = u64::MAX;
    let script = async |cluster: &Cluster| {
        let exchange = &cluster.scenario.exchanges[0];
        until_read(cluster, 7).await;
        let mut clients = Vec::new();
        for (number, key) in exchange.keys.values().enumerate() {
            let name = exchange.program.name.clone();
            let config = Config {
                engine: Some(exchange.engine.clone()),
                ..Config::new(cluster.contacts.clone(), name, key.clone())
            };
            let host = cluster.world.machine(&format!("returning-{number}")).boot();
            clients.push(Client::start(host, config).await.unwrap());
        }
        assert!(clients.len() >= 16);
        cluster.world.sleep(Duration::from_secs(1)).await;

        let readings_so_far = || cluster.world.paths().get("record-read").copied();
        let before = readings_so_far().unwrap_or(0);
        let mut questions = Vec::new();
        for client in &clients {
            for round in 0..OLD_ROUNDS {
                let window = Window {
                    round,
                    ..Window::first(0)
                };
                questions.push(client.results(window, &Focus::OWN));
            }
        }
        for results in join_all(questions).await {
            results.unwrap();
        }
        readings = readings_so_far().unwrap() - before;
    };
    stage(0, scenario, script).unwrap();
    // A question may come just after its record was put away, or be repeated.
    assert!(
        readings <= 3 * OLD_ROUNDS * WORKERS,
        "{OLD_ROUNDS} records were read {readings} times"
    );
}
