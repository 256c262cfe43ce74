//! Two cheaters flood each kind of message in turn, while the honest nodes' work takes virtual time.
//!
//! The times are virtual, and so the same on every machine. Run with `--nocapture` to see them.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

use bulkhead_lab::{
    cheaters::{Cheat, OVERLOAD_KINDS},
    intercept::{Insider, Line, Meddler, Message},
    simulate::{Scenario, stage},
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
    latest: Option<Window>,
}

impl Meddler for Stopwatch {
    fn incoming(&mut self, insider: &mut Insider, _: &Line, message: Message) -> Vec<Message> {
        if let Message::Feed(_, Feed::Published(publication)) = &message
            && !CHEATERS.contains(&insider.me)
            && self.latest < Some(publication.head.statement.window)
        {
            let window = publication.head.statement.window;
            self.latest = Some(window);
            // By the schedule, since a flood must not move a close either.
            let deployment = insider.ledger.as_ref().unwrap().deployment(0).unwrap();
            let close = deployment.schedule.close_of(window, deployment.program.form.stages);
            let mut waits = self.waits.lock();
            let longest = waits.entry(window).or_default();
            *longest = insider.host.wall_clock().since(close).max(*longest);
        }
        vec![message]
    }
}

fn assert_floods_cost_little(hop: Duration) {
    let workload = Arbitrary { rounds: OVERLOAD_KINDS, auctions: 3, members: 3, ..Arbitrary::default() };
    let mut scenario = Scenario::calm().deploying(BUDGET, |interface| workload.generate(interface)).unwrap();
    scenario.cheats = CHEATERS.map(|operator| (operator, vec![Cheat::Overload])).into();
    scenario.charges_for_work = true;
    // Bids that race the close leave late sheets behind.
    scenario.punctual = false;
    scenario.weather.delay = hop..hop + hop / 10;
    let waits = Waits::default();
    let shared = waits.clone();
    scenario.meddlers.push(Box::new(move || Box::new(Stopwatch { waits: shared.clone(), latest: None })));

    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert_eq!(staged.took("cheated: overloaded its peers"), 2 * CHEATERS.len() as u64);
    let waits: Vec<Duration> = waits.lock().values().copied().take(OVERLOAD_KINDS as usize).collect();
    println!("at {hop:?} a hop, the waits under each kind of flood were {waits:.2?}");
    assert_eq!(waits.len() as u64, OVERLOAD_KINDS);
    assert!(waits.iter().all(|wait| *wait < WAIT_MAX));
}

/// Here views turn so quickly that the cheaters' blocks come faster than they can be judged.
#[test]
fn no_flood_holds_a_round_up_for_two_seconds_among_operators_that_are_near() {
    assert_floods_cost_little(Duration::from_millis(1));
}

#[test]
fn nor_among_operators_that_are_far_apart() {
    assert_floods_cost_little(Duration::from_millis(30));
}
