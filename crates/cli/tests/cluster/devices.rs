//! No documented command locks a device's folder out, or takes it off its deployment.
#![cfg(target_os = "linux")]

use crate::{Expect, accounts::Market, lines::at};
use std::{fs, io::Write, process::Stdio};

#[test]
fn init_keeps_the_key_of_an_adopted_party_and_of_a_further_role() {
    let market = Market::open();
    let run = |words: &str| market.run(words).succeeds();
    market
        .admin(&market.desk("lane", "carrier=2 shipper=1"))
        .succeeds();
    market.join("broker", "lane", "carrier --role shipper");
    let adopted = "cluster/bidders/carrier-1";
    run(&format!(
        "account {adopted} apply --role carrier --company Old --keep-party"
    ));
    run(&format!(
        "registrar desk-lane accept {adopted}/application.txt"
    ));
    for home in [adopted, "broker", "broker/shipper"] {
        let folder = market.folder.path().join(home);
        run(&format!("bidder {home} auctions"));
        run(&format!("bidder {home} init {}", at("lane")));
        run(&format!("bidder {home} auctions"));

        // This is what the previous release's `init` left.
        for file in ["identity.key", "bidder.toml"] {
            fs::copy(
                market.folder.path().join("desk-lane").join(file),
                folder.join(file),
            )
            .unwrap();
        }
        run(&format!("bidder {home} auctions"));
    }
}

#[test]
fn a_folder_that_applies_elsewhere_goes_on_where_it_trades() {
    let market = Market::open();
    let run = |words: &str| market.run(words).succeeds();
    market.deploy("other");
    market.admin(&market.desk("lane", "shipper=1")).succeeds();
    market
        .admin(&market.desk("other", "carrier=1 shipper=1"))
        .succeeds();
    let code = market.join("acme", "lane", "shipper");
    run(r#"bidder acme post 7 {"miles":777} --round 1"#);
    market
        .with_code(
            &code,
            &format!("account acme apply {} --role carrier", at("other")),
        )
        .succeeds();
    run("registrar desk-other accept acme/application.txt");
    let listed = run("bidder acme postings --round 1");
    assert!(listed.contains("777"), "{listed}");
    // Only `other` has admitted the new role.
    run("bidder acme/carrier auctions");
}

#[test]
fn a_removal_is_made_although_the_account_changes_while_it_waits_for_the_code() {
    let market = Market::open();
    market.admin(&market.desk("lane", "carrier=1")).succeeds();
    let code = market.join("office", "lane", "carrier");
    let add = |name: &str| {
        market
            .with_code(
                &code,
                &format!("account {name} add-device {name} {}", at("lane")),
            )
            .succeeds()
    };
    add("stolen");
    let mut removal = market.run("account office remove-device stolen");
    let mut removal = removal.stdin(Stdio::piped()).spawn().unwrap();
    for name in ["laptop", "tablet", "phone"] {
        add(name);
    }
    removal
        .stdin
        .take()
        .unwrap()
        .write_all(code.as_bytes())
        .unwrap();
    assert!(removal.wait().unwrap().success());
    assert!(
        !market
            .run("account office show")
            .succeeds()
            .contains("stolen")
    );
}

#[test]
fn every_device_can_audit_after_another_is_removed() {
    let market = Market::open();
    market.admin(&market.desk("lane", "carrier=1")).succeeds();
    let code = market.join("office", "lane", "carrier");
    let owner = |words: &str| market.with_code(&code, words).succeeds();
    for name in ["laptop", "phone"] {
        owner(&format!("account {name} add-device {name} {}", at("lane")));
    }
    market.admin("close lane").succeeds();
    owner("account office remove-device phone");
    crate::name_auditor(market.run("audit --live office"), |words| {
        market.admin(words)
    });
    // The laptop has not heard of it.
    for home in ["office", "laptop"] {
        market.run(&format!("audit --live {home}")).succeeds();
    }
}
