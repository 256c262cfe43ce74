//! What a journal promises, held against disks that tear, fill and lose power.

use bulkhead_host::{Condition, Host, SpoolBudget};
use bulkhead_simulator::Simulation;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use std::{sync::Arc, time::Duration};

fn record(incarnation: u8, number: usize) -> Bytes {
    [
        &[incarnation][..],
        &number.to_le_bytes().repeat(number * 131 % 1500),
    ]
    .concat()
    .into()
}

#[test]
fn a_crash_keeps_a_prefix_that_includes_all_that_was_synced() {
    let mut torn = 0;
    for seed in 0..200 {
        torn += Simulation::new(seed).run(|world| async move {
            let machine = world.machine("a");
            let written = Arc::new(Mutex::new((Vec::new(), 0)));
            for incarnation in 0..6 {
                let host = machine.boot();
                let (mut journal, found) = host.open_journal("j").await.unwrap();
                let (appended, synced) =
                    std::mem::replace(&mut *written.lock(), (found.clone(), found.len()));
                assert!(
                    found.len() >= synced && appended.starts_with(&found),
                    "seed {seed}"
                );
                let (written, mut random) = (written.clone(), host.rng());
                host.spawn(async move {
                    for number in found.len().. {
                        journal.append(record(incarnation, number));
                        written.lock().0.push(record(incarnation, number));
                        if random.random_ratio(1, 3) {
                            journal.sync().await.unwrap();
                            written.lock().1 = number + 1;
                        }
                    }
                })
                .detach();
                world
                    .sleep(Duration::from_micros(world.rng().random_range(0..8000)))
                    .await;
            }
            world
                .paths()
                .get("disk-unsynced-write-at-crash")
                .copied()
                .unwrap_or(0)
        });
    }
    assert!(torn > 500, "only {torn} writes were in flight at a crash");
}

#[test]
fn after_one_failed_sync_none_succeeds() {
    Simulation::new(0).run(|world| async move {
        let machine = world.machine("a");
        let (mut journal, _) = machine.boot().open_journal("j").await.unwrap();
        machine.set_disk_full(true);
        journal.append("lost".into());
        assert!(journal.sync().await.is_err());
        machine.set_disk_full(false);
        assert!(journal.sync().await.is_err());
    });
}

#[test]
fn what_is_read_back_after_a_failed_sync_outlives_a_power_cut() {
    for seed in 0..50 {
        Simulation::new(seed).run(|world| async move {
            let machine = world.machine("a");
            let (mut journal, _) = machine.boot().open_journal("j").await.unwrap();
            machine.set_syncs_failing(true);
            for number in 0..5 {
                journal.append(record(0, number));
            }
            assert!(journal.sync().await.is_err());
            drop(journal);
            // While the disk fails, nothing on it is given out as durable.
            machine.kill();
            assert!(machine.boot().open_journal("j").await.is_err());
            machine.kill();

            machine.set_syncs_failing(false);
            let (mut journal, mut saved) = machine.boot().open_journal("j").await.unwrap();
            assert_eq!(saved.len(), 5, "the kernel's cache has them all");
            saved.push(record(1, 5));
            journal.append(record(1, 5));
            journal.sync().await.unwrap();
            let (_, found) = machine.boot().open_journal("j").await.unwrap();
            assert!(found == saved, "seed {seed}: saved records are lost");
        });
    }
}

#[test]
fn a_flipped_bit_is_harmless_or_an_error_and_nothing_is_cut() {
    Simulation::new(0).run(|world| async move {
        let machine = world.machine("a");
        let (mut journal, _) = machine.boot().open_journal("j").await.unwrap();
        let saved: Vec<_> = (0..5).map(|number| record(0, number)).collect();
        for record in &saved {
            journal.append(record.clone());
            journal.sync().await.unwrap();
        }
        drop(journal);
        machine.shut_down();
        let whole = machine.image();
        let length = whole.folders["journal-j"].values().next().unwrap().len();

        let mut errors = 0;
        let near_an_edge = |offset: &usize| (offset + 16) % 2048 < 32 || offset.is_multiple_of(97);
        for offset in (0..length).filter(near_an_edge) {
            let mut image = whole.clone();
            for file in image.folders.get_mut("journal-j").unwrap().values_mut() {
                file[offset] ^= 1 << (offset % 8);
            }
            machine.restore(&image);
            match machine.boot().open_journal("j").await {
                Ok((_, found)) => assert!(found == saved, "a bit at {offset} has cut the journal"),
                Err(error) => {
                    assert!(error.is_damage && machine.image().folders == image.folders);
                    errors += 1;
                }
            }
        }
        assert!(errors > 100);
    });
}

