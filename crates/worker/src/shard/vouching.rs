//! Making, keeping and serving the [voucher] of each stored window.
//!
//! All this comes after a window's results have left, and no result ever waits for it. One task
//! goes through the windows in order. It asks its counterparts until it has a window's voucher, so
//! a lost message or a restart costs only time. A window whose seeds are gone is set aside, and its
//! voucher is fetched from whoever has it.

use super::{ShardServer, archive::Announcement};
use crate::{Error, gateway::TokenBucket, latest::Latest, view::FeedState, wire::Note};
use bulkhead_host::DiskError;
use bulkhead_mpc_core::{Holders, Seeds, output_keys::HeldOutputKeys};
use bulkhead_primitives::{
    AuctionId, Certificate, Digest, Instant, OperatorId, Party, Shard, Signed, Window, codec,
    merkle,
};
use bulkhead_protocol::{
    feed::Report,
    ledger::Entry,
    results::ShardResult,
    timing,
    voucher::{self, Column, Columns, RECIPIENTS_MAX, StoredVoucher, Voucher, VoucherExcerpt},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// After a record is stored, the cores and links are left to the delivery of its results for so long.
const DELIVERY_TIME: Duration = Duration::from_secs(1);
/// What an answer costs the asker's allowance beyond its bytes, since it may take a read of the disk.
const ANSWER_BYTES: usize = 256 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Answered with the voucher, or else with a vote, and with columns if they are asked for.
    Want {
        columns: bool,
    },
    /// From one that has no seeds for the window. Answered with the voucher.
    WantOld,
    Column(Holders, Column),
    Vote(Signed<Voucher>),
    Voucher(StoredVoucher),
}

/// A peer has one place in the inbox for each, so no peer can crowd out another.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Want,
    WantOld,
    Column(Holders),
    Vote,
    Voucher,
}

type Inbox = BTreeMap<(OperatorId, Kind), (Window, Message)>;

/// What the rest of the shard's server sees of the task.
#[derive(Default)]
pub struct Vouchers {
    inbox: Latest<Inbox>,
    /// The windows whose voucher is on this disk, or seems to be.
    stored: Mutex<BTreeSet<Window>>,
    /// The task needs no seeds for this window, or for any before it.
    passed: Mutex<Option<Window>>,
    /// A journal may have only one reader or writer at a time.
    disk: tokio::sync::Mutex<()>,
}

impl Vouchers {
    pub fn has_passed(&self, window: Window) -> bool {
        Some(window) <= *self.passed.lock()
    }

    fn is_stored(&self, window: Window) -> bool {
        self.stored.lock().contains(&window)
    }
}

fn voucher_journal(shard: Shard) -> String {
    format!("voucher-{shard}")
}

impl ShardServer {
    pub(super) fn take_vouching(&self, from: OperatorId, window: Window, message: Message) {
        let kind = match &message {
            Message::Want { .. } => Kind::Want,
            Message::WantOld => Kind::WantOld,
            Message::Column(holders, _) => {
                if !self.seeds_lacked(from, self.worker.me).contains(holders) {
                    return;
                }
                Kind::Column(*holders)
            }
            Message::Vote(_) => Kind::Vote,
            Message::Voucher(_) => Kind::Voucher,
        };
        let inbox = &self.vouchers.inbox;
        inbox.update(|inbox| inbox.insert((from, kind), (window, message)));
    }

    /// The seeds that `holder` has and `other` has not.
    fn seeds_lacked(&self, holder: OperatorId, other: OperatorId) -> Vec<Holders> {
        let held = Holders::including(self.worker.roster.committee(), holder);
        held.filter(|holders| !holders.contains(other)).collect()
    }

    /// `None` if there is no voucher yet, or no such auction.
    pub(super) async fn voucher_excerpt(
        &self,
        announcement: Arc<Announcement>,
        party: Party,
        auction: AuctionId,
    ) -> Result<Option<VoucherExcerpt>, DiskError> {
        let window = announcement.publication.cleared.shard.window;
        let Some(stored) = self.read_voucher(window).await? else {
            return Ok(None);
        };
        let excerpt = move || {
            let results = &announcement.result_index.results.auctions;
            let result = results.iter().find(|result| result.auction == auction)?;
            let mut outputs = voucher::outputs_by_recipient(results);
            let mut place = None;
            if let Some(index) = outputs.keys().position(|recipient| *recipient == party) {
                let path = merkle::Tree::new(stored.leaves).prove([index as u32]);
                place = Some((index as u32, path));
            }
            Some(VoucherExcerpt {
                head: announcement.publication.head.clone(),
                voucher: stored.certificate,
                view_bytes: result.view_size_bytes(party),
                outputs: outputs.remove(&party).unwrap_or_default(),
                place,
            })
        };
        Ok(self.worker.host.compute(excerpt).await)
    }

