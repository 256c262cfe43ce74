//! Counts the log's heartbeats, and the control nodes' standings, far from a close and near it, in
//! the simulator's time.

use bulkhead_consensus::LogMessage;
use bulkhead_control::message::ControlMessage;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Time, Window};
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// To six peers, five times a second, for five seconds.
const ALL_HEARTBEATS: usize = 150;

/// Notes when operator 0 sends a message of some kind.
struct Observer {
    is_counted: fn(&Message) -> bool,
    times: Arc<Mutex<Vec<Time>>>,
}

impl Meddler for Observer {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if insider.me == OperatorId(0) && (self.is_counted)(&message) {
            self.times.lock().push(insider.host.wall_clock());
        }
        vec![message]
    }
}

#[test]
fn the_log_rests_only_while_all_is_well_and_the_close_is_far() {
    assert_rests(
        |message| matches!(message, Message::Log(LogMessage::Heartbeat(_))),
        |_| true,
        48,
        2,
    );
}

#[test]
fn control_nodes_rest_only_while_all_shards_are_served_and_the_close_is_far() {
    let is_standing =
        |message: &Message| matches!(message, Message::Control(ControlMessage::Standing(..)));
    assert_rests(is_standing, |node| node.worker.is_some(), 50, 5);
}

/// Far from the close, the nodes of operator 3 that `is_paused` picks stand still from `paused_s`
/// before it, which must be noticed within `noticed_s`.
fn assert_rests(
    is_counted: fn(&Message) -> bool,
    is_paused: fn(&Node) -> bool,
    paused_s: u64,
    noticed_s: u64,
) {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 2,
        members: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = Duration::from_secs(60);
    let heartbeats = Arc::new(Mutex::new(Vec::new()));
    let shared = heartbeats.clone();
    scenario.meddlers.push(Box::new(move || {
        Box::new(Observer {
            is_counted,
            times: shared.clone(),
        })
    }));

    let mut close = Time::NEVER;
    let script = async |cluster: &Cluster| {
        let first_close = cluster.admin.agreed(|status| {
            let deployment = status.deployments.first()?;
            deployment
                .closes
                .filter(|_| deployment.open == Window::first(0))
        });
        close = Time {
            unix_micros: first_close.await,
        };
        let nodes = cluster.nodes_of(OperatorId(3)).filter(is_paused);
        let machines: Vec<_> = nodes
            .map(|node| cluster.machine(&Member::Node(node)))
            .collect();
        cluster
            .world
            .host()
            .sleep_until_wall_clock(close - Duration::from_secs(paused_s))
            .await;
        machines.iter().for_each(|machine| machine.pause());
        cluster
            .world
            .host()
            .sleep_until_wall_clock(close - Duration::from_secs(40))
            .await;
        machines.iter().for_each(|machine| machine.resume());
    };
    stage(0, scenario, script).unwrap();

    let in_five_seconds_from = |seconds_left: u64| {
        let start = close - Duration::from_secs(seconds_left);
        let span = start..start + Duration::from_secs(5);
        heartbeats
            .lock()
            .iter()
            .filter(|sent| span.contains(sent))
            .count()
    };
    assert!(in_five_seconds_from(55) <= ALL_HEARTBEATS / 4, "idle");
    assert!(
        in_five_seconds_from(paused_s - noticed_s) >= ALL_HEARTBEATS - 6,
        "a peer is silent"
    );
    assert!(in_five_seconds_from(36) <= ALL_HEARTBEATS / 4, "idle again");
    assert!(
        in_five_seconds_from(29) >= ALL_HEARTBEATS - 6,
        "the close is near"
    );
}
