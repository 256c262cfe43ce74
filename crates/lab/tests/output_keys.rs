//! A party reads its private outputs with its identity key alone, whatever two operators do. That
//! key opens none of its bids.
//!
//! In [`scenario`] no operator hands the payee a pad key, as if the seeds were erased. A staged
//! simulation ends only when the payee has read every result, and compares each with the central
//! program's.

use bulkhead_client::{Client, Config, Ending, Focus, Published};
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Scenario, Staged, stage},
};
use bulkhead_language::interface::Interface;
use bulkhead_mpc_core::{Coalition, output_keys};
use bulkhead_primitives::{OperatorId, Outcome, Party, PublicKey, Window};
use bulkhead_protocol::bidder::Reply;
use bulkhead_workload::{Arbitrary, Listing, Row, Workload};
use std::time::Duration;

const SAVINGS: &str = "
committee 7 tolerating 2;
party Payer;
family Payee;

program savings(payee: Payee) {
    state per payee;
    state balance: u64 {read: nobody, trust: all} = 0;
    input deposit: u64? from Payer {read: Payer, trust: Payer};
    balance += (endorse deposit to {trust: all}).or(0);
    output saved to payee = declassify balance to {read: payee};
}";
const GIFT: &str = "
committee 7 tolerating 2;
party Payer;
family Payee;

program gift(payee: Payee) {
    input deposit: u64? from Payer {read: Payer, trust: Payer};
    output given to payee = declassify (endorse deposit to {trust: all}).or(0) to {read: payee};
}";
const OFFER: &str = "
committee 7 tolerating 2;
party Payer;
family Payee;

program offer(payee: Payee) {
    input price: u64? from Payer {read: Payer, trust: Payer};
    input floor: u64? from payee {read: payee, trust: payee};
    let (price, floor) = endorse (price, floor) to {trust: all};
    let enough = if price.or(0) >= floor.or(0) { price.or(0) } else { 0 };
    output paid to payee = declassify enough to {read: payee};
}";
const CAPACITY: &str = include_str!("../../../examples/capacity.bh");
const PAYER: Party = Party { role: 0, number: 0 };
const PAYEE: Party = Party { role: 1, number: 0 };
const ROUNDS: u64 = 2;
const CHEATERS: [OperatorId; 2] = [OperatorId(0), OperatorId(1)];

struct WithholdKeys(PublicKey);

impl Meddler for WithholdKeys {
    fn outgoing(&mut self, _: &mut Insider, line: &TappedLink, message: Message) -> Vec<Message> {
        let is_keys = matches!(message, Message::Reply(Reply::PadKeys { .. }));
        if is_keys && line.peer == Peer::Outsider(self.0.clone()) {
            return Vec::new();
        }
        vec![message]
    }
}

fn workload(interface: &Interface) -> Workload {
    let mut auctions = Vec::new();
    let mut rows = Vec::new();
    for round in 0..ROUNDS {
        auctions.push(Listing {
            round,
            auction: 0,
            parameters: vec![PAYEE.to_word()],
        });
        let words = Some([700 + round].into());
        rows.push(Row {
            round,
            auction: 0,
            input: 0,
            party: PAYER,
            slot: 0,
            version: 1,
            at_ms: 0,
            words,
        });
    }
    let interface = interface.clone();
    Workload {
        interface,
        members: vec![1, 1],
        rounds: ROUNDS,
        window_ms: vec![0],
        auctions,
        rows,
    }
}

fn scenario(source: &str) -> Scenario {
    let mut scenario = Scenario::calm().deploying(source, workload).unwrap();
    let payee = scenario.exchanges[0].keys[&PAYEE].public().clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(WithholdKeys(payee.clone()))));
    scenario
}

fn payee_reads_its_outputs(scenario: Scenario) -> Staged {
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert_eq!(staged.took("results-differ"), 0);
    staged
}

#[test]
fn false_commitments_to_the_seeds_are_not_believed() {
    let mut scenario = scenario(SAVINGS);
    scenario.cheats = CHEATERS.map(|operator| (operator, vec![Cheat::Lie])).into();
    let staged = payee_reads_its_outputs(scenario);
    assert!(staged.took("cheated: gave a wrong commitment to a seed") > 0);
}

