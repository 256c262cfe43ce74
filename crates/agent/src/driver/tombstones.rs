//! Sending [tombstones](crate::model::tombstones), and heeding those of the party's other folders.

use super::{AgentContext, Bidder, TIMEOUT};
use crate::{
    model::{
        problem::Problem,
        state::{Change, State},
        tombstones::Position,
    },
    store::Store,
};
use anyhow::Result;
use bulkhead_client::Fate;
use bulkhead_host::Host;
use bulkhead_protocol::timing;
use futures::{StreamExt, stream};
use std::{convert::Infallible, time::Duration};
use tokio::sync::watch;

/// How many missed rounds are read at once.
const ROUNDS_AT_ONCE: usize = 32;
/// A removal holds in this folder at once. So in an outage its answer waits no longer than this for the operators.
const PATIENCE: Duration = Duration::from_secs(3);

/// Clones share everything.
#[derive(Clone)]
pub struct TombstoneKeeper {
    host: Host,
    store: Store,
    /// The latest round that this process has read, with all before it.
    read: watch::Sender<Option<u64>>,
    /// Whether a token of this folder can have been revoked since it was written.
    may_be_behind: bool,
}

impl TombstoneKeeper {
    pub fn new(host: Host, store: Store) -> Self {
        let may_be_behind = store.state().tombstones.position.is_some();
        Self {
            host,
            store,
            read: watch::Sender::new(None),
            may_be_behind,
        }
    }

    pub async fn until_saved(&self) {
        let is_saved = |state: &State| state.tombstones.unsent.is_empty().then_some(());
        self.store.until(is_saved).await;
    }

    /// Waits a little for [`Self::until_saved`].
    pub async fn give_time_to_save(&self) {
        self.host.timeout(PATIENCE, self.until_saved()).await;
    }

    /// Whether all tombstones of the rounds before this one have been applied.
    pub fn has_read_before(&self, round: u64) -> bool {
        *self.read.borrow() >= Some(round)
    }

    /// Fails until this process knows which tokens have been revoked.
    pub async fn check_caught_up(&self) -> Result<(), Problem> {
        if !self.may_be_behind {
            return Ok(());
        }
        let mut read = self.read.subscribe();
        let reading = async { read.wait_for(Option::is_some).await.is_ok() };
        let has_read = self.host.timeout(TIMEOUT, reading).await;
        has_read.map(drop).ok_or_else(Problem::unreachable)
    }
}

impl AgentContext {
    /// Ends only if the disk fails.
    pub(super) async fn keep_tombstones(&self, bidder: &Bidder) -> Result<Infallible> {
        tokio::select! {
            biased;
            outcome = self.read_tombstones(bidder) => outcome,
            outcome = bidder.send_tombstones() => outcome,
        }
    }

    async fn read_tombstones(&self, bidder: &Bidder) -> Result<Infallible> {
        let client = &bidder.client;
        let is_guarding = |state: &State| {
            let standing = &state.market.orders(bidder.first_round).standing;
            !state.tokens.is_empty() || !standing.is_empty()
        };
        let mut first = bidder.first_unread_round();
        loop {
            let calendar = bidder.calendar();
            let open = calendar.open.round;
            let was_guarding = is_guarding(&self.store.state());
            if was_guarding {
                bidder.note_position(Some(first)).await?;
                let last = calendar.last_round.map_or(open, |it| it.min(open));
                let rounds = stream::iter(first.min(last)..=last);
                let reading = rounds.map(|it| client.tombstones(it));
                let mut reading = reading.buffered(ROUNDS_AT_ONCE);
                while let Some(found) = reading.next().await {
                    let has_ended = |name: &str| found.contains(&client.tombstone_of(name));
                    if !found.is_empty() {
                        self.tokens.revoke_if(has_ended).await?;
                        bidder.standing.supersede_if(has_ended).await?;
                    }
                }
            }
            bidder.note_position(was_guarding.then_some(open)).await?;
            first = open;
            if self.tombstones.read.send_replace(Some(open)) != Some(open) {
                bidder.standing.look_again();
            }
            let has_changed = |state: &State| (is_guarding(state) != was_guarding).then_some(());
            tokio::select! {
                biased;
                _ = client.calendar_after(&calendar) => {}
                () = self.store.until(has_changed) => {}
            }
        }
    }
}

impl Bidder {
    fn first_unread_round(&self) -> u64 {
        let state = self.store.state();
        let position = state.tombstones.position.as_ref();
        if let Some(position) = position.filter(|it| it.market == self.market) {
            return position.round;
        }
        let standing = state.market.orders(self.first_round).standing.iter();
        let uncounted = standing.map(|it| it.uncounted_round);
        uncounted.fold(self.awaited.borrow().round, u64::min)
    }

    async fn note_position(&self, round: Option<u64>) -> Result<()> {
        let market = self.market.clone();
        let position = round.map(|round| Position { market, round });
        let draft = |state: &State| {
            let is_new = state.tombstones.position != position;
            let change = is_new.then_some(Change::TombstonesRead(position));
            Ok(Vec::from_iter(change))
        };
        self.store.change(draft).await
    }

    async fn send_tombstones(&self) -> Result<Infallible> {
        let client = &self.client;
        loop {
            let unsent = |state: &State| {
                let names = &state.tombstones.unsent;
                (!names.is_empty()).then(|| Vec::from_iter(names.iter().cloned()))
            };
            let names = self.store.until(unsent).await;
            let tombstones = Vec::from_iter(names.iter().map(|it| client.tombstone_of(it)));
            let calendar = self.calendar();
            let sending = async {
                let tickets = client.send_tombstones(calendar.open, &tombstones);
                for ticket in tickets.await.ok()? {
                    let verdict = ticket.verdict().await.ok()?;
                    (verdict.fate == Fate::Saved).then_some(())?;
                }
                Some(())
            };
            if sending.await.is_some() {
                self.store.make(Change::TombstonesSaved(names)).await?;
            } else {
                // Most often it was late, and goes into the next window as soon as that opens.
                let next_window = client.calendar_after(&calendar);
                self.host.timeout(timing::HEARTBEAT, next_window).await;
            }
        }
    }
}
