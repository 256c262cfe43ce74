//! A worker submits an entry again and again until its ledger has it.

use crate::{millis, simulate};
use bulkhead_consensus::LogMessage;
use bytes::Bytes;
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

/// The entry is as long as the party seal of a default quota. Nothing becomes final for 6 s.
#[test]
fn a_long_entry_that_is_submitted_again_and_again_does_not_fill_the_line() {
    simulate(3, async |cluster| {
        let list = Bytes::from(b"bulk".repeat(171_000 / 4));
        let copies = Arc::new(AtomicUsize::new(0));
        let counter = copies.clone();
        cluster.lose(move |from, to, sent| {
            let is_entry = matches!(sent, LogMessage::Entry { .. });
            counter.fetch_add(usize::from(is_entry && (from, to) == (0, 1)), SeqCst);
            is_entry || matches!(sent, LogMessage::Engine(..))
        });
        for _ in 0..20 {
            cluster.submit(0, list.clone());
            cluster.world.sleep(millis(300)).await;
        }
        let copies = copies.load(SeqCst);
        assert!((2..=3).contains(&copies), "it was sent {copies} times");

        cluster.lose(|_, _, _| false);
        cluster.until(|| cluster.has(1, &list)).await;
    });
}
