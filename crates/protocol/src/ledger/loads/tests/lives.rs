//! A load's life, from its row to its end.

mod losses;

use super::*;
use crate::{
    ledger::NEWS_ROUNDS,
    limits::{Capacity, Pool},
    load::{LOADS_A_POSTING, LoadId, Run, Win},
    motion::Schedule,
};
use Ending::{Awarded, Cancelled, Expired, Refused, Replaced};
use bulkhead_primitives::Time;
use std::time::Duration;

const WINNER: Party = OUTSIDER;
const STALE: Ending = Refused(RowRefusal::Stale);

/// One shard, whose workers report what they are told to.
struct Market(Ledger);

impl Market {
    fn new() -> Self {
        Self(postable(1, None))
    }

    fn round(&self) -> u64 {
        deployment(&self.0).last_listed_round()
    }

    /// Agrees on the open round with these rows, awards these loads in it, and lists the next.
    fn play(&mut self, asks: &[Ask], awarded: &[LoadId]) {
        let round = self.round();
        let mut last = shard(round, 0);
        for stage in 0..deployment(&self.0).program.form.stages {
            last.window.stage = stage;
            assert_eq!(deployment(&self.0).window_to_report(), None);
            (0..5).for_each(|signer| seal(&mut self.0, last, signer).unwrap());
        }
        let mut report = report_of(&self.0, last, asks);
        for load in awarded {
            let auction = deployment(&self.0)
                .loads_of(round)
                .unwrap()
                .auction_of(*load);
            report
                .run_ends
                .push((auction.unwrap(), RunEnd::Awarded(Some(WINNER))));
        }
        submit_report(&mut self.0, last, &report);
        let snapshot = codec::decode(&codec::encode(&self.0.snapshot())).unwrap();
        self.0 = Ledger::restore(snapshot).unwrap();
    }

    fn idle(&mut self, rounds: u64) {
        (0..rounds).for_each(|_| self.play(&[], &[]));
    }

    fn runs(&self) -> Vec<LoadId> {
        let made = deployment(&self.0).loads_of(self.round()).unwrap();
        made.runs.iter().map(|run| run.id).collect()
    }

    fn ends(&self) -> Vec<(LoadId, Ending)> {
        let made = deployment(&self.0).loads_of(self.round()).unwrap();
        made.ended().map(|end| (end.load.id, end.ending)).collect()
    }

    fn enact(&mut self, change: Change) {
        enact(&mut self.0, change).unwrap();
    }
}

fn spanning(number: u32, reference: u64, first_round: u64, every: u32, last_round: u64) -> Ask {
    let span = Span {
        first_round,
        every,
        last_round,
        expires: None,
    };
    Ask {
        span: Some(span),
        ..posting(number, reference, 1, Some(reference))
    }
}

/// It runs in every round.
fn lasting(reference: u64) -> Ask {
    spanning(0, reference, 0, 1, u64::MAX)
}

fn having_seen(seen: u64, ask: Ask) -> Ask {
    Ask {
        seen: Some(seen),
        ..ask
    }
}

fn cancel(reference: u64) -> Ask {
    posting(0, reference, 2, None)
}

#[test]
fn a_load_runs_under_one_id_in_round_after_round_until_it_is_awarded() {
    let mut market = Market::new();
    market.play(&[lasting(7), lasting(8)], &[]);
    for _ in 0..2 * NEWS_ROUNDS {
        assert_eq!((market.runs(), market.ends()), (vec![1, 2], vec![]));
        market.idle(1);
    }
    let round = market.round();
    market.play(&[], &[2]);
    assert_eq!(market.ends(), [(2, Awarded(Some(WINNER)))]);
    assert_eq!(market.runs(), [1]);

    let made = deployment(&market.0).loads_of(round + 1).unwrap();
    let run = Run { round, auction: 1 };
    assert_eq!(made.news[&party(0)].ends[0].last_run, Some(run));
    assert_eq!(made.news[&WINNER].wins, [Win { load: 2, run }]);
    assert_eq!(deployment(&market.0).news_head(WINNER), [round + 1]);
    assert_eq!(deployment(&market.0).unchained_rounds(), None);
}

