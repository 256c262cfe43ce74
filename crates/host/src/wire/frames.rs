//! Frames in a TLS session: each is its length, in four little-endian bytes, and then its bytes.

use bytes::{Buf, Bytes};
use std::{
    collections::VecDeque,
    io::{self, BufRead},
};

pub const LENGTH_BYTES: usize = 4;
/// In place of a length, the last thing in TLS: all later frames come over QUIC. No frame is that
/// long.
pub const MOVE_MARK: [u8; LENGTH_BYTES] = [0xff; LENGTH_BYTES];
/// In place of a frame: that one comes over QUIC.
pub const DETOUR_MARK: [u8; LENGTH_BYTES] = [0xfe, 0xff, 0xff, 0xff];
/// The memory that a frame of a few bytes takes while it waits.
const SMALL_FRAME_BYTES: usize = 64;

/// Plaintext on its way to becoming frames. Each frame gets an allocation of its own, so that
/// keeping a small one does not keep its neighbours.
#[derive(Default)]
pub struct Frames {
    /// `None` stands for a frame that makes a detour.
    whole: VecDeque<Option<Bytes>>,
    /// The frame being filled, and its full length.
    current: Option<(Vec<u8>, usize)>,
    /// All from a length that is incomplete, or over the limit. The limit may be raised before its
    /// turn.
    undecided: Vec<u8>,
}

impl Frames {
    /// Takes what has come from the peer. No bytes mean that the connection has ended.
    pub fn decrypt(
        &mut self,
        session: &mut rustls::Connection,
        mut ciphertext: &[u8],
        frame_bytes_max: usize,
    ) -> io::Result<()> {
        loop {
            if session.read_tls(&mut ciphertext)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.absorb(session, frame_bytes_max)?;
            if ciphertext.is_empty() {
                return Ok(());
            }
        }
    }

    pub fn absorb(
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

    pub fn cut(&mut self, mut bytes: &[u8], frame_bytes_max: usize) {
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
    pub fn take_move_mark(&mut self) -> bool {
        let is_next = self.whole.is_empty() && self.undecided == MOVE_MARK;
        if is_next {
            self.undecided.clear();
        }
        is_next
    }

    pub fn next(&mut self, frame_bytes_max: usize) -> io::Result<Option<Bytes>> {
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

    pub fn buffered_bytes(&self) -> usize {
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

    pub fn partial_bytes(&self) -> usize {
        let current = self.current.as_ref();
        current.map_or(0, |(frame, _)| frame.len())
    }

    pub fn awaits_detour(&self) -> bool {
        self.whole.front() == Some(&None)
    }

    /// The awaited frame has come the other way.
    pub fn end_detour(&mut self) {
        self.whole.pop_front();
    }

    /// Whether anything has come after the next frame.
    pub fn has_backlog(&self) -> bool {
        self.whole.len() > 1 || !self.undecided.is_empty()
    }
}

/// What is written before a frame.
pub fn length_prefix(frame: &[u8]) -> io::Result<[u8; LENGTH_BYTES]> {
    let length = u32::try_from(frame.len()).map_err(io::Error::other)?;
    Ok(length.to_le_bytes())
}

fn length_of(frame: &[u8]) -> Option<usize> {
    frame
        .first_chunk()
        .map(|length| u32::from_le_bytes(*length) as usize)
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
            frames.end_detour();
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
