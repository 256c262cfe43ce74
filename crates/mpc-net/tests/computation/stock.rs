//! A second window that draws on the stock of the first.

use crate::{
    NOBODY,
    cluster::{Cluster, SHARD, circuit_ands, shape, simulate},
};
use bulkhead_mpc_core::{
    CircuitsSerial, GROUP_WORDS, MpcBackend, Positions, Shares, StockCursor, Template,
    TripleLayout, Usage,
    mask_ledger::{self, Purpose},
};
use bulkhead_mpc_net::{
    Config, Leftovers, Network,
    wire::{MpcMessage, Part, Series, Want},
};
use bulkhead_primitives::{Committee::Seven, Window};
use bulkhead_simulator::World;
use futures::future::join_all;
use std::{ops::Range, time::Duration};

const SECOND_WINDOW: Window = Window {
    round: 1,
    ..SHARD.window
};
const AT_REST: Duration = Duration::from_secs(10);

/// Enough for so many windows.
fn windows(count: u64) -> Usage {
    Usage::of_ands(count * circuit_ands())
}

/// Stocks up for so many windows, and computes one.
async fn first_window(cluster: &Cluster, world: &World, operators: u8, stocked: u64) -> Positions {
    cluster.start(0..operators);
    for operator in 0..operators {
        cluster.operator(operator).want_with_spare(
            &windows(1),
            shape().streams(),
            &windows(stocked),
            shape().streams(),
        );
    }
    world.sleep(AT_REST).await;
    let (_, positions) = cluster.evaluate_to_positions(0..operators).await;
    world.sleep(AT_REST).await;
    positions
}

fn second_config(cluster: &Cluster, operator: u8, positions: &Positions) -> Config {
    let cursor = StockCursor {
        founder: SHARD.window,
        positions: positions.clone(),
    };
    Config {
        shard: SECOND_WINDOW.shard(0),
        cursor,
        ..cluster.config(operator)
    }
}

fn go_on(cluster: &Cluster, operators: impl IntoIterator<Item = u8>, positions: &Positions) {
    for operator in operators {
        let leftovers = cluster.operator(operator).leftovers();
        cluster.start_with(
            operator,
            second_config(cluster, operator, positions),
            Some(leftovers),
        );
    }
}

/// It leaves each stream's first block half used.
async fn window_of_one_group(cluster: &Cluster, world: &World) -> Positions {
    cluster.start(0..7);
    let streams = (0..7).flat_map(|operator| cluster.streams(operator).unwrap());
    let multiply = streams.map(|mut stream| {
        world.host().spawn_heavy(async move {
            stream
                .and(Shares::zero(GROUP_WORDS), &Shares::zero(GROUP_WORDS))
                .await;
            stream.positions()
        })
    });
    let mut positions = Positions::default();
    for of_stream in join_all(multiply).await {
        positions.merge(&of_stream);
    }
    positions
}

/// How many masks of gates covered two values, if the second window starts where `start` says.
fn conflicts(start: fn(Positions) -> Positions) -> u64 {
    let ((), findings) = mask_ledger::record(|| {
        simulate(Seven, 0, |cluster, world| async move {
            let positions = window_of_one_group(&cluster, &world).await;
            assert_eq!(
                positions.get(0, Template::AND) as usize % shape().gate_groups(Template::AND),
                1
            );
            go_on(&cluster, 0..7, &start(positions));
            cluster.evaluate(0..7).await;
        });
    });
    findings[&Purpose::GateInput].conflicting
}

#[test]
fn the_next_window_takes_the_very_next_mask() {
    assert_eq!(conflicts(|positions| positions), 0);
    // The control: one group too low.
    let lower = |positions: Positions| {
        let mut lower = Positions::default();
        for (stream, template, groups) in positions.iter() {
            lower.advance(stream, template, u64::from(groups) - 1);
        }
        lower
    };
    assert!(conflicts(lower) > 0);
}

#[test]
fn inherited_blocks_are_not_made_again() {
    simulate(Seven, 1, |cluster, world| async move {
        let positions = first_window(&cluster, &world, 7, 3).await;
        cluster.take_sent();
        go_on(&cluster, 0..7, &positions);
        cluster.evaluate(0..7).await;
        assert!(
            cluster
                .take_sent()
                .iter()
                .all(|(_, _, message)| !matches!(message, MpcMessage::Block { .. }))
        );
    });
}

