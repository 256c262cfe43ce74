//! A record of what each mask has covered, for simulations.
//!
//! A mask on two values changes no result, so no check of results can see it. While [`record`]
//! runs, every use of a mask on this thread is noted, whichever operator, incarnation or release
//! makes it.
//!
//! - A mask of a block must always cover the same *shares*. It is known by the keys that were
//!   derived for it and its place in their streams, so two domains that meet show up too.
//! - All operators must put a gate's mask on shares of one value, which lie on one polynomial.
//! - A pad outlives the circuits, and other circuits give other shares of the same result. That
//!   shows nothing: the difference of the two sharings is zero at 0, so t operators know all of it
//!   from their own shares. So under one serial a pad must cover the same shares, and under all of
//!   them the same *value*.
//!
//! A node never records, and then each use costs one look at a thread-local value.

use crate::{
    BlockName, CircuitsSerial, GROUP_WORDS, RestingName, Seeds, Shares, gf8::Gf8, prf::Key,
};
use bulkhead_primitives::{AuctionId, DeploymentId, Digest, OperatorId, Party, SeedEpoch, Window};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, HashMap},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    GateInput,
    Products,
    Proof,
    OutputPad,
    CarryPad,
    RestingPad,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pad {
    Output {
        window: Window,
        recipient: Party,
        auction: AuctionId,
    },
    Carry {
        window: Window,
        number: u64,
    },
    Resting {
        epoch: SeedEpoch,
        deployment: DeploymentId,
        party: Party,
        name: RestingName,
    },
}

/// How often the masks of one purpose were used.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Uses {
    pub first: u64,
    /// On the same as before, as after a restart. That shows nothing new.
    pub repeated: u64,
    /// On something else than before. That shows the difference of two secrets.
    pub conflicting: u64,
}

pub type Findings = BTreeMap<Purpose, Uses>;

/// Names one operator's keys under one domain.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct KeysId([u8; 16]);

#[derive(Default)]
struct MaskUses {
    /// The hash of the shares under each mask.
    covered: HashMap<(KeysId, u128), [u8; 16]>,
    /// For each input of each group of gates in each block, the first t + 1 operators' [`sketch`]es
    /// of it.
    gate_sketches: HashMap<(Digest, usize), BTreeMap<OperatorId, Planes>>,
    pad_shares: BTreeMap<(Pad, CircuitsSerial), BTreeMap<OperatorId, Planes>>,
    /// Known once t + 1 operators have put the pad on under one serial.
    pad_values: BTreeMap<Pad, Vec<u8>>,
    /// See [`expect_wrong_shares`].
    with_wrong_seeds: BTreeSet<OperatorId>,
    findings: Findings,
}

type Planes = [Vec<u8>; 3];

impl Uses {
    fn count<T: PartialEq>(&mut self, before: Option<T>, now: T) {
        match before {
            None => self.first += 1,
            Some(before) if before == now => self.repeated += 1,
            Some(_) => self.conflicting += 1,
        }
    }
}

thread_local! {
    static LEDGER: RefCell<Option<MaskUses>> = const { RefCell::new(None) };
}

/// Runs `work` with an empty ledger. It sees only what is computed on this thread.
pub fn record<T>(work: impl FnOnce() -> T) -> (T, Findings) {
    LEDGER.set(Some(MaskUses::default()));
    let outcome = work();
    let ledger = LEDGER.take().unwrap_or_default();
    (outcome, ledger.findings)
}

/// Says that a cheater has given its own worker false seeds. Its shares then lie on no polynomial
/// with the others', which tells it nothing, so from now on they are not compared with those.
pub fn expect_wrong_shares(cheater: OperatorId) {
    LEDGER.with_borrow_mut(|ledger| {
        if let Some(ledger) = ledger {
            ledger.with_wrong_seeds.insert(cheater);
        }
    });
}

pub(crate) fn is_recording() -> bool {
    LEDGER.with_borrow(Option::is_some)
}

