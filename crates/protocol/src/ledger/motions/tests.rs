use super::*;
use crate::{
    fixtures::{QUOTA, held_seal, ledger, motion, party, sign},
    folder::Folder,
    incarnation::NewIncarnation,
    ledger::Entry,
    limits::Quota,
    motion::Schedule,
};
use std::time::Duration;

const RETIRE: Change = Change::Retire { deployment: 0 };

fn agree_on_rounds(ledger: &mut Ledger, rounds: u64) {
    for _ in 0..rounds {
        let shard = ledger.deployments()[0].first_open().shard(0);
        for signer in 0..5 {
            let seal = held_seal(ledger, shard, OperatorId(signer));
            ledger.replay(&Entry::Seal(seal)).unwrap();
        }
    }
}

fn restart(ledger: &mut Ledger, operator: u8) {
    let statement = NewIncarnation {
        scope: Scope::Control,
        incarnation: 1,
        nonce: [0; 16],
        folder: Some(Folder::FOUNDER),
    };
    let announcement = sign(ledger, OperatorId(operator), statement);
    ledger.apply(&Entry::Incarnation(announcement)).unwrap();
}

fn approved_by(ledger: &Ledger, signers: &[u8], change: Change) -> ApprovedMotion {
    let motion = ledger.next_motion(change);
    let mut approvals = Vec::new();
    for signer in signers.iter().copied().map(OperatorId) {
        let approval = ledger.approval(signer, motion.id(), &motion.change);
        approvals.push(sign(ledger, signer, approval));
    }
    ApprovedMotion { motion, approvals }
}

fn schedule(period_s: u64) -> Change {
    Change::Reschedule {
        deployment: 0,
        schedule: Schedule {
            period: Duration::from_secs(period_s),
            ..Schedule::BY_HAND
        },
    }
}

fn limit(bids: u64) -> Change {
    Change::Limit {
        deployment: 0,
        capacity: None,
        roles: Vec::new(),
        quotas: vec![(party(0), Quota { bids, ..QUOTA })],
    }
}

#[test]
fn a_motion_takes_five_operators_that_approve_this_very_one() {
    let ledger = ledger(1);
    let mut for_another = approved_by(&ledger, &[0, 1, 2, 3], RETIRE);
    for_another
        .approvals
        .extend(approved_by(&ledger, &[4], schedule(1)).approvals);
    let mut prolonged = approved_by(&ledger, &[0, 1, 2, 3, 4], RETIRE);
    prolonged.approvals[4].statement.last_round += 1;
    for approved in [
        approved_by(&ledger, &[0, 1, 2, 3], RETIRE),
        approved_by(&ledger, &[0, 1, 2, 3, 3], RETIRE),
        for_another,
        prolonged,
    ] {
        let outcome = ledger.clone().apply(&Entry::Motion(approved));
        assert_eq!(outcome, Err(Rejection::Unsigned));
    }
}

#[test]
fn a_motion_that_was_kept_cannot_undo_a_later_one() {
    for change in [schedule, limit] {
        let mut ledger = ledger(1);
        let kept = motion(&ledger, change(1));
        ledger.apply(&motion(&ledger, change(2))).unwrap();
        let outcome = ledger.apply(&kept);
        assert!(matches!(
            outcome,
            Err(Rejection::Invalid(_) | Rejection::Superseded)
        ));
        // Its approvals may be renewed, and its serial is spent all the same.
        let Entry::Motion(kept) = kept else {
            unreachable!()
        };
        assert!(matches!(
            ledger.allows_motion(&kept.motion),
            Err(Rejection::Invalid(_))
        ));
    }
}

#[test]
fn a_change_that_was_undone_can_be_made_again_but_not_played_again() {
    for change in [schedule, limit] {
        let mut ledger = ledger(1);
        let first = motion(&ledger, change(1));
        ledger.apply(&first).unwrap();
        ledger.apply(&motion(&ledger, change(2))).unwrap();
        assert_eq!(ledger.apply(&first), Err(Rejection::Repeated));
        assert_eq!(ledger.apply(&motion(&ledger, change(1))), Ok(()));
    }
}

#[test]
fn approvals_lapse() {
    let mut ledger = ledger(1);
    let mut program = Box::new(ledger.deployments()[0].program.clone());
    program.name = "another".into();
    let schedule = Schedule::BY_HAND;
    let kept = [RETIRE, Change::Deploy { program, schedule }].map(|it| motion(&ledger, it));
    agree_on_rounds(&mut ledger, APPROVAL_ROUNDS);
    assert!(kept.iter().all(|entry| ledger.allows(entry).is_ok()));
    agree_on_rounds(&mut ledger, 1);
    for entry in &kept {
        assert_eq!(ledger.apply(entry), Err(Rejection::Superseded));
    }
}

#[test]
fn a_restart_ends_an_approval_and_voids_no_entry_that_has_five_others() {
    let mut ledger = ledger(1);
    let of_five = Entry::Motion(approved_by(&ledger, &[0, 1, 2, 3, 4], RETIRE));
    let of_six = Entry::Motion(approved_by(&ledger, &[0, 1, 2, 3, 4, 5], RETIRE));
    restart(&mut ledger, 0);
    assert_eq!(ledger.apply(&of_five), Err(Rejection::Superseded));
    assert_eq!(ledger.apply(&of_six), Ok(()));
}

/// Administrators are told that an invalid motion is declined for good.
#[test]
fn what_a_later_entry_can_allow_is_not_called_invalid() {
    let ledger = ledger(1);
    let stranger = party(99);
    let changes = [
        limit(u64::MAX),
        Change::Limit {
            deployment: 0,
            capacity: None,
            roles: Vec::new(),
            quotas: vec![(stranger, QUOTA)],
        },
        Change::Revoke {
            deployment: 0,
            party: stranger,
        },
        Change::List {
            deployment: 0,
            round: 1,
            first: 0,
            parameters: vec![vec![0]; 10_001],
        },
    ];
    for change in changes {
        let outcome = ledger.allows_change(&change);
        assert!(matches!(outcome, Err(Rejection::NotNow(_))), "{outcome:?}");
    }
}

#[test]
fn a_motion_ends_the_approvals_of_those_that_need_room_and_of_no_others() {
    let list = |round| Change::List {
        deployment: 0,
        round,
        first: 0,
        parameters: Vec::new(),
    };
    for (first, second, is_rival) in [
        (schedule(60), limit(1), true),
        (list(5), limit(1), true),
        (limit(1), list(5), true),
        (list(5), list(6), false),
        (limit(1), RETIRE, false),
    ] {
        let mut ledger = ledger(1);
        let [first, kept] = [&first, &second].map(|it| motion(&ledger, it.clone()));
        ledger.apply(&first).unwrap();
        let ended = is_rival.then_some(Rejection::Superseded);
        assert_eq!(ledger.allows(&kept).err(), ended, "{second:?}");
        let renewed = motion(&ledger, second.clone());
        ledger.apply(&renewed).unwrap();
    }
}