#[test]
fn leftovers_of_another_stock_are_ignored() {
    simulate(Seven, 2, |cluster, world| async move {
        let positions = first_window(&cluster, &world, 7, 3).await;
        let same = || second_config(&cluster, 0, &positions);
        let cursor = StockCursor {
            founder: SECOND_WINDOW,
            positions: positions.clone(),
        };
        let configs = [
            Config {
                serial: CircuitsSerial(1),
                ..same()
            },
            Config { cursor, ..same() },
            same(),
        ];
        let first = cluster.operator(0);
        let mut inherited = Vec::new();
        for config in configs {
            cluster.start_with(0, config, Some(first.leftovers()));
            inherited.push(cluster.operator(0).ready_ands() > 0);
        }
        assert_eq!(inherited, [false, false, true]);
    });
}

#[test]
fn a_window_still_serves_a_laggard_after_its_leftovers_are_taken() {
    simulate(Seven, 3, |cluster, world| async move {
        first_window(&cluster, &world, 5, 3).await;
        let _taken: Vec<Leftovers> = (0..5)
            .map(|operator| cluster.operator(operator).leftovers())
            .collect();
        cluster.start([5]);
        cluster.evaluate([5]).await;
    });
}

/// The odd operators kept what they had sent on disk, so they must make it again. With seven at
/// first, nobody has proved anything yet.
#[test]
fn with_two_dead_a_restarted_operator_makes_only_what_the_window_needs() {
    for (seed, at_first, stormy) in [(4, 5, false), (5, 7, false), (6, 5, true), (7, 7, true)] {
        simulate(Seven, seed, |cluster, world| async move {
            let positions = first_window(&cluster, &world, at_first, 10).await;
            cluster.kill(5);
            cluster.kill(6);
            if stormy {
                cluster.storm();
            }
            go_on(&cluster, 0..4, &positions);
            cluster.start_with(4, second_config(&cluster, 4, &positions), None);
            cluster.evaluate(0..5).await;
            world.sleep(AT_REST).await;
            let made = cluster.operator(4).made_ands();
            assert!(made < 2 * circuit_ands(), "{made} of {}", circuit_ands());
            assert_eq!(cluster.accused(), NOBODY);
        });
    }
}

#[test]
fn given_time_a_restarted_operator_gets_the_whole_stock_back() {
    simulate(Seven, 8, |cluster, world| async move {
        let positions = first_window(&cluster, &world, 5, 4).await;
        go_on(&cluster, 0..4, &positions);
        cluster.start_with(4, second_config(&cluster, 4, &positions), None);
        // The odd operators have forgotten their peers' proofs, and fetch those only when asked a
        // second time.
        world.sleep(3 * AT_REST).await;
        assert!(cluster.operator(0).ready_ands() >= 3 * circuit_ands());
        assert_eq!(
            cluster.operator(4).ready_ands(),
            cluster.operator(0).ready_ands()
        );
    });
}

#[test]
fn nothing_is_made_to_spare_once_the_streams_run() {
    simulate(Seven, 9, |cluster, world| async move {
        cluster.start(0..7);
        let evaluation = cluster.evaluate(0..7);
        for operator in 0..7 {
            cluster.operator(operator).want_with_spare(
                &windows(1),
                shape().streams(),
                &windows(10),
                shape().streams(),
            );
        }
        evaluation.await;
        world.sleep(AT_REST).await;
        assert!(cluster.operator(0).made_ands() < 2 * circuit_ands());
    });
}

#[test]
fn peers_with_more_memory_cannot_fill_ours() {
    simulate(Seven, 10, |cluster, world| async move {
        let products_max = 10 * shape().block_ands();
        cluster.start(1..7);
        cluster.start_with(
            0,
            Config {
                products_max,
                ..cluster.config(0)
            },
            None,
        );
        for operator in 1..7 {
            cluster.operator(operator).want_with_spare(
                &windows(1),
                shape().streams(),
                &windows(3),
                shape().streams(),
            );
        }
        world.sleep(AT_REST).await;
        assert!(cluster.operator(1).ready_ands() >= 3 * circuit_ands());
        assert_eq!(cluster.operator(0).ready_ands(), products_max);
        cluster.evaluate(0..7).await;
    });
}

#[test]
fn leftovers_keep_no_seeds_alive() {
    simulate(Seven, 11, |cluster, world| async move {
        let seeds = cluster.config(0).seeds;
        let holders = std::sync::Arc::strong_count(&seeds);
        first_window(&cluster, &world, 7, 3).await;
        let _leftovers = cluster.operator(0).leftovers();
        cluster.kill(0);
        world.sleep(AT_REST).await;
        assert_eq!(std::sync::Arc::strong_count(&seeds), holders);
    });
}

