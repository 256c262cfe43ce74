//! Stored records: fetching them from peers that lie or stall, and reading them for many at once.

mod carry_flood;
mod dripped;
mod evicted;
mod false_offer;
mod long;
mod long_carry;
mod old_rounds;
mod recut;
mod slow_audit;
mod slow_sibling;
mod swollen;
mod unstored;

use bulkhead_devnet::local::Node;
use bulkhead_lab::simulate::{Cluster, LANE, Member};
use bulkhead_primitives::OperatorId;
use std::time::Duration;

/// With 60 auctions, a round's record has two pieces.
const BULKY: &str = "
committee 7 tolerating 2;
family Giver;

program bulky() {
    input gifts: [[u64; 256]] from Giver {read: sender, trust: sender};
    let gifts = endorse gifts to {trust: all};
    output gifts to all = declassify gifts to {read: all};
}";

fn worker(operator: u8) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: Some(0),
    })
}

/// Waits until some bidder has read a window of this round.
async fn until_read(cluster: &Cluster, round: u64) {
    let has_read = || {
        let facts = cluster.history.facts();
        let mut windows = facts.results.keys();
        windows.any(|(window, _)| window.round == round)
    };
    while !has_read() {
        cluster.world.sleep(Duration::from_millis(10)).await;
    }
}
