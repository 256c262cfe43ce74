//! The task that ties the log's parts together.
//!
//! An entry takes four hops: to the leader, the leader's block and vote, the votes to notarize, and
//! the votes to finalize. Each of the last three waits for one sync. The sync of pending blocks
//! overlaps the third hop, and the archive's follows delivery. An entry that is offered to the
//! leader itself saves the first hop.

mod gossip;
mod voting;

use crate::{
    Block, BlockRef, Config, ConsensusEpoch, Error, Final, Message, Status, View,
    archive::{Archive, Job},
    chain::{Chain, Step},
    engine::{Call, Engine, Memory, Store, Turn},
    epoch::Current,
    leader,
    mempool::Mempool,
    message::RATE_LIMITER_PERIOD,
    pacemaker::{Pacemaker, PacemakerInput},
    peers::Peers,
    pending_blocks::{PendingBlocks, StoreRequest},
};
use bulkhead_host::{DiskError, Host, Inbox, Mesh, RateLimiter, Task};
use bulkhead_primitives::{Digest, Instant, OperatorId, Time, codec};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

/// After so many views without a block, a leader makes an empty one, which lets the engine forget
/// them.
const BARREN_VIEWS_MAX: View = 16;
/// So many certificates are kept to be sent again. Later ones are left for the engine to fetch.
const TRAIL_MAX: usize = 64;
const READS_FOR_A_PEER_MAX: usize = 2;

pub(crate) enum Command {
    Submit(Bytes),
    Offer(Vec<Bytes>),
    Vote(ConsensusEpoch),
    QuietUntil(Time),
    Read(View, oneshot::Sender<Vec<Final>>),
}

pub(crate) struct Node {
    host: Host,
    config: Config,
    epoch: Current,
    mesh: Mesh,
    chain: Chain,
    mempool: Mempool,
    peers: Peers,
    rate_limiter: RateLimiter<(OperatorId, &'static str)>,
    pacemaker: Pacemaker,
    disk: Disk,
    /// The store that we found on starting, until an engine takes it or its epoch ends.
    store: Option<Store>,
    /// The last epoch's engine, which may still be writing to its store.
    stopping: Option<Task<Result<(), DiskError>>>,
    memory: Memory,
    forgot_votes: bool,
    /// See [`Log::expect_quiet_until`](crate::Log::expect_quiet_until).
    quiet_until: Time,
    /// We vote in this epoch as soon as the archive has synced this view.
    vote_from: Option<View>,
    engine: Option<Engine>,
    /// The certificate that let the engine into its view.
    ticket: Option<Bytes>,
    /// The certificates since the last final block, each with the view that it opens.
    trail: BTreeSet<(View, Bytes)>,
    /// The frames of our last two votes, which may be for one view's block and the next one's.
    votes: [Option<Bytes>; 2],
    lead: Option<Lead>,
    offer: Option<Offer>,
    /// What the engine has asked about blocks that we lack.
    questions: BTreeMap<BlockRef, Vec<Question>>,
    /// A final block that we lack.
    gap: Option<BlockRef>,
    deliveries: mpsc::Sender<Final>,
    status: watch::Sender<Status>,
}

struct Disk {
    archive: mpsc::Sender<Job>,
    archived: watch::Receiver<View>,
    /// Each peer may have the archive do a couple of reads at a time.
    readers: BTreeMap<OperatorId, Arc<Semaphore>>,
    pending_blocks: mpsc::UnboundedSender<StoreRequest>,
    task: Task<Result<((), ()), Error>>,
}

/// Our turn to lead.
struct Lead {
    turn: Turn,
    /// When we stop waiting for more entries. If ours came first, the others' are still a hop away.
    gathering: Option<Instant>,
    /// When we propose even without any.
    stalled: Option<Instant>,
}

/// Entries for a block of our own. See [`Log::offer`](crate::Log::offer).
struct Offer {
    entries: Vec<Bytes>,
    /// By then their submitters' copies are in the mempool.
    expires: Instant,
}

enum Question {
    Verify {
        parent: BlockRef,
        answer: oneshot::Sender<bool>,
    },
    Certify {
        answer: oneshot::Sender<bool>,
    },
}

impl Node {
    pub async fn open(
        host: &Host,
        config: Config,
        mesh: Mesh,
        deliveries: mpsc::Sender<Final>,
        mut replay: impl FnMut(&Final),
    ) -> Result<Self, Error> {
        let committee = config.roster.committee();
        let mut epoch = Current::first(&config.roster);
        let mut chain = Chain::new(BlockRef::genesis(&config.roster));
        let mut mempool = Mempool::new(committee, config.me);
        let archive = Archive::open(host, |stored| {
            chain.restore(stored)?;
            if epoch.follow(stored) {
                chain.begin_epoch();
            }
            mempool.settle(stored);
            replay(stored);
            Ok(())
        })
        .await?;
        let tip = chain.tip().view;
        let (pending_blocks, candidates) = PendingBlocks::open(host, tip).await?;
        for block in candidates {
            chain.add_candidate(block.block_ref(), block);
        }
        let store = Store::open(host, epoch.rules.epoch()).await?;
        Ok(Self {
            host: host.clone(),
            memory: Memory::read(&store, &epoch.rules, tip).await?,
            store: Some(store),
            stopping: None,
            disk: Disk::start(host, &config, archive, pending_blocks, tip),
            peers: Peers::new(committee, config.me, config.timing),
            pacemaker: Pacemaker::new(committee, config.timing, tip + 1),
            status: watch::Sender::new(Status {
                tip,
                view: tip + 1,
                epoch: epoch.rules.epoch(),
                ..Status::default()
            }),
            rate_limiter: RateLimiter::new(RATE_LIMITER_PERIOD),
            forgot_votes: false,
            quiet_until: Time::default(),
            vote_from: None,
            engine: None,
            ticket: None,
            trail: BTreeSet::new(),
            votes: [None, None],
            lead: None,
            offer: None,
            questions: BTreeMap::new(),
            gap: None,
            config,
            epoch,
            mesh,
            chain,
            mempool,
            deliveries,
        })
    }

