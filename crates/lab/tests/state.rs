//! Persistent state follows its key from shard to shard, through faults and past cheaters.
//!
//! A staged simulation compares every result with the central program's, and audits that each key
//! is in exactly one shard of each window.

use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Fault, Member, Scenario, stage},
};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Digest, OperatorId, Party, codec};
use bulkhead_protocol::{record::Carry, resting::HandOver, results::Publication};
use bulkhead_worker::wire::Greeting;
use bulkhead_workload::{Listing, Row, Workload};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// `visits` is kept in plaintext, and `balance` under a pad.
const ACCOUNTS: &str = "
committee 7 tolerating 2;
party Payer;

program accounts(account: u8) {
    state per account;
    state visits: u8 = 0;
    state balance: u64 {read: nobody, trust: all} = 0;
    input deposit: u64? from Payer {read: Payer, trust: Payer};
    visits += 1;
    balance += (endorse deposit to {trust: all}).or(0);
    output visits to all;
    output shown to all = declassify balance to {read: all};
}";

/// The accounts that each round lists. Every one changes its shard, and most stay away for a while.
const CHURN: &[&[u64]] = &[
    &[1, 2, 3, 4, 5],
    &[5, 1, 6],
    &[],
    &[2, 7, 6, 1],
    &[3, 4, 7, 5, 6, 2, 1],
];

/// Three shards. Each auction gets the deposit that `deposit` gives for its account.
fn scenario(rounds: &[&[u64]], deposit: fn(u64) -> u64) -> Scenario {
    scenario_of(ACCOUNTS, rounds, deposit)
}

fn scenario_of(source: &str, rounds: &[&[u64]], deposit: fn(u64) -> u64) -> Scenario {
    let workload = |interface: &Interface| {
        let mut auctions = Vec::new();
        let mut rows = Vec::new();
        for (round, accounts) in (0..).zip(rounds) {
            for (auction, &account) in (0..).zip(*accounts) {
                auctions.push(Listing {
                    round,
                    auction,
                    parameters: vec![account],
                });
                let party = Party { role: 0, number: 0 };
                let words = Some([deposit(account)].into());
                rows.push(Row {
                    round,
                    auction,
                    input: 0,
                    party,
                    slot: 0,
                    version: 1,
                    at_ms: 0,
                    words,
                });
            }
        }
        let rounds = rounds.len() as u64;
        Workload {
            interface: interface.clone(),
            members: vec![1],
            rounds,
            window_ms: vec![0],
            auctions,
            rows,
        }
    };
    let mut scenario = Scenario::calm().deploying(source, workload).unwrap();
    scenario.exchange_mut().program.shards = 3;
    scenario
}

fn distinct_deposit(account: u64) -> u64 {
    1 << (8 * account)
}

#[test]
fn state_follows_its_key_whatever_fails() {
    let seeds = std::env::var("SEEDS").map_or(3, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let mut scenario = scenario(CHURN, distinct_deposit);
        scenario.workers = 2;
        scenario.policy.epoch_s = 4;
        scenario.faults = Fault::ALL.into();
        let staged = stage(seed, scenario, async |_| {}).unwrap();
        assert!(staged.took("state-moved") > 0, "seed {seed}");
    }
}

async fn until(cluster: &Cluster, holds: impl Fn() -> bool) {
    while !holds() {
        cluster.world.sleep(Duration::from_millis(50)).await;
    }
}

#[test]
fn a_key_that_stays_away_outlives_its_seeds_and_every_disk() {
    let mut rounds: Vec<&[u64]> = vec![&[2]; 12];
    rounds[0] = &[1, 2];
    rounds[11] = &[2, 3, 1];
    let mut scenario = scenario(&rounds, distinct_deposit);
    scenario.policy.epoch_s = 4;
    scenario.policy.old_seeds_s = 1;
    let is_saved = |cluster: &Cluster, round| {
        let facts = cluster.history.facts();
        facts
            .fates
            .keys()
            .any(|id| facts.sheets[id].sheet.header.shard.window.round == round)
    };
    let mut is_done = false;
    let staged = stage(0, scenario, async |cluster| {
        for operator in 0..7 {
            until(cluster, || is_saved(cluster, u64::from(operator) + 2)).await;
            let worker = Member::Node(Node {
                operator: OperatorId(operator),
                worker: Some(0),
            });
            cluster.machine(&worker).wipe();
            cluster.boot(&worker);
        }
        until(cluster, || {
            cluster.world.paths().get("seeds-erased") >= Some(&7)
        })
        .await;
        is_done = !is_saved(cluster, 11);
    })
    .unwrap();
    assert!(
        is_done,
        "the disks were wiped and the seeds erased before the key came back"
    );
    assert!(staged.took("state-moved") > 0);
}

