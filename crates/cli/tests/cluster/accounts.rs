//! A broker and a small carrier join, trade and lose a device, on real processes.

mod approved;
mod former_sheets;
mod recovery;
mod theft;

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example,
};
use serde_json::{Value as Json, json};
use std::{fs, process::Command};
use tempfile::TempDir;

const NEW: &str = "--cluster cluster/cluster.toml --deployment lane";
const FORMULA: &str = "=HYPERLINK(\"x\") & <b>Söhne</b>";

pub struct Market {
    _up: Running,
    pub folder: TempDir,
    _turn: Turn,
}

impl Market {
    pub fn open() -> Self {
        Self::with_rule("lane")
    }

    pub fn with_rule(rule: &str) -> Self {
        let _turn = Turn::take();
        let folder = TempDir::new().unwrap();
        let cluster = folder.path().join("cluster");
        let _up = Running::up(bulkhead("up {} {}", &[&cluster, &example(rule)]));
        Self { _up, folder, _turn }
    }

    pub fn run(&self, words: &str) -> Command {
        let mut command = bulkhead(words, &[]);
        command.current_dir(&self.folder);
        command
    }

    pub fn admin(&self, words: &str) -> Command {
        self.run(&format!("admin --cluster cluster/cluster.toml {words}"))
    }

    pub fn with_code(&self, code: &str, words: &str) -> Command {
        let file = self.folder.path().join("code");
        fs::write(&file, code).unwrap();
        let mut command = self.run(words);
        command.stdin(fs::File::open(file).unwrap());
        command
    }

    /// The words that name a new registrar.
    fn appointment(&self, budget: &str) -> String {
        let key = self.run(&format!("bidder desk init {NEW}")).succeeds();
        format!("registrar lane {} {budget}", key.trim())
    }

    fn close(&self) {
        close(&self.folder.path().join("cluster"), "lane");
    }
}

