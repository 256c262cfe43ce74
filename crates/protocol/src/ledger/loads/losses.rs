//! What becomes of the loads when a disaster has cost a round's records: rule G11.
//!
//! Those records have the awards that the ledger has yet to hear of, the cancellations, and all terms that
//! rest. No load may run on without them.

use crate::ledger::Deployment;
use bulkhead_primitives::Window;
use std::sync::Arc;

impl Deployment {
    /// Whether the first window of this round needs terms from the records of the round before.
    pub fn inherits_terms(&self, round: u64) -> bool {
        self.loads_of(round).is_some_and(|it| it.resting > 0)
    }

    /// Whether an open round can do without those terms, by counting no bid in their loads' runs. With groups,
    /// such a bid can bear on other auctions.
    pub fn can_void_runs(&self, round: u64) -> bool {
        let first = Window {
            round,
            ..Window::first(self.id)
        };
        self.first_open() <= first && self.program_of(round).form.group_key.is_none()
    }

    /// For an agreed round. The rounds must come in order.
    pub(in crate::ledger) fn lose_loads_in(&mut self, round: u64) {
        if self.window_to_report().is_some_and(|it| it.round == round) {
            self.loads.reports = Arc::default();
            self.list_without_report();
        } else if self.inherits_terms(round + 1) && self.can_void_runs(round + 1) {
            self.void_older_runs(round + 1);
        }
    }

    /// The round's numbers are given out and may have bids, so the runs stay listed.
    fn void_older_runs(&mut self, round: u64) {
        let loads = self.loads.live.values().flatten().map(|live| &live.load);
        let older = loads.filter(|load| load.posted_in.round + 1 < round);
        let last_older = older.map(|load| load.id).max();
        let Some(listed) = self.loads.rounds.get_mut(&round).map(Arc::make_mut) else {
            return;
        };
        listed.resting = 0;
        listed.terms_lost_through = last_older;
        let void = listed.void_runs().len();
        for run in &mut listed.runs[..void] {
            run.is_last = true;
        }
    }
}
