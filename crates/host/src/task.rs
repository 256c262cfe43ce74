//! Tasks that end with their owner.

use crate::{Host, backend::Pool};
use futures::{
    FutureExt,
    channel::oneshot,
    future::{AbortHandle, Abortable},
};
use std::{
    pin::Pin,
    task::{Context, Poll},
};

/// A running task. Awaiting it gives its value, and dropping it stops it at its next await.
///
/// A panic in any task brings down the whole process, unless it was started within
/// [`Host::contain`].
#[must_use = "a task stops when it is dropped"]
pub struct Task<T = ()> {
    value: oneshot::Receiver<T>,
    stop: AbortHandle,
    detached: bool,
}

impl<T: Send + 'static> Task<T> {
    pub(crate) fn start(
        host: &Host,
        pool: Pool,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Self {
        let (finish, value) = oneshot::channel();
        let (stop, registration) = AbortHandle::new_pair();
        let finished = stop.clone();
        let task = Abortable::new(work, registration).map(move |outcome| {
            finished.abort();
            if let Ok(value) = outcome {
                finish.send(value).ok();
            }
        });
        let task = match &host.containment {
            Some(containment) => containment.guard(task.boxed()),
            None => task.boxed(),
        };
        host.backends().scheduler.spawn(pool, task);
        Self {
            value,
            stop,
            detached: false,
        }
    }
}

impl<T> Task<T> {
    /// Lets the task run on until it ends by itself, or the process does.
    pub fn detach(mut self) {
        self.detached = true;
    }

    pub fn is_finished(&self) -> bool {
        self.stop.is_aborted()
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<T> {
        match self.value.poll_unpin(context) {
            Poll::Ready(Ok(value)) => Poll::Ready(value),
            // A task vanishes without a value only by a panic, which ends its process or its
            // containment.
            Poll::Ready(Err(oneshot::Canceled)) | Poll::Pending => Poll::Pending,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if !self.detached {
            self.stop.abort();
        }
    }
}

/// Any number of tasks with one owner. Those that have finished are forgotten.
#[derive(Default)]
pub struct Tasks(Vec<Task>);

impl Tasks {
    pub fn keep(&mut self, task: Task) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|task| !task.is_finished());
            self.0.reserve(self.0.len());
        }
        self.0.push(task);
    }
}
