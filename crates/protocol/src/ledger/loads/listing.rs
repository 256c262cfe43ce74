//! The one step in which the ledger changes its loads: rule D5.
//!
//! It takes the reports on a round, and lists the next. The order is what keeps a load from being
//! awarded twice: first the ends of the runs, then the rows, then the ends of spans, and only then the
//! next runs.

use super::{
    NEWS_ROUNDS,
    room::{share_out, takes_room},
};
use crate::{
    input_schema::InputSchema,
    ledger::Deployment,
    load::{
        End, Ending, LiveLoad, Load, LoadId, LoadRun, Obstacle, Reference, ReportedPost,
        ReportedRow, RoundLoads, RoundReport, RowRefusal, RowTerms, Run, RunEnd, SealedTerms,
        TermsRow, Turn, Win,
    },
    release::{ProtocolVersion, SECOND_PROTOCOL},
};
use bulkhead_primitives::{
    AuctionId, Party, Time, Window,
    work::{self, Work},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The loads, while a round is being listed.
struct Listing {
    round: u64,
    live: BTreeMap<Party, Vec<LiveLoad>>,
    made: RoundLoads,
    /// Of the loads that are new.
    terms: BTreeMap<LoadId, (Party, Vec<u8>, RowTerms)>,
}

impl Listing {
    fn end(&mut self, live: LiveLoad, ending: Ending) {
        let LiveLoad { load, last_run } = live;
        self.terms.remove(&load.id);
        let ends = &mut self.made.news.entry(load.poster).or_default().ends;
        ends.push(End {
            load,
            last_run,
            ending,
        });
    }

    /// Ends each load for which there is a reason.
    fn end_where(&mut self, mut reason: impl FnMut(&LiveLoad) -> Option<Ending>) {
        for (party, own) in std::mem::take(&mut self.live) {
            let mut staying = Vec::new();
            for live in own {
                match reason(&live) {
                    Some(ending) => self.end(live, ending),
                    None => staying.push(live),
                }
            }
            if !staying.is_empty() {
                self.live.insert(party, staying);
            }
        }
    }
}

/// What the ledger still knows of one party's final ends.
struct KnownEnds {
    /// The latest round in which each reference had one.
    rounds: BTreeMap<Reference, u64>,
    /// The latest round whose news is forgotten, or 0.
    last_forgotten: u64,
}

impl KnownEnds {
    /// Whether the reference can have ended without its poster's knowledge.
    fn is_stale(&self, reference: &Reference, seen: u64) -> bool {
        let ended = self.rounds.get(reference).copied().unwrap_or(0);
        seen < ended.max(self.last_forgotten)
    }
}

/// What is left of the room for loads that rest, while one party's rows are applied.
struct Holdings<'a> {
    held: u64,
    own_max: u64,
    most: u64,
    pool_left: &'a mut u64,
}

impl Holdings<'_> {
    fn take_one(&mut self) -> bool {
        if self.held >= self.own_max {
            if self.held >= self.most || *self.pool_left == 0 {
                return false;
            }
            *self.pool_left -= 1;
        }
        self.held += 1;
        true
    }

    fn free_one(&mut self) {
        *self.pool_left += u64::from(self.held > self.own_max);
        self.held -= 1;
    }
}

