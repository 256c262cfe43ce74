//! Seals one thing and commits to another. Such a bid must count for nothing, and name its bidder.

use super::{ForgedBid, Rogue};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::OperatorId;

pub fn play(
    rogue: &mut Rogue,
    mut lines: Vec<ForgedBid>,
) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    for line in lines.iter_mut().filter(|line| line.is_committed) {
        if let Some(prepared) = &mut line.prepared
            && let Some(last) = prepared.clear.last_mut()
        {
            tracing::info!(path = "cheated: committed falsely");
            *last = !*last;
            line.value = None;
        }
    }
    vec![(rogue.sheet(&lines), rogue.everyone())]
}
