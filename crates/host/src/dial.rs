//! A link that mends itself.
//!
//! Frames sent while there is no connection wait for the next attempt at one, and are dropped if it
//! fails or takes 10 s, so a dead peer costs no memory. [`Event::Connected`] is the cue to send again what
//! matters.
//!
//! A link of the kind [`LinkKind::Archive`] has a connection only while it has something to send.

use crate::{
    Host, Limits, LinkKind, Sender, Task, backend::Connection, outbox::FRAME_OVERHEAD_BYTES,
};
use bulkhead_primitives::{PublicKey, SecretKey};
use bytes::Bytes;
use rand::RngExt;
use std::{future::poll_fn, io, sync::Arc, time::Duration};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(2);
const QUICK_ATTEMPT: Duration = Duration::from_secs(10);
/// A connection that has taken so many frames was in use, however soon it broke.
const BUSY_FRAMES: u64 = 64;
/// An archive's connection ends once it has been given no frame for so long, or for twice that at most.
const IDLE_MAX: Duration = Duration::from_secs(10);

/// Whom to keep a link to.
#[derive(Clone)]
pub struct Dial {
    pub address: String,
    pub key: SecretKey,
    pub peer: PublicKey,
    pub limits: Limits,
    /// Written first on every connection.
    pub greeting: Option<Bytes>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// There is a new connection. Anything sent before may have been lost.
    Connected,
    Frame(Bytes),
    Disconnected,
}

/// The receiving end of a link that mends itself. Dropping it ends the link.
pub struct Events {
    queue: mpsc::UnboundedReceiver<Delivery<()>>,
    _task: Task,
}

impl Events {
    /// Cancelling this loses nothing.
    pub async fn recv(&mut self) -> Event {
        match self.queue.recv().await {
            Some(delivery) => delivery.event,
            None => std::future::pending().await,
        }
    }
}

pub(crate) struct Delivery<From> {
    pub from: From,
    pub event: Event,
    _room: OwnedSemaphorePermit,
}

/// One peer's way into a queue of events. It stops reading while its share of the queue is full.
/// Clones have the same share.
#[derive(Clone)]
pub(crate) struct PeerInlet<From> {
    from: From,
    queue: mpsc::UnboundedSender<Delivery<From>>,
    room: Arc<Semaphore>,
    room_bytes: u32,
}

impl<From: Copy> PeerInlet<From> {
    pub fn new(from: From, queue: mpsc::UnboundedSender<Delivery<From>>, limits: Limits) -> Self {
        let room_bytes = limits.queue_bytes.clamp(1, 1 << 28);
        Self {
            from,
            queue,
            room: Arc::new(Semaphore::new(room_bytes)),
            room_bytes: room_bytes as u32,
        }
    }

    pub async fn deliver(&self, event: Event) {
        let bytes = FRAME_OVERHEAD_BYTES
            + if let Event::Frame(frame) = &event {
                frame.len()
            } else {
                0
            };
        let cost = bytes.min(self.room_bytes as usize) as u32;
        if let Ok(room) = self.room.clone().acquire_many_owned(cost).await {
            self.queue
                .send(Delivery {
                    from: self.from,
                    event,
                    _room: room,
                })
                .ok();
        }
    }
}

impl Host {
    /// Keeps a link up for as long as the events are held, and tries again whenever it is down.
    pub fn dial(&self, dial: Dial) -> (Sender, Events) {
        let (deliveries, queue) = mpsc::unbounded_channel();
        let chute = PeerInlet::new((), deliveries, dial.limits);
        let (sender, task) = self.dial_into(dial, chute, Arc::default());
        (sender, Events { queue, _task: task })
    }

    /// `back` cuts a pause between attempts short.
    pub(crate) fn dial_into<From>(
        &self,
        dial: Dial,
        chute: PeerInlet<From>,
        back: Arc<Notify>,
    ) -> (Sender, Task)
    where
        From: Copy + Send + Sync + 'static,
    {
        let sender = Sender::new(dial.limits.queue_bytes);
        let dialler = Dialler {
            host: self.clone(),
            dial,
            outbox: sender.clone(),
            chute,
            back,
        };
        (sender, self.spawn(dialler.run()))
    }
}

