//! Making the [voucher] of each stored window, and putting it into the log: rules T1 to T3.
//!
//! All this comes after a window's results have left. One task
//! goes through the windows in order. It asks its counterparts until it has a window's voucher, so
//! a lost message or a restart costs only time. A voucher that the others have finished first, or
//! whose seeds are gone, comes by `voucher_transfer`.

mod remaking;

use crate::{RecordMessage, Records, archive::Announcement, voucher_store::Need};
use bulkhead_host::{DiskError, Latest, TokenBucket};
use bulkhead_mpc_core::{Holders, Seeds, output_keys::HeldOutputKeys};
use bulkhead_primitives::{Certificate, Digest, Instant, OperatorId, Party, Signed, Window};
use bulkhead_protocol::{
    ledger::Entry,
    release::SECOND_PROTOCOL,
    results::ShardResult,
    timing,
    view::FeedState,
    voucher::{self, Column, Columns, Leaves, OwnColumns, Voucher},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

/// After a record is stored, the cores and links are left to the delivery of its results for so long.
const DELIVERY_TIME: Duration = Duration::from_secs(1);
/// A voucher that cannot be made keeps its seeds from ageing for this long at most. The seeds also
/// open bids, so their erasure comes first.
const SEEDS_HELD_MAX: Duration = Duration::from_secs(600);
/// What an answer costs the asker's allowance beyond its bytes.
const ANSWER_BYTES: usize = 16 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum VouchingMessage {
    /// Answered with a vote, and with this page of the columns that the asker lacks.
    Want {
        page: Option<u32>,
    },
    Column {
        holders: Holders,
        page: u32,
        column: Column,
    },
    Vote(Box<Signed<Voucher>>),
}

/// A peer has one place in the inbox for each, so no peer can crowd out another.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Want,
    Column(Holders),
    Vote,
}

type Inbox = BTreeMap<(OperatorId, Kind), (Window, VouchingMessage)>;

/// What the rest of the crate sees of the task.
#[derive(Default)]
pub struct Vouching {
    inbox: Latest<Inbox>,
    /// Where the task began.
    first: OnceLock<Window>,
    /// For the windows before that one.
    remaking_inbox: Latest<Inbox>,
    remaking_since: Mutex<Option<Instant>>,
    /// The task needs no seeds for this window, or for any before it.
    passed: Mutex<Option<Window>>,
    /// When the log agreed the window after that one, or the task came to it if that was later.
    due_since: Mutex<Option<Instant>>,
}

impl Vouching {
    /// Whether a window's seeds should be kept for its voucher's sake.
    pub fn holds_seeds_of(&self, window: Window, now: Instant) -> bool {
        let has_passed = Some(window) <= *self.passed.lock();
        let due_since = *self.due_since.lock();
        let is_stuck = due_since.is_some_and(|since| now.since(since) >= SEEDS_HELD_MAX);
        !has_passed && !is_stuck
    }

    /// Whether the making of new vouchers is beyond this window.
    fn is_past(&self, window: Window) -> bool {
        self.first.get().is_some_and(|first| window < *first) || Some(window) <= *self.passed.lock()
    }

    fn inbox_of(&self, window: Window) -> &Latest<Inbox> {
        if self.is_past(window) {
            &self.remaking_inbox
        } else {
            &self.inbox
        }
    }
}

impl Records {
    /// The digest of a window's version of the rule.
    fn program_of(&self, window: Window) -> Digest {
        let view = self.view();
        view.deployment(self.deployment)
            .rules()
            .of(window.round)
            .program
    }

    pub fn take_vouching(&self, from: OperatorId, window: Window, message: VouchingMessage) {
        let kind = match &message {
            VouchingMessage::Want { .. } => Kind::Want,
            VouchingMessage::Column {
                holders, column, ..
            } => {
                let is_lacked = self.seeds_lacked(from, self.me).contains(holders);
                if !is_lacked || column.len() > voucher::PAGE_RECIPIENTS {
                    return;
                }
                Kind::Column(*holders)
            }
            VouchingMessage::Vote(_) => Kind::Vote,
        };
        let inbox = self.vouching.inbox_of(window);
        inbox.update(|inbox| inbox.insert((from, kind), (window, message)));
    }

    /// The seeds that `holder` has and `other` has not.
    fn seeds_lacked(&self, holder: OperatorId, other: OperatorId) -> Vec<Holders> {
        let held = Holders::including(self.roster.committee(), holder);
        held.filter(|holders| !holders.contains(other)).collect()
    }

    /// Whether the log has the window's voucher, or that of a later one.
    fn is_logged(&self, view: &FeedState, window: Window) -> bool {
        let deployment = view.deployment(self.deployment);
        !deployment.takes_voucher_of(self.shard(window))
    }

    /// Passes over the old windows whose vouchers the log has, and gives the next. On a new disk its
    /// voucher would otherwise wait for all of theirs.
    fn skip_old_vouchers(&self) -> Window {
        let view = self.view();
        let recent = view.deployment(self.deployment).first_to_remember();
        let mut window = self.archive.horizon();
        while window < recent && self.is_logged(&view, window) {
            // They then come beside the records, and not after them. A cold store may have them.
            if self.retention.is_none() && self.is_in(&view, window) {
                self.vouchers.want(window, Need::Wanted);
            }
            window = self.after(window);
        }
        window
    }

