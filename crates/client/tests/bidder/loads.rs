//! A load's life, as its poster's devices and its carrier see it.

use crate::{A_WHILE, away::close, exchange::*, test, test_with};
use bulkhead_client::{
    Client, Error, Fate, Focus, Post, PostOptions,
    proof::{Claim, Unproven, verify_file},
};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    bidder::{Interest, Reply},
    ledger::REMEMBERED_ROUNDS,
    limits::Quota,
    load::{Ending, Reference, RowRefusal, Run, Win},
    motion::Change,
};
use serde_json::{Value as Json, json};
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

const AWARDED: Ending = Ending::Awarded(Some(CARRIER));

fn order_number() -> Reference {
    Reference::new("PO-4711").unwrap()
}

/// It runs in every round up to the 99th.
fn lasting(reserve: u32) -> Post {
    let mut post = load(0, 100, Some(reserve));
    post.reference = order_number();
    post.load.as_mut().unwrap().last_round = Some(99);
    post
}

async fn save(client: &Client, seen: u64, posts: Vec<Post>) -> Window {
    let options = PostOptions { seen, name: None };
    let outcomes = client.post_and_save(posts, options).await.unwrap();
    assert!(outcomes.iter().all(|it| *it == outcomes[0]));
    outcomes[0].unwrap()
}

/// Offers this in the round's first auction, and closes the round. Gives what the carrier is paid.
async fn offer_and_close(exchange: &Exchange, carrier: &Client, round: u64, price: u32) -> Json {
    let window = Window { round, ..WINDOW };
    carrier.await_listing(round).await;
    let mut tickets = carrier.submit(window, vec![offer(0, price)]).await.unwrap();
    assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
    close(exchange, round).await;
    let published = carrier.results(window, &Focus::OWN).await.unwrap();
    let bulkhead_client::Ending::Result { private, .. } = &published.results[0].ending else {
        panic!("the auction was aborted");
    };
    json!(private)["price"].clone()
}

async fn other_device(exchange: &Exchange, name: &str, lie: Flood) -> Client {
    let machine = exchange.world.machine(name);
    exchange.client_on(&machine, SHIPPER, lie).await
}

fn honest() -> Flood {
    Arc::new(|_, reply| vec![reply])
}

fn only_loads() -> Setup {
    Setup {
        auctions: Vec::new(),
        ..Setup::default()
    }
}

#[test]
fn a_load_runs_in_round_after_round_with_its_poster_gone_until_it_is_awarded() {
    test_with(only_loads(), async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        save(&shipper, 0, vec![lasting(500)]).await;
        exchange.machine(SHIPPER).wipe();
        close(&exchange, 0).await;

        let carrier = exchange.client(CARRIER).await;
        for (round, price, paid) in [
            (1, 600, json!(null)),
            (2, 501, json!(null)),
            (3, 400, json!(500)),
        ] {
            assert_eq!(
                offer_and_close(&exchange, &carrier, round, price).await,
                paid
            );
            assert_eq!(carrier.load_of(round, 0), Some(1));
        }
        carrier.await_listing(4).await;
        assert!(carrier.auctions(4, Interest::All).await.is_empty());

        let won = carrier.loads_since(0, 4).await.unwrap();
        let run = Run {
            round: 3,
            auction: 0,
        };
        assert_eq!(
            (&won.news[0].wins[..], won.unchained),
            (&[Win { load: 1, run }][..], None)
        );
        // The reference is its poster's alone.
        assert_eq!(won.news[0].ends, []);
        let shipper = exchange.client(SHIPPER).await;
        assert_eq!(ends(&shipper, 4).await, [("PO-4711".into(), AWARDED)]);
    });
}

