//! Moving a link's frames from TCP to QUIC, which does not depend on the host's congestion control.
//!
//! Every link starts on TCP, and carries frames at once. When its [`Profile`] says so, the caller
//! tries QUIC on the same port number, for as long as the link lives. When that succeeds, each end
//! writes a mark on TCP and goes on over QUIC, so frames keep their order. Where UDP is blocked it
//! never succeeds, and nothing has waited for it.
//!
//! A path may pass the handshake and fail later. An end moves only once it has had a `pulse` from
//! the other. If the connection then stalls, the link ends, and the next ones stay on TCP for a
//! while (`room`). So they do if it creeps, and TCP proves far faster (`trial`).
//!
//! The TCP connection stays open, and the link ends when either connection does. So a killed peer's
//! kernel still tells us at once, and the limits on callers' sockets also limit their QUIC
//! connections.
//!
//! **The UDP port starts no handshake with a stranger.** A caller's first packet must carry a
//! *ticket* as its connection id. Both ends derive that from the TLS session on TCP, and the
//! listener honours it only once it has recognised the caller's key. QUIC's own handshake must then
//! prove the same key and kind of link.

mod congestion;
mod endpoints;
mod one_task;
mod parity;
mod port;
mod pulse;
mod room;
mod tcp_loss;
mod transfer;
mod trial;

pub use endpoints::{Dialler, Listener, ticket};
pub use port::Ticket;
pub use room::{Penalty, Room};
pub use transfer::{Sending, Way};

use super::sockets::Socket;
use crate::LinkKind;
use bytes::Bytes;
use parity::LossRate;
use parking_lot::Mutex;
use quinn::{
    AckFrequencyConfig, Connection, ConnectionError, IdleTimeout, MtuDiscoveryConfig,
    TransportConfig,
};
use std::{
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::{
    sync::{Notify, mpsc, oneshot},
    task::JoinSet,
};
use transfer::Receiving;
use trial::Filler;

/// A connection ends after so long without a packet, or three probe timeouts if that is longer.
const SILENCE_MAX: Duration = Duration::from_secs(15);
/// A receiver acknowledges so many packets together, or those of so long. It tells of a gap at once.
const UNACKNOWLEDGED_PACKETS_MAX: u32 = 64;
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(10);
/// A link is busy once it has carried this much in a burst, which is more than TCP sends in its
/// first round trip.
const BURST_BYTES: f64 = (16 << 10) as f64;
/// Up to this rate, traffic makes no burst.
const TRICKLE_BYTES_A_SECOND: f64 = (4 << 10) as f64;

/// How a kind of link uses QUIC.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Profile {
    /// Between different operators, for shares and products. It moves at once.
    Mpc,
    /// Any other between different operators. It carries small frames, which cost far less on TCP,
    /// so it moves only once it loses packets.
    Operator,
    /// It gets a connection only if it gets busy, since most bidders send and get a few packets a
    /// round. Even then only long writes make a *detour* over QUIC, behind a mark for each frame.
    /// Each direction moves once it loses packets.
    Bidder,
}

/// What a link's TCP connection has shown of the way to the peer.
#[derive(Clone, Copy)]
pub struct Path {
    pub round_trip: Duration,
    /// Zero if it is not known.
    pub segment_bytes: u16,
}

impl Path {
    /// On the safe side.
    const UNKNOWN: Self = Self {
        round_trip: Duration::from_millis(100),
        segment_bytes: 0,
    };
}

/// One end of a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Caller,
    Listener,
}

impl Side {
    const fn other(self) -> Self {
        match self {
            Self::Caller => Self::Listener,
            Self::Listener => Self::Caller,
        }
    }
}

impl Profile {
    /// `None` for links that stay within one operator, or are seldom used.
    pub fn of(kind: LinkKind) -> Option<Self> {
        match kind {
            LinkKind::Mpc => Some(Self::Mpc),
            LinkKind::Control | LinkKind::Log | LinkKind::Counterpart => Some(Self::Operator),
            LinkKind::Bidder => Some(Self::Bidder),
            LinkKind::Admin
            | LinkKind::Feed
            | LinkKind::Sibling
            | LinkKind::Archive
            | LinkKind::Carry
            | LinkKind::Registry
            | LinkKind::Roster
            | LinkKind::Audit => None,
        }
    }

