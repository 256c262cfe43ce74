//! Two cheaters flood each kind of message in turn, while the honest nodes' work takes virtual
//! time.
//!
//! `cargo run -p bulkhead-lab --example overload` tries every kind, prints the waits, and fails if
//! one reaches 2 s. The waits are virtual, and so the same on every machine. The run takes minutes,
//! since seven nodes really do the work, so `cargo test` times only the first kind.

#![expect(clippy::unwrap_used, reason = "a check fails by panicking")]

use bulkhead_lab::{
    cheaters::{Cheat, OVERLOAD_KINDS},
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Scenario, Staged, stage},
};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::feed::Feed;
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const BUDGET: &str = include_str!("../../../examples/budget.bh");
/// Their signatures are checked first, so their forgeries cost most.
const CHEATERS: [OperatorId; 2] = [OperatorId(0), OperatorId(1)];
const WAIT_MAX: Duration = Duration::from_secs(2);

/// For each window, the longest that an honest worker waited from the close to its publication.
type Waits = Arc<Mutex<BTreeMap<Window, Duration>>>;

struct Stopwatch {
    waits: Waits,
    rounds: u64,
    wait_max: Duration,
    /// The first that is not published.
    window: Window,
}

impl Meddler for Stopwatch {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Feed(_, feed) = &message
            && !CHEATERS.contains(&insider.me)
            && self.window.round < self.rounds
            && let Some(deployment) = insider
                .ledger
                .as_ref()
                .and_then(|ledger| ledger.deployment(0))
        {
            // By the schedule, since a flood must not move a close either.
            let close = deployment
                .schedules
                .close_of(self.window, deployment.program.form.stages);
            let wait = insider.host.wall_clock().since(close);
            assert!(
                wait < self.wait_max,
                "{} has waited {wait:?} for {}",
                insider.me,
                self.window
            );
            if matches!(feed, Feed::Published(it) if it.head.statement.window == self.window) {
                let mut waits = self.waits.lock();
                let longest = waits.entry(self.window).or_default();
                *longest = wait.max(*longest);
                self.window = deployment.after(self.window);
            }
        }
        vec![message]
    }
}

fn assert_floods_cost_little(
    rounds: u64,
    shards: u16,
    hop: Duration,
    wait_max: Duration,
) -> Staged {
    let workload = Arbitrary {
        rounds,
        auctions: 3,
        members: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(BUDGET, |interface| workload.generate(interface))
        .unwrap();
    Arc::get_mut(&mut scenario.exchanges[0])
        .unwrap()
        .program
        .shards = shards;
    scenario.cheats = CHEATERS
        .map(|operator| (operator, vec![Cheat::Overload]))
        .into();
    scenario.charges_for_work = true;
    // Bids that race the close leave late sheets behind.
    scenario.punctual = false;
    scenario.weather.delay = hop..hop + hop / 10;
    let waits = Waits::default();
    let shared = waits.clone();
    scenario.meddlers.push(Box::new(move || {
        Box::new(Stopwatch {
            waits: shared.clone(),
            rounds,
            wait_max,
            window: Window::first(0),
        })
    }));

    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert_eq!(
        staged.took("cheated: overloaded its peers"),
        2 * CHEATERS.len() as u64
    );
    assert_eq!(staged.took("flood-got-a-rescue") > 0, shards > 1);
    let waits: Vec<Duration> = waits.lock().values().copied().collect();
    println!("at {hop:?} a hop, the waits under each kind of flood were {waits:.2?}");
    assert_eq!(waits.len() as u64, rounds);
    staged
}

fn assert_every_flood_was_sent(staged: &Staged) {
    let mut unsent = Vec::new();
    for link in ["entries", "log", "control", "notes", "mpc"] {
        let paths = (0..OVERLOAD_KINDS).map(|kind| format!("flooded: {link} with kind {kind}"));
        unsent.extend(paths.filter(|path| staged.took(path) == 0));
    }
    // This first kind repeats an opening, of which the cheater may have none yet. On that link
    // the kinds 7 to 12 are the same flood.
    unsent.retain(|path| path != "flooded: mpc with kind 6");
    assert!(unsent.is_empty(), "no cheater has {unsent:?}");
}

fn main() {
    let near = Duration::from_millis(1);
    let far_apart = Duration::from_millis(30);
    // Only a second shard can ask for a rescue.
    for (shards, hop) in [(1, near), (2, near), (1, far_apart)] {
        let staged = assert_floods_cost_little(OVERLOAD_KINDS, shards, hop, WAIT_MAX);
        assert_every_flood_was_sent(&staged);
    }
}

/// The first kind: entries of a megabyte, and frames that swell when they are decoded.
#[test]
fn a_flood_of_large_frames_leaves_the_control_nodes_most_of_their_time() {
    assert_floods_cost_little(1, 1, Duration::from_millis(1), Duration::from_millis(300));
}

/// `bulkhead-lab run` gives such quotas, for postings too. Four operators do a fraction of the work of seven.
#[test]
fn every_flood_is_sent_on_every_link_even_if_quotas_are_unlimited() {
    use bulkhead_lab::simulate::LANE;
    use bulkhead_primitives::Committee;
    use bulkhead_protocol::limits::Quota;

    let workload = Arbitrary {
        rounds: OVERLOAD_KINDS,
        auctions: 3,
        members: 3,
        ..Arbitrary::default()
    };
    let source = LANE.replace("committee 7 tolerating 2", "committee 4 tolerating 1");
    let mut scenario = Scenario::calm()
        .deploying(&source, |interface| workload.generate(interface))
        .unwrap();
    scenario.committee = Committee::Four;
    scenario.exchange_mut().quota = Quota::UNLIMITED;
    scenario.cheats = [(CHEATERS[0], vec![Cheat::Overload])].into();
    // The cheater repeats its own openings, so the computation must last for a volley or two.
    scenario.weather.delay = Duration::from_millis(30)..Duration::from_millis(33);
    assert_every_flood_was_sent(&stage(0, scenario, async |_| {}).unwrap());
}
