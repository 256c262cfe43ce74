//! Keeping results from the parties until a disaster could no longer lose them: rule H9.
//!
//! Any three operators can compute an agreed window and its voucher again, if all seven have its seeds. So
//! results do not usually wait for a disk. While some operator may lack those seeds, they wait until a quorum
//! has stored the voucher, whose signers have stored the record.
//!
//! Peers are refused nothing, since they need the record to store it.

use crate::{RecordMessage, Records, askers::Subscriber, watch::Watch, watchers::Watchers};
use bulkhead_host::Latest;
use bulkhead_primitives::{OperatorId, SeedEpoch, Window};
use bulkhead_protocol::{timing, view::FeedState};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub struct Withholding(Latest<State>);

struct State {
    /// No window before this one is withheld. They go in order, since a refounding cuts all that follow one
    /// which it cannot finish.
    next: Window,
    /// Who has stored the voucher of `next`.
    keepers: BTreeSet<OperatorId>,
    /// Who has missed an epoch's ceremony, and has computed under its seeds since.
    latecomers: BTreeSet<(SeedEpoch, OperatorId)>,
    watchers: BTreeMap<Window, Watchers>,
}

impl Withholding {
    /// A quorum has stored the records of the windows that the ledger has forgotten.
    pub fn new(first_to_remember: Window) -> Self {
        Self(Latest::new(State {
            next: first_to_remember,
            keepers: BTreeSet::new(),
            latecomers: BTreeSet::new(),
            watchers: BTreeMap::new(),
        }))
    }
}

impl State {
    fn withholds(&self, view: &FeedState, window: Window) -> bool {
        if window < self.next {
            return false;
        }
        let deployment = view.deployment(self.next.deployment);
        // Its seeds are not known yet.
        if window.round >= deployment.first_future_round() {
            return true;
        }
        // A round's state is under the seeds of the round before.
        let has_state = deployment.inherits_state(self.next.round);
        let first_round = self.next.round.saturating_sub(has_state.into());
        (first_round..=window.round).any(|it| self.may_lose(view, deployment.epoch_of(it)))
    }

    fn may_lose(&self, view: &FeedState, epoch: SeedEpoch) -> bool {
        let may_lack = |operator| {
            view.ledger.has_missed_seeds(epoch, operator)
                && !self.latecomers.contains(&(epoch, operator))
        };
        // No further voucher can be made under erased seeds, so to wait for one would be in vain.
        !view.erased.contains(epoch) && view.ledger.roster().committee().operators().any(may_lack)
    }
}

impl Records {
    pub fn is_withheld(&self, window: Window) -> bool {
        let view = self.view();
        self.withholding.0.read(|it| it.withholds(&view, window))
    }

    /// Waits until an agreed window is not withheld.
    pub async fn until_released(&self, window: Window) {
        self.withholding.0.until(|it| it.next > window).await;
    }

    /// Takes some of a gateway's watches.
    pub fn subscribe(&self, window: Window, subscriber: &Subscriber, watches: Vec<Watch>) {
        let view = self.view();
        let is_withheld = self.withholding.0.update(|state| {
            let is_withheld = state.withholds(&view, window);
            if is_withheld {
                let watchers = state.watchers.entry(window).or_default();
                watchers.add(subscriber, &watches);
            }
            is_withheld
        });
        if !is_withheld {
            self.archive.subscribe(window, subscriber, watches);
        }
    }

    /// The operator's control node has synced the window's seeds, or its worker would not have had them.
    pub fn note_computed(&self, operator: OperatorId, window: Window) {
        let view = self.view();
        let deployment = view.deployment(self.deployment);
        let epoch = deployment.epoch_of(window.round);
        if window.round < deployment.first_future_round()
            && view.ledger.has_missed_seeds(epoch, operator)
        {
            let state = &self.withholding.0;
            state.update(|it| it.latecomers.insert((epoch, operator)));
        }
    }

    pub fn note_keeper(&self, operator: OperatorId, window: Window) {
        self.withholding.0.update(|state| {
            if window == state.next {
                state.keepers.insert(operator);
            }
        });
    }

    pub fn keeps_voucher(&self, window: Window) -> bool {
        self.vouchers.has(window) || window < self.archive.horizon()
    }

    fn may_release(&self, view: &FeedState, state: &State) -> bool {
        !state.withholds(view, state.next)
            || !self.is_in(view, state.next)
            || state.keepers.len() >= self.roster.committee().quorum()
    }

    /// Never ends.
    async fn ask_for_keepers(&self, window: Window) {
        tracing::info!(path = "results-withheld", shard = %self.shard(window), "an operator may lack the seeds, so results wait until a quorum has stored them");
        loop {
            if self.keeps_voucher(window) {
                self.note_keeper(self.me, window);
            }
            self.server
                .broadcast(RecordMessage::WhoKeepsVoucher(window));
            self.host.sleep(timing::RETRY).await;
        }
    }

    async fn until_releasable(&self) {
        let mut view = self.view();
        loop {
            view = tokio::select! {
                biased;
                () = self.withholding.0.until(|it| self.may_release(&view, it)) => return,
                later = self.view.after(&view) => later,
            };
        }
    }
}

/// Releases window after window.
pub async fn release(records: Arc<Records>) {
    let state = &records.withholding.0;
    loop {
        let window = state.read(|it| it.next);
        let is_agreed =
            |view: &Arc<FeedState>| window < view.deployment(window.deployment).first_open();
        records.view.until(is_agreed).await;
        tokio::select! {
            biased;
            () = records.until_releasable() => {}
            () = records.archive.lost(window) => {}
            () = records.ask_for_keepers(window) => {}
        }
        let watchers = state.update(|state| {
            state.next = records.after(window);
            state.keepers.clear();
            state.watchers.remove(&window).unwrap_or_default()
        });
        records.archive.subscribe_all(window, watchers);
    }
}
