//! Looking through the rounds that this folder has missed, back to the party's admission.
//!
//! It runs beside the reading of new results, so that no offer waits for a long past.

use super::window_of;
use crate::bidder::{Bidder, TIMEOUT};
use anyhow::Result;
use bulkhead_client::Origin;
use bulkhead_primitives::Window;
use bulkhead_protocol::{ledger::BACKLOG_ROUNDS, timing};

/// After a crash, so many are looked through again at most.
const UNSAVED_ROUNDS_MAX: u64 = 64;

impl Bidder {
    fn name_in_progress(&self) -> String {
        let cluster = self.client.roster().origin().to_string();
        let deployment = self.client.welcome().deployment;
        format!(
            "{cluster:.16}-d{deployment}-p{}",
            self.client.party().to_word()
        )
    }

    /// One for each refounding, the oldest first.
    pub fn first_void_rounds(&self) -> Vec<u64> {
        let deployment = self.client.welcome().deployment;
        let ancestors = self.client.roster().lineage().0.iter();
        ancestors
            .map(|it| it.first_void_round(deployment))
            .collect()
    }

    /// Notes which rounds are missed, and declares void what a refounding has undone. It must be done before
    /// any round is read, so that an award is void before its round gives another.
    pub async fn take_up_awards(&self) -> Result<()> {
        let past = self.client.welcome().since.round..self.start.unread.round;
        self.awards
            .progress
            .resume(&self.name_in_progress(), past, &self.first_void_rounds());

        self.awards.batches.complete_index().await?;
        self.events.batches.complete_index().await?;

        let party = &self.description.party;
        let is_ours = |name: &str| window_of(name).is_some_and(|it| self.answers_for(it));
        let batches = self.awards.batches.all().clone();
        for batch in batches {
            if self.is_void_batch(&batch.source) {
                self.awards.note_void(&batch.source);
            }
            if is_ours(&batch.source) {
                self.events.announce_awards(party, &batch.source).await?;
            }
        }
        let is_void = |name: &str| is_ours(name) && self.is_void_batch(name);
        self.events.void_offers(party, is_void).await
    }

    /// For a window with news. If it is older than the lists, and this folder had no part in it, then another folder
    /// may have given that news ids.
    pub(super) async fn look_for_predecessor(&self, window: Window) -> Result<()> {
        let lineages = [&self.awards.batches.lineage, &self.events.batches.lineage];
        if window >= self.start.open || !lineages.iter().any(|it| it.is_unknown()) {
            return Ok(());
        }
        let sheets = self.client.sheets(window.round).await?;
        if sheets.iter().all(|it| it.sheet.origin == Origin::TakenBack) {
            lineages.iter().try_for_each(|it| it.note_predecessor())?;
        }
        Ok(())
    }

    /// Nobody attends a deployment that a refounding has lost, so any version answers for that.
    fn answers_for(&self, window: Window) -> bool {
        let latest = self.client.roster().lineage().0.last();
        window.deployment == self.client.welcome().deployment
            || latest.is_some_and(|it| window.deployment as usize >= it.void_from.len())
    }

    /// Ends once there are none.
    pub async fn read_missed_rounds(&self) -> Result<()> {
        let progress = &self.awards.progress;
        let name = self.name_in_progress();
        let lost_before = progress.lost_rounds(&name);
        let mut patience = TIMEOUT;
        while !progress.gaps(&name).is_empty() {
            for (count, round) in (0..).zip(progress.gaps(&name).into_iter().flatten()) {
                if count % UNSAVED_ROUNDS_MAX == 0 {
                    self.save_progress().await?;
                }
                // A record that the operators cannot read now must not hide the later ones.
                match self.host.timeout(patience, self.read_round(round)).await {
                    Some(Ok(())) => progress.note(&name, round),
                    Some(Err(error)) => self.put_off(round, error).await,
                    None => {}
                }
            }
            self.save_progress().await?;
            patience = patience.saturating_add(TIMEOUT);
        }
        for round in lost_before {
            if let Err(error) = self.ask_again_for(round).await {
                self.put_off(round, error).await;
            }
        }
        Ok(())
    }

    /// Trouble with a past round must not stop the trade in the present one.
    async fn put_off(&self, round: u64, error: anyhow::Error) {
        tracing::warn!("round {round} cannot be looked through for now: {error:#}");
        self.host.sleep(timing::RESEND_MIN).await;
    }

    /// An operator that was away may have brought what was lost.
    async fn ask_again_for(&self, round: u64) -> Result<()> {
        let bidder = self.under_opened(round).await?;
        for stage in 0..bidder.stages() {
            let window = self.window(round, stage);
            let (results, _) = self.fetch_results(window).await?;
            bidder.keep_awards(window, &results).await?;
            self.archive_if_new(window, &results).await?;
            bidder.note_whether_lost(window, results.is_lost());
        }
        self.save_progress().await
    }

    pub(super) fn note_whether_lost(&self, window: Window, is_lost: bool) {
        let progress = &self.awards.progress;
        progress.note_whether_lost(&self.name_in_progress(), self.as_lost(window), is_lost);
    }

    async fn read_round(&self, round: u64) -> Result<()> {
        let bidder = self.under_opened(round).await?;
        for stage in 0..bidder.stages() {
            let window = self.window(round, stage);
            bidder
                .keep_awards(window, &self.results(window).await?)
                .await?;
        }
        Ok(())
    }

    /// The awards and events of all its stages must be on disk.
    pub async fn note_round_read(&self, round: u64) -> Result<()> {
        self.awards.progress.note(&self.name_in_progress(), round);
        if self.awards.has_caught_up() {
            self.awards.batches.lineage.note_past_read()?;
            self.events.batches.lineage.note_past_read()?;
        }
        self.save_progress().await
    }

    async fn save_progress(&self) -> Result<()> {
        self.awards.progress.save(|| self.events.latest_ids()).await
    }

    /// Whether every round is read that was over when the agent joined, and every one since that the
    /// operators are sure to have computed.
    pub fn has_caught_up(&self) -> bool {
        let computed = self.calendar().open.round.saturating_sub(BACKLOG_ROUNDS);
        let due = computed.max(self.start.open.round);
        self.awards
            .progress
            .has_all_before(&self.name_in_progress(), due)
            && *self.awaited.borrow() >= self.start.open
    }
}
