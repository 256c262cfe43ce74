//! Reads the log from the operators' control nodes, trusting none of them.

use anyhow::{Context, Result, ensure};
use bulkhead_client::Admin;
use bulkhead_consensus::{BlockRef, Final, PartialLot, Verifier, View};
use bulkhead_primitives::{OperatorId, Roster, codec};
use bulkhead_protocol::{bidder::REPLY_LIST_BYTES_MAX, ledger::Ledger};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};

/// The ledger at the end of the log. Unlike [`PublicRecord::fetch_log`](crate::PublicRecord), it
/// keeps no block.
pub async fn fetch_ledger(admin: &Admin) -> Result<Ledger> {
    let genesis = admin.genesis().await;
    let mut ledger =
        Ledger::new(genesis.statement.clone()).context("the genesis has no committee")?;
    let roster = ledger.roster().clone();
    ensure!(
        genesis.verify(&roster),
        "the genesis is not signed by every operator"
    );
    read(admin, &roster, |next| apply(&mut ledger, &next)).await;
    Ok(ledger)
}

/// A cheater can put anything in the log. What the ledger rejects has no effect, here as anywhere.
pub(crate) fn apply(ledger: &mut Ledger, next: &Final) {
    for entry in next.entries().filter_map(|entry| codec::decode(entry).ok()) {
        ledger.apply(&entry).ok();
    }
}

/// Hands over each lot of the log, checked, until a quorum has had nothing more.
///
/// Each operator is asked at its own pace, so one that is slow, or gives little at a time, holds up
/// nobody.
pub(crate) async fn read(admin: &Admin, roster: &Roster, take: impl FnMut(Final)) {
    let mut reader = Reader {
        verifier: Verifier::new(roster),
        take,
    };
    let operators = admin.operators().iter();
    let mut questions: FuturesUnordered<_> = operators
        .map(|&operator| ask(admin, operator, 0, None))
        .collect();
    let mut finished = 0;
    while finished < admin.quorum()
        && let Some((operator, after, answer)) = questions.next().await
    {
        let partial = match answer {
            Answer::Lots(lots) => reader.take_lots(&lots),
            Answer::More(lot) => reader.complete(lot),
            Answer::Nothing => None,
        };
        let tip = reader.verifier.tip().view;
        match partial {
            Some(partial) => questions.push(ask(admin, operator, after, Some(partial))),
            None if tip > after => questions.push(ask(admin, operator, tip, None)),
            None => finished += 1,
        }
    }
}

/// A lot that is still being gathered, and the next block that it lacks.
type Partial = (PartialLot, BlockRef);

enum Answer {
    /// Each is encoded.
    Lots(Vec<Bytes>),
    /// A lot that has grown by a piece.
    More(PartialLot),
    Nothing,
}

/// Asks for the next piece of a lot, or else for the lots after a view.
async fn ask(
    admin: &Admin,
    operator: OperatorId,
    after: View,
    partial: Option<Partial>,
) -> (OperatorId, View, Answer) {
    let Some((mut lot, top)) = partial else {
        let lots = admin.log_after(operator, after).await;
        return (operator, after, Answer::Lots(lots));
    };
    let piece = admin.log_piece(operator, after, top.view, top.digest).await;
    let blocks = codec::decode_within(&piece, REPLY_LIST_BYTES_MAX).unwrap_or_default();
    let answer = if lot.take(blocks) {
        Answer::More(lot)
    } else {
        Answer::Nothing
    };
    (operator, after, answer)
}

struct Reader<Take> {
    verifier: Verifier,
    take: Take,
}

impl<Take: FnMut(Final)> Reader<Take> {
    /// Takes lots up to the first that is false, or that is only a head.
    fn take_lots(&mut self, lots: &[Bytes]) -> Option<Partial> {
        for bytes in lots {
            let mut next: Final = codec::decode_within(bytes, REPLY_LIST_BYTES_MAX).ok()?;
            // Another operator may have been quicker, and may group blocks differently.
            let tip = self.verifier.tip().view;
            next.blocks.retain(|block| block.view > tip);
            if next.blocks.is_empty() {
                continue;
            }
            if self.verifier.extend(&next).is_err() {
                return self.complete(self.verifier.gather(&next)?);
            }
            (self.take)(next);
        }
        None
    }

    fn complete(&mut self, lot: PartialLot) -> Option<Partial> {
        if let Some(top) = self.verifier.lacks(&lot) {
            return Some((lot, top));
        }
        let next = self.verifier.finish(lot);
        if self.verifier.extend(&next).is_ok() {
            (self.take)(next);
        }
        None
    }
}
