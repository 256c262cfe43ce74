//! Reserving the versions that this process may choose: rules V1, V3, V4, A1 and Q4 of `docs/protocol.md`.
//! [`bulkhead_protocol::versions`] says why they are above those of every earlier reservation.
//!
//! Another process of the party may reserve a higher range at any time. A worker sends each grant on
//! all of the party's links, so this one overhears that, and reserves anew before its next bid. In
//! case it was out of reach just then, it also reserves anew for each window, and `rivals` checks
//! each sheet.

use crate::{
    Client, Error,
    quorum_rpc::Inquiry,
    spending::{Drawn, Expense, Margin},
    submitter::show_to_its_signer,
};
use bulkhead_primitives::{Instant, OperatorId, PublicKey, Roster, Shard, Window};
use bulkhead_protocol::{
    appeal::{Appeal, Ruling},
    bidder::{Reply, Request},
    draws::{Draw, Rows},
    incarnation::Scope,
    timing,
    versions::{self, Mark, Reservation, Reserved, Reserving, VersionRange},
};
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::{Arc, Weak},
};
use tokio::sync::{OwnedRwLockReadGuard, RwLock};

/// How far a version may jump above one that a caller gave.
const JUMP_MAX: u64 = 1 << 32;

/// This process's ranges of versions. All are in the party's intake shard.
pub(crate) struct Ranges {
    /// All our nonces begin with this, which tells our reservations from those of other processes.
    mark: Mark,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The floor of the last range that we have reserved for each round.
    floors: BTreeMap<u64, u64>,
    /// The windows for which we have reserved.
    windows: BTreeSet<Window>,
    drawn: BTreeMap<Window, Drawn>,
    /// The last grant to another process that each operator has told of. It may be made up.
    overheard: BTreeMap<OperatorId, Reservation>,
    /// Held alone while we reserve, since two attempts at once would outbid each other.
    turn: Arc<RwLock<()>>,
    /// Alive while whoever has the turn is asking the operators.
    asking: Weak<()>,
    /// Held by the one attempt for each window, whether it has the turn or waits for it.
    attempts: BTreeMap<Window, Arc<tokio::sync::Mutex<()>>>,
    /// The journal may have records that must be durable before we reserve.
    needs_sync: bool,
}

impl State {
    /// This only rises. A range also serves the rounds before its own, but no later one: a worker
    /// recovers no grants for a round that opened after its start.
    fn floor(&self, round: u64) -> u64 {
        let floors = self.floors.range(round..).map(|(_, floor)| *floor);
        floors.max().unwrap_or_default()
    }
}

impl Ranges {
    /// The mark must be fresh.
    pub fn new(mark: Mark) -> Self {
        Self {
            mark,
            state: Mutex::default(),
        }
    }

    pub fn overhear(&self, operator: OperatorId, answer: &Reserved) {
        if let Some(granted) = &answer.granted
            && granted.mark() != self.mark
        {
            let mut state = self.state.lock();
            state.overheard.insert(operator, granted.clone());
        }
    }

    /// Our range that begins after this version.
    pub fn ours(&self, floor: u64) -> VersionRange {
        let mark = self.mark;
        VersionRange { floor, mark }
    }

    /// Keeps this process from reserving until the guard is dropped, and all that was journaled by then
    /// is durable. `None` if it is reserving already.
    pub fn hold_back(&self) -> Option<OwnedRwLockReadGuard<()>> {
        let mut state = self.state.lock();
        state.needs_sync = true;
        state.turn.clone().try_read_owned().ok()
    }

    /// Whether another process of the party is known to have asked for a range above this one.
    pub fn has_rival(
        &self,
        shard: Shard,
        range: VersionRange,
        roster: &Roster,
        key: &PublicKey,
    ) -> bool {
        let state = self.state.lock();
        let overheard = state.overheard.values();
        let mut higher = overheard.filter(|granted| granted.outranks(range));
        // If a forgery were believed, cheaters could send us back for a new range just before the close.
        higher.any(|granted| granted.verify(roster, Scope::of(shard), key))
    }

    /// Has the next bid reserve anew, unless a range above this floor has been reserved already.
    pub fn give_up(&self, floor: u64) {
        let mut state = self.state.lock();
        let mut windows = std::mem::take(&mut state.windows);
        windows.retain(|window| state.floor(window.round) > floor);
        state.windows = windows;
    }

