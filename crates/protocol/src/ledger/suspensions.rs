//! The parties that a registrar has [suspended](crate::suspension): rules SU1 and SU3.

use super::{
    Deployment, Rejection, history::History, registrar::NO_REGISTRAR, require, require_now,
};
use crate::suspension::{Decision, Measure, SignedDecision, Suspension, SuspensionsView};
use bulkhead_primitives::{Party, Window};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Suspensions {
    /// A motion that lifts them all counts as one.
    decisions: u64,
    by_party: History<Suspension>,
}

impl Suspensions {
    pub fn forget_before(&mut self, window: Window) {
        self.by_party.forget_before(window);
    }
}

impl Deployment {
    /// The party's latest. It is kept after it has ended, for a party that was away.
    pub fn suspension_of(&self, party: Party) -> Option<&Suspension> {
        self.suspensions.by_party.latest(party)
    }

    /// It rises whenever any party's suspension changes.
    pub fn decisions(&self) -> u64 {
        self.suspensions.decisions
    }

    /// Rising. Final once the window is agreed.
    pub fn suspended_in(&self, window: Window) -> impl Iterator<Item = Party> {
        let by_party = &self.suspensions.by_party;
        let is_suspended = move |party: &Party| {
            let suspension = by_party.at(*party, window);
            suspension.is_some_and(|it| it.covers(window))
        };
        by_party.parties().filter(is_suspended)
    }

    pub fn suspensions(&self) -> SuspensionsView {
        let with_suspension = |party| Some((party, self.suspension_of(party)?.clone()));
        let suspended = self.suspended_in(self.first_open());
        SuspensionsView {
            decisions: self.decisions(),
            in_force: suspended.filter_map(with_suspension).collect(),
        }
    }

    fn is_unlifted(&self, party: Party) -> bool {
        self.suspension_of(party)
            .is_some_and(|it| it.until_round.is_none())
    }

    pub(super) fn allows_decision(&self, signed: &SignedDecision) -> Result<(), Rejection> {
        let Decision {
            serial,
            party,
            measure,
            ..
        } = &signed.decision;
        let mandate = self.registrar.mandate.as_ref();
        let mandate = mandate
            .filter(|it| it.key.to_bytes() == signed.registrar)
            .ok_or(Rejection::NotNow(NO_REGISTRAR))?;
        match serial.cmp(&self.decisions()) {
            std::cmp::Ordering::Less => return Err(Rejection::Repeated),
            std::cmp::Ordering::Greater => return Err(Rejection::OutOfTurn),
            std::cmp::Ordering::Equal => {}
        }
        measure.check().map_err(Rejection::Invalid)?;
        if *measure == Measure::Lift {
            return require(self.is_unlifted(*party), "the party is not suspended");
        }
        require_now(
            self.admission(*party).is_some(),
            "the party is not admitted",
        )?;
        require(!self.is_unlifted(*party), "the party is suspended already")?;
        let open = self.first_open();
        require_now(
            self.program_of(open.round).form.may_suspend(party.role),
            "no input of that role says `barred by registrar`, so only the administrators can stop the party",
        )?;
        // One that is lifted still counts until it ends. A revoked party's bids count in no later round anyway.
        let can_bid = |it: &Party| self.ceiling(*it, open.round).is_some();
        let others = self
            .suspended_in(open)
            .filter(|it| it != party && can_bid(it));
        require_now(
            others.count() < mandate.suspensions_max as usize,
            "the registrar has suspended as many parties as its mandate allows",
        )
    }

    pub(super) fn decide(&mut self, decision: &Decision) {
        match &decision.measure {
            Measure::Suspend { reason } => self.suspend(decision.party, reason),
            Measure::Lift => self.lift(decision.party),
        }
        self.suspensions.decisions += 1;
    }

    fn suspend(&mut self, party: Party, reason: &str) {
        // Nothing has been computed on a window that is not agreed.
        let from = self.first_open();
        let suspension = Suspension {
            decision: self.decisions(),
            from,
            until_round: None,
            reason: reason.into(),
        };
        self.suspensions.by_party.set(party, suspension, from);
    }

    pub(super) fn lift_all_suspensions(&mut self) {
        for party in Vec::from_iter(self.suspended_in(self.first_open())) {
            self.lift(party);
        }
        self.suspensions.decisions += 1;
    }

    fn lift(&mut self, party: Party) {
        let Some(mut suspension) = self.suspension_of(party).cloned() else {
            return;
        };
        // The party has been told that its bids are void, and may have booked its trucks elsewhere. So
        // the suspension goes on through every round in which it can have one.
        let open = self.first_open();
        let mut open_rounds = open.round..self.first_future_round();
        let last_with_bids = open_rounds.rfind(|it| !self.auctions(*it).is_empty());
        let until = last_with_bids.map_or(open.round, |round| round + 1);
        suspension.until_round.get_or_insert(until);
        suspension.decision = self.decisions();
        self.suspensions.by_party.set(party, suspension, open);
    }
}
