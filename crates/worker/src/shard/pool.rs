//! Deciding how much to get ready before the close: triples, and memory to compute in.
//!
//! Any amount is right: a stream that runs out makes more. The aim is that none does, and that little is wasted.
//! So the pool follows the bids as they arrive, and starts from what the last round took.

use super::window::{LULL, Live};
use bulkhead_host::Host;
use bulkhead_joint::Computation;
use bulkhead_sharing::Usage;
use parking_lot::Mutex;
use std::time::Duration;

const REVIEW: Duration = Duration::from_millis(100);
/// A larger round makes the rest of its triples as it goes.
const ANDS_MAX: u64 = 1 << 29;

/// `bids` is how many have come so far, for each input. Triples and reserve take a quarter of `memory_bytes` at most.
pub async fn fill(live: &Live, computation: &Computation, bids: &Mutex<Vec<usize>>, memory_bytes: u64) {
    let most_ands = ANDS_MAX.min(memory_bytes / 4 / (Reserve::BYTES_AN_AND + 1));
    let (post, worker) = (&live.post, &live.post.worker);
    // How many bids the latest estimate was for. One takes milliseconds, so it waits for an eighth more.
    let mut estimated = 0;
    let mut estimate = async || {
        let bids = bids.lock().clone();
        let total: usize = bids.iter().sum();
        if total <= estimated + estimated / 8 {
            return Usage::default();
        }
        let (engine, stage) = (post.engine.clone(), live.window.stage);
        let auctions = post.listing(&worker.view(), live.window.round).len();
        let usage = worker.host.compute(move || engine.estimate(stage, auctions, &bids).usage).await;
        estimated = total;
        usage
    };

    let ahead = async {
        if let Some(previous) = post.previous(live.window) {
            post.archive.published(previous).await;
            worker.host.sleep(LULL).await;
        }
        worker.view.until(|view| post.listing(view, live.window.round).len() > 0).await;
        let usual = post.archive.usual_ands(live.window.stage);
        let (mut ands, mut reserve) = (usual / 10 * 11, Reserve::default());
        let mut wanted = Usage::default();
        loop {
            wanted.cover(&estimate().await.scaled(5, 4));
            ands = ands.max(wanted.products()).min(most_ands);
            computation.want(&wanted.with_products(ands));
            // The allocator has kept what the last round used.
            reserve.grow(&worker.host, ands.saturating_sub(usual / 4 * 5)).await;
            worker.host.sleep(REVIEW).await;
        }
    };
    tokio::select! {
        biased;
        () = live.mailbox.progress.until(|progress| progress.closed) => {}
        () = ahead, if !worker.config.cold => {}
    }
    // The log now takes a while to agree, and the processors have nothing else to do.
    let usage = estimate().await;
    if usage.products() > 0 {
        computation.want(&usage.with_products(usage.products().min(most_ands)));
    }
}

/// Memory that has been touched, and goes back to the allocator at the close for the computation to find there.
/// The kernel takes longer to hand over a fresh page than the computation takes to fill it.
#[derive(Default)]
struct Reserve(Vec<Vec<u8>>);

impl Reserve {
    const BYTES_AN_AND: u64 = 2;
    const PIECE_BYTES: usize = 31 << 20;
    const PIECES_MAX: u64 = 8;

    async fn grow(&mut self, host: &Host, ands: u64) {
        let pieces = (ands * Self::BYTES_AN_AND / Self::PIECE_BYTES as u64).min(Self::PIECES_MAX);
        while (self.0.len() as u64) < pieces {
            self.0.push(host.compute(|| vec![1; Self::PIECE_BYTES]).await);
        }
    }
}
