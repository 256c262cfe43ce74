//! The life of one window in one shard, as a state machine without I/O.
//!
//! [`Event`]s go in and [`Effect`]s come out. `serving::window` carries the effects out, and
//! `verify/models/tests/window.rs` drives the same type through every order of events.
//!
//! Four things advance side by side, since a worker that is behind may learn of them in any order:
//!
//! | part | its states |
//! | --- | --- |
//! | the bids | open, closed, agreed |
//! | the clearing | noting an attempt, running, or stalled with a [`CannotCompute`]; it starts again whenever a motion moves the circuits |
//! | our own results | computed and voted for, certified, attested, announced |
//! | the record | unpublished, then ours (announced) or a peer's (fetching), storing, stored |
//!
//! It keeps these promises:
//!
//! - The clearing runs only under this release's circuits, and gets no bids to compute on until the
//!   log has agreed them.
//! - Bidders get our results only under our control node's signature on them, or under the
//!   certified head.
//! - Published is not stored. Nothing is given up until the record is synced on our own disk.
//! - A failure stops this window's clearing and nothing else. The record then comes from a peer.
//! - From the agreed set to the bidders nothing waits for a disk or a timer, nor for a peer once
//!   the results are computed.
//!
//! The agreed set, the results and the record are large, and nothing here depends on what is in
//! them. So they are type parameters, which the machine only passes on.

pub use super::{
    attempts::{Attempt, Caution},
    failure::CannotCompute,
};

use bulkhead_primitives::{Certificate, Committee, Shard, Signed};
use bulkhead_protocol::{
    circuits::Circuits,
    release::Release,
    results::{Attestation, Publication, ShardResult},
    timing,
};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// Writing the record waits this long, so as not to compete with the results on their way to the
/// bidders.
pub const LULL: Duration = Duration::from_millis(300);

/// What does not change while a process serves a window.
#[derive(Debug, Clone)]
pub struct Context {
    pub shard: Shard,
    pub committee: Committee,
    pub release: Release,
    /// The worker's memory.
    pub memory_bytes: u64,
}

/// What the ledger says of the window.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Standing {
    pub is_agreed: bool,
    pub circuits: Circuits,
}

pub enum Event<Set, Results, Record> {
    /// The window's journals are open. They held these attempts, of processes that did not finish.
    Opened(Vec<Attempt>),
    Ledger(Standing),
    Elapsed(Timer),

    /// The intake has all that this operator answers for in the window.
    Recovered,
    /// The intake takes no more bids.
    Closed,
    /// It takes bids again, since the log has moved the close.
    Reopened,
    /// The intake holds every sheet that the log has agreed.
    Agreed(Set),

    /// Answers [`Effect::Note`].
    Noted,
    /// The clearing has results, and this is our vote for them.
    Computed(Signed<ShardResult>),
    /// The results that we voted for are ready to be sent to bidders.
    Indexed(Results),
    /// The clearing has ended. That can happen after it has given results.
    Failed(CannotCompute),

    /// From the peer that it names as its signer. The signature has not been checked.
    Vote(Signed<ShardResult>),
    /// Answers [`Effect::Verify`], if the signature is good.
    Verified(Signed<ShardResult>),
    /// Our control node has signed the window's head.
    Attested(Attestation),
    /// A quorum has signed the window's head.
    Published(Publication),

    /// Answers [`Effect::Encode`] or [`Effect::Fetch`].
    Recorded(Record),
    /// Answers [`Effect::Store`]: the record is synced.
    Stored,
}

#[derive(Debug, Clone)]
pub enum Effect<Results, Record> {
    /// Replaces the timer, if it is running.
    SetTimer(Timer, Duration),
    CancelTimer(Timer),

    /// Syncs a note of the attempt, if this process has come back to the window.
    Note(Attempt),
    /// Starts the clearing. It only prepares, until there is a [`Lifecycle::agreed_set`].
    Compute(Circuits, Caution),
    /// Ends the clearing and its computation, which answers the peers no more.
    Abandon,

    /// Tells the control node our results.
    ReportComputed(ShardResult),
    /// With this, an operator whose own worker for the shard is down can still sign the head.
    ReportCertified(Certificate<ShardResult>),
    /// Asks the control node whether the window is published.
    AskPublished,
    /// Sends our vote to every peer.
    Broadcast(Signed<ShardResult>),
    Verify(Signed<ShardResult>),

