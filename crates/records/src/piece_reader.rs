//! Sending the pieces of stored records, to auditors and to operators that have fallen behind.
//!
//! Each piece is read from the record's journal by itself, and its asker pays for that piece alone.
//! So a record takes a time in proportion to its length, whatever else this worker is asked.

use crate::{
    RecordMessage, Records,
    archive::record_journal,
    askers::Account,
    news,
    query_queue::{Asker, Queued, WAITING_MAX},
};
use bulkhead_host::{DiskError, TokenBucket};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::{
    bidder::Reply,
    load::News,
    record::{FIRST_PROBE, PIECE_BYTES, Piece},
};
use bytes::Bytes;
use std::{ops::Range, sync::Arc};
use tokio::sync::oneshot;

/// What a piece costs beyond its bytes: the opening of its journal, and the check of a first piece.
pub(crate) const OPENING_BYTES: usize = 32 << 10;

/// Who wants a piece of a stored window's record, and its number.
pub enum PieceQuery {
    /// With the span of its bytes that is wanted.
    Party(Arc<dyn Account>, u32, Range<u32>),
    Peer(OperatorId, u32),
    /// For the pieces that have the party's news.
    News(Arc<dyn Account>, oneshot::Sender<News>),
}

impl Queued for PieceQuery {
    fn asker(&self) -> Asker {
        match self {
            Self::Party(account, ..) | Self::News(account, _) => Asker::Bidder(account.party()),
            Self::Peer(peer, _) => Asker::Operator(Some(*peer)),
        }
    }

    fn place_max(&self) -> usize {
        WAITING_MAX
    }
}

/// A question is dropped if its asker is in debt.
pub async fn answer(records: Arc<Records>) -> Result<(), DiskError> {
    let host = &records.host;
    let operators = records.roster.committee().operators();
    let allowances: Vec<_> = operators.map(|_| TokenBucket::default()).collect();
    loop {
        let (window, query) = records.archive.piece_queries.next().await;
        let (allowance, number) = match &query {
            PieceQuery::Party(account, number, _) => (account.allowance(), *number),
            PieceQuery::Peer(peer, number) => (&allowances[peer.index()], *number),
            PieceQuery::News(account, _) => (account.allowance(), 0),
        };
        if allowance.debt(host.now()).is_zero() && records.archive.is_on_disk(window) {
            allowance.charge(OPENING_BYTES, host.now());
            if let PieceQuery::News(account, answer) = query {
                if let Some(news) = news::read(&records, window, &*account).await? {
                    answer.send(news).ok();
                }
                host.yield_now().await;
                continue;
            }
            if number == FIRST_PROBE {
                // The asker will wait long for us, so we offer no record that we cannot open.
                let Some(first) = read(&records, window, 0).await? else {
                    continue;
                };
                allowance.charge(first.bytes.len(), host.now());
            }
            let piece = if number >= FIRST_PROBE {
                Some(Piece {
                    shard: records.shard(window),
                    number,
                    of: 0,
                    bytes: Bytes::new(),
                })
            } else {
                read(&records, window, number).await?
            };
            match (piece, &query) {
                (Some(piece), PieceQuery::Party(account, _, span)) => {
                    send_span(&**account, piece, span.clone())
                }
                (Some(piece), PieceQuery::Peer(peer, _)) => {
                    allowance.charge(piece.bytes.len(), host.now());
                    records.tell(*peer, RecordMessage::Piece(piece));
                }
                (None, _) | (_, PieceQuery::News(..)) => {}
            }
        }
        host.yield_now().await;
    }
}

/// The party pays for the whole piece, since that has been read.
fn send_span(account: &dyn Account, mut piece: Piece, span: Range<u32>) {
    let end = piece.bytes.len().min(span.end as usize);
    let start = end.min(span.start as usize);
    account.charge(piece.bytes.len() - (end - start));
    piece.bytes = piece.bytes.slice(start..end);
    account.tell(&Reply::Record(piece, span));
}

/// If the journal turns out to be damaged, the window is missing again.
pub async fn read(
    records: &Records,
    window: Window,
    number: u32,
) -> Result<Option<Piece>, DiskError> {
    let host = &records.host;
    let shard = records.shard(window);
    let name = record_journal(shard);
    let _turn = records.archive.take_turn(window).await;
    match host.read_finished_record(&name, PIECE_BYTES, number).await {
        Ok(None) => return Ok(None),
        Ok(Some((bytes, of))) => {
            let piece = Piece {
                shard,
                number,
                of,
                bytes,
            };
            // Good checksums do not show that this is a record, and every asker would refuse it.
            if number > 0 || piece.opens_record_of(shard, &records.roster) {
                return Ok(Some(piece));
            }
        }
        Err(error) if error.is_damage => {}
        Err(error) => return Err(error),
    }
    records.archive.lose(shard);
    Ok(None)
}
