//! Parties post loads with one run, and rounds go on with no administrator. `resting` has those with more.
//!
//! Every staged run checks that each load in an agreed set is listed exactly once as it was
//! posted, that its poster is told its end, that the results are the central program's, and that the
//! record passes the audit.

use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::{Cheat, bidders::Trick},
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, LANE, Member, Scenario, Staged, stage},
};
use bulkhead_primitives::{OperatorId, Party, Time, codec};
use bulkhead_protocol::{
    feed::{Feed, Report},
    ledger::Entry,
    load::LoadsVote,
};
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const POSTED_TOTAL: &str = include_str!("../src/simulate/posted_total.bh");
const ROUNDS: u64 = 4;

/// The administrators list round 0, and have no part in any later one.
fn market(source: &str, shards: u16) -> Scenario {
    let plan = Arbitrary {
        rounds: ROUNDS,
        auctions: 3,
        members: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(source, |interface| plan.generate(interface))
        .unwrap();
    let exchange = scenario.exchange_mut();
    exchange.program.shards = shards;
    exchange.is_posted_to = true;
    exchange.list_only_the_first_round();
    scenario
}

/// Every round after the first had posted auctions, and took bids in them.
fn assert_traded(staged: &Staged) {
    let (record, _) = &staged.audits[0];
    for round in 1..ROUNDS {
        let shards = record.shards.iter();
        let sheets = shards
            .filter(|shard| shard.shard().window.round == round)
            .flat_map(|shard| &shard.sheets);
        let bids: usize = sheets.map(|sheet| sheet.header.bids.len()).sum();
        assert!(bids > 0, "round {round} had no bids");
    }
}

/// What the workers have done about the postings of round 0.
#[derive(Default)]
struct Seen {
    has_voted: bool,
    has_sent_a_page: bool,
    /// While this is set, no vote and no page reaches a control node.
    is_held_up: bool,
    listed_at: Option<Time>,
    /// When the log took each round's first seal.
    sealed_at: BTreeMap<u64, Time>,
}

struct Watch(Arc<Mutex<Seen>>);

impl Meddler for Watch {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let mut seen = self.0.lock();
        let now = insider.host.wall_clock();
        match &message {
            Message::Report(Report::Submit(Entry::LoadsVote(_))) => seen.has_voted = true,
            Message::Report(Report::Submit(Entry::LoadsPage(_))) => seen.has_sent_a_page = true,
            Message::Feed(_, Feed::Entry(Entry::LoadsPage(_))) => {
                seen.listed_at.get_or_insert(now);
                return vec![message];
            }
            Message::Feed(_, Feed::Entry(Entry::Seal(held))) => {
                let round = held.seal.statement.shard.window.round;
                seen.sealed_at.entry(round).or_insert(now);
                return vec![message];
            }
            _ => return vec![message],
        }
        if seen.is_held_up {
            Vec::new()
        } else {
            vec![message]
        }
    }
}

fn watched(mut scenario: Scenario, is_held_up: bool) -> (Scenario, Arc<Mutex<Seen>>) {
    let seen = Arc::new(Mutex::new(Seen {
        is_held_up,
        ..Seen::default()
    }));
    let shared = seen.clone();
    let watch = move || Box::new(Watch(shared.clone())) as Box<dyn Meddler>;
    scenario.meddlers.push(Box::new(watch));
    (scenario, seen)
}

async fn until(cluster: &Cluster, holds: impl Fn() -> bool) {
    while !holds() {
        cluster.world.sleep(Duration::from_millis(1)).await;
    }
}

fn restart_all(cluster: &Cluster) {
    for node in cluster.nodes() {
        cluster.boot(&Member::Node(node));
    }
}

#[test]
fn rounds_go_on_with_no_administrator() {
    // Not every run draws a withdrawal.
    let withdrawn = [0, 1].map(trade_with_no_administrator);
    assert!(withdrawn.contains(&true));
}