    pub fn watch(&self) -> watch::Receiver<Status> {
        self.status.subscribe()
    }

    pub async fn run(
        mut self,
        mut inbox: Inbox,
        mut commands: mpsc::UnboundedReceiver<Command>,
    ) -> Result<Infallible, Error> {
        let mut last_heartbeat = Instant::default();
        let mut alarm = Instant::NEVER;
        loop {
            let next_heartbeat = last_heartbeat + self.heartbeat_period();
            tokio::select! {
                biased;
                outcome = &mut self.disk.task => return outcome.and(Err(Error::Stopped)),
                call = next_call(&mut self.engine) => self.serve(call?),
                Some(command) = commands.recv() => self.obey(command),
                Ok(()) = self.disk.archived.changed(), if self.vote_from.is_some() => {}
                () = self.host.sleep_until(next_heartbeat) => {
                    last_heartbeat = self.host.now();
                    self.heartbeat();
                }
                (from, event) = inbox.recv() => self.hear(from, event).await?,
                () = self.host.sleep_until(alarm) => {}
            }
            self.deliver().await?;
            self.start_voting_if_due().await?;
            alarm = self.propose_if_due().min(self.tick_if_due());
            self.publish();
        }
    }

    fn obey(&mut self, command: Command) {
        let tip = self.chain.tip().view;
        match command {
            Command::Submit(entry) => {
                let now = self.host.now();
                if self.mempool.add(self.config.me, tip, entry.clone(), now) {
                    self.broadcast(&Message::Entry { tip, entry });
                } else {
                    tracing::warn!(
                        bytes = entry.len(),
                        "an entry is over the log's limits, and was dropped"
                    );
                }
            }
            Command::Offer(entries) => self.take_offer(entries),
            Command::Vote(epoch) => self.allow_voting(epoch),
            Command::QuietUntil(time) => self.quiet_until = time,
            Command::Read(after, answer) => {
                let archive = self.disk.archive.clone();
                let answer = |finals| drop(answer.send(finals));
                let job = Job::Read(after, Box::new(answer));
                let read = async move { archive.send(job).await.ok() };
                self.host.spawn(read).detach();
            }
        }
    }

    fn take_offer(&mut self, mut entries: Vec<Bytes>) {
        let now = self.host.now();
        if let Some(earlier) = self.offer.take()
            && now <= earlier.expires
        {
            entries.extend(earlier.entries);
        }
        let round_trip = self.peers.round_trip();
        let expires = now + round_trip / 2 + self.pacemaker.gathering(round_trip);
        if !entries.is_empty() {
            self.offer = Some(Offer { entries, expires });
        }
    }

