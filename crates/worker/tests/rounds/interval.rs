//! Sheets share a commit far from the close, and wait for nothing near it. Times are the
//! simulator's.

use crate::{
    gateway::Caller,
    trial::{Site, Trial},
};
use bulkhead_intake::CommitInterval;
use bulkhead_primitives::{Party, Time, Window};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    receipt::Basis,
    sheet::{Refusal, Sheet},
};
use futures::future::join_all;
use std::{collections::BTreeSet, time::Duration};

const CROWD: u32 = 20;
const CALM_MS: i64 = -36_000;

pub fn long_round() -> Trial {
    Trial {
        rounds: 1,
        period: Duration::from_secs(40),
        ..Trial::default()
    }
}

/// For each of so many new carriers, its links to the first so many operators.
pub async fn crowd(site: &Site, carriers: u32, operators: usize) -> Vec<Vec<Caller<'_>>> {
    site.at(0, -39_000).await;
    let parties: Vec<_> = (100..100 + carriers)
        .map(|number| Party { number, role: 0 })
        .collect();
    Caller::admit(site, &parties, 1 << 20).await;
    let mut crowd = Vec::new();
    for party in parties {
        crowd
            .push(join_all((0..operators).map(|operator| Caller::of(site, operator, party))).await);
    }
    crowd
}

/// Only operator 0's replies are read.
async fn crowd_at_one_operator(site: &Site, carriers: u32) -> Vec<Vec<Caller<'_>>> {
    let mut crowd = crowd(site, carriers, 1).await;
    join_all(crowd.iter_mut().map(|it| it[0].send_copies_to([1, 2]))).await;
    crowd
}

/// Each carrier sends one sheet to each of its operators, 10 ms after the carrier before. Returns
/// how many signatures the receipts took, and the longest wait.
async fn trickle(site: &Site, crowd: &mut [Vec<Caller<'_>>], version: u64) -> (usize, Duration) {
    let submit = async |turn: usize, caller: &mut Caller<'_>| {
        site.world
            .sleep(Duration::from_millis(10 * turn as u64))
            .await;
        let sent: Time = site.world.now();
        let reply = caller
            .ask(Request::Submit(vec![caller.sheet(0, version)]))
            .await;
        let Some(Reply::Receipt(receipt)) = reply else {
            panic!("a sheet got no receipt")
        };
        (receipt.promise.signature.0, site.world.now().since(sent))
    };
    let mut submissions = Vec::new();
    for (turn, callers) in crowd.iter_mut().enumerate() {
        for caller in callers {
            submissions.push(submit(turn, caller));
        }
    }
    let receipts = join_all(submissions).await;
    let signatures: BTreeSet<_> = receipts.iter().map(|(signature, _)| signature).collect();
    let longest = receipts.iter().map(|(_, wait)| *wait).max().unwrap();
    println!(
        "{} sheets, {} signatures, longest wait {longest:?}",
        receipts.len(),
        signatures.len()
    );
    (signatures.len(), longest)
}

async fn until_just_after_a_beat(site: &Site) {
    let until_beat = site.world.now().until_beat(CommitInterval::Calm.interval());
    site.world
        .sleep(until_beat + Duration::from_millis(10))
        .await;
}

/// Two peers get the sheets first, so operator 0 waits for nothing but its own interval.
#[test]
fn the_interval_shrinks_towards_the_close() {
    long_round().run(30, async |site| {
        let mut crowd = crowd(site, CROWD, 3).await;
        let peers: Vec<_> = crowd.iter_mut().flat_map(|it| it.split_off(1)).collect();
        let phases = [(CALM_MS, 5, 150), (-20_000, 7, 100), (-700, 20, 30)];
        for (version, (millis, signatures_max, wait_max_ms)) in (1..).zip(phases) {
            site.at(0, millis - 1000).await;
            for caller in &peers {
                caller.send(&Request::Submit(vec![caller.sheet(0, version)]));
            }
            site.at(0, millis).await;
            let (signatures, longest) = trickle(site, &mut crowd, version).await;
            assert!(signatures <= signatures_max);
            assert!(longest < Duration::from_millis(wait_max_ms));
        }
    });
}

