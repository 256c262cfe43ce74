//! The runbook's refounding, on the folders that format 11 wrote.
#![cfg(target_os = "linux")]

use crate::{
    Expect, Running, Turn,
    agent::Agent,
    bulkhead, files_in,
    formats::{contents, format_11, unpack_format_11},
    processes::until,
};
use serde_json::Value as Json;
use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::PathBuf,
    process::{self, Command, Stdio},
    sync::atomic::{AtomicU32, Ordering},
    thread,
    time::Duration,
};
use tempfile::TempDir;

/// Those whose results are in `expected`, but for the agent. The two `carrier-1` have read none.
const READERS: [&str; 6] = [
    "lane/shipper-0",
    "lane/carrier-0",
    "lane/carrier-1",
    "budget/buyer-0",
    "budget/carrier-0",
    "budget/carrier-1",
];

pub struct Site(pub TempDir);

impl Site {
    /// The ports are fixed, so each copy gets a loopback address of its own.
    fn unpack(archive: &str) -> Self {
        static COPIES: AtomicU32 = AtomicU32::new(0);
        let site = Self(unpack_format_11(archive));
        let number = process::id() * 4 + COPIES.fetch_add(1, Ordering::Relaxed);
        let [_, high, middle, low] = number.to_be_bytes();
        for file in files_in(&site.path("")) {
            if file.extension().is_some_and(|ending| ending == "toml") {
                let text = fs::read_to_string(&file).unwrap();
                fs::write(
                    file,
                    text.replace("127.0.0.1:", &format!("127.{high}.{middle}.{low}:")),
                )
                .unwrap();
            }
        }
        site
    }

    pub fn path(&self, within: &str) -> PathBuf {
        self.0.path().join("site").join(within)
    }

    pub fn run(&self, words: &str) -> Command {
        let mut command = bulkhead(words, &[]);
        command.current_dir(self.path(""));
        command
    }

    pub fn step(&self, words: &str, operator: u8) -> Command {
        self.run(&format!(
            "refound {words} --config operator-{operator}/operator.toml"
        ))
    }

    /// Gives the plan's hash.
    fn plan(&self, operators: Range<u8>) -> String {
        for operator in operators.clone() {
            self.step("report", operator).succeeds();
        }
        assert!(
            self.step("plan", operators.start)
                .fails()
                .contains("compile-rules.sh")
        );
        for file in files_in(&format_11().join("compiled")) {
            fs::copy(
                &file,
                self.path("refounding").join(file.file_name().unwrap()),
            )
            .unwrap();
        }
        let plans: Vec<_> = operators
            .map(|it| self.step("plan", it).succeeds())
            .collect();
        assert!(plans.iter().all(|plan| *plan == plans[0]), "{plans:?}");
        plans[0].split_whitespace().last().unwrap().into()
    }

    fn refound(&self, operators: Range<u8>, run: fn(&mut Command)) -> String {
        let hash = self.plan(operators.clone());
        for step in ["sign", "finish"] {
            for operator in operators.clone() {
                run(&mut self.step(&format!("{step} {hash}"), operator));
            }
        }
        for party in READERS.iter().chain(&["lane/carrier-2", "lane/carrier-3"]) {
            run(&mut self.run(&format!("refound bidder bidders/{party}")));
        }
        hash
    }

    pub fn start(&self, operators: Range<u8>) -> Vec<Running> {
        let mut nodes = Vec::new();
        for operator in operators {
            for node in ["control", "worker"] {
                let mut command = self.run(&format!(
                    "{node} --config operator-{operator}/operator.toml"
                ));
                nodes.push(Running(command.spawn().unwrap()));
            }
        }
        nodes
    }

    pub fn await_all_ready(&self) {
        until(|| self.run("status").output().unwrap().status.success());
    }

    fn party(&self, party: &str, round: u64, words: &str) -> Command {
        self.run(&format!("bidder bidders/{party} --round {round} {words}"))
    }

    fn close_round_3(&self) {
        for rule in ["lane", "budget"] {
            self.run(&format!("admin close {rule} --round 3"))
                .succeeds();
        }
    }

    /// The old release gave these results, also for round 3.
    fn assert_results_are_the_old_releases(&self) {
        let expected =
            |name: String| fs::read_to_string(format_11().join("expected").join(name)).unwrap();
        let agent = Agent::at(self.path("bidders/lane/carrier-2"));
        let _agent = agent.start();
        for round in 0..=3 {
            for party in READERS {
                let old = expected(format!("{}-round-{round}.jsonl", party.replace('/', "-")));
                assert_eq!(
                    self.party(party, round, "results").succeeds(),
                    old,
                    "{party}"
                );
            }
            let old: Json =
                serde_json::from_str(&expected(format!("lane-carrier-2-round-{round}.json")))
                    .unwrap();
            let new = agent.until(&format!("/v1/rounds/{round}/results"), |it| {
                it[0].is_object()
            });
            for (field, value) in old[0]["auctions"][0].as_object().unwrap() {
                assert_eq!(new[0]["auctions"][0][field], *value);
            }
            let bids = agent.until(&format!("/v1/rounds/{round}/bids"), |_| true);
            assert_eq!(bids[0]["value"]["linehaul"], 50_000 + round);
            assert_eq!(bids[0]["status"], "saved");
        }
        // That release archived results, and had no list of awards.
        let awards = agent.until("/v1/awards", |_| true);
        let awards = awards.as_array().unwrap().iter();
        let mut rounds = Vec::from_iter(awards.map(|it| it["round"].as_u64().unwrap()));
        rounds.sort_unstable();
        assert_eq!(rounds, [0, 1, 2, 3]);
    }