impl Deployment {
    /// Lists the round after the one that all shards have reported on.
    pub(super) fn list_loads(&mut self, report: RoundReport, protocol: ProtocolVersion) {
        let RoundReport { run_ends, mut rows } = report;
        let mut listing = self.begin_listing(self.loads.last_listed_round + 1);
        let live_count: usize = listing.live.values().map(Vec::len).sum();
        work::charge(Work::Lookup, live_count + rows.len());
        self.end_runs(&mut listing, &run_ends);

        // The ids depend neither on the order of the entries, nor on how parties fall into shards.
        rows.sort_by(|one, other| {
            (one.party, &one.reference).cmp(&(other.party, &other.reference))
        });
        let mut ids = self.take_ids(&rows, protocol).into_iter();
        let sent_in = listing.round - 1;
        let mut pool_left = self.pool_loads_left(&listing);
        let mut shares = BTreeMap::new();
        for own in rows.chunk_by(|one, other| one.party == other.party) {
            let party = own[0].party;
            shares.insert(party, self.share_of_runs(party, sent_in, own));
            self.apply_rows(&mut listing, party, own, &mut ids, &mut pool_left);
        }

        let round = listing.round;
        listing.end_where(|live| self.reason_to_end(live, round));
        self.run_due_loads(&mut listing, &shares);
        self.finish_listing(listing);
    }

    /// Lists the round after one on which nobody can report, and ends every load.
    pub(super) fn list_without_report(&mut self) {
        let lost = self.loads.last_listed_round;
        let mut listing = self.begin_listing(lost + 1);
        listing.end_where(|live| match live.last_run {
            Some(run) if run.round == lost => Some(Ending::RunLost),
            _ => Some(Ending::TermsLost),
        });
        self.loads.note_unchained(lost);
        self.finish_listing(listing);
    }

    fn begin_listing(&mut self, round: u64) -> Listing {
        Listing {
            round,
            live: Arc::unwrap_or_clone(std::mem::take(&mut self.loads.live)),
            made: RoundLoads {
                first_auction: self.auctions(round).len() as AuctionId,
                ..RoundLoads::default()
            },
            terms: BTreeMap::new(),
        }
    }

    fn end_runs(&mut self, listing: &mut Listing, run_ends: &[(AuctionId, RunEnd)]) {
        let round = listing.round - 1;
        let mut endings = BTreeMap::new();
        for &(auction, end) in run_ends {
            let ending = match end {
                RunEnd::Awarded(winner) => Ending::Awarded(winner),
                RunEnd::Untold => Ending::Ran,
                RunEnd::TermsSpent => Ending::TermsSpent,
            };
            let run = Run { round, auction };
            let Some(load) = self.load_in(round, auction) else {
                continue;
            };
            match ending {
                // A bid or a parameter can name anybody, and the ledger must not grow with those.
                Ending::Awarded(Some(winner)) if self.admission(winner).is_some() => {
                    let wins = &mut listing.made.news.entry(winner).or_default().wins;
                    wins.push(Win { load, run });
                }
                Ending::Awarded(_) | Ending::Ran => self.loads.note_unchained(round),
                _ => {}
            }
            endings.insert(run, ending);
        }
        listing.end_where(|live| endings.get(&live.last_run?).copied());
    }

    fn pool_loads_left(&self, listing: &Listing) -> u64 {
        let sent_in = listing.round - 1;
        let mut left = self.pool_loads(sent_in);
        for (party, own) in &listing.live {
            let held = own.iter().filter(|it| takes_room(it, listing.round));
            let borrowed =
                (held.count() as u64).saturating_sub(self.own_loads_max(*party, sent_in));
            left = left.saturating_sub(borrowed);
        }
        left
    }

    /// Of the news that a row can have missed, if it has seen that of this round or a later one.
    fn known_ends(&self, listing: &Listing, party: Party, seen: u64) -> KnownEnds {
        let first_kept = listing.round.saturating_sub(NEWS_ROUNDS);
        let kept = self.loads.rounds.range(first_kept..);
        let kept = Vec::from_iter(kept.filter_map(|(_, loads)| loads.news.get(&party)));
        let last_forgotten = match kept.first() {
            Some(earliest) => earliest.earlier.first(),
            None => self.news_head(party).last(),
        };
        let unseen = kept.iter().filter(|news| news.round > seen);
        let unseen = unseen.map(|news| (news.round, &news.ends));
        let newest = listing.made.news.get(&party);
        let mut rounds = BTreeMap::new();
        for (round, ends) in unseen.chain(newest.map(|news| (listing.round, &news.ends))) {
            for end in ends.iter().filter(|end| end.ending.is_final()) {
                rounds.insert(end.load.reference.clone(), round);
            }
        }
        KnownEnds {
            rounds,
            last_forgotten: last_forgotten.copied().unwrap_or(0),
        }
    }

