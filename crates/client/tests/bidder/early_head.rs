//! Each operator sends its results under its own signature, and the bidder gathers five.

use crate::{A_WHILE, abort_under_another_head, exchange::*, forge, set_reserves, test, won};
use bulkhead_client::{Client, Fate, Focus, Published};
use bulkhead_primitives::{OperatorId, Signed, Time};
use bulkhead_protocol::{admin::Phase, bidder::Reply};
use bulkhead_simulator::LinkConditions;
use parking_lot::Mutex;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

/// A carrier that has won auction 0 once the window closes.
async fn winner(exchange: &Exchange, lie: Lie) -> Client {
    set_reserves(exchange, 500).await;
    let carrier = exchange.client_hearing(CARRIER, lie).await;
    assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
    carrier
}

/// Asks for the results before the close, as a bidder should.
async fn watch_and_close(exchange: &Exchange, client: &Client) -> Published {
    let closing = async {
        exchange.world.sleep(A_WHILE).await;
        exchange.admin.close(WINDOW).await;
    };
    let watching = client.results(WINDOW, &Focus::OWN);
    tokio::select! {
        biased;
        published = watching => published.unwrap(),
        never = async { closing.await; std::future::pending().await } => never,
    }
}

/// How many signatures come with a reply about results.
fn signatures(reply: &Reply) -> Option<usize> {
    match reply {
        Reply::Results(answer) => Some(answer.head.signatures.len()),
        Reply::Extracts(answer) => Some(answer.head.signatures.len()),
        Reply::Certified(head) => Some(head.signatures.len()),
        _ => None,
    }
}

fn no_certificates() -> Lie {
    Arc::new(|_, reply| (signatures(&reply) <= Some(1)).then_some(reply))
}

/// Slows the links between control nodes, and with them those to their own workers.
fn slow_control_nodes(exchange: &Exchange) {
    let delay = Duration::from_millis(30)..Duration::from_millis(31);
    for operator in 0..7 {
        exchange.node(operator, 0).set_weather(Some(LinkConditions {
            delay: delay.clone(),
            ..LinkConditions::CALM
        }));
    }
}

#[test]
fn a_bidder_needs_no_certificate_from_the_operators_though_two_are_dead() {
    test(|exchange| async move {
        for number in 0..3 {
            exchange.node(1, number).crash();
            exchange.node(4, number).crash();
        }
        slow_control_nodes(&exchange);
        let carrier = winner(&exchange, no_certificates()).await;
        let published = watch_and_close(&exchange, &carrier).await;
        assert!(published.head.verify(carrier.roster()));
        assert_eq!(published.results.len(), 1);
    });
}

#[test]
fn four_signatures_open_nothing_and_the_bidder_goes_on_asking_their_signers() {
    test(|exchange| async move {
        let is_deaf = Arc::new(Mutex::new(true));
        let deaf = is_deaf.clone();
        let lie: Lie = Arc::new(move |operator, reply| match signatures(&reply) {
            Some(_) if operator.0 >= 4 => None,
            Some(2..) if *deaf.lock() => None,
            _ => Some(reply),
        });
        slow_control_nodes(&exchange);
        let carrier = winner(&exchange, lie).await;
        let recovering = async {
            exchange
                .admin
                .until(7, |status| status.deployments[0].published)
                .await;
            exchange.world.sleep(A_WHILE).await;
            *is_deaf.lock() = false;
        };
        let reading = async {
            watch_and_close(&exchange, &carrier).await;
            assert!(!*is_deaf.lock(), "believed four signatures");
        };
        futures::join!(recovering, reading);
    });
}

#[test]
fn a_bidder_that_hears_only_three_operators_is_sent_the_certificate_unasked() {
    hear_only_three(by_proofs);
}

/// It cannot tell the four that are silent from slow ones, and proofs are dear.
#[test]
#[should_panic(expected = "it waited for a timer")]
fn nor_does_it_wait_for_a_timer_if_it_has_asked_for_extracts() {
    hear_only_three(|lie| lie);
}

fn hear_only_three(path: fn(Lie) -> Lie) {
    test(|exchange| async move {
        let world = exchange.world.clone();
        let first_answer = Arc::new(OnceLock::<Time>::new());
        let first = first_answer.clone();
        let lie: Lie = Arc::new(move |operator, reply| {
            if signatures(&reply).is_some() {
                first.get_or_init(|| world.now());
                if operator.0 >= 3 {
                    return None;
                }
            }
            Some(reply)
        });
        slow_control_nodes(&exchange);
        let carrier = winner(&exchange, path(lie)).await;
        watch_and_close(&exchange, &carrier).await;
        // Asking again would take at least 187 ms.
        let waited = exchange.world.now().since(*first_answer.get().unwrap());
        assert!(
            waited < Duration::from_millis(100),
            "it waited for a timer: {waited:?}"
        );
    });
}

#[test]
fn two_operators_that_sign_another_head_first_are_neither_believed_nor_a_fork() {
    test(|exchange| async move {
        let roster = Arc::new(OnceLock::new());
        let known_roster = roster.clone();
        let forgeries = Arc::new(Mutex::new(0));
        let counted = forgeries.clone();
        let lie: Lie = Arc::new(move |operator: OperatorId, mut reply| {
            if operator.0 >= 2 {
                return (signatures(&reply).is_none() || *counted.lock() >= 2).then_some(reply);
            }
            let Reply::Results(answer) = &mut reply else {
                return signatures(&reply).is_none().then_some(reply);
            };
            let roster = known_roster.get()?;
            forge(answer, |signed, excerpt| {
                let mut head = signed.statement.clone();
                abort_under_another_head(&mut head, excerpt);
                *signed = Signed::new(head, roster, operator, &operator_key(operator)).into();
            });
            *counted.lock() += 1;
            Some(reply)
        });
        let carrier = winner(&exchange, by_proofs(lie)).await;
        roster.get_or_init(|| carrier.roster().clone());
        assert_eq!(exchange.results(&carrier).await, [(0, won(500))]);
        assert!(*forgeries.lock() >= 2);
    });
}

#[test]
fn a_result_that_no_operator_had_published_comes_back_the_same_after_a_power_cut_and_two_wiped_disks()
 {
    test(|mut exchange| async move {
        slow_control_nodes(&exchange);
        // The power is cut in the millisecond after the control nodes get their five signatures,
        // while they flush.
        for operator in 0..7 {
            exchange
                .node(operator, 0)
                .set_flush_time_max(Duration::from_secs(1));
        }
        let carrier = winner(&exchange, no_certificates()).await;
        let before = watch_and_close(&exchange, &carrier).await;
        for operator in 0..7 {
            for number in 0..3 {
                exchange.node(operator, number).crash();
            }
            exchange
                .node(operator, 0)
                .set_flush_time_max(Duration::from_millis(1));
        }
        for (signer, _) in &before.head.signatures[..2] {
            for number in 0..3 {
                exchange.node(signer.0, number).wipe();
            }
        }
        exchange.restart();
        exchange
            .admin
            .until(7, |status| (status.phase == Phase::Ready).then_some(()))
            .await;

        let after = exchange
            .client(CARRIER)
            .await
            .results(WINDOW, &Focus::OWN)
            .await
            .unwrap();
        assert_eq!(after.head.statement, before.head.statement);
        assert!(after.results == before.results);
    });
}
