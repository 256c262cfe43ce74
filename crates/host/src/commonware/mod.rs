//! Commonware's runtime traits over a [`Host`], so that its journals and its consensus engine run
//! on the same clock, disk and threads as the rest of a node, also in the simulator.

mod storage;
mod supervision;

pub use storage::Blob;

use crate::{Host, Rng};
use bulkhead_primitives::Instant;
use commonware_runtime::{
    Clock, Error, Handle, Metrics, Name, Spawner, Supervisor,
    signal::{Signal, Stopper},
    telemetry::metrics::{Metric, Registered},
};
use parking_lot::Mutex;
use rand::{TryCryptoRng, TryRng};
use std::{
    convert::Infallible,
    fmt::Display,
    sync::Arc,
    time::{Duration, SystemTime},
};
use supervision::Branch;

/// A place in a tree of tasks. When a task ends or is aborted, so are all those spawned below it.
///
/// Metrics are counted but not collected. Dropping a [`Handle`] lets its task run on, unless the
/// handle was being awaited: then the task is aborted.
pub struct Context {
    host: Host,
    name: Name,
    branch: Arc<Branch>,
    stopper: Arc<Mutex<Stopper>>,
    heavy: bool,
    random: Option<Box<Rng>>,
}

impl Context {
    pub fn new(host: &Host) -> Self {
        Self {
            host: host.clone(),
            name: Name::default(),
            branch: Arc::default(),
            stopper: Arc::new(Mutex::new(Stopper::new())),
            heavy: false,
            random: None,
        }
    }

    fn random(&mut self) -> &mut Rng {
        self.random.get_or_insert_with(|| Box::new(self.host.rng()))
    }
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        self.name.clone()
    }

    fn child(&self, label: &'static str) -> Self {
        let mut name = self.name.clone();
        if !name.label.is_empty() {
            name.label.push('_');
        }
        name.label.push_str(label);
        Self {
            host: self.host.clone(),
            name,
            branch: self.branch.fork(),
            stopper: self.stopper.clone(),
            heavy: false,
            random: None,
        }
    }

    fn with_attribute(mut self, key: &'static str, value: impl Display) -> Self {
        self.name.attributes.retain(|(other, _)| other != key);
        self.name.attributes.push((key.into(), value.to_string()));
        self
    }
}

impl Spawner for Context {
    fn shared(self, blocking: bool) -> Self {
        Self {
            heavy: blocking,
            ..self
        }
    }

    /// No task gets a thread to itself. One that asks for it wants to be prompt, as light tasks
    /// are.
    fn dedicated(self) -> Self {
        self.shared(false)
    }

    fn spawn<F, Fut, T>(mut self, work: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let host = self.host.clone();
        let branch = self.branch.clone();
        let heavy = self.heavy;
        self.branch = branch.fork();
        self.heavy = false;
        let (task, handle) = branch.supervise(Box::pin(work(self)));
        if heavy {
            host.spawn_heavy(task)
        } else {
            host.spawn(task)
        }
        .detach();
        handle
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        let stopped = self.stopper.lock().stop(value);
        let outcome = match timeout {
            Some(span) => self
                .host
                .timeout(span, stopped)
                .await
                .ok_or(Error::Timeout)?,
            None => stopped.await,
        };
        outcome.map_err(|_| Error::Closed)
    }

    fn stopped(&self) -> Signal {
        self.stopper.lock().stopped()
    }
}

impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        _: N,
        _: H,
        metric: M,
    ) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl Clock for Context {
    /// The library wants this type, but only measures intervals with it.
    fn current(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + self.host.now().since(Instant::LONG_AGO)
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.host.sleep(span)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.host
            .sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}

impl TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.random().try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.random().try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.random().try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for Context {}
