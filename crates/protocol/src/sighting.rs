//! Evidence that a sheet was made in time.
//!
//! An operator that takes a sheet from its bidder while the shard is open signs a [`Sighting`] of
//! it. A sheet is *sighted* once t + 1 operators have. One of them is honest, so the sheet existed
//! before that operator's close, was within its party's quota there, and that operator knew of no
//! revocation. A sighting names the sheet's [`Stamp`], and says nothing of whether its signature holds. Only a sighted sheet enters an honest book, and its sightings go wherever it goes.
//!
//! As with receipts, one signature covers the Merkle root of a group of sheets.

use crate::sheet::{Sheet, Stamp};
use bulkhead_primitives::{
    Digest, OperatorId, Roster, SecretKey, Shard, Signature, Signed, Statement, Window, merkle,
    verify_together,
};
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The largest group. It bounds the paths that a signer can make us keep.
pub const SIGHTING_SHEETS_MAX: usize = 256;
/// No valid [`SheetSighting`] is longer when it is encoded.
pub const SHEET_SIGHTING_BYTES_MAX: u64 = 72 + 33 * SIGHTING_SHEETS_MAX.ilog2() as u64;

/// "I took these sheets while I was taking bids, or have seen them sighted."
///
/// It names no incarnation and no count of moves, since nothing that happens later makes it false.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub shard: Shard,
    pub sheets: Digest,
}

impl Statement for Sighting {
    const DOMAIN: &'static str = "sighting";

    fn window(&self) -> Option<Window> {
        Some(self.shard.window)
    }
}

/// A sighting as its signer sends it to a counterpart, who knows the signer and the shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSighting {
    pub ids: Vec<Stamp>,
    pub signature: Signature,
}

/// One whose signature has been checked.
pub struct CheckedSighting {
    signer: OperatorId,
    signature: Signature,
    tree: merkle::Tree,
}

/// One operator's sighting of one sheet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SheetSighting {
    pub signer: OperatorId,
    pub signature: Signature,
    /// The sheet's, in its group.
    pub index: u32,
    pub proof: merkle::Proof,
}

/// A sheet as one operator hands it to another. Nothing in it has been checked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SightedSheet {
    pub sheet: Sheet,
    /// From t + 1 operators, in rising order.
    pub sightings: Vec<SheetSighting>,
}

impl GroupSighting {
    /// `None` if no honest operator would have sent it.
    pub fn check(
        &self,
        shard: Shard,
        signer: OperatorId,
        roster: &Roster,
    ) -> Option<CheckedSighting> {
        if self.ids.len() > SIGHTING_SHEETS_MAX {
            return None;
        }
        let tree = merkle::Tree::new(self.ids.clone());
        let sheets = tree.root();
        let digest = Sighting { shard, sheets }.digest_in(roster);
        if !roster.verify_about(Some(shard.window), signer, &digest, &self.signature) {
            return None;
        }
        Some(CheckedSighting {
            signer,
            signature: self.signature,
            tree,
        })
    }
}

impl CheckedSighting {
    /// Signs for at most [`SIGHTING_SHEETS_MAX`] sheets.
    pub fn sign(
        ids: &[Stamp],
        shard: Shard,
        (roster, signer, key): (&Roster, OperatorId, &SecretKey),
    ) -> Self {
        let tree = merkle::Tree::new(ids.to_vec());
        let sheets = tree.root();
        let signed = Signed::new(Sighting { shard, sheets }, roster, signer, key);
        Self {
            signer,
            signature: signed.signature,
            tree,
        }
    }

    pub fn ids(&self) -> &[Stamp] {
        self.tree.leaves()
    }

    pub fn to_group(&self) -> GroupSighting {
        GroupSighting {
            ids: self.ids().to_vec(),
            signature: self.signature,
        }
    }

    pub fn signature(&self) -> Signature {
        self.signature
    }

    /// Shows that the group has the sheets with these rising indexes.
    pub fn prove(&self, indexes: impl IntoIterator<Item = u32>) -> merkle::Proof {
        self.tree.prove(indexes)
    }

    /// The part that concerns the sheet with this index among the [ids](Self::ids).
    pub fn of_sheet(&self, index: u32) -> SheetSighting {
        SheetSighting {
            signer: self.signer,
            signature: self.signature,
            index,
            proof: self.tree.prove([index]),
        }
    }
}

