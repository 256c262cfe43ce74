//! Bidders send more sheets than the workers can verify. That is no outage, and costs no sheet.
//!
//! The workers' cores are slowed down, so that a load which the simulator can afford is too much. All
//! times are virtual, and the same on every machine.

use super::*;
use bulkhead_client::{Client, Config, Fate, Order};
use bulkhead_lab::simulate::Exchange;
use bulkhead_primitives::{Party, Window};
use futures::future::join_all;

pub(super) const TENDER: &str = include_str!("../../../../examples/tender.bh");
const CARRIERS: u32 = 60;
/// A worker then verifies about 2,000 sheets a second.
const SLOWER_BY: u32 = 20;
/// The load ends so long before the close.
const LAST_SHEET: f64 = 0.5;

/// What the workers have sent each other.
#[derive(Clone, Default)]
struct Traffic(Arc<Mutex<Counts>>);

#[derive(Debug, Default)]
struct Counts {
    /// Ids in sightings, for each recipient.
    sighted: usize,
    /// Ids in requests for sightings, for each recipient.
    wanted: usize,
    /// Sheets from bidders, for each recipient.
    submitted: usize,
}

impl Meddler for Traffic {
    fn incoming(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Request(Request::Submit(sheets)) = &message {
            self.0.lock().submitted += sheets.len();
        }
        vec![message]
    }

    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        match &message {
            Message::Note(Note::Intake(_, IntakeMessage::Sighting(group))) => {
                self.0.lock().sighted += group.ids.len();
            }
            Message::Note(Note::Intake(_, IntakeMessage::WantSightings(ids))) => {
                self.0.lock().wanted += ids.len();
            }
            _ => {}
        }
        vec![message]
    }
}

/// A second process of the party.
pub(super) async fn start_client(clock: &Clock<'_>, exchange: &Exchange, party: Party) -> Client {
    let cluster = clock.cluster;
    let history = cluster.history.clone();
    let committee = cluster.scenario.committee;
    let config = Config {
        engine: Some(exchange.engine.clone()),
        observer: Some(Arc::new(move |_, event| history.observe(event, committee))),
        ..Config::new(
            cluster.contacts.clone(),
            exchange.program.name.clone(),
            exchange.keys[&party].clone(),
        )
    };
    let host = cluster
        .world
        .machine(&format!("load-{}", party.number))
        .boot();
    Client::start(host, config).await.unwrap()
}

pub(super) fn amendment(number: u32) -> Vec<Order> {
    vec![Order {
        auction: 0,
        input: 0,
        slot: 9,
        version: Some(u64::from(number) + 1),
        value: Some(serde_json::json!({"price": number})),
    }]
}

/// Amends one bid at a steady pace, each time in a sheet of its own. Gives how many were saved.
async fn amend(
    clock: &Clock<'_>,
    exchange: &Exchange,
    party: Party,
    seconds: f64,
    sheets: u32,
) -> u32 {
    let client = start_client(clock, exchange, party).await;
    let mut tickets = Vec::new();
    for sheet in 0..sheets {
        let turn = f64::from(sheet) + f64::from(party.number) / f64::from(CARRIERS);
        clock
            .at(seconds * (turn / f64::from(sheets) - 1.0) - LAST_SHEET)
            .await;
        tickets.extend(
            client
                .submit(Window::first(0), amendment(sheet))
                .await
                .unwrap(),
        );
    }
    let mut saved = 0;
    for ticket in tickets {
        saved += u32::from(ticket.verdict().await.unwrap().fate == Fate::Saved);
    }
    saved
}

struct Outcome {
    staged: Staged,
    saved: usize,
    /// By party.
    saved_of_each: Vec<u32>,
    refused: usize,
    /// How long after the scheduled close the last sheet had its fate.
    last_verdict: Duration,
    counts: Counts,
}

impl Outcome {
    fn assert_overload_cost_no_sheet(&self) {
        assert_eq!(self.refused, 0, "timely sheets were refused");
        let is_overload = self.last_verdict > Duration::from_secs(2);
        assert!(is_overload, "that was no overload");
    }
}