/// Gives whether any posting was withdrawn.
fn trade_with_no_administrator(seed: u64) -> bool {
    let staged = stage(seed, market(LANE, 3), async |_| {}).unwrap();
    assert_traded(&staged);
    assert_eq!(staged.took("sheet-refused"), 0);
    let withdrawn = staged.took("load-cancelled");
    assert_eq!(withdrawn, staged.took("post-cancelled-in-its-window"));
    let log = staged.audits[0].0.log.iter();
    let entries = log.flat_map(|next| next.entries());
    let motions: BTreeSet<_> = entries
        .filter_map(|bytes| match codec::decode(bytes) {
            Ok(Entry::Motion(approved)) => Some(approved.motion.id()),
            _ => None,
        })
        .collect();
    // They deploy, admit, list round 0, name an auditor and set the schedule.
    assert_eq!(motions.len(), 5);
    withdrawn > 0
}

#[test]
fn state_follows_its_key_from_poster_to_poster_and_a_clash_has_one_winner() {
    let staged = stage(0, market(POSTED_TOTAL, 2), async |_| {}).unwrap();
    assert_traded(&staged);
    assert!(staged.took("load-expired(some(keytaken))") > 0);
}

#[test]
fn postings_survive_a_power_cut_at_each_step() {
    let steps: [fn(&Seen) -> bool; 4] = [
        |seen| !seen.sealed_at.is_empty(),
        |seen| seen.has_voted,
        |seen| seen.has_sent_a_page,
        |seen| seen.listed_at.is_some(),
    ];
    for (seed, has_come) in (0..).zip(steps) {
        let (scenario, seen) = watched(market(LANE, 2), false);
        let staged = stage(seed, scenario, async |cluster| {
            until(cluster, || has_come(&seen.lock())).await;
            restart_all(cluster);
        });
        let staged = staged.unwrap();
        assert!(staged.took("shard-restarted") >= 14);
        assert_traded(&staged);
    }
}

/// Every worker has stored the record and dropped its book before a vote gets through. Then all
/// restart, two of them on empty disks.
#[test]
fn postings_are_listed_from_stored_records_and_bidders_then_get_their_least_time() {
    let (scenario, seen) = watched(market(LANE, 1), true);
    let period = scenario.exchanges[0].period;
    let staged = stage(0, scenario, async |cluster| {
        until(cluster, || seen.lock().has_voted).await;
        cluster.world.sleep(2 * period).await;
        for node in cluster.nodes() {
            if node.operator.0 < 2 && node.worker.is_some() {
                cluster.machine(&Member::Node(node)).wipe();
            }
        }
        restart_all(cluster);
        seen.lock().is_held_up = false;
    });
    assert_traded(&staged.unwrap());
    let seen = seen.lock();
    assert!(seen.sealed_at[&1].since(seen.listed_at.unwrap()) >= period / 2);
}

/// Nothing restarts here, so only the wait for the listing can move the close.
#[test]
fn a_rounds_time_to_bid_counts_from_when_its_postings_are_listed() {
    let (scenario, seen) = watched(market(LANE, 1), true);
    let period = scenario.exchanges[0].period;
    let staged = stage(0, scenario, async |cluster| {
        until(cluster, || seen.lock().has_voted).await;
        cluster.world.sleep(period * 4 / 5).await;
        seen.lock().is_held_up = false;
    });
    assert_traded(&staged.unwrap());
    let seen = seen.lock();
    assert!(seen.sealed_at[&1].since(seen.listed_at.unwrap()) >= period / 2);
}

/// Loses one kind of entry for [`STALL`] from the first, and notes those of operator 0.
struct StalledLog {
    loses: fn(&Entry) -> bool,
    lost: Arc<Mutex<Vec<Entry>>>,
    first_seen: Option<Time>,
}

const STALL: Duration = Duration::from_secs(40);

impl Meddler for StalledLog {
    fn outgoing(&mut self, insider: &mut Insider, _: &TappedLink, it: Message) -> Vec<Message> {
        let now = insider.host.wall_clock();
        if let Message::Report(Report::Submit(entry)) = &it
            && (self.loses)(entry)
            && now.since(*self.first_seen.get_or_insert(now)) < STALL
        {
            if insider.me == OperatorId(0) {
                self.lost.lock().push(entry.clone());
            }
            return Vec::new();
        }
        vec![it]
    }
}

