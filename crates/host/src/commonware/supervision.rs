//! The tree of tasks, and handles that can abort them.

use commonware_runtime::{Error, Handle};
use futures::{
    FutureExt,
    channel::oneshot,
    future::{AbortHandle, Abortable, BoxFuture},
};
use parking_lot::Mutex;
use std::{
    sync::{Arc, Weak},
    task::{Context, Wake, Waker},
};

#[derive(Default)]
pub struct Branch {
    /// Keeps the way from the root to this branch open.
    _parent: Option<Arc<Branch>>,
    growth: Mutex<Growth>,
}

#[derive(Default)]
struct Growth {
    cut: bool,
    task: Option<AbortHandle>,
    forks: Vec<Weak<Branch>>,
}

impl Branch {
    pub fn fork(self: &Arc<Self>) -> Arc<Self> {
        let mut growth = self.growth.lock();
        let fork = Arc::new(Self {
            _parent: Some(self.clone()),
            growth: Mutex::new(Growth {
                cut: growth.cut,
                ..Growth::default()
            }),
        });
        if growth.forks.len() == growth.forks.capacity() {
            growth.forks.retain(|fork| fork.strong_count() > 0);
        }
        growth.forks.push(Arc::downgrade(&fork));
        fork
    }

    fn cut(&self) {
        let growth = std::mem::replace(
            &mut *self.growth.lock(),
            Growth {
                cut: true,
                ..Growth::default()
            },
        );
        if let Some(task) = &growth.task {
            task.abort();
        }
        for fork in growth.forks.iter().filter_map(Weak::upgrade) {
            fork.cut();
        }
    }

    /// Ties `work` to this branch. Gives the task to run and the handle on it.
    pub fn supervise<T: Send + 'static>(
        self: Arc<Self>,
        work: BoxFuture<'static, T>,
    ) -> (impl Future<Output = ()> + Send + 'static, Handle<T>) {
        let (abort, registration) = AbortHandle::new_pair();
        match &mut *self.growth.lock() {
            Growth { cut: true, .. } => abort.abort(),
            growth => growth.task = Some(abort),
        }
        let (finish, value) = oneshot::channel();
        let guard = CutOnDrop(self.clone());
        let task = async move {
            let _guard = guard;
            if let Ok(value) = Abortable::new(work, registration).await {
                finish.send(value).ok();
            }
        };
        (task, self.handle(value))
    }

    /// Outside Commonware a handle can only be made from a future, and aborting such a handle does
    /// no more than wake whoever polled it last. So the first poll is ours, with a waker that cuts
    /// the branch. Once somebody else has polled, their waker is in its place, and we cut when they
    /// let go.
    fn handle<T: Send + 'static>(self: Arc<Self>, value: oneshot::Receiver<T>) -> Handle<T> {
        let waker = Waker::from(self.clone());
        let mut handle = Handle::from_future(async move {
            futures::pending!();
            let _guard = CutOnDrop(self);
            value.await.map_err(|_| Error::Closed)
        });
        let _pending = handle.poll_unpin(&mut Context::from_waker(&waker));
        handle
    }
}

impl Wake for Branch {
    fn wake(self: Arc<Self>) {
        self.cut();
    }
}

struct CutOnDrop(Arc<Branch>);

impl Drop for CutOnDrop {
    fn drop(&mut self) {
        self.0.cut();
    }
}
