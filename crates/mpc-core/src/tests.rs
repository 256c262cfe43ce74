//! The algebra from end to end, and the attacks on openings and pads.

use crate::{
    BlockName, CircuitsSerial, Cpu, Evidence, GROUP_WORDS, Holders, PadKeys, Rows, Seeds, Shares,
    Template, TripleLayout,
    bit_sliced::Gf8x512,
    fixture::*,
    gf8::{Gf8, subsets},
    opening::{self, Vector, VectorName},
    triples::{Corrections, Span},
};
use bulkhead_primitives::{Committee, Digest, OperatorId, Party, Window, codec};
use std::collections::BTreeSet;

const PARTY: Party = Party { number: 3, role: 1 };

fn reveal_rows(everyone: &Everyone, fill: impl Fn(&Seeds, &mut Rows)) -> Vec<u8> {
    let mut length = 0;
    let mut shares = |seeds: &Seeds| {
        let mut rows = Rows::default();
        fill(seeds, &mut rows);
        length = rows.bytes();
        rows.grow(length.next_multiple_of(8) - length);
        Shares {
            planes: rows.planes.map(|plane| {
                plane
                    .as_chunks()
                    .0
                    .iter()
                    .map(|&word| u64::from_le_bytes(word))
                    .collect()
            }),
        }
    };
    let shares: Vec<_> = everyone.seeds.iter().map(|seeds| shares(seeds)).collect();
    everyone
        .reveal(&shares)
        .into_iter()
        .flat_map(u64::to_le_bytes)
        .take(length)
        .collect()
}

fn pad_keys(everyone: &Everyone) -> PadKeys {
    let held: Vec<_> = everyone
        .seeds
        .iter()
        .map(|seeds| seeds.pad_keys(0, PARTY))
        .collect();
    PadKeys::agreed(
        everyone.committee,
        everyone.committee.operators().zip(&held),
    )
    .unwrap()
}

/// Adds to each cheater's vector a polynomial that is zero at `spared`, so that those still agree
/// with them.
fn collude(vectors: &mut [Vec<u8>], cheaters: &[usize], spared: &[usize]) {
    for &cheater in cheaters {
        let error = Gf8::power_of_alpha(cheater)
            .lagrange(Gf8::ZERO, spared.iter().map(|&at| Gf8::power_of_alpha(at)));
        let last = bytemuck::cast_slice_mut::<_, Gf8x512>(&mut vectors[cheater])
            .last_mut()
            .unwrap();
        *last = *last + Gf8x512::splat(error);
    }
}

#[test]
fn a_ciphertext_turns_into_shares_of_its_plaintext() {
    for everyone in COMMITTEES.map(Everyone::new) {
        for length in [1, 20, 192, 193, 1000] {
            let plain: Vec<u8> = (0..length).map(|index| index as u8).collect();
            let mut sealed = plain.clone();
            let header = Digest::of("header", &length);
            pad_keys(&everyone).encrypt(&header, &mut sealed);
            assert_ne!(sealed, plain);
            let share = |seeds: &Seeds, rows: &mut Rows| {
                seeds
                    .pad_shares(0, PARTY)
                    .share_sheet(&header, &sealed, rows)
            };
            assert_eq!(reveal_rows(&everyone, share), plain);
        }
    }
}

#[test]
fn scattered_parts_of_a_ciphertext_turn_into_shares_of_those_parts() {
    let everyone = Everyone::new(Committee::Seven);
    let plain: Vec<u8> = (0..1000).map(|index| (index % 251) as u8).collect();
    let mut sealed = plain.clone();
    pad_keys(&everyone).encrypt(&Digest::ZERO, &mut sealed);
    // Within one group of the pad, across two, empty, across three, and back at the start.
    let parts = [5..10, 190..195, 300..300, 380..600, 0..5];
    let share = |seeds: &Seeds, rows: &mut Rows| {
        let ciphertexts = parts.iter().map(|part| (part.start, &sealed[part.clone()]));
        let pads = seeds.pad_shares(0, PARTY);
        pads.share_parts(crate::PadStart::of(&Digest::ZERO), ciphertexts, rows);
    };
    let expected = parts.clone().map(|part| &plain[part]).concat();
    assert_eq!(reveal_rows(&everyone, share), expected);
}

