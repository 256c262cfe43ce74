//! Moving old blocks and results to cold stores.

use crate::{
    checkpoints::{assert_has_the_whole_log, force_skipping, play, start},
    cluster::{ALL, Cluster},
    simulate,
};
use bulkhead_cold_store::fixtures::{Conduct, Memory};
use bulkhead_consensus::LogMessage;
use bulkhead_protocol::admin::Phase;
use rand::RngExt;
use std::{sync::Arc, time::Duration};

/// Two volumes of results are then old enough.
const ROUNDS: u64 = 196;

/// Gives each operator's store.
pub fn give_stores(cluster: &mut Cluster) -> [Arc<Memory>; 7] {
    ALL.map(|operator| {
        let store = Arc::new(Memory::default());
        cluster.retentions.insert(operator, store.retention());
        store
    })
}

async fn age(cluster: &mut Cluster) {
    start(cluster, 16).await;
    play(cluster, &ALL, 0..ROUNDS).await;
    cluster.pass(15).await;
}

/// It stops the node.
async fn journals(cluster: &Cluster, operator: u8) -> Vec<String> {
    cluster.control(operator).boot().journals().await.unwrap()
}

/// Whether the disk has the first blocks, and whether it has the first results.
pub async fn has_the_oldest(cluster: &Cluster, operator: u8) -> [bool; 2] {
    let names = journals(cluster, operator).await;
    cluster.boot(operator);
    cluster.ready(&[operator]).await;
    ["log-final-00000000000000000000", "published-0-000000000000"]
        .map(|oldest| names.iter().any(|name| name == oldest))
}

fn volumes(store: &Memory) -> Vec<String> {
    let objects = store.objects.lock();
    let names = objects.keys().filter(|name| name.ends_with("/contents"));
    names.cloned().collect()
}

async fn assert_all_have_everything(cluster: &Cluster, next_round: u64) {
    for operator in ALL {
        assert_has_the_whole_log(cluster, operator).await;
        // A new stand-in asks for every head.
        cluster.boot_worker(operator, 0);
    }
    cluster.clear(&ALL, next_round).await;
}

#[test]
fn a_disk_stops_growing_and_the_past_can_still_be_read() {
    simulate(1, async |cluster| {
        give_stores(cluster);
        age(cluster).await;
        let young = journals(cluster, 0).await;
        assert_eq!(has_the_oldest(cluster, 0).await, [false; 2]);
        play(cluster, &ALL, ROUNDS..ROUNDS + 128).await;
        cluster.pass(15).await;
        assert_all_have_everything(cluster, ROUNDS + 128).await;
        let old = journals(cluster, 0).await;
        assert!(old.len() <= young.len() + 1, "{young:?} grew to {old:?}");
    });
}

#[test]
fn a_new_disk_fetches_nothing_that_its_store_has() {
    simulate(1, async |cluster| {
        let mut random = cluster.world.rng();
        let stores = give_stores(cluster);
        age(cluster).await;
        force_skipping(cluster, |_| false).await;
        for store in &stores[..6] {
            *store.conduct.lock() = Conduct::Unreachable;
        }
        for _ in 0..4 {
            cluster.control(6).wipe();
            for step in 0..30 {
                cluster.boot(6);
                let lifetime = Duration::from_millis(random.random_range(0..20) + 20 * step);
                cluster.world.sleep(lifetime).await;
            }
            cluster.ready(&ALL).await;
            assert_has_the_whole_log(cluster, 6).await;
        }
        cluster.boot_worker(6, 0);
        cluster.clear(&ALL, ROUNDS).await;
    });
}

#[test]
fn the_past_outlasts_the_loss_of_every_disk_and_every_store_in_turn() {
    simulate(1, async |cluster| {
        let stores = give_stores(cluster);
        age(cluster).await;
        force_skipping(cluster, |_| false).await;
        for (operator, store) in ALL.into_iter().zip(&stores) {
            store.objects.lock().clear();
            if operator % 2 == 0 {
                cluster.control(operator).wipe();
                cluster.boot(operator);
            } else {
                cluster.pass(11).await;
            }
            cluster.ready(&ALL).await;
        }
        assert_all_have_everything(cluster, ROUNDS).await;
    });
}

#[test]
fn a_node_is_not_ready_while_its_store_lacks_blocks() {
    simulate(1, async |cluster| {
        let stores = give_stores(cluster);
        start(cluster, 1).await;
        play(cluster, &ALL, 0..20).await;
        cluster.pass(15).await;
        force_skipping(cluster, |it| matches!(it, LogMessage::Past(_))).await;
        stores[6].objects.lock().clear();
        for _ in 0..2 {
            cluster.pass(15).await;
            assert_eq!(cluster.status(6).phase, Phase::CatchingUp, "it has a gap");
            cluster.boot(6);
        }
        force_skipping(cluster, |_| false).await;
        cluster.ready(&ALL).await;
        assert_has_the_whole_log(cluster, 6).await;
    });
}

