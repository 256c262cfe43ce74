//! What a shard keeps for clearing its auctions, and other workers' requests that use it.

use super::{
    carry_transfer::{Readers, Section},
    demand::Demand,
    output_keys::SharedKeys,
    shuffle::{outbox::Outbox, rescue::Rescuer},
};
use crate::shard::local::{LocalShard, Neighbours};
use bulkhead_host::{Link, Mesh, Task};
use bulkhead_mpc_net::{Computation, Leftovers};
use bulkhead_primitives::{OperatorId, Window};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

pub struct ClearingRole {
    pub(super) local: Arc<LocalShard>,
    pub mpc: Mesh,
    pub(super) neighbours: Neighbours<Self>,
    /// The whole worker's.
    pub(super) output_keys: Arc<SharedKeys>,
    workspaces: Mutex<BTreeMap<Window, Arc<Workspace>>>,
    carry_readers: Readers,
    pub rescuer: Arc<Rescuer>,
    /// For each stage of each version, by its first round: what its latest windows were like.
    pub(super) demand: Mutex<BTreeMap<(u64, u8), Demand>>,
    stock_vote: Mutex<Option<Task>>,
}

/// What it keeps for one live window.
pub struct Workspace {
    /// The bids of our sheets, by the shard that clears them. They stay, since a window may have to be cleared
    /// again.
    pub(super) outbox: Outbox,
    /// Under the latest circuits, once we have the window's seeds.
    pub(super) computation: Mutex<Option<Arc<Computation>>>,
    /// The unused products of the window before, if that ended before we knew whether to go on from
    /// it.
    pub(super) leftovers: Mutex<Option<Leftovers>>,
}

impl Workspace {
    pub(super) fn computation(&self) -> Option<Arc<Computation>> {
        self.computation.lock().clone()
    }

    /// The computation answers the peers no more.
    pub fn abandon(&self) {
        // It is dropped after the lock is released, since the peers' frames need the lock.
        let computation = self.computation.lock().take();
        drop(computation);
    }
}

impl ClearingRole {
    pub fn new(
        local: &Arc<LocalShard>,
        mpc: Mesh,
        output_keys: Arc<SharedKeys>,
        neighbours: Neighbours<Self>,
    ) -> Self {
        Self {
            local: local.clone(),
            mpc,
            neighbours,
            output_keys,
            workspaces: Mutex::default(),
            carry_readers: Readers::new(local.process.roster.committee()),
            rescuer: Arc::new(Rescuer::new(local.clone())),
            demand: Mutex::default(),
            stock_vote: Mutex::default(),
        }
    }

    pub(super) fn open_workspace(&self, window: Window) -> Arc<Workspace> {
        let local = &self.local;
        let workspace = Arc::new(Workspace {
            outbox: Outbox::new(&local.process.host, local.sharding(window).count()),
            computation: Mutex::default(),
            leftovers: Mutex::default(),
        });
        self.workspaces.lock().insert(window, workspace.clone());
        workspace
    }

    pub(super) fn workspace(&self, window: Window) -> Option<Arc<Workspace>> {
        self.workspaces.lock().get(&window).cloned()
    }

    pub fn remove_workspace(&self, window: Window) {
        self.workspaces.lock().remove(&window);
    }

    pub fn computation(&self, window: Window) -> Option<Arc<Computation>> {
        self.workspace(window)?.computation()
    }

    pub fn computations(&self) -> Vec<Arc<Computation>> {
        let workspaces = self.workspaces.lock();
        workspaces
            .values()
            .filter_map(|it| it.computation())
            .collect()
    }

    pub fn triples_ready(&self) -> u64 {
        self.computations().iter().map(|it| it.ready_ands()).sum()
    }

    /// The task submits where the latest published window stopped in its stock. It ends the one before.
    pub fn set_stock_vote(&self, voting: Task) {
        *self.stock_vote.lock() = Some(voting);
    }

    /// If the window is not live here the link ends, and the sibling dials again.
    pub fn send_stream(&self, window: Window, clearing: u16, link: Link) {
        if let Some(workspace) = self.workspace(window) {
            workspace
                .outbox
                .serve(&self.local.process.host, clearing, link);
        }
    }

    pub async fn send_carry(
        &self,
        reader: OperatorId,
        window: Window,
        section: Section,
        link: Link,
    ) {
        self.carry_readers
            .answer(&self.local, reader, window, section, link)
            .await;
    }
}
