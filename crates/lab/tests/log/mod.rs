//! Cheaters who make the log grow, or keep others from reading it.

mod continuations;
mod long_lot;
mod outrun;
mod party_audit;
mod posted_audit;
mod renewal;
mod replayed_motion;
mod revoked;
mod split_founding;
mod stale_admin;
mod stale_workers;
mod struck;
mod stuffed;
mod thief;

use bulkhead_lab::simulate::Scenario;
use bulkhead_primitives::OperatorId;
use bulkhead_workload::Arbitrary;

const CHEATERS: [OperatorId; 2] = [OperatorId(0), OperatorId(1)];

fn lane() -> Scenario {
    rounds_of_lane(3)
}

fn rounds_of_lane(rounds: u64) -> Scenario {
    let workload = Arbitrary {
        rounds,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    Scenario::of_lane(&workload)
}
