//! Which runs award their loads, and who is told.

use crate::{examples::engine_for, loops::even_workload};
use bulkhead_compiler::Network;
use bulkhead_engine::{ClearedAuction, Engine};
use bulkhead_language::interface::Award;
use bulkhead_mpc_core::PlaintextBackend;
use bulkhead_primitives::{Outcome, Party, Window};
use futures::executor::block_on;

/// Clears one auction in which so many carriers bid. The one with the lowest number is `first`.
fn clear(outputs: &str, bids: u32) -> (Engine, ClearedAuction, Option<Party>) {
    let source = format!(
        "committee 7 tolerating 2; family Carrier; family Shipper;
        program case(shipper: Shipper) posted by shipper {{
            input offers: [{{ price: u8 }}] from Carrier {{read: sender, trust: sender}};
            let offers = endorse offers to {{trust: all}};
            let first = offers.find(|offer| offer.price / 2 < 200).map(|offer| offer.sender);
            {outputs}
        }}"
    );
    let engine = engine_for(&source, Network::default());
    let workload = even_workload(&engine, 1, bids);
    let batch = engine.batch_of(&workload, Window::first(0)).unwrap();
    let first = batch.inputs[0].senders.first().copied();
    let mut cleared = block_on(engine.clear(&batch, &mut PlaintextBackend::new(0))).unwrap();
    (engine, cleared.remove(0), first)
}

const PUBLIC: &str = "let first = declassify first to {read: all};";

#[test]
fn what_goes_to_the_operators_awards_the_load_and_is_in_no_result() {
    for (value, names_winner) in [("first", true), ("first.is_some()", false)] {
        let outputs =
            format!("output awarded to operators = declassify {value} to {{read: operators}};");
        let (_, sold, first) = clear(&outputs, 3);
        let winner = first.filter(|_| names_winner);
        assert_eq!(sold.award, Some(Award { winner }));
        let (_, unsold, _) = clear(&outputs, 0);
        assert_eq!(unsold.award, None);
        let nothing = Outcome::Result {
            public: Vec::new(),
            private: Vec::new(),
        };
        assert_eq!([sold.outcome, unsold.outcome], [nothing.clone(), nothing]);
    }
}

#[test]
fn a_public_winner_stands_in() {
    for outputs in [
        "output winner to all = first; output other to all = Some(shipper);",
        "if let Some(winner) = first { output winner to all; }",
    ] {
        let outputs = format!("{PUBLIC} {outputs}");
        let (engine, sold, winner) = clear(&outputs, 3);
        assert!(engine.interface().award_output().is_some());
        assert_eq!(sold.award, Some(Award { winner }), "{outputs}");
        assert_eq!(clear(&outputs, 0).1.award, None, "{outputs}");
    }
}

#[test]
fn awarded_goes_before_a_public_winner() {
    let outputs =
        format!("{PUBLIC} output winner to all = first; output awarded to operators = false;");
    assert_eq!(clear(&outputs, 3).1.award, None);
}

#[test]
fn no_other_public_party_is_taken_for_the_winner() {
    for outputs in [
        "output poster to all = shipper; output winner to shipper = first;",
        "output leader to all = first;",
        "output one to all = first; output other to all = first;",
    ] {
        for bids in [0, 3] {
            let (engine, cleared, _) = clear(&format!("{PUBLIC} {outputs}"), bids);
            assert_eq!(engine.interface().award_output(), None, "{outputs}");
            assert_eq!(cleared.award, None, "{outputs}");
        }
    }
}

#[test]
fn a_run_that_aborts_awards_nothing() {
    let outputs = format!("{PUBLIC} output awarded to operators = first; abort shipper;");
    assert_eq!(clear(&outputs, 3).1.award, None);
}
