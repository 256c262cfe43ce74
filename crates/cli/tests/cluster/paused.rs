//! Commands that are given while workers stand still.
#![cfg(target_os = "linux")]

use crate::{
    Expect, Running, Turn,
    agent::Agent,
    bulkhead, example,
    processes::{nodes_in, until},
};
use bulkhead::files;
use bulkhead_audit::fetch_ledger;
use bulkhead_client::Admin;
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    genesis::Cluster,
    motion::{Change, Schedule},
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};
use tempfile::TempDir;

fn command_line(pid: Pid) -> String {
    fs::read_to_string(format!("/proc/{}/cmdline", pid.as_raw_nonzero())).unwrap()
}

/// Pauses the worker with this index at three operators.
fn pause_three_workers(dir: &Path, index: u16) -> Vec<Pid> {
    let mut workers = nodes_in(dir);
    workers.retain(|&pid| command_line(pid).contains(&format!("--index\0{index}\0")));
    assert_eq!(workers.len(), 7);
    workers.truncate(3);
    for &worker in &workers {
        kill_process(worker, Signal::STOP).unwrap();
    }
    workers
}

/// For all that an administrator can tell, those three are only cut off, and still sight sheets.
#[test]
fn a_change_that_stops_bids_is_not_reported_while_three_workers_lack_it() {
    let (_turn, dir) = (Turn::take(), TempDir::new().unwrap());
    let dir = dir.path();
    let _up = Running::up(bulkhead("up {} {}", &[&dir, &example("lane")]));
    let cluster = dir.join("cluster.toml");
    let admin = |words: String| bulkhead(&format!("admin --cluster {{}} {words}"), &[&cluster]);
    let revoke = "revoke lane carrier-1";
    let schedule = "schedule lane --period 3600 --first-close 4000000000";

    let paused = pause_three_workers(dir, 0);
    // The second time, the log has the schedule already.
    for change in [revoke, schedule, schedule] {
        let error = admin(format!("--patience 4 {change}")).fails();
        assert!(error.contains("not done after"), "{error}");
    }
    kill_process(paused[0], Signal::CONT).unwrap();
    for change in [revoke, schedule] {
        admin(change.into()).succeeds();
    }
}

#[test]
fn status_fails_while_three_workers_are_out_and_only_then() {
    let (_turn, dir) = (Turn::take(), TempDir::new().unwrap());
    let dir = dir.path();
    let _up = Running::up(bulkhead("up {} {}", &[&dir, &example("lane")]));
    let cluster = dir.join("cluster.toml");
    let status = || {
        let output = bulkhead("status --cluster {}", &[&cluster])
            .output()
            .unwrap();
        (
            output.status.code(),
            String::from_utf8(output.stdout).unwrap(),
        )
    };
    until(|| status().0 == Some(0));

    let paused = pause_three_workers(dir, 0);
    until(|| {
        let (code, text) = status();
        let stopped = text.matches("STOPPED").count();
        assert!(stopped == 0 || code == Some(1), "{text}");
        assert!(stopped + text.matches(": ready").count() <= 7, "{text}");
        stopped == 7
    });
    bulkhead("status --json --cluster {}", &[&cluster]).fails();
    kill_process(paused[0], Signal::CONT).unwrap();
    until(|| status().0 == Some(0));
}

