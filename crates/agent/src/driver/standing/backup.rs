//! Keeping the party's [backup](crate::model::standing::backup) of its standing bids up to date.

use crate::{
    driver::{AgentContext, Bidder, TIMEOUT},
    model::{
        standing::backup::{Contents, hashes_of},
        state::{Change, State},
    },
};
use anyhow::Result;
use bulkhead_client::account::Registry;
use bulkhead_protocol::timing;
use std::{convert::Infallible, future::pending, time::Duration};

const PAUSE_MAX: Duration = Duration::from_secs(600);

/// Why the backup is not up to date.
type Setback = String;

impl AgentContext {
    /// Ends only if the disk fails.
    pub(in crate::driver) async fn keep_backup(&self, bidder: &Bidder) -> Result<Infallible> {
        let Some(account) = &self.account else {
            return pending().await;
        };
        let is_behind = |state: &State| {
            let orders = state.market.orders(bidder.first_round);
            (orders.backed_up != Some(hashes_of(&orders.standing))).then_some(())
        };
        let mut pause = timing::HEARTBEAT;
        loop {
            self.store.until(is_behind).await;
            let registry = account.own_registry()?;
            let outcome = self.host.timeout(TIMEOUT, bidder.back_up(&registry)).await;
            drop(registry);
            // An outage hinders more than this, and is told of elsewhere.
            let setback = outcome.transpose()?;
            pause = match setback {
                Some(None) => timing::HEARTBEAT,
                _ => PAUSE_MAX.min(2 * pause),
            };
            *bidder.standing.backup_setback.lock() = setback.flatten();
            // Changes that come close together share one backup, of which the ledger takes only so many.
            self.host.sleep(pause).await;
        }
    }
}

impl Bidder {
    async fn back_up(&self, registry: &Registry) -> Result<Option<Setback>> {
        let Some(backup) = self.client.backup(registry).await else {
            return Ok(Some("the operators do not know this device".into()));
        };
        let version = self.first_round;
        let old = Contents::read(&backup.contents, version, self.client.exchange_time());
        let all = self.standing.lock().await;
        let backed_up = self.store.state().market.orders(version).backed_up.clone();
        let Some(backed_up) = backed_up else {
            let next = old.restored_beside(&all, self.interface());
            let restored = hashes_of(&next[..next.len() - all.len()]);
            let changes = vec![
                Change::Standing(version, next),
                Change::BackedUp(version, restored),
            ];
            self.store.change(|_| anyhow::Ok(changes)).await?;
            self.standing.look_again();
            drop(all);
            return Box::pin(self.back_up(registry)).await;
        };
        let new = old.updated(&all, &backed_up);
        let hashes = hashes_of(&all);
        drop(all);
        if new != old {
            let contents = serde_json::to_vec(&new)?;
            let replacing = self.client.replace_backup(registry, &backup, &contents);
            if let Err(refusal) = replacing.await {
                return Ok(Some(refusal.to_string()));
            }
        }
        if hashes != backed_up {
            self.store.make(Change::BackedUp(version, hashes)).await?;
        }
        Ok(None)
    }
}
