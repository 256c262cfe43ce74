//! What a peer can make us do.

use crate::{
    NOBODY,
    cluster::{SHARD, shape, simulate},
};
use bulkhead_mpc_core::{Template, opening::VectorName};
use bulkhead_mpc_net::wire::{MpcMessage, Part, Series, Want};
use bulkhead_primitives::{Committee::Seven, Digest, OperatorId, Signature};
use bytes::Bytes;
use rand::RngExt;
use std::{sync::Arc, time::Duration};

const ANDS: Series = Series {
    stream: 0,
    template: Template::AND,
};

#[test]
fn two_peers_cannot_make_us_compute() {
    simulate(Seven, 1, |cluster, world| async move {
        cluster.start([2]);
        cluster.take_sent();
        for (cheater, index) in [0, 1]
            .into_iter()
            .flat_map(|cheater| [0, 1, 1000, u32::MAX].map(|index| (cheater, index)))
        {
            cluster.post(
                cheater,
                2,
                &MpcMessage::Progress {
                    stream: 0,
                    blocks: vec![(Template::AND, index)],
                    vectors: index,
                },
            );
            cluster.post(
                cheater,
                2,
                &MpcMessage::WantVectors {
                    stream: 0,
                    first: index,
                    count: u8::MAX,
                },
            );
            cluster.post(
                cheater,
                2,
                &MpcMessage::Block {
                    series: ANDS,
                    index,
                    part: Part::Want(Want::TripleProof),
                },
            );
        }
        world.sleep(Duration::from_secs(5)).await;
        assert!(cluster.take_sent().is_empty());
    });
}

#[test]
fn a_flood_of_requests_is_answered_at_a_limited_rate() {
    simulate(Seven, 2, |cluster, _| async move {
        cluster.start(0..7);
        cluster.evaluate(0..7).await;
        cluster.take_sent();
        cluster.tamper(|_, _, _, _| None);
        let (victim, request) = (
            cluster.operator(2),
            MpcMessage::WantVectors {
                stream: 0,
                first: 0,
                count: u8::MAX,
            },
        );
        (0..100_000).for_each(|_| victim.deliver(OperatorId(0), request.encode(&[])));
        let bytes: usize = cluster
            .take_sent()
            .iter()
            .map(|(_, _, message)| message.encode(&[]).len())
            .sum();
        assert!((1 << 20..10 << 20).contains(&bytes), "{bytes}");
    });
}

#[test]
fn an_operator_without_memory_to_spare_reads_from_disk_at_a_limited_rate() {
    simulate(Seven, 2, |cluster, world| async move {
        cluster.start(0..7);
        cluster.evaluate(0..7).await;
        cluster.take_sent();
        cluster.tamper(|_, _, _, _| None);
        let request = MpcMessage::WantVectors {
            stream: 0,
            first: 0,
            count: u8::MAX,
        };
        let victim = cluster.operator(3);
        for _ in 0..100_000 {
            victim.deliver(OperatorId(0), request.encode(&[]));
        }
        assert!(
            cluster
                .take_sent()
                .iter()
                .all(|(_, _, message)| !matches!(message, MpcMessage::Vector { .. }))
        );
        world.sleep(Duration::from_secs(1)).await;
        let bytes: usize = cluster
            .take_sent()
            .iter()
            .map(|(_, _, message)| message.encode(&[]).len())
            .sum();
        assert!((1 << 20..10 << 20).contains(&bytes), "{bytes}");
    });
}

/// A frame that counts its owners, to see whether it was kept.
struct Watched {
    bytes: Bytes,
    _count: Arc<()>,
}

impl AsRef<[u8]> for Watched {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

#[test]
fn what_a_peer_sends_ahead_is_buffered_only_so_far() {
    simulate(Seven, 3, |cluster, _| async move {
        cluster.start(2..7);
        let (victim, kept) = (cluster.operator(2), Arc::new(()));
        let bulk = Bytes::from(vec![7; shape().block_bytes()]);
        for index in (0..50_000).rev().chain([u32::MAX]) {
            let name = VectorName {
                shard: SHARD,
                epoch: 0,
                serial: Default::default(),
                inputs: Digest::ZERO,
                stream: 0,
                index,
            };
            let vector = MpcMessage::Vector {
                name,
                signature: Signature([0; 64]),
                shares: bulk.clone(),
            };
            let block = MpcMessage::Block {
                series: ANDS,
                index,
                part: Part::Products {
                    products: bulk.clone(),
                },
            };
            for message in [vector, block] {
                victim.deliver(
                    OperatorId(0),
                    Bytes::from_owner(Watched {
                        bytes: message.encode(&[]),
                        _count: kept.clone(),
                    }),
                );
            }
        }
        assert!((2..(4 << 20) / bulk.len()).contains(&Arc::strong_count(&kept)));
        cluster.evaluate(2..7).await;
    });
}

#[test]
fn a_peer_cannot_make_us_buffer_blocks_for_every_template() {
    simulate(Seven, 4, |cluster, _| async move {
        cluster.start(2..7);
        let victim = cluster.operator(2);
        let kept = Arc::new(());
        for (template, index) in
            Template::all().flat_map(|template| (0..100).map(move |index| (template, index)))
        {
            let products = Bytes::from(vec![7; shape().of_template(template).block_bytes()]);
            let series = Series {
                stream: 0,
                template,
            };
            let bytes = MpcMessage::Block {
                series,
                index,
                part: Part::Products { products },
            }
            .encode(&[]);
            victim.deliver(
                OperatorId(0),
                Bytes::from_owner(Watched {
                    bytes,
                    _count: kept.clone(),
                }),
            );
        }
        assert!((2..200).contains(&Arc::strong_count(&kept)));
        cluster.evaluate(2..7).await;
    });
}

#[test]
fn mangled_frames_stop_nobody_and_frame_nobody() {
    for seed in 0..3 {
        simulate(Seven, seed, |cluster, world| async move {
            let mut random = world.rng();
            cluster.tamper(move |_, from, _, message| {
                let mut frame = message.encode(&[]).to_vec();
                if from < 2 {
                    let reach = frame.len().min([8, 128, 1024][random.random_range(0..3)]);
                    frame[random.random_range(0..reach)] = random.random();
                }
                MpcMessage::decode(frame.into()).ok()
            });
            cluster.start(0..7);
            let _cheaters = cluster.evaluate(0..2);
            cluster
                .operator(2)
                .deliver(OperatorId(200), MpcMessage::Hello.encode(&[]));
            cluster.evaluate(2..7).await;
            assert_eq!(cluster.accused(), NOBODY);
        });
    }
}