impl KeysId {
    pub fn of(keys: &[Key]) -> Self {
        if !is_recording() {
            return Self::default();
        }
        Self(hash(keys.iter().map(|key| &key.0[..])))
    }
}

/// Says that the mask at this place under these keys now covers these bytes.
pub(crate) fn note(purpose: Purpose, keys: KeysId, place: u128, shares: &[&[u8]]) {
    LEDGER.with_borrow_mut(|ledger| {
        let Some(ledger) = ledger else { return };
        let covered = hash(shares.iter().copied());
        let before = ledger.covered.insert((keys, place), covered);
        ledger
            .findings
            .entry(purpose)
            .or_default()
            .count(before, covered);
    });
}

/// Says that the owner of `seeds` puts the mask at this place in a block on one group of these
/// shares.
pub(crate) fn note_gate_input(
    block: &BlockName,
    place: usize,
    seeds: &Seeds,
    shares: &Shares,
    group: usize,
) {
    let block = Digest::of("block", block);
    let sketches = shares.planes.each_ref().map(|plane| sketch(plane, group));
    LEDGER.with_borrow_mut(|ledger| {
        let Some(ledger) = ledger else { return };
        if ledger.with_wrong_seeds.contains(&seeds.operator()) {
            return;
        }
        let planes = sketches.map(|sketch| sketch.to_le_bytes().to_vec());
        let known = ledger.gate_sketches.entry((block, place)).or_default();
        if known.contains_key(&seeds.operator()) {
            return;
        }
        if known.len() < seeds.committee().one_honest() {
            known.insert(seeds.operator(), planes);
            return;
        }
        let mut with_ours = known.clone();
        with_ours.pop_last();
        with_ours.insert(seeds.operator(), planes);
        if interpolate(&with_ours) != interpolate(known) {
            ledger
                .findings
                .entry(Purpose::GateInput)
                .or_default()
                .conflicting += 1;
        }
    });
}

/// Shortens one group of a plane to a word. It is linear, so the sketches of shares are shares of a
/// sketch.
fn sketch(plane: &[u64], group: usize) -> u64 {
    let mut sketch = 0;
    for word in plane
        .iter()
        .skip(group * GROUP_WORDS)
        .take(GROUP_WORDS)
        .rev()
    {
        // A step of xorshift, so that equal differences in two words do not cancel.
        sketch ^= sketch << 13;
        sketch ^= sketch >> 7;
        sketch ^= sketch << 17;
        sketch ^= word;
    }
    sketch
}

/// Says that the owner of `seeds` is about to put this pad on these shares.
pub fn note_pad(pad: Pad, seeds: &Seeds, serial: CircuitsSerial, shares: &[&mut [u8]; 3]) {
    LEDGER.with_borrow_mut(|ledger| {
        let Some(ledger) = ledger else { return };
        if ledger.with_wrong_seeds.contains(&seeds.operator()) {
            return;
        }
        let purpose = match pad {
            Pad::Output { .. } => Purpose::OutputPad,
            Pad::Carry { .. } => Purpose::CarryPad,
            Pad::Resting { .. } => Purpose::RestingPad,
        };
        let uses = ledger.findings.entry(purpose).or_default();
        let planes = shares.each_ref().map(|plane| plane.to_vec());
        let known = ledger.pad_shares.entry((pad, serial)).or_default();
        if let Some(before) = known.insert(seeds.operator(), planes.clone()) {
            uses.conflicting += u64::from(before != planes);
        } else if known.len() == seeds.committee().one_honest() {
            let value = interpolate(known);
            uses.count(ledger.pad_values.insert(pad, value.clone()), value);
        }
    });
}

