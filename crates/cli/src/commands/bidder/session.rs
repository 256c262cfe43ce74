//! One command's calls to the agent, and what all commands need to know of rounds.

use crate::agent_calls::{Agent, Refusal};
use anyhow::{Context, Result, bail};
use axum::{
    body::Bytes,
    http::{Request, StatusCode},
};
use bulkhead_client::Error;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;
use std::{convert::Infallible, io::Write, path::Path, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// How often a command looks whether the operators have welcomed the agent.
const WELCOME_POLL: Duration = Duration::from_millis(2);
/// How often it asks again for anything else.
pub const POLL: Duration = Duration::from_millis(100);

pub struct Session<'a> {
    pub agent: Agent<'a>,
    pub home: &'a Path,
    /// As the user has named it.
    pub round: Option<u64>,
    pub request_name: Option<&'a str>,
    pub patience: Duration,
}

#[derive(Deserialize)]
pub struct Status {
    cluster: String,
    deployment: Option<String>,
    window: Option<OpenWindow>,
    pub admitted_in_round: Option<u64>,
    pub last_signed_round: Option<u64>,
    pub posting_round: Option<u64>,
    pub last_round: Option<u64>,
}

#[derive(Deserialize)]
struct OpenWindow {
    round: u64,
    stage: u8,
    closes_in_ms: Option<u64>,
    close_moved_ms: u64,
}

#[derive(Deserialize)]
pub struct Round {
    pub round: u64,
    pub stage: u8,
    pub closes_in_ms: Option<u64>,
    pub key: String,
    pub stage_keys: Vec<String>,
}

#[derive(Deserialize)]
pub struct Program {
    pub party: String,
    pub stages: Vec<String>,
    pub confirming_stage: Option<u8>,
    pub posted_parameters: Option<Value>,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
}

#[derive(Clone, Deserialize)]
pub struct Input {
    pub name: String,
    pub schema: Value,
    pub csv_template: String,
}

#[derive(Deserialize)]
pub struct Output {
    pub name: String,
    pub stage: u8,
    pub public: bool,
}

impl Program {
    pub fn input(&self, name: &str) -> Result<&Input> {
        let names = Vec::from_iter(self.inputs.iter().map(|it| it.name.as_str()));
        let input = self.inputs.iter().find(|it| it.name == name);
        input.with_context(|| format!("there is no input `{name}`, only {}", names.join(", ")))
    }

    /// Names a stage in a line of output, if there are several.
    pub fn name_stage(&self, line: &mut Value, stage: u8) {
        if let (Some(name), 2..) = (self.stages.get(usize::from(stage)), self.stages.len()) {
            line["stage"] = name.as_str().into();
        }
    }
}

/// Adds those that the answer has to a line of output.
pub fn copy_fields(answer: &Value, fields: &[&str], line: &mut Value) {
    for field in fields.iter().filter(|it| !answer[it].is_null()) {
        line[field] = answer[field].clone();
    }
}

impl Session<'_> {
    pub async fn status(&self) -> Result<Status> {
        self.agent.get_json("/v1/status").await
    }

    pub async fn until_welcomed(&self) -> Result<()> {
        let began = Instant::now();
        loop {
            let status = self.status().await?;
            if status.deployment.is_some() {
                return Ok(());
            } else if status.cluster == "not_admitted" {
                bail!(Error::Unknown);
            } else if began.elapsed() > self.patience {
                bail!(Error::Unanswered);
            }
            sleep(WELCOME_POLL.max(began.elapsed() / 20).min(POLL)).await;
        }
    }

    /// On standard error, since standard output is for JSON.
    pub async fn tell_of_moves(&self) -> Result<Infallible> {
        let mut told = None;
        loop {
            if let Some(it) = self.status().await?.window
                && it.close_moved_ms > 0
                && let moved = Some((it.round, it.stage, it.close_moved_ms))
                && std::mem::replace(&mut told, moved) != moved
            {
                let OpenWindow { round, stage, .. } = it;
                let seconds = it.closes_in_ms.unwrap_or(0) / 1000;
                let news = format!("round {round}, stage {stage} takes bids for {seconds} s more");
                writeln!(std::io::stderr(), "note: after an outage, {news}").ok();
            }
            sleep(5 * POLL).await;
        }
    }

    /// Repeats a request while the agent says that nothing was done, for want of operators.
    pub async fn ask(&self, request: Request<Bytes>, file: Option<&Path>) -> Result<Bytes> {
        // Through an agent that others use too, a change that is repeated could overtake a later one.
        let may_repeat = self.agent.is_ours() || request.method().is_safe();
        let began = Instant::now();
        loop {
            let outcome = self.agent.ask(request.clone(), file).await;
            let refusal = outcome.as_ref().err().and_then(|it| it.downcast_ref());
            let is_outage = |it: &Refusal| it.code == StatusCode::SERVICE_UNAVAILABLE;
            if !may_repeat || !refusal.is_some_and(is_outage) || began.elapsed() > self.patience {
                return outcome;
            }
            sleep(POLL).await;
        }
    }

    pub async fn patiently<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let seconds = self.patience.as_secs();
        let outcome = timeout(self.patience, work).await.ok();
        outcome.with_context(|| format!("too few operators answered in {seconds} s"))?
    }

    pub async fn get(&self, path: &str) -> Result<Bytes> {
        let request = Request::get(path).body(Bytes::new())?;
        self.patiently(self.ask(request, None)).await
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(serde_json::from_slice(&self.get(path).await?)?)
    }

    pub fn wait_ms(&self) -> u32 {
        self.patience.as_millis().try_into().unwrap_or(u32::MAX)
    }

    /// The round that takes bids now, on the operators' word.
    pub async fn open_round(&self) -> Result<Round> {
        self.get_json("/v1/rounds/open").await
    }

    pub async fn round(&self, round: u64) -> Result<Round> {
        self.get_json(&format!("/v1/rounds/{round}")).await
    }

    pub async fn program(&self, round: u64) -> Result<Program> {
        self.get_json(&format!("/v1/rounds/{round}/program")).await
    }

    pub async fn check_not_retired(&self, round: u64) -> Result<()> {
        if let Some(last) = self.status().await?.last_round.filter(|it| *it < round) {
            bail!("round {round} will never open: the rule is retired after round {last}");
        }
        Ok(())
    }
}
