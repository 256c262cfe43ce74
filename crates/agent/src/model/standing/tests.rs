use super::{market::Market, *};
use crate::model::{
    bids::{Author, Bid},
    program::Auction,
};
use bulkhead_client::Order;
use bulkhead_compiler::Compiled;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Party, Window};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::LazyLock;

static FREIGHT_RULE: LazyLock<Compiled> =
    LazyLock::new(|| compiled(include_str!("../../../../../examples/freight.bh")));
static FREIGHT: LazyLock<Interface> = LazyLock::new(|| FREIGHT_RULE.interface().clone());
const ROUND: u64 = 5;

fn compiled(source: &str) -> Compiled {
    bulkhead_compiler::compile(source, Default::default()).unwrap()
}

fn terms(changes: Value) -> Result<StandingTerms, String> {
    let mut terms = json!({
        "input": "offers", "expires": "1970-01-01T00:00:01Z", "wins_max": 100, "limits": {},
        "value": {
            "linehaul": "$1.85", "fuel": 0, "transit": 24, "trailer": "Van", "payload": 45_000,
            "available": "2027-01-01",
        },
    });
    for (name, value) in changes.as_object().unwrap() {
        terms[name] = value.clone();
    }
    serde_json::from_value::<StandingTerms>(terms)
        .unwrap()
        .checked(&FREIGHT)
}

fn standing(changes: Value) -> StandingBid {
    StandingBid::new(String::new(), terms(changes).unwrap(), ROUND, 0)
}

fn load(number: u32) -> Value {
    json!({
        "shipper": format!("shipper-{}", number % 2), "distance": 100 * number,
        "origin": if number < 8 { "Norfolk, VA" } else { "Gary, IN" },
        "pickup": format!("2027-01-1{number}"),
    })
}

fn bid(auction: u32, withdrawn: bool, status: &str) -> Bid {
    let bid = json!({
        "auction": auction, "input": "offers", "slot": 0, "version": 1, "withdrawn": withdrawn,
        "value": null, "status": status, "receipts": 0,
    });
    serde_json::from_value(bid).unwrap()
}

fn ten_loads() -> Vec<Auction> {
    let auction = |auction| Auction {
        auction,
        parameters: load(auction),
        inputs: vec!["offers".into()],
        load: None,
        reference: None,
        invited: false,
        hidden: false,
        is_followed: true,
        first_of_group: 0,
    };
    (0..10).map(auction).collect()
}

fn orders(all: &[StandingBid], held: &[Bid]) -> Vec<Order> {
    orders_among(ten_loads(), all, held)
}

fn market_of(auctions: Vec<Auction>, all: &[StandingBid]) -> Market {
    market_under(&FREIGHT_RULE, auctions, all)
}

/// In a window that closes a second into 1970.
fn market_under(rule: &Compiled, auctions: Vec<Auction>, all: &[StandingBid]) -> Market {
    let window = Window {
        deployment: 0,
        round: ROUND,
        stage: 0,
    };
    let close = Time {
        unix_micros: 1_000_000,
    };
    Market::new(
        &rule.program,
        suiting_of(rule),
        window,
        live_at(close, all),
        auctions,
        true,
    )
}

fn suiting_of(rule: &Compiled) -> suiting::Suiting {
    suiting::Suiting::new(rule, Party { number: 0, role: 0 })
}

fn orders_among(auctions: Vec<Auction>, all: &[StandingBid], held: &[Bid]) -> Vec<Order> {
    market_of(auctions, all).to_place(held, &[])
}

fn chosen(all: &[StandingBid], held: &[Bid]) -> Vec<u32> {
    orders(all, held).iter().map(|it| it.auction).collect()
}

#[test]
fn it_bids_only_within_its_limits() {
    let within = |limits| chosen(&[standing(json!({"limits": limits}))], &[]);
    assert_eq!(
        within(json!({"distance": {"min": "200 miles", "max": 400}})),
        [2, 3, 4]
    );
    assert_eq!(within(json!({"pickup": {"max": "2027-01-11"}})), [0, 1]);
    assert_eq!(within(json!({"origin": {"contains": "GARY"}})), [8, 9]);
    let lane =
        json!({"origin": {"none_of": ["Norfolk, VA"]}, "shipper": {"one_of": ["shipper-1"]}});
    assert_eq!(within(lane), [9]);
    let expired = standing(json!({"expires": "1970-01-01T00:00:00.9Z"}));
    assert!(chosen(&[expired], &[]).is_empty());
}

