//! Workers that have too little memory, or that die whenever they clear a window.

use crate::trial::{Site, Trial};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    admin::Status,
    motion::{Change, Program, Schedule},
};
use std::time::Duration;

fn count(site: &Site, path: &str) -> u64 {
    site.world.paths().get(path).copied().unwrap_or(0)
}

/// Deploys the rule under another name, and waits until its first round, which has no auctions, is
/// published.
pub async fn another_deployment_goes_on(site: &Site) {
    let program = Box::new(Program {
        name: "other".into(),
        ..site.program.clone()
    });
    site.admin
        .change(Change::Deploy {
            program,
            schedule: Schedule::BY_HAND,
        })
        .await
        .unwrap();
    site.admin.close(Window::first(1)).await;
    let is_published = |status: &Status| status.deployments.get(1)?.published;
    site.admin.until(5, is_published).await;
    let statuses = site.admin.statuses(Duration::from_millis(100)).await;
    assert!(
        statuses
            .values()
            .all(|status| status.deployments[0].published.is_none())
    );
}

/// Room for the bids, but not for a second batch. The other operators run all their batches at
/// once.
#[test]
fn workers_with_little_memory_get_the_same_results() {
    let findings = Trial {
        rounds: 2,
        ..Trial::default()
    }
    .run(40, async |site| {
        site.at(0, -3900).await;
        site.kill(6);
        site.kill(5);
        site.start_control(5);
        site.start_worker_with(5, 0, 1 << 20);
        site.worker(4, 0).crash();
        site.start_worker_with(4, 0, 1 << 20);
        // Two have rebooted while a third is away.
        site.vouch_for_a_worker(4).await;
    });
    assert!(findings.saved > 0.3);
}

#[test]
fn a_window_that_needs_more_memory_waits_until_it_is_added() {
    let findings = Trial {
        rounds: 1,
        ..Trial::default()
    }
    .run(41, async |site| {
        site.at(0, -100).await;
        for operator in 0..7 {
            site.worker(operator, 0).crash();
            site.start_worker_with(operator, 0, 64);
        }
        site.world.sleep(Duration::from_secs(20)).await;
        assert_eq!(count(site, "lacks-memory"), 7);
        another_deployment_goes_on(site).await;
        for operator in 0..7 {
            site.worker(operator, 0).crash();
            site.start_worker(operator, 0);
        }
    });
    assert!(findings.saved > 0.9);
}

/// The workers have too little memory to finish, and are killed as if they had tried all the same.
#[test]
fn a_worker_that_dies_at_every_attempt_pauses_until_it_has_more_memory() {
    let findings = Trial {
        rounds: 1,
        ..Trial::default()
    }
    .run(42, async |site| {
        site.at(0, -100).await;
        let mut restarts = 0;
        let mut attempts_seen = None;
        for _ in 0..60 {
            let attempts = count(site, "lacks-memory");
            if attempts_seen.is_none_or(|seen| attempts >= seen + 7) {
                attempts_seen = Some(attempts);
                restarts += 1;
                for operator in 0..7 {
                    site.worker(operator, 0).crash();
                    site.start_worker_with(operator, 0, 64);
                }
            }
            site.world.sleep(Duration::from_secs(1)).await;
        }
        assert!(
            (5..=7).contains(&restarts),
            "{restarts} restarts in a minute"
        );

        another_deployment_goes_on(site).await;

        let pauses = count(site, "clearing-paused");
        for operator in 0..7 {
            site.worker(operator, 0).crash();
            site.start_worker(operator, 0);
        }
        site.world.sleep(Duration::from_secs(5)).await;
        assert_eq!(count(site, "clearing-paused"), pauses);
    });
    assert!(findings.count("clearing-frugally") > 0 && findings.saved > 0.9);
}

/// The workers have too little memory only so that each cut falls within the clearing.
#[test]
fn power_cuts_during_one_clearing_pause_nothing() {
    let findings = Trial {
        rounds: 1,
        ..Trial::default()
    }
    .run(43, async |site| {
        site.at(0, -100).await;
        for operator in 0..7 {
            site.start_worker_with(operator, 0, 64);
        }
        for _ in 0..5 {
            site.world.sleep(Duration::from_secs(15)).await;
            for operator in 0..7 {
                site.start_control(operator);
                site.start_worker_with(operator, 0, 64);
            }
        }
        site.world.sleep(Duration::from_secs(15)).await;
        for operator in 0..7 {
            site.start_worker(operator, 0);
        }
    });
    assert_eq!(findings.count("clearing-paused"), 0);
    assert!(findings.count("lacks-memory") >= 5 * 7);
}

/// Every sheet, record, product and vector goes through a scratch file: when it is taken, when a
/// journal is replayed, when a peer recovers or lags, and when a record is adopted.
#[test]
fn workers_that_keep_everything_on_disk_recover_and_get_the_same_results() {
    let policy = bulkhead_protocol::operator::Policy {
        memory_mib: 1,
        ..Default::default()
    };
    let findings = Trial {
        rounds: 4,
        policy,
        ..Trial::default()
    }
    .run(43, async |site| {
        site.kill(6);
        site.at(0, -1500).await;
        site.worker(1, 0).crash();
        site.start_worker(1, 0);
        site.at(1, 20).await;
        site.worker(2, 0).crash();
        site.start_worker(2, 0);
        site.at(3, -2000).await;
        site.start_control(6);
        site.start_worker(6, 0);
        site.serving(6).await;
    });
    assert!(findings.count("scratch-opened") > 0 && findings.count("record-adopted") > 0);
    assert!(findings.saved > 0.9);
}

/// While it clears, a worker writes to no journal. So that alone would stop it too late.
#[test]
fn a_worker_whose_scratch_file_is_refused_stops() {
    let findings = Trial {
        rounds: 1,
        ..Trial::default()
    }
    .run(44, async |site| {
        site.at(0, -3900).await;
        site.start_worker_with(4, 0, 1 << 20);
        site.at(0, -100).await;
        let worker = site.worker(4, 0);
        worker.set_scratch_full(true);
        site.world.sleep(Duration::from_secs(5)).await;
        assert!(!worker.is_up(), "it keeps in memory what its disk refuses");
        worker.set_scratch_full(false);
        site.start_worker(4, 0);
    });
    assert!(findings.saved > 0.9);
}
