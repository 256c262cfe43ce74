//! A stopped control node's folder after a disaster: what it reports, and how it joins a plan. These are rules
//! G5 and G8. Each step can be killed and repeated.

mod fence;
mod log_end;

pub use fence::Fence;
pub use log_end::LogEnd;

use crate::{
    Error,
    result_store::ResultStore,
    snapshot_store::{Certified, load_starting, store_snapshot},
    vault::Vault,
};
use bulkhead_cold_store::Retention;
use bulkhead_consensus::{ColdLog, Final, by_hand::extend_archive};
use bulkhead_folder::{Membership, Owner};
use bulkhead_host::Host;
use bulkhead_primitives::{Digest, OperatorId, PublicKey, SecretKey, Window};
use bulkhead_protocol::{
    erasure::ErasedEpochs, genesis::SignedGenesis, ledger::Ledger, snapshot::Image,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// What a folder has beside its log. It has no secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stock {
    /// The disk is known to be new or old, so the operator's true one may be in use elsewhere.
    pub is_rebuilding: bool,
    /// To the seeds that it has.
    pub commitments: BTreeSet<Digest>,
    /// The inbox keys whose secrets it has.
    pub inboxes: Vec<PublicKey>,
    pub erased: ErasedEpochs,
    /// Of each deployment that has any, the last window whose certified head it has.
    pub published: Vec<Window>,
}

/// `None` if the folder has joined no cluster.
pub async fn read_genesis(host: &Host) -> Result<Option<SignedGenesis>, Error> {
    Ok(Vault::open(host).await?.contents.genesis)
}

pub async fn read_stock(host: &Host, has_cold_store: bool) -> Result<Stock, Error> {
    let vault = Vault::open(host).await?.contents;
    // The log may have chosen a ceremony that this node has only signed in.
    let signed = vault
        .signed_seeds
        .iter()
        .map(|((epoch, _), it)| (epoch, it));
    let mut commitments = BTreeSet::new();
    for (epoch, seeds) in vault.seeds.iter().chain(signed) {
        commitments.extend(
            seeds
                .iter()
                .map(|(holders, it)| it.commitment(*epoch, *holders)),
        );
    }
    let public = |secret| SecretKey::from_seed(secret).public().clone();
    let results = ResultStore::open_all(host, has_cold_store).await?;
    Ok(Stock {
        is_rebuilding: vault.rebuilding,
        commitments,
        inboxes: vault.inboxes.iter().map(public).collect(),
        erased: vault.erased,
        published: Vec::from_iter(results.values().filter_map(|it| Some(it.head()?.window))),
    })
}

/// All that a folder needs of a plan that a quorum has signed.
pub struct Joining<'a> {
    pub plan: Digest,
    pub me: OperatorId,
    /// The longest that was reported.
    pub log: &'a LogEnd,
    /// They follow it, and end with the resumption.
    pub lots: &'a [Final],
    /// As it is after those.
    pub ledger: &'a Ledger,
    /// The epochs of which some seed is gone.
    pub erased: &'a ErasedEpochs,
}

/// Makes this the folder that the resumption names. It may be empty, or the operator's own from before.
///
/// Nothing on it says that it is unused, since a backup would say so again. So the first start is like one
/// after a power cut.
pub async fn join(
    host: &Host,
    cold: Option<&Retention>,
    joining: Joining<'_>,
) -> Result<(), Error> {
    let Joining { me, ledger, .. } = joining;
    if bulkhead_folder::read(host).await?.is_none() {
        bulkhead_folder::admit(host, Some(ledger.control_folder(me).generation)).await?;
    }
    let fence = Fence::put_up(host).await?.commit_to(joining.plan).await?;
    extend_log(host, cold, &joining).await?;

    let mut vault = Vault::open(host).await?;
    let contents = &mut vault.contents;
    if contents.genesis.is_none() || contents.rebuilding {
        // This disk cannot say which shards we have served, or where.
        contents.doubts_homes = true;
        for deployment in ledger.deployments() {
            let shards = (0..deployment.most_shards()).map(|index| (deployment.id, index));
            contents.served.extend(shards);
        }
    }
    contents.founding = None;
    contents.genesis.get_or_insert(joining.log.genesis.clone());
    // Nobody has voted in the epoch that the resumption begins, so no disk has forgotten a vote of it.
    contents.rebuilding = false;
    if let Some(named) = ledger.control_announcement(me) {
        contents.announced.note(named);
    }
    // No node must wait for these.
    contents.erased = contents.erased.union(joining.erased);
    contents.seeds.retain(|it, _| !joining.erased.contains(*it));
    // The resumption has opened those windows again.
    contents.closed.clear();
    vault.save().await?;

    let membership = Membership {
        genesis: *ledger.roster().genesis(),
        owner: Owner::control(&ledger.genesis().keys[me.index()]),
    };
    bulkhead_folder::seat(host, ledger.control_folder(me), membership).await?;
    fence.take_down().await
}

async fn extend_log(
    host: &Host,
    cold: Option<&Retention>,
    joining: &Joining<'_>,
) -> Result<(), Error> {
    let theirs = joining.log;
    if let (None, Some(image)) = (&theirs.snapshot, &theirs.starting) {
        let image = Image::new(image.clone());
        if load_starting(host, image.id()).await?.is_none() {
            store_snapshot(host, &image).await?;
        }
    }
    let mut snapshot = Certified::load(host).await?;
    let serial = |it: &Option<Certified>| it.as_ref().map(|it| it.summary.statement.serial);
    if let Some(later) = theirs.snapshot()
        && serial(&snapshot) < Some(later.summary.statement.serial)
    {
        // First, since a log with a gap cannot start without it.
        later.save(host).await?;
        snapshot = Some(later);
    }
    let (_, start) = theirs.start_at(snapshot.as_ref())?;
    let lots = theirs.log.iter().chain(joining.lots);
    let roster = joining.ledger.roster();
    extend_archive(host, roster, &start, cold.map(ColdLog::new), lots).await?;
    Ok(())
}
