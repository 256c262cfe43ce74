//! Making sure that all which came before a close has been let in, before the worker says its last word.
//!
//! The door reads its own links in one pass. Any other link is with its task, which may be far behind. So
//! each of those has a [`Progress`], and a *sweep* ends once a pass has found them all beyond its moment.

use bulkhead_host::Latest;
use bulkhead_primitives::Instant;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{Notify, oneshot};

#[derive(Default)]
pub struct Sweeps {
    state: Mutex<State>,
    /// The moment of the latest.
    latest: Latest<Instant>,
    /// Rings when a sweep [wants a pass](Self::want_pass).
    pub bell: Notify,
}

#[derive(Default)]
struct State {
    /// How many links have got so far.
    progress: BTreeMap<Instant, usize>,
    /// Those that have had no pass yet.
    new: Vec<Sweep>,
    waiting: Vec<Sweep>,
}

pub struct Sweep {
    moment: Instant,
    done: oneshot::Sender<()>,
}

/// A link that the door does not have. All its sheets that came before some moment have been let in.
pub struct Progress {
    sweeps: Arc<Sweeps>,
    served_until: Instant,
}

impl State {
    fn is_ripe(&self, sweep: &Sweep) -> bool {
        self.progress.range(..sweep.moment).next().is_none()
    }

    fn want_pass(&self) -> bool {
        !self.new.is_empty() || self.waiting.iter().any(|it| self.is_ripe(it))
    }
}

impl Sweeps {
    pub fn begin(&self, moment: Instant) -> oneshot::Receiver<()> {
        let (done, swept) = oneshot::channel();
        self.state.lock().new.push(Sweep { moment, done });
        self.latest.update(|it| *it = moment.max(*it));
        self.bell.notify_one();
        swept
    }

    pub fn want_pass(&self) -> bool {
        self.state.lock().want_pass()
    }

    /// Says whether any sweep is under way.
    pub fn begin_pass(&self) -> bool {
        let State { new, waiting, .. } = &mut *self.state.lock();
        waiting.append(new);
        !waiting.is_empty()
    }

    /// Those that are over once the door has handed over what it has.
    pub fn end_pass(&self) -> Vec<Sweep> {
        let mut state = self.state.lock();
        let waiting = std::mem::take(&mut state.waiting);
        let (ripe, others) = waiting.into_iter().partition(|it| state.is_ripe(it));
        state.waiting = others;
        ripe
    }

    pub fn follow(self: &Arc<Self>, served_until: Instant) -> Progress {
        *self.state.lock().progress.entry(served_until).or_default() += 1;
        Progress {
            sweeps: self.clone(),
            served_until,
        }
    }
}

impl Sweep {
    pub fn finish(self) {
        self.done.send(()).ok();
    }
}

impl Progress {
    pub fn advance(&mut self, moment: Instant) {
        if moment > self.served_until {
            *self = self.sweeps.follow(moment);
        }
    }

    /// Whether a sweep waits for the link.
    pub fn is_awaited(&self) -> bool {
        self.sweeps.latest.read(|it| self.served_until < *it)
    }

    pub async fn awaited(&self) {
        self.sweeps.latest.until(|it| self.served_until < *it).await;
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        let mut state = self.sweeps.state.lock();
        match state.progress.get_mut(&self.served_until) {
            Some(links @ 2..) => *links -= 1,
            _ => drop(state.progress.remove(&self.served_until)),
        }
        if state.want_pass() {
            self.sweeps.bell.notify_one();
        }
    }
}
