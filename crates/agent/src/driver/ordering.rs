//! The one path by which anything is signed for a load. The agent signs only within a request: a load exists once its row
//! is saved, and the operators do the rest.
//!
//! An [order](LoadOrder) takes these steps:
//!
//! 1. Its name is looked up, and it takes its turn among this folder's requests for the same references.
//! 2. The agent finds out how the loads stand, by all that the party's other folders have signed.
//! 3. The [planner](crate::model::load_plan) says what to sign.
//! 4. That is signed at once, unless another folder has signed for the same loads since step 2. If one has, or if the sheets
//!    come too late for their window, the order goes back to step 2. A late one does so only if no other request has
//!    touched its loads meanwhile.
//!
//! An error means that nothing was signed. Whatever was is answered with its fate.

use super::{
    Bidder, TIMEOUT,
    arrivals::{Arrival, SlotId},
    loads::{LISTING_PATIENCE, Posted},
    sending::not_sent,
};
use crate::model::{
    bids::{BidStatus, Sent},
    load_orders::{LoadOrder, NewTerms, TermsBids},
    load_plan::{Plan, View},
    load_rows::Request,
    problem::{Kind, Problem},
    references::{self, Spellings},
};
use bulkhead_client::{
    Asked, Basis, Client, Error, LoadChange, Origin, Progress, RequestName, Ticket,
};
use bulkhead_primitives::{Instant, Window};
use bulkhead_protocol::{ledger::OPEN_ROUNDS, load::Reference, sheet::SheetId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// So often an order is planned again because another folder was quicker.
const STALE_PLANS_MAX: usize = 8;

/// A plan, and what it rests on.
struct Planned {
    plan: Plan,
    window: Window,
    basis: Option<Basis>,
    /// The number of each change's row.
    rows: Vec<usize>,
    changes: Vec<LoadChange>,
}

/// What an order is planned for.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Signing,
    /// It reserves no versions, so that it disturbs no other folder.
    Rehearsal,
}

/// What has been signed for an order.
struct Signed {
    plan: Plan,
    window: Window,
    tickets: Vec<Ticket>,
    /// The references whose drafts give way to its rows, each with whether it is cancelled.
    rows: BTreeMap<Reference, bool>,
    /// `None` if it may be signed again whatever other folders have done.
    seen: Option<Seen>,
}

/// The sheets of other folders that an order was first signed beside.
struct Seen {
    round: u64,
    sheets: BTreeSet<SheetId>,
}

impl Bidder {
    /// Signs all of the order or nothing, and then waits so long for that to be saved.
    pub async fn order(
        &self,
        arrival: Arrival,
        name: Option<RequestName>,
        order: LoadOrder,
        wait: Duration,
    ) -> Result<Posted, Problem> {
        let slot = |reference| SlotId::Load(references::plain_form(reference));
        let name_slots = || arrival.add_slots(order.references().into_iter().map(slot));
        name_slots();
        let mut asked = name.map(|it| order.asked(it));
        // The first of its name may be about to try again in the next window.
        let (repeat, _) = self.answer_repeat(&order, asked.as_ref(), wait).await?;
        if let Some(repeat) = repeat.filter(|it| !it.sent.is_all_late) {
            return Ok(repeat);
        }
        // In our turn, no other request for these references is signed between our look and our signing.
        let turn = arrival.turn(Some(self.calendar().open)).await;
        match self.answer_repeat(&order, asked.as_ref(), wait).await? {
            // Its caller was told to send it again, and it can win nobody an award.
            (Some(_), Some(unsigned)) if order.only_cancels() => asked = Some(unsigned),
            (Some(repeat), _) => return Ok(repeat),
            (None, _) => {}
        }
        turn?;

        let mut late = None;
        let mut seen = None;
        loop {
            let mut signed = match self.sign_order(&order, asked.as_ref(), seen.as_ref()).await {
                Ok(signed) => signed,
                Err(problem) => return late.ok_or(problem),
            };
            let window = signed.window;
            seen = seen.or_else(|| signed.seen.take());
            // Receipts may be slow, and a correction that waited for them could miss the close.
            arrival.set_slots(BTreeSet::new());
            let posted = self.await_order(signed, wait).await?;
            // Unlike a bid, a load is for no window in particular.
            if !posted.sent.is_all_late || posted.sent.repeat || matches!(order, LoadOrder::Bids(_))
            {
                return Ok(posted);
            }
            let closing = self.until_closed(window);
            if self.host.timeout(TIMEOUT, closing).await.is_none() {
                return Ok(posted);
            }
            name_slots();
            if arrival.turn(Some(self.calendar().open)).await.is_err() {
                return Ok(posted);
            }
            asked = asked.map(|it| it.after(window));
            late = Some(posted);
        }
    }

