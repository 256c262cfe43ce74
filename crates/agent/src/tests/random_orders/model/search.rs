//! Looks for an order of one subject's requests and the closes that explains all that was seen.
//!
//! A request that was answered before another was sent comes first. So does the earlier connection to one device.
//! The search keeps every state that some such order leads to, and fails when none is left.

use super::{
    Breach,
    claims::{Claim, Fate, overlap},
};
use crate::tests::random_orders::history::*;
use std::{collections::BTreeSet, fmt::Debug, ops::Range, time::Duration};

/// Two devices that change one subject within this time may both be answered 200, though one change replaces the
/// other whole. Only a change of protocol could end that.
const RACE: Duration = Duration::from_millis(100);

/// What the manual says of one subject.
pub trait Rules {
    type State: Clone + Ord + Debug;
    const PROMISE: &'static str;

    fn subject(&self) -> Subject;
    fn start(&self) -> Self::State;
    /// Each state that the request can leave, if it counts in this round. None if it cannot count.
    fn apply(&self, state: &Self::State, round: u64, turn: &Turn) -> Vec<Self::State>;
    /// Whether there is no ground on which to refuse the order.
    fn must_take(&self, state: &Self::State, round: u64, order: &Order) -> bool;
    /// The state after this round's close. `None` if the close has shown something else.
    fn close(&self, state: &Self::State, round: u64) -> Option<Self::State>;
}

/// A request, as it bears on one subject.
pub struct Turn<'a> {
    pub number: usize,
    pub request: &'a Request,
    pub claim: Claim,
    /// The party's other device had a hand in the subject, and one of the two could not see the other's.
    pub is_contested: bool,
    /// No fault, close or other request for the subject was near.
    pub is_calm: bool,
}

enum Step<'a> {
    Turn(Turn<'a>),
    Close(u64),
}

fn is_race(one: &Request, other: &Request) -> bool {
    let (ours, theirs) = (one.during(), other.during());
    let is_near = ours.start.abs_diff(theirs.start) < RACE || ours.end.abs_diff(theirs.end) < RACE;
    // A request that does not wait is answered before it is saved.
    let until_saved = |it: &Request, during: Range<Moment>| {
        during.start..during.end + if it.waits { Duration::ZERO } else { RACE }
    };
    is_near && overlap(&until_saved(one, ours), &until_saved(other, theirs))
}

fn turns<'a>(history: &'a History, claims: &[Claim], subject: Subject) -> Vec<Turn<'a>> {
    let all = history.requests.iter().zip(claims).enumerate();
    let all = Vec::from_iter(all.filter(|(_, (request, _))| request.touches(subject)));
    let mut turns = Vec::new();
    for &(number, (request, claim)) in &all {
        let others = all.iter().filter(|(it, _)| *it != number).map(|it| it.1);
        let rivals = others.clone().filter(|(other, claim)| {
            other.device != request.device && matches!(claim.fate, Fate::Counts | Fate::MayCount)
        });
        let round = history.earliest_round_at(request.sent);
        let is_raced = rivals.clone().any(|(other, _)| is_race(request, other));
        let is_blind = rivals.clone().any(|(other, its)| {
            let is_in_doubt = claim.fate == Fate::MayCount || its.fate == Fate::MayCount;
            let its_round = history.earliest_round_at(other.sent);
            is_in_doubt && its.last_round >= round && its_round <= claim.last_round
        });
        let is_beside = |its: &Claim| overlap(&its.during, &claim.during);
        let is_alone = match request.order {
            // A request for any other subject may overtake it.
            Order::WithdrawAll { .. } => claims.iter().filter(|it| is_beside(it)).count() == 1,
            _ => !others.clone().any(|(_, its)| is_beside(its)),
        };
        let mut turn = Turn {
            number,
            request,
            claim: claim.clone(),
            is_contested: is_raced || is_blind,
            is_calm: is_alone
                && !history.is_disturbed(request.device, &claim.during)
                && !history.is_near_a_close(&claim.during),
        };
        match claim.fate {
            Fate::Repeat => continue,
            // 400 is for a name that its route cannot honour.
            Fate::Refused if !turn.is_calm || request.status() == Some(400) => continue,
            Fate::Counts if is_raced => turn.claim.fate = Fate::MayCount,
            _ => {}
        }
        turns.push(turn);
    }
    turns
}

