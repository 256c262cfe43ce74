//! Where a cold store has one shard's windows.
//!
//! Each cluster has a part of the store. A window that a refounding has kept stays in the part of the
//! *ancestor* that ran it.

use crate::Records;
use bulkhead_cold_store::{ColdStore, Failure, HORIZON, Layout, Retention};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, Roster, Window};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// Says that each ancestor's part of the store has had a horizon.
const ADOPTED: &str = "ancestors-adopted";

/// The pieces of one window.
#[derive(Default, Serialize, Deserialize)]
pub struct Contents {
    pub record: Vec<Digest>,
    /// One for each page. Empty if a quorum lacked the voucher.
    pub voucher: Vec<Digest>,
}

/// One shard's folders in an operator's store.
pub(crate) struct Parts {
    roster: Roster,
    deployment: DeploymentId,
    /// This cluster's part.
    pub store: ColdStore,
    ancestors: BTreeMap<Digest, ColdStore>,
}

impl Parts {
    pub fn new(
        retention: &Retention,
        roster: &Roster,
        me: OperatorId,
        (deployment, index): (DeploymentId, u16),
    ) -> Self {
        let shard = format!("d{deployment}-{index}");
        let store_of = |genesis: &Digest| retention.of(genesis, me).store.within(&shard);
        // A migration has brought the ancestors' windows into this cluster's part.
        let ancestors = roster
            .lineage()
            .0
            .iter()
            .filter(|_| roster.log_start().is_none());
        Self {
            roster: roster.clone(),
            deployment,
            store: retention.of_cluster(roster, me).store.within(&shard),
            ancestors: ancestors
                .map(|it| (it.genesis, store_of(&it.genesis)))
                .collect(),
        }
    }

    pub fn folder(&self, window: Window) -> ColdStore {
        let genesis = self.roster.genesis_of(window);
        let part = self.ancestors.get(genesis).unwrap_or(&self.store);
        part.within(&format!("r{:012}-s{}", window.round, window.stage))
    }

    /// Until we have moved a window ourselves, an ancestor's horizon holds for the rounds that are kept.
    pub async fn stored_horizon(&self) -> Result<Window, Failure> {
        let roster = &self.roster;
        let first = Window::first(self.deployment);
        let mut ancestors = roster.lineage().0.iter().rev();
        let mut store = &self.store;
        let mut round = u64::MAX;
        loop {
            match store.note::<Window>(HORIZON).await {
                Err(Failure::Lost) => {}
                outcome => return Ok(outcome?.min(Window { round, ..first })),
            }
            let Some(ancestor) = ancestors.find(|it| self.ancestors.contains_key(&it.genesis))
            else {
                return Ok(first);
            };
            store = &self.ancestors[&ancestor.genesis];
            round = round.min(ancestor.first_void_round(first.deployment));
        }
    }
}

pub(crate) struct WindowLayout {
    records: Arc<Records>,
    pub parts: Parts,
}

impl WindowLayout {
    pub fn new(records: &Arc<Records>, retention: &Retention) -> Self {
        let shard = (records.deployment, records.index);
        Self {
            records: records.clone(),
            parts: Parts::new(retention, &records.roster, records.me, shard),
        }
    }

    /// A kept round's objects are in an ancestor's part of the store. If the horizon beside them goes,
    /// ours falls too. Gives what it is then.
    async fn check_ancestors_horizons(&self, mut horizon: Window) -> Result<Window, Failure> {
        if self.parts.ancestors.is_empty() {
            return Ok(horizon);
        }
        let is_adopted = self.parts.store.has_note::<()>(ADOPTED).await?;
        for part in self.parts.ancestors.values() {
            if part.has_note::<Window>(HORIZON).await? {
                continue;
            }
            // Until then, the ancestor may simply never have moved a window.
            if is_adopted {
                horizon = Window::first(horizon.deployment);
            }
            self.parts.store.put_note(HORIZON, &horizon).await?;
            part.put_note(HORIZON, &horizon).await?;
        }
        if !is_adopted {
            self.parts.store.put_note(ADOPTED, &()).await?;
        }
        Ok(horizon)
    }

    /// The horizon also passes the windows that have no shard of our index. Nothing of them can be lost.
    pub fn has_shard(&self, window: Window) -> bool {
        self.records.is_in(&self.records.view(), window)
    }

    pub fn number_of(&self, window: Window) -> u64 {
        let view = self.records.view();
        window.position(view.deployment(window.deployment).rules()) as u64
    }

    pub fn window_numbered(&self, number: u64) -> Window {
        let id = self.records.deployment;
        self.records
            .view()
            .deployment(id)
            .rules()
            .window_at(id, number)
    }
}

impl Layout for WindowLayout {
    type Contents = Contents;

    fn folder(&self, number: u64) -> Option<ColdStore> {
        let window = self.window_numbered(number);
        self.has_shard(window).then(|| self.parts.folder(window))
    }

    fn end(&self) -> u64 {
        let view = self.records.view();
        self.number_of(view.deployment(self.records.deployment).first_open())
    }

    fn pieces(&self, number: u64, contents: Contents) -> Result<Vec<Digest>, Failure> {
        // A voucher may turn up after its window has gone to the store.
        if contents.voucher.is_empty() && self.records.vouchers.has(self.window_numbered(number)) {
            return Err(Failure::Lost);
        }
        Ok([contents.record, contents.voucher].concat())
    }

    async fn read_horizon(&self) -> Result<u64, Failure> {
        let horizon = self.parts.stored_horizon().await?;
        let horizon = self.check_ancestors_horizons(horizon).await?;
        // A ledger that is behind may not know how many stages the rounds before it have.
        let id = self.records.deployment;
        self.records
            .view
            .until(|view| view.deployment(id).first_future_round() >= horizon.round)
            .await;
        Ok(self.number_of(horizon))
    }

    async fn write_horizon(&self, horizon: u64) -> Result<(), Failure> {
        let horizon = self.window_numbered(horizon);
        self.parts.store.put_note(HORIZON, &horizon).await
    }

    async fn renew_horizon(&self, horizon: u64) -> Result<(), Failure> {
        self.write_horizon(horizon).await?;
        for part in self.parts.ancestors.values() {
            if part.has_note::<Window>(HORIZON).await.is_err() {
                part.put_note(HORIZON, &self.window_numbered(horizon))
                    .await?;
            }
        }
        if self.parts.store.has_note::<()>(ADOPTED).await.is_err() {
            self.parts.store.put_note(ADOPTED, &()).await?;
        }
        Ok(())
    }

    fn report_loss(&self, number: u64) {
        let shard = self.records.shard(self.window_numbered(number));
        tracing::warn!(path = "cold-window-lost", %shard, "the cold store has lost a window, which will be fetched again");
    }
}
