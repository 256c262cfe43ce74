//! Looking after numbered volumes in a store: rules F1, F2 and F6.
//!
//! An error in reading does not say whether the store is away or the object is on a bad sector, and
//! nothing here tries to tell. What cannot be read is both read again and written again, and either
//! ends the matter. Until then it has no other effect.

use crate::{
    ColdStore, Failure, LOOK_PERIOD,
    faults::{Fault, Faults},
    scrub::Scrub,
};
use bulkhead_primitives::{Digest, Instant};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::{collections::BTreeSet, time::Duration};

/// The note in each volume's folder that has its [`Layout::Contents`].
pub const CONTENTS: &str = "contents";
/// The numbers of the volumes that have a fault. Without this note, a restart would hide them until the
/// scrub next comes by.
const FAULTS: &str = "lost";
/// The scrub's place. It is in the store, so neither a restart nor a new disk sets it back.
const CURSOR: &str = "scrubbed";

/// Under which names and in which form a store has one kind of volume.
pub trait Layout {
    /// The note that says what a volume is made of. It is written after the pieces.
    type Contents: Serialize + DeserializeOwned;

    /// `None` for a number that has no volume. The horizon passes those too.
    fn folder(&self, number: u64) -> Option<ColdStore>;

    /// If a number from this one on has no volume, no later one is sought.
    fn end(&self) -> u64;

    /// Fails if the volume lacks something that it should have.
    fn pieces(&self, number: u64, contents: Self::Contents) -> Result<Vec<Digest>, Failure>;

    /// A store that has no horizon has 0.
    fn read_horizon(&self) -> impl Future<Output = Result<u64, Failure>> + Send;

    fn write_horizon(&self, horizon: u64) -> impl Future<Output = Result<(), Failure>> + Send;

    /// Also writes whatever else [`Self::read_horizon`] needs and cannot read.
    fn renew_horizon(&self, horizon: u64) -> impl Future<Output = Result<(), Failure>> + Send {
        self.write_horizon(horizon)
    }

    fn report_loss(&self, number: u64);
}

/// The store has every volume before its *horizon*, but for those that have been found lost.
///
/// A number must mean the same to every writer. A process that has been replaced and runs on can
/// then do no harm, since either's volume is as good as the other's.
#[derive(Debug)]
pub struct Keeper<L> {
    pub layout: L,
    /// The folder of the keeper's own notes.
    store: ColdStore,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    horizon: Option<u64>,
    faults: Faults,
    scrub: Scrub,
    /// The scrub's place, as we last wrote it.
    cursor: u64,
    next_retry: Instant,
    has_checked_ends: bool,
    has_read_faults: bool,
    /// Whether the store has given us a whole volume, old or new.
    has_worked: bool,
}

impl<L: Layout> Keeper<L> {
    pub fn with_layout(layout: L, store: ColdStore, scrub_time: Duration) -> Self {
        let state = State {
            scrub: Scrub::new(scrub_time),
            ..State::default()
        };
        Self {
            layout,
            store,
            state: Mutex::new(state),
        }
    }

    /// As it was last seen. `None` until the store has answered.
    pub fn horizon(&self) -> Option<u64> {
        self.state.lock().horizon
    }

    /// Takes up the horizon that an earlier process saw, until the store has answered.
    pub fn remember_horizon(&self, horizon: u64) {
        self.state.lock().horizon = Some(horizon);
    }

    /// The volumes before the horizon that the store has shown to be missing or altered.
    pub fn lost(&self) -> BTreeSet<u64> {
        self.first_with(Fault::Lost, usize::MAX)
    }

    /// The first so many volumes before the horizon whose checks end in an error. The store may well have them.
    pub fn unreadable(&self, count: usize) -> BTreeSet<u64> {
        self.first_with(Fault::Unreadable, count)
    }

    fn first_with(&self, fault: Fault, count: usize) -> BTreeSet<u64> {
        let state = self.state.lock();
        let numbers = state.faults.with(fault, state.horizon.unwrap_or(0));
        numbers.take(count).collect()
    }

    /// The first volume before the horizon that should be [written](Self::finish) again.
    pub fn next_to_rewrite(&self) -> Option<u64> {
        let lost = self.first_with(Fault::Lost, 1);
        lost.into_iter().chain(self.unreadable(1)).min()
    }

    /// Whether the store is known to lack one of the first `count` volumes.
    pub fn lacks_any_of(&self, count: u64) -> bool {
        let lost = self.first_with(Fault::Lost, 1).pop_first();
        lost.or(self.horizon()).is_some_and(|first| first < count)
    }

