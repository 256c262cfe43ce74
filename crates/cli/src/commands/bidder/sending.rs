//! The commands that send or withdraw bids, and `bidder sheets`.

use super::{
    notes::Shown,
    session::{Input, POLL, Session, copy_fields},
};
use crate::{
    agent_calls::{Refusal, print_notes},
    print_line, print_line_and_go_on,
};
use anyhow::{Context, Result, anyhow, bail};
use axum::{
    body::Bytes,
    http::{Method, Request, StatusCode, header},
};
use bulkhead_agent::model::confirming::CONFIRM;
use bulkhead_language::json_text;
use bulkhead_primitives::AuctionId;
use serde_json::{Value, json};
use std::{fs, io::Write, path::Path};
use tokio::time::{Instant, sleep};

const NAME_THE_ROUND: &str = "nothing was sent: each round numbers its auctions afresh, so name the round with `--round`, \
    or list its auctions with `auctions` first";

#[derive(Debug, clap::Args)]
pub struct Slot {
    /// The program's name for this kind of bid
    input: String,
    /// The auction's number, as `auctions` shows it
    auction: AuctionId,
    /// A party may hold one bid in each slot
    #[arg(long, default_value_t = 0)]
    slot: u8,
}

/// A request that signs something.
pub struct Change<'a> {
    pub method: Method,
    /// It may have a query.
    pub path: String,
    pub body: Bytes,
    /// Set if the body is a CSV file's.
    pub file: Option<&'a Path>,
}

impl Change<'_> {
    pub fn new(method: Method, path: String, body: impl Into<Bytes>) -> Self {
        Self {
            method,
            path,
            body: body.into(),
            file: None,
        }
    }
}

/// A bid as it was typed. A string needs no quotes, and an amount keeps all its digits.
fn as_json(text: &str, input: &Input) -> Result<Value> {
    json_text::check_keys(text)?;
    let schema = input.schema.pointer("/anyOf/0").unwrap_or(&input.schema);
    let is_written_out = schema["type"] == "string" || schema.get("x-unit").is_some();
    let is_optional = input.schema.get("anyOf").is_some();
    Ok(match json_text::parse(text.as_bytes()) {
        Ok(Value::Null) if is_optional => Value::Null,
        Ok(json) if json.is_string() || !is_written_out => json,
        _ => text.into(),
    })
}

