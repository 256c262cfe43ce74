//! One operator's steps, on its own folders: rules G5 and G8.
//!
//! An operator that has lost its disks takes the same steps on empty folders, but makes no report.

use crate::{Consent, Plan, Report};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_cold_store::Retention;
use bulkhead_control::resuming::{self, Fence, Joining, LogEnd};
use bulkhead_host::Host;
use bulkhead_primitives::{Digest, OperatorId, Roster, SecretKey, Signed};
use bulkhead_protocol::{folder::worker_seat, genesis::Cluster, ledger::Ledger};
use bulkhead_worker::refounding::{AllHoldings, ask_cold_store, read_holdings};
use std::collections::BTreeMap;

/// The folders of one operator, whose nodes must be stopped.
pub struct Folders {
    pub control: Host,
    /// By address. A shard may just have moved, so spares and drained workers belong here too.
    pub workers: BTreeMap<String, Host>,
    pub cold: Option<Retention>,
}

pub struct Site {
    key: SecretKey,
    me: OperatorId,
    cluster: Cluster,
    folders: Folders,
}

impl Site {
    pub fn new(cluster: Cluster, key: SecretKey, folders: Folders) -> Result<Self> {
        let place = cluster.keys().iter().position(|it| it == key.public());
        let place = place.context("this operator's key is not in the cluster's file")?;
        Ok(Self {
            key,
            me: OperatorId(place as u8),
            cluster,
            folders,
        })
    }

    pub fn operator(&self) -> OperatorId {
        self.me
    }

    /// The cluster's part of the operator's cold store.
    fn cold_store(&self, roster: &Roster) -> Option<Retention> {
        let cold = self.folders.cold.as_ref();
        cold.map(|it| it.of_cluster(roster, self.me))
    }

    /// With what it adds up to. `None` if the control node's folder has joined no cluster.
    async fn own_log(&self) -> Result<Option<(LogEnd, Ledger)>> {
        let host = &self.folders.control;
        let reading = async {
            let Some(genesis) = resuming::read_genesis(host).await? else {
                return Ok(None);
            };
            let roster = genesis
                .statement
                .roster()
                .context("it is in another format")?;
            // To read the log is to rewrite parts of it, behind the back of the node's witness.
            host.note_rewriting().await?;
            let log = LogEnd::read(host, self.cold_store(&roster).as_ref(), genesis).await?;
            let (ledger, _) = log.replay(&self.cluster.first_keys())?;
            anyhow::Ok(Some((log, ledger)))
        };
        reading
            .await
            .context("cannot read the control node's folder")
    }

    async fn own_ledger(&self) -> Result<Ledger> {
        let (_, ledger) = self.own_log().await?.context(
            "the control node's folder has no cluster, so there is nothing to report. Go on with `bulkhead refound plan`",
        )?;
        Ok(ledger)
    }

    /// Names the stretch of the cluster's history that a report would end. It changes with each resumption.
    pub async fn branch(&self) -> Result<Digest> {
        let ledger = self.own_ledger().await?;
        Ok(ledger.branch().unwrap_or(*ledger.roster().genesis()))
    }

    /// From here on, the control node does not start until it has joined a plan.
    pub async fn report(&self) -> Result<Signed<Report>> {
        let host = &self.folders.control;
        // Nobody is fenced who has nothing to show.
        self.own_ledger().await?;
        // The lost machines may only be cut off, and could go on with us after we have reported.
        let fence = Fence::put_up(host).await?;
        ensure!(
            fence.plan.is_none(),
            "this operator is joining a plan. Go on with `bulkhead refound finish`"
        );
        let (log, ledger) = self.own_log().await?.context("the folder has changed")?;
        let report = Report {
            nonce: fence.nonce,
            log,
            stock: resuming::read_stock(host, self.folders.cold.is_some()).await?,
            shards: self.holdings(&ledger).await?,
        };
        Ok(Signed::new(report, ledger.roster(), self.me, &self.key))
    }

