//! Results reach a bidder in one answer from each operator, however many shards there are.
//!
//! Every staged run also checks that each bidder has read exactly the results that concern it, and
//! that they are the central program's. Times are the simulator's, and the same on every machine.

use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, LANE, Member, Scenario, stage},
};
use bulkhead_primitives::{OperatorId, Party, PublicKey, Time, Window, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    extract::Extract,
    feed::{Feed, Report},
    ledger::Entry,
};
use bulkhead_simulator::Machine;
use bulkhead_worker::wire::SiblingMessage;
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const OPERATORS: usize = 7;
/// So many carriers bid across the market. The other members bid nowhere.
const CARRIERS: u32 = 3;

#[derive(Default)]
struct Observations {
    is_agreed: bool,
    /// Each operator's workers' addresses, by shard.
    routes: BTreeMap<OperatorId, Vec<String>>,
    /// For each bidder and operator, the shard of the gateway that it watched through at the agreement.
    gateways: BTreeMap<(PublicKey, OperatorId), u16>,
    first_head: Option<Time>,
    /// For each bidder, from the first signature on the head until it has read.
    waits: BTreeMap<PublicKey, Duration>,
    /// Frames are counted until every bidder has read.
    is_over: bool,
    answers: usize,
    partial_answers: usize,
    certificates: usize,
    pages: usize,
    /// Calendars that show the first window closed, and those of them that left before any head was signed.
    calendars: usize,
    early_calendars: usize,
    /// Whether each vote on the next round's postings left before any head was signed.
    postings_votes: Vec<bool>,
    /// Subscriptions, reports and certificates.
    sibling_frames: usize,
    /// The watches in those subscriptions that were sent before any head was signed.
    early_subscribed: usize,
    /// Requests to watch that gateways have taken, with their repetitions.
    watches: usize,
    /// Those of them that came after the agreement, when the shards may have reported already.
    late_watches: usize,
}

impl Observations {
    fn longest_wait(&self) -> Duration {
        *self.waits.values().max().unwrap()
    }
}

/// Listens to one process.
struct Observer {
    seen: Arc<Mutex<Observations>>,
    shard: Option<u16>,
}

impl Meddler for Observer {
    fn outgoing(&mut self, _: &mut Insider, link: &TappedLink, message: Message) -> Vec<Message> {
        let mut seen = self.seen.lock();
        match &message {
            Message::Report(Report::Submit(Entry::LoadsVote(_))) => {
                let is_early = seen.first_head.is_none();
                seen.postings_votes.push(is_early);
            }
            _ if seen.is_over => {}
            Message::Reply(Reply::Results(answer)) => {
                seen.answers += 1;
                seen.partial_answers += usize::from(!answer.absent.is_empty());
            }
            Message::Reply(Reply::Extracts(answer)) => {
                seen.answers += 1;
                seen.partial_answers += usize::from(!answer.absent.is_empty());
            }
            Message::Reply(Reply::Calendar(calendar)) if calendar.open.round == 1 => {
                seen.calendars += 1;
                seen.early_calendars += usize::from(seen.first_head.is_none());
            }
            Message::Reply(Reply::Certified(_)) => seen.certificates += 1,
            Message::Reply(Reply::Page { .. }) => seen.pages += 1,
            Message::Other(frame) if matches!(link.peer, Peer::Own) => match codec::decode(frame) {
                Ok(SiblingMessage::Relayed(_) | SiblingMessage::OutputKeys(_)) | Err(_) => {}
                // A manifest of the shuffle starts with a random id, and so can decode as this.
                Ok(SiblingMessage::Subscribe(shard, _)) if shard.window != Window::first(0) => {}
                Ok(message) => {
                    seen.sibling_frames += 1;
                    if let SiblingMessage::Subscribe(_, watches) = message
                        && seen.first_head.is_none()
                    {
                        seen.early_subscribed += watches.len();
                    }
                }
            },
            _ => {}
        }
        vec![message]
    }

