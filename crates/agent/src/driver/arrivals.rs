//! Requests for the same slot are signed in the order in which they were sent, or not at all.
//!
//! The bid that is signed last has the highest version, and counts. But a long request is read more
//! slowly than a short one, and before signing either may wait for the operators. The only order
//! that outlasts this, or a pause of the agent, is that in which the connections were made. So a
//! connection of a program carries one request, and gets its [`Position`] as it is accepted.
//!
//! A request waits for the earlier ones that have been read. It does not wait for the others, which
//! may never come. If one of those turns out to have been overtaken in a slot, it is refused.
//!
//! A page's request comes some time after its click, and on another listener. All that is known is
//! that the click came after the last answer that the page had. So it is refused if somebody else's
//! request for one of its slots has come since.

use crate::model::problem::Problem;
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::{ledger::OPEN_ROUNDS, load::Reference, network::NetworkName};
use serde::Deserialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};
use tokio::sync::watch;

/// Something of which only the last word counts.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum SlotId {
    Bid {
        round: u64,
        input: u8,
        auction: AuctionId,
        slot: u8,
    },
    /// All of a round's bids.
    Round(u64),
    Load(Reference),
    StandingBid {
        name: String,
    },
    Network(NetworkName),
}

impl SlotId {
    /// Those that it overlaps, besides itself. They are a range of the order.
    fn others(&self) -> Option<RangeInclusive<Self>> {
        let bid = |round, input, auction, slot| Self::Bid {
            round,
            input,
            auction,
            slot,
        };
        match *self {
            Self::Bid { round, .. } => Some(Self::Round(round)..=Self::Round(round)),
            Self::Round(round) => {
                Some(bid(round, 0, 0, 0)..=bid(round, u8::MAX, AuctionId::MAX, u8::MAX))
            }
            Self::Load(_) | Self::StandingBid { .. } | Self::Network(_) => None,
        }
    }
}

/// A request's bids are all of one round, and come first among its slots.
fn overlap(ours: &BTreeSet<SlotId>, theirs: &BTreeSet<SlotId>) -> bool {
    let others = ours.first().and_then(SlotId::others);
    !ours.is_disjoint(theirs) || others.is_some_and(|it| theirs.range(it).next().is_some())
}

/// Where a request stands in the order of sending.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    serial: u64,
    click: Option<Click>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Click {
    /// Drawn at each loading. One page keeps its own requests in order.
    page: u64,
    /// The serial of the last answer that the page had by then.
    heard: u64,
}

/// Requests, and answers to pages, are numbered together, from 1 on.
pub fn next_serial() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Relaxed)
}

impl Position {
    pub fn next() -> Self {
        Self::next_for(None)
    }

    pub fn next_for(click: Option<Click>) -> Self {
        Self {
            serial: next_serial(),
            click,
        }
    }

    /// Whether this may have been sent before the other.
    fn may_precede(self, other: Self) -> bool {
        let page = |position: Self| position.click.map(|click| click.page);
        match self.click {
            Some(click) if page(self) != page(other) => click.heard < other.serial,
            _ => self.serial < other.serial,
        }
    }
}

#[derive(Default)]
struct Requests {
    /// Those that may still be signed. `None` until a request's rows are read.
    unsigned: BTreeMap<Position, Option<BTreeSet<SlotId>>>,
    /// For each of those, the first slots of the earlier requests that an outage has ended since it came.
    failed_before: BTreeMap<Position, BTreeSet<SlotId>>,
    /// The latest that has had its turn in each slot, and its window if it has one.
    latest: BTreeMap<SlotId, (Position, Option<Window>)>,
    /// The latest of those windows.
    newest: Option<Window>,
}

#[derive(Default)]
pub struct Arrivals(watch::Sender<Requests>);

/// One request that has come. Drop it once the request is signed, or never will be.
pub struct Arrival {
    requests: watch::Sender<Requests>,
    position: Position,
}

impl Arrivals {
    /// Call this before the request waits for anything.
    pub fn add(&self, position: Position) -> Arrival {
        // It ends no request's wait, so none is woken.
        self.0.send_if_modified(|requests| {
            requests.unsigned.insert(position, None);
            false
        });
        Arrival {
            requests: self.0.clone(),
            position,
        }
    }
}

impl Arrival {
    /// Whether a person has made it, who was looking at the party's bids.
    pub fn is_click(&self) -> bool {
        self.position.click.is_some()
    }

    /// From now on it holds up only the requests that share one of these slots, or that [let it pass](Self::let_pass).
    pub fn set_slots(&self, slots: BTreeSet<SlotId>) {
        self.requests.send_modify(|requests| {
            requests.unsigned.insert(self.position, Some(slots));
        });
    }

