//! Answering questions about the log's past.

use super::volume::{Piece, VOLUME_BYTES, load_piece, load_volume, whole};
use crate::{Block, BlockRef, Error, Final, View};
use bulkhead_host::Host;
use std::{collections::BTreeSet, time::Duration};
use tokio::sync::{mpsc, oneshot};

/// A question about the volume that has the next lot after a view.
pub(crate) struct Query {
    pub after: View,
    pub wanted: Wanted,
    /// Told how long the read took. That leaves out the wait for its turn.
    pub took: oneshot::Sender<Duration>,
}

pub(crate) enum Wanted {
    /// The lots from there to the end of the volume, or their heads.
    Lots(Box<dyn FnOnce(Vec<Final>) + Send>),
    /// About a megabyte of those lots, none of them only a head.
    WholeLots(Box<dyn FnOnce(Vec<Final>) + Send>),
    /// This block of one of those lots, and then a frameful of its ancestors in that lot.
    Ancestors(BlockRef, Box<dyn FnOnce(Vec<Block>) + Send>),
}

pub(crate) enum Access {
    Read(Read),
    /// Journals that no later read names. They go in their turn, since an earlier one may.
    Destroy(Vec<String>),
}

/// A query, with all that it needs of the archive's memory.
pub(crate) struct Read {
    pub(super) query: Query,
    pub(super) follows: View,
    /// The volume's lots, if it has a writer.
    pub(super) lots: Option<Vec<Final>>,
    pub(super) pieces: BTreeSet<Piece>,
}

/// Answers queries, one at a time. It opens only journals that will never be written again.
pub(crate) async fn serve(
    host: Host,
    mut reads: mpsc::UnboundedReceiver<Access>,
) -> Result<(), Error> {
    while let Some(access) = reads.recv().await {
        let read = match access {
            Access::Read(read) => read,
            Access::Destroy(names) => {
                for name in names {
                    host.destroy_journal(&name).await?;
                }
                continue;
            }
        };
        let start = host.now();
        let Query {
            after,
            wanted,
            took,
        } = read.query;
        let mut lots = match read.lots {
            Some(lots) => lots,
            None => load_volume(&host, read.follows).await?,
        };
        let known = lots.partition_point(|lot| lot.view() <= after);
        let follows = lots[..known].last().map_or(read.follows, Final::view);
        let lots = lots.split_off(known);
        match wanted {
            Wanted::Lots(answer) => answer(lots),
            Wanted::WholeLots(answer) => {
                answer(whole_lots(&host, &read.pieces, follows, lots).await?)
            }
            Wanted::Ancestors(top, answer) => {
                let mut blocks = ancestors(&host, &read.pieces, follows, lots, top).await?;
                blocks.retain(|block| block.view > after);
                answer(blocks);
            }
        }
        took.send(host.now().since(start)).ok();
        host.yield_now().await;
    }
    Ok(())
}

async fn whole_lots(
    host: &Host,
    pieces: &BTreeSet<Piece>,
    mut follows: View,
    stored: Vec<Final>,
) -> Result<Vec<Final>, Error> {
    let mut lots = Vec::new();
    let mut bytes = 0;
    for stored in stored {
        let lot = whole(host, pieces, follows, stored).await?;
        follows = lot.view();
        bytes += lot.bytes();
        lots.push(lot);
        if bytes >= VOLUME_BYTES {
            break;
        }
    }
    Ok(lots)
}

/// `top` and the blocks before it in its lot or its piece, newest first.
pub(super) async fn ancestors(
    host: &Host,
    pieces: &BTreeSet<Piece>,
    mut follows: View,
    lots: Vec<Final>,
    top: BlockRef,
) -> Result<Vec<Block>, Error> {
    for lot in lots {
        let lot_follows = std::mem::replace(&mut follows, lot.view());
        // More than one lot may pass: a descendant's view is used again in the next epoch.
        if top.view <= lot_follows || lot.certified().is_none_or(|last| last.view < top.view) {
            continue;
        }
        let piece = pieces.range((lot_follows, 0)..=(lot_follows, top.view));
        let mut blocks: Vec<Block> = match piece.last() {
            Some(&piece) => load_piece(host, piece).await?,
            None => lot.chain().cloned().collect(),
        };
        blocks.retain(|block| block.view <= top.view);
        if blocks.last().is_some_and(|last| last.block_ref() == top) {
            blocks.reverse();
            return Ok(blocks);
        }
    }
    Ok(Vec::new())
}
