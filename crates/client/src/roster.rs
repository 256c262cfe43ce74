//! Following the changes of the operators' keys: rule Y9.

use crate::{Client, Error};
use bulkhead_host::{Condition, DiskError, Host};
use bulkhead_primitives::{Committee, Digest, LiveRoster, OperatorId, Roster, codec};
use bulkhead_protocol::{
    genesis::{Cluster, Contact},
    roster::{
        Directory, HISTORY_BYTES_MAX, RosterHistory, RosterReply, RosterRequest, SignedRotation,
    },
    timing,
};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
};
use tokio::sync::Notify;

/// What a bidder or an administrator knows of the operators.
pub(crate) struct KnownOperators {
    host: Host,
    /// Has the latest history. Without it, each start would trust the retired keys again.
    journal: Option<String>,
    state: Mutex<State>,
    /// Held from a check until its outcome is saved and in force.
    learning: tokio::sync::Mutex<()>,
    changed: Notify,
    roster: OnceLock<LiveRoster>,
}

struct State {
    directory: Directory,
    /// Those who have welcomed us under the keys that we know.
    welcomers: BTreeSet<OperatorId>,
    has_had_quorum: bool,
    may_be_misled: bool,
}

impl KnownOperators {
    /// It keeps nothing on a disk.
    pub fn new(host: &Host, cluster: &Cluster) -> Self {
        Self {
            host: host.clone(),
            journal: None,
            state: Mutex::new(State {
                directory: Directory::new(cluster.clone()),
                welcomers: BTreeSet::new(),
                has_had_quorum: false,
                may_be_misled: false,
            }),
            learning: Default::default(),
            changed: Notify::new(),
            roster: OnceLock::new(),
        }
    }

    pub async fn open(host: &Host, cluster: &Cluster) -> Result<Self, DiskError> {
        let name = format!(
            "roster-{:.16}",
            Digest::of("founders", &cluster.first_keys()).to_string()
        );
        let mut known = Self::new(host, cluster);
        if host.check_journal(&name).await? != Condition::Absent
            && let Some(record) = host.open_journal(&name).await?.1.pop()
            && let Ok(history) = codec::decode(&record)
        {
            known.state.get_mut().directory.learn(&history);
        }
        known.journal = Some(name);
        Ok(known)
    }

    /// The same keys, for a client that has heard nobody yet.
    pub fn afresh(&self) -> Self {
        let mut fresh = Self::new(&self.host, &self.cluster());
        fresh.state.get_mut().directory = self.state.lock().directory.clone();
        fresh.journal.clone_from(&self.journal);
        fresh
    }

    pub fn may_be_misled(&self) -> bool {
        self.state.lock().may_be_misled
    }

    pub fn cluster(&self) -> Cluster {
        self.state.lock().directory.cluster().clone()
    }

    pub fn history(&self) -> RosterHistory {
        self.state.lock().directory.history().clone()
    }

    pub fn contact(&self, operator: OperatorId) -> Contact {
        self.state.lock().directory.cluster().operators[operator.index()].clone()
    }

    /// The roster that follows from the founders', now and after every later change.
    pub fn roster(&self, founders: Roster) -> LiveRoster {
        let state = self.state.lock();
        let roster = self.roster.get_or_init(|| founders.into());
        advance(roster, state.directory.history());
        roster.clone()
    }

    /// An honest gateway sends its history before its welcome.
    pub fn note_welcome(&self, operator: OperatorId) {
        let mut state = self.state.lock();
        state.welcomers.insert(operator);
        let committee = Committee::of_size(state.directory.cluster().operators.len());
        state.has_had_quorum |= committee.is_some_and(|it| state.welcomers.len() >= it.quorum());
    }

    /// Takes a history from anybody.
    pub async fn learn(&self, history: &RosterHistory) {
        let _learning = self.learning.lock().await;
        let mut directory = self.state.lock().directory.clone();
        if !directory.learn(history) {
            return;
        }
        if let Err(error) = self.save(history).await {
            tracing::warn!(%error, "cannot save the operators' new keys");
        }
        tracing::debug!(path = "roster-learnt", serial = directory.serial());
        let mut state = self.state.lock();
        let before = state.directory.cluster().keys();
        let after = directory.cluster().keys();
        let welcomers = state.welcomers.len();
        state
            .welcomers
            .retain(|it| before[it.index()] == after[it.index()]);
        // We believe what t + 1 say. A key that was retired long ago and t cheaters are so many.
        if state.welcomers.len() < welcomers && !state.has_had_quorum {
            state.may_be_misled = true;
        }
        state.directory = directory;
        if let Some(roster) = self.roster.get() {
            advance(roster, history);
        }
        self.changed.notify_waiters();
    }

    /// Takes the history of whoever is at an address.
    pub async fn learn_from(&self, address: &str) {
        if let Some(reply) = ask(&self.host, address, &RosterRequest::History).await {
            self.learn(&reply.history).await;
        }
    }

