//! One worker's window, through every order of events: is it safe, and does it always get stored?
//!
//! **Real code** takes every decision of the worker (`Lifecycle`). Its driver, the intake, the
//! clearing, the disk, the control node and the peers are restated here, and so is how long another
//! shard serves the carry that the clearing needs. Timers run out in any order. The effects of one
//! event are begun before the next event, and each ends at any later time.
//!
//! The search is our own, because "ends up stored" is about graphs with cycles, for which
//! Stateright's `eventually` is not sound. We require that from every state the window can retire
//! by [reliable](Step::is_reliable) steps alone.

use bulkhead_primitives::{
    Certificate, Committee, Digest, OperatorId, Signed, Window, merkle::Proof,
};
use bulkhead_protocol::{
    fixtures::{ledger_of, sign},
    ledger::Ledger,
    release::{PROTOCOLS, Release},
    results::{Head, Publication, ShardResult},
};
use bulkhead_worker::lifecycle::{
    Attempt, CannotCompute, Context, Effect, Event, Lifecycle, Standing, Timer,
};
use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::LazyLock,
};

const NOTHING_GIVEN_UP: &str = "nothing is given up or reported stored before the record is synced";
const NO_EARLY_SHARE: &str = "no share leaves before the window is agreed";
const NO_MASK_TWICE: &str = "one clearing runs at a time, of our own circuits, once for a serial";
const ONLY_SIGNED_RESULTS: &str = "bidders get our results only under a head that covers them";
const NO_WAIT: &str = "bidders get our results as soon as a head covers them";
const GOOD_CERTIFICATE: &str = "a certificate has only good votes for our results";
const NO_SPIN: &str = "news of the ledger is taken, so the driver does not repeat it for ever";
const ENDS_UP_STORED: &str = "every window can still be published and stored";

const MEMORY_BYTES: u64 = 1 << 30;
const CHEATER: OperatorId = OperatorId(3);

static LEDGER: LazyLock<Ledger> = LazyLock::new(|| ledger_of(Committee::Four, 1));
/// Each operator's vote for our results. We are the first.
static VOTES: LazyLock<Vec<Signed<ShardResult>>> = LazyLock::new(|| {
    let vote = |operator| sign(&LEDGER, operator, result(Results::Ours));
    Committee::Four.operators().map(vote).collect()
});
static DISSENT: LazyLock<Signed<ShardResult>> =
    LazyLock::new(|| sign(&LEDGER, CHEATER, result(Results::Others)));

#[derive(Debug, Clone, Copy, PartialEq)]
enum Results {
    Ours,
    Others,
}

fn result(results: Results) -> ShardResult {
    ShardResult {
        shard: Window::first(0).shard(0),
        agreed_set: Digest::ZERO,
        results: Digest([results as u8; 32]),
        carry: Digest::ZERO,
        record: Default::default(),
        participation: Digest::ZERO,
    }
}

/// The worker trusts its control node, so the head needs no signatures.
fn publication(results: Results) -> Publication {
    let statement = Head {
        branch: None,
        window: Window::first(0),
        previous: Digest::ZERO,
        auctions: 0,
        shards: Digest::ZERO,
    };
    Publication {
        head: Certificate {
            statement,
            signatures: Vec::new(),
        },
        cleared: result(results),
        proof: Proof::default(),
    }
}

fn our_circuits() -> Digest {
    LEDGER.deployments()[0].circuits().hash
}

#[derive(Clone, Copy, PartialEq)]
enum Peers {
    /// They publish these results without us, and store the record. Our clearing may fail, and a
    /// motion may name circuits that we lack.
    Ahead(Results),
    /// They publish only with us, and lose their records whenever we lose ours. So no record can be
    /// fetched.
    InStep,
}

/// For how long another shard serves the carry of the window before.
#[derive(Clone, Copy, PartialEq)]
enum CarryKept {
    /// The window cannot leave the backlog before it has retired.
    WhileInBacklog,
    /// The old bug: once the other shard had stored its own record of the window, ours was taken
    /// to be stored somewhere too.
    UntilItRetires,
}

#[derive(Clone, Copy)]
struct Scenario {
    peers: Peers,
    restarts: u8,
    motions: u8,
    /// How many processes have died while clearing the window, before the search begins.
    deaths: usize,
    /// Votes multiply the states and bear only on the certificate, so most searches have none.
    has_votes: bool,
    carry: CarryKept,
    /// A safeguard to take out: whether the driver waits for the sync before it says "stored".
    waits_for_sync: bool,
}