#[test]
fn a_device_that_has_missed_an_award_cannot_post_the_load_again_and_one_that_has_seen_it_can() {
    test(async |exchange| {
        let office = exchange.client(SHIPPER).await;
        let carrier = exchange.client(CARRIER).await;
        save(&office, 0, vec![lasting(500)]).await;
        close(&exchange, 0).await;
        let phone = other_device(&exchange, "phone", honest()).await;
        let before = phone.loads_since(0, 1).await.unwrap();
        assert_eq!(before.began[0].load.reference, order_number());

        // Its change is saved while the load is being won.
        save(&phone, before.round, vec![lasting(900)]).await;
        assert_eq!(
            offer_and_close(&exchange, &carrier, 1, 400).await,
            json!(500)
        );
        let after = phone.loads_since(before.round, 2).await.unwrap();
        let endings = Vec::from_iter(after.news[0].ends.iter().map(|end| end.ending));
        assert_eq!(endings, [AWARDED, Ending::Refused(RowRefusal::Stale)]);
        assert!(carrier.auctions(2, Interest::All).await.is_empty());

        // The truck has fallen off.
        save(&phone, after.round, vec![lasting(700)]).await;
        close(&exchange, 2).await;
        assert_eq!(
            offer_and_close(&exchange, &carrier, 3, 400).await,
            json!(700)
        );
        assert_eq!(carrier.load_of(3, 0), Some(3));
    });
}

#[test]
fn a_change_from_another_device_replaces_the_load_with_its_terms() {
    test(async |exchange| {
        let office = exchange.client(SHIPPER).await;
        save(&office, 0, vec![lasting(900)]).await;
        close(&exchange, 0).await;
        let phone = other_device(&exchange, "phone", honest()).await;
        phone.await_listing(1).await;
        save(&phone, 0, vec![lasting(450)]).await;
        close(&exchange, 1).await;
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(
            offer_and_close(&exchange, &carrier, 2, 500).await,
            json!(null)
        );
        assert_eq!(
            offer_and_close(&exchange, &carrier, 3, 400).await,
            json!(450)
        );
        let endings = ends(&office, 4).await.into_iter().map(|(_, ending)| ending);
        assert_eq!(Vec::from_iter(endings), [Ending::Replaced, AWARDED]);
    });
}

#[test]
fn a_shipper_with_one_sheet_and_one_bid_posts_with_terms_and_cancels_in_every_round() {
    let quota = Quota {
        bids: 1,
        sheets: 1,
        postings: 3,
        ..Quota::UNLIMITED
    };
    test_with(
        Setup {
            quota,
            ..only_loads()
        },
        async |exchange| {
            let shipper = exchange.client(SHIPPER).await;
            let references = |round: u64| 3 * round..3 * round + 3;
            for round in 0..4 {
                let named = |reference: u64| Post {
                    reference: reference.into(),
                    ..lasting(500)
                };
                let window = save(&shipper, round, references(round).map(named).collect()).await;
                assert_eq!(window.round, round);
                if round == 3 {
                    save(&shipper, round, (0..12).map(Post::cancel).collect()).await;
                }
                close(&exchange, round).await;
                let live = shipper.loads_since(0, round + 1).await.unwrap().began;
                assert_eq!(live.len() as u64, (3 * round + 3) % 12);
            }
        },
    );
}

#[test]
fn a_row_that_is_too_late_for_its_window_is_saved_in_the_next_by_the_same_call() {
    test(async |exchange| {
        let is_behind = Arc::new(AtomicBool::new(false));
        let flag = is_behind.clone();
        let lie: Lie = Arc::new(move |_, reply| {
            (!flag.load(Relaxed) || !matches!(reply, Reply::Calendar(_))).then_some(reply)
        });
        let shipper = exchange.client_hearing(SHIPPER, lie).await;
        shipper.calendar().await;
        shipper.take_stock(WINDOW).await;
        is_behind.store(true, Relaxed);
        close(&exchange, 0).await;
        exchange.world.sleep(A_WHILE).await;

        let mut only_for_round_1 = load(8, 100, None);
        only_for_round_1.load.as_mut().unwrap().first_round = Some(1);
        let post = |post| shipper.post_and_save(vec![post], PostOptions::default());
        let catching_up = async {
            exchange.world.sleep(A_WHILE).await;
            is_behind.store(false, Relaxed);
            shipper.calendar().await;
        };
        let (saved, too_late, ()) =
            futures::join!(post(lasting(500)), post(only_for_round_1), catching_up);
        assert_eq!(saved.unwrap(), [Ok(NEXT)]);
        assert!(matches!(too_late.unwrap()[..], [Err(Fate::Refused(_))]));
    });
}

