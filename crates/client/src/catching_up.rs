//! Asking for the sheets of the party's other processes, earlier ones included.

use crate::{
    Client, Error,
    bidding::{Basis, Call, Patience},
    own_sheets::has_opened,
};
use bulkhead_primitives::{Shard, Window};
use futures::future::join_all;
use std::collections::BTreeSet;

impl Client {
    /// Takes back the party's sheets of every stage, unless we are known to have them.
    pub(crate) async fn recover_round(&self, round: u64, patience: Patience) {
        let recover = |shard: Shard| self.0.driver.call(Call::Recover(shard.window, patience));
        join_all(self.shards_of_round(round).map(recover)).await;
    }

    /// Reserves versions in the window, and then takes back the party's sheets there. So what is planned after this call
    /// knows of all that it can outrank. It asks no operator if it has done both before, and knows of no later range.
    pub async fn basis(&self, window: Window) -> Result<Basis, Error> {
        // This waits for the round to open.
        self.listing(window.round, &[]).await;
        self.0.driver.call(Call::Range(window)).await?;
        self.0.driver.call(Call::Read(window)).await?;
        Ok(Basis {
            needs_reading: true,
            ..self.basis_at_hand(window).await?
        })
    }

    /// What this folder has now, which is all that a person can have seen. It waits for no operator.
    pub async fn basis_at_hand(&self, window: Window) -> Result<Basis, Error> {
        let seen = self.0.driver.look(move |it| it.taken_back(window)).await?;
        Ok(Basis {
            window,
            seen,
            needs_reading: false,
        })
    }

    /// A clone that answers [`Error::Stale`] rather than sign over a sheet that the basis has not seen.
    #[must_use]
    pub fn on(&self, basis: Option<Basis>) -> Self {
        Self(self.0.clone(), self.1, self.2.clone(), basis)
    }

    /// As [`Self::catch_up`], but it asks only if there is a sign of another process, and waits no longer than a bid would.
    pub async fn catch_up_briefly(&self, round: u64) {
        self.recover_round(round, Patience::Short).await;
    }

    /// Takes back what this folder lacks of a round, so that [`Self::sheets`] has the sheets of the
    /// party's earlier and other processes too. It always asks, since this process may have missed
    /// every sign of another. Once a round is published, that gives every sheet that has counted.
    pub async fn catch_up(&self, round: u64) -> Result<(), Error> {
        let calendar = self.0.subscription.until(|_| true).await;
        // A retirement is final, and comes before the round would have opened.
        if calendar.retired_before(round).is_some() {
            return Ok(());
        }
        // The register has nothing of a round that is marked as read.
        let sheets = self.sheets(round).await?;
        let known: BTreeSet<_> = sheets.iter().map(|it| it.sheet.id).collect();
        let shards = self.shards_of_round(round);
        let take_back = |shard: Shard| {
            self.0
                .driver
                .call(Call::TakeBack(shard.window, known.clone()))
        };
        let taking_back = join_all(shards.map(take_back));
        if has_opened(&calendar, round) {
            taking_back.await;
        } else {
            // Our calendar may be old. Operators show no sheets of a round that has not opened, so
            // they are asked both things.
            let open = self.intake_shard(calendar.open);
            tokio::select! {
                biased;
                _ = taking_back => {}
                () = self.0.own_sheets.until_shown_unopened(round, open) => {}
            }
        }
        self.flush().await
    }
}