    /// Until then, the ledger may not know the window's epoch or who was admitted in time.
    fn is_agreed(&self, view: &FeedState, window: Window) -> bool {
        view.deployment(self.deployment).first_open() > window
    }

    fn has_erased_seeds_of(&self, view: &FeedState, window: Window) -> bool {
        let epoch = view.deployment(self.deployment).epoch_of(window.round);
        view.erased.contains(epoch)
    }
}

pub async fn vouch(records: Arc<Records>) -> Result<(), DiskError> {
    let first_in_log = records.view().deployment(records.deployment).first_in_log();
    let skip = || records.skip_old_vouchers().max(first_in_log);
    let first = *records.vouching.first.get_or_init(skip);
    tokio::select! {
        biased;
        outcome = vouch_from(records.clone(), first) => outcome,
        outcome = remaking::remake(&records) => outcome,
    }
}

async fn vouch_from(records: Arc<Records>, mut window: Window) -> Result<(), DiskError> {
    let vouching = &records.vouching;

    let mut allowances = BTreeMap::new();
    loop {
        records
            .view
            .until(|view| records.is_agreed(view, window))
            .await;
        if !records.is_in(&records.view(), window) {
            *vouching.passed.lock() = Some(window);
            window = records.after(window);
            continue;
        }
        *vouching.due_since.lock() = Some(records.host.now());
        let program = records.program_of(window);
        let is_erased = |view: &Arc<FeedState>| records.has_erased_seeds_of(view, window);
        let made = tokio::select! {
            biased;
            () = records.vouchers.until_stored(window) => None,
            () = records.view.until(is_erased) => None,
            () = records.archive.lost(window) => None,
            made = make(&records, window, program, &mut allowances) => Some(made),
            () = fetch_once_logged(&records, window) => None,
        };
        match made {
            Some((certificate, leaves)) => {
                let pages = leaves.into_pages(&certificate);
                records.vouchers.store(window, &pages).await?;
            }
            None => records.vouchers.want(window, Need::Wanted),
        }
        // No honest worker goes on before this, so the log never has a later voucher first.
        put_into_log(&records, window).await?;
        *vouching.passed.lock() = Some(window);
        *vouching.due_since.lock() = None;
        window = records.after(window);
    }
}

/// Those who have a voucher answer no more questions about its making. But a cheater can put one
/// into the log and give it to nobody, so we go on making it meanwhile, and this never ends.
async fn fetch_once_logged(records: &Records, window: Window) {
    records
        .view
        .until(|view| records.is_logged(view, window))
        .await;
    loop {
        records.vouchers.want(window, Need::Wanted);
        records.host.sleep(timing::RESEND_MIN).await;
    }
}

/// Rules T1 to T3. Peers are answered from the moment that we have our own columns.
async fn make(
    records: &Arc<Records>,
    window: Window,
    program: Digest,
    allowances: &mut BTreeMap<OperatorId, TokenBucket>,
) -> (Certificate<Voucher>, Leaves) {
    let host = &records.host;
    let inbox = records.vouching.inbox_of(window);
    let mut draft = Draft::begin(records, window, program).await;
    let mut pause = timing::RETRY;
    let mut next_question = host.now();
    loop {
        if host.now() >= next_question {
            draft.ask();
            next_question = host.now() + pause;
            pause = timing::RESEND_MAX.min(2 * pause);
        }
        tokio::select! {
            biased;
            () = host.sleep_until(next_question) => {}
            () = inbox.until(|inbox| !inbox.is_empty()) => {}
        }
        for ((from, _), (about, message)) in inbox.update(std::mem::take) {
            if about == window {
                draft.hear(from, message, allowances.entry(from).or_default());
            }
        }
        if draft.finish_page() {
            pause = timing::RETRY;
            next_question = host.now();
        }
        if let Some(certificate) = draft.certificate() {
            return (certificate, draft.leaves);
        }
    }
}

/// One window's voucher in the making.
struct Draft {
    records: Arc<Records>,
    cleared: ShardResult,
    program: Digest,
    own: OwnColumns,
    /// Of the pages that have all their columns.
    leaves: Leaves,
    /// Of the page after those. `None` once we have voted.
    columns: Option<Columns>,
    /// Verified.
    votes: BTreeMap<OperatorId, Signed<Voucher>>,
}

impl Draft {
    /// Waits until the window is stored and its seeds are here. The log must have agreed it.
    async fn begin(records: &Arc<Records>, window: Window, program: Digest) -> Self {
        if !records.archive.is_stored(window) {
            records.archive.stored(window).await;
            records.host.sleep(DELIVERY_TIME).await;
        }
        let seeds = records.view.find(|view| view.seeds_of(window)).await;
        let announcement = records.archive.announcement(window).await;
        let cleared = announcement.publication.cleared.clone();
        // All must make the same voucher, whenever they make it. So it goes by the round.
        let leaves = if records.view().ledger.opened_under(SECOND_PROTOCOL, window) {
            Leaves::salted(announcement.result_index.results.salt)
        } else {
            Leaves::default()
        };
        let keys_of = records.server.output_keys(window, &seeds);
        let commit = move || own_columns(&announcement, &seeds, keys_of);
        let own = records.host.compute(commit).await;
        Self {
            records: records.clone(),
            cleared,
            program,
            columns: own.page(0),
            own,
            leaves,
            votes: BTreeMap::new(),
        }
    }