/// Also gives what operator 0 submitted during the stall.
fn with_a_stalled_log(mut scenario: Scenario, loses: fn(&Entry) -> bool) -> (Staged, Vec<Entry>) {
    let lost = Arc::<Mutex<Vec<Entry>>>::default();
    let shared = lost.clone();
    scenario.meddlers.push(Box::new(move || {
        Box::new(StalledLog {
            loses,
            lost: shared.clone(),
            first_seen: None,
        })
    }));
    let staged = stage(0, scenario, async |_| {}).unwrap();
    let lost = lost.lock().clone();
    (staged, lost)
}

fn is_page(entry: &Entry) -> bool {
    matches!(entry, Entry::LoadsPage(_))
}

/// Each copy that a worker submits takes the line of a log that is slow already.
#[test]
fn votes_and_pages_are_repeated_ever_more_seldom_while_the_log_takes_none() {
    let is_vote = |entry: &Entry| matches!(entry, Entry::LoadsVote(_));
    for loses in [is_vote, is_page] {
        let (staged, lost) = with_a_stalled_log(market(LANE, 1), loses);
        assert_traded(&staged);
        let copies = lost.len();
        assert!((2..=10).contains(&copies), "{copies} copies in {STALL:?}");
    }
}

/// Two of its postings fill a page.
const BULKY: &str = "
committee 7 tolerating 2;
family Shipper;

program bulky(shipper: Shipper, manifest: [[u64; 1000]; 4]) posted by shipper {
    input weight: u8? from shipper {read: all, trust: shipper};
    output shown to all = (endorse weight to {trust: all}).or(0);
}";

/// The link to the control node also carries seals and results, and drops them once it is full.
#[test]
fn a_long_list_of_postings_goes_to_the_log_a_few_pages_at_a_time() {
    let plan = Arbitrary {
        rounds: 2,
        auctions: 2,
        members: 30,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(BULKY, |interface| plan.generate(interface))
        .unwrap();
    let exchange = scenario.exchange_mut();
    exchange.is_posted_to = true;
    exchange.quota.postings = 5;
    let (staged, lost) = with_a_stalled_log(scenario, is_page);

    let number = |entry| match entry {
        Entry::LoadsPage(page) => Some(page.number),
        _ => None,
    };
    assert_eq!(lost.into_iter().filter_map(number).max(), Some(7));
    let log = staged.audits[0].0.log.iter();
    let entries = log.flat_map(|next| next.entries());
    let logged = entries.filter_map(|bytes| number(codec::decode(bytes).ok()?));
    assert!(logged.max() > Some(8));
}

fn with_false_listers(count: u8) -> Scenario {
    let mut scenario = market(LANE, 2);
    let cheater = |operator| (OperatorId(operator), vec![Cheat::FalseListing]);
    scenario.cheats = (0..count).map(cheater).collect();
    scenario
}

/// The first three votes that agree count, so the cheaters must be the quickest.
fn give_a_head_start(cluster: &Cluster, cheaters: u8) {
    let is_honest =
        move |name: &str| (cheaters..7).any(|it| name.starts_with(&format!("operator-{it}")));
    cluster.world.set_distances(move |from, to| {
        let is_far = is_honest(from) || is_honest(to);
        Duration::from_millis(if is_far { 10 } else { 0 })
    });
}

#[test]
fn two_operators_and_a_poster_that_cheat_change_no_listing() {
    let mut scenario = with_false_listers(2);
    let shipper = Party { role: 1, number: 1 };
    scenario.rogues.insert((0, shipper), Trick::FourReceipts);
    let staged = stage(0, scenario, async |cluster| give_a_head_start(cluster, 2)).unwrap();
    assert_traded(&staged);
    assert!(staged.took("cheated: voted for a false report") >= 2);
    assert!(staged.took("cheated: sent false loads") > 0);
    assert!(staged.took("load-refused(equivocated)") > 0);
}

/// The control: one cheater more than the cluster can bear does drop postings, and the simulator
/// sees it.
#[test]
fn three_cheaters_could_drop_a_posting() {
    let staged = stage(0, with_false_listers(3), async |cluster| {
        give_a_head_start(cluster, 3);
    });
    let error = staged.err().unwrap();
    assert!(format!("{error:#}").contains("should list"), "{error:#}");
}

/// The control for loads that last: three cheaters hide an award, and the load runs on.
#[test]
fn three_cheaters_could_hide_an_award() {
    let mut scenario = crate::resting::lasting_market(LANE, 1);
    scenario.meddlers.push(Box::new(|| Box::new(HideAwards)));
    let error = stage(0, scenario, async |_| {});
    let error = format!("{:#}", error.err().unwrap());
    // Which the checker meets first depends on whether the load finds a second winner.
    let harms = ["and its award is", "was awarded twice"];
    assert!(harms.iter().any(|it| error.contains(it)), "{error}");
}

/// From round 1 on, three operators vote that nothing has happened, and no other vote is heard.
struct HideAwards;

impl Meddler for HideAwards {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Report(Report::Submit(Entry::LoadsVote(vote))) = &message else {
            return vec![message];
        };
        let shard = vote.statement.shard;
        if shard.window.round == 0 {
            return vec![message];
        }
        let lie = insider
            .sign(LoadsVote::on(shard, &[]))
            .filter(|_| insider.me.0 < 3);
        Vec::from_iter(lie.map(|it| Message::Report(Report::Submit(Entry::LoadsVote(it)))))
    }
}

