//! Sheets of a key that its party got while their round was open: rule AC9 of `docs/protocol/governance.md`.
//!
//! Each party has one key when a round opens. If it replaces that, a thief may have the key and its pads, and
//! the sheets that are saved must still count. So a *later key* names itself in each of its sheets, and that
//! picks the pads. The header has no field for it, so that stored sheets keep their ids:
//! a flag is set in the epoch, and the key follows the plaintext.

use crate::{account::KeyBytes, sheet::Header};
use bulkhead_circuit::Version;
use bulkhead_primitives::SeedEpoch;

const FLAG: SeedEpoch = 1 << (SeedEpoch::BITS - 1);

/// The epoch as a later key states it.
pub(crate) fn flagged(epoch: SeedEpoch) -> SeedEpoch {
    epoch | FLAG
}

/// Which code turns a sheet into shares. That goes by the sheet and not by its round, so no change of
/// circuits alters what a saved sheet means. A release without the newest has stopped before any such
/// sheet can count (I5).
pub fn circuits_for(later_key: Option<&KeyBytes>) -> Version {
    later_key.map_or(Version::Previous, |_| Version::Newest)
}

impl Header {
    /// `None` if the sheet is for the key that its party had when the round opened.
    pub fn later_key(&self) -> Option<&KeyBytes> {
        self.clear.last_chunk().filter(|_| self.epoch & FLAG != 0)
    }

    /// That of its pads, whichever key has signed it.
    pub fn seed_epoch(&self) -> SeedEpoch {
        self.epoch & !FLAG
    }

    /// In the place of any that it names already. The header must have all its plaintext.
    pub fn name_later_key(&mut self, key: &KeyBytes) {
        let of_rows = self.clear.len() - self.later_key().map_or(0, |it| it.len());
        self.epoch = flagged(self.epoch);
        self.clear = [&self.clear[..of_rows], key].concat().into();
    }
}
