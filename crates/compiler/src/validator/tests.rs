//! Choreographies that were broken on purpose.

use super::{Flaw, validate};
use crate::{
    Choreography, Mechanism, Options, Split,
    choreography::{Action, Location, Step},
};
use bulkhead_language::ir::{Op, Statement, Var};

const LANE: &str = include_str!("../../../../examples/lane.bh");
const CAPACITY: &str = include_str!("../../../../examples/capacity.bh");
const TENDER: &str = include_str!("../../../../examples/tender.bh");
const STAGED: &str = "committee 4 tolerating 1; party Alice;
    program staged() {
        state per (); state total: u8 = 0;
        input bid: u8? from Alice {read: Alice, trust: Alice};
        let bid = endorse bid.or(0) to {trust: all};
        let logged = declassify bid to {read: 1 operator};
        if declassify bid == 7 to {read: all} { abort Alice; }
        stage later;
        total += logged;
    }";

fn split(source: &str) -> Split {
    Split::of(source, Options::default()).unwrap()
}

fn verdict(split: &mut Split, broken: &Choreography) -> Result<(), Flaw> {
    validate(broken, &split.central, &mut split.labels)
}

fn flaw(source: &str, damage: impl FnOnce(&mut Choreography)) -> Flaw {
    let mut split = split(source);
    let mut broken = split.choreography.clone();
    damage(&mut broken);
    verdict(&mut split, &broken).unwrap_err()
}

fn place_of(choreography: &Choreography, wanted: impl Fn(&Step) -> bool) -> usize {
    choreography.stages[0].iter().position(wanted).unwrap()
}

fn statement(choreography: &mut Choreography, wanted: impl Fn(&Op) -> bool) -> &mut Statement {
    let mut actions = choreography
        .stages
        .iter_mut()
        .flatten()
        .map(|step| &mut step.action);
    let found = actions.find_map(|action| match action {
        Action::Run(statement) if wanted(&statement.op) => Some(statement),
        _ => None,
    });
    found.unwrap()
}

/// The last column of the last input.
fn column(choreography: &mut Choreography) -> Var {
    let last = choreography.program.interface.inputs.len() - 1;
    *statement(
        choreography,
        |op| matches!(op, Op::Input { input, .. } if *input == last),
    )
    .results
    .last()
    .unwrap()
}

#[test]
fn no_shared_variable_can_be_held_any_other_way() {
    let mut tried = 0;
    for mut split in [LANE, CAPACITY].map(split) {
        let mut broken = split.choreography.clone();
        let mut shared = Vec::new();
        for step in broken.stages.iter().flatten() {
            let Action::Run(top) = &step.action else {
                continue;
            };
            top.visit(&mut |it| {
                shared.extend(
                    it.results
                        .iter()
                        .chain(it.op.body().iter().flat_map(|body| &body.parameters)),
                )
            });
        }
        shared.retain(|&var: &Var| {
            broken.mechanism(var) == Mechanism::Shared
                && !split.labels.of(broken.origin(var)).is_public()
        });
        for var in shared {
            for mechanism in Mechanism::ALL {
                broken.mechanisms[var.index()] = mechanism;
                assert_eq!(
                    verdict(&mut split, &broken).is_ok(),
                    mechanism == Mechanism::Shared,
                    "{var:?} as {mechanism}"
                );
                tried += 1;
            }
            broken.mechanisms[var.index()] = Mechanism::Shared;
        }
    }
    assert!(tried > 500);
}

#[test]
fn no_step_can_be_left_out_but_a_delivery() {
    for mut split in [LANE, TENDER].map(split) {
        let whole = split.choreography.clone();
        for (place, step) in whole.stages[0].iter().enumerate() {
            let mut broken = whole.clone();
            broken.stages[0].remove(place);
            // `price` and `transit` are each delivered twice, and the other delivery still feeds
            // the receive.
            let spare = matches!(
                &step.action,
                Action::Run(Statement {
                    op: Op::Output { to: Some(_), .. },
                    ..
                })
            );
            assert_eq!(verdict(&mut split, &broken).is_ok(), spare, "{step:?}");
        }
    }
}

#[test]
fn a_label_cannot_excuse_opening_without_a_declassify() {
    let found = flaw(LANE, |it| {
        let compared = statement(it, |op| matches!(op, Op::Less(_))).results[0];
        it.mechanisms[compared.index()] = Mechanism::Replicated;
        let public = statement(it, |op| matches!(op, Op::Parameter(_))).results[0];
        it.origins[compared.index()] = it.origin(public);
    });
    assert!(matches!(found, Flaw::Exposed(_)));
}

