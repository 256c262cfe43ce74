//! Putting pad keys into the results, for recipients that may be away until the seeds are erased.
//!
//! Whoever has a sheet in a round has that round's pad keys on its disk. But a rule can also send an output to a party
//! that never bids, or that bid in an earlier epoch. So a recipient that has no sheet in this shard of this round
//! gets an [`envelope`], which is certified and kept with the results. A window in which every recipient has bid pays
//! nothing.

use super::Post;
use crate::view::View;
use bulkhead_intake::AgreedSet;
use bulkhead_joint::Stream;
use bulkhead_primitives::{Digest, Outcome, Party, PublicKey, Window};
use bulkhead_protocol::results::AuctionResult;
use bulkhead_sharing::{Joint, Seeds, Shares, envelope};
use std::{collections::BTreeSet, sync::Arc};

pub struct Envelopes {
    window: Window,
    seeds: Arc<Seeds>,
    /// It has seen the window agreed.
    view: Arc<View>,
    bidders: BTreeSet<Party>,
}

impl Envelopes {
    pub async fn new(post: &Post, agreed: &AgreedSet) -> Arc<Self> {
        let window = agreed.shard.window;
        let mut view = post.worker.view();
        while view.deployment(window.deployment).first_open() <= window {
            view = post.worker.view_after(&view).await;
        }
        let seeds = post.worker.view.find(|view| view.seeds_of(window)).await;
        let mut bidders: BTreeSet<Party> = agreed.sheets.iter().map(|(_, sheet)| sheet.party()).collect();
        // All stages of a round have one epoch. Their records are certified, so every operator finds the same parties.
        for stage in 0..window.stage {
            let earlier = post.archive.announcement(Window { stage, ..window }).await;
            bidders.extend(&earlier.edition.bidders);
        }
        Arc::new(Self { window, seeds, view, bidders })
    }

    /// Adds each such recipient's envelope to the first of its results, and hashes that result again.
    pub async fn enclose(&self, results: &mut [AuctionResult], leaves: &mut [Digest], stream: &mut Stream) {
        let mut served = BTreeSet::new();
        let mut addressed = Vec::new();
        let mut shares = Shares::zero(0);
        for (index, result) in results.iter().enumerate() {
            let Outcome::Result { private, .. } = &result.outcome else { continue };
            for (party, _) in private {
                if self.bidders.contains(party) || !served.insert(*party) {
                    continue;
                }
                if let Some(identity) = self.identity(*party) {
                    envelope::share(&self.seeds, self.window.deployment, *party, identity, &mut shares);
                    addressed.push((index, *party));
                }
            }
        }
        if addressed.is_empty() {
            return;
        }

        let opened = stream.open(&shares).await;
        let envelopes = opened.chunks(envelope::words(self.seeds.committee()));
        for ((index, party), words) in addressed.iter().zip(envelopes) {
            let bytes = words.iter().flat_map(|word| word.to_le_bytes()).collect();
            results[*index].envelopes.push((*party, bytes));
        }
        for same_result in addressed.chunk_by(|one, other| one.0 == other.0) {
            let (index, _) = same_result[0];
            leaves[index] = results[index].digest();
        }
    }

    /// Leaves each recipient only the first of its envelopes in the whole shard. Which stream had which auction
    /// follows from the circuits, and so must not show in the results.
    pub fn drop_repeats(results: &mut [AuctionResult], leaves: &mut [Digest]) {
        let mut served = BTreeSet::new();
        for (result, leaf) in results.iter_mut().zip(leaves) {
            let enclosed = result.envelopes.len();
            result.envelopes.retain(|(party, _)| served.insert(*party));
            if result.envelopes.len() < enclosed {
                *leaf = result.digest();
            }
        }
    }

    fn identity(&self, party: Party) -> Option<&PublicKey> {
        let admission = self.view.deployment(self.window.deployment).admission(party)?;
        // Operators are at different points in the log, and must all open the same. They all know of exactly those
        // admissions that came before the window was agreed.
        if admission.since > self.window {
            return None;
        }
        Some(&admission.key)
    }
}
