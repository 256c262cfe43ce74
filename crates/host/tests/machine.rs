//! Hosts on this machine: real sockets, real files and real threads.

use bulkhead_host::{Dial, Event, Host, Limits, LinkKind, Runtime, Threads};
use bulkhead_primitives::SecretKey;
use bytes::Bytes;
use std::time::Duration;
use tokio::{
    io::{AsyncReadExt, copy},
    net::{TcpListener, TcpStream},
};

const LIMITS: Limits = Limits {
    kind: LinkKind::Mpc,
    frame_bytes: 8 << 20,
    queue_bytes: 64 << 20,
};

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

fn on_a_host(test: impl AsyncFnOnce(Host)) {
    let folder = tempfile::tempdir().expect("a temporary folder");
    let runtime = Runtime::new(Threads { light: 2, heavy: 1 }).expect("threads");
    runtime.block_on(test(runtime.host(folder.path().join("not/yet/there"))));
}

#[test]
fn frames_of_every_size_arrive_whole_both_ways_and_each_end_knows_the_other() {
    on_a_host(async |host| {
        let mut listener = host.listen("127.0.0.1:0", &key(0)).await.unwrap();
        let (address, server, client) = (listener.address(), key(0), key(1));
        let (near, far) = tokio::join!(
            host.connect(&address, &client, server.public(), LIMITS),
            listener.accept()
        );
        assert_eq!(far.peer(), client.public());
        let (mut near, mut far) = (near.unwrap(), far.admit(LIMITS));
        let sizes = [0, 1, 3, 16_380, 16_384, 0, 262_144, 262_145, 5, 8 << 20]
            .into_iter()
            .chain(0..3000);
        let frames: Vec<Bytes> = sizes
            .map(|size| (0..size).map(|i| (i % 251 + size) as u8).collect())
            .collect();
        assert!(frames.iter().all(|frame| near.sender.send(frame.clone())));
        for _ in &frames {
            assert!(far.sender.send(far.receiver.recv().await.unwrap()));
        }
        for frame in &frames {
            assert!(near.receiver.recv().await.unwrap() == frame);
        }
        drop(far);
        assert_eq!(near.receiver.recv().await, None);
        assert!(near.sender.is_closed());
    });
}

#[test]
fn a_listener_with_another_key_is_refused() {
    on_a_host(async |host| {
        let mut listener = host.listen("127.0.0.1:0", &key(9)).await.unwrap();
        let (address, expected, client) = (listener.address(), key(0), key(1));
        tokio::select! {
            link = host.connect(&address, &client, expected.public(), LIMITS) => assert!(link.is_err()),
            _ = listener.accept() => panic!("the handshake finished"),
        }
    });
}

#[test]
fn a_link_of_one_kind_carries_nothing_to_one_who_expects_another() {
    on_a_host(async |host| {
        let server = key(0);
        let mut listener = host.listen("127.0.0.1:0", &server).await.unwrap();
        let address = listener.address();
        for kind in LinkKind::ALL {
            let connecting = host.connect(
                &address,
                &server,
                server.public(),
                Limits { kind, ..LIMITS },
            );
            let (near, far) = tokio::join!(connecting, listener.accept());
            let near = near.unwrap();
            near.sender.send("hello".into());
            assert_eq!(far.kind(), kind);
            assert_eq!(
                far.admit(LIMITS).receiver.recv().await.is_some(),
                kind == LIMITS.kind
            );
        }
    });
}

#[test]
fn a_frame_over_the_limit_ends_the_link_and_a_dial_mends_it() {
    on_a_host(async |host| {
        let mut listener = host.listen("127.0.0.1:0", &key(0)).await.unwrap();
        let (address, peer) = (listener.address(), key(0).public().clone());
        let (sender, mut events) = host.dial(Dial {
            address,
            key: key(1),
            peer,
            limits: LIMITS,
            greeting: Some("hi".into()),
        });
        for _ in 0..2 {
            let mut link = listener.accept().await.admit(Limits {
                frame_bytes: 2,
                ..LIMITS
            });
            assert_eq!(events.recv().await, Event::Connected);
            sender.send("too long".into());
            assert_eq!(link.receiver.recv().await.unwrap(), "hi");
            assert_eq!(link.receiver.recv().await, None);
            assert_eq!(events.recv().await, Event::Disconnected);
        }
    });
}