    fn apply_rows(
        &mut self,
        listing: &mut Listing,
        party: Party,
        rows: &[ReportedRow],
        ids: &mut impl Iterator<Item = LoadId>,
        pool_left: &mut u64,
    ) {
        let round = listing.round;
        let seen = posts_among(rows).map(|(_, post)| post.offer.seen);
        let least_seen = seen.min().unwrap_or(round);
        let known_ends = self.known_ends(listing, party, least_seen);
        let mut own = BTreeMap::new();
        for live in listing.live.remove(&party).unwrap_or_default() {
            own.insert(live.load.reference.clone(), live);
        }
        let mut holdings = Holdings {
            held: own.values().filter(|it| takes_room(it, round)).count() as u64,
            own_max: self.own_loads_max(party, round - 1),
            most: self.loads_max(party, round - 1),
            pool_left,
        };

        // These go first, since they make room.
        for row in rows.iter().filter(|row| row.cancels) {
            if let Some(live) = own.remove(&row.reference) {
                if takes_room(&live, round) {
                    holdings.free_one();
                }
                listing.end(live, Ending::Cancelled);
            }
        }
        for ((row, post), id) in posts_among(rows).zip(ids) {
            let new = self.new_load(id, row, post, round - 1);
            let old = own.get(&row.reference);
            let has_room_of_old = old.is_some_and(|old| takes_room(old, round));
            if post.is_equivocated {
                listing.end(new, Ending::Refused(RowRefusal::Equivocated));
            } else if known_ends.is_stale(&row.reference, post.offer.seen) {
                // Its poster may not know that the freight has gone, to a carrier or elsewhere.
                listing.end(new, Ending::Refused(RowRefusal::Stale));
            } else if row.cancels {
                listing.end(new, Ending::Cancelled);
            } else if takes_room(&new, round) && !has_room_of_old && !holdings.take_one() {
                listing.end(new, Ending::Refused(RowRefusal::TooManyLoads));
            } else {
                if let Some(terms) = &post.terms {
                    let terms = (party, post.offer.inputs.clone(), terms.clone());
                    listing.terms.insert(new.load.id, terms);
                }
                if let Some(old) = own.insert(row.reference.clone(), new) {
                    listing.end(old, Ending::Replaced);
                }
            }
        }
        let mut own = Vec::from_iter(own.into_values());
        own.sort_by_key(|live| live.load.id);
        listing.live.insert(party, own);
    }

    /// One for each row that posts, in the order of the rows.
    fn take_ids(&mut self, rows: &[ReportedRow], protocol: ProtocolVersion) -> Vec<LoadId> {
        let mut turns = Vec::new();
        for (index, (row, post)) in posts_among(rows).enumerate() {
            let turn = if protocol >= SECOND_PROTOCOL {
                Turn::of(row.party, &row.reference, post.version, &post.offer)
            } else {
                Turn::Open(row.party, &row.reference)
            };
            turns.push((turn, index));
        }
        turns.sort_unstable();
        let mut ids = vec![0; turns.len()];
        for (_, index) in turns {
            self.loads.last_id += 1;
            ids[index] = self.loads.last_id;
        }
        ids
    }

    fn new_load(
        &self,
        id: LoadId,
        row: &ReportedRow,
        post: &ReportedPost,
        sent_in: u64,
    ) -> LiveLoad {
        let load = Load {
            id,
            poster: row.party,
            reference: row.reference.clone(),
            parameters: post.offer.parameters.clone(),
            span: post.offer.span,
            network: post.offer.network.clone(),
            posted_in: Window {
                deployment: self.id,
                round: sent_in,
                stage: post.stage,
            },
            version: post.version,
        };
        LiveLoad {
            load: Arc::new(load),
            last_run: None,
        }
    }

