//! Driving one window's [`Intake`]: its journal, its timer, its events and its effects.
//!
//! The intake driver waits for nothing but its next event. Signatures are checked elsewhere, and
//! while one group commit is being synced the next one fills, so the groups grow with the load. Far
//! from the close, sheets also gather for an interval before they are checked (`checks`). Nothing
//! else does: what the intake wants committed is committed at once.
//!
//! Under overload it finishes what it has begun. The peers' sightings have their share of its time
//! however many bidders send new sheets, and heartbeats, seals, acks and appeals wait behind no sheets.

use crate::{
    Error,
    gateway::{Account, Room},
    shard::{
        intake::checks::{Checked, Checks},
        window::{Event, WindowTask},
    },
    view::FeedState,
    wire::Note,
    worker::Worker,
};
use bulkhead_host::{DiskError, FairQueue, Journal, Rng, Share, Spool, Spooled};
use bulkhead_intake::{Commit, Effect, Estate, Intake, IntakeContext, Lane, Message, Start};
use bulkhead_primitives::{Instant, OperatorId, Party, Shard, Signed};
use bulkhead_protocol::{
    admin::Word,
    appeal::{Answer, Appeal},
    bidder::Reply,
    facts_appeal::{Facts, FactsAppeal},
    feed::Report,
    ledger::Entry,
    sheet::{CheckedSheet, InspectedSheet, Refusal, SheetId},
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

/// How many events are read before their effects are carried out.
const EVENTS_AT_ONCE: usize = 64;
/// Fewer than the intake lets one party have waiting for a verdict.
const VERDICTS_AT_ONCE: usize = 1024;
/// What a party is charged for each sheet that we look through to find its own.
const SHEET_SEARCH_BYTES: usize = 8;

pub enum IntakeEvent {
    Sheets(Arc<Account>, Vec<InspectedSheet>, Room),
    /// The driver's own, once it has had their signatures checked.
    Checked(Checked),
    MySheets(Arc<Account>, Option<SheetId>, Room),
    Appeal(Arc<Account>, Box<Appeal>, Room),
    /// This worker's answer to a party's appeal.
    OwnAnswer(Party, Box<Answer>),
    FactsAppeal(Arc<Account>, FactsAppeal, Room),
    /// This worker's answer to that.
    OwnFacts(Box<Signed<Facts>>),
    Peer(OperatorId, Message, Room),
    /// The next records of a journal that a sibling kept of this window, before the shard moved
    /// here. The estate comes back once there is room for more, unless the intake needs no more.
    ReadEstate(Box<Estate>, Vec<Bytes>, oneshot::Sender<Estate>),
    /// All such journals have been read. If none of them can be an old copy, also the first run of
    /// our own disk that completes them.
    Inherit(Vec<Estate>, Option<usize>),
    Vouched(Word),
    /// The earlier windows that this one waits for have been cleared, and bidders have had all
    /// of its auctions since then.
    Ready(Instant),
    /// The administrator has closed the window.
    Close,
    /// The clock has reached the window's close.
    Due,
    /// The window's record is stored, so its journal can go.
    Finish,
}

/// Each of these has its own queue, and a share of the intake driver's time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sender {
    Own,
    Checks,
    Peer(OperatorId, Lane),
    Bidder(Party, Lane),
}

impl Sender {
    fn share(&self) -> Share {
        match self {
            Self::Own | Self::Peer(..) => Share::One,
            // It stands for all bidders, whom two peers that flood must not push aside.
            Self::Checks => Share::Large,
            Self::Bidder(..) => Share::Crowd,
        }
    }
}

impl IntakeEvent {
    fn sender(&self) -> Sender {
        match self {
            Self::Sheets(account, ..) | Self::MySheets(account, ..) => {
                Sender::Bidder(account.party, Lane::Sheets)
            }
            Self::Appeal(account, ..) | Self::FactsAppeal(account, ..) => {
                Sender::Bidder(account.party, Lane::Appeals)
            }
            Self::Peer(operator, message, _) => Sender::Peer(*operator, message.lane()),
            Self::Checked(_) => Sender::Checks,
            _ => Sender::Own,
        }
    }
}

/// What a window's journal held when it was opened.
pub struct Records {
    records: Vec<Spooled>,
    _spool: Spool,
}

