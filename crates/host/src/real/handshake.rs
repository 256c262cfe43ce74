//! A socket whose peer has not proved its key yet, and so may make us hold next to nothing.

use super::sockets::Socket;
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// What one side may send in a handshake. TLS alone would gather 64 KiB for each stranger.
const HANDSHAKE_BYTES_MAX: usize = 4 << 10;

pub struct Handshaking {
    pub socket: Arc<Socket>,
    /// How much more may be read. `None` once the reader has been told to wait instead.
    bytes_left: Option<usize>,
}

impl Handshaking {
    pub fn new(socket: Arc<Socket>) -> Self {
        Self {
            socket,
            bytes_left: Some(HANDSHAKE_BYTES_MAX),
        }
    }
}

impl AsyncRead for Handshaking {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Some(bytes_left) = self.bytes_left else {
            return Poll::Ready(Err(io::Error::other("a handshake is too long")));
        };
        if bytes_left == 0 {
            // TLS reads on into the first frames until it has to wait. Only then does it see
            // whether the handshake is over, and it asks again only if not.
            self.bytes_left = None;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let room_bytes = bytes_left.min(buffer.remaining());
        let mut room = ReadBuf::new(buffer.initialize_unfilled_to(room_bytes));
        ready!(self.socket.poll_read(context, &mut room))?;
        let read_bytes = room.filled().len();
        buffer.advance(read_bytes);
        self.bytes_left = Some(bytes_left - read_bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Handshaking {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_write(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.socket.poll_write(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.socket.end_writing();
        Poll::Ready(Ok(()))
    }
}
