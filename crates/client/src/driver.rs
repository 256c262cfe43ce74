//! The one task that drives [`Bidding`]: it brings the inputs, does the effects and keeps the jobs going.
//!
//! Only the step that signs is taken by the caller, which borrows the driver for it. It then has its tickets
//! without waiting again, so one that gives up knows that nothing was sent.

use crate::{
    Error,
    bidding::{
        Bidding, Call, CallId, Context, Effect, Identity, Input, Job, JobId, OWN_CALL,
        OrdersBySheet, Outcome, Rejection, Status, Work,
    },
    facts_appeal::{paced_as_appeal, until_appeal_may_help},
    journal::JournalHandle,
    known_shards::KnownShards,
    later_key::fetch_pad_keys,
    observer::{Event, Reporter},
    own_sheets::OwnSheets,
    quorum_rpc::QuorumRpc,
    sheet::{Fate, SheetWithValues, Verdict},
    subscription::Subscription,
};
use bulkhead_host::{Host, Task};
use bulkhead_primitives::{Instant, Window, codec};
use bulkhead_protocol::{
    bidder::{Calendar, Reply, Request},
    sheet::{Refusal, SHEET_BYTES_MAX, SheetId},
    timing,
};
use bytes::Bytes;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use tokio::sync::{Mutex as AsyncMutex, Notify, OwnedMutexGuard, mpsc, oneshot};

/// One sheet on its way. The client goes on with it whether or not the ticket is kept.
pub struct Ticket {
    /// The sheet that carries its orders. If another comes to stand in for that, the verdict is the other's.
    pub sheet: SheetId,
    /// The indexes, among the orders submitted, of those that this sheet carries.
    pub orders: Vec<usize>,
    /// Whether an earlier request had the same [name](crate::RequestName). The sheet is then that one's,
    /// with that one's values.
    pub is_repeat: bool,
    pub(crate) verdict: oneshot::Receiver<Verdict>,
    pub(crate) objection: Option<oneshot::Receiver<Refusal>>,
}

impl Ticket {
    /// Waits until operators say that they have no room for the sheet's bids or postings, and otherwise for ever. Its
    /// verdict then comes only after the close, so a caller that must answer should not wait for that. It works once.
    pub fn objection(&mut self) -> impl Future<Output = Refusal> + Send + use<> {
        let objection = self.objection.take();
        async move {
            match OptionFuture::from(objection).await {
                Some(Ok(refusal)) => refusal,
                _ => std::future::pending().await,
            }
        }
    }

    /// Waits until the sheet's fate is known.
    pub async fn verdict(self) -> Result<Verdict, Error> {
        self.verdict.await.map_err(|_| Error::Stopped)
    }
}

struct Caller {
    returned: oneshot::Sender<Result<Vec<Ticket>, Error>>,
    may_sign: Arc<Notify>,
}

enum Command {
    Input(Input),
    Call(CallId, Call, Caller),
    /// Runs once the effects of all earlier commands are done.
    Run(Box<dyn FnOnce(&mut Driver) + Send>),
}

/// The way to the [`Driver`], which does what it is told in order.
pub(crate) struct DriverHandle {
    commands: mpsc::UnboundedSender<Command>,
    driver: Weak<AsyncMutex<Driver>>,
    last_call: AtomicU64,
    shards: Arc<KnownShards>,
    rpc: Arc<QuorumRpc<Reply>>,
    reserved: Arc<Mutex<BTreeSet<Window>>>,
}

/// Cancels a call whose caller has stopped waiting.
struct CancelOnDrop<'a>(&'a DriverHandle, CallId);

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        self.0.tell(Input::Cancel(self.1));
    }
}

impl DriverHandle {
    pub fn tell(&self, input: Input) {
        self.commands.send(Command::Input(input)).ok();
    }

    /// No call that has been made so far has this id or a higher one.
    pub fn next_call(&self) -> CallId {
        self.last_call.load(Relaxed)
    }

