//! The administrators' part in a play.

use super::{Admissions, Company, Happening, Play, Script, first_window};
use anyhow::{Context, Result};
use bulkhead_client::Client;
use bulkhead_deployment::{first_circuits, this_release};
use bulkhead_language::interface::SLOTS_MAX;
use bulkhead_primitives::{DeploymentId, Party, PublicKey, SecretKey, Window};
use bulkhead_protocol::{
    admin::{BIDDERS_IN_A_MOTION, Status, WorkerStatus},
    limits::{Capacity, Quota},
    motion::{Bidder, Change, Program, Schedule},
};
use bulkhead_workload::Listing;
use futures::{StreamExt, TryStreamExt, stream};
use std::{sync::Arc, time::Duration};

const ROUNDS_LISTED_AT_ONCE: usize = 8;
/// No play takes so long to admit its parties.
const FAR_AHEAD: Duration = Duration::from_secs(24 * 60 * 60);
/// Between two looks at whether another slice has admitted our parties. Each reads the whole log.
const ADMISSION_PAUSE: Duration = Duration::from_secs(4);
/// From setting the clock to the first window's opening, besides the time that a motion takes.
const LEAD: Duration = Duration::from_millis(300);
/// The same when other processes must hear of it.
const LEAD_WITH_PLAYERS: Duration = Duration::from_secs(3);
/// The same when other machines must hear of it and get ready.
const LEAD_IN_COMPANY: Duration = Duration::from_secs(10);
/// How long to wait for a quorum of operators to say that they take bids, and then for the rest.
const SERVING_TIMEOUT: [Duration; 2] = [Duration::from_secs(20), Duration::from_millis(200)];

impl Play {
    /// For a cluster that may be on another release, or in mid-upgrade.
    pub async fn with_circuits_of_cluster(mut self) -> Result<Self> {
        let reading = bulkhead_audit::fetch_ledger(&self.admin);
        let ledger = self
            .by(self.host.wall_clock(), reading)
            .await
            .context("while deploying the program")?;
        self.program.first_circuits.hash =
            first_circuits(this_release(), &ledger, &self.program.name)?;
        Ok(self)
    }

    pub(super) async fn deploy(&self, script: &dyn Script) -> Result<DeploymentId> {
        let program = match self.admissions {
            Some(_) => self.program.clone(),
            None => self.program_without_limits(script),
        };
        self.admin
            .change(Change::Deploy {
                program: Box::new(program),
                schedule: Schedule::BY_HAND,
            })
            .await?;
        let deployment = self.admin.deployment(&self.program.name).await;
        // A late slice's motion would take the serial that the conductor needs for the quotas.
        let conducts = script.company().is_none_or(|it| it.conducts());
        if let Some(bids) = self.expected_bids.filter(|_| conducts) {
            self.admin
                .change(Change::Expect { deployment, bids })
                .await?;
        }
        Ok(deployment)
    }

    fn program_without_limits(&self, script: &dyn Script) -> Program {
        let mut program = self.program.clone();
        program.capacity = Capacity::UNLIMITED;
        // A budget guards against bidders that fill all their slots. These send the workload and
        // nothing more.
        let parties: Vec<_> = script
            .parties()
            .into_iter()
            .map(|party| (party, SLOTS_MAX))
            .collect();
        let largest_auction = program.form.largest_auction(&parties);
        // With groups the budget would bound the quotas, and these parties have none.
        let has_groups = program.form.group_key.is_some();
        if script.company().is_some()
            || has_groups
            || program.max_auction_bids < Some(largest_auction)
        {
            program.max_auction_bids = None;
        }
        program
    }

