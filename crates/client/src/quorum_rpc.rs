//! Putting one question to every operator, and hearing the answers as they come.
//!
//! A question is asked again on every new connection, and at growing intervals, until its asker
//! drops it. Each operator has its own room for unread answers of each kind, usually for one, so no
//! operator can crowd out another.
//!
//! Operators that are merely [slow](AnswerTimes) are given their time, and one that has answered is not
//! asked again for the sake of those that have not. While they are [overloaded](Overload), repeats are held back.

use crate::answer_times::{AnswerTimes, Overload};
use bulkhead_host::{Host, Rng, Sender, backend::Sleep};
use bulkhead_primitives::{Committee, Instant, OperatorId, Window, codec};
use bulkhead_protocol::timing;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};
use tokio::sync::Notify;

pub(crate) struct QuorumRpc<Reply> {
    host: Host,
    committee: Committee,
    state: Mutex<State<Reply>>,
    link_lost: Notify,
    /// Woken whenever something has to be sent again, or a link is lost.
    shortage: Notify,
}

struct State<Reply> {
    links: BTreeMap<OperatorId, Sender>,
    questions: BTreeMap<u64, Question<Reply>>,
    asked: u64,
    /// How many frames have been sent that are not questions.
    sent: u64,
    /// How many of the questions were probes.
    probes: u64,
    awaits_receipts: bool,
    /// No close is awaited then, whatever questions stand.
    is_dozing: bool,
    /// When each was last sent a sheet again, while receipts are awaited.
    overdue: BTreeMap<OperatorId, Instant>,
    /// Those that have been sent something again on their present links, since that was last asked.
    reminded: BTreeSet<OperatorId>,
    round_trips: timing::RoundTrips,
    answer_times: AnswerTimes,
    overload: Overload,
    /// It follows from the round trips, and every step of bidding asks for it.
    to_quorum: Duration,
    /// The longest pause before a sheet is sent again. A question is small, and waits half as long.
    resend_max: Duration,
    random: Rng,
}

struct Question<Reply> {
    frame: Bytes,
    is_answer: Box<dyn Fn(&Reply) -> bool + Send>,
    /// Who is asked.
    awaited: BTreeSet<OperatorId>,
    /// Those that have not answered on their present links, and when they were first asked there.
    silent: BTreeMap<OperatorId, Instant>,
    /// Oldest first.
    unread: Vec<(OperatorId, Arc<Reply>)>,
    room: UnreadRoom<Reply>,
    has_reconnected: bool,
    /// See [`Inquiry::timed`].
    is_timed: bool,
    /// An answer is due once this window has closed.
    due_after: Option<Window>,
    answered: Arc<Notify>,
}

/// What one operator's unread answers of one kind may take. The latest is always kept.
pub(crate) struct UnreadRoom<Reply> {
    pub answers: usize,
    pub bytes: u64,
    pub bytes_of: fn(&Reply) -> u64,
}

impl<Reply> Question<Reply> {
    /// Newer answers replace unread ones of their kind, so a flood takes no memory.
    fn keep(&mut self, from: OperatorId, reply: Arc<Reply>) {
        let room = &self.room;
        let mut answers = 1;
        let mut bytes = (room.bytes_of)(&reply);
        for index in (0..self.unread.len()).rev() {
            let (operator, older) = &self.unread[index];
            if *operator == from && discriminant(&**older) == discriminant(&*reply) {
                answers += 1;
                bytes += (room.bytes_of)(older);
                if answers > room.answers || bytes > room.bytes {
                    self.unread.remove(index);
                }
            }
        }
        self.unread.push((from, reply));
    }
}

