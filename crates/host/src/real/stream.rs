//! Frames over a TLS session: each is its length, in four little-endian bytes, and then its bytes.
//!
//! The two halves share the session, and never hold it while they wait. They read and write the
//! socket in large pieces, and an idle connection holds no buffer of ours.

use super::{
    quic::{self, Sending, Upgrade, Way},
    sockets::{Class, Socket},
    tls,
};
use crate::{
    LinkKind,
    backend::{Attempt, Connection, Poller, Reader, Writer},
};
use bulkhead_primitives::PublicKey;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use std::{
    cell::RefCell,
    collections::VecDeque,
    future::poll_fn,
    io::{self, BufRead, IoSlice, Write},
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
};
use tokio::{
    io::ReadBuf,
    sync::{mpsc, oneshot},
};

const LENGTH_BYTES: usize = 4;
/// In place of a length, the last thing in TLS: all later frames come over QUIC. No frame is that
/// long.
const MOVE_MARK: [u8; LENGTH_BYTES] = [0xff; LENGTH_BYTES];
/// In place of a frame: that one comes over QUIC.
const DETOUR_MARK: [u8; LENGTH_BYTES] = [0xfe, 0xff, 0xff, 0xff];
/// How much is read or written with one system call.
const PIECE_BYTES: usize = 256 << 10;
/// Smaller pieces of plaintext are gathered, so that they share TLS records.
const RECORD_BYTES: usize = 16 << 10;

/// The memory that a frame of a few bytes takes while it waits.
const SMALL_FRAME_BYTES: usize = 64;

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
            invitation: None,
            upgrade: upgrade.clone(),
        };
        let outward = Outward {
            socket,
            session,
            quic_ready,
            quic: None,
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

/// Plaintext on its way to becoming frames. Each frame gets an allocation of its own, so that
/// keeping a small one does not keep its neighbours.
#[derive(Default)]
struct Frames {
    /// `None` stands for a frame that makes a detour.
    whole: VecDeque<Option<Bytes>>,
    /// The frame being filled, and its full length.
    current: Option<(Vec<u8>, usize)>,
    /// All from a length that is incomplete, or over the limit. The limit may be raised before its
    /// turn.
    undecided: Vec<u8>,
}

impl Frames {
    fn absorb(
        &mut self,
        session: &mut rustls::Connection,
        frame_bytes_max: usize,
    ) -> io::Result<()> {
        let mut waiting = session
            .process_new_packets()
            .map_err(io::Error::other)?
            .plaintext_bytes_to_read();
        let mut plaintext = session.reader();
        while waiting > 0 {
            let chunk = plaintext.fill_buf()?;
            let length = chunk.len();
            self.cut(chunk, frame_bytes_max);
            plaintext.consume(length);
            waiting -= length;
        }
        Ok(())
    }

    fn cut(&mut self, mut bytes: &[u8], frame_bytes_max: usize) {
        while !bytes.is_empty() {
            let (mut frame, length) = match (self.current.take(), length_of(bytes)) {
                (Some(current), _) => current,
                (None, Some(length)) if length <= frame_bytes_max && self.undecided.is_empty() => {
                    bytes.advance(LENGTH_BYTES);
                    (Vec::with_capacity(length), length)
                }
                (None, _) if self.undecided.is_empty() && bytes.starts_with(&DETOUR_MARK) => {
                    bytes.advance(LENGTH_BYTES);
                    self.whole.push_back(None);
                    continue;
                }
                (None, _) => return self.undecided.extend_from_slice(bytes),
            };
            let taken = bytes.len().min(length - frame.len());
            frame.extend_from_slice(&bytes[..taken]);
            bytes.advance(taken);
            if frame.len() == length {
                self.whole.push_back(Some(frame.into()));
            } else {
                self.current = Some((frame, length));
            }
        }
    }

    /// Whether all frames have been given out, and the mark follows them. It is then taken away.
    fn take_move_mark(&mut self) -> bool {
        let is_next = self.whole.is_empty() && self.undecided == MOVE_MARK;
        if is_next {
            self.undecided.clear();
        }
        is_next
    }

    fn next(&mut self, frame_bytes_max: usize) -> io::Result<Option<Bytes>> {
        if self.whole.is_empty() && self.undecided != MOVE_MARK {
            self.whole.shrink_to(4);
            if let Some(length) =
                length_of(&self.undecided).filter(|length| *length > frame_bytes_max)
                && !self.undecided.starts_with(&DETOUR_MARK)
            {
                tracing::warn!(length, frame_bytes_max, "a peer's frame is over the limit");
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "a frame is over the limit",
                ));
            }
            let undecided = std::mem::take(&mut self.undecided);
            self.cut(&undecided, frame_bytes_max);
        }
        if self.awaits_detour() {
            return Ok(None);
        }
        Ok(self.whole.pop_front().flatten())
    }

    fn buffered_bytes(&self) -> usize {
        let Self {
            whole,
            current,
            undecided,
        } = self;
        // One read can bring tens of thousands of tiny frames, each of which takes far more than
        // its bytes.
        let whole_bytes = if whole.is_empty() {
            0
        } else {
            whole.capacity() * SMALL_FRAME_BYTES
        };
        whole_bytes + current.as_ref().map_or(0, |(_, length)| *length) + undecided.len()
    }

    fn partial_bytes(&self) -> usize {
        let current = self.current.as_ref();
        current.map_or(0, |(frame, _)| frame.len())
    }

    fn awaits_detour(&self) -> bool {
        self.whole.front() == Some(&None)
    }
}

