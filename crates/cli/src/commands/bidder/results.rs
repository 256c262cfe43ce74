//! `bidder results`.

use super::{
    notes::Place,
    session::{POLL, Program, Session, copy_fields},
};
use crate::{agent_calls::Events, print_line};
use anyhow::{Result, ensure};
use bulkhead_client::Error;
use bulkhead_primitives::Window;
use serde::Deserialize;
use serde_json::{Value, json};
use std::io::Write;

#[derive(Deserialize)]
pub struct Results {
    #[serde(flatten)]
    place: Place,
    lost: bool,
    pub auctions: Vec<Value>,
}

/// Gives each stage's results in turn, and waits for them.
pub struct Reader<'a> {
    session: &'a Session<'a>,
    /// Whatever comes before this is passed over.
    first: Place,
    wants_all: bool,
    events: Option<Events<'a>>,
}

impl Reader<'_> {
    pub async fn next(&mut self) -> Result<Results> {
        loop {
            let Some(events) = &mut self.events else {
                let path = format!(
                    "/v1/results?from={}&all={}",
                    self.first.round, self.wants_all
                );
                self.events = Some(self.session.agent.events(&path).await?);
                continue;
            };
            match events.next::<Results>().await? {
                Some(results) if results.place < self.first => {}
                Some(results) => {
                    self.first = results.place;
                    self.first.stage += 1;
                    return Ok(results);
                }
                // The agent has begun anew with the operators.
                None => {
                    self.events = None;
                    tokio::time::sleep(POLL).await;
                }
            }
        }
    }
}

impl Results {
    pub fn check_not_lost(&self) -> Result<()> {
        let Place { round, stage } = self.place;
        let window = Window {
            round,
            stage,
            ..Window::first(0)
        };
        ensure!(!self.lost, Error::Lost(window));
        Ok(())
    }

    fn print(&self, program: &Program) -> Result<()> {
        let line_of = |auction: &Value| {
            let mut line = json!({"round": self.place.round, "auction": auction});
            program.name_stage(&mut line, self.place.stage);
            line
        };
        if let Err(loss) = self.check_not_lost() {
            writeln!(std::io::stderr(), "warning: {loss}").ok();
            // A script would take silence to mean that nothing was awarded.
            let mut line = line_of(&Value::Null);
            line["outcome"] = "lost".into();
            return print_line(line);
        }
        for result in &self.auctions {
            let mut line = line_of(&result["auction"]);
            if result["guilty"].is_null() {
                line["outcome"] = "result".into();
                line["public"] = result["public"].clone();
            } else {
                line["outcome"] = "abort".into();
                line["guilty"] = result["guilty"].clone();
            }
            if !result["private"].is_null() {
                line["private"] = json!({&program.party: result["private"]});
            }
            copy_fields(result, &["load", "profiles"], &mut line);
            print_line(line)?;
        }
        Ok(())
    }
}

impl Session<'_> {
    pub(super) fn results_from(&self, first: Place, wants_all: bool) -> Reader<'_> {
        Reader {
            session: self,
            first,
            wants_all,
            events: None,
        }
    }

    pub(super) async fn open_place(&self) -> Result<Place> {
        let open = self.open_round().await?;
        Ok(Place {
            round: open.round,
            stage: open.stage,
        })
    }

    pub(super) async fn results(&self, follow: bool, all: bool) -> Result<()> {
        let open = self.open_place().await?;
        let is_named = self.round.is_some();
        let first = match self.round {
            Some(round) => Place::first_of(round),
            None => self.first_to_print(open).await?,
        };
        ensure!(
            first.round <= open.round + 1,
            "round {} has not opened",
            first.round
        );
        self.check_not_retired(first.round).await?;
        let mut reader = self.results_from(first, all);
        loop {
            let results = reader.next().await?;
            if is_named && !follow {
                results.check_not_lost()?;
            }
            let program = self.program(results.place.round).await?;
            results.print(&program)?;
            let next = after(results.place, &program);
            if !is_named {
                self.note_unprinted(next).await?;
            }
            if !follow && (!is_named || next.stage == 0) {
                return Ok(());
            }
            // A retirement comes at least one round before the end, so asking once a window finds it in time.
            if let Some(last) = self
                .status()
                .await?
                .last_round
                .filter(|it| *it < next.round)
            {
                eprintln!("The rule is retired, and round {last} was its last.");
                return Ok(());
            }
        }
    }

    async fn has_sent_in(&self, round: u64) -> Result<bool> {
        let path = format!("/v1/rounds/{round}/sheets?unchecked=true");
        Ok(!self.get_json::<Vec<Value>>(&path).await?.is_empty())
    }

    /// The first `results` begins with the first round in which this folder has sent something. It begins earlier if
    /// a stage has results for the party, which may have bid from another folder or been named by the rule.
    async fn first_to_print(&self, open: Place) -> Result<Place> {
        if let Some(place) = self.first_unprinted().await? {
            return Ok(place);
        }
        let status = self.status().await?;
        let end = open.max(Place::first_of(status.last_signed_round.unwrap_or(0)));
        let mut place = Place::first_of(status.admitted_in_round.unwrap_or(0));
        let mut reader = self.results_from(place, false);
        while place < end && !self.has_sent_in(place.round).await? {
            let results = reader.next().await?;
            if results.lost || !results.auctions.is_empty() {
                break;
            }
            place = after(place, &self.program(place.round).await?);
        }
        Ok(place)
    }
}

fn after(Place { round, stage }: Place, program: &Program) -> Place {
    if usize::from(stage) + 1 < program.stages.len() {
        let stage = stage + 1;
        return Place { round, stage };
    }
    Place::first_of(round + 1)
}
