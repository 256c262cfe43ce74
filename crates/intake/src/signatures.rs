//! Verifying the bidders' signatures, as time allows.
//!
//! That costs more than all else that a sheet needs before the close, and only two things wait for it: the
//! sheet's receipt, and the agreed set. A sighting, a book, a seal and an ack do not. They name a stamp, which
//! covers the signature, so every operator finds the same sheets false whenever it gets to them.
//!
//! The parties take turns, so that one's flood delays only its own receipts. No verdict is journaled.

use crate::{Intake, KeptSheet, hashing::KeyedMap, store::Indexes};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    ledger::Ledger,
    sheet::{Refusal, are_signed},
};
use rand_core::CryptoRng;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The sheets of one turn share a receipt and a packet.
const TURN_SHEETS: usize = 16;
const BATCH_TURNS_MIN: usize = 4;

#[derive(Default)]
pub(crate) struct Signatures {
    /// The sheets that are not verified yet. A party has an entry for as long as it has a turn coming.
    queues: KeyedMap<Party, VecDeque<u32>>,
    turns: VecDeque<Party>,
    /// A false signature spoils the batch that it is in. So whoever has sent one waits for all the others.
    forgers_turns: VecDeque<Party>,
    forgers: BTreeSet<Party>,
    waiting_sheets: usize,
    true_ones: Indexes,
    false_ones: Indexes,
    /// The sheets that lack nothing else for their receipts.
    awaited: Indexes,
}

impl Signatures {
    /// For a sheet that is new in the store.
    pub fn add(&mut self, index: u32, party: Party) {
        let is_new = !self.queues.contains_key(&party);
        self.queues.entry(party).or_default().push_back(index);
        self.waiting_sheets += 1;
        if is_new {
            self.give_turn(party);
        }
    }

    /// The same for one that was verified before it was first sighted.
    pub fn add_true(&mut self, index: u32) {
        self.true_ones.insert(index);
    }

    pub fn is_true(&self, index: u32) -> bool {
        self.true_ones.contains(index)
    }

    pub fn is_false(&self, index: u32) -> bool {
        self.false_ones.contains(index)
    }

    /// The sheet is owed an answer as soon as it is verified.
    pub fn await_verdict(&mut self, index: u32) {
        self.awaited.insert(index);
    }

    fn give_turn(&mut self, party: Party) {
        if self.forgers.contains(&party) {
            self.forgers_turns.push_back(party);
        } else {
            self.turns.push_back(party);
        }
    }

    fn next_batch(&mut self, sheets_max: usize) -> Vec<u32> {
        // A few parties that flood must not make everybody wait for long batches.
        let sheets_max = sheets_max.min(TURN_SHEETS * self.queues.len().max(BATCH_TURNS_MIN));
        let mut batch = Vec::new();
        let is_for_forgers = self.turns.is_empty();
        while batch.len() < sheets_max {
            let turns = if is_for_forgers {
                &mut self.forgers_turns
            } else {
                &mut self.turns
            };
            let Some(party) = turns.pop_front() else {
                break;
            };
            batch.extend(self.take_of(party, TURN_SHEETS.min(sheets_max - batch.len())));
            if self.has_sheets_of(party) {
                self.give_turn(party);
            } else {
                self.queues.remove(&party);
            }
        }
        batch
    }

    fn has_sheets_of(&self, party: Party) -> bool {
        self.queues.get(&party).is_some_and(|it| !it.is_empty())
    }

    fn take_of(&mut self, party: Party, sheets_max: usize) -> Vec<u32> {
        let Some(queue) = self.queues.get_mut(&party) else {
            return Vec::new();
        };
        let count = sheets_max.min(queue.len());
        self.waiting_sheets -= count;
        queue.drain(..count).collect()
    }
}

impl Intake {
    /// How many sheets wait for [`Self::verify`].
    pub fn unverified(&self) -> usize {
        self.signatures.waiting_sheets
    }

    /// Verifies the signatures whose turn it is, and gives how many. The driver calls it whenever it has time.
    pub fn verify(
        &mut self,
        sheets_max: usize,
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) -> usize {
        let batch = self.signatures.next_batch(sheets_max);
        self.verify_batch(&batch, ledger, random);
        batch.len()
    }

    /// All the sheets that we hold and that this party has signed, each once. It first verifies up to so many,
    /// and gives `None` if there are more.
    pub fn signed_sheets_of(
        &mut self,
        party: Party,
        sheets_max: usize,
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) -> Option<Vec<&KeptSheet>> {
        let batch = self.signatures.take_of(party, sheets_max);
        self.verify_batch(&batch, ledger, random);
        if self.signatures.has_sheets_of(party) {
            return None;
        }
        let indexes = self.store.indexes_of(party).iter();
        let signed = indexes.filter(|index| self.signatures.is_true(**index));
        let mut sheets = Vec::from_iter(signed.map(|index| self.store.at(*index)));
        sheets.sort_unstable_by_key(|sheet| sheet.id());
        sheets.dedup_by_key(|sheet| sheet.id());
        Some(sheets)
    }

    fn verify_batch(&mut self, batch: &[u32], ledger: &Ledger, random: &mut impl CryptoRng) {
        if batch.is_empty() {
            return;
        }
        let read = batch.iter().map(|index| self.store.at(*index).read());
        let sheets = match read.collect::<Result<Vec<_>, _>>() {
            Ok(sheets) => sheets,
            Err(error) => {
                tracing::error!(%error, "cannot read a sheet to verify its signature");
                for &index in batch {
                    self.signatures.add(index, self.store.party(index));
                }
                return;
            }
        };
        let verdicts = are_signed(&sheets, ledger, random);
        let mut owed = Vec::new();
        let mut forged = BTreeMap::<Party, Vec<_>>::new();
        for ((&index, sheet), is_signed) in batch.iter().zip(&sheets).zip(verdicts) {
            let party = sheet.header.party;
            if !is_signed {
                self.signatures.false_ones.insert(index);
                self.signatures.forgers.insert(party);
                forged.entry(party).or_default().push(sheet.id());
                continue;
            }
            self.signatures.true_ones.insert(index);
            if self.signatures.awaited.contains(index) {
                owed.push(index);
            }
        }
        for (party, ids) in forged {
            tracing::info!(
                path = "false-signature",
                sheets = ids.len(),
                "a party has sent sheets that it has not signed"
            );
            self.refuse(party, ids, Refusal::BadSignature);
        }
        if self.is_receipting() {
            self.give_receipts(owed, ledger);
        } else {
            for index in owed {
                self.owe_answer(index);
            }
        }
        if self.unverified() == 0 && self.sealing.closed {
            self.advance(ledger);
        }
    }
}
