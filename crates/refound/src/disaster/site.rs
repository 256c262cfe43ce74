//! One operator's steps, on its own folders: rules G5 and G8. Each may be killed and repeated.
//!
//! An operator that has lost its disks takes the same steps on empty folders, but makes no report.

use super::{
    DisasterReport, Plan,
    inventory::Inventory,
    kept_rounds::KeptRounds,
    report::{CheckedReport, entries, replay},
};
use crate::{
    Consent,
    consent::quorum_of,
    data_folder::{DataFolder, PREDECESSOR},
    node_folders::NodeFolders,
};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_cold_store::Retention;
use bulkhead_consensus::{ColdLog, refounding::read_whole_log};
use bulkhead_control::refounding::{
    Contents, Homes, Remains, copy_results, read_log_end, read_vault,
};
use bulkhead_host::Runtime;
use bulkhead_primitives::{Digest, OperatorId, SecretKey, Signed, Statement};
use bulkhead_protocol::{
    genesis::{Cluster, SignedGenesis},
    ledger::{Entry, Ledger},
    operator::Operator,
};
use bulkhead_worker::refounding::{AllHoldings, ask_cold_store, outlasts_disaster};

/// What a log that is given up proves against operators. The successor keeps only their names.
pub struct Accusations {
    pub genesis: SignedGenesis,
    pub ledger: Ledger,
    /// All its evidence and its changes of keys, in order.
    pub entries: Vec<Entry>,
}

/// The folders of one operator, whose nodes must be stopped.
pub struct Site<'a> {
    key: SecretKey,
    me: OperatorId,
    cluster_file: Cluster,
    folders: NodeFolders<'a>,
    vault: Remains,
    cold: Option<Retention>,
}

impl<'a> Site<'a> {
    pub fn open(
        runtime: &'a Runtime,
        operator: &Operator,
        cluster: &Cluster,
        key: SecretKey,
        cold: Option<Retention>,
    ) -> Result<Self> {
        let place = cluster.keys().iter().position(|it| it == key.public());
        let place = place.context("this operator's key is not in the cluster's file")?;
        let folders = NodeFolders::new(
            runtime,
            operator,
            cluster.operators[place].first_key(),
            PREDECESSOR,
        );
        folders.all().try_for_each(DataFolder::shelve_originals)?;
        let vault = runtime.block_on(read_vault(&folders.control.host()));
        let vault = vault.with_context(|| {
            format!(
                "{} is of no use. Move it away, and go on with an empty folder",
                folders.control
            )
        })?;
        Ok(Self {
            key,
            me: OperatorId(place as u8),
            cluster_file: cluster.clone(),
            folders,
            vault,
            cold,
        })
    }

    pub fn operator(&self) -> OperatorId {
        self.me
    }

    fn genesis(&self) -> Result<&SignedGenesis> {
        self.vault.genesis.as_ref().with_context(|| {
            format!(
                "{} has no cluster, so there is nothing to report. Go on with `bulkhead refound plan`",
                self.folders.control
            )
        })
    }

    /// The id of the cluster that a report would give up.
    pub fn cluster(&self) -> Result<Digest> {
        Ok(self.genesis()?.statement.id())
    }

    /// One cluster's part of the operator's cold store.
    fn cold_store_of(&self, genesis: &Digest) -> Option<Retention> {
        self.cold.as_ref().map(|it| it.of(genesis, self.me))
    }

    /// From here on, no node starts on this operator's folders until they have joined a successor.
    pub fn report(&self) -> Result<Signed<DisasterReport>> {
        let NodeFolders {
            runtime, control, ..
        } = &self.folders;
        let genesis = self.genesis()?.clone();
        let roster = genesis
            .statement
            .roster()
            .context("the genesis has no committee")?;
        ensure!(
            control.plan_begun().is_none(),
            "{control} is joining a plan. Go on with `bulkhead refound finish`"
        );
        // The lost machines may only be cut off, and could go on with us after we have reported.
        for folder in self.folders.all() {
            folder.fence(|_| false)?;
        }
        let seeds = self.vault.seeds.iter().flat_map(|(epoch, seeds)| {
            seeds
                .iter()
                .map(|(holders, seed)| seed.commitment(*epoch, *holders))
        });
        let cold = self.cold_store_of(roster.genesis());
        let log = runtime.block_on(read_log_end(&control.host(), cold.as_ref(), genesis))?;
        let (ledger, _) = replay(&log, &self.cluster_file)?;
        let report = DisasterReport {
            log,
            is_rebuilding: self.vault.is_rebuilding,
            commitments: seeds.collect(),
            shards: self.holdings(&ledger)?,
        };
        Ok(Signed::new(report, &roster, self.me, &self.key))
    }

