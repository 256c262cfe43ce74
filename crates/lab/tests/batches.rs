//! The size of a batch is the one that the log states for the deployment.

use bulkhead_lab::simulate::{Cluster, Scenario, stage};
use bulkhead_protocol::admin::Status;
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;

/// Of a round whose results are right. Its batches run one after another, so each adds its own
/// exchanges.
fn exchanges(batch_bytes: u64) -> u64 {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 6,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().program.batch_bytes = batch_bytes;
    let exchanges = Mutex::new(0);
    let watch_costs = async |cluster: &Cluster| {
        let cost = |status: &Status| Some(status.workers.first()?.computing.costs.first()?.2);
        let cost = cluster.admin.agreed(cost).await;
        *exchanges.lock() = cost.exchanges;
    };
    stage(0, scenario, watch_costs).unwrap();
    exchanges.into_inner()
}

#[test]
fn a_deployment_with_little_memory_gets_the_same_results_in_more_parts() {
    let at_once = exchanges(bulkhead_deployment::BATCH_BYTES_MAX);
    for batch_bytes in [0, 12 << 10] {
        assert!(exchanges(batch_bytes) > 2 * at_once, "{batch_bytes} bytes");
    }
}
