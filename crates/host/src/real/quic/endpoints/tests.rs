use super::*;
use crate::real::quic::Sending;
use crate::real::quic::{pulse::Watchdog, transfer::Receiving, trial::Filler};
use bulkhead_primitives::SecretKey;
use bytes::Bytes;
use futures::FutureExt;
use std::net::UdpSocket;
use std::time::Duration;
use tokio::{
    runtime,
    sync::mpsc,
    time::{sleep, timeout},
};

const NEAR: Path = Path {
    round_trip: Duration::from_millis(10),
    segment_bytes: 0,
};

#[tokio::test]
async fn a_stolen_ticket_gets_no_other_key_and_no_other_kind_of_link_in() {
    let [own, peer, thief] = [0, 1, 2].map(|number| SecretKey::from_seed(&[number; 32]));
    for (caller, kind, is_let_in) in [
        (&thief, LinkKind::Mpc, false),
        (&peer, LinkKind::Log, false),
        (&peer, LinkKind::Mpc, true),
    ] {
        let address = UdpSocket::bind("127.0.0.2:0")
            .unwrap()
            .local_addr()
            .unwrap();
        let listener = Listener::bind(address, tls::server(&own).unwrap(), Arc::default()).unwrap();
        let expected = listener.expect([7; 16], peer.public().clone(), LinkKind::Mpc, Profile::Mpc);
        let call = async {
            let tls = tls::client(caller, own.public(), kind).unwrap();
            let dialler = Dialler::default();
            let called = dialler
                .call(address, tls, [7; 16], Profile::Mpc, NEAR, Vec::new())
                .await;
            called.unwrap().connection.closed().await
        };
        tokio::select! {
            accepted = expected => assert!(is_let_in && accepted.is_some()),
            _ = call => assert!(!is_let_in),
        }
    }
}

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

fn listener_with_room_for(bidders: usize) -> (Listener, SocketAddr) {
    let address = UdpSocket::bind("127.0.0.2:0")
        .unwrap()
        .local_addr()
        .unwrap();
    let room = Arc::new(Room::default());
    room.add_for_bidders(bidders * Profile::Bidder.bytes_max(Side::Listener));
    (
        Listener::bind(address, tls::server(&key(0)).unwrap(), room).unwrap(),
        address,
    )
}

/// The bidder's end and the listener's.
async fn call(
    listener: &Listener,
    address: SocketAddr,
    bidder: u8,
    ticket: Ticket,
) -> (Accepted, Accepted) {
    let expected = listener.expect(
        ticket,
        key(bidder).public().clone(),
        LinkKind::Bidder,
        Profile::Bidder,
    );
    let tls = tls::client(&key(bidder), key(0).public(), LinkKind::Bidder).unwrap();
    let dialler = Dialler::default();
    let called = dialler.call(address, tls, ticket, Profile::Bidder, NEAR, Vec::new());
    let (near, far) = tokio::join!(called, expected);
    (near.unwrap(), far.unwrap())
}

#[tokio::test]
async fn one_bidder_cannot_take_the_room_of_all() {
    let (listener, address) = listener_with_room_for(2);
    let _first = call(&listener, address, 1, [1; 16]).await;
    let second = timeout(
        Duration::from_millis(500),
        call(&listener, address, 1, [2; 16]),
    )
    .await;
    assert!(second.is_err(), "one key has two connections");
    call(&listener, address, 2, [3; 16]).await;
}

#[tokio::test]
async fn a_connection_that_has_ended_gives_its_room_back() {
    let (listener, address) = listener_with_room_for(1);
    for number in 1..=3 {
        let called = timeout(
            Duration::from_secs(60),
            call(&listener, address, 1, [number; 16]),
        )
        .await;
        assert!(called.is_ok(), "an earlier connection still has the room");
    }
}