#[test]
fn a_journal_that_has_lost_its_end_or_its_header_is_damaged_and_can_be_set_aside() {
    let harms: [fn(&mut Vec<u8>); 3] = [
        |file| file.truncate(2 * 4096),
        |file| file.truncate(100),
        |file| file[..4096].fill(0),
    ];
    for harm in harms {
        Simulation::new(0).run(|world| async move {
            let machine = world.machine("a");
            let (mut journal, _) = machine.boot().open_journal("j").await.unwrap();
            for number in [11, 12, 13] {
                journal.append(record(0, number));
                journal.sync().await.unwrap();
            }
            let mut image = machine.image();
            let mut files = image.folders.get_mut("journal-j").unwrap().values_mut();
            let file = files.next().unwrap();
            harm(file);
            let damaged = file.clone();
            machine.restore(&image);

            let host = machine.boot();
            assert_eq!(host.check_journal("j").await.unwrap(), Condition::Damaged);
            host.set_journal_aside("j").await.unwrap();
            assert_eq!(host.check_journal("j").await.unwrap(), Condition::Whole);
            host.set_journal_aside("j").await.unwrap();
            assert_eq!(machine.image().folders["damaged-j"]["0"], damaged);
            assert_eq!(host.journals().await.unwrap(), ["j"]);
        });
    }
}

#[test]
fn a_salvaged_journal_keeps_the_records_before_its_first_bad_page() {
    Simulation::new(0).run(|world| async move {
        let machine = world.machine("a");
        let (mut journal, _) = machine.boot().open_journal("j").await.unwrap();
        // Two of them fit into a page, and the third reaches into the next.
        let saved: Vec<Bytes> = (0..12).map(|it| vec![it; 1500].into()).collect();
        for record in &saved {
            journal.append(record.clone());
            journal.sync().await.unwrap();
        }
        machine.shut_down();
        let whole = machine.image();
        // The header comes first.
        for (block, kept) in [(0, 12), (1, 0), (2, 2), (3, 5), (5, 10)] {
            let mut image = whole.clone();
            for file in image.folders.get_mut("journal-j").unwrap().values_mut() {
                file[block * 4096..][..4096].fill(0xff);
            }
            machine.restore(&image);
            machine.boot().salvage_journal("j").await.unwrap();
            let (mut journal, found) = machine.boot().open_journal("j").await.unwrap();
            assert!(found == saved[..kept], "block {block}: {}", found.len());

            // The good pages behind the bad one never come back.
            for record in &saved[kept..] {
                journal.append(record.clone());
            }
            journal.sync().await.unwrap();
            assert!(machine.boot().open_journal("j").await.unwrap().1 == saved);
            let copies = &machine.image().folders["damaged-j"];
            assert!(copies.values().eq(image.folders["journal-j"].values()));
        }
    });
}

#[test]
fn a_finished_journal_is_not_cut_even_if_its_header_missed_the_last_sync() {
    Simulation::new(0).run(|world| async move {
        let machine = world.machine("a");
        let (mut journal, _) = machine.boot().open_journal("j").await.unwrap();
        journal.append(record(0, 11));
        journal.sync().await.unwrap();
        // An image has only what is durable.
        machine.restore(&machine.image());
        assert!(machine.flip_a_bit("j", &mut world.rng()));
        let damaged = machine.image();
        let outcome = machine.boot().read_finished_journal("j").await;
        assert!(outcome.is_err_and(|error| error.is_damage));
        assert!(machine.image().folders == damaged.folders);
    });
}

#[test]
fn after_a_cancelled_sync_none_succeeds() {
    Simulation::new(0).run(|world| async move {
        let (mut journal, _) = world.host().open_journal("j").await.unwrap();
        journal.append("lost".into());
        assert!(
            world
                .host()
                .timeout(Duration::ZERO, journal.sync())
                .await
                .is_none()
        );
        assert!(journal.sync().await.is_err());
    });
}

#[test]
fn a_disk_can_be_old_or_empty() {
    Simulation::new(0).run(|world| async move {
        let machine = world.machine("a");
        let (mut journal, _) = machine.boot().open_journal("j").await.unwrap();
        journal.append("old".into());
        journal.sync().await.unwrap();
        let backup = machine.image();
        journal.append("new".into());
        journal.sync().await.unwrap();
        machine.restore(&backup);
        assert_eq!(machine.boot().open_journal("j").await.unwrap().1, ["old"]);
        machine.wipe();
        assert!(machine.boot().journals().await.unwrap().is_empty());
    });
}

