//! The versions of the deployment's rule: rules RV1 and RV3 of `docs/protocol/governance.md`.
//!
//! One client serves them all. Each [`Client`] handle looks at one, and signs only in that one's rounds.

use crate::{Client, Error};
use bulkhead_engine::Engine;
use bulkhead_host::Host;
use bulkhead_primitives::Digest;
use bulkhead_protocol::{
    bidder::{Reply, Request},
    filter::Filter,
    motion::Program,
    rules::RulePlan,
    voucher::program_digest,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::OnceCell;

/// A version that has been fetched.
pub(crate) struct Rule {
    pub digest: Digest,
    pub program: Program,
    /// A filter names words of the parameters, which another version may use otherwise.
    pub followed: Mutex<Filter>,
    engine: OnceCell<Engine>,
}

/// By their digests. Clones share them.
#[derive(Clone)]
pub(crate) struct FetchedRules(Arc<Mutex<BTreeMap<Digest, Arc<Rule>>>>);

impl FetchedRules {
    pub fn new(first: Arc<Rule>) -> Self {
        Self(Arc::new(Mutex::new([(first.digest, first)].into())))
    }

    pub fn get(&self, digest: &Digest) -> Option<Arc<Rule>> {
        self.0.lock().get(digest).cloned()
    }

    fn add(&self, rule: Arc<Rule>) -> Arc<Rule> {
        self.0.lock().entry(rule.digest).or_insert(rule).clone()
    }
}

/// One that has been loaded too.
pub(crate) struct LoadedRule {
    pub rule: Arc<Rule>,
    pub engine: Engine,
}

impl Rule {
    pub fn new(program: Program) -> Arc<Self> {
        Arc::new(Self {
            digest: program_digest(&program),
            program,
            followed: Mutex::default(),
            engine: OnceCell::new(),
        })
    }

    /// `offered` is used only if it runs this very program.
    pub async fn load(
        self: Arc<Self>,
        host: &Host,
        offered: Option<Engine>,
    ) -> Result<Arc<LoadedRule>, Error> {
        let loading = async || {
            if let Some(engine) = offered.filter(|it| it.program().hash() == self.program.hash) {
                return Ok(engine);
            }
            let rule = self.clone();
            let loaded = host.compute(move || bulkhead_deployment::load(&rule.program));
            loaded
                .await
                .map_err(|error| Error::Program(error.to_string()))
        };
        let engine = self.engine.get_or_try_init(loading).await?.clone();
        Ok(Arc::new(LoadedRule { rule: self, engine }))
    }
}

impl Client {
    /// The versions that are known to have begun, or to begin with a certain round. What it says of a
    /// round that has not opened may change.
    pub fn rules(&self) -> Arc<RulePlan> {
        self.0.subscription.shards.rules()
    }

    /// A handle on the version that a round runs. This waits for the round to open.
    pub async fn under(&self, round: u64) -> Result<Self, Error> {
        self.looking_at(self.rule_of(round).await).await
    }

    /// A handle on the version or the offer that has this digest in a calendar.
    pub async fn under_program(&self, digest: Digest) -> Result<Self, Error> {
        self.looking_at(self.fetch_rule(digest).await).await
    }

    /// What stands for [this handle's version](Self::program) in a calendar.
    pub fn program_digest(&self) -> Digest {
        self.2.rule.digest
    }

    async fn looking_at(&self, rule: Arc<Rule>) -> Result<Self, Error> {
        let loaded = rule.load(&self.0.host, None).await?;
        Ok(Self(self.0.clone(), self.1, loaded, self.3))
    }

    /// This waits for the round to open.
    pub(crate) async fn rule_of(&self, round: u64) -> Arc<Rule> {
        let shards = &self.0.subscription.shards;
        shards.until_known(round, &self.0.rpc).await;
        self.fetch_rule(self.rules().of(round).program).await
    }

    /// `None` until the round's version has been fetched.
    pub(crate) fn known_rule_of(&self, round: u64) -> Option<Arc<Rule>> {
        let digest = self.rules().of(round).program;
        self.0.fetched_rules.get(&digest)
    }

    /// The journals may have withdrawals for the open rounds, which are signed anew if they find no room.
    pub(crate) async fn fetch_latest_rules(&self) {
        for version in self.0.welcome.rules.versions().iter().rev().take(2) {
            self.fetch_rule(version.program).await;
        }
    }

    async fn fetch_rule(&self, digest: Digest) -> Arc<Rule> {
        if let Some(rule) = self.0.fetched_rules.get(&digest) {
            return rule;
        }
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::Program(of, _) if *of == digest);
        let mut inquiry = self.0.rpc.ask_all(&Request::Program(digest), is_answer);
        loop {
            let (_, reply) = inquiry.next().await;
            let Reply::Program(_, program) = &*reply else {
                continue;
            };
            let rule = Rule::new(Program::clone(program));
            // One operator's word is nothing. The digest is that of t + 1.
            if rule.digest == digest {
                return self.0.fetched_rules.add(rule);
            }
        }
    }

    /// Fails unless this handle may sign in a round. This waits for the round to open.
    pub(crate) async fn check_rule_of(&self, round: u64) -> Result<(), Error> {
        let rule = self.rule_of(round).await;
        self.0.known_rule.check(rule.program.hash)?;
        // The caller has made its orders for this handle's program, and another may read them otherwise.
        if rule.digest != self.program_digest() {
            return Err(Error::OtherVersion(round));
        }
        Ok(())
    }
}
