//! Watching many sockets without being woken by them.
//!
//! Waking a thread costs more than reading a small packet. Tokio wakes one for every packet, so sockets
//! that can wait are moved to an `epoll` of their own, which their owner asks when it likes.

use futures::task::AtomicWaker;
use mio::{Events, Interest, Registry, Token, unix::SourceFd};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    io,
    os::fd::{AsRawFd, RawFd},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::io::unix::AsyncFd;

const EVENTS_AT_ONCE: usize = 1024;

/// Where the sockets of a [`LinkSet`](crate::LinkSet) are watched. It takes no descriptor until it
/// is given a real socket.
#[derive(Default)]
pub struct Poller(OnceLock<Arc<Epolls>>);

struct Epolls {
    sockets: Mutex<(mio::Poll, Events)>,
    sockets_fd: RawFd,
    registry: Registry,
    /// Watches `sockets` while the owner waits, and is itself watched by Tokio. To give `sockets` to
    /// Tokio and take it back would cost the kernel a pass over all of them each time.
    alarm: Mutex<Alarm>,
    watched: Mutex<HashMap<RawFd, Arc<Readiness>>>,
}

struct Alarm {
    epoll: AsyncFd<mio::Poll>,
    is_set: bool,
}

#[derive(Default)]
struct Readiness {
    has_bytes: AtomicBool,
    /// The kernel says so only once, perhaps together with the last bytes.
    has_ended: AtomicBool,
    reader: AtomicWaker,
}

/// One socket's place in a poller. It must be dropped before the socket is closed.
pub(super) struct Watch {
    epolls: Arc<Epolls>,
    fd: RawFd,
    readiness: Arc<Readiness>,
}

impl Epolls {
    #[expect(
        deprecated,
        reason = "we own the descriptor, which is all that the unsafe successor asks"
    )]
    fn new() -> io::Result<Self> {
        let sockets = mio::Poll::new()?;
        let sockets_fd = sockets.as_raw_fd();
        let alarm = mio::Poll::new()?;
        let source = &mut SourceFd(&sockets_fd);
        (alarm.registry()).register(source, Token(0), Interest::WRITABLE)?;
        Ok(Self {
            registry: sockets.registry().try_clone()?,
            sockets: Mutex::new((sockets, Events::with_capacity(EVENTS_AT_ONCE))),
            sockets_fd,
            alarm: Mutex::new(Alarm {
                epoll: AsyncFd::with_interest(alarm, tokio::io::Interest::READABLE)?,
                is_set: false,
            }),
            watched: Mutex::default(),
        })
    }

    fn set_alarm(&self, is_set: bool) -> io::Result<()> {
        let mut alarm = self.alarm.lock();
        if alarm.is_set != is_set {
            // An `epoll` is never writable, so that interest is as good as none.
            let interest = if is_set {
                Interest::READABLE
            } else {
                Interest::WRITABLE
            };
            // The kernel does not announce an event again that has not been fetched.
            if is_set {
                let earlier = &mut Events::with_capacity(1);
                alarm.epoll.get_mut().poll(earlier, Some(Duration::ZERO))?;
            }
            let registry = alarm.epoll.get_ref().registry();
            registry.reregister(&mut SourceFd(&self.sockets_fd), Token(0), interest)?;
            alarm.is_set = is_set;
        }
        Ok(())
    }
}

impl Poller {
    pub(super) fn watch(&self, fd: RawFd) -> io::Result<Watch> {
        let epolls = match self.0.get() {
            Some(epolls) => epolls,
            None => {
                let new = Arc::new(Epolls::new()?);
                self.0.get_or_init(|| new)
            }
        };
        let readiness = Arc::<Readiness>::default();
        readiness.has_bytes.store(true, SeqCst);
        let mut watched = epolls.watched.lock();
        let token = Token(fd as usize);
        (epolls.registry).register(&mut SourceFd(&fd), token, Interest::READABLE)?;
        watched.insert(fd, readiness.clone());
        Ok(Watch {
            epolls: epolls.clone(),
            fd,
            readiness,
        })
    }

    /// Wakes the reader of each socket on which something has come. From now on no packet wakes a thread.
    pub(crate) fn collect(&self) {
        let Some(epolls) = self.0.get() else { return };
        // An alarm that stays set only costs time.
        epolls.set_alarm(false).ok();
        let (sockets, events) = &mut *epolls.sockets.lock();
        while sockets.poll(events, Some(Duration::ZERO)).is_ok() {
            let watched = epolls.watched.lock();
            for event in &*events {
                if let Some(readiness) = watched.get(&(event.token().0 as RawFd)) {
                    if event.is_read_closed() || event.is_error() {
                        readiness.has_ended.store(true, SeqCst);
                    }
                    readiness.has_bytes.store(true, SeqCst);
                    readiness.reader.wake();
                }
            }
            if events.iter().count() < EVENTS_AT_ONCE {
                return;
            }
        }
    }

    /// Ready once there may be something to [collect](Self::collect).
    pub(crate) fn poll_news(&self, context: &mut Context) -> Poll<()> {
        let Some(epolls) = self.0.get() else {
            return Poll::Pending;
        };
        if epolls.set_alarm(true).is_ok()
            && let Ok(mut news) = ready!(epolls.alarm.lock().epoll.poll_read_ready(context))
        {
            news.clear_ready();
        }
        Poll::Ready(())
    }
}

impl Watch {
    /// Calls `read`, which fills up to `room_bytes`, unless the socket is known to be empty.
    pub fn poll_read(
        &self,
        context: &mut Context,
        room_bytes: usize,
        read: impl FnOnce() -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        let readiness = &self.readiness;
        readiness.reader.register(context.waker());
        if !readiness.has_bytes.swap(false, SeqCst) && !readiness.has_ended.load(SeqCst) {
            return Poll::Pending;
        }
        match read() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
            // A short read has emptied the socket, which spares a second system call.
            Ok(bytes) if 0 < bytes && bytes < room_bytes => Poll::Ready(Ok(bytes)),
            outcome => {
                readiness.has_bytes.store(true, SeqCst);
                Poll::Ready(outcome)
            }
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let Epolls {
            registry, watched, ..
        } = &*self.epolls;
        registry.deregister(&mut SourceFd(&self.fd)).ok();
        watched.lock().remove(&self.fd);
    }
}
