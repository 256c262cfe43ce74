//! Telling bidders, unasked, of each change to the calendar: a window that has closed, a new
//! schedule, a close that an outage has moved, a retirement. Nobody then needs to keep asking.

use super::{Account, Gateway};
use bulkhead_host::Sender;
use bulkhead_primitives::{DeploymentId, codec};
use bulkhead_protocol::bidder::{Calendar, Reply};
use std::{collections::BTreeMap, sync::Arc};

/// Tells a new link how things stand. It must be among the account's outlets already, so that it
/// misses no change.
pub(super) fn open(gateway: &Gateway, account: &Account, link: &Sender) {
    // `announce` holds this lock too, so what it sends cannot be overtaken by something older from
    // here.
    let _accounts = gateway.accounts.lock();
    let frame = codec::encode(&Reply::Calendar(Calendar::of(
        gateway.worker.view().deployment(account.deployment),
    )));
    account.charge(frame.len());
    link.send(frame);
}

pub(super) async fn announce(gateway: Arc<Gateway>) {
    let mut announced: BTreeMap<DeploymentId, Calendar> = BTreeMap::new();
    let mut view = gateway.worker.view();
    loop {
        for deployment in view.ledger.deployments() {
            let calendar = Calendar::of(deployment);
            if announced.get(&deployment.id) == Some(&calendar) {
                continue;
            }
            let frame = codec::encode(&Reply::Calendar(calendar.clone()));
            announced.insert(deployment.id, calendar);
            for account in gateway.accounts.lock().values() {
                if account.deployment == deployment.id {
                    account.relay(&frame);
                }
            }
        }
        view = gateway.worker.view_after(&view).await;
    }
}
