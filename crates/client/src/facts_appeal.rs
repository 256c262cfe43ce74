//! Having the workers ask for a calendar or pad keys that too few operators give us: rule A5 of
//! `docs/protocol/inputs.md`.

use crate::{
    Client,
    quorum_rpc::{Inquiry, QuorumRpc},
    subscription::Subscription,
};
use bulkhead_host::Host;
use bulkhead_primitives::{Shard, Window};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    facts_appeal::{AgreedFacts, FactsAppeal},
    timing,
};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::RngExt;
use std::{collections::BTreeSet, sync::Arc};

/// Has an appeal of either kind repeated more and more rarely, yet before the workers take it for abandoned.
/// Near the close it keeps to [`timing::APPEAL_PAUSES`], since it may have to move that.
pub(crate) fn paced_as_appeal(
    inquiry: Inquiry<Reply>,
    window: Window,
    subscription: Arc<Subscription>,
    host: Host,
) -> Inquiry<Reply> {
    let (first, near_close) = timing::APPEAL_PAUSES.into_inner();
    let longest = timing::SUSPECT_AFTER;
    inquiry.pausing(first..=longest).capping_pauses(move || {
        if subscription.stays_open_until(window, subscription.clock.now(&host) + timing::NEAR_CLOSE)
        {
            longest
        } else {
            near_close
        }
    })
}

/// An appeal costs every operator signatures, and is no quicker than the question that waits in their queues.
/// But three that are silent may be two cheaters and one that hangs, so it leaves in time to move the close.
pub(crate) async fn until_appeal_may_help(
    window: Window,
    rpc: &QuorumRpc<Reply>,
    subscription: &Subscription,
    host: &Host,
) {
    let has_time = || {
        let horizon = subscription.clock.now(host) + timing::GIVE_UP_AFTER;
        subscription.stays_open_until(window, horizon)
    };
    while rpc.is_overloaded() && has_time() {
        host.sleep(timing::HEDGE).await;
    }
    if crate::answer_times::trial::is_on('A') { host.sleep(timing::NEAR_CLOSE).await; }
    crate::answer_times::trial::count(6, 1);
}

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
        until_appeal_may_help(
            shard.window,
            &self.0.rpc,
            &self.0.subscription,
            &self.0.host,
        )
        .await;
        tracing::info!(path = "facts-appealed", %shard, "too few operators give the calendar or the pad keys");
        let appeal = FactsAppeal {
            shard,
            party: self.party(),
            nonce: self.0.host.rng().random(),
        };
        let is_answer = move |reply: &Reply| matches!(reply, Reply::FactsRuling(ruling) if ruling.appeal == appeal);
        let inquiry = self.0.rpc.ask_all(&Request::FactsAppeal(appeal), is_answer);
        let subscription = self.0.subscription.clone();
        let mut inquiry = paced_as_appeal(inquiry, shard.window, subscription, self.0.host.clone());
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
