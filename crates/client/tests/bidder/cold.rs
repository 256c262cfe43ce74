//! An award is still read and proved once its window has left the workers' disks.

use crate::{
    away::close,
    exchange::*,
    proofs::win,
    test_with,
    vouchers::{assert_price_is_proved, serving, workers},
};
use bulkhead_client::Focus;
use bulkhead_cold_store::fixtures::{Conduct, Memory};
use bulkhead_primitives::{Committee, OperatorId, Window};
use bulkhead_simulator::Simulation;
use std::{sync::Arc, time::Duration};

/// Long enough for every worker to look at its store twice.
const A_WHILE: Duration = Duration::from_secs(25);

/// Plays seven rounds, of which the first three are old enough to go. The first has the award.
fn after_seven_rounds(conduct: Conduct, body: impl AsyncFnOnce(Exchange, &Memory)) {
    let memory = Arc::new(Memory::default());
    *memory.conduct.lock() = conduct;
    let retention = memory.retention();
    let setup = Setup {
        retention: Some(retention),
        ..Setup::default()
    };
    test_with(setup, |exchange| async move {
        drop(win(&exchange).await);
        for round in 0..7 {
            close(&exchange, round).await;
        }
        exchange.machine(CARRIER).wipe();
        exchange.world.sleep(A_WHILE).await;
        body(exchange, &memory).await;
    });
}

/// How many workers have the first record or its voucher on their disks.
fn copies_on_disks(exchange: &Exchange) -> usize {
    let all = Committee::Seven
        .operators()
        .flat_map(|it| workers(exchange, it));
    all.filter(|it| {
        it.image()
            .folders
            .keys()
            .any(|it| it.ends_with("-d0-r0-s0-0"))
    })
    .count()
}

fn cold_copies(memory: &Memory) -> usize {
    let objects = memory.objects.lock();
    objects
        .keys()
        .filter(|it| it.ends_with("r000000000000-s0/contents"))
        .count()
}

fn took(exchange: &Exchange, path: &str) -> u64 {
    exchange.world.paths().get(path).copied().unwrap_or(0)
}

#[test]
fn an_award_is_proved_out_of_the_cold_stores_after_every_disk_is_replaced() {
    after_seven_rounds(Conduct::Works, async |exchange, memory| {
        assert_eq!((copies_on_disks(&exchange), cold_copies(memory)), (0, 7));
        for operator in Committee::Seven.operators() {
            exchange.replace_worker_disks(operator);
            serving(&exchange, operator, "").await;
        }
        assert_eq!(took(&exchange, "window-thawed"), 0, "old ones were fetched");
        assert_price_is_proved(&exchange).await;
        assert!(took(&exchange, "window-thawed") > 0);
    });
}

#[test]
fn an_old_disk_drops_the_bids_of_windows_that_have_gone_to_the_store_since() {
    after_seven_rounds(Conduct::Works, async |exchange, _| {
        let operator = OperatorId(3);
        let workers = workers(&exchange, operator);
        let has_round_7_intake = || {
            let mut images = workers.iter().map(|it| it.image());
            images.any(|it| it.folders.contains_key("journal-intake-d0-r7-s0-0"))
        };
        assert!(has_round_7_intake());
        let backups = workers.each_ref().map(|it| it.image());
        for round in 7..14 {
            close(&exchange, round).await;
        }
        exchange.world.sleep(A_WHILE).await;
        for (worker, backup) in workers.iter().zip(&backups) {
            worker.crash();
            worker.restore(backup);
        }
        exchange.restart_operator(operator);
        serving(&exchange, operator, "").await;
        exchange.world.sleep(A_WHILE).await;
        assert!(!has_round_7_intake(), "the journal stays for good");
    });
}

