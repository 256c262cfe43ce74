//! The *door*: one loop through which all sheets enter the worker, a batch at a time.
//!
//! A wake-up, a check, a flush and a signature each cost about as much for one sheet as for fifty. So
//! the door hands sheets to the intake drivers only on the *beat*: at each multiple of the shortest
//! interval that any driver asks for. Beats are on the wall clock, so all operators cut the same
//! batches, and one sighting of each peer covers a whole batch. A wrong clock costs only that saving.
//!
//! A link that has brought a sheet or fallen silent is lent to the door by its task (`gateway::requests`). What comes on it then
//! waits in the kernel until the beat. The door gives the link back with the first request that is not
//! small and quick, or that its party must wait for. So a conversation waits for one beat at most, and
//! a flood takes no more than [`LINK_BYTES_A_BEAT`] of the door's time.
//!
//! There is no beat while a driver asks for none, as in the last second, or while only one party sends
//! sheets, who may be waiting for each receipt. The door then wakes at the first packet.
//!
//! A sheet is in time if it has reached the machine before the close, whenever it is read. The host
//! [times the arrivals](bulkhead_host::Host::time_arrivals) around a close, and after it the door
//! [sweeps](Door::sweep) all links for what has come in time.

mod sweep;

pub use sweep::Progress;

use crate::account::{Account, Room};
use bulkhead_host::{Host, LinkSet, Member, Receiver, Sender};
use bulkhead_primitives::{DeploymentId, Instant, Party, Shard};
use bulkhead_protocol::sheet::Sheet;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use std::{collections::BTreeMap, mem, sync::Arc, task::Poll, time::Duration};
use sweep::Sweeps;
use tokio::sync::{Notify, oneshot};

/// The least time from one batch to the next.
const GATHERING: Duration = Duration::from_millis(4);
/// A party is alone once no other has sent a sheet for so long.
const ALONE_AFTER: Duration = Duration::from_secs(1);
/// So many sheets that others have read do not wait for the beat, since they hold memory.
const TRAY_SHEETS_MAX: usize = 192;
/// Nor do sheets of this weight.
const TRAY_BYTES_MAX: u64 = 256 << 10;
const LINK_BYTES_A_BEAT: usize = 64 << 10;
/// What a frame counts for in that, beyond its bytes.
const FRAME_BYTES: usize = 256;
/// After reading so much the door lets other tasks run. It takes about a millisecond.
const SLICE_BYTES: usize = 256 << 10;
/// The door is behind once a pass over its links has taken so long, and stays so for the second span.
const SLOW_PASS: Duration = Duration::from_millis(25);
const BEHIND_TIME: Duration = Duration::from_millis(200);

/// Some sheets of one shard, from their own party.
pub struct Submission {
    pub account: Arc<Account>,
    pub sheets: Vec<Sheet>,
    /// No sooner than their last byte reached this machine.
    pub read_at: Instant,
    pub room: Room,
}

/// The incoming half of a bidder's link, while its task has it.
pub struct Requests {
    pub receiver: Receiver,
    pub progress: Progress,
}

/// What the door gives back: the link, with the frame that it has read and not served.
pub type Returned = (Requests, Option<Bytes>);

/// The clock is read after the age, so a process that stands still between the two makes a sheet no earlier.
pub fn arrival(host: &Host, least_age: Duration) -> Instant {
    host.now() - least_age
}

pub fn weight_bytes(sheets: &[Sheet]) -> u64 {
    sheets.iter().map(Sheet::weight_bytes).sum()
}

/// Serves the small and quick requests that one pass over the links brings.
pub trait Clerk {
    /// False if it has done nothing, and leaves the request to the link's task. `has_submitted` is
    /// whether the link has brought sheets in this beat.
    fn serve(
        &mut self,
        account: &Arc<Account>,
        link: &Sender,
        frame: &[u8],
        least_age: impl FnOnce() -> Duration,
        has_submitted: &mut bool,
    ) -> bool;
}

/// What the rest of the worker sees of the loop.
#[derive(Default)]
pub struct Door {
    tray: Mutex<Tray>,
    /// Has the loop think again about when to read.
    bell: Notify,
    sweeps: Arc<Sweeps>,
}

/// What waits for the next batch.
#[derive(Default)]
struct Tray {
    links: Vec<(Requests, Loan)>,
    submissions: BTreeMap<Shard, Vec<Submission>>,
    sheets: usize,
    weight_bytes: u64,
    /// Somebody waits for the room that the submissions hold.
    is_wanted_empty: bool,
    /// Whether the loop is waiting for something to come, and not for a beat.
    is_watched: bool,
    /// How many drivers ask for each interval.
    intervals: BTreeMap<Duration, usize>,
    latest_sender: Option<((DeploymentId, Party), Instant)>,
    /// When some other party than that one last sent a sheet.
    other_sent: Instant,
    /// When a link last brought anything at all.
    last_heard: Instant,
    behind_until: Instant,
}

