use super::*;
use crate::{
    fixtures::{self, operator_key},
    genesis::{Cluster, Contact, NewEpoch},
    ledger::{Entry, EpochBoundary},
    motion::Change,
    release::{Protocols, Release},
    roster::Directory,
    sighting::{CheckedSighting, are_all_sighted},
    snapshot::Checkpoint,
};
use bulkhead_primitives::{Digest, SecretKey, Signed, Statement, Window, codec, golden::sample};
use rand::{SeedableRng, rngs::StdRng};

/// The fixtures' motions and seals are signed by the first five.
const PLACE: OperatorId = OperatorId(6);
const OTHER: OperatorId = OperatorId(5);

fn key(number: u8) -> SecretKey {
    operator_key(OperatorId(100 + number))
}

fn public(number: u8) -> PublicKey {
    key(number).public().clone()
}

fn enact(ledger: &mut Ledger, change: RosterChange) -> Result<(), Rejection> {
    ledger.apply(&fixtures::motion(ledger, Change::Roster(change.into())))
}

/// The root key of [`PLACE`] is number 0.
fn with_root() -> Ledger {
    let mut ledger = fixtures::ledger(1);
    let change = RosterChange::Root {
        operator: PLACE,
        replaces: None,
        root: public(0),
    };
    enact(&mut ledger, change).unwrap();
    ledger
}

fn rotation(ledger: &Ledger, root: &SecretKey, new: &SecretKey) -> Entry {
    let rotation = Rotation {
        operator: PLACE,
        from: ledger.roster().keys()[PLACE.index()].clone(),
        to: new.public().clone(),
    };
    Entry::Rotation(rotation.sign(&ledger.genesis().keys, root, new).into())
}

fn replacement(operator: OperatorId, number: u8) -> RosterChange {
    let addresses = Addresses {
        control: "new.example:7000".into(),
        gateways: vec!["new.example:7001".into()],
    };
    RosterChange::Replace {
        operator,
        key: public(number),
        root: public(number + 1),
        addresses,
    }
}

fn certify<T: Statement + Clone>(ledger: &Ledger, statement: T, signers: &[u8]) -> Certificate<T> {
    let sign = |signer| {
        (
            signer,
            fixtures::sign(ledger, signer, statement.clone()).signature,
        )
    };
    let signatures = signers.iter().map(|it| sign(OperatorId(*it))).collect();
    Certificate {
        statement,
        signatures,
    }
}

fn key_change(ledger: &Ledger) -> Entry {
    let change = ledger.wanted_key_change().unwrap().clone();
    Entry::KeyChange(certify(ledger, change, &[0, 1, 2, 3, 4]).into())
}

fn rotate(ledger: &mut Ledger, to: u8) {
    ledger.apply(&rotation(ledger, &key(0), &key(to))).unwrap();
    ledger.apply(&key_change(ledger)).unwrap();
}

fn new_seeds(ledger: &Ledger) -> Entry {
    let makers = || (0..5).map(OperatorId);
    let statement = NewEpoch {
        epoch: ledger.epoch() + 1,
        participants: ledger.participants(makers()),
        seeds: Vec::new(),
    };
    let digest = statement.digest(&ledger.roster().id());
    let signatures = makers().map(|it| operator_key(it).sign(&digest)).collect();
    Entry::Epoch(
        SignedEpoch {
            statement,
            signatures,
        },
        Default::default(),
    )
}

fn close_round(ledger: &mut Ledger) {
    let shard = ledger.deployments()[0].first_open().shard(0);
    for signer in (0..5).map(OperatorId) {
        ledger
            .apply(&Entry::Seal(fixtures::held_seal(ledger, shard, signer)))
            .unwrap();
    }
}

fn founders_file(ledger: &Ledger) -> Directory {
    let contact = |key: &PublicKey| Contact {
        key: key.clone(),
        root: None,
        former: Vec::new(),
        control: String::new(),
        gateways: Vec::new(),
    };
    Directory::new(Cluster {
        operators: ledger.genesis().keys.iter().map(contact).collect(),
    })
}