    /// Every old journal's bytes, under its former path.
    fn originals(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let former = |(file, bytes): (PathBuf, _)| {
            let (folder, journal) = file.to_str()?.split_once("format-11/journal-")?;
            Some((format!("{folder}journal-{journal}").into(), bytes))
        };
        contents(&self.path(""))
            .into_iter()
            .filter_map(former)
            .collect()
    }
}

/// Kills the command ever later, until it is quick enough.
pub fn killed_and_repeated(command: &mut Command) {
    let mut life = Duration::from_millis(4);
    loop {
        let mut child = command.stdout(Stdio::null()).spawn().unwrap();
        thread::sleep(life);
        child.kill().unwrap();
        if let Some(code) = child.wait().unwrap().code() {
            return assert_eq!(code, 0, "{command:?}");
        }
        life = life * 3 / 2;
    }
}

#[test]
fn a_shipper_of_the_old_release_can_post_under_a_successor() {
    let (_turn, site) = (Turn::take(), Site::unpack("running"));
    site.refound(0..7, |command| drop(command.succeeds()));
    let _nodes = site.start(0..7);
    site.await_all_ready();
    let mut succeed = site.run("admin succeed lane --name lane-2 --begin");
    let said = succeed.arg(crate::example("lane")).succeeds();
    let (_, rest) = said.split_once("runs from round ").unwrap();
    let first_round: u64 = rest.split(' ').next().unwrap().parse().unwrap();
    site.run("bidder bidders/lane/shipper-0 init --cluster cluster.toml --deployment lane-2")
        .succeeds();
    let post = || {
        site.party(
            "lane/shipper-0",
            first_round + 1,
            r#"post 17 {"miles":500}"#,
        )
    };
    // The two rounds that were open still run the old version, which takes no postings.
    for _ in 0..2 {
        let refusal = post().fails();
        assert!(
            refusal.contains(&format!("begins with round {first_round}")),
            "{refusal}"
        );
        site.run("admin close lane").succeeds();
    }
    post().succeeds();
}

#[test]
fn a_stopped_cluster_goes_on_with_its_bids_state_and_results_although_each_step_is_killed() {
    let (_turn, site) = (Turn::take(), Site::unpack("running"));
    let mut journals = contents(&site.path(""));
    journals.retain(|file, _| {
        let file = file.to_string_lossy();
        file.contains("/journal-") && !file.contains("/journal-keys-")
    });
    for command in [
        "bidder bidders/lane/carrier-2 results",
        "agent bidders/lane/carrier-2",
    ] {
        assert!(
            site.run(command)
                .fails()
                .contains("bulkhead refound bidder bidders/lane/carrier-2")
        );
    }
    let hash = site.refound(0..7, killed_and_repeated);
    let nodes = site.start(0..7);
    site.await_all_ready();
    site.close_round_3();
    site.assert_results_are_the_old_releases();

    // A repeat must not take the cluster back to where it started.
    drop(nodes);
    let after_round_3 = contents(&site.path("operator-0"));
    site.step(&format!("finish {hash}"), 0).succeeds();
    assert!(contents(&site.path("operator-0")) == after_round_3);
    assert!(site.originals() == journals);
}