    pub async fn call(&self, call: Call) -> Result<Vec<Ticket>, Error> {
        self.shards
            .until_known(call.window().round, &self.rpc)
            .await;
        let id = self.last_call.fetch_add(1, Relaxed);
        let is_heavy = matches!(&call, Call::Submit(submission) if submission.is_heavy());
        let (sender, mut returned) = oneshot::channel();
        let may_sign = Arc::new(Notify::new());
        let caller = Caller {
            returned: sender,
            may_sign: may_sign.clone(),
        };
        self.commands.send(Command::Call(id, call, caller)).ok();
        let cancel = CancelOnDrop(self, id);
        let returned = loop {
            let signing = async {
                may_sign.notified().await;
                self.sign(id, is_heavy).await
            };
            tokio::select! {
                biased;
                returned = &mut returned => break returned.map_err(|_| Error::Stopped)?,
                signed = signing => signed?,
            }
            // To await it might yield, and the caller could then give up on sheets that are on their way.
            match returned.try_recv() {
                Ok(returned) => break returned,
                Err(oneshot::error::TryRecvError::Closed) => return Err(Error::Stopped),
                Err(oneshot::error::TryRecvError::Empty) => {}
            }
        };
        mem::forget(cancel);
        returned
    }

    /// Nothing is being signed while this is held.
    pub async fn borrow(&self) -> Result<OwnedMutexGuard<Driver>, Error> {
        let driver = self.driver.upgrade().ok_or(Error::Stopped)?;
        Ok(driver.lock_owned().await)
    }

    /// Whatever has been signed is then on its way to the journal.
    pub async fn until_step_is_over(&self) -> Result<(), Error> {
        self.borrow().await.map(drop)
    }

    /// The call may turn out to need more first. Heavy signing goes on even if the caller gives up.
    async fn sign(&self, id: CallId, is_heavy: bool) -> Result<(), Error> {
        let mut driver = self.borrow().await?;
        let host = driver.ports.host.clone();
        let mut step = move || {
            let due = driver.bidding.next_due();
            driver.set_times();
            driver.advance(Some(id));
            // The task must set its alarm anew.
            if driver.bidding.next_due() < due {
                driver.to_self.send(Command::Run(Box::new(|_| {}))).ok();
            }
        };
        if is_heavy {
            host.compute(step).await;
        } else {
            step();
        }
        Ok(())
    }

    async fn run<T: Send + 'static>(
        &self,
        action: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (sender, result) = oneshot::channel();
        let action = move |driver: &mut Driver| drop(sender.send(action(driver)));
        self.commands.send(Command::Run(Box::new(action))).ok();
        result.await.map_err(|_| Error::Stopped)
    }

    /// The effects of all that the driver was told before have been done by then.
    pub async fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Bidding) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.run(|driver| look(&driver.bidding)).await
    }

    /// For the repeat of a request.
    pub async fn tickets_again(
        &self,
        orders_by_sheet: OrdersBySheet,
    ) -> Result<Vec<Ticket>, Error> {
        self.run(|driver| driver.tickets(orders_by_sheet, true))
            .await
    }

    pub fn has_reserved(&self, window: Window) -> bool {
        self.reserved.lock().contains(&window)
    }
}

/// The parts of the client through which the driver reaches the world.
#[derive(Clone)]
pub(crate) struct Ports {
    pub host: Host,
    pub rpc: Arc<QuorumRpc<Reply>>,
    pub journal: JournalHandle,
    pub reporter: Reporter,
    pub subscription: Arc<Subscription>,
    pub own_sheets: Arc<OwnSheets>,
}

pub(crate) struct Driver {
    bidding: Bidding,
    context: Context,
    ports: Ports,
    to_self: mpsc::UnboundedSender<Command>,
    callers: BTreeMap<CallId, Caller>,
    waiters: BTreeMap<SheetId, Vec<oneshot::Sender<Verdict>>>,
    awaited_objections: BTreeMap<SheetId, Vec<oneshot::Sender<Refusal>>>,
    jobs: BTreeMap<JobId, Task>,
    /// A copy of [`Bidding::reserved`], for those who cannot wait.
    reserved: Arc<Mutex<BTreeSet<Window>>>,
}

