//! [Frames] over a socket's TLS session.
//!
//! The two halves share the session, and never hold it while they wait. They read and write the
//! socket in large pieces, and an idle connection holds no buffer of ours.

use super::{
    quic::{self, Sending, Traffic, Upgrade, Way},
    sockets::{Class, Socket},
};
use crate::{
    LinkKind,
    backend::{Attempt, Connection, Poller, Reader, Tcp, Writer},
    wire::{
        frames::{DETOUR_MARK, Frames, LENGTH_BYTES, MOVE_MARK, length_prefix},
        tls,
    },
};
use bulkhead_primitives::PublicKey;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    cell::RefCell,
    future::poll_fn,
    io::{self, IoSlice, Write},
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::ReadBuf,
    sync::{mpsc, oneshot},
};

/// How much is read or written with one system call.
const PIECE_BYTES: usize = 256 << 10;
/// Smaller pieces of plaintext are gathered, so that they share TLS records.
const RECORD_BYTES: usize = 16 << 10;

thread_local! {
    static CIPHERTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; PIECE_BYTES]);
}

type Session = Arc<Mutex<rustls::Connection>>;

/// A TLS session whose handshake is over.
pub struct Established {
    pub ticket: quic::Ticket,
    pub upgrade: Arc<Upgrade>,
    peer: PublicKey,
    kind: LinkKind,
    inward: Inward,
    outward: Outward,
}

impl Established {
    pub fn new(
        peer: PublicKey,
        socket: Arc<Socket>,
        mut session: rustls::Connection,
    ) -> io::Result<Self> {
        let kind = tls::kind(&session).map_err(io::Error::other)?;
        let ticket = quic::ticket(&session)?;
        session.set_buffer_limit(None);
        let mut frames = Frames::default();
        frames.absorb(&mut session, 0)?;

        let session = Arc::new(Mutex::new(session));
        let (upgrade, quic_ready, quic_stream) = Upgrade::new(socket.clone());
        let inward = Inward {
            socket: socket.clone(),
            session: session.clone(),
            frames,
            quic_stream,
            quic_frames: Frames::default(),
            has_moved: false,
            came_over_quic: false,
            invitation: None,
            traffic: Traffic::default(),
            upgrade: upgrade.clone(),
        };
        let outward = Outward {
            socket,
            session,
            quic_ready,
            quic: None,
            traffic: Traffic::default(),
            has_moved: false,
            upgrade: upgrade.clone(),
        };
        Ok(Self {
            ticket,
            upgrade,
            peer,
            kind,
            inward,
            outward,
        })
    }

    /// If we were called, `listener` is where the peer may call again over QUIC, once its key is
    /// recognised.
    pub fn split(mut self, listener: Option<Arc<quic::Listener>>) -> Connection {
        self.inward.invitation = listener.map(|listener| (Arc::downgrade(&listener), self.ticket));
        Connection {
            peer: self.peer,
            kind: self.kind,
            reader: Box::new(self.inward),
            writer: Box::new(self.outward),
        }
    }
}

struct Inward {
    socket: Arc<Socket>,
    session: Session,
    frames: Frames,
    quic_stream: mpsc::Receiver<Bytes>,
    quic_frames: Frames,
    has_moved: bool,
    /// The frame that was read last.
    came_over_quic: bool,
    invitation: Option<(Weak<quic::Listener>, quic::Ticket)>,
    traffic: Traffic,
    upgrade: Arc<Upgrade>,
}

impl Inward {
    fn poll_quic(
        &mut self,
        context: &mut Context,
        frame_bytes_max: usize,
    ) -> Poll<io::Result<Bytes>> {
        loop {
            if let Some(frame) = self.quic_frames.next(frame_bytes_max)? {
                return Poll::Ready(Ok(frame));
            }
            // Frames would pile up behind it for ever.
            if self.quic_frames.awaits_detour() {
                return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
            }
            let stretch = ready!(self.quic_stream.poll_recv(context));
            self.quic_frames.cut(
                &stretch.ok_or(io::ErrorKind::UnexpectedEof)?,
                frame_bytes_max,
            );
        }
    }

