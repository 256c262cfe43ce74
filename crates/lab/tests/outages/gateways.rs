//! An operator's processes are cut off from each other.

use super::*;

/// Two workers for each operator, one shard, and bidders enough to have chosen either gateway.
pub fn two_gateways() -> Scenario {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 4,
        members: 8,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = 3 * PERIOD;
    scenario.workers = 2;
    scenario.all_reserve = true;
    scenario
}

pub async fn cut(clock: &Clock<'_>, ends: [Member; 2], seconds: Range<f64>) {
    let world = &clock.cluster.world;
    let [one, other] = ends.map(|member| clock.cluster.machine(&member));
    clock.at(seconds.start).await;
    world.cut(&one, &other);
    world.cut(&other, &one);
    clock.at(seconds.end).await;
    world.mend(&one, &other);
    world.mend(&other, &one);
}

/// Operator 0's shard moves to its second worker, and the first never hears of that.
#[test]
fn bidders_leave_a_gateway_that_is_cut_off_from_its_control_node() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            cut(&clock, [node(0, Some(0)), node(0, None)], -58.0..3.0),
            pause(&clock, 5..7, -33.0..3.0),
        );
    };
    let staged = stage(0, two_gateways(), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}

#[test]
fn and_one_that_is_cut_off_from_the_sibling_with_the_shard() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            cut(&clock, [node(0, Some(0)), node(0, Some(1))], -60.9..3.0),
            pause(&clock, 5..7, -33.0..3.0),
        );
    };
    let staged = stage(0, two_gateways(), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}

/// Finding 261. Each of operator 0's gateways has one shard, and cannot reach the other.
#[test]
fn bidders_reach_both_shards_of_siblings_that_are_cut_off_from_each_other() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            cut(&clock, [node(0, Some(0)), node(0, Some(1))], -58.0..3.0),
            pause(&clock, 5..7, -33.0..3.0),
        );
    };
    let mut scenario = two_gateways();
    let exchange = scenario.exchange_mut();
    exchange.program.shards = 2;
    assert_every_bid_got_in(&stage(0, scenario, script).unwrap());
}

/// Finding 276. The same cut at five operators, from when all bids are saved.
#[test]
fn bidders_get_their_results_from_siblings_that_are_cut_off_from_each_other() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let cuts = (0..5).map(|operator| {
            let siblings = [node(operator, Some(0)), node(operator, Some(1))];
            cut(&clock, siblings, -10.0..61.0)
        });
        let check = async {
            clock.at(60.0).await;
            assert!(
                cluster.unfinished_bidders().is_empty(),
                "bidders lack the results of a published round"
            );
        };
        futures::join!(futures::future::join_all(cuts), check);
    };
    let mut scenario = two_gateways();
    let exchange = scenario.exchange_mut();
    exchange.program.shards = 2;
    stage(0, scenario, script).unwrap();
}
