//! The news of past rounds, by party.
//!
//! A record has one round's news of all parties, and may be in the cold store. A party that follows its chain wants its
//! own of many rounds. So the news of every [`VOLUME_ROUNDS`] rounds is copied into a *volume*, and sorted by party.
//! A volume only saves reading: where one is missing or damaged, the records answer.
//!
//! Its journal is cut into blocks. It has a directory, and from the next block on each party's news.

use crate::{Records, askers::Account, news};
use bulkhead_host::{DiskError, Host};
use bulkhead_primitives::{DeploymentId, Party, Window, codec};
use bulkhead_protocol::record::list_bytes_max;
use bulkhead_protocol::timing;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

/// The latest rounds have no volume yet, and cost a piece of a record each.
pub(crate) const VOLUME_ROUNDS: u64 = 64;
const BLOCK_BYTES: usize = 8 << 10;
/// What a block costs beyond its bytes: the opening of its journal.
const OPENING_BYTES: usize = 8 << 10;
/// A party's chain leads back to each volume about ten times, so this many blocks stay in memory.
const CACHED_BLOCKS: usize = 1_024;
/// What one of those costs.
const CACHED_BYTES: usize = 512;
/// So many volumes are read at once. Opening a journal is mostly waiting.
pub(crate) const VOLUMES_AT_ONCE: usize = 8;
/// A party with more in one volume takes several answers to get it, and each would read it all.
const OWN_BYTES_MAX: usize = 512 << 10;
/// A volume is made in memory. A shard of a national market has a quarter of this.
const VOLUME_BYTES_MAX: usize = 64 << 20;
/// Beside a cold store the disk must stop growing. This is fifteen months of rounds of ten minutes.
const VOLUMES_BESIDE_A_COLD_STORE: usize = 1_024;

/// One party's encoded news in a volume, by round.
pub(crate) type OwnNews = BTreeMap<u64, Bytes>;

/// Each stretch's first party, and where it ends. A stretch has one party, or is no longer than a block.
type Stretches = Vec<(Party, u32)>;

struct Directory {
    stretches: Stretches,
    blocks: usize,
}

pub(crate) struct NewsIndex {
    host: Host,
    prefix: String,
    /// Those on the disk, by number.
    volumes: Mutex<BTreeSet<u64>>,
    cache: Mutex<Cache>,
    /// A journal cannot be opened twice at once. Askers wait for their volume's in turn, for one block each.
    turns: [tokio::sync::Mutex<()>; VOLUMES_AT_ONCE],
}

/// By volume and number.
#[derive(Default)]
struct Cache {
    blocks: BTreeMap<(u64, usize), Bytes>,
    /// The oldest first.
    order: VecDeque<(u64, usize)>,
}

impl Cache {
    fn insert(&mut self, place: (u64, usize), block: Bytes) {
        self.blocks.insert(place, block);
        self.order.push_back(place);
        if self.order.len() > CACHED_BLOCKS
            && let Some(oldest) = self.order.pop_front()
        {
            self.blocks.remove(&oldest);
        }
    }
}

enum Found {
    News(OwnNews),
    TooLong,
    Damage,
}

fn encode(all: BTreeMap<Party, OwnNews>) -> Bytes {
    let mut stretches = Stretches::new();
    let mut body = Vec::new();
    let mut start = 0;
    for (party, news) in all {
        let before = body.len();
        codec::append(&mut body, &(party, news));
        match stretches.last_mut() {
            Some((_, end)) if body.len() - start <= BLOCK_BYTES => *end = body.len() as u32,
            _ => {
                start = before;
                stretches.push((party, body.len() as u32));
            }
        }
    }
    let mut volume = codec::encode(&stretches).to_vec();
    volume.resize(volume.len().next_multiple_of(BLOCK_BYTES), 0);
    volume.extend(body);
    volume.into()
}

