//! Gathering one window's results from the operators' answers: rule H5 of `docs/protocol/computing.md`.
//!
//! A bidder that waits for a close tries `extracts` first. This way is for one that comes later, or on whose extracts no quorum agrees.
//!
//! A result is believed on the five signatures of its window's head. Each operator sends its own
//! with its answer, and until there are five the answers are only kept: nothing is opened, and
//! everyone is still asked.
//!
//! Signatures cannot show that nothing was left out or put in, so the bidder also waits until t + 1
//! operators, one of which is honest, list each auction, or t + 1 do not. That is settled for each
//! shard by itself, since an operator with a dead worker still speaks for its other shards.
//!
//! They list each with its size, and only a view of that size is taken. So no cheater can pass off the
//! party's private output as none.
//!
//! An *excerpt* is those of a shard's results that concern this party, with their Merkle proof
//! ([`ProvedResults`]). It costs nothing unless it brings news. Of a long excerpt most operators
//! send only the table of contents. It comes from the others, or in pages: see [`Delivery`].

use crate::{
    Client, Error, Opened,
    download::{Download, HEDGE},
    extracts::Extracts,
    opener::{OpenedViews, Opener},
    quorum_rpc::{Inquiry, UnreadRoom},
};
use bulkhead_primitives::{AuctionId, Instant, OperatorId, Shard, Time, Window, codec};
use bulkhead_protocol::{
    bidder::{
        Answer, EXACT_WATCH_MAX, Interest, Packing, Part, REPLY_LIST_BYTES_MAX, Reply, Request,
    },
    extract::Extract,
    page::{self, Delivery},
    result_view::ResultView,
    results::{Head, ProvedResults},
    shards::Sharding,
    timing,
};
use futures::{FutureExt, future::select_all};
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

/// An operator remembers who is watching, so there is seldom a need to say it again. The prober
/// says it sooner once the window has closed.
const WATCH_PAUSES: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(64);

/// What one operator leaves with us unchecked may be so many times as long as the results that come
/// unasked. The rest is for their proofs and tables of contents.
const ANSWERS_OVER_RESULTS_MAX: u64 = 4;

/// Auctions in rising order, each with the size of its result.
type Contents = Vec<(AuctionId, u64)>;

/// The results that concern this party and those asked for besides, in order of auction.
pub(crate) async fn gather(
    opener: Arc<Opener>,
    window: Window,
    also: Interest,
) -> Result<Vec<Opened>, Error> {
    let mut asked = match also {
        Interest::These(asked) if asked.len() > EXACT_WATCH_MAX => asked,
        also => return watch(opener, window, also).await,
    };
    // The answer to so long a list may have every auction, and would not show which are ours.
    let mut results = watch(opener.clone(), window, Interest::NamingMe).await?;
    let is_ours = |auction: &AuctionId| results.binary_search_by_key(auction, |it| it.auction);
    asked.retain(|auction| is_ours(auction).is_err());
    if !asked.is_empty() {
        let mut shown = watch(opener, window, Interest::These(asked.clone())).await?;
        asked.sort_unstable();
        shown.retain(|result| asked.binary_search(&result.auction).is_ok());
        results.append(&mut shown);
        results.sort_by_key(|result| result.auction);
    }
    Ok(results)
}

/// What the operators agree is the answer to one question, in order of auction.
async fn watch(opener: Arc<Opener>, window: Window, also: Interest) -> Result<Vec<Opened>, Error> {
    let calendar = opener.client.known_calendar();
    // Late readers do not come all at once, and need fewer operators to have the record at hand.
    if calendar.is_some_and(|calendar| window < calendar.open) {
        return watch_for_proofs(opener, window, also, BTreeSet::new()).await;
    }
    let shards = opener.client.sharding(window.round).await.count();
    let mut extracts = Extracts::ask(opener.clone(), window, shards, &also);
    if let Some(results) = extracts.while_likely().await? {
        return Ok(results);
    }
    tracing::info!(path = "proofs-asked-for", %window, "no quorum agrees on our extracts");
    let overdue = std::mem::take(&mut extracts.overdue);
    tokio::select! {
        biased;
        results = watch_for_proofs(opener, window, also, overdue) => results,
        results = extracts.however_late() => results,
    }
}

