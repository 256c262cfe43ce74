//! Sends its bids to half of the operators, and withdrawals under the same versions to the other
//! half.

use super::{ForgedBid, Rogue};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::sheet::Bid;

pub fn play(
    rogue: &mut Rogue,
    mut lines: Vec<ForgedBid>,
) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    lines.retain(|line| !line.bid.withdrawn);
    let withdraw = |line: &ForgedBid| ForgedBid {
        bid: Bid {
            withdrawn: true,
            ..line.bid
        },
        value: None,
        prepared: None,
        is_committed: false,
    };
    let withdrawals: Vec<_> = lines.iter().map(withdraw).collect();
    let (even, odd) = rogue
        .committee
        .operators()
        .partition(|operator| operator.0 % 2 == 0);
    tracing::info!(path = "cheated: equivocated");
    vec![
        (rogue.sheet(&lines), even),
        (rogue.sheet(&withdrawals), odd),
    ]
}
