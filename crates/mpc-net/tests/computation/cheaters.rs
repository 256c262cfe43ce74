//! Operators 0 and 1 run the honest code, and alter what it sends.

use crate::{
    NOBODY,
    cluster::{Cluster, circuit_ands, shape, simulate},
    is_products, is_triple_proof,
};
use bulkhead_mpc_core::Gf2p126;
use bulkhead_mpc_net::wire::{MpcMessage, Part};
use bulkhead_primitives::{Committee::Seven, OperatorId, Signature};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Who is accused after a run in which the five honest operators finished.
fn accused_after(
    mut cheat: impl FnMut(&Cluster, u8, u8, MpcMessage) -> Option<MpcMessage> + Send + 'static,
) -> Vec<u8> {
    simulate(Seven, 1, |cluster, world| async move {
        cluster.tamper(move |cluster, from, to, message| match (from, to) {
            (0 | 1, 2..) => cheat(cluster, from, to, message),
            _ => Some(message),
        });
        cluster.start(0..7);
        let _cheaters = cluster.evaluate(0..2);
        cluster.evaluate(2..7).await;
        world.sleep(Duration::from_secs(1)).await;
        cluster.accused()
    })
}

fn is_vector(message: &MpcMessage) -> bool {
    matches!(message, MpcMessage::Vector { .. })
}

#[test]
fn wrong_shares_are_named() {
    let cheat = |cluster: &Cluster, from, _, message| {
        Some(if is_vector(&message) {
            cluster.spoil(from, message)
        } else {
            message
        })
    };
    assert_eq!(accused_after(cheat), [0, 1]);
}

#[test]
fn one_wrong_vector_to_one_peer_is_named_even_if_it_is_the_last() {
    let last = simulate(Seven, 1, |cluster, _| async move {
        cluster.start(0..7);
        cluster.evaluate(0..7).await;
        let index = |(_, _, message)| {
            if let MpcMessage::Vector { name, .. } = message {
                Some(name.index)
            } else {
                None
            }
        };
        cluster
            .take_sent()
            .into_iter()
            .filter_map(index)
            .max()
            .unwrap()
    });
    for index in [0, 17, last] {
        let accused = accused_after(move |cluster, from, to, message| match &message {
            MpcMessage::Vector { name, .. } if (from, to, name.index) == (1, 4, index) => {
                Some(cluster.spoil(from, message))
            }
            _ => Some(message),
        });
        assert_eq!(accused, [1]);
    }
}

#[test]
fn a_liar_is_named_although_its_accomplice_signs_nothing_truly() {
    let accused = accused_after(|cluster, from, _, message| match message {
        MpcMessage::Vector { name, shares, .. } if from == 0 => Some(MpcMessage::Vector {
            name,
            signature: Signature([0; 64]),
            shares,
        }),
        MpcMessage::Vector { .. } => Some(cluster.spoil(from, message)),
        _ => Some(message),
    });
    assert_eq!(accused, [1]);
}

#[test]
fn lies_under_a_false_signature_or_of_a_wrong_length_harm_nobody() {
    let accused = accused_after(|cluster, from, to, mut message| match message.bulk_mut() {
        Some(bulk) if from == 0 => {
            bulk.truncate(bulk.len() - [1, 192][usize::from(to % 2)]);
            Some(message)
        }
        _ => Some(cluster.spoil(0, message)),
    });
    assert_eq!(accused, NOBODY);
}

#[test]
fn wrong_triples_are_named() {
    let cheat = |cluster: &Cluster, from, _, message| {
        Some(if is_vector(&message) {
            message
        } else {
            cluster.spoil(from, message)
        })
    };
    assert_eq!(accused_after(cheat), [0, 1]);
}

#[test]
fn products_that_differ_from_the_proved_ones_are_not_used() {
    let accused = accused_after(|cluster, from, _, mut message| {
        let spoilt = cluster.spoil(from, message.clone()).bulk_mut().cloned();
        // Operator 0 sends false products and then a true proof; operator 1 a true proof with false
        // products.
        if is_products(&message) || (from == 1 && is_triple_proof(&message)) {
            *message.bulk_mut()? = spoilt?;
        }
        Some(message)
    });
    assert_eq!(accused, NOBODY);
}

#[test]
fn products_sent_after_a_true_triple_proof_do_not_take_its_place() {
    let mut false_products = BTreeMap::new();
    let accused = accused_after(move |cluster, from, to, message| match &message {
        MpcMessage::Block {
            part: Part::Products { .. },
            ..
        } => None,
        &MpcMessage::Block {
            series,
            index,
            part: Part::TripleProof { ref products, .. },
        } => {
            let plain = MpcMessage::Block {
                series,
                index,
                part: Part::Products {
                    products: products.clone(),
                },
            };
            false_products.insert((from, series, index), cluster.spoil(from, plain));
            Some(message)
        }
        // These arrive once the proof has been answered, and before it is upheld.
        &MpcMessage::Block {
            series,
            index,
            part: Part::Answers(_),
        } => {
            cluster.post(from, to, &false_products[&(from, series, index)]);
            Some(message)
        }
        _ => Some(message),
    });
    assert_eq!(accused, NOBODY);
}