#[test]
fn bids_of_the_open_round_can_be_changed_and_a_revoked_party_stays_out() {
    let (_turn, site) = (Turn::take(), Site::unpack("running"));
    site.refound(0..7, |command| drop(command.succeeds()));
    let _nodes = site.start(0..7);
    site.await_all_ready();
    let offer = r#"bid offers 0 {"linehaul":1,"fuel":40,"transit":1}"#;
    assert!(
        site.party("lane/carrier-3", 3, offer)
            .fails()
            .contains("revoked")
    );
    let refusal = site.party("budget/carrier-0", 3, "prove bids 0").fails();
    assert!(refusal.contains("count but cannot be proved"), "{refusal}");

    let key = site
        .run("bidder bidders/budget/new init --cluster cluster.toml --deployment budget")
        .succeeds();
    site.run(&format!("admin admit budget carrier-2={}", key.trim()))
        .succeeds();
    site.party("budget/carrier-0", 3, r#"bid offers 0 {"price":3}"#)
        .succeeds();
    site.party("budget/carrier-1", 3, "withdraw offers 1")
        .succeeds();
    site.close_round_3();
    // With the bids as they were, the prices are 1,003 and 1,053, and 15,894 and 5,894 are left.
    let results = site.party("budget/buyer-0", 3, "results").succeeds();
    assert!(results.contains(r#"{"price":3,"left":16894}"#), "{results}");
    assert!(
        results.contains(r#"{"price":1103,"left":5844}"#),
        "{results}"
    );

    fs::write(site.path("orders.csv"), "order\n7\n").unwrap();
    site.run("admin list budget orders.csv --round 4")
        .succeeds();
    site.party("budget/new", 4, r#"bid offers 0 {"price":44}"#)
        .succeeds();
    site.run("admin close budget --round 4").succeeds();
    let results = site.party("budget/buyer-0", 4, "results").succeeds();
    assert!(results.contains(r#"{"price":44,"left":5800}"#), "{results}");
    crate::name_auditor(site.run("bidder bidders/budget/buyer-0 audit"), |words| {
        site.run(&format!("admin {words}"))
    });
    site.run("bidder bidders/budget/buyer-0 audit").succeeds();
}

#[test]
fn five_operators_refound_without_the_others_who_join_later() {
    let (_turn, site) = (Turn::take(), Site::unpack("running"));
    fs::create_dir(site.path("refounding")).unwrap();
    for file in ["0.report", "0.signature"] {
        fs::write(site.path("refounding").join(file), "nonsense").unwrap();
    }
    let hash = site.refound(2..7, |command| drop(command.succeeds()));
    let _five = site.start(2..7);
    // As after a power cut, five go on only by their administrators' word.
    thread::scope(|scope| {
        let closing = scope.spawn(|| {
            for rule in ["lane", "budget"] {
                let close = format!("admin close {rule} --round 3");
                until(|| site.run(&close).output().unwrap().status.success());
                // The control nodes take a close while the workers still wait.
                let results = || site.party(&format!("{rule}/carrier-0"), 3, "results");
                until(|| results().output().unwrap().status.success());
            }
        });
        until(|| {
            let status = String::from_utf8(site.run("status").output().unwrap().stdout).unwrap();
            for plea in status.split("bulkhead vouch ").skip(1) {
                let code = plea.split_whitespace().next().unwrap();
                site.run(&format!("vouch {code}")).output().unwrap();
            }
            closing.is_finished()
        });
    });
    site.assert_results_are_the_old_releases();

    // One has its old folders, and the other has lost them.
    site.step(&format!("finish {hash}"), 1).succeeds();
    for (folder, node) in [("control", "--replaces 1"), ("worker-0", "--index 0")] {
        fs::remove_dir_all(site.path("operator-0").join(folder)).unwrap();
        site.run(&format!("folder --config operator-0/operator.toml {node}"))
            .succeeds();
    }
    let _others = site.start(0..2);
    until(|| {
        site.path("operator-0/worker-0/journal-record-d1-r0-s0-1")
            .exists()
    });
    site.await_all_ready();
}

/// Carrier 0 has bid for the first order in every round of the old release.
fn prove_in_old_rounds(claim: &str) {
    let (_turn, site) = (Turn::take(), Site::unpack("running"));
    site.refound(0..7, |command| drop(command.succeeds()));
    let _nodes = site.start(0..7);
    site.await_all_ready();
    for round in 0..3 {
        let mut prove = site.party("budget/carrier-0", round, &format!("prove {claim} 0"));
        let proof = prove.output().unwrap();
        assert!(proof.status.success(), "no proof of format 11: {proof:?}");
        fs::write(site.path("proof.json"), proof.stdout).unwrap();
        site.run("verify proof.json --cluster cluster.toml")
            .succeeds();
    }
}

#[test]
fn awards_of_the_old_releases_last_seeds_can_be_proved() {
    prove_in_old_rounds("award");
}

#[test]
fn bids_that_the_old_release_saved_can_be_proved() {
    prove_in_old_rounds("bids");
}

#[test]
#[should_panic(expected = "a carried bid has no proof")]
fn so_can_those_of_a_round_that_is_still_open() {
    let (_turn, site) = (Turn::take(), Site::unpack("running"));
    site.refound(0..7, |command| drop(command.succeeds()));
    let _nodes = site.start(0..7);
    site.await_all_ready();
    let mut prove = site.party("budget/carrier-0", 3, "prove bids 0");
    let while_open = prove.output().unwrap();
    site.close_round_3();
    site.party("budget/carrier-0", 3, "prove award 0")
        .succeeds();
    prove.succeeds();
    assert!(while_open.status.success(), "a carried bid has no proof");
}

#[test]
fn a_retired_rule_keeps_its_results() {
    let (_turn, site) = (Turn::take(), Site::unpack("retired"));
    site.refound(0..7, |command| drop(command.succeeds()));
    let _nodes = site.start(0..7);
    site.await_all_ready();
    site.assert_results_are_the_old_releases();
    assert!(
        site.run("admin list lane lanes.csv --round 5")
            .fails()
            .contains("retired")
    );
}
