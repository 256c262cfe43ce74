//! An administrator of one or more operators.
//!
//! In a deployment each operator has its own, and five of them approve the same motion. On one
//! machine a single key serves for all. Either way nothing here waits for an operator that may be
//! faulty.

use crate::{
    Error, LogSource,
    quorum_rpc::{QuorumRpc, repeated},
    roster::KnownOperators,
};
use bulkhead_host::{Dial, Event, Host, Limits, LinkKind, Task};
use bulkhead_primitives::{
    AuctionId, Committee, DeploymentId, Digest, OperatorId, PublicKey, SecretKey, Window, codec,
};
use bulkhead_protocol::{
    admin::{FRAME_BYTES_MAX, MOTION_BYTES_MAX, Reply, Request, Status},
    genesis::{Cluster, SignedGenesis},
    log::{Answer, Question},
    motion::{Change, Motion},
    timing,
};
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const LIMITS: Limits = Limits {
    kind: LinkKind::Admin,
    frame_bytes: FRAME_BYTES_MAX,
    queue_bytes: 32 << 20,
};
const WORDS_IN_A_MOTION: usize = 50_000;
const POLL: Duration = Duration::from_millis(25);
/// How long the other operators are given once t + 1 have refused. It decides only whether the
/// administrator learns that the refusal is final.
const WAIT_FOR_REFUSALS: Duration = Duration::from_secs(2);

/// Why a motion was not enacted. The reason is one that t + 1 operators gave alike. If their reasons
/// differ it is one of them, which may be a cheater's.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NotEnacted {
    /// This is final: no approval given so far can ever make the change.
    #[error("the motion was declined: {0}")]
    Declined(String),
    /// Some of our operators have not approved it. Those of others may still enact it.
    #[error(
        "not approved by {}: {reason}. The change is still made if enough other operators approve it",
        names(operators)
    )]
    Refused {
        /// Those that have refused.
        operators: Vec<OperatorId>,
        /// Why.
        reason: String,
    },
}

fn names(operators: &[OperatorId]) -> String {
    let names: Vec<_> = operators.iter().map(ToString::to_string).collect();
    names.join(", ")
}

/// What the operators have said of one attempt to enact a motion.
#[derive(Default)]
struct Tally {
    enacted: BTreeSet<OperatorId>,
    declined: usize,
    /// Of those that have declined or refused.
    reasons: BTreeMap<OperatorId, String>,
}

impl Tally {
    fn add(&mut self, operator: OperatorId, reply: &Reply) {
        if let Reply::Declined { reason, .. } | Reply::Refused { reason, .. } = reply {
            self.declined += usize::from(matches!(reply, Reply::Declined { .. }));
            self.reasons.insert(operator, reason.clone());
        } else {
            self.enacted.insert(operator);
        }
    }

    fn reason(&self, one_honest: usize) -> String {
        let reason = repeated(self.reasons.values(), one_honest);
        let reason = reason.or(self.reasons.values().next());
        reason.cloned().unwrap_or_default()
    }
}

/// The administrator of one or more operators. Clones share their connections.
#[derive(Clone)]
pub struct Admin {
    host: Host,
    cluster: Arc<Cluster>,
    known: Arc<KnownOperators>,
    committee: Committee,
    operators: Vec<OperatorId>,
    rpc: Arc<QuorumRpc<Reply>>,
    checks_time: bool,
    _connections: Arc<Vec<Task>>,
}

impl Admin {
    /// Speaks for each of these operators with its administrator's key.
    pub fn new(
        host: &Host,
        cluster: &Cluster,
        keys: BTreeMap<OperatorId, SecretKey>,
    ) -> Result<Self, Error> {
        let committee = Committee::of_size(cluster.operators.len()).ok_or(Error::Cluster)?;
        let rpc = QuorumRpc::new(host.clone(), committee);
        let operators = keys.keys().copied().collect();
        let mut connections = Vec::new();
        let known = Arc::new(KnownOperators::new(host, cluster));
        for (operator, key) in keys {
            if !committee.contains(operator) {
                return Err(Error::Cluster);
            }
            connections.push(host.spawn(keep_connected(
                host.clone(),
                known.clone(),
                operator,
                key,
                rpc.clone(),
            )));
        }
        let host = host.clone();
        let cluster = Arc::new(cluster.clone());
        Ok(Self {
            host,
            cluster,
            known,
            committee,
            operators,
            rpc,
            checks_time: false,
            _connections: Arc::new(connections),
        })
    }