#[test]
fn a_load_keeps_to_its_first_round_its_interval_and_its_last_round() {
    let mut market = Market::new();
    market.play(&[spanning(0, 7, 3, 2, 8)], &[]);
    let mut ran_in = Vec::new();
    while market.ends().is_empty() {
        ran_in.extend(market.runs().first().map(|_| market.round()));
        market.idle(1);
    }
    assert_eq!(ran_in, [3, 5, 7]);
    assert_eq!(
        (market.round(), market.ends()),
        (8, vec![(1, Expired(None))])
    );
}

#[test]
fn a_load_runs_in_no_round_that_closes_after_it_expires() {
    let mut market = Market::new();
    let period = Duration::from_secs(600);
    let close = Time {
        unix_micros: 1 << 50,
    };
    let schedule = Schedule {
        round: 0,
        close,
        period,
    };
    market.enact(Change::Reschedule {
        deployment: 1,
        schedule,
    });
    let mut ask = lasting(7);
    ask.span.as_mut().unwrap().expires = Some(close + 2 * period);
    market.play(&[ask], &[]);
    market.idle(1);
    assert_eq!((market.round(), market.runs()), (2, vec![1]));
    market.idle(1);
    assert_eq!(
        (market.runs(), market.ends()),
        (vec![], vec![(1, Expired(None))])
    );
}

#[test]
fn an_award_comes_before_a_cancellation_or_a_change_of_the_same_round() {
    let mut market = Market::new();
    market.play(&[lasting(7), lasting(8), lasting(9), lasting(10)], &[]);
    market.play(&[cancel(7), cancel(8), lasting(9), lasting(10)], &[1, 3]);
    let won = Awarded(Some(WINNER));
    assert_eq!(
        market.ends(),
        [
            (1, won),
            (2, Cancelled),
            (3, won),
            (4, Replaced),
            (5, STALE)
        ]
    );
    assert_eq!(market.runs(), [6]);
}

#[test]
fn a_reference_that_has_ended_is_posted_again_only_by_one_who_has_seen_that() {
    let endings: [fn(&mut Market); 3] = [
        |market| market.play(&[], &[1]),
        |market| market.play(&[cancel(7)], &[]),
        |market| market.idle(2),
    ];
    for end in endings {
        // The ledger has the end at first, and later only knows that it has forgotten one.
        for age in 0..2 * NEWS_ROUNDS {
            let mut market = Market::new();
            market.play(&[spanning(0, 7, 1, 1, 2)], &[]);
            end(&mut market);
            let ended_in = market.round();
            market.idle(age);
            market.play(&[having_seen(ended_in - 1, lasting(7))], &[]);
            assert_eq!((market.runs(), market.ends()), (vec![], vec![(2, STALE)]));
            market.play(&[having_seen(ended_in, lasting(7))], &[]);
            assert_eq!(market.runs(), [3]);
        }
    }
}

#[test]
fn news_of_other_references_makes_a_row_stale_only_once_it_is_forgotten() {
    for (age, is_stale) in [(NEWS_ROUNDS - 1, false), (NEWS_ROUNDS, true)] {
        let mut market = Market::new();
        market.play(&[lasting(7)], &[]);
        market.play(&[], &[1]);
        market.idle(age);
        let of_a_party_without_news = having_seen(0, spanning(1, 8, 0, 1, 99));
        market.play(&[having_seen(1, lasting(8)), of_a_party_without_news], &[]);
        assert_eq!(market.runs(), if is_stale { vec![3] } else { vec![2, 3] });
    }
}

#[test]
fn copies_of_the_ledger_find_the_same_rows_stale_whatever_they_have_forgotten() {
    let [keeping, forgetting] = [false, true].map(|forgets| {
        let mut market = Market::new();
        market.play(&[lasting(7)], &[]);
        market.play(&[], &[1]);
        let mut all = Vec::new();
        for _ in 0..2 * NEWS_ROUNDS {
            if forgets {
                let open = deployment(&market.0).first_open();
                market.0.state.deployments[1].forget_before(open);
            }
            let once = posting(0, 100 + market.round(), 1, Some(1));
            market.play(&[having_seen(1, once), having_seen(1, lasting(7))], &[]);
            all.push((market.runs(), market.ends()));
        }
        all
    });
    assert_eq!(keeping, forgetting);
}