#[test]
fn a_recipient_can_take_off_its_output_pad() {
    let everyone = Everyone::new(Committee::Seven);
    let window = Window::first(0);
    let mut pad = reveal_rows(&everyone, |seeds, rows| {
        let held = seeds.early_output_keys(0, PARTY);
        let pads = crate::PadCache::for_outputs(seeds.clone().into(), 0, move |_| held.clone());
        pads.of(PARTY).mask_output(window, 5, rows.grow(40))
    });
    assert_ne!(pad, [0; 40]);
    let of_operator = |seeds: &Seeds| seeds.early_output_keys(0, PARTY);
    let held: Vec<_> = everyone.seeds.iter().map(|it| of_operator(it)).collect();
    let answers = Committee::Seven.operators().zip(&held);
    let keys = crate::output_keys::OwnOutputKeys::agreed(Committee::Seven, answers).unwrap();
    keys.open_output(window, 5, &mut pad);
    assert_eq!(pad, [0; 40]);
}

#[test]
fn two_holders_cannot_plant_a_pad_key() {
    let everyone = Everyone::new(Committee::Seven);
    let mut held: Vec<_> = everyone
        .seeds
        .iter()
        .map(|seeds| seeds.pad_keys(0, PARTY))
        .collect();
    for cheater in [0, 1] {
        held[cheater] = everyone.seeds[cheater].pad_keys(1, PARTY);
    }
    let agreed = |from: &[u8]| {
        PadKeys::agreed(
            Committee::Seven,
            from.iter()
                .map(|&at| (OperatorId(at), &held[usize::from(at)])),
        )
    };
    assert!(agreed(&[0, 1, 2, 3, 4, 5, 6]) == Some(pad_keys(&everyone)));
    assert!(agreed(&[0, 0, 0, 1, 1, 1, 2, 3, 4, 5]).is_none());
}

#[test]
fn any_two_operators_lack_exactly_one_seed() {
    for pair in subsets(&Committee::Seven.operators().collect::<Vec<_>>(), 2) {
        let lacking = |holders: &Holders| pair.iter().all(|&operator| !holders.contains(operator));
        assert_eq!(Holders::all(Committee::Seven).filter(lacking).count(), 1);
    }
}

#[test]
fn seeds_are_checked_when_they_are_read() {
    let seeds = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 1).remove(2);
    let mut bytes = codec::encode(&seeds).to_vec();
    assert!(codec::decode(&bytes) == Ok(seeds));
    // After the genesis and the committee comes the operator.
    bytes[34] = 3;
    assert!(codec::decode::<Seeds>(&bytes).is_err());
}

#[test]
fn no_two_uses_share_a_mask() {
    let mut seen = BTreeSet::new();
    let mut note =
        |bytes: &[u8]| assert!(bytes.chunks(16).all(|block| seen.insert(block.to_vec())));
    let windows =
        [(0, 0, 0), (1, 0, 0), (0, 1, 0), (0, 0, 1)].map(|(deployment, round, stage)| Window {
            deployment,
            round,
            stage,
        });
    for (genesis, epoch) in [(0, 0), (1, 0), (0, 1)] {
        // The same seeds throughout, so that only the labels keep the masks apart.
        let dealt = Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 1).remove(0);
        let same = dealt.iter().map(|(holders, seed)| (holders, seed.clone()));
        let seeds = Seeds::new(
            Digest([genesis; 32]),
            Committee::Seven,
            OperatorId(0),
            epoch,
            same,
        )
        .unwrap()
        .into();
        for (window, index) in windows
            .into_iter()
            .flat_map(|window| [(window, 0), (window, 1)])
        {
            let shapes = [0, 1].map(|doublings| TripleLayout::new(2, doublings).unwrap());
            let and = Template::AND;
            let join = Template::join(2);
            for (serial, shape, stream, template, block) in [
                (0, 1, 0, and, 0),
                (1, 1, 0, and, 0),
                (0, 0, 0, and, 0),
                (0, 1, 1, and, 0),
                (0, 1, 0, and, 1),
                (0, 1, 0, join, 0),
            ] {
                let shard = window.shard(index);
                let name = BlockName::new(
                    shard,
                    epoch,
                    CircuitsSerial(serial),
                    shapes[shape],
                    stream,
                    template,
                    block,
                );
                let zeros = vec![Shares::zero(name.gate_groups() * GROUP_WORDS); template.inputs()];
                let span = Span {
                    groups: 0..name.gate_groups(),
                    first_in_block: 0,
                };
                let mut masks = Vec::new();
                crate::triples::Block::new(&seeds, name).mask(&span, &zeros, &mut masks);
                note(&masks);
            }
            let draw = seeds
                .random_bits(window)
                .draw(&Digest::of("draw", &index), 50);
            note(bytemuck::cast_slice(&draw.planes[0]));
            let mut rows = Rows::default();
            seeds.carry_pads(window).mask(index.into(), rows.grow(400));
            for party in [
                PARTY,
                Party { role: 0, ..PARTY },
                Party { number: 4, ..PARTY },
            ] {
                let pads = seeds.pad_shares(window.deployment, party);
                pads.mask_output(window, index.into(), rows.grow(400));
                pads.share_sheet(
                    &Digest::of("header", &(window.round, window.stage, index)),
                    &[0; 400],
                    &mut rows,
                );
                let name = Digest::of("row", &(window.round, window.stage, index));
                let name = crate::RestingName::of(&name);
                let resting =
                    crate::PadCache::for_resting(std::sync::Arc::clone(&seeds), window.deployment);
                resting.mask_resting(party, &name, crate::CircuitsSerial(0), rows.grow(400));
                // The party has its pad keys, and those must not give it this pad.
                pads.share_resting(&name, &[0; 400], &mut rows);
            }
            note(&rows.planes[0]);
        }
    }
}

