//! Measures the log on real sockets and disks: seven operators in one process, each with its own
//! threads.
//!
//! In each trial every healthy operator submits a 700-byte entry, 0.3 ms after the one before, as
//! seals come at a close. The wait is from the first submission until every healthy operator has
//! five.
//!
//!     cargo run --release -p bulkhead-consensus --example latency -- [TRIALS] [ONE_WAY_MS]

use bulkhead_consensus::{Config, LIMITS, Log, Timing, View};
use bulkhead_host::{
    Host, Mesh, Runtime, Threads,
    backend::{Attempt, Connection, Writer},
};
use bulkhead_primitives::{Digest, OperatorId, Roster, SecretKey};
use bulkhead_simulator::tap::{self, Dial, Tap};
use bytes::Bytes;
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc as blocking,
    },
    thread::sleep,
    time::{Duration, Instant},
};
use tokio::sync::{mpsc, oneshot};

const SIZE: usize = 7;
const MUTE: u64 = u64::MAX;

/// A network that holds back, or drops, all that one operator sends.
#[derive(Clone)]
struct Lagging {
    host: Host,
    delay_ms: Arc<AtomicU64>,
}

struct LaggingWriter(Lagging, mpsc::UnboundedSender<(Instant, Vec<Bytes>)>);

impl Tap for Lagging {
    async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
        let Connection {
            peer,
            kind,
            reader,
            mut writer,
        } = dial.connect().await?;
        let (held, mut queue) = mpsc::unbounded_channel::<(Instant, Vec<Bytes>)>();
        let forward = async move {
            while let Some((due, frames)) = queue.recv().await {
                if due > Instant::now() {
                    tokio::time::sleep_until(due.into()).await;
                }
                writer.write(frames).await.ok();
            }
        };
        self.host.spawn(forward).detach();
        Ok(Connection {
            peer,
            kind,
            reader,
            writer: Box::new(LaggingWriter(self.clone(), held)),
        })
    }
}

impl Writer for LaggingWriter {
    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        let delay_ms = self.0.delay_ms.load(Relaxed);
        if delay_ms != MUTE {
            self.1
                .send((Instant::now() + Duration::from_millis(delay_ms), frames))
                .ok();
        }
        Box::pin(async { Ok(()) })
    }
}

enum Order {
    Submit(Bytes),
    TellView(oneshot::Sender<View>),
}

struct Operator {
    delay_ms: Arc<AtomicU64>,
    orders: mpsc::UnboundedSender<Order>,
    /// The trial that each delivered entry belongs to, and when it came.
    deliveries: blocking::Receiver<(u64, Instant)>,
    _runtime: Runtime,
}

fn start(folder: &std::path::Path, one_way_ms: u64) -> anyhow::Result<Vec<Operator>> {
    let keys: Vec<_> = (0..SIZE)
        .map(|index| SecretKey::from_seed(&[index as u8; 32]))
        .collect();
    let roster = Roster::new(
        Digest::ZERO,
        keys.iter().map(|key| key.public().clone()).collect(),
    )
    .expect("seven keys");
    let (mut operators, mut doors) = (Vec::new(), Vec::new());
    for (me, key) in roster.committee().operators().zip(keys) {
        let runtime = Runtime::new(Threads { light: 2, heavy: 1 })?;
        let (real, delay_ms) = (
            runtime.host(folder.join(me.to_string())),
            Arc::new(AtomicU64::new(one_way_ms)),
        );
        let lagging = Lagging {
            host: real.clone(),
            delay_ms: delay_ms.clone(),
        };
        let host = tap::install(&real, lagging);
        let mut listener = runtime.block_on(host.listen("127.0.0.1:0", &key))?;
        let (mesh, inbox) = Mesh::new(&host, &key, LIMITS, None);
        doors.push((me, key.public().clone(), listener.address(), mesh.clone()));
        let config = Config {
            cold: None,
            start: bulkhead_consensus::Position::genesis(&roster),
            roster: roster.clone(),
            me,
            key,
            timing: Timing::default(),
            judge: Box::new(bulkhead_consensus::Credulous),
        };
        let log = runtime.block_on(Log::open(&host, config, (mesh.clone(), inbox), |_| ()))?;
        let roster = roster.clone();
        let admit = async move {
            loop {
                let incoming = listener.accept().await;
                mesh.adopt(
                    roster.operator(incoming.peer()).unwrap_or(OperatorId(0)),
                    incoming.admit(LIMITS),
                );
            }
        };
        host.spawn(admit).detach();
        let ((orders, queue), (delivered, deliveries)) =
            (mpsc::unbounded_channel(), blocking::channel());
        host.spawn(operate(log, queue, delivered)).detach();
        operators.push(Operator {
            delay_ms,
            orders,
            deliveries,
            _runtime: runtime,
        });
    }
    for (me, .., mesh) in &doors {
        doors
            .iter()
            .filter(|door| door.0 != *me)
            .for_each(|(peer, key, address, _)| mesh.route(*peer, address, key));
    }
    Ok(operators)
}

