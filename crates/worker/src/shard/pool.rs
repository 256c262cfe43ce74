//! Deciding how many triples to make ahead.
//!
//! Any number is right: a stream that runs out makes more. The aim is that none does, and that little is wasted.
//! So the pool follows the bids as they arrive, and starts from what the last round took.

use super::window::{LULL, Live};
use bulkhead_joint::Computation;
use parking_lot::Mutex;
use std::time::Duration;

const REVIEW: Duration = Duration::from_millis(100);
/// About 300 MB of shares. A larger round makes the rest as it goes.
const ANDS_MAX: u64 = 1 << 28;

/// `bids` is how many have come so far, for each input.
pub async fn fill(live: &Live, computation: &Computation, bids: &Mutex<Vec<usize>>) {
    let (post, worker) = (&live.post, &live.post.worker);
    let auctions = || post.listing(&worker.view(), live.window.round).len();
    let estimate = async |bids: Vec<usize>| {
        let (engine, stage, auctions) = (post.engine.clone(), live.window.stage, auctions());
        worker.host.compute(move || engine.estimate(stage, auctions, &bids).and_gates).await
    };
    let want = |ands: u64, percent: u64| computation.want((ands / 100 * percent).min(ANDS_MAX));

    // How many bids the latest estimate was for.
    let mut estimated = 0;
    let ahead = async {
        if let Some(previous) = post.previous(live.window) {
            post.archive.published(previous).await;
            worker.host.sleep(LULL).await;
        }
        worker.view.until(|view| post.listing(view, live.window.round).len() > 0).await;
        want(post.archive.usual_ands(live.window.stage), 110);
        loop {
            let bids = bids.lock().clone();
            let total: usize = bids.iter().sum();
            if total > estimated + estimated / 8 {
                want(estimate(bids).await, 125);
                estimated = total;
            }
            worker.host.sleep(REVIEW).await;
        }
    };
    tokio::select! {
        biased;
        () = live.mailbox.progress.until(|progress| progress.closed) => {}
        () = ahead, if !worker.config.cold => {}
    }

    // The log now takes a while to agree, and the processors have nothing else to do.
    let bids = bids.lock().clone();
    let total: usize = bids.iter().sum();
    if total > estimated + estimated / 8 {
        want(estimate(bids).await, 100);
    }
}