/// To the one who asks, an operator that is paused is like one that is far away.
#[test]
fn status_says_how_long_it_waited_and_waits_longer_if_asked() {
    let (_turn, dir) = (Turn::take(), TempDir::new().unwrap());
    let dir = dir.path();
    let _up = Running::up(bulkhead("up {}", &[&dir]));
    let cluster = dir.join("cluster.toml");
    let status = |words: &str| bulkhead(&format!("status --cluster {{}}{words}"), &[&cluster]);
    until(|| status("").output().unwrap().status.success());
    let nodes = nodes_in(&dir.join("operator-4"));
    for &node in &nodes {
        kill_process(node, Signal::STOP).unwrap();
    }
    let mut patient = status(" --patience 120");
    let patient = patient.stdout(Stdio::piped()).spawn().unwrap();

    let advice = "within 2 s; its control node is down, has another administrator, or is too far away for this --patience";
    let of_all = String::from_utf8(status("").output().unwrap().stdout).unwrap();
    let key = format!("4={}", dir.join("admin.key").display());
    let of_one = status(" --admin-key").arg(key).fails();
    for &node in &nodes {
        kill_process(node, Signal::CONT).unwrap();
    }
    let text = String::from_utf8(patient.wait_with_output().unwrap().stdout).unwrap();
    assert!(
        of_all.contains(&format!("operator-4: no answer {advice}")),
        "{of_all}"
    );
    assert!(of_one.contains(advice), "{of_one}");
    assert!(
        text.contains("operator-4: ") && !text.contains("no answer"),
        "{text}"
    );
}

/// The repeat keeps its old version, so it does not replace the later posting.
#[test]
fn a_repeat_of_a_posting_from_an_outage_undoes_no_later_one() {
    let (_turn, dir) = (Turn::take(), TempDir::new().unwrap());
    let dir = dir.path();
    let _up = Running::up(bulkhead("up {} {}", &[&dir, &example("lane")]));
    let shipper = Agent::at(dir.join("bidders/shipper-0"));
    let _running = shipper.start();
    shipper.until("/v1/status", |status| status["cluster"] == "connected");
    let post = |name: &str, reference: u64, miles: u32| {
        let inputs = json!({"terms": {"reserve": 5000, "max_transit": 48}});
        let loads =
            json!([{"reference": reference, "parameters": {"miles": miles}, "inputs": inputs}]);
        let (status, sent) = shipper.ask_with(
            &format!(
                "POST /v1/loads?replace=true&wait_ms={}",
                if name == "first" { 5_000 } else { 300_000 }
            ),
            &format!("\r\nIdempotency-Key: {name}"),
            &loads.to_string(),
        );
        (status, sent["repeat"] == true)
    };
    // From now on the agent has all that it needs to sign terms in an outage.
    assert_eq!(post("other", 1, 100), (200, false));

    let paused = pause_three_workers(dir, 0);
    shipper.until("/v1/status", |status| status["cluster"] != "connected");
    assert_eq!(post("first", 7, 100), (202, false));
    for worker in paused {
        kill_process(worker, Signal::CONT).unwrap();
    }
    shipper.until("/v1/status", |status| status["cluster"] == "connected");
    assert_eq!(post("later", 7, 200), (200, false));

    assert_eq!(post("first", 1, 300), (422, false));
    assert_eq!(post("first", 7, 100), (200, true));
    let (_, load) = shipper.ask("GET /v1/loads/7", "");
    assert_eq!(load["parameters"], json!({"miles": 200}));
}

/// No schedule may put that window's close off, and its other shard seals only once the cluster has
/// been up for a while.
#[test]
fn a_cluster_that_was_stopped_with_one_of_two_shards_sealed_comes_up_again() {
    let (_turn, dir) = (Turn::take(), TempDir::new().unwrap());
    let dir = dir.path();
    let up = || {
        let words = "up {} {} --workers 2 --period 3600";
        Running::up(bulkhead(words, &[&dir, &example("lane")]))
    };
    let first = up();
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).unwrap();
    let host = runtime.host_without_disk();
    let cluster = files::read_toml(&dir.join("cluster.toml")).unwrap();
    let key = files::read_key(&dir.join("admin.key")).unwrap();
    runtime.block_on(async {
        let admin = Admin::of_all(&host, &cluster, &key).unwrap();
        pause_three_workers(dir, 1);
        let period = Duration::from_secs(10);
        let schedule = Schedule {
            round: 0,
            close: host.wall_clock() + period,
            period,
        };
        let change = Change::Reschedule {
            deployment: 0,
            schedule,
        };
        admin.change(change).await.unwrap();
        let has_seal = async || {
            let ledger = fetch_ledger(&admin).await.unwrap();
            let seals = |index| ledger.deployments()[0].seals(Window::first(0).shard(index));
            !seals(0).is_empty() || !seals(1).is_empty()
        };
        while !has_seal().await {
            host.sleep(Duration::from_millis(100)).await;
        }
    });
    drop(first);
    until(|| nodes_in(dir).is_empty());
    up();
}

