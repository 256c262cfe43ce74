//! Handing a shard's journals to the sibling that it has moved to.
//!
//! A shard that moves arrives on an empty disk, and as a rule rebuilds from five peers within a
//! moment. But if two operators are faulty already, there may never be five, though nothing was
//! lost: the old disk is still there. So a worker offers what its disk has of a shard that is no
//! longer its own to the new home.
//!
//! The new owner asks for the disk that saw the incarnation before its own. If that one had not
//! caught up either, it names the incarnation that it missed, and the new owner asks for that one's
//! disk, and so on back to a whole one. With them all, the new owner stands where any restarted
//! worker does.
//!
//! If the host's witness shows of each disk along the chain that it is no old copy, the new owner
//! needs only four peers.
//!
//! Bidders decide how long a journal is. So the new owner asks for one piece at a time, and asks
//! for the next once its intake is writing the last. Nothing limits how long a piece may take: the
//! new owner repeats its question, which is its sign of life, and is told that the answer is sent.
//!
//! These are the journals of intake and of grants. The records of published windows go by `record_handover`.

use crate::{
    error::Error,
    process::Process,
    shard::{
        incarnation::{DiskEvidence, DiskHistory, DiskHistoryJournal, Gap, IncarnationId},
        intake::{
            driver::{self, Records},
            grant_journal::GrantJournal,
            grantor::Grantor,
            queues::{IntakeEvent, Queue},
            role::IntakeRole,
        },
        local::LocalShard,
        mirror::spare::Mirror,
        seat::{record_handover, succession::Succession},
    },
    wire::{Greeting, SIBLING_LIMITS},
};
use bulkhead_host::{DiskError, Host, Link};
use bulkhead_intake::Estate;
use bulkhead_primitives::{DeploymentId, Party, Window, codec};
use bulkhead_protocol::{
    incarnation::Incarnation,
    ledger::MirrorName,
    record::PIECE_BYTES,
    timing,
    versions::{GrantPage, HighestGrants},
};
use bulkhead_records::{
    archive::{intake_journal, shard_named},
    handover::receive,
};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    pin::pin,
    sync::Arc,
    time::Duration,
};
use tokio::sync::oneshot;

/// Before each offer. Most new owners have no need of one by then.
const PAUSE: Duration = Duration::from_secs(2);

/// From the new owner.
#[derive(Serialize, Deserialize)]
pub(in crate::shard) enum Need {
    Unknown,
    Nothing,
    Part(Question),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::shard) struct Question {
    /// Only the disk that saw this incarnation answers.
    incarnation: IncarnationId,
    /// Each number is answered once.
    number: u64,
    part: Part,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Part {
    /// Some records of a window's intake, from this one on.
    Journal { window: Window, start: u64 },
    /// This is asked for last, since the witness judges a journal as it is opened.
    Standing,
    /// The grants of some parties that follow this one.
    Grants { after: Option<Party> },
}

/// From the old worker.
#[derive(Serialize, Deserialize)]
pub(in crate::shard) struct Answer {
    number: u64,
    content: Content,
}

#[derive(Serialize, Deserialize)]
enum Content {
    /// An earlier frame has the answer.
    Sent,
    /// None at the journal's end, or if the disk has no such journal.
    Records(Vec<Bytes>),
    Standing(Standing),
    Grants(GrantPage),
}

#[derive(Serialize, Deserialize)]
struct Standing {
    gap: Gap,
    /// The disk cannot be an old copy.
    is_current: bool,
}

/// What one disk's journals have promised, for each window that needs to know.
type Estates = BTreeMap<Window, Estate>;

/// How far a new owner has got.
#[derive(Default)]
enum Handover {
    /// Its incarnation has not begun, or it has the journals and will need them again if it
    /// restarts before it is whole.
    #[default]
    Idle,
    Needless,
    Gathering(Chain),
}

/// The disks of the incarnations after `wanted`.
struct Chain {
    wanted: IncarnationId,
    own: DiskHistory,
    /// The earliest incarnation for which the chain draws on our own disk.
    own_oldest: IncarnationId,
    estates: Vec<Estates>,
    /// Whether none of the siblings' disks can be an old copy.
    are_current: bool,
}

/// Offers what this disk has of a shard, until its new home needs nothing.
pub async fn bequeath(
    process: Arc<Process>,
    deployment: DeploymentId,
    index: u16,
) -> Result<(), Error> {
    process.host.sleep(PAUSE).await;
    let Some(mark) = DiskHistoryJournal::left_behind(&process, deployment, index).await? else {
        return Ok(());
    };
    let journals = offer_journals(process.clone(), deployment, index, mark);
    let records = record_handover::offer(&process, deployment, index);
    futures::future::try_join(journals, records).await?;
    Ok(())
}

async fn offer_journals(
    process: Arc<Process>,
    deployment: DeploymentId,
    index: u16,
    mark: DiskHistoryJournal,
) -> Result<(), Error> {
    let greeting = Greeting::Bequest { deployment, index };
    loop {
        let calling = process.call_shard(process.me, (deployment, index), SIBLING_LIMITS, greeting);
        if let Some(link) = calling.await {
            let bequest = Bequest {
                process: &process,
                deployment,
                index,
                history: &mark.history,
                opened: BTreeSet::new(),
                latest: None,
                grants: None,
            };
            if bequest.answer(link).await?.is_break() {
                return Ok(());
            }
        }
        process.host.sleep(PAUSE).await;
    }
}

/// The old worker's side of one link.
struct Bequest<'a> {
    process: &'a Process,
    deployment: DeploymentId,
    index: u16,
    history: &'a DiskHistory,
    opened: BTreeSet<Window>,
    /// The journal that was asked for last. It waits in a spool.
    latest: Option<(Window, Records)>,
    grants: Option<HighestGrants>,
}

