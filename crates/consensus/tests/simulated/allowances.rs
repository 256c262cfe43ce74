//! A leader and its voters each keep their own accounts of what it may add to the log.

use crate::{
    all_but,
    cluster::{Cluster, SIZE, Start, unilateral},
    epochs::finalizes,
    millis, simulate,
};
use bulkhead_consensus::Message;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

const CHEATERS: [usize; 2] = [0, 1];

/// The leaders for whose views an honest operator votes to finalize, while ten lots of entries are
/// ordered. The cheaters neither propose nor vote.
async fn leaders_who_succeed(cluster: &Cluster) -> BTreeSet<usize> {
    let leaders = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = leaders.clone();
    cluster.lose(move |from, _, sent| {
        if CHEATERS.contains(&from) {
            return matches!(sent, Message::Engine(..) | Message::Block(_));
        }
        seen.lock()
            .extend(finalizes(sent).map(|view| view as usize % SIZE));
        false
    });
    for _ in 0..10 {
        let took = cluster.order(&all_but(&CHEATERS)).await;
        assert!(took < millis(5000), "an entry took {took:?}");
    }
    leaders.lock().clone()
}

/// A leader that restarts forgets what it has spent on a cheater's entries, and its voters do not.
#[test]
fn leaders_that_restart_in_turn_beside_a_cheaters_true_entries_are_not_refused_for_long() {
    simulate(1, async |cluster| {
        // More than all the purses for it can pay, so that some always wait.
        for number in 0..12_000 {
            cluster.submit(CHEATERS[0], unilateral(CHEATERS[0], number));
        }
        cluster.world.sleep(millis(30_000)).await;
        for index in 2..6 {
            cluster.boot(index, Start::Voting);
            cluster.world.sleep(millis(5000)).await;
        }
        let honest = BTreeSet::from_iter(all_but(&CHEATERS));
        assert_eq!(leaders_who_succeed(&cluster).await, honest);
    });
}
