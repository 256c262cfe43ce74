//! Signing postings, in the order in which their requests came.

use super::{check, doubts::Confirmed};
use crate::{
    arrivals::{Arrival, SlotId},
    bidder::{Bidder, TIMEOUT},
    bids::{Sent, canonical_value},
    problem::{Complaint, Problem},
    routes::respond,
};
use axum::http::StatusCode;
use bulkhead_client::{Post, RequestName};
use bulkhead_language::{
    interface::Interface,
    table::{self, Rows},
};
use bulkhead_primitives::Window;
use serde::Serialize;
use serde_json::{Map, Value};
use std::time::Duration;

/// One row of a request, as the agent has understood it.
#[derive(Clone, Serialize)]
pub struct ReadPosting {
    pub row: usize,
    pub reference: u64,
    /// `None` for a withdrawal.
    pub parameters: Option<Value>,
    pub inputs: Map<String, Value>,
}

impl ReadPosting {
    pub(super) fn of(row: usize, post: &Post, interface: &Interface) -> Self {
        let input = |(index, value): (&u8, &Value)| {
            let name = interface.inputs[usize::from(*index)].name.clone();
            (
                name,
                canonical_value(interface, *index, value).unwrap_or_default(),
            )
        };
        Self {
            row,
            reference: post.reference,
            parameters: post
                .parameters
                .as_ref()
                .map(|words| interface.posted_to_json(words)),
            inputs: post.inputs.iter().map(input).collect(),
        }
    }
}

impl Bidder {
    pub(super) fn check_poster(&self) -> Result<(), Problem> {
        let checked = self.interface().check_poster(self.client.party());
        checked.map_err(|reason| Problem::new(StatusCode::FORBIDDEN, reason))
    }

    /// The rows as posts and as they are understood, or all that is wrong with them. That needs no
    /// open round, so a file's flaws are told after the close too.
    pub(super) fn check_postings(
        &self,
        rows: Rows<table::Posting>,
    ) -> Result<(Vec<Post>, Vec<ReadPosting>), Problem> {
        let interface = self.interface();
        let numbers: Vec<_> = rows.iter().map(|(row, _)| *row).collect();
        let posts = check(rows, interface, self.client.party()).map_err(|wrong| {
            let complaints = wrong
                .into_iter()
                .map(|(row, error)| Complaint { row, error });
            Problem::in_rows("posting", complaints.collect())
        })?;
        if posts.is_empty() {
            return Err(Problem::invalid("there are no postings in it"));
        }
        let read = numbers.into_iter().zip(&posts);
        let read = read
            .map(|(row, post)| ReadPosting::of(row, post, interface))
            .collect();
        Ok((posts, read))
    }

    /// Sends all the rows or none, and then waits so long for them to be saved.
    pub(super) async fn post(
        &self,
        arrival: Arrival,
        name: Option<RequestName>,
        round: u64,
        rows: Rows<table::Posting>,
        confirmed: Confirmed,
        wait: Duration,
    ) -> Result<Sent, Problem> {
        let (posts, read) = self.check_postings(rows)?;
        let slots = posts.iter().map(|post| SlotId::Posting {
            reference: post.reference,
        });
        arrival.set_slots(slots.collect());
        let client = self.client.for_request();
        let checking = async {
            let window = self.window_for(round, &read).await?;
            self.prepare_to_sign(window).await?;
            // In our turn, no other request for these references is signed between the look and
            // our signing.
            arrival.turn(Some(window)).await?;
            self.check_sendable(window, name, &posts, &read, &confirmed)
                .await?;
            Ok(window)
        };
        let (window, _) = self.unless_repeat(round, name, &posts, checking).await?;
        let claiming = self.loads.claiming.read().await;
        self.loads.check_none_in(&read).await?;
        let posting = client.post_named(window, name, posts);
        let submitted = self.host.timeout(TIMEOUT, posting).await;
        drop((claiming, arrival));
        let Some(submitted) = submitted else {
            let Some(objection) = self.client.objection_to_terms(round).await else {
                return Err(Problem::unreachable());
            };
            let reason = format!("nothing was posted, since its inputs are not saved: {objection}");
            return Err(Problem::new(StatusCode::CONFLICT, reason));
        };
        let numbers: Vec<_> = read.iter().map(|it| it.row).collect();
        let mut sent = self
            .await_saved(window, submitted, "posting", &numbers, wait)
            .await?;
        self.check_not_dropped(round)?;
        sent.postings = Some(numbers.len());
        Ok(sent)
    }