#[test]
fn an_auction_that_is_listed_but_not_followed_gets_only_the_groups_input() {
    let mut auctions = ten_loads();
    auctions.truncate(2);
    auctions[0].is_followed = false;
    auctions[0].inputs.push("fleet".into());
    let places = |standing| {
        let orders = orders_among(auctions.clone(), &[standing], &[]);
        Vec::from_iter(orders.iter().map(|it| it.auction))
    };
    let offers = standing(json!({}));
    assert_eq!(places(offers.clone()), [1]);
    let fleet = standing(json!({"input": "fleet", "value": {"trucks": 1}}));
    assert_eq!(places(fleet), [0]);
    let preview = preview::Preview::of(
        offers.terms,
        &FREIGHT,
        &suiting_of(&FREIGHT_RULE),
        ROUND,
        auctions,
    );
    assert_eq!(preview.matches, 1);
}

#[test]
fn a_rate_is_multiplied_exactly() {
    let placed = orders(&[standing(json!({"times": {"linehaul": "distance"}}))], &[]);
    assert_eq!(placed[3].value.as_ref().unwrap()["linehaul"], "555.00");
}

/// Otherwise a poster could try one distance after another, and see where the bids stop.
#[test]
fn whether_it_bids_tells_nothing_of_a_rate() {
    let chosen_up_to = |miles: u32, rate: &str| {
        let mut value = terms(json!({})).unwrap().value;
        value["linehaul"] = rate.into();
        let limits = json!({"distance": {"max": miles}});
        let changes = json!({"value": value, "times": {"linehaul": "distance"}, "limits": limits});
        let standing = StandingBid {
            terms: terms(changes).ok()?,
            ..standing(json!({}))
        };
        Some(chosen(&[standing], &[]))
    };
    assert_eq!(chosen_up_to(900, "$1"), Some(Vec::from_iter(0..10)));
    assert_eq!(chosen_up_to(900, "$100,000"), None);
    assert_eq!(chosen_up_to(400, "$100,000"), chosen_up_to(400, "$1"));
    assert!(terms(json!({"times": {"transit": "distance"}})).is_err());
}

/// Otherwise anyone could count the bids of the next round, and see who has won.
#[test]
fn whether_it_bids_tells_nothing_of_a_private_output() {
    let source = "
        committee 4 tolerating 1;
        family Buyer;
        program lots(size: u16) {
            input bids: [{ price: u32 }] once from Buyer {read: sender, trust: sender};
            let bids = endorse bids to {trust: all};
            let best = bids.max_by(|bid| bid.price).map(|bid| bid.sender);
            let news = bids.by_sender(|_, _| best);
            output buyer to each = declassify news to {read: each};
        }";
    let interface = bulkhead_language::lower(source).unwrap().interface;
    let won_by = |named: Value| {
        let terms = json!({
            "input": "bids", "value": {"price": 7}, "expires": "2100-01-01T00:00:00Z",
            "limits": {}, "wins_max": 1, "won_by": named,
        });
        let terms = serde_json::from_value::<StandingTerms>(terms).unwrap();
        terms.checked(&interface).map(|terms| terms.won_by)
    };
    assert_eq!(won_by(Value::Null), Ok(None));
    assert!(won_by("buyer".into()).is_err());
}

#[test]
fn whatever_may_yet_be_won_counts_against_the_cap() {
    let mut capped = [standing(json!({"wins_max": 4}))];
    capped[0].won = 1;
    assert_eq!(chosen(&capped, &[]), [0, 1, 2]);
    let held = [
        bid(0, true, "saved"),
        bid(1, true, "pending"),
        bid(9, false, "saved"),
    ];
    assert_eq!(chosen(&capped, &held), [2]);
    let unlisted = [bid(99, false, "saved")];
    assert_eq!(chosen(&capped, &unlisted), [0, 1]);
    capped[0].uncounted_round = ROUND - 1;
    assert!(chosen(&capped, &[]).is_empty());
}

#[test]
fn one_standing_bid_cannot_overrun_the_cap_of_another() {
    let narrow = standing(json!({"wins_max": 1, "limits": {"origin": {"contains": "Norfolk"}}}));
    assert_eq!(chosen(&[standing(json!({})), narrow], &[]), [0, 8, 9]);
}

