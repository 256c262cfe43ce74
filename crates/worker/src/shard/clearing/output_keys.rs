//! This operator's part of each party's [`output_keys`], for one deployment and epoch.
//!
//! A party's take about a millisecond to derive. So a worker derives everybody's in the background
//! when an epoch's first window opens, and no close waits for that. The windows share them, and
//! they go with the epoch's last window, before its seeds do.

use crate::{view::FeedState, worker::Worker};
use bulkhead_host::Task;
use bulkhead_mpc_core::{
    PadCache, Seeds,
    output_keys::{self, HeldOutputKeys},
};
use bulkhead_primitives::{DeploymentId, Party, PublicKey, Window};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
};

/// So many parties' keys are derived before other heavy tasks get their turn.
const PARTIES_AT_ONCE: usize = 4;

pub struct OutputKeys {
    derived: Arc<Derived>,
    _deriving: Option<Task>,
}

struct Derived {
    seeds: Arc<Seeds>,
    /// Made with the first keys, and so on a heavy thread.
    pairs: OnceLock<output_keys::KeyPairs>,
    deployment: DeploymentId,
    /// Only of admitted parties, so bids cannot make it grow.
    by_party: Mutex<BTreeMap<(Party, [u8; 32]), Option<HeldOutputKeys>>>,
}

impl OutputKeys {
    /// Those that another window of the epoch has, or else new ones.
    pub fn shared(
        worker: &Arc<Worker>,
        deployment: DeploymentId,
        seeds: &Arc<Seeds>,
        has_private_outputs: bool,
    ) -> Arc<Self> {
        let mut all = worker.output_keys.lock();
        all.retain(|_, keys| keys.strong_count() > 0);
        let shared = all.entry((deployment, seeds.epoch())).or_default();
        if let Some(keys) = shared.upgrade() {
            return keys;
        }
        let derived = Derived::new(seeds, deployment);
        let derive = || {
            worker
                .host
                .spawn(derive_ahead(worker.clone(), derived.clone()))
        };
        let deriving = has_private_outputs.then(derive);
        let keys = Arc::new(Self {
            derived,
            _deriving: deriving,
        });
        *shared = Arc::downgrade(&keys);
        keys
    }

    /// Those that a window of the epoch has, or else ones that are derived only when asked for.
    pub fn borrowed(worker: &Worker, deployment: DeploymentId, seeds: &Arc<Seeds>) -> Arc<Self> {
        let all = worker.output_keys.lock();
        let shared = all
            .get(&(deployment, seeds.epoch()))
            .and_then(Weak::upgrade);
        shared.unwrap_or_else(|| {
            Arc::new(Self {
                derived: Derived::new(seeds, deployment),
                _deriving: None,
            })
        })
    }

    /// The pads on a window's private outputs. The `view` must show the window agreed.
    pub fn pads(self: &Arc<Self>, window: Window, view: &FeedState) -> PadCache {
        let keys_of = self.in_window(window, view);
        PadCache::for_outputs(self.derived.seeds.clone(), window.deployment, keys_of)
    }

    /// Gives the keys that a party's outputs in a window are under, both to mask them and to vouch
    /// for them. The `view` must show the window agreed.
    pub fn in_window(
        self: &Arc<Self>,
        window: Window,
        view: &FeedState,
    ) -> impl Fn(Party) -> HeldOutputKeys + Send + Sync + use<> {
        let keys = self.clone();
        let seeds = self.derived.seeds.clone();
        let deployment = view.deployment(window.deployment).clone();
        let by_identity = move |party| {
            keys.derived
                .of(party, deployment.reading_key(party, window)?)
        };
        let roster = view.ledger.roster().clone();
        move |party| {
            by_identity(party).unwrap_or_else(|| {
                let early = seeds.early_output_keys(window.deployment, party);
                early.in_window(window, &roster)
            })
        }
    }
}

impl Derived {
    fn new(seeds: &Arc<Seeds>, deployment: DeploymentId) -> Arc<Self> {
        Arc::new(Self {
            seeds: seeds.clone(),
            pairs: OnceLock::new(),
            deployment,
            by_party: Mutex::default(),
        })
    }

    fn of(&self, party: Party, identity: &PublicKey) -> Option<HeldOutputKeys> {
        if let Some(keys) = self.by_party.lock().get(&(party, identity.to_bytes())) {
            return keys.clone();
        }
        let pairs = self
            .pairs
            .get_or_init(|| output_keys::KeyPairs::of(&self.seeds));
        let keys = pairs.held(self.deployment, party, identity);
        self.by_party
            .lock()
            .insert((party, identity.to_bytes()), keys.clone());
        keys
    }
}

/// Derives the keys of all who are admitted, and then of each newcomer.
async fn derive_ahead(worker: Arc<Worker>, derived: Arc<Derived>) {
    let count = |view: &FeedState| view.deployment(derived.deployment).admissions().len();
    loop {
        let mut newcomers = Vec::new();
        let view = worker.view();
        let admitted = count(&view);
        for (party, admission) in view.deployment(derived.deployment).admissions().iter() {
            if !derived
                .by_party
                .lock()
                .contains_key(&(*party, admission.key.to_bytes()))
            {
                newcomers.push((*party, admission.key.clone()));
            }
        }
        // A view holds the seeds of every epoch, which must go when they are erased.
        drop(view);
        for parties in newcomers.chunks(PARTIES_AT_ONCE) {
            let parties = parties.to_vec();
            let derived = derived.clone();
            let derive = move || {
                for (party, identity) in &parties {
                    derived.of(*party, identity);
                }
            };
            worker.host.compute(derive).await;
        }
        drop(newcomers);
        worker.view.until(|view| count(view) > admitted).await;
    }
}
