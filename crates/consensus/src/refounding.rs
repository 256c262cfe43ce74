//! Reading the log from the disk of a node that is stopped, or has yet to start.

use crate::{
    Block, ColdLog, Error, Final, Position, View,
    archive::{self, Archive},
    pending_blocks::PendingBlocks,
};
use bulkhead_host::Host;
use bulkhead_primitives::Roster;
use std::sync::Arc;

/// The disk has every final block after this view. Earlier ones are cold, or were skipped.
pub async fn whole_after(host: &Host) -> Result<View, Error> {
    Ok(archive::whole_after(&host.journals().await?))
}

/// The final blocks after `start`, and the later ones that this node may have voted to finalize.
pub async fn read_log(
    host: &Host,
    roster: &Roster,
    start: &Position,
    cold: Option<ColdLog>,
) -> Result<(Vec<Final>, Vec<Block>), Error> {
    let mut log = Vec::new();
    let keep = |lot: &Final| {
        log.push(lot.clone());
        Ok(())
    };
    Archive::open(host, roster, start, cold.map(Arc::new), keep).await?;
    let tip = log.last().map_or(start.view(), Final::view);
    let (_, pending) = PendingBlocks::open(host, tip).await?;
    Ok((log, pending))
}

/// Gives `take` every final block since the genesis.
pub async fn read_whole_log(
    host: &Host,
    roster: &Roster,
    cold: Option<ColdLog>,
    mut take: impl FnMut(&Final),
) -> Result<(), Error> {
    let take = |lot: &Final| {
        take(lot);
        Ok(())
    };
    let start = Position::genesis(roster);
    Archive::open(host, roster, &start, cold.map(Arc::new), take).await?;
    Ok(())
}
