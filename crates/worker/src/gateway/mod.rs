//! The worker's one listening address.
//!
//! A link's key says who is calling: a bidder (`bidder`), a sibling that relays for bidders
//! (`relay`), an account's owner or a registrar (`registry`), or another operator's worker. Each key has a number of links of its own, and a new
//! one pushes out its oldest. Keys that we do not know share one such number, so strangers can
//! crowd out only each other.

mod accounts;
mod bidder;
mod calendars;
mod delivery;
mod directions;
mod dozers;
mod invitations;
mod listing;
mod loads;
mod log;
mod networks;
mod parts;
mod registry;
mod relay;
mod requests;
mod selections;
mod siblings;
mod subscription;
mod watches;

use crate::{
    shard::clearing::carry_transfer::Section,
    wire::{Greeting, SIBLING_LIMITS},
    worker::Worker,
};
use bulkhead_host::{Incoming, Limits, LinkKind, Listener, Task};
use bulkhead_primitives::{OperatorId, PublicKey, codec};
use bulkhead_protocol::{roster::RosterReply, timing};
use parts::{GREETING_BYTES, Gateway};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

/// For each deployment that has admitted the key, since an agent attends every version of its rule.
const BIDDER_LINKS_MAX: usize = 8;
const STRANGER_LINKS_MAX: usize = 256;
/// Links from siblings, or another operator's that have not yet said what they are for.
const OPERATOR_LINKS_MAX: usize = 4096;

const CARRY_QUEUE_BYTES: usize = 256 << 10;

pub async fn listen(worker: Arc<Worker>, mut listener: Listener) {
    let gateway = Arc::new(Gateway::new(worker));
    let worker = &gateway.worker;
    let _reading = worker.host.spawn(bidder::keep_door(gateway.clone()));
    let _announcing = worker.host.spawn(subscription::announce(gateway.clone()));
    let _directing = worker.host.spawn(directions::announce(gateway.clone()));
    let questions = gateway.log_questions.clone();
    let _asking = worker.host.spawn(questions.pass_on(worker.process.clone()));
    let _dialling = worker.host.spawn(gateway.siblings.clone().dial_all());
    let _mailing = worker.host.spawn(gateway.siblings.clone().send_mail());
    let _subscribing = worker.host.spawn(gateway.delivery.clone().subscribe());
    let _releasing = worker.host.spawn(gateway.delivery.clone().release());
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
