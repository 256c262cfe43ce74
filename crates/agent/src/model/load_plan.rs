//! What to sign for a poster's [order](LoadOrder), given how its loads stand.
//!
//! A load's terms may be in three places: in the row that has made it, in a bid in its open auction, and in a row that
//! waits for the next listing. This is the only code that writes any of them, and it writes each load whole.

use super::{
    load_orders::{LoadOrder, NewTerms, Terms, TermsBids},
    load_rows::{Intent, Request, Row},
    loads::{Effect, Load, LoadState, Loads, Span, UnlistedRows},
    problem::{Complaint, Doubt, Kind, Problem},
};
use bulkhead_client::{LoadChange, Order, Post};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{Party, Time, Window};
use bulkhead_protocol::{
    load::{LOADS_A_POSTING, Reference},
    network::NetworkName,
};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

/// A spreadsheet drops the zeros in front of a number. Up to so many are looked for.
const LOST_ZEROS_MAX: usize = 8;

/// How a poster's loads stand in the open window.
pub struct View<'a> {
    pub interface: &'a Interface,
    pub party: Party,
    /// The names of the inputs that can go with a row.
    pub sealable: &'a [&'a str],
    pub window: Window,
    pub now: Time,
    pub loads: &'a Loads,
    pub unlisted: &'a UnlistedRows,
    /// Those of the loads that the order [needs them of](LoadOrder::needs_terms_of).
    pub terms: &'a BTreeMap<Reference, Terms>,
    /// Those of the [auctions](LoadOrder::auctions_of_other_freight) whose loads are to give way to other freight.
    pub terms_in_auction: &'a BTreeMap<Reference, Terms>,
    /// When a round's bidding is due to close.
    pub close_of: &'a dyn Fn(u64) -> Time,
    /// Only for [`LoadOrder::Restore`].
    pub undone: &'a BTreeMap<Reference, Undone>,
    /// The round's quota of postings.
    pub quota: u64,
    /// What is left of that.
    pub room: usize,
}

/// What the party had last sent for one load, as far as that counts no more.
#[derive(Default)]
pub struct Undone {
    /// Only if this folder has sent it.
    pub row: Option<UndoneRow>,
    /// This folder's amendments and withdrawals of terms.
    pub bids: Vec<Order>,
    /// Whether another device had sent the row.
    pub has_others_row: bool,
    pub has_others_terms: bool,
}

pub enum UndoneRow {
    Cancellation,
    /// With its terms, and the last listing that its poster had read.
    Posting(Box<Load>, Terms, u64),
}

/// What to sign for an order.
#[derive(Default)]
pub struct Plan {
    pub posts: Vec<Post>,
    /// The number of each one's row.
    rows: Vec<usize>,
    amendments: Vec<Amendment>,
    /// The last listing that has been allowed for.
    pub seen: u64,
    /// How many of the references have no live load.
    pub new: usize,
    /// How many live loads are replaced on the word of `replace`.
    pub replaced: usize,
    /// How many rows are saved as they are already.
    pub unchanged: usize,
    /// The references that are passed over.
    pub ended: Vec<Reference>,
    /// The references whose waiting changes keep terms that the order withdraws.
    kept: BTreeSet<Reference>,
    /// For each of a request's rows, whom it offers its load to.
    pub networks: Vec<Option<NetworkName>>,
    pub notes: Vec<String>,
}

/// Bids in one load's open auction.
struct Amendment {
    row: usize,
    reference: Option<Reference>,
    bids: Vec<Order>,
}

/// What becomes of one row.
enum Verdict {
    /// With the live load that it takes the place of.
    Sign(Option<Box<Load>>),
    /// Its load is live and saved as it is.
    Unchanged,
    /// It is like its live load, whose terms this folder cannot read.
    Unseen,
    /// Its load has ended so.
    PassOver(String),
    /// It is signed only with `replace`.
    Changes(String),
    Wrong(String),
}

