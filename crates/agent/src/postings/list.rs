//! The party's postings for a round: from its sheets, from the operators, and at last from the archive.

use super::{
    OutcomeKind, Posting, describe, dropped, fetch_listed,
    history::{History, Source},
};
use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    problem::Problem,
};
use anyhow::Result;
use bulkhead_client::Client;
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::posting::{Posted, PostingFate};
use parking_lot::Mutex;
use serde_json::Value;
use std::{collections::BTreeMap, path::Path, sync::Arc};

/// For how many rounds the operators' word stays in memory. The archive has it by then.
const CACHED_ROUNDS_MAX: usize = 8;

/// The auctions of one round that this party has posted.
pub type OwnAuctions = BTreeMap<AuctionId, Posted>;

/// What can no longer change, by round.
pub struct PostingCache {
    /// As [`Client::postings`] has given them.
    outcomes: Mutex<BTreeMap<u64, Option<Arc<[Posted]>>>>,
    history: History,
}

impl PostingCache {
    pub async fn open(home: &Path, client: &Client) -> Result<Self> {
        Ok(Self {
            outcomes: Mutex::default(),

            history: History::open(home, client).await?,
        })
    }
}

impl Source for Bidder {
    fn client(&self) -> &Client {
        &self.client
    }

    fn history(&self) -> &History {
        &self.posting_cache.history
    }

    async fn listed(&self, round: u64) -> Option<Arc<[Posted]>> {
        match self.archived_outcomes(round).await {
            Some(archived) => Some(archived),
            None => self.fetch_outcomes(round).await,
        }
    }

    async fn outputs(&self, window: Window) -> Result<Option<Vec<(AuctionId, Value)>>> {
        let results = self.results(window).await?;
        if results.is_lost() {
            return Ok(None);
        }
        let auctions = results.auctions.into_iter();
        let outputs = auctions.filter_map(|it| Some((it.auction, it.public?)));
        Ok(Some(outputs.collect()))
    }
}

pub(super) fn by_auction(listed: impl Iterator<Item = Posted>) -> OwnAuctions {
    let entry = |posted: Posted| match posted.fate {
        PostingFate::Listed(auction) => Some((auction, posted)),
        _ => None,
    };
    listed.filter_map(entry).collect()
}

impl Bidder {
    pub(super) fn may_post(&self) -> bool {
        self.client.program().form.may_post(self.client.party())
    }

    /// Whether the postings for a round are listed, or will be in a moment.
    fn has_outcomes(&self, round: u64) -> bool {
        let calendar = self.calendar();
        let window = self.client.posting_window(round);
        self.may_post()
            && window.is_some_and(|window| window < calendar.open)
            && calendar.retired_before(round).is_none()
    }

    fn known_outcomes(&self, round: u64) -> Option<Arc<[Posted]>> {
        let known = self.posting_cache.outcomes.lock().get(&round).cloned();
        known.unwrap_or(Some([].into()))
    }

    /// Empty before the listing. `None` if it cannot be made again.
    async fn outcomes(&self, round: u64) -> Result<Option<Arc<[Posted]>>, Problem> {
        if !self.has_outcomes(round) {
            return Ok(Some([].into()));
        }
        let fetching = self.host.timeout(TIMEOUT, self.fetch_outcomes(round));
        fetching.await.ok_or_else(Problem::unreachable)
    }

    async fn fetch_outcomes(&self, round: u64) -> Option<Arc<[Posted]>> {
        if let Some(known) = self.posting_cache.outcomes.lock().get(&round) {
            return known.clone();
        }
        let listed = fetch_listed(&self.client, round).await.map(Arc::from);
        let mut cache = self.posting_cache.outcomes.lock();
        cache.insert(round, listed.clone());
        if cache.len() > CACHED_ROUNDS_MAX {
            cache.pop_first();
        }
        listed
    }

    /// The auctions and withdrawals. `None` unless the round's postings were archived with their outcomes.
    async fn archived_outcomes(&self, round: u64) -> Option<Arc<[Posted]>> {
        if !self.has_outcomes(round) {
            return None;
        }
        let postings: Vec<Posting> = self.archive.postings(round).await?;
        let listed = postings.into_iter().filter_map(|posting| {
            let outcome = posting.outcome?;
            Some(Posted {
                reference: posting.reference,
                version: outcome.version,
                fate: match outcome.fate {
                    OutcomeKind::Withdrawn => PostingFate::Withdrawn,
                    _ => PostingFate::Listed(outcome.auction?),
                },
            })
        });
        Some(Arc::from_iter(listed)).filter(|it| !it.is_empty())
    }

