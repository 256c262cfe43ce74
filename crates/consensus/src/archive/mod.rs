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
//!
//! A log that skips to a snapshot leaves a *gap*, which a journal marks until `backfill` has filled
//! it. Each volume begins with its [`Position`], so the one before a gap can be taken up as the last
//! one is, without reading any other.

mod reading;
mod volume;

pub(crate) use reading::{Query, Wanted, serve};

use crate::{Error, Final, Position, View, backfill::Gap};
use bulkhead_host::Host;
use bulkhead_primitives::Roster;
use bytes::Bytes;
use rand::RngExt;
use reading::Read;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::sync::{mpsc, oneshot, watch};
use volume::{Files, Writer, load_volume, whole};

const GAP_PREFIX: &str = "log-gap-";
/// Between two checks of a volume.
const SCRUB_PERIOD: Duration = Duration::from_secs(60);

pub(crate) enum Job {
    /// The next lot of the log or of a gap, and where the log stands after it.
    Append(Final, Position),
    SkipTo(Position),
    /// Is told once all before it is on the disk.
    Sync(oneshot::Sender<()>),
    Read(Query),
}

pub(crate) struct Archive {
    files: Files,
    last: Writer,
    /// The volume before each gap, by the view at which the gap ends.
    gaps: BTreeMap<View, Writer>,
    first_gap: watch::Sender<Option<Gap>>,
}

fn gap_name(to: View) -> String {
    format!("{GAP_PREFIX}{to:020}")
}

impl Archive {
    /// Hands `replay` the lots after `start`. An archive that ends before `start` skips to it.
    pub async fn open(
        host: &Host,
        roster: &Roster,
        start: &Position,
        replay: impl FnMut(&Final) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let names = host.journals().await?;
        let mut files = Files::among(host, &names);
        let last = files.resume_before(View::MAX, roster).await?;
        let gap_end = |name: &String| name.strip_prefix(GAP_PREFIX)?.parse().ok();
        let mut gaps = BTreeMap::new();
        for to in names.iter().filter_map(gap_end).collect::<BTreeSet<View>>() {
            if to > last.follows {
                // A crash came before the skip was done.
                host.destroy_journal(&gap_name(to)).await?;
            } else {
                gaps.insert(to, files.resume_before(to, roster).await?);
            }
        }
        let mut archive = Self {
            files,
            last,
            gaps,
            first_gap: watch::Sender::default(),
        };
        archive.close_gaps().await?;
        if archive.last.end.tip.view < start.tip.view {
            archive.skip_to(start.clone()).await?;
        }
        archive.replay_after(start.tip.view, replay).await?;
        Ok(archive)
    }

    async fn replay_after(
        &mut self,
        start: View,
        mut replay: impl FnMut(&Final) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Files {
            host,
            volumes,
            pieces,
        } = &self.files;
        for &volume in volumes.range(self.files.volume_after(start)..) {
            let lots = match self.in_memory(volume) {
                Some(lots) => lots,
                None => load_volume(host, volume).await?,
            };
            let mut tip = volume;
            for stored in lots {
                let follows = std::mem::replace(&mut tip, stored.view());
                if tip > start {
                    replay(&whole(host, pieces, follows, stored).await?)?;
                }
            }
            if volumes
                .range(volume + 1..)
                .next()
                .is_some_and(|next| *next != tip)
            {
                return Err(Error::Damaged(format!("a gap after view {tip}")));
            }
        }
        Ok(())
    }

    pub fn watch_first_gap(&self) -> watch::Receiver<Option<Gap>> {
        self.first_gap.subscribe()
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
        let host = self.files.host.clone();
        // A start reads no old volume, so a node that often restarts must not always begin with the same.
        let mut scrubbed = host.rng().random::<u32>() as usize;
        let mut next_scrub = host.now() + SCRUB_PERIOD;
        loop {
            tokio::select! {
                biased;
                () = host.sleep_until(next_scrub) => {
                    next_scrub = host.now() + SCRUB_PERIOD;
                    scrubbed = (scrubbed + 1) % self.files.volumes.len();
                    batch.push(Job::Read(self.scrub(scrubbed)));
                }
                count = jobs.recv_many(&mut batch, 64) => if count == 0 {
                    return Ok(());
                },
            }
            let mut waiting = Vec::new();
            for job in batch.drain(..) {
                match job {
                    Job::Append(next, end) => self.append(next, end).await?,
                    Job::SkipTo(start) => self.skip_to(start).await?,
                    Job::Sync(done) => waiting.push(done),
                    Job::Read(query) => _ = reads.send(self.prepare(query)),
                }
            }
            let tip = self.last.end.tip.view;
            if *durable.borrow() < tip {
                self.last.sync().await?;
                durable.send_replace(tip);
            }
            for done in waiting {
                done.send(()).ok();
            }
        }
    }

    /// Asks for the volume with this index, only to have it checked. Otherwise the copies of nodes
    /// that run on could rot one by one, and stop them all together when an empty disk asks.
    fn scrub(&self, index: usize) -> Query {
        Query {
            after: *self.files.volumes.iter().nth(index).unwrap_or(&0),
            wanted: Wanted::Lots(Box::new(drop)),
            took: oneshot::channel().0,
        }
    }

    async fn append(&mut self, next: Final, end: Position) -> Result<(), Error> {
        let Some((_, writer)) = self.gaps.range_mut(next.view()..).next() else {
            return self.last.append(&mut self.files, next, end).await;
        };
        writer.append(&mut self.files, next, end).await?;
        self.close_gaps().await
    }

