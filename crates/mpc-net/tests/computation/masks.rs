//! A triple that is used twice changes no result, so only a look at what is sent can catch it.

use crate::cluster::simulate;
use bulkhead_mpc_core::{GROUP_WORDS, MpcBackend, Shares};
use bulkhead_mpc_net::wire::MpcMessage;
use bulkhead_primitives::Committee::Seven;
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};

/// In groups. Some share a block, and some span several.
const LAYERS: [usize; 8] = [1, 1, 1, 2, 9, 1, 30, 1];

/// What hides a zero is the bare mask, so a mask that is used twice shows as the same bytes twice.
#[test]
fn no_two_ands_share_a_mask() {
    let sent = simulate(Seven, 1, |cluster, world| async move {
        cluster.start(0..7);
        let streams = (0..7).flat_map(|operator| cluster.streams(operator).unwrap());
        let multiply = streams.map(|mut stream| {
            world.host().spawn_heavy(async move {
                for groups in LAYERS {
                    let zeros = Shares {
                        planes: std::array::from_fn(|_| vec![0; groups * GROUP_WORDS]),
                    };
                    stream.and(zeros.clone(), &zeros).await;
                }
            })
        });
        join_all(multiply).await;
        cluster.take_sent()
    });
    let vector = |(from, _, message)| match message {
        MpcMessage::Vector { name, shares, .. } if from == 0 => {
            Some(((name.stream, name.index), shares))
        }
        _ => None,
    };
    let vectors: BTreeMap<_, _> = sent.into_iter().filter_map(vector).collect();
    let masks: BTreeSet<_> = vectors
        .values()
        .flat_map(|shares| shares.chunks(8 * GROUP_WORDS))
        .collect();
    let (streams, sides) = (2, 2);
    assert_eq!(masks.len(), streams * sides * LAYERS.iter().sum::<usize>());
}

/// Its layers have the same sizes as the others', so only its shares can show it.
#[test]
fn an_operator_whose_circuit_differs_sends_no_further_layer() {
    use bulkhead_primitives::Digest;

    for network in [bulkhead_mpc_net::Network::LOCAL, crate::cluster::DISTANT] {
        simulate(Seven, 0, |cluster, world| async move {
            cluster.declare(network);
            cluster.start(0..7);
            let run = |operator, wire: &'static str| {
                let mut stream = cluster.streams(operator).unwrap().remove(0);
                world.host().spawn_heavy(async move {
                    for layer in 0..3 {
                        let bits = stream.random(&Digest::of("wire", &(wire, layer)), 96);
                        stream.open(&bits).await;
                    }
                })
            };
            futures::future::join_all((0..6).map(|operator| run(operator, "right"))).await;
            let _wrong = run(6, "wrong");
            world.sleep(std::time::Duration::from_secs(10)).await;
            let layers = cluster
                .take_sent()
                .into_iter()
                .filter_map(|sent| match sent {
                    (6, _, MpcMessage::Vector { name, .. }) => Some(name.index),
                    _ => None,
                });
            assert_eq!(layers.max(), Some(0));
        });
    }
}
