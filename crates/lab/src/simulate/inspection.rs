//! Fetches the record as an outsider would, and believes only what verifies.

use super::exchange::Exchange;
use anyhow::{Context, Result};
use bulkhead_host::{Dial, Event, Host, Limits, LinkKind};
use bulkhead_primitives::{Shard, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    genesis::Contact,
    ledger::Ledger,
    record::{PIECE_BYTES, Record, WHOLE_PIECE},
    sheet::SheetId,
};
use std::{collections::BTreeMap, time::Duration};

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 4 * PIECE_BYTES,
    queue_bytes: 4 * PIECE_BYTES,
};
const ASK_AGAIN: Duration = Duration::from_millis(500);

/// Every shard's record, from one operator. Waits for as long as it lacks one.
pub async fn records(
    host: &Host,
    contact: &Contact,
    exchange: &Exchange,
    ledger: &Ledger,
) -> Result<BTreeMap<Shard, (Record, Vec<SheetId>)>> {
    let (sender, mut events) = host.dial(Dial {
        address: contact
            .gateways
            .first()
            .context("an operator has no gateway")?
            .clone(),
        key: exchange
            .keys
            .values()
            .next()
            .context("there are no bidders")?
            .clone(),
        peer: contact.key.clone(),
        limits: LIMITS,
        greeting: Some(codec::encode(&Request::Hello {
            deployment: exchange.program.name.clone(),
            wants_code: true,
        })),
    });
    let mut records = BTreeMap::new();
    let deployment = ledger
        .deployment(exchange.id)
        .context("it is not deployed")?;
    for shard in exchange
        .windows()
        .flat_map(|it| deployment.sharding(it.round).shards_of(it))
    {
        let mut bytes = Vec::new();
        let mut piece = 0;
        let mut pieces = 1;
        while piece < pieces {
            sender.send(codec::encode(&Request::Record {
                shard,
                piece,
                span: WHOLE_PIECE,
            }));
            while let Some(event) = host.timeout(ASK_AGAIN, events.recv()).await {
                if let Event::Frame(frame) = event
                    && let Ok(Reply::Record(got, _)) = codec::decode(&frame)
                    && (got.shard, got.number) == (shard, piece)
                {
                    bytes.extend_from_slice(&got.bytes);
                    piece += 1;
                    pieces = got.of;
                    break;
                }
            }
        }
        let record: Record = codec::decode(&bytes)?;
        let sheets = record
            .verify(ledger, &mut host.rng())
            .with_context(|| format!("the record of {shard}"))?;
        records.insert(shard, (record, sheets));
    }
    Ok(records)
}
