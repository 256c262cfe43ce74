//! An audit of a running deployment, through the gateways, with a party's key or an operator's.
//!
//! It makes the checks that a folder gets, window after window, and trusts no operator.

use crate::{
    Findings, PublicRecord, SHARDS_AT_ONCE,
    checks::Auditor,
    log::{self, Replay},
    snapshot,
};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_client::{Client, LogSource};
use bulkhead_consensus::Verifier;
use bulkhead_primitives::{Shard, Window};
use bulkhead_protocol::{
    genesis::SignedGenesis,
    ledger::{Deployment, REMEMBERED_ROUNDS},
    log::{Answer, Question},
    record::Record,
    timing,
};
use futures::{
    StreamExt, TryStreamExt,
    future::{Either, select},
    stream::{self, FuturesUnordered},
};
use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

/// Fetches the record of the client's deployment and checks it. The record has every window that
/// was published before the call.
///
/// It fails if no step is made for as long as `patience`. At most two windows are in memory at a time.
pub async fn audit_as_party(client: &Client, patience: Duration) -> Result<Findings> {
    let mut audit = LiveAudit::start(client.clone(), patience, Keep::Nothing, None).await?;
    audit.check_all().await
}

/// The same, but all of the record is kept.
pub async fn fetch_as_party(
    client: &Client,
    patience: Duration,
) -> Result<(PublicRecord, Findings)> {
    let mut audit = LiveAudit::start(client.clone(), patience, Keep::Record, None).await?;
    let findings = audit.check_all().await?;
    Ok((audit.record, findings))
}

/// Whether an audit also gathers all that it has checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Keep {
    Nothing,
    Record,
}

/// An audit of the client's deployment, from its first window or a later round on.
pub struct LiveAudit {
    client: Client,
    patience: Duration,
    verifier: Verifier,
    replay: Replay,
    auditor: Auditor,
    /// The first window that is not checked.
    next: Window,
    from_round: Option<u64>,
    keep: Keep,
    record: PublicRecord,
}

impl LiveAudit {
    /// Begins an audit that goes on as the deployment does, with [`Self::follow`].
    pub async fn begin(client: Client, patience: Duration) -> Result<Self> {
        Self::start(client, patience, Keep::Nothing, None).await
    }

    /// The same, but earlier rounds are left out. What they hand on rests on the signatures of this
    /// round's head. If the latest snapshot is before this round, the log before it is left out too.
    pub async fn begin_at(client: Client, patience: Duration, round: u64) -> Result<Self> {
        Self::start(client, patience, Keep::Nothing, Some(round)).await
    }

    /// Waits until the next window is published, checks it, and says which it was. `None` once the
    /// rule is retired and all its windows are checked.
    ///
    /// It never gives up. `warn` is told each time that a record has not come for as long as the
    /// patience.
    pub async fn follow(&mut self, warn: impl Fn(anyhow::Error)) -> Result<Option<Window>> {
        let window = self.next;
        while window >= self.deployment()?.first_open() {
            if !self.await_agreement(window).await {
                return Ok(None);
            }
            self.read_log(&AtomicBool::default()).await;
            if window >= self.deployment()?.first_open() {
                self.client.host().sleep(timing::RETRY).await;
            }
        }
        self.check_next(|overdue| {
            warn(overdue);
            Ok(())
        })
        .await?;
        Ok(Some(window))
    }

    /// Of all the windows that have been checked.
    pub fn findings(&self) -> Result<Findings> {
        let mut found = self.auditor.findings(&self.replay, self.deployment()?);
        found.from_round = found.from_round.max(self.from_round);
        Ok(found)
    }

