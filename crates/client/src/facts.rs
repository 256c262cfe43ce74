//! What a bidder must take on the operators' word. It does so when t + 1 say the same, since one is honest.

use crate::{
    Client, Error,
    diary::Errand,
    switchboard::{Answers, Inquiry, repeated},
};
use bulkhead_host::Host;
use bulkhead_primitives::{AuctionId, Committee, Epoch, codec};
use bulkhead_protocol::{
    bidder::{Calendar, Interest, Reply, Request, Welcome},
    page::listing_page_length,
};
use bulkhead_sharing::{HeldPadKeys, PadKeys};
use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

/// How long a quorum may deny a thing before the user is told. Honest operators that are behind in the log
/// deny what is true, so this is advice and never a verdict: asking again is always safe.
const PATIENCE: Duration = Duration::from_secs(3);
/// A round that opens late, after a stall, may have little of its window left.
const LISTING_PAUSES: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(1);

/// Some of a round's auctions, with their parameters.
pub type Listing = BTreeMap<AuctionId, Arc<[u64]>>;

pub(crate) async fn welcome(
    host: &Host,
    committee: Committee,
    hello: Inquiry<Reply>,
) -> Result<Welcome, Error> {
    let give_up = host.now() + PATIENCE;
    let judge = |answers: &Answers<Reply>| {
        let welcomes = answers.values().filter_map(|reply| match &**reply {
            Reply::Welcome(welcome) => Some(&**welcome),
            _ => None,
        });
        let denials = answers.len() - welcomes.clone().count();
        match repeated(welcomes, committee.witnesses()) {
            Some(welcome) => Some(Ok(welcome.clone())),
            None => (denials >= committee.quorum() && host.now() > give_up).then_some(Err(Error::Unknown)),
        }
    };
    hello.until(judge).await
}

impl Client {
    /// The schedule, the closes that outages have moved, and a window that some honest operator has seen open or passed.
    pub async fn calendar(&self) -> Calendar {
        let committee = self.committee();
        let judge = |answers: &Answers<Reply>| {
            let calendars = answers.values().filter_map(|reply| match &**reply {
                Reply::Calendar(calendar) => Some(calendar),
                _ => None,
            });
            let closes = calendars.clone().map(|it| (it.schedule, &it.moves));
            let (schedule, moves) = repeated(closes, committee.witnesses())?;
            // On fewer words than these, cheaters could tell a bidder to stop bidding.
            let last_round =
                repeated(calendars.clone().filter_map(|it| it.last_round), committee.witnesses());
            let mut open: Vec<_> = calendars.map(|calendar| calendar.open).collect();
            open.sort_unstable();
            // Of a quorum or more, this one has an honest answer at or above it, and one at or below.
            let middle = *open.get(open.len().checked_sub(committee.witnesses())?)?;
            (open.len() >= committee.quorum()).then_some(Calendar {
                open: middle,
                schedule,
                moves: moves.clone(),
                last_round,
            })
        };
        let is_answer = |reply: &Reply| matches!(reply, Reply::Calendar(_));
        self.0.board.ask_all(&Request::Calendar, is_answer).until(judge).await
    }

    /// The auctions that are listed so far, once the round takes bids. Auctions that are asked for by number
    /// are waited for a little, and left out if they are not listed by then.
    pub async fn auctions(&self, round: u64, which: Interest) -> Listing {
        let page_length = listing_page_length(&self.program().form);
        let mut listing = Listing::new();
        if let Interest::These(wanted) = &which
            && wanted.len() > page_length
        {
            for some in wanted.chunks(page_length) {
                listing.extend(self.listing_page(round, Interest::These(some.to_vec()), 0).await);
            }
            return listing;
        }
        loop {
            let from = listing.last_key_value().map_or(0, |(last, _)| last + 1);
            let page = self.listing_page(round, which.clone(), from).await;
            let is_last = page.len() < page_length || matches!(which, Interest::These(_));
            listing.extend(page);
            if is_last {
                return listing;
            }
        }
    }

    async fn listing_page(&self, round: u64, which: Interest, from: AuctionId) -> Listing {
        let (committee, host) = (self.committee(), &self.0.host);
        let mut give_up = None;
        let judge = |answers: &Answers<Reply>| {
            let (epoch, listing) = agreed_listing(answers, committee)?;
            let is_done = match &which {
                Interest::These(wanted) if wanted.iter().all(|it| listing.contains_key(it)) => true,
                _ if answers.len() < committee.quorum() => false,
                Interest::These(_) => host.now() > *give_up.get_or_insert(host.now() + PATIENCE),
                Interest::All | Interest::NamingMe => true,
            };
            is_done.then_some((epoch, listing))
        };
        let question = (round, which.clone(), from);
        let is_answer = move |reply: &Reply| match reply {
            Reply::Auctions { round, which, from, .. } => {
                (*round, which, *from) == (question.0, &question.1, question.2)
            }
            _ => false,
        };
        let request = Request::Auctions { round, which: which.clone(), from };
        let (epoch, listing) =
            self.0.board.ask_all(&request, is_answer).pausing(LISTING_PAUSES).until(judge).await;
        let mut known = self.0.listings.lock();
        known.entry(round).or_insert((epoch, Listing::new())).1.extend(listing.clone());
        listing
    }

