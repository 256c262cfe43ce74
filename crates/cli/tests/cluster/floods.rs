//! Floods of connections on every port, against processes that may open few files.
//!
//! Two operators stand still, so nothing is saved or cleared unless the one under attack takes
//! part.
#![cfg(target_os = "linux")]

use crate::{
    Expect, Running, Turn,
    agent::Agent,
    bulkhead, example,
    processes::{nodes_in, until},
};
use bulkhead_host::{Host, Limits, LinkKind, Runtime, Task, Threads};
use bulkhead_primitives::{PublicKey, SecretKey, codec};
use bulkhead_protocol::{bidder::Request, operator::Operator};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::net::UnixStream,
    path::Path,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tempfile::TempDir;

const FILES_MAX: usize = 256;
/// Each flood alone is more than its victim can hold.
const CALLERS: usize = FILES_MAX + 16;
/// A caller that has been thrown out comes back after this long.
const PAUSE: Duration = Duration::from_secs(2);

/// The same command, in a process that cannot raise its limit on open files. Nor can its children.
fn with_few_files(command: &Command) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("ulimit -n {FILES_MAX} && exec \"$@\""), "sh"]);
    shell.arg(command.get_program()).args(command.get_args());
    shell
}

fn read_key(file: &Path) -> SecretKey {
    let seed = hex::decode(fs::read_to_string(file).unwrap().trim()).unwrap();
    SecretKey::from_seed(&seed.try_into().unwrap())
}

/// What a caller does.
#[derive(Clone)]
enum Attack {
    /// Starts a handshake or an HTTP request, and never ends it.
    Stall,
    /// Ends the handshake under a new key, and says nothing.
    Stranger(LinkKind),
    /// The same, under a key that the victim knows.
    Silent(SecretKey, LinkKind),
    /// Sends these frames, and never reads an answer.
    Deaf(SecretKey, LinkKind, Vec<Vec<u8>>),
}

struct Floods {
    host: Host,
    victim: PublicKey,
    callers: Vec<Task>,
    /// How many callers have connected at least once.
    arrived: Arc<AtomicUsize>,
}

impl Floods {
    fn start(&mut self, address: &str, callers: usize, attack: &Attack) {
        for _ in 0..callers {
            let host = self.host.clone();
            let victim = self.victim.clone();
            let address = address.to_owned();
            let attack = attack.clone();
            let mut uncounted = Some(self.arrived.clone());
            self.callers.push(self.host.spawn(async move {
                let mut arrive = || {
                    if let Some(arrived) = uncounted.take() {
                        arrived.fetch_add(1, Relaxed);
                    }
                };
                loop {
                    call(&host, &address, &victim, &attack, &mut arrive).await;
                    host.sleep(PAUSE).await;
                }
            }));
        }
    }
}

/// Holds one connection for as long as the victim lets it.
async fn call(
    host: &Host,
    address: &str,
    victim: &PublicKey,
    attack: &Attack,
    mut arrive: impl FnMut(),
) -> Option<()> {
    let (key, kind, frames) = match attack {
        Attack::Stall => {
            let stream = tokio::net::TcpStream::connect(address).await.ok()?;
            arrive();
            stream.writable().await.ok()?;
            stream.try_write(b"G").ok()?;
            return stream.readable().await.ok();
        }
        Attack::Stranger(kind) => (SecretKey::generate(&mut host.rng()), *kind, &[][..]),
        Attack::Silent(key, kind) => (key.clone(), *kind, &[][..]),
        Attack::Deaf(key, kind, frames) => (key.clone(), *kind, &frames[..]),
    };
    let limits = Limits {
        kind,
        frame_bytes: 1 << 20,
        queue_bytes: 64 << 20,
    };
    let mut link = host.connect(address, &key, victim, limits).await.ok()?;
    arrive();
    if frames.is_empty() {
        return link.receiver.recv().await.map(drop);
    }
    for frame in frames {
        link.sender.send(frame.clone().into());
    }
    host.sleep(5 * PAUSE).await;
    Some(())
}

fn nodes_of(dir: &Path, operator: u8) -> Vec<Pid> {
    nodes_in(&dir.join(format!("operator-{operator}")))
}

fn is_healthy(monitor: &str) -> bool {
    let mut answer = String::new();
    let asked = TcpStream::connect(monitor).and_then(|mut stream| {
        stream.set_read_timeout(Some(Duration::from_secs(1)))?;
        stream.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
        stream.read_to_string(&mut answer)
    });
    asked.is_ok() && answer.ends_with("alive\n")
}

fn offer_through_socket(home: &Path, offer: &str) -> String {
    let mut socket = UnixStream::connect(home.join("agent.sock")).unwrap();
    socket
        .set_read_timeout(Some(Duration::from_secs(300)))
        .unwrap();
    let request = "PUT /v1/rounds/0/bids/offers/0/0?wait_ms=240000 HTTP/1.0";
    write!(
        socket,
        "{request}\r\nContent-Length: {}\r\n\r\n{offer}",
        offer.len()
    )
    .unwrap();
    std::io::read_to_string(socket).unwrap()
}

