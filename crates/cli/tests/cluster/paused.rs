//! Commands that are given while three operators' workers stand still.
#![cfg(target_os = "linux")]

use crate::{Expect, Running, Turn, bulkhead, example, processes::nodes_in};
use rustix::process::{Pid, Signal, kill_process};
use std::{fs, path::Path};
use tempfile::TempDir;

/// Pauses the worker with this index at three operators.
fn pause_three_workers(dir: &Path, index: u16) -> Vec<Pid> {
    let mut workers = nodes_in(dir);
    workers.retain(|pid| {
        let line = fs::read_to_string(format!("/proc/{}/cmdline", pid.as_raw_nonzero())).unwrap();
        line.contains(&format!("--index\0{index}\0"))
    });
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
