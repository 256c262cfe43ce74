//! A shard that is added while an operator restarts costs that operator no word of its administrator.

use bulkhead_consensus::LogMessage;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, codec};
use bulkhead_protocol::ledger::Entry;
use bulkhead_workload::Arbitrary;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

const PAUSE: Duration = Duration::from_secs(10);

fn scenario() -> Scenario {
    let workload = Arbitrary {
        rounds: 5,
        auctions: 6,
        members: 4,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().program.shards = 1;
    scenario.exchange_mut().period = 6 * PAUSE;
    scenario
}

fn nodes_of(cluster: &Cluster, operators: &[u8]) -> Vec<Member> {
    let nodes = cluster
        .nodes()
        .filter(|it| operators.contains(&it.operator.0));
    Vec::from_iter(nodes.map(Member::Node))
}

async fn until_deployed(cluster: &Cluster) {
    let deployed = cluster
        .admin
        .agreed(|status| status.deployments.first()?.closes);
    deployed.await;
}

async fn assert_rounds_go_on(cluster: &Cluster) {
    let is_read = || {
        let facts = cluster.history.facts();
        facts.results.keys().any(|(it, _)| it.round == 3)
    };
    for _ in 0..30 {
        if !is_read() {
            cluster.world.sleep(PAUSE).await;
        }
    }
    assert!(is_read(), "rounds wait for a person");
}

#[test]
fn it_serves_the_new_shard_while_two_others_are_away() {
    let staged = stage(0, scenario(), async |cluster| {
        let (own, away) = (nodes_of(cluster, &[4]), nodes_of(cluster, &[5, 6]));
        until_deployed(cluster).await;
        // After a reboot, its witnesses are younger than the deployment.
        cluster.world.sleep(PAUSE).await;
        own.iter().for_each(|it| cluster.machine(it).crash());
        own.iter().for_each(|it| cluster.boot(it));
        cluster.world.sleep(PAUSE).await;
        own.iter().for_each(|it| _ = cluster.machine(it).kill());
        let exchange = &cluster.scenario.exchanges[0];
        cluster.reshard(exchange, 2).await.unwrap();
        // Until a round with that shard is open.
        cluster.world.sleep(7 * PAUSE).await;
        away.iter().for_each(|it| _ = cluster.machine(it).kill());
        own.iter().for_each(|it| cluster.boot(it));
        assert_rounds_go_on(cluster).await;
        away.iter().for_each(|it| cluster.boot(it));
        tracing::info!(path = "script-ended");
    });
    let staged = staged.unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    assert_eq!(staged.took("worker-vouched"), 0);
}

/// Keeps operator 4's announcements out of the log while it is set.
struct HoldAnnouncements(Arc<AtomicBool>);

impl Meddler for HoldAnnouncements {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let announces = |entry: &[u8]| matches!(codec::decode(entry), Ok(Entry::Incarnation(_)));
        let has_announcement = match &message {
            Message::Log(LogMessage::Entry { entry, .. }) => announces(entry),
            Message::Log(LogMessage::Block(block)) => block.entries.iter().any(|it| announces(it)),
            _ => false,
        };
        if has_announcement && insider.me == OperatorId(4) && self.0.load(Relaxed) {
            return vec![];
        }
        vec![message]
    }
}

/// The shard comes after the word, and before the log has named the control node (journal/bugs/2606).
#[test]
fn the_word_for_a_control_node_covers_the_shards_that_are_added_after_it() {
    let is_held = Arc::new(AtomicBool::new(false));
    let mut scenario = scenario();
    let flag = is_held.clone();
    let meddler = move || Box::new(HoldAnnouncements(flag.clone())) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(meddler));
    let staged = stage(0, scenario, async |cluster| {
        let operator = OperatorId(4);
        let control = Member::Node(Node {
            operator,
            worker: None,
        });
        let away = nodes_of(cluster, &[5, 6]);
        until_deployed(cluster).await;
        cluster.world.sleep(PAUSE).await;
        is_held.store(true, Relaxed);
        cluster.machine(&control).crash();
        cluster.boot(&control);
        cluster.world.sleep(PAUSE).await;
        for waiting in cluster.waiting(operator).await {
            cluster.vouch(operator, &waiting).await;
        }
        let exchange = &cluster.scenario.exchanges[0];
        cluster.reshard(exchange, 2).await.unwrap();
        away.iter().for_each(|it| _ = cluster.machine(it).kill());
        // Until a round with that shard is open.
        cluster.world.sleep(7 * PAUSE).await;
        assert!(!cluster.world.paths().contains_key("control-rejoined"));
        is_held.store(false, Relaxed);
        assert_rounds_go_on(cluster).await;
        away.iter().for_each(|it| cluster.boot(it));
        tracing::info!(path = "script-ended");
    });
    let staged = staged.unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    assert_eq!(staged.took("control-vouched"), 1);
    assert_eq!(staged.took("worker-vouched"), 0);
}
