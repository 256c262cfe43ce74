//! Fetching the public record of a shard, which any party may do.

use crate::Client;
use bulkhead_primitives::{OperatorId, Shard};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    ledger::Ledger,
    record::{PIECE_BYTES, Record},
    timing,
};
use rand::seq::SliceRandom;
use std::{sync::Arc, time::Duration};

/// How long an operator may take over one piece before the next is tried. It doubles up to this,
/// once all have been.
const TIMEOUT_MAX: Duration = Duration::from_secs(30);
/// A cheater can make us hold no more than this.
const RECORD_BYTES_MAX: usize = 4 << 30;

impl Client {
    /// The verified record of a shard, once it is published. It is large, so one operator is asked
    /// at a time.
    pub async fn record(&self, shard: Shard, ledger: &Arc<Ledger>) -> Record {
        let host = &self.0.host;
        let mut timeout = self.0.board.timeout(timing::HEDGE);
        loop {
            let mut operators = self.reachable();
            operators.shuffle(&mut host.rng());
            for operator in operators {
                let Some(bytes) = self.download(operator, shard, timeout).await else {
                    continue;
                };
                let ledger = ledger.clone();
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
                match host.compute(check).await {
                    Some(record) => return record,
                    None => tracing::debug!(%operator, %shard, "an operator sent a false record"),
                }
            }
            host.sleep(timing::HEDGE).await;
            timeout = TIMEOUT_MAX.min(timeout * 2);
        }
    }

    async fn download(
        &self,
        operator: OperatorId,
        shard: Shard,
        timeout: Duration,
    ) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        for number in 0..(RECORD_BYTES_MAX / PIECE_BYTES) as u32 {
            let is_answer = move |reply: &Reply| matches!(reply, Reply::Record(it) if (it.shard, it.number) == (shard, number));
            let mut inquiry = self.0.board.ask(
                [operator],
                &Request::Record {
                    shard,
                    piece: number,
                },
                is_answer,
            );
            let (_, reply) = self.0.host.timeout(timeout, inquiry.next()).await?;
            let Reply::Record(piece) = &*reply else {
                return None;
            };
            bytes.extend_from_slice(&piece.bytes);
            if number + 1 >= piece.of {
                return Some(bytes);
            }
            if piece.bytes.len() != PIECE_BYTES {
                return None;
            }
        }
        None
    }
}
