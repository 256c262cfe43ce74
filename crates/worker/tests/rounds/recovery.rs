use crate::trial::{Site, Trial};
use bulkhead_primitives::codec;
use bulkhead_protocol::{operator::Policy, record::Record};
use bulkhead_simulator::LinkConditions;
use std::time::Duration;

/// Two stages, with a secret that passes from the first to the second and one that lasts from round
/// to round.
const STAGES_AND_STATE: &str = include_str!("running_total.bh");

#[test]
fn siblings_share_the_shards_and_a_seed_replays_exactly() {
    let run = || {
        Trial {
            rounds: 2,
            workers: 2,
            shards: 3,
            ..Trial::default()
        }
        .run(1, async |_| ())
    };
    let findings = run();
    assert_eq!((findings.saved, findings.count("record-adopted")), (1.0, 0));
    assert_eq!(findings.fingerprint, run().fingerprint);
}

#[test]
fn state_waits_through_rounds_that_do_not_list_its_key() {
    let listed = |round| [5, 1, 0, 5][round as usize];
    let trial = Trial {
        source: STAGES_AND_STATE,
        rounds: 4,
        listed,
        shards: 2,
        ..Trial::default()
    };
    assert_eq!(trial.run(91, async |_| ()).saved, 1.0);
}

#[test]
fn five_operators_suffice_with_nothing_made_ahead() {
    let trial = Trial {
        policy: Policy {
            cold: true,
            ..Policy::default()
        },
        ..Trial::default()
    };
    let findings = trial.run(2, async |site| {
        site.at(0, -2000).await;
        site.kill(0);
        site.kill(4);
    });
    assert_eq!(findings.saved, 1.0);
}

#[test]
fn every_worker_loses_power_at_any_point_of_a_close() {
    for millis in [-2000, 3, 15, 30, 45, 60, 100, 340, 400] {
        let findings = Trial {
            rounds: 2,
            ..Trial::default()
        }
        .run(3, async |site| {
            site.at(0, millis).await;
            (0..7).for_each(|operator| site.start_worker(operator, 0));
        });
        assert_eq!(
            (findings.saved, findings.count("shard-restarted")),
            (1.0, 7),
            "at {millis} ms"
        );
    }
}

#[test]
fn workers_outlive_their_control_nodes() {
    let findings = Trial::default().run(4, async |site| {
        site.at(0, 10).await;
        (0..3).for_each(|operator| site.start_control(operator));
        site.at(1, -500).await;
        site.control(5).wipe();
        site.start_control(5);
    });
    assert_eq!(
        (findings.saved, findings.count("shard-restarted")),
        (1.0, 0)
    );
    assert!(findings.count("feed-restart") >= 4);
}

/// Three control nodes restart, which stops the log for a grace period. The third round opens only
/// then.
#[test]
fn bidders_soon_learn_of_a_round_that_opens_late() {
    for seed in 0..12 {
        let findings = Trial::default().run(seed, async |site| {
            site.at(0, -50).await;
            (0..3).for_each(|operator| site.start_control(operator));
        });
        assert_eq!(findings.saved, 1.0, "seed {seed}");
    }
}

#[test]
fn an_empty_disk_gets_every_record_back_and_is_then_relied_on() {
    let findings = Trial {
        rounds: 8,
        ..Trial::default()
    }
    .run(5, async |site| {
        site.at(5, 2000).await;
        site.worker(2, 0).wipe();
        site.start_worker(2, 0);
        site.serving(2).await;
        site.kill(0);
        site.kill(1);
        site.at(7, 2000).await;
        let records = (0..8).map(|round| format!("record-d0-r{round}-s0-0"));
        let vouchers = (0..8).map(|round| format!("voucher-d0-r{round}-s0-0"));
        let open = [
            "folder",
            "grants-d0-0-a",
            "homes",
            "intake-d0-r8-s0-0",
            "intake-d0-r9-s0-0",
            "mark-d0-0",
        ]
        .map(String::from);
        assert_eq!(
            site.journals(2, 0).await,
            open.into_iter()
                .chain(records)
                .chain(["start".into()])
                .chain(vouchers)
                .collect::<Vec<_>>()
        );
    });
    assert_eq!(
        (
            findings.saved,
            findings.count("shard-rebuilding"),
            findings.count("record-adopted")
        ),
        (1.0, 1, 6)
    );
}

#[test]
fn every_disk_is_lost_in_turn() {
    let findings = Trial {
        rounds: 5,
        ..Trial::default()
    }
    .run(6, async |site| {
        site.at(0, 1000).await;
        for operator in 0..7 {
            site.worker(operator, 0).wipe();
            site.start_worker(operator, 0);
            site.serving(operator).await;
        }
    });
    assert_eq!(
        (findings.saved, findings.count("shard-rebuilding")),
        (1.0, 7)
    );
}

#[test]
fn a_disk_from_before_the_last_incarnation_is_known_to_be_old() {
    let findings = Trial::default().run(7, async |site| {
        site.at(0, -2500).await;
        let backup = site.worker(3, 0).image();
        site.start_worker(3, 0);
        site.at(1, -2000).await;
        site.worker(3, 0).restore(&backup);
        site.start_worker(3, 0);
    });
    assert_eq!(
        (
            findings.count("shard-restarted"),
            findings.count("shard-rebuilding")
        ),
        (1, 1)
    );
}

