//! Reading one bidder's requests, by its link's task or by the door.

use crate::{
    account::Account,
    door::{Requests, arrival},
    worker::Worker,
};
use bulkhead_host::Sender;
use bytes::Bytes;
use futures::FutureExt;
use std::{sync::Arc, task::Poll, time::Duration};

/// A bidder that has been silent for longer is not waiting to ask its next question.
const CONVERSATION_PAUSE_MAX: Duration = Duration::from_secs(1);
/// A sweep waits for so many of one link's frames at most, or a flood could put off the seals.
const SWEPT_FRAMES_MAX: usize = 4096;

/// What a link's task keeps from one request to the next.
pub struct Reading<'a> {
    worker: &'a Worker,
    sender: &'a Sender,
    account: &'a Arc<Account>,
    swept_frames: usize,
}

impl<'a> Reading<'a> {
    pub fn new(worker: &'a Worker, sender: &'a Sender, account: &'a Arc<Account>) -> Self {
        Self {
            worker,
            sender,
            account,
            swept_frames: 0,
        }
    }

    /// The last request must have been served. If the next `can_wait`, the door looks out for it.
    pub async fn next(
        &mut self,
        mut requests: Requests,
        mut can_wait: bool,
    ) -> Option<(Requests, Bytes)> {
        let host = &self.worker.host;
        let mut is_silent = false;
        loop {
            if let Poll::Ready(frame) = self.take_waiting(&mut requests) {
                // A party's next request may always be there already, so it goes behind the other parties'
                // tasks. To yield after every request would wake a second thread each time, for nothing.
                host.yield_now().await;
                return Some((requests, frame?));
            }
            if std::mem::take(&mut can_wait) && requests.receiver.can_wait() {
                let lending = self.worker.door.lend(requests, self.sender, self.account);
                match lending.await? {
                    (back, Some(frame)) => return Some((back, frame)),
                    (back, None) => requests = back,
                }
                continue;
            }
            tokio::select! {
                biased;
                frame = requests.receiver.recv() => return Some((requests, frame?)),
                () = requests.progress.awaited() => {}
                () = host.sleep(CONVERSATION_PAUSE_MAX), if !is_silent => {
                    is_silent = true;
                    can_wait = self.is_at_home();
                }
            }
        }
    }

    /// A frame that has come already. For a sweep, this also notes how far the link has got.
    fn take_waiting(&mut self, requests: &mut Requests) -> Poll<Option<Bytes>> {
        let Requests { receiver, progress } = requests;
        if !progress.is_awaited() {
            self.swept_frames = 0;
            let frame = receiver.recv().now_or_never();
            return frame.map_or(Poll::Pending, Poll::Ready);
        }
        self.swept_frames += 1;
        let before = self.worker.host.now();
        let frame = receiver.try_recv();
        if frame.is_ready() && self.swept_frames <= SWEPT_FRAMES_MAX {
            progress.advance(arrival(&self.worker.host, receiver.least_age()));
        } else {
            progress.advance(before);
        }
        frame
    }

    /// Elsewhere the door's beat does not follow the close of the party's window. An auditor that is no party has no home,
    /// since the door serves what only parties may ask.
    fn is_at_home(&self) -> bool {
        let Account {
            deployment: id,
            party,
            ..
        } = **self.account;
        let view = self.worker.view();
        let deployment = view.deployment(id);
        let home = deployment.intake_shard(party, deployment.first_open());
        deployment.admission(party).is_some() && self.worker.server(id, home.index).is_some()
    }
}
