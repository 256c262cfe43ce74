//! A recipient that has no sheet gets its pad keys from the certified results, whatever two
//! operators do.
//!
//! No operator hands the payee a pad key here, as if the seeds were erased. A staged simulation
//! ends only when the payee has read every result, and compares each with the central program's.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Scenario, Staged, stage},
};
use bulkhead_language::interface::Interface;
use bulkhead_mpc_core::wrapped_keys;
use bulkhead_mpc_net::wire::Message as Mpc;
use bulkhead_primitives::{Committee, OperatorId, Party, PublicKey};
use bulkhead_protocol::bidder::Reply;
use bulkhead_workload::{Listing, Row, Workload};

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

/// The cheaters are honest in all else, so nobody has reason to shun them when the set of wrapped
/// keys is opened.
struct SpoilWrappedKeys {
    cheat: Box<dyn Meddler>,
}

impl Meddler for SpoilWrappedKeys {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Mpc(_, Mpc::Vector { shares, .. }) = &message else {
            return vec![message];
        };
        // Nothing else that this program opens is as long.
        let is_wrapped_keys = shares.len() >= 8 * wrapped_keys::words(Committee::Seven);
        if !is_wrapped_keys || !CHEATERS.contains(&insider.me) {
            return vec![message];
        }
        insider.confess("spoilt its share of an envelope");
        self.cheat.outgoing(insider, line, message)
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

fn payee_reads_its_wrapped_keys(scenario: Scenario) -> Staged {
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert!(staged.took("keys-from-envelope") > 0);
    assert_eq!(staged.took("results-differ"), 0);
    staged
}

#[test]
fn wrong_shares_of_a_wrapped_keys_are_ignored_and_their_signers_named() {
    for cheat in [Cheat::Lie, Cheat::TwoFaced] {
        let mut scenario = scenario(SAVINGS);
        scenario.cheats = CHEATERS.map(|operator| (operator, Vec::new())).into();
        scenario.meddlers.push(Box::new(move || {
            Box::new(SpoilWrappedKeys {
                cheat: cheat.meddler(),
            })
        }));
        let staged = payee_reads_its_wrapped_keys(scenario);
        assert!(
            staged.took("cheated: spoilt its share of an envelope") > 0,
            "{cheat:?}"
        );
        assert_eq!(
            staged.audits[0].1.blamed,
            CHEATERS.map(|operator| operator.to_string()),
            "{cheat:?}"
        );
    }
}

#[test]
fn cheaters_in_the_rest_of_a_round_cannot_keep_a_wrapped_keys_from_its_owner() {
    for cheat in [
        Cheat::Lie,
        Cheat::Silent,
        Cheat::SoreLoser,
        Cheat::Omit,
        Cheat::Replay,
    ] {
        let mut scenario = scenario(SAVINGS);
        scenario.cheats = CHEATERS.map(|operator| (operator, vec![cheat])).into();
        payee_reads_its_wrapped_keys(scenario);
    }
}

#[test]
fn a_rule_without_state_also_encloses_the_keys_of_a_party_that_never_bids() {
    payee_reads_its_wrapped_keys(scenario(GIFT));
}
