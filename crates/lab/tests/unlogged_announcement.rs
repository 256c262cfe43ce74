//! A worker has signed the announcement of an incarnation that never began, and only cheaters have it.

use bulkhead_client::Fate;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Signed};
use bulkhead_protocol::{
    bidder::Reply, feed::Report, incarnation::NewIncarnation, ledger::Entry, receipt::Basis,
};
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const CHEATERS: [OperatorId; 2] = [OperatorId(5), OperatorId(6)];
const PERIOD: Duration = Duration::from_secs(60);

/// What the cheaters do with the announcement.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Use {
    ShowWithReceipts,
    /// Once the worker has given a receipt for a sheet that is saved.
    Log,
}

#[derive(Default)]
struct Plot {
    announcement: Option<Signed<NewIncarnation>>,
    usage: Option<Use>,
}

struct Keeper(Arc<Mutex<Plot>>);

impl Meddler for Keeper {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        let mut plot = self.0.lock();
        let Some(usage) = plot.usage else {
            // It is as if the control node had passed it on to a cheater alone, and died.
            if let Message::Report(Report::Submit(Entry::Incarnation(announcement))) = message {
                plot.announcement = Some(announcement);
                return Vec::new();
            }
            return vec![message];
        };
        if !CHEATERS.contains(&insider.me) || !insider.identity.is_worker {
            return vec![message];
        }
        let kept = plot.announcement.clone().unwrap();
        match (usage, &mut message) {
            (Use::ShowWithReceipts, Message::Reply(Reply::Receipt(receipt))) => {
                let mut promise = receipt.promise.statement.clone();
                if let Basis::Book { seen, .. } = &mut promise.basis {
                    // They void their own receipts too, so that all five honest ones are needed.
                    let own = NewIncarnation {
                        incarnation: u32::MAX,
                        ..kept.statement.clone()
                    };
                    *seen = vec![kept, insider.sign(own).unwrap()];
                }
                receipt.promise = insider.sign(promise).unwrap();
            }
            (Use::Log, Message::Note(_)) => insider.submit(Entry::Incarnation(kept)),
            _ => {}
        }
        vec![message]
    }
}

fn node(operator: u8, worker: Option<u16>) -> Member {
    let operator = OperatorId(operator);
    Member::Node(Node { operator, worker })
}

async fn until(cluster: &Cluster, holds: impl Fn() -> bool) {
    while !holds() {
        cluster.world.sleep(Duration::from_millis(10)).await;
    }
}

/// Operator 0's worker is cut off from its control node, which moves the shard to a sibling. That
/// signs its announcement, and is lost together with the control node. A new control node puts the
/// shard back on the first worker, which has never let it go.
async fn strand_an_announcement(cluster: &Cluster, plot: &Mutex<Plot>) {
    let world = &cluster.world;
    let [control, first, sibling] =
        [None, Some(0), Some(1)].map(|it| cluster.machine(&node(0, it)));
    until(cluster, || !cluster.history.facts().fates.is_empty()).await;
    world.cut(&first, &control);
    world.cut(&control, &first);
    until(cluster, || plot.lock().announcement.is_some()).await;
    sibling.crash();
    control.wipe();
    world.mend(&first, &control);
    world.mend(&control, &first);
    cluster.boot(&node(0, None));
    while !cluster.has_rejoined(OperatorId(0)).await {}
    assert!(!world.paths().contains_key("displaced"));
}

/// Every promise is checked as well, so no saved bid is lost.
fn assert_bids_are_saved_in_time_despite(usage: Use) {
    let workload = Arbitrary {
        rounds: 4,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = PERIOD;
    scenario.workers = 2;
    scenario.cheats = CHEATERS.map(|it| (it, Vec::new())).into();
    let plot = Arc::<Mutex<Plot>>::default();
    let shared = plot.clone();
    scenario.meddlers = vec![Box::new(move || Box::new(Keeper(shared.clone())))];

    let script = async |cluster: &Cluster| {
        let world = &cluster.world;
        let saved = || {
            let facts = cluster.history.facts();
            facts
                .fates
                .values()
                .filter(|it| **it == Fate::Saved)
                .count()
        };
        let sent = || cluster.history.facts().sheets.len();
        strand_an_announcement(cluster, &plot).await;
        if usage == Use::Log {
            let before = saved();
            until(cluster, || saved() > before).await;
        }
        plot.lock().usage = Some(usage);
        // Bidders send their sheets half a period before the close.
        let before = sent();
        until(cluster, || sent() > before).await;
        world.sleep(PERIOD / 4).await;
        assert_eq!(saved(), sent(), "bids are not saved before the close");
        tracing::info!(path = "script-ended");
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    assert_eq!(staged.took("displaced"), 1);
}

#[test]
fn cheaters_who_log_it_later_cost_no_saved_bid() {
    assert_bids_are_saved_in_time_despite(Use::Log);
}

#[test]
fn cheaters_who_show_it_to_bidders_cannot_void_the_workers_receipts_for_good() {
    assert_bids_are_saved_in_time_despite(Use::ShowWithReceipts);
}
