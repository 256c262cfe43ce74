//! Counts the hops from a close to the agreed set, and from computed to verified results, with the
//! operators far apart and bidders racing the close.
//!
//! The simulator's time passes only on wires, on disks and in timers. So these are counts, and the
//! same on every machine. Run with `--nocapture` to see them.

use bulkhead_consensus::{LogMessage, View, leader};
use bulkhead_intake::IntakeMessage;
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, Member, Scenario, Staged, stage},
};
use bulkhead_primitives::{Committee, OperatorId, Time, Window};
use bulkhead_protocol::feed::{Feed, Report};
use bulkhead_simulator::Machine;
use bulkhead_worker::wire::Note;
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const HOP: Duration = Duration::from_millis(30);
/// The close that is counted is this round's, so that the cluster has settled.
const ROUND: u64 = 1;

#[derive(Clone, Copy)]
enum Trouble {
    None,
    /// The next two leaders are killed this long before the close.
    Killed(Duration),
    /// The next two leaders lose power at the close, and no peer is told.
    PowerCut,
    /// The next two leaders' frames take 500 ms more.
    Slow,
    Cheating(Cheat),
    /// From the close on, so many of the next leaders answer heartbeats and say nothing else to the
    /// log.
    Stalling(u64),
    /// The next two leaders behave until they have a block to send, and stall from then on.
    StallingInTurn,
    /// Nobody is faulty, but the sheets reach three operators before the close, and the other four
    /// after it.
    StraddlingSheets,
}

#[derive(Default)]
struct Observations {
    /// The view in which the log waits.
    view: View,
    faulty: Vec<OperatorId>,
    stalling: Vec<OperatorId>,
    about_to_stall: Vec<OperatorId>,
    /// When each operator's worker saw the window agreed, and in which view the log was by then.
    agreed: BTreeMap<OperatorId, (Time, View)>,
    /// When a worker asked a peer for sheets of the window.
    fetches: Vec<Time>,
    /// When each operator's worker had computed each of the window's shards.
    computed: BTreeMap<(OperatorId, u16), Time>,
}

struct Observer(Arc<Mutex<Observations>>);

impl Meddler for Observer {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let mut seen = self.0.lock();
        if matches!(message, Message::Log(LogMessage::Block(_)))
            && seen.about_to_stall.contains(&insider.me)
        {
            seen.stalling.push(insider.me);
        }
        match &message {
            Message::Log(LogMessage::Heartbeat(heartbeat)) => {
                seen.view = seen.view.max(heartbeat.view.unwrap_or(0))
            }
            Message::Log(LogMessage::Echo(_)) => {}
            Message::Log(_) if seen.stalling.contains(&insider.me) => return vec![],
            Message::Log(LogMessage::Block(block)) => seen.view = seen.view.max(block.view),
            Message::Note(Note::Intake(window, IntakeMessage::WantSheets(_)))
                if window.round == ROUND && !seen.faulty.contains(&insider.me) =>
            {
                seen.fetches.push(insider.host.wall_clock());
            }
            Message::Report(Report::Computed(cleared)) if cleared.shard.window.round == ROUND => {
                seen.computed
                    .entry((insider.me, cleared.shard.index))
                    .or_insert(insider.host.wall_clock());
            }
            _ => {}
        }
        vec![message]
    }

    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Feed(_, Feed::Entry(_)) = message
            && let Some(deployment) = insider
                .ledger
                .as_ref()
                .and_then(|ledger| ledger.deployment(0))
            && deployment.first_open().round > ROUND
        {
            let mut seen = self.0.lock();
            let view = seen.view;
            seen.agreed
                .entry(insider.me)
                .or_insert((insider.host.wall_clock(), view));
        }
        vec![message]
    }
}

struct Count {
    /// Until the last sound worker's ledger has the window agreed.
    hops: f64,
    /// Requests for sheets after the close. Each would be two hops more.
    fetches: usize,
    /// How many views the log has gone through since it was founded.
    views: View,
    staged: Staged,
}

/// Where each machine is. An operator's processes share a site.
fn set_distances(cluster: &Cluster, hop: Duration, slow: Vec<OperatorId>) {
    set_distances_with_bidders(cluster, hop, hop, slow);
}

