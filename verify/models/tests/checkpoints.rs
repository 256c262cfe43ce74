//! Skipping to snapshots and moving data to cold stores loses nothing: rules E2 to E5 and F1 to F4.
//!
//! There are seven operators. The two cheaters sign every summary and keep nothing, so only the five
//! honest ones have a state. The log has two stretches, each of which ends in a checkpoint. Any
//! operator may lose power at any time. Besides the cheaters, two at a time may be without their
//! data: a disk is wiped or goes back, or a cold store is emptied. That lasts until the operator
//! says that it is ready.
//!
//! A stretch stands for its records too, since they are kept by the same rules. Consensus is left
//! out: it gives a stretch to anybody until its summary is certified, and to nobody afterwards.
//! `consensus_epochs` covers the voting, for which a checkpoint is one more end of an epoch.

use stateright::{Checker, HasDiscoveries, Model, Property};

const HONEST: usize = 5;
/// With the cheaters, they are a quorum.
const HONEST_SIGNERS: usize = 3;
const UNREADY_MAX: usize = 2;
const STRETCHES: u8 = 2;

const NOTHING_IS_LOST: &str = "an honest operator has each certified stretch";
const A_GAP_IS_COLD: &str = "one operator has a gap while another has a stretch in its cold store";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Design {
    Bulkhead,
    SignsBeforeItSyncs,
    /// It skips, and a power cut leaves no sign of that.
    GapOnlyInMemory,
    ReadyWithAGap,
    /// A new disk does not follow the log up to its own announcement. Its old signatures then stand
    /// for nothing.
    ReadyWithoutANewIncarnation,
    DeletesWithoutReadingBack,
    /// It takes its own word for what its cold store has.
    ReadyWithAnEmptyColdStore,
}

/// A set of stretches, with a bit for each.
type Stretches = u8;

/// Only the first is old enough for a cold store.
const OLD: Stretches = 1;

fn up_to(count: u8) -> Stretches {
    (1 << count) - 1
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Operator {
    /// How many stretches its disk has, or has skipped.
    tip: u8,
    disk: Stretches,
    cold: Stretches,
    /// Those that it knows it must fetch.
    wanted: Stretches,
    /// Signatures outlast every disk, since cheaters keep them.
    signed: Stretches,
    /// While it counts as a fault: how far the log had come when it announced itself.
    announced_after: Option<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Step {
    Deliver,
    Sign,
    Skip,
    Fetch(u8),
    MoveToCold { is_written: bool },
    BeReady,
    LosePower,
    GoBackTo(u8),
    LoseColdStore,
}

/// Sorted, since the operators are alike.
type State = [Operator; HONEST];

fn certified(state: &State) -> u8 {
    let signers = |count: u8| {
        state
            .iter()
            .filter(move |it| it.signed & (1 << (count - 1)) != 0)
    };
    (1..=STRETCHES)
        .rfind(|count| signers(*count).count() >= HONEST_SIGNERS)
        .unwrap_or(0)
}

fn held(state: &State) -> Stretches {
    state.iter().fold(0, |all, it| all | it.disk | it.cold)
}

impl Model for Design {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        use Step::*;
        let mut steps = vec![Deliver, Sign, Skip, BeReady, LosePower, LoseColdStore];
        steps.extend([false, true].map(|is_written| MoveToCold { is_written }));
        steps.extend((0..STRETCHES).flat_map(|it| [Fetch(it), GoBackTo(it)]));
        for index in (0..HONEST).filter(|it| *it == 0 || state[*it] != state[it - 1]) {
            actions.extend(steps.iter().map(|step| (index, *step)));
        }
    }

    fn next_state(&self, before: &State, (index, step): Self::Action) -> Option<State> {
        let certified = certified(before);
        let mut after = *before;
        let me = &mut after[index];
        let unready = before.iter().filter(|it| it.announced_after.is_some());
        let may_fail = me.announced_after.is_some() || unready.count() < UNREADY_MAX;
        let signed = before.iter().fold(0, |all, it| all | it.signed);
        let log_end = signed.checked_ilog2().map_or(0, |last| last as u8 + 1);
        match step {
            Step::Deliver
                if me.tip < STRETCHES
                    && (me.tip == certified || held(before) & (1 << me.tip) != 0) =>
            {
                me.disk |= 1 << me.tip;
                me.tip += 1;
            }
            // Power is lost before the sync.
            Step::Sign if me.tip == 0 && *self == Self::SignsBeforeItSyncs => me.signed |= 1,
            Step::Sign if me.tip > certified => me.signed |= 1 << (me.tip - 1),
            Step::Skip if me.tip < certified => {
                me.wanted |= up_to(certified) & !up_to(me.tip) & !me.cold;
                me.tip = certified;
            }
            Step::Fetch(stretch) if me.wanted & held(before) & (1 << stretch) != 0 => {
                me.disk |= 1 << stretch;
                me.wanted &= !(1 << stretch);
            }
            Step::MoveToCold { is_written: true } => {
                me.cold |= me.disk & OLD;
                me.disk &= !OLD;
            }
            Step::MoveToCold { .. } if *self == Self::DeletesWithoutReadingBack => me.disk &= !OLD,
            Step::BeReady
                if (me.wanted == 0 || *self == Self::ReadyWithAGap)
                    && (Some(me.tip) >= me.announced_after
                        || *self == Self::ReadyWithoutANewIncarnation) =>
            {
                me.announced_after = None
            }
            Step::LosePower if *self == Self::GapOnlyInMemory => me.wanted = 0,
            Step::GoBackTo(tip) if may_fail && tip < me.tip => {
                me.tip = tip;
                me.disk &= up_to(tip);
                me.wanted &= up_to(tip);
                me.announced_after = Some(log_end);
            }
            Step::LoseColdStore if may_fail && me.cold != 0 => {
                if *self != Self::ReadyWithAnEmptyColdStore {
                    me.wanted |= me.cold & !me.disk & up_to(me.tip);
                }
                me.cold = 0;
                me.announced_after.get_or_insert(0);
            }
            _ => return None,
        }
        // Who else signed a certified summary makes no difference.
        let certified = up_to(self::certified(&after));
        after.iter_mut().for_each(|it| it.signed |= certified);
        after.sort_unstable();
        Some(after)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_IS_LOST, |_, state| {
                up_to(certified(state)) & !held(state) == 0
            }),
            Property::sometimes(A_GAP_IS_COLD, |_, state: &State| {
                state.iter().any(|it| it.wanted != 0) && state.iter().any(|it| it.cold == OLD)
            }),
        ]
    }
}

#[test]
fn nothing_that_is_certified_is_ever_lost() {
    let checker = Design::Bulkhead.checker().threads(2).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn without_any_one_safeguard_something_is() {
    for design in [
        Design::SignsBeforeItSyncs,
        Design::GapOnlyInMemory,
        Design::ReadyWithAGap,
        Design::ReadyWithoutANewIncarnation,
        Design::DeletesWithoutReadingBack,
        Design::ReadyWithAnEmptyColdStore,
    ] {
        let search = design
            .checker()
            .finish_when(HasDiscoveries::AnyOf([NOTHING_IS_LOST].into()));
        let run = search
            .spawn_bfs()
            .join()
            .assert_any_discovery(NOTHING_IS_LOST);
        println!("{design:?}: {:?}", run.into_actions());
    }
}
