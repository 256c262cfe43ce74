//! Putting pad keys into the results, for recipients that may be away until the seeds are erased.
//!
//! Whoever has a sheet in a round has that round's pad keys on its disk. But a rule can also send
//! an output to a party that never bids, or that bid in an earlier epoch. So a recipient that has
//! no bid in this shard's auctions of this round gets a [`wrapped_keys`], which is certified and kept with
//! the results. A window in which every recipient has bid pays nothing.

use super::ShardServer;
use crate::view::FeedState;
use bulkhead_mpc_core::{MpcBackend, Seeds, Shares, wrapped_keys};
use bulkhead_mpc_net::Stream;
use bulkhead_primitives::{Digest, Outcome, Party, PublicKey, Window};
use bulkhead_protocol::results::AuctionResult;
use std::{collections::BTreeSet, sync::Arc};

pub struct KeyWrapper {
    window: Window,
    seeds: Arc<Seeds>,
    /// It has seen the window agreed.
    view: Arc<FeedState>,
    bidders: BTreeSet<Party>,
}

impl KeyWrapper {
    /// `bidders` are those with a bid for this shard in the window's agreed sets.
    pub async fn new(
        server: &ShardServer,
        window: Window,
        mut bidders: BTreeSet<Party>,
    ) -> Arc<Self> {
        let mut view = server.worker.view();
        while view.deployment(window.deployment).first_open() <= window {
            view = server.worker.view_after(&view).await;
        }
        let seeds = server.worker.view.find(|view| view.seeds_of(window)).await;
        // All stages of a round have one epoch. Their records are certified, so every operator
        // finds the same parties.
        for stage in 0..window.stage {
            let earlier = server
                .archive
                .announcement(Window { stage, ..window })
                .await;
            bidders.extend(&earlier.result_index.bidders);
        }
        Arc::new(Self {
            window,
            seeds,
            view,
            bidders,
        })
    }

    /// Adds each such recipient's set of wrapped keys to the first of its results, and hashes that
    /// result again.
    pub async fn enclose(
        &self,
        results: &mut [AuctionResult],
        leaves: &mut [Digest],
        stream: &mut Stream,
    ) {
        let mut served = BTreeSet::new();
        let mut addressed = Vec::new();
        let mut shares = Shares::zero(0);
        for (index, result) in results.iter().enumerate() {
            let Outcome::Result { private, .. } = &result.outcome else {
                continue;
            };
            for (party, _) in private {
                if self.bidders.contains(party) || !served.insert(*party) {
                    continue;
                }
                if let Some(identity) = self.identity(*party) {
                    wrapped_keys::share(
                        &self.seeds,
                        self.window.deployment,
                        *party,
                        identity,
                        &mut shares,
                    );
                    addressed.push((index, *party));
                }
            }
        }
        if addressed.is_empty() {
            return;
        }

        let opened = stream.open(&shares).await;
        let wrapped_keys = opened.chunks(wrapped_keys::words(self.seeds.committee()));
        for ((index, party), words) in addressed.iter().zip(wrapped_keys) {
            let bytes = words.iter().flat_map(|word| word.to_le_bytes()).collect();
            results[*index].wrapped_keys.push((*party, bytes));
        }
        for same_result in addressed.chunk_by(|one, other| one.0 == other.0) {
            let (index, _) = same_result[0];
            leaves[index] = results[index].digest();
        }
    }

    /// Leaves each recipient only the first of its wrapped keys in the whole shard. Which stream
    /// had which auction follows from the circuits, and so must not show in the results.
    pub fn drop_repeats(results: &mut [AuctionResult], leaves: &mut [Digest]) {
        let mut served = BTreeSet::new();
        for (result, leaf) in results.iter_mut().zip(leaves) {
            let enclosed = result.wrapped_keys.len();
            result
                .wrapped_keys
                .retain(|(party, _)| served.insert(*party));
            if result.wrapped_keys.len() < enclosed {
                *leaf = result.digest();
            }
        }
    }

    fn identity(&self, party: Party) -> Option<&PublicKey> {
        let admission = self
            .view
            .deployment(self.window.deployment)
            .admission(party)?;
        // Operators are at different points in the log, and must all open the same. They all know
        // of exactly those admissions that came before the window was agreed.
        if admission.since > self.window {
            return None;
        }
        Some(&admission.key)
    }
}
