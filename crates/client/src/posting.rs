//! Posting loads and cancelling them: rule D1 of `docs/protocol/inputs.md`.
//!
//! Each is a row of a sheet, with the load's terms. So it is synced, sent, saved and recovered as a bid is.

use crate::{
    Asked, Client, Error, Fate, NetworkError, Order, Progress, RequestName, Ticket,
    bidding::{ChangeDraft, Content, PostDraft, Submission, Value},
    orders::{all_or_complaints, check_given_versions},
};
use bulkhead_engine::Participant;
use bulkhead_primitives::{Time, Window};
use bulkhead_protocol::{
    bidder::Calendar,
    ledger::NEWS_ROUNDS,
    load::{LoadRow, Offer, Reference, Span, TERMS_BYTES_MAX},
    network::NetworkName,
    sheet::Refusal,
};
use rand::RngExt;
use serde::Serialize;
use serde_json::Value as Json;
use std::{collections::BTreeMap, time::Duration};

/// Each run costs the operators in full, so by default an unsold load waits about so long.
const DEFAULT_INTERVAL: Duration = Duration::from_secs(60);

/// A load of the party's own, in place of any that has its reference, or the cancellation of that one.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct Post {
    /// The party's own name for the load.
    pub reference: Reference,
    /// `None` takes a version above any that this party can have used, which is always safe. A
    /// caller that gives versions answers for them: the same post again is a resend, and if two
    /// folders give one version in one window, neither makes a load. It may be
    /// [`versions::RANGE`](bulkhead_protocol::versions::RANGE) at most.
    pub version: Option<u64>,
    /// `None` cancels.
    pub load: Option<NewLoad>,
}

/// What a [`Post`] asks for. With neither a last round nor an expiry, it has one run.
#[derive(Clone, Default, PartialEq, Eq, Serialize)]
pub struct NewLoad {
    /// All the words of the auction's parameters, with the party's own.
    pub parameters: Vec<u64>,
    /// The party's own bids in each run, such as its secret terms, by the input's index.
    pub inputs: BTreeMap<u8, Json>,
    /// It is offered to this [network](Client::networks) alone. If there is none of that name, to nobody.
    pub network: Option<NetworkName>,
    /// By default, the next round that can list it.
    pub first_round: Option<u64>,
    /// So many rounds after an unsold run it runs again. By default that is a minute, and the very next
    /// round if rounds are closed by hand.
    pub every: Option<u32>,
    /// It runs in no later round.
    pub last_round: Option<u64>,
    /// It runs in no round that is due to close after this.
    pub expires: Option<Time>,
}

impl Post {
    /// A load with one run, in the next round, and no terms.
    pub fn new(reference: impl Into<Reference>, parameters: Vec<u64>) -> Self {
        let load = NewLoad {
            parameters,
            ..NewLoad::default()
        };
        Self::of(reference, load)
    }

    /// Posts this load.
    pub fn of(reference: impl Into<Reference>, load: NewLoad) -> Self {
        Self {
            load: Some(load),
            ..Self::cancel(reference)
        }
    }

    /// Cancels the load with this reference. A run that is open may still award it.
    pub fn cancel(reference: impl Into<Reference>) -> Self {
        Self {
            reference: reference.into(),
            version: None,
            load: None,
        }
    }
}

/// All that one request says of one load: a row for its later runs, and bids for the run that is open.
///
/// The bids share the row's sheet, and so its fate. But withdrawals and cancellations go apart, so that no quota refuses them.
#[derive(Clone)]
pub struct LoadChange {
    /// The load, if it is the party's own. A [basis](Client::on) must have seen all its rows.
    pub reference: Option<Reference>,
    /// The row.
    pub post: Option<Post>,
    /// No two of a request may have one slot. The client chooses their versions.
    pub bids: Vec<Order>,
}

impl From<Post> for LoadChange {
    fn from(post: Post) -> Self {
        Self {
            reference: Some(post.reference.clone()),
            post: Some(post),
            bids: Vec::new(),
        }
    }
}

/// What holds for all the posts of one request.
#[derive(Clone, Copy, Default)]
pub struct PostOptions {
    /// The [round](crate::LoadUpdate::round) up to which the caller has read the party's news, and
    /// still wants these loads. The ledger refuses one whose reference may have ended since.
    pub seen: u64,
    /// A [repeat](Client::earlier_request) signs nothing, and has the first request's tickets. One of another folder's is
    /// known in the open window.
    pub name: Option<RequestName>,
}

/// Posts that are on their way.
pub struct Posted {
    /// That of their sheets. The listing of the next round applies them.
    pub window: Window,
    /// One for each sheet.
    pub tickets: Vec<Ticket>,
}

