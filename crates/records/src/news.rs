//! Reading one party's news of loads from a stored record.
//!
//! News comes just after a record's opening. So a party that follows its chain through a year of
//! rounds costs a piece or two of each record, however many sheets that has.

use crate::{
    Records,
    archive::Archive,
    askers::Account,
    piece_reader::{self, PieceQuery},
    record::{EncodedRecord, Unreadable},
};
use bulkhead_host::{DiskError, Spool};
use bulkhead_primitives::{Party, Window, codec};
use bulkhead_protocol::{load::News, record::list_bytes_max};
use bytes::Bytes;
use std::sync::Arc;
use tokio::sync::oneshot;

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
    let (_, encoded) = &news[own];
    codec::decode_within(encoded, list_bytes_max(encoded.len())).ok()
}

/// The party pays for the pieces that are read.
pub(crate) async fn read(
    records: &Records,
    window: Window,
    account: &dyn Account,
) -> Result<Option<News>, DiskError> {
    let rewrites = records.archive.rewrites();
    let mut start = EncodedRecord::new(records.shard(window), Spool::in_memory());
    while let Some(piece) = piece_reader::read(records, window, start.pieces.len() as u32).await? {
        account.charge(piece.bytes.len());
        start.push(piece.bytes);
        // Two copies of a record may differ in where their news lies.
        if records.archive.rewrites() != rewrites {
            break;
        }
        // Trying only at each doubling keeps the work in proportion to the bytes.
        if start.pieces.len().is_power_of_two() || piece.number + 1 == piece.of {
            match start.read_news() {
                Ok(news) => return Ok(find(&news, account.party())),
                Err(Unreadable::Malformed) => {}
                Err(Unreadable::Disk(error)) => return Err(error),
            }
        }
    }
    Ok(None)
}
