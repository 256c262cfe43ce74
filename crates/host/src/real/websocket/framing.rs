//! The server's side of WebSocket's messages, as a stream of bytes.
//!
//! Tungstenite parses the frames, answers pings and closes, and bounds what a caller makes us hold. It does
//! not bound frames that bring little or nothing, and no limit further up sees those. So an [`Allowance`] does.

use crate::wire::PAGE_MESSAGE_BYTES_MAX;
use bytes::{Buf, Bytes};
use std::{
    io::{self, ErrorKind, IoSlice, Read, Write},
    task::{Poll, ready},
    time::{Duration, Instant},
};
use tungstenite::{
    Message,
    protocol::{Role, WebSocketConfig, WebSocketContext},
};

const OWN_MESSAGE_BYTES_MAX: usize = 16 << 10;
/// One message, and the pongs for a caller that pings but does not read.
const UNSENT_BYTES_MAX: usize = OWN_MESSAGE_BYTES_MAX + (1 << 10);

/// It covers a message that is being gathered, and one read beyond it.
const ALLOWANCE_BYTES_MAX: usize = 4 * PAGE_MESSAGE_BYTES_MAX;
/// What a message without payload costs beside its bytes, since a pong takes a system call.
const PING_PRICE_BYTES: usize = 256;
/// Enough for a proxy that sends the longest ping every second.
const ALLOWANCE_BYTES_PER_SECOND: usize = 2 * PING_PRICE_BYTES;

pub struct Framing {
    protocol: WebSocketContext,
    allowance: Allowance,
    /// The rest of the last message that came.
    unread: Bytes,
    /// The length of our message that is partly written.
    sending_bytes: Option<usize>,
}

impl Framing {
    pub fn new(now: Instant) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(PAGE_MESSAGE_BYTES_MAX)
            .max_frame_size(Some(PAGE_MESSAGE_BYTES_MAX))
            .max_message_size(Some(PAGE_MESSAGE_BYTES_MAX))
            .max_write_buffer_size(UNSENT_BYTES_MAX)
            .write_buffer_size(0);
        Self {
            protocol: WebSocketContext::new(Role::Server, Some(config)),
            allowance: Allowance {
                bytes: ALLOWANCE_BYTES_MAX,
                renewed: now,
            },
            unread: Bytes::new(),
            sending_bytes: None,
        }
    }

    /// Reads payload, where `read` reads the socket. Each gives 0 at the end. Pongs go to `write`, which need
    /// wake nobody: what it refuses is offered again by the next call of either kind.
    pub fn poll_read(
        &mut self,
        now: Instant,
        room: &mut [u8],
        mut read: impl FnMut(&mut [u8]) -> Progress,
        mut write: impl FnMut(&[u8]) -> Progress,
    ) -> Progress {
        self.allowance.renew(now);
        while self.unread.is_empty() {
            let mut socket = Unwaiting {
                read: |room: &mut [u8]| {
                    let read_bytes = ready!(read(room))?;
                    self.allowance.spend(read_bytes)?;
                    Poll::Ready(Ok(read_bytes))
                },
                write: &mut write,
            };
            self.unread = match ready!(polled(self.protocol.read(&mut socket)))? {
                Message::Binary(payload) => payload,
                Message::Ping(_) | Message::Pong(_) => Bytes::new(),
                Message::Close(_) => {
                    self.protocol.flush(&mut socket).ok();
                    return Poll::Ready(Ok(0));
                }
                Message::Text(_) | Message::Frame(_) => {
                    return Poll::Ready(Err(ErrorKind::InvalidData.into()));
                }
            };
            if self.unread.is_empty() {
                self.allowance.spend(PING_PRICE_BYTES)?;
            }
            self.allowance.earn(2 * self.unread.len());
        }
        let bytes = room.len().min(self.unread.len());
        self.unread.copy_to_slice(&mut room[..bytes]);
        if self.unread.is_empty() {
            // Even an empty slice would keep its buffer from being used again.
            self.unread = Bytes::new();
        }
        Poll::Ready(Ok(bytes))
    }

    /// Writes some of the pieces, where `write` writes to the socket. After `Pending`, the next call's pieces
    /// must start with the same bytes, as those of a TLS session do.
    pub fn poll_write(
        &mut self,
        pieces: &[IoSlice],
        write: impl FnMut(&[u8]) -> Progress,
    ) -> Progress {
        let mut socket = writing(write);
        if self.sending_bytes.is_none() {
            let mut payload = Vec::new();
            for piece in pieces {
                let room_bytes = OWN_MESSAGE_BYTES_MAX - payload.len();
                payload.extend_from_slice(&piece[..piece.len().min(room_bytes)]);
            }
            self.sending_bytes = Some(payload.len());
            let message = Message::binary(payload);
            ready!(polled(self.protocol.write(&mut socket, message)))?;
        }
        ready!(polled(self.protocol.flush(&mut socket)))?;
        Poll::Ready(Ok(self.sending_bytes.take().unwrap_or_default()))
    }

    /// Says that nothing more will be written, if the socket has room for that.
    pub fn close(&mut self, write: impl FnMut(&[u8]) -> Progress) {
        self.protocol.close(&mut writing(write), None).ok();
    }
}

