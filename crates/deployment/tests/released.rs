//! A rule that is too large for the log is compiled again at each start. So each later release must
//! make of it the very program that 8ac24a05 made. The hashes are that release's.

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