async fn operate(
    mut log: Log,
    mut orders: mpsc::UnboundedReceiver<Order>,
    delivered: blocking::Sender<(u64, Instant)>,
) {
    log.vote(bulkhead_consensus::ConsensusEpoch::FIRST);
    loop {
        tokio::select! {
            Some(order) = orders.recv() => match order {
                Order::Submit(entry) => log.submit(entry),
                Order::TellView(answer) => _ = answer.send(log.status().view),
            },
            Ok(next) = log.next() => for entry in next.entries() {
                delivered.send((u64::from_le_bytes(*entry.first_chunk().unwrap_or(&[0; 8])), Instant::now())).ok();
            },
        }
    }
}

fn view(operator: &Operator) -> View {
    let (answer, view) = oneshot::channel();
    operator.orders.send(Order::TellView(answer)).ok();
    view.blocking_recv().unwrap_or(0)
}

fn trial(operators: &[Operator], number: u64, faulty: &[usize]) -> Duration {
    let healthy = || {
        operators
            .iter()
            .enumerate()
            .filter(|(index, _)| !faulty.contains(index))
    };
    let start = Instant::now();
    for (index, operator) in healthy() {
        operator
            .orders
            .send(Order::Submit(
                [&number.to_le_bytes()[..], &[index as u8; 692]]
                    .concat()
                    .into(),
            ))
            .ok();
        sleep(Duration::from_micros(300));
    }
    let fifth = |operator: &Operator| {
        operator
            .deliveries
            .iter()
            .filter(|(trial, _)| *trial == number)
            .nth(4)
    };
    healthy()
        .filter_map(|(_, operator)| fifth(operator))
        .map(|(_, at)| at - start)
        .max()
        .unwrap_or_default()
}

fn cpu_seconds() -> f64 {
    let tasks = std::fs::read_dir("/proc/self/task")
        .into_iter()
        .flatten()
        .flatten();
    let stats =
        tasks.filter_map(|task| std::fs::read_to_string(task.path().join("schedstat")).ok());
    stats
        .filter_map(|stat| stat.split(' ').next()?.parse::<f64>().ok())
        .sum::<f64>()
        / 1e9
}

fn main() -> anyhow::Result<()> {
    let argument = |block_ref, default| {
        std::env::args()
            .nth(block_ref)
            .map_or(Ok(default), |text| text.parse::<u64>())
    };
    let (trials, one_way_ms, folder) = (argument(1, 30)?, argument(2, 0)?, tempfile::tempdir()?);
    let operators = start(folder.path(), one_way_ms)?;
    let delay = |which: &[usize], ms| {
        which
            .iter()
            .for_each(|&index| operators[index].delay_ms.store(ms, Relaxed))
    };
    sleep(Duration::from_secs(1));
    let idle = cpu_seconds();
    sleep(Duration::from_secs(4));
    println!(
        "idle: {:.2}% of a core each",
        (cpu_seconds() - idle) / 4.0 / SIZE as f64 * 100.0
    );

    let scenarios = [
        ("healthy", Some(&[][..]), 0),
        ("two mute for a while", Some(&[1, 2]), MUTE),
        ("next two leaders mute at the close", None, MUTE),
        ("two 500 ms late for a while", Some(&[1, 2]), 500),
    ];
    for (scenario, (name, persistent, delay_ms)) in (0..).zip(scenarios) {
        delay(persistent.unwrap_or_default(), delay_ms);
        sleep(Duration::from_millis(1500));
        let run = |number: u64| {
            sleep(Duration::from_millis(
                if persistent.is_some() { 60 } else { 450 } + number * 37 % 100 + 8 * one_way_ms,
            ));
            let leaders = [0, 1].map(|ahead| (view(&operators[0]) as usize + ahead) % SIZE);
            let faulty = persistent.unwrap_or(&leaders);
            delay(faulty, delay_ms);
            let wait = trial(&operators, scenario * trials + number + 1, faulty);
            delay(
                if persistent.is_some() { &[] } else { &leaders },
                one_way_ms,
            );
            wait
        };
        let mut waits: Vec<_> = (0..trials).map(run).collect();
        waits.sort();
        let at = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_secs_f64() * 1e3;
        println!(
            "{name}: p50 {:.1} ms, p90 {:.1} ms, max {:.1} ms",
            at(50),
            at(90),
            at(100)
        );
        delay(persistent.unwrap_or_default(), one_way_ms);
    }
    Ok(())
}
