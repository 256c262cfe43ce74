//! Each shortcut that would break the proof, as an attack.

use super::{
    TripleProof,
    transcript::{Masks, Transcript},
    verifier::steps,
    weighted::Weighting,
};
use crate::{
    BlockName, Evidence, Gf2p126, Template, TripleLayout,
    bit_sliced::Gf8x512,
    fixture::*,
    gf8::Gf8,
    prf::Weights,
    triples::{Block, ShareView},
};
use bulkhead_primitives::{Committee, Digest, OperatorId, Signed};
use std::collections::BTreeSet;

fn claim(everyone: &Everyone, prover: usize, name: BlockName) -> (Vec<u8>, Signed<TripleProof>) {
    let (products, claim) = Block::new(&everyone.seeds[prover], name).prove();
    (products, everyone.sign(prover, claim))
}

fn guilty(
    everyone: &Everyone,
    claim: &Signed<TripleProof>,
    answers: &[Signed<super::VerifierShares>],
) -> Option<OperatorId> {
    Evidence::of_proof(&everyone.roster, claim, answers, |_| true)
        .map(|evidence| evidence.check(&everyone.roster).unwrap())
}

/// The first set of these values that adds up to zero, by Gaussian elimination.
fn dependency(values: impl Iterator<Item = Gf2p126>) -> Option<u128> {
    let mut basis: Vec<(u128, u128)> = Vec::new();
    for (index, value) in values.enumerate() {
        let start = (value.reduced(), 1 << index);
        let (rest, used) = basis.iter().fold(start, |row, pivot| {
            row.min((row.0 ^ pivot.0, row.1 ^ pivot.1))
        });
        if rest == 0 {
            return Some(used);
        }
        basis.push((rest, used));
    }
    None
}

#[test]
fn a_bare_quorum_upholds_true_claims_of_every_size() {
    for everyone in COMMITTEES.map(Everyone::new) {
        for doublings in 0..=9 {
            let name = BlockName {
                shape: TripleLayout::new(1, doublings).unwrap(),
                ..triples()
            };
            let (products, claim) = claim(
                &everyone,
                usize::from(doublings) % everyone.committee.size(),
                name,
            );
            let answers = everyone.answers(&claim, &products);
            assert!(everyone.upholds(&claim, &answers[everyone.committee.faults()..]));
            assert!(!everyone.upholds(&claim, &answers[everyone.committee.faults() + 1..]));
            assert_eq!(guilty(&everyone, &claim, &answers), None);
        }
    }
}

#[test]
fn one_wrong_bit_anywhere_fails_the_proof_and_is_evidence() {
    for everyone in COMMITTEES.map(Everyone::new) {
        let block = Block::new(&everyone.seeds[2], triples());
        for bit in (0..8 * triples().shape.block_bytes()).step_by(1021) {
            let mut products = block.products();
            products[bit / 8] ^= 1 << (bit % 8);
            let claim = everyone.sign(2, block.prove_anyway(&products));
            let answers = everyone.answers(&claim, &products);
            assert!(!everyone.upholds(&claim, &answers));
            assert_eq!(guilty(&everyone, &claim, &answers), Some(OperatorId(2)));
        }
    }
}

#[test]
fn the_products_of_every_template_are_proved_and_one_wrong_bit_is_evidence() {
    let everyone = Everyone::new(Committee::Seven);
    for template in Template::all() {
        let (mut products, honest) = claim(&everyone, 2, block_of(template));
        assert!(
            everyone.upholds(&honest, &everyone.answers(&honest, &products)),
            "{template:?}"
        );

        // This is the product of the highest degree, whose factor is another product's mask.
        products[(template.products() - 1) * crate::triple_layout::GROUP_BYTES] ^= 1;
        let lie = everyone.sign(
            2,
            everyone.blocks(block_of(template))[2].prove_anyway(&products),
        );
        assert_eq!(
            guilty(&everyone, &lie, &everyone.answers(&lie, &products)),
            Some(OperatorId(2))
        );
    }
}