#[test]
fn different_triple_proofs_to_different_peers_frame_nobody() {
    let accused = accused_after(|cluster, from, to, message| match message {
        _ if is_products(&message) => None,
        _ if is_triple_proof(&message) && (from + to) % 2 == 0 => {
            Some(cluster.spoil(from, message))
        }
        _ => Some(message),
    });
    assert!(accused.iter().all(|&accused| accused < 2));
}

#[test]
fn false_answers_are_named() {
    let accused = accused_after(|cluster, from, _, mut message| {
        if let MpcMessage::Block {
            part: Part::Answers(answers),
            ..
        } = &mut message
        {
            for (_, answer) in answers {
                answer.statement.shares[2] = answer.statement.shares[2] + Gf2p126::ONE;
                *answer = cluster.sign(from, answer.statement.clone());
            }
        }
        (!is_products(&message)).then_some(message)
    });
    assert_eq!(accused, [0, 1]);
}

/// Operators 2 and 3 pass the all-seven check, and must still prove and answer for the other three.
#[test]
fn products_shown_to_two_honest_operators_only_stop_nobody() {
    for stormy in [false, true] {
        simulate(Seven, 2, |cluster, world| async move {
            cluster.tamper(|_, from, to, message| {
                (from >= 2 || to < 2 || (to < 4 && is_products(&message))).then_some(message)
            });
            if stormy {
                cluster.storm();
            }
            cluster.start(0..7);
            (0..7).for_each(|operator| {
                cluster.operator(operator).want(
                    &bulkhead_mpc_core::Usage::of_ands(circuit_ands()),
                    shape().streams(),
                )
            });
            world.sleep(Duration::from_millis(100)).await;
            assert!(
                stormy
                    || (cluster.operator(2).ready_ands() > 0
                        && cluster.operator(4).ready_ands() == 0)
            );
            cluster.evaluate(2..7).await;
        });
    }
}

/// An answer to an honest proof with altered products would reveal the triples.
#[test]
fn a_relayed_and_altered_proof_is_never_answered() {
    simulate(Seven, 3, |cluster, _| async move {
        cluster.tamper(|cluster, from, to, message| {
            if from == 2 && to == 3 && is_triple_proof(&message) {
                let mut forged = cluster.spoil(0, message.clone());
                (3..7).for_each(|victim| cluster.post(0, victim, &forged));
                if let MpcMessage::Block {
                    part: Part::TripleProof { triple_proof, .. },
                    ..
                } = &mut forged
                {
                    Arc::make_mut(triple_proof).signer = OperatorId(2);
                }
                (3..7).for_each(|victim| cluster.post(1, victim, &forged));
            }
            Some(message)
        });
        cluster.start(2..7);
        cluster.evaluate(2..7).await;

        let (mut tags, mut answered) = (Vec::new(), Vec::new());
        for (_, _, message) in cluster.take_sent() {
            match message {
                MpcMessage::Block {
                    part: Part::TripleProof { triple_proof, .. },
                    ..
                } => tags.push(triple_proof.statement.tag()),
                MpcMessage::Block {
                    part: Part::Answers(answers),
                    ..
                } => answered.extend(answers),
                _ => {}
            }
        }
        assert!(
            !answered.is_empty()
                && answered
                    .iter()
                    .all(|(_, answer)| tags.contains(&answer.statement.claim))
        );
    });
}

#[test]
fn a_named_operator_is_not_paid_for_again() {
    simulate(Seven, 4, |cluster, _| async move {
        cluster.tamper(|cluster, from, _, message| {
            Some(if from == 0 {
                cluster.spoil(0, message)
            } else {
                message
            })
        });
        cluster.start(0..7);
        (1..7).for_each(|operator| cluster.operator(operator).blame(OperatorId(0)));
        let _cheater = cluster.evaluate([0]);
        cluster.evaluate(1..7).await;
        let answers_the_cheater = |(from, _, message): &(u8, u8, MpcMessage)| {
            *from != 0
                && matches!(message, MpcMessage::Block { part: Part::Answers(answers), .. } if answers.iter().any(|(prover, _)| prover.0 == 0))
        };
        assert!(!cluster.take_sent().iter().any(answers_the_cheater));
        assert_eq!(cluster.accused(), NOBODY);
    });
}

#[test]
fn a_named_operator_that_behaves_still_makes_up_a_quorum() {
    simulate(Seven, 5, |cluster, _| async move {
        cluster.start(0..5);
        (1..5).for_each(|operator| cluster.operator(operator).blame(OperatorId(0)));
        cluster.evaluate(0..5).await;
    });
}

#[test]
fn named_operators_get_no_vectors_while_the_others_suffice_and_still_serve_when_they_do_not() {
    for alive in [7, 5] {
        simulate(Seven, 1, |cluster, _| async move {
            cluster.start(0..alive);
            for operator in 2..alive {
                for blamed in [0, 1] {
                    cluster.operator(operator).blame(OperatorId(blamed));
                }
            }
            let _named = cluster.evaluate(0..2);
            cluster.evaluate(2..alive).await;
            let sent = cluster.take_sent();
            let got_vectors = sent
                .iter()
                .any(|(from, to, message)| *from >= 2 && *to < 2 && is_vector(message));
            assert_eq!(got_vectors, alive == 5);
        });
    }
}