    /// What our workers' folders and our cold store have between them.
    fn holdings(&self, ledger: &Ledger) -> Result<AllHoldings> {
        let mut all = Inventory::of(&self.folders, ledger.roster())?.total();
        if let Some(cold) = &self.cold {
            let asking = ask_cold_store(&mut all, cold, ledger, self.me);
            self.folders.runtime.block_on(asking);
        }
        Ok(all)
    }

    /// `None` if the ledger in our report blames nobody.
    pub fn accusations(
        &self,
        report: Signed<DisasterReport>,
        cluster: &Cluster,
    ) -> Result<Option<Accusations>> {
        let CheckedReport { report, ledger, .. } = CheckedReport::of(report, cluster)?;
        if ledger.blamed().is_empty() {
            return Ok(None);
        }
        let host = self.folders.control.host();
        let cold = self.cold_store_of(ledger.roster().genesis());
        let mut found = Vec::new();
        let reading = read_whole_log(
            &host,
            ledger.roster(),
            cold.as_ref().map(ColdLog::new),
            |lot| {
                let matters = |it: &Entry| matches!(it, Entry::Evidence(_) | Entry::KeyChange(_));
                found.extend(entries(lot.entries()).filter(matters));
            },
        );
        self.folders.runtime.block_on(reading)?;
        Ok(Some(Accusations {
            genesis: report.log.genesis,
            ledger,
            entries: found,
        }))
    }

    /// Fails unless the plan has all that this operator could add to it.
    pub fn check(&self, plan: &Plan) -> Result<()> {
        self.check_may_join(plan)?;
        let has_survived = self
            .cluster()
            .is_ok_and(|it| it == *plan.old.roster().genesis());
        if !has_survived || self.vault.is_rebuilding {
            return Ok(());
        }
        const AGAIN: &str =
            "Run `bulkhead refound report`, give that report to all, and make a new plan";
        let Some(reported) = plan.reported.get(&self.me) else {
            bail!("the plan lacks this operator's report. {AGAIN}");
        };
        // A disk that was mounted after the report may have rounds that the plan gives up.
        ensure!(
            self.folders.control.plan_begun().is_some() || *reported == self.holdings(&plan.old)?,
            "this operator's workers' folders or cold store are not as its report says. {AGAIN}"
        );
        Ok(())
    }

    /// Two plans may both get a quorum's signatures. Each operator joins one, so only one can run.
    fn check_may_join(&self, plan: &Plan) -> Result<()> {
        let ancestors = plan.ledger.roster().lineage();
        let leads_here = |genesis| genesis == plan.id() || ancestors.contains(&genesis);
        for folder in self.folders.all() {
            ensure!(
                folder
                    .membership()?
                    .or(self.cluster().ok())
                    .is_none_or(leads_here)
                    && folder
                        .plan_begun()
                        .is_none_or(|it| it == plan.id().to_string()),
                "{folder} has joined another plan, or is of another cluster"
            );
        }
        Ok(())
    }

    /// It takes the operator's root key too, if the ledger names one.
    pub fn sign(&self, plan: &Plan, root: Option<&SecretKey>) -> Result<Consent> {
        self.check(plan)?;
        if let Some(named) = plan.old.root(self.me) {
            ensure!(
                root.map(SecretKey::public) == Some(named),
                "this takes the operator's root key, {named}. Name its file with `--root`"
            );
        }
        let digest = plan.ledger.genesis().digest(&plan.id());
        Ok(Consent {
            signer: self.me,
            signatures: vec![self.key.sign(&digest)],
            by_root: root.map(|root| root.sign(&digest)),
        })
    }

