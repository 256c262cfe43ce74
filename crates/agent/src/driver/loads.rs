//! Posting, changing and cancelling loads. The agent signs only within a request: a load exists once its row is
//! saved, and the operators do the rest.

use super::{
    AgentContext, Bidder, TIMEOUT,
    arrivals::{Arrival, SlotId},
    sending::not_sent,
};
use crate::model::{
    bids::{BidStatus, Sent, judge},
    load_rows::{Intent, Plan, Request},
    loads::{Load, UnlistedRows},
    problem::{Kind, Problem},
};
use anyhow::Result;
use bulkhead_client::{Order, PostOptions, RequestName};
use bulkhead_primitives::Window;
use bulkhead_protocol::{ledger::OPEN_ROUNDS, load::Reference};
use serde::Serialize;
use serde_json::{Map, Value};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use utoipa::ToSchema;

/// How long a request waits for a round's listing, which follows the results of the round before.
const LISTING_PATIENCE: Duration = Duration::from_secs(5);

/// What became of a request's loads.
#[derive(Serialize, ToSchema)]
pub struct Posted {
    #[serde(flatten)]
    pub sent: Sent,
    /// How many of its references had no live load.
    new: usize,
    /// The references that were passed over, since their loads have ended.
    #[schema(value_type = Vec<String>)]
    ended: Vec<Reference>,
    /// That of the rows that this request has signed.
    #[serde(skip)]
    round: Option<u64>,
}

impl Posted {
    pub fn is_saved_after(&self, window: Option<Window>) -> bool {
        let is_later = window.is_some_and(|it| self.round > Some(it.round));
        is_later && self.sent.status == BidStatus::Saved
    }
}

/// A request that posts, changes or cancels one load.
#[derive(Serialize, ToSchema)]
pub struct SignedRow {
    #[schema(value_type = String)]
    reference: Reference,
    version: u64,
    /// Whether it cancels the load.
    withdrawn: bool,
    status: BidStatus,
    reason: Option<String>,
    /// Set if it is pending, and waiting will not save it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_objected_to: bool,
}

impl AgentContext {
    pub async fn poster(&self) -> Result<Arc<Bidder>, Problem> {
        let mut bidder = self.bidder().await?;
        // A version that lets the party post may have begun a moment ago.
        if !bidder.may_post() && bidder.client.rules().latest().first_round > bidder.first_round {
            self.host.timeout(TIMEOUT, bidder.client.calendar()).await;
            bidder = self.bidder().await?;
        }
        bidder.check_poster()?;
        Ok(bidder)
    }

    /// The last load under each of these references.
    pub async fn loads(
        &self,
        references: &BTreeSet<Reference>,
        is_checked: bool,
    ) -> Result<Vec<Load>, Problem> {
        let unlisted = self.unlisted_rows(is_checked).await?;
        let loads = &self.store.state().market.loads;
        references
            .iter()
            .map(|it| loads.find(it, &unlisted))
            .collect()
    }

    /// The window that takes bids, and one load as that round's listing has left it. Until the listing has come,
    /// nobody can tell whether the load is in auction. Nor can the clock tell that its auction is over, since the close
    /// may move.
    pub async fn load_as_listed(
        &self,
        bidder: &Bidder,
        reference: &BTreeSet<Reference>,
    ) -> Result<(Load, Option<Window>), Problem> {
        loop {
            let listed = self.store.state().market.loads.listed;
            let load = self.loads(reference, true).await?.remove(0);
            let calendar = bidder.calendar();
            let Some((window, _)) = bidder.client.current_window() else {
                return Ok((load, None));
            };
            let may_run = |round: u64| {
                let is_due = round > listed && load.span.first_round <= Some(round);
                load.state.is_live() && (is_due || load.run.is_some_and(|it| it.round == round))
            };
            let is_closing = |round: &u64| {
                may_run(*round) && (calendar.open..window).contains(&bidder.window(*round, 0))
            };
            let reason = if let Some(round) = (calendar.open.round..=window.round).find(is_closing)
            {
                let closing = bidder.client.calendar_after(&calendar);
                let outcome = self.host.timeout(TIMEOUT, closing).await;
                outcome.is_none().then(|| format!("closed round {round}"))
            } else if window.stage == 0 && window.round > listed && may_run(window.round) {
                let listing = bidder.await_own_loads(window.round);
                let outcome = self.host.timeout(TIMEOUT, listing).await;
                outcome
                    .is_none()
                    .then(|| format!("listed round {}", window.round))
            } else {
                return Ok((load, Some(window)));
            };
            if let Some(reason) = reason {
                let reason = format!(
                    "the operators have not {reason} yet, so the load may run there on its old terms; send the new ones again"
                );
                return Err(Problem::new(Kind::Unavailable, reason));
            }
        }
    }