    async fn read_voucher(&self, window: Window) -> Result<Option<StoredVoucher>, DiskError> {
        if !self.vouchers.is_stored(window) {
            return Ok(None);
        }
        let _turn = self.vouchers.disk.lock().await;
        let name = voucher_journal(self.shard(window));
        let mut stored = None;
        let replaying = self.worker.host.replay_journal(&name, |bytes| {
            stored = codec::decode(&bytes).ok();
        });
        replaying.await?;
        if stored.is_none() {
            // A crash has cut it short.
            self.vouchers.stored.lock().remove(&window);
            tracing::warn!(path = "voucher-damaged", %window, "a stored voucher cannot be read");
        }
        Ok(stored)
    }

    async fn store_voucher(&self, stored: &StoredVoucher) -> Result<(), DiskError> {
        let _turn = self.vouchers.disk.lock().await;
        let host = &self.worker.host;
        let shard = stored.certificate.statement.cleared.shard;
        let name = voucher_journal(shard);
        host.destroy_journal(&name).await?;
        let (mut journal, _) = host.open_journal(&name).await?;
        journal.append(codec::encode(stored));
        journal.sync().await?;
        self.vouchers.stored.lock().insert(shard.window);
        tracing::debug!(%shard, "vouched");
        Ok(())
    }
}

/// One window's voucher in the making.
struct Draft {
    cleared: ShardResult,
    columns: Columns,
    /// Our own vote, and the leaves that it is for.
    own: Option<(Signed<Voucher>, Vec<Digest>)>,
    /// Verified.
    votes: BTreeMap<OperatorId, Signed<Voucher>>,
}

impl Draft {
    /// Rule T1. This is heavy work. `None` if there are too many recipients.
    fn new(
        announcement: &Announcement,
        seeds: &Seeds,
        keys_of: impl Fn(Party) -> HeldOutputKeys,
    ) -> Option<Self> {
        let cleared = announcement.publication.cleared.clone();
        let window = cleared.shard.window;
        let outputs = voucher::outputs_by_recipient(&announcement.result_index.results.auctions);
        if outputs.len() > RECIPIENTS_MAX {
            tracing::error!(shard = %cleared.shard, "too many recipients for a voucher");
            return None;
        }
        let mut own: BTreeMap<Holders, Column> =
            seeds.iter().map(|(it, _)| (it, Vec::new())).collect();
        for (party, outputs) in &outputs {
            let pads = keys_of(*party).output_pads();
            for (column, tree) in own.values_mut().zip(voucher::trees(&pads, window, outputs)) {
                column.push(tree.root());
            }
        }
        Some(Self {
            cleared,
            columns: Columns::new(seeds.committee(), outputs.into_keys().collect(), own),
            own: None,
            votes: BTreeMap::new(),
        })
    }
}

/// When to ask again: soon at first, and seldom if there is no answer.
struct Retry {
    due: Instant,
    pause: Duration,
}

impl Retry {
    fn at_once() -> Self {
        Self {
            due: Instant::default(),
            pause: timing::RETRY,
        }
    }

    /// If it is, the next time is set.
    fn is_due(&mut self, now: Instant) -> bool {
        if now < self.due {
            return false;
        }
        self.due = now + self.pause;
        self.pause = timing::RESEND_MAX.min(self.pause * 2);
        true
    }
}

struct Notary {
    server: Arc<ShardServer>,
    program: Digest,
    /// The first window that has not been passed.
    window: Window,
    draft: Option<Draft>,
    retry: Retry,
    /// Windows that were passed without a voucher.
    old: BTreeSet<Window>,
    /// The one of them that was last asked for.
    asked_old: Option<Window>,
    retry_old: Retry,
    allowances: Vec<TokenBucket>,
}

