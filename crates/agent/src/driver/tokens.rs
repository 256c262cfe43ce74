//! Which of the colleagues' tokens count.

use crate::{
    model::{
        problem::Problem,
        state::Change,
        tokens::{Colleague, Tokens, hash, tombstone_name},
    },
    store::{Roll, Store},
};
use anyhow::Result;
use bulkhead_host::Host;
use std::{collections::BTreeSet, sync::Arc};
use tokio::sync::{Mutex, oneshot, watch};

pub struct TokenKeeper {
    host: Host,
    store: Store,
    /// Its lock is taken for any change.
    roll: Arc<Mutex<Roll>>,
    /// Their hashes. The store's other tokens are held.
    in_force: watch::Sender<BTreeSet<String>>,
}

impl TokenKeeper {
    pub fn open(host: Host, store: Store, roll: Roll) -> Result<Self> {
        let mut in_force = roll.read()?;
        let count = store.state().tokens.len();
        in_force.retain(|it| store.state().tokens.contains_key(it));
        if count > in_force.len() {
            tracing::warn!(
                path = "tokens-held",
                count = count - in_force.len(),
                "colleagues' tokens are from a copy of the folder, and may have been revoked since; resume them, or make new ones"
            );
        }
        Ok(Self {
            host,
            store,
            roll: Arc::new(Mutex::new(roll)),
            in_force: watch::Sender::new(in_force),
        })
    }

    pub fn in_force_and_held(&self) -> (Tokens, Tokens) {
        let all = self.store.state().tokens.clone();
        let in_force = self.in_force.borrow();
        all.into_iter()
            .partition(|(hash, _)| in_force.contains(hash))
    }

    pub fn holder(&self, token: &[u8]) -> Option<Colleague> {
        let hash = hash(token);
        let colleague = self.store.state().tokens.get(&hash).cloned();
        colleague.filter(|_| self.in_force.borrow().contains(&hash))
    }

    /// Waits until the token no longer counts.
    pub fn revoked(&self, token: &[u8]) -> impl Future<Output = ()> + use<> {
        let hash = hash(token);
        let mut in_force = self.in_force.subscribe();
        async move { drop(in_force.wait_for(|it| !it.contains(&hash)).await) }
    }

    /// For those that another folder has revoked.
    pub async fn revoke_if(&self, has_ended: impl Fn(&str) -> bool) -> Result<()> {
        let stays = |hash: &String| !has_ended(&tombstone_name(hash));
        if self.store.state().tokens.keys().all(stays) {
            return Ok(());
        }
        let remove = |tokens: &mut Tokens, held: &mut Tokens| {
            tokens.retain(|hash, _| stays(hash));
            held.retain(|hash, _| stays(hash));
            Ok(())
        };
        self.change(remove).await.map_err(Problem::into_error)
    }

    /// A change is on disk before it takes effect, so no restart brings a revoked token back.
    /// `edit` gets those in force, and those that are held. Any that it removes get tombstones.
    pub async fn change(
        &self,
        edit: impl FnOnce(&mut Tokens, &mut Tokens) -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        let roll = self.roll.clone().lock_owned().await;
        let (mut tokens, mut held) = self.in_force_and_held();
        edit(&mut tokens, &mut held)?;
        let hashes = BTreeSet::from_iter(tokens.keys().cloned());
        tokens.append(&mut held);
        let mut before = self.store.state().tokens.clone();
        before.retain(|hash, _| !tokens.contains_key(hash));
        let ended = before.keys().map(|it| tombstone_name(it)).collect();
        let changes = vec![Change::Ended(ended), Change::Tokens(tokens)];
        let store = self.store.clone();
        let in_force = self.in_force.clone();
        let (done, outcome) = oneshot::channel();
        let committing = async move {
            roll.write(&hashes)?;
            store.change(|_| anyhow::Ok(changes)).await?;
            in_force.send_replace(hashes);
            anyhow::Ok(())
        };
        // It goes on if the caller hangs up, or else this write could land on top of a later one.
        self.host
            .spawn_heavy(async move { done.send(committing.await).ok() })
            .detach();
        Ok(outcome.await.map_err(anyhow::Error::from)??)
    }
}
