//! What a survivor has on one worker counts for a shard that another one serves.

use super::{Exchange, SURVIVORS, every_shard, once};
use crate::{files_in, processes::until};
use std::fs;

#[test]
fn a_whole_copy_takes_the_place_of_one_that_is_bare_or_damaged() {
    let mut exchange = Exchange::with_spares();
    exchange.trade(0..2);
    exchange.nodes.clear();
    for (operator, shard) in every_shard() {
        let [home, spare] =
            [0, 1].map(|it| exchange.journal(operator, it, &format!("voucher-d0-r0-s0-{shard}")));
        fs::rename(&home, &spare).unwrap();
        fs::create_dir(&home).unwrap();
        for file in files_in(&spare).into_iter().filter(|_| shard == 1) {
            fs::write(home.join(file.file_name().unwrap()), [7; 999]).unwrap();
        }
    }
    let plan = exchange.refound(3, once);
    exchange.assert_all_kept(&plan, 2);
}

#[test]
fn the_note_of_a_cold_store_that_was_given_up_strands_no_record() {
    let mut exchange = Exchange::with_spares();
    exchange.trade(0..1);
    for (operator, shard) in every_shard() {
        let [home, spare] = [0, 1]
            .map(|it| format!("operator-{operator}/worker-{it}/journal-record-d0-r0-s0-{shard}"));
        exchange.copy(&home, &spare);
    }
    exchange.trade(1..6);
    for (operator, shard) in every_shard() {
        until(|| {
            !exchange
                .journal(operator, 0, &format!("record-d0-r0-s0-{shard}"))
                .exists()
        });
    }
    exchange.nodes.clear();
    for operator in SURVIVORS {
        let file = exchange.path(&format!("operator-{operator}/operator.toml"));
        let text = fs::read_to_string(&file).unwrap();
        fs::write(
            file,
            text.replace("[cold_store]\nkeep_rounds = 0\nfolder = \"cold\"\n", ""),
        )
        .unwrap();
    }
    exchange.finish_plan(3, once);
    exchange.spawn(super::ALL);
    for (operator, shard) in every_shard() {
        until(|| {
            exchange
                .journal(operator, 0, &format!("record-d0-r0-s0-{shard}"))
                .exists()
        });
    }
    exchange.assert_bought(0, 100, 900);
}

#[test]
fn a_repeated_finish_takes_in_a_disk_that_was_not_mounted() {
    let mut exchange = Exchange::new();
    exchange.trade(0..1);
    exchange.nodes.clear();
    exchange.copy("operator-6/worker-0", "unmounted");
    let plan = exchange.finish_plan(3, once);
    exchange.copy("unmounted", "operator-6/worker-0");
    let hash = plan.split_whitespace().last().unwrap();
    once(&mut exchange.at(6, &format!("refound finish {hash}")));
    exchange.start(super::ALL);
}