#[test]
fn with_two_dead_for_good_a_restarted_worker_goes_on_once_it_is_vouched_for() {
    let findings = Trial::default().run(8, async |site| {
        site.at(0, -1500).await;
        site.kill(5);
        site.kill(6);
        site.start_worker(0, 0);
        site.vouch_for_a_worker(0).await;
    });
    assert!(findings.count("intake-from-current-disk") > 0);
}

#[test]
fn one_that_was_only_killed_needs_no_grace() {
    let findings = Trial::default().run(8, async |site| {
        site.at(0, -1500).await;
        site.kill(5);
        site.kill(6);
        site.worker(0, 0).kill();
        site.start_worker(0, 0);
    });
    assert!(findings.count("intake-from-current-disk") > 0);
}

#[test]
fn a_worker_that_slept_through_rounds_adopts_them() {
    let findings = Trial {
        rounds: 8,
        ..Trial::default()
    }
    .run(9, async |site| {
        site.at(0, -100).await;
        site.worker(1, 0).pause();
        site.at(5, 1000).await;
        site.worker(1, 0).resume();
        site.at(6, 1000).await;
        site.kill(2);
        site.kill(3);
    });
    assert_eq!(findings.saved, 1.0);
    assert!(findings.count("record-adopted") >= 5);
}

#[test]
fn a_lost_workers_shard_moves_to_its_sibling() {
    let policy = Policy {
        worker_lost_ms: 1000,
        ..Policy::default()
    };
    let findings = Trial {
        rounds: 5,
        workers: 2,
        shards: 2,
        policy,
        ..Trial::default()
    }
    .run(10, async |site| {
        site.at(0, -1500).await;
        site.worker(4, 1).crash();
        site.at(1, 0).await;
        site.serving(4).await;
        site.kill(0);
        site.kill(1);
    });
    assert_eq!(
        (findings.saved, findings.count("shard-rebuilding")),
        (1.0, 1)
    );
}

#[test]
fn carried_secrets_survive_restarts_lost_disks_and_new_seeds() {
    let policy = Policy {
        epoch_s: 5,
        ..Policy::default()
    };
    let trial = Trial {
        source: STAGES_AND_STATE,
        rounds: 4,
        shards: 2,
        policy,
        ..Trial::default()
    };
    let findings = trial.run(11, async |site| {
        site.at(0, 1000).await;
        (0..7).for_each(|operator| site.start_worker(operator, 0));
        site.at(5, 1000).await;
        site.worker(6, 0).wipe();
        site.start_worker(6, 0);
        site.serving(6).await;
        site.kill(0);
        site.kill(1);
    });
    assert_eq!(findings.saved, 1.0);
}

#[test]
fn rounds_finish_in_a_storm() {
    Trial {
        rounds: 2,
        workers: 2,
        shards: 2,
        ..Trial::default()
    }
    .run(12, async |site| {
        site.at(0, -3000).await;
        site.world.set_weather(LinkConditions {
            straggle_max: Duration::from_secs(1),
            ..LinkConditions::STORMY
        });
    });
}

const FIRST_RECORD: &str = "record-d0-r0-s0-0";

/// Stops a worker, and gives its record of the first round.
async fn first_record(site: &Site, operator: u8) -> Option<Record> {
    let (_, pieces) = site
        .worker(operator, 0)
        .boot()
        .open_journal(FIRST_RECORD)
        .await
        .unwrap();
    codec::decode(&pieces.concat()).ok()
}

async fn replace_first_record(site: &Site, operator: u8, bytes: bytes::Bytes) {
    let host = site.worker(operator, 0).boot();
    host.destroy_journal(FIRST_RECORD).await.unwrap();
    let (mut journal, _) = host.open_journal(FIRST_RECORD).await.unwrap();
    journal.append(bytes);
    journal.sync().await.unwrap();
    site.start_worker(operator, 0);
    site.serving(operator).await;
}

#[test]
fn a_false_record_is_never_adopted_and_a_damaged_one_is_fetched_again() {
    let spoilers: [fn(&mut Record); 4] = [
        |record| drop(record.sheets.pop()),
        |record| record.sheets[0].signature.0[0] ^= 1,
        |record| record.results.swap(0, 1),
        |record| drop(record.carry.0.pop()),
    ];
    let findings = Trial {
        rounds: 4,
        ..Trial::default()
    }
    .run(13, async |site| {
        site.at(0, 1000).await;
        let genuine = first_record(site, 0).await.unwrap();
        for (operator, spoil) in (0..).zip(spoilers) {
            let mut record = genuine.clone();
            spoil(&mut record);
            replace_first_record(site, operator, codec::encode(&record)).await;
        }
        replace_first_record(site, 4, codec::encode(&genuine).slice(..100)).await;
        // Otherwise the true copy may be offered first, and no false one is ever looked at.
        for holder in [4, 6] {
            site.world.cut(&site.worker(holder, 0), &site.worker(5, 0));
        }
        site.worker(5, 0).wipe();
        site.start_worker(5, 0);
        site.world.sleep(Duration::from_secs(2)).await;
        for holder in [4, 6] {
            site.world.mend(&site.worker(holder, 0), &site.worker(5, 0));
        }
        site.serving(5).await;
        site.serving(4).await;
        for operator in [4, 5] {
            let record = first_record(site, operator).await.unwrap();
            site.start_worker(operator, 0);
            assert_eq!(
                (&record.results, &record.carry),
                (&genuine.results, &genuine.carry)
            );
            assert!(
                genuine
                    .sheets
                    .iter()
                    .all(|sheet| record.sheets.contains(sheet))
            );
        }
    });
    assert!(findings.count("record-refused") > 0);
    assert_eq!(findings.count("record-damaged"), 1);
}
