//! Links, meshes and tasks in the simulated world.

use bulkhead_host::{Dial, Event, Host, Limits, LinkKind, Mesh, commonware::Context};
use bulkhead_primitives::{OperatorId, SecretKey};
use bulkhead_simulator::{LinkConditions, Simulation, World};
use bytes::Bytes;
use commonware_runtime::{Spawner, Supervisor};
use futures::{StreamExt, channel::mpsc};
use std::time::Duration;

const LIMITS: Limits = Limits {
    kind: LinkKind::Control,
    frame_bytes: 100,
    queue_bytes: 10_000,
};
const SECOND: Duration = Duration::from_secs(1);

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

/// Runs one of two nodes. Each sends the other a count every 10 ms, and reports what it hears.
fn counter(host: Host, me: u8) -> mpsc::UnboundedReceiver<u32> {
    let (report, heard) = mpsc::unbounded();
    let other = OperatorId(1 - me);
    let node = host.clone();
    host.spawn(async move {
        let (mesh, mut inbox) = Mesh::new(&node, &key(me), LIMITS, Some("hello".into()));
        mesh.route(other, &format!("node-{}:1", other.0), key(other.0).public());
        let mut listener = node
            .listen(&format!("node-{me}:1"), &key(me))
            .await
            .expect("the address is free");
        let door = async {
            loop {
                let mut link = listener.accept().await.admit(LIMITS);
                if let Some(greeting) = link.receiver.recv().await {
                    assert_eq!(greeting, "hello");
                    mesh.adopt(other, link);
                }
            }
        };
        let talk = async {
            for count in 0u32.. {
                mesh.broadcast(Bytes::copy_from_slice(&count.to_le_bytes()));
                node.sleep(SECOND / 100).await;
            }
        };
        let hear = async {
            loop {
                if let (_, Event::Frame(frame)) = inbox.recv().await {
                    report
                        .unbounded_send(u32::from_le_bytes(frame[..].try_into().expect("a count")))
                        .ok();
                }
            }
        };
        futures::join!(door, talk, hear)
    })
    .detach();
    heard
}

async fn heard_in(
    world: &World,
    span: Duration,
    heard: &mut mpsc::UnboundedReceiver<u32>,
) -> Vec<u32> {
    heard.take_until(world.sleep(span)).collect().await
}

async fn storm(world: World) -> (Vec<u32>, u64) {
    world.set_weather(LinkConditions::STORMY);
    let mut heard = counter(world.machine("a").boot(), 0);
    counter(world.machine("b").boot(), 1);
    (
        heard_in(&world, 30 * SECOND, &mut heard).await,
        world.fingerprint(),
    )
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(Simulation::new(1).run(storm), Simulation::new(1).run(storm));
    assert_ne!(
        Simulation::new(1).run(storm).1,
        Simulation::new(2).run(storm).1
    );
}

#[test]
fn a_storm_loses_repeats_and_reorders() {
    let (mut heard, _) = Simulation::new(1).run(storm);
    assert!(!heard.is_sorted());
    heard.sort();
    assert!(heard.windows(2).any(|pair| pair[0] == pair[1]));
    assert!(heard.windows(2).any(|pair| pair[0] + 1 < pair[1]));
}

#[test]
fn a_busy_link_that_keeps_breaking_is_mended_at_once_each_time() {
    Simulation::new(0).run(|world| async move {
        world.set_weather(LinkConditions {
            reset: 0.01,
            ..LinkConditions::CALM
        });
        let heard = counter(world.machine("a").boot(), 0);
        counter(world.machine("b").boot(), 1);
        let times: Vec<_> = heard
            .map(|_| world.now())
            .take_until(world.sleep(120 * SECOND))
            .collect()
            .await;
        let silences = times.windows(2).map(|pair| pair[1].since(pair[0]));
        let silent: Duration = silences.filter(|silence| *silence > SECOND / 50).sum();
        assert!((SECOND..6 * SECOND).contains(&silent), "{silent:?}");
    });
}

/// How often in a minute we dial a peer that hangs up at once, if we send so many frames on each
/// connection.
fn dials_in_a_minute(frames: usize) -> u32 {
    Simulation::new(0).run(|world| async move {
        let host = world.host();
        let mut listener = host
            .listen("rude:1", &key(0))
            .await
            .expect("the address is free");
        let (address, peer) = ("rude:1".into(), key(0).public().clone());
        let (sender, mut events) = host.dial(Dial {
            address,
            key: key(1),
            peer,
            limits: LIMITS,
            greeting: None,
        });
        let mut dials = 0;
        let hang_up = async {
            loop {
                drop(listener.accept().await);
                dials += 1;
            }
        };
        let talk = async {
            loop {
                if events.recv().await == Event::Connected {
                    (0..frames).for_each(|_| assert!(sender.send("frame".into())));
                }
            }
        };
        host.timeout(60 * SECOND, futures::future::join(hang_up, talk))
            .await;
        dials
    })
}

