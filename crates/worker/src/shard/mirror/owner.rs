//! The side of the worker that serves the shard.

use super::{Batch, Update};
use crate::{
    error::Error,
    shard::local::LocalShard,
    wire::{Greeting, SIBLING_LIMITS},
};
use bulkhead_host::{DiskError, Host, Latest, Link, Spool, Spooled};
use bulkhead_primitives::{Window, codec};
use bulkhead_protocol::{
    feed::Report,
    incarnation::Incarnation,
    ledger::{Entry, MirrorDrop, MirrorName},
    record::PIECE_BYTES,
    timing,
    versions::{HighestGrants, Reservation},
};
use bytes::Bytes;
use futures::FutureExt;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};
use tokio::sync::oneshot;

/// A batch is sent so often, [`timing::RETRY`] apart, before the spare is given up. Sendings are counted
/// and not time, so that a process that stood still asks again first.
const SENDINGS_MAX: u32 = 4;
/// The same while nothing waits for the spare.
const UNBOUND_SENDINGS_MAX: u32 = 40;
/// A longer batch is sent again only if the spare's machine lacks it. It would fill the line that has made it late.
const REPEATED_BYTES_MAX: usize = 16 << 10;
/// Between one mirror and the next. Each begins with a copy of all journals, which a spare that has fallen
/// behind cannot afford. So the pause doubles with each mirror that has lasted less than the longest pause.
const PAUSES: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(16);
/// Further answers are dropped, and their bidders ask again.
const HELD_ANSWERS_MAX: usize = 1 << 14;

// To lose a spare must be no outage.
const _: () =
    assert!(timing::RETRY.as_millis() * (SENDINGS_MAX as u128) < timing::OUTAGE_AFTER.as_millis());

type Answer = Box<dyn FnOnce() + Send>;

/// What a shard has for its spare. Clones share it.
#[derive(Clone, Default)]
pub struct Mirroring(Arc<Latest<State>>);

#[derive(Default)]
struct State {
    /// The live windows' journals, with which each mirror begins. Empty if the operator keeps no spares.
    journals: BTreeMap<Window, (Spool, Vec<Spooled>)>,
    phase: Phase,
    unsent: VecDeque<Update<Spooled>>,
    /// How many updates there have been, and how many of those the spare has.
    queued: u64,
    confirmed: u64,
    /// Each with the count of updates before it. It needs a batch that is sent after it was made.
    held_answers: VecDeque<(u64, Answer)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Alone,
    /// The spare is catching up, and nothing waits for it.
    Copying,
    /// The spare may take its mirror for whole.
    Bound,
}

impl State {
    fn queue(&mut self, update: Update<Spooled>) {
        if self.phase != Phase::Alone {
            self.unsent.push_back(update);
            self.queued += 1;
        }
    }

    fn queue_grants(&mut self, grants: &HighestGrants) {
        if self.phase == Phase::Alone {
            return;
        }
        for (party, grant) in grants.iter() {
            self.queue(Update::Grant(party, grant.clone().into()));
        }
    }

    fn begin_copying(&mut self) {
        self.phase = Phase::Copying;
        let journals = std::mem::take(&mut self.journals);
        for (window, (_, records)) in &journals {
            for record in records {
                self.queue(Update::Record(*window, record.clone()));
            }
        }
        self.journals = journals;
    }

    fn has_work(&self) -> bool {
        self.phase == Phase::Copying || !self.unsent.is_empty() || !self.held_answers.is_empty()
    }

    /// The next batch's updates, and how many answers may leave once it is confirmed.
    fn take_batch(&mut self, number: u64) -> (Vec<Update<Spooled>>, usize) {
        let mut updates = Vec::new();
        let mut bytes = 0;
        while bytes < PIECE_BYTES
            && let Some(update) = self.unsent.pop_front()
        {
            bytes += match &update {
                Update::Record(_, record) => record.size_bytes(),
                _ => size_of::<Reservation>(),
            };
            updates.push(update);
        }
        // Not in the first batch, so that a spare which never answers holds nothing up.
        if self.phase == Phase::Copying && self.unsent.is_empty() && number > 0 {
            self.phase = Phase::Bound;
            self.queue(Update::Whole);
            updates.extend(self.unsent.pop_front());
        }
        let end = self.confirmed + updates.len() as u64;
        let answers = self.held_answers.partition_point(|(it, _)| *it <= end);
        (updates, answers)
    }