/// In `asker`'s name, asks operators 0 to 3 to prove these blocks of each stream.
fn ask_for_proofs(cluster: &Cluster, asker: u8, blocks: Range<u32>) {
    for index in blocks {
        for stream in 0..shape().streams() {
            let series = Series {
                stream,
                template: Template::AND,
            };
            for to in 0..4 {
                cluster.post(
                    asker,
                    to,
                    &MpcMessage::Block {
                        series,
                        index,
                        part: Part::Probe(Want::TripleProof),
                    },
                );
            }
        }
    }
}

/// How many blocks operator 0 has proved since the last call.
fn proofs_sent(cluster: &Cluster) -> u32 {
    let mut proofs = 0;
    for (from, to, message) in cluster.take_sent() {
        if (from, to) == (0, 1)
            && matches!(
                message,
                MpcMessage::Block {
                    part: Part::TripleProof { .. },
                    ..
                }
            )
        {
            proofs += 1;
        }
    }
    proofs
}

/// Of one stream.
fn blocks_a_window() -> u32 {
    (circuit_ands() / shape().block_ands()) as u32 / u32::from(shape().streams())
}

const SLOW: Network = Network {
    round_trip: Duration::from_millis(20),
    bytes_a_second: 1_000_000,
};

#[test]
fn a_cheater_cannot_have_the_spare_stock_proved_while_the_streams_run() {
    simulate(Seven, 12, |cluster, world| async move {
        let positions = first_window(&cluster, &world, 7, 6).await;
        go_on(&cluster, 0..7, &positions);
        // So that the streams are still running when the last request comes.
        cluster.slow_down(SLOW);
        let evaluation = cluster.evaluate(0..7);
        for window in 3..6 {
            ask_for_proofs(
                &cluster,
                6,
                window * blocks_a_window()..(window + 1) * blocks_a_window(),
            );
            world.sleep(Duration::from_millis(200)).await;
        }
        evaluation.await;
        assert_eq!(proofs_sent(&cluster), 0);
    });
}

#[test]
fn before_the_close_the_spare_stock_is_proved_at_the_usual_pace() {
    simulate(Seven, 13, |cluster, world| async move {
        let positions = first_window(&cluster, &world, 7, 4).await;
        cluster.declare(SLOW);
        go_on(&cluster, 0..7, &positions);
        ask_for_proofs(
            &cluster,
            6,
            2 * blocks_a_window()..2 * blocks_a_window() + 40,
        );
        // Even half of the link has room for only eleven blocks in this time.
        world.sleep(Duration::from_millis(100)).await;
        let at_once = proofs_sent(&cluster);
        assert!(at_once <= 20, "{at_once}");
        world.sleep(AT_REST).await;
        assert_eq!(at_once + proofs_sent(&cluster), 80);
    });
}

/// It had asked for much of the stock when the streams began, and those requests now wait for good.
#[test]
fn a_restarted_operators_requests_for_spare_blocks_leave_room_for_those_that_it_needs() {
    simulate(Seven, 14, |cluster, world| async move {
        let positions = first_window(&cluster, &world, 7, 7).await;
        cluster.kill(5);
        cluster.kill(6);
        go_on(&cluster, 0..4, &positions);
        cluster.start_with(4, second_config(&cluster, 4, &positions), None);
        ask_for_proofs(&cluster, 4, 3 * blocks_a_window()..7 * blocks_a_window());
        cluster.evaluate(0..5).await;
    });
}

/// A window needs more than a peer may otherwise fetch again in two seconds.
#[test]
fn a_restarted_operator_fetches_a_windows_inherited_blocks_as_fast_as_new_ones() {
    simulate(Seven, 15, |cluster, world| async move {
        let shape = TripleLayout::new(2, 8).unwrap();
        let usage = Usage::of_ands(8 * (17 << 20));
        let config = |operator| Config {
            shape,
            ..cluster.config(operator)
        };
        for operator in 0..7 {
            cluster.start_with(operator, config(operator), None);
            cluster.operator(operator).want(&usage, shape.streams());
        }
        world.sleep(AT_REST).await;
        cluster.take_sent();

        for operator in 0..7 {
            let leftovers = (operator > 0).then(|| cluster.operator(operator).leftovers());
            cluster.start_with(
                operator,
                Config {
                    shard: SECOND_WINDOW.shard(0),
                    ..config(operator)
                },
                leftovers,
            );
            cluster.operator(operator).want(&usage, shape.streams());
        }
        world.sleep(Duration::from_millis(700)).await;
        assert_eq!(
            cluster.operator(0).ready_ands(),
            cluster.operator(1).ready_ands()
        );
    });
}
