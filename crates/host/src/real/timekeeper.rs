//! Knowing when a bidder's bytes reached this machine, however much later they are read.
//!
//! The kernel remembers only when a connection's *latest* bytes came. `SO_TIMESTAMP` does no better, since
//! unread packets are merged under the later one's time. So one request after a close would make all
//! that waits before it late.
//!
//! The *timekeeper* is a thread that does nothing but look. Around a close it notes every few milliseconds how many
//! bytes each socket has received. That costs a small part of what reading them does, and waits behind no
//! task. A read then stops at the next such [`Mark`], and so has its time.

use super::sockets::Socket;
use mio::{Events, Interest, Registry, Token, unix::SourceFd};
use parking_lot::{Condvar, Mutex};
use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    io,
    ops::Range,
    os::fd::RawFd,
    sync::{Arc, OnceLock, Weak},
    time::{Duration, Instant},
};

const LOOK_INTERVAL: Duration = Duration::from_millis(5);
const SOCKETS_AT_ONCE: usize = 1024;
/// For one socket that is not read. With more, every other one is forgotten.
const MARKS_MAX: usize = 512;

/// So many of a socket's bytes had come by then.
#[derive(Clone, Copy)]
pub struct Mark {
    pub bytes: u64,
    pub time: Instant,
}

/// When one socket's bytes came. Each time is the latest at which they can have.
pub struct Arrivals {
    read: Mark,
    /// Rising, and all beyond `read`.
    marks: VecDeque<Mark>,
}

impl Arrivals {
    pub fn new(now: Instant) -> Self {
        Self {
            read: Mark {
                bytes: 0,
                time: now,
            },
            marks: VecDeque::new(),
        }
    }

    /// What has been read so far.
    pub fn read(&self) -> Mark {
        self.read
    }

    /// How much the next read may take.
    pub fn until_next_mark(&self) -> usize {
        let next = self.marks.front();
        next.map_or(usize::MAX, |it| (it.bytes - self.read.bytes) as usize)
    }

    pub fn note_read(&mut self, bytes: usize, now: Instant) {
        let bytes = self.read.bytes + bytes as u64;
        let covering = self.marks.iter().find(|it| it.bytes >= bytes);
        let time = covering.map_or(now, |it| it.time);
        self.read = Mark { bytes, time };
        while self.marks.pop_front_if(|it| it.bytes <= bytes).is_some() {}
        if self.marks.is_empty() {
            self.marks = VecDeque::new();
        }
    }

    pub fn add(&mut self, mark: Mark) {
        if mark.bytes <= self.marks.back().unwrap_or(&self.read).bytes {
            return;
        }
        if self.marks.len() == MARKS_MAX {
            self.marks = self.marks.iter().copied().skip(1).step_by(2).collect();
        }
        self.marks.push_back(mark);
    }
}

/// It takes no descriptor and no thread until it is given a socket.
#[derive(Default)]
pub struct Timekeeper {
    shared: Arc<Shared>,
    /// `None` if the thread could not be started.
    registry: OnceLock<Option<Registry>>,
}

#[derive(Default)]
struct Shared {
    sockets: Mutex<HashMap<Token, Weak<Socket>>>,
    duty: Mutex<Duty>,
    duty_changed: Condvar,
}

#[derive(Default)]
struct Duty {
    /// When each begins and ends.
    shifts: BTreeSet<(Instant, Instant)>,
    is_dismissed: bool,
}

impl Timekeeper {
    pub fn add_shift(&self, shift: Range<Instant>) {
        let mut duty = self.shared.duty.lock();
        // Without sockets there is no thread to do so.
        let now = Instant::now();
        duty.shifts.retain(|(_, end)| now < *end);
        duty.shifts.insert((shift.start, shift.end));
        self.shared.duty_changed.notify_one();
    }

    /// The kernel forgets the descriptor when it is closed.
    pub fn add(&self, serial: u64, fd: RawFd, socket: Weak<Socket>) {
        let registry = self.registry.get_or_init(|| {
            let started = self.start();
            let failure = |error: &_| tracing::warn!(%error, "cannot start the timekeeper");
            started.inspect_err(failure).ok()
        });
        let Some(registry) = registry else { return };
        let token = Token(serial as usize);
        self.shared.sockets.lock().insert(token, socket);
        if let Err(error) = registry.register(&mut SourceFd(&fd), token, Interest::READABLE) {
            tracing::warn!(%error, "the timekeeper cannot watch a bidder's socket");
        }
    }

    pub fn remove(&self, serial: u64) {
        self.shared.sockets.lock().remove(&Token(serial as usize));
    }

    fn start(&self) -> io::Result<Registry> {
        let epoll = mio::Poll::new()?;
        let registry = epoll.registry().try_clone()?;
        let shared = self.shared.clone();
        std::thread::Builder::new()
            .name("timekeeper".into())
            .spawn(move || shared.keep_time(epoll))?;
        Ok(registry)
    }
}

impl Drop for Timekeeper {
    fn drop(&mut self) {
        self.shared.duty.lock().is_dismissed = true;
        self.shared.duty_changed.notify_one();
    }
}

impl Shared {
    fn keep_time(&self, mut epoll: mio::Poll) {
        let mut events = Events::with_capacity(SOCKETS_AT_ONCE);
        let mut caught_up_at = Instant::now();
        while self.wait_for_shift() {
            let began = Instant::now();
            // It lists the sockets on which something has come since they were last listed.
            epoll.poll(&mut events, Some(Duration::ZERO)).ok();
            let sockets = {
                let all = self.sockets.lock();
                Vec::from_iter(events.iter().filter_map(|it| all.get(&it.token()).cloned()))
            };
            for socket in sockets.iter().filter_map(Weak::upgrade) {
                socket.mark_arrivals(caught_up_at);
            }
            if events.iter().count() < SOCKETS_AT_ONCE {
                caught_up_at = began;
                std::thread::sleep(LOOK_INTERVAL);
            }
        }
    }

    /// False if the thread is to end.
    fn wait_for_shift(&self) -> bool {
        let mut duty = self.duty.lock();
        while !duty.is_dismissed {
            let now = Instant::now();
            match duty.shifts.first().copied() {
                None => self.duty_changed.wait(&mut duty),
                Some((start, _)) if now < start => {
                    self.duty_changed.wait_until(&mut duty, start);
                }
                Some((_, end)) => {
                    if end <= now {
                        duty.shifts.pop_first();
                    }
                    return true;
                }
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_byte_gets_a_time_before_its_own_however_many_marks_there_are() {
        let start = Instant::now();
        let time_of = |byte: u64| start + Duration::from_secs(byte);
        let last = 10 * MARKS_MAX as u64;
        let mut arrivals = Arrivals::new(start);
        for bytes in 1..=last {
            let time = time_of(bytes);
            arrivals.add(Mark { bytes, time });
            assert!(arrivals.marks.len() <= MARKS_MAX);
        }
        while arrivals.read().bytes < last {
            arrivals.note_read(arrivals.until_next_mark().min(3), time_of(2 * last));
            let Mark { bytes, time } = arrivals.read();
            assert!(time_of(bytes) <= time && time <= time_of(last));
        }
    }
}
