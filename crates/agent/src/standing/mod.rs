//! Standing bids: the agent bids for its party in every round, until an expiry or a cap on wins.
//!
//! The cap is on all that the party wins within a standing bid's limits. Two rules keep it:
//!
//! 1. Nothing is placed in a round until the wins of all earlier rounds are counted.
//! 2. Every open auction within the limits in which the party holds a bid counts as won, whoever
//!    placed that bid.
//!
//! Nothing records what was placed. The party's own sheets say so, and those are durable before they
//! are sent and come back from the operators after a lost disk. Wins are counted from the results, in
//! the same write that moves on to the next round, so a crash counts none twice.

mod confirming;
mod preview;
mod routes;
mod terms;
#[cfg(test)]
mod tests;

pub use routes::routes;
pub use terms::winning_output;

use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    bids::Bid,
    files,
    problem::Problem,
    program::Auction,
    results::Results,
};
use anyhow::Result;
use bulkhead_client::Order;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Time, Window};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, convert::Infallible, path::PathBuf, sync::Arc, time::Duration};
use terms::StandingTerms;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};
use utoipa::ToSchema;

/// An administrator may list more auctions while a round is open, and a withdrawal makes room.
const LOOK_AGAIN: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize, ToSchema)]
struct StandingBid {
    name: String,
    terms: StandingTerms,
    /// Auctions won within its limits, from the round in which it was made.
    won: u32,
    /// The first round whose wins are not yet in `won`.
    uncounted_round: u64,
}

type Locked = OwnedMutexGuard<Vec<StandingBid>>;

pub struct StandingBids {
    file: PathBuf,
    /// Oldest first, as on disk. It is held while bids are signed, so none is signed after its removal.
    all: Arc<Mutex<Vec<StandingBid>>>,
    changed: Notify,
}

impl StandingBids {
    pub fn open(file: PathBuf) -> Result<Self> {
        Ok(Self {
            all: Arc::new(Mutex::new(
                files::read_checked_blocking(&file)?.unwrap_or_default(),
            )),
            file,
            changed: Notify::new(),
        })
    }

    async fn lock(&self) -> Locked {
        self.all.clone().lock_owned().await
    }

    /// The disk comes first, so that nothing is bid on terms that a restart would forget.
    async fn replace(&self, all: Locked, next: Vec<StandingBid>) -> Result<Locked> {
        files::replace_checked(self.file.clone(), all, next).await
    }
}

impl StandingBid {
    fn is_expired(&self, at: Time) -> bool {
        self.terms.expiry_micros() < Some(at.unix_micros)
    }

    /// In how many auctions within its limits the party's bids may count.
    fn at_stake(&self, interface: &Interface, auctions: &[Auction], held: &[Bid]) -> usize {
        let counting = held
            .iter()
            .filter(|bid| bid.input == self.terms.input && bid.may_count());
        let counting: BTreeSet<_> = counting.map(|bid| bid.auction).collect();
        let mut at_stake = counting.len();
        // Only an auction that is known to be outside the limits is let off: the listing may be
        // incomplete while the operators are out of reach.
        for auction in auctions {
            if counting.contains(&auction.auction)
                && !self.terms.covers(interface, &auction.parameters)
            {
                at_stake -= 1;
            }
        }
        at_stake
    }

    /// Adds the wins of its uncounted round, given the results of each stage.
    fn count(&mut self, stages: &[Results], interface: &Interface, party: &str) {
        let named = |name: &String| interface.outputs.iter().find(|output| output.name == *name);
        let stage = match self.terms.won_by.as_ref().and_then(named) {
            Some(output) => usize::from(output.stage),
            None => stages.len() - 1,
        };
        self.uncounted_round += 1;
        for result in &stages[stage].auctions {
            if self.terms.covers(interface, &result.parameters) && self.terms.is_won(result, party)
            {
                self.won = self.won.saturating_add(1);
            }
        }
    }
}

/// The bids to place in `window`, in auctions taken in the order given.
fn choose(
    all: &[StandingBid],
    interface: &Interface,
    window: Window,
    close: Time,
    auctions: &[Auction],
    held: &[Bid],
) -> Vec<Order> {
    let live: Vec<_> = all.iter().filter(|it| !it.is_expired(close)).collect();
    let mut room = Vec::new();
    for standing in &live {
        let at_stake = standing.at_stake(interface, auctions, held);
        let left = standing.terms.wins_max.saturating_sub(standing.won) as usize;
        // An earlier round may yet bring wins.
        let is_counted = standing.uncounted_round == window.round;
        room.push(if is_counted {
            left.saturating_sub(at_stake)
        } else {
            0
        });
    }
    // What the party has said by hand stands, even if it was a withdrawal.
    let taken: BTreeSet<_> = held.iter().map(|bid| (bid.auction, &bid.input)).collect();

    let mut orders = Vec::new();
    for auction in auctions {
        for (input, declared) in (0..).zip(&interface.inputs) {
            let name = &declared.name;
            let is_open =
                declared.stage == window.stage && auction.takes_standing_bid(interface, name);
            if !is_open || taken.contains(&(auction.auction, name)) {
                continue;
            }
            let covers = |terms: &StandingTerms| {
                terms.input == *name && terms.covers(interface, &auction.parameters)
            };
            let covering: Vec<_> = (0..live.len())
                .filter(|&index| covers(&live[index].terms))
                .collect();
            // A win here counts against each of them, so each must have room.
            if covering.is_empty() || covering.iter().any(|&index| room[index] == 0) {
                continue;
            }
            let oldest = &live[covering[0]].terms;
            let Some(value) = oldest.value_for(interface, &auction.parameters) else {
                continue;
            };
            for index in covering {
                room[index] -= 1;
            }
            orders.push(Order {
                auction: auction.auction,
                input,
                slot: 0,
                version: None,
                value: Some(value),
            });
        }
    }
    orders
}

