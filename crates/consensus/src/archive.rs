//! Final blocks on disk, for good.
//!
//! They are kept in volumes of about a megabyte, each named after the view that it follows. Only
//! the last volume is in memory. Nothing waits for the archive before it delivers: until a block is
//! synced here it stays on the [store of pending blocks](crate::pending_blocks), and the votes that
//! made it final are on their signers' disks.
//!
//! Cheaters have a say in how many blocks become final together. So a volume has only the
//! [head](Final::head) of a lot that is longer than a frame. All its blocks are in *pieces*, each a
//! journal of its own and no longer than a frame.

use crate::{
    Block, BlockRef, Error, Final, View,
    block::{FRAMEFUL_BYTES, frameful},
};
use bulkhead_host::{Host, Journal};
use bulkhead_primitives::codec;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use std::{collections::BTreeSet, time::Duration};
use tokio::sync::{mpsc, oneshot, watch};

const PREFIX: &str = "log-final-";
const PIECE_PREFIX: &str = "log-piece-";
const VOLUME_BYTES: usize = 1 << 20;
/// Between two checks of a volume.
const SCRUB_PERIOD: Duration = Duration::from_secs(60);

pub(crate) enum Job {
    Append(Final),
    Read(Query),
}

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
    /// This block of one of those lots, and then a frameful of its ancestors in that lot.
    Ancestors(BlockRef, Box<dyn FnOnce(Vec<Block>) + Send>),
}

/// Names a piece: the view that its lot follows, and that of its own first block.
type Piece = (View, View);

pub(crate) struct Archive {
    host: Host,
    /// The view that each volume follows. There is always one.
    volumes: Vec<View>,
    pieces: BTreeSet<Piece>,
    journal: Journal,
    last_volume: Vec<Final>,
    last_volume_bytes: usize,
    tip: View,
}

/// A query, with all that it needs of the archive's memory.
pub(crate) struct Read {
    query: Query,
    follows: View,
    /// The volume's lots, if it is the last.
    lots: Option<Vec<Final>>,
    pieces: BTreeSet<Piece>,
}

fn name(follows: View) -> String {
    format!("{PREFIX}{follows:020}")
}

fn piece_name((follows, first): Piece) -> String {
    format!("{PIECE_PREFIX}{follows:020}-{first:020}")
}

fn parse_piece(name: &str) -> Option<Piece> {
    let (follows, first) = name.strip_prefix(PIECE_PREFIX)?.split_once('-')?;
    Some((follows.parse().ok()?, first.parse().ok()?))
}

fn decode<T: DeserializeOwned>(records: &[Bytes]) -> Result<Vec<T>, Error> {
    let damaged = |_| Error::Damaged("a final block cannot be read".into());
    records
        .iter()
        .map(|record| codec::decode(record).map_err(damaged))
        .collect()
}

async fn load<T: DeserializeOwned>(host: &Host, name: &str) -> Result<Vec<T>, Error> {
    decode(&host.read_finished_journal(name).await?)
}

/// The whole of a stored lot, which follows this view.
async fn whole(
    host: &Host,
    pieces: &BTreeSet<Piece>,
    follows: View,
    stored: Final,
) -> Result<Final, Error> {
    let mut blocks: Vec<Block> = Vec::new();
    for &piece in pieces.range((follows, 0)..=(follows, View::MAX)) {
        blocks.extend(load(host, &piece_name(piece)).await?);
    }
    if blocks.is_empty() {
        return Ok(stored);
    }
    let descendants = blocks.split_off(blocks.partition_point(|block| block.view <= stored.view()));
    let lot = Final {
        blocks,
        descendants,
        certificate: stored.certificate.clone(),
    };
    if lot.head() != stored {
        return Err(Error::Damaged(format!(
            "blocks are missing after view {follows}"
        )));
    }
    Ok(lot)
}

