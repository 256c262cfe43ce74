//! Attacks on folded openings, and on their evidence.

use super::*;
use crate::{
    Evidence, GROUP_WORDS,
    fixture::{COMMITTEES, Everyone, VECTOR, numbered, vector},
    opening::{Vector, VectorName},
};
use bulkhead_primitives::codec;

/// One opening, with the message that each operator sends.
struct Round {
    everyone: Everyone,
    vectors: Vec<Vec<u8>>,
    messages: Vec<Vec<u8>>,
    value: Vec<u64>,
}

impl Round {
    fn new(committee: Committee, groups: usize) -> Self {
        let everyone = Everyone::new(committee);
        let shares = everyone.random(0, groups * GROUP_WORDS);
        let vectors = shares.iter().map(vector).collect();
        let value = everyone.reveal(&shares);
        let mut round = Self {
            everyone,
            vectors,
            messages: Vec::new(),
            value,
        };
        round.messages = (0..committee.size())
            .map(|at| round.unfolder(at).message())
            .collect();
        round
    }

    fn unfolder(&self, at: usize) -> Unfolder {
        Unfolder::new(
            self.everyone.committee,
            OperatorId(at as u8),
            &self.vectors[at],
        )
    }

    fn from(&self, senders: &[usize]) -> Vec<(OperatorId, &[u8])> {
        senders
            .iter()
            .map(|&at| (OperatorId(at as u8), &self.messages[at][..]))
            .collect()
    }

    fn open(&self, at: usize, senders: &[usize]) -> Option<Vec<u64>> {
        Some(
            self.unfolder(at)
                .open(&self.from(senders))?
                .words()
                .collect(),
        )
    }

    fn add_to_fold(&mut self, sender: usize, error: Gf8) {
        let fold: &mut [Gf8x512] =
            bytemuck::cast_slice_mut(&mut self.messages[sender][HASH_BYTES..]);
        fold[0] = fold[0] + Gf8x512::splat(error);
    }

    /// Has the liars send the hashes that the receiver will predict for them, whatever their folds
    /// are.
    fn forge_hashes(&mut self, receiver: usize, senders: &[usize], liars: &[usize]) {
        let unfolder = self.unfolder(receiver);
        let halves = unfolder.second_halves(&unfolder.well_formed(&self.from(senders)));
        for &liar in liars {
            let forged = hash(&halves.at(Gf8::power_of_alpha(liar)));
            self.messages[liar][..HASH_BYTES].copy_from_slice(&forged.0);
        }
    }

    /// What operator `by` can prove against `accused`, if each message is signed under the name for
    /// its sender.
    fn accuse(
        &self,
        by: usize,
        accused: usize,
        name: impl Fn(usize) -> VectorName,
    ) -> Option<Evidence> {
        let signed = |at: usize| {
            let signature = self
                .everyone
                .sign(at, Vector::of(name(at), &self.messages[at]))
                .signature;
            (OperatorId(at as u8), signature, &self.messages[at][..])
        };
        let others = (0..self.messages.len())
            .filter(|&at| at != accused)
            .map(signed);
        Evidence::of_fold(
            &self.everyone.roster,
            VECTOR,
            &self.unfolder(by),
            signed(accused),
            others,
        )
    }
}

#[test]
fn any_quorum_unfolds_a_vector_of_any_length_from_half_the_bytes() {
    for committee in COMMITTEES {
        for groups in [1, 2, 3, 8] {
            let round = Round::new(committee, groups);
            assert_eq!(
                round.messages[0].len(),
                HASH_BYTES + groups.div_ceil(2) * GROUP_BYTES
            );
            let everyone: Vec<_> = (0..committee.size()).collect();
            for quorum in subsets(&everyone, committee.quorum()) {
                for &receiver in &quorum {
                    assert_eq!(round.open(receiver, &quorum).as_ref(), Some(&round.value));
                    assert_eq!(
                        round.open(receiver, &quorum[1..]).is_some(),
                        receiver == quorum[0]
                    );
                }
            }
        }
    }
}

/// Every error in one element is tried. Some of them leave one honest peer's hash matching.
#[test]
fn liars_who_know_the_receivers_shares_cannot_change_a_value() {
    for committee in COMMITTEES {
        let peers: Vec<_> = (1..committee.quorum()).collect();
        for liars in subsets(&peers, committee.faults()) {
            let mut round = Round::new(committee, 2);
            let honest_messages = round.messages.clone();
            for errors in 1..8u8.pow(liars.len() as u32) {
                round.messages = honest_messages.clone();
                for (index, &liar) in liars.iter().enumerate() {
                    round.add_to_fold(liar, Gf8(errors >> (3 * index) & 7));
                }
                round.forge_hashes(0, &peers, &liars);
                assert_eq!(round.open(0, &peers), None);
                let everyone: Vec<_> = (0..committee.size()).collect();
                assert_eq!(round.open(0, &everyone).as_ref(), Some(&round.value));
            }
        }
    }
}

