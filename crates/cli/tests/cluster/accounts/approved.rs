//! A shipper offers a load to the carriers that it has approved, and the registrar stops a fraud.

use super::Market;
use crate::{
    Expect, Running,
    agent::{Agent, close},
    confirming::{load, offer},
    name_auditor,
};
use serde_json::{Value as Json, json};
use std::fs;

const NEW: &str = "--cluster cluster/cluster.toml --deployment freight";
const LOADS: &str = "reference,origin,destination,distance,pickup,equipment,weight,terms.reserve,terms.max_transit,Network
1,Secret,Gary,100,2099-03-01,Van,20000,900,48,core
2,Open,Gary,200,2099-03-01,Van,20000,900,48,
3,Open,Gary,300,2099-03-01,Van,20000,900,48,
";

/// Mill is shipper-100000, Acme carrier-100001 and Rival carrier-100002.
struct Board {
    _running: [Running; 3],
    mill: Agent,
    acme: Agent,
    rival: Agent,
    market: Market,
}

fn lines(printed: &str) -> Vec<Json> {
    printed.lines().map(|it| it.parse().unwrap()).collect()
}

impl Board {
    fn open() -> Self {
        let market = Market::with_rule("freight");
        let key = market.run(&format!("bidder desk init {NEW}")).succeeds();
        let appointment = format!(
            "registrar freight {} carrier=3 shipper=1 --suspensions 1",
            key.trim()
        );
        market.admin(&appointment).succeeds();
        let companies = [
            ("Mill", "shipper", "n/a"),
            ("Acme", "carrier", "MC-0042"),
            ("Rival", "carrier", "DOT-7"),
        ];
        let [mill, acme, rival] = companies.map(|(name, role, number)| {
            let words = format!("account {name} apply {NEW} --role {role} --company {name} --carrier-number {number}");
            market.run(&words).succeeds();
            market.run(&format!("registrar desk accept {name}/application.txt")).succeeds();
            Agent::at(market.folder.path().join(name))
        });
        let _running = [&mill, &acme, &rival].map(Agent::start);
        for agent in [&mill, &acme, &rival] {
            agent.until("/v1/status", |it| it["window"]["round"] == 0);
        }
        Self {
            _running,
            mill,
            acme,
            rival,
            market,
        }
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.market.folder.path().join(name), text).unwrap();
    }

    /// Closes the round before.
    fn begin(&self, round: u64) {
        close(&self.market.folder.path().join("cluster"), "freight");
        for agent in [&self.mill, &self.acme, &self.rival] {
            agent.until("/v1/status", |it| it["window"]["round"] == round);
        }
    }

    /// Each auction's winner and price, as the shipper reads them.
    fn awards(&self, round: u64) -> Json {
        let stages = self
            .mill
            .until(&format!("/v1/rounds/{round}/results"), |it| {
                it[0].is_object()
            });
        let auctions = stages[0]["auctions"].as_array().unwrap().iter();
        auctions
            .map(|it| json!([it["private"]["winner"], it["private"]["price"]]))
            .collect()
    }

    fn audit(&self) -> Json {
        name_auditor(
            self.market.run("bidder cluster/bidders/carrier-0 audit"),
            |it| self.market.admin(it),
        );
        self.market
            .run("bidder cluster/bidders/carrier-0 audit")
            .succeeds()
            .parse()
            .unwrap()
    }
}

fn auctions(agent: &Agent, round: u64) -> Json {
    agent.until(&format!("/v1/rounds/{round}/auctions"), Json::is_array)
}

fn bid(agent: &Agent, round: u64, auction: u32, dollars: u32) -> (u16, Json) {
    let request = format!("PUT /v1/rounds/{round}/bids/offers/{auction}/0?wait_ms=300000");
    agent.ask(&request, &offer(dollars).to_string())
}

