//! A change of the number of shards: rules J1 to J5 of `docs/protocol/governance.md`.
//!
//! Motions set one, two or three shards at any moment, again and again, while rounds go by. A shard
//! stands here for a quorum of its workers, since the other models show that those keep what they have
//! promised. What is searched is what may fall *between* shards: a saved sheet, a range of versions, a
//! key of persistent state, a position in a stock of triples, and the last record of a shard that ends.
//!
//! These do not bear on each other, so each [`Topic`] is searched alone.

use stateright::{Checker, Model, Property};
use std::collections::BTreeSet;

const ROUNDS: usize = 6;
const OPEN_ROUNDS: usize = 2;
const BACKLOG_ROUNDS: usize = 2;
const SHARDS_MAX: u8 = 3;
/// Its intake shard is another for each number of shards.
const PARTY: u8 = 5;
const RESERVATIONS_MAX: u8 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Topic {
    Sheets,
    Versions,
    PersistentState,
    Stocks,
    Records,
}

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    OpenRoundsKeepTheirShards,
    RangeStaysInItsShard,
    EndedShardsStateIsAdopted,
    OneShardAdopts,
    StockGoesOnOnlyFromTheWindowBefore,
    SealsWaitForEndedShards,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    shards: [u8; ROUNDS],
    first_open: usize,
    /// Its round and its shard.
    sheet: Option<(usize, u8)>,
    reservations: u8,
    /// By shard.
    granted: [u8; SHARDS_MAX as usize],
    /// The present process's, by round.
    ranges: [u8; ROUNDS],
    /// By round: the highest range that it has signed under, and the same of earlier processes.
    signed: [u8; ROUNDS],
    signed_earlier: [u8; ROUNDS],
    /// The shards whose carry has the key, which no round lists.
    key_holders: BTreeSet<u8>,
    /// By shard: the round that it last computed, the round that founded its stock, and the next position.
    cursors: [Option<(usize, usize, u8)>; SHARDS_MAX as usize],
    used_masks: BTreeSet<(u8, usize, u8)>,
    unstored: BTreeSet<(usize, u8)>,
    is_broken: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Reshard(u8),
    /// With or without a continuation in the log afterwards.
    Agree(bool),
    Save(usize),
    Reserve(usize),
    Sign(usize),
    RestartBidder,
    ListKey(u8),
    Store(u8),
}

struct Resharding {
    topic: Topic,
    without: Option<Safeguard>,
}

impl Resharding {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn pass_on_state(&self, state: &mut State, shards: u8) {
        for holder in std::mem::take(&mut state.key_holders) {
            if holder < shards {
                state.key_holders.insert(holder);
            } else if !self.has(Safeguard::OneShardAdopts) {
                state.key_holders.extend(0..shards);
            } else if self.has(Safeguard::EndedShardsStateIsAdopted) {
                state.key_holders.insert(holder % shards);
            }
        }
        state.is_broken |= state.key_holders.len() != 1;
    }

    fn use_masks(&self, state: &mut State, round: usize, is_continued: bool) {
        for shard in 0..state.shards[round] {
            let cursor = &mut state.cursors[usize::from(shard)];
            let may_be_old = !self.has(Safeguard::StockGoesOnOnlyFromTheWindowBefore);
            let logged = cursor.filter(|(last, ..)| last + 1 == round || may_be_old);
            let (_, founder, position) = logged.unwrap_or((0, round, 0));
            state.is_broken |= !state.used_masks.insert((shard, founder, position));
            if is_continued {
                *cursor = Some((round, founder, position + 1));
            }
        }
    }

    /// `None` if the round cannot be sealed yet.
    fn leave_records(&self, state: &mut State, round: usize) -> Option<()> {
        let shards = state.shards[round];
        for &(old, shard) in &state.unstored {
            if old + BACKLOG_ROUNDS > round {
                continue;
            }
            // A shard that goes on does not close. One that has ended is not asked.
            if shard < shards || self.has(Safeguard::SealsWaitForEndedShards) {
                return None;
            }
            // The ledger may now forget what it would take to compute that record again.
            state.is_broken = true;
        }
        state.unstored.extend((0..shards).map(|it| (round, it)));
        Some(())
    }
}

