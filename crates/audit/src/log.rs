//! Reads the log from the operators, trusting none of them.

use anyhow::{Context, Result, ensure};
use bulkhead_client::{Admin, LogSource};
use bulkhead_consensus::{BlockRef, Final, PartialLot, Verifier, View};
use bulkhead_primitives::{Digest, OperatorId, Roster, Shard, Window, codec};
use bulkhead_protocol::{
    bidder::REPLY_LIST_BYTES_MAX,
    genesis::{Genesis, Unanimous},
    ledger::{Entry, Ledger},
    log::{Answer, Question},
    timing,
    voucher::Voucher,
};
use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use rand::RngExt;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The ledger at the end of the log. Unlike [`PublicRecord::fetch_log`](crate::PublicRecord), it
/// keeps no block.
pub async fn fetch_ledger(admin: &Admin) -> Result<Ledger> {
    let genesis = admin.genesis().await;
    let mut replay = Replay::new(&genesis)?;
    let roster = replay.ledger.roster().clone();
    let mut verifier = Verifier::new(&roster);
    read(admin, &roster, &mut verifier, |next| replay.apply(&next)).await;
    Ok(replay.into_ledger())
}

/// What the log adds up to so far.
pub(crate) struct Replay {
    pub ledger: Arc<Ledger>,
    /// The digest of each voucher that the ledger took. The ledger itself keeps none.
    vouchers: BTreeMap<Shard, Digest>,
}

impl Replay {
    pub fn new(genesis: &Unanimous<Genesis>) -> Result<Self> {
        let ledger =
            Ledger::new(genesis.statement.clone()).context("the genesis has no committee")?;
        ensure!(
            genesis.verify(ledger.roster()),
            "the genesis is not signed by every operator"
        );
        Ok(Self {
            ledger: Arc::new(ledger),
            vouchers: BTreeMap::new(),
        })
    }

    /// A cheater can put anything in the log. What the ledger rejects has no effect, here as
    /// anywhere.
    pub fn apply(&mut self, next: &Final) {
        let ledger = Arc::make_mut(&mut self.ledger);
        for entry in next.entries().filter_map(|entry| codec::decode(entry).ok()) {
            if ledger.apply(&entry).is_ok()
                && let Entry::Voucher(logged) = entry
            {
                let voucher = &logged.statement;
                self.vouchers.insert(voucher.cleared.shard, digest(voucher));
            }
        }
    }

    pub fn has_voucher(&self, voucher: &Voucher) -> bool {
        self.vouchers.get(&voucher.cleared.shard) == Some(&digest(voucher))
    }

    pub fn has_voucher_of(&self, shard: Shard) -> bool {
        self.vouchers.contains_key(&shard)
    }

    /// Forgets the earlier windows of this window's deployment.
    pub fn forget_before(&mut self, window: Window) {
        Arc::make_mut(&mut self.ledger).forget_before(window);
        let earlier = Window::first(window.deployment).shard(0)..window.shard(0);
        self.vouchers
            .extract_if(earlier, |_, _| true)
            .for_each(drop);
    }

    pub fn into_ledger(self) -> Ledger {
        Arc::unwrap_or_clone(self.ledger)
    }
}

fn digest(voucher: &Voucher) -> Digest {
    Digest::of("logged voucher", voucher)
}

/// Hands over each lot after the verifier's tip, checked, until it has all that a quorum had when they first
/// answered. If fewer can be asked, it takes all of those.
///
/// A window's head is signed by a quorum, of whom an honest one is in ours. So no window that was
/// published before the call is left out. Cheaters that overstate their logs are simply not needed.
///
/// Each operator is asked at its own pace, so one that is slow, or gives little at a time, holds up
/// nobody.
pub(crate) async fn read(
    source: &impl LogSource,
    roster: &Roster,
    verifier: &mut Verifier,
    take: impl FnMut(Final),
) {
    let start = verifier.tip().view;
    let mut reader = Reader { verifier, take };
    let operators = source.log_operators();
    let quorum = roster.committee().quorum().min(operators.len());
    let nonce = source.host().rng().random();
    let ask = |operator, after, partial, pause| ask(source, nonce, operator, after, partial, pause);
    let mut questions: FuturesUnordered<_> = operators
        .into_iter()
        .map(|operator| ask(operator, start, None, Duration::ZERO))
        .collect();
    // The first that each has stated. Later ones could stay ahead of us for ever.
    let mut stated_tips = BTreeMap::new();
    while let Some((operator, after, heard)) = questions.next().await {
        let partial = match heard {
            Heard::Lots { tip, lots } => {
                stated_tips.entry(operator).or_insert(tip);
                reader.take_lots(&lots)
            }
            Heard::More(lot) => reader.complete(lot),
            Heard::Nothing => None,
        };
        let tip = reader.verifier.tip().view;
        let is_reached = |stated: &View| *stated <= tip;
        // With fewer, cheaters could choose where the log ends.
        if stated_tips.values().filter(|it| is_reached(it)).count() >= quorum {
            return;
        }
        if stated_tips.get(&operator).is_some_and(is_reached) {
            continue;
        }
        questions.push(match partial {
            Some(_) => ask(operator, after, partial, Duration::ZERO),
            None if tip > after => ask(operator, tip, None, Duration::ZERO),
            // It has given less than it says it has. An honest one may be restarting.
            None => ask(operator, tip, None, timing::HEDGE),
        });
    }
}

/// A lot that is still being gathered, and the next block that it lacks.
type Partial = (PartialLot, BlockRef);

enum Heard {
    /// Each lot is encoded.
    Lots {
        tip: View,
        lots: Vec<Bytes>,
    },
    /// A lot that has grown by a piece.
    More(PartialLot),
    Nothing,
}

/// After a pause, asks for the next piece of a lot, or else for the lots after a view.
async fn ask(
    source: &impl LogSource,
    nonce: u64,
    operator: OperatorId,
    after: View,
    partial: Option<Partial>,
    pause: Duration,
) -> (OperatorId, View, Heard) {
    if !pause.is_zero() {
        source.host().sleep(pause).await;
    }
    let question = match &partial {
        Some((_, top)) => Question::Piece {
            after,
            view: top.view,
            top: top.digest,
        },
        None => Question::Lots { after, nonce },
    };
    let heard = match (source.ask_about_log(operator, question).await, partial) {
        (Answer::Lots { tip, lots }, None) => Heard::Lots { tip, lots },
        (Answer::Piece(piece), Some((mut lot, _))) => {
            let blocks = codec::decode_within(&piece, REPLY_LIST_BYTES_MAX).unwrap_or_default();
            if lot.take(blocks) {
                Heard::More(lot)
            } else {
                Heard::Nothing
            }
        }
        _ => Heard::Nothing,
    };
    (operator, after, heard)
}

struct Reader<'a, Take> {
    verifier: &'a mut Verifier,
    take: Take,
}

impl<Take: FnMut(Final)> Reader<'_, Take> {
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
