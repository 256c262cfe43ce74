//! Parties that send each operator other sheets cannot take a round past its budget.
//!
//! Every staged run also checks that no saved sheet is lost, that the results are the central
//! program's, that only cheaters are named, and that the record passes the audit.

use bulkhead_client::{Client, Config, Error, Fate, Order, Post};
use bulkhead_lab::{
    cheaters::bidders::Trick,
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, LANE, Scenario, stage},
};
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::{feed::Report, limits::Quota};
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

const POSTED_GROUPS: &str = include_str!("../src/simulate/posted_groups.bh");
const MEMBERS: u32 = 4;
const QUOTA: Quota = Quota {
    bids: 60,
    sheets: 100,
    slots: 256,
    postings: 5,
    borrows: false,
    is_default: false,
};

fn carrier(number: u32) -> Party {
    Party { role: 0, number }
}

fn shipper(number: u32) -> Party {
    Party { role: 1, number }
}

fn market(rounds: u64) -> Scenario {
    market_of(POSTED_GROUPS, rounds)
}

fn market_of(source: &str, rounds: u64) -> Scenario {
    let plan = Arbitrary {
        rounds,
        auctions: 3,
        members: MEMBERS,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(source, |interface| plan.generate(interface))
        .unwrap();
    let exchange = scenario.exchange_mut();
    exchange.program.shards = 2;
    exchange.quota = QUOTA;
    exchange.program.capacity.auctions = 3 + u64::from(MEMBERS) * QUOTA.postings;
    scenario
}

/// Notes the most bids that any worker has computed on in one window.
struct MostBids {
    most: Arc<Mutex<u64>>,
    /// The same, for the first window alone.
    most_at_first: Arc<Mutex<u64>>,
    /// By this worker, at its last report.
    cleared: u64,
}

impl Meddler for MostBids {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Report(Report::Alive(counters)) = &message {
            let mut most = self.most.lock();
            *most = (counters.bids_cleared - self.cleared).max(*most);
            if self.cleared == 0 {
                let mut most = self.most_at_first.lock();
                *most = counters.bids_cleared.max(*most);
            }
            self.cleared = counters.bids_cleared;
        }
        vec![message]
    }
}

#[test]
fn a_round_stays_within_two_quotas_of_each_party() {
    let mut scenario = market(3);
    scenario.exchange_mut().is_posted_to = true;
    let mut cheaters = BTreeSet::new();
    for number in 1..MEMBERS {
        cheaters.extend([carrier(number), shipper(number)]);
    }
    for party in &cheaters {
        scenario.rogues.insert((0, *party), Trick::Overdraw);
    }
    let most_bids = Arc::new(Mutex::new(0));
    let first_bids = Arc::new(Mutex::new(0));
    let shared = (most_bids.clone(), first_bids.clone());
    scenario.meddlers.push(Box::new(move || {
        Box::new(MostBids {
            most: shared.0.clone(),
            most_at_first: shared.1.clone(),
            cleared: 0,
        })
    }));
    let staged = stage(0, scenario, async |_| {}).unwrap();

    let (record, _) = &staged.audits[0];
    // The groups are in both shards, and neither sees all of a party's bids.
    let windows = record.shards.chunks(2);
    assert!(
        windows
            .clone()
            .next()
            .unwrap()
            .iter()
            .all(|it| !it.results.is_empty())
    );
    let clearings = Vec::from_iter(windows.map(|it| [&it[0].results[..], &it[1].results].concat()));
    let most_auctions = clearings.iter().map(Vec::len).max().unwrap() as u64;
    let most_bids = *most_bids.lock();
    // A shipper has only one bid in each auction.
    let bids_max = 2 * u64::from(MEMBERS) * QUOTA.bids + most_auctions;
    let auctions_max = 3 + 2 * u64::from(MEMBERS) * QUOTA.postings;
    assert!(
        most_bids <= bids_max && most_auctions <= auctions_max,
        "{most_bids} bids in {most_auctions} auctions"
    );

    // The cheaters' 7/3 quotas would fit those bounds, in the room that the honest parties leave.
    // So where they overdraw, one honest carrier and one honest shipper must account for all.
    let first_bids = *first_bids.lock();
    let first_max = QUOTA.bids + clearings[0].len() as u64;
    let next_auctions = clearings[1].len() as u64;
    assert!(
        (1..=first_max).contains(&first_bids) && next_auctions <= 3 + QUOTA.postings,
        "{first_bids} bids in round 0, and {next_auctions} auctions in round 1"
    );

    // In round 1 they send exactly two quotas, which an honest party can do too.
    assert!(most_bids > 5 * QUOTA.bids && most_auctions > 6 * QUOTA.postings);
    let blamed_in = |round: usize| {
        let results = clearings[round].iter();
        BTreeSet::from_iter(results.flat_map(|result| result.blamed.clone()))
    };
    assert!(blamed_in(0).contains(&carrier(1)) && blamed_in(0).is_subset(&cheaters));
    assert_eq!(blamed_in(1), BTreeSet::new());
}

