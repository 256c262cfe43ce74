//! Auditing a running cluster.

use crate::{files, home, print_line, values::seconds};
use anyhow::{Context, Result, ensure};
use bulkhead_audit::{Findings, LiveAudit, fetch_as_party};
use bulkhead_client::{Client, Config, Error};
use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::Window;
use bulkhead_protocol::genesis::Cluster;
use serde_json::json;
use std::{
    fmt::Display,
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

#[derive(Debug, clap::Args)]
#[group(id = "live_arguments")]
pub struct Arguments {
    /// Audit the running cluster. Name an operator's identity.key or another auditor's key, with
    /// --cluster and --deployment, or the folder of a party that `bulkhead admin auditor` has named
    #[arg(long, value_name = "HOME|KEY")]
    live: Option<PathBuf>,
    /// The name under which the rule is deployed
    #[arg(long, value_name = "NAME", requires = "live")]
    deployment: Option<String>,
    /// Go on with each later window, a line for each, until one is unsound or the rule is retired
    #[arg(long, requires = "live", conflicts_with = "out")]
    follow: bool,
    /// Leave out the rounds before this one, such as those that an earlier audit has checked
    #[arg(long, value_name = "N", requires = "live", conflicts_with = "out")]
    from_round: Option<u64>,
    /// Also write the record to this new folder, to audit offline. It shows who has bid where
    #[arg(long, value_name = "DIR", requires = "live")]
    out: Option<PathBuf>,
    /// How long to wait for the log, or for one shard's record. With --follow a late record is only
    /// warned of
    #[arg(long = "patience", value_name = "SECONDS", default_value = "300", value_parser = seconds)]
    timeout: Duration,
}

pub fn run(arguments: Arguments, cluster: Option<&Path>, json: bool) -> Result<()> {
    let identity = arguments
        .live
        .as_ref()
        .context("name a record, or use --live")?;
    let cluster = cluster.map(files::read_toml::<Cluster>).transpose()?;
    let deployment = arguments.deployment.clone();
    if identity.is_dir() {
        return home::with_present_key(identity, arguments.timeout, |own| {
            let config = Config {
                cluster: cluster.clone().unwrap_or(own.cluster),
                deployment: deployment.clone().unwrap_or(own.deployment),
                ..own
            };
            arguments.run_as(config, json)
        });
    }
    let key = files::read_key(identity)?;
    let cluster = cluster.context("with a key, name the cluster's file with --cluster")?;
    let deployment = deployment.context("with a key, name the rule with --deployment")?;
    arguments.run_as(Config::new(cluster, deployment, key), json)
}

impl Arguments {
    fn run_as(&self, config: Config, json: bool) -> Result<()> {
        if let Some(out) = &self.out {
            ensure!(!out.exists(), "{} exists already", out.display());
        }
        // An audit signs nothing, so its client's journals are of no worth.
        let scratch = tempfile::tempdir()?;
        let runtime = Runtime::new(Threads { light: 2, heavy: 2 })?;
        let host = runtime.host(scratch.path());
        runtime.block_on(self.audit(host, config, json))
    }

    async fn audit(&self, host: Host, mut config: Config, json: bool) -> Result<()> {
        config.start_patience = Some(self.timeout);
        let client = Client::start(host.clone(), config.clone()).await?;
        if let Some(out) = &self.out {
            let (record, found) = fetch_as_party(&client, self.timeout).await?;
            record.write(out, client.engine())?;
            return super::report(found, json);
        }
        let mut audit = match self.from_round {
            Some(round) => LiveAudit::begin_at(client.clone(), self.timeout, round).await?,
            None => LiveAudit::begin(client.clone(), self.timeout).await?,
        };
        let first_round = audit.findings()?.from_round.unwrap_or(0);
        if first_round > self.from_round.unwrap_or(0) {
            warn(format!(
                "the rounds before {first_round} are from before a refounding, and are not checked"
            ));
        }
        if self.follow {
            return tokio::select! {
                biased;
                error = client.stopped() => Err(error.into()),
                outcome = client.unless_key_replaced(follow(audit, json)) => outcome?,
                error = self.until_shut_out(&host, &config) => Err(error),
            };
        }
        let found = audit.check_all().await?;
        if let Some(round) = self.from_round {
            ensure!(
                found.windows > 0,
                "round {round} has not closed, so nothing was checked; --follow waits for it"
            );
        }
        super::report(found, json)
    }

    /// Operators fall silent towards a key that is retired, which looks like a long round. Only a new
    /// greeting is refused aloud.
    async fn until_shut_out(&self, host: &Host, config: &Config) -> anyhow::Error {
        loop {
            host.sleep(self.timeout).await;
            match Client::start(host.clone(), config.clone()).await {
                Ok(client) => {
                    if host.timeout(self.timeout, client.is_auditor()).await == Some(false) {
                        return anyhow::anyhow!(
                            "the audit cannot go on, since this key is no longer an auditor's"
                        );
                    }
                }
                Err(error @ Error::Unanswered) => warn(error),
                Err(error) => {
                    let advice = "the audit cannot go on; if the key has been rotated, start it again with the new one";
                    return anyhow::Error::new(error).context(advice);
                }
            }
        }
    }
}

fn warn(words: impl Display) {
    writeln!(std::io::stderr(), "warning: {words}").ok();
}

async fn follow(mut audit: LiveAudit, json: bool) -> Result<()> {
    let mut found = audit.findings()?;
    while let Some(window) = audit.follow(warn).await? {
        let before = std::mem::replace(&mut found, audit.findings()?);
        show(window, &before, &found, json)?;
    }
    if json {
        return Ok(());
    }
    super::report(found, json)
}

/// One line for what a window has added to the findings.
fn show(window: Window, before: &Findings, after: &Findings, json: bool) -> Result<()> {
    let Window { round, stage, .. } = window;
    let bids = after.bids - before.bids;
    let results = after.results - before.results;
    let thinly_held = &after.thinly_held[before.thinly_held.len()..];
    let named_bidders = after.named_bidders.difference(&before.named_bidders);
    let named: Vec<_> = after.blamed.iter().chain(named_bidders).cloned().collect();
    let mut unvouched = after.unvouched.clone();
    unvouched.retain(|shard| !before.unvouched.contains(shard));
    if json {
        return print_line(json!({
            "round": round,
            "stage": stage,
            "bids": bids,
            "results": results,
            "named": named,
            "thinly_held": thinly_held,
            "unvouched": unvouched,
        }));
    }
    let mut line = format!("round {round}, stage {stage} is sound: {bids} bids, {results} results");
    if !named.is_empty() {
        line += &format!("; named: {}", named.join(", "));
    }
    if !thinly_held.is_empty() {
        line += &format!("; {} sheets are in few books", thinly_held.len());
    }
    if let Some(lack) = super::describe(&unvouched) {
        line += &format!("; vouchers: {lack}");
    }
    print_line(line)
}
