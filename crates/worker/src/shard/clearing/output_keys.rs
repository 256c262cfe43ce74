//! This operator's part of each party's [`output_keys`], for one deployment and epoch.
//!
//! A party's take half a millisecond to derive. So those of a window's likely recipients are derived
//! [ahead](super::keys_ahead) of its close, and only any others when they are needed. The windows share them, and
//! they go with the epoch's last window, before its seeds do.

use crate::wire::PassedKeys;
use bulkhead_mpc_core::{
    PadCache, Seeds,
    output_keys::{self, HeldOutputKeys},
};
use bulkhead_primitives::{DeploymentId, Party, PublicKey, SeedEpoch, Window};
use bulkhead_protocol::view::FeedState;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, Once, OnceLock, Weak},
};

/// A party, with the key that it reads by.
type Reader = (Party, PublicKey);

pub struct OutputKeys {
    pub(super) seeds: Arc<Seeds>,
    /// Made with the first keys, and so on a heavy thread.
    pairs: OnceLock<output_keys::KeyPairs>,
    deployment: DeploymentId,
    /// Only of admitted parties, so bids cannot make it grow.
    by_reader: Mutex<BTreeMap<Reader, Option<HeldOutputKeys>>>,
}

/// Those of all of a worker's shards. Each lives as long as a window of its epoch is being computed.
#[derive(Default)]
pub struct SharedKeys(Mutex<BTreeMap<(DeploymentId, SeedEpoch), Weak<OutputKeys>>>);

impl SharedKeys {
    /// Those that another window of the epoch has, or else new ones.
    pub fn of(&self, deployment: DeploymentId, seeds: &Arc<Seeds>) -> Arc<OutputKeys> {
        let mut all = self.0.lock();
        all.retain(|_, keys| keys.strong_count() > 0);
        let shared = all.entry((deployment, seeds.epoch())).or_default();
        if let Some(keys) = shared.upgrade() {
            return keys;
        }
        let keys = Arc::new(OutputKeys {
            seeds: seeds.clone(),
            pairs: OnceLock::new(),
            deployment,
            by_reader: Mutex::default(),
        });
        *shared = Arc::downgrade(&keys);
        keys
    }

    /// Keeps those that a sibling has derived, if some window here is of their epoch.
    pub fn take(&self, view: &FeedState, passed: PassedKeys) {
        // An operator keeps its key when a cluster is founded anew, and a worker of the old one may still run.
        if passed.genesis != *view.ledger.roster().genesis() {
            return;
        }
        let name = (passed.deployment, passed.epoch);
        let Some(keys) = self.0.lock().get(&name).and_then(Weak::upgrade) else {
            return;
        };
        let mut by_reader = keys.by_reader.lock();
        for (reader, held) in passed.held {
            by_reader.entry(reader).or_insert(Some(held));
        }
    }
}

impl OutputKeys {
    /// The pads on a window's private outputs. The `view` must show the window agreed.
    pub fn pads(self: &Arc<Self>, window: Window, view: &FeedState) -> PadCache {
        let in_window = self.in_window(window, view);
        let keys = self.clone();
        let deployment = view.deployment(window.deployment).clone();
        let miss = Once::new();
        let keys_of = move |party| {
            let key = deployment.reading_key(party, window);
            if key.is_some_and(|key| !keys.knows(&(party, key.clone()))) {
                miss.call_once(|| tracing::info!(path = "output-keys-late", %window, "deriving the keys of an unforeseen recipient"));
            }
            in_window(party)
        };
        PadCache::for_outputs(self.seeds.clone(), window.deployment, keys_of)
    }

    /// Gives the keys that a party's outputs in a window are under, both to mask them and to vouch
    /// for them. The `view` must show the window agreed.
    pub fn in_window(
        self: &Arc<Self>,
        window: Window,
        view: &FeedState,
    ) -> impl Fn(Party) -> HeldOutputKeys + Send + Sync + use<> {
        let keys = self.clone();
        let seeds = self.seeds.clone();
        let deployment = view.deployment(window.deployment).clone();
        let by_identity = move |party| {
            let reader = (party, deployment.reading_key(party, window)?.clone());
            keys.of(&reader)
        };
        let roster = view.ledger.roster().clone();
        let branch = view.ledger.branch_of(window);
        move |party| {
            let keys = by_identity(party).unwrap_or_else(|| {
                let early = seeds.early_output_keys(window.deployment, party);
                early.in_window(window, &roster)
            });
            keys.in_branch(branch)
        }
    }

    pub(super) fn knows(&self, reader: &Reader) -> bool {
        self.by_reader.lock().contains_key(reader)
    }

    pub(super) fn of(&self, reader: &Reader) -> Option<HeldOutputKeys> {
        if let Some(keys) = self.by_reader.lock().get(reader) {
            return keys.clone();
        }
        let pairs = self
            .pairs
            .get_or_init(|| output_keys::KeyPairs::of(&self.seeds));
        let (party, key) = reader;
        let keys = pairs.held(self.deployment, *party, key);
        self.by_reader.lock().insert(reader.clone(), keys.clone());
        keys
    }
}
