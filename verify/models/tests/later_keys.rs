//! A party replaces its key twice while one window is open, and each new key signs there: rules AC4 and AC9.
//!
//! A thief has every key that is replaced. Each honest worker may be at any point of the log. The cheater
//! sights, books, lists and gives receipts for whatever suits it. A key has one sheet here, and its version
//! is the height with which it begins. Restarts and the close are left to the model of receipts.

use stateright::{Checker, HasDiscoveries, Model, Property};

const HONEST: usize = 3;
const KEYS: usize = 3;
/// A quorum, less the cheater.
const ENOUGH: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    SealsEachKey,
    StrikesByKey,
    BoundsVersions,
    PadsByKey,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Worker {
    /// How many replacements its ledger has, which is also the present key there.
    height: usize,
    booked: [bool; KEYS],
    has_sealed: [bool; KEYS],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Sheet {
    version: usize,
    pads: usize,
    is_after_report: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    height: usize,
    workers: [Worker; HONEST],
    sheets: [Option<Sheet>; KEYS],
    cheater_has_sealed: [bool; KEYS],
    /// Whether a party seal of that key has its sheet.
    listed: [bool; KEYS],
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    Replace,
    Learn(usize),
    Sign { key: usize, version: usize },
    Book { worker: usize, key: usize },
    Seal { worker: usize, key: usize },
    CheaterSeals { key: usize, lists: bool },
}

struct LaterKeys {
    without: Option<Safeguard>,
}

impl State {
    fn is_sealed(&self, key: usize) -> bool {
        let honest = self.workers.iter().filter(|it| it.has_sealed[key]).count();
        honest + usize::from(self.cheater_has_sealed[key]) > ENOUGH
    }

    fn books(&self, key: usize) -> usize {
        self.workers.iter().filter(|it| it.booked[key]).count()
    }
}

impl LaterKeys {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn wants_seals(&self, state: &State, key: usize) -> bool {
        key < state.height
            && !state.is_sealed(key)
            && (key == 0 || self.has(Safeguard::SealsEachKey))
    }

    /// One honest sighting lets the cheater bring a sheet into the agreed set.
    fn can_count(&self, state: &State, key: usize) -> bool {
        let judge = if self.has(Safeguard::StrikesByKey) {
            key
        } else {
            0
        };
        state.books(key) > 0 && (!state.is_sealed(judge) || state.listed[key])
    }
}

impl Model for LaterKeys {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.height + 1 < KEYS {
            steps.push(Step::Replace);
        }
        steps.extend((0..HONEST).map(Step::Learn));
        for key in 0..=state.height {
            match state.sheets[key] {
                // The owner reserves at its key's first height or above, and the thief signs any version.
                None if key + 1 == KEYS => steps.push(Step::Sign { key, version: key }),
                None => steps.extend((0..=KEYS).map(|version| Step::Sign { key, version })),
                Some(_) => steps.extend((0..HONEST).map(|worker| Step::Book { worker, key })),
            }
            if self.wants_seals(state, key) {
                steps.extend((0..HONEST).map(|worker| Step::Seal { worker, key }));
                steps.extend([false, true].map(|lists| Step::CheaterSeals { key, lists }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Replace => next.height += 1,
            Step::Learn(worker) => {
                next.workers[worker].height = state.height.min(state.workers[worker].height + 1);
            }
            Step::Sign { key, version } => {
                next.sheets[key] = Some(Sheet {
                    version,
                    pads: if self.has(Safeguard::PadsByKey) {
                        key
                    } else {
                        0
                    },
                    is_after_report: key < state.height && !self.wants_seals(state, key),
                });
            }
            Step::Book { worker, key } => {
                let worker = &mut next.workers[worker];
                let is_ahead = state.sheets[key]?.version > worker.height;
                if worker.height != key || (is_ahead && self.has(Safeguard::BoundsVersions)) {
                    return None;
                }
                worker.booked[key] = true;
            }
            Step::Seal { worker, key } => {
                let worker = &mut next.workers[worker];
                if worker.height <= key {
                    return None;
                }
                worker.has_sealed[key] = true;
                next.listed[key] |= worker.booked[key];
            }
            Step::CheaterSeals { key, lists } => {
                next.cheater_has_sealed[key] = true;
                next.listed[key] |= lists && state.sheets[key].is_some();
            }
        }
        next.workers.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a saved sheet counts", |model: &Self, state: &State| {
                (0..KEYS).all(|key| state.books(key) < ENOUGH || model.can_count(state, key))
            }),
            Property::always("a removal shuts out", |model: &Self, state: &State| {
                let is_late = |key: &usize| state.sheets[*key].is_some_and(|it| it.is_after_report);
                (0..KEYS)
                    .filter(is_late)
                    .all(|key| !model.can_count(state, key))
            }),
            Property::always(
                "the owner has the last word",
                |model: &Self, state: &State| {
                    let counted = (0..KEYS - 1).filter(|key| model.can_count(state, *key));
                    let mut stolen = counted.filter_map(|key| state.sheets[key]);
                    state.sheets[KEYS - 1]
                        .is_none_or(|own| stolen.all(|it| it.version < own.version))
                },
            ),
            Property::always("no earlier key has the pads", |_, state: &State| {
                (0..KEYS).all(|key| state.sheets[key].is_none_or(|it| it.pads == key))
            }),
            Property::sometimes("each key saves a sheet", |_, state: &State| {
                (0..KEYS).all(|key| state.books(key) == HONEST) && state.is_sealed(1)
            }),
        ]
    }
}

#[test]
fn each_new_key_can_act_in_an_open_window() {
    let model = LaterKeys { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::SealsEachKey, "a removal shuts out"),
        (Safeguard::StrikesByKey, "a saved sheet counts"),
        (Safeguard::BoundsVersions, "the owner has the last word"),
        (Safeguard::PadsByKey, "no earlier key has the pads"),
    ] {
        let without = Some(safeguard);
        let search = LaterKeys { without }
            .checker()
            .finish_when(HasDiscoveries::AnyOf([broken].into()))
            .spawn_bfs()
            .join();
        search.assert_any_discovery(broken);
    }
}
