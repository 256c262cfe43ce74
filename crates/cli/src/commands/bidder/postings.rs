//! `bidder post`, `unpost`, `post-file` and `postings`.

use super::{Bidder, check_not_retired};
use crate::{print_line, tables};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_agent::postings;
use bulkhead_client::{Error, Post};
use bulkhead_language::table::{self, Rows};
use bulkhead_primitives::Window;
use bulkhead_protocol::{bidder::Calendar, ledger::OPEN_ROUNDS};
use serde_json::json;
use std::{collections::BTreeSet, path::Path};

impl Bidder {
    /// Without parameters it withdraws.
    pub(super) async fn post_one(
        &self,
        reference: u64,
        parameters: Option<&str>,
        inputs: &str,
    ) -> Result<()> {
        self.check_poster()?;
        let shape = self.interface().posted_shape();
        let posting = table::Posting {
            reference,
            parameters: parameters.map(|text| table::value(text, &shape)),
            inputs: serde_json::from_str(inputs).context("--inputs must be a JSON object")?,
        };
        self.post(vec![(0, Ok(posting))], |_, why| why).await
    }

    pub(super) async fn post_file(&self, file: &Path) -> Result<()> {
        self.check_poster()?;
        let rows = tables::read_postings(file, self.interface())?;
        ensure!(!rows.is_empty(), "there are no postings in the file");
        self.post(rows, |line, why| tables::complaint(file, line, &why))
            .await
    }

    fn check_poster(&self) -> Result<()> {
        self.interface()
            .check_poster(self.client.party())
            .map_err(anyhow::Error::msg)
    }

    /// The first round that takes postings now.
    fn posting_round(&self, calendar: &Calendar) -> u64 {
        let first_stage = Window {
            stage: 0,
            ..calendar.open
        };
        first_stage.round + 1 + u64::from(self.is_over(calendar, first_stage))
    }

    /// The round that the user has named, or else the one after that whose auctions they last saw. Nothing
    /// else shows which round took postings when the command was given.
    async fn posting_round_in_mind(&self) -> Result<u64> {
        if let Some(round) = self.round {
            return Ok(round);
        }
        if let Some(listed) = self.round_in_mind()? {
            return Ok(listed + 1);
        }
        let calendar = self.patiently(self.client.calendar()).await?;
        bail!(
            "nothing was sent: name the round in which the auction is to run with `--round`. \
             Round {} takes postings now",
            self.posting_round(&calendar)
        );
    }

    /// Fails unless the round takes these posts.
    async fn check_open(&self, window: Window, posts: &[Post]) -> Result<()> {
        let round = window.round + 1;
        let calendar = self.patiently(self.client.calendar()).await?;
        check_not_retired(&calendar, round)?;
        if window < calendar.open {
            bail!("nothing was sent: round {round} takes no more postings");
        }
        if window.round >= calendar.open.round + OPEN_ROUNDS {
            bail!("nothing was sent: round {round} takes no postings yet");
        }
        let has_inputs = posts.iter().any(|post| !post.inputs.is_empty());
        if has_inputs && round >= calendar.open.round + OPEN_ROUNDS {
            bail!("nothing was sent: round {round} takes no inputs yet");
        }
        Ok(())
    }

    /// Takes back from the operators what a lost disk held. It reserves no versions, which would contest
    /// the bids of the party's other processes.
    async fn catch_up(&self, round: u64) -> Result<()> {
        Ok(self.patiently(self.client.catch_up(round)).await??)
    }

