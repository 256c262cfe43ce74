//! Refoundings with an operator that has been away.

use super::{ALL, Exchange, once};
use crate::{Expect, agent::Agent, formats::contents, processes::until};
use std::fs;

/// Every gift goes to a member who need not be admitted yet.
const GIFTS: &str = "
committee 7 tolerating 2;
family Member;

program gifts(donor: Member, heir: Member) {
    input gift: u32? from donor {read: donor, trust: donor};
    let gift = endorse gift to {trust: all};
    let given = declassify gift.or(0) to {read: heir};
    output given to heir;
}";

impl Exchange {
    fn of_gifts() -> Self {
        let mut exchange = Self::configured();
        exchange.start(ALL);
        fs::write(exchange.path("gifts.bh"), GIFTS).unwrap();
        exchange.ok("admin deploy --any-network gifts.bh --shards 1");
        exchange.admit_member(0);
        fs::write(
            exchange.path("gifts.csv"),
            "donor,heir\nmember-0,member-1\n",
        )
        .unwrap();
        for round in 0..5 {
            exchange.ok(&format!("admin list gifts gifts.csv --round {round}"));
        }
        exchange
    }

    fn admit_member(&self, number: u8) {
        let init = format!("bidder member-{number} init --cluster cluster.toml --deployment gifts");
        let key = self.ok(&init);
        self.ok(&format!("admin admit gifts member-{number}={}", key.trim()));
    }

    /// Waits until all who run have stored the round.
    fn give(&self, round: u64, gift: u32) {
        self.ok(&format!(
            "bidder member-0 --round {round} bid gift 0 {gift}"
        ));
        self.ok(&format!("admin close gifts --round {round}"));
        for operator in self.nodes.keys() {
            let voucher = format!("operator-{operator}/worker-0/journal-voucher-d0-r{round}-s0-0");
            until(|| self.path(&voucher).exists());
        }
    }

