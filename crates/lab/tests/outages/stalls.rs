//! Workers that can take the rush stand still for a moment, as on a busy host. That is no outage either.
//!
//! The load has Region's shape: a few brokers with many sheets, and a crowd with few.

use super::{
    overload::{TENDER, amendment, start_client},
    *,
};
use bulkhead_client::Fate;
use bulkhead_primitives::{Party, Window};
use futures::future::join_all;

const PARTIES: u32 = 400;
/// Of each broker, in the whole rush.
const BROKER_SHEETS: [u32; 3] = [500, 250, 150];
const OTHERS_SHEETS: u32 = 3;
/// A worker then needs some seconds to make up for one that it has lost.
const SLOWER_BY: u32 = 38;
const RUSH_SECONDS: f64 = 4.0;
/// The rush ends so long before the close.
const LAST_SHEET: f64 = 0.5;

/// Gives how many of the party's sheets were refused.
async fn rush(clock: &Clock<'_>, party: Party) -> u32 {
    let client = start_client(clock, &clock.cluster.scenario.exchanges[0], party).await;
    client.prepare_now().await;
    let sheets = *BROKER_SHEETS
        .get(party.number as usize)
        .unwrap_or(&OTHERS_SHEETS);
    let mut tickets = Vec::new();
    for sheet in 0..sheets {
        let turn = f64::from(sheet) + f64::from(party.number) / f64::from(PARTIES);
        clock
            .at(RUSH_SECONDS * (turn / f64::from(sheets) - 1.0) - LAST_SHEET)
            .await;
        let submitting = client.submit(Window::first(0), amendment(sheet));
        tickets.extend(submitting.await.unwrap());
    }
    let mut refused = 0;
    for ticket in tickets {
        refused += u32::from(ticket.verdict().await.unwrap().fate != Fate::Saved);
    }
    refused
}

/// Two operators lie, and every node is paused for this span.
fn assert_no_sheet_is_lost_to(stall: Range<f64>) {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 1,
        members: PARTIES,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(TENDER, |interface| workload.generate(interface))
        .unwrap();
    scenario.exchange_mut().period = PERIOD;
    scenario.cheats = [0, 4].map(|it| (OperatorId(it), vec![Cheat::Lie])).into();
    let mut refused = Vec::new();
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-15.0).await;
        // The bidders would end the run before the script has.
        let bidder = cluster.machine(&cluster.members().pop().unwrap());
        let faults = async {
            clock.at(-7.0).await;
            bidder.pause();
            cluster.world.set_distances(|from, to| {
                let is_local = from.split(':').next() == to.split(':').next();
                Duration::from_millis(if is_local { 0 } else { 30 })
            });
            for worker in cluster.nodes().filter(|node| node.worker.is_some()) {
                cluster.machine(&Member::Node(worker)).slow_down(SLOWER_BY);
            }
            pause(&clock, 0..7, stall).await;
        };
        let parties = cluster.scenario.exchanges[0].keys.keys();
        (refused, ()) = tokio::join!(join_all(parties.map(|it| rush(&clock, *it))), faults);
        bidder.resume();
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(moves(&staged), []);
    let (brokers, others) = refused.split_at(BROKER_SHEETS.len());
    let others: u32 = others.iter().sum();
    assert_eq!(
        (brokers, others),
        (&[0; 3][..], 0),
        "timely sheets were refused"
    );
}

#[test]
fn a_stall_of_half_a_second_in_the_rush_costs_no_sheet() {
    assert_no_sheet_is_lost_to(-2.5..-2.0);
}

#[test]
fn nor_does_one_of_a_second() {
    assert_no_sheet_is_lost_to(-3.5..-2.5);
}