    /// Reads the log as far as it goes now.
    async fn start(
        client: Client,
        patience: Duration,
        keep: Keep,
        from_round: Option<u64>,
    ) -> Result<Self> {
        let host = client.host().clone();
        let is_auditor = host.timeout(patience, client.is_auditor()).await;
        ensure!(
            is_auditor.context("too few operators have answered in time")?,
            "only auditors may read the record, since it shows who has bid where. Audit with an operator's \
             identity.key, or have the administrators run `bulkhead admin auditor {}`. \
             A party's client checks its own receipts and results as they come",
            client.public_key()
        );
        let genesis = host.timeout(patience, signed_genesis(&client)).await;
        let genesis = genesis
            .flatten()
            .context("no operator has shown the signed genesis in time")?;
        let deployment = client.welcome().deployment;
        let first = Window {
            round: from_round.unwrap_or(0),
            ..Window::first(deployment)
        };
        let mut recent = None;
        if from_round.is_some() {
            let latest = host
                .timeout(patience, Replay::latest(&client, &genesis))
                .await;
            let latest = latest.context("no operator has shown its snapshot in time")??;
            recent = Some(latest).filter(|(replay, _)| replay.first_window(deployment) <= first);
        }
        let mut starting = None;
        let (replay, verifier) = match recent {
            Some(recent) => recent,
            None => {
                let fetching = snapshot::starting(&client, &genesis.statement);
                let fetched = host.timeout(patience, fetching).await;
                starting =
                    fetched.context("no operator has shown the starting snapshot in time")?;
                (
                    Replay::new(&genesis, starting.as_ref())?,
                    Verifier::new(client.roster()),
                )
            }
        };
        let mut audit = Self {
            patience,
            verifier,
            from_round,
            auditor: Auditor::default(),
            next: replay.first_window(deployment).max(first),
            replay,
            keep,
            record: PublicRecord {
                genesis,
                starting,
                deployment,
                log: Vec::new(),
                shards: Vec::new(),
            },
            client,
        };

        let has_grown = AtomicBool::new(true);
        let is_whole = {
            let reading = audit.read_log(&has_grown);
            let stalled = async {
                while has_grown.swap(false, Relaxed) {
                    host.sleep(patience).await;
                }
            };
            matches!(select(pin!(reading), pin!(stalled)).await, Either::Left(_))
        };
        // What has been read is true, but cheaters may have chosen where it ends.
        if !is_whole {
            bail!("too few operators have said in time where the log ends, so it may be cut short");
        }

        Ok(audit)
    }

    async fn read_log(&mut self, has_grown: &AtomicBool) {
        let client = &self.client;
        log::read(client, client.roster(), &mut self.verifier, |lot| {
            self.replay.apply(&lot);
            if self.keep == Keep::Record {
                self.record.log.push(lot);
            }
            has_grown.store(true, Relaxed);
        })
        .await;
    }

    /// Waits until t + 1 operators say that the log has agreed the window. False if it never will,
    /// since the rule is retired.
    async fn await_agreement(&self, window: Window) -> bool {
        let mut calendar = self.client.calendar().await;
        while calendar.open <= window {
            if calendar.retired_before(window.round).is_some() {
                return false;
            }
            calendar = self.client.calendar_after(&calendar).await;
        }
        true
    }

    /// Checks every window that is agreed in the log that has been read.
    pub async fn check_all(&mut self) -> Result<Findings> {
        while self.next < self.deployment()?.first_open() {
            self.check_next(Err).await?;
        }
        self.findings()
    }

    /// `on_overdue` decides whether a record that is slow to come ends the audit.
    async fn check_next(&mut self, on_overdue: impl Fn(anyhow::Error) -> Result<()>) -> Result<()> {
        let window = self.next;
        let next = self.deployment()?.after(window);
        let rule = self
            .client
            .under_program(self.deployment()?.rules().of(window.round).program)
            .await?;
        let shards = self.deployment()?.sharding(window.round).shards_of(window);
        let fetching = stream::iter(shards).map(|shard| self.fetch(shard, &on_overdue));
        let records: Vec<_> = fetching.buffered(SHARDS_AT_ONCE).try_collect().await?;

        self.auditor
            .check_window(&records, &self.replay, rule.engine())?;
        self.next = next;
        if self.keep == Keep::Record {
            self.record.shards.extend(records);
        }
        self.replay.forget_before(Window {
            round: window.round.saturating_sub(REMEMBERED_ROUNDS),
            stage: 0,
            ..window
        });
        Ok(())
    }

    async fn fetch(
        &self,
        shard: Shard,
        on_overdue: impl Fn(anyhow::Error) -> Result<()>,
    ) -> Result<Record> {
        let host = self.client.host();
        let mut fetching = pin!(self.client.record(shard, &self.replay.ledger));
        loop {
            if let Some(record) = host.timeout(self.patience, &mut fetching).await {
                return Ok(record);
            }
            on_overdue(anyhow::anyhow!(
                "shard {shard} is agreed, but its record has not come in time"
            ))?;
        }
    }

    fn deployment(&self) -> Result<&Deployment> {
        self.replay.check_protocol()?;
        self.record.deployed(&self.replay.ledger)
    }
}

/// The client knows the genesis already, but not the signatures on it.
async fn signed_genesis(client: &Client) -> Option<SignedGenesis> {
    let ask = |operator| client.ask_about_log(operator, Question::Genesis);
    let mut answers: FuturesUnordered<_> = client.log_operators().into_iter().map(ask).collect();
    while let Some(answer) = answers.next().await {
        if let Answer::Genesis(genesis) = answer
            && genesis.statement == client.welcome().genesis
            && genesis.verify(&client.roster().of_founders())
        {
            return Some(genesis);
        }
    }
    None
}
