//! The runbook's rotation and replacement under load, in a cluster that was founded without root keys.
#![cfg(target_os = "linux")]

use crate::{
    Expect, Running, Turn,
    agent::Agent,
    bulkhead, example,
    processes::{nodes_in, until},
};
use bulkhead_devnet::report::RunReport;
use rustix::process::{Signal, kill_process};
use std::{
    fs,
    process::{self, Command, Stdio},
};
use tempfile::TempDir;

struct Site(TempDir);

impl Site {
    fn run(&self, words: &str) -> Command {
        let mut command = bulkhead(words, &[&example("lane")]);
        command.current_dir(&self.0);
        command
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.0.path().join(file)).unwrap_or_default()
    }

    fn write(&self, file: &str, text: &str) {
        fs::write(self.0.path().join(file), text).unwrap();
    }

    fn keygen(&self, file: &str) -> String {
        self.run(&format!("keygen --out {file}"))
            .succeeds()
            .trim()
            .into()
    }

    fn start(&self, operator: &str) -> [Running; 2] {
        ["control", "worker"].map(|node| {
            let mut command = self.run(&format!("{node} --config {operator}/operator.toml"));
            Running(command.spawn().unwrap())
        })
    }

    fn make_folders(&self, operator: &str, control_options: &str) {
        for options in [control_options, " --index 0"] {
            self.run(&format!(
                "folder --config {operator}/operator.toml{options}"
            ))
            .succeeds();
        }
    }

    fn until_all_serve(&self) {
        until(|| {
            let status = self.run("status --cluster founders.toml").output().unwrap();
            String::from_utf8_lossy(&status.stdout)
                .matches("serving 1 of 1")
                .count()
                == 7
        });
    }

    fn until(&self, words: &str) {
        until(|| self.run(words).output().unwrap().status.success());
    }
}

#[test]
fn a_key_is_rotated_and_an_operator_replaced_while_bidders_keep_their_file() {
    let (_turn, site) = (Turn::take(), Site(TempDir::new().unwrap()));
    // The ports are fixed, so the cluster gets a loopback address of its own.
    let [_, high, middle, low] = process::id().to_be_bytes();
    let host = format!("127.{high}.{middle}.{low}");
    let hosts = format!(" --operator {host}").repeat(7);
    site.run(&format!("configure . --port 9600{hosts}"))
        .succeeds();
    site.write("founders.toml", &site.read("cluster.toml"));
    let mut nodes = Vec::new();
    for number in 0..7 {
        let file = format!("operator-{number}/operator.toml");
        site.write(
            &file,
            &site
                .read(&file)
                .replace("old_seeds_s = 3600", "old_seeds_s = 1"),
        );
        site.make_folders(&format!("operator-{number}"), "");
        nodes.push(site.start(&format!("operator-{number}")));
    }
    site.until("status");
    site.run("generate {} --out workload --rounds 16 --auctions 40 --bids 10 --members 8")
        .succeeds();
    let mut playing = site.run("run {} workload --out out --cluster founders.toml --window 3");
    let mut playing = Running(playing.stdout(Stdio::null()).spawn().unwrap());
    until(|| site.read("out/history.jsonl").contains("receipt"));

    let root = site.keygen("root.key");
    site.keygen("new.key");
    site.run("roster sign 2 --root root.key --key new.key --out rotation.json")
        .succeeds();
    let mut rotate = site.run("roster rotate rotation.json");
    assert!(rotate.fails().contains("has no root key"));
    site.run(&format!("admin root 2 {root}")).succeeds();
    rotate.succeeds();
    rotate.succeeds();
    assert_eq!(nodes[2][0].0.wait().unwrap().code(), Some(3));
    drop(nodes.remove(2));
    site.write("operator-2/identity.key", &site.read("new.key"));
    nodes.insert(2, site.start("operator-2"));
    site.until_all_serve();

    let key = site.keygen("newcomer/identity.key");
    let root = site.keygen("newcomer/root.key");
    let words = format!(
        "admin replace 5 --key {key} --root {root} --control {host}:9650 --gateway {host}:9651"
    );
    assert!(site.run(&words).succeeds().contains("--replaces 1"));
    assert!(site.run("roster status").fails().contains("seeds"));
    assert_eq!(nodes[5][0].0.wait().unwrap().code(), Some(3));
    site.run("roster update").succeeds();
    let file = site.read("operator-5/operator.toml");
    site.write(
        "newcomer/operator.toml",
        &file.replace(":9610", ":9650").replace(":9611", ":9651"),
    );
    site.make_folders("newcomer", " --replaces 1");
    nodes[5] = site.start("newcomer");
    site.until_all_serve();

    // Every quorum now has both new keys.
    drop(nodes.drain(..2));
    assert!(playing.0.wait().unwrap().success());
    let report: RunReport = serde_json::from_str(&site.read("out/report.json")).unwrap();
    eprintln!("{report:?}");
    assert!(report.rounds.iter().all(|round| round.bids_saved > 0));
    assert!(report.blamed.is_empty());
    let results = |text: &str| crate::run::lines::<bulkhead_workload::ResultRow>(text);
    let expected = site
        .run("eval {} out/agreed --lots out/results.jsonl")
        .succeeds();
    assert_eq!(results(&site.read("out/results.jsonl")), results(&expected));
    site.run("audit out --cluster founders.toml").succeeds();
    site.run("audit out --cluster cluster.toml").succeeds();
    site.until("roster status");
}

#[test]
fn an_agent_that_started_in_an_outage_outlives_a_rotation() {
    let (_turn, site) = (Turn::take(), Site(TempDir::new().unwrap()));
    let dir = site.0.path();
    let _cluster = Running::up(bulkhead("up {} {}", &[&dir, &example("lane")]));
    let signal_three_workers = |signal| {
        for node in (0..3).flat_map(|it| nodes_in(&dir.join(format!("operator-{it}")))) {
            let command = fs::read_to_string(format!("/proc/{}/cmdline", node.as_raw_nonzero()));
            if command.unwrap().contains("\0worker\0") {
                kill_process(node, signal).unwrap();
            }
        }
    };
    site.write("founders.toml", &site.read("cluster.toml"));
    site.until_all_serve();
    let agent = Agent::at(site.0.path().join("bidders/shipper-0"));
    let posts = || {
        agent
            .ask(
                "PUT /v1/rounds/1/postings/1",
                r#"{"parameters": {"miles": 5}}"#,
            )
            .0
            == 200
    };
    let first_agent = agent.start();
    until(posts);
    drop(first_agent);
    signal_three_workers(Signal::STOP);
    let log = fs::File::create(dir.join("agent.log")).unwrap();
    let _agent = agent.serve(bulkhead("agent {}", &[&agent.home]).stderr(log));
    until(|| site.read("agent.log").contains("facts-appealed"));

    let root = site.keygen("root.key");
    site.keygen("new.key");
    site.run("roster sign 6 --root root.key --key new.key --out rotation.json")
        .succeeds();
    site.run(&format!("admin root 6 {root}")).succeeds();
    site.run("roster rotate rotation.json").succeeds();
    site.write("operator-6/identity.key", &site.read("new.key"));
    until(|| site.read("agent.log").contains("retired-key-heard"));
    signal_three_workers(Signal::CONT);
    until(posts);
}