    fn serve(&mut self, call: Call) {
        match call {
            Call::Propose(turn) => {
                self.lead = Some(Lead {
                    turn,
                    gathering: None,
                    stalled: None,
                })
            }
            Call::Verify {
                block_ref,
                parent,
                answer,
            } => self.ask(block_ref, Question::Verify { parent, answer }),
            Call::Certify { block_ref, answer } => {
                self.ask(block_ref, Question::Certify { answer })
            }
            Call::Entered { view, certificate } => {
                if view > self.chain.tip().view + 1 && self.trail.len() < TRAIL_MAX {
                    self.trail.insert((view, certificate.clone()));
                }
                self.pacemaker.enter(view);
                if view == self.pacemaker.view() {
                    self.ticket = Some(certificate);
                }
            }
            Call::Voted(frame) => self.votes = [self.votes[1].take(), Some(frame)],
            Call::Finalized(proof) => self.chain.add_proof(proof),
            Call::Quit { view, voter } => self.pacemaker.quit(view, voter),
            Call::Flushed(span) => self.pacemaker.flushed(span),
            Call::Misbehaved(peer) => self.shun(peer),
        }
    }

    /// Answers the engine if we have the block, and otherwise sends for it.
    fn ask(&mut self, block_ref: BlockRef, question: Question) {
        let Some(block) = self.chain.candidate(&block_ref) else {
            // About a view that is already decided, the engine will soon stop caring.
            if block_ref.view > self.chain.tip().view {
                self.questions.entry(block_ref).or_default().push(question);
                self.want(block_ref);
            }
            return;
        };
        let done = match question {
            // Answered once the block is synced, since our vote to finalize follows from it.
            Question::Certify { answer } => Some(answer),
            Question::Verify { parent, answer } => {
                // A child of an epoch's last block is as good as any. That block may be notarized
                // in a view that was given up, and can then become final only through a child.
                answer.send(block.parent == parent).ok();
                None
            }
        };
        self.disk
            .pending_blocks
            .send(StoreRequest {
                block_ref,
                block: block.clone(),
                done,
            })
            .ok();
    }

    fn add_candidate(&mut self, block_ref: BlockRef, block: Block) {
        self.chain.add_candidate(block_ref, block);
        for question in self.questions.remove(&block_ref).unwrap_or_default() {
            self.ask(block_ref, question);
        }
    }

    async fn deliver(&mut self) -> Result<(), Error> {
        loop {
            let delivered = match self.chain.advance(&self.epoch.boundary)? {
                Step::Final(delivered) => delivered,
                Step::Missing(block_ref) => {
                    if self.gap != Some(block_ref) {
                        self.gap = Some(block_ref);
                        self.want(block_ref);
                    }
                    return Ok(());
                }
                Step::Done => {
                    self.gap = None;
                    return Ok(());
                }
            };
            self.deliveries.send(delivered.clone()).await.ok();
            self.mempool.settle(&delivered);
            for block in &delivered.blocks {
                self.pacemaker.finalized(block.view);
            }
            self.trail.retain(|(view, _)| *view > delivered.view() + 1);
            self.questions
                .retain(|block_ref, _| block_ref.view > delivered.view());
            self.tell_followers(&delivered);
            if self.epoch.follow(&delivered) {
                self.begin_epoch();
            }
            self.disk.archive.send(Job::Append(delivered)).await.ok();
        }
    }

    /// Proposes if we lead and it is time. Otherwise says when it will be.
    fn propose_if_due(&mut self) -> Instant {
        self.lead.take_if(|lead| lead.turn.is_over());
        self.offer.take_if(|offer| self.host.now() > offer.expires);
        let Some(Lead {
            turn,
            gathering,
            stalled,
        }) = &mut self.lead
        else {
            return Instant::NEVER;
        };
        if self.offer.is_some() {
            let in_flight = self.chain.in_flight(turn.parent);
            self.propose(in_flight);
            return Instant::NEVER;
        }
        if self.mempool.len() == 0
            && turn.view.saturating_sub(self.chain.tip().view) <= BARREN_VIEWS_MAX
        {
            *gathering = None;
            *stalled = None;
            return Instant::NEVER;
        }
        let now = self.host.now();
        let round_trip = self.peers.round_trip();
        let in_flight = self.chain.in_flight(turn.parent);
        let timeout = self.pacemaker.least_timeout(self.peers.round_trips());
        // An empty block is only for when the one before it has not become final by itself.
        let (deadline, wait) = match self.mempool.submitters_of_any_but(&in_flight)[..] {
            [] => (stalled, timeout / 2),
            [only] if only == self.config.me => (
                gathering,
                self.pacemaker.gathering(round_trip) + round_trip / 2,
            ),
            // They have had a whole view to gather in.
            _ if in_flight.is_empty() && self.pacemaker.has_missed() => (gathering, Duration::ZERO),
            _ => (gathering, self.pacemaker.gathering(round_trip)),
        };
        // The second bound is for a clock that was set back.
        let due = deadline.unwrap_or(now + wait).min(now + timeout);
        *deadline = Some(due);
        if now < due {
            return due;
        }
        self.propose(in_flight);
        Instant::NEVER
    }

