//! What the agent keeps of rounds that are over: a small journal for each page, and none if there is nothing on it.
//!
//! A page is written before the state names it. One that is damaged counts as missing, and the operators can give it again.

use super::{Store, decode, encode};
use crate::model::page::{Page, Source};
use anyhow::Result;
use serde::{Serialize, de::DeserializeOwned};
use std::sync::atomic::Ordering::Relaxed;

/// What is kept of a page.
#[derive(Clone, Copy)]
pub enum Shelf {
    Events,
    /// Of the auctions that concern the party.
    Results,
    /// Of all auctions.
    AllResults,
    /// A round's, on the page of its listing.
    Bids,
}

impl Store {
    fn name_of(&self, market: &str, shelf: Shelf, page: Page) -> String {
        let shelf = match shelf {
            Shelf::Events => "events",
            Shelf::Results => "results",
            Shelf::AllResults => "all-results",
            Shelf::Bids => "bids",
        };
        let market = if page.source() == Source::Import {
            "imported"
        } else {
            market
        };
        format!("{}{market}-{shelf}-{:x}", self.0.pages.prefix, page.start())
    }

    /// A page that has been read is the one on disk for as long as this stays the same.
    pub fn rewrites(&self) -> u64 {
        self.0.pages.rewrites.load(Relaxed)
    }

    /// `None` if it was never kept, or is damaged.
    pub async fn read<T: DeserializeOwned>(
        &self,
        market: &str,
        shelf: Shelf,
        page: Page,
    ) -> Option<T> {
        let name = self.name_of(market, shelf, page);
        let names = self.0.pages.names.lock().await;
        if !names.contains(&name) {
            return None;
        }
        let records = self.0.host.read_finished_journal(&name).await;
        drop(names);
        let value = records.ok().and_then(|it| decode(it.first()?).ok());
        if value.is_none() {
            tracing::warn!(journal = name, "a page cannot be used, and is made anew");
        }
        value
    }

    /// Durably, in the place of whatever was there.
    pub async fn keep(
        &self,
        market: &str,
        shelf: Shelf,
        page: Page,
        value: &impl Serialize,
    ) -> Result<()> {
        let name = self.name_of(market, shelf, page);
        let record = encode(value)?;
        let mut names = self.0.pages.names.clone().lock_owned().await;
        let pages = self.0.pages.clone();
        let host = self.0.host.clone();
        let writing = async move {
            if !names.insert(name.clone()) {
                pages.rewrites.fetch_add(1, Relaxed);
                host.destroy_journal(&name).await?;
            }
            let (mut journal, _) = host.open_journal(&name).await?;
            journal.append(record.into());
            Ok(journal.sync().await?)
        };
        self.write(writing).await
    }
}
