//! A rule that is too large for the log is compiled again at each start. So each later release must
//! make of it the very program that its own release made. The hashes are 8ac24a05's, unless a test names another.

use bulkhead_compiler::reproduce;

fn is_reproduced(source: &str, hash: &str) -> bool {
    reproduce(source, Default::default()).any(|it| it.hash().to_string() == hash)
}

#[test]
fn a_rule_that_adds_inferred_amounts_keeps_its_program() {
    let hash = "b25dc1434073b1af66fd2db2685abe53105d3c954ff2466d2321d66d1abad961";
    assert!(is_reproduced(include_str!("released/sum.bh"), hash));
}

#[test]
fn a_rule_with_a_value_for_the_operators_keeps_its_program() {
    let hash = "189882e854ae1026067090818bbd6ea45cb80488aa0e8f98e5045a9ccdda6c43";
    let source = include_str!("released/for_operators.bh");
    assert!(is_reproduced(source, hash), "the upgrade stops it");
}

#[test]
fn so_does_one_whose_value_for_the_operators_outlasts_its_stage() {
    let hash = "59896d8696ec37f62111aeb9a31242f624b08c44ee5c5615f8934544cf4c343a";
    assert!(is_reproduced(
        include_str!("released/for_operators_later.bh"),
        hash
    ));
}

#[test]
fn the_lane_of_4760f03e_runs_on_though_it_can_no_longer_be_deployed() {
    let hash = "3465e4670c48b49dc7d0f5e0dfef87262ad296ff58fdd146c2d490d8be72087c";
    let source = include_str!("released/lane.bh");
    assert!(is_reproduced(source, hash));
    let errors = bulkhead_compiler::compile(source, Default::default()).unwrap_err();
    assert_eq!(errors[0].code, "steered-order");
    assert!(bulkhead_compiler::Split::of_deployed(source, Default::default()).is_ok());
}

#[test]
fn a_lot_that_4760f03e_left_in_shares_stays_there() {
    let hash = "c53b7fde3eccbb4be3c39a67f2e2bf9fb63891aea1e0227495f5124d5c023577";
    assert!(is_reproduced(
        include_str!("released/unopened_lot.bh"),
        hash
    ));
}
