//! `bulkhead-lab run`, on real processes.

use bulkhead_workload::{ResultRow, Tidewater, differences};
use serde_json::{Value as Json, json};
use std::{fs, process::Command};

const LANE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/lane.bh");

fn lab() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_bulkhead-lab"));
    command.args(["run", LANE]);
    command
}

/// Gives the report of a run whose results are right and whose nodes died only when they were
/// killed.
fn clears_rightly(options: &str) -> anyhow::Result<Json> {
    Ok(clears_rightly_with_logs(options)?.0)
}

/// Also gives what the control nodes logged.
fn clears_rightly_with_logs(options: &str) -> anyhow::Result<(Json, String)> {
    let program =
        bulkhead_language::lower(&fs::read_to_string(LANE)?).expect("the example compiles");
    let traffic = Tidewater {
        rounds: 2,
        auctions: 12,
        bids: 8,
        carriers: 4,
        shippers: 3,
        ..Tidewater::default()
    };
    let (workload, folder) = (traffic.generate(&program.interface)?, tempfile::tempdir()?);
    let (bids, out) = (folder.path().join("bids"), folder.path().join("out"));
    workload.write(&bids)?;

    let run = lab()
        .arg(bids)
        .arg("--out")
        .arg(&out)
        .args(options.split(' '))
        .output()?;
    assert!(
        run.status.success(),
        "{}",
        String::from_utf8_lossy(&run.stderr)
    );
    let results = fs::read_to_string(out.join("results.jsonl"))?;
    let lines: Vec<ResultRow> = results
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<_, _>>()?;
    assert_eq!(
        differences(&program, &workload, &lines).expect("its lists are short"),
        []
    );
    let report: Json = serde_json::from_slice(&fs::read(out.join("report.json"))?)?;
    assert_eq!(report["crashed"], json!([]));
    let mut logs = String::new();
    for operator in 0..7 {
        logs += &fs::read_to_string(out.join(format!("disks/operator-{operator}/control.log")))?;
    }
    Ok((report, logs))
}

#[test]
fn with_one_operator_cut_off_a_liar_is_named() {
    assert_eq!(
        clears_rightly("--fault isolate:1 --fault lie:2").unwrap()["named"],
        json!(["operator-2"])
    );
}

#[test]
fn operators_come_back_from_lost_disks_over_a_slow_network() {
    let options =
        "--workers 2 --rtt-ms 2 --mbit 500 --fault wipe:3.1@0+0.2 --fault rollback:leader@0+0.2";
    assert_eq!(clears_rightly(options).unwrap()["named"], json!([]));
}

#[test]
fn an_operator_comes_back_from_a_backup_of_folders_that_a_wipe_has_retired() {
    assert_eq!(
        clears_rightly("--fault wipe:3@0+0.1 --fault rollback:3@1+0.1 --fault kill:0,1,2@0+2")
            .unwrap()["named"],
        json!([])
    );
}

#[test]
fn the_cluster_clears_after_a_partition_without_a_quorum_and_a_silent_power_cut() {
    let report = clears_rightly("--fault partition:0,1,2@0+1 --fault blackout:all@0.5+1").unwrap();
    assert_eq!(report["named"], json!([]));
    // Nothing can have been agreed before the partition ended.
    assert!(
        report["close_to_result_ms"]["max"].as_f64().unwrap() >= 1000.0,
        "{report}"
    );
}

#[test]
fn distant_bidders_get_their_results_past_a_leader_that_stalls_at_the_close() {
    let (report, logs) =
        clears_rightly_with_logs("--rtt-ms 40 --fault stall:leader@0 --kernels portable").unwrap();
    assert_eq!(
        logs.matches("cheated: stalled the view").count(),
        1,
        "{logs}"
    );
    assert_eq!(logs.matches("chosen kernels").count(), 7, "{logs}");
    // A lower bound, so a slow machine cannot fail it: no receipt comes back sooner than a round
    // trip.
    assert!(
        report["receipt_ms"]["p50"].as_f64().unwrap() >= 40.0,
        "{report}"
    );
}

#[test]
fn a_fault_that_cannot_be_had_is_bad_usage() {
    for fault in ["maim:1", "kill:1@-1"] {
        let run = lab()
            .args(["bids", "--out", "out", "--fault", fault])
            .output()
            .unwrap();
        assert_eq!(run.status.code(), Some(2), "{fault}");
    }
}
