//! Whole committees on a network where vectors are folded.

use crate::{
    NOBODY,
    cluster::{Cluster, DISTANT, simulate},
};
use bulkhead_mpc_core::{
    GROUP_BITS,
    folding::{self, Unfolder},
    opening::Vector,
};
use bulkhead_mpc_net::{Network, wire::MpcMessage};
use bulkhead_primitives::{
    Committee::{self, Four, Seven},
    OperatorId, Signature,
};
use std::{collections::BTreeMap, time::Duration};

/// Nobody without shares can unfold, so the tests of secrecy listen to whole vectors. This carries
/// their verdict over.
#[test]
fn what_is_sent_is_a_function_of_the_whole_vectors_with_half_their_bytes() {
    for committee in [Four, Seven] {
        let run = |network: Network| {
            simulate(committee, 1, |cluster, _| async move {
                let everyone = 0..committee.size() as u8;
                cluster.declare(network);
                cluster.start(everyone.clone());
                let result = cluster.evaluate(everyone).await;
                let mut vectors = BTreeMap::new();
                for (from, to, message) in cluster.take_sent() {
                    if let MpcMessage::Vector { name, shares, .. } = message {
                        vectors.insert((from, to, name.stream, name.index), shares.to_vec());
                    }
                }
                (result, vectors)
            })
        };
        let (whole_result, whole) = run(Network::LOCAL);
        let (folded_result, folded) = run(DISTANT);
        assert_eq!(folded_result, whole_result);

        let mut expected = whole.clone();
        for (&(from, ..), shares) in expected
            .iter_mut()
            .filter(|(_, shares)| shares.len() > GROUP_BITS / 8)
        {
            *shares = Unfolder::new(committee, OperatorId(from), shares).message();
        }
        assert!(folded == expected);
        let [whole, folded] =
            [whole, folded].map(|vectors| vectors.values().map(Vec::len).sum::<usize>());
        assert!(folded * 100 < whole * 55, "{folded} of {whole}");
    }
}

/// Who is accused once the honest operators have finished, if the first t alter their folded
/// vectors.
fn accused_after(
    committee: Committee,
    cheat: fn(&Cluster, u8, MpcMessage) -> MpcMessage,
) -> Vec<u8> {
    let cheaters = committee.faults() as u8;
    simulate(committee, 1, |cluster, world| async move {
        cluster.tamper(move |cluster, from, to, message| {
            let is_folded =
                matches!(&message, MpcMessage::Vector { shares, .. } if folding::split(shares).is_some());
            Some(if is_folded && from < cheaters && to >= cheaters {
                cheat(cluster, from, message)
            } else {
                message
            })
        });
        cluster.declare(DISTANT);
        cluster.start(0..committee.size() as u8);
        let _cheaters = cluster.evaluate(0..cheaters);
        cluster.evaluate(cheaters..committee.size() as u8).await;
        world.sleep(Duration::from_secs(1)).await;
        cluster.accused()
    })
}

fn spoil_hash(cluster: &Cluster, from: u8, message: MpcMessage) -> MpcMessage {
    let MpcMessage::Vector { name, shares, .. } = message else {
        return message;
    };
    let shares = [&[!shares[0]], &shares[1..]].concat();
    let signature = cluster.sign(from, Vector::of(name, &shares)).signature;
    MpcMessage::Vector {
        name,
        signature,
        shares: shares.into(),
    }
}

#[test]
fn wrong_folds_are_named() {
    assert_eq!(accused_after(Seven, Cluster::spoil), [0, 1]);
    assert_eq!(accused_after(Four, Cluster::spoil), [0]);
}

#[test]
fn wrong_hashes_stop_nobody_and_name_nobody() {
    for committee in [Four, Seven] {
        assert_eq!(accused_after(committee, spoil_hash), NOBODY);
    }
}

#[test]
fn a_wrong_fold_is_named_although_the_accomplice_is_of_no_use_as_a_witness() {
    let unsigned = |cluster: &Cluster, from, message| match message {
        MpcMessage::Vector { name, shares, .. } if from == 0 => MpcMessage::Vector {
            name,
            signature: Signature([0; 64]),
            shares,
        },
        _ => cluster.spoil(from, message),
    };
    let wrong_hash = |cluster: &Cluster, from, message| match from {
        0 => spoil_hash(cluster, from, message),
        _ => cluster.spoil(from, message),
    };
    assert_eq!(accused_after(Seven, unsigned), [1]);
    assert_eq!(accused_after(Seven, wrong_hash), [1]);
}

#[test]
fn storms_and_restarts_cost_only_time() {
    for seed in 0..4 {
        simulate(Seven, seed, |cluster, world| async move {
            cluster.declare(DISTANT);
            cluster.storm();
            cluster.start(0..5);
            let others = cluster.evaluate(1..5);
            let first_incarnation = cluster.evaluate([0]);
            world.sleep(Duration::from_secs(10)).await;
            drop(first_incarnation);
            cluster.start([0]);
            assert_eq!(cluster.evaluate([0]).await, others.await);
            assert_eq!(cluster.accused(), NOBODY);
        });
    }
}
