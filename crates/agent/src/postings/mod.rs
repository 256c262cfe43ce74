//! Posting auctions, and saying what has become of each. The command line shares the checks and the
//! JSON.
//!
//! A posting names the round in which its auction is to run, and travels in the first stage of the
//! round before. Like a bid, it never slides into a later round.

mod command;
mod doubts;
mod dropped;
mod history;
mod list;
pub(crate) mod loads;
mod routes;
mod rows;
mod sending;

pub use crate::problem::Doubt;
pub use command::Poster;
pub use doubts::{Confirmed, Slip};
pub use dropped::Dropped;
pub(crate) use dropped::DroppedPosting;
pub(crate) use list::{OwnAuctions, PostingCache};
pub(crate) use routes::routes;
pub use rows::check;

use crate::{
    bidder::Bidder,
    bids::{BidStatus, canonical, judge},
};
use bulkhead_client::{Client, OwnPosting};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    posting::{self, Posted, PostingFate},
    versions,
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::{collections::BTreeMap, convert::Infallible};
use utoipa::ToSchema;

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
    /// What the operators hold against it. For a saved withdrawal: why it is no cancellation.
    reason: Option<String>,
    /// While it is neither saved nor contested: the last version that is. That one stands, unless this one or an
    /// undecided one counts.
    earlier: Option<EarlierVersion>,
    /// The versions between `earlier` and this one that are pending or unknown, the latest first. Any of them may count,
    /// unless a later one does.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    undecided: Vec<EarlierVersion>,
    /// For a withdrawal: the last version that was posted. To undo the withdrawal, post that again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cancelled: Option<PostingContent>,
    /// Null until the round's auctions are listed, and if no version counted.
    outcome: Option<Outcome>,
    /// If the reference is that of one of this folder's loads: the load's state now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    load: Option<loads::LoadState>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct PostingContent {
    version: u64,
    withdrawn: bool,
    /// Null for a withdrawal, and if neither this folder nor an open round has them any more.
    parameters: Value,
    /// The inputs that were saved with this version, by name, as far as this folder knows. A value is null if the disk
    /// that had it was lost.
    #[schema(value_type = Object)]
    inputs: Map<String, Value>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct EarlierVersion {
    #[serde(flatten)]
    content: PostingContent,
    status: BidStatus,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct Outcome {
    fate: OutcomeKind,
    /// Its number in the round, if it is listed.
    auction: Option<u32>,
    /// For `key_taken`: the auction that has the key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    taken_by: Option<u32>,
    /// The version that counted. For `unknown`, the latest that was signed.
    version: u64,
}

#[derive(PartialEq, Serialize, Deserialize, ToSchema)]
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
    /// Its auction cannot be told from another any more, and may well have run.
    Unknown,
    /// The operators have refounded their cluster after losing disks, and opened its round again without it.
    Void,
    /// The rule was retired before its round opened.
    Retired,
    /// Its round runs another version of the rule than it was signed for.
    NewVersion,
}

impl Posting {
    /// False only if it is sure that no auction runs, or has run, under this reference.
    fn may_run(&self) -> bool {
        if let Some(outcome) = &self.outcome {
            return outcome.auction.is_some() || outcome.fate == OutcomeKind::Unknown;
        }
        let may_count = self.status != BidStatus::Refused && !self.content.withdrawn;
        let mut others = self.earlier.iter().chain(&self.undecided);
        may_count || others.any(|it| !it.content.withdrawn)
    }

    /// Whether it looks like the withdrawal that a load leaves if it expires without running.
    fn is_trace(&self) -> bool {
        let PostingContent {
            withdrawn, version, ..
        } = self.content;
        withdrawn && version <= versions::RANGE && self.cancelled.is_none()
    }

    /// For a round whose outcomes the operators have forgotten. To have none would say that it never ran.
    fn note_forgotten(&mut self) {
        if self.may_run() {
            self.outcome = Some(Outcome {
                fate: OutcomeKind::Unknown,
                auction: None,
                taken_by: None,
                version: self.content.version,
            });
        }
    }

    /// For a posting whose window is over.
    fn give_up(&mut self) {
        let undecided = self.undecided.iter_mut().map(|it| &mut it.status);
        for status in undecided.chain([&mut self.status]) {
            status.give_up();
        }
    }
}

