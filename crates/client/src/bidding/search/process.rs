//! One process of the search: the real machine, with a driver that does only what the search picks.

use super::{WINDOW, workers::Answers};
use crate::{
    bidding::{
        Bidding, Call, CallId, Context, Effect, Identity, Input, Job, JobId, JournalRecord, Work,
        context::Durable,
    },
    sheet::SheetWithValues,
};
use bulkhead_host::Rng;
use bulkhead_primitives::{Digest, Instant, OperatorId, Time};
use bulkhead_protocol::{
    bidder::{Calendar, Request},
    motion::Schedule,
    timing,
};
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

#[derive(Clone)]
pub struct Process {
    pub bidding: Bidding,
    me: Arc<Identity>,
    now: Instant,
    /// A hash of all that has happened on its folder. Its randomness comes from this too.
    pub history: Digest,
    pub has_acted: bool,
    records: Vec<JournalRecord>,
    /// So many of the records are durable.
    synced: usize,
    /// Each with the number of records that it makes durable.
    pub syncs: VecDeque<(usize, Durable)>,
    /// Sheets that have left, and the questions that went with them.
    pub submissions: VecDeque<(Vec<Arc<SheetWithValues>>, Vec<Request>)>,
    pub slow_answers: Option<Answers>,
    served: BTreeSet<JobId>,
    pub calls: CallId,
    returns: CallId,
    /// The effects that the search has not looked at yet.
    pub seen: Vec<Arc<Effect>>,
}

impl Process {
    pub fn start(me: Arc<Identity>, history: Digest, records: Vec<JournalRecord>) -> Self {
        let history = Digest::of("start", &(history, records.len()));
        let mut process = Self {
            bidding: Bidding::new(Rng::from_seed(history.0).random()),
            me,
            now: Instant::default(),
            history,
            has_acted: false,
            synced: records.len(),
            records: records.clone(),
            syncs: VecDeque::new(),
            submissions: VecDeque::new(),
            slow_answers: None,
            served: BTreeSet::new(),
            calls: 0,
            returns: 0,
            seen: Vec::new(),
        };
        let calendar = Calendar {
            first_since_disaster: bulkhead_primitives::Window::first(0),
            shards: Default::default(),
            open: WINDOW,
            schedules: Schedule::BY_HAND.into(),
            moves: Default::default(),
            last_round: None,
            offer: None,
            rules: bulkhead_protocol::rules::RulePlan::new(&super::RULE.program),
        };
        let inputs = vec![
            Input::Recall(WINDOW.round, records),
            Input::Calendar(calendar),
            Input::Connected(OperatorId(0)),
        ];
        process.step(&"start", inputs);
        process.has_acted = false;
        process
    }

    pub fn successor(&self, records: Vec<JournalRecord>) -> Self {
        Self::start(self.me.clone(), self.history, records)
    }

    pub fn durable_records(&self) -> &[JournalRecord] {
        &self.records[..self.synced]
    }

    pub fn is_waiting(&self) -> bool {
        self.returns < self.calls || self.bidding.has_pending_sheets()
    }

    pub fn unserved_jobs(&self) -> impl Iterator<Item = &Job> {
        self.bidding
            .jobs()
            .filter(|job| !self.served.contains(&job.id))
    }

    pub fn take_job(&mut self, id: JobId) -> Job {
        self.served.insert(id);
        self.bidding
            .jobs()
            .find(|job| job.id == id)
            .unwrap()
            .clone()
    }

    pub fn call(&mut self, name: &str, call: Call) {
        self.calls += 1;
        self.step(&name, vec![Input::Call(self.calls, call)]);
    }

    pub fn sync(&mut self) {
        let (records, durable) = self.syncs.pop_front().unwrap();
        self.synced = records;
        self.step(&"sync", vec![Input::Synced(durable)]);
    }

    pub fn hear(&mut self, answers: Answers) {
        let inputs = match answers.clone() {
            Answers::Replies(replies) => replies
                .into_iter()
                .map(|(operator, reply)| Input::Reply(operator, reply))
                .collect(),
            Answers::Sheets(job, sheets) => vec![Input::Read(job, sheets)],
        };
        self.step(&answers, inputs);
        // The worker outside our quorum never answers, so the wait for it runs out.
        let awaits_straggler = |job: &Job| {
            self.served.contains(&job.id)
                && matches!(job.work, Work::Ask(Request::LastGrant { .. }))
        };
        if self.slow_answers.is_none() && self.bidding.jobs().any(awaits_straggler) {
            self.wait();
        }
    }

    pub fn wait(&mut self) {
        self.now = self.now + timing::HEDGE;
        self.step(&"wait", Vec::new());
    }

    fn step(&mut self, event: &impl Serialize, inputs: Vec<Input>) {
        self.history = Digest::of("history", &(self.history, event));
        let mut context = Context {
            me: self.me.clone(),
            now: self.now,
            wall_clock: Time::NEVER,
            exchange_time: Time::NEVER,
            round_trip: Duration::ZERO,
            random: Rng::from_seed(self.history.0),
            effects: Vec::new(),
        };
        for input in inputs {
            self.bidding.take(input, &mut context);
        }
        self.bidding.advance(None, &mut context);
        for call in Vec::from_iter(self.bidding.ready_calls()) {
            self.bidding.advance(Some(call), &mut context);
        }
        for effect in context.effects {
            match &effect {
                Effect::Append(_, record) => self.records.push(record.clone()),
                Effect::Sync(durable) => {
                    self.syncs.push_back((self.records.len(), durable.clone()))
                }
                Effect::Submit { sheets, questions } => self
                    .submissions
                    .push_back((sheets.clone(), questions.clone())),
                // Nothing is lost, so only the sheets of an earlier process matter.
                Effect::Resend(_, sheets) if !self.has_acted => {
                    self.submissions.push_back((sheets.clone(), Vec::new()))
                }
                Effect::Return(..) => self.returns += 1,
                _ => {}
            }
            self.seen.push(Arc::new(effect));
        }
        self.has_acted = true;
    }
}