impl Directory {
    /// The bytes of the volume that have the party's news, if any do.
    fn place_of(&self, party: Party) -> Range<usize> {
        let after = self.stretches.partition_point(|(first, _)| *first <= party);
        let end_before = |back| after.checked_sub(back).map_or(0, |it| self.stretches[it].1);
        let offset = self.blocks * BLOCK_BYTES;
        offset + end_before(2) as usize..offset + end_before(1) as usize
    }
}

impl NewsIndex {
    pub async fn open(
        host: &Host,
        deployment: DeploymentId,
        index: u16,
    ) -> Result<Self, DiskError> {
        let prefix = format!("news-d{deployment}-{index}-v");
        let journals = host.journals().await?;
        let number = |name: &String| name.strip_prefix(&prefix)?.parse().ok();
        let volumes = journals.iter().filter_map(number);
        Ok(Self {
            host: host.clone(),
            volumes: Mutex::new(volumes.collect()),
            prefix,
            cache: Mutex::default(),
            turns: Default::default(),
        })
    }

    fn journal(&self, volume: u64) -> String {
        format!("{}{volume}", self.prefix)
    }

    fn has(&self, volume: u64) -> bool {
        self.volumes.lock().contains(&volume)
    }

    async fn take_turn(&self, volume: u64) -> tokio::sync::MutexGuard<'_, ()> {
        self.turns[volume as usize % VOLUMES_AT_ONCE].lock().await
    }

    /// The party's news in a volume, for which it pays. `None` if the records must answer.
    pub async fn news(
        &self,
        volume: u64,
        account: &dyn Account,
    ) -> Result<Option<OwnNews>, DiskError> {
        if !self.has(volume) {
            return Ok(None);
        }
        match self.read(volume, account).await {
            Ok(Found::News(news)) => return Ok(Some(news)),
            Ok(Found::TooLong) => {}
            Err(error) if !error.is_damage => return Err(error),
            Ok(Found::Damage) | Err(_) => self.remove(volume).await?,
        }
        Ok(None)
    }

    async fn read(&self, volume: u64, account: &dyn Account) -> Result<Found, DiskError> {
        let Some(directory) = self.directory(volume, account).await? else {
            return Ok(Found::Damage);
        };
        let place = directory.place_of(account.party());
        if place.len() > OWN_BYTES_MAX {
            return Ok(Found::TooLong);
        }
        let mut bytes = Vec::new();
        for number in place.start / BLOCK_BYTES..place.end.div_ceil(BLOCK_BYTES) {
            let Some(block) = self.block(volume, number, account).await? else {
                return Ok(Found::Damage);
            };
            bytes.extend_from_slice(&block);
        }
        let start = place.start % BLOCK_BYTES;
        let stretch = bytes.get(start..start + place.len());
        let news = stretch.and_then(|it| find(it, account.party()));
        Ok(news.map_or(Found::Damage, Found::News))
    }

    async fn directory(
        &self,
        volume: u64,
        account: &dyn Account,
    ) -> Result<Option<Directory>, DiskError> {
        let mut bytes = Vec::new();
        let mut blocks = 0;
        while let Some(block) = self.block(volume, blocks, account).await? {
            bytes.extend_from_slice(&block);
            blocks += 1;
            if let Ok((stretches, _)) = codec::decode_start(&bytes) {
                return Ok(Some(Directory { stretches, blocks }));
            }
        }
        Ok(None)
    }

    async fn block(
        &self,
        volume: u64,
        number: usize,
        account: &dyn Account,
    ) -> Result<Option<Bytes>, DiskError> {
        let debt = account.debt();
        if !debt.is_zero() {
            self.host.sleep(debt).await;
        }
        let _turn = self.take_turn(volume).await;
        if !self.has(volume) {
            return Ok(None);
        }
        if let Some(block) = self.cache.lock().blocks.get(&(volume, number)) {
            account.charge(CACHED_BYTES);
            return Ok(Some(block.clone()));
        }
        account.charge(OPENING_BYTES + BLOCK_BYTES);
        let name = self.journal(volume);
        let reading = self
            .host
            .read_finished_record(&name, BLOCK_BYTES, number as u32);
        let Some((block, _)) = reading.await? else {
            return Ok(None);
        };
        // A slice would keep all the pages that were read.
        let block = Bytes::copy_from_slice(&block);
        self.cache.lock().insert((volume, number), block.clone());
        Ok(Some(block))
    }

    async fn write(&self, volume: u64, all: BTreeMap<Party, OwnNews>) -> Result<(), DiskError> {
        let bytes = self.host.compute(move || encode(all)).await;
        // Its removal may be under way.
        drop(self.take_turn(volume).await);
        let (mut journal, _) = self.host.open_journal(&self.journal(volume)).await?;
        for start in (0..bytes.len()).step_by(BLOCK_BYTES) {
            journal.append(bytes.slice(start..bytes.len().min(start + BLOCK_BYTES)));
        }
        journal.sync().await?;
        drop(journal);
        self.volumes.lock().insert(volume);
        Ok(())
    }

    async fn remove(&self, volume: u64) -> Result<(), DiskError> {
        let _turn = self.take_turn(volume).await;
        if self.volumes.lock().remove(&volume) {
            self.cache.lock().blocks.retain(|(of, _), _| *of != volume);
            self.host.destroy_journal(&self.journal(volume)).await?;
        }
        Ok(())
    }
}

