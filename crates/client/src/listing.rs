//! Finding out which auctions a round has.
//!
//! A few auctions are asked of every operator, and believed when t + 1 list them alike. More than a
//! few come from one operator, while all are asked for the hash of the same [`Selection`]. A hash
//! that t + 1 give is an honest one, and it covers the whole page, so the sender can neither forge
//! an auction nor leave one out.

use crate::{
    Client,
    lasting_loads::PartialPage,
    quorum_rpc::{Answers, repeated},
};
use bulkhead_host::{Fetch, Fetcher, Overlap};
use bulkhead_primitives::{AuctionId, Committee, Digest, OperatorId, SeedEpoch, Window};
use bulkhead_protocol::{
    bidder::{Calendar, Interest, Listed, Reach, Reply, Request, Selection, selection_digest},
    filter::Filter,
    input_schema::{InputSchema, SenderRole},
    ledger::OPEN_ROUNDS,
    limits::Quota,
    load::LoadId,
    page::listing_page_length,
    timing,
};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};
use tokio::sync::Notify;

/// A round that opens late, after a stall, may have little of its window left.
const LISTING_PAUSES: RangeInclusive<Duration> =
    Duration::from_millis(250)..=Duration::from_secs(1);
const UNOPENED_PAUSES: RangeInclusive<Duration> = Duration::from_secs(16)..=Duration::from_secs(64);
const DIGEST_PAUSES: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(2);
const PAGE_PAUSES: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(16);
/// Up to so many auctions, seven copies cost less than the round trips that it takes to get just
/// one.
const FEW: usize = 128;

/// Some of a round's auctions, with their parameters.
pub type Listing = BTreeMap<AuctionId, Arc<[u64]>>;

/// What has been learnt of one round. A listing only grows, so none of it goes stale.
pub(crate) struct Known {
    epoch: SeedEpoch,
    ceiling: Option<Quota>,
    strict_quota: Option<Quota>,
    /// So many auctions it has at least.
    count: u32,
    auctions: Listing,
    /// Of those of them that are runs.
    loads: BTreeMap<AuctionId, LoadId>,
    /// Of those that are not open to all.
    reaches: BTreeMap<AuctionId, Reach>,
    /// By the hash of an interest and a filter: every such auction below this number is here.
    searched: BTreeMap<Digest, AuctionId>,
}

impl Client {
    /// The auctions that this party can bid in.
    pub(crate) fn interest(&self, form: &InputSchema) -> Interest {
        let party = self.party();
        let mut senders = form.inputs.iter().flat_map(|input| &input.senders);
        let bids_anywhere = senders
            .any(|sender| [SenderRole::Role(party.role), SenderRole::Only(party)].contains(sender));
        if bids_anywhere {
            Interest::All
        } else {
            Interest::NamingMe
        }
    }

    /// How many auctions are listed so far, once the round takes bids.
    pub(crate) async fn count_auctions(&self, round: u64) -> u32 {
        let listed = self.ask_everyone(round, Vec::new(), Wait::ForQuorum).await;
        // Those who answered first may be behind those who told us of the round's loads.
        listed.max(self.listed_at_opening(round))
    }

    /// How many auctions a round had when its loads were added, once [that is known](Self::await_listing).
    /// Every process of the party learns the same number. It is 0 under a rule without loads.
    pub fn listed_at_opening(&self, round: u64) -> u32 {
        let counts = self.0.listed_with_loads.lock();
        counts.get(&round).copied().unwrap_or(0)
    }

    /// The auctions that are listed so far, once the round takes bids. Auctions that are asked for
    /// by number are waited for a little, and left out if they are not listed by then.
    pub async fn auctions(&self, round: u64, which: Interest) -> Listing {
        if let Interest::These(wanted) = which {
            let (_, listing) = self.listing(round, &wanted).await;
            return listing;
        }
        let listed = self.count_auctions(round).await;
        self.search(round, &which, listed).await;
        let mut listing = self.known_auctions(round);
        if which == Interest::NamingMe {
            let form = &self.rule_of(round).await.program.form;
            listing.retain(|_, parameters| {
                form.parties(parameters).any(|party| party == self.party())
            });
        }
        listing
    }