#[test]
fn journals_are_kept_listed_and_destroyed() {
    on_a_host(async |host| {
        assert!(host.journals().await.unwrap().is_empty());
        let records = [Bytes::new(), "small".into(), vec![7; 1 << 20].into()];
        let (mut journal, _) = host.open_journal("b").await.unwrap();
        records
            .iter()
            .for_each(|record| journal.append(record.clone()));
        journal.sync().await.unwrap();
        drop(journal);
        host.open_journal("a").await.unwrap();
        assert_eq!(host.journals().await.unwrap(), ["a", "b"]);
        let (journal, found) = host.open_journal("b").await.unwrap();
        assert!(found == records);
        journal.destroy().await.unwrap();
        assert_eq!(host.journals().await.unwrap(), ["a"]);
        assert!(host.open_journal("../escape").await.is_err());
    });
}

#[test]
fn light_tasks_run_while_every_heavy_thread_is_busy() {
    on_a_host(async |host| {
        let (release, released) = std::sync::mpsc::channel();
        let heavy = host.compute(move || released.recv());
        host.spawn(async move { release.send(7) }).await.unwrap();
        assert_eq!(heavy.await, Ok(7));
    });
}

#[test]
#[should_panic(expected = "in a task that nobody awaits")]
fn a_panic_anywhere_ends_the_process() {
    on_a_host(async |host| {
        host.compute(|| panic!("in a task that nobody awaits"))
            .detach();
        std::future::pending().await
    });
}

#[test]
fn a_peer_that_never_reads_costs_a_bounded_queue_and_keeps_no_other_link_waiting() {
    on_a_host(async |host| {
        let limits = Limits {
            queue_bytes: 1 << 20,
            ..LIMITS
        };
        let mut listener = host.listen("127.0.0.1:0", &key(0)).await.unwrap();
        let address = listener.address();
        let mut link_up = async || {
            let server = key(0);
            let (near, far) = tokio::join!(
                host.connect(&address, &server, server.public(), limits),
                listener.accept()
            );
            (near.unwrap(), far.admit(limits))
        };

        // More of them than there are threads.
        let frame = Bytes::from(vec![0; 256 << 10]);
        let mut deaf = Vec::new();
        for _ in 0..4 {
            let (near, far) = link_up().await;
            let mut taken_bytes = 0;
            while host
                .timeout(
                    Duration::from_millis(100),
                    far.sender.send_when_ready(frame.clone()),
                )
                .await
                .is_some()
            {
                taken_bytes += frame.len();
                assert!(
                    taken_bytes < 256 << 20,
                    "far more than the queue and the kernel's buffers"
                );
            }
            deaf.push((near, far));
        }

        let (mut near, far) = link_up().await;
        far.sender.send("served".into());
        assert_eq!(near.receiver.recv().await.unwrap(), "served");
    });
}

#[test]
fn peers_that_stall_in_a_handshake_or_a_frame_keep_no_other_link_waiting() {
    on_a_host(async |host| {
        let server = key(0);
        let mut listener = host.listen("127.0.0.1:0", &server).await.unwrap();
        let address = listener.address();
        let mut stalled = Vec::new();
        // Each calls through a proxy that passes on only so much: part of the first message, or of
        // the first frame.
        for passed_bytes in [1, 50, 100_000, 200_000, 300_000] {
            let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let proxy_address = proxy.local_addr().unwrap().to_string();
            let mut far = TcpStream::connect(&address).await.unwrap();
            stalled.push(host.spawn(async move {
                let (mut near, _) = proxy.accept().await.unwrap();
                let (from_near, mut to_near) = near.split();
                let (mut from_far, mut to_far) = far.split();
                let mut from_near = from_near.take(passed_bytes);
                let _ = tokio::join!(
                    copy(&mut from_near, &mut to_far),
                    copy(&mut from_far, &mut to_near)
                );
            }));
            let caller = host.clone();
            stalled.push(host.spawn(async move {
                let Ok(link) = caller
                    .connect(&proxy_address, &key(6), key(0).public(), LIMITS)
                    .await
                else {
                    return;
                };
                link.sender.send(vec![0; 1 << 20].into());
                std::future::pending().await
            }));
        }
        for _ in 0..3 {
            let mut link = listener.accept().await.admit(LIMITS);
            stalled.push(host.spawn(async move { assert_eq!(link.receiver.recv().await, None) }));
        }

        let honest = key(1);
        let (near, far) = tokio::join!(
            host.connect(&address, &honest, server.public(), LIMITS),
            listener.accept()
        );
        let near = near.unwrap();
        near.sender.send("heard".into());
        assert_eq!(far.admit(LIMITS).receiver.recv().await.unwrap(), "heard");
    });
}

