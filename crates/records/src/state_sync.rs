//! Taking a published window's record from a peer, in place of computing it.
//!
//! A record proves itself, so any peer will do. Its first piece proves how long it may be, so one
//! peer's word is enough. A cheater can still send that many false pieces, or send true ones
//! slowly. So a copy that takes long is joined by another, up to t + 1, of which one is honest.
//!
//! Our own operator is the first source in each lap, and stands for the siblings that have served the
//! shard before ([`handover`]). Their disks may be slow or hang, so they have no more time to themselves than a peer has.

use crate::{
    RecordMessage, Records,
    archive::{Announcement, Rota},
    batches, handover,
    record::EncodedRecord,
};
use bulkhead_host::{DiskError, Fetch, Fetcher, Overlap};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::{
    record::{FIRST_PROBE, PIECE_BYTES, Piece, SignedId},
    timing::{self, PieceTimeout},
};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// How long one peer has to itself before another is asked as well.
const HEDGE_AFTER: Duration = Duration::from_secs(2);
/// How long we wait for a piece before we probe whether it is lost.
const PROBE_AFTER: Duration = Duration::from_secs(1);
const PIECES_AT_ONCE: usize = 4;

/// Where each peer's pieces of each record that we are fetching go.
#[derive(Default)]
pub struct Downloads(Mutex<BTreeMap<(Window, OperatorId), mpsc::Sender<Piece>>>);

impl Downloads {
    pub fn wants(&self, from: OperatorId, piece: &Piece) -> bool {
        self.is_open(from, piece.shard.window)
    }

    pub fn is_open(&self, from: OperatorId, window: Window) -> bool {
        self.0
            .lock()
            .get(&(window, from))
            .is_some_and(|download| !download.is_closed())
    }

    pub fn deliver(&self, from: OperatorId, piece: Piece) {
        // The queue is bounded in pieces, which bounds nothing unless a piece is bounded too.
        if piece.bytes.len() > PIECE_BYTES {
            return;
        }
        if let Some(download) = self.0.lock().get(&(piece.shard.window, from)) {
            download.try_send(piece).ok();
        }
    }
}

struct Download<'a> {
    records: &'a Arc<Records>,
    window: Window,
    /// Never contended, since a peer is not asked for an offer while it has an attempt.
    pieces: BTreeMap<OperatorId, tokio::sync::Mutex<mpsc::Receiver<Piece>>>,
    /// A copy is given up if its peer sends no new piece for this long.
    piece_timeout: Mutex<PieceTimeout>,
    /// Room for the copies that are under way. They wait in the spool.
    copies: Arc<Semaphore>,
    /// Only one copy at a time is decoded, which takes memory.
    checking: tokio::sync::Mutex<()>,
}

/// Fetches and announces a window's record, however long that takes.
pub async fn adopt(records: &Arc<Records>, window: Window) -> EncodedRecord {
    let download = Download::new(records, window);
    Fetcher::new(&records.host, &download).run().await
}

/// Fetches the records that the archive lacks and no live window will bring. One that nobody has
/// for now does not hold up the others.
pub async fn fill_gaps(records: Arc<Records>) -> Result<(), DiskError> {
    let host = &records.host;
    // This comes first, so that nothing is fetched which the cold store is known to have.
    let _keeper = super::cold::start(&records).await?;
    let mut laps = 1;
    let mut rota = Rota::From(0);
    loop {
        let mut missing = records.archive.missing().await;
        // However many are lost, they must not hold up one that can be had.
        let lost = records.archive.lost_in_turn(&mut rota);
        missing.retain(|it| Some(*it) == lost || !records.archive.is_lost(*it));
        if records.retention.is_some() {
            // The cold store takes the oldest first, and the disk may not have room for all.
            let recent = records
                .view()
                .deployment(records.deployment)
                .first_to_remember();
            let old = missing.partition_point(|window| *window >= recent);
            missing[old..].reverse();
        }
        // It begins at the other end.
        let sweep = batches::sweep(&records, missing.iter().rev().copied().collect());
        let ((), has_stored) =
            futures::try_join!(sweep, fetch_each(&records, missing, lost, laps))?;
        laps = if has_stored {
            1
        } else {
            laps.saturating_add(1)
        };
        host.sleep(timing::HEDGE).await;
    }
}