    /// Fetches those of the first `listed` auctions that are of interest, unless it has done so
    /// before.
    pub(crate) async fn search(&self, round: u64, which: &Interest, listed: u32) {
        self.search_by(round, which, &Filter::default(), listed)
            .await;
    }

    /// The same, for only those that a filter admits.
    pub(crate) async fn search_by(
        &self,
        round: u64,
        which: &Interest,
        filter: &Filter,
        listed: u32,
    ) {
        self.fetch_pages(round, which, filter, listed).await;
        if *which == Interest::All && listed > 0 {
            self.fetch_invitations(round, listed).await;
        }
    }

    /// A page of all auctions has only those that are open to all.
    async fn fetch_invitations(&self, round: u64, listed: u32) {
        let form = &self.rule_of(round).await.program.form;
        let is_known = |known: &Known| known.auctions.range(..listed).count() == listed as usize;
        if !form.has_networks() || self.0.listings.lock().get(&round).is_some_and(is_known) {
            return;
        }
        self.fetch_pages(round, &Interest::NamingMe, &Filter::default(), listed)
            .await;
        if form.may_hide_first_of_group() {
            self.listing(round, &[0]).await;
        }
    }

    /// Whom an auction is offered to, if it has been fetched.
    ///
    /// No listing has a [hidden](Reach::Hidden) auction, unless that is the round's first and takes the inputs
    /// of the group. All its parameters are then given as zero.
    pub fn reach_of(&self, round: u64, auction: AuctionId) -> Reach {
        let listings = self.0.listings.lock();
        let reach = listings.get(&round).and_then(|it| it.reaches.get(&auction));
        reach.copied().unwrap_or(Reach::Open)
    }

    fn is_hidden(&self, round: u64, auction: AuctionId) -> bool {
        self.reach_of(round, auction) == Reach::Hidden
    }

    /// Keeps what t + 1 operators vouch for.
    async fn keep(&self, round: u64, auctions: Vec<Listed>) {
        let mut stand_in = None;
        if auctions
            .first()
            .is_some_and(|it| it.auction == 0 && it.reach == Reach::Hidden)
        {
            let form = &self.rule_of(round).await.program.form;
            stand_in = form
                .may_hide_first_of_group()
                .then(|| vec![0; form.parameters]);
        }
        if let Some(known) = self.0.listings.lock().get_mut(&round) {
            known.keep(auctions);
            known.auctions.extend(stand_in.map(|it| (0, it.into())));
        }
    }

    async fn fetch_pages(&self, round: u64, which: &Interest, filter: &Filter, listed: u32) {
        let search = Digest::of("search", &(which, filter));
        let searched = match self.0.listings.lock().get(&round) {
            Some(known) => known.searched.get(&search).copied(),
            None => None,
        };
        let mut from = searched.unwrap_or(0);
        while from < listed {
            let selection = Selection {
                round,
                which: which.clone(),
                filter: filter.clone(),
                range: from..listed,
            };
            let length = selection.length(&self.rule_of(round).await.program.form);
            let page = self.select(selection).await;
            // Only a full page can have another after it.
            from = match page.last() {
                Some(last) if page.len() >= length => last.auction + 1,
                _ => listed,
            };
            if *which == Interest::All && page.len() > FEW && self.has_short_rounds() {
                self.0.lasting_loads.lock().note(round, &page);
            }
            self.keep(round, page).await;
            if let Some(known) = self.0.listings.lock().get_mut(&round) {
                known.searched.insert(search, from);
            }
        }
    }

    /// Those of these auctions that are listed now. It asks only for what it does not know. It waits
    /// only for loads that are being listed, and a little for an auction that some operator has.
    pub async fn listed_among(&self, round: u64, auctions: &[AuctionId]) -> Listing {
        if let Some((_, found)) = self.recall(round, auctions)
            && auctions
                .iter()
                .all(|it| found.contains_key(it) || self.is_hidden(round, *it))
        {
            return found;
        }
        let wait = Wait::WhileDisputed(auctions);
        let mut count = self.ask_everyone(round, Vec::new(), wait).await;
        if auctions.iter().any(|auction| *auction >= count) {
            count = count.max(self.count_with_due_loads(round).await);
        }
        let listed: Vec<_> = auctions
            .iter()
            .copied()
            .filter(|auction| *auction < count)
            .collect();
        let (_, listing) = self.listing(round, &listed).await;
        listing
    }

