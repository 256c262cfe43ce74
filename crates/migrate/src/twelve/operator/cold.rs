//! An operator's cold store. Its records and heads are written anew into a part of their own, and the old
//! objects stay as they are.
//!
//! What the old store has lost is left out. The nodes find that when they scrub, and fetch it from their peers.

use super::Plan;
use crate::{
    convert,
    twelve::{
        journals::{ColdWindow, Published},
        protocol::ledger::Deployment,
    },
};
use anyhow::{Context, Result};
use bulkhead_cold_store::{CONTENTS, ColdSeries, ColdStore, Contents, Failure, HORIZON, Retention};
use bulkhead_primitives::{Digest, OperatorId, Roster, Window, codec};
use bulkhead_protocol::record::PIECE_BYTES;

/// In one volume of heads.
const VOLUME_WINDOWS: u64 = 64;

pub async fn convert(cold: &Retention, plan: &Plan, me: OperatorId) -> Result<()> {
    let stores = Stores {
        old: cold,
        new: cold.of_cluster(plan.ledger.roster(), me),
        roster: plan.old.ledger.roster(),
        me,
    };
    let converting = async {
        for deployment in plan.old.ledger.deployments() {
            stores.convert_heads(deployment).await?;
            for index in 0..deployment.most_shards() {
                stores.convert_shard(deployment, index).await?;
            }
        }
        Ok::<_, Failure>(())
    };
    let converted = converting.await;
    converted.context("repeat this step once the cold store answers")
}

fn unless_lost<T>(outcome: Result<T, Failure>) -> Result<Option<T>, Failure> {
    match outcome {
        Err(Failure::Lost) => Ok(None),
        outcome => outcome.map(Some),
    }
}

struct Stores<'a> {
    /// All of the operator's.
    old: &'a Retention,
    new: Retention,
    roster: &'a Roster,
    me: OperatorId,
}

impl Stores<'_> {
    /// Each cluster that a disaster has given up has its own.
    fn old_part(&self, genesis: &Digest) -> Retention {
        self.old.of(genesis, self.me)
    }

    async fn convert_heads(&self, deployment: &Deployment) -> Result<(), Failure> {
        let series = format!("d{}-heads", deployment.id);
        let old = self.old_part(self.roster.genesis());
        let (from, to) = (old.store.within(&series), self.new.store.within(&series));
        let reader = ColdSeries::<()>::new(&old, &series);
        let writer = ColdSeries::<()>::new(&self.new, &series);
        let stages = u64::from(deployment.program.form.stages);
        for volume in 0..(deployment.first_open().round + 1) * stages / VOLUME_WINDOWS {
            let folder = format!("{volume:012}");
            let converting = async {
                let contents: Contents<()> = from.within(&folder).note(CONTENTS).await?;
                let part = contents.parts.first().ok_or(Failure::Lost)?;
                let heads: Vec<Published> = reader.part(volume, part).await?;
                let heads = Vec::from_iter(heads.into_iter().map(convert::published));
                let parts = vec![writer.put_part(volume, &heads).await?];
                let contents = Contents { label: (), parts };
                to.within(&folder).put_note(CONTENTS, &contents).await
            };
            unless_lost(converting.await)?;
        }
        if let Some(horizon) = unless_lost(from.note::<u64>(HORIZON).await)? {
            to.put_note(HORIZON, &horizon).await?;
        }
        Ok(())
    }

    async fn convert_shard(&self, deployment: &Deployment, index: u16) -> Result<(), Failure> {
        let shard = format!("d{}-{index}", deployment.id);
        let new = self.new.store.within(&shard);
        let mut window = Window::first(deployment.id);
        while window < deployment.first_open() {
            let folder = format!("r{:012}-s{}", window.round, window.stage);
            let old = self.old_part(self.roster.genesis_of(window)).store;
            let (from, to) = (old.within(&shard).within(&folder), new.within(&folder));
            if !to.has_note::<ColdWindow>(CONTENTS).await? {
                unless_lost(convert_window(&from, &to).await)?;
            }
            window = window.next(deployment.program.form.stages);
        }
        if let Some(horizon) = self
            .old_horizon(&shard, Window::first(deployment.id))
            .await?
        {
            new.put_note(HORIZON, &horizon).await?;
        }
        Ok(())
    }

    /// Until a cluster has moved a window itself, its ancestor's horizon holds for the rounds that were kept.
    async fn old_horizon(&self, shard: &str, first: Window) -> Result<Option<Window>, Failure> {
        let mut ancestors = self.roster.lineage().0.iter().rev();
        let mut genesis = self.roster.genesis();
        let mut round = u64::MAX;
        loop {
            let store = self.old_part(genesis).store.within(shard);
            if let Some(horizon) = unless_lost(store.note::<Window>(HORIZON).await)? {
                return Ok(Some(horizon.min(Window { round, ..first })));
            }
            let Some(ancestor) = ancestors.next() else {
                return Ok(None);
            };
            genesis = &ancestor.genesis;
            round = round.min(ancestor.first_void_round(first.deployment));
        }
    }
}

async fn convert_window(from: &ColdStore, to: &ColdStore) -> Result<(), Failure> {
    let old: ColdWindow = from.note(CONTENTS).await?;
    let mut encoded = Vec::new();
    for digest in old.record {
        encoded.extend_from_slice(&from.piece(digest).await?);
    }
    let record = codec::decode(&encoded).or(Err(Failure::Lost))?;
    let encoded = codec::encode(&convert::record(record));
    let mut new = ColdWindow {
        record: Vec::new(),
        voucher: old.voucher,
    };
    for piece in encoded.chunks(PIECE_BYTES) {
        new.record
            .push(to.put_piece(encoded.slice_ref(piece)).await?);
    }
    for &digest in &new.voucher {
        // The record is worth keeping without it.
        if let Some(page) = unless_lost(from.piece(digest).await)? {
            to.put_piece(page).await?;
        }
    }
    to.put_note(CONTENTS, &new).await
}
