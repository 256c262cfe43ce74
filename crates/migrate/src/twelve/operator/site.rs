//! One operator's steps, on its own folders: rules G13 and G14. Each may be killed and repeated.

use super::{
    Plan, Report, cold,
    folders::{self, stays},
    log::Replay,
    plan::latest_shards,
};
use crate::{
    convert,
    nodes::{Consent, node_folders::NodeFolders, quorum_of},
    twelve::{ORIGINALS, journals::Vault, protocol::genesis::Genesis},
};
use anyhow::{Context, Result, ensure};
use bulkhead_cold_store::Retention;
use bulkhead_host::Runtime;
use bulkhead_primitives::{Digest, OperatorId, Roster, SecretKey, Signed};
use bulkhead_protocol::{
    genesis::{Cluster, SignedGenesis},
    operator::Operator,
};

/// The folders of one operator, whose nodes must be stopped.
pub struct Site<'a> {
    key: SecretKey,
    me: OperatorId,
    pub(super) genesis: Genesis,
    /// With the keys in the cluster's file.
    signers: Roster,
    vault: Vault,
    folders: NodeFolders<'a>,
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
        let folders = NodeFolders::new(runtime, operator, key.public(), ORIGINALS);
        let control = &folders.control;
        let vault = folders::vault(control)?;
        let genesis = vault.genesis.as_ref().map(|it| it.statement.clone());
        let genesis = genesis.with_context(|| format!("{control} has no founded cluster"))?;
        ensure!(
            genesis.keys == cluster.first_keys(),
            "{control} is of another cluster than the cluster's file"
        );
        let signers = Roster::new(genesis.id(), cluster.keys());
        let signers = signers.context("a cluster has 4 or 7 operators, with different keys")?;
        let me = signers.operator(key.public());
        Ok(Self {
            me: me.context("this operator's key is not in the cluster's file")?,
            key,
            genesis,
            signers,
            vault,
            folders,
            cold,
        })
    }

    pub fn operator(&self) -> OperatorId {
        self.me
    }

    /// Its id, which it keeps.
    pub fn cluster(&self) -> Digest {
        self.genesis.id()
    }

    /// Whether this release may have run on its control node's folder.
    pub fn is_converted(&self) -> Result<bool> {
        self.folders.control.is_converted()
    }

    /// Changes nothing.
    pub fn report(&self) -> Result<Signed<Report>> {
        let (report, _) = self.read()?;
        Ok(Signed::new(report, &self.signers, self.me, &self.key))
    }

    fn read(&self) -> Result<(Report, Replay)> {
        let control = &self.folders.control;
        let log = folders::log_end(control)?;
        let replay = Replay::at_start(&self.genesis, &log).and_then(|mut replay| {
            replay.follow(&log.lots)?;
            Ok(replay)
        });
        let replay = replay.with_context(|| format!("{control} is damaged"))?;
        let workers = self.folders.workers.values();
        let is_here = |shard: &_| workers.clone().any(|it| folders::has_record(it, *shard));
        let report = Report {
            log,
            pending: Digest::of("pending blocks", &control.pending_blocks()?),
            records: latest_shards(&replay.ledger).filter(is_here).collect(),
        };
        Ok((report, replay))
    }

    /// `ignore` hears of each report that is false, and so left out.
    pub fn plan(
        &self,
        reports: Vec<Signed<Report>>,
        ignore: impl FnMut(OperatorId, anyhow::Error),
    ) -> Result<Plan> {
        let own = folders::log_end(&self.folders.control)?;
        let start = Replay::at_start(&self.genesis, &own)?;
        Plan::of(start, &self.signers, reports, ignore)
    }

    /// Fails unless the plan has all that this operator has voted for. Any quorum of signers has an honest one
    /// that took part in each decision, so none is left behind.
    pub fn check(&self, plan: &Plan) -> Result<()> {
        let control = &self.folders.control;
        ensure!(
            !self.vault.rebuilding,
            "{control} is an old or new disk that had not caught up, so this operator cannot vouch for a plan. \
             It can still finish once five others have signed"
        );
        let (report, replay) = self.read()?;
        ensure!(
            replay.tip.view <= plan.old.tip.view,
            "this operator's log is longer than the plan's. Run `bulkhead refound report` again, give that \
             report to all, and make a new plan"
        );
        // Then no honest operator has acted on a block that the plan lacks.
        let have_all_reported = plan.reports.len() == self.signers.committee().size()
            && plan.reports[&self.me].pending == report.pending;
        // Such a block may be final on a disk that we are not shown. If it agreed a window, to open that
        // again would put a second set of results under the same pads.
        let pending = control.pending_blocks()?;
        ensure!(
            have_all_reported || !pending.iter().any(|it| plan.old.would_be_changed_by(it)),
            "the cluster was stopped in the middle of a decision, so the plan takes every operator's latest \
             report. Otherwise start the nodes with the old release, wait until `status` succeeds, stop them, \
             and report again"
        );
        Ok(())
    }

    /// Two plans may both get a quorum's signatures. Each operator joins one, so only one can run.
    fn check_no_other_is_joined(&self, plan: &Plan) -> Result<()> {
        let control = &self.folders.control;
        let joined = control.plan_begun();
        ensure!(
            joined.is_none_or(|it| it == plan.id().to_string()),
            "{control} has been converted already, by another plan"
        );
        Ok(())
    }

    /// From here on, the old release does not start on this operator's folders.
    pub fn sign(&self, plan: &Plan) -> Result<Consent> {
        self.check_no_other_is_joined(plan)?;
        self.check(plan)?;
        // Before the signature exists, or the old log could go on beside the new one.
        self.fence()?;
        Ok(Consent {
            signer: self.me,
            signatures: vec![self.key.sign(&plan.digest())],
        })
    }

    fn fence(&self) -> Result<()> {
        for folder in self.folders.all() {
            if folders::is_of_format_12(folder)? {
                folder.fence_node(stays)?;
            }
        }
        Ok(())
    }

    /// Converts the cold store and the folders. This operator need not be among the signers.
    pub fn finish(&self, plan: &Plan, consents: &[Consent]) -> Result<()> {
        let signers = quorum_of(consents, &[plan.digest()], &self.signers)?;
        let genesis = SignedGenesis {
            statement: plan.ledger.genesis().clone(),
            signatures: Vec::from_iter(signers.iter().map(|it| (it.signer, it.signatures[0]))),
            history: convert::roster_history(plan.old.ledger.roster_history()),
        };
        self.check_no_other_is_joined(plan)?;
        self.fence()?;
        let NodeFolders {
            runtime, control, ..
        } = &self.folders;
        if !control.is_converted()? {
            control.begin(plan.id())?;
            if let Some(cold) = &self.cold {
                runtime.block_on(cold::convert(cold, plan, self.me))?;
            }
        }
        for worker in self.folders.workers.values() {
            if worker.is_fenced() && !worker.is_converted()? {
                folders::convert_worker(runtime, worker)?;
            }
        }
        if !control.is_converted()? {
            let vault = convert::vault(self.vault.clone(), genesis);
            folders::convert_control(runtime, control, &plan.image, vault)?;
        }
        folders::erase_old_seeds(runtime, control, self.vault.clone())
    }
}