async fn watch_for_proofs(
    opener: Arc<Opener>,
    window: Window,
    also: Interest,
    overdue: BTreeSet<(OperatorId, u16)>,
) -> Result<Vec<Opened>, Error> {
    let client = opener.client.clone();
    let sharding = client.sharding(window.round).await;
    let shards = sharding.count();
    let question = also.name();
    let is_answer = move |reply: &Reply| match reply {
        // Another reader of this party may have asked for more, and honest operators tell us both.
        Reply::Results(answer) => {
            answer.head.statement.window == window && answer.question == question
        }
        Reply::Certified(head) => head.statement.window == window,
        _ => false,
    };
    let request = Request::Watch {
        window,
        also: also.clone(),
        packing: Packing::Excerpts,
    };
    let watch = ask_to_watch(&client, window, shards, &request, is_answer);
    let mut unsettled = Vec::new();
    for index in 0..shards {
        unsettled.push(ShardState::new(window.shard(index)));
    }
    let gathering = Gathering {
        sharding,
        opener,
        window,
        also,
        silent: client.committee().operators().collect(),
        overdue,
        next_silence_check: None,
        watch,
        unsettled,
        opened: BTreeMap::new(),
        results: Vec::new(),
    };
    gathering.run().await
}

/// Puts a `Watch` to every operator, and repeats it as seldom as is safe.
pub(crate) fn ask_to_watch(
    client: &Client,
    window: Window,
    shards: u16,
    request: &Request,
    is_answer: impl Fn(&Reply) -> bool + Send + 'static,
) -> Inquiry<Reply> {
    let watch = client.0.rpc.ask_all(request, is_answer);
    let mut watch = watch.pausing(WATCH_PAUSES).due_after(window);
    // A worker that was behind may have dropped the question, but has no use for it before then.
    let waiter = client.clone();
    watch = watch.quiet_until(move || shortly_before_rush(&waiter, window));
    let auctions = client.known_count(window.round);
    client.0.subscription.note_auctions(window.round, auctions);
    if let Some(clearing) = client.0.subscription.clearing_span(window) {
        let host = &client.0.host;
        let moment = |time: Time| host.now() + time.since(client.exchange_time());
        if clearing.start > client.exchange_time() {
            // A whole market must not ask again in the same second.
            let spread = 2 * timing::delivery_spread(auctions);
            let end = clearing.end + host.rng().random_range(Duration::ZERO..=spread);
            watch = watch.resting(moment(clearing.start)..moment(end));
        }
    }
    // At worst an operator answers for each shard apart. Its answer to a repetition may be close
    // behind, and must not push out one with an excerpt, which is sent only once.
    watch.keeping_unread(UnreadRoom {
        answers: 2 * usize::from(shards),
        bytes: unchecked_bytes_max(shards),
        bytes_of: reply_bytes,
    })
}

/// A random moment at which the close is near, and the rush has not begun. `None` unless the close is still far.
fn shortly_before_rush(client: &Client, window: Window) -> Option<Instant> {
    let host = &client.0.host;
    let now = client.exchange_time();
    if !client
        .0
        .subscription
        .stays_open_until(window, now + timing::NEAR_CLOSE)
    {
        return None;
    }
    let close = client.known_calendar()?.close_of(window);
    let lead = host
        .rng()
        .random_range(timing::LEAST_TIME_MAX..timing::NEAR_CLOSE);
    Some(host.now() + close.since(now + lead))
}

struct Gathering {
    sharding: Sharding,
    opener: Arc<Opener>,
    window: Window,
    also: Interest,
    watch: Inquiry<Reply>,
    /// The operators that have not answered at all.
    silent: BTreeSet<OperatorId>,
    /// See [`Extracts::overdue`]. They are not waited for again.
    overdue: BTreeSet<(OperatorId, u16)>,
    /// `None` until the head is certified.
    next_silence_check: Option<Instant>,
    unsettled: Vec<ShardState>,
    /// Verified, by auction and size. But a cheater may have shown us true results that do not concern us,
    /// or that lack our output.
    opened: BTreeMap<(AuctionId, u64), Opened>,
    /// Those of the settled shards.
    results: Vec<Opened>,
}

/// What has been heard of one shard.
struct ShardState {
    shard: Shard,
    /// At most one for each operator.
    claims: Vec<Claim>,
    /// The auctions that concern us, once the claims leave no doubt.
    contents: Option<Contents>,
    /// Until when results may still come unasked. It is set with the `contents`.
    patience: Instant,
    download: Option<Download>,
}