/// The load lasts so many seconds. `fault` runs beside it.
fn overload(
    slower_by: u32,
    seconds: f64,
    sheets_of: fn(&Party) -> u32,
    fault: impl AsyncFnOnce(&Clock),
) -> Outcome {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 1,
        members: CARRIERS,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(TENDER, |interface| workload.generate(interface))
        .unwrap();
    scenario.exchange_mut().period = PERIOD;
    let traffic = Traffic::default();
    let listener = traffic.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(listener.clone())));
    let mut saved_of_each = Vec::new();
    let mut fates = Vec::new();
    let mut last_verdict = Duration::MAX;
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-12.0).await;
        let slow_down = |factor| {
            for worker in cluster.nodes().filter(|node| node.worker.is_some()) {
                cluster.machine(&Member::Node(worker)).slow_down(factor);
            }
        };
        slow_down(slower_by);
        // The bidders would end the run before the script has.
        let bidder = cluster.machine(&cluster.members().pop().unwrap());
        let hold_bidder = async {
            clock.at(-9.0).await;
            bidder.pause();
        };
        let exchange = &cluster.scenario.exchanges[0];
        let parties = exchange.keys.keys();
        let load = parties.map(|party| amend(&clock, exchange, *party, seconds, sheets_of(party)));
        (saved_of_each, ..) = tokio::join!(join_all(load), fault(&clock), hold_bidder);
        last_verdict = cluster.world.now().since(clock.close);
        fates.extend(cluster.history.facts().fates.values().cloned());
        // The audit has a time limit.
        slow_down(1);
        bidder.resume();
    };
    let staged = stage(0, scenario, script).unwrap();
    let saved = fates.iter().filter(|fate| **fate == Fate::Saved).count();
    let outcome = Outcome {
        last_verdict,
        staged,
        saved_of_each,
        saved,
        refused: fates.len() - saved,
        counts: std::mem::take(&mut traffic.0.lock()),
    };
    let Outcome {
        saved,
        refused,
        last_verdict,
        counts,
        ..
    } = &outcome;
    println!("{saved} saved and {refused} refused by {last_verdict:?}, after {counts:?}");
    outcome
}

/// For 4 s, 6,000 sheets come in each.
#[test]
fn under_overload_every_sheet_counts_and_no_close_moves() {
    let outcome = overload(SLOWER_BY, 4.0, |_| 400, async |_| {});
    assert_eq!(moves(&outcome.staged), []);
    outcome.assert_overload_cost_no_sheet();
    // Each of seven operators tells six others of a sheet once.
    let Counts {
        sighted, wanted, ..
    } = outcome.counts;
    assert!(sighted + wanted < 2 * 7 * 6 * outcome.saved);
    // A worker verifies 2,000 in a second, and has taken them all in the first four.
    assert!(outcome.last_verdict < Duration::from_secs(24_000 / 2_000));
}

/// A worker that took new sheets first would ask again for the sightings that wait in its own queue.
#[test]
fn at_six_times_their_speed_the_workers_seldom_ask_for_a_sighting_again() {
    let outcome = overload(2 * SLOWER_BY, 4.0, |_| 400, async |_| {});
    assert_eq!(moves(&outcome.staged), []);
    outcome.assert_overload_cost_no_sheet();
    let Counts {
        sighted, wanted, ..
    } = outcome.counts;
    assert!(wanted < sighted / 5);
}

/// Bug 1463.
#[test]
fn no_close_moves_when_starved_workers_are_overloaded() {
    let outcome = overload(8 * SLOWER_BY, 4.0, |_| 150, async |_| {});
    assert!(
        moves(&outcome.staged).is_empty(),
        "overload alone has moved the close"
    );
    outcome.assert_overload_cost_no_sheet();
    let repeats = outcome.counts.submitted - 7 * outcome.saved;
    assert!(repeats < 7 * outcome.saved / 4, "{repeats} were sent again");
}

