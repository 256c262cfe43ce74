//! Links that lose nothing, but are long or full.

use crate::cluster::{Cluster, DISTANT, shape, simulate};
use bulkhead_mpc_core::{GROUP_WORDS, MpcBackend};
use bulkhead_mpc_net::{
    Network,
    wire::{MpcMessage, Part},
};
use bulkhead_primitives::{Committee::Seven, Digest};
use futures::future::join_all;
use std::{collections::BTreeSet, time::Duration};

const FAR: Network = Network {
    round_trip: Duration::from_secs(2),
    ..DISTANT
};
/// A vector of the tests' small shape takes about a tenth of a second to leave.
const CLOGGED: Network = Network {
    bytes_a_second: 150_000,
    ..DISTANT
};

/// How many vectors, and how many blocks' products, went to one peer more than once.
fn repeats(cluster: &Cluster) -> (usize, usize) {
    let mut seen = BTreeSet::new();
    let mut vectors = 0;
    let mut blocks = 0;
    for (from, to, message) in cluster.take_sent() {
        if seen.insert((from, to, message.encode(&[]))) {
            continue;
        }
        match message {
            MpcMessage::Vector { .. } => vectors += 1,
            MpcMessage::Block {
                part: Part::Products { .. } | Part::TripleProof { .. },
                ..
            } => blocks += 1,
            _ => {}
        }
    }
    (vectors, blocks)
}

#[test]
fn nothing_is_sent_twice_however_long_it_queues_or_travels() {
    let mut outcomes = Vec::new();
    for (declared, real) in [(FAR, FAR), (DISTANT, FAR), (DISTANT, CLOGGED)] {
        for alive in [0..7, 0..5] {
            outcomes.push(simulate(Seven, 1, |cluster, world| async move {
                cluster.declare(declared);
                cluster.slow_down(real);
                cluster.start(alive.clone());
                world.sleep(2 * real.round_trip).await;
                cluster.evaluate(alive).await;
                repeats(&cluster)
            }));
        }
    }
    assert_eq!(outcomes, [(0, 0); 6]);
}

#[test]
fn a_layer_of_many_vectors_takes_one_hop() {
    for network in [DISTANT, FAR] {
        simulate(Seven, 2, |cluster, world| async move {
            cluster.declare(network);
            cluster.slow_down(network);
            cluster.start(0..5);
            let began = world.now();
            let open = |operator| {
                let mut stream = cluster.streams(operator).unwrap().remove(0);
                world.host().spawn_heavy(async move {
                    let shares =
                        stream.random(&Digest::ZERO, 50 * shape().vector_groups() * GROUP_WORDS);
                    stream.open(&shares).await
                })
            };
            join_all((0..5).map(open)).await;
            let took = world.now().since(began);
            assert!(took < network.round_trip, "{took:?}");
        });
    }
}