    /// Takes the steps of [`Self::order`], but none that signs.
    pub async fn rehearse(&self, request: Request) -> Result<Plan, Problem> {
        let order = LoadOrder::Rows(request);
        let planning = self.plan(&self.client, &order, None, Purpose::Rehearsal);
        let mut plan = planning.await?.0.plan;
        if plan.replaced > 0 {
            plan.notes.push(format!(
                "{} of its rows would replace a load that is live",
                plan.replaced
            ));
        }
        Ok(plan)
    }

    /// What became of the first request, although some of its loads may have ended since. Unless that was in time, it
    /// also gives the name for its next attempt.
    async fn answer_repeat(
        &self,
        order: &LoadOrder,
        asked: Option<&Asked>,
        wait: Duration,
    ) -> Result<(Option<Posted>, Option<Asked>), Problem> {
        let mut answer = None;
        let mut attempt = asked.cloned();
        while let Some(asked) = &attempt {
            let open = self.calendar().open;
            let finding = self.client.earlier_request(open, asked);
            let Some(first) = finding.await.map_err(|it| not_sent(it, "load", &[]))? else {
                break;
            };
            let mut posted = self
                .await_tickets(first.window, first.tickets, wait)
                .await?;
            posted.sent.repeat = true;
            // In a later round the caller may have meant a new request. One that has signed nothing tells no round.
            let is_earlier = first.window.round < open.round;
            if posted.sent.status == BidStatus::Saved {
                if order.only_cancels() && (is_earlier || posted.sent.postings == Some(0)) {
                    self.check_still_cancelled(order).await?;
                } else if is_earlier && matches!(order, LoadOrder::Terms(_)) {
                    posted.sent.notes.push(format!(
                        "nothing was sent, since this repeats a request of round {}; to give those terms anew, use another name",
                        first.window.round
                    ));
                }
            }
            attempt = posted.sent.is_all_late.then(|| asked.after(first.window));
            answer = Some(posted);
        }
        Ok((answer, attempt))
    }

    /// Nobody may take freight for being on its way back, when it has been posted again since its cancellation.
    async fn check_still_cancelled(&self, order: &LoadOrder) -> Result<(), Problem> {
        if self.client.is_in_touch() {
            let catching_up = self.catch_up_on_loads();
            self.host.timeout(LISTING_PATIENCE, catching_up).await;
        }
        let unlisted = self.unlisted_rows().await?;
        let loads = &self.store.state().market.loads;
        let spellings = Spellings::of(order.references(), loads, &unlisted);
        let runs = |it: &&Reference| {
            let load = loads.get(spellings.stored(it), &unlisted);
            load.is_some_and(|it| it.state.is_live() && !it.cancel_requested)
        };
        let Some(reference) = order.references().into_iter().find(runs) else {
            return Ok(());
        };
        let reason = format!(
            "nothing was sent, because load {reference} has been posted again since the cancellation that had this name; to cancel it again, use another name"
        );
        Err(Problem::new(Kind::Conflict, reason))
    }

    async fn sign_order(
        &self,
        order: &LoadOrder,
        asked: Option<&Asked>,
        seen: Option<&Seen>,
    ) -> Result<Signed, Problem> {
        let (what, given) = match order {
            LoadOrder::Bids(TermsBids { basis, .. }) => ("bid", *basis),
            _ => ("load", None),
        };
        for _ in 0..STALE_PLANS_MAX {
            let client = self.client.for_request();
            let (planned, elsewhere) = self.plan(&client, order, asked, Purpose::Signing).await?;
            let Planned {
                plan,
                window,
                basis,
                rows,
                changes,
            } = planned;
            if let Some(seen) = seen {
                self.check_none_came_between(order, seen, window).await?;
            }
            let others = self.sheets_of_others(window.round).await?.into_iter();
            let seen = Seen {
                round: window.round,
                sheets: others.map(|it| it.sheet.id).collect(),
            };
            let not_sent = |error| not_sent(error, what, &rows);
            let posts = changes.iter().flat_map(|it| &it.post);
            let ends_drafts = matches!(order, LoadOrder::Rows(_) | LoadOrder::Resume(_));
            let posts = posts.filter(|_| ends_drafts);
            let mut signed = Signed {
                rows: posts
                    .map(|it| (it.reference.clone(), it.load.is_none()))
                    .collect(),
                plan,
                window,
                tickets: Vec::new(),
                seen: Some(seen).filter(|_| !order.only_cancels()),
            };
            if changes.is_empty() {
                // A repeat must sign nothing either, however the loads stand by then.
                if let Some(asked) = asked {
                    let keeping = client.keep_name(window, asked, &elsewhere);
                    signed.tickets = keeping.await.map_err(not_sent)?;
                }
                return Ok(signed);
            }
            let basis = basis.map(|ours| given.map_or(ours, |it| ours.and(it)));
            let client = client.on(basis);
            let signing = client.change_loads(window, changes, signed.plan.seen, asked);
            match client.unless_unanswered(TIMEOUT, signing).await {
                // What a click or a file rests on cannot be looked at again.
                Err(Error::Stale) if given.is_none() || self.calendar().open != window => {}
                outcome => {
                    signed.tickets = outcome.map_err(not_sent)?;
                    return Ok(signed);
                }
            }
        }
        let reason = "nothing was sent, because another device keeps changing the same loads; look at them, and send it again";
        Err(Problem::new(Kind::Outdated, reason))
    }

