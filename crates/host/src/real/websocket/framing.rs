//! The server's side of WebSocket's frames, as a stream of bytes.
//!
//! No message is gathered, so whatever length a stranger announces, it makes us hold one header. Nor can
//! it keep us busy with frames that bring nothing, which no limit further up would count: a ping, like
//! any frame that is not binary data, ends the connection. A page cannot send one.

use parking_lot::Mutex;
use std::{
    io::{self, IoSlice},
    task::{Poll, ready},
};

/// In a header's first byte.
const FINAL: u8 = 0x80;
const CONTINUATION: u8 = 0;
const BINARY: u8 = 2;
/// In its second.
const MASKED: u8 = 0x80;
const LENGTH_IN_2_BYTES: u8 = 126;
const LENGTH_IN_8_BYTES: u8 = 127;
const MASK_BYTES: usize = 4;

#[derive(Default)]
pub struct Framing {
    inward: Mutex<Inward>,
    outward: Mutex<Outward>,
}

#[derive(Default)]
struct Inward {
    /// What has come of the next frame's.
    header: Vec<u8>,
    payload_bytes_left: u64,
    /// Turned so that it starts with the next byte's.
    mask: [u8; MASK_BYTES],
    is_within_message: bool,
    has_ended: bool,
}

/// What is still to be written of a frame.
#[derive(Default)]
struct Outward {
    header: Vec<u8>,
    payload_bytes: usize,
}

impl Framing {
    /// Reads payload, where `read` reads the socket. Each gives 0 at the end.
    pub fn poll_read(
        &self,
        room: &mut [u8],
        mut read: impl FnMut(&mut [u8]) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let mut inward = self.inward.lock();
        let mut payload_bytes = 0;
        while payload_bytes == 0 && !inward.has_ended {
            match ready!(read(room))? {
                0 => break,
                read_bytes => payload_bytes = inward.unframe(&mut room[..read_bytes]),
            }
        }
        Poll::Ready(Ok(payload_bytes))
    }

    /// Writes some of the pieces, where `write` writes to the socket. The peer sees none of them until
    /// the caller has written the rest too.
    pub fn poll_write(
        &self,
        pieces: &[IoSlice],
        mut write: impl FnMut(&[IoSlice]) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let offered_bytes = pieces.iter().map(|piece| piece.len()).sum();
        if offered_bytes == 0 {
            return Poll::Ready(Ok(0));
        }
        let mut left = self.outward.lock();
        if left.payload_bytes == 0 {
            left.header = header_for(offered_bytes);
            left.payload_bytes = offered_bytes;
        }
        loop {
            let mut frame = vec![IoSlice::new(&left.header)];
            let mut room_bytes = left.payload_bytes;
            for piece in pieces {
                let fitting = &piece[..piece.len().min(room_bytes)];
                room_bytes -= fitting.len();
                frame.push(IoSlice::new(fitting));
            }
            let written_bytes = ready!(write(&frame))?;
            let header_bytes = written_bytes.min(left.header.len());
            let payload_bytes = written_bytes - header_bytes;
            left.header.drain(..header_bytes);
            left.payload_bytes -= payload_bytes;
            if payload_bytes > 0 || written_bytes == 0 {
                return Poll::Ready(Ok(payload_bytes));
            }
        }
    }
}

fn header_for(payload_bytes: usize) -> Vec<u8> {
    let length = (payload_bytes as u64).to_be_bytes();
    let (second, more): (u8, &[u8]) = match payload_bytes {
        ..126 => (length[7], &[]),
        126..=0xffff => (LENGTH_IN_2_BYTES, &length[6..]),
        _ => (LENGTH_IN_8_BYTES, &length),
    };
    [&[FINAL | BINARY, second], more].concat()
}

/// The payload's length and mask, once the header is whole.
fn parse_header(header: &[u8]) -> Option<(u64, [u8; MASK_BYTES])> {
    let (start, mask) = header.split_last_chunk()?;
    let ([_, second], more) = start.split_first_chunk()?;
    let length = match second & !MASKED {
        LENGTH_IN_2_BYTES => u16::from_be_bytes(more.try_into().ok()?).into(),
        LENGTH_IN_8_BYTES => u64::from_be_bytes(more.try_into().ok()?),
        length => length.into(),
    };
    Some((length, *mask))
}

impl Inward {
    /// Moves the payload among these bytes to their front, and gives its length.
    fn unframe(&mut self, bytes: &mut [u8]) -> usize {
        let (mut taken, mut kept) = (0, 0);
        while taken < bytes.len() && !self.has_ended {
            if self.payload_bytes_left == 0 {
                self.has_ended = !self.take_header_byte(bytes[taken]);
                taken += 1;
                continue;
            }
            let length = self.payload_bytes_left.min((bytes.len() - taken) as u64) as usize;
            bytes.copy_within(taken..taken + length, kept);
            for (index, byte) in bytes[kept..kept + length].iter_mut().enumerate() {
                *byte ^= self.mask[index % MASK_BYTES];
            }
            self.mask.rotate_left(length % MASK_BYTES);
            self.payload_bytes_left -= length as u64;
            taken += length;
            kept += length;
        }
        kept
    }