#[test]
fn cheaters_in_the_rest_of_a_round_cannot_keep_an_output_from_its_owner() {
    for cheat in [
        Cheat::TwoFaced,
        Cheat::Silent,
        Cheat::SoreLoser,
        Cheat::Omit,
        Cheat::Replay,
    ] {
        let mut scenario = scenario(SAVINGS);
        scenario.cheats = CHEATERS.map(|operator| (operator, vec![cheat])).into();
        payee_reads_its_outputs(scenario);
    }
}

#[test]
fn a_party_that_never_bids_also_reads_the_outputs_of_a_rule_without_state() {
    payee_reads_its_outputs(scenario(GIFT));
}

fn has_private(published: &Published) -> bool {
    let is_private = |ending: &Ending| match ending {
        Ending::Result { private, .. } => private.is_some(),
        Ending::Abort { .. } => false,
    };
    published.results.iter().any(|it| is_private(&it.ending))
}

#[test]
fn a_party_that_has_only_its_key_reads_its_awards_after_the_erasure() {
    let workload = Arbitrary {
        rounds: 16,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(CAPACITY, |interface| workload.generate(interface))
        .unwrap();
    scenario.policy.epoch_s = 8;
    scenario.policy.old_seeds_s = 1;
    let script = async |cluster: &Cluster| {
        let exchange = &cluster.scenario.exchanges[0];
        while cluster.world.paths().get("seeds-erased") < Some(&7) {
            cluster.world.sleep(Duration::from_millis(10)).await;
        }
        let mut awards = cluster.history.facts().results.clone();
        awards.retain(|_, published| has_private(published));
        let first = Window::first(exchange.id);
        assert!(awards.keys().any(|(window, _)| *window == first));
        for ((window, party), award) in awards {
            let key = exchange.keys[&party].clone();
            let config = Config {
                engine: Some(exchange.engine.clone()),
                ..Config::new(cluster.contacts.clone(), exchange.program.name.clone(), key)
            };
            let client = Client::start(cluster.world.host(), config).await.unwrap();
            let again = match client.results(window, &Focus::OWN).await {
                Ok(again) => again,
                Err(error) => panic!("the award of {party:?} is lost for good: {error}"),
            };
            assert!(has_private(&again));
            assert!(again.results.iter().all(|it| award.results.contains(it)));
        }
        tracing::info!(path = "script-ended");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("script-ended"), 1);
}

/// The thief has the record and the payee's identity key, but no seed and no folder. The
/// payee has a sheet in the first round, and only an output in the second.
#[test]
fn the_record_and_an_identity_key_open_the_partys_outputs_and_not_its_bids() {
    const FLOOR: u64 = 0x1122_3344_5566_7788;
    let with_floor = |interface: &Interface| {
        let mut workload = workload(interface);
        let floor = Row {
            input: 1,
            party: PAYEE,
            words: Some([FLOOR].into()),
            ..workload.rows[0].clone()
        };
        workload.rows.insert(1, floor);
        workload
    };
    let scenario = Scenario::calm().deploying(OFFER, with_floor).unwrap();
    let stolen = scenario.exchanges[0].keys[&PAYEE].clone();
    let (record, _) = stage(0, scenario, async |_| {}).unwrap().audits.remove(0);
    let genesis = &record.genesis.statement;
    let roster = genesis.roster().unwrap();
    let keys = output_keys::own(&roster, 0, &genesis.seeds, 0, PAYEE, &stolen).unwrap();
    let shows = |bytes: &[u8], word: u64| bytes.windows(8).any(|it| it == word.to_le_bytes());

    let second = &record.shards[1];
    let Outcome::Result { private, .. } = &second.results[0].outcome else {
        panic!("it was aborted")
    };
    let (_, mut output) = private[0].clone();
    keys.open_output(second.shard().window, 0, &mut output);
    assert!(shows(&output, 701));

    let mut sheets = record.shards[0].sheets.iter();
    let sheet = sheets.find(|it| it.header.party == PAYEE).unwrap();
    let mut bid = sheet.sealed.to_vec();
    Coalition::try_on_sheet(&keys, &sheet.header.digest(&genesis.id()), &mut bid);
    assert!(
        !shows(&bid, FLOOR),
        "the record and the identity key give the payee's floor of round 0"
    );
}