    async fn sheets_of_others(&self, round: u64) -> anyhow::Result<Vec<Progress>> {
        let mut sheets = self.client.sheets(round).await?;
        sheets.retain(|it| it.sheet.origin == Origin::TakenBack);
        Ok(sheets)
    }

    /// An order that was late would now outrank what another folder has saved since it was first signed.
    async fn check_none_came_between(
        &self,
        order: &LoadOrder,
        seen: &Seen,
        open: Window,
    ) -> Result<(), Problem> {
        let ours = BTreeSet::from_iter(order.references().into_iter().map(references::plain_form));
        let is_ours = |it: &Reference| ours.contains(&references::plain_form(it));
        for round in seen.round..=open.round {
            self.patiently(self.client.catch_up(round)).await?;
            let may_amend_ours = |auction| {
                let (_, reference) = self.load_in(round, auction);
                reference.is_none_or(|it| it.parse().is_ok_and(|it| is_ours(&it)))
            };
            let mut unseen = self.sheets_of_others(round).await?;
            unseen.retain(|it| !seen.sheets.contains(&it.sheet.id));
            let mut headers = unseen.iter().map(|it| &it.sheet.sheet.header);
            if headers.any(|header| {
                header.loads.iter().any(|it| is_ours(&it.reference))
                    || header.bids.iter().any(|it| may_amend_ours(it.auction))
            }) {
                return Err(Problem::overtaken());
            }
        }
        Ok(())
    }

    async fn await_order(&self, signed: Signed, wait: Duration) -> Result<Posted, Problem> {
        let Signed {
            plan,
            window,
            tickets,
            rows,
            ..
        } = signed;
        let mut sent = self.await_tickets(window, tickets, wait).await?.sent;
        if sent.status == BidStatus::Saved {
            self.let_go_of_drafts(&rows).await?;
        }
        if let Some(shortfall) = plan
            .shortfall()
            .filter(|_| sent.status <= BidStatus::Pending)
        {
            sent.status = BidStatus::Refused;
            sent.reason = Some(shortfall);
        }
        sent.postings = sent.postings.map(|it| it + plan.unchanged);
        sent.saved += plan.unchanged;
        sent.notes = plan.notes;
        Ok(Posted {
            sent,
            new: plan.new,
            ended: plan.ended,
        })
    }

    async fn await_tickets(
        &self,
        window: Window,
        tickets: Vec<Ticket>,
        wait: Duration,
    ) -> Result<Posted, Problem> {
        let count = BTreeSet::from_iter(tickets.iter().flat_map(|it| &it.orders)).len();
        let mut sent = Sent::of_nothing();
        if !tickets.is_empty() {
            sent = self.await_saved(window, tickets, wait).await?;
        }
        sent.postings = Some(count);
        Ok(Posted {
            sent,
            new: 0,
            ended: Vec::new(),
        })
    }

    async fn until_closed(&self, window: Window) {
        let mut calendar = self.calendar();
        while calendar.open <= window {
            calendar = self.client.calendar_after(&calendar).await;
        }
    }

