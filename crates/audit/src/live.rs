//! Auditing a running cluster, window after window, with a party's key or an operator's.
//!
//! It makes the checks that a folder gets, and holds only a few windows in memory.

use crate::{Findings, PublicRecord, SHARDS_AT_ONCE, apply, checks::Auditor, take_final};
use anyhow::{Context, Result};
use bulkhead_client::Client;
use bulkhead_consensus::Verifier;
use bulkhead_host::Host;
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    ledger::{Deployment, Ledger, REMEMBERED_ROUNDS},
    timing,
};
use futures::{StreamExt, stream};
use std::sync::Arc;

/// Whether an audit also gathers all that it has checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    Nothing,
    Record,
}

/// An audit of the client's deployment, from its first window on.
pub struct LiveAudit {
    host: Host,
    client: Client,
    verifier: Verifier,
    ledger: Arc<Ledger>,
    auditor: Auditor,
    next: Window,
    keep: Keep,
    record: PublicRecord,
}

impl LiveAudit {
    /// Reads the log as far as it goes now.
    pub async fn start(host: Host, client: Client, keep: Keep) -> Result<Self> {
        let deployment = client.welcome().deployment;
        let record = PublicRecord {
            genesis: client.genesis().await,
            deployment,
            log: Vec::new(),
            shards: Vec::new(),
        };
        let mut audit = Self {
            host,
            verifier: Verifier::new(client.roster()),
            ledger: Arc::new(record.ledger()?),
            auditor: Auditor::default(),
            next: Window::first(deployment),
            client,
            keep,
            record,
        };
        // The calendar is the word of t + 1 operators, so the log does go that far.
        let open = audit.client.calendar().await.open;
        audit.read_log_until(open).await?;
        Ok(audit)
    }

    /// The first window that is not checked.
    pub fn next_window(&self) -> Window {
        self.next
    }

    /// Checks the next window, if the log that has been read agrees it, and says which it was. It
    /// waits until that window is published.
    pub async fn check_next(&mut self) -> Result<Option<Window>> {
        let window = self.next;
        let deployment = self.deployment()?;
        if window >= deployment.first_open() {
            return Ok(None);
        }
        let shards = (0..deployment.program.shards).map(|index| window.shard(index));
        let next = window.next(deployment.program.form.stages);
        let fetching = stream::iter(shards).map(|shard| self.client.record(shard, &self.ledger));
        let shards: Vec<_> = fetching.buffered(SHARDS_AT_ONCE).collect().await;

        self.auditor
            .check_window(&shards, &self.ledger, self.client.engine())?;
        self.next = next;
        if self.keep == Keep::Record {
            self.record.shards.extend(shards);
        }
        Arc::make_mut(&mut self.ledger).forget_before(Window {
            round: window.round.saturating_sub(REMEMBERED_ROUNDS),
            stage: 0,
            ..window
        });
        Ok(Some(window))
    }

    /// Waits until the log agrees the next window. False if it never will, since the rule is retired.
    pub async fn await_next(&mut self) -> Result<bool> {
        let mut calendar = self.client.calendar().await;
        while calendar.open <= self.next {
            if calendar.retired_before(self.next.round).is_some() {
                return Ok(false);
            }
            calendar = self.client.calendar_after(&calendar).await;
        }
        self.read_log_until(calendar.open).await?;
        Ok(true)
    }

    /// Of all the windows that have been checked.
    pub fn findings(&self) -> Result<Findings> {
        Ok(self.auditor.findings(&self.ledger, self.deployment()?))
    }

    /// With [`Keep::Record`], it is whole once [`Self::check_next`] has found no more to check.
    pub fn into_record(self) -> PublicRecord {
        self.record
    }

    /// Reads the log to its end, and at least until all windows before `open` are agreed.
    async fn read_log_until(&mut self, open: Window) -> Result<()> {
        loop {
            let tip = self.verifier.tip().view;
            let ledger = Arc::make_mut(&mut self.ledger);
            let take = |bytes: &[u8]| {
                let next = take_final(&mut self.verifier, bytes)?;
                apply(ledger, &next);
                if self.keep == Keep::Record {
                    self.record.log.push(next);
                }
                Some(self.verifier.tip().view)
            };
            self.client.read_log(tip, take).await;
            if let Some(deployment) = self.ledger.deployment(self.record.deployment)
                && deployment.first_open() >= open
            {
                return Auditor::check_program(deployment, self.client.engine());
            }
            self.host.sleep(timing::RETRY).await;
        }
    }

    fn deployment(&self) -> Result<&Deployment> {
        let deployment = self.ledger.deployment(self.record.deployment);
        deployment.context("the log has no such deployment")
    }
}
