//! Which of a deployment's rounds the survivors can still serve or finish: rule G6.
//!
//! One report's word suffices for a record, a book or a seed, since one survivor may be all that has
//! it. A false claim can only stall the successor, as all that is fetched is checked against the log.

use super::DisasterReport;
use anyhow::{Result, ensure};
use bulkhead_primitives::{SeedEpoch, Shard, Window};
use bulkhead_protocol::{
    ledger::{Deployment, Ledger},
    posting::PostingFate,
};
use bulkhead_worker::refounding::Holdings;
use serde::Serialize;
use std::{collections::BTreeSet, iter::successors};

/// All that the reports claim to have.
pub(super) struct Survivors<'a> {
    /// The longest that any of them shows, as its image has it.
    pub ledger: &'a Ledger,
    pub reports: Vec<&'a DisasterReport>,
}

/// What becomes of one deployment.
#[derive(Serialize)]
pub(super) struct Salvage {
    /// The successor computes the rounds from this one up to the void ones, on their agreed bids.
    pub first_unstored: u64,
    pub first_void: u64,
    /// The last window that is void although it was agreed. Somebody may have its results.
    pub last_agreed_void: Option<Window>,
    /// How many sheets of void rounds the survivors have, saved or not.
    pub void_sheets: usize,
    /// How many auctions were listed for void rounds by postings.
    pub void_postings: usize,
    /// The kept rounds of which nobody has every record.
    pub lost_rounds: BTreeSet<u64>,
}

impl Survivors<'_> {
    pub fn have_seeds(&self, epoch: SeedEpoch) -> bool {
        let is_held = |it| self.reports.iter().any(|of| of.commitments.contains(it));
        let commitments = self.ledger.seed_commitments(epoch);
        commitments.is_some_and(|all| all.iter().all(is_held))
    }

    fn holdings(&self, shard: Shard) -> impl Iterator<Item = &Holdings> {
        let key = (shard.window.deployment, shard.index);
        self.reports
            .iter()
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
        self.have_record(shard) || sealed.all(|book| book.sheets == 0 || is_held(book))
    }

    pub fn salvage(&self, deployment: &Deployment) -> Result<Salvage> {
        let shards = |window: Window| deployment.sharding(window.round).shards_of(window);
        let first_open = deployment.first_open();
        let windows = successors(Some(Window::first(deployment.id)), |it| {
            Some(deployment.after(*it))
        });
        let mut lost_rounds = BTreeSet::new();
        let mut first_unstored = first_open.round;
        // A round has one epoch, so it is kept only if all its stages are agreed.
        let mut first_void = first_open.round;
        for window in windows.take_while(|it| it.round < first_open.round) {
            if shards(window).all(|it| self.have_record(it)) {
                continue;
            }
            if window < deployment.first_remembered() {
                lost_rounds.insert(window.round);
                continue;
            }
            first_unstored = first_unstored.min(window.round);
            let has_bids = shards(window).all(|it| self.have_agreed_set(it));
            if !has_bids || !self.have_seeds(deployment.epoch_of(window.round)) {
                first_void = window.round;
                break;
            }
        }

        let is_finished = deployment.has_ended() && first_unstored == first_open.round;
        if let Some(round) = first_unstored.checked_sub(1)
            && deployment.program.form.state_key.is_some()
            && !is_finished
        {
            ensure!(
                !lost_rounds.contains(&round) && self.have_seeds(deployment.epoch_of(round)),
                "these reports lack the secret state that round {round} of {} has left, or its seeds. It takes another operator's report",
                deployment.program.name
            );
        }

        let last_agreed = first_open.previous(deployment.program.form.stages);
        let void_rounds = first_void..deployment.first_future_round();
        let posted = void_rounds.filter_map(|round| deployment.posted(round));
        let fates = posted.flat_map(|it| &it.postings).map(|(_, it)| it.fate);
        Ok(Salvage {
            first_unstored,
            first_void,
            last_agreed_void: last_agreed.filter(|it| it.round >= first_void),
            void_sheets: self.sheets_from(deployment, first_void),
            void_postings: fates
                .filter(|it| matches!(it, PostingFate::Listed(_)))
                .count(),
            lost_rounds,
        })
    }

    fn sheets_from(&self, deployment: &Deployment, round: u64) -> usize {
        let holdings = self.reports.iter().flat_map(|it| it.shards.values());
        let mut sheets = BTreeSet::new();
        for (window, books) in holdings.flat_map(|it| &it.books) {
            if window.deployment == deployment.id && window.round >= round {
                sheets.extend(books.sheets.iter().copied());
            }
        }
        sheets.len()
    }
}
