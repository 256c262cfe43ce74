//! A runtime like any other, except that its time passes only when it is told to.

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand_core::{TryCryptoRng, TryRng};
use std::{
    fmt::Display,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};
use tokio::sync::Notify;

/// Not a `watch` channel, which wakes its readers in a random order and would spoil a simulation's
/// replay.
#[derive(Default)]
pub(super) struct ManualTime {
    micros: AtomicU64,
    turned: Notify,
}

impl ManualTime {
    pub fn advance(&self, span: Duration) {
        self.micros
            .fetch_add(span.as_micros() as u64, Ordering::SeqCst);
        self.turned.notify_waiters();
    }

    fn now(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_micros(self.micros.load(Ordering::SeqCst))
    }
}

pub(super) struct Paced<E> {
    pub inner: E,
    pub time: Arc<ManualTime>,
}

impl<E> Paced<E> {
    fn map(self, change: impl FnOnce(E) -> E) -> Self {
        Self {
            inner: change(self.inner),
            time: self.time,
        }
    }
}

impl<E: Send + Sync + 'static> Clock for Paced<E> {
    fn current(&self) -> SystemTime {
        self.time.now()
    }

    fn sleep(&self, span: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.sleep_until(self.current() + span)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E> {
        let time = self.time.clone();
        async move {
            loop {
                let turned = time.turned.notified();
                if time.now() >= deadline {
                    return;
                }
                turned.await;
            }
        }
    }
}

impl<E> governor::clock::Clock for Paced<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.time.now()
    }
}

impl<E> governor::clock::ReasonablyRealtime for Paced<E> {}

impl<E: Supervisor> Supervisor for Paced<E> {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            inner: self.inner.child(label),
            time: self.time.clone(),
        }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        self.map(|inner| inner.with_attribute(key, value))
    }
}

impl<E: Spawner> Spawner for Paced<E> {
    fn shared(self, blocking: bool) -> Self {
        self.map(|inner| inner.shared(blocking))
    }

    fn dedicated(self) -> Self {
        self.map(E::dedicated)
    }

    fn spawn<F, Fut, T>(self, work: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        self.inner.spawn(|inner| {
            work(Self {
                inner,
                time: self.time,
            })
        })
    }

    fn stop(
        self,
        value: i32,
        timeout: Option<Duration>,
    ) -> impl Future<Output = Result<(), Error>> + Send {
        self.inner.stop(value, timeout)
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl<E: Metrics> Metrics for Paced<E> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl<E: Storage> Storage for Paced<E> {
    type Blob = E::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(E::Blob, u64, BlobVersion), Error> {
        self.inner.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

impl<E: TryRng> TryRng for Paced<E> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), E::Error> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl<E: TryCryptoRng> TryCryptoRng for Paced<E> {}
