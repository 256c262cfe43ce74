//! The runbook's steps after three or four lost disks.
#![cfg(target_os = "linux")]

mod accounts;
mod audits;
mod confirming;
mod hidden;
mod lost_rounds;
mod open_rounds;
mod postings;
mod survivors;
mod under_way;

use crate::{
    Expect, Running, Turn, agent::Agent, bulkhead, example, processes::until,
    refounding::killed_and_repeated,
};
use bulkhead_client::proof::{Claim, Proof};
use bulkhead_primitives::codec;
use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::PathBuf,
    process::{self, Command},
    sync::atomic::{AtomicU32, Ordering},
    thread,
};
use tempfile::TempDir;

const ALL: Range<u8> = 0..7;

/// A cluster that runs `budget`, whose buyer has paid 1,000 into order 1.
struct Exchange {
    nodes: BTreeMap<u8, Vec<Running>>,
    folder: TempDir,
    _turn: Turn,
}

impl Exchange {
    /// No node has started.
    fn configured() -> Self {
        static CLUSTERS: AtomicU32 = AtomicU32::new(0);
        let exchange = Self {
            nodes: BTreeMap::new(),
            _turn: Turn::take(),
            folder: TempDir::new().unwrap(),
        };
        // Each gets a loopback address of its own.
        let number = process::id() * 4 + CLUSTERS.fetch_add(1, Ordering::Relaxed);
        let [_, high, middle, low] = number.to_be_bytes();
        let mut configure = String::from("configure . --port 7300");
        for operator in ALL {
            let root = exchange.ok(&format!("keygen --out root-{operator}.key"));
            configure += &format!(
                " --operator 127.{high}.{middle}.{low} --root {}",
                root.trim()
            );
        }
        exchange.ok(&configure);
        for operator in ALL {
            let file = exchange.path(&format!("operator-{operator}/operator.toml"));
            let mut text = fs::read_to_string(&file).unwrap();
            text = text.replace("checkpoint_rounds = 32", "checkpoint_rounds = 2");
            text += "\n[cold_store]\nkeep_rounds = 0\nfolder = \"cold\"\n";
            fs::create_dir(file.with_file_name("cold")).unwrap();
            fs::write(file, text).unwrap();
            exchange.at(operator, "folder").succeeds();
            exchange.at(operator, "folder --index 0").succeeds();
        }
        exchange
    }

    fn new() -> Self {
        let mut exchange = Self::configured();
        exchange.start(ALL);
        exchange.deploy();
        exchange
    }

    fn deploy(&self) {
        let mut deploy = self.run("admin deploy --any-network --shards 2");
        deploy.arg(example("budget")).succeeds();
        let mut admit = String::from("admin admit budget");
        for party in ["buyer-0", "carrier-0", "carrier-1", "carrier-2"] {
            let init = format!("bidder {party} init --cluster cluster.toml --deployment budget");
            admit += &format!(" {party}={}", self.ok(&init).trim());
        }
        self.ok(&admit);
        fs::write(self.path("orders.csv"), "order\n1\n2\n").unwrap();
        self.list(0);
        self.ok("bidder buyer-0 --round 0 bid deposit 0 1000");
    }

    fn path(&self, within: &str) -> PathBuf {
        self.folder.path().join(within)
    }

    fn run(&self, words: &str) -> Command {
        let mut command = bulkhead(words, &[]);
        command.current_dir(self.folder.path());
        command
    }

    fn ok(&self, words: &str) -> String {
        self.run(words).succeeds()
    }

    fn at(&self, operator: u8, words: &str) -> Command {
        self.run(&format!(
            "{words} --config operator-{operator}/operator.toml"
        ))
    }

    fn spawn(&mut self, operators: Range<u8>) {
        for operator in operators {
            let spawn = |node: &str| Running(self.at(operator, node).spawn().unwrap());
            let mut nodes = vec![spawn("control")];
            for index in self.workers(operator) {
                nodes.push(spawn(&format!("worker --index {index}")));
            }
            self.nodes.insert(operator, nodes);
        }
    }

    fn workers(&self, operator: u8) -> Range<usize> {
        let file = self.path(&format!("operator-{operator}/operator.toml"));
        0..fs::read_to_string(file)
            .unwrap()
            .matches("[[workers]]")
            .count()
    }

    fn start(&mut self, operators: Range<u8>) {
        self.spawn(operators);
        until(|| self.run("status").output().unwrap().status.success());
    }

    fn list(&self, round: u64) {
        self.ok(&format!("admin list budget orders.csv --round {round}"));
    }

    fn offer(&self, carrier: u8, round: u64, price: u32) {
        self.ok(&format!(
            r#"bidder carrier-{carrier} --round {round} bid offers 0 {{"price":{price}}}"#
        ));
    }

