//! The size of a batch is the one that the log states for the deployment.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

use bulkhead_lab::simulate::{Scenario, stage};
use bulkhead_workload::Arbitrary;
use std::sync::Arc;

const LANE: &str = include_str!("../../../examples/lane.bh");

/// Of a round whose results are right. Its batches run one after another, so each adds its own exchanges.
fn exchanges(batch_bytes: u64) -> u64 {
    let workload = Arbitrary { rounds: 1, auctions: 6, ..Arbitrary::default() };
    let mut scenario = Scenario::calm().deploying(LANE, |interface| workload.generate(interface)).unwrap();
    Arc::get_mut(&mut scenario.exchanges[0]).unwrap().program.batch_bytes = batch_bytes;
    let staged = stage(0, scenario, async |_| {}).unwrap();
    staged.audits[0].0.shards[0].publication.cleared.exchanges
}

#[test]
fn a_deployment_with_little_memory_gets_the_same_results_in_more_parts() {
    let at_once = exchanges(bulkhead_deployment::BATCH_BYTES_MAX);
    for batch_bytes in [0, 12 << 10] {
        assert!(exchanges(batch_bytes) > 2 * at_once, "{batch_bytes} bytes");
    }
}
