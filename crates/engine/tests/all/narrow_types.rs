//! A type may end within a byte. A bid that is too wide for it must be refused, and never cut short.

use crate::examples::{engine, rule};
use bulkhead_engine::{Error, Participant};
use bulkhead_primitives::{Party, Window};
use serde_json::json;

#[test]
fn a_bid_too_wide_for_its_type_is_refused_at_the_bidder() {
    let source = rule("lane")
        .replace("u32", "u20")
        .replace("auction: u20", "auction: u32");
    let engine = engine(&source, false);
    let [carrier, shipper] = [0, 1].map(|role| Party { role, number: 0 });
    let participant = Participant {
        window: Window::first(0),
        auction: 0,
        parameters: &[shipper.to_word(), 100],
        party: carrier,
    };
    let offer = |linehaul: i64| {
        let bid = json!({"linehaul": linehaul, "fuel": 0, "transit": 1});
        engine.prepare(&participant, 1, 0, &bid, &[0; 32])
    };
    assert!(offer((1 << 20) - 1).is_ok());
    for linehaul in [1 << 20, (1 << 24) - 1, 1 << 32, -1] {
        let Err(Error::Bid(refusal)) = offer(linehaul) else {
            panic!("{linehaul} was not refused");
        };
        assert_eq!(
            refusal.to_string(),
            format!("in `linehaul`: expected a whole number from 0 to 1048575, found {linehaul}")
        );
    }
}