    fn propose(&mut self, in_flight: BTreeSet<Digest>) {
        let Some(Lead { turn, .. }) = self.lead.take() else {
            return;
        };
        let offered = self.offer.take().map_or(Vec::new(), |offer| offer.entries);
        let entries = self.mempool.fill_block(offered, in_flight);
        let block = Block {
            view: turn.view,
            parent: turn.parent,
            entries,
        };
        let block_ref = block.block_ref();
        self.broadcast(&Message::Block(block.clone()));
        turn.propose(block_ref.digest);
        self.disk
            .pending_blocks
            .send(StoreRequest {
                block_ref,
                block: block.clone(),
                done: None,
            })
            .ok();
        self.add_candidate(block_ref, block);
    }

    /// Ticks the engine's clock if it is time. Says when it next will be.
    fn tick_if_due(&mut self) -> Instant {
        let Some(engine) = &self.engine else {
            return Instant::NEVER;
        };
        let now = self.host.now();
        let view = self.pacemaker.view();
        let has_block = self.chain.has_candidate_for(view);
        let leader = leader(self.config.roster.committee(), view);
        let input = PacemakerInput {
            now,
            has_work: has_block || self.mempool.len() > 0,
            has_block,
            leader_is_suspect: self.peers.is_suspect(leader, now),
            leader_last_voted: self.peers.get(leader).map_or(now, |peer| peer.last_voted),
            // A cheater can both give up and say that it is away. If it counted twice, two could
            // end any view.
            absent: self
                .peers
                .absent()
                .filter(|&peer| !self.pacemaker.has_quit(peer))
                .count(),
            round_trips: self.peers.round_trips(),
        };
        loop {
            match self.pacemaker.poll(input) {
                Ok(()) => engine.tick(view),
                Err(due) => return due,
            }
            tracing::debug!(view, input.leader_is_suspect, "tick");
        }
    }

    fn publish(&self) {
        let tip = self.chain.tip().view;
        self.status.send_replace(Status {
            tip,
            view: self.pacemaker.view().max(tip + 1),
            epoch: self.epoch.rules.epoch(),
            voting: self.engine.is_some(),
            pending_entries: self.mempool.len(),
            forgot_votes: self.forgot_votes,
            peers: self.peers.status(self.host.now()),
            round_trip: self.peers.measured_round_trip(),
        });
    }

    fn want(&self, block_ref: BlockRef) {
        self.broadcast(&Message::Want {
            block_ref,
            tip: self.chain.tip().view,
        });
    }

    fn broadcast(&self, message: &Message) {
        self.mesh.broadcast(codec::encode(message));
    }

    fn send(&self, to: OperatorId, message: &Message) {
        self.mesh.send(to, codec::encode(message));
    }
}

impl Disk {
    fn start(
        host: &Host,
        config: &Config,
        archive: Archive,
        pending_blocks: PendingBlocks,
        tip: View,
    ) -> Self {
        let (archive_jobs, archive_queue) = mpsc::channel(256);
        let (pending_blocks_jobs, pending_blocks_queue) = mpsc::unbounded_channel();
        let (durable, archived) = watch::channel(tip);
        let archive = archive.run(archive_queue, durable);
        let pending_blocks = pending_blocks.run(pending_blocks_queue, archived.clone());
        let task = host.spawn(async { tokio::try_join!(biased; pending_blocks, archive) });
        let readers = config
            .roster
            .committee()
            .peers(config.me)
            .map(|peer| (peer, Arc::new(Semaphore::new(READS_FOR_A_PEER_MAX))));
        Self {
            archive: archive_jobs,
            archived,
            readers: readers.collect(),
            pending_blocks: pending_blocks_jobs,
            task,
        }
    }
}

async fn next_call(engine: &mut Option<Engine>) -> Result<Call, Error> {
    match engine {
        Some(engine) => engine.call().await,
        None => std::future::pending().await,
    }
}