    /// Waits for the round's loads if the round before has closed. A long listing takes
    /// many blocks, and until the last every operator denies all of it.
    ///
    /// Gives a count that the operators will reach. It is 0 for a round that is over, since they may
    /// have forgotten that.
    async fn count_with_due_loads(&self, round: u64) -> u32 {
        if round == 0 || self.rule_of(round - 1).await.program.form.poster.is_none() {
            return 0;
        }
        if self.current_calendar().await.open.round != round {
            return 0;
        }
        self.await_listing(round).await;
        self.listed_at_opening(round)
    }

    /// Every auction of the round that has been fetched.
    pub fn known_auctions(&self, round: u64) -> Listing {
        self.0
            .listings
            .lock()
            .get(&round)
            .map(|known| known.auctions.clone())
            .unwrap_or_default()
    }

    /// The lasting id of the load that an auction is a run of, if the auction has been fetched. Ids rise
    /// with the auctions' numbers.
    pub fn load_of(&self, round: u64, auction: AuctionId) -> Option<LoadId> {
        let listings = self.0.listings.lock();
        listings.get(&round)?.loads.get(&auction).copied()
    }

    /// A round's epoch, and those of these auctions that are listed. Asks only for what it does not
    /// know.
    pub(crate) async fn listing(&self, round: u64, auctions: &[AuctionId]) -> (SeedEpoch, Listing) {
        let mut missing = auctions.to_vec();
        if let Some((epoch, found)) = self.recall(round, auctions) {
            missing.retain(|it| !found.contains_key(it) && !self.is_hidden(round, *it));
            if missing.is_empty() {
                return (epoch, found);
            }
        }
        missing.sort_unstable();
        missing.dedup();
        loop {
            self.fetch_by_number(round, &missing).await;
            let Some((epoch, found)) = self.recall(round, auctions) else {
                continue;
            };
            let is_denied =
                |it: &&AuctionId| !found.contains_key(it) && !self.is_hidden(round, **it);
            if let Some(denied) = missing.iter().find(is_denied)
                && *denied < self.count_with_due_loads(round).await
            {
                continue;
            }
            return (epoch, found);
        }
    }

    /// What this party must not sign beyond. It comes with the round's listing, and is forgotten
    /// only once the round is over.
    pub fn strict_quota(&self, round: u64) -> Option<Quota> {
        self.0.listings.lock().get(&round)?.strict_quota
    }

    /// The party's quota with all that it may borrow. It too comes with the round's listing.
    pub fn ceiling(&self, round: u64) -> Option<Quota> {
        self.0.listings.lock().get(&round)?.ceiling
    }

    fn recall(&self, round: u64, auctions: &[AuctionId]) -> Option<(SeedEpoch, Listing)> {
        let listings = self.0.listings.lock();
        let known = listings.get(&round)?;
        let mut found = Listing::new();
        for auction in auctions {
            if let Some(parameters) = known.auctions.get(auction) {
                found.insert(*auction, parameters.clone());
            }
        }
        Some((known.epoch, found))
    }

    /// `wanted` is rising.
    async fn fetch_by_number(&self, round: u64, wanted: &[AuctionId]) {
        // No page is shorter than one auction, so most calls need not know the round's version.
        let mut page_length = 1;
        if wanted.len() > 1 {
            self.until_open(round).await;
            page_length = listing_page_length(&self.rule_of(round).await.program.form);
        }
        if wanted.len() <= FEW.min(page_length) {
            self.ask_everyone(round, wanted.to_vec(), Wait::ForWanted)
                .await;
            return;
        }
        // Once the last is listed, so are the others.
        let last = wanted[wanted.len() - 1..].to_vec();
        let listed = self.ask_everyone(round, last, Wait::ForWanted).await;
        for some in wanted.chunks(page_length) {
            let page = self
                .select(Selection {
                    round,
                    which: Interest::These(some.to_vec()),
                    filter: Filter::default(),
                    range: 0..listed,
                })
                .await;
            self.keep(round, page).await;
        }
    }

