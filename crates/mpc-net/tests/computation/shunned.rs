//! Blamed operators that follow the protocol, while triples need proofs.

use crate::cluster::{Cluster, circuit_ands, shape, simulate};
use bulkhead_mpc_core::Usage;
use bulkhead_mpc_net::wire::Message;
use bulkhead_primitives::{Committee::Seven, OperatorId};
use std::{ops::Range, time::Duration};

const A_WHILE: Duration = Duration::from_secs(30);

fn want(cluster: &Cluster, operators: Range<u8>, ands: u64) {
    for operator in operators {
        cluster
            .operator(operator)
            .want(&Usage::of_ands(ands), shape().streams());
    }
}

/// Operator 0 is blamed and 6 is dead, and the others have found that out.
async fn start(cluster: &Cluster, host: &bulkhead_host::Host) {
    cluster.start(0..6);
    for operator in 0..6 {
        cluster.operator(operator).blame(OperatorId(0));
    }
    want(cluster, 0..6, circuit_ands() / 20);
    host.sleep(A_WHILE).await;
    cluster.take_sent();
}

#[test]
fn a_shunned_operator_has_no_part_in_triples_and_still_replaces_one_that_dies_at_the_close() {
    simulate(Seven, 0, |cluster, world| async move {
        start(&cluster, &world.host()).await;
        want(&cluster, 0..6, 2 * circuit_ands());
        world.host().sleep(A_WHILE).await;
        assert!(cluster.operator(1).ready_ands() >= 2 * circuit_ands());
        for (from, to, message) in cluster.take_sent() {
            assert!(!matches!(message, Message::Block { .. }) || (from != 0 && to != 0));
        }

        cluster.kill(5);
        cluster.evaluate(0..5).await;
        assert!(cluster.accused().is_empty());
    });
}

#[test]
fn a_shunned_operator_is_called_back_before_the_close_if_the_others_do_not_suffice() {
    simulate(Seven, 1, |cluster, world| async move {
        start(&cluster, &world.host()).await;
        cluster.kill(5);
        want(&cluster, 0..5, circuit_ands());
        world.host().sleep(A_WHILE).await;
        for operator in 0..5 {
            assert!(cluster.operator(operator).ready_ands() >= circuit_ands());
        }
    });
}

#[test]
fn a_shunned_operator_makes_up_a_quorum_in_a_storm() {
    simulate(Seven, 2, |cluster, world| async move {
        start(&cluster, &world.host()).await;
        cluster.kill(5);
        cluster.storm();
        cluster.evaluate(0..5).await;
    });
}
