//! The whole system in the simulator. Never change a seed to make a test pass: mend the system.
//!
//! A seed that once failed is kept, with what went wrong then. It does not guard that mend: any
//! change of timing gives it another schedule, which may never reach the place again. So these
//! tests are named for their seeds and claim nothing more. Where a test stages the fault on
//! purpose, the comment names it, and that test is the guard.

use bulkhead_lab::simulate::{Size, simulate, simulate_default_policy};

fn passes(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        if let Err(error) = simulate(seed, Size::Small) {
            panic!("seed {seed} failed: {error}");
        }
    }
}

#[test]
fn the_first_seeds_keep_every_promise() {
    passes(0..12);
}

#[test]
fn the_next_seeds_keep_every_promise() {
    passes(12..24);
}

#[test]
fn seeds_with_more_programs_and_faults_keep_every_promise() {
    passes(1_000..1_008);
}

#[test]
fn seeds_with_programs_for_slow_networks_keep_every_promise() {
    passes(1_000_000..1_000_010);
}

#[test]
fn seeds_whose_clocks_may_jump_by_hours_keep_every_promise() {
    passes(3_000_000..3_000_006);
}

#[test]
fn seeds_whose_disks_fail_as_they_do_on_linux_keep_every_promise() {
    passes(6_000_000..6_000_008);
}

#[test]
fn seeds_with_postings_and_groups_keep_every_promise() {
    passes(31_000_020..31_000_028);
}

#[test]
fn seeds_whose_loads_last_keep_every_promise() {
    passes(200_000_000..200_000_010);
}

#[test]
fn seeds_with_spares_and_changing_shards_keep_every_promise() {
    passes(9_700_000..9_700_008);
}

#[test]
fn seeds_whose_parties_borrow_keep_every_promise() {
    passes(46_000_000..46_000_012);
}

#[test]
fn seeds_with_floors_and_plans_keep_every_promise() {
    passes(230_000_000..230_000_012);
}

#[test]
fn seeds_with_starved_machines_and_denials() {
    passes(300_000_000..300_000_012);
}

#[test]
fn seeds_keep_every_promise_however_many_are_killed_or_rebooted() {
    for seed in (0..8).chain(3_500_000..3_500_004) {
        if let Err(error) = simulate_default_policy(seed, Size::Small) {
            panic!("seed {seed} failed: {error}");
        }
    }
}

#[test]
fn so_does_one_with_all_640_bidders() {
    simulate(1, Size::AllBidders).unwrap();
}

/// A bidder waited for ever to learn the epoch of a round that the operators had forgotten, or the
/// driver of a bidder deadlocked. These are two of 42. Staged in `client`:
/// `a_winner_that_is_away_until_the_ledger_has_forgotten_its_round_still_reads_its_award`.
#[test]
fn seeds_26_and_58_still_pass() {
    passes([26, 58]);
}

/// A restart just after a deployment made shards rebuild although no disk was lost, and too few
/// were left. Staged in `coming_back`:
/// `a_restart_between_a_deployment_and_a_workers_first_write_is_no_lost_disk`.
#[test]
fn seeds_266_and_497_still_pass() {
    passes([266, 497]);
}

/// A disk that was lost halfway through the first ceremony stopped it for good.
/// Staged in `control`: `the_ceremony_outlasts_two_disks_lost_at_any_moment`.
#[test]
fn seeds_501_621_and_1456_still_pass() {
    passes([501, 621, 1_456]);
}

/// A shard moved off a worker while as many operators were faulty as may be, and could never
/// rebuild. Staged in `lab`: `a_shard_that_cannot_rebuild_after_a_move_takes_over_the_old_disk`.
#[test]
fn seeds_2228_and_3078_still_pass() {
    passes([2_228, 3_078]);
}

/// A paused worker's shard moved, and moved back before it was rebuilt, while a cheater kept
/// silent. Staged in `lab`:
/// `a_worker_that_was_only_paused_hands_its_disk_over_without_an_administrator`.
#[test]
fn seed_183_still_passes() {
    passes([183]);
}

/// A cheater showed a bidder somebody else's excerpt, so that two readings of one window had
/// different auctions. Staged in `client`: `true_results_that_were_not_asked_for_are_left_out`.
#[test]
fn seed_207419_still_passes() {
    passes([207_419]);
}

/// Replaced disks got back only the seeds that a window needed, so a bidder that had been away
/// could never read its results. Staged in `control`:
/// `seeds_that_are_kept_for_bidders_outlive_every_disk`.
#[test]
fn seeds_281937_282192_and_287843_still_pass() {
    passes([281_937, 282_192, 287_843]);
}

/// One of only five voters had skipped a view, and waited minutes for its certificate.
/// Staged in `consensus`: `the_fifth_voter_has_missed_a_view_and_two_that_saw_it_are_dead`.
#[test]
fn seeds_310868_and_316178_still_pass() {
    passes([310_868, 316_178]);
}

/// The simulation killed two operators while a third, which it took to be back, had still to
/// rebuild.
#[test]
fn seed_317191_still_passes() {
    passes([317_191]);
}

/// A cheater kept asking for the oldest results, and the control nodes did little but read them
/// from slow disks. Staged in `control`:
/// `a_cheater_that_keeps_asking_for_old_results_holds_up_no_new_ones`.
#[test]
fn seed_342235_still_passes() {
    passes([342_235]);
}

/// The deadline fell while disks were still being wiped in turn.
#[test]
fn seed_345546_still_passes() {
    passes([345_546]);
}

/// With only five voters on a lossy network, view after view failed, and each took twice as long as
/// the last. Staged in `consensus`:
/// `five_voters_are_not_held_up_for_long_by_a_network_that_loses_frames`.
#[test]
fn seeds_422126_and_425276_still_pass() {
    passes([422_126, 425_276]);
}

/// The simulation's own mistakes: its bidders skipped windows after a restart, and its deadline
/// could fall before the faults had ended.
#[test]
fn seeds_2005_2967_and_3068_still_pass() {
    passes([2_005, 2_967, 3_068]);
}

#[test]
fn a_seed_replays_exactly() {
    let run = || simulate(24, Size::Small).unwrap();
    assert_eq!(run(), run());
}

/// A new control node judged by ages which of two workers was the replaced one, and refused the
/// successor for good. Staged in `seats`.
#[test]
fn seed_2036538_still_passes() {
    passes([2_036_538]);
}

/// No further disk may be taken before the shards that were added later have recovered too.
#[test]
fn disks_that_are_lost_in_turn_after_a_change_of_shards_cost_no_result() {
    passes([71_202_539, 71_202_555]);
}
