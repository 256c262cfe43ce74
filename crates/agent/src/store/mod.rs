//! The agent's one way to its disk: journals on a [`Host`].
//!
//! One journal has the [`State`]: a snapshot, and then the [`Change`]s since. A change is durable before anybody sees
//! it. Once the changes outweigh the snapshot, the next *generation* begins with a new one. So a folder is as large as
//! what it knows, however long it has run.
//!
//! A market that the agent only reads has a state [beside](Store::beside) that, and shares the pages.
//!
//! What is large and never changes is on [`pages`] instead, which are read when they are asked for.

mod pages;
mod roll;
#[cfg(test)]
mod tests;

pub use pages::Shelf;
pub use roll::Roll;

use crate::model::state::{Change, State};
use anyhow::{Context, Result, anyhow};
use bulkhead_host::{Host, Journal};
use bulkhead_primitives::PublicKey;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicU64},
};
use tokio::sync::{Mutex, oneshot, watch};

/// The changes may outweigh a small snapshot by so much.
const SPARE_BYTES: usize = 16 << 10;

/// Clones share everything.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    host: Host,
    /// How the names of its state's journals begin.
    prefix: String,
    state: watch::Sender<State>,
    writer: Arc<Mutex<Writer>>,
    pages: Arc<Pages>,
    /// By market.
    beside: Mutex<BTreeMap<String, Store>>,
    failure: watch::Sender<Option<String>>,
}

struct Pages {
    prefix: String,
    /// The journals that hold them. Only one may be open under a name, so each is used under this lock.
    names: Arc<Mutex<BTreeSet<String>>>,
    /// Counts those that were written in the place of others.
    rewrites: AtomicU64,
}

struct Writer {
    journal: Journal,
    generation: u64,
    /// How many more bytes of changes this generation takes.
    room: usize,
}

fn prefix_of(first_key: &PublicKey) -> String {
    format!("agent-{:.16}-", first_key.to_string())
}

fn state_name(prefix: &str, generation: u64) -> String {
    format!("{prefix}state-{generation}")
}

fn encode(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok(serde_json::to_vec(value)?)
}

/// The parser's own message might quote a bid.
fn decode<T: DeserializeOwned>(record: &[u8]) -> Result<T> {
    serde_json::from_slice(record).map_err(|_| anyhow!("it is of another release"))
}

impl Writer {
    /// Durably begins a generation.
    async fn begin(host: &Host, prefix: &str, generation: u64, snapshot: Vec<u8>) -> Result<Self> {
        let (mut journal, _) = host.open_journal(&state_name(prefix, generation)).await?;
        let room = snapshot.len() + SPARE_BYTES;
        journal.append(snapshot.into());
        journal.sync().await?;
        Ok(Self {
            journal,
            generation,
            room,
        })
    }

    /// `None` if a crash has cut the generation short before its snapshot was durable.
    async fn resume(host: &Host, prefix: &str, generation: u64) -> Result<Option<(Self, State)>> {
        let (journal, records) = host.open_journal(&state_name(prefix, generation)).await?;
        let Some((snapshot, commits)) = records.split_first() else {
            return Ok(None);
        };
        let mut state: State = decode(snapshot)?;
        let mut room = snapshot.len() + SPARE_BYTES;
        for commit in commits {
            room = room.saturating_sub(commit.len());
            for change in decode::<Vec<Change>>(commit)? {
                state.apply(change);
            }
        }
        let writer = Self {
            journal,
            generation,
            room,
        };
        Ok(Some((writer, state)))
    }
}

impl Store {
    /// One folder may serve with several parties in turn. Each goes by its first key.
    pub async fn open(host: &Host, first_key: &PublicKey) -> Result<Self> {
        let prefix = prefix_of(first_key);
        let mut names = BTreeSet::from_iter(host.journals().await?);
        names.retain(|name| name.starts_with(&prefix));
        let pages = Pages {
            prefix: prefix.clone(),
            names: Arc::new(Mutex::new(names)),
            rewrites: AtomicU64::new(0),
        };
        Self::open_state(host, prefix, Arc::new(pages)).await
    }

    /// The store in which another market is read. It begins with what this one knows of that.
    pub async fn beside(&self, market: &str) -> Result<Self> {
        let mut open = self.0.beside.lock().await;
        if let Some(store) = open.get(market) {
            return Ok(store.clone());
        }
        let prefix = format!("{}{market}-", self.0.prefix);
        let store = Self::open_state(&self.0.host, prefix, self.0.pages.clone()).await?;
        open.insert(market.into(), store.clone());
        let known = self.state().other_markets.get(market).cloned();
        let is_new = store.state().market.name.is_empty();
        if let Some(mut market) = known.filter(|_| is_new) {
            market.orders.clear();
            let state = State {
                market,
                ..State::default()
            };
            store.replace(state).await?;
        }
        Ok(store)
    }

