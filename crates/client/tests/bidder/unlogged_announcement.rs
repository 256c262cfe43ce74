//! Two cheaters have an announcement of operator 0's that never reached the log. The lab's tests of
//! the same name show how that comes about, and what it does to receipts.

use crate::{A_WHILE, exchange::*, test};
use bulkhead_client::Fate;
use bulkhead_primitives::{OperatorId, Signed};
use bulkhead_protocol::{
    bidder::Reply,
    incarnation::{NewIncarnation, Scope},
    versions::Reserved,
};
use bulkhead_simulator::LinkConditions;
use std::{sync::Arc, time::Duration};

const CHEATERS: [OperatorId; 2] = [OperatorId(5), OperatorId(6)];

/// The cheaters answer first. They show it in the answers that `choose` picks, beside announcements
/// that void those answers too.
fn assert_a_bid_is_saved(choose: fn(&mut Reply) -> Option<&mut Reserved>) {
    test(|exchange| async move {
        let roster = exchange.client(SHIPPER).await.roster().clone();
        let announce = |(signer, incarnation)| {
            let announcement = NewIncarnation {
                scope: Scope::of(WINDOW.shard(0)),
                incarnation,
                nonce: [0; 16],
                folder: None,
            };
            Signed::new(announcement, &roster, signer, &operator_key(signer))
        };
        let seen = [
            (OperatorId(0), 1),
            (CHEATERS[0], u32::MAX),
            (CHEATERS[1], u32::MAX),
        ]
        .map(announce);
        let far = LinkConditions {
            delay: Duration::from_millis(20)..Duration::from_millis(21),
            ..LinkConditions::CALM
        };
        for operator in 0..5 {
            for worker in [1, 2] {
                let machine = exchange.node(operator, worker);
                machine.set_weather(Some(far.clone()));
            }
        }
        let lie = move |operator, mut reply| {
            if CHEATERS.contains(&operator)
                && let Some(answer) = choose(&mut reply)
            {
                answer.seen = seen.to_vec();
            }
            Some(reply)
        };
        let carrier = exchange.client_hearing(CARRIER, Arc::new(lie)).await;
        let bidding = send(&carrier, offer(0, 400));
        let fate = exchange.world.host().timeout(A_WHILE, bidding).await;
        assert_eq!(fate, Some(Fate::Saved), "no bid gets through");
    });
}

#[test]
fn they_cannot_void_its_grants_for_good() {
    assert_a_bid_is_saved(|reply| match reply {
        Reply::Reserved(answer) => Some(answer),
        _ => None,
    });
}

#[test]
fn nor_its_confirmations() {
    assert_a_bid_is_saved(|reply| match reply {
        Reply::LastGrant { answer, .. } => Some(answer),
        _ => None,
    });
}