    /// `complain` words what is wrong with the row on some line.
    async fn post(
        &self,
        rows: Rows<table::Posting>,
        complain: impl Fn(usize, String) -> String,
    ) -> Result<()> {
        let lines: Vec<usize> = rows.iter().map(|(line, _)| *line).collect();
        let refuse = |wrong: Vec<(usize, String)>| {
            let wrong: Vec<_> = wrong
                .into_iter()
                .map(|(line, why)| complain(line, why))
                .collect();
            anyhow::anyhow!("nothing was sent:\n{}", wrong.join("\n"))
        };
        let on_lines = |wrong: Vec<(usize, String)>| {
            wrong
                .into_iter()
                .map(|(index, why)| (lines[index], why))
                .collect()
        };
        let posts = postings::check(rows, self.interface(), self.client.party()).map_err(refuse)?;

        let round = self.posting_round_in_mind().await?;
        let window = self.client.posting_window(round);
        let window = window
            .with_context(|| format!("nothing was sent: round {round} takes no more postings"))?;
        if !self.is_repeat(window).await? {
            self.check_open(window, &posts).await?;
            if self.round.is_none() && !self.late_changes(round, &posts).await?.is_empty() {
                // They may be changes to postings that the folder has lost.
                self.catch_up(window.round).await?;
                let late = self.late_changes(round, &posts).await?;
                if !late.is_empty() {
                    return Err(refuse(on_lines(late)));
                }
            }
        }

        let posting = self.client.post_named(window, self.request_name, posts);
        let submitted = self.patiently(posting).await;
        if submitted.is_err()
            && let Some(objection) = self.client.objection_to_terms(round).await
        {
            bail!("nothing was posted, since its inputs are not saved: {objection}");
        }
        let tickets = match submitted? {
            Err(Error::Orders(wrong)) => return Err(refuse(on_lines(wrong))),
            tickets => tickets?,
        };
        self.report_fates(window, tickets, round, "postings").await
    }

    /// The posts that were most likely meant for an earlier round. A change that slid into this one
    /// would post the load twice, and a withdrawal would be saved while its auction runs.
    async fn late_changes(&self, round: u64, posts: &[Post]) -> Result<Vec<(usize, String)>> {
        let own = self.client.own_postings(round).await?;
        let posted: BTreeSet<u64> = own.iter().map(|it| it.latest.reference).collect();
        let previous = round - 1;
        let listed = self.patiently(self.client.postings(previous)).await?;
        let past: BTreeSet<u64> = listed.iter().flatten().map(|it| it.reference).collect();

        let mut late = Vec::new();
        for (index, post) in posts.iter().enumerate() {
            let reference = post.reference;
            if posted.contains(&reference) {
                continue;
            }
            if past.contains(&reference) {
                let why = format!(
                    "{reference} was posted for round {previous}, which takes no more changes; \
                     if you mean round {round}, say so with --round"
                );
                late.push((index, why));
            } else if post.parameters.is_none() {
                late.push((
                    index,
                    format!("{reference} is not posted for round {round}"),
                ));
            }
        }
        Ok(late)
    }

    /// Without `--round`: those of the round that is running, and those for the next.
    pub(super) async fn postings(&self) -> Result<()> {
        self.check_poster()?;
        let calendar = self.patiently(self.client.calendar()).await?;
        let next = self.posting_round(&calendar);
        let rounds = match self.round {
            Some(round) => round..=round,
            None => calendar.open.round..=next,
        };
        for round in rounds {
            let Some(window) = self.client.posting_window(round) else {
                continue;
            };
            let mut listed = Vec::new();
            if calendar.retired_before(round).is_some() {
                eprintln!("Round {round} will never open, since the rule is retired.");
            } else if round < next {
                let answer = self
                    .patiently(postings::fetch_listed(&self.client, round))
                    .await?;
                listed = answer.with_context(|| {
                    format!("round {round} is so old that only the public record can tell")
                })?;
            } else if window.round < calendar.open.round + OPEN_ROUNDS {
                self.catch_up(window.round).await?;
            }
            // The inputs that came with the postings are in sheets of their own round.
            let open_rounds = calendar.open.round..calendar.open.round + OPEN_ROUNDS;
            if open_rounds.contains(&round) && calendar.retired_before(round).is_none() {
                self.catch_up(round).await?;
            }
            let own = self.client.own_postings(round).await?;
            for posting in postings::describe(&self.client, round, &own, &listed) {
                print_line(json!(posting))?;
            }
        }
        Ok(self.client.flush().await?)
    }
}
