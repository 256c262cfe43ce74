//! The links of a device, a recovery key or a registrar to the operators.

use super::{AccountError, AccountKeys, Amendment, RecoveryCode, directory::DirectoryReader};
use crate::{
    Error,
    quorum_rpc::{Answers, Inquiry, QuorumRpc, repeated},
    roster::KnownOperators,
};
use bulkhead_host::{Host, Limits, LinkKind, Task};
use bulkhead_primitives::{Committee, DeploymentId, Digest, OperatorId, Party, SecretKey};
use bulkhead_protocol::{
    account::{
        Acceptance, AccountEntry, AccountRecord, Backup, Declaration, KeyBytes, NewBackup, NewCode,
    },
    genesis::{Cluster, Contact},
    ledger::Rejection,
    registry::{AccountView, DirectoryPage, Lookup, RegistrarView, Reply, Request},
    suspension::{Decision, Measure, SuspensionsView},
    timing,
};
use rand::RngExt;
use std::{sync::Arc, time::Duration};

const LIMITS: Limits = Limits {
    kind: LinkKind::Registry,
    frame_bytes: 4 << 20,
    queue_bytes: 1 << 20,
};
const POLL: Duration = Duration::from_millis(100);

type Named = (Digest, Reply);

/// Reads and changes accounts. As with a [`Client`](crate::Client), no call gives up while too few operators answer.
pub struct Registry {
    host: Host,
    key: SecretKey,
    committee: Committee,
    rpc: Arc<QuorumRpc<Named>>,
    _connections: Vec<Task>,
}

impl Registry {
    /// The operators answer an account's recovery key and devices, and a registrar.
    pub fn connect(host: &Host, cluster: &Cluster, key: SecretKey) -> Result<Self, Error> {
        let committee = Committee::of_size(cluster.operators.len()).ok_or(Error::Cluster)?;
        let rpc = QuorumRpc::new(host.clone(), committee);
        let mut connections = Vec::new();
        let known = Arc::new(KnownOperators::new(host, cluster));
        for operator in committee.operators() {
            let staying = follow(
                host.clone(),
                operator,
                known.clone(),
                key.clone(),
                rpc.clone(),
            );
            connections.push(host.spawn(staying));
        }
        Ok(Self {
            host: host.clone(),
            key,
            committee,
            rpc,
            _connections: connections,
        })
    }

    /// `None` if the operators know no such account, or do not know our key. Those that are only behind say so
    /// too, so asking again is always safe.
    pub async fn account(&self, recovery_key: KeyBytes) -> Option<AccountView> {
        let request = Request::Accounts(vec![recovery_key]);
        let read = |reply: &Reply| match reply {
            Reply::Accounts(views) => views.first()?.clone(),
            _ => None,
        };
        self.agreed(&request, read).await
    }

    /// For a device: its account. `None` if the operators do not have the device in it.
    ///
    /// The record is older than `known` only if they keep showing that, as after a refounding that has lost
    /// changes. So never act with its keys without asking [`AccountKeys::has_replaced`].
    pub async fn own_account(&self, known: &AccountRecord) -> Option<AccountView> {
        let mut give_up = None;
        loop {
            let view = self.account(known.recovery_key).await?;
            AccountKeys::open(&view.record, &self.key)?;
            let now = self.host.now();
            if view.record.revision >= known.revision
                || now > *give_up.get_or_insert(now + timing::SUSPECT_AFTER)
            {
                return Some(view);
            }
            // Those who have answered are behind in the log.
            self.host.sleep(timing::RETRY).await;
        }
    }

    /// `None` as for [`Self::account`].
    pub async fn registrar(&self, deployment: &str) -> Option<RegistrarView> {
        let deployment = deployment.into();
        let read = |reply: &Reply| match reply {
            Reply::Registrar(view) => Some(view.clone()),
            _ => None,
        };
        self.agreed(&Request::Registrar { deployment }, read).await
    }