#[test]
fn a_load_that_is_saved_two_rounds_ahead_outlasts_a_retirement() {
    test(async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        let mut ahead = load(7, 100, Some(500));
        ahead.load.as_mut().unwrap().first_round = Some(2);
        save(&shipper, 0, vec![ahead]).await;
        exchange
            .admin
            .change(Change::Retire { deployment: 0 })
            .await
            .unwrap();
        close(&exchange, 0).await;
        save(&shipper, 1, vec![lasting(500)]).await;
        close(&exchange, 1).await;
        shipper.await_listing(2).await;
        let refusal = sign_posts(&shipper, vec![load(9, 100, None)]).await;
        assert!(
            refusal
                .err()
                .unwrap()
                .to_string()
                .contains("round 2 is its last")
        );

        let carrier = exchange.client(CARRIER).await;
        assert_eq!(
            offer_and_close(&exchange, &carrier, 2, 400).await,
            json!(500)
        );
        let expected = [("7".into(), AWARDED), ("PO-4711".into(), Ending::Retired)];
        assert_eq!(ends(&shipper, 3).await, expected);
    });
}

/// Two cheaters say that nothing has ever happened.
fn hiding_news(questions: Arc<AtomicUsize>) -> Flood {
    Arc::new(move |operator, mut reply| {
        match &mut reply {
            Reply::Loads { part, .. } if operator.0 < 2 => part.news_head.clear(),
            Reply::News { part, .. } if operator.0 < 2 => {
                part.news.iter_mut().for_each(|news| news.ends.clear());
            }
            Reply::News { .. } if operator.0 == 2 => _ = questions.fetch_add(1, Relaxed),
            // So the cheaters, who answer as fast as any, are among the first three.
            Reply::Loads { .. } | Reply::News { .. } if operator.0 > 4 => return Vec::new(),
            _ => {}
        }
        vec![reply]
    })
}

#[test]
fn a_new_folder_finds_every_end_in_the_records_with_few_questions_whatever_two_operators_say() {
    const ROUNDS: u64 = 40;
    test_with(
        Setup {
            shards: 2,
            ..only_loads()
        },
        async |exchange| {
            let shipper = exchange.client(SHIPPER).await;
            for round in 0..ROUNDS + 2 * REMEMBERED_ROUNDS {
                if round < ROUNDS {
                    save(&shipper, round, vec![load(round, 100, None)]).await;
                }
                close(&exchange, round).await;
            }
            let questions = Arc::new(AtomicUsize::new(0));
            let new = other_device(&exchange, "new", hiding_news(questions.clone())).await;
            let expired = (0..ROUNDS).map(|round| (round.to_string(), Ending::Expired(None)));
            assert_eq!(ends(&new, ROUNDS + 1).await, Vec::from_iter(expired));
            assert!(questions.load(Relaxed) <= 1 + ROUNDS.ilog2() as usize);
        },
    );
}

#[test]
fn more_loads_and_ends_than_one_answer_holds_all_come() {
    const LOADS: u64 = 6_000;
    test_with(only_loads(), async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        let reference = |number| Reference::new(&format!("{number:x<64}")).unwrap();
        let waiting = |number| {
            let mut post = load(number, 100, None);
            post.load.as_mut().unwrap().first_round = Some(99);
            Post {
                reference: reference(number),
                ..post
            }
        };
        save(&shipper, 0, (0..LOADS).map(waiting).collect()).await;
        close(&exchange, 0).await;
        let live = shipper.loads_since(0, 1).await.unwrap().began;
        assert!(live.iter().map(|it| it.load.id).eq(1..=LOADS));

        save(
            &shipper,
            1,
            (0..LOADS).map(reference).map(Post::cancel).collect(),
        )
        .await;
        close(&exchange, 1).await;
        let update = shipper.loads_since(1, 2).await.unwrap();
        assert!(
            update.news[0]
                .ends
                .iter()
                .map(|it| it.load.id)
                .eq(1..=LOADS)
        );
        assert_eq!(update.began, []);
    });
}

