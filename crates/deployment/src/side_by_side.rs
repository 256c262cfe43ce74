//! Whether a round still fits its window if a change is enacted beside those that await approval.
//!
//! Any two quorums share an honest operator. So of two motions that are both enacted, one was checked
//! against the other by that operator's control node, which takes them one after the other. For more
//! than two, see [`Ledger::rivals_enacted`].

use crate::time::{Windows, check_slots_of_open_rounds};
use anyhow::{Context, Result};
use bulkhead_primitives::DeploymentId;
use bulkhead_protocol::{ledger::Ledger, motion::Change};

/// How a change bears on the time of a round. Of the motions that wait, any number of additions
/// can be enacted, but only one of each other kind.
#[derive(Clone, Copy, PartialEq)]
enum Bearing {
    Addition,
    Limits,
    Period,
    Network,
    Budget,
}

fn bearing(change: &Change) -> Option<(DeploymentId, Bearing)> {
    let bearing = match change {
        Change::Admit { .. } | Change::List { .. } => Bearing::Addition,
        Change::Limit { .. } | Change::Reshard { .. } | Change::Succeed(_) => Bearing::Limits,
        Change::Registrar { appointment, .. } if appointment.mandate.is_some() => Bearing::Budget,
        Change::Reschedule { .. } => Bearing::Period,
        Change::MoveCircuits { .. } => Bearing::Network,
        _ => return None,
    };
    Some((change.deployment()?, bearing))
}

pub fn bears_on_time(change: &Change) -> bool {
    bearing(change).is_some()
}

/// The changes are all of one kind, and to one deployment.
pub fn check(ledger: &Ledger, approved: &[Change], changes: &[Change]) -> Result<()> {
    // A refusal would not take back an approval that stands.
    let changes = Vec::from_iter(changes.iter().filter(|it| !approved.contains(it)));
    let Some((id, ours)) = changes.first().copied().and_then(bearing) else {
        return Ok(());
    };
    let of_kind = |kind| {
        approved
            .iter()
            .filter(move |it| bearing(it) == Some((id, kind)))
    };
    let mut outcomes = vec![Vec::new()];
    let additions = Vec::from_iter(of_kind(Bearing::Addition));
    if !additions.is_empty() {
        outcomes.push(additions);
    }
    for kind in [
        Bearing::Limits,
        Bearing::Period,
        Bearing::Network,
        Bearing::Budget,
    ] {
        if kind == ours {
            continue;
        }
        for outcome in outcomes.clone() {
            outcomes.extend(of_kind(kind).map(|other| [&outcome[..], &[other]].concat()));
        }
    }
    check_after(ledger, id, &[], &changes)?;
    for others in &outcomes[1..] {
        check_after(ledger, id, others, &changes)
            .context("beside the motions that you have approved, which `admin pending` lists")?;
    }
    Ok(())
}

fn check_after(
    ledger: &Ledger,
    id: DeploymentId,
    others: &[&Change],
    changes: &[&Change],
) -> Result<()> {
    let before = ledger.deployments_after(others.iter().copied());
    let Some(before) = before.get(id as usize) else {
        return Ok(());
    };
    let bids_max_before = before.auction_bids_max();
    let before = Windows::of(before)?;
    let mut all = others.to_vec();
    for &change in changes {
        if let Change::List {
            round,
            first,
            parameters,
            ..
        } = change
        {
            before.check_listing(*round, u64::from(*first) + parameters.len() as u64)?;
        } else {
            all.push(change);
        }
    }
    if all.len() == others.len() {
        return Ok(());
    }
    let after = &ledger.deployments_after(all)[id as usize];
    // The open rounds keep the budget of their own version.
    let is_same_version = after.rules() == ledger.deployments()[id as usize].rules();
    if is_same_version && after.auction_bids_max() < bids_max_before {
        check_slots_of_open_rounds(after, after.auction_bids_max())?;
    }
    Windows::of(after)?.check(&before, &[])
}
