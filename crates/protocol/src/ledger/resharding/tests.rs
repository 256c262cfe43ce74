use crate::{
    fixtures::{header, held_seal, ledger, motion, party, sheet},
    ledger::{Entry, Ledger, Rejection},
    limits::Capacity,
    motion::Change,
    sheet::Refusal,
};
use bulkhead_primitives::{OperatorId, Window};

fn window(round: u64) -> Window {
    Window {
        round,
        ..Window::first(0)
    }
}

fn reshard(ledger: &mut Ledger, shards: u16, capacity: Capacity) -> Result<(), Rejection> {
    ledger.apply(&motion(
        ledger,
        Change::Reshard {
            deployment: 0,
            shards,
            capacity,
        },
    ))
}

fn fill(ledger: &mut Ledger, round: u64, shards: std::ops::Range<u16>) -> Result<(), Rejection> {
    for index in shards {
        for signer in 0..5 {
            let seal = held_seal(ledger, window(round).shard(index), OperatorId(signer));
            ledger.apply(&Entry::Seal(seal))?;
        }
    }
    Ok(())
}

#[test]
fn the_open_rounds_keep_their_shards_and_the_next_needs_all_the_new_ones() {
    let mut ledger = ledger(1);
    reshard(&mut ledger, 2, Capacity::UNLIMITED).unwrap();
    let refusal = |ledger: &Ledger, round, index| {
        let mut header = header(window(round).shard(index), party(1), 0);
        header.bids[0].auction = 0;
        sheet(ledger, header).inspect(ledger).err()
    };
    assert_eq!(refusal(&ledger, 0, 0), None);
    // A final refusal would be a false one if our ledger lacked a motion.
    assert_eq!(refusal(&ledger, 2, 5), Some(Refusal::NotReady));

    for round in 0..3 {
        fill(&mut ledger, round, 0..1).unwrap();
    }
    assert_eq!(refusal(&ledger, 2, 0), Some(Refusal::WrongShard));
    assert_eq!(ledger.deployments()[0].first_open(), window(2));
    fill(&mut ledger, 2, 1..2).unwrap();
    assert_eq!(ledger.deployments()[0].first_open(), window(3));
    let copy = bulkhead_primitives::codec::encode(&ledger.snapshot());
    assert_eq!(
        bulkhead_primitives::codec::decode(&copy),
        Ok(ledger.snapshot())
    );
}

#[test]
fn the_backlog_does_not_pass_a_shard_that_has_ended_without_its_voucher() {
    let mut ledger = ledger(2);
    reshard(&mut ledger, 1, Capacity::UNLIMITED).unwrap();
    for (round, shards) in [(0, 2), (1, 2), (2, 1)] {
        fill(&mut ledger, round, 0..shards).unwrap();
    }
    for round in [3, 4] {
        assert_eq!(fill(&mut ledger, round, 0..1), Err(Rejection::OutOfTurn));
        ledger.state.deployments[0].add_voucher_of(window(round - 3).shard(1));
        fill(&mut ledger, round, 0..1).unwrap();
    }
    fill(&mut ledger, 5, 0..1).unwrap();
}

#[test]
fn fewer_shards_must_have_room_for_what_is_listed_ahead() {
    let mut ledger = ledger(2);
    let auction = ledger.deployments()[0].auctions(0)[0].to_vec();
    let listing = Change::List {
        deployment: 0,
        round: 5,
        first: 0,
        parameters: vec![auction; 200],
    };
    ledger.apply(&motion(&ledger, listing)).unwrap();
    let capacity = Capacity {
        auctions: 100,
        ..Capacity::UNLIMITED
    };
    assert!(matches!(
        reshard(&mut ledger, 1, capacity),
        Err(Rejection::NotNow(_))
    ));
    assert!(matches!(
        reshard(&mut ledger, 0, capacity),
        Err(Rejection::Invalid(_))
    ));
    assert_eq!(reshard(&mut ledger, 3, capacity), Ok(()));
}