/// For a note.
pub fn named<'a>(references: impl IntoIterator<Item = &'a Reference>) -> String {
    Vec::from_iter(references.into_iter().map(Reference::as_str)).join(", ")
}

fn conflict(reason: &str) -> Problem {
    Problem::new(Kind::Conflict, format!("nothing was sent: {reason}"))
}

impl LoadOrder {
    /// The loads whose present terms its plan depends on. Those may take rounds of reading.
    pub fn needs_terms_of(
        &self,
        sealable: &[&str],
        loads: &Loads,
        unlisted: &UnlistedRows,
    ) -> Vec<Load> {
        let mut references = self.references();
        match self {
            Self::Rows(request) if !request.intent.may_change() => {
                let cancelled = request.cancelled();
                references.retain(|it| !cancelled.contains(it));
            }
            Self::Terms(new)
                if !sealable.iter().all(|it| new.terms.contains_key(*it))
                    || loads.has_waiting_row(&new.reference, unlisted) => {}
            Self::Bids(_) => references.retain(|it| loads.has_waiting_row(it, unlisted)),
            _ => references.clear(),
        }
        let known = references.into_iter();
        let known = known.filter_map(|it| loads.get(it, unlisted));
        known.filter(|it| it.state.is_live()).collect()
    }

    /// For new terms: each load as it is in auction, if a change with other details waits to take its place.
    pub fn auctions_of_other_freight(&self, loads: &Loads, unlisted: &UnlistedRows) -> Vec<Load> {
        if !matches!(self, Self::Terms(_) | Self::Bids(_)) {
            return Vec::new();
        }
        let in_auction = |reference: &Reference| {
            let shown = loads.get(reference, unlisted)?;
            let listed = loads.get(reference, &UnlistedRows::new())?;
            let is_other = listed.parameters != shown.parameters;
            (listed.state == LoadState::Open && is_other).then_some(listed)
        };
        let references = self.references().into_iter();
        references.filter_map(in_auction).collect()
    }
}

