//! The promises about the close, held against all that honest nodes send.
//!
//! 1. No honest operator seals a window sooner than its least time after it opened.
//! 2. A close moves only on an honest operator's word, and to no later than a rush from now and
//!    some slack.
//! 3. No seal is taken back, unless a move has voided it.
//! 4. No shard has a seal in the log before the close that an honest gateway has told a bidder,
//!    unless a move then deletes that seal.
//! 5. A window has one close. At one height of the log, all its shards' workers go by the same, and
//!    all the seals that make it agreed follow its last move.
//!
//! The numbers are stated again here, so that a change to the product's cannot go unnoticed.

use super::{faults::Fault, history::History, scenario::Scenario};
use crate::intercept::{Insider, Meddler, Message, TappedLink};
use anyhow::{Result, bail, ensure};
use bulkhead_intake::{Heartbeat, IntakeMessage, OutageStatus};
use bulkhead_primitives::{OperatorId, Shard, Time, Window};
use bulkhead_protocol::{
    bidder::{Calendar, Reply},
    close::MoveClose,
    feed::Feed,
    incarnation::Scope,
    ledger::{Entry, Ledger, WindowState},
    seal::Seal,
};
use bulkhead_worker::wire::Note;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// For the way through the log, and for what cheaters may add.
const MOVE_SLACK: Duration = Duration::from_secs(10);
const LEAST_TIME_MAX: Duration = Duration::from_secs(15);

/// Clones share what was seen. It outlives every crash.
#[derive(Clone)]
pub struct CloseChecker {
    history: History,
    cheaters: BTreeSet<OperatorId>,
    /// A wrong clock may close a window early, and makes the times that we note wrong.
    are_clocks_right: bool,
    seen: Arc<Mutex<Seen>>,
}

#[derive(Default)]
struct Seen {
    /// When an honest operator first knew each window to be open.
    opened: BTreeMap<Window, Time>,
    /// By window and count of moves, the latest close that an honest gateway has told a bidder.
    told: BTreeMap<(Window, u64), Time>,
    /// By the same, when an honest operator first saw a seal in the log, in any shard. From then on
    /// no bid is sure to count.
    first_sealed: BTreeMap<(Window, u64), Time>,
    /// The count of moves that the seals of each agreed window state.
    agreed_after: BTreeMap<Window, u64>,
    /// By window and height of the ledger, the close in an honest worker's heartbeat.
    followed: BTreeMap<(Window, u64), Time>,
}

/// The checker's ear on one process.
struct Listener {
    checker: CloseChecker,
    /// Each with the time at which it first left the process.
    seals: BTreeMap<Shard, (Seal, Time)>,
}

impl CloseChecker {
    pub fn new(history: History, scenario: &Scenario) -> Self {
        Self {
            history,
            cheaters: scenario.cheats.keys().copied().collect(),
            are_clocks_right: !scenario.sets_clocks
                && !scenario
                    .faults
                    .iter()
                    .any(|fault| matches!(fault, Fault::Skew | Fault::ClockJump)),
            seen: Arc::default(),
        }
    }

    /// For an honest process that is just starting.
    pub fn listener(&self) -> Box<dyn Meddler> {
        Box::new(Listener {
            checker: self.clone(),
            seals: BTreeMap::new(),
        })
    }

    fn note_open_windows(&self, ledger: &Ledger, now: Time) {
        let opened = &mut self.seen.lock().opened;
        for deployment in ledger.deployments() {
            for window in deployment.windows() {
                opened.entry(window).or_insert(now);
            }
        }
    }

    fn check_move(&self, moved: &MoveClose, now: Time) -> Result<()> {
        let window = moved.shard.window;
        let honest = moved
            .reports
            .iter()
            .filter(|report| !self.cheaters.contains(&report.signer))
            .count();
        ensure!(
            honest > 0,
            "moved the close of {window} on the word of cheaters alone"
        );
        let time_left = moved.new_close().since(now);
        ensure!(
            time_left <= LEAST_TIME_MAX + MOVE_SLACK || !self.are_clocks_right,
            "moved the close of {window} to {time_left:?} from now"
        );
        Ok(())
    }

    fn note_calendar(&self, calendar: &Calendar, ledger: &Ledger) -> Result<()> {
        let Some(deployment) = ledger.deployment(calendar.open.deployment) else {
            return Ok(());
        };
        let stages = deployment.program.form.stages;
        for window in [calendar.open, calendar.open.next(stages)] {
            let close = calendar.close_of(window);
            if close != Time::NEVER {
                self.seen
                    .lock()
                    .told
                    .entry((window, calendar.moves.count(window)))
                    .and_modify(|told| *told = close.max(*told))
                    .or_insert(close);
                self.check_told_closes(window)?;
            }
        }
        Ok(())
    }

