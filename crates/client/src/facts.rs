//! What a bidder must take on the operators' word. It does so when t + 1 say the same, since one is
//! honest.

use crate::{
    Client, Error,
    quorum_rpc::{Answers, Inquiry, repeated},
};
use bulkhead_host::Host;
use bulkhead_mpc_core::{
    HeldPadKeys, PadKeys,
    output_keys::{self, HeldOutputKeys, OwnOutputKeys},
};
use bulkhead_primitives::{Committee, SecretKey, SeedEpoch, Shard, Window, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request, Welcome},
    facts_appeal::AgreedFacts,
    ledger::FormerKey,
    timing,
};
use std::{
    collections::{BTreeSet, btree_map::Entry},
    pin::pin,
    sync::Arc,
};

/// Honest operators that are behind in the log deny what is true, so a denial must last before the
/// user is told. Even then it is advice and never a verdict: asking again is always safe.
pub(crate) async fn welcome(
    host: &Host,
    committee: Committee,
    hello: Inquiry<Reply>,
) -> Result<Welcome, Error> {
    let give_up = host.now() + timing::SUSPECT_AFTER;
    let judge = |answers: &Answers<Reply>| {
        let welcomes = answers.values().filter_map(|reply| match &**reply {
            Reply::Welcome(welcome) => Some(&**welcome),
            _ => None,
        });
        let denials = answers.len() - welcomes.clone().count();
        if let Some(welcome) = repeated(welcomes, committee.one_honest()) {
            return Some(Ok(welcome.clone()));
        }
        let replaced = answers.values().filter(|it| ***it == Reply::KeyReplaced);
        if replaced.count() >= committee.one_honest() {
            return Some(Err(Error::KeyReplaced));
        }
        let unreadable = answers
            .values()
            .filter(|it| ***it == crate::UNSUPPORTED_HELLO);
        if unreadable.count() >= committee.quorum() {
            return Some(Err(Error::OtherRelease));
        }
        if denials >= committee.quorum() && host.now() > give_up {
            return Some(Err(Error::Unknown));
        }
        None
    };
    hello.until(judge).await
}

/// What the operators say of an epoch's pad keys.
enum KeysVerdict {
    Agreed(Arc<PadKeys>),
    Erased,
}

impl Client {
    /// Fetched once an epoch, and kept on disk for good. `None` if a quorum say that the epoch's
    /// seeds are gone. They are wanted for `shards`, which are of a round in that epoch.
    pub(crate) async fn pad_keys(
        &self,
        epoch: SeedEpoch,
        shards: impl Fn() -> BTreeSet<Shard>,
    ) -> Option<Arc<PadKeys>> {
        if let Some(keys) = self.kept_pad_keys(epoch) {
            return Some(keys);
        }
        let committee = self.committee();
        let host = &self.0.host;
        let give_up = host.now() + timing::SUSPECT_AFTER;
        let judge = |answers: &Answers<Reply>, facts: Option<&AgreedFacts>| {
            let mut held = Vec::new();
            for (operator, reply) in answers {
                if let Reply::PadKeys { keys, .. } = &**reply
                    && let Ok(keys) = codec::decode::<HeldPadKeys>(keys)
                {
                    held.push((*operator, keys));
                }
            }
            let shown = held.iter().map(|(operator, keys)| (*operator, keys));
            let matching = || facts?.pad_keys(&held, self.roster());
            if let Some(keys) = PadKeys::agreed(committee, shown).or_else(matching) {
                return Some(KeysVerdict::Agreed(Arc::new(keys)));
            }
            // As with a welcome, operators that are only behind deny it too, so a denial must last.
            let denials = answers.len() - held.len();
            if denials >= committee.quorum() && host.now() > give_up {
                return Some(KeysVerdict::Erased);
            }
            None
        };
        let is_answer =
            move |reply: &Reply| matches!(reply, Reply::PadKeys { epoch: of, .. } if *of == epoch);
        let mut inquiry = self.0.rpc.ask_all(&Request::PadKeys { epoch }, is_answer);
        let mut appeal = pin!(self.appeal_for_facts(shards));
        let mut answers = Answers::new();
        let mut facts = None;
        let verdict = loop {
            // Workers rule on one appeal of a party at a time, so calls must not each wait for their own.
            let kept = self.0.pad_keys_kept.notified();
            if let Some(keys) = self.kept_pad_keys(epoch) {
                return Some(keys);
            }
            tokio::select! {
                biased;
                () = kept => {}
                agreed = &mut appeal, if facts.is_none() => facts = Some(agreed),
                (operator, reply) = inquiry.next() => drop(answers.insert(operator, reply)),
            }
            if let Some(verdict) = judge(&answers, facts.as_ref()) {
                break verdict;
            }
        };
        let KeysVerdict::Agreed(keys) = verdict else {
            return None;
        };
        self.keep_pad_keys(epoch, &keys);
        Some(keys)
    }

