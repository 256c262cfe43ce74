//! An account has one number, in every deployment and through every version of its rule.
#![cfg(target_os = "linux")]

use crate::{Expect, Running, accounts::Market, example};
use serde_json::Value as Json;

pub fn at(rule: &str) -> String {
    format!("--cluster cluster/cluster.toml --deployment {rule}")
}

impl Market {
    pub fn deploy(&self, rule: &str) {
        self.admin(&format!("deploy --any-network --name {rule}"))
            .arg(example("lane"))
            .succeeds();
    }

    /// The words that make `desk-RULE` the registrar.
    pub fn desk(&self, rule: &str, budget: &str) -> String {
        let key = self
            .run(&format!("bidder desk-{rule} init {}", at(rule)))
            .succeeds();
        format!("registrar {rule} {} {budget}", key.trim())
    }

    /// Gives the recovery code.
    pub fn join(&self, home: &str, rule: &str, role: &str) -> String {
        let words = format!(
            "account {home} apply {} --role {role} --company {home}",
            at(rule)
        );
        let code = self.run(&words).succeeds();
        self.run(&format!(
            "registrar desk-{rule} accept {home}/application.txt"
        ))
        .succeeds();
        code
    }

    /// The folder has the party's name.
    pub fn admit_bare(&self, party: &str) {
        let key = self
            .run(&format!("bidder {party} init {}", at("lane")))
            .succeeds();
        self.admin(&format!("admit lane {party}={}", key.trim()))
            .succeeds();
    }

    fn adopt(&self, party: &str) {
        let (role, _) = party.split_once('-').unwrap();
        self.run(&format!(
            "account {party} apply --keep-party --role {role} --company Keel"
        ))
        .succeeds();
        self.run(&format!(
            "registrar desk-lane accept {party}/application.txt"
        ))
        .succeeds();
    }

    /// Those that are not revoked.
    fn parties(&self, home: &str, rule: &str) -> Vec<Json> {
        let shown: Json = self
            .run(&format!("account {home} show"))
            .succeeds()
            .parse()
            .unwrap();
        let parties = shown["parties"].as_array().unwrap().iter();
        let here = parties.filter(|it| it["deployment"] == rule && it["revoked"] == false);
        here.map(|it| it["party"].clone()).collect()
    }
}

#[test]
fn a_registrar_gives_no_number_twice_and_lets_nobody_back_in_under_a_new_version() {
    let market = Market::open();
    market
        .admin(&market.desk("lane", "carrier=3 shipper=1"))
        .succeeds();
    let [gone, broker] = ["gone", "broker"].map(|home| market.join(home, "lane", "carrier"));
    market.admin("revoke lane carrier-100000").succeeds();
    market
        .admin("succeed lane --name lane-2 --begin")
        .arg(example("lane"))
        .succeeds();

    let apply = |code, words| {
        market
            .with_code(code, &format!("account {words} {}", at("lane-2")))
            .succeeds()
    };
    apply(&gone, "gone apply");
    market
        .run(&format!("bidder desk-lane init {}", at("lane-2")))
        .succeeds();
    market
        .run("registrar desk-lane accept gone/application.txt")
        .fails();
    assert!(market.parties("gone", "lane").is_empty());
    apply(&broker, "broker apply --role shipper");
    market
        .run("registrar desk-lane accept broker/application.txt")
        .succeeds();
    assert_eq!(
        market.parties("broker", "lane"),
        ["carrier-100001", "shipper-100001"]
    );
}

#[test]
fn a_company_has_one_number_under_two_rules_and_no_number_means_two_companies() {
    let market = Market::open();
    market.deploy("other");
    for rule in ["lane", "other"] {
        market.admin(&market.desk(rule, "carrier=3")).succeeds();
    }
    let [_, code] = ["first", "second"].map(|home| market.join(home, "lane", "carrier"));
    market
        .with_code(&code, &format!("account second apply {}", at("other")))
        .succeeds();
    market
        .run("registrar desk-other accept second/application.txt")
        .succeeds();
    market.join("third", "other", "carrier");
    for rule in ["lane", "other"] {
        assert_eq!(market.parties("second", rule), ["carrier-100001"]);
    }
    assert_eq!(market.parties("third", "other"), ["carrier-100002"]);
}

#[test]
fn a_late_administrator_fills_no_budget_and_five_who_ask_again_do() {
    let market = Market::open();
    let appointment = market.desk("lane", "carrier=2");
    let admin = |operator: u8, words: &str| {
        market.admin(&format!("--admin-key {operator}=cluster/admin.key {words}"))
    };
    let by_five = || {
        let mut five = [0, 1, 2, 3, 4].map(|it| Running(admin(it, &appointment).spawn().unwrap()));
        assert!(five.iter_mut().all(|it| it.0.wait().unwrap().success()));
    };
    let left = || {
        market
            .run("registrar desk-lane budget")
            .succeeds()
            .parse::<Json>()
            .unwrap()["left"]
            .clone()
    };
    // So the appointment is of protocol 13, however slowly the operators have told their releases.
    crate::processes::until(|| market.admin("release").status().unwrap().success());
    by_five();
    market.join("first", "lane", "carrier");
    admin(5, &appointment).succeeds();
    assert!(!admin(5, "pending").succeeds().contains("registrar"));
    assert_eq!(left(), 1);
    by_five();
    assert_eq!(left(), 2);
}

#[test]
fn adopted_parties_keep_a_number_that_is_above_the_registrars_first() {
    let market = Market::open();
    let broker = ["carrier-123456", "shipper-123456"];
    for party in broker {
        market.admit_bare(party);
    }
    market
        .admin(&market.desk("lane", "carrier=1 shipper=1"))
        .succeeds();
    for party in broker {
        market.adopt(party);
    }
    for party in broker {
        assert_eq!(market.parties(party, "lane"), [party]);
    }
}

#[test]
fn a_dismissal_spares_the_numbers_that_an_appointment_has_skipped() {
    let market = Market::open();
    let [bare, adopted] = ["carrier-123456", "carrier-123457"];
    market.admit_bare(bare);
    market.admit_bare(adopted);
    market.admin(&market.desk("lane", "carrier=2")).succeeds();
    market.adopt(adopted);
    market.join("fake", "lane", "carrier");
    market
        .admin("registrar lane --dismiss --revoke-from 100000")
        .succeeds();
    assert!(market.parties("fake", "lane").is_empty());
    assert_eq!(market.parties(adopted, "lane"), [adopted]);
    // Only an account shows whether its party is revoked.
    market.admin(&market.desk("lane", "carrier=1")).succeeds();
    market.adopt(bare);
    assert_eq!(market.parties(bare, "lane"), [bare]);
}