    /// Speaks for every operator with one key.
    pub fn of_all(host: &Host, cluster: &Cluster, key: &SecretKey) -> Result<Self, Error> {
        let mut keys = BTreeMap::new();
        for (number, _) in (0..u8::MAX).zip(&cluster.operators) {
            keys.insert(OperatorId(number), key.clone());
        }
        Self::new(host, cluster, keys)
    }

    /// A clone whose operators refuse any motion after which a round could overrun its window.
    #[must_use]
    pub fn checking_time(&self) -> Self {
        Self {
            checks_time: true,
            ..self.clone()
        }
    }

    /// The operators' addresses and public keys, as they were given.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The operators that this administrator speaks for.
    pub fn operators(&self) -> &[OperatorId] {
        &self.operators
    }

    /// The number of operators, and the thresholds that follow from it.
    pub fn committee(&self) -> Committee {
        self.committee
    }

    /// Approves a motion, and waits until the log has enacted it. Repeating it does no harm. The
    /// outcome is taken on the word of t + 1 operators, or of all of ours if they are fewer.
    /// Workers may not have it yet: see [`Self::until_in_force`].
    ///
    /// If this is cancelled, the approvals stand for
    /// [some rounds](bulkhead_protocol::motion::APPROVAL_ROUNDS) more.
    pub async fn enact(&self, motion: Motion) -> Result<(), NotEnacted> {
        let motion_bytes = codec::encoded_bytes(&motion);
        if motion_bytes > MOTION_BYTES_MAX {
            let reason = format!("it is larger than {MOTION_BYTES_MAX} bytes");
            return Err(NotEnacted::Declined(reason));
        }
        let id = motion.id();
        let ours = self.host.rng().random();
        let is_answer = move |reply: &Reply| match reply {
            Reply::Enacted { motion } | Reply::Declined { motion, .. } => *motion == id,
            Reply::Refused { attempt, .. } => *attempt == ours,
            _ => false,
        };
        let request = if self.checks_time {
            Request::ApproveIfInTime {
                motion,
                attempt: ours,
            }
        } else {
            Request::Approve {
                motion,
                attempt: ours,
            }
        };
        let mut inquiry = self.rpc.ask(self.operators.clone(), &request, is_answer);
        // A long motion takes a while to judge, and each copy would add to that.
        if motion_bytes > MOTION_BYTES_MAX / 8 {
            inquiry = inquiry.pausing(timing::RESEND_MIN..=timing::RESEND_MAX);
        }
        let mut tally = Tally::default();
        while tally.enacted.len() < self.one_honest() {
            // A quorum that has not signed leaves too few, even with the cheaters among it.
            let is_final = tally.declined >= self.one_honest()
                || tally.reasons.len() >= self.committee.quorum();
            if is_final {
                return Err(NotEnacted::Declined(tally.reason(self.one_honest())));
            }
            let answer = if tally.enacted.len() + tally.reasons.len() == self.operators.len() {
                None
            } else if tally.reasons.len() >= self.one_honest() {
                self.host.timeout(WAIT_FOR_REFUSALS, inquiry.next()).await
            } else {
                // Fewer refusals could all be from cheaters.
                Some(inquiry.next().await)
            };
            let Some((operator, reply)) = answer else {
                return Err(NotEnacted::Refused {
                    operators: tally.reasons.keys().copied().collect(),
                    reason: tally.reason(self.one_honest()),
                });
            };
            // If it were asked again after a restart, an operator that has refused might sign.
            inquiry.excuse(operator);
            tally.add(operator, &reply);
        }

        if !tally.reasons.is_empty() {
            // Those that have refused it will see it enacted too.
            inquiry = self.rpc.ask(self.operators.clone(), &request, is_answer);
        }
        while tally.enacted.len() < self.enough_to_read_back() {
            let (operator, reply) = inquiry.next().await;
            tally.add(operator, &reply);
        }
        Ok(())
    }

