//! Which of a deployment's rounds the survivors can still serve or finish: rule G6.
//!
//! One report's word suffices for a record, a book or a seed, since one survivor may be all that has
//! it. A false claim can only stall the successor, as all that is fetched is checked against the log.

use super::DisasterReport;
use bulkhead_primitives::{SeedEpoch, Shard, Window};
use bulkhead_protocol::ledger::{Deployment, Ledger, REMEMBERED_ROUNDS};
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
    /// No agreed window is void. A plan's hash covers this all the same, as it did in the last release.
    last_agreed_void: Option<Window>,
    /// How many sheets of void rounds the survivors have, saved or not.
    pub void_sheets: usize,
    /// How many auctions were listed for void rounds by postings.
    pub void_postings: usize,
    /// The kept rounds of which nobody has every record.
    pub lost_rounds: BTreeSet<u64>,
    /// The successor forgets the windows before this one, so that it waits for no lost round.
    #[serde(skip)]
    pub first_remembered: Window,
    /// The windows from this one up to the void rounds are cut.
    #[serde(skip)]
    pub first_cut: Option<Window>,
    /// The state from which the first void round would begin is not to be had, so no further round opens.
    #[serde(skip)]
    pub is_stopped: bool,
}

fn windows_of(deployment: &Deployment, round: u64) -> impl Iterator<Item = Window> {
    (0..deployment.program.form.stages).map(move |stage| Window {
        deployment: deployment.id,
        round,
        stage,
    })
}

impl Survivors<'_> {
    /// Of all of a round's stages, but for those that an earlier refounding has cut.
    fn shards_of(&self, deployment: &Deployment, round: u64) -> impl Iterator<Item = Shard> {
        let windows = windows_of(deployment, round).filter(|it| !self.ledger.is_cut(*it));
        windows.flat_map(move |window| deployment.sharding(round).shards_of(window))
    }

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
        sealed.all(|book| book.sheets == 0 || is_held(book))
    }

    fn have_records(&self, deployment: &Deployment, round: u64) -> bool {
        self.shards_of(deployment, round)
            .all(|it| self.have_record(it))
    }

    /// Whether the shard is stored, or can be computed.
    fn can_serve(&self, deployment: &Deployment, shard: Shard, first_remembered: u64) -> bool {
        let Window { round, stage, .. } = shard.window;
        let can_compute = self.have_agreed_set(shard)
            && self.have_seeds(deployment.epoch_of(round))
            && (stage > 0 || self.have_state_for(deployment, round, first_remembered));
        can_compute || self.have_record(shard)
    }

    fn can_finish(&self, deployment: &Deployment, round: u64, first_remembered: u64) -> bool {
        self.shards_of(deployment, round)
            .all(|it| self.can_serve(deployment, it, first_remembered))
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
        let is_stored = |window: &Window| {
            let mut shards = deployment.sharding(window.round).shards_of(*window);
            *window < deployment.first_open() && shards.all(|it| self.have_record(it))
        };
        let last_stored = deployment.windows().filter(is_stored).last();
        let earliest = deployment.first_remembered().round;
        let mut first = earliest;
        for round in earliest..last_stored.map_or(earliest, |it| it.round) {
            if !self.can_finish(deployment, round, first) {
                first = round + 1;
            }
        }
        first
    }

    /// For a round that cannot be kept whole. `None` if no stage of it is agreed.
    fn first_to_cut(
        &self,
        deployment: &Deployment,
        round: u64,
        first_remembered: u64,
    ) -> Option<Window> {
        let can_serve = |shard| self.can_serve(deployment, shard, first_remembered);
        let is_whole = |window: Window| {
            window < deployment.first_open()
                && deployment.sharding(round).shards_of(window).all(can_serve)
        };
        let first = windows_of(deployment, round).find(|it| !is_whole(*it))?;
        let has_begun = Window { stage: 0, ..first } < deployment.first_open();
        has_begun.then_some(first)
    }

    pub fn salvage(&self, deployment: &Deployment) -> Salvage {
        let first_open = deployment.first_open();
        let first_remembered = self.first_to_remember(deployment);
        // A round has one epoch, so it is kept whole only if all its stages are agreed.
        let agreed = 0..first_open.round;
        let mut lost_rounds =
            BTreeSet::from_iter(agreed.filter(|it| !self.have_records(deployment, *it)));
        let unstored = lost_rounds.split_off(&first_remembered);
        let hopeless = unstored
            .iter()
            .find(|it| !self.can_finish(deployment, **it, first_remembered));
        let first_broken = *hopeless.unwrap_or(&first_open.round);
        let first_cut = self.first_to_cut(deployment, first_broken, first_remembered);
        let first_void = match first_cut {
            Some(_) => first_open.round + u64::from(first_open.stage > 0),
            None => first_broken,
        };
        // After a cut, the successor's image begins one round later.
        let first_in_image = first_void.saturating_sub(REMEMBERED_ROUNDS);
        lost_rounds.extend(unstored.range(..first_in_image));
        let first_unstored = unstored.range(first_in_image..).next();
        let first_unstored = first_unstored.map_or(first_open.round.max(first_void), |it| *it);

        // The state from before a cut lacks the effects of results that stand.
        let has_state = deployment.program.form.state_key.is_some();
        let lacks_state = (has_state && first_cut.is_some())
            || !self.have_state_for(deployment, first_void, first_remembered);
        let is_stopped = lacks_state && first_void < deployment.first_future_round();

        let void_rounds = first_void..deployment.first_future_round();
        let posted = void_rounds.filter_map(|round| deployment.loads_of(round));
        Salvage {
            first_unstored,
            first_void,
            last_agreed_void: None,
            void_sheets: self.sheets_from(deployment, first_void),
            void_postings: posted.map(|it| it.runs.len()).sum(),
            lost_rounds,
            first_cut,
            is_stopped,
            first_remembered: Window {
                round: first_remembered,
                ..Window::first(deployment.id)
            },
        }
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