/// What one operator says concerns us in one shard.
struct Claim {
    operator: OperatorId,
    head: Head,
    /// `None` says that nothing concerns us.
    part: Option<Part>,
    /// Whether its excerpt has been looked at.
    is_spent: bool,
}

impl Claim {
    fn contents(&self) -> &[(AuctionId, u64)] {
        self.part.as_ref().map_or(&[], |part| &part.contents)
    }

    fn size_bytes(&self) -> u64 {
        self.part.as_ref().map_or(0, Part::size_bytes)
    }

    fn has_excerpt(&self) -> bool {
        self.part
            .as_ref()
            .is_some_and(|part| part.excerpt.is_some())
    }
}

impl Gathering {
    async fn run(mut self) -> Result<Vec<Opened>, Error> {
        let host = self.opener.client.0.host.clone();
        loop {
            // Nothing is opened until a quorum has signed the head.
            if let Some(head) = self.opener.head() {
                if self.next_silence_check.is_none() {
                    // Claims that found no room until now may fit.
                    self.watch.hurry();
                }
                self.open_excerpts(&head.statement).await?;
                self.settle(host.now());
                if self.unsettled.is_empty() {
                    self.results.sort_by_key(|result| result.auction);
                    return Ok(std::mem::take(&mut self.results));
                }
                self.excuse_those_who_have_answered();
                self.check_silence(host.now());
            }
            let waiting = self.unsettled.iter().filter(|it| it.download.is_none());
            let patiences = waiting.map(|state| state.patience);
            let next_look = patiences.chain(self.next_silence_check).min();
            tokio::select! {
                biased;
                page = next_page(&mut self.unsettled) => self.opened.extend(page?),
                (operator, reply) = self.watch.next() => self.hear(operator, reply)?,
                () = host.sleep_until(next_look.unwrap_or(Instant::NEVER)) => {}
            }
        }
    }

    fn hear(&mut self, operator: OperatorId, reply: Arc<Reply>) -> Result<(), Error> {
        self.silent.remove(&operator);
        let answer = match Arc::unwrap_or_clone(reply) {
            Reply::Results(answer) => *answer,
            Reply::Certified(head) => return self.opener.count(operator, &head),
            _ => return Ok(()),
        };
        self.opener.count(operator, &answer.head)?;
        let mut room_bytes = unchecked_bytes_max(self.sharding.count());
        let head = self.opener.head();
        if head.is_some_and(|head| head.statement == answer.head.statement) {
            // Only now do we know how long an honest table of contents can be.
            let entry_bytes = size_of::<(AuctionId, u64)>() as u64;
            room_bytes += entry_bytes * u64::from(answer.head.statement.auctions);
        }
        // Under any other rule, honest operators leave out what we may not read.
        let is_public = self.opener.client.engine().interface().outputs_to_all();
        let owed = if is_public {
            &self.also
        } else {
            &Interest::NamingMe
        };
        let unsettled = &mut self.unsettled;
        if add_claims(unsettled, self.sharding, owed, operator, answer, room_bytes) {
            self.watch.hurry();
        }
        Ok(())
    }

    /// Drops the claims that were made under another head, and opens whatever is new in the rest.
    async fn open_excerpts(&mut self, head: &Head) -> Result<(), Error> {
        let mut news = BTreeMap::<(AuctionId, u64), ResultView>::new();
        for state in &mut self.unsettled {
            state.claims.retain(|it| it.head == *head);
            for claim in &mut state.claims {
                if std::mem::replace(&mut claim.is_spent, true) {
                    continue;
                }
                let Some(bytes) = claim.part.as_ref().and_then(|part| part.excerpt.as_ref()) else {
                    continue;
                };
                let is_known = |entry: &(AuctionId, u64)| {
                    self.opened.contains_key(entry) || news.contains_key(entry)
                };
                if claim.contents().iter().all(is_known) {
                    continue;
                }
                let decoded = codec::decode_within::<ProvedResults>(bytes, REPLY_LIST_BYTES_MAX);
                let Ok(excerpt) = decoded else {
                    continue;
                };
                let valid = excerpt.cleared.shard == state.shard && self.opener.verify(&excerpt);
                self.opener.report(
                    claim.operator,
                    excerpt.cleared.shard,
                    excerpt.results.len(),
                    valid,
                );
                if valid {
                    let views = excerpt.results.into_iter();
                    news.extend(views.map(|it| ((it.auction, it.size_bytes()), it)));
                }
            }
        }
        news.retain(|entry, _| !self.opened.contains_key(entry));
        let opened = self.opener.open_views(news.into_values()).await?;
        self.opened.extend(opened);
        Ok(())
    }

