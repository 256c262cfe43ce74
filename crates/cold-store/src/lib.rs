//! An operator's own store for what is too old to keep on a node's disk: a folder, or an
//! S3-compatible bucket.
//!
//! It holds nothing secret, and is not trusted to keep anything. Whatever is written is read back
//! before the caller hears of it, and whatever is read is checked. So a caller learns one of three
//! things: the very bytes, that they are [lost](Failure::Lost), or [nothing](Failure::Unreachable).
//!
//! There are two kinds of object. A *piece* is named by its hash, so two writers cannot mix theirs
//! up. A *note* has a name of the caller's choice, and says which pieces belong together. Nothing
//! is ever deleted or listed.

#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
#[cfg(feature = "real")]
pub mod real;

use bulkhead_primitives::{Digest, codec};
use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Serialize, de::DeserializeOwned};
use std::{fmt::Debug, sync::Arc};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("an object is missing from the cold store, or damaged")]
    Lost,
    /// This says nothing about what the store holds.
    #[error("the cold store cannot be used: {0}")]
    Unreachable(String),
}

/// What a [`ColdStore`] is made of. Every call ends in bounded time.
pub trait Objects: Debug + Send + Sync {
    /// Replaces the object all at once, and durably.
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<(), Failure>>;
    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Bytes, Failure>>;
}

/// One folder of a store. Clones are cheap.
#[derive(Debug, Clone)]
pub struct ColdStore {
    objects: Arc<dyn Objects>,
    prefix: String,
}

impl ColdStore {
    pub fn new(objects: Arc<dyn Objects>) -> Self {
        let prefix = String::new();
        Self { objects, prefix }
    }

    pub fn within(&self, folder: &str) -> Self {
        Self {
            objects: self.objects.clone(),
            prefix: format!("{}{folder}/", self.prefix),
        }
    }

    /// Gives the piece's hash, by which it is read.
    pub async fn put_piece(&self, piece: Bytes) -> Result<Digest, Failure> {
        let digest = Digest::of_bytes(&piece);
        self.put(&format!("{}{digest}", self.prefix), piece).await?;
        Ok(digest)
    }

    pub async fn piece(&self, digest: Digest) -> Result<Bytes, Failure> {
        let name = format!("{}{digest}", self.prefix);
        let piece = self.objects.get(&name).await?;
        if Digest::of_bytes(&piece) != digest {
            return Err(Failure::Lost);
        }
        Ok(piece)
    }

    pub async fn put_note(&self, name: &str, note: &impl Serialize) -> Result<(), Failure> {
        let name = format!("{}{name}", self.prefix);
        let note = codec::encode(note);
        self.put(&name, codec::encode(&(checksum(&name, &note), note)))
            .await
    }

    pub async fn note<T: DeserializeOwned>(&self, name: &str) -> Result<T, Failure> {
        let name = format!("{}{name}", self.prefix);
        let stored = self.objects.get(&name).await?;
        match codec::decode::<(Digest, Bytes)>(&stored) {
            Ok((sum, note)) if sum == checksum(&name, &note) => {
                codec::decode(&note).or(Err(Failure::Lost))
            }
            _ => Err(Failure::Lost),
        }
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Failure> {
        self.objects.put(name, bytes.clone()).await?;
        // The caller is about to delete its own copy.
        match self.objects.get(name).await {
            Ok(stored) if stored == bytes => Ok(()),
            Ok(_) | Err(Failure::Lost) => Err(Failure::Unreachable(format!(
                "it does not give back {name} as it was written"
            ))),
            Err(failure) => Err(failure),
        }
    }
}

/// It covers the name, so that no note passes for another.
fn checksum(name: &str, note: &Bytes) -> Digest {
    Digest::of("cold note", &(name, note))
}

#[cfg(test)]
mod tests {
    use super::{
        fixtures::{Conduct, Memory},
        *,
    };
    use futures::executor::block_on;

    #[test]
    fn an_object_that_is_altered_or_takes_anothers_place_is_lost() {
        block_on(async {
            let memory = Arc::new(Memory::default());
            let store = ColdStore::new(memory.clone()).within("a");
            let digest = store.put_piece("piece".into()).await.unwrap();
            store.put_note("one", &1u8).await.unwrap();
            store.put_note("two", &2u8).await.unwrap();
            assert_eq!(store.piece(digest).await, Ok("piece".into()));
            assert_eq!(store.note("two").await, Ok(2u8));

            let one = memory.objects.lock()["a/one"].clone();
            for object in memory.objects.lock().values_mut() {
                *object = one.clone();
            }
            assert_eq!(store.piece(digest).await, Err(Failure::Lost));
            assert_eq!(store.note::<u8>("two").await, Err(Failure::Lost));
        });
    }

    #[test]
    fn a_store_that_only_says_that_it_has_written_is_found_out() {
        let memory = Arc::new(Memory::default());
        *memory.conduct.lock() = Conduct::DropsWrites;
        let outcome = block_on(ColdStore::new(memory).put_piece("piece".into()));
        assert!(
            matches!(outcome, Err(Failure::Unreachable(_))),
            "it was believed"
        );
    }
}