    /// Gives the bidders our results under our own signature.
    AnnounceEarly(Results, Attestation),
    /// Gives the bidders our results under the certified head.
    Announce(Results, Publication),

    /// Takes the record from a peer, and announces it, however long that takes.
    Fetch,
    StopFetching,
    /// Makes the record of our own results.
    Encode(Results, Publication),
    /// Ends the clearing, though its computation still answers laggards, and writes the record.
    Store(Record),
    /// Destroys the window's other journals, and lets later windows close. It is the last effect.
    Retire,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// Before the next attempt of a worker that keeps stopping.
    Pause,
    /// For repeating [`Effect::ReportComputed`].
    Report,
    /// For repeating our vote, and the certificate once there is one.
    Vote,
    /// For repeating [`Effect::AskPublished`].
    Ask,
    /// How long our own results may lag behind the publication before we fetch a peer's.
    Hedge,
    /// See [`LULL`].
    Lull,
}

#[derive(Debug, Clone)]
enum Bids<Set> {
    Open,
    Closed,
    Agreed(Set),
}

#[derive(Debug, Clone)]
enum Clearing {
    Unstarted,
    Noting(Attempt),
    Running,
    /// Until the circuits move, or a pause is over.
    Stalled(Arc<CannotCompute>),
}

/// The first results that any circuits gave.
#[derive(Debug, Clone)]
struct Own<Results> {
    vote: Signed<ShardResult>,
    tally: Tally,
    telling: Telling<Results>,
}

#[derive(Debug, Clone)]
enum Tally {
    /// The verified votes for our results, in order of signer. Ours is among them.
    Counting(Vec<Signed<ShardResult>>),
    Certified(Certificate<ShardResult>),
}

/// How far the bidders have been told of our own results.
#[derive(Debug, Clone)]
enum Telling<Results> {
    Indexing,
    Untold(Results),
    Early(Results),
    Announced(Results),
    /// Other results were published.
    Refuted,
}

/// How far the record is on its way to our disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The journals are being read. What we hear meanwhile is only remembered.
    Opening,
    Unpublished,
    /// The window is published, and our own results may yet come.
    Hedging,
    Fetching,
    /// Our own results are the published ones, so the record is made from them.
    Announced,
    Storing,
    Stored,
}

#[derive(Debug, Clone)]
pub struct Lifecycle<Set, Results, Record> {
    context: Context,
    standing: Standing,
    is_recovered: bool,
    /// Those of earlier processes, none of which saw the record stored.
    failed_attempts: Vec<Attempt>,
    bids: Bids<Set>,
    clearing: Clearing,
    own: Option<Own<Results>>,
    /// The latest from each peer, in order of arrival. So a flood takes neither memory nor another
    /// peer's turn.
    unverified_votes: VecDeque<Signed<ShardResult>>,
    attestation: Option<Attestation>,
    publication: Option<Publication>,
    stage: Stage,
    effects: VecDeque<Effect<Results, Record>>,
}

