//! `bidder` does the same whether or not an agent runs on its folder.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead,
    run::lines,
};
use serde_json::{Value as Json, json};
use std::fs;
use tempfile::TempDir;

const ECHO: &str = "committee 4 tolerating 1;
family Carrier;

program echo(carrier: Carrier, dock: u8) {
    input number: u64? from carrier {read: carrier, trust: carrier};
    let trusted = (endorse number to {trust: all}).or(0);
    output echoed to carrier = declassify trusted to {read: carrier};
}";

#[test]
fn every_command_prints_the_same_with_and_without_a_running_agent() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let file = |name: &str, text: &str| {
        fs::write(folder.path().join(name), text).unwrap();
        folder.path().join(name)
    };
    let rule = file("echo.bh", ECHO);
    let rows = "carrier,dock\ncarrier-0,1\ncarrier-1,1\ncarrier-2,2\n";
    let auctions = file("auctions.csv", rows);
    let dir = folder.path().join("cluster");
    let _up = Running::up(bulkhead(
        "up {} {} --auctions {}",
        &[&dir, &rule, &auctions],
    ));
    let home = |number: usize| dir.join(format!("bidders/carrier-{number}"));
    let agent = Agent::at(home(1));
    let _running = agent.start();
    assert_eq!(agent.ask("PUT /v1/following", r#"{"dock":[1]}"#).0, 200);
    let carrier = |number, words: &str| bulkhead(&format!("bidder {{}} {words}"), &[&home(number)]);
    let printed = |number, words: &str| lines::<Json>(&carrier(number, words).succeeds());

    for number in 0..2 {
        assert_eq!(printed(number, "auctions").len(), 3);
        let found = printed(number, r#"auctions --only {"dock":[2]}"#);
        let found = Vec::from_iter(found.iter().map(|it| &it["auction"]));
        assert_eq!(found, [number, 2]);
        assert!(
            carrier(number, "template number")
                .succeeds()
                .contains("round,auction")
        );

        let saved = [json!({"round": 0, "bids": 1, "status": "saved"})];
        let bids = file("bids.csv", &format!("round,auction,value\n0,{number},7\n"));
        let upload = || {
            let mut command = carrier(number, "upload number");
            command.arg(&bids);
            command
        };
        assert_eq!(lines::<Json>(&upload().succeeds()), saved);
        assert_eq!(printed(number, &format!("withdraw number {number}")), saved);
        assert!(upload().fails().contains("--revive"));
        let bid = format!("bid number {number} {} --request-name last", u64::MAX);
        assert_eq!(printed(number, &bid), saved);
        assert_eq!(printed(number, &bid)[0]["repeat"], true);
        assert!(
            carrier(number, "bid number 2 1")
                .fails()
                .contains("may not give")
        );

        let sheets = printed(number, "sheets");
        let values = Vec::from_iter(sheets.iter().map(|it| it["bids"][0]["value"].clone()));
        assert_eq!(values, [json!(7), Json::Null, json!(u64::MAX)]);
        assert!(sheets.iter().all(|it| it["status"] == "saved"));
    }
    assert_eq!(agent.ask("GET /v1/following", "").1, json!({"dock": [1]}));

    close(&dir, "echo");
    for number in 0..2 {
        let late = carrier(number, &format!("bid number {number} 5")).fails();
        assert!(late.contains("closed") || late.contains("late"), "{late}");
        let result = json!({
            "round": 0,
            "auction": number,
            "outcome": "result",
            "public": {},
            "private": {format!("carrier-{number}"): {"echoed": u64::MAX}},
        });
        assert_eq!(printed(number, "results"), [result]);
        assert_eq!(printed(number, "auctions")[0]["round"], 1);
        for subject in ["award", "bids"] {
            let proof = carrier(number, &format!("prove {subject} {number} --round 0")).succeeds();
            let paths = [file("proof.json", &proof), dir.join("cluster.toml")];
            bulkhead("verify {} --cluster {}", &[&paths[0], &paths[1]]).succeeds();
        }
    }
    close(&dir, "echo");
    for number in 0..2 {
        assert_eq!(printed(number, "results")[0]["round"], 1);
    }
}
