//! Is a window with one close safe, when a move opens shards again that were full?
//!
//! There are four operators, so a quorum is three. Operators 0 to 2 are honest. The cheater is not a
//! process: it is taken to sight, receipt, ack, report and refuse everything, and it seals any set of
//! sighted sheets. A *cell* is one of the two shards of one window. A cell without workers stands for
//! any behaviour of theirs: it gains seals or moves whenever the ledger allows.
//!
//! There are no clocks. A worker may close at any step, which covers closes by hand. A move needs no
//! reports, which covers stale and hoarded ones. Each worker's ledger lags as it likes. Operator 0 may
//! restart on an empty disk, while its old process goes on giving receipts.
//!
//! **No real code** runs here. `bulkhead_intake`'s tests `one_close` hold the code to the same rules.
//! Left out are S7, quotas, roll calls, the fetching of books, all timing, and a revocation together
//! with a restart. The example `larger_closes` has the searches that take too long for a test.

mod model;
mod rules;

use model::*;
use rules::*;
use stateright::{Checker, HasDiscoveries};

const RESTART: Size = Size {
    restart: true,
    ..SMALLEST
};
const REVOCATION: Size = Size {
    moves: 1,
    revocation: true,
    ..SMALLEST
};

/// Another design that is safe by itself: a full shard is final once every shard has a seal.
const EARLY_RULES: Rules = Rules {
    verdicts: When::FullAndAllSealed,
    recovery_ends: When::FullAndAllSealed,
    party_seals_end: When::FullAndAllSealed,
    revocation_reported: When::FullAndAllSealed,
    ..RULES
};

fn assert_holds(rules: Rules, size: Size) {
    println!("{} states", assert_sound(OneClose { rules, size }, 2));
}

/// Searches for a breach of one promise, so that an easier breach of another does not hide it.
fn assert_breaks(rules: Rules, size: Size, promise: &'static str) {
    let search = search(OneClose { rules, size });
    let search = search.finish_when(HasDiscoveries::AnyOf([promise].into()));
    let run = search.spawn_dfs().join().assert_any_discovery(promise);
    println!("{:?}", run.into_actions());
}

#[test]
fn one_close_is_safe_with_a_restart_on_an_empty_disk() {
    assert_holds(RULES, RESTART);
}

#[test]
fn one_close_is_safe_with_two_sheets() {
    assert_holds(
        RULES,
        Size {
            sheets: [2, 0, 0, 0],
            ..SMALLEST
        },
    );
}

#[test]
fn one_close_is_safe_in_the_later_of_two_windows() {
    assert_holds(RULES, LATER_WINDOW);
}

#[test]
fn one_close_is_safe_in_the_earlier_of_two_windows() {
    assert_holds(
        RULES,
        Size {
            sheets: [1, 0, 0, 0],
            ..LATER_WINDOW
        },
    );
}

#[test]
fn one_close_is_safe_with_a_revocation() {
    assert_holds(RULES, REVOCATION);
}

#[test]
fn the_early_rules_are_safe_unless_they_are_weakened() {
    assert_holds(EARLY_RULES, REVOCATION);
}

#[test]
fn a_move_that_covers_one_shard_gives_rivals_two_closes() {
    let rules = Rules {
        move_covers_all_shards: false,
        ..RULES
    };
    assert_breaks(rules, SMALLEST, ONE_COUNT);
}

#[test]
fn a_verdict_on_a_full_shard_refuses_a_sheet_that_counts() {
    let rules = Rules {
        verdicts: When::Full,
        ..RULES
    };
    assert_breaks(rules, SMALLEST, REFUSED_DOES_NOT);
}

#[test]
fn a_verdict_on_a_full_shard_saves_a_sheet_that_is_lost() {
    let rules = Rules {
        verdicts: When::Full,
        ..RULES
    };
    assert_breaks(rules, SMALLEST, SAVED_COUNTS);
}

#[test]
fn a_recovery_that_ends_on_a_full_shard_loses_a_sheet() {
    let rules = Rules {
        recovery_ends: When::Full,
        ..RULES
    };
    assert_breaks(rules, RESTART, SAVED_COUNTS);
}

#[test]
fn a_revocation_that_is_reported_on_a_full_shard_does_not_hold() {
    let rules = Rules {
        revocation_reported: When::Full,
        ..RULES
    };
    assert_breaks(rules, REVOCATION, REVOCATION_HOLDS);
}

#[test]
fn a_move_that_deletes_party_seals_undoes_a_revocation() {
    let rules = Rules {
        move_keeps_party_seals: false,
        ..RULES
    };
    assert_breaks(rules, REVOCATION, REVOCATION_HOLDS);
}

#[test]
fn party_seals_that_follow_the_verdicts_strike_a_saved_sheet() {
    let rules = Rules {
        party_seals_end: When::Agreed,
        ..EARLY_RULES
    };
    assert_breaks(rules, REVOCATION, SAVED_COUNTS);
}

#[test]
fn a_move_that_leaves_the_logged_seals_mixes_two_closes() {
    let rules = Rules {
        move_deletes_seals: false,
        ..RULES
    };
    assert_breaks(rules, SMALLEST, ONE_COUNT);
}

#[test]
fn a_move_that_leaves_the_seals_of_later_windows_does_too() {
    let rules = Rules {
        move_deletes_later_seals: false,
        ..RULES
    };
    assert_breaks(rules, LATER_WINDOW, ONE_COUNT);
}

#[test]
fn early_verdicts_are_wrong_if_a_sealed_shard_may_ask_for_a_move() {
    let rules = Rules {
        move_needs_unsealed_shard: false,
        ..EARLY_RULES
    };
    assert_breaks(rules, SMALLEST, REFUSED_DOES_NOT);
}

#[test]
fn a_move_of_an_agreed_window_changes_its_set() {
    let rules = Rules {
        move_needs_unsealed_shard: false,
        move_needs_open_window: false,
        ..RULES
    };
    assert_breaks(rules, SMALLEST, SET_IS_FINAL);
}

#[test]
fn a_seal_from_before_a_move_loses_a_sheet() {
    let rules = Rules {
        seal_needs_count: false,
        ..RULES
    };
    assert_breaks(rules, SMALLEST, SAVED_COUNTS);
}

#[test]
fn a_logged_seal_that_closes_nobody_loses_a_sheet() {
    let rules = Rules {
        logged_seal_closes: false,
        ..RULES
    };
    assert_breaks(rules, RESTART, SAVED_COUNTS);
}

#[test]
fn a_full_shard_that_never_opens_again_stops_the_window() {
    let rules = Rules {
        full_shard_reopens: false,
        ..RULES
    };
    assert_breaks(rules, SMALLEST, NEVER_STUCK);
}

#[test]
fn a_copy_that_stays_pinned_to_a_deleted_seal_gives_a_wrong_verdict() {
    let rules = Rules {
        move_unpins_books: false,
        ..RULES
    };
    assert_breaks(
        rules,
        Size {
            moves: 1,
            ..SMALLEST
        },
        REFUSED_DOES_NOT,
    );
}

#[test]
fn a_schedule_that_counts_by_shard_gives_a_window_two_counts() {
    let rules = Rules {
        schedule_is_by_window: false,
        ..RULES
    };
    assert_breaks(rules, LATER_WINDOW, ONE_COUNT);
}
