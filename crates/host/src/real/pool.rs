//! The threads of heavy tasks: one queue, first come first served.
//!
//! Tokio would not do here. It keeps a newly woken task on the waker's own thread, where it waits
//! out that thread's long computation while other threads sleep.
//!
//! The thread that went to sleep last is woken first. Each thread has a heap and caches of its own,
//! so work that needs four threads should keep finding the same four, however many there are.

use async_task::{Runnable, ScheduleInfo, WithInfo};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    io,
    sync::{Arc, OnceLock},
    thread::{self, Thread},
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// Longer than the waits within one computation.
const IDLE_AFTER: Duration = Duration::from_millis(200);

pub struct HeavyPool {
    /// `None` once the pool has stopped.
    queue: Mutex<Option<Queue>>,
    threads: usize,
    pub on_idle: OnceLock<fn()>,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Runnable>,
    sleepers: Vec<Thread>,
}

impl HeavyPool {
    pub fn start(threads: usize, light: &Handle) -> io::Result<Arc<Self>> {
        let pool = Arc::new(Self {
            queue: Mutex::new(Some(Queue::default())),
            threads,
            on_idle: OnceLock::new(),
        });
        for _ in 0..threads {
            let pool = pool.clone();
            let light = light.clone();
            thread::Builder::new().name("heavy".into()).spawn(move || {
                if let Ok(nice) = std::env::var("TRIAL").unwrap_or_default().parse() && std::env::args().any(|it| it == "worker") {
                    rustix::process::nice(nice).ok();
                }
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
        let schedule = WithInfo(move |runnable, info| pool.push(runnable, info));
        let (runnable, task) = async_task::spawn(task, schedule);
        task.detach();
        runnable.schedule();
    }

    pub fn stop(&self) {
        let abandoned = self.queue.lock().take();
        for queue in abandoned.iter() {
            for sleeper in &queue.sleepers {
                sleeper.unpark();
            }
        }
    }

    fn push(&self, task: Runnable, info: ScheduleInfo) {
        let sleeper = match &mut *self.queue.lock() {
            Some(queue) => {
                queue.tasks.push_back(task);
                // Then the caller is the thread that has just run it, which looks for work next.
                if info.woken_while_running {
                    return;
                }
                queue.sleepers.pop()
            }
            // Dropping it here would run its destructors under whatever lock its waker holds.
            None => return std::mem::forget(task),
        };
        sleeper.inspect(Thread::unpark);
    }

    fn is_asleep(&self, thread: &Thread) -> bool {
        self.queue
            .lock()
            .iter()
            .flat_map(|queue| &queue.sleepers)
            .any(|sleeper| sleeper.id() == thread.id())
    }

    fn next(&self) -> Option<Runnable> {
        let me = thread::current();
        loop {
            let mut guard = self.queue.lock();
            let queue = guard.as_mut()?;
            // A thread can wake without having been woken.
            queue.sleepers.retain(|sleeper| sleeper.id() != me.id());
            if let Some(task) = queue.tasks.pop_front() {
                return Some(task);
            }
            queue.sleepers.push(me.clone());
            drop(guard);
            let idle_at = Instant::now() + IDLE_AFTER;
            thread::park_timeout(IDLE_AFTER);
            if Instant::now() >= idle_at && self.is_asleep(&me) {
                self.on_idle.get().inspect(|tidy| tidy());
                if self.is_asleep(&me) {
                    thread::park();
                }
            }
        }
    }
}
