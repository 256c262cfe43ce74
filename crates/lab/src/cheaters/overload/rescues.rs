//! Asks every peer for a window's agreed set, as if our own stream of it were lost, again and again.

use super::VOLLEY_PERIOD;
use crate::intercept::Insider;
use bulkhead_host::Task;
use bulkhead_primitives::{Window, codec};
use bulkhead_worker::wire::{CARRY_LIMITS, Greeting, RescueRequest};

/// A few more than a shard answers at once for one operator.
const REQUESTS_AT_ONCE: usize = 40;

/// Each request takes a link of its own. The flood ends with the tasks.
pub fn flood(insider: &Insider, window: Window) -> Vec<Task> {
    let greeting = codec::encode(&Greeting::Rescue {
        intake: window.shard(0),
        // A shard is never rescued from itself, so this takes a deployment with two.
        clearing: 1,
        request: RescueRequest::Pages,
    });
    let mut tasks = Vec::new();
    for peer in insider.peers().repeat(REQUESTS_AT_ONCE) {
        let host = insider.host.clone();
        let key = insider.identity.key.clone();
        let contact = insider.identity.cluster.operators[peer.index()].clone();
        let greeting = greeting.clone();
        tasks.push(insider.host.spawn(async move {
            for address in contact.gateways.iter().cycle() {
                let period = host.sleep(VOLLEY_PERIOD);
                if let Ok(mut link) = host
                    .connect(address, &key, &contact.key, CARRY_LIMITS)
                    .await
                {
                    link.sender.send(greeting.clone());
                    if link.receiver.recv().await.is_some() {
                        tracing::info!(path = "flood-got-a-rescue");
                    }
                }
                period.await;
            }
        }));
    }
    tasks
}
