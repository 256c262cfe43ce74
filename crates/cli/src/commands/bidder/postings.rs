//! `bidder post`, `unpost`, `post-file` and `postings`: loads that run once.

use super::{sending::Change, session::Session};
use crate::{
    agent_calls::{Agent, items},
    commands::shipper::all_loads,
    print_line, print_line_and_go_on,
};
use anyhow::{Context, Result, ensure};
use axum::http::Method;
use bulkhead_language::json_text;
use serde::Serialize;
use serde_json::{Value, json};
use std::{fs, path::PathBuf};

#[derive(Debug, clap::Subcommand)]
pub enum Action {
    /// Post an auction for one round, or change one, and wait until that is saved
    Post {
        /// A name of your own, by which you change or withdraw it
        reference: String,
        /// The program's parameters, without your own name, as JSON: '{"miles": 500}'
        #[arg(default_value = "{}")]
        parameters: String,
        /// Your own inputs to it, which are saved with it: '{"terms": {"reserve": 9000}}'. A change
        /// must give them again
        #[arg(long, value_name = "JSON", default_value = "{}")]
        inputs: String,
        #[command(flatten)]
        again: Again,
    },
    /// Take a posting back. If its auction is listed already, that may still award it
    Unpost {
        /// As it was posted
        reference: String,
    },
    /// Post many auctions, from a CSV file with the column reference and one for each parameter
    ///
    /// A row with true in the column withdraw, which may be left out, takes a posting back. Your own
    /// inputs may have columns too, such as terms.reserve. If any row is wrong, none is sent.
    PostFile {
        /// The postings
        file: PathBuf,
        #[command(flatten)]
        again: Again,
        /// Post dates that are past, and amounts of zero
        #[arg(long)]
        unusual: bool,
    },
    /// Show this party's postings, and the number of each auction once it is listed
    Postings,
}

/// What is posted only if its sender says so, since one load could then go to two carriers.
#[derive(Debug, Default, clap::Args)]
pub struct Again {
    /// Post references that have been awarded, so that they may be awarded once more
    #[arg(long)]
    reaward: bool,
    /// Post references that were cancelled
    #[arg(long)]
    revive: bool,
    /// Post just these ended loads once more, by their ids, as in 12,40
    #[arg(long, value_name = "IDS", conflicts_with_all = ["reaward", "revive", "repost"])]
    again: Option<String>,
    /// Post references whose loads have expired
    #[arg(long)]
    repost: bool,
    /// Replace live loads that differ
    #[arg(long)]
    replace: bool,
    /// Offer them to this network of yours alone, or with '' to all [default: as the reference's last load was]
    #[arg(long, value_name = "NAME")]
    network: Option<String>,
    /// Nothing needs this any more
    #[arg(long, hide = true)]
    unrecorded: bool,
}

#[derive(Serialize)]
struct Query {
    first_round: Option<u64>,
    again: Option<String>,
    network: Option<String>,
    replace: bool,
    unusual: bool,
}

impl Again {
    /// The ids of the ended loads that these rows may tender again. Any further id has no effect.
    async fn ids(&self, agent: &Agent<'_>, rows: &[u8]) -> Result<Option<String>> {
        if !self.reaward && !self.revive && !self.repost {
            return Ok(self.again.clone());
        }
        let text = String::from_utf8_lossy(rows);
        let is_meant = |load: &&Value| match load["state"].as_str() {
            Some("awarded" | "ran" | "unknown") => self.reaward,
            Some("cancelled") => self.revive,
            Some("expired") => true,
            _ => false,
        };
        let is_named = |load: &&Value| {
            load["reference"]
                .as_str()
                .is_some_and(|it| text.contains(it))
        };
        let loads = all_loads(agent, "").await?;
        let loads = items(&loads).filter(is_meant).filter(is_named);
        let ids = Vec::from_iter(loads.map(|it| it["id"].as_u64().unwrap_or(0).to_string()));
        Ok((!ids.is_empty()).then(|| ids.join(",")))
    }
}

impl Session<'_> {
    pub(super) async fn act_as_poster(&self, action: &Action) -> Result<()> {
        let agent = &self.agent;
        let (rows, file, again, unusual) = match action {
            Action::Postings => return self.postings().await,
            Action::Post {
                reference,
                parameters,
                inputs,
                again,
            } => {
                let read = |text: &str, what: &str| {
                    json_text::parse(text.as_bytes())
                        .with_context(|| format!("{what} must be a JSON object"))
                };
                let row = json!([{
                    "reference": reference,
                    "parameters": read(parameters, "the parameters")?,
                    "inputs": read(inputs, "--inputs")?,
                }]);
                (serde_json::to_vec(&row)?, None, again, true)
            }
            Action::Unpost { reference } => {
                let row = json!([{"reference": reference, "withdraw": true}]);
                (serde_json::to_vec(&row)?, None, &Again::default(), false)
            }
            Action::PostFile {
                file,
                again,
                unusual,
            } => {
                let text =
                    fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
                (text, Some(&**file), again, *unusual)
            }
        };
        let query = Query {
            first_round: self.round,
            again: again.ids(agent, &rows).await?,
            // Only a file can be an old one.
            replace: again.replace || file.is_none(),
            network: again.network.clone(),
            unusual,
        };
        let path = format!("/v1/loads?{}", serde_urlencoded::to_string(query)?);
        let change = Change {
            file,
            ..Change::new(Method::POST, path, rows)
        };
        self.report_postings(&self.sign(change).await?).await?;
        if let Action::Unpost { reference } = action {
            let loads = all_loads(agent, "state=open").await?;
            ensure!(
                items(&loads).all(|it| it["reference"] != *reference),
                "its auction is listed already, and may still award it; it gets no other"
            );
        }
        Ok(())
    }

    async fn report_postings(&self, answer: &Value) -> Result<()> {
        let ended = Vec::from_iter(items(&answer["ended"]).filter_map(Value::as_str)).join(", ");
        let round = match self.round {
            Some(round) => Some(round),
            None => self.status().await?.posting_round,
        };
        if answer["postings"] != 0 {
            let mut line =
                json!({"round": round, "postings": answer["postings"], "status": answer["status"]});
            if answer["repeat"] == true {
                line["repeat"] = true.into();
            }
            print_line_and_go_on(line)?;
        }
        ensure!(
            answer["status"] == "saved",
            "it is not saved yet, though it may still be; `postings` tries again"
        );
        ensure!(
            ended.is_empty(),
            "nothing was sent for {ended}, which ended before. To post a reference again, add --reaward if it was awarded, --revive if it was cancelled, or --repost if it has expired"
        );
        Ok(())
    }

    async fn postings(&self) -> Result<()> {
        let loads = all_loads(&self.agent, "").await?;
        for load in Vec::from_iter(items(&loads)).into_iter().rev() {
            let run = &load["run"];
            let round = run["round"]
                .as_u64()
                .or(load["span"]["first_round"].as_u64());
            if self.round.is_some() && self.round != round {
                continue;
            }
            let mut line = load.clone();
            line["round"] = round.into();
            line["status"] = if load["pending"] == true {
                "pending"
            } else {
                "saved"
            }
            .into();
            line["outcome"] = match load["state"].as_str() {
                _ if run.is_object() => json!({"fate": "listed", "auction": run["auction"]}),
                Some("draft" | "waiting") => Value::Null,
                Some("cancelled") => json!({"fate": "withdrawn"}),
                state => json!({"fate": state}),
            };
            print_line(line)?;
        }
        Ok(())
    }
}
