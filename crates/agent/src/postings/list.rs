//! The party's postings for a round: from its sheets, from the operators, and at last from the archive.

use super::{Posting, describe, fetch_listed};
use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    problem::Problem,
};
use anyhow::Result;
use bulkhead_primitives::AuctionId;
use bulkhead_protocol::posting::{Posted, PostingFate};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// For how many rounds the operators' word stays in memory. The archive has it by then.
const CACHED_ROUNDS_MAX: usize = 8;

/// The auctions of one round that this party has posted.
pub type OwnAuctions = BTreeMap<AuctionId, Posted>;

/// What can no longer change, by round.
#[derive(Default)]
pub struct PostingCache {
    outcomes: Mutex<BTreeMap<u64, Arc<[Posted]>>>,
    /// The latest round whose outcomes the operators have said that they have forgotten.
    last_forgotten: Mutex<Option<u64>>,
    /// Of archived rounds: the references under which an auction may have run, in order.
    pub(super) references: Mutex<BTreeMap<u64, Arc<[u64]>>>,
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
        self.posting_cache.outcomes.lock().get(&round).cloned()
    }

    /// Empty before the listing, and once the operators have forgotten it.
    pub(super) async fn outcomes(&self, round: u64) -> Result<Arc<[Posted]>, Problem> {
        if let Some(known) = self.known_outcomes(round) {
            return Ok(known);
        }
        if !self.has_outcomes(round) {
            return Ok([].into());
        }
        let fetched = self
            .host
            .timeout(TIMEOUT, fetch_listed(&self.client, round))
            .await;
        let fetched = fetched.ok_or_else(Problem::unreachable)?;
        if fetched.is_none() {
            let mut last_forgotten = self.posting_cache.last_forgotten.lock();
            *last_forgotten = Some(round).max(*last_forgotten);
        }
        let listed: Arc<[_]> = fetched.unwrap_or_default().into();
        let mut cache = self.posting_cache.outcomes.lock();
        cache.insert(round, listed.clone());
        if cache.len() > CACHED_ROUNDS_MAX {
            cache.pop_first();
        }
        Ok(listed)
    }

    /// `None` if the round's postings are not archived.
    async fn archived_auctions(&self, round: u64) -> Option<OwnAuctions> {
        if !self.has_outcomes(round) {
            return None;
        }
        let postings: Vec<Posting> = self.archive.postings(round).await?;
        let listed = postings.into_iter().filter_map(|posting| {
            let outcome = posting.outcome?;
            Some(Posted {
                reference: posting.reference,
                version: outcome.version,
                fate: PostingFate::Listed(outcome.auction?),
            })
        });
        Some(by_auction(listed))
    }

    pub(crate) async fn own_auctions(
        &self,
        round: u64,
        source: ListSource,
    ) -> Result<OwnAuctions, Problem> {
        if let ListSource::Unchecked = source {
            return Ok(self.known_own_auctions(round).await);
        }
        if let Some(archived) = self.archived_auctions(round).await {
            return Ok(archived);
        }
        Ok(by_auction(self.outcomes(round).await?.iter().copied()))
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
        if let Some(archived) = self.archived_auctions(round).await {
            return archived;
        }
        by_auction(
            self.known_outcomes(round)
                .unwrap_or_default()
                .iter()
                .copied(),
        )
    }

    /// The folder may be old, and another process may have posted, so only the operators can say which
    /// postings stand.
    pub(super) async fn postings(
        &self,
        round: u64,
        source: ListSource,
    ) -> Result<Vec<Posting>, Problem> {
        if let Some(archived) = self.archive.postings(round).await {
            return Ok(archived);
        }
        let listed = match source {
            ListSource::Operators => self.catch_up_on_postings(round).await?,
            ListSource::Unchecked => self.known_outcomes(round).unwrap_or_default(),
        };
        let postings = self.describe_postings(round, &listed).await?;
        // The next process on this folder must not judge anew what this one has told.
        self.client.flush().await.map_err(anyhow::Error::from)?;
        Ok(postings)
    }

    /// Postings travel in the round before their own, and their inputs in that one. Gives their outcomes.
    pub(super) async fn catch_up_on_postings(&self, round: u64) -> Result<Arc<[Posted]>, Problem> {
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
        if let Some(archived) = self.archive.postings(round).await {
            return Ok(archived);
        }
        self.describe_postings(round, &self.known_outcomes(round).unwrap_or_default())
            .await
    }

    async fn describe_postings(&self, round: u64, listed: &[Posted]) -> Result<Vec<Posting>> {
        let own = self.client.own_postings(round).await?;
        let mut postings = describe(&self.client, round, &own, listed);
        if listed.is_empty() && Some(round) <= *self.posting_cache.last_forgotten.lock() {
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
        if listed.is_empty() && self.client.own_postings(round).await?.is_empty() {
            return Ok(());
        }
        // The outcomes settle what has counted. This only adds what another folder has signed.
        self.catch_up_on_postings(round).await.ok();
        let mut postings = self.describe_postings(round, &listed).await?;
        for posting in &mut postings {
            posting.give_up();
        }
        self.archive.keep_postings(round, &postings).await
    }
}
