//! Receipts, and when five of them mean that a sheet is saved.
//!
//! An operator signs once for a whole group of sheets, and a receipt is that signature with one
//! sheet's path in the group's Merkle tree.
//!
//! Five receipts are not always enough. Three operators could in turn sign, lose their disks, and
//! catch up before anyone else had seen the sheet. So a receipt shows the incarnations that its
//! signer knew of, and a [`ReceiptTally`] drops any receipt that another shows to come from an
//! earlier incarnation.

use crate::{
    incarnation::{Incarnation, KnownIncarnations, NewIncarnation, Scope},
    sheet::SheetId,
};
use bulkhead_primitives::{
    Digest, OperatorId, Roster, SecretKey, Shard, Signed, Statement, Window, merkle,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// "These sheets are on my disk, and will count."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub shard: Shard,
    pub sheets: Digest,
    pub basis: Basis,
}

impl Statement for Promise {
    const DOMAIN: &'static str = "promise";

    fn window(&self) -> Option<Window> {
        Some(self.shard.window)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    /// Before the close: the sheets are in my book, which I will seal.
    Book {
        incarnation: Incarnation,
        /// The latest incarnation of each operator that has ever restarted, under its own
        /// signature.
        seen: Vec<Signed<NewIncarnation>>,
    },
    /// After it: the sheets are in the agreed set.
    AgreedSet,
}

/// One operator's receipt for one or more sheets of one party.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub promise: Signed<Promise>,
    /// Each with its index in the group, rising.
    pub sheets: Vec<(u32, SheetId)>,
    pub proof: merkle::Proof,
}

impl Receipt {
    /// Signs once for all these sheets, and makes one receipt for each recipient.
    pub fn issue<To: Ord + Copy + Serialize>(
        mut sheets: Vec<(To, SheetId)>,
        shard: Shard,
        basis: Basis,
        (roster, signer, key): (&Roster, OperatorId, &SecretKey),
    ) -> Vec<(To, Self)> {
        if sheets.is_empty() {
            return Vec::new();
        }
        sheets.sort_unstable();
        sheets.dedup();
        let mut groups = Vec::from_iter(sheets.chunk_by(|one, other| one.0 == other.0));
        // A receipt shows its place. In the parties' order, two of them could tell when one between them bids.
        // So the order is secret, and new for each set of parties. No bid has a part in it, not even by its hash.
        let recipients = Vec::from_iter(groups.iter().map(|group| group[0].0));
        let secret = Digest::of("order of receipts", &(key.expose_seed(), shard, recipients));
        groups.sort_by_cached_key(|group| Digest::of("place of a receipt", &(secret, group[0].0)));
        let ids = groups.iter().copied().flatten().map(|(_, id)| *id);
        let tree = merkle::Tree::new(ids.collect());
        let promise = Signed::new(
            Promise {
                shard,
                sheets: tree.root(),
                basis,
            },
            roster,
            signer,
            key,
        );
        let mut receipts = Vec::new();
        let mut next_index = 0;
        for group in groups {
            let (recipient, _) = group[0];
            let mut indexed = Vec::with_capacity(group.len());
            for (_, id) in group {
                indexed.push((next_index, *id));
                next_index += 1;
            }
            let proof = tree.prove(indexed.iter().map(|(index, _)| *index));
            let receipt = Self {
                promise: promise.clone(),
                sheets: indexed,
                proof,
            };
            receipts.push((recipient, receipt));
        }
        receipts
    }

    /// Whether the promise covers the sheets. Its signature is left to the caller, who may batch
    /// it.
    #[must_use]
    pub fn is_covered(&self) -> bool {
        self.proof.root(self.sheets.iter().copied()) == Some(self.promise.statement.sheets)
    }

    #[must_use]
    pub fn verify(&self, roster: &Roster) -> bool {
        self.is_covered() && self.promise.verify(roster)
    }
}

/// The receipts that stand for one sheet.
#[derive(Debug, Clone, Default)]
pub struct ReceiptTally {
    promised: BTreeMap<OperatorId, Promised>,
    latest: KnownIncarnations,
}

/// What one signer's promise rests on.
#[derive(Debug, Clone, Copy)]
enum Promised {
    /// The book that it kept in this incarnation.
    InBook(Incarnation),
    InAgreedSet,
}

impl ReceiptTally {
    /// One that need not check these announcements again.
    pub fn knowing(latest: &KnownIncarnations) -> Self {
        Self {
            promised: BTreeMap::new(),
            latest: latest.clone(),
        }
    }

    /// Counts a verified promise that covers the sheet, and names its shard.
    pub fn add(&mut self, promise: &Signed<Promise>, roster: &Roster) {
        let Promise { shard, basis, .. } = &promise.statement;
        let Basis::Book { incarnation, seen } = basis else {
            self.promised.insert(promise.signer, Promised::InAgreedSet);
            return;
        };
        if !self.counts(promise.signer) {
            self.promised
                .insert(promise.signer, Promised::InBook(*incarnation));
        }
        self.latest.hear(seen, Scope::of(*shard), roster);
    }

    /// Whether this operator's receipt stands. If it does not, ask again.
    pub fn counts(&self, operator: OperatorId) -> bool {
        self.promised.contains_key(&operator) && self.voided_by(operator).is_none()
    }

    /// The announcement that voids this operator's receipt.
    pub fn voided_by(&self, operator: OperatorId) -> Option<&Signed<NewIncarnation>> {
        match self.promised.get(&operator)? {
            // The log has agreed the set, so no restart can undo this.
            Promised::InAgreedSet => None,
            // A signer that has restarted since may have lost the sheet.
            Promised::InBook(incarnation) => self.latest.end_of(operator, *incarnation),
        }
    }

    pub fn count(&self) -> usize {
        self.promised
            .keys()
            .filter(|operator| self.counts(**operator))
            .count()
    }

    pub fn is_saved(&self, roster: &Roster) -> bool {
        self.count() >= roster.committee().quorum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{ledger, operator_key};

    #[test]
    fn a_receipts_place_does_not_show_whose_sheets_are_beside_it() {
        let ledger = ledger(1);
        let [first, second, others] = ["a", "b", "c"].map(|it| Digest::of("sheet", &it));
        let is_between = |other: u32, round: u64, operator: u8| {
            let key = operator_key(OperatorId(operator));
            let sheets = vec![(10, first), (20, second), (other, others)];
            let signer = (ledger.roster(), OperatorId(operator), &key);
            let window = Window {
                round,
                ..Window::first(0)
            };
            let receipts = Receipt::issue(sheets, window.shard(0), Basis::AgreedSet, signer);
            let receipts = BTreeMap::from_iter(receipts);
            assert!(receipts.values().all(|it| it.verify(ledger.roster())));
            receipts[&10].sheets[0]
                .0
                .abs_diff(receipts[&20].sheets[0].0)
                == 2
        };
        // One time in three, whatever its number. In the parties' order it would be never, always and never.
        for other in [5, 15, 25] {
            let times = (0..300)
                .filter(|round| is_between(other, *round, 0))
                .count();
            assert!((70..130).contains(&times), "{other}: {times}");
        }
        // Whoever lacks the signer's key cannot work the order out.
        assert!((0..300).any(|round| is_between(15, round, 0) != is_between(15, round, 1)));
    }
}