    fn incoming(
        &mut self,
        insider: &mut Insider,
        link: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let mut seen = self.seen.lock();
        if matches!(message, Message::Request(Request::Watch { .. })) && !seen.is_over {
            seen.watches += 1;
            seen.late_watches += usize::from(seen.is_agreed);
        }
        match (&message, &link.peer, self.shard) {
            (Message::Feed(_, Feed::Attested(_)), ..) => {
                seen.first_head.get_or_insert(insider.host.wall_clock());
            }
            (
                Message::Feed(
                    _,
                    Feed::Routes {
                        operator, workers, ..
                    },
                ),
                ..,
            ) => {
                seen.routes.insert(*operator, workers.clone());
            }
            (Message::Feed(_, Feed::Assign { index, .. }), ..) => self.shard = Some(*index),
            (Message::Request(Request::Watch { .. }), Peer::Outsider(key), Some(shard))
                if !seen.is_agreed =>
            {
                seen.gateways.insert((key.clone(), insider.me), shard);
            }
            _ => {}
        }
        let deployment = insider.ledger.as_ref().and_then(|it| it.deployment(0));
        seen.is_agreed |= deployment.is_some_and(|it| it.first_open().round > 0);
        vec![message]
    }
}

/// A worker for each shard.
fn market(shards: u16, members: u32, rounds: u64) -> Scenario {
    let plan = Arbitrary {
        rounds,
        auctions: 48,
        members,
        ..Arbitrary::default()
    };
    let generate = |interface: &_| {
        let mut workload = plan.generate(interface);
        let rows = &mut workload.rows;
        rows.retain(|row| row.party.role == 1 || row.party.number < CARRIERS);
        workload
    };
    let mut scenario = Scenario::calm().deploying(LANE, generate).unwrap();
    scenario.workers = shards;
    let exchange = scenario.exchange_mut();
    exchange.program.shards = shards;
    scenario
}

/// `strike` acts once the first window is agreed, and gives the nodes that it has stopped. They
/// come back only when every bidder has read.
fn deliver(
    mut scenario: Scenario,
    strike: impl FnOnce(&Cluster, &Observations) -> Vec<Node>,
) -> Observations {
    let keys = scenario.exchanges[0].keys.clone();
    let seen = Arc::new(Mutex::new(Observations::default()));
    let shared = seen.clone();
    scenario.meddlers.push(Box::new(move || {
        Box::new(Observer {
            seen: shared.clone(),
            shard: None,
        })
    }));
    let script = async |cluster: &Cluster| {
        while !seen.lock().is_agreed {
            cluster.world.sleep(Duration::from_micros(100)).await;
        }
        let stopped = strike(cluster, &seen.lock());
        while seen.lock().waits.len() < keys.len() {
            cluster.world.sleep(Duration::from_millis(1)).await;
            let mut seen = seen.lock();
            for (_, party) in cluster.history.facts().results.keys() {
                let wait = cluster.world.now().since(seen.first_head.unwrap());
                seen.waits
                    .entry(keys[party].public().clone())
                    .or_insert(wait);
            }
        }
        seen.lock().is_over = true;
        for node in stopped {
            cluster.boot(&Member::Node(node));
        }
    };
    stage(0, scenario, script).unwrap();
    std::mem::take(&mut seen.lock())
}

/// Loses every repetition of a `Watch`. They come at random moments, and when all is well none is
/// needed.
#[derive(Default)]
struct NoRepetitions(BTreeSet<(PublicKey, Window)>);

impl Meddler for NoRepetitions {
    fn incoming(&mut self, _: &mut Insider, link: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Request(Request::Watch { window, .. }) = &message
            && let Peer::Outsider(key) = &link.peer
            && !self.0.insert((key.clone(), *window))
        {
            return Vec::new();
        }
        vec![message]
    }
}

#[test]
fn a_bidders_frames_do_not_grow_with_the_shards_nor_the_siblings_frames_with_the_bidders() {
    const SHARDS: usize = 6;
    let mut scenario = market(SHARDS as u16, 40, 1);
    scenario
        .meddlers
        .push(Box::new(|| Box::<NoRepetitions>::default()));
    let bidders = scenario.exchanges[0].keys.len();
    let seen = deliver(scenario, |_, _| Vec::new());
    assert!(seen.answers <= OPERATORS * bidders, "{}", seen.answers);
    assert_eq!(seen.certificates, 0);
    assert_eq!((seen.partial_answers, seen.pages), (0, 0));
    let pairs = OPERATORS * SHARDS * (SHARDS - 1);
    assert!(seen.sibling_frames > 0);
    assert!(seen.sibling_frames <= 3 * pairs, "{}", seen.sibling_frames);
}

