//! Posting auctions, and saying what has become of each. The command line shares the checks and the
//! JSON.
//!
//! A posting names the round in which its auction is to run, and travels in the first stage of the
//! round before. Like a bid, it never slides into a later round.

use crate::{
    bidder::{Bidder, TIMEOUT},
    bids::{BidStatus, Sent, canonical, judge},
    orders,
    problem::{Complaint, Problem},
};
use anyhow::Result;
use axum::http::StatusCode;
use bulkhead_client::{Client, OwnPosting, Post};
use bulkhead_language::{
    interface::Interface,
    table::{self, Rows},
};
use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::posting::{self, Posted, PostingFate};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::{collections::BTreeMap, time::Duration};
use utoipa::ToSchema;

/// An auction, a change to it, or its withdrawal.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewPosting {
    /// A number of the poster's own. A later posting with the same one, for the same round, replaces this.
    #[serde(deserialize_with = "crate::digits::number_or_string")]
    reference: u64,
    /// As the program's `posted_parameters` says.
    parameters: Option<Value>,
    /// The poster's own inputs by name, such as its secret terms. They are saved with this version of the posting
    /// alone, so a change must give them again.
    #[serde(default)]
    #[schema(value_type = Object)]
    inputs: Map<String, Value>,
    /// Instead of parameters. Leaving those out is not enough, lest a slip take a posting back.
    #[serde(default)]
    withdraw: bool,
}

/// What is posted under one reference.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct PostingBody {
    /// As the program's `posted_parameters` says.
    pub parameters: Value,
    /// The poster's own inputs by name, such as its secret terms. They are saved with this version of the posting
    /// alone, so a change must give them again.
    #[serde(default)]
    #[schema(value_type = Object)]
    pub inputs: Map<String, Value>,
}