    fn assert_given(&self, round: u64, gift: u32) {
        let results = self.ok(&format!("bidder member-1 --round {round} results"));
        assert!(
            results.contains(&format!(r#""given":{gift}}}"#)),
            "{results}"
        );
    }
}

impl Exchange {
    /// The operator stays away from here on.
    fn renew_without(&mut self, operator: u8, epoch: u32) {
        self.ok("keygen --out new.key");
        self.ok(&format!(
            "roster sign {operator} --root root-{operator}.key --key new.key --out {operator}.json"
        ));
        self.ok(&format!("roster rotate {operator}.json"));
        self.nodes.remove(&operator);
        let identity = self.path(&format!("operator-{operator}/identity.key"));
        fs::rename(self.path("new.key"), identity).unwrap();
        until(|| {
            let status = self.run("status --admin-key 0=admin.key").output();
            String::from_utf8_lossy(&status.unwrap().stdout).contains(&format!("epoch {epoch},"))
        });
    }
}

/// The buyer has just read round 2.
fn with_a_budget_under_seeds_that_a_survivor_missed() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.renew_without(2, 1);
    for round in 0..3 {
        exchange.list(round + 1);
        exchange.offer(0, round, 100);
        exchange.close(round);
    }
    exchange.assert_bought(2, 100, 700);
    exchange
}

fn with_a_survivor_that_missed_the_seeds_of_round_2() -> Exchange {
    let mut exchange = Exchange::of_gifts();
    exchange.renew_without(2, 1);
    // Only the last of these opens under the new seeds.
    for round in 0..3 {
        exchange.give(round, 10 + round as u32);
    }
    exchange
}

#[test]
fn a_published_round_that_nobody_can_finish_does_not_run_again() {
    let mut exchange = with_a_survivor_that_missed_the_seeds_of_round_2();
    exchange.nodes.clear();
    for operator in 0..2 {
        let record = format!("operator-{operator}/worker-0/journal-record-d0-r2-s0-0");
        fs::remove_dir_all(exchange.path(&record)).unwrap();
    }
    let plan = exchange.refound(3, once);
    assert!(
        plan.contains("CUT: round 2 from stage 0") && plan.contains("VOID: round 3 and"),
        "{plan}"
    );
    let refusal = exchange.run("bidder member-0 --round 2 results").fails();
    assert!(refusal.contains("may have had awards"), "{refusal}");
    exchange.admit_member(1);
    exchange.give(3, 13);
    exchange.assert_given(3, 13);
}

#[test]
fn a_result_under_a_rule_with_state_is_kept_from_the_moment_that_it_can_be_read() {
    let mut exchange = with_a_budget_under_seeds_that_a_survivor_missed();
    exchange.expects_stop = true;
    let plan = exchange.refound(3, once);
    assert!(plan.contains("kept: rounds 0 to 2"), "{plan}");
    for round in 0..3 {
        exchange.assert_bought(round, 100, 900 - 100 * round as u32);
        exchange.ok(&format!("bidder carrier-0 --round {round} prove award 0"));
    }
}

#[test]
fn a_rule_with_state_stops_at_a_published_round_whose_records_are_destroyed() {
    let mut exchange = with_a_budget_under_seeds_that_a_survivor_missed();
    exchange.nodes.clear();
    for operator in 0..2 {
        fs::remove_dir_all(exchange.journal(operator, 0, "record-d0-r2-s0-0")).ok();
    }
    exchange.expects_stop = true;
    let plan = exchange.refound(3, once);
    assert!(
        plan.contains("CUT: round 2 ") && plan.contains("STOPPED"),
        "{plan}"
    );
    for round in [2, 3] {
        let bid = format!(r#"bidder carrier-1 --round {round} bid offers 0 {{"price":1}}"#);
        exchange.run(&bid).fails();
    }
    let refusal = exchange.run("bidder carrier-1 --round 2 results").fails();
    assert!(refusal.contains("may have had awards"), "{refusal}");

    // It stays stopped, and its rounds stay readable.
    let plan = exchange.refound(3, once);
    assert!(
        !plan.contains("VOID") && !plan.contains("STOPPED"),
        "{plan}"
    );
    exchange.assert_bought(1, 100, 800);
}

#[test]
#[should_panic(expected = "a refounding has stopped a rule with state")]
fn a_rule_with_state_goes_on_although_a_survivor_has_missed_the_last_seeds() {
    let mut exchange = with_a_budget_under_seeds_that_a_survivor_missed();
    exchange.found_successor(3, once);
}

#[test]
fn a_kept_round_waits_for_no_voucher_whose_seeds_are_lost() {
    let mut exchange = Exchange::new();
    exchange.renew_without(6, 1);
    exchange.ok("roster update");
    (0..2).for_each(|round| exchange.close(round));
    exchange.renew_without(2, 2);
    exchange.ok("roster update");
    (2..4).for_each(|round| exchange.close(round));
    // This round is under epoch 2, and the state that it starts from is under epoch 1.
    exchange.list(4);
    exchange.offer(0, 4, 100);
    exchange.close(4);
    exchange.assert_bought(4, 100, 900);
    // Each shard releases its results only once all five that run have stored them.
    exchange.nodes.clear();
    for (operator, shard) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let voucher = format!("voucher-d0-r4-s0-{shard}");
        fs::remove_dir_all(exchange.journal(operator, 0, &voucher)).unwrap();
    }
    exchange.expects_stop = true;
    let plan = exchange.refound(3, once);
    assert!(plan.contains("kept: rounds 0 to 4"), "{plan}");
    let agent = Agent::at(exchange.path("carrier-0"));
    let _running = agent.start();
    agent.until("/v1/awards", |it| it[0]["round"] == 4);
}

#[test]
fn an_award_can_be_proved_although_the_disaster_comes_as_soon_as_it_is_read() {
    let mut exchange = Exchange::of_gifts();
    exchange.renew_without(2, 1);
    (0..2).for_each(|round| exchange.give(round, 10));
    exchange.ok("bidder member-0 --round 2 bid gift 0 12");
    exchange.ok("admin close gifts --round 2");
    exchange.ok("bidder member-0 --round 2 results");
    exchange.refound(3, once);
    exchange.ok("bidder member-0 --round 1 prove award 0");
    let proof = exchange
        .run("bidder member-0 --round 2 --patience 10 prove award 0")
        .output();
    assert!(proof.unwrap().status.success(), "a kept award has no proof");
}

#[test]
fn a_rule_without_state_goes_on_although_a_survivor_has_missed_the_last_seeds() {
    let mut exchange = with_a_survivor_that_missed_the_seeds_of_round_2();
    let plan = exchange.refound(3, once);
    assert!(
        plan.contains("kept: rounds 0 to 2") && plan.contains("LOST: a seed"),
        "{plan}"
    );
    exchange.give(3, 13);
    exchange.admit_member(1);
    for round in [0, 1, 3] {
        exchange.assert_given(round, 10 + round as u32);
    }
    let refusal = exchange.run("bidder member-1 --round 2 results").fails();
    assert!(refusal.contains("the keys to round 2"), "{refusal}");
}

#[test]
fn an_operator_that_has_missed_two_refoundings_keeps_nothing_that_the_first_has_voided() {
    let mut exchange = Exchange::of_gifts();
    exchange.admit_member(1);
    // The survivors hide round 0, so that it is void.
    exchange.nodes.clear();
    let copy_survivors = |exchange: &Exchange, from, to| {
        for operator in 0..3 {
            exchange.copy(&format!("{from}-{operator}"), &format!("{to}-{operator}"));
        }
    };
    copy_survivors(&exchange, "operator", "early");
    exchange.start(ALL);
    exchange.give(0, 111);
    exchange.nodes.clear();
    exchange.copy("operator-6", "away");
    copy_survivors(&exchange, "early", "operator");
    assert!(exchange.refound(3, once).contains("VOID: round 0"));
    exchange.give(0, 222);

    let plan = exchange.found_successor(3, once);
    exchange.copy("away", "operator-6");
    let hash = plan.split_whitespace().last().unwrap();
    once(&mut exchange.at(6, &format!("refound finish {hash}")));
    exchange.start(ALL);
    let mut void = contents(&exchange.path("away"));
    let kinds = ["journal-record-", "journal-voucher-", "journal-results-"];
    void.retain(|file, _| kinds.iter().any(|it| file.to_string_lossy().contains(it)));
    assert!(void.len() >= 2);
    for (file, bytes) in void {
        let name = file.strip_prefix(exchange.path("away")).unwrap();
        let now = fs::read(exchange.path("operator-6").join(name)).ok();
        assert!(now != Some(bytes), "{name:?} is still the void one");
    }
    exchange.nodes.retain(|operator, _| *operator >= 2);
    exchange.give(1, 333);
    exchange.assert_given(0, 222);
    exchange.assert_given(1, 333);
}
