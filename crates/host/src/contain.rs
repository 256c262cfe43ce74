//! Keeping a panic from ending the process.

use crate::Host;
use futures::{FutureExt, StreamExt, channel::mpsc, future::BoxFuture};
use std::{any::Any, panic::AssertUnwindSafe};

/// A panic's message is cut off after so many characters.
const MESSAGE_CHARS_MAX: usize = 300;

/// What a panic said. The standard error stream has all of it, and its index in the source.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Panic(String);

impl Panic {
    fn of(payload: &(dyn Any + Send)) -> Self {
        let message = match payload.downcast_ref::<String>() {
            Some(message) => message,
            None => payload
                .downcast_ref::<&str>()
                .copied()
                .unwrap_or("it gave no message"),
        };
        Self(message.chars().take(MESSAGE_CHARS_MAX).collect())
    }
}

#[derive(Clone)]
pub(crate) struct Containment(mpsc::UnboundedSender<Panic>);

impl Containment {
    pub fn guard(&self, task: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let panics = self.0.clone();
        Box::pin(async move {
            if let Err(payload) = AssertUnwindSafe(task).catch_unwind().await {
                panics.unbounded_send(Panic::of(&*payload)).ok();
            }
        })
    }
}

impl Host {
    /// Runs `work` until it ends, or until it or any task that is started on the host that it is
    /// given panics.
    ///
    /// After a panic, whatever `work` was changing may be half changed, so the caller must throw
    /// that away. A stack overflow or a failed allocation is no panic, and still ends the process.
    pub async fn contain<F: Future>(
        &self,
        work: impl FnOnce(Self) -> F,
    ) -> Result<F::Output, Panic> {
        let (sender, mut panics) = mpsc::unbounded();
        let host = Self {
            shared: self.shared.clone(),
            containment: Some(Containment(sender)),
        };
        let guarded = AssertUnwindSafe(async move { work(host).await }).catch_unwind();
        tokio::select! {
            biased;
            Some(panic) = panics.next() => Err(panic),
            outcome = guarded => outcome.map_err(|payload| Panic::of(&*payload)),
        }
    }
}
