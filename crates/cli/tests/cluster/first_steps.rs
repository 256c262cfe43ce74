//! What a newcomer does first works as the commands say.

use super::{Expect, Running, Turn, bulkhead, example};
use std::{
    fs,
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

/// Below the range from which the kernel takes ports of its own.
const FIRST_PORT: u16 = 9900;

#[test]
fn what_configure_prints_starts_a_cluster_that_deploys_a_rule_with_a_long_comment() {
    let _turn = Turn::take();
    let site = tempfile::tempdir().unwrap();
    let here = |words: &str| {
        let mut command = bulkhead(words, &[]);
        command.current_dir(site.path());
        command
    };
    let hosts = " --operator 127.0.0.1".repeat(7);
    let mut nodes = Vec::new();
    for line in here(&format!("configure . --port {FIRST_PORT}{hosts}"))
        .succeeds()
        .lines()
    {
        let words = line.strip_prefix("127.0.0.1\tbulkhead ").unwrap();
        if words.starts_with("folder") {
            here(words).succeeds();
        } else {
            nodes.push(Running(here(words).stderr(Stdio::null()).spawn().unwrap()));
        }
    }
    let deadline = Instant::now() + Duration::from_secs(120);
    while !here("status").output().unwrap().status.success() {
        assert!(Instant::now() < deadline, "the cluster is not ready");
        thread::sleep(Duration::from_millis(200));
    }

    let lane = fs::read_to_string(example("lane")).unwrap();
    let deceiving = format!("{:.<80}let floor = 1;", "// No dumping");
    fs::write(site.path().join("lane.bh"), format!("{deceiving}\n{lane}")).unwrap();
    let deployed = here("admin deploy lane.bh --for-rtt-ms 60 --for-mbit 1000").succeeds();
    let hash = here("compile lane.bh --emit hash --for-rtt-ms 60 --for-mbit 1000").succeeds();
    assert!(deployed.contains(hash.trim()), "{deployed}");
    let shown = here("compile lane.bh --emit bundle").succeeds();
    assert!(shown.contains("\n// floor = 1;\n") && !shown.contains(&deceiving));
}

/// Without `--locked`, Cargo takes the latest release of any crate that no manifest pins.
#[test]
fn every_crate_of_commonware_is_pinned_in_a_manifest() {
    let manifests = concat!(
        include_str!("../../../../Cargo.toml"),
        include_str!("../../Cargo.toml")
    );
    let locked = include_str!("../../../../Cargo.lock").lines();
    let names =
        locked.filter_map(|line| line.strip_prefix("name = \"commonware-")?.strip_suffix('"'));
    let names: Vec<_> = names.collect();
    assert!(!names.is_empty());
    for name in names {
        let is_pin =
            |line: &str| line.starts_with(&format!("commonware-{name} = ")) && line.contains("\"=");
        assert!(
            manifests.lines().any(is_pin),
            "commonware-{name} is not pinned"
        );
    }
}
