//! Two folders of one party place standing bids under one cap, and withdraw: rules RP1 to RP3.
//!
//! Quorums are left to the model of receipts. Here a sheet is saved, and then counts and is shown by every later
//! reading, or it is hidden. Cheaters show a hidden sheet to whom they like, and choose at the close whether it counts.
//! A folder may go on signing under a range that the other has passed. Each sheet has one row, so a plan of two bids
//! spans two sheets.

use stateright::{Checker, HasDiscoveries, Model, Property};

const AUCTIONS: u8 = 3;
const CAP: usize = 2;
const SHEETS_MAX: usize = 4;
const RANGES_MAX: u8 = 3;

/// Sheets, by the order in which they were signed.
type Set = u8;
/// A range, and a count within it.
type Version = (u8, usize);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    PlansStrike,
    NamesOnePlan,
    NamesOnlyWhatItHasSeen,
    NamesWhatItKeeps,
    WithdrawalsStay,
    FloorsGoByVersion,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Row {
    Bid(u8),
    Withdrawal(u8),
    Floor,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Sheet {
    row: Row,
    version: Version,
    keeps: Set,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Folder {
    /// 0 before it has reserved.
    range: u8,
    known: Set,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    folders: [Folder; 2],
    sheets: Vec<Sheet>,
    saved: Set,
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    /// It reserves, and then reads the saved sheets and these hidden ones.
    TakeOver(usize, Set),
    Sign(usize, Row),
    Save(usize),
}

struct Plans {
    without: Option<Safeguard>,
}

fn subsets(set: Set) -> impl Iterator<Item = Set> {
    (0..=set).filter(move |it| it & !set == 0)
}

impl State {
    fn among(&self, set: Set) -> impl Iterator<Item = (usize, &Sheet)> {
        let sheets = self.sheets.iter().enumerate();
        sheets.filter(move |(index, _)| set >> index & 1 == 1)
    }

    fn hidden(&self) -> Set {
        ((1 << self.sheets.len()) - 1) & !self.saved
    }

    fn agreed_sets(&self) -> impl Iterator<Item = Set> {
        subsets(self.hidden()).map(|it| it | self.saved)
    }

    /// The highest plan among these sheets, with those that it names.
    fn plan_of(&self, set: Set) -> Set {
        let plans = self.among(set).filter(|(_, it)| it.row != Row::Floor);
        let highest = plans.max_by_key(|(_, it)| it.version);
        highest.map_or(0, |(index, it)| it.keeps | 1 << index)
    }

    /// The auctions in which the highest row of these sheets is a bid.
    fn bids_in(&self, set: Set) -> Vec<(u8, Version)> {
        let highest_in = |auction| {
            let is_there = |row| row == Row::Bid(auction) || row == Row::Withdrawal(auction);
            let rows = self.among(set).filter(|(_, it)| is_there(it.row));
            let (_, highest) = rows.max_by_key(|(_, it)| it.version)?;
            (highest.row == Row::Bid(auction)).then_some((auction, highest.version))
        };
        (0..AUCTIONS).filter_map(highest_in).collect()
    }
}

impl Plans {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn standing(&self, state: &State, agreed: Set) -> Vec<(u8, Version)> {
        let floors = state.among(agreed).filter(|(_, it)| it.row == Row::Floor);
        let floor = floors.map(|(_, it)| it.version).max();
        let plan = state.plan_of(agreed);
        let mut counted = 0;
        for (index, sheet) in state.among(agreed) {
            let is_below_floor = match self.has(Safeguard::FloorsGoByVersion) {
                true => Some(sheet.version) < floor,
                false => floor.is_some(),
            };
            let is_unnamed = plan >> index & 1 == 0 && self.has(Safeguard::PlansStrike);
            let stays = !matches!(sheet.row, Row::Bid(_)) && self.has(Safeguard::WithdrawalsStay);
            counted |= Set::from(stays || !(is_below_floor || is_unnamed)) << index;
        }
        state.bids_in(counted)
    }

    fn sign(&self, state: &State, folder: Folder, row: Row) -> Option<Sheet> {
        let keeps = match self.without {
            Some(Safeguard::NamesOnePlan) => folder.known,
            Some(Safeguard::NamesWhatItKeeps) => 0,
            Some(Safeguard::NamesOnlyWhatItHasSeen) => state.plan_of(folder.known),
            _ => state.plan_of(folder.known) & folder.known,
        };
        // Only a saved withdrawal makes room.
        let is_sure = |(index, it): &(usize, &Sheet)| {
            matches!(it.row, Row::Bid(_)) || state.saved >> index & 1 == 1
        };
        let counted = state.among(keeps & folder.known).filter(is_sure);
        let held = state.bids_in(counted.map(|(index, _)| 1 << index).sum());
        let holds = |auction| held.iter().any(|(it, _)| *it == auction);
        let may = match row {
            Row::Bid(auction) => holds(auction) || held.len() < CAP,
            Row::Withdrawal(auction) => holds(auction),
            Row::Floor => true,
        };
        let version = (folder.range, state.sheets.len());
        may.then_some(Sheet {
            row,
            version,
            keeps,
        })
    }
}

impl Model for Plans {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(state.among(state.hidden()).map(|(it, _)| Step::Save(it)));
        if state.sheets.len() == SHEETS_MAX {
            return;
        }
        for (index, folder) in state.folders.iter().enumerate() {
            if state.folders.iter().all(|it| it.range < RANGES_MAX) {
                steps.extend(subsets(state.hidden()).map(|it| Step::TakeOver(index, it)));
            }
            if folder.range > 0 {
                let rows = (0..AUCTIONS).flat_map(|it| [Row::Bid(it), Row::Withdrawal(it)]);
                steps.extend(rows.chain([Row::Floor]).map(|it| Step::Sign(index, it)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::TakeOver(index, shown) => {
                let range = state.folders.iter().map(|it| it.range).max()? + 1;
                let known = state.folders[index].known | state.saved | shown;
                next.folders[index] = Folder { range, known };
            }
            Step::Sign(index, row) => {
                next.sheets
                    .push(self.sign(state, state.folders[index], row)?);
                next.folders[index].known |= 1 << state.sheets.len();
            }
            Step::Save(index) => next.saved |= 1 << index,
        }
        next.folders.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the cap holds", |model: &Self, state: &State| {
                let mut sets = state.agreed_sets();
                sets.all(|it| model.standing(state, it).len() <= CAP)
            }),
            Property::always("a withdrawal is final", |model: &Self, state: &State| {
                let is_withdrawn = |(auction, version): (u8, Version)| {
                    state.among(state.saved).any(|(_, it)| {
                        let covers = [Row::Floor, Row::Withdrawal(auction)].contains(&it.row);
                        covers && it.version > version
                    })
                };
                let mut sets = state.agreed_sets();
                sets.all(|it| !model.standing(state, it).into_iter().any(is_withdrawn))
            }),
            Property::always("the last word stands", |model: &Self, state: &State| {
                let highest = state.among(Set::MAX).max_by_key(|(_, it)| it.version);
                let Some((index, sheet)) = highest else {
                    return true;
                };
                let Row::Bid(auction) = sheet.row else {
                    return true;
                };
                let mut sets = state.agreed_sets().filter(|it| it >> index & 1 == 1);
                sets.all(|it| {
                    model
                        .standing(state, it)
                        .contains(&(auction, sheet.version))
                })
            }),
            Property::sometimes("a folder adds to another's plan", |model: &Self, state| {
                let bids = model.standing(state, state.saved);
                matches!(bids[..], [(_, (one, _)), (_, (other, _))] if one != other)
            }),
        ]
    }
}

#[test]
fn no_set_of_folders_passes_a_cap_or_revives_a_bid() {
    let model = Plans { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::PlansStrike, "the cap holds"),
        (Safeguard::NamesOnePlan, "the cap holds"),
        (Safeguard::NamesOnlyWhatItHasSeen, "the cap holds"),
        (Safeguard::WithdrawalsStay, "a withdrawal is final"),
        (Safeguard::FloorsGoByVersion, "the last word stands"),
    ] {
        let without = Some(safeguard);
        let search = Plans { without }
            .checker()
            .finish_when(HasDiscoveries::AnyOf([broken].into()))
            .spawn_bfs()
            .join();
        search.assert_any_discovery(broken);
    }
}

#[test]
fn a_plan_that_named_nothing_would_undo_all_earlier_bids() {
    let without = Some(Safeguard::NamesWhatItKeeps);
    let search = Plans { without }.checker().spawn_bfs().join();
    assert!(
        search
            .discovery("a folder adds to another's plan")
            .is_none()
    );
}