    /// The revoked parties of a key, each with its deployment's name. `None` if the operators do not know our
    /// key. Those of the previous release do not answer.
    pub async fn revocations(&self, key: KeyBytes) -> Option<Vec<(String, Party)>> {
        let read = |reply: &Reply| match reply {
            Reply::Revocations(parties) => Some(parties.clone()),
            _ => None,
        };
        self.agreed(&Request::Revocations(key), read).await
    }

    pub(super) async fn backup(&self, deployment: DeploymentId, party: Party) -> Option<Backup> {
        let read = |reply: &Reply| match reply {
            Reply::Backup(backup) => Some(backup.clone()),
            _ => None,
        };
        self.agreed(&Request::Backup(deployment, party), read).await
    }

    pub(super) async fn submit_backup(&self, new: NewBackup) -> Result<(), AccountError> {
        let is_kept = async || {
            let kept = self.backup(new.deployment, new.party).await;
            kept.as_ref() == Some(&new.backup)
        };
        let until_kept = async {
            while !is_kept().await {
                self.host.sleep(POLL).await;
            }
        };
        let entry = AccountEntry::Backup(new.clone().into());
        let reason = tokio::select! {
            biased;
            () = until_kept => return Ok(()),
            reason = self.press(Request::Submit(entry)) => reason,
        };
        // The ledger also refuses an entry that it has taken.
        (is_kept().await.then_some(())).ok_or(AccountError::Refused(reason))
    }

    /// As [`Client::directory`](crate::Client::directory).
    pub async fn directory(&self, deployment: DeploymentId, lookup: Lookup) -> DirectoryPage {
        let reader = DirectoryReader {
            host: &self.host,
            committee: self.committee,
            rpc: &self.rpc,
            answer_in: |(_, reply)| match reply {
                Reply::Directory(answer) => Some(answer),
                _ => None,
            },
        };
        let wrap = |request| Request::Directory(deployment, request);
        reader.read(lookup, wrap).await
    }

    /// Changes an account in what needs no registrar. It returns once nothing that a removed device signs from
    /// now on can count. For a new code, our key must be a device's, since the operators forget the old one.
    pub async fn amend(
        &self,
        code: &RecoveryCode,
        old: &AccountRecord,
        amendment: Amendment,
    ) -> Result<AccountView, AccountError> {
        let replaces_code = amendment.new_code.is_some();
        let declaration = code.amend(old, amendment, &mut self.host.rng())?;
        let revision = declaration.record.revision;
        let entry = if replaces_code {
            AccountEntry::NewCode(NewCode::new(declaration, &code.key()).into())
        } else {
            AccountEntry::Declared(declaration.into())
        };
        let outcome = self.submit(entry).await;
        if outcome == Err(AccountError::Refused(Rejection::Repeated.to_string())) {
            let reason = "the account has had another change meanwhile; look at it, and ask again if yours is missing";
            return Err(AccountError::Refused(reason.into()));
        }
        outcome?;
        loop {
            if let Some(view) = self.account(old.recovery_key).await
                && view.record.revision >= revision
                && view.memberships.iter().all(|it| it.are_former_keys_sealed)
            {
                return Ok(view);
            }
            self.host.sleep(POLL).await;
        }
    }

    /// Accepts a batch of applications with our key, all or none.
    pub async fn accept(
        &self,
        registrar: &RegistrarView,
        batch: Vec<Declaration>,
    ) -> Result<Vec<AccountView>, AccountError> {
        let signed_for = |genesis: &Digest| {
            let acceptance =
                Acceptance::new(genesis, registrar.deployment, batch.clone(), &self.key);
            AccountEntry::Accepted(acceptance)
        };
        // One gateway can put into the log what all others refuse for now. So they first judge a copy
        // that no ledger takes. They look at its signature last.
        let trial = signed_for(&Digest::of("trial of an acceptance", &registrar.genesis));
        match self.submit(trial).await {
            Err(AccountError::Refused(reason)) if is_only_unsigned(&reason) => {}
            outcome => return outcome,
        }
        let entry = signed_for(&registrar.genesis);
        match self.submit(entry.clone()).await {
            Err(AccountError::Refused(reason)) if !is_only_unsigned(&reason) => {
                // Those that had nothing against the copy may have passed this on.
                let enacting = self.until_enacted(&entry);
                let views = self.host.timeout(timing::STEP_TIMEOUT, enacting).await;
                views.ok_or(AccountError::Refused(reason))
            }
            outcome => outcome,
        }
    }

