//! Disasters with an operator that has been away.

use super::{ALL, Exchange, once};
use crate::{Expect, agent::Agent, processes::until};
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
    assert!(plan.contains("LOST: records of rounds 2\n"), "{plan}");
    let refusal = exchange.run("bidder member-0 --round 2 results").fails();
    assert!(refusal.contains("may have had awards"), "{refusal}");
    exchange.admit_member(1);
    exchange.give(3, 13);
    exchange.assert_given(3, 13);
}

#[test]
fn a_result_under_a_rule_with_state_is_kept_from_the_moment_that_it_can_be_read() {
    let mut exchange = with_a_budget_under_seeds_that_a_survivor_missed();
    let plan = exchange.refound(3, once);
    assert!(plan.contains("kept: rounds 0 to 2"), "{plan}");
    for round in 0..3 {
        exchange.assert_bought(round, 100, 900 - 100 * round as u32);
        exchange.ok(&format!("bidder carrier-0 --round {round} prove award 0"));
    }
}

#[test]
fn a_rule_stops_and_refuses_bids_if_damage_has_destroyed_its_state() {
    let mut exchange = with_a_budget_under_seeds_that_a_survivor_missed();
    for (operator, shard) in (0..2).flat_map(|it| [(it, 0), (it, 1)]) {
        until(|| {
            exchange
                .journal(operator, 0, &format!("voucher-d0-r2-s0-{shard}"))
                .exists()
        });
    }
    exchange.nodes.clear();
    for (operator, shard) in (0..3).flat_map(|it| [(it, 0), (it, 1)]) {
        for kind in ["record", "intake"] {
            let journal = format!("{kind}-d0-r2-s0-{shard}");
            fs::remove_dir_all(exchange.journal(operator, 0, &journal)).ok();
        }
    }
    let plan = exchange.finish_plan(3, once);
    for line in [
        "LOST: records of rounds 2\n",
        "STOPPED: ",
        "that round 3 needs",
    ] {
        assert!(plan.contains(line), "{plan}");
    }
    exchange.start(ALL);
    for round in 2..5 {
        let bid = format!(r#"bidder carrier-1 --round {round} bid offers 0 {{"price":1}}"#);
        let refusal = exchange.run(&bid).fails();
        assert!(refusal.contains("closed"), "{refusal}");
    }
    let bid = r#"bidder carrier-1 --round 5 bid offers 0 {"price":1}"#;
    let refusal = exchange.run(bid).fails();
    assert!(refusal.contains("retired after round 4"), "{refusal}");
    for round in [2, 3] {
        let results = format!("bidder carrier-1 --round {round} results");
        let refusal = exchange.run(&results).fails();
        assert!(refusal.contains("may have had awards"), "{refusal}");
    }

    // It stays stopped, and its rounds stay readable.
    let plan = exchange.refound(3, once);
    assert!(!plan.contains("STOPPED"), "{plan}");
    assert!(exchange.run(bid).fails().contains("retired"));
    exchange.assert_bought(1, 100, 800);
}

#[test]
fn a_rule_with_state_goes_on_although_a_survivor_has_missed_the_last_seeds() {
    let mut exchange = with_a_budget_under_seeds_that_a_survivor_missed();
    exchange.offer(0, 3, 50);
    exchange.refound(3, once);
    exchange.close(3);
    exchange.assert_bought(3, 50, 650);
}

#[test]
fn a_round_without_a_voucher_is_read_and_proved_although_two_ceremonies_were_missed() {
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
    exchange.nodes.clear();
    for (operator, shard) in (0..2).flat_map(|it| [(it, 0), (it, 1)]) {
        fs::remove_dir_all(exchange.journal(operator, 0, &format!("voucher-d0-r4-s0-{shard}")))
            .ok();
    }
    exchange.refound(3, once);
    let agent = Agent::at(exchange.path("carrier-0"));
    let running = agent.start();
    agent.until("/v1/awards", |it| it[0]["round"] == 4);
    drop(running);
    exchange.ok("bidder carrier-0 --round 4 prove award 0");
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
        plan.contains("kept: rounds 0 to 2") && !plan.contains("LOST"),
        "{plan}"
    );
    exchange.give(3, 13);
    exchange.admit_member(1);
    for round in 0..4 {
        exchange.assert_given(round, 10 + round as u32);
    }
}

#[test]
fn an_operator_that_has_missed_two_resumptions_joins_with_its_old_disks() {
    let mut exchange = Exchange::of_gifts();
    exchange.admit_member(1);
    exchange.give(0, 111);
    exchange.nodes.clear();
    exchange.copy("operator-6", "away");
    exchange.refound(3, once);
    exchange.give(1, 222);

    let plan = exchange.finish_plan(3, once);
    exchange.copy("away", "operator-6");
    let hash = plan.split_whitespace().last().unwrap();
    once(&mut exchange.at(6, &format!("refound finish {hash}")));
    // Its worker's seat has gone to another folder meanwhile.
    exchange.at(6, "folder --index 0 --replaces 2").succeeds();
    exchange.start(ALL);
    exchange.nodes.retain(|operator, _| *operator >= 2);
    exchange.give(2, 333);
    for (round, gift) in [(0, 111), (1, 222), (2, 333)] {
        exchange.assert_given(round, gift);
    }
}
