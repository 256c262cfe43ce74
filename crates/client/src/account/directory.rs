//! Reading a page of the directory from one operator, and its hash from all.

use crate::{Client, quorum_rpc::QuorumRpc};
use bulkhead_host::Host;
use bulkhead_primitives::Committee;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    registry::{DirectoryPage, DirectoryReply, DirectoryRequest, Lookup},
    timing,
};
use rand::seq::IndexedRandom;
use serde::Serialize;
use std::sync::Arc;

impl Client {
    /// Profiles that t + 1 operators agree on. The operators see the lookup, and when it is made.
    pub async fn directory(&self, lookup: Lookup) -> DirectoryPage {
        let reader = DirectoryReader {
            host: &self.0.host,
            committee: self.committee(),
            rpc: &self.0.rpc,
            answer_in: |reply| match reply {
                Reply::Directory(answer) => Some(answer),
                _ => None,
            },
        };
        reader.read(lookup, Request::Directory).await
    }
}

pub(super) struct DirectoryReader<'a, R> {
    pub host: &'a Host,
    pub committee: Committee,
    pub rpc: &'a Arc<QuorumRpc<R>>,
    pub answer_in: fn(&R) -> Option<&DirectoryReply>,
}

impl<R: Send + Sync + 'static> DirectoryReader<'_, R> {
    pub async fn read<Q: Serialize>(
        &self,
        lookup: Lookup,
        wrap: impl Fn(DirectoryRequest) -> Q,
    ) -> DirectoryPage {
        let mut patience = self.rpc.timeout(timing::HEARTBEAT);
        loop {
            let attempt = self.host.timeout(patience, self.attempt(&lookup, &wrap));
            match attempt.await {
                Some(Some(page)) => return page,
                Some(None) => self.host.sleep(timing::BACKOFF_MIN).await,
                None => patience = timing::LOG_ANSWER_TIMEOUT.min(patience * 2),
            }
        }
    }

    /// `None` if the page is false, or the directory has changed meanwhile.
    async fn attempt<Q: Serialize>(
        &self,
        lookup: &Lookup,
        wrap: &impl Fn(DirectoryRequest) -> Q,
    ) -> Option<DirectoryPage> {
        let answer_in = self.answer_in;
        let name = lookup.name();
        let ask = |operators: Vec<_>, wants_page| {
            let lookup = lookup.clone();
            let request = wrap(DirectoryRequest { lookup, wants_page });
            self.rpc.ask(operators, &request, move |reply| {
                answer_in(reply)
                    .is_some_and(|it| it.lookup == name && it.page.is_some() == wants_page)
            })
        };
        let source = *self.rpc.reachable().choose(&mut self.host.rng())?;
        let digests = ask(self.committee.operators().collect(), false);
        let (_, reply) = ask(vec![source], true).next().await;
        let page = answer_in(&reply)?.page.clone()?;
        let digest = page.digest();
        let vouching = digests.until(|answers| {
            let digests = answers.values().filter_map(|reply| answer_in(reply));
            let alike = digests.filter(|it| it.digest == digest).count();
            // On fewer words than these, cheaters could send a winner to a false shipper.
            if alike >= self.committee.one_honest() {
                return Some(true);
            }
            (answers.len() - alike >= self.committee.one_honest()).then_some(false)
        });
        vouching.await.then_some(page)
    }
}