    /// For the deployment's registrar. `None` as for [`Self::account`].
    pub async fn suspensions(&self, deployment: DeploymentId) -> Option<SuspensionsView> {
        let read = |reply: &Reply| match reply {
            Reply::Suspensions(view) => Some(view.clone()),
            _ => None,
        };
        self.agreed(&Request::Suspensions(deployment), read).await
    }

    /// Suspends a party with our key, or lifts that. It returns once the log has the decision, or
    /// another that had the same effect.
    pub async fn decide(
        &self,
        registrar: &RegistrarView,
        party: Party,
        measure: Measure,
    ) -> Result<SuspensionsView, AccountError> {
        let deployment = registrar.deployment;
        let mut serial = 0;
        loop {
            let Some(view) = self.suspensions(deployment).await else {
                return Err(AccountError::Refused(
                    "that key is not the deployment's registrar".into(),
                ));
            };
            if view.decisions < serial {
                // Those who have answered are behind in the log.
                self.host.sleep(POLL).await;
                continue;
            }
            let mut in_force = view.in_force.iter();
            let is_suspended = in_force.any(|(of, it)| *of == party && it.until_round.is_none());
            if serial > 0 && is_suspended == (measure != Measure::Lift) {
                return Ok(view);
            }
            let decision = Decision {
                deployment,
                serial: view.decisions,
                party,
                measure: measure.clone(),
            };
            let signed = decision.sign(&registrar.genesis, &self.key);
            let reason = self.press(Request::Decide(signed.into())).await;
            if reason == Rejection::Repeated.to_string() {
                serial = view.decisions + 1;
            } else if reason != Rejection::OutOfTurn.to_string() {
                return Err(AccountError::Refused(reason));
            }
        }
    }

    /// Gives the entry's accounts once they have its records. A refusal is of this moment: an operator that keeps
    /// the entry could put it into the log when the reason has gone, unless one of its accounts has changed since.
    pub async fn submit(&self, entry: AccountEntry) -> Result<Vec<AccountView>, AccountError> {
        let reason = tokio::select! {
            biased;
            views = self.until_enacted(&entry) => return Ok(views),
            reason = self.press(Request::Submit(entry.clone())) => reason,
        };
        // The ledger also refuses an entry that it has taken.
        let views = self.enacted(&entry).await;
        views.ok_or(AccountError::Refused(reason))
    }

    /// The entry's accounts, if they have its records.
    async fn enacted(&self, entry: &AccountEntry) -> Option<Vec<AccountView>> {
        let records = Vec::from_iter(entry.declarations().iter().map(|it| it.record.clone()));
        let question = Request::Accounts(records.iter().map(|it| it.recovery_key).collect());
        let read = |reply: &Reply| {
            let Reply::Accounts(views) = reply else {
                return None;
            };
            let views = Vec::from_iter(views.iter().flatten().cloned());
            let is_ours = views.iter().map(|it| &it.record).eq(&records);
            is_ours.then_some(views)
        };
        self.vouched(&self.survey(&question).await, &read)
    }

    async fn until_enacted(&self, entry: &AccountEntry) -> Vec<AccountView> {
        loop {
            if let Some(views) = self.enacted(entry).await {
                return views;
            }
            self.host.sleep(POLL).await;
        }
    }

