//! Labels and costs pick the mechanisms, and no program names one.

use crate::common;
use bulkhead_compiler::{
    Explanation,
    Mechanism::{self, Commitment, Local, Replicated, Shared, Signed},
    Network, Options,
};
use bulkhead_language::Source;

const LANE: &str = include_str!("../../../examples/lane.bh");
const TENDER: &str = include_str!("../../../examples/tender.bh");

fn explained_with(text: &str, options: Options) -> Explanation {
    common::assert_split_equals_central(text, "selection");
    common::accepted(text, options).explain(Source {
        path: "test.bh",
        text,
    })
}

fn explained(text: &str) -> Explanation {
    explained_with(text, Options::default())
}

fn program(body: &str) -> String {
    format!(
        "committee 7 tolerating 2; family Carrier; family Shipper;
        program test(shipper: Shipper, miles: u16) {{
            input offers: [{{price: u32, fuel: u32}}] from Carrier {{read: sender, trust: sender}};
            {body}
        }}"
    )
}

/// Of the last input: each scalar's bits, its mechanism, and whether its sender computes it.
fn sent(explanation: &Explanation) -> Vec<(u32, Mechanism, bool)> {
    let input = explanation
        .stages
        .iter()
        .flat_map(|stage| &stage.inputs)
        .next_back()
        .expect("there is an input");
    let mut sent: Vec<_> = input
        .sent
        .iter()
        .map(|it| (it.bits, it.mechanism, it.computed_by_sender))
        .collect();
    sent.sort();
    sent
}

fn mechanism_of(explanation: &Explanation, name: &str) -> Option<Mechanism> {
    explanation
        .variables
        .iter()
        .find(|variable| variable.name == name)
        .expect(name)
        .mechanism
}

#[test]
fn lane_computes_prices_at_the_carrier() {
    let lane = explained(LANE);
    assert_eq!(lane.mechanisms, [Local, Replicated, Shared, Signed]);
    assert_eq!(sent(&lane), [(8, Shared, false), (32, Shared, true)]);
    assert_eq!(mechanism_of(&lane, "quotes.price"), Some(Local));
    assert_eq!(mechanism_of(&lane, "best.price"), Some(Shared));
    assert_eq!(mechanism_of(&lane, "winner"), Some(Replicated));
}

#[test]
fn lane_needs_no_claim_for_that_since_an_offer_without_fuel_has_any_price() {
    let unmarked = explained(&LANE.replace("claimed(", "("));
    assert_eq!(sent(&unmarked), [(8, Shared, false), (32, Shared, true)]);
}

#[test]
fn naive_lane_shares_the_whole_offer() {
    let lane = explained_with(
        LANE,
        Options {
            naive: true,
            ..Options::default()
        },
    );
    assert!(!lane.mechanisms.contains(&Local));
    assert_eq!(
        sent(&lane),
        [(8, Shared, false), (16, Shared, false), (32, Shared, false)]
    );
    assert_eq!(mechanism_of(&lane, "quotes.price"), Some(Shared));
}

#[test]
fn tender_commits_and_shares_nothing() {
    assert_eq!(
        explained(TENDER).mechanisms,
        [Replicated, Commitment, Signed]
    );
}

#[test]
fn changing_only_a_label_changes_the_mechanisms() {
    let trusting = TENDER.replace(" despite 3 operators", "");
    assert_eq!(sent(&explained(TENDER)), [(32, Commitment, false)]);
    assert_eq!(sent(&explained(&trusting)), [(32, Shared, false)]);

    let in_the_open = |text: &str| {
        let inputs = text
            .replace("read: sender,", "read: all,")
            .replace("read: shipper,", "read: all,");
        inputs.replace("to {trust: all", "to {read: all, trust: all")
    };
    assert_eq!(
        sent(&explained(&in_the_open(TENDER))),
        [(32, Signed, false)]
    );
    assert_eq!(
        explained(&in_the_open(&LANE.replace("random(u32)", "7"))).mechanisms,
        [Replicated, Signed]
    );
}

#[test]
fn what_follows_an_endorsement_is_never_left_to_the_bidder() {
    let total = "output total to all = declassify capped.sum() to {read: all};";
    let before = "let capped = endorse offers.map(|offer| min(offer.price + offer.fuel, 9)) to {trust: all};";
    let after = "let capped = (endorse offers to {trust: all}).map(|offer| min(offer.price + offer.fuel, 9));";
    assert_eq!(
        sent(&explained(&program(&format!("{before}{total}")))),
        [(32, Shared, true)]
    );
    assert_eq!(
        sent(&explained(&program(&format!("{after}{total}")))),
        [(32, Shared, false); 2]
    );
}

/// What is sent when each offer becomes `value` before it is endorsed.
fn sent_for(value: &str) -> Vec<(u32, Mechanism, bool)> {
    let body = format!(
        "let values = endorse offers.map(|offer| {value}) to {{trust: all}};
        output values to all = declassify values to {{read: all}};"
    );
    sent(&explained(&program(&body)))
}

#[test]
fn a_bidder_computes_what_an_honest_bid_could_make_anything() {
    for value in [
        "offer.price * offer.fuel",
        "offer.price + offer.fuel * miles",
        "!offer.price ^ offer.fuel",
    ] {
        assert_eq!(sent_for(value), [(32, Shared, true)], "{value}");
    }
}

