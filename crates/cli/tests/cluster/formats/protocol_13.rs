//! What the last release of format 12 stored goes on as it did under that release.

use super::{
    contents,
    twelve::{expected, migrate, old_answers, unpack},
};
use crate::{Expect, Turn, agent::Agent, refounding::Site};
use serde_json::{Value as Json, json};
use std::{
    collections::BTreeSet,
    path::PathBuf,
    process::{Command, Stdio},
    thread,
    time::Instant,
};

/// The nodes' addresses are stored, so only whoever has this port may run a copy.
const TURN: &str = "127.12.12.14:23799";

/// What says who has won which load, and at what price.
fn awards(answer: &Json) -> Vec<Json> {
    let gist = |it: &Json| {
        let reference = it["reference"].to_string().replace('"', "");
        json!([
            it["round"],
            it["auction"],
            reference,
            it["parameters"],
            it["outputs"]
        ])
    };
    answer.as_array().unwrap().iter().map(gist).collect()
}

fn assert_awards_as_before(site: &Site, name: &str) {
    for [folder, path, text] in old_answers(site, name) {
        if path == "awards" {
            let old = awards(&text.parse().unwrap());
            Agent::at(site.path(&folder)).until("/v1/awards", |new| awards(new) == old);
        }
    }
}

fn assert_results_as_before(site: &Site, name: &str, asked: &[(&str, u64)]) {
    let old = expected(site, name);
    assert_eq!(old.lines().count(), asked.len());
    for (old, (party, round)) in old.lines().zip(asked) {
        let new = site
            .run(&format!("bidder {party} --round {round} results"))
            .succeeds();
        let [old, new] = [old, &new].map(|it| it.parse::<Json>().unwrap());
        for (field, value) in old.as_object().unwrap() {
            assert_eq!(new[field], *value, "{party}");
        }
    }
}