    /// What the party has signed of its loads since the last listing, on any folder. Without the operators, this
    /// folder's word will do unless it is new.
    pub async fn unlisted_rows(&self, is_checked: bool) -> Result<UnlistedRows, Problem> {
        let is_connected = || self.bidder.borrow().is_some();
        if is_checked && !self.await_past(is_connected).await && self.is_new() {
            return Err(Problem::unreachable());
        }
        let Some(bidder) = self.bidder.borrow().clone().filter(|it| it.may_post()) else {
            return Ok(UnlistedRows::new());
        };
        if is_checked && !self.is_cut_off() {
            bidder.catch_up_on_loads().await?;
        }
        Ok(bidder.unlisted_rows().await?)
    }
}

impl Bidder {
    fn check_poster(&self) -> Result<(), Problem> {
        let checked = self.interface().check_poster(self.client.party());
        checked.map_err(|mut reason| {
            let coming = self.client.rules().latest().first_round;
            if coming > self.first_round {
                reason += &format!("; a new version of the rule begins with round {coming}");
            }
            Problem::new(Kind::Forbidden, reason)
        })
    }

    /// The first round in which a load that is posted now can run.
    pub fn posting_round(&self) -> Option<u64> {
        let (window, _) = self.client.current_window().filter(|_| self.may_post())?;
        let round = window.round + 1;
        let is_retired = self.calendar().retired_before(round).is_some();
        // A load cannot cross into another version of the rule.
        (!is_retired && !self.client.rules().begins_at(round)).then_some(round)
    }

    /// Reads the open round's listing if that comes soon, and other folders' rows since.
    pub(super) async fn catch_up_on_loads(&self) -> Result<(), Problem> {
        let open = self.calendar().open.round;
        let catching_up = async {
            self.await_own_loads(open.saturating_sub(OPEN_ROUNDS)).await;
            let listing = self.await_own_loads(open);
            self.host.timeout(LISTING_PATIENCE, listing).await;
            let listed = self.store.state().market.loads.listed;
            for round in listed..=open {
                self.catch_up(round).await?;
            }
            anyhow::Ok(())
        };
        let outcome = self.host.timeout(TIMEOUT, catching_up).await;
        Ok(outcome.ok_or_else(Problem::unreachable)??)
    }

    pub(super) async fn unlisted_rows(&self) -> Result<UnlistedRows> {
        let listed = self.store.state().market.loads.listed;
        let mut rows = self.client.pending_rows(listed).await?;
        // The next process on this folder must not judge anew what this one has told.
        self.client.flush().await?;
        rows.sort_by_key(|it| (it.window, it.row.version));
        let mut unlisted = UnlistedRows::new();
        for pending in rows {
            let (status, _) = judge(pending.progress.fate);
            if status == BidStatus::Refused {
                continue;
            }
            let reference = &pending.row.reference;
            let rows = unlisted.entry(reference.clone()).or_default();
            rows.round = pending.window.round;
            rows.is_pending = status != BidStatus::Saved;
            rows.is_cancelled = pending.row.offer.is_none();
            if let Some(offer) = &pending.row.offer {
                let version = self.under(pending.window.round).await?;
                let load = version.describe_load(
                    reference,
                    &offer.parameters,
                    offer.span,
                    &offer.network,
                )?;
                rows.posted = Some((load, offer.seen));
            }
        }
        Ok(unlisted)
    }

    pub async fn signed_rows(&self, round: u64) -> Result<Vec<SignedRow>> {
        let mut rows = self.client.pending_rows(round).await?;
        self.client.flush().await?;
        rows.retain(|it| it.window.round == round);
        rows.sort_by_key(|it| (it.window, it.row.version));
        let mut latest = std::collections::BTreeMap::new();
        for pending in rows {
            let (status, reason) = judge(pending.progress.fate);
            let objection = pending.progress.objection.filter(|it| it.is_objection());
            let row = SignedRow {
                reference: pending.row.reference.clone(),
                version: pending.row.version,
                withdrawn: pending.row.offer.is_none(),
                status,
                reason: reason.or(objection.map(|it| it.to_string())),
                is_objected_to: objection.is_some(),
            };
            latest.insert(pending.row.reference, row);
        }
        Ok(latest.into_values().collect())
    }

