//! The clearing's side of the shuffle: every intake shard's fragments, each whole from one stream.
//!
//! A repeated row would look like equivocation, and a lost one would move every mask, which shows
//! two cheaters the difference between two secrets. So a stream counts only once its manifest and
//! every one of its pages are here, and then the other streams of that intake shard count for
//! nothing.

use super::{
    live_window::LiveWindow,
    shuffle::{
        Page,
        outbox::{Next, Reader},
        rescue,
    },
};
use crate::wire::{Greeting, Manifest, SIBLING_LIMITS, StreamId, Streamed};
use bulkhead_host::{Dial, Event, Spool};
use bulkhead_primitives::{Shard, codec};
use bulkhead_protocol::{
    incarnation::{Incarnation, Scope},
    timing,
    view::FeedState,
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::{BTreeMap, BTreeSet};
use tokio::sync::{Semaphore, mpsc};

/// A rescue calls on every operator. If all our siblings are merely busy, doing that for all of
/// them at once would make them busier.
const RESCUES_AT_ONCE: usize = 4;

/// Passes on each page once, and returns a manifest for each intake shard. By then all of their
/// pages are in the channel.
pub async fn gather(live: LiveWindow, pages: mpsc::UnboundedSender<Page>) -> Vec<Manifest> {
    let inflow = Inflow {
        live: &live,
        pages,
        spool: live.local.process.spool(),
        rescues: Semaphore::new(RESCUES_AT_ONCE),
    };
    let mut gathering = FuturesUnordered::new();
    for intake in live.local.sharding(live.window).shards_of(live.window) {
        gathering.push(inflow.gather(intake));
    }
    let mut manifests = Vec::new();
    while let Some(manifest) = gathering.next().await {
        manifests.push(manifest);
    }
    manifests
}

struct Inflow<'a> {
    live: &'a LiveWindow,
    pages: mpsc::UnboundedSender<Page>,
    spool: Spool,
    rescues: Semaphore,
}

impl Inflow<'_> {
    async fn gather(&self, intake: Shard) -> Manifest {
        if intake.index == self.live.local.index
            && let Some(reader) = self.live.workspace.outbox.reader(intake.index)
        {
            return self.read_here(reader, &mut Progress::default()).await;
        }
        tokio::select! {
            biased;
            manifest = self.follow_sibling(intake) => manifest,
            manifest = self.rescue(intake) => manifest,
        }
    }

    /// Reads a stream that is made in this process.
    async fn read_here(&self, mut reader: Reader, progress: &mut Progress) -> Manifest {
        let stream = reader.id;
        let mut number = 0;
        loop {
            let bytes = match reader.next().await {
                Next::Page(bytes) => bytes,
                Next::End(manifest) => return manifest,
            };
            if progress.note_page(stream, number) {
                self.pages.send(Page { stream, bytes }).ok();
            }
            number += 1;
        }
    }

    /// The stream of an intake shard that this worker serves too, if its window has begun.
    fn reader_here(&self, intake: Shard) -> Option<Reader> {
        let other = (self.live.role.neighbours)(intake.index)?;
        let workspace = other.workspace(intake.window)?;
        workspace.outbox.reader(self.live.local.index)
    }

    async fn follow_sibling(&self, intake: Shard) -> Manifest {
        let process = &self.live.local.process;
        self.until_next_to_clear().await;
        let mut progress = Progress::default();
        loop {
            let source = process.view.find(|view| self.source(view, intake)).await;
            let has_changed = process
                .view
                .until(|view| self.source(view, intake).as_ref() != Some(&source));
            tokio::select! {
                biased;
                manifest = self.read_sibling(intake, &source.0, &mut progress) => return manifest,
                () = has_changed => {}
            }
        }
    }

    /// A window opens at the moment when an earlier one is agreed. A handshake with every sibling
    /// just then would delay that one's results.
    async fn until_next_to_clear(&self) {
        let LiveWindow {
            local,
            window,
            mailbox,
            ..
        } = self.live;
        tokio::select! {
            biased;
            () = local.live.until(|live| live.keys().next() == Some(window)) => {}
            () = mailbox.until(|lifecycle| lifecycle.is_closed()) => {}
        }
    }

    /// Where our operator serves the shard, and in which incarnation. A link to a machine that has
    /// lost power looks alive for a long time, so we dial anew when either changes.
    fn source(&self, view: &FeedState, intake: Shard) -> Option<(String, Incarnation)> {
        let me = self.live.local.process.me;
        let deployment = intake.window.deployment;
        let index = intake.index;
        let address = view.route(me, deployment, index)?;
        let scope = Scope::Shard { deployment, index };
        Some((address.to_owned(), view.ledger.incarnation(scope, me)))
    }

    async fn read_sibling(
        &self,
        intake: Shard,
        address: &str,
        progress: &mut Progress,
    ) -> Manifest {
        let process = &self.live.local.process;
        if address == process.config.address
            && let Some(reader) = self.reader_here(intake)
        {
            return self.read_here(reader, progress).await;
        }
        let greeting = |first_page| {
            codec::encode(&Greeting::Stream {
                intake,
                clearing: self.live.local.index,
                first_page,
            })
        };
        let (sender, mut events) = process.host.dial(Dial {
            address: address.into(),
            key: process.key.clone(),
            peer: process.key.public().clone(),
            limits: SIBLING_LIMITS,
            greeting: Some(greeting(0)),
        });
        loop {
            let is_overdue = async {
                self.until_agreed().await;
                process.host.sleep(timing::RETRY).await;
            };
            let event = tokio::select! {
                biased;
                event = events.recv() => event,
                () = is_overdue => {
                    sender.send(greeting(progress.first_missing()));
                    continue;
                }
            };
            let Event::Frame(frame) = event else {
                continue;
            };
            match codec::decode(&frame) {
                Ok(Streamed::Page {
                    stream,
                    number,
                    bytes,
                }) => {
                    if progress.note_page(stream, number) {
                        let bytes = self.spool.keep(bytes);
                        self.pages.send(Page { stream, bytes }).ok();
                    }
                }
                Ok(Streamed::Manifest(manifest)) => progress.manifest = Some(manifest),
                Err(codec::Malformed) => {}
            }
            if let Some(manifest) = progress.take_if_whole() {
                return manifest;
            }
        }
    }

    async fn until_agreed(&self) {
        let mailbox = &self.live.mailbox;
        mailbox.until(|it| it.standing().is_agreed).await;
    }

    async fn rescue(&self, intake: Shard) -> Manifest {
        let local = &self.live.local;
        let process = &local.process;
        self.until_agreed().await;
        process.host.sleep(timing::MANIFEST_WAIT).await;
        let _turn = self.rescues.acquire().await;

        let pages = rescue::fetch(local, intake, &self.spool).await;
        tracing::info!(path = "fragments-rescued", %intake, clearing = local.index, "went on without a sibling's stream");
        let manifest = Manifest {
            stream: StreamId::random(&process.host),
            pages: pages.len() as u32,
            left_out: Vec::new(),
        };
        for bytes in pages {
            let stream = manifest.stream;
            self.pages.send(Page { stream, bytes }).ok();
        }
        manifest
    }
}

