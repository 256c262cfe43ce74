//! Moving a running deployment to other circuits.

use super::{Cluster, exchange::SLOW_NETWORKS, scenario::pick};
use bulkhead_host::Rng;
use bulkhead_protocol::{admin::Status, circuits::Network, motion::Change};
use rand::{RngExt, seq::IndexedRandom};
use std::time::Duration;

/// The operators may all be down, and the faults must end all the same.
pub(super) const MOTION_TIME_MAX: Duration = Duration::from_secs(5);

impl Cluster {
    /// `None` if the motion was not seen to be enacted. It may still be.
    pub(super) async fn retune(&self, random: &mut Rng) -> Option<()> {
        let deployment = self.scenario.exchanges.choose(random)?.id;
        let drawn = if random.random_ratio(1, 3) {
            Default::default()
        } else {
            pick(&SLOW_NETWORKS, random)
        };
        let bulkhead_compiler::Network {
            round_trip_micros,
            megabits_per_second,
        } = drawn;
        let network = Network {
            round_trip_micros,
            megabits_per_second,
        };
        let motion = async {
            let circuits_in =
                |status: &Status| Some(status.deployments.get(deployment as usize)?.circuits);
            let current = self.admin.agreed(circuits_in).await;
            let circuits = current.next(current.hash, network);
            self.admin
                .change(Change::MoveCircuits {
                    deployment,
                    circuits,
                    auction_bids_max: None,
                })
                .await
                .ok()
        };
        self.world.host().timeout(MOTION_TIME_MAX, motion).await??;
        tracing::info!(path = "fault: Retuning", deployment, ?network);
        Some(())
    }
}
