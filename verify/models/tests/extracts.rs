//! A bidder that believes extracts gets its true results, and all of them: rule H7.
//!
//! There are seven operators and one shard, since each shard is settled by itself. Each operator is
//! honest, a cheater, or honest with a dead worker, which signs the head and names the shard as absent.
//! Any answer may come twice, and in any order. A cheater sends any extract under any head, with or
//! without its bytes.
//!
//! Safety is searched with four cheaters, since a forgery must take five. Progress is searched with
//! two. Rule H5 is left out: a bidder that turns to it is taken to get its results.

use stateright::{Checker, HasDiscoveries, Model, Property};

const OPERATORS: usize = 7;
const QUORUM: usize = 5;
const ONE_HONEST: usize = 3;

const ONLY_THE_TRUTH: &str = "the bidder believes only its true and whole results";
const NEVER_STUCK: &str =
    "once the honest have answered, the bidder has results or may turn to proofs";
const NO_STAMPEDE: &str = "cheaters alone turn no bidder to proofs";
const QUICK: &str = "a bidder believes extracts";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Design {
    Bulkhead,
    FourWordsSuffice,
    CountsAnswers,
    /// It opens the first bytes that came, once five hashes agree.
    BytesUnhashed,
    AbsentMeansEmpty,
    NoProofs,
    ImpatientFromTheFirstAnswer,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    Honest,
    LacksTheShard,
    Cheater,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Extract {
    True,
    Forged,
    Empty,
}

const EXTRACTS: [Extract; 3] = [Extract::True, Extract::Forged, Extract::Empty];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Answer {
    has_true_head: bool,
    /// `None` names the shard as absent.
    extract: Option<Extract>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Operator {
    role: Role,
    first_answer: Option<Answer>,
    has_repeated: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since they are interchangeable.
    operators: [Operator; OPERATORS],
    /// By extract, whether its bytes have come.
    has_bytes: [bool; 3],
    first_bytes: Option<Extract>,
    believed: Option<Answer>,
}

struct Delivery {
    design: Design,
    cheaters: usize,
}

impl Delivery {
    fn words(&self, state: &State, says: impl Fn(Answer) -> bool) -> usize {
        let speakers = state.operators.iter();
        let speakers = speakers.filter(|it| it.first_answer.is_some_and(&says));
        speakers.map(|it| 1 + usize::from(it.has_repeated)).sum()
    }

    fn judge(&self, state: &State) -> Option<Answer> {
        let needed = QUORUM - usize::from(self.design == Design::FourWordsSuffice);
        let is_certified =
            |head: &bool| self.words(state, |it| it.has_true_head == *head) >= QUORUM;
        let has_true_head = [true, false].into_iter().find(is_certified)?;
        let answer = |extract| Answer {
            has_true_head,
            extract: Some(extract),
        };
        let is_agreed =
            |extract: &Extract| self.words(state, |it| it == answer(*extract)) >= needed;
        let agreed = EXTRACTS.into_iter().find(is_agreed)?;
        if self.design == Design::BytesUnhashed {
            return state.first_bytes.map(answer);
        }
        state.has_bytes[agreed as usize].then(|| answer(agreed))
    }

    fn may_turn_to_proofs(&self, state: &State) -> bool {
        let needed = match self.design {
            Design::NoProofs => return false,
            Design::ImpatientFromTheFirstAnswer => 1,
            _ => ONE_HONEST,
        };
        let has_enough = |head| self.words(state, |it| it.has_true_head == head) >= needed;
        has_enough(true) || has_enough(false)
    }

    fn answers_of(&self, role: Role) -> Vec<Answer> {
        let extracts = match role {
            Role::Honest => vec![Some(Extract::True)],
            Role::LacksTheShard if self.design == Design::AbsentMeansEmpty => {
                vec![Some(Extract::Empty)]
            }
            Role::LacksTheShard => vec![None],
            Role::Cheater => EXTRACTS.map(Some).into_iter().chain([None]).collect(),
        };
        let mut answers = Vec::new();
        for extract in extracts {
            for has_true_head in [true, role != Role::Cheater] {
                answers.push(Answer {
                    has_true_head,
                    extract,
                });
            }
        }
        answers
    }
}

impl Model for Delivery {
    type State = State;
    /// An operator, its answer, and whether that has the bytes.
    type Action = (usize, Answer, bool);

    fn init_states(&self) -> Vec<State> {
        let start = |lacking: usize| State {
            operators: std::array::from_fn(|index| Operator {
                role: match OPERATORS - 1 - index {
                    rank if rank < self.cheaters => Role::Cheater,
                    rank if rank < self.cheaters + lacking => Role::LacksTheShard,
                    _ => Role::Honest,
                },
                first_answer: None,
                has_repeated: false,
            }),
            has_bytes: [false; 3],
            first_bytes: None,
            believed: None,
        };
        (0..=2).map(start).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        if state.believed.is_some() {
            return;
        }
        for (index, operator) in state.operators.iter().enumerate() {
            for answer in self.answers_of(operator.role) {
                if operator.first_answer.is_none_or(|first| first == answer) {
                    actions.extend([(index, answer, false), (index, answer, true)]);
                }
            }
        }
    }

    fn next_state(&self, state: &State, (index, answer, has_bytes): Self::Action) -> Option<State> {
        let mut next = state.clone();
        let operator = &mut next.operators[index];
        if operator.first_answer.replace(answer).is_some() {
            operator.has_repeated = self.design == Design::CountsAnswers;
        } else if has_bytes && let Some(extract) = answer.extract {
            next.has_bytes[extract as usize] = true;
            next.first_bytes.get_or_insert(extract);
        }
        next.operators.sort();
        next.believed = self.judge(&next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn honest(state: &State) -> impl Iterator<Item = &Operator> {
            state.operators.iter().filter(|it| it.role != Role::Cheater)
        }
        vec![
            Property::always(ONLY_THE_TRUTH, |_, state: &State| {
                let is_true = |it: Answer| it.has_true_head && it.extract == Some(Extract::True);
                state.believed.is_none_or(is_true)
            }),
            Property::always(NEVER_STUCK, |model: &Self, state| {
                honest(state).any(|it| it.first_answer.is_none())
                    || state.believed.is_some()
                    || model.may_turn_to_proofs(state)
            }),
            Property::always(NO_STAMPEDE, |model: &Self, state| {
                model.cheaters >= ONE_HONEST
                    || honest(state).any(|it| it.first_answer.is_some())
                    || !model.may_turn_to_proofs(state)
            }),
            Property::sometimes(QUICK, |_, state: &State| state.believed.is_some()),
        ]
    }
}

#[test]
fn extracts_are_safe_with_four_cheaters_and_live_with_two() {
    for cheaters in [0, 2, 4] {
        let design = Design::Bulkhead;
        let checker = Delivery { design, cheaters }.checker();
        checker.spawn_bfs().join().assert_properties();
    }
}

#[test]
fn each_safeguard_is_needed() {
    for (design, cheaters, broken) in [
        (Design::FourWordsSuffice, 4, ONLY_THE_TRUTH),
        (Design::CountsAnswers, 4, ONLY_THE_TRUTH),
        (Design::BytesUnhashed, 2, ONLY_THE_TRUTH),
        (Design::AbsentMeansEmpty, 4, ONLY_THE_TRUTH),
        (Design::NoProofs, 2, NEVER_STUCK),
        (Design::ImpatientFromTheFirstAnswer, 2, NO_STAMPEDE),
    ] {
        let checker = Delivery { design, cheaters }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([broken].into()));
        let found = checker.spawn_bfs().join().discovery(broken);
        assert!(found.is_some(), "{design:?} keeps \"{broken}\"");
    }
}
