//! A network that is slow, narrow or cut off, over one that is not.

use super::{
    fault::Group,
    wire::{Departure, LinkId, Passage, Wire},
};
use crate::intercept::{Identity, Peer};
use bulkhead_host::{
    Host,
    backend::{Attempt, Connection, Writer},
};
use bulkhead_primitives::{PublicKey, Time};
use bulkhead_simulator::tap::{self, Dial, Tap};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::{mpsc, oneshot};

const SLOW_BY: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// One for TCP and one for TLS 1.3, before the caller may send its first frame.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;
/// A write waits while its link has more than this to send, as it would for a socket's buffer.
const SEND_BUFFER_BYTES: f64 = (1 << 20) as f64;
/// Small frames that are written together travel together, up to the size of a TLS record.
const PARCEL_BYTES: usize = 16 << 10;

/// How far a fault reaches.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    #[default]
    Nowhere,
    /// The operator's own processes still talk freely.
    Outside,
    Everywhere,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub isolated: Reach,
    /// The operators on the other side of a partition.
    pub beyond: Group,
    pub slow: Reach,
    /// One way, between operators, and between a bidder and an operator. Administrators are not
    /// delayed.
    pub delay: Duration,
    /// For all that leaves the operator from this process.
    pub bytes_a_second: Option<f64>,
}

#[derive(Clone)]
pub struct Impairment(Arc<Shared>);

struct Shared {
    host: Host,
    /// `None` for a bidder, which talks to operators alone.
    identity: Option<Identity>,
    conditions: Mutex<Conditions>,
    wire: Mutex<Wire>,
    next_link: AtomicU64,
}

impl Impairment {
    /// Also gives the host to run the node on.
    pub fn wrap(host: &Host, identity: Identity) -> (Self, Host) {
        Self::new(host, Some(identity))
    }

    /// A host for a bidder, from which all that is sent takes so long to arrive.
    pub fn distant_bidder(host: &Host, delay: Duration) -> Host {
        let (impairment, host) = Self::new(host, None);
        impairment.set(Conditions {
            delay,
            ..Conditions::default()
        });
        host
    }

    fn new(host: &Host, identity: Option<Identity>) -> (Self, Host) {
        let impairment = Self(Arc::new(Shared {
            host: host.clone(),
            identity,
            conditions: Mutex::default(),
            wire: Mutex::default(),
            next_link: AtomicU64::new(0),
        }));
        (impairment.clone(), tap::install(host, impairment))
    }

    pub fn set(&self, conditions: Conditions) {
        *self.0.conditions.lock() = conditions;
    }

    fn route(&self, peer: &PublicKey) -> Route {
        let (peer, is_distant) = match &self.0.identity {
            None => (Peer::Outsider(peer.clone()), true),
            Some(identity) => match identity.peer(peer) {
                Peer::Own => (Peer::Own, false),
                operator @ Peer::Operator(_) => (operator, true),
                // Bidders call on workers, and administrators on control nodes.
                outsider @ Peer::Outsider(_) => (outsider, identity.is_worker),
            },
        };
        let link = self.0.next_link.fetch_add(1, Relaxed);
        Route {
            shared: self.0.clone(),
            link,
            peer,
            is_distant,
            damaged: AtomicBool::new(false),
        }
    }

    fn impair(
        &self,
        Connection {
            peer,
            kind,
            reader,
            writer,
        }: Connection,
    ) -> Connection {
        let route = Arc::new(self.route(&peer));
        let writer = Box::new(Outward {
            route: route.clone(),
            direct: Some(writer),
            delayed: None,
        });
        let connection = Connection {
            peer,
            kind,
            reader,
            writer,
        };
        tap::rewrite_received(connection, move |frame| {
            Ok(route.carries()?.then_some(frame))
        })
    }
}

impl Tap for Impairment {
    async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
        let route = self.route(dial.peer);
        if !route.carries()? {
            self.0.host.sleep(CONNECT_TIMEOUT).await;
            return Err(io::ErrorKind::TimedOut.into());
        }
        let round_trip = 2 * route.distance();
        if !round_trip.is_zero() {
            self.0.host.sleep(HANDSHAKE_ROUND_TRIPS * round_trip).await;
        }
        Ok(self.impair(dial.connect().await?))
    }

    fn accept(&self, connection: Connection) -> Connection {
        self.impair(connection)
    }
}

