//! The worker's one listening address.
//!
//! A link's key says who is calling: a bidder (`bidder`), a sibling that relays for bidders
//! (`relay`), an account's owner or a registrar (`registry`), or another operator's worker. Each key has a number of links of its own, and a new
//! one pushes out its oldest. Keys that we do not know share one such number, so strangers can
//! crowd out only each other.

mod bidder;
mod delivery;
mod directions;
mod dozers;
mod invitations;
mod listing;
mod loads;
mod log;
mod networks;
mod registry;
mod relay;
mod requests;
mod selections;
mod subscription;
mod watches;

use crate::{
    account::Account,
    shard::clearing::carry_transfer::Section,
    wire::{Greeting, SIBLING_LIMITS},
    worker::Worker,
};
use bulkhead_host::{Incoming, Limits, LinkKind, Listener, Task};
use bulkhead_primitives::{DeploymentId, OperatorId, Party, PublicKey, codec};
use bulkhead_protocol::{roster::RosterReply, timing};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

/// For each deployment that has admitted the key, since an agent attends every version of its rule.
const BIDDER_LINKS_MAX: usize = 8;
const STRANGER_LINKS_MAX: usize = 256;
/// Links from siblings, or another operator's that have not yet said what they are for.
const OPERATOR_LINKS_MAX: usize = 4096;
/// In how many bytes a caller must say what it comes for.
const GREETING_BYTES: usize = 1024;
const CARRY_QUEUE_BYTES: usize = 256 << 10;

struct Gateway {
    worker: Arc<Worker>,
    accounts: Mutex<BTreeMap<(DeploymentId, Party), Arc<Account>>>,
    siblings: relay::Siblings,
    roster_changed: tokio::sync::Notify,
    log_questions: log::LogQuestions,
    delivery: delivery::Delivery,
    selections: Mutex<selections::Selections>,
    dozers: dozers::Dozers,
    registry_turn: tokio::sync::Mutex<()>,
}

impl Gateway {
    /// Only for a party that has been admitted or an auditor, which bounds their number.
    fn account(&self, deployment: DeploymentId, party: Party) -> Arc<Account> {
        let common_room = &self.worker.budgets.unchecked_sheets;
        let open = || {
            Arc::new(Account::new(
                self.worker.host.clone(),
                deployment,
                party,
                common_room.clone(),
            ))
        };
        self.accounts
            .lock()
            .entry((deployment, party))
            .or_insert_with(open)
            .clone()
    }
}

pub async fn listen(worker: Arc<Worker>, mut listener: Listener) {
    let gateway = Arc::new(Gateway {
        worker,
        accounts: Mutex::default(),
        siblings: Default::default(),
        roster_changed: Default::default(),
        log_questions: Default::default(),
        delivery: Default::default(),
        selections: Mutex::default(),
        dozers: Default::default(),
        registry_turn: Default::default(),
    });
    let worker = &gateway.worker;
    let _reading = worker.host.spawn(bidder::keep_door(gateway.clone()));
    let _announcing = worker.host.spawn(subscription::announce(gateway.clone()));
    let _directing = worker.host.spawn(directions::announce(gateway.clone()));
    let _asking = worker.host.spawn(log::pass_on(gateway.clone()));
    let _dialling = worker.host.spawn(relay::dial_siblings(gateway.clone()));
    let _mailing = worker.host.spawn(relay::send_mail(gateway.clone()));
    let _subscribing = worker.host.spawn(delivery::subscribe(gateway.clone()));
    let _releasing = worker.host.spawn(delivery::release(gateway.clone()));
    let mut links = BTreeMap::<(Option<PublicKey>, bool), VecDeque<Task>>::new();
    loop {
        let incoming = tokio::select! {
            biased;
            () = gateway.roster_changed.notified() => None,
            incoming = listener.accept() => Some(incoming),
        };
        let Some(incoming) = incoming else {
            let is_retired = |key: &PublicKey| worker.roster.has_retired(key);
            links.retain(|(owner, _), _| !owner.as_ref().is_some_and(is_retired));
            continue;
        };
        let key = incoming.peer().clone();
        let operator = worker.roster.operator(&key);
        // An operator that audits is served as a bidder is, and within a bidder's limits.
        let is_audit = operator.is_some() && incoming.kind() == LinkKind::Bidder;
        let (owner, links_max, task) = if incoming.kind() == LinkKind::Roster {
            let history = worker.view().ledger.roster_history().clone();
            let reply = RosterReply {
                history,
                refusal: None,
            };
            let answering = worker
                .host
                .clone()
                .answer_about_roster(incoming, move |_| Some(codec::encode(&reply)));
            (None, STRANGER_LINKS_MAX, worker.host.spawn(answering))
        } else if let Some(operator) = operator
            && !is_audit
        {
            incoming.recognise();
            (
                Some(key),
                OPERATOR_LINKS_MAX,
                worker
                    .host
                    .spawn(greet(gateway.clone(), operator, incoming)),
            )
        } else {
            let view = worker.view();
            let is_about_accounts = incoming.kind() == LinkKind::Registry;
            let deployments = view.ledger.deployments().iter();
            let admissions = deployments.filter_map(|it| it.party_with_key(&key)).count();
            let is_admitted = is_audit
                || view.ledger.auditor(&key).is_some()
                || (is_about_accounts && view.ledger.is_in_registry(&key))
                || admissions > 0;
            if is_admitted {
                incoming.recognise();
            }
            let task = if is_about_accounts {
                worker
                    .host
                    .spawn(registry::attend(gateway.clone(), incoming))
            } else {
                worker.host.spawn(bidder::attend(gateway.clone(), incoming))
            };
            if is_admitted {
                (Some(key), BIDDER_LINKS_MAX * admissions.max(1), task)
            } else {
                (None, STRANGER_LINKS_MAX, task)
            }
        };
        let tasks = links.entry((owner, is_audit)).or_default();
        tasks.retain(|task| !task.is_finished());
        while tasks.len() >= links_max {
            tasks.pop_front();
        }
        tasks.push_back(task);
    }
}

