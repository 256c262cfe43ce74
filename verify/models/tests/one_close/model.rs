//! The states of the model, its steps and its promises.

use super::rules::{Rules, Size, When};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model, Property};

pub const SAVED_COUNTS: &str = "a saved sheet is in the agreed set";
pub const REFUSED_DOES_NOT: &str = "a refused sheet is not";
pub const SET_IS_FINAL: &str = "the agreed set never changes";
pub const ONE_COUNT: &str = "all shards and seals have one count";
pub const REVOCATION_HOLDS: &str = "nothing made after a reported revocation counts";
pub const NEVER_STUCK: &str = "honest steps alone lead to agreement";

const QUORUM: u32 = 3;
const CHEATER: usize = 3;
/// The slot of operator 0's replaced process.
const OLD: usize = 3;

/// A set of sheets, with a bit for each of two.
type Sheets = u8;

fn each(set: Sheets) -> impl Iterator<Item = Sheets> {
    [0b01, 0b10]
        .into_iter()
        .filter(move |sheet| set & sheet != 0)
}

fn subsets(set: Sheets) -> impl Iterator<Item = Sheets> {
    (0..=set).filter(move |subset| subset & !set == 0)
}

/// What a worker reads from its ledger.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct View {
    moves: u8,
    has_seal: bool,
    is_full: bool,
    verdicts: Option<Sheets>,
    recovery_ends: bool,
    restarted: bool,
    revoked: bool,
    books: [Option<Sheets>; 4],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Worker {
    runs: bool,
    /// Its place in `Cell::views`.
    at: u8,
    book: Sheets,
    closed: bool,
    /// The count and book of its last seal. Having one, it acks any seal with that count.
    seal: Option<(u8, Sheets)>,
    /// While it recovers: the honest peers whose reports it has.
    reports: Option<u8>,
    /// Weakened variants only.
    is_deaf: bool,
    pinned: [Option<Sheets>; 4],
}

/// One shard of one window.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Cell {
    // The ledger.
    moves: u8,
    signers: u8,
    /// A bit for each count of moves that a logged seal states.
    seal_counts: u8,
    union: Sheets,
    books: [Option<Sheets>; 4],
    restarted: bool,
    revoked: bool,
    listers: u8,
    listed: Sheets,
    /// The ledgers from the slowest worker's on.
    views: Vec<View>,
    workers: [Worker; 4],
    // What has been signed or said.
    sighted: Sheets,
    /// By operator, and by whether the receipt carries operator 0's new incarnation.
    receipts: [[Sheets; 2]; 3],
    /// Party seals, by operator.
    lists: [Option<Sheets>; 3],
    told_late: Sheets,
    told_counted: Sheets,
    /// The sheets that no honest operator had seen when the revocation was reported.
    made_after_report: Option<Sheets>,
    first_agreed: Option<Sheets>,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    cells: Vec<Cell>,
    moves: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Sight(usize, Sheets),
    Receipt(usize, Sheets),
    Close(usize),
    Learn(usize),
    LogSeal(usize, Sheets),
    Move,
    Schedule,
    Restart,
    Report(usize),
    Recover,
    Revoke,
    SignList(usize),
    LogList(usize, Sheets),
    ReportRevocation,
}

impl Cell {
    fn is_full(&self) -> bool {
        self.signers.count_ones() == QUORUM
    }

    fn counted(&self) -> Sheets {
        if self.listers.count_ones() == QUORUM {
            self.union & self.listed
        } else {
            self.union
        }
    }

    fn view(&self, worker: usize) -> View {
        self.views[self.workers[worker].at as usize]
    }

    /// The cheater's receipt and two honest ones that stand together (R5).
    fn saved(&self) -> Sheets {
        let [[old, new], [b0, b1], [c0, c1]] = self.receipts;
        old & (b0 | c0) | new & (b0 | b1 | c0 | c1) | (b0 | b1) & (c0 | c1)
    }
}