    /// Asks the store what it has, and checks the volumes whose turn it is.
    pub async fn look(&self, now: Instant) -> Result<(), Failure> {
        let horizon = self.read_horizon().await?;
        self.inspect(horizon, now).await;
        Ok(())
    }

    /// The first half of a [look](Self::look).
    pub async fn read_horizon(&self) -> Result<u64, Failure> {
        let horizon = match self.layout.read_horizon().await {
            Ok(horizon) => horizon,
            Err(failure) => {
                let horizon = self.renew_horizon().await?;
                failure.report();
                horizon
            }
        };
        self.remember_horizon(horizon);
        Ok(horizon)
    }

    /// The horizon only says where the volumes end, so it can be worked out again. That takes the store's
    /// own word that the next one is absent. So no error can make it fall.
    async fn renew_horizon(&self) -> Result<u64, Failure> {
        let mut horizon = self.horizon().unwrap_or(0);
        for number in horizon.. {
            match self.layout.folder(number) {
                Some(folder) if folder.has_note::<L::Contents>(CONTENTS).await? => {
                    horizon = number + 1;
                }
                None if number < self.layout.end() => {}
                _ => break,
            }
        }
        // The store may have gone back since we last saw its horizon.
        self.state.lock().has_checked_ends = false;
        self.layout.renew_horizon(horizon).await?;
        Ok(horizon)
    }

    /// The second half. It cannot fail, since no old object may keep new volumes out of the store.
    pub async fn inspect(&self, horizon: u64, now: Instant) {
        self.check_ends(horizon).await;
        self.note_faults().await;
        self.check_suspects(horizon).await;
        self.retry_if_due(horizon, now).await;
        if let Err(failure) = self.scrub_if_due(horizon, now).await {
            failure.report();
        }
        self.note_new_faults().await;
    }

    async fn check_ends(&self, horizon: u64) {
        if std::mem::replace(&mut self.state.lock().has_checked_ends, true) {
            return;
        }
        // A store that lets objects expire loses the oldest first.
        let checked = self
            .check_run(0..horizon)
            .await
            .map_or(horizon, |it| it + 1);
        // A copy that was made while the node ran lacks the newest.
        self.check_run((checked..horizon).rev()).await;
    }

    /// Losses come in runs. Checks volumes up to the first that is not lost, and gives its number.
    async fn check_run(&self, numbers: impl Iterator<Item = u64>) -> Option<u64> {
        for number in numbers {
            let is_volume = self.layout.folder(number).is_some();
            if is_volume && self.check(number).await != Err(Failure::Lost) {
                return Some(number);
            }
        }
        None
    }

    async fn check_suspects(&self, horizon: u64) {
        let suspects = Vec::from_iter(self.state.lock().faults.with(Fault::Suspect, horizon));
        for number in suspects {
            // Each error may take a timeout.
            if let Err(Failure::Unreachable(_)) = self.check(number).await {
                return;
            }
        }
    }

    /// No fault is final. The store may come back, or be restored, when no peer can help.
    async fn retry_if_due(&self, horizon: u64, now: Instant) {
        if now < self.state.lock().next_retry {
            return;
        }
        self.state.lock().next_retry = now + LOOK_PERIOD;
        loop {
            let next = self.state.lock().faults.next_in_turn(horizon);
            match next {
                Some(number) if self.check(number).await.is_ok() => {}
                _ => return,
            }
        }
    }

    async fn scrub_if_due(&self, horizon: u64, now: Instant) -> Result<(), Failure> {
        let Some(checks) = self.state.lock().scrub.due(horizon, now) else {
            return Ok(());
        };
        let noted = self.own_note(CURSOR).await?;
        let mut cursor = noted.unwrap_or_else(|| self.state.lock().cursor);
        // All that is lost from the last check on has been found.
        let mut run_end = horizon;
        for number in checks.numbers_before(cursor).rev() {
            self.check_run(number..run_end).await;
            self.store.usage.lock().scrubbed += 1;
            cursor = number;
            run_end = number;
            // Each error may take a timeout.
            if self.state.lock().faults.of(number) == Some(Fault::Unreadable) {
                break;
            }
        }
        self.state.lock().cursor = cursor;
        self.store.put_note(CURSOR, &cursor).await?;
        self.state.lock().scrub.done(checks);
        Ok(())
    }

