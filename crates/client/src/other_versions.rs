//! Finding the rule's earlier and later versions.

use crate::Client;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::bidder::{Reply, Request};
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::{BTreeMap, BTreeSet};

/// A gateway of protocol 12 answers with a welcome. So does each new link, so one or two show nothing.
const WELCOMES_MAX: usize = 4;

impl Client {
    /// The names of the rule's other versions that have admitted this key, even if it is revoked since.
    pub async fn other_versions(&self) -> Vec<String> {
        let calendar = self.0.subscription.until(|_| true).await;
        if self.welcome().deployment == 0 && calendar.successor.is_none() {
            return Vec::new();
        }
        let committee = self.committee();
        let asking = committee.operators().map(|it| self.versions_named_by(it));
        let mut answers = FuturesUnordered::from_iter(asking).take(committee.quorum());
        let mut mentions = BTreeMap::<String, usize>::new();
        while let Some(names) = answers.next().await {
            for name in names {
                *mentions.entry(name).or_default() += 1;
            }
        }
        // Fewer could all be cheaters, who would then mix another rule's awards with these.
        mentions.retain(|_, count| *count >= committee.one_honest());
        mentions.into_keys().collect()
    }

    async fn versions_named_by(&self, operator: OperatorId) -> BTreeSet<String> {
        let is_answer =
            |reply: &Reply| matches!(reply, Reply::OtherVersions(_) | Reply::Welcome(_));
        for _ in 0..WELCOMES_MAX {
            let mut inquiry = self
                .0
                .rpc
                .ask([operator], &Request::OTHER_VERSIONS, is_answer);
            if let Reply::OtherVersions(names) = &*inquiry.next().await.1 {
                return names.iter().cloned().collect();
            }
        }
        BTreeSet::new()
    }
}