#[test]
fn a_quiet_link_backs_off_from_a_peer_that_hangs_up_at_once() {
    let dials = dials_in_a_minute(1);
    assert!((40..60).contains(&dials), "{dials}");
}

/// The shortest pause is 15 ms on average.
#[test]
fn a_busy_link_still_pauses_before_it_dials_such_a_peer_again() {
    let dials = dials_in_a_minute(64);
    assert!((3_000..4_000).contains(&dials), "{dials}");
}

#[test]
fn a_mesh_outlasts_a_cut_a_pause_and_a_crash() {
    Simulation::new(0).run(|world| async move {
        let (a, b) = (world.machine("a"), world.machine("b"));
        let (mut at_a, mut at_b) = (counter(a.boot(), 0), counter(b.boot(), 1));
        world.cut(&b, &a);
        assert!(heard_in(&world, SECOND, &mut at_a).await.is_empty());
        assert!(!heard_in(&world, SECOND, &mut at_b).await.is_empty());
        world.mend(&b, &a);
        assert!(!heard_in(&world, 6 * SECOND, &mut at_a).await.is_empty());

        b.pause();
        heard_in(&world, SECOND, &mut at_a).await;
        assert!(heard_in(&world, SECOND, &mut at_a).await.is_empty());
        b.resume();
        assert!(!heard_in(&world, SECOND, &mut at_a).await.is_empty());

        let mut at_b = counter(b.boot(), 1);
        assert!(!heard_in(&world, 8 * SECOND, &mut at_b).await.is_empty());
    });
}

/// A crash alone goes unnoticed on half of the links, for up to 5 s.
#[test]
fn a_machine_that_is_back_resets_an_old_link_for_its_reader_too() {
    Simulation::new(0).run(|world| async move {
        let host = world.host();
        let server = world.machine("server");
        let mut listener = server.boot().listen("server:1", &key(0)).await.unwrap();
        let server_key = key(0);
        for _ in 0..20 {
            let link = host.connect("server:1", &server_key, server_key.public(), LIMITS);
            let (link, incoming) = futures::join!(link, listener.accept());
            let mut link = link.unwrap();
            let far = incoming.admit(LIMITS);
            world.sleep(SECOND).await;
            server.crash();
            drop((far, listener));
            listener = server.boot().listen("server:1", &key(0)).await.unwrap();
            link.sender.send("anybody there?".into());
            let end = host.timeout(SECOND / 10, link.receiver.recv()).await;
            assert_eq!(end, Some(None), "the reader has not heard of the reset");
        }
    });
}

#[test]
fn a_peer_that_does_not_read_fills_only_its_own_queue() {
    Simulation::new(0).run(|world| async move {
        let host = world.host();
        let _listener = host.listen("deaf:1", &key(0)).await.unwrap();
        let link = host
            .connect("deaf:1", &key(1), key(0).public(), LIMITS)
            .await
            .unwrap();
        let mut taken = 0;
        for _ in 0..100 {
            taken += u32::from(link.sender.send(vec![0; 1 << 20].into()));
            world.sleep(SECOND).await;
        }
        assert!((1..10).contains(&taken), "{taken}");
    });
}

#[test]
fn frames_wait_for_those_that_are_expected_and_for_their_spacing_but_no_longer() {
    Simulation::new(0).run(|world| async move {
        let host = world.host();
        let mut listener = host.listen("near:1", &key(0)).await.unwrap();
        let far = host
            .connect("near:1", &key(1), key(0).public(), LIMITS)
            .await
            .unwrap();
        let mut near = listener.accept().await.admit(LIMITS);
        let mut heard_after = async |frames, wait| {
            (0..frames).for_each(|_| assert!(far.sender.send("frame".into())));
            let (mut heard, end) = (0, host.now() + wait);
            while host
                .timeout(end.since(host.now()), near.receiver.recv())
                .await
                .is_some()
            {
                heard += 1;
            }
            heard
        };
        far.sender.expect(3, 10 * SECOND);
        assert_eq!(
            [heard_after(2, SECOND).await, heard_after(1, SECOND).await],
            [0, 3]
        );
        far.sender.expect(3, 10 * SECOND);
        assert_eq!(
            [
                heard_after(1, 9 * SECOND).await,
                heard_after(0, 2 * SECOND).await
            ],
            [0, 1]
        );
        far.sender.space_writes(10 * SECOND);
        assert_eq!(
            [
                heard_after(1, SECOND).await,
                heard_after(2, 8 * SECOND).await
            ],
            [1, 0]
        );
        assert_eq!(heard_after(0, 2 * SECOND).await, 2);
    });
}