#[test]
fn the_wait_for_sightings_at_most_doubles_the_commits() {
    long_round().run(30, async |site| {
        let mut crowd = crowd_at_one_operator(site, CROWD).await;
        // A group gets its receipts in two parts if the peers' intervals end a sheet earlier.
        let phases = [(CALM_MS, 2 * 5, 150), (-20_000, 2 * 7, 100), (-700, 20, 30)];
        for (version, (millis, signatures_max, wait_max_ms)) in (1..).zip(phases) {
            site.at(0, millis).await;
            let (signatures, longest) = trickle(site, &mut crowd, version).await;
            assert!(signatures <= signatures_max);
            assert!(longest < Duration::from_millis(wait_max_ms));
        }
    });
}

#[test]
fn a_lone_bidder_and_a_heavy_load_do_not_wait() {
    long_round().run(31, async |site| {
        let mut crowd = crowd_at_one_operator(site, 2).await;
        site.at(0, CALM_MS).await;
        let start = site.world.now();
        let lone = &mut crowd[0][0];
        for version in 1..=10 {
            assert!(lone.submit(lone.sheet(0, version)).await.is_ok());
        }
        assert!(site.world.now().since(start) < Duration::from_millis(500));

        // The lone bidder's last sheet has just begun an interval.
        let start = site.world.now();
        let busy = &mut crowd[1][0];
        let sheets: Vec<Sheet> = (1..=200).map(|version| busy.sheet(0, version)).collect();
        assert!(matches!(
            busy.ask(Request::Submit(sheets)).await,
            Some(Reply::Receipt(_))
        ));
        assert!(site.world.now().since(start) < Duration::from_millis(100));
    });
}

#[test]
fn a_sheet_that_waits_for_the_interval_is_not_fetched_from_a_peer() {
    long_round().run(32, async |site| {
        let mut crowd = crowd(site, CROWD, 7).await;
        site.at(0, CALM_MS).await;
        let fetches = || site.world.paths().get("fetch-early").copied().unwrap_or(0);
        // Only three operators get these sheets.
        for (version, callers) in (1..).zip(&mut crowd[..2]) {
            let submit = async |caller: &mut Caller| caller.submit(caller.sheet(0, version)).await;
            let verdicts = join_all(callers[..3].iter_mut().map(submit)).await;
            assert!(verdicts.iter().all(Result::is_ok));
        }
        site.world.sleep(Duration::from_secs(2)).await;
        let before = fetches();
        assert!(before > 0, "sheets that never came are fetched");

        // Operator 0's interval begins just before the others' end, so their books run far ahead of
        // its own.
        let (late, early) = crowd.last_mut().unwrap().split_first_mut().unwrap();
        join_all(
            early
                .iter_mut()
                .map(async |caller| caller.submit(caller.sheet(0, 9)).await.unwrap()),
        )
        .await;
        site.world.sleep(Duration::from_millis(60)).await;
        late.submit(late.sheet(0, 9)).await.unwrap();
        trickle(site, &mut crowd, 10).await;
        site.world.sleep(Duration::from_secs(1)).await;
        assert_eq!(fetches(), before);
    });
}

#[test]
fn a_receipt_from_an_interval_survives_a_power_cut_everywhere() {
    long_round().run(33, async |site| {
        let mut crowd = crowd(site, CROWD, 5).await;
        site.at(0, CALM_MS).await;
        trickle(site, &mut crowd, 1).await;
        for operator in 0..7 {
            site.worker(operator, 0).crash();
            site.start_worker(operator, 0);
        }
        site.at(0, 1000).await;
        for callers in &crowd {
            let mut caller = Caller::of(site, 6, callers[0].party).await;
            assert_eq!(
                caller.submit(caller.sheet(0, 1)).await,
                Ok(Basis::AgreedSet)
            );
        }
    });
}