#[test]
fn wins_are_counted_within_the_limits() {
    let result = |(number, winner)| json!({"auction": number, "parameters": load(number), "public": {"winner": winner}, "named": []});
    let auctions = [(0, "carrier-0"), (1, "carrier-1"), (9, "carrier-0")].map(result);
    let results = json!({"round": ROUND, "stage": 0, "proof": {"head": "", "signers": []}, "auctions": auctions});
    let mut norfolk = standing(json!({"limits": {"origin": {"contains": "Norfolk"}}}));
    norfolk.count(
        &[serde_json::from_value(results).unwrap()],
        &BTreeSet::new(),
        &FREIGHT,
        "carrier-0",
    );
    assert_eq!((norfolk.won, norfolk.uncounted_round), (1, ROUND + 1));
}

#[test]
fn terms_that_do_not_fit_the_program_are_refused() {
    let refusals = [
        (json!({"limits": {"miles": {}}}), "no parameter `miles`"),
        (
            json!({"limits": {"origin": {"min": "A"}}}),
            "only a number or a date",
        ),
        (
            json!({"limits": {"shipper": {"one_of": ["Alder"]}}}),
            "on `shipper`",
        ),
        (
            json!({"times": {"linehaul": "pickup"}}),
            "not a whole number",
        ),
        (json!({"won_by": "price"}), "no output `price`"),
        (json!({"expires": "2027-01-12"}), "must be a time"),
    ];
    for (changes, words) in refusals {
        assert!(terms(changes).err().unwrap().contains(words), "{words}");
    }
}

#[test]
fn it_keeps_to_the_words_of_a_search() {
    let with = |search: &str| chosen(&[standing(json!({"search": search}))], &[]);
    assert_eq!(with("gary, in"), [8, 9]);
    assert_eq!(with("Gar shipper-1"), [9]);
    // Neither the middle of a word nor a number is searched.
    assert!(with("folk").is_empty() && with("900").is_empty());
}

#[test]
fn a_contested_bid_or_withdrawal_is_held_and_may_be_won() {
    let capped = [standing(json!({"wins_max": 3}))];
    let held = [bid(0, false, "contested"), bid(1, true, "contested")];
    assert_eq!(chosen(&capped, &held), [2]);
}

#[test]
fn a_preview_tells_a_rate_from_a_price() {
    let summary = |changes| {
        preview::Preview::of(
            terms(changes).unwrap(),
            &FREIGHT,
            &suiting_of(&FREIGHT_RULE),
            ROUND,
            Vec::new(),
        )
        .summary
    };
    let flat = summary(json!({}));
    assert!(
        flat.starts_with(
            "In every auction, it bids linehaul 1.85 dollars, fuel 0.000 dollars per mile,"
        ),
        "{flat}"
    );
    let rate = summary(json!({"times": {"linehaul": "distance"}, "search": "Gary"}));
    assert!(
        rate.starts_with(
            "Where a word begins with \"gary\", it bids linehaul 1.85 dollars times distance,"
        ),
        "{rate}"
    );
}

#[test]
fn it_confirms_its_own_bids_within_its_cap_and_no_others() {
    let source = include_str!("../../../../../examples/freight_confirmed.bh");
    let interface = bulkhead_language::lower(source).unwrap().interface;
    let offer = |(auction, offered): (u32, Option<&str>)| {
        let result = json!({
            "auction": auction, "parameters": load(auction), "public": {"offered": offered}, "named": [],
        });
        serde_json::from_value(result).unwrap()
    };
    let (us, other) = (Some("carrier-0"), Some("carrier-1"));
    let offers = Vec::from_iter((0..).zip([other, us, None, us, us, us, other]).map(offer));
    let saved = |auction: u32, input: &str, value: &Value| -> Bid {
        let bid = json!({
            "auction": auction, "input": input, "slot": 0, "version": 1, "withdrawn": false,
            "value": value, "status": "saved", "receipts": 5,
        });
        serde_json::from_value(bid).unwrap()
    };
    let own = terms(json!({})).unwrap().value;
    let mut by_hand = own.clone();
    by_hand["transit"] = 25.into();
    let mut held = Vec::from([0, 1, 2, 4].map(|auction| saved(auction, "offers", &own)));
    held.extend([3, 5].map(|auction| saved(auction, "offers", &by_hand)));
    held.push(saved(4, "confirm", &json!(false)));
    held.push(saved(5, "confirm", &json!(true)));
    held.extend([0, 6].map(|auction| saved(auction, "fleet", &json!({"trucks": 9}))));
    let confirmed = |changes: Value| {
        let live = [&standing(changes)];
        let orders = confirming::choose(
            &live,
            &interface,
            "carrier-0",
            &offers,
            &held,
            &BTreeSet::new(),
        );
        Vec::from_iter(orders.iter().map(|order| order.auction))
    };
    assert_eq!(confirmed(json!({})), [1, 0]);
    assert_eq!(confirmed(json!({"wins_max": 2})), [1]);
    assert!(confirmed(json!({"wins_max": 1})).is_empty());
    assert!(confirmed(json!({"times": {"linehaul": "distance"}})).is_empty());
}

