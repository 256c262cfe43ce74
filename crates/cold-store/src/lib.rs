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
//!
//! A [`Keeper`] looks after numbered volumes of such objects, wherever their [`Layout`] puts them. It has them
//! all read in turn, and remembers which need mending. A [`ColdSeries`] is one with the plainest layout.

mod faults;
#[cfg(any(test, feature = "fixtures"))]
pub mod fixtures;
mod keeper;
#[cfg(feature = "real")]
pub mod real;
mod scrub;
mod series;

pub use keeper::{CONTENTS, Keeper, Layout};
pub use series::{ColdSeries, Contents, Numbered, Part};

use bulkhead_primitives::{Digest, OperatorId, Roster, codec};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::{fmt::Debug, sync::Arc, time::Duration};

/// The note that says how far a folder of the store is filled.
pub const HORIZON: &str = "horizon";
/// Between two looks at a store, when nothing is left to move.
pub const LOOK_PERIOD: Duration = Duration::from_secs(10);

/// Where an operator's old data goes, and when.
#[derive(Debug, Clone)]
pub struct Retention {
    pub store: ColdStore,
    /// How many rounds stay on the disk, besides those that the ledger remembers.
    pub keep_rounds: u64,
    /// All that is stored is read once in this time.
    pub scrub_time: Duration,
}

impl Retention {
    /// Operators that share a bucket by mistake still have a copy each.
    pub fn of(&self, genesis: &Digest, operator: OperatorId) -> Self {
        Self {
            store: self.store.within(&format!("{genesis}/{}", operator.0)),
            ..*self
        }
    }

    /// The part that this cluster's nodes use. A migration has converted the old objects into it.
    pub fn of_cluster(&self, roster: &Roster, operator: OperatorId) -> Self {
        let mut part = self.of(roster.genesis(), operator);
        if let Some(start) = roster.log_start() {
            part.store = part.store.within(&format!("format-{}", start.format));
        }
        part
    }
}

/// What a process has done with its store since it started.
#[derive(Debug, Clone, Copy, Default)]
pub struct Usage {
    pub written_bytes: u64,
    pub read_bytes: u64,
    /// Calls that found it [unreachable](Failure::Unreachable).
    pub failures: u64,
    /// How often it turned out to lack something that it had taken.
    pub losses: u64,
    /// Windows and volumes that were read only to check them.
    pub scrubbed: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("an object is missing from the cold store, or damaged")]
    Lost,
    /// Any error, be it of the whole store or of one object. It says nothing about what the store holds.
    #[error("the cold store cannot be used: {0}")]
    Unreachable(String),
}

impl Failure {
    /// For a caller that will try again. A loss is reported by whoever knows what was lost.
    pub fn report(&self) {
        if let Self::Unreachable(_) = self {
            tracing::warn!(path = "cold-store-unreachable", "{self}");
        }
    }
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
    usage: Arc<Mutex<Usage>>,
}

impl ColdStore {
    pub fn new(objects: Arc<dyn Objects>) -> Self {
        Self {
            objects,
            prefix: String::new(),
            usage: Arc::default(),
        }
    }

    /// Of all its folders together.
    pub fn usage(&self) -> Usage {
        *self.usage.lock()
    }

    pub fn count_loss(&self) {
        self.usage.lock().losses += 1;
    }

    pub fn within(&self, folder: &str) -> Self {
        Self {
            prefix: format!("{}{folder}/", self.prefix),
            ..self.clone()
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
        let piece = self.get(&name).await?;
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
        let stored = self.get(&name).await?;
        match codec::decode::<(Digest, Bytes)>(&stored) {
            Ok((sum, note)) if sum == checksum(&name, &note) => {
                codec::decode(&note).or(Err(Failure::Lost))
            }
            _ => Err(Failure::Lost),
        }
    }

    /// Whether the note is there and whole.
    pub async fn has_note<T: DeserializeOwned>(&self, name: &str) -> Result<bool, Failure> {
        match self.note::<T>(name).await {
            Err(Failure::Lost) => Ok(false),
            found => found.map(|_| true),
        }
    }

    async fn note_or_default<T: DeserializeOwned + Default>(
        &self,
        name: &str,
    ) -> Result<T, Failure> {
        match self.note(name).await {
            Err(Failure::Lost) => Ok(T::default()),
            outcome => outcome,
        }
    }

    async fn get(&self, name: &str) -> Result<Bytes, Failure> {
        let outcome = self.objects.get(name).await;
        match &outcome {
            Ok(bytes) => self.usage.lock().read_bytes += bytes.len() as u64,
            Err(Failure::Unreachable(_)) => self.usage.lock().failures += 1,
            Err(Failure::Lost) => {}
        }
        outcome
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Failure> {
        let length = bytes.len() as u64;
        let outcome = self.put_and_read_back(name, bytes).await;
        match outcome {
            Ok(()) => self.usage.lock().written_bytes += length,
            Err(_) => self.usage.lock().failures += 1,
        }
        outcome
    }

    async fn put_and_read_back(&self, name: &str, bytes: Bytes) -> Result<(), Failure> {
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
