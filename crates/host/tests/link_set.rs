//! Many real sockets that one task reads and writes.

use bulkhead_host::{Host, Limits, Link, LinkKind, LinkSet, Runtime, Slot, Threads};
use bulkhead_primitives::SecretKey;
use bytes::Bytes;
use std::{task::Poll, time::Duration};

pub const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 32 << 20,
    queue_bytes: 64 << 20,
};

/// Runs in a task, so that Tokio's budget of operations applies.
pub fn on_a_host<Test: Future<Output = ()> + Send + 'static>(test: impl FnOnce(Host) -> Test) {
    let runtime = Runtime::new(Threads { light: 2, heavy: 1 }).expect("threads");
    let host = runtime.host_without_disk();
    let test = host.spawn(test(host.clone()));
    let ended = runtime.block_on(host.timeout(Duration::from_secs(100), test));
    assert!(ended.is_some(), "a wake-up was lost");
}

/// The callers' ends, and the listener's.
async fn pairs(host: &Host, count: usize) -> Vec<(Link, Link)> {
    let key = SecretKey::from_seed(&[0; 32]);
    let mut listener = host.listen("127.0.0.1:0", &key).await.expect("a port");
    let address = listener.address();
    let mut pairs = Vec::new();
    for _ in 0..count {
        let call = host.connect(&address, &key, key.public(), LIMITS);
        let (near, far) = tokio::join!(call, listener.accept());
        pairs.push((near.expect("a link"), far.admit(LIMITS)));
    }
    pairs
}

/// So many frames or ends of links, each with its link's item.
async fn read(set: &mut LinkSet<usize>, count: usize) -> Vec<(usize, Slot, Option<Bytes>)> {
    let mut frames = Vec::new();
    while frames.len() < count {
        set.until_ready().await;
        for slot in set.take_ready() {
            while let Some(link) = set.get(slot)
                && let Poll::Ready(frame) = link.try_recv()
            {
                frames.push((link.item, slot, frame.clone()));
                if frame.is_none() {
                    set.remove(slot);
                }
            }
        }
    }
    frames
}

#[test]
fn each_of_many_links_is_heard_again_and_again_and_so_is_its_end() {
    const LINKS: usize = 300;
    on_a_host(async |host| {
        let mut set = LinkSet::default();
        let mut callers = Vec::new();
        for (number, (near, far)) in pairs(&host, LINKS).await.into_iter().enumerate() {
            set.insert(far.receiver, number);
            callers.push(near);
        }
        let frame_of = |number: usize| Bytes::from(number.to_string());
        for _ in 0..3 {
            for (number, caller) in callers.iter().enumerate() {
                caller.sender.send_now([frame_of(number)]);
            }
            for (number, _, frame) in read(&mut set, LINKS).await {
                assert_eq!(frame, Some(frame_of(number)));
            }
        }
        // The kernel then reports the last frame and the end in one event.
        for caller in callers {
            caller.sender.send_now([Bytes::new()]);
        }
        host.sleep(Duration::from_millis(100)).await;
        let last = read(&mut set, 2 * LINKS).await;
        assert_eq!(last.iter().filter(|it| it.2.is_none()).count(), LINKS);
    });
}

#[test]
fn a_link_loses_nothing_either_way_while_it_enters_and_leaves_a_set() {
    on_a_host(async |host| {
        let (mut near, far) = pairs(&host, 1).await.remove(0);
        let large = Bytes::from(vec![7; 24 << 20]);
        // No socket holds that, so the task that writes must take over, and waits for room.
        far.sender.send_now([large.clone()]);
        far.sender.send_now(["after".into()]);

        let mut set = LinkSet::default();
        set.insert(far.receiver, 0);
        near.sender.send_now(["inside".into()]);
        let (_, slot, frame) = read(&mut set, 1).await.remove(0);
        assert_eq!(frame.unwrap(), "inside");
        assert!(near.receiver.recv().await == Some(large));
        assert_eq!(near.receiver.recv().await.unwrap(), "after");

        near.sender.send_now(["unread".into()]);
        let (mut receiver, _) = set.remove(slot).unwrap();
        assert_eq!(receiver.recv().await.unwrap(), "unread");

        set.insert(receiver, 1);
        near.sender.send_now(["again".into()]);
        assert!(read(&mut set, 1).await[0].2.is_some());
        far.sender.close();
        assert_eq!(read(&mut set, 1).await[0].2, None);
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_link_that_nobody_reads_is_acknowledged() {
    on_a_host(async |host| {
        let (near, _unread) = pairs(&host, 1).await.remove(0);
        near.sender
            .send_now([Bytes::from_static(b"anybody there?")]);
        while !near.sender.is_acknowledged() {
            host.sleep(Duration::from_millis(10)).await;
        }
    });
}
