mod networks;

use crate::{
    agent_calls::{Agent, items, print_notes, with_agent},
    print, print_line, print_line_and_go_on,
};
use anyhow::{Context, Result, ensure};
use axum::http::{Request, header};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde_json::Value;
use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

const PATIENCE: Duration = Duration::from_secs(60);
const STATES: [&str; 9] = [
    "draft",
    "waiting",
    "open",
    "awarded",
    "cancelled",
    "expired",
    "refused",
    "ran",
    "unknown",
];

/// Keep loads on the board until they are awarded, expire or are cancelled
///
/// It works with or without a running agent. What is printed is JSON, a line at a time.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The shipper's folder
    home: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Add loads from a CSV file, with the column reference and one for each parameter
    ///
    /// Your own inputs may have columns too, such as terms.reserve. If any row is wrong, none is
    /// kept. To send a file again tenders nothing twice.
    Add {
        /// The loads
        file: PathBuf,
        #[command(flatten)]
        options: AddOptions,
    },
    /// Show the loads, the highest reference first
    List {
        #[command(flatten)]
        search: Search,
        /// Print a CSV file
        #[arg(long)]
        csv: bool,
    },
    /// Change a load's terms. In an open auction they count at once
    Terms {
        /// Of the load
        reference: String,
        /// All your own inputs to it, as JSON: '{"terms": {"reserve": 9000, "max_transit": 24}}'
        inputs: String,
        /// Give them to the open auction and to a waiting change alike, although that has other details and terms
        #[arg(long)]
        unusual: bool,
    },
    /// Ask for loads to be cancelled. Each is free only once its state is cancelled or expired
    Cancel(References),
    /// Post drafts, which are the loads that an earlier release left in this folder
    Resume(References),
    #[command(flatten)]
    Networks(networks::Action),
    /// Print what has happened to this party, in order
    Events {
        /// The id of the last event that you have
        #[arg(long, value_name = "ID", default_value_t = 0)]
        after: u64,
    },
}

#[derive(Debug, clap::Args, Serialize)]
struct AddOptions {
    /// Post them for no round that is due to close after this, as in 2027-01-12T18:00:00Z
    #[arg(long, value_name = "TIME")]
    expires: Option<String>,
    /// The last round in which they may run [default: a live load's; with no --expires either, the first]
    #[arg(long, value_name = "ROUND")]
    last_round: Option<u64>,
    /// The first [default: a live load's, or the first that takes postings]
    #[arg(long, value_name = "ROUND")]
    first_round: Option<u64>,
    /// The rounds from one auction of a load to its next [default: as many as fill a minute]
    #[arg(long, value_name = "ROUNDS")]
    every: Option<u32>,
    /// Offer them to this network of yours alone, or with '' to all [default: as the reference's last load was]
    #[arg(long, value_name = "NAME")]
    network: Option<String>,
    /// Tender these ended loads once more, by their ids, as in 12,40
    #[arg(long, value_name = "IDS")]
    again: Option<String>,
    /// Nothing needs these any more
    #[arg(long, hide = true, alias = "unrecorded", action = clap::ArgAction::Count)]
    #[serde(skip)]
    repost: u8,
    /// Replace live loads that differ
    #[arg(long)]
    replace: bool,
    /// Take dates that are past and amounts of zero
    #[arg(long)]
    unusual: bool,
    /// Keep nothing, and print the rows as they are understood
    #[arg(long)]
    dry_run: bool,
}

#[derive(Debug, clap::Args, Serialize)]
struct Search {
    /// Only those in this state
    #[arg(long, value_parser = STATES)]
    state: Option<String>,
    /// Only those with each of these words in their reference or a parameter
    #[arg(long, value_name = "WORDS")]
    search: Option<String>,
}

#[derive(Debug, clap::Args)]
struct References {
    /// Of the loads
    #[arg(required = true)]
    references: Vec<String>,
}

pub fn run(Arguments { home, action }: Arguments) -> Result<()> {
    with_agent(&home, PATIENCE, async |agent| match &action {
        Action::Add { file, options } => add(agent, file, options).await,
        Action::List { search, csv } => list(agent, search, *csv).await,
        Action::Terms {
            reference,
            inputs,
            unusual,
        } => change_terms(agent, reference, inputs, *unusual).await,
        Action::Cancel(references) => cancel(agent, references).await,
        Action::Resume(references) => resume(agent, references).await,
        Action::Networks(action) => action.run(agent).await,
        Action::Events { after } => events(agent, *after).await,
    })
}

