//! The last round before a shard is added. Its postings wait for terms that the new shard takes.

use crate::trial::{Site, Trial};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{admin::Status, limits::Capacity, motion::Change};
use std::time::Duration;

/// The second workers of so many operators are down through round 1's close.
fn is_close_put_off(operators_down: u8) -> bool {
    let trial = Trial {
        workers: 2,
        period: Duration::from_secs(40),
        ..Trial::default()
    };
    let mut is_put_off = false;
    trial.run(1, async |site| {
        site.at(0, -20_000).await;
        let change = Change::Reshard {
            deployment: 0,
            shards: 2,
            capacity: Capacity::UNLIMITED,
        };
        let idle = idle_workers(site, operators_down).await;
        site.admin.change(change).await.unwrap();

        site.at(1, -8_000).await;
        for &(operator, index) in &idle {
            site.worker(operator, index).kill();
        }
        site.at(1, 2_000).await;
        let open_round = |status: &Status| Some(status.deployments.first()?.open.round);
        is_put_off = site.admin.agreed(open_round).await == 1;
        for &(operator, index) in &idle {
            site.start_worker(operator, index);
        }
    });
    is_put_off
}

/// Those that will get the new shard.
async fn idle_workers(site: &Site, operators: u8) -> Vec<(u8, u8)> {
    let statuses = site.admin.statuses(Duration::from_secs(1)).await;
    let idle_of = |operator| {
        let mut workers = statuses[&OperatorId(operator)].workers.iter();
        let idle = workers.find(|it| it.serving == 0).unwrap();
        (operator, u8::from(idle.address.ends_with("-1:1")))
    };
    (0..operators).map(idle_of).collect()
}

#[test]
fn an_outage_of_a_shard_that_only_the_next_round_has_puts_the_close_off() {
    assert!(
        is_close_put_off(3),
        "the round closed while terms could not be saved"
    );
}

#[test]
fn a_new_shard_that_five_operators_serve_puts_no_close_off() {
    assert!(!is_close_put_off(0));
    assert!(!is_close_put_off(2));
}