    /// Plans for the open window, however many close meanwhile. Beside the plan it gives the sheets in which another
    /// folder has signed the same named request. The plan is for what those leave out.
    async fn plan(
        &self,
        client: &Client,
        order: &LoadOrder,
        asked: Option<&Asked>,
        purpose: Purpose,
    ) -> Result<(Planned, Vec<Progress>), Problem> {
        self.check_admitted()?;
        let began = self.host.now();
        let mut must_check = false;
        while self.host.now().since(began) < 2 * TIMEOUT {
            let window = self.calendar().open;
            let learning = self.learn(client, order, window, began, purpose, must_check);
            let Some(knowledge) = learning.await? else {
                continue;
            };
            let mut elsewhere = Vec::new();
            if let Some(asked) = asked.filter(|_| !matches!(order, LoadOrder::Bids(_))) {
                let finding = client.signed_elsewhere(window, asked);
                elsewhere = finding.await.map_err(anyhow::Error::from)?;
            }
            let headers = elsewhere.iter().map(|it| &it.sheet.sheet.header);
            let done = headers.flat_map(|it| &it.loads).map(|it| &it.reference);
            let rest = (!elsewhere.is_empty()).then(|| order.without(&done.collect()));
            let planned = match &rest {
                None => self.plan_in(window, order, knowledge).await,
                Some(Some(rest)) => self.plan_in(window, rest, knowledge).await,
                Some(None) => Ok(Some(Planned {
                    plan: Plan::default(),
                    window,
                    basis: None,
                    rows: Vec::new(),
                    changes: Vec::new(),
                })),
            };
            match planned {
                Ok(None) => {}
                // It may have been judged by the next round's calendar.
                _ if self.calendar().open != window => {}
                // Nothing is signed for such a row, so only the operators can say that no other device has changed its load.
                Ok(Some(planned))
                    if planned.plan.unchanged > 0
                        && !knowledge.is_checked
                        && purpose == Purpose::Signing =>
                {
                    must_check = true;
                }
                Ok(Some(planned)) => return Ok((planned, elsewhere)),
                Err(problem) => return Err(problem),
            }
        }
        Err(Problem::unreachable())
    }

    /// Takes in what other folders have signed. `None` if the window has closed meanwhile.
    async fn learn(
        &self,
        client: &Client,
        order: &LoadOrder,
        window: Window,
        began: Instant,
        purpose: Purpose,
        must_check: bool,
    ) -> Result<Option<Knowledge>, Problem> {
        let is_retired = self.calendar().retired_before(window.round).is_some();
        // Whatever another folder has made of the load, a cancellation still means the same.
        let needs_basis = purpose == Purpose::Signing && !order.only_cancels() && !is_retired;
        if needs_basis && self.basis_in(client, window).await?.is_none() {
            return Ok(None);
        }
        let patience = LISTING_PATIENCE.saturating_sub(self.host.now().since(began));
        let mut is_checked = must_check || self.client.is_in_touch();
        if is_checked && self.only_cancels_live_loads(order).await? {
            // A dead link is not noticed at once, and what is signed is sent even after the process has ended.
            let catching_up = self.catch_up_on_loads_within(patience);
            self.host.timeout(LISTING_PATIENCE, catching_up).await;
        } else if is_checked || (needs_basis && !self.has_read_loads_before(window)) {
            self.catch_up_on_loads_within(patience).await?;
            is_checked = true;
        }
        let mut basis = None;
        if needs_basis {
            basis = self.basis_in(client, window).await?;
        }
        Ok((basis.is_some() == needs_basis).then_some(Knowledge { basis, is_checked }))
    }

    /// `None` if the window has closed.
    async fn basis_in(&self, client: &Client, window: Window) -> Result<Option<Basis>, Problem> {
        tokio::select! {
            biased;
            () = self.until_closed(window) => Ok(None),
            basis = self.patiently(client.basis(window)) => basis.map(Some),
        }
    }

    async fn only_cancels_live_loads(&self, order: &LoadOrder) -> anyhow::Result<bool> {
        if !order.only_cancels() {
            return Ok(false);
        }
        let unlisted = self.unlisted_rows().await?;
        let loads = &self.store.state().market.loads;
        let is_live = |it| (loads.get(it, &unlisted)).is_some_and(|it| it.state.is_live());
        Ok(order.references().into_iter().all(is_live))
    }

