//! Volumes in numbered folders, each made of parts: the control node's blocks and heads under rule F5.

use crate::{ColdStore, Failure, HORIZON, Keeper, Layout, Retention};
use bulkhead_primitives::{Digest, codec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::marker::PhantomData;

const PIECE_BYTES: usize = 1 << 20;

pub type ColdSeries<Label> = Keeper<Numbered<Label>>;

/// The layout of a [`ColdSeries`].
#[derive(Debug)]
pub struct Numbered<Label> {
    store: ColdStore,
    label: PhantomData<fn() -> Label>,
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

impl<Label> Numbered<Label> {
    fn volume(&self, number: u64) -> ColdStore {
        self.store.within(&format!("{number:012}"))
    }
}

impl<Label: Serialize + DeserializeOwned> Layout for Numbered<Label> {
    type Contents = Contents<Label>;

    fn folder(&self, number: u64) -> Option<ColdStore> {
        Some(self.volume(number))
    }

    fn end(&self) -> u64 {
        u64::MAX
    }

    fn pieces(&self, _: u64, contents: Contents<Label>) -> Result<Vec<Digest>, Failure> {
        Ok(contents.parts.into_iter().flat_map(|part| part.0).collect())
    }

    async fn read_horizon(&self) -> Result<u64, Failure> {
        self.store.note_or_default(HORIZON).await
    }

    async fn write_horizon(&self, horizon: u64) -> Result<(), Failure> {
        self.store.put_note(HORIZON, &horizon).await
    }

    fn report_loss(&self, number: u64) {
        tracing::warn!(
            path = "cold-volume-lost",
            folder = self.volume(number).prefix,
            "the cold store has lost a volume, which will be fetched again"
        );
    }
}

impl<Label: Serialize + DeserializeOwned> ColdSeries<Label> {
    pub fn new(retention: &Retention, folder: &str) -> Self {
        let store = retention.store.within(folder);
        let layout = Numbered {
            store: store.clone(),
            label: PhantomData,
        };
        Self::with_layout(layout, store, retention.scrub_time)
    }

    /// For a caller whose disk has given up volumes that are now beyond the horizon.
    pub fn report_fallen_horizon(&self) {
        self.layout.store.count_loss();
        tracing::warn!(
            path = "cold-store-lost",
            folder = self.layout.store.prefix,
            "the cold store has lost volumes, which will be fetched again"
        );
    }

    pub async fn put_part(&self, number: u64, value: &impl Serialize) -> Result<Part, Failure> {
        let bytes = codec::encode(value);
        let folder = self.layout.volume(number);
        let mut pieces = Vec::new();
        for piece in bytes.chunks(PIECE_BYTES) {
            pieces.push(folder.put_piece(bytes.slice_ref(piece)).await?);
        }
        Ok(Part(pieces))
    }

    pub async fn part<T: DeserializeOwned>(&self, number: u64, part: &Part) -> Result<T, Failure> {
        let mut bytes = Vec::new();
        for &digest in &part.0 {
            bytes.extend_from_slice(&self.piece(number, digest).await?);
        }
        codec::decode(&bytes).or(Err(Failure::Lost))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        LOOK_PERIOD,
        fixtures::{Conduct, Memory},
    };
    use bulkhead_primitives::Instant;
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
                assert_eq!(series.next_to_rewrite(), Some(number));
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
            assert_eq!(open(&memory).await.next_to_rewrite(), Some(3));
        });
    }

    async fn nine_volumes() -> (Arc<Memory>, ColdSeries<()>) {
        let memory = Arc::new(Memory::default());
        let series = open(&memory).await;
        for number in 0..9 {
            put(&series, number).await;
        }
        (memory, series)
    }

    async fn look(series: &ColdSeries<()>, turn: u32) -> Result<(), Failure> {
        series.look(Instant::default() + LOOK_PERIOD * turn).await
    }

    #[test]
    fn the_scrub_goes_on_where_an_earlier_process_left_off() {
        block_on(async {
            let (memory, _) = nine_volumes().await;
            memory.remove("a/000000000003/");
            // Each start checks one, beginning with the newest.
            for checked in (3..9).rev() {
                assert_eq!(open(&memory).await.lacks_any_of(9), checked == 3);
            }
        });
    }

    #[test]
    fn errors_that_pass_leave_no_trace_whichever_objects_they_spare() {
        for spared in ["nothing", "horizon", "contents", "/0"] {
            block_on(async {
                let (memory, running) = nine_volumes().await;
                *memory.conduct.lock() = Conduct::FailsReadsBut(spared);
                let restarted = ColdSeries::new(&memory.retention(), "a");
                for series in [&running, &restarted] {
                    series.contents(3).await.ok();
                    look(series, 1).await.ok();
                    assert!(!series.lacks_any_of(9), "{spared}");
                }
                *memory.conduct.lock() = Conduct::Works;
                for series in [&running, &restarted] {
                    look(series, 2).await.unwrap();
                    assert_eq!(
                        (series.horizon(), series.next_to_rewrite()),
                        (Some(9), None)
                    );
                }
            });
        }
    }

    #[test]
    fn any_one_object_on_a_bad_sector_is_written_again() {
        block_on(async {
            let (memory, series) = nine_volumes().await;
            memory.remove("a/000000000003/");
            series.contents(3).await.unwrap_err();
            put(&series, 3).await;
            look(&series, 1).await.unwrap();
            let names = Vec::from_iter(memory.objects.lock().keys().cloned());
            assert_eq!(names.len(), 2 * 9 + 3);
            for name in names {
                memory.bad_sectors.lock().insert(name.clone());
                let series = ColdSeries::new(&memory.retention(), "a");
                // That is one pass of the scrub.
                for turn in 0..300 {
                    look(&series, turn).await.unwrap();
                    assert_eq!(series.horizon(), Some(9), "{name}");
                    if let Some(number) = series.next_to_rewrite() {
                        put(&series, number).await;
                    }
                }
                assert!(memory.bad_sectors.lock().is_empty(), "{name}");
            }
        });
    }

    #[test]
    fn a_horizon_that_is_written_from_memory_hides_no_loss() {
        block_on(async {
            let (memory, series) = nine_volumes().await;
            memory.remove("a/000000000008/");
            memory.bad_sectors.lock().insert("a/horizon".into());
            look(&series, 1).await.unwrap();
            assert_eq!(series.lost(), [8].into());
        });
    }

    #[test]
    fn a_loss_outlasts_errors_and_ends_when_the_store_is_restored() {
        block_on(async {
            let (memory, series) = nine_volumes().await;
            let backup = memory.objects.lock().clone();
            memory.remove("a/000000000003/");
            series.contents(3).await.unwrap_err();
            *memory.objects.lock() = backup;
            *memory.conduct.lock() = Conduct::FailsReadsBut("horizon");
            look(&series, 1).await.unwrap();
            assert!(series.lacks_any_of(9));
            *memory.conduct.lock() = Conduct::Works;
            look(&series, 2).await.unwrap();
            assert!(!series.lacks_any_of(9));
        });
    }
}
