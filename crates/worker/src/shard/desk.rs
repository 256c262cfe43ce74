//! Driving one window's [`Intake`]: its journal, its timer, its mail and its effects.
//!
//! The desk waits for nothing but its next event. Signatures are checked elsewhere, and while one group commit
//! is being synced the next one fills, so the groups grow with the load. Far from the close, sheets also gather for an
//! interval before they are checked (`checks`). Nothing else does: what the intake wants committed is committed at once.

use super::{checks::Checks, window::Live};
use crate::{
    Error,
    gateway::{Account, Room},
    view::View,
    wire::Note,
    worker::Worker,
};
use bulkhead_host::{DiskError, FairQueue, Journal, Rng, Spool, Spooled};
use bulkhead_intake::{AgreedSet, Commit, Effect, Intake, KeptSheet, Message, Seat, Start};
use bulkhead_primitives::{OperatorId, Party, Shard};
use bulkhead_protocol::{
    bidder::Reply,
    feed::Report,
    ledger::Entry,
    sheet::{CheckedSheet, InspectedSheet, Refusal, SheetId},
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// How much mail is read before its effects are carried out.
const MAIL_AT_ONCE: usize = 64;

pub enum Mail {
    Sheets(Arc<Account>, Vec<InspectedSheet>, Room),
    MySheets(Arc<Account>, Option<SheetId>, Room),
    Peer(OperatorId, Message, Room),
    /// The journals that siblings kept of this window, before the shard moved here, and the grace period.
    Inherit(Vec<Vec<Bytes>>, Option<Duration>),
    /// The administrator has closed the window.
    Close,
    /// The clock has reached the window's close.
    Due,
    /// The window's record is stored, so its journal can go.
    Finish,
}

/// Each of these has an equal share of the desk's time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sender {
    Own,
    Peer(OperatorId),
    Bidder(Party),
}

impl Mail {
    fn sender(&self) -> Sender {
        match self {
            Self::Sheets(account, ..) | Self::MySheets(account, ..) => Sender::Bidder(account.party),
            Self::Peer(operator, ..) => Sender::Peer(*operator),
            _ => Sender::Own,
        }
    }
}

/// What the desk has passed on for clearing. It stays, since a window may have to be cleared again.
#[derive(Default)]
pub struct Handover {
    /// All that we hold, in order, whether or not they will count.
    pub sheets: Vec<KeptSheet>,
    pub agreed: Option<Arc<AgreedSet>>,
}

/// What a window's journal held when it was opened.
pub struct Records {
    records: Vec<Spooled>,
    _spool: Spool,
}

pub async fn open_journal(worker: &Worker, shard: Shard) -> Result<(Journal, Records), DiskError> {
    let spool = worker.spool();
    let mut records = Vec::new();
    let name = super::archive::intake_journal(shard);
    let journal = worker.host.replay_journal(&name, |record| records.push(spool.keep(record))).await?;
    Ok((journal, Records { records, _spool: spool }))
}