impl View<'_> {
    /// Or else all that is wrong with the order.
    pub fn plan(&self, order: &LoadOrder) -> Result<Plan, Problem> {
        let plan = match order {
            LoadOrder::Rows(request) => self.plan_rows(request),
            LoadOrder::Terms(new) => self.plan_terms(new),
            LoadOrder::Bids(bids) => self.plan_bids(bids),
            LoadOrder::Resume(references) => self.plan_resumption(references),
            LoadOrder::Restore(_, references) => self.plan_restoration(references),
        };
        Ok(Plan {
            seen: self.loads.listed,
            ..plan?
        })
    }

    fn load(&self, reference: &Reference) -> Option<Load> {
        self.loads.get(reference, self.unlisted)
    }

    /// What is left of a live load's span. A row that takes its place must not make it run sooner.
    fn span_left(&self, load: &Load) -> Span {
        let is_replaced = self.loads.has_waiting_row(&load.reference, self.unlisted);
        match load.run.filter(|_| !is_replaced) {
            Some(run) => load.span.after_run(run.round),
            None => load.span.clone(),
        }
    }

    fn has_expired(&self, load: &Load) -> bool {
        matches!(load.span.expiry(), Ok(Some(time)) if time < self.now)
    }

    /// Whether the load's waiting change has other details and terms than its open auction.
    fn is_priced_apart(&self, reference: &Reference) -> bool {
        self.terms_in_auction.get(reference).is_some_and(|it| {
            it.values().any(Value::is_null) || Some(it) != self.terms.get(reference)
        })
    }

    /// That of a change. What it keeps of the live load's never leaves it without a run.
    fn span_of_change(&self, stated: &Span, live: &Load) -> Span {
        let next_round = self.window.round + 1;
        let mut span = stated.over(&self.span_left(live), next_round);
        let (None, Ok(Some(expiry))) = (stated.first_round, span.expiry()) else {
            return span;
        };
        let misses = |round| match (self.close_of)(round) {
            close if close == Time::NEVER => expiry < self.now,
            close => expiry < close,
        };
        span.first_round = span.first_round.filter(|it| !misses(*it));
        if stated.expires.is_none() && misses(next_round) {
            span.expires = None;
            span.last_round = None;
        }
        span
    }

    /// For a row that changes nothing but the load's terms.
    fn post_again(&self, plan: &mut Plan, row: &Row, load: &Load) -> Result<(), Problem> {
        let span = self.span_left(load);
        if span
            .last_round
            .is_some_and(|last| last <= self.window.round)
        {
            return Err(conflict(&format!(
                "bidding has closed in the last auction of load {}",
                load.reference
            )));
        }
        plan.post(row, &span, load.network.clone(), self.now)
            .map_err(|error| Problem::in_rows("load", vec![row.complaint(error)]))
    }

    /// The row that posts a load as it is, with these terms.
    fn row_like(&self, row: usize, load: &Load, terms: Terms) -> Result<Row, Problem> {
        Row::like(row, load, terms, self.interface, self.party)
            .map_err(|error| Problem::in_rows("load", vec![Complaint { row, error }]))
    }

    fn plan_rows(&self, Request { rows, intent }: &Request) -> Result<Plan, Problem> {
        let mut plan = Plan::default();
        let mut wrong = Vec::new();
        let mut odd = Vec::new();
        let mut changed = Vec::new();
        let mut revived = Vec::new();
        let mut unseen = 0;
        let mut kept_private = 0;
        let yesterday = super::load_rows::yesterday(self.now);
        for row in rows {
            let last = self.load(&row.reference);
            let network = row.network(last.as_ref());
            plan.networks.push(network.clone());
            let is_unknown = last.is_none();
            let live = match self.judge(row, last, intent)? {
                Verdict::Sign(live) => live,
                Verdict::Unchanged => {
                    plan.unchanged += 1;
                    continue;
                }
                Verdict::Unseen => {
                    unseen += 1;
                    continue;
                }
                Verdict::PassOver(reason) => {
                    plan.pass_over(&row.reference, &reason);
                    continue;
                }
                Verdict::Changes(reason) => {
                    changed.push(row.complaint(reason));
                    continue;
                }
                Verdict::Wrong(reason) => {
                    wrong.push(row.complaint(reason));
                    continue;
                }
            };
            let mut span = row.span.clone();
            match &live {
                _ if row.cancels() => {}
                None => plan.new += 1,
                Some(live) => {
                    plan.replaced += usize::from(intent.may_change());
                    if live.cancel_requested && !intent.is_single {
                        revived.push(&row.reference);
                    }
                    if !intent.has_whole_spans {
                        span = self.span_of_change(&span, live);
                    }
                }
            }
            odd.extend(row.oddities(self.interface, &yesterday));
            if is_unknown && !intent.is_single {
                odd.extend(self.lost_zeros(row));
            }
            kept_private += usize::from(network.is_some() && row.keeps_network());
            if let Err(reason) = plan.post(row, &span, network, self.now) {
                wrong.push(row.complaint(reason));
            }
        }
        if !wrong.is_empty() {
            return Err(Problem::in_rows("load", wrong));
        }
        if !changed.is_empty() {
            let reason = "nothing was sent, because it would change a live load";
            return Err(Problem::in_doubt(reason, [Doubt::Replace].into(), changed));
        }
        if !odd.is_empty() && !intent.is_unusual {
            let reason = "nothing was sent, because a load may be a slip";
            return Err(Problem::in_doubt(reason, [Doubt::Unusual].into(), odd));
        }
        if plan.ended.len() > 1 {
            let more = plan.ended.len() - 1;
            plan.notes
                .push(format!("so were {more} more that have ended"));
        }
        if !revived.is_empty() {
            let revived = named(revived);
            plan.notes
                .push(format!("it takes back the cancellation of {revived}"));
        }
        if kept_private > 0 {
            plan.notes.push(format!(
                "{kept_private} of its loads stay with the network that they had, since an empty cell changes nothing; to offer them to all, give the option `network` an empty value"
            ));
        }
        if unseen > 0 {
            plan.notes.push(format!(
                "{unseen} of its loads are live with terms that another folder has sealed, and stay as they are; to replace them, give `replace=true`"
            ));
        }
        Ok(plan)
    }

    /// `last` is the last load under the row's reference. An error is about the whole request.
    fn judge(&self, row: &Row, last: Option<Load>, intent: &Intent) -> Result<Verdict, Problem> {
        let reference = &row.reference;
        if row.cancels() {
            let state = self.loads.find(reference, self.unlisted)?.state;
            if state.is_live() || state == LoadState::Draft {
                return Ok(Verdict::Sign(None));
            }
            return Ok(Verdict::PassOver(format!(
                "load {reference} has ended as `{state}`"
            )));
        }
        if let Some(doubt) = self.loads.doubt_by_loss(reference, &intent.again) {
            return Err(conflict(&doubt));
        }
        let Some(load) = last else {
            if !self.loads.posted_earlier.contains(reference) || intent.again.contains(&0) {
                return Ok(Verdict::Sign(None));
            }
            let reason = format!(
                "load {reference} has run before the upgrade; to tender it again, give `again=0`"
            );
            if intent.is_single {
                return Err(conflict(&reason));
            }
            return Ok(Verdict::PassOver(reason));
        };
        // Its auction may yet award it, and the same request would then tender it again.
        if let Some(id) = load.id
            && load.state.is_live()
            && intent.again.contains(&id)
        {
            return Err(conflict(&format!(
                "load {reference} has not ended, so `again` cannot name it; to change it, give `replace=true`"
            )));
        }
        let reason = match load.effect_of_posting(&intent.again) {
            Effect::New => return Ok(Verdict::Sign(None)),
            Effect::Revives if !intent.may_revive => format!("load {reference} is being cancelled"),
            Effect::Replaces | Effect::Revives if intent.may_change() => {
                // The row is signed even if nothing in it is new, since nobody may learn whether its terms are.
                return Ok(Verdict::Sign(Some(load.into())));
            }
            Effect::Replaces | Effect::Revives => return self.compare(row, load),
            Effect::TendersAgain(reason) if intent.is_single => return Err(conflict(&reason)),
            Effect::TendersAgain(reason) => reason,
        };
        // This is a file that is sent once more.
        if row.has_parameters_of(&load) {
            return Ok(Verdict::PassOver(reason));
        }
        Ok(Verdict::Wrong(format!(
            "{reason}. If this is other freight, use another reference"
        )))
    }

    /// For a row that may not change its live load. To sign it would undo whatever was changed since the file was made.
    fn compare(&self, row: &Row, load: Load) -> Result<Verdict, Problem> {
        let reference = &row.reference;
        let terms = self.terms.get(reference);
        let changes = |what| Ok(Verdict::Changes(format!("load {reference} is live {what}")));
        if !row.has_parameters_of(&load) || terms.is_some_and(|it| row.differs_from(it)) {
            return changes("with other details or terms");
        }
        if row.network(Some(&load)) != load.network {
            return changes("for other carriers");
        }
        if row.span.differs_from(&load.span, self.window.round + 1) {
            return changes("for other rounds, or with another expiry");
        }
        let is_readable = terms.is_some_and(|it| !it.values().any(Value::is_null));
        match (is_readable, load.pending) {
            (true, false) => Ok(Verdict::Unchanged),
            // Only a sheet of this request's own can tell when it is saved.
            (true, true) => Ok(Verdict::Sign(Some(load.into()))),
            (false, false) => Ok(Verdict::Unseen),
            (false, true) => Err(Problem::new(
                Kind::Outdated,
                format!(
                    "nothing was sent, because what another device has sent for load {reference} is not saved yet; send it again"
                ),
            )),
        }
    }

    /// A doubt about a new reference, if the same freight has a load under it with zeros in front.
    fn lost_zeros(&self, row: &Row) -> Option<Complaint> {
        let digits = row.reference.as_str();
        if !digits.bytes().all(|it| it.is_ascii_digit()) {
            return None;
        }
        let padded = (1..=LOST_ZEROS_MAX).map(|zeros| "0".repeat(zeros) + digits);
        let mut loads = padded.filter_map(|it| self.load(&Reference::new(&it).ok()?));
        let like = loads.find(|it| row.has_parameters_of(it))?.reference;
        Some(row.complaint(format!(
            "load {digits} is just like load {like}, and a spreadsheet may have dropped the zeros"
        )))
    }

    fn plan_terms(&self, new: &NewTerms) -> Result<Plan, Problem> {
        let NewTerms {
            reference, terms, ..
        } = new;
        let load = self.loads.find(reference, self.unlisted)?;
        // The draft has terms of its own, which would come back.
        if self.loads.to_resume(&load).is_some() {
            return Err(conflict(&format!(
                "load {reference} is a draft; resume it first"
            )));
        }
        let takes_bids = |round| self.window.round == round && self.window.stage == 0;
        let open = load.run.filter(|it| takes_bids(it.round));
        // A cancelled load may still be awarded in its open auction.
        if !load.state.is_live() || (load.cancel_requested && open.is_none()) {
            let reason = format!("nothing was sent, because load {reference} runs no more");
            return Err(Problem::new(Kind::Conflict, reason));
        }
        if terms.is_empty() {
            return Err(Problem::invalid("give your inputs by name"));
        }
        let row = self.row_like(0, &load, terms.clone())?;
        // A bid would keep it, and a row would drop it. The caller cannot choose which it meets.
        let present = self.terms.get(reference).into_iter().flat_map(Terms::keys);
        let mut sealed = present.filter(|it| self.sealable.contains(&it.as_str()));
        if let Some(name) = sealed.find(|it| !terms.contains_key(*it)) {
            return Err(Problem::invalid(format!(
                "nothing was sent, because `{name}` is missing; give all the inputs that load {reference} has"
            )));
        }
        if open.is_some() && self.is_priced_apart(reference) && !new.is_unusual {
            let reason = format!(
                "nothing was sent, because these terms would count both in the open auction of load {reference} and for its waiting change, which has other details and terms. To give them to the change alone, send that again"
            );
            return Err(Problem::in_doubt(
                &reason,
                [Doubt::Unusual].into(),
                Vec::new(),
            ));
        }
        let mut plan = Plan::default();
        if let Some(run) = load
            .run
            .filter(|_| load.state == LoadState::Open && open.is_none())
        {
            plan.notes.push(format!(
                "bidding in round {} has closed, so that auction keeps the old terms, and may award the load on them",
                run.round
            ));
        }
        if let Some(run) = open {
            let bid = |(name, value): (&String, &Value)| {
                Ok(Order {
                    auction: run.auction,
                    input: self.interface.input_named(name).map_err(Problem::invalid)?,
                    slot: 0,
                    version: None,
                    value: Some(value.clone()),
                })
            };
            plan.amendments.push(Amendment {
                row: 0,
                reference: Some(reference.clone()),
                bids: terms.iter().map(bid).collect::<Result<_, Problem>>()?,
            });
        }
        // A waiting change that has expired will not run.
        if open.is_some() && self.has_expired(&load) {
            return Ok(plan);
        }
        // A bid rests for the load's later runs, unless a row takes that load's place.
        let is_replaced = self.loads.has_waiting_row(reference, self.unlisted);
        if open.is_none() || (is_replaced && !load.cancel_requested) {
            self.post_again(&mut plan, &row, &load)?;
        }
        Ok(plan)
    }

    fn plan_bids(&self, TermsBids { window, bids, .. }: &TermsBids) -> Result<Plan, Problem> {
        if *window != self.window {
            let reason = format!("round {} has closed for this input", window.round);
            return Err(Problem::new(Kind::Conflict, reason));
        }
        let mut plan = Plan::default();
        let mut kept = Vec::new();
        let mut apart = BTreeSet::new();
        for bid in bids {
            plan.amendments.push(Amendment {
                row: bid.row,
                reference: bid.reference.clone(),
                bids: vec![bid.order.clone()],
            });
            let waiting = bid.reference.as_ref().and_then(|it| {
                let will_run = |it: &Load| !it.cancel_requested && !self.has_expired(it);
                let load = self.load(it).filter(will_run)?;
                Some((it, load, self.terms.get(it)?.clone()))
            });
            let Some((reference, load, mut terms)) = waiting else {
                continue;
            };
            // The caller has named an auction, and that is not for this freight.
            if self.is_priced_apart(reference) {
                apart.insert(reference);
                continue;
            }
            let name = &self.interface.inputs[usize::from(bid.order.input)].name;
            if terms.remove(name).is_none() && bid.order.value.is_none() {
                continue;
            }
            let is_readable = !terms.values().any(Value::is_null);
            match &bid.order.value {
                Some(value) if is_readable => drop(terms.insert(name.clone(), value.clone())),
                Some(_) => {
                    return Err(conflict(&format!(
                        "another device has sealed the other terms of the change that waits for load {reference}; change all its terms at once"
                    )));
                }
                None if is_readable && plan.posts.len() < self.room => {}
                // Nothing must keep a withdrawal from the open auction.
                None => {
                    kept.push(reference);
                    continue;
                }
            }
            let row = self.row_like(bid.row, &load, terms);
            match row.and_then(|row| self.post_again(&mut plan, &row, &load)) {
                Err(_) if bid.order.value.is_none() => kept.push(reference),
                outcome => outcome?,
            }
        }
        if !apart.is_empty() {
            plan.notes.push(format!(
                "it counts in the open auction only. The change that waits for {} has other details, and keeps its own terms",
                named(apart)
            ));
        }
        if !plan.posts.is_empty() {
            plan.notes.push(format!(
                "it counts for the waiting change of {} too",
                named(plan.posts.iter().map(|it| &it.reference))
            ));
        }
        plan.kept = kept.into_iter().cloned().collect();
        Ok(plan)
    }

    /// An earlier release kept any number of drafts, and the operators would refuse those beyond the quota.
    fn plan_resumption(&self, references: &BTreeSet<Reference>) -> Result<Plan, Problem> {
        let all = self.loads.all(self.unlisted);
        let live = all.filter(|it| it.state.is_live()).count() as u64;
        let mut places = (self.quota.saturating_mul(LOADS_A_POSTING)).saturating_sub(live);
        let mut rows = Vec::new();
        let mut left = 0;
        for (row, reference) in references.iter().enumerate() {
            let load = self.loads.find(reference, self.unlisted)?;
            let Some(draft) = self.loads.to_resume(&load) else {
                continue;
            };
            let needed = u64::from(!load.state.is_live());
            if rows.len() < self.room && needed <= places {
                places -= needed;
                rows.push(self.row_like(row, &draft.load, draft.inputs.clone())?);
            } else {
                left += 1;
            }
        }
        if rows.is_empty() && left > 0 {
            let reason = "nothing was sent, because your quota has no room for more loads; resume them in a later round";
            return Err(Problem::new(Kind::Conflict, reason));
        }
        // The operators refuse the replacement if the draft's last posting is awarded first.
        let intent = Intent::of_whole_loads(BTreeSet::new());
        let mut plan = self.plan_rows(&Request { rows, intent })?;
        plan.notes.extend((left > 0).then(|| {
            format!(
                "{left} are still drafts, since your quota has no room for them; resume them in a later round"
            )
        }));
        Ok(plan)
    }

    fn plan_restoration(&self, references: &BTreeSet<Reference>) -> Result<Plan, Problem> {
        let mut rows = Vec::new();
        let mut amendments = Vec::new();
        let mut again = BTreeSet::new();
        for (row, reference) in references.iter().enumerate() {
            let Some(undone) = self.undone.get(reference) else {
                continue;
            };
            let last = self.load(reference);
            match &undone.row {
                Some(UndoneRow::Posting(load, terms, seen)) => {
                    // The owner meant to tender it again only if it had read the end.
                    let ended = last.filter(|it| !it.state.is_live() && it.ended_in <= Some(*seen));
                    again.extend(ended.map(|it| it.id.unwrap_or(0)));
                    rows.push(self.row_like(row, load, terms.clone())?);
                }
                Some(UndoneRow::Cancellation) if last.is_some_and(|it| it.state.is_live()) => {
                    rows.push(Row::cancelling(row, reference.clone()));
                }
                Some(UndoneRow::Cancellation) | None => {}
            }
            if !undone.bids.is_empty() {
                amendments.push(Amendment {
                    row,
                    reference: Some(reference.clone()),
                    bids: undone.bids.clone(),
                });
            }
        }
        let intent = Intent::of_whole_loads(again);
        Ok(Plan {
            amendments,
            ..self.plan_rows(&Request { rows, intent })?
        })
    }
}

