//! Posting auctions, and learning what became of them: rules D1, D6 and D7 of `docs/protocol/inputs.md`.
//!
//! A posting is a row of a sheet. So it is synced, sent, saved and recovered as a bid is.

use crate::{
    Client, Error, Fate, RequestName, Ticket,
    bidding::{
        Call, Content, Input, NameMark, Naming, PostDraft, Submission, Value, running_window,
    },
    driver::Returned,
    orders::{all_or_complaints, check_given_versions},
    quorum_rpc::{Answers, repeated},
    sheet::Subject,
};
use bulkhead_engine::Participant;
use bulkhead_primitives::{SecretKey, Window};
use bulkhead_protocol::{
    bidder::{PostedPage, Reply, Request},
    posting::{Posted, REPLY_POSTINGS_MAX},
    sheet::{Refusal, Sheet},
    timing,
};
use rand::RngExt;
use serde_json::Value as Json;
use std::{collections::BTreeMap, sync::Arc};

/// Why a posting is in [`Error::Orders`] although nothing is wrong with it.
pub const CONTESTED: &str =
    "another process of this party has taken higher versions, so nothing was posted: post it again";

/// An auction of the party's own, a change to one, or its withdrawal.
#[derive(Clone, PartialEq, Eq)]
pub struct Post {
    /// The party's own name for the auction in this round. A change names it again.
    pub reference: u64,
    /// `None` takes a version above any that this party can have used, which is always safe. A
    /// caller that gives versions answers for them: the same post again is a resend, and another
    /// under the same version is equivocation, after which the auction is not listed. After a lost
    /// disk it must give new ones, since inputs that are signed twice do not count. It may be
    /// [`versions::RANGE`](bulkhead_protocol::versions::RANGE) at most.
    pub version: Option<u64>,
    /// All the words of the auction's parameters, with the party's own. `None` withdraws.
    pub parameters: Option<Vec<u64>>,
    /// The party's own bids in the auction, such as its secret terms, by the input's index. They
    /// are for this version alone, so a change must give them again.
    pub inputs: BTreeMap<u8, Json>,
}

impl Post {
    /// Posts an auction, or replaces the one with this reference.
    pub fn new(reference: u64, parameters: Vec<u64>) -> Self {
        Self {
            parameters: Some(parameters),
            ..Self::withdrawal(reference)
        }
    }

    /// Withdraws the auction with this reference.
    pub fn withdrawal(reference: u64) -> Self {
        Self {
            reference,
            version: None,
            parameters: None,
            inputs: BTreeMap::new(),
        }
    }
}

impl Client {
    /// Signs the posts in as few sheets as it can. `window` is the first stage of a round, and the
    /// auctions run in the round after it. If any post is bad, none is sent.
    ///
    /// If posts have inputs, this first waits until their round is open and they are saved. So a
    /// posting that is saved has its inputs saved too. To cancel the call posts nothing.
    pub async fn post(&self, window: Window, posts: Vec<Post>) -> Result<Vec<Ticket>, Error> {
        self.post_named(window, None, posts).await
    }

    /// As [`Self::post`], but if this folder has signed the postings of a request of this name in the
    /// window's round, nothing is signed and the tickets are that one's. If it has sent only that
    /// one's terms, it goes on from there, with that one's values.
    pub async fn post_named(
        &self,
        window: Window,
        name: Option<RequestName>,
        posts: Vec<Post>,
    ) -> Result<Vec<Ticket>, Error> {
        self.post_marked(window, name, None, posts).await
    }

    /// As [`Self::post`], for loads. Any folder of the party [can tell](Self::is_of_loads) their sheets from those
    /// that are posted by hand, and nobody else can.
    pub async fn post_loads(&self, window: Window, posts: Vec<Post>) -> Result<Vec<Ticket>, Error> {
        let mark = mark_of_loads(&self.0.key);
        self.post_marked(window, None, Some(mark), posts).await
    }

    /// Whether one of the party's sheets comes of [`Self::post_loads`].
    pub fn is_of_loads(&self, sheet: &Sheet) -> bool {
        let mut keys = self.0.former_keys.iter().chain([&self.0.key]);
        keys.any(|key| mark_of_loads(key).is_on(sheet.header.salt))
    }

