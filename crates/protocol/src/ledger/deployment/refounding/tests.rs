use crate::{
    fixtures::*,
    genesis::{NewEpoch, SignedEpoch},
    ledger::{Entry, Ledger},
    motion::{Change, Schedule},
    results::Head,
    sheet::{Header, Refusal, are_signed},
};
use bulkhead_mpc_core::Seeds;
use bulkhead_primitives::{Committee, Digest, OperatorId, Window};

fn window(round: u64) -> Window {
    Window {
        round,
        ..Window::first(0)
    }
}

fn after_rounds(rounds: u64) -> Ledger {
    let mut ledger = ledger(1);
    for round in 0..rounds {
        for signer in 0..5 {
            let seal = held_seal(&ledger, window(round).shard(0), OperatorId(signer));
            ledger.apply(&Entry::Seal(seal)).unwrap();
        }
    }
    ledger
}

#[test]
fn no_mask_or_pad_of_the_old_cluster_covers_anything_new() {
    let old = after_rounds(3);
    let mut new = refounded(&old, &[2]);
    let [before, after] = [&old, &new].map(|it| it.deployments()[0].clone());
    assert_eq!((after.epoch_of(1), after.epoch_of(2)), (0, 1));
    assert_eq!(new.seed_commitments(1), None);
    assert!(after.circuits_of(1).serial.0 > before.circuits().serial.0 + 1000);

    let seeds = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 1).remove(0);
    let early_keys = |ledger: &Ledger, round| {
        let keys = seeds.early_output_keys(0, party(99));
        keys.in_window(window(round), ledger.roster())
    };
    assert!(early_keys(&old, 1) == early_keys(&new, 1));
    assert!(early_keys(&old, 2) != early_keys(&new, 2));
    assert!(early_keys(&new, 2) != early_keys(&refounded(&new, &[2]), 2));

    let statement = NewEpoch {
        epoch: 1,
        participants: Vec::new(),
        seeds: vec![Digest::ZERO],
    };
    let signatures = Vec::new();
    new.replay(&Entry::Epoch(SignedEpoch {
        statement,
        signatures,
    }))
    .unwrap();
    assert_eq!((new.awaits_seeds(), new.epoch()), (false, 1));
}

#[test]
fn the_old_clusters_signatures_count_only_for_the_rounds_that_are_kept() {
    let old = after_rounds(3);
    let new = refounded(&old, &[2]);
    let counts =
        |round| sign(&old, OperatorId(0), Head::superseded(window(round))).verify(new.roster());
    assert!(counts(1) && !counts(2));
    let seal = Entry::Seal(held_seal(&old, window(2).shard(0), OperatorId(0)));
    assert!(!new.is_signed(&seal));

    // The old cluster may have had an epoch of the same number.
    for (epoch, refusal) in [(0, Refusal::WrongEpoch), (1, Refusal::BadSignature)] {
        let header = Header {
            epoch,
            ..header(window(2).shard(0), party(0), 1)
        };
        let verify = |it| match are_signed(&[it], &new, &mut rand::rng())[0] {
            true => Ok(()),
            false => Err(Refusal::BadSignature),
        };
        let mut listed = new.clone();
        let list = Change::List {
            deployment: 0,
            round: 2,
            first: listed.deployments()[0].auctions(2).len() as u32,
            parameters: old.deployments()[0].auctions(0).iter().map(|it| it.to_vec()).collect(),
        };
        listed.apply(&motion(&listed, list)).unwrap();
        let outcome = sheet(&old, header).inspect(&listed).and_then(verify);
        assert_eq!(outcome.err(), Some(refusal));
    }
}

#[test]
fn a_void_round_opens_again_without_its_seals_and_its_close() {
    let old = after_rounds(3);
    let new = refounded(&old, &[1]);
    let deployment = &new.deployments()[0];
    assert_eq!(
        (deployment.first_open(), deployment.first_future_round()),
        (window(1), 3)
    );
    assert_eq!(new.seals(window(0).shard(0)), old.seals(window(0).shard(0)));
    assert!(new.seals(window(1).shard(0)).is_empty());
    assert_eq!(deployment.schedule(), Schedule::BY_HAND);
}
