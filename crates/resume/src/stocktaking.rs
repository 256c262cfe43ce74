//! What the survivors have between them: rule G6.
//!
//! With at most four faults they have everything. This finds what damage to their own disks has cost besides. One
//! report's word suffices, since one survivor may be all that has a thing. All that is fetched is checked against
//! the log, so a false claim can only hide a loss.

use crate::Report;
use anyhow::{Result, ensure};
use bulkhead_mpc_core::Holders;
use bulkhead_primitives::{OperatorId, SeedEpoch, Shard, Window};
use bulkhead_protocol::{
    erasure::ErasedEpochs,
    ledger::{Deployment, Ledger},
};
use bulkhead_worker::refounding::Holdings;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Survivors<'a> {
    /// As its image has it.
    pub ledger: &'a Ledger,
    pub reports: &'a BTreeMap<OperatorId, Report>,
}

/// How one deployment's agreed rounds stand.
#[derive(Default)]
pub(crate) struct Stocktaking {
    /// They lack a record, and will be computed on their agreed bids.
    pub unstored: BTreeSet<u64>,
    /// They lack a record, and cannot be computed.
    pub lost: BTreeSet<u64>,
    /// The first round that the deployment cannot go on without, and that cannot be computed. It and all later
    /// ones are among the lost.
    pub stuck: Option<u64>,
}

impl Survivors<'_> {
    /// Fails if a window may need one of them.
    pub fn lost_epochs(&self) -> Result<ErasedEpochs> {
        let needed = BTreeSet::from_iter(self.ledger.needed_epochs());
        let mut lost = ErasedEpochs::default();
        for epoch in (0..self.ledger.next_epoch()).filter(|it| !self.have_seeds(*it)) {
            // The ledger cannot see that a slow rule is done with an epoch, and an operator can.
            let is_spent = self
                .reports
                .values()
                .any(|it| it.stock.erased.contains(epoch));
            ensure!(
                is_spent || !needed.contains(&epoch),
                "no plan can be made, since these reports lack a seed of epoch {epoch}, which is still in use. Get the report of another operator that has kept its disk"
            );
            lost.insert(epoch);
        }
        Ok(lost)
    }

    fn have_seeds(&self, epoch: SeedEpoch) -> bool {
        let Some(commitments) = self.ledger.seed_commitments(epoch) else {
            // They are awaited, and a ceremony will make them.
            return true;
        };
        let mut seeds = Holders::all(self.ledger.roster().committee()).zip(commitments);
        seeds.all(|(holders, commitment)| {
            self.reports.iter().any(|(operator, report)| {
                report.stock.commitments.contains(commitment)
                    || (holders.contains(*operator) && self.can_open_parcel(*operator, epoch))
            })
        })
    }

    fn can_open_parcel(&self, operator: OperatorId, epoch: SeedEpoch) -> bool {
        self.ledger.parcels(operator).any(|(of, parcel)| {
            of == epoch
                && self.reports[&operator]
                    .stock
                    .inboxes
                    .contains(&parcel.to.inbox)
                && self.ledger.roster().key(operator) == Some(&parcel.to.identity)
        })
    }

    /// Of a round's agreed stages.
    fn shards_of(&self, deployment: &Deployment, round: u64) -> impl Iterator<Item = Shard> {
        let window = move |stage| Window {
            deployment: deployment.id,
            round,
            stage,
        };
        let windows = (0..deployment.rules().of(round).stages).map(window);
        let agreed = windows.filter(|it| *it < deployment.first_open() && !self.ledger.is_cut(*it));
        agreed.flat_map(move |window| deployment.sharding(round).shards_of(window))
    }

    fn holdings(&self, shard: Shard) -> impl Iterator<Item = &Holdings> {
        let key = (shard.window.deployment, shard.index);
        self.reports
            .values()
            .filter_map(move |it| it.shards.get(&key))
    }

    fn have_record(&self, shard: Shard) -> bool {
        self.holdings(shard).any(|it| it.has_record(shard.window))
    }

    fn have_agreed_set(&self, shard: Shard) -> bool {
        let is_held = |book| {
            let mut all = self
                .holdings(shard)
                .filter_map(|it| it.books.get(&shard.window));
            all.any(|books| books.has(book))
        };
        let mut sealed = self.ledger.seals(shard).iter().map(|it| it.statement.book);
        shard.window >= self.first_remembered(shard)
            && sealed.all(|book| book.sheets == 0 || is_held(book))
    }

    fn first_remembered(&self, shard: Shard) -> Window {
        self.ledger.deployments()[shard.window.deployment as usize].first_remembered()
    }

    fn is_published(&self, deployment: &Deployment, round: u64) -> bool {
        let published = self.reports.values().flat_map(|it| &it.stock.published);
        let mut own =
            published.filter(|it| it.deployment == deployment.id && **it < deployment.first_open());
        round < deployment.first_remembered().round
            || own.any(|it| deployment.after(*it).round > round)
    }

    pub fn take_stock(&self, deployment: &Deployment) -> Stocktaking {
        let mut stock = Stocktaking::default();
        let rounds = 0..deployment
            .first_future_round()
            .min(deployment.first_open().round + 1);
        for round in rounds {
            let shards = self.shards_of(deployment, round);
            let unstored = Vec::from_iter(shards.filter(|it| !self.have_record(*it)));
            let open = deployment.first_open();
            let has_to_begin = (open.round, open.stage) == (round, 0)
                || unstored.iter().any(|it| it.window.stage == 0);
            let follows_loss = stock.lost.last().is_some_and(|it| it + 1 == round);
            let lacks_inheritance =
                has_to_begin && follows_loss && needs_round_before(deployment, round);
            if unstored.is_empty() && !lacks_inheritance {
                continue;
            }
            let can_compute = !lacks_inheritance
                && self.have_seeds(deployment.epoch_of(round))
                && unstored.iter().all(|it| self.have_agreed_set(*it));
            if can_compute {
                stock.unstored.insert(round);
                continue;
            }
            // The ledger forgets a lost round, and so all before it.
            stock.lost.append(&mut stock.unstored);
            stock.lost.insert(round);
            // The next head would have none to follow.
            if !self.is_published(deployment, round) {
                stock.stuck = Some(round);
                stock.lost.extend(round..deployment.end_if_stopped());
                break;
            }
        }
        stock
    }
}

fn needs_round_before(deployment: &Deployment, round: u64) -> bool {
    deployment.inherits_state(round)
        || (deployment.inherits_terms(round) && !deployment.can_void_runs(round))
}
