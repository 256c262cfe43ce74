//! Lists with a bound, in parameters, bids and state.

use crate::examples::{check, engine};
use bulkhead_engine::rehearse;
use bulkhead_workload::{Arbitrary, Listing, Workload};
use serde_json::{Value, json};

const ROLES: &str = "committee 7 tolerating 2; family Carrier; party Alice;";

/// The public output `seen` of one auction a round, with these words as its parameters.
fn seen(program: &str, rounds: &[&[u64]]) -> Vec<Value> {
    let engine = engine(&format!("{ROLES}{program}"), false);
    let plan = Arbitrary {
        rounds: rounds.len() as u64,
        ..Arbitrary::default()
    };
    let listing = |(round, words): (u64, &&[u64])| Listing {
        round,
        auction: 0,
        parameters: words.to_vec(),
    };
    let workload = Workload {
        auctions: (0..).zip(rounds).map(listing).collect(),
        ..plan.generate(engine.interface())
    };
    let lines = rehearse(&engine, &workload).unwrap().lines;
    lines
        .iter()
        .map(|line| json!(line)["public"]["seen"].clone())
        .collect()
}

const fn carrier(number: u64) -> u64 {
    number << 8
}

#[test]
fn a_full_table_keeps_its_parties_and_takes_no_newcomer() {
    let program = "program count(who: Carrier) {
        state per (); state wins: Table(u8; ..2) = [];
        output seen to all = wins.list();
        wins = wins.push((who, wins.value_of(who).or(0) + 1)).to_table();
    }";
    let winners = [5, 3, 0, 5, 9, 9].map(|number| [carrier(number)]);
    let seen = seen(program, &winners.each_ref().map(|it| &it[..]));
    assert_eq!(seen[0], json!([]));
    assert_eq!(seen[5], json!([["carrier-3", 1], ["carrier-5", 2]]));
}

#[test]
fn the_largest_table_compiles_and_runs() {
    let program = "program count(who: Carrier) {
        group per round; state per group; state wins: Table(u8; ..1024) = [];
        wins = wins.concat(across_group((who, 1 as u8))).totals_by_key(|it| it.0, |it| it.1).to_table();
        output seen to all = wins;
    }";
    let seen = seen(program, &[&[carrier(7)], &[carrier(7)]]);
    assert_eq!(seen[1], json!({"carrier-7": 2}));
}

#[test]
fn a_full_list_keeps_its_first_rows() {
    let program = "program recent(rate: u8) {
        state per (); state rates: [u8; ..2] = [];
        output seen to all = rates;
        rates = [rate].concat(rates);
    }";
    assert_eq!(seen(program, &[&[1], &[2], &[3], &[4]])[3], json!([3, 2]));
}

#[test]
fn a_posted_list_with_gaps_and_false_parties_is_an_honest_one() {
    let program =
        "program echo(invited: [party; ..5]) { output seen to all = (invited, invited[0]); }";
    let (no_role, second_alice) = (carrier(4) + 9, carrier(1) + 1);
    let words = [
        0,
        carrier(8),
        1,
        carrier(2),
        1,
        no_role,
        1,
        second_alice,
        1,
        1,
    ];
    let list = ["carrier-2", "carrier-0", "carrier-0", "alice-0"];
    assert_eq!(seen(program, &[&words]), [json!([list, "carrier-2"])]);
}

#[test]
fn the_engine_gives_the_central_result_although_bids_have_gaps() {
    let source = format!(
        "{ROLES} enum Stop {{ Pick, Drop(u4), Rest }}
        program routes(lane: u2, legs: [[u8; ..2]; ..2]) {{
            state per lane;
            state open: Table(u16; ..3) = [];
            state hidden: Table(u16; ..3) {{read: nobody}} = [];
            state recent: [Stop; ..3] {{read: nobody}} = [];
            input routes: [{{ stops: [Stop; ..3], friends: [party; ..2] }}] from Carrier {{read: sender, trust: sender}};
            let routes = endorse routes to {{trust: all}};
            let firsts = routes.map(|route| route.stops[0]);
            output seen to all = declassify (legs, routes, firsts, hidden, recent) to {{read: all}};
            open = open.concat(routes.map(|it| (it.sender, it.stops.count() as u16))).to_table();
            output own to each = declassify open to {{read: each}};
            let named = routes.map(|route| route.friends).flatten().map(|it| (it, 1 as u16));
            hidden = hidden.concat(named).totals_by_key(|it| it.0, |it| it.1).to_table();
            recent = firsts.filter(|stop| stop is Drop).concat(recent);
        }}"
    );
    check("routes", &source, |engine| {
        let plan = Arbitrary {
            rounds: 6,
            ..Arbitrary::default()
        };
        let mut workload = plan.generate(engine.interface());
        let bids = workload
            .rows
            .iter_mut()
            .filter_map(|row| row.words.as_mut());
        // The first row is absent, and its bits are still there.
        for words in bids.step_by(3) {
            words[0] = 0;
        }
        workload
    });
}

#[test]
fn a_list_is_written_as_its_rows_and_refused_if_too_long() {
    let engine = engine(&format!("{ROLES} program p(stops: [u8?; ..2]) {{}}"), false);
    let interface = engine.interface();
    let shape = &interface.parameters[0].shape;
    for list in [json!([]), json!([4]), json!([null, 5])] {
        let words = interface.from_json(shape, &list).unwrap();
        assert_eq!(words.len(), shape.columns().len());
        assert_eq!(interface.words_to_json(shape, &words), list);
    }
    let refusal = interface.from_json(shape, &json!([1, 2, 3])).unwrap_err();
    assert_eq!(refusal.expected, "an array of up to 2 values");
}
