//! Fetching large results in [pages](bulkhead_protocol::page), many at once and from several
//! operators.
//!
//! The sizes of the results are agreed beforehand. So the bidder cuts the pages itself and asks for
//! them without waiting for one another, and a cheater cannot make it hold much more than the
//! results really take. Each page has a proof of its own. A page that is late is asked of another
//! operator too.
//!
//! At least t + 1 operators are always kept busy, at the end with copies of the last pages. One of
//! them is honest, so those that hold their pages back make nobody wait for a timer.
//!
//! This shares out many pages over all operators at once, and so is not a
//! [`Fetcher`](bulkhead_host::Fetcher), which gets one thing from as few as it can.

use crate::{
    Error,
    opener::{OpenedViews, Opener},
};
use bulkhead_host::{Rng, Task};
use bulkhead_primitives::{AuctionId, Committee, Instant, OperatorId, Shard, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    page::{self, PAGE_BYTES, PIECE_BYTES_MAX, PieceName},
    results::ProvedResults,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};
use tokio::sync::{Semaphore, mpsc};

/// How many full pages one operator may owe us at a time. A gateway drops what does not fit its
/// queue of 8 MiB.
const PAGES_IN_FLIGHT: usize = 6;
const FETCH_PAUSES: RangeInclusive<Duration> = Duration::from_secs(4)..=Duration::from_secs(16);
/// How long one operator has to send the pages that it may owe, before another is asked as well.
pub(crate) const HEDGE: Duration = Duration::from_millis(750);

/// For each operator, how many more bytes it may be asked for, over all shards and windows.
pub(crate) struct Room(Vec<Semaphore>);

impl Room {
    pub fn new(committee: Committee) -> Self {
        let mut room = Vec::new();
        for _ in committee.operators() {
            room.push(Semaphore::new(PAGES_IN_FLIGHT * PAGE_BYTES as usize));
        }
        Self(room)
    }
}

type Fetched = Result<OpenedViews, Error>;

#[derive(Clone, Default)]
struct Page {
    auctions: Vec<AuctionId>,
    size_bytes: u64,
}

struct Pending {
    page: Page,
    attempts: BTreeMap<OperatorId, Task>,
    /// When one more operator may be asked.
    due: Instant,
}

pub(crate) struct Download {
    opener: Arc<Opener>,
    shard: Shard,
    random: Rng,
    pending: BTreeMap<usize, Pending>,
    finish: mpsc::UnboundedSender<(usize, Fetched)>,
    finished: mpsc::UnboundedReceiver<(usize, Fetched)>,
}

impl Download {
    pub fn new(
        opener: Arc<Opener>,
        shard: Shard,
        results: impl Iterator<Item = (AuctionId, u64)>,
    ) -> Self {
        let mut pages = Vec::new();
        let mut page = Page::default();
        for (auction, size_bytes) in results {
            if !page::is_one_page(page.auctions.len() + 1, page.size_bytes + size_bytes) {
                pages.push(std::mem::take(&mut page));
            }
            page.auctions.push(auction);
            page.size_bytes += size_bytes;
        }
        pages.push(page);

        let unasked = |page| Pending {
            page,
            attempts: BTreeMap::new(),
            due: Instant::default(),
        };
        let pending = pages.into_iter().map(unasked).enumerate().collect();
        let random = opener.client.0.host.rng();
        let (finish, finished) = mpsc::unbounded_channel();
        Self {
            opener,
            shard,
            random,
            pending,
            finish,
            finished,
        }
    }

    /// The next page to arrive from any of these operators, verified and opened. Cancelling this
    /// loses nothing.
    pub async fn next(&mut self, sources: &[OperatorId]) -> Fetched {
        let host = self.opener.client.0.host.clone();
        loop {
            let next_due = self.ask(sources, host.now());
            tokio::select! {
                biased;
                Some((number, fetched)) = self.finished.recv() => {
                    // A second copy of a page may have been queued before its attempt was stopped.
                    if self.pending.remove(&number).is_some() {
                        return fetched;
                    }
                }
                () = host.sleep_until(next_due) => {}
            }
        }
    }

