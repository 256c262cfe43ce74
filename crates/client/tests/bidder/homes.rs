//! A bidder goes to the worker that takes its sheets, and does without it when it must.

use crate::{A_WHILE, exchange::*, gateways::stale_and_good, test, test_with};
use bulkhead_client::Fate;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{
    bidder::{Directions, Reply, ShardHome},
    incarnation::Incarnation,
    motion::{Change, Schedule},
    timing,
};
use bulkhead_simulator::Machine;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// For each operator, the worker that serves the one shard, and how many bidders it has.
async fn homes(exchange: &Exchange) -> Vec<(Machine, u64)> {
    let mut homes = Vec::new();
    for status in exchange.admin.statuses(A_WHILE).await.into_values() {
        let mut workers = status.workers.iter();
        let home = workers.find(|it| !it.shards.is_empty()).unwrap();
        let machine = exchange.world.machine(&home.address);
        homes.push((machine, home.counters.bidders));
    }
    homes
}

async fn bidders_at_home(exchange: &Exchange) -> Vec<u64> {
    exchange.world.sleep(A_WHILE).await;
    let homes = homes(exchange).await;
    homes.into_iter().map(|(_, bidders)| bidders).collect()
}

#[test]
fn a_bidder_moves_to_its_home_and_follows_when_the_shard_moves() {
    test(async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        let _shipper = exchange.client(SHIPPER).await;
        assert_eq!(bidders_at_home(&exchange).await, [2; 7]);

        // The old home stays up, so only its word can send the bidders on.
        let (old_home, _) = homes(&exchange).await.remove(0);
        exchange.world.cut(&old_home, &exchange.node(0, 0));
        exchange.world.sleep(A_WHILE).await;
        exchange.world.mend(&old_home, &exchange.node(0, 0));
        assert_eq!(bidders_at_home(&exchange).await, [2; 7]);
        assert_ne!(homes(&exchange).await[0].0.name(), old_home.name());
        assert_eq!(send(&carrier, offer(0, 100)).await, Fate::Saved);
    });
}

#[test]
fn a_bidder_that_can_reach_none_of_its_homes_bids_through_their_siblings() {
    test(async |exchange| {
        for (home, _) in homes(&exchange).await {
            exchange.world.cut(&exchange.machine(CARRIER), &home);
        }
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(bidders_at_home(&exchange).await, [0; 7]);
        // It keeps trying its homes meanwhile, and that must hold up no bid.
        for linehaul in 100..120 {
            let sent = exchange.world.now();
            assert_eq!(send(&carrier, offer(0, linehaul)).await, Fate::Saved);
            assert!(exchange.world.now().since(sent) < Duration::from_secs(1));
            exchange.world.sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(exchange.results(&carrier).await.len(), 1);
    });
}

#[test]
fn a_bidder_whose_homes_die_bids_and_gets_its_results() {
    test(async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(bidders_at_home(&exchange).await, [1; 7]);
        assert_eq!(send(&carrier, offer(0, 100)).await, Fate::Saved);
        let homes = homes(&exchange).await;
        homes[0].0.crash_silently();
        homes[1].0.kill();
        assert_eq!(send(&carrier, offer(1, 100)).await, Fate::Saved);

        // Now it needs the first two operators again.
        exchange.world.sleep(5 * A_WHILE).await;
        for operator in [2, 3] {
            for worker in [1, 2] {
                exchange.node(operator, worker).kill();
            }
        }
        assert_eq!(send(&carrier, offer(2, 100)).await, Fate::Saved);
        assert_eq!(exchange.results(&carrier).await.len(), 3);
    });
}