#[test]
fn a_listing_stays_within_two_quotas_of_each_poster_without_groups_too() {
    let mut scenario = market_of(LANE, 3);
    scenario.exchange_mut().is_posted_to = true;
    let cheaters = (1..MEMBERS).map(shipper);
    for party in cheaters.clone() {
        scenario.rogues.insert((0, party), Trick::Overdraw);
    }
    let staged = stage(0, scenario, async |_| {}).unwrap();

    let ledger = staged.audits[0].0.ledger().unwrap();
    let deployment = &ledger.deployments()[0];
    for party in cheaters {
        let listed = |round| {
            let runs = deployment.loads_of(round).unwrap().runs.iter();
            runs.filter(|run| run.poster == party).count() as u64
        };
        // For round 1 each operator has had a whole quota, and for round 2 there are two in all.
        assert!(staged.took("poster-overdrawn") > 0);
        assert_eq!([1, 2].map(listed), [0, 2 * QUOTA.postings]);
    }
}

/// A client of this party on an empty disk. The promises are checked for its sheets too.
async fn with_an_empty_disk(cluster: &Cluster, party: Party) -> Client {
    let exchange = &cluster.scenario.exchanges[0];
    while cluster.bidders.lock().is_empty() {
        cluster.world.sleep(Duration::from_millis(10)).await;
    }
    let history = cluster.history.clone();
    let committee = cluster.scenario.committee;
    let name = exchange.program.name.clone();
    let config = Config {
        engine: Some(exchange.engine.clone()),
        observer: Some(Arc::new(move |_, event| history.observe(event, committee))),
        ..Config::new(
            cluster.contacts.clone(),
            name,
            exchange.keys[&party].clone(),
        )
    };
    let machine = cluster.world.machine("forgetful");
    machine.wipe();
    Client::start(machine.boot(), config).await.unwrap()
}

async fn bid(client: &Client, slots: std::ops::Range<u8>) -> Result<(), Error> {
    let order = |slot| Order {
        auction: 0,
        input: 1,
        slot,
        version: Some(1),
        value: Some("7".parse().unwrap()),
    };
    let orders = slots.map(order).collect();
    for ticket in client.submit(Window::first(0), orders).await? {
        assert_eq!(ticket.verdict().await?.fate, Fate::Saved);
    }
    Ok(())
}

async fn post(client: &Client, references: std::ops::Range<u64>) -> Result<(), Error> {
    let post = |reference| Post {
        version: Some(1),
        ..Post::new(reference, vec![client.party().to_word(), 0])
    };
    let posts = references.map(post).collect();
    for ticket in client.post(posts, Default::default()).await?.tickets {
        assert_eq!(ticket.verdict().await?.fate, Fate::Saved);
    }
    Ok(())
}

/// Operators would refuse the excess, but a cheater among them could put it into its book.
#[test]
fn a_client_signs_nothing_beyond_its_quota_even_after_a_lost_disk() {
    let mut scenario = market(1);
    let exchange = scenario.exchange_mut();
    exchange.period = Duration::from_secs(8);
    exchange.workload.rows.retain(|row| row.party != carrier(1));
    let mut has_ended = false;
    let script = async |cluster: &Cluster| {
        let is_unsigned = |outcome| matches!(outcome, Err(Error::Orders(_)));
        let client = with_an_empty_disk(cluster, carrier(1)).await;
        assert!(is_unsigned(bid(&client, 0..61).await));
        bid(&client, 0..40).await.unwrap();
        drop(client);
        let client = with_an_empty_disk(cluster, carrier(1)).await;
        assert!(is_unsigned(bid(&client, 40..61).await));
        bid(&client, 40..60).await.unwrap();
        // To send the same again signs nothing new.
        bid(&client, 40..60).await.unwrap();

        let client = with_an_empty_disk(cluster, shipper(1)).await;
        post(&client, 0..3).await.unwrap();
        drop(client);
        let client = with_an_empty_disk(cluster, shipper(1)).await;
        assert!(is_unsigned(post(&client, 3..6).await));
        post(&client, 3..5).await.unwrap();
        has_ended = true;
    };
    stage(0, scenario, script).unwrap();
    assert!(has_ended);
}