/// A bidder's frames take `to_far` to the four operators that it is not near to.
fn set_distances_with_bidders(
    cluster: &Cluster,
    hop: Duration,
    to_far: Duration,
    slow: Vec<OperatorId>,
) {
    let sites: BTreeMap<String, OperatorId> = cluster
        .nodes()
        .map(|node| (node.to_string(), node.operator))
        .collect();
    cluster
        .world
        .set_distances(move |from, to| match (sites.get(from), sites.get(to)) {
            (Some(from), Some(to)) if from == to => Duration::ZERO,
            // The simulation's own probes expect a quick answer.
            _ if from == "outside" || to == "outside" => Duration::ZERO,
            (Some(from), _) if slow.contains(from) => hop + Duration::from_millis(500),
            // Bidders are nearer to some operators, so that the close falls between the arrivals of
            // one sheet.
            (None, Some(to)) if to.0 % 3 == 0 => hop / 6,
            (None, Some(_)) => to_far,
            _ => hop,
        });
}

fn machines(cluster: &Cluster, operators: &[OperatorId]) -> Vec<Machine> {
    let nodes = operators
        .iter()
        .flat_map(|operator| cluster.nodes_of(*operator));
    nodes
        .map(|node| cluster.machine(&Member::Node(node)))
        .collect()
}

/// Strikes the leaders who would have ordered the seals.
async fn make_trouble(
    cluster: &Cluster,
    trouble: Trouble,
    close: Time,
    seen: &Mutex<Observations>,
) {
    let (lead_time, leaders) = match trouble {
        Trouble::None | Trouble::Cheating(_) | Trouble::StraddlingSheets => return,
        Trouble::Killed(lead_time) => (lead_time, 2),
        Trouble::PowerCut | Trouble::StallingInTurn => (Duration::ZERO, 2),
        Trouble::Slow => (Duration::from_secs(1), 2),
        Trouble::Stalling(leaders) => (Duration::ZERO, leaders),
    };
    cluster
        .world
        .host()
        .sleep_until_wall_clock(close - lead_time)
        .await;
    let view = seen.lock().view;
    let faulty: Vec<_> = (view..view + leaders)
        .map(|view| leader(Committee::Seven, view))
        .collect();
    seen.lock().faulty = faulty.clone();
    match trouble {
        Trouble::Killed(_) => machines(cluster, &faulty)
            .iter()
            .for_each(|machine| _ = machine.kill()),
        Trouble::PowerCut => machines(cluster, &faulty)
            .iter()
            .for_each(Machine::crash_silently),
        Trouble::Slow => set_distances(cluster, HOP, faulty),
        Trouble::Stalling(_) => seen.lock().stalling = faulty,
        Trouble::StallingInTurn => seen.lock().about_to_stall = faulty,
        Trouble::None | Trouble::Cheating(_) | Trouble::StraddlingSheets => {}
    }
}

/// Punctual bidders send half a period before the close. Their clocks are set back, so that the
/// near operators' sightings come in its last hop.
async fn delay_sheets(cluster: &Cluster, close: Time, period: Duration) {
    cluster
        .world
        .host()
        .sleep_until_wall_clock(close - period)
        .await;
    // A bidder first asks the near operators for the listing.
    let listing_time = HOP / 6 + HOP;
    let lead = listing_time + HOP + HOP * 2 / 3;
    let delay_millis = i64::try_from((period / 2 - lead).as_millis()).unwrap();
    for bidder in cluster.bidders.lock().iter() {
        cluster
            .machine(&Member::Bidder(bidder.clone()))
            .set_skew_millis(-delay_millis);
    }
}

fn count(name: &str, hop: Duration, shards: u16, trouble: Trouble) -> Count {
    let is_punctual = matches!(trouble, Trouble::StraddlingSheets);
    count_with(name, hop, shards, trouble, is_punctual)
}

