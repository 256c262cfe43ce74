//! Fetching an image from the peers, a piece at a time.

use crate::{
    Error, NodeContext,
    endpoint::{Endpoint, Inbound},
    message::ControlMessage,
    snapshot_store::{Certified, load_starting, store_snapshot},
};
use bulkhead_consensus::{
    ColdLog,
    refounding::{read_whole_log, whole_after},
};
use bulkhead_host::{Fetcher, Host, InOrder, Latest, Mesh, Overlap, Task};
use bulkhead_primitives::{Certificate, Digest, OperatorId, Roster, Signed, codec};
use bulkhead_protocol::{
    genesis::SignedGenesis,
    roster::Directory,
    snapshot::{Download, Image, Piece, SnapshotId, Summary},
    timing,
};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// How long one peer has to itself. It doubles with each that fails, or on a slow link the repeats
/// would crowd out the answer.
const PATIENCE_MIN: Duration = Duration::from_millis(200);
const PATIENCE_MAX: Duration = Duration::from_secs(5);

/// A task asks for the pieces, and whoever reads the endpoint brings them, from any peer.
pub(crate) struct ImageFetch {
    download: Arc<Latest<Download>>,
    _asking: Task,
}

impl ImageFetch {
    pub fn begin(id: SnapshotId, context: &NodeContext, endpoint: &Endpoint) -> Self {
        let host = &context.host;
        let download = Arc::new(Latest::new(Download::new(id)));
        let peers = context.peers().collect();
        let asker = Asker {
            host: host.clone(),
            mesh: endpoint.mesh(),
            download: download.clone(),
            patience: Mutex::new(PATIENCE_MIN),
        };
        let _asking = host.spawn(asker.keep_asking(peers));
        Self { download, _asking }
    }

    /// Turns to another image. The peers that have failed us stay at the back.
    pub fn switch_to(&self, id: SnapshotId) {
        self.download.update(|it| *it = Download::new(id));
    }

    /// Gives the image once it is whole.
    pub fn take(&self, piece: Piece) -> Option<Image> {
        self.download
            .update(|it| it.take(piece).then(|| it.image())?)
    }
}

struct Asker {
    host: Host,
    mesh: Mesh,
    download: Arc<Latest<Download>>,
    patience: Mutex<Duration>,
}

impl Asker {
    async fn keep_asking(self, peers: Vec<OperatorId>) {
        let fetch = InOrder {
            sources: peers,
            overlap: Overlap::OneAtATime,
            pause: Duration::ZERO,
            attempt: |_, peer| self.draw_on(peer),
        };
        Fetcher::new(&self.host, &fetch).run().await
    }

    /// A peer has its turn for as long as the pieces come in time.
    async fn draw_on(&self, peer: OperatorId) -> Option<()> {
        let question = |download: &Download| (download.id().digest, download.wanted());
        loop {
            let (image, number) = self.download.read(question);
            let want = ControlMessage::WantPiece { image, number };
            self.mesh.send(peer, codec::encode(&want));
            let patience = *self.patience.lock();
            let has_come = self.download.until(|it| question(it) != (image, number));
            if self.host.timeout(patience, has_come).await.is_none() {
                *self.patience.lock() = PATIENCE_MAX.min(2 * patience);
                return None;
            }
            *self.patience.lock() = PATIENCE_MIN;
        }
    }
}

/// The image that the genesis names, from the disk or else from the peers. Every node keeps it,
/// since an audit of the whole log begins there.
pub(crate) async fn starting_image(
    id: SnapshotId,
    context: &NodeContext,
    endpoint: &mut Endpoint,
) -> Result<Image, Error> {
    let host = &context.host;
    if let Some(image) = load_starting(host, id).await? {
        return Ok(image);
    }
    let fetch = ImageFetch::begin(id, context, endpoint);
    loop {
        // Whoever else calls meanwhile calls again.
        if let Inbound::Peer(_, message) = endpoint.next().await
            && let ControlMessage::Piece(piece) = *message
            && let Some(image) = fetch.take(piece)
        {
            store_snapshot(host, &image).await?;
            return Ok(image);
        }
    }
}