#[test]
fn a_leavers_release_raises_no_protocol() {
    let mut ledger = fixtures::ledger(1);
    let old = ledger.protocol();
    let release = Release {
        name: "next".into(),
        protocols: Protocols {
            oldest: old,
            newest: old + 1,
        },
        circuits: Digest::ZERO,
        previous_circuits: None,
    };
    let upgrade = |ledger: &mut Ledger, operator, key: SecretKey| {
        let statement = ledger.next_release(operator, release.clone());
        let signed = Signed::new(statement, ledger.roster(), operator, &key);
        ledger.apply(&Entry::Release(signed)).unwrap();
    };
    upgrade(&mut ledger, PLACE, operator_key(PLACE));
    enact(&mut ledger, replacement(PLACE, 1)).unwrap();
    ledger.apply(&key_change(&ledger)).unwrap();
    for other in (0..6).map(OperatorId) {
        upgrade(&mut ledger, other, operator_key(other));
    }
    assert_eq!(ledger.protocol(), old);
    upgrade(&mut ledger, PLACE, key(1));
    assert_eq!(ledger.protocol(), old + 1);
}

#[test]
fn only_the_root_key_rotates_and_only_to_a_key_that_signs_too() {
    let mut ledger = with_root();
    let by_thief = rotation(&ledger, &operator_key(PLACE), &key(1));
    assert_eq!(ledger.apply(&by_thief), Err(Rejection::Unsigned));
    let Entry::Rotation(mut to_anothers) = rotation(&ledger, &key(0), &key(1)) else {
        unreachable!()
    };
    to_anothers.by_new_key = to_anothers.by_root;
    assert_eq!(
        ledger.apply(&Entry::Rotation(to_anothers)),
        Err(Rejection::Unsigned)
    );
    let sound = rotation(&ledger, &key(0), &key(1));
    assert!(fixtures::ledger(1).apply(&sound).is_err());
    ledger.apply(&sound).unwrap();
}

#[test]
fn no_key_serves_twice_and_no_old_rotation_undoes_a_later_one() {
    let mut ledger = with_root();
    let lying_in_wait = rotation(&ledger, &key(0), &key(2));
    rotate(&mut ledger, 1);
    assert!(ledger.apply(&lying_in_wait).is_err());
    for used in [operator_key(PLACE), operator_key(OTHER), key(0)] {
        let back = rotation(&ledger, &key(0), &used);
        assert_eq!(ledger.apply(&back), Err(Rejection::Invalid(USED_KEY)));
    }
}

#[test]
fn a_retired_key_counts_in_the_rounds_that_were_open_and_in_nothing_else() {
    let mut ledger = with_root();
    rotate(&mut ledger, 1);
    let ledger = Ledger::from_image(ledger.genesis().clone(), &ledger.image().unwrap()).unwrap();
    let is_sighted = |deployment, round| {
        let shard = Window {
            deployment,
            round,
            stage: 0,
        }
        .shard(0);
        let sight = |it| {
            CheckedSighting::sign(
                &[Digest::ZERO],
                shard,
                (ledger.roster(), it, &operator_key(it)),
            )
            .of_sheet(0)
        };
        let sightings = [OperatorId(0), OTHER, PLACE].map(sight);
        are_all_sighted(
            [(Digest::ZERO, &sightings[..])],
            shard,
            ledger.roster(),
            &mut StdRng::seed_from_u64(0),
        )
    };
    assert!(
        is_sighted(0, 0) && is_sighted(0, 1),
        "a saved sheet is lost"
    );
    assert!(
        !is_sighted(0, 2) && !is_sighted(1, 0),
        "the thief has a say"
    );
    let restart = fixtures::restart(&ledger, Window::first(0).shard(0), PLACE);
    assert!(!ledger.is_signed(&restart));
}

#[test]
fn cheaters_cannot_pass_honest_grants_on_to_a_bidder_that_has_missed_a_change() {
    let mut ledger = with_root();
    rotate(&mut ledger, 1);
    let grant = fixtures::sign(&ledger, OTHER, sample::<crate::appeal::Grant>());
    let founders = ledger.roster().of_founders();
    assert!(!grant.verify(&founders));
    assert!(grant.verify(&ledger.roster_history().verify(&founders).unwrap()));
}

#[test]
fn seeds_that_were_made_before_a_change_do_not_confirm_it() {
    let mut ledger = with_root();
    let earlier = new_seeds(&ledger);
    rotate(&mut ledger, 1);
    assert_eq!(ledger.apply(&earlier), Err(Rejection::Unsigned));
    assert_eq!(ledger.first_unexposed_epoch(), None);
    ledger.apply(&new_seeds(&ledger)).unwrap();
    assert_eq!(ledger.first_unexposed_epoch(), Some(1));
}