impl Driver {
    /// Gives the task's work. `news` is from the operators.
    pub fn prepare(
        me: Identity,
        ports: Ports,
        news: mpsc::Receiver<Input>,
    ) -> (impl Future<Output = ()>, DriverHandle) {
        let host = &ports.host;
        let shards = me.shards.clone();
        let rpc = ports.rpc.clone();
        let (to_self, commands) = mpsc::unbounded_channel();
        let reserved = Arc::new(Mutex::default());
        let context = Context {
            me: Arc::new(me),
            now: host.now(),
            wall_clock: host.wall_clock(),
            exchange_time: ports.subscription.clock.now(host),
            round_trip: ports.rpc.answer_time(),
            random: host.rng(),
            effects: Vec::new(),
        };
        let driver = Self {
            bidding: Bidding::new(host.rng().random()),
            context,
            ports,
            to_self: to_self.clone(),
            callers: BTreeMap::new(),
            waiters: BTreeMap::new(),
            awaited_objections: BTreeMap::new(),
            jobs: BTreeMap::new(),
            reserved: reserved.clone(),
        };
        let driver = Arc::new(AsyncMutex::new(driver));
        let handle = DriverHandle {
            commands: to_self,
            driver: Arc::downgrade(&driver),
            last_call: AtomicU64::new(OWN_CALL + 1),
            shards,
            rpc,
            reserved,
        };
        (Self::run(driver, commands, news), handle)
    }

    async fn run(
        shared: Arc<AsyncMutex<Self>>,
        mut commands: mpsc::UnboundedReceiver<Command>,
        mut news: mpsc::Receiver<Input>,
    ) {
        let Ports {
            host,
            rpc,
            journal,
            subscription,
            ..
        } = shared.lock().await.ports.clone();
        let mut disk_failure = pin!(journal.failed());
        let mut has_disk_failed = false;
        let mut next_calendar = pin!(calendar_after(&subscription, None));
        let mut alarm_at = Instant::NEVER;
        let mut alarm = host.sleep_until(alarm_at);
        loop {
            let first = tokio::select! {
                biased;
                calendar = &mut next_calendar => {
                    rpc.set_resend_max(timing::resend_max(calendar.schedule().least_time()));
                    next_calendar.set(calendar_after(&subscription, Some(calendar.clone())));
                    Some(Command::Input(Input::Calendar(calendar)))
                }
                command = commands.recv() => command,
                Some(input) = news.recv() => Some(Command::Input(input)),
                () = &mut alarm, if alarm_at != Instant::NEVER => {
                    alarm_at = Instant::NEVER;
                    None
                }
                () = &mut disk_failure, if !has_disk_failed => {
                    has_disk_failed = true;
                    None
                }
            };
            let driver = &mut *shared.lock().await;
            driver.set_times();
            driver.take_all(first, &mut commands, &mut news);
            driver.advance(None);
            if has_disk_failed {
                driver.callers.clear();
                driver
                    .waiters
                    .retain(|id, _| driver.bidding.status(id) == Status::Sent);
            }
            if driver.bidding.next_due() != alarm_at {
                alarm_at = driver.bidding.next_due();
                alarm = host.sleep_until(alarm_at);
            }
        }
    }

    fn set_times(&mut self) {
        self.context.now = self.ports.host.now();
        self.context.wall_clock = self.ports.host.wall_clock();
        self.context.exchange_time = self.ports.subscription.clock.now(&self.ports.host);
        self.context.round_trip = self.ports.rpc.round_trip();
        self.bidding.set_overloaded(self.ports.rpc.is_overloaded());
    }

    fn advance(&mut self, signing: Option<CallId>) {
        self.bidding.advance(signing, &mut self.context);
        self.do_effects();
        self.follow_jobs();
        for caller in self
            .bidding
            .ready_calls()
            .filter_map(|id| self.callers.get(&id))
        {
            caller.may_sign.notify_one();
        }
    }

    /// All that has come by now shares one step. What comes meanwhile waits, so no flood keeps that off.
    fn take_all(
        &mut self,
        first: Option<Command>,
        commands: &mut mpsc::UnboundedReceiver<Command>,
        news: &mut mpsc::Receiver<Input>,
    ) {
        if let Some(round) = self.ports.subscription.first_new_round() {
            self.obey(Command::Input(Input::FirstNewRound(round)));
        }
        if let Some(command) = first {
            self.obey(command);
        }
        for _ in 0..commands.len() {
            if let Ok(command) = commands.try_recv() {
                self.obey(command);
            }
        }
        for _ in 0..news.len() {
            if let Ok(input) = news.try_recv() {
                self.obey(Command::Input(input));
            }
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Input(input) => {
                self.overhear(&input);
                self.bidding.take(input, &mut self.context);
            }
            Command::Call(id, call, caller) => {
                self.callers.insert(id, caller);
                self.bidding.take(Input::Call(id, call), &mut self.context);
            }
            Command::Run(action) => {
                self.do_effects();
                action(self);
            }
        }
    }

