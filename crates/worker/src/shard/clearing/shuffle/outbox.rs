//! The intake's side of the shuffle: one stream of pages for each clearing shard.

use crate::{
    error::Error,
    shard::{
        clearing::pace::gathering_pause,
        local::LocalShard,
        mailbox::{Lifecycle, Mailbox},
    },
    wire::{Greeting, Manifest, StreamId, Streamed},
};
use bulkhead_host::{DiskError, Host, Latest, Link, Sender, Spool, Spooled, Tasks};
use bulkhead_intake::{AgreedSet, KeptSheet, replaced_among};
use bulkhead_primitives::{Party, Window, codec};
use bulkhead_protocol::{
    ledger::Deployment, load::CarriedTerms, shards::Routing, shuffle::Fragment,
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// A page ends with the fragment that brings it to this size.
const PAGE_BYTES: usize = 32 << 10;
/// Before the close, a stream may hold back one part in so many of its bytes, up to a page. So a
/// clearing shard knows enough to forecast its triples, and the number of frames grows only with the
/// logarithm of a small stream's length. No timer is needed for either.
const HELD_BACK_PARTS: usize = 8;
/// A page that waits in a link's queue is in memory, outside the spool's budget. There is a link for
/// each sibling, and any of them may stop reading.
const UNSENT_BYTES_MAX: usize = 8 * PAGE_BYTES;

/// What one window's intake has for the clearing shards.
pub struct Outbox {
    id: StreamId,
    /// By clearing shard.
    streams: Vec<Arc<Latest<Stream>>>,
    senders: Mutex<Tasks>,
}

#[derive(Default)]
struct Stream {
    pages: Vec<Spooled>,
    /// Once it is set, there are no more pages.
    left_out: Option<Arc<[u32]>>,
}

/// What comes next in a stream.
pub enum Next {
    Page(Spooled),
    End(Manifest),
}

/// Reads one stream from its start.
pub struct Reader {
    pub id: StreamId,
    stream: Arc<Latest<Stream>>,
    pages_read: u32,
}

impl Outbox {
    pub fn new(host: &Host, shards: u16) -> Self {
        Self {
            id: StreamId::random(host),
            streams: (0..shards).map(|_| Arc::default()).collect(),
            senders: Mutex::default(),
        }
    }

    pub fn reader(&self, clearing: u16) -> Option<Reader> {
        Some(Reader {
            id: self.id,
            stream: self.streams.get(usize::from(clearing))?.clone(),
            pages_read: 0,
        })
    }

    /// Sends a sibling its stream, for as long as the link and the window last.
    pub fn serve(&self, host: &Host, clearing: u16, link: Link) {
        let Some(reader) = self.reader(clearing) else {
            return;
        };
        let sending = async move {
            if let Err(error) = reader.send_over(link).await {
                tracing::error!(path = "page-unreadable", %error, "a stream ends early");
            }
        };
        self.senders.lock().keep(host.spawn(sending));
    }

    fn publish(&self, pages: Vec<(u16, Spooled)>) {
        for (clearing, page) in pages {
            self.streams[usize::from(clearing)].update(|stream| stream.pages.push(page));
        }
    }
}

impl Reader {
    /// Cancelling this loses nothing.
    pub async fn next(&mut self) -> Next {
        let find = |stream: &Stream| {
            if let Some(page) = stream.pages.get(self.pages_read as usize) {
                return Some(Next::Page(page.clone()));
            }
            Some(Next::End(Manifest {
                stream: self.id,
                pages: self.pages_read,
                left_out: stream.left_out.as_ref()?.to_vec(),
            }))
        };
        let next = self.stream.find(find).await;
        if matches!(next, Next::Page(_)) {
            self.pages_read += 1;
        }
        next
    }

    /// The sibling hangs up when it has all. If we did, the manifest might be cut off.
    async fn send_over(mut self, mut link: Link) -> Result<(), DiskError> {
        loop {
            tokio::select! {
                biased;
                sent = self.send_rest(&link.sender) => sent?,
                // Until the manifest is sent, to ask again changes nothing.
                () = async { while link.receiver.recv().await.is_some() {} } => return Ok(()),
            }
            let Some(frame) = link.receiver.recv().await else {
                return Ok(());
            };
            if let Ok(Greeting::Stream { first_page, .. }) = codec::decode(&frame) {
                self.pages_read = self.pages_read.min(first_page);
            }
        }
    }

    async fn send_rest(&mut self, sender: &Sender) -> Result<(), DiskError> {
        loop {
            sender.until_drained_to(UNSENT_BYTES_MAX).await;
            let number = self.pages_read;
            let message = match self.next().await {
                Next::Page(page) => Streamed::Page {
                    stream: self.id,
                    number,
                    bytes: page.read()?,
                },
                Next::End(manifest) => Streamed::Manifest(manifest),
            };
            let is_open = sender.send_when_ready(codec::encode(&message)).await;
            if !is_open || matches!(message, Streamed::Manifest(_)) {
                return Ok(());
            }
        }
    }
}

/// Cuts sheets into fragments, and packs those into pages. No I/O but through its spool.
pub struct Splitter {
    carried: CarriedTerms,
    spool: Spool,
    sheets: u32,
    /// For each sheet, its party and how many bids it has besides withdrawals. Only with groups can a
    /// party overdraw, and otherwise this stays empty.
    bids: Vec<(Party, u32)>,
    /// By clearing shard.
    drafts: Vec<Draft>,
    /// Each with its clearing shard.
    finished: Vec<(u16, Spooled)>,
}

/// The page that is being filled.
#[derive(Clone, Default)]
struct Draft {
    bytes: Vec<u8>,
    /// Of the stream's earlier pages.
    earlier_bytes: usize,
}

impl Splitter {
    pub fn new(shards: u16, carried: CarriedTerms, spool: Spool) -> Self {
        Self {
            carried,
            bids: Vec::new(),
            spool,
            sheets: 0,
            drafts: vec![Draft::default(); shards.into()],
            finished: Vec::new(),
        }
    }

    /// Gives the sheet the next number. `routing` must be as late as the ledger that it was checked against.
    pub fn add(&mut self, sheet: &KeptSheet, routing: &Routing) -> Result<(), DiskError> {
        let fragments = Fragment::split(self.sheets, &sheet.read()?, routing, &self.carried);
        // To leave a bid out would put our peers' masks on other bids.
        let fragments = fragments
            .ok_or_else(|| DiskError::of_scratch("a sheet names an auction that is not listed"))?;
        if routing.form().group_key.is_some() {
            let rows = fragments.values().flat_map(|it| &it.rows);
            self.bids.push((
                sheet.party(),
                rows.filter(|row| !row.bid.withdrawn).count() as u32,
            ));
        }
        for (clearing, fragment) in fragments {
            self.append(clearing, &fragment);
        }
        self.sheets += 1;
        Ok(())
    }

    /// Ends every stream with the parties that have overdrawn in the sheets that count.
    pub fn add_overdrawn(&mut self, left_out: &[u32], deployment: &Deployment, round: u64) {
        let mut bids = BTreeMap::<Party, u64>::new();
        for (number, (party, count)) in (0..).zip(&self.bids) {
            if left_out.binary_search(&number).is_err() {
                *bids.entry(*party).or_default() += u64::from(*count);
            }
        }
        // The ledger has admitted every party of the agreed set, and a round's quotas never change. So
        // all workers find the same.
        for party in deployment.overdrawn(round, &bids) {
            for clearing in 0..self.drafts.len() as u16 {
                self.append(clearing, &Fragment::of_overdrawn(self.sheets, party));
            }
        }
    }

    fn append(&mut self, clearing: u16, fragment: &Fragment) {
        let draft = &mut self.drafts[usize::from(clearing)];
        codec::append(&mut draft.bytes, fragment);
        if draft.bytes.len() >= PAGE_BYTES {
            self.finish_page(clearing);
        }
    }

    /// The pages that are new, with all that has been added.
    pub fn take_all(&mut self) -> Vec<(u16, Spooled)> {
        for clearing in 0..self.drafts.len() as u16 {
            self.finish_page(clearing);
        }
        std::mem::take(&mut self.finished)
    }

    /// The same, but for what is not yet worth a frame. The stream to `own` shard needs no frames.
    fn take_most(&mut self, own: u16) -> Vec<(u16, Spooled)> {
        for clearing in 0..self.drafts.len() as u16 {
            let draft = &self.drafts[usize::from(clearing)];
            if clearing == own || draft.bytes.len() * HELD_BACK_PARTS > draft.earlier_bytes {
                self.finish_page(clearing);
            }
        }
        std::mem::take(&mut self.finished)
    }

    fn finish_page(&mut self, clearing: u16) {
        let draft = &mut self.drafts[usize::from(clearing)];
        if draft.bytes.is_empty() {
            return;
        }
        let page = self.spool.keep(Bytes::copy_from_slice(&draft.bytes));
        draft.earlier_bytes += draft.bytes.len();
        draft.bytes.clear();
        self.finished.push((clearing, page));
    }
}

/// Fills the window's outbox with the intake's sheets as they come, and ends its streams once the
/// log has agreed which of them count.
pub async fn fill(
    local: &LocalShard,
    window: Window,
    mailbox: &Mailbox,
    outbox: &Outbox,
) -> Result<(), Error> {
    // No bid names a load's run before the round is listed, so little waits.
    let carried = local.carried_terms(window).await;
    let mut splitter = Splitter::new(
        local.sharding(window).count(),
        carried,
        local.process.spool(),
    );
    let mut is_closed = false;
    loop {
        let pause = gathering_pause(&local.process, window);
        if !pause.is_zero() {
            tokio::select! {
                biased;
                () = mailbox.until(Lifecycle::is_closed) => {}
                () = local.process.host.sleep(pause) => {}
            }
        }
        let taken = splitter.sheets as usize;
        tokio::select! {
            biased;
            () = mailbox.until(|lifecycle| lifecycle.agreed_set().is_some()) => {}
            () = mailbox.sheets.until(|sheets| sheets.len() > taken) => {}
            () = mailbox.until(Lifecycle::is_closed), if !is_closed => {}
        }
        is_closed = mailbox.read(Lifecycle::is_closed);
        // The set is read first. The intake hands it over last, so we then have all of its sheets.
        let agreed = mailbox.read(|lifecycle| lifecycle.agreed_set().cloned());
        let sheets = mailbox.sheets.read(|sheets| sheets[taken..].to_vec());
        let (deployment, routing) = routing_of(local, window).await;
        for sheet in sheets {
            splitter.add(&sheet, &routing)?;
        }
        let left_out = agreed.map(|agreed| left_out(&agreed, splitter.sheets, &deployment));
        let left_out = left_out.transpose()?;
        if let Some(left_out) = &left_out {
            splitter.add_overdrawn(left_out, &deployment, window.round);
        }
        // From the close on nothing is held back, so that it travels while the log agrees.
        if is_closed || left_out.is_some() {
            outbox.publish(splitter.take_all());
        } else {
            outbox.publish(splitter.take_most(local.index));
        }
        if let Some(left_out) = left_out {
            for stream in &outbox.streams {
                stream.update(|stream| stream.left_out = Some(left_out.clone()));
            }
            return Ok(());
        }
    }
}

/// Waits for ever if the window is forgotten. Nobody clears it then.
pub async fn routing_of(local: &LocalShard, window: Window) -> (Deployment, Routing) {
    local
        .process
        .view
        .find(|view| {
            let deployment = view.deployment(local.deployment);
            let routing = deployment.routing(window.round)?;
            Some((deployment.clone(), routing))
        })
        .await
}

/// The numbers of the sheets that we hold and that do not count, rising: those in no sealed book, and
/// those that are struck or replaced.
fn left_out(
    agreed: &AgreedSet,
    held: u32,
    deployment: &Deployment,
) -> Result<Arc<[u32]>, DiskError> {
    let replaced = replaced_among(agreed.sheets.iter().map(|(_, it)| it), deployment)?;
    let mut counts = vec![false; held as usize];
    for (number, sheet) in &agreed.sheets {
        counts[*number as usize] = !replaced.contains(&sheet.id());
    }
    Ok((0..held)
        .filter(|number| !counts[*number as usize])
        .collect())
}
