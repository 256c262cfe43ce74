//! A journal's file: a header of ours, and then the library's checksummed pages.
//!
//! A power cut can leave any picture in pages that were never synced, so checksums alone cannot
//! tell a torn tail from damage. The header can. After each sync it is told how many bytes of
//! records are durable. It reaches the medium later, so it may say too little, and never too much.
//! What lies beyond that length may be torn, and is cut. What lies within it must be whole.

use crate::backend::{Attempt, Disk, File, FileStep};
use bytes::Bytes;
use commonware_cryptography::Crc32;
use parking_lot::Mutex;
use std::{io, mem, ops::Range, sync::Arc};

const PAGE_BYTES: usize = 4096;
/// The rest of a page is two slots, each with a length of 2 bytes and the checksum of so many.
pub const PAGE_DATA_BYTES: u16 = 4084;
const PAGE_SLOT_BYTES: usize = 6;
const HEADER_BYTES: u64 = PAGE_BYTES as u64;
/// The header has two slots, each with a length and its checksum. They are written in turn, and in
/// different sectors, so that a torn write leaves the other.
const HEADER_SLOT_OFFSETS: [usize; 2] = [0, PAGE_BYTES / 2];
const CHUNK_BYTES: u64 = 64 * PAGE_BYTES as u64;

/// The library's name for its first section.
pub const FILE_NAME: &str = "0000000000000000";

/// What the caller knows of the end of a journal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tail {
    MayBeTorn,
    Synced,
}

/// The library's steps that have yet to be taken. `None` while it takes each at once.
type Deferred = Arc<Mutex<Option<Vec<FileStep>>>>;

pub struct JournalFile {
    file: Arc<dyn File>,
    /// As it was opened.
    length: u64,
    /// The length of the records that each of the header's slots says are synced.
    slots: [Option<u64>; 2],
    deferred: Deferred,
}

impl JournalFile {
    /// Changes nothing, except that a missing file is made.
    pub async fn open(disk: &dyn Disk, folder: &str) -> io::Result<Self> {
        let (file, length) = disk.open(folder, FILE_NAME).await?;
        let mut header = file.read(0, length.min(HEADER_BYTES) as usize).await?;
        header.resize(PAGE_BYTES, 0);
        Ok(Self {
            file,
            length,
            slots: HEADER_SLOT_OFFSETS.map(|offset| decode_slot(&header[offset..])),
            deferred: Deferred::default(),
        })
    }

    fn synced_bytes(&self) -> u64 {
        self.slots.into_iter().flatten().max().unwrap_or(0)
    }

    fn chunks(&self, from: u64) -> impl Iterator<Item = (u64, usize)> + use<> {
        let length = self.length;
        let offsets = (from..length).step_by(CHUNK_BYTES as usize);
        offsets.map(move |offset| (offset, CHUNK_BYTES.min(length - offset) as usize))
    }

    /// Whether anything that is known to have been synced cannot be read.
    pub async fn is_damaged(&self, tail: Tail) -> io::Result<bool> {
        // The header is synced before any page is written.
        if self.slots == [None, None] {
            return Ok(self.length > HEADER_BYTES);
        }
        let mut unseen_bytes = self.synced_bytes();
        // A power cut may have kept the last sync from the header, and no later one has come.
        let pages = self
            .length
            .saturating_sub(HEADER_BYTES)
            .div_ceil(PAGE_BYTES as u64);
        if tail == Tail::Synced && pages > 0 {
            let least_bytes = (pages - 1) * u64::from(PAGE_DATA_BYTES) + 1;
            unseen_bytes = unseen_bytes.max(least_bytes);
        }
        for (offset, length) in self.chunks(HEADER_BYTES) {
            if unseen_bytes == 0 {
                break;
            }
            let chunk = self.file.read(offset, length).await?;
            for page in chunk.as_chunks().0 {
                let expected_bytes = unseen_bytes.min(PAGE_DATA_BYTES.into());
                if checked_bytes(page) < expected_bytes {
                    return Ok(true);
                }
                unseen_bytes -= expected_bytes;
            }
        }
        Ok(unseen_bytes > 0)
    }

