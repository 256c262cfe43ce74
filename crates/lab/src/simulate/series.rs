//! Floors and plans: honest traffic that has them, and rules RP1 to RP3 stated again for the checks.

use bulkhead_client::{Client, Error, Order, SheetWithValues, Ticket};
use bulkhead_primitives::{Time, Window};
use bulkhead_protocol::sheet::Header;
use std::sync::Arc;

/// Sends the orders in one of three ways, which the moment picks. They must leave their versions to the client.
pub async fn submit(
    client: &Client,
    window: Window,
    orders: Vec<Order>,
    moment: Time,
) -> Result<Vec<Ticket>, Error> {
    match moment.unix_micros / 1_000 % 4 {
        0 => {
            let mut tickets = client.withdraw_all(window.round).await?;
            tickets.extend(client.submit(window, orders).await?);
            Ok(tickets)
        }
        1 => client.submit(window, orders).await,
        // It reads nothing first, so after a lost disk its plan replaces the earlier ones.
        _ => {
            let counted = client.counted(window).await?;
            client.submit_standing(&counted, orders).await
        }
    }
}

/// Whether a sheet of the agreed set counts for nothing. `with_series` are all those in the set that have one.
pub fn is_replaced(sheet: &Header, with_series: &[&Arc<SheetWithValues>]) -> bool {
    let has_loads = !sheet.postings.is_empty() || !sheet.terms.is_empty();
    if has_loads || sheet.bids.iter().all(|it| it.withdrawn) {
        return false;
    }
    let headers = with_series.iter().map(|it| &it.sheet.header);
    let own =
        Vec::from_iter(headers.filter(|it| (it.party, it.shard) == (sheet.party, sheet.shard)));
    let withdraws_it = |other: &&Header| {
        sheet
            .bids
            .iter()
            .all(|it| it.version < other.series().floor)
    };
    if own.iter().any(withdraws_it) {
        tracing::info!(path = "sheet-below-a-floor");
        return true;
    }
    let Some(plan) = &sheet.series().plan else {
        return false;
    };
    let mut plans = Vec::from_iter(own.iter().filter_map(|it| it.series().plan.as_ref()));
    let highest = plans.iter().map(|it| it.serial).max();
    plans.retain(|it| Some(it.serial) == highest);
    let is_named = match plans[..] {
        [only] => only.keeps.iter().any(|run| run.contains(&plan.serial)),
        _ => false,
    };
    if Some(plan.serial) == highest || is_named {
        return false;
    }
    tracing::info!(path = "sheet-left-out-of-a-plan");
    true
}
