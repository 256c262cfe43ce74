//! A bid goes to the round whose auctions its sender saw, or nowhere.

use crate::{Expect, Running, Turn, bulkhead, example, run::lines};
use serde_json::Value as Json;
use std::fs;
use tempfile::TempDir;

const BID: &str = r#"bid offers 0 {"linehaul":300,"fuel":1,"transit":5}"#;

#[test]
fn a_bid_for_a_round_that_has_closed_does_not_land_on_the_next_rounds_auction() {
    let _turn = Turn::take();
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    let auctions = dir.join("auctions.csv");
    let cluster = dir.join("cluster.toml");
    fs::write(&auctions, "shipper,miles\nshipper-0,10\n").unwrap();
    let _up = Running::up(bulkhead(
        "up {} {} --auctions {}",
        &[&dir, &example("lane"), &auctions],
    ));
    let home = dir.join("bidders/carrier-0");
    let carrier = |words: &str| bulkhead(&format!("bidder {{}} {words}"), &[&home]);

    assert_eq!(
        lines::<Json>(&carrier("auctions").succeeds())[0]["round"],
        0
    );
    bulkhead("admin --cluster {} close lane --round 0", &[&cluster]).succeeds();
    carrier("--round 0 results").succeeds();

    let refusal = carrier(BID).fails();
    assert!(
        refusal.contains("round 0") && refusal.contains("has closed"),
        "{refusal}"
    );
    assert_eq!(carrier("--round 1 sheets").succeeds(), "");

    assert_eq!(
        lines::<Json>(&carrier("auctions").succeeds())[0]["round"],
        1
    );
    assert_eq!(lines::<Json>(&carrier(BID).succeeds())[0]["round"], 1);
}

/// The operators cannot tell this bid from one that was given in round 0 and waited for the network.
#[test]
fn a_bid_that_names_no_round_and_follows_no_listing_is_refused() {
    let _turn = Turn::take();
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    let cluster = dir.join("cluster.toml");
    let _up = Running::up(bulkhead("up {} {}", &[&dir, &example("tender")]));
    let home = dir.join("bidders/carrier-0");
    let carrier = |words: &str| bulkhead(&format!("bidder {{}} {words}"), &[&home]);
    bulkhead("admin --cluster {} close tender --round 0", &[&cluster]).succeeds();
    carrier("--round 0 results").succeeds();

    for words in [r#"bid offers 0 {"price":300}"#, "withdraw offers 0"] {
        let refusal = carrier(words).fails();
        assert!(refusal.contains("`--round`"), "{refusal}");
    }
    assert_eq!(carrier("--round 1 sheets").succeeds(), "");
}

/// Finding 179.
#[test]
fn auctions_tells_the_close_of_the_stage_that_is_open() {
    let _turn = Turn::take();
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    let cluster = dir.join("cluster.toml");
    let _up = Running::up(bulkhead("up {} {}", &[&dir, &example("best_and_final")]));
    let admin = |words: &str| bulkhead(&format!("admin --cluster {{}} {words}"), &[&cluster]);
    let home = dir.join("bidders/carrier-0");
    let carrier = |words: &str| bulkhead(&format!("bidder {{}} {words}"), &[&home]);
    let first_auction = |words| lines::<Json>(&carrier(words).succeeds()).remove(0);

    admin("schedule best_and_final --period 3600").succeeds();
    let auction = first_auction("auctions");
    // A bidder may hear of the schedule a moment later, and until then no close is told.
    let seconds = auction["closes_in_s"].as_u64();
    assert!(seconds <= Some(3600), "{auction}");
    assert_eq!(auction["stage"], "opening");

    carrier(r#"bid openings 0 {"price":5}"#).succeeds();
    admin("close best_and_final").succeeds();
    carrier("results").succeeds();
    assert_eq!(first_auction("auctions")["stage"], "closing");
}