    /// What may be in flight towards one side. At 60 ms, each MiB of it carries 140 Mbit/s.
    const fn window_bytes(self, receiver: Side) -> usize {
        match (self, receiver) {
            (Self::Mpc, Side::Listener) => 8 << 20,
            (Self::Operator, Side::Listener) => 2 << 20,
            // An operator sends on the links that it dials, so little but acknowledgements comes
            // back.
            (Self::Mpc | Self::Operator, Side::Caller) => 1 << 20,
            (Self::Bidder, _) => 512 << 10,
        }
    }

    /// What the peer can make one side of a connection hold.
    const fn bytes_max(self, side: Side) -> usize {
        // The inbox, the window with its waste, three windows beyond a gap, and parity.
        let receiving_bytes = 8 * self.window_bytes(side);
        // The window, and parity.
        let sending_bytes = 2 * self.window_bytes(side.other());
        receiving_bytes + sending_bytes + 4 * parity::BLOCK_BYTES_MAX
    }

    /// A link that has moved carries bursts, and the first must not wait for seven doublings of a
    /// window. It is paced over a round trip: 170 Mbit/s between operators at 60 ms, and 40 to a
    /// bidder.
    fn initial_window_bytes(self) -> u64 {
        match self {
            Self::Mpc | Self::Operator => 1 << 20,
            Self::Bidder => 256 << 10,
        }
    }

    const fn packet_bytes_max(self, receiver: Side) -> u16 {
        match (self, receiver) {
            (Self::Mpc, Side::Listener) => port::JUMBO_PACKET_BYTES,
            _ => port::PACKET_BYTES,
        }
    }

    fn loss_so_far(self) -> LossRate {
        match self {
            Self::Operator => LossRate::after_a_loss(),
            Self::Mpc | Self::Bidder => LossRate::default(),
        }
    }

    fn transport(self, side: Side, path: Path) -> Arc<TransportConfig> {
        let receiving_bytes = self.window_bytes(side);
        let sending_bytes = self.window_bytes(side.other());
        let mut transport = TransportConfig::default();
        transport.max_concurrent_bidi_streams(0u32.into());
        transport.max_concurrent_uni_streams(1u32.into());
        transport.stream_receive_window((receiving_bytes as u32).into());
        transport.send_window(sending_bytes as u64);
        transport.datagram_receive_buffer_size(Some(receiving_bytes / 4));
        transport.datagram_send_buffer_size(sending_bytes / 4);
        transport.initial_rtt(path.round_trip);
        // On any other path, a search among sizes that cannot pass would only find the right one later.
        if path.segment_bytes > port::PACKET_BYTES {
            let mut search = MtuDiscoveryConfig::default();
            search.upper_bound(path.segment_bytes.min(self.packet_bytes_max(side.other())));
            transport.mtu_discovery_config(Some(search));
        }
        let mut acknowledgements = AckFrequencyConfig::default();
        acknowledgements.ack_eliciting_threshold(UNACKNOWLEDGED_PACKETS_MAX.into());
        acknowledgements.max_ack_delay(Some(ACKNOWLEDGEMENT_DELAY));
        transport.ack_frequency_config(Some(acknowledgements));
        transport.max_idle_timeout(IdleTimeout::try_from(SILENCE_MAX).ok());
        let bounds = congestion::WindowBounds {
            initial_bytes: self.initial_window_bytes(),
            bytes_max: sending_bytes as u64,
        };
        transport.congestion_controller_factory(Arc::new(bounds));
        Arc::new(transport)
    }
}

/// A QUIC connection whose handshake is over.
pub struct Accepted {
    connection: Connection,
    profile: Profile,
    /// What may be in flight towards us.
    window_bytes: usize,
}

/// What a link's reader and writer share of its move to QUIC. Dropping it ends the QUIC connection.
pub struct Upgrade {
    socket: Arc<Socket>,
    /// Until the move is started.
    outlets: Mutex<Option<(oneshot::Sender<Sending>, mpsc::Sender<Bytes>)>>,
    /// How much of a burst the link has carried on TCP, and when it last carried anything.
    burst: Mutex<(f64, Instant)>,
    got_busy: Arc<Notify>,
    connection: Arc<OnceLock<Connection>>,
    filler: Arc<Filler>,
    task: Mutex<JoinSet<()>>,
}

/// The bytes of one direction that its [`Upgrade`] has yet to hear of. To tell it of every small frame would
/// fetch it from memory each time.
#[derive(Default)]
pub struct Traffic(usize);

impl Traffic {
    const UNTOLD_BYTES_MAX: usize = 2 << 10;

