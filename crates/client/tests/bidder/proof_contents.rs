//! What a proof says, and what can be read from its bytes.

use crate::{
    away::close,
    privacy::price,
    proofs::{proves, win},
    *,
};
use bulkhead_client::{
    Post, PostOptions,
    proof::{Claim, FILE_FORMAT, Proof, verify_file},
};
use bulkhead_primitives::Window;
use bulkhead_protocol::{load::Reference, network::NetworkName};

const LAST_STAGE: Window = Window { stage: 1, ..WINDOW };

fn under(source: &'static str) -> Setup {
    Setup {
        source,
        ..Setup::default()
    }
}

async fn kind(exchange: &Exchange, client: &Client, window: Window, auction: u32) -> Json {
    let proof = client.prove_award(window, auction).await.unwrap();
    let proved = proves(exchange, &proof);
    assert_eq!(proved["caution"].is_null(), proved["kind"] == "award");
    proved["kind"].clone()
}

#[test]
fn only_the_two_sides_of_an_award_get_a_proof_that_is_called_one() {
    test(async |exchange| {
        let carrier = win(&exchange).await;
        assert_eq!(send(&carrier, offer(2, 900)).await, Fate::Saved);
        exchange.admin.close(WINDOW).await;
        for client in [&carrier, &exchange.client(SHIPPER).await] {
            assert_eq!(kind(&exchange, client, WINDOW, 1).await, "award");
            assert_eq!(kind(&exchange, client, WINDOW, 2).await, "result");
        }

        // The release before wrote this file for the lost auction.
        let lost = carrier.prove_award(WINDOW, 2).await.unwrap();
        let mut file: Json = lost.to_file().unwrap().parse().unwrap();
        assert_ne!(file["format"], FILE_FORMAT);
        file["format"] = FILE_FORMAT.into();
        file["proves"]["kind"] = "award".into();
        file["proves"].as_object_mut().unwrap().remove("caution");
        let proved = verify_file(&file.to_string(), &exchange.admin.cluster().keys());
        assert_eq!(proved.unwrap()["kind"], "result");
    });
}

#[test]
fn an_offer_that_is_dropped_is_no_award() {
    const CONFIRMED: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, miles: u16) {
    stage bidding;
    input prices: [u32] once from Carrier {read: sender, trust: sender};
    let best = (endorse prices to {trust: all}).min_by(|it| it.value);
    let offered = declassify best.map(|it| it.sender) to {read: operators};
    output offered to shipper | offered;
    stage confirming;
    input confirm: [bool] once from Carrier {read: sender, trust: sender};
    let is_confirmed = (endorse confirm to {trust: all}).any(|it| it.value);
    let winner = declassify offered.filter(|_| is_confirmed) to {read: operators};
    output winner to shipper | winner;
}";
    test_with(under(CONFIRMED), async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, price(0, 5)).await, Fate::Saved);
        for window in [WINDOW, LAST_STAGE] {
            exchange.admin.close(window).await;
            assert_eq!(kind(&exchange, &carrier, window, 0).await, "result");
        }
    });
}

#[test]
fn a_proof_of_an_award_does_not_count_those_who_got_an_output() {
    // The second auction has another shipper, which gets an output only if that is sold.
    let shapes = [900, 400].map(|linehaul| {
        let other = bulkhead_primitives::Party {
            number: 1,
            ..SHIPPER
        };
        let setup = Setup {
            source: "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, miles: u16) {
    input prices: [u32] once from Carrier {read: sender, trust: sender};
    let best = (endorse prices to {trust: all}).filter(|it| it.value < 500).min_by(|it| it.value);
    if let Some(winner) = declassify best.map(|it| it.sender) to {read: operators} {
        output winner to shipper | winner;
    }
}",
            auctions: [SHIPPER, other].map(|it| vec![it.to_word(), 100]).into(),
            ..Setup::default()
        };
        let shape = Arc::new(parking_lot::Mutex::new((0, 0)));
        test_with(setup, async |exchange| {
            let carrier = exchange.client(CARRIER).await;
            for order in [price(0, 400), price(1, linehaul)] {
                assert_eq!(send(&carrier, order).await, Fate::Saved);
            }
            exchange.admin.close(WINDOW).await;
            let shipper = exchange.client(SHIPPER).await;
            let proof = shipper.prove_award(WINDOW, 0).await.unwrap();
            assert_eq!(proves(&exchange, &proof)["kind"], "award");
            let Claim::Award { disclosure, .. } = proof.claim else {
                panic!("it is of no result");
            };
            let (_, path) = disclosure.unwrap().place.leaf;
            *shape.lock() = (path.leaves, path.siblings.len());
        });
        *shape.lock()
    });
    assert_eq!(shapes[0], shapes[1]);
}