    /// Enacts a change as the next of its kind. A schedule or a limit is made anew each time, and
    /// any other change only once.
    pub async fn change(&self, change: Change) -> Result<(), NotEnacted> {
        let mut serial = 0;
        if let Change::Reschedule { deployment, .. }
        | Change::Limit { deployment, .. }
        | Change::Expect { deployment, .. }
        | Change::Reshard { deployment, .. } = change
        {
            let next = |status: &Status| {
                let deployment = status.deployments.get(deployment as usize)?;
                Some(deployment.serials.next_for(&change))
            };
            serial = self.until(self.enough_to_read_back(), next).await;
        }
        self.enact(Motion { serial, change }).await
    }

    /// Lets a key read the log and every record. It may have been named before.
    pub async fn name_auditor(&self, key: &PublicKey) -> Result<(), NotEnacted> {
        let key = key.clone();
        self.change(Change::Auditor {
            key,
            is_named: true,
        })
        .await
    }

    /// The ids of the motions that some operators approve and the log has not enacted, each with those
    /// operators. It is the word of whichever of ours answers first.
    pub async fn proposals(&self) -> Vec<(Digest, Vec<OperatorId>)> {
        let is_answer = |reply: &Reply| matches!(reply, Reply::Proposals(_));
        let mut inquiry = self
            .rpc
            .ask(self.operators.clone(), &Request::Proposals, is_answer);
        loop {
            if let Reply::Proposals(proposals) = &*inquiry.next().await.1 {
                return proposals.clone();
            }
        }
    }

    /// Waits until an operator that approves the motion with this id has shown it.
    pub async fn proposal(&self, id: Digest) -> Motion {
        let is_answer = move |reply: &Reply| match reply {
            // A cheater could show a harmless motion under the id of another.
            Reply::Proposal { motion, encoded } if *motion == id => LIMITS
                .decode::<Motion>(encoded)
                .is_ok_and(|it| it.id() == id),
            _ => false,
        };
        let mut inquiry = self
            .rpc
            .ask(self.operators.clone(), &Request::Proposal(id), is_answer);
        loop {
            let Some((_, reply)) = self.host.timeout(timing::RETRY, inquiry.next()).await else {
                inquiry.repeat();
                continue;
            };
            if let Reply::Proposal { encoded, .. } = &*reply
                && let Ok(motion) = LIMITS.decode(encoded)
            {
                return motion;
            }
        }
    }

    /// Adds auctions to a round, from number `first` on, in as many motions as it takes.
    pub async fn list(
        &self,
        deployment: DeploymentId,
        round: u64,
        first: AuctionId,
        parameters: impl IntoIterator<Item = Vec<u64>>,
    ) -> Result<(), NotEnacted> {
        let parameters: Vec<_> = parameters.into_iter().collect();
        let at_once = Self::auctions_in_a_motion(parameters.first().map_or(0, Vec::len));
        for (chunk, some) in parameters.chunks(at_once).enumerate() {
            let first = first.saturating_add((chunk * at_once) as AuctionId);
            self.change(Change::List {
                deployment,
                round,
                first,
                parameters: some.to_vec(),
            })
            .await?;
        }
        Ok(())
    }

    /// How many [`Self::list`] lists at once, if each has so many words of parameters.
    pub fn auctions_in_a_motion(words: usize) -> usize {
        WORDS_IN_A_MOTION.div_ceil(1 + words)
    }

    /// Has the operators close a window now, and returns once a quorum (or all of ours, if they are
    /// fewer) say that they will. Of a quorum, enough are honest to carry the rest along.
    pub async fn close(&self, window: Window) {
        let is_answer = move |reply: &Reply| *reply == Reply::Closing(window);
        let mut inquiry = self
            .rpc
            .ask(self.operators.clone(), &Request::Close(window), is_answer);
        let mut closing = BTreeSet::new();
        while closing.len() < self.quorum() {
            let (operator, _) = inquiry.next().await;
            closing.insert(operator);
        }
    }