#[test]
fn the_audit_finds_a_listing_that_the_sheets_do_not_bear_out() {
    let scenario = market(LANE, 1);
    let engine = scenario.exchanges[0].engine.clone();
    let (mut record, _) = stage(0, scenario, async |_| {}).unwrap().audits.remove(0);
    record.check_loads(&engine).unwrap();
    let sheets = record.shards[0].sheets.iter_mut();
    for row in sheets.flat_map(|sheet| &mut sheet.header.loads) {
        if let Some(offer) = &mut row.offer {
            offer.parameters[1] ^= 1;
        }
    }
    assert!(record.check_loads(&engine).is_err());
}

/// Most postings come with terms, and each operator has a worker for each shard.
fn market_with_terms(source: &str, shards: u16) -> Scenario {
    let mut scenario = market(source, shards);
    scenario.exchange_mut().has_terms = true;
    scenario.exchange_mut().is_sure_to_cancel = true;
    scenario.workers = shards;
    scenario
}

fn assert_terms_were_sorted_out(staged: &Staged) {
    assert!(staged.took("terms-became-a-bid") > 0);
    assert!(staged.took("load-cancelled") > 0);
}

/// `posted_total` releases a sum, so every bit of the terms that count shows in a result.
#[test]
fn terms_follow_their_posting_to_its_shard_and_across_a_renewal_of_the_seeds() {
    let mut scenario = market_with_terms(POSTED_TOTAL, 3);
    scenario.policy.epoch_s = 1;
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert_terms_were_sorted_out(&staged);
    let ledger = staged.audits[0].0.ledger().unwrap();
    let deployment = &ledger.deployments()[0];
    assert_ne!(deployment.epoch_of(1), deployment.epoch_of(ROUNDS - 1));
}

#[test]
fn terms_survive_a_power_cut_and_reach_operators_that_have_lost_the_posters_worker() {
    let (scenario, seen) = watched(market_with_terms(POSTED_TOTAL, 2), false);
    let period = scenario.exchanges[0].period;
    let staged = stage(0, scenario, async |cluster| {
        until(cluster, || seen.lock().has_voted).await;
        restart_all(cluster);
        // Only three operators are whole then, so no result comes without the others' rescues.
        until(cluster, || seen.lock().sealed_at.contains_key(&1)).await;
        let is_lost = |node: &Node| {
            node.operator.0 < 4 && node.worker == Some(u16::from(node.operator.0 % 2))
        };
        let lost: Vec<_> = cluster.nodes().filter(is_lost).map(Member::Node).collect();
        for member in &lost {
            cluster.machine(member).kill();
        }
        cluster.world.sleep(period).await;
        for member in &lost {
            cluster.boot(member);
        }
    });
    let staged = staged.unwrap();
    assert_terms_were_sorted_out(&staged);
    assert!(staged.took("fragments-rescued") > 0);
}