impl Model for Resharding {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            shards: [2; ROUNDS],
            key_holders: [1].into(),
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((1..=SHARDS_MAX).map(Step::Reshard));
        steps.push(Step::Agree(true));
        let open = state.first_open..ROUNDS.min(state.first_open + OPEN_ROUNDS);
        match self.topic {
            Topic::Sheets => steps.extend(open.map(Step::Save)),
            Topic::Versions => {
                steps.extend(open.flat_map(|it| [Step::Reserve(it), Step::Sign(it)]));
                steps.push(Step::RestartBidder);
            }
            Topic::PersistentState => steps.extend((0..SHARDS_MAX).map(Step::ListKey)),
            Topic::Stocks => steps.push(Step::Agree(false)),
            Topic::Records => steps.extend((0..SHARDS_MAX).map(Step::Store)),
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let home = |round: usize| PARTY % state.shards[round];
        let round = state.first_open;
        let mut next = state.clone();
        match step {
            _ if round == ROUNDS => return None,
            Step::Reshard(shards) => {
                let kept = if self.has(Safeguard::OpenRoundsKeepTheirShards) {
                    OPEN_ROUNDS
                } else {
                    1
                };
                next.shards.get_mut(round + kept..)?.fill(shards);
            }
            Step::Agree(is_continued) => {
                match self.topic {
                    Topic::Sheets => {
                        let sheet = state.sheet.filter(|(of, _)| *of == round);
                        next.is_broken |= sheet.is_some_and(|(_, shard)| shard != home(round));
                    }
                    Topic::Versions => {}
                    Topic::PersistentState => self.pass_on_state(&mut next, state.shards[round]),
                    Topic::Stocks => self.use_masks(&mut next, round, is_continued),
                    Topic::Records => self.leave_records(&mut next, round)?,
                }
                next.first_open += 1;
            }
            Step::Save(round) => next.sheet = Some((round, home(round))),
            Step::Reserve(_) if state.reservations == RESERVATIONS_MAX => return None,
            Step::Reserve(round) => {
                next.reservations += 1;
                let granted = &mut next.granted[usize::from(home(round))];
                *granted += 1;
                next.ranges[round] = *granted;
            }
            Step::Sign(round) if state.ranges[round] == 0 => return None,
            Step::Sign(round) => {
                // A range also serves the rounds before its own.
                let travels = !self.has(Safeguard::RangeStaysInItsShard);
                let serving = (round..ROUNDS).filter(|it| travels || home(*it) == home(round));
                let range = serving.map(|it| state.ranges[it]).max()?;
                next.is_broken |= range <= state.signed_earlier[round];
                next.signed[round] = range;
            }
            Step::RestartBidder => {
                next.ranges = [0; ROUNDS];
                next.signed_earlier = state.signed;
            }
            Step::ListKey(shard) if shard >= state.shards[round.checked_sub(1)?] => return None,
            Step::ListKey(shard) => next.key_holders = [shard].into(),
            Step::Store(shard) => next.unstored.retain(|(_, it)| *it != shard),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISE, |_, state: &State| !state.is_broken),
            Property::sometimes("a shard ends and comes back", |_, state: &State| {
                state.first_open == ROUNDS && state.shards[2..5] == [3, 1, 3]
            }),
        ]
    }
}

const PROMISE: &str = "nothing is lost, and nothing is used twice";

#[test]
fn nothing_falls_between_the_shards() {
    use Topic::*;
    for topic in [Sheets, Versions, PersistentState, Stocks, Records] {
        let model = Resharding {
            topic,
            without: None,
        };
        model.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn each_safeguard_is_needed() {
    for (topic, safeguard) in [
        (Topic::Sheets, Safeguard::OpenRoundsKeepTheirShards),
        (Topic::Versions, Safeguard::RangeStaysInItsShard),
        (Topic::PersistentState, Safeguard::EndedShardsStateIsAdopted),
        (Topic::PersistentState, Safeguard::OneShardAdopts),
        (Topic::Stocks, Safeguard::StockGoesOnOnlyFromTheWindowBefore),
        (Topic::Records, Safeguard::SealsWaitForEndedShards),
    ] {
        let without = Some(safeguard);
        let checker = Resharding { topic, without }.checker().spawn_bfs().join();
        checker.assert_any_discovery(PROMISE);
    }
}