enum Pen {
    Idle(Journal),
    Syncing(BoxFuture<'static, Result<(Journal, Commit), DiskError>>),
}

struct Clerk {
    live: Live,
    intake: Intake,
    view: Arc<View>,
    random: Rng,
    checks: Checks,
    /// Everyone who may be owed a reply.
    accounts: BTreeMap<Party, Arc<Account>>,
    handed_over: usize,
    closed: bool,
    finished: bool,
}

pub async fn run(
    live: Live,
    seat: Seat,
    start: Start,
    (journal, records): (Journal, Records),
    mail: mpsc::UnboundedReceiver<Mail>,
) -> Result<(), Error> {
    let worker = live.post.worker.clone();
    let mut clerk = Clerk::open(live, seat, start, records).await?;
    let mut mail = FairQueue::new(&worker.host, mail, Mail::sender);
    let mut pen = Pen::Idle(journal);
    let mut tick_period = clerk.intake.pace().tick();
    let mut tick = worker.host.sleep(tick_period);
    loop {
        let pace = clerk.intake.pace();
        clerk.checks.set_interval(pace.interval());
        if pace.tick() < tick_period {
            tick_period = pace.tick();
            tick = worker.host.sleep(tick_period);
        }
        pen = match pen {
            Pen::Idle(journal) if clerk.finished => return Ok(journal.destroy().await?),
            Pen::Idle(journal) => clerk.commit(journal),
            syncing => syncing,
        };
        clerk.carry_out();
        let synced = async {
            match &mut pen {
                Pen::Syncing(syncing) => syncing.await,
                Pen::Idle(_) => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            _ = worker.view_after(&clerk.view) => clerk.look_at_ledger(),
            synced = synced => {
                let (journal, commit) = synced?;
                pen = Pen::Idle(journal);
                clerk.intake.committed(commit, &clerk.view.ledger);
            }
            () = &mut tick => {
                tick_period = pace.tick();
                tick = worker.host.sleep(tick_period);
                clerk.look_at_ledger();
                if clerk.checks.has_backlog() {
                    clerk.intake.note_backlog();
                }
                clerk.intake.tick(&clerk.view.ledger);
                clerk.hand_over_sheets();
            }
            checked = clerk.checks.next() => clerk.accept(checked.good, checked.forged),
            first = mail.recv() => {
                // A sheet may have been inspected against a later ledger than ours.
                clerk.look_at_ledger();
                clerk.read(first);
                for _ in 0..MAIL_AT_ONCE {
                    let Some(letter) = mail.more() else { break };
                    clerk.read(letter);
                }
            }
        }
    }
}

impl Clerk {
    async fn open(live: Live, seat: Seat, start: Start, records: Records) -> Result<Self, DiskError> {
        let (host, view) = (live.post.worker.host.clone(), live.post.worker.view());
        let (journal, known) = (super::archive::intake_journal(seat.shard), view.clone());
        let spool = live.post.worker.spool();
        let open = move || {
            let Records { records, _spool } = records;
            let records = records.into_iter().map(|record| record.read().ok());
            Intake::open_with(spool, seat, start, records, &known.ledger)
        };
        let intake = host.compute(open).await;
        let mut intake = intake.map_err(|error| DiskError { journal, reason: error.to_string() })?;
        intake.set_time(host.now(), host.wall_clock(), &view.ledger);
        Ok(Self {
            live,
            intake,
            view,
            random: host.rng(),
            checks: Checks::new(host),
            accounts: BTreeMap::new(),
            handed_over: 0,
            closed: false,
            finished: false,
        })
    }

    fn look_at_ledger(&mut self) {
        let before = std::mem::replace(&mut self.view, self.live.post.worker.view());
        let host = &self.live.post.worker.host;
        self.intake.set_time(host.now(), host.wall_clock(), &self.view.ledger);
        if before.ledger.height() != self.view.ledger.height() {
            self.intake.ledger_changed(&self.view.ledger);
        }
    }

    fn read(&mut self, mail: Mail) {
        let ledger = &self.view.ledger;
        match mail {
            Mail::Sheets(account, sheets, room) => {
                self.checks.queue(account.party, self.intake.offer(sheets, ledger), room);
                self.accounts.entry(account.party).or_insert(account);
            }
            Mail::MySheets(account, after, _room) if !self.intake.is_recovering() => {
                account.charge(8 * self.intake.sheets().len());
                let own = self.intake.sheets().iter().filter(|sheet| sheet.party() == account.party);
                let shard = self.live.post.shard(self.live.window);
                match super::record::page_of(own, after) {
                    Ok((sheets, is_last)) => account.tell(&Reply::MySheets { shard, after, sheets, is_last }),
                    Err(error) => tracing::error!(%error, "cannot read a sheet that its party has asked for"),
                }
            }
            Mail::MySheets(..) => {}
            Mail::Peer(from, message, _room) => {
                let held = self.intake.sheets().len();
                self.intake.receive(from, message, ledger, &mut self.random);
                if self.intake.sheets().len() > held {
                    let known = self.checks.take_known(|id| self.intake.has(id));
                    self.intake.offer(known, ledger);
                }
            }
            Mail::Inherit(journals, grace) => self.intake.inherit(&journals, grace, ledger),
            Mail::Close => self.intake.close(ledger),
            Mail::Due => self.intake.close_by_clock(ledger),
            Mail::Finish => self.finished = true,
        }
    }

    fn accept(&mut self, good: Vec<CheckedSheet>, forged: BTreeMap<Party, Vec<SheetId>>) {
        self.live.post.worker.counters.lock().sheets_taken += good.len() as u64;
        self.intake.accept(good, &self.view.ledger);
        for (party, sheets) in forged {
            self.tell(party, &Reply::Refused { sheets, reason: Refusal::BadSignature });
        }
    }

    /// Starts the next group commit that has anything to write.
    fn commit(&mut self, mut journal: Journal) -> Pen {
        while let Some(commit) = self.intake.commit() {
            if !commit.records().is_empty() {
                commit.records().iter().for_each(|record| journal.append(record.clone()));
                return Pen::Syncing(async move { journal.sync().await.map(|()| (journal, commit)) }.boxed());
            }
            self.intake.committed(commit, &self.view.ledger);
        }
        Pen::Idle(journal)
    }

    fn carry_out(&mut self) {
        self.checks.start();
        let Live { post, window, mailbox } = self.live.clone();
        if self.intake.is_closed() {
            self.hand_over_sheets();
            if !std::mem::replace(&mut self.closed, true) {
                tracing::debug!(shard = %post.shard(window), sheets = self.handed_over, "closed");
                mailbox.progress.update(|progress| progress.closed = true);
            }
        }
        for effect in self.intake.effects() {
            match effect {
                Effect::ToPeer(peer, message) => post.tell(peer, &Note::Intake(window, message)),
                Effect::ToBidder(party, reply) => self.tell(party, &reply),
                Effect::ToLog(seal) => {
                    tracing::debug!(shard = %post.shard(window), "our seal is held");
                    post.worker.report(&Report::Submit(Entry::Seal(seal)));
                }
                Effect::ToLeader(seals) => post.worker.report(&Report::Seals(seals)),
                Effect::MoveClose(wanted) => post.worker.report(&Report::Submit(Entry::MoveClose(wanted))),
                Effect::Recovered => {
                    if self.intake.took_grace() {
                        post.worker.counters.lock().grace_used =
                            Some(post.worker.host.wall_clock().unix_micros);
                    }
                    mailbox.progress.update(|progress| progress.recovered = true);
                }
                Effect::Agreed(agreed) => {
                    tracing::debug!(shard = %agreed.shard, sheets = agreed.sheets.len(), "agreed");
                    self.hand_over_sheets();
                    self.live.mailbox.handover.update(|handover| handover.agreed = Some(Arc::new(agreed)));
                }
            }
        }
    }

    fn hand_over_sheets(&mut self) {
        let new = &self.intake.sheets()[self.handed_over..];
        if !new.is_empty() {
            self.handed_over += new.len();
            self.live.mailbox.handover.update(|handover| handover.sheets.extend_from_slice(new));
        }
    }

    fn tell(&self, party: Party, reply: &Reply) {
        if let Reply::Refused { sheets, .. } = reply {
            self.live.post.worker.counters.lock().sheets_refused += sheets.len() as u64;
        }
        if let Some(account) = self.accounts.get(&party) {
            account.tell(reply);
        }
    }
}