/// Where one folder bids that sees the first `listed` of ten loads, of which six were there at the opening.
fn drawn(all: &[StandingBid], party: u32, listed: usize) -> BTreeSet<u32> {
    let mut auctions = ten_loads();
    auctions.truncate(listed);
    let party = Party {
        role: 0,
        number: party,
    };
    market::mix(&mut auctions, party, ROUND, 6);
    let orders = orders_among(auctions, all, &[]);
    orders.iter().map(|it| it.auction).collect()
}

#[test]
fn a_folder_that_has_missed_later_auctions_or_a_higher_cap_bids_in_the_same_slots() {
    let capped = |cap: u32| [standing(json!({"wins_max": cap}))];
    for cap in 1..10 {
        for listed in 6..10 {
            let earlier = drawn(&capped(cap), 0, listed);
            assert!(earlier.is_subset(&drawn(&capped(cap), 0, 10)));
            assert!(earlier.is_subset(&drawn(&capped(cap + 1), 0, listed)));
        }
    }
    let of_all = BTreeSet::from_iter((0..40).flat_map(|party| drawn(&capped(1), party, 10)));
    assert_eq!(of_all, BTreeSet::from_iter(0..6));
}

#[test]
fn a_cap_counts_the_bids_of_every_input_and_binds_every_standing_bid() {
    let trucks = standing(json!({"input": "fleet", "value": {"trucks": 9}, "wins_max": 2}));
    assert_eq!(chosen(&[standing(json!({})), trucks], &[]), [0, 1]);
}

#[test]
fn it_makes_way_for_another_folders_bids_and_withdraws_none_that_was_made_by_hand() {
    let by = |auction, author| {
        let mut bid = bid(auction, false, "saved");
        bid.author = author;
        bid
    };
    let held = [
        by(0, Author::Hand),
        by(1, Author::StandingBid),
        by(2, Author::StandingBid),
        by(9, Author::OtherStandingBid),
    ];
    let market = market_of(ten_loads(), &[standing(json!({"wins_max": 2}))]);
    let orders = market.to_withdraw(&held, |it| it.author.is_other_folder(), |_| true);
    let withdrawn = Vec::from_iter(orders.into_iter().map(|it| (it.auction, it.value)));
    assert_eq!(withdrawn, [(2, None)]);
}

#[test]
fn without_a_winner_only_the_auctions_that_it_bid_in_count() {
    let result =
        |number| json!({"auction": number, "parameters": load(number), "public": {}, "named": []});
    let auctions = [0, 1, 2].map(result);
    let results = json!({"round": ROUND, "stage": 0, "proof": {"head": "", "signers": []}, "auctions": auctions});
    let mut all = standing(json!({}));
    all.terms.won_by = None;
    let stages = [serde_json::from_value(results).unwrap()];
    let mut secret = FREIGHT.clone();
    secret.outputs.clear();
    all.count(&stages, &[1].into(), &secret, "carrier-0");
    assert_eq!((all.won, all.wins_left()), (0, 99));
}

#[test]
fn a_package_that_is_given_once_beside_single_bids_takes_room() {
    let source = include_str!("../../../../../examples/packages.bh").replace("slots 8", "once");
    let mut package = standing(json!({"wins_max": 1}));
    package.terms.input = "packages".into();
    package.terms.value = json!({"lanes": 1023, "price": 1});
    let mut auctions = ten_loads();
    auctions[0].inputs.push("packages".into());
    let market = market_under(&compiled(&source), auctions, &[package]);
    let is_placed = !market.to_place(&[], &[]).is_empty();
    assert!(
        !is_placed,
        "a package for ten lanes is placed under a cap of 1"
    );
}

