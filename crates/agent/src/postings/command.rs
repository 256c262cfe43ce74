//! The agent's doubts about a posting, for a command that runs without an agent.

use super::{
    doubts::{self, Confirmed, Slip},
    history::{self, History, Source, Uses},
    sending::ReadPosting,
};
use crate::bidder::ListSource;
use anyhow::Result;
use bulkhead_client::{Client, Ending, Focus, Post, Posted};

use bulkhead_primitives::{AuctionId, Window};
use serde_json::Value;
use std::{path::Path, sync::Arc};

struct Unattended<'a> {
    client: &'a Client,
    history: History,
}

impl Source for Unattended<'_> {
    fn client(&self) -> &Client {
        self.client
    }

    fn history(&self) -> &History {
        &self.history
    }

    async fn listed(&self, round: u64) -> Option<Arc<[Posted]>> {
        self.client.postings(round).await.map(Arc::from)
    }

    async fn outputs(&self, window: Window) -> Result<Option<Vec<(AuctionId, Value)>>> {
        let published = match self.client.results(window, &Focus::OWN).await {
            Err(bulkhead_client::Error::Lost(_)) => return Ok(None),
            outcome => outcome?,
        };
        let rule = self.client.under(window.round).await?;
        let mut outputs = Vec::new();
        for result in published.results {
            if let Ending::Result { public, .. } = &result.ending {
                outputs.push((result.auction, rule.engine().public(public)?.into()));
            }
        }
        Ok(Some(outputs))
    }
}

/// One party, under every version of its rule.
pub struct Poster<'a> {
    /// The bidder's folder.
    pub home: &'a Path,
    /// Under the version that is being posted to.
    pub client: &'a Client,
}

impl Poster<'_> {
    /// Why these posts for a round may not be meant. A slip's row is its index among them. It takes as long as the
    /// operators do, and if it is given up, the next call goes on from the rounds that this one has read.
    pub async fn slips(
        &self,
        round: u64,
        posts: &[Post],
        confirmed: &Confirmed,
    ) -> Result<Vec<Slip>> {
        let interface = self.client.engine().interface();
        let read = |(index, post)| ReadPosting::of(index, post, interface);
        let rows: Vec<_> = posts.iter().enumerate().map(read).collect();
        let own = self.client.own_postings(round).await?;
        let known = super::describe(self.client, round, &own, &[]);
        let references = doubts::to_look_up(&rows, &known, confirmed);

        let mut uses = Uses::default();
        let now = self.client.exchange_time();
        let asked = ListSource::Operators;
        let source = Unattended {
            client: self.client,
            history: History::open(self.home, self.client).await?,
        };
        history::look_up(&source, &references, round, asked, &mut uses).await?;
        Ok(doubts::find(
            round, &rows, &known, &uses, confirmed, interface, now,
        ))
    }
}
