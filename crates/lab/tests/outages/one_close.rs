//! Three workers of one shard are down, while the other shard closes on time and fills.
//!
//! The simulator checks by itself that every saved sheet is in the results, and that all shards go by
//! one close.

use super::*;
use bulkhead_client::Fate;
use bulkhead_mpc_net::wire::MpcMessage;
use bulkhead_primitives::{Party, Window};
use std::collections::BTreeMap;

const FIRST: Window = Window {
    deployment: 0,
    round: 0,
    stage: 0,
};

fn two_shards(source: &str, rounds: u64) -> Scenario {
    let workload = Arbitrary {
        rounds,
        auctions: 4,
        members: 4,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(source, |interface| workload.generate(interface))
        .unwrap();
    scenario.workers = 2;
    scenario.policy.worker_lost_ms = 60_000;
    let exchange = scenario.exchange_mut();
    exchange.period = PERIOD;
    exchange.program.shards = 2;
    scenario
}

fn second_workers() -> [Member; 3] {
    [0, 1, 2].map(|operator| {
        Member::Node(Node {
            operator: OperatorId(operator),
            worker: Some(1),
        })
    })
}

/// The shards that had been full when the log took its first move.
fn reopened(staged: &Staged) -> Vec<Shard> {
    let record = &staged.audits[0].0;
    let mut ledger = Ledger::new(record.genesis.statement.clone()).unwrap();
    for bytes in record.log.iter().flat_map(|block| block.entries()) {
        let entry = codec::decode(bytes).unwrap();
        if matches!(entry, Entry::MoveClose(_)) && ledger.allows(&entry).is_ok() {
            break;
        }
        ledger.apply(&entry).ok();
    }
    let windows = ledger.deployments()[0].windows();
    let shards = windows.flat_map(|window| [0, 1].map(|index| window.shard(index)));
    let is_full = |shard: &Shard| ledger.seals(*shard).len() == 5;
    shards.filter(is_full).collect()
}

/// Notes the latest close of the first window that each party is sent.
#[derive(Clone, Default)]
struct ToldCloses(Arc<Mutex<BTreeMap<Party, Time>>>);

impl Meddler for ToldCloses {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        link: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Reply(Reply::Calendar(calendar)) = &message
            && calendar.open == FIRST
            // A party may connect before the rule has its schedule.
            && calendar.close_of(FIRST) != Time::NEVER
            && let Peer::Outsider(key) = &link.peer
            && let Some(deployment) = insider.ledger.as_ref().and_then(|it| it.deployment(0))
            && let Some(party) = deployment.party_with_key(key)
        {
            let close = calendar.close_of(FIRST);
            let mut told = self.0.lock();
            let latest = told.entry(party).or_insert(close);
            *latest = close.max(*latest);
        }
        vec![message]
    }
}

#[test]
fn after_three_workers_of_one_shard_were_down_for_six_seconds_all_parties_have_one_close() {
    let mut scenario = two_shards(LANE, 1);
    let parties = scenario.exchanges[0].keys.len();
    let told = ToldCloses::default();
    let listener = told.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(listener.clone())));
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-4.0).await;
        for worker in second_workers() {
            cluster.machine(&worker).kill();
        }
        clock.at(2.0).await;
        for worker in second_workers() {
            cluster.boot(&worker);
        }
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(reopened(&staged).len(), 1);
    // The healthy shard must not take its pause for an outage of its own.
    let [moved] = &moves(&staged)[..] else {
        panic!("the close did not move just once");
    };
    let closes: Vec<Time> = told.0.lock().values().copied().collect();
    assert_eq!(closes, vec![moved.new_close(); parties]);
    // The next round keeps its close, which is still over a least time later.
    assert_eq!(staged.took("told-of-moved-close"), parties as u64);
}

