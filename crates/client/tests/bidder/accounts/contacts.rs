//! Which parties are the two sides of an award, under rules of other shapes than `freight`.

use super::*;
use crate::away::close;
use bulkhead_client::{Post, PostOptions};

fn rule(signature: &str, outputs: &str) -> &'static str {
    let source = format!(
        "committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane{signature} {{
    input prices: [u32] once from Carrier {{read: sender, trust: sender}};
    let prices = endorse prices to {{trust: all}};
    let best = prices.min_by(|it| it.value).map(|it| it.sender);
    {outputs}
}}"
    );
    source.leak()
}

async fn acme(exchange: &Exchange) -> Client {
    let (_, record) = open_account(exchange).await;
    start(exchange, "phone", &record).await.unwrap().0
}

/// Asks the operators themselves, since a client shows only whom a result names.
async fn is_given_acmes_contact(asker: &Client, window: Window, auction: u32) -> bool {
    asker.results(window, &Focus::OWN).await.unwrap();
    let lookup = Lookup::Counterparties(window.shard(0), vec![auction]);
    let profiles = asker.directory(lookup).await.profiles;
    profiles.iter().any(|(_, it)| it.email == EMAIL)
}

fn listing(signature: &str, auctions: Vec<Vec<u64>>) -> Setup {
    let outputs = "output winner to all = declassify best to {read: all};";
    Setup {
        source: rule(signature, outputs),
        auctions,
        ..Setup::default()
    }
}

#[test]
fn a_rival_that_a_parameter_names_is_no_side_of_the_award() {
    let auctions = [CARRIER, ACME].map(|it| vec![SHIPPER.to_word(), it.to_word()]);
    let setup = listing("(shipper: Shipper, incumbent: Carrier)", auctions.into());
    test_with(setup, async |exchange| {
        let acme = acme(&exchange).await;
        let rival = exchange.client(CARRIER).await;
        for (client, auction) in [(&acme, 0), (&rival, 1)] {
            assert_eq!(send(client, privacy::price(auction, 5)).await, Fate::Saved);
        }
        exchange.admin.close(WINDOW).await;
        let shipper = exchange.client(SHIPPER).await;
        assert!(is_given_acmes_contact(&shipper, WINDOW, 0).await);
        assert!(!is_given_acmes_contact(&rival, WINDOW, 0).await);
        assert!(!is_given_acmes_contact(&rival, WINDOW, 1).await);
    });
}

#[test]
fn a_seller_of_the_winners_family_is_a_side_of_the_award() {
    let setup = listing("(seller: Carrier)", vec![vec![CARRIER.to_word()]]);
    test_with(setup, async |exchange| {
        let acme = acme(&exchange).await;
        assert_eq!(send(&acme, privacy::price(0, 5)).await, Fate::Saved);
        exchange.admin.close(WINDOW).await;
        let seller = exchange.client(CARRIER).await;
        assert!(is_given_acmes_contact(&seller, WINDOW, 0).await);
    });
}

#[test]
fn a_parameter_that_is_none_names_no_side_of_the_award() {
    // The first party of the first role has the word of a `None`.
    const SOURCE: &str = "committee 7 tolerating 2;
family Broker;
family Carrier;

program lane(broker: party?) {
    input prices: [u32] once from Carrier {read: sender, trust: sender};
    let best = (endorse prices to {trust: all}).min_by(|it| it.value);
    output winner to all = declassify best.map(|it| it.sender) to {read: all};
}";
    let setup = Setup {
        source: SOURCE,
        auctions: vec![vec![0, 0], vec![1, 0]],
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        let (_, record) = open_account_as(&exchange, "carrier", 1, Quota::UNLIMITED).await;
        let (acme, _) = start(&exchange, "phone", &record).await.unwrap();
        for auction in [0, 1] {
            assert_eq!(send(&acme, privacy::price(auction, 5)).await, Fate::Saved);
        }
        exchange.admin.close(WINDOW).await;
        let broker = exchange.client(Party::from_word(0)).await;
        assert!(!is_given_acmes_contact(&broker, WINDOW, 0).await);
        assert!(is_given_acmes_contact(&broker, WINDOW, 1).await);
    });
}

/// Acme bids on two loads, which are awarded if they are over 100 miles. Only the second is.
fn assert_only_an_award_has_the_contact(readers: &str, outputs: &str) {
    let outputs = format!(
        "let winner = declassify best to {{read: {readers}}};
        output awarded to operators = winner.is_some() && (endorse miles to {{trust: all}}) > 100;
        {outputs}"
    );
    let setup = Setup {
        source: rule("(shipper: Shipper, miles: u16) posted by shipper", &outputs),
        auctions: Vec::new(),
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        let acme = acme(&exchange).await;
        let shipper = exchange.client(SHIPPER).await;
        let posts = [1, 2].map(|it| Post::new(it, vec![SHIPPER.to_word(), 100 * it]));
        let saved = shipper.post_and_save(posts.into(), PostOptions::default());
        assert!(saved.await.unwrap().iter().all(Result::is_ok));
        close(&exchange, 0).await;
        acme.await_listing(1).await;
        let orders = [0, 1].map(|auction| privacy::price(auction, 5));
        for ticket in acme.submit(NEXT, orders.into()).await.unwrap() {
            assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
        }
        close(&exchange, 1).await;
        assert!(!is_given_acmes_contact(&shipper, NEXT, 0).await);
        let published = shipper.results(NEXT, &Focus::OWN).await.unwrap();
        let profiles = shipper.counterparties(&published).await.unwrap();
        assert_eq!(profiles[&1][&ACME].email, EMAIL, "an award has no contact");
    });
}

#[test]
fn an_award_has_the_contact_although_awarded_is_only_a_flag() {
    assert_only_an_award_has_the_contact("operators", "output winner to shipper | winner;");
    assert_only_an_award_has_the_contact("all", "output winner to all;");
}

#[test]
#[should_panic(expected = "an award has no contact")]
fn it_has_the_contact_too_if_every_bidder_gets_an_output_beside_that_flag() {
    let outputs = "output winner to shipper | winner;
        output seen to each = declassify prices.by_sender(|_, _| true) to {read: each};";
    assert_only_an_award_has_the_contact("operators", outputs);
}
