//! Final blocks on disk, and then in the operator's cold store if it has one.
//!
//! They are kept in volumes of up to a megabyte, each named after the view that it follows. Only
//! the last volume is in memory. Delivery waits for the archive, but voting does not: until a block is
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
//!
//! Once the [`cold`] store has the blocks up to a checkpoint, the [`keeper`] raises the disk's *floor*
//! to it. A journal marks the floor, and no journal of the blocks before it counts from then on.

mod cold;
mod keeper;
mod reading;
mod volume;

pub use cold::ColdLog;
#[cfg(test)]
pub(crate) use cold::Label;
pub(crate) use keeper::Keeper;
pub(crate) use reading::{Query, Wanted, serve};

use crate::{Error, Final, Position, Verifier, View, backfill::Gap};
use bulkhead_cold_store::Failure;
use bulkhead_host::Host;
use bulkhead_primitives::Roster;
use cold::ColdReader;
use rand::RngExt;
use reading::{Access, Read};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{mpsc, oneshot, watch};
use volume::{Files, Writer, load_volume, whole};

const GAP_PREFIX: &str = "log-gap-";
const FLOOR_PREFIX: &str = "log-floor-";
/// More than all who may ask have turns.
const COLD_QUERIES_MAX: usize = 32;
/// Between two checks of a volume.
const SCRUB_PERIOD: Duration = Duration::from_secs(60);

pub(crate) enum Job {
    /// The next lot of the log or of a gap, and where the log stands after it.
    Append(Final, Position),
    SkipTo(Position),
    /// The cold store has all the blocks up to this checkpoint.
    Prune(Position),
    /// Is told once all before it is on the disk.
    Sync(oneshot::Sender<()>),
    Read(Query),
}

pub(crate) struct Archive {
    files: Files,
    last: Writer,
    /// The volume before each gap, by the view at which the gap ends.
    gaps: BTreeMap<View, Writer>,
    floor: Floor,
    extent: watch::Sender<Extent>,
    pub cold: Option<Arc<ColdLog>>,
}

/// What the disk lacks.
#[derive(Debug, Clone, Default)]
pub(crate) struct Extent {
    pub first_gap: Option<Gap>,
    /// It has given up the blocks up to this checkpoint.
    pub pruned: u64,
}

impl Extent {
    pub fn has_gaps(&self, cold: Option<&ColdLog>) -> bool {
        self.first_gap.is_some() || cold.is_some_and(|it| it.series.lacks_any_of(self.pruned))
    }
}

/// A checkpoint's view and serial.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Floor {
    view: View,
    serial: u64,
}

impl Floor {
    fn name(self) -> String {
        format!("{FLOOR_PREFIX}{:020}-{}", self.view, self.serial)
    }

    fn parse(name: &str) -> Option<Self> {
        let (view, serial) = name.strip_prefix(FLOOR_PREFIX)?.split_once('-')?;
        Some(Self {
            view: view.parse().ok()?,
            serial: serial.parse().ok()?,
        })
    }
}

fn gap_name(to: View) -> String {
    format!("{GAP_PREFIX}{to:020}")
}

/// The disk, which has journals of these names, has every final block after this view.
pub(crate) fn whole_after(names: &[String]) -> View {
    let floors = names.iter().filter_map(|it| Some(Floor::parse(it)?.view));
    floors
        .chain(names.iter().filter_map(|it| gap_end(it)))
        .max()
        .unwrap_or(0)
}

fn gap_end(name: &str) -> Option<View> {
    name.strip_prefix(GAP_PREFIX)?.parse().ok()
}

