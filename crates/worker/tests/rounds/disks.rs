//! Disks that fail, rot, are foreign, or are caught halfway through a removal.

use crate::trial::{Site, Trial};
use bulkhead_folder::Error::OtherCluster;
use bulkhead_host::LinkKind;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{admin::Request, fixtures::operator_key, motion::Change, operator::Policy};
use bulkhead_simulator::DiskImage;
use std::time::Duration;

fn has_folder(site: &Site, operator: u8, folder: &str) -> bool {
    site.worker(operator, 0)
        .image()
        .folders
        .contains_key(folder)
}

/// The two rounds that are open are then the rule's last.
async fn retire(site: &Site) {
    let change = Change::Retire { deployment: 0 };
    site.admin.change(change).await.unwrap();
}

/// Waits until the failing disk has ended a worker's process.
async fn stopped(site: &Site, operator: u8) {
    while site.worker(operator, 0).is_up() {
        site.world.sleep(Duration::from_millis(1)).await;
    }
}

#[test]
fn a_crash_of_all_inside_the_removal_of_their_sheets_loses_no_record() {
    let findings = Trial::default().run(1, async |site| {
        site.at(0, -1000).await;
        for operator in 0..7 {
            let worker = site.worker(operator, 0);
            worker.set_removals_failing(Some("journal-intake-"));
        }
        for operator in 0..7 {
            stopped(site, operator).await;
            site.worker(operator, 0).set_removals_failing(None);
        }
        (0..7).for_each(|operator| site.start_worker(operator, 0));
        for operator in 0..7 {
            site.serving(operator).await;
            assert!(!has_folder(site, operator, "journal-intake-d0-r0-s0-0"));
        }
    });
    assert_eq!(findings.count("disk-removal-half-done"), 7);
    assert_eq!(findings.count("record-adopted"), 0);
}

#[test]
fn a_worker_keeps_a_damaged_journal_aside_and_rebuilds() {
    const HEADER_BYTES: usize = 4096;
    for journal in ["intake-d0-r0-s0-0", "mark-d0-0", "grants-d0-0-a"] {
        let findings = Trial::default().run(2, async |site| {
            site.at(0, -500).await;
            // Five operators suffice for a grant, so any two may have given none.
            let has_records = |operator: &u8| {
                let mut image = site.worker(*operator, 0).image();
                let files = image.folders.remove(&format!("journal-{journal}"));
                files.is_some_and(|files| files.values().any(|file| file.len() > HEADER_BYTES))
            };
            let operator = (3..6).find(has_records).unwrap();
            let worker = site.worker(operator, 0);
            assert!(worker.flip_a_bit(journal, &mut site.world.rng()));
            let mut damaged = worker.image().folders[&format!("journal-{journal}")].clone();
            site.start_worker(operator, 0);
            site.serving(operator).await;
            let aside = worker.image().folders.remove(&format!("damaged-{journal}"));
            let aside = aside.expect("the damaged journal has been cut");
            assert!(aside["0"] == damaged.pop_first().unwrap().1);
        });
        let paths = ["journal-damaged", "shard-rebuilding", "shard-restarted"];
        assert_eq!(paths.map(|path| findings.count(path)), [1, 1, 0]);
        assert_eq!(findings.saved, 1.0);
    }
}

#[test]
fn a_record_with_a_flipped_bit_is_not_cut_while_no_peer_has_given_another() {
    const RECORD: &str = "journal-record-d0-r0-s0-0";
    let findings = Trial::default().run(3, async |site| {
        site.at(0, 2000).await;
        let mut damaged = Vec::new();
        // The seventh lacks the record for a while, and asks the others for it.
        let whole: Vec<_> = (0..7).map(|it| site.worker(it, 0).image()).collect();
        for operator in 0..6 {
            let worker = site.worker(operator, 0);
            assert!(worker.flip_a_bit("record-d0-r0-", &mut site.world.rng()));
            damaged.push(worker.image().folders[RECORD].clone());
            site.start_worker(operator, 0);
        }
        let mut without = whole[6].clone();
        without.folders.remove(RECORD);
        site.worker(6, 0).restore(&without);
        site.start_worker(6, 0);
        site.world.sleep(Duration::from_secs(20)).await;
        for (operator, damaged) in (0..).zip(&damaged) {
            let now = &site.worker(operator, 0).image().folders[RECORD];
            assert!(now == damaged, "a damaged record has been cut");
            let health = site.readings(operator, 0).pop().unwrap();
            assert!(!health.ready, "it is ready without one of its records");
        }

        site.worker(6, 0).shut_down();
        let mut with = site.worker(6, 0).image();
        with.folders
            .insert(RECORD.into(), whole[6].folders[RECORD].clone());
        with.folders.remove("journal-intake-d0-r0-s0-0");
        site.worker(6, 0).restore(&with);
        site.start_worker(6, 0);
        for (operator, damaged) in (0..).zip(&damaged) {
            while site.worker(operator, 0).image().folders.get(RECORD) == Some(damaged) {
                site.world.sleep(Duration::from_secs(1)).await;
            }
        }
    });
    assert!(findings.count("record-damaged") >= 6);
}