#[test]
fn nothing_leaves_a_disk_for_a_store_that_does_not_keep_it() {
    for conduct in [Conduct::DropsWrites, Conduct::Unreachable] {
        after_seven_rounds(conduct, async |exchange, memory| {
            assert_eq!(took(&exchange, "window-frozen"), 0, "it was deleted");
            assert_eq!(copies_on_disks(&exchange), 7);
            *memory.conduct.lock() = Conduct::Works;
            exchange.world.sleep(A_WHILE).await;
            assert_eq!((copies_on_disks(&exchange), cold_copies(memory)), (0, 7));
        });
    }
}

#[test]
fn an_award_outlasts_the_loss_of_every_cold_store_in_turn() {
    after_seven_rounds(Conduct::Works, async |exchange, memory| {
        for operator in 0..7 {
            let own = format!("/{operator}/");
            memory.objects.lock().retain(|name, _| !name.contains(&own));
            assert_eq!(cold_copies(memory), 6);
            exchange.world.sleep(A_WHILE).await;
            assert_eq!(cold_copies(memory), 7, "the loss is unnoticed");
        }
        for operator in Committee::Seven.operators() {
            exchange.replace_worker_disks(operator);
            serving(&exchange, operator, "").await;
        }
        assert_price_is_proved(&exchange).await;
    });
}

#[test]
fn objects_that_rot_are_fetched_and_written_again() {
    after_seven_rounds(Conduct::Works, async |exchange, memory| {
        for (name, object) in memory.objects.lock().iter_mut() {
            if name.contains("/3/") && !name.ends_with("horizon") {
                *object = "rot".into();
            }
        }
        exchange.restart_operator(OperatorId(3));
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(took(&exchange, "cold-window-lost"), 3);
        let objects = memory.objects.lock();
        assert!(
            !objects
                .iter()
                .any(|(name, it)| name.ends_with("contents") && it == "rot")
        );
    });
}

#[test]
fn an_outage_of_the_stores_holds_up_no_restart_and_no_round() {
    after_seven_rounds(Conduct::Works, async |exchange, memory| {
        *memory.conduct.lock() = Conduct::Unreachable;
        for operator in Committee::Seven.operators() {
            exchange.restart_operator(operator);
            serving(&exchange, operator, "").await;
        }
        close(&exchange, 7).await;
        *memory.conduct.lock() = Conduct::Works;
        assert_price_is_proved(&exchange).await;
        assert_eq!(took(&exchange, "cold-store-lost"), 0);
    });
}

/// Its objects were copied while the node ran, and its horizon afterwards.
#[test]
fn a_copy_of_a_store_that_lacks_the_newest_windows_is_filled() {
    after_seven_rounds(Conduct::Works, async |exchange, memory| {
        let count = || {
            memory
                .objects
                .lock()
                .keys()
                .filter(|it| it.ends_with("contents"))
                .count()
        };
        let whole = count();
        memory.remove("/3/d0-0/r000000000001");
        memory.remove("/3/d0-0/r000000000002");
        exchange.restart_operator(OperatorId(3));
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(count(), whole, "the loss is unnoticed");
    });
}

#[test]
fn a_known_loss_outlasts_a_restart() {
    after_seven_rounds(Conduct::Works, async |exchange, memory| {
        // No peer has it either, so it stays lost.
        memory.remove("/d0-0/r000000000001");
        let carrier = exchange.client(CARRIER).await;
        let window = Window {
            round: 1,
            ..Window::first(0)
        };
        let reading = carrier.results(window, &Focus::OWN);
        assert!(
            exchange
                .world
                .host()
                .timeout(A_WHILE, reading)
                .await
                .is_none()
        );
        exchange.machine(CARRIER).kill();
        let noticed = took(&exchange, "cold-window-lost");
        assert!(noticed > 0);

        for operator in Committee::Seven.operators() {
            exchange.restart_operator(operator);
        }
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(
            took(&exchange, "cold-window-lost"),
            2 * noticed,
            "the loss is forgotten"
        );
    });
}