struct Route {
    shared: Arc<Shared>,
    link: LinkId,
    peer: Peer,
    is_distant: bool,
    damaged: AtomicBool,
}

impl Route {
    fn is_within(&self, reach: Reach) -> bool {
        match reach {
            Reach::Nowhere => false,
            Reach::Outside => self.peer != Peer::Own,
            Reach::Everywhere => true,
        }
    }

    /// A cut swallows frames without a sign. A connection that has lost any breaks once the cut is
    /// over.
    fn carries(&self) -> io::Result<bool> {
        let Conditions {
            isolated, beyond, ..
        } = *self.shared.conditions.lock();
        let is_beyond = matches!(self.peer, Peer::Operator(operator) if beyond.contains(operator));
        if self.is_within(isolated) || is_beyond {
            self.damaged.store(true, Relaxed);
            return Ok(false);
        }
        if self.damaged.load(Relaxed) {
            Err(io::ErrorKind::ConnectionReset.into())
        } else {
            Ok(true)
        }
    }

    fn distance(&self) -> Duration {
        if self.is_distant {
            self.shared.conditions.lock().delay
        } else {
            Duration::ZERO
        }
    }

    /// How long a frame travels once it has left.
    fn delay(&self) -> Duration {
        let slow = self.shared.conditions.lock().slow;
        if self.is_within(slow) {
            self.distance() + SLOW_BY
        } else {
            self.distance()
        }
    }

    /// The rate of the wire, if this link must share it.
    fn bytes_a_second(&self) -> Option<f64> {
        if self.peer == Peer::Own {
            None
        } else {
            self.shared.conditions.lock().bytes_a_second
        }
    }

    async fn await_room(&self, bytes_a_second: f64) {
        let Shared { host, wire, .. } = &*self.shared;
        loop {
            let excess = wire
                .lock()
                .backlog(host.wall_clock(), bytes_a_second, self.link)
                - SEND_BUFFER_BYTES;
            if excess <= 0.0 {
                return;
            }
            host.sleep(Duration::from_secs_f64(excess / bytes_a_second))
                .await;
        }
    }

    async fn await_arrival(&self, parcel: &Parcel) {
        let Shared { host, wire, .. } = &*self.shared;
        loop {
            let departure = match &parcel.leaving {
                Leaving::At(time) => Departure::At(*time),
                Leaving::OnWire {
                    passage,
                    bytes_a_second,
                } => wire
                    .lock()
                    .departure(host.wall_clock(), *bytes_a_second, passage),
            };
            match departure {
                Departure::At(time) => {
                    return host.sleep_until_wall_clock(time + parcel.delay).await;
                }
                Departure::NotBefore(time) => {
                    host.sleep_until_wall_clock(time + parcel.delay).await
                }
            }
        }
    }
}

/// Frames that arrive together.
struct Parcel {
    frames: Vec<Bytes>,
    leaving: Leaving,
    delay: Duration,
}

enum Leaving {
    At(Time),
    OnWire {
        passage: Passage,
        bytes_a_second: f64,
    },
}

/// Writes directly until something is delayed. From then on all goes through one queue, to keep its
/// order.
struct Outward {
    route: Arc<Route>,
    direct: Option<Box<dyn Writer>>,
    delayed: Option<DelayLine>,
}

/// The task that writes delayed parcels. It finishes its writer once the queue is dropped and
/// empty.
struct DelayLine {
    queue: mpsc::Sender<Parcel>,
    finished: oneshot::Receiver<io::Result<()>>,
}

impl Outward {
    async fn enqueue(&mut self, parcel: Parcel) -> io::Result<()> {
        if let Some(writer) = self.direct.take() {
            self.delayed = Some(delay_line(self.route.clone(), writer));
        }
        match &self.delayed {
            Some(line) if line.queue.send(parcel).await.is_ok() => Ok(()),
            _ => Err(io::ErrorKind::BrokenPipe.into()),
        }
    }

