//! Answering another operator's request for an intake shard's fragments.

use crate::trial::{Site, Trial};
use bulkhead_host::Link;
use bulkhead_primitives::{Digest, OperatorId, Window, codec};
use bulkhead_protocol::{fixtures::operator_key, timing};
use bulkhead_worker::wire::{CARRY_LIMITS, Greeting, RescueRequest};
use bytes::Bytes;
use std::time::Duration;

fn trial(period: Duration) -> Trial {
    Trial {
        rounds: 2,
        shards: 2,
        period,
        ..Trial::default()
    }
}

/// As operator 6, asks operator 0 about the first window.
async fn ask_for_digests(site: &Site) -> Link {
    let host = site.world.host();
    let reader = operator_key(OperatorId(6));
    let source = &site.cluster.operators[0];
    let connecting = host.connect(&source.gateways[0], &reader, &source.key, CARRY_LIMITS);
    let link = connecting.await.unwrap();
    link.sender.send(codec::encode(&Greeting::Rescue {
        intake: Window::first(0).shard(0),
        clearing: 1,
        request: RescueRequest::Digests,
    }));
    link
}

/// An operator may have thousands of links, and each would hold all that came with its greeting.
#[test]
fn a_link_that_waits_for_fragments_is_ended_if_anything_follows_its_greeting() {
    trial(Duration::from_secs(4)).run(1, async |site| {
        let host = site.world.host();
        site.at(0, -2_000).await;
        let mut quiet = ask_for_digests(site).await;
        let mut talking = ask_for_digests(site).await;
        talking.sender.send(Bytes::new());
        let end = host.timeout(Duration::from_secs(1), talking.receiver.recv());
        assert_eq!(
            end.await,
            Some(None),
            "the link is kept with all that it has sent"
        );

        let digests: Vec<Digest> = codec::decode(&quiet.receiver.recv().await.unwrap()).unwrap();
        assert!(!digests.is_empty());
    });
}

/// Readers give up and ask again. If the reading ended with each of them, it would never be done.
#[test]
fn a_stored_window_is_cut_although_its_reader_has_given_up() {
    trial(Duration::from_secs(120)).run(2, async |site| {
        let host = site.world.host();
        site.at(0, 5_000).await;
        // Nothing is in its memory then.
        site.worker(0, 0).kill();
        site.start_worker(0, 0);
        site.at(0, 30_000).await;
        let disk = site.worker(0, 0);
        let answer = async || {
            let mut link = ask_for_digests(site).await;
            let frame = host.timeout(timing::STEP_TIMEOUT, link.receiver.recv());
            frame.await.flatten()
        };

        disk.set_disk_hanging(true);
        assert!(answer().await.is_none(), "no record was read");
        host.sleep(timing::STEP_TIMEOUT).await;
        // The disk works only while nobody asks.
        disk.set_disk_hanging(false);
        host.sleep(Duration::from_secs(1)).await;
        disk.set_disk_hanging(true);
        assert!(answer().await.is_some(), "the reading began anew");
        disk.set_disk_hanging(false);
    });
}
