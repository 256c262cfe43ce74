//! One operator's steps, on its own folders: rules G1, G3 and G4. Each may be killed and repeated.

use super::{
    ORIGINALS, Plan, Rule, SiteReport,
    consent::Certified,
    entries::Genesis,
    history::Draft,
    journals::{Book, Vault},
    plan::{tree, unsettled},
};
use crate::{
    convert::same,
    eleven,
    nodes::{Consent, node_folders::NodeFolders},
};
use anyhow::{Context, Result, ensure};
use bulkhead_control::refounding::{Contents, Homes, write_results};
use bulkhead_host::Runtime;
use bulkhead_primitives::{OperatorId, Roster, SecretKey, Shard, Signed, Window, codec};
use bulkhead_protocol::{operator::Operator, results::Publication};
use bulkhead_worker::refounding::{write_book, write_record};
use std::collections::BTreeMap;

/// The folders of one operator, whose nodes must be stopped.
pub struct Site<'a> {
    key: SecretKey,
    me: OperatorId,
    pub(crate) genesis: Genesis,
    roster: Roster,
    vault: Vault,
    folders: NodeFolders<'a>,
}

impl<'a> Site<'a> {
    pub fn open(runtime: &'a Runtime, operator: &Operator, key: SecretKey) -> Result<Self> {
        let folders = NodeFolders::new(runtime, operator, key.public(), ORIGINALS);
        let control = &folders.control;
        let mut vault = control.vault()?;
        let (genesis, _) = vault
            .genesis
            .take()
            .with_context(|| format!("{control} has no founded cluster"))?;
        let roster = genesis.roster().context("the genesis has no committee")?;
        let me = roster.operator(key.public()).with_context(|| {
            format!("{control} is of a cluster that does not have this operator's key")
        })?;
        Ok(Self {
            key,
            me,
            genesis,
            roster,
            vault,
            folders,
        })
    }

    pub fn operator(&self) -> OperatorId {
        self.me
    }

    /// Changes nothing.
    pub fn report(&self) -> Result<(Signed<SiteReport>, Vec<Rule>)> {
        let log = self.folders.control.log()?;
        let ledger = eleven::Ledger::replay(&self.genesis, &log)
            .with_context(|| format!("{} is damaged", self.folders.control))?;
        let mut windows = Vec::new();
        let mut rules = Vec::new();
        for deployment in &ledger.deployments {
            let program = &deployment.program;
            rules.push(Rule {
                hash: program.hash,
                input: codec::encode(&(&program.source, &program.options)),
            });
            for drafts in deployment
                .agreed_windows()
                .filter_map(|it| self.drafts(it, program.shards))
            {
                windows.push(drafts.iter().map(Draft::result).collect());
            }
        }
        let sheets = self
            .books()?
            .into_iter()
            .flat_map(|(_, book)| book.sheets)
            .collect();
        let report = SiteReport {
            log,
            sheets,
            windows,
            erased: same(&self.vault.erased),
        };
        Ok((Signed::new(report, &self.roster, self.me, &self.key), rules))
    }

    /// `None` unless our workers have the records of all of the window's shards.
    fn drafts(&self, window: Window, shards: u16) -> Option<Vec<Draft>> {
        let record = |index| {
            self.folders
                .workers
                .values()
                .find_map(|it| it.record(window.shard(index)))
        };
        Draft::all(
            window,
            (0..shards).map(record).collect::<Option<_>>()?,
            *self.roster.genesis(),
        )
    }

    /// A shard that has moved may have one on each of several workers.
    fn books(&self) -> Result<Vec<(Shard, Book)>> {
        let mut books = Vec::new();
        for worker in self.folders.workers.values() {
            for shard in worker.shards_with_books()? {
                books.push((shard, worker.book(shard, *self.roster.genesis())?));
            }
        }
        Ok(books)
    }

    /// Fails if we have closed a window that the plan would open again. Another operator may then have
    /// its seal, and could not sign. That is better found before anybody has fenced its folders.
    pub fn check_nothing_is_closing(&self, plan: &Plan) -> Result<()> {
        for (shard, book) in self.books()? {
            let deployment = plan.old.deployment(shard.window.deployment);
            if deployment
                .zip(book.closed)
                .is_some_and(|(it, moves)| it.close_stands(shard, moves))
            {
                return Err(unsettled(
                    &plan.old,
                    shard.window,
                    "has closed at this operator, and is not published",
                ));
            }
        }
        Ok(())
    }

