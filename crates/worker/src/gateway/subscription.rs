//! Telling bidders, unasked, of each change to the calendar: a window that has closed, a new
//! schedule, a close that an outage has moved, a retirement. Nobody then needs to keep asking.
//! A bidder is told in the same way that it is revoked or suspended.
//!
//! That a window has closed when it was due is no news to a bidder. To say so to all would take the
//! cores from the clearing, so that calendar is *held*, and shares a write with each bidder's results.

use super::{directions, parts::Gateway};
use crate::account::Account;
use bulkhead_host::Sender;
use bulkhead_primitives::{DeploymentId, Window, codec};
use bulkhead_protocol::{
    bidder::{Calendar, Reply},
    ledger::Deployment,
    suspension::Suspension,
    view::FeedState,
};
use std::{collections::BTreeMap, sync::Arc};

/// Those who doze get no calendar that `is_routine`.
fn release_calendar(gateway: &Gateway, deployment: DeploymentId, is_routine: bool) {
    let want = |account: &Account| !(is_routine && gateway.dozers.has_all_links_of(account));
    let calendars = &gateway.delivery.calendars;
    calendars.release(deployment, &gateway.accounts, want);
}

/// The window that has closed between two calendars, if that was due and is all that has changed.
fn due_close(
    gateway: &Gateway,
    deployment: &Deployment,
    before: &Calendar,
    now: &Calendar,
) -> Option<Window> {
    let expected = Calendar {
        open: deployment.after(before.open),
        moves: now.moves.clone(),
        ..before.clone()
    };
    let has_moved = now.moves.total() != before.moves.total();
    let was_due = before.close_of(before.open) <= gateway.worker.host.wall_clock();
    (was_due && !has_moved && *now == expected).then_some(before.open)
}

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
    news.push(Reply::Directions(directions::of(&view, account)));
    if is_revoked(&view, account) {
        news.push(Reply::Revoked);
    }
    news.extend(suspension(&view, account).map(|it| Reply::Suspension(it.clone().into())));
    for reply in news {
        let frame = codec::encode(&reply);
        account.charge(frame.len());
        link.send(frame);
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

fn suspension<'a>(view: &'a FeedState, account: &Account) -> Option<&'a Suspension> {
    let deployment = view.ledger.deployment(account.deployment)?;
    deployment.suspension_of(account.party)
}

/// Tells the bidders that have been suspended between two views, or whose suspension has been lifted.
fn announce_suspensions(gateway: &Gateway, before: &FeedState, now: &FeedState) {
    let decisions = |view: &FeedState| -> u64 {
        view.ledger
            .deployments()
            .iter()
            .map(Deployment::decisions)
            .sum()
    };
    if decisions(before) == decisions(now) {
        return;
    }
    for account in gateway.accounts.lock().values() {
        if let Some(new) = suspension(now, account)
            && suspension(before, account) != Some(new)
        {
            account.relay(&codec::encode(&Reply::Suspension(new.clone().into())));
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

/// Tells everybody of a change of an operator's key, and has the retired key's links closed.
fn announce_roster(gateway: &Gateway, before: &FeedState, now: &FeedState) {
    let history = now.ledger.roster_history();
    if history.progress() == before.ledger.roster_history().progress() {
        return;
    }
    gateway.roster_changed.notify_one();
    let frame = codec::encode(&Reply::Roster(history.clone()));
    for account in gateway.accounts.lock().values() {
        account.relay(&frame);
    }
}

pub(super) async fn announce(gateway: Arc<Gateway>) {
    let mut announced: BTreeMap<DeploymentId, Calendar> = BTreeMap::new();
    let mut releasing = BTreeMap::new();
    let mut view = gateway.worker.view();
    loop {
        for deployment in view.ledger.deployments() {
            let calendar = Calendar::of(deployment);
            if announced.get(&deployment.id) == Some(&calendar) {
                continue;
            }
            let frame = codec::encode(&Reply::Calendar(calendar.clone()));
            releasing.remove(&deployment.id);
            gateway.delivery.calendars.hold(deployment.id, frame);
            let before = announced.insert(deployment.id, calendar.clone());
            let Some(closed) =
                before.and_then(|it| due_close(&gateway, deployment, &it, &calendar))
            else {
                release_calendar(&gateway, deployment.id, false);
                continue;
            };
            let own = gateway.clone();
            let release = async move {
                own.worker.after_delivery(closed).await;
                release_calendar(&own, closed.deployment, true);
            };
            releasing.insert(deployment.id, gateway.worker.host.spawn(release));
        }
        gateway.dozers.wake();
        let next = gateway.worker.view_after(&view).await;
        announce_roster(&gateway, &view, &next);
        announce_revocations(&gateway, &view, &next);
        announce_suspensions(&gateway, &view, &next);
        shut_out_replaced_keys(&gateway, &view, &next);
        view = next;
    }
}
