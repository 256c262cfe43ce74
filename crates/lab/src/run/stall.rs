//! A leader of the log that stalls at the close.
//!
//! It is honest until it is about to propose a window's seals. It keeps that block to itself, and from then on
//! neither proposes nor votes. It still answers every pulse at once, so nobody passes over it.

use crate::intercept::{Insider, Line, Meddler, Message};
use bulkhead_log::{Block, Message as Log};
use bulkhead_primitives::codec;
use bulkhead_protocol::ledger::Entry;
use serde::{Deserialize, Serialize};
use std::{fs::File, path::PathBuf};

/// Which of the operators that have these orders stalls.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Staller {
    Each,
    /// The first to create this file. Nobody can tell beforehand who will lead the view that orders the seals.
    FirstToCreate(PathBuf),
}

pub struct Stall {
    staller: Staller,
    has_stalled: bool,
}

impl Stall {
    pub fn new(staller: Staller) -> Self {
        Self { staller, has_stalled: false }
    }

    fn is_chosen(&self) -> bool {
        match &self.staller {
            Staller::Each => true,
            Staller::FirstToCreate(path) => File::create_new(path).is_ok(),
        }
    }
}

fn proposes_seals(insider: &Insider, block: &Block) -> bool {
    let Some(ledger) = &insider.ledger else { return false };
    let is_own = bulkhead_log::leader(ledger.roster().committee(), block.view) == insider.me;
    is_own && block.entries.iter().any(|entry| matches!(codec::decode(entry), Ok(Entry::Seal(_))))
}

impl Meddler for Stall {
    fn outgoing(&mut self, insider: &mut Insider, _: &Line, message: Message) -> Vec<Message> {
        if !self.has_stalled
            && let Message::Log(Log::Block(block)) = &message
            && proposes_seals(insider, block)
            && self.is_chosen()
        {
            self.has_stalled = true;
            insider.confess("stalled the view that would have ordered the seals");
        }
        match message {
            Message::Log(Log::Block(_) | Log::Engine(..) | Log::Finals(_)) if self.has_stalled => vec![],
            _ => vec![message],
        }
    }
}
