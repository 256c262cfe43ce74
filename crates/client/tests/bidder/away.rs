//! A bidder that is away while the operators renew their seeds and erase the old ones.

use crate::{exchange::*, set_reserves, test, test_with, won};
use bulkhead_client::{Client, Ending, Fate, Focus, Order};
use bulkhead_primitives::{Committee, Party, SeedEpoch, Window};
use bulkhead_protocol::{
    admin::{Phase, Request, Status},
    bidder::Reply,
    ledger::REMEMBERED_ROUNDS,
    limits::Quota,
    motion::{Bidder, Change},
    operator::Policy,
};
use bulkhead_simulator::Simulation;
use parking_lot::Mutex;
use serde_json::json;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

pub fn quick_to_erase() -> Setup {
    Setup {
        policy: Policy {
            old_seeds_s: 1,
            ..Policy::default()
        },
        ..Setup::default()
    }
}

/// The two rounds that are open keep their epoch. The next one has the new seeds.
pub async fn renew(exchange: &Exchange, epoch: SeedEpoch) {
    exchange
        .admin
        .survey(&Request::Renew { epoch }, 7, Duration::from_secs(5))
        .await;
    exchange
        .admin
        .until(7, |status| (status.epoch == epoch).then_some(()))
        .await;
}

pub async fn close(exchange: &Exchange, round: u64) {
    let window = Window { round, ..WINDOW };
    exchange.admin.close(window).await;
    exchange
        .admin
        .until(7, |status| {
            (status.deployments[0].published >= Some(window)).then_some(())
        })
        .await;
}

/// Renews the seeds, and closes rounds from this one on until no operator has any but the new ones.
pub async fn erase(exchange: &Exchange, new_epoch: SeedEpoch, first_open_round: u64) {
    renew(exchange, new_epoch).await;
    for round in first_open_round..first_open_round + 3 {
        close(exchange, round).await;
    }
    exchange
        .admin
        .until(7, |status| (status.seeds == [new_epoch]).then_some(()))
        .await;
    // The workers hear of it a moment after their control nodes.
    exchange.world.sleep(Duration::from_secs(1)).await;
}

#[test]
fn a_winner_that_is_away_until_the_seeds_are_erased_still_reads_its_award() {
    test_with(quick_to_erase(), |exchange| async move {
        set_reserves(&exchange, 500).await;
        let before = exchange.client(CARRIER).await;
        assert_eq!(send(&before, offer(0, 400)).await, Fate::Saved);
        exchange.machine(CARRIER).crash();
        drop(before);

        erase(&exchange, 1, 0).await;
        assert_eq!(
            exchange.results(&exchange.client(CARRIER).await).await,
            [(0, won(500))]
        );
    });
}

#[test]
fn a_winner_that_has_lost_its_folder_too_still_reads_its_award() {
    test_with(quick_to_erase(), |exchange| async move {
        set_reserves(&exchange, 500).await;
        let before = exchange.client(CARRIER).await;
        assert_eq!(send(&before, offer(0, 400)).await, Fate::Saved);
        exchange.machine(CARRIER).wipe();
        drop(before);

        erase(&exchange, 1, 0).await;
        assert_eq!(
            exchange.results(&exchange.client(CARRIER).await).await,
            [(0, won(500))]
        );
    });
}

const GRANT: &str = "
    committee 7 tolerating 2;
    family Carrier;
    family Shipper;

    program grant(shipper: Shipper, miles: u16) {
        input offers: [u32] from Carrier {read: sender, trust: sender};
        let best = (endorse offers to {trust: all}).map(|offer| offer.value).sum();
        output distance to all = miles;
        output granted to shipper = declassify best +| 7 to {read: shipper};
    }
";

const LATECOMER: Party = Party {
    number: 1,
    ..SHIPPER
};

async fn list_an_auction_of(exchange: &Exchange, party: Party) {
    let auctions = vec![vec![party.to_word(), 100]];
    exchange
        .admin
        .list(0, 0, AUCTIONS as u32, auctions)
        .await
        .unwrap();
}

async fn admit(exchange: &Exchange, party: Party) {
    let bidders = vec![Bidder {
        party,
        key: party_key(party).public().clone(),
        quota: Quota::UNLIMITED,
    }];
    let admission = Change::Admit {
        deployment: 0,
        bidders,
    };
    exchange.admin.change(admission).await.unwrap();
}

/// Closes a round that has an output for a party, and only then admits that party.
pub async fn admit_a_latecomer(exchange: &Exchange) -> Party {
    list_an_auction_of(exchange, LATECOMER).await;
    close(exchange, 0).await;
    admit(exchange, LATECOMER).await;
    LATECOMER
}

async fn assert_reads_its_grant(exchange: &Exchange, party: Party) {
    assert_grant_is_read(&exchange.client(party).await).await;
}