    /// After the move, all that can come on TCP is its end, and filler that we have asked for.
    fn poll_filler(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let bytes = ready!(CIPHERTEXT.with_borrow_mut(|scratch| {
            let mut filler = ReadBuf::new(scratch);
            let read = self.socket.poll_read(context, &mut filler);
            read.map_ok(|()| filler.filled().len())
        }))?;
        if bytes == 0 || !self.upgrade.take_filler(bytes) {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_piece(
        &mut self,
        context: &mut Context,
        scratch: &mut [u8],
        frame_bytes_max: usize,
    ) -> Poll<io::Result<()>> {
        let mut piece = ReadBuf::new(scratch);
        ready!(self.socket.poll_read(context, &mut piece))?;
        let ciphertext = piece.filled();
        self.traffic.add(ciphertext.len(), &self.upgrade);
        let session = &mut self.session.lock();
        Poll::Ready(self.frames.decrypt(session, ciphertext, frame_bytes_max))
    }
}

impl Reader for Inward {
    fn buffered_bytes(&self) -> usize {
        self.frames.buffered_bytes() + self.quic_frames.buffered_bytes()
    }

    fn partial_bytes(&self) -> usize {
        self.frames.partial_bytes() + self.quic_frames.partial_bytes()
    }

    fn can_wait(&self) -> bool {
        self.partial_bytes() == 0 && !self.socket.has_quic_beside()
    }

    fn least_age(&self) -> Duration {
        if self.came_over_quic {
            return Duration::ZERO;
        }
        self.socket.least_age()
    }

    fn look_afresh(&mut self) {
        self.socket.look_afresh();
    }

    fn tcp(&self) -> Option<Box<dyn Tcp>> {
        Some(Box::new(WeakSocket {
            socket: Arc::downgrade(&self.socket),
            upgrade: Arc::downgrade(&self.upgrade),
        }))
    }

    fn watch_with(&mut self, poller: Option<&Poller>) {
        self.socket.watch_with(poller);
    }

    fn recognise(&self, peer: &PublicKey, kind: LinkKind) {
        let class = if kind == LinkKind::Bidder {
            Class::Bidder
        } else {
            Class::Node
        };
        self.socket.recognise(class, peer);
        if let Some((listener, ticket)) = &self.invitation
            && let Some(listener) = listener.upgrade()
            && let Some(profile) = quic::Profile::of(kind)
        {
            let handshake = listener.expect(*ticket, peer.clone(), kind, profile);
            self.upgrade.start(listener.penalty(peer), handshake);
        }
    }

    fn poll_read(
        &mut self,
        context: &mut Context,
        frame_bytes_max: usize,
    ) -> Poll<io::Result<Bytes>> {
        loop {
            if let Some(frame) = self.frames.next(frame_bytes_max)? {
                self.came_over_quic = false;
                return Poll::Ready(Ok(frame));
            }
            if self.frames.take_move_mark() {
                self.has_moved = true;
            }
            if (self.has_moved || self.frames.awaits_detour())
                && let Poll::Ready(frame) = self.poll_quic(context, frame_bytes_max)?
            {
                self.frames.end_detour();
                self.came_over_quic = true;
                return Poll::Ready(Ok(frame));
            }
            if self.has_moved {
                ready!(self.poll_filler(context))?;
            } else if self.frames.awaits_detour() && self.frames.has_backlog() {
                // During a detour TCP is read only to notice its end, so nothing piles up.
                return Poll::Pending;
            } else {
                ready!(CIPHERTEXT.with_borrow_mut(|scratch| self.poll_piece(
                    context,
                    scratch,
                    frame_bytes_max
                )))?;
            }
        }
    }
}

struct WeakSocket {
    socket: Weak<Socket>,
    upgrade: Weak<Upgrade>,
}

impl WeakSocket {
    /// After the move to QUIC nothing is sent on TCP, so that says nothing of the link.
    fn in_use(&self) -> Option<Arc<Socket>> {
        self.upgrade.upgrade().filter(|it| !it.has_moved())?;
        self.socket.upgrade()
    }
}

impl Tcp for WeakSocket {
    fn is_acknowledged(&self) -> bool {
        self.in_use().is_some_and(|it| it.is_acknowledged())
    }

    fn send_keep_alive(&self) -> bool {
        self.in_use().is_some_and(Socket::send_keep_alive)
    }
}

struct Outward {
    socket: Arc<Socket>,
    session: Session,
    quic_ready: oneshot::Receiver<Sending>,
    quic: Option<Sending>,
    traffic: Traffic,
    has_moved: bool,
    upgrade: Arc<Upgrade>,
}

impl Outward {
    fn poll_records(&self, context: &mut Context) -> Poll<io::Result<usize>> {
        match self.session.lock().write_tls(&mut Unwaiting {
            socket: &self.socket,
            context,
        }) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
            outcome => Poll::Ready(outcome),
        }
    }

    /// Encrypts and writes the gathered bytes, and then the large piece.
    async fn flush(&mut self, gathered: &mut Vec<u8>, large: &[u8]) -> io::Result<()> {
        self.traffic
            .add(gathered.len() + large.len(), &self.upgrade);
        self.session.lock().writer().write_all(gathered)?;
        self.session.lock().writer().write_all(large)?;
        gathered.clear();
        while self.session.lock().wants_write() {
            poll_fn(|context| self.poll_records(context)).await?;
        }
        // A peer that keeps up would otherwise have this thread to itself.
        tokio::task::consume_budget().await;
        Ok(())
    }
}

impl Drop for Outward {
    fn drop(&mut self) {
        self.socket.end_writing();
    }
}

/// Lets rustls hand its records straight to the kernel. After `WouldBlock` the task is woken once
/// there is room.
struct Unwaiting<'a, 'b> {
    socket: &'a Socket,
    context: &'a mut Context<'b>,
}

impl Write for Unwaiting<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, records: &[IoSlice]) -> io::Result<usize> {
        match self.socket.poll_write(self.context, records) {
            Poll::Ready(outcome) => outcome,
            Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Writer for Outward {
    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        Box::pin(async move {
            if self.socket.has_quic_beside()
                && let Ok(quic) = self.quic_ready.try_recv()
            {
                self.quic = Some(quic);
            }
            let way = match &mut self.quic {
                Some(_) if self.has_moved => Way::Move,
                Some(quic) => quic.way_for(&frames, &self.socket),
                None => Way::Tcp,
            };
            if way == Way::Detour {
                self.flush(&mut DETOUR_MARK.repeat(frames.len()), &[])
                    .await?;
            } else if way == Way::Move && !self.has_moved {
                self.flush(&mut MOVE_MARK.to_vec(), &[]).await?;
                self.has_moved = true;
                self.upgrade.note_move();
            }
            if way != Way::Tcp
                && let Some(quic) = &mut self.quic
            {
                return quic.write(&frames).await;
            }

            let bytes = frames.iter().map(|it| LENGTH_BYTES + it.len());
            let mut gathered = Vec::with_capacity(RECORD_BYTES.min(bytes.sum()));
            for frame in frames {
                gathered.extend(length_prefix(&frame)?);
                for piece in frame.chunks(PIECE_BYTES) {
                    if piece.len() < RECORD_BYTES && gathered.len() < PIECE_BYTES {
                        gathered.extend_from_slice(piece);
                    } else {
                        self.flush(&mut gathered, piece).await?;
                    }
                }
            }
            self.flush(&mut gathered, &[]).await
        })
    }

    fn finish(&mut self) -> Attempt<'_, ()> {
        Box::pin(async move {
            // What went over TCP is in the kernel's care.
            let Some(quic) = &mut self.quic else {
                return Ok(());
            };
            quic.finish().await
        })
    }
}
