//! A revoked party's sheets reach other shards and the next round's listing by one and the same cut.
//!
//! Every staged run compares the results and the listing with those of the agreed sheets, and its
//! audit repeats the shuffle.

use super::{
    CHEATERS,
    revoked::{LAGGARD, SightEverything},
};
use bulkhead_audit::fetch_ledger;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Member, Scenario, Staged, stage},
};
use bulkhead_primitives::{OperatorId, Party, Time, codec};
use bulkhead_protocol::{feed::Report, ledger::Entry, motion::Change, sheet::Sheet};
use bulkhead_simulator::Machine;
use bulkhead_worker::wire::Streamed;
use bulkhead_workload::Arbitrary;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

const SHARDS: u16 = 2;
const CARRIER: Party = Party { role: 0, number: 0 };
pub const SHIPPER: Party = Party { role: 1, number: 1 };

/// Each operator has a worker for each shard. All sheets are made 30 s before their close.
pub fn market(rounds: u64) -> Scenario {
    let workload = Arbitrary {
        rounds,
        auctions: 6,
        members: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.workers = SHARDS;
    let exchange = scenario.exchange_mut();
    exchange.program.shards = SHARDS;
    exchange.period = Duration::from_secs(60);
    exchange.is_posted_to = rounds > 1;
    scenario
}

async fn first_close(cluster: &Cluster) -> Time {
    let closes = cluster.admin.agreed(|it| it.deployments.first()?.closes);
    Time {
        unix_micros: closes.await,
    }
}

async fn revoke(cluster: &Cluster, party: Party) {
    let revocation = Change::Revoke {
        deployment: 0,
        party,
    };
    cluster.admin.change(revocation).await.unwrap();
}

fn workers_of(cluster: &Cluster, operator: OperatorId) -> Vec<Machine> {
    let workers = cluster.nodes_of(operator).filter(|it| it.worker.is_some());
    let machine = |node| cluster.machine(&Member::Node(node));
    workers.map(machine).collect()
}

/// Two cheaters and a laggard put the party's sheets of round 0 into a sealed book, although it
/// signs them after its revocation.
pub fn strike(mut scenario: Scenario, party: Party) -> Staged {
    scenario.cheats = CHEATERS.map(|cheater| (cheater, Vec::new())).into();
    scenario
        .meddlers
        .push(Box::new(|| Box::new(SightEverything)));
    let script = async |cluster: &Cluster| {
        let host = cluster.world.host();
        let close = first_close(cluster).await;
        let until_left =
            |seconds| host.sleep_until_wall_clock(close - Duration::from_secs(seconds));
        let control = cluster.machine(&Member::Node(Node {
            operator: LAGGARD,
            worker: None,
        }));

        until_left(45).await;
        for worker in workers_of(cluster, LAGGARD) {
            cluster.world.cut(&control, &worker);
        }
        revoke(cluster, party).await;
        until_left(35).await;
        let ledger = fetch_ledger(&cluster.admin).await.unwrap();
        assert!(ledger.is_party_sealed(0, party));
        until_left(25).await;
        for worker in workers_of(cluster, LAGGARD) {
            cluster.world.mend(&control, &worker);
        }

        // So the laggard's seal is among the five.
        until_left(1).await;
        let away = [4, 5].map(|operator| workers_of(cluster, OperatorId(operator)));
        away.iter().flatten().for_each(Machine::pause);
        host.sleep(Duration::from_secs(5)).await;
        away.iter().flatten().for_each(Machine::resume);
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(staged.took("results-differ") + staged.took("accuse"), 0);
    staged
}

fn struck_sheets(staged: &Staged) -> impl Iterator<Item = &Sheet> {
    let records = staged.audits[0].0.shards.iter();
    records.flat_map(|record| &record.struck_sheets)
}

fn assert_no_struck_bid_counts(staged: &Staged) {
    let records = &staged.audits[0].0.shards;
    let program = staged.audits[0].0.ledger().unwrap().deployments()[0]
        .program
        .clone();
    let intake = program.first_sharding().intake_shard(CARRIER).index();
    let mut bids = struck_sheets(staged).flat_map(|sheet| &sheet.header.bids);
    assert!(
        bids.any(|bid| program
            .first_sharding()
            .clearing_shard(bid.auction)
            .unwrap()
            .index()
            != intake),
        "no struck bid had to cross to another shard"
    );
    for record in records {
        let mut bidders = record.participation.0.iter();
        assert!(bidders.len() > 0);
        assert!(bidders.all(|(party, _)| *party != CARRIER));
    }
}

#[test]
fn a_struck_sheet_counts_in_no_stream() {
    assert_no_struck_bid_counts(&strike(market(1), CARRIER));
}

struct LoseManifests;

impl Meddler for LoseManifests {
    fn outgoing(&mut self, _: &mut Insider, line: &TappedLink, message: Message) -> Vec<Message> {
        if let (Peer::Own, Message::Other(frame)) = (&line.peer, &message)
            && let Ok(Streamed::Manifest(_)) = codec::decode(frame)
        {
            return Vec::new();
        }
        vec![message]
    }
}

#[test]
fn a_struck_sheet_counts_in_no_rescue() {
    let mut scenario = market(1);
    scenario.meddlers.push(Box::new(|| Box::new(LoseManifests)));
    let staged = strike(scenario, CARRIER);
    assert!(staged.took("fragments-rescued") >= 5 * u64::from(SHARDS));
    assert_no_struck_bid_counts(&staged);
}

/// How many of the shipper's loads round 1 lists, and how many have ended there without a run.
fn fates(staged: &Staged, shipper: Party) -> (usize, usize) {
    let ledger = staged.audits[0].0.ledger().unwrap();
    let loads = ledger.deployments()[0].loads_of(1).unwrap();
    assert!(!loads.runs.is_empty());
    let listed = loads.runs.iter().filter(|run| run.poster == shipper);
    let ended = loads.ended().filter(|end| end.load.poster == shipper);
    (listed.count(), ended.count())
}

#[test]
fn a_struck_posting_is_not_listed() {
    let staged = strike(market(2), SHIPPER);
    assert!(struck_sheets(&staged).any(|sheet| !sheet.header.loads.is_empty()));
    assert_eq!(fates(&staged, SHIPPER), (0, 0));
}

/// Passes no vote on postings until the flag is set.
struct HoldVotes(Arc<AtomicBool>);

impl Meddler for HoldVotes {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        let is_vote = matches!(
            message,
            Message::Report(Report::Submit(Entry::LoadsVote(_)))
        );
        if is_vote && !self.0.load(Ordering::Relaxed) {
            return Vec::new();
        }
        vec![message]
    }
}

/// One whose last row of round 0 posts a load. The rows are drawn at random, and some only cancel.
fn a_poster(cluster: &Cluster) -> Party {
    let facts = cluster.history.facts();
    let headers = facts.sheets.values().map(|it| &it.sheet.header);
    let of_round = headers.filter(|it| it.shard.window.round == 0);
    let mut rows =
        Vec::from_iter(of_round.flat_map(|it| it.loads.iter().map(|row| (it.party, row))));
    rows.sort_by_key(|(party, row)| (*party, std::cmp::Reverse(row.version)));
    rows.dedup_by_key(|(party, _)| *party);
    let posting = rows.iter().find(|(_, row)| row.offer.is_some());
    posting.expect("no shipper has drawn a load").0
}

#[test]
fn a_saved_posting_is_listed_although_its_poster_is_revoked_before_the_listing() {
    // Before the close of the round that it was sent in, and after it.
    for seconds_after_posting in [15, 35] {
        let mut scenario = market(2);
        let may_list = Arc::<AtomicBool>::default();
        let shared = may_list.clone();
        scenario
            .meddlers
            .push(Box::new(move || Box::new(HoldVotes(shared.clone()))));
        let mut poster = SHIPPER;
        let script = async |cluster: &Cluster| {
            let posted_at = first_close(cluster).await - Duration::from_secs(30);
            let revoked_at = posted_at + Duration::from_secs(seconds_after_posting);
            let host = cluster.world.host();
            host.sleep_until_wall_clock(revoked_at).await;
            poster = a_poster(cluster);
            revoke(cluster, poster).await;
            may_list.store(true, Ordering::Relaxed);
        };
        let staged = stage(0, scenario, script).unwrap();
        let (listed, _) = fates(&staged, poster);
        assert!(listed > 0);
    }
}
