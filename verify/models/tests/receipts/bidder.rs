//! Whether the bidder may have been told that its sheet is saved, by the real [`ReceiptTally`].

use super::{CHEATER, OPERATORS, SHARD, log::Log, memo::Memo};
use bulkhead_primitives::{Digest, OperatorId, Signed};
use bulkhead_protocol::{
    fixtures,
    incarnation::{Incarnation, Scope},
    receipt::{Basis, Promise, ReceiptTally},
};
use std::sync::LazyLock;

/// What a receipt says.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Receipt {
    pub signer: OperatorId,
    /// `None` if it rests on the agreed set.
    pub incarnation: Option<Incarnation>,
    /// The crash vector: each operator's latest incarnation that the signer knew of.
    pub seen: [Incarnation; OPERATORS],
}

impl Receipt {
    pub fn of(promise: &Signed<Promise>) -> Self {
        let mut receipt = Self {
            signer: promise.signer,
            incarnation: None,
            seen: [0; OPERATORS],
        };
        if let Basis::Book { incarnation, seen } = &promise.statement.basis {
            receipt.incarnation = Some(*incarnation);
            for announcement in seen {
                receipt.seen[announcement.signer.index()] = announcement.statement.incarnation;
            }
        }
        receipt
    }

    fn promise(self) -> Signed<Promise> {
        let ledger = Log {
            incarnations: self.seen,
            ..Log::default()
        }
        .ledger();
        let operators = ledger.roster().committee().operators();
        let seen = operators
            .filter_map(|operator| ledger.announcement(Scope::of(SHARD), operator).cloned());
        let basis = match self.incarnation {
            Some(incarnation) => Basis::Book {
                incarnation,
                seen: seen.collect(),
            },
            None => Basis::AgreedSet,
        };
        fixtures::sign(
            &ledger,
            self.signer,
            Promise {
                shard: SHARD,
                sheets: Digest::ZERO,
                basis,
            },
        )
    }
}

/// Whether any of these receipts, with the cheater's, save the sheet. The network may lose the
/// rest, which matters since one receipt can void another.
pub fn may_be_saved(receipts: &[Receipt]) -> bool {
    static VERDICTS: LazyLock<Memo<Vec<Receipt>, bool>> = LazyLock::new(Memo::default);
    VERDICTS.get(receipts.to_vec(), || {
        let ledger = Log::default().ledger();
        let mut tally = ReceiptTally::default();
        tally.add(
            &Receipt {
                signer: CHEATER,
                incarnation: None,
                seen: [0; OPERATORS],
            }
            .promise(),
            ledger.roster(),
        );
        for receipt in receipts {
            tally.add(&receipt.promise(), ledger.roster());
        }
        let without = |lost: usize| [&receipts[..lost], &receipts[lost + 1..]].concat();
        tally.is_saved(ledger.roster())
            || (0..receipts.len()).any(|lost| may_be_saved(&without(lost)))
    })
}
