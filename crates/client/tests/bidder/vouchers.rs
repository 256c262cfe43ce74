//! An award's proof shows the price that its winner read, and can be made for good.

use crate::{
    away::{admit_a_latecomer, erase, grant, quick_to_erase, renew},
    exchange::*,
    proofs::{proves, win},
    test_with,
};
use bulkhead_client::{
    Client, Config, Ending, Fate, Focus, Order,
    proof::{Claim, Proof},
};
use bulkhead_primitives::{AuctionId, Committee, OperatorId, Outcome, Party, SecretKey, Window};
use bulkhead_protocol::{
    admin::{Request, Status},
    bidder::Reply,
    limits::Quota,
    motion::{Bidder, Change},
    voucher::PAGE_RECIPIENTS,
};
use bulkhead_simulator::{Machine, Simulation};
use serde_json::{Value as Json, json};
use std::{sync::Arc, time::Duration};

const SECOND: Duration = Duration::from_secs(1);
const FIRST_VOUCHER: &str = "journal-voucher-d0-r0-s0-0";

/// The private outputs that a proof shows, which must be those that the party reads.
async fn proved(exchange: &Exchange, client: &Client, window: Window, auction: AuctionId) -> Json {
    let published = client.results(window, &Focus::OWN).await.unwrap();
    let result = published.results.iter().find(|it| it.auction == auction);
    let Ending::Result { private, .. } = &result.unwrap().ending else {
        panic!("it was aborted")
    };
    let proof = client.prove_award(window, auction).await.unwrap();
    let shown = proves(exchange, &proof)["private"].take();
    assert_eq!(shown, json!(private), "the proof shows another result");
    shown
}

pub async fn assert_price_is_proved(exchange: &Exchange) {
    let carrier = exchange.client(CARRIER).await;
    for auction in [0, 1] {
        let private = proved(exchange, &carrier, WINDOW, auction).await;
        assert_eq!(private["price"], 500);
    }
}

pub fn workers(exchange: &Exchange, operator: OperatorId) -> [Machine; 2] {
    [1, 2].map(|number| exchange.node(operator.0, number))
}

/// The worker that has the only shard.
fn keeper(exchange: &Exchange, operator: OperatorId) -> Machine {
    let has_records = |worker: &Machine| {
        let folders = worker.image().folders;
        folders.keys().any(|it| it.starts_with("journal-record"))
    };
    let mut workers = workers(exchange, operator).into_iter();
    workers.find(has_records).unwrap()
}

/// Waits until a worker of this operator, other than `but`, serves the only shard.
pub async fn serving(exchange: &Exchange, operator: OperatorId, but: &str) {
    loop {
        exchange.world.sleep(Duration::from_millis(5)).await;
        let statuses = exchange.admin.statuses(Duration::from_millis(100)).await;
        let mut workers = statuses
            .get(&operator)
            .into_iter()
            .flat_map(|it| &it.workers);
        if workers.any(|worker| worker.serving == 1 && worker.address != but) {
            return;
        }
    }
}

#[test]
fn the_proved_price_is_the_result_also_after_the_loss_of_the_folder_and_the_seeds() {
    let setup = Setup {
        shards: 4,
        ..quick_to_erase()
    };
    test_with(setup, |exchange| async move {
        drop(win(&exchange).await);
        exchange.admin.close(WINDOW).await;
        assert_price_is_proved(&exchange).await;
        exchange.machine(CARRIER).wipe();
        erase(&exchange, 1, 1).await;
        assert_price_is_proved(&exchange).await;
    });
}

#[test]
fn so_it_is_for_an_output_from_before_the_partys_admission() {
    test_with(grant(), |exchange| async move {
        let party = admit_a_latecomer(&exchange).await;
        let auction = AUCTIONS as u32;
        let client = exchange.client(party).await;
        let granted = json!({"granted": 7});
        assert_eq!(proved(&exchange, &client, WINDOW, auction).await, granted);
        exchange.machine(party).wipe();
        erase(&exchange, 1, 1).await;
        let client = exchange.client(party).await;
        assert_eq!(proved(&exchange, &client, WINDOW, auction).await, granted);
    });
}