    /// Finishes the shards that lack nothing, and fetches in pages what will not come unasked.
    fn settle(&mut self, now: Instant) {
        let client = &self.opener.client;
        let one_honest = client.committee().one_honest();
        for mut state in std::mem::take(&mut self.unsettled) {
            // A proof cannot show that an auction was left out, so t + 1 must say which are ours.
            if state.contents.is_none()
                && let Some(contents) = agreed_contents(&state.claims, one_honest)
            {
                if contents.is_empty() {
                    continue;
                }
                state.patience = now + client.0.rpc.timeout(patience_for(&contents));
                state.contents = Some(contents);
            }
            let Some(contents) = &state.contents else {
                self.unsettled.push(state);
                continue;
            };
            let is_missing = |entry: &&(AuctionId, u64)| !self.opened.contains_key(*entry);
            let mut missing = contents.iter().filter(is_missing).copied().peekable();
            if missing.peek().is_none() {
                for entry in contents {
                    self.results.extend(self.opened.remove(entry));
                }
                continue;
            }
            // Asking for what is on its way would only lengthen the operators' queues.
            if state.download.is_none()
                && (now >= state.patience || !self.awaits_a_sender(&state, contents))
            {
                let has_waited = now >= state.patience;
                tracing::debug!(path = "pages-asked-for", shard = %state.shard, has_waited);
                state.download = Some(Download::new(self.opener.clone(), state.shard, missing));
            }
            self.unsettled.push(state);
        }
    }

    /// Whether an operator that has yet to answer should send these results unasked.
    fn awaits_a_sender(&self, state: &ShardState, contents: &Contents) -> bool {
        let client = &self.opener.client;
        if Delivery::of(size_bytes(contents), self.sharding.count()) != Delivery::FromAssigned {
            return false;
        }
        let is_sender = |operator: &OperatorId| {
            page::is_sender(*operator, client.party(), state.shard, client.committee())
        };
        let reachable = client.0.rpc.reachable();
        reachable
            .into_iter()
            .filter(is_sender)
            .filter(|sender| !self.overdue.contains(&(*sender, state.shard.index)))
            .any(|sender| !state.has_heard(sender))
    }

    /// A gateway that has lost power closes no link. If the results are certified and we still lack
    /// an operator's word, its connection should not wait to find that out.
    fn check_silence(&mut self, now: Instant) {
        let client = &self.opener.client.0;
        let next = now + client.rpc.timeout(timing::HEDGE);
        if now < *self.next_silence_check.get_or_insert(next) {
            return;
        }
        self.next_silence_check = Some(next);
        if self.unsettled.iter().any(|state| state.contents.is_none()) {
            client
                .unresponsive
                .set_missed(self.window, self.silent.clone());
        } else {
            client.unresponsive.clear_missed(self.window);
        }
    }

    fn excuse_those_who_have_answered(&mut self) {
        for operator in self.opener.client.committee().operators() {
            if self.unsettled.iter().all(|state| state.has_heard(operator)) {
                self.watch.excuse(operator);
            }
        }
    }
}

impl Drop for Gathering {
    fn drop(&mut self) {
        self.opener.client.0.unresponsive.clear_missed(self.window);
    }
}

impl ShardState {
    fn new(shard: Shard) -> Self {
        Self {
            shard,
            claims: Vec::new(),
            contents: None,
            patience: Instant::NEVER,
            download: None,
        }
    }

    fn has_heard(&self, operator: OperatorId) -> bool {
        self.claims.iter().any(|claim| claim.operator == operator)
    }

    /// Whether it is the operator's first claim. A later one counts in its place only if it is made
    /// under another head, or brings the excerpt that the first lacked.
    fn add(&mut self, claim: Claim) -> bool {
        let mut claims = self.claims.iter_mut();
        let Some(earlier) = claims.find(|it| it.operator == claim.operator) else {
            self.claims.push(claim);
            return true;
        };
        if earlier.head != claim.head || (claim.has_excerpt() && !earlier.has_excerpt()) {
            *earlier = claim;
        }
        false
    }
}

