//! Posting auctions, and learning what became of them: rules D1 and D6 of `docs/protocol.md`.
//!
//! A posting is a row of a sheet. So it is synced, sent, saved and recovered as a bid is.

use crate::{
    Client, Error, RequestName, Ticket,
    journal::{Origin, SheetWithValues, Subject},
    names::Naming,
    quorum_rpc::{Answers, repeated},
    recovery::Patience,
    register::Register,
    signing::{Chooser, ChosenOrigin, Manner, Signing, check_given_versions},
    terms::{self, PreparedTerms, TermsKeys},
};
use bulkhead_primitives::{SeedEpoch, Shard, Window};
use bulkhead_protocol::{
    bidder::{PostedPage, Reply, Request},
    posting::{Posted, Posting, REPLY_POSTINGS_MAX},
    sheet::{Header, SHEET_BYTES_MAX, Sheet, SheetId},
    terms::PostingId,
};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use serde_json::Value as Json;
use std::{collections::BTreeMap, sync::Arc};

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

/// The postings that this party is known to have signed.
#[derive(Default)]
pub(crate) struct SignedPostings {
    /// By window and reference, each with its sheet.
    signed: BTreeMap<(Window, u64), Vec<(Posting, SheetId)>>,
    /// The highest version that has been given to a post which waits for terms to be saved.
    promised: BTreeMap<(Window, u64), u64>,
    /// The named requests whose terms this process has sent. A later process must not post under their
    /// versions: its folder may be a backup, and two sheets with one version are equivocation.
    begun: BTreeMap<(Window, Naming), Arc<SentTerms>>,
}

impl SignedPostings {
    pub fn remember(&mut self, signed: &SheetWithValues) {
        let header = &signed.sheet.header;
        for posting in &header.postings {
            let versions = self.signed.entry((header.shard.window, posting.reference));
            versions.or_default().push((posting.clone(), signed.id));
        }
    }

    fn promise(&mut self, window: Window, posting: &Posting) {
        let highest = self
            .promised
            .entry((window, posting.reference))
            .or_default();
        *highest = posting.version.max(*highest);
    }

    pub fn forget_before(&mut self, window: Window) {
        self.signed = self.signed.split_off(&(window, 0));
        self.promised = self.promised.split_off(&(window, 0));
        self.begun.retain(|(of, _), _| *of >= window);
    }

    /// Whether the reference has any version.
    pub fn has(&self, window: Window, reference: u64) -> bool {
        self.signed.contains_key(&(window, reference))
    }

    fn versions(&self, window: Window, reference: u64) -> &[(Posting, SheetId)] {
        self.signed
            .get(&(window, reference))
            .map_or(&[], Vec::as_slice)
    }
}

/// The posting that each of some posts comes to, and who has chosen their versions.
struct Versioned {
    postings: Vec<Posting>,
    origin: Origin,
}

/// Postings that may be signed once their terms are saved.
struct SentTerms {
    versioned: Versioned,
    /// The indexes of the posts, by the sheet that carries their terms.
    posts_by_sheet: BTreeMap<SheetId, Vec<usize>>,
}

