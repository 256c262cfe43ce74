//! A load that is offered to a network: who is shown it, and whose bids count.

use crate::{
    away::close,
    privacy::{answers, price},
    *,
};
use bulkhead_client::{NetworkError, Post, PostOptions};
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::{
    bidder::{Interest, Listed, Packing, Reach, Request, Selection},
    filter::{Condition, Filter},
    limits::Quota,
    motion::Bidder,
    network::NetworkName,
};
use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

const PRIVATE: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, miles: u16) posted by shipper {
    input prices: [u32] once from Carrier barred by shipper {read: sender, trust: sender};
    let prices = endorse prices to {trust: all};
    let winner = declassify prices.min_by(|it| it.value).map(|it| it.sender) to {read: operators};
    output awarded to operators = winner;
    output winner to shipper | winner;
}";

const INVITEE: Party = Party {
    number: 1,
    ..CARRIER
};
const ROUND: Window = Window { round: 1, ..WINDOW };
const SECRET_MILES: u16 = 4711;

fn core() -> NetworkName {
    NetworkName::new("core").unwrap()
}

pub fn setup() -> Setup {
    Setup {
        source: PRIVATE,
        auctions: Vec::new(),
        ..Setup::default()
    }
}

/// Lists round 1. Its even references are for the invitee alone, and get the first half of the numbers.
async fn list(exchange: &Exchange, loads: u64) -> Client {
    let bidders = vec![Bidder {
        party: INVITEE,
        key: party_key(INVITEE).public().clone(),
        quota: Quota::UNLIMITED,
    }];
    let admission = Change::Admit {
        deployment: 0,
        bidders,
    };
    exchange.admin.change(admission).await.unwrap();
    let shipper = exchange.client(SHIPPER).await;
    shipper
        .change_network(&core(), |_| Some([INVITEE].into()))
        .await
        .unwrap();
    let post = |reference: u64| {
        let is_private = reference.is_multiple_of(2);
        let miles = if is_private { SECRET_MILES } else { 5 };
        let mut post = Post::new(reference, vec![SHIPPER.to_word(), miles.into()]);
        post.load.as_mut().unwrap().network = is_private.then(core);
        post
    };
    let posts = (0..loads).map(post).collect();
    let saved = shipper
        .post_and_save(posts, PostOptions::default())
        .await
        .unwrap();
    assert!(saved.iter().all(Result::is_ok));
    close(exchange, 0).await;
    shipper.await_listing(1).await;
    shipper
}

async fn shown(client: &Client) -> Vec<u32> {
    client.await_listing(1).await;
    client
        .auctions(1, Interest::All)
        .await
        .into_keys()
        .collect()
}

/// The longer listing takes several pages, which gateways keep for the next asker.
#[test]
fn each_party_is_shown_the_open_loads_and_its_invitations_whoever_has_asked_before() {
    for loads in [4, 3_000] {
        test_with(setup(), async |exchange| {
            let shipper = list(&exchange, loads).await;
            let all = Vec::from_iter(0..loads as u32);
            let invitee = exchange.client(INVITEE).await;
            assert_eq!(
                (shown(&shipper).await, shown(&invitee).await),
                (all.clone(), all.clone())
            );
            assert_eq!(
                [0, loads as u32 - 1].map(|it| invitee.reach_of(1, it)),
                [Reach::Invited, Reach::Open]
            );
            let rival = exchange.client(CARRIER).await;
            let open = all[all.len() / 2..].to_vec();
            assert_eq!(shown(&rival).await, open);
            assert!(rival.listed_among(1, &all).await.into_keys().eq(open));
        });
    }
}

#[test]
fn no_question_shows_a_rival_a_private_load_and_no_filter_confirms_a_guess() {
    test_with(setup(), async |exchange| {
        list(&exchange, 4).await;
        exchange.world.sleep(A_WHILE).await;
        let guess = Filter {
            conditions: vec![Condition {
                words: 1..2,
                values: [vec![SECRET_MILES.into()]].into(),
            }],
        };
        let mut questions = vec![Request::Auctions {
            round: 1,
            wanted: vec![0, 1, 2, 3],
        }];
        for which in [
            Interest::All,
            Interest::NamingMe,
            Interest::These(vec![0, 1, 2, 3]),
        ] {
            for filter in [Filter::default(), guess.clone()] {
                let which = which.clone();
                questions.push(Request::Selection(Selection {
                    round: 1,
                    which,
                    filter,
                    range: 0..4,
                }));
            }
        }
        let answers = answers(&exchange, &party_key(CARRIER), questions).await;
        let read = |replies: &Vec<Reply>| match &replies[..] {
            [Reply::Auctions { auctions, .. } | Reply::Selection { auctions, .. }] => {
                auctions.clone()
            }
            _ => panic!("a question has no answer"),
        };
        let pages = Vec::from_iter(answers.iter().map(read));
        assert!(pages.iter().map(Vec::len).eq([4, 2, 0, 0, 0, 4, 0]));
        for listed in pages.into_iter().flatten().filter(|it| it.auction < 2) {
            let hidden = Listed {
                parameters: Vec::new(),
                load: None,
                reach: Reach::Hidden,
                ..listed
            };
            assert_eq!(listed, hidden);
        }
    });
}