    /// Receipts go to all of a party's links, and so tell a device that dozes of another's sheets.
    fn overhear(&self, input: &Input) {
        let subscription = &self.ports.subscription;
        match input {
            Input::Reply(operator, Reply::Receipt(receipt)) => {
                subscription.hear_receipt(*operator, receipt.promise.statement.shard.window.round);
            }
            // We may have missed some.
            Input::Connected(_) => subscription.rouse(),
            _ => {}
        }
    }

    fn do_effects(&mut self) {
        // This comes first, since a caller that is woken may look at it.
        let mut reserved = self.reserved.lock();
        if *reserved != *self.bidding.reserved() {
            reserved.clone_from(self.bidding.reserved());
        }
        drop(reserved);
        self.ports
            .rpc
            .set_awaits_receipts(self.bidding.has_pending_sheets());
        for effect in mem::take(&mut self.context.effects) {
            self.perform(effect);
        }
    }

    fn perform(&mut self, effect: Effect) {
        let Ports {
            rpc,
            journal,
            reporter,
            ..
        } = &self.ports;
        match effect {
            Effect::Append(round, record) => journal.append(round, record),
            Effect::Sync(durable) => {
                let to_self = self.to_self.clone();
                let synced = Command::Input(Input::Synced(durable));
                journal.after_sync(move || drop(to_self.send(synced)));
            }
            Effect::Submit { sheets, questions } => {
                let mut frames = frames_of(&sheets);
                frames.extend(questions.iter().map(codec::encode));
                for operator in self.context.me.roster.committee().operators() {
                    rpc.send(operator, &frames);
                }
            }
            Effect::Resend(operator, sheets) => {
                if rpc.link(operator).is_some() {
                    let ids = || sheets.iter().map(|sheet| sheet.id).collect();
                    reporter.report(|| Event::Resent {
                        operator,
                        sheets: ids(),
                    });
                    rpc.send(operator, &frames_of(&sheets));
                }
            }
            Effect::Overdue(operator) => rpc.note_reminder(operator),
            Effect::Tell(operator, request) => rpc.send(operator, &[codec::encode(&request)]),
            Effect::Report(event) => self.report(event),
            Effect::Followed(id) => self.tell_if_settled(id),
            Effect::Objected(id) => self.tell_if_objected(id),
            Effect::Return(id, result) => self.give_back(id, result),
        }
    }

    fn report(&mut self, event: Event) {
        let mut settled = None;
        match &event {
            Event::Sent(sheet) => self.ports.subscription.note_sheet(sheet.window().round),
            Event::Settled { sheet, fate } => settled = Some((sheet.id, *fate)),
            _ => {}
        }
        self.ports.reporter.report(|| event);
        let Some((id, fate)) = settled else {
            return;
        };
        if self.bidding.decider(id) == id {
            self.tell_waiters(id, fate);
        }
        for followed in Vec::from_iter(self.bidding.followed()) {
            self.tell_if_settled(followed);
        }
    }

    fn tell_if_settled(&mut self, id: SheetId) {
        if self.waiters.contains_key(&id)
            && let Status::Settled(verdict) = self.bidding.status(&id)
        {
            self.tell_waiters(id, verdict.fate);
        }
    }

    fn tell_if_objected(&mut self, id: SheetId) {
        if let Some(refusal) = self.bidding.objection(&id) {
            for waiter in self.awaited_objections.remove(&id).into_iter().flatten() {
                waiter.send(refusal).ok();
            }
        }
    }

    fn tell_waiters(&mut self, id: SheetId, fate: Fate) {
        self.awaited_objections.remove(&id);
        let Some(waiters) = self.waiters.remove(&id) else {
            return;
        };
        // Read after the observer has been told, so that no wait is reported as shorter than it saw.
        let at = self.ports.host.wall_clock();
        for waiter in waiters {
            waiter.send(Verdict { fate, at }).ok();
        }
    }