/// Or one starved worker would have all of its siblings' bidders dial anew, and then again to come home.
#[test]
fn a_home_does_not_send_its_bidders_away_because_a_sibling_lags() {
    let setup = Setup {
        shards: 2,
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        let warnings = Arc::new(AtomicU64::new(0));
        let counted = warnings.clone();
        let lie: Lie = Arc::new(move |_, reply| {
            counted.fetch_add(matches!(reply, Reply::CutOff).into(), Relaxed);
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        exchange.world.sleep(A_WHILE).await;
        let statuses = exchange.admin.statuses(A_WHILE).await;
        let mut workers = statuses[&OperatorId(0)].workers.iter();
        let sibling = workers.find(|it| it.counters.bidders == 0).unwrap();
        assert_eq!(sibling.shards.len(), 1);
        exchange.world.machine(&sibling.address).pause();
        // Any news of the log has a worker probe its siblings.
        let change = Change::Reschedule {
            deployment: 0,
            schedule: Schedule::BY_HAND,
        };
        exchange.admin.change(change).await.unwrap();
        for linehaul in 100..106 {
            exchange.world.sleep(timing::HEARTBEAT).await;
            assert_eq!(send(&carrier, offer(0, linehaul)).await, Fate::Saved);
        }
        assert_eq!(
            warnings.load(Relaxed),
            0,
            "the home says that it is cut off"
        );
    });
}

/// No other operator's word counts against these.
fn directions_to(address: &str) -> Reply {
    let home = ShardHome {
        address: address.into(),
        is_listed: true,
        incarnation: Incarnation::MAX,
    };
    Reply::Directions(Directions {
        shard: 0,
        homes: vec![home; 7],
    })
}

/// Operator 0 names the next of these homes in place of each calendar, which it sends once on each
/// new link. Also gives the count of those.
fn false_homes(homes: [&'static str; 2]) -> (Lie, Arc<AtomicU64>) {
    let links = Arc::new(AtomicU64::new(0));
    let counted = links.clone();
    let lie: Lie = Arc::new(move |from, reply| match (from, reply) {
        (OperatorId(0), Reply::Directions(_)) => None,
        (OperatorId(0), Reply::Calendar(_)) => {
            let turn = counted.fetch_add(1, Relaxed) as usize;
            Some(directions_to(homes[turn % 2]))
        }
        (_, reply) => Some(reply),
    });
    (lie, links)
}

#[test]
fn a_cheater_gains_few_handshakes_by_sending_a_bidder_to_and_fro() {
    test(async |exchange| {
        let (lie, links) = false_homes(["operator-0:101", "operator-0:102"]);
        // It would stay for good if it began where it is first sent.
        let machine = exchange.machine(CARRIER);
        exchange.world.cut(&machine, &exchange.node(0, 1));
        let _carrier = exchange.client_hearing(CARRIER, lie).await;
        exchange.world.sleep(A_WHILE).await;
        exchange.world.mend(&machine, &exchange.node(0, 1));
        exchange.world.sleep(A_WHILE).await;

        let moves = links.load(Relaxed) - 1;
        let allowed = 1 + A_WHILE.as_secs() / timing::BACKOFF_MAX.as_secs();
        assert!((2..=allowed).contains(&moves), "{moves}");
    });
}

#[test]
fn a_cheater_cannot_aim_a_bidder_at_an_address_that_is_not_its_gateway() {
    test(async |exchange| {
        let victim = exchange.world.machine("victim:1").boot();
        let key = operator_key(OperatorId(0));
        let mut listener = victim.listen("victim:1", &key).await.unwrap();
        let (lie, _) = false_homes(["victim:1"; 2]);
        let _carrier = exchange.client_hearing(CARRIER, lie).await;
        assert!(victim.timeout(A_WHILE, listener.accept()).await.is_none());
    });
}

/// Operator 0 has the others name the victim, and none of their files lists it.
#[test]
fn nor_through_the_others_while_the_bidder_needs_it() {
    test(async |exchange| {
        let victim = exchange.world.machine("victim:1").boot();
        let key = operator_key(OperatorId(0));
        let mut listener = victim.listen("victim:1", &key).await.unwrap();
        let lie: Lie = Arc::new(|from, mut reply| {
            if let Reply::Directions(directions) = &mut reply {
                directions.homes[0] = ShardHome {
                    address: "victim:1".into(),
                    is_listed: from.0 < 2,
                    incarnation: 9,
                };
            }
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        for (operator, worker) in (0..3).flat_map(|it| [(it, 1), (it, 2)]) {
            exchange.node(operator, worker).crash();
        }
        tokio::select! {
            biased;
            _ = send(&carrier, offer(0, 100)) => panic!("four operators have saved a bid"),
            called = victim.timeout(3 * A_WHILE, listener.accept()) => assert!(called.is_none()),
        }
    });
}

/// Operator 0's home has lost its shard without hearing of it, and its sibling goes on naming it.
#[test]
fn a_bidder_does_not_go_to_a_home_that_is_cut_off() {
    test(async |exchange| {
        let (stale, _) = stale_and_good(&exchange).await;
        let home = stale.name().to_owned();
        let lie: Lie = Arc::new(move |from, reply| match (from, reply) {
            (OperatorId(0), Reply::Directions(_)) => None,
            (_, reply) => Some(reply),
        });
        let naming: Flood = Arc::new(move |from, reply| {
            let is_welcome = from == OperatorId(0) && matches!(reply, Reply::Welcome(_));
            let advice = is_welcome.then(|| directions_to(&home));
            lie(from, reply).into_iter().chain(advice).collect()
        });
        let carrier = exchange.client_flooded(CARRIER, naming).await;
        exchange.world.sleep(A_WHILE).await;
        let moves_before = exchange.world.paths().get("cut-off-gateway-left").copied();
        // Two operators are away, so each of these needs operator 0.
        for linehaul in 100..160 {
            let sent = exchange.world.now();
            assert_eq!(send(&carrier, offer(0, linehaul)).await, Fate::Saved);
            assert!(exchange.world.now().since(sent) < timing::HEDGE);
            exchange.world.sleep(Duration::from_millis(300)).await;
        }
        let moves = exchange.world.paths().get("cut-off-gateway-left").copied();
        assert_eq!(moves, moves_before);
    });
}

/// The home becomes reachable while every welcome of operator 0's is to another party.
#[test]
fn nor_to_one_that_serves_another_party() {
    test(async |exchange| {
        let (home, _) = homes(&exchange).await.remove(0);
        let machine = exchange.machine(CARRIER);
        exchange.world.cut(&machine, &home);
        let is_foreign = Arc::new(AtomicBool::new(false));
        let flag = is_foreign.clone();
        let lie: Lie = Arc::new(move |from, mut reply| {
            if let Reply::Welcome(welcome) = &mut reply
                && from == OperatorId(0)
                && flag.load(Relaxed)
            {
                welcome.party = SHIPPER;
            }
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        exchange.world.sleep(A_WHILE).await;
        is_foreign.store(true, Relaxed);
        let moves_before = exchange.world.paths().get("moved-home").copied();
        exchange.world.mend(&machine, &home);
        exchange.world.sleep(A_WHILE).await;
        let moves = exchange.world.paths().get("moved-home").copied();
        assert_eq!(moves, moves_before);
        assert_eq!(carrier.reachable().len(), 7);

        is_foreign.store(false, Relaxed);
        assert_eq!(bidders_at_home(&exchange).await, [1; 7]);
    });
}