    /// A round's epoch, and those of these auctions that are listed. Asks only for what it does not know.
    pub(crate) async fn listing(&self, round: u64, auctions: &[AuctionId]) -> (Epoch, Listing) {
        let known = || {
            let listings = self.0.listings.lock();
            let (epoch, listing) = listings.get(&round)?;
            let found = auctions.iter().filter_map(|auction| Some((*auction, listing.get(auction)?.clone())));
            Some((*epoch, found.collect::<Listing>()))
        };
        let found = known();
        let is_missing = |auction: &AuctionId| !found.as_ref().is_some_and(|it| it.1.contains_key(auction));
        let mut missing: Vec<_> = auctions.iter().copied().filter(is_missing).collect();
        if let Some(found) = found.filter(|_| missing.is_empty()) {
            return found;
        }
        missing.sort_unstable();
        missing.dedup();
        loop {
            self.auctions(round, Interest::These(missing.clone())).await;
            if let Some(found) = known() {
                return found;
            }
        }
    }

    /// Fetched once an epoch, and kept on disk for good. `None` if a quorum say that the epoch's seeds are gone.
    pub(crate) async fn pad_keys(&self, epoch: Epoch) -> Option<Arc<PadKeys>> {
        if let Some(keys) = self.kept_pad_keys(epoch) {
            return Some(keys);
        }
        let (committee, host) = (self.committee(), &self.0.host);
        let give_up = host.now() + PATIENCE;
        let judge = |answers: &Answers<Reply>| {
            let held = |reply: &Reply| match reply {
                Reply::PadKeys { keys, .. } => codec::decode::<HeldPadKeys>(keys).ok(),
                _ => None,
            };
            let held: Vec<_> =
                answers.iter().filter_map(|(from, reply)| Some((*from, held(reply)?))).collect();
            let is_gone = answers.len() - held.len() >= committee.quorum() && host.now() > give_up;
            let keys = PadKeys::agreed(committee, held.iter().map(|(operator, keys)| (*operator, keys)));
            (keys.is_some() || is_gone).then_some(keys)
        };
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::PadKeys { epoch: of, .. } if *of == epoch);
        let keys = Arc::new(self.0.board.ask_all(&Request::PadKeys { epoch }, is_answer).until(judge).await?);
        self.keep_pad_keys(epoch, &keys);
        Some(keys)
    }

    pub(crate) fn kept_pad_keys(&self, epoch: Epoch) -> Option<Arc<PadKeys>> {
        self.0.pad_keys.lock().get(&epoch).cloned()
    }

    /// The keys are on their way to the disk before anyone can use them. So they get there ahead of any sheet
    /// under them, and whoever has a saved bid can still decrypt its results when the seeds are long gone.
    pub(crate) fn keep_pad_keys(&self, epoch: Epoch, keys: &Arc<PadKeys>) {
        if let Entry::Vacant(entry) = self.0.pad_keys.lock().entry(epoch) {
            self.0.scribe.send(Errand::PadKeys(epoch, keys.clone())).ok();
            entry.insert(keys.clone());
        }
    }
}

/// The epoch, and each auction that t + 1 operators list alike.
fn agreed_listing(answers: &Answers<Reply>, committee: Committee) -> Option<(Epoch, Listing)> {
    let lists = answers.values().filter_map(|reply| match &**reply {
        Reply::Auctions { epoch, auctions, .. } => Some((*epoch, auctions)),
        _ => None,
    });
    // An operator that names an auction twice must not count twice.
    let lists = lists.filter(|(_, auctions)| auctions.is_sorted_by(|earlier, later| earlier.0 < later.0));
    let epoch = repeated(lists.clone().map(|(epoch, _)| epoch), committee.witnesses())?;
    let mut claims: Vec<_> = lists.flat_map(|(_, auctions)| auctions).collect();
    claims.sort();
    let backed =
        claims.chunk_by(|one, other| one == other).filter(|same| same.len() >= committee.witnesses());
    Some((epoch, backed.map(|same| (same[0].0, same[0].1.as_slice().into())).collect()))
}