    /// Gives each page that is due to the least busy operator, and says when another will be due.
    fn ask(&mut self, sources: &[OperatorId], now: Instant) -> Instant {
        let owed_by = |operator| {
            self.pending
                .values()
                .filter(|it| it.attempts.contains_key(operator))
                .count()
        };
        let mut loads: Vec<_> = sources
            .iter()
            .map(|operator| (*operator, owed_by(operator)))
            .collect();
        // By chance among equals, or all bidders would turn to the same operator.
        loads.shuffle(&mut self.random);

        // Pages that nobody has been asked for go first, so a slow link carries copies only at the
        // very end.
        let mut numbers: Vec<usize> = self.pending.keys().copied().collect();
        numbers.sort_by_key(|number| self.pending[number].attempts.len());
        for &number in &numbers {
            let pending = &self.pending[&number];
            if pending.due > now {
                continue;
            }
            let is_free = |(operator, load): &&mut (OperatorId, usize)| {
                *load < PAGES_IN_FLIGHT && !pending.attempts.contains_key(operator)
            };
            let free = loads.iter_mut().filter(is_free);
            if let Some((operator, load)) = free.min_by_key(|(_, load)| *load) {
                *load += 1;
                self.attempt(number, *operator, now);
            }
        }

        // With only t operators at work, all could be cheaters, and we would wait for a timer.
        let busy = loads.iter().filter(|(_, load)| *load > 0).count();
        let one_honest = self.opener.client.committee().one_honest();
        let lacking = one_honest.saturating_sub(busy);
        let idle = loads.iter().filter(|(_, load)| *load == 0);
        for (operator, _) in idle.take(lacking) {
            for &number in numbers.iter().take(PAGES_IN_FLIGHT) {
                self.attempt(number, *operator, now);
            }
        }

        let mut next_due = Instant::NEVER;
        for pending in self.pending.values() {
            if pending.due > now {
                next_due = next_due.min(pending.due);
            }
        }
        next_due
    }

    fn attempt(&mut self, number: usize, operator: OperatorId, now: Instant) {
        let Some(pending) = self.pending.get_mut(&number) else {
            return;
        };
        let attempt = Attempt {
            opener: self.opener.clone(),
            shard: self.shard,
            operator,
            page: pending.page.clone(),
        };
        let finish = self.finish.clone();
        let task = self.opener.client.0.host.spawn(async move {
            finish.send((number, attempt.run().await)).ok();
        });
        pending.attempts.insert(operator, task);
        // A page of one huge result has many pieces, and gets time for each flight of them.
        let flights = page::piece_count(pending.page.size_bytes).div_ceil(PAGES_IN_FLIGHT as u64);
        pending.due = now + self.opener.client.0.rpc.timeout(HEDGE) * flights as u32;
    }
}

/// One page from one operator. Its pieces are not mixed with another's, since only a whole page can
/// be checked.
struct Attempt {
    opener: Arc<Opener>,
    shard: Shard,
    operator: OperatorId,
    page: Page,
}

impl Attempt {
    async fn run(self) -> Fetched {
        loop {
            if let Some(excerpt) = self.fetch().await {
                // A valid proof may be of other results than those that we asked for.
                let shown = excerpt.results.iter().map(|result| &result.auction);
                // A view that lacks our output is valid too, and smaller. None is larger than ours.
                let size_bytes: u64 = excerpt.results.iter().map(|it| it.size_bytes()).sum();
                let is_as_asked = excerpt.cleared.shard == self.shard
                    && shown.eq(&self.page.auctions)
                    && size_bytes == self.page.size_bytes;
                let valid = is_as_asked && self.opener.verify(&excerpt);
                self.opener.report(
                    self.operator,
                    excerpt.cleared.shard,
                    excerpt.results.len(),
                    valid,
                );
                if valid {
                    return self.opener.open_views(excerpt.results).await;
                }
            }
            // It may be honest, and have restarted between two pieces.
            self.opener.client.0.host.sleep(*FETCH_PAUSES.start()).await;
        }
    }

    async fn fetch(&self) -> Option<ProvedResults> {
        let numbers = 0..page::piece_count(self.page.size_bytes);
        let mut pieces = stream::iter(numbers)
            .map(|number| self.piece(number))
            .buffered(PAGES_IN_FLIGHT);
        let mut bytes = Vec::new();
        while let Some(piece) = pieces.next().await {
            bytes.extend_from_slice(&piece?);
        }
        // True results take a small multiple of their size in memory, and a cheater's may take no
        // more.
        let memory_max = 4 * self.page.size_bytes as usize + PIECE_BYTES_MAX;
        codec::decode_within(&bytes, memory_max).ok()
    }

    async fn piece(&self, number: u64) -> Option<Bytes> {
        let client = &self.opener.client.0;
        let room = &client.download_room.0[self.operator.index()];
        let _taken = room
            .acquire_many(self.page.size_bytes.min(PAGE_BYTES) as u32)
            .await
            .ok()?;

        let asked = PieceName {
            shard: self.shard,
            auctions: self.page.auctions.clone(),
            number,
        };
        let request = Request::Page(asked.clone());
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::Page { name, .. } if *name == asked);
        let (_, reply) = client
            .rpc
            .ask([self.operator], &request, is_answer)
            .pausing(FETCH_PAUSES)
            .next()
            .await;
        match &*reply {
            Reply::Page { bytes, .. } if bytes.len() <= PIECE_BYTES_MAX => Some(bytes.clone()),
            _ => None,
        }
    }
}