struct Loan {
    account: Arc<Account>,
    sender: Sender,
    back: oneshot::Sender<Returned>,
}

/// A driver's wish for a beat, which lasts until it is dropped.
pub struct BeatWish<'a> {
    door: &'a Door,
    pub interval: Duration,
}

/// A link ends with its task, even while the door has its receiver.
struct CloseOnDrop<'a>(Option<&'a Sender>);

impl Door {
    pub fn wish(&self, interval: Duration) -> BeatWish<'_> {
        *self.tray.lock().intervals.entry(interval).or_default() += 1;
        self.bell.notify_one();
        BeatWish {
            door: self,
            interval,
        }
    }

    /// Adds sheets to the next batch.
    pub fn put(&self, shard: Shard, submission: Submission, now: Instant) {
        let mut tray = self.tray.lock();
        let sender = (submission.account.deployment, submission.account.party);
        if let Some((previous, sent)) = tray.latest_sender.replace((sender, now))
            && previous != sender
        {
            tray.other_sent = sent;
        }
        tray.sheets += submission.sheets.len();
        tray.weight_bytes += weight_bytes(&submission.sheets);
        tray.submissions.entry(shard).or_default().push(submission);
        if tray.is_watched || tray.is_full() {
            self.bell.notify_one();
        }
    }

    /// Has the next batch leave without waiting for the beat.
    pub fn hurry(&self) {
        let mut tray = self.tray.lock();
        if !tray.submissions.is_empty() {
            tray.is_wanted_empty = true;
            self.bell.notify_one();
        }
    }

    /// Whether sheets have lately waited in their sockets for want of time.
    pub fn is_behind(&self, now: Instant) -> bool {
        now < self.tray.lock().behind_until
    }

    /// Ends once the drivers have all sheets that had reached this machine by now.
    ///
    /// It begins with the call. A pass that came between a close and its sweep would take what it finds for late.
    pub fn sweep(&self, now: Instant) -> impl Future<Output = ()> + use<> {
        self.sweeps.begin(now).map(drop)
    }

    /// For a link that is new.
    pub fn requests_of(&self, receiver: Receiver, now: Instant) -> Requests {
        let progress = self.sweeps.follow(now);
        Requests { receiver, progress }
    }

    /// Whether a sweep is kept waiting until the next pass.
    fn is_pass_awaited(&self) -> bool {
        self.sweeps.want_pass() || self.tray.lock().has_awaited_link()
    }

    fn note_pass(&self, began: Instant, now: Instant) {
        if now.since(began) >= SLOW_PASS {
            self.tray.lock().behind_until = now + BEHIND_TIME;
        }
    }

    /// Has the door serve a link for as long as it can.
    pub async fn lend(
        &self,
        requests: Requests,
        sender: &Sender,
        account: &Arc<Account>,
    ) -> Option<Returned> {
        let (back, returned) = oneshot::channel();
        let loan = Loan {
            account: account.clone(),
            sender: sender.clone(),
            back,
        };
        {
            let mut tray = self.tray.lock();
            if requests.progress.is_awaited() {
                self.sweeps.bell.notify_one();
            } else if tray.is_watched {
                self.bell.notify_one();
            }
            tray.links.push((requests, loan));
        }
        let mut closing = CloseOnDrop(Some(sender));
        let returned = returned.await.ok();
        closing.0.take();
        returned
    }
}

impl Tray {
    fn is_full(&self) -> bool {
        self.is_wanted_empty
            || self.sheets >= TRAY_SHEETS_MAX
            || self.weight_bytes >= TRAY_BYTES_MAX
    }

    fn has_awaited_link(&self) -> bool {
        self.links.iter().any(|(it, _)| it.progress.is_awaited())
    }

    fn is_empty(&self) -> bool {
        self.links.is_empty() && self.submissions.is_empty()
    }

    /// `None` while there is no beat.
    fn interval(&self, now: Instant) -> Option<Duration> {
        let shortest = *self.intervals.keys().next()?;
        let is_recent = |moment: Instant| now.since(moment) < ALONE_AFTER;
        let has_company = match self.latest_sender {
            Some((_, sent)) if is_recent(sent) => is_recent(self.other_sent),
            _ => is_recent(self.last_heard),
        };
        (has_company && !shortest.is_zero()).then_some(shortest)
    }
}

impl Drop for BeatWish<'_> {
    fn drop(&mut self) {
        self.door.tray.lock().intervals.retain(|interval, drivers| {
            *drivers -= usize::from(*interval == self.interval);
            *drivers > 0
        });
    }
}

impl Drop for CloseOnDrop<'_> {
    fn drop(&mut self) {
        if let Some(sender) = self.0 {
            sender.close();
        }
    }
}

