//! From 40 troubled rounds to 200, a node gains at most 1 KiB a round, besides the log's two
//! caches.
//!
//! A real process's size also shows its allocator's moods. Here the heap is weighed exactly: it is
//! what killing the process frees. So memory that is never freed at all escapes it, and is left to
//! `verify/history/soak.py`.

use bulkhead_consensus::Final;
use bulkhead_host::Host;
use bulkhead_lab::simulate::{Cluster, Fault, Member, Scenario, stage};
use bulkhead_primitives::{OperatorId, codec};
use bulkhead_workload::Arbitrary;
use bytes::Bytes;
use rand::RngExt;

/// Operators 0 and 1 are weighed at the first of these rounds, and 2 and 3 at the second. None has
/// restarted before.
const WEIGHINGS: [(u64, [u8; 2]); 2] = [(40, [0, 1]), (200, [2, 3])];
/// What a process may keep of each round for good, such as its index in an index.
const ROUND_BYTES_MAX: i64 = 1 << 10;

/// The log remembers up to 8,192 entries, in a map. This run has fewer.
const REMEMBERED_ENTRY_BYTES: i64 = 64;

/// What the log's two caches hold, to judge by its disk: the last volume of about a megabyte, and
/// the latest entries. Both take hundreds of rounds to fill, so it is the log's own tests that show
/// them to be bounded.
async fn cached_bytes(host: Host) -> i64 {
    let (mut entries, mut last_volume_bytes) = (0, 0);
    for name in host
        .journals()
        .await
        .unwrap()
        .iter()
        .filter(|name| name.starts_with("log-final-"))
    {
        let (records, mut volume) = (host.open_journal(name).await.unwrap().1, Vec::new());
        let keep = |record: &Bytes| volume.push(codec::decode::<Final>(record).unwrap());
        last_volume_bytes =
            allocation_counter::measure(|| records[1..].iter().for_each(keep)).bytes_current;
        entries += volume.iter().flat_map(Final::entries).count() as i64;
    }
    last_volume_bytes + entries * REMEMBERED_ENTRY_BYTES
}

/// The lighter heap of these operators' control nodes, and of their workers. A fault may be
/// burdening the other.
async fn weigh(cluster: &Cluster, operators: [u8; 2]) -> [i64; 2] {
    let mut lightest = [i64::MAX; 2];
    for operator in operators {
        for (node, lightest) in cluster.nodes_of(OperatorId(operator)).zip(&mut lightest) {
            let machine = cluster.machine(&Member::Node(node));
            let freed = -allocation_counter::measure(|| _ = machine.kill()).bytes_current;
            *lightest = (freed - cached_bytes(machine.boot()).await).min(*lightest);
            cluster.boot(&Member::Node(node));
        }
    }
    lightest
}

#[test]
fn no_node_grows_over_200_rounds() {
    let workload = Arbitrary {
        rounds: 204,
        auctions: 4,
        members: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.faults = vec![
        Fault::Skew,
        Fault::Isolation,
        Fault::OneWayCut,
        Fault::Slowness,
        Fault::Storm,
    ];
    scenario.fault_gap *= 10;
    scenario.policy.epoch_s = 60;
    scenario.policy.old_seeds_s = 60;
    let period = scenario.exchanges[0].period;

    let mut weights = Vec::new();
    let script = async |cluster: &Cluster| {
        let random = &mut cluster.world.rng();
        for round in 1.. {
            cluster.world.sleep(period).await;
            if let Some((_, operators)) = WEIGHINGS.iter().find(|(at, _)| *at == round) {
                weights.push(weigh(cluster, *operators).await);
            } else if round % 8 == 4 {
                for member in cluster.nodes_of(OperatorId(6)).map(Member::Node) {
                    random
                        .random::<bool>()
                        .then(|| cluster.machine(&member).wipe());
                    cluster.boot(&member);
                }
            }
        }
    };
    stage(0, scenario, script).unwrap();

    let rounds = (WEIGHINGS[1].0 - WEIGHINGS[0].0) as i64;
    println!("bytes of a control node and a worker, early and late: {weights:?}");
    for (early, late) in weights[0].into_iter().zip(weights[1]) {
        assert!(
            early > 0 && late <= early + rounds * ROUND_BYTES_MAX,
            "{weights:?}"
        );
    }
}
