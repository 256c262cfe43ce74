//! `bidder post`, `unpost`, `post-file` and `postings`.

use super::{Bidder, check_not_retired};
use crate::{print_line, tables};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_agent::postings::{self, Confirmed, Doubt, Dropped, Poster};
use bulkhead_client::{Error, Post};
use bulkhead_language::table::{self, Rows};
use bulkhead_primitives::Window;
use bulkhead_protocol::{bidder::Calendar, ledger::OPEN_ROUNDS};
use serde_json::json;
use std::{collections::BTreeSet, path::Path};

/// What is posted only if its sender says so, since one load could then go to two carriers.
#[derive(Debug, Default, clap::Args, Clone, Copy)]
pub struct Again {
    /// Post references that another round has too
    #[arg(long)]
    repost: bool,
    /// Post references that have been awarded, so that they may be awarded once more
    #[arg(long)]
    reaward: bool,
    /// Post references that were cancelled
    #[arg(long)]
    revive: bool,
    /// Vouch that none was awarded or cancelled in a round that the operators have lost
    #[arg(long)]
    unrecorded: bool,
}

/// What a file does only if its sender says so, since it is most often an old file that is sent again.
#[derive(Debug, clap::Args, Clone, Copy)]
pub struct Meant {
    /// Change the postings that this round has under the same references
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    again: Again,
    /// Post dates that are past, and amounts of zero
    #[arg(long)]
    unusual: bool,
}

impl Meant {
    fn confirmed(self, is_single: bool) -> Confirmed {
        let flags = [
            (Doubt::Replace, self.replace),
            (Doubt::Repost, self.again.repost),
            (Doubt::Reaward, self.again.reaward),
            (Doubt::Revive, self.again.revive),
            (Doubt::Unrecorded, self.again.unrecorded),
            (Doubt::Unusual, self.unusual),
        ];
        let set = flags.into_iter().filter(|(_, is_set)| *is_set);
        let doubts = set.map(|(doubt, _)| doubt).collect();
        Confirmed { doubts, is_single }
    }
}

impl Bidder {
    /// Without parameters it withdraws.
    pub(super) async fn post_one(
        &self,
        reference: u64,
        parameters: Option<&str>,
        inputs: &str,
        again: Again,
    ) -> Result<()> {
        self.check_poster()?;
        let shape = self.interface().posted_shape();
        bulkhead_language::json_text::check_keys(parameters.unwrap_or_default())?;
        let posting = table::Posting {
            reference,
            parameters: parameters.map(|text| table::value(text, &shape)),
            inputs: bulkhead_language::json_text::parse(inputs.as_bytes())
                .and_then(serde_json::from_value)
                .context("--inputs must be a JSON object")?,
        };
        let meant = Meant {
            replace: true,
            again,
            unusual: parameters.is_some(),
        };
        self.post(vec![(0, Ok(posting))], meant.confirmed(true), |_, why| why)
            .await
    }

    pub(super) async fn post_file(&self, file: &Path, meant: Meant) -> Result<()> {
        self.check_poster()?;
        let rows = tables::read_postings(file, self.interface())?;
        ensure!(!rows.is_empty(), "there are no postings in the file");
        let complain = |line, why: String| tables::complaint(file, line, &why);
        self.post(rows, meant.confirmed(false), complain).await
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
        let calendar = self.calendar_and_time().await?;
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
        confirmed: Confirmed,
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
            let checking = async {
                self.check_open(window, &posts).await?;
                // Its first attempt has passed, and a repeat replaces nothing that has come since.
                if !self
                    .client
                    .has_begun(window, self.request_name, &posts)
                    .await
                {
                    let wrong = self.objections(window, &posts, &confirmed).await?;
                    if !wrong.is_empty() {
                        return Err(refuse(on_lines(wrong)));
                    }
                }
                anyhow::Ok(())
            };
            if let Err(refusal) = checking.await {
                let Some(name) = self.request_name else {
                    return Err(refusal);
                };
                // A folder that is lost may have had it saved.
                let recognizing = self.client.recognize_posts(window, name, &posts);
                ensure!(self.patiently(recognizing).await??, refusal);
            }
        }
        if self.is_repeat(window).await?
            && let Some(dropped) = self.dropped(round).await?
        {
            bail!("{dropped}");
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

    async fn dropped(&self, round: u64) -> Result<Option<Dropped>> {
        if self.client.known_calendar().is_none() {
            self.patiently(self.client.calendar()).await?;
        }
        Ok(Dropped::of(&self.client, round))
    }

    /// Why some of the posts are not to be sent, each with its index.
    async fn objections(
        &self,
        window: Window,
        posts: &[Post],
        confirmed: &Confirmed,
    ) -> Result<Vec<(usize, String)>> {
        let round = window.round + 1;
        self.catch_up(window.round).await?;
        let poster = Poster {
            home: &self.home,
            client: &self.client,
        };
        let slips = poster.slips(round, posts, confirmed);
        let slips = self.patiently(Box::pin(slips)).await.context(
            "nothing was sent, since this folder has not yet read what became of the party's earlier postings; \
             run the command again, and it goes on from there",
        )??;
        let own = self.client.own_postings(round).await?;
        let posted: BTreeSet<u64> = own.iter().map(|it| it.latest.reference).collect();

        let mut wrong = Vec::new();
        for slip in slips {
            let advice = match posts[slip.row].parameters {
                Some(_) => format!("if that is meant, say so with --{}", slip.doubt.name()),
                None => "a round that is listed takes no more changes".into(),
            };
            wrong.push((slip.row, format!("{}; {advice}", slip.reason)));
        }
        // The withdrawal would be saved, and its sender would think that it had stopped something.
        let is_meant = confirmed.doubts.contains(&Doubt::Repost)
            || (confirmed.is_single && self.round.is_some());
        if !is_meant && wrong.is_empty() {
            for (index, post) in posts.iter().enumerate() {
                let reference = post.reference;
                if post.parameters.is_none() && !posted.contains(&reference) {
                    wrong.push((
                        index,
                        format!("{reference} is not posted for round {round}"),
                    ));
                }
            }
        }
        let room = self.patiently(self.client.posting_room(window)).await??;
        let shortage = room.shortage_for(posts);
        wrong.extend(shortage.map(|(index, shortage)| (index, shortage.to_string())));
        Ok(wrong)
    }

    /// Without `--round`: those of the round that is running, and those for the next.
    pub(super) async fn postings(&self) -> Result<()> {
        self.check_poster()?;
        let calendar = self.calendar_and_time().await?;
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