    /// The length of the records of a journal that is synced to its end. `None` if that is damaged.
    pub async fn finished_bytes(&self) -> io::Result<Option<u64>> {
        let page_bytes = self.length.saturating_sub(HEADER_BYTES);
        if page_bytes == 0 || !page_bytes.is_multiple_of(PAGE_BYTES as u64) {
            return Ok(None);
        }
        let last = self.length - PAGE_BYTES as u64;
        let page = self.file.read(last, PAGE_BYTES).await?;
        let last_bytes = page.first_chunk().map_or(0, checked_bytes);
        let full_pages = page_bytes / PAGE_BYTES as u64 - 1;
        let bytes = full_pages * u64::from(PAGE_DATA_BYTES) + last_bytes;
        Ok((last_bytes > 0 && bytes >= self.synced_bytes()).then_some(bytes))
    }

    /// A stretch of the records, within [`Self::finished_bytes`]. `None` if a page is damaged.
    pub async fn read_stretch(&self, stretch: Range<u64>) -> io::Result<Option<Bytes>> {
        let data_bytes = u64::from(PAGE_DATA_BYTES);
        let first = stretch.start / data_bytes;
        let pages = (stretch.end.div_ceil(data_bytes) - first) as usize;
        let offset = HEADER_BYTES + first * PAGE_BYTES as u64;
        let chunk = self.file.read(offset, pages * PAGE_BYTES).await?;
        let mut data = Vec::with_capacity(chunk.len());
        let mut unseen_bytes = stretch.end - first * data_bytes;
        for page in chunk.as_chunks().0 {
            let expected_bytes = unseen_bytes.min(data_bytes);
            if checked_bytes(page) < expected_bytes {
                return Ok(None);
            }
            data.extend_from_slice(&page[..expected_bytes as usize]);
            unseen_bytes -= expected_bytes;
        }
        let skipped_bytes = (stretch.start % data_bytes) as usize;
        Ok((unseen_bytes == 0).then(|| Bytes::from(data).slice(skipped_bytes..)))
    }

    /// Makes all that can be read durable.
    ///
    /// A sync is not enough. When Linux fails to write a page it reports that once, marks the page
    /// clean, and keeps it in its cache. The next process can read it, and its sync writes nothing.
    pub async fn write_back(&self) -> io::Result<()> {
        if self.length <= HEADER_BYTES {
            // It has no pages, and `pages` writes its header.
            return Ok(());
        }
        self.copy_to(&*self.file).await
    }

    pub async fn copy_to(&self, copy: &dyn File) -> io::Result<()> {
        for (offset, length) in self.chunks(0) {
            let chunk = self.file.read(offset, length).await?;
            copy.write(offset, chunk.into(), false).await?;
        }
        copy.sync().await
    }

    pub async fn clear(self) -> io::Result<()> {
        self.file.resize(0).await?;
        self.file.sync().await
    }

    /// Makes the header say that nothing is synced, so that any damage passes for a torn tail.
    pub async fn reset_header(&self) -> io::Result<()> {
        let mut header = vec![0; PAGE_BYTES];
        for offset in HEADER_SLOT_OFFSETS {
            let slot = encode_slot(0);
            header[offset..][..slot.len()].copy_from_slice(&slot);
        }
        self.file.write(0, header.into(), true).await
    }

    /// A disk for the library, on which the pages are the only file. The library cuts them at the
    /// first that is bad, so the file must not be damaged.
    pub async fn pages(&mut self) -> io::Result<Arc<dyn Disk>> {
        if self.length <= HEADER_BYTES {
            self.reset_header().await?;
            self.length = HEADER_BYTES;
            self.slots = [Some(0); 2];
        }
        let pages = Arc::new(Pages {
            file: self.file.clone(),
            deferred: self.deferred.clone(),
        });
        let unopened = Some((pages as Arc<dyn File>, self.length - HEADER_BYTES));
        Ok(Arc::new(PagesFolder(Mutex::new(unopened))))
    }

    /// From now until [`Self::note_synced`], the library's writes and syncs are only listed.
    pub fn defer(&self) {
        *self.deferred.lock() = Some(Vec::new());
    }