/// Half of the bidders are away from before their bids until after the move.
#[test]
fn a_sheet_that_is_saved_after_the_move_in_the_shard_that_was_full_is_in_the_result() {
    let is_away = |party: Party| party.number >= 2;
    let mut saved_late = Vec::new();
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-11.0).await;
        let mut away = cluster.members();
        away.retain(|member| matches!(member, Member::Bidder(it) if is_away(it.party)));
        let away: Vec<_> = away.iter().map(|it| cluster.machine(it)).collect();
        away.iter().for_each(Machine::pause);
        clock.at(-4.0).await;
        let workers = second_workers().map(|worker| cluster.machine(&worker));
        workers.iter().for_each(Machine::pause);
        clock.at(2.0).await;
        workers.iter().for_each(Machine::resume);
        clock.at(3.0).await;
        away.iter().for_each(Machine::resume);
        clock.at(6.5).await;
        let facts = cluster.history.facts();
        for (id, made) in &facts.sheets {
            if is_away(made.sheet.header.party) && facts.fates.get(id) == Some(&Fate::Saved) {
                saved_late.push(made.sheet.clone());
            }
        }
    };
    let staged = stage(0, two_shards(LANE, 1), script).unwrap();
    assert_every_bid_got_in(&staged);
    let [was_full] = reopened(&staged)[..] else {
        panic!("no shard was full");
    };
    saved_late.retain(|sheet| sheet.header.shard == was_full);
    assert!(!saved_late.is_empty());
    let record = &staged.audits[0].0.shards[usize::from(was_full.index)];
    assert!(saved_late.iter().all(|sheet| record.sheets.contains(sheet)));
}

/// Notes the shards that make triples.
#[derive(Clone, Default)]
struct Preparing(Arc<Mutex<BTreeSet<Shard>>>);

impl Meddler for Preparing {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Mpc(address, MpcMessage::Block { .. }) = &message {
            self.0.lock().insert(address.shard);
        }
        vec![message]
    }
}

/// Every bid comes after the move, and some seconds before the new close.
#[test]
fn the_shard_that_was_full_makes_triples_for_the_bids_that_come_after_the_move() {
    let mut scenario = two_shards(LANE, 1);
    let preparing = Preparing::default();
    let listener = preparing.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(listener.clone())));
    let mut prepared = BTreeSet::new();
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-11.0).await;
        let mut bidders = cluster.members();
        bidders.retain(|member| matches!(member, Member::Bidder(_)));
        let bidders: Vec<_> = bidders.iter().map(|it| cluster.machine(it)).collect();
        bidders.iter().for_each(Machine::pause);
        clock.at(-4.0).await;
        let workers = second_workers().map(|worker| cluster.machine(&worker));
        workers.iter().for_each(Machine::pause);
        clock.at(2.0).await;
        workers.iter().for_each(Machine::resume);
        clock.at(3.0).await;
        preparing.0.lock().clear();
        bidders.iter().for_each(Machine::resume);
        clock.at(6.5).await;
        prepared = preparing.0.lock().clone();
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(reopened(&staged).len(), 1);
    assert_eq!(prepared, [FIRST.shard(0), FIRST.shard(1)].into());
}

#[test]
fn a_long_outage_of_one_shard_opens_the_other_again_in_both_rounds() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let workers = second_workers().map(|worker| cluster.machine(&worker));
        clock.at(-4.0).await;
        workers.iter().for_each(Machine::pause);
        // By now the other shard has sealed the next round too.
        clock.at(23.0).await;
        workers.iter().for_each(Machine::resume);
    };
    // Nobody posts auctions under this rule, so its second round does not wait for the first.
    let source = include_str!("../../../../examples/tender.bh");
    let staged = stage(0, two_shards(source, 2), script).unwrap();
    assert_every_bid_got_in(&staged);
    let were_full = reopened(&staged);
    assert_eq!(were_full.len(), 2);
    let is_from_healthy_shard =
        |moved: &MoveClose| moved.shard.window.round < 2 && moved.shard.index == were_full[0].index;
    assert!(!moves(&staged).iter().any(is_from_healthy_shard));
    assert!(staged.took("told-of-moved-close") > 0);
}
