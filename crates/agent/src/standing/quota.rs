//! Bidding as far as the party's quota allows.
//!
//! A party is told a strict quota beforehand. Any other it learns when the operators object to a sheet. The next plan
//! replaces that sheet.

use bulkhead_client::{Order, Progress};
use bulkhead_primitives::Window;
use bulkhead_protocol::{shards::Sharding, sheet::Refusal};
use std::collections::BTreeMap;

/// Drops the last of the bids for which the quota has no room, and says why if there are any. `sheets` are all of the
/// party's in the round.
pub(super) fn cut_to_fit(
    orders: &mut Vec<Order>,
    window: Window,
    sheets: &[Progress],
    strict_bids: Option<u64>,
    sharding: Sharding,
) -> Option<Refusal> {
    let shard_of = |auction| sharding.clearing_shard(auction).map(|it| it.index());
    let mut bids_max = strict_bids.unwrap_or(u64::MAX);
    let is_strict = bids_max < u64::MAX;
    let mut used = BTreeMap::<_, u64>::new();
    let mut terms = 0;
    let mut hindrance = None;
    let mut smallest_objected = None;
    for progress in sheets {
        let header = &progress.sheet.sheet.header;
        if header.shard.window != window || header.only_withdraws() {
            continue;
        }
        match progress.objection {
            Some(full @ (Refusal::OverSheetQuota(_) | Refusal::NoMoreReceipts)) => {
                return orders.drain(..).next().map(|_| full);
            }
            Some(objection @ (Refusal::OverBidQuota(_) | Refusal::NothingToLend))
                if !header.bids.is_empty() =>
            {
                if let Refusal::OverBidQuota(quota) = objection {
                    bids_max = bids_max.min(quota);
                }
                let objected = (header.bids.len(), objection);
                smallest_objected = Some(objected.min(smallest_objected.unwrap_or(objected)));
            }
            _ => {}
        }
        // Under a strict quota a bid counts once it is signed, whatever becomes of it.
        if is_strict || !progress.objection.is_some_and(Refusal::is_objection) {
            terms += header.terms.len() as u64;
            for bid in &header.bids {
                *used.entry(shard_of(bid.auction)).or_default() += 1;
            }
        }
    }
    orders.retain(|order| {
        let used = used.entry(shard_of(order.auction)).or_default();
        *used += 1;
        let fits = *used + terms <= bids_max;
        if !fits {
            hindrance = Some(Refusal::OverBidQuota(bids_max));
        }
        fits
    });
    // Nobody says how much the pool can lend, so each attempt is half of the last.
    if let Some((bids, objection)) = smallest_objected
        && orders.len() >= bids
    {
        orders.truncate(bids / 2);
        hindrance = Some(objection);
    }
    hindrance
}