/// An answer under another wiring would be an answer to an altered proof, under masks that might
/// repeat.
#[test]
fn a_claim_that_is_relayed_to_another_template_is_not_answered() {
    let everyone = Everyone::new(Committee::Seven);
    let (products, honest) = claim(&everyone, 0, block_of(Template::join(3)));
    let other = everyone.blocks(block_of(Template::keep(1))).remove(3);
    assert_eq!(other.name().bytes(), products.len());
    assert!(other.check(&everyone.roster, &honest, &products).is_none());

    let renamed = Signed {
        statement: TripleProof {
            block: *other.name(),
            ..honest.statement.clone()
        },
        ..honest
    };
    assert!(other.check(&everyone.roster, &renamed, &products).is_none());
}

#[test]
fn every_part_of_a_proof_counts() {
    let everyone = Everyone::new(Committee::Seven);
    let (products, honest) = claim(&everyone, 0, triples());
    for index in 0..honest.statement.steps.len() + 2 {
        let mut changed = honest.statement.clone();
        let value = changed
            .steps
            .iter_mut()
            .chain(&mut changed.ends)
            .nth(index)
            .unwrap();
        *value = *value + Gf2p126::ONE;
        let changed = everyone.sign(0, changed);
        assert!(!everyone.upholds(&changed, &everyone.answers(&changed, &products)));
    }
}

#[test]
fn false_answers_neither_sink_nor_frame_an_honest_prover() {
    let everyone = Everyone::new(Committee::Seven);
    let (products, claim) = claim(&everyone, 6, triples());
    let mut answers = everyone.answers(&claim, &products);
    for cheater in [0, 1] {
        // The two agree with operators 2 and 3 on a polynomial that has another constant.
        let error = Gf8::power_of_alpha(cheater)
            .lagrange(Gf8::ZERO, [2, 3].into_iter().map(Gf8::power_of_alpha));
        let mut answer = answers[cheater].statement.clone();
        answer.shares[2] = answer.shares[2] + error.into();
        answers[cheater] = everyone.sign(cheater, answer);
    }
    assert!(everyone.upholds(&claim, &answers));
    assert_eq!(guilty(&everyone, &claim, &answers), Some(OperatorId(0)));
    assert_eq!(
        Evidence::of_proof(&everyone.roster, &claim, &answers, |accused| accused.0 > 1),
        None
    );
}

#[test]
fn an_altered_or_resized_proof_is_not_answered() {
    let everyone = Everyone::new(Committee::Seven);
    let (products, honest) = claim(&everyone, 0, triples());
    let answered = |claim: &Signed<TripleProof>, products: &[u8]| {
        everyone.blocks(triples())[3]
            .check(&everyone.roster, claim, products)
            .is_some()
    };
    assert!(answered(&honest, &products));

    let mut altered = products.clone();
    altered[0] ^= 1;
    let renamed = TripleProof {
        products: Digest::of_bytes(&altered),
        ..honest.statement.clone()
    };
    assert!(!answered(&honest, &altered));
    assert!(!answered(
        &Signed {
            statement: renamed.clone(),
            ..honest.clone()
        },
        &altered
    ));
    assert!(!answered(&everyone.sign(1, renamed), &altered));

    let (half, smaller) = claim(
        &everyone,
        0,
        BlockName {
            shape: TripleLayout::new(2, 3).unwrap(),
            ..triples()
        },
    );
    assert!(!answered(&smaller, &half));
    let cut = TripleProof {
        products: Digest::of_bytes(&half),
        ..honest.statement.clone()
    };
    assert!(!answered(&everyone.sign(0, cut), &half));
    let short = TripleProof {
        steps: honest.statement.steps[2..].to_vec(),
        ..honest.statement
    };
    assert!(!answered(&everyone.sign(0, short), &products));
}

#[test]
fn errors_chosen_after_the_challenges_do_not_pass() {
    let everyone = Everyone::new(Committee::Seven);
    let name = BlockName {
        shape: TripleLayout::new(1, 0).unwrap(),
        ..triples()
    };
    let (
        products,
        Signed {
            statement: honest, ..
        },
    ) = claim(&everyone, 0, name);
    let (_, equations) = Transcript::begin(&name, OperatorId(0), &honest.products);
    let weighting = Weighting::new(
        name.shape,
        &equations.bits,
        &[Gf2p126::ONE],
        &equations.digits,
    );
    let spoilt = |error: u128| {
        let mut spoilt = products.clone();
        spoilt
            .iter_mut()
            .zip(error.to_le_bytes())
            .for_each(|(byte, error)| *byte ^= error);
        spoilt
    };
    let weigh = |products: &[u8]| weighting.sum(0, bytemuck::cast_slice(products));
    let forged = spoilt(
        dependency((0..128).map(|bit| weigh(&spoilt(1 << bit)) + weigh(&products))).unwrap(),
    );
    assert!(forged != products && weigh(&forged) == weigh(&products));

    let claim = everyone.sign(
        0,
        TripleProof {
            products: Digest::of_bytes(&forged),
            ..honest
        },
    );
    assert!(!everyone.upholds(&claim, &everyone.answers(&claim, &forged)));
}