#[test]
fn every_template_computes_its_polynomials_on_shares() {
    for (everyone, template) in COMMITTEES
        .map(Everyone::new)
        .iter()
        .flat_map(|it| Template::all().map(move |t| (it, t)))
    {
        let committee = everyone.committee;
        let name = BlockName::new(
            SHARD,
            0,
            CircuitsSerial(0),
            TripleLayout::new(1, 9).unwrap(),
            0,
            template,
            0,
        );
        let blocks = everyone.blocks(name);
        let products: Vec<_> = blocks.iter().map(|block| block.products()).collect();
        let from_all = Corrections::from_all(committee, &numbered(&products)).unwrap();
        let from_proved =
            Corrections::from_proved(committee, &numbered(&products)[committee.faults()..])
                .unwrap();

        let words = GROUP_WORDS + 13;
        let inputs: Vec<_> = (0..template.inputs() as u8)
            .map(|input| everyone.random(input, words))
            .collect();
        let inputs_of = |at: usize| {
            inputs
                .iter()
                .map(|shares| shares[at].clone())
                .collect::<Vec<_>>()
        };
        let span = Span {
            groups: 0..2,
            first_in_block: name.gate_groups() - 2,
        };
        let mut vectors = vec![Vec::new(); blocks.len()];
        for (at, block) in blocks.iter().enumerate() {
            block.mask(&span, &inputs_of(at), &mut vectors[at]);
        }
        let opened = opening::open(committee, &numbered(&vectors)).unwrap();
        let mut outputs = vec![vec![Shares::zero(words); template.outputs()]; blocks.len()];
        for (at, block) in blocks.iter().enumerate() {
            block.evaluate(
                &span,
                (&opened, 0),
                [&from_all, &from_proved][at % 2],
                &inputs_of(at),
                &mut outputs[at],
            );
        }

        let plain_inputs: Vec<_> = inputs
            .iter()
            .map(|shares| everyone.reveal(shares))
            .collect();
        for output in 0..template.outputs() {
            let got = everyone.reveal(
                &outputs
                    .iter()
                    .map(|own| own[output].clone())
                    .collect::<Vec<_>>(),
            );
            for word in 0..words {
                let arguments: Vec<_> = plain_inputs.iter().map(|input| input[word]).collect();
                assert_eq!(
                    Some(got[word]),
                    template.evaluate(&arguments).nth(output),
                    "{template:?}"
                );
            }
        }
    }
}

#[test]
fn every_kind_of_processor_sends_the_same_bytes() {
    let transcript = || {
        let everyone = Everyone::new(Committee::Seven);
        let (products, claim) = everyone.blocks(triples())[3].prove();
        let claim = everyone.sign(3, claim);
        codec::encode(&(
            everyone.answers(&claim, &products),
            claim,
            products,
            vector(&everyone.random(0, 30)[1]),
        ))
    };
    let expected = transcript();
    for cpu in Cpu::available() {
        assert!(cpu.run(transcript) == expected, "{cpu}");
    }
}

#[test]
fn two_liars_can_fake_six_products_but_not_seven() {
    let everyone = Everyone::new(Committee::Seven);
    let mut products: Vec<_> = everyone
        .blocks(triples())
        .iter()
        .map(|block| block.products())
        .collect();
    collude(&mut products, &[0, 1], &[2, 3, 4, 5]);
    let six = &numbered(&products)[..6];
    assert!(opening::interpolate(Committee::Seven, 4, 6, six).is_some());
    assert!(Corrections::from_all(Committee::Seven, six).is_none());
    assert!(Corrections::from_all(Committee::Seven, &numbered(&products)).is_none());
}