/// `None` if the stretch is malformed.
fn find(mut stretch: &[u8], party: Party) -> Option<OwnNews> {
    while !stretch.is_empty() {
        let decoded = codec::decode_start_within(stretch, list_bytes_max(stretch.len()));
        let ((owner, news), rest): ((Party, OwnNews), _) = decoded.ok()?;
        if owner == party {
            return Some(news);
        }
        stretch = rest;
    }
    Some(OwnNews::new())
}

/// Makes each volume once all its records are on the disk. It thaws none.
pub(crate) async fn keep(records: Arc<Records>) -> Result<(), DiskError> {
    let index = &records.news_index;
    let mut too_long = BTreeSet::new();
    loop {
        let stored = records.archive.count_stored();
        let open = records.view().deployment(records.deployment).first_open();
        for volume in records.archive.horizon().round / VOLUME_ROUNDS..open.round / VOLUME_ROUNDS {
            if index.has(volume) || too_long.contains(&volume) {
                continue;
            }
            let windows = windows_of(&records, volume);
            if windows.is_empty() || !windows.iter().all(|it| records.archive.is_on_disk(*it)) {
                continue;
            }
            match gather(&records, windows).await? {
                Gathered::All(all) => index.write(volume, all).await?,
                Gathered::TooLong => drop(too_long.insert(volume)),
                Gathered::Lacking => {}
            }
        }
        while records.retention.is_some()
            && index.volumes.lock().len() > VOLUMES_BESIDE_A_COLD_STORE
        {
            let oldest = index.volumes.lock().first().copied();
            index.remove(oldest.unwrap_or_default()).await?;
        }
        records.archive.until_more_are_stored(stored).await;
        // A look goes through every window that has no volume, and hundreds may come in a second.
        if !records.archive.is_complete() {
            records.host.sleep(timing::HEARTBEAT).await;
        }
    }
}

/// Those whose records can have news of this shard's parties.
fn windows_of(records: &Records, volume: u64) -> Vec<Window> {
    let view = records.view();
    let deployment = view.deployment(records.deployment);
    let rounds = (volume * VOLUME_ROUNDS).max(1)..(volume + 1) * VOLUME_ROUNDS;
    let rounds = rounds.filter(|round| deployment.takes_loads(round - 1));
    let first = Window::first(records.deployment);
    let windows = rounds.map(|round| Window { round, ..first });
    windows.filter(|it| records.is_in(&view, *it)).collect()
}

enum Gathered {
    All(BTreeMap<Party, OwnNews>),
    TooLong,
    /// A record has left the disk, or is damaged.
    Lacking,
}

