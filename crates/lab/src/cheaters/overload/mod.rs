//! Floods every link with one kind of message after another, each in the form that costs its
//! receiver most.
//!
//! It floods from shortly before each close until the window is published, at about the rate that
//! the receiver's rate limits let through. Each window has the next kind on each link, so [`KINDS`]
//! windows see them all. It also fills its own blocks and its account in every pool with dear
//! entries. Apart from that the node is honest.
//!
//! A flood that could not be made would pass for one that was borne. So each takes the path
//! `flooded: LINK with kind N` once it has been sent.

mod accounts;
mod checkpoints;
mod entries;
mod messages;
mod rescues;
mod rosters;

use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_consensus::LogMessage;
use bulkhead_host::Task;
use bulkhead_intake::IntakeMessage;
use bulkhead_primitives::{OperatorId, Shard, Time, Window};
use bulkhead_protocol::{bidder::Request, feed::Feed};
use bulkhead_worker::wire::Note;
use bytes::Bytes;
use messages::Seen;
use parking_lot::Mutex;
use std::{
    sync::{Arc, Weak},
    time::Duration,
};

/// How many kinds there are on each link.
pub const KINDS: u64 = 13;
/// The kind with the largest frames. It comes first, so that a short run sees it.
const LARGEST: u64 = 6;
/// The kinds after it are new only among entries and between workers.
const STORED_VOUCHERS: u64 = 7;
const VOUCHING: u64 = 8;
const RESCUES: u64 = 9;
/// This one is new among entries and between control nodes.
const CHECKPOINTS: u64 = 10;
/// This one is new among entries.
const ACCOUNTS: u64 = 11;
/// This one is new where `CHECKPOINTS` is.
const ROSTERS: u64 = 12;
const LEAD: Duration = Duration::from_millis(500);
const VOLLEY_PERIOD: Duration = Duration::from_millis(20);
/// With each heartbeat to or from a peer. Six peers' worth fills a block.
const ENTRIES_A_HEARTBEAT: usize = 400;

#[derive(Clone, Copy, PartialEq)]
enum LinkType {
    Log,
    Control,
    /// For the shard of this index.
    Notes(u16),
    Mpc(u16),
}

impl LinkType {
    fn name(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Control => "control",
            Self::Notes(_) => "notes",
            Self::Mpc(_) => "mpc",
        }
    }
}

/// What is sent on one line in every period.
#[derive(Default, Clone)]
struct Volley {
    kind: u64,
    frames: Vec<Bytes>,
}

struct Target {
    line: TappedLink,
    link_type: LinkType,
    volley: Arc<Mutex<Volley>>,
}

#[derive(Default)]
pub struct Overload {
    targets: Vec<Target>,
    /// The first window that we have not seen published.
    window: Option<Window>,
    /// Empty between floods.
    entries: Vec<Bytes>,
    /// The kind of the entries that were last sent.
    entries_sent: Option<u64>,
    seen: Seen,
    /// The kind of the latest flood.
    kind: u64,
    /// Empty but in a flood of that kind.
    rescues: Vec<Task>,
}

impl Meddler for Overload {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let mut messages = Vec::new();
        match &message {
            Message::Feed(_, feed) => self.follow(insider, feed),
            Message::Request(Request::Submit(sheets)) => self.seen.keep_sheets(sheets),
            // Our node proposes what it takes its peers to have submitted.
            Message::Log(LogMessage::Heartbeat(_)) => messages = self.entries_for(line),
            _ => {}
        }
        messages.push(message);
        messages
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let mut messages = Vec::new();
        match &message {
            Message::Feed(_, feed) => self.follow(insider, feed),
            Message::Log(LogMessage::Heartbeat(_)) => {
                self.aim(insider, line, LinkType::Log);
                messages = self.entries_for(line);
            }
            Message::Control(_) => self.aim(insider, line, LinkType::Control),
            Message::Note(note) => {
                if let Some(index) = insider.shard_served_on(line) {
                    self.aim(insider, line, LinkType::Notes(index));
                }
                // Our true book would take the place of the one that we make up.
                if matches!(note, Note::Intake(_, IntakeMessage::Page { .. })) {
                    return messages;
                }
            }
            Message::Mpc(address, _) => self.aim(insider, line, LinkType::Mpc(address.shard.index)),
            _ => {}
        }
        self.seen.keep(&message);
        messages.insert(0, message);
        messages
    }
}

