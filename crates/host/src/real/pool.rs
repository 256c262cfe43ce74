//! The threads of heavy tasks: one queue, first come first served.
//!
//! Tokio would not do here. It keeps a newly woken task on the waker's own thread, where it waits out
//! that thread's long computation while other threads sleep.

use async_task::Runnable;
use parking_lot::{Condvar, Mutex};
use std::{collections::VecDeque, io, sync::Arc, thread};
use tokio::runtime::Handle;

pub struct HeavyPool {
    /// `None` once the pool has stopped.
    queue: Mutex<Option<VecDeque<Runnable>>>,
    changed: Condvar,
    threads: usize,
}

impl HeavyPool {
    pub fn start(threads: usize, light: &Handle) -> io::Result<Arc<Self>> {
        let pool =
            Arc::new(Self { queue: Mutex::new(Some(VecDeque::new())), changed: Condvar::new(), threads });
        for _ in 0..threads {
            let (pool, light) = (pool.clone(), light.clone());
            thread::Builder::new().name("heavy".into()).spawn(move || {
                let _inside = light.enter();
                while let Some(task) = pool.next() {
                    task.run();
                }
            })?;
        }
        Ok(pool)
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let pool = self.clone();
        let (runnable, task) = async_task::spawn(task, move |runnable| pool.push(runnable));
        task.detach();
        runnable.schedule();
    }

    pub fn stop(&self) {
        let abandoned = self.queue.lock().take();
        self.changed.notify_all();
        drop(abandoned);
    }

    fn push(&self, task: Runnable) {
        match &mut *self.queue.lock() {
            Some(queue) => queue.push_back(task),
            // Dropping it here would run its destructors under whatever lock its waker holds.
            None => std::mem::forget(task),
        }
        self.changed.notify_one();
    }

    fn next(&self) -> Option<Runnable> {
        let mut queue = self.queue.lock();
        loop {
            if let Some(task) = queue.as_mut()?.pop_front() {
                return Some(task);
            }
            self.changed.wait(&mut queue);
        }
    }
}
