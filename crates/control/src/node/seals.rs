//! The seals that our workers have assembled, for a block of our own.
//!
//! Their authors submit them too, so all of this may be lost at the price of one hop.

use super::ControlNode;
use bulkhead_primitives::{Shard, codec};
use bulkhead_protocol::{
    ledger::{Entry, Ledger, WindowState},
    seal::CertifiedSeal,
};
use std::collections::BTreeMap;

/// For each shard, all that it lacked when its worker spoke.
#[derive(Default)]
pub(super) struct AssembledSeals(BTreeMap<Shard, Vec<CertifiedSeal>>);

impl ControlNode {
    /// Offers a window's seals to the log once they would fill every shard. A block with only some
    /// of them would leave the rest to the next leader, two hops later.
    pub(super) fn take_seals(&mut self, seals: Vec<CertifiedSeal>) {
        let Some(shard) = seals.first().map(|first| first.seal.statement.shard) else {
            return;
        };
        let Some(deployment) = self.ledger.deployment(shard.window.deployment) else {
            return;
        };
        let assembled = &mut self.assembled.0;
        assembled.insert(shard, seals);
        assembled.retain(|shard, _| lacks_seals(*shard, &self.ledger));

        let shards = deployment
            .sharding(shard.window.round)
            .shards_of(shard.window);
        let not_full: Vec<_> = shards
            .filter(|shard| lacks_seals(*shard, &self.ledger))
            .collect();
        if !not_full.iter().all(|shard| assembled.contains_key(shard)) {
            return;
        }
        let seals = not_full
            .iter()
            .filter_map(|shard| assembled.remove(shard))
            .flatten();
        let entries = seals
            .map(Entry::Seal)
            .filter(|entry| self.ledger.allows(entry).is_ok());
        self.log
            .offer(entries.map(|entry| codec::encode(&entry)).collect());
    }
}

fn lacks_seals(shard: Shard, ledger: &Ledger) -> bool {
    let stand = ledger
        .deployment(shard.window.deployment)
        .map(|deployment| deployment.stand(shard.window));
    stand == Some(WindowState::Open)
        && ledger.seals(shard).len() < ledger.roster().committee().quorum()
}
