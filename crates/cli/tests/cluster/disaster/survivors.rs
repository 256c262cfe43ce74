//! Whatever is on any disk of an honest survivor is kept. Operators 0 to 2 survive.

mod absences;
mod cold_stores;
mod dead_spares;
mod siblings;

use super::{ALL, Exchange, once};
use crate::{Expect, example, files_in, processes::until, refounding::killed_and_repeated};
use std::{fs, ops::Range, path::PathBuf, process::Command};

const SURVIVORS: Range<u8> = 0..3;
const SHARDS: Range<u8> = 0..2;

impl Exchange {
    /// Each survivor has a second worker, which is its spare.
    fn with_spares() -> Self {
        let mut exchange = Self::configured();
        for operator in SURVIVORS {
            let file = exchange.path(&format!("operator-{operator}/operator.toml"));
            let text = fs::read_to_string(&file).unwrap();
            let config: toml::Value = toml::from_str(&text).unwrap();
            let address = config["control"]["address"].as_str().unwrap();
            let (host, _) = address.split_once(':').unwrap();
            let spare =
                format!("[[workers]]\naddress = \"{host}:740{operator}\"\nfolder = \"worker-1\"\n");
            fs::write(file, text.replace("spares = 0", "spares = 1") + &spare).unwrap();
            exchange.at(operator, "folder --index 1").succeeds();
        }
        exchange.start(ALL);
        exchange.deploy();
        exchange
    }

    fn journal(&self, operator: u8, worker: u8, name: &str) -> PathBuf {
        self.path(&format!(
            "operator-{operator}/worker-{worker}/journal-{name}"
        ))
    }

    /// A worker has a shard's records only if it has served that shard.
    fn mark_spare_as_former_home(&self, operator: u8, shard: u8) {
        let [home, spare] =
            [0, 1].map(|it| format!("operator-{operator}/worker-{it}/journal-mark-d0-{shard}"));
        self.copy(&home, &spare);
    }

    /// Each round takes 100 from the budget. Waits until the survivors have stored it.
    fn trade(&self, rounds: Range<u64>) {
        for round in rounds {
            self.offer(0, round, 100);
            self.close(round);
            self.list(round + 1);
            for (operator, shard) in every_shard() {
                let voucher = format!("voucher-d0-r{round}-s0-{shard}");
                until(|| self.journal(operator, 0, &voucher).exists());
            }
        }
    }

    fn assert_all_kept(&self, plan: &str, rounds: u64) {
        let kept = format!("kept: rounds 0 to {}", rounds - 1);
        assert!(plan.contains(&kept) && !plan.contains("LOST"), "{plan}");
        self.offer(0, rounds, 100);
        self.close(rounds);
        for round in 0..=rounds {
            self.assert_bought(round, 100, 900 - 100 * round as u32);
            self.ok(&format!("bidder carrier-0 --round {round} prove award 0"));
        }
    }
}

fn every_shard() -> impl Iterator<Item = (u8, u8)> {
    SURVIVORS.flat_map(|operator| SHARDS.map(move |shard| (operator, shard)))
}

#[test]
fn rounds_are_kept_if_the_shards_move_to_spares_while_the_survivors_stop() {
    let mut exchange = Exchange::with_spares();
    exchange.trade(0..3);
    exchange.nodes.retain(|it, _| SURVIVORS.contains(it));
    for nodes in exchange.nodes.values_mut() {
        nodes.remove(1);
    }
    for (operator, shard) in every_shard() {
        until(|| {
            exchange
                .journal(operator, 1, &format!("mark-d0-{shard}"))
                .exists()
        });
    }
    let plan = exchange.refound(3, once);
    exchange.assert_all_kept(&plan, 3);
}

#[test]
fn an_operator_with_new_disks_keeps_its_spare() {
    let mut exchange = Exchange::with_spares();
    let plan = exchange.finish_plan(4, once);
    for disk in ["control", "worker-0", "worker-1"] {
        let disk = exchange.path(&format!("operator-0/{disk}"));
        fs::remove_dir_all(&disk).unwrap();
        fs::create_dir(disk).unwrap();
    }
    let hash = plan.split_whitespace().last().unwrap();
    once(&mut exchange.at(0, &format!("refound finish {hash}")));
    exchange.spawn(ALL);
    let load = |worker| {
        let has = |shard: &u8| {
            exchange
                .journal(0, worker, &format!("mark-d0-{shard}"))
                .exists()
        };
        SHARDS.filter(has).count()
    };
    until(|| load(0) + load(1) == 2);
    assert!([[2, 0], [0, 2]].contains(&[0, 1].map(load)));
}

#[test]
fn records_vouchers_and_books_are_gathered_from_every_folder_although_each_step_is_killed() {
    let mut exchange = Exchange::with_spares();
    exchange.trade(0..3);
    // These links keep the books of round 3 as they were before its record was stored.
    let links = |operator, shard| format!("books-{operator}-{shard}");
    for (operator, shard) in every_shard() {
        let books = exchange.journal(operator, 0, &format!("intake-d0-r3-s0-{shard}"));
        let paths = [books, exchange.path(&links(operator, shard))];
        Command::new("cp").arg("-al").args(paths).succeeds();
    }
    exchange.trade(3..4);
    exchange.nodes.clear();
    for (operator, shard) in every_shard() {
        let journal = |worker, kind, round| {
            exchange.journal(operator, worker, &format!("{kind}-d0-r{round}-s0-{shard}"))
        };
        fs::remove_dir_all(journal(0, "record", 3)).unwrap();
        fs::remove_dir_all(journal(0, "voucher", 3)).unwrap();
        // The workers have the rounds in turn.
        let holder = |round| (round + shard) % 2;
        let books = exchange.path(&links(operator, shard));
        fs::rename(books, journal(holder(3), "intake", 3)).unwrap();
        for round in 0..3 {
            for kind in ["record", "voucher"] {
                fs::rename(journal(0, kind, round), journal(holder(round), kind, round)).unwrap();
            }
        }
        // The power failed while the books of round 2 were being removed.
        fs::create_dir(journal(holder(2), "intake", 2)).unwrap();
        exchange.mark_spare_as_former_home(operator, shard);
        if holder(3) == 1 {
            fs::remove_dir_all(exchange.journal(operator, 0, &format!("mark-d0-{shard}"))).unwrap();
        }
    }
    super::forget_witnesses(&exchange.path("operator-").to_string_lossy());
    let plan = exchange.refound(3, killed_and_repeated);
    assert!(plan.contains("on the agreed bids: round 3"), "{plan}");
    exchange.assert_all_kept(&plan, 4);
}