/// A posting that is ready for a sheet.
struct Row {
    posting: Posting,
    /// The indexes of the posts that it carries.
    posts: Vec<usize>,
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
    /// window's round, nothing is signed and the tickets are that one's. If this process has sent only
    /// that one's terms, it goes on from there, with that one's values.
    pub async fn post_named(
        &self,
        window: Window,
        name: Option<RequestName>,
        posts: Vec<Post>,
    ) -> Result<Vec<Ticket>, Error> {
        check_given_versions(posts.iter().map(|post| post.version))?;
        let naming = naming_of(window, name, &posts);
        if let Some(tickets) = self.repeat(window.round, naming).await? {
            return Ok(tickets);
        }
        let terms = self.check_posts(window, &posts)?;
        let chooser = if posts.iter().any(|post| post.version.is_none()) {
            Chooser::ThisProcess
        } else {
            Chooser::Caller
        };
        let shard = self.intake_shard(window);
        let (epoch, _) = self.listing(window.round, &[]).await;
        // Operators take it that a party with a sheet in a round has that round's pad keys.
        self.keys_and_range(shard, epoch, chooser).await?;
        let chosen = self.recover_to_sign(shard, chooser, |it| it.postings).await;

        let mut manner = Manner {
            window,
            range_in: chooser.range_in(window),
            naming,
            is_heavy: false,
        };
        let client = self.clone();
        let begun = self.begun(window, naming).await;
        if begun.is_none() && terms.iter().all(Vec::is_empty) {
            let sign = move |register: &mut Register| {
                let versioned = client.give_versions(window, &posts, chosen, register)?;
                Ok(client.sign_posts(shard, epoch, &versioned, register))
            };
            return self.sign_and_send(manner, sign).await;
        }
        let sent = match begun.clone() {
            Some(sent) => sent,
            None => {
                let sending = self.send_terms(window, posts, terms, chooser, chosen);
                Arc::new(sending.await?)
            }
        };
        self.await_terms(window, naming, &sent).await?;
        manner.range_in = None;
        let sign = move |register: &mut Register| {
            Ok(client.sign_posts(shard, epoch, &sent.versioned, register))
        };
        let mut tickets = self.sign_and_send(manner, sign).await?;
        for ticket in &mut tickets {
            ticket.is_repeat |= begun.is_some();
        }
        Ok(tickets)
    }

    /// Whether this process has sent the terms of this very request, so that [`Self::post_named`] goes
    /// on with that one's values and versions.
    pub async fn has_begun(
        &self,
        window: Window,
        name: Option<RequestName>,
        posts: &[Post],
    ) -> bool {
        let naming = naming_of(window, name, posts);
        self.begun(window, naming).await.is_some()
    }

    async fn begun(&self, window: Window, naming: Option<Naming>) -> Option<Arc<SentTerms>> {
        let request = (window, naming?);
        let register = self.0.register.lock().await;
        register.postings.begun.get(&request).cloned()
    }

    /// Fails unless the terms are saved. The caller may give up meanwhile, and if each of its repeats
    /// signed terms again, one outage could use up the quota.
    async fn await_terms(
        &self,
        window: Window,
        naming: Option<Naming>,
        sent: &Arc<SentTerms>,
    ) -> Result<(), Error> {
        if let Some(naming) = naming {
            let begun = &mut self.0.register.lock().await.postings.begun;
            begun.insert((window, naming), sent.clone());
        }
        let tickets = self.send_after_sync(Vec::new(), sent.posts_by_sheet.clone());
        let outcome = terms::await_saved(tickets).await;
        if let Some(naming) = naming
            && outcome.is_err()
        {
            let begun = &mut self.0.register.lock().await.postings.begun;
            begun.remove(&(window, naming));
        }
        outcome
    }

    fn sign_posts(
        &self,
        shard: Shard,
        epoch: SeedEpoch,
        versioned: &Versioned,
        register: &Register,
    ) -> Signing {
        let mut signing = Signing::default();
        let rows = new_rows(shard, &versioned.postings, register, &mut signing);
        for rows in cut_into_sheets(rows) {
            let sheet = Arc::new(self.sign_postings(shard, epoch, versioned.origin, &rows));
            let posts = rows.into_iter().flat_map(|row| row.posts);
            signing.orders_by_sheet.insert(sheet.id, posts.collect());
            signing.fresh.push(sheet);
        }
        signing
    }

