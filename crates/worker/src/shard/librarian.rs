//! Answering questions about stored windows.
//!
//! One task reads the records, and keeps only the one that it read last, so memory does not grow with the number
//! of rounds. Whoever makes it read pays for that out of their own allowance. Operators go before bidders, since
//! a round may be waiting for one to catch up.

use super::{
    Post,
    archive::{Announcement, record_journal},
};
use crate::{
    Error,
    gateway::{Account, Allowance, Room},
    wire::Note,
};
use bulkhead_primitives::{OperatorId, Shard, Window, codec};
use bulkhead_protocol::{
    bidder::{Interest, Reply},
    page::{self, PieceName},
    receipt::{Basis, Receipt},
    record::{PIECE_BYTES, Piece, Record},
    sheet::{Refusal, Sheet, SheetId},
};
use bytes::Bytes;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

const QUERIES_MAX: usize = 4096;
/// How long the record that was read last stays in memory unused.
const CACHE_TIME: Duration = Duration::from_secs(20);

/// A question about a stored window.
pub enum Query {
    Watch(Arc<Account>, Interest),
    Page(Arc<Account>, PieceName),
    Verdicts(Arc<Account>, Vec<SheetId>, #[expect(dead_code, reason = "held until answered")] Room),
    MySheets(Arc<Account>, Option<SheetId>),
    Piece(Arc<Account>, u32),
    PeerPiece(OperatorId, u32),
    Announcement(oneshot::Sender<Arc<Announcement>>),
}

/// Where questions are handed in.
pub struct Counter {
    operators: mpsc::Sender<(Window, Query)>,
    bidders: mpsc::Sender<(Window, Query)>,
}

pub struct Queues {
    operators: mpsc::Receiver<(Window, Query)>,
    bidders: mpsc::Receiver<(Window, Query)>,
}

pub fn queues() -> (Counter, Queues) {
    let (operators, bidders) = (mpsc::channel(QUERIES_MAX), mpsc::channel(QUERIES_MAX));
    (
        Counter { operators: operators.0, bidders: bidders.0 },
        Queues { operators: operators.1, bidders: bidders.1 },
    )
}

impl Counter {
    pub fn queue_for(&self, query: &Query) -> &mpsc::Sender<(Window, Query)> {
        match query {
            Query::PeerPiece(..) | Query::Announcement(_) => &self.operators,
            _ => &self.bidders,
        }
    }
}

impl Queues {
    async fn next(&mut self) -> Option<(Window, Query)> {
        tokio::select! {
            biased;
            query = self.operators.recv() => query,
            query = self.bidders.recv() => query,
        }
    }
}

/// A record that has been read back.
struct Volume {
    shard: Shard,
    pieces: Vec<Bytes>,
    sheets: BTreeMap<SheetId, Sheet>,
    announcement: Arc<Announcement>,
}

impl Volume {
    /// `None`, and the window is missing again, if its journal turns out to be damaged.
    async fn read(post: &Arc<Post>, window: Window) -> Result<Option<Arc<Self>>, Error> {
        let (host, shard, archive, post) =
            (&post.worker.host, post.shard(window), &post.archive, post.clone());
        let (_, pieces) = host.open_journal(&record_journal(shard)).await?;
        let decode = move || {
            let record: Record = codec::decode(&pieces.concat()).ok()?;
            let announcement = Arc::new(Announcement::of(&record, &post));
            let genesis = post.worker.roster.genesis();
            let sheets = record.sheets.into_iter().map(|sheet| (sheet.id(genesis), sheet)).collect();
            Some(Arc::new(Self { shard, pieces, sheets, announcement }))
        };
        let volume = host.compute(decode).await;
        if volume.is_none() {
            tracing::warn!(path = "record-damaged", %shard, "a stored record cannot be read");
            archive.lose(window);
        }
        Ok(volume)
    }

    fn piece(&self, number: u32) -> Option<Piece> {
        let bytes = self.pieces.get(number as usize)?.clone();
        Some(Piece { shard: self.shard, number, of: self.pieces.len() as u32, bytes })
    }

    fn answer(&self, post: &Post, query: Query) {
        match query {
            Query::Watch(account, also) => self.announcement.attested().tell(&account, &also),
            Query::Page(account, name) => self.announcement.attested().send_piece(&account, name),
            Query::Verdicts(account, ids, _) => {
                let (counted, late): (Vec<_>, Vec<_>) =
                    ids.into_iter().partition(|id| self.sheets.contains_key(id));
                if !late.is_empty() {
                    account.tell(&Reply::Refused { sheets: late, reason: Refusal::Late });
                }
                let (worker, counted) = (&post.worker, counted.into_iter().map(|id| ((), id)).collect());
                let signer = (&worker.roster, worker.me, &worker.key);
                for ((), receipt) in Receipt::issue(counted, self.shard, Basis::AgreedSet, signer) {
                    account.tell(&Reply::Receipt(Box::new(receipt)));
                }
            }
            Query::MySheets(account, after) => {
                account.charge(8 * self.sheets.len());
                let own = self.sheets.iter().filter(|(_, sheet)| sheet.header.party == account.party);
                let (sheets, is_last) =
                    page::sheet_page(own.map(|(id, sheet)| (*id, sheet)).collect(), after);
                account.tell(&Reply::MySheets { shard: self.shard, after, sheets, is_last });
            }
            Query::Piece(account, number) => {
                self.piece(number).into_iter().for_each(|piece| account.tell(&Reply::Record(piece)))
            }
            Query::PeerPiece(peer, number) => {
                self.piece(number).into_iter().for_each(|piece| post.tell(peer, &Note::Piece(piece)))
            }
            Query::Announcement(answer) => drop(answer.send(self.announcement.clone())),
        }
    }
}

/// Answers questions about stored windows, one after another.
pub async fn answer(post: Arc<Post>, mut queries: Queues) -> Result<(), Error> {
    let (host, committee) = (&post.worker.host, post.worker.roster.committee());
    let peers: Vec<_> = committee.operators().map(|_| Allowance::default()).collect();
    let mut cached: Option<Arc<Volume>> = None;
    loop {
        let Some((window, query)) = host.timeout(CACHE_TIME, queries.next()).await.flatten() else {
            cached = None;
            continue;
        };
        let payer = match &query {
            Query::Watch(account, ..)
            | Query::Verdicts(account, ..)
            | Query::MySheets(account, _)
            | Query::Page(account, _)
            | Query::Piece(account, _) => Some(&account.allowance),
            Query::PeerPiece(peer, _) => peers.get(peer.index()),
            Query::Announcement(_) => None,
        };
        if payer.is_some_and(|payer| !payer.debt(host.now()).is_zero()) || !post.archive.is_stored(window) {
            continue;
        }
        let mut cost_bytes = if matches!(query, Query::PeerPiece(..)) { PIECE_BYTES / 4 } else { 0 };
        cached.take_if(|volume| volume.shard.window != window);
        if cached.is_none() {
            cached = Volume::read(&post, window).await?;
            cost_bytes += cached.iter().flat_map(|volume| &volume.pieces).map(Bytes::len).sum::<usize>();
        }
        payer.inspect(|payer| payer.charge(cost_bytes, host.now()));
        if let Some(volume) = &cached {
            volume.answer(&post, query);
        }
    }
}