async fn assert_grant_is_read(client: &Client) {
    let published = client.results(WINDOW, &Focus::OWN).await.unwrap();
    let Ending::Result { private, .. } = &published.results[0].ending else {
        panic!("it was aborted")
    };
    assert_eq!(json!(private), json!({"granted": 7}));
}

pub fn grant() -> Setup {
    Setup {
        source: GRANT,
        ..quick_to_erase()
    }
}

#[test]
fn an_output_from_before_a_partys_admission_is_read_at_once() {
    test_with(grant(), |exchange| async move {
        assert_reads_its_grant(&exchange, admit_a_latecomer(&exchange).await).await;
    });
}

/// Workers that compute a window again know of admissions that the others did not know of.
#[test]
fn an_admission_while_a_window_is_computed_does_not_change_its_pads() {
    test_with(grant(), |mut exchange| async move {
        list_an_auction_of(&exchange, LATECOMER).await;
        let is_worker = |name: &str| name.ends_with(":101") || name.ends_with(":102");
        let slow_between_workers =
            move |from: &str, to: &str| match is_worker(from) && is_worker(to) {
                true => Duration::from_secs(2),
                false => Duration::ZERO,
            };
        exchange.world.set_distances(slow_between_workers);
        exchange.admin.close(WINDOW).await;
        let is_agreed = |status: &Status| (status.deployments[0].open > WINDOW).then_some(());
        exchange.admin.until(7, is_agreed).await;
        admit(&exchange, LATECOMER).await;
        let published = |status: &Status| Some(status.deployments[0].published);
        assert_eq!(exchange.admin.until(7, published).await, None);

        exchange.restart();
        exchange.world.set_distances(|_, _| Duration::ZERO);
        assert_reads_its_grant(&exchange, LATECOMER).await;
    });
}

#[test]
fn a_party_that_is_admitted_as_the_window_closes_reads_its_output() {
    for delay_ms in [0, 10, 20, 40, 80, 160] {
        test_with(grant(), move |exchange| async move {
            list_an_auction_of(&exchange, LATECOMER).await;
            let closing = async {
                exchange.world.sleep(Duration::from_millis(delay_ms)).await;
                exchange.admin.close(WINDOW).await;
            };
            futures::join!(admit(&exchange, LATECOMER), closing);
            assert_reads_its_grant(&exchange, LATECOMER).await;
        });
    }
}

/// Finding 122.
#[test]
fn a_party_reads_an_output_from_before_its_admission_after_the_erasure() {
    test_with(grant(), |exchange| async move {
        let party = admit_a_latecomer(&exchange).await;
        erase(&exchange, 1, 1).await;
        assert_reads_its_grant(&exchange, party).await;
    });
}

#[test]
fn also_if_it_is_admitted_only_after_two_erasures_and_the_loss_of_every_control_disk() {
    test_with(grant(), |exchange| async move {
        list_an_auction_of(&exchange, LATECOMER).await;
        erase(&exchange, 1, 0).await;
        for operator in Committee::Seven.operators() {
            exchange.node(operator.0, 0).wipe();
            exchange.restart_operator(operator);
            exchange.world.sleep(Duration::from_secs(10)).await;
            let is_back = |status: &Status| {
                (status.phase == Phase::Ready && status.seeds == [1]).then_some(())
            };
            exchange.admin.until(7, is_back).await;
        }
        erase(&exchange, 2, 3).await;
        admit(&exchange, LATECOMER).await;
        assert_reads_its_grant(&exchange, LATECOMER).await;
    });
}

/// Each key then has to come from three holders, of whom two may have taken no part in a ceremony.
#[test]
fn also_from_operators_that_were_away_for_two_renewals() {
    // Five renew the seeds only after they have waited ten minutes for the others.
    let simulation = Simulation::new(1).time_limit(Duration::from_secs(1_800));
    simulation.run(|world| async move {
        let mut exchange = Exchange::set_up(world, grant()).await;
        let party = admit_a_latecomer(&exchange).await;
        for (operator, number) in [0, 1].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n))) {
            exchange.node(operator, number).kill();
        }
        exchange.node(0, 0).wipe();
        let admin = &exchange.admin;
        for epoch in [1, 2] {
            let renew = Request::Renew { epoch };
            admin.survey(&renew, 5, Duration::from_secs(5)).await;
            admin
                .until(5, |status| (status.epoch == epoch).then_some(()))
                .await;
        }
        exchange.restart();
        exchange
            .admin
            .until(7, |status| (status.phase == Phase::Ready).then_some(()))
            .await;
        erase(&exchange, 3, 1).await;
        let without_two: Lie = Arc::new(|operator, reply| (operator.0 < 5).then_some(reply));
        assert_grant_is_read(&exchange.client_hearing(party, without_two).await).await;
    });
}

