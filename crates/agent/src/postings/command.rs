//! The agent's doubts about a posting, for a command that runs without an agent.

use super::{
    doubts::{self, Confirmed, Slip},
    history::{self, History, Source, Uses},
    sending::ReadPosting,
};
use crate::bidder::ListSource;
use anyhow::Result;
use bulkhead_client::{Client, Config, Ending, Error, Focus, Post, Posted};
use bulkhead_host::Host;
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
        let mut outputs = Vec::new();
        for result in published.results {
            if let Ending::Result { public, .. } = &result.ending {
                outputs.push((result.auction, self.client.engine().public(public)?.into()));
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
    /// That with which the client has started.
    pub config: &'a Config,
    pub host: &'a Host,
}

impl Poster<'_> {
    async fn source_of<'a>(&self, client: &'a Client) -> Result<Unattended<'a>> {
        let history = History::open(self.home, client).await?;
        Ok(Unattended { client, history })
    }

    /// The oldest first.
    async fn other_versions(&self) -> Result<Vec<Client>> {
        let mut clients = Vec::new();
        for deployment in self.client.other_versions().await {
            let config = Config {
                deployment,
                observer: None,
                ..self.config.clone()
            };
            match Client::start(self.host.clone(), config).await {
                Err(Error::Unknown) => {}
                started => clients.push(started?),
            }
        }
        clients.sort_by_key(|it| it.welcome().deployment);
        Ok(clients)
    }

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
        let mut others = Vec::new();
        if !references.is_empty() {
            others = self.other_versions().await?;
        }
        let now = self.client.exchange_time();
        let asked = ListSource::Operators;
        for client in &others {
            let source = self.source_of(client).await?;
            history::look_up_beside(&source, self.host, &references, asked, &mut uses).await?;
        }
        let source = self.source_of(self.client).await?;
        history::look_up(&source, &references, Some(round), asked, &mut uses).await?;
        Ok(doubts::find(
            round, &rows, &known, &uses, confirmed, interface, now,
        ))
    }
}
