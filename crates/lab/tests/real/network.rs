//! The product's commands, against real operators that are 60 ms apart.

use crate::load::{failure_of, lab_in};
use bulkhead_client::Admin;
use bulkhead_devnet::local::{Launcher, Layout, LocalCluster, Size, make_key};
use bulkhead_host::{LinkKind, Runtime, Threads};
use bulkhead_lab::run::{ORDERS_VARIABLE, Orders};
use bulkhead_primitives::{Committee, link::LinkStatus};
use bulkhead_protocol::{admin::Status, circuits::Network, operator::Policy};
use bulkhead_workload::Tidewater;
use clap::Parser;
use std::{fs, path::Path, process::Command, sync::Arc, thread, time::Duration};

const LANE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/lane.bh");

fn start_far_apart(folder: &Path) -> LocalCluster {
    let mut orders = Orders::default();
    orders.conditions.delay = Duration::from_millis(30);
    let orders_file = folder.join("orders.json");
    fs::write(&orders_file, serde_json::to_vec(&orders).unwrap()).unwrap();
    let launcher: Launcher = Arc::new(move |_, arguments| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_bulkhead-lab"));
        command.args(arguments).env(ORDERS_VARIABLE, &orders_file);
        command
    });
    let admin = make_key(&launcher, &folder.join("admin.key")).unwrap();
    let size = Size {
        committee: Committee::of_size(7).unwrap(),
        workers: 1,
    };
    LocalCluster::found(
        Layout(folder.into()),
        size,
        Policy::default(),
        &admin,
        launcher,
    )
    .unwrap()
}

fn bulkhead(folder: &Path, words: &str) -> anyhow::Result<()> {
    let line = format!(
        "bulkhead {words} --cluster {}/cluster.toml",
        folder.display()
    );
    bulkhead::Arguments::parse_from(line.split(' '))
        .command
        .run()
}

/// What three operators agree on.
fn agreed<T: PartialEq>(
    folder: &Path,
    cluster: &LocalCluster,
    read: impl Fn(&Status) -> Option<T>,
) -> T {
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).unwrap();
    let host = runtime.host_without_disk();
    let key = bulkhead::files::read_key(&folder.join("admin.key")).unwrap();
    let admin = Admin::of_all(&host, cluster.cluster(), &key).unwrap();
    runtime
        .block_on(host.timeout(Duration::from_secs(120), admin.agreed(read)))
        .unwrap()
}

fn reaches_all_peers(links: &[LinkStatus], kind: LinkKind) -> bool {
    links.iter().filter(|link| link.kind == kind.alpn()).count() == 6
}

#[test]
fn no_command_compiles_for_a_local_network_when_the_operators_are_far_apart() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let here = folder.display();
    let cluster = start_far_apart(folder);
    let refusal = |words: &str| bulkhead(folder, words).unwrap_err().to_string();

    assert!(refusal(&format!("admin deploy {LANE}")).contains("Pass --for-rtt-ms "));
    assert!(
        refusal(&format!("admin deploy {LANE} --for-rtt-ms 59")).contains("Pass --for-mbit 1000")
    );
    let slice = format!("load {LANE} --name sliced --slice 0/2 --window 5 --out slice.json");
    let sliced = lab_in(folder, &format!("{slice} --cluster cluster.toml"));
    assert!(failure_of(sliced).contains("Pass --for-rtt-ms "));

    // Five administrators, each of whom sees only its own operator's measurement, approve one hash.
    thread::scope(|scope| {
        for operator in 0..5 {
            let key = format!("--admin-key {operator}={here}/admin.key");
            let words = format!("admin deploy {LANE} --for-rtt-ms 70 --for-mbit 500 {key}");
            scope.spawn(move || bulkhead(folder, &words).unwrap());
        }
    });
    assert!(refusal("admin circuits lane --for-rtt-ms 1").contains("Pass --for-rtt-ms "));
    bulkhead(
        folder,
        &format!("admin deploy {LANE} --name local --any-network"),
    )
    .unwrap();

    let program = bulkhead_language::lower(&fs::read_to_string(LANE).unwrap()).unwrap();
    let traffic = Tidewater {
        auctions: 2,
        bids: 3,
        carriers: 2,
        shippers: 2,
        ..Tidewater::default()
    };
    traffic
        .generate(&program.interface)
        .unwrap()
        .write(&folder.join("bids"))
        .unwrap();
    bulkhead(folder, &format!("run {LANE} {here}/bids --out {here}/out")).unwrap();

    let networks = agreed(folder, &cluster, |status| {
        Some(Vec::from_iter(
            status.deployments.iter().map(|it| it.circuits.network),
        ))
    });
    assert_eq!(
        networks[0],
        Network {
            round_trip_micros: 70_000,
            megabits_per_second: 500
        }
    );
    assert_eq!(networks[1].round_trip_micros, 1_000);
    assert!(
        networks[2].round_trip_micros >= 60_000,
        "`run` compiled for {:?}",
        networks[2]
    );
    assert_eq!(networks[2].megabits_per_second, 1_000);

    // Each process says what its links got. Two deployments are still running, and their links are
    // summed up.
    agreed(folder, &cluster, |status| {
        let has_mpc_links = reaches_all_peers(&status.workers.first()?.links, LinkKind::Mpc);
        (has_mpc_links && reaches_all_peers(&status.links, LinkKind::Log)).then_some(())
    });
}
