//! What the bidders sent and got back, and any promise that was seen to break on the way.

use bulkhead_client::{Event, Fate, LoadUpdate, Published, SheetWithValues};
use bulkhead_primitives::{Committee, DeploymentId, OperatorId, Party, Window};
use bulkhead_protocol::sheet::SheetId;
use parking_lot::{Mutex, MutexGuard};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::sync::Notify;

/// Clones share everything. It outlives every crash.
#[derive(Clone, Default)]
pub struct History(Arc<(Mutex<Facts>, Notify)>);

#[derive(Default)]
pub struct Facts {
    pub sheets: BTreeMap<SheetId, Arc<SheetWithValues>>,
    /// Whose receipts each sheet's bidder has verified.
    signers: BTreeMap<SheetId, BTreeSet<OperatorId>>,
    pub fates: BTreeMap<SheetId, Fate>,
    /// Each bidder's verified and decrypted view of each window.
    pub results: BTreeMap<(Window, Party), Published>,
    pub updates: Vec<ToldUpdate>,
    /// Under a rule with networks, the auctions that each bidder was shown while their round was open.
    pub listings: BTreeMap<(Window, Party), Vec<u32>>,
    broken: Option<String>,
}

/// What a party has read of its loads, from the round after `seen`.
pub struct ToldUpdate {
    pub deployment: DeploymentId,
    pub party: Party,
    pub seen: u64,
    pub update: LoadUpdate,
}

impl History {
    pub fn facts(&self) -> MutexGuard<'_, Facts> {
        self.0.0.lock()
    }

    /// Fails the simulation.
    pub fn accuse(&self, what: String) {
        tracing::error!("{what}");
        self.facts().broken.get_or_insert(what);
        self.0.1.notify_one();
    }

    /// Waits for the first accusation.
    pub async fn broken(&self) -> String {
        self.0.1.notified().await;
        self.facts().broken.clone().unwrap_or_default()
    }

    pub fn observe(&self, event: Event, committee: Committee) {
        match event {
            Event::Sent(sheet) => self.sent(sheet),
            Event::Settled { sheet, fate } => self.settled(sheet.id, fate, committee),
            Event::CloseMoved { window, .. } => {
                tracing::info!(path = "told-of-moved-close", %window)
            }
            Event::Receipt {
                receipt,
                valid: Some(true),
                ..
            } => {
                for (_, sheet) in &receipt.sheets {
                    self.facts()
                        .signers
                        .entry(*sheet)
                        .or_default()
                        .insert(receipt.promise.signer);
                }
            }
            _ => {}
        }
    }

    pub fn sent(&self, sheet: Arc<SheetWithValues>) {
        self.facts().sheets.entry(sheet.id).or_insert(sheet);
    }

    fn settled(&self, sheet: SheetId, fate: Fate, committee: Committee) {
        if fate == Fate::Forgotten {
            return tracing::info!(path = "sheet-fate-forgotten");
        }
        // One receipt too few loses a bid only in the rarest of runs, so we count.
        let receipts = self.facts().signers.get(&sheet).map_or(0, BTreeSet::len);
        if fate == Fate::Saved && receipts + committee.faults() < committee.size() {
            self.accuse(format!(
                "sheet {sheet} was taken as saved on {receipts} receipts"
            ));
        }
        let earlier = self.facts().fates.insert(sheet, fate);
        if earlier.is_some_and(|earlier| (earlier == Fate::Saved) != (fate == Fate::Saved)) {
            self.accuse(format!(
                "sheet {sheet} was first {earlier:?}, then {fate:?}"
            ));
        }
    }

    pub fn read(&self, party: Party, published: Published) {
        let window = published.head.statement.window;
        let earlier = self
            .facts()
            .results
            .insert((window, party), published.clone());
        let differs = |it: &Published| {
            it.head.statement != published.head.statement || it.results != published.results
        };
        if let Some(earlier) = earlier
            && differs(&earlier)
        {
            let auctions = [&earlier, &published]
                .map(|it| it.results.iter().map(|it| it.auction).collect::<Vec<_>>());
            self.accuse(format!(
                "{party:?} read {window} twice, and got two results, for auctions {auctions:?}"
            ));
        }
    }
}