/// How many bytes a call has read or written.
pub type Progress = Poll<io::Result<usize>>;

/// How much more a caller may send. Each byte of payload earns two, and time earns a little for pings.
struct Allowance {
    bytes: usize,
    renewed: Instant,
}

impl Allowance {
    fn renew(&mut self, now: Instant) {
        let seconds = now.saturating_duration_since(self.renewed).as_secs();
        self.renewed += Duration::from_secs(seconds);
        self.earn(seconds as usize * ALLOWANCE_BYTES_PER_SECOND);
    }

    fn earn(&mut self, bytes: usize) {
        self.bytes = ALLOWANCE_BYTES_MAX.min(self.bytes + bytes);
    }

    fn spend(&mut self, bytes: usize) -> io::Result<()> {
        if bytes > self.bytes {
            return Err(io::Error::other("too many WebSocket frames bring nothing"));
        }
        self.bytes -= bytes;
        Ok(())
    }
}

/// A socket as Tungstenite wants it, which says `WouldBlock` for `Pending`.
struct Unwaiting<R, W> {
    read: R,
    write: W,
}

fn writing(write: impl FnMut(&[u8]) -> Progress) -> impl Read + Write {
    let read = |_: &mut [u8]| Poll::Pending;
    Unwaiting { read, write }
}

fn unpolled(progress: Progress) -> io::Result<usize> {
    match progress {
        Poll::Ready(outcome) => outcome,
        Poll::Pending => Err(ErrorKind::WouldBlock.into()),
    }
}

fn polled<T>(outcome: tungstenite::Result<T>) -> Poll<io::Result<T>> {
    match outcome {
        Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {
            Poll::Pending
        }
        outcome => Poll::Ready(outcome.map_err(io::Error::other)),
    }
}

impl<R: FnMut(&mut [u8]) -> Progress, W> Read for Unwaiting<R, W> {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        unpolled((self.read)(room))
    }
}

