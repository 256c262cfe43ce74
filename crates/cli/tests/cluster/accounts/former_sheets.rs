//! A device knows the bids that another has signed, also once the account's key has changed.

use super::*;
use crate::confirming::{load, offer};

impl Market {
    /// Opens a carrier's account on `laptop`, whose device is `first`, and adds `office`. Gives the recovery code.
    fn carrier_with_two_devices(&self, rule: &str) -> String {
        let new = NEW.replace("lane", rule);
        let desk = self.run(&format!("bidder desk init {new}")).succeeds();
        let appointment = format!("registrar {rule} {} carrier=1", desk.trim());
        self.admin(&appointment).succeeds();
        let application = format!("account laptop apply {new} --role carrier --company Ortiz");
        let code = self.run(&application).succeeds();
        self.run("registrar desk accept laptop/application.txt")
            .succeeds();
        self.with_code(&code, &format!("account office add-device office {new}"))
            .succeeds();
        code
    }

    fn agent_at(&self, home: &str) -> Agent {
        Agent::at(self.folder.path().join(home))
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    fn is_upload_a_revival(&self, home: &str, file: &str) -> bool {
        self.write("bids.csv", file);
        let upload = format!("bidder {home} --round 0 upload offers bids.csv");
        let output = self.run(&upload).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.success() || said.contains("bring back"),
            "{said}"
        );
        !output.status.success()
    }
}

#[test]
fn a_file_brings_back_no_withdrawn_bid_after_the_key_has_changed() {
    let market = Market::open();
    let code = market.carrier_with_two_devices("lane");
    market.write("loads.csv", "shipper,miles\nshipper-0,100\nshipper-0,200\n");
    market.admin("list lane loads.csv").succeeds();
    let file = |rows| format!("round,auction,linehaul,fuel,transit\n{rows}\n");
    assert!(!market.is_upload_a_revival("office", &file("0,0,500,1,9\n0,1,600,1,9")));
    for auction in 0..2 {
        market
            .run(&format!(
                "bidder office --round 0 withdraw offers {auction}"
            ))
            .succeeds();
    }

    market
        .with_code(&code, "account office remove-device first")
        .succeeds();
    assert!(market.is_upload_a_revival("office", &file("0,0,500,1,9")));
    assert!(!market.is_upload_a_revival("office", &file("0,0,501,1,9")));

    market
        .with_code(&code, &format!("account tablet recover tablet {NEW}"))
        .succeeds();
    market.run("bidder tablet --round 0 sheets").succeeds();
    assert!(market.is_upload_a_revival("tablet", &file("0,1,600,1,9")));
}

#[test]
fn nor_does_it_under_a_rule_with_commitments() {
    let market = Market::with_rule("tender");
    market.write("lots.csv", "round\n0\n");
    market.admin("list tender lots.csv").succeeds();
    let home = "cluster/bidders/carrier-0";
    assert!(!market.is_upload_a_revival(home, "round,auction,price\n0,0,500\n"));
    market
        .run(&format!("bidder {home} --round 0 withdraw offers 0"))
        .succeeds();
    assert!(market.is_upload_a_revival(home, "round,auction,price\n0,0,500\n"));
    assert!(!market.is_upload_a_revival(home, "round,auction,price\n0,0,501\n"));
}

#[test]
fn a_standing_bid_confirms_what_a_removed_device_has_bid_at_its_price() {
    const RULE: &str = "freight_confirmed";
    let market = Market::with_rule(RULE);
    let close = || close(&market.folder.path().join("cluster"), RULE);
    let code = market.carrier_with_two_devices(RULE);
    let shipper = market.agent_at("cluster/bidders/shipper-0");
    let _shipping = shipper.start();
    let loads = Json::from_iter((0..3).map(load)).to_string();
    assert_eq!(shipper.ask("POST /v1/rounds/1/postings", &loads).0, 200);
    let office = market.agent_at("office");
    let running = office.start();
    let terms = json!({
        "input": "offers", "value": offer(500), "limits": {"distance": {"one_of": [100, 101]}},
        "expires": "2100-01-01T00:00:00Z", "wins_max": 2,
    });
    let request = "PUT /v1/standing-bids/lane?unmatched=true";
    assert_eq!(office.ask(request, &terms.to_string()).0, 200);
    drop(running);
    close();
    close();

    for (home, auction, dollars) in [("laptop", 0, 500), ("laptop", 1, 5), ("office", 2, 700)] {
        let bid = format!(
            "bidder {home} bid offers {auction} {} --round 1",
            offer(dollars)
        );
        market.run(&bid).succeeds();
    }
    market
        .with_code(&code, "account office remove-device first")
        .succeeds();
    close();
    let _running = office.start();
    let answers = |bids: &Json| {
        let bids = bids.as_array().into_iter().flatten();
        let saved = bids.filter(|it| it["input"] == "confirm" && it["status"] == "saved");
        Vec::from_iter(saved.map(|it| it["auction"].clone()))
    };
    let bids = office.until("/v1/rounds/1/bids", |it| !answers(it).is_empty());
    assert_eq!(answers(&bids), [0]);
}
