//! Rules RV1 to RV5: a deployment gets a new version of its rule while rounds are open.
//!
//! There are four operators. Each honest one may be at any earlier point of the log, and the cheater may show a
//! bidder any calendar. The two versions have different stages, and lay their state out differently. A window may
//! be computed at any time after it is agreed, and again after a restart. Quotas, shards and a third version are left out.

use stateright::{Checker, Model, Property};

const ROUNDS: u8 = 5;
const OPEN_ROUNDS: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    SparesOpenRounds,
    BelievesTwo,
    AwaitsTheOpening,
    AsksItsOwner,
    EndsPostings,
    ComputesUnderTheRounds,
    ReadsStateAsItWasLeft,
}

struct Switch {
    /// Of the old version, and of the new.
    stages: [u8; 2],
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Ledger {
    /// The first window that is not agreed.
    round: u8,
    stage: u8,
    /// The new version's first round.
    switch: Option<u8>,
}

impl Ledger {
    fn version_of(self, round: u8) -> usize {
        self.switch.is_some_and(|first| first <= round).into()
    }

    fn has_opened(self, round: u8) -> bool {
        round < self.round + OPEN_ROUNDS
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    /// The ledger after each entry. An honest operator has any of them.
    log: Vec<Ledger>,
    has_accepted: bool,
    /// The bidder's one sheet, with a bid and a posting: its round, and the version that it is signed for.
    sheet: Option<(u8, usize)>,
    is_saved: bool,
    has_signed_unasked: bool,
    /// For each round whose first window was computed, the version that has covered its outputs with its pads.
    computed: [Option<usize>; ROUNDS as usize],
    has_reused_pads: bool,
    has_misread_state: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Agree,
    Succeed,
    Accept,
    /// By the word of an honest operator at this point of the log, and the cheater's.
    Sign {
        round: u8,
        honest: usize,
        claimed: usize,
    },
    Save,
    Compute(u8),
}

impl State {
    fn ledger(&self) -> Ledger {
        self.log[self.log.len() - 1]
    }
}

impl Switch {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// The version under which the posting in the saved sheet runs, once the next round is listed.
    fn posting_runs_under(&self, state: &State) -> Option<usize> {
        let ledger = state.ledger();
        let (round, _) = state.sheet.filter(|_| state.is_saved)?;
        let is_ended = self.has(Safeguard::EndsPostings) && ledger.switch == Some(round + 1);
        (ledger.round > round && !is_ended).then(|| ledger.version_of(round + 1))
    }
}

impl Model for Switch {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            log: vec![Ledger::default()],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Agree, Step::Succeed, Step::Accept, Step::Save]);
        for round in 0..ROUNDS {
            steps.push(Step::Compute(round));
            for honest in 0..state.log.len() {
                steps.extend([0, 1].map(|claimed| Step::Sign {
                    round,
                    honest,
                    claimed,
                }));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let mut ledger = state.ledger();
        match step {
            Step::Agree if ledger.round < ROUNDS => {
                ledger.stage += 1;
                if ledger.stage >= self.stages[ledger.version_of(ledger.round)] {
                    ledger.round += 1;
                    ledger.stage = 0;
                }
                state.log.push(ledger);
            }
            Step::Succeed if ledger.switch.is_none() => {
                let spared = if self.has(Safeguard::SparesOpenRounds) {
                    OPEN_ROUNDS
                } else {
                    1
                };
                ledger.switch = Some(ledger.round + spared);
                state.log.push(ledger);
            }
            Step::Accept => state.has_accepted = true,
            Step::Sign {
                round,
                honest,
                claimed,
            } if state.sheet.is_none() => {
                let shown = state.log[honest];
                let is_final = shown.has_opened(round) || !self.has(Safeguard::AwaitsTheOpening);
                let is_vouched_for = is_final && shown.version_of(round) == claimed;
                if !is_vouched_for && self.has(Safeguard::BelievesTwo) {
                    return None;
                }
                let is_unasked = claimed == 1 && !state.has_accepted;
                if is_unasked && self.has(Safeguard::AsksItsOwner) {
                    return None;
                }
                state.has_signed_unasked = is_unasked;
                state.sheet = Some((round, claimed));
            }
            Step::Save => {
                let (round, version) = state.sheet?;
                let is_open = ledger.round <= round && ledger.has_opened(round);
                state.is_saved |= is_open && version == ledger.version_of(round);
            }
            Step::Compute(round) if (round, 0) < (ledger.round, ledger.stage) => {
                let mut version = ledger.version_of(round);
                if !self.has(Safeguard::ComputesUnderTheRounds) {
                    version = ledger.version_of(u8::MAX);
                }
                if let Some(previous) = round.checked_sub(1) {
                    let written_by = state.computed[usize::from(previous)]?;
                    let mut read_as = version;
                    if self.has(Safeguard::ReadsStateAsItWasLeft) {
                        read_as = ledger.version_of(previous);
                    }
                    state.has_misread_state |= read_as != written_by;
                }
                let earlier = state.computed[usize::from(round)].replace(version);
                state.has_reused_pads |= earlier.is_some_and(|it| it != version);
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "a saved bid runs under the rule that it was signed for",
                |_, state: &State| {
                    let mut saved = state.sheet.iter().filter(|_| state.is_saved);
                    saved.all(|(round, version)| state.ledger().version_of(*round) == *version)
                },
            ),
            Property::always("no sheet is signed in vain", |_, state: &State| {
                let ledger = state.ledger();
                let mut opened = state
                    .sheet
                    .iter()
                    .filter(|(round, _)| ledger.has_opened(*round));
                opened.all(|(round, version)| ledger.version_of(*round) == *version)
            }),
            Property::always("nothing is signed unasked", |_, state: &State| {
                !state.has_signed_unasked
            }),
            Property::always(
                "no posting crosses versions",
                |model: &Self, state: &State| {
                    let signed_for = state.sheet.map(|(_, version)| version);
                    model
                        .posting_runs_under(state)
                        .is_none_or(|it| Some(it) == signed_for)
                },
            ),
            Property::always("a pad covers one value", |_, state: &State| {
                !state.has_reused_pads
            }),
            Property::always("state is read as it was left", |_, state: &State| {
                !state.has_misread_state
            }),
            Property::sometimes(
                "a posting runs under the new version",
                |model: &Self, state: &State| {
                    model.posting_runs_under(state) == Some(1)
                        && state.computed[ROUNDS as usize - 1] == Some(1)
                },
            ),
        ]
    }
}

#[test]
fn a_switch_changes_nothing_that_was_signed_or_computed() {
    for stages in [[1, 1], [1, 2], [2, 1]] {
        let model = Switch {
            stages,
            without: None,
        };
        model.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (
            Safeguard::SparesOpenRounds,
            "a saved bid runs under the rule that it was signed for",
        ),
        (Safeguard::BelievesTwo, "no sheet is signed in vain"),
        (Safeguard::AwaitsTheOpening, "no sheet is signed in vain"),
        (Safeguard::AsksItsOwner, "nothing is signed unasked"),
        (Safeguard::EndsPostings, "no posting crosses versions"),
        (Safeguard::ComputesUnderTheRounds, "a pad covers one value"),
        (
            Safeguard::ReadsStateAsItWasLeft,
            "state is read as it was left",
        ),
    ] {
        let model = Switch {
            stages: [1, 2],
            without: Some(safeguard),
        };
        model
            .checker()
            .spawn_bfs()
            .join()
            .assert_any_discovery(broken);
    }
}
