//! Reading one party's news of loads, from the `news_index` or else from a stored record.
//!
//! News comes just after a record's opening. So a round costs a piece or two of its record, however many sheets that has.

use crate::{
    Records,
    archive::Archive,
    askers::Account,
    news_index::{OwnNews, VOLUME_ROUNDS, VOLUMES_AT_ONCE},
    piece_reader::{self, PieceQuery},
    record::{EncodedRecord, Unreadable},
};
use bulkhead_host::{DiskError, Spool};
use bulkhead_primitives::{Party, Window, codec};
use bulkhead_protocol::{load::News, record::list_bytes_max};
use bytes::Bytes;
use futures::future::try_join_all;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::oneshot;

/// Finds one party's news of round after round, at its cost.
pub struct NewsReader<'a> {
    records: &'a Records,
    account: Arc<dyn Account>,
    rounds: &'a [u64],
    /// The volumes that were asked last, and what they had.
    volumes: BTreeMap<u64, Option<OwnNews>>,
}

impl<'a> NewsReader<'a> {
    /// It reads ahead among these rounds.
    pub fn new(records: &'a Records, account: Arc<dyn Account>, rounds: &'a [u64]) -> Self {
        Self {
            records,
            account,
            rounds,
            volumes: BTreeMap::new(),
        }
    }

    async fn read_volumes_from(&mut self, round: u64) -> Result<(), DiskError> {
        let coming = self.rounds.iter().skip_while(|it| **it != round);
        let mut volumes = Vec::from_iter(coming.map(|it| it / VOLUME_ROUNDS));
        volumes.dedup();
        volumes.truncate(VOLUMES_AT_ONCE);
        let index = &self.records.news_index;
        let news = try_join_all(volumes.iter().map(|it| index.news(*it, &*self.account))).await?;
        self.volumes = volumes.into_iter().zip(news).collect();
        Ok(())
    }

    /// As [`Archive::news`].
    pub async fn news(&mut self, window: Window) -> Option<News> {
        let records = self.records;
        let volume = window.round / VOLUME_ROUNDS;
        if !self.volumes.contains_key(&volume) {
            let outcome = self.read_volumes_from(window.round).await;
            outcome.map_err(|it| records.server.fail(it)).ok()?;
        }
        if let Some(Some(own)) = self.volumes.get(&volume) {
            return own.get(&window.round).map_or(Some(News::default()), decode);
        }
        // A question in debt is dropped, and one about many long records would then never be answered.
        records.host.sleep(self.account.debt()).await;
        records.archive.news(window, self.account.clone()).await
    }
}

impl Archive {
    /// The party's news in a round's first window, of which this must be its intake shard.
    ///
    /// It is empty if the party has none there. `None` if we cannot tell now: the record is not here, or
    /// the party is in debt or has too many questions waiting.
    pub async fn news(&self, window: Window, account: Arc<dyn Account>) -> Option<News> {
        let party = account.party();
        if let Some(announcement) = self.recent(window) {
            return find(&announcement.result_index.results.loads.news, party);
        }
        let (answer, answered) = oneshot::channel();
        self.ask_for_piece(window, PieceQuery::News(account, answer));
        answered.await.ok()
    }
}

fn find(news: &[(Party, Bytes)], party: Party) -> Option<News> {
    let Ok(own) = news.binary_search_by_key(&party, |(party, _)| *party) else {
        return Some(News::default());
    };
    decode(&news[own].1)
}

fn decode(encoded: &Bytes) -> Option<News> {
    codec::decode_within(encoded, list_bytes_max(encoded.len())).ok()
}

/// The party pays for the pieces that are read.
pub(crate) async fn read(
    records: &Records,
    window: Window,
    account: &dyn Account,
) -> Result<Option<News>, DiskError> {
    let all = read_all(records, window, |bytes| account.charge(bytes)).await?;
    Ok(all.and_then(|it| find(&it, account.party())))
}

/// Every party's, encoded. `None` if the record cannot be read now.
pub(crate) async fn read_all(
    records: &Records,
    window: Window,
    charge: impl Fn(usize),
) -> Result<Option<Vec<(Party, Bytes)>>, DiskError> {
    let rewrites = records.archive.rewrites();
    let mut start = EncodedRecord::new(records.shard(window), Spool::in_memory());
    while let Some(piece) = piece_reader::read(records, window, start.pieces.len() as u32).await? {
        charge(piece.bytes.len());
        start.push(piece.bytes);
        // Two copies of a record may differ in where their news lies.
        if records.archive.rewrites() != rewrites {
            break;
        }
        // Trying only at each doubling keeps the work in proportion to the bytes.
        if start.pieces.len().is_power_of_two() || piece.number + 1 == piece.of {
            match start.read_news() {
                Ok(news) => return Ok(Some(news)),
                Err(Unreadable::Malformed) => {}
                Err(Unreadable::Disk(error)) => return Err(error),
            }
        }
    }
    Ok(None)
}
