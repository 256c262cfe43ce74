//! Filling the folder on which a worker starts after a refounding. Each journal must be new.

use super::{
    records::archive::{intake_journal, record_journal},
    seat::incarnation,
};
use crate::Error;
use bulkhead_host::Host;
use bulkhead_primitives::{DeploymentId, Shard, codec};
use bulkhead_protocol::{
    record::{PIECE_BYTES, Record},
    sighting::SightedSheet,
};

/// Makes this the disk that answers for a shard. Its worker still recovers, as after any restart.
pub async fn write_home(host: &Host, deployment: DeploymentId, index: u16) -> Result<(), Error> {
    incarnation::begin_whole(host, deployment, index).await
}

pub async fn write_book(host: &Host, shard: Shard, book: Vec<SightedSheet>) -> Result<(), Error> {
    let (mut journal, _) = host.open_journal(&intake_journal(shard)).await?;
    for item in bulkhead_intake::journal_of_book(book) {
        journal.append(item);
    }
    Ok(journal.sync().await?)
}

pub async fn write_record(host: &Host, record: &Record) -> Result<(), Error> {
    let (mut journal, _) = host.open_journal(&record_journal(record.shard())).await?;
    let encoded = codec::encode(record);
    for piece in encoded.chunks(PIECE_BYTES) {
        journal.append(encoded.slice_ref(piece));
    }
    Ok(journal.sync().await?)
}
