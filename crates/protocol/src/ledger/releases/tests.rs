use super::*;
use crate::{
    circuits::CircuitsSerial,
    fixtures::{held_seal, ledger, motion, sign},
    ledger::{Deployment, Entry},
    motion::Change,
    release::Protocols,
};
use bulkhead_primitives::Digest;

const NEW_CIRCUITS: Digest = Digest([77; 32]);

fn deployment(ledger: &Ledger) -> &Deployment {
    &ledger.deployments()[0]
}

fn old(ledger: &Ledger) -> Release {
    Release {
        name: "1.0".into(),
        protocols: Protocols {
            oldest: FIRST_PROTOCOL,
            newest: FIRST_PROTOCOL,
        },
        circuits: deployment(ledger).program.first_circuits.hash,
        previous_circuits: None,
    }
}

fn new(ledger: &Ledger) -> Release {
    let mut release = old(ledger);
    release.protocols.newest += 1;
    release.previous_circuits = Some(release.circuits);
    release.circuits = NEW_CIRCUITS;
    release
}

fn word(ledger: &Ledger, operator: u8, release: Release) -> Signed<NewRelease> {
    let operator = OperatorId(operator);
    sign(ledger, operator, ledger.next_release(operator, release))
}

fn log(ledger: &mut Ledger, operators: std::ops::Range<u8>, release: fn(&Ledger) -> Release) {
    for operator in operators {
        let entry = Entry::Release(word(ledger, operator, release(ledger)));
        ledger.apply(&entry).unwrap();
    }
}

fn enact(ledger: &mut Ledger, change: Change) -> Result<(), Rejection> {
    ledger.apply(&motion(ledger, change))
}

#[test]
#[should_panic(expected = "other code may put another output under the same pad")]
fn a_window_that_may_have_opened_an_output_keeps_its_code_or_gets_new_pads() {
    let mut ledger = ledger(1);
    let shard = deployment(&ledger).first_open().shard(0);
    for signer in (0..5).map(OperatorId) {
        ledger
            .apply(&Entry::Seal(held_seal(&ledger, shard, signer)))
            .unwrap();
    }
    let before = deployment(&ledger).clone();
    let latest = before.circuits();
    let change = Change::MoveCircuits {
        deployment: 0,
        circuits: latest.next(NEW_CIRCUITS, latest.network),
        auction_bids_max: None,
    };
    enact(&mut ledger, change).unwrap();
    let after = deployment(&ledger);
    assert!(
        after.circuits_of(0).hash == latest.hash || after.epoch_of(0) != before.epoch_of(0),
        "other code may put another output under the same pad"
    );
}

fn switch(ledger: &mut Ledger, hash: Digest) -> Result<(), Rejection> {
    let latest = deployment(ledger).circuits();
    let change = Change::SwitchCircuits {
        deployment: 0,
        circuits: latest.next(hash, latest.network),
    };
    enact(ledger, change)
}

fn agree_round(ledger: &mut Ledger) {
    let shard = deployment(ledger).first_open().shard(0);
    for signer in 0..5 {
        let seal = held_seal(ledger, shard, OperatorId(signer));
        ledger.apply(&Entry::Seal(seal)).unwrap();
    }
}

#[test]
fn versions_rise_only_once_all_have_them_and_open_rounds_keep_their_circuits() {
    let mut ledger = ledger(1);
    let first = deployment(&ledger).circuits();
    log(&mut ledger, 0..6, new);
    assert_eq!(deployment(&ledger).circuits(), first);
    assert_eq!(ledger.protocol(), FIRST_PROTOCOL);

    log(&mut ledger, 6..7, new);
    let future = deployment(&ledger).first_future_round();
    assert_eq!(deployment(&ledger).circuits_of(future - 1), first);
    let raised = deployment(&ledger).circuits_of(future);
    assert_eq!(
        (raised.serial, raised.hash),
        (CircuitsSerial(1), NEW_CIRCUITS)
    );
    assert_eq!(ledger.image().unwrap().protocol(), FIRST_PROTOCOL + 1);
}