    pub fn add(&mut self, bytes: usize, upgrade: &Upgrade) {
        self.0 += bytes;
        if self.0 > Self::UNTOLD_BYTES_MAX {
            upgrade.note_traffic(std::mem::take(&mut self.0));
        }
    }
}

impl Upgrade {
    /// Gives the writer's and the reader's ends too. Nothing comes to those until [`Self::start`].
    pub fn new(
        socket: Arc<Socket>,
    ) -> (Arc<Self>, oneshot::Receiver<Sending>, mpsc::Receiver<Bytes>) {
        let (to_writer, sending) = oneshot::channel();
        let (to_reader, stretches) = mpsc::channel(1);
        let upgrade = Self {
            socket,
            outlets: Mutex::new(Some((to_writer, to_reader))),
            burst: Mutex::new((0.0, Instant::now())),
            got_busy: Arc::default(),
            connection: Arc::default(),
            filler: Arc::default(),
            task: Mutex::default(),
        };
        (Arc::new(upgrade), sending, stretches)
    }

    /// Counts bytes that went over TCP, in either direction.
    fn note_traffic(&self, bytes: usize) {
        let now = Instant::now();
        let (burst_bytes, last) = &mut *self.burst.lock();
        let trickle_bytes = now.duration_since(*last).as_secs_f64() * TRICKLE_BYTES_A_SECOND;
        *burst_bytes = (*burst_bytes - trickle_bytes).max(0.0) + bytes as f64;
        *last = now;
        if *burst_bytes > BURST_BYTES {
            self.got_busy.notify_one();
        }
    }

    /// Says that our mark is written, and no frame will follow it on TCP.
    pub fn note_move(&self) {
        self.filler.may_be_written.store(true, Relaxed);
    }

    /// Whether all our frames now go over QUIC.
    pub fn has_moved(&self) -> bool {
        self.filler.may_be_written.load(Relaxed)
    }

    /// Counts bytes that came on TCP after the peer's mark. Returns whether we have asked for them.
    pub fn take_filler(&self, bytes: usize) -> bool {
        self.filler.take(bytes)
    }

    /// Ends when a link of this profile should try to move.
    pub fn due(&self, profile: Profile) -> impl Future<Output = ()> + use<> {
        let got_busy = self.got_busy.clone();
        let socket = self.socket.clone();
        async move {
            match profile {
                Profile::Mpc => {}
                Profile::Operator => tcp_loss::until_lossy(&socket).await,
                Profile::Bidder => got_busy.notified().await,
            }
        }
    }

    /// The link stays on TCP if the handshake gives nothing.
    pub fn start(
        &self,
        penalty: Penalty,
        handshake: impl Future<Output = Option<Accepted>> + Send + 'static,
    ) {
        let Some((to_writer, to_reader)) = self.outlets.lock().take() else {
            return;
        };
        let socket = self.socket.clone();
        let established = self.connection.clone();
        let filler = self.filler.clone();
        self.task.lock().spawn(async move {
            let Some(accepted) = handshake.await else {
                return;
            };
            let connection = &accepted.connection;
            // Boxed, since most links never get here and each has this task.
            let carry = Box::pin(async {
                let sending = Sending::open(connection.clone(), accepted.profile)?;
                let written_bytes = sending.written_bytes();
                let watchdog = pulse::Watchdog::new(
                    connection.clone(),
                    sending.written_bytes(),
                    &filler,
                    penalty,
                );
                let mut receiving =
                    Receiving::new(connection, accepted.window_bytes, watchdog, &filler);
                let receive = async {
                    receiving.first_datagram().await?;
                    established.get_or_init(|| connection.clone());
                    socket.note_quic_beside();
                    to_writer.send(sending).ok();
                    receiving.pass_on(to_reader).await
                };
                tokio::select! {
                    biased;
                    never = filler.supply(&socket, &written_bytes) => match never {},
                    ended = receive => ended,
                }
            });
            let ended = carry.await;
            tracing::debug!(?ended, "a link's QUIC connection has ended");
            let has_peer_left = ended.is_ok()
                || matches!(
                    connection.close_reason(),
                    Some(ConnectionError::ApplicationClosed(_))
                );
            connection.close(0u32.into(), b"");
            // A peer that leaves ends the TCP connection itself, behind frames that we may not have
            // read yet. If we never moved, the link goes on, unless the peer has written its mark.
            if !has_peer_left && established.get().is_some() {
                socket.close();
            }
        });
    }

    /// `None` while the link is on TCP.
    pub fn path(&self) -> Option<quinn::PathStats> {
        Some(self.connection.get()?.stats().path)
    }
}