impl Archive {
    pub async fn open(
        host: &Host,
        mut replay: impl FnMut(&Final) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let names = host.journals().await?;
        let mut pieces: BTreeSet<Piece> =
            names.iter().filter_map(|name| parse_piece(name)).collect();
        let mut volumes: Vec<View> = names
            .iter()
            .filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok())
            .collect();
        let last = volumes.pop().unwrap_or(0);
        let mut tip = 0;
        for &volume in &volumes {
            for stored in load(host, &name(volume)).await? {
                let lot = whole(host, &pieces, tip, stored).await?;
                replay(&lot)?;
                tip = lot.view();
            }
        }
        volumes.push(last);
        let (journal, records) = host.open_journal(&name(last)).await?;
        let last_volume: Vec<Final> = decode(&records)?;
        for stored in &last_volume {
            replay(&whole(host, &pieces, tip, stored.clone()).await?)?;
            tip = stored.view();
        }
        let tip = tip.max(last);
        // A crash came before their head was synced, and the same blocks may come back in other
        // lots.
        for piece in pieces.split_off(&(tip, 0)) {
            host.destroy_journal(&piece_name(piece)).await?;
        }
        let last_volume_bytes = records.iter().map(Bytes::len).sum();
        Ok(Self {
            host: host.clone(),
            volumes,
            pieces,
            journal,
            last_volume,
            last_volume_bytes,
            tip,
        })
    }

    /// Does jobs, and tells `durable` how far the disk has got. Reads go on to [`serve`], so that no
    /// sync waits for one.
    pub async fn run(
        mut self,
        mut jobs: mpsc::Receiver<Job>,
        reads: mpsc::UnboundedSender<Read>,
        durable: watch::Sender<View>,
    ) -> Result<(), Error> {
        let mut batch = Vec::new();
        let mut scrubbed = 0;
        let mut next_scrub = self.host.now() + SCRUB_PERIOD;
        loop {
            tokio::select! {
                biased;
                () = self.host.sleep_until(next_scrub) => {
                    next_scrub = self.host.now() + SCRUB_PERIOD;
                    scrubbed = (scrubbed + 1) % self.volumes.len();
                    batch.push(Job::Read(self.scrub(scrubbed)));
                }
                count = jobs.recv_many(&mut batch, 64) => if count == 0 {
                    return Ok(());
                },
            }
            for job in batch.drain(..) {
                match job {
                    Job::Append(next) => self.append(next).await?,
                    Job::Read(query) => _ = reads.send(self.prepare(query)),
                }
            }
            if *durable.borrow() < self.tip {
                self.journal.sync().await?;
                durable.send_replace(self.tip);
            }
        }
    }

    /// Asks for the volume with this index, only to have it checked. Otherwise the copies of nodes
    /// that run on could rot one by one, and stop them all together when an empty disk asks.
    fn scrub(&self, index: usize) -> Query {
        Query {
            after: self.volumes[index],
            wanted: Wanted::Lots(Box::new(drop)),
            took: oneshot::channel().0,
        }
    }

    async fn append(&mut self, mut next: Final) -> Result<(), Error> {
        if self.last_volume_bytes >= VOLUME_BYTES {
            // A volume is whole on the disk before the next exists, so a crash leaves no gap.
            self.journal.sync().await?;
            self.journal = self.host.open_journal(&name(self.tip)).await?.0;
            self.volumes.push(self.tip);
            self.last_volume = Vec::new();
            self.last_volume_bytes = 0;
        }
        if next.bytes() > FRAMEFUL_BYTES {
            // The pieces are synced before their head is written, so a crash leaves no head alone.
            self.write_pieces(&next).await?;
            next = next.head();
        }
        let record = codec::encode(&next);
        self.last_volume_bytes += record.len();
        self.journal.append(record);
        self.tip = next.view();
        self.last_volume.push(next);
        Ok(())
    }

    async fn write_pieces(&mut self, lot: &Final) -> Result<(), Error> {
        let mut rest = lot.chain().peekable();
        while let Some(first) = rest.peek() {
            let piece = (self.tip, first.view);
            let mut journal = self.host.open_journal(&piece_name(piece)).await?.0;
            for block in frameful(&mut rest) {
                journal.append(codec::encode(&block));
            }
            journal.sync().await?;
            self.pieces.insert(piece);
        }
        Ok(())
    }

    fn prepare(&self, query: Query) -> Read {
        let started = self
            .volumes
            .partition_point(|&follows| follows <= query.after)
            .max(1);
        let follows = self.volumes[started - 1];
        let end = self.volumes.get(started).copied();
        let pieces = self
            .pieces
            .range((follows, 0)..(end.unwrap_or(View::MAX), 0));
        Read {
            query,
            follows,
            lots: end.is_none().then(|| self.last_volume.clone()),
            pieces: pieces.copied().collect(),
        }
    }
}