#[test]
fn a_change_needs_no_news_of_the_change_before() {
    let mut market = Market::new();
    for id in 1..4 {
        market.play(&[having_seen(0, lasting(7))], &[]);
        assert_eq!(market.runs(), [id]);
    }
    assert_eq!(market.ends(), [(2, Replaced)]);
}

#[test]
fn a_row_of_a_later_stage_replaces_one_of_an_earlier_and_runs_in_the_next_round() {
    let mut market = Market(postable_with(1, None, QUOTA, |it| it.form.stages = 2));
    let late = |ask| Ask {
        stage: 1,
        version: 0,
        ..ask
    };
    market.play(
        &[lasting(7), late(cancel(7)), cancel(8), late(lasting(8))],
        &[],
    );
    assert_eq!(
        (market.runs(), market.ends()),
        (vec![2], vec![(1, Cancelled)])
    );
    market.play(&[late(cancel(8))], &[]);
    assert_eq!(
        (market.runs(), market.ends()),
        (vec![], vec![(2, Cancelled)])
    );
}

#[test]
fn a_party_without_a_quota_of_postings_can_cancel_and_its_loads_expire() {
    let mut market = Market::new();
    market.play(&[lasting(7), spanning(0, 8, 1, 1, 5)], &[]);
    let quotas = vec![(
        party(0),
        Quota {
            postings: 0,
            ..QUOTA
        },
    )];
    market.enact(Change::Limit {
        deployment: 1,
        capacity: None,
        roles: Vec::new(),
        quotas,
    });
    market.idle(3);
    assert_eq!(deployment(&market.0).cancellations_max(party(0), 4), 2);
    market.play(&[cancel(7)], &[]);
    assert_eq!(market.ends(), [(1, Cancelled)]);
    market.idle(1);
    assert_eq!(market.ends(), [(2, Expired(None))]);
}

#[test]
fn a_retirement_leaves_a_round_for_what_may_be_saved_and_then_ends_every_load() {
    let mut market = Market::new();
    market.enact(Change::Retire { deployment: 1 });
    assert_eq!(deployment(&market.0).last_round(), Some(2));
    market.play(&[spanning(0, 7, 2, 1, 2), lasting(8), lasting(9)], &[]);
    market.idle(1);
    assert_eq!(market.runs(), [1, 2, 3]);
    market.play(&[], &[2]);
    let won = Awarded(Some(WINNER));
    assert_eq!(
        market.ends(),
        [(1, Expired(None)), (2, won), (3, Ending::Retired)]
    );
    assert!(deployment(&market.0).has_ended());
}

#[test]
fn a_revoked_partys_loads_end_with_the_next_listing() {
    let mut market = Market::new();
    market.play(&[lasting(7)], &[]);
    market.enact(Change::Revoke {
        deployment: 1,
        party: party(0),
    });
    market.idle(1);
    assert_eq!(
        (market.runs(), market.ends()),
        (vec![], vec![(1, Ending::Revoked)])
    );
}

/// Has each of these parties post a full quota of loads that wait, in so many rounds.
fn hoard(market: &mut Market, numbers: &[u32], rounds: u64) {
    for _ in 0..rounds {
        let first = market.round() * QUOTA.postings;
        let own = |number: &u32| {
            let number = *number;
            (first..first + QUOTA.postings).map(move |it| spanning(number, it, 999, 1, 999))
        };
        market.play(&Vec::from_iter(numbers.iter().flat_map(own)), &[]);
    }
}