#[test]
fn every_five_is_tried_and_no_two_liars_change_a_value() {
    let everyone = Everyone::new(Committee::Seven);
    let shares = everyone.random(0, 2 * GROUP_WORDS);
    for cheaters in subsets(&[0, 1, 2, 3, 4, 5, 6], 2) {
        let honest: Vec<_> = (0..7)
            .filter(|operator| !cheaters.contains(operator))
            .collect();
        let mut vectors: Vec<_> = shares.iter().map(vector).collect();
        collude(&mut vectors, &cheaters, &honest[..2]);
        let mut vectors = numbered(&vectors);
        let opened = opening::open(Committee::Seven, &vectors).unwrap();
        assert_eq!(opened.words().collect::<Vec<_>>(), everyone.reveal(&shares));
        vectors.remove(honest[4]);
        assert!(opening::open(Committee::Seven, &vectors).is_none());
    }
}

#[test]
fn operators_are_counted_once_and_lengths_are_exact() {
    let vectors: Vec<_> = Everyone::new(Committee::Seven)
        .random(0, 2 * GROUP_WORDS)
        .iter()
        .map(vector)
        .collect();
    let (all, longer) = (numbered(&vectors), [&vectors[4][..], &[0; 192]].concat());
    let with_fifth =
        |fifth| opening::open(Committee::Seven, &[&all[..4], &[fifth]].concat()).is_some();
    assert!(with_fifth(all[4]));
    assert!(!with_fifth(all[3]));
    assert!(!with_fifth((OperatorId(11), all[4].1)));
    assert!(!with_fifth((OperatorId(4), &all[4].1[..192])));
    assert!(!with_fifth((OperatorId(4), &longer)));
}

/// Accuses the last operator, with each vector signed under the name that `name` gives its sender.
fn accuse(
    everyone: &Everyone,
    vectors: &[Vec<u8>],
    name: impl Fn(usize) -> VectorName,
) -> Option<Evidence> {
    let sign = |at: usize| {
        (
            OperatorId(at as u8),
            everyone
                .sign(at, Vector::of(name(at), &vectors[at]))
                .signature,
            &vectors[at][..],
        )
    };
    Evidence::of_opening(
        &everyone.roster,
        VECTOR,
        sign(vectors.len() - 1),
        (0..vectors.len() - 1).map(sign),
    )
}

#[test]
fn a_wrong_vector_is_small_evidence_that_no_changed_byte_turns_on_another() {
    for everyone in COMMITTEES.map(Everyone::new) {
        let mut vectors: Vec<_> = everyone
            .random(0, 1024 * GROUP_WORDS)
            .iter()
            .map(vector)
            .collect();
        assert_eq!(accuse(&everyone, &vectors, |_| VECTOR), None);
        let last = vectors.len() - 1;
        vectors[last][1000] ^= 1;
        let evidence = accuse(&everyone, &vectors, |_| VECTOR).unwrap();
        assert_eq!(
            evidence.check(&everyone.roster),
            Some(OperatorId(last as u8))
        );

        let bytes = codec::encode(&evidence);
        assert!(bytes.len() < 16 << 10);
        for index in (0..200).chain((200..bytes.len()).step_by(37)) {
            let mut changed = bytes.to_vec();
            changed[index] ^= 1;
            let guilty = codec::decode::<Evidence>(&changed)
                .ok()
                .and_then(|changed| changed.check(&everyone.roster));
            assert!(guilty.is_none_or(|guilty| guilty.index() == last));
        }
    }
}

#[test]
fn two_liars_cannot_frame_an_honest_sender() {
    let everyone = Everyone::new(Committee::Seven);
    let mut vectors: Vec<_> = everyone.random(0, GROUP_WORDS).iter().map(vector).collect();
    collude(&mut vectors, &[0, 1], &[2, 3]);
    assert_eq!(accuse(&everyone, &vectors, |_| VECTOR), None);
}

#[test]
fn a_replayed_vector_frames_nobody() {
    let everyone = Everyone::new(Committee::Seven);
    let mut vectors: Vec<_> = everyone.random(0, GROUP_WORDS).iter().map(vector).collect();
    vectors[6] = vector(&everyone.random(1, GROUP_WORDS)[6]);
    let elsewhere = [
        VectorName { index: 1, ..VECTOR },
        VectorName {
            stream: 1,
            ..VECTOR
        },
        VectorName { epoch: 1, ..VECTOR },
        VectorName {
            serial: CircuitsSerial(1),
            ..VECTOR
        },
        VectorName {
            inputs: Digest([1; 32]),
            ..VECTOR
        },
        VectorName {
            shard: SHARD.window.shard(1),
            ..VECTOR
        },
        VectorName {
            shard: SHARD.window.next(1).shard(0),
            ..VECTOR
        },
    ];
    for name in elsewhere {
        assert_eq!(
            accuse(&everyone, &vectors, |sender| if sender == 6 {
                name
            } else {
                VECTOR
            }),
            None
        );
    }
    assert!(accuse(&everyone, &vectors, |_| VECTOR).is_some());
}