#[test]
fn a_saved_load_can_be_proved_as_a_bid_can() {
    test(async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        save(&shipper, 0, vec![lasting(123_456)]).await;
        save(&shipper, 0, vec![Post::cancel(order_number())]).await;
        close(&exchange, 0).await;
        let proof = shipper.prove_load(0, &order_number()).await.unwrap();
        let keys = &shipper.welcome().genesis.keys;
        let proves = verify_file(&proof.to_file().unwrap(), keys).unwrap();
        assert_eq!(proves["reference"], "PO-4711");
        let rows = &proves["rows"];
        assert_eq!(rows[0]["parameters"]["miles"], 100);
        assert_eq!(
            json!([rows[0]["inputs"], rows[1]["cancels"]]),
            json!([["terms"], true])
        );

        let forged = |forge: fn(&mut Reference, &mut Vec<_>)| {
            let mut proof = proof.clone();
            let Claim::Load { reference, sheets } = &mut proof.claim else {
                panic!("it is of no load");
            };
            forge(reference, sheets);
            proof.verify(keys).unwrap_err()
        };
        assert_eq!(forged(|reference, _| *reference = 7.into()), Unproven::Row);
        assert_eq!(
            forged(|_, sheets| sheets[0].1.truncate(4)),
            Unproven::Receipts
        );
        let cancels_instead = forged(|_, sheets| sheets[0].0.header.loads[0].offer = None);
        assert_eq!(cancels_instead, Unproven::Receipts);
        let unknown = shipper.prove_load(0, &7.into()).await;
        assert!(matches!(unknown, Err(Error::NoSavedLoad(_))));
    });
}

/// Every operator answers as it does once a disaster has lost the record of round 4.
#[test]
fn a_reader_goes_on_past_lost_news_and_is_told_of_all_its_live_loads() {
    test_with(only_loads(), async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        save(&shipper, 0, vec![lasting(500), load(0, 100, None)]).await;
        // So there is news in rounds 2 and 4, and the ledger's head links only to the latter.
        for round in 0..4 + 2 * REMEMBERED_ROUNDS {
            if round == 2 {
                save(&shipper, round, vec![load(round, 100, None)]).await;
            }
            close(&exchange, round).await;
        }
        let losing: Flood = Arc::new(|_, mut reply| {
            if let Reply::News { part, .. } = &mut reply
                && let Some(news) = part.news.iter_mut().find(|news| news.round == 4)
            {
                news.ends.clear();
                news.earlier = vec![3];
                part.lost.push(4);
            }
            vec![reply]
        });
        let phone = other_device(&exchange, "phone", losing).await;
        let update = phone.loads_since(1, 4).await.unwrap();
        assert_eq!(Vec::from_iter(update.news.iter().map(|it| it.round)), [2]);
        assert_eq!(update.lost, [4]);
        assert_eq!(update.began[0].load.reference, order_number());
    });
}

#[test]
fn under_a_rule_that_takes_no_loads_a_reader_waits_for_no_listing() {
    let source = "committee 7 tolerating 2; family Carrier; family Shipper; program listed(shipper: Shipper) {}";
    test_with(
        Setup {
            source,
            ..only_loads()
        },
        async |exchange| {
            close(&exchange, 0).await;
            let shipper = exchange.client(SHIPPER).await;
            let update = shipper.loads_since(0, 1).await.unwrap();
            assert_eq!((update.round, update.news), (1, Vec::new()));
        },
    );
}
