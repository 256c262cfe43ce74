//! Gathering what goes into a [`Proof`], from the party's own disk and from any one operator.

use super::{Claim, Proof, VouchedResult, saved_by};
use crate::{Client, Ending, Error, Fate, Focus, bidding::JournalRecord};
use bulkhead_host::{Fetch, Fetcher, Overlap};
use bulkhead_mpc_core::output_keys::OwnOutputKeys;
use bulkhead_primitives::{AuctionId, OperatorId, Shard, Window, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request, Welcome},
    page::{self, PIECE_BYTES_MAX, PieceName},
    receipt::{Basis, Receipt},
    results::ProvedResults,
    sheet::Sheet,
    timing,
    voucher::{Disclosure, VoucherExcerpt},
};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// What one result may take, and all of a party's outputs in one shard, on one operator's word. A cheater
/// can make us fetch or hash no more.
const EXPORT_BYTES_MAX: u64 = 64 << 20;

impl Client {
    /// Proves one auction's result in one stage, with this party's private outputs. It waits until
    /// the operators have vouched for the window, about a second after its results.
    pub async fn prove_award(&self, window: Window, auction: AuctionId) -> Result<Proof, Error> {
        if window < self.welcome().first_in_log {
            return Err(Error::NoVoucher);
        }
        let published = self.results(window, &Focus::OWN).await?;
        if auction >= published.head.statement.auctions {
            return Err(Error::NoSuchAuction(auction));
        }
        let own = published.results.iter().find(|it| it.auction == auction);
        if own.is_none() && !self.is_public(window.round).await? {
            return Err(Error::NotConcerned(auction));
        }
        let has_output = own.is_some_and(|it| {
            matches!(
                it.ending,
                Ending::Result {
                    private: Some(_),
                    ..
                }
            )
        });
        let (epoch, _) = self.listing(window.round, &[]).await;
        let keys = self.keys_to_outputs(window, epoch).await;
        let keys = keys.ok_or(Error::Expired(window))?;
        let (result, disclosure) = self
            .download_result(window, auction, || Purpose::Award {
                keys: keys.clone(),
                has_output,
            })
            .await;
        let claim = Claim::Award { result, disclosure };
        Ok(self.proof_of(window.round, claim).await)
    }

    /// Proves that this party's bids in one auction were saved. The receipts are on its own disk.
    /// If the party may read a result of the auction by now, it waits a little for the result, which shows what was
    /// auctioned.
    pub async fn prove_bids(&self, round: u64, auction: AuctionId) -> Result<Proof, Error> {
        let records = self.0.journal.reread(round).await.ok_or(Error::Stopped)?;
        let mut sheets = Vec::new();
        let mut carried = Vec::new();
        for record in &records {
            if let JournalRecord::Sheet(filled) = record
                && filled
                    .sheet
                    .header
                    .bids
                    .iter()
                    .any(|it| it.auction == auction)
            {
                let says_saved = |record: &JournalRecord| match record {
                    JournalRecord::Fate(id, Fate::Saved) => *id == filled.id,
                    _ => false,
                };
                if let Some(receipts) = self.receipts_for(&filled.sheet, &records) {
                    sheets.push((filled.sheet.clone(), receipts));
                } else if filled.sheet.header.carried.is_some() && records.iter().any(says_saved) {
                    carried.push(filled.sheet.clone());
                }
            }
        }
        if sheets.is_empty() && carried.is_empty() {
            return Err(Error::NoSavedBid(auction));
        }

        let own = sheets.iter().map(|(sheet, _)| sheet).chain(&carried);
        let first_own = own.map(|sheet| sheet.header.shard.window).min();
        let fetch = async {
            let mut first_stage = first_own?;
            if self.is_public(round).await.ok()? {
                first_stage.stage = 0;
            }
            if first_stage >= self.calendar().await.open {
                return None;
            }
            let (result, _) = self
                .download_result(first_stage, auction, || Purpose::Parameters)
                .await;
            Some(result)
        };
        // Receipts matter most when the operators give no result, so they do not wait long for one.
        let result = self
            .0
            .host
            .timeout(timing::STEP_TIMEOUT, fetch)
            .await
            .flatten();
        // Such a sheet names the rule by its old hash, so only a voucher can say which that is.
        if result.is_some() {
            for sheet in carried {
                let receipts = self.receipts_from_record(&sheet).await;
                sheets.push((sheet, receipts));
            }
        }
        if sheets.is_empty() {
            return Err(Error::NoReceipts(auction));
        }
        let claim = Claim::Bids {
            auction,
            sheets,
            result,
        };
        Ok(self.proof_of(round, claim).await)
    }