    /// The ledger has taken the seal.
    fn note_logged_seal(&self, seal: &Seal, ledger: &Ledger, now: Time) -> Result<()> {
        let window = seal.shard.window;
        let key = (window, seal.moves);
        self.seen.lock().first_sealed.entry(key).or_insert(now);
        self.check_told_closes(window)?;
        let Some(deployment) = ledger.deployment(window.deployment) else {
            return Ok(());
        };
        // One seal can make several windows agreed.
        let is_agreed = |it: &Window| *it >= window && deployment.stand(*it) == WindowState::Agreed;
        for agreed in deployment.windows().filter(is_agreed) {
            let shards = deployment.sharding(agreed.round).shards_of(agreed);
            let seals = shards.flat_map(|shard| ledger.seals(shard));
            let counts: BTreeSet<u64> = seals.map(|seal| seal.statement.moves).collect();
            let [count] = Vec::from_iter(counts)[..] else {
                bail!("saw {agreed} agreed under seals for different closes");
            };
            self.seen.lock().agreed_after.insert(agreed, count);
            self.check_told_closes(agreed)?;
        }
        Ok(())
    }

    fn check_told_closes(&self, window: Window) -> Result<()> {
        let seen = self.seen.lock();
        for (&(_, moves), told) in seen.told.range((window, 0)..=(window, u64::MAX)) {
            ensure!(
                seen.agreed_after.get(&window).is_none_or(|it| moves <= *it),
                "saw {window} agreed under seals from before a move that bidders were told of"
            );
            for (_, sealed) in seen
                .first_sealed
                .range((window, moves)..=(window, u64::MAX))
            {
                let early_by = told.since(*sealed);
                ensure!(
                    early_by.is_zero() || !self.are_clocks_right,
                    "saw {window} sealed {early_by:?} before the close that bidders were told"
                );
            }
        }
        Ok(())
    }

    fn check_one_close(&self, window: Window, heartbeat: &Heartbeat) -> Result<()> {
        let followed = &mut self.seen.lock().followed;
        let key = (window, heartbeat.height);
        ensure!(
            *followed.entry(key).or_insert(heartbeat.close) == heartbeat.close,
            "goes by another close of {window} than a worker with the same ledger"
        );
        Ok(())
    }

    fn check_least_time(&self, shard: Shard, ledger: &Ledger, now: Time) -> Result<()> {
        let window = shard.window;
        let seen = self.seen.lock();
        let (Some(opened), Some(deployment)) = (
            seen.opened.get(&window),
            ledger.deployment(window.deployment),
        ) else {
            return Ok(());
        };
        if self.are_clocks_right {
            let open_for = now.since(*opened);
            let least_time = LEAST_TIME_MAX.min(deployment.schedules.of(window.round).period / 2);
            ensure!(
                open_for >= least_time,
                "sealed {window} only {open_for:?} after it had opened"
            );
        }
        Ok(())
    }
}

impl Listener {
    fn hear(&mut self, insider: &Insider, message: &Message) -> Result<()> {
        let Some(ledger) = &insider.ledger else {
            return Ok(());
        };
        let now = insider.host.wall_clock();
        match message {
            Message::Feed(_, Feed::Entry(Entry::MoveClose(moved))) => {
                self.checker.check_move(moved, now)?
            }
            Message::Feed(_, Feed::Entry(Entry::Seal(held))) => {
                self.checker.note_open_windows(ledger, now);
                self.checker
                    .note_logged_seal(&held.seal.statement, ledger, now)?;
            }
            Message::Reply(Reply::Calendar(calendar)) => {
                self.checker.note_calendar(calendar, ledger)?
            }
            Message::Feed(_, Feed::Start { .. } | Feed::Entry(_)) => {
                self.checker.note_open_windows(ledger, now)
            }
            Message::Note(Note::Intake(_, IntakeMessage::Sealed(signed))) => {
                let seal = &signed.statement;
                self.checker.check_least_time(seal.shard, ledger, now)?;
                match self.seals.get(&seal.shard) {
                    Some((earlier, _))
                        if earlier.incarnation == seal.incarnation
                            && earlier.moves == seal.moves =>
                    {
                        ensure!(earlier == seal, "sealed {} twice", seal.shard);
                    }
                    _ => {
                        self.seals.insert(seal.shard, (*seal, now));
                    }
                }
            }
            Message::Note(Note::Intake(window, IntakeMessage::Heartbeat(heartbeat))) => {
                self.checker.check_one_close(*window, heartbeat)?;
                if let OutageStatus::Outage(report) = &heartbeat.outage_status
                    && self.checker.are_clocks_right
                {
                    let shard = report.statement.shard;
                    let incarnation = ledger.incarnation(Scope::of(shard), insider.me);
                    let moves = ledger
                        .deployment(shard.window.deployment)
                        .map_or(0, |it| it.moves().count(shard.window));
                    // A heartbeat from before the seal can leave after it, if it waited for a link.
                    let has_sealed = self.seals.get(&shard).is_some_and(|(seal, at)| {
                        seal.incarnation == incarnation
                            && seal.moves == moves
                            && *at < heartbeat.clock
                    });
                    ensure!(!has_sealed, "took back its seal of {shard}");
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl Meddler for Listener {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Err(error) = self.hear(insider, &message) {
            self.checker
                .history
                .accuse(format!("{} {error}", insider.me));
        }
        vec![message]
    }
}
