//! `--reshard`: changing the number of shards from round to round.

use anyhow::{Context, Result};
use bulkhead_devnet::run::Scene;
use bulkhead_protocol::{admin::Status, motion::Change, timing};

/// The first count is for the first round that is not open at the start.
pub async fn play(scene: &Scene, counts: &[u16]) -> Result<()> {
    let admin = &scene.admin;
    for (round, &shards) in (0..).zip(counts) {
        let open_round = |status: &Status| Some(status.deployments.first()?.open.round);
        while admin.agreed(open_round).await < round {
            scene.host.sleep(timing::HEARTBEAT).await;
        }
        let ledger = bulkhead_audit::fetch_ledger(admin).await?;
        let capacity = ledger
            .deployment(0)
            .context("nothing is deployed")?
            .capacity();
        admin
            .change(Change::Reshard {
                deployment: 0,
                shards,
                capacity,
            })
            .await?;
    }
    Ok(())
}