impl<Set, Results: Clone, Record> Lifecycle<Set, Results, Record> {
    pub fn new(context: Context, standing: Standing) -> Self {
        Self {
            context,
            standing,
            is_recovered: false,
            failed_attempts: Vec::new(),
            bids: Bids::Open,
            clearing: Clearing::Unstarted,
            own: None,
            unverified_votes: VecDeque::new(),
            attestation: None,
            publication: None,
            stage: Stage::Opening,
            effects: VecDeque::new(),
        }
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    /// Whether this disk has all that the operator answers for in the window.
    pub fn is_recovered(&self) -> bool {
        self.is_recovered || self.stage == Stage::Stored
    }

    pub fn is_closed(&self) -> bool {
        !matches!(self.bids, Bids::Open)
    }

    /// The clearing sends no share of a bid until it has this.
    pub fn agreed_set(&self) -> Option<&Set> {
        match &self.bids {
            Bids::Agreed(set) => Some(set),
            Bids::Open | Bids::Closed => None,
        }
    }

    /// All circuits give the same results, so only the first are of use.
    pub fn wants_results(&self) -> bool {
        self.own.is_none() && !self.has_record()
    }

    /// Why the window is not being computed here.
    pub fn stall(&self) -> Option<&CannotCompute> {
        match &self.clearing {
            Clearing::Stalled(reason) => Some(reason),
            Clearing::Unstarted | Clearing::Noting(_) | Clearing::Running => None,
        }
    }

    /// Whether [`Self::next_effect`] has anything to do.
    pub fn has_work(&self) -> bool {
        let has_votes_to_count = self.is_counting() && !self.unverified_votes.is_empty();
        !self.effects.is_empty() || has_votes_to_count
    }

    /// Signatures are checked last, so that they hold up nothing that is ready to be sent.
    pub fn next_effect(&mut self) -> Option<Effect<Results, Record>> {
        if let Some(effect) = self.effects.pop_front() {
            return Some(effect);
        }
        while self.is_counting() {
            let vote = self.unverified_votes.pop_front()?;
            if self.would_count(&vote) {
                return Some(Effect::Verify(vote));
            }
        }
        None
    }

    pub fn handle(&mut self, event: Event<Set, Results, Record>) {
        match event {
            Event::Recovered => self.is_recovered = true,
            Event::Closed if self.is_closed() => {}
            Event::Closed => self.bids = Bids::Closed,
            Event::Reopened if self.agreed_set().is_some() => {}
            Event::Reopened => self.bids = Bids::Open,
            Event::Agreed(set) => self.bids = Bids::Agreed(set),
            Event::Ledger(standing) => self.follow_ledger(standing),
            Event::Stored => self.retire(),
            // Once the record is in hand, nothing else can matter.
            _ if self.has_record() => {}

            Event::Opened(failed_attempts) => self.open(failed_attempts),
            Event::Elapsed(timer) => self.elapse(timer),
            Event::Noted => self.compute(),
            Event::Computed(vote) => self.vote(vote),
            Event::Indexed(results) => self.take_index(results),
            Event::Failed(reason) => {
                self.emit(Effect::Abandon);
                self.stall_for(reason);
            }
            Event::Vote(vote) => {
                self.unverified_votes
                    .retain(|other| other.signer != vote.signer);
                self.unverified_votes.push_back(vote);
            }
            Event::Verified(vote) => self.count(vote),
            Event::Attested(attestation) => self.attestation = Some(attestation),
            Event::Published(publication) => self.publication = Some(publication),
            Event::Recorded(record) => self.store(record),
        }
        // Each of these waits for several events, whichever of them comes last.
        self.tell_bidders();
        self.hedge();
    }

    fn has_record(&self) -> bool {
        matches!(self.stage, Stage::Storing | Stage::Stored)
    }

    fn emit(&mut self, effect: Effect<Results, Record>) {
        self.effects.push_back(effect);
    }

    fn open(&mut self, failed_attempts: Vec<Attempt>) {
        self.failed_attempts = failed_attempts;
        self.stage = Stage::Unpublished;
        self.start_clearing();
        // The window may have been published while we were away.
        if self.standing.is_agreed {
            self.ask_published();
        }
    }

    fn follow_ledger(&mut self, standing: Standing) {
        // At every stage, since the driver repeats the news until `standing` shows it.
        let before = std::mem::replace(&mut self.standing, standing);
        if self.stage == Stage::Opening || self.has_record() {
            return;
        }
        if standing.is_agreed && !before.is_agreed {
            // The control node tells us unasked, so we ask only if that takes long.
            self.emit(Effect::SetTimer(Timer::Ask, timing::RETRY));
        }
        // A note that is being synced is not cut short. `compute` sees the move afterwards.
        let is_noting = matches!(self.clearing, Clearing::Noting(_));
        if standing.circuits.serial != before.circuits.serial && !is_noting {
            self.restart_clearing();
        }
    }

    fn elapse(&mut self, timer: Timer) {
        match timer {
            Timer::Pause => self.end_pause(),
            Timer::Report => self.report_computed(),
            Timer::Vote => self.repeat_vote(),
            Timer::Ask => self.ask_published(),
            Timer::Hedge => self.fetch(),
            Timer::Lull => self.encode(),
        }
    }
}

/// The clearing.
impl<Set, Results: Clone, Record> Lifecycle<Set, Results, Record> {
    fn next_attempt(&self) -> Attempt {
        Attempt {
            is_agreed: self.standing.is_agreed,
            serial: self.standing.circuits.serial,
            memory_bytes: self.context.memory_bytes,
        }
    }

