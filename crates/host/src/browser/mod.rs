//! A host in a web page.

use std::task::{Context, Poll};

/// A page's sockets wake their readers themselves, so there is nothing to watch.
#[derive(Default)]
pub struct Poller(());

impl Poller {
    pub(crate) fn collect(&self) {}

    pub(crate) fn poll_news(&self, _: &mut Context) -> Poll<()> {
        Poll::Pending
    }
}