impl Bidder {
    /// Ends only if the disk fails.
    pub async fn place_standing_bids(&self) -> Result<Infallible> {
        let mut awaited = self.awaited.subscribe();
        loop {
            let unpublished_round = awaited.borrow_and_update().round;
            self.count_wins(unpublished_round).await?;
            // The problem may quote a bid, so it is not logged.
            if self.place_in_open_window().await.is_err() {
                tracing::warn!("standing bids could not be placed, and will be tried again");
            }
            tokio::select! {
                biased;
                () = self.standing.changed.notified() => {}
                _ = awaited.changed() => {}
                () = self.host.sleep(LOOK_AGAIN) => {}
            }
        }
    }

    /// Counts those of all rounds before this one.
    async fn count_wins(&self, unpublished_round: u64) -> Result<()> {
        loop {
            let all = self.standing.lock().await;
            let uncounted = all.iter().map(|it| it.uncounted_round).min();
            // Results may have to be fetched, and a removal must not wait for the operators.
            drop(all);
            let Some(round) = uncounted.filter(|round| *round < unpublished_round) else {
                return Ok(());
            };
            let mut stages = Vec::new();
            for stage in 0..self.stages() {
                stages.push(self.results(self.window(round, stage)).await?);
            }
            let all = self.standing.lock().await;
            let mut next = all.clone();
            for standing in next.iter_mut().filter(|it| it.uncounted_round == round) {
                standing.count(&stages, self.interface(), &self.description.party);
            }
            self.standing.replace(all, next).await?;
        }
    }

    async fn place_in_open_window(&self) -> Result<(), Problem> {
        if self.client.is_revoked() {
            return Ok(());
        }
        let Some((window, close)) = self.client.current_window() else {
            return Ok(());
        };
        if window.round < self.client.first_round_of_key() {
            return Ok(());
        }
        self.confirm_standing_bids(window).await?;
        // A window that is closed by hand has no time to compare an expiry with.
        let close = if close == Time::NEVER {
            self.host.wall_clock()
        } else {
            close
        };
        let is_due = |it: &StandingBid| {
            it.uncounted_round == window.round
                && it.won < it.terms.wins_max
                && !it.is_expired(close)
        };
        if !self.standing.lock().await.iter().any(is_due) {
            return Ok(());
        }
        let mut auctions = self.auctions(window.round, ListSource::Operators).await?;
        // In the listing's order, every carrier's few bids would go to the same few auctions.
        auctions.shuffle(&mut rand::rng());
        let choose = |all: &[StandingBid], held: &[Bid]| {
            choose(all, self.interface(), window, close, &auctions, held)
        };
        self.sign_chosen(window, choose).await
    }

    /// Sends what `choose` picks, given the standing bids and all that the party holds in the round.
    async fn sign_chosen(
        &self,
        window: Window,
        choose: impl Fn(&[StandingBid], &[Bid]) -> Vec<Order>,
    ) -> Result<(), Problem> {
        // Taking stock takes over from any other process of the party, so it needs a reason.
        let held = self.open_bids(window.round).await?;
        if choose(&self.standing.lock().await, &held).is_empty() {
            return Ok(());
        }
        let stock = self.host.timeout(TIMEOUT, self.client.take_stock(window));
        stock.await.ok_or_else(Problem::unreachable)?;
        // From here on we outrank every other process, so the folder must have all that they have saved.
        self.open_bids(window.round).await?;

        let all = self.standing.lock().await;
        let _alone = self.signing.write().await;
        // A sheet is reported only once it is durable.
        self.client.flush().await.map_err(anyhow::Error::from)?;
        let orders = choose(&all, &self.bids_in_folder(window.round).await?);
        // Otherwise another process has taken over again, and its bids are not in that list.
        if !orders.is_empty() && self.client.has_reserved(window) {
            let submitted = self
                .host
                .timeout(TIMEOUT, self.client.submit(window, orders))
                .await;
            submitted
                .ok_or_else(Problem::unreachable)?
                .map_err(anyhow::Error::from)?;
        }
        Ok(())
    }
}
