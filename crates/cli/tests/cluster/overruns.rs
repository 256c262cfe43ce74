//! The administrators' commands refuse whatever would let a round overrun its window.

use crate::{Expect, Running, accounts::Market, example};
use bulkhead_primitives::SecretKey;
use std::fs;

const FAR_OFF: &str = "--first-close 4000000000";
const OVERRUN: &str = "may not fit its window";

/// With `capacity` on a slow line. Also gives the words that admit enough carriers to fill its window.
fn far_market() -> (Market, String) {
    let market = Market::open();
    let words =
        format!("deploy --for-rtt-ms 60 --for-mbit 100 --any-network --period 600 {FAR_OFF}");
    market.admin(&words).arg(example("capacity")).succeeds();
    let mut admission = String::from("admit capacity");
    for number in 0..40 {
        let key = SecretKey::from_seed(&[number; 32]);
        admission += &format!(" carrier-{number}={}", key.public());
    }
    (market, admission)
}

#[test]
fn an_administrator_who_has_approved_a_short_window_approves_no_quotas_for_a_long_one() {
    let (market, admission) = far_market();
    let admin = |operator: u8, words: &str| {
        market.admin(&format!("--admin-key {operator}=cluster/admin.key {words}"))
    };
    let propose = |operator: u8, words: &str, summary: &str| {
        let _waiting = Running(admin(operator, words).spawn().unwrap());
        let listings = std::iter::repeat_with(|| admin(0, "pending").succeeds());
        let listed = listings.take(1000).find(|it| it.contains(summary)).unwrap();
        let before = listed.lines().take_while(|it| !it.contains(summary));
        before.last().unwrap().to_owned()
    };
    let haste = propose(
        0,
        &format!("schedule capacity --period 60 {FAR_OFF}"),
        "every 60 s",
    );
    assert!(admin(0, &admission).fails().contains(OVERRUN));
    let id = propose(1, &admission, "admit 40 parties");
    assert!(admin(0, &format!("approve {id}")).fails().contains(OVERRUN));

    market.admin(&format!("approve {id}")).succeeds();
    // That has ended the one approval of the short window, which its node does not give again.
    let mut listings = std::iter::repeat_with(|| admin(0, "pending").succeeds()).take(1000);
    assert!(listings.any(|it| !it.contains(&haste)));
    let approval = format!("approve {haste}");
    // A node that has already dropped the motion cannot show it.
    for refusal in [admin(2, &approval).fails(), market.admin(&approval).fails()] {
        let is_gone = refusal.contains("no operator shows a motion with that id");
        assert!(is_gone || refusal.contains(OVERRUN), "{refusal}");
    }
    let anew = format!("schedule capacity --period 60 {FAR_OFF}");
    assert!(admin(2, &anew).fails().contains(OVERRUN));
    assert!(market.admin(&anew).fails().contains(OVERRUN));
}

#[test]
fn nothing_is_listed_of_more_auctions_than_the_quotas_leave_time_for() {
    let (market, admission) = far_market();
    market.admin(&admission).succeeds();
    let list = |auctions: u32| {
        let rows = String::from_iter((0..auctions).map(|it| format!("{it},shipper-0\n")));
        fs::write(
            market.folder.path().join("auctions.csv"),
            format!("auction,shipper\n{rows}"),
        )
        .unwrap();
        market.admin("list capacity auctions.csv")
    };
    let refusal = list(200_000).fails();
    assert!(
        refusal.contains("nothing was listed") && refusal.contains(OVERRUN),
        "{refusal}"
    );
    assert!(list(2_000).succeeds().contains("listed 2000"));
}
