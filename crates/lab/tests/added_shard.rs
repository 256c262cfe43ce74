//! An operator that was only killed while a shard was added needs no person.

use bulkhead_lab::simulate::{Member, Scenario, stage};
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(10);

#[test]
fn it_serves_the_new_shard_while_two_others_are_away() {
    let workload = Arbitrary {
        rounds: 5,
        auctions: 6,
        members: 4,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().program.shards = 1;
    scenario.exchange_mut().period = 6 * PAUSE;
    let staged = stage(0, scenario, async |cluster| {
        let nodes_of = |operators: &[u8]| {
            let nodes = cluster
                .nodes()
                .filter(|it| operators.contains(&it.operator.0));
            Vec::from_iter(nodes.map(Member::Node))
        };
        let (own, away) = (nodes_of(&[4]), nodes_of(&[5, 6]));
        let deployed = cluster
            .admin
            .agreed(|status| status.deployments.first()?.closes);
        deployed.await;
        // After a reboot, its witnesses are younger than the deployment.
        cluster.world.sleep(PAUSE).await;
        own.iter().for_each(|it| cluster.machine(it).crash());
        own.iter().for_each(|it| cluster.boot(it));
        cluster.world.sleep(PAUSE).await;
        own.iter().for_each(|it| _ = cluster.machine(it).kill());
        let exchange = &cluster.scenario.exchanges[0];
        cluster.reshard(exchange, 2).await.unwrap();
        // Until a round with that shard is open.
        cluster.world.sleep(7 * PAUSE).await;
        away.iter().for_each(|it| _ = cluster.machine(it).kill());
        own.iter().for_each(|it| cluster.boot(it));

        let is_read = || {
            cluster
                .history
                .facts()
                .results
                .keys()
                .any(|(it, _)| it.round == 3)
        };
        for _ in 0..30 {
            if !is_read() {
                cluster.world.sleep(PAUSE).await;
            }
        }
        assert!(is_read(), "rounds wait for a person");
        away.iter().for_each(|it| cluster.boot(it));
        tracing::info!(path = "script-ended");
    });
    let staged = staged.unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    assert_eq!(staged.took("worker-vouched"), 0);
}
