//! Finding out that a path limits the rate of UDP, and not that of TCP.
//!
//! Such a path never stalls, and QUIC alone cannot tell it from one that is slow for all traffic.
//! So a receiver whose stream has crept for a while holds a *trial*. Its pulses ask for *filler* on
//! the link's idle TCP connection: as many bytes as the stream has just carried. If those come in
//! far less time, and the stream creeps on, the connection ends as if it had stalled.

use super::pulse::Pulse;
use crate::real::sockets::Socket;
use std::{
    convert::Infallible,
    future::{pending, poll_fn},
    io::{self, IoSlice},
    pin::Pin,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, Sleep, sleep, timeout},
};

/// A stream creeps if every pulse for so long says that it is behind.
const CREEP_TIME: Duration = Duration::from_secs(5);
const BACKLOG_BYTES_MIN: u64 = 64 << 10;
/// One that carries this much meanwhile is left alone.
const CREEP_BYTES_MAX: u64 = 32 << 20;
/// So is one that waits this long for its own reader, or for a core. Filler needs neither, and would win.
const OWN_DELAY_MAX: Duration = Duration::from_secs(1);
/// How late a timer of this period fires tells how long the receiver waits for a core.
const TICK: Duration = Duration::from_millis(50);
/// The filler's time, from when it is wanted.
const TRIAL_TIME: Duration = Duration::from_secs(2);
/// The pause after a trial that TCP has lost doubles, since filler takes a slow path's time.
const PAUSE_MIN: Duration = Duration::from_secs(10);
const PAUSE_MAX: Duration = Duration::from_secs(600);

static ZEROS: [u8; 64 << 10] = [0; _];

/// The bytes of filler on one link, in all its trials.
#[derive(Default)]
pub struct Filler {
    /// By us. Our next pulse says so.
    pub(super) wanted: watch::Sender<u64>,
    pub(super) wanted_by_peer: watch::Sender<u64>,
    received: AtomicU64,
    /// Whether we have written our mark. Until then, filler would fall among frames.
    pub(super) may_be_written: AtomicBool,
}

impl Filler {
    /// Counts bytes that came on TCP after the peer's mark. Returns whether we have asked for them.
    pub fn take(&self, bytes: usize) -> bool {
        let received = self.received.fetch_add(bytes as u64, Relaxed) + bytes as u64;
        received <= *self.wanted.borrow()
    }

    /// Writes what the peer wants. That is never more than the stream has had, so a cheater can only
    /// double what it is sent.
    pub(super) async fn supply(
        &self,
        socket: &Socket,
        written_bytes: &watch::Receiver<u64>,
    ) -> Infallible {
        let mut wishes = self.wanted_by_peer.subscribe();
        let mut granted = 0;
        loop {
            let wanted = (*written_bytes.borrow()).min(*wishes.borrow_and_update());
            if wanted > granted && self.may_be_written.load(Relaxed) {
                // If the socket has failed, the link's reader notices.
                timeout(TRIAL_TIME, write(socket, wanted - granted))
                    .await
                    .ok();
                granted = wanted;
            }
            wishes.changed().await.ok();
        }
    }
}

async fn write(socket: &Socket, mut bytes: u64) -> io::Result<()> {
    while bytes > 0 {
        let piece = [IoSlice::new(&ZEROS[..ZEROS.len().min(bytes as usize)])];
        bytes -= poll_fn(|context| socket.poll_write(context, &piece)).await? as u64;
    }
    Ok(())
}

/// The receiver's judgement of its stream.
pub struct Trials<'a> {
    filler: &'a Filler,
    /// `None` while the stream keeps up.
    backlog: Option<Backlog>,
    not_before: Instant,
    pause: Duration,
}

/// A stretch of time in which the stream has been behind.
struct Backlog {
    began: Instant,
    /// The stream's position when it began.
    passed_bytes: u64,
    own_delay: Duration,
    tick: Pin<Box<Sleep>>,
    trial: Option<Trial>,
}

