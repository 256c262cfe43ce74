//! No number of bids stops a deployment, and no gap between rounds loses its state.

use crate::{
    accepted,
    cheats::{CARRIER, OFFERS, Play, RESERVE, SHIPPER},
};
use bulkhead_engine::{Engine, rehearse};
use bulkhead_primitives::Party;
use bulkhead_workload::{Arbitrary, compare, evaluate};
use serde_json::json;

/// Each offer is compared with every other.
const PAIRS: &str =
    "output pairs to all = offers.sum_by(|one| offers.filter(|other| other.sender < one.sender).count());";

/// Auctions with so many offers.
fn flooded<'a>(engine: &'a Engine, offers: &[u32]) -> Play<'a> {
    let offer = |play: Play<'a>, number| {
        play.bid(OFFERS, Party { number, ..CARRIER }, json!({"price": 1, "transit": 1}))
    };
    offers.iter().fold(Play::new(engine), |play, &offers| (0..offers).fold(play.auction(), offer))
}

#[test]
fn a_flooded_auction_aborts_alone_and_keeps_its_state() {
    let engine = accepted(
        &format!("state per miles; state runs: u8 = 0; runs += 1; output runs to all; {PAIRS}"),
        false,
    )
    .1;
    let mut play = flooded(&engine, &[3, 20_000, 4]);
    assert_eq!(
        play.clear(),
        [json!({"runs": 1, "pairs": 3}), json!("nobody-0"), json!({"runs": 1, "pairs": 6})]
    );
    assert_eq!(play.clear()[..2], [json!({"runs": 2, "pairs": 0}), json!({"runs": 1, "pairs": 0})]);
}

#[test]
fn a_random_value_is_drawn_again_only_if_nothing_was_released_since() {
    let draw =
        "let coin = declassify random(u8) to {read: all}; output steps to all = (0..coin).count() & 0;";
    let [late, early] = [format!("{PAIRS} {draw}"), format!("{draw} {PAIRS}")]
        .map(|body| flooded(&accepted(&body, false).1, &[3, 20_000]).clear());
    assert_eq!(late, [json!({"pairs": 3, "steps": 0}), json!("nobody-0")]);
    assert_eq!(early, [json!("nobody-0"), json!("nobody-0")]);
}

#[test]
fn loops_that_a_bid_makes_endless_abort() {
    let body = "let n = min(declassify reserve.or(0) to {read: all}, 4096);
        let mut steps: u32 = 0;
        for _ in 0..n { for _ in 0..n { steps += 1; } }
        output steps to all;";
    let engine = accepted(body, false).1;
    let play = Play::new(&engine).auction().bid(RESERVE, SHIPPER, json!(3));
    let mut play = play.auction().bid(RESERVE, SHIPPER, json!(u32::MAX));
    assert_eq!(play.clear(), [json!({"steps": 9}), json!("nobody-0")]);
}

#[test]
fn state_waits_through_rounds_that_do_not_list_its_key() {
    let body = "state per miles;
        state runs: u8 = 0;
        state takings: u32 {read: nobody} = 0;
        stage later;
        (runs, takings) = (runs + 1, takings + reserve.or(0));
        output runs to all;
        output takings to all = declassify takings to {read: all};";
    let (split, engine) = accepted(body, false);
    let mut workload =
        Arbitrary { rounds: 4, auctions: 3, ..Arbitrary::default() }.generate(&split.central().interface);
    let is_listed = |round: u64, auction| auction < [3, 1, 0, 3][round as usize];
    workload.auctions.retain(|listing| is_listed(listing.round, listing.auction));
    workload.rows.retain(|row| is_listed(row.round, row.auction));
    // `miles` is the third word. In the last round the keys come back in the opposite order.
    for (listing, miles) in workload.auctions.iter_mut().zip([10, 20, 30, 10, 30, 20, 10]) {
        listing.parameters[2] = miles;
    }

    let lines = rehearse(&engine, &workload).expect("it clears").lines;
    assert_eq!(compare(&evaluate(split.central(), &workload, 0), &lines), []);
    let runs: Vec<_> = lines.iter().flat_map(|line| line.public()).map(|public| &public["runs"]).collect();
    assert_eq!(runs, [1, 1, 1, 2, 2, 2, 3]);
}
