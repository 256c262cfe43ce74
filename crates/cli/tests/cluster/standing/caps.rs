//! A standing bid's cap through second folders, changes, quotas and groups.

mod backups;
mod by_hand;

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead,
    confirming::{load, offer},
    example,
};
use serde_json::{Value as Json, json};
use std::{fs, path::PathBuf, process::Command};
use tempfile::TempDir;

/// A cluster whose windows are closed by hand, and a shipper's agent.
struct Board {
    shipper: Agent,
    rule: &'static str,
    _running: [Running; 2],
    folder: TempDir,
    _turn: Turn,
}

impl Board {
    fn new(rule: &'static str) -> Self {
        let turn = Turn::take();
        let folder = TempDir::new().unwrap();
        let operators = Running::up(bulkhead("up {} {}", &[&folder.path(), &example(rule)]));
        let shipper = Agent::at(folder.path().join("bidders/shipper-0"));
        Self {
            _running: [shipper.start(), operators],
            shipper,
            rule,
            folder,
            _turn: turn,
        }
    }

    fn path(&self, within: &str) -> PathBuf {
        self.folder.path().join(within)
    }

    fn agent(&self, name: &str) -> Agent {
        Agent::at(self.path("bidders").join(name))
    }

    /// The agent must be stopped.
    fn copy_of(&self, agent: &Agent) -> Agent {
        let copy = self.agent("copy");
        let mut command = Command::new("cp");
        command.arg("-a").args([&agent.home, &copy.home]).succeeds();
        copy
    }

    fn run(&self, words: &str) -> Command {
        let mut command = bulkhead(words, &[]);
        command.current_dir(self.folder.path());
        command
    }

    fn carrier_with_five_bids(&self) -> Agent {
        let init = "bidder bidders/small init --cluster cluster.toml --deployment lane";
        let key = self.run(init).succeeds();
        let admit = format!("admin admit lane carrier-9={} --bids 5", key.trim());
        self.run(&admit).succeeds();
        self.agent("small")
    }

    fn close(&self) {
        close(self.folder.path(), self.rule);
    }

    /// Posts a load from each origin.
    fn post(&self, round: u32, origins: &[&str]) {
        let from = |(reference, origin): (u32, &&str)| {
            let mut load = load(reference);
            load["parameters"]["origin"] = (*origin).into();
            load
        };
        let loads: Json = (100 * round..).zip(origins).map(from).collect();
        let request = format!("POST /v1/loads?first_round={round}");
        let (status, answer) = self.shipper.ask(&request, &loads.to_string());
        assert_eq!(status, 200, "{answer}");
    }

    fn list(&self, csv: &str) {
        fs::write(self.path("listed.csv"), csv).unwrap();
        let words = format!("admin list {} listed.csv --round 0", self.rule);
        self.run(&words).succeeds();
    }
}

const NORFOLK: &str = "Norfolk, VA";
const DALLAS: &str = "Dallas, TX";

fn put(agent: &Agent, name: &str, mut terms: Json) -> (u16, Json) {
    terms["expires"] = "2100-01-01T00:00:00Z".into();
    if terms["limits"].is_null() {
        terms["limits"] = json!({});
    }
    let request = format!("PUT /v1/standing-bids/{name}?unmatched=true");
    agent.ask(&request, &terms.to_string())
}

fn keep(agent: &Agent, name: &str, terms: Json) {
    let (status, answer) = put(agent, name, terms);
    assert_eq!(status, 200, "{answer}");
}

fn offers(dollars: u32, wins_max: u32) -> Json {
    json!({"input": "offers", "value": offer(dollars), "wins_max": wins_max})
}

/// Those that have their receipts, and are no withdrawals.
fn in_force(bids: &Json) -> Vec<&Json> {
    let bids = bids.as_array().unwrap().iter();
    Vec::from_iter(bids.filter(|it| it["receipts"] == 5 && it["withdrawn"] == false))
}

fn until_in_force(agent: &Agent, round: u32, count: usize) -> Json {
    let path = format!("/v1/rounds/{round}/bids");
    agent.until(&path, |bids| in_force(bids).len() >= count)
}

/// The wins of each standing bid, up to and with this round.
fn wins(agent: &Agent, round: u32) -> Json {
    let all = agent.until("/v1/standing-bids", |all| {
        all[0]["uncounted_round"] == round + 1
    });
    let all = all.as_array().unwrap().iter();
    all.map(|it| it["won"].clone()).collect()
}

