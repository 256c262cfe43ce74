//! Bidders' handshakes, which come last.
//!
//! After a restart, all of a gateway's bidders call at once, and each costs as much as ten sheets. So their
//! handshakes have threads of their own, at a lower priority, and operators' links never wait for them.
//!
//! The queue for those threads is short. A caller that finds it full is turned away before any arithmetic
//! on the curve, and backs off. A long queue would be full of callers that have given up and dialled again.

use std::{io, sync::Arc};
use tokio::{
    runtime::{self, Handle, Runtime},
    sync::Semaphore,
    task::JoinSet,
};

/// One thread gets through so many before a bidder that is in a hurry dials again.
const WAITING_MAX: usize = 1024;

#[derive(Clone)]
pub struct HandshakeQueue {
    threads: Handle,
    places: Arc<Semaphore>,
}

impl HandshakeQueue {
    /// It works for as long as the runtime is kept.
    pub fn start(threads: usize) -> io::Result<(Self, Runtime)> {
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("handshakes")
            .on_thread_start(lower_priority)
            .enable_time()
            .build()?;
        let queue = Self {
            threads: runtime.handle().clone(),
            places: Arc::new(Semaphore::new(WAITING_MAX)),
        };
        Ok((queue, runtime))
    }

    /// A handshake gives up its place as it begins, so a caller that stalls keeps nobody waiting.
    pub async fn run<T: Send + 'static>(
        &self,
        handshake: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let Ok(place) = self.places.clone().try_acquire_owned() else {
            return Err(io::Error::other("too many bidders call at once"));
        };
        // Unlike a bare task, this ends when it is dropped.
        let mut task = JoinSet::new();
        let in_turn = async move {
            drop(place);
            handshake.await
        };
        task.spawn_on(in_turn, &self.threads);
        task.join_next().await.ok_or(io::ErrorKind::Interrupted)??
    }
}

/// Not to the lowest, or a busy machine would let no bidder in. Only on Linux has a thread its own.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    rustix::process::nice(3).ok();
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, executor::block_on};
    use std::sync::Barrier;

    #[test]
    fn a_full_queue_turns_callers_away_and_serves_all_that_it_has_taken() {
        let (queue, _threads) = HandshakeQueue::start(1).unwrap();
        let barrier = Arc::new(Barrier::new(2));
        let other_side = barrier.clone();
        let mut slow = Box::pin(queue.run(async move {
            other_side.wait();
            other_side.wait();
            std::future::pending::<io::Result<()>>().await
        }));
        assert!((&mut slow).now_or_never().is_none());
        barrier.wait();

        let call = || Box::pin(queue.run(async { Ok(()) }));
        let mut waiting = Vec::from_iter((0..WAITING_MAX).map(|_| call()));
        assert!(waiting.iter_mut().all(|it| it.now_or_never().is_none()));
        assert!(call().now_or_never().unwrap().is_err());
        barrier.wait();
        assert!(waiting.into_iter().all(|it| block_on(it).is_ok()));
        assert_eq!(queue.places.available_permits(), WAITING_MAX);
    }
}