    /// Whether any party may read any of the round's results.
    async fn is_public(&self, round: u64) -> Result<bool, Error> {
        Ok(self
            .under(round)
            .await?
            .engine()
            .interface()
            .outputs_to_all())
    }

    /// With groups we cannot tell which shard has cleared the auction, so all are asked.
    async fn download_result(
        &self,
        window: Window,
        auction: AuctionId,
        purpose: impl Fn() -> Purpose,
    ) -> <ResultDownload<'_> as Fetch>::Data {
        let sharding = self.sharding(window.round).await;
        let known = sharding.clearing_shard(auction);
        let mut downloads = Vec::new();
        for shard in sharding.shards_of(window) {
            if known.is_none_or(|it| it.index() == shard.index) {
                let download = ResultDownload {
                    client: self,
                    shard,
                    auction,
                    purpose: purpose(),
                    sizes: Mutex::default(),
                };
                downloads.push(Box::pin(async move {
                    Fetcher::new(&self.0.host, &download).run().await
                }));
            }
        }
        futures::future::select_all(downloads).await.0
    }

    /// The receipts that came until the sheet was saved. `None` if it never was.
    pub(super) fn receipts_for(
        &self,
        sheet: &Sheet,
        records: &[JournalRecord],
    ) -> Option<Vec<Receipt>> {
        let id = sheet.id_in(self.roster());
        let mut receipts = Vec::new();
        for record in records {
            if let JournalRecord::Receipt(receipt) = record
                && receipt.sheets.iter().any(|(_, named)| *named == id)
            {
                receipts.push(Receipt::clone(receipt));
                if receipts.len() >= self.committee().quorum()
                    && saved_by(self.roster(), sheet, &receipts).is_some()
                {
                    return Some(receipts);
                }
            }
        }
        None
    }

    /// The receipts of format 11 were for another genesis. Operators give new ones for any sheet that is in a record.
    async fn receipts_from_record(&self, sheet: &Sheet) -> Vec<Receipt> {
        let id = sheet.id_in(self.roster());
        let shard = sheet.header.shard;
        let is_answer = move |reply: &Reply| {
            let Reply::Receipt(receipt) = reply else {
                return false;
            };
            let promise = &receipt.promise.statement;
            promise.shard == shard
                && promise.basis == Basis::AgreedSet
                && receipt.sheets.iter().any(|(_, it)| *it == id)
        };
        let mut inquiry = self
            .0
            .rpc
            .ask_all(&Request::Submit(vec![sheet.clone()]), is_answer);
        let mut receipts = Vec::new();
        while receipts.len() < self.committee().quorum() {
            let (operator, reply) = inquiry.next().await;
            inquiry.excuse(operator);
            if let Reply::Receipt(receipt) = &*reply
                && receipt.promise.signer == operator
                && receipt.verify(self.roster())
            {
                receipts.push(Receipt::clone(receipt));
            }
        }
        receipts
    }

    async fn subject_of(&self, round: u64) -> Welcome {
        Welcome {
            program: self.rule_of(round).await.program.clone(),
            ..self.welcome().clone()
        }
    }

    pub(super) async fn proof_of(&self, round: u64, claim: Claim) -> Proof {
        Proof {
            subject: self.subject_of(round).await,
            rosters: self.0.operators.history(),
            claim,
        }
    }
}

#[derive(Clone)]
enum Purpose {
    Award {
        keys: Arc<OwnOutputKeys>,
        /// Whether the party's results have a private output in this auction.
        has_output: bool,
    },
    Parameters,
}

struct ResultDownload<'a> {
    client: &'a Client,
    shard: Shard,
    auction: AuctionId,
    purpose: Purpose,
    sizes: Mutex<StatedSizes>,
}

/// What each operator has said that a proof takes.
#[derive(Default)]
struct StatedSizes(BTreeMap<OperatorId, u64>);

impl StatedSizes {
    /// Notes an operator's word. False if it is too much work to try on that of cheaters alone.
    fn is_credible(&mut self, operator: OperatorId, bytes: u64, one_honest: usize) -> bool {
        self.0.insert(operator, bytes);
        let as_large = self.0.values().filter(|stated| **stated >= bytes);
        bytes <= EXPORT_BYTES_MAX || as_large.count() >= one_honest
    }
}