    pub(crate) async fn own_auctions(
        &self,
        round: u64,
        source: ListSource,
    ) -> Result<OwnAuctions, Problem> {
        if let ListSource::Unchecked = source {
            return Ok(self.known_own_auctions(round).await);
        }
        let listed = match self.archived_outcomes(round).await {
            Some(archived) => archived,
            None => self.outcomes(round).await?.unwrap_or_default(),
        };
        Ok(by_auction(listed.iter().copied()))
    }

    /// As [`Self::own_auctions`] by the operators' word, however long that takes.
    pub(crate) async fn await_own_auctions(&self, round: u64) -> OwnAuctions {
        loop {
            if let Ok(own) = self.own_auctions(round, ListSource::Operators).await {
                return own;
            }
        }
    }

    pub(crate) async fn known_own_auctions(&self, round: u64) -> OwnAuctions {
        let archived = self.archived_outcomes(round).await;
        let listed = archived.or_else(|| self.known_outcomes(round));
        by_auction(listed.unwrap_or_default().iter().copied())
    }

    /// The folder may be old, and another process may have posted, so only the operators can say which
    /// postings stand.
    pub(super) async fn postings(
        &self,
        round: u64,
        source: ListSource,
    ) -> Result<Vec<Posting>, Problem> {
        if let Some(archived) = self.archived_postings(round).await {
            return Ok(archived);
        }
        let listed = match source {
            ListSource::Operators => self.catch_up_on_postings(round).await?,
            ListSource::Unchecked => self.known_outcomes(round),
        };
        let postings = self.describe_postings(round, listed).await?;
        // The next process on this folder must not judge anew what this one has told.
        self.client.flush().await.map_err(anyhow::Error::from)?;
        Ok(postings)
    }

    /// Postings travel in the round before their own, and their inputs in that one. Gives their outcomes.
    pub(super) async fn catch_up_on_postings(
        &self,
        round: u64,
    ) -> Result<Option<Arc<[Posted]>>, Problem> {
        if let Some(window) = self
            .client
            .posting_window(round)
            .filter(|_| self.may_post())
        {
            let both = futures::future::try_join(self.catch_up(window.round), self.catch_up(round));
            self.host
                .timeout(TIMEOUT, both)
                .await
                .ok_or_else(Problem::unreachable)??;
        }
        self.outcomes(round).await
    }

    /// All that the agent has of a round, for its own use.
    pub(super) async fn known_postings(&self, round: u64) -> Result<Vec<Posting>> {
        if let Some(archived) = self.archived_postings(round).await {
            return Ok(archived);
        }
        self.describe_postings(round, self.known_outcomes(round))
            .await
    }

    async fn archived_postings(&self, round: u64) -> Option<Vec<Posting>> {
        let mut postings: Vec<Posting> = self.archive.postings(round).await?;
        let mut outcomes = postings.iter().filter_map(|it| it.outcome.as_ref());
        // Earlier releases gave up once the ledger had forgotten the round, and the records may tell.
        if outcomes.any(|it| it.fate == OutcomeKind::Unknown) {
            return None;
        }
        dropped::mark(&self.client, round, &mut postings);
        Some(postings)
    }

    async fn describe_postings(
        &self,
        round: u64,
        listed: Option<Arc<[Posted]>>,
    ) -> Result<Vec<Posting>> {
        let own = self.client.own_postings(round).await?;
        let sender = self.under(round.saturating_sub(1)).await?;
        let mut postings = describe(
            &sender.client,
            round,
            &own,
            listed.as_deref().unwrap_or(&[]),
        );
        if listed.is_none() {
            postings.iter_mut().for_each(Posting::note_forgotten);
        }
        Ok(postings)
    }

    /// For the round after one that is over. Operators forget the outcomes a few rounds later.
    pub(crate) async fn archive_postings(&self, round: u64) -> Result<()> {
        // After a crash, the operators may have forgotten what the archive has already.
        if !self.may_post() || self.archive.postings::<Vec<Posting>>(round).await.is_some() {
            return Ok(());
        }
        // No result of that round can come before its listing, so this wait delays none.
        self.client.await_postings(round).await;
        let listed = loop {
            if let Ok(listed) = self.outcomes(round).await {
                break listed;
            }
        };
        let is_empty = listed.as_deref().is_none_or(<[_]>::is_empty);
        if is_empty && self.client.own_postings(round).await?.is_empty() {
            return Ok(());
        }
        // The outcomes settle what has counted. This only adds what another folder has signed.
        self.catch_up_on_postings(round).await.ok();
        let mut postings = self.describe_postings(round, listed).await?;
        for posting in &mut postings {
            posting.give_up();
        }
        self.archive.keep_postings(round, &postings).await
    }
}