    /// `None` if the note cannot be read, and is to be replaced. To do without one costs only time. Even so it
    /// is left alone while the store has yet to work.
    async fn own_note<T>(&self, name: &str) -> Result<Option<T>, Failure>
    where
        T: DeserializeOwned + Default,
    {
        match self.store.note_or_default(name).await {
            Err(failure) if self.state.lock().has_worked => {
                failure.report();
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// Takes up an earlier process's faults, and brings the note up to date. If that fails, the next look does it.
    async fn note_faults(&self) {
        let noting = async {
            let noted: Option<BTreeSet<u64>> = self.own_note(FAULTS).await?;
            let numbers = {
                let mut state = self.state.lock();
                if !std::mem::replace(&mut state.has_read_faults, true) {
                    state.faults.adopt(noted.iter().flatten().copied());
                }
                state.faults.numbers_to_note()
            };
            if noted.as_ref() == Some(&numbers) {
                return Ok(());
            }
            self.store.put_note(FAULTS, &numbers).await
        };
        if let Err(failure) = noting.await {
            failure.report();
        }
    }

    async fn note_new_faults(&self) {
        if self.state.lock().faults.has_news() {
            self.note_faults().await;
        }
    }

    /// Reads all of a volume before the horizon, and goes by the outcome from now on.
    pub async fn check(&self, number: u64) -> Result<(), Failure> {
        let reading = async {
            let Some(folder) = self.layout.folder(number) else {
                return Ok(());
            };
            let contents = folder.note(CONTENTS).await?;
            for digest in self.layout.pieces(number, contents)? {
                folder.piece(digest).await?;
            }
            self.state.lock().has_worked = true;
            Ok(())
        };
        let outcome = reading.await;
        match &outcome {
            Ok(()) => self.state.lock().faults.clear(number),
            Err(Failure::Lost) => self.lose(number),
            Err(failure) => {
                failure.report();
                self.state.lock().faults.add(number, Fault::Unreadable);
            }
        }
        outcome
    }

    fn lose(&self, number: u64) {
        if self.state.lock().faults.add(number, Fault::Lost) {
            self.store.count_loss();
            self.layout.report_loss(number);
        }
    }

    pub async fn contents(&self, number: u64) -> Result<L::Contents, Failure> {
        let folder = self.layout.folder(number).ok_or(Failure::Lost)?;
        self.heed(number, folder.note(CONTENTS).await).await
    }

    pub async fn piece(&self, number: u64, digest: Digest) -> Result<Bytes, Failure> {
        let folder = self.layout.folder(number).ok_or(Failure::Lost)?;
        self.heed(number, folder.piece(digest).await).await
    }

    async fn heed<T>(&self, number: u64, read: Result<T, Failure>) -> Result<T, Failure> {
        let is_claimed = self.horizon().is_none_or(|horizon| number < horizon);
        match &read {
            Err(Failure::Lost) if is_claimed => {
                self.lose(number);
                self.note_new_faults().await;
            }
            Err(_) if is_claimed => self.state.lock().faults.suspect(number),
            _ => {}
        }
        read
    }

    /// Makes a volume of pieces that have been put. It is the one at the horizon, or one to be written again.
    /// The caller may drop its own copy only if the horizon is beyond it afterwards.
    pub async fn finish(&self, number: u64, contents: &L::Contents) -> Result<(), Failure> {
        let folder = self.layout.folder(number).ok_or(Failure::Lost)?;
        folder.put_note(CONTENTS, contents).await?;
        self.state.lock().has_worked = true;
        let horizon = self.pass(number).await?;
        let fault = self.state.lock().faults.of(number);
        match fault {
            // Losses come in runs.
            Some(Fault::Lost) if number + 1 < horizon => _ = self.check(number + 1).await,
            Some(Fault::Unreadable) => {
                self.store.count_loss();
                tracing::warn!(
                    path = "cold-rewritten",
                    folder = folder.prefix,
                    "wrote again what the cold store could not read"
                );
            }
            _ => {}
        }
        self.state.lock().faults.clear(number);
        self.note_new_faults().await;
        Ok(())
    }

    /// Raises the horizon if it is at this number, and gives it.
    pub async fn pass(&self, number: u64) -> Result<u64, Failure> {
        // The store may have been emptied since the last look, and must not claim what it lacks.
        let mut horizon = self.read_horizon().await?;
        if number == horizon {
            horizon += 1;
            self.layout.write_horizon(horizon).await?;
            self.remember_horizon(horizon);
        }
        Ok(horizon)
    }

    /// The same for a volume that nobody has. It counts as lost, so that it is written if it turns up.
    pub async fn pass_lost(&self, number: u64) -> Result<u64, Failure> {
        self.state.lock().faults.add(number, Fault::Lost);
        self.note_new_faults().await;
        self.pass(number).await
    }
}
