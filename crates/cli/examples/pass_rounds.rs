//! Ages a trial cluster for `benchmarks/age.py`: lists one auction in each round of its first
//! deployment, and closes it as soon as the round before is published. A command for each would take
//! longer than the round.
//!
//! Usage: `pass_rounds FIRST END`, in the folder that has `cluster.toml` and `admin.key`. The first
//! round must be listed already.

use anyhow::{Result, bail};
use bulkhead::files;
use bulkhead_client::Admin;
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::Window;
use bulkhead_protocol::{admin::Status, timing};
use std::{ops::Range, path::Path, time::Duration};

const POLL: Duration = Duration::from_millis(1);

fn main() -> Result<()> {
    let numbers = std::env::args().skip(1).map(|word| word.parse());
    let [first, end] = numbers.collect::<Result<Vec<u64>, _>>()?[..] else {
        bail!("usage: pass_rounds FIRST END");
    };
    let cluster = files::read_toml(Path::new("cluster.toml"))?;
    let key = files::read_key(Path::new("admin.key"))?;
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    let host = runtime.host_in_existing(Path::new("."))?;
    let admin = Admin::of_all(&host, &cluster, &key)?;
    runtime.block_on(pass(&host, &admin, first..end))
}

async fn pass(host: &Host, admin: &Admin, rounds: Range<u64>) -> Result<()> {
    for round in rounds.clone() {
        let window = Window {
            round,
            ..Window::first(0)
        };
        // A round that closes sooner than this, before the log has its postings, waits for a retry.
        if round > rounds.start {
            admin.list(0, round, 0, [vec![0, 100]]).await?;
        }
        admin.close(window).await;
        let is_level = |status: &Status| {
            let deployment = status.deployments.first();
            deployment.is_some_and(|it| it.published >= Some(window))
        };
        while !admin.statuses(timing::HEDGE).await.values().all(is_level) {
            host.sleep(POLL).await;
        }
    }
    Ok(())
}