/// Over all shards. A cheater may send a full frame for each, long before there is a head to hold
/// them against. An honest claim that finds no room is asked for again once there is one.
fn unchecked_bytes_max(shards: u16) -> u64 {
    ANSWERS_OVER_RESULTS_MAX * u64::from(shards) * page::unasked_bytes_max(shards)
}

/// About what a reply takes in memory, which can be many times its length on the wire.
fn reply_bytes(reply: &Reply) -> u64 {
    match reply {
        Reply::Results(answer) => answer_bytes(answer, Part::size_bytes),
        Reply::Extracts(answer) => answer_bytes(answer, Extract::size_bytes),
        Reply::Certified(head) => size_of_val(&head.signatures[..]) as u64,
        _ => 0,
    }
}

fn answer_bytes<P>(answer: &Answer<P>, part_bytes: fn(&P) -> u64) -> u64 {
    let parts_bytes = answer.parts.iter().map(|(_, part)| part_bytes(part));
    let lists_bytes = size_of_val(&answer.parts[..]) + size_of_val(&answer.absent[..]);
    let signatures_bytes = size_of_val(&answer.head.signatures[..]);
    parts_bytes.sum::<u64>() + (lists_bytes + signatures_bytes) as u64
}

/// Gives each shard what an answer says of it, while all the operator's claims fit in `room_bytes`.
/// Whether that is the operator's first word on any.
fn add_claims(
    unsettled: &mut [ShardState],
    sharding: Sharding,
    also: &Interest,
    operator: OperatorId,
    answer: Answer,
    room_bytes: u64,
) -> bool {
    let head = answer.head.statement;
    let mut named = BTreeMap::<u16, Vec<AuctionId>>::new();
    if let Interest::These(auctions) = also {
        for &auction in auctions.iter().filter(|it| **it < head.auctions) {
            // With groups only the operators know, and t + 1 of them must agree in any case.
            if let Some(shard) = sharding.clearing_shard(auction) {
                named.entry(shard.index()).or_default().push(auction);
            }
        }
    }
    let mut parts = answer.parts;
    let mut room_bytes = room_bytes.saturating_sub(held_bytes(unsettled, operator));

    let shard_auctions_max = head.auctions.div_ceil(sharding.even_parts().into());

    let mut is_news = false;
    for state in unsettled {
        let index = state.shard.index;
        if answer.absent.binary_search(&index).is_ok() {
            continue;
        }
        let place = parts.binary_search_by_key(&index, |(it, _)| *it).ok();
        let claim = Claim {
            operator,
            head: head.clone(),
            part: place.map(|place| std::mem::take(&mut parts[place].1)),
            is_spent: false,
        };
        let is_complete = if *also == Interest::All {
            let all = sharding
                .auctions_of(index, head.auctions)
                .into_iter()
                .flatten();
            covers(claim.contents(), all)
        } else {
            let named = named.remove(&index).unwrap_or_default();
            covers(claim.contents(), named)
        };
        // All the claims are sorted together after each, so none may be longer than its shard.
        let last = claim.contents().last();
        let is_possible = last.is_none_or(|(auction, _)| *auction < head.auctions);
        let is_possible = is_possible && claim.contents().len() <= shard_auctions_max as usize;
        if is_complete && is_possible && claim.size_bytes() <= room_bytes {
            room_bytes -= claim.size_bytes();
            is_news |= state.add(claim);
        }
    }
    is_news
}

fn held_bytes(unsettled: &[ShardState], operator: OperatorId) -> u64 {
    let claims = unsettled.iter().flat_map(|state| &state.claims);
    let own = claims.filter(|claim| claim.operator == operator);
    own.map(Claim::size_bytes).sum()
}

fn size_bytes(contents: &Contents) -> u64 {
    contents.iter().map(|(_, size_bytes)| size_bytes).sum()
}

/// How long the senders have. All t + 1 can fail where workers are dead at many operators, and to
/// ask for a small excerpt in vain costs little.
fn patience_for(contents: &Contents) -> Duration {
    if size_bytes(contents) <= page::SMALL_EXCERPT_BYTES {
        return timing::RETRY;
    }
    HEDGE
}