#[test]
fn the_ends_are_blinded() {
    let everyone = Everyone::new(Committee::Seven);
    let block = Block::new(&everyone.seeds[0], triples());
    let (_, claim) = block.prove();
    let (mut transcript, equations) = Transcript::begin(&triples(), OperatorId(0), &claim.products);
    let mut challenges = steps(&claim.steps).map(|step| transcript.challenge(step));
    let mut factors = Vec::new();
    block.products_and(|group| factors.push([group.a, group.b]));
    let [mut a, mut b] =
        super::prover::fold_bytes(&equations, &factors, challenges.next().unwrap());
    let (a, b) = super::prover::halve(&mut a, &mut b, &mut |_| challenges.next().unwrap());

    let ([blind_a, blind_b], x) = (
        Masks::new(&block, OperatorId(0), [Gf8::ONE; 15].into_iter()).ends,
        challenges.next().unwrap(),
    );
    assert_eq!(claim.ends, [a + x * blind_a, b + x * blind_b]);
    assert!(claim.ends[0] != a && claim.ends[1] != b);
}

/// Two cheaters know all of a mask but one seed's part, so that part alone must be a whole, fresh
/// element.
#[test]
fn one_seed_gives_masks_that_are_whole_and_differ_by_prover() {
    let block = Everyone::new(Committee::Seven).blocks(triples()).remove(0);
    let first_seed = (0..15).map(|seed| if seed == 0 { Gf8::ONE } else { Gf8::ZERO });
    let masks = (0..3).flat_map(|prover| {
        let masks = Masks::new(&block, OperatorId(prover), first_seed.clone());
        masks.ends.into_iter().chain(masks.steps).take(34)
    });
    assert_eq!(dependency(masks), None);
}

/// Likewise one seed's part of the blinding must take every value that the cheaters' own shares
/// allow.
#[test]
fn one_seed_hides_all_of_the_products_but_their_constant() {
    let everyone = Everyone::new(Committee::Seven);
    let (holders, _) = everyone.seeds[0].iter().next().unwrap();
    let block = everyone.blocks(triples()).remove(0);
    let view = |owner| {
        ShareView::new(
            &block,
            Weights::new([holders.weight(Committee::Seven, owner)].into_iter()),
            owner,
        )
    };
    let mut blindings: Vec<Vec<Gf8x512>> = vec![Vec::new(); triples().groups()];
    let mut views: Vec<_> = holders.members().map(view).collect();
    block.walk(&mut views, |_, group, factors| {
        blindings[group].push(factors.blinding)
    });
    let mut seen = BTreeSet::new();
    for slabs in blindings {
        let lines: &[[u8; 64]] = bytemuck::cast_slice(&slabs);
        seen.extend((0..512).map(|lane| {
            lines
                .iter()
                .map(|line| line[lane / 8] >> (lane % 8) & 1)
                .collect::<Vec<_>>()
        }));
    }
    // Degree 4, less the cheaters' two points, leaves three free elements of GF(8).
    assert_eq!(seen.len(), 8 * 8 * 8);
}

#[test]
fn answers_to_two_claims_of_one_prover_do_not_mix() {
    let everyone = Everyone::new(Committee::Seven);
    let (products, honest) = claim(&everyone, 0, triples());
    let mut other = honest.statement.clone();
    other.steps[0] = other.steps[0] + Gf2p126::ONE;
    let other = everyone.sign(0, other);
    // Operator 6 was shown another claim, and answered it truly. That must not look like a lie.
    let mut answers = everyone.answers(&honest, &products);
    answers[5] = everyone.answers(&other, &products).remove(5);
    assert_eq!(guilty(&everyone, &honest, &answers), None);
    // Nor do true answers uphold a claim about other products with the same ends.
    let false_products = everyone.sign(
        0,
        TripleProof {
            products: Digest::ZERO,
            ..honest.statement
        },
    );
    assert!(!everyone.upholds(&false_products, &answers));
}