impl Overload {
    fn aim(&mut self, insider: &Insider, line: &TappedLink, link_type: LinkType) {
        if self.targets.iter().any(|target| target.line.is_same(line)) {
            return;
        }
        self.targets
            .retain(|target| target.line.peer != line.peer || target.link_type != link_type);
        let volley = Arc::default();
        insider
            .host
            .spawn(fire(
                insider.host.clone(),
                line.clone(),
                link_type,
                Arc::downgrade(&volley),
            ))
            .detach();
        self.targets.push(Target {
            line: line.clone(),
            link_type,
            volley,
        });
    }

    fn entries_for(&mut self, line: &TappedLink) -> Vec<Message> {
        let Peer::Operator(peer) = line.peer else {
            return Vec::new();
        };
        let shares: Vec<_> = self.entries.chunks(ENTRIES_A_HEARTBEAT).collect();
        let Some(share) = shares.iter().cycle().nth(peer.index()) else {
            return Vec::new();
        };
        report_flood("entries", self.kind, &mut self.entries_sent);
        share
            .iter()
            .map(|entry| {
                Message::Log(LogMessage::Entry {
                    tip: u64::MAX,
                    entry: entry.clone(),
                })
            })
            .collect()
    }

    fn follow(&mut self, insider: &mut Insider, feed: &Feed) {
        let Some(deployment) = insider
            .ledger
            .as_ref()
            .and_then(|ledger| ledger.deployment(0))
        else {
            return;
        };
        let window = self.window.get_or_insert(deployment.first_open());
        match feed {
            Feed::Published(publication) if publication.head.statement.window.deployment == 0 => {
                *window = (*window).max(deployment.after(publication.head.statement.window));
            }
            Feed::Tick => {}
            _ => return,
        }
        let window = *window;
        let close = deployment.close_of(window);
        if close != Time::NEVER && insider.host.wall_clock() + LEAD < close {
            // A voucher is made after its window is published.
            if self.kind == VOUCHING {
                return;
            }
            self.entries.clear();
            self.rescues.clear();
            for target in &self.targets {
                target.volley.lock().frames.clear();
            }
            return;
        }
        let index =
            window.round * u64::from(deployment.program.form.stages) + u64::from(window.stage);
        let turn = index % KINDS;
        let kind = LARGEST.checked_sub(turn).unwrap_or(turn);
        self.reload(insider, window, kind);
    }

    fn reload(&mut self, insider: &mut Insider, window: Window, kind: u64) {
        insider.confess("overloaded its peers");
        self.kind = kind;
        if !insider.identity.is_worker {
            self.entries = entries::dearest(insider, window, kind).unwrap_or_default();
        } else if kind != RESCUES {
            self.rescues.clear();
        } else if self.rescues.is_empty() {
            self.rescues = rescues::flood(insider, window);
        }
        for target in &self.targets {
            let Peer::Operator(peer) = target.line.peer else {
                continue;
            };
            let aim = |index| Aim {
                shard: window.shard(index),
                peer,
                kind,
            };
            let frames = match target.link_type {
                LinkType::Log if kind == CHECKPOINTS => Some(checkpoints::for_log()),
                LinkType::Control if kind == CHECKPOINTS => {
                    checkpoints::for_control(insider, self.seen.summary)
                }
                LinkType::Control if kind == ROSTERS => rosters::for_control(insider),
                LinkType::Log => messages::for_log(insider, &self.seen, aim(0)),
                LinkType::Control => messages::for_control(insider, &self.seen, aim(0)),
                LinkType::Notes(index) => messages::for_notes(insider, &self.seen, aim(index)),
                LinkType::Mpc(index) => messages::for_mpc(insider, &self.seen, aim(index)),
            };
            let frames = frames.unwrap_or_default();
            *target.volley.lock() = Volley { kind, frames };
        }
    }
}

/// What a volley is about, and whom it is for.
#[derive(Clone, Copy)]
struct Aim {
    shard: Shard,
    peer: OperatorId,
    kind: u64,
}

fn report_flood(link: &str, kind: u64, last_reported: &mut Option<u64>) {
    if last_reported.replace(kind) != Some(kind) {
        tracing::info!(path = format!("flooded: {link} with kind {kind}"));
    }
}

/// Ends with the line, or with the meddler.
async fn fire(
    host: bulkhead_host::Host,
    line: TappedLink,
    link_type: LinkType,
    volley: Weak<Mutex<Volley>>,
) {
    let mut last_reported = None;
    while let Some(Volley { kind, frames }) = volley.upgrade().map(|volley| volley.lock().clone()) {
        let period = host.sleep(VOLLEY_PERIOD);
        if !frames.is_empty() {
            if !line.write(frames).await {
                return;
            }
            report_flood(link_type.name(), kind, &mut last_reported);
        }
        period.await;
    }
}
