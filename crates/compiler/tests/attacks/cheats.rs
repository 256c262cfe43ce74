//! What a cheater can and cannot do in an accepted program. What it can is in `docs/labels.md`.

use super::accepted;
use bulkhead_engine::{Auction, Batch, Bids, Engine, Participant};
use bulkhead_language::interpreter::Verdict;
use bulkhead_mpc_core::PlaintextBackend;
use bulkhead_primitives::{Party, Window};
use futures::FutureExt;
use serde_json::{Value as Json, json};

pub const CARRIER: Party = Party { role: 0, number: 0 };
pub const SHIPPER: Party = Party { role: 1, number: 0 };
const ALICE: Party = Party { role: 2, number: 0 };
pub const RESERVE: usize = 0;
pub const OFFERS: usize = 1;
/// The first input that a case declares.
const EXTRA: usize = 2;

/// One window, whose ciphertext a test may alter.
pub struct Play<'a> {
    engine: &'a Engine,
    pub batch: Batch,
    pub mpc: PlaintextBackend,
}

impl<'a> Play<'a> {
    pub fn new(engine: &'a Engine) -> Self {
        let inputs = vec![Bids::default(); engine.interface().inputs.len()];
        let batch = Batch {
            window: Window::first(0),
            auctions: Vec::new(),
            inputs,
        };
        Self {
            engine,
            batch,
            mpc: PlaintextBackend::new(0),
        }
    }

    pub fn auction(mut self) -> Self {
        let number = self.batch.auctions.len() as u32;
        let parameters = vec![
            SHIPPER.to_word(),
            SHIPPER.to_word(),
            900 + u64::from(number),
        ];
        self.batch.auctions.push(Auction {
            number,
            parameters,
            ..Auction::default()
        });
        self.batch
            .inputs
            .iter_mut()
            .for_each(|bids| bids.counts.push(0));
        self
    }

    pub fn bid(mut self, input: usize, party: Party, bid: Json) -> Self {
        let (
            Auction {
                number, parameters, ..
            },
            bids,
        ) = (
            self.batch.auctions.last().expect("an auction comes first"),
            &mut self.batch.inputs[input],
        );
        let seat = Participant {
            window: self.batch.window,
            auction: *number,
            parameters,
            party,
        };
        let prepared = self
            .engine
            .prepare(&seat, input, 0, &bid, &[7; 32])
            .expect("the bid fits");
        bids.counts[*number as usize] += 1;
        bids.senders.push(party);
        bids.slots.push(0);
        bids.clear.extend(prepared.clear);
        bids.sealed[0].extend(prepared.sealed);
        let length = bids.sealed[0].len();
        bids.sealed
            .iter_mut()
            .for_each(|plane| plane.resize(length, 0));
        self
    }

    fn tamper(mut self, alter: impl FnOnce(&mut [u8])) -> Self {
        alter(&mut self.batch.inputs[EXTRA].sealed[0]);
        self
    }

    /// Each auction's public outputs, or whom its abort names. Leaves the next window, without
    /// bids.
    pub fn clear(&mut self) -> Vec<Json> {
        let (Self { engine, batch, mpc }, mut seen) = (self, Vec::new());
        let endings = engine
            .clear(batch, mpc)
            .now_or_never()
            .expect("nobody waits")
            .expect("it clears");
        for (auction, ending) in batch.auctions.iter_mut().zip(endings) {
            auction.carry = ending.carry;
            let unmask = |party, bytes: &mut [u8]| mpc.open_output(party, auction.number, bytes);
            seen.push(
                match engine
                    .verdict(batch.window, auction, ending.outcome, unmask)
                    .expect("it decodes")
                {
                    Verdict::Result { public, .. } => public.into(),
                    Verdict::Abort { guilty } => engine.interface().party_name(guilty).into(),
                },
            );
        }
        batch.window = batch.window.next(engine.interface().stages.len() as u8);
        batch.inputs.fill(Bids {
            counts: vec![0; seen.len()],
            ..Bids::default()
        });
        seen
    }
}

/// The outcome when Alice's sealed bits are all ones.
fn with_all_ones(body: &str, bid: Json, naive: bool) -> Json {
    let engine = accepted(body, naive).1;
    Play::new(&engine)
        .auction()
        .bid(EXTRA, ALICE, bid)
        .tamper(|sealed| sealed.fill(0xff))
        .clear()
        .remove(0)
}

#[test]
fn a_narrow_integer_stays_in_its_type() {
    let body = "input grade: (u3, bool)? from Alice {read: Alice, trust: Alice};
        let (grade, flag) = (endorse grade to {trust: all}).or_zero();
        output sum to all = declassify grade as u32 + flag as u32 to {read: all};";
    for naive in [false, true] {
        assert_eq!(
            with_all_ones(body, json!([0, false]), naive),
            json!({"sum": 8})
        );
    }
}

#[test]
fn a_payload_behind_none_counts_for_nothing() {
    let body = "input cap: {most: u8?}? from Alice {read: Alice, trust: Alice};
        let most = (endorse cap to {trust: all}).or_zero().most;
        output seen to all = declassify (most == None, most.or(5), most) to {read: all};";
    let engine = accepted(body, false).1;
    let play = Play::new(&engine)
        .auction()
        .bid(EXTRA, ALICE, json!({"most": 9}));
    assert_eq!(
        play.tamper(|sealed| sealed[0] = 0).clear(),
        [json!({"seen": [true, 5, null]})]
    );
}