#[test]
fn two_folders_with_the_same_standing_bids_win_each_cap_once() {
    let board = Board::new("freight");
    let carrier = board.agent("carrier-0");
    let running = carrier.start();
    let towns = ["Akron", "Boise", "Casper", "Dover"];
    for town in towns {
        let mut terms = offers(500, 2);
        terms["search"] = town.into();
        keep(&carrier, town, terms);
    }
    drop(running);
    let copy = board.copy_of(&carrier);
    let _running = [carrier.start(), copy.start()];
    for (round, town) in (1..).zip(towns) {
        board.post(round, &[town; 20]);
        board.close();
        until_in_force(&copy, round, 2);
    }
    board.close();
    assert_eq!(wins(&carrier, 4), json!([2, 2, 2, 2]));
}

#[test]
fn a_change_reaches_the_open_bids_or_is_refused() {
    let board = Board::new("freight");
    board.post(1, &[NORFOLK; 5]);
    board.close();
    let carrier = board.agent("carrier-0");
    let running = carrier.start();
    carrier.until("/v1/rounds/1/auctions", |it| it[4].is_object());
    let by_hand = carrier.ask("PUT /v1/rounds/1/bids/offers/4/0", &offer(333).to_string());
    assert_eq!(by_hand.0, 200);
    keep(&carrier, "all", offers(500, 1));
    drop(running);
    let backup = board.copy_of(&carrier);
    let running = carrier.start();
    keep(&carrier, "all", offers(500, 4));
    until_in_force(&carrier, 1, 4);
    let prices = || {
        let bids = carrier.ask("GET /v1/rounds/1/bids", "").1;
        let prices = in_force(&bids).into_iter();
        Json::from_iter(prices.map(|it| it["value"]["linehaul"].clone()))
    };

    keep(&carrier, "all", offers(700, 2));
    assert_eq!(prices(), json!(["700.00", "333.00"]));
    keep(&carrier, "all", offers(700, 5));
    until_in_force(&carrier, 1, 5);
    // So does the cap of a new one.
    keep(&carrier, "few", offers(600, 3));
    assert_eq!(prices(), json!(["700.00", "700.00", "333.00"]));

    // The backup cannot tell these bids from any that were made by hand.
    drop(running);
    let _running = backup.start();
    let (status, problem) = put(&backup, "all", offers(800, 1));
    assert_eq!(status, 409, "{problem}");
    // Nor once it has heard that its copy has ended.
    backup.until("/v1/standing-bids", |it| it[0]["state"] == "hindered");
    let (status, problem) = put(&backup, "all", offers(800, 1));
    assert_eq!(status, 409, "{problem}");
    let kept = backup.ask("GET /v1/standing-bids", "").1;
    assert_eq!(kept[0]["terms"]["value"]["linehaul"], "500.00");
}

/// Bug 3121. Programs for release 4760f03e know of no `only_suited`.
#[test]
fn one_that_does_not_suit_an_open_load_is_kept_and_shows_that_to_nobody_but_its_owner() {
    let board = Board::new("freight");
    board.post(1, &[NORFOLK; 2]);
    board.close();
    let carrier = board.agent("carrier-0");
    let _running = carrier.start();
    carrier.until("/v1/rounds/1/auctions", |it| it[1].is_object());
    let mut too_small = offers(500, 2);
    too_small["value"]["payload"] = 1.into();
    keep(&carrier, "all", too_small);
    until_in_force(&carrier, 1, 2);
    carrier.until("/v1/standing-bids", |it| it[0]["state"] == "hindered");
    board.close();
    assert_eq!(wins(&carrier, 1), json!([0]));
}

#[test]
fn a_cap_is_not_lowered_under_what_has_been_confirmed() {
    let board = Board::new("freight_confirmed");
    board.post(1, &[NORFOLK; 3]);
    board.close();
    board.close();
    let carrier = board.agent("carrier-0");
    let _running = carrier.start();
    keep(&carrier, "all", offers(500, 9));
    until_in_force(&carrier, 1, 3);
    board.close();
    until_in_force(&carrier, 1, 6);
    assert_eq!(put(&carrier, "all", offers(500, 2)).0, 409);
    keep(&carrier, "all", offers(500, 3));
    board.close();
    assert_eq!(wins(&carrier, 1), json!([3]));
}

