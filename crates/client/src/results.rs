//! Fetching, verifying and decrypting results.
//!
//! A result is believed on the five signatures of its window's head. Signatures cannot show that nothing was
//! left out, so the bidder takes the union of t + 1 operators' excerpts, one of which is honest. It checks and
//! opens the first while the others are on their way, and those cost nothing unless they bring news.

use crate::{
    Client, Error,
    courier::Command,
    diary::{Errand, Note},
    observer::Event,
};
use bulkhead_engine::Seat;
use bulkhead_primitives::{AuctionId, Certificate, Digest, Outcome, Party, Shard, Window};
use bulkhead_protocol::{
    bidder::{Interest, Reply, Request},
    results::{AuctionResult, Cleared, Excerpt, Head},
};
use bulkhead_sharing::PadKeys;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde_json::{Map, Value as Json};
use std::{collections::BTreeMap, sync::Arc};

/// So many results are opened by one heavy task. Fewer are opened on the spot.
const CHUNK: usize = 128;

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
        let gather =
            |index| self.0.host.spawn(opener.clone().gather(window.shard(index), focus.also.clone()));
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
        self.0.desk.lock().await.forget_before(Window { round: before, stage: 0, ..head.window });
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

impl Opener {
    async fn gather(
        self: Arc<Self>,
        shard: Shard,
        also: Interest,
    ) -> Result<(Cleared, BTreeMap<AuctionId, Opened>), Error> {
        let client = &self.client;
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::Results(it) if it.publication.cleared.shard == shard);
        let mut inquiry = client.0.board.ask_all(&Request::Watch { shard, also: also.clone() }, is_answer);
        let (mut cleared, mut opened, mut witnesses) = (None, BTreeMap::new(), 0);
        loop {
            let (operator, reply) = inquiry.next().await;
            let Reply::Results(excerpt) = &*reply else { continue };
            let places = 0..excerpt.results.len();
            let news: Vec<_> =
                places.filter(|at| !opened.contains_key(&excerpt.results[*at].auction)).collect();
            let repeats = news.is_empty() && cleared.as_ref() == Some(&excerpt.publication.cleared);
            let valid = (repeats || self.verify(excerpt)?) && self.covers(excerpt, &also);
            let (head, results) = (excerpt.publication.head.statement.link(), excerpt.results.len());
            client.0.reporter.report(|| Event::Excerpt { operator, shard, head, results, valid });
            if !valid {
                continue;
            }
            inquiry.excuse(operator);
            let cleared = cleared.get_or_insert_with(|| excerpt.publication.cleared.clone());
            opened.extend(self.open_all(&reply, &news).await?.into_iter().map(|it| (it.auction, it)));
            witnesses += 1;
            if witnesses == client.committee().witnesses() {
                return Ok((cleared.clone(), opened));
            }
        }
    }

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

    /// Whether the excerpt has all that was asked for by name. If not, it may answer an earlier question.
    fn covers(&self, excerpt: &Excerpt, also: &Interest) -> bool {
        let listed = excerpt.publication.head.statement.auctions;
        let (program, index) = (self.client.program(), excerpt.publication.cleared.shard.index);
        let has = |auction| excerpt.results.binary_search_by_key(&auction, |result| result.auction).is_ok();
        match also {
            Interest::All => (index.into()..listed).step_by(program.shards.into()).all(has),
            Interest::NamingMe => true,
            Interest::These(auctions) => {
                auctions.iter().copied().filter(|it| *it < listed && program.shard_of(*it) == index).all(has)
            }
        }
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
        Ok(Opened { auction: *auction, ending, named: named.clone() })
    }
}
