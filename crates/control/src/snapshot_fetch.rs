//! Fetching an image from the peers, a piece at a time.

use crate::{
    Error, NodeContext,
    endpoint::{Endpoint, Inbound},
    message::ControlMessage,
    snapshot_store::{load_starting, store_snapshot},
};
use bulkhead_primitives::{Instant, OperatorId};
use bulkhead_protocol::snapshot::{Download, Image, Piece, SnapshotId};
use std::{collections::VecDeque, time::Duration};

/// How long one peer has to itself. It doubles with each that fails, or on a slow link the repeats
/// would crowd out the answer.
const PATIENCE_MIN: Duration = Duration::from_millis(200);
const PATIENCE_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Fetch {
    download: Download,
    /// The first is the one that we ask.
    peers: VecDeque<OperatorId>,
    patience: Duration,
    overdue: Instant,
}

impl Fetch {
    pub fn begin(id: SnapshotId, context: &NodeContext, endpoint: &Endpoint) -> Self {
        let mut fetch = Self {
            download: Download::new(id),
            peers: context.peers().collect(),
            patience: PATIENCE_MIN,
            overdue: Instant::NEVER,
        };
        fetch.ask(context, endpoint);
        fetch
    }

    /// Turns to another image. The peers that have failed us stay at the back.
    pub fn switch_to(&mut self, id: SnapshotId) {
        self.download = Download::new(id);
    }

    /// Gives the image once it is whole.
    pub fn take(
        &mut self,
        piece: Piece,
        context: &NodeContext,
        endpoint: &Endpoint,
    ) -> Option<Image> {
        if !self.download.take(piece) {
            return None;
        }
        let image = self.download.image();
        if image.is_none() {
            self.patience = PATIENCE_MIN;
            self.ask(context, endpoint);
        }
        image
    }

    pub fn ask_another_if_overdue(&mut self, context: &NodeContext, endpoint: &Endpoint) {
        if context.host.now() >= self.overdue {
            self.peers.rotate_left(1);
            self.patience = PATIENCE_MAX.min(2 * self.patience);
            self.ask(context, endpoint);
        }
    }

    fn ask(&mut self, context: &NodeContext, endpoint: &Endpoint) {
        let question = ControlMessage::WantPiece {
            image: self.download.id().digest,
            number: self.download.wanted(),
        };
        endpoint.send(self.peers[0], &question);
        self.overdue = context.host.now() + self.patience;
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
    let mut fetch = Fetch::begin(id, context, endpoint);
    loop {
        // Whoever else calls meanwhile calls again.
        if let Some(Inbound::Peer(_, message)) = host.timeout(PATIENCE_MIN, endpoint.next()).await
            && let ControlMessage::Piece(piece) = *message
            && let Some(image) = fetch.take(piece, context, endpoint)
        {
            store_snapshot(host, &image).await?;
            return Ok(image);
        }
        fetch.ask_another_if_overdue(context, endpoint);
    }
}
