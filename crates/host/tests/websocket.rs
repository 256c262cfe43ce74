//! A listener, called as a web page calls it.

use bulkhead_host::{Host, Limits, LinkKind, Listener, Runtime, Threads};
use bulkhead_primitives::SecretKey;
use bytes::Bytes;
use std::io;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
};

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 8 << 20,
    queue_bytes: 64 << 20,
};

/// With the key and the answer of RFC 6455's example.
const REQUEST: &str = "GET / HTTP/1.1\r\nHost: gateway\r\nupgrade: WebSocket\r\n\
    Connection: keep-alive, Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\
    Sec-WebSocket-Version: 13\r\n\r\n";
const ANSWER: &str = "HTTP/1.1 101 Switching Protocols\r\nconnection: Upgrade\r\n\
    upgrade: websocket\r\nsec-websocket-accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n";

const BINARY: u8 = 0x82;
const CLOSE: u8 = 0x88;
const PONG: u8 = 0x8a;
const PING: &[u8] = b"\x89\x80\0\0\0\0";

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

fn with_a_listener(test: impl AsyncFnOnce(Host, Listener)) {
    let runtime = Runtime::new(Threads { light: 2, heavy: 1 }).expect("threads");
    let host = runtime.host_without_disk();
    runtime.block_on(async {
        let listener = host.listen("127.0.0.1:0", &key(0)).await.expect("a port");
        test(host, listener).await;
    });
}

async fn while_none_gets_in<T>(listener: &mut Listener, call: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        _ = listener.accept() => panic!("the caller got in"),
        outcome = call => outcome,
    }
}

async fn upgraded(address: &str) -> io::Result<TcpStream> {
    let mut socket = TcpStream::connect(address).await?;
    socket.write_all(REQUEST.as_bytes()).await?;
    let mut answer = [0; ANSWER.len()];
    socket.read_exact(&mut answer).await?;
    assert_eq!(answer, ANSWER.as_bytes());
    Ok(socket)
}

fn masked(payload: &[u8]) -> Vec<u8> {
    let mask = [1, 2, 3, 4];
    let mut frame = vec![BINARY, 0xfe];
    frame.extend((payload.len() as u16).to_be_bytes());
    frame.extend(mask);
    frame.extend(payload.iter().zip(mask.iter().cycle()).map(|(a, b)| a ^ b));
    frame
}

/// An address whose first caller's bytes go to the listener in WebSocket's frames, among pings, and back.
async fn tunnel(host: &Host, listener: &Listener) -> io::Result<String> {
    let entrance = TcpListener::bind("127.0.0.1:0").await?;
    let (address, exit) = (entrance.local_addr()?, listener.address());
    let carrying = async move {
        let (mut from_caller, mut to_caller) = entrance.accept().await?.0.into_split();
        let (mut from_exit, mut to_exit) = upgraded(&exit).await?.into_split();
        let forth = async {
            let mut piece = [0; 1001];
            while let bytes @ 1.. = from_caller.read(&mut piece).await? {
                to_exit.write_all(&masked(&piece[..bytes])).await?;
                if bytes == piece.len() {
                    to_exit.write_all(PING).await?;
                }
            }
            io::Result::Ok(())
        };
        let back = async {
            loop {
                match from_exit.read_u8().await? {
                    BINARY => {}
                    PONG => {
                        assert_eq!(from_exit.read_u8().await?, 0);
                        continue;
                    }
                    CLOSE => return Ok(()),
                    other => panic!("a frame starts with {other}"),
                }
                let length = match from_exit.read_u8().await? {
                    126 => from_exit.read_u16().await?.into(),
                    127 => from_exit.read_u64().await?,
                    length => length.into(),
                };
                copy(&mut (&mut from_exit).take(length), &mut to_caller).await?;
            }
        };
        tokio::select! {
            outcome = forth => outcome,
            outcome = back => outcome,
        }
    };
    host.spawn(carrying).detach();
    Ok(address.to_string())
}

/// What the listener answers before it hangs up.
async fn last_words(mut socket: TcpStream, said: &[u8]) -> String {
    let mut answer = String::new();
    // To hang up on unread bytes resets the connection.
    socket.write_all(said).await.ok();
    socket.read_to_string(&mut answer).await.ok();
    answer
}

#[test]
fn frames_of_every_size_arrive_whole_both_ways_until_one_is_over_the_limit() {
    with_a_listener(async |host, mut listener| {
        let address = tunnel(&host, &listener).await.unwrap();
        let (server, client) = (key(0), key(1));
        let connecting = host.connect(&address, &client, server.public(), LIMITS);
        let (near, far) = tokio::join!(connecting, listener.accept());
        assert_eq!(far.peer(), client.public());
        far.recognise();
        let (mut near, mut far) = (near.unwrap(), far.admit(LIMITS));
        for size in [0, 1, 99, 100, 16_384, 65_536, 262_145, 8 << 20] {
            let frame = Bytes::from_iter((0..size).map(|i| (i % 251) as u8));
            assert!(near.sender.send(frame.clone()));
            assert!(far.sender.send(far.receiver.recv().await.unwrap()));
            assert!(near.receiver.recv().await.unwrap() == frame);
        }
        assert!(near.sender.send(vec![0; LIMITS.frame_bytes + 1].into()));
        assert_eq!(far.receiver.recv().await, None);
        assert_eq!(near.receiver.recv().await, None);
    });
}