    /// Writes the new folders. This operator need be neither among the reporters nor among the signers.
    pub fn finish(&self, plan: &Plan, consents: &[Consent]) -> Result<()> {
        let genesis = certify(plan, consents)?;
        self.check_may_join(plan)?;
        let NodeFolders {
            runtime, control, ..
        } = &self.folders;
        if control.membership()? == Some(plan.id()) {
            // A worker's disk may have been mounted since.
            if !self.unfinished_workers(plan)?.is_empty() {
                self.finish_workers(plan)?;
            }
            return self
                .folders
                .all()
                .try_for_each(DataFolder::shelve_originals);
        }
        // The vault is replaced where it is, so no copy of a seed is left that nobody would erase.
        let is_vault = |journal: &str| journal.starts_with("vault-");
        prepare(control, plan, is_vault)?;
        let homes = self.finish_workers(plan)?;
        let (old, new) = (control.old_host(), control.host());
        let cold = self.cold_store_of(plan.old.roster().genesis());
        let kept = KeptRounds::of(control, plan.ledger.roster())?;
        let end = |deployment| kept.end(deployment);
        runtime.block_on(copy_results(&old, cold.as_ref(), &new, &plan.ledger, end))?;
        self.folders.commit_control(Contents {
            genesis,
            image: plan.image.clone(),
            seeds: self.vault.seeds.clone(),
            erased: plan.erased.clone(),
            homes,
        })?;
        self.folders
            .all()
            .try_for_each(DataFolder::shelve_originals)
    }

    fn unfinished_workers(&self, plan: &Plan) -> Result<Vec<&String>> {
        let mut unfinished = Vec::new();
        for (address, folder) in &self.folders.workers {
            if folder.membership()? != Some(plan.id()) {
                unfinished.push(address);
            }
        }
        Ok(unfinished)
    }

    fn finish_workers(&self, plan: &Plan) -> Result<Homes> {
        let unfinished = self.unfinished_workers(plan)?;
        for address in &unfinished {
            let folder = &self.folders.workers[*address];
            let kept = KeptRounds::of(folder, plan.ledger.roster())?;
            let stays =
                |journal: &str| outlasts_disaster(journal, &plan.ledger, |it| kept.contains(it));
            prepare(folder, plan, stays)?;
        }
        let inventory = Inventory::of(&self.folders, plan.ledger.roster())?;
        let mut former = self.vault.homes.clone();
        // Once the control node has joined, it alone moves shards.
        if self.folders.control.membership()? != Some(plan.id()) {
            former = inventory.homes(&former);
        }
        let homes = self.folders.homes(&plan.ledger, &former)?;
        for address in self.folders.workers.keys() {
            inventory.gather(address, &homes, &plan.ledger, (self.me, &self.key))?;
        }
        for address in unfinished {
            self.folders
                .commit_worker(address, &homes, &plan.ledger, self.me)?;
        }
        Ok(homes)
    }
}

/// Leaves nothing in the folder but the journals that stay.
fn prepare(folder: &DataFolder, plan: &Plan, stays: impl Fn(&str) -> bool) -> Result<()> {
    if !folder.is_fenced() {
        folder.begin(plan.id())?;
    }
    folder.fence_node(&stays)?;
    folder.clear(&stays)
}

fn certify(plan: &Plan, consents: &[Consent]) -> Result<SignedGenesis> {
    let statement = plan.ledger.genesis().clone();
    let digest = statement.digest(&plan.id());
    // Whoever has found the lost disks has their identity keys.
    let has_root = |consent: &&Consent| {
        let root = plan.old.root(consent.signer);
        root.is_none_or(|root| consent.by_root.is_some_and(|it| root.verify(&digest, &it)))
    };
    let consents = Vec::from_iter(consents.iter().filter(has_root).cloned());
    let signers = quorum_of(&consents, &[digest], plan.old.roster())?;
    Ok(SignedGenesis {
        history: plan.old.roster_history().clone(),
        statement,
        signatures: signers
            .iter()
            .map(|it| (it.signer, it.signatures[0]))
            .collect(),
    })
}
