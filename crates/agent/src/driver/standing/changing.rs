//! Amending the open bids of a standing bid that is about to change.

use super::{
    placing::{Empty, Signed},
    recognizing::Unreadable,
};
use crate::{
    driver::{Bidder, ListSource, TIMEOUT},
    model::{
        bids::{Author, Bid},
        problem::Problem,
        standing::{
            StandingBid,
            changing::{Change, UNCOUNTED, UNSAVED, lowers_cap, refusal},
            confirming::Recognized,
            market::Market,
        },
    },
};
use rand::RngExt;

impl Bidder {
    /// Brings the open bids into line with an `edit`, which gives all the standing bids and the one that is new or
    /// changed. The caller holds `placing`. A dry run stops before it signs.
    pub(super) async fn amend_open_bids(
        &self,
        edit: impl Fn(&[StandingBid]) -> Result<(Vec<StandingBid>, StandingBid), Problem>,
        is_dry_run: bool,
    ) -> Result<(), Problem> {
        let mut has_signed = false;
        let mut has_stopped_copies = false;
        let amending = async {
            loop {
                let Some((all, change)) = self.plan_change(&edit).await? else {
                    return Ok(());
                };
                // A folder that takes over after our amendments must find that its copy has ended.
                let narrows =
                    |it: &StandingBid| !it.is_superseded || it.is_narrowed_by(&change.after.terms);
                let stops_copies =
                    change.is_narrower && change.before.as_ref().is_some_and(narrows);
                if !is_dry_run && stops_copies && !has_stopped_copies {
                    self.stop_copies_of(&change.after.name).await?;
                    self.tombstones.until_saved().await;
                    has_stopped_copies = true;
                    continue;
                }
                if is_dry_run || self.amend(&all, &change, &mut has_signed).await? {
                    return Ok(());
                }
            }
        };
        match self.host.timeout(TIMEOUT, amending).await {
            Some(Ok(())) => Ok(()),
            Some(Err(problem)) if !has_signed => Err(problem),
            None if !has_signed => Err(Problem::unreachable()),
            _ => Err(refusal(UNSAVED)),
        }
    }

    /// Gives the standing bid a new edition, and the last one a tombstone.
    pub(super) async fn stop_copies_of(&self, name: &str) -> Result<(), Problem> {
        let all = self.standing.lock().await;
        let mut next = all.clone();
        let Some(standing) = next.iter_mut().find(|it| it.name == name) else {
            return Ok(());
        };
        let ended = vec![standing.tombstone_name()];
        standing.edition = Some(self.host.rng().random());
        Ok(self.standing.replace_ending(all, next, ended).await?)
    }

    /// The standing bids as they are, and the change. `None` if it bears on no open bid.
    async fn plan_change(
        &self,
        edit: impl Fn(&[StandingBid]) -> Result<(Vec<StandingBid>, StandingBid), Problem>,
    ) -> Result<Option<(Vec<StandingBid>, Change)>, Problem> {
        let window = self.calendar().open;
        let all = self.standing.lock().await.clone();
        let (_, after) = edit(&all)?;
        let before = all.into_iter().find(|it| it.name == after.name);
        let is_lower = before.as_ref().is_some_and(|it| lowers_cap(it, &after));
        if is_lower {
            self.count_wins(window.round).await?;
        }
        let all = self.standing.lock().await.clone();
        let (next, after) = edit(&all)?;
        if is_lower && after.uncounted_round < window.round {
            return Err(refusal(UNCOUNTED));
        }
        if self.calendar().retired_before(window.round).is_some() {
            return Ok(None);
        }

        // Only such a change can be at odds with bids that this folder has not heard of.
        // One that is superseded counts as live and as repriced, since the copy that has replaced it may have bid.
        let is_live = |it: &StandingBid| !it.is_expired(self.due_close(window));
        let narrows = |before: &StandingBid| {
            let is_repriced = before.is_superseded || !before.terms.bids_the_same_as(&after.terms);
            is_lower || (is_live(before) && (is_repriced || !is_live(&after)))
        };
        let is_narrower = before.as_ref().is_some_and(narrows);
        let mut source = ListSource::Unchecked;
        if is_narrower {
            source = ListSource::Operators;
            self.open_bids(window.round).await?;
        }
        let held = self.bids_in_folder(window.round).await?;
        if !is_narrower && !held.iter().any(|it| it.author == Author::StandingBid) {
            return Ok(None);
        }
        let live = self.live_in(window, &next);
        let market = self.market_of(window, live, source).await?;
        let agreeing = match before.as_ref().filter(|it| it.is_superseded) {
            Some(before) => self.agreeing_bids(&market, before, &after).await?,
            None => Recognized::new(),
        };
        let change = Change {
            market,
            agreeing,
            before,
            after,
            is_narrower,
        };
        let judging = move || {
            if is_narrower && let Some(obstacle) = change.obstacle(&held) {
                return Err(refusal(obstacle));
            }
            let bears = is_narrower || !change.amendments(&held).is_empty();
            Ok(bears.then_some((all, change)))
        };
        self.host.compute(judging).await
    }