fn length_of(frame: &[u8]) -> Option<usize> {
    frame
        .first_chunk()
        .map(|length| u32::from_le_bytes(*length) as usize)
}

struct Inward {
    socket: Arc<Socket>,
    session: Session,
    frames: Frames,
    quic_stream: mpsc::Receiver<Bytes>,
    quic_frames: Frames,
    has_moved: bool,
    invitation: Option<(Weak<quic::Listener>, quic::Ticket)>,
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
        let mut ciphertext = piece.filled();
        self.upgrade.note_traffic(ciphertext.len());
        let mut session = self.session.lock();
        loop {
            if session.read_tls(&mut ciphertext)? == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.frames.absorb(&mut session, frame_bytes_max)?;
            if ciphertext.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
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
        self.partial_bytes() == 0 && !self.upgrade.is_established()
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
                return Poll::Ready(Ok(frame));
            }
            if self.frames.take_move_mark() {
                self.has_moved = true;
            }
            if (self.has_moved || self.frames.awaits_detour())
                && let Poll::Ready(frame) = self.poll_quic(context, frame_bytes_max)?
            {
                self.frames.whole.pop_front();
                return Poll::Ready(Ok(frame));
            }
            if self.has_moved {
                ready!(self.poll_filler(context))?;
            } else if self.frames.awaits_detour()
                && (self.frames.whole.len() > 1 || !self.frames.undecided.is_empty())
            {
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

struct Outward {
    socket: Arc<Socket>,
    session: Session,
    quic_ready: oneshot::Receiver<Sending>,
    quic: Option<Sending>,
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
        self.upgrade.note_traffic(gathered.len() + large.len());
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
            if let Ok(quic) = self.quic_ready.try_recv() {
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

            let mut gathered = Vec::new();
            for frame in frames {
                gathered.extend(
                    u32::try_from(frame.len())
                        .map_err(io::Error::other)?
                        .to_le_bytes(),
                );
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_frame_overtakes_a_detour_wherever_the_stream_is_split() {
        let stream = b"\x01\0\0\0a\xfe\xff\xff\xff\x01\0\0\0b";
        for place in 0..stream.len() {
            let mut frames = Frames::default();
            frames.cut(&stream[..place], 1);
            frames.cut(&stream[place..], 1);
            assert_eq!(frames.next(1).unwrap().unwrap(), "a");
            assert_eq!(frames.next(1).unwrap(), None);
            assert!(frames.awaits_detour());
            frames.whole.pop_front();
            assert_eq!(frames.next(1).unwrap().unwrap(), "b");
        }
    }

    #[test]
    fn frames_come_out_the_same_wherever_the_stream_is_split_and_the_limit_is_that_of_their_turn() {
        let stream = b"\x01\0\0\0a\0\0\0\0\x03\0\0\0bcd\x04\0\0\0";
        for place in 0..stream.len() {
            let mut frames = Frames::default();
            frames.cut(&stream[..place], 1);
            frames.cut(&stream[place..], 1);
            for (frame, limit) in [("a", 1), ("", 1), ("bcd", 3)] {
                assert_eq!(frames.next(limit).unwrap().unwrap(), frame);
            }
            assert!(frames.next(3).is_err());
        }
    }
}
