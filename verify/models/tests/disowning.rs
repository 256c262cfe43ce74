//! A party replaces its key while a window is open, under a strict quota of one bid: rules RP4, Q4 and R8.
//!
//! The first key is a thief's or the owner's own. The owner's processes lose their disks at will, so each knows only
//! the saved sheets. A hidden sheet counts if the cheaters like, unless party seals have struck it. One honest
//! operator's tally stands for all. The model of later keys covers how the seals come about.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// Two quotas.
const BUDGET: usize = 2;
const SHEETS_MAX: usize = 5;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    Strikes,
    DrawsApart,
    SharesBudgetUntilDisowned,
    EachSheetDisowns,
    RemembersDisowning,
    ChargesLaterKeysAlways,
    WaitsForSeals,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Fate {
    Hidden,
    Saved,
    /// By the party seals.
    Struck,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Sheet {
    is_of_later_key: bool,
    /// That of its one bid, if it has one.
    version: Option<usize>,
    disowns: bool,
    fate: Fate,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    has_thief: bool,
    is_replaced: bool,
    is_sealed: bool,
    /// By the first key, and by the later one.
    drawn: [usize; 2],
    sheets: Vec<Sheet>,
    /// Whether the later key has signed what no client would.
    owner_has_cheated: bool,
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    Replace,
    /// Of the first key's hidden sheets, the seals list these.
    Seal(u8),
    Bid,
    /// The thief draws everything, and signs version 0 again and again.
    Steal,
    Disown,
    SignAgain(usize),
    Cheat {
        disowns: bool,
    },
    Save(usize),
}

struct Disowning {
    without: Option<Safeguard>,
}

impl State {
    fn saved(&self) -> impl Iterator<Item = &Sheet> {
        self.sheets.iter().filter(|it| it.fate == Fate::Saved)
    }

    fn is_disowned(&self) -> bool {
        self.saved().any(|it| it.disowns)
    }

    fn add(&mut self, is_of_later_key: bool, version: Option<usize>, disowns: bool) {
        self.sheets.push(Sheet {
            is_of_later_key,
            version,
            disowns,
            fate: Fate::Hidden,
        });
    }
}

impl Disowning {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// The bids that count, for each choice that the cheaters have.
    fn outcomes<'a>(&'a self, state: &'a State) -> impl Iterator<Item = Vec<Sheet>> + 'a {
        (0..1 << state.sheets.len()).map(move |chosen: u8| {
            let is_agreed = |(index, it): &(usize, &Sheet)| {
                it.fate == Fate::Saved || (it.fate == Fate::Hidden && chosen >> index & 1 == 1)
            };
            let agreed = state.sheets.iter().enumerate().filter(is_agreed);
            let mut sheets = Vec::from_iter(agreed.map(|(_, it)| *it));
            if self.has(Safeguard::Strikes) && sheets.iter().any(|it| it.disowns) {
                sheets.retain(|it| it.is_of_later_key);
            }
            sheets.retain(|it| it.version.is_some());
            sheets
        })
    }

    /// An honest process draws a row, and signs it.
    fn bid(&self, state: &State, version: usize) -> Option<State> {
        let is_later = state.is_replaced;
        let disowns = state.is_disowned();
        let is_spent = |it: &Sheet| it.version.is_some() && (it.is_of_later_key || !disowns);
        let forgets_first = (disowns && self.has(Safeguard::DrawsApart))
            || (is_later && !self.has(Safeguard::SharesBudgetUntilDisowned));
        let drawn = state.drawn[1] + if forgets_first { 0 } else { state.drawn[0] };
        if state.saved().any(is_spent) || drawn >= BUDGET {
            return None;
        }
        let mut next = state.clone();
        next.drawn[usize::from(is_later)] += 1;
        let disowns = disowns && self.has(Safeguard::EachSheetDisowns);
        next.add(is_later, Some(version), disowns);
        Some(next)
    }

    /// An operator may have missed the sheet that has disowned.
    fn has_room(&self, state: &State, sheet: &Sheet, has_missed_it: bool) -> bool {
        let remembers = self.has(Safeguard::RemembersDisowning) && !has_missed_it;
        let is_anew = sheet.disowns || (sheet.is_of_later_key && state.is_disowned() && remembers);
        let mut bids = state.saved().filter(|it| it.version.is_some());
        let takes_its_room = |other: &Sheet| {
            let share_first_quota = !is_anew && !other.disowns;
            let share_second_quota = match self.has(Safeguard::ChargesLaterKeysAlways) {
                true => sheet.is_of_later_key && other.is_of_later_key,
                false => sheet.disowns && other.disowns,
            };
            share_first_quota || share_second_quota
        };
        sheet.version.is_none() || !bids.any(takes_its_room)
    }

    /// Whether the owner's next bid would be signed and taken.
    fn can_bid(&self, state: &State) -> bool {
        let next = self.bid(state, SHEETS_MAX);
        next.is_some_and(|it| self.has_room(&it, &it.sheets[state.sheets.len()], true))
    }
}

impl Model for Disowning {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let start = |has_thief| State {
            has_thief,
            ..State::default()
        };
        vec![start(false), start(true)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..state.sheets.len()).map(Step::Save));
        if !state.is_replaced {
            steps.push(Step::Replace);
        } else if !state.is_sealed {
            steps.extend((0..1 << state.sheets.len()).map(Step::Seal));
        }
        if state.sheets.len() == SHEETS_MAX {
            return;
        }
        steps.push(Step::Bid);
        if state.has_thief && !state.is_sealed {
            steps.push(Step::Steal);
        }
        if state.is_replaced {
            steps.push(Step::Disown);
            steps.extend([false, true].map(|disowns| Step::Cheat { disowns }));
            steps.extend((0..state.sheets.len()).map(Step::SignAgain));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let fresh_version = state.sheets.len() + 1;
        match step {
            Step::Replace => next.is_replaced = true,
            Step::Seal(listed) => {
                next.is_sealed = true;
                for (index, sheet) in next.sheets.iter_mut().enumerate() {
                    let is_hidden = sheet.fate == Fate::Hidden && !sheet.is_of_later_key;
                    if is_hidden && listed >> index & 1 == 0 {
                        sheet.fate = Fate::Struck;
                    }
                }
            }
            Step::Bid => next = self.bid(state, fresh_version)?,
            Step::Steal => {
                next.drawn[0] = BUDGET;
                next.add(false, Some(0), false);
            }
            Step::Disown => next.add(true, None, true),
            Step::SignAgain(index) => {
                let sheet = state.sheets[index];
                let version = sheet.version.filter(|it| *it > 0)?;
                let is_due = sheet.fate == Fate::Struck || !self.has(Safeguard::WaitsForSeals);
                // Every copy of the folder makes the very same sheet.
                let is_copy = |it: &Sheet| it.is_of_later_key && it.version == sheet.version;
                if !is_due || state.sheets.iter().any(is_copy) {
                    return None;
                }
                next = self.bid(state, version)?;
            }
            Step::Cheat { disowns } => {
                next.owner_has_cheated = true;
                next.add(true, Some(fresh_version), disowns);
            }
            Step::Save(index) => {
                let sheet = state.sheets[index];
                if sheet.fate != Fate::Hidden || !self.has_room(state, &sheet, false) {
                    return None;
                }
                next.sheets[index].fate = Fate::Saved;
            }
        }
        next.sheets.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "an honest party is not named",
                |model: &Self, state: &State| {
                    let is_excused =
                        state.owner_has_cheated || (state.has_thief && !state.is_disowned());
                    let equivocates = |bids: &[Sheet]| {
                        let count = |one: &Sheet| {
                            bids.iter().filter(|it| it.version == one.version).count()
                        };
                        bids.iter().any(|it| count(it) > 1)
                    };
                    let mut outcomes = model.outcomes(state);
                    is_excused || outcomes.all(|it| it.len() <= BUDGET && !equivocates(&it))
                },
            ),
            Property::always("a hard limit holds", |model: &Self, state: &State| {
                let is_saved = |it: &&Sheet| it.fate == Fate::Saved;
                let mut outcomes = model.outcomes(state);
                outcomes.all(|it| it.iter().filter(is_saved).count() <= 1)
            }),
            Property::always("the owner can bid", |model: &Self, state: &State| {
                let has_bid = |it: &Sheet| it.is_of_later_key && it.version.is_some();
                !state.is_disowned() || state.sheets.iter().any(has_bid) || model.can_bid(state)
            }),
            Property::always(
                "a bid that waited is taken",
                |model: &Self, state: &State| {
                    let has_bid = |it: &&Sheet| it.is_of_later_key && it.version.is_some();
                    let mut bids = state.sheets.iter().filter(has_bid);
                    !state.is_disowned()
                        || state.saved().any(|it| has_bid(&it))
                        || bids.all(|it| model.has_room(state, it, false))
                },
            ),
            Property::sometimes("a struck bid is saved again", |_, state: &State| {
                let mut struck = state.sheets.iter().filter(|it| it.fate == Fate::Struck);
                struck.any(|old| {
                    state
                        .saved()
                        .any(|it| it.is_of_later_key && it.version == old.version)
                })
            }),
        ]
    }
}

#[test]
fn an_owner_strikes_all_that_a_thief_has_signed_and_keeps_its_quota() {
    let model = Disowning { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::Strikes, "an honest party is not named"),
        (Safeguard::DrawsApart, "the owner can bid"),
        (
            Safeguard::SharesBudgetUntilDisowned,
            "an honest party is not named",
        ),
        (Safeguard::EachSheetDisowns, "the owner can bid"),
        (Safeguard::RemembersDisowning, "a bid that waited is taken"),
        (Safeguard::ChargesLaterKeysAlways, "a hard limit holds"),
        (Safeguard::WaitsForSeals, "an honest party is not named"),
    ] {
        let without = Some(safeguard);
        let search = Disowning { without }
            .checker()
            .finish_when(HasDiscoveries::AnyOf([broken].into()))
            .spawn_bfs()
            .join();
        search.assert_any_discovery(broken);
    }
}
