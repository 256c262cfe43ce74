//! Finding the rule's earlier and later versions.

use crate::Client;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::bidder::{Reply, Request};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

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

    /// Whether this folder was used with a deployment that a refounding has lost, so that a name which it
    /// remembers may now be another rule's.
    pub async fn has_known_lost_deployment(&self) -> Result<bool, crate::Error> {
        let lost = self.0.journal_names.keys_of_lost_deployments().await?;
        Ok(!lost.is_empty())
    }

    async fn versions_named_by(&self, operator: OperatorId) -> BTreeSet<String> {
        let is_answer = |reply: &Reply| matches!(reply, Reply::OtherVersions(_));
        match self
            .ask_by_hello(operator, &Request::OTHER_VERSIONS, is_answer)
            .await
            .as_deref()
        {
            Some(Reply::OtherVersions(names)) => names.iter().cloned().collect(),
            _ => BTreeSet::new(),
        }
    }

    /// For a request that has the form of a hello. `None` if the operator's release does not know it.
    pub(crate) async fn ask_by_hello(
        &self,
        operator: OperatorId,
        request: &Request,
        is_answer: impl Fn(&Reply) -> bool + Copy + Send + Sync + 'static,
    ) -> Option<Arc<Reply>> {
        let is_reply = move |reply: &Reply| is_answer(reply) || matches!(reply, Reply::Welcome(_));
        for _ in 0..WELCOMES_MAX {
            let (_, reply) = self.0.rpc.ask([operator], request, is_reply).next().await;
            if is_answer(&reply) {
                return Some(reply);
            }
        }
        None
    }
}