pub async fn vouch(server: Arc<ShardServer>) -> Result<(), Error> {
    let worker = &server.worker;
    for journal in worker.host.journals().await? {
        if let Some(shard) = super::archive::shard_named(&journal, "voucher")
            && shard.window.deployment == server.deployment
            && shard.index == server.index
        {
            server.vouchers.stored.lock().insert(shard.window);
        }
    }
    let operators = worker.roster.committee().operators();
    let mut notary = Notary {
        server: server.clone(),
        program: voucher::program_digest(&server.program),
        window: Window::first(server.deployment),
        draft: None,
        retry: Retry::at_once(),
        old: BTreeSet::new(),
        asked_old: None,
        retry_old: Retry::at_once(),
        allowances: operators.map(|_| TokenBucket::default()).collect(),
    };
    notary.forget_torn_voucher().await?;
    loop {
        if !server.vouchers.is_stored(notary.window) {
            notary.work_on_window().await?;
        }
        // No honest worker goes on before this, so the log never has a later voucher first.
        put_into_log(&server, notary.window).await?;
        *server.vouchers.passed.lock() = Some(notary.window);
        notary.window = notary.window.next(server.program.form.stages);
    }
}

impl Notary {
    /// A crash can leave the last journal without its voucher.
    async fn forget_torn_voucher(&self) -> Result<(), DiskError> {
        let last = self.server.vouchers.stored.lock().last().copied();
        if let Some(window) = last {
            self.server.read_voucher(window).await?;
        }
        Ok(())
    }

    /// Goes on until the window has its voucher or is set aside. Peers are answered all the while.
    async fn work_on_window(&mut self) -> Result<(), DiskError> {
        let server = self.server.clone();
        let window = self.window;
        let epoch_is_erased = server.worker.view.until(|view| {
            view.erased
                .contains(view.deployment(server.deployment).epoch_of(window.round))
                && view.deployment(server.deployment).first_open() > window
        });
        let mut epoch_is_erased = std::pin::pin!(epoch_is_erased);
        let mut drafting = server.worker.host.spawn(draft(server.clone(), window));

        while !server.vouchers.is_stored(window) {
            let due = self.ask();
            tokio::select! {
                biased;
                () = &mut epoch_is_erased => {
                    self.old.insert(window);
                    break;
                }
                draft = &mut drafting, if self.draft.is_none() => {
                    if draft.is_none() {
                        break;
                    }
                    self.draft = draft;
                }
                () = server.worker.host.sleep_until(due) => {}
                () = server.vouchers.inbox.until(|inbox| !inbox.is_empty()) => {}
            }
            let inbox = server.vouchers.inbox.update(std::mem::take);
            for ((from, _), (window, message)) in inbox {
                self.hear(from, window, message).await?;
            }
            self.conclude().await?;
        }

        self.draft = None;
        self.retry = Retry::at_once();
        Ok(())
    }

    /// Sends the questions that are due, and says when the next will be.
    fn ask(&mut self) -> Instant {
        let server = &self.server;
        let worker = &server.worker;
        let now = worker.host.now();
        let peers = || worker.roster.committee().peers(worker.me);
        let mut due = Instant::NEVER;
        if let Some(draft) = &self.draft {
            if self.retry.is_due(now) {
                for peer in peers() {
                    let columns = draft.columns.awaits(peer);
                    server.tell(
                        peer,
                        &Note::Vouching(self.window, Message::Want { columns }),
                    );
                }
            }
            due = self.retry.due;
        }
        // In turn, so that a voucher that nobody has holds up no other.
        let later = self.old.iter().find(|old| Some(**old) > self.asked_old);
        if let Some(&window) = later.or(self.old.first()) {
            if self.retry_old.is_due(now) {
                self.asked_old = Some(window);
                for peer in peers() {
                    server.tell(peer, &Note::Vouching(window, Message::WantOld));
                }
            }
            due = due.min(self.retry_old.due);
        }
        due
    }

    async fn hear(
        &mut self,
        from: OperatorId,
        window: Window,
        message: Message,
    ) -> Result<(), DiskError> {
        let server = self.server.clone();
        let draft = self.draft.as_mut().filter(|_| window == self.window);
        match message {
            Message::Want { columns } => self.answer(from, window, columns).await?,
            Message::WantOld => self.answer(from, window, false).await?,
            Message::Column(holders, column) => {
                if let Some(draft) = draft {
                    draft.columns.offer(from, holders, column);
                }
            }
            Message::Vote(vote) => {
                if let Some(draft) = draft
                    && vote.signer == from
                    && vote.verify(&server.worker.roster)
                {
                    draft.votes.insert(from, vote);
                }
            }
            Message::Voucher(stored) => self.adopt(window, stored).await?,
        }
        Ok(())
    }