/// One lap, in which `lost` is the one window that has been given up. Says whether it has stored any.
async fn fetch_each(
    records: &Arc<Records>,
    missing: Vec<Window>,
    lost: Option<Window>,
    lap: u32,
) -> Result<bool, DiskError> {
    let mut has_stored = false;
    for window in missing {
        if records.server.is_live(window) || records.archive.has_copy(window) {
            continue;
        }
        let download = Download::new(records, window);
        let fetched = Fetcher::new(&records.host, &download).run_lap(lap).await;
        drop(download);
        let Some(record) = fetched else {
            if !records.archive.is_stored(window) {
                records.note_vain_search(window);
            }
            continue;
        };
        // Whoever has brought this one may well have the others.
        if Some(window) == lost {
            records.archive.hope_again();
        }
        records.archive.store_fetched(record).await?;
        records.searches.end(window);
        has_stored = true;
    }
    Ok(has_stored)
}

impl<'a> Download<'a> {
    fn new(records: &'a Arc<Records>, window: Window) -> Self {
        let committee = records.roster.committee();
        let mut downloads = records.downloads.0.lock();
        downloads.retain(|_, download| !download.is_closed());
        let mut pieces = BTreeMap::new();
        for peer in committee.peers(records.me) {
            let (sender, receiver) = mpsc::channel(2 * PIECES_AT_ONCE);
            downloads.insert((window, peer), sender);
            pieces.insert(peer, receiver.into());
        }
        Self {
            records,
            window,
            pieces,
            piece_timeout: Mutex::new(PieceTimeout::new(committee)),
            copies: Arc::new(Semaphore::new(committee.one_honest())),
            checking: tokio::sync::Mutex::default(),
        }
    }
}

impl Fetch for Download<'_> {
    type Data = EncodedRecord;
    /// Room for a peer's copy.
    type Offer = Option<OwnedSemaphorePermit>;

    fn overlap(&self) -> Overlap {
        Overlap::HedgedAfter(HEDGE_AFTER)
    }

    /// A lap ends with a wait for offers, which is pause enough.
    fn pause(&self) -> Duration {
        Duration::ZERO
    }

    /// After the siblings, probes every peer, and picks whoever is first to say that it has the record.
    async fn choose(
        &self,
        lap: u32,
        asked: &BTreeSet<OperatorId>,
    ) -> Option<(OperatorId, Self::Offer)> {
        if !asked.contains(&self.records.me) {
            return Some((self.records.me, None));
        }
        let room = self.copies.clone().acquire_owned().await.ok()?;
        // A copy that is being checked is most likely true.
        drop(self.checking.lock().await);
        let mut offers = FuturesUnordered::new();
        for &peer in self.pieces.keys() {
            if !asked.contains(&peer) {
                offers.push(self.offer_of(peer));
            }
        }
        let wait = timing::HEDGE * lap.min(8);
        let host = &self.records.host;
        let peer = host.timeout(wait, offers.next()).await??;
        Some((peer, Some(room)))
    }

    async fn attempt(
        &self,
        _lap: u32,
        peer: OperatorId,
        _room: Self::Offer,
    ) -> Option<EncodedRecord> {
        if peer == self.records.me {
            return handover::fetch(self.records, self.window).await;
        }
        if let Some(encoded) = self.fetch(peer).await
            && let Some(record) = self.check(encoded).await
        {
            return Some(record);
        }
        self.log_refusal(peer);
        None
    }
}

