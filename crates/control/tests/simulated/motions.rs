//! What a node tells its administrator of a motion stays true. The cheaters here run unchanged
//! nodes, and only pick their moment.

use crate::{
    cluster::{ALL, Cluster},
    simulate,
};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    admin::{Phase, Reply, Request},
    fixtures::{bidder_key, party},
    limits::Quota,
    motion::{APPROVAL_ROUNDS, Bidder, Change, Motion, Schedule},
};
use futures::future::join_all;
use rand::RngExt;
use std::time::Duration;

const A_WHILE: Duration = Duration::from_secs(10);
const RETIRE: Motion = Motion {
    serial: 0,
    change: Change::Retire { deployment: 0 },
};

fn schedule(cluster: &Cluster) -> Schedule {
    cluster.told(6, 0, |told| {
        told.ledger.as_ref().unwrap().deployments()[0].schedule()
    })
}

fn reschedule(serial: u64, schedule: Schedule) -> Motion {
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    Motion { serial, change }
}

async fn approve_for_a_while(cluster: &Cluster, operators: &[u8], motion: Motion) -> Option<Reply> {
    let approval = cluster.approve(operators, motion);
    cluster.world.host().timeout(A_WHILE, approval).await
}

async fn clear_rounds(cluster: &Cluster, rounds: u64) {
    for round in (9..rounds).step_by(10) {
        cluster.clear(&ALL, round).await;
    }
}

#[test]
fn one_cheater_cannot_enact_a_motion_that_was_declined() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let first = Schedule {
            round: 0,
            close: cluster.world.now() + Duration::from_secs(3),
            period: Duration::from_secs(1),
        };
        cluster.enact(&ALL, reschedule(0, first)).await;
        cluster.pass(1).await;
        let later = |hours: u32| Schedule {
            close: first.close + hours * Duration::from_secs(3600),
            ..first
        };

        // Four administrators want another hour, but the window is sealed before a fifth comes.
        let approve = async |operator| cluster.approve(&[operator], reschedule(1, later(1))).await;
        let go_on = async {
            cluster.pass(2).await;
            cluster.ask(1, Request::Close(Window::first(0))).await;
            // Rounds go by, and they agree on something else.
            cluster.clear(&ALL, 9).await;
            cluster.enact(&ALL[1..], reschedule(1, later(5))).await;
        };
        let (replies, ()) = futures::join!(join_all([1, 2, 3, 4].map(approve)), go_on);
        let is_declined = |reply: &Reply| matches!(reply, Reply::Declined { .. });
        assert!(replies.iter().all(is_declined), "{replies:?}");

        approve_for_a_while(cluster, &[0], reschedule(1, later(1))).await;
        cluster.pass(5).await;
        assert_eq!(
            schedule(cluster),
            later(5),
            "a motion that every honest approver saw declined has undone a later one"
        );
    });
}

fn two_cheaters_come_after(give_up: impl AsyncFn(&Cluster)) {
    simulate(1, async |cluster| {
        cluster.start().await;
        assert_eq!(approve_for_a_while(cluster, &[2, 3, 4], RETIRE).await, None);
        give_up(cluster).await;
        cluster.pass(2).await;
        let is_waiting = |operator: &u8| !cluster.status(*operator).motions.is_empty();
        assert!(!ALL.iter().any(is_waiting), "a status shows the motion");
        assert_eq!(
            approve_for_a_while(cluster, &[0, 1], RETIRE).await,
            None,
            "two cheaters have retired the rule"
        );
        // The administrators can still change their minds.
        cluster.enact(&[2, 3, 4], RETIRE).await;
    });
}

#[test]
fn two_cheaters_cannot_enact_a_motion_whose_three_approvers_have_restarted() {
    two_cheaters_come_after(async |cluster| {
        for operator in [2, 3, 4] {
            cluster.boot(operator);
            cluster.ready(&[operator]).await;
        }
    });
}

#[test]
fn two_cheaters_cannot_enact_a_motion_that_was_given_up_many_rounds_ago() {
    two_cheaters_come_after(async |cluster| clear_rounds(cluster, APPROVAL_ROUNDS + 10).await);
}

#[test]
fn administrators_that_keep_asking_arrive_at_one_motion_however_many_rounds_apart() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let fifth = async {
            clear_rounds(cluster, APPROVAL_ROUNDS + 10).await;
            cluster.enact(&[6], RETIRE).await;
        };
        futures::join!(cluster.enact(&ALL[..4], RETIRE), fifth);
        // So does one that comes late.
        cluster.enact(&[5], RETIRE).await;
    });
}

/// All seven are honest, and the network is calm. The schedule comes within milliseconds of a close.
#[test]
fn a_schedule_at_the_close_takes_effect_exactly_if_five_approve_and_none_is_told_otherwise() {
    simulate(40, async |cluster| {
        cluster.start_resting().await;
        let period = Duration::from_secs(20_000);
        let wanted = Schedule {
            round: 0,
            close: cluster.world.now() + period,
            period,
        };
        let delay = Duration::from_micros(cluster.world.rng().random_range(0..6_000));
        let approve =
            async |operator| approve_for_a_while(cluster, &[operator], reschedule(0, wanted)).await;
        let approving = async {
            cluster.world.sleep(delay).await;
            join_all(ALL.map(approve)).await
        };
        let (replies, ()) = futures::join!(approving, cluster.clear(&ALL, 0));
        cluster.pass(2).await;
        let count = |is: fn(&Reply) -> bool| replies.iter().flatten().filter(|it| is(it)).count();
        let declined = count(|reply| matches!(reply, Reply::Declined { .. }));
        let refused = count(|reply| matches!(reply, Reply::Refused { .. }));
        let enacted = count(|reply| matches!(reply, Reply::Enacted { .. }));
        assert_eq!(declined, 0, "it is refused only for now");
        assert_eq!(schedule(cluster) == wanted, refused <= 2, "{replies:?}");
        assert_eq!(enacted, if refused <= 2 { 7 - refused } else { 0 });
    });
}