    fn start_clearing(&mut self) {
        let ours = self.context.release.circuits;
        let wanted = self.standing.circuits.hash;
        // Under this serial, our own circuits would put the peers' masks on other values.
        if !self.context.release.has_circuits(wanted) {
            return self.stall_for(CannotCompute::OtherCircuits { ours, wanted });
        }
        if let Some(pause) = self.next_attempt().pause(&self.failed_attempts) {
            self.emit(Effect::SetTimer(Timer::Pause, pause));
            return self.stall_for(CannotCompute::KeepsStopping { pause });
        }
        self.note_attempt();
    }

    /// Starts from the agreed set under the new serial, whose masks are all new. We do so even if
    /// we have our results: the peers may not have finished, and may need us for a quorum.
    fn restart_clearing(&mut self) {
        tracing::info!(
            path = "circuits-moved",
            window = %self.context.shard.window,
            serial = self.standing.circuits.serial.0,
            "starting a window again"
        );
        self.emit(Effect::CancelTimer(Timer::Pause));
        self.emit(Effect::Abandon);
        self.start_clearing();
    }

    fn end_pause(&mut self) {
        // No other stall may end by the clock: a second run under one serial would reuse its masks.
        if matches!(self.stall(), Some(CannotCompute::KeepsStopping { .. })) {
            self.note_attempt();
        }
    }

    fn note_attempt(&mut self) {
        let attempt = self.next_attempt();
        self.clearing = Clearing::Noting(attempt);
        self.emit(Effect::Note(attempt));
    }

    fn compute(&mut self) {
        let Clearing::Noting(attempt) = self.clearing else {
            return;
        };
        let circuits = self.standing.circuits;
        // Only the circuits that the attempt began under have been compared with our release's.
        if circuits.serial != attempt.serial {
            return self.restart_clearing();
        }
        let caution = attempt.caution(&self.failed_attempts);
        self.clearing = Clearing::Running;
        self.emit(Effect::Compute(circuits, caution));
    }

    fn stall_for(&mut self, reason: CannotCompute) {
        let shard = self.context.shard;
        tracing::error!(path = reason.path(), %shard, %reason, "cannot compute a window");
        self.clearing = Clearing::Stalled(Arc::new(reason));
    }
}

/// Our own results, and what the control node, the peers and the bidders are told of them.
impl<Set, Results: Clone, Record> Lifecycle<Set, Results, Record> {
    fn vote(&mut self, vote: Signed<ShardResult>) {
        if !self.wants_results() {
            return;
        }
        self.own = Some(Own {
            vote: vote.clone(),
            tally: Tally::Counting(vec![vote]),
            telling: Telling::Indexing,
        });
        self.report_computed();
        self.repeat_vote();
    }

    fn report_computed(&mut self) {
        if let Some(own) = &self.own
            && self.publication.is_none()
        {
            self.emit(Effect::ReportComputed(own.vote.statement.clone()));
            self.emit(Effect::SetTimer(Timer::Report, timing::RETRY));
        }
    }

    fn repeat_vote(&mut self) {
        let Some(own) = &self.own else {
            return;
        };
        self.emit(Effect::Broadcast(own.vote.clone()));
        if self.is_counting() {
            self.emit(Effect::SetTimer(Timer::Vote, timing::RETRY));
        } else {
            self.report_certified();
        }
    }

    fn is_counting(&self) -> bool {
        let tally = self.own.as_ref().map(|own| &own.tally);
        matches!(tally, Some(Tally::Counting(_)))
    }

    fn would_count(&self, vote: &Signed<ShardResult>) -> bool {
        let Some(own) = &self.own else {
            return false;
        };
        let Tally::Counting(votes) = &own.tally else {
            return false;
        };
        let is_new = votes.iter().all(|counted| counted.signer != vote.signer);
        is_new && vote.statement == own.vote.statement
    }