async fn gather(records: &Records, windows: Vec<Window>) -> Result<Gathered, DiskError> {
    let mut all = BTreeMap::<_, OwnNews>::new();
    let mut bytes = 0;
    for window in windows {
        let Some(news) = news::read_all(records, window, drop).await? else {
            return Ok(Gathered::Lacking);
        };
        for (party, encoded) in news {
            bytes += encoded.len();
            all.entry(party).or_default().insert(window.round, encoded);
        }
        if bytes > VOLUME_BYTES_MAX {
            return Ok(Gathered::TooLong);
        }
        records.host.yield_now().await;
    }
    Ok(Gathered::All(all))
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_host::TokenBucket;
    use bulkhead_protocol::bidder::Reply;
    use bulkhead_simulator::Simulation;
    use std::time::Duration;

    struct Asker {
        party: Party,
        paid: Mutex<usize>,
        allowance: TokenBucket,
    }

    impl Account for Asker {
        fn party(&self) -> Party {
            self.party
        }

        fn allowance(&self) -> &TokenBucket {
            &self.allowance
        }

        fn charge(&self, bytes: usize) {
            *self.paid.lock() += bytes;
        }

        fn debt(&self) -> Duration {
            Duration::ZERO
        }

        fn tell(&self, _: &Reply) {}
    }

    fn asker(number: u32) -> Asker {
        Asker {
            party: Party { role: 1, number },
            paid: Mutex::new(0),
            allowance: TokenBucket::default(),
        }
    }

    /// Odd parties have some, and each hundredth of those more than a block holds.
    fn news_of(number: u32) -> OwnNews {
        let length = if number % 200 == 101 { 3_000 } else { 60 };
        let rounds = (0..8).filter(|_| number % 2 == 1 && number < 10_000);
        let news = |round| {
            (
                round,
                vec![(u64::from(number) + round) as u8; length].into(),
            )
        };
        rounds.map(news).collect()
    }

    async fn filled(host: &Host) -> NewsIndex {
        let index = NewsIndex::open(host, 0, 0).await.unwrap();
        let all = (1..10_000)
            .step_by(2)
            .map(|it| (asker(it).party, news_of(it)));
        index.write(3, all.collect()).await.unwrap();
        index
    }

    #[test]
    fn each_party_gets_its_own_news_and_pays_for_little_more() {
        Simulation::new(1).run(|world| async move {
            let host = world.machine("worker").boot();
            drop(filled(&host).await);
            let index = NewsIndex::open(&host, 0, 0).await.unwrap();
            index.news(3, &asker(0)).await.unwrap();
            for number in (0..700).chain(9_990..10_003) {
                let asker = asker(number);
                assert_eq!(index.news(3, &asker).await.unwrap(), Some(news_of(number)));
                let blocks = *asker.paid.lock() / (OPENING_BYTES + BLOCK_BYTES);
                assert!(
                    blocks
                        <= if number % 200 / 2 == 50 || number % 200 == 102 {
                            4
                        } else {
                            2
                        },
                    "{number}"
                );
            }
            assert_eq!(index.news(2, &asker(1)).await.unwrap(), None);
        });
    }

    #[test]
    fn a_volume_that_is_damaged_or_was_cut_short_gives_no_wrong_news_and_is_dropped() {
        for seed in 0..6 {
            Simulation::new(seed).run(|world| async move {
                let machine = world.machine("worker");
                let host = machine.boot();
                let name = filled(&host).await.journal(3);
                if seed % 2 == 0 {
                    assert!(machine.rot(&name));
                } else {
                    let (journal, blocks) = host.open_journal(&name).await.unwrap();
                    journal.destroy().await.unwrap();
                    let (mut journal, _) = host.open_journal(&name).await.unwrap();
                    let kept = blocks.into_iter().take(seed as usize - 1);
                    kept.for_each(|it| journal.append(it));
                    journal.sync().await.unwrap();
                }
                let index = NewsIndex::open(&machine.boot(), 0, 0).await.unwrap();
                for number in (1..10_000).step_by(10) {
                    let news = index.news(3, &asker(number)).await.unwrap();
                    assert!(news.is_none_or(|it| it == news_of(number)));
                }
                assert!(!index.has(3));
            });
        }
    }
}