    async fn answer(
        &mut self,
        peer: OperatorId,
        window: Window,
        columns: bool,
    ) -> Result<(), DiskError> {
        let server = &self.server;
        let host = &server.worker.host;
        let allowance = &self.allowances[peer.index()];
        if !allowance.debt(host.now()).is_zero() {
            return Ok(());
        }
        let mut answers = Vec::new();
        if let Some(stored) = server.read_voucher(window).await? {
            answers.push(Message::Voucher(stored));
        } else if window == self.window
            && let Some(draft) = &self.draft
        {
            for holders in server.seeds_lacked(server.worker.me, peer) {
                if columns && let Some(column) = draft.columns.get(holders) {
                    answers.push(Message::Column(holders, column.clone()));
                }
            }
            if let Some((vote, _)) = &draft.own {
                answers.push(Message::Vote(vote.clone()));
            }
        }
        allowance.charge(ANSWER_BYTES, host.now());
        for answer in answers {
            let frame = codec::encode(&Note::Vouching(window, answer));
            allowance.charge(frame.len(), host.now());
            server.counterparts.send(peer, frame);
        }
        Ok(())
    }

    async fn adopt(&mut self, window: Window, stored: StoredVoucher) -> Result<(), DiskError> {
        let server = &self.server;
        let is_wanted = window == self.window || self.old.contains(&window);
        // The voucher of another shard or window verifies too.
        let is_as_named = stored.certificate.statement.cleared.shard == server.shard(window);
        if !is_wanted || !is_as_named || server.vouchers.is_stored(window) {
            return Ok(());
        }
        let roster = server.worker.roster.clone();
        let check = move || stored.verify(&roster).then_some(stored);
        if let Some(stored) = server.worker.host.compute(check).await {
            server.store_voucher(&stored).await?;
            if self.old.remove(&window) {
                self.retry_old = Retry::at_once();
            }
        }
        Ok(())
    }

    /// Rules T2 and T3: votes once all columns are known, and stores the voucher on five votes.
    async fn conclude(&mut self) -> Result<(), DiskError> {
        let server = &self.server;
        let worker = &server.worker;
        let Some(draft) = &mut self.draft else {
            return Ok(());
        };
        if draft.own.is_none()
            && let Some(leaves) = draft.columns.leaves()
        {
            let vote = worker.sign(Voucher {
                cleared: draft.cleared.clone(),
                program: self.program,
                pads: merkle::Tree::new(leaves.clone()).root(),
            });
            let note = Note::Vouching(self.window, Message::Vote(vote.clone()));
            server.counterparts.broadcast(codec::encode(&note));
            draft.votes.insert(worker.me, vote.clone());
            draft.own = Some((vote, leaves));
        }
        let Some((own, leaves)) = &draft.own else {
            return Ok(());
        };
        let committee = worker.roster.committee();
        if let Some(certificate) =
            Certificate::gather(&own.statement, draft.votes.values(), committee)
            && !server.vouchers.is_stored(self.window)
        {
            let stored = StoredVoucher {
                certificate,
                leaves: leaves.clone(),
            };
            server.store_voucher(&stored).await?;
        }
        Ok(())
    }
}

/// Waits until the window is stored and its seeds are here.
async fn draft(server: Arc<ShardServer>, window: Window) -> Option<Draft> {
    let worker = &server.worker;
    if !server.archive.is_stored(window) {
        server.archive.stored(window).await;
        worker.host.sleep(DELIVERY_TIME).await;
    }
    // Until the ledger has agreed the window, it may not know the window's epoch.
    let seeds = worker.view.find(|view| {
        let is_agreed = view.deployment(server.deployment).first_open() > window;
        view.seeds_of(window).filter(|_| is_agreed)
    });
    let seeds = seeds.await;
    let announcement = server.archive.announcement(window).await;
    let keys = super::OutputKeys::borrowed(worker, server.deployment, &seeds);
    let keys_of = keys.in_window(window, &worker.view());
    let drafting = move || Draft::new(&announcement, &seeds, keys_of);
    worker.host.compute(drafting).await
}

/// Submits a window's voucher, if we have it, until the log has it.
async fn put_into_log(server: &ShardServer, window: Window) -> Result<(), DiskError> {
    let worker = &server.worker;
    let shard = server.shard(window);
    let is_logged =
        |view: &Arc<FeedState>| !view.deployment(server.deployment).takes_voucher_of(shard);
    if is_logged(&worker.view()) {
        return Ok(());
    }
    let Some(stored) = server.read_voucher(window).await? else {
        return Ok(());
    };
    let report = Report::Submit(Entry::Voucher(Box::new(stored.certificate)));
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
