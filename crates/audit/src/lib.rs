//! One deployment's record: the whole log, and every agreed window's sheets and results.
//!
//! All of it hangs from the operators' signatures, so it may come from anybody. It holds no bid, but it shows who
//! has bid where, and every account. So the operators give it only to auditors.
//!
//! [`fetch`] gets it from a running cluster, [`PublicRecord::write`] stores it as a folder, and
//! [`PublicRecord::audit_folder`] checks every byte of such a folder offline. A [`LiveAudit`] makes
//! the same checks of a running cluster, window after window.

mod checks;
mod engines;
mod files;
mod live;
mod log;
mod motions;
mod reports;
mod runs;
mod snapshot;
mod state;

pub use checks::{Findings, ThinlyHeld, Unvouched};
pub use live::{LiveAudit, audit_as_party, fetch_as_party};
pub use log::fetch_ledger;
pub use motions::MotionReader;

use anyhow::{Context, Result};
use bulkhead_client::{Admin, Client};
use bulkhead_consensus::{Final, Verifier};
use bulkhead_engine::Engine;
use bulkhead_host::Host;
use bulkhead_primitives::{DeploymentId, Window};
use bulkhead_protocol::{
    genesis::SignedGenesis,
    ledger::{Deployment, Ledger},
    record::Record,
    sheet::SheetId,
    snapshot::Image,
    voucher::Voucher,
};
use futures::{StreamExt, stream};
use log::Replay;
use std::collections::BTreeSet;

const SHARDS_AT_ONCE: usize = 8;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PublicRecord {
    pub genesis: SignedGenesis,
    /// The image that the genesis names, if the cluster has a predecessor.
    pub starting: Option<Image>,
    pub deployment: DeploymentId,
    pub log: Vec<Final>,
    /// Every shard of every window that this much of the log has agreed, in order.
    pub shards: Vec<Record>,
}

/// Fetches the record of the client's deployment, trusting no operator. The client must be an auditor.
pub async fn fetch(host: &Host, admin: &Admin, client: &Client) -> Result<PublicRecord> {
    let record = PublicRecord::fetch_log(admin, client.welcome().deployment).await?;
    let (record, replay) = host
        .compute(move || record.replay().map(|replay| (record, replay)))
        .await?;
    let shards: Vec<_> = replay
        .agreed_shards(record.deployed(&replay.ledger)?)
        .collect();
    let fetching = stream::iter(shards).map(|shard| client.record(shard, &replay.ledger));
    Ok(PublicRecord {
        shards: fetching.buffered(SHARDS_AT_ONCE).collect().await,
        ..record
    })
}

impl PublicRecord {
    /// A record without its shards.
    pub async fn fetch_log(admin: &Admin, deployment: DeploymentId) -> Result<Self> {
        let genesis = admin.genesis().await;
        let roster = genesis
            .statement
            .roster()
            .context("the genesis has no committee")?;
        let mut log = Vec::new();
        log::read(admin, &roster, &mut Verifier::new(&roster), |next| {
            log.push(next)
        })
        .await;
        Ok(Self {
            starting: snapshot::starting(admin, &genesis.statement).await,
            genesis,
            deployment,
            log,
            shards: Vec::new(),
        })
    }

    /// Checks the genesis and the log, and gives what they add up to.
    pub fn ledger(&self) -> Result<Ledger> {
        Ok(self.replay()?.into_ledger())
    }

    fn replay(&self) -> Result<Replay> {
        let mut replay = Replay::new(&self.genesis, self.starting.as_ref())?;
        let mut verifier = Verifier::new(replay.ledger.roster());
        for next in &self.log {
            verifier.extend(next)?;
            replay.apply(next);
            replay.check_protocol()?;
        }
        Ok(replay)
    }

    /// Whether the log took this very voucher. Keys that leak afterwards can sign another, but cannot
    /// put it into a record that was fetched before.
    pub fn has_voucher(&self, voucher: &Voucher) -> Result<bool> {
        Ok(self.replay()?.has_voucher(voucher))
    }

    /// Whether the window was agreed before this log began, so that its voucher may be in an earlier one.
    pub fn begins_after(&self, window: Window) -> Result<bool> {
        let start = Replay::new(&self.genesis, self.starting.as_ref())?;
        Ok(window < start.first_window(window.deployment))
    }

    /// Checks what the log and these records say of loads against each other, but not who signed the
    /// records. So it shows what an audit would find in records that five operators had forged.
    pub fn check_loads(&self, engine: &Engine) -> Result<()> {
        let replay = self.replay()?;
        let deployment = self.deployed(&replay.ledger)?;
        let mut loads = checks::LoadsSoFar::default();
        for window in self
            .shards
            .chunk_by(|one, next| one.shard().window == next.shard().window)
        {
            loads.check_window(window, &replay, deployment, engine)?;
        }
        Ok(())
    }

    pub fn sheet_ids(&self) -> BTreeSet<SheetId> {
        let genesis = self.genesis.statement.id();
        self.shards
            .iter()
            .flat_map(|shard| &shard.sheets)
            .map(|sheet| sheet.id(&genesis))
            .collect()
    }

    fn deployed<'a>(&self, ledger: &'a Ledger) -> Result<&'a Deployment> {
        ledger
            .deployment(self.deployment)
            .with_context(|| format!("the log has no deployment {}", self.deployment))
    }
}
