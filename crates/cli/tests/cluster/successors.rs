//! Administrators replace a rule with its next version.

use crate::{
    Expect, Running, Turn,
    accounts::Market,
    agent::{Agent, close},
    bulkhead, example,
};
use bulkhead_protocol::fixtures;
use serde_json::{Value as Json, json};
use std::{fs, ops::Range, process::Command};
use tempfile::TempDir;

#[test]
fn a_revocation_is_for_good_and_a_retirement_waits_for_no_poster() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path().join("cluster");
    let _up = Running::up(bulkhead("up {} {}", &[&cluster, &example("lane")]));
    let file = cluster.join("cluster.toml");
    let admin = |words: &str| bulkhead(&format!("admin --cluster {{}} {words}"), &[&file]);
    let bidder = |party: &str, words: &str| {
        let home = cluster.join("bidders").join(party);
        bulkhead(&format!("bidder {{}} {words}"), &[&home])
    };

    // What was saved before the revocation is listed, and nothing after it.
    bidder("shipper-0", r#"post 1 {"miles":111} --round 1"#).succeeds();
    admin("revoke lane shipper-0").succeeds();
    bidder(
        "shipper-0",
        r#"post 2 {"miles":222} --round 1 --patience 2"#,
    )
    .fails();
    let said = admin("limit lane shipper-0 --postings 6").fails();
    assert!(said.contains("is revoked"), "{said}");

    // Round 2 is not open yet, and a retirement lets it run all the same.
    bidder("shipper-1", r#"post 3 {"miles":333} --round 2"#).succeeds();
    admin("retire lane").succeeds();
    close(&cluster, "lane");
    bidder("shipper-1", "results --round 0").succeeds();
    let listed = bidder("carrier-0", "auctions").succeeds();
    assert!(
        listed.contains("111") && !listed.contains("222"),
        "{listed}"
    );
    close(&cluster, "lane");
    bidder("shipper-1", "results --round 1").succeeds();
    let listed = bidder("carrier-0", "auctions").succeeds();
    assert!(listed.contains("333"), "{listed}");
    let said = bidder("shipper-1", r#"post 4 {"miles":444}"#).fails();
    assert!(said.contains("round 2 is its last"), "{said}");
}

impl Market {
    fn deploy_text(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join("rule.bh"), text).unwrap();
        let options = "--any-network --memory 3GiB --disk 1TiB";
        self.admin(&format!("deploy rule.bh --name {name} {options}"))
            .succeeds();
    }

    fn succeed(&self, rule: &str, text: &str, options: &str) -> Command {
        fs::write(self.folder.path().join("next.bh"), text).unwrap();
        self.admin(format!("succeed {rule} next.bh {options}").trim_end())
    }

    fn party(&self, party: &str, words: &str) -> Command {
        self.run(&format!("bidder cluster/bidders/{party} {words}"))
    }

    fn pass(&self, rule: &str, windows: u8) {
        (0..windows).for_each(|_| close(&self.folder.path().join("cluster"), rule));
    }

    fn admit_carriers(&self, rule: &str, numbers: Range<u32>) {
        let rows = numbers.map(|it| format!("carrier-{it},{}\n", key(it)));
        let file = "party,key\n".to_owned() + &String::from_iter(rows);
        fs::write(self.folder.path().join("parties.csv"), file).unwrap();
        self.admin(&format!("admit {rule} --file parties.csv"))
            .succeeds();
    }
}

fn key(number: u32) -> String {
    fixtures::bidder_key(fixtures::party(number))
        .public()
        .to_string()
}

fn lane() -> String {
    fs::read_to_string(example("lane")).unwrap()
}

#[test]
fn a_role_that_sent_nothing_can_post_under_the_successor() {
    const LISTED: &str = "committee 7 tolerating 2; family Carrier; family Shipper;
        program listed(shipper: Shipper) {
            input offers: [{ price: u32 }] from Carrier {read: sender, trust: sender};
            let offers = endorse offers to {trust: all};
            output sum to shipper = declassify offers.sum_by(|o| o.price) to {read: shipper};
        }";
    let market = Market::open();
    market.deploy_text("old", LISTED);
    let init = "bidder own init --cluster cluster/cluster.toml --deployment old";
    let key = market.run(init).succeeds();
    market
        .admin(&format!("admit old shipper-0={} --slots 4", key.trim()))
        .succeeds();
    let said = market.succeed("old", &lane(), "--begin").succeeds();
    assert!(said.contains(" 4 slots") && !said.contains(" 0 "), "{said}");
    market.pass("old", 2);
    market
        .run(&format!("bidder own accept {}", hash_in(&said)))
        .succeeds();
    market
        .run(r#"bidder own post 1 {"miles":5} --round 3"#)
        .succeeds();
}

fn hash_in(said: &str) -> &str {
    &said.split_once("program ").unwrap().1[..64]
}

/// Other parameters, inputs and outputs, and one more stage.
const STAGED: &str = "committee 7 tolerating 2; family Carrier; family Shipper;
    program staged(weight: u8, shipper: Shipper, miles: u16) posted by shipper {
        stage first;
        input asks: [{ cents: u32 }] from Carrier {read: sender, trust: sender};
        let asks = endorse asks to {trust: all};
        let best = asks.min_by(|it| it.cents);
        let winner = declassify best.map(|it| it.sender) to {read: all};
        output winner to all;
        stage second;
        output cents to all = declassify best.map(|it| it.cents).or(0) to {read: all};
    }";

#[test]
fn a_market_goes_on_under_a_new_version_for_those_who_accept_it() {
    let market = Market::open();
    let home = |party: &str| market.folder.path().join("cluster/bidders").join(party);
    let [shipper, carrier, doubter] =
        ["shipper-0", "carrier-0", "carrier-1"].map(|it| Agent::at(home(it)));
    let [_shipping, carrying, _doubting] = [&shipper, &carrier, &doubter].map(Agent::start);
    let posting = r#"[{"reference": 7, "parameters": {"miles": 100}, "inputs": {"terms": {"reserve": 900, "max_transit": 48}}}]"#;
    let offer = r#"{"linehaul": 500, "fuel": 0, "transit": 4}"#;
    assert_eq!(shipper.ask("POST /v1/loads?last_round=1", posting).0, 200);
    market.pass("lane", 1);
    assert_eq!(
        carrier.ask("PUT /v1/rounds/1/bids/offers/0/0", offer).0,
        200
    );
    let standing = format!(
        r#"{{"input": "offers", "value": {offer}, "limits": {{"miles": {{"max": 5}}}}, "expires": "2099-01-01T00:00:00Z", "wins_max": 5}}"#
    );
    assert_eq!(
        carrier
            .ask("PUT /v1/standing-bids/short?unmatched=true", &standing)
            .0,
        200
    );
    let posting = r#"[{"reference": 8, "parameters": {"miles": 5}}]"#;
    let request = "POST /v1/loads?first_round=3&last_round=9";
    assert_eq!(shipper.ask(request, posting).0, 200);

    market.succeed("lane", STAGED, "").succeeds();
    for agent in [&shipper, &carrier] {
        agent.until("/v1/successor", |it| {
            it["deployment"] == "lane-2" && it["first_round"].is_null()
        });
        assert_eq!(
            agent
                .ask("POST /v1/successor/accept", r#"{"deployment": "lane-2"}"#)
                .0,
            200
        );
    }
    // An administrator who is late starts no other motion.
    for _ in 0..2 {
        let said = market.succeed("lane", STAGED, "--begin").succeeds();
        assert!(
            said.contains("`lane-2`") && said.contains("from round 3 on"),
            "{said}"
        );
    }
    market.pass("lane", 2);
    let is_its_end = |it: &&Json| it["type"] == "load.expired" && it["data"]["reference"] == "8";
    let end_in = |events: &Json| events.as_array().unwrap().iter().find(is_its_end).cloned();
    let end = end_in(&shipper.until("/v1/events", |it| end_in(it).is_some())).unwrap();
    assert!(
        end["data"]["reason"].to_string().contains("new version"),
        "{end}"
    );
    for agent in [&shipper, &carrier, &doubter] {
        agent.until("/v1/status", |it| it["deployment"] == "lane-2");
    }
    assert_eq!(
        carrier.ask("GET /v1/rounds/3/auctions", ""),
        (200, json!([]))
    );
    assert_eq!(carrier.ask("GET /v1/standing-bids", ""), (200, json!([])));
    let posting = r#"[{"reference": 8, "parameters": {"weight": 9, "miles": 5}}]"#;
    let request = format!("POST /v1/loads?last_round=4&again={}", end["data"]["id"]);
    assert_eq!(shipper.ask(&request, posting).0, 200);
    market.pass("lane-2", 2);

    let bid = "PUT /v1/rounds/4/bids/asks/0/0";
    assert_eq!(doubter.ask(bid, r#"{"cents": 1}"#).0, 409);
    // Finding 2604. Another of its devices may have bid.
    let (status, answer) = doubter.ask("DELETE /v1/rounds/4/bids", "");
    assert_eq!(status, 200, "{answer}");
    assert_eq!(doubter.ask("GET /v1/successor", "").1["first_round"], 3);
    let said = market
        .party("carrier-2", r#"--round 4 bid asks 0 {"cents":1}"#)
        .fails();
    assert!(said.contains("has not accepted"), "{said}");
    assert_eq!(
        carrier
            .ask_with(bid, "\r\nIf-Deployment: lane", r#"{"cents": 2}"#)
            .0,
        412
    );
    assert_eq!(
        carrier
            .ask_with(bid, "\r\nIf-Deployment: lane-2", r#"{"cents": 70}"#)
            .0,
        200
    );
    market.pass("lane", 2);

    // A new folder reads each round under its own version, and proves it so.
    drop(carrying);
    carrier.lose_folder();
    let _carrying = carrier.start();
    let stream = Vec::from_iter(carrier.events("/v1/results?from=0", "").take(7));
    let windows = Json::from_iter(stream.iter().map(|it| json!([it["round"], it["stage"]])));
    assert_eq!(
        windows,
        json!([[0, 0], [1, 0], [2, 0], [3, 0], [3, 1], [4, 0], [4, 1]])
    );
    assert_eq!(stream[1]["auctions"][0]["private"]["price"], 900);
    assert_eq!(stream[6]["auctions"][0]["public"]["cents"], 70);
    let awards = carrier.until("/v1/awards", |_| true);
    let mut names = Vec::new();
    for award in awards.as_array().unwrap() {
        let proof = carrier.until(&format!("/v1/awards/{}/proof", award["id"]), |_| true);
        fs::write(market.folder.path().join("proof.json"), proof.to_string()).unwrap();
        market
            .run("verify proof.json --cluster cluster/cluster.toml")
            .succeeds();
        names.push((award["round"].to_string(), award["deployment"].to_string()));
    }
    names.sort();
    names.dedup();
    assert_eq!(
        json!(names),
        json!([["1", "\"lane\""], ["4", "\"lane-2\""]])
    );
    crate::name_auditor(market.party("carrier-2", "audit"), |words| {
        market.admin(words)
    });
    market.party("carrier-2", "audit --out record").succeeds();
    market.run("audit record").succeeds();
}

#[test]
fn secret_state_goes_on_only_under_the_same_program_and_is_never_dropped_unasked() {
    let market = Market::with_rule("budget");
    let budget = fs::read_to_string(example("budget")).unwrap();
    let telling = budget.replace(
        "left to Buyer = declassify balance to {read: Buyer}",
        "left to all = declassify balance to {read: all}",
    );
    let counting = budget.replace(
        "balance -|= price;",
        "balance -|= price; output spent to Buyer = declassify price to {read: Buyer};",
    );
    let trade = |round: u64, order: u32, deposit: u32| {
        fs::write(
            market.folder.path().join("orders.csv"),
            format!("order\n{order}\n"),
        )
        .unwrap();
        market
            .admin(&format!("list budget orders.csv --round {round}"))
            .succeeds();
        market
            .party(
                "buyer-0",
                &format!("--round {round} bid deposit 0 {deposit}"),
            )
            .succeeds();
        market
            .party(
                "carrier-0",
                &format!(r#"--round {round} bid offers 0 {{"price":10}}"#),
            )
            .succeeds();
        market.pass("budget", 1);
        let result: Json = market
            .party("buyer-0", &format!("--round {round} results"))
            .succeeds()
            .parse()
            .unwrap();
        let own = &result["private"]["buyer-0"];
        json!([own["left"], own["spent"]])
    };
    let begin = |text: &str, options: &str| {
        let said = market.succeed("budget", text, options).succeeds();
        for party in ["buyer-0", "carrier-0"] {
            market
                .party(party, &format!("accept {}", hash_in(&said)))
                .succeeds();
        }
    };
    assert_eq!(trade(0, 7, 100), json!([90, null]));
    begin(&budget, "--begin");
    assert_eq!(trade(1, 8, 50), json!([40, null]));
    assert_eq!(trade(2, 7, 0), json!([80, null]));
    // Order 8 rests through the new version's first round.
    assert_eq!(trade(3, 7, 0), json!([70, null]));
    assert_eq!(trade(4, 8, 0), json!([30, null]));

    let said = market.succeed("budget", &telling, "--begin").fails();
    assert!(said.contains("`balance` would be lost"), "{said}");
    begin(&counting, "--begin --drop-state");
    assert_eq!(trade(5, 7, 0), json!([60, null]));
    market.pass("budget", 1);
    assert_eq!(trade(7, 7, 15), json!([5, 10]));
    crate::name_auditor(market.party("buyer-0", "audit"), |words| {
        market.admin(words)
    });
    market.party("buyer-0", "audit").succeeds();
}

#[test]
fn a_version_that_moves_the_roles_is_refused_and_so_is_a_deployments_name() {
    let market = Market::open();
    let said = market
        .succeed("lane", &lane().replace("Carrier", "Hauler"), "")
        .fails();
    assert!(said.contains("`family Carrier; family Shipper;`"), "{said}");
    market.deploy_text("lane-2", &lane());
    let said = market.admin("succeed lane lane-2").fails();
    assert!(said.contains("do not retire `lane`"), "{said}");
    market.admin("retire lane-2").succeeds();
    let said = market.succeed("lane-2", STAGED, "--begin").fails();
    assert!(said.contains("is retired"), "{said}");
}

#[test]
fn more_parties_get_new_defaults_than_one_motion_could_name() {
    let market = Market::open();
    market.deploy_text("old", &lane());
    market.admit_carriers("old", 0..26_000);
    let said = market.succeed("old", STAGED, "--begin").succeeds();
    assert!(said.contains("carrier-0 and 25999 more"), "{said}");
}

#[test]
fn the_same_admission_is_one_motion_though_the_role_outgrows_its_share_meanwhile() {
    let market = Market::open();
    market.deploy_text("new", &lane());
    market.admit_carriers("new", 0..63);
    let admit = |operator: u8| {
        let words = format!(
            "--admin-key {operator}=cluster/admin.key admit new carrier-100={}",
            key(100)
        );
        Running(market.admin(&words).spawn().unwrap())
    };
    let mut waiting = Vec::from_iter((0..3).map(admit));
    for late in 3..5 {
        let words = format!("--admin-key {late}=cluster/admin.key pending");
        let mut listings = std::iter::repeat_with(|| market.admin(&words).succeeds()).take(1000);
        assert!(listings.any(|it| it.contains("operator-0, operator-1, operator-2")));
    }
    market.admit_carriers("new", 101..102);
    waiting.extend((3..5).map(admit));
    assert!(waiting.iter_mut().all(|it| it.0.wait().unwrap().success()));
    let shown = market.admin("limit new").succeeds();
    assert!(shown.contains("carrier-0 and 64 more"), "{shown}");
}
