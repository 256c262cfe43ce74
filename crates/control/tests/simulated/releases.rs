//! Control nodes that lack the protocol which the cluster has gone on to.

use crate::{
    checkpoints::{force_skipping, play, start},
    cluster::{ALL, Cluster, deploy, program},
    simulate,
};
use bulkhead_control::Error;
use bulkhead_protocol::{
    admin::{Reply, Request},
    motion::{Change, Motion},
    release::{LacksProtocol, PROTOCOLS, ProtocolVersion},
};

pub const NEXT: ProtocolVersion = PROTOCOLS.newest + 1;
const LAGGARD: u8 = 6;

async fn start_with_a_laggard(cluster: &mut Cluster) {
    start(cluster, 2).await;
    cluster.pass(3).await;
    for operator in 0..LAGGARD {
        cluster.releases.lock()[usize::from(operator)]
            .protocols
            .newest = NEXT;
        cluster.boot(operator);
        cluster.ready(&ALL).await;
    }
    cluster.pass(3).await;
}

async fn raise(cluster: &Cluster) {
    let change = Change::RaiseProtocol { version: NEXT };
    cluster.enact(&ALL[..5], Motion { serial: 0, change }).await;
}

async fn assert_stops(cluster: &Cluster) {
    cluster.pass(20).await;
    let failures = std::mem::take(&mut *cluster.failures.lock());
    assert!(
        matches!(
            failures[..],
            [Error::Protocol(LacksProtocol { wanted: NEXT, .. })]
        ),
        "{failures:?}"
    );
}

async fn assert_takes_part_once_upgraded(cluster: &Cluster, round: u64) {
    cluster.releases.lock()[usize::from(LAGGARD)]
        .protocols
        .newest = NEXT;
    cluster.boot(LAGGARD);
    cluster.ready(&ALL).await;
    cluster.control(0).crash();
    cluster.control(1).crash();
    cluster.clear(&ALL[2..], round).await;
}

#[test]
fn one_operator_keeps_no_new_cluster_on_an_old_protocol() {
    simulate(1, async |cluster| {
        for release in &mut cluster.releases.lock()[..usize::from(LAGGARD)] {
            release.protocols.newest = NEXT;
        }
        for operator in ALL {
            cluster.boot(operator);
            cluster.boot_worker(operator, 0);
        }
        // The first rule waits for the raise, at which the seventh stops.
        cluster.ready(&ALL[..6]).await;
        cluster.enact(&ALL[..6], deploy(program())).await;
        cluster.pass(20).await;
        let failures = std::mem::take(&mut *cluster.failures.lock());
        let [Error::Protocol(LacksProtocol { wanted, .. })] = failures[..] else {
            panic!("{failures:?}");
        };
        assert_eq!(wanted, NEXT);
    });
}

#[test]
fn a_new_cluster_is_on_the_newest_protocol_before_it_has_a_rule() {
    simulate(1, async |cluster| {
        for operator in ALL {
            cluster.boot(operator);
        }
        // Without its worker's word, the seventh logs no release.
        for operator in 0..LAGGARD {
            cluster.boot_worker(operator, 0);
        }
        cluster.ready(&ALL[..6]).await;
        cluster.enact(&ALL[..6], deploy(program())).await;
        let status = cluster.ask(0, Request::Status).await;
        let Reply::Status(status) = status else {
            panic!("{status:?}");
        };
        assert_eq!(status.protocol, PROTOCOLS.newest);
    });
}

#[test]
fn six_that_have_upgraded_wait_for_the_seventh() {
    simulate(1, async |cluster| {
        start_with_a_laggard(cluster).await;
        cluster.pass(20).await;
        assert!(cluster.failures.lock().is_empty());
        // The log takes this only because it knows of the upgrades.
        let change = Change::RaiseProtocol { version: NEXT };
        cluster.control(LAGGARD).crash();
        cluster.enact(&ALL[..5], Motion { serial: 0, change }).await;
    });
}

#[test]
fn a_node_stops_at_a_raise_that_it_lacks_and_again_at_each_start() {
    simulate(1, async |cluster| {
        start_with_a_laggard(cluster).await;
        raise(cluster).await;
        assert_stops(cluster).await;
        cluster.boot(LAGGARD);
        assert_stops(cluster).await;
        assert_takes_part_once_upgraded(cluster, 0).await;
        // By now the raise is on its own disk.
        cluster.releases.lock()[usize::from(LAGGARD)].protocols = PROTOCOLS;
        cluster.control(2).crash();
        cluster.pass(2).await;
        cluster.boot(LAGGARD);
        assert_stops(cluster).await;
    });
}

#[test]
fn a_node_takes_no_snapshot_from_beyond_a_raise_that_it_lacks() {
    simulate(1, async |cluster| {
        start_with_a_laggard(cluster).await;
        cluster.control(LAGGARD).crash();
        raise(cluster).await;
        play(cluster, &ALL[..6], 0..6).await;
        force_skipping(cluster, |_| false).await;
        cluster.boot(LAGGARD);
        assert_stops(cluster).await;
        assert_eq!(cluster.took("snapshot-fetched"), 0);
        assert_takes_part_once_upgraded(cluster, 6).await;
    });
}