impl Archive {
    /// Hands `replay` the lots after `start`. An archive that ends before `start` skips to it.
    pub async fn open(
        host: &Host,
        roster: &Roster,
        start: &Position,
        cold: Option<Arc<ColdLog>>,
        mut replay: impl FnMut(&Final) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let mut names = host.journals().await?;
        let mut files = Files::among(host, &names);
        let mut floors: Vec<_> = names.iter().filter_map(|it| Floor::parse(it)).collect();
        let mut floor = floors.pop().unwrap_or_default();
        // A crash came before the pruning was done.
        let mut needless = files.forget_before(floor.view);
        needless.extend(floors.into_iter().map(Floor::name));
        let passed_gaps = gap_name(0)..=gap_name(floor.view);
        needless.extend(names.extract_if(.., |name| passed_gaps.contains(name)));
        for name in needless {
            host.destroy_journal(&name).await?;
        }
        if cold.is_none() && floor.view > 0 {
            // The operator has given up its store, so the disk must have those blocks again.
            host.mark_journal(&gap_name(floor.view)).await?;
            names.push(gap_name(floor.view));
            host.destroy_journal(&std::mem::take(&mut floor).name())
                .await?;
        }
        let last = files.resume_before(View::MAX, roster).await?;
        let mut gaps = BTreeMap::new();
        let gap_ends: BTreeSet<View> = names.iter().filter_map(|it| gap_end(it)).collect();
        // The latest first, since taking up a gap removes the volumes that were never begun.
        for to in gap_ends.into_iter().rev() {
            if !files.volumes.contains(&to) {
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
            floor,
            extent: watch::Sender::default(),
            cold,
        };
        archive.close_gaps().await?;
        if archive.last.end.tip.view < start.tip.view {
            archive.skip_to(start.clone()).await?;
        }
        archive.replay_cold(roster, start, &mut replay).await?;
        archive
            .replay_after(start.tip.view.max(floor.view), replay)
            .await?;
        Ok(archive)
    }

    /// Only a node whose snapshot is damaged starts before the floor.
    async fn replay_cold(
        &mut self,
        roster: &Roster,
        start: &Position,
        mut replay: impl FnMut(&Final) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let Some(cold) = self.cold.clone().filter(|_| start.view() < self.floor.view) else {
            return Ok(());
        };
        cold.series.look(self.files.host.now()).await?;
        let mut reader = ColdReader::new(cold);
        let mut verifier = Verifier::at(roster, start.clone());
        while verifier.tip().view < self.floor.view {
            for lot in reader.lots_after(verifier.tip().view).await? {
                // Whoever can write to the store must not choose our ledger.
                verifier.extend(lot).or(Err(Failure::Lost))?;
                replay(lot)?;
            }
        }
        Ok(())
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

    pub fn watch_extent(&self) -> watch::Receiver<Extent> {
        self.extent.subscribe()
    }

    /// Does jobs, and tells each of `durable` how far the disk has got. Reads go on to [`serve`],
    /// so that no sync waits for one.
    pub async fn run(
        mut self,
        mut jobs: mpsc::Receiver<Job>,
        reads: mpsc::UnboundedSender<Access>,
        durable: Vec<watch::Sender<View>>,
    ) -> Result<(), Error> {
        let mut batch = Vec::new();
        let host = self.files.host.clone();
        let (cold_queries, queue) = mpsc::channel(COLD_QUERIES_MAX);
        let serve_cold = |cold| host.spawn(cold::serve(host.clone(), cold, queue));
        let _serving_cold = self.cold.clone().map(serve_cold);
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
                    Job::Prune(floor) => _ = reads.send(Access::Destroy(self.prune(floor).await?)),
                    Job::Read(query) if query.after < self.floor.view => {
                        cold_queries.try_send(query).ok();
                    }
                    Job::Read(query) => _ = reads.send(Access::Read(self.prepare(query))),
                }
            }
            let tip = self.last.end.tip.view;
            if durable.iter().any(|told| *told.borrow() < tip) {
                self.last.sync().await?;
                for told in &durable {
                    told.send_replace(tip);
                }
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

    pub async fn sync(&mut self) -> Result<(), Error> {
        self.last.sync().await
    }

    pub async fn append(&mut self, next: Final, end: Position) -> Result<(), Error> {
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
        self.files.host.mark_journal(&gap_name(to)).await?;
        let mut next = self.files.begin(start).await?;
        next.sync().await?;
        self.gaps
            .insert(to, std::mem::replace(&mut self.last, next));
        self.close_gaps().await
    }

    /// Raises the floor, and gives the journals that are needless now.
    async fn prune(&mut self, position: Position) -> Result<Vec<String>, Error> {
        let floor = Floor {
            view: position.view(),
            serial: position.checkpoints(),
        };
        if floor.view <= self.floor.view || floor.view > self.last.follows {
            return Ok(Vec::new());
        }
        // A volume must begin at the floor before that is marked.
        if !self.files.volumes.contains(&floor.view) {
            let next_gap = self.gaps.range_mut(floor.view..).next();
            let Some((_, writer)) = next_gap.filter(|(_, it)| it.end.view() <= floor.view) else {
                return Ok(Vec::new());
            };
            // Until the floor is marked, the blocks before it are a gap of their own.
            self.files.host.mark_journal(&gap_name(floor.view)).await?;
            let mut next = self.files.begin(position).await?;
            next.sync().await?;
            let before = std::mem::replace(writer, next);
            self.gaps.insert(floor.view, before);
        }
        self.files.host.mark_journal(&floor.name()).await?;
        let mut needless = self.files.forget_before(floor.view);
        let passed_gaps = self.gaps.extract_if(..=floor.view, |_, _| true);
        needless.extend(passed_gaps.map(|(to, _)| gap_name(to)));
        needless.push(std::mem::replace(&mut self.floor, floor).name());
        self.close_gaps().await?;
        Ok(needless)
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
        let first_gap = first.map(|(&to, writer)| Gap {
            from: writer.end.clone(),
            to,
        });
        let pruned = self.floor.serial;
        self.extent.send_replace(Extent { first_gap, pruned });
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
    use bytes::Bytes;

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
        let archive = Archive::open(host, &roster(), &position(view), None, replay).await;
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
            let _running = host.spawn(archive.run(jobs, to_reads, vec![watch::channel(0).0]));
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
    fn the_cold_store_gives_a_long_lot_in_pieces_as_the_disk_does() {
        Simulation::new(0).run(async |world| {
            let mut long = lot(2..=120_000, 0);
            long.descendants = long.blocks.split_off(70_000);
            let mut ledger = fixtures::ledger(1);
            ledger.apply(&fixtures::checkpoint(&ledger)).unwrap();
            let mut end = position(long.view());
            end.ends = ledger.epoch_ends();
            let store = Arc::new(bulkhead_cold_store::fixtures::Memory::default());
            let cold = Arc::new(ColdLog::new(&store.retention()));
            let mut upload = cold::Upload::new(&cold, position(0));
            assert_eq!(
                upload.push(lot(1..=1, 1 << 20), position(1)).await,
                Ok(false)
            );
            assert_eq!(upload.push(long.clone(), end).await, Ok(true));

            let host = world.machine("a").boot();
            let (queries, queue) = mpsc::channel(1);
            let _serving = host.spawn(cold::serve(host.clone(), cold, queue));
            let ask = |wanted| {
                let took = oneshot::channel().0;
                assert!(
                    queries
                        .try_send(Query {
                            after: 1,
                            wanted,
                            took
                        })
                        .is_ok()
                );
            };
            let (answer, lots) = oneshot::channel();
            ask(Wanted::Lots(Box::new(|it| _ = answer.send(it))));
            assert_eq!(lots.await.unwrap(), [long.head()]);
            let mut read = Vec::new();
            let mut top = long.certified().unwrap().block_ref();
            while top.view > 1 {
                let (answer, blocks) = oneshot::channel();
                ask(Wanted::Ancestors(top, Box::new(|it| _ = answer.send(it))));
                let blocks = blocks.await.unwrap();
                assert!(blocks.iter().map(Block::bytes).sum::<usize>() <= FRAMEFUL_BYTES);
                top = blocks.last().unwrap().parent;
                read.extend(blocks);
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
                    let Some(gap) = archive.extent.borrow().first_gap.clone() else {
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
