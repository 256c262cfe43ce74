//! A wall clock that jumps by hours, either way, costs no round and no bid.

use bulkhead_devnet::local::Node;
use bulkhead_lab::simulate::{Cluster, Fault, Member, Scenario, stage};
use bulkhead_primitives::{OperatorId, Time};
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(10);
const ROUNDS: u32 = 3;
const HOUR_MS: i64 = 3_600_000;

/// Operators 5 and 6 are dead, so nobody can be spared. For half a second, which starts `lead`
/// before the close of round 1, the clocks of operator 0 and of all bidders are wrong by `skew_ms`.
fn jump(skew_ms: i64, lead: Duration) {
    let workload = Arbitrary {
        rounds: ROUNDS.into(),
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = PERIOD;
    scenario.faults.push(Fault::ClockJump);
    let script = async |cluster: &Cluster| {
        let host = cluster.world.host();
        let first_close = cluster
            .admin
            .agreed(|status| status.deployments.first()?.closes)
            .await;
        let first_close = Time {
            unix_micros: first_close,
        };
        let dead: Vec<Node> = cluster
            .nodes()
            .filter(|node| node.operator.0 >= 5)
            .collect();
        host.sleep_until_wall_clock(first_close + Duration::from_millis(500))
            .await;
        for node in &dead {
            cluster.machine(&Member::Node(*node)).crash();
        }

        let mut wrong = cluster.members();
        wrong.retain(
            |member| !matches!(member, Member::Node(node) if node.operator != OperatorId(0)),
        );
        host.sleep_until_wall_clock(first_close + PERIOD - lead)
            .await;
        for skew_ms in [skew_ms, 0] {
            for member in &wrong {
                cluster.machine(member).set_skew_millis(skew_ms);
            }
            host.sleep(Duration::from_millis(500)).await;
        }

        let last_close = first_close + PERIOD * (ROUNDS - 1);
        host.sleep_until_wall_clock(last_close + Duration::from_secs(2))
            .await;
        assert_eq!(
            cluster.unfinished_bidders(),
            [""; 0],
            "{skew_ms} ms, {lead:?} before a close"
        );
        for node in dead {
            cluster.boot(&Member::Node(node));
        }
    };
    let staged = stage(0, scenario, script).unwrap();
    for path in ["sheet-refused", "close-moved"] {
        assert_eq!(
            staged.took(path),
            0,
            "{path}: {skew_ms} ms, {lead:?} before a close"
        );
    }
}

#[test]
fn a_clock_that_is_an_hour_fast_for_a_moment_delays_no_round() {
    for lead_ms in [9_000, 5_200, 200] {
        jump(HOUR_MS, Duration::from_millis(lead_ms));
    }
}

#[test]
fn nor_does_one_that_is_an_hour_slow() {
    for lead_ms in [9_000, 5_200, 200] {
        jump(-HOUR_MS, Duration::from_millis(lead_ms));
    }
}