#[test]
fn open_rounds_loads_and_awards_go_on_although_one_operator_lags_and_one_joins_late() {
    let _turn = Turn::take();
    let (_port, site) = unpack("protocol-13", TURN);
    let hash = migrate(&site, 1..7, |command| drop(command.succeeds()));
    site.step(&format!("finish {hash}"), 0).succeeds();
    let _nodes = site.start(0..7);
    site.await_all_ready();
    let agents = ["shipper", "carrier"].map(|it| Agent::at(site.path(it)));
    let _running = agents.each_ref().map(Agent::start);
    assert_awards_as_before(&site, "stored");

    site.run("admin close lane --round 3").succeeds();
    site.run("admin close budget --round 134").succeeds();
    assert_results_as_before(
        &site,
        "lane.txt",
        &[("poster", 3), ("rival", 3), ("office", 3)],
    );
    // Round 0 is in the cold stores, with its head, and has the deposit that round 134 spends from.
    assert_results_as_before(&site, "budget.txt", &[("buyer", 0), ("buyer", 134)]);
    assert_awards_as_before(&site, "afterwards");

    // These were saved for round 4 before the migration. The standing bid has had its two wins.
    let listed = site.run("bidder rival --round 4 auctions").succeeds();
    assert!(
        listed.contains(r#""miles":5001"#) && listed.contains(r#""miles":103"#),
        "{listed}"
    );
    let auction = listed
        .lines()
        .find(|it| it.contains(r#""miles":103"#))
        .unwrap();
    let auction = &auction.parse::<Json>().unwrap()["auction"];
    let offer = r#"{"linehaul":800,"fuel":0,"transit":4}"#;
    site.run(&format!(
        "bidder rival --round 4 bid offers {auction} {offer}"
    ))
    .succeeds();
    site.run("admin close lane --round 4").succeeds();
    // That is the reserve in the terms that the old release saved.
    let won = site.run("bidder rival --round 4 results").succeeds();
    assert!(won.contains(r#""carrier-0":{"price":900,"#), "{won}");

    for proof in ["award", "bids"] {
        site.run(&format!("verify ../expected/{proof}.json"))
            .succeeds();
    }
    let proof = site.run("bidder seller --round 0 prove award 0").succeeds();
    std::fs::write(site.path("proof.json"), proof).unwrap();
    site.run("verify proof.json").succeeds();
    crate::name_auditor(site.run("bidder rival audit"), |words| {
        site.run(&format!("admin {words}"))
    });
    site.run("bidder rival audit").succeeds();
    // The new log has no voucher of the time before, which is no sign of forgery.
    site.run("audit --live rival --out record").succeeds();
    let refusal = site
        .run("verify ../expected/award.json --record record")
        .fails();
    assert!(refusal.contains("begins at a migration"), "{refusal}");
}

#[test]
fn a_migrated_cluster_goes_on_after_four_lost_disks() {
    let _turn = Turn::take();
    let (_port, site) = unpack("protocol-13", TURN);
    migrate(&site, 0..7, |command| drop(command.succeeds()));
    let nodes = site.start(0..7);
    site.await_all_ready();
    drop(nodes);
    for operator in 3..7 {
        for node in ["control", "worker-0"] {
            let disk = site.path(&format!("operator-{operator}/{node}"));
            std::fs::remove_dir_all(&disk).unwrap();
            std::fs::create_dir(disk).unwrap();
        }
    }
    assert!(site.step("report", 0).fails().contains("--exchange"));
    let step = |words: &str, operator| site.step(&format!("{words} --exchange lost"), operator);
    let refusal = step("report", 0).fails();
    for operator in 0..3 {
        step(
            &format!("report {}", refusal.split('`').nth(1).unwrap()),
            operator,
        )
        .succeeds();
    }
    let plan = step("plan", 0).succeeds();
    let hash = plan.split_whitespace().last().unwrap();
    for operator in 0..5 {
        step(&format!("sign {hash} --root root-{operator}.key"), operator).succeeds();
    }
    for operator in 0..7 {
        step(&format!("finish {hash}"), operator).succeeds();
    }
    let _nodes = site.start(0..7);
    site.await_all_ready();
    site.run("admin close lane --round 3").succeeds();
    site.run("admin close budget --round 134").succeeds();
    assert_results_as_before(
        &site,
        "lane.txt",
        &[("poster", 3), ("rival", 3), ("office", 3)],
    );
    assert_results_as_before(&site, "budget.txt", &[("buyer", 0), ("buyer", 134)]);
}

/// The size of each file that operator 0's nodes would read.
fn outcome(site: &Site) -> BTreeSet<(PathBuf, usize)> {
    let folder = site.path("operator-0");
    let mut sizes = BTreeSet::new();
    for (file, bytes) in contents(&folder) {
        let file = file.strip_prefix(&folder).unwrap();
        // These have random names, or are left by a write that was cut short.
        let is_noise = ["rewritten-", "scratch", "vault-without-seeds", "#"];
        if !is_noise
            .iter()
            .any(|it| file.to_string_lossy().contains(it))
        {
            sizes.insert((file.into(), bytes.len()));
        }
    }
    sizes
}

#[test]
fn a_migration_that_is_killed_at_any_moment_ends_as_one_that_is_not() {
    // Each run lives longer than the last by this part of an undisturbed one.
    const STEPS: u32 = 24;
    let _turn = Turn::take();
    let [calm, killed] = [TURN; 2].map(|port| unpack("protocol-13", port).1);
    let hash = migrate(&calm, 2..7, |command| drop(command.succeeds()));
    let mut copy = Command::new("cp");
    copy.arg("-r")
        .args([calm.path("refounding"), killed.path("")])
        .succeeds();

    for step in ["sign", "finish"].map(|it| format!("{it} {hash}")) {
        let began = Instant::now();
        calm.step(&step, 0).succeeds();
        let whole = began.elapsed();
        for kill in 1.. {
            let mut child = killed.step(&step, 0).stdout(Stdio::null()).spawn().unwrap();
            thread::sleep(whole * kill / STEPS);
            child.kill().unwrap();
            if let Some(code) = child.wait().unwrap().code() {
                assert_eq!(code, 0, "{step}");
                break;
            }
        }
    }
    let [killed, calm] = [&killed, &calm].map(outcome);
    assert_eq!(
        Vec::from_iter(killed.symmetric_difference(&calm)),
        [] as [&(_, _); 0]
    );
}
