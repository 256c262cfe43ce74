//! The way out for a party that has no room left to withdraw: rule Q10 of `docs/protocol/inputs.md`.
//!
//! A *sweep* is a sheet that withdraws all the party's bids that still stand in one input, or all its postings, or
//! very many. It is taken beyond the quota. A party without sheets can place nothing new, so it has few sweeps to send.

use crate::{Intake, Summary, hashing::KeyedMap, quota::Allowance, store::Indexes};
use bulkhead_primitives::{AuctionId, Party};
use bulkhead_protocol::{
    ledger::Ledger,
    sheet::{Header, Sheet},
};
use std::{collections::BTreeMap, ops::Deref};

/// A sheet that takes back so many rows is a sweep, whatever it leaves. So a long request may take several.
const SWEEP_ROWS: usize = 256;
/// So many places in a party seal are kept for sweeps.
pub(crate) const KEPT_SEAL_PLACES: u64 = 16;

/// What stands of the parties that have run out of room.
#[derive(Default)]
pub(crate) struct Sweeps {
    by_party: KeyedMap<Party, Placed>,
    /// The sheets that those cover.
    read: Indexes,
}

#[derive(Default)]
struct Placed {
    /// By input, since a request carries only one.
    bids: Highest<u8, Slot>,
}

/// An auction, and one of the party's slots there.
type Slot = (AuctionId, u8);

#[derive(Clone, Copy)]
struct Row {
    version: u64,
    is_withdrawal: bool,
}

fn bids_of(header: &Header) -> impl Iterator<Item = ((u8, Slot), Row)> {
    header.bids.iter().map(|bid| {
        let row = Row {
            version: bid.version,
            is_withdrawal: bid.withdrawn,
        };
        ((bid.input, (bid.auction, bid.slot)), row)
    })
}

/// The row with the highest version in each place. Each kind of place is swept by itself.
#[derive(Default)]
struct Highest<Kind, Place> {
    rows: BTreeMap<(Kind, Place), Row>,
    /// How many of them are no withdrawals.
    standing: BTreeMap<Kind, usize>,
}

impl<Kind: Ord + Copy, Place: Ord + Copy> Highest<Kind, Place> {
    fn add(&mut self, rows: impl Iterator<Item = ((Kind, Place), Row)>) {
        for (place, row) in rows {
            if self
                .rows
                .get(&place)
                .is_some_and(|it| it.version >= row.version)
            {
                continue;
            }
            let replaced = self.rows.insert(place, row);
            let standing = self.standing.entry(place.0).or_default();
            *standing += usize::from(!row.is_withdrawal);
            *standing -= usize::from(replaced.is_some_and(|it| !it.is_withdrawal));
        }
    }

    /// `sheet_rows` is how many rows of either kind their sheet has.
    fn is_swept_by(
        &self,
        withdrawals: impl Iterator<Item = ((Kind, Place), Row)>,
        sheet_rows: usize,
    ) -> bool {
        let takes_back = |(place, row): &((Kind, Place), Row)| {
            let highest = self.rows.get(place);
            highest.is_some_and(|it| !it.is_withdrawal && it.version < row.version)
        };
        let taken = BTreeMap::from_iter(withdrawals.filter(takes_back));
        let mut by_kind = BTreeMap::<Kind, usize>::new();
        for (kind, _) in taken.keys() {
            *by_kind.entry(*kind).or_default() += 1;
        }
        let empties_a_kind = by_kind
            .iter()
            .any(|(kind, rows)| *rows == self.standing[kind]);
        // A party cannot know just what we hold, so some rows may be idle. But no quota bounds those.
        let is_padded = sheet_rows > 2 * taken.len() + SWEEP_ROWS;
        !is_padded && (empties_a_kind || taken.len() >= SWEEP_ROWS)
    }
}

impl Intake {
    /// Whether we take the sheet as a sweep. `read` gives `None` if the disk has failed.
    pub(crate) fn is_sweep<S: Deref<Target = Sheet>>(
        &mut self,
        sheet: &Summary,
        read: impl FnOnce() -> Option<S>,
        ledger: &Ledger,
    ) -> bool {
        let deployment = ledger.deployment(sheet.deployment);
        // They come with protocol 13, as spare sheets do.
        let are_taken = deployment.is_some_and(|it| ledger.spare_sheets(it, sheet.round) > 0);
        if !are_taken
            || !sheet.only_withdraws
            || !self.book.usage.has_room(sheet, Allowance::SWEEPS, ledger)
            || self.book.usage.check_seal_room(sheet, 0, ledger).is_err()
        {
            return false;
        }
        let (Some(placed), Some(whole)) = (self.placed_by(sheet.party), read()) else {
            return false;
        };
        let header = &whole.header;
        let rows = header.bids.len() + header.loads.len();
        placed.bids.is_swept_by(bids_of(header), rows)
    }

    /// By the sheets that count against its quota. Each is read once.
    fn placed_by(&mut self, party: Party) -> Option<&Placed> {
        let placed = self.sweeps.by_party.entry(party).or_default();
        for &index in self.store.indexes_of(party) {
            if !self.sweeps.read.contains(index)
                && (self.book.members.contains(index) || self.sightings.is_pending(index))
            {
                let sheet = self.store.at(index).read().ok()?;
                placed.bids.add(bids_of(&sheet.header));
                self.sweeps.read.insert(index);
            }
        }
        Some(placed)
    }
}