/// The next page of any shard that is being downloaded. Cancelling this loses nothing.
async fn next_page(shards: &mut [ShardState]) -> Result<OpenedViews, Error> {
    let mut pages = Vec::new();
    for state in shards {
        if let Some(download) = &mut state.download {
            // An operator that has answered is up and has the results.
            let sources: Vec<_> = state.claims.iter().map(|claim| claim.operator).collect();
            pages.push(async move { download.next(&sources).await }.boxed());
        }
    }
    if pages.is_empty() {
        return std::future::pending().await;
    }
    select_all(pages).await.0
}

/// Whether a claim has all that was asked for by name.
fn covers(shown: &[(AuctionId, u64)], named: impl IntoIterator<Item = AuctionId>) -> bool {
    // An operator that names an auction twice must not count twice.
    if !shown.is_sorted_by(|earlier, later| earlier.0 < later.0) {
        return false;
    }
    let is_shown = |auction| shown.binary_search_by_key(&auction, |it| it.0).is_ok();
    named.into_iter().all(is_shown)
}

/// The auctions that concern us, with their true sizes. `None` until the claims leave no doubt.
fn agreed_contents(claims: &[Claim], one_honest: usize) -> Option<Contents> {
    if claims.len() < one_honest {
        return None;
    }
    let mut entries: Vec<_> = claims.iter().flat_map(Claim::contents).collect();
    entries.sort();
    let mut contents = Contents::new();
    for same in entries.chunk_by(|one, other| one == other) {
        let listed_by = same.len();
        let omitted_by = claims.len() - listed_by;
        if listed_by >= one_honest {
            // An honest operator says that it is ours, and how large it is.
            contents.push(*same[0]);
        } else if omitted_by < one_honest {
            // The cheaters could be on either side, so wait for more answers.
            return None;
        }
    }
    Some(contents)
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::Digest;
    use bulkhead_protocol::{fixtures, results::SignedHead};
    use bytes::Bytes;

    const SHARDS: u16 = 128;
    const AUCTIONS: AuctionId = 1000;
    const CHEATER: OperatorId = OperatorId(0);

    fn unsettled() -> Vec<ShardState> {
        let state = |index| ShardState::new(Window::first(0).shard(index));
        (0..SHARDS).map(state).collect()
    }

    /// Hears an answer that speaks for one shard alone.
    fn hear(unsettled: &mut [ShardState], operator: OperatorId, index: u16, part: Part) -> bool {
        let statement = Head {
            window: Window::first(0),
            previous: Digest::ZERO,
            auctions: AUCTIONS,
            shards: Digest::ZERO,
            branch: None,
            closed: None,
        };
        let answer = Answer {
            question: Interest::NamingMe.name(),
            head: SignedHead {
                statement,
                signatures: Vec::new(),
            },
            absent: (0..SHARDS).filter(|other| *other != index).collect(),
            parts: vec![(index, part)],
        };
        let mut program = fixtures::ledger(1).deployments()[0].program.clone();
        program.shards = SHARDS;
        let sharding = program.first_sharding();
        let room_bytes = unchecked_bytes_max(SHARDS);
        add_claims(
            unsettled,
            sharding,
            &Interest::NamingMe,
            operator,
            answer,
            room_bytes,
        )
    }

    #[test]
    fn a_full_frame_for_each_shard_fills_only_its_senders_room() {
        let mut unsettled = unsettled();
        let part = Part {
            contents: Vec::new(),
            excerpt: Some(Bytes::from(vec![0; 60 << 20])),
        };
        for index in 0..SHARDS {
            hear(&mut unsettled, CHEATER, index, part.clone());
        }
        assert!(held_bytes(&unsettled, CHEATER) <= 128 << 20);
        assert!(hear(&mut unsettled, OperatorId(1), 0, part));
    }

    #[test]
    fn a_claim_is_no_longer_than_its_shard() {
        let mut unsettled = unsettled();
        let part = |auctions| Part {
            contents: (0..auctions).map(|auction| (auction, 1)).collect(),
            excerpt: None,
        };
        let in_shard = AUCTIONS.div_ceil(SHARDS.into());
        assert!(!hear(&mut unsettled, CHEATER, 0, part(in_shard + 1)));
        assert!(hear(&mut unsettled, CHEATER, 0, part(in_shard)));
    }
}
