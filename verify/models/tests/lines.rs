//! Two versions of a rule share their numbers and revocations: rule AC8.
//!
//! Two accounts, each with a key for two roles, apply to either registrar, are revoked, and are moved by a
//! succession, in every order. The log has one order, so operators play no part. Bare keys are left to the
//! ledger's own tests.

use stateright::{Checker, HasDiscoveries, Model, Property};

/// An account's two keys differ in the last bit.
const KEYS: usize = 4;
const OLD: usize = 0;
const NEW: usize = 1;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    RefusesRevokedKeys,
    SuccessionRevokes,
    RevocationFollowsTheLink,
    AccountKeepsItsNumber,
    NumbersAreNewToTheLine,
    SuccessionRenumbers,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Party {
    number: u8,
    is_revoked: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// By version and key.
    parties: [[Option<Party>; KEYS]; 2],
    is_linked: bool,
    has_reused_a_number: bool,
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    Accept { version: usize, key: usize },
    Revoke { version: usize, key: usize },
    Succeed,
}

impl State {
    fn is_revoked(&self, version: usize, key: usize) -> bool {
        self.parties[version][key].is_some_and(|it| it.is_revoked)
    }

    fn number_of_account(&self, version: usize, key: usize) -> Option<u8> {
        Some(
            self.parties[version][key]
                .or(self.parties[version][key ^ 1])?
                .number,
        )
    }

    fn is_anothers(&self, version: usize, key: usize, number: u8) -> bool {
        let mut others = [key ^ 2, key ^ 3]
            .into_iter()
            .filter_map(|it| self.parties[version][it]);
        others.any(|it| it.number == number)
    }

    fn unused_number(&self, versions: &[usize]) -> u8 {
        let parties = versions.iter().flat_map(|it| self.parties[*it]).flatten();
        parties.map(|it| it.number + 1).max().unwrap_or(0)
    }

    fn admit(&mut self, version: usize, key: usize, number: u8) {
        self.parties[version][key] = Some(Party {
            number,
            is_revoked: false,
        });
    }
}

struct Lines {
    without: Option<Safeguard>,
}

impl Lines {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn accept(&self, state: &mut State, version: usize, key: usize) -> Option<()> {
        let own = [version];
        let line: &[usize] = if state.is_linked { &[OLD, NEW] } else { &own };
        let is_revoked = line.iter().any(|it| state.is_revoked(*it, key));
        if state.parties[version][key].is_some()
            || (is_revoked && self.has(Safeguard::RefusesRevokedKeys))
        {
            return None;
        }
        let mut known = own
            .iter()
            .chain(line)
            .filter_map(|it| state.number_of_account(*it, key));
        let kept = known.find(|it| !state.is_anothers(version, key, *it));
        let kept = kept.filter(|_| self.has(Safeguard::AccountKeepsItsNumber));
        let unused = state.unused_number(if self.has(Safeguard::NumbersAreNewToTheLine) {
            line
        } else {
            &own
        });
        state.has_reused_a_number |=
            kept.is_none() && line.iter().any(|it| state.is_anothers(*it, key, unused));
        state.admit(version, key, kept.unwrap_or(unused));
        Some(())
    }

    fn succeed(&self, state: &mut State) {
        state.is_linked = true;
        for key in 0..KEYS {
            let Some(old) = state.parties[OLD][key] else {
                continue;
            };
            if let Some(new) = &mut state.parties[NEW][key] {
                new.is_revoked |= old.is_revoked && self.has(Safeguard::SuccessionRevokes);
            } else if !old.is_revoked {
                let is_taken = state.is_anothers(NEW, key, old.number)
                    && self.has(Safeguard::SuccessionRenumbers);
                let free = if is_taken {
                    state.unused_number(&[OLD, NEW])
                } else {
                    old.number
                };
                state.admit(NEW, key, state.number_of_account(NEW, key).unwrap_or(free));
            }
        }
    }
}

impl Model for Lines {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Succeed);
        for version in [OLD, NEW] {
            for key in 0..KEYS {
                steps.extend([Step::Accept { version, key }, Step::Revoke { version, key }]);
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Accept { version, key } => self.accept(&mut next, version, key)?,
            Step::Succeed => self.succeed(&mut next),
            Step::Revoke { version, key } => {
                next.parties[version][key].as_mut()?.is_revoked = true;
                if let Some(later) = &mut next.parties[NEW][key] {
                    later.is_revoked |=
                        state.is_linked && self.has(Safeguard::RevocationFollowsTheLink);
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn parties(state: &State) -> impl Iterator<Item = (usize, usize, u8)> {
            let places = [OLD, NEW]
                .into_iter()
                .flat_map(|it| (0..KEYS).map(move |key| (it, key)));
            places.filter_map(|(version, key)| {
                Some((version, key, state.parties[version][key]?.number))
            })
        }
        vec![
            Property::always("the revoked stay out", |_, state: &State| {
                let mut revoked = parties(state).filter(|(_, key, _)| state.is_revoked(OLD, *key));
                !state.is_linked || revoked.all(|(version, key, _)| state.is_revoked(version, key))
            }),
            Property::always("an account has one number", |_, state: &State| {
                parties(state).all(|(version, key, number)| {
                    state.number_of_account(version, key ^ 1) == Some(number)
                })
            }),
            Property::always("a number has one account", |_, state: &State| {
                parties(state)
                    .all(|(version, key, number)| !state.is_anothers(version, key, number))
            }),
            Property::always("no number is given twice", |_, state: &State| {
                !state.has_reused_a_number
            }),
            Property::sometimes("a clash is mended", |_, state: &State| {
                state.is_linked
                    && parties(state).any(|(_, _, number)| number == 1)
                    && (0..KEYS).all(|key| state.parties[NEW][key].is_some())
                    && state.parties[OLD][0].is_some_and(|it| state.is_anothers(NEW, 0, it.number))
            }),
        ]
    }
}

#[test]
fn a_line_keeps_its_numbers_and_revocations_in_every_order() {
    Lines { without: None }
        .checker()
        .spawn_bfs()
        .join()
        .assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::RefusesRevokedKeys, "the revoked stay out"),
        (Safeguard::SuccessionRevokes, "the revoked stay out"),
        (Safeguard::RevocationFollowsTheLink, "the revoked stay out"),
        (
            Safeguard::AccountKeepsItsNumber,
            "an account has one number",
        ),
        (
            Safeguard::NumbersAreNewToTheLine,
            "no number is given twice",
        ),
        (Safeguard::SuccessionRenumbers, "a number has one account"),
    ] {
        let without = Some(safeguard);
        Lines { without }
            .checker()
            .finish_when(HasDiscoveries::AnyOf([broken].into()))
            .spawn_bfs()
            .join()
            .assert_any_discovery(broken);
    }
}
