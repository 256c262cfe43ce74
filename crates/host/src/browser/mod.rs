//! A host in a web page: its timers, its storage and WebSocket.
//!
//! A tab is a process, and storage that the browser has cleared is a lost disk. There is one thread, so a
//! heavy task keeps the light ones waiting.

mod disk;
mod network;
mod platform;
mod store;

pub use store::Store;

use crate::{
    Host,
    backend::{Backends, Pool, Scheduler, Sleep},
};
use bulkhead_primitives::{Instant, Time};
use futures::future::BoxFuture;
use rand::RngExt;
use std::{
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

/// `url_of` takes a node's address, and gives the URL of a WebSocket that leads there, or nothing.
pub fn host(store: Store, url_of: js_sys::Function) -> Host {
    Host::new(Backends {
        scheduler: Arc::new(EventLoop),
        disk: Arc::new(disk::Database::new(store)),
        network: Arc::new(network::WebSockets { url_of }),
    })
}

/// Most sleeps are timeouts that are dropped, and their timers would go on waking the phone.
struct Alarm(platform::Timer);

impl Drop for Alarm {
    fn drop(&mut self) {
        self.0.end();
    }
}

struct EventLoop;

impl Scheduler for EventLoop {
    fn now(&self) -> Instant {
        Instant::LONG_AGO + Duration::from_secs_f64(platform::monotonic_ms() / 1e3)
    }

    fn wall_clock(&self) -> Time {
        Time::default() + Duration::from_millis(js_sys::Date::now() as u64)
    }

    fn sleep(&self, span: Duration) -> Sleep {
        let alarm = Alarm(platform::Timer::new(span.as_secs_f64() * 1e3));
        Box::pin(async move {
            platform::outcome(alarm.0.ended()).await.ok();
            drop(alarm);
        })
    }

    fn spawn(&self, _: Pool, task: BoxFuture<'static, ()>) {
        wasm_bindgen_futures::spawn_local(task);
    }

    fn parallelism(&self) -> usize {
        1
    }

    fn entropy(&self) -> [u8; 32] {
        rand::rng().random()
    }
}

/// A page's sockets wake their readers themselves, so there is nothing to watch.
#[derive(Default)]
pub struct Poller(());

impl Poller {
    pub(crate) fn collect(&self) {}

    pub(crate) fn poll_news(&self, _: &mut Context) -> Poll<()> {
        Poll::Pending
    }
}
