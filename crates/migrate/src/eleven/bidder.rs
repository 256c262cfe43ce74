//! A bidder's folder. Its key, its pad keys, its notes and its agent's archive need nothing. Its journals
//! of bids are written anew, which takes no operator.

use super::{ORIGINALS, journals::BidderRecord};
use crate::{
    bidder::add_records,
    nodes::data_folder::{DataFolder, journals_in},
    twelve::{
        journals::{BidderRecord as CarriedRecord, SheetWithValues},
        protocol::results::Head,
    },
};
use anyhow::{Context, Result};
use bulkhead_host::Runtime;
use bulkhead_primitives::Digest;
use std::path::Path;

const PREFIX: &str = "bids-";

/// Whether the folder has journals of format 11 that this release would overlook.
pub fn needs_conversion(folder: &Path) -> Result<bool> {
    Ok(!journals_in(folder, PREFIX)?.is_empty())
}

/// Gives the number of rounds converted. The caller must hold the folder's lock.
pub fn convert(runtime: &Runtime, path: &Path) -> Result<usize> {
    let folder = DataFolder::new(runtime, path, ORIGINALS);
    let names = journals_in(path, PREFIX)?;
    for name in &names {
        let records = folder
            .read_all([name])?
            .into_iter()
            .filter_map(carry)
            .collect();
        runtime.block_on(add_records(&folder.host(), &name[PREFIX.len()..], records))?;
    }
    // Only now, so that no client starts before every journal is whole.
    if !names.is_empty() {
        folder
            .fence(|name| name.starts_with(PREFIX))
            .with_context(|| format!("cannot move the old journals in {folder}"))?;
    }
    Ok(names.len())
}

fn carry(record: BidderRecord) -> Option<CarriedRecord> {
    Some(match record {
        BidderRecord::Sheet {
            id,
            sheet,
            values,
            origin,
        } => {
            // The folder has only the start of the old genesis's id. The client fills it in.
            let sheet = sheet.in_format_12(Digest::ZERO);
            CarriedRecord::Sheet(Box::new(SheetWithValues {
                id,
                sheet,
                values,
                origin: origin.carry(),
            }))
        }
        BidderRecord::Fate(id, fate) => CarriedRecord::Fate(id, fate),
        BidderRecord::Objection(id, refusal) => CarriedRecord::Objection(id, refusal),
        BidderRecord::Read(window) => CarriedRecord::Read(Head::superseded(window)),
        BidderRecord::Awaited => CarriedRecord::Awaited,
        // A sheet that has no fate is sent again, and the new workers are asked about its rivals.
        BidderRecord::Receipt | BidderRecord::Rivalry => return None,
    })
}
