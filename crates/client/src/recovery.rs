//! Taking back the party's own sheets before it signs more: rule V4 of `docs/protocol.md`.

use crate::{
    Client, Error,
    journal::{Origin, SheetWithValues, Subject},
    own_sheets::has_opened,
    register::Register,
    signing::{Chooser, ChosenOrigin, Signing},
};
use bulkhead_host::Task;
use bulkhead_primitives::{Instant, Shard, Window};
use bulkhead_protocol::{limits::Quota, sheet::SheetId, timing, versions};
use futures::{
    FutureExt,
    future::{Shared, join_all},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// How far the party's sheets have been taken back from the operators.
#[derive(Default)]
pub(crate) struct Recovery {
    /// The windows for which that is done, each with the floor that our range had by then.
    recovered: BTreeMap<Window, u64>,
    /// The floor of our first range.
    first_floor: Option<u64>,
    /// The last reading that [`Client::recover`] has begun in each window.
    readings: BTreeMap<Window, Reading>,
}

impl Recovery {
    pub fn forget_before(&mut self, window: Window) {
        self.recovered = self.recovered.split_off(&window);
        self.readings = self.readings.split_off(&window);
    }
}

/// A taking back of the party's sheets, which goes on whether or not anybody waits for it.
#[derive(Clone)]
struct Reading {
    /// That of our latest range, when it began.
    floor: u64,
    /// No bid waits for it beyond this.
    due: Instant,
    task: Shared<Task>,
}

/// How long to wait for a quorum to show the party's sheets.
#[derive(PartialEq)]
pub(crate) enum Patience {
    /// Cheaters may withhold them while an operator is away, and that moves no close.
    Short,
    Endless,
}

impl Client {
    /// Waits a little for the party's sheets, if what we may sign depends on them. `limit` is the part of a
    /// quota that the new rows count against.
    pub(crate) async fn recover_to_sign(
        &self,
        shard: Shard,
        chooser: Chooser,
        limit: fn(Quota) -> u64,
    ) -> ChosenOrigin {
        // What an earlier process signed counts against a strict quota too.
        let strict_quota = self.strict_quota(shard.window.round);
        let is_strict = strict_quota.is_some_and(|quota| limit(quota) != u64::MAX);
        if chooser == Chooser::Caller && !is_strict {
            return Origin::Chosen;
        }
        if self.recover(shard, Patience::Short).await {
            Origin::Chosen
        } else {
            Origin::ChosenUnread
        }
    }

    /// No process can know that its disk is current, so before it first chooses a version in a
    /// shard it takes back the sheets that the operators hold under its own signature. Every saved
    /// sheet is with one of any quorum. So it can show them, and knows of versions that a caller
    /// gave. It does so again after another process has reserved. False if it lacks them still.
    pub(crate) async fn recover(&self, shard: Shard, patience: Patience) -> bool {
        let floor = self.0.ranges.floor(shard.window.round);
        let mut register = self.0.register.lock().await;
        if floor > 0 {
            register.recovery.first_floor.get_or_insert(floor);
        }
        if self.has_all_sheets(shard, &register) {
            return true;
        }
        // On a slow line, a reading for each call would leave no room for the bids.
        let under_way = register
            .recovery
            .readings
            .get(&shard.window)
            .filter(|reading| {
                reading.floor == self.0.ranges.latest_floor()
                    && reading.task.clone().now_or_never().is_none()
            });
        let is_joined = under_way.is_some();
        let reading = under_way
            .cloned()
            .unwrap_or_else(|| self.begin_reading(shard, register.sheet_ids(shard.window)));
        register
            .recovery
            .readings
            .insert(shard.window, reading.clone());
        // The register is not held meanwhile, or a slow operator would hold up bids that need none
        // of this.
        drop(register);
        let due = match patience {
            Patience::Short => reading.due,
            Patience::Endless => Instant::NEVER,
        };
        tokio::select! {
            biased;
            () = reading.task => {}
            () = self.0.host.sleep_until(due) => return false,
        }
        // One that began before this call may be older than another process's range.
        !is_joined || self.has_all_sheets(shard, &*self.0.register.lock().await)
    }

    fn begin_reading(&self, shard: Shard, known: BTreeSet<SheetId>) -> Reading {
        let floor = self.0.ranges.latest_floor();
        let own_sheets = self.0.own_sheets.clone();
        // Operators that withhold the sheets must not keep a dropped client running.
        let client = Arc::downgrade(&self.0);
        let read = async move {
            let fresh = own_sheets.at_operators(shard, known).await;
            if let Some(client) = client.upgrade() {
                Self(client).take_in(shard, floor, fresh).await;
            }
        };
        Reading {
            floor,
            due: self.0.host.now() + self.0.rpc.timeout(timing::HEDGE),
            task: self.0.host.spawn(read).shared(),
        }
    }

    /// Takes back what [`Self::take_stock`] has not waited for.
    pub(crate) async fn recover_round(&self, window: Window) {
        let shards = self.shards_of_round(window.round);
        join_all(shards.map(|shard| self.recover(shard, Patience::Endless))).await;
    }

    /// Takes back what this folder lacks of a round, so that [`Self::sheets`] has the sheets of the
    /// party's earlier and other processes too. It always asks, since this process may have missed
    /// every sign of another. Once a round is published, that gives every sheet that has counted.
    pub async fn catch_up(&self, round: u64) -> Result<(), Error> {
        let calendar = self.0.subscription.until(|_| true).await;
        // A retirement is final, and comes before the round would have opened.
        if calendar.retired_before(round).is_some() {
            return Ok(());
        }
        // The register has nothing of a round that is marked as read.
        let sheets = self.sheets(round).await?;
        let known: BTreeSet<_> = sheets.iter().map(|it| it.sheet.id).collect();
        let shards = self.shards_of_round(round);
        let take_back = |shard| self.take_back(shard, known.clone());
        let taking_back = join_all(shards.map(take_back));
        if has_opened(&calendar, round) {
            taking_back.await;
        } else {
            // Our calendar may be old. Operators show no sheets of a round that has not opened, so
            // they are asked both things.
            let open = self.intake_shard(calendar.open);
            tokio::select! {
                biased;
                _ = taking_back => {}
                () = self.0.own_sheets.until_shown_unopened(round, open) => {}
            }
        }
        // They are followed only once they are durable.
        self.flush().await
    }

    /// Whether no other process is known to have been able to sign since we last asked.
    fn has_all_sheets(&self, shard: Shard, register: &Register) -> bool {
        let mut floor = register.recovery.recovered.get(&shard.window);
        // A round that opened after this process started has no sheet of an earlier one.
        if floor.is_none() && self.0.subscription.opened_after_start(shard.window.round) {
            floor = register.recovery.first_floor.as_ref();
        }
        floor.is_some_and(|floor| !self.is_outbid(shard, *floor))
    }

    /// Journals and follows the sheets that the operators hold, other than those that are `known`.
    async fn take_back(&self, shard: Shard, known: BTreeSet<SheetId>) {
        let floor_before = self.0.ranges.latest_floor();
        let fresh = self.0.own_sheets.at_operators(shard, known).await;
        self.take_in(shard, floor_before, fresh).await;
    }

    /// Records a reading that began when our latest range had this floor.
    ///
    /// If a sheet has a version above our range, we give that range up. The next is above all that had
    /// been reserved by now, so a version that is above that one too belongs to no range.
    async fn take_in(&self, shard: Shard, floor_before: u64, mut fresh: Vec<Arc<SheetWithValues>>) {
        let ranges = &self.0.ranges;
        let highest = highest_by_round(shard.window.round, &fresh);
        let passed_floor = || {
            let floors = highest.iter().map(|(round, it)| (ranges.floor(*round), it));
            let passed = floors.filter(|(floor, it)| it.saturating_sub(*floor) > versions::RANGE);
            passed.map(|(floor, _)| floor).max()
        };
        if passed_floor().is_some() {
            // One that is under way may be older than these sheets.
            ranges.finish_reserving().await;
        }

        let mut register = self.0.register.lock().await;
        // A reading that began later may have ended before this one.
        let recovered = register.recovery.recovered.entry(shard.window).or_default();
        *recovered = floor_before.max(*recovered);
        if fresh.is_empty() {
            return;
        }
        if let Some(floor) = passed_floor() {
            ranges.give_up(floor);
        }
        let held = register.sheet_ids(shard.window);
        // Some may have been signed by this very process, while it was asking.
        fresh.retain(|sheet| !held.contains(&sheet.id));
        // A posting must be known before its withdrawal, or both would count against the quota.
        fresh.sort_by_cached_key(|sheet| sheet.versions().map(|(_, version)| version).min());
        for _ in &fresh {
            tracing::info!(path = "sheet-recovered", %shard, "took back a sheet that the disk lacked");
        }
        let recovered = Signing {
            fresh,
            orders_by_sheet: BTreeMap::new(),
        };
        self.dispatch(shard.window.round, None, recovered, &mut register);
    }
}

/// The highest version in these sheets of a round, by the round whose range would have given it.
fn highest_by_round(round: u64, sheets: &[Arc<SheetWithValues>]) -> BTreeMap<u64, u64> {
    let mut highest = BTreeMap::new();
    for (subject, version) in sheets.iter().flat_map(|sheet| sheet.versions()) {
        let round = match subject {
            Subject::Terms(_) => round.saturating_sub(1),
            Subject::Slot(..) | Subject::Posting(_) => round,
        };
        let highest = highest.entry(round).or_default();
        *highest = version.max(*highest);
    }
    highest
}