impl<Reply> QuorumRpc<Reply> {
    pub fn new(host: Host, committee: Committee) -> Arc<Self> {
        let state = State {
            links: BTreeMap::new(),
            questions: BTreeMap::new(),
            asked: 0,
            sent: 0,
            probes: 0,
            awaits_receipts: false,
            is_dozing: false,
            overdue: BTreeMap::new(),
            reminded: BTreeSet::new(),
            round_trips: Default::default(),
            answer_times: AnswerTimes::default(),
            overload: Overload::default(),
            to_quorum: Duration::ZERO,
            resend_max: timing::RESEND_MAX,
            random: host.rng(),
        };
        Arc::new(Self {
            host,
            committee,
            state: Mutex::new(state),
            link_lost: Notify::new(),
            shortage: Notify::new(),
        })
    }

    pub fn connected(&self, operator: OperatorId, link: Sender) {
        let mut state = self.state.lock();
        for question in state.questions.values_mut() {
            if !question.awaited.contains(&operator) {
                continue;
            }
            link.send(question.frame.clone());
            question.silent.insert(operator, self.host.now());
            question.has_reconnected = true;
            question.answered.notify_one();
        }
        state.links.insert(operator, link);
        state.reminded.remove(&operator);
    }

    /// For a frame that is no question, and is sent again because nothing came of it.
    pub fn note_reminder(&self, operator: OperatorId) {
        let mut state = self.state.lock();
        state.reminded.insert(operator);
        if state.links.contains_key(&operator) {
            state.overdue.insert(operator, self.host.now());
        }
        self.shortage.notify_waiters();
    }

    /// Those that have been sent a sheet again after that moment. There are none once every sheet has its fate.
    pub fn overdue_after(&self, moment: Instant) -> BTreeSet<OperatorId> {
        let state = self.state.lock();
        let recent = state.overdue.iter().filter(|(_, at)| **at > moment);
        recent.map(|(operator, _)| *operator).collect()
    }

    /// Waits until there are some.
    pub async fn until_overdue_after(&self, moment: Instant) {
        loop {
            let shortage = self.shortage.notified();
            if !self.overdue_after(moment).is_empty() {
                return;
            }
            shortage.await;
        }
    }

    /// Waits for a sign that the links that we have may not be enough.
    pub async fn until_short_of_answers(&self) {
        let shortage = self.shortage.notified();
        if self.reachable().len() >= self.committee.quorum() {
            shortage.await;
        }
    }

    /// Whether the operator has had to be sent something again on its present link, since the last
    /// call.
    pub fn take_reminder(&self, operator: OperatorId) -> bool {
        self.state.lock().reminded.remove(&operator)
    }

    pub fn disconnected(&self, operator: OperatorId) {
        self.state.lock().links.remove(&operator);
        self.link_lost.notify_waiters();
        self.shortage.notify_waiters();
    }

    /// Waits until one of our links has ended.
    pub async fn until_lost(&self, link: &Sender) {
        loop {
            let lost = self.link_lost.notified();
            if link.is_closed() {
                return;
            }
            lost.await;
        }
    }

    pub fn note_round_trip(&self, operator: OperatorId, round_trip: Duration) {
        self.change_round_trips(|trips| trips.add(operator, round_trip));
    }

    /// As [`Self::note_round_trip`], for an exchange on a new link.
    pub fn note_handshake(&self, operator: OperatorId, round_trip: Duration) {
        self.change_round_trips(|trips| trips.add_fresh(operator, round_trip));
    }

    fn change_round_trips(&self, change: impl FnOnce(&mut timing::RoundTrips)) {
        let mut state = self.state.lock();
        change(&mut state.round_trips);
        state.to_quorum = state.round_trips.to_nearest(self.committee.quorum());
    }

    pub fn round_trip_to(&self, operator: OperatorId) -> Duration {
        self.state.lock().round_trips.to(operator)
    }

    pub fn resend_max(&self) -> Duration {
        self.state.lock().resend_max
    }

    pub fn set_resend_max(&self, pause: Duration) {
        self.state.lock().resend_max = pause;
    }

    /// How long it takes to hear from a quorum.
    pub fn round_trip(&self) -> Duration {
        self.state.lock().to_quorum
    }