#[test]
fn a_scrub_finds_and_mends_what_nobody_asks_for() {
    simulate(1, async |cluster| {
        let stores = give_stores(cluster);
        cluster.retentions.get_mut(&3).unwrap().scrub_time = Duration::from_secs(30);
        age(cluster).await;
        let whole = volumes(&stores[3]);
        for lost in ["log/000000000002", "log/000000000003", "heads/000000000001"] {
            stores[3].remove(lost);
        }
        for (name, object) in stores[3].objects.lock().iter_mut() {
            if name.contains("log/000000000006") && !name.ends_with("contents") {
                object.truncate(9);
            }
        }
        cluster.pass(60).await;
        assert_eq!(volumes(&stores[3]), whole);
        assert_eq!(cluster.retentions[&3].store.usage().losses, 4);
        cluster.ready(&ALL).await;
        assert_all_have_everything(cluster, ROUNDS).await;
    });
}

#[test]
fn objects_on_bad_sectors_are_written_again_and_the_archiving_goes_on() {
    simulate(1, async |cluster| {
        let stores = give_stores(cluster);
        cluster.retentions.get_mut(&3).unwrap().scrub_time = Duration::from_secs(30);
        age(cluster).await;
        let parts = [
            "horizon",
            "log/000000000002",
            "log/000000000003",
            "heads/000000000001",
        ];
        let mut names = Vec::from_iter(stores[3].objects.lock().keys().cloned());
        names.retain(|name| parts.iter().any(|part| name.contains(part)));
        // The next stretch begins where this one says that it ends.
        names.extend(volumes(&stores[3]).pop());
        stores[3].bad_sectors.lock().extend(names);
        play(cluster, &ALL, ROUNDS..ROUNDS + 64).await;
        cluster.pass(120).await;
        // Two more passes of the scrub meet no error.
        let errors = cluster.retentions[&3].store.usage().failures;
        cluster.pass(60).await;
        assert_eq!(cluster.retentions[&3].store.usage().failures, errors);
        assert_eq!(volumes(&stores[3]).len(), volumes(&stores[0]).len());
        assert_all_have_everything(cluster, ROUNDS + 64).await;
    });
}

#[test]
fn nothing_leaves_the_disk_for_a_store_that_fails_and_a_move_outlasts_power_cuts() {
    simulate(1, async |cluster| {
        let mut random = cluster.world.rng();
        let stores = give_stores(cluster);
        for (store, conduct) in stores
            .iter()
            .zip([Conduct::DropsWrites, Conduct::Unreachable])
        {
            *store.conduct.lock() = conduct;
        }
        age(cluster).await;
        for operator in [0, 1] {
            let kept = has_the_oldest(cluster, operator).await;
            assert_eq!(kept, [true; 2], "its only copy is gone");
            *stores[usize::from(operator)].conduct.lock() = Conduct::Works;
            for step in 0..60 {
                cluster.boot(operator);
                let lifetime = Duration::from_micros(random.random_range(0..3000) + 3000 * step);
                cluster.world.sleep(lifetime).await;
            }
            cluster.pass(15).await;
            assert_eq!(has_the_oldest(cluster, operator).await, [false; 2]);
        }
        assert_all_have_everything(cluster, ROUNDS).await;
    });
}

#[test]
fn an_operator_that_gives_up_its_store_gets_everything_onto_its_disk_again() {
    simulate(1, async |cluster| {
        give_stores(cluster);
        age(cluster).await;
        cluster.retentions.remove(&4);
        cluster.boot(4);
        cluster.ready(&ALL).await;
        assert_eq!(has_the_oldest(cluster, 4).await, [true; 2]);
        assert_all_have_everything(cluster, ROUNDS).await;
    });
}

#[test]
fn a_damaged_snapshot_costs_only_a_replay_out_of_the_store() {
    simulate(1, async |cluster| {
        give_stores(cluster);
        start(cluster, 1).await;
        play(cluster, &ALL, 0..20).await;
        cluster.pass(15).await;
        assert!(!has_the_oldest(cluster, 3).await[0]);
        cluster.control(3).crash();
        let mut random = cluster.world.rng();
        assert!(cluster.control(3).flip_a_bit("log-snapshot-", &mut random));
        cluster.boot(3);
        cluster.ready(&ALL).await;
        cluster.pass(2).await;
        assert_has_the_whole_log(cluster, 3).await;
    });
}

#[test]
fn a_node_with_a_damaged_snapshot_starts_while_its_cold_store_is_away() {
    simulate(1, async |cluster| {
        let stores = give_stores(cluster);
        start(cluster, 1).await;
        play(cluster, &ALL, 0..20).await;
        cluster.pass(15).await;
        assert!(!has_the_oldest(cluster, 3).await[0]);
        cluster.control(3).crash();
        let mut random = cluster.world.rng();
        assert!(cluster.control(3).flip_a_bit("log-snapshot-", &mut random));
        *stores[3].conduct.lock() = Conduct::Unreachable;
        cluster.boot(3);
        cluster.pass(120).await;
        let phase = cluster.status(3).phase;
        *stores[3].conduct.lock() = Conduct::Works;
        cluster.boot(3);
        cluster.ready(&ALL).await;
        assert_eq!(
            phase,
            Phase::Ready,
            "the node needs its cold store, although six peers are up"
        );
    });
}