impl Plan {
    fn post(
        &mut self,
        row: &Row,
        span: &Span,
        network: Option<NetworkName>,
        now: Time,
    ) -> Result<(), String> {
        let post = row.post(span, network)?;
        // If rounds are closed by hand, nothing else would tell before the next close.
        let expires = post.load.as_ref().and_then(|it| it.expires);
        if expires.is_some_and(|time| time < now) {
            return Err(format!("load {} has expired already", row.reference));
        }
        self.posts.push(post);
        self.rows.push(row.row);
        Ok(())
    }

    /// Why some of the order cannot be done, although the rest is.
    pub fn shortfall(&self) -> Option<String> {
        (!self.kept.is_empty()).then(|| {
            format!(
                "the withdrawal is for the open auction alone. The change that waits for {} keeps its terms, since your quota is full, another device has sealed some, or it cannot be posted again; cancel the load if it must not run with them",
                named(&self.kept)
            )
        })
    }

    /// For a change whose row the client will not sign. Says whether it was a withdrawal of terms, which now goes without it.
    pub fn go_without_row(&mut self, change: &mut LoadChange) -> bool {
        let withdraws = !change.bids.is_empty() && change.bids.iter().all(|it| it.value.is_none());
        let Some(post) = change.post.take_if(|_| withdraws) else {
            return false;
        };
        self.kept.insert(post.reference);
        self.notes.clear();
        true
    }

    fn pass_over(&mut self, reference: &Reference, reason: &str) {
        if self.ended.is_empty() {
            self.notes
                .push(format!("a row was passed over, since {reason}"));
        }
        self.ended.push(reference.clone());
    }

    /// Takes out what is to be signed for each load, with the number of its row. Bids keep their order, and come first.
    pub fn take_changes(&mut self) -> (Vec<usize>, Vec<LoadChange>) {
        let mut all = Vec::new();
        let mut amended = BTreeMap::new();
        for Amendment {
            row,
            reference,
            bids,
        } in self.amendments.drain(..)
        {
            amended.extend(reference.clone().map(|it| (it, all.len())));
            let change = LoadChange {
                reference,
                post: None,
                bids,
            };
            all.push((row, change));
        }
        for (row, post) in self.rows.drain(..).zip(self.posts.drain(..)) {
            match amended.get(&post.reference) {
                Some(&index) => all[index].1.post = Some(post),
                None => all.push((row, post.into())),
            }
        }
        all.into_iter().unzip()
    }
}
