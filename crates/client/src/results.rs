//! Fetching, verifying and decrypting results.
//!
//! A result is believed on the five signatures of its window's head. Signatures cannot show that nothing was
//! left out or put in, so the bidder waits until t + 1 operators, one of which is honest, have each auction in
//! their excerpts, or t + 1 have not. It checks and opens the first excerpt while the others are on their way,
//! and those cost nothing unless they bring news.
//!
//! Of a large excerpt each operator sends only the table of contents, and the bidder fetches it from one.

use crate::{
    Client, Error,
    courier::Command,
    diary::{Errand, Note},
    observer::Event,
};
use bulkhead_engine::Seat;
use bulkhead_primitives::{AuctionId, Certificate, Digest, OperatorId, Outcome, Party, Shard, Time, Window};
use bulkhead_protocol::{
    bidder::{Interest, Reply, Request},
    results::{AuctionResult, Cleared, Excerpt, Head, Publication},
};
use bulkhead_sharing::PadKeys;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::RngExt;
use serde_json::{Map, Value as Json};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

/// So many results are opened by one heavy task. Fewer are opened on the spot.
const CHUNK: usize = 128;
/// An operator remembers who is watching, so there is seldom a need to say it again.
const WATCH_PAUSES: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(64);
const FETCH_PAUSES: RangeInclusive<Duration> = Duration::from_secs(4)..=Duration::from_secs(16);
/// How long one operator has to send a large excerpt before another is asked as well.
const HEDGE: Duration = Duration::from_millis(750);

/// What to fetch besides the auctions in which this party bid, is a parameter or gets an output.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Focus {
    pub also: Interest,
    /// `None` looks in every shard. A party that knows where its auctions are can spare the operators that.
    pub shards: Option<Vec<u16>>,
}

impl Focus {
    pub const OWN: Self = Self { also: Interest::NamingMe, shards: None };
    pub const EVERYTHING: Self = Self { also: Interest::All, shards: None };
}

/// One window's results, as far as this party asked for them.
#[derive(Clone)]
pub struct Published {
    pub head: Certificate<Head>,
    pub shards: Vec<Cleared>,
    /// In order of auction.
    pub results: Vec<Opened>,
}

/// One auction's result, verified and decrypted.
#[derive(Clone, PartialEq, Eq)]
pub struct Opened {
    pub auction: AuctionId,
    pub parameters: Vec<u64>,
    pub ending: Ending,
    /// The bidders who provably cheated in it.
    pub named: Vec<Party>,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Ending {
    /// [`bulkhead_engine::Engine::public`] turns `public` into JSON.
    Result {
        public: Vec<u8>,
        private: Option<Map<String, Json>>,
    },
    Abort {
        guilty: Party,
    },
}

/// What it takes to open one window's results.
struct Opener {
    client: Client,
    window: Window,
    pad_keys: Option<Arc<PadKeys>>,
    /// The head whose signatures have been checked.
    head: Mutex<Option<Certificate<Head>>>,
}

impl Client {
    /// Waits for a window to be published. Call it early, so that the operators need not be asked afterwards.
    pub async fn results(&self, window: Window, focus: &Focus) -> Result<Published, Error> {
        let (epoch, _) = self.listing(window.round, &[]).await;
        let pad_keys = self.pad_keys(epoch).await;
        let opener = Arc::new(Opener { client: self.clone(), window, pad_keys, head: Mutex::new(None) });
        let mut indices = focus.shards.clone().unwrap_or_else(|| (0..self.program().shards).collect());
        if indices.is_empty() {
            // Any shard shows the head.
            indices.push(self.program().shard_of(self.party().number));
        }
        let gather = |index| {
            let mut also = focus.also.clone();
            if let Interest::These(auctions) = &mut also {
                auctions.retain(|auction| self.program().shard_of(*auction) == index);
            }
            let (opener, (cleared, opened, answers)) = (opener.clone(), Default::default());
            self.0
                .host
                .spawn(Gathering { opener, shard: window.shard(index), also, cleared, opened, answers }.run())
        };
        let gathered = try_join_all(indices.into_iter().map(gather)).await?;

        let (shards, results): (Vec<_>, Vec<_>) = gathered.into_iter().unzip();
        let mut results: Vec<Opened> = results.into_iter().flat_map(BTreeMap::into_values).collect();
        results.sort_by_key(|result| result.auction);
        let head = opener.head.lock().clone().ok_or(Error::Stopped)?;
        self.check_chain(&head.statement)?;
        Ok(Published { head, shards, results })
    }

    /// The window after the last that was marked as read, in this process or before a restart. If none was,
    /// the first of the earliest round that this party had bid in when it started.
    pub fn first_unread(&self) -> Option<Window> {
        let after_read = self.0.read.lock().as_ref().map(|head| head.window.next(self.program().form.stages));
        let start = |round| Window { deployment: self.0.welcome.deployment, round, stage: 0 };
        after_read.or(self.0.first_round.map(start))
    }