    fn take_answers(&mut self, count: usize) -> Vec<Answer> {
        self.held_answers.drain(..count).map(|(_, it)| it).collect()
    }

    fn go_alone(&mut self) -> Vec<Answer> {
        self.phase = Phase::Alone;
        self.unsent.clear();
        self.confirmed = self.queued;
        self.take_answers(self.held_answers.len())
    }
}

impl Mirroring {
    /// Takes what a window's journal held when it was opened.
    pub async fn open(&self, window: Window, spool: Spool, records: Vec<Spooled>) {
        self.0.update(|state| {
            for record in &records {
                state.queue(Update::Record(window, record.clone()));
            }
            state.journals.insert(window, (spool, records));
        });
        self.mirrored().await;
    }

    /// Nothing that rests on these records may be promised before the future is done.
    pub fn append(&self, window: Window, records: &[Bytes]) -> impl Future<Output = ()> + use<> {
        let spool = self
            .0
            .read(|state| Some(state.journals.get(&window)?.0.clone()));
        if let Some(spool) = spool {
            let records = Vec::from_iter(records.iter().map(|it| spool.keep(it.clone())));
            self.0.update(|state| {
                for record in &records {
                    state.queue(Update::Record(window, record.clone()));
                }
                if let Some((_, journal)) = state.journals.get_mut(&window) {
                    journal.extend(records);
                }
            });
        }
        self.mirrored()
    }

    pub fn forget(&self, window: Window) {
        self.0.update(|state| {
            state.journals.remove(&window);
            state.queue(Update::Forget(window));
        });
    }

    pub fn add_grants(&self, grants: &HighestGrants) {
        self.0.update(|state| state.queue_grants(grants));
    }

    /// Sends an answer about grants, once the spare has all that came before and has shown that it has
    /// not taken our place. A successor may have granted more than we know of.
    pub fn answer(&self, send: impl FnOnce() + Send + 'static) {
        let send = self.0.update(|state| {
            if state.phase != Phase::Bound {
                return Some(send);
            }
            if state.held_answers.len() < HELD_ANSWERS_MAX {
                state.held_answers.push_back((state.queued, Box::new(send)));
            }
            None
        });
        if let Some(send) = send {
            send();
        }
    }

    /// Waits as an [answer](Self::answer) does that is made now.
    pub fn confirm(&self) -> impl Future<Output = ()> + use<> {
        let (sender, confirmed) = oneshot::channel::<()>();
        self.0.update(|state| {
            if state.phase == Phase::Bound {
                state
                    .held_answers
                    .push_back((state.queued, Box::new(|| drop(sender))));
            }
        });
        confirmed.map(drop)
    }

    /// Waits until no spare can go on from a mirror that lacks any of the updates so far.
    fn mirrored(&self) -> impl Future<Output = ()> + use<> {
        let shared = self.0.clone();
        let queued = shared.read(|state| state.queued);
        async move {
            let is_safe = |state: &State| state.phase != Phase::Bound || state.confirmed >= queued;
            shared.until(is_safe).await;
        }
    }
}

/// Makes one mirror after another. The disk must be whole, since a mirror stands for all earlier
/// incarnations too. `add_grants` gives `mirroring` all the grants that are known.
pub async fn keep_mirrored(
    local: Arc<LocalShard>,
    mirroring: Mirroring,
    spares: Arc<Latest<Vec<String>>>,
    add_grants: impl Fn(),
    incarnation: Incarnation,
) -> Result<(), Error> {
    let process = &local.process;
    let mut pause = *PAUSES.start();
    for serial in 0.. {
        let name = MirrorName {
            deployment: local.deployment,
            index: local.index,
            incarnation,
            serial,
        };
        let choose = |spares: &Vec<String>| {
            // A spare may have an ended shard, which can come back.
            let others = Vec::from_iter(spares.iter().filter(|it| **it != process.config.address));
            let place = usize::from(local.index).checked_rem(others.len())?;
            Some(others[place].clone())
        };
        let spare = spares.find(choose).await;
        if local.is_finished(&process.view()) {
            break;
        }
        // Such a mirror is kept up until the log has dropped it, so that nothing waits.
        let is_unwanted = async {
            spares.until(|spares| !spares.contains(&spare)).await;
            drop_in_log(&local, &mirroring, name).await;
        };
        let began = process.host.now();
        tokio::select! {
            biased;
            () = is_unwanted => {}
            ended = send_updates(&local, &mirroring, &add_grants, name, &spare) => ended?,
        }
        drop_in_log(&local, &mirroring, name).await;
        let has_copied = mirroring.0.read(|state| state.phase) != Phase::Alone;
        for send in mirroring.0.update(State::go_alone) {
            send();
        }
        if !has_copied || process.host.now().since(began) > *PAUSES.end() {
            pause = *PAUSES.start();
        }
        process.host.sleep(pause).await;
        pause = (2 * pause).min(*PAUSES.end());
    }
    Ok(())
}