/// One of the party's rows, as a sheet has it.
#[derive(Clone)]
pub struct PendingRow {
    /// That of its sheet.
    pub window: Window,
    /// What was signed.
    pub row: LoadRow,
    /// Its terms as JSON, by their index. A value is `None` if another folder has signed it.
    pub inputs: BTreeMap<u8, Option<String>>,
    /// How far its sheet has come.
    pub progress: Progress,
}

impl Client {
    /// Signs the posts in as few sheets as it can, for the first window that is open. If any post is
    /// bad, none is sent.
    pub async fn post(&self, posts: Vec<Post>, options: PostOptions) -> Result<Posted, Error> {
        self.post_after(None, posts, options).await
    }

    /// As [`Self::post`], but this waits for each post's fate, and gives the window in which it is
    /// saved. What comes too late for one window is signed again for the next, within this call only.
    pub async fn post_and_save(
        &self,
        posts: Vec<Post>,
        mut options: PostOptions,
    ) -> Result<Vec<Result<Window, Fate>>, Error> {
        const LATE: Fate = Fate::Refused(Refusal::Late);
        let mut outcomes = vec![Err(LATE); posts.len()];
        let mut closed = None;
        loop {
            let late = Vec::from_iter((0..posts.len()).filter(|it| outcomes[*it] == Err(LATE)));
            if late.is_empty() {
                return Ok(outcomes);
            }
            let again = late.iter().map(|index| posts[*index].clone()).collect();
            let Posted { window, tickets } = match self.post_after(closed, again, options).await {
                // Their rounds are over by now.
                Err(Error::Orders(_)) if closed.is_some() => return Ok(outcomes),
                posted => posted?,
            };
            for ticket in tickets {
                let carried = ticket.orders.clone();
                let outcome = match ticket.verdict().await?.fate {
                    Fate::Saved => Ok(window),
                    fate => Err(fate),
                };
                for index in carried {
                    outcomes[late[index]] = outcome;
                }
            }
            closed = Some(window);
            // A repeat of the whole request comes the same way, and so finds each attempt.
            options.name = options.name.map(|name| name.after(window));
        }
    }

    /// Fails as [`Self::change_loads`] would for a bad post or a full quota, by the calendar that is known. It signs nothing.
    pub async fn check_changes(&self, changes: &[LoadChange], seen: u64) -> Result<(), Error> {
        let calendar = self.known_calendar().ok_or(Error::Unanswered)?;
        let check = |change: &LoadChange| match change.post.clone() {
            Some(post) => self.draft_post(&calendar, post, seen).map(drop),
            None => Ok(()),
        };
        all_or_complaints(changes.iter().map(check))?;
        let (quota, room) = self.room_to_post(calendar.open).await?;
        let offers = |change: &LoadChange| change.post.as_ref().map(|it| it.load.is_some());
        let mut offering = (0..changes.len()).filter(|it| offers(&changes[*it]) == Some(true));
        // Cancellations and withdrawals go whatever becomes of the loads beside them.
        let withdraws = |it: &LoadChange| {
            offers(it) == Some(false) || it.bids.iter().any(|bid| bid.value.is_none())
        };
        match offering
            .nth(room)
            .filter(|_| !changes.iter().any(withdraws))
        {
            Some(first) => {
                let reason = format!(
                    "the quota has no room from here on: {}",
                    Refusal::OverPostingQuota(quota)
                );
                Err(Error::Orders(vec![(first, reason)]))
            }
            None => Ok(()),
        }
    }

    /// The party's quota of postings in the window, and how many more it may sign there.
    pub async fn room_to_post(&self, window: Window) -> Result<(u64, usize), Error> {
        let quota = self.strict_quota(window.round);
        let quota = quota.map_or(u64::MAX, |it| it.postings);
        let spent = self.0.driver.look(move |it| it.spent_postings(window));
        let room = quota.saturating_sub(spent.await?);
        Ok((quota, usize::try_from(room).unwrap_or(usize::MAX)))
    }