    fn close(&self, round: u64) {
        self.ok(&format!("admin close budget --round {round}"));
    }

    fn assert_bought(&self, round: u64, price: u32, left: u32) {
        let results = self.ok(&format!("bidder buyer-0 --round {round} results"));
        let expected = format!(r#"{{"price":{price},"left":{left}}}"#);
        assert!(results.contains(&expected), "{results}");
    }

    fn rotate(&mut self, operator: u8) {
        let key = format!("new-{operator}.key");
        self.ok(&format!("keygen --out {key}"));
        self.ok(&format!(
            "roster sign {operator} --root root-{operator}.key --key {key} --out {operator}.json"
        ));
        self.ok(&format!("roster rotate {operator}.json"));
        self.nodes.remove(&operator);
        let identity = self.path(&format!("operator-{operator}/identity.key"));
        fs::rename(self.path(&key), identity).unwrap();
        self.start(operator..operator + 1);
    }

    /// Copies all that an operator has. Its nodes must be stopped.
    fn copy(&self, from: &str, to: &str) {
        fs::remove_dir_all(self.path(to)).ok();
        let mut copy = Command::new("cp");
        copy.arg("-a")
            .args([self.path(from), self.path(to)])
            .succeeds();
    }

    /// Does something with as few witnesses as four faults leave. Operators 0 and 1 are down meanwhile, and
    /// operator 2 cheats: it goes back to its disks from before. If 4 to 6 then lose theirs, only operator 3 knows.
    /// No node runs afterwards.
    fn hide(&mut self, deed: impl FnOnce(&Self)) {
        self.nodes.retain(|operator, _| *operator > 2);
        self.copy("operator-2", "early");
        self.spawn(2..3);
        deed(self);
        self.nodes.clear();
        self.copy("early", "operator-2");
        forget_witnesses(&self.path("operator-2").to_string_lossy());
    }

    /// Kills every node, empties the disks of the operators from `first_lost` on, and takes the runbook's
    /// steps. Gives the plan.
    fn refound(&mut self, first_lost: u8, run: fn(&mut Command)) -> String {
        let plan = self.finish_plan(first_lost, run);
        self.start(ALL);
        plan
    }

    /// The same, but no node starts.
    fn finish_plan(&mut self, first_lost: u8, run: fn(&mut Command)) -> String {
        self.nodes.clear();
        fs::remove_dir_all(self.path("refounding")).ok();
        for operator in first_lost..ALL.end {
            for disk in ["control", "worker-0"] {
                let disk = self.path(&format!("operator-{operator}/{disk}"));
                fs::remove_dir_all(&disk).unwrap();
                fs::create_dir(disk).unwrap();
            }
        }
        let refusal = self.at(0, "refound report").fails();
        let report = format!("refound report {}", refusal.split('`').nth(1).unwrap());
        for operator in 0..first_lost {
            run(&mut self.at(operator, &report));
        }
        assert!(self.at(0, "control").fails().contains("refound finish"));
        let plan = self.at(0, "refound plan").succeeds();
        assert_eq!(self.at(6, "refound plan").succeeds(), plan);
        let hash = plan.split_whitespace().last().unwrap();
        let mut sign = format!("refound sign {hash}");
        if plan.contains("STOPPED") {
            let refusal = self.at(2, &sign).fails();
            sign += &format!(" {}", refusal.split('`').nth(1).unwrap());
        }
        assert!(self.at(2, &sign).fails().contains("--root"));
        for operator in 2..ALL.end {
            run(&mut self.at(operator, &format!("{sign} --root root-{operator}.key")));
        }
        for operator in ALL {
            run(&mut self.at(operator, &format!("refound finish {hash}")));
        }
        assert!(self.at(0, &report).fails().contains("nothing was done"));
        plan
    }
}

fn once(command: &mut Command) {
    command.succeeds();
}

/// It checks signatures with code of its own, and must read a head with a branch and one without.
fn assert_the_history_checker_agrees(proof: &str) {
    const CHECK: &str = "
import json, signatures, sys
genesis, kind, signed = json.loads(sys.argv[1]), *sys.argv[2:]
roster = signatures.Roster(genesis)
assert len(roster.head(signed).signers) == 5 if kind == 'head' else roster.receipt(signed).holds";
    let (proof, _) = Proof::from_file(proof).unwrap();
    let (kind, signed) = match &proof.claim {
        Claim::Load { .. } => panic!("it is a proof of a load"),
        Claim::Award { result, .. } => ("head", codec::encode(&result.head)),
        Claim::Bids { sheets, .. } => ("receipt", codec::encode(&sheets[0].1[0])),
    };
    let genesis = serde_json::to_string(&proof.subject.genesis).unwrap();
    let mut python = Command::new("python3");
    python.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../verify/history"));
    python
        .args(["-B", "-c", CHECK, &genesis, kind, &hex::encode(signed)])
        .succeeds();
}

fn agent_offers(agent: &Agent, round: u64, price: u32) {
    let request = format!("PUT /v1/rounds/{round}/bids/offers/0/0");
    let (status, answer) = agent.ask(&request, &format!(r#"{{"price":{price}}}"#));
    assert_eq!(
        (status, &answer["status"]),
        (200, &"saved".into()),
        "{answer}"
    );
}

#[test]
fn four_lost_disks_cost_nothing_although_each_step_is_killed() {
    let mut exchange = Exchange::new();
    let agent = Agent::at(exchange.path("carrier-1"));
    let _agent = agent.start();
    exchange.offer(0, 0, 100);
    // By the last of these, the first is in the cold stores.
    (0..6).for_each(|round| exchange.close(round));
    until(|| {
        !exchange
            .path("operator-0/worker-0/journal-record-d0-r0-s0-0")
            .exists()
    });
    exchange.list(6);
    exchange.offer(0, 6, 40);
    exchange.offer(2, 6, 50);
    agent_offers(&agent, 6, 8);
    exchange.ok("admin revoke budget carrier-2");

    let plan = exchange.refound(3, killed_and_repeated);
    for line in [
        "budget: 4 parties (1 revoked)",
        "kept: rounds 0 to 5",
        "open, with all that was saved: round 6",
        "WARNING: this plan is right only if none of these 3 operators cheats",
    ] {
        assert!(plan.contains(line), "{plan}");
    }
    let sheets = exchange.ok("bidder carrier-0 --round 6 sheets");
    assert!(sheets.contains(r#""status":"saved""#), "{sheets}");
    let revoked = r#"bidder carrier-2 --round 6 bid offers 0 {"price":1}"#;
    assert!(exchange.run(revoked).fails().contains("revoked"));
    // It amends the bid that was saved before.
    agent_offers(&agent, 6, 30);
    exchange.close(6);
    exchange.assert_bought(6, 30, 870);

    exchange.assert_bought(0, 100, 900);
    for (round, claim) in [(0, "award"), (0, "bids"), (6, "award"), (6, "bids")] {
        let proof = exchange.ok(&format!("bidder carrier-0 --round {round} prove {claim} 0"));
        assert_the_history_checker_agrees(&proof);
        fs::write(exchange.path("proof.json"), proof).unwrap();
        exchange.ok("verify proof.json --cluster cluster.toml");
    }
    crate::name_auditor(exchange.run("bidder buyer-0 audit"), |words| {
        exchange.run(&format!("admin {words}"))
    });
    exchange.ok("bidder buyer-0 audit");

    // It can happen again.
    assert!(exchange.refound(4, once).contains("kept: rounds 0 to 6"));
    exchange.list(7);
    exchange.offer(0, 7, 70);
    exchange.close(7);
    exchange.assert_bought(7, 70, 800);
    exchange.assert_bought(6, 30, 870);
    exchange.assert_bought(0, 100, 900);
}

#[test]
fn a_round_that_is_agreed_and_not_stored_is_finished_on_its_bids() {
    let mut exchange = Exchange::new();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
    exchange.list(1);
    exchange.offer(0, 1, 50);
    // Results come out before their records are stored. These links keep the books as they were then.
    let mut shards = Vec::new();
    for (operator, index) in (0..3).flat_map(|operator| [(operator, 0), (operator, 1)]) {
        let journal =
            |kind| format!("operator-{operator}/worker-0/journal-{kind}-d0-r1-s0-{index}");
        let [books, record] = ["intake", "record"].map(|kind| exchange.path(&journal(kind)));
        let kept = exchange.path(&format!("books-{operator}-{index}"));
        Command::new("cp")
            .arg("-al")
            .args([&books, &kept])
            .succeeds();
        shards.push((books, record, kept));
    }
    exchange.close(1);
    until(|| shards.iter().all(|(books, ..)| !books.exists()));
    exchange.nodes.clear();
    for (books, record, kept) in shards {
        fs::remove_dir_all(record).unwrap();
        fs::rename(kept, books).unwrap();
    }
    forget_witnesses(&exchange.folder.path().to_string_lossy());

    let plan = exchange.refound(3, once);
    assert!(
        plan.contains("to be finished on the agreed bids: round 1"),
        "{plan}"
    );
    exchange.assert_bought(1, 50, 850);
    exchange.ok("bidder carrier-0 --round 1 prove award 0");
}

#[test]
fn the_cluster_goes_on_under_the_keys_that_have_replaced_the_founders() {
    let mut exchange = Exchange::new();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
    // Without these three, the log has no quorum.
    for operator in 2..5 {
        exchange.rotate(operator);
    }
    exchange.refound(3, once);
    exchange.list(1);
    exchange.offer(0, 1, 50);
    exchange.close(1);
    exchange.assert_bought(1, 50, 850);
    exchange.assert_bought(0, 100, 900);
    crate::name_auditor(exchange.run("bidder buyer-0 audit"), |words| {
        exchange.run(&format!("admin {words}"))
    });
    exchange.ok("bidder buyer-0 audit");
}

#[test]
fn five_administrators_found_a_cluster_that_two_operators_stay_away_from() {
    let mut exchange = Exchange::configured();
    exchange.spawn(0..5);
    let codes = || {
        let status = exchange.run("status").output().unwrap().stdout;
        let status = String::from_utf8(status).unwrap();
        let lines = status
            .lines()
            .filter_map(|it| it.trim().strip_prefix("code"));
        Vec::from_iter(lines.map(|it| it.split(',').next().unwrap().trim().to_owned()))
    };
    until(|| codes().len() == 5);
    assert!(exchange.run("found 1 2 3 4 5").fails().contains("own code"));
    exchange.ok(&format!("found {}", codes().join(" ")));
    exchange.deploy();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
    for latecomer in 5..7 {
        exchange.at(latecomer, "folder --replaces 1").succeeds();
    }
    exchange.start(5..7);
}

/// As a reboot does. Each witness names its data folder.
pub fn forget_witnesses(folder: &str) {
    for file in fs::read_dir("/dev/shm").unwrap().flatten() {
        if file
            .file_name()
            .to_string_lossy()
            .starts_with("bulkhead-witness-")
            && fs::read(file.path()).is_ok_and(|it| String::from_utf8_lossy(&it).contains(folder))
        {
            fs::remove_file(file.path()).unwrap();
        }
    }
}

#[test]
fn a_plan_takes_a_cluster_file_from_before_or_after_its_time() {
    let mut exchange = Exchange::new();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
    // A survivor and an operator that loses its disks never run `roster update`.
    fs::copy(exchange.path("cluster.toml"), exchange.path("first.toml")).unwrap();
    for operator in [0, 6] {
        let file = exchange.path(&format!("operator-{operator}/operator.toml"));
        let text = fs::read_to_string(&file).unwrap();
        assert!(text.contains("../cluster.toml"));
        fs::write(file, text.replace("../cluster.toml", "../first.toml")).unwrap();
    }
    exchange.rotate(2);
    let plan = exchange.refound(3, once);

    // Operator 5 joins only when a reporter's key has been replaced since.
    exchange.nodes.remove(&5);
    for disk in ["control", "worker-0"] {
        let disk = exchange.path(&format!("operator-5/{disk}"));
        fs::remove_dir_all(&disk).unwrap();
        fs::create_dir(disk).unwrap();
    }
    exchange.ok("keygen --out later.key");
    exchange.ok("roster sign 1 --root root-1.key --key later.key --out later.json");
    exchange.ok("roster rotate later.json");
    let hash = plan.split_whitespace().last().unwrap();
    exchange.at(5, "refound finish 00").fails();
    exchange.at(5, &format!("refound finish {hash}")).succeeds();

    exchange.list(1);
    exchange.offer(0, 1, 50);
    exchange.close(1);
    exchange.assert_bought(1, 50, 850);
}

#[test]
fn five_operators_go_on_and_the_other_two_join_later() {
    let mut exchange = Exchange::new();
    exchange.offer(0, 0, 100);
    exchange.finish_plan(3, once);
    exchange.spawn(0..5);
    // No disk can show that it has never voted, and two operators cannot be asked.
    thread::scope(|scope| {
        let trading = scope.spawn(|| {
            let offer = r#"bidder carrier-1 --round 0 bid offers 0 {"price":120}"#;
            until(|| exchange.run(offer).output().unwrap().status.success());
            exchange.close(0);
            exchange.assert_bought(0, 100, 900);
        });
        until(|| {
            let status = exchange.run("status").output().unwrap().stdout;
            for plea in String::from_utf8(status)
                .unwrap()
                .split("bulkhead vouch ")
                .skip(1)
            {
                let code = plea.split_whitespace().next().unwrap();
                assert_ne!(code, "--lost");
                exchange.run(&format!("vouch {code}")).output().unwrap();
            }
            trading.is_finished()
        });
    });
    exchange.start(5..ALL.end);
}