async fn greet(gateway: Arc<Gateway>, operator: OperatorId, incoming: Incoming) {
    let worker = &gateway.worker;
    let kind = incoming.kind();
    let mut link = incoming.admit(Limits {
        kind,
        frame_bytes: GREETING_BYTES,
        // Any operator may open these, and leave what we send unread.
        queue_bytes: if kind == LinkKind::Carry {
            CARRY_QUEUE_BYTES
        } else {
            SIBLING_LIMITS.queue_bytes
        },
    });
    let frame = worker
        .host
        .timeout(timing::STEP_TIMEOUT, link.receiver.recv())
        .await
        .flatten();
    let Some(greeting) = frame.and_then(|it| Greeting::of_frame(&it, &worker.roster)) else {
        return;
    };
    if !greeting.fits(kind) {
        return;
    }
    match (greeting, operator == worker.me) {
        (Greeting::Sibling, true) => relay::attend(&gateway, link).await,
        (Greeting::Bequest { deployment, index }, true) => {
            if let Some(server) = worker.server(deployment, index) {
                server.inheritance.inherit(link).await;
            }
        }
        (Greeting::Records { deployment, index }, true) => {
            if let Some(server) = worker.server(deployment, index) {
                server.take_offer_of_records(link).await;
            }
        }
        (Greeting::Mirror(name), true) => {
            worker.mirrors.keep(worker, name, link).await;
        }
        (Greeting::Carry(shard), _) => {
            if let Some(server) = worker.server(shard.window.deployment, shard.index) {
                server
                    .clearing
                    .send_carry(operator, shard.window, Section::State, link)
                    .await;
            }
        }
        (Greeting::Resting(shard), _) => {
            if let Some(server) = worker.server(shard.window.deployment, shard.index) {
                server
                    .clearing
                    .send_carry(operator, shard.window, Section::Resting, link)
                    .await;
            }
        }
        (
            Greeting::Stream {
                intake, clearing, ..
            },
            true,
        ) => {
            if let Some(server) = worker.server(intake.window.deployment, intake.index) {
                server.clearing.send_stream(intake.window, clearing, link);
            }
        }
        (
            Greeting::Rescue {
                intake,
                clearing,
                request,
            },
            _,
        ) => {
            if let Some(server) = worker.server(intake.window.deployment, intake.index) {
                server
                    .clearing
                    .rescuer
                    .answer(operator, intake.window, clearing, request, link)
                    .await;
            }
        }
        (Greeting::Counterpart { deployment, index }, false) => {
            if let Some(server) = worker.server(deployment, index) {
                server.local.counterparts.adopt(operator, link);
            }
        }
        (Greeting::Mpc { deployment, index }, false) => {
            if let Some(server) = worker.server(deployment, index) {
                server.clearing.mpc.adopt(operator, link);
            }
        }
        _ => {}
    }
}