/// The same as bidders really behave. A late repetition asks one sibling, which reports again.
#[test]
fn repeated_watches_are_few_and_only_late_ones_cost_the_siblings_frames() {
    const SHARDS: usize = 6;
    let scenario = market(SHARDS as u16, 40, 1);
    let links = OPERATORS * scenario.exchanges[0].keys.len();
    let seen = deliver(scenario, |_, _| Vec::new());
    assert!(seen.answers <= links && seen.certificates <= links);
    assert_eq!((seen.partial_answers, seen.pages), (0, 0));
    // The pauses double from 250 ms, so a window of 4 s has room for five repetitions.
    assert!(
        seen.watches > links && seen.watches <= 6 * links,
        "{}",
        seen.watches
    );
    let frames_max = 3 * OPERATORS * SHARDS * (SHARDS - 1) + 2 * seen.late_watches;
    assert!(seen.sibling_frames <= frames_max, "{}", seen.sibling_frames);
}

#[test]
fn the_news_of_a_close_waits_for_the_results() {
    let mut scenario = market(2, 40, 1);
    scenario.exchange_mut().period = Duration::from_secs(24);
    let bidders = scenario.exchanges[0].keys.len();
    let seen = deliver(scenario, |_, _| Vec::new());
    assert!(seen.calendars >= seen.answers && seen.answers >= 5 * bidders);
    // A bidder may probe one operator meanwhile.
    assert!(seen.early_calendars <= bidders, "{}", seen.early_calendars);
}

#[test]
fn so_do_the_next_rounds_postings() {
    let mut scenario = market(1, 20, 2);
    let exchange = scenario.exchange_mut();
    exchange.is_posted_to = true;
    exchange.list_only_the_first_round();
    let are_early = deliver(scenario, |_, _| Vec::new()).postings_votes;
    assert!(!are_early.is_empty() && !are_early.contains(&true));
}

#[test]
fn the_news_does_not_wait_for_results_that_are_stalled() {
    let mut scenario = market(2, 40, 1);
    scenario
        .meddlers
        .push(Box::new(|| Box::<SlowToCompute>::default()));
    scenario.meddlers.push(Box::new(|| Box::new(NoProbes)));
    let bidders = scenario.exchanges[0].keys.len();
    let seen = deliver(scenario, |_, _| Vec::new());
    assert!(seen.early_calendars >= OPERATORS * bidders);
}

/// Loses the questions about the calendar while the second round is the open one.
struct NoProbes;

impl Meddler for NoProbes {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let deployment = insider.ledger.as_ref().and_then(|it| it.deployment(0));
        let is_lost = deployment.is_some_and(|it| it.first_open().round == 1);
        if is_lost && matches!(message, Message::Request(Request::Calendar)) {
            return Vec::new();
        }
        vec![message]
    }
}

/// Loses all that the operators compute with, for some seconds after the first window is agreed.
#[derive(Default)]
struct SlowToCompute {
    agreed: Option<Time>,
}

impl Meddler for SlowToCompute {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let now = insider.host.wall_clock();
        let deployment = insider.ledger.as_ref().and_then(|it| it.deployment(0));
        if deployment.is_some_and(|it| it.first_open().round > 0) {
            let agreed = *self.agreed.get_or_insert(now);
            if matches!(message, Message::Mpc(..)) && now.since(agreed) < Duration::from_secs(8) {
                return Vec::new();
            }
        }
        vec![message]
    }
}

