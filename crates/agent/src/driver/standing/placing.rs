//! The task that places standing bids, and the one way in which they are signed.
//!
//! It goes by the window that the operators call open, and never by this machine's clock.

use crate::{
    driver::{Bidder, ListSource, TIMEOUT},
    model::{
        bids::Bid,
        confirming::Confirming,
        problem::Problem,
        standing::{
            Hindrances, StandingBid,
            choosing::Room,
            live_at,
            market::{self, Market},
            quota,
        },
    },
};
use anyhow::Result;
use bulkhead_client::{Counted, Error, Order, Progress};
use bulkhead_primitives::Window;
use bulkhead_protocol::{sheet::Refusal, timing};
use rand::RngExt;
use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

/// An administrator may list more auctions while a round is open, and a withdrawal makes room.
const LOOK_AGAIN: Duration = Duration::from_secs(10);

/// What came of an attempt to sign.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Signed {
    /// There was nothing to sign, or else no quota for it.
    Nothing(Option<Refusal>),
    Something,
    /// Another process of the party has taken over, or the standing bids have changed.
    Overtaken,
}

/// What becomes of a plan that changes no bid.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Empty {
    Skipped,
    /// It still replaces the standing bids that this folder has not seen.
    Signed,
}

/// The last market, and how many auctions were listed and what was followed when it was made.
type KeptMarket = Option<(Arc<Market>, usize, u64)>;

impl Bidder {
    /// Ends only if the disk fails.
    pub async fn place_standing_bids(&self) -> Result<Infallible> {
        let mut awaited = self.awaited.subscribe();
        let mut kept = None;
        loop {
            let unpublished_round = awaited.borrow_and_update().round;
            let is_counted = self.count_wins(unpublished_round).await?;
            let calendar = self.calendar();
            tokio::select! {
                biased;
                () = self.standing.changed.notified() => {}
                _ = awaited.changed() => {}
                () = self.host.sleep(timing::HEDGE), if !is_counted => {}
                _ = self.client.calendar_after(&calendar) => {}
                never = self.keep_placing(calendar.open, &mut kept) => match never {},
            }
        }
    }

    async fn keep_placing(&self, window: Window, kept: &mut KeptMarket) -> Infallible {
        loop {
            self.client.until_awake().await;
            let began = self.host.now();
            let placing = self.standing.placing.lock().await;
            let all = self.standing.lock().await.clone();
            let mut hindrances = Hindrances::new();
            let outcome = self.place(window, &all, kept, &mut hindrances).await;
            drop(placing);
            let pause = match outcome {
                Ok(Signed::Nothing(_) | Signed::Something) => LOOK_AGAIN,
                Ok(Signed::Overtaken) => timing::HEDGE,
                // One that has waited for the operators in vain goes on waiting at once.
                Err(_) => LOOK_AGAIN.saturating_sub(self.host.now().since(began)),
            };
            let has_signed = matches!(outcome, Ok(Signed::Something));
            if let Err(problem) = outcome {
                // The problem may quote a bid, so it is shown to the owner and is not logged.
                let reason = problem.into_error().to_string();
                hindrances.extend(all.into_iter().map(|it| (it.name, reason.clone())));
            }
            *self.standing.hindrances.lock() = hindrances;
            // Two folders that looked at the same moments would keep overtaking each other.
            let pause = self.host.rng().random_range(pause / 2..=pause);
            tokio::select! {
                biased;
                () = self.host.sleep(pause) => {}
                () = self.until_answered(window.round), if has_signed => {}
            }
        }
    }

    /// Waits until the operators have taken or turned down all that is on its way.
    pub(super) async fn until_answered(&self, round: u64) {
        let is_unanswered =
            |it: &Progress| it.fate.is_none() && !it.objection.is_some_and(Refusal::is_objection);
        while let Ok(sheets) = self.client.sheets(round).await
            && sheets.iter().any(is_unanswered)
        {
            self.host.sleep(timing::BACKOFF_MIN).await;
        }
    }