/// The last thing that this party has said under one reference, and what has become of it.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Posting {
    /// The round in which the auction is to run.
    round: u64,
    reference: u64,
    #[serde(flatten)]
    content: PostingContent,
    status: BidStatus,
    /// From how many operators there is a receipt, up to the number that saves it.
    receipts: usize,
    /// What the operators hold against it.
    reason: Option<String>,
    /// The inputs that were saved with this version, by name, as far as this folder knows. A value is null if the disk
    /// that had it was lost.
    #[serde(default)]
    #[schema(value_type = Object)]
    inputs: Map<String, Value>,
    /// While it is not saved: the earlier version that is, and that counts unless this one does.
    earlier: Option<PostingContent>,
    /// Null until the round's auctions are listed, and if no version counted.
    outcome: Option<Outcome>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct PostingContent {
    version: u64,
    withdrawn: bool,
    /// Null for a withdrawal, and if neither this folder nor an open round has them any more.
    parameters: Value,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct Outcome {
    fate: OutcomeKind,
    /// Its number in the round, if it is listed.
    auction: Option<u32>,
    /// For `key_taken`: the auction that has the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    taken_by: Option<u32>,
    /// The version that counted.
    version: u64,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum OutcomeKind {
    Listed,
    Withdrawn,
    /// This party signed two different postings as one version, so neither is listed.
    Equivocated,
    /// Another auction of the round has the same key of persistent state.
    KeyTaken,
    /// Its key of persistent state is new, and this party may add no more.
    TooManyKeys,
    /// This party signed more than twice its quota of postings, so none of them is listed.
    Overdrawn,
}

/// The first round for which auctions can be posted while `window` takes bids.
pub fn first_round_from(window: Window) -> u64 {
    if window.stage == 0 {
        window.round + 1
    } else {
        window.round + 2
    }
}

/// The rows as posts of `party`, or each row that is wrong and why.
pub fn check(
    rows: Rows<table::Posting>,
    interface: &Interface,
    party: Party,
) -> Result<Vec<Post>, Vec<(usize, String)>> {
    let mut taken = BTreeMap::new();
    let mut read = |row, posting: table::Posting| {
        if let Some(earlier) = taken.insert(posting.reference, row) {
            return Err(format!("row {earlier} has the same reference"));
        }
        let mut post = Post::withdrawal(posting.reference);
        for (name, value) in posting.inputs {
            let index = interface.inputs.iter().position(|input| input.name == name);
            let index = index.ok_or(format!("the program has no input `{name}`"))?;
            post.inputs.insert(index as u8, value);
        }
        let Some(parameters) = posting.parameters else {
            return Ok(post);
        };
        let words = interface
            .posted_from_json(party, &parameters)
            .map_err(|mismatch| mismatch.to_string())?;
        post.parameters = Some(words);
        Ok(post)
    };
    let mut posts = Vec::new();
    let mut complaints = Vec::new();
    for (row, posting) in rows {
        match posting.and_then(|posting| read(row, posting)) {
            Ok(post) => posts.push(post),
            Err(error) => complaints.push((row, error)),
        }
    }
    if complaints.is_empty() {
        Ok(posts)
    } else {
        Err(complaints)
    }
}

/// What became of the party's postings for a round, once they are listed. While the round is open
/// this fetches their auctions too, so that [`describe`] has the parameters even without the sheets.
pub async fn fetch_listed(client: &Client, round: u64) -> Option<Vec<Posted>> {
    let listed = client.postings(round).await?;
    let mut auctions: Vec<_> = listed.iter().filter_map(|it| outcome(it).auction).collect();
    auctions.sort_unstable();
    let is_open = client
        .known_calendar()
        .is_some_and(|it| it.open.round <= round);
    if is_open && !auctions.is_empty() {
        client.listed_among(round, &auctions).await;
    }
    Some(listed)
}

/// By reference, from the party's own sheets and from what the operators have listed. Either may
/// know of a posting that the other does not.
pub fn describe(
    client: &Client,
    round: u64,
    own: &[OwnPosting],
    listed: &[Posted],
) -> Vec<Posting> {
    let to_json = |words: Option<&[u64]>| match words {
        Some(words) => client.engine().interface().posted_to_json(words),
        None => Value::Null,
    };
    let content = |posting: &posting::Posting| PostingContent {
        version: posting.version,
        withdrawn: posting.parameters.is_none(),
        parameters: to_json(posting.parameters.as_deref()),
    };
    let mut postings = BTreeMap::new();
    for posting in own {
        let reference = posting.latest.reference;
        let (status, refusal) = judge(posting.progress.fate);
        let objection = posting.progress.objection.map(|it| it.to_string());
        let mut inputs = Map::new();
        for (input, value) in &posting.inputs {
            let interface = client.engine().interface();
            let name = &interface.inputs[usize::from(*input)].name;
            let value = value
                .as_ref()
                .and_then(|text| canonical(interface, *input, text));
            inputs.insert(name.clone(), value.unwrap_or_default());
        }
        let described = Posting {
            round,
            reference,
            content: content(&posting.latest),
            inputs,
            status,
            receipts: posting.progress.receipts,
            reason: refusal.or(objection),
            earlier: posting.earlier.as_ref().map(content),
            outcome: None,
        };
        postings.insert(reference, described);
    }
    let listing = client.known_auctions(round);
    for posted in listed {
        let outcome = outcome(posted);
        let words = outcome.auction.and_then(|auction| listing.get(&auction));
        let without_sheet = || Posting {
            round,
            reference: posted.reference,
            content: PostingContent {
                version: posted.version,
                withdrawn: posted.fate == PostingFate::Withdrawn,
                parameters: to_json(words.map(|words| &words[..])),
            },
            inputs: Map::new(),
            status: BidStatus::Saved,
            receipts: client.roster().committee().quorum(),
            reason: None,
            earlier: None,
            outcome: None,
        };
        let posting = postings
            .entry(posted.reference)
            .or_insert_with(without_sheet);
        // The listing can come before the receipts, as it does after a restart. It settles the
        // matter, since this version is in the agreed set.
        if posting.content.version == posted.version && posted.fate != PostingFate::Equivocated {
            posting.status = BidStatus::Saved;
            posting.receipts = client.roster().committee().quorum();
            posting.reason = None;
            posting.earlier = None;
        }
        posting.outcome = Some(outcome);
    }
    postings.into_values().collect()
}

fn outcome(posted: &Posted) -> Outcome {
    let (fate, auction, taken_by) = match posted.fate {
        PostingFate::Listed(auction) => (OutcomeKind::Listed, Some(auction), None),
        PostingFate::Withdrawn => (OutcomeKind::Withdrawn, None, None),
        PostingFate::Equivocated => (OutcomeKind::Equivocated, None, None),
        PostingFate::KeyTaken(holder) => (OutcomeKind::KeyTaken, None, Some(holder)),
        PostingFate::TooManyKeys => (OutcomeKind::TooManyKeys, None, None),
        PostingFate::Overdrawn => (OutcomeKind::Overdrawn, None, None),
    };
    Outcome {
        fate,
        auction,
        taken_by,
        version: posted.version,
    }
}

pub(crate) fn from_json(text: &[u8]) -> Result<Rows<table::Posting>, Problem> {
    let read = |posting: NewPosting| {
        if posting.withdraw == posting.parameters.is_some() {
            return Err("give either `parameters` or `\"withdraw\": true`".into());
        }
        Ok(table::Posting {
            reference: posting.reference,
            parameters: posting.parameters,
            inputs: posting.inputs,
        })
    };
    let rows = orders::json_rows(text, "postings")?.into_iter();
    Ok(rows
        .map(|(row, posting)| (row, posting.and_then(read)))
        .collect())
}

pub(crate) fn from_csv(
    text: &[u8],
    interface: &Interface,
) -> Result<Rows<table::Posting>, Problem> {
    orders::check_lines(text, "postings")?;
    table::postings(text, interface).map_err(Problem::invalid)
}

impl Bidder {
    /// Sends all the rows or none, and then waits so long for them to be saved.
    pub(crate) async fn post(
        &self,
        round: u64,
        read: impl FnOnce(&Interface) -> Result<Rows<table::Posting>, Problem>,
        wait: Duration,
    ) -> Result<Sent, Problem> {
        let interface = self.interface();
        let party = self.client.party();
        interface
            .check_poster(party)
            .map_err(|reason| Problem::new(StatusCode::FORBIDDEN, reason))?;
        let window = self.open_posting_window(round).await?;
        let rows = read(interface)?;
        let numbers: Vec<_> = rows.iter().map(|(row, _)| *row).collect();
        let posts = check(rows, interface, party).map_err(|wrong| {
            let complaints = wrong
                .into_iter()
                .map(|(row, error)| Complaint { row, error });
            Problem::in_rows("posting", complaints.collect())
        })?;
        if posts.is_empty() {
            return Err(Problem::invalid("there are no postings in it"));
        }

        if posts.iter().any(|post| !post.inputs.is_empty()) {
            self.check_open(self.window(round, 0)).await?;
        }

        // All waiting for operators comes before any posting is signed, so that giving up means
        // that nothing was posted.
        self.host
            .timeout(TIMEOUT, self.client.take_stock(window))
            .await
            .ok_or_else(Problem::unreachable)?;
        let posting = self.client.post(window, posts);
        let Some(submitted) = self.host.timeout(TIMEOUT, posting).await else {
            let Some(objection) = self.client.objection_to_terms(round).await else {
                return Err(Problem::unreachable());
            };
            let reason = format!("nothing was posted, since its inputs are not saved: {objection}");
            return Err(Problem::new(StatusCode::CONFLICT, reason));
        };
        let mut sent = self
            .await_saved(submitted, "posting", &numbers, wait)
            .await?;
        sent.postings = Some(numbers.len());
        Ok(sent)
    }

    async fn open_posting_window(&self, round: u64) -> Result<Window, Problem> {
        let conflict = |reason: String| Err(Problem::new(StatusCode::CONFLICT, reason));
        if let Some(last) = self.calendar().retired_before(round) {
            return conflict(format!(
                "round {round} will never open: the rule is retired after round {last}"
            ));
        }
        let window = self.client.posting_window(round);
        let Some(window) = window.filter(|window| *window >= self.calendar().open) else {
            return conflict(format!("round {round} takes no more postings"));
        };
        self.check_open(window).await?;
        Ok(window)
    }

    pub(crate) async fn postings(&self, round: u64) -> Result<Vec<Posting>> {
        // A round reaches the archive before the client forgets it, so in this order it is never
        // missed.
        let own = self.client.own_postings(round).await?;
        if let Some(archived) = self.archive.postings(round).await? {
            return Ok(archived);
        }
        let mut listed = None;
        if self.has_outcomes(round) {
            let fetching = fetch_listed(&self.client, round);
            listed = self.host.timeout(TIMEOUT, fetching).await.flatten();
        }
        Ok(describe(
            &self.client,
            round,
            &own,
            &listed.unwrap_or_default(),
        ))
    }

    /// Whether the postings for a round are listed, or will be in a moment.
    fn has_outcomes(&self, round: u64) -> bool {
        let calendar = self.calendar();
        let window = self.client.posting_window(round);
        self.client.program().form.may_post(self.client.party())
            && window.is_some_and(|window| window < calendar.open)
            && calendar.retired_before(round).is_none()
    }

    /// For the round after one that is over. Operators forget the outcomes a few rounds later.
    pub(crate) async fn archive_postings(&self, round: u64) -> Result<()> {
        let own = self.client.own_postings(round).await?;
        // After a crash, the operators may have forgotten what the archive has already.
        if own.is_empty() || self.archive.postings::<Value>(round).await?.is_some() {
            return Ok(());
        }
        // No result of that round can come before its listing, so this wait delays none.
        let mut listed = Vec::new();
        while self.calendar().retired_before(round).is_none() {
            if let Some(answer) = self
                .host
                .timeout(TIMEOUT, self.client.postings(round))
                .await
            {
                listed = answer.unwrap_or_default();
                break;
            }
        }
        let mut postings = describe(&self.client, round, &own, &listed);
        for posting in &mut postings {
            if posting.status == BidStatus::Pending {
                posting.status = BidStatus::Unknown;
            }
        }
        self.archive.keep_postings(round, &postings).await
    }
}