/// A group is cleared in shard 0, so an auction's place there is its number.
#[test]
fn so_it_is_in_a_group_with_four_shards() {
    const POOL: &str = "
        committee 7 tolerating 2;
        family Carrier;
        family Shipper;

        program pool(shipper: Shipper, miles: u16) {
            group per round;
            input offers: [u32] from Carrier {read: sender, trust: sender};
            let own = (endorse offers to {trust: all}).map(|offer| offer.value).sum();
            let total = across_group(own).sum();
            output share to shipper = declassify total +| own to {read: shipper};
        }
    ";
    let setup = Setup {
        source: POOL,
        quota: Quota {
            bids: 10,
            sheets: 10,
            ..Quota::UNLIMITED
        },
        shards: 4,
        ..Setup::default()
    };
    test_with(setup, |exchange| async move {
        let carrier = exchange.client(CARRIER).await;
        for (auction, value) in [(1, 10), (2, 200)] {
            let order = Order {
                input: 0,
                value: Some(json!(value)),
                ..offer(auction, 0)
            };
            assert_eq!(send(&carrier, order).await, Fate::Saved);
        }
        exchange.admin.close(WINDOW).await;
        let shipper = exchange.client(SHIPPER).await;
        for (auction, share) in [(0, 210), (1, 220), (2, 410)] {
            let private = proved(&exchange, &shipper, WINDOW, auction).await;
            assert_eq!(private["share"], share);
        }
    });
}

#[test]
#[should_panic(expected = "a saved posting has no proof")]
fn a_saved_posting_can_be_proved_as_a_bid_can() {
    test_with(Setup::default(), |exchange| async move {
        let shipper = exchange.client(SHIPPER).await;
        assert_eq!(post(&shipper, load(1, 100, Some(500))).await, Fate::Saved);
        crate::away::close(&exchange, 0).await;
        let proof = shipper.prove_bids(1, 0).await;
        assert!(proof.is_ok(), "a saved posting has no proof");
    });
}

/// The salt and the stream of each seed's part of the pad.
fn disclosed(proof: &Proof) -> Vec<(&[u8], &[u8])> {
    let Claim::Award { disclosure, .. } = &proof.claim else {
        panic!("it is no award")
    };
    let parts = disclosure.iter().flat_map(|it| &it.parts);
    parts
        .map(|(part, _)| (&part.salt[..], &part.stream[..]))
        .collect()
}

