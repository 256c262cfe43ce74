//! Workers that are down, and serve no shard, hold up no revocation.

use super::{Exchange, SURVIVORS};
use crate::Expect;

#[test]
fn a_revocation_ends_although_three_operators_have_a_dead_worker() {
    let mut exchange = Exchange::with_spares();
    for operator in SURVIVORS {
        exchange.nodes.get_mut(&operator).unwrap().pop();
    }
    exchange.ok("admin revoke budget carrier-0");
    let bid = r#"bidder carrier-0 --round 0 bid offers 0 {"price":1}"#;
    let said = exchange.run(bid).fails();
    assert!(said.contains("revoked"), "{said}");
}