    async fn only_cancels_live_loads(&self, request: &Request) -> Result<bool> {
        let cancelled = request.cancelled();
        if cancelled.len() < request.rows.len() {
            return Ok(false);
        }
        let unlisted = self.unlisted_rows().await?;
        let loads = &self.store.state().market.loads;
        let is_live = |it| {
            loads
                .get(it, &unlisted)
                .is_some_and(|it| it.state.is_live())
        };
        Ok(cancelled.into_iter().all(is_live))
    }

    /// What a request would sign, or all that is wrong with it.
    async fn plan(&self, request: &Request) -> Result<Plan, Problem> {
        self.check_admitted()?;
        // In an outage this folder's knowledge must do. The operators refuse a row that it has misled.
        let is_in_touch = self.client.is_in_touch();
        if is_in_touch && self.only_cancels_live_loads(request).await? {
            // A dead link is not noticed at once, and what is signed is sent even after the process has ended.
            let catching_up = self.catch_up_on_loads();
            self.host.timeout(LISTING_PATIENCE, catching_up).await;
        } else if is_in_touch {
            self.catch_up_on_loads().await?;
        }
        self.check_earlier_runs(request).await?;
        let unlisted = self.unlisted_rows().await?;
        let guarded = request.guarded(&self.store.state().market.loads, &unlisted);
        let references = guarded.iter().map(|it| it.reference.clone());
        let terms = references.zip(self.terms_of(&guarded).await?).collect();
        let now = self.client.exchange_time();
        let plan = request.plan(
            &self.store.state().market.loads,
            &unlisted,
            &terms,
            self.interface(),
            now,
        );
        // Only they can say that there is nothing to cancel.
        let cancelled = request.cancelled();
        let cancels_all = |plan: &Plan| !plan.ended.iter().any(|it| cancelled.contains(it));
        let is_in_doubt = plan
            .as_ref()
            .map_or_else(|it| it.kind == Kind::NotFound, |it| !cancels_all(it));
        if is_in_doubt && !is_in_touch {
            return Err(Problem::unreachable());
        }
        let mut plan = plan?;
        // They would refuse it only after the close.
        if plan.seen + OPEN_ROUNDS < self.calendar().open.round {
            return Err(Problem::unreachable());
        }
        if request.needs_members() && is_in_touch {
            self.check_networks_of(&mut plan.posts).await?;
        }
        let checking = self.client.check_posts(&plan.posts, plan.seen);
        checking
            .await
            .map_err(|error| not_sent(error, "load", &plan.rows))?;
        Ok(plan)
    }

    /// Takes the steps of [`Self::post`], but none that signs. Gives its notes.
    pub async fn rehearse(&self, request: &Request) -> Result<Vec<String>, Problem> {
        let mut plan = self.plan(request).await?;
        let posted = plan.posts.iter().filter(|it| it.load.is_some()).count();
        if posted > plan.new {
            let replaced = posted - plan.new;
            plan.notes.push(format!(
                "{replaced} of its rows would replace a load that is live"
            ));
        }
        Ok(plan.notes)
    }