struct Dialler<From> {
    host: Host,
    dial: Dial,
    outbox: Sender,
    chute: PeerInlet<From>,
    back: Arc<Notify>,
}

impl<From: Copy + Send + Sync + 'static> Dialler<From> {
    async fn run(self) {
        let Dial {
            address, limits, ..
        } = &self.dial;
        let mut random = self.host.rng();
        let mut pause = PAUSE_MIN;
        while !self.outbox.is_closed() {
            if limits.kind == LinkKind::Archive && self.outbox.unwritten_bytes() == 0 {
                // The last connection's writer may not have ended yet, and take the wake-up.
                self.host.timeout(PAUSE_MAX, self.outbox.filled()).await;
                continue;
            }
            match self.connect().await {
                Ok(connection) => {
                    let start = self.host.now();
                    let taken = self.outbox.frames_taken();
                    let outcome = self.converse(connection).await;
                    tracing::debug!(address, ?outcome, "link lost");
                    self.chute.deliver(Event::Disconnected).await;
                    // A quiet link goes on backing off from a peer that hangs up at once. A busy
                    // one cannot tell that from a break, so only the shortest pause limits how
                    // often it dials.
                    let was_busy = self.outbox.frames_taken() >= taken + BUSY_FRAMES;
                    if was_busy || self.host.now().since(start) > PAUSE_MAX {
                        pause = PAUSE_MIN;
                    }
                }
                Err(error) => {
                    tracing::trace!(address, %error, "cannot connect");
                    self.outbox.take();
                }
            }
            let rest = random.random_range(pause / 2..=pause);
            self.host.sleep(PAUSE_MIN / 2).await;
            self.host
                .timeout(rest - PAUSE_MIN / 2, self.back.notified())
                .await;
            pause = (pause * 3 / 2).min(PAUSE_MAX);
        }
    }

    /// The first attempt is never cut short, since a slow handshake may be all that the network
    /// allows. But it may have been lost in a partition, so quick attempts are made beside it.
    async fn connect(&self) -> io::Result<Connection> {
        let dial = &self.dial;
        let network = &self.host.backends().network;
        let attempt = || network.connect(&dial.address, &dial.key, &dial.peer, dial.limits.kind);
        let quick = async {
            self.host.sleep(QUICK_ATTEMPT).await;
            loop {
                self.outbox.take();
                if let Some(outcome) = self.host.timeout(QUICK_ATTEMPT, attempt()).await {
                    return outcome;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = attempt() => outcome,
            outcome = quick => outcome,
        }
    }

    async fn converse(&self, connection: Connection) -> io::Result<()> {
        let Connection {
            mut reader,
            mut writer,
            ..
        } = connection;
        if let Some(greeting) = &self.dial.greeting {
            writer.write(vec![greeting.clone()]).await?;
        }
        // Writing is a task of its own, so that a link can encrypt and decrypt at once.
        let host = self.host.clone();
        let outbox = self.outbox.clone();
        let writing = self
            .host
            .spawn(async move { outbox.drain_into(writer, &host).await });
        let reading = async {
            self.chute.deliver(Event::Connected).await;
            loop {
                let frame =
                    poll_fn(|context| reader.poll_read(context, self.dial.limits.frame_bytes))
                        .await?;
                self.chute.deliver(Event::Frame(frame)).await;
            }
        };
        tokio::select! {
            biased;
            outcome = reading => outcome,
            outcome = writing => outcome,
            () = self.until_idle(), if self.dial.limits.kind == LinkKind::Archive => Ok(()),
        }
    }

    async fn until_idle(&self) {
        loop {
            let taken = self.outbox.frames_taken();
            self.host.sleep(IDLE_MAX).await;
            if self.outbox.unwritten_bytes() == 0 && self.outbox.frames_taken() == taken {
                return;
            }
        }
    }
}

impl<From> Drop for Dialler<From> {
    fn drop(&mut self) {
        self.outbox.close();
        self.outbox.take();
    }
}