    /// The same, beside those that it has. A later request may have had its turn in these meanwhile, which overtakes it.
    pub fn add_slots(&self, slots: impl Iterator<Item = SlotId>) {
        let mut slots = BTreeSet::from_iter(slots);
        self.requests.send_modify(|requests| {
            let ours = requests.unsigned.entry(self.position).or_default();
            ours.get_or_insert_default().append(&mut slots);
        });
    }

    /// Waits until no earlier request for such slots can still be signed. A request's first slot stands for all.
    /// False if one has [failed](Self::note_outage), which this one's sender could not know.
    pub async fn let_pass(&self, goes_first: impl Fn(&SlotId) -> bool) -> bool {
        let is_clear = |requests: &Requests| {
            let mut earlier = requests.unsigned.range(..self.position);
            earlier.all(|(_, slots)| match slots {
                Some(slots) => !slots.first().is_some_and(&goes_first),
                None => false,
            })
        };
        // We hold a sender, so this cannot fail.
        self.requests.subscribe().wait_for(is_clear).await.ok();
        let requests = self.requests.borrow();
        let failed = requests.failed_before.get(&self.position);
        !failed.is_some_and(|slots| slots.iter().any(goes_first))
    }

    /// It will not be signed, since too few operators answer.
    pub fn note_outage(&self) {
        self.requests.send_modify(|requests| {
            let ours = requests.unsigned[&self.position].as_ref();
            let slot = ours.and_then(BTreeSet::first);
            for (later, _) in requests.unsigned.range(self.position..).skip(1) {
                let failed = requests.failed_before.entry(*later).or_default();
                failed.extend(slot.cloned());
            }
        });
    }

    /// Waits until no earlier request can still be signed in one of our slots. The window in which
    /// they are signed, if there is one, must have opened.
    pub async fn turn(&self, window: Option<Window>) -> Result<(), Problem> {
        let mut changes = self.requests.subscribe();
        loop {
            let mut outcome = None;
            // An earlier request may come at any moment, so looking and taking are one step.
            self.requests.send_if_modified(|requests| {
                if requests.is_next(self.position) {
                    outcome = Some(requests.take_turn(self.position, window));
                }
                false
            });
            if let Some(outcome) = outcome {
                return outcome;
            }
            // We hold a sender, so this cannot fail.
            changes.changed().await.ok();
        }
    }
}

impl Requests {
    fn is_next(&self, position: Position) -> bool {
        let ours = &self.unsigned[&position];
        let mut earlier = self.unsigned.range(..position);
        earlier.all(|(_, theirs)| match (ours, theirs) {
            (Some(ours), Some(theirs)) => !overlap(ours, theirs),
            _ => false,
        })
    }

    fn take_turn(&mut self, position: Position, window: Option<Window>) -> Result<(), Problem> {
        let Some(slots) = &self.unsigned[&position] else {
            return Ok(());
        };
        // It would outrank a request that was sent after it.
        let others = slots.first().and_then(SlotId::others).into_iter();
        let others = others.flat_map(|it| self.latest.range(it)).map(|it| it.1);
        let same = slots.iter().filter_map(|slot| self.latest.get(slot));
        let mut signed = same.chain(others);
        if signed.any(|(other, _)| *other != position && position.may_precede(*other)) {
            return Err(Problem::overtaken());
        }
        let taken = slots.iter().map(|slot| (slot.clone(), (position, window)));
        self.latest.extend(taken);
        if let Some(open) = window
            && window > self.newest
        {
            self.newest = window;
            let is_over = |it: Window| {
                it.deployment < open.deployment || it.round + OPEN_ROUNDS <= open.round
            };
            self.latest
                .retain(|_, (_, window)| !window.is_some_and(is_over));
        }
        Ok(())
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.requests.send_modify(|requests| {
            requests.unsigned.remove(&self.position);
            requests.failed_before.remove(&self.position);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn a_request_lets_only_earlier_ones_of_the_named_slots_pass() {
        let slot = |input| SlotId::Bid {
            round: 0,
            input,
            auction: 0,
            slot: 0,
        };
        let arrivals = Arrivals::default();
        let [before, trucks, after] = [0, 1, 2].map(|input| {
            let arrival = arrivals.add(Position::next());
            arrival.set_slots([slot(input)].into());
            arrival
        });
        let waits = |arrival: &Arrival| {
            let passing = arrival.let_pass(|it| *it == slot(1));
            passing.now_or_never().is_none()
        };
        assert_eq!([&before, &trucks, &after].map(waits), [false, false, true]);
        drop(trucks);
        assert!(!waits(&after));
    }
}
