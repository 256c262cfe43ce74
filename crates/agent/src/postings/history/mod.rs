//! What has become of a party's references, by the exchange's word and under every version of the rule.
//!
//! A folder may be new or restored, or one of several, so what it has not seen may have happened all the same.
//! It therefore reads every round since the party's admission, once, and answers nothing until it has.

mod store;

pub use store::{History, UNSOLD_ROUNDS_MAX};

use super::describe;
use crate::{bidder::ListSource, standing::winning_output};
use anyhow::Result;
use bulkhead_client::{Client, Posted, PostingFate, account::is_something};

use bulkhead_language::interface::Interface;
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::ledger::{OPEN_ROUNDS, REMEMBERED_ROUNDS};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

/// What one round has made of a reference.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// It is posted or listed, and has no result yet.
    Running,
    Unsold,
    #[serde(alias = "transferred")]
    Cancelled,
    Awarded,
    /// It was posted, and its auction cannot be told from another.
    Unknown,
}

#[derive(Clone)]
pub struct Use {
    pub fate: Fate,
    pub round: u64,
    /// The round is one of a deployment that the folder left in format 12.
    pub is_of_earlier_version: bool,
}

#[derive(Default, Clone)]
pub struct Uses {
    by_reference: BTreeMap<u64, Vec<Use>>,
    /// The last round whose postings are lost. It may have had any reference.
    pub unrecorded: Option<Use>,
}

/// What one round has made of the party's references.
#[derive(Default)]
struct Reading {
    fates: Vec<(u64, Fate)>,
    /// Its postings are lost, so it may have had others.
    is_unrecorded: bool,
}

/// The agent reads the past through its archive, and a command from the operators.
pub(crate) trait Source: Sync {
    fn client(&self) -> &Client;

    fn history(&self) -> &History;

    /// As [`Client::postings`].
    fn listed(&self, round: u64) -> impl Future<Output = Option<Arc<[Posted]>>> + Send;

    /// The public outputs of at least the party's own auctions. `None` if they are lost.
    fn outputs(
        &self,
        window: Window,
    ) -> impl Future<Output = Result<Option<Vec<(AuctionId, Value)>>>> + Send;
}

impl Fate {
    pub fn was_posted(self) -> bool {
        self != Self::Cancelled
    }

    pub fn may_be_award(self) -> bool {
        matches!(self, Self::Awarded | Self::Unknown)
    }
}

impl Uses {
    /// The oldest first.
    pub fn of(&self, reference: u64) -> &[Use] {
        self.by_reference.get(&reference).map_or(&[], Vec::as_slice)
    }
}

impl Use {
    pub fn place(&self) -> String {
        if self.is_of_earlier_version {
            return format!("round {} of an earlier version of the rule", self.round);
        }
        format!("round {}", self.round)
    }
}

/// It follows the reference in a sentence.
impl fmt::Display for Use {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let place = self.place();
        match self.fate {
            Fate::Running => write!(
                out,
                "was posted for {place} too, and may yet be awarded there"
            ),
            Fate::Unsold => write!(out, "was posted for {place} too, and was not awarded"),
            Fate::Cancelled => write!(out, "was cancelled for {place}"),
            Fate::Awarded => write!(out, "was awarded in {place}"),
            Fate::Unknown => write!(out, "may have been awarded in {place}"),
        }
    }
}

/// Takes the rounds before `end` into the history. It waits for their results.
pub(crate) async fn read_until(source: &impl Source, end: u64) -> Result<()> {
    loop {
        let round = source.history().unread_round().await;
        if round >= end {
            return Ok(());
        }
        let reading = closed_round(source, round, |_| true).await?;
        source.history().add(round, reading).await?;
    }
}

/// A lost record may have turned up.
pub(crate) async fn reread_unrecorded(source: &impl Source) -> Result<()> {
    for round in source.history().unrecorded_rounds().await {
        let reading = closed_round(source, round, |_| true).await?;
        source.history().add(round, reading).await?;
    }
    Ok(())
}

/// Adds every use of these references, but for those in the round that is being posted to.
///
/// With [`ListSource::Unchecked`], the rounds that still take postings go by what this folder has.
pub(crate) async fn look_up(
    source: &impl Source,
    references: &BTreeSet<u64>,
    round_in_hand: u64,
    open_rounds: ListSource,
    uses: &mut Uses,
) -> Result<()> {
    let client = source.client();
    if references.is_empty() || !client.program().form.may_post(client.party()) {
        return Ok(());
    }
    let calendar = match (open_rounds, client.known_calendar()) {
        (ListSource::Unchecked, Some(calendar)) => calendar,
        _ => client.calendar().await,
    };
    let open = calendar.open;
    let use_in = |round, fate| Use {
        fate,
        round,
        is_of_earlier_version: false,
    };
    for reference in references {
        if let Some(award) = source.history().earlier_awards.get(reference) {
            uses.by_reference
                .entry(*reference)
                .or_default()
                .push(award.clone());
        }
    }
    let mut note = |reference, round, fate| {
        let own = uses.by_reference.entry(reference).or_default();
        own.push(use_in(round, fate));
    };

    // Later results may be late. They are waited for only if they are about these references.
    read_until(source, open.round.saturating_sub(REMEMBERED_ROUNDS)).await?;
    let mut unrecorded = source.history().unrecorded_rounds().await.pop_last();
    let (unread_round, found) = source.history().find(references).await;
    for (reference, (round, fate)) in found {
        note(reference, round, fate);
    }
    let is_wanted = |reference| references.contains(&reference);
    for round in unread_round..=open.round + OPEN_ROUNDS {
        if round == round_in_hand || calendar.retired_before(round).is_some() {
            continue;
        }
        let reading = match open_rounds {
            _ if round < open.round => closed_round(source, round, is_wanted).await?,
            _ if client.posting_window(round) < Some(open) => open_round(source, round).await?,
            ListSource::Unchecked => signed(client, round, Fate::Running).await?,
            ListSource::Operators => {
                client.catch_up(round - 1).await?;
                signed(client, round, Fate::Running).await?
            }
        };
        for (reference, fate) in reading.fates {
            if is_wanted(reference) {
                note(reference, round, fate);
            }
        }
        if reading.is_unrecorded {
            unrecorded = Some(round);
        }
    }
    if let Some(round) = unrecorded {
        uses.unrecorded = Some(use_in(round, Fate::Unknown));
    }
    Ok(())
}

