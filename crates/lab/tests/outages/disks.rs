//! Disks hang, or are only slow.

use super::*;

async fn hang_disks(clock: &Clock<'_>, operators: Range<u8>, seconds: Range<f64>) {
    let machines = machines(clock.cluster, operators);
    for (moment, is_hanging) in [(seconds.start, true), (seconds.end, false)] {
        clock.at(moment).await;
        for machine in &machines {
            machine.set_disk_hanging(is_hanging);
        }
    }
}

#[test]
fn disks_that_hang_through_the_rush_move_the_close() {
    for (hanging, dead) in [(0..3, 7..7), (0..1, 5..7)] {
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            futures::join!(
                hang_disks(&clock, hanging, -12.0..3.0),
                power_off(&clock, dead, -15.0..3.0),
            );
        };
        assert_every_bid_got_in(&stage(0, reserving(), script).unwrap());
    }
}

#[test]
fn so_they_do_if_nobody_bids_until_the_last_moment() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let bidders = cluster.bidders.lock().clone().into_iter();
        let bidders: Vec<_> = bidders
            .map(|bidder| cluster.machine(&Member::Bidder(bidder)))
            .collect();
        let hold_bidders = async {
            clock.at(-11.0).await;
            bidders.iter().for_each(Machine::pause);
            clock.at(-0.3).await;
            bidders.iter().for_each(Machine::resume);
        };
        futures::join!(hang_disks(&clock, 0..3, -12.0..3.0), hold_bidders);
    };
    assert_every_bid_got_in(&stage(0, reserving(), script).unwrap());
}

#[test]
fn even_if_they_only_begin_to_hang_in_the_last_seconds() {
    for start in [-3.5, -2.9, -2.3, -1.7, -1.1] {
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            let bidders = cluster.bidders.lock().clone().into_iter();
            let bidders: Vec<_> = bidders
                .map(|bidder| cluster.machine(&Member::Bidder(bidder)))
                .collect();
            let hold_bidders = async {
                clock.at(-11.0).await;
                bidders.iter().for_each(Machine::pause);
                clock.at(-0.3).await;
                bidders.iter().for_each(Machine::resume);
            };
            futures::join!(hang_disks(&clock, 0..3, start..3.0), hold_bidders);
        };
        let staged = stage(0, reserving(), script).unwrap();
        assert_eq!(moves(&staged).len(), 1, "from {start} s");
        assert_every_bid_got_in(&staged);
    }
}

/// Such a hang takes less of the rush than an outage does, and need not move the close.
#[test]
fn disks_that_begin_to_hang_in_the_last_second_cost_no_bid_from_before_it() {
    for start in [-0.9, -0.8, -0.6, -0.3] {
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            let bidders = cluster.bidders.lock().clone().into_iter();
            let bidders: Vec<_> = bidders
                .map(|bidder| cluster.machine(&Member::Bidder(bidder)))
                .collect();
            let hold_bidders = async {
                clock.at(-11.0).await;
                bidders.iter().for_each(Machine::pause);
                clock.at(-1.0).await;
                bidders.iter().for_each(Machine::resume);
            };
            futures::join!(hang_disks(&clock, 0..3, start..3.0), hold_bidders);
        };
        assert_every_bid_got_in(&stage(0, reserving(), script).unwrap());
    }
}

#[test]
fn a_grant_that_waits_for_the_disks_for_three_seconds_moves_the_close() {
    let script =
        async |cluster: &Cluster| hang_disks(&Clock::of(cluster).await, 0..3, -10.1..-7.0).await;
    assert_eq!(moves(&stage(0, reserving(), script).unwrap()).len(), 1);
}

#[test]
fn two_disks_that_hang_move_nothing_even_with_two_cheaters() {
    let script =
        async |cluster: &Cluster| hang_disks(&Clock::of(cluster).await, 0..2, -12.0..3.0).await;
    let staged = stage(0, with_two_cheaters(reserving()), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}

/// Grants wait for 1.5 s, and later commits for 3 s.
#[test]
fn nor_do_seven_that_are_only_slow() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        hang_disks(&clock, 0..7, -10.1..-8.5).await;
        hang_disks(&clock, 0..7, -6.0..-3.0).await;
    };
    let staged = stage(0, reserving(), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}