    /// `None` if it has had to wait, or a listing has come meanwhile.
    async fn plan_in(
        &self,
        window: Window,
        order: &LoadOrder,
        Knowledge { basis, is_checked }: Knowledge,
    ) -> Result<Option<Planned>, Problem> {
        let listed = self.store.state().market.loads.listed;
        // The news may be ahead of the calendar.
        if listed > window.round {
            let closing = self.host.timeout(TIMEOUT, self.until_closed(window));
            return closing
                .await
                .map(|()| None)
                .ok_or_else(Problem::unreachable);
        }
        let unlisted = self.unlisted_rows().await?;
        let spellings = Spellings::of(
            order.references(),
            &self.store.state().market.loads,
            &unlisted,
        );
        let respelled = order.respelled(&spellings);
        let order = respelled.as_ref().unwrap_or(order);
        self.check_earlier_runs(order, &unlisted).await?;
        if let LoadOrder::Terms(NewTerms { reference, .. }) = order {
            let load = self.store.state().market.loads.get(reference, &unlisted);
            let first_round = load
                .filter(|it| it.state.is_live())
                .and_then(|it| it.span.first_round);
            if let Some(first_round) = first_round
                && self.await_auction_of(first_round, window).await?
            {
                return Ok(None);
            }
        }

        let sealable = self.sealable_inputs();
        let wanting = order.needs_terms_of(&sealable, &self.store.state().market.loads, &unlisted);
        let references = wanting.iter().map(|it| it.reference.clone());
        let terms = references.zip(self.terms_of(&wanting).await?).collect();
        let others = order.auctions_of_other_freight(&self.store.state().market.loads, &unlisted);
        let references = others.iter().map(|it| it.reference.clone());
        let terms_in_auction = references.zip(self.terms_of(&others).await?).collect();
        let undone = match order {
            LoadOrder::Restore(undoing, _) => self.undone(*undoing).await?,
            _ => BTreeMap::new(),
        };
        let room = self.client.room_to_post(window).await;
        let (quota, room) = room.map_err(anyhow::Error::from)?;
        let plan = {
            let calendar = self.calendar();
            let loads = &self.store.state().market.loads;
            if loads.listed != listed {
                return Ok(None);
            }
            let view = View {
                interface: self.interface(),
                party: self.client.party(),
                sealable: &sealable,
                window,
                now: self.client.exchange_time(),
                loads,
                unlisted: &unlisted,
                terms: &terms,
                terms_in_auction: &terms_in_auction,
                close_of: &|round| calendar.close_of(self.window(round, 0)),
                undone: &undone,
                quota,
                room,
            };
            view.plan(order)
        };

        // Only the operators can say that there is no such load, or nothing to cancel.
        let cancelled = order.cancelled();
        let is_in_doubt = match &plan {
            Ok(plan) => plan.ended.iter().any(|it| cancelled.contains(it)),
            Err(problem) => problem.kind == Kind::NotFound,
        };
        if is_in_doubt && !is_checked {
            return Err(Problem::unreachable());
        }
        let mut plan = plan?;
        // They would refuse it only after the close.
        if plan.seen + OPEN_ROUNDS < window.round {
            return Err(Problem::unreachable());
        }
        if is_checked && matches!(order, LoadOrder::Rows(_)) {
            self.check_networks_of(&mut plan.posts).await?;
        }
        let (rows, mut changes) = plan.take_changes();
        let mut checked = self.client.check_changes(&changes, plan.seen).await;
        // Nothing must keep a withdrawal from the open auction.
        if let (LoadOrder::Bids(_), Err(Error::Orders(refused))) = (order, &checked)
            && (refused.iter()).all(|(index, _)| plan.go_without_row(&mut changes[*index]))
        {
            checked = self.client.check_changes(&changes, plan.seen).await;
        }
        checked.map_err(|error| not_sent(error, "load", &rows))?;
        Ok(Some(Planned {
            plan,
            window,
            basis,
            rows,
            changes,
        }))
    }

    /// For new terms of a load that is due from this round on. Until the listing has come, nobody can tell whether it is in
    /// auction. Nor can the clock tell that its auction is over, since the close may move. Says whether it has waited.
    async fn await_auction_of(&self, first_round: u64, window: Window) -> Result<bool, Problem> {
        let calendar = self.calendar();
        let Some((current, _)) = self.client.current_window() else {
            return Ok(false);
        };
        let listed = self.store.state().market.loads.listed;
        let round = window.round;
        let lacks_listing = listed < round && first_round <= round;
        let is_closing = window < current && first_round <= current.round;
        if !lacks_listing && !is_closing {
            return Ok(false);
        }
        let waiting = async {
            tokio::select! {
                biased;
                _ = self.client.calendar_after(&calendar), if calendar.open == window => {}
                () = self.await_own_loads(round), if lacks_listing => {}
                else => {}
            }
        };
        if self.host.timeout(TIMEOUT, waiting).await.is_some() {
            return Ok(true);
        }
        let step = if lacks_listing { "listed" } else { "closed" };
        let reason = format!(
            "the operators have not {step} round {round} yet, so the load may run on its old terms; send the new ones again"
        );
        Err(Problem::new(Kind::Unavailable, reason))
    }
}

/// How well the agent knows what other folders have signed.
#[derive(Clone, Copy)]
struct Knowledge {
    basis: Option<Basis>,
    /// Whether it has just asked the operators.
    is_checked: bool,
}
