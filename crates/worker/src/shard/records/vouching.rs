//! Making the [voucher] of each stored window, and putting it into the log: rules T1 to T3.
//!
//! All this comes after a window's results have left, unless `withholding` has them wait for it. One task
//! goes through the windows in order. It asks its counterparts until it has a window's voucher, so
//! a lost message or a restart costs only time. A voucher that the others have finished first, or
//! whose seeds are gone, comes by `voucher_transfer`.

mod remaking;

use crate::{
    Error,
    gateway::TokenBucket,
    latest::Latest,
    shard::{
        OutputKeys, ShardServer,
        records::{archive::Announcement, voucher_store::Need},
    },
    view::FeedState,
    wire::Note,
};
use bulkhead_host::DiskError;
use bulkhead_mpc_core::{Holders, Seeds, output_keys::HeldOutputKeys};
use bulkhead_primitives::{Certificate, Digest, Instant, OperatorId, Party, Signed, Window, codec};
use bulkhead_protocol::{
    feed::Report,
    ledger::Entry,
    results::ShardResult,
    timing,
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

/// What the rest of the shard's server sees of the task.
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

    fn has_skipped(&self, window: Window) -> bool {
        self.first.get().is_some_and(|first| window < *first)
    }

    fn inbox_of(&self, window: Window) -> &Latest<Inbox> {
        if self.has_skipped(window) {
            &self.remaking_inbox
        } else {
            &self.inbox
        }
    }
}