    /// Learns the round's epoch and these few auctions. Gives a count that some honest operator has
    /// reached.
    async fn ask_everyone(&self, round: u64, wanted: Vec<AuctionId>, wait: Wait<'_>) -> u32 {
        self.until_open(round).await;
        let committee = self.committee();
        let host = &self.0.host;
        let mut give_up = None;
        let judge = |answers: &Answers<Reply>| {
            let agreed = agree(answers, committee)?;
            let has_quorum = answers.len() >= committee.quorum();
            let is_done = match wait {
                // Of fewer answers, the count could be a cheater's, which would hide the later
                // auctions.
                Wait::ForQuorum => has_quorum,
                Wait::ForWanted if wanted.iter().all(|auction| agreed.has(*auction)) => true,
                _ if !has_quorum => false,
                Wait::WhileDisputed(auctions)
                    if !auctions.iter().any(|it| agreed.disputes(*it)) =>
                {
                    true
                }
                // Honest operators that are behind in the log deny it too, so a denial must last.
                Wait::ForWanted | Wait::WhileDisputed(_) => {
                    let deadline = *give_up.get_or_insert(host.now() + timing::SUSPECT_AFTER);
                    host.now() > deadline
                }
            };
            if is_done { Some(agreed) } else { None }
        };
        let asked_for = wanted.clone();
        let is_answer = move |reply: &Reply| match reply {
            Reply::Auctions {
                round: of, wanted, ..
            } => *of == round && *wanted == asked_for,
            _ => false,
        };
        let request = Request::Auctions {
            round,
            wanted: wanted.clone(),
        };
        let agreed = self
            .0
            .rpc
            .ask_all(&request, is_answer)
            .pausing(LISTING_PAUSES)
            .until(judge)
            .await;
        let nothing = Known {
            epoch: agreed.epoch,
            ceiling: agreed.ceiling,
            strict_quota: agreed.strict_quota,
            count: 0,
            auctions: Listing::new(),
            loads: BTreeMap::new(),
            reaches: BTreeMap::new(),
            searched: BTreeMap::new(),
        };
        {
            let mut listings = self.0.listings.lock();
            let known = listings.entry(round).or_insert(nothing);
            known.count = known.count.max(agreed.listed);
        }
        self.keep(round, agreed.auctions).await;
        agreed.listed
    }

    /// Waits for a round to take bids. The calendar comes unasked, so a question that has no answer until then
    /// is put only seldom, in case that news is lost.
    async fn until_open(&self, round: u64) {
        let is_open = |calendar: &Calendar| round < calendar.open.round.saturating_add(OPEN_ROUNDS);
        if self.known_calendar().is_none_or(|it| is_open(&it)) {
            return;
        }
        let opening = Window {
            deployment: self.welcome().deployment,
            round: round - OPEN_ROUNDS,
            stage: self.rules().of(round - OPEN_ROUNDS).stages - 1,
        };
        let request = Request::Auctions {
            round,
            wanted: Vec::new(),
        };
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::Auctions { round: of, .. } if *of == round);
        let inquiry = self.0.rpc.ask_all(&request, is_answer);
        let inquiry = inquiry.pausing(UNOPENED_PAUSES).due_after(opening);
        let one_honest = self.committee().one_honest();
        tokio::select! {
            biased;
            _ = self.0.subscription.until(is_open) => {}
            () = inquiry.until(|answers| (answers.len() >= one_honest).then_some(())) => {}
        }
        self.give_way_before(opening.next(&*self.rules())).await;
    }

    /// How many auctions a round is known to have. Nobody is asked.
    pub(crate) fn known_count(&self, round: u64) -> u32 {
        self.0
            .listings
            .lock()
            .get(&round)
            .map_or(0, |known| known.count)
    }

    /// One page, from the first operator that sends what t + 1 vouch for.
    async fn select(&self, selection: Selection) -> Vec<Listed> {
        let download = PageDownload {
            client: self,
            selection,
            digests: Mutex::default(),
            vouched: Notify::new(),
        };
        tokio::select! {
            biased;
            page = Fetcher::new(&self.0.host, &download).run() => page,
            () = download.gather_digests_until_empty() => Vec::new(),
        }
    }
}

