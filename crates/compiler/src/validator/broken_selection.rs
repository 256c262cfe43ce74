//! Breaks each of selection's checks in turn, on a program that it then splits unsafely.

use crate::{
    Mechanism::{Commitment, Local, Replicated, Shared, Signed},
    Options, compile,
    selection::Check,
};

const BIDS: &str = "input bids: [u32] from Carrier {read: sender, trust: sender};";
const UNALTERABLE_BIDS: &str =
    "input bids: [u32] from Carrier {read: sender, trust: sender despite 3 operators};";
const UNREADABLE_BIDS: &str =
    "input bids: [u32] from Carrier {read: sender despite 3 operators, trust: sender};";
const ENDORSE: &str = "let bids = endorse bids to {trust: all};";
const PUBLISH_TOTAL: &str =
    "output total to all = declassify bids.sum_by(|bid| bid.value) to {read: all};";
const PUBLISH_BIDS: &str = "output opened to all = declassify bids to {read: all};";
const TELL_SHIPPER: &str = "let told = declassify bids.sum_by(|bid| bid.value) to {read: shipper};";
const TELL_OPERATORS: &str =
    "let told = declassify bids.sum_by(|bid| bid.value) to {read: 1 operator};";

fn program(statements: &[&str]) -> String {
    let body = statements.join("\n");
    format!(
        "committee 7 tolerating 2; family Carrier; family Shipper; program case(shipper: Shipper) {{ state per shipper; {body} }}"
    )
}

/// `flaw` is a part of what the validator must say.
#[track_caller]
fn assert_refused_with(options: Options, check: Check, source: &str, flaw: &str) {
    // With the check in place the program is split safely, or selection says that it cannot be.
    if let Err(errors) = compile(source, options) {
        assert_eq!(errors[0].code, "no-mechanism", "{errors:?}");
    }
    let Err(errors) = check.broken_during(|| compile(source, options)) else {
        panic!("accepted with {check:?} broken");
    };
    assert_eq!(errors[0].code, "internal", "{errors:?}");
    assert!(format!("{errors:?}").contains(flaw), "{errors:?}");
}

#[track_caller]
fn assert_refused(check: Check, statements: &[&str], flaw: &str) {
    assert_refused_with(Options::default(), check, &program(statements), flaw);
}

/// Naive selection shares all that it may, so only a check keeps anything in plaintext.
#[track_caller]
fn assert_refused_if_naive(check: Check, statements: &[&str], flaw: &str) {
    assert_refused_with(
        Options {
            naive: true,
            ..Options::default()
        },
        check,
        &program(statements),
        flaw,
    );
}

#[test]
fn lane_with_every_bid_in_the_clear() {
    let lane = include_str!("../../../../examples/lane.bh");
    assert_refused_with(Options::default(), Check::Authority, lane, "may not read");
}

#[test]
fn a_secret_bid_that_is_only_signed() {
    assert_refused(
        Check::Secrecy(Signed),
        &[BIDS, ENDORSE, PUBLISH_TOTAL],
        "may not read",
    );
}

#[test]
fn a_random_value_that_every_operator_sees() {
    let draw = "output drawn to shipper = declassify random(u8) to {read: shipper};";
    assert_refused(Check::Secrecy(Replicated), &[draw], "may not read");
}

#[test]
fn shares_of_what_three_operators_may_not_read() {
    assert_refused(
        Check::Secrecy(Shared),
        &[UNREADABLE_BIDS, ENDORSE, PUBLISH_TOTAL],
        "may not read",
    );
}

#[test]
fn a_commitment_to_what_three_operators_may_not_read() {
    assert_refused(
        Check::Secrecy(Commitment),
        &[UNREADABLE_BIDS, ENDORSE, PUBLISH_BIDS],
        "may not read",
    );
}

#[test]
fn a_sender_that_computes_what_everyone_trusts() {
    let narrow = "let bids = bids.map(|bid| { value: bid.value as u8, ..bid });";
    assert_refused(
        Check::Trust(Local),
        &[BIDS, ENDORSE, narrow, PUBLISH_TOTAL],
        "may not alter",
    );
}

#[test]
fn shares_of_what_three_operators_may_not_alter() {
    assert_refused(
        Check::Trust(Shared),
        &[UNALTERABLE_BIDS, ENDORSE, PUBLISH_BIDS],
        "may not alter",
    );
}

#[test]
fn shares_of_a_part_of_what_three_operators_may_not_alter() {
    let narrow = "let bids = bids.map(|bid| { value: bid.value as u8, ..bid });";
    let statements = [UNALTERABLE_BIDS, narrow, ENDORSE, PUBLISH_BIDS];
    assert_refused(Check::InheritedDespite, &statements, "may not alter");
}

#[test]
fn a_commitment_that_is_never_released() {
    assert_refused(
        Check::Released,
        &[UNALTERABLE_BIDS, ENDORSE, PUBLISH_TOTAL],
        "does not release",
    );
}

#[test]
fn a_commitment_that_is_released_only_if_others_bid() {
    let reserve =
        "input reserve: u32? from shipper {read: shipper, trust: shipper despite 3 operators};
        let reserve = endorse reserve to {trust: all};";
    let release = "output opened to all = bids.map(|_| declassify reserve to {read: all});";
    assert_refused(
        Check::ReleasedForEveryBid,
        &[BIDS, reserve, ENDORSE, release],
        "does not release",
    );
}

