//! A cheating operator's links that wait for a shard's persistent state.

use crate::trial::{Site, Trial};
use bulkhead_host::Link;
use bulkhead_primitives::{OperatorId, Window, codec};
use bulkhead_protocol::{fixtures::operator_key, timing};
use bulkhead_worker::wire::{CARRY_LIMITS, Greeting};
use bytes::Bytes;
use std::time::Duration;

const BUDGET: &str = include_str!("../../../../examples/budget.bh");
/// How many transfers one operator may have under way.
const TRANSFERS: usize = 4;
const MOMENT: Duration = Duration::from_secs(1);
const _: () = assert!(4 * MOMENT.as_secs() < timing::STEP_TIMEOUT.as_secs());

async fn ask_for_a_carry(site: &Site) -> Link {
    let host = site.world.host();
    let cheater = operator_key(OperatorId(6));
    let victim = &site.cluster.operators[0];
    let connecting = host.connect(&victim.gateways[0], &cheater, &victim.key, CARRY_LIMITS);
    let link = connecting.await.unwrap();
    let greeting = Greeting::Carry(Window::first(0).shard(0));
    link.sender.send(codec::encode(&greeting));
    link
}

/// An operator may have thousands of links, and each would hold all that came with its greeting.
#[test]
fn a_link_that_waits_for_a_carry_is_ended_if_anything_follows_its_greeting() {
    let trial = Trial {
        source: BUDGET,
        rounds: 2,
        ..Trial::default()
    };
    trial.run(1, async |site| {
        let host = site.world.host();
        site.at(0, 2_000).await;
        let mut transfers = Vec::new();
        for _ in 0..TRANSFERS {
            let mut link = ask_for_a_carry(site).await;
            link.receiver.recv().await.unwrap();
            transfers.push(link);
        }

        let mut quiet = ask_for_a_carry(site).await;
        let mut talking = ask_for_a_carry(site).await;
        talking.sender.send(Bytes::new());
        let end = host.timeout(MOMENT, talking.receiver.recv()).await;
        assert_eq!(
            end,
            Some(None),
            "the link is kept with all that it has sent"
        );

        drop(transfers);
        let answer = host.timeout(MOMENT, quiet.receiver.recv()).await;
        assert!(answer.flatten().is_some());
    });
}