#[test]
fn trucks_and_rebates_put_no_auction_at_stake() {
    let rebate = include_str!("../../../../../examples/business/volume_rebate.bh").replace(
        "import { Money } from common.haulage;",
        "unit miles; type Money = u32.2;",
    );
    for (source, input) in [
        (include_str!("../../../../../examples/fleet.bh"), "trucks"),
        (include_str!("../../../../../examples/freight.bh"), "fleet"),
        (
            include_str!("../../../../../examples/freight_confirmed.bh"),
            "fleet",
        ),
        (&rebate, "promises"),
    ] {
        let market = market_under(&compiled(source), ten_loads(), &[standing(json!({}))]);
        assert!(
            market.at_stake(&market.lots[0], input).is_empty(),
            "{input}"
        );
    }
}

/// The van suits loads 4, 7 and 9 only.
fn loads_of_all_kinds() -> Vec<Auction> {
    let mut loads = ten_loads();
    for Auction {
        auction,
        parameters,
        ..
    } in &mut loads
    {
        parameters["destination"] = "Gary, IN".into();
        parameters["equipment"] = if [0, 1, 8].contains(auction) {
            "Flatbed"
        } else {
            "Van"
        }
        .into();
        parameters["weight"] = if [2, 5].contains(auction) {
            45_001
        } else {
            45_000
        }
        .into();
        if [3, 6].contains(auction) {
            parameters["pickup"] = "2026-12-31".into();
        }
    }
    loads
}

/// Finding 2153.
#[test]
fn no_cap_is_spent_on_loads_that_the_offer_does_not_suit() {
    let chosen = |only_suited: Value| {
        let all = [standing(json!({"wins_max": 2, "only_suited": only_suited}))];
        let orders = orders_among(loads_of_all_kinds(), &all, &[]);
        Vec::from_iter(orders.iter().map(|it| it.auction))
    };
    assert_eq!(chosen(true.into()), [4, 7]);
    // Where it bids shows nothing of its sealed value, unless its owner has said so.
    assert_eq!(chosen(false.into()), [0, 1]);
    assert_eq!(chosen(Value::Null), [0, 1]);

    let suiting = suiting_of(&FREIGHT_RULE);
    let terms = terms(json!({})).unwrap();
    let preview = preview::Preview::of(terms, &FREIGHT, &suiting, ROUND, loads_of_all_kinds());
    assert_eq!((preview.matches, preview.unsuited), (10, 7));
}

/// Bug 3121. To end it takes decoys, or shows what the offer suits.
#[test]
#[should_panic(expected = "its only bid is on a load that it cannot win")]
fn nor_unless_its_owner_says_so() {
    let all = [standing(json!({"wins_max": 1}))];
    let orders = orders_among(loads_of_all_kinds(), &all, &[]);
    let is_suited = |it: &Order| [4, 7, 9].contains(&it.auction);
    assert!(
        orders.iter().any(is_suited),
        "its only bid is on a load that it cannot win"
    );
}

#[test]
fn a_device_changes_only_its_own_part_of_the_backup() {
    use backup::{Contents, hashes_of};
    let named = |name: &str, wins_max: u32| StandingBid {
        name: name.into(),
        ..standing(json!({"wins_max": wins_max}))
    };
    let caps = |contents: &Contents| {
        let restored = contents.restored_beside(&[], &FREIGHT);
        assert!(live_at(Time { unix_micros: 0 }, &restored).is_empty());
        Vec::from_iter(restored.iter().map(|it| it.terms.wins_max))
    };
    let office = [named("kept", 1), named("removed", 2), named("changed", 3)];
    let contents = Contents::default().updated(&office, &Default::default());
    let contents = contents.updated(&[named("phone's", 4)], &Default::default());
    assert_eq!(caps(&contents), [1, 2, 3, 4]);
    let later = [named("kept", 1), named("changed", 5)];
    let contents = contents.updated(&later, &hashes_of(&office));
    assert_eq!(caps(&contents), [1, 5, 4]);
    // An old copy of the office's folder has changed nothing.
    assert!(contents.updated(&office, &hashes_of(&office)) == contents);
}