/// The snapshot from which the node starts. `None` if it can replay the whole log instead.
///
/// If its own is damaged, and the log's first blocks are not on the disk, this waits for the cold store or for
/// a peer's snapshot, whichever can be had.
pub(crate) async fn latest_snapshot(
    genesis: &SignedGenesis,
    context: &NodeContext,
    endpoint: &mut Endpoint,
) -> Result<Option<Certified>, Error> {
    let host = &context.host;
    let own = Certified::load(host).await?;
    let view_min = whole_after(host).await?;
    if own.is_some() || view_min == 0 {
        return Ok(own);
    }
    let founders = genesis.statement.roster();
    let roster = founders.and_then(|it| genesis.history.verify(&it));
    let roster = roster.ok_or(Error::Damaged("genesis"))?;
    let mut replacement = Replacement {
        roster: roster.clone(),
        directory: Directory::new(context.config.cluster.clone()),
        view_min,
        fetching: None,
    };
    loop {
        if let Some(retention) = &context.config.retention {
            let cold = ColdLog::new(&retention.of_cluster(&roster, context.me));
            if read_whole_log(host, &roster, Some(cold), |_| {})
                .await
                .is_ok()
            {
                return Ok(None);
            }
        }
        tracing::warn!(
            "our snapshot is damaged and the old log is out of reach, so we ask the peers for theirs"
        );
        let fetching = replacement.fetch(context, endpoint);
        if let Some(snapshot) = host.timeout(timing::STEP_TIMEOUT, fetching).await {
            snapshot.save(host).await?;
            return Ok(Some(snapshot));
        }
    }
}

/// The search for a snapshot by a node that has no ledger yet.
struct Replacement {
    roster: Roster,
    directory: Directory,
    /// The disk lacks some of the blocks after an earlier snapshot.
    view_min: u64,
    fetching: Option<(Certificate<Summary>, ImageFetch)>,
}

impl Replacement {
    /// Cancelling this loses nothing.
    async fn fetch(&mut self, context: &NodeContext, endpoint: &mut Endpoint) -> Certified {
        // A peer answers the vote for an earlier snapshot with its latest. No checkpoint has this serial.
        let outdated = Summary {
            serial: 0,
            view: 0,
            block: Digest::ZERO,
            image: SnapshotId {
                digest: Digest::ZERO,
                bytes: 0,
            },
        };
        let vote = Signed::new(outdated, &self.roster, context.me, &context.key);
        endpoint.broadcast(&ControlMessage::SnapshotVote(vote));
        loop {
            let Inbound::Peer(_, message) = endpoint.next().await else {
                continue;
            };
            match *message {
                ControlMessage::Roster(history) if self.directory.learn(&history) => {
                    endpoint.follow(self.directory.cluster(), context.peers());
                }
                ControlMessage::Snapshot(summary) if self.wants(&summary) => {
                    let fetch = ImageFetch::begin(summary.statement.image, context, endpoint);
                    self.fetching = Some((summary, fetch));
                }
                ControlMessage::Piece(piece) => {
                    if let Some((summary, fetch)) = &self.fetching
                        && let Some(image) = fetch.take(piece)
                    {
                        let summary = summary.clone();
                        return Certified { summary, image };
                    }
                }
                _ => {}
            }
        }
    }

    fn wants(&self, summary: &Certificate<Summary>) -> bool {
        let known = self.fetching.as_ref().map(|(it, _)| it.statement.serial);
        if summary.statement.view < self.view_min || Some(summary.statement.serial) <= known {
            return false;
        }
        // With fewer signatures, cheaters could give us a ledger of their own making.
        let signers = self.roster.with_only(self.directory.cluster().keys());
        signers.is_some_and(|it| summary.verify(&it))
    }
}