/// The page of one [`Selection`].
struct PageDownload<'a> {
    client: &'a Client,
    selection: Selection,
    /// The hash that each operator last gave for the page.
    digests: Mutex<BTreeMap<OperatorId, Digest>>,
    /// Tells of each new entry in `digests`.
    vouched: Notify,
}

impl PageDownload<'_> {
    /// Keeps asking everyone for the page's hash, since the honest may forget the round meanwhile
    /// and then have another. Ends only if t + 1 say that the page is empty.
    async fn gather_digests_until_empty(&self) {
        let name = self.selection.name();
        let is_answer = move |reply: &Reply| match reply {
            Reply::SelectionDigest { name: of, .. } => *of == name,
            _ => false,
        };
        let request = Request::SelectionDigest(self.selection.clone());
        let rpc = &self.client.0.rpc;
        let mut inquiry = rpc.ask_all(&request, is_answer).pausing(DIGEST_PAUSES);
        let empty = selection_digest(&[]);
        while self.agreed_digest() != Some(empty) {
            let (operator, reply) = inquiry.next().await;
            if let Reply::SelectionDigest { digest, .. } = &*reply {
                self.digests.lock().insert(operator, *digest);
                self.vouched.notify_one();
            }
        }
    }

    async fn length_max(&self) -> usize {
        listing_page_length(&self.client.rule_of(self.selection.round).await.program.form)
    }

    /// On one operator's word.
    async fn page(&self, operator: OperatorId, selection: Selection) -> Option<Vec<Listed>> {
        let name = selection.name();
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::Selection { name: of, .. } if *of == name);
        let request = Request::Selection(selection);
        let inquiry = self.client.0.rpc.ask([operator], &request, is_answer);
        let (_, reply) = inquiry.pausing(PAGE_PAUSES).next().await;
        let Reply::Selection { auctions, .. } = &*reply else {
            return None;
        };
        // A longer page is false, and not worth hashing or copying.
        (auctions.len() <= self.length_max().await).then(|| auctions.clone())
    }

    /// The same, with only those parameters sent that no earlier round has had.
    async fn page_by_outline(&self, operator: OperatorId) -> Option<Vec<Listed>> {
        let name = self.selection.name();
        let is_answer = move |reply: &Reply| matches!(reply, Reply::SelectionOutline { name: of, .. } if *of == name);
        let request = Request::SelectionOutline(self.selection.clone());
        let inquiry = self.client.0.rpc.ask([operator], &request, is_answer);
        let (_, reply) = inquiry.pausing(PAGE_PAUSES).next().await;
        let Reply::SelectionOutline { outline, .. } = &*reply else {
            return None;
        };
        let entries = outline.entries(self.length_max().await)?;
        let PartialPage { mut known, missing } = self.client.0.lasting_loads.lock().fill(entries);
        // The operator has the whole page ready.
        if missing.len() > known.len() {
            return self.page(operator, self.selection.clone()).await;
        }
        if !missing.is_empty() {
            let rest = Selection {
                which: Interest::These(missing),
                filter: Filter::default(),
                ..self.selection.clone()
            };
            known.extend(self.page(operator, rest).await?);
            known.sort_by_key(|it| it.auction);
        }
        Some(known)
    }

    /// A hash that t + 1 operators give, and so an honest one.
    fn agreed_digest(&self) -> Option<Digest> {
        let one_honest = self.client.committee().one_honest();
        repeated(self.digests.lock().values().copied(), one_honest)
    }

    fn vouchers_for(&self, digest: Digest) -> Vec<OperatorId> {
        let mut vouchers = Vec::new();
        for (operator, given) in self.digests.lock().iter() {
            if *given == digest {
                vouchers.push(*operator);
            }
        }
        vouchers
    }
}

