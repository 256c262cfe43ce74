//! A refounding loses an account's last change.

use super::{ALL, Exchange, once};
use crate::{Expect, agent::Agent, processes::until};
use std::fs;

#[test]
fn an_owner_is_told_of_a_lost_removal_and_bids_once_it_has_repeated_that() {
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

    exchange.nodes.clear();
    for survivor in 0..4 {
        exchange.copy(
            &format!("operator-{survivor}"),
            &format!("backup-{survivor}"),
        );
    }
    exchange.start(ALL);
    owner(&exchange, "office remove-device stolen");
    exchange.nodes.clear();
    for survivor in 0..4 {
        exchange.copy(
            &format!("backup-{survivor}"),
            &format!("operator-{survivor}"),
        );
    }
    exchange.refound(4, once);

    assert!(exchange.ok("account office show").contains("stolen"));
    let said = exchange.run("bidder office auctions").fails();
    assert!(said.contains("lost the removal"), "{said}");
    let office = Agent::at(exchange.path("office"));
    let _running = office.start();
    until(|| {
        office
            .ask("GET /v1/rounds/1/bids", "")
            .1
            .to_string()
            .contains("lost the removal")
    });

    assert!(!owner(&exchange, "office remove-device stolen").contains("stolen"));
    office.await_restart(|it| it["cluster"] == "connected");
}