#[derive(Clone, Copy)]
pub struct OneClose {
    pub rules: Rules,
    pub size: Size,
}

impl OneClose {
    fn holds(&self, when: When, state: &State, index: usize) -> bool {
        let window = index / 2 * 2..index / 2 * 2 + 2;
        match when {
            When::Full => state.cells[index].is_full(),
            When::FullAndAllSealed => {
                state.cells[index].is_full() && state.cells[window].iter().all(|it| it.signers != 0)
            }
            When::Agreed => state.cells[..window.end].iter().all(Cell::is_full),
        }
    }

    /// Shows the ledger to the workers, and forgets what can have no more effect.
    fn settle(&self, state: &mut State) {
        let rules = &self.rules;
        for index in 0..state.cells.len() {
            let is_agreed = self.holds(When::Agreed, state, index);
            let verdicts = self.holds(rules.verdicts, state, index);
            let recovery_ends = self.size.restart && self.holds(rules.recovery_ends, state, index);
            let cell = &mut state.cells[index];
            if is_agreed && cell.first_agreed.is_none() {
                cell.first_agreed = Some(cell.counted());
            }
            if self.size.sheets[index] == 0 {
                continue;
            }
            let view = View {
                moves: cell.moves,
                has_seal: cell.signers != 0,
                is_full: !rules.full_shard_reopens && cell.is_full(),
                verdicts: verdicts.then_some(cell.counted()),
                recovery_ends,
                restarted: cell.restarted,
                revoked: cell.revoked,
                books: cell.books,
            };
            if cell.views.last() != Some(&view) {
                cell.views.push(view);
            }
            let slowest = cell.workers[..3].iter().map(|it| it.at).min().unwrap_or(0);
            cell.views.drain(..slowest as usize);
            for worker in &mut cell.workers[..3] {
                worker.at -= slowest;
                if rules.seal_needs_count && worker.seal.is_some_and(|it| it.0 != cell.moves) {
                    worker.seal = None;
                }
            }
        }
    }

    fn steps(&self, state: &State, index: usize, out: &mut Vec<(usize, Step)>) {
        let Self { rules, size } = self;
        let cell = &state.cells[index];
        let mut add = |step| out.push((index, step));
        let all: Sheets = (1 << size.sheets[index]) - 1;

        // O4.
        if state.moves < size.moves {
            if (!rules.move_needs_open_window || !self.holds(When::Agreed, state, index))
                && (!rules.move_needs_unsealed_shard || cell.signers == 0)
            {
                add(Step::Move);
            }
            if size.schedule && index == 0 {
                add(Step::Schedule);
            }
        }
        // S6.
        let takes_seal = !cell.is_full() && (index < 2 || state.cells[index - 2].signers != 0);
        if all == 0 {
            if takes_seal {
                add(Step::LogSeal(cell.signers.count_ones() as usize, 0));
            }
            return;
        }
        let sealed = cell.workers[..3]
            .iter()
            .filter(|it| it.seal.is_some())
            .count();
        if takes_seal && sealed >= 2 {
            for author in (0..4).filter(|it| cell.signers & 1 << it == 0) {
                if author == CHEATER {
                    subsets(cell.sighted).for_each(|book| add(Step::LogSeal(author, book)));
                } else if let Some((_, book)) = cell.workers[author].seal {
                    add(Step::LogSeal(author, book));
                }
            }
        }
        self.workers_steps(cell, all, &mut add);
        if size.restart && !cell.restarted {
            add(Step::Restart);
        }
        self.revocation_steps(state, index, all, &mut add);
    }

