//! Commonware's Simplex. No other module names its types.

mod calls;
mod clock;
mod gate;
#[cfg(test)]
mod golden;
#[cfg(test)]
mod order;
mod rules;
mod store;
mod wire;

pub(crate) use calls::{Call, Turn};
pub(crate) use rules::{Proof, Rules};
pub(crate) use store::Store;
pub(crate) use wire::FRAME_BYTES_MAX;

use crate::{BlockRef, Channel, Error, View, Vote};
use bulkhead_host::{DiskError, Host, Mesh, Task, commonware::Context};
use bulkhead_primitives::{OperatorId, SecretKey};
use bytes::Bytes;
use calls::Caller;
use clock::{ManualTime, Paced};
use commonware_codec::Encode;
use commonware_consensus::{
    Viewable,
    simplex::{
        self,
        config::{Floor, ForwardPolicy, SkipBudget, SkipPolicy},
        scheme::ed25519::Scheme,
        types::Artifact,
    },
    types::ViewDelta,
};
use commonware_cryptography::{blake3, certificate::Verifier as _};
use commonware_parallel::Sequential;
use commonware_runtime::{Handle, ReadOptions, Supervisor, buffer::paged::CacheRef};
use commonware_storage::journal::segmented::variable as journal;
use commonware_utils::{NZDuration, NZU16, NZUsize};
use gate::Gate;
use rules::{Certificate, Payload};
use std::{
    collections::BTreeSet,
    num::NonZeroUsize,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};
use tokio::sync::mpsc;

/// The unit of the engine's time. How long it really lasts is up to
/// [`Pacemaker`](crate::pacemaker::Pacemaker).
const TICK: Duration = Duration::from_secs(1);
const PARTITION: &str = "log-votes";
const BUFFER_BYTES: NonZeroUsize = NZUsize!(8192);

fn page_cache() -> CacheRef {
    CacheRef::new(NZU16!(4084), NZUsize!(16))
}

/// A running engine. Dropping it stops it.
pub(crate) struct Engine {
    rules: Rules,
    view: Arc<AtomicU64>,
    calls: mpsc::UnboundedReceiver<Call>,
    actors: Actors,
    gate: Task<Result<(), DiskError>>,
}

/// Simplex's own tasks, and the ways into them.
struct Actors {
    time: Arc<ManualTime>,
    inlets: [wire::Inlet; 3],
    handle: Handle<()>,
}

impl Engine {
    /// Starts to vote above `tip`, which has this certificate unless it is the epoch's genesis.
    /// If it `holds_votes`, it sends none itself, and only tells of them by [`Call::Voted`].
    #[expect(clippy::too_many_arguments)]
    pub fn start(
        host: &Host,
        store: Store,
        rules: &Rules,
        key: &SecretKey,
        mesh: &Mesh,
        tip: BlockRef,
        certificate: Option<&Bytes>,
        holds_votes: bool,
    ) -> Self {
        let (caller, calls) = mpsc::unbounded_channel();
        let disk = store.host();
        let (mut gate, keeping) = Gate::new(host.clone(), store, mesh.clone(), caller.clone());
        gate.holds_votes = holds_votes;
        let view = Arc::<AtomicU64>::default();
        let caller = Caller {
            rules: rules.clone(),
            gate,
            calls: caller,
            view: view.clone(),
        };
        let floor = certificate.and_then(|certificate| rules.decode(certificate));
        let floor = floor.map_or(
            Floor::Genesis(blake3::Digest(tip.digest.0)),
            Floor::Finalized,
        );
        let actors = Actors::start(&disk, &caller, key, floor);
        Self {
            rules: rules.clone(),
            view,
            calls,
            actors,
            gate: host.spawn(keeping),
        }
    }

    /// The engine is in this view or a later one. Its call to say so may come a flush later.
    pub fn view(&self) -> View {
        self.view.load(SeqCst)
    }

    /// A tick that is meant for a view which the engine has left would time out the next one's
    /// leader.
    pub fn tick(&self, meant_for: View) {
        if self.view() <= meant_for {
            self.actors.time.advance(TICK);
        }
    }

    pub fn hear(&self, from: OperatorId, channel: Channel, frame: Bytes) {
        self.actors.inlets[channel as usize].push(from, frame);
    }

    /// Passes on a finalization that came to us while catching up.
    pub fn hear_of_final(&self, from: OperatorId, certificate: &Bytes) {
        if let Some(finalization) = self.rules.decode(certificate) {
            self.hear(
                from,
                Channel::Certificates,
                Certificate::Finalization(finalization).encode(),
            );
        }
    }

    /// Cancelling this loses nothing.
    pub async fn call(&mut self) -> Result<Call, Error> {
        tokio::select! {
            biased;
            Some(call) = self.calls.recv() => Ok(call),
            outcome = &mut self.gate => Err(outcome.map_or_else(Error::from, |()| Error::Stopped)),
            _ = &mut self.actors.handle => Err(Error::Stopped),
        }
    }

