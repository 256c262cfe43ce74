//! `shipper find` and `shipper network`: the carriers that a shipper has approved.

use crate::{
    agent_calls::{Agent, items, print_notes},
    print_line,
};
use anyhow::{Context, Result};
use axum::http::{Method, Request, header};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::Value;
use std::{fs, path::PathBuf};

#[derive(Debug, clap::Subcommand)]
pub enum Action {
    /// Find carriers in the directory
    Find {
        /// The start of a company's name, or a carrier number
        search: String,
    },
    /// Keep lists of approved carriers, for `add --network`. A change counts from the next round on
    #[command(subcommand)]
    Network(NetworkAction),
}

#[derive(Debug, clap::Subcommand)]
pub enum NetworkAction {
    /// Show your networks, or the carriers of one
    List {
        /// Your own name for it
        name: Option<String>,
    },
    /// Add carriers to a network, which is made if need be
    Add(Carriers),
    /// Remove carriers from a network
    Remove(Carriers),
    /// Give a network these carriers, and no others
    Set(Carriers),
    /// Delete a network that no live load is offered to
    Delete {
        /// Your own name for it
        name: String,
    },
}

#[derive(Debug, clap::Args)]
pub struct Carriers {
    /// Your own name for the network
    name: String,
    /// Each as a party, such as carrier-100003, or by its carrier number
    #[arg(required_unless_present = "file")]
    carriers: Vec<String>,
    /// A CSV file with the column party or carrier_number
    #[arg(long, value_name = "FILE", conflicts_with = "carriers")]
    file: Option<PathBuf>,
}

fn path_of(name: &str) -> String {
    format!(
        "/v1/networks/{}",
        utf8_percent_encode(name, NON_ALPHANUMERIC)
    )
}

impl Action {
    pub async fn run(&self, agent: &Agent<'_>) -> Result<()> {
        let search = match self {
            Self::Network(action) => return action.run(agent).await,
            Self::Find { search } => serde_urlencoded::to_string([("search", search)])?,
        };
        let found: Value = agent.get_json(&format!("/v1/directory?{search}")).await?;
        if found["has_more"] == true {
            eprintln!("note: there are more; give more of the name");
        }
        items(&found["parties"]).try_for_each(print_line)
    }
}

impl NetworkAction {
    async fn run(&self, agent: &Agent<'_>) -> Result<()> {
        match self {
            Self::List { name: None } => {
                items(&agent.get_json("/v1/networks").await?).try_for_each(print_line)
            }
            Self::List { name: Some(name) } => {
                let network: Value = agent.get_json(&path_of(name)).await?;
                items(&network["parties"]).try_for_each(print_line)
            }
            Self::Add(carriers) => carriers.send(agent, Method::POST, "/add").await,
            Self::Remove(carriers) => carriers.send(agent, Method::POST, "/remove").await,
            Self::Set(carriers) => carriers.send(agent, Method::PUT, "").await,
            Self::Delete { name } => {
                let request = Request::delete(path_of(name)).body(Default::default())?;
                agent.ask(request, None).await.map(drop)
            }
        }
    }
}

impl Carriers {
    async fn send(&self, agent: &Agent<'_>, method: Method, verb: &str) -> Result<()> {
        let request = Request::builder()
            .method(method)
            .uri(path_of(&self.name) + verb);
        let request = match &self.file {
            Some(file) => {
                let text =
                    fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
                request
                    .header(header::CONTENT_TYPE, "text/csv")
                    .body(text.into())?
            }
            None => request.body(serde_json::to_vec(&self.carriers)?.into())?,
        };
        let answer = agent.ask(request, self.file.as_deref()).await?;
        let answer: Value = serde_json::from_slice(&answer)?;
        print_notes(&answer, self.file.as_deref());
        print_line(answer)
    }
}
