//! Waiting for a window's results as [extracts](bulkhead_protocol::extract): rule H7 of
//! `docs/protocol/computing.md`.
//!
//! Each operator sends one answer, with its signature on the head. A shard's extract is believed once
//! a quorum have given the same under the certified head, so a forgery takes as many operators as a
//! false head does. Nothing is decoded or decrypted before that.
//!
//! A quorum may never agree: two cheaters and one dead worker leave four. The bidder then also asks for
//! proofs (`gathering`), which need only t + 1 operators. That is far dearer for the operators, so no t of them
//! can bring it about before there are results.

mod tally;

use crate::{Error, Opened, gathering::ask_to_watch, opener::Opener, quorum_rpc::Inquiry};
use bulkhead_primitives::{Instant, OperatorId, Window, codec};
use bulkhead_protocol::{
    bidder::{Interest, Packing, Reply, Request},
    extract::ExtractedResult,
    timing,
};
use bytes::Bytes;
use rand::RngExt;
use std::{collections::BTreeSet, sync::Arc};
use tally::{Agreed, Tally};

pub(crate) struct Extracts {
    opener: Arc<Opener>,
    window: Window,
    request: Bytes,
    watch: Inquiry<Reply>,
    tally: Tally,
    /// Each operator with each shard for which it has been waited for in vain.
    pub overdue: BTreeSet<(OperatorId, u16)>,
}

impl Extracts {
    pub fn ask(opener: Arc<Opener>, window: Window, shards: u16, also: &Interest) -> Self {
        let client = &opener.client;
        let question = also.name();
        let is_answer = move |reply: &Reply| match reply {
            // Another reader of this party may have asked for more, and honest operators tell us both.
            Reply::Extracts(answer) => {
                answer.head.statement.window == window && answer.question == question
            }
            _ => false,
        };
        let request = Request::Watch {
            window,
            also: also.clone(),
            packing: Packing::Extracts,
        };
        Self {
            watch: ask_to_watch(client, window, shards, &request, is_answer),
            tally: Tally::new(client.committee(), shards),
            request: codec::encode(&request),
            overdue: BTreeSet::new(),
            opener,
            window,
        }
    }

    /// The results in order of auction, or `None` as soon as it is time to ask for proofs.
    pub async fn while_likely(&mut self) -> Result<Option<Vec<Opened>>, Error> {
        let client = self.opener.client.0.clone();
        // If an operator is only slow, a whole market must not turn to proofs in the same second.
        self.tally.spreads = client.host.rng().random_range(1.0..3.0);
        let mut next_reminder = Instant::NEVER;
        loop {
            let patience = client.rpc.timeout(timing::RETRY);
            let deadline = self.tally.deadline(patience, || client.rpc.reachable());
            tokio::select! {
                biased;
                (operator, reply) = self.watch.next() => {
                    let is_news = !self.tally.has_heard(operator);
                    if let Some(results) = self.hear(operator, reply).await? {
                        return Ok(Some(results));
                    }
                    let now = client.host.now();
                    // A cheater that never stops answering must not keep us from the timer.
                    if !is_news && now >= deadline {
                        return Ok(None);
                    }
                    next_reminder = next_reminder.min(now + patience);
                }
                () = client.host.sleep_until(deadline.min(next_reminder)) => {
                    if deadline == Instant::LONG_AGO {
                        return Ok(None);
                    }
                    if deadline <= next_reminder {
                        self.overdue = self.tally.unheard();
                        return Ok(None);
                    }
                    next_reminder = client.host.now() + client.rpc.timeout(timing::HEARTBEAT);
                    if deadline == Instant::NEVER {
                        // Our other links may have died. These few can show by a certificate that there are results.
                        for operator in self.tally.speakers() {
                            client.rpc.send(operator, std::slice::from_ref(&self.request));
                        }
                    }
                }
            }
        }
    }

    /// The results in order of auction, if a quorum ever agree on them.
    pub async fn however_late(mut self) -> Result<Vec<Opened>, Error> {
        loop {
            let (operator, reply) = self.watch.next().await;
            if let Some(results) = self.hear(operator, reply).await? {
                return Ok(results);
            }
        }
    }

    async fn hear(
        &mut self,
        operator: OperatorId,
        reply: Arc<Reply>,
    ) -> Result<Option<Vec<Opened>>, Error> {
        let Reply::Extracts(answer) = Arc::unwrap_or_clone(reply) else {
            return Ok(None);
        };
        let now = self.opener.client.0.host.now();
        self.opener.count(operator, &answer.head)?;
        self.tally.hear(operator, *answer, now);
        // Nothing is opened until a quorum has signed the head.
        let Some(head) = self.opener.head() else {
            return Ok(None);
        };
        self.tally.certify(head.statement, now);
        let Some(agreed) = self.tally.agreed() else {
            return Ok(None);
        };
        let mut results = Vec::new();
        for (index, Agreed { sender, bytes }) in (0..).zip(agreed) {
            let Ok(mut extracted) = ExtractedResult::all_in(&bytes) else {
                return Ok(None);
            };
            if !extracted.is_empty() {
                let shard = self.window.shard(index);
                self.opener.report(sender, shard, extracted.len(), true);
            }
            results.append(&mut extracted);
        }
        let mut opened = self.opener.open_all(results).await?;
        opened.sort_by_key(|result| result.auction);
        Ok(Some(opened))
    }
}