/// The bytes of which these are shares.
fn interpolate(shares: &BTreeMap<OperatorId, Planes>) -> Vec<u8> {
    let mut value = Vec::new();
    for (&operator, planes) in shares {
        let others = shares
            .keys()
            .filter(|&&other| other != operator)
            .map(|&other| Gf8::point(other));
        let weight = Gf8::ZERO.lagrange(Gf8::point(operator), others);
        value.resize(planes[0].len(), 0);
        for (index, plane) in planes.iter().enumerate() {
            // Plane k holds the coefficient of the kth power of α. The value is a bit, so only
            // plane 0 of the sum counts.
            if (weight * Gf8::power_of_alpha(index)).bit(0) {
                for (byte, share) in value.iter_mut().zip(plane) {
                    *byte ^= share;
                }
            }
        }
    }
    value
}

fn hash<'a>(parts: impl Iterator<Item = &'a [u8]>) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part);
    }
    let mut short = [0; 16];
    hasher.finalize_xof().fill(&mut short);
    short
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        GROUP_WORDS, Rows, Shares,
        fixture::{Everyone, SHARD, triples},
        triples::Span,
    };
    use bulkhead_primitives::Committee;

    #[test]
    fn it_tells_a_repetition_from_a_gates_mask_on_two_values() {
        let ((), findings) = record(|| {
            let everyone = Everyone::new(Committee::Four);
            for value in [1, 1, 2] {
                let inputs = [
                    Shares::public(vec![value; GROUP_WORDS]),
                    Shares::zero(GROUP_WORDS),
                ];
                let span = Span {
                    groups: 0..1,
                    first_in_block: 0,
                };
                everyone.blocks(triples())[0].mask(&span, &inputs, &mut Vec::new());
            }
        });
        assert_eq!(
            findings[&Purpose::GateInput],
            Uses {
                first: 2,
                repeated: 3,
                conflicting: 1
            }
        );
    }

    #[test]
    fn it_finds_one_operator_that_masks_another_value_than_the_rest() {
        let conflicts = |deviant: Option<usize>| {
            let ((), findings) = record(|| {
                let everyone = Everyone::new(Committee::Seven);
                for (operator, block) in everyone.blocks(triples()).iter().enumerate() {
                    let number = u8::from(deviant == Some(operator));
                    let shares = everyone.random(number, GROUP_WORDS).remove(operator);
                    let span = Span {
                        groups: 0..1,
                        first_in_block: 0,
                    };
                    block.mask(&span, &[shares.clone(), shares], &mut Vec::new());
                }
            });
            findings[&Purpose::GateInput].conflicting
        };
        assert_eq!(conflicts(None), 0);
        for deviant in 0..7 {
            assert!(conflicts(Some(deviant)) > 0);
        }
    }

    #[test]
    fn a_pad_may_cover_other_shares_under_another_serial_but_no_other_value() {
        let everyone = Everyone::new(Committee::Seven);
        let uses = |second_serial: u32, second_value: u8| {
            let ((), findings) = record(|| {
                for (number, serial, value) in [(0, 0, 5), (1, second_serial, second_value)] {
                    let random = everyone.random(number, GROUP_WORDS);
                    let bits = everyone.reveal(&random)[0] as u8;
                    for (seeds, random) in everyone.seeds.iter().zip(random) {
                        let mut shares = Rows {
                            planes: random.planes.map(|plane| vec![plane[0] as u8]),
                        };
                        shares.planes[0][0] ^= bits ^ value;
                        let pad = Pad::Carry {
                            window: SHARD.window,
                            number: 0,
                        };
                        note_pad(pad, seeds, CircuitsSerial(serial), &shares.tail(1));
                    }
                }
            });
            findings[&Purpose::CarryPad]
        };
        assert_eq!(
            uses(1, 5),
            Uses {
                first: 1,
                repeated: 1,
                conflicting: 0
            }
        );
        assert_eq!(
            uses(1, 6),
            Uses {
                first: 1,
                repeated: 0,
                conflicting: 1
            }
        );
        assert!(uses(0, 5).conflicting > 0);
    }
}