impl<R, W: FnMut(&[u8]) -> Progress> Write for Unwaiting<R, W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        unpolled((self.write)(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The standard's example, as binary data.
    const HELLO: &[u8] = b"\x82\x85\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58";
    const PING: &[u8] = b"\x89\x81\0\0\0\0x";
    const PONG: &[u8] = b"\x8a\x01x";

    #[derive(Debug, Default, PartialEq)]
    struct Heard {
        payload: Vec<u8>,
        answers: Vec<u8>,
        /// Although the socket has not.
        has_ended: bool,
    }

    fn hear(framing: &mut Framing, now: Instant, mut stream: &[u8], step_bytes: usize) -> Heard {
        let mut heard = Heard::default();
        let mut room = vec![0; step_bytes];
        let mut read = |room: &mut [u8]| match stream {
            [] => Poll::Pending,
            _ => Poll::Ready(Read::take(&mut stream, step_bytes as u64).read(room)),
        };
        loop {
            let write = |bytes: &[u8]| Poll::Ready(heard.answers.write(bytes));
            match framing.poll_read(now, &mut room, &mut read, write) {
                Poll::Ready(Ok(bytes @ 1..)) => heard.payload.extend(&room[..bytes]),
                last => {
                    heard.has_ended = last.is_ready();
                    return heard;
                }
            }
        }
    }

    fn hear_at_once(stream: &[u8], step_bytes: usize) -> Heard {
        let now = Instant::now();
        hear(&mut Framing::new(now), now, stream, step_bytes)
    }

    /// With a mask of zeros.
    fn header(first: u8, payload_bytes: usize) -> Vec<u8> {
        let length = (payload_bytes as u16).to_be_bytes();
        vec![first, 0xfe, length[0], length[1], 0, 0, 0, 0]
    }

    #[test]
    fn pings_and_a_close_are_answered_however_the_stream_is_split() {
        let first = b"\x02\x81\x01\0\0\0\x60";
        let rest = b"\x00\x82\0\0\0\0bc\x80\x80\0\0\0\0";
        let pong = b"\x8a\x80\0\0\0\0";
        let close = b"\x88\x82\0\0\0\0\x03\xe8";
        let stream = [HELLO, first, PING, rest, pong, HELLO, close, HELLO].concat();
        let expected = Heard {
            payload: b"HelloabcHello".into(),
            answers: [PONG, b"\x88\x02\x03\xe8"].concat(),
            has_ended: true,
        };
        for step_bytes in 1..=stream.len() {
            assert_eq!(hear_at_once(&stream, step_bytes), expected);
        }
    }

    #[test]
    fn damaged_frames_cause_no_panic_and_are_read_alike_however_they_are_split() {
        use rand::{RngExt, SeedableRng, seq::IndexedRandom};
        let long = [header(0x82, 300), vec![7; 300]].concat();
        let longest = b"\x82\xff\x7f\xff\xff\xff\xff\xff\xff\xff\0\0\0\0";
        let in_parts = b"\x02\x81\0\0\0\0a\x80\x81\0\0\0\0b";
        let frames = [HELLO, PING, &long, longest, in_parts, b"\x88\x80\0\0\0\0"];
        let mut random = crate::Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut stream = HELLO.to_vec();
            for _ in 0..4 {
                stream.extend(*frames.choose(&mut random).unwrap());
            }
            for _ in 0..random.random_range(1..4) {
                let place = random.random_range(HELLO.len()..stream.len());
                stream[place] = random.random();
            }
            let whole = hear_at_once(&stream, stream.len());
            assert!(whole.payload.starts_with(b"Hello") && whole.payload.len() < stream.len());
            assert_eq!(
                hear_at_once(&stream, random.random_range(1..20)),
                whole,
                "{stream:?}"
            );
        }
    }

    #[test]
    fn a_frame_that_no_page_sends_ends_the_connection_after_what_came_before() {
        let frames: [(&str, &[u8]); 4] = [
            ("text", b"\x81\x81\0\0\0\0x"),
            ("compressed", b"\xc2\x81\0\0\0\0x"),
            ("unmasked", b"\x82\x01x"),
            ("continuing nothing", b"\x80\x80\0\0\0\0"),
        ];
        for (name, frame) in frames {
            let heard = hear_at_once(&[HELLO, frame, HELLO].concat(), 100);
            assert!(heard.has_ended && heard.payload == b"Hello", "{name}");
        }
    }

    #[test]
    fn no_more_than_the_longest_message_is_gathered() {
        let longest = [0; PAGE_MESSAGE_BYTES_MAX];
        let message = [&header(0x82, longest.len())[..], &longest].concat();
        let heard = hear_at_once(&message.repeat(100), 1 << 20);
        assert!(!heard.has_ended && heard.payload == longest.repeat(100));

        assert!(hear_at_once(&header(0x82, longest.len() + 1), 100).has_ended);
        let first = header(0x02, longest.len());
        let fragments = [&first[..], &longest, b"\x00\x81\0\0\0\0x"].concat();
        assert!(hear_at_once(&fragments, 100).has_ended);
    }

    #[test]
    fn a_flood_of_frames_that_bring_next_to_nothing_ends_even_an_old_connection() {
        let floods: [(&str, &[u8], &[u8]); 4] = [
            ("pings", b"", PING),
            ("empty messages", b"", b"\x82\x80\0\0\0\0"),
            ("single bytes", b"", b"\x82\x81\0\0\0\0x"),
            ("empty fragments", b"\x02\x80\0\0\0\0", b"\0\x80\0\0\0\0"),
        ];
        for (name, first, frame) in floods {
            let start = Instant::now();
            let next_day = start + Duration::from_secs(86_400);
            let stream = [first, &frame.repeat(2_000)].concat();
            let heard = hear(&mut Framing::new(start), next_day, &stream, 100);
            assert!(heard.has_ended, "{name}");
            assert!(heard.answers.len() <= 32 * PONG.len(), "{name}");
        }
    }

    #[test]
    fn a_proxy_may_ping_every_second_and_few_pongs_wait_if_it_does_not_read() {
        let ping = [&b"\x89\xfd\0\0\0\0"[..], &[0; 125]].concat();
        let mut now = Instant::now();
        let mut framing = Framing::new(now);
        for _ in 0..3600 {
            now += Duration::from_secs(1);
            let mut stream = &ping[..];
            let read = |room: &mut [u8]| match stream {
                [] => Poll::Pending,
                _ => Poll::Ready(stream.read(room)),
            };
            let progress = framing.poll_read(now, &mut [0], read, |_| Poll::Pending);
            assert!(progress.is_pending());
        }
        let heard = hear(&mut framing, now, HELLO, 100);
        assert_eq!(heard.payload, b"Hello");
        assert!((1..=UNSENT_BYTES_MAX + ping.len()).contains(&heard.answers.len()));
    }

    #[test]
    fn a_message_is_sent_once_when_writes_are_short_and_more_is_offered_meanwhile() {
        for step_bytes in 1..10 {
            let mut framing = Framing::new(Instant::now());
            let blocked = framing.poll_write(&[IoSlice::new(b"abc")], |_| Poll::Pending);
            assert!(blocked.is_pending());
            let mut stream = Vec::new();
            let mut has_room = false;
            let mut write = |bytes: &[u8]| {
                has_room = !has_room;
                if !has_room {
                    return Poll::Pending;
                }
                Poll::Ready(stream.write(&bytes[..bytes.len().min(step_bytes)]))
            };
            let mut pieces = &mut [IoSlice::new(b"ab"), IoSlice::new(b"cde")][..];
            while !pieces.is_empty() {
                if let Poll::Ready(bytes) = framing.poll_write(pieces, &mut write) {
                    IoSlice::advance_slices(&mut pieces, bytes.unwrap());
                }
            }
            framing.close(|bytes| Poll::Ready(stream.write(bytes)));
            assert_eq!(stream, b"\x82\x03abc\x82\x02de\x88\0");
        }
    }
}