#[test]
fn cold_stores_count_after_damaged_snapshots_and_after_a_plan_that_has_never_run() {
    let mut exchange = Exchange::new();
    exchange.trade(0..8);
    for (operator, shard) in every_shard() {
        until(|| {
            !exchange
                .journal(operator, 0, &format!("record-d0-r0-s0-{shard}"))
                .exists()
        });
    }
    let control_files = |exchange: &Exchange, operator, kind: &str| {
        let mut files = files_in(&exchange.path(&format!("operator-{operator}/control")));
        files.retain(|it| it.to_string_lossy().contains(kind));
        files
    };
    until(|| !control_files(&exchange, 0, "journal-log-floor-").is_empty());
    exchange.nodes.clear();
    let snapshots = control_files(&exchange, 0, "journal-log-snapshot-");
    assert!(!snapshots.is_empty());
    for file in snapshots {
        let mut bytes = fs::read(&file).unwrap();
        bytes.reverse();
        fs::write(file, bytes).unwrap();
    }
    assert_no_report_without_the_cold_log(&exchange);
    exchange.finish_plan(3, once);
    let plan = exchange.refound(3, once);
    exchange.assert_all_kept(&plan, 8);
}

/// A short log would pass for a whole one, and could lose published rounds.
fn assert_no_report_without_the_cold_log(exchange: &Exchange) {
    let refusal = exchange.at(0, "refound report").fails();
    let report = format!("refound report {}", refusal.split('`').nth(1).unwrap());
    let [store, away, file] =
        ["cold", "away", "operator.toml"].map(|it| exchange.path(&format!("operator-0/{it}")));
    fs::rename(&store, &away).unwrap();
    fs::create_dir(&store).unwrap();
    exchange.at(0, &report).fails();
    fs::remove_dir_all(&store).unwrap();
    fs::rename(&away, &store).unwrap();

    let text = fs::read_to_string(&file).unwrap();
    fs::write(&file, text.rsplit_once("[cold_store]").unwrap().0).unwrap();
    exchange.at(0, &report).fails();
    fs::write(&file, text).unwrap();
}

#[test]
fn a_lost_record_costs_no_other_round() {
    let mut exchange = Exchange::new();
    exchange.trade(0..4);
    exchange.nodes.clear();
    for operator in SURVIVORS {
        fs::remove_dir_all(exchange.journal(operator, 0, "record-d0-r1-s0-1")).unwrap();
    }
    let plan = exchange.finish_plan(3, once);
    let expected = "kept: rounds 0 to 3\n  LOST: records of rounds 1\n";
    assert!(plan.contains(expected), "{plan}");
    exchange.spawn(ALL);
    // A worker that waited for the lost round would close none of these.
    for round in 4..6 {
        exchange.offer(0, round, 100);
        exchange.close(round);
        exchange.list(round + 1);
    }
    for round in [0, 2, 3, 4, 5] {
        exchange.assert_bought(round, 100, 900 - 100 * round as u32);
        exchange.ok(&format!("bidder carrier-0 --round {round} prove award 0"));
    }
}

#[test]
fn kept_rounds_are_written_again_once_the_horizon_beside_them_is_deleted() {
    let mut exchange = Exchange::new();
    let await_cold = |exchange: &Exchange, round| {
        until(|| {
            !exchange
                .journal(0, 0, &format!("record-d0-r{round}-s0-0"))
                .exists()
        });
    };
    exchange.trade(0..7);
    await_cold(&exchange, 2);
    let mut objects = files_in(&exchange.path("operator-0/cold"));
    exchange.refound(3, once);
    exchange.trade(7..8);
    await_cold(&exchange, 3);

    // Neither the oldest round nor the newest, which a worker checks by itself.
    objects.retain(|it| {
        it.ends_with("d0-0/horizon") || it.to_string_lossy().contains("d0-0/r000000000001-")
    });
    objects.sort_by_key(|it| it.ends_with("horizon"));
    assert!(objects.len() > 2);
    objects.iter().for_each(|it| fs::remove_file(it).unwrap());
    let contents = objects.iter().find(|it| it.ends_with("contents")).unwrap();
    until(|| contents.exists());
}

#[test]
fn the_cold_records_of_a_shard_that_has_ended_are_not_called_lost() {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    exchange
        .run("admin deploy --any-network --shards 2")
        .arg(example("lane"))
        .succeeds();
    exchange.ok("admin shards lane 1");
    for round in 0..8 {
        exchange.ok(&format!("admin close lane --round {round}"));
    }
    for operator in SURVIVORS {
        until(|| exchange.journal(operator, 0, "horizon-d0-1").exists());
        until(|| !exchange.journal(operator, 0, "record-d0-r1-s0-1").exists());
    }
    let plan = exchange.finish_plan(3, once);
    assert!(!plan.contains("LOST"), "{plan}");
}