    async fn skip_to(&mut self, start: Position) -> Result<(), Error> {
        let to = start.tip.view;
        self.last.sync().await?;
        // The mark comes first, or a crash would leave a gap that nobody fills.
        let mut mark = self.files.host.open_journal(&gap_name(to)).await?.0;
        mark.append(Bytes::from_static(b"gap"));
        mark.sync().await?;
        let mut next = self.files.begin(start).await?;
        next.sync().await?;
        self.gaps
            .insert(to, std::mem::replace(&mut self.last, next));
        self.close_gaps().await
    }

    /// Forgets the gaps that are filled, and says which is the first now.
    async fn close_gaps(&mut self) -> Result<(), Error> {
        while let Some(gap) = self.gaps.first_entry()
            && gap.get().end.tip.view >= *gap.key()
        {
            let (to, mut writer) = gap.remove_entry();
            // Once the mark is gone, this disk counts as having those blocks.
            writer.sync().await?;
            self.files.host.destroy_journal(&gap_name(to)).await?;
            tracing::info!(
                path = "log-backfilled",
                to,
                "has the blocks that it skipped"
            );
        }
        let first = self.gaps.first_key_value();
        self.first_gap.send_replace(first.map(|(&to, writer)| Gap {
            from: writer.end.clone(),
            to,
        }));
        Ok(())
    }

    fn in_memory(&self, volume: View) -> Option<Vec<Final>> {
        let mut writers = self.gaps.values().chain([&self.last]);
        Some(writers.find(|it| it.follows == volume)?.lots.clone())
    }

    fn prepare(&self, query: Query) -> Read {
        let follows = self.files.volume_after(query.after);
        let end = self.files.volumes.range(follows + 1..).next();
        let pieces = (follows, 0)..(*end.unwrap_or(&View::MAX), 0);
        Read {
            query,
            follows,
            lots: self.in_memory(follows),
            pieces: self.files.pieces.range(pieces).copied().collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{reading::ancestors, volume::name, *};
    use crate::{Block, BlockRef, block::FRAMEFUL_BYTES};
    use bulkhead_primitives::Digest;
    use bulkhead_protocol::fixtures;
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

    fn roster() -> Roster {
        fixtures::ledger(1).roster().clone()
    }

    fn position(view: View) -> Position {
        let mut position = Position::genesis(&roster());
        position.tip.view = view;
        position
    }

    async fn append(archive: &mut Archive, lot: Final) {
        let end = position(lot.view());
        archive.append(lot, end).await.unwrap();
    }

    async fn reopen(host: &Host) -> (Archive, Vec<Final>) {
        reopen_at(host, 0).await
    }

    async fn reopen_at(host: &Host, view: View) -> (Archive, Vec<Final>) {
        let mut replayed = Vec::new();
        let replay = |lot: &Final| {
            replayed.push(lot.clone());
            Ok(())
        };
        let archive = Archive::open(host, &roster(), &position(view), replay).await;
        (archive.unwrap(), replayed)
    }

    #[test]
    fn only_about_a_megabyte_stays_in_memory() {
        Simulation::new(0).run(async |world| {
            let (mut archive, _) = reopen(&world.machine("a").boot()).await;
            for view in 1..=40 {
                append(&mut archive, lot(view..=view, 128 << 10)).await;
                assert!(archive.last.lots.len() <= 8);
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
                append(&mut archive, lot(view..=view, 128 << 10)).await;
            }
            let old_volume = name(*archive.files.volumes.iter().nth(1).unwrap());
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
                append(&mut archive, lot.clone()).await;
            }
            archive.last.sync().await.unwrap();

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
                let heads = archive.last.lots.clone();
                let blocks = ancestors(&host, &archive.files.pieces, 0, heads, top).await;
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
            archive
                .files
                .write_pieces(0, &lot(1..=5, 1 << 20))
                .await
                .unwrap();
            let (mut archive, _) = reopen(&world.machine("a").boot()).await;
            append(&mut archive, lot(1..=1, 9)).await;
            archive.last.sync().await.unwrap();
            let (_, replayed) = reopen(&world.machine("a").boot()).await;
            assert_eq!(replayed, [lot(1..=1, 9)]);
        });
    }

    #[test]
    fn a_start_from_a_snapshot_reads_no_earlier_volume() {
        Simulation::new(0).run(async |world| {
            let machine = world.machine("a");
            let (mut archive, _) = reopen(&machine.boot()).await;
            for view in 1..=40 {
                append(&mut archive, lot(view..=view, 128 << 10)).await;
            }
            archive.last.sync().await.unwrap();
            assert!(machine.rot(&name(0)));
            let (_, replayed) = reopen_at(&machine.boot(), 30).await;
            assert!(replayed.iter().map(Final::view).eq(31..=40));
        });
    }

    #[test]
    fn gaps_outlast_power_cuts_until_they_are_filled() {
        for seed in 0..8 {
            Simulation::new(seed).run(async |world| {
                let machine = world.machine("a");
                let lot = |view| lot(view..=view, 200 << 10);
                for start in [0, 10, 20] {
                    let (mut archive, _) = reopen_at(&machine.boot(), start).await;
                    append(&mut archive, lot(start + 1)).await;
                    archive.last.sync().await.unwrap();
                }
                let mut gaps = BTreeSet::new();
                loop {
                    let (mut archive, replayed) = reopen_at(&machine.boot(), 20).await;
                    assert_eq!(replayed.len(), 1);
                    let Some(gap) = archive.first_gap.borrow().clone() else {
                        break;
                    };
                    gaps.insert(gap.to);
                    for view in (gap.from.tip.view + 1..=gap.to).take(7) {
                        append(&mut archive, lot(view)).await;
                    }
                }
                assert_eq!(gaps, BTreeSet::from([10, 20]));
                let (_, replayed) = reopen(&machine.boot()).await;
                assert!(
                    replayed.iter().map(Final::view).eq(1..=21),
                    "blocks are lost"
                );
            });
        }
    }
}