impl Records {
    /// The records from `start` on, up to the one that brings them to `bytes`.
    pub fn read_from(&self, start: usize, bytes: usize) -> Result<Vec<Bytes>, DiskError> {
        let mut records = Vec::new();
        let mut read_bytes = 0;
        for record in self.records.get(start..).unwrap_or_default() {
            if read_bytes >= bytes {
                break;
            }
            read_bytes += record.size_bytes();
            records.push(record.read()?);
        }
        Ok(records)
    }
}

pub async fn open_journal(worker: &Worker, shard: Shard) -> Result<(Journal, Records), DiskError> {
    let spool = worker.spool();
    let mut records = Vec::new();
    let name = crate::shard::records::archive::intake_journal(shard);
    let journal = worker
        .host
        .replay_journal(&name, |record| records.push(spool.keep(record)))
        .await?;
    Ok((
        journal,
        Records {
            records,
            _spool: spool,
        },
    ))
}

enum JournalState {
    Idle(Journal),
    Syncing(BoxFuture<'static, Result<(Journal, Commit), DiskError>>),
}

struct IntakeDriver {
    live: WindowTask,
    intake: Intake,
    view: Arc<FeedState>,
    random: Rng,
    checks: Checks,
    /// Everyone who may be owed a reply.
    accounts: BTreeMap<Party, Arc<Account>>,
    /// A checked batch waits for its turn. No other is taken meanwhile, so the checks wait too.
    has_unread_batch: bool,
    /// Those whose latest records wait for the next commit.
    estates: Vec<(Estate, oneshot::Sender<Estate>)>,
    handed_over: usize,
    closed: bool,
    finished: bool,
}

pub async fn run(
    live: WindowTask,
    context: IntakeContext,
    start: Start,
    (journal, records): (Journal, Records),
    events: mpsc::UnboundedReceiver<IntakeEvent>,
) -> Result<(), Error> {
    let worker = live.server.worker.clone();
    let mut driver = IntakeDriver::open(live, context, start, records).await?;
    let mut events = FairQueue::new(&worker.host, events, IntakeEvent::sender);
    events.set_shares(Sender::share);
    let mut journal_state = JournalState::Idle(journal);
    let mut tick_period = driver.intake.pace().tick();
    let mut tick = worker.host.sleep(tick_period);
    loop {
        let pace = driver.intake.pace();
        driver.checks.set_interval(pace.interval());
        if pace.tick() < tick_period {
            tick_period = pace.tick();
            tick = worker.host.sleep(tick_period);
        }
        journal_state = match journal_state {
            JournalState::Idle(journal) if driver.finished => return Ok(journal.destroy().await?),
            JournalState::Idle(journal) => driver.commit(journal),
            syncing => syncing,
        };
        driver.carry_out();
        // Each batch makes work for the peers, and theirs for us. New sheets would only keep the ones
        // that we have from being sighted. Cheaters alone are too few to hold them back.
        let committee = worker.roster.committee();
        let is_waiting = |peer: &OperatorId| events.has_backlog(Sender::Peer(*peer, Lane::Sheets));
        let is_behind = committee.peers(worker.me).filter(is_waiting).count() > committee.faults();
        let synced = async {
            match &mut journal_state {
                JournalState::Syncing(syncing) => syncing.await,
                JournalState::Idle(_) => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            _ = worker.view_after(&driver.view) => driver.look_at_ledger(),
            synced = synced => {
                let (journal, commit) = synced?;
                journal_state = JournalState::Idle(journal);
                driver.intake.committed(commit, &driver.view.ledger);
            }
            () = &mut tick => {
                tick_period = pace.tick();
                tick = worker.host.sleep(tick_period);
                driver.look_at_ledger();
                if driver.checks.has_backlog() {
                    driver.intake.note_backlog();
                }
                driver.intake.tick(&driver.view.ledger);
                let awaited_word = driver.intake.awaited_word(&driver.view.ledger);
                *driver.live.mailbox.awaited_word.lock() = awaited_word;
                driver.hand_over_sheets();
            }
            checked = driver.checks.next(), if !driver.has_unread_batch && !is_behind => {
                driver.has_unread_batch = true;
                events.push(IntakeEvent::Checked(checked));
            }
            first = events.recv() => {
                // A sheet may have been inspected against a later ledger than ours.
                driver.look_at_ledger();
                driver.read(first);
                for _ in 0..EVENTS_AT_ONCE {
                    let Some(event) = events.more() else { break };
                    driver.read(event);
                }
            }
        }
    }
}

impl IntakeDriver {
    async fn open(
        live: WindowTask,
        context: IntakeContext,
        start: Start,
        records: Records,
    ) -> Result<Self, DiskError> {
        let host = live.server.worker.host.clone();
        let view = live.server.worker.view();
        let journal = crate::shard::records::archive::intake_journal(context.shard);
        let known = view.clone();
        let spool = live.server.worker.spool();
        let open = move || {
            let Records { records, _spool } = records;
            let records = records.into_iter().map(|record| record.read().ok());
            Intake::open_with(spool, context, start, records, &known.ledger)
        };
        let intake = host.compute(open).await;
        let mut intake = intake.map_err(|error| DiskError {
            journal,
            reason: error.to_string(),
            is_damage: true,
        })?;
        intake.set_granting(live.server.granting());
        intake.set_time(host.now(), host.wall_clock(), &view.ledger);
        Ok(Self {
            live,
            intake,
            view,
            random: host.rng(),
            checks: Checks::new(host),
            accounts: BTreeMap::new(),
            has_unread_batch: false,
            estates: Vec::new(),
            handed_over: 0,
            closed: false,
            finished: false,
        })
    }

    fn look_at_ledger(&mut self) {
        let before = std::mem::replace(&mut self.view, self.live.server.worker.view());
        let host = &self.live.server.worker.host;
        self.intake.set_granting(self.live.server.granting());
        self.intake
            .set_time(host.now(), host.wall_clock(), &self.view.ledger);
        if before.ledger.height() != self.view.ledger.height() {
            self.intake.ledger_changed(&self.view.ledger);
        }
    }

    fn read(&mut self, event: IntakeEvent) {
        let ledger = &self.view.ledger;
        match event {
            IntakeEvent::Sheets(account, sheets, room) => {
                let unchecked = self.intake.offer(sheets, ledger);
                self.checks.queue(account.party, unchecked, room);
                self.accounts.entry(account.party).or_insert(account);
            }
            IntakeEvent::Checked(checked) => {
                self.has_unread_batch = false;
                self.accept(checked.good, checked.forged);
            }
            IntakeEvent::MySheets(account, after, _room) => self.send_own_sheets(&account, after),
            IntakeEvent::Appeal(account, appeal, _room) => {
                self.intake.offer_appeal(*appeal, ledger);
                self.accounts.entry(account.party).or_insert(account);
            }
            IntakeEvent::OwnAnswer(party, answer) => {
                self.intake.take_own_answer(party, *answer, ledger);
            }
            IntakeEvent::FactsAppeal(account, appeal, _room) => {
                self.intake.offer_facts_appeal(appeal);
                self.accounts.entry(account.party).or_insert(account);
            }
            IntakeEvent::OwnFacts(facts) => self.intake.take_own_facts(*facts, ledger),
            IntakeEvent::Peer(from, message, _room) => {
                let held = self.intake.sheets().len();
                self.intake.receive(from, message, ledger, &mut self.random);
                if self.intake.sheets().len() > held {
                    let known = self.checks.take_known(|id| self.intake.has(id));
                    self.intake.offer(known, ledger);
                }
            }
            IntakeEvent::ReadEstate(mut estate, records, back) => {
                if self.intake.is_rebuilding() {
                    self.intake.read_estate(&mut estate, &records, ledger);
                    self.estates.push((*estate, back));
                }
            }
            IntakeEvent::Inherit(estates, own_run) => {
                let server = &self.live.server;
                let grace = if own_run.is_some_and(|run| server.evidence().covers(run)) {
                    Some(Duration::ZERO)
                } else if server.worker.host.is_disk_refuted() {
                    // No sibling's journals make up for what our own disk has lost.
                    return;
                } else {
                    server.worker.config.grace
                };
                self.intake.inherit_estates(&estates, grace, ledger);
            }
            IntakeEvent::Vouched(word) => self.intake.vouch(word, ledger),
            IntakeEvent::Ready(since) => self.intake.set_ready_since(since, ledger),
            IntakeEvent::Close => self.intake.close(ledger),
            IntakeEvent::Due => self.intake.close_by_clock(ledger),
            IntakeEvent::Finish => self.finished = true,
        }
    }

    fn send_own_sheets(&self, account: &Account, after: Option<SheetId>) {
        // Until it has recovered, the intake may lack sheets that it has given receipts for.
        if self.intake.is_recovering() {
            return;
        }
        let sheets = self.intake.sheets();
        account.charge(SHEET_SEARCH_BYTES * sheets.len());
        let own = sheets.iter().filter(|sheet| sheet.party() == account.party);
        match crate::shard::records::record::page_of(own, after) {
            Ok((sheets, is_last)) => account.tell(&Reply::MySheets {
                shard: self.live.server.shard(self.live.window),
                after,
                sheets,
                is_last,
            }),
            Err(error) => {
                tracing::error!(%error, "cannot read a sheet that its party has asked for")
            }
        }
    }

    fn accept(&mut self, good: Vec<CheckedSheet>, forged: BTreeMap<Party, Vec<SheetId>>) {
        self.live.server.worker.counters.lock().sheets_taken += good.len() as u64;
        self.intake.accept(good, &self.view.ledger);
        for (party, sheets) in forged {
            self.tell(
                party,
                &Reply::Refused {
                    sheets,
                    reason: Refusal::BadSignature,
                },
            );
        }
    }

    /// Starts the next group commit that has anything to write.
    fn commit(&mut self, mut journal: Journal) -> JournalState {
        for (estate, back) in self.estates.drain(..) {
            back.send(estate).ok();
        }
        while let Some(commit) = self.intake.commit() {
            if !commit.records().is_empty() {
                for record in commit.records() {
                    journal.append(record.clone());
                }
                return JournalState::Syncing(
                    async move { journal.sync().await.map(|()| (journal, commit)) }.boxed(),
                );
            }
            self.intake.committed(commit, &self.view.ledger);
        }
        JournalState::Idle(journal)
    }

    /// A verdict needs no check of the sheet's signature, which would only hold up the clearing.
    fn answer_backlog(&mut self) {
        if !self.intake.has_verdicts() {
            return;
        }
        let mut backlog = self.checks.take_known(|_| true).into_iter().peekable();
        while backlog.peek().is_some() {
            let sheets = backlog.by_ref().take(VERDICTS_AT_ONCE).collect();
            self.intake.offer(sheets, &self.view.ledger);
        }
    }

    fn carry_out(&mut self) {
        self.answer_backlog();
        self.checks.start();
        let WindowTask {
            server,
            window,
            mailbox,
        } = self.live.clone();
        if self.intake.is_suspended_by_fast_clock(&self.view.ledger) {
            *server.suspended_by_fast_clock.lock() = server.worker.host.now();
        }
        if self.intake.is_closed() {
            self.hand_over_sheets();
            if !self.closed {
                self.closed = true;
                tracing::debug!(shard = %server.shard(window), sheets = self.handed_over, "closed");
                mailbox.handle(Event::Closed);
            }
        }
        for effect in self.intake.effects() {
            match effect {
                Effect::ToPeer(peer, message) => server.tell(peer, &Note::Intake(window, message)),
                Effect::ToBidder(party, reply) => self.tell(party, &reply),
                Effect::WantOwnGrant(appeal) => server.answer_appeal(server.worker.me, &appeal),
                Effect::WantOwnFacts(appeal) => server.state_facts(server.worker.me, appeal),
                Effect::ToLog(seal) => {
                    tracing::debug!(shard = %server.shard(window), "our seal is held");
                    server.worker.report(&Report::Submit(Entry::Seal(seal)));
                }
                Effect::ToLeader(seals) => server.worker.report(&Report::Seals(seals)),
                Effect::MoveClose(wanted) => server
                    .worker
                    .report(&Report::Submit(Entry::MoveClose(wanted))),
                Effect::PartySeal(seal) => server
                    .worker
                    .report(&Report::Submit(Entry::PartySeal(seal))),
                Effect::Recovered => {
                    if self.intake.took_grace() {
                        server.worker.counters.lock().grace_used =
                            Some(server.worker.host.wall_clock().unix_micros);
                    }
                    mailbox.handle(Event::Recovered);
                }
                Effect::Agreed(agreed) => {
                    tracing::debug!(shard = %agreed.shard, sheets = agreed.sheets.len(), "agreed");
                    // The sheets go first, since the clearing takes no more once it has the set.
                    self.hand_over_sheets();
                    mailbox.handle(Event::Agreed(Arc::new(agreed)));
                }
            }
        }
    }

    fn hand_over_sheets(&mut self) {
        let new = &self.intake.sheets()[self.handed_over..];
        if !new.is_empty() {
            self.handed_over += new.len();
            self.live
                .mailbox
                .sheets
                .update(|sheets| sheets.extend_from_slice(new));
        }
    }

    fn tell(&self, party: Party, reply: &Reply) {
        if let Reply::Refused { sheets, .. } = reply {
            self.live.server.worker.counters.lock().sheets_refused += sheets.len() as u64;
        }
        if let Some(account) = self.accounts.get(&party) {
            account.tell(reply);
        }
    }
}