    /// Fails unless the plan has all that this operator has promised. Any quorum of signers has an honest
    /// one that took part in each promise, so nothing that was confirmed is left behind.
    pub fn check(&self, plan: &Plan) -> Result<()> {
        const AGAIN: &str =
            "Run `bulkhead refound report` again, give that report to all, and make a new plan";
        ensure!(
            !self.vault.rebuilding,
            "{} is an old or new disk that had not caught up, so this operator cannot vouch for a plan. It can still finish once five others have signed",
            self.folders.control
        );
        for (&(deployment, index), address) in &self.vault.homes {
            let mut is_here = false;
            for worker in self.folders.workers.values() {
                is_here |= worker.has_served(deployment, index)?;
            }
            ensure!(
                is_here,
                "the folder of the worker at {address} is empty, or is not here. Mount it, or copy it to the path that this operator's file gives"
            );
        }
        let tip = self
            .folders
            .control
            .log()?
            .last()
            .map_or(0, |lot| lot.view());
        ensure!(
            tip <= plan.old.tip.view,
            "this operator's log is longer than the plan's. {AGAIN}"
        );
        for (shard, book) in self.books()? {
            let deployment = plan.old.deployment(shard.window.deployment);
            let is_agreed = deployment.is_some_and(|it| shard.window < it.first_open);
            ensure!(
                is_agreed || book.sheets.iter().all(|it| plan.accounts_for(&it.sheet)),
                "the plan lacks bids that this operator has taken. {AGAIN}"
            );
        }
        // Such a block may be final on a disk that we are not shown. If it agreed a window, to open that
        // again would put a second set of results under the same pads.
        ensure!(
            !self
                .folders
                .control
                .pending_blocks()?
                .iter()
                .any(|it| plan.old.would_be_changed_by(it)),
            "the cluster was stopped while it decided on a close or a motion. Start every operator's nodes with \
             the old release, wait until `status` succeeds, and stop them. Then every operator reports again"
        );
        Ok(())
    }

    /// Two plans may both get a quorum's signatures. Each operator joins one, so only one can run.
    fn check_no_other_is_joined(&self, plan: &Plan) -> Result<()> {
        for folder in self.folders.all() {
            if folder.is_converted()? {
                ensure!(
                    folder.membership()? == Some(plan.id()),
                    "{folder} has been converted already, by another plan"
                );
            }
        }
        Ok(())
    }

    /// From here on, the old release does not start on this operator's folders.
    pub fn sign(&self, plan: &Plan) -> Result<Consent> {
        self.check_no_other_is_joined(plan)?;
        self.check(plan)?;
        // Before the signature exists, or the old cluster could go on beside the new one.
        self.fence()?;
        Ok(plan.consent(self.me, &self.key))
    }

    /// Writes the new folders. This operator need not be among the signers.
    pub fn finish(&self, plan: &Plan, consents: &[Consent]) -> Result<()> {
        let certified = plan.certify(consents)?;
        self.check_no_other_is_joined(plan)?;
        let homes = self.folders.homes(&plan.ledger, &self.vault.homes)?;
        self.fence()?;
        self.write_workers(plan, &certified, &homes)?;
        if !self.folders.control.is_converted()? {
            self.write_control(plan, certified, homes)?;
        }
        Ok(())
    }

    fn fence(&self) -> Result<()> {
        self.folders
            .all()
            .try_for_each(|it| it.fence_node(|_| false))
    }

    fn write_workers(&self, plan: &Plan, certified: &Certified, homes: &Homes) -> Result<()> {
        let mut hosts = BTreeMap::new();
        for (address, folder) in &self.folders.workers {
            if !folder.is_converted()? {
                folder.clear(|_| false)?;
                hosts.insert(address, folder.host());
            }
        }
        let host_of = |shard: Shard| hosts.get(&homes[&(shard.window.deployment, shard.index)]);
        for (shard, book) in &certified.books {
            if let Some(host) = host_of(*shard) {
                self.folders
                    .runtime
                    .block_on(write_book(host, *shard, book.clone()))?;
            }
        }
        for (window, published) in &certified.published {
            let tree = tree(&published.shards);
            // A worker fetches from its peers whatever we lack.
            let drafts = self
                .drafts(*window, published.shards.len() as u16)
                .unwrap_or_default();
            for (draft, cleared) in drafts.into_iter().zip(&published.shards) {
                if let Some(host) = host_of(cleared.shard)
                    && draft.result() == *cleared
                {
                    let record = draft.into_record(Publication {
                        head: published.head.clone(),
                        cleared: cleared.clone(),
                        proof: tree.prove([cleared.shard.index.into()]),
                    });
                    self.folders.runtime.block_on(write_record(host, &record))?;
                }
            }
        }
        for address in hosts.keys() {
            self.folders
                .commit_worker(address, homes, &plan.ledger, self.me)?;
        }
        Ok(())
    }

    fn write_control(&self, plan: &Plan, certified: Certified, homes: Homes) -> Result<()> {
        self.folders.control.clear(|_| false)?;
        let host = self.folders.control.host();
        let published = certified.published.into_values().collect();
        self.folders
            .runtime
            .block_on(write_results(&host, published))?;
        let signed = self.vault.signed_seeds.clone().into_iter();
        let signed = signed.map(|((epoch, _), seeds)| (epoch, seeds));
        self.folders.commit_control(Contents {
            genesis: certified.genesis,
            image: plan.image.clone(),
            seeds: self.vault.seeds.clone().into_iter().chain(signed).collect(),
            erased: same(&self.vault.erased),
            homes,
        })
    }
}