    /// Takes the steps that were deferred, after which records of this length are durable. To say so in
    /// the header costs no flush: the next sync takes it along, or the kernel writes it in its own time.
    pub async fn note_synced(&mut self, record_bytes: u64) -> io::Result<()> {
        let mut steps = self.deferred.lock().take().unwrap_or_default();
        if record_bytes > self.synced_bytes() {
            let older = usize::from(self.slots[1] < self.slots[0]);
            self.slots[older] = Some(record_bytes);
            // It comes last, or a power cut could leave a header that says too much.
            steps.push(FileStep::Write {
                offset: HEADER_SLOT_OFFSETS[older] as u64,
                bytes: encode_slot(record_bytes).into(),
                then_sync: false,
            });
        }
        if steps.is_empty() {
            return Ok(());
        }
        self.file.take_steps(steps).await
    }
}

fn encode_slot(record_bytes: u64) -> Vec<u8> {
    let length = record_bytes.to_be_bytes();
    [&length[..], &Crc32::checksum(&length).to_be_bytes()].concat()
}

fn decode_slot(slot: &[u8]) -> Option<u64> {
    let record_bytes = u64::from_be_bytes(*slot.first_chunk()?);
    let is_whole = slot.starts_with(&encode_slot(record_bytes));
    is_whole.then_some(record_bytes)
}

/// How much of a page's data a good checksum covers, as the library would judge it.
fn checked_bytes(page: &[u8; PAGE_BYTES]) -> u64 {
    let (data, slots) = page.split_at(PAGE_DATA_BYTES.into());
    let mut longest = 0;
    for slot in slots.as_chunks::<PAGE_SLOT_BYTES>().0 {
        let length = u16::from_be_bytes([slot[0], slot[1]]);
        if let Some(covered) = data.get(..length.into())
            && Crc32::checksum(covered).to_be_bytes() == slot[2..]
        {
            longest = longest.max(length);
        }
    }
    longest.into()
}

/// The library opens its file once, and removes nothing.
struct PagesFolder(Mutex<Option<(Arc<dyn File>, u64)>>);

impl Disk for PagesFolder {
    fn open<'a>(&'a self, _: &'a str, _: &'a str) -> Attempt<'a, (Arc<dyn File>, u64)> {
        let pages = self.0.lock().take();
        Box::pin(async { pages.ok_or(io::ErrorKind::ResourceBusy.into()) })
    }

    fn remove<'a>(&'a self, _: &'a str, _: Option<&'a str>) -> Attempt<'a, ()> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }

    fn list<'a>(&'a self, _: &'a str) -> Attempt<'a, Vec<String>> {
        Box::pin(async { Ok(vec![FILE_NAME.into()]) })
    }

    fn folders(&self) -> Attempt<'_, Vec<String>> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }
}

/// The file without its header.
struct Pages {
    file: Arc<dyn File>,
    deferred: Deferred,
}

impl Pages {
    fn take_or_defer(&self, step: FileStep) -> Attempt<'_, ()> {
        if let Some(deferred) = &mut *self.deferred.lock() {
            deferred.push(step);
            return Box::pin(async { Ok(()) });
        }
        self.file.take_steps(vec![step])
    }

    /// For a call that must not overtake them.
    async fn take_deferred_steps(&self) -> io::Result<()> {
        let steps = self.deferred.lock().as_mut().map(mem::take);
        match steps {
            Some(steps) => self.file.take_steps(steps).await,
            None => Ok(()),
        }
    }
}

impl File for Pages {
    fn read(&self, offset: u64, length: usize) -> Attempt<'_, Vec<u8>> {
        Box::pin(async move {
            self.take_deferred_steps().await?;
            self.file.read(HEADER_BYTES + offset, length).await
        })
    }

    fn write(&self, offset: u64, bytes: Bytes, then_sync: bool) -> Attempt<'_, ()> {
        self.take_or_defer(FileStep::Write {
            offset: HEADER_BYTES + offset,
            bytes,
            then_sync,
        })
    }

    fn resize(&self, length: u64) -> Attempt<'_, ()> {
        Box::pin(async move {
            self.take_deferred_steps().await?;
            self.file.resize(HEADER_BYTES + length).await
        })
    }

    fn sync(&self) -> Attempt<'_, ()> {
        self.take_or_defer(FileStep::Sync)
    }
}
