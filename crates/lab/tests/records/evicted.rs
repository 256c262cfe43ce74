//! The results of a long, stored round must come at once, whatever else the workers are asked.

use super::{
    long::{browse, client},
    until_read,
};
use bulkhead_client::Focus;
use bulkhead_lab::simulate::{Cluster, Scenario, stage};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Committee, Window};
use bulkhead_workload::{Arbitrary, Listing};
use std::time::Duration;

/// Each auction has 32 KiB of results.
const TABLES: &str = "
committee 4 tolerating 1;
family Giver;

program tables(base: u64) {
    input gifts: [u64] from Giver {read: all, trust: sender};
    let gifts = endorse gifts to {read: all, trust: all};
    output total to all = gifts.map(|gift| gift.value).sum();
    let row = indices(1024).list().map(|place| base + place as u64);
    output table to all = [row, row, row, row].flatten();
}";
const AUCTIONS: u32 = 3_072;
const PATIENCE: Duration = Duration::from_secs(12);

/// No page may have the whole record read again, at the cost of the bidder that waits.
#[test]
fn questions_about_other_rounds_do_not_hold_up_long_results() {
    let workload = |interface: &Interface| {
        let plan = Arbitrary {
            rounds: 1,
            auctions: 1,
            ..Arbitrary::default()
        };
        let mut workload = plan.generate(interface);
        let listing = |auction: u32| Listing {
            round: 0,
            auction,
            parameters: vec![auction.into()],
        };
        workload.auctions = (0..AUCTIONS).map(listing).collect();
        workload.rounds = 24;
        workload
    };
    let calm = Scenario {
        committee: Committee::Four,
        ..Scenario::calm()
    };
    let script = async |cluster: &Cluster| {
        until_read(cluster, 6).await;
        let host = cluster.world.host();
        let reader = client(cluster, "reader", 1).await;
        let read = async || {
            let reading = reader.results(Window::first(0), &Focus::EVERYTHING);
            host.timeout(PATIENCE, reading).await.is_some()
        };
        assert!(read().await, "they are late even with nobody else asking");
        tokio::select! {
            biased;
            () = browse(cluster) => {}
            has_read = async { host.sleep(Duration::from_secs(5)).await; read().await } => {
                assert!(has_read, "another bidder's questions hold up the results");
            }
        }
    };
    stage(0, calm.deploying(TABLES, workload).unwrap(), script).unwrap();
}