/// Bidders that are not punctual race the close.
fn count_with(
    name: &str,
    hop: Duration,
    shards: u16,
    trouble: Trouble,
    is_punctual: bool,
) -> Count {
    let workload = Arbitrary {
        rounds: ROUND + 1,
        auctions: 4,
        members: 8,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    let exchange = scenario.exchange_mut();
    exchange.program.shards = shards;
    exchange.period = Duration::from_secs(4) + 60 * hop;
    let period = exchange.period;
    let has_straddling_sheets = matches!(trouble, Trouble::StraddlingSheets);
    scenario.punctual = is_punctual;

    let seen = Arc::new(Mutex::new(Observations::default()));
    let shared = seen.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Observer(shared.clone()))));
    if let Trouble::Cheating(cheat) = trouble {
        let cheaters = [OperatorId(1), OperatorId(2)];
        scenario.cheats = cheaters.map(|cheater| (cheater, vec![cheat])).into();
        seen.lock().faulty = cheaters.to_vec();
    }

    let mut close = Time::NEVER;
    let script = async |cluster: &Cluster| {
        set_distances(cluster, hop, Vec::new());
        let first_close = cluster.admin.agreed(|status| {
            let deployment = status.deployments.first()?;
            deployment
                .closes
                .filter(|_| deployment.open == Window::first(0))
        });
        close = Time {
            unix_micros: first_close.await,
        } + period;
        if has_straddling_sheets {
            set_distances_with_bidders(cluster, hop, 2 * hop, Vec::new());
            delay_sheets(cluster, close, period).await;
        }
        make_trouble(cluster, trouble, close, &seen).await;
        cluster
            .world
            .host()
            .sleep_until_wall_clock(close + Duration::from_secs(1))
            .await;
        let faulty = seen.lock().faulty.clone();
        for node in faulty
            .iter()
            .flat_map(|operator| cluster.nodes_of(*operator))
        {
            if !cluster.machine(&Member::Node(node)).is_up() {
                cluster.boot(&Member::Node(node));
            }
        }
    };
    let staged = stage(0, scenario, script).unwrap();

    let seen = seen.lock();
    let sound = Committee::Seven
        .operators()
        .filter(|operator| !seen.faulty.contains(operator));
    let (last, views) = sound.map(|operator| seen.agreed[&operator]).max().unwrap();
    let hops = last.since(close).div_duration_f64(hop);
    let fetches = seen
        .fetches
        .iter()
        .filter(|moment| **moment >= close)
        .count();
    println!("{name}: {hops:.2} hops, {fetches} fetches, {views} views");
    Count {
        hops,
        fetches,
        views,
        staged,
    }
}

/// Flushes, jitter and the wires within a site add up to a fraction of a hop.
const FIVE_HOPS: f64 = 5.5;
/// A seal waits for the last words if its author has read a sheet that is not yet sighted.
const SIX_HOPS: f64 = FIVE_HOPS + 1.0;

#[test]
fn six_hops_and_no_fetch_while_bidders_race_the_close() {
    let count = count("nobody faulty", HOP, 1, Trouble::None);
    assert!(count.hops < SIX_HOPS);
    assert_eq!(count.fetches, 0);
}

#[test]
fn five_hops_and_no_fetch_although_sheets_straddle_the_close() {
    let count = count("straddling sheets", HOP, 1, Trouble::StraddlingSheets);
    assert!(count.hops < FIVE_HOPS);
    assert_eq!(count.fetches, 0);
    assert!(
        count.staged.took("late-sheet-wanted") >= 4,
        "each of the four far operators got a sheet late"
    );
    assert_eq!(count.staged.took("sheet-refused"), 0);
}

#[test]
fn all_shards_are_fixed_by_one_block() {
    assert!(count("three shards", HOP, 3, Trouble::None).hops < SIX_HOPS);
}

#[test]
fn two_dead_leaders_add_nothing() {
    assert!(count("dead", HOP, 1, Trouble::Killed(Duration::from_secs(1))).hops < SIX_HOPS);
}

#[test]
fn two_slow_leaders_add_nothing() {
    assert!(count("slow", HOP, 1, Trouble::Slow).hops < SIX_HOPS);
}

#[test]
fn two_liars_add_nothing() {
    assert!(count("lying", HOP, 1, Trouble::Cheating(Cheat::Lie)).hops < SIX_HOPS);
}

/// The seals that rest on those holds are refused, and must go through the log again.
#[test]
fn two_cheaters_who_void_their_holds_add_one_trip_through_the_log() {
    let hops = count("voided holds", HOP, 1, Trouble::Cheating(Cheat::Fickle)).hops;
    assert!((FIVE_HOPS..10.0).contains(&hops));
}

#[test]
fn a_leader_that_stalls_adds_less_than_five_hops() {
    let hops = count_with("one stalls", HOP, 1, Trouble::Stalling(1), true).hops;
    assert!((FIVE_HOPS..10.0).contains(&hops));
    let hops = count("one stalls after a race", HOP, 1, Trouble::Stalling(1)).hops;
    // A seal may then wait for the last words.
    assert!((FIVE_HOPS..SIX_HOPS + 4.5).contains(&hops));
}