    /// Waits until the log that this administrator reads has every change that five operators had
    /// seen enacted before the call. It also waits until five have all that
    /// this log had, so that the next administrator reads at least as much.
    ///
    /// One that speaks for all operators reads from a quorum anyway.
    pub async fn catch_up(&self) {
        if self.operators.len() == self.committee.size() {
            return;
        }
        let nonce = self.host.rng().random();
        let is_answer = move |reply: &Reply| *reply == Reply::CaughtUp { nonce };
        let request = Request::CatchUp { nonce };
        let mut inquiry = self.rpc.ask(self.operators.clone(), &request, is_answer);
        let mut caught_up = BTreeSet::new();
        while caught_up.len() < self.quorum() {
            let (operator, _) = inquiry.next().await;
            caught_up.insert(operator);
        }
    }

    /// Waits until the workers of a quorum of operators act on the log's first `motions` motions.
    ///
    /// A worker that is cut off from its control node takes bids by the ledger that it has. So
    /// an earlier close stops bids only from here on, when the operators that may lack
    /// it are too few to sight a sheet.
    pub async fn until_in_force(&self, deployment: DeploymentId, motions: u64) {
        let is_in_force = |status: &Status| {
            let deployment = status.deployments.get(deployment as usize)?;
            (deployment.motions_in_force >= motions).then_some(())
        };
        self.agreed(is_in_force).await;
    }

    /// What each operator that answers in time says of itself.
    pub async fn statuses(&self, timeout: Duration) -> BTreeMap<OperatorId, Status> {
        self.survey(&Request::Status, self.operators.len(), timeout)
            .await
    }

    /// Sends a request that is answered with a status, and takes the answers until there are enough
    /// or the time is up.
    pub async fn survey(
        &self,
        request: &Request,
        enough: usize,
        timeout: Duration,
    ) -> BTreeMap<OperatorId, Status> {
        let is_answer = |reply: &Reply| matches!(reply, Reply::Status(_));
        let mut inquiry = self.rpc.ask(self.operators.clone(), request, is_answer);
        let mut statuses = BTreeMap::new();
        let gather = async {
            while statuses.len() < enough.min(self.operators.len()) {
                let (operator, reply) = inquiry.next().await;
                inquiry.excuse(operator);
                if let Reply::Status(status) = &*reply {
                    statuses.insert(operator, (**status).clone());
                }
            }
        };
        self.host.timeout(timeout, gather).await;
        statuses
    }

    /// Waits until t + 1 operators' statuses give the same answer, or all of ours if they are
    /// fewer.
    pub async fn agreed<T: PartialEq>(&self, read: impl Fn(&Status) -> Option<T>) -> T {
        self.until(self.one_honest(), read).await
    }

    /// Waits until the latest statuses of `times` operators give the same answer, or those of all
    /// of ours if they are fewer.
    pub async fn until<T: PartialEq>(
        &self,
        times: usize,
        read: impl Fn(&Status) -> Option<T>,
    ) -> T {
        let is_answer = |reply: &Reply| matches!(reply, Reply::Status(_));
        let mut inquiry = self
            .rpc
            .ask(self.operators.clone(), &Request::Status, is_answer);
        let mut latest = BTreeMap::new();
        loop {
            let Some((operator, reply)) = self.host.timeout(POLL, inquiry.next()).await else {
                inquiry.repeat();
                continue;
            };
            let Reply::Status(status) = &*reply else {
                continue;
            };
            latest.insert(operator, (**status).clone());
            let answers = latest.values().filter_map(&read);
            if let Some(answer) = repeated(answers, times.min(self.operators.len())) {
                return answer;
            }
        }
    }

    /// Waits until there is a deployment of this name.
    pub async fn deployment(&self, name: &str) -> DeploymentId {
        self.agreed(|status| Some(status.deployments.iter().find(|it| it.name == name)?.id))
            .await
    }

