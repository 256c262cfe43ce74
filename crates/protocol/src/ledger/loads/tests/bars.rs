//! Networks and suspensions.

use super::*;
use crate::{
    account::{Appointment, Mandate},
    bidder::Reach,
    input_schema::BarredBy,
    network::{Edit, MEMBERS_MAX, NetworkChange, NetworkName},
    suspension::{Decision, Measure},
};
use bulkhead_primitives::SecretKey;

const POSTER: u32 = 0;

fn registrar() -> SecretKey {
    SecretKey::from_seed(&[99; 32])
}

fn appoint(ledger: &mut Ledger, suspensions_max: u32, lifts_suspensions: bool) {
    let appointment = Appointment {
        serial: deployment(ledger).registrar().appointments,
        mandate: Some(Mandate {
            key: registrar().public().clone(),
            first_number: 1000,
            budget: Vec::new(),
            suspensions_max,
        }),
        revoke_from: None,
        lifts_suspensions,
    };
    let change = Change::Registrar {
        deployment: 1,
        appointment,
    };
    enact(ledger, change).unwrap();
}

fn barrable() -> Ledger {
    let mut ledger = postable_with(1, None, QUOTA, |program| {
        program.form.inputs[0].barred_by = BarredBy {
            poster: true,
            registrar: true,
        };
    });
    appoint(&mut ledger, 1, false);
    ledger
}

fn amend(added: &[u32], removed: &[u32]) -> Edit {
    let parties = |numbers: &[u32]| numbers.iter().copied().map(party).collect();
    Edit::Amend {
        added: parties(added),
        removed: parties(removed),
    }
}

fn change_by(key: &SecretKey, ledger: &Ledger, name: &str, edit: Edit) -> Entry {
    let change = NetworkChange {
        deployment: 1,
        poster: party(POSTER),
        serial: deployment(ledger).networks_of(party(POSTER)).changes,
        name: NetworkName::new(name).unwrap(),
        edit,
    };
    Entry::Network(change.sign(ledger.roster().genesis(), key).into())
}

fn change(ledger: &mut Ledger, name: &str, edit: Edit) -> Result<(), Rejection> {
    ledger.apply(&change_by(&bidder_key(party(POSTER)), ledger, name, edit))
}

fn private_load() -> Ask {
    Ask {
        network: Some("core"),
        span: Some(Span {
            last_round: 99,
            ..Span::once(1)
        }),
        ..posting(POSTER, 7, 1, Some(3))
    }
}

/// Agrees the open round, and lists the next.
fn pass_a_round(ledger: &mut Ledger, asks: &[Ask]) {
    let round = deployment(ledger).first_open().round;
    agree(ledger, round);
    submit(ledger, shard(round, 0), asks);
}

/// Those who are shown the round's first auction.
fn shown(ledger: &Ledger, round: u64) -> Vec<u32> {
    let bars = deployment(ledger).bars(shard(round, 0).window);
    let is_shown = |number: &u32| {
        let listed = deployment(ledger)
            .listed_for(round, 0, party(*number))
            .unwrap();
        let is_hidden = listed.reach == Reach::Hidden;
        assert_eq!(
            (listed.parameters.is_empty(), listed.load.is_none()),
            (is_hidden, is_hidden)
        );
        assert_eq!(bars.of(0).shows_to(party(*number)), !is_hidden);
        !is_hidden
    };
    (0..3).filter(is_shown).collect()
}

#[track_caller]
fn assert_refused(outcome: Result<(), Rejection>, words: &str) {
    let reason = outcome.unwrap_err().to_string();
    assert!(reason.contains(words), "{reason}");
}

#[test]
fn a_revoked_party_is_shown_no_private_load_that_is_listed_afterwards() {
    let mut ledger = barrable();
    change(&mut ledger, "core", amend(&[1, 2], &[])).unwrap();
    pass_a_round(&mut ledger, &[private_load()]);
    let revocation = Change::Revoke {
        deployment: 1,
        party: party(1),
    };
    enact(&mut ledger, revocation).unwrap();
    pass_a_round(&mut ledger, &[]);
    pass_a_round(&mut ledger, &[]);
    let is_shown = |number, round| {
        let listed = deployment(&ledger).listed_for(round, 0, party(number));
        listed.unwrap().reach == Reach::Invited
    };
    assert_eq!([1, 2, 3].map(|it| is_shown(1, it)), [true, false, false]);
    assert_eq!([1, 2, 3].map(|it| is_shown(2, it)), [true; 3]);
}

#[test]
fn a_round_takes_a_network_as_it_stood_at_its_listing_and_one_that_is_gone_has_nobody() {
    let mut ledger = barrable();
    change(&mut ledger, "core", amend(&[1], &[])).unwrap();
    pass_a_round(&mut ledger, &[private_load()]);
    change(&mut ledger, "core", amend(&[2], &[])).unwrap();
    change(&mut ledger, "core", amend(&[], &[1])).unwrap();
    pass_a_round(&mut ledger, &[]);
    change(&mut ledger, "core", Edit::Delete).unwrap();
    pass_a_round(&mut ledger, &[]);
    let mut restored =
        Ledger::restore(codec::decode(&codec::encode(&ledger.snapshot())).unwrap()).unwrap();
    restored.forget_before(shard(1, 0).window);
    for ledger in [&ledger, &restored] {
        assert_eq!(
            [1, 2, 3].map(|round| shown(ledger, round)),
            [&[0, 1][..], &[0, 2], &[0]]
        );
    }
}