/// Each pass gets a new `clerk`, who is told whether it is a sweep. `take` gets each shard's batch.
pub async fn run<C: Clerk>(
    door: &Door,
    host: &Host,
    clerk: impl Fn(bool) -> C,
    take: impl Fn(Shard, Vec<Submission>),
) {
    let mut links = LinkSet::default();
    let mut slice_bytes = 0;
    loop {
        until_batch_is_due(door, host, &mut links).await;
        let began = host.now();
        let is_sweep = door.sweeps.begin_pass();
        let lent = {
            let mut tray = door.tray.lock();
            tray.is_watched = false;
            mem::take(&mut tray.links)
        };
        // A sweep ends only after a pass, which reads these too. So their progress can go.
        for (requests, loan) in lent {
            links.insert(requests.receiver, loan);
        }
        let quick = clerk(is_sweep);
        read_links(door, host, &mut links, quick, &mut slice_bytes).await;
        let swept = door.sweeps.end_pass();
        let has_sheets = hand_over(door, &take);
        for sweep in swept {
            sweep.finish();
        }
        if has_sheets && door.tray.lock().interval(began).is_none() {
            let mut gathering = host.sleep_until(began + GATHERING);
            while !door.is_pass_awaited() {
                tokio::select! {
                    biased;
                    () = &mut gathering => break,
                    () = door.sweeps.bell.notified() => {}
                }
            }
        }
    }
}

async fn until_batch_is_due(door: &Door, host: &Host, links: &mut LinkSet<Loan>) {
    // It only comes nearer, so a clock that is set back delays no batch.
    let mut beat = Instant::NEVER;
    if door.is_pass_awaited() || door.tray.lock().is_full() {
        host.yield_now().await;
    }
    while !door.is_pass_awaited() {
        let now = host.now();
        let is_watched = {
            let mut tray = door.tray.lock();
            match tray.interval(now) {
                Some(interval) => beat = beat.min(now + host.wall_clock().until_beat(interval)),
                None => tray.is_watched = true,
            }
            if tray.is_full() || (tray.is_watched && !tray.is_empty()) {
                return;
            }
            tray.is_watched
        };
        tokio::select! {
            biased;
            () = host.sleep_until(beat) => return,
            () = links.until_ready(), if is_watched => return,
            () = door.bell.notified() => {}
            () = door.sweeps.bell.notified() => {}
        }
    }
}

async fn read_links(
    door: &Door,
    host: &Host,
    links: &mut LinkSet<Loan>,
    mut quick: impl Clerk,
    slice_bytes: &mut usize,
) {
    let began = host.now();
    let ready = links.take_ready();
    if !ready.is_empty() {
        door.tray.lock().last_heard = began;
    }
    for slot in ready {
        let Some(link) = links.get(slot) else {
            continue;
        };
        let mut link_bytes = 0;
        if let Poll::Ready(unserved) = read_link(link, &mut quick, &mut link_bytes)
            && let Some((receiver, loan)) = links.remove(slot)
        {
            let served_until = match unserved {
                Some(_) => arrival(host, receiver.least_age()),
                None => began,
            };
            let progress = door.sweeps.follow(served_until);
            let requests = Requests { receiver, progress };
            loan.back.send((requests, unserved)).ok();
        }
        *slice_bytes += FRAME_BYTES + link_bytes;
        if *slice_bytes >= SLICE_BYTES {
            *slice_bytes = 0;
            door.note_pass(began, host.now());
            host.yield_now().await;
        }
    }
    door.note_pass(began, host.now());
}

/// `Ready` if the link must go back to its task, with the frame that is left to serve.
fn read_link(
    link: &mut Member<Loan>,
    quick: &mut impl Clerk,
    bytes: &mut usize,
) -> Poll<Option<Bytes>> {
    let mut has_submitted = false;
    while let Poll::Ready(frame) = link.try_recv() {
        let Some(frame) = frame else {
            return Poll::Ready(None);
        };
        *bytes += FRAME_BYTES + frame.len();
        let Loan {
            account, sender, ..
        } = &link.item;
        if *bytes > LINK_BYTES_A_BEAT
            || !quick.serve(
                account,
                sender,
                &frame,
                || link.least_age(),
                &mut has_submitted,
            )
        {
            return Poll::Ready(Some(frame));
        }
    }
    // A long frame would otherwise get only one buffer further on each beat.
    if !link.can_wait() {
        return Poll::Ready(None);
    }
    Poll::Pending
}

/// Says whether there were any sheets.
fn hand_over(door: &Door, take: impl Fn(Shard, Vec<Submission>)) -> bool {
    let batches = {
        let mut tray = door.tray.lock();
        tray.sheets = 0;
        tray.weight_bytes = 0;
        tray.is_wanted_empty = false;
        mem::take(&mut tray.submissions)
    };
    let has_sheets = !batches.is_empty();
    for (shard, batch) in batches {
        take(shard, batch);
    }
    has_sheets
}
