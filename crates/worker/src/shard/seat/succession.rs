//! Making sure that no earlier incarnation on another disk can still grant versions unnoticed.
//!
//! A worker that has been replaced may be running, and know nothing of it. With two peers that are
//! behind and two cheaters it makes a quorum. Its successor makes another with the same cheaters and
//! the other two peers. No honest worker is in both, so a later process of a bidder could get a
//! lower [range](bulkhead_protocol::versions) than an earlier one.
//!
//! So a worker whose disk has missed an incarnation grants nothing until one of these holds:
//!
//! - Five peers have seen its incarnation. Any quorum with a predecessor in it then has an honest
//!   one of those, whose answer shows the bidder that the predecessor has ended.
//! - Its siblings have handed over every incarnation that it missed, so they have let the shard go.
//! - This is its first incarnation since a disaster, and every survivor has seen it. Any quorum has an honest one.
//!
//! Recovery asks for the same, but it also ends once the log has fixed the window.

use crate::{shard::local::LocalShard, wire::Note};
use bulkhead_host::Latest;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{incarnation::Incarnation, timing};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Succession(Latest<State>);

#[derive(Default)]
struct State {
    /// Our latest incarnation that each peer says it has seen.
    seen_by: BTreeMap<OperatorId, Incarnation>,
    is_handed_over: bool,
}

impl Succession {
    pub fn hear(&self, peer: OperatorId, seen: Incarnation) {
        self.0.update(|state| {
            let latest = state.seen_by.entry(peer).or_default();
            *latest = seen.max(*latest);
        });
    }

    pub fn set_handed_over(&self) {
        self.0.update(|state| state.is_handed_over = true);
    }

    /// Waits until this incarnation may grant versions.
    pub async fn wait(&self, local: &LocalShard, incarnation: Incarnation) {
        let process = &local.process;
        let committee = process.roster.committee();
        let view = process.view();
        let survivors = view
            .ledger
            .survivors_for(local.scope(), process.me, incarnation)
            .cloned();
        drop(view);
        let is_safe = |state: &State| {
            let has_seen = |peer: &OperatorId| state.seen_by.get(peer) >= Some(&incarnation);
            let informed = committee.peers(process.me).filter(has_seen);
            state.is_handed_over
                || informed.count() >= committee.quorum()
                || survivors
                    .as_ref()
                    .is_some_and(|all| all.iter().all(has_seen))
        };
        loop {
            for peer in committee.peers(process.me) {
                local.tell(peer, &Note::WantMyIncarnation);
            }
            let safe = self.0.until(is_safe);
            let outcome = process.host.timeout(timing::INTAKE_TICK, safe).await;
            if outcome.is_some() {
                return;
            }
        }
    }
}
