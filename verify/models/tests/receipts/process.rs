//! One worker process, whose every step is taken by the real [`Intake`].
//!
//! An `Intake` can be neither copied nor hashed, and should not be for a test's sake. So a
//! [`Process`] is a summary of one, with a history of inputs that leads to it. A step replays that
//! history on a new `Intake`, gives it the input, and reads off the next summary and what was sent.
//! Processes with equal summaries are taken to be equal, and whatever is asked of one is asked of
//! each history that gets there, to check it.

use super::{CHEATER, COMMITTEE, OPERATORS, SHARD, bidder::Receipt, log::Log, memo::Memo};
use bulkhead_intake::{
    Arrival, BookName, BookReport, Effect, Intake, IntakeContext, IntakeMessage, RollCall, Start,
};
use bulkhead_primitives::{Instant, OperatorId};
use bulkhead_protocol::{
    bidder::Reply,
    fixtures,
    incarnation::Incarnation,
    ledger::Ledger,
    seal::{BookPrefix, Seal},
    sheet::{Sheet, SheetId, Stamp},
    sighting::{self, SightedSheet},
};
use bytes::Bytes;
use parking_lot::RwLock;
use std::{
    fmt,
    hash::{Hash, Hasher},
    sync::{Arc, LazyLock},
};

static SHEET: LazyLock<Sheet> = LazyLock::new(|| {
    fixtures::sheet(
        &Log::default().ledger(),
        fixtures::header(SHARD, fixtures::party(0), 1),
    )
});

pub static SHEET_ID: LazyLock<SheetId> =
    LazyLock::new(|| SHEET.id(Log::default().ledger().roster().genesis()));

static STAMP: LazyLock<Stamp> = LazyLock::new(|| SHEET.stamp_in(Log::default().ledger().roster()));

/// What a worker makes of its disk when it starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Belief {
    FirstIncarnation,
    /// It takes the disk for whole, and the grace period is over at once.
    WholeWithGrace,
    WholeWithoutGrace,
    Lacking,
}

