//! When frames reached the machine, as a reader that is far behind its real sockets learns it.

use crate::link_set::{LIMITS, on_a_host};
use bulkhead_host::{Host, Link, Receiver};
use bulkhead_primitives::SecretKey;
use bytes::Bytes;
use std::{task::Poll, time::Duration};

/// Long enough for any thread to have had a turn.
const PAUSE: Duration = Duration::from_secs(1);

/// A bidder's end, and the worker's.
async fn bidders_link(host: &Host) -> (Link, Receiver) {
    let key = SecretKey::from_seed(&[0; 32]);
    let mut listener = host.listen("127.0.0.1:0", &key).await.expect("a port");
    let address = listener.address();
    let call = host.connect(&address, &key, key.public(), LIMITS);
    let (near, far) = tokio::join!(call, listener.accept());
    far.recognise();
    (near.expect("a link"), far.admit(LIMITS).receiver)
}

/// One frame comes before a close and one after it, and only then is either read.
/// Gives whether each passes for timely.
async fn frames_around_a_close(host: &Host) -> [bool; 2] {
    let (bidder, mut receiver) = bidders_link(host).await;
    bidder.sender.send_now([Bytes::from("timely")]);
    host.sleep(PAUSE).await;
    let close = host.now();
    bidder.sender.send_now([Bytes::from("late")]);
    host.sleep(PAUSE).await;
    let are_timely = ["timely", "late"].map(|frame| {
        assert_eq!(receiver.try_recv(), Poll::Ready(Some(frame.into())));
        let age = receiver.least_age();
        host.now() - age < close
    });
    assert_eq!(receiver.try_recv(), Poll::Pending);
    are_timely
}

#[test]
fn a_frame_keeps_its_time_when_a_later_one_comes_before_it_is_read() {
    on_a_host(async |host| {
        host.time_arrivals(Duration::ZERO..Duration::from_secs(100));
        assert_eq!(frames_around_a_close(&host).await, [true, false]);
    });
}

/// The timekeeper then does not run either. Nothing tells the frames apart, so the intake moves the close.
#[test]
fn in_a_process_that_stands_still_no_late_frame_passes_for_timely() {
    on_a_host(async |host| assert_eq!(frames_around_a_close(&host).await, [false, false]));
}

#[test]
#[cfg(target_os = "linux")]
fn half_a_megabyte_reaches_the_machine_while_nobody_reads() {
    const FRAMES: usize = 2_000;
    on_a_host(async |host| {
        let (bidder, mut receiver) = bidders_link(&host).await;
        for _ in 0..FRAMES {
            assert!(bidder.sender.send(vec![7; 256].into()));
        }
        host.sleep(2 * PAUSE).await;
        let first_read = host.now();
        for _ in 0..FRAMES {
            receiver.recv().await.expect("a frame");
        }
        let age = receiver.least_age();
        assert!(host.now() - age < first_read, "the socket had no room");
    });
}