/// What has come from the siblings that have served one intake shard. No I/O.
#[derive(Default)]
struct Progress {
    /// A sibling that restarts numbers its sheets and pages anew, in another stream.
    pages: BTreeMap<StreamId, BTreeSet<u32>>,
    manifest: Option<Manifest>,
}

impl Progress {
    /// Whether the page is new. Each connection starts its stream from the first.
    fn note_page(&mut self, stream: StreamId, number: u32) -> bool {
        self.pages.entry(stream).or_default().insert(number)
    }

    /// Without a manifest we cannot tell what is missing, and ask for the manifest alone.
    fn first_missing(&self) -> u32 {
        let Some(manifest) = &self.manifest else {
            return u32::MAX;
        };
        let Some(pages) = self.pages.get(&manifest.stream) else {
            return 0;
        };
        (0..manifest.pages)
            .find(|number| !pages.contains(number))
            .unwrap_or(manifest.pages)
    }

    fn take_if_whole(&mut self) -> Option<Manifest> {
        let manifest = self.manifest.as_ref()?;
        let pages = self.pages.get(&manifest.stream).map_or(0, BTreeSet::len);
        if pages != manifest.pages as usize {
            return None;
        }
        self.manifest.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_whole_only_with_each_of_its_own_pages() {
        let old = StreamId([1; 16]);
        let new = StreamId([2; 16]);
        let manifest = Manifest {
            stream: new,
            pages: 2,
            left_out: vec![7],
        };
        let mut progress = Progress::default();
        assert!(progress.note_page(old, 0));
        assert!(progress.note_page(new, 1));
        assert!(!progress.note_page(new, 1));
        assert_eq!(progress.take_if_whole(), None);

        // The manifest has overtaken a page. Neither a repeat nor another stream's stands in for it.
        progress.manifest = Some(manifest.clone());
        assert_eq!(progress.take_if_whole(), None);
        assert_eq!(progress.first_missing(), 0);
        assert!(progress.note_page(new, 0));
        assert_eq!(progress.take_if_whole(), Some(manifest));
    }
}