impl Bequest<'_> {
    /// Breaks once nothing is needed, and continues if the link ends or falls silent.
    async fn answer(mut self, mut link: Link) -> Result<ControlFlow<()>, DiskError> {
        let mut answered = None;
        loop {
            let question = match receive(&self.process.host, &mut link).await {
                Some(Need::Part(question)) => question,
                Some(Need::Nothing) => return Ok(ControlFlow::Break(())),
                Some(Need::Unknown) | None => return Ok(ControlFlow::Continue(())),
            };
            // It may need this disk later in the chain.
            let Some(gap) = self.history.gap_after(question.incarnation) else {
                return Ok(ControlFlow::Continue(()));
            };
            let number = question.number;
            let content = match question.part {
                _ if Some(number) <= answered => Content::Sent,
                Part::Journal { window, start } => {
                    Content::Records(self.read(window, start).await?)
                }
                Part::Grants { after } => Content::Grants(self.grants().await?.page(after)),
                Part::Standing => {
                    let is_current = self.is_current(question.incarnation).await?;
                    // The new owner would take a disk that is known to be old for one that may be
                    // current. It must rebuild from its peers.
                    if !is_current && self.process.host.is_disk_refuted() {
                        return Ok(ControlFlow::Break(()));
                    }
                    Content::Standing(Standing { gap, is_current })
                }
            };
            answered = answered.max(Some(number));
            link.sender.send(codec::encode(&Answer { number, content }));
        }
    }

    async fn read(&mut self, window: Window, start: u64) -> Result<Vec<Bytes>, DiskError> {
        self.latest.take_if(|(latest, _)| *latest != window);
        if self.latest.is_none() && self.windows_on_disk().await?.contains(&window) {
            let shard = window.shard(self.index);
            let (_, records) = driver::open_journal(self.process, shard).await?;
            self.opened.insert(window);
            self.latest = Some((window, records));
        }
        match &self.latest {
            Some((_, records)) => records.read_from(start as usize, PIECE_BYTES),
            None => Ok(Vec::new()),
        }
    }

    async fn grants(&mut self) -> Result<&HighestGrants, DiskError> {
        match &mut self.grants {
            Some(grants) => Ok(grants),
            unread => {
                let host = &self.process.host;
                let journal = GrantJournal::open(host, self.deployment, self.index).await?;
                Ok(unread.insert(journal.saved().clone()))
            }
        }
    }

    async fn is_current(&mut self, incarnation: IncarnationId) -> Result<bool, DiskError> {
        // Any journal may give an old copy away, also one that nobody has asked for.
        for window in self.windows_on_disk().await? {
            if self.opened.insert(window) {
                let name = intake_journal(window.shard(self.index));
                self.process.host.replay_journal(&name, drop).await?;
            }
        }
        let evidence = DiskEvidence::of(self.process, self.deployment, self.index);
        let run = self.history.run_of(incarnation);
        Ok(run.is_some_and(|run| evidence.covers(run)))
    }

    async fn windows_on_disk(&self) -> Result<BTreeSet<Window>, DiskError> {
        let mut windows = BTreeSet::new();
        for journal in self.process.host.journals().await? {
            if let Some(shard) = shard_named(&journal, "intake")
                && shard.window.deployment == self.deployment
                && shard.index == self.index
            {
                windows.insert(shard.window);
            }
        }
        Ok(windows)
    }
}

