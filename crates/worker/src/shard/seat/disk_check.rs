//! Putting the disk in order when the worker starts, before anything on it is believed.
//!
//! Records are left out, since there may be very many. The `record_reader` checks those.

use crate::{
    error::Error,
    shard::{
        incarnation::{forget_history, history_named},
        intake::grant_journal::grants_named,
    },
};
use bulkhead_host::{Condition, Host};
use bulkhead_records::archive::shard_named;

/// Makes a stopped worker's disk count as old in every shard. Its sheets and records stay.
pub async fn mark_as_old(host: &Host) -> Result<(), Error> {
    for name in host.journals().await? {
        if let Some((deployment, index)) = history_named(&name) {
            forget_history(host, deployment, index).await?;
        }
    }
    Ok(())
}

pub async fn check_disk(host: &Host) -> Result<(), Error> {
    for name in host.journals().await? {
        let intake = shard_named(&name, "intake").map(|it| (it.window.deployment, it.index));
        let promises = intake.or(grants_named(&name));
        let history = history_named(&name);
        if promises.is_none() && history.is_none() && shard_named(&name, "attempts").is_none() {
            continue;
        }
        match host.check_journal(&name).await? {
            Condition::Whole => {}
            // The bare name of an intake's journal would keep its record from counting as stored.
            Condition::Absent => host.destroy_journal(&name).await?,
            Condition::Damaged => {
                tracing::warn!(
                    path = "journal-damaged",
                    journal = name,
                    "a journal is damaged, and is set aside"
                );
                // The disk has forgotten promises, so it must count as old before it looks whole.
                if let Some((deployment, index)) = promises {
                    forget_history(host, deployment, index).await?;
                }
                match history {
                    Some((deployment, index)) => forget_history(host, deployment, index).await?,
                    // What can still be read may be the only copy of a saved sheet.
                    None => host.salvage_journal(&name).await?,
                }
            }
        }
    }
    Ok(())
}