impl Fetch for ResultDownload<'_> {
    type Data = (Box<VouchedResult>, Option<Disclosure>);
    type Offer = ();

    fn overlap(&self) -> Overlap {
        Overlap::OneAtATime
    }

    fn pause(&self) -> Duration {
        timing::HEDGE
    }

    async fn choose(&self, _lap: u32, asked: &BTreeSet<OperatorId>) -> Option<(OperatorId, ())> {
        let mut operators = self.client.reachable();
        operators.retain(|operator| !asked.contains(operator));
        let source = operators.choose(&mut self.client.0.host.rng())?;
        Some((*source, ()))
    }

    async fn attempt(&self, lap: u32, operator: OperatorId, (): ()) -> Option<Self::Data> {
        let client = &self.client.0;
        let timeout = client.rpc.timeout(timing::HEDGE).saturating_mul(lap);
        let excerpt = client.host.timeout(timeout, self.excerpt(operator)).await?;
        let excerpt = excerpt?;
        let mut output_bytes: u64 = 0;
        for (_, length) in &excerpt.outputs {
            // Even the shortest output costs a draw of each stream.
            output_bytes = output_bytes.saturating_add(256.max(*length));
        }
        let bytes = output_bytes.max(excerpt.view_bytes);
        let one_honest = self.client.committee().one_honest();
        if !self.sizes.lock().is_credible(operator, bytes, one_honest) {
            return None;
        }
        let proved = self.result(operator, excerpt.view_bytes, timeout).await?;

        let shard = self.shard;
        let auction = self.auction;
        let purpose = self.purpose.clone();
        let roster = client.roster.clone();
        let subject = self.client.subject_of(shard.window.round).await;
        let check = move || {
            let result = Box::new(VouchedResult {
                head: excerpt.head.clone(),
                voucher: excerpt.voucher.clone(),
                proved,
            });
            let view = result.verify(&roster, &subject).ok()?;
            // The result of another auction or window verifies too.
            if view.auction != auction || result.proved.cleared.shard != shard {
                return None;
            }
            let Purpose::Award { keys, has_output } = purpose else {
                return Some((result, None));
            };
            // A view that lacks the party's output verifies too.
            if has_output && view.may_omit_own_output() {
                return None;
            }
            let keys = Arc::unwrap_or_clone(keys).in_branch(result.head.statement.branch);
            let disclosure = Disclosure::new(&keys.output_pads(), &excerpt, auction);
            let private = result.disclose(&subject, disclosure.as_ref()).ok()?;
            // A pad that masks nothing yet stays secret, whatever an operator has listed.
            Some((result, disclosure.filter(|_| private.is_some())))
        };
        client.host.compute(check).await
    }
}

impl ResultDownload<'_> {
    async fn excerpt(&self, operator: OperatorId) -> Option<VoucherExcerpt> {
        let wanted = (self.shard, self.auction);
        let is_answer = move |reply: &Reply| match reply {
            Reply::Voucher { shard, auction, .. } => (*shard, *auction) == wanted,
            _ => false,
        };
        let request = Request::Voucher {
            shard: self.shard,
            auction: self.auction,
        };
        let mut inquiry = self.client.0.rpc.ask([operator], &request, is_answer);
        let (_, reply) = inquiry.next().await;
        match &*reply {
            Reply::Voucher { excerpt, .. } => Some(VoucherExcerpt::clone(excerpt)),
            _ => None,
        }
    }

    /// What one operator says the result is, unchecked. `timeout` is for each piece.
    async fn result(
        &self,
        operator: OperatorId,
        size_bytes: u64,
        timeout: Duration,
    ) -> Option<ProvedResults> {
        let client = &self.client.0;
        let mut encoded = Vec::new();
        for number in 0..page::piece_count(size_bytes) {
            let asked = PieceName {
                shard: self.shard,
                auctions: vec![self.auction],
                number,
            };
            let request = Request::Page(asked.clone());
            let is_answer =
                move |reply: &Reply| matches!(reply, Reply::Page { name, .. } if *name == asked);
            let mut inquiry = client.rpc.ask([operator], &request, is_answer);
            let (_, reply) = client.host.timeout(timeout, inquiry.next()).await?;
            match &*reply {
                Reply::Page { bytes, .. } if bytes.len() <= PIECE_BYTES_MAX => {
                    encoded.extend_from_slice(bytes);
                }
                _ => return None,
            }
        }
        codec::decode_within(&encoded, 4 * size_bytes as usize + PIECE_BYTES_MAX).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_proof_is_tried_once_an_honest_operator_has_said_that_it_is_as_large() {
        let mut sizes = StatedSizes::default();
        let mut is_credible = |operator, bytes| sizes.is_credible(OperatorId(operator), bytes, 3);
        let large = 2 * EXPORT_BYTES_MAX;
        for _ in 0..2 {
            assert!(!is_credible(0, u64::MAX) && !is_credible(1, u64::MAX));
        }
        assert!(is_credible(2, EXPORT_BYTES_MAX) && is_credible(3, large));
        assert!(!is_credible(0, u64::MAX));
    }
}