/// Whether each of these sheets of the shard is sighted. A signature that several share is checked
/// once.
#[must_use]
pub fn are_all_sighted<'a>(
    sheets: impl IntoIterator<Item = (Stamp, &'a [SheetSighting])>,
    shard: Shard,
    roster: &Roster,
    random: &mut impl CryptoRng,
) -> bool {
    let mut claims = BTreeMap::new();
    let mut under_any_key = BTreeSet::new();
    for (id, sightings) in sheets {
        // Cheaters alone can sign for a sheet at any time.
        if sightings.len() != roster.committee().one_honest()
            || !sightings.is_sorted_by(|earlier, later| earlier.signer < later.signer)
        {
            return false;
        }
        for sighting in sightings {
            if sighting.proof.leaves as usize > SIGHTING_SHEETS_MAX {
                return false;
            }
            let Some(key) = roster.key(sighting.signer) else {
                return false;
            };
            let Some(root) = sighting.proof.root([(sighting.index, id)]) else {
                return false;
            };
            let statement = Sighting {
                shard,
                sheets: root,
            };
            // A batch takes one key for each signature.
            let window = Some(shard.window);
            if roster.keys_about(window, sighting.signer).nth(1).is_some() {
                under_any_key.insert((
                    sighting.signer,
                    statement.digest_in(roster),
                    sighting.signature,
                ));
                continue;
            }
            // The signature is part of the name. Otherwise we might keep a false one unchecked, and
            // our peers would take us for the forger.
            claims
                .entry((sighting.signer, root, sighting.signature))
                .or_insert_with(|| (key, statement.digest_in(roster), sighting.signature));
        }
    }
    for (signer, digest, signature) in &under_any_key {
        if !roster.verify_about(Some(shard.window), *signer, digest, signature) {
            return false;
        }
    }
    let claims: Vec<_> = claims.into_values().collect();
    !verify_together(&claims, random).contains(&false)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures;
    use bulkhead_primitives::{Window, codec};

    fn ids(count: usize) -> Vec<Stamp> {
        (0..count).map(|it| Digest::of("id", &it)).collect()
    }

    fn shard() -> Shard {
        Window::first(0).shard(0)
    }

    /// Each signer's sighting of the first of so many sheets.
    fn sightings(signers: &[u8], group: usize) -> Vec<SheetSighting> {
        let ledger = fixtures::ledger(1);
        let sign = |signer: &u8| {
            fixtures::sighting(&ledger, shard(), OperatorId(*signer), &ids(group)).of_sheet(0)
        };
        signers.iter().map(sign).collect()
    }

    fn is_sighted(id: Stamp, sightings: &[SheetSighting], shard: Shard) -> bool {
        let ledger = fixtures::ledger(1);
        are_all_sighted([(id, sightings)], shard, ledger.roster(), &mut rand::rng())
    }

    #[test]
    fn it_takes_three_operators_signatures_on_this_sheet_of_this_shard() {
        let [first, second] = ids(2)[..] else {
            unreachable!()
        };
        let good = sightings(&[0, 1, 2], 2);
        assert!(is_sighted(first, &good, shard()));
        assert!(!is_sighted(second, &good, shard()));
        assert!(!is_sighted(first, &good, Window::first(0).shard(1)));
        assert!(!is_sighted(first, &sightings(&[0, 1], 2), shard()));
        assert!(!is_sighted(first, &sightings(&[0, 1, 1], 2), shard()));
        for signer in [3, 7] {
            let mut renamed = good.clone();
            renamed[2].signer = OperatorId(signer);
            assert!(!is_sighted(first, &renamed, shard()));
        }
    }

    #[test]
    fn a_false_signature_does_not_pass_beside_a_true_one_on_the_same_group() {
        let ledger = fixtures::ledger(1);
        let good = sightings(&[0, 1, 2], 1);
        let mut bad = good.clone();
        bad[0].signature = bad[1].signature;
        let id = ids(1)[0];
        let sheets = [(id, &good[..]), (id, &bad[..])];
        let random = &mut rand::rng();
        assert!(!are_all_sighted(sheets, shard(), ledger.roster(), random));
    }

    /// If the first check took a group that the second refuses, a cheater could give an honest book
    /// a sheet that no peer would take.
    #[test]
    fn both_checks_have_the_same_bound_on_a_group() {
        let ledger = fixtures::ledger(1);
        for (group, is_valid) in [
            (SIGHTING_SHEETS_MAX, true),
            (SIGHTING_SHEETS_MAX + 1, false),
        ] {
            let signer = OperatorId(0);
            let sent = fixtures::sighting(&ledger, shard(), signer, &ids(group)).to_group();
            let checked = sent.check(shard(), signer, ledger.roster());
            assert_eq!(checked.is_some(), is_valid);
            let sightings = sightings(&[0, 1, 2], group);
            assert_eq!(is_sighted(ids(1)[0], &sightings, shard()), is_valid);
        }
        let longest = &sightings(&[0], SIGHTING_SHEETS_MAX)[0];
        assert!(codec::encode(longest).len() as u64 <= SHEET_SIGHTING_BYTES_MAX);
    }
}
