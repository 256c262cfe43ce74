//! What a carrier sends by hand: old files, repeats, and taking things back at a full quota.

use super::{Board, NORFOLK, in_force, keep, offer, until_in_force, wins};
use crate::{Expect, agent::Agent};
use serde_json::json;
use std::fs;

const COLUMNS: &str = "round,auction,linehaul,fuel,transit";

impl Board {
    fn admit_small(&self, quota: &str) -> Agent {
        let rule = self.rule;
        let init = format!("bidder bidders/small init --cluster cluster.toml --deployment {rule}");
        let key = self.run(&init).succeeds();
        self.run(&format!(
            "admin admit {rule} carrier-9={} {quota}",
            key.trim()
        ))
        .succeeds();
        self.agent("small")
    }

    /// Rounds 0 and 1 have four loads each, of other lengths.
    fn with_two_rounds() -> Self {
        let board = Self::new("lane");
        let loads = "0,shipper-0,100\n".repeat(4) + &"1,shipper-0,2000\n".repeat(4);
        board.list(&format!("round,shipper,miles\n{loads}"));
        board
    }
}

#[test]
fn an_old_file_neither_bids_nor_withdraws_in_the_next_round() {
    let board = Board::with_two_rounds();
    let carrier = board.agent("carrier-0");
    let _running = carrier.start();
    let send = |round: u8, file: &str| {
        let request = format!("POST /v1/rounds/{round}/bids/offers");
        carrier
            .upload(&request, &format!("auction,linehaul,fuel,transit,{file}"))
            .0
    };
    let files = [
        "round
0,500,1,9,0",
        "round
0,,,,0",
        "miles
1,500,1,9,100",
        "miles
1,,,,100",
    ];
    assert_eq!(files.map(|file| send(0, file)), [200; 4]);
    board.close();
    assert_eq!(files.map(|file| send(1, file)), [422; 4]);
    // A new file may have the very same prices under the same numbers.
    assert_eq!(
        send(
            1,
            "round
0,500,1,9,1"
        ),
        200
    );
    assert_eq!(
        send(
            1,
            "miles
0,,,,2000"
        ),
        200
    );
}

#[test]
fn an_old_file_is_known_on_another_folder() {
    let board = Board::with_two_rounds();
    board.copy_of(&board.agent("carrier-0"));
    fs::write(board.path("old.csv"), format!("{COLUMNS}\n0,0,500,1,9\n")).unwrap();
    board
        .run("bidder bidders/carrier-0 --round 0 upload offers old.csv")
        .succeeds();
    let mut again = board.run("bidder bidders/copy --round 1 upload offers old.csv");
    let is_taken = again.output().unwrap().status.success();
    assert!(!is_taken, "an old file has bid on another load");
}

#[test]
fn a_file_that_came_too_late_does_not_slide_into_the_next_round() {
    let board = Board::with_two_rounds();
    fs::write(board.path("late.csv"), format!("{COLUMNS}\n0,0,500,1,9\n")).unwrap();
    board.close();
    let carrier = |words: &str| board.run(&format!("bidder bidders/carrier-0 {words}"));
    carrier("--round 0 results").succeeds();
    carrier("--round 0 upload offers late.csv").fails();
    let refusal = carrier("--round 1 upload offers late.csv").fails();
    assert!(refusal.contains("`round` is 0 here"), "{refusal}");
}

#[test]
fn a_file_brings_back_a_withdrawn_bid_only_if_that_is_meant() {
    let board = Board::with_two_rounds();
    let carrier = board.agent("carrier-0");
    let running = carrier.start();
    let file = format!("{COLUMNS}\n0,0,500,1,9\n0,1,600,1,9\n");
    let send =
        |query: &str| carrier.upload(&format!("POST /v1/rounds/0/bids/offers{query}"), &file);
    let withdraw = || carrier.ask("DELETE /v1/rounds/0/bids/offers/1/0", "").0;
    assert_eq!((send("").0, withdraw()), (200, 200));
    let (status, problem) = send("");
    assert_eq!((status, &problem["confirm"]), (409, &json!(["revive"])));
    assert_eq!(problem["rows"][0]["row"], 3);
    assert_eq!((send("?revive=true").0, withdraw()), (200, 200));
    drop(running);

    carrier.lose_folder();
    fs::write(board.path("again.csv"), &file).unwrap();
    board
        .run("bidder bidders/carrier-0 --round 0 sheets")
        .succeeds();
    let upload = "bidder bidders/carrier-0 --round 0 upload offers again.csv";
    assert!(board.run(upload).fails().contains("line 3"));
    board.run(upload).arg("--revive").succeeds();
}

