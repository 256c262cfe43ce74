//! Work takes virtual time on a machine that charges for it, and a fair queue shares that time out.

use bulkhead_host::{FairQueue, Share};
use bulkhead_primitives::work::{self, Work};
use bulkhead_simulator::Simulation;
use std::time::Duration;
use tokio::sync::mpsc;

/// So many signatures take a millisecond to verify.
const A_MILLISECOND: usize = 20;

#[test]
fn a_busy_task_holds_up_the_light_tasks_of_its_own_machine_only() {
    Simulation::new(0).run(async |world| {
        world.machine("busy").charge_for_work();
        let busy = world.machine("busy").boot();
        let other = world.machine("other").boot();
        busy.spawn(async { work::charge(Work::Verify, 1000 * A_MILLISECOND) })
            .await;

        other
            .spawn(async { work::charge(Work::Verify, 1000 * A_MILLISECOND) })
            .await;
        other.spawn(async {}).await;
        busy.compute(|| ()).await;
        assert_eq!(world.elapsed().as_secs(), 0);
        busy.spawn(async {}).await;
        assert_eq!(world.elapsed().as_secs(), 1);
    });
}

#[test]
fn cheap_messages_wait_for_one_dear_one_however_many_came_first() {
    Simulation::new(0).run(async |world| {
        world.machine("a").charge_for_work();
        let host = world.machine("a").boot();
        let (sender, arrivals) = mpsc::unbounded_channel();
        for _ in 0..1000 {
            sender.send(("cheater", 8 * A_MILLISECOND)).unwrap();
        }
        for _ in 0..100 {
            sender.send(("honest", 1)).unwrap();
        }
        let mut queue = FairQueue::new(&host, arrivals, |(name, _)| *name);
        let reader = host.spawn(async move {
            let mut honest = 0;
            while honest < 100 {
                let (name, signatures) = queue.recv().await;
                work::charge(Work::Verify, signatures);
                honest += usize::from(name == "honest");
            }
        });
        reader.await;
        assert!(
            world.elapsed() < Duration::from_millis(8 + 5 + 1),
            "{:?}",
            world.elapsed()
        );
    });
}

#[test]
fn a_sender_cannot_save_up_time_by_being_idle() {
    Simulation::new(0).run(async |world| {
        world.machine("a").charge_for_work();
        let host = world.machine("a").boot();
        let (sender, arrivals) = mpsc::unbounded_channel();
        let mut queue = FairQueue::new(&host, arrivals, |name: &&str| *name);
        let reader = host.spawn(async move {
            let mut served = Vec::new();
            for burst in [vec!["steady"; 100], [["idle"; 50], ["steady"; 50]].concat()] {
                served.clear();
                for name in &burst {
                    sender.send(name).unwrap();
                }
                for _ in &burst {
                    served.push(queue.recv().await);
                    work::charge(Work::Verify, A_MILLISECOND);
                }
            }
            served
        });
        assert!(reader.await[..3].contains(&"steady"));
    });
}

#[test]
fn a_capped_sender_leaves_most_of_the_time_free_and_loses_nothing() {
    Simulation::new(0).run(async |world| {
        world.machine("a").charge_for_work();
        let host = world.machine("a").boot();
        let (sender, arrivals) = mpsc::unbounded_channel();
        for number in 0..1000 {
            sender.send(number).unwrap();
        }
        let mut queue = FairQueue::new(&host, arrivals, |_| "cheater");
        queue.cap_senders();
        let reader = host.spawn(async move {
            for number in 0..1000 {
                assert_eq!(queue.recv().await, number);
                work::charge(Work::Verify, A_MILLISECOND);
            }
        });
        reader.await;
        assert_eq!(
            world.elapsed().as_secs(),
            7,
            "one second of work, less a burst, at an eighth of the time"
        );
    });
}

/// A thousand bidders and one peer all have more than the reader can do.
#[test]
fn a_crowd_of_any_size_leaves_another_sender_its_share_and_the_first_turn() {
    const PEER: u32 = 1000;
    Simulation::new(0).run(async |world| {
        world.machine("a").charge_for_work();
        let host = world.machine("a").boot();
        let (sender, arrivals) = mpsc::unbounded_channel();
        for name in (0..PEER).cycle().take(10_000).chain([PEER; 2000]) {
            sender.send(name).unwrap();
        }
        let mut queue = FairQueue::new(&host, arrivals, |name| *name);
        queue.set_shares(|name| {
            if *name == PEER {
                Share::One
            } else {
                Share::Crowd
            }
        });
        let reader = host.spawn(async move {
            let mut served = Vec::new();
            for _ in 0..5000 {
                served.push(queue.recv().await);
                work::charge(Work::Verify, 1);
            }
            served
        });
        let served = reader.await;
        assert_eq!(served[0], PEER);
        let peers_turns = served.iter().filter(|name| **name == PEER).count();
        assert!((950..=1050).contains(&peers_turns), "{peers_turns}");
    });
}

#[test]
fn a_reader_keeps_a_fifth_of_the_time_among_many_busy_tasks() {
    Simulation::new(0).run(async |world| {
        world.machine("a").charge_for_work();
        let host = world.machine("a").boot();
        let busy = async || loop {
            work::charge(Work::Verify, A_MILLISECOND);
            tokio::task::yield_now().await;
        };
        let _links = Vec::from_iter((0..60).map(|_| host.spawn(busy())));
        let (sender, arrivals) = mpsc::unbounded_channel();
        for number in 0..200 {
            sender.send(number).unwrap();
        }
        let mut queue = FairQueue::new(&host, arrivals, |_| "peer");
        let reader = host.spawn(async move {
            for _ in 0..200 {
                queue.recv().await;
                work::charge(Work::Verify, A_MILLISECOND);
            }
        });
        reader.await;
        let elapsed = world.elapsed();
        assert!(elapsed < Duration::from_secs(1), "{elapsed:?}");
    });
}