    /// The version after which our latest range for a round begins, or 0 before we have had one.
    pub fn floor(&self, round: u64) -> u64 {
        self.state.lock().floor(round)
    }

    /// The floor of our latest range, for whichever round.
    pub fn latest_floor(&self) -> u64 {
        // The first round is served by every range.
        self.floor(0)
    }

    /// Whether we have reserved for the window, and have not given that up.
    pub fn is_reserved(&self, window: Window) -> bool {
        self.state.lock().windows.contains(&window)
    }

    /// Any reservation that ends after this call has begun after it.
    pub async fn finish_reserving(&self) {
        let turn = self.with(|state| state.turn.clone());
        drop(turn.write().await);
    }

    pub fn forget_before(&self, window: Window) {
        let mut state = self.state.lock();
        state.windows = state.windows.split_off(&window);
        state.drawn = state.drawn.split_off(&window);
        state.attempts = state.attempts.split_off(&window);
        state.floors = state.floors.split_off(&window.round);
    }

    /// Counts these rows as signed. False, and counts nothing, unless this process has drawn them.
    pub fn take_drawn(&self, window: Window, expense: &Expense) -> bool {
        self.with_drawn(window, |drawn| drawn.take(expense))
    }

    fn with_drawn<T>(&self, window: Window, action: impl FnOnce(&mut Drawn) -> T) -> T {
        action(self.state.lock().drawn.entry(window).or_default())
    }

    fn note_reserved(&self, window: Window, Granted { floor, draw }: Granted) {
        let mut state = self.state.lock();
        if let Some(draw) = draw {
            state.drawn.entry(window).or_default().add(draw);
        }
        let last = state.floors.entry(window.round).or_default();
        *last = floor.max(*last);
        state.windows.insert(window);
    }

    fn with<T>(&self, action: impl FnOnce(&mut State) -> T) -> T {
        action(&mut self.state.lock())
    }
}

impl Client {
    /// Sees to it that we have a range to use in this shard. If we have one, it asks no operator.
    /// The round must be known to have opened, or the wait for that would hold up earlier ones.
    pub(crate) async fn secure_range(&self, shard: Shard) -> Result<(), Error> {
        self.secure(shard, None, || self.has_range(shard)).await?;
        Ok(())
    }

    /// The same, and under a strict quota it draws rows ahead.
    pub(crate) async fn stock_up(&self, shard: Shard) -> Result<(), Error> {
        let window = shard.window;
        let Some(quota) = self.strict_quota(window.round) else {
            return self.secure_range(shard).await;
        };
        let expense = self.0.register.lock().await.spending.nothing(window, quota);
        let wants_rows = |drawn: &mut Drawn| {
            let was_stocked = std::mem::replace(&mut drawn.is_stocked, true);
            let need = drawn.need(window, &expense, Margin::Affordable, Rows::default());
            !was_stocked && need.rows != Rows::default()
        };
        if !self.0.ranges.with_drawn(window, wants_rows) {
            return self.secure_range(shard).await;
        }
        self.secure(shard, Some(expense), || false).await?;
        Ok(())
    }

    /// Draws what we lack of these rows. False if the party's processes have drawn too much for that.
    pub(crate) async fn draw(&self, shard: Shard, expense: Expense) -> Result<bool, Error> {
        let ranges = &self.0.ranges;
        let is_done = || ranges.with_drawn(shard.window, |drawn| drawn.covers(&expense));
        self.secure(shard, Some(expense), is_done).await
    }