/// Finding 200. A client takes a link for alive while this number grows.
#[test]
fn a_receiver_tells_how_much_of_an_unfinished_frame_has_come() {
    const STRETCH_BYTES: usize = 256 << 10;
    let limits = Limits {
        kind: LinkKind::Bidder,
        ..LIMITS
    };
    on_a_host(async |host| {
        let (server, client) = (key(0), key(1));
        let mut listener = host.listen("127.0.0.1:0", &server).await.unwrap();
        let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, target) = (relay.local_addr().unwrap().to_string(), listener.address());
        // Towards the client, the relay passes one stretch each time that it is let.
        let (let_pass, mut stretches) = tokio::sync::mpsc::unbounded_channel();
        tokio::spawn(async move {
            let (mut from_client, mut to_client) = relay.accept().await.unwrap().0.into_split();
            let stream = TcpStream::connect(target).await.unwrap();
            let (mut from_server, mut to_server) = stream.into_split();
            tokio::spawn(async move { copy(&mut from_client, &mut to_server).await });
            while let Some(bytes) = stretches.recv().await {
                let mut stretch = (&mut from_server).take(bytes);
                copy(&mut stretch, &mut to_client).await.ok();
            }
        });
        let_pass.send(STRETCH_BYTES as u64).unwrap();
        let (near, far) = tokio::join!(
            host.connect(&address, &client, server.public(), limits),
            listener.accept()
        );
        let (mut receiver, far) = (near.unwrap().receiver, far.admit(limits));
        assert_eq!(receiver.partial_bytes(), 0);
        let frame = Bytes::from(vec![7; 4 * STRETCH_BYTES]);
        assert!(far.sender.send(frame.clone()));

        for passed_bytes in [STRETCH_BYTES, 2 * STRETCH_BYTES] {
            // The handshake and an unfinished record of TLS take far less than half a stretch.
            let counting = async {
                while receiver.partial_bytes() < passed_bytes - STRETCH_BYTES / 2 {
                    let outcome = host.timeout(Duration::from_millis(10), receiver.recv());
                    assert_eq!(outcome.await, None);
                }
            };
            let counted = host.timeout(Duration::from_secs(60), counting).await;
            assert!(counted.is_some(), "bytes that have come are not counted");
            let is_within = receiver.partial_bytes() <= passed_bytes;
            assert!(is_within, "bytes that have not come are counted");
            let_pass.send(STRETCH_BYTES as u64).unwrap();
        }
        let_pass.send(u64::MAX).unwrap();
        assert!(receiver.recv().await.unwrap() == frame);
        assert_eq!(receiver.partial_bytes(), 0);
    });
}

#[test]
#[cfg(target_os = "linux")]
fn light_tasks_can_be_put_before_heavy_ones() {
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).expect("threads");
    let host = runtime.host_without_disk();
    let niceness = || rustix::process::getpriority_process(None).expect("a priority");
    let usual = runtime.block_on(host.compute(niceness));
    host.put_light_tasks_first();
    assert_eq!(runtime.block_on(host.compute(niceness)), 19.min(usual + 10));
    assert_eq!(
        runtime.block_on(host.spawn(async move { niceness() })),
        usual
    );
}