    /// Why a load can run neither in this round nor in a later one.
    fn reason_to_end(&self, live: &LiveLoad, round: u64) -> Option<Ending> {
        let previous = self.loads_of(round - 1);
        if previous.is_some_and(|it| it.has_lost_terms(live.load.id)) {
            return Some(Ending::TermsLost);
        }
        let span = live.load.span;
        let is_out_of_rounds = live.next_run().is_none() || span.last_round < round;
        if is_out_of_rounds || span.expires.is_some_and(|it| self.closes_after(round, it)) {
            return Some(Ending::Expired(None));
        }
        if self.last_round().is_some_and(|last| last < round) {
            return Some(Ending::Retired);
        }
        // Its parameters and terms would get a meaning that its poster never signed for.
        if self.rules().begins_at(round) {
            return Some(Ending::NewVersion);
        }
        // A saved row counts as a saved bid does. After that, nobody could cancel the load.
        let is_new = live.load.posted_in.round + 1 == round;
        let is_revoked = self.admission(live.load.poster)?.until_round.is_some();
        (is_revoked && !is_new).then_some(Ending::Revoked)
    }

    /// Whether the round is known to close after this time.
    fn closes_after(&self, round: u64, time: Time) -> bool {
        let close = self.close_of(Window {
            deployment: self.id,
            round,
            stage: 0,
        });
        if close != Time::NEVER {
            return close > time;
        }
        // With closes by hand, it closes after the latest window that is agreed.
        let latest = self.first_open().previous(self.rules());
        latest.and_then(|it| self.closed_at(it)) > Some(time)
    }

    /// `shares` has the [share of runs](Self::share_of_runs) of each party that has sent rows.
    fn run_due_loads(&mut self, listing: &mut Listing, shares: &BTreeMap<Party, u64>) {
        let round = listing.round;
        let mut due = Vec::new();
        let mut counts = BTreeMap::new();
        for live in listing.live.values().flatten() {
            if let Some(since) = live.next_run().filter(|since| *since <= round) {
                due.push((live.load.span.last_round > round, since, live.load.clone()));
                *counts.entry(live.load.poster).or_default() += 1;
            }
        }
        // Those that cannot wait go first, and then those that have waited longest.
        due.sort_by_key(|(can_wait, since, load)| (*can_wait, *since, load.id));
        let share_of = |party| match shares.get(&party) {
            Some(share) => *share,
            None => self.share_of_runs(party, round - 1, &[]),
        };
        let mut room = share_out(&counts, share_of, self.postings_quota(round - 1));

        let listed_before = self.auctions(round).iter();
        let mut keys = BTreeSet::from_iter(
            listed_before.filter_map(|it| self.program_of(round).form.key_of(it)),
        );
        let mut running = Vec::new();
        let mut missed_last_round = BTreeMap::new();
        for (can_wait, _, load) in due {
            let room = room.entry(load.poster).or_default();
            match self.obstacle_to(&load, round, *room, &mut keys) {
                None => {
                    *room -= 1;
                    running.push(load);
                }
                Some(obstacle) if !can_wait => {
                    missed_last_round.insert(load.id, Ending::Expired(Some(obstacle)));
                }
                Some(_) => {}
            }
        }
        listing.end_where(|live| missed_last_round.get(&live.load.id).copied());
        running.sort_by_key(|load| load.id);
        self.add_runs(listing, &running);
    }