    /// Reserves, unless that `is_done` by the time that it is our turn. False if the expense cannot be drawn.
    async fn secure(
        &self,
        shard: Shard,
        expense: Option<Expense>,
        is_done: impl Fn() -> bool,
    ) -> Result<bool, Error> {
        if is_done() {
            return Ok(true);
        }
        let ranges = &self.0.ranges;
        let (attempt, turn) = ranges.with(|state| {
            let attempt = state.attempts.entry(shard.window).or_default();
            (attempt.clone(), state.turn.clone())
        });
        let _attempt = attempt.lock().await;
        if is_done() {
            return Ok(true);
        }
        // We stay in line for the turn while we appeal, so `hold_back` and `finish_reserving` see us.
        let _turn = tokio::select! {
            biased;
            turn = turn.write() => turn,
            is_granted = self.appeal_out_of_turn(shard, expense) => return Ok(is_granted),
        };
        if is_done() {
            return Ok(true);
        }
        // Or the next process on this folder would take us for a rival to an earlier one's sheets.
        if ranges.with(|state| state.needs_sync) {
            self.flush().await?;
            ranges.with(|state| state.needs_sync = false);
        }
        let asking = Arc::new(());
        ranges.with(|state| state.asking = Arc::downgrade(&asking));
        Ok(self.reserve(shard, expense, Means::Any).await)
    }

    /// The attempt that has the turn may never end, and its appeal moves no close but its own window's.
    async fn appeal_out_of_turn(&self, shard: Shard, expense: Option<Expense>) -> bool {
        // Until somebody asks, we may be waiting for `hold_back`, which must not be passed.
        let is_asking = |state: &mut State| state.asking.strong_count() > 0;
        loop {
            self.0.host.sleep(self.0.rpc.timeout(timing::HEDGE)).await;
            if self.0.ranges.with(is_asking) {
                return self.reserve(shard, expense, Means::AppealOnly).await;
            }
        }
    }

    /// The next version of a slot or a posting whose highest is at least the floor of our range.
    pub(crate) fn version_after(&self, highest: u64, floor: u64) -> Option<u64> {
        match (highest - floor).cmp(&versions::RANGE) {
            Ordering::Less => highest.checked_add(1),
            // What follows is the range of the next process.
            Ordering::Equal => None,
            // A caller gave this version, and no range covers it: see `take_in`. An earlier
            // process may have gone on from it too, in a sheet that a cheater hides, and the jump
            // keeps us off that one.
            Ordering::Greater => highest.checked_add(self.0.host.rng().random_range(1..=JUMP_MAX)),
        }
    }

    fn has_range(&self, shard: Shard) -> bool {
        let ranges = &self.0.ranges;
        let floor = ranges.with(|state| {
            let is_reserved = state.windows.contains(&shard.window);
            is_reserved.then(|| state.floor(shard.window.round))
        });
        floor.is_some_and(|floor| !self.is_outbid(shard, floor))
    }

    /// Whether another process is known to have asked for a range above ours with this floor.
    pub(crate) fn is_outbid(&self, shard: Shard, floor: u64) -> bool {
        let ranges = &self.0.ranges;
        ranges.has_rival(
            shard,
            ranges.ours(floor),
            self.roster(),
            self.0.key.public(),
        )
    }

    /// False if the expense cannot be drawn.
    async fn reserve(&self, shard: Shard, expense: Option<Expense>, means: Means) -> bool {
        // Another process may draw at the same time, and leave less room than the margin was cut for.
        for margin in [Margin::Affordable, Margin::None] {
            if let Some(granted) = self.ask_for_range(shard, expense, margin, means).await {
                self.0.ranges.note_reserved(shard.window, granted);
                return true;
            }
        }
        false
    }

    /// How far other processes have drawn in the shard's window, by one operator's answer.
    fn drawn_by_others(&self, shard: Shard, answer: &Reserved, mut taken: Rows) -> Rows {
        let Window { round, stage, .. } = shard.window;
        for grant in &answer.drawn {
            if let Some(draw) = grant.draw()
                && (draw.round, draw.stage) == (round, stage)
                && grant.mark() != self.0.ranges.mark
                && taken.max(draw.until) != taken
            {
                // Otherwise a cheater could use up the party's quota.
                if !grant.verify(self.roster(), Scope::of(shard), self.0.key.public()) {
                    break;
                }
                taken = taken.max(draw.until);
            }
        }
        taken
    }