    async fn place(
        &self,
        window: Window,
        all: &[StandingBid],
        kept: &mut KeptMarket,
        hindrances: &mut Hindrances,
    ) -> Result<Signed, Problem> {
        let is_due = all.iter().any(|it| it.uncounted_round == window.round);
        // This folder may be a backup, whose standing bids have been removed since.
        if !is_due || !self.tombstones.has_read_before(window.round) {
            return Ok(Signed::Nothing(None));
        }
        self.check_admitted()?;
        self.check_open(window).await?;
        let confirmed = self.confirm_standing_bids(window, all).await?;
        let Signed::Nothing(unconfirmed) = confirmed else {
            return Ok(confirmed);
        };
        if let Some(reason) = unconfirmed {
            hindrances.extend(all.iter().map(|it| (it.name.clone(), reason.to_string())));
        }
        let live = self.live_in(window, all);
        let stage_of = |it: &StandingBid| {
            let input = self.input(&it.terms.input).ok()?;
            Some(self.interface().inputs[usize::from(input)].stage)
        };
        if !(live.iter()).any(|it| it.wins_left() > 0 && stage_of(it) == Some(window.stage)) {
            return Ok(confirmed);
        }

        let Some(all) = &self.note_live(window.round, all, &live).await? else {
            return Ok(Signed::Overtaken);
        };
        let market = self.current_market(window, live, kept).await?;
        let from = market.clone();
        let is_foreign = |bid: &Bid| bid.author.is_other_folder();
        let excess = move |held: &[Bid]| from.to_withdraw(held, is_foreign, |_| true);
        let withdrawn = self.sign_chosen(window, all, excess).await?;
        if !matches!(withdrawn, Signed::Nothing(_)) {
            return Ok(withdrawn);
        }
        self.check_not_suspended(window)?;
        let ahead = self.at_stake_ahead(&market).await?;
        let from = market.clone();
        let beside = ahead.clone();
        let placed = self.sign_chosen(window, all, move |held| from.to_place(held, &beside));
        let placed = placed.await?;
        if let Signed::Nothing(over_quota) = placed {
            let held = self.bids_in_folder(window.round).await?;
            let finding = move || market.hindrances(&held, &ahead, over_quota);
            hindrances.extend(self.host.compute(finding).await);
        }
        Ok(placed)
    }

    /// Nothing tells later when a bid was placed, or when a window was closed by hand. So the disk keeps which
    /// standing bids have had a say in the round. Gives all as they are then, unless they are not the `expected` ones.
    async fn note_live(
        &self,
        round: u64,
        expected: &[StandingBid],
        live: &[StandingBid],
    ) -> Result<Option<Vec<StandingBid>>> {
        // Only confirming needs it.
        if Confirming::of(self.interface()).is_none() {
            return Ok(Some(expected.to_vec()));
        }
        let all = self.standing.lock().await;
        if *all != expected {
            return Ok(None);
        }
        let names = BTreeSet::from_iter(live.iter().map(|it| &it.name));
        let mut next = all.clone();
        for standing in next.iter_mut().filter(|it| names.contains(&it.name)) {
            standing.last_live_round = Some(round);
        }
        if next != *all {
            self.standing.replace(all, next.clone()).await?;
        }
        Ok(Some(next))
    }

    /// For each of the market's standing bids, how many auctions within its limits the party may win by what it has
    /// bid in the next round, which is open too. It is empty if there are no such bids.
    async fn at_stake_ahead(&self, market: &Market) -> Result<Vec<i64>, Problem> {
        let next = self.window(market.window.round + 1, 0);
        // Those bids are for another version, under which these standing bids have ended.
        if self.client.rules().begins_at(next.round) {
            return Ok(Vec::new());
        }
        let caught_up = self.host.timeout(TIMEOUT, self.catch_up(next.round)).await;
        caught_up.ok_or_else(Problem::unreachable)??;
        let held = self.bids_in_folder(next.round).await?;
        if held.is_empty() {
            return Ok(Vec::new());
        }
        let ahead = self.market_of(next, market.standing.clone(), ListSource::Operators);
        let ahead = ahead.await?;
        let counting = move || {
            let left = ahead.standing.iter().zip(Room::beside(&ahead, &held).left);
            Vec::from_iter(left.map(|(it, left)| i64::from(it.wins_left()) - left))
        };
        Ok(self.host.compute(counting).await)
    }

    /// Those that have not expired by the window's close.
    pub(super) fn live_in(&self, window: Window, all: &[StandingBid]) -> Vec<StandingBid> {
        live_at(self.due_close(window), all)
    }

    /// A market is made anew only if something in it has changed.
    async fn current_market(
        &self,
        window: Window,
        live: Vec<StandingBid>,
        kept: &mut KeptMarket,
    ) -> Result<Arc<Market>, Problem> {
        let followed = self.following_revision();
        let listed = self.listing_with_loads(window.round).await?.len();
        let held = self.bids_in_folder(window.round).await?;
        if let Some((market, was_listed, was_followed)) = kept
            && (market.window, *was_listed, *was_followed) == (window, listed, followed)
            && market.standing == live
            && held.iter().all(|bid| market.lot(bid.auction).is_some())
        {
            return Ok(market.clone());
        }
        let market = self.market_of(window, live, ListSource::Operators).await?;
        *kept = Some((market.clone(), listed, followed));
        Ok(market)
    }