    async fn post_marked(
        &self,
        window: Window,
        name: Option<RequestName>,
        mark: Option<NameMark>,
        posts: Vec<Post>,
    ) -> Result<Vec<Ticket>, Error> {
        check_given_versions(posts.iter().map(|post| post.version))?;
        let naming = naming_of(window, name, &posts);
        if let Some(tickets) = self.repeat(window.round, naming).await? {
            return Ok(tickets);
        }
        let client = self.for_request();
        let drafts = self.draft_posts(window, posts)?;
        let (epoch, _) = self.listing(window.round, &[]).await;
        // Operators take it that a party with a sheet in a round has that round's pad keys.
        let chooses = drafts.iter().any(|post| post.version.is_none());
        self.window_keys(window, epoch, chooses).await?;

        let content = if drafts.iter().all(|post| post.terms.is_empty()) {
            Content::Postings(epoch, drafts)
        } else {
            self.terms_of(window, drafts).await?
        };
        let Returned {
            tickets,
            sent_terms,
        } = if mark.is_some() {
            let submission = Submission {
                mark,
                ..client.submission(window, naming, content)
            };
            self.0
                .driver
                .call(Call::Submit(Arc::new(submission)))
                .await?
        } else {
            client.sign_and_send(window, naming, content).await?
        };
        let Some(sent) = sent_terms else {
            return Ok(tickets);
        };
        let is_repeat = tickets.iter().any(|ticket| ticket.is_repeat);
        if let Err(error) = await_saved_terms(tickets).await {
            self.0.driver.tell(Input::Abandon(sent));
            return Err(error);
        }
        let signing = client.sign_and_send(window, naming, Content::AfterTerms(epoch, sent));
        let mut tickets = signing.await?.tickets;
        for ticket in &mut tickets {
            ticket.is_repeat |= is_repeat;
        }
        Ok(tickets)
    }

    /// Whether this folder has sent the terms of this very request, so that [`Self::post_named`] goes
    /// on with that one's values and versions.
    pub async fn has_begun(
        &self,
        window: Window,
        name: Option<RequestName>,
        posts: &[Post],
    ) -> bool {
        let Some(naming) = naming_of(window, name, posts) else {
            return false;
        };
        let begun = self.0.driver.look(move |bidding| {
            bidding
                .names(window.round)?
                .begun(window.round, naming)
                .cloned()
        });
        matches!(begun.await, Ok(Some(_)))
    }

    /// What operators hold against terms for this round that are not yet saved, such as a full
    /// quota. It says why [`Self::post`] is still waiting.
    pub async fn objection_to_terms(&self, round: u64) -> Option<Refusal> {
        let sheets = self.sheets(round).await.ok()?;
        let pending = sheets.iter().filter(|it| it.fate.is_none());
        let mut with_terms = pending.filter(|it| !it.sheet.sheet.header.terms.is_empty());
        with_terms.find_map(|it| it.objection)
    }

    /// This waits for the round in which the auctions run to open.
    async fn terms_of(&self, window: Window, posts: Vec<PostDraft>) -> Result<Content, Error> {
        let running = running_window(window);
        // Seeds may be renewed between the two rounds.
        let (epoch, _) = self.listing(running.round, &[]).await;
        Ok(Content::Terms {
            keys: self.window_keys(running, epoch, false).await?,
            strict_quota: self.strict_quota(running.round),
            posts,
        })
    }

    /// Fails if any post is bad.
    fn draft_posts(&self, window: Window, posts: Vec<Post>) -> Result<Vec<PostDraft>, Error> {
        let draft = |post: Post| {
            self.check_post(window, &post)?;
            Ok(PostDraft {
                terms: self.prepare_terms(running_window(window), &post)?,
                reference: post.reference,
                version: post.version,
                parameters: post.parameters,
            })
        };
        all_or_complaints(posts.into_iter().map(draft))
    }

    /// Runs the sender's program on each of a post's inputs. Its auction runs in `window`.
    fn prepare_terms(&self, window: Window, post: &Post) -> Result<BTreeMap<u8, Value>, String> {
        let engine = self.engine();
        let mut all = BTreeMap::new();
        for (&input, value) in &post.inputs {
            let Some(parameters) = &post.parameters else {
                return Err("a withdrawal has no inputs".into());
            };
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
                window,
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
            all.insert(input, Value { json, prepared });
        }
        Ok(all)
    }

    fn check_post(&self, window: Window, post: &Post) -> Result<(), String> {
        let schema = &self.program().form;
        if !schema.may_post(self.party()) {
            return Err("the program does not let this party post auctions".into());
        }
        if window.stage != 0 {
            return Err("auctions are posted in the first stage of a round".into());
        }
        if let Some(calendar) = self.known_calendar()
            && let Some(last) = calendar.retired_before(window.round.saturating_add(1))
        {
            return Err(format!("the rule is retired, and round {last} is its last"));
        }
        let next_round = window.round.saturating_add(1);
        if post.parameters.is_some() && self.rules().begins_at(next_round) {
            return Err(format!(
                "round {next_round} is the first under a new version of the rule, so nothing can be posted for it"
            ));
        }
        if let Some(parameters) = &post.parameters
            && !schema.allows_posting(self.party(), parameters)
        {
            return Err("the parameters do not fit their types, or name another party".into());
        }
        Ok(())
    }

