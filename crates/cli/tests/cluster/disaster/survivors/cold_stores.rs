//! A record is called lost if the cold stores lack it, and only then.

use super::{ALL, Exchange, SURVIVORS, every_shard, once};
use crate::{Expect, Running, files_in, processes::until};
use std::{fs, os::unix::fs::symlink, path::PathBuf, thread, time::Duration};

/// Long enough for workers to give a record up.
const OUTAGE: Duration = Duration::from_secs(30);

impl Exchange {
    /// Rounds 0 to 2 are only in the survivors' cold stores. No node runs.
    fn with_cold_rounds() -> Self {
        let mut exchange = Self::new();
        exchange.trade(0..7);
        for (operator, shard) in every_shard() {
            let record = exchange.journal(operator, 0, &format!("record-d0-r2-s0-{shard}"));
            until(|| !record.exists());
        }
        exchange.nodes.clear();
        for operator in SURVIVORS.end..ALL.end {
            for object in exchange.objects(operator, "/d0-") {
                fs::remove_file(object).unwrap();
            }
        }
        exchange
    }

    fn objects(&self, operator: u8, part: &str) -> Vec<PathBuf> {
        let mut files = files_in(&self.path(&format!("operator-{operator}/cold")));
        files.retain(|it| it.to_string_lossy().contains(part));
        files
    }

    /// Starts the nodes while all access to these folders ends in an error.
    fn assert_round_0_outlasts_errors_in(&mut self, folders: &[PathBuf]) {
        for folder in folders {
            fs::rename(folder, folder.with_extension("away")).unwrap();
            symlink(folder, folder).unwrap();
        }
        self.spawn(ALL);
        let mut reading = self.run("bidder buyer-0 --round 0 --patience 600 results");
        let mut reader = Running(reading.spawn().unwrap());
        thread::sleep(OUTAGE);
        assert!(
            reader.0.try_wait().unwrap().is_none(),
            "a store's error passes for a loss"
        );
        for folder in folders {
            // In one step, or the store would seem empty in between.
            symlink(folder.with_extension("away"), folder.with_extension("back")).unwrap();
            fs::rename(folder.with_extension("back"), folder).unwrap();
        }
        assert!(reader.0.wait().unwrap().success());
        self.assert_bought(0, 100, 900);
    }
}

#[test]
fn a_plan_declares_the_records_that_the_cold_stores_lack() {
    let mut exchange = Exchange::with_cold_rounds();
    for operator in SURVIVORS {
        for object in exchange.objects(operator, "d0-1/r000000000001-") {
            fs::remove_file(object).unwrap();
        }
    }
    let plan = exchange.finish_plan(3, once);
    assert!(plan.contains("LOST: records of rounds 1\n"), "{plan}");
}

#[test]
fn a_plan_keeps_cold_records_of_which_no_worker_has_a_note() {
    let mut exchange = Exchange::with_cold_rounds();
    for (operator, shard) in every_shard() {
        fs::remove_dir_all(exchange.journal(operator, 0, &format!("horizon-d0-{shard}"))).unwrap();
    }
    let plan = exchange.refound(3, once);
    exchange.assert_all_kept(&plan, 7);
}

#[test]
fn no_party_is_told_of_a_loss_while_the_only_store_with_a_record_gives_errors() {
    let mut exchange = Exchange::with_cold_rounds();
    for operator in 1..3 {
        for object in exchange.objects(operator, "d0-0/r000000000000-") {
            fs::remove_file(object).unwrap();
        }
    }
    exchange.finish_plan(3, once);
    let contents = exchange.objects(0, "d0-0/r000000000000-s0/contents");
    exchange.assert_round_0_outlasts_errors_in(&[contents[0].parent().unwrap().into()]);
}

#[test]
fn nor_by_workers_that_have_no_note_of_what_their_failing_stores_hold() {
    let mut exchange = Exchange::with_cold_rounds();
    exchange.finish_plan(3, once);
    let mut folders = Vec::new();
    for operator in SURVIVORS {
        fs::remove_dir_all(exchange.journal(operator, 0, "horizon-d0-0")).unwrap();
        let horizon = exchange.objects(operator, "d0-0/horizon");
        folders.push(horizon[0].parent().unwrap().into());
    }
    exchange.assert_round_0_outlasts_errors_in(&folders);
}

/// These have lost their disks.
const WITH_FAILING_STORES: [u8; 3] = [3, 4, 5];

impl Exchange {
    /// No node has run since.
    fn with_round_1_declared_lost() -> Self {
        let mut exchange = Self::with_cold_rounds();
        for operator in SURVIVORS {
            for object in exchange.objects(operator, "/r000000000001-") {
                fs::remove_file(object).unwrap();
            }
        }
        let plan = exchange.finish_plan(3, once);
        assert!(plan.contains("LOST: records of rounds 1\n"), "{plan}");
        exchange
    }

    fn assert_failing_stores_hide_no_loss(&mut self) {
        for operator in WITH_FAILING_STORES {
            let store = self.path(&format!("operator-{operator}/cold"));
            fs::rename(&store, store.with_extension("away")).unwrap();
            symlink(&store, &store).unwrap();
        }
        self.start(ALL);
        let refusal = self.run("bidder carrier-1 --round 1 results").fails();
        assert!(refusal.contains("may have had awards"), "{refusal}");
    }

    fn set_keep_rounds(&self, from: u64, to: u64) {
        let [from, to] = [from, to].map(|it| format!("keep_rounds = {it}\n"));
        for operator in ALL {
            let file = self.path(&format!("operator-{operator}/operator.toml"));
            let text = fs::read_to_string(&file).unwrap();
            fs::write(file, text.replace(&from, &to)).unwrap();
        }
    }
}

#[test]
fn a_declared_loss_is_told_although_three_stores_fail_from_the_start() {
    Exchange::with_round_1_declared_lost().assert_failing_stores_hide_no_loss();
}

#[test]
fn a_declared_loss_is_told_although_three_stores_fail_once_they_have_passed_it() {
    let mut exchange = Exchange::with_round_1_declared_lost();
    exchange.start(ALL);
    for operator in WITH_FAILING_STORES {
        until(|| {
            exchange
                .objects(operator, "/r000000000002-s0/contents")
                .len()
                == 2
        });
    }
    exchange.nodes.clear();
    exchange.assert_failing_stores_hide_no_loss();
}

#[test]
fn an_old_voucher_that_no_survivor_has_is_made_again_before_its_round_goes_cold() {
    let mut exchange = Exchange::configured();
    exchange.set_keep_rounds(0, 99);
    exchange.start(ALL);
    exchange.deploy();
    exchange.trade(0..7);
    exchange.nodes.clear();
    for (operator, shard) in every_shard() {
        for round in [0, 1] {
            let voucher = format!("voucher-d0-r{round}-s0-{shard}");
            fs::remove_dir_all(exchange.journal(operator, 0, &voucher)).unwrap();
        }
    }
    exchange.set_keep_rounds(99, 0);
    let plan = exchange.refound(3, once);
    until(|| exchange.objects(0, "/r000000000002-s0/contents").len() == 2);
    exchange.assert_all_kept(&plan, 7);
    let proof = exchange.ok("bidder carrier-0 --round 1 prove award 0");
    fs::write(exchange.path("proof.json"), proof).unwrap();
    exchange.ok("verify proof.json --cluster cluster.toml");
}