    fn workers_steps(&self, cell: &Cell, all: Sheets, add: &mut impl FnMut(Step)) {
        for (slot, worker) in cell.workers.iter().enumerate().filter(|it| it.1.runs) {
            // The old process stays open for good, on a ledger from before its successor.
            if slot == OLD {
                each(all & !cell.receipts[0][0]).for_each(|sheet| add(Step::Receipt(slot, sheet)));
                continue;
            }
            let view = cell.view(slot);
            if worker.at as usize + 1 < cell.views.len() {
                add(Step::Learn(slot));
            }
            // W2 to W4.
            if let Some(reports) = worker.reports {
                for peer in [1, 2] {
                    if reports & 1 << peer == 0 && cell.view(peer).restarted {
                        add(Step::Report(peer));
                    }
                }
                if reports == 0b110 || view.recovery_ends {
                    add(Step::Recover);
                }
                continue;
            }
            // R3 and R6.
            if !worker.closed && !view.revoked {
                each(all & !cell.sighted).for_each(|sheet| add(Step::Sight(slot, sheet)));
                let given = cell.receipts[slot][view.restarted as usize];
                each(all & !given).for_each(|sheet| add(Step::Receipt(slot, sheet)));
            }
            // S1 and S2.
            let has_sealed = worker.seal.is_some_and(|it| it.0 == view.moves);
            if !worker.is_deaf && (!worker.closed || !has_sealed && view.moves == cell.moves) {
                add(Step::Close(slot));
            }
            if view.revoked && cell.lists[slot].is_none() {
                add(Step::SignList(slot));
            }
        }
    }

    /// R7 and M5.
    fn revocation_steps(
        &self,
        state: &State,
        index: usize,
        all: Sheets,
        add: &mut impl FnMut(Step),
    ) {
        let Self { rules, size } = self;
        let cell = &state.cells[index];
        if size.revocation && !cell.revoked && !self.holds(When::Agreed, state, index) {
            add(Step::Revoke);
        }
        let is_listed = cell.listers.count_ones() == QUORUM;
        if cell.revoked && !is_listed && !self.holds(rules.party_seals_end, state, index) {
            for signer in (0..4).filter(|it| cell.listers & 1 << it == 0) {
                if signer == CHEATER {
                    // A list can name only a sheet that has been made.
                    let made = all & !cell.made_after_report.unwrap_or(0);
                    subsets(made).for_each(|list| add(Step::LogList(signer, list)));
                } else if let Some(list) = cell.lists[signer] {
                    add(Step::LogList(signer, list));
                }
            }
        }
        if cell.revoked
            && cell.made_after_report.is_none()
            && (is_listed || self.holds(rules.revocation_reported, state, index))
        {
            add(Step::ReportRevocation);
        }
    }

    fn apply_move(&self, state: &mut State, index: usize) {
        let rules = &self.rules;
        for (other, cell) in state.cells.iter_mut().enumerate().skip(index / 2 * 2) {
            if !rules.move_covers_all_shards && other % 2 != index % 2 {
                continue;
            }
            cell.moves += 1;
            let is_later = other / 2 > index / 2;
            if rules.move_deletes_seals && (!is_later || rules.move_deletes_later_seals) {
                (cell.signers, cell.seal_counts, cell.union, cell.books) = (0, 0, 0, [None; 4]);
            }
            if !rules.move_keeps_party_seals {
                (cell.listers, cell.listed) = (0, 0);
            }
        }
    }

    /// O5, S1 and R4.
    fn learn(&self, cell: &mut Cell, slot: usize) {
        let before = cell.view(slot);
        cell.workers[slot].at += 1;
        let view = cell.view(slot);
        let worker = &mut cell.workers[slot];
        worker.is_deaf |= before.is_full;
        if view.moves > before.moves && !worker.is_deaf {
            worker.closed = false;
        }
        worker.closed |= view.has_seal && self.rules.logged_seal_closes;
        let mut verdicts = view.verdicts;
        if !self.rules.move_unpins_books {
            let mut union = 0;
            for (pinned, book) in worker.pinned.iter_mut().zip(view.books) {
                union |= book.map_or(0, |book| *pinned.get_or_insert(book));
            }
            verdicts = verdicts.map(|_| union);
        }
        if let Some(counted) = verdicts {
            cell.told_counted |= counted;
            cell.told_late |= !counted & 0b11;
        }
    }

