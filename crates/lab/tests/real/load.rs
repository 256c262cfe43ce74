//! `bulkhead-lab load` and `merge`, against a cluster that is running.

use bulkhead_client::Admin;
use bulkhead_devnet::{
    local::{Layout, LocalCluster, Size, launcher, make_key},
    report::RunReport,
};
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::Committee;
use bulkhead_protocol::operator::Policy;
use bulkhead_workload::Workload;
use clap::Parser;
use std::{fs, path::Path, process::Command};

const LAB: &str = env!("CARGO_BIN_EXE_bulkhead-lab");
const LANE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/lane.bh");

pub fn lab_in(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(LAB);
    command.args(words.split(' ')).current_dir(folder);
    command
}

/// Gives standard error.
pub fn failure_of(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn start(folder: &Path, workers: u16) -> LocalCluster {
    let launcher = launcher(Path::new(LAB));
    let admin = make_key(&launcher, &folder.join("admin.key")).unwrap();
    let size = Size {
        committee: Committee::Seven,
        workers,
    };
    let layout = Layout(folder.into());
    LocalCluster::found(layout, size, Policy::default(), &admin, launcher).unwrap()
}

/// Plays two slices side by side, each through the command that `wrap` makes of it, and merges them.
fn play(folder: &Path, options: &str, wrap: impl Fn(Command) -> Command) -> RunReport {
    let slices = [0, 1].map(|slice| {
        let words = format!(
            "load {LANE} --cluster cluster.toml --slice {slice}/2 --out {slice}.json {options}"
        );
        wrap(lab_in(folder, &words)).spawn().unwrap()
    });
    for mut slice in slices {
        assert!(slice.wait().unwrap().success());
    }
    let merged = lab_in(folder, "merge 0.json 1.json").output().unwrap();
    assert!(merged.status.success(), "{merged:?}");
    serde_json::from_slice(&merged.stdout).unwrap()
}

#[test]
fn a_running_cluster_takes_a_load_in_slices() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let _cluster = start(folder, 2);

    let options = "--name load --window 1 --rounds 2 --auctions 9 --bids 10 --carriers 5 --shippers 7 --any-network";
    assert_eq!(play(folder, options, |load| load).auctions, 18);
    assert!(failure_of(lab_in(folder, "merge 0.json")).contains("slice 1 is missing"));

    let options = "--name posted --window 2 --auctions 30 --bids 10 --carriers 5 --shippers 7 --posted --any-network";
    assert_eq!(play(folder, options, |load| load).auctions, 30);

    // With so few open files, each slice needs other processes to play its parties.
    let crowded = folder.join("crowded");
    let words = format!(
        "bulkhead generate {LANE} --out {} --rounds 1 --auctions 80 --bids 5 --members 30",
        crowded.display()
    );
    let generate = bulkhead::Arguments::parse_from(words.split(' '));
    generate.command.run().unwrap();
    let options = "--name crowded --workload crowded --window 8 --posted --any-network";
    let merged = play(folder, options, |load| {
        let mut limited = Command::new("sh");
        limited.args(["-c", r#"ulimit -n 256 && exec "$@""#, "sh"]);
        limited.arg(load.get_program()).args(load.get_args());
        limited.current_dir(folder);
        limited
    });
    let lane = bulkhead_language::lower(&fs::read_to_string(LANE).unwrap()).unwrap();
    let whole = Workload::read(&crowded, &lane.interface).unwrap();
    assert_eq!(merged.auctions, 80);
    assert_eq!(merged.bids_sent, whole.rows.len() as u64);
}

#[test]
fn under_real_quotas_one_slice_of_a_load_admits_the_parties_of_all() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let cluster = start(folder, 1);
    let sizes = "--window 4 --auctions 30 --bids 10 --carriers 5 --shippers 7";
    let options = format!("--name load {sizes} --posted --real-quotas --any-network");
    assert_eq!(play(folder, &options, |load| load).auctions, 30);

    let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).unwrap();
    let key = bulkhead::files::read_key(&folder.join("admin.key")).unwrap();
    let admin = Admin::of_all(&runtime.host_without_disk(), cluster.cluster(), &key).unwrap();
    let ledger = runtime.block_on(bulkhead_audit::fetch_ledger(&admin));
    let capacity = ledger.unwrap().deployment_named("load").unwrap().capacity();
    assert_eq!(capacity.memory_bytes, 8 << 30);
}
