//! One cheating operator submits motions that nobody has signed. They must not take the honest
//! control nodes' disks, which are never pruned.

use super::{CHEATERS, lane};
use bulkhead_audit::fetch_ledger;
use bulkhead_consensus::{CHEATERS_BURST_BYTES_MAX, CHEATERS_BYTES_PER_DAY_MAX};
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, Staged, stage},
};
use bulkhead_primitives::{Digest, OperatorId, Window};
use bulkhead_protocol::{
    folder::{Folder, Generation, NewGeneration},
    incarnation::Scope,
    ledger::Entry,
};
use std::time::Duration;

const ATTACK: Duration = Duration::from_secs(5);
/// Room for two full blocks, before the others notice. Honest rounds take under a sixteenth of it.
const GROWTH_BYTES_MAX: usize = 4 << 20;

/// What an honest control node keeps for good.
fn log_bytes(cluster: &Cluster) -> usize {
    let honest = cluster.machine(&Member::Node(Node {
        operator: OperatorId(3),
        worker: None,
    }));
    let folders = honest.image().folders.into_iter();
    let finals =
        folders.filter(|(name, _)| name.contains("log-final") || name.contains("log-piece"));
    let files = finals.flat_map(|(_, files)| files.into_values());
    files.map(|bytes| bytes.len()).sum()
}

/// How much an honest control node's disk grows during the attack.
fn growth(cheats: &[Cheat]) -> (usize, Staged) {
    let mut scenario = lane();
    scenario.cheats = [(CHEATERS[0], cheats.to_vec())].into();
    let mut growth = None;
    let script = async |cluster: &Cluster| {
        while cluster.bidders.lock().is_empty() {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        let before = log_bytes(cluster);
        cluster.world.sleep(ATTACK).await;
        growth = Some(log_bytes(cluster) - before);
    };
    let staged = stage(0, scenario, script).unwrap();
    (growth.unwrap(), staged)
}

#[test]
fn one_cheater_cannot_fill_the_honest_operators_disks() {
    let (bytes, staged) = growth(&[Cheat::Stuff]);
    assert!(
        bytes < GROWTH_BYTES_MAX,
        "an honest disk grew by {} MiB in {ATTACK:?}",
        bytes >> 20
    );
    assert!(staged.took("cheated: stuffed a block") > 0 && staged.took("block-refused") > 0);
}

#[test]
fn without_it_they_hardly_grow() {
    assert!(growth(&[]).0 < GROWTH_BYTES_MAX / 16);
}

/// Signs entries that the ledger takes, as fast as it takes them: claims of a worker's seat.
struct Restless {
    /// The generation that it has last claimed each seat for.
    claimed: [Generation; 128],
}

impl Meddler for Restless {
    fn incoming(&mut self, insider: &mut Insider, _: &TappedLink, it: Message) -> Vec<Message> {
        let is_due = CHEATERS.contains(&insider.me) && matches!(it, Message::Feed(..));
        if is_due && let Some(ledger) = &insider.ledger {
            for (index, claimed) in self.claimed.iter_mut().enumerate() {
                let seat = Digest([index as u8; 32]);
                let holder = ledger.worker_folder(insider.me, seat);
                let generation = holder.map_or(1, |holder| holder.generation + 1);
                if std::mem::replace(claimed, generation) != generation {
                    let folder = Folder {
                        generation,
                        ..Folder::FOUNDER
                    };
                    let claim = insider.sign(NewGeneration { seat, folder }).unwrap();
                    insider.submit(Entry::Seat(claim));
                }
            }
        }
        vec![it]
    }
}

/// Their entries are true, and honest leaders carry them too. Once the cheaters have had all that
/// any leader may give them, an honest operator restarts, and the log takes its entries at once.
#[test]
fn two_cheaters_true_entries_stay_within_the_stated_bound_and_keep_out_no_honest_ones() {
    let mut scenario = lane();
    scenario.cheats = CHEATERS.map(|it| (it, vec![Cheat::TrueEntries])).into();
    scenario.exchange_mut().period = Duration::from_secs(10);
    scenario
        .meddlers
        .push(Box::new(|| Box::new(Restless { claimed: [0; 128] })));
    let script = async |cluster: &Cluster| {
        let bound = CHEATERS_BURST_BYTES_MAX + CHEATERS_BYTES_PER_DAY_MAX / (86_400 / 20);
        let mut sizes = Vec::new();
        for _ in 0..20 {
            cluster.world.sleep(Duration::from_secs(1)).await;
            sizes.push(log_bytes(cluster));
            assert!(log_bytes(cluster) < bound, "the log grows by {sizes:?}");
        }
        assert!(sizes[9] > 1_000_000, "the cheaters did little: {sizes:?}");
        assert!(sizes[19] - sizes[14] < 50_000, "the log grows by {sizes:?}");

        let restarted = OperatorId(4);
        for node in cluster.nodes_of(restarted) {
            cluster.boot(&Member::Node(node));
        }
        cluster.world.sleep(Duration::from_secs(3)).await;
        let ledger = fetch_ledger(&cluster.admin).await.unwrap();
        for scope in [Scope::Control, Scope::of(Window::first(0).shard(0))] {
            assert!(ledger.incarnation(scope, restarted) > 0);
        }
        tracing::info!(path = "script-ended");
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(staged.took("script-ended"), 1);
}
