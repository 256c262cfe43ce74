//! No node outlives the command that started it, and no process leaves its memory behind.
#![cfg(target_os = "linux")]

use crate::{Running, Turn, agent::without_a_cluster, bulkhead};
use rustix::process::{Pid, Signal, kill_process};
use std::{fs, path::Path, process::Stdio, thread, time::Duration};
use tempfile::TempDir;

/// The live processes that were given a file in this folder.
pub fn nodes_in(folder: &Path) -> Vec<Pid> {
    let is_node =
        |line: String| line.contains("--config") && line.contains(folder.to_str().unwrap());
    let processes = fs::read_dir("/proc").unwrap().flatten();
    let nodes = processes
        .filter(|entry| fs::read_to_string(entry.path().join("cmdline")).is_ok_and(is_node));
    nodes
        .filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
        .collect()
}

pub fn until(holds: impl Fn() -> bool) {
    for _ in 0..6_000 {
        if holds() {
            return;
        }
        thread::sleep(Duration::from_millis(20));
    }
    panic!("it never came to pass");
}

fn end_a_run_with(signal: Signal) -> (TempDir, Option<i32>) {
    let (_turn, out) = (Turn::take(), TempDir::new().unwrap());
    let mut demo = bulkhead("demo --auctions 1 --window 3600 --out {}", &[&out.path()]);
    let mut demo = Running(demo.stderr(Stdio::null()).spawn().unwrap());
    until(|| {
        fs::read_to_string(out.path().join("history.jsonl"))
            .is_ok_and(|it| it.contains("deploying"))
    });
    let nodes = nodes_in(out.path());
    assert_eq!(nodes.len(), 14);
    kill_process(nodes[0], Signal::STOP).unwrap();
    kill_process(Pid::from_child(&demo.0), signal).unwrap();
    (out, demo.0.wait().unwrap().code())
}

#[test]
fn ctrl_c_leaves_no_process_behind() {
    let (out, code) = end_a_run_with(Signal::INT);
    assert_eq!((code, nodes_in(out.path())), (Some(1), vec![]));
}

#[test]
fn nor_does_being_killed() {
    let (out, _) = end_a_run_with(Signal::KILL);
    until(|| nodes_in(out.path()).is_empty());
}

#[test]
fn a_crash_can_leave_no_core_file() {
    let home = TempDir::new().unwrap();
    let agent = without_a_cluster(home.path());
    let running = agent.serve(&mut bulkhead("agent {}", &[&agent.home]));
    let limits = fs::read_to_string(format!("/proc/{}/limits", running.0.id())).unwrap();
    let (_, of_core) = limits.split_once("Max core file size").unwrap();
    assert_eq!(
        Vec::from_iter(of_core.split_whitespace().take(2)),
        ["0", "0"]
    );
}