    /// Lengthens a pause, so that no question is repeated before its answer can be back.
    fn after_answer(&self, pause: Duration) -> Duration {
        pause.max(self.round_trip() * 5 / 4).max(2 * self.lag())
    }

    fn lag(&self) -> Duration {
        self.state.lock().answer_times.lag(self.host.now())
    }

    /// [`Self::round_trip`], or longer while the operators are busy.
    pub fn answer_time(&self) -> Duration {
        self.round_trip().max(self.lag())
    }

    /// See [`timing::timeout`].
    pub fn timeout(&self, least: Duration) -> Duration {
        timing::timeout(least, self.answer_time())
    }

    /// See [`Overload`]. What is unanswered then most likely waits in a queue, and a repeat would make
    /// that longer.
    pub fn is_overloaded(&self) -> bool {
        let state = self.state.lock();
        let now = self.host.now();
        let mut overdue = BTreeSet::new();
        for probe in state.questions.values().filter(|it| it.is_timed) {
            for (operator, asked) in &probe.silent {
                if is_late(now.since(*asked), state.round_trips.to(*operator))
                    && state
                        .links
                        .get(operator)
                        .is_some_and(Sender::is_acknowledged)
                {
                    overdue.insert(*operator);
                }
            }
        }
        state.overload.is_on(overdue, now, self.committee)
    }

    pub fn reachable(&self) -> Vec<OperatorId> {
        self.state.lock().links.keys().copied().collect()
    }

    /// The frames share a write.
    pub fn send(&self, operator: OperatorId, frames: &[Bytes]) {
        let mut state = self.state.lock();
        state.sent += 1;
        let link = state.links.get(&operator).cloned();
        drop(state);
        if let Some(link) = link {
            link.send_now(frames.iter().cloned());
        }
    }

    pub fn set_awaits_receipts(&self, awaits_receipts: bool) {
        let mut state = self.state.lock();
        state.awaits_receipts = awaits_receipts;
        if !awaits_receipts {
            state.overdue.clear();
        }
    }

    /// Grows with everything new that is asked or sent, except probes.
    pub fn business(&self) -> u64 {
        let state = self.state.lock();
        state.asked + state.sent - state.probes
    }

    /// The present link to an operator.
    pub fn link(&self, operator: OperatorId) -> Option<Sender> {
        self.state.lock().links.get(&operator).cloned()
    }

    /// Whether some sheet or question could be answered before any window closes.
    pub fn expects_answers(&self) -> bool {
        let state = self.state.lock();
        let mut questions = state.questions.values();
        state.awaits_receipts || questions.any(|question| question.due_after.is_none())
    }

    /// The earliest window that some question is waiting for.
    pub fn first_awaited(&self) -> Option<Window> {
        let state = self.state.lock();
        let windows = state.questions.values().filter_map(|it| it.due_after);
        windows.min().filter(|_| !state.is_dozing)
    }

    pub fn set_dozing(&self, is_dozing: bool) {
        self.state.lock().is_dozing = is_dozing;
    }

    /// Asks again whatever was due when the windows before `open` closed.
    pub fn repeat_overdue(&self, open: Window) {
        let state = &mut *self.state.lock();
        for (number, question) in &state.questions {
            if question.due_after.is_some_and(|window| window < open) {
                // Until now a repeat was no sign that a gateway leaves us waiting.
                state.reminded.extend(&question.awaited);
                state.repeat(*number);
                self.shortage.notify_waiters();
            }
        }
    }

    /// Asks only to see who answers. That is no [business](Self::business), or one probe would set
    /// off others.
    pub fn probe(
        self: &Arc<Self>,
        operators: impl IntoIterator<Item = OperatorId>,
        request: &impl Serialize,
        is_answer: impl Fn(&Reply) -> bool + Send + 'static,
    ) -> Inquiry<Reply> {
        let inquiry = self.ask(operators, request, is_answer);
        self.state.lock().probes += 1;
        inquiry.timed()
    }

