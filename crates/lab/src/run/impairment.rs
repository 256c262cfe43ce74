//! A network that is slow, narrow or cut off, over one that is not.

use super::fault::Group;
use crate::intercept::{Door, Identity, Peer};
use bulkhead_host::{
    Host, LinkKind,
    backend::{Acceptor, Attempt, Backends, Connection, Network, Reader, Writer},
};
use bulkhead_primitives::{PublicKey, SecretKey, Time};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::sync::mpsc;

const SLOW_BY: Duration = Duration::from_millis(500);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Timers are no finer than this, so a sender may run so far ahead of its rate.
const BURST: Duration = Duration::from_millis(2);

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
    /// One way, to other operators.
    pub delay: Duration,
    /// For all that leaves the operator from this process.
    pub bytes_a_second: Option<f64>,
}

#[derive(Clone)]
pub struct Impairment(Arc<Shared>);

struct Shared {
    host: Host,
    identity: Identity,
    conditions: Mutex<Conditions>,
    /// When all that has been sent so far will have left.
    clear_at: Mutex<Time>,
}

impl Impairment {
    /// Also gives the host to run the node on.
    pub fn wrap(host: &Host, identity: Identity) -> (Self, Host) {
        let (conditions, clear_at) = Default::default();
        let impairment = Self(Arc::new(Shared { host: host.clone(), identity, conditions, clear_at }));
        (impairment.clone(), Host::new(Backends { network: Arc::new(impairment), ..host.backends().clone() }))
    }

    pub fn set(&self, conditions: Conditions) {
        *self.0.conditions.lock() = conditions;
    }

    fn route(&self, peer: &PublicKey) -> Route {
        Route { shared: self.0.clone(), peer: self.0.identity.peer(peer), damaged: AtomicBool::new(false) }
    }

    fn impair(&self, Connection { peer, kind, reader, writer }: Connection) -> Connection {
        let route = Arc::new(self.route(&peer));
        let writer = Box::new(Outward { route: route.clone(), direct: Some(writer), delayed: None });
        Connection { peer, kind, reader: Box::new(Inward { route, reader }), writer }
    }
}

impl Network for Impairment {
    fn listen<'a>(&'a self, address: &'a str, key: &'a SecretKey) -> Attempt<'a, Box<dyn Acceptor>> {
        Box::pin(async move {
            let acceptor = self.0.host.backends().network.listen(address, key).await?;
            let impairment = self.clone();
            Ok(Box::new(Door { acceptor, wrap: move |accepted| impairment.impair(accepted) })
                as Box<dyn Acceptor>)
        })
    }

    fn connect<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
        peer: &'a PublicKey,
        kind: LinkKind,
    ) -> Attempt<'a, Connection> {
        Box::pin(async move {
            if !self.route(peer).carries()? {
                self.0.host.sleep(CONNECT_TIMEOUT).await;
                return Err(io::ErrorKind::TimedOut.into());
            }
            Ok(self.impair(self.0.host.backends().network.connect(address, key, peer, kind).await?))
        })
    }
}

struct Route {
    shared: Arc<Shared>,
    peer: Peer,
    damaged: AtomicBool,
}

impl Route {
    fn is_within(&self, reach: Reach) -> bool {
        reach >= if self.peer == Peer::Own { Reach::Everywhere } else { Reach::Outside }
    }

    /// A cut swallows frames without a sign. A connection that has lost any breaks once the cut is over.
    fn carries(&self) -> io::Result<bool> {
        let Conditions { isolated, beyond, .. } = *self.shared.conditions.lock();
        let is_beyond = matches!(self.peer, Peer::Operator(operator) if beyond.contains(operator));
        if self.is_within(isolated) || is_beyond {
            self.damaged.store(true, Relaxed);
            return Ok(false);
        }
        if self.damaged.load(Relaxed) { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(true) }
    }

    /// When so many bytes will have left, if they must queue for that, and how long they then travel.
    fn schedule(&self, bytes: usize) -> (Option<Time>, Duration) {
        let Conditions { slow, delay, bytes_a_second, .. } = *self.shared.conditions.lock();
        let departure = bytes_a_second.filter(|_| self.peer != Peer::Own).map(|rate| {
            let mut clear_at = self.shared.clear_at.lock();
            *clear_at = (*clear_at).max(self.shared.host.now() - BURST)
                + Duration::from_secs_f64(bytes as f64 / rate);
            *clear_at
        });
        let distance = if matches!(self.peer, Peer::Operator(_)) { delay } else { Duration::ZERO };
        (departure, if self.is_within(slow) { distance + SLOW_BY } else { distance })
    }
}

struct Inward {
    route: Arc<Route>,
    reader: Box<dyn Reader>,
}

impl Reader for Inward {
    fn recognise(&self, peer: &PublicKey, kind: LinkKind) {
        self.reader.recognise(peer, kind);
    }

    fn poll_read(&mut self, context: &mut Context, frame_bytes_max: usize) -> Poll<io::Result<Bytes>> {
        loop {
            let frame = ready!(self.reader.poll_read(context, frame_bytes_max))?;
            if self.route.carries()? {
                return Poll::Ready(Ok(frame));
            }
        }
    }
}

/// Writes directly until something is delayed. From then on all goes through one queue, to keep its order.
struct Outward {
    route: Arc<Route>,
    direct: Option<Box<dyn Writer>>,
    delayed: Option<mpsc::Sender<(Time, Vec<Bytes>)>>,
}

impl Outward {
    async fn send(&mut self, frames: Vec<Bytes>) -> io::Result<()> {
        let host = &self.route.shared.host;
        let (departure, delay) = self.route.schedule(frames.iter().map(Bytes::len).sum());
        if let Some(departure) = departure {
            host.sleep_until(departure).await;
        }
        if let Some(writer) = self.direct.take_if(|_| !delay.is_zero()) {
            self.delayed = Some(delay_line(host, writer));
        }
        match (&mut self.direct, &self.delayed) {
            (Some(writer), _) => writer.write(frames).await,
            (_, Some(queue)) if queue.send((host.now() + delay, frames)).await.is_ok() => Ok(()),
            _ => Err(io::ErrorKind::BrokenPipe.into()),
        }
    }
}

fn delay_line(host: &Host, mut writer: Box<dyn Writer>) -> mpsc::Sender<(Time, Vec<Bytes>)> {
    let ((queue, mut waiting), clock) = (mpsc::channel(1 << 14), host.clone());
    host.spawn(async move {
        while let Some((arrival, frames)) = waiting.recv().await {
            clock.sleep_until(arrival).await;
            writer.write(frames).await?;
        }
        io::Result::Ok(())
    })
    .detach();
    queue
}

impl Writer for Outward {
    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        Box::pin(async move {
            if !self.route.carries()? {
                return Ok(());
            }
            if self.route.shared.conditions.lock().bytes_a_second.is_none() {
                return self.send(frames).await;
            }
            // Frame by frame, links share the rate as they would a wire.
            for frame in frames {
                self.send(vec![frame]).await?;
            }
            Ok(())
        })
    }
}
