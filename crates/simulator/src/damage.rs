//! Seeded damage to bytes and to disks, for fuzzing whatever reads them.

use crate::Machine;
use bulkhead_host::{DiskError, Rng};
use bulkhead_primitives::codec;
use bytes::Bytes;
use rand::{RngExt, seq::IteratorRandom};

/// A number at which a count, an index or a sum tends to go wrong: about a power of two, or about
/// `near`.
pub fn awkward_number(near: u64, random: &mut Rng) -> u64 {
    let centre = match random.random_range(0..8) {
        0..3 => near,
        3 => random.random_range(1..10),
        _ => [1 << 8, 1 << 16, 1 << 31, 1 << 32, 1 << 32, 1 << 63, 0, 0][random.random_range(0..8)],
    };
    centre.wrapping_add_signed(random.random_range(-2..=1))
}

/// The bytes with one small change. The first few are favoured, since tags and lengths are there.
pub fn damaged(bytes: &[u8], random: &mut Rng) -> Bytes {
    let reach = if random.random() {
        bytes.len()
    } else {
        bytes.len().min(24)
    };
    let (before, rest) = bytes.split_at(random.random_range(0..reach.max(1)));
    let (&byte, after) = rest.split_first().unwrap_or((&0, &[]));
    let stretch = random.random_range(0..=rest.len().min(40));
    match random.random_range(0..8) {
        0 => before.to_vec(),
        1 => [before, &rest[stretch..]].concat(),
        2 => [before, &rest[..stretch], rest].concat(),
        3 | 4 => [before, &[byte ^ 1 << random.random_range(0..8)], after].concat(),
        _ => [
            before,
            &codec::encode(&awkward_number(byte.into(), random)),
            after,
        ]
        .concat(),
    }
    .into()
}

impl Machine {
    /// Crashes the machine and damages one of its files, as a failing medium would.
    pub fn damage_a_file(&self, random: &mut Rng) {
        self.crash();
        let mut image = self.image();
        if let Some(file) = image
            .folders
            .values_mut()
            .flat_map(|files| files.values_mut())
            .choose(random)
        {
            *file = damaged(file, random).into();
        }
        self.restore(&image);
    }

    /// Shuts the machine down and flips one bit in the records of a journal whose name has this
    /// prefix. It lies in the first byte of a page, which is always in use. Says whether there was such a journal with any record.
    pub fn flip_a_bit(&self, prefix: &str, random: &mut Rng) -> bool {
        const PAGE_BYTES: usize = 4096;
        self.shut_down();
        let mut image = self.image();
        let prefix = format!("journal-{prefix}");
        let folders = image.folders.iter_mut();
        let matching = folders.filter(|(name, _)| name.starts_with(&prefix));
        let files = matching.flat_map(|(_, files)| files.values_mut());
        let with_records = files.filter(|file| file.len() >= 2 * PAGE_BYTES);
        let Some(file) = with_records.choose(random) else {
            return false;
        };
        let page = random.random_range(1..file.len() / PAGE_BYTES);
        file[page * PAGE_BYTES] ^= 1 << random.random_range(0..8);
        self.restore(&image);
        true
    }

    /// Crashes the machine and damages one record of a journal under a good checksum, so that it is
    /// decoded.
    pub async fn damage_a_record(&self, random: &mut Rng) -> Result<(), DiskError> {
        let host = self.boot();
        if let Some(name) = host.journals().await?.into_iter().choose(random) {
            let (old, mut records) = host.open_journal(&name).await?;
            if let Some(record) = records.iter_mut().choose(random) {
                *record = damaged(record, random);
            }
            old.destroy().await?;
            let (mut new, _) = host.open_journal(&name).await?;
            for record in records {
                new.append(record);
            }
            new.sync().await?;
        }
        self.crash();
        Ok(())
    }
}