    /// Whether honest steps alone, with the cheater silent but for its report, could go on.
    fn can_go_on(&self, state: &State) -> bool {
        let mut steps = Vec::new();
        self.actions(state, &mut steps);
        steps.iter().any(|&(index, step)| match step {
            Step::Close(_) | Step::Learn(_) | Step::Report(_) | Step::Recover => true,
            Step::LogSeal(author, _) => {
                let all_ack = state.cells[index].workers[..3]
                    .iter()
                    .all(|it| it.seal.is_some());
                self.size.sheets[index] == 0 || author != CHEATER && all_ack
            }
            _ => false,
        })
    }
}

impl Model for OneClose {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let mut state = State {
            cells: vec![Cell::default(); 2 * self.size.windows],
            moves: 0,
        };
        for cell in &mut state.cells {
            cell.workers[..3].iter_mut().for_each(|it| it.runs = true);
        }
        self.settle(&mut state);
        vec![state]
    }

    fn actions(&self, state: &State, out: &mut Vec<(usize, Step)>) {
        (0..state.cells.len()).for_each(|index| self.steps(state, index, out));
    }

    fn next_state(&self, last: &State, (index, step): (usize, Step)) -> Option<State> {
        let rules = &self.rules;
        let mut state = last.clone();
        let cell = &mut state.cells[index];
        match step {
            // One honest sighting and the cheater's are enough.
            Step::Sight(_, sheet) => cell.sighted |= sheet,
            Step::Receipt(OLD, sheet) => {
                cell.sighted |= sheet;
                cell.receipts[0][0] |= sheet;
            }
            Step::Receipt(slot, sheet) => {
                cell.sighted |= sheet;
                cell.workers[slot].book |= sheet;
                cell.receipts[slot][cell.view(slot).restarted as usize] |= sheet;
            }
            Step::Close(slot) => {
                let moves = cell.view(slot).moves;
                let worker = &mut cell.workers[slot];
                (worker.closed, worker.seal) = (true, Some((moves, worker.book)));
            }
            Step::Learn(slot) => self.learn(cell, slot),
            Step::LogSeal(author, book) => {
                let own = cell.workers[..3].get(author).and_then(|it| it.seal);
                cell.seal_counts |= 1 << own.map_or(cell.moves, |it| it.0);
                cell.signers |= 1 << author;
                cell.union |= book;
                if !rules.move_unpins_books {
                    cell.books[author] = Some(book);
                }
            }
            Step::Move => {
                state.moves += 1;
                self.apply_move(&mut state, index);
            }
            // It deletes no seal. Seals fill the windows of one shard in order.
            Step::Schedule => {
                state.moves += 1;
                for (other, cell) in state.cells.iter_mut().enumerate() {
                    let sibling = last.cells[other ^ 1].signers;
                    if cell.signers == 0 && (sibling == 0 || !rules.schedule_is_by_window) {
                        cell.moves += 1;
                    }
                }
            }
            Step::Restart => {
                // The old process is taken to stay open, unless the log has its word that it will not.
                cell.workers[OLD].runs = (cell.signers | cell.listers) & 1 == 0;
                cell.restarted = true;
                cell.lists[0] = None;
                self.settle(&mut state);
                let cell = &mut state.cells[index];
                cell.workers[0] = Worker {
                    runs: true,
                    at: cell.views.len() as u8 - 1,
                    closed: cell.signers != 0 && rules.logged_seal_closes,
                    reports: Some(0),
                    ..Worker::default()
                };
            }
            Step::Report(peer) => {
                cell.workers[0].book |= cell.workers[peer].book;
                cell.workers[0].reports = cell.workers[0].reports.map(|it| it | 1 << peer);
            }
            Step::Recover => cell.workers[0].reports = None,
            Step::Revoke => cell.revoked = true,
            Step::SignList(slot) => cell.lists[slot] = Some(cell.workers[slot].book),
            Step::LogList(signer, list) => {
                cell.listers |= 1 << signer;
                cell.listed |= list;
            }
            Step::ReportRevocation => {
                cell.made_after_report = Some(0b11 & !cell.sighted & !cell.listed);
            }
        }
        self.settle(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn agreed(model: &OneClose, state: &State, check: fn(&Cell) -> bool) -> bool {
            (0..state.cells.len())
                .all(|index| !model.holds(When::Agreed, state, index) || check(&state.cells[index]))
        }
        vec![
            Property::always(SAVED_COUNTS, |model, state| {
                agreed(model, state, |it| {
                    (it.saved() | it.told_counted) & !it.counted() == 0
                })
            }),
            Property::always(REFUSED_DOES_NOT, |model, state| {
                agreed(model, state, |it| it.told_late & it.counted() == 0)
            }),
            Property::always(SET_IS_FINAL, |model: &OneClose, state: &State| {
                state.cells.iter().enumerate().all(|(index, it)| {
                    let now = model
                        .holds(When::Agreed, state, index)
                        .then(|| it.counted());
                    it.first_agreed.is_none() || it.first_agreed == now
                })
            }),
            Property::always(ONE_COUNT, |_, state: &State| {
                let is_one = |it: &Cell| it.seal_counts & !(1 << it.moves) == 0;
                state
                    .cells
                    .chunks(2)
                    .all(|it| it[0].moves == it[1].moves && it.iter().all(is_one))
            }),
            Property::always(REVOCATION_HOLDS, |model, state| {
                agreed(model, state, |it| {
                    it.made_after_report.unwrap_or(0) & it.counted() == 0
                })
            }),
            Property::always(NEVER_STUCK, |model: &OneClose, state: &State| {
                model.holds(When::Agreed, state, state.cells.len() - 1) || model.can_go_on(state)
            }),
        ]
    }
}

