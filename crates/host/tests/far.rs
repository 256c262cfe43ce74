//! Making a link to a peer that is seconds away.

use bulkhead_host::{Dial, Event, Host, Limits, LinkKind, Runtime, Threads};
use bulkhead_primitives::SecretKey;
use std::{io, net::SocketAddr, sync::Arc, thread, time::Duration};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
};

const LIMITS: Limits = Limits {
    kind: LinkKind::Counterpart,
    frame_bytes: 1024,
    queue_bytes: 1024,
};

/// On loopback TCP connects at once, so a slow lookup stands for its round trip. A relay holds up TLS.
fn is_linked(tcp_time: Duration, tls_time: Duration) -> bool {
    let resolver = move |address: &str| {
        thread::sleep(tcp_time);
        let address = address.replace("far", "127.0.0.1").parse::<SocketAddr>();
        Ok(vec![address.map_err(io::Error::other)?])
    };
    let runtime = Runtime::with_resolver(Threads { light: 2, heavy: 1 }, Arc::new(resolver))
        .expect("threads");
    let host = runtime.host_without_disk();
    runtime.block_on(async {
        let [us, peer] = [0, 1].map(|number| SecretKey::from_seed(&[number; 32]));
        let mut listener = host.listen("127.0.0.1:0", &peer).await.expect("a port");
        let target = listener.address();
        let _accepting = host.spawn(async move { listener.accept().await });
        let relay = TcpListener::bind("127.0.0.1:0").await.expect("a port");
        let name = format!("far:{}", relay.local_addr().expect("an address").port());
        let clock = host.clone();
        let _relaying = host.spawn(async move {
            let (mut near, _) = relay.accept().await?;
            clock.sleep(tls_time).await;
            copy_bidirectional(&mut near, &mut TcpStream::connect(target).await?).await
        });
        let link = host.connect(&name, &us, peer.public(), LIMITS).await;
        link.is_ok()
    })
}

#[test]
fn each_round_trip_of_a_handshake_has_its_own_time() {
    let round_trip = Duration::from_millis(5_200);
    assert!(is_linked(round_trip, round_trip));
}

#[test]
fn a_link_is_made_however_far_its_peer_is() {
    let is_linked = is_linked(Duration::ZERO, Duration::from_secs(60));
    assert!(is_linked, "no link is made over a round trip of 60 s");
}

/// A relay holds the first caller for ever, as if its packets were lost, and each later one for `delay`.
async fn relay(
    host: Host,
    listener: TcpListener,
    target: String,
    delay: Duration,
    loses_first: bool,
) {
    let mut callers = Vec::new();
    let _lost = if loses_first {
        listener.accept().await.ok()
    } else {
        None
    };
    while let Ok((mut near, _)) = listener.accept().await {
        let (clock, target) = (host.clone(), target.clone());
        callers.push(host.spawn(async move {
            clock.sleep(delay).await;
            copy_bidirectional(&mut near, &mut TcpStream::connect(target).await?).await
        }));
    }
}

fn is_dialled(delay: Duration, loses_first: bool) -> bool {
    let runtime = Runtime::new(Threads { light: 2, heavy: 1 }).expect("threads");
    let host = runtime.host_without_disk();
    runtime.block_on(async {
        let [key, peer] = [0, 1].map(|number| SecretKey::from_seed(&[number; 32]));
        let mut listener = host.listen("127.0.0.1:0", &peer).await.expect("a port");
        let target = listener.address();
        let _accepting = host.spawn(async move { listener.accept().await });
        let front = TcpListener::bind("127.0.0.1:0").await.expect("a port");
        let address = front.local_addr().expect("an address").to_string();
        let _relaying = host.spawn(relay(host.clone(), front, target, delay, loses_first));
        let (_sender, mut events) = host.dial(Dial {
            address,
            key,
            peer: peer.public().clone(),
            limits: LIMITS,
            greeting: None,
        });
        host.timeout(Duration::from_secs(120), events.recv()).await == Some(Event::Connected)
    })
}

#[test]
fn a_link_that_mends_itself_waits_for_a_slow_handshake() {
    assert!(is_dialled(Duration::from_secs(25), false));
}

#[test]
fn an_attempt_that_hangs_does_not_keep_a_link_down() {
    assert!(is_dialled(Duration::ZERO, true));
}

#[test]
fn a_listener_waits_for_a_slow_caller() {
    let runtime = Runtime::new(Threads { light: 2, heavy: 1 }).expect("threads");
    let host = runtime.host_without_disk();
    runtime.block_on(async {
        let [key, peer] = [0, 1].map(|number| SecretKey::from_seed(&[number; 32]));
        let mut listener = host.listen("127.0.0.1:0", &peer).await.expect("a port");
        let mut far = TcpStream::connect(listener.address())
            .await
            .expect("a connection");
        let accepting = host.spawn(async move { listener.accept().await });
        let front = TcpListener::bind("127.0.0.1:0").await.expect("a port");
        let address = front.local_addr().expect("an address").to_string();
        let _relaying = host
            .spawn(async move { copy_bidirectional(&mut front.accept().await?.0, &mut far).await });
        host.sleep(Duration::from_secs(25)).await;
        let link = host.connect(&address, &key, peer.public(), LIMITS).await;
        assert!(link.is_ok(), "the listener has hung up");
        accepting.await;
    });
}