#[test]
fn aborting_a_commonware_task_aborts_those_below_it_and_dropping_its_handle_does_not() {
    Simulation::new(0).run(|world| async move {
        let (alive, mut deaths) = mpsc::unbounded::<()>();
        let parent = Context::new(&world.host()).spawn(|context| async move {
            drop(context.child("below").spawn(|_| async move {
                let _alive = alive;
                std::future::pending::<()>().await;
            }));
            std::future::pending::<()>().await;
        });
        assert_eq!(world.host().timeout(SECOND, deaths.next()).await, None);
        parent.abort();
        assert_eq!(
            world.host().timeout(SECOND, deaths.next()).await,
            Some(None)
        );
    });
}

#[test]
fn peers_that_do_not_read_lose_their_links_to_the_budget_and_one_that_reads_more_does_not() {
    const MIB: usize = 1 << 20;
    const LARGE: Limits = Limits {
        frame_bytes: 8 * MIB,
        queue_bytes: 8 * MIB,
        ..LIMITS
    };
    Simulation::new(0).run(|world| async move {
        let host = world.host();
        let budget = bulkhead_host::LinkBudget::new(16 * MIB);
        let mut listener = host.listen("gateway:1", &key(0)).await.unwrap();
        let mut connect = async |party| {
            let theirs = host
                .connect("gateway:1", &key(party), key(0).public(), LARGE)
                .await
                .unwrap();
            let mut ours = listener.accept().await.admit(LARGE);
            ours.join(&budget);
            (ours, theirs)
        };
        let (to_reader, mut reader) = connect(1).await;
        let mut deaf = Vec::new();
        for party in 2..12 {
            deaf.push(connect(party).await);
        }
        let reply = Bytes::from(vec![0; MIB / 4]);
        for _ in 0..100 {
            for (link, _) in &deaf {
                link.sender.send(reply.clone());
            }
            // Far more than an equal share.
            assert!(to_reader.sender.send(vec![0; 6 * MIB].into()));
            assert_eq!(reader.receiver.recv().await.unwrap().len(), 6 * MIB);
            world.sleep(SECOND).await;
        }
        let open = deaf
            .iter()
            .filter(|(link, _)| !link.sender.is_closed())
            .count();
        assert!(open <= 2, "{open}");
    });
}

/// A reader that is capped or busy takes a flood more slowly than it comes, so the flood waits in
/// the inbox.
#[test]
fn a_peer_gets_no_more_room_in_the_inbox_by_calling_again_or_by_moving() {
    for do_we_dial in [false, true] {
        Simulation::new(0).run(|world| async move {
            let host = world.host();
            let cheater = OperatorId(1);
            let (mesh, mut inbox) = Mesh::new(&host, &key(0), LIMITS, None);
            let [own_key, cheaters_key] = [key(0), key(1)];
            for number in 0..20 {
                let address = format!("node-{number}:1");
                let cheaters_link = if do_we_dial {
                    let mut listener = host.listen(&address, &cheaters_key).await.unwrap();
                    mesh.route(cheater, &address, cheaters_key.public());
                    listener.accept().await.admit(LIMITS)
                } else {
                    let mut listener = host.listen(&address, &own_key).await.unwrap();
                    let link = host
                        .connect(&address, &cheaters_key, own_key.public(), LIMITS)
                        .await
                        .unwrap();
                    mesh.adopt(cheater, listener.accept().await.admit(LIMITS));
                    link
                };
                for _ in 0..100 {
                    cheaters_link
                        .sender
                        .send(vec![0; LIMITS.frame_bytes].into());
                    world.sleep(SECOND / 100).await;
                }
            }

            let mut waiting_bytes = 0;
            while let Some((_, event)) = inbox.try_recv() {
                if let Event::Frame(frame) = event {
                    waiting_bytes += frame.len();
                }
            }
            assert!(
                (1..=LIMITS.queue_bytes).contains(&waiting_bytes),
                "{waiting_bytes} bytes wait"
            );
        });
    }
}

#[test]
fn a_small_frame_overtakes_large_ones_and_is_copied_only_then() {
    Simulation::new(0).run(|world| async move {
        let host = world.host();
        let peer = OperatorId(1);
        let (mesh, _inbox) = Mesh::new(&host, &key(0), LIMITS, None);
        let mut listener = host.listen("node-1:1", &key(1)).await.unwrap();
        mesh.route(peer, "node-1:1", key(1).public());
        let _never_read = listener.accept().await;

        mesh.overtake(peer, &"first".into());
        assert!(host.timeout(SECOND, listener.accept()).await.is_none());

        mesh.send(peer, vec![0; 1 << 20].into());
        mesh.overtake(peer, &"second".into());
        let kind = LinkKind::Archive;
        let mut bypass = listener.accept().await.admit(Limits { kind, ..LIMITS });
        assert_eq!(bypass.receiver.recv().await.unwrap(), "second");
        assert_eq!(bypass.receiver.recv().await, None);
    });
}
