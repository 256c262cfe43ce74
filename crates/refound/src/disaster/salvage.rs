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
use std::collections::BTreeSet;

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
    /// The successor forgets the windows before this one, so that it waits for no lost round.
    #[serde(skip)]
    pub first_remembered: Window,
}

/// Of all of a round's stages.
fn shards_of(deployment: &Deployment, round: u64) -> impl Iterator<Item = Shard> {
    (0..deployment.program.form.stages).flat_map(move |stage| {
        let window = Window {
            deployment: deployment.id,
            round,
            stage,
        };
        deployment.sharding(round).shards_of(window)
    })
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

    fn have_records(&self, deployment: &Deployment, round: u64) -> bool {
        shards_of(deployment, round).all(|it| self.have_record(it))
    }

    fn have_bids_and_seeds(&self, deployment: &Deployment, round: u64) -> bool {
        shards_of(deployment, round).all(|it| self.have_agreed_set(it))
            && self.have_seeds(deployment.epoch_of(round))
    }

    /// Whether the secret state from which a round begins is stored, or will be computed.
    fn have_state_for(&self, deployment: &Deployment, round: u64, first_remembered: u64) -> bool {
        let Some(before) = round.checked_sub(1) else {
            return true;
        };
        let has_carry = before >= first_remembered || self.have_records(deployment, before);
        deployment.program.form.state_key.is_none()
            || (has_carry && self.have_seeds(deployment.epoch_of(before)))
    }

    /// All rounds before a stored one have been published, and must never run again. So if one of them
    /// cannot be finished, the successor forgets it, and it is lost rather than void.
    fn first_to_remember(&self, deployment: &Deployment) -> u64 {
        let agreed = deployment.first_remembered().round..deployment.first_open().round;
        let last_stored = agreed
            .clone()
            .rfind(|it| self.have_records(deployment, *it));
        let mut first = agreed.start;
        for round in agreed.start..last_stored.unwrap_or(agreed.start) {
            let can_finish = self.have_bids_and_seeds(deployment, round)
                && self.have_state_for(deployment, round, first);
            if !can_finish && !self.have_records(deployment, round) {
                first = round + 1;
            }
        }
        first
    }

    pub fn salvage(&self, deployment: &Deployment) -> Result<Salvage> {
        let first_open = deployment.first_open();
        let first_remembered = self.first_to_remember(deployment);
        // A round has one epoch, so it is kept only if all its stages are agreed.
        let agreed = 0..first_open.round;
        let mut lost_rounds =
            BTreeSet::from_iter(agreed.filter(|it| !self.have_records(deployment, *it)));
        let unstored = lost_rounds.split_off(&first_remembered);
        let first_unstored = *unstored.first().unwrap_or(&first_open.round);
        let hopeless = unstored
            .iter()
            .find(|it| !self.have_bids_and_seeds(deployment, **it));
        let first_void = *hopeless.unwrap_or(&first_open.round);

        for &round in unstored.range(..first_void).chain([&first_void]) {
            let will_run = round < deployment.first_future_round();
            ensure!(
                !will_run || self.have_state_for(deployment, round, first_remembered),
                "these reports lack the secret state that round {} of {} has left, or its seeds. It takes another operator's report",
                round - 1,
                deployment.program.name
            );
        }

        let first_void = *hopeless.unwrap_or(&deployment.first_future_round());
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
            first_remembered: Window {
                round: first_remembered,
                ..Window::first(deployment.id)
            },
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