#[test]
fn trucks_are_stated_although_another_lanes_load_comes_first() {
    let board = Board::new("freight");
    board.post(1, &[DALLAS, NORFOLK, NORFOLK, NORFOLK]);
    let carrier = board.agent("carrier-0");
    let _running = carrier.start();
    let trucks = json!({"input": "fleet", "value": {"trucks": 1}, "wins_max": 50});
    for (name, mut terms) in [("trucks", trucks), ("offers", offers(500, 50))] {
        terms["limits"] = json!({"origin": {"contains": ", VA"}});
        keep(&carrier, name, terms);
    }
    board.close();
    until_in_force(&carrier, 1, 3);
    board.close();
    assert_eq!(wins(&carrier, 1), json!([1, 1]));
}

#[test]
fn a_standing_bid_uses_its_quota_and_names_what_holds_it_back() {
    let board = Board::new("lane");
    board.list(&format!("shipper,miles\n{}", "shipper-0,100\n".repeat(15)));
    let carrier = board.carrier_with_five_bids();
    let _running = carrier.start();
    let value = json!({"linehaul": 500, "fuel": 1, "transit": 9});
    keep(
        &carrier,
        "all",
        json!({"input": "offers", "value": value, "wins_max": 100}),
    );
    assert_eq!(in_force(&until_in_force(&carrier, 0, 5)).len(), 5);
    let all = carrier.until("/v1/standing-bids", |it| it[0]["state"] == "hindered");
    let hindrance = all[0]["hindrance"].as_str().unwrap();
    assert!(hindrance.contains("quota of 5 bids"), "{hindrance}");
}

#[test]
fn a_package_takes_room_for_every_lane_that_it_may_win() {
    let board = Board::new("packages");
    board.list(&format!("shipper\n{}shipper-1\n", "shipper-0\n".repeat(3)));
    let carrier = board.agent("carrier-0");
    let _running = carrier.start();
    let value = json!({"lanes": 7, "price": 1});
    keep(
        &carrier,
        "lanes",
        json!({"input": "packages", "value": value, "wins_max": 2}),
    );
    let places = |count| {
        let bids = until_in_force(&carrier, 0, count);
        let bids = in_force(&bids).into_iter();
        Json::from_iter(bids.map(|it| json!([it["input"], it["auction"]])))
    };
    assert_eq!(places(1), json!([["packages", 3]]));
    keep(
        &carrier,
        "singly",
        json!({"input": "offers", "value": {"price": 1}, "wins_max": 2}),
    );
    assert_eq!(
        places(2),
        json!([["offers", 0], ["offers", 3], ["packages", 3]])
    );
}

