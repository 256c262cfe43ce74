//! Loads whose records a disaster has lost.

use super::*;
use crate::ledger::WindowState;
use Ending::{RunLost, TermsLost};
use std::ops::Range;

impl Market {
    /// Load 1 runs in round 2, as it did in round 1. Load 2 waits, and load 3 has its first run.
    fn in_round_2() -> Self {
        let mut market = Self::new();
        market.play(&[lasting(7), spanning(0, 8, 50, 1, 90)], &[]);
        market.play(&[lasting(9)], &[]);
        market
    }

    fn resume(&mut self, lost: Range<u64>, is_stopped: bool) {
        let Entry::Resumption(mut plan) = resumption(&self.0) else {
            unreachable!()
        };
        plan.lost_rounds = lost.map(|round| (1, round)).collect();
        plan.stopped.extend(is_stopped.then_some(1));
        self.0.apply(&Entry::Resumption(plan)).unwrap();
        let image = self.0.image().unwrap();
        self.0 = Ledger::from_image(self.0.genesis().clone(), &image).unwrap();
    }
}

#[test]
fn no_load_runs_on_after_a_round_that_is_lost_before_its_report() {
    let mut market = Market::in_round_2();
    agree(&mut market.0, 2);
    let begun = pages(&market.0, shard(2, 0), &[lasting(10)]);
    for signer in 0..3 {
        vote(&mut market.0, signer, &LoadsVote::on(shard(2, 0), &begun)).unwrap();
    }
    market.resume(2..3, false);
    assert_eq!((market.round(), market.runs()), (3, vec![]));
    assert_eq!(market.ends(), [(1, RunLost), (2, TermsLost), (3, RunLost)]);
    assert_eq!(deployment(&market.0).unchained_rounds(), Some(2..=2));

    // Only a poster that has read of the loss can tender the freight again.
    market.play(&[having_seen(2, lasting(7)), lasting(9)], &[]);
    assert_eq!((market.runs(), market.ends()), (vec![5], vec![(4, STALE)]));
}

#[test]
fn the_open_runs_of_loads_whose_terms_are_lost_are_void_and_their_last() {
    let mut market = Market::in_round_2();
    market.resume(1..2, false);
    let listed = deployment(&market.0).loads_of(2).unwrap();
    assert_eq!((listed.resting, listed.void_runs()), (0, 0..1));

    market.play(&[lasting(8)], &[]);
    assert_eq!(market.ends(), [(1, TermsLost), (2, Replaced)]);
    assert_eq!(market.runs(), [3, 4]);
    let listed = deployment(&market.0).loads_of(3).unwrap();
    assert_eq!((listed.resting, listed.void_runs()), (1, 0..0));
}

#[test]
fn the_loss_of_an_older_round_ends_no_load() {
    let mut market = Market::in_round_2();
    market.resume(0..1, false);
    market.idle(1);
    assert_eq!((market.runs(), market.ends()), (vec![1, 3], vec![]));
}

#[test]
fn a_rule_that_is_stopped_has_no_open_window_and_no_load() {
    for is_retired in [false, true] {
        let mut market = Market::in_round_2();
        if is_retired {
            market.enact(Change::Retire { deployment: 1 });
        }
        let end = 4 + u64::from(is_retired);
        market.resume(1..end, true);
        let stopped = deployment(&market.0);
        assert_eq!(stopped.last_round(), Some(end - 1));
        assert!(market.0.is_stopped(stopped));
        let is_open = |round| stopped.stand(shard(round, 0).window) == WindowState::Open;
        assert!(!(0..9).any(is_open));
        let ends = stopped.loads_of(3).unwrap().ended().map(|it| it.ending);
        assert_eq!(Vec::from_iter(ends), [RunLost, TermsLost, RunLost]);
    }
}
