//! `bidder post`, `unpost`, `post-file` and `postings`.

use super::{Bidder, check_not_retired};
use crate::{print_line, tables};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_agent::postings;
use bulkhead_client::{Error, OwnPosting, Post};
use bulkhead_language::table::{self, Rows};
use bulkhead_primitives::Window;
use bulkhead_protocol::{bidder::Calendar, ledger::OPEN_ROUNDS};
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

/// What a file does only if its sender says so, since it is most often an old file that is sent again.
#[derive(Debug, clap::Args, Clone, Copy)]
pub struct Meant {
    /// Change the postings that this round has under the same references
    #[arg(long)]
    replace: bool,
    /// Post references that the round before has too
    #[arg(long)]
    repost: bool,
}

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
        let meant = Meant {
            replace: true,
            repost: self.round.is_some(),
        };
        self.post(vec![(0, Ok(posting))], meant, "--round", |_, why| why)
            .await
    }

    pub(super) async fn post_file(&self, file: &Path, meant: Meant) -> Result<()> {
        self.check_poster()?;
        let rows = tables::read_postings(file, self.interface())?;
        ensure!(!rows.is_empty(), "there are no postings in the file");
        let complain = |line, why: String| tables::complaint(file, line, &why);
        self.post(rows, meant, "--repost", complain).await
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

    /// `repost_option` is the one that sets `meant.repost`. `complain` words what is wrong with the row on some line.
    async fn post(
        &self,
        rows: Rows<table::Posting>,
        meant: Meant,
        repost_option: &str,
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
            let late_changes = || self.late_changes(round, &posts, repost_option);
            if !meant.repost && !late_changes().await?.is_empty() {
                // They may be changes to postings that the folder has lost.
                self.catch_up(window.round).await?;
                let late = late_changes().await?;
                if !late.is_empty() {
                    return Err(refuse(on_lines(late)));
                }
            }
            if !meant.replace {
                self.catch_up(window.round).await?;
                let replacing = self.replacements(round, &posts).await?;
                if !replacing.is_empty() {
                    return Err(refuse(on_lines(replacing)));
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

    /// The posts that would change a posting of this round.
    async fn replacements(&self, round: u64, posts: &[Post]) -> Result<Vec<(usize, String)>> {
        let own = self.client.own_postings(round).await?;
        let standing = own.iter().filter(|it| it.latest.parameters.is_some());
        let standing: BTreeMap<_, _> = standing.map(|it| (it.latest.reference, it)).collect();
        let mut replacing = Vec::new();
        for (index, post) in posts.iter().enumerate() {
            let reference = post.reference;
            if let Some(posted) = standing.get(&reference)
                && post.parameters.is_some()
                && !self.is_unchanged(posted, post)
            {
                let why = format!(
                    "{reference} is posted for round {round} already, with other values; \
                     if you mean to change it, say so with --replace"
                );
                replacing.push((index, why));
            }
        }
        Ok(replacing)
    }

    /// An input whose value was lost with a disk counts as changed.
    fn is_unchanged(&self, posted: &OwnPosting, post: &Post) -> bool {
        let interface = self.interface();
        let words = |index: u8, value: &Value| {
            let shape = &interface.inputs[usize::from(index)].shape;
            interface.from_json(shape, value).ok()
        };
        let before = posted.inputs.iter().map(|(index, text)| {
            let value = text.as_ref().and_then(|it| serde_json::from_str(it).ok());
            (*index, value.and_then(|it| words(*index, &it)))
        });
        let after = post
            .inputs
            .iter()
            .map(|(index, it)| (*index, words(*index, it)));
        posted.latest.parameters.as_deref() == post.parameters.as_deref() && before.eq(after)
    }

    /// The references that this party has posted for a round. One that has not opened is not listed yet.
    async fn references_in(&self, round: u64) -> Result<BTreeSet<u64>> {
        let calendar = self.patiently(self.client.calendar()).await?;
        if round >= self.posting_round(&calendar) {
            let own = self.client.own_postings(round).await?;
            return Ok(own.iter().map(|it| it.latest.reference).collect());
        }
        let listed = self.patiently(self.client.postings(round)).await?;
        Ok(listed.iter().flatten().map(|it| it.reference).collect())
    }

    /// The posts that were most likely meant for an earlier round. A change that slid into this one
    /// would post the load twice, and a withdrawal would be saved while its auction runs.
    async fn late_changes(
        &self,
        round: u64,
        posts: &[Post],
        repost_option: &str,
    ) -> Result<Vec<(usize, String)>> {
        let own = self.client.own_postings(round).await?;
        let posted: BTreeSet<u64> = own.iter().map(|it| it.latest.reference).collect();
        let previous = round - 1;
        let past = self.references_in(previous).await?;

        let mut late = Vec::new();
        for (index, post) in posts.iter().enumerate() {
            let reference = post.reference;
            if posted.contains(&reference) {
                continue;
            }
            if past.contains(&reference) {
                let why = format!(
                    "{reference} was posted for round {previous}, which takes no more changes; \
                     if you mean round {round}, say so with {repost_option}"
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
