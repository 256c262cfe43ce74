//! A load that expires without ever running is in no listing, so the party's other folders would post its
//! reference unasked. It is therefore withdrawn before it is called expired.

use super::{Entry, life::LoadState, reading::OwnListing, signing::Row};
use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    postings::first_round_from,
    problem::Problem,
};
use anyhow::Result;

impl Bidder {
    /// For the loads that this listing is about to end. They end whether or not this succeeds.
    pub(super) async fn leave_traces(&self, listing: &OwnListing, last_round: Option<u64>) {
        let market = self.market();
        let store = self.loads.lock().await;
        let is_unrun = |it: &&Entry| it.added_in.is_none() && listing.expires_unrun(it, last_round);
        let entries = store.contents.of_market(&market);
        let (unrun, others): (Vec<_>, Vec<_>) = entries.partition(is_unrun);
        let references = Vec::from_iter(unrun.iter().map(|it| it.load.reference));
        let lives = others.iter().map(|it| it.load.life);
        let live = lives.filter(|it| it.state.is_live());
        let due = live.filter(|it| it.state == LoadState::Waiting || it.cancel_requested);
        let kept_rows = due.count() as u64;
        drop(store);
        if references.is_empty() {
            return;
        }
        let signing = Box::pin(self.sign_traces(references, kept_rows));
        if let Some(Err(error)) = self.host.timeout(TIMEOUT, signing).await {
            tracing::info!("loads that expired without running are not withdrawn: {error:#}");
        }
    }

    /// It leaves so many rows of the quota to the loads that can still find a carrier.
    async fn sign_traces(&self, mut references: Vec<u64>, kept_rows: u64) -> Result<()> {
        let round = first_round_from(self.client.calendar().await.open);
        let window = self.open_posting_window(round).await;
        let window = window.map_err(Problem::into_error)?;
        self.catch_up(window.round).await?;
        let (signed, _) = self.signed_postings(window.round).await?;
        references.retain(|it| !signed.contains_key(it));
        // Another folder may have left its trace long ago, and the owner may have used the reference again since.
        let uses = self
            .uses_of(
                round,
                &references.iter().copied().collect(),
                ListSource::Operators,
            )
            .await;
        let uses = uses.map_err(Problem::into_error)?;
        references.retain(|it| uses.of(*it).is_empty());
        let room = self.client.posting_room(window).await?.postings;
        let spare = room.saturating_sub(kept_rows).min(references.len() as u64);
        references.truncate(spare as usize);
        self.sign_rows(window, Row::Trace, references).await
    }
}