impl Download<'_> {
    /// Never ends if the peer lacks the record.
    async fn offer_of(&self, peer: OperatorId) -> OperatorId {
        let probe = RecordMessage::WantPiece(self.window, FIRST_PROBE);
        self.records.tell(peer, probe);
        let mut arrivals = self.pieces[&peer].lock().await;
        while let Some(piece) = arrivals.recv().await {
            if piece.answers_probe() {
                return peer;
            }
        }
        std::future::pending().await
    }

    fn log_refusal(&self, peer: OperatorId) {
        tracing::info!(path = "record-refused", peer = peer.0, window = %self.window, "a peer's record was no good");
    }

    /// A peer's copy, unless it opens falsely, a piece is cut wrongly, or the peer falls silent.
    async fn fetch(&self, peer: OperatorId) -> Option<EncodedRecord> {
        let records = self.records;
        let host = &records.host;
        let window = self.window;
        // The first piece says how many there are.
        let mut count = 1;
        let mut arrivals = self.pieces[&peer].lock().await;
        let mut record = EncodedRecord::new(records.shard(window), records.spool());
        let mut latest_progress = host.now();
        // Those that have overtaken an earlier one.
        let mut pieces = BTreeMap::new();
        while record.pieces.len() < count as usize {
            let next = (record.pieces.len() as u32..count).take(PIECES_AT_ONCE);
            let mut wanted: Vec<u32> = next.filter(|number| !pieces.contains_key(number)).collect();
            for &number in &wanted {
                records.tell(peer, RecordMessage::WantPiece(window, number));
            }
            // Each repeat is answered in full. On a slow link those would take all of its time, so
            // we repeat only if a later probe is answered and a piece has not come.
            let probe = FIRST_PROBE | host.rng().random::<u32>();
            while !wanted.is_empty() {
                if host.now().since(latest_progress) > self.piece_timeout.lock().get() {
                    self.piece_timeout.lock().note_too_slow(peer);
                    return None;
                }
                let Some(piece) = host.timeout(PROBE_AFTER, arrivals.recv()).await.flatten() else {
                    records.tell(peer, RecordMessage::WantPiece(window, probe));
                    continue;
                };
                if piece.number == probe {
                    break;
                }
                if wanted.contains(&piece.number) {
                    wanted.retain(|&number| number != piece.number);
                    pieces.insert(piece.number, piece);
                    latest_progress = host.now();
                }
            }
            while let Some(piece) = pieces.remove(&(record.pieces.len() as u32)) {
                if piece.number == 0 {
                    if !piece.opens_record_of(record.shard, &records.roster) {
                        return None;
                    }
                    count = piece.of;
                }
                if !piece.fits(count) {
                    return None;
                }
                record.push(piece.bytes);
            }
        }
        Some(record)
    }

    async fn check(&self, encoded: EncodedRecord) -> Option<EncodedRecord> {
        let _turn = self.checking.lock().await;
        check(self.records, encoded).await
    }
}

/// Announces the record, if it is the certified one of its shard.
pub async fn check(records: &Arc<Records>, encoded: EncodedRecord) -> Option<EncodedRecord> {
    let owner = records;
    let records = records.clone();
    let shard = encoded.shard;
    let check = move || {
        let view = records.view();
        let mut sheets = Vec::new();
        let mut struck = Vec::new();
        let genesis = records.roster.genesis_of(shard.window);
        let record = encoded
            .read_with_struck(
                |sheet| sheets.push(SignedId::of(&sheet, genesis)),
                |sheet| struck.push(SignedId::of(&sheet, genesis)),
            )
            .ok()?;
        sheets.append(&mut struck);
        record
            .verify_with(&sheets, &view.ledger, &mut records.host.rng())
            .ok()?;
        // The record of another shard or window verifies too.
        if record.shard() != shard {
            return None;
        }
        Some((Announcement::of(record, &records), encoded))
    };
    let (announcement, record) = owner.host.compute(check).await?;
    tracing::info!(path = "record-adopted", %shard, "took a shard's record from a peer");
    owner.server.count_adoption();
    owner.archive.announce(Arc::new(announcement));
    Some(record)
}
