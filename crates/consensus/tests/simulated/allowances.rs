//! A leader and its voters each keep their own accounts of what it may add to the log.

use crate::{
    all_but,
    cluster::{Cluster, PAID_NONCE, SIZE, Start, announcement, unilateral},
    epochs::finalizes,
    millis, simulate,
};
use bulkhead_consensus::LogMessage;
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
            return matches!(sent, LogMessage::Engine(..) | LogMessage::Block(_));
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

/// Ends one consensus epoch after another, as fast as any leader will pay for it.
async fn spin_epochs(cluster: &Cluster, cheater: usize) {
    for incarnation in 1.. {
        let entry = announcement(cheater, incarnation, PAID_NONCE);
        cluster.submit(cheater, entry.clone());
        while !cluster.has(cheater, &entry) {
            cluster.world.sleep(millis(5)).await;
        }
    }
}

/// Each honest operator restarts once meanwhile, and has to be named before it votes again.
#[test]
fn cheaters_that_spin_epochs_until_every_purse_is_empty_hold_up_nobody() {
    simulate(1, async |cluster| {
        let honest = all_but(&CHEATERS);
        let carry_on = async {
            for &restarted in &honest {
                cluster.boot(restarted, Start::Fenced);
                for _ in 0..20 {
                    let took = cluster.order(&honest).await;
                    assert!(took < millis(5000), "an entry took {took:?}");
                    cluster.world.sleep(millis(1000)).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = spin_epochs(&cluster, CHEATERS[0]) => {}
            () = spin_epochs(&cluster, CHEATERS[1]) => {}
            () = carry_on => {}
        }
        assert!(cluster.endings(CHEATERS[0]).len() > 500);
        cluster.lose(|from, _, _| CHEATERS.contains(&from));
        assert!(cluster.order(&honest).await < millis(5000));
    });
}
