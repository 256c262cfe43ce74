//! The link of a device, a recovery key or a registrar: see [`bulkhead_protocol::registry`].
//!
//! None of this is as urgent as a sheet. So all such links together get one turn at a time, in the order of
//! their requests, with a pause after each.

use super::parts::{GREETING_BYTES, Gateway};
use crate::worker::Worker;
use bulkhead_host::{Incoming, Limits, LinkKind};
use bulkhead_primitives::{PublicKey, codec};
use bulkhead_protocol::{
    account::{APPLICATIONS_IN_A_BATCH, ENTRY_BYTES_MAX},
    feed::Report,
    ledger::{Entry, Ledger, Rejection},
    registry::{Onlooker, RegistrarView, Reply, Request},
};
use std::{sync::Arc, time::Duration};

const LIMITS: Limits = Limits {
    kind: LinkKind::Registry,
    frame_bytes: ENTRY_BYTES_MAX + GREETING_BYTES,
    queue_bytes: 4 << 20,
};
const PAUSE_AFTER_A_TURN: Duration = Duration::from_millis(2);
/// A stranger may be an applicant whose acceptance is on its way.
const PAUSE_OF_A_STRANGER: Duration = Duration::from_millis(100);
const IDLE_MAX: Duration = Duration::from_secs(60);

pub async fn attend(gateway: Arc<Gateway>, incoming: Incoming) {
    let worker = &gateway.worker;
    let host = &worker.host;
    let mut link = incoming.admit(LIMITS);
    let is_known = worker.view().ledger.is_in_registry(&link.peer);
    if is_known {
        link.join(&worker.budgets.bidder_links);
    } else {
        link.receiver.limit_frames(GREETING_BYTES);
    }
    while let Some(frame) = host.timeout(IDLE_MAX, link.receiver.recv()).await.flatten() {
        let _held = link.sender.charge(frame.len());
        // Our ledger may be old, and we could submit nothing. The caller will try a sibling.
        if !worker.is_fed() {
            return;
        }
        // The caller will dial again, and get the limits that are due now.
        if worker.view().ledger.is_in_registry(&link.peer) != is_known {
            return;
        }
        let turn = match is_known {
            true => Some(gateway.registry_turn.lock().await),
            // Its queue counts against no budget.
            false if link.sender.unwritten_bytes() > GREETING_BYTES => return,
            false => None,
        };
        let Ok(request) = LIMITS.decode::<Request>(&frame) else {
            return;
        };
        let name = request.name();
        let (reply, pause) = if turn.is_some() {
            let worker = worker.clone();
            let asker = link.peer.clone();
            let answering = host.compute(move || answer(&worker, &asker, request));
            (answering.await, PAUSE_AFTER_A_TURN)
        } else {
            (None, PAUSE_OF_A_STRANGER)
        };
        let reply = reply.unwrap_or(Reply::Unknown);
        link.sender.send(codec::encode(&(name, reply)));
        host.sleep(pause).await;
    }
}

fn answer(worker: &Worker, asker: &PublicKey, request: Request) -> Option<Reply> {
    let view = worker.view();
    let ledger = &view.ledger;
    let submitted =
        |entry| Reply::Submitted(submit(worker, ledger, entry).map_err(|it| it.to_string()));
    Some(match request {
        Request::Accounts(keys) => {
            let keys = keys.iter().take(APPLICATIONS_IN_A_BATCH);
            Reply::Accounts(keys.map(|key| ledger.account_for(asker, key)).collect())
        }
        Request::Registrar { deployment } => {
            let deployment = ledger.deployment_named(&deployment)?;
            Reply::Registrar(RegistrarView {
                genesis: *ledger.roster().genesis(),
                deployment: deployment.id,
                mandate: deployment.registrar().mandate.clone(),
            })
        }
        Request::Submit(entry) => submitted(Entry::Account(entry)),
        Request::Decide(signed) => submitted(Entry::Decision(signed)),
        Request::Suspensions(deployment) => {
            let deployment = ledger
                .deployment(deployment)
                .filter(|it| it.has_registrar(asker));
            Reply::Suspensions(deployment?.suspensions())
        }
        Request::Directory(deployment, request) => {
            let deployment = ledger.deployment(deployment)?;
            let onlooker = match deployment.has_registrar(asker) {
                true => Onlooker::Registrar,
                false => Onlooker::Other,
            };
            let page = ledger.directory(deployment, &request.lookup, onlooker);
            Reply::Directory(request.reply(page))
        }
        Request::Backup(deployment, party) => {
            Reply::Backup(ledger.backup_for(asker, deployment, party)?)
        }
        Request::Revocations(key) => Reply::Revocations(ledger.revocations_of(&key)),
    })
}

fn submit(worker: &Worker, ledger: &Ledger, entry: Entry) -> Result<(), Rejection> {
    ledger.allows(&entry)?;
    // The control node checks no signature of its own workers'.
    if !ledger.is_signed(&entry) {
        return Err(Rejection::Unsigned);
    }
    worker.report(&Report::Submit(entry));
    Ok(())
}