/// Bidders repeat their watches every second meanwhile.
#[test]
fn while_the_shards_compute_a_repeated_watch_goes_to_one_sibling_and_not_to_all() {
    const SHARDS: usize = 4;
    let mut scenario = market(SHARDS as u16, 8, 1);
    scenario
        .meddlers
        .push(Box::new(|| Box::<SlowToCompute>::default()));
    let links = OPERATORS * scenario.exchanges[0].keys.len();
    let seen = deliver(scenario, |_, _| Vec::new());
    assert!(seen.late_watches >= 4 * links, "{}", seen.late_watches);
    let first_subscriptions = links * (SHARDS - 1);
    assert!(seen.early_subscribed > first_subscriptions);
    assert!(
        seen.early_subscribed <= first_subscriptions + seen.late_watches,
        "{} repetitions became {} watches",
        seen.late_watches,
        seen.early_subscribed - first_subscriptions
    );
}

#[test]
fn two_cheaters_neither_change_nor_hold_up_results_from_many_shards() {
    for cheat in [Cheat::Omit, Cheat::TwoFaced, Cheat::FalseExtracts] {
        let mut scenario = market(4, 8, 1);
        scenario.cheats = [1, 2].map(|it| (OperatorId(it), vec![cheat])).into();
        let wait = deliver(scenario, |_, _| Vec::new()).longest_wait();
        assert!(wait < Duration::from_millis(50), "{wait:?}");
    }
}

/// Leaves only the tables of contents in an operator's answers.
struct NoExcerpts;

impl Meddler for NoExcerpts {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, mut message: Message) -> Vec<Message> {
        if let Message::Reply(Reply::Results(answer)) = &mut message {
            for (_, part) in &mut answer.parts {
                part.excerpt = None;
            }
        }
        if let Message::Reply(Reply::Extracts(answer)) = &mut message {
            answer.parts = vec![(0, Extract::TooLong)];
        }
        vec![message]
    }
}

#[test]
fn pages_come_from_many_shards_at_once() {
    let mut scenario = market(4, 8, 1);
    scenario.meddlers.push(Box::new(|| Box::new(NoExcerpts)));
    let seen = deliver(scenario, |_, _| Vec::new());
    assert!(seen.pages >= 4 * CARRIERS as usize);
    assert!(seen.longest_wait() < Duration::from_millis(50));
}

#[test]
fn bidders_that_come_back_read_windows_that_every_shard_has_only_on_disk() {
    let scenario = market(3, 4, 6);
    let mut has_come_back = false;
    let script = async |cluster: &Cluster| {
        let has_read = |round| {
            let facts = cluster.history.facts();
            facts.results.keys().any(|(it, _)| it.round == round)
        };
        while cluster.history.facts().fates.is_empty() {
            cluster.world.sleep(Duration::from_millis(10)).await;
        }
        // The first asks for every auction, and the last is a shipper.
        let bidders = cluster.bidders.lock().clone();
        let away = [bidders.first(), bidders.last()].map(|it| Member::Bidder(it.unwrap().clone()));
        for member in &away {
            cluster.machine(member).kill();
        }
        assert!(!has_read(0));
        while !has_read(4) {
            cluster.world.sleep(Duration::from_millis(10)).await;
        }
        for member in &away {
            assert!(!cluster.machine(member).is_up());
            cluster.boot(member);
        }
        has_come_back = true;
    };
    stage(0, scenario, script).unwrap();
    assert!(has_come_back);
}

/// Notes whose output keys a worker passes to its siblings, and may lose them.
struct KeyTap {
    parties: Arc<Mutex<BTreeSet<Party>>>,
    loses: bool,
}

impl Meddler for KeyTap {
    fn outgoing(&mut self, _: &mut Insider, link: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Other(frame) = &message
            && let Ok(SiblingMessage::OutputKeys(passed)) = codec::decode(frame)
        {
            assert!(matches!(link.peer, Peer::Own));
            let parties = passed.held.iter().map(|((party, _), _)| *party);
            self.parties.lock().extend(parties);
            if self.loses {
                return Vec::new();
            }
        }
        vec![message]
    }
}