    /// Waits for the ceremony, and checks every operator's signature on its outcome.
    pub async fn genesis(&self) -> SignedGenesis {
        let is_answer = |reply: &Reply| matches!(reply, Reply::Log(Question::Genesis, _));
        let request = Request::Log(Question::Genesis);
        let mut inquiry = self.rpc.ask(self.operators.clone(), &request, is_answer);
        loop {
            let (_, reply) = inquiry.next().await;
            let Reply::Log(_, Answer::Genesis(genesis)) = &*reply else {
                continue;
            };
            // A cheater can make a genesis that verifies, under keys of its own.
            if genesis.statement.keys != self.cluster.first_keys() {
                continue;
            }
            if let Some(roster) = genesis.statement.roster()
                && genesis.verify(&roster)
            {
                return genesis.clone();
            }
        }
    }

    fn one_honest(&self) -> usize {
        self.committee.one_honest().min(self.operators.len())
    }

    /// How many must have seen a motion enacted, and how many are asked before the next, so that an
    /// honest one is among both. A separate administrator has only its own operators to go by.
    fn enough_to_read_back(&self) -> usize {
        if self.operators.len() == self.committee.size() {
            self.quorum()
        } else {
            self.one_honest()
        }
    }

    /// A quorum, or all that it speaks for if those are fewer.
    pub fn quorum(&self) -> usize {
        self.committee.quorum().min(self.operators.len())
    }
}

impl LogSource for Admin {
    fn host(&self) -> &Host {
        &self.host
    }

    fn latest_keys(&self) -> Vec<PublicKey> {
        self.known.cluster().keys()
    }

    fn log_operators(&self) -> Vec<OperatorId> {
        self.operators.clone()
    }

    async fn ask_about_log(&self, operator: OperatorId, question: Question) -> Answer {
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::Log(its, _) if *its == question);
        // Each repeat may cost a large answer.
        let mut inquiry = self
            .rpc
            .ask([operator], &Request::Log(question), is_answer)
            .pausing(timing::RESEND_MIN..=timing::RESEND_MAX);
        loop {
            if let Reply::Log(_, answer) = &*inquiry.next().await.1 {
                return answer.clone();
            }
        }
    }
}

async fn keep_connected(
    host: Host,
    known: Arc<KnownOperators>,
    operator: OperatorId,
    key: SecretKey,
    rpc: Arc<QuorumRpc<Reply>>,
) {
    loop {
        let contact = known.contact(operator);
        let dial = Dial {
            address: contact.control.clone(),
            key: key.clone(),
            peer: contact.key.clone(),
            limits: LIMITS,
            greeting: None,
        };
        tokio::select! {
            biased;
            () = known.until_replaced(operator, &contact) => rpc.disconnected(operator),
            () = converse(&host, &known, dial, operator, &rpc) => {}
        }
    }
}

async fn converse(
    host: &Host,
    known: &Arc<KnownOperators>,
    dial: Dial,
    operator: OperatorId,
    rpc: &QuorumRpc<Reply>,
) {
    let (sender, mut events) = host.dial(dial);
    let search = || Some(host.spawn(look_for_new_keys(host.clone(), known.clone())));
    let mut _searching = search();
    loop {
        match events.recv().await {
            Event::Connected => {
                _searching = None;
                rpc.connected(operator, sender.clone());
            }
            Event::Disconnected => {
                _searching = search();
                rpc.disconnected(operator);
            }
            Event::Frame(frame) => match LIMITS.decode(&frame) {
                Ok(Reply::Roster(history)) => known.learn(&history).await,
                Ok(reply) => rpc.deliver(operator, reply),
                Err(_) => {}
            },
        }
    }
}

/// An operator that cannot be reached may have another key or address by now.
async fn look_for_new_keys(host: Host, known: Arc<KnownOperators>) {
    let mut pause = timing::RETRY;
    loop {
        host.sleep(pause).await;
        let contacts = known.cluster().operators;
        futures::future::join_all(contacts.iter().map(|it| known.learn_from(&it.control))).await;
        pause = timing::RESEND_MAX.min(pause * 2);
    }
}
