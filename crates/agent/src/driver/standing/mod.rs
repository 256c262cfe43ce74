//! Keeping and placing [standing bids](crate::model::standing).

mod backup;
mod changing;
mod confirming;
mod counting;
mod placing;
mod recognizing;

use super::{Bidder, ListSource, arrivals::Arrival};
use crate::{
    model::{
        problem::{Doubt, Problem},
        standing::{
            Hindrances, StandingBid, backup::hashes_of, preview::Preview, suiting::Suiting,
            terms::StandingTerms, with_standing_bid,
        },
        state::Change,
    },
    store::Store,
};
use anyhow::Result;
use serde::Serialize;
use std::{ops::Deref, sync::OnceLock};
use tokio::sync::{Mutex, MutexGuard, Notify};
use utoipa::ToSchema;

const SUPERSEDED: &str = "it has been removed or changed since this folder was copied; remove it here too, or save it again";
const RESTORED: &str = "it was made on another device, and this one does not bid with it yet; check it, and save it again if that device is gone";

/// Those of one version of the rule.
pub struct StandingBids {
    store: Store,
    /// The version's first round.
    version: u64,
    /// Held while they change, and while bids are signed. So none is signed after its removal.
    list: Mutex<()>,
    /// Held while bids are placed, and from a change's first amendment until it is on disk.
    placing: Mutex<()>,
    changed: Notify,
    hindrances: parking_lot::Mutex<Hindrances>,
    /// Why the operators have refused the last backup.
    backup_setback: parking_lot::Mutex<Option<String>>,
    suiting: OnceLock<Suiting>,
}

/// All of them, the oldest first. They stay so while this is held.
struct Locked<'a> {
    all: Vec<StandingBid>,
    _guard: MutexGuard<'a, ()>,
}

#[derive(Serialize, ToSchema)]
pub struct StandingReport {
    #[serde(flatten)]
    standing: StandingBid,
    state: StandingState,
    /// Null unless it is `hindered`.
    hindrance: Option<String>,
    /// Whether a new device of the account would get it as it is now.
    backed_up: bool,
    /// Why not, if the operators have refused.
    backup_refusal: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum StandingState {
    Bidding,
    /// It has room for bids that it cannot place. Its `hindrance` says why.
    Hindered,
    /// An earlier round's results must be counted first.
    AwaitingResults,
    /// It has reached its cap. Until it expires or is removed, no other standing bid bids within its limits.
    Full,
    Expired,
}

impl Deref for Locked<'_> {
    type Target = Vec<StandingBid>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl StandingBids {
    pub fn new(store: Store, version: u64) -> Self {
        Self {
            store,
            version,
            list: Mutex::default(),
            placing: Mutex::default(),
            changed: Notify::new(),
            hindrances: Default::default(),
            backup_setback: Default::default(),
            suiting: OnceLock::new(),
        }
    }

    /// Has the agent drop what it is placing, and look at the open round anew.
    pub fn look_again(&self) {
        self.changed.notify_one();
    }

    /// For those whose tombstones have been found.
    pub async fn supersede_if(&self, has_ended: impl Fn(&str) -> bool) -> Result<()> {
        let all = self.lock().await;
        let mut next = all.clone();
        for standing in &mut next {
            standing.is_superseded |= has_ended(&standing.tombstone_name());
        }
        if next != *all {
            self.replace(all, next).await?;
            self.look_again();
        }
        Ok(())
    }

    async fn lock(&self) -> Locked<'_> {
        let _guard = self.list.lock().await;
        // A change whose caller has hung up may still be on its way to the disk.
        self.store.at_rest().await;
        let all = self
            .store
            .state()
            .market
            .orders(self.version)
            .standing
            .clone();
        Locked { all, _guard }
    }

    /// The disk comes first, so that nothing is bid on terms that a restart would forget.
    async fn replace(&self, _all: Locked<'_>, next: Vec<StandingBid>) -> Result<()> {
        self.store.make(Change::Standing(self.version, next)).await
    }

    /// The same, and in the same write it has tombstones sent for the `ended` names.
    async fn replace_ending(
        &self,
        _all: Locked<'_>,
        next: Vec<StandingBid>,
        ended: Vec<String>,
    ) -> Result<()> {
        let changes = vec![Change::Ended(ended), Change::Standing(self.version, next)];
        self.store.change(|_| Ok(changes)).await
    }
}