    /// `None` if there is no room for what it would draw.
    async fn ask_for_range(
        &self,
        shard: Shard,
        mut expense: Option<Expense>,
        margin: Margin,
        means: Means,
    ) -> Option<Granted> {
        let round = shard.window.round;
        let scope = Scope::of(shard);
        let ranges = &self.0.ranges;
        let mut nonce: [u8; 16] = self.0.host.rng().random();
        nonce[..ranges.mark.len()].copy_from_slice(&ranges.mark);
        let mut reserving = Reserving::new(self.roster(), &self.0.key, scope, nonce);
        // The quorum that answers first may not know of these.
        let overheard = ranges.with(|state| state.overheard.clone());
        for granted in overheard.values() {
            reserving.outbid(granted);
        }
        let request = |wanted| Request::Reserve {
            scope,
            round,
            wanted,
        };
        // One inquiry hears both kinds, so that a flood of one cannot keep us from the other.
        let is_answer = move |reply: &Reply| match reply {
            Reply::Reserved(answer) => answer.scope == scope,
            Reply::Ruling(of, _) => *of == shard,
            _ => false,
        };
        let mut inquiry = self.0.rpc.ask_all(&request(None), is_answer);
        let host = &self.0.host;
        let mut appeal_due = Instant::NEVER;
        let mut is_overdue = false;
        let mut taken = Rows::default();
        let mut appealing: Option<Appealing> = None;
        loop {
            let heard = tokio::select! {
                biased;
                () = host.sleep_until(appeal_due), if !is_overdue => None,
                never = keep_repeating(&mut appealing) => match never {},
                heard = inquiry.next() => Some(heard),
            };
            match heard
                .as_ref()
                .map(|(operator, reply)| (*operator, &**reply))
            {
                None => is_overdue = true,
                Some((operator, Reply::Reserved(answer))) => {
                    if expense.is_some() {
                        taken = self.drawn_by_others(shard, answer, taken);
                    }
                    reserving.hear(operator, answer);
                    let end = reserving
                        .incarnations()
                        .end_of(operator, answer.incarnation);
                    show_to_its_signer(end, &self.0.rpc);
                }
                Some((_, Reply::Ruling(_, Ruling::Outbid(rival)))) => reserving.outbid(rival),
                Some((_, Reply::Ruling(_, Ruling::Granted(grants)))) => {
                    if let Some(Appealing { appeal, .. }) = &appealing
                        && appeal.is_won_by(grants, self.roster())
                    {
                        return Some(Granted {
                            floor: appeal.wanted.floor(),
                            draw: appeal.wanted.draw(),
                        });
                    }
                }
                Some(_) => {}
            }
            if let Some(floor) = reserving.floor() {
                let draw = reserving.draw();
                return Some(Granted { floor, draw });
            }
            // The margin follows what others have drawn until we first ask, and is fixed from then on.
            if let Some(expense) = &expense {
                let need = |drawn: &mut Drawn| drawn.need(shard.window, expense, margin, taken);
                reserving = reserving.drawing(ranges.with_drawn(shard.window, need));
            }
            if reserving.is_overdrawn() {
                return None;
            }
            if means == Means::Any
                && let Some(wanted) = reserving.ask_anew()
            {
                expense = None;
                inquiry.ask_instead(&request(Some(wanted)));
            }
            if reserving.is_heard() {
                appeal_due = appeal_due.min(host.now() + self.0.rpc.timeout(timing::HEDGE));
            }
            if is_overdue && let Some(wanted) = reserving.appeal_anew() {
                expense = None;
                appealing = Some(self.appeal(shard, wanted));
            }
        }
    }

    fn appeal(&self, shard: Shard, wanted: Reservation) -> Appealing {
        tracing::info!(path = "range-appealed", %shard, "too few operators grant versions");
        let appeal = Appeal::new(shard, self.party(), wanted, self.roster(), &self.0.key);
        let request = Request::Appeal(Box::new(appeal.clone()));
        // Workers forget it when the rush is near, and must have it again by the time that begins.
        let pauses = timing::RETRY..=timing::HEARTBEAT;
        let sending = self.0.rpc.ask_all(&request, |_| false).pausing(pauses);
        Appealing { appeal, sending }
    }
}

/// What a quorum has granted.
struct Granted {
    floor: u64,
    draw: Option<Draw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Means {
    Any,
    /// This needs no turn, since no attempt of the same process outbids an appeal.
    AppealOnly,
}

struct Appealing {
    appeal: Appeal,
    /// It hears nothing.
    sending: Inquiry<Reply>,
}

async fn keep_repeating(appealing: &mut Option<Appealing>) -> Infallible {
    if let Some(appealing) = appealing {
        appealing.sending.next().await;
    }
    std::future::pending().await
}
