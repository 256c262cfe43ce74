//! Snapshots on disk: the latest certified one, and the one that the genesis names, if it names any.
//!
//! Each is a journal of the image's pieces, after a record that says which image it is.
//! A snapshot proves itself, so one that is torn or damaged is as good as none.

use crate::Error;
use bulkhead_host::Host;
use bulkhead_primitives::{Certificate, codec};
use bulkhead_protocol::snapshot::{Image, PIECE_BYTES, SnapshotId, Summary};
use bytes::Bytes;

const PREFIX: &str = "log-snapshot-";
/// It may be written before the node first starts, so the witness does not watch it.
const STARTING: &str = "starting-snapshot";

#[derive(Clone)]
pub(crate) struct Certified {
    pub summary: Certificate<Summary>,
    pub image: Image,
}

/// Puts the image that a successor genesis names into a control node's folder.
pub async fn store_snapshot(host: &Host, image: &Image) -> Result<(), Error> {
    write(host, STARTING, codec::encode(&image.id()), image).await
}

pub(crate) async fn load_starting(host: &Host, id: SnapshotId) -> Result<Option<Image>, Error> {
    let found = read(host, STARTING).await?;
    Ok(found.map(|(_, image)| image).filter(|it| it.id() == id))
}

impl Certified {
    /// The latest that is whole.
    pub async fn load(host: &Host) -> Result<Option<Self>, Error> {
        for name in names(host).await?.iter().rev() {
            if let Some((cover, image)) = read(host, name).await?
                && let Ok(summary) = codec::decode::<Certificate<Summary>>(&cover)
                && summary.statement.image == image.id()
            {
                return Ok(Some(Self { summary, image }));
            }
        }
        Ok(None)
    }

    /// Durably takes the place of any other.
    pub async fn save(&self, host: &Host) -> Result<(), Error> {
        let name = format!("{PREFIX}{:020}", self.summary.statement.serial);
        write(host, &name, codec::encode(&self.summary), &self.image).await?;
        // Only after the sync, since a log with a gap cannot start without a snapshot.
        for other in names(host).await?.iter().filter(|it| **it != name) {
            host.destroy_journal(other).await?;
        }
        Ok(())
    }
}

async fn names(host: &Host) -> Result<Vec<String>, Error> {
    let mut names = host.journals().await?;
    names.retain(|name| name.starts_with(PREFIX));
    Ok(names)
}

async fn write(host: &Host, name: &str, cover: Bytes, image: &Image) -> Result<(), Error> {
    host.destroy_journal(name).await?;
    let (mut journal, _) = host.open_journal(name).await?;
    journal.append(cover);
    for piece in image.bytes().chunks(PIECE_BYTES) {
        journal.append(image.bytes().slice_ref(piece));
    }
    Ok(journal.sync().await?)
}

async fn read(host: &Host, name: &str) -> Result<Option<(Bytes, Image)>, Error> {
    let records = match host.open_journal(name).await {
        Ok((_, records)) => records,
        Err(error) if error.is_damage => {
            tracing::warn!(
                path = "snapshot-damaged",
                journal = name,
                "a snapshot cannot be read"
            );
            return Ok(None);
        }
        Err(error) => return Err(error.into()),
    };
    let Some((cover, pieces)) = records.split_first() else {
        return Ok(None);
    };
    Ok(Some((cover.clone(), Image::new(pieces.concat().into()))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::Digest;
    use bulkhead_simulator::Simulation;
    use std::time::Duration;

    fn snapshot(serial: u64) -> Certified {
        let image = Image::new(vec![serial as u8; 2 * PIECE_BYTES + 1].into());
        let statement = Summary {
            serial,
            view: serial,
            block: Digest::ZERO,
            image: image.id(),
        };
        let summary = Certificate {
            statement,
            signatures: Vec::new(),
        };
        Certified { summary, image }
    }

    #[test]
    fn a_power_cut_during_a_save_leaves_one_whole_snapshot_or_the_other() {
        let mut serials = std::collections::BTreeSet::new();
        for step in 0..60 {
            serials.insert(Simulation::new(step).run(async move |world| {
                let machine = world.machine("a");
                let host = machine.boot();
                snapshot(1).save(&host).await.unwrap();
                let saver = host.clone();
                host.spawn(async move { snapshot(2).save(&saver).await.ok() })
                    .detach();
                world.sleep(Duration::from_micros(step * step * 10)).await;
                let found = Certified::load(&machine.boot()).await.unwrap();
                let found = found.expect("no snapshot is left");
                let serial = found.summary.statement.serial;
                assert!(found.image == snapshot(serial).image);
                serial
            }));
        }
        assert_eq!(serials, [1, 2].into());
    }
}