#[test]
fn a_ping_and_a_close_are_answered() {
    with_a_listener(async |_, mut listener| {
        let address = listener.address();
        let call = async {
            let mut socket = upgraded(&address).await.unwrap();
            socket.write_all(PING).await.unwrap();
            assert_eq!(socket.read_u16().await.unwrap().to_be_bytes(), [PONG, 0]);
            socket.write_all(&[CLOSE, 0x80, 0, 0, 0, 0]).await.unwrap();
            let mut answer = Vec::new();
            socket.read_to_end(&mut answer).await.unwrap();
            assert_eq!(answer, [CLOSE, 0]);
        };
        while_none_gets_in(&mut listener, call).await;
    });
}

#[test]
fn pongs_neither_garble_nor_stall_a_writer_that_waits_for_room() {
    with_a_listener(async |host, mut listener| {
        let address = tunnel(&host, &listener).await.unwrap();
        let (server, client) = (key(0), key(1));
        let connecting = host.connect(&address, &client, server.public(), LIMITS);
        let (near, far) = tokio::join!(connecting, listener.accept());
        let (mut near, mut far) = (near.unwrap(), far.admit(LIMITS));
        let frame = Bytes::from_iter((0..8 << 20).map(|i| (i % 251) as u8));
        for _ in 0..4 {
            assert!(near.sender.send(frame.clone()) && far.sender.send(frame.clone()));
        }
        for _ in 0..4 {
            let (back, forth) = tokio::join!(near.receiver.recv(), far.receiver.recv());
            assert!(back.unwrap() == frame && forth.unwrap() == frame);
        }
    });
}

#[test]
fn only_the_links_of_a_party_are_taken() {
    with_a_listener(async |host, mut listener| {
        let key = key(0);
        for kind in LinkKind::ALL {
            let address = tunnel(&host, &listener).await.unwrap();
            let connecting = host.connect(&address, &key, key.public(), Limits { kind, ..LIMITS });
            if [LinkKind::Bidder, LinkKind::Registry, LinkKind::Roster].contains(&kind) {
                assert_eq!(tokio::join!(connecting, listener.accept()).1.kind(), kind);
            } else {
                let call = async { connecting.await.unwrap().receiver.recv().await };
                assert_eq!(while_none_gets_in(&mut listener, call).await, None);
            }
        }
    });
}

#[test]
fn another_request_is_told_what_the_port_speaks() {
    with_a_listener(async |_, mut listener| {
        for (right, wrong) in [("upgrade:", "other:"), (": 13", ": 8"), ("-Key", "")] {
            let socket = TcpStream::connect(listener.address()).await.unwrap();
            let request = REQUEST.replace(right, wrong);
            let call = last_words(socket, request.as_bytes());
            let answer = while_none_gets_in(&mut listener, call).await;
            assert!(answer.starts_with("HTTP/1.1 426 "), "{answer}");
        }
    });
}

#[test]
fn a_request_or_a_handshake_of_over_4_kib_is_cut_off() {
    with_a_listener(async |_, mut listener| {
        let address = listener.address();
        let calls = async {
            let socket = TcpStream::connect(&address).await.unwrap();
            let request = REQUEST.replace("gateway", &"a".repeat(4096));
            assert_eq!(last_words(socket, request.as_bytes()).await, "");

            // The start of a TLS record of 16 KiB.
            let record = [&b"\x16\x03\x01\x40\x00"[..], &[0; 4096]].concat();
            let socket = upgraded(&address).await.unwrap();
            let messages = Vec::from_iter(record.chunks(1000).flat_map(masked));
            assert_eq!(last_words(socket, &messages).await, "");
        };
        while_none_gets_in(&mut listener, calls).await;
    });
}

#[test]
fn a_caller_that_stalls_after_its_request_is_displaced_like_any_stranger() {
    const STRANGERS_MAX: usize = 4096;
    with_a_listener(async |_, mut listener| {
        let address = listener.address();
        let calls = async {
            let stalled = upgraded(&address).await.unwrap();
            let mut later = Vec::new();
            for _ in 0..STRANGERS_MAX {
                later.push(TcpStream::connect(&address).await.unwrap());
            }
            assert_eq!(last_words(stalled, b"").await, "");
        };
        while_none_gets_in(&mut listener, calls).await;
    });
}
