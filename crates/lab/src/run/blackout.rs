//! What a power cut looks like from the other end of a connection.
//!
//! When a process is killed, its kernel closes its sockets, and a machine without power does no
//! such thing. So the peers of a blacked-out operator, bidders included, hide the close from their
//! own code and act as TCP would.

use super::fault::Group;
use bulkhead_host::{
    Host, LinkKind,
    backend::{Attempt, Connection, Poller, Reader, Tcp, Writer},
};
use bulkhead_primitives::{OperatorId, PublicKey};
use bulkhead_simulator::tap::{self, Dial, Tap};
use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

/// Linux doubles its pauses between resends from these, and the product's sockets give up after
/// those.
const FIRST_RESEND: Duration = Duration::from_millis(200);
const RESEND_TIME_MAX: Duration = Duration::from_secs(15);
const FIRST_CONNECT_RESEND: Duration = Duration::from_secs(1);
const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
/// When the product's sockets probe an idle peer.
const KEEPALIVE: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Power {
    /// The operators that have none now.
    pub dark: Group,
    /// How often each operator has lost it. A connection from before the last time is dead.
    pub cuts: [u32; 7],
}

/// One process's view of who has power.
#[derive(Clone, Default)]
pub struct Grid(Arc<Mutex<Power>>);

impl Grid {
    pub fn set(&self, power: Power) {
        *self.0.lock() = power;
    }

    /// `operators` are the operators' keys, in order.
    pub fn wrap(&self, host: &Host, operators: Vec<PublicKey>) -> Host {
        let wired = Wired {
            grid: self.clone(),
            host: host.clone(),
            operators: operators.into(),
        };
        tap::install(host, wired)
    }

    /// Resends at doubling pauses until a packet finds the operator with power. False if it gives
    /// up first.
    async fn reaches(
        &self,
        host: &Host,
        operator: OperatorId,
        mut pause: Duration,
        limit: Duration,
    ) -> bool {
        let resending = async {
            while self.0.lock().dark.contains(operator) {
                host.sleep(pause).await;
                pause *= 2;
            }
        };
        host.timeout(limit, resending).await.is_some()
    }
}

#[derive(Clone)]
struct Wired {
    grid: Grid,
    host: Host,
    operators: Arc<[PublicKey]>,
}

impl Wired {
    fn operator(&self, key: &PublicKey) -> Option<OperatorId> {
        let index = self.operators.iter().position(|known| known == key)?;
        Some(OperatorId(index as u8))
    }

    fn watch(&self, connection: Connection) -> Connection {
        let Some(operator) = self.operator(&connection.peer) else {
            return connection;
        };
        let socket = Arc::new(Socket {
            grid: self.grid.clone(),
            host: self.host.clone(),
            operator,
            cuts_before: self.grid.0.lock().cuts[operator.index()],
            is_resending: AtomicBool::new(false),
            has_lost_keep_alive: AtomicBool::new(false),
            is_reset: AtomicBool::new(false),
            reader: AtomicWaker::new(),
        });
        let reader = Box::new(Inward {
            socket: socket.clone(),
            reader: connection.reader,
            is_probing: false,
        });
        let writer = Box::new(Outward {
            socket,
            writer: connection.writer,
        });
        Connection {
            reader,
            writer,
            ..connection
        }
    }
}

impl Tap for Wired {
    async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
        if let Some(operator) = self.operator(dial.peer)
            && !self
                .grid
                .reaches(&self.host, operator, FIRST_CONNECT_RESEND, CONNECT_TIME_MAX)
                .await
        {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(self.watch(dial.connect().await?))
    }

    fn accept(&self, connection: Connection) -> Connection {
        self.watch(connection)
    }
}

struct Socket {
    grid: Grid,
    host: Host,
    operator: OperatorId,
    cuts_before: u32,
    is_reset: AtomicBool,
    is_resending: AtomicBool,
    has_lost_keep_alive: AtomicBool,
    reader: AtomicWaker,
}

impl Socket {
    fn is_dead(&self) -> bool {
        self.grid.0.lock().cuts[self.operator.index()] != self.cuts_before
    }

    /// The connection ends when a packet meets the machine that has forgotten it, or when none has
    /// for too long.
    fn send_packet_after(self: &Arc<Self>, delay: Duration) {
        let socket = self.clone();
        let sending = async move {
            socket.host.sleep(delay).await;
            socket
                .grid
                .reaches(&socket.host, socket.operator, FIRST_RESEND, RESEND_TIME_MAX)
                .await;
            socket.reset();
        };
        self.host.spawn(sending).detach();
    }

    fn reset(&self) {
        self.is_reset.store(true, Relaxed);
        self.reader.wake();
    }
}

struct WatchedTcp {
    socket: Arc<Socket>,
    real: Box<dyn Tcp>,
}

impl Tcp for WatchedTcp {
    fn is_acknowledged(&self) -> bool {
        let socket = &self.socket;
        if !socket.is_dead() {
            return self.real.is_acknowledged();
        }
        !socket.is_resending.load(Relaxed) && !socket.has_lost_keep_alive.load(Relaxed)
    }

    fn send_keep_alive(&self) -> bool {
        let socket = &self.socket;
        if !socket.is_dead() {
            return self.real.send_keep_alive();
        }
        let is_dark = socket.grid.0.lock().dark.contains(socket.operator);
        // While TCP resends, it sends none.
        if is_dark || socket.is_resending.load(Relaxed) {
            socket.has_lost_keep_alive.store(true, Relaxed);
        } else {
            socket.reset();
        }
        true
    }
}

struct Inward {
    socket: Arc<Socket>,
    reader: Box<dyn Reader>,
    is_probing: bool,
}

impl Reader for Inward {
    fn tcp(&self) -> Option<Box<dyn Tcp>> {
        Some(Box::new(WatchedTcp {
            socket: self.socket.clone(),
            real: self.reader.tcp()?,
        }))
    }

    fn least_age(&self) -> Duration {
        self.reader.least_age()
    }

    fn partial_bytes(&self) -> usize {
        self.reader.partial_bytes()
    }

    fn look_afresh(&mut self) {
        self.reader.look_afresh();
    }

    fn watch_with(&mut self, poller: Option<&Poller>) {
        self.reader.watch_with(poller);
    }

    fn recognise(&self, peer: &PublicKey, kind: LinkKind) {
        self.reader.recognise(peer, kind);
    }

    fn poll_read(
        &mut self,
        context: &mut Context,
        frame_bytes_max: usize,
    ) -> Poll<io::Result<Bytes>> {
        self.socket.reader.register(context.waker());
        if !self.socket.is_dead() {
            return self.reader.poll_read(context, frame_bytes_max);
        }
        if self.socket.is_reset.load(Relaxed) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        if !self.is_probing {
            self.is_probing = true;
            self.socket.send_packet_after(KEEPALIVE);
        }
        Poll::Pending
    }
}

struct Outward {
    socket: Arc<Socket>,
    writer: Box<dyn Writer>,
}

impl Writer for Outward {
    fn finish(&mut self) -> Attempt<'_, ()> {
        self.writer.finish()
    }

    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        Box::pin(async move {
            if !self.socket.is_dead() {
                let outcome = self.writer.write(frames).await;
                if !self.socket.is_dead() {
                    return outcome;
                }
            }
            if self.socket.is_reset.load(Relaxed) {
                return Err(io::ErrorKind::ConnectionReset.into());
            }
            // Later frames wait behind the first, and bring no packet forward.
            if !self.socket.is_resending.swap(true, Relaxed) {
                self.socket.send_packet_after(Duration::ZERO);
            }
            Ok(())
        })
    }
}