    /// Hands a reply to those who wait for it. If nobody does, it is dropped.
    pub fn deliver(&self, from: OperatorId, reply: Reply) {
        let reply = Arc::new(reply);
        let state = &mut *self.state.lock();
        for question in state.questions.values_mut() {
            if question.awaited.contains(&from) && (question.is_answer)(&reply) {
                if let Some(asked) = question.silent.remove(&from)
                    && question.due_after.is_none()
                {
                    let now = self.host.now();
                    state.answer_times.add(from, asked, now, self.committee);
                    if question.is_timed {
                        let is_late = is_late(now.since(asked), state.round_trips.to(from));
                        state.overload.note_probe(from, is_late, now);
                    }
                }
                question.keep(from, reply.clone());
                question.answered.notify_one();
            }
        }
    }

    pub fn ask_all(
        self: &Arc<Self>,
        request: &impl Serialize,
        is_answer: impl Fn(&Reply) -> bool + Send + 'static,
    ) -> Inquiry<Reply> {
        self.ask(self.committee.operators(), request, is_answer)
    }

    pub fn ask(
        self: &Arc<Self>,
        operators: impl IntoIterator<Item = OperatorId>,
        request: &impl Serialize,
        is_answer: impl Fn(&Reply) -> bool + Send + 'static,
    ) -> Inquiry<Reply> {
        let answered = Arc::new(Notify::new());
        let awaited = BTreeSet::from_iter(operators);
        let now = self.host.now();
        let question = Question {
            frame: codec::encode(request),
            is_answer: Box::new(is_answer),
            silent: awaited.iter().map(|operator| (*operator, now)).collect(),
            awaited,
            unread: Vec::new(),
            room: UnreadRoom {
                answers: 1,
                bytes: 0,
                bytes_of: |_| 0,
            },
            has_reconnected: false,
            is_timed: false,
            due_after: None,
            answered: answered.clone(),
        };
        let mut state = self.state.lock();
        state.asked += 1;
        let number = state.asked;
        state.questions.insert(number, question);
        state.repeat(number);
        drop(state);
        let pause = timing::RETRY;
        let reminder = self.host.sleep(self.after_answer(pause));
        Inquiry {
            rpc: self.clone(),
            number,
            answered,
            pauses: pause..=self.resend_max() / 2,
            pause,
            quiet_until: Instant::LONG_AGO,
            end_of_quiet: Box::new(|| None),
            rest: Range::default(),
            pause_cap: None,
            held_since: None,
            reminder,
        }
    }
}

/// A probe may wait for a beat of the gateway's, and no longer.
fn is_late(waited: Duration, round_trip: Duration) -> bool {
    waited >= timing::timeout(timing::HEDGE, round_trip)
}

impl<Reply> State<Reply> {
    fn note_reminder(&mut self, number: u64) {
        if let Some(question) = self.questions.get(&number)
            && question.due_after.is_none()
        {
            self.reminded.extend(&question.awaited);
        }
    }

    fn repeat(&self, number: u64) {
        if let Some(question) = self.questions.get(&number) {
            self.put(question, &question.awaited);
        }
    }

    /// While an honest operator is among the silent, we wait for them, and not for better answers.
    fn repeat_sparingly(&self, number: u64, committee: Committee) {
        let Some(question) = self.questions.get(&number) else {
            return;
        };
        let is_reachable = |operator: &&OperatorId| self.links.contains_key(operator);
        let silent = Vec::from_iter(question.silent.keys().filter(is_reachable));
        if silent.len() >= committee.one_honest() {
            self.put(question, silent);
        } else {
            self.put(question, &question.awaited);
        }
    }

    fn put<'a>(&self, question: &Question<Reply>, to: impl IntoIterator<Item = &'a OperatorId>) {
        for link in to.into_iter().filter_map(|it| self.links.get(it)) {
            link.send(question.frame.clone());
        }
    }
}

