//! Why a sheet counts if a quorum of honest operators has read it in time.
//!
//! Having closed, and taken all that came before, an operator says its *last word*: it will sight no more. It
//! seals only once each of its pending sheets is sighted, and so in its book, or t + 1 peers have *denied* it. No
//! reader denies a sheet, so with a quorum of readers it is in each reader's book. One of those is among any
//! quorum of seals.
//!
//! A last word denies every sheet that its sender has not sighted. But sightings get lost, so it has a checksum of
//! all that were sent to us. If ours differs, we ask about the pending sheets by name.
//!
//! Cheaters cannot hold a seal up. Of 2t honest peers, either t sight a sheet or t + 1 deny it.

use crate::{Intake, IntakeMessage, hashing::KeyedMap, retry::Retry, sightings::ASKED_SHEETS_MAX};
use bulkhead_primitives::{OperatorId, Signature};
use bulkhead_protocol::{incarnation::Incarnation, ledger::Ledger, sheet::Stamp};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How many requests one peer is sent at a time.
const REQUESTS_MAX: usize = 4;
/// A request that has had no answer is more often waiting at a busy peer than lost. So a repeat names only so
/// many sheets, and the answer to those starts the rest.
const REPEATED_SHEETS_MAX: usize = 64;

/// "I have closed, and sight no more sheets unless the close moves."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastWord {
    pub incarnation: Incarnation,
    /// The count of moves in the sender's ledger.
    pub moves: u64,
    /// Of all the sightings that this process has sent the recipient.
    pub sightings: Checksum,
}

/// Of some sightings, in any order. It guards against loss only: a cheater may deny what it likes.
/// It is in bytes, since the length of an encoded number would vary with the sheets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum([u8; 8]);

impl Checksum {
    pub(crate) fn add(&mut self, signature: &Signature) {
        let start = std::array::from_fn(|index| signature.0[index]);
        let sum = u64::from_le_bytes(self.0).wrapping_add(u64::from_le_bytes(start));
        self.0 = sum.to_le_bytes();
    }
}

/// A move of the close voids all of it.
#[derive(Default)]
pub(crate) struct LastWords {
    /// The pending sheets that our seal may still have to wait for. `None` before our own last word.
    awaited: Option<Vec<u32>>,
    heard: BTreeMap<OperatorId, Heard>,
    /// Who has denied a pending sheet by name.
    denials: KeyedMap<u32, BTreeSet<OperatorId>>,
}

#[derive(Default)]
struct Heard {
    sightings: Checksum,
    /// We have had, and kept, every sighting that it covers.
    is_whole: bool,
    /// The last sheet that we have asked it about.
    asked: Option<u32>,
    retry: Retry,
}

impl LastWords {
    pub fn has_spoken(&self) -> bool {
        self.awaited.is_some()
    }

    pub fn has_heard(&self, peer: OperatorId) -> bool {
        self.heard.contains_key(&peer)
    }

    /// Whether our book has every sheet that a quorum can have read in time.
    pub fn let_us_seal(&self) -> bool {
        self.awaited.as_ref().is_some_and(Vec::is_empty)
    }
}

impl Intake {
    pub(crate) fn take_last_word(&mut self, from: OperatorId, word: LastWord, ledger: &Ledger) {
        let is_current = word.incarnation == self.book_of(from, ledger).incarnation;
        if is_current && word.moves == self.sealing.moves {
            let heard = self.sealing.last_words.heard.entry(from).or_default();
            heard.sightings = word.sightings;
        }
    }

    pub(crate) fn take_denial(&mut self, from: OperatorId, moves: u64, stamps: &[Stamp]) {
        if moves != self.sealing.moves || self.sealing.has_sealed() {
            return;
        }
        for stamp in stamps.iter().take(ASKED_SHEETS_MAX) {
            if let Some(index) = self.store.index(stamp)
                && self.sightings.is_pending(index)
            {
                let denials = &mut self.sealing.last_words.denials;
                denials.entry(index).or_default().insert(from);
            }
        }
    }