    /// If there is none, the load has taken its key of persistent state for this round.
    fn obstacle_to(
        &mut self,
        load: &Load,
        round: u64,
        room: u64,
        keys: &mut BTreeSet<Vec<u64>>,
    ) -> Option<Obstacle> {
        if room == 0 {
            return Some(Obstacle::NoRoom);
        }
        let key = self.program_of(round).form.key_of(&load.parameters)?;
        // Two auctions with one key would both start from its state, and each leave another. So the
        // first to have a key keeps it, unless they are one group.
        if keys.contains(&key) && !self.program_of(round).form.groups_own_state() {
            return Some(Obstacle::KeyTaken);
        }
        if !self.register_posted_key(&key, load.poster, round - 1) {
            return Some(Obstacle::TooManyKeys);
        }
        keys.insert(key);
        None
    }

    /// Appends the loads to the round's listing. No number that is given changes.
    fn add_runs(&mut self, listing: &mut Listing, running: &[Arc<Load>]) {
        let round = listing.round;
        let made = &mut listing.made;
        for (auction, load) in (made.first_auction..).zip(running) {
            let run = Run { round, auction };
            made.runs.push(LoadRun {
                id: load.id,
                poster: load.poster,
                is_last: load.span.next_run(Some(run)).is_none(),
            });
            if let Some(name) = &load.network {
                made.networks.insert(auction, name.clone());
            }
            if self.takes_carried_rows(round) {
                made.carried_terms.add(load, auction);
            }
        }
        for live in listing.live.values_mut().flatten() {
            if let Some(auction) = made.auction_of(live.load.id) {
                live.last_run = Some(Run { round, auction });
            }
        }
        let parameters = Vec::from_iter(running.iter().map(|load| load.parameters.clone()));
        self.list(round, &parameters);
    }

    fn finish_listing(&mut self, listing: Listing) {
        let Listing {
            round,
            live,
            mut made,
            terms,
        } = listing;
        made.terms = by_sheet(terms, &self.program_of(round - 1).form);
        for (party, own) in &live {
            let is_older = |live: &&LiveLoad| live.load.posted_in.round + 1 < round;
            made.resting += own.iter().filter(is_older).count() as u64;
            let borrowed = (own.len() as u64).saturating_sub(self.own_loads_max(*party, round));
            if borrowed > 0 {
                made.borrowed.insert(*party, borrowed);
            }
        }
        for (party, news) in &mut made.news {
            let chain = Arc::make_mut(&mut self.loads.chains).entry(*party);
            news.round = round;
            news.earlier = chain.or_default().extend(round);
            news.ends.sort_by_key(|end| end.load.id);
            news.wins.sort_by_key(|win| win.load);
        }
        self.loads.live = Arc::new(live);
        self.loads.rounds.insert(round, Arc::new(made));
        self.loads.last_listed_round = round;
    }
}

fn posts_among(rows: &[ReportedRow]) -> impl Iterator<Item = (&ReportedRow, &ReportedPost)> {
    rows.iter()
        .filter_map(|row| Some((row, row.post.as_ref()?)))
}

/// Cuts each load's terms into their inputs, and groups those by their pads.
fn by_sheet(
    terms: BTreeMap<LoadId, (Party, Vec<u8>, RowTerms)>,
    form: &InputSchema,
) -> Vec<SealedTerms> {
    let mut sheets = BTreeMap::<_, Vec<TermsRow>>::new();
    for (load, (party, inputs, mut left)) in terms {
        let rows = sheets.entry((party, left.pad)).or_default();
        for input in inputs {
            let (plaintext_bytes, ciphertext_bytes) = form.sizes_of_terms(&[input]);
            rows.push(TermsRow {
                load,
                input,
                offset: left.offset,
                plaintext: left.plaintext.split_to(plaintext_bytes),
                ciphertext: left.ciphertext.split_to(ciphertext_bytes),
            });
            left.offset += ciphertext_bytes as u32;
        }
    }
    let mut sealed = Vec::new();
    for ((party, pad), rows) in sheets {
        sealed.push(SealedTerms {
            party,
            pad: pad.sheet,
            later_key: pad.later_key,
            rows,
        });
    }
    sealed
}