#[test]
fn a_bidder_computes_anything_else_only_if_it_is_claimed() {
    for value in [
        "offer.price * 2",
        "offer.price * offer.price",
        "offer.price / miles",
        "min(offer.price, 9)",
    ] {
        assert_eq!(sent_for(value), [(32, Shared, false)], "{value}");
    }
    assert_eq!(
        sent_for("claimed(offer.price / miles)"),
        [(32, Shared, true)]
    );
    // Each could be anything, but not both at once: their sum is even.
    assert_eq!(
        sent_for("(offer.price + offer.fuel, offer.price - offer.fuel)"),
        [(32, Shared, false); 2]
    );
}

#[test]
fn a_bidder_does_not_say_what_follows_from_a_party() {
    let body = "input agents: [party] from Carrier {read: sender, trust: sender};
        let carriers = endorse agents.map(|agent| agent.value is Carrier) to {trust: all};
        output carriers to all = declassify carriers to {read: all};";
    assert_eq!(sent(&explained(&program(body))), [(32, Shared, false)]);
}

#[test]
fn the_report_lists_what_is_taken_at_a_bidders_word() {
    let report = explained(LANE).release_report();
    assert!(report.contains(
        "`claimed(offer.linehaul +| offer.fuel as u32 * miles)` is taken at the word of"
    ));
    assert!(explained(TENDER).claims.is_empty());
}

#[test]
fn a_claim_that_no_sender_can_make_is_computed_by_the_committee() {
    let body =
        "let prices = (endorse offers to {trust: all}).map(|offer| claimed(offer.price / miles));
        output total to all = declassify claimed(prices.sum()) to {read: all};";
    assert_eq!(sent(&explained(&program(body))), [(32, Shared, false)]);
}

#[test]
fn claimed_is_still_a_name() {
    let value = "{ let claimed = offer.price; let row = { claimed, other: claimed(claimed / miles) }; row.other }";
    assert_eq!(sent_for(value), [(32, Shared, true)]);
    let hidden = "{ let claimed = |price| price / miles; claimed(offer.price) }";
    assert_eq!(sent_for(hidden), [(32, Shared, false)]);
}

#[test]
fn a_bidder_computes_nothing_that_only_another_may_sway() {
    let body = "let sums = offers.map(|mine| offers.map(|theirs| {
            let fuel: u32 {trust: theirs.sender} = endorse mine.fuel to {trust: all};
            fuel * fuel
        }));
        state per ();
        state last: u32 = 0;
        last = sums.flatten().sum();";
    assert_eq!(sent(&explained(&program(body))), [(32, Shared, false)]);
}

#[test]
fn a_value_is_widened_after_it_is_sent() {
    let body = "let wide = endorse offers.map(|offer| offer.price as u64) to {trust: all};
        output total to all = declassify wide.sum() to {read: all};";
    assert_eq!(sent(&explained(&program(body))), [(32, Shared, false)]);
}

#[test]
fn a_recipient_finishes_what_it_may_read() {
    let total = "let total = (endorse offers to {trust: all}).sum_by(|offer| offer.price);";
    let finishes = |value: &str| {
        let text = program(&format!("{total} output per_mile to shipper = {value};"));
        explained(&text).stages[0].outputs[0].finished_by_recipient
    };
    assert!(finishes("(declassify total to {read: shipper}) + miles"));
    assert!(!finishes("declassify total + miles to {read: shipper}"));
}

/// The proof of an award discloses all that its party was sent.
#[test]
fn a_recipient_is_sent_no_more_than_its_output_says() {
    let told = "let offers = endorse offers to {trust: all};
        let total = declassify offers.sum_by(|offer| offer.price) to {read: shipper};
        let fuel = declassify offers.sum_by(|offer| offer.fuel) to {read: shipper};";
    for value in [
        "total / miles",
        "total % 1000",
        "total * total",
        "total * 1000",
        "total +| miles",
        "total >> 4",
        "total & 1",
        "total < 1000",
        "total == 1000",
        "total + fuel",
        "(total + miles) as u16",
    ] {
        let text = program(&format!("{told} output brief to shipper = {value};"));
        let is_left = explained(&text).stages[0].outputs[0].finished_by_recipient;
        assert!(!is_left, "the shipper is sent the operands of `{value}`");
    }
}

#[test]
fn a_release_is_opened_only_if_that_saves_more_than_the_round_trip() {
    let text = program(
        "let offers = endorse offers to {trust: all};
        let total = declassify offers.sum_by(|offer| offer.price) to {read: all};
        output over to all = declassify offers.sum_by(|offer| offer.fuel) > total * total to {read: all};",
    );
    let total = |round_trip_micros| {
        let network = Network {
            round_trip_micros,
            ..Network::default()
        };
        mechanism_of(
            &explained_with(
                &text,
                Options {
                    naive: false,
                    network,
                },
            ),
            "total",
        )
    };
    assert_eq!(total(1_000), Some(Replicated));
    assert_eq!(total(200_000), Some(Shared));
}

#[test]
fn what_only_operators_may_read_is_shared_within_and_between_stages() {
    let total = "let total = declassify (endorse offers to {trust: all}).sum_by(|offer| offer.price) to {read: 1 operator};";
    let used = "output square to all = declassify total * total to {read: all};";
    assert_eq!(
        mechanism_of(&explained(&program(&format!("{total}{used}"))), "total"),
        Some(Shared)
    );
    assert_eq!(
        mechanism_of(
            &explained(&program(&format!("{total} stage later; {used}"))),
            "total"
        ),
        Some(Shared)
    );
}

#[test]
fn a_released_lot_is_opened_if_it_saves_a_sorting_network() {
    let unpublished = LANE.replace("output lot to all;", "");
    assert_eq!(
        mechanism_of(&explained(&unpublished), "lot"),
        Some(Replicated)
    );
}