    async fn post_after(
        &self,
        closed: Option<Window>,
        posts: Vec<Post>,
        options: PostOptions,
    ) -> Result<Posted, Error> {
        check_given_versions(posts.iter().map(|post| post.version))?;
        let client = self.for_request();
        let calendar = self.current_calendar();
        let mut calendar = self.unless_key_replaced(calendar).await?;
        // A row in a later window replaces one in an earlier, so only the first that is open takes any.
        while Some(calendar.open) <= closed || calendar.open.round < options.seen {
            let next = self.calendar_after(&calendar);
            calendar = self.unless_key_replaced(next).await?;
        }
        let window = calendar.open;
        let asked = options.name.map(|name| {
            let references = posts.iter().map(|it| (&it.reference, it.load.is_none()));
            let contents = serde_json::json!(posts).to_string();
            Asked::of_loads(name, None, references, &contents)
        });
        if let Some(asked) = &asked
            && let Some(first) = self.earlier_request(window, asked).await?
        {
            return Ok(first);
        }
        let changes = posts.into_iter().map(LoadChange::from).collect();
        let signing = client.sign_changes(&calendar, changes, options.seen, asked.as_ref());
        let tickets = signing.await?;
        Ok(Posted { window, tickets })
    }

    /// Signs what was planned for the open window, or answers [`Error::Stale`] if that has closed. If any change is bad, none is
    /// sent. `seen` is as in [`PostOptions`].
    pub async fn change_loads(
        &self,
        window: Window,
        changes: Vec<LoadChange>,
        seen: u64,
        asked: Option<&Asked>,
    ) -> Result<Vec<Ticket>, Error> {
        check_given_versions(changes.iter().map(|it| it.post.as_ref()?.version))?;
        let calendar = self.known_calendar().filter(|it| it.open == window);
        let calendar = calendar.ok_or(Error::Stale)?;
        let client = self.for_request();
        client.sign_changes(&calendar, changes, seen, asked).await
    }

    async fn sign_changes(
        &self,
        calendar: &Calendar,
        changes: Vec<LoadChange>,
        seen: u64,
        asked: Option<&Asked>,
    ) -> Result<Vec<Ticket>, Error> {
        let window = calendar.open;
        let mut orders = Vec::new();
        let mut change_of_order = Vec::new();
        let draft = |(index, change): (usize, LoadChange)| {
            change_of_order.extend(change.bids.iter().map(|_| index));
            orders.extend(change.bids);
            let post = change.post.map(|it| self.draft_post(calendar, it, seen));
            Ok(ChangeDraft {
                reference: change.reference,
                post: post.transpose()?,
                bids: Vec::new(),
            })
        };
        let mut drafts = all_or_complaints(changes.into_iter().enumerate().map(draft))?;
        let chooses = !orders.is_empty() || drafts.iter().any(ChangeDraft::chooses);
        let (keys, bids) = match self.draft_bids(window, orders, chooses).await {
            Err(Error::Orders(wrong)) => {
                let by_change = |(order, flaw): (usize, _)| (change_of_order[order], flaw);
                return Err(Error::Orders(wrong.into_iter().map(by_change).collect()));
            }
            outcome => outcome?,
        };
        for (index, bid) in change_of_order.into_iter().zip(bids) {
            drafts[index].bids.push(bid);
        }
        let naming = asked.map(|it| it.naming(window));
        self.send(Submission {
            lasting_name: asked.map(Asked::lasting_name),
            ..self.submission(window, naming, Content::Loads(keys, drafts))
        })
        .await
    }

    fn draft_post(&self, calendar: &Calendar, post: Post, seen: u64) -> Result<PostDraft, String> {
        let form = &self.program().form;
        if !form.may_post(self.party()) {
            return Err("the rule does not let this party post loads".into());
        }
        let mut draft = PostDraft {
            reference: post.reference,
            version: post.version,
            offer: None,
            terms: Vec::new(),
        };
        let Some(load) = post.load else {
            check_not_retired(calendar, calendar.open.round)?;
            return Ok(draft);
        };
        if !form.allows_posting(self.party(), &load.parameters) {
            return Err("the parameters do not fit their types, or name another party".into());
        }
        if load.network.is_some() && !form.has_networks() {
            return Err(NetworkError::NotInRule.to_string());
        }
        let span = self.span_of(&load, calendar)?;
        for (&input, value) in &load.inputs {
            let terms = self.prepare_terms(span, &load.parameters, input, value)?;
            draft.terms.push(terms);
        }
        let inputs = Vec::from_iter(load.inputs.into_keys());
        let (plaintext_bytes, ciphertext_bytes) = form.sizes_of_terms(&inputs);
        if plaintext_bytes + ciphertext_bytes > TERMS_BYTES_MAX {
            return Err(format!(
                "a load's terms may take {TERMS_BYTES_MAX} bytes, so give these once its auction is listed"
            ));
        }
        draft.offer = Some(Offer {
            parameters: load.parameters,
            span,
            network: load.network,
            seen,
            inputs,
        });
        Ok(draft)
    }