#[test]
fn equal_states_never_look_alike_across_keys_rounds_and_shards() {
    // Every balance stays zero, so each carry ends in its bare pad.
    let staged = stage(0, scenario(CHURN, |_| 0), async |_| {}).unwrap();
    let carries = staged.audits[0]
        .0
        .shards
        .iter()
        .flat_map(|record| &record.carry.0);
    let pads: Vec<_> = carries
        .map(|carry| *carry.last_chunk::<8>().unwrap())
        .collect();
    assert!(pads.len() >= 5 + 6 + 6 + 7 + 7);
    assert_eq!(pads.iter().collect::<BTreeSet<_>>().len(), pads.len());
}

/// No worker can read a carry from its own operator. Of the others, operator 0 answers with the
/// first carry that it ever sent for that shard, operator 1 leaves the entries out of each page,
/// operator 2 claims to have no pages, and operator 3 also alters the shard's result to fit that
/// claim.
#[derive(Default)]
struct CarryForger {
    /// By shard: the first publication that was sent, with the digests of its pages.
    first_openings: BTreeMap<u16, (Publication, HandOver)>,
    pages: BTreeMap<Digest, Vec<Bytes>>,
    /// For the digest of a true page, that of the old page which is sent in its place.
    substitutes: BTreeMap<Digest, Digest>,
}

impl CarryForger {
    fn old_opening(&mut self, publication: Publication, digests: HandOver) -> Bytes {
        let entry = self.first_openings.entry(publication.cleared.shard.index);
        let first = entry.or_insert((publication, digests.clone()));
        self.substitutes
            .extend(digests.carry.into_iter().zip(first.1.carry.iter().copied()));
        codec::encode(first)
    }

    fn old_page(&mut self, page: Vec<Bytes>) -> Bytes {
        let digest = Carry::page_digest(&page);
        self.pages.insert(digest, page.clone());
        let old = self
            .substitutes
            .get(&digest)
            .and_then(|old| self.pages.get(old));
        codec::encode(old.unwrap_or(&page))
    }
}

impl Meddler for CarryForger {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Other(frame) = &message else {
            return vec![message];
        };
        if line.peer == Peer::Own {
            let is_request = matches!(codec::decode(frame), Ok(Greeting::Carry(_)));
            return if is_request {
                Vec::new()
            } else {
                vec![message]
            };
        }
        let opening = codec::decode::<(Publication, HandOver)>(frame);
        let page = codec::decode::<Vec<Bytes>>(frame);
        let no_pages = HandOver::default();
        let forged = match (insider.me.0, opening, page) {
            (0, Ok((publication, digests)), _) => self.old_opening(publication, digests),
            (0, _, Ok(page)) => self.old_page(page),
            (1, _, Ok(_)) => codec::encode(&Vec::<Bytes>::new()),
            (2, Ok((publication, _)), _) => codec::encode(&(publication, no_pages)),
            (3, Ok((mut publication, _)), _) => {
                publication.cleared.carry = no_pages.digest();
                codec::encode(&(publication, no_pages))
            }
            _ => frame.clone(),
        };
        vec![Message::Other(forged)]
    }
}

#[test]
fn a_carry_that_is_old_or_incomplete_is_refused() {
    let mut scenario = scenario(CHURN, distinct_deposit);
    scenario
        .meddlers
        .push(Box::new(|| Box::new(CarryForger::default())));
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert!(staged.took("carry-refused") > 0 && staged.took("carry-from-peer") > 0);
    assert_eq!(staged.took("results-differ"), 0);
}

#[test]
fn operators_refuse_a_repeated_key_whatever_the_administrator_sends() {
    let mut answer = None;
    stage(
        0,
        scenario(&[&[1], &[1]], distinct_deposit),
        async |cluster| {
            until(cluster, || !cluster.history.facts().fates.is_empty()).await;
            answer = Some(cluster.admin.list(0, 50, 0, [vec![4], vec![4]]).await);
        },
    )
    .unwrap();
    let refusal = answer.unwrap().unwrap_err().to_string();
    assert!(refusal.contains("the same key"), "{refusal}");
}

#[test]
fn state_of_several_pages_moves_whole_past_forgers_and_a_renewal() {
    // Each copy of the balance is a variable of its own, so that a key's state takes over 4 KiB.
    let mut declarations = String::new();
    for copy in 0..512 {
        declarations += &format!("state copy_{copy}: u64 {{read: nobody, trust: all}} = 0;\n");
    }
    let mut shifts = String::new();
    for copy in 1..512 {
        shifts += &format!("copy_{} = copy_{copy};\n", copy - 1);
    }
    let source = ACCOUNTS
        .replace("input deposit", &format!("{declarations} input deposit"))
        .replace(
            "output visits",
            &format!("{shifts} copy_511 = balance; output visits"),
        )
        .replace(
            "declassify balance",
            "declassify (balance ^ copy_0 ^ copy_510)",
        );
    let accounts: Vec<u64> = (0..210).collect();
    let mut scenario = scenario_of(
        &source,
        &[&accounts, &accounts[1..], &accounts[2..]],
        |account| account + 1,
    );
    scenario.policy.epoch_s = 4;
    scenario
        .meddlers
        .push(Box::new(|| Box::new(CarryForger::default())));

    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert!(
        staged.audits[0]
            .0
            .shards
            .iter()
            .all(|record| record.carry.pages().len() > 1)
    );
    assert!(staged.took("state-moved") > 0 && staged.took("carry-refused") > 0);
}