    async fn save(&self, history: &RosterHistory) -> Result<(), DiskError> {
        let Some(name) = &self.journal else {
            return Ok(());
        };
        let (mut journal, _) = self.host.open_journal(name).await?;
        journal.append(codec::encode(history));
        journal.sync().await
    }

    /// Waits until the operator has another key than this contact's.
    pub async fn until_replaced(&self, operator: OperatorId, contact: &Contact) {
        self.until(|state| {
            state.directory.cluster().operators[operator.index()].key != contact.key
        })
        .await;
    }

    /// Does the work, unless it turns out that a retired key may have told us what we believe.
    pub async fn unless_misled(&self, work: impl Future<Output = ()>) {
        tokio::select! {
            biased;
            () = self.until(|state| state.may_be_misled) => {
                tracing::warn!(path = "retired-key-heard", "a retired key has answered for an operator, so this client stops");
            }
            () = work => {}
        }
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        loop {
            let changed = self.changed.notified();
            if holds(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }
}

impl Client {
    /// Whether it has stopped because a key that answered before a quorum did has proved retired. A new
    /// client on the same folder goes on under the present keys.
    pub fn may_be_misled(&self) -> bool {
        self.0.operators.may_be_misled()
    }
}

fn advance(roster: &LiveRoster, history: &RosterHistory) {
    if let Some(latest) = history.roster_at(roster.of_founders(), history.changes.len()) {
        roster.advance(&latest);
    }
}

async fn ask(host: &Host, address: &str, request: &RosterRequest) -> Option<RosterReply> {
    let asking = host.ask_about_roster(address, codec::encode(request), HISTORY_BYTES_MAX);
    codec::decode_within(&asking.await?, 4 * HISTORY_BYTES_MAX).ok()
}

/// Puts a request to every control node, and learns from the replies. It gives each one's refusal, if
/// any. Once a quorum has answered, the rest have only a moment.
async fn ask_all(
    host: &Host,
    directory: &mut Directory,
    request: &RosterRequest,
) -> BTreeMap<usize, Option<String>> {
    let contacts = directory.cluster().operators.clone();
    let ask_one = async |(index, contact): (usize, Contact)| {
        let mut reply = ask(host, &contact.control, request).await;
        // A bidder may be let through to gateways only.
        if let (None, RosterRequest::History, Some(gateway)) =
            (&reply, request, contact.gateways.first())
        {
            reply = ask(host, gateway, request).await;
        }
        Some((index, reply?))
    };
    let quorum = contacts.len() - faults(&contacts);
    let mut asking: FuturesUnordered<_> = contacts.into_iter().enumerate().map(ask_one).collect();
    let mut refusals = BTreeMap::new();
    let mut patience = timing::STEP_TIMEOUT * 2;
    while let Some(Some(answer)) = host.timeout(patience, asking.next()).await {
        if let Some((index, reply)) = answer {
            directory.learn(&reply.history);
            refusals.insert(index, reply.refusal);
        }
        if refusals.len() >= quorum {
            patience = timing::HEDGE;
        }
    }
    refusals
}

fn faults<T>(operators: &[T]) -> usize {
    Committee::of_size(operators.len()).map_or(0, Committee::faults)
}

/// Brings a cluster file up to date, as far as the operators that answer know.
pub async fn latest(host: &Host, cluster: Cluster) -> Result<Directory, Error> {
    let mut directory = Directory::new(cluster);
    loop {
        let serial = directory.serial();
        let answers = ask_all(host, &mut directory, &RosterRequest::History)
            .await
            .len();
        // A change may have given an operator another address.
        if directory.serial() > serial {
            continue;
        }
        if answers <= faults(&directory.cluster().operators) {
            return Err(Error::Unanswered);
        }
        return Ok(directory);
    }
}

/// Submits a rotation until its new key is in the history. Repeating this does no harm. It fails with
/// a reason that t + 1 control nodes give alike.
pub async fn rotate(
    host: &Host,
    cluster: Cluster,
    signed: SignedRotation,
) -> Result<Directory, String> {
    let rotation = signed.rotation.clone();
    let request = RosterRequest::Rotate(signed.into());
    let mut directory = Directory::new(cluster);
    // Those that are behind in the log refuse too, so a refusal must last.
    let give_up = host.now() + timing::SUSPECT_AFTER;
    loop {
        let refusals = ask_all(host, &mut directory, &request).await;
        let mut changes = directory
            .history()
            .changes
            .iter()
            .map(|it| &it.certificate.statement);
        if changes.any(|it| it.operator == rotation.operator && it.key == rotation.to) {
            return Ok(directory);
        }
        let one_honest = faults(&directory.cluster().operators) + 1;
        if let Some(reason) = crate::quorum_rpc::repeated(refusals.values().flatten(), one_honest)
            && host.now() > give_up
        {
            return Err(reason.clone());
        }
        host.sleep(timing::RETRY).await;
    }
}