/// Sorts each cell's honest operators from `FIRST` on, since the sound rules treat them alike.
fn sorted<const FIRST: usize>(state: &State) -> State {
    let mut sorted = state.clone();
    for (cell, old) in sorted.cells.iter_mut().zip(&state.cells) {
        let reports = old.workers[0].reports;
        let mut order = [0, 1, 2];
        order[FIRST..].sort_by_key(|&slot| {
            let Worker {
                at,
                book,
                closed,
                seal,
                ..
            } = old.workers[slot];
            let bits = [old.signers, old.listers, reports.unwrap_or(0)].map(|it| it >> slot & 1);
            (
                at,
                book,
                closed,
                seal,
                old.receipts[slot],
                old.lists[slot],
                bits,
            )
        });
        let permute = |bits: u8| {
            (0..3).fold(bits & 8, |all, slot| {
                all | (bits >> order[slot] & 1) << slot
            })
        };
        for (slot, from) in order.into_iter().enumerate() {
            cell.workers[slot] = old.workers[from];
            cell.receipts[slot] = old.receipts[from];
            cell.lists[slot] = old.lists[from];
        }
        cell.workers[0].reports = reports.map(permute);
        (cell.signers, cell.listers) = (permute(old.signers), permute(old.listers));
    }
    sorted
}

/// A search that visits only one of the states that differ in the order of the operators.
pub fn search(model: OneClose) -> CheckerBuilder<OneClose> {
    // Only operator 0 restarts.
    let symmetry = if model.size.restart {
        sorted::<1>
    } else {
        sorted::<0>
    };
    model.checker().symmetry_fn(symmetry)
}

/// Searches every state, and gives their number. It panics if a promise is broken in any.
pub fn assert_sound(model: OneClose, threads: usize) -> usize {
    let search = search(model).threads(threads);
    let checker = search.finish_when(HasDiscoveries::Any).spawn_dfs().join();
    let broken: Vec<_> = checker.discoveries().into_keys().collect();
    assert!(broken.is_empty(), "{broken:?}");
    checker.unique_state_count()
}