#[test]
fn a_list_means_the_company_that_has_its_number_and_a_revoked_one_is_shut_out() {
    let board = Board::open();
    let Board { mill, market, .. } = &board;
    let shipper = |words: &str| market.run(&format!("shipper Mill {words}"));
    let members = || {
        let listed = lines(&shipper("network list core").succeeds());
        Json::from_iter(listed.iter().map(|it| it["party"].clone()))
    };
    let apply = format!("account Anew apply {NEW} --role carrier --company Anew --carrier-number");
    let refusal = market.run(&format!("{apply} MC-42.5")).fails();
    assert!(refusal.contains("is a whole number"), "{refusal}");

    board.write(
        "core.csv",
        "Company,carrier_number\nAcme,42.0\nRival,7.00\n",
    );
    let set = shipper("network set core --file core.csv")
        .output()
        .unwrap();
    let notes = String::from_utf8(set.stderr).unwrap();
    assert!(
        notes.contains("passed over the column `Company`"),
        "{notes}"
    );
    assert_eq!(members(), json!(["carrier-100001", "carrier-100002"]));
    board.write("mixed.csv", "party,carrier_number\ncarrier-100002,MC 42\n");
    let refusal = shipper("network remove core --file mixed.csv").fails();
    assert!(refusal.contains("number of carrier-100001"), "{refusal}");

    market.admin("revoke freight carrier-100001").succeeds();
    market.run(&format!("{apply} MC42")).succeeds();
    market
        .run("registrar desk accept Anew/application.txt")
        .succeeds();
    board.write("loads.csv", LOADS);
    shipper("add loads.csv").succeeds();
    close(&market.folder.path().join("cluster"), "freight");
    assert!(auctions(&board.rival, 1).to_string().contains("Secret"));
    let stolen = auctions(&board.acme, 1).to_string();
    assert!(
        stolen.contains("origin") && !stolen.contains("Secret"),
        "{stolen}"
    );

    shipper("network add core MC-42").succeeds();
    shipper("network remove core MC-42").succeeds();
    assert_eq!(members(), json!(["carrier-100002"]));
    let (_, again) = mill.ask("POST /v1/networks/core/remove", r#"["MC-42"]"#);
    assert_eq!(again["notes"], json!(["the network did not have MC-42"]));

    // The space does not break, as in a name that is pasted from a mail.
    let (_, made) = mill.ask("PUT /v1/networks/east%C2%A0coast", r#"["DOT 7"]"#);
    assert_eq!(made["name"], "east coast");
    board.write(
        "east.csv",
        &LOADS
            .replace("core", "east\u{a0}coast")
            .replace("\n1,", "\n91,"),
    );
    shipper("add east.csv").succeeds();
    assert_eq!(mill.ask("GET /v1/loads/91", "").1["network"], "east coast");
}

#[test]
fn a_load_is_offered_to_a_network_alone_and_a_rivals_limit_on_trucks_still_holds() {
    let board = Board::open();
    let Board {
        mill,
        acme,
        rival,
        market,
        ..
    } = &board;
    let shipper = |words: &str| market.run(&format!("shipper Mill {words}"));
    let found = json!({"party": "carrier-100001", "company": "Acme", "carrier_number": "MC-0042"});
    assert_eq!(
        lines(&shipper("find ac").succeeds()),
        std::slice::from_ref(&found)
    );
    board.write("loads.csv", LOADS);
    assert!(
        shipper("add loads.csv")
            .fails()
            .contains("no network called `core`")
    );
    board.write(
        "carriers.csv",
        "\u{feff}Name;Carrier Number\r\nAcme;mc 42\r\nNobody;MC 43\r\n",
    );
    let refusal = shipper("network add core --file carriers.csv").fails();
    assert!(
        refusal.contains("no carrier here has the number MC 43"),
        "{refusal}"
    );
    shipper("network add core MC42").succeeds();
    assert_eq!(lines(&shipper("network list core").succeeds()), [found]);
    shipper("add loads.csv --last-round 9").succeeds();
    assert!(
        shipper("network delete core")
            .fails()
            .contains("load 1 is still offered")
    );
    assert_eq!(rival.ask("GET /v1/networks", "").0, 403);

    board.begin(1);
    let invited = auctions(acme, 1);
    assert_eq!(
        (&invited[0]["parameters"]["origin"], &invited[0]["invited"]),
        (&json!("Secret"), &json!(true))
    );
    assert!(invited[1]["invited"].is_null());
    let shown = auctions(rival, 1);
    let stand_in = json!({"auction": 0, "parameters": null, "inputs": ["fleet"], "hidden": true});
    assert_eq!((&shown[0], &shown[2]["auction"]), (&stand_in, &json!(2)));
    assert_eq!(bid(rival, 1, 0, 100).0, 422);
    let fleet = rival.ask(
        "PUT /v1/rounds/1/bids/fleet/0/0?wait_ms=300000",
        r#"{"trucks": 1}"#,
    );
    assert_eq!(fleet.0, 200, "{}", fleet.1);
    for auction in [1, 2] {
        assert_eq!(bid(rival, 1, auction, 100).0, 200);
    }
    // A change leaves the load with its network, and the open round with the parties that it had.
    let mut changed = load(1);
    changed.as_object_mut().unwrap().remove("reference");
    assert_eq!(
        mill.ask(
            "PUT /v1/loads/1?last_round=9&wait_ms=300000",
            &changed.to_string()
        )
        .0,
        200
    );
    shipper("network set core carrier-100002").succeeds();

    board.begin(2);
    let unsold = json!([null, null]);
    assert_eq!(
        board.awards(1),
        json!([unsold, ["carrier-100002", "900.00"], unsold])
    );
    let results = rival.until("/v1/rounds/1/results", |it| it[0].is_object());
    let results = results[0]["auctions"].as_array().unwrap().iter();
    assert!(results.map(|it| &it["auction"]).eq([1, 2].iter()));
    assert_eq!(
        mill.until("/v1/loads/1", |it| it["run"]["round"] == 2)["network"],
        "core"
    );
    assert_eq!(auctions(acme, 2).as_array().unwrap().len(), 1);
    assert_eq!(auctions(rival, 2)[1]["invited"], true);
    assert_eq!(bid(rival, 2, 1, 100).0, 200);
    board.begin(3);
    assert_eq!(
        board.awards(2),
        json!([unsold, ["carrier-100002", "900.00"]])
    );
    assert!(board.audit()["barred_bids"].is_null());
}

#[test]
fn a_suspended_carriers_saved_bid_wins_nothing_and_its_number_opens_no_second_account() {
    let board = Board::open();
    let Board {
        mill,
        acme,
        rival,
        market,
        ..
    } = &board;
    let desk = |words: &str| market.run(&format!("registrar desk {words}"));
    let post = |reference| {
        let posted = mill.ask(
            "POST /v1/loads?wait_ms=300000",
            &json!([load(reference)]).to_string(),
        );
        assert_eq!(posted.0, 200);
    };
    post(1);
    board.begin(1);
    for (agent, dollars) in [(rival, 100), (acme, 500)] {
        auctions(agent, 1);
        assert_eq!(bid(agent, 1, 0, dollars).0, 200);
    }
    assert!(
        desk("suspend shipper-100000 --reason fraud")
            .fails()
            .contains("barred by registrar")
    );
    let suspended = lines(&desk("suspend carrier-100002 --reason <b>fraud").succeeds());
    assert_eq!(
        (&suspended[0]["company"], &suspended[0]["from_round"]),
        (&json!("Rival"), &json!(1))
    );
    assert!(
        desk("suspend carrier-100001 --reason fraud")
            .fails()
            .contains("as many parties")
    );
    let told = rival.until("/v1/status", |it| it["suspension"]["in_force"] == true);
    assert_eq!(told["suspension"]["reason"], "<b>fraud");
    let (status, problem) = bid(rival, 1, 0, 90);
    assert!(status == 403 && problem["error"].to_string().contains("<b>fraud"));

    let words =
        format!("account Twin apply {NEW} --role carrier --company Twin --carrier-number USDOT007");
    market.run(&words).succeeds();
    let refusal = desk("accept Twin/application.txt").output().unwrap().stdout;
    assert!(
        String::from_utf8(refusal)
            .unwrap()
            .contains("another account has that carrier number")
    );

    assert_eq!(
        lines(&desk("lift carrier-100002").succeeds())[0]["until_round"],
        2
    );
    post(2);
    board.begin(2);
    assert_eq!(board.awards(1), json!([["carrier-100001", "900.00"]]));
    rival.until("/v1/status", |it| it["suspension"]["in_force"] == false);
    auctions(rival, 2);
    assert_eq!(bid(rival, 2, 0, 100).0, 200);
    board.begin(3);
    assert_eq!(board.awards(2), json!([["carrier-100002", "900.00"]]));

    desk("suspend carrier-100001 --reason slip").succeeds();
    assert!(
        market
            .admin("registrar freight")
            .succeeds()
            .contains("carrier-100001 is suspended: slip")
    );
    market
        .admin("registrar freight --lift-suspensions")
        .succeeds();
    acme.until("/v1/status", |it| it["suspension"]["until_round"].is_u64());
    let findings = board.audit();
    assert_eq!(
        (&findings["barred_bids"], &findings["suspended"]),
        (&json!(1), &json!(["carrier-100002"]))
    );
}