    pub(super) async fn market_of(
        &self,
        window: Window,
        live: Vec<StandingBid>,
        source: ListSource,
    ) -> Result<Arc<Market>, Problem> {
        let mut auctions = self.auctions(window.round, source).await?;
        let listed_at_opening = self.client.listed_at_opening(window.round);
        let group_parameters = &self.description.group_parameters;
        let has_whole_groups = self
            .following()
            .keys()
            .all(|it| group_parameters.contains(it));
        let engine = self.client.engine().clone();
        let party = self.client.party();
        let suiting = self.suiting();
        let making = move || {
            market::mix(&mut auctions, party, window.round, listed_at_opening);
            let program = &engine.program().program;
            Market::new(program, suiting, window, live, auctions, has_whole_groups)
        };
        Ok(Arc::new(self.host.compute(making).await))
    }

    /// Sends what `choose` picks, given all that the party holds in the round. It picks either bids or
    /// withdrawals. Nothing is sent unless the standing bids are still the `expected` ones.
    pub(super) async fn sign_chosen(
        &self,
        window: Window,
        expected: &[StandingBid],
        choose: impl Fn(&[Bid]) -> Vec<Order> + Clone + Send + Sync + 'static,
    ) -> Result<Signed, Problem> {
        // Taking stock takes over from any other process of the party, so it needs a reason.
        self.take_in_sheets(window.round).await?;
        let counted = self
            .client
            .counted(window)
            .await
            .map_err(anyhow::Error::from)?;
        let (orders, over_quota) = self
            .choose_within_quota(window, &counted, choose.clone())
            .await?;
        if orders.is_empty() {
            return Ok(Signed::Nothing(over_quota));
        }
        self.sign_plan(window, expected, choose, Empty::Skipped)
            .await
    }

    /// Takes back the other folders' sheets, and heeds the tombstones among them.
    async fn take_in_sheets(&self, round: u64) -> Result<(), Problem> {
        self.open_bids(round).await?;
        let sheets = self
            .client
            .sheets(round)
            .await
            .map_err(anyhow::Error::from)?;
        let series = sheets.iter().map(|it| it.sheet.sheet.header.series());
        let found = BTreeSet::from_iter(series.flat_map(|it| &it.tombstones));
        if !found.is_empty() {
            let has_ended = |name: &str| found.contains(&self.client.tombstone_of(name));
            self.standing.supersede_if(has_ended).await?;
        }
        Ok(())
    }

    /// As [`Self::sign_chosen`], but it takes over in any case.
    pub(super) async fn sign_plan(
        &self,
        window: Window,
        expected: &[StandingBid],
        choose: impl Fn(&[Bid]) -> Vec<Order> + Send + 'static,
        empty: Empty,
    ) -> Result<Signed, Problem> {
        self.prepare_to_sign(window).await?;
        // From here on we outrank every other process, so the folder must have all that they have saved.
        self.take_in_sheets(window.round).await?;

        let all = self.standing.lock().await;
        let _alone = self.signing.write().await;
        // A sheet is reported only once it is durable.
        self.client.flush().await.map_err(anyhow::Error::from)?;
        let counted = self
            .client
            .counted(window)
            .await
            .map_err(anyhow::Error::from)?;
        let (orders, over_quota) = self.choose_within_quota(window, &counted, choose).await?;
        if orders.is_empty() && empty == Empty::Skipped {
            return Ok(Signed::Nothing(over_quota));
        }
        // If another process has taken over again, its bids are not in the folder.
        if *all != expected || !self.client.has_reserved(window) {
            return Ok(Signed::Overtaken);
        }
        let signing = self.client.submit_standing(&counted, orders);
        match self.client.unless_unanswered(TIMEOUT, signing).await {
            Ok(_) => Ok(Signed::Something),
            Err(Error::Orders(mut wrong)) => Err(Problem::invalid(wrong.swap_remove(0).1)),
            Err(Error::Unanswered) => Err(Problem::unreachable()),
            Err(error) => Err(anyhow::Error::from(error).into()),
        }
    }

    async fn choose_within_quota(
        &self,
        window: Window,
        counted: &Counted,
        choose: impl Fn(&[Bid]) -> Vec<Order> + Send + 'static,
    ) -> Result<(Vec<Order>, Option<Refusal>)> {
        // The party has withdrawn from every auction by hand.
        if counted.has_floor() {
            return Ok((Vec::new(), None));
        }
        let held = self.latest_bids(window.round, &counted.sheets);
        let mut orders = self.host.compute(move || choose(&held)).await;
        // Withdrawals have a quota of their own.
        if orders.iter().all(|order| order.value.is_none()) {
            return Ok((orders, None));
        }
        let sheets = self.client.sheets(window.round).await?;
        let strict_bids = self.client.strict_quota(window.round).map(|it| it.bids);
        let sharding = self.client.sharding(window.round).await;
        let over_quota = quota::cut_to_fit(&mut orders, window, &sheets, strict_bids, sharding);
        Ok((orders, over_quota))
    }
}
