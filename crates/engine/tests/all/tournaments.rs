//! Tournaments whose levels are played at once, against the central interpreter.

use crate::{
    examples::{as_deployed, engine},
    scattered::Scattered,
};
use bulkhead_engine::{CostModel, rehearse, rehearse_with};
use bulkhead_mpc_core::Template;
use bulkhead_workload::{Arbitrary, compare, evaluate};

/// Keys are narrow, so that many are equal, and the sender and slot show which row was taken.
/// Beside each, the exchanges that it takes pair by pair, in the second test.
const CHOICES: [(&str, u64); 10] = [
    ("offers.min_by(|offer| offer.price)", 20),
    ("some.min_by(|offer| offer.price)", 22),
    ("some.max_by(|offer| offer.score)", 22),
    ("some.min_by(|offer| offer.sender.number % 3)", 21),
    ("some.smallest(1, |offer| offer.price)", 22),
    ("offers.smallest(2, |offer| offer.price)", 34),
    ("some.smallest(2, |offer| (offer.score, offer.extra))", 39),
    ("some.smallest(3, |offer| offer.price)", 42),
    ("few.smallest(4, |offer| offer.score)", 52),
    (
        "{ let [best, _, third] = few.smallest(3, |offer| offer.price); (best, third.map(|offer| offer.slot)) }",
        39,
    ),
];

/// These read only the key of the second row, so winners can take their losers along.
const SECOND_PRICES: [&str; 4] = [
    "{ let [best, rival] = offers.smallest(2, |offer| offer.price); (best, rival.map(|it| it.price)) }",
    "{ let [best, rival] = some.smallest(2, |offer| offer.price); (best, rival.map(|it| it.price)) }",
    "{ let [best, rival] = few.smallest(2, |offer| (offer.score, offer.price)); (best, rival.map(|it| it.score)) }",
    "{
        let [best, rival] = some.min_of_each_sender(|offer| offer.score).smallest(2, |offer| offer.price);
        (best, rival.filter(|it| it.price < 2).map(|it| it.price))
    }",
];

pub fn program(choice: &str) -> String {
    format!(
        "committee 7 tolerating 2;
        family Carrier;
        program choose() {{
            input offers: [{{ price: u3, score: i3, extra: u2?, luck: u3 }}] from Carrier {{read: sender, trust: sender}};
            let offers = endorse offers to {{trust: all}};
            let (some, few) = (offers.filter(|offer| offer.luck > 2), offers.filter(|offer| offer.luck == 5));
            let chosen = {choice};
            output chosen to all = declassify chosen to {{read: all}};
        }}"
    )
}

#[test]
fn every_shape_chooses_the_same_rows() {
    let others = [
        "some.smallest(6, |offer| offer.price)",
        "few.min_of_each_sender(|offer| offer.price).smallest(2, |offer| offer.score)",
        "(some.first(), few.last())",
    ];
    for source in CHOICES
        .map(|(choice, _)| choice)
        .into_iter()
        .chain(others)
        .chain(SECOND_PRICES)
        .map(program)
    {
        let central = bulkhead_language::lower(&source).unwrap();
        for (seed, (auctions, members, slots)) in
            (0..).zip([(40, 3, 2), (12, 9, 9), (1, 40, 9), (3, 2, 100)])
        {
            let engine = engine(&source, seed == 1);
            let plan = Arbitrary {
                rounds: 1,
                auctions,
                members,
                slots,
                seed,
                ..Arbitrary::default()
            };
            let workload = plan.generate(engine.interface());
            let expected = evaluate(&central, &workload, 0).unwrap();
            let narrow = [0, 30, 100, 300, 1_000, u64::MAX].map(CostModel::narrow);
            let wide = [500, 5_000, 50_000, u64::MAX].map(|exchange| CostModel::wide(exchange, 2));
            let shapes = narrow.into_iter().chain(wide);
            let by_hand = shapes.map(|shape| engine.clone().with_shape(shape));
            for engine in as_deployed(&engine).into_iter().chain(by_hand) {
                let shape = engine.shape();
                let lines = rehearse_with(&engine, &workload, Scattered::new, Scattered::unmask)
                    .unwrap()
                    .lines;
                if let Some(difference) = compare(&expected, &lines).first() {
                    panic!("{source}\nseed {seed}, {shape:?}:\n{difference}");
                }
            }
        }
    }
}

#[test]
fn heats_take_fewer_exchanges_than_pairs() {
    for (choice, in_pairs) in CHOICES {
        let engine = engine(&program(choice), false).with_shape(CostModel::SHALLOW);
        let plan = Arbitrary {
            rounds: 1,
            auctions: 12,
            members: 9,
            slots: 9,
            ..Arbitrary::default()
        };
        let exchanges = rehearse(&engine, &plan.generate(engine.interface()))
            .unwrap()
            .joints[0]
            .exchanges;
        assert!(exchanges < in_pairs, "{choice}: {exchanges}");
    }
}

#[test]
fn a_second_price_opens_few_more_bits_than_the_best_row_alone() {
    let opened_bits = |choice: &str| {
        let source = program(choice).replace("price: u3", "price: u32");
        let engine = engine(&source, false).with_shape(CostModel::wide(50_000, 24));
        let plan = Arbitrary {
            rounds: 1,
            auctions: 20,
            members: 200,
            slots: 1,
            ..Arbitrary::default()
        };
        let rehearsal = rehearse(&engine, &plan.generate(engine.interface())).unwrap();
        rehearsal.joints[0].opened_bits
    };
    let best = opened_bits("some.min_by(|offer| offer.price)");
    let both = opened_bits(SECOND_PRICES[1]);
    assert!(both < best * 3 / 2, "{both} against {best}");
}

/// Only a layer with thousands of pairs takes that gate.
#[test]
fn wide_rows_of_a_large_batch_are_chosen_many_bits_to_a_gate() {
    let source = program(SECOND_PRICES[3]).replace("price: u3", "price: u32");
    let central = bulkhead_language::lower(&source).unwrap();
    let engine = engine(&source, false).with_shape(CostModel::wide(500_000, 24));
    let plan = Arbitrary {
        rounds: 1,
        auctions: 80,
        members: 200,
        slots: 2,
        ..Arbitrary::default()
    };
    let workload = plan.generate(engine.interface());
    let usage = &rehearse(&engine, &workload).unwrap().joints[0].usage;
    assert!(usage.groups().any(|(it, _)| it == Template::KEEP_MANY));
    let shared = rehearse_with(&engine, &workload, Scattered::new, Scattered::unmask).unwrap();
    let expected = evaluate(&central, &workload, 0).unwrap();
    assert!(compare(&expected, &shared.lines).is_empty());
}