#[test]
fn a_named_bid_is_known_after_a_lost_disk_and_the_close() {
    let board = Board::with_two_rounds();
    let value = r#"{"linehaul":500,"fuel":1,"transit":9}"#;
    let command =
        format!("bidder bidders/carrier-0 --round 0 --request-name a bid offers 0 {value}");
    board.run(&command).succeeds();
    board.close();
    let carrier = board.agent("carrier-0");
    carrier.lose_folder();
    assert!(board.run(&command).succeeds().contains(r#""repeat":true"#));
    carrier.lose_folder();
    let _running = carrier.start();
    carrier.until("/v1/status", |it| it["window"]["round"] == 1);
    let send = |name: &str| {
        let header = format!("\r\nIdempotency-Key: {name}");
        carrier.ask_with("PUT /v1/rounds/0/bids/offers/0/0", &header, value)
    };
    let (status, answer) = send("a");
    assert_eq!((status, &answer["repeat"]), (200, &json!(true)), "{answer}");
    assert_eq!(send("b").0, 409);
}

#[test]
fn bids_are_withdrawn_one_by_one_beyond_the_quota_of_sheets() {
    let board = Board::new("lane");
    board.list(&format!("shipper,miles\n{}", "shipper-0,100\n".repeat(40)));
    let carrier = board.admit_small("--bids 40 --sheets 1");
    let _running = carrier.start();
    let rows = String::from_iter((0..40).map(|auction| format!("\n0,{auction},500,1,9")));
    let sent = carrier.upload("POST /v1/rounds/0/bids/offers", &format!("{COLUMNS}{rows}"));
    assert_eq!(sent.0, 200);
    for auction in [0, 0].into_iter().chain(0..40) {
        let request = format!("DELETE /v1/rounds/0/bids/offers/{auction}/0");
        assert_eq!(carrier.ask(&request, "").0, 200, "auction {auction}");
    }
}

fn drops_at_a_full_quota(quota: &str) {
    let board = Board::new("freight_confirmed");
    let carrier = board.admit_small(quota);
    board.post(1, &[NORFOLK; 3]);
    board.close();
    board.close();
    let running = carrier.start();
    let offers = json!([0, 1, 2].map(|auction| json!({"auction": auction, "value": offer(500)})));
    assert_eq!(
        carrier
            .ask("POST /v1/rounds/1/bids/offers", &offers.to_string())
            .0,
        200
    );
    board.close();
    assert_eq!(carrier.ask("POST /v1/rounds/1/confirm", "[0, 1, 2]").0, 200);
    for is_repeat in [false, true] {
        let (status, answer) =
            carrier.ask_with("POST /v1/rounds/1/drop", "\r\nIdempotency-Key: a", "[0]");
        assert_eq!(
            (status, answer["repeat"] == true),
            (200, is_repeat),
            "{answer}"
        );
    }
    drop(running);
    board
        .run("bidder bidders/small --round 1 drop 1")
        .succeeds();
    board.close();
    let _running = carrier.start();
    let awards = carrier.until("/v1/awards", |it| it[0].is_object());
    assert_eq!((&awards[0]["auction"], awards.get(1)), (&json!(2), None));
}

#[test]
fn a_full_quota_of_bids_refuses_no_drop() {
    drops_at_a_full_quota("--bids 3");
}

#[test]
fn nor_does_a_full_quota_of_sheets() {
    drops_at_a_full_quota("--sheets 1");
}

/// The cap of 1 on short loads makes the wider standing bid pass over the first auctions.
fn overlapping_standing_bids_are_placed_and_taken_back(quota: &str) {
    let board = Board::new("lane");
    let loads = "shipper-0,100\n".repeat(10) + &"shipper-0,2000\n".repeat(20);
    board.list(&format!("shipper,miles\n{loads}"));
    let carrier = board.admit_small(quota);
    let _running = carrier.start();
    let value = json!({"linehaul": 500, "fuel": 1, "transit": 9});
    for (name, cap, miles) in [("short", 1, 100), ("all", 10, 2000)] {
        let mut terms = json!({"input": "offers", "value": value, "wins_max": cap});
        terms["limits"] = json!({"miles": {"max": miles}});
        keep(&carrier, name, terms);
    }
    let bids = until_in_force(&carrier, 0, 10);
    let rows = in_force(&bids).into_iter();
    let rows = String::from_iter(rows.map(|it| format!("\n0,{},,,", it["auction"])));
    let (status, answer) =
        carrier.upload("POST /v1/rounds/0/bids/offers", &format!("{COLUMNS}{rows}"));
    assert_eq!((status, &answer["saved"]), (200, &json!(10)), "{answer}");
    board.close();
    assert_eq!(wins(&carrier, 0), json!([0, 0]));
}

#[test]
fn overlapping_standing_bids_leave_the_quota_for_withdrawals() {
    overlapping_standing_bids_are_placed_and_taken_back("--bids 20");
}

#[test]
fn overlapping_standing_bids_fill_a_short_quota() {
    overlapping_standing_bids_are_placed_and_taken_back("--bids 10");
}
