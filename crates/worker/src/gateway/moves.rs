//! Telling bidders that an outage has moved a close, so that they send their waiting sheets at once.

use super::Gateway;
use bulkhead_primitives::{DeploymentId, Time, Window, codec};
use bulkhead_protocol::bidder::Reply;
use std::{collections::BTreeMap, sync::Arc};

/// Tells those who are connected. One who connects later is told with its welcome.
pub async fn announce(gateway: Arc<Gateway>) {
    let mut announced: BTreeMap<DeploymentId, Vec<(Window, Time)>> = BTreeMap::new();
    let mut view = gateway.worker.view();
    loop {
        for deployment in view.ledger.deployments() {
            let closes = deployment.moved_closes();
            let before = announced.insert(deployment.id, closes.clone()).unwrap_or_default();
            if closes.iter().all(|close| before.contains(close)) {
                continue;
            }
            let frame = codec::encode(&Reply::ClosesMoved(closes));
            for account in gateway.accounts.lock().values() {
                if account.deployment == deployment.id {
                    account.relay(&frame);
                }
            }
        }
        view = gateway.worker.view_after(&view).await;
    }
}