    /// Takes the steps of [`Self::post`], but none that signs or reserves anything.
    pub(super) async fn rehearse_posting(
        &self,
        name: Option<RequestName>,
        round: u64,
        rows: Rows<table::Posting>,
        confirmed: Confirmed,
    ) -> Result<Vec<ReadPosting>, Problem> {
        let (posts, read) = self.check_postings(rows)?;
        let checking = async {
            let window = self.window_for(round, &read).await?;
            self.check_sendable(window, name, &posts, &read, &confirmed)
                .await?;
            Ok(window)
        };
        if let (window, true) = self.unless_repeat(round, name, &posts, checking).await? {
            // A repeat signs nothing, whatever its rows are.
            let repeated = self.client.post_named(window, name, posts).await;
            let numbers: Vec<_> = read.iter().map(|it| it.row).collect();
            let sent = self.await_saved(window, repeated, "posting", &numbers, Duration::ZERO);
            respond(sent.await?, Vec::new())?;
        }
        Ok(read)
    }

    /// The request's window, and whether it is a repeat, for which `checking` need not pass.
    async fn unless_repeat(
        &self,
        round: u64,
        name: Option<RequestName>,
        posts: &[Post],
        checking: impl Future<Output = Result<Window, Problem>>,
    ) -> Result<(Window, bool), Problem> {
        self.check_not_dropped(round)?;
        let Some((window, name)) = self.client.posting_window(round).zip(name) else {
            return Ok((checking.await?, false));
        };
        if self.is_repeat(window, Some(name)).await? {
            return Ok((window, true));
        }
        let problem = match checking.await {
            Err(problem) if !problem.is_outage() => problem,
            outcome => return Ok((outcome?, false)),
        };
        // A folder that is lost may have had it saved.
        let recognizing = self.client.recognize_posts(window, name, posts);
        if self.patiently(recognizing).await? {
            return Ok((window, true));
        }
        Err(problem)
    }

    /// That in which these rows can be signed now.
    async fn window_for(&self, round: u64, rows: &[ReadPosting]) -> Result<Window, Problem> {
        let window = self.open_posting_window(round).await?;
        if rows.iter().any(|row| !row.inputs.is_empty()) {
            let opening = self.check_open(self.window(round, 0)).await;
            opening.map_err(|problem| {
                problem.with_advice(&format!(
                    "postings with inputs are sent to it while round {} takes bids, or as loads at any time",
                    window.round
                ))
            })?;
        }
        self.loads.check_none_in(rows).await?;
        Ok(window)
    }

    async fn check_sendable(
        &self,
        window: Window,
        name: Option<RequestName>,
        posts: &[Post],
        rows: &[ReadPosting],
        confirmed: &Confirmed,
    ) -> Result<(), Problem> {
        // Its first attempt has passed, and a repeat replaces nothing that has come since.
        if self.client.has_begun(window, name, posts).await {
            return Ok(());
        }
        self.check_meant(window.round + 1, rows, confirmed).await?;
        let room = self
            .host
            .timeout(TIMEOUT, self.client.posting_room(window))
            .await;
        let room = room.ok_or_else(Problem::unreachable)?;
        match room.map_err(anyhow::Error::from)?.shortage_for(posts) {
            Some((first, shortage)) => Err(Problem::beyond_quota(
                &shortage.to_string(),
                rows[first].row,
            )),
            None => Ok(()),
        }
    }

    pub(super) async fn open_posting_window(&self, round: u64) -> Result<Window, Problem> {
        self.check_admitted()?;
        self.check_not_dropped(round)?;
        let window = self.client.posting_window(round);
        let Some(window) = window.filter(|window| *window >= self.calendar().open) else {
            let reason = format!("round {round} takes no more postings");
            return Err(Problem::new(StatusCode::CONFLICT, reason));
        };
        self.check_open(window).await?;
        Ok(window)
    }
}