#[test]
fn a_column_cannot_take_the_label_of_another_variable_than_is_sent() {
    let found = flaw(LANE, |it| {
        let price = column(it);
        it.mechanisms[price.index()] = Mechanism::Signed;
        let public = statement(it, |op| matches!(op, Op::Parameter(_))).results[0];
        it.origins[price.index()] = it.origin(public);
    });
    assert_eq!(found, Flaw::Unmatched(Location::Sender(1)));
}

#[test]
fn a_commitment_cannot_be_weakened_to_shares() {
    let found = flaw(TENDER, |it| {
        let price = column(it);
        it.mechanisms[price.index()] = Mechanism::Shared;
    });
    assert!(matches!(found, Flaw::Trust(_)));
}

#[test]
fn a_secret_that_is_never_released_cannot_be_committed() {
    let found = flaw(STAGED, |it| {
        let bid = column(it);
        it.mechanisms[bid.index()] = Mechanism::Commitment;
    });
    assert!(matches!(found, Flaw::NotReleased(_)));
}

#[test]
fn the_committee_cannot_start_before_the_seal() {
    let found = flaw(LANE, |it| {
        let seal = place_of(it, |step| step.action == Action::Seal);
        it.stages[0].swap(seal, seal + 1);
    });
    assert_eq!(found, Flaw::Order(Location::Committee));
}

#[test]
fn a_sender_cannot_send_after_the_seal() {
    let found = flaw(TENDER, |it| {
        let seal = place_of(it, |step| step.action == Action::Seal);
        it.stages[0].rotate_left(seal);
    });
    assert_eq!(found, Flaw::Order(Location::Sender(0)));
}

#[test]
fn what_is_received_must_be_what_was_sent() {
    let found = flaw(LANE, |it| {
        let send = place_of(it, |step| {
            step.at == Location::Sender(1) && matches!(step.action, Action::Give(_))
        });
        let Action::Give(sent) = &mut it.stages[0][send].action else {
            return;
        };
        sent.reverse();
    });
    assert_eq!(found, Flaw::Unmatched(Location::Sender(1)));
}

#[test]
fn a_recipient_cannot_use_what_it_was_not_sent() {
    let found = flaw(LANE, |it| {
        let price = column(it);
        it.stages[0].last_mut().unwrap().action = Action::Give(vec![price]);
    });
    assert!(matches!(found, Flaw::Misplaced(_)));
}

#[test]
fn an_output_cannot_hand_over_a_value_before_its_declassify() {
    let found = flaw(LANE, |it| {
        let private = |op: &Op| matches!(op, Op::Output { to: Some(_), .. });
        let released = *statement(it, private).op.operands().last().unwrap();
        let place = place_of(
            it,
            |step| matches!(&step.action, Action::Run(run) if run.results == [released]),
        );
        let Action::Run(Statement {
            op: Op::Declassify { value, .. },
            ..
        }) = it.stages[0][place].action
        else {
            return;
        };
        *statement(it, private).op.operands_mut().pop().unwrap() = value;
    });
    assert!(matches!(found, Flaw::Misdelivered(_)));
}

#[test]
fn an_abort_cannot_follow_from_a_secret() {
    let found = flaw(STAGED, |it| {
        let secret = statement(it, |op| matches!(op, Op::Equal(..))).results[0];
        let Op::Abort { when, .. } = &mut statement(it, |op| matches!(op, Op::Abort { .. })).op
        else {
            return;
        };
        *when = Some(secret);
    });
    assert!(matches!(found, Flaw::SecretControl(_)));
}

#[test]
fn secrets_cannot_be_kept_in_the_clear() {
    assert_eq!(
        flaw(STAGED, |it| it.state[0] = Mechanism::Replicated),
        Flaw::ExposedState(0)
    );
    let found = flaw(STAGED, |it| {
        let logged = statement(it, |op| matches!(op, Op::Declassify { .. })).results[0];
        it.mechanisms[logged.index()] = Mechanism::Replicated;
    });
    assert!(matches!(found, Flaw::Secrecy(_)));
}

const SHARED_BY_A_GROUP: &str = "committee 4 tolerating 1; party Alice;
    program shared(miles: u32) {
        group per round; state per group; state total: u32 = 0;
        output miles to all;
        stage later;
        total += across_group(miles).sum();
        if miles == 3 { abort Alice; }
    }";

#[test]
fn a_group_keeps_no_value_of_one_auction() {
    let flaw = flaw(SHARED_BY_A_GROUP, |broken| {
        let value = statement(broken, |op| matches!(op, Op::Parameter(_))).results[0];
        statement(broken, |op| matches!(op, Op::Keep { .. })).op = Op::Keep { state: 0, value };
    });
    assert_eq!(flaw, Flaw::ContestedState(0));
}