    fn give_back(&mut self, id: CallId, result: Result<Outcome, Rejection>) {
        let Some(caller) = self.callers.remove(&id) else {
            return;
        };
        let returned = match result {
            Ok(outcome) => Ok(self.tickets(outcome.orders_by_sheet, outcome.is_repeat)),
            Err(Rejection::Orders(complaints)) => Err(Error::Orders(complaints)),
            Err(Rejection::NameTaken) => Err(Error::NameTaken),
            Err(Rejection::Stale) => Err(Error::Stale),
        };
        caller.returned.send(returned).ok();
    }

    fn tickets(&mut self, orders_by_sheet: OrdersBySheet, is_repeat: bool) -> Vec<Ticket> {
        let mut tickets = Vec::new();
        for (sheet, orders) in orders_by_sheet {
            let (waiter, verdict) = oneshot::channel();
            let (objector, objection) = oneshot::channel();
            match self.bidding.status(&sheet) {
                Status::Settled(verdict) => drop(waiter.send(verdict)),
                Status::Unsent | Status::Sent => {
                    self.waiters.entry(sheet).or_default().push(waiter);
                    self.awaited_objections
                        .entry(sheet)
                        .or_default()
                        .push(objector);
                    self.tell_if_objected(sheet);
                }
                Status::Unknown => {}
            }
            tickets.push(Ticket {
                sheet: self.bidding.decider(sheet),
                orders,
                is_repeat,
                verdict,
                objection: Some(objection),
            });
        }
        tickets
    }

    /// Starts the jobs that are new, and ends those that are listed no more.
    fn follow_jobs(&mut self) {
        let mut earlier = mem::take(&mut self.jobs);
        for job in self.bidding.jobs() {
            let task = earlier.remove(&job.id).unwrap_or_else(|| self.start(job));
            self.jobs.insert(job.id, task);
        }
    }

    fn start(&self, job: &Job) -> Task {
        let Ports {
            host,
            rpc,
            own_sheets,
            ..
        } = &self.ports;
        let id = job.id;
        match job.work.clone() {
            // The answers come as news, so these inquiries only repeat their questions.
            Work::Ask(Request::Appeal(appeal)) => {
                let Ports {
                    host,
                    rpc,
                    subscription,
                    ..
                } = self.ports.clone();
                host.clone().spawn(async move {
                    let window = appeal.shard.window;
                    until_appeal_may_help(window, &rpc, &subscription, &host).await;
                    let inquiry = rpc.ask_all(&Request::Appeal(appeal), |_| false);
                    paced_as_appeal(inquiry, window, subscription, host)
                        .next()
                        .await;
                })
            }
            Work::Ask(request) => {
                let mut inquiry = rpc.ask_all(&request, |_| false);
                host.spawn(async move { drop(inquiry.next().await) })
            }
            Work::FetchPadKeys(epoch) => {
                let rpc = rpc.clone();
                let committee = self.context.me.roster.committee();
                let to_self = self.to_self.clone();
                host.spawn(async move {
                    let keys = fetch_pad_keys(&rpc, committee, epoch).await;
                    let fetched = Input::PadKeys(epoch, Arc::new(keys));
                    to_self.send(Command::Input(fetched)).ok();
                })
            }
            Work::Read(shard, known) => {
                let own_sheets = own_sheets.clone();
                let to_self = self.to_self.clone();
                host.spawn(async move {
                    let sheets = own_sheets.at_operators(shard, known).await;
                    to_self.send(Command::Input(Input::Read(id, sheets))).ok();
                })
            }
        }
    }
}

async fn calendar_after(subscription: &Subscription, known: Option<Calendar>) -> Calendar {
    subscription
        .until(|believed| known.as_ref() != Some(believed))
        .await
}

/// Requests that are small enough for a gateway to take at once.
fn frames_of(sheets: &[Arc<SheetWithValues>]) -> Vec<Bytes> {
    let mut frames = Vec::new();
    let mut sheets = sheets.iter().map(|it| &it.sheet).peekable();
    while sheets.peek().is_some() {
        let mut batch = Vec::new();
        let mut weight = 0;
        while weight < SHEET_BYTES_MAX / 4
            && let Some(sheet) = sheets.next()
        {
            weight += sheet.weight_bytes();
            batch.push(sheet.clone());
        }
        frames.push(codec::encode(&Request::Submit(batch)));
    }
    frames
}
