//! An account's last change outlasts a disaster.

use super::{Exchange, once};
use crate::Expect;
use std::fs;

#[test]
fn a_device_stays_removed_although_a_survivor_hides_that() {
    const NEW: &str = "--cluster cluster.toml --deployment budget";
    let mut exchange = Exchange::new();
    let desk = exchange.ok(&format!("bidder desk init {NEW}"));
    exchange.ok(&format!("admin registrar budget {} carrier=1", desk.trim()));
    let code = exchange.ok(&format!(
        "account office apply {NEW} --role carrier --company Acme"
    ));
    exchange.ok("registrar desk accept office/application.txt");
    fs::write(exchange.path("code"), code).unwrap();
    let owner = |exchange: &Exchange, words: &str| {
        let code = fs::File::open(exchange.path("code")).unwrap();
        exchange
            .run(&format!("account {words}"))
            .stdin(code)
            .succeeds()
    };
    owner(&exchange, &format!("phone add-device stolen {NEW}"));
    exchange.close(0);
    exchange.ok("bidder buyer-0 --round 0 results");

    exchange.hide(|exchange| drop(owner(exchange, "office remove-device stolen")));
    exchange.refound(4, once);

    assert!(!exchange.ok("account office show").contains("stolen"));
    exchange.ok("bidder office auctions");
    exchange.run("bidder phone auctions").fails();
}