/// Answers queries, one at a time. It opens only journals that will never be written again.
pub(crate) async fn serve(
    host: Host,
    mut reads: mpsc::UnboundedReceiver<Read>,
) -> Result<(), Error> {
    while let Some(read) = reads.recv().await {
        let start = host.now();
        let Query {
            after,
            wanted,
            took,
        } = read.query;
        let mut lots = match read.lots {
            Some(lots) => lots,
            None => load(&host, &name(read.follows)).await?,
        };
        let known = lots.partition_point(|lot| lot.view() <= after);
        let follows = lots[..known].last().map_or(read.follows, Final::view);
        let lots = lots.split_off(known);
        match wanted {
            Wanted::Lots(answer) => answer(lots),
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

/// `top` and the blocks before it in its lot or its piece, newest first.
async fn ancestors(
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
            Some(&piece) => load(host, &piece_name(piece)).await?,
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

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::Digest;
    use bulkhead_simulator::Simulation;

    /// A lot whose blocks each have one entry of this length, or none.
    fn lot(views: std::ops::RangeInclusive<View>, entry_bytes: usize) -> Final {
        let mut parent = BlockRef {
            view: views.start() - 1,
            digest: Digest::ZERO,
        };
        let mut blocks = Vec::new();
        for view in views {
            let entry = (entry_bytes > 0).then(|| vec![0; entry_bytes].into());
            let block = Block {
                view,
                parent,
                entries: entry.into_iter().collect(),
            };
            parent = block.block_ref();
            blocks.push(block);
        }
        Final {
            blocks,
            descendants: Vec::new(),
            certificate: Bytes::new(),
        }
    }

    async fn reopen(host: &Host) -> (Archive, Vec<Final>) {
        let mut replayed = Vec::new();
        let replay = |lot: &Final| {
            replayed.push(lot.clone());
            Ok(())
        };
        (Archive::open(host, replay).await.unwrap(), replayed)
    }

    #[test]
    fn only_about_a_megabyte_stays_in_memory() {
        Simulation::new(0).run(async |world| {
            let (mut archive, _) = reopen(&world.machine("a").boot()).await;
            for view in 1..=40 {
                archive.append(lot(view..=view, 128 << 10)).await.unwrap();
                assert!(archive.last_volume.len() <= 8);
            }
        });
    }

    #[test]
    fn an_old_volume_that_rots_is_noticed_unasked() {
        Simulation::new(0).run(async |world| {
            let machine = world.machine("a");
            let host = machine.boot();
            let (mut archive, _) = reopen(&host).await;
            for view in 1..=40 {
                archive.append(lot(view..=view, 128 << 10)).await.unwrap();
            }
            let old_volume = name(archive.volumes[1]);
            let (_asker, jobs) = mpsc::channel(1);
            let (to_reads, reads) = mpsc::unbounded_channel();
            let _running = host.spawn(archive.run(jobs, to_reads, watch::channel(0).0));
            let mut serving = std::pin::pin!(serve(host.clone(), reads));
            let a_while = 10 * SCRUB_PERIOD;
            assert!(host.timeout(a_while, &mut serving).await.is_none());
            assert!(machine.rot(&old_volume));
            let ending = host.timeout(a_while, serving).await;
            assert!(matches!(ending, Some(Err(_))), "the damage is unnoticed");
        });
    }

    #[test]
    fn no_journal_grows_with_a_lot_and_the_lot_can_be_read_back_in_pieces() {
        Simulation::new(0).run(async |world| {
            let mut long = lot(2..=120_000, 0);
            long.descendants = long.blocks.split_off(70_000);
            let lots = [lot(1..=1, 9), long.clone(), lot(70_002..=70_010, 1 << 20)];
            let host = world.machine("a").boot();
            let (mut archive, _) = reopen(&host).await;
            for lot in &lots {
                archive.append(lot.clone()).await.unwrap();
            }
            archive.journal.sync().await.unwrap();

            let host = world.machine("a").boot();
            for name in host.journals().await.unwrap() {
                let records = host.open_journal(&name).await.unwrap().1;
                assert!(records.iter().map(Bytes::len).sum::<usize>() <= FRAMEFUL_BYTES);
            }
            let (archive, replayed) = reopen(&host).await;
            assert!(replayed == lots);

            let mut read = Vec::new();
            let mut top = long.certified().unwrap().block_ref();
            while top.view > 1 {
                let heads = archive.last_volume.clone();
                let blocks = ancestors(&host, &archive.pieces, 0, heads, top).await;
                read.extend(blocks.unwrap());
                assert_ne!(
                    std::mem::replace(&mut top, read.last().unwrap().parent),
                    top
                );
            }
            assert!(read.iter().rev().eq(long.chain()));
        });
    }

    #[test]
    fn pieces_whose_head_was_lost_are_not_taken_for_those_of_the_next_lot() {
        Simulation::new(0).run(async |world| {
            let (mut archive, _) = reopen(&world.machine("a").boot()).await;
            archive.write_pieces(&lot(1..=5, 1 << 20)).await.unwrap();
            let (mut archive, _) = reopen(&world.machine("a").boot()).await;
            archive.append(lot(1..=1, 9)).await.unwrap();
            archive.journal.sync().await.unwrap();
            let (_, replayed) = reopen(&world.machine("a").boot()).await;
            assert_eq!(replayed, [lot(1..=1, 9)]);
        });
    }
}