/// In the simulator only some peers notice a kill at once, so it is hardly better than a power cut.
#[test]
fn a_second_leader_that_is_silent_too_adds_two_more() {
    let stalling = count("two stall", HOP, 1, Trouble::Stalling(2));
    let without_power = count("power cut", HOP, 1, Trouble::PowerCut);
    let killed = count(
        "killed at the close",
        HOP,
        1,
        Trouble::Killed(Duration::ZERO),
    );
    for count in [stalling, without_power, killed] {
        assert!((SIX_HOPS..12.5).contains(&count.hops));
    }
}

#[test]
fn a_second_leader_that_votes_until_its_turn_adds_three_more() {
    let hops = count("two stall in turn", HOP, 1, Trouble::StallingInTurn).hops;
    assert!((SIX_HOPS..14.0).contains(&hops));
}

#[test]
fn timeouts_follow_a_slow_network() {
    let near = count("30 ms a hop", HOP, 1, Trouble::None);
    let far = count("1 s a hop", Duration::from_secs(1), 1, Trouble::None);
    assert!(far.hops < SIX_HOPS);
    assert!(far.views <= near.views + 7);
}

/// From when the last sound worker has computed until the last bidder has verified and decrypted.
fn hops_to_verify(
    shards: u16,
    prepare: impl FnOnce(&mut Scenario),
    strike: impl FnOnce(&Cluster),
) -> f64 {
    let workload = Arbitrary {
        rounds: ROUND + 1,
        auctions: 4,
        members: 8,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    let exchange = scenario.exchange_mut();
    exchange.program.shards = shards;
    exchange.period = Duration::from_secs(10);
    let bidders = exchange.keys.len();
    let seen = Arc::new(Mutex::new(Observations::default()));
    let shared = seen.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Observer(shared.clone()))));
    prepare(&mut scenario);

    let mut verified = Time::NEVER;
    let script = async |cluster: &Cluster| {
        let all_have_read = async |round| {
            let readers = || {
                cluster
                    .history
                    .facts()
                    .results
                    .keys()
                    .filter(|(it, _)| it.round == round)
                    .count()
            };
            while readers() < bidders {
                cluster.world.sleep(Duration::from_millis(1)).await;
            }
        };
        set_distances(cluster, HOP, Vec::new());
        all_have_read(ROUND - 1).await;
        strike(cluster);
        all_have_read(ROUND).await;
        verified = cluster.world.now();
        for node in cluster.nodes().map(Member::Node) {
            if !cluster.machine(&node).is_up() {
                cluster.boot(&node);
            }
        }
    };
    stage(0, scenario, script).unwrap();

    let seen = seen.lock();
    let sound = seen
        .computed
        .iter()
        .filter(|((operator, _), _)| !TWO_FAULTY.contains(operator));
    let computed = sound.map(|(_, moment)| *moment).max().unwrap();
    let hops = verified.since(computed).div_duration_f64(HOP);
    println!("{hops:.2} hops to verify");
    hops
}

const TWO_FAULTY: [OperatorId; 2] = [OperatorId(1), OperatorId(3)];
const ONE_HOP: f64 = 1.5;

#[test]
fn a_bidder_has_verified_one_hop_after_the_workers_have_computed() {
    assert!(hops_to_verify(1, |_| (), |_| ()) < ONE_HOP);
    assert!(hops_to_verify(3, |_| (), |_| ()) < ONE_HOP);
}

#[test]
fn two_faulty_operators_add_no_hop_on_the_way_to_the_bidder() {
    let kill = |cluster: &Cluster| {
        machines(cluster, &TWO_FAULTY)
            .iter()
            .for_each(Machine::crash)
    };
    assert!(hops_to_verify(3, |_| (), kill) < ONE_HOP);
    let slow = |cluster: &Cluster| set_distances(cluster, HOP, TWO_FAULTY.to_vec());
    assert!(hops_to_verify(1, |_| (), slow) < ONE_HOP);
    for cheat in [Cheat::TwoFaced, Cheat::Omit] {
        let corrupt = |scenario: &mut Scenario| {
            scenario.cheats = TWO_FAULTY.map(|it| (it, vec![cheat])).into()
        };
        assert!(hops_to_verify(1, corrupt, |_| ()) < ONE_HOP);
    }
}