/// A question that stands.
pub(crate) struct Inquiry<Reply> {
    rpc: Arc<QuorumRpc<Reply>>,
    number: u64,
    answered: Arc<Notify>,
    pauses: RangeInclusive<Duration>,
    pause: Duration,
    /// See [`Self::capping_pauses`].
    pause_cap: Option<Box<dyn Fn() -> Duration + Send + Sync>>,
    quiet_until: Instant,
    /// See [`Self::quiet_until`].
    end_of_quiet: Box<dyn Fn() -> Option<Instant> + Send + Sync>,
    /// See [`Self::resting`].
    rest: Range<Instant>,
    reminder: Sleep,
    /// When the repeat fell due that is being held back.
    held_since: Option<Instant>,
}

impl<Reply> Inquiry<Reply> {
    /// The next answer. An operator may give many, since it is asked until it is excused.
    /// Cancelling this loses nothing.
    pub async fn next(&mut self) -> (OperatorId, Arc<Reply>) {
        loop {
            let (answer, has_reconnected) = self.take_news();
            if has_reconnected && self.rpc.host.now() >= self.quiet_until {
                // An operator that has just come back may not be able to answer yet.
                self.hurry();
            }
            if let Some(answer) = answer {
                return answer;
            }
            tokio::select! {
                biased;
                () = self.answered.notified() => {}
                () = &mut self.reminder => {
                    if self.rest.contains(&self.rpc.host.now()) {
                        self.reminder = self.rpc.host.sleep_until(self.rest.end);
                        continue;
                    }
                    if self.fall_quiet() {
                        continue;
                    }
                    if self.is_held() {
                        self.reminder = self.rpc.host.sleep(timing::HEDGE);
                        continue;
                    }
                    self.held_since = None;
                    self.remind();
                    self.remind_in(self.pause * 2);
                }
            }
        }
    }

    /// A question whose pauses are being capped may have to move a close, and is never held.
    fn is_held(&mut self) -> bool {
        let now = self.rpc.host.now();
        let held = now.since(*self.held_since.get_or_insert(now));
        let is_capped = (self.pause_cap.as_ref()).is_some_and(|cap| cap() < *self.pauses.end());
        !is_capped && held < self.rpc.resend_max() && self.rpc.is_overloaded()
    }

    fn remind(&self) {
        let mut state = self.rpc.state.lock();
        state.note_reminder(self.number);
        if self.pause < *self.pauses.end() {
            state.repeat_sparingly(self.number, self.rpc.committee);
        } else {
            state.repeat(self.number);
        }
        self.rpc.shortage.notify_waiters();
    }

    /// No interval is longer than what this gives as it begins.
    pub fn capping_pauses(mut self, cap: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        self.pause_cap = Some(Box::new(cap));
        self
    }

    /// Sets the first and the longest interval between repeats.
    pub fn pausing(mut self, pauses: RangeInclusive<Duration>) -> Self {
        self.pauses = pauses;
        self.remind_in(Duration::ZERO);
        self
    }

    /// Says that no answer can come until this window has closed, and that one is due then.
    pub fn due_after(self, window: Window) -> Self {
        if let Some(question) = self.rpc.state.lock().questions.get_mut(&self.number) {
            question.due_after = Some(window);
        }
        self
    }

    /// Says that a gateway answers this as soon as it reads it, so that a delay shows [`Overload`].
    pub fn timed(self) -> Self {
        if let Some(question) = self.rpc.state.lock().questions.get_mut(&self.number) {
            question.is_timed = true;
        }
        self
    }

    /// `moment` is asked now and before each repeat. Until the time that it gives, the question is put only
    /// once on each link. It is repeated then, and after that at the longest interval.
    pub fn quiet_until(
        mut self,
        moment: impl Fn() -> Option<Instant> + Send + Sync + 'static,
    ) -> Self {
        self.end_of_quiet = Box::new(moment);
        self.fall_quiet();
        self
    }