    /// Terms are bids in a load's auction, which rest there for its later runs.
    pub async fn change_terms(
        &self,
        arrival: Arrival,
        name: Option<RequestName>,
        load: Load,
        current: Option<Window>,
        inputs: Map<String, Value>,
        wait: Duration,
    ) -> Result<Posted, Problem> {
        if !load.state.is_live() || load.cancel_requested {
            let reason = format!(
                "nothing was sent, because load {} runs no more",
                load.reference
            );
            return Err(Problem::new(Kind::Conflict, reason));
        }
        if inputs.is_empty() {
            return Err(Problem::invalid("give your inputs by name"));
        }
        let intent = Intent {
            is_unusual: true,
            may_replace: true,
            ..Intent::default()
        };
        let rows = vec![(0, Ok(load.row_with(inputs.clone())))];
        let request = Request::of(rows, intent, self.interface(), self.client.party())?;
        let Some(run) = load
            .run
            .filter(|it| current == Some(self.window(it.round, 0)))
        else {
            return self.post(arrival, name, request, wait).await;
        };
        // A row that is not listed yet will replace the load, with the terms that it has.
        let is_replaced = self.unlisted_rows().await?.contains_key(&load.reference);
        let window = self.window(run.round, 0);
        let order = |(input, value): (&String, &Value)| {
            Ok(Order {
                auction: run.auction,
                input: self.input(input)?,
                slot: 0,
                version: None,
                value: Some(value.clone()),
            })
        };
        let orders = inputs
            .iter()
            .map(order)
            .collect::<Result<Vec<_>, Problem>>()?;
        let rows = vec![0; orders.len()];
        arrival.set_slots([SlotId::Load(load.reference.clone())].into());
        self.check_admitted()?;
        self.check_open(window).await?;
        self.prepare_to_sign(window).await?;
        arrival.turn(Some(window)).await?;
        let client = self.client.for_request();
        let signing = client.unless_unanswered(TIMEOUT, client.submit_named(window, name, orders));
        let sent = self
            .await_saved(window, signing.await, "load", &rows, wait)
            .await?;
        if is_replaced && sent.status == BidStatus::Saved {
            return self.post(arrival, None, request, wait).await;
        }
        let saved = usize::from(sent.status == BidStatus::Saved);
        let sent = Sent {
            postings: Some(1),
            saved,
            ..sent
        };
        Ok(Posted {
            sent,
            new: 0,
            ended: Vec::new(),
            round: None,
        })
    }

    /// Signs all the rows or none, and then waits so long for them to be saved.
    pub async fn post(
        &self,
        arrival: Arrival,
        name: Option<RequestName>,
        request: Request,
        wait: Duration,
    ) -> Result<Posted, Problem> {
        let slot = |reference: &Reference| SlotId::Load(reference.clone());
        arrival.set_slots(request.references().map(slot).collect());
        if let Some(repeat) = self.repeat_of(name, &request, wait).await? {
            return Ok(repeat);
        }
        loop {
            let client = self.client.for_request();
            let calendar = self.calendar();
            // In our turn, no other request for these references is signed between our look and our signing.
            arrival.turn(Some(calendar.open)).await?;
            let Plan {
                posts,
                rows,
                seen,
                new,
                ended,
                notes,
            } = self.plan(&request).await?;
            let count = posts.len();
            let mut sent = Sent::of_nothing();
            let mut round = None;
            if count > 0 {
                let signing = client.post(posts, PostOptions { seen, name });
                let signed = client.unless_unanswered(TIMEOUT, signing).await;
                let signed = signed.map_err(|error| not_sent(error, "load", &rows))?;
                round = Some(signed.window.round);
                sent = self
                    .await_saved(signed.window, Ok(signed.tickets), "load", &rows, wait)
                    .await?;
            }
            // Unlike a bid, a load is for no window in particular.
            if sent.is_all_late && !sent.repeat {
                let next = self.client.calendar_after(&calendar);
                self.host.timeout(LISTING_PATIENCE, next).await;
                continue;
            }
            if sent.status == BidStatus::Saved {
                self.let_go_of_drafts(&request).await?;
            }
            let sent = Sent {
                postings: Some(count),
                notes,
                ..sent
            };
            return Ok(Posted {
                sent,
                new,
                ended,
                round,
            });
        }
    }

    /// A repeat tells what became of the first request, although some of its loads may have ended since.
    async fn repeat_of(
        &self,
        name: Option<RequestName>,
        request: &Request,
        wait: Duration,
    ) -> Result<Option<Posted>, Problem> {
        let Some(name) = name else {
            return Ok(None);
        };
        let (rows, posts) = request.all_posts();
        // With other rows, the first may have passed over some. The signing finds that out.
        let Ok(Some(first)) = self
            .client
            .earlier_post(self.calendar().open, name, &posts)
            .await
        else {
            return Ok(None);
        };
        let sent = self
            .await_saved(first.window, Ok(first.tickets), "load", &rows, wait)
            .await?;
        let sent = Sent {
            postings: Some(rows.len()),
            ..sent
        };
        Ok(Some(Posted {
            sent,
            new: 0,
            ended: Vec::new(),
            round: None,
        }))
    }
}
