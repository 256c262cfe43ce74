//! Telling bidders, unasked, of each change to the calendar: a window that has closed, a new
//! schedule, a close that an outage has moved, a retirement. Nobody then needs to keep asking.
//! A bidder is told in the same way which worker takes its sheets, so that it can go there, and
//! that it is revoked.

use super::{Account, Gateway};
use crate::view::FeedState;
use bulkhead_host::Sender;
use bulkhead_primitives::{DeploymentId, codec};
use bulkhead_protocol::{
    bidder::{Calendar, Reply},
    ledger::Deployment,
};
use std::{collections::BTreeMap, sync::Arc};

/// Tells a new link how things stand. It must be among the account's outlets already, so that it
/// misses no change.
pub(super) fn open(gateway: &Gateway, account: &Account, link: &Sender) {
    // `announce` holds this lock too, so what it sends cannot be overtaken by something older from
    // here.
    let _accounts = gateway.accounts.lock();
    let view = gateway.worker.view();
    let mut news = vec![Reply::Calendar(Calendar::of(
        view.deployment(account.deployment),
    ))];
    if let Some(address) = home(gateway, &view, account)
        && address != gateway.worker.config.address
    {
        news.push(Reply::Home(address.into()));
    }
    if is_revoked(&view, account) {
        news.push(Reply::Revoked);
    }
    for reply in news {
        let frame = codec::encode(&reply);
        account.charge(frame.len());
        link.send(frame);
    }
}

/// The address of the worker that serves the party's intake shard.
fn home<'a>(gateway: &Gateway, view: &'a FeedState, account: &Account) -> Option<&'a str> {
    let program = &view.ledger.deployment(account.deployment)?.program;
    let index = program.intake_shard(account.party).index();
    view.route(gateway.worker.me, account.deployment, index)
}

/// Tells the bidders whose intake shard has moved between two views.
fn announce_homes(gateway: &Gateway, before: &FeedState, now: &FeedState) {
    if before.routes == now.routes {
        return;
    }
    for account in gateway.accounts.lock().values() {
        if let Some(address) = home(gateway, now, account)
            && home(gateway, before, account) != Some(address)
        {
            account.relay(&codec::encode(&Reply::Home(address.into())));
        }
    }
}

fn is_revoked(view: &FeedState, account: &Account) -> bool {
    let deployment = view.ledger.deployment(account.deployment);
    let admission = deployment.and_then(|it| it.admission(account.party));
    admission.is_some_and(|it| it.until_round.is_some())
}

/// Tells the bidders that have been revoked between two views.
fn announce_revocations(gateway: &Gateway, before: &FeedState, now: &FeedState) {
    // This spares a look at every account.
    let is_unchanged = |new: &Deployment| {
        let old = before.ledger.deployment(new.id);
        old.is_some_and(|old| old.admissions().revoked().len() == new.admissions().revoked().len())
    };
    if now.ledger.deployments().iter().all(is_unchanged) {
        return;
    }
    for account in gateway.accounts.lock().values() {
        if is_revoked(now, account) && !is_revoked(before, account) {
            account.relay(&codec::encode(&Reply::Revoked));
        }
    }
}

/// Ends the links of the keys that have been replaced between two views.
fn shut_out_replaced_keys(gateway: &Gateway, before: &FeedState, now: &FeedState) {
    if before.ledger.keys_replaced() == now.ledger.keys_replaced() {
        return;
    }
    for deployment in now.ledger.deployments() {
        let old = before.ledger.deployment(deployment.id);
        let last_open = old.map_or(0, |it| it.first_future_round() - 1);
        for party in deployment.admissions().barred(last_open) {
            let replacement = deployment.replacement_key(party);
            if replacement.is_some_and(|(_, height)| height > before.ledger.height())
                && let Some(account) = gateway.accounts.lock().get(&(deployment.id, party))
            {
                account.hang_up();
            }
        }
    }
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
        let next = gateway.worker.view_after(&view).await;
        announce_homes(&gateway, &view, &next);
        announce_revocations(&gateway, &view, &next);
        shut_out_replaced_keys(&gateway, &view, &next);
        view = next;
    }
}