/// Has every worker try to thaw the first window, in vain.
async fn ask_in_vain(exchange: &Exchange) {
    let carrier = exchange.client(CARRIER).await;
    let reading = carrier.results(Window::first(0), &Focus::OWN);
    let host = exchange.world.host();
    assert!(host.timeout(A_WHILE, reading).await.is_none());
    exchange.machine(CARRIER).kill();
}

#[test]
fn errors_of_every_store_at_once_are_no_loss_and_leave_the_workers_serving() {
    for spared in ["nothing", "horizon"] {
        after_seven_rounds(Conduct::Works, async |exchange, memory| {
            *memory.conduct.lock() = Conduct::FailsReadsBut(spared);
            ask_in_vain(&exchange).await;
            exchange.restart_operator(OperatorId(3));
            exchange.world.sleep(A_WHILE).await;
            assert_eq!(took(&exchange, "cold-window-lost"), 0);
            for operator in Committee::Seven.operators() {
                serving(&exchange, operator, "").await;
            }
            *memory.conduct.lock() = Conduct::Works;
            assert_price_is_proved(&exchange).await;
            assert_eq!(took(&exchange, "cold-store-lost"), 0);
        });
    }
}

#[test]
fn a_window_that_every_store_has_lost_is_served_once_they_are_restored() {
    after_seven_rounds(Conduct::Works, async |exchange, memory| {
        let backup = memory.objects.lock().clone();
        memory.remove("/d0-0/r000000000000");
        ask_in_vain(&exchange).await;
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(took(&exchange, "cold-window-lost"), 7);
        memory.objects.lock().extend(backup);
        exchange.world.sleep(A_WHILE).await;
        for operator in Committee::Seven.operators() {
            serving(&exchange, operator, "").await;
        }
        assert_price_is_proved(&exchange).await;
    });
}

#[test]
fn a_horizon_and_a_window_on_bad_sectors_are_written_again_and_windows_move_on() {
    after_seven_rounds(Conduct::Works, async |exchange, memory| {
        let names_with = |part: &str| {
            let objects = memory.objects.lock();
            Vec::from_iter(objects.keys().filter(|it| it.contains(part)).cloned())
        };
        for part in ["/3/d0-0/horizon", "/3/d0-0/r000000000000"] {
            assert!(!names_with(part).is_empty());
            memory.bad_sectors.lock().extend(names_with(part));
        }
        exchange.restart_operator(OperatorId(3));
        close(&exchange, 7).await;
        exchange.world.sleep(2 * A_WHILE).await;
        // A start checks the oldest window again.
        let errors = took(&exchange, "cold-store-unreachable");
        exchange.restart_operator(OperatorId(3));
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(took(&exchange, "cold-store-unreachable"), errors);
        assert_eq!(names_with("/3/d0-0/r000000000003-s0/contents").len(), 1);
        assert_eq!(took(&exchange, "cold-rewritten"), 1);
        assert_eq!(took(&exchange, "cold-store-lost"), 0);
    });
}

#[test]
fn damage_to_one_of_a_hundred_records_is_noticed_within_five_minutes() {
    // The checks start at a random record.
    for seed in 1..=6 {
        let simulation = Simulation::new(seed).time_limit(Duration::from_secs(3600));
        simulation.run(async |world| {
            let exchange = Exchange::open(world).await;
            for round in 0..100 {
                close(&exchange, round).await;
            }
            exchange.world.sleep(A_WHILE).await;
            let mut random = exchange.world.rng();
            let damaged = [1, 2].map(|it| {
                exchange
                    .node(0, it)
                    .flip_a_bit("record-d0-r0-", &mut random)
            });
            assert!(damaged.contains(&true));
            exchange.restart_operator(OperatorId(0));
            let start = exchange.world.now();
            while took(&exchange, "record-damaged") == 0 {
                exchange.world.sleep(A_WHILE).await;
            }
            let wait = exchange.world.now().since(start);
            assert!(
                wait <= Duration::from_secs(300),
                "a damaged record went unnoticed for {wait:?}"
            );
        });
    }
}