#[test]
fn a_word_that_is_no_party_counts_as_the_zero_party() {
    let body = "input agent: party? from Alice {read: Alice, trust: Alice};
        output agent to all = declassify (endorse agent to {trust: all}) to {read: all};";
    let open = body.replace("read: Alice", "read: all");
    // The roles are Carrier, Shipper, Alice and Bob. A word is a number above the 8 bits of a role.
    let cases = [
        (u32::MAX, "carrier-0"),
        (4, "carrier-0"),
        (5 << 8 | 2, "carrier-0"),
        (3, "bob-0"),
        (9 << 8 | 1, "shipper-9"),
    ];
    for body in [body, &open] {
        let engine = accepted(body, false).1;
        for (word, counted) in cases {
            let mut play = Play::new(&engine)
                .auction()
                .bid(EXTRA, ALICE, json!("bob-0"));
            let bids = &mut play.batch.inputs[EXTRA];
            let sent = if bids.clear.is_empty() {
                &mut bids.sealed[0]
            } else {
                &mut bids.clear
            };
            sent.copy_from_slice(&word.to_le_bytes());
            assert_eq!(play.clear(), [json!({"agent": counted})]);
        }
    }
}

#[test]
fn a_sender_cannot_give_a_party_a_role_that_there_is_not() {
    let body = "input agent: party? from Alice {read: Alice, trust: Alice};
        let is_known = |agent| agent is Carrier || agent is Shipper || agent is Alice || agent is Bob;
        output known to all = declassify (endorse agent.map(is_known) to {trust: all}) to {read: all};";
    assert_eq!(
        with_all_ones(body, json!("bob-0"), false),
        json!({"known": true})
    );
}

#[test]
fn a_cap_binds_unless_it_is_claimed() {
    let capped = |loads: &str| {
        let body = format!(
            "input loads: u8? from Alice {{read: Alice, trust: Alice}};
            output loads to all = declassify {loads} to {{read: all}};"
        );
        with_all_ones(&body, json!(200), false)
    };
    assert_eq!(
        capped("(endorse loads to {trust: all}).map(|loads| min(loads, 10))"),
        json!({"loads": 10})
    );
    assert_eq!(
        capped("(endorse loads.map(|loads| min(loads, 10)) to {trust: all})"),
        json!({"loads": 10})
    );
    let claimed = "(endorse loads.map(|loads| claimed(min(loads, 10))) to {trust: all})";
    assert_eq!(capped(claimed), json!({"loads": 255}));
}

#[test]
fn a_test_of_a_bid_binds_unless_it_is_claimed() {
    let checked = |valid: &str| {
        let body = format!(
            "input given: u8? from Alice {{read: Alice, trust: Alice}};
            let loads = endorse given to {{trust: all}};
            let is_small = |loads| loads * loads < 99 && loads < 10;
            if declassify {valid}.or(false) to {{read: all}} {{
                output loads to all = declassify loads to {{read: all}};
            }}"
        );
        with_all_ones(&body, json!(1), false)
    };
    assert_eq!(checked("loads.map(is_small)"), json!({}));
    assert_eq!(
        checked("(endorse given.map(is_small) to {trust: all})"),
        json!({})
    );
    let claimed = "(endorse given.map(|loads| claimed(is_small(loads))) to {trust: all})";
    assert_eq!(checked(claimed), json!({"loads": 255}));
}

#[test]
fn silence_can_have_the_zero_party_blamed() {
    let body = "if reserve.is_none() { abort offers.first().or_zero().sender; }";
    assert_eq!(
        Play::new(&accepted(body, false).1).auction().clear(),
        [json!("carrier-0")]
    );
}

#[test]
fn an_abort_in_a_later_stage_takes_back_the_state_and_not_the_release() {
    let body = "state per miles; state asked: u8 = 0;
        asked += 1;
        output asked to all;
        stage later;
        abort if shipper equivocates;";
    let engine = accepted(body, false).1;
    let mut play = Play::new(&engine).auction();
    assert_eq!(play.clear(), [json!({"asked": 1})]);
    play.batch.auctions[0].equivocators.push(SHIPPER);
    assert_eq!(play.clear(), [json!("shipper-0")]);
    play.batch.auctions[0].equivocators.clear();
    assert_eq!(play.clear(), [json!({"asked": 1})]);
}

#[test]
fn the_count_of_gates_does_not_follow_what_only_operators_may_read() {
    let body = "let seen = declassify reserve.or(0) to {read: 1 operator};
        output product to shipper = declassify offers.sum_by(|offer| offer.price * (seen * seen / 3)) to {read: shipper};";
    let engine = accepted(body, false).1;
    let gates = |reserve: u32| {
        let play = Play::new(&engine)
            .auction()
            .bid(RESERVE, SHIPPER, json!(reserve));
        let mut play = play.bid(OFFERS, CARRIER, json!({"price": 1, "transit": 1}));
        play.clear();
        play.mpc.ands
    };
    assert_eq!(gates(1), gates(12_345));
}