/// Two cheaters lack one seed, so any one part of another pad would give them that output.
#[test]
fn a_proof_has_no_part_of_any_other_pad_whatever_two_operators_say_of_the_outputs() {
    test_with(Setup::default(), |exchange| async move {
        drop(win(&exchange).await);
        exchange.admin.close(WINDOW).await;
        let lie: Lie = Arc::new(|operator, mut reply| {
            if let Reply::Voucher { excerpt, .. } = &mut reply {
                match operator.0 {
                    0 => excerpt.outputs.iter_mut().for_each(|it| it.1 += 1000),
                    // The carrier has no output in auction 2.
                    1 => excerpt.outputs.push((2, 1000)),
                    _ => {}
                }
            }
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        let shipper = exchange.client(SHIPPER).await;
        let others = [
            carrier.prove_award(WINDOW, 1).await.unwrap(),
            shipper.prove_award(WINDOW, 0).await.unwrap(),
            shipper.prove_award(WINDOW, 1).await.unwrap(),
        ];
        let secrets: Vec<_> = others.iter().flat_map(disclosed).collect();
        assert_eq!(secrets.len(), 3 * 21);

        // Each export asks the operators in an order of its own.
        for _ in 0..16 {
            let proof = carrier.prove_award(WINDOW, 0).await.unwrap();
            let file = proof.to_file().unwrap();
            for (salt, stream) in &secrets {
                assert!(!file.contains(&hex::encode(salt)) && !file.contains(&hex::encode(stream)));
            }
            let Claim::Award { result, .. } = &proof.claim else {
                panic!("it is no award")
            };
            let Outcome::Result { private, .. } = &result.proved.results[0].outcome else {
                panic!("it was aborted")
            };
            let (_, ciphertext) = private.iter().find(|(to, _)| *to == CARRIER).unwrap();
            let parts = disclosed(&proof);
            assert!(parts.iter().all(|(_, it)| it.len() == ciphertext.len()));

            let of_nothing = carrier.prove_award(WINDOW, 2).await.unwrap();
            assert!(disclosed(&of_nothing).is_empty());
        }
    });
}

#[test]
fn a_voucher_of_three_pages_is_made_by_five_and_fetched_by_the_sixth() {
    const RECIPIENTS: u32 = 2 * PAGE_RECIPIENTS as u32 + 10;
    let shipper = |number| Party { number, ..SHIPPER };
    let auctions = (0..RECIPIENTS).map(|number| vec![shipper(number).to_word(), 100]);
    let setup = Setup {
        auctions: auctions.collect(),
        ..grant()
    };
    test_with(setup, |exchange| async move {
        let last = shipper(RECIPIENTS - 1);
        let key = SecretKey::from_seed(&[77; 32]);
        let bidders = vec![Bidder {
            party: last,
            key: key.public().clone(),
            quota: Quota::UNLIMITED,
        }];
        let deployment = 0;
        let admission = Change::Admit {
            deployment,
            bidders,
        };
        exchange.admin.change(admission).await.unwrap();
        for (operator, number) in [5, 6].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
            exchange.node(operator, number).crash();
        }
        exchange.admin.close(WINDOW).await;
        let first = exchange.client(SHIPPER).await;
        assert_eq!(proved(&exchange, &first, WINDOW, 0).await["granted"], 7);

        let sixth = OperatorId(5);
        for worker in workers(&exchange, sixth) {
            exchange.restart_worker(sixth, &worker);
        }
        exchange.world.sleep(30 * SECOND).await;
        let vouchers_of_the_sixth: Flood = Arc::new(move |operator, reply| match reply {
            Reply::Voucher { .. } if operator != sixth => Vec::new(),
            reply => vec![reply],
        });
        let config = Config {
            key,
            ..exchange.config(SHIPPER)
        };
        let host = boot_lied_to(&exchange.machine(last), vec![vouchers_of_the_sixth]);
        let client = Client::start(host, config).await.unwrap();
        let private = proved(&exchange, &client, WINDOW, last.number).await;
        assert_eq!(private["granted"], 7);
    });
}

#[test]
fn a_power_cut_at_all_seven_while_a_voucher_is_made_costs_only_time() {
    // The making starts a second after the record is stored.
    for millis in [500, 1_005, 1_010, 1_015, 1_020, 1_030, 1_050] {
        test_with(Setup::default(), |mut exchange| async move {
            let carrier = win(&exchange).await;
            exchange.results(&carrier).await;
            exchange.world.sleep(Duration::from_millis(millis)).await;
            for operator in 0..7 {
                (0..3).for_each(|number| exchange.node(operator, number).crash());
            }
            exchange.restart();
            assert_price_is_proved(&exchange).await;
        });
    }
}

/// It is not the latest, which is checked at each start.
#[test]
fn a_voucher_that_is_torn_or_rots_on_every_disk_in_turn_is_not_lost() {
    let simulation = Simulation::new(1).time_limit(1_800 * SECOND);
    simulation.run(|world| async move {
        let exchange = Exchange::set_up(world, quick_to_erase()).await;
        drop(win(&exchange).await);
        erase(&exchange, 1, 0).await;
        for operator in Committee::Seven.operators() {
            let worker = keeper(&exchange, operator);
            if operator.0 % 2 == 0 {
                assert!(worker.flip_a_bit("voucher-d0-r0-", &mut exchange.world.rng()));
            } else {
                worker.shut_down();
                let mut image = worker.image();
                let files = image.folders.get_mut(FIRST_VOUCHER).unwrap();
                files.values_mut().for_each(Vec::clear);
                worker.restore(&image);
            }
            exchange.restart_worker(operator, &worker);
            exchange.world.sleep(90 * SECOND).await;
            let found = exchange.world.paths().get("voucher-damaged").copied();
            assert_eq!(found, Some(u64::from(operator.0) + 1));
        }
        assert_price_is_proved(&exchange).await;
    });
}

#[test]
fn a_worker_on_an_empty_disk_serves_only_once_it_has_every_voucher() {
    const ROUNDS: u64 = 3;
    test_with(quick_to_erase(), |exchange| async move {
        drop(win(&exchange).await);
        erase(&exchange, 1, 0).await;
        for operator in Committee::Seven.operators() {
            // Its vouchers then take longer than its control node does to hear that it serves.
            for worker in workers(&exchange, operator) {
                worker.set_sync_delay(Duration::from_millis(100));
            }
            exchange.replace_worker_disks(operator);
            serving(&exchange, operator, "").await;
            let folders = keeper(&exchange, operator).image().folders;
            for round in 0..ROUNDS {
                let has_it = folders.contains_key(&format!("journal-voucher-d0-r{round}-s0-0"));
                assert!(
                    has_it,
                    "a worker served without the voucher of round {round}"
                );
            }
        }
        assert_price_is_proved(&exchange).await;
    });
}

/// Six operators lack the voucher, as they would if all seven had moved the shard at once.
#[test]
fn a_voucher_that_only_an_old_owner_has_is_handed_over_and_reaches_the_others() {
    test_with(quick_to_erase(), |exchange| async move {
        drop(win(&exchange).await);
        erase(&exchange, 1, 0).await;
        let mover = OperatorId(0);
        let old = keeper(&exchange, mover);
        let peers = Committee::Seven.peers(mover);
        let peers: Vec<_> = peers.map(|it| (it, keeper(&exchange, it))).collect();
        for (_, worker) in &peers {
            exchange.world.cut(&old, worker);
            assert!(worker.rot("voucher-d0-r0-s0-0"));
        }
        while exchange.world.paths().get("voucher-damaged") < Some(&6) {
            exchange.world.sleep(SECOND).await;
        }
        exchange.world.sleep(5 * SECOND).await;
        // A voucher that nobody gives keeps no worker from serving.
        for (peer, _) in &peers {
            serving(&exchange, *peer, "").await;
        }

        let drain = Request::Drain {
            worker: old.name().into(),
            drain: true,
        };
        exchange.admin.survey(&drain, 7, 5 * SECOND).await;
        serving(&exchange, mover, old.name()).await;
        exchange.world.sleep(15 * SECOND).await;
        old.wipe();
        exchange.world.sleep(60 * SECOND).await;
        for worker in workers(&exchange, mover) {
            worker.crash();
        }
        assert_price_is_proved(&exchange).await;
    });
}

/// Retires the rule under old seeds. Its last window is stored, and then no worker reaches another.
/// Gives the pairs that are cut.
async fn strand_the_last_voucher(exchange: &Exchange) -> Vec<(Machine, Machine)> {
    let admin = &exchange.admin;
    renew(exchange, 1).await;
    admin
        .change(Change::Retire { deployment: 0 })
        .await
        .unwrap();
    let listing = vec![vec![SHIPPER.to_word(), 100]];
    admin.list(0, 1, 0, listing).await.unwrap();
    admin.close(WINDOW).await;
    exchange.world.sleep(10 * SECOND).await;
    admin.close(LAST).await;
    let is_published = |it: &Status| (it.deployments[0].published == Some(LAST)).then_some(());
    admin.until(7, is_published).await;
    exchange.world.sleep(SECOND / 2).await;

    let mut pairs = Vec::new();
    for operator in Committee::Seven.operators() {
        let from = keeper(exchange, operator);
        let folders = from.image().folders;
        assert!(folders.contains_key("journal-record-d0-r1-s0-0"));
        assert!(!folders.contains_key("journal-voucher-d0-r1-s0-0"));
        for to in Committee::Seven
            .peers(operator)
            .flat_map(|it| workers(exchange, it))
        {
            exchange.world.cut(&from, &to);
            exchange.world.cut(&to, &from);
            pairs.push((from.clone(), to));
        }
    }
    pairs
}

const LAST: Window = Window { round: 1, ..WINDOW };

async fn until_seeds_are(exchange: &Exchange, epochs: &[u32]) {
    let has_them = |status: &Status| (status.seeds == epochs).then_some(());
    exchange.admin.until(7, has_them).await;
}

#[test]
fn seeds_are_erased_only_after_their_vouchers_are_made() {
    test_with(grant(), |exchange| async move {
        let pairs = strand_the_last_voucher(&exchange).await;
        exchange.world.sleep(120 * SECOND).await;
        assert_eq!(exchange.world.paths().get("seeds-erased"), None);
        for (one, other) in pairs {
            exchange.world.mend(&one, &other);
            exchange.world.mend(&other, &one);
        }
        until_seeds_are(&exchange, &[1]).await;
        let shipper = exchange.client(SHIPPER).await;
        assert_eq!(proved(&exchange, &shipper, LAST, 0).await["granted"], 7);
    });
}

#[test]
fn but_a_voucher_that_cannot_be_made_does_not_keep_them_for_good() {
    let simulation = Simulation::new(1).time_limit(900 * SECOND);
    simulation.run(|world| async move {
        let exchange = Exchange::set_up(world, grant()).await;
        strand_the_last_voucher(&exchange).await;
        until_seeds_are(&exchange, &[1]).await;
        let folders = keeper(&exchange, OperatorId(0)).image().folders;
        assert!(!folders.contains_key("journal-voucher-d0-r1-s0-0"));
    });
}
