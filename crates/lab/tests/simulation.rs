//! The whole system in the simulator. Never change a seed to make a test pass: mend the system.

use bulkhead_lab::simulate::{Size, simulate};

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
fn so_does_one_with_all_640_bidders() {
    simulate(1, Size::AllBidders).unwrap();
}

/// A bidder waited for ever to learn the epoch of a round that the operators had forgotten, or the driver of a
/// bidder deadlocked. These are two of 42.
#[test]
fn a_bidder_that_lags_catches_up() {
    passes([26, 58]);
}

/// A restart just after a deployment made shards rebuild although no disk was lost, and too few were left.
#[test]
fn a_shard_that_was_never_served_needs_no_rebuilding() {
    passes([266, 497]);
}

/// A disk that was lost halfway through the first ceremony stopped it for good.
#[test]
fn the_first_ceremony_outlasts_a_lost_disk() {
    passes([501, 621, 1_456]);
}

/// A shard moved off a worker while as many operators were faulty as may be, and could never rebuild.
#[test]
fn a_move_is_not_a_lost_disk() {
    passes([2_228, 3_078]);
}

/// A paused worker's shard moved, and moved back before it was rebuilt, while a cheater kept silent.
#[test]
fn a_pause_is_not_a_lost_disk() {
    passes([183]);
}

/// A cheater showed a bidder somebody else's excerpt, so that two readings of one window had different auctions.
#[test]
fn a_cheater_cannot_add_to_what_a_bidder_reads() {
    passes([207_419]);
}

/// Replaced disks got back only the seeds that a window needed, so a bidder that had been away could never read its results.
#[test]
fn old_results_can_be_read_after_disks_are_replaced() {
    passes([281_937, 282_192, 287_843]);
}

/// One of only five voters had skipped a view, and waited minutes for its certificate.
#[test]
fn the_log_goes_on_when_a_voter_has_skipped_a_view() {
    passes([310_868, 316_178]);
}

/// The simulation killed two operators while a third, which it took to be back, had still to rebuild.
#[test]
fn an_operator_is_not_back_before_it_serves_a_new_deployment() {
    passes([317_191]);
}

/// A cheater kept asking for the oldest results, and the control nodes did little but read them from slow disks.
#[test]
fn a_flood_of_questions_does_not_hold_up_results() {
    passes([342_235]);
}

/// The deadline fell while disks were still being wiped in turn.
#[test]
fn an_operator_that_is_wiped_late_has_time_to_rejoin() {
    passes([345_546]);
}

/// With only five voters on a lossy network, view after view failed, and each took twice as long as the last.
#[test]
fn the_log_goes_on_when_proposals_are_lost() {
    passes([422_126, 425_276]);
}

/// The simulation's own mistakes: its bidders skipped windows after a restart, and its deadline could fall
/// before the faults had ended.
#[test]
fn bidders_read_every_window_however_long_the_faults_last() {
    passes([2_005, 2_967, 3_068]);
}

#[test]
fn a_seed_replays_exactly() {
    let run = || simulate(24, Size::Small).unwrap();
    assert_eq!(run(), run());
}