    async fn put_on_wire(&mut self, frames: Vec<Bytes>, bytes_a_second: f64) -> io::Result<()> {
        let route = self.route.clone();
        let mut frames = frames.into_iter().peekable();
        while let Some(first) = frames.next() {
            let mut bytes = first.len();
            let mut together = vec![first];
            while let Some(frame) = frames.next_if(|frame| bytes + frame.len() <= PARCEL_BYTES) {
                bytes += frame.len();
                together.push(frame);
            }
            route.await_room(bytes_a_second).await;
            let passage = route.shared.wire.lock().send(
                route.shared.host.wall_clock(),
                bytes_a_second,
                route.link,
                bytes,
            );
            let leaving = Leaving::OnWire {
                passage,
                bytes_a_second,
            };
            self.enqueue(Parcel {
                frames: together,
                leaving,
                delay: route.delay(),
            })
            .await?;
        }
        Ok(())
    }
}

fn delay_line(route: Arc<Route>, mut writer: Box<dyn Writer>) -> DelayLine {
    let (report, finished) = oneshot::channel();
    let (queue, mut waiting) = mpsc::channel::<Parcel>(1 << 14);
    let host = route.shared.host.clone();
    host.spawn(async move {
        while let Some(parcel) = waiting.recv().await {
            route.await_arrival(&parcel).await;
            writer.write(parcel.frames).await?;
        }
        report.send(writer.finish().await).ok();
        io::Result::Ok(())
    })
    .detach();
    DelayLine { queue, finished }
}

impl Writer for Outward {
    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        Box::pin(async move {
            if !self.route.carries()? {
                return Ok(());
            }
            if let Some(bytes_a_second) = self.route.bytes_a_second() {
                return self.put_on_wire(frames, bytes_a_second).await;
            }
            let delay = self.route.delay();
            if delay.is_zero()
                && let Some(writer) = &mut self.direct
            {
                return writer.write(frames).await;
            }
            let leaving = Leaving::At(self.route.shared.host.wall_clock());
            self.enqueue(Parcel {
                frames,
                leaving,
                delay,
            })
            .await
        })
    }

    fn finish(&mut self) -> Attempt<'_, ()> {
        Box::pin(async move {
            if let Some(writer) = &mut self.direct {
                return writer.finish().await;
            }
            let DelayLine { queue, finished } =
                self.delayed.take().ok_or(io::ErrorKind::BrokenPipe)?;
            drop(queue);
            finished.await.map_err(|_| io::ErrorKind::BrokenPipe)?
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_host::{Runtime, Threads};
    use bulkhead_primitives::SecretKey;

    struct Recorder(Arc<Mutex<Vec<&'static str>>>);

    impl Writer for Recorder {
        fn write(&mut self, _frames: Vec<Bytes>) -> Attempt<'_, ()> {
            self.0.lock().push("write");
            Box::pin(async { Ok(()) })
        }

        fn finish(&mut self) -> Attempt<'_, ()> {
            self.0.lock().push("finish");
            Box::pin(async { Ok(()) })
        }
    }

    #[test]
    fn a_writer_is_finished_after_its_last_frame_whether_or_not_that_was_delayed() {
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).unwrap();
        for delay in [Duration::ZERO, Duration::from_millis(20)] {
            let (impairment, _) = Impairment::new(&runtime.host_without_disk(), None);
            impairment.set(Conditions {
                delay,
                ..Conditions::default()
            });
            let route = Arc::new(impairment.route(SecretKey::from_seed(&[1; 32]).public()));
            let calls = Arc::default();
            let direct = Box::new(Recorder(Arc::clone(&calls)));
            let mut writer = Outward {
                route,
                direct: Some(direct),
                delayed: None,
            };
            runtime.block_on(async {
                writer.write(vec!["last".into()]).await.unwrap();
                writer.finish().await.unwrap();
            });
            assert_eq!(*calls.lock(), ["write", "finish"]);
        }
    }
}