#[test]
fn a_party_holds_only_so_many_loads_but_can_always_change_cancel_and_post_for_the_next_round() {
    let mut market = Market::new();
    hoard(&mut market, &[0], LOADS_A_POSTING);
    let held = LOADS_A_POSTING * QUOTA.postings;
    let once = posting(0, 2_000, 1, Some(1));
    market.play(
        &[cancel(0), lasting(1), lasting(1_000), lasting(1_001), once],
        &[],
    );
    let too_many = Refused(RowRefusal::TooManyLoads);
    assert_eq!(
        market.ends(),
        [(1, Cancelled), (2, Replaced), (held + 3, too_many)]
    );
    assert_eq!(market.runs(), [held + 1, held + 2, held + 4]);

    // A posting must not become a way to hold more.
    market.play(&[lasting(2_000)], &[]);
    assert!(market.ends().contains(&(held + 5, too_many)));
}

#[test]
fn borrowers_together_hold_no_more_loads_than_the_pool_pays_for() {
    let quota = Quota {
        postings: 1,
        borrows: true,
        ..QUOTA
    };
    let pool = Pool {
        postings: 4,
        ..Pool::NONE
    };
    let mut market = Market(postable_with(1, None, quota, |program| {
        let sheets = u64::MAX;
        program.capacity = Capacity {
            pool,
            sheets,
            bids: u64::MAX,
            ..program.capacity
        };
    }));
    market.enact(admit(party(4), quota));
    hoard(&mut market, &[0, 1, 2, 3], 4);
    hoard(&mut market, &[4], 4);
    let held = |number| deployment(&market.0).live_loads(party(number)).len() as u64;
    assert_eq!(
        [0, 3, 4].map(held),
        [4, 4, 3].map(|it| it * LOADS_A_POSTING)
    );
    let most = deployment(&market.0).cancellations_max(party(0), market.round());
    assert_eq!(most, 4 * LOADS_A_POSTING);
}

#[test]
fn a_round_runs_no_more_than_its_capacity_and_no_party_or_load_is_crowded_out() {
    let mut market = Market::new();
    let room = u64::from(BIDDERS) * QUOTA.postings;
    let start = 2 * room / QUOTA.postings + 1;
    while market.round() + 1 < start {
        let first = market.round() * QUOTA.postings;
        let asks = (first..first + QUOTA.postings).map(|it| spanning(0, it, start, 1, 99));
        market.play(&Vec::from_iter(asks), &[]);
    }
    let mut ran = std::collections::BTreeSet::new();
    for _ in 0..3 {
        // The hoarder's own posting has this one chance.
        let once = |number, reference| posting(number, 1_000 + reference, 1, Some(1));
        let others = (0..QUOTA.postings).map(|it| once(1, it));
        market.play(&Vec::from_iter(others.chain([once(0, 0)])), &[]);
        assert_eq!(market.runs().len() as u64, room);
        let new = fates(&market.0, market.round());
        assert!(
            new.iter().all(|(.., fate)| matches!(fate, Listed(_))),
            "{new:?}"
        );
        ran.extend(market.runs());
    }
    let hoarded = deployment(&market.0).live_loads(party(0));
    assert!(hoarded.iter().all(|live| ran.contains(&live.load.id)));
}

#[test]
fn a_load_whose_key_is_taken_runs_in_the_next_round() {
    let mut market = Market(postable(1, Some(&[1])));
    market.play(&[spanning(0, 7, 1, 1, 9), spanning(1, 7, 1, 1, 9)], &[]);
    assert_eq!(market.runs(), [1]);
    market.idle(1);
    assert_eq!(market.runs(), [2]);
}

#[test]
fn an_award_that_no_admitted_winner_has_in_its_news_marks_its_round() {
    for end in [
        RunEnd::Awarded(None),
        RunEnd::Awarded(Some(party(99))),
        RunEnd::Untold,
    ] {
        let mut market = Market::new();
        market.play(&[lasting(7)], &[]);
        agree(&mut market.0, 1);
        let report = RoundReport {
            run_ends: vec![(0, end)],
            rows: Vec::new(),
        };
        submit_report(&mut market.0, shard(1, 0), &report);
        assert_eq!(market.runs(), []);
        assert_eq!(deployment(&market.0).loads.chains.len(), 1);
        list(&mut market.0, 5, vec![load(0, 0)]).unwrap();
        assert_eq!(deployment(&market.0).unchained_rounds(), Some(1..=5));
    }
}