#[test]
fn only_the_poster_changes_its_networks_and_no_change_counts_twice() {
    let mut ledger = barrable();
    let strangers = change_by(&bidder_key(party(1)), &ledger, "core", amend(&[1], &[]));
    assert_refused(ledger.apply(&strangers), "not the party's");
    let own = change_by(
        &bidder_key(party(POSTER)),
        &ledger,
        "core",
        amend(&[1], &[]),
    );
    ledger.apply(&own).unwrap();
    change(&mut ledger, "core", amend(&[], &[1])).unwrap();
    assert_eq!(ledger.apply(&own), Err(Rejection::Repeated));
    let Entry::Network(mut forged) = own else {
        unreachable!()
    };
    forged.change.serial = 2;
    assert_eq!(
        ledger.apply(&Entry::Network(forged)),
        Err(Rejection::Unsigned)
    );
}

#[test]
fn networks_have_limits_and_a_poster_that_has_met_them_can_still_shut_a_party_out() {
    let mut ledger = barrable();
    assert_refused(change(&mut ledger, "0", amend(&[777], &[])), "not admitted");
    let too_many = Vec::from_iter(0..=MEMBERS_MAX as u32);
    assert_refused(change(&mut ledger, "0", amend(&too_many, &[])), "4,096");
    for name in 0..8 {
        change(&mut ledger, &name.to_string(), amend(&[1], &[])).unwrap();
    }
    assert_refused(change(&mut ledger, "8", amend(&[1], &[])), "eight networks");
    while change(&mut ledger, "0", amend(&[2], &[])).is_ok() {}
    assert_refused(
        change(&mut ledger, "0", amend(&[2], &[])),
        "changed too much",
    );
    change(&mut ledger, "0", amend(&[], &[1])).unwrap();
    pass_a_round(&mut ledger, &[]);
    change(&mut ledger, "0", amend(&[1], &[])).unwrap();
}

#[test]
fn a_rule_without_bars_has_no_networks_and_no_suspensions() {
    let mut ledger = postable(1, None);
    appoint(&mut ledger, 1, false);
    assert_refused(
        change(&mut ledger, "core", amend(&[1], &[])),
        "keep networks",
    );
    assert_refused(decide(&mut ledger, 1, suspend()), "barred by registrar");
    let refused = refusal(&ledger, party(POSTER), 0, &[private_load()]);
    assert_eq!(refused, Some(Refusal::MayNotPost));
}

fn suspend() -> Measure {
    Measure::Suspend {
        reason: "double brokering".into(),
    }
}

fn decision_by(key: &SecretKey, ledger: &Ledger, number: u32, measure: Measure) -> Entry {
    let decision = Decision {
        deployment: 1,
        serial: deployment(ledger).decisions(),
        party: party(number),
        measure,
    };
    Entry::Decision(decision.sign(ledger.roster().genesis(), key).into())
}

fn decide(ledger: &mut Ledger, number: u32, measure: Measure) -> Result<(), Rejection> {
    ledger.apply(&decision_by(&registrar(), ledger, number, measure))
}

fn suspended(ledger: &Ledger, round: u64) -> Vec<u32> {
    let parties = deployment(ledger).suspended_in(shard(round, 0).window);
    parties.map(|it| it.number).collect()
}

#[test]
fn a_suspension_reaches_every_window_that_is_not_agreed_and_a_lift_revives_no_bid() {
    let mut ledger = barrable();
    pass_a_round(&mut ledger, &[private_load()]);
    let mut untouched = ledger.clone();
    // Four of the five seals are in.
    for signer in 0..4 {
        seal(&mut ledger, shard(1, 0), signer).unwrap();
    }
    decide(&mut ledger, 1, suspend()).unwrap();
    decide(&mut ledger, 1, Measure::Lift).unwrap();
    seal(&mut ledger, shard(1, 0), 4).unwrap();
    submit(&mut ledger, shard(1, 0), &[]);
    pass_a_round(&mut ledger, &[]);
    decide(&mut ledger, 1, suspend()).unwrap();
    assert_eq!(
        [0, 1, 2, 3].map(|round| suspended(&ledger, round)),
        [&[][..], &[1], &[], &[1]]
    );

    agree(&mut untouched, 1);
    let window = shard(1, 0).window;
    assert_ne!(
        ledger.agreement_digest(window),
        untouched.agreement_digest(window)
    );
}

#[test]
fn only_the_registrar_suspends_within_its_mandate_and_a_motion_lifts_it_all() {
    let mut ledger = barrable();
    pass_a_round(&mut ledger, &[private_load()]);
    let strangers = decision_by(&bidder_key(party(0)), &ledger, 1, suspend());
    assert_refused(ledger.apply(&strangers), "not the deployment's registrar");
    let first = decision_by(&registrar(), &ledger, 1, suspend());
    ledger.apply(&first).unwrap();
    assert_refused(decide(&mut ledger, 2, suspend()), "as many parties");
    // Otherwise it could bar any number in one round.
    decide(&mut ledger, 1, Measure::Lift).unwrap();
    assert_refused(decide(&mut ledger, 2, suspend()), "as many parties");
    pass_a_round(&mut ledger, &[]);
    assert_eq!(ledger.apply(&first), Err(Rejection::Repeated));
    decide(&mut ledger, 2, suspend()).unwrap();
    appoint(&mut ledger, 0, true);
    assert_eq!(
        [2, 3].map(|round| suspended(&ledger, round)),
        [&[2][..], &[]]
    );
    assert_refused(decide(&mut ledger, 2, suspend()), "as many parties");
}