    /// What our workers' folders and our cold store have between them.
    async fn holdings(&self, ledger: &Ledger) -> Result<AllHoldings> {
        let mut all = AllHoldings::new();
        for (address, host) in &self.folders.workers {
            let found = read_holdings(host, ledger.roster()).await;
            let found =
                found.with_context(|| format!("cannot read the folder of worker {address}"))?;
            for (shard, mut holdings) in found {
                // The note of a horizon outlives a cold store that its operator has given up.
                holdings.horizon.take_if(|_| self.folders.cold.is_none());
                all.entry(shard).or_default().add(holdings);
            }
        }
        if let Some(cold) = &self.folders.cold {
            ask_cold_store(&mut all, cold, ledger, self.me).await;
        }
        Ok(all)
    }

    /// Fails unless the plan has all that this operator could add to it.
    pub async fn check(&self, plan: &Plan) -> Result<()> {
        const AGAIN: &str =
            "Run `bulkhead refound report`, give that report to all, and make a new plan";
        let host = &self.folders.control;
        let Some(own) = self.check_may_join(plan).await? else {
            return Ok(());
        };
        let fence = Fence::find(host).await?;
        let has_survived = own.branch() == plan.before.branch()
            && fence.as_ref().is_none_or(|it| it.plan.is_none())
            && !resuming::read_stock(host, self.folders.cold.is_some())
                .await?
                .is_rebuilding;
        if !has_survived {
            return Ok(());
        }
        let report = plan.reports.get(&self.me);
        let Some(report) = report.filter(|it| Some(it.nonce) == fence.map(|it| it.nonce)) else {
            bail!("the plan lacks this operator's report. {AGAIN}");
        };
        // A disk that was mounted after the report may have rounds that the plan calls lost.
        ensure!(
            report.shards == self.holdings(&own).await?,
            "this operator's workers' folders or cold store are not as its report says. {AGAIN}"
        );
        Ok(())
    }

    /// Gives the folder's own ledger, if it has one.
    async fn check_may_join(&self, plan: &Plan) -> Result<Option<Ledger>> {
        let fence = Fence::find(&self.folders.control).await?;
        let own = self.own_log().await?.map(|(_, ledger)| ledger);
        ensure!(
            fence
                .and_then(|it| it.plan)
                .is_none_or(|it| it == plan.id())
                && own
                    .as_ref()
                    .is_none_or(|it| has_joined(it, plan) || it.may_lead_to(&plan.after)),
            "the control node's folder has joined another plan, is of another cluster, or has rounds that this plan lacks"
        );
        Ok(own)
    }

    pub async fn sign(&self, plan: &Plan, root: Option<&SecretKey>) -> Result<Consent> {
        self.check(plan).await?;
        plan.consent(self.me, &self.key, root)
    }

    /// This operator need be neither among the reporters nor among the signers.
    pub async fn finish(&self, plan: &Plan, consents: &[Consent]) -> Result<()> {
        let lots = plan.certify(consents)?;
        let host = &self.folders.control;
        let own = self.check_may_join(plan).await?;
        for (address, worker) in &self.folders.workers {
            if bulkhead_folder::read(worker).await?.is_none() {
                let seat = worker_seat(address);
                let holder = plan.after.worker_folder(self.me, seat);
                let next = holder.map_or(1, |it| it.generation.saturating_add(1));
                bulkhead_folder::admit_for(worker, Some(next), Some(seat)).await?;
            }
        }
        let is_halfway = Fence::find(host).await?.is_some_and(|it| it.plan.is_some());
        // Its node may have voted since, or it may have reported on a later disaster.
        if own.is_some_and(|it| has_joined(&it, plan)) && !is_halfway {
            return Ok(());
        }
        let joining = Joining {
            plan: plan.id(),
            me: self.me,
            log: &plan.log,
            lots: &lots,
            ledger: &plan.after,
            erased: &plan.erased,
        };
        let cold = self.cold_store(plan.after.roster());
        Ok(resuming::join(host, cold.as_ref(), joining).await?)
    }
}

fn has_joined(own: &Ledger, plan: &Plan) -> bool {
    plan.after.may_lead_to(own)
}