    /// False if the frame ends the connection.
    fn take_header_byte(&mut self, byte: u8) -> bool {
        self.header.push(byte);
        match self.header[..] {
            [first] if self.is_within_message => return first & !FINAL == CONTINUATION,
            [first] => return first & !FINAL == BINARY,
            [_, second] => return second & MASKED != 0,
            _ => {}
        }
        let Some((length, mask)) = parse_header(&self.header) else {
            return true;
        };
        let first = self.header[0];
        self.header.clear();
        (self.payload_bytes_left, self.mask) = (length, mask);
        self.is_within_message = first & FINAL == 0;
        // A sender may learn only after a fragment that it was the last.
        length > 0 || first == FINAL | CONTINUATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};

    /// The standard's example, as binary data.
    const HELLO: &[u8] = b"\x82\x85\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58";

    /// The payload, and whether the connection has ended although the socket has not.
    fn read_all(mut stream: &[u8], step_bytes: usize) -> (Vec<u8>, bool) {
        let (framing, mut payload) = (Framing::default(), Vec::new());
        let mut room = vec![0; step_bytes];
        let mut read = |room: &mut [u8]| match stream {
            [] => Poll::Pending,
            _ => Poll::Ready(stream.read(room)),
        };
        loop {
            match framing.poll_read(&mut room, &mut read).map(Result::unwrap) {
                Poll::Ready(bytes @ 1..) => payload.extend(&room[..bytes]),
                last => return (payload, last.is_ready()),
            }
        }
    }

    #[test]
    fn the_payload_is_the_same_however_the_stream_is_split_and_no_message_is_gathered() {
        let fragments = b"\x02\x81\x01\0\0\0\x60\x00\xfe\0\x02\0\0\0\0bc\x80\x80\0\0\0\0";
        let endless = b"\x82\xff\x7f\xff\xff\xff\xff\xff\xff\xff\0\0\0\0de";
        let stream = [HELLO, fragments, HELLO, endless].concat();
        for step_bytes in 1..=stream.len() {
            let expected = (b"HelloabcHellode".into(), false);
            assert_eq!(read_all(&stream, step_bytes), expected);
        }
    }

    #[test]
    fn any_frame_but_masked_binary_data_ends_the_connection_after_what_came_before() {
        let frames: [(&str, &[u8]); 8] = [
            ("close", b"\x88\x80\0\0\0\0"),
            ("ping", b"\x89\x81\0\0\0\0x"),
            ("pong", b"\x8a\x81\0\0\0\0x"),
            ("text", b"\x81\x81\0\0\0\0x"),
            ("compressed", b"\xc2\x81\0\0\0\0x"),
            ("unmasked", b"\x82\x01x"),
            ("empty", b"\x82\x80\0\0\0\0"),
            ("continuing nothing", b"\x80\x80\0\0\0\0"),
        ];
        for (name, frame) in frames {
            let stream = [HELLO, frame, HELLO].concat();
            for step_bytes in 1..=stream.len() {
                let expected = (b"Hello".into(), true);
                assert_eq!(read_all(&stream, step_bytes), expected, "{name}");
            }
        }
    }

    #[test]
    fn a_frame_keeps_its_length_when_writes_are_short_and_more_is_offered_meanwhile() {
        for step_bytes in 1..10 {
            let (framing, mut stream) = (Framing::default(), Vec::<u8>::new());
            let blocked = framing.poll_write(&[IoSlice::new(b"abc")], |_| Poll::Pending);
            assert!(blocked.is_pending());
            let mut pieces = &mut [IoSlice::new(b"ab"), IoSlice::new(b"cde")][..];
            while !pieces.is_empty() {
                let written = framing.poll_write(pieces, |frame| {
                    let mut room = vec![0; step_bytes];
                    let bytes = room.as_mut_slice().write_vectored(frame)?;
                    stream.extend(&room[..bytes]);
                    Poll::Ready(Ok(bytes))
                });
                let Poll::Ready(Ok(bytes @ 1..)) = written else {
                    panic!("{written:?}");
                };
                IoSlice::advance_slices(&mut pieces, bytes);
            }
            assert_eq!(stream, b"\x82\x03abc\x82\x02de");
        }
    }

    #[test]
    fn a_length_is_written_in_its_shortest_form() {
        assert_eq!(header_for(125), b"\x82\x7d");
        assert_eq!(header_for(126), b"\x82\x7e\0\x7e");
        assert_eq!(header_for(65_535), b"\x82\x7e\xff\xff");
        assert_eq!(header_for(65_536), b"\x82\x7f\0\0\0\0\0\x01\0\0");
    }
}