/// A peer's answer to a process that is recovering.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct OutageStatus {
    pub incarnation: Incarnation,
    pub has_sheet: bool,
    pub is_rebuilding: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Input {
    /// The bidder sends its sheet.
    Sheet,
    /// The cheater's sighting of it. With the process's own, that is enough.
    Sighting,
    /// A peer asks whether it takes bids.
    AskedIfOpen,
    /// An honest peer answers its latest roll call. The cheater has answered at once.
    HearsOpen,
    /// Enough peers say that they have sealed. Unlike the administrator's word, a move of the close
    /// overrides that.
    Close,
    Sees(Log),
    AskedForReport(OperatorId, Incarnation),
    /// A report, and then the book and the sheet, if the process asks for them.
    Hears(OperatorId, OutageStatus),
    /// The journal of this process, which served the shard before.
    Inherits(Process),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Summary {
    pub me: OperatorId,
    pub view: Log,
    pub incarnation: Incarnation,
    pub recovery: Option<Recovery>,
    /// Sighted or not. After a restart, nothing else shows a sheet that was pending before it.
    pub holds_sheet: bool,
    /// It has taken the sheet, and has not signed a sighting.
    pub awaits_roll_call: bool,
    /// It has signed a sighting, and has not booked the sheet.
    pub is_sheet_pending: bool,
    pub has_sheet_in_book: bool,
    /// With its sightings, so that a peer who is handed the sheet can take it.
    pub has_sheet_on_disk: bool,
    /// The same for a process that starts on its journal. Sightings that come after the close promise
    /// nothing, so they wait for the next record that must be synced.
    pub leaves_sheet_behind: bool,
    /// It has taken the sheet, which its journal lacks, and heard its peers' present seals. To hear
    /// them again syncs nothing, where the first time would take such sightings to the disk.
    pub has_heard_seals_early: bool,
    pub is_closed: bool,
    /// The counts of moves under which it has first and last sealed a book without the sheet.
    pub empty_seals: Option<[u64; 2]>,
    /// It has signed a party seal without the sheet.
    pub has_empty_list: bool,
}

impl Summary {
    pub fn is_open(&self) -> bool {
        !self.is_closed && self.recovery.is_none()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Recovery {
    pub belief: Belief,
    pub has_inherited: bool,
    pub heard: [Option<OutageStatus>; OPERATORS],
}

#[derive(Clone)]
pub struct Process {
    pub summary: Summary,
    history: Arc<History>,
}

#[derive(Clone)]
struct History {
    belief: Belief,
    first_view: Log,
    first_journal: Vec<Bytes>,
    inputs: Vec<Input>,
    journal: Vec<Bytes>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Step {
    pub process: Process,
    pub receipt: Option<Receipt>,
    pub says_open: bool,
    pub outage_status: Option<OutageStatus>,
}

/// What processes have answered, and the histories that each answer has been checked on.
type Answers<Question, Answer> =
    Memo<(Summary, Question), Arc<(Answer, RwLock<Vec<Arc<History>>>)>>;

impl Process {
    /// Whether it would vouch for the sheet if the cheater did its worst now: as a sighting, in its
    /// own book, or by an ack of the cheater's. The cheater has only its own sighting, unless it
    /// `can_forge` another.
    pub fn takes_cheaters_sheet(&self, can_forge: bool) -> bool {
        static VERDICTS: LazyLock<Answers<bool, bool>> = LazyLock::new(Memo::default);
        self.ask(&VERDICTS, &can_forge, || {
            let mut driver = self.replay();
            driver.hear_cheaters_book(can_forge);
            driver.has_vouched
        })
    }

    /// Starts on the disk of `before`, or on an empty one, once the log has ordered its
    /// incarnation.
    pub fn start(me: OperatorId, view: Log, belief: Belief, before: Option<&Self>) -> Self {
        type Key = (OperatorId, Log, Belief);
        static ON_EMPTY_DISKS: LazyLock<Memo<Key, Process>> = LazyLock::new(Memo::default);
        static RESTARTS: LazyLock<Answers<Key, Process>> = LazyLock::new(Memo::default);
        let start_on = |journal: &[Bytes]| {
            let history = History {
                belief,
                first_view: view,
                first_journal: journal.to_vec(),
                inputs: Vec::new(),
                journal: journal.to_vec(),
            };
            Driver::open(me, &history).finish(history).process
        };
        let key = (me, view, belief);
        match before {
            Some(before) => before.ask(&RESTARTS, &key, || start_on(&before.history.journal)),
            None => ON_EMPTY_DISKS.get(key, || start_on(&[])),
        }
    }

    pub fn step(&self, input: Input) -> Step {
        static STEPS: LazyLock<Answers<Input, Step>> = LazyLock::new(Memo::default);
        self.ask(&STEPS, &input, || self.run(&input))
    }

    /// Runs `compute` once for each history, and panics if equal summaries get unequal answers.
    fn ask<Question, Answer>(
        &self,
        answers: &Answers<Question, Answer>,
        question: &Question,
        compute: impl Fn() -> Answer,
    ) -> Answer
    where
        Question: Clone + Eq + Hash + fmt::Debug,
        Answer: Clone + Eq + fmt::Debug,
    {
        let known = answers.get((self.summary, question.clone()), || {
            Arc::new((compute(), RwLock::new(vec![self.history.clone()])))
        });
        let (answer, histories) = &*known;
        let is_checked = histories
            .read()
            .iter()
            .any(|it| Arc::ptr_eq(it, &self.history));
        if !is_checked {
            histories.write().push(self.history.clone());
            assert_eq!(
                &compute(),
                answer,
                "the summary {self:?} leaves out something that {question:?} shows after {:?}",
                Vec::from_iter(histories.read().iter().map(|it| &it.inputs))
            );
        }
        answer.clone()
    }

    fn replay(&self) -> Driver {
        let mut driver = Driver::open(self.summary.me, &self.history);
        for earlier in &self.history.inputs {
            driver.give(earlier);
        }
        driver
    }

    fn run(&self, input: &Input) -> Step {
        let mut driver = self.replay();
        driver.receipt = None;
        driver.says_open = false;
        driver.outage_status = None;
        driver.give(input);
        let mut history = History::clone(&self.history);
        history.inputs.push(input.clone());
        driver.finish(history)
    }
}

/// Does for an `Intake` what a worker does.
struct Driver {
    me: OperatorId,
    incarnation: Incarnation,
    intake: Intake,
    view: Log,
    ledger: Arc<Ledger>,
    journal: Vec<Bytes>,
    recovery: Recovery,
    empty_seals: Option<[u64; 2]>,
    has_empty_list: bool,
    /// The log under which its peers have last said that they have sealed.
    heard_seals_under: Option<Log>,
    receipt: Option<Receipt>,
    outage_status: Option<OutageStatus>,
    roll_call: Option<RollCall>,
    says_open: bool,
    has_signed_sighting: bool,
    has_vouched: bool,
    has_handed_sheet_over: bool,
    /// Whose sightings come with the sheet when the cheater hands it over.
    cheaters_signers: [u8; 2],
}

impl Driver {
    fn open(me: OperatorId, history: &History) -> Self {
        let view = history.first_view;
        let incarnation = view.incarnations[me.index()];
        let ledger = view.ledger();
        let start = match history.belief {
            Belief::FirstIncarnation => Start::Fresh,
            Belief::WholeWithGrace => Start::Current,
            Belief::WholeWithoutGrace => Start::Restarted,
            Belief::Lacking => Start::Rebuilding,
        };
        let seat = IntakeContext {
            shard: SHARD,
            me,
            key: fixtures::operator_key(me),
            incarnation,
        };
        let mut driver = Self {
            me,
            incarnation,
            intake: Intake::open(seat, start, &history.first_journal, &ledger).unwrap(),
            view,
            ledger,
            journal: history.first_journal.clone(),
            recovery: Recovery {
                belief: history.belief,
                has_inherited: false,
                heard: [None; OPERATORS],
            },
            empty_seals: None,
            has_empty_list: false,
            heard_seals_under: None,
            receipt: None,
            outage_status: None,
            roll_call: None,
            says_open: false,
            has_signed_sighting: false,
            has_vouched: false,
            has_handed_sheet_over: false,
            cheaters_signers: [CHEATER.0; 2],
        };
        driver.settle();
        driver
    }

    fn give(&mut self, input: &Input) {
        match input {
            Input::Sheet => {
                let arrival = Arrival {
                    sheet: SHEET.clone().inspect(&self.ledger).unwrap(),
                    read_at: Instant::default(),
                };
                self.intake
                    .offer(vec![arrival], &self.ledger, &mut rand::rng());
            }
            Input::Sighting => {
                let group = fixtures::sighting(&self.ledger, SHARD, CHEATER, &[*STAMP]);
                self.receive(CHEATER, IntakeMessage::Sighting(group.to_group()));
            }
            Input::AskedIfOpen => {
                let call = RollCall {
                    incarnation: 0,
                    number: 1,
                };
                self.receive(CHEATER, IntakeMessage::WantOpen(call));
            }
            Input::HearsOpen => {
                let peer = COMMITTEE.peers(self.me).next().unwrap();
                self.receive(peer, IntakeMessage::Open(self.roll_call.unwrap()));
            }
            Input::Close => {
                self.heard_seals_under = Some(self.view);
                for peer in COMMITTEE.peers(self.me) {
                    let incarnation = self.view.incarnations[peer.index()];
                    let seal = Seal {
                        clock: None,
                        shard: SHARD,
                        incarnation,
                        moves: self.view.moves(),
                        book: BookPrefix::of(&[]),
                    };
                    self.receive(
                        peer,
                        IntakeMessage::Sealed(fixtures::sign(&self.ledger, peer, seal)),
                    );
                }
            }
            Input::Sees(view) => {
                self.view = *view;
                self.ledger = view.ledger();
                self.intake.ledger_changed(&self.ledger);
            }
            Input::AskedForReport(peer, incarnation) => self.receive(
                *peer,
                IntakeMessage::WantReport {
                    incarnation: *incarnation,
                    tick: 0,
                },
            ),
            Input::Hears(peer, outage_status) => {
                self.recovery.heard[peer.index()] = Some(*outage_status);
                let report = BookReport {
                    your_incarnation: self.incarnation,
                    // Every report passes for a fresh one, which is the worst case.
                    asked_tick: u64::MAX,
                    my_incarnation: outage_status.incarnation,
                    my_sheets: outage_status.has_sheet.into(),
                    rebuilding: outage_status.is_rebuilding,
                    // It matters only where a quorum is fewer than all peers.
                    recovering: false,
                    // Nobody warns it that its disk is old, which is the worst case.
                    your_sheets: 0,
                    // Nor that its peers have closed.
                    closed: false,
                };
                self.receive(*peer, IntakeMessage::Report(report));
            }
            Input::Inherits(before) => {
                self.recovery.has_inherited = true;
                self.intake.inherit(
                    std::slice::from_ref(&before.history.journal),
                    Start::Current,
                    &self.ledger,
                );
            }
        }
        self.settle();
    }

    /// The cheater reports and seals a book with the sheet, and asks for a sighting of it. Then the
    /// process recovers and closes, if it has not.
    fn hear_cheaters_book(&mut self, can_forge: bool) {
        if can_forge {
            self.cheaters_signers[0] = 0;
        }
        self.give(&Input::Sighting);
        let seal = Seal {
            clock: None,
            shard: SHARD,
            incarnation: 0,
            moves: self.view.moves(),
            book: BookPrefix::of(&[*STAMP]),
        };
        let seal = fixtures::sign(&self.ledger, CHEATER, seal);
        self.receive(CHEATER, IntakeMessage::Sealed(seal));
        let book = BookName {
            author: CHEATER,
            incarnation: 0,
        };
        self.receive(CHEATER, page_with_sheet(book));
        for peer in COMMITTEE.peers(self.me) {
            let report = OutageStatus {
                incarnation: self.view.incarnations[peer.index()],
                has_sheet: peer == CHEATER,
                is_rebuilding: false,
            };
            self.give(&Input::Hears(peer, report));
        }
        self.give(&Input::Close);
        if self.intake.is_closed() {
            self.give(&Input::Sheet);
        }
        self.receive(CHEATER, IntakeMessage::WantSightings(vec![*STAMP]));
        self.give(&Input::AskedForReport(CHEATER, 0));
        self.has_vouched |= self.outage_status.unwrap().has_sheet;
    }

    fn receive(&mut self, from: OperatorId, message: IntakeMessage) {
        self.intake
            .receive(from, message, &self.ledger, &mut rand::rng());
    }

    /// Syncs the journal and carries out the effects, until there are no more.
    fn settle(&mut self) {
        loop {
            self.intake.verify(1, &self.ledger, &mut rand::rng());
            while let Some(commit) = self.intake.commit() {
                self.journal.extend_from_slice(commit.records());
                self.intake.committed(commit, &self.ledger);
            }
            let effects = self.intake.effects();
            if effects.is_empty() {
                return;
            }
            for effect in effects {
                self.carry_out(effect);
            }
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::ToBidder(_, Reply::Receipt(receipt)) => {
                self.receipt = Some(Receipt::of(&receipt.promise))
            }
            Effect::ToPeer(_, IntakeMessage::Sealed(seal)) if seal.statement.book.sheets == 0 => {
                let moves = seal.statement.moves;
                let first = self.empty_seals.map_or(moves, |[first, _]| first);
                self.empty_seals = Some([first, moves]);
            }
            // It then seals at once, and without a pending sheet, which is the worst case.
            Effect::ToPeer(peer, IntakeMessage::LastWord(word)) => {
                let denial = IntakeMessage::Denial {
                    moves: word.moves,
                    stamps: vec![*STAMP],
                };
                self.receive(peer, denial);
            }
            Effect::PartySeal(seal) => {
                self.has_empty_list |= matches!(&*seal, bulkhead_protocol::ledger::Entry::PartySeal(it) if it.statement.sheets.is_empty());
            }
            Effect::ToPeer(_, IntakeMessage::Report(report)) => {
                let has_sheet = report.my_sheets > 0;
                self.outage_status = Some(OutageStatus {
                    incarnation: report.my_incarnation,
                    has_sheet,
                    is_rebuilding: report.rebuilding,
                });
            }
            // It asks only a peer that has reported the sheet.
            Effect::ToPeer(peer, IntakeMessage::WantPage { book, .. }) => {
                self.receive(peer, page_with_sheet(book));
            }
            // That an honest peer can do this is a property that the search checks.
            Effect::ToPeer(peer, IntakeMessage::WantSheets(_)) => {
                let signers = if peer == CHEATER {
                    self.cheaters_signers
                } else {
                    [0, CHEATER.0]
                };
                let sheet = fixtures::sighted_by(&self.ledger, SHEET.clone(), signers);
                self.receive(peer, IntakeMessage::Sheets(vec![sheet]));
            }
            Effect::ToPeer(_, IntakeMessage::Sheets(sheets)) => {
                let [SightedSheet { sightings, .. }] = &sheets[..] else {
                    panic!("there is only one sheet")
                };
                let claims = [(*STAMP, &sightings[..])];
                let roster = self.ledger.roster();
                self.has_handed_sheet_over =
                    sighting::are_all_sighted(claims, SHARD, roster, &mut rand::rng());
            }
            Effect::ToPeer(CHEATER, IntakeMessage::WantOpen(call)) => {
                self.roll_call = Some(call);
                self.receive(CHEATER, IntakeMessage::Open(call));
            }
            Effect::ToPeer(_, IntakeMessage::Open(_)) => self.says_open = true,
            Effect::ToPeer(_, IntakeMessage::Sighting(_)) => {
                self.has_signed_sighting = true;
                self.has_vouched = true;
            }
            Effect::ToPeer(_, IntakeMessage::Ack(ack)) => {
                self.has_vouched |= ack.statement.seal.book.sheets > 0;
            }
            _ => {}
        }
    }

    fn finish(mut self, mut history: History) -> Step {
        history.journal = self.journal.clone();
        let outage_status = self.outage_status.take();
        // A report is the one way to see the book from outside. This `Intake` is thrown away
        // afterwards.
        self.give(&Input::AskedForReport(CHEATER, 0));
        self.receive(CHEATER, IntakeMessage::WantSheets(vec![*STAMP]));
        self.settle();
        let has_sheet_in_book = self.outage_status.unwrap().has_sheet;
        let mut heir = Self::open(
            self.me,
            &History {
                belief: Belief::Lacking,
                first_view: self.view,
                first_journal: history.journal.clone(),
                inputs: Vec::new(),
                journal: Vec::new(),
            },
        );
        heir.receive(CHEATER, IntakeMessage::WantSheets(vec![*STAMP]));
        heir.settle();
        let has_heard_seals = self.heard_seals_under.is_some_and(|then| {
            then.moves() == self.view.moves() && then.incarnations == self.view.incarnations
        });
        let has_taken_sheet = self.roll_call.is_some() || self.has_signed_sighting;
        let summary = Summary {
            me: self.me,
            view: self.view,
            incarnation: self.incarnation,
            recovery: self.intake.is_recovering().then_some(self.recovery),
            holds_sheet: !self.intake.sheets().is_empty(),
            awaits_roll_call: self.roll_call.is_some() && !self.has_signed_sighting,
            is_sheet_pending: self.has_signed_sighting && !has_sheet_in_book,
            has_sheet_in_book,
            has_sheet_on_disk: self.has_handed_sheet_over,
            leaves_sheet_behind: heir.has_handed_sheet_over,
            has_heard_seals_early: has_heard_seals
                && has_taken_sheet
                && !heir.has_handed_sheet_over,
            is_closed: self.intake.is_closed(),
            empty_seals: self.empty_seals,
            has_empty_list: self.has_empty_list,
        };
        Step {
            process: Process {
                summary,
                history: Arc::new(history),
            },
            receipt: self.receipt,
            says_open: self.says_open,
            outage_status,
        }
    }
}

fn page_with_sheet(book: BookName) -> IntakeMessage {
    IntakeMessage::Page {
        book,
        start: 0,
        ids: vec![*STAMP],
        sheets: 1,
    }
}

impl PartialEq for Process {
    fn eq(&self, other: &Self) -> bool {
        self.summary == other.summary
    }
}

impl Eq for Process {}

impl Hash for Process {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.summary.hash(hasher);
    }
}

impl fmt::Debug for Process {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.summary.fmt(f)
    }
}

#[test]
fn a_summary_shows_an_unsighted_sheet_that_has_outlasted_a_restart() {
    let me = OperatorId(0);
    let restart_after = |inputs: &[Input]| {
        let mut log = Log::default();
        let mut process = Process::start(me, log, Belief::FirstIncarnation, None);
        for input in inputs {
            process = process.run(input).process;
        }
        log.incarnations[0] += 1;
        Process::start(me, log, Belief::WholeWithGrace, Some(&process))
    };
    let with_sheet = restart_after(&[Input::Sheet, Input::Close]);
    let without = restart_after(&[Input::Close]);
    assert!(with_sheet.takes_cheaters_sheet(false));
    assert!(!without.takes_cheaters_sheet(false));
}
