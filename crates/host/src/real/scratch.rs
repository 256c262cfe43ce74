//! A file without a name, encrypted under a key that is never stored. Shares may go into it, and no
//! trace of them can be read from the disk once the process has ended.

use crate::backend::ScratchFile;
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use std::{
    fs, io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};
use zeroize::Zeroizing;

const TAG_BYTES: usize = 16;

pub struct Scratch {
    file: fs::File,
    key: LessSafeKey,
    end: AtomicU64,
}

impl Scratch {
    pub fn create(folder: &Path) -> io::Result<Self> {
        let mut name = [0; 8];
        let mut key = Zeroizing::new([0; 32]);
        aws_lc_rs::rand::fill(&mut name).map_err(io::Error::other)?;
        aws_lc_rs::rand::fill(&mut *key).map_err(io::Error::other)?;
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).map_err(io::Error::other)?);

        let path = folder.join(format!("scratch-{}", hex::encode(name)));
        let file = fs::File::options()
            .read(true)
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(&path)?;
        fs::remove_file(path)?;
        Ok(Self {
            file,
            key,
            end: AtomicU64::new(0),
        })
    }
}

/// No offset is used twice, even after a write that failed, since every piece has its tag at least.
fn nonce(offset: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl ScratchFile for Scratch {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let length = bytes.len() + TAG_BYTES;
        let offset = self.end.fetch_add(length as u64, Ordering::Relaxed);
        let mut ciphertext = Vec::with_capacity(length);
        ciphertext.extend_from_slice(bytes);
        self.key
            .seal_in_place_append_tag(nonce(offset), Aad::empty(), &mut ciphertext)
            .map_err(io::Error::other)?;
        self.file.write_all_at(&ciphertext, offset)?;
        Ok(offset)
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length + TAG_BYTES];
        self.file.read_exact_at(&mut bytes, offset)?;
        let opened = self
            .key
            .open_in_place(nonce(offset), Aad::empty(), &mut bytes);
        opened.map_err(|_| io::Error::other("the disk gave back other bytes than were written"))?;
        bytes.truncate(length);
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_disk_sees_no_name_and_no_plaintext_and_cannot_change_a_byte() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::create(folder.path()).unwrap();
        let offsets = [b"a share", b"a share"].map(|bytes| scratch.append(bytes).unwrap());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);

        let mut on_disk = [[0; 7]; 2];
        for (offset, bytes) in offsets.into_iter().zip(&mut on_disk) {
            assert_eq!(scratch.read(offset, 7).unwrap(), b"a share");
            scratch.file.read_exact_at(bytes, offset).unwrap();
        }
        assert!(on_disk[0] != *b"a share" && on_disk[0] != on_disk[1]);
        scratch.file.write_all_at(&[!on_disk[0][0]], 0).unwrap();
        assert!(scratch.read(0, 7).is_err());
    }
}