#[test]
fn a_real_outage_under_overload_still_moves_the_close() {
    let outcome = overload(
        SLOWER_BY,
        4.0,
        |_| 150,
        async |clock| pause(clock, 0..3, -3.0..1.0).await,
    );
    assert_eq!(moves(&outcome.staged).len(), 1);
    assert_eq!(outcome.refused, 0);
}

#[test]
fn a_small_party_loses_no_sheet_to_the_overload_of_all_others() {
    let outcome = overload(
        SLOWER_BY,
        4.0,
        |party| if party.number == 0 { 8 } else { 266 },
        async |_| {},
    );
    outcome.assert_overload_cost_no_sheet();
    assert_eq!(outcome.saved_of_each[0], 8);
}

#[test]
fn the_workers_take_all_that_the_quotas_allow_however_fast_it_comes() {
    let outcome = overload(SLOWER_BY, 4.0, |_| 266, async |_| {});
    assert!(
        outcome.saved_of_each.iter().all(|saved| *saved == 266),
        "timely sheets within their quotas were refused"
    );
}

#[test]
fn however_starved_the_workers_are_they_take_every_sheet_and_move_no_close() {
    for slower_by in [3, 4, 6].map(|times| times * SLOWER_BY) {
        let outcome = overload(slower_by, 4.0, |_| 100, async |_| {});
        assert_eq!(moves(&outcome.staged), [], "{slower_by} times slower");
        outcome.assert_overload_cost_no_sheet();
    }
}

/// Finding 1468. Party 0 is honest.
#[test]
fn an_honest_party_loses_no_sheet_however_many_others_flood() {
    let saved = |sheets_of| overload(4 * SLOWER_BY, 4.0, sheets_of, async |_| {}).saved_of_each[0];
    let beside_one = saved(|party| match party.number {
        0 => 80,
        1 => 150,
        _ => 0,
    });
    assert_eq!(beside_one, 80);
    let beside_all = saved(|party| if party.number == 0 { 80 } else { 150 });
    assert!(
        beside_all == 80,
        "many flooding bidders have made honest sheets late: {beside_all} were saved"
    );
}

/// Finding 1463. All five that are left must be heard from.
#[test]
fn no_close_moves_when_a_bare_quorum_is_starved() {
    for slower_by in [8, 16, 32].map(|times| times * SLOWER_BY) {
        let outcome = overload(
            slower_by,
            4.0,
            |_| 50,
            async |clock| pause(clock, 0..2, -11.0..1.0).await,
        );
        outcome.assert_overload_cost_no_sheet();
        assert!(
            moves(&outcome.staged).is_empty(),
            "starved workers have moved the close, at {slower_by} times slower"
        );
    }
}

/// The signatures alone take four rounds, and no round closes before the third before it is stored.
#[test]
#[should_panic(expected = "late results have moved a later close")]
fn nor_when_its_results_are_three_rounds_late() {
    let fault = async |clock: &Clock| pause(clock, 0..2, -11.0..1.0).await;
    let outcome = overload(32 * SLOWER_BY, 4.0, |_| 100, fault);
    outcome.assert_overload_cost_no_sheet();
    let moves = moves(&outcome.staged);
    assert!(moves.iter().all(|moved| moved.shard.window.round >= 3));
    assert!(moves.is_empty(), "late results have moved a later close");
}

/// Three operators are cut off from the other four for 3 s of the rush.
#[test]
fn a_short_cut_between_starved_workers_moves_the_close() {
    for slower_by in [8, 32].map(|times| times * SLOWER_BY) {
        let fault = async |clock: &Clock| {
            let pairs = members(clock.cluster, 0..3).into_iter().flat_map(|one| {
                let others = members(clock.cluster, 3..7).into_iter();
                others.map(move |other| [one.clone(), other])
            });
            join_all(pairs.map(|ends| cut(clock, ends, -3.8..-0.8))).await;
        };
        let outcome = overload(slower_by, 4.0, |_| 50, fault);
        let moves = moves(&outcome.staged);
        assert!(
            moves.iter().any(|moved| moved.shard.window.round == 0),
            "lag has hidden a cut, at {slower_by} times slower"
        );
        assert_eq!(outcome.refused, 0);
    }
}
