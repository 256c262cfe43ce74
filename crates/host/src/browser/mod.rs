//! A host in a web page: its timers, IndexedDB and WebSocket.
//!
//! A tab is a process, and storage that the browser has cleared is a lost disk. There is one thread, so a
//! heavy task keeps the light ones waiting.

mod disk;
mod network;
mod platform;

use crate::{
    Host,
    backend::{Backends, Pool, Scheduler, Sleep},
};
use bulkhead_primitives::{Instant, Time};
use futures::{FutureExt, future::BoxFuture};
use rand::RngExt;
use std::{
    io,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

/// A host that keeps its journals in the named database, and dials with the scheme `ws` or `wss`.
/// It waits until no other tab has that database, and keeps it until this tab closes.
pub async fn host(database: &str, scheme: &str) -> io::Result<Host> {
    let scheme = scheme.into();
    Ok(Host::new(Backends {
        scheduler: Arc::new(EventLoop),
        disk: Arc::new(disk::Database::lock(database).await?),
        network: Arc::new(network::WebSockets { scheme }),
    }))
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
        Box::pin(platform::outcome(platform::sleep(span.as_secs_f64() * 1e3)).map(drop))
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