impl Session<'_> {
    /// Nothing shows which round was open when the command was given: the operators may answer
    /// late, and a close by hand is in no schedule.
    async fn round_to_bid_in(&self, input: &str) -> Result<(u64, Input)> {
        let listed = self.round_in_mind(Shown::Auctions).await?;
        let round = match listed {
            Some(round) => round,
            None => self.open_round().await?.round,
        };
        let program = self.program(round).await?;
        let input = program.input(input)?.clone();
        let round = match program.confirming_stage {
            Some(_) if input.name == CONFIRM => self.round_to_answer_in().await?,
            _ => listed.context(NAME_THE_ROUND)?,
        };
        Ok((round, input))
    }

    pub(super) async fn listed_round(&self) -> Result<u64> {
        let listed = self.round_in_mind(Shown::Auctions).await?;
        listed.context(NAME_THE_ROUND)
    }

    /// Without a value, it withdraws.
    pub(super) async fn bid(&self, place: &Slot, value: Option<&str>) -> Result<()> {
        let Slot { auction, slot, .. } = place;
        let (round, input) = self.round_to_bid_in(&place.input).await?;
        let path = format!("/v1/rounds/{round}/bids/{}/{auction}/{slot}", input.name);
        let change = match value {
            Some(text) => Change::new(Method::PUT, path, as_json(text, &input)?.to_string()),
            None => Change::new(Method::DELETE, path, ""),
        };
        self.send(round, change).await
    }

    pub(super) async fn upload(&self, input: &str, file: &Path, may_revive: bool) -> Result<()> {
        let (round, input) = self.round_to_bid_in(input).await?;
        let text = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        let path = format!("/v1/rounds/{round}/bids/{}?revive={may_revive}", input.name);
        let change = Change {
            file: Some(file),
            ..Change::new(Method::POST, path, text)
        };
        self.send(round, change).await
    }

    pub(super) async fn withdraw_all(&self) -> Result<()> {
        let round = self.listed_round().await?;
        let path = format!("/v1/rounds/{round}/bids");
        self.send(round, Change::new(Method::DELETE, path, ""))
            .await
    }

    pub(super) async fn disown(&self) -> Result<()> {
        let round = self.open_round().await?.round;
        let change = Change::new(Method::POST, "/v1/account/disown".into(), "");
        self.send(round, change).await
    }

    /// Gives the answer, once it is saved or the patience is over.
    pub(super) async fn sign(&self, change: Change<'_>) -> Result<Value> {
        let joint = if change.path.contains('?') { '&' } else { '?' };
        let uri = format!("{}{joint}wait_ms={}", change.path, self.wait_ms());
        let mut request = Request::builder().method(change.method).uri(uri);
        if change.file.is_some() {
            request = request.header(header::CONTENT_TYPE, "text/csv");
        }
        if let Some(name) = self.request_name {
            request = request.header("Idempotency-Key", name);
        }
        let answer = self.ask(request.body(change.body)?, change.file).await?;
        let answer: Value = serde_json::from_slice(&answer)?;
        print_notes(&answer, change.file);
        if answer["repeat"] == true {
            let note = "a request of this name was sent before, so this is what became of that one, with its values";
            writeln!(std::io::stderr(), "note: {note}").ok();
        }
        Ok(answer)
    }

    /// Prints what has become of the bids, and fails unless all are saved.
    pub(super) async fn send(&self, round: u64, change: Change<'_>) -> Result<()> {
        let answer = match self.sign(change).await {
            Ok(answer) => answer,
            Err(error) => return Err(explain(round, error)),
        };
        let mut line = json!({"round": round});
        copy_fields(&answer, &["bids", "status", "repeat"], &mut line);
        if answer["status"] == "saved" {
            return print_line_and_go_on(line);
        }
        let path = format!("/v1/rounds/{round}/sheets?unchecked=true");
        let sheets: Vec<Value> = self.agent.get_json(&path).await?;
        let objection = sheets.iter().rev().find_map(|it| it["objection"].as_str());
        if let Some(reason) = objection {
            line["objection"] = reason.into();
        }
        print_line_and_go_on(line)?;
        match objection {
            Some(reason) => bail!("the operators do not take a sheet: {reason}"),
            None => bail!("a sheet is not saved yet, though it may still be; `sheets` tries again"),
        }
    }

    pub(super) async fn sheets(&self) -> Result<()> {
        let open = self.open_round().await?.round;
        let round = self.round_in_mind(Shown::Auctions).await?.unwrap_or(open);
        self.check_not_retired(round).await?;
        let path = format!("/v1/rounds/{round}/sheets");
        let mut sheets: Vec<Value> = self.get_json(&path).await?;
        let began = Instant::now();
        let is_due = |it: &Value| it["status"] == "pending" && it["objection"].is_null();
        while sheets.iter().any(is_due) && began.elapsed() < self.patience {
            sleep(POLL).await;
            sheets = self.get_json(&format!("{path}?unchecked=true")).await?;
        }
        for sheet in sheets {
            let mut line = json!({"round": round});
            for (field, value) in sheet.as_object().into_iter().flatten() {
                match (field.as_str(), value.as_str(), sheet["status"].as_str()) {
                    ("reason", Some(why), Some(it)) => {
                        line["status"] = format!("{it}: {why}").into()
                    }
                    ("reason", ..) => {}
                    _ => line[field] = value.clone(),
                }
            }
            print_line(line)?;
        }
        Ok(())
    }
}

/// Prints the status of bids that were signed all the same, and says what to do about a round that is over.
fn explain(round: u64, error: anyhow::Error) -> anyhow::Error {
    let Some(refusal) = error.downcast_ref::<Refusal>() else {
        return error;
    };
    if let Some(status) = &refusal.status {
        // The refusal matters more than a reader that has gone.
        print_line(json!({"round": round, "status": status})).ok();
    } else if refusal.code == StatusCode::CONFLICT && refusal.to_string().ends_with("has closed") {
        return anyhow!(
            "nothing was sent: {refusal}, and the next round numbers its auctions afresh; `auctions` lists them"
        );
    }
    error
}