#[test]
fn a_commitment_that_is_released_a_stage_later() {
    let statements = [UNALTERABLE_BIDS, ENDORSE, "stage later;", PUBLISH_BIDS];
    assert_refused(Check::ReleasedInItsStage, &statements, "does not release");
}

#[test]
fn a_commitment_that_is_released_in_some_auctions() {
    let statements = [
        UNALTERABLE_BIDS,
        ENDORSE,
        "if auction == 0 {",
        PUBLISH_BIDS,
        "}",
    ];
    assert_refused(
        Check::ReleasedUnconditionally,
        &statements,
        "does not release",
    );
}

#[test]
fn a_commitment_that_is_released_to_one_party() {
    let release = "output opened to shipper = declassify bids to {read: shipper};";
    assert_refused(
        Check::ReleasedToEveryone,
        &[UNALTERABLE_BIDS, ENDORSE, release],
        "does not release",
    );
}

#[test]
fn a_sender_that_draws_the_random_value() {
    let keep = "state total: u32 = 0; total = bids.sum_by(|bid| claimed(bid.value * bid.value ^ random(u32)));";
    assert_refused(Check::SenderIsPure, &[BIDS, keep], "can be taken there");
}

#[test]
fn a_sender_that_takes_its_own_bid_for_a_rivals() {
    let keep = "state total: u32 = 0;
        total = bids.sum_by(|own| bids.sum_by(|rival| claimed(own.value * rival.value)));";
    assert_refused(Check::SenderHasOneBid, &[BIDS, keep], "more than one bid");
}

#[test]
fn a_sender_that_speaks_for_its_own_absence() {
    let keep = "input reserve: u32? from shipper {read: shipper, trust: shipper};
        state total: u32 = 0; total = claimed(reserve.map(|reserve| reserve * reserve).or(7));";
    assert_refused(Check::SenderCannotBeAbsent, &[keep], "whether it gave");
}

#[test]
fn a_sender_that_applies_its_own_cap() {
    let cap = "let bids = bids.map(|bid| { value: min(bid.value, 10), ..bid });";
    assert_refused(
        Check::SentIsFree,
        &[BIDS, cap, ENDORSE, PUBLISH_TOTAL],
        "no honest bid gives",
    );
}

#[test]
fn a_sender_that_could_send_any_number_as_a_square() {
    let square = "let bids = bids.map(|bid| { value: bid.value * bid.value, ..bid });";
    assert_refused(
        Check::HandleIsReadOnce,
        &[BIDS, square, ENDORSE, PUBLISH_TOTAL],
        "no honest bid gives",
    );
}

#[test]
fn a_recipient_that_is_sent_a_secret_beside_its_own_value() {
    let both = "let told = declassify bids to {read: shipper};
        let both = told.zip(bids).map(|(told, bid)| (told.value * told.value * told.value, bid.value + 1));
        state total: u32 = 0; total = both.sum_by(|both| both.1);
        output cubes to shipper = both.sum_by(|both| both.0);";
    assert_refused(
        Check::RecipientMayRead,
        &[BIDS, ENDORSE, both],
        "sent to a party",
    );
}

#[test]
fn a_recipient_that_finishes_a_whole_table() {
    let table = "let told = declassify bids.by_sender(|_, own| own.sum_by(|bid| bid.value)) to {read: each};
        output squares to each = told.map_values(|told| told * told);";
    assert_refused(
        Check::RecipientMayRead,
        &[BIDS, ENDORSE, table],
        "is not what is received",
    );
}

#[test]
fn a_recipient_that_finishes_what_others_rely_on() {
    let output = "output more to shipper {trust: all} = told + 1000;";
    assert_refused(
        Check::RecipientAloneTrusts,
        &[BIDS, ENDORSE, TELL_SHIPPER, output],
        "left to its recipient",
    );
}

#[test]
fn state_in_the_clear_that_only_operators_may_read() {
    // If it were read, the value that is recalled would have it shared anyway.
    let keep = "state last: u32 {read: 1 operator} = 0; last = auction;";
    assert_refused(Check::SecretState, &[keep], "persistent state");
}

#[test]
fn a_public_record_of_what_only_operators_may_read() {
    let later = "stage later; output square to all = declassify told * told to {read: all};";
    assert_refused(
        Check::Secrecy(Replicated),
        &[BIDS, ENDORSE, TELL_OPERATORS, later],
        "may not read",
    );
}

#[test]
fn a_public_output_that_is_left_in_shares() {
    let output = "output drawn to all = declassify random(u8) to {read: all};";
    assert_refused_if_naive(Check::ClearControl, &[output], "decides what everyone sees");
}

#[test]
fn a_clear_value_that_is_computed_from_shares() {
    let output = "output drawn to all = !(declassify random(u8) to {read: all});";
    assert_refused_if_naive(
        Check::SharesStayShares,
        &[output],
        "without being declassified",
    );
}

#[test]
fn a_loop_that_carries_a_value_by_two_mechanisms() {
    let keep = "state last: u32 = 0; last = bids.fold(1 as u32, |_, _| auction);";
    assert_refused_if_naive(
        Check::BodyParameters,
        &[BIDS, keep],
        "without being declassified",
    );
}