    /// False if there is no time for that.
    fn fall_quiet(&mut self) -> bool {
        let Some(moment) = (self.end_of_quiet)() else {
            return false;
        };
        self.quiet_until = moment;
        self.pause = *self.pauses.end();
        self.reminder = self.rpc.host.sleep_until(moment);
        true
    }

    /// A repeat that falls due in this span waits for its end.
    pub fn resting(mut self, span: Range<Instant>) -> Self {
        self.rest = span;
        self
    }

    /// Makes room for an answer that comes in so many frames.
    pub fn keeping_unread(self, room: UnreadRoom<Reply>) -> Self {
        if let Some(question) = self.rpc.state.lock().questions.get_mut(&self.number) {
            question.room = room;
        }
        self
    }

    /// Goes back to the shortest interval.
    pub fn hurry(&mut self) {
        self.quiet_until = Instant::LONG_AGO;
        if self.pause > *self.pauses.start() {
            self.remind_in(Duration::ZERO);
        }
    }

    /// The interval is blurred, so that bidders that started together do not go on asking together.
    fn remind_in(&mut self, pause: Duration) {
        self.pause = pause.clamp(*self.pauses.start(), *self.pauses.end());
        if let Some(cap) = &self.pause_cap {
            self.pause = self.pause.min(cap());
        }
        let spread = self.pause * 3 / 4..=self.pause * 5 / 4;
        let blurred = self.rpc.state.lock().random.random_range(spread);
        self.reminder = self.rpc.host.sleep(self.rpc.after_answer(blurred));
    }

    /// Asks again now.
    pub fn repeat(&self) {
        self.rpc.state.lock().repeat(self.number);
    }

    /// Stops asking this operator, and listening to it.
    pub fn excuse(&mut self, operator: OperatorId) {
        if let Some(question) = self.rpc.state.lock().questions.get_mut(&self.number) {
            question.awaited.remove(&operator);
            question.silent.remove(&operator);
            question.unread.retain(|(from, _)| *from != operator);
        }
    }

    /// Shows `judge` each operator's latest answer, whenever there is a new one, until it comes to
    /// a verdict.
    pub async fn until<T>(mut self, mut judge: impl FnMut(&Answers<Reply>) -> Option<T>) -> T {
        let mut answers = Answers::new();
        loop {
            let (operator, reply) = self.next().await;
            answers.insert(operator, reply);
            if let Some(verdict) = judge(&answers) {
                return verdict;
            }
        }
    }

    /// The oldest unread answer, and whether the question has gone out on a new link meanwhile.
    fn take_news(&mut self) -> (Option<(OperatorId, Arc<Reply>)>, bool) {
        let mut state = self.rpc.state.lock();
        let Some(Question {
            unread,
            has_reconnected,
            ..
        }) = state.questions.get_mut(&self.number)
        else {
            return (None, false);
        };
        let oldest = if unread.is_empty() {
            None
        } else {
            Some(unread.remove(0))
        };
        (oldest, std::mem::take(has_reconnected))
    }
}

impl<Reply> Drop for Inquiry<Reply> {
    fn drop(&mut self) {
        self.rpc.state.lock().questions.remove(&self.number);
    }
}

pub(crate) type Answers<Reply> = BTreeMap<OperatorId, Arc<Reply>>;

/// A claim that is made at least `times` times.
pub(crate) fn repeated<T: PartialEq>(
    claims: impl IntoIterator<Item = T>,
    times: usize,
) -> Option<T> {
    let mut claims: Vec<T> = claims.into_iter().collect();
    let is_repeated = |claim: &T| claims.iter().filter(|other| *other == claim).count() >= times;
    let index = claims.iter().position(is_repeated)?;
    Some(claims.swap_remove(index))
}
