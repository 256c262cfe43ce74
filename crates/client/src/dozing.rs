//! Dozing through rounds that do not concern the party: rule D9 of `docs/protocol/inputs.md`.
//!
//! In rounds of seconds, to read each round and to get ready for the next would be most of what a party costs. While it
//! dozes its calendar stands still, so nothing that waits for the next round runs.
//!
//! Silence proves nothing. So whoever wakes must still read the party's [news](Client::loads_since) to know that the
//! rounds in between had no award.

use crate::{Client, quorum_rpc::Answers};
use bulkhead_primitives::{Window, codec};
use bulkhead_protocol::{
    bidder::{Calendar, Doze, Reply, Request},
    timing,
};
use std::time::Duration;

/// This bounds what a lost word can delay, and how many rounds there are to catch up on.
const DOZE_MAX: Duration = Duration::from_secs(600);

/// Whose auctions end a doze.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WakeFor {
    /// Those that name the party.
    Own,
    /// Those that it [follows](Client::follow) too.
    Followed,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Alertness {
    #[default]
    Awake,
    /// The calendar stands still.
    Dozing,
    /// It has been roused, and may lack the present calendar.
    Waking,
}

/// Whether only the passing of rounds lies between two calendars.
pub(crate) fn is_routine(before: &Calendar, now: &Calendar) -> bool {
    let passed = Calendar {
        open: now.open,
        moves: now.moves.clone(),
        ..before.clone()
    };
    *now == passed
}

/// Ends a doze, also one whose caller has stopped waiting.
struct Alarm<'a> {
    client: &'a Client,
    has_told_operators: bool,
}

impl Alarm<'_> {
    fn rouse(&mut self) {
        let rpc = &self.client.0.rpc;
        self.client.0.subscription.rouse();
        rpc.set_dozing(false);
        if !std::mem::replace(&mut self.has_told_operators, true) {
            let frames = [codec::encode(&Request::Doze(None))];
            (self.client.committee().operators()).for_each(|it| rpc.send(it, &frames));
        }
    }
}

impl Drop for Alarm<'_> {
    fn drop(&mut self) {
        self.rouse();
        self.client.0.subscription.note_awake();
    }
}

impl Client {
    /// Whether rounds follow each other so fast that an idle party does well to [doze](Self::doze).
    pub fn has_short_rounds(&self) -> bool {
        let schedule = self.known_calendar().map(|it| it.schedule());
        schedule.is_some_and(|it| !it.is_by_hand() && it.period <= timing::SHORT_ROUND_MAX)
    }

    /// Costs nothing for each round, until one from `since` on may concern the party. The caller has read the results
    /// of all before it. Then this ends, with a fresh calendar.
    ///
    /// That is on an auction of interest, on the party's news, on a sheet from any of its devices, on a change of the
    /// schedule or the rule, on [`Self::wake`], and after ten minutes. Under a rule without loads it is at once.
    /// Only one doze may be under way.
    pub async fn doze(&self, since: u64, wake_for: WakeFor) {
        let host = &self.0.host;
        let rpc = &self.0.rpc;
        let subscription = &self.0.subscription;
        if !subscription.begin_to_doze(since) {
            return;
        }
        let mut alarm = Alarm {
            client: self,
            has_told_operators: false,
        };
        rpc.set_dozing(true);
        let follows = (wake_for == WakeFor::Followed).then(|| self.2.rule.followed.lock().clone());
        let request = Request::Doze(Some(Doze { since, follows }));
        let is_wake =
            move |reply: &Reply| matches!(reply, Reply::Wake { since: of } if *of == since);
        let never = Window {
            round: u64::MAX,
            ..Window::first(self.welcome().deployment)
        };
        let inquiry = rpc.ask_all(&request, is_wake).due_after(never);
        // On fewer words, cheaters could keep every party awake. Each has come after its sender's calendar.
        let one_honest = self.committee().one_honest();
        let judge = |answers: &Answers<Reply>| (answers.len() >= one_honest).then_some(());
        let has_calendar = tokio::select! {
            biased;
            () = inquiry.pausing(2 * DOZE_MAX..=2 * DOZE_MAX).until(judge) => true,
            () = subscription.until_alertness(|it| it != Alertness::Dozing) => false,
            () = host.sleep(DOZE_MAX) => false,
        };
        alarm.rouse();
        if !has_calendar {
            self.calendar().await;
        }
    }

    /// Ends any doze, and waits for the calendar to be fresh again.
    pub async fn wake(&self) {
        self.0.subscription.rouse();
        self.until_awake().await;
    }

    /// For work that is to rest while the party dozes.
    pub async fn until_awake(&self) {
        let subscription = &self.0.subscription;
        subscription
            .until_alertness(|it| it == Alertness::Awake)
            .await;
    }
}