    /// Only once we have recovered.
    pub(crate) fn exchange_last_words(&mut self, ledger: &Ledger) {
        if !self.sealing.closed || self.sealing.has_sealed() {
            return;
        }
        if !self.sealing.last_words.has_spoken() {
            if self.awaits_offers() {
                return;
            }
            self.take_overflow(ledger);
            self.take_parting_sheets(ledger);
            self.sealing.last_words.awaited = Some(self.signed_pending());
            self.repeat_last_word(ledger);
        }
        for (peer, heard) in &mut self.sealing.last_words.heard {
            heard.is_whole |= self.sightings.kept_of(*peer) == Some(heard.sightings);
        }
        let mut awaited = self.sealing.last_words.awaited.take().unwrap_or_default();
        while awaited.pop_if(|it| self.is_decided(*it, ledger)).is_some() {}
        if self.is_seal_wanted(ledger) {
            self.ask_for_denials(&awaited, ledger);
        }
        self.sealing.last_words.awaited = Some(awaited);
    }

    /// Even after our seal, since a peer's may wait for it.
    pub(crate) fn repeat_last_word(&mut self, ledger: &Ledger) {
        if !self.sealing.last_words.has_spoken() || self.is_full(ledger) {
            return;
        }
        for peer in self.peers(ledger) {
            let word = LastWord {
                incarnation: self.seat.incarnation,
                moves: self.sealing.moves,
                sightings: self.sightings.sent_to(peer),
            };
            self.send(peer, IntakeMessage::LastWord(word));
        }
    }

    fn is_decided(&self, index: u32, ledger: &Ledger) -> bool {
        if self.store.is_sighted(index) {
            return true;
        }
        let deniers = self.peers(ledger).filter(|it| self.has_denied(*it, index));
        deniers.count() >= ledger.roster().committee().one_honest()
    }

    fn has_denied(&self, peer: OperatorId, index: u32) -> bool {
        let LastWords { heard, denials, .. } = &self.sealing.last_words;
        let is_by_word = heard.get(&peer).is_some_and(|it| it.is_whole);
        let is_by_name = denials.get(&index).is_some_and(|it| it.contains(&peer));
        self.store.evidence(index).wants(peer) && (is_by_word || is_by_name)
    }

    fn ask_for_denials(&mut self, awaited: &[u32], ledger: &Ledger) {
        if awaited.is_empty() {
            return;
        }
        for peer in self.peers(ledger) {
            let heard = self.sealing.last_words.heard.get(&peer);
            let Some(&Heard {
                asked, mut retry, ..
            }) = heard.filter(|it| !it.is_whole)
            else {
                continue;
            };
            let is_open = |index: &u32| {
                self.store.evidence(*index).wants(peer) && !self.has_denied(peer, *index)
            };
            if asked.is_some_and(|it| !is_open(&it)) {
                retry = Retry::Idle;
            }
            let count = if retry.is_unanswered() {
                REPEATED_SHEETS_MAX
            } else {
                REQUESTS_MAX * ASKED_SHEETS_MAX
            };
            if !retry.is_due(self.ticks) {
                continue;
            }
            let open = Vec::from_iter(awaited.iter().rev().copied().filter(is_open).take(count));
            self.sealing.last_words.heard.entry(peer).and_modify(|it| {
                it.asked = open.last().copied();
                it.retry = retry;
            });
            let stamps = Vec::from_iter(open.iter().map(|index| self.store.stamp(*index)));
            for stamps in stamps.chunks(ASKED_SHEETS_MAX) {
                tracing::info!(path = "denials-wanted", %peer, "we lack sightings that a last word covers");
                self.send(peer, IntakeMessage::WantSightings(stamps.to_vec()));
            }
        }
    }
}
