//! Finding out that a path does not carry a QUIC connection's data.
//!
//! QUIC's own timeout is not enough: a path that passes only small packets keeps a connection alive
//! for ever. So the ends exchange *pulses*, datagrams that say how much each has written.
//!
//! An end is *in doubt* once it has written, or has heard that it lacks some of the peer's stream.
//! It then asks, until an answer says that nothing more is on its way. The path has stalled if the
//! doubt lasts and the stream does not advance. An idle link asks seldom, since each packet wakes
//! threads at both ends.

use super::{room::Penalty, trial::Filler};
use bytes::{Buf, BufMut};
use quinn::Connection;
use std::{io, pin::Pin, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, Sleep, sleep_until},
};

/// From an answer to the next question, at the least.
const INTERVAL: Duration = Duration::from_secs(1);
/// An end that has heard no pulse for so long is in doubt too.
const IDLE_INTERVAL: Duration = Duration::from_secs(8);
/// Between questions that have no answer, so that many must be lost in a row before a link is.
const REPEAT: Duration = Duration::from_millis(250);
/// After a round trip and this long in doubt, the connection ends.
const STALL_MAX: Duration = Duration::from_secs(5);
/// New links stay on TCP sooner, since whoever uses this one may give it up first and dial again.
const PENALTY_AFTER: Duration = Duration::from_millis(2500);
const PULSE_BYTES: usize = 8 + 8 + 1 + 1;

const _: () = assert!(IDLE_INTERVAL.as_secs() + STALL_MAX.as_secs() < super::SILENCE_MAX.as_secs());

#[derive(Clone, Copy)]
pub struct Pulse {
    pub written_bytes: u64,
    /// What its sender has wanted in all its [trials](super::trial).
    pub filler_bytes: u64,
    role: Role,
}

#[derive(Clone, Copy)]
struct Role {
    asks: bool,
    answers: bool,
}

/// `None` unless this datagram is a pulse. Parity is far longer.
pub fn decode(mut datagram: &[u8]) -> Option<Pulse> {
    if datagram.len() != PULSE_BYTES {
        return None;
    }
    Some(Pulse {
        written_bytes: datagram.get_u64_le(),
        filler_bytes: datagram.get_u64_le(),
        role: Role {
            asks: datagram.get_u8() != 0,
            answers: datagram.get_u8() != 0,
        },
    })
}

/// Sends one end's pulses, and waits for signs that the path works.
pub struct Watchdog {
    connection: Connection,
    written_bytes: watch::Receiver<u64>,
    filler_bytes: watch::Receiver<u64>,
    /// Or since the stream last advanced, if that is later.
    in_doubt_since: Option<Instant>,
    next_question: Instant,
    idle_until: Instant,
    /// It is kept, since a new timer for each packet would cost more than the packet does.
    alarm: Pin<Box<Sleep>>,
    penalty: Penalty,
}

impl Watchdog {
    pub fn new(
        connection: Connection,
        written_bytes: watch::Receiver<u64>,
        filler: &Filler,
        penalty: Penalty,
    ) -> Self {
        let now = Instant::now();
        let mut watchdog = Self {
            connection,
            written_bytes,
            filler_bytes: filler.wanted.subscribe(),
            in_doubt_since: Some(now),
            next_question: now,
            idle_until: now,
            alarm: Box::pin(sleep_until(now + REPEAT)),
            penalty,
        };
        watchdog.ask();
        watchdog
    }

    /// Says that the stream has advanced.
    pub fn note_sign(&mut self) {
        if let Some(since) = &mut self.in_doubt_since {
            *since = Instant::now();
        }
    }

    pub fn hear(&mut self, pulse: Pulse, passed_bytes: u64) {
        let now = Instant::now();
        self.idle_until = now + IDLE_INTERVAL;
        if pulse.role.answers {
            self.next_question = now + INTERVAL;
            // The peer asks next, so that two questions do not cross.
            self.idle_until += REPEAT;
        }
        if pulse.written_bytes > passed_bytes {
            self.doubt();
        } else if pulse.role.answers {
            // A question would not show that the peer hears us.
            self.in_doubt_since = None;
        }
        if pulse.role.asks {
            self.send(Role {
                asks: self.in_doubt_since.is_some() && !pulse.role.answers,
                answers: true,
            });
        }
    }

    /// For a path that works, but far worse than TCP.
    pub fn give_up(&self) -> io::Error {
        self.penalty.impose();
        io::Error::new(io::ErrorKind::TimedOut, "the path is far faster for TCP")
    }

    /// Asks whenever that is due, and ends once the path has stalled. Cancelling this loses nothing.
    pub async fn stall(&mut self) -> io::Error {
        loop {
            let Some(due) = self.act() else {
                return io::Error::new(io::ErrorKind::TimedOut, "the path has stalled");
            };
            if self.alarm.deadline() != due {
                self.alarm.as_mut().reset(due);
            }
            tokio::select! {
                biased;
                Ok(()) = self.filler_bytes.changed() => self.ask(),
                Ok(()) = self.written_bytes.changed(), if self.in_doubt_since.is_none() => self.doubt(),
                () = &mut self.alarm => {}
            }
        }
    }

    /// Does what is due, and says when to look again. `None` if the path has stalled.
    fn act(&mut self) -> Option<Instant> {
        let now = Instant::now();
        if self.in_doubt_since.is_none() && now < self.idle_until {
            return Some(self.idle_until);
        }
        if now >= self.next_question {
            self.ask();
        }
        let in_doubt = now - *self.in_doubt_since.get_or_insert(now);
        if in_doubt >= PENALTY_AFTER {
            let overdue = in_doubt.saturating_sub(self.connection.rtt());
            if overdue >= PENALTY_AFTER {
                self.penalty.impose();
            }
            if overdue >= STALL_MAX {
                return None;
            }
        }
        Some(self.next_question)
    }

    fn doubt(&mut self) {
        self.in_doubt_since.get_or_insert_with(Instant::now);
    }

    fn ask(&mut self) {
        self.doubt();
        self.send(Role {
            asks: true,
            answers: false,
        });
    }

    fn send(&mut self, role: Role) {
        let mut pulse = Vec::with_capacity(PULSE_BYTES);
        if role.asks {
            // Only what is written from now on calls for another question.
            self.written_bytes.mark_unchanged();
            self.next_question = Instant::now() + REPEAT;
        }
        pulse.put_u64_le(*self.written_bytes.borrow());
        pulse.put_u64_le(*self.filler_bytes.borrow());
        pulse.put_u8(role.asks.into());
        pulse.put_u8(role.answers.into());
        self.connection.send_datagram(pulse.into()).ok();
    }
}