#[test]
fn the_command_confirms_the_offers_that_it_last_showed() {
    let board = Board::new("freight_confirmed");
    let carrier = |words: &str| board.run(&format!("bidder bidders/carrier-0 {words}"));
    board.post(1, &[NORFOLK]);
    board.close();
    board.close();
    board.post(2, &[DALLAS]);
    carrier("auctions").succeeds();
    carrier(&format!("bid offers 0 {}", offer(500))).succeeds();
    board.close();
    assert!(carrier("offered").succeeds().contains(NORFOLK));
    for answer in ["drop 0", "bid confirm 0 true", "confirm 0"] {
        assert!(carrier(answer).succeeds().contains(r#""round":1,"#));
    }
    // One that comes late does not answer the next round's offers.
    board.close();
    board.close();
    assert!(carrier("confirm 0").fails().contains("round 1 has closed"));
}

#[test]
fn a_restored_folder_confirms_what_its_standing_bid_has_bid_and_nothing_else() {
    let board = Board::new("freight_confirmed");
    board.post(1, &[NORFOLK; 3]);
    let carrier = board.agent("carrier-0");
    let running = carrier.start();
    keep(&carrier, "all", offers(500, 9));
    drop(running);
    let backup = board.copy_of(&carrier);
    let running = carrier.start();
    board.close();
    board.close();
    until_in_force(&carrier, 1, 3);
    let by_hand = carrier.ask("PUT /v1/rounds/1/bids/offers/1/0", &offer(499).to_string());
    assert_eq!(by_hand.0, 200);
    drop(running);
    board.close();
    let _running = backup.start();
    until_in_force(&backup, 1, 5);
    board.close();
    assert_eq!(wins(&backup, 1), json!([2]));
}

#[test]
fn a_bid_by_hand_in_the_next_round_counts_against_the_cap() {
    let board = Board::new("lane");
    board.list(&format!("shipper,miles\n{}", "shipper-0,100\n".repeat(3)));
    board.run("admin list lane listed.csv --round 1").succeeds();
    let carrier = board.agent("carrier-0");
    let _running = carrier.start();
    let value = json!({"linehaul": 500, "fuel": 1, "transit": 9});
    let by_hand = carrier.ask("PUT /v1/rounds/1/bids/offers/0/0", &value.to_string());
    assert_eq!(by_hand.0, 200);
    keep(
        &carrier,
        "all",
        json!({"input": "offers", "value": value, "wins_max": 2}),
    );
    assert_eq!(in_force(&until_in_force(&carrier, 0, 1)).len(), 1);
}

#[test]
fn an_award_of_a_round_that_was_closed_by_hand_is_dated_by_that_close() {
    let board = Board::new("freight");
    board.post(1, &[NORFOLK]);
    board.close();
    let carrier = board.agent("carrier-0");
    let running = carrier.start();
    keep(&carrier, "all", offers(500, 1));
    until_in_force(&carrier, 1, 1);
    drop(running);
    board.close();
    let time_at =
        |agent: &Agent| agent.until("/v1/awards", |it| it[0].is_object())[0]["time"].clone();
    let present = time_at(&board.shipper);
    std::thread::sleep(std::time::Duration::from_secs(2));
    let _running = carrier.start();
    assert_eq!(
        time_at(&carrier),
        present,
        "the award is dated by its reading"
    );
}

#[test]
fn a_file_of_bids_that_names_neither_round_nor_load_is_taken_in_no_round() {
    let board = Board::new("lane");
    board.list("shipper,miles\nshipper-0,100\n");
    fs::write(board.path("listed.csv"), "shipper,miles\nshipper-0,2000\n").unwrap();
    board.run("admin list lane listed.csv --round 1").succeeds();
    let carrier = board.agent("carrier-0");
    let _running = carrier.start();
    let file = "auction,linehaul,fuel,transit\n0,500,1,9\n";
    assert_eq!(carrier.upload("POST /v1/rounds/0/bids/offers", file).0, 422);
    board.close();
    let (status, _) = carrier.upload("POST /v1/rounds/1/bids/offers", file);
    assert_eq!(status, 422, "an old file has bid on another load");
}

#[test]
fn with_no_quota_for_a_new_price_the_bids_at_the_old_one_are_withdrawn() {
    let board = Board::new("lane");
    let carrier = board.carrier_with_five_bids();
    board.list(&format!("shipper,miles\n{}", "shipper-0,100\n".repeat(5)));
    let _running = carrier.start();
    let terms = |price: u32| {
        let value = json!({"linehaul": price, "fuel": 1, "transit": 9});
        json!({"input": "offers", "value": value, "wins_max": 100})
    };
    keep(&carrier, "all", terms(500));
    until_in_force(&carrier, 0, 5);
    keep(&carrier, "all", terms(700));
    assert!(in_force(&carrier.ask("GET /v1/rounds/0/bids", "").1).is_empty());
}

#[test]
fn a_bid_by_hand_at_the_same_price_does_not_hinder_a_change() {
    let board = Board::new("freight");
    board.post(1, &[NORFOLK; 2]);
    board.close();
    let carrier = board.agent("carrier-0");
    let _running = carrier.start();
    carrier.until("/v1/rounds/1/auctions", |it| it[1].is_object());
    let by_hand = carrier.ask("PUT /v1/rounds/1/bids/offers/1/0", &offer(500).to_string());
    assert_eq!(by_hand.0, 200);
    keep(&carrier, "all", offers(500, 2));
    until_in_force(&carrier, 1, 2);
    let (status, problem) = put(&carrier, "all", offers(700, 2));
    assert_eq!(status, 200, "the new price is refused: {problem}");
}

#[test]
fn nor_does_one_from_another_folder() {
    let board = Board::new("freight");
    board.post(1, &[NORFOLK; 2]);
    board.close();
    let carrier = board.agent("carrier-0");
    let running = carrier.start();
    carrier.until("/v1/rounds/1/auctions", |it| it[1].is_object());
    let by_hand = carrier.ask("PUT /v1/rounds/1/bids/offers/1/0", &offer(500).to_string());
    assert_eq!(by_hand.0, 200);
    drop(running);
    carrier.lose_folder();
    let _running = carrier.start();
    keep(&carrier, "all", offers(500, 2));
    until_in_force(&carrier, 1, 2);
    let (status, problem) = put(&carrier, "all", offers(700, 2));
    assert_eq!(status, 200, "the new price is refused: {problem}");
}