#[test]
fn the_log_and_the_ledger_retire_a_key_at_the_same_entry_of_a_block() {
    let mut ledger = with_root();
    ledger.apply(&rotation(&ledger, &key(0), &key(1))).unwrap();
    let checkpoint =
        Entry::Checkpoint(certify(&ledger, Checkpoint { serial: 1 }, &[0, 1, 2, 3, 6]));
    let change = key_change(&ledger);
    for (block, checkpoints) in [([&checkpoint, &change], 1), ([&change, &checkpoint], 0)] {
        let mut ledger = ledger.clone();
        let mut boundary = EpochBoundary::new(ledger.roster());
        boundary.apply(&block.map(codec::encode));
        for entry in block {
            ledger.apply(entry).ok();
        }
        assert_eq!(ledger.checkpoints(), checkpoints);
        assert_eq!(*boundary.ends(), ledger.epoch_ends());
        assert_eq!(boundary.voters().key(PLACE), Some(&public(1)));
    }
}

#[test]
fn a_cheater_cannot_stay_in_by_rotating() {
    let mut ledger = with_root();
    let motion = fixtures::motion(&ledger, Change::Roster(replacement(PLACE, 50).into()));
    rotate(&mut ledger, 1);
    ledger.apply(&rotation(&ledger, &key(0), &key(2))).unwrap();
    ledger.apply(&motion).unwrap();
    for _ in 0..2 {
        ledger.apply(&key_change(&ledger)).unwrap();
        assert!(ledger.apply(&rotation(&ledger, &key(0), &key(3))).is_err());
    }
    assert_eq!(ledger.roster().key(PLACE), Some(&public(50)));
}

#[test]
fn a_root_key_rotates_only_so_often() {
    let mut ledger = with_root();
    for number in 1..=ROTATIONS_MAX as u8 {
        rotate(&mut ledger, number);
    }
    let refused = ledger.apply(&rotation(&ledger, &key(0), &key(99)));
    assert!(
        refused
            .unwrap_err()
            .to_string()
            .contains(&format!("{ROTATIONS_MAX} times"))
    );
}

#[test]
fn a_second_replacement_waits_until_no_round_needs_the_first_leavers_seeds() {
    let mut ledger = fixtures::ledger(1);
    enact(&mut ledger, replacement(PLACE, 10)).unwrap();
    let must_wait = |ledger: &mut Ledger| {
        assert!(matches!(
            enact(ledger, replacement(OTHER, 20)),
            Err(Rejection::NotNow(_))
        ));
    };
    must_wait(&mut ledger);
    ledger.apply(&key_change(&ledger)).unwrap();
    must_wait(&mut ledger);
    ledger.apply(&new_seeds(&ledger)).unwrap();
    for _ in 0..6 {
        must_wait(&mut ledger);
        close_round(&mut ledger);
    }
    enact(&mut ledger, replacement(OTHER, 20)).unwrap();
    ledger.apply(&key_change(&ledger)).unwrap();
    assert_eq!([PLACE, OTHER].map(|it| ledger.first_epoch_of(it)), [0, 1]);
}

#[test]
fn a_history_counts_only_under_five_keys_and_with_its_true_terms() {
    let mut ledger = fixtures::ledger(1);
    enact(&mut ledger, replacement(PLACE, 10)).unwrap();
    ledger.apply(&key_change(&ledger)).unwrap();
    let unconfirmed = ledger.roster_history().clone();
    ledger.apply(&new_seeds(&ledger)).unwrap();
    let mut directory = founders_file(&ledger);
    let forgeries: [fn(&mut LoggedChange); 3] = [
        |it| it.certificate.signatures.truncate(4),
        |it| it.certificate.statement.newcomer = None,
        |it| it.term = Term::Before(vec![u64::MAX]),
    ];
    for forge in forgeries {
        let mut forged = ledger.roster_history().clone();
        forge(&mut Arc::make_mut(&mut forged.changes)[0]);
        assert!(!directory.learn(&forged));
    }
    assert!(directory.learn(ledger.roster_history()));
    assert!(!directory.learn(&unconfirmed));
    assert_eq!(directory.cluster().keys(), ledger.roster().keys());
    assert_eq!(directory.cluster().first_keys(), ledger.genesis().keys);
    assert_eq!(
        directory.cluster().operators[PLACE.index()].control,
        "new.example:7000"
    );
}

#[test]
fn five_keys_of_an_earlier_roster_cannot_lead_a_later_file_astray() {
    let mut ledger = with_root();
    let mut forged = ledger.clone();
    rotate(&mut ledger, 1);
    rotate(&mut forged, 2);
    rotate(&mut forged, 3);
    let mut directory = founders_file(&ledger);
    assert!(directory.learn(ledger.roster_history()));
    let mut later_file = Directory::new(directory.cluster().clone());
    assert!(!later_file.learn(forged.roster_history()));
    assert!(later_file.learn(ledger.roster_history()));
}
