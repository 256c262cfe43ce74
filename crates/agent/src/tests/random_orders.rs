//! A party's last order is the one that counts, and every answer about it is true.
//!
//! The [`driver`] sends random orders to the routes of four agents, among cuts, restarts and closes. The [`model`]
//! then judges the answers, the listings and the results. A seed takes about two seconds.
//!
//! Each test is a mix of orders and troubles, on fixed seeds. `BULKHEAD_ORDER_SEEDS=7` or `=1..20` gives it others.

mod calls;
mod driver;
mod history;
mod long;
mod model;
mod stage;

use driver::{Kind::*, Mix, Trouble::*};
use std::{env, ops::RangeInclusive};

const SEEDS_VARIABLE: &str = "BULKHEAD_ORDER_SEEDS";

/// Every kind of order that has no open bug.
const ALL_KINDS: &[driver::Kind] = &[
    Put,
    Put,
    File,
    FileAgain,
    EarlyAgain,
    Terms,
    Terms,
    HalfTerms,
    ReserveAsBid,
    Cancel,
    ShipperWithdrawsAll,
    Bid,
    Bid,
    FileOfBids,
    FileOfBidsAgain,
    CarrierWithdrawsAll,
    Repeat,
    Repeat,
    OldName,
];

/// With no fault, a refusal must have a ground too.
const ALL_ON_WHOLE_LINKS: Mix = Mix {
    kinds: ALL_KINDS,
    troubles: &[TwoDevices, Overlap, SlowBodies, NoWait, NoSpans],
};
const ALL_AMONG_FAULTS: Mix = Mix {
    kinds: ALL_KINDS,
    troubles: &[
        TwoDevices, Overlap, SlowBodies, NoWait, NoSpans, Cuts, Restarts,
    ],
};
const ALL_AT_THE_QUOTA: Mix = Mix {
    kinds: ALL_KINDS,
    troubles: &[TwoDevices, Overlap, NoWait, NoSpans, Cuts, SmallQuota],
};

fn chosen_seeds() -> Option<RangeInclusive<u64>> {
    let text = env::var(SEEDS_VARIABLE).ok()?;
    let (first, last) = text.split_once("..").unwrap_or((&text, &text));
    Some(first.parse().unwrap()..=last.parse().unwrap())
}

/// Plays every seed. It prints each one's first breach with all that led to it, and then fails with the first of them.
fn check_each(mix_of: impl Fn(u64) -> Mix, seeds: RangeInclusive<u64>) {
    let test = std::thread::current().name().unwrap_or_default().to_owned();
    let mut failures = Vec::new();
    for seed in chosen_seeds().unwrap_or(seeds) {
        println!(
            "Seed {seed}. To run it alone: {SEEDS_VARIABLE}={seed} cargo test -p bulkhead-agent --lib {test}"
        );
        let history = driver::play(mix_of(seed), seed);
        if let Some(breach) = model::judge(&history).first() {
            println!("{}{breach}\n", history.trace(breach.subject, breach.moment));
            failures.push(format!("seed {seed} breaks \"{}\"", breach.promise));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("; "));
}

fn check(kinds: &'static [driver::Kind], troubles: &'static [driver::Trouble], seed: u64) {
    check_each(|_| Mix { kinds, troubles }, seed..=seed);
}

#[test]
fn all_kinds_on_whole_links() {
    check_each(|_| ALL_ON_WHOLE_LINKS, 1..=3);
}

#[test]
fn all_kinds_among_cuts_and_restarts() {
    check_each(|_| ALL_AMONG_FAULTS, 1..=3);
}

#[test]
fn all_kinds_at_the_quota() {
    check_each(|_| ALL_AT_THE_QUOTA, 1..=2);
}

#[test]
fn again_tenders_only_a_load_that_had_ended() {
    check(&[Cancel, EarlyAgain, EarlyAgain, Bid], &[], 1);
}

#[test]
fn a_device_that_was_cut_off_undoes_no_change_of_a_load() {
    check(&[Put, Terms], &[TwoDevices, Cuts], 2);
}

#[test]
fn terms_undo_no_change_that_was_sent_just_before() {
    check(&[Put, Terms], &[Overlap], 1);
}

#[test]
fn a_file_that_is_sent_again_changes_no_load() {
    check(&[File, FileAgain], &[NoSpans], 1);
}

#[test]
fn a_change_keeps_the_span_that_it_leaves_out() {
    check(&[Put], &[NoSpans], 1);
}

#[test]
fn terms_that_are_refused_at_the_quota_do_not_count() {
    check(&[Put, Terms], &[SmallQuota], 3);
}

#[test]
fn terms_that_are_not_waited_for_count_in_every_run() {
    check(&[Put, Terms], &[NoWait], 2);
}

#[test]
fn one_term_drops_no_other() {
    check(&[Put, HalfTerms], &[], 1);
}

#[test]
fn a_posters_bid_counts_in_every_run() {
    check(&[Put, ReserveAsBid], &[], 1);
}

#[test]
fn withdrawing_all_bids_leaves_a_loads_terms() {
    check(&[Terms, ShipperWithdrawsAll], &[], 1);
}

#[test]
fn a_cancellation_that_is_said_to_be_unsent_does_not_count() {
    check(&[Put, Cancel], &[NoWait], 1);
}

#[test]
fn a_withdrawal_of_all_keeps_its_place_among_slow_requests() {
    check(
        &[Bid, FileOfBids, CarrierWithdrawsAll],
        &[Overlap, SlowBodies],
        9,
    );
}

#[test]
fn a_file_that_has_waited_revives_no_bid() {
    check(
        &[
            Bid,
            Bid,
            FileOfBids,
            FileOfBidsAgain,
            FileOfBidsAgain,
            CarrierWithdrawsAll,
        ],
        &[TwoDevices, Cuts],
        12,
    );
}

#[test]
fn a_name_from_an_earlier_round_swallows_no_change() {
    check(&[Put, OldName], &[], 1);
}

#[test]
fn a_repeat_of_terms_tells_of_the_first() {
    check(&[Terms, Repeat], &[], 1);
}

#[test]
fn a_repeat_of_a_file_or_a_cancellation_signs_nothing() {
    check(&[File, File, Cancel, Repeat, Repeat], &[], 2);
}

#[test]
fn a_repeat_of_a_withdrawal_of_all_withdraws_nothing() {
    check(&[Bid, CarrierWithdrawsAll, Repeat], &[], 1);
}

#[test]
fn a_change_keeps_a_loads_interval() {
    check(&[Terms], &[Intervals], 1);
}

/// An open bug: each device keeps a standing bid of its own under the one name.
#[test]
#[should_panic(expected = "a standing bid keeps its last price and cap")]
fn a_standing_bid_keeps_its_last_terms_on_every_device() {
    check(&[Standing, Standing, Put], &[TwoDevices], 1);
}

/// An open bug: only the folder that cancels a draft knows of that.
#[test]
#[should_panic(expected = "a load is what its last orders say")]
fn a_draft_that_is_cancelled_on_one_device_is_resumed_on_none() {
    check(&[Resume, Cancel, Terms], &[TwoDevices], 1);
}