    pub(crate) fn kept_pad_keys(&self, epoch: SeedEpoch) -> Option<Arc<PadKeys>> {
        self.0.pad_keys.lock().get(&epoch).cloned()
    }

    fn keep_pad_keys(&self, epoch: SeedEpoch, keys: &Arc<PadKeys>) {
        if let Entry::Vacant(entry) = self.0.pad_keys.lock().entry(epoch) {
            self.0.journal.keep_pad_keys(epoch, keys.clone());
            entry.insert(keys.clone());
            self.0.pad_keys_kept.notify_waiters();
        }
    }

    /// The keys to this party's private outputs in a window of this epoch.
    /// `None` if a disaster has destroyed them.
    pub(crate) async fn keys_to_outputs(
        &self,
        window: Window,
        epoch: SeedEpoch,
    ) -> Option<Arc<OwnOutputKeys>> {
        // The operators did not know the party's identity key then, so they used the seeds alone.
        if self.0.welcome.since > window {
            let keys = Arc::unwrap_or_clone(self.early_output_keys(epoch).await?);
            return Some(Arc::new(keys.in_window(window, self.roster())));
        }
        let former = FormerKey::reading(&self.0.welcome.former_keys, window);
        let mut ours = self.0.former_keys.iter();
        let key = ours.find(|key| Some(key.public()) == former);
        Some(self.output_keys(epoch, key.unwrap_or(&self.0.key)).await)
    }

    /// The operators have them for good, so they are not saved.
    async fn early_output_keys(&self, epoch: SeedEpoch) -> Option<Arc<OwnOutputKeys>> {
        if let Some(keys) = self.0.early_output_keys.lock().get(&epoch) {
            return Some(keys.clone());
        }
        let judge = |answers: &Answers<Reply>| {
            let mut held = Vec::new();
            for (operator, reply) in answers {
                if let Reply::EarlyOutputKeys { keys, .. } = &**reply
                    && let Ok(keys) = codec::decode::<HeldOutputKeys>(keys)
                {
                    held.push((*operator, keys));
                }
            }
            if answers.len() - held.len() >= self.committee().quorum() {
                return Some(None);
            }
            let shown = held.iter().map(|(operator, keys)| (*operator, keys));
            OwnOutputKeys::agreed(self.committee(), shown).map(Some)
        };
        let is_answer = move |reply: &Reply| match reply {
            Reply::EarlyOutputKeys { epoch: of, .. } => *of == epoch,
            _ => false,
        };
        let inquiry = self
            .0
            .rpc
            .ask_all(&Request::EarlyOutputKeys { epoch }, is_answer);
        let keys = Arc::new(inquiry.until(judge).await?);
        self.0.early_output_keys.lock().insert(epoch, keys.clone());
        Some(keys)
    }

    /// They take nothing but our identity key and the log's commitments, so they are not saved.
    async fn output_keys(&self, epoch: SeedEpoch, key: &SecretKey) -> Arc<OwnOutputKeys> {
        let name = (epoch, key.public().clone());
        if let Some(keys) = self.0.output_keys.lock().get(&name) {
            return keys.clone();
        }
        let judge = |answers: &Answers<Reply>| {
            let shown = answers.values().filter_map(|reply| match &**reply {
                Reply::SeedCommitments { commitments, .. } => Some(commitments),
                _ => None,
            });
            // With false commitments, our outputs would be decrypted to other values.
            let commitments = repeated(shown, self.committee().one_honest())?;
            output_keys::own(
                self.roster(),
                epoch,
                commitments,
                self.0.welcome.deployment,
                self.party(),
                key,
            )
        };
        let is_answer = move |reply: &Reply| match reply {
            Reply::SeedCommitments { epoch: of, .. } => *of == epoch,
            _ => false,
        };
        let request = Request::SeedCommitments { epoch };
        let inquiry = self.0.rpc.ask_all(&request, is_answer);
        let keys = Arc::new(inquiry.until(judge).await);
        self.0.output_keys.lock().insert(name, keys.clone());
        keys
    }
}