#[test]
fn floods_on_every_port_stop_no_bid_and_no_result() {
    let _turn = Turn::take();
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    let auctions = dir.join("auctions.csv");
    fs::write(&auctions, "shipper,miles\nshipper-0,10\n").unwrap();
    let up = bulkhead(
        "up {} {} --auctions {}",
        &[&dir, &example("lane"), &auctions],
    );
    let home = |party: &str| dir.join("bidders").join(party);

    // The first start writes the configuration, to which the victim's monitors are added.
    drop(Running::up(with_few_files(&up)));
    until(|| nodes_in(dir).is_empty());
    let config = dir.join("operator-0/operator.toml");
    let mut victim: Operator = toml::from_str(&fs::read_to_string(&config).unwrap()).unwrap();
    let free_ports = [(); 2].map(|()| TcpListener::bind("127.0.0.2:0").unwrap());
    let monitors = free_ports.map(|port| port.local_addr().unwrap().to_string());
    victim.control.monitor = Some(monitors[0].clone());
    victim.workers[0].monitor = Some(monitors[1].clone());
    fs::write(&config, toml::to_string(&victim).unwrap()).unwrap();
    let _cluster = Running::up(with_few_files(&up));
    let agent = Agent::at(home("carrier-0"));
    let _agent = agent.serve(&mut with_few_files(&bulkhead(
        "agent {} --port 0",
        &[&home("carrier-0")],
    )));
    let as_shipper = |words: &str| {
        bulkhead(
            &format!("bidder {{}} --patience 240 {words}"),
            &[&home("shipper-0")],
        )
    };
    as_shipper(r#"--round 0 bid terms 0 {"reserve":800,"max_transit":9}"#).succeeds();
    let victims = nodes_of(dir, 0);
    for node in [nodes_of(dir, 5), nodes_of(dir, 6)].concat() {
        kill_process(node, Signal::STOP).unwrap();
    }

    let runtime = Runtime::new(Threads { light: 2, heavy: 1 }).unwrap();
    let mut floods = Floods {
        host: runtime.host_without_disk(),
        victim: read_key(&dir.join("operator-0/identity.key"))
            .public()
            .clone(),
        callers: Vec::new(),
        arrived: Arc::default(),
    };
    let gateway = &victim.workers[0].address;
    let control = &victim.control.address;
    let operator = read_key(&dir.join("operator-6/identity.key"));
    let bidder = read_key(&home("carrier-1").join("identity.key"));
    let hello = codec::encode(&Request::Hello {
        deployment: "lane".into(),
        wants_code: true,
    })
    .to_vec();
    let huge = vec![0; 5 << 20];
    for address in [gateway, control, &monitors[0], &monitors[1], &agent.host()] {
        floods.start(address, CALLERS, &Attack::Stall);
    }
    floods.start(gateway, CALLERS, &Attack::Stranger(LinkKind::Bidder));
    floods.start(control, CALLERS, &Attack::Stranger(LinkKind::Admin));
    floods.start(
        gateway,
        CALLERS,
        &Attack::Silent(operator.clone(), LinkKind::Counterpart),
    );
    floods.start(
        control,
        CALLERS,
        &Attack::Silent(operator.clone(), LinkKind::Log),
    );
    floods.start(
        gateway,
        CALLERS,
        &Attack::Deaf(bidder.clone(), LinkKind::Bidder, vec![hello.clone(); 100]),
    );
    floods.start(
        gateway,
        1,
        &Attack::Deaf(bidder, LinkKind::Bidder, vec![hello, huge.clone()]),
    );
    floods.start(
        gateway,
        1,
        &Attack::Deaf(operator.clone(), LinkKind::Mpc, vec![huge.clone()]),
    );
    floods.start(
        control,
        1,
        &Attack::Deaf(operator, LinkKind::Control, vec![huge]),
    );
    until(|| floods.arrived.load(Relaxed) == floods.callers.len());

    // The shipper's links, and the administrator's, are all made during the floods.
    assert!(
        as_shipper(r#"--round 0 bid terms 0 {"reserve":900,"max_transit":9}"#)
            .succeeds()
            .contains("saved")
    );
    let answer = offer_through_socket(
        &home("carrier-0"),
        r#"{"linehaul":300,"fuel":1,"transit":5}"#,
    );
    assert!(answer.starts_with("HTTP/1.0 200"), "{answer}");
    bulkhead(
        "admin --cluster {} close lane",
        &[&dir.join("cluster.toml")],
    )
    .succeeds();
    let results = as_shipper("--round 0 results").succeeds();
    assert!(
        results.contains("carrier-0") && results.contains("900"),
        "{results}"
    );
    until(|| monitors.iter().all(|monitor| is_healthy(monitor)));
    assert_eq!(nodes_of(dir, 0), victims, "a node has died");
}
