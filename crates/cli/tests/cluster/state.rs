//! Persistent state belongs to its key, whatever number and shard a round gives it.

use crate::{
    Expect, Running, Turn, bulkhead,
    run::{central, lines, run},
};
use bulkhead_workload::Workload;
use serde_json::{Value as Json, json};
use std::{fs, path::PathBuf};
use tempfile::TempDir;

/// `KEY` stands for the line that declares the key.
const ACCOUNT: &str = "committee 7 tolerating 2;
family Shipper;

program account(shipper: Shipper) {
    KEY
    state balance: u32 {read: nobody, trust: all} = 0;
    input deposit: u32? from shipper {read: shipper, trust: shipper};
    balance +|= (endorse deposit to {trust: all}).or(0);
    output balance to shipper = declassify balance to {read: shipper};
}";

/// Writes the program and a workload of four rounds into a folder. The tables come without their
/// headers.
fn write(folder: &TempDir, key: &str, auctions: &str, deposits: &str) -> PathBuf {
    let file = |name: &str, text: &str| fs::write(folder.path().join(name), text).unwrap();
    file("account.bh", &ACCOUNT.replace("KEY", key));
    file(
        "workload.json",
        r#"{"program":"account","roles":{"shipper":3},"rounds":4,"window_ms":1000}"#,
    );
    file(
        "auctions.csv",
        &format!("round,auction,shipper\n{auctions}"),
    );
    file(
        "deposit.csv",
        &format!("round,auction,party,slot,version,at_ms,value\n{deposits}"),
    );
    folder.path().join("account.bh")
}

#[test]
fn a_shipper_is_never_sent_the_balance_of_whoever_had_its_number() {
    let folder = TempDir::new().unwrap();
    // Shipper 0 leaves its number to shipper 1, stays away, and comes back in another shard.
    let auctions = "0,0,shipper-0\n1,0,shipper-1\n3,0,shipper-2\n3,1,shipper-1\n3,2,shipper-0\n";
    let deposits = "0,0,shipper-0,0,1,0,777000\n1,0,shipper-1,0,1,0,5\n3,2,shipper-0,0,1,0,1\n";

    // The author does what the compiler says, if it says anything.
    let file = write(&folder, "", auctions, deposits);
    let advice =
        String::from_utf8(bulkhead("check {}", &[&file]).output().unwrap().stderr).unwrap();
    let line = advice
        .split_once("help: write `")
        .and_then(|(_, rest)| rest.split('`').next());
    write(&folder, line.unwrap_or(""), auctions, deposits);

    let workload = Workload::read(folder.path(), &central(&file).interface).unwrap();
    let ran = run(&file, &workload, "--workers 2 --shards 3");
    let results = lines::<Json>(&fs::read_to_string(ran.out.path().join("results.jsonl")).unwrap());
    let received: Vec<_> = results.iter().map(|line| line["private"].clone()).collect();
    let balances = [(0, 777_000), (1, 5), (2, 0), (1, 5), (0, 777_001)];
    assert_eq!(
        received,
        balances.map(|(shipper, sum)| json!({format!("shipper-{shipper}"): {"balance": sum}}))
    );
    assert_eq!(
        lines::<Json>(&bulkhead("eval {} {}", &[&file, &folder.path()]).succeeds()),
        results
    );
}

#[test]
fn two_auctions_of_a_round_with_one_key_are_refused() {
    let folder = TempDir::new().unwrap();
    let file = write(
        &folder,
        "state per shipper;",
        "0,0,shipper-1\n0,1,shipper-2\n0,2,shipper-1\n",
        "",
    );
    let refusal = "auctions 0 and 2 of round 0 have the same key (shipper = shipper-1)";
    let is_refused = |mut command: std::process::Command| {
        let said = command.fails();
        assert!(said.contains(refusal), "{said}");
    };
    is_refused(bulkhead("eval {} {}", &[&file, &folder.path()]));
    is_refused(bulkhead(
        "run {} {} --out {}",
        &[&file, &folder.path(), &folder.path().join("out")],
    ));

    let _turn = Turn::take();
    let home = folder.path().join("cluster");
    let _up = Running::up(bulkhead("up {}", &[&home]));
    let cluster = home.join("cluster.toml");
    let auctions = folder.path().join("auctions.csv");
    let list = || bulkhead("admin --cluster {} list account {}", &[&cluster, &auctions]);
    bulkhead(
        "admin --cluster {} deploy --any-network {}",
        &[&cluster, &file],
    )
    .succeeds();
    is_refused(list());
    // Listing the same again is no clash, and one with what is listed already is.
    write(
        &folder,
        "state per shipper;",
        "0,0,shipper-1\n0,1,shipper-2\n",
        "",
    );
    list().succeeds();
    list().succeeds();
    write(&folder, "state per shipper;", "0,2,shipper-1\n", "");
    is_refused(list());
}