    fn note(&self, message: VouchingMessage) -> RecordMessage {
        RecordMessage::Vouching(self.cleared.shard.window, message)
    }

    fn ask(&self) {
        let records = &self.records;
        for peer in records.roster.committee().peers(records.me) {
            let awaits_columns = self.columns.as_ref().is_some_and(|it| it.awaits(peer));
            let page = awaits_columns.then_some(self.leaves.pages());
            self.records
                .tell(peer, self.note(VouchingMessage::Want { page }));
        }
    }

    fn hear(&mut self, from: OperatorId, message: VouchingMessage, allowance: &TokenBucket) {
        match message {
            VouchingMessage::Want { page } => self.answer(from, page, allowance),
            VouchingMessage::Column {
                holders,
                page,
                column,
            } => {
                if let Some(columns) = &mut self.columns
                    && page == self.leaves.pages()
                {
                    columns.offer(from, holders, column);
                }
            }
            VouchingMessage::Vote(vote) => {
                if vote.signer == from && vote.verify(&self.records.roster) {
                    self.votes.insert(from, *vote);
                }
            }
        }
    }

    fn answer(&self, peer: OperatorId, page: Option<u32>, allowance: &TokenBucket) {
        let records = &self.records;
        let now = records.host.now();
        if !allowance.debt(now).is_zero() {
            return;
        }
        let mut answers = Vec::new();
        for holders in self.records.seeds_lacked(records.me, peer) {
            if let Some(page) = page
                && let Some(column) = self.own.column(holders, page)
            {
                answers.push(VouchingMessage::Column {
                    holders,
                    page,
                    column,
                });
            }
        }
        answers.extend(
            self.votes
                .get(&records.me)
                .map(|vote| VouchingMessage::Vote(vote.clone().into())),
        );
        allowance.charge(ANSWER_BYTES, now);
        for answer in answers {
            let bytes = records.server.tell(peer, self.note(answer));
            allowance.charge(bytes, now);
        }
    }

    /// Rule T2: goes on to the next page if this one has all its columns, and votes after the last.
    /// Whether there is a new page to ask for.
    fn finish_page(&mut self) -> bool {
        let Some(leaves) = self.columns.as_ref().and_then(Columns::leaves) else {
            return false;
        };
        self.leaves.add_page(leaves);
        self.columns = self.own.page(self.leaves.pages());
        if self.columns.is_some() {
            return true;
        }
        let records = &self.records;
        let vote = records.sign(Voucher {
            cleared: self.cleared.clone(),
            program: self.program,
            pads: self.leaves.root(),
        });
        let note = self.note(VouchingMessage::Vote(vote.clone().into()));
        records.server.broadcast(note);
        self.votes.insert(records.me, vote);
        false
    }

    /// Rule T3. Only with our own vote do we have the leaves that a certificate is for.
    fn certificate(&self) -> Option<Certificate<Voucher>> {
        let records = &self.records;
        let own = self.votes.get(&records.me)?;
        let committee = records.roster.committee();
        Certificate::gather(&own.statement, self.votes.values(), committee)
    }
}

/// Rule T1. This is heavy work.
fn own_columns(
    announcement: &Announcement,
    seeds: &Seeds,
    keys_of: impl Fn(Party) -> HeldOutputKeys,
) -> OwnColumns {
    let window = announcement.publication.cleared.shard.window;
    let results = &announcement.result_index.results;
    let outputs = voucher::outputs_by_recipient(&results.auctions, results.salt);
    let mut own = OwnColumns::new(seeds.committee(), seeds.operator());
    for (party, outputs) in &outputs {
        let pads = keys_of(*party).output_pads();
        own.add(*party, &voucher::trees(&pads, window, outputs));
    }
    own
}

/// Submits a window's voucher, if we have it, until the log has it.
async fn put_into_log(records: &Records, window: Window) -> Result<(), DiskError> {
    let is_logged = |view: &Arc<FeedState>| records.is_logged(view, window);
    if is_logged(&records.view()) {
        return Ok(());
    }
    let Some(page) = records.vouchers.page(window, 0).await? else {
        return Ok(());
    };
    let entry = Entry::Voucher(Box::new(page.certificate));
    // Operators have different signatures on it, so they take turns, or the log would hold seven.
    let turn =
        (records.me.index() + usize::from(records.index)) % records.roster.committee().size();
    let mut pause = timing::RETRY * turn as u32;
    loop {
        let logged = records.host.timeout(pause, records.view.until(is_logged));
        if logged.await.is_some() {
            return Ok(());
        }
        records.server.submit(entry.clone());
        pause = timing::RESEND_MIN;
    }
}
