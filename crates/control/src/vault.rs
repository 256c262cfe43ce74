//! The little that a control node keeps besides the log and the results.
//!
//! Each change writes it all to a new journal and destroys the old one, which is how seeds are
//! erased.

use crate::{
    Error,
    ceremony::HeldSeeds,
    founding::Progress,
    placement::{Layout, ShardKey},
};
use bulkhead_host::Host;
use bulkhead_primitives::{DeploymentId, OperatorId, SeedEpoch, Time, Window, codec};
use bulkhead_protocol::{
    erasure::ErasedEpochs,
    genesis::{FORMAT, SignedGenesis},
    incarnation::Announced,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const PREFIX: &str = "vault-";

#[derive(Default, Serialize, Deserialize)]
pub struct Contents {
    /// While the first ceremony lasts.
    pub founding: Option<Progress>,
    pub genesis: Option<SignedGenesis>,
    pub seeds: BTreeMap<SeedEpoch, HeldSeeds>,
    /// For an epoch that the log has not fixed yet, those of the ceremony that we last signed with
    /// each set of participants.
    pub signed_seeds: BTreeMap<(SeedEpoch, Vec<OperatorId>), HeldSeeds>,
    /// The latest epoch that this disk has seen in the log, and when it first did.
    pub epoch_seen: Option<(SeedEpoch, Time)>,
    /// The seeds of these epochs are gone, and are never fetched again.
    pub erased: ErasedEpochs,
    /// How long bidders have had to fetch their keys since a window last needed each of the epochs
    /// that are kept.
    pub unused_for: BTreeMap<SeedEpoch, Duration>,
    pub announced: Announced,
    /// This disk is known to have been empty or old, and the log has not recorded a new incarnation
    /// since.
    pub rebuilding: bool,
    pub layout: Layout,
    /// This disk has been found to be new or old, and not all workers have since had the chance to say
    /// where the shards are.
    pub doubts_homes: bool,
    /// For each worker that a shard of a deployment has left, the first round that was not open then.
    pub left_before: BTreeMap<(DeploymentId, String), u64>,
    /// The memory and the disk with which each worker last started, in bytes, by its address.
    pub worker_rooms: BTreeMap<String, (u64, u64)>,
    /// The shards that a worker has said it serves, or may have served without this disk hearing of
    /// it.
    pub served: BTreeSet<ShardKey>,
    /// Closed by the administrator, and not yet agreed.
    pub closed: BTreeSet<Window>,
    /// The secrets of our inbox keys, the oldest first: the ledger's, and the one that is to replace it.
    pub inboxes: Vec<[u8; 32]>,
}

pub(crate) struct Vault {
    host: Host,
    generation: u64,
    pub contents: Contents,
}

fn name(generation: u64) -> String {
    format!("{PREFIX}{generation:020}")
}

/// The format comes first, so that another release's vault is never taken for a damaged one and
/// wiped.
fn decode(record: &[u8]) -> Result<Contents, Error> {
    let (format, contents) = record.split_first_chunk().ok_or(Error::Damaged("vault"))?;
    let format = u32::from_le_bytes(*format);
    if format != FORMAT {
        return Err(Error::OtherFormat(format));
    }
    codec::decode(contents).map_err(|_| Error::Damaged("vault"))
}

impl Vault {
    pub async fn open(host: &Host) -> Result<Self, Error> {
        let names = host.journals().await?;
        let generations = names
            .iter()
            .rev()
            .filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok());
        let mut newest = None;
        // A crash may have left a newer one empty, or an older one standing.
        for generation in generations.collect::<Vec<u64>>() {
            if newest.is_none()
                && let Some(record) = host.open_journal(&name(generation)).await?.1.pop()
            {
                newest = Some((generation, decode(&record)?));
            } else {
                host.destroy_journal(&name(generation)).await?;
            }
        }
        let (generation, contents) = newest.unwrap_or_default();
        Ok(Self {
            host: host.clone(),
            generation,
            contents,
        })
    }

    pub async fn save(&mut self) -> Result<(), Error> {
        let (mut journal, _) = self.host.open_journal(&name(self.generation + 1)).await?;
        journal.append(codec::encode(&(FORMAT.to_le_bytes(), &self.contents)));
        journal.sync().await?;
        // Only after the sync, so that a crash leaves one whole vault or the other.
        self.host.destroy_journal(&name(self.generation)).await?;
        self.generation += 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_simulator::Simulation;

    #[test]
    fn a_vault_whose_sync_failed_is_made_durable_before_the_older_one_goes() {
        for seed in 0..20 {
            Simulation::new(seed).run(async |world| {
                let machine = world.machine("a");
                let host = machine.boot();
                let mut vault = Vault::open(&host).await.unwrap();
                vault.contents.erased = ErasedEpochs::all_before(7);
                vault.save().await.unwrap();
                let (mut journal, _) = host.open_journal(&name(2)).await.unwrap();
                journal.append(codec::encode(&(FORMAT.to_le_bytes(), &vault.contents)));
                machine.set_syncs_failing(true);
                assert!(journal.sync().await.is_err());
                machine.set_syncs_failing(false);
                machine.kill();
                Vault::open(&machine.boot()).await.unwrap();
                let after_power_cut = Vault::open(&machine.boot()).await.unwrap();
                assert_eq!(
                    after_power_cut.contents.erased,
                    ErasedEpochs::all_before(7),
                    "the vault is lost"
                );
            });
        }
    }

    #[test]
    fn a_damaged_vault_is_refused_and_kept() {
        Simulation::new(0).run(async |world| {
            let machine = world.machine("a");
            let mut vault = Vault::open(&machine.boot()).await.unwrap();
            vault.save().await.unwrap();
            assert!(machine.flip_a_bit(PREFIX, &mut world.rng()));
            let damaged = machine.image();
            let outcome = Vault::open(&machine.boot()).await;
            assert!(matches!(outcome, Err(Error::Disk(error)) if error.is_damage));
            assert!(machine.image().folders == damaged.folders);
        });
    }

    #[test]
    fn a_vault_of_another_format_is_refused_and_not_called_damaged() {
        let record = |format: u32| codec::encode(&(format.to_le_bytes(), Contents::default()));
        assert!(decode(&record(FORMAT)).is_ok());
        assert!(matches!(
            decode(&record(FORMAT + 1)),
            Err(Error::OtherFormat(_))
        ));
    }
}