/// Only what it says of the wanted references is true.
async fn closed_round(
    source: &impl Source,
    round: u64,
    is_wanted: impl Fn(u64) -> bool,
) -> Result<Reading> {
    let client = source.client();
    let Some(postings) = source.listed(round).await else {
        return unlisted(source, round).await;
    };
    let has_run = |it: &Posted| matches!(it.fate, PostingFate::Listed(_));
    let mut awarded = BTreeSet::new();
    let mut if_unawarded = Fate::Unsold;
    if postings
        .iter()
        .any(|it| has_run(it) && is_wanted(it.reference))
    {
        let client = &client.under(round).await?;
        let names = awarding_outputs(client.engine().interface());
        for stage in 0..client.program().form.stages {
            let window = Window {
                deployment: client.welcome().deployment,
                round,
                stage,
            };
            let Some(all) = source.outputs(window).await? else {
                if_unawarded = Fate::Unknown;
                continue;
            };
            for (auction, outputs) in all {
                if names.iter().any(|name| is_something(&outputs[name])) {
                    awarded.insert(auction);
                }
            }
        }
    }
    let fates = fates_of(&postings, |auction| {
        if awarded.contains(&auction) {
            Fate::Awarded
        } else {
            if_unawarded
        }
    });
    Ok(Reading {
        fates,
        is_unrecorded: is_unrecorded(source, round, Some(&postings)).await,
    })
}

async fn open_round(source: &impl Source, round: u64) -> Result<Reading> {
    let Some(postings) = source.listed(round).await else {
        return unlisted(source, round).await;
    };
    Ok(Reading {
        fates: fates_of(&postings, |_| Fate::Running),
        is_unrecorded: is_unrecorded(source, round, Some(&postings)).await,
    })
}

/// Whether a round's postings are lost, given what [`Source::listed`] has of them. A process asks only once.
pub(super) async fn is_unrecorded(
    source: &impl Source,
    round: u64,
    listed: Option<&[Posted]>,
) -> bool {
    let client = source.client();
    // Only the record has the withdrawals of a round that has opened again.
    if listed.is_some_and(|it| !it.is_empty() || !client.reopened_without_postings(round)) {
        return false;
    }
    let Some(window) = client.posting_window(round) else {
        return false;
    };
    let answers = &source.history().are_sheets_lost;
    if let Some(&known) = answers.lock().get(&window) {
        return known;
    }
    let are_lost = client.are_sheets_lost(window).await;
    answers.lock().insert(window, are_lost);
    are_lost
}

fn fates_of(postings: &[Posted], of_auction: impl Fn(AuctionId) -> Fate) -> Vec<(u64, Fate)> {
    let fate_of = |posted: &Posted| match posted.fate {
        PostingFate::Listed(auction) => Some((posted.reference, of_auction(auction))),
        PostingFate::Withdrawn => Some((posted.reference, Fate::Cancelled)),
        _ => None,
    };
    postings.iter().filter_map(fate_of).collect()
}

/// For a round whose listing cannot be made again.
async fn unlisted(source: &impl Source, round: u64) -> Result<Reading> {
    let is_unrecorded = is_unrecorded(source, round, None).await;
    let client = source.client();
    client.catch_up(round - 1).await?;
    let mut fates = BTreeMap::new();
    // If the postings' own record is lost, their terms in the next still name the references.
    client.catch_up(round).await?;
    for progress in client.sheets(round).await? {
        let terms = progress.sheet.sheet.header.terms.iter();
        fates.extend(terms.map(|it| (it.posting.reference, Fate::Unknown)));
    }
    fates.extend(signed(client, round, Fate::Unknown).await?.fates);
    Ok(Reading {
        fates: Vec::from_iter(fates),
        is_unrecorded,
    })
}

/// By the sheets in this folder.
async fn signed(client: &Client, round: u64, if_posted: Fate) -> Result<Reading> {
    let own = client.own_postings(round).await?;
    let mut fates = Vec::new();
    let sender = client
        .under_program(client.rules().of(round.saturating_sub(1)).program)
        .await?;
    for posting in describe(&sender, round, &own, &[]) {
        if posting.may_run() {
            fates.push((posting.reference, if_posted));
        } else if posting.content.withdrawn {
            fates.push((posting.reference, Fate::Cancelled));
        }
    }
    Ok(Reading {
        fates,
        ..Reading::default()
    })
}

/// The rule's winner. If it has none, any output that a load could name in `won_by`.
pub(super) fn awarding_outputs(interface: &Interface) -> Vec<String> {
    if let Ok(Some(winner)) = winning_output(interface, None) {
        return vec![winner];
    }
    let names = interface.outputs.iter().map(|it| it.name.clone());
    names
        .filter_map(|name| winning_output(interface, Some(name)).ok()?)
        .collect()
}
