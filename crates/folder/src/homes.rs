//! A worker's copy of where its operator's shards are.
//!
//! It is for a control node whose own disk is empty or old. To lose the copy loses no bid, so the
//! worker never waits for it, and never stops for it.

use bulkhead_host::{Condition, DiskError, Host, Journal, Task};
use bulkhead_primitives::codec;
use bulkhead_protocol::feed::Homes;
use tokio::sync::watch;

/// Each record has the homes that differ from those in the records before it.
const JOURNAL: &str = "homes";

pub struct HomesCopy {
    latest: watch::Sender<Homes>,
    _writer: Task,
}

impl HomesCopy {
    pub async fn open(host: &Host) -> Result<Self, DiskError> {
        let mut saved = Homes::new();
        match host.check_journal(JOURNAL).await? {
            Condition::Whole => {
                for record in host.open_journal(JOURNAL).await?.1 {
                    saved.extend(codec::decode::<Homes>(&record).unwrap_or_default());
                }
            }
            Condition::Damaged => host.destroy_journal(JOURNAL).await?,
            Condition::Absent => {}
        }
        let (latest, changes) = watch::channel(saved.clone());
        let writing = write_changes(host.clone(), saved, changes);
        let writer = host.spawn(async move {
            if let Err(error) = writing.await {
                tracing::warn!(%error, "cannot keep a copy of where the shards are");
            }
        });
        Ok(Self {
            latest,
            _writer: writer,
        })
    }

    pub fn get(&self) -> Homes {
        self.latest.borrow().clone()
    }

    pub fn update(&self, homes: Homes) {
        self.latest.send_modify(|latest| latest.extend(homes));
    }
}

async fn write_changes(
    host: Host,
    mut saved: Homes,
    mut changes: watch::Receiver<Homes>,
) -> Result<(), DiskError> {
    let mut opened: Option<Journal> = None;
    while changes.changed().await.is_ok() {
        let mut changed = changes.borrow_and_update().clone();
        changed.retain(|shard, home| saved.get(shard) != Some(home));
        if changed.is_empty() {
            continue;
        }
        let journal = match &mut opened {
            Some(journal) => journal,
            None => opened.insert(host.open_journal(JOURNAL).await?.0),
        };
        journal.append(codec::encode(&changed));
        journal.sync().await?;
        saved.extend(changed);
    }
    Ok(())
}