    /// Notes durably that a window's results have been dealt with, and lets go of the rounds that are over.
    pub async fn mark_read(&self, head: &Head) -> Result<(), Error> {
        if self.0.read.lock().as_ref().is_some_and(|read| head.window <= read.window) {
            return Ok(());
        }
        *self.0.read.lock() = Some(head.clone());
        let before = head.window.next(self.program().form.stages).round;
        let destroy_before = head.window.round.saturating_sub(self.0.keep_rounds);
        self.0.scribe.send(Errand::Note(head.window.round, Note::Read(head.clone()))).ok();
        self.0.scribe.send(Errand::Shelve { before, destroy_before }).ok();
        self.0.courier.send(Command::ForgetBefore(before)).ok();
        self.0.register.lock().await.forget_before(Window { round: before, stage: 0, ..head.window });
        self.0.listings.lock().retain(|round, _| *round >= before);
        self.flush().await
    }

    fn check_chain(&self, head: &Head) -> Result<(), Error> {
        let expected = match (head.window.previous(self.program().form.stages), &*self.0.read.lock()) {
            (None, _) => Digest::ZERO,
            (Some(before), Some(read)) if read.window == before => read.link(),
            _ => return Ok(()),
        };
        if head.previous == expected { Ok(()) } else { Err(Error::Fork(head.window)) }
    }
}

/// What has been heard of one shard.
struct Gathering {
    opener: Arc<Opener>,
    shard: Shard,
    also: Interest,
    cleared: Option<Cleared>,
    opened: BTreeMap<AuctionId, Opened>,
    answers: BTreeMap<OperatorId, Answer>,
}

struct Answer {
    /// The auctions that the operator says concern us, rising.
    listed: Vec<AuctionId>,
    /// Whether we have the results of them all.
    is_met: bool,
}

impl Gathering {
    async fn run(mut self) -> Result<(Cleared, BTreeMap<AuctionId, Opened>), Error> {
        let (client, shard) = (self.opener.client.clone(), self.shard);
        let (host, witnesses) = (&client.0.host, client.committee().witnesses());
        let is_answer = move |reply: &Reply| match reply {
            Reply::Results(excerpt) => excerpt.publication.cleared.shard == shard,
            reply => matches!(reply, Reply::Contents { shard: of, .. } if *of == shard),
        };
        let request = |whole| Request::Watch { shard, also: self.also.clone(), whole };
        let mut watch = client.0.board.ask_all(&request(false), is_answer).pausing(WATCH_PAUSES);
        let mut fetch = client.0.board.ask([], &request(true), is_answer).pausing(FETCH_PAUSES);
        let (mut tried, mut try_next) = (BTreeSet::new(), Time::default());
        loop {
            let untried = |(operator, answer): &(_, &Answer)| !answer.is_met && !tried.contains(*operator);
            let untried: Vec<OperatorId> =
                self.answers.iter().filter(untried).map(|(operator, _)| *operator).collect();
            let may_fetch = self.answers.len() >= witnesses && !untried.is_empty();
            let (operator, reply) = tokio::select! {
                biased;
                answer = fetch.next() => answer,
                answer = watch.next() => answer,
                () = host.sleep_until(try_next), if may_fetch => {
                    // By chance, or all bidders would turn to the quickest operator.
                    let operator = untried[host.rng().random_range(0..untried.len())];
                    fetch.include(operator);
                    tried.insert(operator);
                    try_next = host.now() + HEDGE;
                    continue;
                }
            };
            if self.hear(operator, &reply).await? {
                watch.excuse(operator);
                watch.hurry();
            }
            if let Some(strays) = self.strays(witnesses)
                && let Some(cleared) = self.cleared.take()
            {
                strays.iter().for_each(|stray| drop(self.opened.remove(stray)));
                return Ok((cleared, self.opened));
            }
        }
    }

    /// The results that we were shown and that do not concern us. `None` until the answers leave no doubt.
    fn strays(&self, witnesses: usize) -> Option<Vec<AuctionId>> {
        let met: Vec<_> = self.answers.values().filter(|answer| answer.is_met).collect();
        let mut strays = (met.len() >= witnesses).then(Vec::new)?;
        for auction in self.opened.keys() {
            let listing = met.iter().filter(|answer| answer.listed.binary_search(auction).is_ok()).count();
            if listing < witnesses {
                (met.len() - listing >= witnesses).then(|| strays.push(*auction))?;
            }
        }
        Some(strays)
    }