#[test]
fn a_spool_loses_nothing_while_the_disk_is_full() {
    Simulation::new(0).run(|world| async move {
        let machine = world.machine("a");
        let spool = machine.boot().spool(&SpoolBudget::new(0));
        let mut kept = Vec::new();
        for (number, is_full) in [false, true, false].into_iter().enumerate() {
            machine.set_disk_full(is_full);
            kept.push(spool.keep(record(0, number)));
            assert_eq!(kept[number].is_on_disk(), !is_full);
        }
        for (number, spooled) in kept.iter().enumerate() {
            assert_eq!(spooled.read().unwrap(), record(0, number));
        }
    });
}

/// Opening writes a journal again and repairs its tail, so a process may end inside that as well.
#[test]
fn no_kill_power_cut_or_failed_write_is_taken_for_damage() {
    for seed in 0..100 {
        Simulation::new(seed).run(|world| async move {
            let machine = world.machine("a");
            let random = &mut world.rng();
            let durable = Arc::new(Mutex::new(Vec::new()));
            for incarnation in 0..40 {
                let host = machine.boot();
                let writing = append_until_it_fails(host.clone(), incarnation, durable.clone());
                host.spawn(writing).detach();
                let mut moment = || Duration::from_micros(random.random_range(0..7000));
                world.sleep(moment()).await;
                let failing_for = moment();
                match random.random_range(0..4) {
                    0 => machine.set_syncs_failing(true),
                    1 => machine.set_disk_full(true),
                    _ => {}
                }
                world.sleep(failing_for).await;
                if random.random() {
                    machine.kill();
                } else {
                    machine.crash();
                }
                machine.set_syncs_failing(false);
                machine.set_disk_full(false);
            }
            let (_, found) = machine.boot().open_journal("j").await.unwrap();
            assert!(found.starts_with(&durable.lock()), "seed {seed}");
            let finished = machine.boot().read_finished_journal("j").await.unwrap();
            assert!(finished == found, "seed {seed}");
        });
    }
}

async fn append_until_it_fails(host: Host, incarnation: u8, durable: Arc<Mutex<Vec<Bytes>>>) {
    let (mut journal, mut records) = match host.open_journal("j").await {
        Ok(opened) => opened,
        Err(error) => return assert!(!error.is_damage, "a crash was taken for damage"),
    };
    assert!(records.starts_with(&durable.lock()), "records are lost");
    let mut random = host.rng();
    loop {
        durable.lock().clone_from(&records);
        for _ in 0..random.random_range(1..4) {
            let length = [40, 3000, 9000][random.random_range(0..3)];
            let record = Bytes::from(vec![incarnation; random.random_range(1..length)]);
            records.push(record.clone());
            journal.append(record);
        }
        if journal.sync().await.is_err() {
            return;
        }
    }
}

#[test]
fn one_record_of_a_finished_journal_is_read_by_itself_and_damage_is_an_error() {
    const FULL_BYTES: usize = 20_000;
    // The last ends a page, or has a shorter length before it, or is full.
    for last_bytes in [1, 127, 128, 1_238, FULL_BYTES] {
        Simulation::new(0).run(|world| async move {
            let machine = world.machine("a");
            let host = machine.boot();
            let (mut journal, _) = host.open_journal("j").await.unwrap();
            let lengths = [FULL_BYTES, FULL_BYTES, FULL_BYTES, last_bytes];
            let records = lengths.map(|length| {
                let mut random = host.rng();
                (0..length).map(|_| random.random()).collect::<Bytes>()
            });
            for record in &records {
                journal.append(record.clone());
                journal.sync().await.unwrap();
            }
            drop(journal);
            let read = async |host: &Host, number| {
                host.read_finished_record("j", FULL_BYTES, number).await
            };
            for (number, record) in (0..).zip(&records) {
                assert!(read(&host, number).await.unwrap() == Some((record.clone(), 4)));
            }
            assert!(read(&host, 4).await.unwrap().is_none());
            assert!(read(&host, u32::MAX).await.unwrap().is_none());

            assert!(machine.flip_a_bit("j", &mut world.rng()));
            let host = machine.boot();
            let mut errors = 0;
            for (number, record) in (0..).zip(&records) {
                match read(&host, number).await {
                    Ok(found) => assert!(found == Some((record.clone(), 4))),
                    Err(error) => errors += usize::from(error.is_damage),
                }
            }
            assert!(errors > 0);
        });
    }
}