    pub(super) async fn admit(
        &self,
        deployment: DeploymentId,
        script: &dyn Script,
        keys: &[(Party, SecretKey)],
    ) -> Result<()> {
        // A default quota depends on who else is admitted, so one slice admits the whole market.
        if let Some(admissions) = self.admissions {
            return match script.company() {
                None => self.admit_by(admissions, deployment, keys).await,
                Some(company) if company.conducts() => {
                    let everybody = self.keys_of(script.everybody());
                    self.admit_by(admissions, deployment, &everybody).await
                }
                Some(_) => self.await_admitted(deployment, keys).await,
            };
        }
        let bidder = |(party, key): &(Party, SecretKey)| Bidder {
            party: *party,
            key: key.public().clone(),
            // The player speaks for every bidder, so each gets whatever its workload needs.
            quota: Quota::UNLIMITED,
        };
        for some in keys.chunks(BIDDERS_IN_A_MOTION) {
            self.admin
                .change(Change::Admit {
                    deployment,
                    bidders: some.iter().map(bidder).collect(),
                })
                .await?;
        }
        Ok(())
    }

    async fn admit_by(
        &self,
        admissions: Admissions,
        deployment: DeploymentId,
        keys: &[(Party, SecretKey)],
    ) -> Result<()> {
        let reschedule = |schedule| {
            self.admin.change(Change::Reschedule {
                deployment,
                schedule,
            })
        };
        // Quotas are cut to fit the period, and the clock must not start yet.
        if let Some(period) = admissions.period.or(self.window) {
            let close = self.host.wall_clock() + FAR_AHEAD;
            reschedule(Schedule {
                round: 0,
                close,
                period,
            })
            .await?;
        }
        let ledger = bulkhead_audit::fetch_ledger(&self.admin).await?;
        let deployed = ledger
            .deployment(deployment)
            .context("the log lacks the deployment")?;
        let keys = Vec::from_iter(
            keys.iter()
                .map(|(party, key)| (*party, key.public().clone())),
        );
        for change in (admissions.plan)(deployed, &keys)? {
            self.admin.change(change).await?;
        }
        reschedule(Schedule::BY_HAND).await?;
        Ok(())
    }

    async fn await_admitted(
        &self,
        deployment: DeploymentId,
        keys: &[(Party, SecretKey)],
    ) -> Result<()> {
        loop {
            let ledger = bulkhead_audit::fetch_ledger(&self.admin).await?;
            let key_of = |party| Some(&ledger.deployment(deployment)?.admission(party)?.key);
            if let Some(admitted) = keys
                .iter()
                .map(|(party, _)| key_of(*party))
                .collect::<Option<Vec<_>>>()
            {
                let ours = keys.iter().map(|(_, key)| key.public());
                anyhow::ensure!(
                    ours.eq(admitted),
                    "slice 0 has admitted our parties under other keys; give every slice the same administrators' keys"
                );
                return Ok(());
            }
            self.host.sleep(ADMISSION_PAUSE).await;
        }
    }

    pub(super) async fn name_auditor(&self, key: &PublicKey) -> Result<()> {
        let naming = async { Ok(self.admin.name_auditor(key).await?) };
        self.step("naming an auditor", naming).await
    }

    /// Lists every round before the first opens, so that none can close unlisted while the log is
    /// stalled.
    pub(super) async fn list(
        &self,
        deployment: DeploymentId,
        script: &Arc<dyn Script>,
    ) -> Result<()> {
        let list_round = |round| async move {
            let script = script.clone();
            let auctions: Arc<[Listing]> = self
                .host
                .compute(move || script.auctions(round).into())
                .await;
            let first = auctions.first().map_or(0, |listing| listing.auction);
            let parameters: Vec<_> = auctions
                .iter()
                .map(|listing| listing.parameters.clone())
                .collect();
            self.admin
                .list(deployment, round, first, parameters)
                .await?;
            self.tell(Happening::Listed(auctions));
            Ok(())
        };
        stream::iter(0..script.rounds())
            .map(list_round)
            .buffered(ROUNDS_LISTED_AT_ONCE)
            .try_collect()
            .await
    }