    /// False if the reply is of no use.
    async fn hear(&mut self, operator: OperatorId, reply: &Arc<Reply>) -> Result<bool, Error> {
        let mut listed = match &**reply {
            Reply::Contents { listed, auctions, .. } if self.covers(*listed, auctions) => auctions.clone(),
            Reply::Results(excerpt) if self.take(operator, excerpt, reply).await? => {
                excerpt.results.iter().map(|result| result.auction).collect()
            }
            _ => return Ok(false),
        };
        listed.sort_unstable();
        self.answers.insert(operator, Answer { listed, is_met: false });
        for answer in self.answers.values_mut().filter(|answer| !answer.is_met) {
            answer.is_met = answer.listed.iter().all(|auction| self.opened.contains_key(auction));
        }
        Ok(true)
    }

    /// Opens whatever is new in an excerpt, which is that of `reply`. False if it is not valid.
    async fn take(
        &mut self,
        operator: OperatorId,
        excerpt: &Excerpt,
        reply: &Arc<Reply>,
    ) -> Result<bool, Error> {
        let Publication { head, cleared, .. } = &excerpt.publication;
        let shown: Vec<_> = excerpt.results.iter().map(|result| result.auction).collect();
        let news: Vec<_> =
            (0..shown.len()).filter(|place| !self.opened.contains_key(&shown[*place])).collect();
        let repeats = news.is_empty() && self.cleared.as_ref() == Some(cleared);
        let valid =
            self.covers(head.statement.auctions, &shown) && (repeats || self.opener.verify(excerpt)?);
        let (shard, head, results) = (self.shard, head.statement.link(), shown.len());
        self.opener.client.0.reporter.report(|| Event::Excerpt { operator, shard, head, results, valid });
        if valid {
            self.cleared = Some(cleared.clone());
            let opened = self.opener.open_all(reply, &news).await?;
            self.opened.extend(opened.into_iter().map(|result| (result.auction, result)));
        }
        Ok(valid)
    }

    /// Whether an answer has all that was asked for by name, in a window of so many auctions. If not, it may be
    /// to an earlier question.
    fn covers(&self, listed: u32, shown: &[AuctionId]) -> bool {
        let (program, index) = (self.opener.client.program(), self.shard.index);
        let has = |auction| shown.binary_search(&auction).is_ok();
        match &self.also {
            Interest::All => (index.into()..listed).step_by(program.shards.into()).all(has),
            Interest::NamingMe => true,
            Interest::These(auctions) => {
                auctions.iter().copied().filter(|it| *it < listed && program.shard_of(*it) == index).all(has)
            }
        }
    }
}

impl Opener {
    fn verify(&self, excerpt: &Excerpt) -> Result<bool, Error> {
        let shown = &excerpt.publication.head;
        let mut known = self.head.lock();
        if known.as_ref().is_none_or(|head| head.statement != shown.statement) {
            if shown.statement.window != self.window || !shown.verify(self.client.roster()) {
                return Ok(false);
            }
            if known.replace(shown.clone()).is_some() {
                return Err(Error::Fork(self.window));
            }
            self.client.0.courier.send(Command::Published(self.window)).ok();
        }
        drop(known);
        Ok(excerpt.is_covered(self.client.program().shards))
    }

    async fn open_all(self: &Arc<Self>, reply: &Arc<Reply>, places: &[usize]) -> Result<Vec<Opened>, Error> {
        let client = &self.client;
        let job = |places: &[usize]| {
            let (opener, reply, places) = (self.clone(), reply.clone(), places.to_vec());
            move || -> Result<Vec<Opened>, Error> {
                let Reply::Results(excerpt) = &*reply else { return Ok(Vec::new()) };
                places.into_iter().map(|place| opener.open(&excerpt.results[place])).collect()
            }
        };
        if places.len() <= CHUNK {
            return job(places)();
        }
        let chunks =
            try_join_all(places.chunks(CHUNK).map(|chunk| client.0.host.compute(job(chunk)))).await?;
        Ok(chunks.into_iter().flatten().collect())
    }

    fn open(&self, result: &AuctionResult) -> Result<Opened, Error> {
        let AuctionResult { auction, parameters, outcome, named } = result;
        let seat = Seat { window: self.window, auction: *auction, parameters, party: self.client.party() };
        let ending = match outcome {
            Outcome::Abort { guilty } => Ending::Abort { guilty: *guilty },
            Outcome::Result { public, private } => {
                let decrypt = |(_, ciphertext): &(Party, Vec<u8>)| {
                    let mut bytes = ciphertext.clone();
                    let pad_keys = self.pad_keys.as_ref().ok_or(Error::Expired(self.window))?;
                    pad_keys.open_output(self.window, *auction, &mut bytes);
                    self.client
                        .engine()
                        .finish(&seat, &bytes)
                        .map_err(|error| Error::Program(error.to_string()))
                };
                let mine = private.iter().find(|(recipient, _)| *recipient == seat.party);
                let private = mine.map(decrypt).transpose()?;
                Ending::Result { public: public.clone(), private }
            }
        };
        Ok(Opened { auction: *auction, parameters: parameters.clone(), ending, named: named.clone() })
    }
}
