//! How one round stands, and what the party has sent in it.

use super::{Bidder, ListSource, TIMEOUT};
use crate::model::{
    problem::Problem,
    sheets::{Sheet, highest_version},
};
use bulkhead_primitives::{Digest, Time, Window};
use bulkhead_protocol::{bidder::Calendar, timing};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct RoundState {
    round: u64,
    /// The stage that closes next. If all are over, the last.
    stage: u8,
    /// That stage's, by the operators' clocks. Null if the operators close windows by hand.
    closes_in_ms: Option<u64>,
    /// It differs for any other round, market, cluster or party. Keep it with a note about the round, to tell later
    /// whether the note still applies.
    pub key: String,
    /// The same for a note that the results before each stage have been dealt with.
    stage_keys: Vec<String>,
}

impl Bidder {
    /// The round that takes bids now, by a calendar that the operators have confirmed since the call.
    pub async fn open_round(&self) -> Result<u64, Problem> {
        // Without the operators' time, this machine's will do.
        let setting = self.client.set_clock();
        let (calendar, _) = futures::join!(
            self.host.timeout(TIMEOUT, self.client.calendar()),
            self.host.timeout(timing::SUSPECT_AFTER, setting)
        );
        let calendar = calendar.ok_or_else(Problem::unreachable)?;
        let current = self.client.current_window();
        Ok(current.map_or(calendar.open, |(window, _)| window).round)
    }

    pub fn round_state(&self, round: u64) -> RoundState {
        let calendar = self.calendar();
        let windows = (0..self.stages()).map(|stage| self.window(round, stage));
        let next = windows.clone().find(|it| !self.is_over(&calendar, *it));
        let next = next.unwrap_or(self.window(round, self.stages() - 1));
        let close = Some(calendar.close_of(next)).filter(|it| *it != Time::NEVER);
        let stage_key = |window: Window| {
            let before = window.previous(&calendar.rules).unwrap_or(window);
            self.key(before.round, window)
        };
        RoundState {
            round,
            stage: next.stage,
            closes_in_ms: close.map(|it| it.since(self.client.exchange_time()).as_millis() as u64),
            key: self.key(round, round),
            stage_keys: windows.map(stage_key).collect(),
        }
    }

    /// Until a later round is open.
    pub async fn until_over(&self, round: u64) {
        let mut calendar = self.calendar();
        while calendar.open.round <= round {
            calendar = self.client.calendar_after(&calendar).await;
        }
    }

    fn is_over(&self, calendar: &Calendar, window: Window) -> bool {
        window < calendar.open || calendar.close_of(window) <= self.client.exchange_time()
    }

    /// Folders hold these, so what is hashed never changes. A refounding keeps a key unless it has opened `round` again.
    fn key(&self, round: u64, subject: impl Serialize) -> String {
        let welcome = self.client.welcome();
        let genesis = &welcome.genesis;
        let cluster = (11u32, &genesis.keys, &genesis.nonces, &genesis.seeds);
        let place = (cluster, welcome.deployment, welcome.party, subject);
        let digest = match self.client.roster().reopened_under(self.window(round, 0)) {
            Some(reopened) => Digest::of("listed deployment", &(place, reopened)),
            None => Digest::of("listed deployment", &place),
        };
        digest.to_string()
    }

    pub async fn sheets(&self, round: u64, source: ListSource) -> Result<Vec<Sheet>, Problem> {
        // The folder may be old, and another process may have bid.
        if let ListSource::Operators = source {
            let caught_up = self.host.timeout(TIMEOUT, self.catch_up(round)).await;
            caught_up.ok_or_else(Problem::unreachable)??;
        }
        let sheets = self.client.sheets(round).await;
        let mut sheets = sheets.map_err(anyhow::Error::from)?;
        sheets.sort_by_key(highest_version);
        // The next process on this folder must not judge anew what this one has told.
        self.client.flush().await.map_err(anyhow::Error::from)?;
        let interface = self.interface();
        Ok(sheets.iter().map(|it| Sheet::of(interface, it)).collect())
    }
}
