//! Changing a running deployment's number of shards.

use super::{Cluster, exchange::Exchange, retuning::MOTION_TIME_MAX};
use bulkhead_host::Rng;
use bulkhead_protocol::motion::Change;
use rand::{RngExt, seq::IndexedRandom};

impl Cluster {
    pub async fn reshard(&self, exchange: &Exchange, shards: u16) -> anyhow::Result<()> {
        let change = Change::Reshard {
            deployment: exchange.id,
            shards,
            capacity: exchange.program.capacity,
        };
        self.admin.change(change).await?;
        tracing::info!(path = "fault: Resharding", deployment = exchange.id, shards);
        Ok(())
    }

    /// `None` if the motion was not seen to be enacted. It may still be.
    pub(super) async fn reshard_at_random(&self, random: &mut Rng) -> Option<()> {
        let exchange = self.scenario.exchanges.choose(random)?;
        let motion = self.reshard(exchange, random.random_range(1..=3));
        self.world
            .host()
            .timeout(MOTION_TIME_MAX, motion)
            .await?
            .ok()
    }
}