/// Never returns if a successor has come first.
async fn drop_in_log(local: &LocalShard, mirroring: &Mirroring, name: MirrorName) {
    let process = &local.process;
    if mirroring.0.read(|state| state.phase) != Phase::Bound {
        return;
    }
    let entry = Report::Submit(Entry::MirrorDrop(process.sign(MirrorDrop(name))));
    // The spare may be alive, and about to take our place.
    while !process.view().ledger.is_mirror_dropped(process.me, name) {
        process.report(&entry);
        let dropped = process
            .view
            .until(|view| view.ledger.is_mirror_dropped(process.me, name));
        if process.host.timeout(timing::RETRY, dropped).await.is_some() {
            tracing::info!(path = "mirror-dropped", ?name, "going on without a spare");
        }
    }
}

/// Returns once the spare is given up.
async fn send_updates(
    local: &LocalShard,
    mirroring: &Mirroring,
    add_grants: impl Fn(),
    name: MirrorName,
    spare: &str,
) -> Result<(), DiskError> {
    let process = &local.process;
    let host = &process.host;
    let connecting = host.connect(spare, &process.key, process.key.public(), SIBLING_LIMITS);
    let Some(Ok(mut link)) = host.timeout(timing::STEP_TIMEOUT, connecting).await else {
        return Ok(());
    };
    link.sender
        .send(Greeting::Mirror(name).frame(&process.roster));

    let state = &mirroring.0;
    // In this order, a grant that is made meanwhile is queued at least once.
    state.update(State::begin_copying);
    add_grants();
    for number in 0.. {
        tokio::select! {
            biased;
            () = state.until(State::has_work) => {}
            () = async { while link.receiver.recv().await.is_some() {} } => break,
        }
        let (spooled, answers) = state.update(|state| state.take_batch(number));
        let count = spooled.len() as u64;
        let updates = spooled.into_iter().map(read).collect::<Result<_, _>>()?;
        if deliver(host, mirroring, &mut link, &Batch { number, updates })
            .await
            .is_none()
        {
            break;
        }
        let answers = state.update(|state| {
            state.confirmed += count;
            state.take_answers(answers)
        });
        for send in answers {
            send();
        }
    }
    Ok(())
}

fn read(update: Update<Spooled>) -> Result<Update<Bytes>, DiskError> {
    Ok(match update {
        Update::Record(window, record) => Update::Record(window, record.read()?),
        Update::Forget(window) => Update::Forget(window),
        Update::Grant(party, grant) => Update::Grant(party, grant),
        Update::Whole => Update::Whole,
    })
}

/// `None` unless the spare confirms the batch.
async fn deliver(host: &Host, mirroring: &Mirroring, link: &mut Link, batch: &Batch) -> Option<()> {
    let frame = codec::encode(batch);
    let sendings = match mirroring.0.read(|state| state.phase) {
        Phase::Bound => SENDINGS_MAX,
        Phase::Alone | Phase::Copying => UNBOUND_SENDINGS_MAX,
    };
    for sending in 0..sendings {
        if sending == 0 || frame.len() <= REPEATED_BYTES_MAX || !link.sender.is_acknowledged() {
            link.sender.send(frame.clone());
        }
        let confirmation = async {
            while codec::decode(&link.receiver.recv().await?) != Ok(batch.number) {}
            Some(())
        };
        if let Some(outcome) = host.timeout(timing::RETRY, confirmation).await {
            return outcome;
        }
    }
    None
}
