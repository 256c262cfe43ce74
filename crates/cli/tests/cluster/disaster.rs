//! The runbook's refounding after lost disks.
#![cfg(target_os = "linux")]

mod accounts;
mod audits;
mod cut_rounds;
mod lost_rounds;
mod lost_successors;
mod open_rounds;
mod postings;
mod survivors;
mod telling;
mod void_news;

use crate::{
    Expect, Running, Turn,
    agent::Agent,
    bulkhead,
    confirming::{events, load, offer},
    example,
    loads::{await_saved, await_states},
    processes::until,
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

    /// Does something that operators 0 to 2 then leave out of their reports. No node runs afterwards.
    fn hide(&mut self, deed: impl FnOnce(&Self)) {
        let folders = [0, 1, 2].map(|it| (format!("operator-{it}"), format!("early-{it}")));
        self.nodes.clear();
        folders.iter().for_each(|(own, copy)| self.copy(own, copy));
        self.start(ALL);
        deed(self);
        self.nodes.clear();
        folders.iter().for_each(|(own, copy)| self.copy(copy, own));
    }

    /// Kills every node, empties the disks of the operators from `first_lost` on, and takes the runbook's
    /// steps. Gives the plan.
    fn refound(&mut self, first_lost: u8, run: fn(&mut Command)) -> String {
        let plan = self.found_successor(first_lost, run);
        self.start(ALL);
        plan
    }

    /// The same, but no node starts.
    fn found_successor(&mut self, first_lost: u8, run: fn(&mut Command)) -> String {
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
        assert!(self.at(0, "control").fails().contains("being refounded"));
        let plan = self.at(0, "refound plan").succeeds();
        assert_eq!(self.at(6, "refound plan").succeeds(), plan);
        let hash = plan.split_whitespace().last().unwrap();
        let mut sign = format!("refound sign {hash}");
        if plan.contains("STOPPED") {
            let refusal = self.at(2, &sign).args(["--root", "root-2.key"]).fails();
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

/// It checks signatures with code of its own, and must know which genesis each round is under.
fn assert_the_history_checker_agrees(proof: &str) {
    const CHECK: &str = "
import json, signatures, sys
genesis, kind, signed = json.loads(sys.argv[1]), *sys.argv[2:]
def holds():
    roster = signatures.Roster(genesis)
    return len(roster.head(signed).signers) == 5 if kind == 'head' else roster.receipt(signed).holds
assert holds()
genesis['predecessor']['ancestors'][0]['void_from'] = [0]
assert not holds()";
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
fn four_lost_disks_cost_only_the_open_rounds_although_each_step_is_killed() {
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
    exchange.offer(0, 6, 7);
    exchange.offer(2, 6, 1);
    agent_offers(&agent, 6, 8);
    exchange.ok("admin revoke budget carrier-2");

    let plan = exchange.refound(3, killed_and_repeated);
    for line in [
        "budget: 4 parties (1 revoked)",
        "kept: rounds 0 to 5",
        "VOID: round 6 and all later ones, with 3 sheets",
    ] {
        assert!(plan.contains(line), "{plan}");
    }
    let sheets = exchange
        .run("bidder carrier-0 --round 6 sheets")
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&sheets.stdout).contains(r#""status":"void""#));
    assert!(String::from_utf8_lossy(&sheets.stderr).contains("bid again"));
    let revoked = r#"bidder carrier-2 --round 6 bid offers 0 {"price":1}"#;
    assert!(exchange.run(revoked).fails().contains("revoked"));
    agent.until("/v1/status", |it| it["void_from_round"] == 6);
    agent_offers(&agent, 6, 30);
    exchange.offer(0, 6, 40);
    exchange.close(6);
    exchange.assert_bought(6, 30, 870);

    exchange.assert_bought(0, 100, 900);
    for (round, claim) in [(0, "award"), (0, "bids"), (6, "award"), (6, "bids")] {
        let proof = exchange.ok(&format!("bidder carrier-0 --round {round} prove {claim} 0"));
        assert_the_history_checker_agrees(&proof);
        fs::write(exchange.path("proof.json"), proof).unwrap();
        exchange.ok("verify proof.json --cluster cluster.toml");
    }
    exchange.ok("bidder buyer-0 audit");

    // A successor is a cluster like any other.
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

    let plan = exchange.refound(3, once);
    assert!(
        plan.contains("to be finished on the agreed bids: round 1"),
        "{plan}"
    );
    exchange.assert_bought(1, 50, 850);
    exchange.ok("bidder carrier-0 --round 1 prove award 0");
}

#[test]
fn a_result_that_the_survivors_hide_is_void_and_no_bidder_goes_back_for_it() {
    let mut exchange = Exchange::new();
    let agent = Agent::at(exchange.path("carrier-1"));
    let _agent = agent.start();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
    exchange.list(1);
    exchange.nodes.clear();
    for operator in 0..3 {
        exchange.copy(
            &format!("operator-{operator}"),
            &format!("early-{operator}"),
        );
    }
    exchange.start(ALL);
    exchange.ok("renew");
    agent_offers(&agent, 1, 10);
    exchange.close(1);
    agent.until("/v1/awards", |it| it[0]["outputs"]["price"] == 10);
    exchange.nodes.clear();
    for operator in ALL {
        exchange.copy(&format!("operator-{operator}"), &format!("late-{operator}"));
    }
    for operator in 0..3 {
        exchange.copy(
            &format!("early-{operator}"),
            &format!("operator-{operator}"),
        );
    }

    assert!(exchange.refound(3, once).contains("VOID: round 1 and"));
    agent.until("/v1/awards", |it| it[0].is_null());
    assert_eq!(
        agent
            .events("/v1/awards/stream?after=0", "")
            .next()
            .unwrap()["void"],
        true
    );
    // One of the lost machines was only cut off. It has lost its address, but can dial out.
    let file = exchange.path("late-6/operator.toml");
    let control = r#"folder = "control""#;
    let moved = fs::read_to_string(&file)
        .unwrap()
        .replace(control, &format!("{control}\nlisten = \"127.0.0.1:0\""));
    fs::write(file.with_file_name("moved.toml"), moved).unwrap();
    let ending = exchange.run("control --config late-6/moved.toml").fails();
    assert!(ending.contains("given this cluster up"), "{ending}");
    // A disk that is lost later is replaced as in any cluster.
    exchange.nodes.remove(&5);
    fs::remove_dir_all(exchange.path("operator-5/control")).unwrap();
    exchange.at(5, "folder --replaces 1").succeeds();
    exchange.start(5..6);
    agent_offers(&agent, 1, 20);
    exchange.close(1);
    exchange.assert_bought(1, 20, 880);
    agent.until("/v1/awards", |it| it[0]["outputs"]["price"] == 20);
    let events = agent.until("/v1/events", |it| it[2].is_object());
    let told = [("award.made", 10), ("award.voided", 10), ("award.made", 20)];
    for (place, (kind, price)) in told.into_iter().enumerate() {
        assert_eq!(events[place]["type"], kind);
        assert_eq!(events[place]["data"]["outputs"]["price"], price);
    }

    // All of the old cluster comes back, at the same addresses.
    exchange.nodes.clear();
    for operator in ALL {
        exchange.copy(&format!("late-{operator}"), &format!("operator-{operator}"));
    }
    forget_witnesses(&exchange.path("operator-").to_string_lossy());
    exchange.start(ALL);
    let ask = |party| exchange.run(&format!("bidder {party} --round 1 results"));
    assert!(ask("carrier-0").output().unwrap().status.success());
    let refusal = ask("buyer-0").args(["--patience", "5"]).fails();
    assert!(refusal.contains("too few operators answer"), "{refusal}");
}

#[test]
fn a_successor_runs_under_the_keys_that_have_replaced_the_founders() {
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
fn a_refounding_takes_a_cluster_file_from_before_or_after_its_time() {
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

    // Operator 5 joins only when the successor has replaced a reporter's key.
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
fn a_restored_folder_cannot_resume_a_load_that_a_void_listing_has_cancelled() {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    exchange
        .run("admin deploy --any-network")
        .arg(example("lane"))
        .succeeds();
    let key = exchange.ok("bidder shipper init --cluster cluster.toml --deployment lane");
    exchange.ok(&format!("admin admit lane shipper-0={}", key.trim()));
    let agent = Agent::at(exchange.path("shipper"));
    let running = agent.start();
    let request = "POST /v1/loads?first_round=2&last_round=9";
    assert_eq!(agent.upload(request, "reference,miles\n1,1\n2,2\n").0, 200);
    drop(running);
    exchange.copy("shipper", "backup");
    let running = agent.start();
    assert_eq!(agent.ask("DELETE /v1/loads/1", "").0, 202);
    await_saved(&agent, 1, 1);
    exchange.ok("admin close lane");
    await_states(&agent, &["cancelled", "waiting"]);

    assert!(exchange.refound(3, once).contains("VOID: round 1 and"));
    await_states(&agent, &["cancelled", "held"]);
    drop(running);
    exchange.copy("backup", "shipper");
    let _running = agent.start();
    await_states(&agent, &["cancelled", "held"]);
    assert_eq!(agent.ask("POST /v1/loads/resume", "[1, 2]").0, 200);
    await_saved(&agent, 2, 1);
    exchange.ok("admin close lane");
    await_states(&agent, &["cancelled", "open"]);
}

#[test]
fn an_offer_whose_round_is_void_is_ended_before_that_round_makes_another() {
    assert_a_void_offer_is_ended(false);
}

#[test]
fn so_is_one_under_a_rule_with_state() {
    assert_a_void_offer_is_ended(true);
}

fn assert_a_void_offer_is_ended(has_state: bool) {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    let mut source = fs::read_to_string(example("freight_confirmed")).unwrap();
    if has_state {
        let state = "state per shipper, origin; state unused: u8 {read: nobody, trust: all} = 0;";
        source = source.replace("stage bidding;", &format!("{state} stage bidding;"));
    }
    fs::write(exchange.path("board.bh"), source).unwrap();
    exchange.ok("admin deploy --any-network --name board board.bh");
    let agents = ["shipper-0", "carrier-0"].map(|party| {
        let init = format!("bidder {party} init --cluster cluster.toml --deployment board");
        let key = exchange.ok(&init);
        exchange.ok(&format!("admin admit board {party}={}", key.trim()));
        Agent::at(exchange.path(party))
    });
    let [shipper, carrier] = &agents;
    let _shipping = shipper.start();
    let hauling = carrier.start();
    let listing = "shipper,origin,destination,distance,pickup,equipment,weight\nshipper-0,A,B,9,2099-03-01,Van,9";
    fs::write(exchange.path("loads.csv"), listing).unwrap();
    exchange.ok("admin list board loads.csv --round 0");
    let make_offer = |exchange: &Exchange| {
        let terms = load(0)["inputs"]["terms"].clone();
        for (agent, input, value) in [(shipper, "terms", terms), (carrier, "offers", offer(500))] {
            agent.until("/v1/rounds/0/auctions", |it| it[0].is_object());
            let request = format!("PUT /v1/rounds/0/bids/{input}/0/0");
            assert_eq!(agent.ask(&request, &value.to_string()).0, 200);
        }
        exchange.ok("admin close board");
    };
    let assert_told = |story: &[&str]| {
        for agent in &agents {
            assert_eq!(events(agent, story.len()), story.join(", "));
        }
    };
    exchange.hide(|exchange| {
        make_offer(exchange);
        assert_told(&["offered 0"]);
    });

    assert!(exchange.refound(3, once).contains("VOID: round 0 and"));
    assert_told(&["offered 0", "voided 0"]);
    drop(hauling);
    let _hauling = carrier.start();
    make_offer(&exchange);
    exchange.ok("admin close board");
    assert_told(&["offered 0", "voided 0", "offered 0", "dropped 0"]);
}
