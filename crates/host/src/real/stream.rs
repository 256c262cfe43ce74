//! Frames over a TLS session: each is its length, in four little-endian bytes, and then its bytes.
//!
//! The two halves share the session but never hold it during a system call. They read and write the
//! socket in large pieces, and an idle connection holds no buffer of ours.

use crate::backend::{Attempt, Connection, Reader, Writer};
use bulkhead_primitives::PublicKey;
use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use std::{
    cell::RefCell,
    io::{self, BufRead, Write},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};
use tokio::{
    io::{AsyncRead, AsyncWriteExt, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

/// How much is read or written with one system call.
const PIECE_BYTES: usize = 256 << 10;
/// Smaller pieces of plaintext are gathered, so that they share TLS records.
const RECORD_BYTES: usize = 16 << 10;

thread_local! {
    static CIPHERTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; PIECE_BYTES]);
}

type Session = Arc<Mutex<rustls::Connection>>;

pub fn split(peer: PublicKey, socket: TcpStream, mut session: rustls::Connection) -> io::Result<Connection> {
    session.set_buffer_limit(None);
    let mut frames = Frames::default();
    frames.absorb(&mut session)?;
    let session = Arc::new(Mutex::new(session));
    let (inward, outward) = socket.into_split();
    Ok(Connection {
        peer,
        reader: Box::new(Inward { socket: inward, session: session.clone(), frames }),
        writer: Box::new(Outward { socket: outward, session }),
    })
}

/// Plaintext on its way to becoming frames. Each frame gets an allocation of its own, so that keeping
/// a small one does not keep its neighbours.
#[derive(Default)]
struct Frames {
    /// The frame being filled, and its full length.
    current: Option<(Vec<u8>, usize)>,
    beyond: BytesMut,
}

impl Frames {
    fn absorb(&mut self, session: &mut rustls::Connection) -> io::Result<()> {
        let mut waiting = session.process_new_packets().map_err(io::Error::other)?.plaintext_bytes_to_read();
        let mut plaintext = session.reader();
        while waiting > 0 {
            let chunk = plaintext.fill_buf()?;
            let taken = fill(&mut self.current, chunk);
            self.beyond.extend_from_slice(&chunk[taken..]);
            let length = chunk.len();
            plaintext.consume(length);
            waiting -= length;
        }
        Ok(())
    }

    fn next(&mut self, frame_bytes_max: usize) -> io::Result<Option<Bytes>> {
        if self.current.is_none() {
            let Ok(length) = self.beyond.try_get_u32_le().map(|length| length as usize) else {
                return Ok(None);
            };
            if length > frame_bytes_max {
                tracing::warn!(length, frame_bytes_max, "a peer's frame is over the limit");
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame is over the limit"));
            }
            self.current = Some((Vec::with_capacity(length), length));
            let taken = fill(&mut self.current, &self.beyond);
            self.beyond.advance(taken);
            if self.beyond.is_empty() {
                self.beyond = BytesMut::new();
            }
        }
        Ok(self.current.take_if(|(frame, length)| frame.len() == *length).map(|(frame, _)| frame.into()))
    }
}

/// Says how many of the bytes the frame had room for.
fn fill(current: &mut Option<(Vec<u8>, usize)>, bytes: &[u8]) -> usize {
    let Some((frame, length)) = current else { return 0 };
    let taken = bytes.len().min(*length - frame.len());
    frame.extend_from_slice(&bytes[..taken]);
    taken
}

struct Inward {
    socket: OwnedReadHalf,
    session: Session,
    frames: Frames,
}

impl Inward {
    fn poll_piece(&mut self, context: &mut Context, scratch: &mut [u8]) -> Poll<io::Result<()>> {
        let mut piece = ReadBuf::new(scratch);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut piece))?;
        let mut ciphertext = piece.filled();
        let mut session = self.session.lock();
        loop {
            if session.read_tls(&mut ciphertext)? == 0 {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.frames.absorb(&mut session)?;
            if ciphertext.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl Reader for Inward {
    fn poll_read(&mut self, context: &mut Context, frame_bytes_max: usize) -> Poll<io::Result<Bytes>> {
        loop {
            if let Some(frame) = self.frames.next(frame_bytes_max)? {
                return Poll::Ready(Ok(frame));
            }
            ready!(CIPHERTEXT.with_borrow_mut(|scratch| self.poll_piece(context, scratch)))?;
        }
    }
}

struct Outward {
    socket: OwnedWriteHalf,
    session: Session,
}

impl Outward {
    /// Encrypts and writes the gathered bytes, and then the large piece.
    async fn flush(&mut self, gathered: &mut Vec<u8>, large: &[u8]) -> io::Result<()> {
        let mut ciphertext = Vec::with_capacity((gathered.len() + large.len()) * 129 / 128 + 64);
        {
            let mut session = self.session.lock();
            session.writer().write_all(gathered)?;
            session.writer().write_all(large)?;
            while session.wants_write() {
                session.write_tls(&mut ciphertext)?;
            }
        }
        gathered.clear();
        self.socket.write_all(&ciphertext).await
    }
}

impl Writer for Outward {
    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        Box::pin(async move {
            let mut gathered = Vec::new();
            for frame in frames {
                gathered.extend(u32::try_from(frame.len()).map_err(io::Error::other)?.to_le_bytes());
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
}
