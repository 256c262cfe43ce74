//! A close stands only if five could receive in its last second.

use super::{time_owed::Scene, *};
use std::ops::Range;

const ALL_ALONG: Range<f64> = -30.0..300.0;

type Standstill = fn(&mut Scene, Range<usize>, &Range<f64>);

/// Gives by how much the close has moved.
fn beside_two_dead(stand_still: Standstill, operators: &Range<usize>, span: &Range<f64>) -> f64 {
    Scene::new().run(|scene| {
        stand_still(scene, operators.clone(), span);
        scene.stop(5..7, &ALL_ALONG);
    })
}

#[test]
fn a_short_standstill_of_one_of_the_last_five_moves_the_close_by_a_few_seconds() {
    for span in [-0.7..0.1, -1.0..0.1, -1.5..-0.7, -1.0..0.7, -2.9..-1.5] {
        for stopped in [0..1, 0..3, 0..5] {
            for stand_still in [Scene::stop, Scene::pause] {
                let moved = beside_two_dead(stand_still, &stopped, &span);
                assert!(
                    (2.0..6.0).contains(&moved),
                    "{stopped:?} at {span:?}: {moved}"
                );
            }
        }
    }
}

#[test]
fn one_that_is_shorter_or_earlier_or_begins_at_the_close_moves_nothing() {
    for span in [-0.4..0.1, -1.0..-0.5, -2.9..-2.1, -4.0..-2.3, -0.1..1.0] {
        for stopped in [0..1, 0..3, 0..5] {
            let moved = beside_two_dead(Scene::pause, &stopped, &span);
            assert_eq!(moved, 0.0, "{stopped:?} at {span:?}");
        }
    }
}

/// The silence then lasts until the next heartbeat after it.
#[test]
fn nor_does_such_a_one_that_loses_what_is_sent_meanwhile() {
    for span in [-0.4..0.1, -1.0..-0.5, -3.2..-2.4, -4.0..-2.6, -0.1..1.0] {
        for stopped in [0..1, 0..3, 0..5] {
            let moved = beside_two_dead(Scene::stop, &stopped, &span);
            assert_eq!(moved, 0.0, "{stopped:?} at {span:?}");
        }
    }
}

#[test]
fn nor_does_one_of_two_operators_while_five_others_receive() {
    assert_eq!(Scene::new().run(|it| it.stop(0..2, &(-1.2..0.2))), 0.0);
}

/// Each would close if one honest peer denied its outage while it still waited for the next.
#[test]
fn two_cheaters_cannot_deny_the_standstills_of_three_that_end_one_by_one() {
    let mut scene = Scene::new();
    scene.has_cheaters = true;
    let moved = scene.run(|scene| {
        for (operator, end) in [0.1, 0.4, 0.7].into_iter().enumerate() {
            scene.stop(operator..operator + 1, &(-1.0..end));
        }
    });
    assert!(moved >= 3.0, "{moved}");
}

/// Operator 0 has missed the close by a cut. Two of those who denied that this mattered then miss it too.
#[test]
fn nor_do_denials_count_whose_senders_have_stood_still_since() {
    let mut scene = Scene::new();
    scene.has_cheaters = true;
    let moved = scene.run(|scene| {
        scene.cut_off = scene.is_in(&(-2.9..-1.5)).then_some(OperatorId(0));
        scene.stop(1..3, &(-1.0..0.3));
        // Its seal would give the cheaters their third denial.
        let has_closed = scene.bench.nodes[0].intake.is_closed();
        assert!(!has_closed || scene.time() >= 3.0, "it has closed too soon");
    });
    assert!(moved >= 3.0, "{moved}");
}

#[test]
fn the_lag_of_its_peers_does_not_excuse_it() {
    let moved = Scene::new().run(|scene| {
        for node in &mut scene.bench.nodes[1..] {
            node.intake.note_lag(timing::INTAKE_TICK);
        }
        scene.stop(0..1, &(-1.0..0.1));
        scene.stop(5..7, &ALL_ALONG);
    });
    assert!(moved >= 3.0, "{moved}");
}

#[test]
fn lag_excuses_a_silence_in_the_last_second_unless_the_kernel_finds_a_cut() {
    for is_found in [false, true] {
        let moved = Scene::new().run(|scene| {
            let is_noticed = is_found && scene.is_in(&(-0.5..0.0));
            let now = scene.now();
            for node in &mut scene.bench.nodes {
                node.intake.note_lag(timing::INTAKE_TICK);
                for peer in (0..7).filter(|_| is_noticed) {
                    node.intake.note_cut(OperatorId(peer), now);
                }
            }
            scene.bench.loss = f64::from(scene.is_in(&(-1.2..0.0)));
        });
        assert_eq!(moved > 0.0, is_found);
    }
}

/// Otherwise one such operator could give two cheaters a last look as often as they liked.
#[test]
fn standstills_at_every_close_move_it_for_a_bounded_time() {
    let moved = Scene::new().run(|scene| {
        let deployment = scene.bench.ledger.deployment(0).unwrap();
        let moved = deployment.close_of(SHARD.window).since(slow_clock::CLOSE);
        let close = moved.as_secs_f64();
        scene.stop(0..1, &(close - 1.0..close + 0.1));
        scene.stop(5..7, &ALL_ALONG);
    });
    assert!((40.0..70.0).contains(&moved), "{moved}");
}
