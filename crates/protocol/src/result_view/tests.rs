use super::*;
use bulkhead_primitives::codec;
use std::collections::BTreeSet;

const RECIPIENTS: [u32; 9] = [0, 1, 2, 3, 4, 5, 8, 9, 40];

fn party(number: u32) -> Party {
    Party { number, role: 0 }
}

/// Its recipients are the parties 1, 3, 5 and so on.
fn unsalted(recipients: u32) -> AuctionResult {
    let private = (0..recipients)
        .map(|index| (party(2 * index + 1), vec![index as u8; 20]))
        .collect();
    AuctionResult {
        auction: 7,
        load: Some(u64::MAX),
        parameters: vec![1, 2],
        outcome: Outcome::Result {
            public: [vec![9; 5_000], vec![1, 2, 3]].concat(),
            private,
        },
        openings_bytes: 5_000,
        blamed: vec![party(4)],
        withheld: None,
    }
}

fn salted(recipients: u32, levels: u8) -> AuctionResult {
    let withheld = Withheld {
        salt: [recipients as u8; 16],
        levels,
        winner: Some(party(recipients)),
    };
    AuctionResult {
        withheld: Some(withheld),
        ..unsalted(recipients)
    }
}

fn view_of(result: &AuctionResult, reader: Party) -> ResultView {
    result.view(reader, &ViewCache::default())
}

#[test]
fn every_view_has_the_results_digest_the_partys_output_and_little_else() {
    for recipients in RECIPIENTS {
        for whole in [
            unsalted(recipients),
            salted(recipients, 0),
            salted(recipients, 6),
        ] {
            let cache = ViewCache::default();
            for reader in (0..=2 * recipients + 1).map(party) {
                let view = whole.view(reader, &cache);
                assert_eq!(view.digest(reader), Some(whole.digest()));
                assert_eq!(
                    ciphertext_for(&view.outcome, reader),
                    ciphertext_for(&whole.outcome, reader)
                );
                assert_eq!(parts(&view.outcome).1, [1, 2, 3]);
                assert_eq!(view.size_bytes(), whole.view_size_bytes(reader));
                assert!(codec::encoded_bytes(&view) as u64 <= view.size_bytes());
                assert!(view.size_bytes() < 700);
            }
        }
    }
}

#[test]
fn views_differ_only_in_hashes_that_never_repeat_whoever_else_has_an_output() {
    for reader in [party(0), party(1)] {
        let mut shapes = BTreeSet::new();
        let mut hashes = BTreeSet::new();
        for recipients in &RECIPIENTS[1..] {
            let mut view = view_of(&salted(*recipients, levels_for(None)), reader);
            let digests = match &mut view.rest {
                Rest::Root(root) => std::slice::from_mut(root),
                Rest::Path { salt, siblings } => {
                    *salt = Salt::default();
                    siblings
                }
                Rest::Unsalted { .. } => panic!("it has a salt"),
            };
            assert!(
                digests
                    .iter_mut()
                    .all(|it| hashes.insert(std::mem::take(it)))
            );
            shapes.insert(codec::encode(&view));
        }
        assert_eq!(shapes.len(), 1);
    }
}

#[test]
fn two_recipients_do_not_learn_from_their_paths_whether_a_third_lies_between_them() {
    let are_siblings = |salt| {
        let mut whole = salted(4, 2);
        whole.withheld.as_mut().unwrap().salt = [salt; 16];
        let [one, other] = [1, 3].map(|number| match view_of(&whole, party(number)).rest {
            Rest::Path { siblings, .. } => siblings[1],
            _ => panic!("it has an output"),
        });
        one == other
    };
    assert!((60..110).contains(&(0..=255).filter(|salt| are_siblings(*salt)).count()));
}

#[test]
fn a_view_without_the_partys_output_has_another_size_and_no_other_partys_passes() {
    let whole = salted(9, 4);
    for victim in (0..9).map(|index| party(2 * index + 1)) {
        for other in (0..20).map(party).filter(|other| *other != victim) {
            let view = view_of(&whole, other);
            if view.digest(victim).is_some() {
                assert!(view.may_omit_own_output());
                assert!(view.size_bytes() < whole.view_size_bytes(victim));
            }
        }
    }
}

#[test]
fn no_unsalted_view_that_hides_a_partys_output_passes_for_that_party() {
    let whole = unsalted(9);
    for victim in (0..9).map(|index| party(2 * index + 1)) {
        for other in (0..20).map(party) {
            let view = view_of(&whole, other);
            if ciphertext_for(&view.outcome, victim).is_none() {
                assert_eq!(view.digest(victim), None);
            }
        }
        let mut emptied = view_of(&whole, victim);
        emptied.outcome = Outcome::Result {
            public: vec![1, 2, 3],
            private: Vec::new(),
        };
        assert_eq!(emptied.digest(victim), None);
        if let Rest::Unsalted { stretch, .. } = &mut emptied.rest {
            *stretch = None;
        }
        assert_ne!(emptied.digest(victim), Some(whole.digest()));
    }
}

#[test]
fn the_digest_covers_what_views_leave_out() {
    let mut digests = BTreeSet::new();
    for whole in [unsalted(9), salted(9, 4)] {
        for change in 0..11 {
            let mut changed = whole.clone();
            let Outcome::Result { public, private } = &mut changed.outcome else {
                unreachable!()
            };
            match (change, &mut changed.withheld) {
                (0, _) => {}
                (1, _) => public[0] ^= 1,
                (2, _) => private[8].1[0] ^= 1,
                (3, _) => private.swap(0, 1),
                (4, _) => changed.load = None,
                (5, _) => changed.load = Some(1),
                (6, _) => changed.openings_bytes = 5_003,
                (7, _) => changed.openings_bytes = u64::MAX,
                (8, Some(withheld)) => withheld.winner = None,
                (9, Some(withheld)) => withheld.levels = 0,
                (_, Some(withheld)) => withheld.salt[0] ^= 1,
                (_, None) => continue,
            }
            assert!(digests.insert(changed.digest()));
        }
    }
}
