//! Having the workers ask for a calendar or pad keys that too few operators give us: rule A5 of
//! `docs/protocol.md`.

use crate::Client;
use bulkhead_primitives::Shard;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    facts_appeal::{AgreedFacts, FactsAppeal},
    timing,
};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::RngExt;
use std::collections::BTreeSet;

impl Client {
    /// Runs beside the plain question, and waits a little for that to be settled. Then it appeals in
    /// each of the shards, since an appeal moves no close but its own shard's. One ruling is enough.
    pub(crate) async fn appeal_for_facts(
        &self,
        shards: impl Fn() -> BTreeSet<Shard>,
    ) -> AgreedFacts {
        let mut appealed = BTreeSet::new();
        let mut appeals = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                () = self.0.host.sleep(self.0.rpc.timeout(timing::HEDGE)) => {}
                Some(facts) = appeals.next() => return facts,
            }
            // None is given up, or cheaters could sway the shards and have each ruling come too late.
            for shard in shards() {
                if appealed.insert(shard) {
                    appeals.push(self.appeal_in(shard));
                }
            }
        }
    }

    async fn appeal_in(&self, shard: Shard) -> AgreedFacts {
        tracing::info!(path = "facts-appealed", %shard, "too few operators give the calendar or the pad keys");
        let appeal = FactsAppeal {
            shard,
            party: self.party(),
            nonce: self.0.host.rng().random(),
        };
        let is_answer = move |reply: &Reply| matches!(reply, Reply::FactsRuling(ruling) if ruling.appeal == appeal);
        let inquiry = self.0.rpc.ask_all(&Request::FactsAppeal(appeal), is_answer);
        let mut inquiry = inquiry.pausing(timing::APPEAL_PAUSES);
        loop {
            let (_, reply) = inquiry.next().await;
            if let Reply::FactsRuling(ruling) = &*reply
                && let Some(facts) = ruling.check(&appeal, self.roster())
            {
                return facts;
            }
        }
    }
}