impl Fetch for PageDownload<'_> {
    type Data = Vec<Listed>;
    type Offer = ();

    fn overlap(&self) -> Overlap {
        Overlap::HedgedAfter(self.client.0.rpc.timeout(timing::HEDGE))
    }

    fn pause(&self) -> Duration {
        self.client.0.rpc.timeout(timing::HEDGE)
    }

    /// Those who gave the agreed hash are up and have the page, and one of them is honest.
    async fn choose(&self, _lap: u32, asked: &BTreeSet<OperatorId>) -> Option<(OperatorId, ())> {
        let agreed = loop {
            if let Some(digest) = self.agreed_digest() {
                break digest;
            }
            self.vouched.notified().await;
        };
        let mut sources = self.vouchers_for(agreed);
        sources.retain(|operator| !asked.contains(operator));
        let source = sources.choose(&mut self.client.0.host.rng())?;
        Some((*source, ()))
    }

    async fn attempt(&self, lap: u32, operator: OperatorId, (): ()) -> Option<Vec<Listed>> {
        let Selection { round, which, .. } = &self.selection;
        // Later laps do without, so that no mistake of ours can last.
        let has_some = lap == 1
            && *which == Interest::All
            && self.client.0.lasting_loads.lock().has_any_for(*round);
        let auctions = match has_some {
            true => self.page_by_outline(operator).await?,
            false => self.page(operator, self.selection.clone()).await?,
        };
        // Fewer could all be cheaters, who would then choose which auctions we see.
        let vouchers = self.vouchers_for(selection_digest(&auctions));
        (vouchers.len() >= self.client.committee().one_honest()).then_some(auctions)
    }
}

#[derive(Clone, Copy)]
enum Wait<'a> {
    ForQuorum,
    /// Until the wanted auctions are listed, or a quorum have denied it for a while.
    ForWanted,
    /// For a quorum, and then for a while as long as some operators count one of these auctions but
    /// too few to be believed.
    WhileDisputed(&'a [AuctionId]),
}

impl Known {
    fn keep(&mut self, auctions: Vec<Listed>) {
        for listed in auctions {
            if listed.reach != Reach::Open {
                self.reaches.insert(listed.auction, listed.reach);
            }
            if listed.reach == Reach::Hidden {
                continue;
            }
            self.auctions
                .insert(listed.auction, listed.parameters.into());
            self.loads
                .extend(listed.load.map(|id| (listed.auction, id)));
        }
    }
}

/// What t + 1 operators say of a round.
struct Agreed {
    epoch: SeedEpoch,
    ceiling: Option<Quota>,
    strict_quota: Option<Quota>,
    listed: u32,
    /// The highest count of any one operator.
    most_claimed: u32,
    /// Rising.
    auctions: Vec<Listed>,
}

impl Agreed {
    fn disputes(&self, auction: AuctionId) -> bool {
        (self.listed..self.most_claimed).contains(&auction)
    }

    fn has(&self, auction: AuctionId) -> bool {
        auction < self.listed
            && self
                .auctions
                .binary_search_by_key(&auction, |listed| listed.auction)
                .is_ok()
    }
}

fn agree(answers: &Answers<Reply>, committee: Committee) -> Option<Agreed> {
    let mut settings = Vec::new();
    let mut counts = Vec::new();
    let mut claims: Vec<&Listed> = Vec::new();
    for reply in answers.values() {
        let Reply::Auctions {
            epoch,
            ceiling,
            strict_quota,
            listed,
            auctions,
            ..
        } = &**reply
        else {
            continue;
        };
        // An operator that names an auction twice must not count twice.
        if auctions.is_sorted_by(|earlier, later| earlier.auction < later.auction) {
            settings.push((*epoch, *ceiling, *strict_quota));
            claims.extend(auctions);
        }
        counts.push(*listed);
    }
    let (epoch, ceiling, strict_quota) = repeated(settings, committee.one_honest())?;
    counts.sort_unstable();
    // An honest operator has listed at least as many as the (t + 1)th highest count.
    let listed = counts[counts.len() - committee.one_honest()];
    claims.sort();
    let mut auctions = Vec::new();
    for same in claims.chunk_by(|one, other| one == other) {
        // Fewer could all be cheaters, who would then choose an auction's parameters.
        if same.len() >= committee.one_honest() {
            auctions.push(same[0].clone());
        }
    }
    Some(Agreed {
        epoch,
        ceiling,
        strict_quota,
        listed,
        most_claimed: *counts.last()?,
        auctions,
    })
}
