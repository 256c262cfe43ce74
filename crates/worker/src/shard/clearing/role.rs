//! What a shard keeps for clearing its auctions, from one window to the next.

use super::{carry_transfer, pool::Demand, shuffle::rescue::Rescuer};

use bulkhead_host::{Mesh, Task};
use bulkhead_primitives::{Committee, Window};
use parking_lot::Mutex;
use std::collections::BTreeMap;

pub struct ClearingRole {
    pub mpc: Mesh,
    pub(super) carry_readers: carry_transfer::Readers,
    pub(super) rescuer: Rescuer,
    /// For each stage of each version, by its first round: what its latest windows were like.
    pub(super) demand: Mutex<BTreeMap<(u64, u8), Demand>>,
    stock_vote: Mutex<Option<Task>>,
}

impl ClearingRole {
    pub fn new(mpc: Mesh, committee: Committee) -> Self {
        Self {
            mpc,
            carry_readers: carry_transfer::Readers::new(committee),
            rescuer: Rescuer::new(committee),
            demand: Mutex::default(),
            stock_vote: Mutex::default(),
        }
    }

    /// The task submits where the latest published window stopped in its stock. It ends the one before.
    pub fn set_stock_vote(&self, voting: Task) {
        *self.stock_vote.lock() = Some(voting);
    }

    /// Drops the fragments that were cut for peers in earlier windows.
    pub fn forget_before(&self, window: Window) {
        self.rescuer.forget_before(window);
    }
}
