//! A worker that stays slow gives its shard to a spare between two rounds, even while two other operators are down.

use bulkhead_client::Fate;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Member, Scenario, Staged, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::feed::Report;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const ROUNDS: u64 = 5;
const LONG_PERIOD: Duration = Duration::from_secs(90);

/// Computing takes no time here, so this says for the workers of shard 1 that it did.
struct SlowIn(fn(OperatorId, u64) -> bool);

impl Meddler for SlowIn {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        if let Message::Report(Report::Computing(computing)) = &mut message {
            for pace in &mut computing.paces {
                if pace.shard.index == 1 && self.0(insider.me, pace.shard.window.round) {
                    pace.busy += Duration::from_secs(3);
                }
            }
        }
        vec![message]
    }
}

/// Each operator has two shards and a spare. Two operators are down from the first results until the last.
fn play(period: Duration, is_slow: fn(OperatorId, u64) -> bool) -> Staged {
    let workload = Arbitrary {
        rounds: ROUNDS,
        auctions: 6,
        members: 4,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    let exchange = scenario.exchange_mut();
    exchange.program.shards = 2;
    exchange.period = period;
    scenario.workers = 3;
    scenario.policy.spares = 1;
    scenario
        .meddlers
        .push(Box::new(move || Box::new(SlowIn(is_slow))));
    let staged = stage(0, scenario, async |cluster| {
        let until_read = async |round| {
            let is_read = || {
                cluster
                    .history
                    .facts()
                    .results
                    .keys()
                    .any(|(it, _)| it.round == round)
            };
            while !is_read() {
                cluster.world.sleep(Duration::from_millis(200)).await;
            }
        };
        let down = cluster.nodes().filter(|node| node.operator.0 >= 5);
        let down = Vec::from_iter(down.map(Member::Node));
        until_read(0).await;
        let first_read = cluster.world.now();
        down.iter().for_each(|it| cluster.machine(it).crash());
        until_read(ROUNDS - 1).await;
        let took = cluster.world.now().since(first_read);
        assert!(
            took < period * (ROUNDS as u32 - 1) + Duration::from_secs(2),
            "{took:?}"
        );
        assert!(
            cluster
                .history
                .facts()
                .fates
                .values()
                .all(|it| *it == Fate::Saved)
        );
        down.iter().for_each(|it| cluster.boot(it));
        tracing::info!(path = "script-ended");
    })
    .unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    staged
}

/// The spare is as slow, and keeps the shard all the same.
#[test]
fn a_shard_leaves_a_worker_that_stays_slow_once() {
    let staged = play(LONG_PERIOD, |operator, _| operator.0 == 0);
    assert_eq!(staged.took("slow-worker-relieved"), 1);
    assert_eq!(staged.took("shard-moved"), 1);
    assert_eq!(staged.took("mirror-inherited"), 1);
}

#[test]
fn all_five_operators_may_move_one_shard_at_once() {
    let staged = play(LONG_PERIOD, |_, _| true);
    assert_eq!(staged.took("mirror-inherited"), 5);
}

#[test]
fn no_shard_moves_for_single_slow_rounds() {
    let staged = play(LONG_PERIOD, |_, round| round % 2 == 0);
    assert_eq!(staged.took("shard-moved"), 0);
}

#[test]
fn no_shard_leaves_a_slow_worker_while_a_close_is_near() {
    let staged = play(Duration::from_secs(50), |_, _| true);
    assert_eq!(staged.took("shard-moved"), 0);
}