/// The rival's own client has been told that the auction is open, so it signs a bid there.
#[test]
fn an_uninvited_bid_is_saved_and_neither_counts_nor_buys_the_result() {
    test_with_four_shards_too(setup(), async |exchange| {
        let shipper = list(&exchange, 2).await;
        let unhide: Lie = Arc::new(|_, mut reply| {
            if let Reply::Auctions { auctions, .. } = &mut reply {
                for listed in auctions {
                    listed.parameters = vec![SHIPPER.to_word(), 0];
                    listed.reach = Reach::Open;
                }
            }
            Some(reply)
        });
        let rival = exchange.client_hearing(CARRIER, unhide).await;
        let invitee = exchange.client(INVITEE).await;
        for (client, value) in [(&rival, 1), (&invitee, 900)] {
            let mut tickets = client
                .submit(ROUND, vec![price(0, value), price(1, value)])
                .await
                .unwrap();
            assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
        }
        // The open round keeps the network that it was listed with.
        shipper
            .change_network(&core(), |_| Some([CARRIER].into()))
            .await
            .unwrap();
        close(&exchange, 1).await;
        let winners = [
            (0, json!({"winner": "carrier-1"})),
            (1, json!({"winner": "carrier-0"})),
        ];
        assert_eq!(
            crate::accounts::private_outputs(&shipper, ROUND).await,
            winners
        );
        let results = rival
            .results(ROUND, &Focus::EVERYTHING)
            .await
            .unwrap()
            .results;
        assert!(results.iter().map(|it| it.auction).eq([1]));
        let watch = Request::Watch {
            window: ROUND,
            also: Interest::These(vec![0]),
            packing: Packing::Excerpts,
        };
        let voucher = Request::Voucher {
            shard: ROUND.shard(0),
            auction: 0,
        };
        let answers = answers(&exchange, &party_key(CARRIER), vec![watch, voucher]).await;
        let Reply::Results(answer) = &answers[0][0] else {
            panic!("the rival has no answer");
        };
        assert!(
            answer
                .parts
                .iter()
                .flat_map(|it| &it.1.contents)
                .all(|it| it.0 == 1)
        );
        assert!(answers[1].is_empty());
    });
}

#[test]
fn two_devices_that_change_a_network_at_once_lose_neither_change() {
    test_with(setup(), async |exchange| {
        let office = list(&exchange, 1).await;
        let machine = exchange.world.machine("phone");
        let phone = exchange
            .client_on(&machine, SHIPPER, Arc::new(|_, reply| vec![reply]))
            .await;
        let name = core();
        let adding = office.change_network(&name, |old| Some(&old? | &[CARRIER].into()));
        let removing = phone.change_network(&name, |old| Some(&old? - &[INVITEE].into()));
        let (added, removed) = futures::join!(adding, removing);
        assert!(added.is_ok() && removed.is_ok());
        exchange.world.sleep(A_WHILE).await;
        let parties = office.networks().await.by_name[&name].parties().to_vec();
        assert_eq!(BTreeSet::from_iter(parties), [CARRIER].into());
    });
}

#[test]
fn an_addition_whose_answer_is_late_does_not_undo_a_later_removal() {
    test_with(setup(), async |exchange| {
        let laptop = list(&exchange, 1).await;
        let is_deaf = Arc::new(AtomicBool::new(true));
        let deafness = is_deaf.clone();
        let hear = move |_, reply| match reply {
            Reply::NetworkChange(..) if deafness.load(Relaxed) => Vec::new(),
            reply => vec![reply],
        };
        let machine = exchange.world.machine("office");
        let office = exchange.client_on(&machine, SHIPPER, Arc::new(hear)).await;
        let name = core();
        let members = async || laptop.networks().await.by_name[&name].parties().to_vec();
        let adding = office.change_network(&name, |old| Some(&old? | &[CARRIER].into()));
        let removing = async {
            exchange.world.sleep(A_WHILE).await;
            assert!(members().await.contains(&CARRIER));
            let removal = laptop.change_network(&name, |old| Some(&old? - &[CARRIER].into()));
            removal.await.unwrap();
            is_deaf.store(false, Relaxed);
        };
        let (added, ()) = futures::join!(adding, removing);
        assert_eq!(members().await, [INVITEE]);
        assert_eq!(added, Err(NetworkError::Overtaken));
    });
}