    /// Those of other folders that have the value which the market's standing bids would give them.
    async fn agreeing_bids(
        &self,
        market: &Market,
        before: &StandingBid,
        after: &StandingBid,
    ) -> Result<Recognized, Problem> {
        // After a recovery, the backup is all that says what the lost device has bid.
        let is_as_backed_up = before.is_restored && before.terms.bids_the_same_as(&after.terms);
        let unreadable = match is_as_backed_up {
            true => Unreadable::Agrees,
            false => Unreadable::Differs,
        };
        let round = market.window.round;
        // Sheets that have just been taken back have no receipts yet.
        self.until_answered(round).await;
        let guess = |bid: &Bid| market.value_for(market.lot(bid.auction)?, &bid.input);
        Ok(self.recognize(round, guess, unreadable).await?)
    }

    /// False if it must be tried again.
    async fn amend(
        &self,
        all: &[StandingBid],
        change: &Change,
        has_signed: &mut bool,
    ) -> Result<bool, Problem> {
        let window = change.market.window;
        let held = self.bids_in_folder(window.round).await?;
        let planned = change.clone();
        let orders = self.host.compute(move || planned.amendments(&held)).await;
        if !orders.is_empty() {
            self.check_open(window).await?;
        }
        let mut has_planned = false;
        // Withdrawals go in a sheet of their own, for which a party at its quota still has room.
        for withdraws in [false, true] {
            let change = change.clone();
            let choose = move |held: &[Bid]| {
                if withdraws {
                    return change.withdrawals(held);
                }
                let mut orders = change.amendments(held);
                orders.retain(|order| order.value.is_some());
                orders
            };
            match self.sign_chosen(window, all, choose).await? {
                Signed::Nothing(_) => {}
                Signed::Overtaken => return Ok(false),
                Signed::Something => {
                    *has_signed = true;
                    has_planned = true;
                    self.until_answered(window.round).await;
                }
            }
        }
        // No reading shows a sheet that is on its way, or with a minority. Only a plan of ours replaces those.
        let needs_plan = change.is_narrower && change.market.takes(&change.after.terms.input);
        if needs_plan && !has_planned {
            let signed = self.sign_plan(window, all, |_| Vec::new(), Empty::Signed);
            if signed.await? == Signed::Overtaken {
                return Ok(false);
            }
            *has_signed = true;
        }
        // An earlier attempt's amendments may still be on their way.
        self.until_answered(window.round).await;
        // If our plan was contested, another folder's may be the one in force.
        if needs_plan && !self.client.has_reserved(window) {
            return Ok(false);
        }
        let held = self.bids_in_folder(window.round).await?;
        let change = change.clone();
        let checking = move || {
            let is_in_doubt = |bid: &Bid| change.market.can_amend(bid) && bid.leaves_another();
            if change.is_narrower
                && let Some(obstacle) = change.obstacle(&held)
            {
                return Err(refusal(obstacle));
            }
            if held.iter().any(is_in_doubt) || !change.amendments(&held).is_empty() {
                return Err(refusal(UNSAVED));
            }
            Ok(true)
        };
        self.host.compute(checking).await
    }
}
