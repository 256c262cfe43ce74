//! An administrator of one or more operators.
//!
//! In a deployment each operator has its own, and five of them approve the same motion. On one
//! machine a single key serves for all. Either way nothing here waits for an operator that may be
//! faulty.

use crate::{
    Error, log,
    quorum_rpc::{Answers, QuorumRpc, repeated},
};
use bulkhead_host::{Dial, Event, Host, Limits, LinkKind, Task};
use bulkhead_primitives::{
    AuctionId, Committee, DeploymentId, Digest, OperatorId, SecretKey, Window, codec,
};
use bulkhead_protocol::{
    admin::{FRAME_BYTES_MAX, MOTION_BYTES_MAX, Reply, Request, Status},
    genesis::{Cluster, Genesis, Unanimous},
    motion::{Change, Motion},
};
use bytes::Bytes;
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

/// The operators would not enact a motion.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the motion was declined: {reason}")]
pub struct Declined {
    /// The reason that t + 1 operators gave alike. If their reasons differ it is one of them, which
    /// may be a cheater's. A motion that is too large is declined without asking anyone.
    pub reason: String,
}

/// The administrator of one or more operators. Clones share their connections.
#[derive(Clone)]
pub struct Admin {
    host: Host,
    cluster: Arc<Cluster>,
    committee: Committee,
    operators: Vec<OperatorId>,
    rpc: Arc<QuorumRpc<Reply>>,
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
        for (operator, key) in keys {
            let contact = cluster
                .operators
                .get(operator.index())
                .ok_or(Error::Cluster)?;
            let address = contact.control.clone();
            let peer = contact.key.clone();
            let dial = Dial {
                address,
                key,
                peer,
                limits: LIMITS,
                greeting: None,
            };
            connections.push(host.spawn(keep_connected(host.clone(), dial, operator, rpc.clone())));
        }
        let host = host.clone();
        let cluster = Arc::new(cluster.clone());
        Ok(Self {
            host,
            cluster,
            committee,
            operators,
            rpc,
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

    /// The operators' addresses and public keys.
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

    /// Approves a motion, and waits until the log has enacted it. Repeating it does no harm.
    /// Motions that are under way together need different serial numbers. The outcome is taken on
    /// the word of t + 1 operators, or of all of ours if they are fewer.
    pub async fn enact(&self, motion: Motion) -> Result<(), Declined> {
        if codec::encode(&motion).len() > MOTION_BYTES_MAX {
            return Err(Declined {
                reason: format!("it is larger than {MOTION_BYTES_MAX} bytes"),
            });
        }
        let wanted = motion.serial;
        let is_answer = move |reply: &Reply| match reply {
            Reply::Enacted { serial } | Reply::Declined { serial, .. } => *serial == wanted,
            _ => false,
        };
        let judge = |answers: &Answers<Reply>| {
            let mut reasons = Vec::new();
            for reply in answers.values() {
                if let Reply::Declined { reason, .. } = &**reply {
                    reasons.push(reason);
                }
            }
            let enacted = answers.len() - reasons.len();
            if enacted >= self.one_honest() {
                return Some(Ok(()));
            }
            // Fewer refusals could all be from cheaters.
            if reasons.len() < self.one_honest() {
                return None;
            }
            let first = *reasons.first()?;
            let reason = repeated(reasons, self.one_honest()).unwrap_or(first);
            Some(Err(Declined {
                reason: reason.clone(),
            }))
        };
        self.rpc
            .ask(self.operators.clone(), &Request::Approve(motion), is_answer)
            .until(judge)
            .await
    }

    /// Enacts a change under a serial number that follows from it, so that administrators who make
    /// the same change need not agree on one. The same change is then made only once, ever.
    pub async fn change(&self, change: Change) -> Result<(), Declined> {
        self.enact(Motion {
            serial: Self::serial_of(&change),
            change,
        })
        .await
    }

    /// Adds auctions to a round, from number `first` on, in as many motions as it takes.
    pub async fn list(
        &self,
        deployment: DeploymentId,
        round: u64,
        first: AuctionId,
        parameters: impl IntoIterator<Item = Vec<u64>>,
    ) -> Result<(), Declined> {
        let parameters: Vec<_> = parameters.into_iter().collect();
        let auction_words = 1 + parameters.first().map_or(0, Vec::len);
        let at_once = WORDS_IN_A_MOTION.div_ceil(auction_words);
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

    /// The serial number under which [`Self::change`] enacts this change.
    pub fn serial_of(change: &Change) -> u64 {
        let digest = Digest::of("motion serial", change);
        let mut serial = 0;
        for byte in &digest.0[..6] {
            serial = serial << 8 | u64::from(*byte);
        }
        serial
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
    pub async fn genesis(&self) -> Unanimous<Genesis> {
        let is_answer = |reply: &Reply| matches!(reply, Reply::Genesis(_));
        let mut inquiry = self
            .rpc
            .ask(self.operators.clone(), &Request::Genesis, is_answer);
        loop {
            let (_, reply) = inquiry.next().await;
            let Reply::Genesis(genesis) = &*reply else {
                continue;
            };
            // A cheater can make a genesis that verifies, under keys of its own.
            if genesis.statement.keys != self.cluster.keys() {
                continue;
            }
            if let Some(roster) = genesis.statement.roster()
                && genesis.verify(&roster)
            {
                return genesis.clone();
            }
        }
    }

    /// Reads the log to its end. `take` is offered each encoded lot of final blocks, and gives the
    /// view that the log reaches if it accepts them. The end is where a quorum has nothing more
    /// that is accepted.
    pub async fn read_log(&self, take: impl FnMut(&[u8]) -> Option<u64>) {
        let ask = |tip| {
            let is_answer =
                move |reply: &Reply| matches!(reply, Reply::Log { after, .. } if *after == tip);
            let request = Request::Log { after: tip };
            self.rpc.ask(self.operators.clone(), &request, is_answer)
        };
        let finals: fn(&Reply) -> &[Bytes] = |reply| match reply {
            Reply::Log { finals, .. } => finals,
            _ => &[],
        };
        log::read_to_end(0, self.quorum(), ask, finals, take).await;
    }

    fn one_honest(&self) -> usize {
        self.committee.one_honest().min(self.operators.len())
    }

    fn quorum(&self) -> usize {
        self.committee.quorum().min(self.operators.len())
    }
}

async fn keep_connected(host: Host, dial: Dial, operator: OperatorId, rpc: Arc<QuorumRpc<Reply>>) {
    let (sender, mut events) = host.dial(dial);
    loop {
        match events.recv().await {
            Event::Connected => rpc.connected(operator, sender.clone()),
            Event::Disconnected => rpc.disconnected(operator),
            Event::Frame(frame) => {
                if let Ok(reply) = LIMITS.decode(&frame) {
                    rpc.deliver(operator, reply);
                }
            }
        }
    }
}