    /// What became of this party's postings for a round, which it sent in the round before. They
    /// are in order of reference. This waits until they are listed, and works for a round of any age.
    /// The first round that a refounding has voided has only its withdrawals.
    ///
    /// `None` if the rule is retired before the round. Also if the round is old, and the administrators
    /// have listed auctions in it that cannot be told from the party's own.
    pub async fn postings(&self, round: u64) -> Option<Vec<Posted>> {
        let listed = self.postings_in_ledger(round).await;
        let is_whole = listed.is_some() && !self.reopened_without_postings(round);
        if is_whole || self.known_calendar()?.retired_before(round).is_some() {
            return listed;
        }
        Box::pin(self.postings_in_records(round)).await
    }

    async fn postings_in_ledger(&self, round: u64) -> Option<Vec<Posted>> {
        let mut postings: Vec<Posted> = Vec::new();
        loop {
            let after = postings.last().map(|posted| posted.reference);
            let page = self.posted_page(round, after).await?;
            let is_last = page.postings.len() < REPLY_POSTINGS_MAX;
            postings.extend(page.postings);
            if is_last {
                return Some(postings);
            }
        }
    }

    /// Waits until the auctions that parties have posted for a round are in its listing. From then
    /// on, [`Self::auctions`] gives all of them.
    pub async fn await_postings(&self, round: u64) {
        if !self.0.listed_with_postings.lock().contains_key(&round) {
            self.posted_page(round, Some(u64::MAX)).await;
        }
    }

    async fn posted_page(&self, round: u64, after: Option<u64>) -> Option<PostedPage> {
        if round == 0 {
            return Some(PostedPage::default());
        }
        let is_known = self.0.subscription.shards.knows(round - 1);
        if is_known && self.rule_of(round - 1).await.program.form.poster.is_none() {
            return Some(PostedPage::default());
        }
        // The calendar comes unasked, so nobody is asked for most of a round. A gateway then keeps
        // the question until it has the answer.
        let sent_in = Window {
            deployment: self.welcome().deployment,
            round: round - 1,
            stage: 0,
        };
        let mut calendar = match self.known_calendar() {
            Some(calendar) => calendar,
            None => self.calendar().await,
        };
        while calendar.open <= sent_in && calendar.retired_before(round).is_none() {
            calendar = self.calendar_after(&calendar).await;
        }
        if calendar.retired_before(round).is_some() {
            return None;
        }
        if self
            .rule_of(sent_in.round)
            .await
            .program
            .form
            .poster
            .is_none()
        {
            return Some(PostedPage::default());
        }
        self.give_way_before(sent_in.next(&*self.rules())).await;

        let is_answer = move |reply: &Reply| match reply {
            Reply::Postings {
                round: of,
                after: from,
                ..
            } => *of == round && *from == after,
            _ => false,
        };
        // Fewer could all be cheaters, who would then tell us that another's auction is ours.
        let one_honest = self.committee().one_honest();
        let judge = |answers: &Answers<Reply>| {
            let pages = answers.values().filter_map(|reply| match &**reply {
                Reply::Postings { page, .. } => Some(page),
                _ => None,
            });
            repeated(pages, one_honest).cloned()
        };
        let inquiry = self
            .0
            .rpc
            .ask_all(&Request::Postings { round, after }, is_answer);
        let inquiry = inquiry.pausing(timing::RESEND_MIN..=timing::RESEND_MAX / 2);
        let page = inquiry.until(judge).await?;
        let mut counts = self.0.listed_with_postings.lock();
        counts.insert(round, page.listed);
        Some(page)
    }
}

/// That of a request without rows, which signs no sheet of its own.
fn mark_of_loads(key: &SecretKey) -> NameMark {
    let window = Window {
        deployment: 0,
        round: 0,
        stage: 0,
    };
    NameMark::new(
        Naming::new(RequestName::new("loads"), window, subjects_of(&[])),
        key,
    )
}

fn naming_of(window: Window, name: Option<RequestName>, posts: &[Post]) -> Option<Naming> {
    name.map(|name| Naming::new(name, window, subjects_of(posts)))
}

/// Each post's reference, and whether it withdraws.
pub(crate) fn subjects_of(posts: &[Post]) -> impl Iterator<Item = (Subject, bool)> {
    posts
        .iter()
        .map(|post| (Subject::Posting(post.reference), post.parameters.is_none()))
}

/// Fails, naming the posts, unless all of their terms are saved.
async fn await_saved_terms(tickets: Vec<Ticket>) -> Result<(), Error> {
    for ticket in tickets {
        let posts = ticket.orders.clone();
        let reason = match ticket.verdict().await?.fate {
            Fate::Saved => continue,
            Fate::Refused(refusal) => format!("its inputs were refused: {refusal}"),
            // The other may have terms under this very version, which would void ours.
            Fate::Contested => CONTESTED.into(),
            Fate::Forgotten => "its round is over".into(),
        };
        let complaints = posts.into_iter().map(|post| (post, reason.clone()));
        return Err(Error::Orders(complaints.collect()));
    }
    Ok(())
}
