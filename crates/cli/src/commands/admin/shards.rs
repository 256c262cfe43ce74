//! `bulkhead admin shards`.

use super::{
    AdminSession,
    limits::{check_fit, resized},
};
use anyhow::{Error, Result, ensure};
use bulkhead_protocol::{ledger::Deployment, limits::Capacity, motion::Change};

impl AdminSession {
    pub(super) async fn reshard(&self, name: &str, count: Option<u16>) -> Result<String> {
        let (deployment, _) = self.find(name).await?;
        // An administrator who comes after the others have made the change must not start another motion.
        let Some(shards) = count.filter(|it| *it != deployment.next_sharding().count()) else {
            return Ok(show(&deployment));
        };
        let mut capacity = deployment.capacity();
        let changed = deployment.resharded(shards, capacity);
        // Each shard keeps its memory and its disk, of which more siblings take a little more.
        if capacity != Capacity::UNLIMITED {
            capacity = resized(&changed, None, None).map_err(with_advice)?;
        }
        check_fit(&changed, capacity, &[])?;
        let change = Change::Reshard {
            deployment: deployment.id,
            shards,
            capacity,
        };
        let deployment = self.enact(&deployment, change).await.map_err(with_advice)?;
        ensure!(
            deployment.next_sharding().count() == shards,
            "the number of shards was set, and has been changed again since"
        );
        Ok(show(&deployment))
    }
}

/// The refusals for want of room are shared with commands that have these options.
fn with_advice(error: Error) -> Error {
    let reason = format!("{error:#}");
    if !reason.contains("--disk") && !reason.contains("--memory") {
        return error;
    }
    error.context(
        "each shard keeps its memory and its disk, so ask for fewer shards, add workers, \
         or first change --memory or --disk with `admin limit`",
    )
}

fn show(deployment: &Deployment) -> String {
    let mut lines = Vec::new();
    let mut before = None;
    for round in deployment.first_open().round..=deployment.first_future_round() {
        let count = deployment.sharding(round).count();
        if before.replace(count) != Some(count) {
            lines.push(format!("shards from round {round}: {count}"));
        }
    }
    lines.join("\n")
}