#[test]
fn two_liars_that_answer_first_do_not_spoil_such_an_output() {
    test_with(grant(), |exchange| async move {
        let party = admit_a_latecomer(&exchange).await;
        let lies = Mutex::new(BTreeSet::new());
        let lie: Lie = Arc::new(move |operator, reply| {
            let Reply::EarlyOutputKeys { epoch, keys } = &reply else {
                return Some(reply);
            };
            let mut lies = lies.lock();
            if operator.0 >= 2 {
                return (lies.len() == 2).then_some(reply);
            }
            lies.insert(operator);
            // The first byte counts the keys.
            let mut keys = keys.to_vec();
            keys[1..].fill(1);
            Some(Reply::EarlyOutputKeys {
                epoch: *epoch,
                keys: keys.into(),
            })
        });
        assert_grant_is_read(&exchange.client_hearing(party, lie).await).await;
    });
}

/// It has lost its folder, so only the operators can tell it which epoch's keys open its award.
#[test]
fn a_winner_that_is_away_until_the_ledger_has_forgotten_its_round_still_reads_its_award() {
    test(|exchange| async move {
        set_reserves(&exchange, 500).await;
        let before = exchange.client(CARRIER).await;
        assert_eq!(send(&before, offer(0, 400)).await, Fate::Saved);
        exchange.machine(CARRIER).wipe();
        drop(before);

        for round in 0..REMEMBERED_ROUNDS + 3 {
            close(&exchange, round).await;
        }
        let after = exchange.client(CARRIER).await;
        let reading = exchange
            .world
            .host()
            .timeout(Duration::from_secs(60), exchange.results(&after))
            .await;
        assert_eq!(reading, Some(vec![(0, won(500))]));
    });
}

#[test]
fn public_results_wait_for_no_keys() {
    test(|exchange| async move {
        let no_keys: Lie = Arc::new(|_, reply| match reply {
            Reply::PadKeys { .. } | Reply::SeedCommitments { .. } => None,
            reply => Some(reply),
        });
        let shipper = exchange.client_hearing(SHIPPER, no_keys).await;
        let results = exchange.results(&shipper).await;
        assert_eq!(results[0], (0, json!([{"winner": null}, null])));
    });
}

/// Every round pays a growing royalty to the latest winner, also when nobody bids.
const ROYALTY: &str = "
    committee 7 tolerating 2;
    family Carrier;
    family Shipper;

    program royalty(shipper: Shipper, miles: u16) {
        state per shipper;
        state holder: party? {read: all, trust: all} = None;
        state royalty: u32 {read: nobody, trust: all} = 0;
        input offers: [u32] from Carrier {read: sender, trust: sender};

        let best = (endorse offers to {trust: all}).max_by(|offer| offer.value);
        let bidder = declassify best.map(|best| best.sender) to {read: all};
        royalty +|= best.map(|best| best.value).or(1);
        if bidder.is_some() {
            holder = bidder;
        }
        if let Some(owner) = holder {
            output paid to owner = declassify royalty to {read: owner};
        }
    }
";

#[test]
fn a_bid_that_pays_out_in_an_epoch_that_its_bidder_never_saw_is_still_read() {
    let auctions = vec![vec![SHIPPER.to_word(), 100]];
    let setup = Setup {
        source: ROYALTY,
        auctions: auctions.clone(),
        ..quick_to_erase()
    };
    test_with(setup, |exchange| async move {
        let before = exchange.client(CARRIER).await;
        assert_eq!(
            send(
                &before,
                Order {
                    input: 0,
                    value: Some(json!(700)),
                    ..offer(0, 0)
                }
            )
            .await,
            Fate::Saved
        );
        exchange.machine(CARRIER).crash();
        drop(before);

        exchange.admin.list(0, 2, 0, auctions).await.unwrap();
        erase(&exchange, 1, 0).await;
        erase(&exchange, 2, 3).await;

        let after = exchange.client(CARRIER).await;
        let published = after
            .results(Window { round: 2, ..WINDOW }, &Focus::OWN)
            .await
            .unwrap();
        let Ending::Result { private, .. } = &published.results[0].ending else {
            panic!("it was aborted")
        };
        assert_eq!(json!(private), json!({"paid": 701}));
    });
}

#[test]
fn a_bid_for_a_round_that_the_operators_have_forgotten_is_told_that_it_has_closed() {
    test(|exchange| async move {
        for round in 0..REMEMBERED_ROUNDS + 2 {
            close(&exchange, round).await;
        }
        let carrier = exchange.client(CARRIER).await;
        let rejection = carrier
            .submit(WINDOW, vec![offer(0, 400)])
            .await
            .err()
            .unwrap();
        assert_eq!(
            rejection.to_string(),
            "order 0: round 0 has closed for this input"
        );
    });
}