impl Bidder {
    pub async fn standing_reports(&self) -> Vec<StandingReport> {
        let all = self.standing.lock().await.clone();
        let open = self.calendar().open;
        let hindrances = self.standing.hindrances.lock().clone();
        let kept = self
            .store
            .state()
            .market
            .orders(self.first_round)
            .backed_up
            .clone();
        let kept = kept.unwrap_or_default();
        let hashes = hashes_of(&all);
        let backup_setback = self.standing.backup_setback.lock().clone();
        let report = |standing: StandingBid| {
            let backed_up = kept.get(&standing.name) == hashes.get(&standing.name);
            let mut hindrance = None;
            let state = if standing.is_expired(self.client.exchange_time()) {
                StandingState::Expired
            } else if standing.is_superseded {
                hindrance = Some(
                    if standing.is_restored {
                        RESTORED
                    } else {
                        SUPERSEDED
                    }
                    .into(),
                );
                StandingState::Hindered
            } else if standing.wins_left() == 0 {
                StandingState::Full
            } else if standing.uncounted_round < open.round {
                StandingState::AwaitingResults
            } else if let Some(reason) = hindrances.get(&standing.name) {
                hindrance = Some(reason.clone());
                StandingState::Hindered
            } else {
                StandingState::Bidding
            };
            StandingReport {
                standing,
                state,
                hindrance,
                backed_up,
                backup_refusal: backup_setback.clone().filter(|_| !backed_up),
            }
        };
        all.into_iter().map(report).collect()
    }

    /// Refuses what [`Self::put_standing_bid`] would, but for matching no auction.
    pub async fn rehearse_standing_bid(
        &self,
        standing: StandingBid,
        must_be_new: bool,
    ) -> Result<Preview, Problem> {
        let edit = |all: &[StandingBid]| with_standing_bid(all, &standing, must_be_new);
        self.amend_open_bids(&edit, true).await?;
        self.preview(standing.terms).await
    }

    /// Gives it as it is kept, which for a change is with the wins that it had.
    pub async fn put_standing_bid(
        &self,
        arrival: Arrival,
        standing: StandingBid,
        must_be_new: bool,
        may_match_none: bool,
    ) -> Result<StandingBid, Problem> {
        let edit = |all: &[StandingBid]| with_standing_bid(all, &standing, must_be_new);
        let has_its_price = |it: &StandingBid| {
            it.name == standing.name && it.terms.bids_the_same_as(&standing.terms)
        };
        if !may_match_none && !self.standing.lock().await.iter().any(has_its_price) {
            let preview = self.preview(standing.terms.clone()).await?;
            if preview.matches == 0 {
                let reason = format!(
                    "{} No open auction matches, so it was not kept",
                    preview.summary
                );
                return Err(Problem::in_doubt(
                    &reason,
                    [Doubt::Unmatched].into(),
                    Vec::new(),
                ));
            }
        }

        arrival.turn(None).await?;
        self.standing.look_again();
        let _placing = self.standing.placing.lock().await;
        let before = self.standing.lock().await.clone();
        let before = before.into_iter().find(|it| it.name == standing.name);
        self.amend_open_bids(&edit, false).await?;
        // If no open bid was at stake, its copies are yet to be stopped.
        if let Some(before) = before.filter(|it| it.is_narrowed_by(&standing.terms)) {
            let is_same = |it: &StandingBid| it.tombstone_name() == before.tombstone_name();
            if self.standing.lock().await.iter().any(is_same) {
                self.stop_copies_of(&before.name).await?;
                self.tombstones.give_time_to_save().await;
            }
        }
        let all = self.standing.lock().await;
        let (next, kept) = edit(&all)?;
        self.standing.replace(all, next).await?;
        self.standing.look_again();
        Ok(kept)
    }

    /// Gives those that remain.
    pub async fn remove_standing_bid(
        &self,
        arrival: Arrival,
        name: &str,
    ) -> Result<Vec<StandingBid>, Problem> {
        arrival.turn(None).await?;
        let all = self.standing.lock().await;
        let (removed, next): (Vec<_>, Vec<_>) = all.iter().cloned().partition(|it| it.name == name);
        let ended = removed.iter().map(StandingBid::tombstone_name).collect();
        self.standing
            .replace_ending(all, next.clone(), ended)
            .await?;
        self.standing.look_again();
        drop(arrival);
        self.tombstones.give_time_to_save().await;
        Ok(next)
    }

    async fn preview(&self, terms: StandingTerms) -> Result<Preview, Problem> {
        let round = self.calendar().open.round;
        let auctions = self.auctions(round, ListSource::Operators).await?;
        let engine = self.client.engine().clone();
        let suiting = self.suiting();
        let previewing = move || Preview::of(terms, engine.interface(), &suiting, round, auctions);
        Ok(self.host.compute(previewing).await)
    }

    fn suiting(&self) -> Suiting {
        let new = || Suiting::new(self.client.engine().program(), self.client.party());
        self.standing.suiting.get_or_init(new).clone()
    }
}