/// A waiting datagram of one byte keeps all that the kernel handed over with it, which may be 64
/// KiB.
#[tokio::test]
async fn datagrams_do_not_pile_up_before_the_stream_begins_or_while_nobody_reads_it() {
    for stream_bytes in [0, 400_000] {
        let (listener, address) = listener_with_room_for(1);
        let (near, far) = call(&listener, address, 1, [1; 16]).await;
        let (to_reader, _unread) = mpsc::channel(1);
        let penalty = listener.penalty(SecretKey::from_seed(&[1; 32]).public());
        let filler = Filler::default();
        let sending = Sending::open(far.connection.clone(), Profile::Bidder).unwrap();
        let watchdog = Watchdog::new(
            far.connection.clone(),
            sending.written_bytes(),
            &filler,
            penalty,
        );
        let receiving = Receiving::new(&far.connection, far.window_bytes, watchdog, &filler);
        let attack = async {
            let mut stream = near.connection.open_uni().await.unwrap();
            for _ in 0..4 {
                stream.write_all(&vec![0; stream_bytes / 4]).await.unwrap();
                sleep(Duration::from_millis(20)).await;
            }
            while far.connection.stats().frame_rx.datagram < 50 {
                near.connection
                    .send_datagram(Bytes::from_static(&[0]))
                    .unwrap();
                sleep(Duration::from_millis(1)).await;
            }
            std::iter::from_fn(|| far.connection.read_datagram().now_or_never()).count()
        };
        tokio::select! {
            biased;
            ended = receiving.pass_on(to_reader) => panic!("{ended:?}"),
            waiting = attack => assert!(waiting < 25, "{waiting} datagrams wait"),
        }
    }
}

/// Its datagrams would pile up meanwhile.
#[tokio::test]
async fn a_peer_that_grants_no_stream_is_not_waited_for() {
    let (listener, address) = listener_with_room_for(1);
    let (_near, far) = call(&listener, address, 1, [1; 16]).await;
    // This takes the only one that it does grant.
    let _first = Sending::open(far.connection.clone(), Profile::Bidder).unwrap();
    assert!(Sending::open(far.connection.clone(), Profile::Bidder).is_err());
}

/// The kernel hands over up to 64 KiB of packets at once, and a peer can fill all but one of them
/// with junk.
#[tokio::test]
async fn data_that_waits_to_be_read_keeps_no_other_packet_in_memory() {
    let (listener, address) = listener_with_room_for(1);
    let (near, far) = call(&listener, address, 1, [1; 16]).await;
    let mut sent = near.connection.open_uni().await.unwrap();
    sent.write_all(&[7; 20_000]).await.unwrap();
    sent.finish().unwrap();

    let mut received = far.connection.accept_uni().await.unwrap();
    let mut pieces = Vec::new();
    while let Some(piece) = received.read_chunk(usize::MAX, true).await.unwrap() {
        pieces.push(piece.bytes);
    }
    let sharing = pieces.iter().filter(|piece| !piece.is_unique()).count();
    assert!(
        sharing < pieces.len() / 2,
        "{sharing} of {} pieces share their memory",
        pieces.len()
    );
}

/// A peer decides how long its connection's task takes over a packet. Here that task never gets any
/// further.
#[test]
fn a_connection_that_is_far_behind_does_not_stop_the_others_on_its_port() {
    const SENT_BYTES: usize = 24 << 20;
    let new_runtime = || {
        runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap()
    };
    let running = new_runtime();
    let stalled = new_runtime();
    let (listener, address) = running.block_on(async { listener_with_room_for(2) });
    let slow = running.spawn({
        let tls = tls::client(&key(1), key(0).public(), LinkKind::Bidder).unwrap();
        async move {
            Dialler::default()
                .call(address, tls, [1; 16], Profile::Bidder, NEAR, Vec::new())
                .await
        }
    });
    let expected = listener.expect(
        [1; 16],
        key(1).public().clone(),
        LinkKind::Bidder,
        Profile::Bidder,
    );
    let (slow, _behind) = std::thread::scope(|scope| {
        let accepting = scope.spawn(|| stalled.block_on(expected));
        let slow = running.block_on(slow).unwrap().unwrap();
        running.block_on(async {
            while !accepting.is_finished() {
                sleep(Duration::from_millis(1)).await;
            }
        });
        (slow, accepting.join().unwrap())
    });

    running.block_on(async {
        slow.connection
            .send_datagram(Bytes::from_static(&[0]))
            .unwrap();
        let (near, far) = call(&listener, address, 2, [2; 16]).await;
        let send = async {
            let mut stream = near.connection.open_uni().await?;
            stream
                .write_all(&vec![0; SENT_BYTES])
                .await
                .map_err(io::Error::from)
        };
        let receive = async {
            let mut stream = far.connection.accept_uni().await?;
            stream
                .read_exact(&mut vec![0; SENT_BYTES])
                .await
                .map_err(io::Error::other)
        };
        tokio::try_join!(send, receive).unwrap();
    });
}