#[test]
fn a_broker_and_a_carrier_trade_by_name_and_a_stolen_device_is_shut_out() {
    let market = Market::open();
    let run = |words: &str| market.run(words);
    market
        .admin(&market.appointment("carrier=2 shipper=1"))
        .succeeds();
    let apply = |home: &str, roles: &str, company: &str| {
        let words = format!(
            "account {home} apply {NEW} {roles} --carrier-number MC-{home} --phone +1-555-0100 --company"
        );
        run(&words).arg(company).succeeds()
    };
    apply("broker", "--role carrier --role Shipper", FORMULA);
    let code = apply("phone", "--role carrier", "Ortiz Trucking");
    apply("late", "--role carrier", "One Too Many");
    assert!(run("account phone show").fails().contains("not accepted"));
    for _ in 0..2 {
        let files = "broker/application.txt phone/application.txt late/application.txt";
        let output = run(&format!("registrar desk accept {files}"))
            .output()
            .unwrap();
        let printed = String::from_utf8(output.stdout).unwrap();
        let lines = Vec::<Json>::from_iter(printed.lines().map(|it| it.parse().unwrap()));
        assert_eq!(
            lines[0]["parties"],
            json!(["carrier-100000", "shipper-100000"])
        );
        assert_eq!(lines[1]["parties"], json!(["carrier-100001"]));
        assert!(lines[2]["status"].to_string().contains("budget") && !output.status.success());
    }
    let owner = |words: &str| market.with_code(&code, words);
    owner(&format!("account office add-device office {NEW}")).succeeds();
    owner("account office edit --contact Ana").succeeds();
    assert!(
        owner("account office edit --company Other")
            .fails()
            .contains("takes the registrar")
    );
    let office = Agent::at(market.folder.path().join("office"));
    let _running = office.start();
    office.until("/v1/status", |it| it["cluster"] == "connected");

    let post = |round| {
        let terms = r#"{"terms":{"reserve":900,"max_transit":9}}"#;
        run(&format!(
            r#"bidder broker/shipper post 1 {{"miles":5}} --inputs {terms} --round {round} --reaward"#
        ))
        .succeeds()
    };
    let offer = r#"{"linehaul":700,"fuel":0,"transit":1}"#;
    post(1);
    market.close();
    run("bidder phone auctions").succeeds();
    office.until("/v1/rounds/1/profiles", |it| {
        it["shipper-100000"]["company"] == FORMULA
    });
    run(&format!("bidder phone bid offers 0 {offer}")).succeeds();

    owner("account office remove-device first").succeeds();
    let said = run("bidder phone withdraw offers 0").fails();
    assert!(said.contains("has been removed"), "{said}");
    office.await_restart(|it| it["key_from_round"] == 3);
    let bid = |round| office.ask(&format!("PUT /v1/rounds/{round}/bids/offers/0/0"), offer);
    assert_eq!(bid(1).1["status"], "saved");
    market.close();
    let awards = office.until("/v1/awards?search=s%C3%B6hne", |it| it[0].is_object());
    assert_eq!(awards[0]["outputs"]["price"], 900);
    assert_eq!(awards[0]["profiles"]["shipper-100000"]["company"], FORMULA);
    let file = office.text("/v1/awards.csv");
    let cells = r#",shipper-100000,"'=HYPERLINK(""x"") & <b>Söhne</b>",MC-broker,,'+1-555-0100,"#;
    assert!(file.contains(cells), "{file}");
    let result: Json = run("bidder broker/shipper results --round 1")
        .succeeds()
        .parse()
        .unwrap();
    assert_eq!(result["profiles"]["carrier-100001"]["contact"], "Ana");

    post(3);
    market.close();
    office.until("/v1/rounds/3/auctions", |it| it[0].is_object());
    assert_eq!(bid(3).1["status"], "saved");
    owner(&format!("account laptop recover laptop {NEW}")).succeeds();
    market.close();
    for round in [1, 3] {
        let printed = run(&format!("bidder laptop results --round {round}")).succeeds();
        assert!(printed.contains(r#""price":900"#), "{printed}");
    }
    crate::name_auditor(run("bidder laptop audit"), |words| market.admin(words));
    run("bidder laptop audit").succeeds();

    market
        .admin("registrar lane --dismiss --revoke-from 100001")
        .succeeds();
    assert!(
        run("account laptop show")
            .succeeds()
            .contains(r#""revoked":true"#)
    );
    assert!(
        !run("account broker show")
            .succeeds()
            .contains(r#""revoked":true"#)
    );
}

#[test]
fn a_party_with_a_bare_key_gets_an_account_and_no_second_number() {
    let market = Market::open();
    let run = |words: &str| market.run(words);
    market
        .admin(&market.appointment("carrier=1 shipper=1"))
        .succeeds();
    let home = "cluster/bidders/carrier-1";
    let accept = format!("registrar desk accept {home}/application.txt");
    let code = run(&format!(
        "account {home} apply --role carrier --company Old --keep-party"
    ))
    .succeeds();
    run(&format!("bidder {home} auctions")).succeeds();
    assert!(run(&accept).succeeds().contains(r#"["carrier-1"]"#));
    run(&format!("bidder {home} auctions")).succeeds();

    market
        .with_code(
            &code,
            &format!("account {home} apply --role shipper --company New"),
        )
        .succeeds();
    let refused = run(&accept).output().unwrap();
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stdout).contains("two numbers"));

    let renaming = format!("account {home} apply --company New");
    market.with_code(&code, &renaming).succeeds();
    assert!(run(&accept).succeeds().contains(r#"["carrier-1"]"#));
    run(&format!("bidder {home} auctions")).succeeds();

    // A number that the registrar gave serves in a second role.
    let code = run("account broker apply --cluster cluster/cluster.toml --deployment lane --role carrier --company Old").succeeds();
    let accept = "registrar desk accept broker/application.txt";
    run(accept).succeeds();
    market
        .with_code(&code, "account broker apply --role shipper --company New")
        .succeeds();
    let both = r#"["carrier-100000","shipper-100000"]"#;
    assert!(run(accept).succeeds().contains(both));
    run("bidder broker/shipper auctions").succeeds();
    assert_eq!(
        run("registrar desk list").succeeds().matches("New").count(),
        3
    );
}

#[test]
fn separate_administrators_list_a_motion_and_approve_it_by_its_id() {
    let market = Market::open();
    let admin = |operator: u8, words: &str| {
        market.admin(&format!("--admin-key {operator}=cluster/admin.key {words}"))
    };
    let mut waiting = vec![Running(admin(6, "revoke lane carrier-1").spawn().unwrap())];
    let listings = std::iter::repeat_with(|| admin(0, "pending").succeeds());
    let listed = listings
        .take(1000)
        .find(|it| it.contains("revoke carrier-1"))
        .unwrap();
    assert!(
        listed.contains("approved by operator-6; awaits you"),
        "{listed}"
    );
    let id = listed.lines().next().unwrap();
    assert!(
        admin(0, &format!("pending {id}"))
            .succeeds()
            .contains("Revoke")
    );
    let approval = format!("approve {id}");
    waiting.extend((0..4).map(|operator| Running(admin(operator, &approval).spawn().unwrap())));
    assert!(waiting.iter_mut().all(|it| it.0.wait().unwrap().success()));
    assert!(admin(5, "pending").succeeds().contains("no motion"));
    assert!(admin(5, &approval).succeeds().contains("already"));
}

#[test]
fn the_guide_to_accounts_works() {
    let market = Market::open();
    let blocks = crate::documents::blocks(include_str!("../../../../docs/accounts.md"));
    let script = String::from_iter(blocks.map(|(_, _, text)| text));
    let definition = format!(
        "bulkhead() {{ '{}' \"$@\"; }}\n",
        env!("CARGO_BIN_EXE_bulkhead")
    );
    let mut shell = Command::new("bash");
    let printed = shell
        .args(["-ec", &(definition + &script)])
        .current_dir(&market.folder)
        .succeeds();
    for words in [
        r#"["carrier-100001","shipper-100001"]"#,
        r#""devices":["laptop"]"#,
        "has no registrar",
    ] {
        assert!(printed.contains(words), "{printed}");
    }
}
