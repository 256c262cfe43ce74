//! A listing of many motions.

use crate::{Expect, accounts::Market};
use std::fs;

/// Each round takes a motion of its own.
#[test]
fn a_listing_that_goes_on_outlasts_the_patience() {
    let market = Market::open();
    let rows = String::from_iter((0..1500).map(|round| format!("{round},0,shipper-0,5\n")));
    let file = market.folder.path().join("long.csv");
    fs::write(file, format!("round,auction,shipper,miles\n{rows}")).unwrap();
    let said = market.admin("--patience 20 list lane long.csv").succeeds();
    assert!(said.contains("listed 1500"), "{said}");
}
