//! How many shards and which version of the rule each round has, as far as the operators' calendars show: rules J2 and RV3 of
//! `docs/protocol/governance.md`.

use crate::quorum_rpc::QuorumRpc;
use bulkhead_primitives::{Committee, Party};
use bulkhead_protocol::{
    bidder::{Calendar, Reply, Request},
    ledger::OPEN_ROUNDS,
    motion::Program,
    rules::{RulePlan, RuleVersion},
    shards::{IntakeShard, ShardPlan, Sharding},
};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::Notify;

/// It only grows, and what it says of a round that it knows never changes.
#[derive(Default)]
pub(crate) struct KnownShards {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    plan: ShardPlan,
    /// It may reach beyond the rounds that are known, since no version is ever taken back.
    rules: Option<Arc<RulePlan>>,
    /// That of a calendar for whose open rounds, and all before, the plan is final.
    first_open_round: u64,
}

fn final_part(calendar: &Calendar, first_open_round: u64) -> (&[(u64, u16)], &[RuleVersion]) {
    let end = first_open_round.saturating_add(OPEN_ROUNDS);
    (calendar.shards.before(end), calendar.rules.before(end))
}

impl KnownShards {
    /// Takes what each operator last said.
    pub fn hear<'a>(
        &self,
        claims: impl Iterator<Item = &'a Calendar> + Clone,
        committee: Committee,
    ) {
        for claim in claims.clone() {
            let versions = claim.rules.versions();
            let sharing = claims
                .clone()
                .filter(|other| other.rules.versions().starts_with(versions));
            // On fewer words than these, cheaters could have a party accept a rule that nobody offered it.
            if sharing.count() >= committee.one_honest() {
                self.believe_rules(versions);
            }
            let round = claim.open.round;
            if round <= self.state.lock().first_open_round {
                continue;
            }
            // One that is behind may not have heard of a change for the rounds that it has not opened.
            let agreeing = claims.clone().filter(|other| {
                other.open.round >= round && final_part(other, round) == final_part(claim, round)
            });
            // On fewer words than these, cheaters could send a party's sheets to a shard that refuses them.
            if agreeing.count() >= committee.one_honest() {
                self.believe(claim);
            }
        }
    }

    pub fn believe_rules(&self, versions: &[RuleVersion]) {
        let mut state = self.state.lock();
        let known = state.rules.as_ref().map_or(0, |it| it.versions().len());
        if versions.len() > known {
            state.rules = Some(Arc::new(versions.into()));
        }
    }

    /// `None` only before the welcome.
    pub fn rules_if_any(&self) -> Option<Arc<RulePlan>> {
        self.state.lock().rules.clone()
    }

    pub fn rules(&self) -> Arc<RulePlan> {
        self.rules_if_any()
            .expect("a client starts only with a welcome, which has them")
    }

    pub fn believe(&self, calendar: &Calendar) {
        let (shards, versions) = final_part(calendar, calendar.open.round);
        self.believe_rules(versions);
        let mut state = self.state.lock();
        if calendar.open.round > state.first_open_round {
            state.first_open_round = calendar.open.round;
            state.plan = shards.into();
            drop(state);
            self.changed.notify_waiters();
        }
    }

    pub fn knows(&self, round: u64) -> bool {
        round
            < self
                .state
                .lock()
                .first_open_round
                .saturating_add(OPEN_ROUNDS)
    }

    /// It is a guess unless the round has been [awaited](Self::until_known).
    pub fn sharding(&self, program: &Program, round: u64) -> Sharding {
        self.state.lock().plan.sharding(program, round)
    }

    /// Likewise. The deployment began with `first_shards`.
    pub fn intake_shard(&self, party: Party, first_shards: u16, round: u64) -> IntakeShard {
        IntakeShard::of(party, self.state.lock().plan.count(first_shards, round))
    }

    /// This waits for the round to open. Calendars come unasked, so as a rule it returns at once.
    pub async fn until_known(&self, round: u64, rpc: &Arc<QuorumRpc<Reply>>) {
        if self.knows(round) {
            return;
        }
        // Each answer has been through `hear` before it gets here.
        let asking = rpc.ask_all(&Request::Calendar, |reply| {
            matches!(reply, Reply::Calendar(_))
        });
        let told = async {
            loop {
                let changed = self.changed.notified();
                if self.knows(round) {
                    return;
                }
                changed.await;
            }
        };
        tokio::select! {
            biased;
            () = told => {}
            () = asking.until(|_| self.knows(round).then_some(())) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_protocol::fixtures::ledger;

    #[test]
    fn two_cheaters_and_a_laggard_cannot_hide_a_change() {
        let ledger = ledger(2);
        let deployment = &ledger.deployments()[0];
        let laggard = Calendar::of(deployment);
        let mut cheater = laggard.clone();
        cheater.open.round = 1;
        let mut honest = cheater.clone();
        honest.shards.add(2, 5);
        let mut ahead = honest.clone();
        ahead.shards.add(3, 1);

        let known = KnownShards::default();
        let claims = [&cheater, &cheater, &laggard, &honest, &honest];
        known.hear(claims.into_iter(), Committee::Seven);
        assert!(known.knows(1) && !known.knows(2));
        known.hear([&ahead].into_iter().chain(claims), Committee::Seven);
        assert!(known.knows(2) && !known.knows(3));
        let counts = [1, 2].map(|round| known.sharding(&deployment.program, round).count());
        assert_eq!(counts, [2, 5]);
    }
}
