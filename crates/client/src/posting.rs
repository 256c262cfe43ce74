//! Posting loads and cancelling them: rule D1 of `docs/protocol/inputs.md`.
//!
//! Each is a row of a sheet, with the load's terms. So it is synced, sent, saved and recovered as a bid is.

use crate::{
    Client, Error, Fate, NetworkError, Progress, RequestName, Ticket,
    bidding::{Content, Naming, PostDraft, Value},
    orders::{all_or_complaints, check_given_versions},
    sheet::Subject,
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
use serde_json::Value as Json;
use std::{collections::BTreeMap, time::Duration};

/// Each run costs the operators in full, so by default an unsold load waits about so long.
const DEFAULT_INTERVAL: Duration = Duration::from_secs(60);

/// A load of the party's own, in place of any that has its reference, or the cancellation of that one.
#[derive(Clone, PartialEq, Eq)]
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
#[derive(Clone, Default, PartialEq, Eq)]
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

/// What holds for all the posts of one request.
#[derive(Clone, Copy, Default)]
pub struct PostOptions {
    /// The [round](crate::LoadUpdate::round) up to which the caller has read the party's news, and
    /// still wants these loads. The ledger refuses one whose reference may have ended since.
    pub seen: u64,
    /// If this folder has signed a request of this name in the last few rounds, or another has in the
    /// open window, nothing is signed and the tickets are that one's.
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

    /// Fails as [`Self::post`] would for a bad post or a full quota, by the calendar that is known. It signs nothing.
    pub async fn check_posts(&self, posts: &[Post], seen: u64) -> Result<(), Error> {
        let calendar = self.known_calendar().ok_or(Error::Unanswered)?;
        let check = |post: &Post| self.draft_post(&calendar, post.clone(), seen).map(drop);
        all_or_complaints(posts.iter().map(check))?;
        let (quota, room) = self.room_to_post(calendar.open).await?;
        let mut offers = (0..posts.len()).filter(|it| posts[*it].load.is_some());
        // Cancellations go whatever becomes of the loads beside them.
        let only_posts = posts.iter().all(|it| it.load.is_some());
        match offers.nth(room).filter(|_| only_posts) {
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
        if let Some(name) = options.name
            && let Some(first) = self.earlier_post(window, name, &posts).await?
        {
            return Ok(first);
        }

        let naming = options.name.map(|name| naming_of(window, name, &posts));
        let drafts = posts.into_iter();
        let drafts = drafts.map(|post| self.draft_post(&calendar, post, options.seen));
        let drafts = all_or_complaints(drafts)?;
        let (epoch, _) = self.listing(window.round, &[]).await;
        let chooses = drafts.iter().any(|post| post.version.is_none());
        let keys = self.window_keys(window, epoch, chooses).await?;
        let content = Content::Loads(keys, drafts);
        let tickets = client.sign_and_send(window, naming, content).await?;
        Ok(Posted { window, tickets })
    }

    /// The request that had this name on this folder, if this is a repeat.
    pub async fn earlier_post(
        &self,
        open: Window,
        name: RequestName,
        posts: &[Post],
    ) -> Result<Option<Posted>, Error> {
        for round in open.round.saturating_sub(NEWS_ROUNDS)..=open.round {
            let naming = naming_of(Window { round, ..open }, name, posts);
            let Some(tickets) = self.repeat(round, Some(naming)).await? else {
                continue;
            };
            let sheets = self.sheets(round).await?;
            let is_ours = |it: &&Progress| tickets.iter().any(|ticket| ticket.sheet == it.sheet.id);
            let window = sheets
                .iter()
                .find(is_ours)
                .map_or(open, |it| it.sheet.window());
            return Ok(Some(Posted { window, tickets }));
        }
        Ok(None)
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

/// It is the same in every window of a round.
fn naming_of(window: Window, name: RequestName, posts: &[Post]) -> Naming {
    let subjects = posts.iter();
    let subjects = subjects.map(|post| (Subject::load(&post.reference), post.load.is_none()));
    Naming::new(name, Window { stage: 0, ..window }, subjects)
}