impl ShardServer {
    pub(in crate::shard) fn take_vouching(
        &self,
        from: OperatorId,
        window: Window,
        message: VouchingMessage,
    ) {
        let kind = match &message {
            VouchingMessage::Want { .. } => Kind::Want,
            VouchingMessage::Column {
                holders, column, ..
            } => {
                let is_lacked = self.seeds_lacked(from, self.worker.me).contains(holders);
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
        let held = Holders::including(self.worker.roster.committee(), holder);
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
        let view = self.worker.view();
        let recent = view.deployment(self.deployment).first_to_remember();
        let mut window = self.archive.horizon();
        while window < recent && self.is_logged(&view, window) {
            // They then come beside the records, and not after them. A cold store may have them.
            if self.worker.config.retention.is_none() && self.is_in(&view, window) {
                self.vouchers.want(window, Need::Wanted);
            }
            window = window.next(self.program.form.stages);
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

pub async fn vouch(server: Arc<ShardServer>) -> Result<(), Error> {
    let worker = &server.worker;
    let first_in_log = worker.view().deployment(server.deployment).first_in_log();
    let skip = || server.skip_old_vouchers().max(first_in_log);
    let first = *server.vouching.first.get_or_init(skip);
    tokio::select! {
        biased;
        outcome = vouch_from(server.clone(), first) => outcome,
        outcome = remaking::remake(&server) => outcome,
    }
}

async fn vouch_from(server: Arc<ShardServer>, mut window: Window) -> Result<(), Error> {
    let worker = &server.worker;
    let vouching = &server.vouching;
    let program = voucher::program_digest(&server.program);
    let mut allowances = BTreeMap::new();
    loop {
        worker
            .view
            .until(|view| server.is_agreed(view, window))
            .await;
        if !server.is_in(&worker.view(), window) {
            *vouching.passed.lock() = Some(window);
            window = window.next(server.program.form.stages);
            continue;
        }
        *vouching.due_since.lock() = Some(worker.host.now());
        let is_erased = |view: &Arc<FeedState>| server.has_erased_seeds_of(view, window);
        let made = tokio::select! {
            biased;
            () = server.vouchers.until_stored(window) => None,
            () = worker.view.until(is_erased) => None,
            () = server.archive.lost(window) => None,
            made = make(&server, window, program, &mut allowances) => Some(made),
            () = fetch_once_logged(&server, window) => None,
        };
        match made {
            Some((certificate, leaves)) => {
                let pages = leaves.into_pages(&certificate);
                server.vouchers.store(window, &pages).await?;
            }
            None => server.vouchers.want(window, Need::Wanted),
        }
        // No honest worker goes on before this, so the log never has a later voucher first.
        put_into_log(&server, window).await?;
        *vouching.passed.lock() = Some(window);
        *vouching.due_since.lock() = None;
        window = window.next(server.program.form.stages);
    }
}

/// Those who have a voucher answer no more questions about its making. But a cheater can put one
/// into the log and give it to nobody, so we go on making it meanwhile, and this never ends.
async fn fetch_once_logged(server: &ShardServer, window: Window) {
    let worker = &server.worker;
    worker
        .view
        .until(|view| server.is_logged(view, window))
        .await;
    loop {
        server.vouchers.want(window, Need::Wanted);
        worker.host.sleep(timing::RESEND_MIN).await;
    }
}

/// Rules T1 to T3. Peers are answered from the moment that we have our own columns.
async fn make(
    server: &Arc<ShardServer>,
    window: Window,
    program: Digest,
    allowances: &mut BTreeMap<OperatorId, TokenBucket>,
) -> (Certificate<Voucher>, Leaves) {
    let host = &server.worker.host;
    let inbox = server.vouching.inbox_of(window);
    let mut draft = Draft::begin(server, window, program).await;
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
    server: Arc<ShardServer>,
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
    async fn begin(server: &Arc<ShardServer>, window: Window, program: Digest) -> Self {
        let worker = &server.worker;
        if !server.archive.is_stored(window) {
            server.archive.stored(window).await;
            if !server.is_withheld(window) {
                worker.host.sleep(DELIVERY_TIME).await;
            }
        }
        let seeds = worker.view.find(|view| view.seeds_of(window)).await;
        let announcement = server.archive.announcement(window).await;
        let cleared = announcement.publication.cleared.clone();
        let keys = OutputKeys::shared(worker, server.deployment, &seeds);
        let keys_of = keys.in_window(window, &worker.view());
        let commit = move || own_columns(&announcement, &seeds, keys_of);
        let own = worker.host.compute(commit).await;
        Self {
            server: server.clone(),
            cleared,
            program,
            columns: own.page(0),
            own,
            leaves: Leaves::default(),
            votes: BTreeMap::new(),
        }
    }

    fn note(&self, message: VouchingMessage) -> Note {
        Note::Vouching(self.cleared.shard.window, message)
    }

    fn ask(&self) {
        let worker = &self.server.worker;
        for peer in worker.roster.committee().peers(worker.me) {
            let awaits_columns = self.columns.as_ref().is_some_and(|it| it.awaits(peer));
            let page = awaits_columns.then_some(self.leaves.pages());
            self.server
                .tell(peer, &self.note(VouchingMessage::Want { page }));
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
                if vote.signer == from && vote.verify(&self.server.worker.roster) {
                    self.votes.insert(from, *vote);
                }
            }
        }
    }

    fn answer(&self, peer: OperatorId, page: Option<u32>, allowance: &TokenBucket) {
        let worker = &self.server.worker;
        let now = worker.host.now();
        if !allowance.debt(now).is_zero() {
            return;
        }
        let mut answers = Vec::new();
        for holders in self.server.seeds_lacked(worker.me, peer) {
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
                .get(&worker.me)
                .map(|vote| VouchingMessage::Vote(vote.clone().into())),
        );
        allowance.charge(ANSWER_BYTES, now);
        for answer in answers {
            let frame = codec::encode(&self.note(answer));
            allowance.charge(frame.len(), now);
            self.server.counterparts.send(peer, frame);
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
        let worker = &self.server.worker;
        let vote = worker.sign(Voucher {
            cleared: self.cleared.clone(),
            program: self.program,
            pads: self.leaves.root(),
        });
        let note = self.note(VouchingMessage::Vote(vote.clone().into()));
        self.server.counterparts.broadcast(codec::encode(&note));
        self.votes.insert(worker.me, vote);
        false
    }

    /// Rule T3. Only with our own vote do we have the leaves that a certificate is for.
    fn certificate(&self) -> Option<Certificate<Voucher>> {
        let worker = &self.server.worker;
        let own = self.votes.get(&worker.me)?;
        let committee = worker.roster.committee();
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
    let outputs = voucher::outputs_by_recipient(&announcement.result_index.results.auctions);
    let mut own = OwnColumns::new(seeds.committee(), seeds.operator());
    for (party, outputs) in &outputs {
        let pads = keys_of(*party).output_pads();
        own.add(*party, &voucher::trees(&pads, window, outputs));
    }
    own
}

/// Submits a window's voucher, if we have it, until the log has it.
async fn put_into_log(server: &ShardServer, window: Window) -> Result<(), DiskError> {
    let worker = &server.worker;
    let is_logged = |view: &Arc<FeedState>| server.is_logged(view, window);
    if is_logged(&worker.view()) {
        return Ok(());
    }
    let Some(page) = server.vouchers.page(window, 0).await? else {
        return Ok(());
    };
    let report = Report::Submit(Entry::Voucher(Box::new(page.certificate)));
    // Operators have different signatures on it, so they take turns, or the log would hold seven.
    let turn = (worker.me.index() + usize::from(server.index)) % worker.roster.committee().size();
    let mut pause = timing::RETRY * turn as u32;
    loop {
        let logged = worker.host.timeout(pause, worker.view.until(is_logged));
        if logged.await.is_some() {
            return Ok(());
        }
        worker.report(&report);
        pause = timing::RESEND_MIN;
    }
}