    /// Gives the posts their versions, and sends the terms of each.
    async fn send_terms(
        &self,
        window: Window,
        posts: Vec<Post>,
        terms: Vec<Vec<PreparedTerms>>,
        chooser: Chooser,
        chosen: ChosenOrigin,
    ) -> Result<SentTerms, Error> {
        let running = self.intake_shard(running_window(window));
        // Seeds may be renewed between the two rounds.
        let (epoch, _) = self.listing(running.window.round, &[]).await;
        let pad_keys = self.keys_and_range(running, epoch, Chooser::Caller).await?;
        let keys = TermsKeys {
            window: running.window,
            epoch,
            pad_keys,
        };
        // If the caller gives the version, an earlier process may have saved these very terms and lost its
        // disk. A second sheet would void them, and the auction would run without any.
        let is_given = |post: &Post| post.version.is_some() && !post.inputs.is_empty();
        if posts.iter().any(is_given) {
            self.recover(running, Patience::Endless).await;
        }
        let chosen_terms = self.recover_to_sign(running, chooser, |it| it.bids).await;

        let last_signed = Arc::new(Mutex::new(None));
        let signed = last_signed.clone();
        let client = self.clone();
        let sign = move |register: &mut Register| {
            let versioned = client.give_versions(window, &posts, chosen, register)?;
            let mut with_terms = Vec::new();
            for (index, (posting, terms)) in versioned.postings.iter().zip(&terms).enumerate() {
                // Other calls go on while we wait, and must take higher versions than these.
                register.postings.promise(window, posting);
                if let Some(parameters) = &posting.parameters {
                    let id = PostingId::new(posting.reference, posting.version, parameters);
                    with_terms.push((index, id, &terms[..]));
                }
            }
            let origin = versioned.origin.range().map_or(Origin::Given, chosen_terms);
            *signed.lock() = Some(versioned);
            client.sign_all_terms(&keys, with_terms, origin, register)
        };
        let manner = Manner {
            window: running.window,
            range_in: chooser.range_in(window),
            naming: None,
            is_heavy: false,
        };
        let tickets = self.sign_and_send(manner, sign).await?;
        let versioned = last_signed.lock().take().ok_or(Error::Stopped)?;
        let posts_by_sheet = tickets.into_iter().map(|it| (it.sheet, it.orders));
        Ok(SentTerms {
            versioned,
            posts_by_sheet: posts_by_sheet.collect(),
        })
    }

    /// Gives each post that has no version one above all that its reference has had. The highest
    /// version counts, and a second posting under a used one would be equivocation.
    fn give_versions(
        &self,
        window: Window,
        posts: &[Post],
        chosen: ChosenOrigin,
        register: &Register,
    ) -> Result<Versioned, Error> {
        // Read while we hold the register, so that nothing in it comes from a later range of ours.
        let floor = self.0.ranges.floor(window.round);
        let mut postings = Vec::new();
        let mut origin = Origin::Given;
        let mut highest_by_reference = BTreeMap::new();
        for (index, post) in posts.iter().enumerate() {
            let highest = highest_by_reference
                .entry(post.reference)
                .or_insert_with(|| floor.max(highest_version(window, post.reference, register)));
            let mut version = post.version;
            if version.is_none() {
                version = self.version_after(*highest, floor);
                origin = chosen(self.0.ranges.ours(floor));
            }
            let Some(version) = version else {
                let complaint = (index, "this reference has run out of versions".into());
                return Err(Error::Orders(vec![complaint]));
            };
            *highest = version.max(*highest);
            postings.push(Posting {
                reference: post.reference,
                version,
                parameters: post.parameters.clone(),
            });
        }
        Ok(Versioned { postings, origin })
    }

    /// The terms of each post, unless some post is bad.
    fn check_posts(
        &self,
        window: Window,
        posts: &[Post],
    ) -> Result<Vec<Vec<PreparedTerms>>, Error> {
        let mut terms = Vec::new();
        let mut complaints = Vec::new();
        for (index, post) in posts.iter().enumerate() {
            let checked = self.check_post(window, post);
            match checked.and_then(|()| self.prepare_terms(running_window(window), post)) {
                Ok(prepared) => terms.push(prepared),
                Err(reason) => complaints.push((index, reason)),
            }
        }
        if !complaints.is_empty() {
            return Err(Error::Orders(complaints));
        }
        Ok(terms)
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
        if let Some(parameters) = &post.parameters
            && !schema.allows_posting(self.party(), parameters)
        {
            return Err("the parameters do not fit their types, or name another party".into());
        }
        Ok(())
    }

