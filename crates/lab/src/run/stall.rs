//! A leader of the log that stalls at the close.
//!
//! It is honest until it is about to propose a window's seals. It keeps that block to itself, and
//! from then on neither proposes nor votes. It still answers every heartbeat at once, so nobody
//! passes over it.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_consensus::{Block, Heartbeat, LogMessage, View};
use bulkhead_primitives::{Instant, codec};
use bulkhead_protocol::ledger::Entry;
use serde::{Deserialize, Serialize};
use std::{fs::File, path::PathBuf, time::Duration};

/// A view that has lasted this long began before the close, on any network that is not much slower
/// than a real one.
const IDLE_VIEW: Duration = Duration::from_secs(1);

/// Which of the operators that have these orders stalls.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Staller {
    Each,
    /// The first to create this file. Nobody can tell beforehand who will lead the view that orders
    /// the seals.
    FirstToCreate(PathBuf),
    /// The one whose view the idle log was waiting in. This is for operators that share no disk.
    IdleLeader,
}

pub struct Stall {
    staller: Staller,
    has_stalled: bool,
    /// The view that our heartbeats tell of, and when the first of them was sent.
    view: Option<(View, Instant)>,
}

impl Stall {
    pub fn new(staller: Staller) -> Self {
        Self {
            staller,
            has_stalled: false,
            view: None,
        }
    }

    fn is_chosen(&self, block: &Block, now: Instant) -> bool {
        match &self.staller {
            Staller::Each => true,
            Staller::FirstToCreate(path) => File::create_new(path).is_ok(),
            Staller::IdleLeader => self
                .view
                .is_some_and(|(view, since)| view == block.view && now.since(since) >= IDLE_VIEW),
        }
    }
}

fn proposes_seals(insider: &Insider, block: &Block) -> bool {
    let Some(ledger) = &insider.ledger else {
        return false;
    };
    let is_own = bulkhead_consensus::leader(ledger.roster().committee(), block.view) == insider.me;
    is_own
        && block
            .entries
            .iter()
            .any(|entry| matches!(codec::decode(entry), Ok(Entry::Seal(_))))
}

impl Meddler for Stall {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Log(LogMessage::Heartbeat(Heartbeat {
            view: Some(view),
            sent,
            ..
        })) = &message
            && self.view.is_none_or(|(known, _)| known != *view)
        {
            self.view = Some((*view, *sent));
        }
        if !self.has_stalled
            && let Message::Log(LogMessage::Block(block)) = &message
            && proposes_seals(insider, block)
            && self.is_chosen(block, insider.host.now())
        {
            self.has_stalled = true;
            insider.confess("stalled the view that would have ordered the seals");
        }
        match message {
            Message::Log(LogMessage::Block(_) | LogMessage::Engine(..) | LogMessage::Finals(_))
                if self.has_stalled =>
            {
                vec![]
            }
            _ => vec![message],
        }
    }
}