fn holds(proof: &Proof, text: &str) -> bool {
    let bytes = codec::encode(proof);
    bytes.windows(text.len()).any(|it| it == text.as_bytes())
}

/// Gives the proof of an open load that was sent with two private ones to `check`, with what it proves.
fn with_proof_of_an_open_load(check: fn(&Proof, &Json)) {
    test_with(networks::setup(), async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        let network = NetworkName::new("hush-list").unwrap();
        let invite = |_| Some([CARRIER].into());
        shipper.change_network(&network, invite).await.unwrap();
        let reference = |text| Reference::new(text).unwrap();
        let posts = ["PO-open", "PO-first", "PO-second"].map(|name| {
            let mut post = Post::new(0, vec![SHIPPER.to_word(), 5]);
            post.reference = reference(name);
            post.load.as_mut().unwrap().network = (name != "PO-open").then(|| network.clone());
            post
        });
        let saved = shipper.post_and_save(posts.into(), PostOptions::default());
        assert!(saved.await.unwrap().iter().all(Result::is_ok));
        assert_eq!(shipper.sheets(0).await.unwrap().len(), 1);
        close(&exchange, 0).await;

        let open = shipper.prove_load(0, &reference("PO-open")).await.unwrap();
        check(&open, &proves(&exchange, &open));
    });
}

#[test]
fn the_proof_of_a_load_warns_of_those_that_were_sent_with_it() {
    with_proof_of_an_open_load(|_, proved| {
        assert_eq!(proved["rows"][0]["parameters"]["miles"], 5);
        assert!(proved["caution"].as_str().unwrap().contains("loads (2)"));
    });
}

#[test]
#[should_panic(expected = "the proof of an open load holds a private one")]
fn the_proof_of_a_load_has_nothing_of_those_that_were_sent_with_it() {
    with_proof_of_an_open_load(|open, _| {
        assert!(holds(open, "PO-open"));
        assert!(
            !holds(open, "hush-list") && !holds(open, "PO-first"),
            "the proof of an open load holds a private one"
        );
    });
}

#[test]
#[should_panic(expected = "the length of an output counts the offers that a filter removed")]
fn the_size_of_a_filtered_list_does_not_count_the_bids() {
    const WITHIN: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, miles: u16) {
    input prices: [u32] from Carrier {read: sender, trust: sender};
    let within = (endorse prices to {trust: all}).map(|it| it.value).filter(|it| it <= 500);
    output within to shipper = declassify within to {read: shipper};
}";
    test_with(under(WITHIN), async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        let dear = Order {
            slot: 1,
            ..price(1, 900)
        };
        for order in [price(0, 400), price(1, 400), dear] {
            assert_eq!(send(&carrier, order).await, Fate::Saved);
        }
        exchange.admin.close(WINDOW).await;
        let shipper = exchange.client(SHIPPER).await;
        let mut lengths = Vec::new();
        for auction in [0, 1] {
            let proof = shipper.prove_award(WINDOW, auction).await.unwrap();
            assert_eq!(proves(&exchange, &proof)["private"]["within"], json!([400]));
            let Claim::Award { disclosure, .. } = proof.claim else {
                panic!("it is of no result");
            };
            lengths.push(disclosure.unwrap().parts[0].0.stream.len());
        }
        assert_eq!(
            lengths[0], lengths[1],
            "the length of an output counts the offers that a filter removed"
        );
    });
}
