//! Checking a request's bids, signing them, and waiting for them to be saved.

use super::bid_files;
use super::{
    Bidder, ListSource, TIMEOUT,
    arrivals::{Arrival, Arrivals, SlotId},
    dropping,
};
use crate::model::{
    bids::{BidStatus, Sent, canonical_value, judge},
    load_orders::{LoadOrder, TermsBid, TermsBids, Undoing},
    orders::{self, Rows},
    problem::{Complaint, Doubt, Kind, Problem},
};
use anyhow::{Result, anyhow};
use bulkhead_client::{Error, Fate, Order, RequestName, Ticket};
use bulkhead_primitives::Window;
use bulkhead_protocol::{load::Reference, sheet::Refusal};
use futures::{
    FutureExt,
    future::{join, join_all, try_join_all},
};
use serde::Serialize;
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};
use tokio::sync::oneshot;
use utoipa::ToSchema;

/// Bids for one input of one round.
pub struct BidRequest {
    pub name: Option<RequestName>,
    pub round: u64,
    pub input: u8,
    pub rows: Rows,
    /// Set if the rows are a CSV file's.
    pub upload: Option<Upload>,
}

#[derive(Clone, Copy)]
pub struct Upload {
    pub may_revive: bool,
}

impl BidRequest {
    fn must_not_revive(&self) -> bool {
        self.upload.is_some_and(|it| !it.may_revive)
    }
}

/// One row of a request, as the agent has understood it.
#[derive(Serialize, ToSchema)]
pub struct ReadBid {
    row: usize,
    auction: u32,
    slot: u8,
    /// Null for a withdrawal.
    value: Option<Value>,
}

/// `what` is `bid` or `load`, and `numbers` has each order's row.
pub(super) fn not_sent(error: Error, what: &str, numbers: &[usize]) -> Problem {
    match error {
        Error::Orders(wrong) => {
            let complaint = |(index, error): (usize, String)| Complaint {
                row: numbers[index],
                error,
            };
            Problem::in_rows(what, wrong.into_iter().map(complaint).collect())
        }
        Error::NameTaken => Problem::invalid(
            "nothing was sent, because that Idempotency-Key was given to another request of this round",
        ),
        Error::Unanswered => Problem::unreachable(),
        Error::Stale => Problem::overtaken(),
        error => anyhow!(error).into(),
    }
}

impl Bidder {
    pub fn input(&self, name: &str) -> Result<u8, Problem> {
        self.interface()
            .input_named(name)
            .map_err(|advice| Problem::new(Kind::NotFound, advice))
    }

    fn window_of(&self, round: u64, input: u8) -> Window {
        self.window(round, self.interface().inputs[usize::from(input)].stage)
    }

    /// The request's orders, and whether it is a repeat. Or else all that is wrong with it.
    async fn check_request(&self, request: &BidRequest) -> Result<(Vec<Order>, bool), Problem> {
        let window = self.window_of(request.round, request.input);
        let unchecked = || orders::unchecked(&request.rows, request.input);
        if self.is_repeat(window, request.name).await? {
            return Ok((unchecked()?, true));
        }
        let problem = match self.check_new_request(window, request).await {
            Ok(orders) => return Ok((orders, false)),
            Err(problem) => problem,
        };
        // A folder that is lost may have had it saved.
        if let Some(name) = request.name
            && problem.is_conflict()
            && let Ok(orders) = unchecked()
            && self
                .patiently(self.client.recognize_orders(window, name, &orders))
                .await?
        {
            return Ok((orders, true));
        }
        Err(problem)
    }

