//! Fetching the public record of a shard, which any party may do.

use crate::Client;
use bulkhead_host::{Fetch, Fetcher, Overlap};
use bulkhead_primitives::{OperatorId, Shard};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    ledger::Ledger,
    record::{PIECE_BYTES, Record},
    timing,
};
use rand::seq::IndexedRandom;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// How long an operator may take over one piece before the next is tried. It doubles with each
/// lap, up to this.
const TIMEOUT_MAX: Duration = Duration::from_secs(30);
/// A cheater can make us hold no more than this.
const RECORD_BYTES_MAX: usize = 4 << 30;

impl Client {
    /// The verified record of a shard, once it is published. It is large, so one operator is asked
    /// at a time.
    pub async fn record(&self, shard: Shard, ledger: &Arc<Ledger>) -> Record {
        let download = RecordDownload {
            client: self,
            shard,
            ledger,
            first_timeout: self.0.rpc.timeout(timing::HEDGE),
        };
        Fetcher::new(&self.0.host, &download).run().await
    }
}

struct RecordDownload<'a> {
    client: &'a Client,
    shard: Shard,
    ledger: &'a Arc<Ledger>,
    /// For each piece, in the first lap.
    first_timeout: Duration,
}

impl Fetch for RecordDownload<'_> {
    type Data = Record;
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

    async fn attempt(&self, lap: u32, operator: OperatorId, (): ()) -> Option<Record> {
        let growth = 2_u32.saturating_pow(lap - 1);
        let timeout = TIMEOUT_MAX.min(self.first_timeout.saturating_mul(growth));
        let bytes = self.download(operator, timeout).await?;

        let host = &self.client.0.host;
        let shard = self.shard;
        let ledger = self.ledger.clone();
        let mut random = host.rng();
        let check = move || {
            let record = Record::decode(&bytes).ok()?;
            // The record of another shard or window verifies too.
            if record.shard() != shard {
                return None;
            }
            record.verify(&ledger, &mut random).ok()?;
            Some(record)
        };
        let record = host.compute(check).await;
        if record.is_none() {
            tracing::debug!(%operator, %shard, "an operator sent a false record");
        }
        record
    }
}

impl RecordDownload<'_> {
    /// What one operator says the record is, unchecked. `timeout` is for each piece.
    async fn download(&self, operator: OperatorId, timeout: Duration) -> Option<Vec<u8>> {
        let client = &self.client.0;
        let shard = self.shard;
        let mut bytes = Vec::new();
        for number in 0..(RECORD_BYTES_MAX / PIECE_BYTES) as u32 {
            let is_answer = move |reply: &Reply| match reply {
                Reply::Record(piece) => piece.shard == shard && piece.number == number,
                _ => false,
            };
            let request = Request::Record {
                shard,
                piece: number,
            };
            let mut inquiry = client.rpc.ask([operator], &request, is_answer);
            let (_, reply) = client.host.timeout(timeout, inquiry.next()).await?;
            let Reply::Record(piece) = &*reply else {
                return None;
            };
            bytes.extend_from_slice(&piece.bytes);
            if number + 1 >= piece.of {
                return Some(bytes);
            }
            // Counting pieces bounds the memory only if each has the usual size.
            if piece.bytes.len() != PIECE_BYTES {
                return None;
            }
        }
        None
    }
}