/// The new owner's side of one link. Each method gives `None` if the link has ended.
struct Heir<'a> {
    host: &'a Host,
    link: Link,
    /// The one that was put last.
    question: Question,
}

impl Heir<'_> {
    /// Feeds a window's journal to its intake, to its end or until the intake needs no more.
    async fn read_journal(
        &mut self,
        window: Window,
        queue: &Queue,
        estates: &mut Estates,
    ) -> Option<()> {
        let mut estate = Estate::default();
        let mut start = 0;
        loop {
            let Content::Records(records) = self.ask(Part::Journal { window, start }).await? else {
                return None;
            };
            if records.is_empty() {
                estates.insert(window, estate);
                return Some(());
            }
            start += records.len() as u64;
            match self.keeping_alive(read_more(queue, estate, records)).await {
                Ok(read) => estate = read,
                // An intake that has stopped rebuilding never starts again.
                Err(_) => return Some(()),
            }
        }
    }

    async fn read_grants(&mut self, grantor: &Grantor) -> Option<()> {
        let mut after = None;
        loop {
            let Content::Grants(page) = self.ask(Part::Grants { after }).await? else {
                return None;
            };
            after = page.next_after;
            self.keeping_alive(grantor.adopt(page)).await?;
            if after.is_none() {
                return Some(());
            }
        }
    }

    async fn ask(&mut self, part: Part) -> Option<Content> {
        self.question.part = part;
        self.question.number += 1;
        let first_number = self.question.number;
        self.put_question();
        loop {
            let receiving = self.link.receiver.recv();
            let Some(frame) = self.host.timeout(timing::HEARTBEAT, receiving).await else {
                self.put_question();
                continue;
            };
            let Answer { number, content } = codec::decode(&frame?).ok()?;
            match content {
                // The answer would have come before this, so it is lost.
                Content::Sent if number == self.question.number => {
                    self.question.number += 1;
                    self.put_question();
                }
                Content::Sent => {}
                content if number >= first_number => return Some(content),
                _ => {}
            }
        }
    }

    async fn keeping_alive<T>(&mut self, work: impl Future<Output = T> + Send) -> T {
        let mut work = pin!(work);
        loop {
            match self.host.timeout(timing::HEARTBEAT, &mut work).await {
                Some(outcome) => return outcome,
                None => self.put_question(),
            }
        }
    }

    fn put_question(&self) {
        let need = Need::Part(self.question);
        self.link.sender.send(codec::encode(&need));
    }
}

fn read_more(queue: &Queue, estate: Estate, records: Vec<Bytes>) -> oneshot::Receiver<Estate> {
    let (back, read) = oneshot::channel();
    let event = IntakeEvent::ReadEstate(Box::new(estate), records, back);
    queue.send(event);
    read
}

/// `None` if the intake needs no more.
async fn read_estate(queue: &Queue, journal: Records) -> Result<Option<Estate>, DiskError> {
    let mut estate = Estate::default();
    let mut start = 0;
    loop {
        // Each step waits for a sync, and the shard takes no bids meanwhile.
        let records = journal.read_from(start, 8 * PIECE_BYTES)?;
        if records.is_empty() {
            return Ok(Some(estate));
        }
        start += records.len();
        let Ok(read) = read_more(queue, estate, records).await else {
            return Ok(None);
        };
        estate = read;
    }
}

/// The new owner's side of all its siblings' offers.
pub struct Inheritance {
    local: Arc<LocalShard>,
    intake: Arc<IntakeRole>,
    succession: Arc<Succession>,
    handover: Mutex<Handover>,
}

impl Inheritance {
    pub fn new(intake: Arc<IntakeRole>, succession: Arc<Succession>) -> Self {
        Self {
            local: intake.local.clone(),
            intake,
            succession,
            handover: Mutex::default(),
        }
    }

    /// This disk is whole.
    pub fn need_nothing(&self) {
        *self.handover.lock() = Handover::Needless;
    }

    /// An incarnation has begun on a disk with this history.
    pub fn await_disks(&self, own: &DiskHistory, incarnation: IncarnationId) {
        *self.handover.lock() = match own.gap() {
            Gap::Nothing => Handover::Needless,
            Gap::UpTo(wanted) => Handover::Gathering(Chain {
                wanted,
                own: own.clone(),
                estates: Vec::new(),
                own_oldest: incarnation,
                are_current: true,
            }),
        };
    }

