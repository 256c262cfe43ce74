//! Workers that are cut off from their control nodes go on sighting sheets by an old ledger, even
//! after their shards have gone to their siblings.

use super::lane;
use bulkhead_audit::fetch_ledger;
use bulkhead_devnet::local::Node;
use bulkhead_lab::simulate::{Cluster, Member, stage};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::motion::Change;
use std::time::Duration;

#[test]
fn a_motion_is_not_in_force_while_three_displaced_workers_lack_it() {
    let mut scenario = lane();
    scenario.workers = 2;
    scenario.exchange_mut().period = Duration::from_secs(200);
    let script = async |cluster: &Cluster| {
        let host = cluster.world.host();
        while cluster.bidders.lock().is_empty() {
            host.sleep(Duration::from_millis(100)).await;
        }
        let machine = |operator, worker| cluster.machine(&Member::Node(Node { operator, worker }));
        let link = |operator| [None, Some(0)].map(|worker| machine(operator, worker));
        let cut_off = [0, 1, 2].map(OperatorId);
        for operator in cut_off {
            let [control, worker] = link(operator);
            cluster.world.cut(&control, &worker);
            cluster.world.cut(&worker, &control);
            let admin = cluster.admin_of(operator).unwrap();
            admin
                .agreed(|status| {
                    let [first, second] = &status.workers[..] else {
                        return None;
                    };
                    let serves_all = second.serving == second.shards.len() as u64;
                    (first.shards.is_empty() && serves_all).then_some(())
                })
                .await;
        }

        let ledger = fetch_ledger(&cluster.admin).await.unwrap();
        // Any motion will do, and this one leaves the workload as it is.
        let change = Change::Limit {
            deployment: 0,
            capacity: None,
            roles: Vec::new(),
            quotas: Vec::new(),
        };
        cluster.admin.change(change).await.unwrap();
        let motions = ledger.motions_enacted() + 1;
        let separate = cluster.admin_of(OperatorId(6)).unwrap();
        for admin in [&cluster.admin, &separate] {
            let in_force = admin.until_in_force(0, motions);
            let in_force = host.timeout(Duration::from_secs(20), in_force).await;
            assert!(in_force.is_none(), "three workers can still sight a sheet");
        }
        let mend = |operator| {
            let [control, worker] = link(operator);
            cluster.world.mend(&control, &worker);
            cluster.world.mend(&worker, &control);
        };
        mend(cut_off[0]);
        for admin in [&cluster.admin, &separate] {
            admin.until_in_force(0, motions).await;
        }
        mend(cut_off[1]);
        mend(cut_off[2]);
        tracing::info!(path = "script-ended");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("script-ended"), 1);
}
