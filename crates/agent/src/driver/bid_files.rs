//! A slip with a file of bids: one that is sent again in its own round would
//! bring back the bids that have been withdrawn since.

use bulkhead_client::{Client, Error, Fate, Order};
use bulkhead_primitives::Window;
use std::collections::{BTreeMap, BTreeSet};

pub const REVIVED: &str = "it would bring back a bid that has been withdrawn";

/// The indexes of the orders that repeat a bid whose slot has been withdrawn since. Another value is a new bid.
/// Where this folder cannot read the earlier bid, any value may repeat it.
pub async fn revived(
    client: &Client,
    window: Window,
    orders: &[Order],
) -> Result<BTreeSet<usize>, Error> {
    client.catch_up_briefly(window.round).await;
    let mut sheets = client.sheets(window.round).await?;
    sheets.retain(|it| !matches!(it.fate, Some(Fate::Refused(_))));
    let headers = sheets.iter().map(|it| &it.sheet.sheet.header);
    let of_window = headers.filter(|it| it.shard.window == window);
    let floor = of_window.map(|it| it.series().floor).max().unwrap_or(0);
    let mut latest = BTreeMap::new();
    for bid in sheets.iter().flat_map(|it| &it.sheet.sheet.header.bids) {
        let highest = latest
            .entry((bid.auction, bid.input, bid.slot))
            .or_insert(bid);
        *highest = bid.max(highest);
    }
    let mut refilled = BTreeMap::new();
    for (index, order) in orders.iter().enumerate() {
        let slot = (order.auction, order.input, order.slot);
        if order.value.is_some()
            && latest
                .get(&slot)
                .is_some_and(|it| it.withdrawn || it.version < floor)
        {
            refilled.insert(slot, index);
        }
    }
    let mut revived = BTreeSet::new();
    for sheet in sheets.iter().map(|it| &it.sheet.sheet) {
        let bids = sheet.header.bids.iter().filter(|it| !it.withdrawn);
        let indexes = bids.filter_map(|it| refilled.get(&(it.auction, it.input, it.slot)));
        let indexes = Vec::from_iter(indexes.copied());
        if indexes.is_empty() {
            continue;
        }
        let guesses = indexes.iter().map(|it| orders[*it].clone()).collect();
        let are_same = match client.has_signed(sheet, guesses).await {
            // The signing will say what is wrong with them.
            Err(Error::Orders(_)) => continue,
            outcome => outcome?.unwrap_or_else(|| vec![true; indexes.len()]),
        };
        let compared = indexes.into_iter().zip(are_same);
        revived.extend(compared.filter_map(|(index, is_same)| is_same.then_some(index)));
    }
    Ok(revived)
}