#[test]
fn peers_are_counted_once_and_lengths_are_exact() {
    let round = Round::new(Committee::Seven, 4);
    let all = numbered(&round.messages);
    let longer = [all[4].1, &[0; GROUP_BYTES]].concat();
    let with_fourth = |fourth| {
        round
            .unfolder(0)
            .open(&[&all[1..4], &[fourth]].concat())
            .is_some()
    };
    assert!(with_fourth(all[4]));
    assert!(!with_fourth(all[3]));
    assert!(!with_fourth(all[0]));
    assert!(!with_fourth((OperatorId(11), all[4].1)));
    assert!(!with_fourth((
        OperatorId(4),
        &all[4].1[..HASH_BYTES + GROUP_BYTES]
    )));
    assert!(!with_fourth((OperatorId(4), &longer)));
    assert!(!with_fourth((OperatorId(4), &round.vectors[4])));
    assert!(!with_fourth((OperatorId(4), &[])));
}

#[test]
fn no_set_is_tried_twice_and_both_kinds_of_liar_are_found() {
    let mut round = Round::new(Committee::Seven, 4);
    round.add_to_fold(1, Gf8::ONE);
    round.messages[2][0] ^= 1;
    let mut unfolder = round.unfolder(0);
    assert!(unfolder.open(&round.from(&[1, 2, 3, 4])).is_none());
    assert!(unfolder.open(&round.from(&[1, 2, 3, 4, 5])).is_none());
    assert!(unfolder.open(&round.from(&[3, 4, 5, 6, 1, 2])).is_some());
    assert_eq!(unfolder.failures(), 5);
    let liars = unfolder.liars(&round.from(&[3, 4, 5, 6]), &round.from(&[1, 2, 3]));
    assert_eq!(liars, [OperatorId(1), OperatorId(2)]);
}

#[test]
fn a_wrong_fold_is_small_evidence_that_no_changed_byte_turns_on_another() {
    for committee in COMMITTEES {
        let mut round = Round::new(committee, 1023);
        let liar = committee.size() - 1;
        assert_eq!(round.accuse(0, liar, |_| VECTOR), None);
        // This group lies across two of the hash's chunks, which makes the largest evidence.
        round.messages[liar][HASH_BYTES + 1000] ^= 1;
        let evidence = round.accuse(0, liar, |_| VECTOR).unwrap();
        assert_eq!(
            evidence.check(&round.everyone.roster),
            Some(OperatorId(liar as u8))
        );

        let bytes = codec::encode(&evidence);
        assert!(bytes.len() < 28 << 10);
        for index in (0..200).chain((200..bytes.len()).step_by(97)) {
            let mut changed = bytes.to_vec();
            changed[index] ^= 1;
            let Ok(changed) = codec::decode::<Evidence>(&changed) else {
                continue;
            };
            assert!(
                changed
                    .check(&round.everyone.roster)
                    .is_none_or(|guilty| guilty.index() == liar)
            );
        }
    }
}

#[test]
fn a_wrong_hash_alone_names_nobody() {
    let mut round = Round::new(Committee::Seven, 4);
    round.messages[6][0] ^= 1;
    assert_eq!(round.accuse(0, 6, |_| VECTOR), None);
}

/// The liars shift both halves by a polynomial that two honest witnesses are on too, and one of
/// them accuses.
#[test]
fn two_liars_cannot_frame_an_honest_sender() {
    for half in [0, 1] {
        let mut round = Round::new(Committee::Seven, 2);
        for liar in [0, 1] {
            let error = Gf8::power_of_alpha(liar)
                .lagrange(Gf8::ZERO, [2, 3].into_iter().map(Gf8::power_of_alpha));
            let slabs: &mut [Gf8x512] = bytemuck::cast_slice_mut(&mut round.vectors[liar]);
            slabs[half] = slabs[half] + Gf8x512::splat(error);
            round.messages[liar] = round.unfolder(liar).message();
        }
        assert_eq!(round.accuse(0, 6, |_| VECTOR), None);

        // They put the evidence together by hand, with everyone's true second half.
        let signed = |at: usize| {
            round
                .everyone
                .sign(at, Vector::of(VECTOR, &round.messages[at]))
        };
        let witness = |at: usize| {
            (
                signed(at),
                &round.messages[at][..],
                round.unfolder(at).second_half,
            )
        };
        for witnesses in [
            vec![0, 1, 2, 3],
            vec![0, 1, 2, 3, 4],
            vec![0, 1, 2, 3, 3],
            vec![0, 1, 2, 3, 6],
        ] {
            let witnesses = witnesses.into_iter().map(witness).collect();
            let forged =
                Evidence::assemble_fold((signed(6), &round.messages[6]), witnesses, 0).unwrap();
            assert_eq!(forged.check(&round.everyone.roster), None);
        }
    }
}

#[test]
fn a_replayed_fold_frames_nobody() {
    let mut round = Round::new(Committee::Seven, 2);
    round.add_to_fold(6, Gf8::ONE);
    let elsewhere = VectorName { index: 1, ..VECTOR };
    assert_eq!(
        round.accuse(0, 6, |sender| if sender == 6 { elsewhere } else { VECTOR }),
        None
    );
    assert!(round.accuse(0, 6, |_| VECTOR).is_some());
}
