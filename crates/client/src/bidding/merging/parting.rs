//! What a process sends while its withdrawals wait for a sheet of last resort: rule Q12 of `docs/protocol/inputs.md`.
//!
//! Operators hold a *parting sheet* outside their books, and take it as they close. A later one takes its place, so each
//! has all that waits. The next is signed only once a quorum holds the last with its sightings. Otherwise a process could
//! push out each sheet before any is sighted.

use super::merger::Merger;
use crate::{
    bidding::fates::{Fates, Holding},
    sheet::{SheetWithValues, Subject},
};
use bulkhead_primitives::Committee;
use bulkhead_protocol::sheet::SheetId;
use std::collections::BTreeSet;

#[derive(Default, Clone)]
pub(super) struct Parting {
    /// What the last one withdraws, under versions above those of all that waits.
    said: BTreeSet<Subject>,
    signed: u64,
    /// The last one, until the operators have answered it.
    awaited: Option<SheetId>,
}

impl Parting {
    /// The party may have bid again since the last one, which this request is to withdraw.
    pub fn note_request(&mut self, sheet: &SheetWithValues) {
        for (subject, _) in sheet.versions() {
            self.said.remove(&subject);
        }
    }

    /// Gives the last one if it has just turned out to be too long.
    pub fn take_answers(&mut self, fates: &Fates, committee: Committee) -> Option<SheetId> {
        let holding = fates.holding(self.awaited.as_ref()?, committee);
        let answered = self.awaited.take_if(|_| holding != Holding::Awaited);
        answered.filter(|_| holding == Holding::TooLong)
    }

    /// For when a shorter sheet can take the last one's place.
    pub fn begin_anew(&mut self) {
        self.said.clear();
    }

    /// The sheet to send now, while this one waits. `None` if the last has said it all, or is still on its way.
    pub fn next(&self, waiting: &Merger) -> Option<Merger> {
        let is_said = waiting.withdrawn().all(|it| self.said.contains(&it));
        (!is_said && self.awaited.is_none()).then(|| waiting.as_parting(self.signed))
    }

    pub fn note_signed(&mut self, merger: &Merger, id: SheetId) {
        self.said = merger.withdrawn().collect();
        self.signed += 1;
        self.awaited = Some(id);
    }
}