#[test]
fn two_liars_can_neither_hold_a_version_back_nor_lower_it() {
    let mut ledger = ledger(1);
    let raise = Change::RaiseProtocol {
        version: FIRST_PROTOCOL + 1,
    };
    log(&mut ledger, 0..7, old);
    log(&mut ledger, 0..4, new);
    assert!(matches!(
        switch(&mut ledger, NEW_CIRCUITS),
        Err(Rejection::NotNow(_))
    ));
    assert!(matches!(
        enact(&mut ledger, raise.clone()),
        Err(Rejection::NotNow(_))
    ));
    log(&mut ledger, 4..5, new);
    switch(&mut ledger, NEW_CIRCUITS).unwrap();
    enact(&mut ledger, raise).unwrap();

    let raised = deployment(&ledger).circuits();
    log(&mut ledger, 5..7, new);
    log(&mut ledger, 0..2, |ledger| Release {
        previous_circuits: Some(NEW_CIRCUITS),
        ..new(ledger)
    });
    log(&mut ledger, 0..2, old);
    assert_eq!(deployment(&ledger).circuits(), raised);
    assert_eq!(ledger.protocol(), FIRST_PROTOCOL + 1);
    assert!(
        enact(
            &mut ledger,
            Change::RaiseProtocol {
                version: FIRST_PROTOCOL
            }
        )
        .is_err()
    );
}

#[test]
fn a_return_takes_a_new_serial_and_no_word_of_a_release_undoes_it() {
    let mut ledger = ledger(1);
    let first = deployment(&ledger).circuits();
    let raised_from = deployment(&ledger).first_future_round();
    log(&mut ledger, 0..7, new);
    agree_round(&mut ledger);
    switch(&mut ledger, first.hash).unwrap();
    log(&mut ledger, 0..2, new);
    let named = [raised_from - 1, raised_from, raised_from + 1]
        .map(|round| deployment(&ledger).circuits_of(round))
        .map(|circuits| (circuits.serial.0, circuits.hash));
    assert_eq!(named, [(0, first.hash), (1, NEW_CIRCUITS), (2, first.hash)]);
}

#[test]
fn a_move_reaches_the_rounds_that_a_raise_left_on_former_circuits() {
    let mut ledger = ledger(1);
    log(&mut ledger, 0..7, new);
    let latest = deployment(&ledger).circuits();
    let circuits = latest.next(latest.hash, latest.network);
    let change = Change::MoveCircuits {
        deployment: 0,
        circuits,
        auction_bids_max: None,
    };
    enact(&mut ledger, change).unwrap();
    assert_eq!(deployment(&ledger).circuits_of(0), circuits);
}

#[test]
fn a_word_cannot_be_forged_or_played_again_and_has_a_plain_name() {
    let mut ledger = ledger(1);
    let first = word(&ledger, 0, new(&ledger));
    let mut forged = first.clone();
    forged.signer = OperatorId(1);
    assert_eq!(
        ledger.apply(&Entry::Release(forged)),
        Err(Rejection::Unsigned)
    );
    ledger.apply(&Entry::Release(first.clone())).unwrap();
    log(&mut ledger, 0..1, old);
    assert_eq!(
        ledger.apply(&Entry::Release(first)),
        Err(Rejection::Repeated)
    );
    for name in ["1.0\n  ready".to_owned(), "1".repeat(65)] {
        let entry = Entry::Release(word(
            &ledger,
            0,
            Release {
                name,
                ..old(&ledger)
            },
        ));
        assert!(matches!(ledger.apply(&entry), Err(Rejection::Invalid(_))));
    }
}

#[test]
fn a_round_keeps_the_protocol_that_it_opened_under() {
    for agreed in 0..9 {
        let mut ledger = ledger(1);
        for _ in 0..agreed {
            let shard = deployment(&ledger).first_open().shard(0);
            for signer in (0..5).map(OperatorId) {
                let seal = Entry::Seal(held_seal(&ledger, shard, signer));
                ledger.apply(&seal).unwrap();
            }
        }
        let first_new = |ledger: &Ledger| {
            let window = |round| Window {
                round,
                ..Window::first(0)
            };
            let are_new = (0..40).map(|it| ledger.opened_under(FIRST_PROTOCOL + 1, window(it)));
            let are_new = Vec::from_iter(are_new);
            assert!(are_new.is_sorted());
            are_new.iter().position(|it| *it)
        };
        assert_eq!(first_new(&ledger), None);
        log(&mut ledger, 0..7, new);
        let restored = Ledger::from_image(ledger.genesis().clone(), &ledger.image().unwrap());
        for ledger in [&ledger, &restored.unwrap()] {
            assert_eq!(first_new(ledger), Some(agreed + 2));
        }
    }
}
