//! What a ledger costs as it grows. The tests of open bugs ask for what should happen, and are expected to fail.

use super::*;
use crate::motion::Bidder;
use bulkhead_primitives::{Digest, SecretKey, codec};

/// A node's readers hold the ledger from before each motion.
#[test]
fn a_listing_in_many_motions_takes_linear_work() {
    let mut ledger = ledger(1);
    let mut copied = 0;
    for first in (0..1_000).step_by(10) {
        let older = ledger.clone();
        enact(&mut ledger, list(0, 7, first, 0..10)).unwrap();
        let [old, new] = [&older, &ledger].map(|it| it.deployments()[0].auctions(7));
        let rows = old.iter().zip(new.iter());
        copied += rows
            .filter(|(old, new)| old.as_ptr() != new.as_ptr())
            .count();
    }
    assert!(
        copied <= 10 * 1_000,
        "each motion copies the whole listing: {copied} rows for 1,000"
    );
}

/// Finding 1451. Every worker holds every party's key.
#[test]
#[should_panic(expected = "the parties alone take more memory than the capacity states")]
fn admitted_parties_are_held_against_the_memory() {
    let mut ledger = ledger(1);
    let capacity = Capacity {
        memory_bytes: 1 << 16,
        ..CAPACITY
    };
    enact(&mut ledger, resize(0, capacity)).unwrap();
    let before = codec::encode(&ledger.snapshot()).len();
    let reader = |number: u32| Bidder {
        party: crate::fixtures::party(number),
        key: SecretKey::from_seed(&Digest::of("reader", &number).0)
            .public()
            .clone(),
        quota: Quota {
            bids: 0,
            sheets: 0,
            slots: 0,
            postings: 0,
            borrows: false,
            is_default: false,
        },
    };
    for first in (100..2_100).step_by(100) {
        let bidders = (first..first + 100).map(reader).collect();
        if enact(
            &mut ledger,
            Change::Admit {
                deployment: 0,
                bidders,
            },
        )
        .is_err()
        {
            break;
        }
    }
    let taken = (codec::encode(&ledger.snapshot()).len() - before) as u64;
    assert!(
        taken <= capacity.memory_bytes,
        "the parties alone take more memory than the capacity states: {taken} bytes"
    );
}

/// Finding 1462.
#[test]
#[should_panic(expected = "a snapshot grows with every motion")]
fn motions_that_leave_all_as_it_was_leave_the_snapshot_as_large() {
    let mut ledger = ledger(1);
    let [earlier, later] = [(); 2].map(|()| {
        for _ in 0..200 {
            enact(&mut ledger, resize(0, CAPACITY)).unwrap();
        }
        codec::encode(&ledger.snapshot()).len()
    });
    assert!(
        later < earlier + 200,
        "a snapshot grows with every motion: from {earlier} to {later} bytes"
    );
}
