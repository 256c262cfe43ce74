//! Writing a party's journals after a refounding.

use crate::{Fate, SheetWithValues, bidding::JournalRecord};
use bulkhead_host::{DiskError, Host};
use bulkhead_primitives::{Window, codec};
use bulkhead_protocol::{
    results::Head,
    sheet::{Refusal, SheetId},
};

/// What a refounding keeps of a round's journal.
pub enum CarriedRecord {
    /// The client gives it its old genesis and its intake shard whenever it reads the journal.
    Sheet(Box<SheetWithValues>),
    /// What became of a sheet.
    Fate(SheetId, Fate),
    /// Why t + 1 operators would not receipt a sheet.
    Objection(SheetId, Refusal),
    /// The party has dealt with this window's results.
    Read(Window),
    /// The party has begun to wait for the round's results.
    Awaited,
}

/// Writes a round's journal anew. `name` has its cluster, deployment, party and round.
pub async fn write_journal(
    host: &Host,
    name: &str,
    records: Vec<CarriedRecord>,
) -> Result<(), DiskError> {
    let name = format!("{}{name}", crate::journal::ROUND_PREFIX);
    host.destroy_journal(&name).await?;
    let (mut journal, _) = host.open_journal(&name).await?;
    for record in records {
        journal.append(codec::encode(&match record {
            CarriedRecord::Sheet(sheet) => JournalRecord::Sheet(sheet.into()),
            CarriedRecord::Fate(id, fate) => JournalRecord::Fate(id, fate),
            CarriedRecord::Objection(id, refusal) => JournalRecord::Objection(id, refusal),
            CarriedRecord::Read(window) => JournalRecord::Read(Head::superseded(window)),
            CarriedRecord::Awaited => JournalRecord::Awaited,
        }));
    }
    journal.sync().await
}
