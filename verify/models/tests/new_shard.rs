//! Watching a shard that only the next round has: rule J6 of `docs/protocol/governance.md`.
//!
//! Each of four operators has a worker of the old shard and one of the new. The search starts from every set of
//! faults that last through the rush: workers that are down, operators whose two workers cannot reach each
//! other, and old workers that no other operator's new one can reach. Words then arrive in any order. The last
//! operator may cheat, and say that it and a quorum are able.
//!
//! Time is left out, and so is what follows from being out of touch, which `one_close` searches.

use stateright::{Checker, Model, Property};

const OPERATORS: usize = 4;
const QUORUM: u32 = 3;
const ONE_HONEST: u32 = 2;
const LAST: usize = OPERATORS - 1;

/// One bit for each operator.
type Operators = u8;

fn has(set: Operators, operator: usize) -> bool {
    set >> operator & 1 == 1
}

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    /// Otherwise each new worker speaks of itself alone, and a watcher counts a quorum of them.
    NewWorkersCountTheQuorum,
    OneHonestWordIsNeeded,
    WordsGoDirectly,
    WordsGoThroughSiblings,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    has_cheater: bool,
    old_up: Operators,
    new_up: Operators,
    siblings_cut: Operators,
    /// Whether the other operators' new workers cannot reach the watcher.
    is_watcher_cut: bool,
    /// Whose word has reached the watcher. That is operator 0's old worker, which stands for any honest one.
    heard: Operators,
    /// Who has the word of its own sibling.
    holding: Operators,
}

impl State {
    fn cheaters(&self) -> Operators {
        Operators::from(self.has_cheater) << LAST
    }

    fn honest(&self, set: Operators) -> u32 {
        (set & !self.cheaters()).count_ones()
    }

    /// Heartbeats cannot show that a cheater takes no sheets.
    fn may_seem_able(&self) -> bool {
        (self.new_up | self.cheaters()).count_ones() >= QUORUM
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    TellDirectly(usize),
    TellSibling(usize),
    PassOn(usize),
    Lie,
}

struct Watch {
    without: Option<Safeguard>,
}

impl Watch {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn says_able(&self, state: &State, operator: usize) -> bool {
        has(state.new_up & !state.cheaters(), operator)
            && (state.may_seem_able() || !self.has(Safeguard::NewWorkersCountTheQuorum))
    }

    fn is_in_touch(&self, state: &State) -> bool {
        let needed = match self.without {
            Some(Safeguard::NewWorkersCountTheQuorum) => QUORUM,
            Some(Safeguard::OneHonestWordIsNeeded) => 1,
            _ => ONE_HONEST,
        };
        state.heard.count_ones() >= needed
    }

    fn honest_steps() -> impl Iterator<Item = Step> {
        let of = |it| {
            [
                Step::TellDirectly(it),
                Step::TellSibling(it),
                Step::PassOn(it),
            ]
        };
        (0..OPERATORS).flat_map(of)
    }

    fn has_settled(&self, state: &State) -> bool {
        Self::honest_steps().all(|step| self.next_state(state, step).is_none())
    }
}

impl Model for Watch {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state_of = |bits: u16| State {
            old_up: bits as Operators & 15 | 1,
            new_up: (bits >> 4) as Operators & 15,
            siblings_cut: (bits >> 8) as Operators & 15,
            is_watcher_cut: bits >> 12 & 1 == 1,
            has_cheater: bits & 1 == 1,
            heard: 0,
            holding: 0,
        };
        (0..1 << 13).map(state_of).collect()
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend(Self::honest_steps().chain([Step::Lie]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::TellDirectly(_)
                if state.is_watcher_cut || !self.has(Safeguard::WordsGoDirectly) => {}
            Step::TellDirectly(from) if from != 0 && self.says_able(state, from) => {
                next.heard |= 1 << from;
            }
            Step::TellSibling(from) if self.says_able(state, from) => {
                next.holding |= state.old_up & !state.siblings_cut & 1 << from;
            }
            Step::PassOn(from) if from == 0 || self.has(Safeguard::WordsGoThroughSiblings) => {
                next.heard |= state.holding & 1 << from;
            }
            Step::Lie => next.heard |= state.cheaters(),
            _ => {}
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTICED, |model: &Self, state: &State| {
                state.may_seem_able() || !model.is_in_touch(state)
            }),
            Property::always(CLOSES, |model: &Self, state: &State| {
                let has_quorums =
                    state.honest(state.old_up).min(state.honest(state.new_up)) >= QUORUM;
                let has_a_way = state.siblings_cut == 0 || !state.is_watcher_cut;
                !(has_quorums && has_a_way && model.has_settled(state)) || model.is_in_touch(state)
            }),
            Property::sometimes(
                "no quorum has both workers",
                |model: &Self, state: &State| {
                    model.is_in_touch(state) && (state.old_up & state.new_up).count_ones() < QUORUM
                },
            ),
        ]
    }
}

const NOTICED: &str = "a watcher is out of touch while the new shard has no quorum";
const CLOSES: &str =
    "a watcher gets in touch if each shard has a quorum, and one of the two ways is whole";

#[test]
fn the_close_waits_just_while_a_shard_has_no_quorum() {
    let model = Watch { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::NewWorkersCountTheQuorum, CLOSES),
        (Safeguard::OneHonestWordIsNeeded, NOTICED),
        (Safeguard::WordsGoDirectly, CLOSES),
        (Safeguard::WordsGoThroughSiblings, CLOSES),
    ] {
        let without = Some(safeguard);
        let checker = Watch { without }.checker().spawn_bfs().join();
        checker.assert_any_discovery(broken);
    }
}
