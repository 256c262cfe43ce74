//! Telling each bidder which worker takes its sheets, at every operator.
//!
//! A worker that is lost cannot send its bidders on, so the other operators do. They know its successor's
//! address from its control node, and its incarnation from the log.

use super::parts::Gateway;
use crate::account::Account;
use bulkhead_host::RateLimiter;
use bulkhead_primitives::{DeploymentId, OperatorId, codec};
use bulkhead_protocol::{
    bidder::{Directions, Reply, ShardHome},
    incarnation::Scope,
    ledger::Deployment,
    timing,
    view::FeedState,
};
use std::{collections::BTreeMap, sync::Arc};

/// Each push is a write to every bidder of a shard, and a cheater can change its home as it likes. So a peer
/// causes only so many in [`timing::NEAR_CLOSE`]. A move takes two: the address, and then the incarnation.
const PEERS_PUSHES_MAX: usize = 4;

fn of_shard(view: &FeedState, deployment: DeploymentId, index: u16) -> Directions {
    let scope = Scope::Shard { deployment, index };
    let home = |operator: OperatorId| {
        let address = String::from(view.route(operator, deployment, index).unwrap_or_default());
        let gateways = view.gateways.get(operator.index());
        ShardHome {
            is_listed: gateways.is_some_and(|it| it.contains(&address)),
            address,
            incarnation: view.ledger.incarnation(scope, operator),
        }
    };
    let operators = view.ledger.roster().committee().operators();
    Directions {
        shard: index,
        homes: operators.map(home).collect(),
    }
}

fn shard_of(deployment: &Deployment, account: &Account) -> u16 {
    let open = deployment.first_open();
    deployment.intake_shard(account.party, open).index
}

pub(super) fn of(view: &FeedState, account: &Account) -> Directions {
    let index = shard_of(view.deployment(account.deployment), account);
    of_shard(view, account.deployment, index)
}

struct Announcer {
    gateway: Arc<Gateway>,
    /// For each deployment, what the bidders of each shard were last told.
    told: BTreeMap<DeploymentId, Vec<Directions>>,
    pushes: RateLimiter<(DeploymentId, u16, OperatorId)>,
    /// Whether some peer's change is waiting for its turn.
    is_holding_back: bool,
}

pub(super) async fn announce(gateway: Arc<Gateway>) {
    let worker = gateway.worker.clone();
    let mut announcer = Announcer {
        gateway,
        told: BTreeMap::new(),
        pushes: RateLimiter::new(timing::NEAR_CLOSE),
        is_holding_back: false,
    };
    loop {
        let view = announcer.push_changes();
        let changed = worker.view_after(&view);
        if announcer.is_holding_back {
            worker.host.timeout(timing::HEARTBEAT, changed).await;
        } else {
            changed.await;
        }
    }
}

impl Announcer {
    /// Gives the view that it went by.
    fn push_changes(&mut self) -> Arc<FeedState> {
        let gateway = self.gateway.clone();
        // A new link is told under this lock too, so nothing from here is older than what it has had.
        let accounts = gateway.accounts.lock();
        let view = gateway.worker.view();
        self.is_holding_back = false;
        for deployment in view.ledger.deployments() {
            let due = self.take_due(&view, deployment).into_iter();
            let frames = BTreeMap::from_iter(
                due.map(|it| (it.shard, codec::encode(&Reply::Directions(it)))),
            );
            if frames.is_empty() {
                continue;
            }
            for account in accounts.values() {
                if account.deployment == deployment.id
                    && let Some(frame) = frames.get(&shard_of(deployment, account))
                {
                    account.relay(frame);
                }
            }
        }
        view
    }

    /// The directions of those shards whose bidders are to be told now.
    fn take_due(&mut self, view: &FeedState, deployment: &Deployment) -> Vec<Directions> {
        let worker = &self.gateway.worker;
        let shards = deployment.sharding(deployment.first_open().round).count();
        let latest = Vec::from_iter((0..shards).map(|index| of_shard(view, deployment.id, index)));
        let told = self.told.entry(deployment.id).or_default();
        // Under another number of shards, any party may have another.
        if told.len() != latest.len() {
            told.clone_from(&latest);
            return latest;
        }
        let mut due = Vec::new();
        for (told, latest) in told.iter_mut().zip(latest) {
            let mut is_due = false;
            for operator in worker.roster.committee().operators() {
                if told.homes[operator.index()] == latest.homes[operator.index()] {
                    continue;
                }
                let cause = (deployment.id, latest.shard, operator);
                is_due |= operator == worker.me
                    || (self.pushes).take(worker.host.now(), cause, 1, PEERS_PUSHES_MAX);
            }
            if is_due {
                told.clone_from(&latest);
                due.push(latest);
            } else {
                self.is_holding_back |= *told != latest;
            }
        }
        due
    }
}