    /// Submits an entry again and again, until t + 1 operators refuse it alike twice in a row, or a
    /// quorum at once.
    async fn press(&self, submission: Request) -> String {
        let refusal = |reply: &Reply| match reply {
            Reply::Submitted(verdict) => verdict.clone().err(),
            _ => Some("the operators do not know this key".to_owned()),
        };
        let mut last_reason = None;
        loop {
            let answers = self.survey(&submission).await;
            let reason = self.vouched(&answers, &refusal);
            let mut replies = answers.values().map(|named| &named.1);
            let all_refuse = replies
                .all(|it| matches!(it, Reply::Submitted(Err(why)) if !is_only_unsigned(why)));
            if let Some(reason) = &reason
                && (all_refuse || is_only_unsigned(reason) || Some(reason) == last_reason.as_ref())
            {
                return reason.clone();
            }
            last_reason = reason;
            self.host.sleep(timing::HEDGE).await;
        }
    }

    fn ask(&self, request: &Request) -> Inquiry<Named> {
        let name = request.name();
        self.rpc.ask_all(request, move |(of, _)| *of == name)
    }

    /// The first quorum's answers.
    async fn survey(&self, request: &Request) -> Answers<Named> {
        let quorum = self.committee.quorum();
        let judge = |answers: &Answers<Named>| (answers.len() >= quorum).then(|| answers.clone());
        self.ask(request).until(judge).await
    }

    fn vouched<T: PartialEq>(
        &self,
        answers: &Answers<Named>,
        read: &impl Fn(&Reply) -> Option<T>,
    ) -> Option<T> {
        let shown = answers.values().filter_map(|named| read(&named.1));
        repeated(shown, self.committee.one_honest())
    }

    /// Honest operators that are behind in the log deny what is true, so a denial must last.
    async fn agreed<T: PartialEq>(
        &self,
        request: &Request,
        read: impl Fn(&Reply) -> Option<T>,
    ) -> Option<T> {
        let mut give_up = None;
        loop {
            let agreed = self.vouched(&self.survey(request).await, &read);
            let now = self.host.now();
            if agreed.is_some() || now > *give_up.get_or_insert(now + timing::SUSPECT_AFTER) {
                return agreed;
            }
            self.host.sleep(POLL).await;
        }
    }
}

fn is_only_unsigned(reason: &str) -> bool {
    reason == Rejection::Unsigned.to_string()
}

async fn follow(
    host: Host,
    operator: OperatorId,
    known: Arc<KnownOperators>,
    key: SecretKey,
    rpc: Arc<QuorumRpc<Named>>,
) {
    loop {
        let contact = known.contact(operator);
        tokio::select! {
            biased;
            () = known.until_replaced(operator, &contact) => rpc.disconnected(operator),
            () = stay_connected(&host, operator, &contact, &known, &key, &rpc) => return,
        }
    }
}

/// Goes on to the operator's next gateway whenever one is silent, since it may hang.
async fn stay_connected(
    host: &Host,
    operator: OperatorId,
    contact: &Contact,
    known: &KnownOperators,
    key: &SecretKey,
    rpc: &QuorumRpc<Named>,
) {
    let first = host.rng().random_range(0..contact.gateways.len().max(1));
    for address in contact.gateways.iter().cycle().skip(first) {
        known.learn_from(address).await;
        let connecting = host.connect(address, key, &contact.key, LIMITS);
        if let Some(Ok(mut link)) = host.timeout(timing::STEP_TIMEOUT, connecting).await {
            rpc.connected(operator, link.sender.clone());
            let patience = timing::LOG_ANSWER_TIMEOUT;
            while let Some(Some(frame)) = host.timeout(patience, link.receiver.recv()).await
                && let Ok(reply) = LIMITS.decode(&frame)
            {
                rpc.deliver(operator, reply);
            }
            rpc.disconnected(operator);
        }
        host.sleep(timing::RETRY).await;
    }
}