    fn sign_postings(
        &self,
        shard: Shard,
        epoch: SeedEpoch,
        origin: Origin,
        rows: &[Row],
    ) -> SheetWithValues {
        let header = Header {
            program: self.program().hash,
            epoch,
            shard,
            party: self.party(),
            salt: self.0.host.rng().random(),
            bids: Vec::new(),
            clear: Bytes::new(),
            postings: rows.iter().map(|row| row.posting.clone()).collect(),
            terms: Vec::new(),
        };
        let genesis = self.roster().genesis();
        let sheet = Sheet::sign(header, Bytes::new(), genesis, &self.0.key);
        SheetWithValues {
            id: sheet.id(genesis),
            sheet,
            values: Vec::new(),
            origin,
        }
    }

    /// What became of this party's postings for a round, which it sent in the round before. They
    /// are in order of reference. This waits until they are listed. `None` if the operators have
    /// forgotten the round, or if the rule is retired before it.
    pub async fn postings(&self, round: u64) -> Option<Vec<Posted>> {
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
        if round == 0 || self.program().form.poster.is_none() {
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
        let page = inquiry.until(judge).await?;
        let mut counts = self.0.listed_with_postings.lock();
        counts.insert(round, page.listed);
        Some(page)
    }
}

fn naming_of(window: Window, name: Option<RequestName>, posts: &[Post]) -> Option<Naming> {
    let subject = |post: &Post| (Subject::Posting(post.reference), post.parameters.is_none());
    name.map(|name| Naming::new(name, window, posts.iter().map(subject)))
}

/// The first window of the round in which the auctions that are posted in this one run.
fn running_window(posted_in: Window) -> Window {
    Window {
        round: posted_in.round.saturating_add(1),
        stage: 0,
        ..posted_in
    }
}

fn highest_version(window: Window, reference: u64, register: &Register) -> u64 {
    let promised = register.postings.promised.get(&(window, reference));
    let mut highest = promised.copied().unwrap_or(0);
    for (posting, _) in register.postings.versions(window, reference) {
        highest = highest.max(posting.version);
    }
    // An earlier process may have died between terms and their posting.
    for (terms, ..) in register.terms.of(running_window(window), reference) {
        highest = highest.max(terms.posting.version);
    }
    highest
}

/// The rows that need a new sheet, in order of reference and version. A post that an earlier sheet
/// has already goes into `signing` under that sheet.
fn new_rows(
    shard: Shard,
    postings: &[Posting],
    register: &Register,
    signing: &mut Signing,
) -> Vec<Row> {
    let mut rows_by_reference: BTreeMap<u64, Vec<Row>> = BTreeMap::new();
    for (index, posting) in postings.iter().cloned().enumerate() {
        let earlier = register.postings.versions(shard.window, posting.reference);
        let rows = rows_by_reference.entry(posting.reference).or_default();
        // The same post again must share the first one's sheet, or it would be equivocation too.
        if let Some((_, sheet)) = earlier.iter().find(|(signed, _)| *signed == posting) {
            let posts = signing.orders_by_sheet.entry(*sheet).or_default();
            posts.push(index);
        } else if let Some(row) = rows.iter_mut().find(|row| row.posting == posting) {
            row.posts.push(index);
        } else {
            let posts = vec![index];
            rows.push(Row { posting, posts });
        }
    }
    let mut rows: Vec<Row> = rows_by_reference.into_values().flatten().collect();
    rows.sort_by_key(|row| (row.posting.reference, row.posting.version));
    rows
}

/// Each sheet is at most about half of the largest that operators take.
fn cut_into_sheets(rows: Vec<Row>) -> Vec<Vec<Row>> {
    let mut sheets: Vec<Vec<Row>> = Vec::new();
    let mut sheet_bytes = 0;
    let mut previous = None;
    for row in rows {
        let name = (row.posting.reference, row.posting.version);
        // Two postings with one reference and version cannot share a sheet.
        let is_repeat = previous.replace(name) == Some(name);
        let row_bytes = row.posting.weight_bytes() as u64;
        match sheets.last_mut() {
            Some(sheet) if !is_repeat && sheet_bytes < SHEET_BYTES_MAX / 2 => {
                sheet.push(row);
                sheet_bytes += row_bytes;
            }
            _ => {
                sheets.push(vec![row]);
                sheet_bytes = row_bytes;
            }
        }
    }
    sheets
}