impl Step<'_> {
    fn during<'a>(&'a self, history: &'a History) -> &'a Range<Moment> {
        match self {
            Self::Turn(turn) => &turn.claim.during,
            Self::Close(round) => &history.closes[*round as usize].during,
        }
    }

    fn precedes(&self, other: &Self, history: &History) -> bool {
        if let (Self::Turn(ours), Self::Turn(theirs)) = (self, other)
            && ours.request.device == theirs.request.device
        {
            // The shipper's `withdraw-all` leaves its loads alone, so it overtakes no request for one.
            let is_beside = theirs.request.device.is_shippers()
                && matches!(theirs.request.order, Order::WithdrawAll { .. });
            if !is_beside && theirs.claim.fate != Fate::Refused {
                return ours.number < theirs.number;
            }
        }
        self.during(history).end < other.during(history).start
    }

    fn take<R: Rules>(&self, rules: &R, round: u64, state: &R::State) -> Vec<(u64, R::State)> {
        let turn = match self {
            Self::Close(_) => {
                return Vec::from_iter(rules.close(state, round).map(|it| (round + 1, it)));
            }
            Self::Turn(turn) => turn,
        };
        let mut states = Vec::new();
        if turn.claim.fate != Fate::Refused && round <= turn.claim.last_round {
            states = rules.apply(state, round, turn);
        }
        let may_do_nothing = match turn.claim.fate {
            Fate::Refused => !rules.must_take(state, round, &turn.request.order),
            fate => fate == Fate::MayCount,
        };
        if may_do_nothing {
            states.push(state.clone());
        }
        Vec::from_iter(states.into_iter().map(|it| (round, it)))
    }
}

pub fn explain<R: Rules>(history: &History, claims: &[Claim], rules: &R) -> Result<(), Breach> {
    let turns = turns(history, claims, rules.subject()).into_iter();
    let closes = (0..history.closes.len() as u64).map(Step::Close);
    let steps = Vec::from_iter(turns.map(Step::Turn).chain(closes));
    assert!(steps.len() <= 128, "a set of steps must fit into 128 bits");
    let earlier_than = |step| {
        let earlier = (0..steps.len()).filter(|it| steps[*it].precedes(step, history));
        earlier.fold(0_u128, |set, index| set | 1 << index)
    };
    let earlier = Vec::from_iter(steps.iter().map(earlier_than));
    let due = |taken: u128| {
        let earlier = &earlier;
        (0..steps.len()).filter(move |it| taken & 1 << it == 0 && earlier[*it] & !taken == 0)
    };

    // Each is a set of steps that are taken, the open round, and a state that they can leave.
    let mut reached = BTreeSet::from([(0_u128, 0, rules.start())]);
    for _ in 0..steps.len() {
        let mut next = BTreeSet::new();
        for (taken, round, state) in &reached {
            for index in due(*taken) {
                let after = steps[index].take(rules, *round, state).into_iter();
                next.extend(after.map(|(round, state)| (taken | 1 << index, round, state)));
            }
        }
        if next.is_empty() {
            let stuck = reached.iter().flat_map(|(taken, ..)| due(*taken));
            let stuck = stuck.map(|index| &steps[index]);
            let stuck = stuck.max_by_key(|it| it.during(history).end).unwrap();
            let what = match stuck {
                Step::Turn(turn) => format!("the answer to #{}", turn.number),
                Step::Close(round) => format!("the close of round {round}"),
            };
            let states = BTreeSet::from_iter(reached.iter().map(|(.., state)| state));
            return Err(Breach {
                promise: R::PROMISE,
                subject: rules.subject(),
                moment: stuck.during(history).end,
                detail: format!("{what} fits none of {states:?}"),
            });
        }
        reached = next;
    }
    Ok(())
}