/// Kills shard 0's worker at every operator as soon as the bidder has read `round`, which is before
/// the record is on any disk, and starts them again after `outage`. Shard 1 stores its record
/// meanwhile. Nobody cheats.
fn restart_one_shard_just_after_a_result(mut scenario: Scenario, round: u64, outage: Duration) {
    scenario.exchange_mut().program.shards = 2;
    scenario.workers = 2;
    let workers: Vec<_> = (0..7)
        .map(|operator| {
            Member::Node(Node {
                operator: OperatorId(operator),
                worker: Some(0),
            })
        })
        .collect();
    let mut has_restarted = false;
    stage(0, scenario, async |cluster| {
        while !cluster
            .history
            .facts()
            .results
            .keys()
            .any(|(window, _)| window.round == round)
        {
            cluster.world.sleep(Duration::from_millis(2)).await;
        }
        // Long enough for the control nodes to publish the window.
        cluster.world.sleep(Duration::from_millis(100)).await;
        for worker in &workers {
            cluster.machine(worker).kill();
        }
        cluster.world.sleep(outage).await;
        for worker in &workers {
            cluster.boot(worker);
        }
        has_restarted = true;
    })
    .unwrap();
    assert!(has_restarted);
}

#[test]
fn a_shard_that_computes_a_published_window_again_can_still_read_the_other_shards_state() {
    // Account 3 is new in round 1, so shard 0 must search shard 1 for it.
    let scenario = scenario(&[&[1, 2], &[1, 2, 3], &[1, 2, 3]], distinct_deposit);
    restart_one_shard_just_after_a_result(scenario, 1, Duration::from_secs(1));
}

#[test]
fn seeds_are_kept_until_the_windows_that_need_them_are_stored() {
    let mut scenario = scenario(&[[1, 2].as_slice(); 6], distinct_deposit);
    // Each round has seeds of its own, and needs those of the round before to open its state.
    scenario.policy.epoch_s = 1;
    scenario.policy.old_seeds_s = 1;
    restart_one_shard_just_after_a_result(scenario, 3, Duration::from_secs(20));
}

/// Workers that have stored a record compute it no more. So with two dead, the three that lost it
/// are too few to compute it again, and must take it from two peers, who are too few to confirm its
/// length.
#[test]
fn a_record_that_only_two_have_stored_reaches_the_rest() {
    let mut scenario = scenario(&[[1, 2].as_slice(); 3], distinct_deposit);
    scenario.exchange_mut().program.shards = 1;
    let worker = |operator| {
        Member::Node(Node {
            operator: OperatorId(operator),
            worker: Some(0),
        })
    };
    let staged = stage(0, scenario, async |cluster| {
        let until_read = async |round| {
            while !cluster
                .history
                .facts()
                .results
                .keys()
                .any(|(window, _)| window.round == round)
            {
                cluster.world.sleep(Duration::from_millis(2)).await;
            }
        };
        until_read(0).await;
        for operator in 5..7 {
            cluster.machine(&worker(operator)).kill();
        }
        until_read(1).await;
        cluster.world.sleep(Duration::from_millis(100)).await;
        for operator in 0..3 {
            cluster.machine(&worker(operator)).kill();
        }
        cluster.world.sleep(Duration::from_secs(1)).await;
        for operator in 0..3 {
            cluster.boot(&worker(operator));
        }
        until_read(2).await;
        for operator in 5..7 {
            cluster.boot(&worker(operator));
        }
    });
    assert!(staged.unwrap().took("record-adopted") >= 3);
}

/// A carry's first frame comes later than any step is waited for, as if its record had to be read.
struct SlowCarries;

impl Meddler for SlowCarries {
    fn outgoing(&mut self, insider: &mut Insider, line: &TappedLink, it: Message) -> Vec<Message> {
        let Message::Other(frame) = &it else {
            return vec![it];
        };
        let is_request = matches!(codec::decode(frame), Ok(Greeting::Carry(_)));
        if !is_request && codec::decode::<(Publication, HandOver)>(frame).is_err() {
            return vec![it];
        }
        tracing::info!(path = "slow-carry");
        let delay = insider.host.sleep(Duration::from_secs(7));
        let line = line.clone();
        let send = async move {
            delay.await;
            line.send(&it);
        };
        insider.host.spawn(send).detach();
        Vec::new()
    }
}

#[test]
fn state_moves_although_every_source_is_slow_to_begin() {
    let mut scenario = scenario(&CHURN[..2], distinct_deposit);
    scenario.meddlers.push(Box::new(|| Box::new(SlowCarries)));
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert!(staged.took("slow-carry") > 0 && staged.took("state-moved") > 0);
}