    fn span_of(&self, load: &NewLoad, calendar: &Calendar) -> Result<Span, String> {
        let next_round = calendar.open.round + 1;
        let first_round = load.first_round.unwrap_or(next_round);
        let without_end = load.expires.map(|_| u64::MAX);
        let last_round = load.last_round.or(without_end).unwrap_or(first_round);
        if last_round < next_round {
            return Err(format!(
                "it is too late for round {last_round}: a load that is posted now can run from round {next_round} on"
            ));
        }
        if last_round < first_round {
            return Err("its last round comes before its first".into());
        }
        let first_round = first_round.max(next_round);
        check_not_retired(calendar, first_round)?;
        let version = calendar.rules.of(first_round).first_round;
        if version >= next_round {
            return Err(format!(
                "a new version of the rule begins with round {version}, and ends every load. Post it once that round is the open one"
            ));
        }
        let close = calendar.close_of(self.first_window(first_round));
        if close != Time::NEVER && load.expires.is_some_and(|expires| expires < close) {
            return Err(format!(
                "it expires before round {first_round}, its first, is due to close"
            ));
        }
        let round_length =
            calendar.schedules.of(first_round).period * self.program().form.stages.into();
        let by_default = match round_length.as_micros() {
            0 => 1,
            micros => DEFAULT_INTERVAL.as_micros().div_ceil(micros) as u32,
        };
        if load.every == Some(0) {
            return Err("a load can run once in a round at most".into());
        }
        Ok(Span {
            first_round,
            every: load.every.unwrap_or(by_default),
            last_round,
            expires: load.expires,
        })
    }

    pub(crate) fn first_window(&self, round: u64) -> Window {
        Window {
            deployment: self.welcome().deployment,
            round,
            stage: 0,
        }
    }

    /// Runs the sender's program on one of a load's inputs.
    fn prepare_terms(
        &self,
        span: Span,
        parameters: &[u64],
        input: u8,
        value: &Json,
    ) -> Result<Value, String> {
        let engine = self.engine();
        let Some(declared) = engine.interface().inputs.get(usize::from(input)) else {
            return Err("the program has no such input".into());
        };
        let name = &declared.name;
        if declared.of_group {
            return Err(format!(
                "`{name}` belongs to the group, so give it in the group's first auction, once that is listed"
            ));
        }
        if engine.needs_auction_number(input.into()) {
            return Err(format!(
                "`{name}` depends on the auction's number, so give it once that is listed"
            ));
        }
        let participant = Participant {
            window: self.first_window(span.first_round),
            // Nothing reads it.
            auction: 0,
            parameters,
            party: self.party(),
        };
        if !engine.may_give(&participant, input.into(), 0) {
            return Err(format!(
                "`{name}` is not an input of this party's in the first stage"
            ));
        }
        let nonce = self.0.host.rng().random();
        let prepared = engine
            .prepare(&participant, input.into(), 0, value, &nonce)
            .map_err(|error| format!("in `{name}`: {error}"))?;
        let json = value.to_string();
        Ok(Value { json, prepared })
    }

    /// The party's rows that the listings up to that of round `seen` have not applied, in the order in
    /// which they replace each other. They are those that this folder has, so this waits for no operator.
    pub async fn pending_rows(&self, seen: u64) -> Result<Vec<PendingRow>, Error> {
        let mut rows = self.signed_rows(seen).await?;
        rows.retain(|it| !it.progress.is_replaced);
        Ok(rows)
    }

    /// The same, with those that the party has [disowned](Self::disown).
    pub async fn signed_rows(&self, seen: u64) -> Result<Vec<PendingRow>, Error> {
        let open = self.known_calendar().map(|calendar| calendar.open.round);
        let last = open.max(self.last_signed_round()).unwrap_or(seen);
        let mut pending = Vec::new();
        for round in seen.max(last.saturating_sub(NEWS_ROUNDS))..=last {
            for progress in self.sheets(round).await? {
                let header = &progress.sheet.sheet.header;
                let mut values = progress.sheet.values.iter().skip(header.bids.len());
                for row in header.load_rows().iter() {
                    let inputs = row.inputs().iter().copied();
                    pending.push(PendingRow {
                        window: header.shard.window,
                        row: row.clone(),
                        inputs: inputs.zip(values.by_ref().cloned()).collect(),
                        progress: progress.clone(),
                    });
                }
            }
        }
        pending.sort_by_key(|it| (it.window, it.row.version));
        Ok(pending)
    }
}

fn check_not_retired(calendar: &Calendar, round: u64) -> Result<(), String> {
    match calendar.retired_before(round) {
        Some(last) => Err(format!("the rule is retired, and round {last} is its last")),
        None => Ok(()),
    }
}