    /// Stops voting. What was signed already still goes out, and the task ends once the store is
    /// closed.
    pub fn stop(self) -> Task<Result<(), DiskError>> {
        self.gate
    }
}

impl Actors {
    fn start(disk: &Host, caller: &Caller, key: &SecretKey, floor: Floor<Scheme, Payload>) -> Self {
        let rules = &caller.rules;
        let config = simplex::Config {
            scheme: rules.signer(key),
            elector: rules.clone(),
            blocker: caller.clone(),
            automaton: caller.clone(),
            relay: caller.clone(),
            reporter: caller.clone(),
            track_historical_votes: false,
            strategy: Sequential,
            partition: PARTITION.into(),
            mailbox_size: NZUsize!(256),
            epoch: rules.engine_epoch(),
            floor,
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: page_cache(),
            leader_timeout: TICK,
            certification_timeout: 2 * TICK,
            timeout_retry: TICK,
            view_retention: ViewDelta::new(8),
            // For a leader that gives up or proposes nonsense. Who is inactive we judge ourselves.
            skip: SkipPolicy::Enabled {
                timeout: u32::MAX * TICK,
                budget: SkipBudget::Participants,
            },
            fetch_timeout: NZDuration!(2 * TICK),
            fetch_retry_delay: TICK,
            forward: ForwardPolicy::Disabled,
        };
        let time = Arc::<ManualTime>::default();
        let runtime = Paced {
            inner: Context::new(disk).child("simplex"),
            time: time.clone(),
        };
        let [votes, certificates, resolver] =
            [Channel::Votes, Channel::Certificates, Channel::Resolver]
                .map(|channel| wire::connect(rules, &caller.gate, channel));
        let handle =
            simplex::Engine::new(runtime, config).start(votes.1, certificates.1, resolver.1);
        Self {
            time,
            inlets: [votes.0, certificates.0, resolver.0],
            handle,
        }
    }
}

impl Drop for Actors {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

/// The votes that our disk knows we cast in one consensus epoch.
pub(crate) struct Memory {
    /// Votes up to this view are of no more consequence, and may have been pruned.
    settled: View,
    votes: BTreeSet<Vote>,
}

impl Memory {
    pub fn empty(settled: View) -> Self {
        Self {
            settled,
            votes: BTreeSet::new(),
        }
    }

    /// Reads the engine's journal. The engine must not be running.
    pub async fn read(store: &Store, rules: &Rules, archived: View) -> Result<Self, Error> {
        let mut memory = Self::empty(archived);
        let note = |artifact: Artifact<Scheme, Payload>| {
            let view = rules.view(artifact.view());
            match artifact {
                Artifact::Notarize(_) => memory.votes.extend([Vote::Notarize(view)]),
                Artifact::Nullify(_) => memory.votes.extend([Vote::Nullify(view)]),
                Artifact::Finalize(_) => memory.votes.extend([Vote::Finalize(view)]),
                Artifact::Finalization(_) => memory.settled = memory.settled.max(view),
                _ => {}
            }
        };
        replay_journal(store, rules, note).await?;
        Ok(memory)
    }

    /// The notarizations and finalizations in that journal. Each is written before any vote that follows from it.
    pub async fn certificates(store: &Store, rules: &Rules) -> Result<Vec<Bytes>, Error> {
        let mut all = Vec::new();
        let note = |artifact| match artifact {
            Artifact::Notarization(it) => all.push(Certificate::Notarization(it).encode()),
            Artifact::Finalization(it) => all.push(Certificate::Finalization(it).encode()),
            _ => {}
        };
        replay_journal(store, rules, note).await?;
        Ok(all)
    }

    /// The highest view in which we may have voted.
    pub fn highest(&self) -> View {
        let views = self.votes.iter().map(|vote| vote.view());
        views.fold(self.settled, View::max)
    }

    pub fn has_forgotten(&self, vote: Vote) -> bool {
        vote.view() > self.settled && !self.votes.contains(&vote)
    }
}

async fn replay_journal(
    store: &Store,
    rules: &Rules,
    mut take: impl FnMut(Artifact<Scheme, Payload>),
) -> Result<(), Error> {
    let damaged = |error: commonware_storage::journal::Error| Error::Damaged(error.to_string());
    let config = journal::Config {
        partition: PARTITION.into(),
        compression: None,
        codec_config: rules.verifier().certificate_codec_config(),
        page_cache: page_cache(),
        write_buffer: BUFFER_BYTES,
    };
    let runtime = Context::new(&store.host()).child("votes");
    let journal = journal::Journal::<_, Artifact<Scheme, Payload>>::init(runtime, config)
        .await
        .map_err(damaged)?;
    let mut replay = journal
        .replay(0, 0, BUFFER_BYTES, ReadOptions::DONT_CACHE)
        .await
        .map_err(damaged)?;
    while let Some(item) = replay.next().await {
        let (.., artifact) = item.map_err(damaged)?;
        take(artifact);
    }
    replay.finish().map_err(damaged)?;
    Ok(())
}