/// Only the two workers know where the shards are, and neither calls.
#[test]
fn a_worker_is_not_called_drained_by_a_control_node_that_has_yet_to_hear_of_its_shard() {
    let (_turn, dir) = (Turn::take(), TempDir::new().unwrap());
    let dir = dir.path();
    let _up = Running::up(bulkhead("up {} {} --workers 2", &[&dir, &example("lane")]));
    let home = dir.join("operator-4");
    let nodes = nodes_in(&home);
    assert_eq!(nodes.len(), 3);
    for &node in &nodes {
        kill_process(node, Signal::STOP).unwrap();
    }
    fs::remove_dir_all(home.join("control")).unwrap();
    let config = home.join("operator.toml");
    bulkhead("folder --config {} --replaces 1", &[&config]).succeeds();
    for &node in &nodes {
        if !command_line(node).contains("--index") {
            kill_process(node, Signal::KILL).unwrap();
        }
    }

    let file = dir.join("cluster.toml");
    let cluster: Cluster = files::read_toml(&file).unwrap();
    let worker = &cluster.operators[4].gateways[0];
    // The command fails until the control node has caught up.
    until(|| {
        let mut drain = bulkhead("drain --cluster {} {}", &[&file, worker]);
        let mut drain = Running(drain.stderr(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(drain.0.stderr.take().unwrap()).lines();
        if lines.any(|line| line.unwrap().starts_with("shards to go")) {
            return true;
        }
        assert!(!drain.0.wait().unwrap().success(), "it may be stopped");
        false
    });
}

#[test]
fn a_reference_that_two_folders_post_before_and_in_an_outage_makes_one_load() {
    let (_turn, dir) = (Turn::take(), TempDir::new().unwrap());
    let dir = dir.path();
    let _up = Running::up(bulkhead("up {} {}", &[&dir, &example("lane")]));
    let [first, second] = ["shipper-0", "copy"].map(|it| Agent::at(dir.join("bidders").join(it)));
    Command::new("cp")
        .arg("-a")
        .args([&first.home, &second.home])
        .succeeds();
    let _running = [first.start(), second.start()];
    let post = |agent: &Agent, reference_and_query: &str| {
        let request = format!("PUT /v1/loads/{reference_and_query}");
        agent.ask(&request, r#"{"parameters": {"miles": 5}}"#).0
    };
    // Either may still be reserving its versions.
    assert!((0..9).any(|_| post(&second, "1") == 200));
    assert!((0..9).any(|_| post(&first, "7?first_round=2") == 200));

    let paused = pause_three_workers(dir, 0);
    second.until("/v1/status", |status| status["cluster"] != "connected");
    let in_outage = post(&second, "7?wait_ms=0");
    let unknown = second.ask("DELETE /v1/loads/8", "").0;
    for worker in paused {
        kill_process(worker, Signal::CONT).unwrap();
    }
    assert!(
        [202, 503].contains(&in_outage) && unknown == 503,
        "{in_outage} {unknown}"
    );
    second.until("/v1/status", |status| status["cluster"] == "connected");
    let mut runs = 0;
    for round in [1, 2] {
        crate::agent::close(dir, "lane");
        first.until("/v1/status", |status| status["window"]["round"] == round);
        let auctions = first.until(&format!("/v1/rounds/{round}/auctions"), |_| true);
        runs += auctions.to_string().matches(r#""reference":"7""#).count();
    }
    assert_eq!(runs, 1);
}
