//! Where loads meet what the party posts and bids by hand.

use super::{Loads, adding::refuse_rows, life::Timing};
use crate::{
    bidder::Bidder,
    orders::Rows,
    postings::{Posting, sending::ReadPosting},
    problem::{Complaint, Problem},
};

impl Loads {
    /// A posting by hand could run beside a load's own auction, and both could be awarded.
    pub(in crate::postings) async fn check_none_in(
        &self,
        rows: &[ReadPosting],
    ) -> Result<(), Problem> {
        let store = self.lock().await;
        refuse_rows(rows, |row| {
            let state = store.contents.entries.get(&row.reference)?.load.life.state;
            Some(if state.is_live() {
                "is a load, which only the agent posts; cancel the load, or use another reference"
                    .into()
            } else {
                format!("is a load that has ended as `{state}`; use another reference")
            })
        })
    }
}

impl Bidder {
    /// A load runs again with its own inputs, so a change to those of one auction would not last.
    pub(crate) async fn check_no_terms_of_loads(
        &self,
        round: u64,
        input: u8,
        rows: &Rows,
    ) -> Result<(), Problem> {
        let name = &self.interface().inputs[usize::from(input)].name;
        let market = self.market();
        // It waits for this round's result, and so misses the next.
        let timing_of = self.timing_of(round.saturating_add(2));
        let would_undo = |entry: &super::Entry| {
            let life = entry.load.life;
            let is_last = timing_of(&entry.load.span) == Timing::Late;
            let runs_again = life.state.is_live() && !life.cancel_requested && !is_last;
            runs_again && entry.market == market && entry.inputs.contains_key(name)
        };
        if !self
            .loads
            .lock()
            .await
            .contents
            .entries
            .values()
            .any(would_undo)
        {
            return Ok(());
        }
        // If this misses an auction in an outage, its load is held once the round is over.
        let source = self.source_for_open_rounds();
        let own = self.own_auctions(round, source).await?;
        let store = self.loads.lock().await;
        let mut complaints = Vec::new();
        for (row, bid) in rows {
            if let Ok(bid) = bid
                && bid.slot == 0
                && let Some(reference) = own.get(&bid.auction).map(|it| it.reference)
                && store
                    .contents
                    .entries
                    .get(&reference)
                    .is_some_and(would_undo)
            {
                let error = format!(
                    "this auction is load {reference}, which would run again with its old `{name}`; \
                     cancel the load first, and post it under another reference if this auction does not award it"
                );
                complaints.push(Complaint { row: *row, error });
            }
        }
        if complaints.is_empty() {
            return Ok(());
        }
        Err(Problem::in_rows("bid", complaints))
    }

    pub(in crate::postings) async fn note_loads_among(&self, postings: &mut [Posting]) {
        let market = self.market();
        let store = self.loads.lock().await;
        for posting in postings {
            let entry = store.contents.entries.get(&posting.reference);
            posting.load = entry
                .filter(|it| it.market == market)
                .map(|it| it.load.life.state);
        }
    }
}