    async fn open_state(host: &Host, prefix: String, pages: Arc<Pages>) -> Result<Self> {
        let generation_of = |name: &String| {
            name.strip_prefix(&prefix)?
                .strip_prefix("state-")?
                .parse()
                .ok()
        };
        let names = host.journals().await?;
        let generations = BTreeSet::<u64>::from_iter(names.iter().filter_map(generation_of));
        let mut found = None;
        for generation in generations.into_iter().rev() {
            let name = state_name(&prefix, generation);
            if found.is_none() {
                let resumed = Writer::resume(host, &prefix, generation).await;
                found = resumed.with_context(|| {
                    format!(
                        "cannot use the folder journal-{name}. Without it, the agent reads its awards and loads again, \
                         and has no standing bids, tokens or webhook"
                    )
                })?;
                if found.is_some() {
                    continue;
                }
            }
            host.destroy_journal(&name).await?;
        }
        let (writer, state) = match found {
            Some(found) => found,
            None => {
                let state = State::default();
                (
                    Writer::begin(host, &prefix, 0, encode(&state)?).await?,
                    state,
                )
            }
        };
        Ok(Self(Arc::new(Shared {
            host: host.clone(),
            prefix,
            state: watch::Sender::new(state),
            writer: Arc::new(Mutex::new(writer)),
            pages,
            beside: Mutex::default(),
            failure: watch::Sender::new(None),
        })))
    }

    /// No change is made while this is held.
    pub fn state(&self) -> watch::Ref<'_, State> {
        self.0.state.borrow()
    }

    /// Waits until `look` finds something in the state.
    pub async fn until<T>(&self, mut look: impl FnMut(&State) -> Option<T>) -> T {
        let mut changes = self.0.state.subscribe();
        loop {
            if let Some(found) = look(&changes.borrow_and_update()) {
                return found;
            }
            // We hold the sender, so this cannot fail.
            changes.changed().await.ok();
        }
    }

    /// Makes all the changes that `draft` gives, or none. No other comes between its look at the state and them.
    pub async fn change<E: From<anyhow::Error>>(
        &self,
        draft: impl FnOnce(&State) -> Result<Vec<Change>, E>,
    ) -> Result<(), E> {
        let mut writer = self.0.writer.clone().lock_owned().await;
        let changes = draft(&self.state())?;
        if changes.is_empty() {
            return Ok(());
        }
        let store = self.clone();
        let committing = async move { store.commit(&mut writer, changes).await };
        Ok(self.write(committing).await?)
    }

    /// Waits for the change that is being written, if one is.
    pub async fn at_rest(&self) {
        drop(self.0.writer.lock().await);
    }

    /// For a change that does not depend on the state.
    pub async fn make(&self, change: Change) -> Result<()> {
        self.change(|_| Ok(vec![change])).await
    }

    /// Puts a whole state in the place of the present one, in one step. Its pages must be on disk.
    pub async fn replace(&self, state: State) -> Result<()> {
        let mut writer = self.0.writer.clone().lock_owned().await;
        let store = self.clone();
        let replacing = async move {
            store.renew(&mut writer, encode(&state)?).await?;
            store.0.state.send_replace(state);
            Ok(())
        };
        self.write(replacing).await
    }

    /// Ends once a write has failed. Every later one fails too, so the agent should end and be started again.
    pub async fn failed(&self) -> anyhow::Error {
        let mut failure = self.0.failure.subscribe();
        let reason = failure.wait_for(Option::is_some).await;
        anyhow!(reason.ok().and_then(|it| it.clone()).unwrap_or_default())
    }

    async fn commit(&self, writer: &mut Writer, changes: Vec<Change>) -> Result<()> {
        let record = encode(&changes)?;
        let must_erase = changes.iter().any(Change::erases_a_secret);
        writer.room = writer.room.saturating_sub(record.len());
        writer.journal.append(record.into());
        writer.journal.sync().await?;
        let apply = |state: &mut State| changes.into_iter().for_each(|it| state.apply(it));
        self.0.state.send_modify(apply);
        if writer.room == 0 || must_erase {
            let store = self.clone();
            let snapshot = self.0.host.compute(move || encode(&*store.state()));
            self.renew(writer, snapshot.await?).await?;
        }
        Ok(())
    }

    async fn renew(&self, writer: &mut Writer, snapshot: Vec<u8>) -> Result<()> {
        let Shared { host, prefix, .. } = &*self.0;
        let next = Writer::begin(host, prefix, writer.generation + 1, snapshot).await?;
        Ok(std::mem::replace(writer, next).journal.destroy().await?)
    }

    /// A write goes on if its caller hangs up. Otherwise the disk could hold what no answer shows.
    async fn write(&self, work: impl Future<Output = Result<()>> + Send + 'static) -> Result<()> {
        let (done, outcome) = oneshot::channel();
        let failure = self.0.failure.clone();
        let writing = async move {
            // A generation that failed to begin may be on the disk all the same, and would hide later changes.
            let earlier = failure.borrow().clone();
            let outcome = match earlier {
                Some(reason) => Err(anyhow!(reason)),
                None => work.await,
            };
            if let Err(error) = &outcome {
                failure.send_replace(Some(format!("{error:#}")));
            }
            done.send(outcome).ok();
        };
        self.0.host.spawn(writing).detach();
        outcome.await?
    }
}