impl Bidder {
    /// All that the agent does for a poster by itself. Ends only if the disk fails, or results cannot be read.
    pub(crate) async fn follow_postings(&self) -> anyhow::Result<Infallible> {
        tokio::select! {
            biased;
            never = Box::pin(self.recall_listings()) => match never {},
            never = self.recall_references() => match never {},
            Err(error) = Box::pin(self.announce_dropped_postings()) => Err(error),
            Err(error) = Box::pin(self.end_former_loads()) => Err(error),
            outcome = Box::pin(self.run_loads()) => outcome,
        }
    }

    /// The first round that takes postings now, with their inputs.
    pub(crate) fn posting_round(&self) -> Option<u64> {
        self.check_poster().ok()?;
        let (window, _) = self.client.current_window()?;
        // Inputs travel in the round in which they count, and in a later stage that has not opened.
        let has_inputs = self.description.inputs.iter().any(|it| it.with_posting);
        if window.stage > 0 && has_inputs {
            return None;
        }
        let round = first_round_from(window);
        if self.rounds().1.is_some_and(|end| end <= round) {
            return None;
        }
        self.calendar()
            .retired_before(round)
            .is_none()
            .then_some(round)
    }
}

/// The first round for which auctions can be posted while `window` takes bids.
pub fn first_round_from(window: Window) -> u64 {
    if window.stage == 0 {
        window.round + 1
    } else {
        window.round + 2
    }
}

/// Names the cluster, the deployment and the party, since one folder may serve several in turn.
fn market_of(client: &Client) -> String {
    let cluster = client.roster().origin().to_string();
    let deployment = client.welcome().deployment;
    let party = client.engine().interface().party_name(client.party());
    format!("{cluster:.16}-d{deployment}-{party}")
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
    let interface = client.engine().interface();
    let content = |posting: &posting::Posting, inputs: &BTreeMap<u8, Option<String>>| {
        let input = |(index, text): (&u8, &Option<String>)| {
            let name = interface.inputs[usize::from(*index)].name.clone();
            let value = text
                .as_ref()
                .and_then(|text| canonical(interface, *index, text));
            (name, value.unwrap_or_default())
        };
        PostingContent {
            version: posting.version,
            withdrawn: posting.parameters.is_none(),
            parameters: to_json(posting.parameters.as_deref()),
            inputs: inputs.iter().map(input).collect(),
        }
    };
    let mut postings = BTreeMap::new();
    for posting in own {
        let reference = posting.latest.reference;
        let (status, refusal) = judge(posting.progress.fate);
        let objection = posting.progress.objection.map(|it| it.to_string());
        let lower = posting
            .earlier
            .iter()
            .map(|it| (content(&it.posting, &it.inputs), judge(it.fate).0));
        let (earlier, undecided) =
            status.leaves_in_play(lower, |content, status| EarlierVersion { content, status });
        let mut posted = posting
            .earlier
            .iter()
            .filter(|it| it.posting.parameters.is_some());
        let last_posted = posted.find(|it| judge(it.fate).0 != BidStatus::Refused);
        let cancelled = last_posted.filter(|_| posting.latest.parameters.is_none());
        let described = Posting {
            round,
            reference,
            content: content(&posting.latest, &posting.inputs),
            status,
            receipts: posting.progress.receipts,
            reason: refusal.or(objection),
            earlier,
            undecided,
            cancelled: cancelled.map(|it| content(&it.posting, &it.inputs)),
            outcome: None,
            load: None,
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
                inputs: Map::new(),
            },
            status: BidStatus::Saved,
            receipts: client.roster().committee().quorum(),
            reason: None,
            earlier: None,
            undecided: Vec::new(),
            cancelled: None,
            outcome: None,
            load: None,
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
            posting.undecided.clear();
        }
        posting.outcome = Some(outcome);
    }
    let mut postings = Vec::from_iter(postings.into_values());
    dropped::mark(client, round, &mut postings);
    postings
}

fn outcome(posted: &Posted) -> Outcome {
    let (fate, auction, taken_by) = match posted.fate {
        PostingFate::Listed(auction) => (OutcomeKind::Listed, Some(auction), None),
        PostingFate::Withdrawn => (OutcomeKind::Withdrawn, None, None),
        PostingFate::Equivocated => (OutcomeKind::Equivocated, None, None),
        PostingFate::KeyTaken(holder) => (OutcomeKind::KeyTaken, None, Some(holder)),
        PostingFate::TooManyKeys => (OutcomeKind::TooManyKeys, None, None),
        PostingFate::Overdrawn => (OutcomeKind::Overdrawn, None, None),
        PostingFate::NewVersion => (OutcomeKind::NewVersion, None, None),
    };
    Outcome {
        fate,
        auction,
        taken_by,
        version: posted.version,
    }
}