    /// Answers a sibling's offer.
    pub async fn inherit(&self, mut link: Link) -> Option<()> {
        let wanted = match &*self.handover.lock() {
            Handover::Idle => Err(Need::Unknown),
            Handover::Needless => Err(Need::Nothing),
            Handover::Gathering(chain) => Ok(chain.wanted),
        };
        let incarnation = match wanted {
            Ok(incarnation) => incarnation,
            Err(need) => {
                link.sender.send(codec::encode(&need));
                // Closing the link first could cut that short.
                receive::<Answer>(&self.local.process.host, &mut link).await;
                return None;
            }
        };
        link.receiver.limit_frames(SIBLING_LIMITS.frame_bytes);
        let mut heir = Heir {
            host: &self.local.process.host,
            link,
            question: Question {
                incarnation,
                number: 0,
                part: Part::Standing,
            },
        };
        // A window that opens later than these was never open to an earlier incarnation.
        let mut estates = Estates::new();
        for (window, queue) in self.intake.queues.all() {
            heir.read_journal(window, &queue, &mut estates).await?;
        }
        heir.read_grants(&self.intake.grantor).await?;
        let Content::Standing(standing) = heir.ask(Part::Standing).await? else {
            return None;
        };
        self.take_estates(incarnation, estates, standing)
    }

    /// Goes on from the mirror that we kept as a spare, as from a whole disk that is current.
    pub async fn inherit_mirror(
        self: Arc<Self>,
        name: MirrorName,
        mirror: Mirror,
        incarnation: Incarnation,
    ) -> Result<(), Error> {
        if !self.local.process.view().ledger.may_go_on_from(
            self.local.process.me,
            name,
            incarnation,
        ) {
            return Ok(());
        }
        let wanted = match &*self.handover.lock() {
            Handover::Gathering(chain) => chain.wanted,
            Handover::Idle | Handover::Needless => return Ok(()),
        };
        let mut estates = Estates::new();
        for (window, (spool, records)) in mirror.journals {
            if let Some(queue) = self.intake.queues.get(window)
                && let Some(estate) = read_estate(&queue, Records::new(spool, records)).await?
            {
                estates.insert(window, estate);
            }
        }
        let known_grants = &self.intake.grantor.known;
        for (party, grant) in mirror.grants.iter() {
            known_grants.add(party, grant);
        }
        if known_grants.sync().await.is_some() {
            tracing::info!(path = "mirror-inherited", ?name, "went on from a mirror");
            let standing = Standing {
                gap: Gap::Nothing,
                is_current: true,
            };
            self.take_estates(wanted, estates, standing);
        }
        Ok(())
    }

    /// Adds one disk to the chain. If that ends it, the intakes inherit what all of them have promised.
    fn take_estates(
        &self,
        incarnation: IncarnationId,
        estates: Estates,
        standing: Standing,
    ) -> Option<()> {
        let mut chain = self.extend_chain(incarnation, estates, standing)?;
        let estates = &mut chain.estates;
        // Our own journals may not have been opened yet, so each window asks the witness itself.
        let own_run = chain.own.run_of(chain.own_oldest);
        let current_if_own_run = own_run.filter(|_| chain.are_current);
        tracing::info!(
            path = "shard-inherited",
            deployment = self.local.deployment,
            index = self.local.index,
            disks = estates.len(),
            "took over the journals of earlier incarnations"
        );
        self.succession.set_handed_over();
        // Where a sibling has no journal it promised nothing, or the window is published.
        for (window, queue) in self.intake.queues.all() {
            let of_window = estates
                .iter_mut()
                .filter_map(|of_disk| of_disk.remove(&window))
                .collect();
            queue.send(IntakeEvent::Inherit(of_window, current_if_own_run));
        }
        Some(())
    }

    /// If this disk ends the chain, gives that.
    fn extend_chain(
        &self,
        asked: IncarnationId,
        estates: Estates,
        standing: Standing,
    ) -> Option<Chain> {
        let mut handover = self.handover.lock();
        let Handover::Gathering(chain) = &mut *handover else {
            return None;
        };
        if asked != chain.wanted {
            return None;
        }
        let Standing {
            mut gap,
            is_current,
        } = standing;
        // The shard may have been here before, and our own journals are open already.
        if let Gap::UpTo(incarnation) = gap
            && let Some(own_gap) = chain.own.gap_after(incarnation)
        {
            gap = own_gap;
            chain.own_oldest = incarnation;
        }
        chain.estates.push(estates);
        chain.are_current &= is_current;
        if let Gap::UpTo(incarnation) = gap {
            chain.wanted = incarnation;
            return None;
        }
        match std::mem::take(&mut *handover) {
            Handover::Gathering(chain) => Some(chain),
            Handover::Idle | Handover::Needless => None,
        }
    }
}