#[test]
fn a_stream_of_sheets_does_not_keep_the_window_open() {
    long_round().run(34, async |site| {
        let mut crowd = crowd(site, 2, 7).await;
        site.at(0, -300).await;
        let close = site.world.now() + Duration::from_millis(300);
        let stream = async |caller: &mut Caller<'_>| {
            for version in 1.. {
                let sent = site.world.now();
                let verdict = caller.submit(caller.sheet(0, version)).await;
                if sent >= close {
                    return assert!(matches!(verdict, Err(Refusal::Late) | Ok(Basis::AgreedSet)));
                }
            }
        };
        join_all(crowd.iter_mut().flatten().map(stream)).await;
    });
}

#[test]
fn all_operators_cut_the_same_batches() {
    long_round().run(35, async |site| {
        let mut crowd = crowd(site, CROWD, 7).await;
        site.at(0, CALM_MS - 500).await;
        trickle(site, &mut crowd, 1).await;
        until_just_after_a_beat(site).await;
        // They all send before the next.
        let (signatures, _) = trickle(site, &mut crowd[..6], 2).await;
        assert_eq!(signatures, 7);
    });
}

#[test]
fn clocks_that_differ_or_are_set_back_cost_a_receipt_no_more_than_one_beat() {
    long_round().run(36, async |site| {
        let mut crowd = crowd(site, CROWD, 3).await;
        site.worker(1, 0).set_skew_millis(110);
        site.at(0, CALM_MS - 500).await;
        trickle(site, &mut crowd, 1).await;
        site.worker(0, 0).set_skew_millis(-3_070);
        let (_, longest) = trickle(site, &mut crowd, 2).await;
        assert!(longest < Duration::from_millis(180));
    });
}

#[test]
fn a_conversation_waits_for_one_beat_at_most() {
    long_round().run(37, async |site| {
        let mut crowd = crowd_at_one_operator(site, CROWD).await;
        site.at(0, CALM_MS).await;
        trickle(site, &mut crowd, 1).await;
        let start = site.world.now();
        for _ in 0..10 {
            let reply = crowd[0][0].ask(Request::PadKeys { epoch: 0 }).await;
            assert!(matches!(reply, Some(Reply::PadKeys { .. })));
        }
        assert!(site.world.now().since(start) < Duration::from_millis(180));
    });
}

#[test]
fn no_sheet_is_left_in_a_socket_at_the_close() {
    long_round().run(38, async |site| {
        let mut crowd = crowd(site, CROWD, 7).await;
        site.at(0, -1_100).await;
        trickle(site, &mut crowd, 1).await;
        site.at(0, -20).await;
        let submit = async |caller: &mut Caller| caller.submit(caller.sheet(0, 2)).await;
        let verdicts = join_all(crowd.iter_mut().flatten().map(submit)).await;
        assert!(verdicts.iter().all(Result::is_ok));
    });
}

/// The first sheet of each carrier reaches its sockets 100 ms before the close, and the second just after it.
const TIMELY_AND_LATE: [(u64, i64); 2] = [(2, -100), (3, 1)];

#[test]
fn nor_by_workers_that_stand_still_over_the_close() {
    for has_bid in [true, false] {
        stand_still_over_the_close(has_bid, &TIMELY_AND_LATE[..1]);
    }
}

/// An open bug: `journal/bugs/5140-a-freeze-too-short-to-move-the-close.md`.
#[test]
#[should_panic(expected = "a later frame has made a timely sheet late")]
fn nor_by_workers_that_stand_still_over_the_close_which_take_no_later_one() {
    stand_still_over_the_close(true, &TIMELY_AND_LATE);
}

#[test]
#[should_panic(expected = "a later frame has made a timely sheet late")]
fn nor_on_links_that_have_been_silent_until_then() {
    stand_still_over_the_close(false, &TIMELY_AND_LATE);
}

