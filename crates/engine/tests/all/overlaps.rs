//! Tournaments that overlap with the next one, or with the work on their winners.

use crate::{
    examples::{engine, engine_for, rule},
    searches::{FAR, count, tidewater},
    uneven,
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

pub fn random_rule(rng: &mut StdRng) -> String {
    let bits = rng.random_range(2..=14);
    let mut one_of = |choices: &[&'static str]| *choices.choose(rng).unwrap();
    let eligible = one_of(&["true", "offer.luck > 1", "offer.luck == 5"]);
    let between = one_of(&[
        "",
        ".sort_by(|offer| offer.sender.number ^ auction)",
        ".filter(|offer| offer.other != limit)",
        ".map(|offer| { price: min(offer.price, offer.other), ..offer })",
        ".map(|offer| { other: offer.price + offer.other, ..offer })",
        ".concat(offers.min_of_each_sender(|offer| offer.other))",
    ]);
    let key = one_of(&["offer.price", "offer.other", "(offer.luck, offer.price)"]);
    let choice = one_of(&[
        "let [best, rival] = finalists.smallest(2, key);",
        "let [best, _, rival] = finalists.smallest(3, key);",
        "let (rival, best) = (finalists.max_by(key), finalists.min_by(key));",
    ]);
    let [first, second] = [(); 2].map(|()| {
        one_of(&[
            "best.filter(|it| it.price <= limit)",
            "rival.filter(|it| it.price < limit).map(|it| it.price).or(limit)",
            "min(best.map(|it| it.other).or(limit), limit)",
            "rival.map(|it| it.price).or(3) != limit",
            "best.map(|it| it.price).or(0) == rival.map(|it| it.price).or(0)",
            "best.map(|it| if it.price < it.other { it.luck } else { !it.luck })",
            "offers.map(|offer| best.map(|it| it.price < offer.other).or(true))",
        ])
    });
    format!(
        "committee 7 tolerating 2;
        family Carrier;
        program choose(floor: u{bits}) {{
            input offers: [{{ price: u{bits}, other: u{bits}, luck: u3 }}] from Carrier {{read: sender, trust: sender}};
            let offers = endorse offers to {{trust: all}};
            let limit = offers.get(0).map(|offer| offer.other).or(floor);
            let finalists = offers.filter(|offer| {eligible}).min_of_each_sender(|offer| offer.price){between};
            let key = |offer| {key};
            {choice}
            output chosen to all = declassify (best, rival, {first}, {second}) to {{read: all}};
        }}"
    )
}

#[test]
fn random_pairs_of_tournaments_give_the_central_results() {
    for seed in 0..120 {
        let source = random_rule(&mut StdRng::seed_from_u64(seed));
        let engine = engine(&source, seed % 7 == 0);
        uneven::agrees_at_every_price(&source, &engine, &uneven::workload(&engine, seed));
    }
}

/// Without them, a batch takes 31 exchanges and 400 products a bid.
#[test]
fn overlaps_save_lane_a_fifth_of_its_exchanges_for_few_products() {
    let engine = engine_for(&rule("lane"), FAR);
    let mpc = count(&engine, &tidewater(&engine, 250, 0));
    assert!(mpc.exchanges <= 24, "{}", mpc.exchanges);
    assert!(mpc.ands <= 440 * 50_000, "{}", mpc.ands);
}