    /// For a call of the client's that waits for the operators.
    pub async fn patiently<T>(
        &self,
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Problem> {
        let outcome = self.host.timeout(TIMEOUT, call).await;
        let outcome = outcome.ok_or_else(Problem::unreachable)?;
        Ok(outcome.map_err(anyhow::Error::from)?)
    }

    async fn check_new_request(
        &self,
        window: Window,
        request: &BidRequest,
    ) -> Result<Vec<Order>, Problem> {
        let BidRequest {
            round,
            input,
            ref rows,
            ..
        } = *request;
        let orders = self.check_bids(round, input, rows).await?;
        if request.must_not_revive() {
            let numbers = Vec::from_iter(rows.iter().map(|row| row.0));
            self.check_none_revived(window, &orders, &numbers).await?;
        }
        Ok(orders)
    }

    async fn check_none_revived(
        &self,
        window: Window,
        orders: &[Order],
        numbers: &[usize],
    ) -> Result<(), Problem> {
        let revived = bid_files::revived(&self.client, window, orders);
        let revived = self.patiently(revived).await?;
        if revived.is_empty() {
            return Ok(());
        }
        let complaint = |index: usize| Complaint {
            row: numbers[index],
            error: bid_files::REVIVED.into(),
        };
        let reason = "nothing was sent, because the file has bids that have been withdrawn";
        let complaints = revived.into_iter().map(complaint).collect();
        Err(Problem::in_doubt(
            reason,
            [Doubt::Revive].into(),
            complaints,
        ))
    }

    /// The rows as orders, or all that is wrong with them.
    async fn check_bids(&self, round: u64, input: u8, rows: &Rows) -> Result<Vec<Order>, Problem> {
        self.check_admitted()?;
        self.check_open(self.window_of(round, input)).await?;
        let auctions = orders::auctions_of(rows);
        let is_of_group = self.interface().inputs[usize::from(input)].of_group;
        let mut listing = self.listed_among(round, &auctions).await?;
        // A group's first auction may be any earlier one, which this agent need not follow.
        if is_of_group && let Some((&last, _)) = listing.last_key_value() {
            listing = self.listed_among(round, &Vec::from_iter(0..=last)).await?;
        }
        let orders = orders::check(rows, self.interface(), input, self.client.party(), &listing)?;
        let is_barred = self.interface().inputs[usize::from(input)]
            .barred_by
            .registrar;
        let can_win = orders.iter().any(|it| it.value.is_some());
        if is_barred && can_win && !dropping::are_drops(&self.client, &orders) {
            self.check_not_suspended(self.window_of(round, input))?;
        }
        Ok(orders)
    }

    /// What [`Self::send`] would send.
    pub async fn read_back(&self, request: BidRequest) -> Result<Vec<ReadBid>, Problem> {
        let BidRequest {
            name, round, input, ..
        } = request;
        let numbers: Vec<_> = request.rows.iter().map(|row| row.0).collect();
        let window = self.window_of(round, input);
        let (orders, is_repeat) = self.check_request(&request).await?;
        let orders = if is_repeat {
            // A repeat signs nothing, and is refused if its slots differ.
            let repeated = self.client.submit_named(window, name, orders.clone()).await;
            repeated.map(|_| orders)
        } else if dropping::are_drops(&self.client, &orders) {
            Ok(orders)
        } else {
            let checked = self.client.check_quota(window, &orders).await;
            checked.map(|()| orders)
        };
        let orders = orders.map_err(|error| not_sent(error, "bid", &numbers))?;
        let read = |(row, order): (usize, Order)| ReadBid {
            row,
            auction: order.auction,
            slot: order.slot,
            value: order
                .value
                .and_then(|value| canonical_value(self.interface(), input, &value)),
        };
        Ok(numbers.into_iter().zip(orders).map(read).collect())
    }

    /// Sends all the rows or none, and then waits so long for them to be saved.
    pub async fn send(
        &self,
        arrival: Arrival,
        request: BidRequest,
        wait: Duration,
    ) -> Result<Sent, Problem> {
        let BidRequest {
            name,
            round,
            input,
            ref rows,
            ..
        } = request;
        let bids = rows.iter().filter_map(|(_, bid)| bid.as_ref().ok());
        let slots = bids.map(|bid| SlotId::Bid {
            round,
            input,
            auction: bid.auction,
            slot: bid.slot,
        });
        arrival.set_slots(slots.collect());
        let window = self.window_of(round, input);
        let numbers: Vec<_> = rows.iter().map(|row| row.0).collect();
        let client = self.client.for_request();
        let checking = async {
            // A click may wait for the network, and would then outrank what another device has saved meanwhile.
            let mut basis = None;
            if arrival.is_click() {
                basis = Some(self.patiently(client.basis_at_hand(window)).await?);
            }
            let (orders, is_repeat) = self.check_request(&request).await?;
            let must_not_revive = request.must_not_revive();
            drop(request);
            if is_repeat {
                return Ok((orders, None, Vec::new()));
            }
            let can_win = orders.iter().any(|it| it.value.is_some());
            if can_win && !arrival.let_pass(|slot| self.may_limit(slot, round)).await {
                let reason = "nothing was sent, because what you gave for a group just before could not be sent, and may have limited this; send both again";
                return Err(Problem::new(Kind::Unavailable, reason));
            }
            self.prepare_to_sign(window).await?;
            let loads = self.loads_amended_by(round, input, &orders).await?;
            arrival.turn(Some(window)).await?;
            // Only now is all known that it would outrank, of this folder and of others.
            if must_not_revive && can_win {
                let read = self.patiently(client.basis(window)).await?;
                self.check_none_revived(window, &orders, &numbers).await?;
                basis = Some(basis.map_or(read, |it| it.and(read)));
            }
            Ok((orders, basis, loads))
        };
        let checked = checking.await;
        if checked.as_ref().is_err_and(Problem::is_outage) {
            arrival.note_outage();
        }
        let (orders, basis, loads) = checked?;
        let count = numbers.len();
        let sent = if loads.iter().any(Option::is_some) {
            let bid = |((row, reference), order)| TermsBid {
                row,
                reference,
                order,
            };
            let bids = numbers.into_iter().zip(loads).zip(orders);
            let order = LoadOrder::Bids(TermsBids {
                window,
                basis,
                bids: bids.map(bid).collect(),
            });
            self.order(arrival, name, order, wait).await?.sent
        } else {
            let client = client.on(basis);
            let signing = self.signing.read().await;
            let submitted =
                dropping::submit(&self.host, &client, window, name, orders, TIMEOUT).await;
            if matches!(submitted, Err(Error::Unanswered)) {
                arrival.note_outage();
            }
            drop((signing, arrival));
            let tickets = submitted.map_err(|error| not_sent(error, "bid", &numbers))?;
            self.await_saved(window, tickets, wait).await?
        };
        Ok(Sent {
            bids: Some(count),
            postings: None,
            ..sent
        })
    }

    /// For each order, the party's own load whose term it takes the place of. It may be empty if there is none.
    async fn loads_amended_by(
        &self,
        round: u64,
        input: u8,
        orders: &[Order],
    ) -> Result<Vec<Option<Reference>>, Problem> {
        let name = self.interface().inputs[usize::from(input)].name.as_str();
        let is_term = self.may_post() && self.sealable_inputs().contains(&name);
        let is_of_load = |it: &Order| self.client.load_of(round, it.auction).is_some();
        if !is_term || !orders.iter().any(is_of_load) {
            return Ok(Vec::new());
        }
        let listing = self.host.timeout(TIMEOUT, self.await_own_loads(round));
        listing.await.ok_or_else(Problem::unreachable)?;
        let amended = |order: &Order| {
            let (_, reference) = self.load_in(round, order.auction);
            reference.filter(|_| order.slot == 0)?.parse().ok()
        };
        Ok(orders.iter().map(amended).collect())
    }

    /// What is given for a group, such as a number of trucks, may limit what the round's other bids win.
    fn may_limit(&self, slot: &SlotId, of_round: u64) -> bool {
        matches!(*slot, SlotId::Bid { round, input, .. }
            if round == of_round && self.interface().inputs[usize::from(input)].of_group)
    }

    /// A repeat signs nothing, so it is answered after the close and in an outage too.
    pub async fn is_repeat(&self, window: Window, name: Option<RequestName>) -> Result<bool> {
        let Some(name) = name else {
            return Ok(false);
        };
        Ok(self.client.tickets_named(window, name).await?.is_some())
    }

    /// All waiting for operators comes before any signing, so that giving up means that nothing was sent.
    pub async fn prepare_to_sign(&self, window: Window) -> Result<(), Problem> {
        let prepared = self
            .host
            .timeout(TIMEOUT, self.client.take_stock(window))
            .await;
        prepared.ok_or_else(Problem::unreachable)
    }

    /// Withdraws all the party's bids in a round, from every device. The arrival must have that round for its slot.
    pub async fn withdraw_all(
        &self,
        arrivals: &Arrivals,
        arrival: Arrival,
        name: Option<RequestName>,
        round: u64,
        wait: Duration,
    ) -> Result<Sent, Problem> {
        let not_sent = |error| not_sent(error, "bid", &[0]);
        let last = self.window(round, self.stages() - 1);
        let is_repeat = match name {
            Some(name) => (self.client.has_withdrawn_all(last, name).await).map_err(not_sent)?,
            None => false,
        };
        if !is_repeat {
            self.check_not_revoked()?;
            self.check_open(last).await?;
            for window in self.client.open_windows(round).await {
                self.prepare_to_sign(window).await?;
            }
            arrival.turn(Some(last)).await?;
        }
        let signing = self.signing.write().await;
        let tickets = self.client.withdraw_all_named(round, name).await;
        drop((signing, arrival));
        let tickets = tickets.map_err(not_sent)?;
        let restoring = async {
            if self.calendar().open != self.window(round, 0) {
                return Vec::new();
            }
            self.restore_loads(arrivals, Undoing::WithdrawAll, wait)
                .await
        };
        let awaiting = tickets
            .into_iter()
            .map(|it| self.await_saved(last, vec![it], wait));
        let (floors, notes) = join(try_join_all(awaiting), restoring).await;
        let mut floors = floors?;
        // A stage whose floor was late had closed before the request.
        while floors.len() > 1 && floors[0].is_all_late {
            floors.remove(0);
        }
        let closed_stages = usize::from(self.stages()) - floors.len();
        let Some(worst) = floors.into_iter().max_by_key(|it| it.status) else {
            return Err(Problem::new(
                Kind::Conflict,
                format!("round {round} has closed"),
            ));
        };
        let mut sent = Sent { notes, ..worst };
        // This says that the open stages are withdrawn, so it must not hide any other fate.
        if closed_stages > 0 && sent.status == BidStatus::Saved {
            self.check_none_stands_in(round, closed_stages, &mut sent.notes)
                .await?;
        }
        Ok(sent)
    }

    /// Fails if the party has a bid in one of the round's first so many stages.
    async fn check_none_stands_in(
        &self,
        round: u64,
        stages: usize,
        notes: &mut Vec<String>,
    ) -> Result<(), Problem> {
        let inputs = self.interface().inputs.iter();
        let closed = inputs.filter(|it| usize::from(it.stage) < stages);
        let closed = BTreeSet::from_iter(closed.map(|it| &it.name));
        let mut bids = match self.bids(round, ListSource::Operators).await {
            Err(problem) if problem.is_outage() => {
                notes.push("another device's bids may stand in a stage that has closed".into());
                self.known_bids(round).await?
            }
            outcome => outcome?,
        };
        bids.retain(|it| it.may_count() && closed.contains(&it.input));
        if bids.is_empty() {
            return Ok(());
        }
        let reason = format!(
            "{} of your bids in round {round} stand, because their stage has closed; only those of its open stages are withdrawn",
            bids.len()
        );
        Err(Problem::new(Kind::Conflict, reason))
    }

    /// Has nothing count that the party's former keys have signed in the open rounds.
    pub async fn disown(&self, wait: Duration) -> Result<Sent, Problem> {
        self.check_not_revoked()?;
        let tickets = self.patiently(self.client.disown()).await?;
        if tickets.is_empty() {
            let reason = "nothing was sent, because no removed device has had a part in a round that is open";
            return Err(Problem::new(Kind::Conflict, reason));
        }
        let window = self.calendar().open;
        let sent = self.await_saved(window, tickets, wait).await?;
        self.standing.look_again();
        Ok(sent)
    }

    /// Waits so long for what was submitted to be saved.
    pub async fn await_saved(
        &self,
        window: Window,
        tickets: Vec<Ticket>,
        wait: Duration,
    ) -> Result<Sent, Problem> {
        self.client.flush().await.map_err(anyhow::Error::from)?;

        let repeat = tickets.iter().any(|ticket| ticket.is_repeat);
        if repeat && self.is_any_disowned(window, &tickets).await? {
            return Ok(Sent {
                status: BidStatus::Refused,
                repeat,
                reason: Some("a disowning has voided the first request of this name".into()),
                ..Sent::of_nothing()
            });
        }
        let began = self.host.now();
        let follow = |mut ticket: Ticket| {
            let orders = mem::take(&mut ticket.orders);
            let objection = ticket.objection();
            let fate = async { ticket.verdict().await.ok().map(|verdict| verdict.fate) };
            (fate.boxed().shared(), objection, orders)
        };
        let fates: Vec<_> = tickets.into_iter().map(follow).collect();
        let readying = self.keep_prepared(window, fates.iter().map(|it| it.0.clone()).collect());
        let await_fate = async |(fate, objection, orders)| {
            let answer = async {
                tokio::select! {
                    biased;
                    fate = fate => (fate, None),
                    objection = objection => (None, Some(objection)),
                }
            };
            let answer: Option<(Option<Fate>, Option<Refusal>)> =
                self.host.timeout(wait, answer).await;
            (answer.unwrap_or_default(), orders)
        };
        // An order that is in two sheets is saved once both are.
        let mut is_saved = BTreeMap::new();
        let mut worst = None;
        let mut is_all_late = true;
        for ((fate, objection), orders) in join_all(fates.into_iter().map(await_fate)).await {
            for order in orders {
                *is_saved.entry(order).or_insert(true) &= fate == Some(Fate::Saved);
            }
            is_all_late &= fate == Some(Fate::Refused(Refusal::Late));
            let (status, reason) = judge(fate);
            worst = worst.max(Some((
                status,
                reason.or(objection.map(|it| it.to_string())),
            )));
        }
        let (status, reason) = worst.unwrap_or(judge(None));
        // The next process on this folder must not judge anew what this one has told.
        self.client.flush().await.map_err(anyhow::Error::from)?;
        if status == BidStatus::Saved {
            let left = wait.saturating_sub(self.host.now().since(began));
            self.host.timeout(left.min(TIMEOUT), readying).await;
        }
        Ok(Sent {
            status,
            saved: is_saved.values().filter(|it| **it).count(),
            repeat,
            reason,
            is_all_late,
            ..Sent::of_nothing()
        })
    }

    /// Such a sheet keeps its receipts, and counts for nothing.
    async fn is_any_disowned(&self, window: Window, tickets: &[Ticket]) -> Result<bool> {
        let sheets = self.client.sheets(window.round).await?;
        let mut ours = sheets
            .iter()
            .filter(|it| tickets.iter().any(|ticket| ticket.sheet == it.sheet.id));
        Ok(ours.any(|it| self.client.is_disowned(it, &sheets)))
    }

    /// Workers that have restarted cannot confirm a range, and then a bid's check gives it up. Without a
    /// new one, that bid could not be amended in an outage. This goes on when the request has been
    /// answered, and tells when it is done.
    fn keep_prepared(
        &self,
        window: Window,
        fates: Vec<impl Future<Output = Option<Fate>> + Send + 'static>,
    ) -> oneshot::Receiver<()> {
        let host = self.host.clone();
        let client = self.client.clone();
        let (done, prepared) = oneshot::channel();
        let preparing = async move {
            let fates = join_all(fates).await;
            // If it is contested, another process has taken over, and only a new bid takes that back.
            let is_saved = fates.iter().all(|fate| *fate == Some(Fate::Saved));
            // A repeat may be for a round that the client has forgotten, and would take all its sheets back.
            let is_agreed = client.known_calendar().is_some_and(|it| window < it.open);
            if is_saved && !is_agreed && !client.has_reserved(window) {
                host.timeout(TIMEOUT, client.take_stock(window)).await;
            }
            done.send(()).ok();
        };
        self.host.spawn(preparing).detach();
        prepared
    }
}