#[derive(Clone, Copy)]
struct Trial {
    filler_bytes: u64,
    /// What had come of earlier trials' filler.
    received_bytes: u64,
}

impl<'a> Trials<'a> {
    pub fn new(filler: &'a Filler) -> Self {
        Self {
            filler,
            backlog: None,
            not_before: Instant::now(),
            pause: PAUSE_MIN,
        }
    }

    pub fn note_pulse(&mut self, pulse: Pulse, passed_bytes: u64) {
        // Pulses may overtake each other.
        self.filler.wanted_by_peer.send_if_modified(|wanted| {
            let is_more = pulse.filler_bytes > *wanted;
            *wanted = pulse.filler_bytes.max(*wanted);
            is_more
        });
        if pulse.written_bytes < passed_bytes + BACKLOG_BYTES_MIN {
            self.backlog = None;
        } else if self.backlog.is_none() && Instant::now() >= self.not_before {
            self.begin(passed_bytes, None);
        }
    }

    pub fn note_wait_for_reader(&mut self, time: Duration) {
        if let Some(backlog) = &mut self.backlog {
            backlog.own_delay += time;
        }
    }

    /// Notes the waits for a core while the stream is behind. Cancelling this loses nothing.
    pub async fn note_waits_for_core(&mut self) -> Infallible {
        let Some(backlog) = &mut self.backlog else {
            return pending().await;
        };
        loop {
            backlog.tick.as_mut().await;
            backlog.own_delay += backlog.tick.deadline().elapsed();
            backlog.tick.as_mut().reset(Instant::now() + TICK);
        }
    }

    /// Starts or judges a trial, if it is time to.
    pub fn has_tcp_won(&mut self, passed_bytes: u64) -> bool {
        let is_due = |backlog: &mut Backlog| {
            backlog.began.elapsed() >= backlog.trial.map_or(CREEP_TIME, |_| TRIAL_TIME)
        };
        let Some(backlog) = self.backlog.take_if(is_due) else {
            return false;
        };
        let carried_bytes = passed_bytes - backlog.passed_bytes;
        if backlog.own_delay >= OWN_DELAY_MAX || carried_bytes >= CREEP_BYTES_MAX {
            return false;
        }
        let received_bytes = self.filler.received.load(Relaxed);
        if let Some(trial) = backlog.trial {
            let has_all_come = received_bytes - trial.received_bytes >= trial.filler_bytes;
            // At its old rate the stream carries two fifths of the filler meanwhile.
            return has_all_come && carried_bytes < trial.filler_bytes * 2 / 3;
        }
        self.not_before = Instant::now() + self.pause;
        self.pause = PAUSE_MAX.min(2 * self.pause);
        self.filler
            .wanted
            .send_modify(|wanted| *wanted += carried_bytes);
        let trial = Trial {
            filler_bytes: carried_bytes,
            received_bytes,
        };
        self.begin(passed_bytes, Some(trial));
        false
    }

    fn begin(&mut self, passed_bytes: u64, trial: Option<Trial>) {
        self.backlog = Some(Backlog {
            began: Instant::now(),
            passed_bytes,
            own_delay: Duration::ZERO,
            tick: Box::pin(sleep(TICK)),
            trial,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn is_a_creeping_stream_tried(is_starved: bool) -> bool {
        let filler = Filler::default();
        let mut trials = Trials::new(&filler);
        trials.begin(0, None);
        trials.backlog.as_mut().unwrap().began -= CREEP_TIME;
        if is_starved {
            std::thread::sleep(TICK + OWN_DELAY_MAX);
            timeout(TICK, trials.note_waits_for_core()).await.ok();
        }
        trials.has_tcp_won(1 << 20);
        *filler.wanted.borrow() > 0
    }

    #[tokio::test]
    async fn a_receiver_that_is_short_of_a_core_does_not_blame_the_path() {
        assert!(is_a_creeping_stream_tried(false).await);
        assert!(!is_a_creeping_stream_tried(true).await);
    }
}