fn stand_still_over_the_close(has_bid: bool, sendings: &[(u64, i64)]) {
    long_round().run(38, async |site| {
        let mut crowd = crowd(site, CROWD, 7).await;
        site.at(0, -1_100).await;
        if has_bid {
            trickle(site, &mut crowd, 1).await;
        }
        site.at(0, -150).await;
        (0..7).for_each(|operator| site.worker(operator, 0).pause());
        for &(version, millis) in sendings {
            site.at(0, millis).await;
            for caller in crowd.iter().flatten() {
                caller.send(&Request::Submit(vec![caller.sheet(0, version)]));
            }
        }
        site.at(0, 150).await;
        (0..7).for_each(|operator| site.worker(operator, 0).resume());
        site.at(0, 2_000).await;
        let mut timely = Vec::new();
        for callers in &crowd {
            let mut caller = Caller::of(site, 0, callers[0].party).await;
            timely.push(caller.submit(caller.sheet(0, 2)).await);
            assert_eq!(caller.submit(caller.sheet(0, 3)).await, Err(Refusal::Late));
        }
        assert!(
            timely.iter().all(|it| *it == Ok(Basis::AgreedSet)),
            "a later frame has made a timely sheet late: {timely:?}"
        );
    });
}

#[test]
fn nor_at_an_early_close() {
    long_round().run(38, async |site| {
        let mut crowd = crowd(site, CROWD, 7).await;
        site.at(0, CALM_MS - 500).await;
        trickle(site, &mut crowd, 1).await;
        until_just_after_a_beat(site).await;
        let submit = async |caller: &mut Caller| caller.submit(caller.sheet(0, 2)).await;
        let closing = async {
            site.world.sleep(Duration::from_millis(5)).await;
            site.admin.close(Window::first(0)).await;
        };
        let (verdicts, ()) =
            tokio::join!(join_all(crowd.iter_mut().flatten().map(submit)), closing);
        assert!(
            verdicts.iter().all(Result::is_ok),
            "a sheet that came before the early close is refused"
        );
    });
}

#[test]
fn a_forgery_and_a_flood_cost_the_others_of_their_beat_nothing() {
    long_round().run(39, async |site| {
        let mut crowd = crowd_at_one_operator(site, CROWD).await;
        site.at(0, CALM_MS - 500).await;
        trickle(site, &mut crowd, 1).await;
        (0..3).for_each(|operator| site.worker(operator, 0).slow_down(4));
        site.at(0, CALM_MS + 10).await;
        let mut forger = crowd.remove(0).remove(0);
        let mut forged = forger.sheet(0, 2);
        forged.signature.0[0] ^= 1;
        forger.send(&Request::Submit(vec![forged]));
        let flooder = crowd.remove(0).remove(0);
        let sheets = (2..6_000).map(|version| flooder.sheet(0, version));
        flooder.send(&Request::Submit(sheets.collect()));
        for version in 6_000..7_000 {
            flooder.send(&Request::Submit(vec![flooder.sheet(0, version)]));
        }
        let (_, longest) = trickle(site, &mut crowd, 2).await;
        assert!(longest < Duration::from_millis(400));
        let refusal = forger.reply().await;
        assert!(matches!(
            refusal,
            Some(Reply::Refused {
                reason: Refusal::BadSignature,
                ..
            })
        ));
    });
}

#[test]
fn a_link_that_waits_for_the_beat_is_pushed_out_like_any_other() {
    long_round().run(40, async |site| {
        let mut crowd = crowd_at_one_operator(site, 2).await;
        site.at(0, CALM_MS).await;
        trickle(site, &mut crowd, 1).await;
        let oldest = &mut crowd[0][0];
        let _newer = join_all((0..8).map(|_| Caller::of(site, 0, oldest.party))).await;
        assert!(oldest.reply().await.is_none());
        assert!(oldest.has_lost_its_link());
    });
}
