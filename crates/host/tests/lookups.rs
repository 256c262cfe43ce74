//! Hosts on this machine, against a peer whose host names never resolve, or lead nowhere.

use bulkhead_host::{Host, Limits, LinkKind, Mesh, Runtime, Threads};
use bulkhead_primitives::{OperatorId, SecretKey};
use socket2::{Domain, Socket, Type};
use std::{
    io,
    net::{SocketAddr, TcpStream},
    sync::{
        Arc, RwLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

const LIMITS: Limits = Limits {
    kind: LinkKind::Counterpart,
    frame_bytes: 1024,
    queue_bytes: 1024,
};
/// Not a measure of speed: what starves here does so for good.
const FOR_EVER: Duration = Duration::from_secs(60);

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed(&[number; 32])
}

/// Runs a test with a resolver that knows `honest:PORT`, and hangs on any other name. The test is
/// given the number of lookups that hang.
fn with_a_hanging_resolver(test: impl AsyncFnOnce(Host, &AtomicUsize)) {
    let gate = Arc::new(RwLock::new(()));
    let hanging = Arc::new(AtomicUsize::new(0));
    let resolver = {
        let gate = gate.clone();
        let hanging = hanging.clone();
        move |address: &str| {
            if let Some(port) = address.strip_prefix("honest:") {
                return Ok(vec![SocketAddr::from((
                    [127, 0, 0, 1],
                    port.parse().map_err(io::Error::other)?,
                ))]);
            }
            hanging.fetch_add(1, SeqCst);
            drop(gate.read());
            Err(io::ErrorKind::TimedOut.into())
        }
    };
    let folder = tempfile::tempdir().expect("a temporary folder");
    let runtime = Runtime::with_resolver(Threads { light: 2, heavy: 1 }, Arc::new(resolver))
        .expect("threads");
    let _shut = gate.write();
    let host = runtime.host(folder.path());
    let outcome = runtime.block_on(host.timeout(FOR_EVER, test(host.clone(), &hanging)));
    assert!(
        outcome.is_some(),
        "it starved behind {} lookups",
        hanging.load(SeqCst)
    );
}

/// Connects to a listener of our own by its name.
async fn reach_by_name(host: &Host, peer: &SecretKey) {
    let mut listener = host.listen("127.0.0.1:0", peer).await.expect("a free port");
    let name = listener.address().replace("127.0.0.1", "honest");
    let us = key(0);
    let _accepting = host.spawn(async move { listener.accept().await });
    host.connect(&name, &us, peer.public(), LIMITS)
        .await
        .expect("a link");
}

#[test]
fn an_operator_with_ever_new_names_starves_neither_the_disk_nor_compute_nor_other_lookups() {
    with_a_hanging_resolver(async |host, hanging| {
        let (mesh, _inbox) = Mesh::new(&host, &key(0), LIMITS, None);
        // More names than Tokio has blocking threads, where both lookups and flushes once ran.
        for number in 0..800 {
            mesh.route(
                OperatorId(6),
                &format!("w{number}.cheater.invalid:7001"),
                key(6).public(),
            );
            host.sleep(Duration::from_millis(1)).await;
        }
        while hanging.load(SeqCst) == 0 {
            host.sleep(Duration::from_millis(1)).await;
        }

        let (mut journal, _) = host.open_journal("bids").await.unwrap();
        journal.append("a sheet".into());
        journal.sync().await.unwrap();
        assert_eq!(host.compute(|| 7).await, 7);
        reach_by_name(&host, &key(1)).await;
        assert!(hanging.load(SeqCst) <= 8, "{hanging:?} threads");
    });
}

#[test]
fn the_links_to_one_dead_name_leave_room_for_the_same_operators_other_names() {
    with_a_hanging_resolver(async |host, hanging| {
        let meshes: Vec<_> = (0..64)
            .map(|_| Mesh::new(&host, &key(0), LIMITS, None))
            .collect();
        for (mesh, _) in &meshes {
            mesh.route(OperatorId(1), "dead.invalid:7001", key(1).public());
        }
        while hanging.load(SeqCst) == 0 {
            host.sleep(Duration::from_millis(1)).await;
        }
        reach_by_name(&host, &key(1)).await;
        assert_eq!(hanging.load(SeqCst), 1);
    });
}

/// Finding 2126. The kernel gives up on such an address after two minutes.
#[test]
fn a_name_is_reached_although_its_first_address_drops_packets() {
    // A listener whose queue is full answers no further call.
    let mute = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    mute.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
        .unwrap();
    mute.listen(0).unwrap();
    let dead = mute.local_addr().unwrap().as_socket().unwrap();
    let _queued = TcpStream::connect(dead).unwrap();

    let resolver = move |address: &str| {
        let live = address.replace("honest", "127.0.0.1");
        Ok(vec![dead, live.parse().map_err(io::Error::other)?])
    };
    let folder = tempfile::tempdir().unwrap();
    let runtime =
        Runtime::with_resolver(Threads { light: 2, heavy: 1 }, Arc::new(resolver)).unwrap();
    let host = runtime.host(folder.path());
    let reached = runtime.block_on(host.timeout(FOR_EVER, reach_by_name(&host, &key(1))));
    assert!(reached.is_some(), "it waited for the first address");
}
