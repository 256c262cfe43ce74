//! Passing a bidder's requests to the sibling that serves their shard.
//!
//! A bidder keeps one link to each operator, and a worker one to each sibling, so neither grows as
//! bidders times workers. Siblings trust each other to say whose request it is. Since all parties
//! share a sibling's link, it never waits for any one of them: a request that would have to is
//! dropped.

use super::{bidder::shard_of, delivery::Subscriber, parts::Gateway};
use crate::{
    account::{Account, Outlet},
    door::weight_bytes,
    wire::{Relayed, SIBLING_LIMITS, SiblingMessage},
};
use bulkhead_host::Link;
use bulkhead_primitives::codec;
use bulkhead_protocol::{bidder::Request, sheet::Refusal};
use std::sync::Arc;

/// Serves a link that a sibling has dialled.
pub async fn attend(gateway: &Arc<Gateway>, mut link: Link) {
    link.receiver.limit_frames(SIBLING_LIMITS.frame_bytes);
    while let Some(frame) = link.receiver.recv().await {
        if frame.is_empty() {
            link.sender.send(frame);
            continue;
        }
        link.sender.space_writes(gateway.siblings.spacing());
        match codec::decode(&frame) {
            Ok(SiblingMessage::Relayed(Relayed {
                deployment,
                party,
                frame,
            })) => {
                let account = gateway.accounts.get(deployment, party);
                if account.debt().is_zero()
                    && let Ok(request) = codec::decode(&frame)
                {
                    account.add_outlet(Outlet::Sibling(link.sender.clone()));
                    account.charge_request(&frame);
                    serve(gateway, &account, request);
                }
            }
            Ok(SiblingMessage::OutputKeys(passed)) => gateway
                .worker
                .output_keys
                .take(&gateway.worker.view(), passed),
            Ok(SiblingMessage::Leases(shard, leases)) => {
                if let Some(server) = gateway.worker.server(shard.window.deployment, shard.index) {
                    server.intake.leases.add(shard.window, leases);
                }
            }
            Ok(SiblingMessage::Subscribe(shard, watches)) => {
                if let Some(server) = gateway.worker.server(shard.window.deployment, shard.index) {
                    let subscriber =
                        Subscriber::shared(&gateway.delivery, Some(link.sender.clone()));
                    server
                        .local
                        .archive
                        .subscribe(shard.window, &subscriber, watches);
                }
            }
            _ => {}
        }
    }
}

fn serve(gateway: &Gateway, account: &Arc<Account>, request: Request) {
    let Some(shard) = shard_of(&request) else {
        return;
    };
    match (
        gateway.worker.server(account.deployment, shard.index),
        request,
    ) {
        (Some(_), Request::Submit(sheets)) => match account.try_room(weight_bytes(&sheets)) {
            Some(room) => {
                let now = gateway.worker.host.now();
                gateway.worker.let_in(account, shard, sheets, now, room);
            }
            None => gateway.worker.refuse(account, &sheets, Refusal::NotReady),
        },
        (None, Request::Submit(sheets)) => {
            gateway.worker.refuse(account, &sheets, Refusal::NotReady)
        }
        (Some(server), request) => server.ask(account, request),
        (None, _) => {}
    }
}