const PLAIN: Scenario = Scenario {
    peers: Peers::InStep,
    restarts: 0,
    motions: 0,
    deaths: 0,
    has_votes: false,
    carry: CarryKept::WhileInBacklog,
    waits_for_sync: true,
};

#[derive(Debug, Clone, Copy)]
enum Step {
    Open,
    Close,
    Reopen,
    LogAgrees,
    HearLedger,
    IntakeAgrees,
    Elapse(Timer),
    SyncNote,
    Compute,
    Index,
    Publish,
    Answer,
    FinishRecord,

    Attest(Results),
    TellUnasked,
    Vote(OperatorId),
    Dissent,
    Forge,
    LoseReports,
    DropCarry,
    Fail,
    MoveCircuits(Digest),
    Restart,
}

impl Step {
    /// Whether it happens sooner or later, once it can. The rest are faults, or may be lost.
    fn is_reliable(self) -> bool {
        !matches!(
            self,
            Self::Attest(_)
                | Self::TellUnasked
                | Self::Vote(_)
                | Self::Dissent
                | Self::Forge
                | Self::LoseReports
                | Self::DropCarry
                | Self::Fail
                | Self::MoveCircuits(_)
                | Self::Restart
        )
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Intake {
    Open,
    Closed,
    Agreed,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Clearing {
    Stopped,
    Running,
    HasResults,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Recording {
    Idle,
    Fetching,
    Encoding,
    Storing,
    Retired,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Index {
    Absent,
    Building,
    Built,
}

/// What a restart loses.
#[derive(Debug, Clone)]
struct Process {
    lifecycle: Lifecycle<(), (), ()>,
    is_open: bool,
    intake: Intake,
    timers: BTreeSet<Timer>,
    noting: Option<Attempt>,
    clearing: Clearing,
    serials_run: BTreeSet<u64>,
    index: Index,
    recording: Recording,
    has_announced_early: bool,
    has_announced: bool,
    attestation: Option<Results>,
    has_publication: bool,
    /// Whether these are on their way to the control node.
    is_reporting: bool,
    is_asking: bool,
}

impl Process {
    fn new(standing: Standing) -> Self {
        let context = Context {
            shard: Window::first(0).shard(0),
            committee: Committee::Four,
            release: Release {
                name: String::new(),
                protocols: PROTOCOLS,
                circuits: our_circuits(),
                previous_circuits: None,
            },
            memory_bytes: MEMORY_BYTES,
        };
        Self {
            lifecycle: Lifecycle::new(context, standing),
            is_open: false,
            intake: Intake::Open,
            timers: BTreeSet::new(),
            noting: None,
            clearing: Clearing::Stopped,
            serials_run: BTreeSet::new(),
            index: Index::Absent,
            recording: Recording::Idle,
            has_announced_early: false,
            has_announced: false,
            attestation: None,
            has_publication: false,
            is_reporting: false,
            is_asking: false,
        }
    }
}

#[derive(Debug, Clone)]
struct State {
    process: Process,
    noted_attempts: Vec<Attempt>,
    is_synced: bool,
    ledger: Standing,
    is_published: bool,
    /// Whether the other shard still serves the carry.
    has_carry: bool,
    restarts_left: u8,
    motions_left: u8,
}

/// A failure is the promise that was broken.
type Checked = Result<(), &'static str>;

fn require(holds: bool, promise: &'static str) -> Checked {
    if holds { Ok(()) } else { Err(promise) }
}

impl Scenario {
    fn published(&self) -> Results {
        match self.peers {
            Peers::Ahead(results) => results,
            Peers::InStep => Results::Ours,
        }
    }

    fn first_state(&self) -> State {
        let ledger = Standing {
            is_agreed: self.deaths > 0,
            circuits: LEDGER.deployments()[0].circuits(),
        };
        let death = Attempt {
            is_agreed: true,
            serial: ledger.circuits.serial,
            memory_bytes: MEMORY_BYTES,
        };
        State {
            process: Process::new(ledger),
            noted_attempts: vec![death; self.deaths],
            is_synced: false,
            ledger,
            is_published: false,
            has_carry: true,
            restarts_left: self.restarts,
            motions_left: self.motions,
        }
    }

    fn steps(&self, state: &State) -> Vec<Step> {
        let process = &state.process;
        if process.recording == Recording::Retired {
            return Vec::new();
        }
        let is_agreed = state.ledger.is_agreed;
        let are_peers_ahead = self.peers != Peers::InStep;
        let can_drop_carry = self.carry == CarryKept::UntilItRetires && state.is_published;
        let has_inputs = state.has_carry && process.lifecycle.agreed_set().is_some();
        let can_publish = is_agreed && (are_peers_ahead || process.is_reporting);
        let can_finish_record = match process.recording {
            Recording::Fetching => are_peers_ahead,
            Recording::Encoding | Recording::Storing => true,
            Recording::Idle | Recording::Retired => false,
        };
        let can_move = state.motions_left > 0;
        let is_running = process.clearing == Clearing::Running;

        let table = [
            (Step::Open, !process.is_open),
            (Step::Close, process.intake == Intake::Open),
            (Step::Reopen, process.intake == Intake::Closed && !is_agreed),
            (Step::LogAgrees, !is_agreed),
            (
                Step::HearLedger,
                process.lifecycle.standing() != state.ledger,
            ),
            (
                Step::IntakeAgrees,
                is_agreed && process.intake == Intake::Closed,
            ),
            (Step::SyncNote, process.noting.is_some()),
            (Step::Compute, is_running && has_inputs),
            (Step::Index, process.index == Index::Building),
            (Step::Publish, can_publish && !state.is_published),
            (Step::Answer, process.is_asking && state.is_published),
            (Step::FinishRecord, can_finish_record),
            (Step::Attest(self.published()), is_agreed),
            (Step::TellUnasked, state.is_published),
            (Step::Vote(OperatorId(1)), self.has_votes),
            (Step::Vote(OperatorId(2)), self.has_votes),
            (Step::Dissent, self.has_votes),
            (Step::Forge, self.has_votes),
            (Step::LoseReports, process.is_reporting || process.is_asking),
            (
                Step::Fail,
                are_peers_ahead && process.clearing != Clearing::Stopped,
            ),
            (Step::MoveCircuits(our_circuits()), can_move),
            (
                Step::MoveCircuits(Digest([9; 32])),
                can_move && are_peers_ahead,
            ),
            (Step::DropCarry, can_drop_carry),
            (Step::Restart, state.restarts_left > 0),
        ];
        let mut steps: Vec<_> = process.timers.iter().copied().map(Step::Elapse).collect();
        for (step, is_possible) in table {
            if is_possible {
                steps.push(step);
            }
        }
        steps
    }

    /// Changes the world, and gives what the lifecycle hears of that.
    fn take(&self, state: &mut State, step: Step) -> Option<Event<(), (), ()>> {
        let process = &mut state.process;
        match step {
            Step::Open => {
                process.is_open = true;
                Some(Event::Opened(state.noted_attempts.clone()))
            }
            Step::Close => {
                process.intake = Intake::Closed;
                Some(Event::Closed)
            }
            Step::Reopen => {
                process.intake = Intake::Open;
                Some(Event::Reopened)
            }
            Step::LogAgrees => {
                state.ledger.is_agreed = true;
                None
            }
            Step::HearLedger => Some(Event::Ledger(state.ledger)),
            Step::IntakeAgrees => {
                process.intake = Intake::Agreed;
                Some(Event::Agreed(()))
            }
            Step::Elapse(timer) => {
                process.timers.remove(&timer);
                Some(Event::Elapsed(timer))
            }
            Step::SyncNote => {
                let attempt = process.noting.take().unwrap();
                // Only a process that has come back writes notes.
                if self.deaths > 0 || state.restarts_left < self.restarts {
                    state.noted_attempts.push(attempt);
                }
                Some(Event::Noted)
            }
            Step::Compute => {
                process.clearing = Clearing::HasResults;
                if process.lifecycle.wants_results() {
                    process.index = Index::Building;
                }
                Some(Event::Computed(VOTES[0].clone()))
            }
            Step::Index => {
                process.index = Index::Built;
                Some(Event::Indexed(()))
            }
            Step::Publish => {
                state.is_published = true;
                None
            }
            Step::Answer | Step::TellUnasked => {
                process.is_asking = false;
                process.has_publication = true;
                Some(Event::Published(publication(self.published())))
            }
            Step::FinishRecord => {
                let finished = std::mem::replace(&mut process.recording, Recording::Idle);
                if finished != Recording::Storing {
                    return Some(Event::Recorded(()));
                }
                state.is_synced = self.waits_for_sync;
                Some(Event::Stored)
            }
            Step::Attest(results) => {
                process.attestation = Some(results);
                Some(Event::Attested(publication(results).into()))
            }
            Step::Vote(peer) => Some(Event::Vote(VOTES[peer.index()].clone())),
            Step::Dissent => Some(Event::Vote(DISSENT.clone())),
            Step::Forge => Some(Event::Vote(Signed {
                statement: result(Results::Ours),
                ..DISSENT.clone()
            })),
            Step::LoseReports => {
                process.is_reporting = false;
                process.is_asking = false;
                None
            }
            Step::DropCarry => {
                state.has_carry = false;
                None
            }
            Step::Fail => {
                process.clearing = Clearing::Stopped;
                Some(Event::Failed(CannotCompute::MasksUsed))
            }
            Step::MoveCircuits(hash) => {
                state.motions_left -= 1;
                state.ledger.circuits.serial.0 += 1;
                state.ledger.circuits.hash = hash;
                None
            }
            Step::Restart => {
                state.restarts_left -= 1;
                state.process = Process::new(state.ledger);
                None
            }
        }
    }

    fn advance(&self, state: &mut State, step: Step) -> Checked {
        if let Some(event) = self.take(state, step) {
            state.process.lifecycle.handle(event);
        }
        while state.process.lifecycle.has_work()
            && let Some(effect) = state.process.lifecycle.next_effect()
        {
            carry_out(state, effect)?;
        }
        if matches!(step, Step::HearLedger) {
            require(state.process.lifecycle.standing() == state.ledger, NO_SPIN)?;
        }
        self.check(state)
    }

    fn check(&self, state: &State) -> Checked {
        let process = &state.process;
        // The intake never recovers here, so only the record can make up for it.
        if process.lifecycle.is_recovered() {
            require(state.is_synced, NOTHING_GIVEN_UP)?;
        }
        if process.lifecycle.agreed_set().is_some() {
            require(state.ledger.is_agreed, NO_EARLY_SHARE)?;
        }
        let has_record = matches!(process.recording, Recording::Storing | Recording::Retired);
        if process.index == Index::Built && self.published() == Results::Ours && !has_record {
            if process.has_publication {
                require(process.has_announced, NO_WAIT)?;
            } else if process.attestation.is_some() {
                require(process.has_announced_early, NO_WAIT)?;
            }
        }
        Ok(())
    }
}

fn carry_out(state: &mut State, effect: Effect<(), ()>) -> Checked {
    let process = &mut state.process;
    let ours = result(Results::Ours);
    match effect {
        Effect::SetTimer(timer, _) => {
            process.timers.insert(timer);
        }
        Effect::CancelTimer(timer) => {
            process.timers.remove(&timer);
        }
        Effect::Note(attempt) => {
            // The journal can take only one note at a time.
            require(process.noting.is_none(), NO_MASK_TWICE)?;
            process.noting = Some(attempt);
        }
        Effect::Compute(circuits, _) => {
            require(circuits.hash == our_circuits(), NO_MASK_TWICE)?;
            require(process.clearing == Clearing::Stopped, NO_MASK_TWICE)?;
            let is_new = process.serials_run.insert(circuits.serial.0.into());
            require(is_new, NO_MASK_TWICE)?;
            process.clearing = Clearing::Running;
        }
        Effect::Abandon => process.clearing = Clearing::Stopped,
        Effect::ReportComputed(_) => process.is_reporting = true,
        Effect::ReportCertified(certificate) => {
            for (signer, signature) in certificate.signatures {
                let is_good = signature == VOTES[signer.index()].signature;
                require(is_good && certificate.statement == ours, GOOD_CERTIFICATE)?;
            }
        }
        Effect::AskPublished => process.is_asking = true,
        Effect::Broadcast(_) => {}
        Effect::Verify(vote) => {
            if VOTES.contains(&vote) || vote == *DISSENT {
                process.lifecycle.handle(Event::Verified(vote));
            }
        }
        Effect::AnnounceEarly((), attestation) => {
            require(attestation.cleared == ours, ONLY_SIGNED_RESULTS)?;
            process.has_announced_early = true;
        }
        Effect::Announce((), publication) => {
            require(publication.cleared == ours, ONLY_SIGNED_RESULTS)?;
            process.has_announced = true;
        }
        Effect::Fetch => process.recording = Recording::Fetching,
        Effect::StopFetching => process.recording = Recording::Idle,
        Effect::Encode((), publication) => {
            require(publication.cleared == ours, ONLY_SIGNED_RESULTS)?;
            process.recording = Recording::Encoding;
        }
        Effect::Store(()) => {
            process.clearing = Clearing::Stopped;
            process.index = Index::Absent;
            process.recording = Recording::Storing;
        }
        Effect::Retire => {
            require(state.is_synced, NOTHING_GIVEN_UP)?;
            process.recording = Recording::Retired;
        }
    }
    Ok(())
}

/// The states that have been found, by number.
#[derive(Default)]
struct Graph {
    numbers: HashMap<Digest, usize>,
    /// How each state but the first was first reached.
    arrivals: HashMap<usize, (usize, Step)>,
    /// For each state, those from which a reliable step leads to it.
    reliable_sources: HashMap<usize, Vec<usize>>,
}

impl Graph {
    /// Also says whether the state is new.
    fn number(&mut self, state: &State) -> (usize, bool) {
        // The messages within a lifecycle have no `Hash`, but their `Debug` tells ours apart.
        let key = Digest::of("state", &format!("{state:?}"));
        let next = self.numbers.len();
        let number = *self.numbers.entry(key).or_insert(next);
        (number, number == next)
    }

    fn steps_to(&self, mut number: usize) -> Vec<Step> {
        let mut steps = Vec::new();
        while let Some(&(source, step)) = self.arrivals.get(&number) {
            steps.insert(0, step);
            number = source;
        }
        steps
    }

    /// The earliest state from which no reliable steps lead to any of `ends`.
    fn first_stuck(&self, mut ends: Vec<usize>) -> Option<usize> {
        let mut can_end = vec![false; self.numbers.len()];
        while let Some(number) = ends.pop() {
            if !can_end[number] {
                can_end[number] = true;
                ends.extend(self.reliable_sources.get(&number).into_iter().flatten());
            }
        }
        can_end.iter().position(|can_end| !can_end)
    }
}

/// Visits every state. A failure is a broken promise, with a shortest run that breaks it.
fn search(scenario: Scenario) -> Result<(), (&'static str, Vec<Step>)> {
    let mut graph = Graph::default();
    let mut retired = Vec::new();
    let first = scenario.first_state();
    let (number, _) = graph.number(&first);
    let mut queue = VecDeque::from([(number, first)]);
    while let Some((source, state)) = queue.pop_front() {
        if state.process.recording == Recording::Retired {
            retired.push(source);
        }
        for step in scenario.steps(&state) {
            let mut next = state.clone();
            if let Err(promise) = scenario.advance(&mut next, step) {
                return Err((promise, [graph.steps_to(source), vec![step]].concat()));
            }
            let (number, is_new) = graph.number(&next);
            if step.is_reliable() {
                let sources = graph.reliable_sources.entry(number).or_default();
                sources.push(source);
            }
            if is_new {
                graph.arrivals.insert(number, (source, step));
                queue.push_back((number, next));
            }
        }
    }
    println!("{} states", graph.numbers.len());
    match graph.first_stuck(retired) {
        Some(stuck) => Err((ENDS_UP_STORED, graph.steps_to(stuck))),
        None => Ok(()),
    }
}

fn assert_breaks(scenario: Scenario, promise: &str) {
    let (broken, steps) = search(scenario).unwrap_err();
    println!("{steps:?}");
    assert_eq!(broken, promise);
}

#[test]
fn a_window_that_no_peer_has_stored_is_computed_again_after_restarts_and_motions() {
    let scenario = Scenario {
        restarts: 2,
        motions: 1,
        ..PLAIN
    };
    search(scenario).unwrap();
}

#[test]
fn a_worker_that_is_slow_or_cannot_compute_takes_the_record_from_a_peer() {
    let scenario = Scenario {
        peers: Peers::Ahead(Results::Ours),
        restarts: 1,
        motions: 1,
        ..PLAIN
    };
    search(scenario).unwrap();
}

#[test]
fn results_that_differ_from_the_published_ones_reach_no_bidder_and_no_record() {
    let scenario = Scenario {
        peers: Peers::Ahead(Results::Others),
        motions: 2,
        ..PLAIN
    };
    search(scenario).unwrap();
}

#[test]
fn a_worker_that_keeps_stopping_tries_again_after_its_pause() {
    let scenario = Scenario {
        deaths: 3,
        motions: 2,
        ..PLAIN
    };
    search(scenario).unwrap();
}

#[test]
fn a_cheaters_votes_get_into_no_certificate() {
    let scenario = Scenario {
        has_votes: true,
        ..PLAIN
    };
    search(scenario).unwrap();
}

#[test]
fn a_carry_dropped_when_its_own_shard_retires_loses_the_window_at_a_restart() {
    let scenario = Scenario {
        carry: CarryKept::UntilItRetires,
        ..PLAIN
    };
    search(scenario).unwrap();
    let restarting = Scenario {
        restarts: 1,
        ..scenario
    };
    assert_breaks(restarting, ENDS_UP_STORED);
}

#[test]
fn a_record_that_is_not_synced_is_noticed() {
    let scenario = Scenario {
        waits_for_sync: false,
        ..PLAIN
    };
    assert_breaks(scenario, NOTHING_GIVEN_UP);
}