pub async fn all_loads(agent: &Agent<'_>, query: &str) -> Result<Value> {
    let path = format!("/v1/loads?limit={}&{query}", u32::MAX);
    Ok(agent.get_json::<Value>(&path).await?["loads"].take())
}

async fn add(agent: &Agent<'_>, file: &Path, options: &AddOptions) -> Result<()> {
    let text = fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let path = format!("/v1/loads?{}", serde_urlencoded::to_string(options)?);
    let request = Request::post(path).header(header::CONTENT_TYPE, "text/csv");
    let answer = agent.ask(request.body(text.into())?, Some(file)).await?;
    let answer: Value = serde_json::from_slice(&answer)?;
    print_notes(&answer, Some(file));
    if options.dry_run {
        return items(&answer["rows"]).try_for_each(print_line);
    }
    print_line_and_go_on(&answer)?;
    check_saved(&answer)
}

async fn change_terms(
    agent: &Agent<'_>,
    reference: &str,
    inputs: &str,
    is_unusual: bool,
) -> Result<()> {
    let reference = utf8_percent_encode(reference, NON_ALPHANUMERIC);
    let request = Request::put(format!("/v1/loads/{reference}/terms?unusual={is_unusual}"));
    let answer = agent
        .ask(request.body(inputs.to_owned().into())?, None)
        .await?;
    let answer: Value = serde_json::from_slice(&answer)?;
    print_notes(&answer, None);
    print_line_and_go_on(&answer)?;
    check_saved(&answer)
}

fn check_saved(answer: &Value) -> Result<()> {
    ensure!(
        answer["status"] == "saved",
        "the loads are not saved yet, though they may still be; it is safe to run this again"
    );
    Ok(())
}

async fn list(agent: &Agent<'_>, search: &Search, is_csv: bool) -> Result<()> {
    let query = serde_urlencoded::to_string(search)?;
    if is_csv {
        let file = agent.get(&format!("/v1/loads.csv?{query}")).await?;
        return print(str::from_utf8(&file)?);
    }
    items(&all_loads(agent, &query).await?).try_for_each(print_line)
}

async fn cancel(agent: &Agent<'_>, references: &References) -> Result<()> {
    let loads = edit(agent, "cancel", references).await?;
    items(&loads).try_for_each(print_line_and_go_on)?;
    let in_states = |states: &[&str]| {
        let found = items(&loads).filter(|it| states.iter().any(|state| it["state"] == *state));
        Vec::from_iter(found.filter_map(|it| it["reference"].as_str()))
    };
    if !in_states(&["waiting", "open"]).is_empty() {
        eprintln!(
            "note: a load may still be awarded until `list` shows it as cancelled or expired"
        );
    }
    let late = in_states(&["awarded", "ran", "unknown"]).join(", ");
    ensure!(
        late.is_empty(),
        "it is too late to cancel {late}; look among your awards"
    );
    Ok(())
}

async fn resume(agent: &Agent<'_>, named: &References) -> Result<()> {
    let answer = edit(agent, "resume", named).await?;
    print_notes(&answer, None);
    let is_named = |load: &&Value| named.references.iter().any(|it| load["reference"] == *it);
    let loads = all_loads(agent, "").await?;
    items(&loads)
        .filter(is_named)
        .try_for_each(print_line_and_go_on)?;
    check_saved(&answer)
}

async fn edit(agent: &Agent<'_>, verb: &str, named: &References) -> Result<Value> {
    let body = serde_json::to_vec(&named.references)?;
    let request = Request::post(format!("/v1/loads/{verb}")).body(body.into())?;
    Ok(serde_json::from_slice(&agent.ask(request, None).await?)?)
}

async fn events(agent: &Agent<'_>, mut after: u64) -> Result<()> {
    loop {
        let page: Value = agent.get_json(&format!("/v1/events?after={after}")).await?;
        items(&page).try_for_each(print_line)?;
        match items(&page).last().and_then(|it| it["id"].as_u64()) {
            Some(last) => after = last,
            None => return Ok(()),
        }
    }
}