#[test]
fn an_attempt_that_was_refused_for_now_is_not_approved_when_its_repeat_arrives() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let party = party(0);
        let revocation = Motion {
            serial: 0,
            change: Change::Revoke {
                deployment: 0,
                party,
            },
        };
        let request = Request::Approve {
            motion: revocation.clone(),
            attempt: 7,
        };
        let all_refuse = async || {
            let replies = join_all(ALL.map(|it| cluster.ask(it, request.clone()))).await;
            let is_refusal = |reply: &Reply| matches!(reply, Reply::Refused { .. });
            assert!(replies.iter().all(is_refusal), "{replies:?}");
        };
        all_refuse().await;
        let bidder = Bidder {
            party,
            key: bidder_key(party).public().clone(),
            quota: Quota::UNLIMITED,
        };
        let change = Change::Admit {
            deployment: 0,
            bidders: vec![bidder],
        };
        cluster.enact(&ALL, Motion { serial: 0, change }).await;
        cluster.pass(1).await;
        all_refuse().await;
        cluster.enact(&ALL, revocation).await;
    });
}

#[test]
fn a_node_that_is_cut_off_does_not_tell_its_administrator_that_it_has_caught_up() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let catch_up = |nonce| cluster.ask(6, Request::CatchUp { nonce });
        assert_eq!(catch_up(1).await, Reply::CaughtUp { nonce: 1 });
        let ours = cluster.control(6);
        for peer in 0..6 {
            cluster.world.cut(&ours, &cluster.control(peer));
            cluster.world.cut(&cluster.control(peer), &ours);
        }
        cluster.enact(&ALL[..6], RETIRE).await;
        let host = cluster.world.host();
        assert_eq!(host.timeout(A_WHILE, catch_up(2)).await, None);

        for peer in 0..6 {
            cluster.world.mend(&ours, &cluster.control(peer));
            cluster.world.mend(&cluster.control(peer), &ours);
        }
        assert_eq!(catch_up(3).await, Reply::CaughtUp { nonce: 3 });
        let Reply::Status(status) = cluster.ask(6, Request::Status).await else {
            panic!("a status was asked for");
        };
        assert!(status.deployments[0].last_round.is_some());
    });
}

/// Nothing but the log can end a signature that others hold. So the node must not look as if it had.
#[test]
fn a_restarted_node_neither_declines_nor_says_ready_while_its_old_approval_stands() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let four = [0, 1, 2, 6];
        assert_eq!(approve_for_a_while(cluster, &four, RETIRE).await, None);
        let ours = cluster.control(6);
        for peer in 0..6 {
            cluster.world.cut(&ours, &cluster.control(peer));
            cluster.world.cut(&cluster.control(peer), &ours);
        }
        cluster.boot(6);
        assert_eq!(approve_for_a_while(cluster, &[6], RETIRE).await, None);
        assert_ne!(cluster.status(6).phase, Phase::Ready);

        // The approval of operator 6 is among the five.
        cluster.enact(&[3], RETIRE).await;
        for peer in 0..6 {
            cluster.world.mend(&ours, &cluster.control(peer));
            cluster.world.mend(&cluster.control(peer), &ours);
        }
        cluster.ready(&[6]).await;
        assert!(cluster.status(6).deployments[0].last_round.is_some());
    });
}

/// Finding 293, which cannot be mended: its peers cannot know of the restart.
#[test]
#[should_panic(expected = "an approval from before a restart has counted")]
fn a_restart_takes_an_approval_back_even_while_the_node_is_cut_off() {
    simulate(1, async |cluster| {
        cluster.start().await;
        approve_for_a_while(cluster, &[0, 1, 2, 6], RETIRE).await;
        let ours = cluster.control(6);
        for peer in 0..6 {
            cluster.world.cut(&ours, &cluster.control(peer));
            cluster.world.cut(&cluster.control(peer), &ours);
        }
        cluster.boot(6);
        let outcome = approve_for_a_while(cluster, &[3], RETIRE).await;
        assert_eq!(
            outcome, None,
            "an approval from before a restart has counted"
        );
    });
}

#[test]
fn one_that_says_ready_has_taken_its_approval_back() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let four = [0, 1, 2, 6];
        assert_eq!(approve_for_a_while(cluster, &four, RETIRE).await, None);
        cluster.boot(6);
        cluster.ready(&[6]).await;
        assert_eq!(approve_for_a_while(cluster, &[3], RETIRE).await, None);
    });
}

/// Without `--round`, each administrator's schedule names the round that is open when it asks.
#[test]
fn administrators_who_give_one_time_across_a_close_are_each_told_the_fate_of_their_own_schedule() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let period = Duration::from_secs(20_000);
        let close = cluster.world.now() + period;
        let from = |round| Schedule {
            round,
            close,
            period,
        };
        let early = async |operator| cluster.approve(&[operator], reschedule(0, from(0))).await;
        let late = async {
            cluster.pass(2).await;
            cluster.clear(&ALL, 0).await;
            cluster.enact(&ALL[2..], reschedule(0, from(1))).await;
        };
        let (replies, ()) = futures::join!(join_all([0, 1].map(early)), late);
        let is_declined = |reply: &Reply| matches!(reply, Reply::Declined { .. });
        assert!(replies.iter().all(is_declined), "{replies:?}");

        let again = cluster.approve(&ALL, reschedule(0, from(0))).await;
        assert!(is_declined(&again), "{again:?}");
        cluster.pass(5).await;
        assert_eq!(schedule(cluster), from(1));
    });
}
