//! Rule D9: two folders have one load, under two versions of a rule whose rounds close in any order.
//!
//! A folder may rest for any time, its owner may cancel at any time, and a sheet that is not saved may or may
//! not count. The search in the agent's `postings::loads::tests` has restored folders and lost listings within one
//! version, which are left out here, as are refoundings and quotas.

use stateright::{Checker, Model, Property};

/// The load's last round, in each version. It is added in round 0.
const LAST: usize = 3;
const OLD: usize = 0;
const NEW: usize = 1;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    Transfers,
    TransferIsSaved,
    NothingReplacesIt,
    AwaitsOldResults,
    MindsOldCancellation,
    MindsOldExpiry,
    EndsOnlyAfterTransfer,
    FollowsIt,
}

struct Versions {
    without: Option<Safeguard>,
}

/// What stands under the load's reference, in a listing or in the sheets for the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Row {
    #[default]
    Nothing,
    Posting,
    Withdrawal,
    Transfer,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Version {
    /// Its listing and those before are final.
    open: usize,
    /// The rounds before this have results.
    published: usize,
    rows: [Row; LAST + 3],
    awarded: [bool; LAST + 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Folder {
    version: usize,
    unread: usize,
    needs_transfer: bool,
    /// It follows the load, or holds it.
    posts_nothing: bool,
    is_cancelling: bool,
    end: Option<End>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum End {
    Awarded,
    CalledOff,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    versions: [Version; 2],
    folders: [Folder; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Close,
    Publish { is_won: bool },
    Cancel,
    Read,
    Sign,
    Transfer { counts: bool, is_saved: bool },
}

impl State {
    fn awards(&self) -> usize {
        let rounds = self.versions.iter().flat_map(|it| it.awarded);
        rounds.filter(|it| *it).count()
    }
}

impl Versions {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn read(&self, folder: &mut Folder, version: &Version) -> Option<()> {
        let round = folder.unread;
        let row = *version.rows[..=version.open].get(round)?;
        let has_news = row != Row::Nothing || round >= LAST;
        if has_news && folder.needs_transfer && self.has(Safeguard::EndsOnlyAfterTransfer) {
            return None;
        }
        match row {
            Row::Transfer if self.has(Safeguard::FollowsIt) => {
                folder.version = NEW;
                folder.unread = 0;
                folder.needs_transfer = true;
                folder.posts_nothing = true;
            }
            Row::Transfer | Row::Withdrawal => folder.end = Some(End::CalledOff),
            Row::Nothing if round >= LAST => folder.end = Some(End::CalledOff),
            _ if round >= version.published => return None,
            _ if version.awarded[round] => folder.end = Some(End::Awarded),
            _ if round >= LAST => folder.end = Some(End::CalledOff),
            _ => folder.unread += 1,
        }
        Some(())
    }

    /// It has not looked at the round's sheets, since they can change before it signs.
    fn sign(&self, folder: &Folder, version: &mut Version) -> Option<()> {
        let listed = version.rows[version.open];
        let has_ended = matches!(listed, Row::Withdrawal | Row::Transfer);
        if folder.unread != version.open || version.open >= LAST || has_ended {
            return None;
        }
        let next = &mut version.rows[version.open + 1];
        if folder.needs_transfer
            || (*next == Row::Transfer && self.has(Safeguard::NothingReplacesIt))
        {
            return None;
        }
        if folder.is_cancelling {
            *next = Row::Withdrawal;
        } else if listed == Row::Nothing && !folder.posts_nothing {
            *next = Row::Posting;
        }
        Some(())
    }

    /// For a folder that takes it that its transfer is in the old version's next listing, or an earlier one.
    fn conclude(&self, folder: &mut Folder, old: &Version) {
        let listings = &old.rows[..=old.open];
        if old.awarded.contains(&true) {
            folder.end = Some(End::Awarded);
            return;
        }
        if listings[old.published..].contains(&Row::Posting)
            && self.has(Safeguard::AwaitsOldResults)
        {
            return;
        }
        let is_cancelled = listings.contains(&Row::Withdrawal);
        let may_have_expired = old.open >= LAST && !old.rows[..=LAST].contains(&Row::Transfer);
        folder.is_cancelling |= is_cancelled && self.has(Safeguard::MindsOldCancellation);
        folder.posts_nothing |= may_have_expired && self.has(Safeguard::MindsOldExpiry);
        folder.needs_transfer = false;
    }
}

impl Model for Versions {
    type State = State;
    /// With the index of a version, or of a folder.
    type Action = (Action, usize);

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.folders[NEW].version = NEW;
        state.folders[NEW].needs_transfer = true;
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        let transfers = [(false, false), (true, false), (true, true)];
        let transfers = transfers.map(|(counts, is_saved)| Action::Transfer { counts, is_saved });
        let results = [false, true].map(|is_won| Action::Publish { is_won });
        let others = [Action::Close, Action::Cancel, Action::Read, Action::Sign];
        for action in others.into_iter().chain(results).chain(transfers) {
            actions.extend([(action, OLD), (action, NEW)]);
        }
    }

    fn next_state(&self, state: &State, (action, index): Self::Action) -> Option<State> {
        let mut state = *state;
        let State { versions, folders } = &mut state;
        let folder = &mut folders[index];
        let version = &mut versions[index];
        match action {
            Action::Close if version.open <= LAST => version.open += 1,
            Action::Publish { is_won } if version.published < version.open => {
                let round = version.published;
                version.awarded[round] = is_won && version.rows[round] == Row::Posting;
                version.published += 1;
            }
            _ if folder.end.is_some() => return None,
            Action::Cancel => folder.is_cancelling = true,
            Action::Read => self.read(folder, &versions[folder.version])?,
            Action::Sign => self.sign(folder, &mut versions[folder.version])?,
            Action::Transfer { counts, is_saved } if folder.needs_transfer => {
                let old = &mut versions[OLD];
                let next = &mut old.rows[old.open + 1];
                if counts && self.has(Safeguard::Transfers) {
                    *next = Row::Transfer;
                }
                if *next != Row::Posting && (is_saved || !self.has(Safeguard::TransferIsSaved)) {
                    self.conclude(folder, old);
                }
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("it is awarded once", |_, state: &State| state.awards() <= 1),
            Property::always("each end is true", |_, state: &State| {
                let mut ends = state.folders.iter().filter_map(|it| it.end);
                ends.all(|end| (end == End::Awarded) == (state.awards() > 0))
            }),
            Property::sometimes("it runs under both in turn", |_, state: &State| {
                let [old, new] = state.versions;
                let both_know = state.folders.iter().all(|it| it.end == Some(End::Awarded));
                old.rows.contains(&Row::Posting) && new.awarded.contains(&true) && both_know
            }),
        ]
    }
}

#[test]
fn a_load_comes_to_one_end_under_two_versions() {
    let model = Versions { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::Transfers, "it is awarded once"),
        (Safeguard::TransferIsSaved, "it is awarded once"),
        (Safeguard::NothingReplacesIt, "it is awarded once"),
        (Safeguard::AwaitsOldResults, "it is awarded once"),
        (Safeguard::MindsOldCancellation, "each end is true"),
        (Safeguard::MindsOldExpiry, "each end is true"),
        (Safeguard::EndsOnlyAfterTransfer, "each end is true"),
        (Safeguard::FollowsIt, "each end is true"),
    ] {
        let without = Some(safeguard);
        let search = Versions { without }.checker().spawn_bfs().join();
        search.assert_any_discovery(broken);
    }
}