#[test]
fn only_likely_recipients_have_output_keys_before_the_close_and_lost_ones_are_derived_after_it() {
    for loses in [false, true] {
        let mut scenario = market(4, 8, 2);
        let parties = Arc::new(Mutex::new(BTreeSet::new()));
        let shared = parties.clone();
        scenario.meddlers.push(Box::new(move || {
            let parties = shared.clone();
            Box::new(KeyTap { parties, loses })
        }));
        let staged = stage(0, scenario, async |_| {}).unwrap();
        assert_eq!(staged.took("output-keys-late") > 0, loses);
        let carriers = parties.lock().iter().filter(|it| it.role == 0).count();
        assert_eq!(carriers, CARRIERS as usize);
    }
}

const DEAD_WORKERS: u16 = 10;
const PROMPT: Duration = Duration::from_millis(500);

/// The operator, other than operator 0, that loses the worker of this shard.
fn loser_of(shard: u16) -> OperatorId {
    OperatorId(1 + shard as u8 % 6)
}

fn server_of(cluster: &Cluster, seen: &Observations, operator: OperatorId, shard: u16) -> Node {
    let address = &seen.routes[&operator][usize::from(shard)];
    let is_serving = |node: &Node| format!("{node}:1") == *address;
    cluster.nodes_of(operator).find(is_serving).unwrap()
}

/// Operator 0 vanishes. No other operator is whole either, but each shard has five workers left.
fn lose_an_operator_and_ten_workers(stop: fn(&Machine)) -> Observations {
    let mut scenario = market(DEAD_WORKERS, 12, 1);
    // No shard moves to a sibling meanwhile.
    scenario.policy.worker_lost_ms = 600_000;
    deliver(scenario, |cluster, seen| {
        let mut stopped: Vec<Node> = cluster.nodes_of(OperatorId(0)).collect();
        for node in &stopped {
            cluster.machine(&Member::Node(*node)).crash_silently();
        }
        for shard in 0..DEAD_WORKERS {
            let node = server_of(cluster, seen, loser_of(shard), shard);
            stop(&cluster.machine(&Member::Node(node)));
            stopped.push(node);
        }
        stopped
    })
}

#[test]
fn a_dead_worker_does_not_silence_its_operator_for_the_other_shards() {
    let seen = lose_an_operator_and_ten_workers(|machine| _ = machine.kill());
    assert!(seen.partial_answers > 0);
    assert!(seen.longest_wait() < PROMPT);
}

/// A bidder needs three operators for each shard. If three of its own six gateways have vanished as
/// well, it first has to find others.
#[test]
fn nor_does_a_worker_that_vanishes_without_closing_its_links() {
    let seen = lose_an_operator_and_ten_workers(Machine::crash_silently);
    let mut prompt = 0;
    for (bidder, wait) in &seen.waits {
        let is_dead = |((key, operator), shard): &(&(PublicKey, OperatorId), &u16)| {
            key == bidder && loser_of(**shard) == *operator
        };
        let dead_gateways = seen.gateways.iter().filter(is_dead).count();
        if dead_gateways < 3 {
            assert!(*wait < PROMPT, "{wait:?} with {dead_gateways}");
            prompt += 1;
        }
    }
    assert!(prompt > seen.waits.len() / 2);
    assert!(seen.longest_wait() < Duration::from_secs(3));
}

/// Every bidder's links to five operators go dead, and their gateways take no new ones from it. The
/// other two give it the certified head, but two operators cannot vouch for a shard.
#[test]
fn a_bidder_that_loses_five_gateways_in_silence_finds_others_within_two_seconds() {
    let seen = deliver(market(3, 4, 1), |cluster, seen| {
        for bidder in cluster.bidders.lock().clone() {
            let key = bidder.exchange.keys[&bidder.party].public().clone();
            let own = cluster.machine(&Member::Bidder(bidder));
            for operator in (0..5).map(OperatorId) {
                let shard = seen.gateways[&(key.clone(), operator)];
                let node = server_of(cluster, seen, operator, shard);
                let gateway = cluster.machine(&Member::Node(node));
                cluster.world.cut(&own, &gateway);
                cluster.world.cut(&gateway, &own);
            }
        }
        Vec::new()
    });
    let wait = seen.longest_wait();
    assert!(wait > PROMPT && wait < Duration::from_secs(2), "{wait:?}");
}