/// Nobody asks for the record meanwhile.
#[test]
fn a_record_whose_copies_rot_in_turn_is_not_lost() {
    const RECORD: &str = "journal-record-d0-r0-s0-0";
    let trial = Trial {
        rounds: 1,
        ..Trial::default()
    };
    let findings = trial.run(7, async |site| {
        site.at(0, -1000).await;
        retire(site).await;
        site.at(1, 10_000).await;
        for operator in 0..7 {
            let worker = site.worker(operator, 0);
            assert!(worker.flip_a_bit("record-d0-r0-", &mut site.world.rng()));
            let damaged = worker.image().folders[RECORD].clone();
            site.start_worker(operator, 0);
            // One of the three records is checked every 20 s.
            site.world.sleep(Duration::from_secs(3 * 20 + 1)).await;
            let is_mended = worker.image().folders[RECORD] != damaged;
            assert!(is_mended, "a damaged record has gone unnoticed");
        }
    });
    assert_eq!(findings.count("record-damaged"), 7);
}

/// No worker is ready any more, which is true. The record is put back only for the audit.
#[test]
fn later_rounds_go_on_without_a_record_that_is_lost_everywhere() {
    const RECORD: &str = "journal-record-d0-r0-s0-0";
    let trial = Trial {
        rounds: 12,
        ..Trial::default()
    };
    trial.run(8, async |site| {
        site.at(6, 2000).await;
        let record = site.worker(0, 0).image().folders[RECORD].clone();
        let restart = |operator, change: &dyn Fn(&mut DiskImage)| {
            let worker = site.worker(operator, 0);
            worker.shut_down();
            let mut image = worker.image();
            change(&mut image);
            worker.restore(&image);
            site.start_worker(operator, 0);
        };
        for operator in 0..7 {
            restart(operator, &|image| drop(image.folders.remove(RECORD)));
        }
        while !has_folder(site, 0, "journal-record-d0-r11-s0-0") {
            site.world.sleep(Duration::from_secs(1)).await;
        }
        assert!(!site.readings(0, 0).pop().unwrap().ready);
        restart(0, &|image| {
            image.folders.insert(RECORD.into(), record.clone());
        });
        for operator in 0..7 {
            site.serving(operator).await;
        }
    });
}

/// Those rounds have no bids, so their books are had at once, but nobody could compute them again.
/// Each worker loses their records as soon as the one before is ready.
#[test]
fn the_last_records_of_a_retired_rule_outlive_its_seeds_and_every_disk() {
    const RECORDS: [&str; 2] = ["journal-record-d0-r1-s0-0", "journal-record-d0-r2-s0-0"];
    let trial = Trial {
        rounds: 1,
        policy: Policy {
            old_seeds_s: 1,
            ..Policy::default()
        },
        ..Trial::default()
    };
    trial.run(9, async |site| {
        site.at(0, 2000).await;
        retire(site).await;
        site.at(2, 2000).await;
        let renew = Request::Renew { epoch: 1 };
        site.admin.survey(&renew, 7, Duration::from_secs(5)).await;
        while site.world.paths().get("seeds-erased") < Some(&7) {
            site.world.sleep(Duration::from_secs(1)).await;
        }
        for operator in 0..7 {
            let worker = site.worker(operator, 0);
            worker.shut_down();
            let mut image = worker.image();
            for record in RECORDS {
                assert!(image.folders.remove(record).is_some());
            }
            worker.restore(&image);
            site.start_worker(operator, 0);
            while !site.readings(operator, 0).iter().any(|it| it.ready) {
                site.world.sleep(Duration::from_millis(1)).await;
            }
            for record in RECORDS {
                assert!(has_folder(site, operator, record), "it lacks {record}");
            }
        }
    });
}

/// The two clusters have the same operators' keys and addresses, and differ only in their genesis.
#[test]
fn a_worker_stops_on_another_clusters_folder_and_leaves_it_as_it_was() {
    let mut foreign = None;
    Trial::default().run(4, async |site| {
        site.at(0, 2000).await;
        site.worker(6, 0).shut_down();
        foreign = Some(site.worker(6, 0).image());
    });
    let foreign = foreign.unwrap();
    Trial::default().run(5, async |site| {
        site.at(0, -2000).await;
        site.worker(6, 0).restore(&foreign);
        let host = site.worker(6, 0).boot();
        let config = site.worker_config(6, 0);
        let worker = bulkhead_worker::run(host.clone(), config, operator_key(OperatorId(6)));
        let Err(error) = host.spawn(worker).await;
        let is_foreign = matches!(error, bulkhead_worker::Error::Folder(OtherCluster { .. }));
        assert!(is_foreign, "it stopped because {error}");
        assert!(site.worker(6, 0).image().folders == foreign.folders);
    });
}