    fn count(&mut self, vote: Signed<ShardResult>) {
        let Some(own) = &mut self.own else {
            return;
        };
        let Tally::Counting(votes) = &mut own.tally else {
            return;
        };
        votes.push(vote);
        votes.sort_by_key(|vote| vote.signer);
        let committee = self.context.committee;
        if let Some(certificate) = Certificate::gather(&own.vote.statement, &*votes, committee) {
            tracing::debug!(shard = %self.context.shard, "certified");
            own.tally = Tally::Certified(certificate);
            self.report_certified();
        }
    }

    fn report_certified(&mut self) {
        let tally = self.own.as_ref().map(|own| &own.tally);
        let Some(Tally::Certified(certificate)) = tally else {
            return;
        };
        if self.publication.is_some() {
            return self.emit(Effect::CancelTimer(Timer::Vote));
        }
        self.emit(Effect::ReportCertified(certificate.clone()));
        self.emit(Effect::SetTimer(Timer::Vote, timing::RETRY));
    }

    fn take_index(&mut self, results: Results) {
        if let Some(own) = &mut self.own
            && matches!(own.telling, Telling::Indexing)
        {
            own.telling = Telling::Untold(results);
        }
    }

    fn tell_bidders(&mut self) {
        if self.publication.is_some() {
            self.announce();
        } else {
            self.announce_early();
        }
    }

    fn announce_early(&mut self) {
        let (Some(own), Some(attestation)) = (&mut self.own, &self.attestation) else {
            return;
        };
        let Telling::Untold(results) = &own.telling else {
            return;
        };
        // Our control node may have signed for a certificate of other workers.
        if attestation.cleared != own.vote.statement {
            return;
        }
        tracing::debug!(shard = %self.context.shard, "attested");
        let effect = Effect::AnnounceEarly(results.clone(), attestation.clone());
        own.telling = Telling::Early(results.clone());
        self.emit(effect);
    }

    fn announce(&mut self) {
        let (Some(own), Some(publication)) = (&mut self.own, &self.publication) else {
            return;
        };
        let (Telling::Untold(results) | Telling::Early(results)) = &own.telling else {
            return;
        };
        let shard = self.context.shard;
        // The record then comes from a peer, as if we had computed nothing.
        if publication.cleared != own.vote.statement {
            tracing::error!(path = "results-differ", %shard, "our results are not the published ones");
            own.telling = Telling::Refuted;
            return;
        }
        tracing::debug!(%shard, "published");
        let effect = Effect::Announce(results.clone(), publication.clone());
        own.telling = Telling::Announced(results.clone());
        self.emit(effect);
        if self.stage == Stage::Fetching {
            self.emit(Effect::StopFetching);
        }
        self.stage = Stage::Announced;
        self.emit(Effect::SetTimer(Timer::Lull, LULL));
    }
}

/// The record.
impl<Set, Results: Clone, Record> Lifecycle<Set, Results, Record> {
    fn ask_published(&mut self) {
        if self.publication.is_none() {
            self.emit(Effect::AskPublished);
            self.emit(Effect::SetTimer(Timer::Ask, timing::RETRY));
        }
    }

    fn hedge(&mut self) {
        // A peer's record is checked against our ledger, which must first show the window agreed.
        let can_check_a_record = self.publication.is_some() && self.standing.is_agreed;
        if self.stage == Stage::Unpublished && can_check_a_record {
            self.stage = Stage::Hedging;
            self.emit(Effect::SetTimer(Timer::Hedge, timing::HEDGE));
        }
    }

    /// The clearing goes on meanwhile. If every operator restarted just after the publication,
    /// there is no record to fetch until they have computed the window again.
    fn fetch(&mut self) {
        if self.stage == Stage::Hedging {
            self.stage = Stage::Fetching;
            self.emit(Effect::Fetch);
        }
    }

    fn encode(&mut self) {
        if let Some(own) = &self.own
            && let Telling::Announced(results) = &own.telling
            && let Some(publication) = &self.publication
        {
            self.emit(Effect::Encode(results.clone(), publication.clone()));
        }
    }

    fn store(&mut self, record: Record) {
        self.stage = Stage::Storing;
        self.own = None;
        self.emit(Effect::Store(record));
    }

    fn retire(&mut self) {
        self.stage = Stage::Stored;
        self.emit(Effect::Retire);
    }
}
