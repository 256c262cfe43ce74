//! Exporting proofs from a running cluster, and auditing it.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead,
};
use serde_json::{Value as Json, json};
use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};
use tempfile::TempDir;

/// It has postings, persistent state and a private output.
const ACCOUNT: &str = "committee 7 tolerating 2;
family Shipper;

program account(shipper: Shipper) posted by shipper {
    state per shipper;
    state balance: u32 {read: nobody, trust: all} = 0;
    input deposit: u32? from shipper {read: shipper, trust: shipper};
    balance +|= (endorse deposit to {trust: all}).or(0);
    output balance to shipper = declassify balance to {read: shipper};
}";

#[test]
fn parties_prove_their_results_and_named_auditors_audit_the_live_cluster() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let dir = folder.path().join("cluster");
    let cluster = dir.join("cluster.toml");
    let rule = folder.path().join("account.bh");
    fs::write(&rule, ACCOUNT).unwrap();
    let operators = Running::up(bulkhead("up {} {} --workers 2", &[&dir, &rule]));
    let home = |number: u32| dir.join(format!("bidders/shipper-{number}"));
    let shipper = |number, words: &str| bulkhead(&format!("bidder {{}} {words}"), &[&home(number)]);

    for number in 0..3 {
        let admin = |words: &str| bulkhead(&format!("admin --cluster {{}} {words}"), &[&cluster]);
        crate::name_auditor(bulkhead("audit --live {}", &[&home(number)]), admin);
    }
    let mut follow = bulkhead("audit --follow --json --live {}", &[&home(2)]);
    let mut following = Running(follow.stdout(Stdio::piped()).spawn().unwrap());
    let mut followed = BufReader::new(following.0.stdout.take().unwrap()).lines();
    let early_record = folder.path().join("early");
    bulkhead("audit --live {} --out {}", &[&home(1), &early_record]).succeeds();
    for round in 0..3 {
        if round < 2 {
            for number in 0..2 {
                let deposit = 700 + number;
                let post = format!(
                    r#"post {round} --round {} --inputs {{"deposit":{deposit}}}"#,
                    round + 1
                );
                shipper(number, &post).succeeds();
            }
        }
        if round == 2 {
            shipper(0, "auctions").succeeds();
            shipper(0, "bid deposit 0 5").succeeds();
        }
        close(&dir, "account");
        let line: Json = serde_json::from_str(&followed.next().unwrap().unwrap()).unwrap();
        let results = if round == 0 { 0 } else { 2 };
        assert_eq!(
            json!([line["round"], line["results"]]),
            json!([round, results])
        );
    }

    let award = shipper(1, "prove award 1 --round 2").succeeds();
    shipper(0, "prove award 0 --round 2").succeeds();
    let record = folder.path().join("record");
    let operator_key = dir.join("operator-3/identity.key");
    let as_operator = "audit --json --live {} --cluster {} --deployment account --out {}";
    let found = bulkhead(as_operator, &[&operator_key, &cluster, &record]).succeeds();
    assert_eq!(serde_json::from_str::<Json>(&found).unwrap()["results"], 4);
    assert_eq!(
        bulkhead("audit --json --live {}", &[&home(0)]).succeeds(),
        found
    );
    assert!(
        record.join("d0-r2-s0-1").exists(),
        "there is one shard only"
    );

    let bids = shipper(0, "prove bids 0 --round 2").succeeds();
    let agent = Agent::at(home(0));
    let serving = agent.start();
    let downloaded = agent.until("/v1/rounds/1/proofs/0/award", |_| true);
    assert_eq!(agent.ask("GET /v1/rounds/2/proofs/0/bids", "").0, 200);
    for missing in ["9/proofs/0/award", "1/proofs/7/award", "2/proofs/1/bids"] {
        assert_eq!(agent.ask(&format!("GET /v1/rounds/{missing}"), "").0, 404);
    }

    let posted = agent.until("/v1/rounds/0/load-proofs/0", |_| true);

    // The rest is offline.
    drop((serving, following, operators));
    assert_eq!(bulkhead("audit --json {}", &[&record]).succeeds(), found);
    let file = folder.path().join("proof.json");
    let verify = |text: &str| {
        fs::write(&file, text).unwrap();
        bulkhead("verify {} --cluster {}", &[&file, &cluster])
    };
    let said = verify(&award).succeeds();
    for expected in [
        r#"{"balance":1402}"#,
        r#"{"shipper":"shipper-1"}"#,
        "account",
    ] {
        assert!(said.contains(expected), "{said}");
    }
    assert!(
        verify(&downloaded.to_string())
            .succeeds()
            .contains(r#"{"balance":700}"#)
    );
    // This rule names no winner.
    assert!(said.contains("kind       result\ncaution "), "{said}");
    let said = verify(&posted.to_string()).succeeds();
    assert!(said.contains("reference  0\nposted "), "{said}");
    assert!(verify(&bids).succeeds().contains("receipts_of"));
    // A worker vouches for a round only once the log has the voucher of the round before.
    verify(&downloaded.to_string())
        .arg("--record")
        .arg(&record)
        .succeeds();
    let said = verify(&award).arg("--record").arg(&early_record).fails();
    assert!(said.contains("does not have this voucher"), "{said}");
    let twice = award.replace(r#""round":"#, r#""round": 99, "round":"#);
    assert_ne!(twice, award);
    assert!(verify(&twice).fails().contains("other than what it proves"));
    let said = verify(&award.replace(": 1402", ": 1403")).fails();
    assert!(said.contains("other than what it proves"), "{said}");
}