#[test]
fn a_worker_whose_disk_hangs_does_not_say_that_it_serves() {
    Trial::default().run(6, async |site| {
        site.at(0, -2000).await;
        site.worker(6, 0).set_disk_hanging(true);
        site.world.sleep(Duration::from_secs(20)).await;
        let host = site.world.host();
        let serving = host.timeout(Duration::from_secs(5), site.serving(6));
        assert!(serving.await.is_none(), "it says that it serves");
        site.worker(6, 0).set_disk_hanging(false);
        site.serving(6).await;
    });
}

/// A worker has room for few QUIC connections, and links of these two kinds take one each.
#[test]
fn a_finished_rule_keeps_no_links_that_take_quic_and_its_records_reach_a_new_disk() {
    let trial = Trial {
        rounds: 2,
        ..Trial::default()
    };
    let findings = trial.run(10, async |site| {
        site.at(0, -1000).await;
        retire(site).await;
        site.at(1, 10_000).await;

        let host = site.worker(6, 0).boot();
        let address = site.worker_config(6, 0).address;
        let key = operator_key(OperatorId(6));
        let mut listener = host.listen(&address, &key).await.unwrap();
        let listening = async {
            loop {
                let kind = listener.accept().await.kind();
                let takes_quic = matches!(kind, LinkKind::Mpc | LinkKind::Counterpart);
                assert!(!takes_quic, "a peer has dialled a link of kind {kind:?}");
            }
        };
        host.timeout(Duration::from_secs(10), listening).await;
        drop(listener);

        site.worker(6, 0).wipe();
        site.start_worker(6, 0);
        site.serving(6).await;
    });
    // A retired rule runs one more round.
    assert_eq!(findings.count("record-adopted"), 3);
}

/// Takes the place of operator 0's worker, and gives the kinds of link that operator 6 dials there.
async fn kinds_dialled_by_operator_6(site: &Site) -> Vec<LinkKind> {
    let host = site.worker(0, 0).boot();
    let address = site.worker_config(0, 0).address;
    let key = operator_key(OperatorId(0));
    let mut listener = host.listen(&address, &key).await.unwrap();
    let mut kinds = Vec::new();
    let listening = async {
        loop {
            let incoming = listener.accept().await;
            let is_wanted = *incoming.peer() == site.cluster.operators[6].key;
            if is_wanted && !kinds.contains(&incoming.kind()) {
                kinds.push(incoming.kind());
            }
        }
    };
    host.timeout(Duration::from_secs(10), listening).await;
    kinds
}

/// Each link takes a descriptor at both ends, and there is no end to the rules that a cluster may retire.
#[test]
fn a_finished_rule_keeps_no_links_and_is_still_served() {
    let trial = Trial {
        rounds: 2,
        ..Trial::default()
    };
    trial.run(13, async |site| {
        site.at(0, -1000).await;
        retire(site).await;
        site.at(1, 60_000).await;
        site.serving(6).await;
        assert_eq!(kinds_dialled_by_operator_6(site).await, []);

        site.worker(0, 0).wipe();
        site.start_worker(0, 0);
        site.serving(0).await;
    });
}

/// A peer's places for QUIC are counted by the operator's key, so the successor needs these.
#[test]
fn a_replaced_worker_that_runs_on_gives_up_the_links_that_take_quic() {
    Trial::default().run(11, async |site| {
        site.at(0, -2000).await;
        let old = site.worker(6, 0);
        old.give_up_addresses();
        site.world.cut(&old, &site.control(6));
        site.world.cut(&site.control(6), &old);
        let successor = site.world.machine("successor");
        let host = successor.boot();
        bulkhead_folder::admit(&host, Some(2)).await.unwrap();
        let key = operator_key(OperatorId(6));
        let worker = bulkhead_worker::run(host.clone(), site.worker_config(6, 0), key);
        host.spawn(worker).detach();
        site.world.sleep(Duration::from_secs(10)).await;
        site.serving(6).await;
        site.world.sleep(Duration::from_secs(20)).await;

        // It keeps the address, and dials nobody.
        successor.pause();
        assert_eq!(kinds_dialled_by_operator_6(site).await, [LinkKind::Archive]);
        successor.resume();
        site.start_worker(0, 0);
    });
}

/// With two others dead, no round is cleared without it.
#[test]
fn one_that_was_only_cut_off_for_as_long_computes_again() {
    Trial::default().run(12, async |site| {
        site.at(0, -2000).await;
        for operator in [4, 5] {
            site.kill(operator);
        }
        let worker = site.worker(6, 0);
        let peers = Vec::from_iter((0..4).map(|operator| site.worker(operator, 0)));
        for peer in &peers {
            site.world.cut(peer, &worker);
        }
        site.world.sleep(Duration::from_secs(60)).await;
        for peer in &peers {
            site.world.mend(peer, &worker);
        }
    });
}
