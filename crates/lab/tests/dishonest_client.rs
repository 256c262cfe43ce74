//! A bidder that sends words of its own choice to a whole cluster, against rules that work on a bid
//! before they endorse it. Each of these attacks once won. A staged simulation holds every result
//! to the central program's.

use bulkhead_lab::{
    cheaters::bidders::Trick,
    simulate::{Scenario, stage},
};
use bulkhead_primitives::Party;
use bulkhead_workload::{Arbitrary, Row};

const HONEST: Party = Party { role: 0, number: 0 };
const CHEATER: Party = Party { role: 0, number: 1 };

/// `bids` are those of the honest carrier and of the cheater, in every round. Carrier 2 never bids.
fn withstands(program: &str, bids: [&[u64]; 2], forged: &'static [u64]) {
    let source = format!("committee 7 tolerating 2; family Carrier; {program}");
    let plan = Arbitrary {
        rounds: 3,
        auctions: 1,
        members: 3,
        ..Arbitrary::default()
    };
    let scenario = Scenario::calm().deploying(&source, |interface| {
        let mut workload = plan.generate(interface);
        workload.rows.clear();
        for round in 0..plan.rounds {
            for (party, words) in [HONEST, CHEATER].into_iter().zip(bids) {
                let words = Some(words.into());
                workload.rows.push(Row {
                    round,
                    auction: 0,
                    input: 0,
                    party,
                    slot: 0,
                    version: 1,
                    at_ms: 0,
                    words,
                });
            }
        }
        workload
    });
    let mut scenario = scenario.unwrap();
    scenario
        .rogues
        .insert((0, CHEATER), Trick::OwnWords(forged));

    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert!(staged.took("cheated: sent words of its own") > 0);
    let mut sheets = staged.audits[0]
        .0
        .shards
        .iter()
        .flat_map(|shard| &shard.sheets);
    assert!(
        sheets.any(|sheet| sheet.header.party == CHEATER),
        "no forged bid was agreed on"
    );
}

#[test]
fn a_carrier_cannot_bid_in_the_name_of_a_rival() {
    let program = "program spoof() {
        input offers: [{ a: u32, b: u32 }] once from Carrier {read: sender, trust: sender};
        let quotes = offers.filter_map(|o| [{ price: o.a, ..o }, { price: o.b, ..o }].min_by(|q| q.price));
        let best = (endorse quotes to {trust: all}).min_by(|quote| quote.price);
        output winner to all = declassify best.map(|best| best.sender) to {read: all};
    }";
    // 512 is the word of carrier 2.
    withstands(program, [&[1_900, 2_000], &[2_500, 2_600]], &[1, 1, 512]);
}

#[test]
fn a_bid_cannot_pass_under_the_floor() {
    let program = "program floor() {
        input offers: [{ price: u32 }] once from Carrier {read: sender, trust: sender};
        let quotes = endorse offers.filter(|offer| offer.price >= 1000) to {trust: all};
        let best = quotes.min_by(|quote| quote.price).map(|best| (best.sender, best.price));
        output best to all = declassify best to {read: all};
    }";
    withstands(program, [&[1_900], &[1]], &[1, 1]);
}

#[test]
fn a_vote_cannot_pass_its_cap() {
    let program = "program ballot() {
        input votes: [{ yes: bool, shares: u8 }] once from Carrier {read: sender, trust: sender};
        let weights = votes.map(|vote| if vote.yes { min(vote.shares, 10) as u32 * 100 } else { 0 });
        output total to all = declassify (endorse weights to {trust: all}).sum() to {read: all};
    }";
    withstands(program, [&[1, 5], &[1, 255]], &[4_000_000_001]);
}