    /// Closes the round that is for posting alone, once every slice's postings are saved.
    pub(super) async fn close_first_round(
        &self,
        deployment: DeploymentId,
        script: &Arc<dyn Script>,
    ) -> Result<()> {
        if let Some(company) = script.company() {
            // Slices hear of each other only through the log. So each says that it has posted by
            // listing one auction in this round, in which nobody bids.
            let script = script.clone();
            let mut own = self.host.compute(move || script.auctions(0)).await;
            let any = own.pop().context("a slice has no auction")?;
            self.admin
                .list(deployment, 0, company.index, [any.parameters])
                .await?;
            if !company.conducts() {
                return Ok(());
            }
            self.await_listed(deployment, company.slices.into()).await;
        }
        for stage in 0..self.program.form.stages {
            let window = Window {
                stage,
                ..first_window(deployment)
            };
            self.admin.close(window).await;
        }
        Ok(())
    }

    /// Waits until the first round that is open has so many auctions.
    async fn await_listed(&self, deployment: DeploymentId, auctions: u64) {
        let listed = |status: &Status| Some(status.deployments.get(deployment as usize)?.auctions);
        self.admin
            .agreed(|status| listed(status).filter(|listed| *listed == auctions))
            .await;
    }

    /// Starts the clock, if there is to be one, once the operators take bids. `preparation` is how
    /// long this process took to get ready for the first round.
    pub(super) async fn schedule(
        &self,
        deployment: DeploymentId,
        company: Option<Company>,
        client: &Client,
        preparation: Duration,
    ) -> Result<Option<Schedule>> {
        if company.is_some_and(|company| !company.conducts()) {
            return Ok(Some(self.await_schedule(client).await));
        }
        if let Some(Company { auctions, .. }) = company {
            self.await_listed(deployment, auctions).await;
        }
        self.await_serving(deployment).await;
        let Some(period) = self.window else {
            return Ok(None);
        };

        // A motion that changes nothing shows how long one takes now.
        let start = self.host.wall_clock();
        self.admin
            .change(Change::Reschedule {
                deployment,
                schedule: Schedule::BY_HAND,
            })
            .await?;
        let motion_time = self.host.wall_clock().since(start);
        let has_company = company.is_some_and(|it| it.slices > 1);
        let margin = if has_company {
            // Another machine may be half as fast as this one.
            LEAD_IN_COMPANY + preparation
        } else if self.players.is_some() {
            LEAD_WITH_PLAYERS
        } else {
            LEAD
        };
        let lead = motion_time * 2 + margin;
        let schedule = Schedule {
            round: self.first_round(),
            close: self.host.wall_clock() + lead + period,
            period,
        };
        self.admin
            .change(Change::Reschedule {
                deployment,
                schedule,
            })
            .await?;
        Ok(Some(schedule))
    }

    pub(super) async fn await_schedule(&self, client: &Client) -> Schedule {
        let mut calendar = client.calendar().await;
        while calendar.schedule().is_by_hand() {
            calendar = client.calendar_after(&calendar).await;
        }
        calendar.schedule()
    }

    /// Keeps start-up out of the first bids' waits. Nothing else depends on it.
    async fn await_serving(&self, deployment: DeploymentId) {
        let is_serving = |status: &Status| {
            let working = |worker: &&WorkerStatus| worker.serving == worker.shards.len() as u64;
            let shards = status
                .workers
                .iter()
                .filter(working)
                .flat_map(|worker| &worker.shards);
            let served = shards.filter(|(of, _)| *of == deployment).count();
            if served == usize::from(self.program.shards) {
                Some(())
            } else {
                None
            }
        };
        let committee = self.admin.committee();
        for (times, timeout) in [committee.quorum(), committee.size()]
            .into_iter()
            .zip(SERVING_TIMEOUT)
        {
            self.host
                .timeout(timeout, self.admin.until(times, is_serving))
                .await;
        }
    }

    pub(super) async fn retire(&self, deployment: DeploymentId) -> Result<()> {
        self.admin
            .change(Change::Retire { deployment })
            .await
            .context("cannot retire the deployment")
    }
}
