//! No number of bids stops a deployment, and no gap between rounds loses its state.

use super::{
    accepted,
    cheats::{CARRIER, OFFERS, Play, RESERVE, SHIPPER},
};
use bulkhead_engine::{Engine, rehearse};
use bulkhead_primitives::Party;
use bulkhead_workload::{Arbitrary, compare, evaluate};
use serde_json::json;

/// Each offer is compared with every other.
const PAIRS: &str = "output pairs to all = offers.sum_by(|one| offers.filter(|other| other.sender < one.sender).count());";

/// Auctions with so many offers.
fn flooded<'a>(engine: &'a Engine, offers: &[u32]) -> Play<'a> {
    let offer = |play: Play<'a>, number| {
        play.bid(
            OFFERS,
            Party { number, ..CARRIER },
            json!({"price": 1, "transit": 1}),
        )
    };
    offers.iter().fold(Play::new(engine), |play, &offers| {
        (0..offers).fold(play.auction(), offer)
    })
}

#[test]
fn a_flooded_auction_gets_its_result_and_keeps_its_state() {
    let engine = accepted(
        &format!("state per miles; state runs: u8 = 0; runs += 1; output runs to all; {PAIRS}"),
        false,
    )
    .1;
    let mut play = flooded(&engine, &[3, 4_100]);
    assert_eq!(
        play.clear(),
        [
            json!({"runs": 1, "pairs": 3}),
            json!({"runs": 1, "pairs": 4_100 * 4_099 / 2})
        ]
    );
    assert_eq!(
        play.clear(),
        [
            json!({"runs": 2, "pairs": 0}),
            json!({"runs": 2, "pairs": 0})
        ]
    );
}

#[test]
fn a_loop_that_a_bid_makes_long_runs_to_its_end() {
    let body = "let n = min(declassify reserve.or(0) to {read: all}, 1025);
        let mut steps: u32 = 0;
        for _ in 0..n { for _ in 0..n { steps += 1; } }
        output steps to all;";
    let engine = accepted(body, false).1;
    let play = Play::new(&engine).auction().bid(RESERVE, SHIPPER, json!(3));
    let mut play = play.auction().bid(RESERVE, SHIPPER, json!(u32::MAX));
    assert_eq!(
        play.clear(),
        [json!({"steps": 9}), json!({"steps": 1025 * 1025})]
    );
}

#[test]
fn the_footprint_bounds_rows_and_turns_whatever_the_bids_say() {
    let footprint = |body: &str| accepted(body, false).1.footprint(10_000);
    assert_eq!(footprint(PAIRS).rows, 10_000 * 10_000);

    // Groups share the rows between them, and joining two lists only doubles them.
    let totals = "output total to each = declassify offers.by_sender(|_, own| own.sum_by(|it| it.price)) to {read: each};";
    assert!((10_000..=20_000).contains(&footprint(totals).rows));
    assert_eq!(
        footprint("output n to all = offers.concat(offers).map(|it| it.slot);").rows,
        20_000
    );

    let loops = "let n = min(declassify reserve.or(0) to {read: all}, 100);
        let mut steps: u32 = 0;
        for _ in 0..n { for _ in 0..n { steps += 1; } }
        output steps to all;";
    assert_eq!(footprint(loops).turns, 100 + 100 * 100);

    let growing = |step: &str| {
        footprint(&format!(
            "let mut slots = offers.map(|it| it.slot);
            for _ in offers {{ slots = slots.concat({step}); }}
            output slots to all;"
        ))
    };
    assert_eq!(
        growing("offers.map(|it| it.slot)").rows / 10_000 / 10_000,
        1
    );
    assert_eq!(growing("slots").rows, u64::MAX);
}

#[test]
fn the_footprint_sees_a_list_that_only_starts_to_grow_late() {
    // `copy` is longer than `seen` for ten turns, so at first it looks as if it never grew.
    let body = "let mut seen: [u32] = [];
        let mut copy = 0..10;
        let mut most: u32 = 0;
        for _ in offers {
            most = copy.map(|one| copy.map(|other| one + other)).flatten().count();
            copy = seen;
            seen = seen.push(most);
        }
        output most to all;";
    let engine = accepted(body, false).1;
    let rows = 38 * 38;
    assert_eq!(flooded(&engine, &[40]).clear(), [json!({"most": rows})]);
    assert!(
        (rows..2 * rows).contains(&engine.footprint(40).rows),
        "{:?}",
        engine.footprint(40)
    );
}

#[test]
fn the_footprint_sees_a_small_number_become_large_by_way_of_its_sign() {
    let body = "let transits = declassify offers.map(|offer| offer.transit) to {read: all};
        let ranges = transits.map(|transit| 0..min(transit as i8 as u32, 4095));
        output rows to all = ranges.flatten().count();";
    let engine = accepted(body, false).1;
    let mut play =
        Play::new(&engine)
            .auction()
            .bid(OFFERS, CARRIER, json!({"price": 1, "transit": 255}));
    assert_eq!(play.clear(), [json!({"rows": 4095})]);
    assert!(
        engine.footprint(1).rows >= 4095,
        "{:?}",
        engine.footprint(1)
    );
}

#[test]
fn a_list_may_have_fewer_slots() {
    let engine = accepted(
        "input few: [u8] slots 3 from Carrier {read: sender, trust: sender};",
        false,
    )
    .1;
    let interface = engine.interface();
    let may_give = |slot| interface.may_give(&interface.inputs[2], CARRIER, slot, &[]);
    assert_eq!([0, 2, 3, 255].map(may_give), [true, true, false, false]);

    for wrong in [
        "[u8] slots 0 from Carrier",
        "[u8] slots 257 from Carrier",
        "u8? slots 2 from shipper",
    ] {
        let text = super::program(&format!("input few: {wrong} {{read: all, trust: nobody}};"));
        let errors = bulkhead_language::lower(&text).expect_err(wrong);
        assert!(super::rendered(&errors, &text).contains(" slot"), "{wrong}");
    }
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
    let mut workload = Arbitrary {
        rounds: 4,
        auctions: 3,
        ..Arbitrary::default()
    }
    .generate(&split.central().interface);
    let is_listed = |round: u64, auction| auction < [3, 1, 0, 3][round as usize];
    workload
        .auctions
        .retain(|listing| is_listed(listing.round, listing.auction));
    workload
        .rows
        .retain(|row| is_listed(row.round, row.auction));
    // `miles` is the third word. In the last round the keys come back in the opposite order.
    for (listing, miles) in workload
        .auctions
        .iter_mut()
        .zip([10, 20, 30, 10, 30, 20, 10])
    {
        listing.parameters[2] = miles;
    }

    let lines = rehearse(&engine, &workload).expect("it clears").lines;
    assert_eq!(
        compare(&evaluate(split.central(), &workload, 0).unwrap(), &lines),
        []
    );
    let runs: Vec<_> = lines
        .iter()
        .flat_map(|line| line.public())
        .map(|public| &public["runs"])
        .collect();
    assert_eq!(runs, [1, 1, 1, 2, 2, 2, 3]);
}
