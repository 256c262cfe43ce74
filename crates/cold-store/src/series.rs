//! Numbered volumes in a store: rules F1, F2 and F5.

use crate::{ColdStore, Failure, HORIZON, Losses, Retention, Scrub};
use bulkhead_primitives::{Digest, Instant, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::marker::PhantomData;

const CONTENTS: &str = "contents";
const PIECE_BYTES: usize = 1 << 20;

/// The store has every volume before its *horizon*, but for those that have been found lost.
///
/// A number must mean the same to every writer. A process that has been replaced and runs on can
/// then do no harm, since either's volume is as good as the other's.
#[derive(Debug)]
pub struct ColdSeries<Label> {
    store: ColdStore,
    scrub: Scrub,
    losses: Losses,
    horizon: Mutex<Option<u64>>,
    label: PhantomData<Label>,
}

/// What a volume is made of.
#[derive(Debug, Serialize, Deserialize)]
pub struct Contents<Label> {
    /// What a reader needs to find its way.
    pub label: Label,
    pub parts: Vec<Part>,
}

/// The pieces of one value.
#[derive(Debug, Serialize, Deserialize)]
pub struct Part(Vec<Digest>);

impl<Label: Serialize + DeserializeOwned> ColdSeries<Label> {
    pub fn new(retention: &Retention, folder: &str) -> Self {
        let store = retention.store.within(folder);
        Self {
            scrub: Scrub::new(store.clone(), retention.scrub_time),
            losses: Losses::new(store.clone()),
            store,
            horizon: Mutex::default(),
            label: PhantomData,
        }
    }

    /// As it was last seen. `None` until the store has answered.
    pub fn horizon(&self) -> Option<u64> {
        *self.horizon.lock()
    }

    /// The first volume before the horizon that has to be [written](Self::finish) again.
    pub fn first_lost(&self) -> Option<u64> {
        self.losses.numbers().first().copied()
    }

    /// Whether the store is known to lack one of the first `count` volumes.
    pub fn lacks_any_of(&self, count: u64) -> bool {
        let first = self.first_lost().or(self.horizon());
        first.is_some_and(|first| first < count)
    }

    /// Asks the store what it has, and checks the volumes whose turn it is.
    pub async fn look(&self, now: Instant) -> Result<(), Failure> {
        let horizon: u64 = self.store.note_or_default(HORIZON).await?;
        if self.horizon().is_none() && horizon > 0 {
            // A store that lets objects expire loses the oldest first.
            self.check(0).await?;
            // A copy that was made while the node ran lacks the newest.
            for number in (1..horizon).rev() {
                if self.check(number).await? {
                    break;
                }
            }
        }
        self.losses.reconcile(horizon).await?;
        *self.horizon.lock() = Some(horizon);
        if let Some(checks) = self.scrub.due(horizon, now).await? {
            for number in checks.numbers.clone() {
                self.check(number).await?;
            }
            self.scrub.done(checks).await?;
        }
        Ok(())
    }

    /// For a caller whose disk has given up volumes that are now beyond the horizon.
    pub fn report_fallen_horizon(&self) {
        self.store.count_loss();
        tracing::warn!(
            path = "cold-store-lost",
            folder = self.store.prefix,
            "the cold store has lost volumes, which will be fetched again"
        );
    }

    pub async fn put_part(&self, number: u64, value: &impl Serialize) -> Result<Part, Failure> {
        let bytes = codec::encode(value);
        let folder = self.folder(number);
        let mut pieces = Vec::new();
        for piece in bytes.chunks(PIECE_BYTES) {
            pieces.push(folder.put_piece(bytes.slice_ref(piece)).await?);
        }
        Ok(Part(pieces))
    }

    /// Makes a volume of parts that have been put. It is the one at the horizon, or a lost one.
    pub async fn finish(&self, number: u64, contents: &Contents<Label>) -> Result<(), Failure> {
        self.folder(number).put_note(CONTENTS, contents).await?;
        // The store may have been emptied since the last look, and must not claim what it lacks.
        let mut horizon: u64 = self.store.note_or_default(HORIZON).await?;
        if number == horizon {
            horizon += 1;
            self.store.put_note(HORIZON, &horizon).await?;
        } else if number + 1 < horizon {
            // Losses come in runs.
            self.check(number + 1).await?;
        }
        self.losses.remove(number);
        self.losses.reconcile(horizon).await?;
        *self.horizon.lock() = Some(horizon);
        Ok(())
    }

    pub async fn contents(&self, number: u64) -> Result<Contents<Label>, Failure> {
        let outcome = self.folder(number).note(CONTENTS).await;
        if let Err(Failure::Lost) = outcome {
            self.lose(number).await;
        }
        outcome
    }

    pub async fn part<T: DeserializeOwned>(&self, number: u64, part: &Part) -> Result<T, Failure> {
        codec::decode(&self.bytes_of(number, part).await?).or(Err(Failure::Lost))
    }

    async fn bytes_of(&self, number: u64, part: &Part) -> Result<Vec<u8>, Failure> {
        let mut bytes = Vec::new();
        for &digest in &part.0 {
            let outcome = self.folder(number).piece(digest).await;
            if let Err(Failure::Lost) = outcome {
                self.lose(number).await;
            }
            bytes.extend_from_slice(&outcome?);
        }
        Ok(bytes)
    }

    /// Says whether the volume is whole.
    async fn check(&self, number: u64) -> Result<bool, Failure> {
        let reading = async {
            for part in self.contents(number).await?.parts {
                self.bytes_of(number, &part).await?;
            }
            Ok(true)
        };
        match reading.await {
            Err(Failure::Lost) => Ok(false),
            outcome => outcome,
        }
    }

    async fn lose(&self, number: u64) {
        let is_claimed = self.horizon().is_none_or(|horizon| number < horizon);
        if !is_claimed || !self.losses.add(number).await {
            return;
        }
        self.store.count_loss();
        tracing::warn!(
            path = "cold-volume-lost",
            folder = self.folder(number).prefix,
            "the cold store has lost a volume, which will be fetched again"
        );
    }

    fn folder(&self, number: u64) -> ColdStore {
        self.store.within(&format!("{number:012}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Memory;
    use futures::executor::block_on;
    use std::sync::Arc;

    async fn open(memory: &Arc<Memory>) -> ColdSeries<()> {
        let series = ColdSeries::new(&memory.retention(), "a");
        series.look(Instant::default()).await.unwrap();
        series
    }

    async fn put(series: &ColdSeries<()>, number: u64) {
        let parts = vec![series.put_part(number, &number).await.unwrap()];
        let contents = Contents { label: (), parts };
        series.finish(number, &contents).await.unwrap();
    }

    #[test]
    fn a_store_that_is_emptied_between_two_volumes_claims_neither() {
        block_on(async {
            let memory = Arc::new(Memory::default());
            let series = open(&memory).await;
            put(&series, 0).await;
            assert!(!series.lacks_any_of(1));
            memory.objects.lock().clear();
            put(&series, 1).await;
            assert_eq!(series.horizon(), Some(0), "it claims what it lacks");
        });
    }

    #[test]
    fn a_loss_outlasts_a_restart_and_its_mending_finds_the_next() {
        block_on(async {
            let memory = Arc::new(Memory::default());
            let series = open(&memory).await;
            for number in 0..9 {
                put(&series, number).await;
            }
            memory.remove("a/000000000003/");
            memory.remove("a/000000000004/");
            assert!(series.contents(3).await.is_err());
            let series = open(&memory).await;
            for number in [3, 4] {
                assert_eq!(series.first_lost(), Some(number));
                put(&series, number).await;
            }
            assert!(!series.lacks_any_of(9));
        });
    }

    #[test]
    fn a_copy_that_lacks_the_newest_volumes_is_found_out_at_the_start() {
        block_on(async {
            let memory = Arc::new(Memory::default());
            let series = open(&memory).await;
            for number in 0..5 {
                put(&series, number).await;
            }
            memory.remove("a/000000000003/");
            memory.remove("a/000000000004/");
            assert_eq!(open(&memory).await.first_lost(), Some(3));
        });
    }
}
