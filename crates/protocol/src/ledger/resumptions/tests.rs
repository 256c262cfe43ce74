use super::*;
use crate::{
    fixtures::{held_seal, ledger, restart, resumption},
    folder::Folder,
    ledger::{EpochBoundary, Process, Rejection},
    motion::Schedule,
};
use bulkhead_primitives::codec;

fn window(round: u64) -> Window {
    Window {
        round,
        ..Window::first(0)
    }
}

fn seal(ledger: &mut Ledger, round: u64, signers: u8) {
    for signer in (0..signers).map(OperatorId) {
        let seal = held_seal(ledger, window(round).shard(0), signer);
        ledger.apply(&Entry::Seal(seal)).unwrap();
    }
}

fn resume(ledger: &mut Ledger) {
    ledger.apply(&resumption(ledger)).unwrap();
}

#[test]
fn an_agreed_window_keeps_its_seals_and_an_open_one_takes_bids_again() {
    let mut ledger = ledger(1);
    seal(&mut ledger, 0, 5);
    seal(&mut ledger, 1, 4);
    let last = held_seal(&ledger, window(1).shard(0), OperatorId(4));
    let serial = ledger.deployments()[0].circuits().serial;
    resume(&mut ledger);

    let seals = [0, 1].map(|round| ledger.seals(window(round).shard(0)).len());
    assert_eq!(seals, [5, 0]);
    assert_eq!(ledger.apply(&Entry::Seal(last)), Err(Rejection::Superseded));
    let deployment = &ledger.deployments()[0];
    assert_eq!(deployment.schedule(), Schedule::BY_HAND);
    assert!(deployment.circuits_of(0).serial.0 > serial.0 + 1_000);
}

#[test]
fn a_window_stays_in_the_branch_in_which_it_was_agreed() {
    let mut ledger = ledger(1);
    let mut branches = vec![None];
    for round in 0..2 {
        seal(&mut ledger, round, 5);
        resume(&mut ledger);
        branches.push(ledger.branch());
    }
    assert!(branches[1].is_some() && branches[1] != branches[2]);
    let image = ledger.image().unwrap();
    let ledger = Ledger::from_image(ledger.genesis().clone(), &image).unwrap();
    assert_eq!([0, 1, 2].map(|it| ledger.branch_of(window(it))), *branches);
    let outlived = [1, 2].map(|it| ledger.has_outlived_disks(window(it)));
    assert_eq!(outlived, [true, false]);
}

#[test]
fn no_earlier_process_or_folder_of_a_control_node_outlasts_a_resumption() {
    let mut ledger = ledger(1);
    let mut boundary = EpochBoundary::new(ledger.roster());
    for _ in 0..2 {
        let entries = [codec::encode(&resumption(&ledger))];
        assert!(boundary.ends_epoch(&entries));
        boundary.apply(&entries);
        resume(&mut ledger);
        assert_eq!(*boundary.ends(), ledger.epoch_ends());
    }
    for operator in ledger.roster().committee().operators() {
        assert!(!ledger.names(operator, Process::Founder));
        let folder = ledger.control_folder(operator);
        assert!(folder.generation == 3 && folder.id != Folder::FOUNDER.id);
    }
}

#[test]
fn the_survivors_answer_only_for_what_was_promised_before_the_resumption() {
    let mut ledger = ledger(1);
    let shard = window(0).shard(0);
    let me = OperatorId(6);
    let survivors =
        |ledger: &Ledger, life| ledger.survivors_for(Scope::of(shard), me, life).cloned();
    assert_eq!(survivors(&ledger, 1), None);
    ledger.apply(&restart(&ledger, shard, me)).unwrap();
    resume(&mut ledger);
    assert_eq!(survivors(&ledger, 2).map(|it| it.len()), Some(3));
    assert_eq!(survivors(&ledger, 3), None);
}
